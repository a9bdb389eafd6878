//! What the log says about the clocks behind its times. It is a value in the catalog.
//!
//! Invariant: every batch is preceded, in the log or in itself, by a record that gives the leader's clocks to within
//! [`RECORD_TOLERANCE_MS`]. A log without a record has the default one, in which all clocks equal log time.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::planted_bugs::{PlantedBug, is_planted};
use crate::time::{MAX_CLOCK_SKEW_MS, Timestamp};

/// A smaller change of a clock is not logged.
pub const RECORD_TOLERANCE_MS: i64 = 100;
/// Beyond this count, the two oldest ranges are joined.
const MAX_RANGE_COUNT: usize = 256;

/// Each offset is that clock minus log time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockRecord {
    pub wall_offset_ms: i64,
    pub store_offset_ms: i64,
    /// Real time minus log time, when that was last known.
    pub lag_ms: i64,
    /// It is known now, because two clocks agree or a third breaks their tie.
    pub is_confirmed: bool,
}

impl Default for ClockRecord {
    fn default() -> Self {
        Self { wall_offset_ms: 0, store_offset_ms: 0, lag_ms: 0, is_confirmed: true }
    }
}

impl ClockRecord {
    /// Whether log time is within the skew of real time, whichever clock is wrong.
    pub fn is_accurate(&self) -> bool {
        let (min_lag_ms, max_lag_ms) = self.get_lag_bounds_ms();
        min_lag_ms >= -MAX_CLOCK_SKEW_MS && max_lag_ms <= MAX_CLOCK_SKEW_MS
    }

    /// Whether the two clocks differ by more than the skew, and nothing shows which is wrong.
    pub fn is_ambiguous(&self) -> bool {
        !self.is_confirmed && (self.wall_offset_ms - self.store_offset_ms).abs() > MAX_CLOCK_SKEW_MS
    }

    /// Bounds on real time minus log time. They include 0.
    fn get_lag_bounds_ms(&self) -> (i64, i64) {
        let [first_ms, second_ms] =
            if self.is_confirmed { [self.lag_ms; 2] } else { [self.wall_offset_ms, self.store_offset_ms] };
        let min_lag_ms = if is_planted(PlantedBug::AcceptTimeWhileAhead) { 0 } else { first_ms.min(second_ms) };
        (min_lag_ms.min(0), first_ms.max(second_ms).max(0))
    }

    fn is_close_to(&self, other: &Self) -> bool {
        let differences_ms = [
            self.wall_offset_ms - other.wall_offset_ms,
            self.store_offset_ms - other.store_offset_ms,
            self.lag_ms - other.lag_ms,
        ];
        self.is_confirmed == other.is_confirmed
            && differences_ms.iter().all(|difference_ms| difference_ms.abs() <= RECORD_TOLERANCE_MS)
    }
}

/// Times that could select a later write or omit an earlier one. The ranges are ascending and disjoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvalidTimes(Vec<RangeInclusive<Timestamp>>);

impl InvalidTimes {
    pub fn add_ranges(&mut self, ranges: impl IntoIterator<Item = RangeInclusive<Timestamp>>) {
        self.0.extend(ranges);
        self.0.sort_by_key(|range| *range.start());
        let mut excess_count = self.0.len().saturating_sub(MAX_RANGE_COUNT);
        self.0.dedup_by(|later, earlier| {
            let is_joined = later.start() <= earlier.end();
            if is_joined {
                excess_count = excess_count.saturating_sub(1);
                *earlier = *earlier.start()..=*earlier.end().max(later.end());
            }
            is_joined
        });
        if excess_count > 0 {
            let start = *self.0.drain(..excess_count).next().expect("excess_count is positive").start();
            self.0[0] = start..=*self.0[0].end();
        }
    }

    pub fn get_ranges(&self) -> &[RangeInclusive<Timestamp>] {
        &self.0
    }
}

/// Why no read or restore may use a time.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadTimeError {
    #[error(
        "time {} could select a later write or omit an earlier one, because log time was not within \
         {MAX_CLOCK_SKEW_MS} ms of real time from {} to {}, in ms since the Unix epoch; use a position, or a time \
         outside that range",
        time.0, range.start().0, range.end().0
    )]
    Invalid { time: Timestamp, range: RangeInclusive<Timestamp> },
    /// A later record may make the time valid.
    #[error(
        "time {} could select a later write or omit an earlier one, because the leader's clock or the store's has \
         differed from log time by more than {MAX_CLOCK_SKEW_MS} ms since {}, in ms since the Unix epoch; use a \
         position, or an earlier time",
        time.0, since.0
    )]
    Unconfirmed { time: Timestamp, since: Timestamp },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockLog {
    pub record: ClockRecord,
    /// The log time from which `invalid_times` does not yet account for the batches.
    pub open_since: Timestamp,
    pub invalid_times: InvalidTimes,
}

impl ClockLog {
    /// Replaces the record, unless `record` is within the tolerance of it. `last_time` is that of the last batch
    /// under the old record, and `next_time` that of the first under the new one.
    ///
    /// The lag cannot shrink while the record is ambiguous, so the next other record decides about that whole period.
    pub fn apply_record(&mut self, record: ClockRecord, last_time: Timestamp, next_time: Timestamp) {
        if record.is_close_to(&self.record) {
            return;
        }
        let previous = std::mem::replace(&mut self.record, record);
        if previous.is_ambiguous() && !previous.is_accurate() {
            if record.is_ambiguous() && !record.is_accurate() {
                return;
            }
            self.close_period(&ClockRecord { is_confirmed: true, ..previous }, last_time);
            self.close_period(&record, last_time);
        } else {
            self.close_period(&previous, last_time);
        }
        self.open_since = next_time;
    }

