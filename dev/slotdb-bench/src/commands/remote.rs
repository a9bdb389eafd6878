//! `slotdb bench worker`, `archive` and `check`: the on-sale's parts, for an existing cluster.
//!
//! The flags that locate the cluster and the bucket are those of the binary's other commands, so
//! the binary supplies them as type parameters.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use slotdb::{ConnectOptions, Route};
use slotdb_store::Bucket;
use tokio_util::sync::CancellationToken;

use super::wait_for_stop_signal;
use crate::archive::{Archive, archive_log};
use crate::checker::{CheckerArgs, check_history};
use crate::history::{ClientInfo, Clock, History, UnixMicros};
use crate::recovery::record_final_state;
use crate::report::{Report, ReportArgs};
use crate::worker::{Fleet, FleetOptions, LoadArgs, Session, Target, prepare_database};

/// Flags that locate a cluster.
pub trait ClusterFlags: clap::Args {
    /// The nodes' addresses, and the options that hold the token and the TLS settings.
    fn load_connection(&self) -> anyhow::Result<(Vec<String>, ConnectOptions)>;
}

/// Flags that locate a bucket.
pub trait BucketFlags: clap::Args {
    fn load_bucket(&self) -> anyhow::Result<Bucket>;
}

#[derive(clap::Args)]
pub struct WorkerArgs<C: ClusterFlags> {
    /// Where the histories are written. It is created if it is absent.
    #[arg(long, value_name = "PATH")]
    output_directory: PathBuf,
    /// Number of machines that share --workers and --rate. Give all of them the same flags.
    #[arg(long, default_value_t = 1, value_name = "N")]
    machine_count: u32,
    /// This machine's index, from 0.
    #[arg(long, default_value_t = 0, value_name = "INDEX")]
    machine_index: u32,
    /// When the load starts on every machine [default: as soon as the workers are connected].
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_at: Option<u32>,
    /// The nodes' HTTP APIs, for --http-watch-count.
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    http_urls: Vec<String>,
    #[command(flatten)]
    load: LoadArgs,
    #[command(flatten)]
    cluster: C,
}

impl<C: ClusterFlags> AsMut<LoadArgs> for WorkerArgs<C> {
    fn as_mut(&mut self) -> &mut LoadArgs {
        &mut self.load
    }
}

#[derive(clap::Args)]
pub struct ArchiveArgs<B: BucketFlags> {
    #[command(flatten)]
    bucket: B,
    /// The file to create.
    #[arg(long, value_name = "PATH")]
    output: PathBuf,
}

#[derive(clap::Args)]
pub struct CheckArgs<C: ClusterFlags, B: BucketFlags> {
    /// The output directories of all machines.
    #[arg(required = true, value_name = "DIRECTORY")]
    history_directories: Vec<PathBuf>,
    #[command(flatten)]
    bucket: B,
    /// Read the start of the log from this file of `slotdb bench archive`.
    #[arg(long, value_name = "PATH")]
    archive: Option<PathBuf>,
    /// Also wait for the inbox to be folded, read every table from the cluster, and check the rows.
    #[arg(long)]
    final_state: bool,
    #[command(flatten)]
    checker: CheckerArgs,
    #[command(flatten)]
    report: ReportArgs,
    #[command(flatten)]
    cluster: C,
}

pub async fn run_workers(args: WorkerArgs<impl ClusterFlags>) -> anyhow::Result<()> {
    let WorkerArgs { cluster, output_directory, machine_count, machine_index, start_at, http_urls, load } = args;
    load.validate()?;
    ensure!(load.http_watch_count == 0 || !http_urls.is_empty(), "--http-watch-count needs --http-urls");
    ensure!(
        machine_index < machine_count,
        "--machine-index {machine_index} is not below --machine-count {machine_count}"
    );
    std::fs::create_dir_all(&output_directory)
        .with_context(|| format!("cannot create {}", output_directory.display()))?;
    let target = load_target(&cluster)?;
    let database = target.open_database(Route::Log, load.get_timeout()).await?;
    let session =
        Session::create(database, &output_directory, &format!("setup-{machine_index}"), load.create_client_info())?;
    prepare_database(&session, &load).await?;
    session.finish()?;
    let history_directory = output_directory.clone();
    let options = FleetOptions {
        target,
        http_urls,
        history_directory,
        machine_index,
        machine_count,
        records_node_address: false,
    };
    let mut fleet = Fleet::start(&load, options).await?;
    let load_start = start_at.map(|seconds| UnixMicros::default() + Duration::from_secs(seconds.into()));
    if let Some(delay) = load_start.map(|start| Clock::start().now() - start) {
        ensure!(delay.is_zero(), "the workers were ready {delay:.1?} after --start-at; choose a later time");
    }
    let schedule = fleet.send_schedule(load_start).await?;
    fleet.wait_until_done(schedule).await?;
    println!("histories written to {}", output_directory.display());
    fleet.kill_all().await
}

pub async fn run_archive(args: ArchiveArgs<impl BucketFlags>) -> anyhow::Result<()> {
    let stop = CancellationToken::new();
    let stop_on_signal = async { wait_for_stop_signal().await.map(|()| stop.cancel()) };
    tokio::try_join!(stop_on_signal, archive_log(args.bucket.load_bucket()?, &args.output, stop.clone())).map(drop)
}

pub async fn run_check(args: CheckArgs<impl ClusterFlags, impl BucketFlags>) -> anyhow::Result<()> {
    let bucket = args.bucket.load_bucket()?;
    let (mut history, directory) = (History::load(&args.history_directories)?, tempfile::tempdir()?);
    if args.final_state {
        let (table_prefix, order_index_count) =
            (history.get_table_prefix().to_owned(), history.get_indexes().len() as u8);
        let info = ClientInfo { table_prefix, order_index_count, ..Default::default() };
        record_final_state(&load_target(&args.cluster)?, &bucket, directory.path(), &info).await?;
        history = History::load(&[args.history_directories, vec![directory.path().to_owned()]].concat())?;
    }
    let archive = Archive::complete(args.archive, &bucket, directory.path()).await?;
    let check = check_history(&history, &archive, args.checker, directory.path())?;
    Report::new(&history, check, &[], &args.report)?.write_output(&args.report)
}

fn load_target(flags: &impl ClusterFlags) -> anyhow::Result<Target> {
    flags.load_connection().map(|(addresses, options)| Target::new(addresses, options))
}
