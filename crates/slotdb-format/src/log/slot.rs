//! The slot format: an envelope that describes the slot, followed by its batches' payloads.
//!
//! The payloads are shared between the slots that repeat them and are never copied. Each is
//! covered by the hash in its header, which the envelope's checksum covers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{BatchHeader, EncodedBatch, LogHead};
use crate::codec::{DecodeError, ObjectKind, decode_envelope, encode_object};
use crate::ids::{EpochId, SlotNumber};
use crate::time::Instant;

/// A fence in every format version: the format 1 envelope of [`Slot::Fence`]. Every other slot is longer.
///
/// A collector tells fences from other slots by their size in a listing. It may be of any release,
/// and may resume after any pause, so these bytes must never change.
pub const FENCE_OBJECT: &[u8; 20] = b"SLDB\x01\x00\x02\x01\x00\x00\x00\x00\xa7\x0b\x42\xd7\x1a\xbd\x4c\x76";

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Slot<B = EncodedBatch> {
    /// Only occupies its number.
    Fence,
    /// Starts an epoch where the previous one ended, at `start`.
    Claim {
        header: EpochHeader,
        start: LogHead,
        leader_address: String,
        batches: Vec<B>,
    },
    Data {
        header: EpochHeader,
        batches: Vec<B>,
    },
    /// Ends the log for good. It is written where a claim would be, and no epoch starts after it.
    Seal(DatabaseSeal),
}

/// The record that a database has been retired. `Display` gives the message for its clients.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DatabaseSeal {
    /// The URL of the database that replaces this one.
    pub successor: Option<String>,
}

impl std::fmt::Display for DatabaseSeal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match &self.successor {
            Some(successor) => write!(formatter, "the database is sealed; its successor is {successor}"),
            None => formatter.write_str("the database is sealed and has no successor"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochHeader {
    /// Detects an object that was copied to another name.
    pub slot_number: SlotNumber,
    pub epoch_id: EpochId,
    pub window: u32,
    /// Every slot of this epoch below this number had landed when this one was started.
    pub complete_below: SlotNumber,
    /// When the leader last heard from a follower, by its own monotonic clock. Only for elections.
    pub follower_seen_at: Instant,
}

impl<B> Slot<B> {
    pub fn get_header(&self) -> Option<&EpochHeader> {
        match self {
            Self::Fence | Self::Seal(_) => None,
            Self::Claim { header, .. } | Self::Data { header, .. } => Some(header),
        }
    }

    pub fn get_batches(&self) -> &[B] {
        match self {
            Self::Fence | Self::Seal(_) => &[],
            Self::Claim { batches, .. } | Self::Data { batches, .. } => batches,
        }
    }

    fn with_batches<C>(&self, batches: Vec<C>) -> Slot<C> {
        match self {
            Self::Fence => Slot::Fence,
            Self::Seal(seal) => Slot::Seal(seal.clone()),
            Self::Claim { header, start, leader_address, .. } => {
                Slot::Claim { header: *header, start: *start, leader_address: leader_address.clone(), batches }
            }
            Self::Data { header, .. } => Slot::Data { header: *header, batches },
        }
    }
}

/// A batch's header and the length of its payload.
type BatchDescriptor = (BatchHeader, usize);

impl Slot {
    /// The object is the concatenation of the returned chunks.
    pub fn encode(&self) -> Vec<Bytes> {
        if *self == Self::Fence {
            return vec![Bytes::from_static(FENCE_OBJECT)];
        }
        let batches = self.get_batches();
        let descriptors: Vec<BatchDescriptor> =
            batches.iter().map(|batch| (batch.header, batch.payload.len())).collect();
        let envelope = encode_object(ObjectKind::Slot, &self.with_batches(descriptors));
        std::iter::once(envelope).chain(batches.iter().map(|batch| batch.payload.clone())).collect()
    }

    /// Decodes the object named `slot_number` and verifies every checksum in it.
    pub fn decode(slot_number: SlotNumber, bytes: &Bytes) -> Result<Self, DecodeError> {
        let (envelope, length) = decode_envelope::<Slot<BatchDescriptor>>(ObjectKind::Slot, bytes)?;
        if let Some(header) = envelope.get_header().filter(|header| header.slot_number != slot_number) {
            return Err(DecodeError::Malformed(format!("it was written as slot {}", header.slot_number)));
        }
        let mut remaining = bytes.slice(length..);
        let mut batches = Vec::new();
        for &(header, payload_length) in envelope.get_batches() {
            if remaining.len() < payload_length {
                return Err(DecodeError::Truncated);
            }
            let batch = EncodedBatch { header, payload: remaining.split_to(payload_length) };
            batch.verify_checksum()?;
            batches.push(batch);
        }
        if !remaining.is_empty() {
            return Err(DecodeError::Malformed("bytes follow the last batch".to_owned()));
        }
        Ok(envelope.with_batches(batches))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::NodeId;

    #[test]
    fn a_fence_has_the_bytes_of_format_1() {
        let released_fence = include_bytes!("../../../slotdb-cli/tests/fixtures/format-1/log/00000000000000000017");
        assert_eq!(Slot::Fence.encode().concat(), released_fence);
        assert_eq!(Slot::decode(SlotNumber(7), &Bytes::from_static(FENCE_OBJECT)), Ok(Slot::Fence));
    }

    #[test]
    fn the_shortest_other_slot_is_longer_than_a_fence() {
        let header = EpochHeader {
            slot_number: SlotNumber(0),
            epoch_id: EpochId { claim_slot: SlotNumber(0), node_id: NodeId(0) },
            window: 0,
            complete_below: SlotNumber(0),
            follower_seen_at: Instant(0),
        };
        assert!(Slot::Data { header, batches: Vec::new() }.encode().concat().len() > FENCE_OBJECT.len());
        assert!(Slot::Seal(DatabaseSeal { successor: None }).encode().concat().len() > FENCE_OBJECT.len());
    }
}
