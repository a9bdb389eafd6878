//! The log share against a store with a latency and a bandwidth, in simulated time.

use super::*;

const MIN_RATE: usize = 8_000_000;

/// A class with entries of `entry_bytes`, which arrive every `interval_ms`, or without end if that is 0.
struct Load {
    level: usize,
    entry_bytes: usize,
    interval_ms: u64,
}

const SMALL: Load = Load { level: 0, entry_bytes: 300, interval_ms: 1 };
const LARGE: Load = Load { level: 4, entry_bytes: 1_000_000, interval_ms: 0 };

/// Runs for 20 s on a store of `bytes_per_ms`, whose latency changes after 5 s. Returns for the last 10 s the MB/s
/// and the longest wait of each load, and the mean commit latency. Times are in ms.
fn run_loads(loads: &[Load], latencies_ms: [u64; 2], bytes_per_ms: u64) -> (Vec<(usize, u64)>, u64) {
    let (mut share, mut commits, mut sent_at_us) = (LogShare::new(MIN_RATE), VecDeque::new(), 0);
    let (mut results, mut arrivals_ms, mut latency_sum_ms) = (vec![(0, 0); loads.len()], vec![0; loads.len()], 0);
    for time_ms in 0..20_000 {
        let (now, is_measured, mut batch_bytes) = (Instant((1000 + time_ms) * 1000), time_ms >= 10_000, 0);
        for (index, load) in loads.iter().enumerate() {
            let class = CostClass { level: load.level, is_paced: load.level > 0, ..CostClass::BASE };
            while arrivals_ms[index] <= time_ms && share.get_allowed_time(now, class) <= now {
                share.record_entries(now, class, load.entry_bytes);
                batch_bytes += load.entry_bytes as u64;
                if is_measured {
                    results[index] =
                        (results[index].0 + load.entry_bytes, results[index].1.max(time_ms - arrivals_ms[index]));
                }
                arrivals_ms[index] += load.interval_ms;
            }
        }
        share.record_closed_batch(now, Position(time_ms));
        sent_at_us = sent_at_us.max(time_ms * 1000) + batch_bytes * 1000 / bytes_per_ms;
        let committed_at_ms = sent_at_us / 1000 + latencies_ms[usize::from(time_ms >= 5000)];
        latency_sum_ms += if is_measured { committed_at_ms - time_ms } else { 0 };
        commits.push_back((committed_at_ms, Position(time_ms)));
        while let Some((_, position)) = commits.pop_front_if(|(at_ms, _)| *at_ms <= time_ms) {
            share.record_commit(now, position);
        }
    }
    (
        results.into_iter().map(|(byte_count, wait_ms)| (byte_count / 10_000_000, wait_ms)).collect(),
        latency_sum_ms / 10_000,
    )
}

#[test]
fn class_below_its_share_does_not_wait_and_the_other_gets_the_rest() {
    let light = Load { level: 1, entry_bytes: 10_000, interval_ms: 1 };
    let (results, latency_ms) = run_loads(&[SMALL, LARGE, light], [40, 40], 100_000);
    assert_eq!(results[2], (10, 0));
    assert!(results[1].0 >= 40 && latency_ms <= 60, "results are {results:?} at latency_ms {latency_ms}");
}

#[test]
fn class_above_its_share_is_not_paused_while_the_rate_suffices() {
    let loads = [
        SMALL,
        Load { level: 1, entry_bytes: 5000, interval_ms: 10 },
        Load { level: 2, entry_bytes: 20_000, interval_ms: 1 },
    ];
    assert_eq!(run_loads(&loads, [40, 40], 1_000_000).0[2], (20, 0));
}

#[test]
fn rate_returns_to_its_initial_value_once_no_paced_class_logs() {
    let mut share = LogShare { rate: MIN_RATE as f64, ..LogShare::new(MIN_RATE) };
    for index in 1..100 {
        let now = Instant(index * 50_000);
        share.record_commit(now, Position(index - 1));
        share.record_entries(now, CostClass::BASE, 250_000);
        share.record_closed_batch(now, Position(index));
    }
    assert_eq!(share.rate, 32e6);
}

#[test]
fn bytes_in_flight_follow_the_latency_of_the_store() {
    let (results, _) =
        run_loads(&[SMALL, Load { level: 2, entry_bytes: 25_000, interval_ms: 1 }], [40, 300], 1_000_000);
    assert_eq!(results[1].0, 25);
    assert!(results[1].1 <= 1500, "the longest wait is {} ms", results[1].1);
}

#[test]
fn store_below_the_lowest_rate_gets_no_growing_queue() {
    let (results, latency_ms) = run_loads(&[SMALL, Load { entry_bytes: 100_000, ..LARGE }], [40, 40], 15_000);
    assert!(results[1].0 >= 7 && latency_ms <= 300, "results are {results:?} at latency_ms {latency_ms}");
}

#[test]
fn pause_finds_the_latency_of_a_busy_base_class_that_started_with_the_load() {
    let busy = Load { entry_bytes: 5000, ..SMALL };
    assert!(run_loads(&[busy, LARGE], [40, 40], 1_000_000).0[1].0 >= 200);
    assert!(run_loads(&[SMALL, LARGE], [40, 40], 1_000_000).0[1].0 >= 200);
}

/// Each entry takes 30 ms of the store's bandwidth, though the mean latency would hardly show that.
#[test]
fn entries_that_delay_few_commits_by_much_get_the_lowest_rate_for_the_load() {
    for (small_bytes, expected_rates) in [(5000, 7..=9), (300, 28..=33)] {
        let loads = [Load { entry_bytes: small_bytes, ..SMALL }, Load { entry_bytes: 3_000_000, ..LARGE }];
        let (results, _) = run_loads(&loads, [40, 40], 100_000);
        assert!(expected_rates.contains(&results[1].0), "results are {results:?} for small_bytes {small_bytes}");
    }
}

#[test]
fn only_class_gets_the_highest_rate() {
    assert!(run_loads(&[LARGE], [40, 40], 1_000_000).0[0].0 >= 250);
}
