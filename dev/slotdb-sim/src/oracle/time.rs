//! Checks of log time against true time: a TTL lasts as long as it says, and no read returns a row long after it.

use std::collections::BTreeSet;

use slotdb_format::model::{QueryResult, ReadResponse};
use slotdb_format::time::{Instant, StoreClockSample, Timestamp};

use super::{CheckResult, require};
use crate::environment::get_true_timestamp;

/// The documented time for which a read may return an expired row.
const MAX_EXPIRY_DELAY_MS: i64 = 500;
const ROUNDING_ERROR_MS: i64 = 100;
const STORE_RESOLUTION_MS: i64 = 1000;
/// A starting node ignores a clock that is more than this behind its last reading.
const MAX_SKEW_MS: i64 = 2000;
/// Log time runs up to 1 ms in this many slow while it is ahead of both clocks.
const SLEW_DIVISOR: i64 = 100;
/// A node takes a difference of up to 1 ms in this many from its monotonic clock for a wrong rate of that clock.
const MAX_DRIFT_DIVISOR: i64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ClockId {
    Store,
    Wall(usize),
    Monotonic(usize),
}

/// An earlier offset of the store's clock, which a reading in the lease may still have.
#[derive(Debug)]
struct PreviousOffset {
    offset_ms: i64,
    /// The most downtime that a later start of a node misses if it resumes from such a reading.
    missed_downtime_ms: i64,
}

#[derive(Debug, Default)]
pub struct TimeModel {
    /// Every clock that has been wrong in this run.
    wrong_clocks: BTreeSet<ClockId>,
    /// When the first of them became wrong.
    first_fault_at: Option<Instant>,
    /// Every offset that the store's clock has had, besides 0.
    store_offsets_ms: BTreeSet<i64>,
    /// The sum of the steps of all clocks.
    common_step_ms: i64,
    /// Each batch's log time and commit time, and the latest start of a write up to it.
    batches: Vec<(Timestamp, Instant, Instant)>,
    /// How far log time started ahead of true time. It is 0 unless the store's clock was wrong by then.
    origin_offset_ms: Option<i64>,
    /// The widest sample of the store's clock before the first batch.
    origin_uncertainty_ms: i64,
    store_offset_ms: i64,
    previous_offsets: Vec<PreviousOffset>,
    has_node_started: bool,
    /// The widest sample of the store's clock at any start of a node.
    start_uncertainty_ms: i64,
    /// A node has started at cluster version 4 after a clock was wrong.
    is_fault_undated: bool,
}

impl TimeModel {
    pub fn record_wrong_clock(&mut self, now: Instant, clock_id: ClockId) {
        self.wrong_clocks.insert(clock_id);
        self.first_fault_at.get_or_insert(now);
    }

    pub fn record_store_offset(&mut self, now: Instant, offset_ms: i64) {
        self.record_wrong_clock(now, ClockId::Store);
        self.store_offsets_ms.insert(offset_ms);
        let previous_ms = std::mem::replace(&mut self.store_offset_ms, offset_ms);
        if previous_ms != offset_ms && self.has_node_started {
            self.previous_offsets.push(PreviousOffset { offset_ms: previous_ms, missed_downtime_ms: 0 });
        }
    }

    /// No node can distinguish a step of all clocks from the passing of time.
    pub fn record_common_step(&mut self, step_ms: i64) {
        self.common_step_ms += step_ms;
        self.origin_offset_ms = self.origin_offset_ms.map(|offset_ms| offset_ms + step_ms);
    }

    /// A starting node cannot distinguish a backward step of the store's clock from a forward step of its wall clock.
    /// It counts the shorter downtime, and so misses up to the step plus the uncertainty of `sample`.
    /// If `renewed_at`, the monotonic reading in the lease, is from this boot, it misses only what a wrong rate explains.
    pub fn record_node_start(
        &mut self,
        now: Instant,
        node_index: usize,
        sample: StoreClockSample,
        renewed_at: Option<Instant>,
    ) {
        let uncertainty_ms = STORE_RESOLUTION_MS + (sample.answered_at - sample.sent_at).as_millis() as i64;
        self.has_node_started = true;
        self.start_uncertainty_ms = self.start_uncertainty_ms.max(uncertainty_ms);
        if self.origin_offset_ms.is_none() {
            self.origin_uncertainty_ms = self.origin_uncertainty_ms.max(uncertainty_ms);
        }
        let max_downtime_ms = get_elapsed_ms(now);
        let has_right_clocks = [ClockId::Wall(node_index), ClockId::Monotonic(node_index)]
            .iter()
            .all(|clock_id| !self.wrong_clocks.contains(clock_id));
        // The readings of two boots differ by more than the duration of a run.
        let lease_age_us = renewed_at.and_then(|renewed_at| sample.answered_at.0.checked_sub(renewed_at.0));
        let max_missed_ms = match lease_age_us {
            Some(age_us) if has_right_clocks && age_us <= now.0 => {
                age_us as i64 / 1000 / MAX_DRIFT_DIVISOR + uncertainty_ms
            }
            _ => max_downtime_ms,
        };
        for previous in &mut self.previous_offsets {
            let step_ms = previous.offset_ms - self.store_offset_ms;
            // The error of the lease's own sample hides up to `origin_uncertainty_ms` of a step.
            if (1..=max_downtime_ms + MAX_SKEW_MS + uncertainty_ms + self.origin_uncertainty_ms).contains(&step_ms) {
                let missed_ms = (step_ms + uncertainty_ms).min(max_downtime_ms).min(max_missed_ms);
                previous.missed_downtime_ms = previous.missed_downtime_ms.max(missed_ms);
            }
        }
    }

