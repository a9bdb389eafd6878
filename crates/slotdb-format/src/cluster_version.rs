//! The version of a database, which decides what its nodes may store and send.
//!
//! Invariant: every slot, checkpoint and peer link that carries the entry of a raise, or anything after it, has at
//! least the raised version, and so has the archive block with that entry.
//! A release that lacks that version therefore stops before the entry, and cannot take over.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{FORMAT_VERSION, MAX_FORMAT_VERSION, SEGMENTS_VERSION, decode_value, encode_value};
use crate::ids::KeyspaceId;
use crate::log::{Batch, Effect, StateKey, StoredValue};
use crate::model::Value;
use crate::planted_bugs::{PlantedBug, is_planted};

/// The keyspace of the catalog, and the key in it whose value is the version.
pub const CATALOG_KEYSPACE: KeyspaceId = KeyspaceId(0);
pub const CLUSTER_VERSION_KEY: &[u8] = &[0xFC];

pub const PURGE_VERSION_MESSAGE: &str =
    "cannot purge before cluster version 5; upgrade every node, and wait until `slotdb status` shows that version";

/// It only rises, and each value is also the peer protocol version that a node needs to follow the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ClusterVersion {
    /// No version is logged. Release 0.4.0 reads everything that is stored.
    #[default]
    V4,
    /// Release 0.5.0 reads everything that is stored.
    V5,
    V6,
}

impl ClusterVersion {
    pub fn require_v5(self, feature: &str) -> Result<(), crate::model::InvalidInput> {
        if self < Self::V5 {
            return Err(crate::model::InvalidInput(format!(
                "{feature} needs cluster version 5; upgrade every node, and wait until `slotdb status` shows that version"
            )));
        }
        Ok(())
    }

    pub const LATEST: Self = Self::V6;

    /// The highest version that a node with the peer protocol `protocol_version` can follow.
    pub const fn from_protocol_version(protocol_version: u32) -> Self {
        match protocol_version {
            ..=4 => Self::V4,
            5 => Self::V5,
            6.. => Self::V6,
        }
    }

    pub const fn to_number(self) -> u32 {
        match self {
            Self::V4 => 4,
            Self::V5 => 5,
            Self::V6 => 6,
        }
    }

    /// The version in the envelope of a slot that is written at this version.
    pub fn get_envelope_version(self) -> u16 {
        match self {
            Self::V4 => FORMAT_VERSION,
            _ if is_planted(PlantedBug::KeepEnvelopeVersion) => FORMAT_VERSION,
            Self::V5 => SEGMENTS_VERSION,
            Self::V6 => MAX_FORMAT_VERSION,
        }
    }

    /// The effect that raises a database to this version.
    pub fn to_effect(self) -> Effect {
        let value = StoredValue::Live { value: Value::Bytes(encode_value(&self).into()), expires_at: None };
        Effect {
            key: StateKey { keyspace: CATALOG_KEYSPACE, key: Bytes::from_static(CLUSTER_VERSION_KEY) },
            value: Some(value),
        }
    }

    /// The version to which `batch` raises the database, if it does.
    pub fn find_in_batch(batch: &Batch) -> Option<Self> {
        let entries = &batch.entries;
        let index = entries.get_effect_locations().iter().enumerate().rposition(|(index, location)| {
            location.keyspace == CATALOG_KEYSPACE && entries.get_effect_key(index) == CLUSTER_VERSION_KEY
        })?;
        let Some(StoredValue::Live { value, .. }) = entries.get_effect(index).to_inline_effect().value else {
            return None;
        };
        decode_value(value.as_bytes()).ok()
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_number().fmt(formatter)
    }
}
