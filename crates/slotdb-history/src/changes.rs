//! The steps of watches that are behind the node's memory. They need the catalog and a window of the log, but no rows.

use std::collections::VecDeque;
use std::sync::Arc;

use slotdb_checkpoint::StorageError;
use slotdb_format::ids::Position;
use slotdb_format::log::{Batch, LogCursor, LogHead, SealedBatch};
use slotdb_format::model::{Name, Query};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::wire::RequestError;
use slotdb_txn::{Catalog, ChangePage, Checkpoint, State};
use tokio::sync::Semaphore;

use super::cache::{Replay, ReplayCache, ReplayContents};
use crate::{HistoryBucket, LogPoint, LogScanner, find_checkpoint_before};

const MAX_CONCURRENT_SCANS: usize = 2;
/// A scan stops once it has this much of the log after the watch's position.
pub const DEFAULT_STEP_BYTES: usize = 8 << 20;
/// Batches before that position are kept for slower watches, up to a window of this many steps.
const STEPS_PER_WINDOW: usize = 2;

pub(super) struct ChangeReader<B> {
    client: B,
    pub windows: ReplayCache<LogWindow, B>,
    scan_permits: Semaphore,
    max_step_bytes: usize,
}

/// Consecutive batches, and the catalog at their end.
pub(super) struct LogWindow {
    start: LogHead,
    batches: VecDeque<(LogHead, Arc<Batch>)>,
    byte_count: usize,
    catalog: Arc<Catalog>,
}

/// The part of a window after a watch's position.
pub(super) struct ChangeStep {
    batches: Vec<Arc<Batch>>,
    catalog: Arc<Catalog>,
    end: LogCursor,
}

impl<B: HistoryBucket> ChangeReader<B> {
    pub fn new(client: B, max_step_bytes: usize) -> Self {
        Self { client, windows: ReplayCache::new(), scan_permits: Semaphore::new(MAX_CONCURRENT_SCANS), max_step_bytes }
    }

    /// Has no batch only if the log ends at or before `after`.
    pub async fn read_step(&self, after: Position) -> Result<ChangeStep, StorageError> {
        let read_window = |replay: &Replay<LogWindow, B>| {
            (replay.contents.start.position..replay.get_end().position)
                .contains(&after)
                .then(|| create_step(replay, after))
        };
        if let Some(step) = self.windows.read_replay(read_window) {
            return Ok(step);
        }
        let _permit = self.scan_permits.acquire().await;
        if let Some(step) = self.windows.read_replay(read_window) {
            return Ok(step);
        }
        loop {
            let mut active = self.windows.activate_replay(self.find_scan(after).await?);
            let result = self.extend_scan(active.get_replay(), after).await;
            if !active.discard_if_overtaken(&result) {
                return result.map(|()| create_step(active.get_replay(), after));
            }
        }
    }

    async fn extend_scan(&self, replay: &mut Replay<LogWindow, B>, after: Position) -> Result<(), StorageError> {
        let mut step_bytes = 0;
        while step_bytes < self.max_step_bytes
            && let Some(sealed) = replay.read_batch().await?
        {
            step_bytes += if sealed.get_head().position > after { sealed.batch.entries.get_byte_count() } else { 0 };
            replay.contents.append_batch(sealed, after, STEPS_PER_WINDOW * self.max_step_bytes);
        }
        Ok(())
    }

    /// A scan that has not passed `after`, and is no further from it than the last checkpoint before it.
    async fn find_scan(&self, after: Position) -> Result<Replay<LogWindow, B>, StorageError> {
        let take_scan =
            |first: Position| self.windows.take_replay(|replay| (first..=after).contains(&replay.get_end().position));
        if let Some(replay) = take_scan(after) {
            return Ok(replay);
        }
        let record = find_checkpoint_before(&self.client, LogPoint::Position(after)).await?;
        Ok(take_scan(record.cursor.head.position).unwrap_or_else(|| {
            let Checkpoint { cursor, catalog, .. } = record.to_checkpoint(Checkpoint::empty().reader);
            Replay {
                contents: LogWindow { start: cursor.head, batches: VecDeque::new(), byte_count: 0, catalog },
                scanner: LogScanner::with_client(self.client.clone(), cursor),
            }
        }))
    }
}

impl ChangeStep {
    pub fn collect_changes(self, query: &Query, after: Position) -> Result<ChangePage, RequestError> {
        // Such a table does not exist yet. If it never does, the step that reaches the end of the log says so.
        let is_ignored = |table: &Name| {
            !self.batches.is_empty()
                && (self.catalog.is_absent_since(table, after)
                    || (is_planted(PlantedBug::HistoryPassesDrop)
                        && self.catalog.get_watched_keyspace(table, after).is_err()))
        };
        let state = State::new(Checkpoint { cursor: self.end, catalog: self.catalog.clone(), ..Checkpoint::empty() });
        state.get_snapshot().collect_changes_except(query, &self.batches, is_ignored)
    }
}

impl LogWindow {
    /// Keeps every batch that has a position after `after`.
    fn append_batch(&mut self, sealed: SealedBatch, after: Position, max_bytes: usize) {
        let entries = &sealed.batch.entries;
        for (effect_index, location) in entries.get_effect_locations().iter().enumerate() {
            if location.keyspace == slotdb_txn::keyspace::CATALOG {
                Arc::make_mut(&mut self.catalog).apply_effect(&entries.get_effect(effect_index).to_effect());
            }
        }
        self.byte_count += entries.get_byte_count();
        self.batches.push_back((sealed.get_head(), sealed.batch));
        while self.byte_count > max_bytes
            && let Some((head, batch)) = self.batches.pop_front_if(|(head, _)| head.position <= after)
        {
            self.start = head;
            self.byte_count -= batch.entries.get_byte_count();
        }
    }
}

impl ReplayContents for LogWindow {
    fn get_memory_bytes(&self) -> usize {
        self.byte_count
    }
}

fn create_step<B: HistoryBucket>(replay: &Replay<LogWindow, B>, after: Position) -> ChangeStep {
    let later_batches = replay.contents.batches.iter().filter(|(head, _)| head.position > after);
    ChangeStep {
        batches: later_batches.map(|(_, batch)| batch.clone()).collect(),
        catalog: replay.contents.catalog.clone(),
        end: replay.scanner.get_cursor(),
    }
}
