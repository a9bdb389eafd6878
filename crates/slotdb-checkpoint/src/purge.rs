//! Takes a purge through its stages, one checkpoint at a time. Any writer continues from the published stage.
//!
//! The checkpoints before the purge hold purged values in their older runs, and the history after its position needs a
//! checkpoint to start from. So a job writes a *base*: the state at that position, compacted into one run. It replaces
//! every checkpoint before the first one that compaction has cleaned. See `journal/erasure.md`.
//!
//! The same job writes a base at the end of the retention, if the history has no checkpoint near it to start from.

use futures::FutureExt;
use futures::future::{MaybeDone, RemoteHandle, maybe_done};
use futures::task::SpawnExt;
use slotdb_format::ids::{CheckpointNumber, Position};
use slotdb_format::log::{LogHead, LogPoint};
use slotdb_format::time::Timestamp;

use crate::archive::{Archive, ArchiveScan, ArchiveWriter, BatchFilter, Span};
use crate::engine::{Engine, REPLAY_STEP_BYTES};
use crate::ports::{CheckpointBucket, StorageError};
use crate::read::read_retained;
use crate::record::CheckpointRecord;
use crate::retained::{PurgeProgress, PurgeStage, RetainedCheckpoint, RetainedHistory};

/// Dropping it cancels the job.
pub(crate) struct BaseJob {
    cause: BaseCause,
    /// No checkpoint may settle this generation before it includes the base.
    pub generation: CheckpointNumber,
    /// The time of the base, if that is for an expiry.
    pub expiry_time: Option<Timestamp>,
    task: MaybeDone<RemoteHandle<Result<Option<Base>, StorageError>>>,
}

#[derive(Clone, Copy)]
enum BaseCause {
    /// The purge at this position.
    Purge(Position),
    /// The expiry of the first checkpoint, which is at this position.
    Expiry(Position),
}

#[derive(Clone)]
pub(crate) struct Base {
    cause: BaseCause,
    checkpoint: RetainedCheckpoint,
    /// For a purge, replaces the archive object that the base lies in.
    first_span: Option<Span>,
}

impl PurgeProgress {
    /// Starts the purge at `position` once the current one has finished, since frequent purges would otherwise let none
    /// finish. It does not wait for the one at `failed_position`, which may need a damaged object that this one does not.
    pub(crate) fn start_purge(&mut self, position: Position, failed_position: Option<Position>) {
        if position > self.position && (self.stage == PurgeStage::Finished || failed_position == Some(self.position)) {
            (self.position, self.stage) = (position, PurgeStage::Sweeping);
        }
    }

    /// Returns to the first stage if release 0.3.0, which hashes no keys, has left it in `parent` or before.
    pub(crate) async fn restart_if_unhashed(
        &mut self,
        parent: &CheckpointRecord,
        engine: &Engine,
    ) -> Result<(), StorageError> {
        if self.needs_source() {
            let checkpoint = engine.open_checkpoint(parent)?;
            if checkpoint.read_hashed_position().await? < checkpoint.read_hashing_request().await?.min(self.position) {
                self.stage = PurgeStage::Sweeping;
            }
        }
        Ok(())
    }

    /// The time up to which all garbage is due for compaction.
    pub(crate) fn get_erased_time(&self) -> Option<Timestamp> {
        if let PurgeStage::Compacting(time) = self.stage { Some(time) } else { None }
    }

    /// Advances by what the tables of the checkpoint at `head` show.
    pub(crate) fn observe_tables(&mut self, head: LogHead, swept_position: Option<Position>, has_due_garbage: bool) {
        match self.stage {
            PurgeStage::Sweeping if swept_position >= Some(self.position) => {
                self.stage = PurgeStage::Compacting(head.time)
            }
            PurgeStage::Compacting(_) if !has_due_garbage => self.stage = PurgeStage::Rebasing(head.position),
            _ => {}
        }
    }

    /// Advances after a complete collection for the purge at `position`.
    pub(crate) fn observe_collection(&mut self, position: Position) {
        if self.is_collecting() && position == self.position {
            (self.stage, self.finished_position) = (PurgeStage::Finished, position);
        }
    }
}

impl BaseJob {
    /// `None` unless the purge or the retention of the published `parent` needs a base, and the archive has the log for it.
    /// `base_time` is what the retention needs.
    pub async fn start(
        bucket: &impl CheckpointBucket,
        parent: &CheckpointRecord,
        base_time: Option<Timestamp>,
        engine: &Engine,
        writer: &ArchiveWriter,
    ) -> Result<Option<Self>, StorageError> {
        let RetainedHistory { purge, unarchived: None, archive, .. } = &parent.history else { return Ok(None) };
        let start = parent.get_oldest_head().position;
        let (cause, point) = match base_time {
            _ if purge.needs_source() => {
                (BaseCause::Purge(purge.position), LogPoint::Position(purge.position.max(start)))
            }
            Some(time) if purge.stage == PurgeStage::Finished => (BaseCause::Expiry(start), LogPoint::Time(time)),
            _ => return Ok(None),
        };
        let hashed_position = match cause {
            BaseCause::Purge(position) => engine.open_checkpoint(parent)?.read_hashing_request().await?.min(position),
            BaseCause::Expiry(_) => Position(0),
        };
        let source = parent.find_checkpoint(point)?;
        let mut record = read_retained(bucket, &source).await?;
        (record.number, record.history) = (parent.number, RetainedHistory::default());
        record.history.log_bytes = source.log_bytes;
        let task = write_base(engine.fork(), writer.clone(), record, archive.clone(), point, cause, hashed_position);
        let task = engine.get_spawners()[1].spawn_with_handle(task).expect("a spawner accepts tasks while it exists");
        let expiry_time = base_time.filter(|_| matches!(cause, BaseCause::Expiry(_)));
        Ok(Some(Self { cause, generation: parent.number.next(), expiry_time, task: maybe_done(task) }))
    }

