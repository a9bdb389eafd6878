//! What a checkpoint records of the history before it: older checkpoints, the archive and the progress of a purge.
//!
//! The history starts at the first of the checkpoints. A state in it is the last checkpoint before it, plus the log.

use serde::{Deserialize, Serialize};
use slotdb_format::ids::{CheckpointNumber, Position};
use slotdb_format::log::LogCursor;
use slotdb_format::time::Timestamp;

use crate::archive::{Archive, ArchiveName};

pub const CHECKPOINT_DIRECTORY: &str = "checkpoints";

pub fn get_checkpoint_path(number: CheckpointNumber) -> String {
    format!("{CHECKPOINT_DIRECTORY}/{:020}", number.0)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetainedHistory {
    /// The retained checkpoints before this one, oldest first.
    pub checkpoints: Vec<RetainedCheckpoint>,
    /// The log from the first of them to this one, except for `unarchived`. In a backup it continues past this one.
    pub archive: Archive,
    pub unarchived: Option<UnarchivedLog>,
    /// Its resume slot is the floor's slot.
    pub floor_cursor: LogCursor,
    /// A running total of the archived entries' size. Only differences between checkpoints have a meaning.
    pub log_bytes: u64,
    /// Archive objects that no collector is known to have deleted, each with the checkpoint whose merge replaced it.
    pub replaced_objects: Vec<(CheckpointNumber, ArchiveName)>,
    /// The position of the last checkpoint whose tables differ from its parent's.
    pub tables_changed_at: Position,
    /// All recent checkpoints have the same tables.
    pub is_idle: bool,
    pub purge: PurgeProgress,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetainedCheckpoint {
    pub number: CheckpointNumber,
    /// Set for a base, which a purge or an expiry has written. `number` is then the generation of its new tables.
    pub base_id: Option<u128>,
    pub cursor: LogCursor,
    /// See [`RetainedHistory::log_bytes`].
    pub log_bytes: u64,
    /// Of its manifest, which tells it from a stray of the same number. Formats 1 and 2 did not record it.
    pub checksum: Option<u64>,
}

/// A part of the log that an earlier format has retained in slots. The floor stays before it until it is archived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnarchivedLog {
    pub start: LogCursor,
    pub end: Position,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeProgress {
    /// The purge to which `stage` refers. The catalog may have a later one, which waits for it.
    pub position: Position,
    pub stage: PurgeStage,
    /// No object holds a value that was deleted or overwritten at or before this position.
    pub finished_position: Position,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum PurgeStage {
    #[default]
    Finished,
    /// The sweep removes conflicts, and the text of users in verdicts.
    Sweeping,
    /// Compaction removes the garbage of the checkpoints up to this time.
    Compacting(Timestamp),
    /// The checkpoints from this position on hold no purged value. Their predecessors are still retained.
    Rebasing(Position),
    /// From this checkpoint on, nothing retained holds a purged value. Once its generation is settled, a collection
    /// deletes every other object that does.
    Collecting(CheckpointNumber),
}

impl RetainedCheckpoint {
    pub fn to_path(&self) -> String {
        let path = get_checkpoint_path(self.number);
        self.base_id.map_or(path.clone(), |id| format!("{path}-{id:032x}"))
    }
}

impl PurgeProgress {
    /// Whether the purge still needs the checkpoints and the archive objects before its position.
    pub(crate) fn needs_source(&self) -> bool {
        !matches!(self.stage, PurgeStage::Finished) && !self.is_collecting()
    }

    pub fn is_collecting(&self) -> bool {
        matches!(self.stage, PurgeStage::Collecting(_))
    }
}
