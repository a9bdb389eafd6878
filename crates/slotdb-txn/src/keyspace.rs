//! The reserved keyspaces and the encodings of their keys and values. Part of the stored format.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use slotdb_format::cluster_version::CATALOG_KEYSPACE;
use slotdb_format::codec::{DecodeError, decode_value, encode_value};
use slotdb_format::ids::{KeyspaceId, Position, WriterId};
use slotdb_format::log::{Effect, StateKey, StoredOutcome, StoredValue};
use slotdb_format::model::Value;
use slotdb_format::time::Timestamp;
use slotdb_lsm::RangeTombstone;

/// Table name to table definition. The empty key holds the retention settings, and the key 0xFF the last drop of a table.
pub const CATALOG: KeyspaceId = CATALOG_KEYSPACE;
/// Writer id to writer record. Derived from the entries' origins, so it has no logged effects.
/// The empty key holds the progress of the sweep.
pub const WRITERS: KeyspaceId = KeyspaceId(1);
/// Idempotency key, or its hash after a purge, to payload hash and outcome.
pub const IDEMPOTENCY_KEYS: KeyspaceId = KeyspaceId(2);
/// Log time of first use, then idempotency key. Values are empty.
pub const IDEMPOTENCY_KEY_TIMES: KeyspaceId = KeyspaceId(3);
/// Position to the direct insert that was not applied there.
pub const CONFLICTS: KeyspaceId = KeyspaceId(4);
/// Expiry time, table keyspace, then row key, for the stored rows with an expiry. Values are empty; until the sweep
/// has passed, one of format 2 may hold the row's index keys, and the table may have been dropped.
pub const EXPIRIES: KeyspaceId = KeyspaceId(5);
/// The range tombstones that one entry adds to the catalog, numbered from 0.
pub const RANGE_TOMBSTONES: KeyspaceId = KeyspaceId(6);
/// The request of the last purge that keys be hashed, and the progress of that pass.
pub const KEY_HASHING: KeyspaceId = KeyspaceId(7);
/// Lower keyspaces are reserved.
pub const FIRST_USER_KEYSPACE: KeyspaceId = KeyspaceId::FIRST_USER;

/// A value of [`IDEMPOTENCY_KEYS`]. The record's version is the position of the verdict.
#[derive(Serialize, Deserialize)]
pub(super) struct KeyRecord {
    /// `None` if the key was resolved before any transaction used it.
    pub payload_hash: Option<[u8; 16]>,
    pub outcome: StoredOutcome,
}

/// The keyspace of the table or index that the entry at `position` creates. It is that table's or index's id, and is never reused.
pub(super) fn allocate_keyspace(position: Position) -> KeyspaceId {
    FIRST_USER_KEYSPACE + position.0
}

/// The inverse of [`allocate_keyspace`].
pub(super) fn get_creation_position(keyspace: KeyspaceId) -> Position {
    Position(keyspace.0 - FIRST_USER_KEYSPACE.0)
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

/// The keyspace of the row that a key of [`EXPIRIES`] names.
pub(super) fn get_expiring_keyspace(key: &[u8]) -> KeyspaceId {
    KeyspaceId(u64::from_be_bytes(*key[8..].first_chunk().expect("an expiry key starts with 16 bytes")))
}

/// The key of the row that a key of [`EXPIRIES`] names.
pub(super) fn get_expiring_key(key: &[u8]) -> &[u8] {
    &key[16..]
}

/// The effects that log `tombstones`, which are all that their entry has.
pub(super) fn create_tombstone_effects(
    tombstones: impl IntoIterator<Item = RangeTombstone>,
) -> impl Iterator<Item = Effect> {
    (0..).zip(tombstones).map(|(number, tombstone)| {
        create_effect(StateKey { keyspace: RANGE_TOMBSTONES, key: create_ordered_key(number, &[]) }, &tombstone)
    })
}

/// The time that a key of [`EXPIRIES`] or [`IDEMPOTENCY_KEY_TIMES`] starts with.
pub(super) fn get_key_time(key: &[u8]) -> Timestamp {
    Timestamp(u64::from_be_bytes(*key.first_chunk().expect("a key that is ordered by time starts with 8 bytes")))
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

/// For a value that [`encode_stored_value`] has produced, or that [`crate::reserved_records`] has validated.
pub(super) fn decode_stored_value<T: DeserializeOwned>(stored: &StoredValue) -> T {
    try_decode_stored_value(stored).expect("a value in a reserved keyspace is validated when it is read")
}

pub(super) fn try_decode_stored_value<T: DeserializeOwned>(stored: &StoredValue) -> Result<T, DecodeError> {
    decode_value(get_stored_bytes(stored)?)
}

pub(super) fn get_stored_bytes(stored: &StoredValue) -> Result<&[u8], DecodeError> {
    match stored {
        StoredValue::Live { value, .. } => Ok(value.as_bytes()),
        StoredValue::Tombstone => Err(DecodeError::Malformed("a reserved keyspace holds a tombstone".to_owned())),
    }
}
