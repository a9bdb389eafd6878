//! Derives the next checkpoint from the newest: its tables, the archive up to it, and the history that it retains.

use std::sync::Arc;

use slotdb_format::collections::HashSet;
use slotdb_format::ids::Position;
use slotdb_format::log::{CommittedBatch, EpochMode, LogCursor, LogHead};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Timestamp;
use slotdb_lsm::compaction::TreeWriter;
use slotdb_txn::{Catalog, SealedLayer};

use crate::archive::ArchiveWriter;
use crate::collect::CollectionProgress;
use crate::engine::Engine;
use crate::jobs::{FlushPlan, FlushQueue, JobConfig, JobNetwork, JobPool, JobWorker, LayerMailbox};
use crate::ports::{CheckpointBucket, StorageError};
use crate::publish::{Publication, publish_record};
use crate::purge::BaseJob;
use crate::read::{Newest, read_newest};
use crate::record::{CheckpointRecord, EngineState, ValueLoss};
use crate::retained::{PurgeStage, RetainedCheckpoint, RetainedHistory};
use crate::retention::Retention;

/// An idle database collects known garbage after the minimum. Without any it still does so after the maximum: a
/// collector may have crashed, and the PUT of a stale process may land after any collection.
const MIN_COLLECTION_DELAY_MS: u64 = 60_000;
const MAX_COLLECTION_DELAY_MS: u64 = 240_000;
/// Checkpoints that only wait for background work are this far apart, which leaves reads time to finish on each.
const MIN_IDLE_INTERVAL_MS: u64 = 5000;
/// Bounds a checkpoint's size while collection fails. An object that is forgotten is deleted when it expires.
const MAX_REPLACED_OBJECTS: usize = 4096;

/// Dropping it cancels its jobs, its compactions and its part of a purge.
pub struct Checkpointer {
    pub engine: Engine,
    /// The last result of a collection in this process.
    pub collected: CollectionProgress,
    /// The next checkpoint archives it, unless another has done so.
    pub slot_step: Option<SlotStep>,
    /// Neither the retention nor a purge gives up the history after this position, which a mirror may need.
    pub pinned_position: Option<Position>,
    flush_queue: FlushQueue,
    archive_writer: ArchiveWriter,
    retention: Retention,
    base_job: Option<BaseJob>,
    /// The time of the last job that wrote no base, because the log has no entry from the first checkpoint up to it.
    searched_time: Timestamp,
    /// The position of the last purge for which this writer has failed to write a base.
    failed_purge_position: Option<Position>,
}

/// The first batches of [`RetainedHistory::unarchived`], read from slots.
pub struct SlotStep {
    pub start: LogCursor,
    pub batches: Vec<CommittedBatch>,
    pub end: LogCursor,
}

impl Checkpointer {
    /// Its jobs run on `worker`, which is this node's, and on the nodes of `network`.
    pub fn new(worker: JobWorker, network: Option<Arc<dyn JobNetwork>>, retention: Retention) -> Self {
        let (run_writer, archive_writer) = (worker.run_writer.clone(), worker.archive_writer.clone());
        let pool = Arc::new(JobPool::new(worker, network));
        let engine = Engine::new(TreeWriter::from_run_writer(run_writer, Some(pool.clone())));
        Self {
            engine,
            collected: Default::default(),
            slot_step: None,
            pinned_position: None,
            flush_queue: FlushQueue::new(JobConfig::default(), pool),
            archive_writer,
            retention,
            base_job: None,
            searched_time: Timestamp(0),
            failed_purge_position: None,
        }
    }

    pub fn set_job_config(&mut self, config: JobConfig) {
        self.flush_queue.config = config;
    }

    /// While [`Self::write_checkpoint`] runs, it starts the jobs of the layers in `mailbox`.
    pub fn set_mailbox(&mut self, mailbox: Arc<LayerMailbox>) {
        self.flush_queue.mailbox = mailbox;
    }

