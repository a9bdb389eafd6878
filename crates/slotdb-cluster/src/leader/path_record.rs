//! Keeps the object `direct-path` open while this leader may have confirmed an insert that is not committed.
//!
//! A successor that finds it closed after its claim holds no write of an ordinary table, even if it cannot list the inbox.
//!
//! Invariants:
//! - A leader confirms an insert only with a proof that it led after its own PUT had opened the record.
//! - Every PUT is conditional and has new contents, so no late one follows a PUT that has succeeded.
//! - A leader closes only a version that it read while it provably led, so it never closes a successor's.

use std::time::Duration;

use slotdb_format::ids::SlotNumber;
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::stored::direct_path::DirectPathRecord;
use slotdb_format::time::Instant;
use slotdb_log::Backoff;

use crate::effects::Effects;
use crate::operation::{FoldTag, LeaderTag, Operation};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum RecordState {
    #[default]
    Unread,
    /// An earlier leader has opened it, or this one's last PUT has not succeeded.
    Unknown,
    Closed,
    /// This leader's PUT had landed at this time.
    Open(Instant),
}

#[derive(Default)]
pub(super) struct PathRecord {
    state: RecordState,
    /// The condition of the next PUT, and when it was read.
    condition: Option<(PutCondition, Instant)>,
    /// That of the latest request. A response to any other is ignored.
    request_number: u64,
    /// The latest request is a PUT with this `is_open`.
    written_is_open: Option<bool>,
    is_request_in_flight: bool,
    retry: Backoff,
}

impl PathRecord {
    /// The record for the next claim of the same leader.
    pub fn restart(&self) -> Self {
        Self { request_number: self.request_number + 1, ..Self::default() }
    }

    pub fn get_opened_at(&self) -> Option<Instant> {
        if let RecordState::Open(opened_at) = self.state { Some(opened_at) } else { None }
    }

    /// Call it while the epoch of `claim_slot` is active. No successor was active at `current_at`. `should_be_open` is
    /// `Some(false)` only if every insert that any leader may have confirmed is committed.
    pub fn run_due_work(
        &mut self,
        now: Instant,
        (claim_slot, current_at): (SlotNumber, Option<Instant>),
        should_be_open: Option<bool>,
        effects: &mut Effects,
    ) {
        let is_due = match (&self.condition, should_be_open) {
            (None, _) => true,
            (Some(_), Some(true)) => self.get_opened_at().is_none(),
            (Some((_, read_at)), Some(false)) => self.state != RecordState::Closed && Some(*read_at) < current_at,
            (Some(_), None) => false,
        };
        if !is_due || self.is_request_in_flight || !effects.poll_deadline(now, self.retry.due_at) {
            return;
        }
        (self.request_number, self.is_request_in_flight) = (self.request_number + 1, true);
        self.retry.start_hedged_attempt(now, Duration::ZERO);
        self.written_is_open = should_be_open.filter(|_| self.condition.is_some());
        let request = match self.condition.take().zip(should_be_open) {
            Some(((condition, _), is_open)) => {
                self.state = RecordState::Unknown;
                let chunks = vec![DirectPathRecord { is_open, claim_slot, write_number: self.request_number }.encode()];
                StoreRequest::Put { name: ObjectName::DirectPath, chunks, condition }
            }
            None => StoreRequest::Get(ObjectName::DirectPath),
        };
        let tag = FoldTag::PathRecord { request_number: self.request_number };
        effects.start_store_request(Operation::Lead(LeaderTag::Fold(tag)), request);
    }

    /// Returns whether `response` shows that every insert which an earlier leader has confirmed is committed.
    pub fn handle_response(&mut self, now: Instant, request_number: u64, response: StoreResponse) -> bool {
        if request_number != self.request_number {
            return false;
        }
        self.is_request_in_flight = false;
        let (condition, is_closed) = match (self.written_is_open, response) {
            (Some(is_open), StoreResponse::Done) => {
                self.state = if is_open { RecordState::Open(now) } else { RecordState::Closed };
                self.retry = Backoff::default();
                return false;
            }
            (None, StoreResponse::NotFound) => (PutCondition::CreateOnly, true),
            (None, StoreResponse::Found(object)) => {
                let is_closed = DirectPathRecord::decode(&object.bytes).is_ok_and(|record| !record.is_open);
                (PutCondition::IfMatch(object.version), is_closed)
            }
            _ => {
                self.retry.record_failure(now);
                return false;
            }
        };
        self.condition = Some((condition, now));
        let is_first_read = self.state == RecordState::Unread;
        if is_first_read {
            self.state = if is_closed { RecordState::Closed } else { RecordState::Unknown };
        }
        is_first_read && is_closed
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::store::{ObjectVersion, StoredObject};
    use slotdb_format::time::Timestamp;

    use super::*;
    use crate::Output;

    const NOW: Instant = Instant(1_000_000);

    fn poll_request(record: &mut PathRecord, current_at: Instant, should_be_open: bool) -> Option<StoreRequest> {
        let mut effects = Effects::default();
        record.run_due_work(Instant::NEVER, (SlotNumber(7), Some(current_at)), Some(should_be_open), &mut effects);
        let Some(Output::Store { request, .. }) = effects.outputs.pop_front() else { return None };
        Some(request)
    }

    fn answer_request(record: &mut PathRecord, response: StoreResponse) -> bool {
        record.handle_response(NOW, record.request_number, response)
    }

    /// Answers the GET that is due with `bytes`.
    fn read_record(record: &mut PathRecord, bytes: bytes::Bytes) -> bool {
        assert_eq!(poll_request(record, NOW, true), Some(StoreRequest::Get(ObjectName::DirectPath)));
        let object = StoredObject { bytes, version: ObjectVersion::default(), modified_at: Timestamp(0) };
        answer_request(record, StoreResponse::Found(object))
    }

    fn encode_record(is_open: bool) -> bytes::Bytes {
        DirectPathRecord { is_open, ..DirectPathRecord::default() }.encode()
    }

    #[test]
    fn only_a_closed_record_releases_writes_and_none_counts_as_opened_by_this_leader() {
        for (bytes, expected) in [(encode_record(false), true), (encode_record(true), false), ("damaged".into(), false)]
        {
            let mut record = PathRecord::default();
            assert_eq!(read_record(&mut record, bytes), expected);
            assert_eq!(record.get_opened_at(), None);
        }
    }

    #[test]
    fn closing_needs_a_proof_from_after_the_read_and_a_failed_one_needs_another_opening() {
        let mut record = PathRecord::default();
        read_record(&mut record, encode_record(true));
        let first_opening = poll_request(&mut record, NOW, true);
        answer_request(&mut record, StoreResponse::Done);
        read_record(&mut record, encode_record(true));
        assert_eq!((poll_request(&mut record, NOW, false), record.get_opened_at()), (None, Some(NOW)));

        let closing = poll_request(&mut record, Instant(NOW.0 + 1), false);
        assert!(matches!(closing, Some(StoreRequest::Put { condition: PutCondition::IfMatch(_), .. })));
        answer_request(&mut record, StoreResponse::Failed);
        read_record(&mut record, encode_record(true));
        assert_eq!(record.get_opened_at(), None);
        let second_opening = poll_request(&mut record, NOW, true);
        assert!(matches!(second_opening, Some(StoreRequest::Put { .. })) && second_opening != first_opening);
    }
}
