//! Snapshots of positions that have left the node's memory.
//!
//! A snapshot is the last retained checkpoint before its position, plus the later entries that write what the query
//! reads. The archive's index finds those, so the writes of other tables cost nothing. A replay is kept and extended,
//! so the pages of a scan or of a watch share one, and a cancelled read keeps its progress.
//! A read whose replay grows too large keeps only the last write of each key, and a scan of a table is then answered in parts.
//!
//! One large replay or part grows at a time. It keeps the permit for that after its read is cancelled, and no other read
//! evicts it, so a read that is repeated finishes.

use std::sync::Arc;

use parking_lot::Mutex;
use slotdb_checkpoint::{BatchFilter, CheckpointRecord, RetainedCheckpoint, StorageError};
use slotdb_format::ids::Position;
use slotdb_format::log::{Batch, LogHead, LogPoint};
use slotdb_format::model::{KeyRange, Query};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Instant;
use slotdb_lsm::table::TableCache;
use slotdb_txn::keyspace::CATALOG;
use slotdb_txn::{Catalog, PartialState, Snapshot};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::cache::{MAX_UNUSED_DURATION, RecentItems};
use crate::key_filter::KeyFilter;
use crate::ports::HistoryBucket;
use crate::scan_part::{ScanPart, TableScan};
use crate::source::HistorySource;

/// A shorter log is replayed for whole tables, which more reads can share.
const MAX_SMALL_BYTES: usize = 64 << 20;
/// A replay is large above a sixteenth of this size. The cache keeps one large replay, and half of this size beside it.
const MAX_REPLAY_BYTES: usize = 1 << 30;
/// Each has at most half the size of a replay.
const MAX_SCAN_PARTS: usize = 2;

pub(crate) struct Replays {
    pub cache: Arc<TableCache>,
    points: RecentItems<ResolvedPoint>,
    replays: RecentItems<Replay>,
    scan_parts: RecentItems<ScanPart>,
    /// The selections that have passed the size limit at a position. A repeated read does not try them again.
    oversized: RecentItems<(Position, KeyFilter)>,
    large_replay_permit: Arc<Semaphore>,
    pub max_replay_bytes: usize,
}

pub(crate) struct PastSnapshot {
    pub snapshot: Snapshot,
    /// The snapshot reads its tables.
    pub checkpoint: RetainedCheckpoint,
    /// The snapshot answers a scan only within this range.
    pub scan_range: Option<KeyRange>,
}

/// The keys that a snapshot must have, and their scan if the snapshot may have only the first of them.
pub(crate) type Selection = (KeyFilter, Option<TableScan>);

/// All that `query` may read.
pub(crate) fn select_keys(query: &Query, catalog: &Catalog) -> Selection {
    let scan = match query {
        Query::Scan { table, index: None, range, is_reverse, .. } if !range.is_empty() => {
            let keyspace = catalog.find_keyspace(table, None);
            keyspace.map(|keyspace| TableScan {
                keyspace,
                range: range.clone(),
                is_reverse: *is_reverse,
                is_index: false,
            })
        }
        _ => None,
    };
    (KeyFilter::new(query, catalog), scan)
}

pub(crate) struct ResolvedPoint {
    point: LogPoint,
    pub head: LogHead,
    pub catalog: Arc<Catalog>,
}

struct Replay {
    checkpoint: RetainedCheckpoint,
    filter: KeyFilter,
    /// Locked while the replay is extended.
    state: tokio::sync::Mutex<PartialState>,
    /// The end of the replayed log, and the size of the state.
    progress: Mutex<(LogHead, usize)>,
    permit: Mutex<Option<OwnedSemaphorePermit>>,
    /// The time of the first [`Replays::evict_unused`] after the last extension.
    idle_since: Mutex<Option<Instant>>,
}

impl Replay {
    fn is_in_use(&self) -> bool {
        self.state.try_lock().is_err()
    }
}

impl Replays {
    pub fn new(cache: Arc<TableCache>) -> Self {
        Self {
            cache,
            points: RecentItems::new(),
            replays: RecentItems::new(),
            scan_parts: RecentItems::new(),
            oversized: RecentItems::new(),
            large_replay_permit: Arc::new(Semaphore::new(1)),
            max_replay_bytes: MAX_REPLAY_BYTES,
        }
    }

