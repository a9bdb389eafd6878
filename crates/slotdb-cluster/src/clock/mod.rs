//! A node's estimate of the present log time. The leader gives it to its batches.
//!
//! Log time advances by the monotonic clock, and departs from that only as far as the wall clock and
//! the store's clock both do. No single wrong clock therefore expires rows early or stops expiry.
//! A machine whose two clocks both run at a wrong rate is outvoted in [`crate::clock::votes`].
//! A leader without followers has no third vote, and follows the slower of its machine and the store,
//! but not below a time that the wall clocks of two machines have confirmed.
//! Followers copy the leader's estimate, and the lease carries it across a restart of all nodes.
//! A node that copies a log time also copies a lower reading of the store's clock. That log time may already lack a
//! backward step of the store's clock, and a restart from a reading before the step would miss it again.
//!
//! A sample of the store's clock is a range, as wide as the store's resolution plus the sample's duration.
//! A wall clock that fits the range is the more exact reading, so right clocks always give the true time.

pub(crate) mod lag_record;
pub(crate) mod period_check;
pub(crate) mod votes;

use std::ops::RangeInclusive;
use std::time::Duration;

use slotdb_format::ids::NodeId;
use slotdb_format::store::{StoreResponse, StoredObject};
use slotdb_format::stored::lease::{
    ClockReading, RecordedPeriod, decode_clock_reading, decode_holder, decode_renewed_at, has_store_lag_flag,
    has_store_limit_flag, select_latest_reading,
};
use slotdb_format::stored::time_lags::LAG_MARGIN;
use slotdb_format::time::{
    Instant, MAX_CLOCK_SAMPLE_DURATION, MAX_CLOCK_SKEW_MS, MAX_DRIFT_DIVISOR, Now, STORE_RESOLUTION, StoreClockSample,
    Timestamp,
};

use crate::wire::PeerMessage;

/// Log time closes a difference of up to `MAX_CLOCK_SKEW_MS` in one step. It steps forward only as far as
/// the wall clock has gained on it since the previous reading, because that shortens the TTL of every live row.
/// It closes the rest by 1 ms in this many, which bounds the error of a TTL meanwhile.
const SLEW_DIVISOR: i64 = 100;
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_secs(60);
/// For a leader without followers. The highest drift in this time plus the width of a sample is below `MAX_CLOCK_SKEW_MS`.
pub(super) const TIE_SAMPLE_INTERVAL: Duration = Duration::from_secs(4);
/// How often a follower asks for the leader's estimate. It discards an answer that takes longer.
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct LogClock {
    read_at: Instant,
    reading: ClockReading,
    /// When the store's clock was last read.
    sampled_at: Instant,
    /// How far the store's clock may be ahead of `reading.store_time`.
    store_uncertainty: Duration,
    /// A slow start-up probe may hide a lead that exceeds the skew, which the next start would take for a step.
    is_sample_due: bool,
    next_request_at: Instant,
    /// The estimate rests on the checkpoint alone, and the reading in the lease replaces it.
    is_provisional: bool,
    /// There was no lease, so the estimate rests on one sample of the store's clock. A later lease replaces it.
    is_awaiting_lease: bool,
    /// No checkpoint, lease, leader or batch has shown a log time, so the estimate rests on the store's clock alone.
    is_unanchored: bool,
    /// The log time of the latest reading that showed no lag.
    accurate_until: Timestamp,
    /// `accurate_until` at the last answer of a leader. A slow machine alone sees its lag late.
    confirmed_until: Timestamp,
    /// The real times of a lag that both other clocks have confirmed, or that no reading excludes, until `take_lag`.
    lag: Option<(Timestamp, Timestamp)>,
    /// The period of the latest stored reading, while no leader has confirmed the estimate.
    recorded_until: Option<RecordedPeriod>,
    /// The latest head time for which [`crate::clock::period_check`] has found no unrecorded period.
    checked_until: Timestamp,
    /// The part of the lead of log time on the store's clock that no drift of this machine explains.
    store_lag_ms: i64,
    /// When a follower last voted on this machine's rate.
    voted_at: Instant,
    /// The lower of this machine's wall clock and another machine's, and when both had reached it.
    min_real_time: (Timestamp, Instant),
    /// The drift of this machine that log time has yet to close.
    deferred_drift_ms: i64,
    /// The log time in the latest lease that was read, and when that request was sent and answered.
    last_lease: Option<(Timestamp, Instant, Instant)>,
}

impl LogClock {
    /// `checkpoint_time` is 0 in a new database, whose log time starts at the store's.
    pub fn new(now: Now, sample: StoreClockSample, checkpoint_time: Timestamp) -> Self {
        let store_time = sample.store_time + (now.instant - sample.answered_at);
        let mut clock = Self {
            read_at: now.instant,
            reading: ClockReading { log_time: store_time, wall_clock: now.wall_clock, store_time },
            sampled_at: sample.answered_at,
            store_uncertainty: STORE_RESOLUTION + (sample.answered_at - sample.sent_at),
            is_sample_due: false,
            next_request_at: now.instant,
            is_provisional: true,
            is_awaiting_lease: false,
            is_unanchored: true,
            accurate_until: Timestamp(0),
            confirmed_until: Timestamp(0),
            lag: None,
            recorded_until: None,
            checked_until: Timestamp(0),
            store_lag_ms: 0,
            voted_at: now.instant,
            min_real_time: (Timestamp(0), now.instant),
            deferred_drift_ms: 0,
            last_lease: None,
        };
        match checkpoint_time {
            Timestamp(0) => clock.reading.log_time = clock.estimate_store_time(),
            time => clock.resume_from_batch(time),
        }
        clock.correct_offset(Duration::ZERO, 0);
        clock
    }

    pub fn get_time(&self, now: Instant) -> Timestamp {
        self.reading.log_time + (now - self.read_at)
    }

    pub fn is_provisional(&self) -> bool {
        self.is_provisional
    }

    /// The lead on the store's clock that log time keeps as an error of that clock.
    pub fn get_store_lag_ms(&self) -> Option<i64> {
        Some(self.store_lag_ms).filter(|lag_ms| *lag_ms > MAX_CLOCK_SKEW_MS)
    }

    /// Whether the wall clocks of two machines still confirm log time at `now`, within the skew.
    pub fn is_confirmed_by_machines(&self, now: Instant) -> bool {
        self.get_time(now).get_offset_ms(self.get_min_real_time(now)) <= MAX_CLOCK_SKEW_MS
    }

    /// The latest reading, advanced to `now` by the monotonic clock.
    pub fn get_reading(&self, now: Instant) -> ClockReading {
        let wall_clock = self.reading.wall_clock + (now - self.read_at);
        ClockReading { log_time: self.get_time(now), wall_clock, store_time: self.get_store_time(now) }
    }

