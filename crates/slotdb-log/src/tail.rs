//! What one process knows of the log past its cursor: the slots that it has read or fenced.
//!
//! A slot is *verified* once a floor read that started after the slot was seen shows that the
//! floor is at most the resume slot. Until then it may be a stray below the floor. A slot is *decided*
//! once it and every lower one are verified, and only then does a claim or a seal count. A data slot of an
//! epoch that is known to be valid needs no verification.
//!
//! Invariant: the resume slot passes a foreign slot only together with a later valid claim. A process that
//! starts from the cursor therefore counts every foreign slot before the next claim.

use std::collections::BTreeMap;
use std::sync::Arc;

use slotdb_format::codec::DecodeError;
use slotdb_format::ids::{EpochId, SlotNumber};
use slotdb_format::log::{
    DatabaseSeal, EncodedBatch, EpochHeader, Floor, LiveEpoch, LogCursor, LogHead, SealedBatch, Slot,
};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{ObjectName, StoreResponse, StoredObject};

use crate::error::LogError;
use crate::validity::{SlotClass, SlotClassifier};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct HeldSlot {
    slot: Arc<Slot>,
    /// The number of floor checks that had started when the slot was seen.
    check_count: u64,
    /// `None` until the slot is decided.
    class: Option<SlotClass>,
}

/// Identifies a floor read, and so the slots that it can verify.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FloorCheck(u64);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LogTail {
    cursor: LogCursor,
    slots: BTreeMap<SlotNumber, HeldSlot>,
    /// The live epoch after the decided slots, and its gap-free end in them.
    decided_epoch: Option<LiveEpoch>,
    started_check_count: u64,
    passed_check_count: u64,
    /// The highest slot below which a slot's header or the lease showed that none is missing.
    complete_below: SlotNumber,
    /// A leader has committed other entries than those that this process applied.
    has_diverged: bool,
    /// The verified seal, once every batch before it has been returned.
    seal: Option<(SlotNumber, DatabaseSeal)>,
    /// This process has sent no claim to this or a higher slot. An epoch's id includes the number of its claim's
    /// slot, and two epochs with one id would mix their data slots.
    pub(crate) claimed_below: SlotNumber,
}

impl LogTail {
    pub fn new(cursor: LogCursor) -> Self {
        Self {
            cursor,
            slots: BTreeMap::new(),
            decided_epoch: cursor.epoch,
            started_check_count: 0,
            passed_check_count: 0,
            complete_below: SlotNumber(0),
            has_diverged: false,
            seal: None,
            claimed_below: SlotNumber(0),
        }
    }

    pub fn get_cursor(&self) -> LogCursor {
        self.cursor
    }

    /// The live epoch after the decided slots. Its `resume_head` is the gap-free end of its batches in all held slots.
    pub fn get_live_epoch(&self) -> Option<LiveEpoch> {
        let mut epoch = self.decided_epoch?;
        while let Some((_, batch)) = self.find_batch_after(epoch.resume_head)
            && batch.header.epoch_id == epoch.id
        {
            epoch.pass_batch(&batch.header);
        }
        Some(epoch)
    }

    /// The seal and its slot, once `poll_committed` has reached it. The head is then final.
    pub fn get_seal(&self) -> Option<&(SlotNumber, DatabaseSeal)> {
        self.seal.as_ref()
    }

    /// Accepts a batch that another source knows to be committed, if it is the next one.
    pub fn accept_committed(&mut self, batch: &SealedBatch) -> bool {
        let is_next = batch.encoded.header.is_valid_successor(&self.cursor.head);
        if is_next {
            self.cursor.head = batch.get_head();
        }
        let covered_positions = batch.encoded.header.previous_position..=batch.get_head().position;
        self.has_diverged |=
            covered_positions.contains(&self.cursor.head.position) && batch.get_head() != self.cursor.head;
        is_next
    }

    /// Takes the resume slot of a leader's cursor, if that is ahead and its head is applied here.
    pub fn adopt_resume_slot(&mut self, cursor: &LogCursor) {
        self.has_diverged |= cursor.head.position == self.cursor.head.position && cursor.head != self.cursor.head;
        if cursor.head.position <= self.cursor.head.position && cursor.resume_slot > self.cursor.resume_slot {
            self.set_resume_slot(*cursor);
            self.classify_slots();
        }
    }

    /// Returns the next committed batch in the held slots. Call it until it returns `None`.
    pub fn poll_committed(&mut self) -> Result<Option<SealedBatch>, LogError> {
        self.poll_committed_with(|encoded| encoded.clone().decode())
    }

