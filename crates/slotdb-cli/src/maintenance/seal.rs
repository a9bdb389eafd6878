//! `slotdb seal`.

use std::pin::pin;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use futures::FutureExt;
use futures::future::FusedFuture;
use serde::Serialize;
use slotdb::Position;
use slotdb::model::MirrorSetting;
use slotdb_backup::{PrefixKind, classify_prefix};
use slotdb_backup::{
    check_sealable, complete_mirror, drain_inbox, read_mirror_setting, seal_and_read_catalog, validate_seal,
};
use slotdb_format::log::DatabaseSeal;
use slotdb_store::{ObjectClient, StorageError};

use super::{Source, require_database};
use crate::confirmation::ConfirmationArgs;
use crate::data::output::{Incomplete, Printer};
use crate::mirror::MirrorAccessArgs;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("succession").required(true).args(["successor", "no_successor"]))]
pub struct SealArgs {
    /// The database that replaces this one. Every refused request names it.
    #[arg(long, value_name = "URL")]
    successor: Option<String>,
    /// No database replaces this one.
    #[arg(long)]
    no_successor: bool,
    #[command(flatten)]
    confirmation: ConfirmationArgs,
    #[command(flatten)]
    access: MirrorAccessArgs,
}

#[derive(Serialize)]
struct JsonSummary {
    last_position: Position,
    successor: Option<String>,
}

pub async fn run_seal(args: SealArgs, source: &Source, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    confirm_seal(&args.confirmation, source).await?;
    validate_seal(&DatabaseSeal { successor: args.successor.clone() })?;
    let is_sealed = check_sealable(&source.client).await?.is_some();
    let seal = async {
        if !is_sealed && !drain_inbox_for_mirror(&source.client).await? {
            eprintln!(
                "warning: no leader has logged the stored inserts, so the mirror lacks them; `slotdb lost-writes` lists them after a promotion"
            );
        }
        seal_source(source, args.successor.clone()).await
    };
    // Any later storage error can follow a write that has landed.
    let (last_position, setting) = seal.await.map_err(|error| match error.is::<StorageError>() {
        true => Incomplete::new(&error, "the database may be sealed; run the command again").into(),
        false => error,
    })?;
    copy_rest_to_mirror(&args.access, source, last_position, setting).await.map_err(|error| {
        Incomplete::new(
            &error,
            "the database is sealed, but its mirror may lack writes; run the command again before a promotion",
        )
    })?;
    printer.print_item(&JsonSummary { last_position, successor: args.successor }, |summary| {
        format!("{} is sealed after position {}", source.args.bucket, summary.last_position)
    })?;
    Ok(ExitCode::SUCCESS)
}

/// Returns whether no mirror lacks a stored insert. A busy log can take longer to read than its inbox to drain.
async fn drain_inbox_for_mirror(client: &ObjectClient) -> Result<bool, StorageError> {
    // A seal needs only the end of the log, so it must work on a database whose checkpoint is damaged.
    let mut lacks_mirror = pin!(read_mirror_setting(client).map(|result| !matches!(result, Ok(Some(_)))).fuse());
    tokio::select! {
        true = &mut lacks_mirror => Ok(true),
        result = drain_inbox(client) => match result {
            Ok(false) | Err(_) if !lacks_mirror.is_terminated() && (&mut lacks_mirror).await => Ok(true),
            result => result,
        },
    }
}

/// The nodes stop copying at the seal.
async fn copy_rest_to_mirror(
    access: &MirrorAccessArgs,
    source: &Source,
    last_position: Position,
    setting: Option<MirrorSetting>,
) -> anyhow::Result<()> {
    let Some(MirrorSetting { url, mirror_id, .. }) = setting else { return Ok(()) };
    let mirror = access.open_bucket(&source.args.to_options(), &url)?;
    mirror.select_checksum().await.with_context(|| format!("cannot write to {url}"))?;
    let (primary, mirror) = (ObjectClient::from_bucket(&source.bucket), ObjectClient::from_bucket(&mirror));
    match complete_mirror(&primary, &mirror, mirror_id, last_position).await? {
        true => eprintln!("the mirror {url} has the whole log"),
        false => eprintln!("warning: the mirror {url} has been promoted or removed, and may lack writes"),
    }
    Ok(())
}

pub(super) async fn confirm_seal(confirmation: &ConfirmationArgs, source: &Source) -> anyhow::Result<()> {
    ensure!(!source.is_regional_only, "a seal must keep every acknowledged write, so it cannot use --regional-only");
    let url = &source.args.bucket;
    ensure!(
        classify_prefix(&source.client).await? == PrefixKind::Database,
        "{url} holds a backup, which accepts no writes; to retire the database that it was taken from, run \
         `slotdb seal --bucket LIVE_URL --successor NEW_URL`"
    );
    source.bucket.select_checksum().await.with_context(|| format!("cannot write to {url}"))?;
    let prompt = format!("Seal {url}? It will refuse every read and write, and this cannot be undone.");
    confirmation.require_confirmation(&prompt).await
}

/// Returns the last position of the log, and the database's mirror. Succeeds again for the same `successor`.
pub(super) async fn seal_source(
    source: &Source,
    successor: Option<String>,
) -> anyhow::Result<(Position, Option<MirrorSetting>)> {
    // The confirmation or a copy may have taken any time.
    require_database(&source.bucket, source.database_id).await?;
    let requested_seal = DatabaseSeal { successor };
    let (seal, last_position, catalog) = seal_and_read_catalog(&source.client, &requested_seal).await?;
    ensure!(seal == requested_seal, "the earlier seal of {} cannot be changed: {seal}", source.args.bucket);
    Ok((last_position, catalog.find_mirror(source.database_id.unwrap_or_default()).cloned()))
}
