//! The long mode of the simulation, and the replay of one seed.

use std::cmp::Reverse;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::Parser;
use indicatif::{ProgressBar, ProgressStyle};
use slotdb_sim::decoders::collect_samples;
use slotdb_sim::oracle::CheckResult;
use slotdb_sim::seeds::run_seeds;
use slotdb_sim::simulation::{Scenario, Simulation};
use slotdb_sim::stalls::find_longest_stall;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Deterministic simulation of slotdb. The exit status is 1 if a check fails.
#[derive(Parser)]
enum Command {
    /// Runs consecutive seeds.
    Run {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 100_000)]
        seed_count: u64,
        /// [default: the number of cores]
        #[arg(long)]
        threads: Option<NonZeroUsize>,
        /// Stops after this many failed seeds.
        #[arg(long, default_value = "20")]
        max_failures: NonZeroUsize,
        #[command(flatten)]
        scenario: ScenarioArgs,
    },
    /// Runs one seed and prints its scenario and every event to standard error.
    Replay {
        seed: u64,
        #[command(flatten)]
        scenario: ScenarioArgs,
    },
    /// Measures how long overlapping faults stall the log, and prints the longest stalls.
    Stalls {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 300)]
        seed_count: u64,
    },
    /// Writes real messages and objects as the fuzzer's initial corpus.
    WriteCorpus { output_directory: PathBuf },
}

#[derive(clap::Args)]
struct ScenarioArgs {
    /// Give every seed zonal buckets, instead of two in seven.
    #[arg(long)]
    zonal: bool,
    /// Put every value of every seed into a segment, instead of 5 seeds in 19.
    #[arg(long, conflicts_with = "zonal")]
    segments: bool,
}

impl ScenarioArgs {
    fn get_constructor(&self) -> fn(u64) -> Scenario {
        if self.segments {
            return |seed| Scenario::from_seed(seed).add_segments();
        }
        if self.zonal { |seed| Scenario::new_regional(seed).add_zonal_buckets() } else { Scenario::from_seed }
    }
}

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Run { first_seed, seed_count, threads, max_failures, scenario } => {
            let thread_count = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
            let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} seeds, {eta} left")
                .expect("the template is valid");
            let progress = ProgressBar::new(seed_count).with_style(style);
            let seeds = first_seed..first_seed.saturating_add(seed_count);
            let report =
                run_seeds(seeds, scenario.get_constructor(), thread_count, max_failures.get(), || progress.inc(1));
            progress.finish_and_clear();
            report.statistics.list_counts().iter().for_each(|(name, count)| println!("{name}: {count}"));
            report.failures.iter().for_each(|(seed, violation)| println!("seed {seed}: {violation}"));
            println!(
                "{} passed and {} failed in {:.1?}",
                report.passed_count,
                report.failures.len(),
                progress.elapsed()
            );
            report.failures.is_empty()
        }
        Command::Replay { seed, scenario } => {
            let scenario = scenario.get_constructor()(seed);
            eprintln!("{scenario:?}");
            let mut simulation = Simulation::new(scenario);
            simulation.is_traced = true;
            let result = simulation.run_to_end();
            result.inspect(|report| println!("{report:?}")).inspect_err(|violation| println!("{violation}")).is_ok()
        }
        Command::Stalls { first_seed, seed_count } => print_stalls(first_seed..first_seed.saturating_add(seed_count))
            .inspect_err(|violation| println!("{violation}"))
            .is_ok(),
        Command::WriteCorpus { output_directory } => write_corpus(&output_directory)
            .inspect_err(|error| eprintln!("cannot write to {}: {error}", output_directory.display()))
            .is_ok(),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn print_stalls(seeds: Range<u64>) -> CheckResult {
    const PRINTED_STALL_COUNT: usize = 8;
    let mut stalls = seeds.map(find_longest_stall).collect::<CheckResult<Vec<_>>>()?;
    stalls.sort_by_key(|stall| Reverse(stall.duration));
    for stall in stalls.iter().take(PRINTED_STALL_COUNT) {
        println!("seed {}: {:?}\n  {}", stall.seed, stall.duration, stall.events.join("\n  "));
    }
    for percentile in [50, 90, 99, 100] {
        if let Some(stall) = stalls.get(stalls.len() * (100 - percentile) / 100) {
            println!("p{percentile} of each run's longest stall: {:?}", stall.duration);
        }
    }
    Ok(())
}

fn write_corpus(output_directory: &Path) -> std::io::Result<()> {
    std::fs::create_dir_all(output_directory)?;
    let mut samples = collect_samples(0..8).into_iter().enumerate();
    samples.try_for_each(|(index, sample)| std::fs::write(output_directory.join(format!("sample-{index}")), sample))
}
