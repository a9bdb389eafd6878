//! A part of a forward scan whose replay is too large to keep whole.
//!
//! It keeps only the last write of each key up to the scan's position, and gives up its highest keys to stay within
//! its size. So it is right from its start to its end, which only falls. The scan continues in the next part.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use slotdb_checkpoint::{BatchFilter, RetainedCheckpoint, StorageError};
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{Batch, Effect, Entry, LogHead, LogPoint};
use slotdb_format::model::KeyRange;
use slotdb_txn::{Catalog, PartialState, Snapshot};

use crate::ports::HistoryBucket;
use crate::source::HistorySource;

/// What one write takes in memory besides its key and value.
const WRITE_OVERHEAD_BYTES: usize = 256;

pub(crate) struct ScanPart {
    pub checkpoint: RetainedCheckpoint,
    keyspace: KeyspaceId,
    head: LogHead,
    range: Mutex<KeyRange>,
    /// Locked while the log is read, so a cancelled read keeps its progress.
    progress: tokio::sync::Mutex<Progress>,
}

struct Progress {
    /// The end of the log that `writes` covers.
    head: LogHead,
    writes: BTreeMap<Bytes, (Position, Effect)>,
    byte_count: usize,
    /// Takes `writes` once they are complete.
    state: PartialState,
}

impl ScanPart {
    /// `state` is that of `checkpoint`.
    pub fn new(
        checkpoint: RetainedCheckpoint,
        state: PartialState,
        (keyspace, range): (KeyspaceId, KeyRange),
        head: LogHead,
    ) -> Self {
        let progress = Progress { head: checkpoint.cursor.head, writes: BTreeMap::new(), byte_count: 0, state };
        Self { checkpoint, keyspace, head, range: range.into(), progress: progress.into() }
    }

    pub fn contains_key(&self, keyspace: KeyspaceId, key: &[u8], position: Position) -> bool {
        (self.keyspace, self.head.position) == (keyspace, position) && self.range.lock().contains_encoded(key)
    }

    pub fn get_end(&self) -> Bytes {
        self.range.lock().end.clone()
    }

    /// The end of the part is final once this has returned.
    pub async fn create_snapshot<B: HistoryBucket>(
        &self,
        source: &HistorySource<B>,
        catalog: Arc<Catalog>,
        max_bytes: usize,
    ) -> Result<Snapshot, StorageError> {
        let mut progress = self.progress.lock().await;
        if progress.head.position < self.head.position {
            let (keyspaces, end) = (Some(vec![self.keyspace]), Some(LogPoint::Position(self.head.position)));
            let mut scanner =
                source.create_scanner(progress.head, BatchFilter { keyspaces, end, ..Default::default() });
            while let Some(batch) = scanner.read_batch().await? {
                progress.record_writes(&batch.batch, self.keyspace, &mut self.range.lock(), max_bytes);
                progress.head = batch.get_head();
                tokio::task::coop::consume_budget().await;
            }
            scanner.require_end()?;
            progress.head = self.head;
            progress.move_writes_to_state();
        }
        Ok(progress.state.to_snapshot(self.head, catalog))
    }
}

impl Progress {
    fn record_writes(&mut self, batch: &Batch, keyspace: KeyspaceId, range: &mut KeyRange, max_bytes: usize) {
        let count_bytes = |(_, effect): &(Position, Effect)| effect.get_payload_bytes() + WRITE_OVERHEAD_BYTES;
        for (effect_index, location) in batch.entries.get_effect_locations().iter().enumerate() {
            if location.keyspace == keyspace && range.contains_encoded(batch.entries.get_effect_key(effect_index)) {
                let position = batch.first_position + u64::from(location.entry_index);
                let write = (position, batch.entries.get_effect(effect_index).to_effect());
                self.byte_count += count_bytes(&write);
                self.byte_count -= self.writes.insert(write.1.key.key.clone(), write).as_ref().map_or(0, count_bytes);
            }
        }
        while self.byte_count > max_bytes && self.writes.len() > 1 {
            let (key, write) = self.writes.pop_last().expect("there are several writes");
            (range.end, self.byte_count) = (key, self.byte_count - count_bytes(&write));
        }
    }

    /// Each row keeps its position, which is its version.
    fn move_writes_to_state(&mut self) {
        let mut entries: BTreeMap<Position, Vec<Effect>> = BTreeMap::new();
        for (position, effect) in std::mem::take(&mut self.writes).into_values() {
            entries.entry(position).or_default().push(effect);
        }
        for (first_position, effects) in entries {
            let batch =
                Batch { first_position, time: self.head.time, entries: [Entry { origin: None, effects }].into() };
            self.state.apply_entries(&batch, |_, _| true);
        }
    }
}
