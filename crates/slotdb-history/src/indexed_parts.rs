//! Reads a part of the archive once for all watches that wait for it, and indexes the writes of their tables by key.
//!
//! One of the waiting reads does that work. If it is cancelled the next one repeats it, from the cache of the archive.
//! Once watches have passed one part, that read also uses the spare turns for the following parts.
//! A scan of a slow store ends early with a shorter index, so that reads get pages, and turns move on, within a timeout.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use slotdb_checkpoint::{BatchFilter, CheckpointRecord, StorageError};
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{LogHead, LogPoint};
use slotdb_format::time::Instant;
use slotdb_txn::{IndexedPart, WriteIndexBuilder};
use tokio::sync::Notify;

use crate::index_cache::IndexCache;
use crate::load_turns::{LoadTurns, PartRange, TURN_COUNT};
use crate::ports::HistoryBucket;
use crate::source::HistorySource;

const INDEX_CACHE_BYTES: usize = 128 << 20;
/// Parts are read ahead only if the cache holds this many of them.
const MIN_CACHED_PARTS: usize = 8;
/// Bounds the CPU time of one page.
const MAX_PARTS_PER_PAGE: usize = 64;
const MAX_SCAN_DURATION: Duration = Duration::from_secs(1);
const MIN_READAHEAD_BYTES: u64 = 1 << 20;
const MAX_READAHEAD_BYTES: u64 = 16 << 20;

pub(crate) struct IndexedParts {
    /// A part has at most this much of the log, or one data object.
    part_bytes: u64,
    pub max_cache_bytes: usize,
    /// See [`crate::History::get_scanned_entry_count`].
    pub scanned_entry_count: AtomicU64,
    cache: Mutex<IndexCache>,
    loads: Mutex<BTreeMap<PartRange, Weak<PartLoad>>>,
    turns: LoadTurns,
    last_scan: Mutex<LastScan>,
}

#[derive(Clone, Copy)]
struct LastScan {
    /// It has reached [`MAX_SCAN_DURATION`] before the end of its part.
    is_incomplete: bool,
    /// For the next scan. More than the store delivers within that duration would delay the first block.
    readahead_bytes: u64,
}

impl LastScan {
    fn record_scan(&mut self, is_incomplete: bool, log_bytes: u64) {
        let next_bytes = if is_incomplete { log_bytes / 2 } else { self.readahead_bytes * 2 };
        *self = Self { is_incomplete, readahead_bytes: next_bytes.clamp(MIN_READAHEAD_BYTES, MAX_READAHEAD_BYTES) };
    }
}

/// Shared by the reads that wait for one part.
#[derive(Default)]
struct PartLoad {
    start: Position,
    /// Those that a read has asked for since they were last indexed.
    keyspaces: Mutex<BTreeSet<KeyspaceId>>,
    /// Held by the read that waits for a turn, or has it.
    loader: tokio::sync::Mutex<()>,
    finished: Notify,
}

impl IndexedParts {
    pub fn new(part_bytes: u64) -> Self {
        let (scanned_entry_count, cache, loads) = Default::default();
        Self {
            part_bytes,
            max_cache_bytes: INDEX_CACHE_BYTES,
            scanned_entry_count,
            cache,
            loads,
            turns: LoadTurns::new(),
            last_scan: Mutex::new(LastScan { is_incomplete: false, readahead_bytes: MAX_READAHEAD_BYTES / 4 }),
        }
    }

