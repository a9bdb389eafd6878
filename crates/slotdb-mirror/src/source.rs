//! Committed batches in log order: from memory if they are there, and otherwise from the bucket.
use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use slotdb_checkpoint::StorageError;
use slotdb_format::ids::Position;
use slotdb_format::log::{CommittedBatch, LogHead, SealedBatch};
use slotdb_history::{HistoryBucket, HistoryScanner, UncopiedBatches};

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
}

impl<B: HistoryBucket> BatchSource<B> {
    pub fn new(bucket: B, queue: BatchQueue, start: LogHead) -> Self {
        Self { bucket, queue, head: start, scanner: None }
    }

    /// Returns the next batches, of about `max_bytes` before compression, and whether more are known to follow.
    /// A call after an error continues the log.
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
            byte_count += batch.encoded.header.uncompressed_bytes as usize;
            batches.push(batch);
        }
        Ok((batches, self.head.position < end_position))
    }

    async fn read_batch(&mut self) -> Result<Option<SealedBatch>, StorageError> {
        // The scanner replaces references to segments by their values.
        let queued = self.queue.find_batch_after(self.head.position);
        if let Some(batch) = queued.filter(|batch| !batch.batch.entries.has_references()) {
            self.scanner = None;
            return Ok(Some(batch));
        }
        let mut scanner = match self.scanner.take() {
            Some(scanner) => scanner,
            None => HistoryScanner::open(self.bucket.clone(), self.head, UncopiedBatches::Ignore).await?,
        };
        let committed = scanner.read_batch().await?;
        self.scanner = Some(scanner);
        Ok(committed.map(|CommittedBatch { header, batch }| {
            SealedBatch::seal(header.epoch_id, self.head, batch.time, batch.entries.clone())
        }))
    }
}
