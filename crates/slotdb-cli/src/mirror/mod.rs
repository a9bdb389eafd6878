//! `slotdb mirror`: the commands that add, change and remove the mirror of a running database.
mod access;
mod status;

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use serde_json::json;
use slotdb::model::{MirrorMode, MirrorSetting, MirrorStatus, PrimaryStatus, Query};
use slotdb::{Database, Error};
use slotdb_backup::{reserve_mirror, seed_mirror};
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_mirror::detach_mirror;
use slotdb_store::{BucketOptions, ObjectClient, RETRY_TIMEOUT};

pub use self::access::{MirrorAccessArgs, WitnessAccessArgs};
pub use self::status::wait_for_mirror_erasure;
use crate::bucket_args::BucketArgs;
use crate::data::Invocation;
use crate::data::output::{Incomplete, Printer};
use crate::logging::start_maintenance_logging;
use crate::maintenance::{create_progress_bar, require_database};

#[derive(clap::Subcommand)]
pub enum MirrorCommand {
    /// Copy the database into an empty prefix, and make the leader copy each later commit there.
    Add(Invocation<AddArgs>),
    /// Change whether answers wait for the mirror, or how far it may lag.
    Set(Invocation<SetArgs>),
    /// Stop copying. The mirror's prefix stays, and can no longer be promoted.
    Remove(Invocation<RemoveArgs>),
    /// Show the mirror's position and lag.
    Status(Invocation<crate::data::NoArgs>),
}