    /// Publishes a checkpoint of the oldest `layers` that the newest checkpoint lacks, and starts jobs for the others.
    /// Returns `None` if it lacks none, or if another process moved the floor past it. Overwrites the floor at most once.
    ///
    /// The caller then passes the published record to [`Self::start_background_work`].
    pub async fn write_checkpoint(
        &mut self,
        bucket: &impl CheckpointBucket,
        layers: &[Arc<SealedLayer>],
    ) -> Result<Option<Publication>, StorageError> {
        let Newest { record: parent, floor_condition } = read_newest(bucket).await?;
        let pool = self.flush_queue.pool.clone();
        if let Some(newest_layer) = layers.last() {
            pool.segments.policy.observe_log(parent.cursor.head.time, newest_layer.get_catalog().get_cluster_version());
            pool.segments.policy.request_repair(bucket, parent.cursor.get_role().mode == EpochMode::Copy).await?;
        }
        let max_run_count = self.engine.get_run_writer().get_config().max_run_count;
        let max_job_count = max_run_count.saturating_sub(parent.decode_manifest()?.runs.len());
        let Some(FlushPlan { layers, own_batches, outputs, end }) =
            self.flush_queue.plan_checkpoint(&parent, layers, max_job_count).await?
        else {
            return Ok(None);
        };
        let last_layer = &layers[layers.len() - 1];
        let (cursor, catalog) = (advance_cursor(parent.cursor, last_layer.get_cursor()), last_layer.get_catalog());
        let (flushed_runs, flushed_spans): (Vec<_>, Vec<_>) =
            outputs.into_iter().map(|output| (output.run, output.spans)).unzip();
        let (flushed_spans, reserve) = (flushed_spans.concat(), pool.worker.run_writer.reserve_flush(&own_batches));
        let inlining = async { Ok::<_, StorageError>((reserve.await, pool.inline_batches(own_batches).await?)) };
        let (reservation, batches) =
            self.flush_queue.start_offered_jobs_until(end, parent.number.next(), inlining).await?;

        let mut history = parent.history.clone();
        history.checkpoints.push(parent.to_retained());
        history.log_bytes += sum_log_bytes(&batches) + flushed_spans.iter().map(|span| span.log_bytes).sum::<u64>();
        history.purge.restart_if_unhashed(&parent, &self.engine).await?;
        history.purge.observe_collection(self.collected.purge_position);
        history.purge.start_purge(catalog.get_purge_position(), self.failed_purge_position);
        let history_ms = self.get_history_ms(&catalog, history.checkpoints.iter().copied(), cursor.head);
        let recent = self.retention.select_checkpoints(&mut history, cursor.head, history_ms);

        // The slots of this checkpoint's step stay until the next one, so that `parent` can replace it if it is damaged.
        let unarchived_start = history.unarchived.map(|unarchived| unarchived.start);
        let (writer, slot_step, erased_time) =
            (&self.archive_writer, self.slot_step.take(), history.purge.get_erased_time());
        let writing = futures::future::join3(
            writer.write_batches(parent.cursor.head, &batches),
            maintain_archive(writer, &mut history, slot_step, &parent, recent.cursor.head.position),
            self.engine.write_layers(&parent, layers, &batches, flushed_runs, erased_time),
        );
        let (new_spans, maintenance, written) =
            self.flush_queue.start_offered_jobs_until(end, parent.number.next(), writing).await;
        drop((batches, reservation));
        let (mut written, ()) = (written?, maintenance?);
        match new_spans {
            Err(_) if is_planted(PlantedBug::CollectBeforeArchiving) => {}
            new_spans => history.archive.insert_spans(new_spans?),
        }
        history.archive.insert_spans(flushed_spans);
        let unsettled_generation = self.flush_queue.find_unsettled_generation(end.position);
        written.state.settled_below = unsettled_generation.into_iter().fold(written.state.settled_below, Ord::min);
        history.replaced_objects.retain(|(number, _)| *number > self.collected.number);
        history.replaced_objects.truncate(MAX_REPLACED_OBJECTS);
        history.purge.observe_tables(cursor.head, written.swept_position, written.has_due_garbage);
        let in_use = self.retention.raise_floor(&mut history, cursor.head, unarchived_start);
        let had_base_job = self.base_job.is_some();
        self.base_job.take_if(|job| job.is_obsolete(&parent));
        if let Some(job) = &mut self.base_job {
            written.state.settled_below = written.state.settled_below.min(job.generation);
            match job.poll_result() {
                Some(Ok(Some(base))) if base.is_for_expiry() => {
                    let start_time = Timestamp(cursor.head.time.0.saturating_sub(history_ms));
                    if !base.replace_expired(&mut history, start_time, writer).await {
                        self.base_job = None;
                    }
                }
                Some(Ok(Some(base))) if self.pinned_position.is_none_or(|pinned| pinned >= history.purge.position) => {
                    base.install(&mut history, &in_use, parent.number.next())
                }
                _ => {}
            }
        }

        let max_loss =
            if cursor.get_role().mode == EpochMode::Copy { ValueLoss::MarkedByMirror } else { ValueLoss::Marked };
        let marker_time = pool.segments.policy.find_last_marker_time();
        written.state.value_loss = marker_time.map_or(written.state.value_loss.min(max_loss), |_| max_loss);
        written.state.last_marker_time = written.state.last_marker_time.max(marker_time.unwrap_or_default());
        check_generations(&parent, &written.state)?;
        if written.state.tables != parent.engine.tables {
            history.tables_changed_at = cursor.head.position;
        }
        history.is_idle = history.tables_changed_at <= recent.cursor.head.position;
        let mut record = CheckpointRecord {
            number: parent.number.next(),
            cursor,
            collected_below: self.collected.slot.max(parent.collected_below),
            catalog,
            engine: written.state,
            history,
        };
        // A base, and what its job leaves behind, hold old values until later checkpoints include or collect them.
        let has_base_work = had_base_job || self.find_base_time(&record).is_some();
        let work_due_at = has_base_work.then_some(cursor.head.time).or(record.engine.next_due_at);
        record.engine.next_due_at = Some(get_due_time(&record.history, work_due_at, cursor.head.time));
        publish_record(bucket, record, floor_condition).await
    }

