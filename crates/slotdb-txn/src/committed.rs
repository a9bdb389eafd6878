//! Committed state: memory layers over a checkpoint.
//!
//! The layers are consecutive and reach from the checkpoint's position, or earlier, to the state's.
//! So the newest version in any layer is current, and a key in no layer is as the checkpoint has it.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use slotdb_format::block::Record;
use slotdb_format::ids::{IntentId, KeyspaceId, Position};
use slotdb_format::log::{Batch, LogCursor, StateKey};
use slotdb_format::model::{Insert, InvalidInput, KeyRange};
use slotdb_format::time::Timestamp;
use slotdb_lsm::Layer;

use super::keyspace::{CATALOG, CONFLICTS};
use super::load::{Loader, Missing};
use super::snapshot::LayerStack;
use super::writers::WriterRecords;
use super::{Catalog, Checkpoint, IntentStatus, LoadRequest, LoadedRecords, SealedLayer, Snapshot};

/// A checkpoint does not say what was deleted, so range checks need the layers that it covers.
/// Those are retained for this much log time, and beyond the newest one up to this size.
const RETIRED_LAYER_MS: u64 = 10_000;
const RETIRED_LAYER_BYTES: usize = 128 << 20;

/// Committed state. Only the node's thread mutates it; snapshots are read on other threads.
pub struct State {
    pub(super) head: Snapshot,
    /// Oldest first.
    sealed_layers: VecDeque<Arc<SealedLayer>>,
    /// Layers that the checkpoint covers, oldest first.
    retired_layers: VecDeque<Arc<SealedLayer>>,
    /// Each log time with its last position, from the start of the oldest layer on.
    times: VecDeque<(Position, Timestamp)>,
    /// Each catalog with its first position, from the checkpoint's on.
    catalogs: VecDeque<(Position, Arc<Catalog>)>,
    sealed_bytes: usize,
    writers: WriterRecords,
    conflict_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DirectAdmission {
    Allowed,
    /// The table is unknown here or the key exists: only the log can give the answer.
    NeedsVerdict,
    /// The table is not direct, or one of its indexes cannot hold the row.
    Invalid(InvalidInput),
}

impl State {
    pub fn new(checkpoint: Checkpoint) -> Self {
        let (position, time) = (checkpoint.get_position(), checkpoint.cursor.head.time);
        let catalog = checkpoint.catalog.clone();
        let stack = Arc::new(LayerStack { checkpoint, layers: vec![Arc::new(Layer::new(position, 0))] });
        Self {
            sealed_layers: VecDeque::new(),
            retired_layers: VecDeque::new(),
            times: [(position, time)].into(),
            catalogs: [(position, catalog.clone())].into(),
            head: Snapshot { stack, catalog, position, time },
            sealed_bytes: 0,
            writers: WriterRecords::default(),
            conflict_count: 0,
        }
    }

    pub fn get_position(&self) -> Position {
        self.head.position
    }

    pub fn get_catalog(&self) -> &Arc<Catalog> {
        &self.head.catalog
    }

    /// The checkpoint under the memory layers.
    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.head.stack.checkpoint
    }

    /// Size of the memory layers that the checkpoint does not cover.
    pub fn get_memory_bytes(&self) -> usize {
        self.sealed_bytes + self.get_unsealed_bytes()
    }

    /// Size of the layer that `apply_batch` is filling.
    pub fn get_unsealed_bytes(&self) -> usize {
        self.get_unsealed_layer().get_memory_bytes()
    }

    /// Conflicts applied since this value was created.
    pub fn get_conflict_count(&self) -> u64 {
        self.conflict_count
    }

    /// Applies the next committed batch. Never needs I/O.
    pub fn apply_batch(&mut self, batch: &Arc<Batch>) {
        assert_eq!(batch.first_position, self.head.position.next(), "batches are applied without gaps");
        assert!(batch.time >= self.head.time, "log time never decreases");
        self.get_unsealed_layer().append_batch(batch);
        for (position, entry) in batch.iter_entries() {
            if let Some(origin) = &entry.origin {
                self.writers.apply_origin(origin, position, batch.time);
            }
            for effect in &entry.effects {
                self.conflict_count += u64::from(effect.key.keyspace == CONFLICTS);
                if effect.key.keyspace == CATALOG {
                    Arc::make_mut(&mut self.head.catalog).apply_effect(effect);
                    self.catalogs.push_back((position, self.head.catalog.clone()));
                }
            }
        }
        (self.head.position, self.head.time) = (batch.get_last_position(), batch.time);
        self.times.pop_back_if(|(_, time)| *time == batch.time);
        self.times.push_back((self.head.position, batch.time));
    }