    /// A batch makes the times between its log time and its real time invalid.
    fn close_period(&mut self, record: &ClockRecord, last_time: Timestamp) {
        if !record.is_accurate() && last_time >= self.open_since && !is_planted(PlantedBug::ForgetInvalidTimes) {
            let (min_lag_ms, max_lag_ms) = record.get_lag_bounds_ms();
            let range = self.open_since.add_offset_ms(min_lag_ms)..=last_time.add_offset_ms(max_lag_ms);
            self.invalid_times.add_ranges([range]);
        }
    }

    /// Call it on the newest catalog that is available. The log must have reached `time`.
    pub fn check_read_time(&self, time: Timestamp) -> Result<(), ReadTimeError> {
        if let Some(range) = self.invalid_times.0.iter().find(|range| range.contains(&time)) {
            return Err(ReadTimeError::Invalid { time, range: range.clone() });
        }
        let min_lag_ms =
            if self.record.is_ambiguous() { self.record.lag_ms.min(0) } else { self.record.get_lag_bounds_ms().0 };
        let since = self.open_since.add_offset_ms(min_lag_ms);
        match self.record.is_accurate() || time < since {
            true => Ok(()),
            false => Err(ReadTimeError::Unconfirmed { time, since }),
        }
    }

    /// Whether a restart or a read would tell this value from `other`.
    pub fn is_equivalent_to(&self, other: &Self) -> bool {
        self.record.is_close_to(&other.record)
            && self.invalid_times == other.invalid_times
            && (self.open_since == other.open_since || self.record.is_accurate() && other.record.is_accurate())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_confirmed(lag_ms: i64) -> ClockRecord {
        ClockRecord { wall_offset_ms: lag_ms, store_offset_ms: lag_ms, lag_ms, is_confirmed: true }
    }

    fn create_unconfirmed(store_offset_ms: i64) -> ClockRecord {
        ClockRecord { store_offset_ms, is_confirmed: false, ..ClockRecord::default() }
    }

    /// Each record starts 100 s after the previous one, and covers batches for 50 s. Returns the refused seconds.
    fn list_refused_seconds(records: &[ClockRecord]) -> Vec<RangeInclusive<u64>> {
        let mut log = ClockLog::default();
        for (record, start_ms) in records.iter().zip((100_000..).step_by(100_000)) {
            log.apply_record(*record, Timestamp(start_ms - 50_000), Timestamp(start_ms));
        }
        let seconds = Vec::from_iter((0..=500).filter(|second| log.check_read_time(Timestamp(second * 1000)).is_err()));
        seconds.chunk_by(|first, second| first + 1 == *second).map(|run| run[0]..=run[run.len() - 1]).collect()
    }

    #[test]
    fn times_between_log_time_and_real_time_are_refused_in_both_directions() {
        let right = create_confirmed(0);
        assert_eq!(list_refused_seconds(&[create_confirmed(2000), create_confirmed(-2000)]), []);
        assert_eq!(list_refused_seconds(&[create_confirmed(7000)]), [100..=500]);
        assert_eq!(list_refused_seconds(&[create_confirmed(-7000)]), [93..=500]);
        assert_eq!(list_refused_seconds(&[create_confirmed(7000), right]), [100..=157]);
        assert_eq!(list_refused_seconds(&[create_confirmed(-7000), right]), [93..=150]);
    }

    #[test]
    fn next_confirmed_record_decides_about_an_ambiguous_period() {
        let [ahead, behind] = [86_400_000, -86_400_000].map(create_unconfirmed);
        assert_eq!(list_refused_seconds(&[ahead, behind]), [100..=500]);
        assert_eq!(list_refused_seconds(&[ahead, behind, create_confirmed(0)]), []);
        let records = [ahead, behind, create_confirmed(5000), create_confirmed(0)];
        assert_eq!(list_refused_seconds(&records), [100..=255, 300..=355]);
    }

    #[test]
    fn change_within_the_tolerance_is_not_logged() {
        let is_logged = |record| {
            let mut log = ClockLog::default();
            log.apply_record(record, Timestamp(1), Timestamp(2));
            !log.is_equivalent_to(&ClockLog::default())
        };
        let records = [create_confirmed(100), create_confirmed(101), create_unconfirmed(0)];
        assert_eq!(records.map(is_logged), [false, true, true]);
    }

    #[test]
    fn ranges_are_joined_without_losing_a_time() {
        let create_times = |ranges: Vec<(u64, u64)>| {
            let mut times = InvalidTimes::default();
            times.add_ranges(ranges.into_iter().map(|(start, end)| Timestamp(start)..=Timestamp(end)));
            times
        };
        assert_eq!(create_times(vec![(20, 30), (1, 9), (2, 3), (9, 12)]), create_times(vec![(1, 12), (20, 30)]));
        let invalid_times = create_times((0..300).map(|index| (10 * index, 10 * index + 1)).collect());
        assert_eq!(invalid_times.0.len(), MAX_RANGE_COUNT);
        let log = ClockLog { invalid_times, ..ClockLog::default() };
        assert!((0..300).all(|index| log.check_read_time(Timestamp(10 * index + 1)).is_err()));
        assert_eq!(log.check_read_time(Timestamp(2985)), Ok(()));
    }
}
