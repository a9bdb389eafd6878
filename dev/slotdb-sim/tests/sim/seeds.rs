//! The fixed seed set.

use std::num::NonZeroUsize;

use slotdb_sim::seeds::run_seeds;
use slotdb_sim::simulation::{Scenario, run_scenario};

/// 1,500 without zonal buckets, and 600 with them.
const SEED_COUNT: u64 = 2100;

#[test]
fn fixed_seeds_keep_every_promise() {
    let thread_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get).min(8);
    let report = run_seeds(0..SEED_COUNT, Scenario::from_seed, thread_count, 5, || ());
    assert_eq!(report.failures, [], "replay one with `cargo run --profile sim -p slotdb-sim -- replay SEED`");
    assert_eq!(report.passed_count, SEED_COUNT);
    for (name, count) in report.statistics.list_counts() {
        assert!(count >= 20, "{name} is {count}: the seeds hardly exercise that case");
    }
}

#[test]
fn a_seed_replays_identically() {
    let run_seed = |seed| run_scenario(Scenario::from_seed(seed)).unwrap();
    for seed in 0..20 {
        // Another thread has other addresses and other thread-local hash keys.
        let replayed = std::thread::scope(|scope| scope.spawn(|| run_seed(seed)).join().unwrap());
        assert_eq!(run_seed(seed), replayed, "seed {seed}");
    }
    assert_ne!(run_seed(0).digest, run_seed(1).digest);
}
