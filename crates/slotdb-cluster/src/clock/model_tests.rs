//! Runs the rules of log time through random histories with one wrong clock, and compares them with true time.
//!
//! Unlike the simulation's random faults, a wrong rate here moves both clocks of a machine.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

const SEED_COUNT: u64 = 300;
const TTL_MS: i64 = 60_000;
const ORIGIN: Timestamp = Timestamp(1_800_000_000_000);
const MAX_ROUND_TRIP_MS: i64 = 100;
/// The skew, and the error of a sample of the store's clock.
const MAX_ERROR_MS: i64 = MAX_CLOCK_SKEW_MS + 1100 + MAX_ROUND_TRIP_MS;

/// The worst values of a history. The errors of a TTL exclude the 1% of a closing lag.
#[derive(Clone, Copy, Debug, Default)]
struct Errors {
    early_ms: i64,
    late_ms: i64,
    accepted_ms: i64,
    refused_count: usize,
}

/// `peer_probability` is that of a third clock in each period. The wrong clock is the machine's, the store's or a peer's.
fn run_history(seed: u64, peer_probability: f64, has_faults: bool) -> Errors {
    let random = &mut SmallRng::seed_from_u64(seed);
    let (wrong_index, mut errors_ms, mut rate_percent) = (random.random_range(0..3), [0; 3], 0);
    let (mut true_ms, mut instant, mut has_peer) = (0, Instant(1 << 40), random.random_bool(peer_probability));
    let store_time = TimeRange { start: ORIGIN, end: ORIGIN };
    let mut estimate =
        Estimate::new(ClockSample { now: Now { instant, wall_clock: ORIGIN }, store_time, peer_time: None });
    let (mut log, mut batches) = (ClockLog::default(), vec![(0, ORIGIN)]);
    for _ in 0..1500 {
        let head_time = batches[batches.len() - 1].1;
        let (is_restart, is_pause) = (random.random_bool(0.01), random.random_bool(0.003));
        let duration_ms =
            if is_restart || is_pause { random.random_range(1000..100_000) } else { random.random_range(50..1000) };
        if has_faults && random.random_bool(0.01) {
            match random.random_range(0..10) {
                0..4 => rate_percent = *[-10, -8, 2, 8, 10].choose(random).unwrap(),
                4..7 => {
                    errors_ms[wrong_index] +=
                        [1100, 3200, 15_000, 86_400_000].choose(random).unwrap() * [-1, 1].choose(random).unwrap()
                }
                _ => (errors_ms[wrong_index], rate_percent) = (0, 0),
            }
        }
        if random.random_bool(0.03) {
            has_peer = random.random_bool(peer_probability);
        }
        let drift_ms = duration_ms * rate_percent / 100;
        true_ms += duration_ms;
        errors_ms[wrong_index] += drift_ms;
        instant = instant + Duration::from_millis((duration_ms + if wrong_index == 0 { drift_ms } else { 0 }) as u64);
        let [wall_clock, store_time, peer_time] = errors_ms.map(|error_ms| ORIGIN.add_offset_ms(true_ms + error_ms));
        let round_trip_ms = random.random_range(20..=MAX_ROUND_TRIP_MS);
        let date = Timestamp(store_time.add_offset_ms(-random.random_range(0..round_trip_ms)).0 / 1000 * 1000);
        let sent_at = instant - Duration::from_millis(round_trip_ms as u64);
        let store_time =
            TimeRange::from_store_sample(StoreClockSample { sent_at, answered_at: instant, store_time: date }, instant);
        let peer_time =
            Some(TimeRange { start: peer_time, end: peer_time }).filter(|_| has_peer && !is_restart && !is_pause);
        if is_restart {
            let instant = if random.random_bool(0.5) { estimate.instant } else { Instant::NEVER };
            estimate = Estimate { time: head_time, record: log.record, instant, ..estimate };
        }
        estimate =
            compute_log_time(&estimate, &ClockSample { now: Now { instant, wall_clock }, store_time, peer_time });
        log.apply_record(estimate.record, head_time, head_time.max(estimate.time));
        batches.push((true_ms, head_time.max(estimate.time)));
    }
    measure_errors(&batches, &log)
}

/// Each batch has its true time and its log time.
fn measure_errors(batches: &[(i64, Timestamp)], log: &ClockLog) -> Errors {
    let mut errors = Errors::default();
    for &(true_ms, time) in batches {
        let expiry_index = batches.partition_point(|batch| batch.1 < time.add_offset_ms(TTL_MS));
        if let Some((expired_ms, _)) = batches.get(expiry_index) {
            errors.early_ms = errors.early_ms.max(TTL_MS - TTL_MS / 100 - (expired_ms - true_ms));
        }
        errors.late_ms = errors.late_ms.max(batches[expiry_index - 1].0 - true_ms - TTL_MS - TTL_MS / 100);
        let read_time = ORIGIN.add_offset_ms(true_ms);
        let next_index = batches.partition_point(|batch| batch.1 <= read_time);
        match (batches.get(next_index), log.check_read_time(read_time)) {
            (Some(next), Ok(())) => {
                errors.accepted_ms = errors.accepted_ms.max(batches[next_index - 1].0 - true_ms).max(true_ms - next.0)
            }
            (_, result) => errors.refused_count += usize::from(result.is_err()),
        }
    }
    errors
}

#[test]
fn right_clocks_give_no_error_and_no_refusal() {
    for seed in 0..SEED_COUNT {
        let errors = run_history(seed, 0.5, false);
        assert!(
            matches!(errors, Errors { early_ms: 0, late_ms: 0, accepted_ms: 0, refused_count: 0 }),
            "{seed}: {errors:?}"
        );
    }
}

#[test]
fn one_wrong_clock_expires_no_row_early_and_selects_no_wrong_write() {
    for peer_probability in [1.0, 0.5, 0.0] {
        let results = Vec::from_iter((0..SEED_COUNT).map(|seed| (seed, run_history(seed, peer_probability, true))));
        let find_worst =
            |get_ms: fn(&Errors) -> i64| results.iter().map(|(seed, errors)| (get_ms(errors), *seed)).max().unwrap();
        let [early, late, accepted] = [
            find_worst(|errors| errors.early_ms),
            find_worst(|errors| errors.late_ms),
            find_worst(|errors| errors.accepted_ms),
        ];
        let refused_percent =
            results.iter().map(|(_, errors)| errors.refused_count).sum::<usize>() / results.len() / 15;
        println!(
            "{peer_probability}: (ms, seed) early {early:?}, late {late:?}, accepted {accepted:?}; {refused_percent}% refused"
        );
        assert!(early.0.max(accepted.0) <= MAX_ERROR_MS);
    }
}
