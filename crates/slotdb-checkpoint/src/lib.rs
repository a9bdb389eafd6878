//! Publishing checkpoints, archiving the log, raising the floor and collecting garbage.
//!
//! Checkpoints form one chain: number `n + 1` is derived from number `n`, is written create-only,
//! and takes effect when `If-Match` moves the floor from `n` to it. Any number of processes may run
//! these functions at once and pause anywhere. Clocks decide only how much history is retained.
//!
//! Invariants:
//! - Nothing is deleted until a floor that makes it unreachable has landed.
//! - A deletion is justified by a fact that stays true forever, so a late one is harmless.
//! - The floor passes a slot only in a checkpoint whose archive has that slot's batches, or has given them up.
//! - A checkpoint object that is not retained may be a stray from a stale process. Nothing uses a stray.
//!
//! The functions are asynchronous but need no runtime.

mod archive;
mod checkpointer;
mod collect;
mod collect_listed;
mod collect_slots;
mod collect_zonal;
mod engine;
mod jobs;
mod late_copies;
mod lost_values;
mod ports;
mod publish;
mod purge;
mod read;
mod record;
mod recovery;
mod retained;
mod retained_tables;
mod retention;
mod segment_fetcher;
mod segment_overwrite;

pub use archive::{
    ARCHIVE_DIRECTORY, Archive, ArchiveConfig, ArchiveName, ArchiveReader, ArchiveScan, ArchiveWriter, BatchFilter,
    Span, decode_block,
};
pub use checkpointer::{Checkpointer, SlotStep};
pub use collect::{CollectionProgress, Collector};
pub use collect_zonal::{ZonalCollector, is_full_listing_due};
pub use engine::{Engine, REPLAY_STEP_BYTES};
pub use jobs::{JobConfig, JobCounters, JobNetwork, JobWorker, LayerMailbox};
pub use late_copies::LateCopies;
pub use lost_values::{LOSS_NOTICE_PATH, LossPolicy, LostValueReader, REPAIR_REQUEST_PATH, SEGMENT_LOSS_TIMEOUT};
pub use ports::{ArchiveStore, CheckpointBucket, ListedObject, StorageError};
pub use publish::{Publication, publish_own_record, publish_record};
pub use read::{Newest, read_checkpoint_before, read_floor, read_newest, read_record, read_retained, require_floor};
pub use record::{CheckpointRecord, EngineState, INCOMPLETE_COPY, ValueLoss};
pub use recovery::{is_last_checkpoint, list_checkpoint_numbers, recover_archive_group, recover_history};
pub use retained::{
    CHECKPOINT_DIRECTORY, PurgeProgress, PurgeStage, RetainedCheckpoint, RetainedHistory, UnarchivedLog,
    get_checkpoint_path,
};
pub use retained_tables::RetainedTables;
pub use retention::Retention;
pub use segment_fetcher::{CopySearch, SegmentFetcher, SegmentPeers};
pub use segment_overwrite::overwrite_segment;
pub use slotdb_lsm::table::{TABLE_DIRECTORY, TableName};
