//! Keeps loaded records usable after their checkpoint is replaced.
//!
//! A record of an older checkpoint is still current if no later position wrote its key. The layers in
//! memory answer that for recent positions. Before the state releases a layer, it marks the layer's
//! keys in the watch of every live load, so a load retains no layer.

use std::sync::{Arc, Mutex};

use slotdb_format::ids::Position;
use slotdb_format::log::StateKey;
use slotdb_lsm::KeyHash;

use super::watch_list::{LayerObserver, lock_mutex};
use crate::{SealedLayer, StateView};

/// The keys of one load.
pub(crate) struct KeyWatch {
    /// The position of the checkpoint that was read.
    pub position: Position,
    hashes: Vec<KeyHash>,
    writes: Mutex<ObservedWrites>,
}

struct ObservedWrites {
    /// `is_written` covers the positions up to this one.
    last_position: Position,
    is_written: Vec<bool>,
}

impl LayerObserver for KeyWatch {
    fn observe_released_layer(&self, sealed: &Arc<SealedLayer>) {
        let (mut writes, end_position) = (lock_mutex(&self.writes), sealed.cursor.head.position);
        if (sealed.get_start_position()..end_position).contains(&writes.last_position) {
            sealed.layer.mark_present(&self.hashes, &mut writes.is_written);
            writes.last_position = end_position;
        }
    }
}

impl KeyWatch {
    pub fn new<'a>(position: Position, keys: impl Iterator<Item = &'a StateKey>) -> Self {
        let hashes: Vec<KeyHash> = keys.map(|key| KeyHash::new(key.keyspace, &key.key)).collect();
        let writes = Mutex::new(ObservedWrites { last_position: position, is_written: vec![false; hashes.len()] });
        Self { position, hashes, writes }
    }

    /// Whether `state`'s checkpoint has the record that was loaded for `key`, whose index is `key_index`.
    /// No layer above that checkpoint has `key`.
    pub fn is_current(&self, state: &StateView, key: &StateKey, key_index: usize) -> bool {
        let checkpoint_position = state.get_checkpoint().get_position();
        if self.position >= checkpoint_position {
            return self.position == checkpoint_position;
        }
        let writes = lock_mutex(&self.writes);
        let mut later_layers = state.retired_layers.iter().filter(|sealed| sealed.cursor.head.position > self.position);
        writes.last_position >= state.get_history_start()
            && !writes.is_written[key_index]
            && later_layers.all(|sealed| sealed.layer.get(key, self.hashes[key_index], checkpoint_position).is_none())
    }
}
