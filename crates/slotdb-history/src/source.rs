//! What all of a node's reads of history share: the newest checkpoint, older ones, and the cache of the archive.

use std::sync::Arc;

use parking_lot::Mutex;
use slotdb_checkpoint::{
    ArchiveReader, BatchFilter, CheckpointRecord, RetainedCheckpoint, SegmentFetcher, StorageError, read_newest,
    read_retained,
};
use slotdb_format::ids::Position;
use slotdb_format::log::{Batch, LogHead, LogPoint};
use slotdb_lsm::table::TableCache;

use crate::cache::RecentItems;
use crate::log_scan::UncopiedBatches;
use crate::ports::HistoryBucket;
use crate::recovered_values::RecoveredValues;
use crate::scanner::HistoryScanner;

const ARCHIVE_CACHE_BYTES: u64 = 128 << 20;

pub(crate) struct HistorySource<B> {
    pub client: B,
    pub reader: ArchiveReader,
    pub segments: Arc<SegmentFetcher>,
    pub records: RecentItems<(RetainedCheckpoint, Arc<CheckpointRecord>)>,
    pub recovered_values: RecoveredValues,
    newest: Arc<Mutex<Arc<CheckpointRecord>>>,
    /// Makes `segments` observe the checkpoints in their order.
    eviction_lock: Mutex<()>,
}

impl<B: HistoryBucket> HistorySource<B> {
    pub fn new(client: B, cache: Arc<TableCache>) -> Self {
        let newest = Arc::<Mutex<_>>::default();
        let reader = ArchiveReader::with_cache(Arc::new(client.clone()), ARCHIVE_CACHE_BYTES);
        let segments = SegmentFetcher::new(Arc::new(client.clone()), 0);
        Self {
            client,
            reader,
            segments,
            records: RecentItems::new(),
            recovered_values: RecoveredValues { newest: newest.clone(), cache },
            newest,
            eviction_lock: Mutex::default(),
        }
    }

    pub fn get_newest(&self) -> Arc<CheckpointRecord> {
        self.newest.lock().clone()
    }

    /// The node reads from the previous checkpoint until it has opened `record`, so only the segments before that one go.
    pub fn observe_checkpoint(&self, record: Arc<CheckpointRecord>) {
        let mut newest = self.newest.lock();
        if record.number > newest.number {
            let previous = std::mem::replace(&mut *newest, record.clone());
            let _eviction_guard = self.eviction_lock.lock();
            drop(newest);
            self.segments.observe_checkpoint(&previous, &record);
        }
    }

    pub async fn refresh_newest(&self) -> Result<Arc<CheckpointRecord>, StorageError> {
        self.observe_checkpoint(Arc::new(read_newest(&self.client).await?.record));
        Ok(self.get_newest())
    }

    /// A checkpoint that determines `point`, or else the newest one in the bucket.
    pub async fn find_newest(&self, point: LogPoint) -> Result<Arc<CheckpointRecord>, StorageError> {
        let newest = self.get_newest();
        if point.is_determined_by(&newest.cursor.head) { Ok(newest) } else { self.refresh_newest().await }
    }

    pub async fn read_record(&self, checkpoint: RetainedCheckpoint) -> Result<Arc<CheckpointRecord>, StorageError> {
        if let Some(item) = self.records.find_item(|(cached, _)| *cached == checkpoint) {
            return Ok(item.1.clone());
        }
        let record = Arc::new(read_retained(&self.client, &checkpoint).await?);
        self.records.insert_item((checkpoint, record.clone()));
        Ok(record)
    }

    /// The entry at `position`, from a scan of its own. `None` if the log ends before it.
    pub async fn scan_entry(&self, position: Position) -> Result<Option<Arc<Batch>>, StorageError> {
        let start = LogHead { position: Position(position.0.saturating_sub(1)), ..LogHead::default() };
        let filter = BatchFilter { end: Some(LogPoint::Position(position)), ..BatchFilter::default() };
        Ok(self.create_scanner(start, filter).keep_references().read_batch().await?.map(|committed| committed.batch))
    }

    pub fn create_scanner(&self, start: LogHead, filter: BatchFilter) -> HistoryScanner<B> {
        let scanner = HistoryScanner::new(self.client.clone(), self.get_newest(), start, UncopiedBatches::Await);
        scanner
            .with_recovered_values(self.recovered_values.clone())
            .with_filter(filter)
            .with_reader(self.reader.clone())
            .with_segment_reader(self.segments.clone())
    }
}