    /// At cluster version 4 nothing stores when a clock became wrong, so a node that starts later refuses all earlier times.
    pub fn record_resumption_without_clock_log(&mut self) {
        self.is_fault_undated |= self.first_fault_at.is_some();
    }

    /// A log time that is ahead has expired rows early.
    pub(super) fn check_batch_time(&mut self, now: Instant, time: Timestamp) -> CheckResult {
        if self.origin_offset_ms.is_none() {
            // The first batch may have been in flight for long, so its offset is only a lower bound of the origin's.
            let offset_ms = time.get_offset_ms(get_true_timestamp(now));
            let origins_ms = self.store_offsets_ms.iter().copied().chain([0]);
            let possible_ms = origins_ms.filter(|origin_ms| offset_ms - origin_ms <= self.get_max_error_ms());
            self.origin_offset_ms = possible_ms.min_by_key(|origin_ms| origin_ms.abs_diff(offset_ms)).or(Some(0));
        }
        let lead_ms = -self.get_lag_ms(now, time);
        require!(!self.is_ahead(now, time), Expiry, "log time is {lead_ms} ms ahead of true time");
        Ok(())
    }

    /// Whether no leader's clock may have shown `time` by `instant`.
    pub(super) fn is_ahead(&self, instant: Instant, time: Timestamp) -> bool {
        -self.get_lag_ms(instant, time) > self.get_promised_error_ms()
    }

    /// `last_started_at` is the latest start of a write in the batch. A `time` before that shortens the write's TTL.
    pub(super) fn record_batch(&mut self, now: Instant, time: Timestamp, last_started_at: Instant) -> CheckResult {
        let earlier_started_at = self.batches.last().map_or(Instant(0), |(.., started_at)| *started_at);
        self.batches.push((time, now, last_started_at.max(earlier_started_at)));
        if last_started_at > Instant(0) { self.check_progress(last_started_at, time) } else { Ok(()) }
    }

    /// A read as of `time` has succeeded. As a real time, it must select the writes around that time.
    pub(super) fn check_accepted_time(&self, time: Timestamp) -> CheckResult {
        let max_error_ms = self.get_promised_error_ms() + self.common_step_ms;
        let (selected, omitted) = self.batches.split_at(self.batches.partition_point(|batch| batch.0 <= time));
        if let Some((.., started_at)) = selected.last() {
            let error_ms = get_true_timestamp(*started_at).get_offset_ms(time);
            require!(error_ms <= max_error_ms, Expiry, "{time:?} selects a write that started {error_ms} ms later");
        }
        if let Some((_, committed_at, _)) = omitted.first() {
            let error_ms = time.get_offset_ms(get_true_timestamp(*committed_at));
            require!(error_ms <= max_error_ms, Expiry, "{time:?} omits a batch that committed {error_ms} ms earlier");
        }
        Ok(())
    }

    /// A read as of `time` was refused for the leader's clocks. One of them must have been wrong by then.
    /// `is_start_known` is set if the refusal names a period that starts after time 0, which is never an undated one.
    pub fn check_refused_time(&self, time: Timestamp, is_start_known: bool) -> CheckResult {
        let is_after_fault = |fault_at| self.get_lag_ms(fault_at, time) <= self.get_max_lag_ms(fault_at);
        let is_allowed = self.is_fault_undated && !is_start_known || self.first_fault_at.is_some_and(is_after_fault);
        require!(is_allowed, Expiry, "no clock was wrong at the refused {time:?}");
        Ok(())
    }

    /// `time` is that of a batch that was started at `started_at` or later.
    pub fn check_progress(&self, started_at: Instant, time: Timestamp) -> CheckResult {
        let lag_ms = self.get_lag_ms(started_at, time);
        let max_lag_ms = self.get_max_lag_ms(started_at);
        require!(
            lag_ms <= max_lag_ms,
            Expiry,
            "log time is {lag_ms} ms behind true time, the limit is {max_lag_ms} ms"
        );
        Ok(())
    }

    /// `response` answers a strong or local read that started at `started_at`.
    pub(super) fn check_expiries(&self, started_at: Instant, response: &ReadResponse) -> CheckResult {
        let first_expiry = match &response.result {
            QueryResult::Rows(rows) => rows.iter().flatten().filter_map(|row| row.expires_at).min(),
            QueryResult::Page { rows, .. } => rows.iter().filter_map(|row| row.expires_at).min(),
            _ => None,
        };
        let delay_ms = first_expiry.map_or(0, |expires_at| self.get_lag_ms(started_at, expires_at));
        let max_delay_ms = MAX_EXPIRY_DELAY_MS + self.get_max_lag_ms(started_at);
        require!(delay_ms <= max_delay_ms, Expiry, "a row of {response:?} expired {delay_ms} ms before the read");
        Ok(())
    }

