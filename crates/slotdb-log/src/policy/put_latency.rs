//! What the responses to slot PUTs show about the store: its latency, how often a later slot lands
//! first, and whether PUTs queue.

use std::time::Duration;

use slotdb_format::latency::LatencyEstimator;

/// The baseline rises by this fraction of the elapsed time, so a store that stays slow stops counting as congested.
const BASELINE_RISE_DIVISOR: u32 = 256;
/// Each PUT removes this fraction of the baseline's excess over the typical latency.
const BASELINE_FALL_DIVISOR: u32 = 32;
/// A PUT is slow if it exceeds the baseline by this fraction.
const SLOW_MARGIN_DIVISOR: u32 = 8;
/// About half of all PUTs exceed the baseline, so this many slow ones in a row are no coincidence.
const CONGESTED_PUT_COUNT: u64 = 32;
/// Until a slot has landed, the reordering is assumed to be this fraction of the latency.
const INITIAL_REORDERING_DIVISOR: u32 = 8;
/// Each sample has a weight of one in this many in the mean reordering.
const REORDERING_DIVISOR: u32 = 64;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct PutLatency {
    pub latency: LatencyEstimator,
    /// The mean, over the slots that land before every later one, of how long before it the oldest slot started that was
    /// above every landed slot. A slot that repeats the batches of that time commits all of them by itself.
    pub reordering: Duration,
    /// The typical latency without a queue.
    pub baseline: Duration,
    /// The same for the shortest of the recent latencies, which varies far less.
    shortest_baseline: Option<Duration>,
    slow_put_count: u64,
}

impl PutLatency {
    pub fn new(initial_latency: Duration) -> Self {
        Self {
            latency: LatencyEstimator::new(initial_latency),
            reordering: initial_latency / INITIAL_REORDERING_DIVISOR,
            baseline: initial_latency,
            shortest_baseline: None,
            slow_put_count: 0,
        }
    }

    /// A PUT succeeded after `latency`. The baseline rises for `unqueued_time`.
    ///
    /// Returns `true` after each run of slow PUTs. Its cause is a queue, or a store that has just slowed down.
    pub fn record_put(&mut self, latency: Duration, unqueued_time: Duration) -> bool {
        let is_first = !self.latency.has_samples();
        self.latency.record_sample(latency);
        let follow_latency = |baseline: Duration, latency: Duration| match baseline.checked_sub(latency) {
            Some(excess) => baseline - excess / BASELINE_FALL_DIVISOR,
            None => latency.min(baseline + unqueued_time / BASELINE_RISE_DIVISOR),
        };
        // The first PUT to land is the fastest of several.
        self.baseline =
            if is_first { self.latency.get_high() } else { follow_latency(self.baseline, self.latency.get_typical()) };
        let shortest = self.latency.get_recent_shortest();
        if !shortest.is_zero() {
            self.shortest_baseline = Some(follow_latency(self.shortest_baseline.unwrap_or(shortest), shortest));
        }
        let is_slow = latency > self.baseline + self.baseline / SLOW_MARGIN_DIVISOR;
        self.slow_put_count = if is_slow { self.slow_put_count + 1 } else { 0 };
        is_slow && self.slow_put_count.is_multiple_of(CONGESTED_PUT_COUNT)
    }

    /// Whether a run of slow PUTs continues.
    pub fn is_delayed(&self) -> bool {
        self.slow_put_count >= CONGESTED_PUT_COUNT
    }

    /// Whether some recent PUT has passed no queue of `delay`.
    pub fn excludes_queue(&self, delay: Duration) -> bool {
        self.shortest_baseline.is_some_and(|baseline| self.latency.get_recent_shortest() < baseline + delay)
    }

    pub fn record_reordering(&mut self, lead_time: Duration) {
        self.reordering = (self.reordering * (REORDERING_DIVISOR - 1) + lead_time) / REORDERING_DIVISOR;
    }

    /// By how much recent PUTs were slower than usual.
    #[cfg(test)]
    pub fn get_delay(&self) -> Duration {
        self.latency.get_typical().saturating_sub(self.baseline)
    }
}
