//! The slot format: an envelope that describes the slot, followed by its batches' payloads.
//!
//! The payloads are shared between the slots that repeat them and are never copied. Each is
//! covered by the hash in its header, which the envelope's checksum covers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::legacy::Format2Slot;
use super::role::StoredEpochKind;
use super::{BatchHeader, DatabaseSeal, EncodedBatch, EpochHeader, LogHead, Slot};
use crate::cluster_version::ClusterVersion;
use crate::codec::{DecodeError, ObjectKind, decode_envelope, encode_object_of_version, get_format_version};
use crate::ids::{EpochId, SlotNumber};

/// A fence in every format version: the format 1 envelope of [`Slot::Fence`]. Every other slot is longer.
///
/// A collector tells fences from other slots by their size in a listing. It may be of any release,
/// and may resume after any pause, so these bytes must never change.
pub const FENCE_OBJECT: &[u8; 20] = b"SLDB\x01\x00\x02\x01\x00\x00\x00\x00\xa7\x0b\x42\xd7\x1a\xbd\x4c\x76";

/// A batch's header and the length of its payload.
type BatchDescriptor = (BatchHeader, usize);

/// The body of a slot's envelope, from format 3 on.
#[derive(Serialize, Deserialize)]
enum StoredSlot {
    Fence,
    Claim(EpochHeader, LogHead, String, u16, Option<EpochId>, StoredEpochKind, Vec<BatchDescriptor>),
    Data(EpochHeader, Vec<BatchDescriptor>),
    Seal(DatabaseSeal),
}

impl From<Slot<BatchDescriptor>> for StoredSlot {
    fn from(slot: Slot<BatchDescriptor>) -> Self {
        match slot {
            Slot::Fence => Self::Fence,
            Slot::Claim { header, start, leader_address, format_version, predecessor, zonal, role, batches } => {
                let kind = StoredEpochKind::new(zonal, role);
                Self::Claim(header, start, leader_address, format_version, predecessor, kind, batches)
            }
            Slot::Data { header, batches } => Self::Data(header, batches),
            Slot::Seal(seal) => Self::Seal(seal),
        }
    }
}

impl From<StoredSlot> for Slot<BatchDescriptor> {
    fn from(slot: StoredSlot) -> Self {
        match slot {
            StoredSlot::Fence => Self::Fence,
            StoredSlot::Claim(header, start, leader_address, format_version, predecessor, kind, batches) => {
                let (zonal, role) = kind.into_parts();
                Self::Claim { header, start, leader_address, format_version, predecessor, zonal, role, batches }
            }
            StoredSlot::Data(header, batches) => Self::Data { header, batches },
            StoredSlot::Seal(seal) => Self::Seal(seal),
        }
    }
}

impl Slot {
    /// As [`Self::encode_at_version`], for a slot that every supported release may read.
    pub fn encode(&self) -> Vec<Bytes> {
        self.encode_at_version(ClusterVersion::V4)
    }

    /// The object is the concatenation of the returned chunks.
    pub fn encode_at_version(&self, version: ClusterVersion) -> Vec<Bytes> {
        if *self == Self::Fence {
            return vec![Bytes::from_static(FENCE_OBJECT)];
        }
        let batches = self.get_batches();
        let descriptors: Vec<BatchDescriptor> =
            batches.iter().map(|batch| (batch.header, batch.payload.len())).collect();
        let envelope = encode_object_of_version(
            ObjectKind::Slot,
            version.get_envelope_version(),
            &StoredSlot::from(self.with_batches(descriptors)),
        );
        std::iter::once(envelope).chain(batches.iter().map(|batch| batch.payload.clone())).collect()
    }

    /// Decodes the object named `slot_number` and verifies every checksum in it.
    pub fn decode(slot_number: SlotNumber, bytes: &Bytes) -> Result<Self, DecodeError> {
        let (envelope, length) = decode_slot_envelope(slot_number, bytes)?;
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

    /// Decodes the envelope at the start of `prefix`, and takes each batch's payload from `find_payload`.
    /// Returns `None` if `prefix` has no intact envelope, or if a payload is not found.
    pub fn decode_prefix(
        slot_number: SlotNumber,
        prefix: &[u8],
        find_payload: impl Fn(&BatchHeader) -> Option<Bytes>,
    ) -> Option<Self> {
        let (envelope, _) = decode_slot_envelope(slot_number, prefix).ok()?;
        let batches = envelope.get_batches().iter();
        let batches = batches.map(|&(header, _)| Some(EncodedBatch { header, payload: find_payload(&header)? }));
        Some(envelope.with_batches(batches.collect::<Option<_>>()?))
    }
}

/// Returns the envelope at the start of `bytes` and its length.
fn decode_slot_envelope(slot_number: SlotNumber, bytes: &[u8]) -> Result<(Slot<BatchDescriptor>, usize), DecodeError> {
    let (envelope, length) = match get_format_version(bytes)? {
        version @ (1 | 2) => {
            let (envelope, length) = decode_envelope::<Format2Slot>(ObjectKind::Slot, bytes)?;
            (envelope.convert(version), length)
        }
        _ => decode_envelope::<StoredSlot>(ObjectKind::Slot, bytes).map(|(slot, length)| (slot.into(), length))?,
    };
    if let Some(header) = envelope.get_header().filter(|header| header.slot_number != slot_number) {
        return Err(DecodeError::Malformed(format!("it was written as slot {}", header.slot_number)));
    }
    Ok((envelope, length))
}

impl<B> Slot<B> {
    fn with_batches<C>(&self, batches: Vec<C>) -> Slot<C> {
        match self {
            Self::Fence => Slot::Fence,
            Self::Seal(seal) => Slot::Seal(seal.clone()),
            &Self::Claim { header, start, ref leader_address, format_version, predecessor, zonal, role, .. } => {
                let leader_address = leader_address.clone();
                Slot::Claim { header, start, leader_address, format_version, predecessor, zonal, role, batches }
            }
            Self::Data { header, .. } => Slot::Data { header: *header, batches },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{EpochId, NodeId};
    use crate::log::{DatabaseSeal, EpochHeader};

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
        };
        assert!(Slot::Data { header, batches: Vec::new() }.encode().concat().len() > FENCE_OBJECT.len());
        assert!(Slot::Seal(DatabaseSeal { successor: None }).encode().concat().len() > FENCE_OBJECT.len());
    }
}
