//! Effects that borrow from the buffer of their batch. Each type decodes what its owned form encodes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Effect, StateKey, StoredValue};
use crate::block::{Record, RecordRef};
use crate::codec::{BorrowedBytes, take_value};
use crate::ids::{KeyspaceId, Position};
use crate::model::Value;
use crate::time::Timestamp;

/// Shorter keys and values are copied out of a batch, so that holding one does not retain the whole batch.
const MIN_SHARED_BYTES: usize = 4096;

/// Equal on every machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyHash(pub u64);

impl KeyHash {
    #[inline]
    pub fn new(keyspace: KeyspaceId, key: &[u8]) -> Self {
        Self(xxh3_64_with_seed(key, keyspace.0))
    }
}

/// A borrowed [`Effect`].
#[derive(Clone, Copy, Deserialize)]
pub struct EffectRef<'a> {
    pub keyspace: KeyspaceId,
    pub key: &'a [u8],
    #[serde(borrow)]
    value: Option<StoredValueRef<'a>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum StoredValueRef<'a> {
    Live {
        #[serde(borrow)]
        value: ValueRef<'a>,
        expires_at: Option<Timestamp>,
    },
    Tombstone,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum ValueRef<'a> {
    Json(#[serde(serialize_with = "serialize_slice")] &'a [u8]),
    Bytes(#[serde(serialize_with = "serialize_slice")] &'a [u8]),
}

fn serialize_slice<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl<'a> EffectRef<'a> {
    /// `bytes` starts at an effect of a validated batch.
    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Self {
        take_value(bytes).expect("a batch is validated when it is decoded").0
    }

    /// The keyspace and the key that [`Self::decode`] returns, without reading the end of the value.
    #[inline]
    pub fn decode_key(bytes: &'a [u8]) -> (KeyspaceId, &'a [u8]) {
        take_value(bytes).expect("a batch is validated when it is decoded").0
    }

    /// Size of the key and the value, without framing.
    pub fn get_payload_bytes(&self) -> usize {
        match self.value {
            Some(StoredValueRef::Live { value: ValueRef::Json(bytes) | ValueRef::Bytes(bytes), .. }) => {
                self.key.len() + bytes.len()
            }
            Some(StoredValueRef::Tombstone) | None => self.key.len(),
        }
    }

    /// `version` is the position of the effect's entry.
    #[inline]
    pub fn to_record_ref(&self, version: Position) -> RecordRef<'a> {
        match self.value {
            Some(StoredValueRef::Live { value: ValueRef::Json(bytes), expires_at }) => {
                RecordRef::Json { value: BorrowedBytes(bytes), version, expires_at }
            }
            Some(StoredValueRef::Live { value: ValueRef::Bytes(bytes), expires_at }) => {
                RecordRef::Bytes { value: BorrowedBytes(bytes), version, expires_at }
            }
            Some(StoredValueRef::Tombstone) => RecordRef::Tombstone { version },
            None => RecordRef::Removed,
        }
    }

    /// `None` for a removal. `owner` is as in [`Self::to_value`].
    pub fn to_record(&self, version: Position, owner: Option<&Bytes>) -> Option<Record> {
        self.to_value(owner).map(|value| Record { version, value })
    }

    /// `None` for a removal. A large value shares `owner`, the buffer that `self` borrows from. Any other is copied.
    pub fn to_value(&self, owner: Option<&Bytes>) -> Option<StoredValue> {
        let to_bytes = |bytes: &[u8]| match owner {
            Some(owner) if bytes.len() >= MIN_SHARED_BYTES => owner.slice_ref(bytes),
            _ => Bytes::copy_from_slice(bytes),
        };
        let StoredValueRef::Live { value, expires_at } = self.value? else { return Some(StoredValue::Tombstone) };
        let value = match value {
            ValueRef::Json(bytes) => Value::Json(to_bytes(bytes)),
            ValueRef::Bytes(bytes) => Value::Bytes(to_bytes(bytes)),
        };
        Some(StoredValue::Live { value, expires_at })
    }

    pub fn to_state_key(&self) -> StateKey {
        StateKey { keyspace: self.keyspace, key: Bytes::copy_from_slice(self.key) }
    }

    /// Copies the key and the value.
    pub fn to_effect(&self) -> Effect {
        Effect { key: self.to_state_key(), value: self.to_value(None) }
    }
}
