//! The two limits that slots, repeats and retries share: bytes in flight, and requests.
//!
//! The byte limit falls while PUTs queue, and the request rate while PUTs fail. Both recover by a fixed
//! share in each PUT latency, so they react as fast on a zonal bucket as on a slow regional one.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use slotdb_format::time::Instant;

/// The byte limit starts at this fraction of its maximum. It grows past that only while half of it is in use,
/// so that a step in the load cannot flood a slow link.
const INITIAL_LIMIT_DIVISOR: usize = 3;
/// A completed PUT removes this fraction of its size from the byte limit while the link queues.
const DECREASE_DIVISOR: usize = 4;
/// Otherwise it adds this fraction.
const INCREASE_DIVISOR: usize = 8;
/// It adds only this fraction within `saturation_range`. A queue shows a round trip late, and must still be short then.
const SLOW_INCREASE_DIVISOR: usize = 64;
/// A failure removes about this many requests from those of one PUT latency. So the rate falls only while more than
/// `RECOVERY_SHARE / FAILURE_WEIGHT` of the PUTs fail: fewer slots are no remedy for failures at random.
const FAILURE_WEIGHT: f64 = 1.0;
/// The request interval shrinks by about this share in each PUT latency.
const RECOVERY_SHARE: f64 = 0.14;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct RepeatBudget {
    limit_bytes: usize,
    in_flight_bytes: usize,
    /// From the limit at which the link last stopped queueing to twice that. The link's capacity is probably within it.
    saturation_range: Range<usize>,
    interval_range: RangeInclusive<Duration>,
    /// The mean time between two PUTs is at least this.
    request_interval: Duration,
    next_request_at: Instant,
}

impl RepeatBudget {
    /// The request interval starts at the low end of `interval_range`.
    pub fn new(max_limit_bytes: usize, interval_range: RangeInclusive<Duration>) -> Self {
        Self {
            limit_bytes: max_limit_bytes / INITIAL_LIMIT_DIVISOR,
            in_flight_bytes: 0,
            saturation_range: 0..0,
            request_interval: *interval_range.start(),
            interval_range,
            next_request_at: Instant(0),
        }
    }

    pub fn get_limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub fn get_unused_bytes(&self) -> usize {
        self.limit_bytes.saturating_sub(self.in_flight_bytes)
    }

    pub fn is_near_capacity(&self) -> bool {
        self.saturation_range.contains(&self.limit_bytes)
    }

    pub fn record_put_start(&mut self, byte_count: usize) {
        self.in_flight_bytes += byte_count;
    }

    pub fn record_put_end(&mut self, byte_count: usize, is_link_queueing: bool, max_limit_bytes: usize) {
        if is_link_queueing {
            self.limit_bytes = self.limit_bytes.min(self.in_flight_bytes).saturating_sub(byte_count / DECREASE_DIVISOR);
            self.saturation_range = self.limit_bytes..self.limit_bytes * 2;
        } else if self.limit_bytes < (max_limit_bytes / INITIAL_LIMIT_DIVISOR).max(self.in_flight_bytes * 2) {
            self.limit_bytes +=
                byte_count / if self.is_near_capacity() { SLOW_INCREASE_DIVISOR } else { INCREASE_DIVISOR };
        }
        self.limit_bytes = self.limit_bytes.min(max_limit_bytes);
        self.in_flight_bytes = self.in_flight_bytes.saturating_sub(byte_count);
    }

    /// Lowers the byte limit far enough to empty a queue, but not below `floor_bytes`.
    pub fn halve_byte_limit(&mut self, floor_bytes: usize) {
        let halved_bytes = self.limit_bytes.min(self.in_flight_bytes) / 2;
        self.limit_bytes = self.limit_bytes.min(halved_bytes.max(floor_bytes));
    }

    pub fn get_request_interval(&self) -> Duration {
        self.request_interval
    }

    /// When the next slot or retry may start.
    pub fn get_next_request_time(&self) -> Instant {
        self.next_request_at
    }

    /// Counts a slot or a retry that was due at `due_at`.
    pub fn record_request(&mut self, due_at: Instant) {
        self.next_request_at = self.next_request_at.max(due_at) + self.request_interval;
    }

    /// A PUT failed while slots were `slot_interval` apart and PUTs took `latency`.
    pub fn record_failure(&mut self, slot_interval: Duration, latency: Duration) {
        let interval = self.request_interval.max(slot_interval);
        let interval = interval.mul_f64(1.0 + FAILURE_WEIGHT * interval.div_duration_f64(latency));
        self.request_interval = interval.min(*self.interval_range.end());
    }

    /// A PUT succeeded `latency_count` typical latencies after the previous one. So the first success after an
    /// outage restores most of the rate.
    pub fn record_success(&mut self, latency_count: f64) {
        let interval = self.request_interval.div_f64(1.0 + RECOVERY_SHARE * latency_count);
        self.request_interval = interval.max(*self.interval_range.start());
    }
}