    /// A lower bound on the age of an object, by the store's clock alone.
    pub fn get_object_age(&self, now: Instant, modified_at: Timestamp) -> Duration {
        Duration::from_millis(self.get_store_time(now).0.saturating_sub((modified_at + STORE_RESOLUTION).0))
    }

    /// The first lease that is found sets the estimate, and later ones limit it. The GET was sent at `sent_at`.
    /// `clock_reading` is the object of that name, which replaces a first lease that is older.
    pub fn record_lease_response(
        &mut self,
        now: Now,
        sent_at: Instant,
        response: &StoreResponse,
        clock_reading: Option<&StoredObject>,
    ) {
        match response {
            StoreResponse::Found(lease) => {
                if self.is_provisional || self.is_awaiting_lease {
                    let object = select_latest_reading(lease, clock_reading);
                    let (reading, renewed_at) = (decode_limited_reading(object), decode_renewed_at(&object.bytes));
                    self.record_lease(now, reading, renewed_at);
                    self.recorded_until = RecordedPeriod::from_lease(object);
                    if let Some(reading) = reading.filter(|_| renewed_at.is_some_and(has_store_limit_flag)) {
                        if renewed_at.is_some_and(has_store_lag_flag) {
                            self.store_lag_ms = reading.log_time.get_offset_ms(reading.store_time).max(0);
                        }
                        self.limit_resumed_time(reading.log_time, object.modified_at);
                    }
                }
                if let Some(reading) = decode_limited_reading(lease) {
                    self.limit_to_lease(now.instant, sent_at, reading, lease.modified_at);
                }
            }
            StoreResponse::NotFound => self.is_awaiting_lease |= std::mem::take(&mut self.is_provisional),
            _ => {}
        }
    }

    /// `response` answers a GET of the lease. The lease that this node has won says nothing about earlier leaders.
    pub fn extend_recorded_time(&mut self, response: &StoreResponse, own_node_id: NodeId) {
        if let (StoreResponse::Found(lease), Some(time)) = (response, &mut self.recorded_until)
            && decode_holder(&lease.bytes) != Some(own_node_id)
            && let Some(period) = RecordedPeriod::from_lease(lease)
        {
            *time = period.max(*time);
        }
    }

    /// `response` answers a GET of `clock-reading`. A reading with a lag does not count, as `time-lags` may lack that lag.
    /// Nor does one that was stored late, since a leader without GETs extrapolates the store's time.
    pub fn record_reading_response(&mut self, response: &StoreResponse, own_node_id: NodeId) {
        if let StoreResponse::Found(object) = response
            && let Some(reading) = decode_clock_reading(&object.bytes)
            && !(ClockReading { store_time: reading.store_time.max(object.modified_at), ..reading }).may_lag()
        {
            self.extend_recorded_time(response, own_node_id);
        }
    }

    pub fn record_checked_head(&mut self, head_time: Timestamp) {
        self.checked_until = head_time;
    }

    fn record_lease(&mut self, now: Now, previous: Option<ClockReading>, renewed_at: Option<Instant>) {
        let is_first = std::mem::take(&mut self.is_provisional) | std::mem::take(&mut self.is_awaiting_lease);
        if let (true, Some(previous)) = (is_first, previous) {
            self.record_accuracy(previous);
            self.set_time(now, previous.log_time);
            self.resume_from(
                previous,
                renewed_at.and_then(|renewed_at| now.instant.0.checked_sub(renewed_at.0)).map(Duration::from_micros),
            );
            let elapsed_ms = self.reading.log_time.get_offset_ms(previous.log_time);
            let is_sample_older = (now.instant - self.sampled_at).as_millis() as i64 > elapsed_ms;
            let (store_time, max_uncertainty) =
                (previous.store_time.add_offset_ms(elapsed_ms), STORE_RESOLUTION + MAX_CLOCK_SAMPLE_DURATION);
            if is_sample_older && self.reading.store_time > store_time {
                (self.reading.store_time, self.store_uncertainty) = (store_time, max_uncertainty);
            }
            self.correct_offset(Duration::ZERO, get_wall_offset_ms(previous));
        }
    }

    /// Does what the next sample of a leader without voters would have done, so that its drift does not add up over
    /// restarts. Its lease of `lease_time` is a sample too, which shows a step however slow the start-up probe was.
    fn limit_resumed_time(&mut self, lease_time: Timestamp, modified_at: Timestamp) {
        let ClockReading { log_time, store_time, .. } = self.reading;
        let [store_time, modified_at] = [store_time, modified_at].map(|time| time.add_offset_ms(self.store_lag_ms));
        let max_lead_ms = log_time.get_offset_ms(store_time);
        let lease_lead_ms = lease_time.get_offset_ms(modified_at + STORE_RESOLUTION);
        let lead_ms = lease_lead_ms.clamp(max_lead_ms - self.store_uncertainty.as_millis() as i64, max_lead_ms);
        let max_drift_ms =
            lease_time.get_offset_ms(modified_at) + log_time.get_offset_ms(lease_time) / MAX_DRIFT_DIVISOR;
        if lease_lead_ms <= MAX_CLOCK_SKEW_MS {
            let drift_ms = if lead_ms <= max_drift_ms { lead_ms } else { lease_lead_ms };
            self.reading.log_time = log_time.add_offset_ms(-drift_ms.max(0));
            let hidden_lead_ms = (max_lead_ms - drift_ms.max(0)).min(self.store_uncertainty.as_millis() as i64);
            self.is_sample_due = hidden_lead_ms > MAX_CLOCK_SKEW_MS;
        }
    }

    /// A follower without a link to the leader has only the lease to show that its machine is fast. A renewal has
    /// landed since the previous GET was sent, and `modified_at` bounds how long its PUT took.
    fn limit_to_lease(&mut self, now: Instant, sent_at: Instant, reading: ClockReading, modified_at: Timestamp) {
        let previous = self.last_lease.replace((reading.log_time, sent_at, now));
        // Of two overlapping GETs, the later answer may hold the earlier object.
        let previous = previous.filter(|(time, _, answered_at)| *time < reading.log_time && *answered_at <= sent_at);
        let Some((_, previous_sent_at, _)) = previous else { return };
        let max_put_ms = (modified_at + STORE_RESOLUTION).get_offset_ms(reading.store_time);
        let max_age_ms = max_put_ms + (now - previous_sent_at).as_millis() as i64;
        let age_ms = self.get_time(now).get_offset_ms(reading.log_time);
        if max_put_ms >= 0 && age_ms > max_age_ms {
            self.correct_drift(-age_ms);
        }
    }

    /// This node's estimate is the log's from now on.
    pub fn start_leading(&mut self) {
        (self.is_awaiting_lease, self.is_unanchored, self.deferred_drift_ms) = (false, false, 0);
        self.limit_store_lag();
        if self.get_unexplained_lead_ms() > MAX_CLOCK_SKEW_MS {
            self.accept_store_lag();
        }
    }

