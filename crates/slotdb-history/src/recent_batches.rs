//! One scan of the slots after the newest checkpoint, which lookups of single entries share. Only the archive has an
//! index by position, so each would otherwise read all of the slots before its entry.

use std::collections::VecDeque;
use std::sync::Arc;

use slotdb_checkpoint::{BatchFilter, StorageError};
use slotdb_format::ids::Position;
use slotdb_format::log::{Batch, CommittedBatch, LogHead};

use crate::ports::HistoryBucket;
use crate::scanner::HistoryScanner;
use crate::source::HistorySource;

const MAX_RECENT_BYTES: usize = 64 << 20;

pub(crate) struct RecentBatches<B> {
    scanner: HistoryScanner<B>,
    /// The last ones that `scanner` has returned.
    batches: VecDeque<CommittedBatch>,
    byte_count: usize,
}

impl<B: HistoryBucket> RecentBatches<B> {
    pub fn new(source: &HistorySource<B>, start: LogHead) -> Self {
        Self { scanner: source.create_scanner(start, BatchFilter::default()), batches: VecDeque::new(), byte_count: 0 }
    }

    /// `position` is after `checkpoint_head`. Returns `None` if the log ends before it.
    pub async fn read_batch(
        &mut self,
        source: &HistorySource<B>,
        checkpoint_head: LogHead,
        position: Position,
    ) -> Result<Option<Arc<Batch>>, StorageError> {
        let end = self.scanner.get_head().position;
        let first_position = self.batches.front().map_or(end.next(), |first| first.batch.first_position);
        if end < checkpoint_head.position || position < first_position {
            *self = Self::new(source, checkpoint_head);
        }
        // The first end of the log may be from a round of reading that started before this call.
        for _ in 0..2 {
            self.scan_until(position).await.inspect_err(|_| *self = Self::new(source, checkpoint_head))?;
        }
        let index = self.batches.partition_point(|batch| batch.get_head().position < position);
        Ok(self.batches.get(index).map(|committed| committed.batch.clone()))
    }

    async fn scan_until(&mut self, position: Position) -> Result<(), StorageError> {
        while self.scanner.get_head().position < position
            && let Some(batch) = self.scanner.read_batch().await?
        {
            while let Some(first) = self.batches.pop_front_if(|_| self.byte_count > MAX_RECENT_BYTES) {
                self.byte_count -= first.get_byte_count();
            }
            self.byte_count += batch.get_byte_count();
            self.batches.push_back(batch);
        }
        Ok(())
    }
}
