//! The object `direct-path`. While it is closed, every direct insert that an epoch up to `claim_slot` has confirmed is committed.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, ObjectKind, decode_object, encode_object};
use crate::ids::SlotNumber;

/// No two writes have the same `claim_slot` and `write_number`, so no version of the object repeats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectPathRecord {
    pub is_open: bool,
    pub claim_slot: SlotNumber,
    pub write_number: u64,
}

impl DirectPathRecord {
    /// Whether the epoch of `claim_slot` has closed it.
    pub fn is_closed_by(&self, claim_slot: Option<SlotNumber>) -> bool {
        !self.is_open && Some(self.claim_slot) == claim_slot
    }

    pub fn encode(&self) -> Bytes {
        encode_object(ObjectKind::DirectPath, self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_object(ObjectKind::DirectPath, bytes)
    }
}
