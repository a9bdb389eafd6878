//! A node's estimate of the present log time. The leader gives it to its batches.
//!
//! Invariant: a leader sequences no write without a current sample of the store's clock, and logs the record of that
//! sample first. [`estimate`] has the rules; this module only collects their inputs. See `docs/design/log-time.md`.

mod estimate;
mod legacy;
#[cfg(test)]
mod model_tests;
mod peers;
#[cfg(test)]
mod tests;
mod time_lags;
mod time_range;

use std::ops::RangeInclusive;
use std::time::Duration;

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::NodeId;
use slotdb_format::legacy::clock::{LegacyClock, mark_inherited_reading};
use slotdb_format::log::LogCursor;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{StoreRequest, StoreResponse};
use slotdb_format::stored::clock_log::{ClockLog, ClockRecord, RECORD_TOLERANCE_MS, ReadTimeError};
use slotdb_format::stored::lease::{ClockReading, MAX_READING_ERROR_MS, decode_clock_reading, decode_renewed_at};
use slotdb_format::time::{
    Instant, MAX_CLOCK_SKEW_MS, MAX_DRIFT_DIVISOR, Now, STORE_RESOLUTION, StoreClockSample, Timestamp,
};
use slotdb_txn::Catalog;
use slotdb_txn::scheduler::LeaderClock;

use self::estimate::{ClockSample, Estimate, MAX_WALL_ERROR_MS, compute_log_time, compute_slewed_time};
use self::legacy::UnloggedClock;
use self::peers::PeerClocks;
use self::time_range::{TimeRange, count_periods};
use crate::PeerLink;
use crate::node::operation::TimeLagsTag;
use crate::wire::{InheritedPeriod, PeerMessage};

/// A sample is current for this long after it has arrived. The highest drift in this time is a quarter of the skew.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(4);
/// How often a follower asks for the leader's estimate. It discards an answer that takes longer.
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct LogClock {
    estimate: Estimate,
    observed: Now,
    /// The end of the latest pause or step of the wall clock. A sample that was requested earlier says too little.
    valid_from: Instant,
    /// When the latest sample arrived. `None` if that was before `valid_from`.
    sampled_at: Option<Instant>,
    peers: PeerClocks,
    /// The time of the last applied batch, and the record that covers it.
    head: (Timestamp, ClockRecord),
    /// The reading and `renewed_at` of the first lease that was read.
    lease: Option<(ClockReading, Instant)>,
    /// `head` or `lease` has changed, and the estimate must be computed from them.
    is_resume_due: bool,
    /// Neither the lease nor a leader has answered.
    is_provisional: bool,
    /// This node has led, or has copied a leader's estimate.
    is_anchored: bool,
    unlogged: Option<UnloggedClock>,
    next_request_at: Instant,
}

impl LogClock {
    /// `head_time` and `catalog` are those of the checkpoint.
    pub fn new(
        now: Now,
        sample: StoreClockSample,
        legacy: LegacyClock,
        head_time: Timestamp,
        catalog: &Catalog,
    ) -> Self {
        let sample =
            ClockSample { now, store_time: TimeRange::from_store_sample(sample, now.instant), peer_time: None };
        let mut clock = Self {
            estimate: Estimate::new(sample),
            observed: now,
            valid_from: now.instant,
            sampled_at: Some(now.instant),
            peers: PeerClocks::default(),
            head: (head_time, catalog.get_clock_log().record),
            lease: None,
            is_resume_due: true,
            is_provisional: true,
            is_anchored: false,
            unlogged: (catalog.get_cluster_version() < ClusterVersion::V5).then(|| UnloggedClock::new(legacy)),
            next_request_at: now.instant,
        };
        clock.update_estimate(now, sample.store_time);
        clock
    }

    pub fn get_time(&self, now: Instant) -> Timestamp {
        self.estimate.time.add_offset_ms(count_periods(self.estimate.instant, now, 1))
    }