    /// As [`Self::poll_committed`]. `decode` gives the result of decoding the first of [`Self::iter_committed`].
    pub fn poll_committed_with(
        &mut self,
        decode: impl FnOnce(&EncodedBatch) -> Result<SealedBatch, DecodeError>,
    ) -> Result<Option<SealedBatch>, LogError> {
        if self.has_diverged {
            return Err(LogError::Diverged { position: self.cursor.head.position });
        }
        let Some((slot_number, encoded)) = self.find_batch_after(self.cursor.head) else {
            self.advance_resume_slot(true)?;
            return Ok(None);
        };
        let batch = decode_successor(ObjectName::Slot(slot_number), encoded, &self.cursor.head, decode)?;
        self.cursor.head = batch.get_head();
        self.advance_resume_slot(false)?;
        Ok(Some(batch))
    }

    /// The batches that [`Self::poll_committed`] would return now, not decoded.
    pub fn iter_committed(&self) -> impl Iterator<Item = &EncodedBatch> {
        let mut head = self.cursor.head;
        std::iter::from_fn(move || {
            let (_, batch) = self.find_batch_after(head)?;
            head = batch.header.head;
            Some(batch)
        })
    }

    /// The batch of a valid epoch that extends `head`, and its slot.
    pub fn find_batch_after(&self, head: LogHead) -> Option<(SlotNumber, &EncodedBatch)> {
        self.slots.iter().filter(|(_, held)| self.is_of_valid_epoch(held)).find_map(|(&slot_number, held)| {
            // A slot's batches are in log order.
            let batches = held.slot.get_batches();
            batches.last().filter(|last| last.header.head.position > head.position)?;
            let index = batches.binary_search_by_key(&head.position, |batch| batch.header.previous_position).ok()?;
            batches[index].header.extends(&head).then(|| (slot_number, &batches[index]))
        })
    }

    fn is_of_valid_epoch(&self, held: &HeldSlot) -> bool {
        match (held.class, &*held.slot) {
            (Some(class), _) => matches!(class, SlotClass::ValidClaim | SlotClass::Live),
            (None, Slot::Data { header, .. }) => {
                header.is_epoch_proven()
                    || self.decided_epoch.is_some_and(|epoch| epoch.id == header.epoch_id)
                    || is_planted(PlantedBug::ReaderAppliesUndecidedEpoch)
            }
            (None, _) => false,
        }
    }

    fn classify_slots(&mut self) {
        let (mut classifier, mut expected) = (SlotClassifier::new(&self.cursor), self.cursor.resume_slot);
        for (&slot_number, HeldSlot { slot, check_count, class }) in &mut self.slots {
            let is_verified = *check_count < self.passed_check_count;
            if !is_verified || (slot_number != expected && !is_planted(PlantedBug::UnfilledHole)) {
                break;
            }
            if *class.insert(classifier.classify_slot(slot)) == SlotClass::Seal {
                break;
            }
            expected = slot_number.next();
        }
        self.decided_epoch = classifier.get_live_epoch();
    }

    /// Passes the decided slots that have nothing more to give. `is_drained` says that no held
    /// batch extends the head, so that the head is final for any epoch that a claim has ended.
    fn advance_resume_slot(&mut self, is_drained: bool) -> Result<(), LogError> {
        let (mut cursor, head) = (self.cursor, self.cursor.head);
        for (&slot_number, held) in &self.slots {
            let (Some(class), batches) = (held.class, held.slot.get_batches()) else { break };
            let is_applied = batches.last().is_none_or(|last| last.header.head.position <= head.position);
            let disconnected = Err(LogError::Disconnected { name: ObjectName::Slot(slot_number) });
            match (class, &*held.slot) {
                (SlotClass::Seal, Slot::Seal(seal)) if is_drained => self.seal = Some((slot_number, seal.clone())),
                (SlotClass::Disconnected, _) if is_drained => return disconnected,
                (SlotClass::ValidClaim, Slot::Claim { header, start, .. }) => {
                    let is_reached = is_applied && start.position <= head.position;
                    if !is_reached && !is_drained {
                        break;
                    }
                    if !is_reached || (start.position == head.position && *start != head) {
                        return disconnected;
                    }
                    // Batches of the previous epoch that lie past a gap are discarded here.
                    let epoch = LiveEpoch::from_claim(&held.slot);
                    cursor = LogCursor { head, resume_slot: slot_number.next(), window: header.window, epoch };
                }
                (SlotClass::Live, _) if !is_applied && !is_drained => break,
                (SlotClass::Live, _) if is_applied && slot_number == cursor.resume_slot => {
                    cursor.resume_slot = slot_number.next();
                    if let Some(epoch) = &mut cursor.epoch {
                        batches.last().inspect(|last| epoch.pass_batch(&last.header));
                    }
                }
                (SlotClass::Foreign, _)
                    if is_planted(PlantedBug::ResumeSlotPassesFences) && slot_number == cursor.resume_slot =>
                {
                    cursor.resume_slot = slot_number.next()
                }
                _ => {}
            }
        }
        self.set_resume_slot(cursor);
        Ok(())
    }

