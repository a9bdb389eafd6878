//! The committed state at one position, with the recent history that range checks need.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use slotdb_format::block::Record;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::StateKey;
use slotdb_format::model::KeyRange;
use slotdb_format::time::Timestamp;
use slotdb_lsm::{Layer, Run, ScanRequest};

use super::load::{KeyWatches, Loader, Missing, ValueNeed};
use super::{Checkpoint, SealedLayer, Snapshot};

/// A clone shares the layers. Its newest layer may hold later positions, which only `find_change` sees.
#[derive(Clone)]
pub struct StateView {
    pub(super) head: Snapshot,
    /// Oldest first.
    pub(super) sealed_layers: VecDeque<Arc<SealedLayer>>,
    /// Layers that the checkpoint covers, oldest first.
    pub(super) retired_layers: VecDeque<Arc<SealedLayer>>,
    /// Each log time with its last position, from the start of the oldest layer on.
    pub(super) times: VecDeque<(Position, Timestamp)>,
    pub(super) key_watches: KeyWatches,
}

impl StateView {
    pub fn get_position(&self) -> Position {
        self.head.position
    }

    pub(super) fn get_checkpoint(&self) -> &Checkpoint {
        &self.head.stack.checkpoint
    }

    /// Unless `need` applies, the record may lack its value.
    pub(super) fn get_record(
        &self,
        key: &StateKey,
        need: ValueNeed,
        loader: &mut Loader<'_>,
    ) -> Result<Option<Record>, Missing> {
        self.head.get_shared_from_memory(key).map_or_else(|| loader.get_row(self, key, need), Ok)
    }

    /// `request` is a forward scan to the end of its keyspace. A page of a replaced checkpoint is merged with the
    /// retired layers, because a load that is slower than the checkpoint interval never reads the current one.
    pub(super) fn scan_records(&self, request: &ScanRequest, loader: &mut Loader<'_>) -> Result<Run, Missing> {
        let (stored, stored_position) = loader.scan(self, request.keyspace, &request.range.start, request.limit)?;
        let retired_layers =
            self.retired_layers.iter().rev().take_while(|sealed| sealed.cursor.head.position > stored_position);
        let layers = self.head.get_visible_layers().iter().chain(retired_layers.map(|sealed| &sealed.layer));
        let written = layers.clone().try_fold(Run::default(), |newer, layer| {
            let older = layer.scan(&newer.narrow_request(request), self.head.position);
            let mut run = newer.merge(older.map_err(|_| loader.request_sort(layers.clone(), request.keyspace))?);
            run.truncate(request.limit);
            Ok(run)
        })?;
        Ok(written.merge(stored))
    }

    /// Every write after this position is in memory.
    pub(super) fn get_history_start(&self) -> Position {
        let oldest_layer = self.retired_layers.front().or(self.sealed_layers.front());
        oldest_layer.map_or(self.get_unsealed_layer(), |sealed| &sealed.layer).start_position
    }

    /// A key in `range` that was written after `position`, which is at least the history start.
    /// Adds the rows and leaves that it examines to `step_count`.
    pub(super) fn find_change(
        &self,
        (keyspace, range): (KeyspaceId, &KeyRange),
        position: Position,
        step_count: &mut usize,
        loader: &mut Loader<'_>,
    ) -> Result<Option<Bytes>, Missing> {
        let sealed_layers = self.retired_layers.iter().chain(&self.sealed_layers);
        let newer_layers = sealed_layers.filter(|sealed| sealed.cursor.head.position > position);
        let layers = newer_layers.map(|sealed| &sealed.layer).chain([self.get_unsealed_layer()]);
        let mut results = layers.clone().map(|layer| layer.find_change(keyspace, range, position, step_count));
        results.find_map(Result::transpose).transpose().map_err(|_| loader.request_sort(layers, keyspace))
    }

    /// The log time at `position`, which is at least the history start; past the state, its latest time.
    pub(super) fn get_time_at(&self, position: Position) -> Timestamp {
        let index = self.times.partition_point(|(last, _)| *last < position);
        self.times.get(index).map_or(self.head.time, |(_, time)| *time)
    }

    pub(super) fn get_unsealed_layer(&self) -> &Arc<Layer> {
        &self.head.stack.layers[0]
    }
}
