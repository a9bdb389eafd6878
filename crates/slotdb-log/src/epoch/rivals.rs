//! When a candidate without a claim leaves the log to a leader that it finds at work.
//!
//! Its goal is to end the epoch that it knew at its start. It has lost if a later epoch has committed, or if that
//! epoch has gone on for longer than fences could reach. It steps down only if no fence is in that leader's way: a
//! leader that meets one steps down too, and the log would then have none.

use slotdb_format::ids::{NodeId, SlotNumber};

use crate::tail::LogTail;
use crate::takeover::{MAX_MARGIN, Takeover};

/// The last epoch in the held slots, if no foreign slot follows its claim and the candidate did not set out to end it there.
#[derive(Clone, Copy)]
pub(super) struct Rival {
    claim_slot: SlotNumber,
    /// Its claim is known to be valid.
    is_proven: bool,
}

impl Rival {
    /// `started_below` is the end of the log as the candidate `node_id` knew it at its start.
    pub fn find(tail: &LogTail, node_id: NodeId, started_below: SlotNumber) -> Option<Self> {
        let last = tail.iter_headers().next_back()?;
        let claim_slot = last.epoch_id.claim_slot;
        let is_unexpected = claim_slot >= started_below || last.slot_number >= started_below + MAX_MARGIN;
        (is_unexpected && last.epoch_id.node_id != node_id && !tail.has_foreign_slot_after_claim(last.epoch_id))
            .then(|| Self { claim_slot, is_proven: last.is_epoch_proven() })
    }

    /// The lowest slot that must not be fenced now. An unproven epoch is read to its end first.
    pub fn get_fence_limit(self, takeover: &Takeover) -> Option<SlotNumber> {
        (self.is_proven || !takeover.has_found_gap_after(self.claim_slot)).then(|| self.claim_slot.next())
    }

    /// A fence in flight may still stop this epoch, so its response is awaited.
    pub fn has_won(self, takeover: &Takeover) -> bool {
        self.is_proven && !takeover.has_put_in_flight_after(self.claim_slot)
    }
}