    /// Takes everything but the head from `cursor`.
    fn set_resume_slot(&mut self, cursor: LogCursor) {
        self.cursor = LogCursor { head: self.cursor.head, ..cursor };
        while self.slots.first_key_value().is_some_and(|(&slot_number, _)| slot_number < cursor.resume_slot) {
            self.slots.pop_first();
        }
    }

    /// Whether every held slot below `slot_number` is verified.
    pub(crate) fn is_verified_below(&self, slot_number: SlotNumber) -> bool {
        self.slots.range(..slot_number).all(|(_, held)| self.is_verified(held))
    }

    fn is_verified(&self, held: &HeldSlot) -> bool {
        held.check_count < self.passed_check_count
    }

    /// Decodes and holds the object named `slot_number`.
    pub(super) fn insert_object(
        &mut self,
        slot_number: SlotNumber,
        object: &StoredObject,
    ) -> Result<Arc<Slot>, LogError> {
        let name = ObjectName::Slot(slot_number);
        let slot =
            Arc::new(Slot::decode(slot_number, &object.bytes).map_err(|source| LogError::Damaged { name, source })?);
        self.insert_slot(slot_number, slot.clone());
        Ok(slot)
    }

    pub(super) fn insert_slot(&mut self, slot_number: SlotNumber, slot: Arc<Slot>) {
        if self.is_known(slot_number) {
            return;
        }
        if let Some(header) = slot.get_header() {
            self.expect_slots_below(header.complete_below);
        }
        self.slots.insert(slot_number, HeldSlot { slot, check_count: self.started_check_count, class: None });
    }

    /// Whether the slot is held or already passed.
    pub(super) fn is_known(&self, slot_number: SlotNumber) -> bool {
        slot_number < self.cursor.resume_slot || self.slots.contains_key(&slot_number)
    }

    /// Records that every slot below `slot_number` has landed, so that a missing one is reported.
    pub fn expect_slots_below(&mut self, slot_number: SlotNumber) {
        self.complete_below = self.complete_below.max(slot_number);
    }

    pub(super) fn get_complete_below(&self) -> SlotNumber {
        self.complete_below
    }

    /// One past the highest slot known to exist.
    pub fn get_end_slot(&self) -> SlotNumber {
        self.slots.last_key_value().map_or(self.cursor.resume_slot, |(slot_number, _)| slot_number.next())
    }

    /// Whether the highest known slot is a fence, as in a takeover whose claim has not landed.
    pub fn ends_with_fence(&self) -> bool {
        self.slots.last_key_value().is_some_and(|(_, held)| *held.slot == Slot::Fence)
    }

    /// The class of a held slot, once it is decided.
    pub(crate) fn get_class(&self, slot_number: SlotNumber) -> Option<SlotClass> {
        self.slots.get(&slot_number)?.class
    }

    /// The held claims and seals that are not decided.
    pub(crate) fn iter_undecided_claims(&self) -> impl Iterator<Item = SlotNumber> {
        let is_undecided_claim =
            |held: &HeldSlot| held.class.is_none() && matches!(*held.slot, Slot::Claim { .. } | Slot::Seal(_));
        self.slots.iter().filter(move |(_, held)| is_undecided_claim(held)).map(|(slot_number, _)| *slot_number)
    }

    pub(crate) fn has_decided_seal(&self) -> bool {
        self.slots.values().any(|held| held.class == Some(SlotClass::Seal))
    }

    /// Whether a held slot after the claim of `epoch_id` is not that epoch's. Its leader steps down at that slot.
    pub(crate) fn has_foreign_slot_after_claim(&self, epoch_id: EpochId) -> bool {
        let mut later_slots = self.slots.range(epoch_id.claim_slot..).map(|(_, held)| held.slot.get_header());
        later_slots.any(|header| header.is_none_or(|header| header.epoch_id != epoch_id))
    }

    /// At least the live epoch's window, whichever of the held claims are valid.
    pub(crate) fn get_max_window(&self) -> u32 {
        self.iter_headers().map(|header| header.window).fold(self.cursor.window, u32::max)
    }

    /// The headers of the held slots, in slot order.
    pub(crate) fn iter_headers(&self) -> impl DoubleEndedIterator<Item = &EpochHeader> {
        self.slots.values().filter_map(|held| held.slot.get_header())
    }

    pub fn count_held_slots(&self) -> usize {
        self.slots.len()
    }

    /// Call this just before the floor is read.
    pub(super) fn start_floor_check(&mut self) -> FloorCheck {
        self.started_check_count += 1;
        FloorCheck(self.started_check_count)
    }

