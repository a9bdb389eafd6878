//! Runs the on-sale on SlateDB, embedded in this process, against the S3 emulator.
//!
//! The load is open-loop, and latency runs from a request's scheduled start to its durable verdict.
//! Afterwards the writer is cut off, a second instance recovers from the bucket, and its contents
//! are checked against the verdicts. The time until that instance's first durable write is the
//! failover gap. The last line of standard output is a JSON report.

mod checker;
mod driver;
mod engine;
// Included by path, because a dependency on slotdb-bench would compile all of slotdb.
#[allow(dead_code, unused_imports)]
#[path = "../../../dev/slotdb-bench/src/workload/mod.rs"]
mod generator;
mod report;
mod workload;

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use slotdb_emulator::{Emulator, EmulatorClient, EmulatorConfig, Fault, FaultKind, StorageProfile};

use crate::engine::{Engine, Tuning};
use crate::workload::{Row, Workload, WorkloadArgs};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MAX_PRINTED_VIOLATIONS: usize = 10;

/// The on-sale benchmark on SlateDB 0.18.
#[derive(Parser)]
struct Args {
    /// URL of a running emulator; by default one is started in this process.
    #[arg(long)]
    endpoint: Option<String>,
    /// Latency model [default: brief, or the current profile of --endpoint]
    #[arg(long, value_enum)]
    storage_profile: Option<StorageProfile>,
    /// Measured seconds.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=3_600))]
    duration: u64,
    /// Seconds of load before the measurement; checked but not timed.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(..=3_600))]
    warmup: u64,
    #[command(flatten)]
    workload: WorkloadArgs,
    #[command(flatten)]
    tuning: Tuning,
}

#[tokio::main]
async fn main() -> anyhow::Result<ExitCode> {
    let args = Args::parse();
    let (endpoint, _emulator) = match args.endpoint {
        Some(endpoint) => (endpoint, None),
        None => {
            let config = EmulatorConfig {
                profile: StorageProfile::Brief,
                seed: args.workload.seed,
                ..EmulatorConfig::default()
            };
            let emulator = Emulator::start(config)?;
            (emulator.get_endpoint(), Some(emulator))
        }
    };
    let control = EmulatorClient::new(&endpoint)?;
    // Fails at once if `endpoint` is not an emulator; SlateDB would retry forever.
    control.get_counters().await?;
    if let Some(profile) = args.storage_profile {
        control.set_profile(profile).await?;
    }

    // A unique name keeps runs on a shared emulator apart.
    let name = format!("slatedb-{:016x}", rand::random::<u64>());
    let writer_client = format!("{name}-writer");
    let engine =
        Engine::open(&endpoint, &name, &writer_client, &args.tuning).await.context("cannot open the database")?;
    let window = Duration::from_secs(args.warmup)..Duration::from_secs(args.warmup + args.duration);
    let count_requests_at = async |offset| {
        tokio::time::sleep(offset).await;
        anyhow::Ok(control.get_counters().await?.count_put_class_requests())
    };
    let (records, start_count, end_count) = tokio::try_join!(
        driver::run_load(engine, Workload::new(&args.workload), window.end),
        count_requests_at(window.start),
        count_requests_at(window.end),
    )?;

    let cut_off = control.add_fault(Fault::new(FaultKind::Hang).with_client(writer_client)).await?;
    let failed_at = Instant::now();
    let recovered = Engine::open(&endpoint, &name, "slatedb-recovery", &args.tuning)
        .await
        .context("cannot recover the database")?;
    let probe = Row { key: "failover-probe".into(), value: "1".into() };
    recovered.wait_until_durable(recovered.write_rows([&probe].into_iter()).await?).await?;
    let failover_gap = failed_at.elapsed();
    let mut rows = recovered.read_all_rows().await?;
    rows.remove(&probe.key).context("the first write after the failover is lost")?;
    let violations = checker::check_history(&records, rows);
    control.remove_fault(cut_off).await?;
    for violation in violations.iter().take(MAX_PRINTED_VIOLATIONS) {
        eprintln!("violation: {violation}");
    }
    println!("{}", report::create_report(&records, window, end_count - start_count, failover_gap, violations.len()));
    Ok(if violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