    pub fn get_recorded_period(&self) -> Option<RecordedPeriod> {
        self.recorded_until
    }

    /// Whether the next leader may add `time` to `time-lags`, if the log ends at `head_time`.
    pub fn may_be_unrecorded(&self, time: Timestamp, head_time: Timestamp) -> bool {
        let period = self.recorded_until.and_then(|period| period.find_possible_period(head_time));
        time > self.checked_until && period.is_some_and(|period| period.contains(&time))
    }

    /// `head_time` is that of the previous leaders' last batch. Past their last reading, nothing shows whether they lagged.
    pub fn check_inherited_head(&mut self, now: Instant, head_time: Timestamp) {
        if let Some(period) =
            self.recorded_until.take().and_then(|period| period.find_unrecorded_period(head_time, false))
        {
            self.lag = Some(self.limit_to_present(now, period).into_inner());
        }
    }

    /// Ends `period` at an upper bound on the real time at `now`, by which every write of that period had started.
    pub fn limit_to_present(&self, now: Instant, period: RangeInclusive<Timestamp>) -> RangeInclusive<Timestamp> {
        let ClockReading { log_time, wall_clock, store_time } = self.get_reading(now);
        let max_drift = self.get_sample_age(now) / MAX_DRIFT_DIVISOR as u32;
        let max_real_time = log_time.max(wall_clock).max(store_time + self.store_uncertainty) + max_drift;
        *period.start()..=max_real_time.clamp(*period.start(), *period.end())
    }

