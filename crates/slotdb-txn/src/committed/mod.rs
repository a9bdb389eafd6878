//! Committed state: memory layers over a checkpoint.
//!
//! The layers are consecutive and reach from the checkpoint's position, or earlier, to the state's.
//! So the newest version in any layer is current, and a key in no layer is as the checkpoint has it.

pub(crate) mod summary;

use std::collections::VecDeque;
use std::sync::Arc;

use slotdb_format::ids::{IntentId, KeyspaceId, Position};
use slotdb_format::log::{Batch, CommittedBatch, LogCursor};
use slotdb_format::model::{Insert, InvalidInput};
use slotdb_format::time::Timestamp;
use slotdb_lsm::segments::{NoSegments, SegmentReader};
use slotdb_lsm::{Layer, PageExpiry};

use crate::keyspace::CONFLICTS;
use crate::load::{Deferred, Loader, ValueNeed};
use crate::state::snapshot::LayerStack;
use crate::state::view::{KeyWatches, LogTimes};
use crate::writers::WriterRecords;
use crate::{Catalog, Checkpoint, IntentStatus, LoadRequest, LoadedRecords, SealedLayer, Snapshot, StateView};

/// A checkpoint does not say what was deleted, so range checks need the layers that it covers.
/// Those are retained for this much log time, and beyond the newest one up to this size.
const RETIRED_LAYER_MS: u64 = 10_000;
const RETIRED_LAYER_BYTES: usize = 128 << 20;

/// Committed state. Only the node's thread mutates it; snapshots are read on other threads.
pub struct State {
    view: StateView,
    /// Each catalog with its first position, from the checkpoint's on.
    catalogs: VecDeque<(Position, Arc<Catalog>)>,
    sealed_bytes: usize,
    unsealed_batches: Vec<CommittedBatch>,
    writers: WriterRecords,
    conflict_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DirectAdmission {
    /// Holds the table's id.
    Allowed(KeyspaceId),
    /// The table is unknown here or the key exists: only the log can give the answer.
    NeedsVerdict,
    /// The table is not direct, or one of its indexes cannot hold the row.
    Invalid(InvalidInput),
}

impl State {
    pub fn new(checkpoint: Checkpoint) -> Self {
        let (position, time) = (checkpoint.get_position(), checkpoint.cursor.head.time);
        let catalog = checkpoint.catalog.clone();
        let stack = LayerStack::new(
            checkpoint,
            vec![Arc::new(Layer::new(position, 0))],
            Arc::new(NoSegments),
            Some(Arc::default()),
        );
        Self {
            catalogs: [(position, catalog.clone())].into(),
            view: StateView {
                head: Snapshot { stack, catalog, position, time },
                sealed_layers: VecDeque::new(),
                retired_layers: VecDeque::new(),
                times: LogTimes::new(position, time),
                key_watches: KeyWatches::default(),
            },
            sealed_bytes: 0,
            unsealed_batches: Vec::new(),
            writers: WriterRecords::default(),
            conflict_count: 0,
        }
    }

    /// Until this is called, reading a value that a batch holds by reference fails.
    pub fn set_segment_reader(&mut self, segments: Arc<dyn SegmentReader>) {
        let LayerStack { checkpoint, layers, pages, .. } = &*self.view.head.stack;
        self.view.head.stack = LayerStack::new(checkpoint.clone(), layers.clone(), segments, pages.clone());
    }

    pub fn get_segment_reader(&self) -> &Arc<dyn SegmentReader> {
        self.view.head.get_segment_reader()
    }

    /// See [`Snapshot::has_missing_segment`].
    pub fn has_missing_segment(&self) -> bool {
        self.view.head.has_missing_segment()
    }

    pub fn get_position(&self) -> Position {
        self.view.head.position
    }

    pub fn get_catalog(&self) -> &Arc<Catalog> {
        &self.view.head.catalog
    }

    /// The checkpoint under the memory layers.
    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.view.head.stack.checkpoint
    }

    /// Size of the memory layers that the checkpoint does not cover.
    pub fn get_memory_bytes(&self) -> usize {
        self.sealed_bytes + self.get_unsealed_bytes()
    }

    /// Size of the layer that `apply_batch` is filling.
    pub fn get_unsealed_bytes(&self) -> usize {
        self.view.get_unsealed_layer().get_memory_bytes()
    }

    /// Size of the values that the layers of [`Self::get_memory_bytes`] hold by reference.
    pub fn get_referenced_bytes(&self) -> usize {
        self.view.head.stack.layers.iter().map(|layer| layer.get_referenced_bytes()).sum()
    }

    pub fn get_unsealed_referenced_bytes(&self) -> usize {
        self.view.get_unsealed_layer().get_referenced_bytes()
    }

    /// Conflicts applied since this value was created.
    pub fn get_conflict_count(&self) -> u64 {
        self.conflict_count
    }