    /// A snapshot at `point` of the keys that `select` returns. `None` if their last writes pass the size limit.
    pub async fn create_snapshot<B: HistoryBucket>(
        &self,
        source: &HistorySource<B>,
        point: LogPoint,
        select: impl FnOnce(&Catalog) -> Selection,
    ) -> Result<Option<PastSnapshot>, StorageError> {
        let newest = source.find_newest(point).await?;
        let checkpoint = newest.find_checkpoint(point)?;
        let resolved = self.load_point(source, checkpoint, point).await?;
        let (filter, scan) = select(&resolved.catalog);
        let is_oversized =
            |(position, other): &(Position, KeyFilter)| *position == resolved.head.position && *other == filter;
        if scan.is_none() && self.oversized.find_item(is_oversized).is_some() {
            return Ok(None);
        }
        // The entries of an index are later replayed again with their rows, so they get half of that read's limit.
        let is_index = scan.as_ref().is_some_and(|scan| scan.is_index);
        let max_bytes = self.max_replay_bytes / if is_index { 4 } else { 2 };
        let has_keys = !filter.list_keyspaces().is_empty();
        let has_start = |part: &ScanPart| has_keys && part.has_start(&filter, scan.as_ref(), resolved.head.position);
        let mut permit = None;
        if !is_index
            && self.scan_parts.find_item(has_start).is_none()
            && let Some(snapshot) =
                self.replay_log(source, (&newest, checkpoint), &resolved, &filter, &mut permit).await?
        {
            return Ok(Some(snapshot));
        }
        // A part that another scan has started may come to end before the range of this one.
        loop {
            let part = match (self.scan_parts.find_item(has_start), permit.take()) {
                (Some(part), _) => part,
                (None, permit) => {
                    let permit = if let Some(permit) = permit { permit } else { self.acquire_permit().await };
                    let state = self.open_state(source, checkpoint).await?;
                    let part = ScanPart::new(checkpoint, state, (filter.clone(), scan.clone()), resolved.head, permit);
                    self.scan_parts.find_item(has_start).unwrap_or_else(|| self.insert_part(part))
                }
            };
            let result = part.create_snapshot(source, resolved.catalog.clone(), max_bytes).await;
            if !matches!(result, Ok(Some(_)) | Err(StorageError::Unavailable(_))) {
                self.scan_parts.evict_items(|other| std::ptr::eq(other, &*part));
            }
            let Some(snapshot) = result? else {
                if part.filter != filter {
                    continue;
                }
                self.oversized.insert_item((resolved.head.position, filter));
                return Ok(None);
            };
            if has_start(&part) {
                return Ok(Some(PastSnapshot { snapshot, checkpoint: part.checkpoint, scan_range: part.get_range() }));
            }
        }
    }

    pub async fn read_point<B: HistoryBucket>(
        &self,
        source: &HistorySource<B>,
        point: LogPoint,
    ) -> Result<Arc<ResolvedPoint>, StorageError> {
        let checkpoint = source.find_newest(point).await?.find_checkpoint(point)?;
        self.load_point(source, checkpoint, point).await
    }

    async fn load_point<B: HistoryBucket>(
        &self,
        source: &HistorySource<B>,
        checkpoint: RetainedCheckpoint,
        point: LogPoint,
    ) -> Result<Arc<ResolvedPoint>, StorageError> {
        match self.points.find_item(|resolved| resolved.point == point) {
            Some(resolved) => Ok(resolved),
            None => Ok(self.points.insert_item(resolve_point(source, checkpoint, point).await?)),
        }
    }

    /// Evicts the part next to `part`, which its scan has left, and then the least recently used.
    fn insert_part(&self, part: ScanPart) -> Arc<ScanPart> {
        let mut kept_count = 1;
        self.scan_parts.evict_items(|other| {
            let is_adjacent = (other.get_range().zip(part.get_range()))
                .is_some_and(|(other, range)| other.end == range.start || other.start == range.end);
            let is_evicted = is_adjacent || kept_count == MAX_SCAN_PARTS;
            kept_count += usize::from(!is_evicted);
            is_evicted
        });
        self.scan_parts.insert_item(part)
    }

