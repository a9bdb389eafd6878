//! Checks of log time against true time: a TTL lasts as long as it says, and no read returns a row long after it.

use std::collections::BTreeSet;

use slotdb_format::model::{QueryResult, ReadResponse};
use slotdb_format::time::{Instant, Timestamp};

use super::{CheckResult, require};
use crate::environment::get_true_timestamp;

/// The documented time for which a read may return an expired row.
const MAX_EXPIRY_DELAY_MS: i64 = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ClockId {
    Store,
    Wall(usize),
    Monotonic(usize),
}

#[derive(Debug, Default)]
pub struct TimeModel {
    /// Every clock that has been wrong in this run.
    wrong_clocks: BTreeSet<ClockId>,
    /// Every offset that the store's clock has had, besides 0.
    store_offsets_ms: BTreeSet<i64>,
    /// How far log time started ahead of true time. It is 0 unless the store's clock was wrong by then.
    origin_offset_ms: Option<i64>,
}

impl TimeModel {
    pub fn record_wrong_clock(&mut self, clock_id: ClockId) {
        self.wrong_clocks.insert(clock_id);
    }

    pub fn record_store_offset(&mut self, offset_ms: i64) {
        self.record_wrong_clock(ClockId::Store);
        self.store_offsets_ms.insert(offset_ms);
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
        require!(lead_ms <= self.get_max_error_ms(), Expiry, "log time is {lead_ms} ms ahead of true time");
        Ok(())
    }

    /// `time` is that of a batch that was started at `started_at` or later.
    pub fn check_progress(&self, started_at: Instant, time: Timestamp) -> CheckResult {
        let lag_ms = self.get_lag_ms(started_at, time);
        require!(lag_ms <= self.get_max_error_ms(), Expiry, "log time is {lag_ms} ms behind true time");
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
        let max_delay_ms = MAX_EXPIRY_DELAY_MS + self.get_max_error_ms();
        require!(delay_ms <= max_delay_ms, Expiry, "a row of {response:?} expired {delay_ms} ms before the read");
        Ok(())
    }

    fn get_lag_ms(&self, now: Instant, time: Timestamp) -> i64 {
        get_true_timestamp(now).add_offset_ms(self.origin_offset_ms.unwrap_or(0)).get_offset_ms(time)
    }

    fn get_max_error_ms(&self) -> i64 {
        match Vec::from_iter(&self.wrong_clocks)[..] {
            // Rounding to milliseconds.
            [] => 100,
            // The clock can step from 2 s ahead to 2 s behind, and the store's has a resolution of 1 s.
            [ClockId::Store | ClockId::Wall(_)] => 5000,
            _ => 20_000,
        }
    }
}
