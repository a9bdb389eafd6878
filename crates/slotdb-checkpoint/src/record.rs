//! The checkpoint object and the names of the objects that it refers to.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use slotdb_format::codec::{DecodeError, ObjectKind, decode_object, encode_object};
use slotdb_format::ids::{CheckpointNumber, SlotNumber};
use slotdb_format::log::{Floor, LogCursor};
use slotdb_lsm::SharedBase;
use slotdb_txn::{Catalog, Checkpoint};

pub const CHECKPOINT_DIRECTORY: &str = "checkpoints";
pub const TABLE_DIRECTORY: &str = "tables";

/// The floor of a backup or restore names this checkpoint until the copy is complete.
pub const INCOMPLETE_COPY: CheckpointNumber = CheckpointNumber(u64::MAX);

pub fn get_checkpoint_path(number: CheckpointNumber) -> String {
    format!("{CHECKPOINT_DIRECTORY}/{:020}", number.0)
}

/// The default is checkpoint 0, the empty database.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointRecord {
    pub number: CheckpointNumber,
    pub cursor: LogCursor,
    /// The oldest checkpoint that is retained once this one is published, and its cursor.
    pub oldest_number: CheckpointNumber,
    pub oldest_cursor: LogCursor,
    /// A collector has deleted the slots below this number. It only shortens the next listing.
    pub collected_below: SlotNumber,
    pub catalog: Arc<Catalog>,
    pub engine: EngineState,
}

impl CheckpointRecord {
    pub fn encode(&self) -> Bytes {
        encode_object(ObjectKind::Checkpoint, self)
    }

    pub fn decode(number: CheckpointNumber, bytes: &[u8]) -> Result<Self, DecodeError> {
        let record: Self = decode_object(ObjectKind::Checkpoint, bytes)?;
        if record.number != number {
            return Err(DecodeError::Malformed(format!("it was written as checkpoint {}", record.number)));
        }
        Ok(record)
    }

    /// The floor that publishes this checkpoint.
    pub fn to_floor(&self) -> Floor {
        Floor {
            slot: self.oldest_cursor.resume_slot,
            checkpoint_position: self.cursor.head.position,
            checkpoint_number: self.number,
        }
    }

    pub fn to_checkpoint(&self, reader: SharedBase) -> Checkpoint {
        Checkpoint { cursor: self.cursor, catalog: self.catalog.clone(), reader }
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
    /// Opaque to the protocol.
    pub metadata: Bytes,
}

/// An immutable object of the engine. `Display` gives its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableName {
    /// The first checkpoint that could have included the table.
    pub generation: CheckpointNumber,
    /// Random, so that no name is written twice.
    #[serde(with = "postcard::fixint::le")]
    pub id: u128,
}

impl fmt::Display for TableName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{TABLE_DIRECTORY}/{:020}-{:032x}", self.generation.0, self.id)
    }
}
