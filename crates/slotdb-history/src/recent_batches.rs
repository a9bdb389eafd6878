//! One scan of the slots after the newest checkpoint, which lookups of single entries share. Only the archive has an
//! index by position, so each would otherwise read all of the slots before its entry.
//!
//! It keeps its last batches, and the slot numbers of the earlier ones, so that a lookup of one of those takes one GET.

use std::collections::VecDeque;
use std::sync::Arc;

use slotdb_checkpoint::{BatchFilter, StorageError};
use slotdb_format::ids::{Position, SlotNumber};
use slotdb_format::log::{Batch, CommittedBatch, LogHead, Slot};
use slotdb_format::store::ObjectName;
use tokio::sync::{MutexGuard, Semaphore};

use crate::ports::HistoryBucket;
use crate::scanner::HistoryScanner;
use crate::source::HistorySource;

const MAX_RECENT_BYTES: usize = 64 << 20;
/// They take 10 MiB.
const MAX_EVICTED_RANGES: usize = 1 << 18;
/// Each holds one slot in memory.
const MAX_CONCURRENT_EVICTED_READS: usize = 16;

pub(crate) struct RecentBatches<B> {
    scanner: HistoryScanner<B>,
    /// `evicted_ranges` and then `batches` cover the positions from this one to the head of `scanner`.
    first_position: Position,
    evicted_ranges: VecDeque<EvictedRange>,
    /// The last ones that `scanner` has returned, each with its slot.
    batches: VecDeque<(CommittedBatch, Option<SlotNumber>)>,
    byte_count: usize,
    evicted_read_permits: Arc<Semaphore>,
}

/// Consecutive batches that were read from one slot, or from the archive if `slot_number` is `None`.
#[derive(Clone, Copy)]
struct EvictedRange {
    end: LogHead,
    slot_number: Option<SlotNumber>,
}

impl<B: HistoryBucket> RecentBatches<B> {
    pub fn new(source: &HistorySource<B>, start: LogHead) -> Self {
        Self {
            scanner: source.create_scanner(start, BatchFilter::default()).keep_references(),
            first_position: start.position.next(),
            evicted_ranges: VecDeque::new(),
            batches: VecDeque::new(),
            byte_count: 0,
            evicted_read_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_EVICTED_READS)),
        }
    }

    /// `position` is after `checkpoint_head`. Returns `None` if the log ends before it.
    /// Unlocks `recent` before it reads an evicted batch, so that those reads are concurrent.
    pub async fn read_batch(
        mut recent: MutexGuard<'_, Self>,
        source: &HistorySource<B>,
        checkpoint_head: LogHead,
        position: Position,
    ) -> Result<Option<Arc<Batch>>, StorageError> {
        if recent.scanner.get_head().position < checkpoint_head.position || position < recent.first_position {
            *recent = Self::new(source, checkpoint_head);
        }
        // The first end of the log may be from a round of reading that started before this call.
        for _ in 0..2 {
            recent.scan_until(position).await.inspect_err(|_| *recent = Self::new(source, checkpoint_head))?;
        }
        let range_index = recent.evicted_ranges.partition_point(|range| range.end.position < position);
        let Some(&range) = recent.evicted_ranges.get(range_index) else {
            let index = recent.batches.partition_point(|(batch, _)| batch.get_head().position < position);
            return Ok(recent.batches.get(index).map(|(committed, _)| committed.batch.clone()));
        };
        let permits = recent.evicted_read_permits.clone();
        drop(recent);
        let _permit = permits.acquire().await;
        if let Some(batch) = range.read_batch(&source.client, position).await? {
            return Ok(Some(batch));
        }
        // A slot is deleted only after a checkpoint has archived it.
        source.refresh_newest().await?;
        source.scan_entry(position).await
    }

    async fn scan_until(&mut self, position: Position) -> Result<(), StorageError> {
        while self.scanner.get_head().position < position
            && let Some(batch) = self.scanner.read_batch().await?
        {
            while let Some((first, slot_number)) = self.batches.pop_front_if(|_| self.byte_count > MAX_RECENT_BYTES) {
                self.byte_count -= first.get_byte_count();
                self.record_eviction(EvictedRange { end: first.get_head(), slot_number });
            }
            self.byte_count += batch.get_byte_count();
            self.batches.push_back((batch, self.scanner.get_last_slot_number()));
        }
        Ok(())
    }

    fn record_eviction(&mut self, range: EvictedRange) {
        self.evicted_ranges.pop_back_if(|last| last.slot_number == range.slot_number);
        if self.evicted_ranges.len() == MAX_EVICTED_RANGES
            && let Some(first) = self.evicted_ranges.pop_front()
        {
            self.first_position = first.end.position.next();
        }
        self.evicted_ranges.push_back(range);
    }
}

impl EvictedRange {
    /// The batch with `position`, which is in this range. `None` if the range is not in a slot any more.
    async fn read_batch(
        self,
        client: &impl HistoryBucket,
        position: Position,
    ) -> Result<Option<Arc<Batch>>, StorageError> {
        let Some(slot_number) = self.slot_number else { return Ok(None) };
        let path = ObjectName::Slot(slot_number).to_string();
        let Some(object) = client.start_get(path.clone()).await? else { return Ok(None) };
        let to_error = |source| StorageError::Damaged { path: path.clone(), source };
        let slot = Slot::decode(slot_number, &object.bytes).map_err(to_error)?;
        // A stray below the floor can have the same positions, but not the same running hash.
        if slot.get_batches().iter().all(|batch| batch.header.head != self.end) {
            return Ok(None);
        }
        let encoded = slot.get_batches().iter().find(|batch| batch.header.head.position >= position);
        encoded.map(|encoded| Ok(slotdb_txn::decode_batch(encoded.clone()).map_err(to_error)?.batch)).transpose()
    }
}