    /// Verifies the slots seen before `check` started, or returns false if `floor` has passed the
    /// resume slot: the caller must then reload from a checkpoint.
    pub(super) fn finish_floor_check(&mut self, check: FloorCheck, floor: Floor) -> Result<bool, LogError> {
        if floor.slot > self.cursor.resume_slot {
            return Ok(false);
        }
        self.passed_check_count = self.passed_check_count.max(check.0);
        self.check_for_replaced_slots()?;
        self.classify_slots();
        Ok(true)
    }

    /// A fence where an epoch's own slot had landed means that the slot was deleted from outside.
    fn check_for_replaced_slots(&self) -> Result<(), LogError> {
        let mut landed = SlotNumber(0)..SlotNumber(0);
        for (&slot_number, held) in self.slots.iter().rev().filter(|(_, held)| self.is_verified(held)) {
            match held.slot.get_header() {
                Some(header) if !header.is_epoch_proven() => {}
                Some(header) if header.epoch_id.claim_slot == landed.start => {
                    landed.end = landed.end.max(header.complete_below)
                }
                Some(header) => landed = header.epoch_id.claim_slot..header.complete_below,
                None if landed.contains(&slot_number) => {
                    return Err(LogError::Missing { name: ObjectName::Slot(slot_number) });
                }
                None => {}
            }
        }
        Ok(())
    }
}

/// Interprets the response to a GET of the floor. `None` means that the GET failed.
pub(super) fn parse_floor(response: &StoreResponse) -> Result<Option<Floor>, LogError> {
    match response {
        StoreResponse::Found(object) => Floor::decode(&object.bytes)
            .map(Some)
            .map_err(|source| LogError::Damaged { name: ObjectName::Floor, source }),
        StoreResponse::NotFound => Ok(Some(Floor::default())),
        _ => Ok(None),
    }
}

/// Decodes `encoded`, a batch of the object `name` that extends `head`.
pub(crate) fn decode_successor(
    name: ObjectName,
    encoded: &EncodedBatch,
    head: &LogHead,
    decode: impl FnOnce(&EncodedBatch) -> Result<SealedBatch, DecodeError>,
) -> Result<SealedBatch, LogError> {
    let result = match encoded.header.is_valid_successor(head) {
        true => decode(encoded),
        false => Err(DecodeError::Malformed("a batch has an earlier log time than its predecessor".to_owned())),
    };
    result.map_err(|source| LogError::Damaged { name, source })
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotdb_format::ids::{EpochId, NodeId};
    use slotdb_format::log::Entry;
    use slotdb_format::time::Timestamp;

    fn create_batch(claim_slot: u64, previous: LogHead, entry_count: usize) -> SealedBatch {
        let epoch_id = EpochId { claim_slot: SlotNumber(claim_slot), node_id: NodeId(1) };
        let entries = (0..entry_count).map(|_| Entry { origin: None, effects: Default::default() });
        SealedBatch::seal(epoch_id, previous, Timestamp(1), entries.collect::<Vec<_>>())
    }

    #[test]
    fn batch_with_a_decreasing_time_is_damaged() {
        let start = LogHead { time: Timestamp(2), ..LogHead::default() };
        let batch = create_batch(0, LogHead::default(), 1);
        let mut tail = LogTail::new(LogCursor { head: start, ..LogCursor::default() });
        assert!(!tail.accept_committed(&batch));

        let (slot_number, epoch_id) = (SlotNumber(1), batch.encoded.header.epoch_id);
        let header = EpochHeader { slot_number, epoch_id, window: 1, complete_below: slot_number };
        let mut tail = LogTail::new(LogCursor { head: start, ..LogCursor::default() });
        tail.insert_slot(slot_number, Arc::new(Slot::Data { header, batches: vec![batch.encoded] }));
        let result = tail.poll_committed();
        assert!(matches!(result, Err(LogError::Damaged { name: ObjectName::Slot(SlotNumber(1)), .. })), "{result:?}");
    }

    #[test]
    fn a_leader_that_lacks_applied_entries_is_reported() {
        let first = create_batch(0, LogHead::default(), 1);
        let lost = create_batch(0, first.get_head(), 2);
        let mut tail = LogTail::new(LogCursor::default());
        for (batch, is_next) in [(&first, true), (&lost, true), (&first, false), (&lost, false)] {
            assert_eq!((tail.accept_committed(batch), tail.poll_committed()), (is_next, Ok(None)));
        }
        for entry_count in [2, 3] {
            let mut tail = tail.clone();
            assert!(!tail.accept_committed(&create_batch(5, first.get_head(), entry_count)));
            assert_eq!(tail.poll_committed(), Err(LogError::Diverged { position: lost.get_head().position }));
        }
    }
}