    /// Starts the compactions that the published `record` needs, and the base of its history. A later checkpoint of
    /// this writer includes their results. An error may be that of earlier work, which has been started again.
    pub async fn start_background_work(
        &mut self,
        bucket: &impl CheckpointBucket,
        record: &CheckpointRecord,
    ) -> Result<(), StorageError> {
        let compaction_result = self.engine.start_compactions(record);
        self.base_job.take_if(|job| job.is_obsolete(record));
        let job_result = self.base_job.as_mut().and_then(BaseJob::poll_result);
        let has_no_base = matches!(job_result, Some(Ok(None) | Err(_)));
        let mut base_result = job_result.transpose().map(drop);
        if self.base_job.is_none() || has_no_base {
            let searched_time = self.base_job.take().filter(|_| base_result.is_ok()).and_then(|job| job.expiry_time);
            self.searched_time = searched_time.unwrap_or(self.searched_time);
            let base_time = self.find_base_time(record);
            let started = BaseJob::start(bucket, record, base_time, &self.engine, &self.archive_writer).await;
            base_result = base_result.and(started.map(|job| self.base_job = job));
        }
        if base_result.is_err() {
            self.failed_purge_position = Some(record.history.purge.position);
        }
        compaction_result.and(base_result)
    }

    /// The retention at `head`, extended to the last of `checkpoints` from which the log reaches the pinned position.
    fn get_history_ms(
        &self,
        catalog: &Catalog,
        checkpoints: impl Iterator<Item = RetainedCheckpoint>,
        head: LogHead,
    ) -> u64 {
        let pinned_ms = self.pinned_position.filter(|pinned| *pinned < head.position).map_or(0, |pinned| {
            let heads = checkpoints.map(|checkpoint| checkpoint.cursor.head);
            let start = heads.take_while(|start| start.position <= pinned).last().unwrap_or_default();
            head.time.0.saturating_sub(start.time.0) + 1
        });
        self.retention.get_history_ms(catalog).max(pinned_ms)
    }

