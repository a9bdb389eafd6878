//! What a node knows about another clock: a range that contains its reading.

use slotdb_format::stored::clock_log::RECORD_TOLERANCE_MS;
use slotdb_format::time::{Instant, MAX_DRIFT_DIVISOR, STORE_RESOLUTION, StoreClockSample, Timestamp};

/// Includes both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct TimeRange {
    pub start: Timestamp,
    pub end: Timestamp,
}

impl TimeRange {
    /// The store's clock at `now`. The tolerance covers the skew between the store's servers.
    pub fn from_store_sample(sample: StoreClockSample, now: Instant) -> Self {
        let start = sample.store_time.add_offset_ms(-RECORD_TOLERANCE_MS);
        let range = Self { start, end: (sample.store_time + STORE_RESOLUTION).add_offset_ms(RECORD_TOLERANCE_MS) };
        Self { start: range.advance(sample.answered_at, now).start, end: range.advance(sample.sent_at, now).end }
    }

    /// The range at `now`, if this is the range at `instant` and the monotonic clock has any possible rate.
    pub fn advance(self, instant: Instant, now: Instant) -> Self {
        let [elapsed_ms, drift_ms] =
            [1, MAX_DRIFT_DIVISOR].map(|period_ms| count_periods(instant, now, period_ms).max(0));
        Self {
            start: self.start.add_offset_ms(elapsed_ms - drift_ms),
            end: self.end.add_offset_ms(elapsed_ms + drift_ms),
        }
    }

    pub fn intersect(self, other: Self) -> Option<Self> {
        Some(Self { start: self.start.max(other.start), end: self.end.min(other.end) })
            .filter(|range| range.start <= range.end)
    }

    pub fn contains(self, time: Timestamp) -> bool {
        (self.start..=self.end).contains(&time)
    }

    pub fn clamp(self, time: Timestamp) -> Timestamp {
        time.clamp(self.start, self.end)
    }
}

/// How many multiples of `period_ms` the monotonic clock passes from `start` to `end`. Unlike a rounded duration, the
/// results for consecutive intervals add up exactly.
pub(super) fn count_periods(start: Instant, end: Instant, period_ms: i64) -> i64 {
    let [start_count, end_count] = [start, end].map(|instant| (instant.0 / 1000).cast_signed() / period_ms);
    end_count - start_count
}
