//! `slotdb seal`.

use std::process::ExitCode;

use anyhow::{Context, ensure};
use serde::Serialize;
use slotdb::Position;
use slotdb::model::MirrorSetting;
use slotdb_backup::{PrefixKind, classify_prefix};
use slotdb_backup::{
    check_sealable, complete_mirror, drain_inbox, list_unfolded_inserts, read_mirror_setting, record_predecessor,
    seal_and_read_catalog, validate_seal,
};
use slotdb_format::log::DatabaseSeal;
use slotdb_store::{Bucket, BucketOptions, ObjectClient, RETRY_TIMEOUT, parse_bucket_url};

use super::{Source, require_database};
use crate::confirmation::ConfirmationArgs;
use crate::data::output::{Incomplete, Printer, print_message};
use crate::mirror::{Detachment, MirrorAccessArgs, PromotedMirror};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("succession").required(true).args(["successor", "no_successor"]))]
pub struct SealArgs {
    /// The database that replaces this one. Every refused request names it. A mirror with another URL is removed.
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

/// A seal whose preconditions have held.
pub(super) struct SealPlan<'a> {
    source: &'a Source,
    access: &'a MirrorAccessArgs,
    seal: DatabaseSeal,
    /// The successor is a new copy. It is never the mirror, although the servers of two providers may have the same URL.
    is_cut_over: bool,
    is_sealed: bool,
    mirror: Option<MirrorSetting>,
    /// Set if a promotion of `mirror` would give a second successor.
    detachment: Option<Detachment>,
}

pub async fn run_seal(args: SealArgs, source: &Source, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    confirm_seal(&args.confirmation, source).await?;
    let plan = SealPlan::prepare(source, &args.access, args.successor.clone(), false).await?;
    let seal = async {
        if !plan.is_sealed && plan.mirror.is_some() && plan.detachment.is_none() {
            drain_inbox(&source.client).await?;
        }
        plan.seal_source().await
    };
    let (last_position, setting) =
        seal.await.map_err(|error| Incomplete::new(&error, "the database may be sealed; run the command again"))?;
    if let (Some(url), None) = (&args.successor, &setting) {
        // The successor may be any text, or be out of reach. Its nodes then wait until the source's have read the seal.
        _ = tokio::time::timeout(RETRY_TIMEOUT / 4, notify_successor(source, url)).await;
    }
    copy_rest_to_mirror(&args.access, source, last_position, setting).await.map_err(|error| {
        Incomplete::new(
            &error,
            "the database is sealed, but its mirror may lack writes; run the command again before a promotion. If a segment is \
             missing, first resume the node that wrote it; if that is gone, stop all nodes, and use the copy of \
             `slotdb restore --to NEW_URL` instead of the mirror: it lacks only the values of that segment",
        )
    })?;
    printer.print_item(&JsonSummary { last_position, successor: args.successor }, |summary| {
        format!("{} is sealed after position {}", source.args.bucket, summary.last_position)
    })?;
    Ok(ExitCode::SUCCESS)
}

