//! The object that says whether a mirror's primary may still serve. The mirror's prefix has one, and a third bucket may
//! have another.
//!
//! Invariants:
//! - Its status changes only from `Attached`, by `If-Match`.
//! - The witness of a third bucket changes first. The mirror's follows it to `Promoted`, and a forced removal may detach
//!   it alone.
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, ObjectKind, SEGMENTS_VERSION, decode_object, encode_object_of_version};
use crate::ids::{DatabaseId, Position};

/// With a third bucket, a node of the primary answers for this long after it has sent a read that found no promotion.
pub const WITNESS_LEASE: Duration = super::lease::RENEWAL_INTERVAL.saturating_mul(5);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub primary_id: DatabaseId,
    pub mirror_id: DatabaseId,
    pub status: WitnessStatus,
    /// The prefix of the witness in a third bucket.
    pub third_url: Option<String>,
    /// The fork of a promotion without loss. The mirror's witness gets it before the log continues.
    pub lossless_fork: Option<Position>,
    /// The primary may have stopped waiting for the mirror after any setting up to this revision. Only that of a third
    /// bucket rises, and only while it is `Attached`.
    pub revoked_revision: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WitnessLocation {
    Mirror,
    ThirdBucket,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WitnessStatus {
    Attached,
    /// The primary has an earlier view, and must seal its log.
    Promoted,
    /// The primary no longer reads the witness, so this mirror must not be promoted.
    Detached,
}

/// What a node of a primary finds at the URL of a witness.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WitnessReading {
    Found {
        status: WitnessStatus,
        revoked_revision: u64,
    },
    /// The prefix has no witness of this primary and this mirror. The text is the cause.
    Foreign(String),
    Unavailable(String),
}

impl Witness {
    pub fn new(primary_id: DatabaseId, mirror_id: DatabaseId, third_url: Option<String>) -> Self {
        Self {
            primary_id,
            mirror_id,
            status: WitnessStatus::Attached,
            third_url,
            lossless_fork: None,
            revoked_revision: 0,
        }
    }

    pub fn encode(&self) -> Bytes {
        encode_object_of_version(ObjectKind::Witness, SEGMENTS_VERSION, self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_object(ObjectKind::Witness, bytes)
    }
}
