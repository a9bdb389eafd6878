//! Opened checkpoints, sealed layers, and the writes that turn one checkpoint into the next.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use slotdb_format::block::{BlockSlice, Record};
use slotdb_format::ids::{Position, WriterId};
use slotdb_format::log::{LogCursor, StateKey};
use slotdb_lsm::{BaseReader, Layer, LoadError, ScanRequest, SharedBase, TreeKey};

use super::Catalog;
use super::keyspace::{IDEMPOTENCY_KEYS, create_writer_key};
use super::load::load_records;
use super::sequencer::remove_row_copy;
use super::sweep::sweep_records;
use super::writer_record::WriterRecord;

/// An opened checkpoint. `Checkpoint::empty()` is the state at position 0.
#[derive(Clone)]
pub struct Checkpoint {
    pub cursor: LogCursor,
    pub catalog: Arc<Catalog>,
    pub reader: SharedBase,
}

impl Checkpoint {
    pub fn empty() -> Self {
        Self { cursor: LogCursor::default(), catalog: Arc::default(), reader: Arc::new(EmptyBase) }
    }

    pub(super) fn get_position(&self) -> Position {
        self.cursor.head.position
    }

    pub(super) fn is_empty(&self) -> bool {
        self.get_position() == Position(0)
    }
}

/// The immutable changes of the positions after `get_start_position()` up to `get_cursor().head.position`.
pub struct SealedLayer {
    pub(super) layer: Arc<Layer>,
    pub(super) cursor: LogCursor,
    pub(super) catalog: Arc<Catalog>,
    /// Possibly incomplete records of the writers with an entry in this layer.
    pub(super) writers: Vec<(WriterId, Position, Arc<WriterRecord>)>,
}

impl SealedLayer {
    pub fn get_start_position(&self) -> Position {
        self.layer.start_position
    }

    pub fn get_cursor(&self) -> LogCursor {
        self.cursor
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.layer.get_memory_bytes()
    }

    pub fn get_catalog(&self) -> Arc<Catalog> {
        self.catalog.clone()
    }
}

/// The writes, sorted by key, that turn `base` into the state at the end of the last of `layers`.
/// `layers` are consecutive, and the first starts at or before `base`'s position. Includes the
/// writer records, merged with their stored form, and one step of the sweep. Runs off the sequencer thread.
pub async fn collect_changes(
    base: &Checkpoint,
    layers: &[Arc<SealedLayer>],
) -> Result<Vec<(StateKey, Option<Record>)>, LoadError> {
    let mut covered_position = base.get_position();
    for layer in layers {
        assert!(layer.get_start_position() <= covered_position, "no layer holds the position after {covered_position}");
        covered_position = covered_position.max(layer.cursor.head.position);
    }
    let mut changes = collect_writer_changes(base, layers).await?;
    for sealed in layers.iter().rev() {
        changes.append(&mut sealed.layer.collect_newest(base.get_position()));
    }
    // The layers may hold entries of format 1.
    for (_, record) in changes.iter_mut().filter(|(key, _)| key.keyspace == IDEMPOTENCY_KEYS) {
        if let Some(record) = record
            && let Some(value) = remove_row_copy(&record.value)
        {
            record.value = value;
        }
    }
    if let Some(last_layer) = layers.last() {
        changes.append(&mut sweep_records(base, last_layer.cursor.head).await?);
    }
    Ok(sort_changes(changes))
}

/// Keeps the first change of each key. Sorting prefixes reads each key once instead of at each comparison.
fn sort_changes(changes: Vec<(StateKey, Option<Record>)>) -> Vec<(StateKey, Option<Record>)> {
    let keys = changes.iter().map(|(key, _)| (key.keyspace, TreeKey::new(&key.key)));
    let mut order: Vec<_> = keys.zip(0usize..).collect();
    order.sort_unstable();
    order.dedup_by(|(left, _), (right, _)| left == right);
    let mut changes: Vec<_> = changes.into_iter().map(Some).collect();
    order.into_iter().filter_map(|(_, index)| changes[index].take()).collect()
}

async fn collect_writer_changes(
    base: &Checkpoint,
    layers: &[Arc<SealedLayer>],
) -> Result<Vec<(StateKey, Option<Record>)>, LoadError> {
    let mut writers: BTreeMap<WriterId, (Position, WriterRecord)> = BTreeMap::new();
    for (writer_id, position, record) in layers.iter().flat_map(|layer| &layer.writers) {
        if *position > base.get_position() {
            let (version, merged) = writers.entry(*writer_id).or_default();
            *version = *position;
            merged.merge(record);
        }
    }
    let keys: Vec<StateKey> = writers.keys().copied().map(create_writer_key).collect();
    let stored_records = load_records(&*base.reader, &keys).await?;
    let records = writers.into_values().zip(stored_records).map(|((version, recent), stored)| {
        let mut record = stored.map(|stored| WriterRecord::decode(&stored.value)).unwrap_or_default();
        record.merge(&recent);
        Some(Record { version, value: record.encode() })
    });
    Ok(keys.into_iter().zip(records).collect())
}

struct EmptyBase;

impl BaseReader for EmptyBase {
    fn get_cached(&self, _key: &StateKey) -> Option<Option<Record>> {
        Some(None)
    }

    fn get<'a>(&'a self, _key: &'a StateKey) -> BoxFuture<'a, Result<Option<Record>, LoadError>> {
        ready(Ok(None)).boxed()
    }

    fn get_run_count(&self) -> usize {
        0
    }

    fn read_block<'a>(
        &'a self,
        _run_index: usize,
        _request: &'a ScanRequest,
        _is_sequential: bool,
    ) -> BoxFuture<'a, Result<Option<BlockSlice>, LoadError>> {
        ready(Ok(None)).boxed()
    }
}