    /// Ends the current layer, unless it has no positions. `cursor.head.position` is the state's position.
    pub fn seal_layer(&mut self, cursor: LogCursor) {
        assert_eq!(cursor.head.position, self.head.position, "a layer is sealed at the state's position");
        let layer = self.get_unsealed_layer().clone();
        if layer.start_position == self.head.position {
            return;
        }
        let next_layer = Arc::new(Layer::new(self.head.position, layer.get_key_count()));
        let writers = self.writers.collect_changed(layer.start_position);
        let catalog = self.head.catalog.clone();
        self.sealed_layers.push_back(Arc::new(SealedLayer { layer, cursor, catalog, writers }));
        self.replace_stack(self.get_checkpoint().clone(), next_layer);
    }

    /// Oldest first.
    pub fn get_sealed_layers(&self) -> Vec<Arc<SealedLayer>> {
        self.sealed_layers.iter().cloned().collect()
    }

    /// Moves to a newer checkpoint at or below the state's position, possibly in the middle of a
    /// layer, and releases the layers that it covers. The caller drops the result on another thread.
    pub fn install_checkpoint(&mut self, checkpoint: Checkpoint) -> Box<dyn Send> {
        let position = checkpoint.get_position();
        assert!(position <= self.head.position, "checkpoint {position} is past state {}", self.head.position);
        if position < self.get_checkpoint().get_position() {
            return Box::new(checkpoint);
        }
        let covered_count = self.sealed_layers.partition_point(|layer| layer.cursor.head.position <= position);
        self.retired_layers.extend(self.sealed_layers.drain(..covered_count));
        let released_layers = self.release_retired_layers();
        let unsealed_layer = self.get_unsealed_layer().clone();
        self.writers.evict_idle(position.min(unsealed_layer.start_position), self.head.time);
        let previous_stack = self.replace_stack(checkpoint, unsealed_layer);
        let history_start = self.get_history_start();
        self.times.drain(..self.times.partition_point(|(last, _)| *last < history_start));
        self.catalogs.drain(..self.find_catalog_index(position));
        Box::new((previous_stack, released_layers))
    }

    /// Cheap: called for every read.
    pub fn get_snapshot(&self) -> Snapshot {
        self.head.clone()
    }

    /// `None` unless `position` is between the checkpoint's and the state's.
    pub fn get_snapshot_at(&self, position: Position) -> Option<Snapshot> {
        (self.get_checkpoint().get_position()..=self.head.position).contains(&position).then(|| Snapshot {
            stack: self.head.stack.clone(),
            catalog: self.catalogs[self.find_catalog_index(position)].1.clone(),
            position,
            time: self.get_time_at(position),
        })
    }

    /// The last position whose log time is at most `time`; `None` if it is before the checkpoint.
    pub fn find_position_at(&self, time: Timestamp) -> Option<Position> {
        let index = self.times.partition_point(|(_, batch_time)| *batch_time <= time).checked_sub(1)?;
        Some(self.times[index].0).filter(|position| *position >= self.get_checkpoint().get_position())
    }

    pub fn get_intent_status(
        &mut self,
        intent_id: IntentId,
        loaded: &LoadedRecords,
    ) -> Result<IntentStatus, LoadRequest> {
        let mut loader = Loader::new(loaded);
        self.load_intent_status(intent_id, &mut loader).map_err(|Missing| loader.into_request(self.get_checkpoint()))
    }

    /// Merges the checkpoint's records into those of the writers seen in the log, so that their
    /// first intents after a takeover need no load. A follower calls it about once a second.
    pub fn warm_writer_records(&mut self, loaded: &LoadedRecords) -> Result<(), LoadRequest> {
        let (checkpoint, mut loader) = (&self.head.stack.checkpoint, Loader::new(loaded));
        self.writers.complete_records(checkpoint, &mut loader).map_err(|Missing| loader.into_request(checkpoint))
    }