    async fn open_state<B: HistoryBucket>(
        &self,
        source: &HistorySource<B>,
        checkpoint: RetainedCheckpoint,
    ) -> Result<PartialState, StorageError> {
        let record = source.read_record(checkpoint).await?;
        let reader = source.recovered_values.wrap_reader(&record, record.open_reader(&self.cache)?);
        Ok(PartialState::new(record.to_checkpoint(reader)))
    }

    /// `None` if even a replay of only `filter` passes the size limit. Its permit is then left in `permit`.
    async fn replay_log<B: HistoryBucket>(
        &self,
        source: &HistorySource<B>,
        (newest, checkpoint): (&CheckpointRecord, RetainedCheckpoint),
        resolved: &ResolvedPoint,
        filter: &KeyFilter,
        permit: &mut Option<OwnedSemaphorePermit>,
    ) -> Result<Option<PastSnapshot>, StorageError> {
        let head = resolved.head;
        let is_minimal = |replay: &Replay| replay.checkpoint == checkpoint && replay.filter == *filter;
        // A shared replay may pass the limit because it has more keys or an older checkpoint than this read needs.
        // Every replay covers an empty `filter`, whose read must not wait for their locks.
        let mut is_shared = !filter.list_keyspaces().is_empty();
        loop {
            let is_usable = |replay: &Replay| {
                replay.checkpoint.cursor.head.position <= head.position
                    && replay.progress.lock().0.position >= checkpoint.cursor.head.position
                    && replay.filter.covers(filter)
                    && (is_shared || is_minimal(replay))
            };
            let replay = match self.replays.find_item(is_usable) {
                Some(replay) => replay,
                None => {
                    let state = self.open_state(source, checkpoint).await?.into();
                    let is_short = measure_interval(newest, &checkpoint) <= MAX_SMALL_BYTES as u64;
                    let filter = if is_shared && is_short { filter.clone().widen() } else { filter.clone() };
                    let progress = Mutex::new((checkpoint.cursor.head, 0));
                    let replay = Replay {
                        checkpoint,
                        filter,
                        state,
                        progress,
                        permit: Mutex::new(None),
                        idle_since: Mutex::new(None),
                    };
                    self.replays.find_item(is_usable).unwrap_or_else(|| self.replays.insert_item(replay))
                }
            };
            let mut state = replay.state.lock().await;
            let mut has_head = replay.progress.lock().0.position >= head.position;
            let mut own_permit = None;
            if !has_head {
                *replay.idle_since.lock() = None;
                let result = self.extend_replay(source, &replay, &mut state, head).await;
                own_permit = replay.permit.lock().take();
                has_head = result?;
            }
            if has_head {
                let end = replay.progress.lock().0;
                let head = if is_planted(PlantedBug::HistoryReadsEndOfReplay) { end } else { head };
                let snapshot = state.to_snapshot(head, resolved.catalog.clone());
                return Ok(Some(PastSnapshot { snapshot, checkpoint: replay.checkpoint, scan_range: None }));
            }
            self.replays.evict_items(|other| std::ptr::eq(other, &*replay));
            if is_minimal(&replay) {
                *permit = own_permit;
                return Ok(None);
            }
            is_shared = false;
        }
    }

    /// A replay of a checkpoint that is not retained any more still works as long as its tables exist.
    pub fn evict_checkpoints(&self, is_evicted: impl Fn(&RetainedCheckpoint) -> bool) {
        self.replays.evict_items(|replay| is_evicted(&replay.checkpoint));
        self.scan_parts.evict_items(|part| is_evicted(&part.checkpoint));
        self.oversized.evict_items(|_| true);
    }

