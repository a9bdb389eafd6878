//! Stores the period in which the last leader may have lagged, before this node replaces that leader's lease.
//!
//! Only that lease shows the period, and this node may stop at any time after it has replaced it.
//! The check sends no request unless the log runs well past the last reading of the clocks.
//! A read as of a time in the possible period starts the same check, which then stores nothing.

use std::time::Duration;

use slotdb_format::ids::SlotNumber;
use slotdb_format::log::Slot;
use slotdb_format::store::{ObjectName, StoreRequest, StoreResponse};
use slotdb_format::stored::lease::{RecordedPeriod, is_slot_late};
use slotdb_format::time::{Instant, Timestamp};
use slotdb_log::{Backoff, LogReader, ReaderEvent};

use crate::clock::LogClock;
use crate::clock::lag_record::LagRecord;
use crate::node::effects::Effects;
use crate::node::operation::Operation;
use crate::reads::Reads;
use crate::replica::Replica;

/// How long a result covers the batches of a leader that still writes. It also limits how long the whole check
/// delays a takeover, which may succeed without the requests of the check. The leader then stores the period later.
const CHECK_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct PeriodCheck {
    /// Of every batch that was seen. An uncommitted one counts, since the takeover may commit it.
    max_batch_time: Timestamp,
    last_data_slot: Option<SlotNumber>,
    has_zonal_claim: bool,
    is_zonal_log_read: bool,
    /// When the latest answered GET of the lease was sent.
    lease_read_at: Instant,
    /// Since when this node has been due to replace the lease.
    due_since: Option<Instant>,
    attempt: Option<Attempt>,
}

struct Attempt {
    started_at: Instant,
    head_time: Timestamp,
    last_slot: Option<SlotNumber>,
    is_for_read: bool,
    step: Step,
}

enum Step {
    ReadClockReading(Backoff),
    ReadSlot(SlotNumber, Backoff),
    ReadLease { is_slot_late: bool },
    StorePeriod,
    Finished { finished_at: Instant, has_period: bool },
}

impl PeriodCheck {
    pub fn handle_reader_event(&mut self, event: &ReaderEvent, reader: &LogReader) {
        let last_batch = match event {
            ReaderEvent::SlotFound(slot) => {
                self.has_zonal_claim |= matches!(**slot, Slot::Claim { zonal: Some(_), .. });
                if let Slot::Data { header, .. } = **slot {
                    self.last_data_slot = self.last_data_slot.max(Some(header.slot_number));
                }
                slot.get_batches().last()
            }
            ReaderEvent::Current { .. } | ReaderEvent::AwaitingCopy => {
                // An earlier attempt covers only the regional slots.
                self.attempt.take_if(|_| !self.is_zonal_log_read);
                self.is_zonal_log_read = true;
                reader.iter_uncopied().last()
            }
            ReaderEvent::ReachedEnd { .. } | ReaderEvent::BelowFloor => None,
        };
        self.max_batch_time = self.max_batch_time.max(last_batch.map_or(Timestamp(0), |batch| batch.header.head.time));
    }

    pub fn handle_lease_response(&mut self, sent_at: Instant, response: &StoreResponse) {
        if *response != StoreResponse::Failed {
            self.lease_read_at = self.lease_read_at.max(sent_at);
        }
    }

    pub fn handle_reading_response(&mut self, now: Instant, sent_at: Instant, response: &StoreResponse) {
        if let Some(Attempt { step, started_at, last_slot, .. }) = &mut self.attempt
            && let Step::ReadClockReading(retry) = step
            && sent_at >= *started_at
        {
            match (response, *last_slot) {
                (StoreResponse::Failed, _) => retry.record_failure(now),
                (_, Some(slot_number)) => *step = Step::ReadSlot(slot_number, Backoff::default()),
                (_, None) => *step = Step::ReadLease { is_slot_late: false },
            }
        }
    }

    pub fn handle_slot_response(&mut self, now: Instant, slot_number: SlotNumber, response: &StoreResponse) {
        if let Some(Attempt { step, .. }) = &mut self.attempt
            && let Step::ReadSlot(expected_slot, retry) = step
            && *expected_slot == slot_number
        {
            match response {
                StoreResponse::Found(object) => {
                    *step = Step::ReadLease { is_slot_late: is_slot_late(slot_number, object) == Some(true) }
                }
                StoreResponse::NotFound => *step = Step::ReadLease { is_slot_late: false },
                _ => retry.record_failure(now),
            }
        }
    }

