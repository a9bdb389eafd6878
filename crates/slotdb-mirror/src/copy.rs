//! The task of a primary's leader that appends its committed batches to the mirror's log.
//!
//! Invariants:
//! - Only committed batches are copied, in order, from the written head of the copy epoch.
//! - A reported cursor is a committed prefix of the mirror's log, so every promotion keeps it.
use std::convert::Infallible;
use std::time::Duration;

use futures::channel::mpsc;
use futures::{SinkExt, StreamExt};
use parking_lot::Mutex;
use slotdb_checkpoint::{StorageError, read_floor, read_newest};
use slotdb_format::ids::{DatabaseId, NodeId, Position};
use slotdb_format::log::{EpochMode, LogCursor, LogHead, SealedBatch};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::stored::lease::RENEWAL_INTERVAL;
use slotdb_format::stored::witness::WitnessStatus;
use slotdb_format::wire::{MIRROR_SLOT_INTERVAL, MirrorProgress};

use crate::epoch::{MirrorBucket, MirrorEpoch, TakeoverResult};
use crate::source::{BatchQueue, BatchSource};
use crate::witness::read_witness;

/// Before compression. A window of such slots is in memory.
const MAX_SLOT_BYTES: usize = 16 << 20;

pub struct CopyTask<B> {
    pub primary: B,
    pub mirror: B,
    pub mirror_id: DatabaseId,
    /// The leader adds each batch that it commits.
    pub queue: BatchQueue,
    /// From the progress of an earlier task. It saves reading the mirror's log from its checkpoint.
    pub cursor: Option<LogCursor>,
    /// Random. The task's epochs take this id and the following ones.
    pub first_node_id: NodeId,
}

struct Copier<B, F> {
    task: CopyTask<B>,
    progress: Mutex<MirrorProgress>,
    on_progress: F,
}

/// Runs until it is dropped. `on_progress` must not block.
pub async fn run_copy<B: MirrorBucket>(task: CopyTask<B>, on_progress: impl Fn(MirrorProgress)) {
    let progress = MirrorProgress { mirror_id: task.mirror_id, cursor: task.cursor, ..MirrorProgress::default() };
    let copier = Copier { task, progress: Mutex::new(progress), on_progress };
    futures::join!(copier.run_epochs(), copier.follow_checkpoints());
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

    /// Reads the witness first, so that it does not compete with a promoter.
    async fn take_over(&self, node_id: NodeId) -> Result<TakeoverResult<B>, StorageError> {
        let CopyTask { mirror, mirror_id, .. } = &self.task;
        let (witness, newest) = futures::join!(read_witness(mirror), read_newest(mirror));
        let is_attached = witness?
            .is_some_and(|(witness, _)| witness.mirror_id == *mirror_id && witness.status == WitnessStatus::Attached);
        if !is_attached && !is_planted(PlantedBug::MirrorCopyIgnoresView) {
            return Err(StorageError::InvalidArgument("the mirror has been promoted, removed or deleted".to_owned()));
        }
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
        MirrorEpoch::take_over(mirror.clone(), cursor, (node_id, EpochMode::Copy), drop).await
    }

    /// Returns once `epoch` has ended.
    async fn copy_log(&self, mut epoch: MirrorEpoch<B>) -> Result<(), StorageError> {
        let (sender, mut receiver) = mpsc::channel(0);
        let mut reader = std::pin::pin!(self.read_slots(epoch.get_writer().get_written_head(), sender));
        loop {
            let writer = epoch.get_writer();
            if let Some(mut cursor) = writer.get_cursor() {
                self.task.queue.release_batches(cursor.head.position);
                if is_planted(PlantedBug::MirroredBeforeCopyCommits) {
                    cursor.head = writer.get_written_head();
                }
                self.update_progress(|progress| progress.cursor = Some(cursor));
            }
            let is_window_open = writer.may_start_mirror_slot();
            tokio::select! {
                biased;
                is_leading = epoch.run_step() => if !is_leading? { return Ok(()) },
                Some(batches) = receiver.next(), if is_window_open => {
                    epoch.get_writer().start_mirror_slot(self.task.mirror.read_clock(), &batches)
                }
                never = &mut reader => match never {},
            }
        }
    }

    /// Sends the batches of each slot after `start`.
    async fn read_slots(&self, start: LogHead, mut sender: mpsc::Sender<Vec<SealedBatch>>) -> Infallible {
        let CopyTask { primary, queue, .. } = &self.task;
        let mut source = BatchSource::new(primary.clone(), queue.clone(), start);
        loop {
            let interval = primary.start_timer(MIRROR_SLOT_INTERVAL);
            match source.read_step(MAX_SLOT_BYTES).await {
                Ok((batches, is_behind)) => {
                    self.report_error(None);
                    if !batches.is_empty() {
                        sender.send(batches).await.expect("the receiver outlives this future");
                    }
                    if !is_behind {
                        interval.await;
                    }
                }
                Err(error) => {
                    self.report_error(Some(format!("cannot read the primary's log: {error}")));
                    primary.start_timer(RENEWAL_INTERVAL).await;
                }
            }
        }
    }

    /// A failure shows in the copy or in the reads of the witness.
    async fn follow_checkpoints(&self) {
        let (mirror, mut known_number) = (&self.task.mirror, None);
        loop {
            if read_floor(mirror).await.is_ok_and(|(floor, _)| Some(floor.checkpoint_number) != known_number)
                && let Ok(newest) = read_newest(mirror).await
                && newest.record.cursor.get_role().mode == EpochMode::Copy
            {
                let (head, record) = (newest.record.cursor.head, newest.record);
                known_number = Some(record.number);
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
pub async fn finish_copy<B: MirrorBucket>(
    (primary, mirror): (B, B),
    mirror_id: DatabaseId,
    last_position: Position,
    first_node_id: NodeId,
    timeout: Duration,
) -> Result<(), StorageError> {
    let (clock, queue) = (mirror.clone(), BatchQueue::new(last_position, 0));
    let latest = Mutex::new(MirrorProgress::default());
    let task = CopyTask { primary, mirror, mirror_id, queue, cursor: None, first_node_id };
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