    pub fn admit_direct_insert(&self, insert: &Insert, loaded: &LoadedRecords) -> Result<DirectAdmission, LoadRequest> {
        let Ok(table) = self.head.catalog.get_table(&insert.table) else { return Ok(DirectAdmission::NeedsVerdict) };
        if !table.options.direct {
            let message = format!("table {:?} was not created with the direct option", table.name);
            return Ok(DirectAdmission::Invalid(InvalidInput(message)));
        }
        let key = table.create_row_key(&insert.key);
        let mut indexes = table.iter_maintained_indexes();
        if let Some(error) = indexes.find_map(|index| index.create_entry_key(&key.key, &insert.value).err()) {
            return Ok(DirectAdmission::Invalid(error));
        }
        let mut loader = Loader::new(loaded);
        match self.get_record(&key, &mut loader) {
            Ok(None) => Ok(DirectAdmission::Allowed),
            Ok(Some(_)) => Ok(DirectAdmission::NeedsVerdict),
            Err(Missing) => Err(loader.into_request(self.get_checkpoint())),
        }
    }

    pub(super) fn load_intent_status(
        &mut self,
        id: IntentId,
        loader: &mut Loader<'_>,
    ) -> Result<IntentStatus, Missing> {
        self.writers.get_status(id, self.head.time, &self.head.stack.checkpoint, loader)
    }

    pub(super) fn get_record(&self, key: &StateKey, loader: &mut Loader<'_>) -> Result<Option<Record>, Missing> {
        self.head.get_from_memory(key).map_or_else(|| loader.get(self.get_checkpoint(), key), Ok)
    }

    /// Every write after this position is in memory.
    pub(super) fn get_history_start(&self) -> Position {
        let oldest_layer = self.retired_layers.front().or(self.sealed_layers.front());
        oldest_layer.map_or(self.get_unsealed_layer(), |sealed| &sealed.layer).start_position
    }

    /// A key in `range` that was written after `position`, which is at least the history start.
    pub(super) fn find_change(&self, keyspace: KeyspaceId, range: &KeyRange, position: Position) -> Option<Bytes> {
        let sealed_layers = self.retired_layers.iter().chain(&self.sealed_layers);
        let newer_layers = sealed_layers.filter(|sealed| sealed.cursor.head.position > position);
        let mut layers = newer_layers.map(|sealed| &sealed.layer).chain([self.get_unsealed_layer()]);
        layers.find_map(|layer| layer.find_change(keyspace, range, position))
    }

    /// The log time at `position`, which is at least the history start; past the state, its latest time.
    pub(super) fn get_time_at(&self, position: Position) -> Timestamp {
        let index = self.times.partition_point(|(last, _)| *last < position);
        self.times.get(index).map_or(self.head.time, |(_, time)| *time)
    }

    fn get_unsealed_layer(&self) -> &Arc<Layer> {
        &self.head.stack.layers[0]
    }

    fn find_catalog_index(&self, position: Position) -> usize {
        self.catalogs.partition_point(|(first, _)| *first <= position) - 1
    }

    fn replace_stack(&mut self, checkpoint: Checkpoint, unsealed_layer: Arc<Layer>) -> Arc<LayerStack> {
        self.sealed_bytes = self.sealed_layers.iter().map(|sealed| sealed.get_memory_bytes()).sum();
        let sealed_layers = self.sealed_layers.iter().rev().map(|sealed| sealed.layer.clone());
        let layers = std::iter::once(unsealed_layer).chain(sealed_layers).collect();
        std::mem::replace(&mut self.head.stack, Arc::new(LayerStack { checkpoint, layers }))
    }

    fn release_retired_layers(&mut self) -> Vec<Arc<SealedLayer>> {
        let mut retained_bytes = 0;
        let retained = self.retired_layers.iter().rev().enumerate().take_while(|(index, sealed)| {
            retained_bytes += sealed.layer.get_memory_bytes();
            let age_ms = self.head.time.0.saturating_sub(sealed.cursor.head.time.0);
            age_ms < RETIRED_LAYER_MS && (*index == 0 || retained_bytes <= RETIRED_LAYER_BYTES)
        });
        let released_count = self.retired_layers.len() - retained.count();
        self.retired_layers.drain(..released_count).collect()
    }
}