    pub fn evict_unused(&self, now: Instant) {
        self.points.evict_unused(now);
        self.replays.evict_unused_except(now, |replay| {
            let is_in_use = replay.is_in_use();
            // Reads within the replayed log keep an abandoned replay, which must not keep its permit.
            if !is_in_use && now - *replay.idle_since.lock().get_or_insert(now) >= MAX_UNUSED_DURATION {
                *replay.permit.lock() = None;
            }
            is_in_use
        });
        self.scan_parts.evict_unused_except(now, ScanPart::is_in_use);
        self.oversized.evict_unused(now);
    }

    /// Returns `false` if the replay passes its size limit before `end`.
    async fn extend_replay<B: HistoryBucket>(
        &self,
        source: &HistorySource<B>,
        replay: &Replay,
        state: &mut PartialState,
        end: LogHead,
    ) -> Result<bool, StorageError> {
        let (start, keyspaces) = (replay.progress.lock().0, replay.filter.list_keyspaces());
        if keyspaces.is_empty() {
            return Ok(true);
        }
        let end = Some(LogPoint::Position(end.position));
        let mut scanner =
            source.create_scanner(start, BatchFilter { keyspaces: Some(keyspaces), end, ..Default::default() });
        while state.get_memory_bytes() <= self.max_replay_bytes
            && let Some(batch) = scanner.read_batch().await?
        {
            state.apply_entries(&batch.batch, |keyspace, key| replay.filter.contains_key(keyspace, key));
            *replay.progress.lock() = (batch.get_head(), state.get_memory_bytes());
            if self.is_large(state.get_memory_bytes()) && replay.permit.lock().is_none() {
                let permit = self.acquire_permit().await;
                *replay.permit.lock() = Some(permit);
                self.limit_memory();
            }
            tokio::task::coop::consume_budget().await;
        }
        self.limit_memory();
        Ok(scanner.has_reached_end())
    }

    async fn acquire_permit(&self) -> OwnedSemaphorePermit {
        self.large_replay_permit.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    fn is_large(&self, byte_count: usize) -> bool {
        byte_count > self.max_replay_bytes / 16
    }

    /// Exempts the replay that has the permit, or the most recently used large one if the permit is free.
    fn limit_memory(&self) {
        let (mut total_bytes, mut may_exempt) = (0, self.large_replay_permit.available_permits() > 0);
        self.replays.evict_items(|replay| {
            let byte_count = replay.progress.lock().1;
            if replay.permit.lock().is_some() || (self.is_large(byte_count) && std::mem::take(&mut may_exempt)) {
                return false;
            }
            let is_evicted = !replay.is_in_use() && total_bytes + byte_count > self.max_replay_bytes / 2;
            total_bytes += if is_evicted { 0 } else { byte_count };
            is_evicted
        });
    }
}

/// Reads only the blocks after `checkpoint` that change the catalog, and the one that holds `point`.
async fn resolve_point<B: HistoryBucket>(
    source: &HistorySource<B>,
    checkpoint: RetainedCheckpoint,
    point: LogPoint,
) -> Result<ResolvedPoint, StorageError> {
    let mut catalog = source.read_record(checkpoint).await?.catalog.clone();
    let filter = BatchFilter { keyspaces: Some(vec![CATALOG]), end: Some(point), ..BatchFilter::default() };
    let mut scanner = source.create_scanner(checkpoint.cursor.head, filter);
    while let Some(batch) = scanner.read_batch().await? {
        apply_catalog_effects(&mut catalog, &batch.batch);
    }
    scanner.require_end()?;
    Ok(ResolvedPoint { point, head: scanner.get_head(), catalog })
}

pub fn apply_catalog_effects(catalog: &mut Arc<Catalog>, batch: &Batch) {
    for (effect_index, location) in batch.entries.get_effect_locations().iter().enumerate() {
        if location.keyspace == CATALOG {
            Arc::make_mut(catalog).apply_effect(&batch.entries.get_effect(effect_index).to_inline_effect());
        }
    }
}

/// The size of the log from `checkpoint` to the next retained one.
fn measure_interval(newest: &CheckpointRecord, checkpoint: &RetainedCheckpoint) -> u64 {
    let next = newest.iter_retained().find(|next| next.cursor.head.position > checkpoint.cursor.head.position);
    next.map_or(0, |next| next.log_bytes.saturating_sub(checkpoint.log_bytes))
}
