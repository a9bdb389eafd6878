//! The long mode: records and checks runs with consecutive seeds, and stops at the first that fails.

use std::fmt::Debug;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use clap::Parser;
use slotdb_audit::history::History;
use slotdb_audit::{RecordOptions, check_history, record_history};

const HISTORY_FILE_NAME: &str = "history.postcard";

#[derive(Parser)]
#[command(about = "Checks slotdb's promises against real node processes under faults")]
enum Command {
    /// Record and check. A failed run keeps its history and node logs in a temporary directory.
    Run {
        /// Runs, with consecutive seeds.
        #[arg(long, default_value_t = 1)]
        runs: u64,
        #[command(flatten)]
        options: RecordOptions,
    },
    /// Check the history in the directory of a failed run again.
    Check { directory: PathBuf },
    /// Print the calls of a failed run that ended between two times, in that order.
    Show { directory: PathBuf, start_us: u64, end_us: u64 },
}

fn main() -> anyhow::Result<ExitCode> {
    let has_passed = match Command::parse() {
        Command::Run { runs, options } => run_seeds(runs, options)?,
        Command::Check { directory } => print_report(&load_history(&directory)?),
        Command::Show { directory, start_us, end_us } => {
            print_calls(&load_history(&directory)?, start_us..end_us);
            true
        }
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_seeds(run_count: u64, options: RecordOptions) -> anyhow::Result<bool> {
    for seed in options.seed..options.seed.saturating_add(run_count) {
        let directory = tempfile::Builder::new().prefix("slotdb-audit-").tempdir()?;
        println!("seed {seed}");
        let history = record_history(&RecordOptions { seed, ..options.clone() }, directory.path())?;
        if !print_report(&history) {
            std::fs::write(directory.path().join(HISTORY_FILE_NAME), postcard::to_vec(&history)?)?;
            println!("the history and the node logs are in {}", directory.keep().display());
            return Ok(false);
        }
    }
    Ok(true)
}

fn print_calls(history: &History, range_us: Range<u64>) {
    let writes = history.writes.iter().map(|write| (write.call.end_us, write as &dyn Debug));
    let reads = history.reads.iter().map(|read| (read.call.end_us, read as &dyn Debug));
    let mut calls: Vec<_> = writes.chain(reads).filter(|(end_us, _)| range_us.contains(end_us)).collect();
    calls.sort_by_key(|(end_us, _)| *end_us);
    calls.iter().for_each(|(_, call)| println!("{call:?}"));
}

fn load_history(directory: &Path) -> anyhow::Result<History> {
    let path = directory.join(HISTORY_FILE_NAME);
    let bytes = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    postcard::from_bytes(&bytes).with_context(|| format!("{} is not a history of this version", path.display()))
}

/// Returns whether there was no violation.
fn print_report(history: &History) -> bool {
    let report = check_history(history);
    print!("{report}");
    if !report.violations.is_empty() {
        for fault in &history.faults {
            println!("  fault from {} to {} us: {}", fault.start_us, fault.end_us, fault.description);
        }
    }
    report.violations.is_empty()
}
