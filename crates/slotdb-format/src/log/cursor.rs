//! Points in the log from which reading can resume, and the floor below which it cannot.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::RunningHash;
use crate::codec::{DecodeError, ObjectKind, decode_object, encode_object};
use crate::ids::{CheckpointNumber, Position, SlotNumber};
use crate::time::Timestamp;

/// The end of a prefix of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogHead {
    pub position: Position,
    pub hash: RunningHash,
    pub time: Timestamp,
}

/// A committed prefix and the slot from which the rest of the log is read. The default is the
/// start of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogCursor {
    pub head: LogHead,
    /// Every lower slot has landed, and none holds a committed batch past `head`.
    pub resume_slot: SlotNumber,
    /// The window of the last epoch claimed below `resume_slot`; 0 before the first epoch.
    pub window: u32,
}

/// The `floor` object. An absent object means the default. It is only replaced with `If-Match`,
/// and no field ever decreases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Floor {
    /// Lower slots may have been deleted, and may be strays from a stale process.
    pub slot: SlotNumber,
    /// The position of the newest published checkpoint, whose resume slot is at least `slot`.
    pub checkpoint_position: Position,
    /// The number of that checkpoint; 0 if there is none.
    pub checkpoint_number: CheckpointNumber,
}

impl Floor {
    pub fn encode(&self) -> Bytes {
        encode_object(ObjectKind::Floor, self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_object(ObjectKind::Floor, bytes)
    }
}
