//! The committed log, derived from every slot that ever landed.
//!
//! Only the slot decoder is shared with the product. The first object written under a slot number
//! is that slot; a later one is a stray that followed garbage collection. An epoch's committed
//! batches are the longest gap-free prefix that its slots cover. A claim is judged when no lower slot is missing.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use slotdb_format::ids::{EpochId, Position, SlotNumber};
use slotdb_format::log::{EncodedBatch, EpochHeader, LogCursor, LogHead, Slot};

use super::{CheckResult, fail, require};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct CommittedLog {
    /// No lower slot is missing.
    first_missing: SlotNumber,
    /// The slots that landed above `first_missing`.
    later_slots: BTreeMap<SlotNumber, Slot>,
    /// The header of each valid claim, and whether it has format 1 or 2.
    epochs: Vec<(EpochHeader, bool)>,
    /// Each landed slot of a valid epoch, with the end of the log after its last batch or its `start`.
    valid_slots: BTreeMap<SlotNumber, LogHead>,
    void_claims: BTreeSet<SlotNumber>,
    inherited_batch_count: usize,
    is_sealed: bool,
    head: LogHead,
    /// Landed batches of the current epoch that follow a gap, by the position before them.
    uncommitted_batches: BTreeMap<Position, EncodedBatch>,
    /// The head after each committed batch.
    committed_heads: BTreeMap<Position, LogHead>,
}

impl CommittedLog {
    /// A log that starts at a checkpoint.
    pub fn from_cursor(cursor: &LogCursor) -> Self {
        let (LogCursor { head, resume_slot, window, .. }, epoch_id) =
            (*cursor, cursor.epoch.expect("the cursor has an epoch").id);
        let header = EpochHeader { slot_number: epoch_id.claim_slot, epoch_id, window, complete_below: SlotNumber(0) };
        Self {
            first_missing: resume_slot,
            epochs: vec![(header, false)],
            valid_slots: (epoch_id.claim_slot.0..resume_slot.0).map(|number| (SlotNumber(number), head)).collect(),
            head,
            committed_heads: [(head.position, head)].into(),
            ..Self::default()
        }
    }

    /// Returns the batches that the slot commits.
    pub fn handle_slot_written(&mut self, slot_number: SlotNumber, bytes: &Bytes) -> CheckResult<Vec<EncodedBatch>> {
        if self.has_landed(slot_number) {
            return Ok(Vec::new());
        }
        let slot = match Slot::decode(slot_number, bytes) {
            Ok(slot) => slot,
            Err(error) => fail!(LogOrder, "slot {slot_number} was written undecodable: {error}"),
        };
        let mut committed_batches = Vec::new();
        match &slot {
            Slot::Data { header, .. } if self.get_epoch_id() == Some(header.epoch_id) => {
                self.add_slot(slot_number, &slot, &mut committed_batches)?
            }
            Slot::Data { header, .. } => require!(
                header.complete_below == SlotNumber(0)
                    && self.epochs.iter().all(|(valid, _)| valid.epoch_id != header.epoch_id),
                LogOrder,
                "slot {slot_number} of {:?} landed during {:?}",
                header.epoch_id,
                self.get_epoch_id()
            ),
            // A reader takes these for valid wherever it finds them.
            Slot::Claim { predecessor: None, .. } | Slot::Seal(_) => require!(
                slot_number == self.first_missing && self.is_fenced_below(slot_number),
                LogOrder,
                "slot {slot_number} ends {:?}, which is not fenced",
                self.get_epoch_id()
            ),
            Slot::Claim { .. } | Slot::Fence => {}
        }
        self.later_slots.insert(slot_number, slot);
        while let Some(slot) = self.later_slots.remove(&self.first_missing) {
            self.is_sealed |= matches!(slot, Slot::Seal(_));
            self.judge_claim(&slot, &mut committed_batches)?;
            self.first_missing = self.first_missing.next();
        }
        Ok(committed_batches)
    }

    /// Whether a window of slots that are not the live epoch's precedes `slot_number`.
    pub fn is_fenced_below(&self, slot_number: SlotNumber) -> bool {
        let last_slot = self.valid_slots.last_key_value().map(|(last_slot, _)| *last_slot);
        last_slot.zip(self.epochs.last()).is_none_or(|(last, (live, _))| last + u64::from(live.window) < slot_number)
    }

    fn judge_claim(&mut self, slot: &Slot, committed_batches: &mut Vec<EncodedBatch>) -> CheckResult {
        let Slot::Claim { header, start, format_version, predecessor, batches, .. } = slot else { return Ok(()) };
        if predecessor.is_none() {
            require!(
                *start == self.head && !self.is_sealed,
                LogOrder,
                "the claim in slot {} starts at {start:?}, but the committed log ends at {:?}",
                header.slot_number,
                self.head
            );
        } else {
            let mut final_head = self.head;
            while let Some(batch) = batches.iter().chain(self.uncommitted_batches.values()).find(|batch| {
                (batch.header.previous_position, batch.header.previous_hash) == (final_head.position, final_head.hash)
            }) {
                final_head = batch.header.head;
            }
            let is_valid = *predecessor == self.get_epoch_id() && final_head == *start;
            if !is_valid || !self.is_fenced_below(header.slot_number) || self.is_sealed {
                self.void_claims.insert(header.slot_number);
                return Ok(());
            }
            self.inherited_batch_count += batches.len();
            self.add_batches(header.slot_number, batches, committed_batches)?;
        }
        self.epochs.push((*header, *format_version < 3));
        self.uncommitted_batches.clear();
        self.valid_slots.insert(header.slot_number, *start);
        if predecessor.is_none() {
            self.add_slot(header.slot_number, slot, committed_batches)?;
        }
        let is_own = |slot: &Slot| slot.get_header().is_some_and(|other| other.epoch_id == header.epoch_id);
        for (slot_number, slot) in self.later_slots.clone().into_iter().filter(|(_, slot)| is_own(slot)) {
            self.add_slot(slot_number, &slot, committed_batches)?;
        }
        Ok(())
    }

