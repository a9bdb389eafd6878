//! `slotdb backup` and `slotdb restore`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, anyhow};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use slotdb::Position;
use slotdb_backup::{
    CopySummary, LogPoint, back_up_database, check_history_start, check_sealable, cut_over_database, extend_backup,
    is_backup, record_predecessor, restore_database, validate_destination,
};
use slotdb_format::time::Timestamp;
use slotdb_store::{Bucket, ObjectClient};

use super::Source;
use super::seal::{SealPlan, confirm_seal};
use super::verify::describe_unconfirmed;
use crate::bucket_args::BucketArgs;
use crate::confirmation::ConfirmationArgs;
use crate::data::output::{Incomplete, Printer, report_error};
use crate::mirror::MirrorAccessArgs;

const UNCHANGED_SOURCE: &str = "the source was not changed";
const SEALED_SOURCE: &str = "the source is sealed, so restore it into a new prefix without --seal-source";
const LOST_SEGMENT_ADVICE: &str = "it has everything else, and `slotdb verify` names what it lacks; if a node of the source \
    is paused or cut off, resume it and copy again into a new prefix";
const LOST_ROW_ADVICE: &str =
    "it has everything else, and `slotdb verify` names them; a later position has those that a node has recovered";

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
    /// Delete the history of the backup that is older than this, up to one of its checkpoints [default: keep all].
    #[arg(long, value_name = "DAYS", requires = "incremental", conflicts_with = "from_position")]
    retain_days: Option<u16>,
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
    /// Seal the source, as `slotdb seal` does, and remove its mirror, so that only the new database accepts writes.
    #[arg(long)]
    pub(super) seal_source: bool,
    #[command(flatten)]
    confirmation: ConfirmationArgs,
    #[command(flatten)]
    access: MirrorAccessArgs,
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
    #[serde(skip_serializing_if = "Option::is_none")]
    lost_segment: Option<String>,
}

type OnProgress<'a> = &'a (dyn Fn(u64) + Sync);

pub async fn run_backup(args: BackupArgs, source: &Source, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let history_start = args.from_position.map(|position| LogPoint::Position(Position(position)));
    let bucket = open_destination(args.destination, source)?;
    let summary = run_copy(&bucket, async |destination, on_progress| {
        Ok(match args.incremental && is_backup(destination).await? {
            true => {
                if let Some(point) = history_start {
                    check_history_start(&source.client, destination, point).await?;
                }
                let retention = args.retain_days.map(|days| Duration::from_hours(24 * u64::from(days)));
                extend_backup(&source.client, destination, retention, on_progress).await?
            }
            false => back_up_database(&source.client, destination, history_start, on_progress).await?,
        })
    });
    print_summary(&bucket, printer, summary.await?)
}

pub async fn run_restore(args: RestoreArgs, source: &Source, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let time = args.time.map(|time| LogPoint::Time(Timestamp(time.timestamp_millis().try_into().unwrap_or(0))));
    let point = args.position.map(|position| LogPoint::Position(Position(position))).or(time);
    let bucket = open_destination(args.destination, source)?;
    bucket.refuse_directory_bucket().context("invalid --to")?;
    let restore = async |destination: &ObjectClient, on_progress: OnProgress<'_>| {
        Ok(restore_database(&source.client, destination, point, on_progress).await?)
    };
    if !args.seal_source {
        let exit_code = print_summary(&bucket, printer, run_copy(&bucket, restore).await?)?;
        // A backup and a mirror are not sealable.
        if let Ok(Some(_)) = check_sealable(&source.client).await {
            record_sealed_source(source, &bucket).await?;
        }
        return Ok(exit_code);
    }
    confirm_seal(&args.confirmation, source).await?;
    // A seal cannot be undone, so whatever can fail is tried before it.
    bucket.check_requirements().await.context("cannot write to the destination; the source was not changed")?;
    let successor = Some(bucket.get_url().to_owned());
    let plan = SealPlan::prepare(source, &args.access, successor, true).await.context(UNCHANGED_SOURCE)?;
    if point.is_none() {
        return print_summary(&bucket, printer, cut_over(source, &bucket, &plan).await?);
    }
    let summary = run_copy(&bucket, restore).await.context(UNCHANGED_SOURCE)?;
    let exit_code = print_summary(&bucket, printer, summary)?;
    let advice = "the copy is complete, but the source may not be sealed; run `slotdb seal`";
    plan.seal_source().await.map_err(|error| Incomplete::new(&error, advice))?;
    record_sealed_source(source, &bucket).await.map(|()| exit_code)
}

