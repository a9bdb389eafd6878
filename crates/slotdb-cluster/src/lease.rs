//! The lease object. It says who tries to lead and where; it decides nothing.
//!
//! From format 2 on, a [`ClockReading`] follows the lease in the same envelope.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use slotdb_format::codec::{DecodeError, ObjectKind, decode_object, encode_object, get_format_version};
use slotdb_format::ids::{NodeId, SlotNumber};
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest};
use slotdb_format::time::Instant;

use super::clock::ClockReading;

/// Some stores refuse to overwrite an object more often.
pub(super) const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lease {
    pub node_id: NodeId,
    pub address: String,
    /// The holder's monotonic clock. It makes each renewal a different object.
    pub renewed_at: Instant,
    pub has_followers: bool,
    /// Every lower slot had landed. It tells slots that were deleted from outside from the end of the log.
    pub resume_slot: SlotNumber,
}

/// The slot below which the lease object in `bytes` shows every slot to have landed.
pub fn decode_complete_below(bytes: &[u8]) -> Result<SlotNumber, DecodeError> {
    Ok(decode_body(bytes)?.0.resume_slot)
}

/// A lease without a holder, for a copy of a database. It records that every slot below `resume_slot` has
/// landed, and continues the log time of `source_lease`.
pub fn encode_vacant_lease(resume_slot: SlotNumber, source_lease: Option<&[u8]>) -> Bytes {
    let (node_id, address, renewed_at) = (NodeId(0), String::new(), Instant(0));
    Lease { node_id, address, renewed_at, has_followers: false, resume_slot }
        .encode(source_lease.and_then(decode_clock_reading))
}

/// The reading from which log time continues after a restart of all nodes.
pub(super) fn decode_clock_reading(bytes: &[u8]) -> Option<ClockReading> {
    decode_body(bytes).ok()?.1
}

fn decode_body(bytes: &[u8]) -> Result<(Lease, Option<ClockReading>), DecodeError> {
    match get_format_version(bytes)? {
        1 => Ok((decode_object(ObjectKind::Lease, bytes)?, None)),
        _ => decode_object(ObjectKind::Lease, bytes),
    }
}

impl Lease {
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Ok(decode_body(bytes)?.0)
    }

    pub fn to_request(&self, condition: PutCondition, reading: Option<ClockReading>) -> StoreRequest {
        StoreRequest::Put { name: ObjectName::Lease, chunks: vec![self.encode(reading)], condition }
    }

    fn encode(&self, reading: Option<ClockReading>) -> Bytes {
        encode_object(ObjectKind::Lease, &(self, reading))
    }
}
