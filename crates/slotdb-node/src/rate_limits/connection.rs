//! Measures the load of one connection's reads and bulk writes, and converts the node's share into their rate limits.

use std::sync::Arc;
use std::time::{Duration, Instant};

use slotdb_format::wire::RateLimits;

use super::RateControl;

/// The time constant of a flow's load, in rounds.
const LOAD_WINDOW_ROUNDS: f64 = 5.0;
/// The CPU time of a read's system calls and wake-ups.
const READ_OVERHEAD_SECONDS: f64 = 20e-6;
/// The CPU time that each unit of a bulk write's cost takes in the cluster.
const BULK_SECONDS_PER_COST: f64 = 30e-9;
/// The reads of a connection that has never written count this many times. With equal shares, thousands of scrapers
/// would push the share below what a buyer needs.
const READ_ONLY_WEIGHT: f64 = 4.0;
/// A smaller change of an interval, as a fraction of it, is not sent.
const MIN_CHANGE_DIVISOR: u32 = 16;

pub struct ConnectionRates {
    control: Arc<RateControl>,
    reads: FlowLoad,
    bulk_writes: FlowLoad,
    read_weight: f64,
    /// The last that the client was sent.
    limits: RateLimits,
}

/// Sums that decay exponentially, as of `updated_at`.
struct FlowLoad {
    /// CPU time a second.
    load: f64,
    requests_per_second: f64,
    updated_at: Instant,
}

impl FlowLoad {
    fn add_cost(&mut self, now: Instant, cpu_seconds: f64, weight: f64, control: &RateControl) {
        let window_seconds = super::ROUND_DURATION.as_secs_f64() * LOAD_WINDOW_ROUNDS;
        let factor = (-(now - std::mem::replace(&mut self.updated_at, now)).as_secs_f64() / window_seconds).exp();
        let added_load = cpu_seconds * weight / window_seconds;
        self.load = self.load * factor + added_load;
        control.record_cost(cpu_seconds, self.load - added_load / 2.0);
        self.requests_per_second = self.requests_per_second * factor + 1.0 / window_seconds;
    }

    /// The interval for requests of `cpu_seconds`. A flow that has one keeps one, since it may have a backlog.
    fn compute_interval(&self, share: Option<f64>, cpu_seconds: f64, previous: Duration) -> Duration {
        let Some(share) = share.filter(|share| self.load >= *share || !previous.is_zero()) else {
            return Duration::ZERO;
        };
        let interval = Duration::try_from_secs_f64(cpu_seconds / share).unwrap_or(Duration::MAX);
        let interval = interval.min(RateLimits::MAX_INTERVAL);
        if interval.abs_diff(previous) < previous / MIN_CHANGE_DIVISOR { previous } else { interval }
    }
}

impl ConnectionRates {
    pub fn new(control: Arc<RateControl>) -> Self {
        let [reads, bulk_writes] =
            [Instant::now(); 2].map(|updated_at| FlowLoad { load: 0.0, requests_per_second: 0.0, updated_at });
        Self { control, reads, bulk_writes, read_weight: READ_ONLY_WEIGHT, limits: RateLimits::default() }
    }

    /// `cpu_time` is what the connection's reads have used since the previous call.
    pub fn record_read(&mut self, now: Instant, cpu_time: Duration) {
        self.reads.add_cost(now, READ_OVERHEAD_SECONDS + cpu_time.as_secs_f64(), self.read_weight, &self.control);
    }

    /// `bulk_cost` is that of the bulk writes among them, in the unit of credit.
    pub fn record_writes(&mut self, bulk_cost: usize) {
        self.read_weight = 1.0;
        if bulk_cost > 0 {
            self.bulk_writes.add_cost(Instant::now(), bulk_cost as f64 * BULK_SECONDS_PER_COST, 1.0, &self.control);
        }
    }

    /// The limits that the client must be sent, if they have changed.
    pub fn poll_limits(&mut self) -> Option<RateLimits> {
        let share = self.control.get_share();
        let read_seconds = self.reads.load / self.reads.requests_per_second;
        let bulk_seconds = f64::from(RateLimits::BULK_UNIT_COST) * BULK_SECONDS_PER_COST;
        let limits = RateLimits {
            read_interval: self.reads.compute_interval(share, read_seconds, self.limits.read_interval),
            bulk_interval: self.bulk_writes.compute_interval(share, bulk_seconds, self.limits.bulk_interval),
        };
        (std::mem::replace(&mut self.limits, limits) != limits).then_some(limits)
    }
}
