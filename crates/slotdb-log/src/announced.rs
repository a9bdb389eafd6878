//! Lets a candidate learn the old leader's slots in flight without downloading their payloads.
//!
//! Those slots repeat each batch many times, and the candidate has applied or been announced every one. Their
//! payloads would fill its link for longer than its fences take, so it reads only their envelopes.
//!
//! Invariant: a batch gets an empty payload only if the tail's head has passed it. The head never goes back, and only
//! the headers of such batches are used.

use bytes::Bytes;
use slotdb_format::ids::SlotNumber;
use slotdb_format::log::{BatchHeader, EncodedBatch, Slot};

use crate::tail::LogTail;

/// Holds the envelope of a slot with about 70 batches.
pub(crate) const PREFIX_BYTES: u64 = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct AnnouncedSlots {
    /// The old leader's slots below this one hold only applied batches and `batches`. It affects only speed.
    pub end_slot: SlotNumber,
    /// In log order.
    pub batches: Vec<EncodedBatch>,
}

impl AnnouncedSlots {
    /// The slot whose object starts with `prefix`. `None` if the whole object must be read.
    pub fn complete_slot(&self, slot_number: SlotNumber, prefix: &Bytes, tail: &LogTail) -> Option<Slot> {
        let find_payload = |header: &BatchHeader| {
            if header.head.position <= tail.get_cursor().head.position {
                return Some(Bytes::new());
            }
            let index = self.batches.partition_point(|batch| batch.header.head.position < header.head.position);
            self.batches.get(index).filter(|batch| batch.header == *header).map(|batch| batch.payload.clone())
        };
        Slot::decode_prefix(slot_number, prefix, find_payload).or_else(|| Slot::decode(slot_number, prefix).ok())
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::{EpochId, NodeId};
    use slotdb_format::log::{Entry, EpochHeader, LogCursor, LogHead, SealedBatch};
    use slotdb_format::time::Timestamp;

    use super::*;

    #[test]
    fn a_prefix_gives_the_slot_only_if_each_of_its_batches_is_applied_or_announced() {
        let (slot_number, epoch_id) = (SlotNumber(9), EpochId { claim_slot: SlotNumber(0), node_id: NodeId(1) });
        let create_batch = |previous, time_ms| {
            let entries = vec![Entry { origin: None, effects: Default::default() }];
            SealedBatch::seal(epoch_id, previous, Timestamp(time_ms), entries).encoded
        };
        let applied = create_batch(LogHead::default(), 1);
        let [announced, other] = [1, 2].map(|time_ms| create_batch(applied.header.head, time_ms));
        let header = EpochHeader { slot_number, epoch_id, window: 4, complete_below: SlotNumber(1) };
        let envelope = Slot::Data { header, batches: vec![applied.clone(), announced.clone()] }.encode().remove(0);
        let tail = LogTail::new(LogCursor { head: applied.header.head, ..LogCursor::default() });
        let complete_slot = |batch: &EncodedBatch, prefix: &Bytes, tail| {
            AnnouncedSlots { end_slot: slot_number.next(), batches: vec![batch.clone()] }.complete_slot(
                slot_number,
                prefix,
                tail,
            )
        };

        let batches = vec![EncodedBatch { payload: Bytes::new(), ..applied }, announced.clone()];
        assert_eq!(complete_slot(&announced, &envelope, &tail), Some(Slot::Data { header, batches }));
        assert_eq!(complete_slot(&other, &envelope, &tail), None);
        assert_eq!(complete_slot(&announced, &envelope.slice(..envelope.len() - 1), &tail), None);
        assert_eq!(complete_slot(&announced, &envelope, &LogTail::new(LogCursor::default())), None);
    }
}
