//! Runs many seeds in parallel, each on one thread.

use std::ops::Range;

use parking_lot::Mutex;

use crate::oracle::{Statistics, Violation};
use crate::simulation::{Scenario, run_scenario};

#[derive(Debug, Default)]
pub struct SeedsReport {
    pub passed_count: u64,
    /// The sums over the seeds that passed.
    pub statistics: Statistics,
    /// Sorted by seed.
    pub failures: Vec<(u64, Violation)>,
}

/// Starts no further seed after `max_failure_count` failures. Calls `report_progress` after each seed.
pub fn run_seeds(
    seeds: Range<u64>,
    create_scenario: fn(u64) -> Scenario,
    thread_count: usize,
    max_failure_count: usize,
    report_progress: impl Fn() + Sync,
) -> SeedsReport {
    let shared = Mutex::new((seeds, SeedsReport::default()));
    let take_seed = || {
        let (seeds, report) = &mut *shared.lock();
        seeds.next().filter(|_| report.failures.len() < max_failure_count)
    };
    let run_worker = || {
        while let Some(seed) = take_seed() {
            let result = run_scenario(create_scenario(seed));
            report_progress();
            let (_, report) = &mut *shared.lock();
            match result {
                Ok(run) => {
                    report.passed_count += 1;
                    report.statistics.add_counts(&run.statistics);
                }
                Err(violation) => report.failures.push((seed, violation)),
            }
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| _ = scope.spawn(run_worker)));
    let (_, mut report) = shared.into_inner();
    report.failures.sort_by_key(|(seed, _)| *seed);
    report
}