    pub fn is_provisional(&self) -> bool {
        self.is_provisional
    }

    /// Whether the estimate continues the log and the lease, so that its reading may replace the lease's.
    pub fn has_resumed(&self) -> bool {
        !self.is_resume_due
    }

    /// Whether a write may get the log time of `now`.
    pub fn may_sequence(&self, now: Instant) -> bool {
        self.is_current(now) && self.unlogged.as_ref().is_none_or(|clock| clock.is_lag_stored(self.get_time(now)))
    }

    fn is_current(&self, now: Instant) -> bool {
        self.sampled_at.is_some_and(|sampled_at| now - sampled_at <= MAX_SAMPLE_AGE)
            || is_planted(PlantedBug::SequenceWithoutClockSample)
    }

    /// Whether a successor would refuse each time that this leader's estimate makes invalid.
    pub fn is_record_committed(&self) -> bool {
        self.unlogged.is_some() || self.estimate.record.is_accurate() || !self.head.1.is_accurate()
    }

    /// What the sequencer logs, for a takeover that began at `started_at`.
    pub fn get_leader_clock(&self, started_at: Instant) -> LeaderClock {
        let record = if self.is_resume_due && self.unlogged.is_none() { self.head.1 } else { self.estimate.record };
        let takeover_time = self.get_time(started_at);
        LeaderClock { record, takeover_time, unlogged: self.unlogged.as_ref().map(|clock| clock.log.clone()) }
    }

    /// The `renewed_at` and the reading of this node's lease. `cursor` is the end of the applied log.
    pub fn get_lease_clock(&self, now: Instant, cursor: &LogCursor) -> (Instant, ClockReading) {
        // Only the takeover finds the batches that are in the zonal buckets alone.
        let is_zonal = cursor.epoch.is_some_and(|epoch| epoch.zonal.is_some());
        let head_time = if is_zonal { self.get_time(now).max(cursor.head.time) } else { cursor.head.time };
        match self.unlogged.as_ref().and_then(|clock| clock.find_inherited_lease_clock(head_time)) {
            Some((renewed_at, reading)) => (mark_inherited_reading(renewed_at, now), reading),
            None => (now, self.get_reading(now)),
        }
    }

    fn get_reading(&self, now: Instant) -> ClockReading {
        let (log_time, record) = (self.get_time(now), self.estimate.record);
        let min_store_time =
            log_time.add_offset_ms(record.store_offset_ms - MAX_READING_ERROR_MS + RECORD_TOLERANCE_MS);
        let store_time = self.get_store_range(now).start.max(min_store_time);
        ClockReading { log_time, wall_clock: log_time.add_offset_ms(record.wall_offset_ms), store_time }
    }

    /// A lower bound on the age of an object, by the store's clock alone.
    pub fn get_object_age(&self, now: Instant, modified_at: Timestamp) -> Duration {
        Duration::from_millis(self.get_store_range(now).start.0.saturating_sub((modified_at + STORE_RESOLUTION).0))
    }

    /// `catalog` is that of the last applied batch.
    pub fn check_read_time(&self, time: Timestamp, catalog: &Catalog) -> Result<(), ReadTimeError> {
        match self.get_unlogged_log() {
            Some(log) => log.check_read_time(time).and_then(|()| catalog.get_clock_log().check_read_time(time)),
            None => catalog.get_clock_log().check_read_time(time),
        }
    }

    /// Whether this node knows the invalid times that a leader at cluster version 4 had stored shortly before `instant`.
    pub fn has_time_lags_at(&self, instant: Instant) -> bool {
        self.unlogged.as_ref().is_none_or(|clock| clock.time_lags.is_read_at(instant))
    }

    /// A GET of `time-lags` if one is due, for a caller that lacks [`Self::has_time_lags_at`].
    pub fn poll_time_lags_read(&mut self, now: Instant) -> Option<(TimeLagsTag, StoreRequest)> {
        self.unlogged.as_mut()?.time_lags.poll_read(now)
    }

