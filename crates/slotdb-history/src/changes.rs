//! The steps of watches that are behind the node's memory.
//!
//! A step reads only the blocks that write a watched table, through the cache that all watches share. It needs no
//! older checkpoint: the newest catalog tells whether a table has been the same one since the watch's position.

use slotdb_checkpoint::{BatchFilter, StorageError};
use slotdb_format::ids::Position;
use slotdb_format::log::{LogCursor, LogHead, LogPoint};
use slotdb_format::model::{Name, Query};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::wire::RequestError;
use slotdb_txn::{ChangePage, Checkpoint, State};

use crate::ports::HistoryBucket;
use crate::replays::apply_catalog_effects;
use crate::source::HistorySource;

/// A step ends once it has read this much of the log, which is about one page of a busy table.
pub const DEFAULT_STEP_BYTES: usize = 4 << 20;

/// The changes of `query` after the position `after`. The page stays at `after` only if the log ends there.
pub(crate) async fn read_changes<B: HistoryBucket>(
    source: &HistorySource<B>,
    query: &Query,
    after: Position,
    step_bytes: usize,
) -> Result<Result<ChangePage, RequestError>, StorageError> {
    let newest = source.find_newest(LogPoint::Position(after.next())).await?;
    let (mut catalog, end) = (newest.catalog.clone(), newest.cursor.head.position);
    let mut filter = BatchFilter { readahead_bytes: step_bytes as u64, ..BatchFilter::default() };
    if after < end {
        let keyspaces = query.iter_watched_ranges().filter_map(|(table, _)| catalog.find_keyspace(table, None));
        (filter.keyspaces, filter.end) = (Some(keyspaces.collect()), Some(LogPoint::Position(end)));
    }
    // Past the checkpoint, the scan starts at that, since the catalog needs every batch.
    let mut scanner = source.create_scanner(LogHead { position: after.min(end), ..newest.cursor.head }, filter);
    let (mut batches, mut byte_count) = (Vec::new(), 0);
    while byte_count < step_bytes
        && let Some(batch) = scanner.read_batch().await?
    {
        if after >= end {
            apply_catalog_effects(&mut catalog, &batch.batch);
        }
        if batch.get_head().position > after {
            byte_count += batch.get_byte_count();
            batches.push(batch.batch);
        }
    }
    // Such a table does not exist yet. If it never does, the step that reaches the end of the log says so.
    let is_ignored = |table: &Name| {
        !batches.is_empty()
            && (catalog.is_absent_since(table, after)
                || (is_planted(PlantedBug::HistoryPassesDrop) && catalog.get_watched_keyspace(table, after).is_err()))
    };
    let cursor = LogCursor { head: scanner.get_head(), ..LogCursor::default() };
    let state = State::new(Checkpoint { cursor, catalog: catalog.clone(), ..Checkpoint::empty() });
    Ok(state.get_snapshot().collect_changes_except(query, &batches, is_ignored))
}
