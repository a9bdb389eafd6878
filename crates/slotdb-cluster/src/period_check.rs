//! Stores the period in which the last leader may have lagged, before this node replaces that leader's lease.
//!
//! Only that lease shows the period, and this node may stop at any time after it has replaced it.
//! The check sends no request unless the log runs well past the last reading of the clocks.

use std::time::Duration;

use slotdb_format::ids::SlotNumber;
use slotdb_format::log::Slot;
use slotdb_format::store::{ObjectName, StoreRequest, StoreResponse};
use slotdb_format::stored::lease::{RecordedPeriod, is_slot_late};
use slotdb_format::time::{Instant, Timestamp};
use slotdb_log::{Backoff, LogReader, ReaderEvent};

use crate::clock::LogClock;
use crate::effects::Effects;
use crate::lag_record::LagRecord;
use crate::operation::Operation;
use crate::replica::Replica;

/// How long a result covers the batches of a leader that still writes. It also limits the wait for a zonal scan,
/// since a takeover may succeed without the GETs that the scan needs.
const CHECK_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct PeriodCheck {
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
    step: Step,
}

enum Step {
    ReadSlot(SlotNumber, Backoff),
    ReadLease { is_slot_late: bool },
    StorePeriod,
    Finished { finished_at: Instant },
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
        (now, clock): (Instant, &LogClock),
        is_due: bool,
        replica: &Replica,
        lag_record: &mut LagRecord,
        effects: &mut Effects,
    ) -> bool {
        self.due_since = is_due.then(|| self.due_since.unwrap_or(now));
        let Some(recorded) = clock.get_recorded_period() else { return true };
        let cursor = replica.get_cursor();
        let is_zonal = self.has_zonal_claim || cursor.epoch.is_some_and(|epoch| epoch.zonal.is_some());
        if is_zonal
            && !self.is_zonal_log_read
            && recorded.find_possible_period(clock.get_time(now)).is_some()
            && self.due_since.is_none_or(|due_since| now < due_since + CHECK_TIMEOUT)
        {
            return false;
        }
        let head_time = self.max_batch_time.max(cursor.head.time);
        if recorded.find_possible_period(head_time).is_none() {
            self.attempt = None;
            return true;
        }
        self.attempt.take_if(|attempt| {
            attempt.head_time < head_time
                && matches!(attempt.step, Step::Finished { finished_at } if now >= finished_at + CHECK_TIMEOUT)
        });
        if is_due && self.attempt.is_none() {
            let step = match self.last_data_slot.or(cursor.resume_slot.0.checked_sub(1).map(SlotNumber)) {
                Some(slot_number) => Step::ReadSlot(slot_number, Backoff::default()),
                None => Step::ReadLease { is_slot_late: false },
            };
            self.attempt = Some(Attempt { started_at: now, head_time, step });
        }
        let Some(attempt) = &mut self.attempt else { return false };
        attempt.run_due_work(now, (recorded, self.lease_read_at), lag_record, effects);
        matches!(attempt.step, Step::Finished { .. })
    }
}

impl Attempt {
    fn run_due_work(
        &mut self,
        now: Instant,
        (recorded, lease_read_at): (RecordedPeriod, Instant),
        lag_record: &mut LagRecord,
        effects: &mut Effects,
    ) {
        match &mut self.step {
            Step::ReadSlot(slot_number, retry) => {
                if effects.poll_deadline(now, retry.due_at) {
                    retry.start_hedged_attempt(now, effects.store_latency.get.get_hedge_delay());
                    let request = StoreRequest::Get(ObjectName::Slot(*slot_number));
                    effects.start_store_request(Operation::ReadLastSlot(*slot_number), request);
                }
            }
            Step::ReadLease { is_slot_late } => match recorded.find_unrecorded_period(self.head_time, *is_slot_late) {
                None => self.step = Step::Finished { finished_at: now },
                // A lease that was read before `head_time` was known may precede the leader of that batch.
                Some(period) if lease_read_at >= self.started_at => {
                    lag_record.add_lag(period);
                    self.step = Step::StorePeriod;
                }
                Some(_) => {}
            },
            Step::StorePeriod if !lag_record.has_unsaved_lags() => self.step = Step::Finished { finished_at: now },
            Step::StorePeriod | Step::Finished { .. } => {}
        }
    }
}
