//! The batches that a leader has announced to this node and not yet confirmed. If this node takes
//! over, its claim carries them. A lost announcement only costs time.

use std::collections::VecDeque;

use slotdb_format::ids::SlotNumber;
use slotdb_format::log::{LogHead, SealedBatch};

use crate::wire::PeerMessage;

/// Invariant: each batch extends the one before it, so the leader's limit on uncommitted bytes bounds them.
#[derive(Default)]
pub(crate) struct Announcements {
    batches: VecDeque<SealedBatch>,
    /// The end of the last announced batch, and the `next_slot` that came with it.
    end: (LogHead, SlotNumber),
}

impl Announcements {
    /// Keeps an announced batch, and turns a `Confirmed` into the `Committed` that it stands for.
    /// Returns `None` if that batch was not received.
    pub fn resolve_message(&mut self, message: PeerMessage) -> Option<PeerMessage> {
        match &message {
            PeerMessage::Uncommitted { next_slot, batch } => {
                self.end = (batch.get_head(), *next_slot);
                if self.batches.back().is_some_and(|last| !batch.encoded.header.extends(&last.get_head())) {
                    self.batches.clear();
                }
                self.batches.push_back(batch.clone());
            }
            PeerMessage::Committed { batch, .. } => {
                let position = batch.get_head().position;
                self.batches.drain(..self.batches.partition_point(|batch| batch.get_head().position <= position));
            }
            _ => {}
        }
        let PeerMessage::Confirmed { cursor, next_slot, head } = message else { return Some(message) };
        let count = self.batches.partition_point(|batch| batch.get_head().position <= head.position);
        let batch = self.batches.drain(..count).next_back().filter(|batch| batch.get_head() == head)?;
        Some(PeerMessage::Committed { cursor, next_slot, batch })
    }

    /// The leader had started the slots below the returned one at its last announcement.
    pub fn get_next_slot(&self) -> SlotNumber {
        self.end.1
    }

    /// Returns the batches that extend `head`, and the slot below which the leader wrote no later one.
    /// That slot is 0 if an announcement is missing.
    pub fn take_batches_after(&mut self, head: LogHead) -> (Vec<SealedBatch>, SlotNumber) {
        let Self { batches, end: (end_head, next_slot) } = std::mem::take(self);
        let batches: Vec<_> = batches.into_iter().skip_while(|batch| !batch.encoded.header.extends(&head)).collect();
        let is_complete = !batches.is_empty() || end_head == head;
        (batches, if is_complete { next_slot } else { SlotNumber(0) })
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::{EpochId, NodeId};
    use slotdb_format::log::Entry;
    use slotdb_format::time::Timestamp;

    use super::*;

    fn create_batch(claim_slot: u64, previous: LogHead) -> SealedBatch {
        let epoch_id = EpochId { claim_slot: SlotNumber(claim_slot), node_id: NodeId(1) };
        SealedBatch::seal(epoch_id, previous, Timestamp(1), vec![Entry { origin: None, effects: Vec::new() }])
    }

    #[test]
    fn a_confirmation_yields_only_the_batch_with_its_hash() {
        let first = create_batch(0, LogHead::default());
        let (discarded, replacement) = (create_batch(0, first.get_head()), create_batch(9, first.get_head()));
        let (mut announcements, next_slot) = (Announcements::default(), SlotNumber(3));
        for batch in [first.clone(), discarded] {
            announcements.resolve_message(PeerMessage::Uncommitted { next_slot, batch });
        }
        let mut confirm_batch = |batch: &SealedBatch| {
            announcements.resolve_message(PeerMessage::Confirmed { cursor: None, next_slot, head: batch.get_head() })
        };
        assert_eq!(
            confirm_batch(&first),
            Some(PeerMessage::Committed { cursor: None, next_slot, batch: first.clone() })
        );
        assert_eq!(confirm_batch(&replacement), None);
        assert!(announcements.batches.is_empty());
    }
}
