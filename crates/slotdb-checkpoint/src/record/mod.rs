//! The checkpoint object and the names of the objects that it refers to.

mod legacy;

use std::sync::Arc;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::codec::{
    DecodeError, FORMAT_VERSION, HASHED_KEYS_VERSION, ObjectKind, decode_object, encode_object_of_version,
    get_format_version,
};
use slotdb_format::ids::{CheckpointNumber, SlotNumber};
use slotdb_format::log::{Floor, LogCursor, LogHead, LogPoint};
use slotdb_format::time::Timestamp;
use slotdb_lsm::SharedBase;
use slotdb_lsm::table::{Manifest, TableCache, TableName, TableReader};
use slotdb_txn::{Catalog, Checkpoint, ValidatingReader};
use xxhash_rust::xxh3::xxh3_64;

use crate::ports::StorageError;
use crate::retained::{RetainedCheckpoint, RetainedHistory, get_checkpoint_path};

/// The floor of a backup or restore names this checkpoint until the copy is complete.
pub const INCOMPLETE_COPY: CheckpointNumber = CheckpointNumber(u64::MAX);

/// The default is checkpoint 0, the empty database.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointRecord {
    pub number: CheckpointNumber,
    pub cursor: LogCursor,
    /// A collector has deleted the slots below this number. Only earlier releases use it.
    pub collected_below: SlotNumber,
    pub catalog: Arc<Catalog>,
    pub engine: EngineState,
    pub history: RetainedHistory,
}

impl CheckpointRecord {
    pub fn encode(&self) -> Bytes {
        let cluster_version = self.catalog.get_cluster_version();
        if cluster_version >= ClusterVersion::V5 {
            let body = (self, self.engine.next_due_at, self.engine.has_hashed_keys, self.catalog.get_extension());
            return match self.engine.value_loss {
                ValueLoss::None => {
                    encode_object_of_version(ObjectKind::Checkpoint, cluster_version.to_number() as u16, &body)
                }
                // Also before the raise: an earlier release would take a marker for a value.
                loss => {
                    let version = cluster_version.max(ClusterVersion::V6).to_number() as u16;
                    encode_object_of_version(
                        ObjectKind::Checkpoint,
                        version,
                        &(body, loss, self.engine.last_marker_time),
                    )
                }
            };
        }
        let version = if self.engine.has_hashed_keys { HASHED_KEYS_VERSION } else { FORMAT_VERSION };
        encode_object_of_version(ObjectKind::Checkpoint, version, &(self, self.engine.next_due_at))
    }

    pub fn decode(number: CheckpointNumber, bytes: &[u8]) -> Result<Self, DecodeError> {
        let version = get_format_version(bytes)?;
        let mut has_hashed_keys = version == HASHED_KEYS_VERSION;
        let (mut record, next_due_at): (Self, _) = match version {
            // The tables of format 1 are due to be rewritten, and the sweep to erase the copies of row content in both.
            1 | 2 => (legacy::decode_record(version, bytes)?, Some(Timestamp(0))),
            FORMAT_VERSION | HASHED_KEYS_VERSION => decode_object(ObjectKind::Checkpoint, bytes)?,
            _ => {
                let (mut record, next_due_at, extension, value_loss, last_marker_time): (Self, _, _, _, _);
                ((record, next_due_at, has_hashed_keys, extension), value_loss, last_marker_time) =
                    decode_body_with_loss(bytes)?;
                (record.engine.value_loss, record.engine.last_marker_time) = (value_loss, last_marker_time);
                Arc::make_mut(&mut record.catalog).set_extension(extension);
                (record, next_due_at)
            }
        };
        (record.engine.next_due_at, record.engine.has_hashed_keys) = (next_due_at, has_hashed_keys);
        record.catalog.validate_keyspaces()?;
        if record.number != number {
            return Err(DecodeError::Malformed(format!("it was written as checkpoint {}", record.number)));
        }
        Ok(record)
    }

    /// The floor that publishes this checkpoint.
    pub fn to_floor(&self) -> Floor {
        Floor {
            slot: self.history.floor_cursor.resume_slot,
            checkpoint_position: self.cursor.head.position,
            checkpoint_number: self.number,
        }
    }

    /// The start of the history that is retained once this checkpoint is published.
    pub fn get_oldest_head(&self) -> LogHead {
        self.history.checkpoints.first().map_or(self.cursor, |oldest| oldest.cursor).head
    }