    pub fn poll_time_lags_write(&mut self, now: Instant, is_sequencing: bool) -> Option<(TimeLagsTag, StoreRequest)> {
        let leader_time = is_sequencing.then(|| self.get_time(now));
        self.unlogged.as_mut()?.poll_time_lags_write(now, leader_time)
    }

    /// A GET of the lease if one is due at cluster version 4, for a node that has applied the whole log.
    pub fn poll_lease_check(&mut self, now: Instant) -> Option<StoreRequest> {
        self.unlogged.as_mut()?.poll_lease_read(now, self.head.0)
    }

    pub fn handle_lease_check(&mut self, response: &StoreResponse, own_node_id: NodeId) {
        let latest_time = self.get_latest_time();
        self.unlogged.iter_mut().for_each(|clock| clock.check_lease(response, own_node_id, latest_time));
    }

    pub fn handle_time_lags_response(&mut self, tag: TimeLagsTag, response: &StoreResponse) {
        if let Some(clock) = &mut self.unlogged {
            clock.handle_time_lags_response(tag, response);
        }
    }

    /// Call it before every other method that takes the same `now`.
    pub fn observe_clocks(&mut self, now: Now) {
        let previous = std::mem::replace(&mut self.observed, now);
        let wall_step_ms =
            now.wall_clock.get_offset_ms(previous.wall_clock) - count_periods(previous.instant, now.instant, 1);
        if wall_step_ms.abs() > MAX_WALL_ERROR_MS || now.instant - previous.instant > MAX_SAMPLE_AGE {
            (self.valid_from, self.sampled_at) = (now.instant, None);
        }
    }

    pub fn record_store_sample(&mut self, now: Now, sample: StoreClockSample) {
        if sample.sent_at >= self.valid_from {
            self.sampled_at = self.sampled_at.max(Some(sample.answered_at));
            self.update_estimate(now, TimeRange::from_store_sample(sample, now.instant));
        }
    }

    /// See [`PeerClocks::record_vote`].
    pub fn record_vote(&mut self, now: Instant, link: PeerLink, requested_at: Instant, peer: Now) -> bool {
        self.peers.record_vote(now, link, requested_at, peer)
    }

    /// `response` answers a GET of the lease.
    pub fn record_lease_response(&mut self, response: &StoreResponse, own_node_id: NodeId) {
        if let (StoreResponse::Found(lease), false) = (response, self.is_anchored) {
            let latest =
                self.unlogged.as_mut().map_or(Some(lease), |clock| clock.record_lease(lease, own_node_id, self.head.0));
            let reading =
                latest.and_then(|lease| decode_clock_reading(&lease.bytes).zip(decode_renewed_at(&lease.bytes)));
            if self.lease.is_none() || self.unlogged.is_some() {
                self.is_resume_due |= std::mem::replace(&mut self.lease, reading) != reading;
            }
        }
        self.is_provisional &= !matches!(response, StoreResponse::Found(_) | StoreResponse::NotFound);
    }

    /// `head_time` and `catalog` are those of the last applied batch. While `is_sequencing`, the log follows this node.
    pub fn follow_log(&mut self, now: Now, (head_time, catalog): (Timestamp, &Catalog), is_sequencing: bool) {
        let record = catalog.get_clock_log().record;
        let previous = std::mem::replace(&mut self.head, (head_time, record));
        let is_raised = self.unlogged.take_if(|_| catalog.get_cluster_version() >= ClusterVersion::V5).is_some();
        if is_sequencing {
            return;
        }
        if record != previous.1 {
            self.request_again(now.instant);
        }
        self.is_resume_due |= record != previous.1 || !self.is_anchored && (head_time != previous.0 || is_raised);
        if self.is_resume_due && self.is_current(now.instant) {
            self.update_estimate(now, self.get_store_range(now.instant));
        }
    }

