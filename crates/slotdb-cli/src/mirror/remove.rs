//! `slotdb mirror remove`.
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use serde_json::json;
use slotdb::Database;
use slotdb::model::PrimaryStatus;
use slotdb_format::stored::lease::RENEWAL_INTERVAL;
use slotdb_format::stored::witness::{WITNESS_LEASE, WitnessLocation};
use slotdb_format::wire::MIRROR_SLOT_INTERVAL;
use slotdb_store::BucketOptions;

use super::access::MirrorAccessArgs;
use super::detachment::{Detachment, PromotedMirror};
use super::setting::{check_change_permission, require_mirror};
use crate::data::output::{Incomplete, Printer, print_message};

#[derive(clap::Args)]
pub struct RemoveArgs {
    /// Continue if no witness can be marked as removed, and the nodes report an error too. Stop the mirror's nodes first, and never promote that mirror.
    #[arg(long)]
    force: bool,
    /// The default of --mirror-endpoint.
    #[arg(long, env = "SLOTDB_ENDPOINT", hide_env_values = true, value_name = "URL")]
    endpoint: Option<String>,
    #[command(flatten)]
    access: MirrorAccessArgs,
}

pub(super) async fn remove_mirror(
    args: RemoveArgs,
    database: &Database,
    printer: &mut Printer,
) -> anyhow::Result<ExitCode> {
    let status = require_mirror(database).await?;
    let (setting, url) = (&status.setting, &status.setting.url);
    check_change_permission(database, setting).await?;
    let options = BucketOptions { endpoint: args.endpoint, ..BucketOptions::new(url) };
    let advice =
        "the mirror may be marked as removed, and a synchronous primary then serves nothing; run the command again";
    let detachment = match args.force {
        true => prepare_forced_detachment(&args.access, &options, database, &status).await?,
        false => {
            let detachment = Detachment::prepare(&args.access, &options, setting, setting.get_deciding_witness()).await;
            Some(detachment.map_err(|error| match error.is::<PromotedMirror>() {
                true => error,
                false => {
                    error.context(
                        "cannot remove the mirror; if its witness is lost and it was not promoted, use --force",
                    )
                }
            })?)
        }
    };
    if let Some(detachment) = detachment {
        match detachment.detach_mirror().await {
            Err(error) if error.is::<PromotedMirror>() => return Err(error),
            // A bucket may serve reads and fail every write.
            Err(error) if args.force => accept_unmarked_mirror(database, &status, &error).await?,
            result => result.map_err(|error| Incomplete::new(&error, advice))?,
        }
    }
    let result = database.set_mirror(setting.mirror_id, false, None).await;
    let position = result.map_err(|error| Incomplete::new(&error.into(), advice))?;
    let result = json!({ "url": url, "position": position });
    printer.print_item(&result, |_| {
        format!("{url} is no longer a mirror; no purge reaches it, so stop its nodes and delete the prefix")
    })?;
    Ok(ExitCode::SUCCESS)
}

/// Selects the deciding witness, or else the mirror's own, since a promotion must raise both. `None` if neither answers.
async fn prepare_forced_detachment(
    access: &MirrorAccessArgs,
    options: &BucketOptions,
    database: &Database,
    status: &PrimaryStatus,
) -> anyhow::Result<Option<Detachment>> {
    let prepare = async |location| {
        let detachment = Detachment::prepare(access, options, &status.setting, location);
        let result = tokio::time::timeout(WITNESS_LEASE, detachment).await;
        result.with_context(|| format!("the witness has not answered for {WITNESS_LEASE:?}"))?
    };
    let location = status.setting.get_deciding_witness();
    let result = match prepare(location).await {
        Err(error) if location == WitnessLocation::ThirdBucket && !error.is::<PromotedMirror>() => {
            prepare(WitnessLocation::Mirror).await
        }
        result => result,
    };
    match result {
        Err(error) if !error.is::<PromotedMirror>() => {
            accept_unmarked_mirror(database, status, &error).await.map(|()| None)
        }
        result => result.map(Some),
    }
}

/// Fails if the mirror's nodes would promote it after the removal, and another command can prevent that. Also fails if
/// the primary's nodes still use the mirror, since then only this command's settings keep it from a witness.
async fn accept_unmarked_mirror(
    database: &Database,
    status: &PrimaryStatus,
    cause: &anyhow::Error,
) -> anyhow::Result<()> {
    if status.setting.is_automatic && !status.is_awaiting_witness {
        bail!(
            "cannot mark the mirror as removed, so its nodes could promote it; first run `slotdb mirror set --mode async`: {cause:#}"
        );
    }
    let (started_at, mut status) = (Instant::now(), status.clone());
    while status.error.is_none()
        && !status.is_awaiting_witness
        && Duration::from_millis(status.lag_ms) < RENEWAL_INTERVAL
    {
        ensure!(
            started_at.elapsed() < WITNESS_LEASE,
            "cannot mark the mirror as removed, although the primary's nodes reach it; give this command their endpoints and credentials: {cause:#}"
        );
        tokio::time::sleep(MIRROR_SLOT_INTERVAL).await;
        status = require_mirror(database).await?;
    }
    print_message(format_args!("warning: the mirror is not marked as removed, so never promote it: {cause:#}"));
    Ok(())
}
