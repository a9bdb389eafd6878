//! Closes the object `direct-path` while every confirmed insert is committed, and opens it before the next confirmation.
//!
//! A successor that finds it closed by its predecessor holds no write of an ordinary table, even if it cannot list the
//! inbox. Any other record, and an absent one, shows nothing: leaders of earlier versions confirm inserts without it.
//!
//! Invariants:
//! - A leader that has sent a closing confirms an insert only with a proof that it led after its next opening.
//! - Every PUT is conditional and has new contents, so no late one follows a PUT that has succeeded.

use std::time::Duration;

use slotdb_format::ids::SlotNumber;
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::stored::direct_path::DirectPathRecord;
use slotdb_format::time::Instant;
use slotdb_log::Backoff;

use crate::node::effects::Effects;
use crate::node::operation::{FoldTag, LeaderTag, Operation};

#[derive(Clone, Copy, PartialEq, Eq)]
enum RecordState {
    /// No closing of this leader has been stored, or could still land, since this time.
    Open(Instant),
    /// This leader's last PUT has not succeeded.
    Unknown,
    /// By the epoch of this claim slot.
    Closed(SlotNumber),
}

impl Default for RecordState {
    fn default() -> Self {
        Self::Open(Instant(0))
    }
}

#[derive(Default)]
pub(super) struct PathRecord {
    state: RecordState,
    /// Every insert that an earlier leader has confirmed is committed.
    pub is_closed_by_predecessor: bool,
    /// The condition of the next PUT.
    condition: Option<PutCondition>,
    claim_slot: SlotNumber,
    /// The claim slot of the epoch that precedes this leader's.
    predecessor_slot: Option<SlotNumber>,
    /// That of the latest request. A response to any other is ignored.
    request_number: u64,
    /// The latest request is a PUT of this record.
    written_record: Option<DirectPathRecord>,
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

    /// Call it while the epoch of `claim_slot` is active. `should_be_open` is
    /// `Some(false)` only if every insert that any leader may have confirmed is committed.
    pub fn run_due_work(
        &mut self,
        now: Instant,
        (claim_slot, predecessor_slot): (SlotNumber, Option<SlotNumber>),
        should_be_open: Option<bool>,
        effects: &mut Effects,
    ) {
        (self.claim_slot, self.predecessor_slot) = (claim_slot, predecessor_slot);
        let is_due = match (&self.condition, should_be_open) {
            (None, _) => true,
            (Some(_), Some(true)) => self.get_opened_at().is_none(),
            (Some(_), Some(false)) => self.state != RecordState::Closed(claim_slot),
            (Some(_), None) => false,
        };
        if !is_due || self.is_request_in_flight || !effects.poll_deadline(now, self.retry.due_at) {
            return;
        }
        (self.request_number, self.is_request_in_flight) = (self.request_number + 1, true);
        self.retry.start_hedged_attempt(now, Duration::ZERO);
        let create_record = |is_open| DirectPathRecord { is_open, claim_slot, write_number: self.request_number };
        self.written_record = should_be_open.filter(|_| self.condition.is_some()).map(create_record);
        let request = match self.condition.take().zip(self.written_record) {
            Some((condition, record)) => {
                self.state = RecordState::Unknown;
                StoreRequest::Put { name: ObjectName::DirectPath, chunks: vec![record.encode()], condition }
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
        let (condition, is_closed) = match (self.written_record, response) {
            (Some(DirectPathRecord { is_open, claim_slot, .. }), StoreResponse::Done) => {
                self.state = if is_open { RecordState::Open(now) } else { RecordState::Closed(claim_slot) };
                self.retry = Backoff::default();
                return false;
            }
            (None, StoreResponse::NotFound) => (PutCondition::CreateOnly, false),
            (None, StoreResponse::Found(object)) => {
                let record = DirectPathRecord::decode(&object.bytes).ok();
                // This leader has been deposed. Its PUT would undo a closing that its successor does not repeat.
                if record.is_some_and(|record| record.claim_slot > self.claim_slot) {
                    self.retry.record_failure(now);
                    return false;
                }
                let is_closed = record.is_some_and(|record| record.is_closed_by(self.predecessor_slot));
                (PutCondition::IfMatch(object.version), is_closed)
            }
            _ => {
                self.retry.record_failure(now);
                return false;
            }
        };
        self.condition = Some(condition);
        self.is_closed_by_predecessor |= is_closed;
        is_closed
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::store::{ObjectVersion, StoredObject};
    use slotdb_format::time::Timestamp;

    use super::*;
    use crate::Output;

    const NOW: Instant = Instant(1_000_000);

    fn poll_request(record: &mut PathRecord, should_be_open: bool) -> Option<StoreRequest> {
        let mut effects = Effects::default();
        record.run_due_work(Instant::NEVER, (SlotNumber(7), Some(SlotNumber(3))), Some(should_be_open), &mut effects);
        let Some(Output::Store { request, .. }) = effects.outputs.pop_front() else { return None };
        Some(request)
    }

    fn answer_request(record: &mut PathRecord, response: StoreResponse) -> bool {
        record.handle_response(NOW, record.request_number, response)
    }

    /// Answers the GET that is due with `bytes`.
    fn read_record(record: &mut PathRecord, bytes: bytes::Bytes) -> bool {
        assert_eq!(poll_request(record, true), Some(StoreRequest::Get(ObjectName::DirectPath)));
        let object = StoredObject { bytes, version: ObjectVersion::default(), modified_at: Timestamp(0) };
        answer_request(record, StoreResponse::Found(object))
    }

    fn encode_record(is_open: bool, claim_slot: u64) -> bytes::Bytes {
        DirectPathRecord { is_open, claim_slot: SlotNumber(claim_slot), write_number: 0 }.encode()
    }

    #[test]
    fn only_a_closing_of_the_predecessor_releases_writes() {
        assert!(read_record(&mut PathRecord::default(), encode_record(false, 3)));
        for bytes in [encode_record(true, 3), encode_record(false, 2), encode_record(false, 7), "damaged".into()] {
            assert!(!read_record(&mut PathRecord::default(), bytes));
        }
        let mut record = PathRecord::default();
        poll_request(&mut record, true);
        assert!(!answer_request(&mut record, StoreResponse::NotFound));
    }

    #[test]
    fn closing_replaces_the_record_of_a_predecessor_but_not_of_a_successor() {
        for (claim_slot, expected) in [(3, true), (8, false)] {
            let mut record = PathRecord::default();
            read_record(&mut record, encode_record(false, claim_slot));
            assert_eq!(matches!(poll_request(&mut record, false), Some(StoreRequest::Put { .. })), expected);
        }
    }

    #[test]
    fn opening_is_needed_once_a_closing_was_sent_even_if_that_failed() {
        let mut record = PathRecord::default();
        read_record(&mut record, encode_record(false, 3));
        assert_eq!((poll_request(&mut record, true), record.get_opened_at()), (None, Some(Instant(0))));

        let mut openings = Vec::new();
        for closing_response in [StoreResponse::Failed, StoreResponse::Done] {
            let closing = poll_request(&mut record, false);
            assert!(matches!(closing, Some(StoreRequest::Put { condition: PutCondition::IfMatch(_), .. })));
            answer_request(&mut record, closing_response);
            read_record(&mut record, encode_record(true, 7));
            openings.push(poll_request(&mut record, true));
            assert_eq!(record.get_opened_at(), None);
            answer_request(&mut record, StoreResponse::Done);
            assert_eq!(record.get_opened_at(), Some(NOW));
            read_record(&mut record, encode_record(true, 7));
        }
        assert_ne!(openings[0], openings[1]);
    }
}
