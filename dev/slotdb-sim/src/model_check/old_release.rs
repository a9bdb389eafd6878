//! Nodes of formats 1 and 2, by the rules of their releases: a leader, a candidate and a checkpointer.
//!
//! Their claims name no predecessor, and their cursors name no epoch and pass fences. They stop at the first
//! claim of a later format. Only their PUTs are modelled: whatever lands counts as acknowledged.

use slotdb_format::ids::{EpochId, NodeId, SlotNumber};
use slotdb_format::log::{EpochHeader, LogCursor, LogHead, SealedBatch, Slot};
use slotdb_format::time::Timestamp;

use super::process::create_entries;
use crate::oracle::CommittedLog;

const NODE_ID: NodeId = NodeId(0);

/// What the old nodes may do after their first claim, which is in slot 0. The counts decrease as they act.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct OldReleaseBounds {
    pub window: u32,
    pub data_slot_count: u8,
    pub fence_count: u8,
    pub claim_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OldDecision {
    WriteSlot,
    Fence,
    Claim,
}

#[derive(Clone, Debug, Hash)]
pub struct OldRelease {
    bounds: OldReleaseBounds,
    /// Of the first epoch.
    next_slot: SlotNumber,
    written_head: LogHead,
}

impl OldRelease {
    /// Also returns the first claim.
    pub fn new(bounds: OldReleaseBounds) -> (Self, Slot) {
        let claim = create_claim(SlotNumber(0), bounds.window, LogHead::default());
        (Self { bounds, next_slot: SlotNumber(1), written_head: claim.get_batches()[0].header.head }, claim)
    }

    pub fn list_decisions(&self, log: &CommittedLog) -> impl Iterator<Item = OldDecision> {
        let window = u64::from(self.bounds.window);
        let mut window_slots = (self.next_slot.0.saturating_sub(window)..self.next_slot.0).map(SlotNumber);
        let is_window_open = window_slots.any(|slot_number| log.is_of_valid_epoch(slot_number));
        let is_old_format = log.get_old_format_claim().is_some();
        let is_fenced = is_old_format && log.is_fenced_below(log.get_first_missing());
        [
            (OldDecision::WriteSlot, self.bounds.data_slot_count > 0 && is_window_open),
            (OldDecision::Fence, self.bounds.fence_count > 0),
            (OldDecision::Claim, self.bounds.claim_count > 0 && is_fenced),
        ]
        .into_iter()
        .filter_map(|(decision, is_enabled)| is_enabled.then_some(decision))
    }

    /// Returns the PUT that `decision` sends.
    pub fn apply_decision(&mut self, decision: OldDecision, log: &CommittedLog) -> (SlotNumber, Slot) {
        let (window, first_missing) = (self.bounds.window, log.get_first_missing());
        match decision {
            OldDecision::WriteSlot => {
                self.bounds.data_slot_count -= 1;
                let header = EpochHeader {
                    slot_number: self.next_slot,
                    complete_below: SlotNumber(1),
                    ..create_claim_header(SlotNumber(0), window)
                };
                let batch = SealedBatch::seal(header.epoch_id, self.written_head, Timestamp(0), create_entries(1));
                (self.next_slot, self.written_head) = (self.next_slot.next(), batch.get_head());
                (header.slot_number, Slot::Data { header, batches: vec![batch.encoded] })
            }
            OldDecision::Fence => {
                self.bounds.fence_count -= 1;
                (first_missing, Slot::Fence)
            }
            OldDecision::Claim => {
                self.bounds.claim_count -= 1;
                (first_missing, create_claim(first_missing, window, log.get_head()))
            }
        }
    }
}

/// The cursor of an old node that has read every slot up to the first missing one.
pub fn find_old_cursor(log: &CommittedLog) -> Option<LogCursor> {
    let window = log.get_old_format_claim().filter(|_| !log.has_uncommitted_batches())?.window;
    Some(LogCursor { head: log.get_head(), resume_slot: log.get_first_missing(), window, epoch: None })
}

fn create_claim(slot_number: SlotNumber, window: u32, start: LogHead) -> Slot {
    let header = create_claim_header(slot_number, window);
    let batches = vec![SealedBatch::seal(header.epoch_id, start, Timestamp(0), create_entries(1)).encoded];
    let leader_address = String::new();
    Slot::Claim {
        header,
        start,
        leader_address,
        format_version: 2,
        predecessor: None,
        zonal: None,
        role: Default::default(),
        batches,
    }
}

fn create_claim_header(slot_number: SlotNumber, window: u32) -> EpochHeader {
    let epoch_id = EpochId { claim_slot: slot_number, node_id: NODE_ID };
    EpochHeader { slot_number, epoch_id, window, complete_below: slot_number }
}
