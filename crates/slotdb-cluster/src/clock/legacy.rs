//! The clock log of a database at cluster version 4, which cannot log one. Each node keeps it in memory, and the
//! leader that raises the version logs its own.

use slotdb_format::ids::NodeId;
use slotdb_format::legacy::clock::{LegacyClock, convert_reading, convert_time_lags, select_latest_reading};
use slotdb_format::store::{StoreResponse, StoredObject};
use slotdb_format::stored::clock_log::{ClockLog, ClockRecord};
use slotdb_format::stored::lease::{decode_clock_reading, decode_holder};
use slotdb_format::time::{Instant, Timestamp};

use super::REQUEST_INTERVAL;
use super::estimate::ClockSample;

pub(super) struct UnloggedClock {
    pub log: ClockLog,
    /// Its lease is the latest of another node, until this node has reached a leader or leads.
    stored: LegacyClock,
    /// The latest log time that this node has seen to be accurate. It does not know when an earlier lag began.
    accurate_until: Timestamp,
    /// When the latest GET of `time-lags` that has been answered was sent.
    read_at: Option<Instant>,
    next_request_at: Instant,
}

impl UnloggedClock {
    pub fn new(stored: LegacyClock) -> Self {
        Self {
            log: stored.to_clock_log(),
            stored,
            accurate_until: Timestamp(0),
            read_at: None,
            next_request_at: Instant(0),
        }
    }

    /// `record` describes this node's estimate `time`, which is a leader's if `is_anchored`.
    pub fn apply_record(&mut self, record: ClockRecord, time: Timestamp, is_anchored: bool) {
        self.log.apply_record(record, time, self.accurate_until.min(time));
        if is_anchored && record.is_accurate() {
            self.accurate_until = time;
        }
    }

    /// A leader of release 0.4.0 may add a lag that this node has not seen, so a read and the raise need `time-lags`.
    pub fn poll_request(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_request_at;
        if is_due {
            self.next_request_at = now + REQUEST_INTERVAL;
        }
        is_due
    }

    pub fn record_time_lags(&mut self, sent_at: Instant, response: &StoreResponse) {
        match response {
            StoreResponse::Found(object) => {
                self.log.invalid_times.add_ranges(convert_time_lags(object).get_ranges().to_vec())
            }
            StoreResponse::NotFound => {}
            _ => return,
        }
        self.read_at = self.read_at.max(Some(sent_at));
    }

    pub fn has_time_lags_at(&self, instant: Instant) -> bool {
        self.read_at.is_some_and(|read_at| instant <= read_at + REQUEST_INTERVAL)
    }

    /// Returns the object with the latest reading.
    pub fn record_lease(&mut self, lease: &StoredObject, own_node_id: NodeId) -> Option<&StoredObject> {
        if decode_holder(&lease.bytes) != Some(own_node_id) {
            self.stored.lease = Some(select_latest_reading(lease.clone(), self.stored.lease.take()));
        }
        self.stored.lease.as_ref()
    }

    /// The record from which log time resumes.
    pub fn get_stored_record(&self, current: &ClockSample) -> ClockRecord {
        let reading = self.stored.lease.as_ref().and_then(|lease| decode_clock_reading(&lease.bytes));
        let record = reading.map(convert_reading).unwrap_or_default();
        match record.is_confirmed && current.store_time.contains(current.now.wall_clock) {
            true => ClockRecord { store_offset_ms: record.wall_offset_ms, ..record },
            false => record,
        }
    }

    /// `log` and the period for which the last leader has stored no reading.
    pub fn get_complete_log(&self, head_time: Timestamp, present_time: Timestamp) -> ClockLog {
        let mut log = self.log.clone();
        log.invalid_times.add_ranges(self.stored.find_unrecorded_period(head_time, present_time));
        log
    }

    /// From now on this node's own records cover the log.
    pub fn discard_lease(&mut self) {
        self.stored.lease = None;
    }
}
