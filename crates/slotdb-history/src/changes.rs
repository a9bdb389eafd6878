//! The pages of watches that are behind the node's memory.
//!
//! A page comes from the indexes of the archive that all watches share, so it costs about as much as its changes. It
//! needs no older checkpoint: the newest catalog tells whether a table has been the same one since the watch's position.
//! A watch scans the log by itself only where no index can be built: outside the archive, and in a damaged part.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use slotdb_checkpoint::{BatchFilter, CheckpointRecord, StorageError};
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{LogCursor, LogHead, LogPoint};
use slotdb_format::model::{Name, Query};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::wire::RequestError;
use slotdb_txn::{Catalog, ChangePage, Checkpoint, IndexedPart, Snapshot, State};

use crate::indexed_parts::IndexedParts;
use crate::ports::HistoryBucket;
use crate::replays::apply_catalog_effects;
use crate::source::HistorySource;

/// A scan of one watch ends once it has read this much of the log, which is about one page of a busy table.
pub const DEFAULT_STEP_BYTES: usize = 4 << 20;
/// By default an indexed part is as large as a data object of the archive.
const STEPS_PER_PART: u64 = 8;

pub(crate) struct ChangeReader {
    step_bytes: usize,
    pub parts: IndexedParts,
}

impl ChangeReader {
    pub fn new(step_bytes: usize) -> Self {
        Self { step_bytes, parts: IndexedParts::new(STEPS_PER_PART.saturating_mul(step_bytes as u64)) }
    }

    /// Loads the first part that [`Self::read_changes`] needs into the cache.
    pub async fn prepare_changes<B: HistoryBucket>(&self, source: &HistorySource<B>, query: &Query, after: Position) {
        let newest = source.get_newest();
        _ = self.load_first_part(source, &newest, &list_keyspaces(query, &newest.catalog), after).await;
    }

    /// The changes of `query` after the position `after`. The page stays at `after` only if the log ends there.
    pub async fn read_changes<B: HistoryBucket>(
        &self,
        source: &HistorySource<B>,
        query: &Query,
        after: Position,
    ) -> Result<Result<ChangePage, RequestError>, StorageError> {
        let newest = source.find_newest(LogPoint::Position(after.next())).await?;
        let (catalog, head) = (&newest.catalog, newest.cursor.head);
        let keyspaces = list_keyspaces(query, catalog);
        let parts = match self.load_first_part(source, &newest, &keyspaces, after).await {
            Ok(Some(first)) => self.parts.extend_with_cached(source, first, &keyspaces, head.position),
            Err(error @ StorageError::Unavailable(_)) => return Err(error),
            // The damage, or the history that has been given up, may be outside this page.
            Ok(None) | Err(_) => Vec::new(),
        };
        if parts.is_empty() {
            return Box::pin(self.scan_changes(source, &newest, query, after)).await;
        }
        let is_ignored = |table: &Name| is_table_ignored(catalog, table, after);
        Ok(create_snapshot(catalog, head).collect_indexed_changes(query, &parts, is_ignored))
    }

    async fn load_first_part<B: HistoryBucket>(
        &self,
        source: &HistorySource<B>,
        newest: &CheckpointRecord,
        keyspaces: &[KeyspaceId],
        after: Position,
    ) -> Result<Option<IndexedPart>, StorageError> {
        // The cache may have history that has been given up.
        let is_retained = (newest.get_oldest_head().position..newest.cursor.head.position).contains(&after);
        match is_retained && !keyspaces.is_empty() {
            true => self.parts.load_part(source, newest, keyspaces, after).await,
            false => Ok(None),
        }
    }

    /// Reads only the blocks that write a watched table.
    async fn scan_changes<B: HistoryBucket>(
        &self,
        source: &HistorySource<B>,
        newest: &CheckpointRecord,
        query: &Query,
        after: Position,
    ) -> Result<Result<ChangePage, RequestError>, StorageError> {
        let (mut catalog, end) = (newest.catalog.clone(), newest.cursor.head.position);
        let mut filter = BatchFilter { readahead_bytes: self.step_bytes as u64, ..BatchFilter::default() };
        if after < end {
            (filter.keyspaces, filter.end) = (Some(list_keyspaces(query, &catalog)), Some(LogPoint::Position(end)));
        }
        // Past the checkpoint, the scan starts at that, since the catalog needs every batch.
        let mut scanner = source.create_scanner(LogHead { position: after.min(end), ..newest.cursor.head }, filter);
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        while byte_count < self.step_bytes
            && let Some(batch) = scanner.read_batch().await?
        {
            self.parts.scanned_entry_count.fetch_add(batch.batch.entries.len() as u64, Relaxed);
            if after >= end {
                apply_catalog_effects(&mut catalog, &batch.batch);
            }
            if batch.get_head().position > after {
                byte_count += batch.get_byte_count();
                batches.push(batch.batch);
            }
        }
        let is_ignored = |table: &Name| !batches.is_empty() && is_table_ignored(&catalog, table, after);
        Ok(create_snapshot(&catalog, scanner.get_head()).collect_changes_except(query, &batches, is_ignored))
    }
}

/// Of the watched tables that `catalog` has, in ascending order.
fn list_keyspaces(query: &Query, catalog: &Catalog) -> Vec<KeyspaceId> {
    let keyspaces = query.iter_watched_ranges().filter_map(|(table, _)| catalog.find_keyspace(table, None));
    let mut keyspaces = Vec::from_iter(keyspaces);
    keyspaces.sort_unstable();
    keyspaces.dedup();
    keyspaces
}

/// Such a table does not exist yet. If it never does, the page that reaches the end of the log says so.
fn is_table_ignored(catalog: &Catalog, table: &Name, after: Position) -> bool {
    catalog.is_absent_since(table, after)
        || (is_planted(PlantedBug::HistoryPassesDrop) && catalog.get_watched_keyspace(table, after).is_err())
}

/// It has no rows.
fn create_snapshot(catalog: &Arc<Catalog>, head: LogHead) -> Snapshot {
    let cursor = LogCursor { head, ..LogCursor::default() };
    State::new(Checkpoint { cursor, catalog: catalog.clone(), ..Checkpoint::empty() }).get_snapshot()
}
