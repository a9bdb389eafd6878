//! Committed batches in log order: from memory if they are there, and otherwise from the bucket.
//!
//! Invariant: a returned batch has its values, and no reference to a segment.
use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use slotdb_checkpoint::{SegmentFetcher, StorageError};
use slotdb_format::ids::Position;
use slotdb_format::log::{CommittedBatch, LogHead, SealedBatch};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::segment::SegmentError;
use slotdb_history::{HistoryBucket, HistoryScanner, UncopiedBatches};
use slotdb_lsm::segments::inline_batches;
use slotdb_lsm::table::ReadPriority;

/// Bounds the headers in a slot's envelope.
const MAX_STEP_BATCHES: usize = 2048;

/// The last committed batches of a log. Clones share them.
#[derive(Clone)]
pub struct BatchQueue(Arc<Mutex<QueueState>>);

struct QueueState {
    batches: VecDeque<SealedBatch>,
    byte_count: usize,
    max_bytes: usize,
    /// The log is committed up to here.
    end_position: Position,
}

impl BatchQueue {
    pub fn new(end_position: Position, max_bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(QueueState { batches: VecDeque::new(), byte_count: 0, max_bytes, end_position })))
    }

    /// `batch` is after those of earlier calls, possibly with a gap. The oldest batches are dropped past the size limit.
    pub fn push_batch(&self, batch: SealedBatch) {
        let mut state = self.0.lock();
        state.end_position = state.end_position.max(batch.get_head().position);
        state.byte_count += batch.get_memory_bytes();
        state.batches.push_back(batch);
        while state.byte_count > state.max_bytes {
            state.drop_first();
        }
    }

    pub(crate) fn release_batches(&self, position: Position) {
        let mut state = self.0.lock();
        while state.batches.front().is_some_and(|batch| batch.get_head().position <= position) {
            state.drop_first();
        }
    }

    pub(crate) fn get_end_position(&self) -> Position {
        self.0.lock().end_position
    }

    fn find_batch_after(&self, position: Position) -> Option<SealedBatch> {
        let batches = &self.0.lock().batches;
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
    segments: Arc<SegmentFetcher>,
    /// The queued batches up to here may refer to collected segments, so they come from the history.
    collected_position: Position,
}

impl<B: HistoryBucket> BatchSource<B> {
    pub fn new(bucket: B, queue: BatchQueue, start: LogHead) -> Self {
        let segments = SegmentFetcher::new(Arc::new(bucket.clone()), 0);
        Self { bucket, queue, head: start, scanner: None, segments, collected_position: Position(0) }
    }

    /// Returns the next batches, of about `max_bytes` before compression, and whether more are known to follow.
    /// A call after an error continues the log.
    pub async fn read_step(&mut self, max_bytes: usize) -> Result<(Vec<SealedBatch>, bool), StorageError> {
        let start = self.head;
        let (batches, is_behind) = self.collect_batches(max_bytes).await?;
        let error = match self.inline_values(batches).await {
            Ok(batches) => return Ok((batches, is_behind)),
            Err(error) => error,
        };
        let end = std::mem::replace(&mut self.head, start);
        self.scanner = None;
        if !matches!(error, SegmentError::Missing(_)) {
            return Err(error.into());
        }
        self.collected_position = end.position;
        Ok((Vec::new(), true))
    }

    async fn inline_values(&mut self, mut batches: Vec<SealedBatch>) -> Result<Vec<SealedBatch>, SegmentError> {
        let has_references = |batch: &SealedBatch| {
            batch.batch.entries.has_references() && !is_planted(PlantedBug::MirrorCopiesReferences)
        };
        let selected = Vec::from_iter(batches.iter().filter(|batch| has_references(batch)).map(CommittedBatch::from));
        let inlined = inline_batches(&*self.segments, &selected, ReadPriority::Background).await?;
        for (batch, inlined) in batches.iter_mut().filter(|batch| has_references(batch)).zip(inlined) {
            *batch = seal_batch(&inlined);
        }
        Ok(batches)
    }

    async fn collect_batches(&mut self, max_bytes: usize) -> Result<(Vec<SealedBatch>, bool), StorageError> {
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
        if self.head.position >= self.collected_position
            && let Some(batch) = self.queue.find_batch_after(self.head.position)
        {
            self.scanner = None;
            return Ok(Some(batch));
        }
        let mut scanner = match self.scanner.take() {
            Some(scanner) => scanner,
            None => HistoryScanner::open(self.bucket.clone(), self.head, UncopiedBatches::Ignore).await?,
        };
        let committed = scanner.read_batch().await?;
        self.scanner = Some(scanner);
        Ok(committed.as_ref().map(seal_batch))
    }
}

/// Only the positions and the time of the result's header have a meaning.
fn seal_batch(CommittedBatch { header, batch }: &CommittedBatch) -> SealedBatch {
    let previous = LogHead { position: Position(batch.first_position.0 - 1), ..header.head };
    SealedBatch::seal(header.epoch_id, previous, batch.time, batch.entries.clone())
}