/// Records the sealed source as the predecessor of the database at `url`, if the source's own settings reach one there.
async fn notify_successor(source: &Source, url: &str) -> anyhow::Result<()> {
    ensure!(
        parse_bucket_url(url)?.scheme == parse_bucket_url(&source.args.bucket)?.scheme,
        "{url} has another provider"
    );
    let bucket = Bucket::open(&BucketOptions { url: url.to_owned(), ..source.args.to_options() })?;
    ensure!(Some(require_database(&bucket, None).await?) != source.database_id, "{url} is the source");
    bucket.select_checksum().await?;
    Ok(record_predecessor(&source.client, &ObjectClient::new(bucket.get_object_store())).await?)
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
    let is_complete = complete_mirror(&primary, &mirror, mirror_id, last_position).await?;
    // A mirror gets only the log. The inbox is final after the seal, so every run of the command finds the same.
    print_message(match list_unfolded_inserts(&source.client).await.map(|inserts| inserts.len()) {
        _ if !is_complete => format!("warning: the mirror {url} has been promoted or removed, and may lack writes"),
        Ok(0) => format!("the mirror {url} has the whole log"),
        Ok(insert_count) => format!(
            "warning: no leader has logged {insert_count} stored inserts, so the mirror lacks them; `slotdb lost-writes` lists them after a promotion"
        ),
        Err(error) => {
            format!("warning: the mirror may lack stored inserts, which cannot be compared with the log: {error}")
        }
    });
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

/// Whether `seal` leaves `mirror` promotable. Only a mirror in mode `automatic` is promoted without an operator.
pub(super) fn keeps_mirror(seal: &DatabaseSeal, mirror: &MirrorSetting) -> bool {
    match &seal.successor {
        Some(successor) => successor.trim_end_matches('/') == mirror.url.trim_end_matches('/'),
        None => !mirror.is_automatic,
    }
}

impl<'a> SealPlan<'a> {
    /// Changes nothing. Fails if the source has a seal with another `successor`.
    pub async fn prepare(
        source: &'a Source,
        access: &'a MirrorAccessArgs,
        successor: Option<String>,
        is_cut_over: bool,
    ) -> anyhow::Result<Self> {
        let seal = DatabaseSeal { successor };
        validate_seal(&seal)?;
        let (earlier_seal, mirror) =
            futures::try_join!(check_sealable(&source.client), read_mirror_setting(&source.client))?;
        let mut plan =
            Self { source, access, seal, is_cut_over, is_sealed: earlier_seal.is_some(), mirror, detachment: None };
        earlier_seal.iter().try_for_each(|earlier_seal| plan.require_same_seal(earlier_seal))?;
        plan.detachment = plan.prepare_detachment(plan.mirror.as_ref()).await?;
        Ok(plan)
    }

    fn keeps_mirror(&self, mirror: &MirrorSetting) -> bool {
        !self.is_cut_over && keeps_mirror(&self.seal, mirror)
    }

    fn require_same_seal(&self, seal: &DatabaseSeal) -> anyhow::Result<()> {
        ensure!(
            *seal == self.seal,
            "the earlier seal of {} cannot be changed: {seal}; `slotdb restore` without --seal-source still copies it",
            self.source.args.bucket
        );
        Ok(())
    }

    async fn prepare_detachment(&self, mirror: Option<&MirrorSetting>) -> anyhow::Result<Option<Detachment>> {
        let Some(mirror) = mirror.filter(|mirror| !self.keeps_mirror(mirror)) else { return Ok(None) };
        let options = self.source.args.to_options();
        let result = Detachment::prepare(self.access, &options, mirror, mirror.get_deciding_witness()).await;
        result.map(Some).map_err(|error| match error.is::<PromotedMirror>() {
            true => error,
            false => error.context(format!(
                "the mirror {} must not also replace this database; give access to its witness, or run `slotdb mirror remove --force`",
                mirror.url
            )),
        })
    }

    /// Returns the last position of the log, and the mirror that can still be promoted. Any error may follow an effect.
    pub async fn seal_source(&self) -> anyhow::Result<(Position, Option<MirrorSetting>)> {
        let source = self.source;
        // The confirmation or a copy may have taken any time.
        require_database(&source.bucket, source.database_id).await?;
        // The seal silences the primary, after which the nodes of an automatic mirror would promote it.
        if let Some(detachment) = &self.detachment {
            detachment.detach_mirror().await?;
        }
        let (seal, last_position, catalog) = seal_and_read_catalog(&source.client, &self.seal).await?;
        self.require_same_seal(&seal)?;
        // Another command may have changed the setting since `prepare`.
        let mirror = catalog.find_mirror(source.database_id.unwrap_or_default());
        let is_detached = |mirror: &MirrorSetting| {
            self.detachment.is_some() && self.mirror.as_ref().is_some_and(|own| own.mirror_id == mirror.mirror_id)
        };
        if let Some(detachment) = self.prepare_detachment(mirror.filter(|mirror| !is_detached(mirror))).await? {
            detachment.detach_mirror().await?;
        }
        let Some(mirror) = mirror else { return Ok((last_position, None)) };
        if self.keeps_mirror(mirror) && !is_detached(mirror) {
            return Ok((last_position, Some(mirror.clone())));
        }
        print_message(format_args!(
            "warning: the mirror {} is not the successor, so it has been removed, and may lack writes; stop its nodes",
            mirror.url
        ));
        Ok((last_position, None))
    }
}
