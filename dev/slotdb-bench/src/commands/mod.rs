//! The subcommands.

mod demo;
mod onsale;
mod preset;
mod progress;
mod race;
mod remote;

use anyhow::bail;
use clap::{Args, FromArgMatches};
use tokio::signal::unix::{SignalKind, signal};

use self::preset::WithPreset;
pub use demo::DemoArgs;
pub use remote::{BucketFlags, ClusterFlags};

/// The threads of the parent process, which archive the log and run the proxies.
const RUNTIME_THREAD_COUNT: usize = 4;

/// The subcommands of `slotdb bench`.
#[derive(clap::Subcommand)]
pub enum BenchCommand<C: ClusterFlags, B: BucketFlags> {
    /// Run the on-sale on a temporary cluster, recover from its bucket and check the history.
    Onsale(Box<WithPreset<onsale::OnsaleArgs>>),
    /// Compare writers that race for each slot with embedded writers that elect a leader.
    Race(race::RaceArgs),
    /// Run the on-sale's workers against an existing cluster and record their histories.
    Worker(Box<WithPreset<remote::WorkerArgs<C>>>),
    /// Copy the log to a file as it grows, until SIGINT or SIGTERM, for a later `check`.
    Archive(remote::ArchiveArgs<B>),
    /// Check recorded histories against the log and report their latencies.
    Check(Box<remote::CheckArgs<C, B>>),
    /// Load rows over HTTP, print `ready`, read a schedule and run one neighbour; see benchmarks/run_neighbour.py.
    #[command(hide = true)]
    Neighbour(crate::neighbour::NeighbourArgs),
    #[command(hide = true)]
    WorkerProcess,
    #[command(hide = true)]
    RacerProcess,
}

/// Creates its own runtime, so call it on the main thread and outside of one.
pub fn run_bench(command: BenchCommand<impl ClusterFlags, impl BucketFlags>) -> anyhow::Result<()> {
    match command {
        BenchCommand::Onsale(args) => {
            let report_args = args.0.report.clone();
            run_until_interrupted(onsale::run_onsale(args.0))?.write_output(&report_args)
        }
        BenchCommand::Race(args) => run_until_interrupted(race::run_race(args)),
        BenchCommand::Worker(args) => run_until_interrupted(remote::run_workers(args.0)),
        BenchCommand::Archive(args) => create_runtime()?.block_on(remote::run_archive(args)),
        BenchCommand::Check(args) => run_until_interrupted(remote::run_check(*args)),
        BenchCommand::Neighbour(args) => run_until_interrupted(crate::neighbour::run_neighbour(args)),
        BenchCommand::WorkerProcess => crate::worker::run_worker_process(),
        BenchCommand::RacerProcess => race::run_racer_process(),
    }
}

/// Creates its own runtime, so call it on the main thread and outside of one.
pub fn run_demo(args: DemoArgs) -> anyhow::Result<()> {
    run_until_interrupted(demo::run_demo(args))
}

/// A signal drops `command`, which kills its child processes and removes its temporary files.
fn run_until_interrupted<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    // Each child process needs three descriptors, and a neighbour opens thousands of connections while it measures.
    slotdb_net::reserve_descriptors();
    create_runtime()?.block_on(async {
        tokio::select! {
            biased;
            result = wait_for_stop_signal() => result.and_then(|()| bail!("interrupted")),
            result = Box::pin(command) => result,
        }
    })
}

fn create_runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(RUNTIME_THREAD_COUNT).enable_all().build()
}

async fn wait_for_stop_signal() -> anyhow::Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

/// The defaults of `slotdb bench onsale`, changed by `flags`, which are separated by spaces.
fn parse_onsale_args(flags: &str) -> anyhow::Result<onsale::OnsaleArgs> {
    let command = WithPreset::<onsale::OnsaleArgs>::augment_args(clap::Command::new("onsale").no_binary_name(true));
    Ok(WithPreset::from_arg_matches(&command.try_get_matches_from(flags.split_whitespace())?)?.0)
}
