//! Snapshots: the state at one position, readable from any thread for as long as it is held.

use std::sync::Arc;

use slotdb_format::block::Record;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{LoggedValue, StateKey};
use slotdb_format::time::Timestamp;
use slotdb_lsm::segments::{SegmentReader, ValueRequest, ValueSource};
use slotdb_lsm::{KeyHash, Layer, LoadError, PageCache, ScanRequest, Scanner};

use crate::base_reads::{load_records, select_priority};
use crate::{Catalog, Checkpoint};

pub(crate) struct LayerStack {
    pub checkpoint: Checkpoint,
    /// Newest first. Never empty.
    pub layers: Vec<Arc<Layer>>,
    /// That of `checkpoint`.
    pub values: Arc<ValueSource>,
    /// Shared by all stacks of one state.
    pub pages: Option<Arc<PageCache>>,
}

impl LayerStack {
    pub fn new(
        checkpoint: Checkpoint,
        layers: Vec<Arc<Layer>>,
        segments: Arc<dyn SegmentReader>,
        pages: Option<Arc<PageCache>>,
    ) -> Arc<Self> {
        let values = ValueSource::new(segments, checkpoint.reader.clone(), checkpoint.get_position());
        Arc::new(Self { checkpoint, layers, values: values.into(), pages })
    }
}

#[derive(Clone)]
pub struct Snapshot {
    pub(crate) stack: Arc<LayerStack>,
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) position: Position,
    pub(crate) time: Timestamp,
}

/// Equal snapshots have the same position in the same layers.
impl PartialEq for Snapshot {
    fn eq(&self, other: &Self) -> bool {
        self.position == other.position && Arc::ptr_eq(&self.stack, &other.stack)
    }
}

impl Eq for Snapshot {}

impl Snapshot {
    pub fn get_position(&self) -> Position {
        self.position
    }

    /// The log time of the batch that holds the snapshot's position.
    pub fn get_time(&self) -> Timestamp {
        self.time
    }

    pub fn get_segment_reader(&self) -> &Arc<dyn SegmentReader> {
        &self.stack.values.segments
    }

    /// Whether a read over the snapshot's checkpoint has failed because a segment does not exist, as after its
    /// collection. It can succeed only on a newer checkpoint.
    pub fn has_missing_segment(&self) -> bool {
        self.stack.values.has_missing_segment()
    }

    pub fn get_catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    pub fn get_checkpoint_position(&self) -> Position {
        self.stack.checkpoint.get_position()
    }

    pub(crate) async fn get_record(&self, key: &StateKey) -> Result<Option<Record>, LoadError> {
        match self.get_cached_record(key).map(|record| record.map(Record::into_inline).transpose()) {
            Some(Ok(record)) => Ok(record),
            Some(Err(_)) => Ok(Box::pin(self.get_records(std::slice::from_ref(key))).await?.remove(0)),
            None => self.stack.checkpoint.reader.get(key).await,
        }
    }

    /// `None` if neither a layer nor the checkpoint's cache answers for `key`.
    pub(crate) fn get_cached_record(&self, key: &StateKey) -> Option<Option<Record<LoggedValue>>> {
        let get_cached = || Some(self.stack.checkpoint.reader.get_cached(key)?.map(Record::into_logged));
        self.get_from_memory(key).or_else(get_cached)
    }

    /// One result for each of `keys`, in order.
    pub(crate) async fn get_records(&self, keys: &[StateKey]) -> Result<Vec<Option<Record>>, LoadError> {
        let reader = &*self.stack.checkpoint.reader;
        let (mut missing_indexes, mut missing_keys) = (Vec::new(), Vec::new());
        let mut records = Vec::with_capacity(keys.len());
        let (mut referenced, mut requests) = (Vec::new(), Vec::new());
        for key in keys {
            let record = self.get_cached_record(key);
            if record.is_none() {
                missing_indexes.push(records.len());
                missing_keys.push(key.clone());
            }
            let record = record.flatten().map(Record::into_inline).transpose().unwrap_or_else(|record| {
                requests.push(ValueRequest::for_row(key, &record));
                referenced.push((records.len(), record));
                None
            });
            records.push(record);
        }
        if !requests.is_empty() {
            let values = self.stack.values.read_values(&requests, select_priority(requests.len())).await?;
            for ((index, record), value) in referenced.into_iter().zip(values) {
                records[index] = Some(record.with_value(value));
            }
        }
        if !missing_keys.is_empty() {
            for (index, record) in missing_indexes.into_iter().zip(load_records(reader, &missing_keys).await?) {
                records[index] = record;
            }
        }
        Ok(records)
    }

    pub(crate) fn create_scanner<'a>(&'a self, request: &'a ScanRequest) -> Scanner<'a> {
        Scanner::new(self.get_visible_layers(), self.position, &*self.stack.checkpoint.reader, request)
            .with_value_source(&self.stack.values)
    }

    /// `None` if no layer has the key.
    pub(crate) fn get_from_memory(&self, key: &StateKey) -> Option<Option<Record<LoggedValue>>> {
        let hash = KeyHash::new(key.keyspace, &key.key);
        self.stack.layers.iter().find_map(|layer| layer.get(key, hash, self.position))
    }

    /// As [`Self::get_from_memory`], for an evaluation: its memo identifies a value by its address.
    pub(crate) fn get_shared_from_memory(&self, key: &StateKey) -> Option<Option<Record<LoggedValue>>> {
        let hash = KeyHash::new(key.keyspace, &key.key);
        self.stack.layers.iter().find_map(|layer| layer.get_shared(key, hash, self.position))
    }

    /// For each of `keys`, `false` only if neither a layer nor the checkpoint has it.
    pub(crate) fn probe_keys(&self, keys: &[(KeyspaceId, &[u8])], hashes: &[KeyHash]) -> Vec<bool> {
        let mut may_exist = self.stack.checkpoint.reader.probe_keys(keys);
        self.stack.layers.iter().for_each(|layer| layer.mark_present(hashes, &mut may_exist));
        may_exist
    }

    /// The layers that hold a position up to the snapshot's, newest first.
    pub(crate) fn get_visible_layers(&self) -> &[Arc<Layer>] {
        let layers = &self.stack.layers;
        &layers[layers.partition_point(|layer| layer.start_position >= self.position)..]
    }
}