    /// As [`Self::apply_batch`]. The layer keeps `batch`, so that its checkpoint can archive it.
    pub fn apply_committed(&mut self, batch: CommittedBatch) {
        self.apply_batch(&batch.batch);
        self.unsealed_batches.push(batch);
    }

    /// The batches of [`Self::apply_committed`] that no checkpoint covers and that hold a position after `position`.
    pub fn iter_batches_after(&self, position: Position) -> impl Iterator<Item = &CommittedBatch> {
        let lists = self.view.sealed_layers.iter().map(|sealed| &sealed.batches).chain([&self.unsealed_batches]);
        lists.flat_map(move |list| &list[list.partition_point(|batch| batch.get_head().position <= position)..])
    }

    /// Applies the next committed batch. Never needs I/O.
    pub fn apply_batch(&mut self, batch: &Arc<Batch>) {
        assert_eq!(batch.first_position, self.view.head.position.next(), "batches are applied without gaps");
        assert!(batch.time >= self.view.head.time, "log time never decreases");
        self.view.get_unsealed_layer().append_batch(batch);
        self.writers.apply_batch(batch);
        for (effect_index, location) in batch.entries.get_effect_locations().iter().enumerate() {
            self.conflict_count += u64::from(location.keyspace == CONFLICTS);
            if Catalog::is_stored_in(location.keyspace) {
                let position = batch.first_position + u64::from(location.entry_index);
                let effect = &batch.entries.get_effect(effect_index).to_inline_effect();
                self.catalogs.pop_back_if(|(first_position, _)| *first_position == position);
                Arc::make_mut(&mut self.view.head.catalog).apply_effect(effect);
                self.catalogs.push_back((position, self.view.head.catalog.clone()));
            }
        }
        (self.view.head.position, self.view.head.time) = (batch.get_last_position(), batch.time);
        self.view.times.record_batch(self.view.head.position, batch.time);
    }

    /// Ends the current layer, unless it has no positions. `cursor.head.position` is the state's position.
    pub fn seal_layer(&mut self, cursor: LogCursor) {
        assert_eq!(cursor.head.position, self.view.head.position, "a layer is sealed at the state's position");
        let layer = self.view.get_unsealed_layer().clone();
        if layer.start_position == self.view.head.position {
            return;
        }
        let next_layer = Arc::new(layer.create_successor(self.view.head.position));
        let writers = self.writers.collect_changed(layer.start_position);
        let catalog = self.view.head.catalog.clone();
        let batches = std::mem::take(&mut self.unsealed_batches);
        let all_entries = batches.iter().map(|batch| &batch.batch.entries);
        let batch_index_bytes =
            all_entries.map(|entries| entries.get_memory_bytes() - entries.get_buffer().len()).sum();
        let sealed = SealedLayer { layer, cursor, catalog, writers, batches, batch_index_bytes };
        self.view.sealed_layers.push_back(Arc::new(sealed));
        self.replace_stack(self.get_checkpoint().clone(), next_layer);
    }

    /// Oldest first.
    pub fn get_sealed_layers(&self) -> Vec<Arc<SealedLayer>> {
        self.view.sealed_layers.iter().cloned().collect()
    }

    /// Moves to a newer checkpoint at or below the state's position, possibly in the middle of a
    /// layer, and releases the layers that it covers. The caller drops the result on another thread.
    pub fn install_checkpoint(&mut self, checkpoint: Checkpoint) -> Box<dyn Send> {
        let position = checkpoint.get_position();
        assert!(position <= self.view.head.position, "checkpoint {position} is past state {}", self.view.head.position);
        if position < self.get_checkpoint().get_position() {
            return Box::new(checkpoint);
        }
        let covered_count = self.view.sealed_layers.partition_point(|layer| layer.cursor.head.position <= position);
        self.view.retired_layers.extend(self.view.sealed_layers.drain(..covered_count));
        let released_layers = self.release_retired_layers();
        self.view.key_watches.observe_released_layers(&released_layers);
        let unsealed_layer = self.view.get_unsealed_layer().clone();
        self.writers.evict_idle(position.min(unsealed_layer.start_position), self.view.head.time);
        let previous_stack = self.replace_stack(checkpoint, unsealed_layer);
        let history_start = self.view.get_history_start();
        self.view.times.remove_most_before(history_start);
        let released_catalogs = Vec::from_iter(self.catalogs.drain(..self.find_catalog_index(position)));
        // An older page may have rows that the checkpoint has erased.
        let page_expiry = previous_stack.pages.clone().map(|pages| PageExpiry(pages, position));
        Box::new((previous_stack, released_layers, released_catalogs, page_expiry))
    }

    /// A copy for a [`crate::Sequencer`], which may run on another thread.
    pub fn get_view(&self) -> StateView {
        self.view.clone()
    }

    pub(crate) fn get_writer_records(&self) -> &WriterRecords {
        &self.writers
    }

