//! The engine's part of a checkpoint object: which tables hold the state, and SlateDB's manifest.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use slotdb_checkpoint::{CheckpointRecord, StorageError, TableName, get_checkpoint_path};
use slotdb_format::codec::decode_value;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Layout {
    /// Newest first. The tables of one run are sorted and do not overlap.
    pub runs: Vec<Vec<TableDescriptor>>,
    /// Only a writer reads this. Its id is 0 if the tree has never been written.
    pub manifest_id: u64,
    pub manifest: Bytes,
    /// The writer's clock, which is at or after every time in the manifest.
    pub clock_ms: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableDescriptor {
    pub name: TableName,
    pub byte_count: u64,
    /// The data blocks precede the filter. The index and the footer follow it.
    pub filter_range: Range<u64>,
    pub first_key: Bytes,
    pub last_key: Bytes,
}

impl Layout {
    pub fn decode(record: &CheckpointRecord) -> Result<Self, StorageError> {
        if record.engine.metadata.is_empty() {
            return Ok(Self::default());
        }
        decode_value(&record.engine.metadata)
            .map_err(|source| StorageError::Damaged { path: get_checkpoint_path(record.number), source })
    }
}