    fn get_lag_ms(&self, now: Instant, time: Timestamp) -> i64 {
        get_true_timestamp(now).add_offset_ms(self.origin_offset_ms.unwrap_or(0)).get_offset_ms(time)
    }

    /// Exceeds `get_max_error_ms` only if a node has started after a backward step of the store's clock.
    fn get_max_lag_ms(&self, now: Instant) -> i64 {
        let missed_ms: i64 = self.previous_offsets.iter().map(|previous| previous.missed_downtime_ms).sum();
        let origin_error_ms = match self.origin_offset_ms {
            Some(0) | None => 0,
            Some(_) => self.origin_uncertainty_ms + get_elapsed_ms(now) / SLEW_DIVISOR,
        };
        let restart_lag_ms = if missed_ms == 0 { 0 } else { missed_ms + origin_error_ms + ROUNDING_ERROR_MS };
        self.get_max_error_ms().max(restart_lag_ms)
    }

    /// With one wrong clock, the guarantees bound an early expiry and the error of an accepted time. They bound no lag.
    fn get_promised_error_ms(&self) -> i64 {
        let promised_ms = MAX_SKEW_MS + ROUNDING_ERROR_MS + self.start_uncertainty_ms;
        if self.wrong_clocks.len() == 1 { promised_ms.min(self.get_max_error_ms()) } else { self.get_max_error_ms() }
    }

    fn get_max_error_ms(&self) -> i64 {
        match Vec::from_iter(&self.wrong_clocks)[..] {
            [] => ROUNDING_ERROR_MS,
            // The clock can step from 2 s ahead to 2 s behind, and the store's has a resolution of 1 s.
            [ClockId::Store | ClockId::Wall(_)] => 5000,
            _ => 20_000,
        }
    }
}

fn get_elapsed_ms(now: Instant) -> i64 {
    (now - Instant(0)).as_millis() as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant(60_000_000);

    /// Starts a node, steps the store's clock, and starts a node for each of `probe_durations_ms`.
    fn assert_max_lag(step_ms: i64, probe_durations_ms: &[u64], renewed_at: Option<Instant>, expected_ms: i64) {
        let create_sample = |duration_ms: u64| StoreClockSample {
            sent_at: Instant(NOW.0 - duration_ms * 1000),
            answered_at: NOW,
            store_time: Timestamp(0),
        };
        let mut model = TimeModel::default();
        model.record_node_start(Instant(0), 0, create_sample(0), None);
        model.check_batch_time(Instant(0), get_true_timestamp(Instant(0))).unwrap();
        model.record_store_offset(Instant(0), step_ms);
        probe_durations_ms
            .iter()
            .for_each(|&duration_ms| model.record_node_start(NOW, 0, create_sample(duration_ms), renewed_at));
        let true_time = get_true_timestamp(NOW);
        assert!(model.check_progress(NOW, true_time.add_offset_ms(-expected_ms)).is_ok());
        assert!(model.check_progress(NOW, true_time.add_offset_ms(-expected_ms - 1)).is_err());
        assert!(model.check_batch_time(NOW, true_time.add_offset_ms(5001)).is_err());
    }

    #[test]
    fn only_a_start_after_a_backward_step_within_the_downtime_raises_the_lag_limit() {
        assert_max_lag(-4000, &[], None, 5000);
        assert_max_lag(4000, &[3000], None, 5000);
        assert_max_lag(-86_400_000, &[3000], None, 5000);
        assert_max_lag(-4000, &[3000], None, 8100);
    }

    #[test]
    fn a_start_on_the_boot_of_the_lease_misses_only_what_a_wrong_rate_explains() {
        assert_max_lag(-19_000, &[0], Some(Instant(40_000_000)), 5000);
        assert_max_lag(-19_000, &[0], Some(Instant(0)), 8600);
        assert_max_lag(-19_000, &[0], Some(Instant(1 << 32)), 20_100);
    }

    #[test]
    fn only_a_later_start_excuses_an_earlier_refused_time_and_only_in_an_undated_period() {
        let (mut model, earlier_time) = (TimeModel::default(), get_true_timestamp(Instant(0)));
        model.record_resumption_without_clock_log();
        model.record_store_offset(NOW, 4000);
        assert!(model.check_refused_time(earlier_time, false).is_err());
        model.record_resumption_without_clock_log();
        assert!(model.check_refused_time(earlier_time, false).is_ok());
        assert!(model.check_refused_time(earlier_time, true).is_err());
    }

    #[test]
    fn a_backward_step_counts_at_most_once() {
        assert_max_lag(-4000, &[0, 3000, 0], None, 8100);
    }
}
