//! The state for a read whose replay is too large to keep whole.
//!
//! It keeps only the last write of each key up to the read's position. For a scan of a table it also gives up the keys
//! that the scan reaches last, to stay within its size. So its range only shrinks, and the scan continues in the next part.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use slotdb_checkpoint::{BatchFilter, RetainedCheckpoint, StorageError};
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{Batch, Effect, EntriesBuilder, Entry, LogHead, LogPoint, LoggedValue, StateKey};
use slotdb_format::model::KeyRange;
use slotdb_lsm::get_successor;
use slotdb_txn::{Catalog, PartialState, Snapshot};
use tokio::sync::OwnedSemaphorePermit;

use crate::key_filter::KeyFilter;
use crate::ports::HistoryBucket;
use crate::source::HistorySource;

/// What one write takes in memory besides its key and value.
const WRITE_OVERHEAD_BYTES: usize = 256;

/// A scan of a table's rows or of an index's entries, which can be answered in parts.
#[derive(Clone)]
pub(crate) struct TableScan {
    pub keyspace: KeyspaceId,
    pub range: KeyRange,
    pub is_reverse: bool,
    pub is_index: bool,
}

pub(crate) struct ScanPart {
    pub checkpoint: RetainedCheckpoint,
    pub filter: KeyFilter,
    head: LogHead,
    /// With the range that is left of `filter`.
    scan: Mutex<Option<TableScan>>,
    /// Locked while the log is read, so a cancelled read keeps its progress.
    progress: tokio::sync::Mutex<Progress>,
}

struct Progress {
    /// The end of the log that `writes` covers.
    head: LogHead,
    writes: BTreeMap<StateKey, (Position, Effect<LoggedValue>)>,
    byte_count: usize,
    /// Takes `writes` once they are complete.
    state: PartialState,
    /// Keeps other large states from growing until `writes` are complete.
    permit: Option<OwnedSemaphorePermit>,
}

impl ScanPart {
    /// `state` is that of `checkpoint`. If the read is a `scan`, then `filter` has its range.
    pub fn new(
        checkpoint: RetainedCheckpoint,
        state: PartialState,
        (filter, scan): (KeyFilter, Option<TableScan>),
        head: LogHead,
        permit: OwnedSemaphorePermit,
    ) -> Self {
        let progress = Progress {
            head: checkpoint.cursor.head,
            writes: BTreeMap::new(),
            byte_count: 0,
            state,
            permit: Some(permit),
        };
        Self { checkpoint, filter, head, scan: scan.into(), progress: progress.into() }
    }

    /// Whether it has the first keys of `scan` at `position`, or all of `filter` for another read.
    pub fn has_start(&self, filter: &KeyFilter, scan: Option<&TableScan>, position: Position) -> bool {
        self.head.position == position
            && match (&*self.scan.lock(), scan) {
                (Some(own), Some(scan)) if own.keyspace != scan.keyspace => false,
                (Some(own), Some(TableScan { range, is_reverse: true, .. })) => {
                    own.range.start < range.end && range.end <= own.range.end
                }
                (Some(own), Some(scan)) => own.range.contains_encoded(&scan.range.start),
                (None, None) => self.filter.covers(filter),
                _ => false,
            }
    }

    pub fn is_in_use(&self) -> bool {
        self.progress.try_lock().is_err()
    }

    pub fn get_range(&self) -> Option<KeyRange> {
        self.scan.lock().as_ref().map(|scan| scan.range.clone())
    }

    /// The range of the part is final once this has returned. `None` if a read without parts needs more than `max_bytes`.
    pub async fn create_snapshot<B: HistoryBucket>(
        &self,
        source: &HistorySource<B>,
        catalog: Arc<Catalog>,
        max_bytes: usize,
    ) -> Result<Option<Snapshot>, StorageError> {
        let mut progress = self.progress.lock().await;
        if progress.head.position < self.head.position {
            let (keyspaces, end) = (Some(self.filter.list_keyspaces()), Some(LogPoint::Position(self.head.position)));
            let mut scanner =
                source.create_scanner(progress.head, BatchFilter { keyspaces, end, ..Default::default() });
            while let Some(batch) = scanner.read_batch().await? {
                progress.record_writes(&batch.batch, &self.filter, self.scan.lock().as_mut(), max_bytes);
                if progress.is_too_large(max_bytes) {
                    return Ok(None);
                }
                progress.head = batch.get_head();
                tokio::task::coop::consume_budget().await;
            }
            scanner.require_end()?;
            progress.head = self.head;
            progress.move_writes_to_state();
            progress.permit = None;
        }
        Ok(Some(progress.state.to_snapshot(self.head, catalog)))
    }
}

impl Progress {
    fn record_writes(&mut self, batch: &Batch, filter: &KeyFilter, scan: Option<&mut TableScan>, max_bytes: usize) {
        let count_bytes =
            |(_, effect): &(Position, Effect<LoggedValue>)| effect.get_payload_bytes() + WRITE_OVERHEAD_BYTES;
        for (effect_index, location) in batch.entries.get_effect_locations().iter().enumerate() {
            let key = batch.entries.get_effect_key(effect_index);
            if filter.contains_key(location.keyspace, key)
                && scan.as_ref().is_none_or(|scan| scan.range.contains_encoded(key))
            {
                let position = batch.first_position + u64::from(location.entry_index);
                let write = (position, batch.entries.get_effect(effect_index).to_effect());
                self.byte_count += count_bytes(&write);
                self.byte_count -= self.writes.insert(write.1.key.clone(), write).as_ref().map_or(0, count_bytes);
            }
        }
        let Some(TableScan { range, is_reverse, .. }) = scan else { return };
        while self.is_too_large(max_bytes) {
            let removed = if *is_reverse { self.writes.pop_first() } else { self.writes.pop_last() };
            let (StateKey { key, .. }, write) = removed.expect("there are several writes");
            self.byte_count -= count_bytes(&write);
            match is_reverse {
                true => range.start = get_successor(&key),
                false => range.end = key,
            }
        }
    }

    fn is_too_large(&self, max_bytes: usize) -> bool {
        self.byte_count > max_bytes && self.writes.len() > 1
    }

    /// Each row keeps its position, and so its version.
    fn move_writes_to_state(&mut self) {
        let mut entries: BTreeMap<Position, Vec<Effect<LoggedValue>>> = BTreeMap::new();
        for (position, effect) in std::mem::take(&mut self.writes).into_values() {
            entries.entry(position).or_default().push(effect);
        }
        for (first_position, effects) in entries {
            let mut builder = EntriesBuilder::default();
            builder.append(&Entry { origin: None, effects });
            let batch = Batch { first_position, time: self.head.time, entries: builder.finish() };
            self.state.apply_entries(&batch, |_, _| true);
        }
    }
}
