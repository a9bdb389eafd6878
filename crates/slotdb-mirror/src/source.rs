//! Committed batches in log order: from memory if they are there, and otherwise from the bucket.
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use slotdb_checkpoint::StorageError;
use slotdb_format::ids::Position;
use slotdb_format::log::{CommittedBatch, LogHead, SealedBatch};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::segment::{SegmentError, SegmentName};
use slotdb_format::time::Instant;
use slotdb_history::{HistoryBucket, HistoryScanner, UncopiedBatches};
use slotdb_lsm::segments::{SegmentReader, inline_batches};
use slotdb_lsm::table::ReadPriority;
use tokio::sync::Notify;

/// Bounds the headers in a slot's envelope.
const MAX_STEP_BATCHES: usize = 2048;

/// The last committed batches of a log. Clones share them.
#[derive(Clone)]
pub struct BatchQueue {
    state: Arc<Mutex<QueueState>>,
    /// For a new batch, and for a requested probe.
    events: Arc<[Notify; 2]>,
}

struct QueueState {
    batches: VecDeque<SealedBatch>,
    byte_count: usize,
    max_bytes: usize,
    /// The log is committed up to here.
    end_position: Position,
    /// The latest time at which the leader has added batches or requested a probe, on its own clock.
    sent_at: Option<Instant>,
    /// Segments that have landed in the mirror. Those that expire before the first of `batches` are dropped.
    mirrored_segments: BTreeSet<SegmentName>,
}

impl BatchQueue {
    pub fn new(end_position: Position, max_bytes: usize) -> Self {
        let state = QueueState {
            batches: VecDeque::new(),
            byte_count: 0,
            max_bytes,
            end_position,
            sent_at: None,
            mirrored_segments: BTreeSet::new(),
        };
        Self { state: Arc::new(Mutex::new(state)), events: Arc::default() }
    }

    /// As [`Self::push_batch`] for each of `batches`, which the leader has at its time `sent_at`.
    pub fn push_batches(&self, batches: Vec<SealedBatch>, sent_at: Instant) {
        batches.into_iter().for_each(|batch| self.push_batch(batch));
        self.send_event(0, sent_at);
    }

    /// Asks for a proof that the mirror's log had not ended at the leader's time `sent_at`.
    pub fn request_probe(&self, sent_at: Instant) {
        self.send_event(1, sent_at);
    }

    pub fn add_mirrored_segment(&self, name: SegmentName) {
        let mut state = self.state.lock();
        let first_time = state.batches.front().map(|batch| batch.get_head().time);
        while state.mirrored_segments.first().is_some_and(|oldest| Some(oldest.get_expiry()) < first_time) {
            state.mirrored_segments.pop_first();
        }
        state.mirrored_segments.insert(name);
    }

    /// Whether `batch` refers to a segment that the mirror is not known to have.
    pub(crate) fn needs_inline_values(&self, batch: &SealedBatch) -> bool {
        let entries = &batch.batch.entries;
        if !entries.has_references() || is_planted(PlantedBug::MirrorCopiesReferences) {
            return false;
        }
        let mut names = Vec::from_iter(entries.iter_references().map(|reference| reference.segment));
        names.dedup();
        let segments = &self.state.lock().mirrored_segments;
        !names.iter().all(|name| segments.contains(name))
    }

    fn send_event(&self, event_index: usize, sent_at: Instant) {
        let mut state = self.state.lock();
        state.sent_at = state.sent_at.max(Some(sent_at));
        self.events[event_index].notify_one();
    }

    pub(crate) async fn wait_for_batch_after(&self, position: Position) {
        while self.get_end_position() <= position {
            self.events[0].notified().await;
        }
    }

    pub(crate) async fn wait_for_probe_request(&self) {
        self.events[1].notified().await
    }

    /// A request to the mirror that starts after this call starts after the returned time of the leader.
    pub(crate) fn get_sent_time(&self) -> Option<Instant> {
        self.state.lock().sent_at
    }

    /// `batch` is after those of earlier calls, possibly with a gap. The oldest batches are dropped past the size limit.
    pub(crate) fn push_batch(&self, batch: SealedBatch) {
        let mut state = self.state.lock();
        state.end_position = state.end_position.max(batch.get_head().position);
        state.byte_count += batch.get_memory_bytes();
        state.batches.push_back(batch);
        while state.byte_count > state.max_bytes {
            state.drop_first();
        }
    }