    fn find_base_time(&self, record: &CheckpointRecord) -> Option<Timestamp> {
        let history_ms = self.get_history_ms(&record.catalog, record.iter_retained(), record.cursor.head);
        self.retention.find_base_time(record, history_ms, self.searched_time)
    }

    /// Returns once the job that writes a base has ended, if there is one.
    pub async fn wait_for_base(&mut self) {
        if let Some(job) = &mut self.base_job {
            job.wait_until_done().await;
        }
    }
}

/// Combines the roots up to `end`, and then archives `slot_step`, so that a merge replaces only roots of `parent`.
async fn maintain_archive(
    writer: &ArchiveWriter,
    history: &mut RetainedHistory,
    slot_step: Option<SlotStep>,
    parent: &CheckpointRecord,
    end: Position,
) -> Result<(), StorageError> {
    // The base of a purge reads the objects up to its position and replaces the last, so those must stay as they are.
    let start = if history.purge.needs_source() { history.purge.position } else { Position(0) };
    let boundaries: Vec<_> = history.checkpoints.iter().map(|checkpoint| checkpoint.cursor.head.position).collect();
    let names = writer.combine_roots(&mut history.archive, start..end, &boundaries).await?;
    history.replaced_objects.extend(names.into_iter().map(|name| (parent.number.next(), name)));
    if let (Some(unarchived), Some(step)) = (&mut history.unarchived, slot_step)
        && unarchived.start == step.start
    {
        history.archive.insert_spans(writer.write_batches(step.start.head, &step.batches).await?);
        unarchived.start = step.end;
        let step_bytes = sum_log_bytes(&step.batches);
        history.log_bytes += step_bytes;
        let checkpoints = history.checkpoints.iter_mut();
        checkpoints
            .filter(|later| later.cursor.head.position >= unarchived.end)
            .for_each(|later| later.log_bytes += step_bytes);
        history.unarchived.take_if(|unarchived| unarchived.start.head.position >= unarchived.end);
    }
    Ok(())
}

fn sum_log_bytes(batches: &[CommittedBatch]) -> u64 {
    batches.iter().map(|batch| batch.get_byte_count() as u64).sum()
}

/// When the checkpoint at `time` needs a successor, even if that has no change.
fn get_due_time(history: &RetainedHistory, engine_due_at: Option<Timestamp>, time: Timestamp) -> Timestamp {
    let get_time_after = |delay_ms| Timestamp(time.0.saturating_add(delay_ms));
    let collect_at = get_time_after(match history.is_idle {
        _ if history.unarchived.is_some() || history.purge.stage != PurgeStage::Finished => MIN_IDLE_INTERVAL_MS,
        true if is_planted(PlantedBug::StopCollectingWhenIdle) => u64::MAX,
        true => MAX_COLLECTION_DELAY_MS,
        false => MIN_COLLECTION_DELAY_MS,
    });
    engine_due_at.map_or(collect_at, |due_at| due_at.clamp(get_time_after(MIN_IDLE_INTERVAL_MS), collect_at))
}

/// The writer of `parent` may have known of more landed slots. Its resume slot is valid for every
/// later head, and keeping it means that the floor never passes a retained checkpoint.
fn advance_cursor(parent: LogCursor, cursor: LogCursor) -> LogCursor {
    if parent.resume_slot > cursor.resume_slot { LogCursor { head: cursor.head, ..parent } } else { cursor }
}

/// Enforces the promise of [`EngineState::settled_below`], on which the deletion of tables rests.
fn check_generations(parent: &CheckpointRecord, state: &EngineState) -> Result<(), StorageError> {
    let parent_tables: HashSet<_> = parent.engine.tables.iter().collect();
    let settled_below = parent.engine.settled_below;
    let mut new_tables = state.tables.iter().filter(|table| !parent_tables.contains(table));
    if let Some(table) = new_tables.find(|table| table.generation < settled_below) {
        return Err(StorageError::Engine(format!("new table {table} is below settled generation {settled_below}")));
    }
    let allowed = settled_below..=parent.number + 2;
    if !allowed.contains(&state.settled_below) {
        return Err(StorageError::Engine(format!("settled generation {} is not in {allowed:?}", state.settled_below)));
    }
    Ok(())
}