    /// The indexes of `keyspaces`, which are sorted, for the log directly after `position`. That is before the end of
    /// `newest`, and retained. Returns `None` if the archive lacks the entry.
    pub async fn load_part<B: HistoryBucket>(
        &self,
        source: &HistorySource<B>,
        newest: &CheckpointRecord,
        keyspaces: &[KeyspaceId],
        position: Position,
    ) -> Result<Option<IndexedPart>, StorageError> {
        let find_cached = || self.cache.lock().find_part(keyspaces, position, source.client.read_clock());
        if let Some(part) = find_cached() {
            return Ok(Some(part));
        }
        let Some(range) = self.find_range(source, newest, keyspaces, position).await? else { return Ok(None) };
        let load = self.join_load(range);
        let mut loader = std::pin::pin!(load.loader.lock());
        let mut loader_guard = None;
        loop {
            let finished = load.finished.notified();
            if let Some(part) = find_cached() {
                return Ok(Some(part));
            }
            load.keyspaces.lock().extend(keyspaces);
            if loader_guard.is_some() {
                break;
            }
            tokio::select! {
                biased;
                () = finished => {}
                guard = &mut loader => loader_guard = Some(guard),
            }
        }
        let turn = self.turns.acquire_turn(range).await;
        // The waiting reads hold none of these futures.
        let build = Box::pin(async {
            let _turn = turn;
            if !self.last_scan.lock().is_incomplete {
                let part = self.build_part(source, range, &load).await?;
                if part.end.position > position {
                    return Ok(part);
                }
                load.keyspaces.lock().extend(keyspaces);
            }
            self.build_part(source, (position, range.1), &load).await
        });
        let build = build.inspect(|_| drop(loader_guard));
        let mut part = join(build, Box::pin(self.read_ahead(source, newest, keyspaces, range))).await.0?;
        part.indexes.retain(|index| keyspaces.binary_search(&index.get_keyspace()).is_ok());
        Ok(Some(part))
    }

    /// `first` and the cached parts that follow it, up to the position `end`.
    pub fn extend_with_cached<B: HistoryBucket>(
        &self,
        source: &HistorySource<B>,
        first: IndexedPart,
        keyspaces: &[KeyspaceId],
        end: Position,
    ) -> Vec<IndexedPart> {
        let (now, mut cache) = (source.client.read_clock(), self.cache.lock());
        let find_next = |part: &IndexedPart| cache.find_part(keyspaces, part.end.position, now);
        let parts = std::iter::successors(Some(first), find_next).take(MAX_PARTS_PER_PAGE);
        parts.take_while(|part| part.end.position <= end).collect()
    }

    async fn find_range<B: HistoryBucket>(
        &self,
        source: &HistorySource<B>,
        newest: &CheckpointRecord,
        keyspaces: &[KeyspaceId],
        position: Position,
    ) -> Result<Option<PartRange>, StorageError> {
        let found = source.reader.find_part(&newest.history.archive, position, keyspaces, self.part_bytes).await?;
        let (oldest, head) = (newest.get_oldest_head().position, newest.cursor.head.position);
        Ok(found.map(|(start, end)| (start.max(oldest), end.min(head))).filter(|(_, end)| *end > position))
    }

    /// Builds the parts after `range` that get a spare turn, if the one before it is cached and small, and scans are
    /// complete.
    async fn read_ahead<B: HistoryBucket>(
        &self,
        source: &HistorySource<B>,
        newest: &CheckpointRecord,
        keyspaces: &[KeyspaceId],
        mut range: PartRange,
    ) {
        let measure_indexes = |position| self.cache.lock().measure_indexes(keyspaces, position);
        if measure_indexes(range.0).is_none_or(|byte_count| byte_count > self.max_cache_bytes / MIN_CACHED_PARTS) {
            return;
        }
        // These watches would leave behind those of other tables, with which they share their scans.
        if self.cache.lock().has_other_table(keyspaces, range.0) || self.last_scan.lock().is_incomplete {
            return;
        }
        let mut ranges = Vec::new();
        while ranges.len() + 1 < 2 * TURN_COUNT
            && let Ok(Some(next)) = self.find_range(source, newest, keyspaces, range.1).await
        {
            range = next;
            ranges.push(range);
        }
        let build_part = |range: PartRange| async move {
            let load = self.join_load(range);
            let _loader_guard = load.loader.try_lock().ok().filter(|_| measure_indexes(range.1).is_none())?;
            let _turn = self.turns.try_acquire_spare_turn(range)?;
            load.keyspaces.lock().extend(keyspaces);
            self.build_part(source, range, &load).await.ok()
        };
        join_all(ranges.into_iter().map(build_part)).await;
    }