    fn add_slot(
        &mut self,
        slot_number: SlotNumber,
        slot: &Slot,
        committed_batches: &mut Vec<EncodedBatch>,
    ) -> CheckResult {
        if let Some(last_batch) = slot.get_batches().last() {
            self.valid_slots.insert(slot_number, last_batch.header.head);
        }
        self.add_batches(slot_number, slot.get_batches(), committed_batches)
    }

    fn add_batches(
        &mut self,
        slot_number: SlotNumber,
        batches: &[EncodedBatch],
        committed_batches: &mut Vec<EncodedBatch>,
    ) -> CheckResult {
        for batch in batches {
            self.add_batch(slot_number, batch)?;
        }
        while let Some(batch) = self.uncommitted_batches.remove(&self.head.position) {
            let head = batch.header.head;
            require!(
                batch.header.previous_hash == self.head.hash && head.time >= self.head.time,
                LogOrder,
                "{:?} does not continue {:?}",
                batch.header,
                self.head
            );
            self.head = head;
            self.committed_heads.insert(head.position, head);
            committed_batches.push(batch);
        }
        Ok(())
    }

    fn add_batch(&mut self, slot_number: SlotNumber, batch: &EncodedBatch) -> CheckResult {
        let previous_position = batch.header.previous_position;
        let is_consistent = if previous_position < self.head.position {
            self.is_committed(&batch.header.head)
        } else {
            self.uncommitted_batches.entry(previous_position).or_insert_with(|| batch.clone()) == batch
        };
        require!(is_consistent, LogOrder, "slot {slot_number} has a second batch after position {previous_position}");
        Ok(())
    }

    pub fn get_head(&self) -> LogHead {
        self.head
    }

    pub fn get_epoch_id(&self) -> Option<EpochId> {
        self.epochs.last().map(|(header, _)| header.epoch_id)
    }

    /// The epoch of the last valid claim below `slot_number`, and the end of the log in the slots below it.
    pub fn find_end_below(&self, slot_number: SlotNumber) -> (Option<EpochId>, Position) {
        let live = self.epochs.iter().rfind(|(header, _)| header.slot_number < slot_number);
        let position = self.valid_slots.range(..slot_number).next_back().map(|(_, head)| head.position);
        (live.map(|(header, _)| header.epoch_id), position.unwrap_or_default())
    }

    pub fn iter_epoch_ids(&self) -> impl Iterator<Item = EpochId> {
        self.epochs.iter().map(|(header, _)| header.epoch_id)
    }

    pub fn get_epoch_count(&self) -> usize {
        self.epochs.len()
    }

    pub fn get_inherited_batch_count(&self) -> usize {
        self.inherited_batch_count
    }

    pub fn get_void_claim_count(&self) -> usize {
        self.void_claims.len()
    }

    pub fn get_first_missing(&self) -> SlotNumber {
        self.first_missing
    }

    /// The header of the live epoch's claim, if that has format 1 or 2.
    pub fn get_old_format_claim(&self) -> Option<&EpochHeader> {
        self.epochs.last().filter(|(_, is_old_format)| *is_old_format).map(|(header, _)| header)
    }

    pub fn has_uncommitted_batches(&self) -> bool {
        !self.uncommitted_batches.is_empty()
    }

    pub fn has_landed(&self, slot_number: SlotNumber) -> bool {
        slot_number < self.first_missing || self.later_slots.contains_key(&slot_number)
    }

    /// Whether the slot is the claim or data of a valid epoch. Only such a slot may ever be deleted.
    pub fn is_of_valid_epoch(&self, slot_number: SlotNumber) -> bool {
        self.valid_slots.contains_key(&slot_number)
    }

    /// Checks that a process which starts from `cursor` would decide every later claim as this log does.
    pub fn check_cursor(&self, cursor: &LogCursor) -> CheckResult {
        require!(self.is_committed(&cursor.head), Durability, "{cursor:?} has an uncommitted head");
        require!(cursor.resume_slot <= self.first_missing, LogOrder, "{cursor:?} has passed a missing slot");
        let live = self.epochs.iter().rfind(|(header, _)| header.slot_number < cursor.resume_slot);
        let expected = live
            .filter(|(_, is_old_format)| !is_old_format)
            .map(|(header, _)| (header.epoch_id, self.valid_slots.get(&SlotNumber(cursor.resume_slot.0 - 1)).copied()));
        let actual = cursor.epoch.map(|epoch| (epoch.id, Some(epoch.resume_head)));
        require!(actual == expected, LogOrder, "{cursor:?} should have the epoch and resume head {expected:?}");
        Ok(())
    }

    /// Whether `head` is the end of a prefix of the committed log.
    pub fn is_committed(&self, head: &LogHead) -> bool {
        *head == LogHead::default() || self.committed_heads.get(&head.position) == Some(head)
    }
}
