//! Snapshots: the state at one position, readable from any thread for as long as it is held.

use std::sync::Arc;

use slotdb_format::block::Record;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::StateKey;
use slotdb_format::time::Timestamp;
use slotdb_lsm::{KeyHash, Layer, LoadError, ScanRequest, Scanner};

use crate::load::base_reads::load_records;
use crate::{Catalog, Checkpoint};

pub(crate) struct LayerStack {
    pub checkpoint: Checkpoint,
    /// Newest first. Never empty.
    pub layers: Vec<Arc<Layer>>,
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

    pub(crate) async fn get_record(&self, key: &StateKey) -> Result<Option<Record>, LoadError> {
        let reader = &*self.stack.checkpoint.reader;
        match self.get_from_memory(key).or_else(|| reader.get_cached(key)) {
            Some(record) => Ok(record),
            None => reader.get(key).await,
        }
    }

    /// One result for each of `keys`, in order.
    pub(crate) async fn get_records(&self, keys: &[StateKey]) -> Result<Vec<Option<Record>>, LoadError> {
        let reader = &*self.stack.checkpoint.reader;
        let (mut missing_indexes, mut missing_keys) = (Vec::new(), Vec::new());
        let mut records = Vec::with_capacity(keys.len());
        for key in keys {
            let record = self.get_from_memory(key).or_else(|| reader.get_cached(key));
            if record.is_none() {
                missing_indexes.push(records.len());
                missing_keys.push(key.clone());
            }
            records.push(record.flatten());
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
    }

    /// `None` if no layer has the key.
    pub(crate) fn get_from_memory(&self, key: &StateKey) -> Option<Option<Record>> {
        let hash = KeyHash::new(key.keyspace, &key.key);
        self.stack.layers.iter().find_map(|layer| layer.get(key, hash, self.position))
    }

    /// As [`Self::get_from_memory`], for an evaluation: its memo identifies a value by its address.
    pub(crate) fn get_shared_from_memory(&self, key: &StateKey) -> Option<Option<Record>> {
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
