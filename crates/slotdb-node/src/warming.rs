//! Keeps the store connections that a takeover needs open on a standby.
//!
//! A store closes a connection after as little as 5 s without a request, and requests are billed. A standby
//! therefore sends at most one HEAD for each recent log entry, which costs a twelfth of a PUT, and none while the
//! database is idle. A takeover that finds too few connections pays for a handshake.
//!
//! The requests of a round start at once, and the log's PUTs wait behind them on a store with a low request rate. So
//! the size of a round is limited by how fast the store has answered the previous one.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use slotdb_log::ZonalPolicy;
use tokio::time::MissedTickBehavior;

use crate::context::Context;
use crate::descriptors::DescriptorBudget;

const TICK_INTERVAL: Duration = Duration::from_millis(500);
const TICKS_PER_ROUND: usize = 8;
const ROUND_INTERVAL: Duration = TICK_INTERVAL.saturating_mul(TICKS_PER_ROUND as u32);
/// The limit of the first round, and the lowest of any.
const MIN_REQUEST_LIMIT: usize = 16;
/// A round may have this many requests for each response of the previous one within `RATE_SAMPLE_DURATION` of its first.
const REQUEST_LIMIT_FACTOR: usize = 4;
const RATE_SAMPLE_DURATION: Duration = Duration::from_millis(40);

pub async fn keep_connections_warm(context: Arc<Context>) {
    let budget = DescriptorBudget::from_process_limit();
    let max_count @ 1.. = context.options.warm_connection_count.min(budget.warm_connection_count) else { return };
    let (mut schedule, mut ticks) = (WarmingSchedule::default(), tokio::time::interval(TICK_INTERVAL));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        ticks.tick().await;
        let needed_count = context.takeover_request_count.load(Relaxed).min(max_count);
        let request_count = schedule.handle_tick(context.log_position.load(Relaxed), needed_count);
        schedule.record_latencies(&context.options.bucket.warm_connections(request_count).await);
    }
}

/// Every round sends each zonal bucket at least one request, which renews its session.
pub async fn keep_zonal_buckets_warm(context: Arc<Context>) {
    let Some(ZonalPolicy { quorum, .. }) = context.zonal.policy else { return };
    let budget = DescriptorBudget::from_process_limit().warm_connection_count / quorum.bucket_ids.len();
    // A scan fences one and a half windows at once.
    let scan_count = (quorum.window as usize * 3 / 2).min(context.options.warm_connection_count).min(budget);
    let mut last_position = 0;
    // The delay lets a new node learn its rank.
    tokio::time::sleep(TICK_INTERVAL).await;
    loop {
        let position = context.log_position.load(Relaxed);
        let is_scan_likely = position != last_position && context.is_potential_standby.load(Relaxed);
        last_position = position;
        let connection_count = if is_scan_likely { scan_count.max(1) } else { 1 };
        context.zonal.buckets.warm_connections(quorum.bucket_ids, connection_count).await;
        tokio::time::sleep(ROUND_INTERVAL).await;
    }
}

#[derive(Default)]
struct WarmingSchedule {
    /// The log's position at each of the last ticks, oldest first.
    positions: [u64; TICKS_PER_ROUND],
    warm_count: usize,
    ticks_until_round: usize,
    request_limit: usize,
}

impl WarmingSchedule {
    /// Returns how many requests to send now. A round starts early if the need has grown by over a quarter.
    fn handle_tick(&mut self, position: u64, needed_count: usize) -> usize {
        let needed_count = needed_count.min(self.request_limit.max(MIN_REQUEST_LIMIT));
        let count = position.saturating_sub(self.positions[0]).min(needed_count as u64) as usize;
        self.positions.rotate_left(1);
        self.positions[TICKS_PER_ROUND - 1] = position;
        self.ticks_until_round = self.ticks_until_round.saturating_sub(1);
        if self.ticks_until_round > 0 && count <= self.warm_count + self.warm_count / 4 {
            return 0;
        }
        (self.warm_count, self.ticks_until_round) = (count, TICKS_PER_ROUND);
        count
    }

    /// Takes the latency of each successful request of the last tick.
    fn record_latencies(&mut self, latencies: &[Duration]) {
        if self.ticks_until_round == TICKS_PER_ROUND && self.warm_count > 0 {
            let max_latency = latencies.iter().copied().min().unwrap_or_default() + RATE_SAMPLE_DURATION;
            let response_count = latencies.iter().filter(|latency| **latency <= max_latency).count();
            self.request_limit = response_count * REQUEST_LIMIT_FACTOR;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The size of each round in 10 s. `get_latency_us` takes the index of a request in its round.
    fn list_round_sizes(get_latency_us: fn(u64) -> u64) -> Vec<usize> {
        let mut schedule = WarmingSchedule::default();
        let run_tick = |tick_number: u64| {
            let count = schedule.handle_tick(tick_number * 7500, 200);
            let latencies: Vec<_> = (0..count as u64).map(get_latency_us).map(Duration::from_micros).collect();
            schedule.record_latencies(&latencies);
            count
        };
        (1..=20).map(run_tick).filter(|count| *count > 0).collect()
    }

    #[test]
    fn store_that_serves_300_requests_a_second_gets_small_rounds() {
        assert_eq!(list_round_sizes(|index| index * 3334), [16, 48, 48, 48]);
    }

    #[test]
    fn slow_store_without_a_queue_gets_full_rounds_from_the_third_tick() {
        assert_eq!(list_round_sizes(|index| 200_000 + index % 20 * 1000), [16, 64, 200, 200, 200]);
    }

    #[test]
    fn requests_follow_the_log_and_stop_when_it_is_idle() {
        let (mut schedule, mut position) = (WarmingSchedule { request_limit: 200, ..WarmingSchedule::default() }, 0);
        // Returns the requests of each tick of a round.
        let mut run_round = |entries_per_tick| {
            [(); TICKS_PER_ROUND].map(|()| {
                position += entries_per_tick;
                schedule.handle_tick(position, 200)
            })
        };
        assert_eq!(run_round(0), [0; 8]);
        for _ in 0..3 {
            assert_eq!(run_round(7500), [200, 0, 0, 0, 0, 0, 0, 0]);
        }
        run_round(1);
        assert_eq!(run_round(1), [8, 0, 0, 0, 0, 0, 0, 0]);
        run_round(0);
        assert_eq!(run_round(0), [0; 8]);
    }
}