    /// Continues from `head_time`, the time of another leader's batch, if the estimate is well behind it.
    pub fn raise_time(&mut self, now: Instant, head_time: Timestamp) {
        let offset_ms = head_time.get_offset_ms(self.get_time(now));
        if offset_ms > MAX_CLOCK_SKEW_MS && self.is_current(now) {
            self.estimate.shift_time(offset_ms);
        }
    }

    /// This node's estimate is the log's from now on. `head_time` includes the batches that its claim inherits.
    pub fn start_sequencing(&mut self, head_time: Timestamp) {
        self.anchor_estimate(head_time, true);
    }

    /// A follower's request for the leader's estimate, if one is due.
    pub fn poll_request(&mut self, now: Instant) -> Option<PeerMessage> {
        (now >= self.next_request_at).then(|| {
            self.next_request_at = now + REQUEST_INTERVAL;
            PeerMessage::RequestLogTime { requested_at: now }
        })
    }

    pub fn request_again(&mut self, now: Instant) {
        self.next_request_at = now;
    }

    /// The leader's answer to [`Self::poll_request`]. It replaces the follower's lease, so at cluster version 4 there is
    /// none until the leader knows what it inherits.
    pub fn answer_request(&self, now: Instant, requested_at: Instant) -> impl Iterator<Item = PeerMessage> {
        let TimeRange { start, end } = self.get_store_range(now);
        let period = self.unlogged.as_ref().and_then(|clock| clock.inherited.clone());
        let log_time = PeerMessage::LogTime { requested_at, time: self.get_time(now), store_time: start..=end };
        (period.map(|period| PeerMessage::InheritedPeriod(Box::new(period))).into_iter())
            .chain((self.is_anchored || self.unlogged.is_none()).then_some(log_time))
    }

    pub fn inherit_period(&mut self, period: InheritedPeriod) {
        if let Some(clock) = &mut self.unlogged {
            clock.inherit_period(period);
        }
    }

    /// The leader read `time` and `store_time` at some moment since `requested_at`. Its reading of the store's clock
    /// counts as a sample if it is as exact as a fast response, so that a standby can take over without one of its own.
    pub fn record_leader_time(
        &mut self,
        now: Now,
        requested_at: Instant,
        time: Timestamp,
        store_time: RangeInclusive<Timestamp>,
    ) {
        let round_trip = now.instant - requested_at;
        if round_trip > REQUEST_INTERVAL || requested_at < self.valid_from || store_time.is_empty() {
            return;
        }
        let store_range = TimeRange { start: *store_time.start(), end: *store_time.end() + round_trip };
        if store_range.end.get_offset_ms(store_range.start) <= MAX_CLOCK_SKEW_MS {
            self.sampled_at = Some(now.instant);
        }
        self.update_estimate(now, store_range);
        let own_time = self.estimate.time;
        self.estimate.shift_time(own_time.clamp(time, time + round_trip).get_offset_ms(own_time));
        self.is_provisional = false;
        self.anchor_estimate(time.max(self.head.0), false);
    }

    fn anchor_estimate(&mut self, end: Timestamp, is_leader: bool) {
        let latest_time = self.get_latest_time();
        match &mut self.unlogged {
            Some(clock) if is_leader => clock.discard_lease(end, latest_time, true),
            Some(clock) if !self.is_anchored => clock.follow_leader(end, latest_time),
            _ => {}
        }
        (self.is_anchored, self.lease) = (true, None);
    }