    /// The retained checkpoints, oldest first. The last is this one.
    pub fn iter_retained(&self) -> impl DoubleEndedIterator<Item = RetainedCheckpoint> {
        self.history.checkpoints.iter().copied().chain([self.to_retained()])
    }

    /// The last retained checkpoint from which the log reaches `point`.
    pub fn find_checkpoint(&self, point: LogPoint) -> Result<RetainedCheckpoint, StorageError> {
        let found = self.iter_retained().rfind(|checkpoint| point.is_at_or_after(&checkpoint.cursor.head));
        found.ok_or(StorageError::NotRetained { oldest_position: self.get_oldest_head().position })
    }

    /// This checkpoint, as a later one refers to it.
    pub fn to_retained(&self) -> RetainedCheckpoint {
        let (log_bytes, checksum) = (self.history.log_bytes, Some(xxh3_64(&self.engine.metadata)));
        RetainedCheckpoint { number: self.number, base_id: None, cursor: self.cursor, log_bytes, checksum }
    }

    pub fn to_checkpoint(&self, reader: SharedBase) -> Checkpoint {
        // The entry that causes the next checkpoint must come after this one's.
        let next_due_at = self.engine.next_due_at.map(|due_at| due_at.max(self.cursor.head.time.add_offset_ms(1)));
        let reader = Arc::new(ValidatingReader(reader));
        let checkpoint = Checkpoint { cursor: self.cursor, catalog: self.catalog.clone(), reader, next_due_at };
        if self.engine.has_hashed_keys { checkpoint.with_hashed_keys() } else { checkpoint }
    }

    pub fn open_reader(&self, cache: &Arc<TableCache>) -> Result<Arc<TableReader>, StorageError> {
        Ok(cache.open_reader(&self.decode_manifest()?))
    }

    pub fn decode_manifest(&self) -> Result<Manifest, StorageError> {
        Manifest::decode(&self.engine.metadata)
            .map_err(|source| StorageError::Damaged { path: get_checkpoint_path(self.number), source })
    }
}

/// The body may end before either of the two fields that follow it.
fn decode_body_with_loss<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, ValueLoss, Timestamp), DecodeError> {
    let kind = ObjectKind::Checkpoint;
    match decode_object(kind, bytes) {
        Err(DecodeError::Malformed(_)) => match decode_object(kind, bytes) {
            Err(DecodeError::Malformed(_)) => decode_object(kind, bytes),
            result => result.map(|(body, value_loss)| (body, value_loss, Timestamp(0))),
        },
        result => result.map(|body| (body, ValueLoss::None, Timestamp(0))),
    }
}

/// The rows of one checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EngineState {
    /// Every object that the state needs.
    pub tables: Vec<TableName>,
    /// A table of a lower generation that is not in `tables` is in no later checkpoint. This is at
    /// most the next checkpoint's number, and lower while a compaction holds unpublished output.
    pub settled_below: CheckpointNumber,
    /// The encoded [`Manifest`].
    pub metadata: Bytes,
    /// When compaction or garbage collection needs another checkpoint. It is stored after the record, which format 1 ends with.
    #[serde(skip)]
    pub next_due_at: Option<Timestamp>,
    /// A purge has hashed a key in these tables or in earlier ones. Format 4 stores it as the version of the envelope.
    #[serde(skip)]
    pub has_hashed_keys: bool,
    /// From format 6 on, it and the next field end the checkpoint unless it is `None`.
    #[serde(skip)]
    pub value_loss: ValueLoss,
    /// No batch with a later log time has a marker that a checkpointer has written up to this checkpoint.
    #[serde(skip)]
    pub last_marker_time: Timestamp,
}

/// Whether these tables or earlier ones have had the marker of a lost value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ValueLoss {
    #[default]
    None,
    Marked,
    /// The checkpointer of this mirror has written a marker, so its primary may have the value.
    MarkedByMirror,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marker_before_the_raise_to_version_6_gives_the_envelope_that_version() {
        for (value_loss, expected) in [(ValueLoss::None, 5), (ValueLoss::Marked, 6)] {
            let mut record = CheckpointRecord::default();
            Arc::make_mut(&mut record.catalog).apply_effect(&ClusterVersion::V5.to_effect());
            record.engine.value_loss = value_loss;
            record.engine.last_marker_time = Timestamp(if value_loss == ValueLoss::None { 0 } else { 7 });
            assert_eq!(get_format_version(&record.encode()), Ok(expected));
            assert_eq!(CheckpointRecord::decode(record.number, &record.encode()), Ok(record));
        }
    }
}