    fn join_load(&self, range: PartRange) -> Arc<PartLoad> {
        let mut loads = self.loads.lock();
        loads.get(&range).and_then(Weak::upgrade).unwrap_or_else(|| {
            let load = Arc::new(PartLoad { start: range.0, ..PartLoad::default() });
            loads.retain(|_, other| other.strong_count() > 0);
            loads.insert(range, Arc::downgrade(&load));
            load
        })
    }

    /// The caller has a turn. The result may end before `end`, but after `start`.
    async fn build_part<B: HistoryBucket>(
        &self,
        source: &HistorySource<B>,
        (start, end): PartRange,
        load: &PartLoad,
    ) -> Result<IndexedPart, StorageError> {
        let (generation, started_at) = (self.cache.lock().generation, source.client.read_clock());
        let keyspaces = load.keyspaces.lock().clone();
        let deadline = Some(started_at + MAX_SCAN_DURATION);
        let (mut part, log_bytes) =
            self.index_writes(source, (start, end), keyspaces.iter().copied().collect(), deadline).await?;
        // The short rest of a part says nothing about the store's speed.
        if part.end.position < end || start == load.start {
            self.last_scan.lock().record_scan(part.end.position < end, log_bytes);
        }
        let end = part.end.position;
        // The first watch of a group arrives alone. If it went on without those of other tables, the group would split
        // at every part.
        let later_keyspaces = Vec::from_iter(load.keyspaces.lock().difference(&keyspaces).copied());
        if !later_keyspaces.is_empty() {
            part.indexes.extend(self.index_writes(source, (start, end), later_keyspaces, None).await?.0.indexes);
        }
        let byte_count: usize = part.indexes.iter().map(|index| index.get_memory_bytes()).sum();
        let duration = source.client.read_clock() - started_at;
        tracing::debug!(%start, %end, byte_count, ?duration, "indexed a part of the archive for late watches");
        let mut cache = self.cache.lock();
        // A purge may have cleared the caches meanwhile.
        if cache.generation == generation {
            cache.insert_part(start, &part, source.client.read_clock(), self.max_cache_bytes);
        }
        drop(cache);
        part.indexes.iter().for_each(|index| _ = load.keyspaces.lock().remove(&index.get_keyspace()));
        load.finished.notify_waiters();
        Ok(part)
    }

    /// Also returns the size of the scanned batches.
    async fn index_writes<B: HistoryBucket>(
        &self,
        source: &HistorySource<B>,
        (start, end): PartRange,
        keyspaces: Vec<KeyspaceId>,
        deadline: Option<Instant>,
    ) -> Result<(IndexedPart, u64), StorageError> {
        let mut builder = WriteIndexBuilder::new(&keyspaces);
        let (readahead_bytes, mut byte_count) = (self.last_scan.lock().readahead_bytes, 0);
        let filter = BatchFilter { keyspaces: Some(keyspaces), end: Some(LogPoint::Position(end)), readahead_bytes };
        let mut scanner = source.create_scanner(LogHead { position: start, ..LogHead::default() }, filter);
        loop {
            let Some(batch) = scanner.read_batch().await? else { break scanner.require_end()? };
            self.scanned_entry_count.fetch_add(batch.batch.entries.len() as u64, Relaxed);
            builder.add_batch(&batch.batch);
            byte_count += batch.get_byte_count() as u64;
            if deadline.is_some_and(|deadline| source.client.read_clock() >= deadline) {
                break;
            }
            tokio::task::coop::consume_budget().await;
        }
        let indexes = builder.into_indexes().map(Arc::new).collect();
        Ok((IndexedPart { indexes, end: scanner.get_head() }, byte_count))
    }

    pub fn clear_cache(&self) {
        self.cache.lock().clear();
    }

    pub fn evict_unused<B: HistoryBucket>(&self, source: &HistorySource<B>) {
        self.cache.lock().evict_unused(source.client.read_clock());
    }
}