/// Lets the nodes of the finished copy in `bucket` serve beside nodes of `source` that cannot read its seal.
async fn record_sealed_source(source: &Source, bucket: &Bucket) -> anyhow::Result<()> {
    let advice = "the copy is complete and the source is sealed; stop the source's nodes, or start the copy's with --database-id";
    let result = record_predecessor(&source.client, &ObjectClient::new(bucket.get_object_store())).await;
    result.map_err(|error| Incomplete::new(&error.into(), advice).into())
}

/// Seals `source` and restores its last state into `bucket`. An error says how to continue.
async fn cut_over(source: &Source, bucket: &Bucket, plan: &SealPlan<'_>) -> anyhow::Result<CopySummary> {
    let mut advice = None;
    let result = run_copy(bucket, async |destination, on_progress| {
        let seal = async || {
            advice = Some("the source may be sealed; run the command again into a new prefix");
            plan.seal_source().await?;
            advice = Some(SEALED_SOURCE);
            Ok(())
        };
        cut_over_database(&source.client, destination, seal, on_progress).await
    });
    result.await.map_err(|error| match advice {
        Some(advice) => Incomplete::new(&error, advice).into(),
        None => error.context(UNCHANGED_SOURCE),
    })
}

fn open_destination(args: DestinationArgs, source: &Source) -> anyhow::Result<Bucket> {
    let endpoint = args.to_endpoint.or_else(|| source.args.endpoint.clone());
    let options = BucketArgs { bucket: args.to, endpoint }.to_options();
    validate_destination(&source.args.to_options(), &options).context("invalid --to")?;
    Bucket::open(&options).context("cannot open the destination")
}

/// Runs `copy` with a client of `bucket` and a progress bar.
async fn run_copy(
    bucket: &Bucket,
    copy: impl AsyncFnOnce(&ObjectClient, OnProgress<'_>) -> anyhow::Result<CopySummary>,
) -> anyhow::Result<CopySummary> {
    bucket.select_checksum().await.context("cannot write to the destination")?;
    let progress = create_progress_bar()?;
    let result = copy(&ObjectClient::new(bucket.get_object_store()), &|count| progress.set_position(count)).await;
    progress.finish_and_clear();
    result
}

pub fn create_progress_bar() -> anyhow::Result<ProgressBar> {
    Ok(ProgressBar::no_length().with_style(ProgressStyle::with_template("{bytes} copied in {elapsed}")?))
}

fn print_summary(bucket: &Bucket, printer: &mut Printer, summary: CopySummary) -> anyhow::Result<ExitCode> {
    let has_lost_rows = summary.has_lost_rows;
    let summary = JsonSummary {
        database_id: summary.database_id.to_string(),
        first_position: summary.first_position,
        last_position: summary.last_position,
        source_position: summary.source_position,
        copied_bytes: summary.copied_bytes,
        unconfirmed_after: summary.unconfirmed_after,
        lost_segment: summary.lost_segment.map(|name| name.to_string()),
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
    let (cause, advice) = match summary.lost_segment {
        Some(path) => (
            anyhow!("the copy lacks the values of object {path}, which is missing or damaged in the source"),
            LOST_SEGMENT_ADVICE,
        ),
        None if has_lost_rows => {
            (anyhow!("the copy has rows whose values were lost at that position"), LOST_ROW_ADVICE)
        }
        None => return Ok(ExitCode::SUCCESS),
    };
    // The caller continues, since a seal may have to follow.
    printer.flush()?;
    Ok(report_error(&Incomplete::new(&cause, advice).into()))
}
