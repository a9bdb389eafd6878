//! Decides which values stay in the slot. See `docs/design/segments.md`.
//!
//! Each token bucket is the time at which it is full again, so it needs no timer.

use std::time::Duration;

use slotdb_format::segment::SEGMENT_LIFETIME_MS;
use slotdb_format::time::Instant;

use super::sweep::SWEEP_INTERVAL;
use crate::inbox::GROUP_BYTES;

/// About the lowest log rate at which fewer copies of each batch fit the slots, and so holds become slower.
const DEFAULT_INLINE_BYTES_PER_SECOND: u64 = 8_000_000;
/// Urgent writes have this many times the rate of the others.
const URGENT_RATE_FACTOR: f64 = 2.0;
/// A bucket holds an eighth of a second of its rate, and at least `MIN_BURST_BYTES`.
const BURSTS_PER_SECOND: f64 = 8.0;
const MIN_BURST_BYTES: f64 = (128 << 10) as f64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentPolicy {
    /// A smaller value is always inline.
    pub min_value_bytes: usize,
    /// For all nodes together.
    pub inline_bytes_per_second: u64,
    /// How long a new segment may be referenced. The simulation lowers it, which backdates the names.
    pub lifetime_ms: u64,
    /// After this many attempts that have failed or are overdue, a group may be sent inline, or without the mirror's copy.
    pub fallback_attempt_count: u32,
}

impl SegmentPolicy {
    /// For tests of correctness.
    pub const EVERY_VALUE: Self = Self {
        min_value_bytes: 0,
        inline_bytes_per_second: 0,
        lifetime_ms: SEGMENT_LIFETIME_MS,
        fallback_attempt_count: 2,
    };
    /// For tests that damage segments. No value is inline, however slow the host is.
    pub const WITHOUT_FALLBACK: Self = Self { fallback_attempt_count: u32::MAX, ..Self::EVERY_VALUE };

    /// The segments a second of `node_count` nodes with a steady load of inserts.
    pub fn predict_segment_rate(&self, writes_per_second: f64, value_bytes: u32, node_count: usize) -> f64 {
        let byte_rate = writes_per_second * f64::from(value_bytes);
        if (value_bytes as usize) < self.min_value_bytes || byte_rate <= self.inline_bytes_per_second as f64 {
            return 0.0;
        }
        let timed_rate = node_count as f64 / Self::get_segment_interval(node_count).as_secs_f64();
        timed_rate.max(byte_rate / GROUP_BYTES as f64).min(writes_per_second)
    }

    /// The time between two segments of one node, so that all nodes write about 500 a second.
    pub(super) fn get_segment_interval(node_count: usize) -> Duration {
        (Duration::from_millis(2) * node_count as u32).min(SWEEP_INTERVAL)
    }
}

impl Default for SegmentPolicy {
    fn default() -> Self {
        // A smaller value saves too little: a reference takes about 30 bytes of the log.
        Self { min_value_bytes: 256, inline_bytes_per_second: DEFAULT_INLINE_BYTES_PER_SECOND, ..Self::EVERY_VALUE }
    }
}

/// The values of one write that a segment could take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SeparableValues {
    pub byte_count: u32,
    pub is_urgent: bool,
}

#[derive(Default)]
pub(super) struct InlineBudget {
    /// The part of the cluster's rate that this node may use.
    share: f64,
    /// The writes that were applied since `measured_at`: those of all nodes, and of this one.
    total_count: usize,
    own_count: usize,
    own_share: f64,
    measured_at: Instant,
    urgent_full_at: Instant,
    other_full_at: Instant,
    fallback_due_at: Instant,
}

impl InlineBudget {
    pub fn record_batch(&mut self, total_count: usize, own_count: usize) {
        self.total_count += total_count;
        self.own_count += own_count;
    }

    /// The share follows the node's part of the writes, so that a light load stays inline however it is spread.
    pub fn update_share(&mut self, now: Instant, node_count: usize) {
        if now - self.measured_at >= SWEEP_INTERVAL && self.total_count > 0 {
            self.own_share = self.own_count as f64 / self.total_count as f64;
            (self.measured_at, self.total_count, self.own_count) = (now, 0, 0);
        }
        self.share = self.own_share.max(1.0 / node_count as f64);
    }