    /// Continues from `head_time`, the time of the last committed batch, if the estimate is well behind it.
    pub fn record_head(&mut self, now: Now, head_time: Timestamp) {
        if self.is_unanchored && head_time > Timestamp(0) {
            self.set_time(now, head_time);
            self.resume_from_batch(head_time);
        }
        if head_time.get_offset_ms(self.get_time(now.instant)) > MAX_CLOCK_SKEW_MS {
            self.set_time(now, head_time);
        }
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

    /// The leader's answer to [`Self::poll_request`].
    pub fn answer_request(&self, now: Instant, requested_at: Instant) -> PeerMessage {
        let store_time = self.get_store_time(now);
        let store_time = store_time..=store_time + self.store_uncertainty;
        PeerMessage::LogTime { requested_at, time: self.get_time(now), store_time }
    }

    /// The leader read `time` and `store_time` at some moment since `requested_at`.
    pub fn record_leader_time(
        &mut self,
        now: Now,
        requested_at: Instant,
        time: Timestamp,
        store_time: RangeInclusive<Timestamp>,
    ) {
        let round_trip = now.instant - requested_at;
        if round_trip <= REQUEST_INTERVAL {
            (self.is_provisional, self.is_awaiting_lease, self.is_unanchored) = (false, false, false);
            let own_time = self.get_time(now.instant);
            self.set_time(now, own_time.clamp(time, time + round_trip));
            let (earliest_time, latest_time) = store_time.into_inner();
            // A slow machine has lost as much of the store's time as of log time. A restart would count that as downtime.
            let corrected_time = self.reading.store_time.add_offset_ms(self.reading.log_time.get_offset_ms(own_time));
            self.reading.store_time = self.reading.store_time.max(corrected_time.min(earliest_time));
            if self.reading.store_time > earliest_time + round_trip {
                self.reading.store_time = earliest_time;
                self.store_uncertainty =
                    Duration::from_millis(latest_time.0.saturating_sub(earliest_time.0)) + round_trip;
            }
            self.record_accuracy(self.reading);
            (self.confirmed_until, self.recorded_until) = (self.accurate_until, None);
            (self.store_lag_ms, self.is_sample_due) = (0, false);
        }
    }

    pub fn needs_sample(&self, now: Now, has_voters: bool) -> bool {
        let interval = if has_voters { SAMPLE_INTERVAL } else { TIE_SAMPLE_INTERVAL };
        self.is_sample_due
            || now.instant - self.sampled_at >= interval
            || self.get_wall_step_ms(now).abs() > MAX_CLOCK_SKEW_MS / 2
    }

    /// A follower has voted, and the vote corrects log time by `drift_ms`.
    pub fn record_vote(&mut self, now: Instant, drift_ms: i64) {
        self.voted_at = now;
        self.correct_drift(drift_ms);
    }

    /// Another machine's wall clock has reached `wall_clock`.
    pub fn record_other_wall_clock(&mut self, now: Now, wall_clock: Timestamp) {
        self.min_real_time = (wall_clock.min(now.wall_clock), now.instant);
    }

    /// A lower bound on the real time at `now`, whichever clock is wrong.
    fn get_min_real_time(&self, now: Instant) -> Timestamp {
        let (time, elapsed) = (self.min_real_time.0, now - self.min_real_time.1);
        time + (elapsed - elapsed / MAX_DRIFT_DIVISOR as u32)
    }

    /// Other clocks have gained `drift_ms` on both clocks of this machine.
    pub fn correct_drift(&mut self, drift_ms: i64) {
        if drift_ms > MAX_CLOCK_SKEW_MS {
            self.deferred_drift_ms += drift_ms;
        } else {
            self.reading.log_time = self.reading.log_time.add_offset_ms(drift_ms);
        }
        self.reading.store_time = self.reading.store_time.add_offset_ms(drift_ms);
    }

    pub fn get_sample_age(&self, now: Instant) -> Duration {
        now - self.sampled_at
    }

    /// How far both `other_wall_clock` and the store's clock are ahead of log time at `now`. It is 0 if the
    /// store admits this machine's wall clock, or if no drift within the skew explains the offset of log time.
    pub fn get_confirmed_offset_ms(&self, now: Instant, other_wall_clock: RangeInclusive<Timestamp>) -> i64 {
        let ClockReading { log_time, wall_clock, store_time } = self.get_reading(now);
        let clamp_to_store = |time: Timestamp| time.clamp(store_time, store_time + self.store_uncertainty);
        let store_offset_ms = clamp_to_store(log_time).get_offset_ms(log_time);
        if clamp_to_store(wall_clock) == wall_clock || store_offset_ms.abs() > MAX_CLOCK_SKEW_MS {
            return 0;
        }
        let other_time = log_time.clamp(*other_wall_clock.start(), *other_wall_clock.end());
        let offset_ms = other_time.get_offset_ms(log_time);
        if clamp_to_store(other_time) == other_time {
            offset_ms
        } else {
            get_common_offset_ms(offset_ms, store_offset_ms)
        }
    }

    /// `offset_ms` is a result of [`Self::get_confirmed_offset_ms`].
    pub fn correct_inherited_drift(&mut self, offset_ms: i64) {
        let log_time = self.reading.log_time;
        if offset_ms > MAX_CLOCK_SKEW_MS {
            self.lag = Some((self.confirmed_until, log_time.add_offset_ms(offset_ms) + LAG_MARGIN));
        }
        self.reading.log_time = log_time.add_offset_ms(offset_ms.clamp(-MAX_CLOCK_SKEW_MS, MAX_CLOCK_SKEW_MS));
    }

    /// Gives up the lead that log time has gained on the store's clock. If that exceeds both the skew and the
    /// `max_drift` since the previous sample or vote, it is a step of that clock, and stays.
    fn limit_to_store_time(&mut self, max_drift: Duration) {
        self.limit_store_lag();
        let drift_ms = self.get_unexplained_lead_ms();
        if drift_ms > MAX_CLOCK_SKEW_MS.max(max_drift.as_millis() as i64) {
            self.accept_store_lag();
        } else {
            let unconfirmed_ms = self.reading.log_time.get_offset_ms(self.get_min_real_time(self.read_at));
            self.reading.log_time = self.reading.log_time.add_offset_ms(-drift_ms.min(unconfirmed_ms).max(0));
        }
    }

    fn limit_store_lag(&mut self) {
        self.store_lag_ms = self.store_lag_ms.min(self.reading.log_time.get_offset_ms(self.reading.store_time).max(0));
    }

    /// A lower bound on the lead of log time on the store's clock beyond `store_lag_ms`.
    fn get_unexplained_lead_ms(&self) -> i64 {
        self.reading.log_time.get_offset_ms(self.reading.store_time + self.store_uncertainty) - self.store_lag_ms
    }

    /// Takes a lead of log time on the store's clock that exceeds the skew for an error of that clock.
    fn accept_store_lag(&mut self) {
        let max_lead_ms = self.reading.log_time.get_offset_ms(self.reading.store_time);
        let is_lagging = max_lead_ms - self.store_uncertainty.as_millis() as i64 > MAX_CLOCK_SKEW_MS;
        self.store_lag_ms = if is_lagging { max_lead_ms } else { 0 };
    }

    /// `modified_at` belongs to an object whose PUT was sent at `sent_at`. `has_voters` says that followers vote on the rate.
    pub fn record_sample(&mut self, now: Now, sent_at: Instant, modified_at: Timestamp, has_voters: bool) {
        let sample_duration = now.instant - sent_at;
        if sample_duration > MAX_CLOCK_SAMPLE_DURATION {
            return;
        }
        let store_step_ms = modified_at.get_offset_ms(self.get_store_time(now.instant));
        // The width of either sample looks like a step, and must not confirm one of the wall clock.
        let min_step_ms = store_step_ms - self.store_uncertainty.as_millis() as i64;
        let max_step_ms = store_step_ms + (STORE_RESOLUTION + sample_duration).as_millis() as i64;
        let wall_step_ms = self.get_wall_step_ms(now);
        let certain_step_ms = 0.clamp(min_step_ms, max_step_ms);
        let is_same_step = certain_step_ms != 0 && (min_step_ms..=max_step_ms).contains(&wall_step_ms);
        let store_step_ms = if is_same_step { store_step_ms } else { certain_step_ms };
        let step_ms = get_common_offset_ms(wall_step_ms, store_step_ms);
        let log_time = self.get_time(now.instant).add_offset_ms(step_ms);
        let (interval, previous_wall_offset_ms) = (now.instant - self.read_at, get_wall_offset_ms(self.reading));
        // The width of the previous sample may have hidden as much drift.
        let max_drift = interval.min(now.instant - self.voted_at) / MAX_DRIFT_DIVISOR as u32 + self.store_uncertainty;
        self.reading = ClockReading { log_time, wall_clock: now.wall_clock, store_time: modified_at };
        (self.read_at, self.sampled_at, self.is_sample_due) = (now.instant, now.instant, false);
        self.store_uncertainty = STORE_RESOLUTION + sample_duration;
        // A slow machine's wall clock confirms no lag, but the vote has.
        let real_time = match self.deferred_drift_ms {
            0 => now.wall_clock.min(self.estimate_store_time()),
            drift_ms => log_time.add_offset_ms(drift_ms).min(modified_at + self.store_uncertainty),
        };
        if real_time.get_offset_ms(log_time) > MAX_CLOCK_SKEW_MS {
            self.lag = Some((self.accurate_until, real_time + LAG_MARGIN));
        } else if step_ms > MAX_CLOCK_SKEW_MS {
            self.lag = Some((self.accurate_until, log_time));
        }
        self.correct_offset(interval, previous_wall_offset_ms);
        self.close_deferred_drift(interval.min(SAMPLE_INTERVAL));
        match has_voters {
            true => self.accept_store_lag(),
            false => self.limit_to_store_time(max_drift),
        }
        self.record_accuracy(self.reading);
    }

    fn close_deferred_drift(&mut self, interval: Duration) {
        let max_lag_ms = (self.reading.store_time + self.store_uncertainty).get_offset_ms(self.reading.log_time);
        let drift_ms = self.deferred_drift_ms.min(max_lag_ms.max(0));
        let slew_ms = drift_ms.min(interval.as_millis() as i64 / SLEW_DIVISOR);
        self.reading.log_time = self.reading.log_time.add_offset_ms(slew_ms);
        self.deferred_drift_ms = drift_ms - slew_ms;
    }

    /// The real times of the lag that the latest sample has shown.
    pub fn take_lag(&mut self) -> Option<RangeInclusive<Timestamp>> {
        self.lag.take().map(|(start, end)| start..=end)
    }

    fn record_accuracy(&mut self, reading: ClockReading) {
        if !reading.may_lag() {
            self.accurate_until = reading.log_time;
        }
    }

    fn resume_from_batch(&mut self, time: Timestamp) {
        self.resume_from(ClockReading { log_time: time, wall_clock: time, store_time: time }, None);
    }

    /// Of the wall clock and the store's, the one that shows less of the time since `previous` counts, unless it has
    /// gone back. The store's shows less only if the upper end of its range does.
    ///
    /// `monotonic_elapsed` is meaningful only if `previous` is from this boot of this machine, and matches neither
    /// clock otherwise. It overrules a shorter time that no wrong rate explains: that clock has stepped back.
    /// At the lowest rate, it also bounds what the lower end of a wide range loses.
    fn resume_from(&mut self, previous: ClockReading, monotonic_elapsed: Option<Duration>) {
        let wall_elapsed_ms = self.reading.wall_clock.get_offset_ms(previous.wall_clock);
        let store_elapsed_ms = self.reading.store_time.get_offset_ms(previous.store_time);
        let max_store_elapsed_ms = store_elapsed_ms + self.store_uncertainty.as_millis() as i64;
        let elapsed_ms =
            match [wall_elapsed_ms, max_store_elapsed_ms].map(|elapsed_ms| elapsed_ms >= -MAX_CLOCK_SKEW_MS) {
                [false, false] => 0,
                [true, false] => wall_elapsed_ms,
                [true, true] if wall_elapsed_ms <= max_store_elapsed_ms => wall_elapsed_ms,
                [_, true] => store_elapsed_ms.max(0),
            };
        let monotonic_ms = monotonic_elapsed.map(|elapsed| elapsed.as_millis() as i64).filter(|&monotonic_ms| {
            let store_ms = monotonic_ms.clamp(store_elapsed_ms, max_store_elapsed_ms);
            [wall_elapsed_ms, store_ms].iter().any(|ms| (ms - monotonic_ms).abs() <= MAX_CLOCK_SKEW_MS)
        });
        let elapsed_ms = monotonic_ms.map_or(elapsed_ms, |monotonic_ms| {
            let min_elapsed_ms = monotonic_ms - monotonic_ms / MAX_DRIFT_DIVISOR;
            let has_step = wall_elapsed_ms.min(max_store_elapsed_ms) < min_elapsed_ms
                && monotonic_ms - elapsed_ms > MAX_CLOCK_SKEW_MS / 2;
            if has_step { monotonic_ms } else { elapsed_ms.max(min_elapsed_ms) }
        });
        self.reading.log_time = previous.log_time.add_offset_ms(elapsed_ms.max(0));
        self.is_unanchored = false;
    }

    /// The wall clock if it is in the range of the store's clock, and otherwise the time in it that is nearest to log time.
    fn estimate_store_time(&self) -> Timestamp {
        let ClockReading { log_time, wall_clock, store_time } = self.reading;
        let latest_time = store_time + self.store_uncertainty;
        if (store_time..=latest_time).contains(&wall_clock) {
            wall_clock
        } else {
            log_time.clamp(store_time, latest_time)
        }
    }

    /// Moves log time towards the wall clock, as far as the store's clock agrees. `interval` is the time
    /// since the previous reading, at which the wall clock was `previous_wall_offset_ms` ahead of log time.
    fn correct_offset(&mut self, interval: Duration, previous_wall_offset_ms: i64) {
        let (ClockReading { log_time, wall_clock, .. }, store_time) = (self.reading, self.estimate_store_time());
        let (wall_offset_ms, store_offset_ms) =
            (wall_clock.get_offset_ms(log_time), store_time.get_offset_ms(log_time));
        let offset_ms = get_common_offset_ms(wall_offset_ms, store_offset_ms);
        let max_slew_ms = interval.as_millis() as i64 / SLEW_DIVISOR;
        let correction_ms = if offset_ms.abs() <= MAX_CLOCK_SKEW_MS {
            offset_ms.min(max_slew_ms.max(wall_offset_ms - previous_wall_offset_ms))
        } else {
            offset_ms.clamp(-max_slew_ms, max_slew_ms)
        };
        self.reading.log_time = log_time.add_offset_ms(correction_ms);
        if wall_offset_ms.abs().max(store_offset_ms.abs()) > MAX_CLOCK_SKEW_MS {
            tracing::warn!(wall_offset_ms, store_offset_ms, "this node's clock or the store's differs from log time");
        }
    }

    fn set_time(&mut self, now: Now, log_time: Timestamp) {
        let store_time = self.get_store_time(now.instant);
        (self.read_at, self.reading) = (now.instant, ClockReading { log_time, wall_clock: now.wall_clock, store_time });
    }

    fn get_store_time(&self, now: Instant) -> Timestamp {
        self.reading.store_time + (now - self.read_at)
    }

    /// How much further the wall clock has advanced than the monotonic clock since `read_at`.
    fn get_wall_step_ms(&self, now: Now) -> i64 {
        now.wall_clock.get_offset_ms(self.reading.wall_clock + (now.instant - self.read_at))
    }
}

/// The lag in a lease may rest on the vote of a fast follower. It counts as far as the lease's `modified_at` confirms it.
fn decode_limited_reading(lease: &StoredObject) -> Option<ClockReading> {
    let reading = decode_clock_reading(&lease.bytes)?;
    Some(ClockReading { store_time: reading.store_time.min(lease.modified_at.max(reading.log_time)), ..reading })
}

fn get_wall_offset_ms(reading: ClockReading) -> i64 {
    reading.wall_clock.get_offset_ms(reading.log_time)
}

/// The median of the two offsets and 0.
pub(super) fn get_common_offset_ms(first_ms: i64, second_ms: i64) -> i64 {
    0.clamp(first_ms.min(second_ms), first_ms.max(second_ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ORIGIN: Timestamp = Timestamp(1_800_000_000_000);
    const MINUTE_MS: i64 = 60_000;
    const DAY_MS: i64 = 86_400_000;

    fn create_now(monotonic_ms: i64, wall_ms: i64) -> Now {
        Now { instant: Instant(monotonic_ms as u64 * 1000), wall_clock: ORIGIN.add_offset_ms(wall_ms) }
    }

    fn start_clock(wall_ms: i64, store_ms: i64, checkpoint_time: Timestamp) -> LogClock {
        let sample = StoreClockSample {
            sent_at: Instant(0),
            answered_at: Instant(0),
            store_time: ORIGIN.add_offset_ms(store_ms),
        };
        LogClock::new(create_now(0, wall_ms), sample, checkpoint_time)
    }

    /// Starts at `true_ms` with a right wall clock. The probe's object was written at the start of its `probe_ms`.
    fn start_after_probe(true_ms: i64, probe_ms: i64, store_offset_ms: i64, checkpoint_time: Timestamp) -> LogClock {
        let now = create_now(probe_ms, true_ms);
        let modified_at = ORIGIN.add_offset_ms((true_ms - probe_ms + store_offset_ms).div_euclid(1000) * 1000);
        LogClock::new(
            now,
            StoreClockSample { sent_at: Instant(0), answered_at: now.instant, store_time: modified_at },
            checkpoint_time,
        )
    }

    /// Pairs of a start's offset within its second and the duration of its probe.
    fn list_starts() -> impl Iterator<Item = (i64, i64)> {
        let max_probe_ms = MAX_CLOCK_SAMPLE_DURATION.as_millis() as i64;
        [0, 499, 999].into_iter().flat_map(move |phase_ms| [0, 80, 1200, 2500, max_probe_ms].map(|ms| (phase_ms, ms)))
    }

    /// A late PUT has replaced the lease of 3.5 s by an older one, and the slow GET of the former is answered last.
    #[test]
    fn overlapping_reads_of_the_lease_do_not_move_log_time() {
        for slow_sent_ms in [4400, 5190] {
            let mut clock = start_clock(0, 0, Timestamp(0));
            let [older, newer] = [2100, 3500].map(|time_ms| clock.get_reading(create_now(time_ms, 0).instant));
            let [fast_sent, slow_sent, fast_answer, slow_answer] =
                [5180, slow_sent_ms, 5200, 5220].map(|time_ms| create_now(time_ms, 0).instant);
            clock.limit_to_lease(fast_answer, fast_sent, older, ORIGIN.add_offset_ms(5000));
            clock.limit_to_lease(slow_answer, slow_sent, newer, ORIGIN.add_offset_ms(3000));
            assert_eq!(clock.get_time(slow_answer), ORIGIN.add_offset_ms(5220), "slow_sent_ms is {slow_sent_ms}");
        }
    }

    /// The period that a new leader records after a lease with a reading of `ORIGIN` that was stored at `stored_ms`.
    fn find_inherited_lag(version: u16, is_idle: bool, stored_ms: i64, head_ms: i64) -> Option<(Timestamp, Timestamp)> {
        use slotdb_format::codec::{ObjectKind, encode_object_of_version};
        use slotdb_format::stored::lease::Lease;

        let lease = Lease { node_id: NodeId(1), is_idle, ..Lease::new_without_holder(Default::default()) };
        let reading = Some(start_clock(0, 0, Timestamp(0)).reading);
        let bytes = match version {
            1 => encode_object_of_version(ObjectKind::Lease, 1, &lease),
            2 => encode_object_of_version(ObjectKind::Lease, 2, &(&lease, reading)),
            _ => lease.encode(reading),
        };
        let object = StoredObject { bytes, version: Default::default(), modified_at: ORIGIN.add_offset_ms(stored_ms) };
        let (mut clock, now) = (start_clock(DAY_MS, DAY_MS, ORIGIN), create_now(0, DAY_MS));
        clock.record_lease_response(now, now.instant, &StoreResponse::Found(object), None);
        clock.check_inherited_head(now.instant, ORIGIN.add_offset_ms(head_ms));
        clock.lag
    }

    #[test]
    fn renewal_that_repeats_the_last_sample_leaves_no_unrecorded_period() {
        for (version, is_idle) in [(1, false), (2, false), (3, false), (3, true)] {
            for (stored_ms, head_ms) in [(25_000, 26_000), (59_000, 20_000), (66_000, 70_000)] {
                let lag = find_inherited_lag(version, is_idle, stored_ms, head_ms);
                assert_eq!(lag, None, "version is {version}, is_idle is {is_idle}, stored_ms is {stored_ms}");
            }
        }
        for (version, stored_ms, head_ms) in [(3, 3000, 17_000), (2, 25_000, 42_000), (3, 90_000, 90_000)] {
            let expected_lag = Some((ORIGIN, ORIGIN.add_offset_ms(head_ms + head_ms / 8)));
            assert_eq!(find_inherited_lag(version, false, stored_ms, head_ms), expected_lag);
        }
    }

    #[test]
    fn first_lease_corrects_a_node_that_found_none_and_has_not_led() {
        let (now, reading) = (create_now(0, 0), start_clock(0, 0, Timestamp(0)).reading);
        for (has_led, expected_ms) in [(false, 0), (true, DAY_MS)] {
            let mut clock = start_clock(0, DAY_MS, Timestamp(0));
            clock.record_lease_response(now, now.instant, &StoreResponse::NotFound, None);
            assert!(!clock.is_provisional());
            if has_led {
                clock.start_leading();
            }
            clock.record_lease(now, Some(reading), None);
            assert_eq!(clock.get_time(now.instant), ORIGIN.add_offset_ms(expected_ms));
        }
    }

    #[test]
    fn width_of_a_sample_confirms_no_step_of_the_wall_clock() {
        for (phase_ms, probe_ms) in list_starts() {
            let mut clock = start_after_probe(MINUTE_MS + phase_ms, probe_ms, 0, ORIGIN);
            let now = create_now(probe_ms + 1000 - phase_ms, DAY_MS);
            clock.record_sample(now, now.instant, ORIGIN.add_offset_ms(MINUTE_MS + 1000), true);
            assert_eq!(clock.get_time(now.instant), ORIGIN.add_offset_ms(MINUTE_MS + 1000));
        }
    }

    #[test]
    fn right_clocks_give_the_true_time_after_any_probe() {
        for (phase_ms, probe_ms) in list_starts() {
            for checkpoint_time in [Timestamp(0), ORIGIN] {
                let now = create_now(probe_ms, MINUTE_MS + phase_ms);
                let clock = start_after_probe(MINUTE_MS + phase_ms, probe_ms, 0, checkpoint_time);
                assert_eq!(clock.get_time(now.instant), now.wall_clock, "{phase_ms} {probe_ms} {checkpoint_time:?}");
            }
        }
    }

    #[test]
    fn a_restart_counts_the_exact_downtime_after_any_probes_and_with_any_store_offset() {
        for store_offset_ms in [0, 1500, -1500, DAY_MS, -DAY_MS] {
            for (first_ms, first_probe_ms) in list_starts() {
                let previous = start_after_probe(first_ms, first_probe_ms, store_offset_ms, Timestamp(0)).reading;
                let previous = ClockReading { log_time: previous.wall_clock, ..previous };
                for (phase_ms, probe_ms) in list_starts() {
                    let now = create_now(probe_ms, MINUTE_MS + phase_ms);
                    let mut clock = start_after_probe(MINUTE_MS + phase_ms, probe_ms, store_offset_ms, Timestamp(0));
                    clock.record_lease(now, Some(previous), None);
                    let starts = [(first_ms, first_probe_ms), (phase_ms, probe_ms)];
                    assert_eq!(clock.get_time(now.instant), now.wall_clock, "{store_offset_ms} {starts:?}");
                }
            }
        }
    }

    /// Returns the log time after the sample. All times count from `ORIGIN`.
    fn sample_clocks(clock: &mut LogClock, [monotonic_ms, wall_ms, store_ms]: [i64; 3]) -> i64 {
        let now = create_now(monotonic_ms, wall_ms);
        clock.record_sample(now, now.instant, ORIGIN.add_offset_ms(store_ms), true);
        clock.get_time(now.instant).get_offset_ms(ORIGIN)
    }

    /// Earlier releases started log time at the store's clock, rounded down to a second.
    #[test]
    fn a_log_time_that_is_behind_right_clocks_gains_one_percent_and_never_steps() {
        let previous = ClockReading { log_time: ORIGIN.add_offset_ms(-990), wall_clock: ORIGIN, store_time: ORIGIN };
        let mut clock = start_clock(MINUTE_MS, MINUTE_MS, ORIGIN);
        clock.record_lease(create_now(0, MINUTE_MS), Some(previous), None);
        assert_eq!(clock.get_time(Instant(0)), ORIGIN.add_offset_ms(MINUTE_MS - 990));
        assert_eq!(sample_clocks(&mut clock, [MINUTE_MS, 2 * MINUTE_MS, 2 * MINUTE_MS]), 2 * MINUTE_MS - 390);
        assert_eq!(sample_clocks(&mut clock, [2 * MINUTE_MS, 3 * MINUTE_MS, 3 * MINUTE_MS]), 3 * MINUTE_MS);
    }

    #[test]
    fn only_a_lag_that_both_other_clocks_confirm_is_recorded() {
        for (readings, expected_lag) in [
            ([MINUTE_MS, DAY_MS, MINUTE_MS], None),
            ([MINUTE_MS, MINUTE_MS, DAY_MS], None),
            ([MINUTE_MS, DAY_MS, DAY_MS], Some(ORIGIN.add_offset_ms(1000)..=ORIGIN.add_offset_ms(DAY_MS))),
        ] {
            let mut clock = start_clock(0, 0, Timestamp(0));
            sample_clocks(&mut clock, [1000; 3]);
            sample_clocks(&mut clock, readings);
            assert_eq!(clock.take_lag(), expected_lag);
        }
    }

    #[test]
    fn a_step_of_any_one_clock_does_not_move_log_time() {
        for (clock_index, step_ms) in (0..3).flat_map(|index| [(index, DAY_MS), (index, -MINUTE_MS / 2)]) {
            let mut readings = [MINUTE_MS; 3];
            readings[clock_index] += step_ms;
            let time_ms = sample_clocks(&mut start_clock(0, 0, Timestamp(0)), readings);
            assert_eq!(time_ms, MINUTE_MS, "{readings:?}");
        }
    }

    #[test]
    fn small_steps_of_the_wall_clock_do_not_accumulate() {
        let mut clock = start_clock(0, 0, Timestamp(0));
        for step_count in 1..100 {
            let true_ms = step_count * 2370;
            let time_ms = sample_clocks(&mut clock, [true_ms, true_ms + step_count * 1100, true_ms / 1000 * 1000]);
            assert!((time_ms - true_ms).abs() <= 1000, "log time is {time_ms} at {true_ms}");
        }
    }

    #[test]
    fn fast_single_node_gives_up_what_it_has_gained_within_wide_samples() {
        let mut clock = start_clock(0, 0, Timestamp(0));
        for sample_index in 1..100 {
            let (true_ms, put_ms) = (sample_index * 4000, if sample_index % 14 == 0 { 0 } else { 2700 });
            let now = create_now(true_ms * 108 / 100, true_ms * 108 / 100);
            let sent_at = now.instant - Duration::from_millis(put_ms as u64);
            clock.record_sample(now, sent_at, ORIGIN.add_offset_ms(true_ms / 1000 * 1000), false);
            let lead_ms = clock.get_time(now.instant).get_offset_ms(ORIGIN) - true_ms;
            assert!(lead_ms <= 1000 + put_ms, "lead_ms is {lead_ms} at {true_ms}");
        }
    }

    /// The machine is 8% fast, and starts every 40 s for a term of 1 s. Its probe lands at the end of 2.9 s.
    #[test]
    fn drift_does_not_add_up_over_restarts_with_slow_probes() {
        use slotdb_format::stored::lease::{Lease, set_store_limit_flag};

        let get_now = |true_ms: i64| create_now(true_ms * 108 / 100, true_ms * 108 / 100);
        let (mut response, mut clock) = (StoreResponse::NotFound, start_clock(0, 0, Timestamp(0)));
        for true_ms in (0..20).map(|term_index| term_index * 40_000) {
            let (now, modified_at) = (get_now(true_ms), ORIGIN.add_offset_ms(true_ms));
            if true_ms > 0 {
                let sent_at = get_now(true_ms - 2700).instant;
                clock = LogClock::new(
                    now,
                    StoreClockSample { sent_at, answered_at: now.instant, store_time: modified_at },
                    ORIGIN,
                );
            }
            clock.record_lease_response(now, now.instant, &response, None);
            clock.start_leading();
            if clock.needs_sample(now, false) {
                clock.record_sample(now, now.instant, modified_at, false);
            }
            let (now, modified_at) = (get_now(true_ms + 1000).instant, modified_at.add_offset_ms(1000));
            let lead_ms = clock.get_time(now).get_offset_ms(modified_at);
            assert!(lead_ms <= MAX_CLOCK_SKEW_MS, "lead_ms is {lead_ms} at {true_ms}");
            let renewed_at = set_store_limit_flag(now, true, false);
            let lease = Lease { renewed_at, ..Lease::new_without_holder(Default::default()) };
            let bytes = lease.encode(Some(clock.get_reading(now)));
            response = StoreResponse::Found(StoredObject { bytes, version: Default::default(), modified_at });
        }
    }

    #[test]
    fn inherited_drift_needs_the_store_and_another_machine() {
        for (wall_ms, store_ms, other_wall_ms, expected_ms) in [
            (1900, 0, 0, 0),
            (0, 1900, 0, 0),
            (0, -1900, 0, 0),
            (0, 0, 900, 0),
            (0, -1900, -1500, -1500),
            (0, -1900, -DAY_MS, -900),
            (0, -DAY_MS, -DAY_MS, 0),
        ] {
            let mut clock = start_clock(0, 0, Timestamp(0));
            sample_clocks(&mut clock, [MINUTE_MS, MINUTE_MS + wall_ms, MINUTE_MS + store_ms]);
            let other = create_now(MINUTE_MS, MINUTE_MS + other_wall_ms);
            let offset_ms = clock.get_confirmed_offset_ms(other.instant, other.wall_clock..=other.wall_clock);
            assert_eq!(offset_ms, expected_ms, "{wall_ms} {store_ms} {other_wall_ms}");
        }
    }

    #[test]
    fn lag_that_a_follower_shows_starts_at_the_last_time_from_a_leader() {
        let (leader, mut clock) = (start_clock(0, 0, Timestamp(0)), start_clock(0, 0, Timestamp(0)));
        let now = create_now(MINUTE_MS, MINUTE_MS);
        let PeerMessage::LogTime { time, store_time, .. } = leader.answer_request(now.instant, now.instant) else {
            unreachable!()
        };
        clock.record_leader_time(now, now.instant, time, store_time);
        clock.start_leading();
        sample_clocks(&mut clock, [2 * MINUTE_MS, 2 * MINUTE_MS, 2 * MINUTE_MS + 1500]);
        clock.correct_inherited_drift(2100);
        assert_eq!(*clock.take_lag().unwrap().start(), time);
    }

    #[test]
    fn a_restart_counts_no_negative_downtime() {
        let mut clock = start_clock(-1500, 1000, ORIGIN);
        clock.record_lease(create_now(0, -1500), Some(start_clock(0, 0, Timestamp(0)).reading), None);
        assert_eq!(clock.get_time(Instant(0)), ORIGIN);
    }

    #[test]
    fn correcting_a_store_clock_that_was_wrong_from_the_start_changes_the_rate_by_one_percent() {
        for offset_ms in [DAY_MS, -DAY_MS] {
            let mut clock = start_clock(0, offset_ms, Timestamp(0));
            let start_ms = clock.get_time(Instant(0)).get_offset_ms(ORIGIN);
            assert_eq!(sample_clocks(&mut clock, [MINUTE_MS; 3]) - start_ms, MINUTE_MS - 600 * offset_ms.signum());
        }
    }

    #[test]
    fn a_restart_counts_the_downtime_with_one_wrong_clock() {
        let previous = start_clock(0, 0, Timestamp(0)).reading;
        for (wall_ms, store_ms) in [(0, 0), (DAY_MS, 0), (-DAY_MS, 0), (0, DAY_MS), (0, -DAY_MS)] {
            let mut clock = start_clock(MINUTE_MS + wall_ms, MINUTE_MS + store_ms, ORIGIN);
            assert_eq!(clock.get_time(Instant(0)), ORIGIN.add_offset_ms(MINUTE_MS), "{wall_ms} {store_ms}");
            clock.record_lease(create_now(0, MINUTE_MS + wall_ms), Some(previous), None);
            assert_eq!(clock.get_time(Instant(0)), ORIGIN.add_offset_ms(MINUTE_MS), "{wall_ms} {store_ms}");
        }
    }

    #[test]
    fn a_log_time_that_is_ahead_keeps_advancing_also_across_a_restart() {
        let mut clock = start_clock(0, 0, ORIGIN.add_offset_ms(DAY_MS));
        assert_eq!(clock.get_time(Instant(5_000_000)), ORIGIN.add_offset_ms(DAY_MS + 5000));
        let time_ms = sample_clocks(&mut clock, [MINUTE_MS; 3]);
        let mut restarted = start_clock(3 * MINUTE_MS, 3 * MINUTE_MS, ORIGIN.add_offset_ms(DAY_MS));
        restarted.record_lease(create_now(0, 3 * MINUTE_MS), Some(clock.reading), None);
        assert_eq!(restarted.get_time(Instant(0)), ORIGIN.add_offset_ms(time_ms + 2 * MINUTE_MS));
    }

    /// The first node misses a backward step of the store's clock in its restart. The second has a sample from before it.
    #[test]
    fn a_copied_log_time_that_lacks_a_step_of_the_store_clock_does_not_miss_it_again() {
        const STEP_MS: i64 = 6000;
        let restart = |true_ms, previous| {
            let mut clock = start_clock(true_ms, true_ms - STEP_MS, ORIGIN);
            clock.record_lease(create_now(0, true_ms), Some(previous), None);
            clock
        };
        let leader = restart(MINUTE_MS, start_clock(0, 0, Timestamp(0)).reading);
        assert_eq!(leader.get_time(Instant(0)), ORIGIN.add_offset_ms(MINUTE_MS - STEP_MS));
        let (now, mut followers) = (create_now(MINUTE_MS, MINUTE_MS), [start_clock(0, 0, Timestamp(0)); 2]);
        let PeerMessage::LogTime { time, store_time, .. } = leader.answer_request(Instant(0), now.instant) else {
            unreachable!()
        };
        followers[0].record_leader_time(now, now.instant, time, store_time);
        followers[1].record_lease(now, Some(leader.reading), None);
        let times = followers.map(|follower| restart(2 * MINUTE_MS, follower.reading).get_time(Instant(0)));
        assert_eq!(times, [ORIGIN.add_offset_ms(2 * MINUTE_MS - STEP_MS); 2]);
    }

    #[test]
    fn drift_of_a_slow_follower_does_not_count_as_downtime() {
        const DRIFT_MS: i64 = 5000;
        let (leader, mut follower) = (start_clock(0, 0, Timestamp(0)), start_clock(0, 0, Timestamp(0)));
        let now = create_now(MINUTE_MS - DRIFT_MS, MINUTE_MS - DRIFT_MS);
        let answer = leader.answer_request(create_now(MINUTE_MS, MINUTE_MS).instant, now.instant);
        let PeerMessage::LogTime { time, store_time, .. } = answer else { unreachable!() };
        follower.record_leader_time(now, now.instant, time, store_time);
        let mut restarted = start_clock(2 * MINUTE_MS, 2 * MINUTE_MS, ORIGIN);
        restarted.record_lease(create_now(0, 2 * MINUTE_MS), Some(follower.reading), None);
        assert_eq!(restarted.get_time(Instant(0)), ORIGIN.add_offset_ms(2 * MINUTE_MS));
    }

    /// The machine and the store disagree about a downtime of 60 s or 56 s, or of 60 s or 1 s.
    #[test]
    fn monotonic_clock_of_the_same_boot_exposes_a_step_but_not_a_wrong_rate() {
        let previous = start_clock(0, 0, Timestamp(0)).reading;
        for (wall_ms, store_ms, renewed_at, expected_ms) in [
            (MINUTE_MS, 1000, Instant(0), MINUTE_MS),
            (1000, MINUTE_MS, Instant(0), MINUTE_MS),
            (MINUTE_MS, 56_000, Instant(0), 56_000),
            // Another boot gives the same readings as a wall clock that has stepped forward by 59 s.
            (MINUTE_MS, 1000, Instant(30_000_000), 1000),
        ] {
            let now = create_now(MINUTE_MS, wall_ms);
            let modified_at = ORIGIN.add_offset_ms(store_ms);
            let sample = StoreClockSample { sent_at: now.instant, answered_at: now.instant, store_time: modified_at };
            let mut clock = LogClock::new(now, sample, ORIGIN);
            clock.record_lease(now, Some(previous), Some(renewed_at));
            assert_eq!(clock.get_time(now.instant), ORIGIN.add_offset_ms(expected_ms), "{wall_ms} {store_ms}");
        }
    }

    #[test]
    fn first_batch_corrects_a_node_without_a_checkpoint_or_a_lease() {
        for (wall_ms, store_ms) in [(0, DAY_MS), (0, -DAY_MS), (DAY_MS, 0), (-DAY_MS, 0)] {
            let now = create_now(0, MINUTE_MS + wall_ms);
            let mut clock = start_clock(MINUTE_MS + wall_ms, MINUTE_MS + store_ms, Timestamp(0));
            clock.record_lease_response(now, now.instant, &StoreResponse::NotFound, None);
            clock.record_head(now, ORIGIN);
            assert_eq!(clock.get_time(now.instant), ORIGIN.add_offset_ms(MINUTE_MS), "{wall_ms} {store_ms}");
        }
    }

    #[test]
    fn a_sample_taken_across_a_pause_is_discarded() {
        let (mut clock, now) = (start_clock(0, 0, Timestamp(0)), create_now(MINUTE_MS, MINUTE_MS));
        clock.record_sample(now, Instant(1_000_000), ORIGIN.add_offset_ms(1000), true);
        assert!(clock.needs_sample(now, true));
        assert_eq!(clock.get_time(now.instant), now.wall_clock);
    }
}
