//! Runs a directed test on its own seeds, or on those that `SLOTDB_SIM_SEEDS=FIRST..END` names.

use std::fmt::Debug;
use std::num::NonZeroUsize;
use std::ops::Range;

use parking_lot::Mutex;
use slotdb_sim::simulation::TRACE_VARIABLE;

const SEEDS_VARIABLE: &str = "SLOTDB_SIM_SEEDS";

fn find_requested_seeds() -> Option<Range<u64>> {
    let text = std::env::var(SEEDS_VARIABLE).ok()?;
    let seeds = text.split_once("..").and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
    let seeds = seeds.filter(|seeds| !seeds.is_empty());
    Some(seeds.unwrap_or_else(|| panic!("{SEEDS_VARIABLE} is {text:?}, and must be a range such as 0..1000")))
}

/// Runs `measure_seed` for all seeds in parallel, prints the percentiles of its results, and fails with every
/// seed whose result is not `is_expected`.
#[track_caller]
pub fn check_seeds<T: Debug + Ord + Send>(
    default_seeds: Range<u64>,
    measure_seed: impl Fn(u64) -> T + Sync,
    is_expected: impl Fn(&T) -> bool,
) {
    if std::env::var_os(TRACE_VARIABLE).is_some() {
        _ = tracing_subscriber::fmt().without_time().with_ansi(false).with_writer(std::io::stderr).try_init();
    }
    let (seeds, results) = (Mutex::new(find_requested_seeds().unwrap_or(default_seeds)), Mutex::new(Vec::new()));
    let run_worker = || {
        for seed in std::iter::from_fn(|| seeds.lock().next()) {
            let result = measure_seed(seed);
            results.lock().push((result, seed));
        }
    };
    let thread_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get).min(8);
    std::thread::scope(|scope| (0..thread_count).for_each(|_| _ = scope.spawn(run_worker)));
    let mut results = results.into_inner();
    results.sort();
    let (seed_count, percentiles) = (results.len(), [0, 50, 90, 99, 100]);
    let values = percentiles.map(|percentile| &results[(seed_count - 1) * percentile / 100].0);
    println!("percentiles {percentiles:?} of {seed_count} seeds: {values:?}");
    results.retain(|(result, _)| !is_expected(result));
    assert!(results.is_empty(), "{} of {seed_count} seeds fail, as (result, seed): {results:?}", results.len());
}
