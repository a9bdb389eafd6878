//! State keys and records as the engine's keys and values.
//!
//! ```text
//! key   = keyspace: u64 BE | key bytes
//! value = postcard(RecordHeader) | value bytes
//! ```

use serde::{Deserialize, Serialize};
use slatedb::{RowEntry, ValueDeletable};
use slotdb_format::block::{Record, RecordRef, RowBlock, RowBlockBuilder};
use slotdb_format::codec::{BorrowedBytes, DecodeError, append_value, take_value};
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::StoredValue;
use slotdb_format::model::Value;
use slotdb_format::time::Timestamp;
use smallvec::SmallVec;

/// Typical keys stay on the stack.
pub type EngineKey = SmallVec<[u8; 96]>;

#[derive(Serialize, Deserialize)]
struct RecordHeader {
    version: Position,
    kind: RecordKind,
    expires_at: Option<Timestamp>,
}

#[derive(Serialize, Deserialize)]
enum RecordKind {
    Json,
    Bytes,
    Tombstone,
}

pub fn encode_key(keyspace: KeyspaceId, key: &[u8]) -> EngineKey {
    let mut encoded = EngineKey::from_slice(&keyspace.0.to_be_bytes());
    encoded.extend_from_slice(key);
    encoded
}

pub fn append_record(record: &Record, buffer: Vec<u8>) -> Vec<u8> {
    let (kind, expires_at, payload) = match &record.value {
        StoredValue::Live { value: Value::Json(bytes), expires_at } => (RecordKind::Json, *expires_at, &bytes[..]),
        StoredValue::Live { value: Value::Bytes(bytes), expires_at } => (RecordKind::Bytes, *expires_at, &bytes[..]),
        StoredValue::Tombstone => (RecordKind::Tombstone, None, &[][..]),
    };
    let mut buffer = append_value(&RecordHeader { version: record.version, kind, expires_at }, buffer);
    buffer.extend_from_slice(payload);
    buffer
}

pub fn decode_block(rows: &[RowEntry]) -> Result<RowBlock, DecodeError> {
    let payload_bytes = rows.iter().map(|row| row.key.len() + row.value.len()).sum();
    let mut builder = RowBlockBuilder::with_capacity(rows.len(), payload_bytes);
    for row in rows {
        let (keyspace, key) = row.key.split_first_chunk().ok_or(DecodeError::Truncated)?;
        let record = match &row.value {
            ValueDeletable::Value(encoded) => decode_record(encoded)?,
            _ => RecordRef::Removed,
        };
        builder.append_entry(KeyspaceId(u64::from_be_bytes(*keyspace)), key, record);
    }
    Ok(builder.finish())
}

fn decode_record(encoded: &[u8]) -> Result<RecordRef<'_>, DecodeError> {
    let (RecordHeader { version, kind, expires_at }, payload) = take_value(encoded)?;
    Ok(match kind {
        RecordKind::Json => RecordRef::Json { value: BorrowedBytes(payload), version, expires_at },
        RecordKind::Bytes => RecordRef::Bytes { value: BorrowedBytes(payload), version, expires_at },
        RecordKind::Tombstone => RecordRef::Tombstone { version },
    })
}
