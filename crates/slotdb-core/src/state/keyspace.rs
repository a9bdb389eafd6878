//! The reserved keyspaces and the encodings of their keys and values. Part of the stored format.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Record;
use crate::codec::{decode_value, encode_value};
use crate::ids::{KeyspaceId, Position, WriterId};
use crate::log::{Effect, Entry, StateKey, StoredValue};
use crate::model::{Key, Row, Value};
use crate::time::Timestamp;

/// Table name to table definition. The empty key holds the retention settings.
pub const CATALOG: KeyspaceId = KeyspaceId(0);
/// Writer id to writer record. Derived from the entries' origins, so it has no logged effects.
/// The empty key holds the progress of the sweep.
pub const WRITERS: KeyspaceId = KeyspaceId(1);
/// Idempotency key to payload hash and outcome.
pub const IDEMPOTENCY_KEYS: KeyspaceId = KeyspaceId(2);
/// Log time of first use, then idempotency key. Values are empty.
pub const IDEMPOTENCY_KEY_TIMES: KeyspaceId = KeyspaceId(3);
/// Position to the direct insert that was not applied there.
pub const CONFLICTS: KeyspaceId = KeyspaceId(4);
/// Expiry time, table keyspace, then row key, for exactly the stored rows with an expiry. Values are empty.
pub const EXPIRIES: KeyspaceId = KeyspaceId(5);
/// Lower keyspaces are reserved.
pub const FIRST_USER_KEYSPACE: KeyspaceId = KeyspaceId(16);

/// The keyspace of the table or index that the entry at `position` creates.
pub(super) fn allocate_keyspace(position: Position) -> KeyspaceId {
    FIRST_USER_KEYSPACE + position.0
}

pub(super) fn create_writer_key(writer_id: WriterId) -> StateKey {
    StateKey { keyspace: WRITERS, key: Bytes::copy_from_slice(&writer_id.0.to_be_bytes()) }
}

pub(super) fn create_expiry_key(expires_at: Timestamp, row_key: &StateKey) -> StateKey {
    let key = [&expires_at.0.to_be_bytes()[..], &row_key.keyspace.0.to_be_bytes(), &row_key.key].concat();
    StateKey { keyspace: EXPIRIES, key: key.into() }
}

/// The inverse of [`create_expiry_key`].
pub(super) fn parse_expiry_key(key: &Bytes) -> (Timestamp, StateKey) {
    let (expires_at, suffix) = split_ordered_key(key);
    let (keyspace, key) = split_ordered_key(&suffix);
    (Timestamp(expires_at), StateKey { keyspace: KeyspaceId(keyspace), key })
}

/// A key that sorts by `number`, then by `suffix`.
pub(super) fn create_ordered_key(number: u64, suffix: &[u8]) -> Bytes {
    [&number.to_be_bytes(), suffix].concat().into()
}

/// The inverse of [`create_ordered_key`].
pub(super) fn split_ordered_key(key: &Bytes) -> (u64, Bytes) {
    (u64::from_be_bytes(*key.first_chunk().expect("an ordered key starts with 8 bytes")), key.slice(8..))
}

/// The effect that stores `value` in a reserved keyspace.
pub(super) fn create_effect<T: Serialize>(key: StateKey, value: &T) -> Effect {
    Effect { key, value: Some(encode_stored_value(value)) }
}

pub(super) fn encode_stored_value<T: Serialize>(value: &T) -> StoredValue {
    StoredValue::Live { value: Value::Bytes(encode_value(value).into()), expires_at: None }
}

/// Panics on a value that [`encode_stored_value`] did not produce; stored data is checksummed and versioned.
pub(super) fn decode_stored_value<T: DeserializeOwned>(stored: &StoredValue) -> T {
    let StoredValue::Live { value, .. } = stored else { panic!("a reserved keyspace holds a tombstone") };
    decode_value(value.as_bytes()).expect("a value in a reserved keyspace has that keyspace's type")
}

impl StoredValue {
    /// The value, unless this is a tombstone or has expired at log time `time`.
    pub(super) fn get_live_value(&self, time: Timestamp) -> Option<&Value> {
        match self {
            Self::Live { value, expires_at } if expires_at.is_none_or(|expires_at| time < expires_at) => Some(value),
            _ => None,
        }
    }

    pub(super) fn get_expiry(&self) -> Option<Timestamp> {
        match self {
            Self::Live { expires_at, .. } => *expires_at,
            Self::Tombstone => None,
        }
    }

    pub fn get_value_bytes(&self) -> usize {
        match self {
            Self::Live { value, .. } => value.as_bytes().len(),
            Self::Tombstone => 0,
        }
    }
}

impl Record {
    /// The row that a read at log time `time` sees.
    pub(super) fn into_row(self, key: Bytes, time: Timestamp) -> Option<Row> {
        self.value.get_live_value(time)?;
        let StoredValue::Live { value, expires_at } = self.value else { return None };
        Some(Row { key: Key::from_encoded(key), value, version: self.version, expires_at })
    }
}

impl Entry {
    /// Encoded size of an outcome other than `Committed`.
    pub(super) fn get_outcome_bytes(&self) -> usize {
        self.origin.as_ref().map_or(0, |origin| origin.outcome.get_failure_bytes())
    }
}

impl Effect {
    /// Size of the key and the value, without framing.
    pub(super) fn get_payload_bytes(&self) -> usize {
        self.key.key.len() + self.value.as_ref().map_or(0, StoredValue::get_value_bytes)
    }
}
