//! The rate at which entries and bytes reach the log, as moving averages over recent slots.

use std::time::Duration;

/// Each slot has a weight of one in this many.
const AVERAGE_DIVISOR: u32 = 16;
/// This many consecutive slots with equal entry counts are rare under independent arrivals.
const CLOSED_LOOP_SLOT_COUNT: usize = 3;
/// About one small row.
const CAPPED_ENTRY_BYTES: usize = 256;

/// The first four fields are sums that decay at one rate, so only their ratios have a meaning.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct LoadEstimator {
    duration: Duration,
    entry_count_permille: u64,
    byte_count: u64,
    capped_byte_count: u64,
    recent_entry_counts: [usize; CLOSED_LOOP_SLOT_COUNT],
}

impl LoadEstimator {
    /// A slot started `gap` after the previous one, and its new batch has `entry_count` entries in `byte_count` bytes.
    pub fn record_slot(&mut self, gap: Duration, entry_count: usize, byte_count: usize) {
        let add_sample = |sum: u64, sample: usize| sum - sum / u64::from(AVERAGE_DIVISOR) + sample as u64;
        self.duration = self.duration - self.duration / AVERAGE_DIVISOR + gap;
        self.entry_count_permille = add_sample(self.entry_count_permille, entry_count * 1000);
        self.byte_count = add_sample(self.byte_count, byte_count);
        self.capped_byte_count = add_sample(self.capped_byte_count, byte_count.min(entry_count * CAPPED_ENTRY_BYTES));
        self.recent_entry_counts.rotate_right(1);
        self.recent_entry_counts[0] = entry_count;
    }

    /// The time in which `entry_count` entries arrive.
    pub fn get_fill_time(&self, entry_count: u64) -> Duration {
        self.duration.mul_f64((entry_count * 1000) as f64 / self.entry_count_permille.max(1) as f64)
    }

    /// The bytes of new batches that arrive in `duration`.
    pub fn get_byte_count(&self, duration: Duration) -> usize {
        self.scale_sum(self.byte_count, duration)
    }

    /// The same if no batch counts for more than small entries would. Fewer slots save work for each of many entries,
    /// but with a few large ones they only make each PUT larger.
    pub fn get_capped_byte_count(&self, duration: Duration) -> usize {
        self.scale_sum(self.capped_byte_count, duration)
    }

    fn scale_sum(&self, sum: u64, duration: Duration) -> usize {
        if self.duration.is_zero() { 0 } else { (sum as f64 * duration.div_duration_f64(self.duration)) as usize }
    }

    /// Callers that each wait for their last write fill every slot with the same number of entries.
    pub fn is_closed_loop(&self) -> bool {
        self.recent_entry_counts.iter().all(|count| *count == self.recent_entry_counts[0])
    }
}