    pub(crate) fn release_batches(&self, position: Position) {
        let mut state = self.state.lock();
        while state.batches.front().is_some_and(|batch| batch.get_head().position <= position) {
            state.drop_first();
        }
    }

    pub(crate) fn get_end_position(&self) -> Position {
        self.state.lock().end_position
    }

    fn find_batch_after(&self, position: Position) -> Option<SealedBatch> {
        let batches = &self.state.lock().batches;
        let index = batches.binary_search_by_key(&position, |batch| batch.encoded.header.previous_position).ok()?;
        Some(batches[index].clone())
    }
}

impl QueueState {
    fn drop_first(&mut self) {
        self.byte_count -= self.batches.pop_front().map_or(0, |batch| batch.get_memory_bytes());
    }
}

/// Reads the log of `bucket` up to the end of `queue`.
pub(crate) struct BatchSource<B> {
    bucket: B,
    queue: BatchQueue,
    /// The end of the returned batches. Only its position is exact.
    head: LogHead,
    scanner: Option<HistoryScanner<B>>,
    /// The batches up to here come from the history, which gives them with their values even if a segment is collected.
    pub min_queued_position: Position,
    /// The scan gives up a segment that stays missing or damaged. Otherwise only a checkpoint of `bucket` does.
    pub marks_lost_values: bool,
}

impl<B: HistoryBucket> BatchSource<B> {
    pub fn new(bucket: B, queue: BatchQueue, start: LogHead) -> Self {
        Self { bucket, queue, head: start, scanner: None, min_queued_position: Position(0), marks_lost_values: true }
    }

    pub async fn wait_for_batch(&mut self) {
        self.queue.wait_for_batch_after(self.head.position).await
    }

    /// Returns the next batches, of about `max_bytes` with their values and before compression, and whether more are
    /// known to follow. A call after an error continues the log.
    pub async fn read_step(&mut self, max_bytes: usize) -> Result<(Vec<SealedBatch>, bool), StorageError> {
        let (mut batches, mut byte_count, end_position) = (Vec::new(), 0, self.queue.get_end_position());
        while self.head.position < end_position && byte_count < max_bytes && batches.len() < MAX_STEP_BATCHES {
            let batch = match self.read_batch().await {
                Ok(Some(batch)) => batch,
                Err(error) if batches.is_empty() => return Err(error),
                // The regional log lacks the last zonal commits for a moment.
                Ok(None) | Err(_) => return Ok((batches, false)),
            };
            self.head = batch.get_head();
            byte_count += batch.encoded.header.uncompressed_bytes as usize + batch.batch.entries.get_referenced_bytes();
            batches.push(batch);
        }
        Ok((batches, self.head.position < end_position))
    }

    async fn read_batch(&mut self) -> Result<Option<SealedBatch>, StorageError> {
        if self.head.position >= self.min_queued_position
            && let Some(batch) = self.queue.find_batch_after(self.head.position)
        {
            self.scanner = None;
            return Ok(Some(batch));
        }
        let mut scanner = match self.scanner.take() {
            Some(scanner) => scanner,
            None => {
                let scanner = HistoryScanner::open(self.bucket.clone(), self.head, UncopiedBatches::Ignore).await?;
                if self.marks_lost_values { scanner.mark_lost_values() } else { scanner }
            }
        };
        let committed = scanner.read_batch().await?;
        self.scanner = Some(scanner);
        Ok(committed.as_ref().map(seal_batch))
    }
}

/// `batches`, in which those at `indexes` have their values and no reference. The values come from their writers' memory if they can.
pub(crate) async fn inline_values(
    segments: Arc<dyn SegmentReader>,
    mut batches: Vec<SealedBatch>,
    indexes: Vec<usize>,
) -> Result<Vec<SealedBatch>, SegmentError> {
    let selected = Vec::from_iter(indexes.iter().map(|index| CommittedBatch::from(&batches[*index])));
    let inlined = inline_batches(&*segments, &selected, ReadPriority::Bulk).await?;
    for (index, inlined) in indexes.into_iter().zip(inlined) {
        batches[index] = seal_batch(&inlined);
    }
    Ok(batches)
}

/// Only the positions and the time of the result's header have a meaning.
fn seal_batch(CommittedBatch { header, batch }: &CommittedBatch) -> SealedBatch {
    let previous = LogHead { position: Position(batch.first_position.0 - 1), ..header.head };
    SealedBatch::seal(header.epoch_id, previous, batch.time, batch.entries.clone())
}