#[derive(clap::Args)]
pub struct AddArgs {
    /// An empty prefix in a bucket of another region, or that of an interrupted run.
    #[arg(value_name = "URL")]
    url: String,
    /// An empty prefix in a bucket of a third region. Nodes that restart then serve while the mirror is unreachable, and a
    /// promotion needs both buckets.
    #[arg(long, value_name = "URL")]
    witness: Option<String>,
    #[command(flatten)]
    bucket: BucketArgs,
    #[command(flatten)]
    access: MirrorAccessArgs,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct SetArgs {
    /// With sync, every answer waits until the mirror has what it reveals, so a promotion loses nothing. An outage of the
    /// mirror then stops reads and writes. With automatic, which needs a witness in a third bucket, the primary stops waiting
    /// for a silent mirror, and the mirror's nodes promote it if the primary is silent.
    #[arg(long)]
    mode: Option<ModeName>,
    /// Accept no write while the mirror lacks a commit of this age, such as 5s. An outage of the mirror then stops writes.
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    max_lag: Option<Duration>,
    /// Accept writes at any lag, as a new mirror does.
    #[arg(long)]
    no_max_lag: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum ModeName {
    Async,
    Sync,
    Automatic,
}

#[derive(clap::Args)]
pub struct RemoveArgs {
    /// Do not mark the mirror as removed, because its witness is lost. That mirror must never be promoted.
    #[arg(long)]
    force: bool,
    /// The default of --mirror-endpoint.
    #[arg(long, env = "SLOTDB_ENDPOINT", hide_env_values = true, value_name = "URL")]
    endpoint: Option<String>,
    #[command(flatten)]
    access: MirrorAccessArgs,
}

pub fn run_mirror_command(command: MirrorCommand) -> anyhow::Result<ExitCode> {
    start_maintenance_logging()?;
    tokio::runtime::Runtime::new()?.block_on(async {
        match command {
            MirrorCommand::Add(invocation) => invocation.run_write(add_mirror).await,
            MirrorCommand::Set(invocation) => invocation.run_write(change_setting).await,
            MirrorCommand::Remove(invocation) => invocation.run_write(remove_mirror).await,
            MirrorCommand::Status(invocation) => invocation.run(status::show_status).await,
        }
    })
}

async fn require_mirror(database: &Database) -> anyhow::Result<PrimaryStatus> {
    match database.get_mirror_status().await? {
        MirrorStatus::Primary(status) => Ok(*status),
        MirrorStatus::Absent => bail!("the database has no mirror"),
        MirrorStatus::Mirror { .. } => bail!("the node serves a mirror; run the command on a node of its primary"),
    }
}

/// Whether one of the two prefixes is inside the other.
fn is_overlapping(left: &str, right: &str) -> bool {
    let [left, right] = [left, right].map(|url| format!("{}/", url.trim_end_matches('/')));
    left.starts_with(&right) || right.starts_with(&left)
}

/// The setting is logged before the first copy, so that the primary keeps the history which that copy needs. Each step
/// continues after an interruption.
async fn add_mirror(args: AddArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let (url, own_url) = (args.url, &args.bucket.bucket);
    // Servers of two providers may have the same URL.
    ensure!(url == *own_url || !is_overlapping(&url, own_url), "{url} overlaps the database's own prefix");
    for (witness_url, other_url) in args.witness.iter().flat_map(|witness| [(witness, &url), (witness, own_url)]) {
        ensure!(!is_overlapping(witness_url, other_url), "the witness {witness_url} overlaps {other_url}");
    }
    let third_bucket = args.witness.as_ref().map(|url| args.access.open_witness(&args.bucket.to_options(), url));
    let third_bucket = third_bucket.transpose()?;
    let (bucket, mirror) = (args.bucket.open_bucket()?, args.access.open_bucket(&args.bucket.to_options(), &url)?);
    let current = match database.get_mirror_status().await? {
        MirrorStatus::Absent => None,
        MirrorStatus::Primary(status) if status.setting.url == url => Some(status.setting),
        MirrorStatus::Primary(status) => bail!("the database has the mirror {}; remove it first", status.setting.url),
        MirrorStatus::Mirror { .. } => {
            bail!("the node serves a mirror, which cannot have a mirror before its promotion")
        }
    };
    let node = database.get_status().await?;
    ensure!(
        node.cluster_version >= ClusterVersion::V5.to_number(),
        "a mirror needs cluster version 5; upgrade every node, and wait until `slotdb status` shows that version"
    );
    let primary_id = require_database(&bucket, Some(node.database_id.parse()?))
        .await
        .context("the nodes serve another database than --bucket")?;
    let setting =
        MirrorSetting { witness_url: args.witness, ..MirrorSetting::new(primary_id, url.clone(), primary_id) };
    setting.validate()?;
    mirror.check_requirements().await.context("cannot use the mirror's bucket")?;
    if let Some(bucket) = &third_bucket {
        bucket.check_requirements().await.context("cannot use the bucket of --witness")?;
    }
    bucket.require_separate_buckets(&mirror, third_bucket.as_ref()).await?;
    let (primary, mirror) = (ObjectClient::from_bucket(&bucket), ObjectClient::from_bucket(&mirror));
    let third_bucket = third_bucket.as_ref().map(ObjectClient::from_bucket);
    let current_id = current.as_ref().map(|current| current.mirror_id);
    let mirror_id =
        reserve_mirror(primary_id, current_id, &mirror, setting.witness_url.as_deref().zip(third_bucket.as_ref()))
            .await?;
    if current.is_none_or(|current| current.mirror_id != mirror_id) {
        database.set_mirror(mirror_id, true, Some(MirrorSetting { mirror_id, ..setting })).await?;
    }
    // That of a read is the end of a batch, unlike that of a verdict.
    let position = database.query(Query::Mirror { position: None }).await?.position;
    let progress = create_progress_bar()?;
    let result = seed_mirror(&primary, position, (&mirror, mirror_id), &|count| progress.set_position(count)).await;
    progress.finish_and_clear();
    result.map_err(|error| {
        let advice =
            "the mirror is set, but its first copy is unfinished; run the command again, or `slotdb mirror remove`";
        Incomplete::new(&error.into(), advice)
    })?;
    wait_for_catch_up(database, position).await.map_err(|error| {
        let advice = "the mirror is set, but has not caught up; give every node access to its bucket, or run `slotdb mirror remove`";
        Incomplete::new(&error, advice)
    })?;
    let result = json!({ "url": url, "database_id": mirror_id.to_string(), "position": position });
    printer.print_item(&result, |_| {
        format!("{url} mirrors the database, and has reached position {position}\ndatabase: {mirror_id}")
    })?;
    Ok(ExitCode::SUCCESS)
}

/// Waits for as long as the mirror advances.
async fn wait_for_catch_up(database: &Database, position: slotdb::Position) -> anyhow::Result<()> {
    let (mut mirrored_position, mut advanced_at) = (Default::default(), Instant::now());
    loop {
        let error = match database.wait_until_mirrored(position).await {
            Err(error @ Error::Refused(_)) => error,
            result => return Ok(result?),
        };
        let status = require_mirror(database).await?;
        if std::mem::replace(&mut mirrored_position, status.mirrored_position) < mirrored_position {
            advanced_at = Instant::now();
        } else if status.error.is_some() || advanced_at.elapsed() >= RETRY_TIMEOUT {
            return Err(status.error.map_or(error.into(), anyhow::Error::msg));
        }
    }
}

/// Each entry waits until the mirror has the one before, which also shows that the mirror follows.
async fn set_mode(name: ModeName, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let (mode, is_automatic) =
        (if name == ModeName::Async { MirrorMode::Async } else { MirrorMode::Sync }, name == ModeName::Automatic);
    loop {
        let current = require_mirror(database).await?.setting;
        MirrorSetting { is_automatic, ..current.clone() }.validate()?;
        let position = database.query(Query::Tables).await.context("cannot change the mode")?.position;
        // An asynchronous primary needs no mirror to stop its leader from changing the mode.
        if (current.mode, mode) != (MirrorMode::Async, MirrorMode::Async) {
            let catch_up = wait_for_catch_up(database, position);
            catch_up.await.context("cannot change the mode while the mirror does not follow")?;
        }
        if (current.mode, current.is_automatic) == (mode, is_automatic) {
            let result = json!({ "mode": mode, "is_automatic": is_automatic, "position": position });
            printer.print_item(&result, |_| status::describe_mode(&current))?;
            return Ok(ExitCode::SUCCESS);
        }
        let next_mode =
            if [mode, MirrorMode::Transition].contains(&current.mode) { mode } else { MirrorMode::Transition };
        // The leader would compete with this command for the steps.
        let is_automatic = is_automatic && next_mode == mode;
        let setting = MirrorSetting { mode: next_mode, is_automatic, ..current.to_next_revision() };
        database.set_mirror(current.mirror_id, false, Some(setting)).await?;
    }
}

async fn change_setting(args: SetArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    if let Some(name) = args.mode {
        return set_mode(name, database, printer).await;
    }
    let max_lag_ms = args.max_lag.map(slotdb_format::time::convert_to_ms);
    let setting = MirrorSetting { max_lag_ms, ..require_mirror(database).await?.setting.to_next_revision() };
    let position = database.set_mirror(setting.mirror_id, false, Some(setting)).await?;
    let result = json!({ "max_lag_ms": max_lag_ms, "position": position });
    printer.print_item(&result, |_| status::describe_max_lag(max_lag_ms))?;
    Ok(ExitCode::SUCCESS)
}

async fn remove_mirror(args: RemoveArgs, database: &Database, printer: &mut Printer) -> anyhow::Result<ExitCode> {
    let MirrorSetting { url, mirror_id, witness_url, .. } = require_mirror(database).await?.setting;
    if !args.force {
        let options = BucketOptions { endpoint: args.endpoint, ..BucketOptions::new(&url) };
        let bucket = match &witness_url {
            Some(witness_url) => args.access.open_witness(&options, witness_url)?,
            None => args.access.open_bucket(&options, &url)?,
        };
        let detach = async {
            bucket.select_checksum().await?;
            anyhow::Ok(detach_mirror(&ObjectClient::from_bucket(&bucket), mirror_id).await?)
        };
        detach.await.with_context(|| {
            let witness_url = witness_url.as_ref().unwrap_or(&url);
            format!("cannot mark the mirror as removed in {witness_url}; if that is lost and the mirror was not promoted, use --force")
        })?;
    }
    let position = database.set_mirror(mirror_id, false, None).await?;
    let result = json!({ "url": url, "position": position });
    printer.print_item(&result, |_| {
        format!("{url} is no longer a mirror; no purge reaches it, so stop its nodes and delete the prefix")
    })?;
    Ok(ExitCode::SUCCESS)
}
