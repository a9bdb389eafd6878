//! The committed log, derived from every slot that ever landed.
//!
//! Only the slot decoder is shared with the product. The first object written under a slot number
//! is that slot; a later one is a stray that followed garbage collection. An epoch's committed
//! batches are the longest gap-free prefix that its slots cover, and each claim must start exactly there.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use slotdb_format::ids::{EpochId, Position, SlotNumber};
use slotdb_format::log::{EncodedBatch, LogHead, Slot};

use super::{CheckResult, fail, require};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct CommittedLog {
    landed_slots: BTreeSet<SlotNumber>,
    epoch_id: Option<EpochId>,
    epoch_count: usize,
    head: LogHead,
    /// Landed batches of the current epoch that follow a gap, by the position before them.
    uncommitted_batches: BTreeMap<Position, EncodedBatch>,
    /// The head after each committed batch.
    committed_heads: BTreeMap<Position, LogHead>,
}

impl CommittedLog {
    /// Returns the batches that the slot commits.
    pub fn handle_slot_written(&mut self, slot_number: SlotNumber, bytes: &Bytes) -> CheckResult<Vec<EncodedBatch>> {
        if !self.landed_slots.insert(slot_number) {
            return Ok(Vec::new());
        }
        let slot = match Slot::decode(slot_number, bytes) {
            Ok(slot) => slot,
            Err(error) => fail!(LogOrder, "slot {slot_number} was written undecodable: {error}"),
        };
        let Some(header) = slot.get_header() else { return Ok(Vec::new()) };
        if let Slot::Claim { start, .. } = &slot {
            require!(
                *start == self.head,
                LogOrder,
                "the claim in slot {slot_number} starts at {start:?}, but the committed log ends at {:?}",
                self.head
            );
            self.epoch_id = Some(header.epoch_id);
            self.epoch_count += 1;
            self.uncommitted_batches.clear();
        }
        require!(
            self.epoch_id == Some(header.epoch_id),
            LogOrder,
            "slot {slot_number} of {:?} landed during {:?}",
            header.epoch_id,
            self.epoch_id
        );
        for batch in slot.get_batches() {
            self.add_batch(slot_number, batch)?;
        }
        let mut committed_batches = Vec::new();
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
        Ok(committed_batches)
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
        self.epoch_id
    }

    pub fn get_epoch_count(&self) -> usize {
        self.epoch_count
    }

    /// Whether `head` is the end of a prefix of the committed log.
    pub fn is_committed(&self, head: &LogHead) -> bool {
        *head == LogHead::default() || self.committed_heads.get(&head.position) == Some(head)
    }
}
