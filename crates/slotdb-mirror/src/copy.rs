//! The task of a primary's leader that appends its committed batches to the mirror's log.
//!
//! Invariants:
//! - Only committed batches are copied, in order, from the written head of the copy epoch.
//! - A copied batch refers only to segments that have landed in the mirror.
//! - A reported cursor is a committed prefix of the mirror's log, so every promotion keeps it.
//! - A reported `current_at` precedes the start of a slot that has landed, or of a probe that has found no fence.
use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::channel::mpsc;
use futures::future::OptionFuture;
use futures::task::SpawnExt;
use futures::{SinkExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use slotdb_checkpoint::{SegmentFetcher, StorageError, ValueLoss, read_floor};
use slotdb_format::ids::{DatabaseId, NodeId, Position, SlotNumber};
use slotdb_format::log::{EpochMode, LogCursor, LogHead, SealedBatch};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::segment::SegmentError;
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_format::stored::lease::{RENEWAL_INTERVAL, encode_lease_without_holder};
use slotdb_format::stored::witness::WitnessStatus;
use slotdb_format::wire::{MIRROR_SLOT_INTERVAL, MirrorProgress};
use slotdb_history::{LogScanner, UncopiedBatches, read_recorded_slot};
use slotdb_log::SlotPolicy;
use slotdb_lsm::compaction::Spawner;
use slotdb_lsm::segments::SegmentReader;

use crate::epoch::{MirrorBucket, MirrorEpoch, TakeoverResult, continue_scan};
use crate::identity::read_mirror_checkpoint;
use crate::repair::{MirrorTail, REPAIR_POLL_INTERVAL};
use crate::source::{BatchQueue, BatchSource, inline_values};
use crate::witness::read_witness;

/// Before compression. A window of such slots is in memory, and as many more as are being prepared.
const MAX_SLOT_BYTES: usize = 8 << 20;
const MAX_PREPARED_SLOTS: usize = 16;
/// Past this number, the oldest request no longer counts as a proof.
const MAX_UNPROVEN_REQUESTS: usize = 1024;
/// It covers a PUT of 0.8 s. Each round of a mirror's node reads this many missing slots.
const ASYNCHRONOUS_WINDOW: u32 = 8;
/// Answers wait for a synchronous mirror, so it gets up to this many slots in each [`MIRROR_SLOT_INTERVAL`].
const SYNCHRONOUS_SLOT_COUNT: u32 = 50;
/// It covers a PUT of 128 ms at that rate. Slower ones make the slots larger.
const SYNCHRONOUS_WINDOW: u32 = 64;
/// Its slots repeat unconfirmed batches up to this rate of bytes, all of which cross regions.
const SYNCHRONOUS_BYTES_PER_SECOND: u64 = 150_000_000;
const MIRROR_LOSS_ERROR: &str = "the mirror's bucket has lost values that this database may still have, so a promotion \
    would lose them; remove the mirror and add it again";

pub struct CopyTask<B> {
    pub primary: B,
    pub mirror: B,
    pub mirror_id: DatabaseId,
    /// Reads the primary's segments.
    pub segments: Arc<dyn SegmentReader>,
    pub spawner: Spawner,
    /// The leader's answers wait for the mirror.
    pub is_awaited: bool,
    /// The leader adds each batch that it commits.
    pub queue: BatchQueue,
    /// From the progress of an earlier task. It saves reading the mirror's log from its checkpoint.
    pub cursor: Option<LogCursor>,
    /// Random. The task's epochs take this id and the following ones.
    pub first_node_id: NodeId,
}

impl<B> CopyTask<B> {
    /// The shortest time between two reads of the queue, and the policy of the slots.
    fn select_pacing(&self) -> (Duration, SlotPolicy) {
        let (slot_count, window, max_bytes_per_second) = match self.is_awaited {
            true => (SYNCHRONOUS_SLOT_COUNT, SYNCHRONOUS_WINDOW, SYNCHRONOUS_BYTES_PER_SECOND),
            false => (1, ASYNCHRONOUS_WINDOW, 0),
        };
        (MIRROR_SLOT_INTERVAL / slot_count, SlotPolicy { window, max_bytes_per_second, ..SlotPolicy::default() })
    }
}

enum SlotFailure {
    /// The batches up to this position must come from the history.
    CollectedSegment(Position),
    Storage(StorageError),
}

struct Copier<B, F> {
    task: CopyTask<B>,
    progress: Mutex<MirrorProgress>,
    on_progress: F,
    /// The mirror has recorded a lost value by itself.
    has_mirror_loss: AtomicBool,
}

/// Runs until it is dropped. `on_progress` must not block.
pub async fn run_copy<B: MirrorBucket>(task: CopyTask<B>, on_progress: impl Fn(MirrorProgress)) {
    let progress = MirrorProgress { mirror_id: task.mirror_id, cursor: task.cursor, ..MirrorProgress::default() };
    let copier = Copier { task, progress: Mutex::new(progress), on_progress, has_mirror_loss: false.into() };
    futures::join!(copier.run_epochs(), copier.follow_checkpoints(), copier.follow_repair_requests());
}

impl<B: MirrorBucket, F: Fn(MirrorProgress)> Copier<B, F> {
    fn update_progress(&self, update: impl FnOnce(&mut MirrorProgress)) {
        let mut progress = self.progress.lock();
        let previous = progress.clone();
        update(&mut progress);
        if *progress != previous {
            (self.on_progress)(progress.clone());
        }
    }

    fn report_error(&self, error: Option<String>) {
        let error = error.or_else(|| self.has_mirror_loss.load(Relaxed).then(|| MIRROR_LOSS_ERROR.to_owned()));
        self.update_progress(|progress| {
            if let Some(error) = error.as_ref().filter(|_| error != progress.error) {
                tracing::warn!(%error, "cannot copy the log to the mirror");
            }
            progress.error = error;
        });
    }

    /// Returns only if the mirror has another log than this leader.
    async fn run_epochs(&self) {
        for node_id in (0..).map(|count| NodeId(self.task.first_node_id.0.wrapping_add(count))) {
            let result = match self.take_over(node_id).await {
                Ok(TakeoverResult::Active(mut epoch)) => {
                    let (position, end) =
                        (epoch.get_writer().get_written_head().position, self.task.queue.get_end_position());
                    if position > end {
                        let error = format!(
                            "the mirror is at position {position}, past this leader's {end}, so another leader writes it"
                        );
                        return self.report_error(Some(error));
                    }
                    tracing::info!(position = position.0, "copying the log to the mirror");
                    self.report_error(None);
                    self.copy_log(*epoch).await
                }
                result => result.map(drop),
            };
            self.report_error(Some(result.map_or_else(
                |error| error.to_string(),
                |()| "another process has taken over the mirror's log".to_owned(),
            )));
            self.task.mirror.start_timer(RENEWAL_INTERVAL).await;
        }
    }

    async fn require_attached_witness(&self) -> Result<(), StorageError> {
        let CopyTask { mirror, mirror_id, .. } = &self.task;
        let is_attached = read_witness(mirror)
            .await?
            .is_some_and(|(witness, _)| witness.mirror_id == *mirror_id && witness.status == WitnessStatus::Attached);
        if !is_attached && !is_planted(PlantedBug::MirrorCopyIgnoresView) {
            return Err(StorageError::InvalidArgument("the mirror has been promoted, removed or deleted".to_owned()));
        }
        Ok(())
    }

    /// Reads the witness first, so that it does not compete with a promoter.
    async fn take_over(&self, node_id: NodeId) -> Result<TakeoverResult<B>, StorageError> {
        let CopyTask { mirror, mirror_id, .. } = &self.task;
        let (attachment, newest) =
            futures::join!(self.require_attached_witness(), read_mirror_checkpoint(mirror, *mirror_id));
        attachment?;
        let newest = match newest {
            Ok(newest) if newest.record.cursor.epoch.is_some() => newest,
            Ok(_) | Err(StorageError::IncompleteCopy) => {
                let cause = "the first copy of the database is unfinished; `slotdb mirror add` continues it";
                return Err(StorageError::InvalidArgument(cause.to_owned()));
            }
            Err(error) => return Err(error),
        };
        let known_cursor =
            self.progress.lock().cursor.filter(|known| known.resume_slot > newest.record.cursor.resume_slot);
        let cursor = known_cursor.unwrap_or(newest.record.cursor);
        // Lost slots that only `resume-slot` shows are copied again. A node of the mirror has applied those below its lease.
        let applied_below = match read_recorded_slot(mirror, ObjectName::Lease).await {
            Err(StorageError::Damaged { .. }) => SlotNumber(0),
            result => result?,
        };
        let mut scanner =
            LogScanner::new(mirror.clone(), cursor, UncopiedBatches::Ignore).with_complete_below(applied_below);
        if continue_scan(&mut scanner, None, drop).await?.is_none() {
            return Ok(TakeoverResult::Refused(cursor));
        }
        let tail = scanner.into_tail();
        MirrorEpoch::take_over(mirror.clone(), tail, (node_id, EpochMode::Copy, self.task.select_pacing().1), drop)
            .await
    }

    /// Returns once `epoch` has ended.
    async fn copy_log(&self, mut epoch: MirrorEpoch<B>) -> Result<(), StorageError> {
        let (sender, mut receiver) = mpsc::channel(0);
        let mut reader = pin!(self.read_slots(epoch.get_writer().get_written_head(), sender));
        let mut recorder = pin!(self.record_resume_slots());
        // For each slot and probe without a result, its start and a time of the leader before that.
        let (mut request_times, mut current_at) = (VecDeque::new(), None);
        let start_request = |request_times: &mut VecDeque<_>| {
            let (sent_at, now) = (self.task.queue.get_sent_time(), self.task.mirror.read_clock());
            request_times.drain(..request_times.len().saturating_sub(MAX_UNPROVEN_REQUESTS));
            request_times.push_back((now, sent_at));
            now
        };
        loop {
            let writer = epoch.get_writer();
            while let Some((_, sent_at)) =
                request_times.pop_front_if(|(time, _)| Some(*time) <= writer.get_current_at())
            {
                current_at = sent_at;
            }
            if let Some(mut cursor) = writer.get_cursor() {
                self.task.queue.release_batches(cursor.head.position);
                if is_planted(PlantedBug::MirroredBeforeCopyCommits) {
                    cursor.head = writer.get_written_head();
                }
                self.update_progress(|progress| (progress.cursor, progress.current_at) = (Some(cursor), current_at));
            }
            let is_window_open = writer.may_start_mirror_slot();
            tokio::select! {
                biased;
                is_leading = epoch.run_step() => if !is_leading? { return Ok(()) },
                Some(batches) = receiver.next(), if is_window_open => {
                    epoch.get_writer().start_mirror_slot(start_request(&mut request_times), &batches)
                }
                () = self.task.queue.wait_for_probe_request() => {
                    epoch.get_writer().start_probe(start_request(&mut request_times))
                }
                never = &mut reader => match never {},
                never = &mut recorder => match never {},
            }
        }
    }

    /// Without this record, a mirror that has no running node and has lost its last slots looks like one that is complete.
    /// Unlike a slot, the record would damage a later database in the prefix, so each write follows a read of the witness.
    async fn record_resume_slots(&self) -> Infallible {
        let (mirror, mut stored_slot) = (&self.task.mirror, None);
        // The earlier record may show lost slots, so it stays until their batches have been copied again.
        let first_position = self.task.queue.get_end_position();
        loop {
            mirror.start_timer(RENEWAL_INTERVAL).await;
            let cursor = self.progress.lock().cursor.filter(|cursor| cursor.head.position >= first_position);
            let (resume_slot, started_at) = (cursor.map(|cursor| cursor.resume_slot), mirror.read_clock());
            if let Some(slot) = resume_slot.filter(|_| resume_slot != stored_slot)
                && self.require_attached_witness().await.is_ok()
                // The process may have been paused after that read.
                && mirror.read_clock() - started_at < RENEWAL_INTERVAL
            {
                let chunks = vec![encode_lease_without_holder(slot, None)];
                let request =
                    StoreRequest::Put { name: ObjectName::ResumeSlot, chunks, condition: PutCondition::Overwrite };
                if mirror.start_request(request).await == StoreResponse::Done {
                    stored_slot = resume_slot;
                }
            }
        }
    }

    /// Sends the batches of each slot after `start`.
    async fn read_slots(&self, mut start: LogHead, mut sender: mpsc::Sender<Vec<SealedBatch>>) -> Infallible {
        let (CopyTask { primary, queue, .. }, mut collected_position) = (&self.task, Position(0));
        loop {
            let mut source = BatchSource::new(primary.clone(), queue.clone(), start);
            (source.min_queued_position, source.marks_lost_values) = (collected_position, false);
            let mut slots =
                pin!(self.read_steps(source).map(|step| self.prepare_slot(step)).buffered(MAX_PREPARED_SLOTS));
            let failure = loop {
                match slots.next().await.expect("the steps do not end") {
                    Ok(batches) => {
                        self.report_error(None);
                        let Some(last) = batches.last() else { continue };
                        start = last.get_head();
                        sender.send(batches).await.expect("the receiver outlives this future");
                    }
                    Err(failure) => break failure,
                }
            };
            match failure {
                SlotFailure::CollectedSegment(position) => collected_position = position,
                SlotFailure::Storage(error) => {
                    self.report_error(Some(format!("cannot read the primary's log: {error}")));
                    primary.start_timer(RENEWAL_INTERVAL).await;
                }
            }
        }
    }

    /// The batches of each slot, as soon as that is due.
    fn read_steps(&self, source: BatchSource<B>) -> impl Stream<Item = Result<Vec<SealedBatch>, StorageError>> {
        stream::unfold((source, None), move |(mut source, interval)| async move {
            OptionFuture::from(interval).await;
            source.wait_for_batch().await;
            let interval = self.task.primary.start_timer(self.task.select_pacing().0);
            let step = source.read_step(MAX_SLOT_BYTES).await;
            let interval = Some(interval).filter(|_| !matches!(step, Ok((_, true))));
            Some((step.map(|(batches, _)| batches), (source, interval)))
        })
    }

    /// Replaces the references that the mirror could not read by their values, on another thread, so that several slots overlap their reads and compression.
    async fn prepare_slot(
        &self,
        step: Result<Vec<SealedBatch>, StorageError>,
    ) -> Result<Vec<SealedBatch>, SlotFailure> {
        let batches = step.map_err(SlotFailure::Storage)?;
        let indexes =
            Vec::from_iter((0..batches.len()).filter(|index| self.task.queue.needs_inline_values(&batches[*index])));
        let Some(position) = indexes.last().map(|index| batches[*index].get_head().position) else {
            return Ok(batches);
        };
        let task = inline_values(self.task.segments.clone(), batches, indexes);
        let task = self.task.spawner.spawn_with_handle(task).expect("a spawner accepts tasks while it exists");
        task.await.map_err(|error| match error {
            SegmentError::Missing(_) | SegmentError::Damaged(..) => SlotFailure::CollectedSegment(position),
            error => SlotFailure::Storage(error.into()),
        })
    }

    /// Looks for a request only while the mirror's checkpoint is behind its log and does not advance.
    async fn follow_repair_requests(&self) {
        loop {
            let known_position = self.progress.lock().checkpoint_position;
            self.task.mirror.start_timer(REPAIR_POLL_INTERVAL).await;
            let MirrorProgress { cursor, checkpoint_position, .. } = self.progress.lock().clone();
            let end = cursor.map(|cursor| cursor.head.position).filter(|end| *end > checkpoint_position);
            let tail = MirrorTail { mirror: &self.task.mirror, mirror_id: self.task.mirror_id, end };
            if end.is_some()
                && checkpoint_position == known_position
                && let Err(error) = tail.answer_repair_request(async { Ok(self.task.primary.clone()) }).await
            {
                tracing::debug!(%error, "cannot repair the segments of the mirror");
            }
        }
    }

    /// A failure shows in the copy or in the reads of the witness.
    async fn follow_checkpoints(&self) {
        let (mirror, mut known_number) = (&self.task.mirror, None);
        loop {
            if read_floor(mirror).await.is_ok_and(|(floor, _)| Some(floor.checkpoint_number) != known_number)
                && let Ok(newest) = read_mirror_checkpoint(mirror, self.task.mirror_id).await
                && newest.record.cursor.get_role().mode == EpochMode::Copy
            {
                let (head, record) = (newest.record.cursor.head, newest.record);
                known_number = Some(record.number);
                if record.engine.value_loss == ValueLoss::MarkedByMirror && !self.has_mirror_loss.swap(true, Relaxed) {
                    self.report_error(None);
                }
                self.update_progress(|progress| {
                    progress.checkpoint_position = head.position;
                    progress.next_due_at =
                        record.engine.next_due_at.map(|due_at| due_at.max(head.time.add_offset_ms(1)));
                    progress.erased_position = record.history.purge.finished_position;
                });
            }
            mirror.start_timer(RENEWAL_INTERVAL).await;
        }
    }
}

/// Copies the log of the sealed `primary` up to its `last_position`. Fails once the mirror has not advanced for `timeout`.
/// It gives up no segment, since a marker in the mirror is final and the writer may return.
pub async fn finish_copy<B: MirrorBucket>(
    (primary, mirror): (B, B),
    mirror_id: DatabaseId,
    last_position: Position,
    (first_node_id, spawner): (NodeId, Spawner),
    timeout: Duration,
) -> Result<(), StorageError> {
    let (clock, queue) = (mirror.clone(), BatchQueue::new(last_position, 0));
    let latest = Mutex::new(MirrorProgress::default());
    let segments = SegmentFetcher::new(Arc::new(primary.clone()), 0);
    let task = CopyTask {
        primary,
        mirror,
        mirror_id,
        segments,
        spawner,
        is_awaited: false,
        queue,
        cursor: None,
        first_node_id,
    };
    let wait_for_end = async {
        let (mut known_position, mut advanced_at) = (None, clock.read_clock());
        while known_position != Some(last_position) {
            clock.start_timer(MIRROR_SLOT_INTERVAL).await;
            let MirrorProgress { cursor, error, .. } = latest.lock().clone();
            if std::mem::replace(&mut known_position, cursor.map(|cursor| cursor.head.position)) != known_position {
                advanced_at = clock.read_clock();
            } else if clock.read_clock() - advanced_at >= timeout {
                let cause = error.unwrap_or_else(|| format!("the mirror has not advanced for {timeout:?}"));
                return Err(StorageError::Unavailable(cause));
            }
        }
        Ok(())
    };
    tokio::select! {
        biased;
        result = wait_for_end => result,
        () = run_copy(task, |progress| *latest.lock() = progress) => unreachable!("the copy runs until it is dropped"),
    }
}