    /// Cheap: called for every read.
    pub fn get_snapshot(&self) -> Snapshot {
        self.view.head.clone()
    }

    /// `None` unless `position` is between the checkpoint's and the state's.
    pub fn get_snapshot_at(&self, position: Position) -> Option<Snapshot> {
        (self.get_checkpoint().get_position()..=self.view.head.position).contains(&position).then(|| Snapshot {
            stack: self.view.head.stack.clone(),
            catalog: self.catalogs[self.find_catalog_index(position)].1.clone(),
            position,
            time: self.view.get_time_at(position),
        })
    }

    /// The last position whose log time is at most `time`; `None` if it is before the checkpoint.
    pub fn find_position_at(&self, time: Timestamp) -> Option<Position> {
        self.view.times.find_position_at(time).filter(|position| *position >= self.get_checkpoint().get_position())
    }

    pub fn get_intent_status(
        &mut self,
        intent_id: IntentId,
        loaded: &LoadedRecords,
    ) -> Result<IntentStatus, LoadRequest> {
        if self.view.head.catalog.is_writer_retired(intent_id.writer_id) {
            return Ok(self.writers.get_retired_status(intent_id));
        }
        let mut loader = Loader::new(loaded);
        let Snapshot { stack, time, .. } = &self.view.head;
        let status = self.writers.get_status(intent_id, *time, &stack.checkpoint, &mut loader);
        status.map_err(|Deferred| loader.into_request(&stack.checkpoint))
    }

    /// Whether an entry has the intent. After `false`, only the checkpoint can have it.
    pub fn is_decided_in_memory(&self, intent_id: IntentId) -> bool {
        self.writers.is_decided(intent_id)
    }

    /// Whether no further id of the writer may be aborted. Valid after `get_intent_status` has returned `NotApplied`.
    pub fn is_writer_record_full(&self, intent_id: IntentId) -> bool {
        self.writers.is_record_full(intent_id.writer_id)
    }

    /// Merges the checkpoint's records into those of the writers seen in the log, so that their
    /// first intents after a takeover need no load. A follower calls it about once a second.
    pub fn warm_writer_records(&mut self, loaded: &LoadedRecords) -> Result<(), LoadRequest> {
        let (checkpoint, mut loader) = (&self.view.head.stack.checkpoint, Loader::new(loaded));
        self.writers.complete_records(checkpoint, &mut loader).map_err(|Deferred| loader.into_request(checkpoint))
    }

    pub fn admit_direct_insert(&self, insert: &Insert, loaded: &LoadedRecords) -> Result<DirectAdmission, LoadRequest> {
        let Ok(table) = self.view.head.catalog.get_insert_table(insert) else {
            return Ok(DirectAdmission::NeedsVerdict);
        };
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
        match self.view.get_record(&key, ValueNeed::NEVER, &mut loader) {
            Ok(None) => Ok(DirectAdmission::Allowed(table.keyspace)),
            Ok(Some(_)) => Ok(DirectAdmission::NeedsVerdict),
            Err(Deferred) => Err(loader.into_request(self.get_checkpoint())),
        }
    }

    fn find_catalog_index(&self, position: Position) -> usize {
        self.catalogs.partition_point(|(first, _)| *first <= position) - 1
    }

    fn replace_stack(&mut self, checkpoint: Checkpoint, unsealed_layer: Arc<Layer>) -> Arc<LayerStack> {
        self.sealed_bytes = self.view.sealed_layers.iter().map(|sealed| sealed.get_memory_bytes()).sum();
        let sealed_layers = self.view.sealed_layers.iter().rev().map(|sealed| sealed.layer.clone());
        let layers = std::iter::once(unsealed_layer).chain(sealed_layers).collect();
        let pages = self.view.head.stack.pages.clone();
        let stack = match checkpoint.get_position() == self.get_checkpoint().get_position()
            && Arc::ptr_eq(&checkpoint.reader, &self.get_checkpoint().reader)
        {
            true => Arc::new(LayerStack { checkpoint, layers, values: self.view.head.stack.values.clone(), pages }),
            false => LayerStack::new(checkpoint, layers, self.get_segment_reader().clone(), pages),
        };
        std::mem::replace(&mut self.view.head.stack, stack)
    }

    fn release_retired_layers(&mut self) -> Vec<Arc<SealedLayer>> {
        let mut retained_bytes = 0;
        let retained = self.view.retired_layers.iter().rev().enumerate().take_while(|(index, sealed)| {
            retained_bytes += sealed.layer.get_memory_bytes();
            let age_ms = self.view.head.time.0.saturating_sub(sealed.cursor.head.time.0);
            age_ms < RETIRED_LAYER_MS && (*index == 0 || retained_bytes <= RETIRED_LAYER_BYTES)
        });
        let released_count = self.view.retired_layers.len() - retained.count();
        self.view.retired_layers.drain(..released_count).collect()
    }
}
