//! The clock log of a database at cluster version 4, which cannot log one. Each node keeps it in memory, a
//! leader stores its invalid times in `time-lags`, and the leader that raises the version logs its own.

use slotdb_format::ids::NodeId;
use slotdb_format::legacy::clock::{LegacyClock, convert_reading, has_inherited_reading, select_latest_reading};
use slotdb_format::store::{ObjectName, StoreRequest, StoreResponse, StoredObject};
use slotdb_format::stored::clock_log::{ClockLog, ClockRecord};
use slotdb_format::stored::lease::{ClockReading, decode_clock_reading, decode_holder, decode_renewed_at};
use slotdb_format::time::{Instant, Timestamp};

use super::REQUEST_INTERVAL;
use super::estimate::ClockSample;
use super::time_lags::TimeLagsObject;
use crate::node::operation::TimeLagsTag;
use crate::wire::InheritedPeriod;

pub(super) struct UnloggedClock {
    pub log: ClockLog,
    /// Its lease is the latest of another node, until this node leads, or has reached a leader and checked the lease.
    stored: LegacyClock,
    /// The time of the last applied batch when the lease was last read. A later batch may have a later reading.
    lease_head_time: Timestamp,
    /// The leader's time when this node reached it, until the lease has been read after the log. A leader of release
    /// 0.4.0 reports no period without a reading, and a lease that was read before the log shows none.
    unchecked_until: Option<Timestamp>,
    next_lease_read_at: Instant,
    pub inherited: Option<InheritedPeriod>,
    /// The latest log time that this node has seen to be accurate. It does not know when an earlier lag began.
    accurate_until: Timestamp,
    /// Another leader may add a lag that this node has not seen, so a read and the raise need it.
    pub time_lags: TimeLagsObject,
    /// This node leads, and `time_lags` lacks an invalid time up to the present.
    pub has_unstored_times: bool,
}

impl UnloggedClock {
    pub fn new(stored: LegacyClock) -> Self {
        Self {
            log: stored.to_clock_log(),
            time_lags: TimeLagsObject::new(stored.time_lags.clone()),
            has_unstored_times: false,
            stored,
            lease_head_time: Timestamp(0),
            unchecked_until: None,
            next_lease_read_at: Instant(0),
            inherited: None,
            accurate_until: Timestamp(0),
        }
    }

    /// `record` describes this node's estimate `time`, which is a leader's if `is_anchored`.
    pub fn apply_record(&mut self, record: ClockRecord, time: Timestamp, is_anchored: bool) {
        self.log.apply_record(record, time, self.accurate_until.min(time));
        if is_anchored && record.is_accurate() {
            self.accurate_until = time;
        }
    }

    pub fn handle_time_lags_response(&mut self, tag: TimeLagsTag, response: &StoreResponse) {
        self.time_lags.handle_response(tag, response);
        self.log.invalid_times.add_ranges(self.time_lags.get_ranges().to_vec());
    }

    /// Whether `time-lags` has the times that a write at log time `time` makes invalid.
    pub fn is_lag_stored(&self, time: Timestamp) -> bool {
        self.time_lags.covers_log(&ClockLog { invalid_times: Default::default(), ..self.log }, time)
    }

    /// `leader_time` is the log time, if this node sequences writes.
    pub fn poll_time_lags_write(
        &mut self,
        now: Instant,
        leader_time: Option<Timestamp>,
    ) -> Option<(TimeLagsTag, StoreRequest)> {
        self.has_unstored_times = leader_time.is_some_and(|time| !self.time_lags.covers_log(&self.log, time));
        self.inherited.take_if(|period| self.time_lags.covers_log(&period.times, Timestamp(0)));
        match leader_time {
            Some(time) => self.time_lags.poll_write(now, &self.log, time),
            None => self.time_lags.poll_write(now, &self.inherited.as_ref()?.times, Timestamp(0)),
        }
    }