    /// Another writer's checkpoint may have finished the purge, or allowed the deletion of the job's output.
    pub fn is_obsolete(&self, parent: &CheckpointRecord) -> bool {
        let purge = &parent.history.purge;
        let is_needed = match self.cause {
            BaseCause::Purge(position) => purge.needs_source() && purge.position == position,
            BaseCause::Expiry(start) => {
                purge.stage == PurgeStage::Finished && parent.get_oldest_head().position == start
            }
        };
        !is_needed || parent.engine.settled_below > self.generation
    }

    pub async fn wait_until_done(&mut self) {
        (&mut self.task).await
    }

    /// `None` while the job is running. It writes no base for an expiry unless that would give up an entry.
    pub fn poll_result(&mut self) -> Option<Result<Option<Base>, StorageError>> {
        (&mut self.task).now_or_never()?;
        std::pin::Pin::new(&mut self.task).output_mut().cloned()
    }
}

impl Base {
    pub fn is_for_expiry(&self) -> bool {
        matches!(self.cause, BaseCause::Expiry(_))
    }

    /// Starts `history` at the base of an expiry, unless that would give up a position after `start_time`. Returns
    /// whether it did. The object that the base lies in is copied now, because a merge may have replaced it meanwhile.
    pub async fn replace_expired(
        self,
        history: &mut RetainedHistory,
        start_time: Timestamp,
        writer: &ArchiveWriter,
    ) -> bool {
        let head = self.checkpoint.cursor.head;
        let is_first =
            matches!(self.cause, BaseCause::Expiry(start) if start == history.checkpoints[0].cursor.head.position);
        if !is_first || history.purge.stage != PurgeStage::Finished || head.time > start_time {
            return false;
        }
        // An object that cannot be read must not stop checkpoints.
        let Ok(first_span) = writer.copy_object_after(&history.archive, head).await else { return false };
        Self { first_span, ..self }.start_history(history, head.position.next());
        true
    }

    /// Starts the `history` of checkpoint `number` at the base, once no node needs a slot or a checkpoint with purged
    /// values. Nodes have moved to `in_use`.
    pub fn install(self, history: &mut RetainedHistory, in_use: &RetainedCheckpoint, number: CheckpointNumber) {
        let PurgeStage::Rebasing(clean_position) = history.purge.stage else { return };
        // A slot repeats the batches that were uncommitted at its start, so the floor must pass a later batch.
        let floor = history.floor_cursor;
        let floor_position = floor.epoch.map_or(floor.head, |epoch| epoch.resume_head).position;
        if in_use.cursor.head.position < clean_position || floor_position <= clean_position {
            return;
        }
        self.start_history(history, clean_position);
        history.purge.stage = PurgeStage::Collecting(number);
    }

    /// Replaces the checkpoints before `kept_position`.
    fn start_history(self, history: &mut RetainedHistory, kept_position: Position) {
        history.checkpoints.retain(|checkpoint| checkpoint.cursor.head.position >= kept_position);
        history.checkpoints.insert(0, self.checkpoint);
        history.archive.trim_roots(self.checkpoint.cursor.head.position);
        self.first_span.into_iter().for_each(|span| history.archive.replace_start(span));
    }
}

/// Replays `archive` over `record` up to `point`. All its new tables have the generation after `record.number`, so
/// those that the base does not include are collected with the purge.
async fn write_base(
    mut engine: Engine,
    writer: ArchiveWriter,
    mut record: CheckpointRecord,
    archive: Archive,
    point: LogPoint,
    cause: BaseCause,
    hashed_position: Position,
) -> Result<Option<Base>, StorageError> {
    let parent_number = record.number;
    let filter = BatchFilter { end: Some(point), ..BatchFilter::default() };
    let mut scan = ArchiveScan::new(writer.create_reader(), archive.iter_roots(), record.cursor.head.position, filter);
    loop {
        let (mut batches, mut step_bytes) = (Vec::new(), 0);
        while step_bytes < REPLAY_STEP_BYTES
            && let Some(batch) = scan.read_batch().await?.and_then(|(_, batch)| batch.copy_until(point))
        {
            step_bytes += batch.get_byte_count();
            batches.push(batch);
        }
        if batches.is_empty() {
            break;
        }
        record.history.log_bytes += step_bytes as u64;
        record = engine.apply_batches(record, batches).await?;
        (record.number, record.engine.settled_below) = (parent_number, parent_number);
    }
    match cause {
        BaseCause::Purge(position) if point.is_determined_by(&record.cursor.head) => {
            std::sync::Arc::make_mut(&mut record.catalog).raise_purge_position(position)
        }
        BaseCause::Purge(_) => {
            return Err(StorageError::Engine(format!(
                "the archive ends at {:?}, before {point:?}",
                record.cursor.head
            )));
        }
        BaseCause::Expiry(start) if record.cursor.head.position == start => return Ok(None),
        BaseCause::Expiry(_) => {}
    }
    let mut record =
        CheckpointRecord { number: parent_number.next(), ..engine.erase_garbage(record, hashed_position).await? };
    std::sync::Arc::make_mut(&mut record.catalog).erase_tombstone_keys();
    let checkpoint = RetainedCheckpoint { base_id: Some(writer.allocate_id()), ..record.to_retained() };
    writer.get_store().write_object(checkpoint.to_path(), vec![record.encode()]).await?;
    let first_span = match cause {
        BaseCause::Purge(_) => writer.copy_object_after(&archive, record.cursor.head).await?,
        BaseCause::Expiry(_) => None,
    };
    Ok(Some(Base { cause, checkpoint, first_span }))
}