    fn update_estimate(&mut self, now: Now, store_time: TimeRange) {
        let mut sample =
            ClockSample { now, store_time, peer_time: self.peers.get_median(now.instant, self.valid_from) };
        let was_accurate = self.estimate.record.is_accurate();
        self.estimate = match self.unlogged.as_ref().is_some_and(|clock| clock.has_unstored_times) {
            true => compute_slewed_time(&self.estimate, &sample, 0),
            false => compute_log_time(&self.estimate, &sample),
        };
        if std::mem::take(&mut self.is_resume_due) {
            // Two machines with one wrong time server must not outvote the store about a downtime.
            sample.peer_time.take_if(|_| !self.is_anchored);
            sample.store_time = self.estimate.store_range;
            if let Some(logged) = self.find_logged_estimate(&sample) {
                self.estimate = compute_log_time(&logged, &sample);
            }
        }
        let Estimate { time, record, .. } = self.estimate;
        if let Some(unlogged) = self.unlogged.as_mut().filter(|_| !self.is_provisional) {
            unlogged.apply_record(record, time, self.is_anchored);
        }
        if was_accurate && !record.is_accurate() {
            tracing::warn!(?record, "this node's clock or the store's differs from log time, so times are refused");
        }
    }

    /// The clocks at the end of the log. `None` in a new database.
    fn find_logged_estimate(&self, current: &ClockSample) -> Option<Estimate> {
        let (head_time, mut record) = self.head;
        if let Some(unlogged) = &self.unlogged {
            record = unlogged.get_stored_record(current);
        }
        if is_planted(PlantedBug::ResumeWithoutClockRecord) {
            record = ClockRecord::default();
        }
        if self.is_anchored {
            // The record has another machine's wall clock, and this one's has followed the log so far.
            record.wall_offset_ms = self.estimate.record.wall_offset_ms;
        }
        // A lease that matches the record adds the monotonic clock, and the time for which the leader was idle.
        let lease = self.lease.filter(|(reading, _)| {
            let wall_error_ms = reading.wall_clock.get_offset_ms(reading.log_time) - record.wall_offset_ms;
            let store_error_ms = record.store_offset_ms - reading.store_time.get_offset_ms(reading.log_time);
            wall_error_ms.abs() <= MAX_WALL_ERROR_MS
                && (-MAX_WALL_ERROR_MS..=MAX_READING_ERROR_MS + MAX_WALL_ERROR_MS).contains(&store_error_ms)
        });
        let time = lease.map_or(head_time, |(reading, _)| reading.log_time.max(head_time));
        let end = time.add_offset_ms(record.store_offset_ms + MAX_READING_ERROR_MS);
        let (instant, start) = lease.map_or((Instant::NEVER, end), |(reading, renewed_at)| {
            let age_ms = time.get_offset_ms(reading.wall_clock) + record.wall_offset_ms;
            let start = reading.store_time.add_offset_ms(age_ms - age_ms / MAX_DRIFT_DIVISOR);
            let instant = Instant(renewed_at.0.saturating_add_signed(age_ms.saturating_mul(1000)));
            // A candidate of release 0.4.0 takes its reading before `renewed_at`, which is no step of the wall clock.
            let wall_ms = current.now.wall_clock.get_offset_ms(time) - record.wall_offset_ms;
            let delay_ms = Some(wall_ms - count_periods(instant, current.now.instant, 1))
                .filter(|delay_ms| self.unlogged.is_some() && (0..=MAX_CLOCK_SKEW_MS).contains(delay_ms));
            (instant - Duration::from_millis(delay_ms.unwrap_or(0).cast_unsigned()), start)
        });
        (time > Timestamp(0)).then_some(Estimate { time, record, instant, store_range: TimeRange { start, end } })
    }

    fn get_unlogged_log(&self) -> Option<ClockLog> {
        Some(self.unlogged.as_ref()?.get_complete_log(self.head.0, self.get_latest_time()))
    }

    fn get_latest_time(&self) -> Timestamp {
        self.observed.wall_clock.max(self.get_store_range(self.observed.instant).end)
    }

    fn get_store_range(&self, now: Instant) -> TimeRange {
        self.estimate.store_range.advance(self.estimate.instant, now)
    }
}
