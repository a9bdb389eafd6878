//! The object in a mirror's prefix that says whether its primary may still serve.
//!
//! Invariant: it changes only from `Attached`, by `If-Match`.
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, MAX_FORMAT_VERSION, ObjectKind, decode_object, encode_object_of_version};
use crate::ids::DatabaseId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub primary_id: DatabaseId,
    pub mirror_id: DatabaseId,
    /// The view of the mirror's log, or the one that its promotion starts.
    pub view: u32,
    pub status: WitnessStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WitnessStatus {
    Attached,
    /// The primary has an earlier view, and must seal its log.
    Promoted,
    /// The primary no longer reads the witness, so this mirror must not be promoted.
    Detached,
}

/// What a node of a primary finds at the URL of its mirror.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WitnessReading {
    Found(WitnessStatus),
    /// The prefix has no witness of this primary and this mirror. The text is the cause.
    Foreign(String),
    Unavailable(String),
}

impl Witness {
    pub fn encode(&self) -> Bytes {
        encode_object_of_version(ObjectKind::Witness, MAX_FORMAT_VERSION, self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_object(ObjectKind::Witness, bytes)
    }
}
