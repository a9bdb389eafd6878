//! `slotdb backup` and `slotdb restore`.

use std::process::ExitCode;

use anyhow::{Context, bail};
use futures::TryStreamExt;
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use slotdb::Position;
use slotdb_checkpoint::CheckpointBucket;
use slotdb_format::time::Timestamp;
use slotdb_store::maintenance::{
    CopySummary, LogPoint, back_up_database, extend_backup, is_backup, restore_database, verify_database,
};
use slotdb_store::{Bucket, ObjectClient, StorageError};

use super::Source;
use super::seal::{confirm_seal, seal_source};
use super::verify::describe_unconfirmed;
use crate::bucket_args::BucketArgs;
use crate::confirmation::ConfirmationArgs;
use crate::data::output::Printer;

#[derive(clap::Args)]
pub struct DestinationArgs {
    /// An empty prefix, in any bucket, for the new database.
    #[arg(long, value_name = "URL")]
    to: String,
    /// Base URL of the destination's server [default: --endpoint].
    #[arg(long, value_name = "URL")]
    to_endpoint: Option<String>,
}

#[derive(clap::Args)]
pub struct BackupArgs {
    #[command(flatten)]
    destination: DestinationArgs,
    /// Include the history from this retained position on [default: from the newest checkpoint].
    #[arg(long, value_name = "POSITION")]
    from_position: Option<u64>,
    /// If --to already holds a backup of this database, add what has been committed since.
    #[arg(long)]
    incremental: bool,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    #[command(flatten)]
    destination: DestinationArgs,
    /// Restore the state after this log entry [default: every acknowledged write].
    #[arg(long)]
    position: Option<u64>,
    /// Restore the state at this log time, such as 2030-01-31T12:00:00Z.
    #[arg(long, conflicts_with = "position", value_name = "RFC_3339")]
    time: Option<chrono::DateTime<chrono::Utc>>,
    /// Seal the source, as `slotdb seal` does, so that only the new database accepts writes.
    #[arg(long)]
    seal_source: bool,
    #[command(flatten)]
    confirmation: ConfirmationArgs,
}

#[derive(Serialize)]
struct JsonSummary {
    database_id: String,
    first_position: Position,
    last_position: Position,
    source_position: Position,
    copied_bytes: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    unconfirmed_after: Option<Position>,
}

type OnProgress<'a> = &'a (dyn Fn(u64) + Sync);

pub async fn run_backup(args: BackupArgs, source: &Source, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let history_start = args.from_position.map(|position| LogPoint::Position(Position(position)));
    let copy = async |destination: &ObjectClient, on_progress: OnProgress<'_>| {
        back_up_database(&source.client, destination, history_start, on_progress).await
    };
    let bucket = open_destination(args.destination, source)?;
    let destination = ObjectClient::new(bucket.get_object_store());
    if !args.incremental || !is_backup(&destination).await? {
        return create_database(&bucket, printer, copy).await;
    }
    let progress = create_progress_bar()?;
    let summary = extend_backup(&source.client, &destination, &|byte_count| progress.set_position(byte_count)).await?;
    progress.finish_and_clear();
    print_summary(&bucket, printer, summary).await
}

pub async fn run_restore(args: RestoreArgs, source: &Source, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let time = args.time.map(|time| LogPoint::Time(Timestamp(time.timestamp_millis().try_into().unwrap_or(0))));
    let point = args.position.map(|position| LogPoint::Position(Position(position))).or(time);
    let bucket = open_destination(args.destination, source)?;
    if args.seal_source {
        confirm_seal(&args.confirmation, source).await?;
    }
    // A seal cannot be undone, so whatever can fail is tried before it.
    if args.seal_source && point.is_none() {
        check_destination(&bucket).await?;
        seal_source(source, Some(bucket.get_url().to_owned())).await?;
    }
    let copy = async |destination: &ObjectClient, on_progress: OnProgress<'_>| {
        restore_database(&source.client, destination, point, on_progress).await
    };
    let exit_code = create_database(&bucket, printer, copy).await?;
    if args.seal_source && point.is_some() {
        seal_source(source, Some(bucket.get_url().to_owned())).await.context("the source is not sealed")?;
    }
    Ok(exit_code)
}

fn open_destination(args: DestinationArgs, source: &Source) -> anyhow::Result<Bucket> {
    let endpoint = args.to_endpoint.or_else(|| source.args.endpoint.clone());
    BucketArgs { bucket: args.to, endpoint }.open_bucket().context("cannot open the destination")
}

/// Fails unless `bucket` is empty and can hold a database.
async fn check_destination(bucket: &Bucket) -> anyhow::Result<()> {
    let client = ObjectClient::new(bucket.get_object_store());
    let objects = client.list_objects("", None).try_filter(|object| std::future::ready(!object.path.is_empty()));
    if let Some(object) = Box::pin(objects).try_next().await? {
        bail!("the destination is not empty: it has {:?}; the source was not changed", object.path);
    }
    bucket.probe_conditional_puts().await.context("cannot write to the destination; the source was not changed")?;
    Ok(())
}

/// Runs `copy` and reads the result back.
async fn create_database(
    bucket: &Bucket,
    printer: &mut Printer,
    copy: impl AsyncFnOnce(&ObjectClient, OnProgress<'_>) -> Result<CopySummary, StorageError>,
) -> anyhow::Result<ExitCode> {
    let destination = ObjectClient::new(bucket.get_object_store());
    let progress = create_progress_bar()?;
    let summary = copy(&destination, &|byte_count| progress.set_position(byte_count)).await?;
    progress.set_message("; verifying");
    let report = verify_database(&destination).await?;
    progress.finish_and_clear();
    if let Some(problem) = report.problems.first() {
        bail!("the copy is damaged: {problem}; run `slotdb verify` on the source");
    }
    print_summary(bucket, printer, summary).await
}

fn create_progress_bar() -> anyhow::Result<ProgressBar> {
    Ok(ProgressBar::no_length().with_style(ProgressStyle::with_template("{bytes} copied in {elapsed}{msg}")?))
}

/// Gives the copy a database id of its own, unless it has one.
async fn print_summary(bucket: &Bucket, printer: &mut Printer, summary: CopySummary) -> anyhow::Result<ExitCode> {
    let database_id = bucket.create_database_id().await?.to_string();

    let summary = JsonSummary {
        database_id,
        first_position: summary.first_position,
        last_position: summary.last_position,
        source_position: summary.source_position,
        copied_bytes: summary.copied_bytes,
        unconfirmed_after: summary.unconfirmed_after,
    };
    printer.print_item(&summary, |summary| {
        let JsonSummary { database_id, first_position, last_position, source_position, copied_bytes, .. } = summary;
        let note = summary.unconfirmed_after.map(|after| describe_unconfirmed(after) + "\n").unwrap_or_default();
        let contents = match source_position == last_position {
            true => format!("positions {first_position} to {last_position}"),
            false => format!("the source's position {source_position} as its position {last_position}"),
        };
        format!("{} has {contents} ({copied_bytes} bytes copied)\n{note}database: {database_id}", bucket.get_url())
    })?;
    Ok(ExitCode::SUCCESS)
}