    /// Returns the object with the latest reading.
    pub fn record_lease(
        &mut self,
        lease: &StoredObject,
        own_node_id: NodeId,
        head_time: Timestamp,
    ) -> Option<&StoredObject> {
        if decode_holder(&lease.bytes) != Some(own_node_id) {
            self.stored.lease = Some(select_latest_reading(lease.clone(), self.stored.lease.take()));
            self.lease_head_time = head_time;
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
        log.invalid_times.add_ranges(self.stored.find_unrecorded_period(self.limit_time(head_time), present_time));
        log
    }

    /// The `renewed_at` and the reading that this node's lease must repeat, if the log may reach `head_time`.
    pub fn find_inherited_lease_clock(&self, head_time: Timestamp) -> Option<(Instant, ClockReading)> {
        self.inherited.as_ref().map(|period| period.lease_clock).or_else(|| {
            self.stored.find_unrecorded_period(self.limit_time(head_time), head_time)?;
            let bytes = &self.stored.lease.as_ref()?.bytes;
            decode_renewed_at(bytes).zip(decode_clock_reading(bytes))
        })
    }

    /// This node has reached a leader whose time was `end`, and its own records cover the log after that.
    pub fn follow_leader(&mut self, end: Timestamp, present_time: Timestamp) {
        self.unchecked_until = Some(end);
        self.inherit_from_lease(end, present_time, false);
    }

    /// A GET of the lease if one is due, for a node that has applied the whole log, up to `head_time`.
    pub fn poll_lease_read(&mut self, now: Instant, head_time: Timestamp) -> Option<StoreRequest> {
        (self.unchecked_until.is_some() && now >= self.next_lease_read_at).then(|| {
            (self.next_lease_read_at, self.lease_head_time) = (now + REQUEST_INTERVAL, head_time);
            StoreRequest::Get(ObjectName::Lease)
        })
    }

    /// `response` answers [`Self::poll_lease_read`].
    pub fn check_lease(&mut self, response: &StoreResponse, own_node_id: NodeId, present_time: Timestamp) {
        let Some(end) = self.unchecked_until else { return };
        match response {
            StoreResponse::Found(lease) => _ = self.record_lease(lease, own_node_id, self.lease_head_time),
            StoreResponse::NotFound => {}
            _ => return,
        }
        // After a downtime, the leader's first batches may precede its first own reading. So the period is not recorded
        // yet, and the lease counts until a later one shows none.
        if self.stored.find_unrecorded_period(self.lease_head_time.min(end), end).is_none() {
            self.discard_lease(end, present_time, false);
        }
    }

    /// This node's own records cover the log after `end`. A leader has applied all of it up to there.
    pub fn discard_lease(&mut self, end: Timestamp, present_time: Timestamp, is_leader: bool) {
        self.inherit_from_lease(self.limit_time(end), present_time, is_leader);
        (self.stored.lease, self.unchecked_until) = (None, None);
    }

    /// The part of the log up to `head_time` that this node's own records do not cover ends at the result.
    fn limit_time(&self, head_time: Timestamp) -> Timestamp {
        self.unchecked_until.map_or(head_time, |end| end.min(head_time))
    }

    fn inherit_from_lease(&mut self, end: Timestamp, present_time: Timestamp, is_leader: bool) {
        let is_inherited = self.stored.lease.as_ref().is_some_and(has_inherited_reading);
        let head_time = if is_leader || is_inherited { end } else { self.lease_head_time };
        if let Some(lease_clock) = self.find_inherited_lease_clock(head_time) {
            let mut times = ClockLog::default();
            times.invalid_times.add_ranges(self.stored.find_unrecorded_period(end, present_time));
            self.inherit_period(InheritedPeriod { times, lease_clock });
        }
    }

    pub fn inherit_period(&mut self, period: InheritedPeriod) {
        let ranges = period.times.invalid_times.get_ranges().to_vec();
        self.log.invalid_times.add_ranges(ranges.clone());
        self.inherited.get_or_insert(period).times.invalid_times.add_ranges(ranges);
    }
}
