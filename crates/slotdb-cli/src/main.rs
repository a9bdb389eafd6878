//! The `slotdb` command.
//!
//! Results go to standard output; logs and errors go to standard error.

mod bill;
mod bucket_args;
mod cluster_args;
mod confirmation;
mod data;
mod doctor;
mod environment;
mod exit;
mod logging;
mod maintenance;
mod mirror;
mod server;

use std::future::Future;
use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
/// How long the allocator keeps freed memory, unless `MIMALLOC_PURGE_DELAY` is set. With its default of
/// 1 s, a busy node returns each released layer to the system and then faults the pages in again.
/// See `journal/sequencer-throughput.md`.
const PURGE_DELAY_MS: std::ffi::c_long = 30_000;

/// A transactional database on object storage.
#[derive(Parser)]
#[command(name = "slotdb", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
#[allow(clippy::large_enum_variant, reason = "one value exists in a process")]
enum Command {
    /// Run a ticket on-sale with a leader failure, and check the result.
    Demo(slotdb_bench::DemoArgs),
    /// Run an emulator and three nodes for local development.
    Dev(server::DevArgs),
    /// Run one node.
    Serve(server::ServeArgs),
    /// Check and measure a bucket, and predict latency and cost on it.
    Doctor(doctor::DoctorArgs),
    /// Set up TLS and tokens.
    #[command(subcommand)]
    Security(server::SecurityCommand),
    #[command(flatten)]
    Data(data::DataCommand),
    #[command(flatten)]
    Maintenance(maintenance::MaintenanceCommand),
    /// Keep a copy of the database in another region.
    #[command(subcommand)]
    Mirror(mirror::MirrorCommand),
    Emulator(slotdb_emulator::EmulatorArgs),
    /// Run benchmarks and the history checker.
    #[command(subcommand)]
    Bench(BenchCommand),
}

#[derive(Subcommand)]
enum BenchCommand {
    #[command(flatten)]
    Tool(Box<slotdb_bench::BenchCommand<cluster_args::ClusterArgs, bucket_args::BucketArgs>>),
    /// Run one node as `serve` does, with further settings and injected faults.
    #[command(hide = true)]
    Node(Box<server::BenchNodeArgs>),
}

fn main() -> ExitCode {
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_none() {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    }
    let exit_code = environment::parse_command_line()
        .and_then(|cli: Cli| run_command(cli.command))
        .unwrap_or_else(|error| data::report_error(&error));
    exit::skip_destructors(exit_code);
    exit_code
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Demo(args) => slotdb_bench::run_demo(args)?,
        Command::Dev(args) => server::run_dev(args)?,
        Command::Serve(args) => server::run_serve(args)?,
        Command::Doctor(args) => tokio::runtime::Runtime::new()?.block_on(doctor::run_doctor(args))?,
        Command::Security(command) => server::run_security(command)?,
        Command::Data(command) => return block_on(data::run_data_command(command))?,
        Command::Maintenance(command) => return maintenance::run_maintenance_command(command),
        Command::Mirror(command) => return mirror::run_mirror_command(command),
        Command::Emulator(args) => block_on(slotdb_emulator::run_emulator(args))??,
        Command::Bench(BenchCommand::Tool(command)) => slotdb_bench::run_bench(*command)?,
        Command::Bench(BenchCommand::Node(args)) => server::run_bench_node(*args)?,
    }
    Ok(ExitCode::SUCCESS)
}

/// Spawned tasks get their own thread, so the command may block on standard input or output.
fn block_on<T>(command: impl Future<Output = T>) -> std::io::Result<T> {
    Ok(tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?.block_on(command))
}