    /// Whether `values` stay in the slot.
    pub fn admit_values(&mut self, now: Instant, values: SeparableValues, policy: &SegmentPolicy) -> bool {
        let factor = if values.is_urgent { URGENT_RATE_FACTOR } else { 1.0 };
        let rate = policy.inline_bytes_per_second as f64 * self.share * factor;
        // A policy with a tiny rate has a tiny burst.
        let burst_bytes = (rate / BURSTS_PER_SECOND).max(MIN_BURST_BYTES.min(rate));
        if f64::from(values.byte_count) > burst_bytes {
            return false;
        }
        let [cost, burst] = [values.byte_count.into(), burst_bytes].map(|bytes| Duration::from_secs_f64(bytes / rate));
        if values.is_urgent {
            // A write leaves at least its own size to smaller ones, unless the bucket is full.
            let used = self.urgent_full_at - now;
            let is_admitted = used.is_zero() || used + 2 * cost <= burst;
            self.urgent_full_at = now + used + if is_admitted { cost } else { Duration::ZERO };
            return is_admitted;
        }
        // Values in segments count too. Above the rate the latency of these writes is that of a segment anyway, and
        // any that stayed inline would only delay the holds.
        let used = (self.other_full_at - now + cost).min(2 * burst);
        self.other_full_at = now + used;
        used <= burst
    }

    /// Whether writes of `byte_count` bytes, whose segment does not land, may be sent inline.
    pub fn admit_fallback(&mut self, now: Instant, byte_count: usize) -> bool {
        let is_admitted = now >= self.fallback_due_at;
        if is_admitted {
            let rate = DEFAULT_INLINE_BYTES_PER_SECOND as f64 * self.share;
            self.fallback_due_at = now + Duration::from_secs_f64(byte_count as f64 / rate);
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers `byte_count` bytes of each of `writes` every millisecond to one of four nodes, which gets `own_percentage`
    /// of the writes. Returns the percentage of each that stays inline in the second of two seconds.
    fn run_load<const N: usize>(writes: [(u32, bool); N], own_percentage: usize) -> [u64; N] {
        let (mut budget, mut inline_counts) = (InlineBudget::default(), [0; N]);
        for time_ms in 1000..3000 {
            let now = Instant(time_ms * 1000);
            budget.record_batch(100, own_percentage);
            budget.update_share(now, 4);
            for ((byte_count, is_urgent), count) in writes.into_iter().zip(&mut inline_counts) {
                let values = SeparableValues { byte_count, is_urgent };
                *count += u64::from(budget.admit_values(now, values, &SegmentPolicy::default()) && time_ms >= 2000);
            }
        }
        inline_counts.map(|count| count / 10)
    }

    #[test]
    fn other_writes_are_all_inline_within_the_share_and_all_in_segments_above_it() {
        assert_eq!(run_load([(1900, false)], 25), [100]);
        assert_eq!(run_load([(2500, false)], 25), [0]);
        assert_eq!(run_load([(7900, false)], 100), [100]);
        assert_eq!(run_load([(1900, false)], 0), [100]);
    }

    #[test]
    fn value_above_the_burst_sends_no_other_to_a_segment() {
        assert_eq!(run_load([(1 << 20, false), (1 << 20, true), (1900, false), (3900, true)], 25), [0, 0, 100, 100]);
    }

    #[test]
    fn urgent_writes_keep_their_rate_beside_any_load_and_the_smallest_come_first() {
        assert_eq!(run_load([(100_000, false), (3900, true)], 25), [0, 100]);
        assert_eq!(run_load([(20_000, true), (2000, true)], 25), [10, 100]);
    }

    #[test]
    fn fallback_is_limited_to_the_share() {
        let mut budget = InlineBudget::default();
        budget.update_share(Instant(0), 4);
        let admitted = (0..2000).filter(|time_ms| budget.admit_fallback(Instant(time_ms * 1000), 1_000_000));
        assert_eq!(Vec::from_iter(admitted), [0, 500, 1000, 1500]);
    }
}