    /// Returns whether this node may replace the lease. `is_due` says that it otherwise would.
    pub fn run_due_work(
        &mut self,
        (now, clock): (Instant, &mut LogClock),
        is_due: bool,
        replica: &Replica,
        reads: &mut Reads,
        effects: &mut Effects,
    ) -> bool {
        self.due_since = is_due.then(|| self.due_since.unwrap_or(now));
        self.run_check((now, clock), replica, reads, effects)
            || self.due_since.is_some_and(|due_since| effects.poll_deadline(now, due_since + CHECK_TIMEOUT))
    }

    /// Returns whether `time-lags` lacks no period.
    fn run_check(
        &mut self,
        (now, clock): (Instant, &mut LogClock),
        replica: &Replica,
        reads: &mut Reads,
        effects: &mut Effects,
    ) -> bool {
        let (is_due, has_waiting_read) = (self.due_since.is_some(), std::mem::take(&mut reads.needs_period_check));
        let Some(recorded) = clock.get_recorded_period() else { return true };
        let cursor = replica.get_cursor();
        let is_zonal = self.has_zonal_claim || cursor.epoch.is_some_and(|epoch| epoch.zonal.is_some());
        let needs_zonal_scan =
            is_zonal && !self.is_zonal_log_read && recorded.find_possible_period(clock.get_time(now)).is_some();
        let head_time = self.max_batch_time.max(cursor.head.time);
        if recorded.find_possible_period(head_time).is_none() {
            self.attempt = None;
            return !needs_zonal_scan;
        }
        self.attempt.take_if(|attempt| match attempt.step {
            _ if attempt.is_for_read && is_due => true,
            Step::Finished { finished_at, has_period } if attempt.is_for_read => {
                !has_period || now >= finished_at + CHECK_TIMEOUT
            }
            Step::Finished { finished_at, .. } => attempt.head_time < head_time && now >= finished_at + CHECK_TIMEOUT,
            _ => false,
        });
        if (is_due || has_waiting_read) && self.attempt.is_none() {
            let last_slot = self.last_data_slot.or(cursor.resume_slot.0.checked_sub(1).map(SlotNumber));
            let step = Step::ReadClockReading(Backoff::default());
            self.attempt = Some(Attempt { started_at: now, head_time, last_slot, is_for_read: !is_due, step });
        }
        let Some(attempt) = &mut self.attempt else { return false };
        attempt.run_due_work((now, clock), (recorded, self.lease_read_at), &mut reads.lag_record, effects);
        !needs_zonal_scan && !attempt.is_for_read && matches!(attempt.step, Step::Finished { .. })
    }
}

impl Attempt {
    fn run_due_work(
        &mut self,
        (now, clock): (Instant, &mut LogClock),
        (recorded, lease_read_at): (RecordedPeriod, Instant),
        lag_record: &mut LagRecord,
        effects: &mut Effects,
    ) {
        match &mut self.step {
            Step::ReadClockReading(retry) => {
                if effects.poll_deadline(now, retry.due_at) {
                    retry.start_hedged_attempt(now, effects.store_latency.get.get_hedge_delay());
                    let request = StoreRequest::Get(ObjectName::ClockReading);
                    effects.start_store_request(Operation::ReadClockReading { sent_at: now }, request);
                }
            }
            Step::ReadSlot(slot_number, retry) => {
                if effects.poll_deadline(now, retry.due_at) {
                    retry.start_hedged_attempt(now, effects.store_latency.get.get_hedge_delay());
                    let request = StoreRequest::Get(ObjectName::Slot(*slot_number));
                    effects.start_store_request(Operation::ReadLastSlot(*slot_number), request);
                }
            }
            Step::ReadLease { is_slot_late } => match recorded.find_unrecorded_period(self.head_time, *is_slot_late) {
                None => {
                    clock.record_checked_head(self.head_time);
                    self.step = Step::Finished { finished_at: now, has_period: false };
                }
                // A lease that was read before `head_time` was known may precede the leader of that batch.
                Some(_) if lease_read_at < self.started_at => {}
                Some(_) if self.is_for_read => self.step = Step::Finished { finished_at: now, has_period: true },
                Some(period) => {
                    lag_record.add_lag(clock.limit_to_present(now, period));
                    self.step = Step::StorePeriod;
                }
            },
            Step::StorePeriod if !lag_record.has_unsaved_lags() => {
                self.step = Step::Finished { finished_at: now, has_period: true }
            }
            Step::StorePeriod | Step::Finished { .. } => {}
        }
    }
}
