//! The committed state at one position, with the recent history that range checks need.

mod key_watch;
mod log_times;
mod range_watch;
mod watch_list;

use std::collections::VecDeque;
use std::sync::Arc;

use slotdb_format::ids::Position;
use slotdb_format::time::Timestamp;
use slotdb_lsm::Layer;

pub(crate) use self::key_watch::KeyWatch;
pub(crate) use self::log_times::LogTimes;
pub(crate) use self::range_watch::RangeWatch;
pub(crate) use self::watch_list::KeyWatches;
use crate::{Checkpoint, SealedLayer, Snapshot};

/// A clone shares the layers. Its newest layer may hold later positions, which only `find_change` sees.
#[derive(Clone)]
pub struct StateView {
    pub(crate) head: Snapshot,
    /// Oldest first.
    pub(crate) sealed_layers: VecDeque<Arc<SealedLayer>>,
    /// Layers that the checkpoint covers, oldest first.
    pub(crate) retired_layers: VecDeque<Arc<SealedLayer>>,
    /// From the start of the oldest layer on.
    pub(crate) times: LogTimes,
    pub(crate) key_watches: KeyWatches,
}

impl StateView {
    pub fn get_position(&self) -> Position {
        self.head.position
    }

    pub(crate) fn get_checkpoint(&self) -> &Checkpoint {
        &self.head.stack.checkpoint
    }

    /// Every write after this position is in memory.
    pub(crate) fn get_history_start(&self) -> Position {
        let oldest_layer = self.retired_layers.front().or(self.sealed_layers.front());
        oldest_layer.map_or(self.get_unsealed_layer(), |sealed| &sealed.layer).start_position
    }

    /// The log time at `position`, which is at least the history start; past the state, its latest time.
    pub(crate) fn get_time_at(&self, position: Position) -> Timestamp {
        self.times.find_time_at(position).unwrap_or(self.head.time)
    }

    pub(crate) fn get_unsealed_layer(&self) -> &Arc<Layer> {
        &self.head.stack.layers[0]
    }
}
