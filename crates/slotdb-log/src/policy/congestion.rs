//! Limits repeats while PUTs queue, as they do when the repeats exceed the uplink's bandwidth.
//!
//! A queue shows as a mean latency far above its recent minimum. The limit then halves, and it
//! recovers linearly, so the writer does not return at once to the rate that caused the queue.

use std::time::Duration;

/// The mean latency that counts as congestion, in percent of its recent minimum.
const THRESHOLD_PERCENT: u32 = 150;
/// The minimum rises by this fraction with each PUT, so a store that stays slow stops counting as congested.
const BASELINE_GROWTH_DIVISOR: u32 = 1024;
const CONGESTED_DEPTH: usize = 2;
/// Bounds of `CongestionControl::byte_limit`.
const BYTE_LIMIT_RANGE: (usize, usize) = (64 << 10, 256 << 10);
/// A congested PUT removes this fraction of the limit, so about 11 of them halve it.
const DECREASE_DIVISOR: usize = 16;
/// Any other PUT adds this much, which is about 64 KiB a second on a busy log.
const INCREASE_BYTES: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct CongestionControl {
    baseline_latency: Duration,
    is_congested: bool,
    /// The mean size of a slot's repeats, before it is rounded up to whole batches.
    byte_limit: usize,
}

impl CongestionControl {
    pub fn new(initial_latency: Duration) -> Self {
        Self { baseline_latency: initial_latency, is_congested: false, byte_limit: BYTE_LIMIT_RANGE.1 }
    }

    pub fn get_baseline_latency(&self) -> Duration {
        self.baseline_latency
    }

    /// Called after each PUT with the moving average of the latency. `is_link_queueing` explains a rise.
    pub fn record_latency(&mut self, mean_latency: Duration, is_link_queueing: bool) {
        let growth = if is_link_queueing { Duration::ZERO } else { self.baseline_latency / BASELINE_GROWTH_DIVISOR };
        self.baseline_latency = mean_latency.min(self.baseline_latency + growth);
        self.is_congested = mean_latency * 100 > self.baseline_latency * THRESHOLD_PERCENT;
        self.byte_limit = if self.is_congested {
            (self.byte_limit - self.byte_limit / DECREASE_DIVISOR).max(BYTE_LIMIT_RANGE.0)
        } else {
            (self.byte_limit + INCREASE_BYTES).min(BYTE_LIMIT_RANGE.1)
        };
    }

    /// How many batches of `batch_bytes` a slot may repeat. At least 1.
    pub fn get_max_depth(&self, batch_bytes: usize) -> usize {
        let depth = self.byte_limit.div_ceil(batch_bytes.max(1));
        if self.is_congested { depth.min(CONGESTED_DEPTH) } else { depth }
    }
}
