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
use crate::keyspace::IDEMPOTENCY_KEYS;
use crate::{SealedLayer, StateView, create_hashed_key};

/// The keys of one load.
pub(crate) struct KeyWatch {
    /// The position of the checkpoint that was read.
    pub position: Position,
    /// Those of the keys, and then those of `hashed_keys`.
    hashes: Vec<KeyHash>,
    /// The index of each idempotency key, and the hashed key under which an entry may expire it.
    hashed_keys: Vec<(usize, StateKey)>,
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
    pub fn new<'a>(position: Position, keys: impl Iterator<Item = &'a StateKey> + Clone) -> Self {
        let idempotency_keys = keys.clone().enumerate().filter(|(_, key)| key.keyspace == IDEMPOTENCY_KEYS);
        let hashed_keys =
            Vec::from_iter(idempotency_keys.map(|(index, key)| (index, create_hashed_key(key.keyspace, &key.key))));
        let compute_hash = |key: &StateKey| KeyHash::new(key.keyspace, &key.key);
        let hashes = Vec::from_iter(keys.map(compute_hash).chain(hashed_keys.iter().map(|(_, key)| compute_hash(key))));
        let writes = Mutex::new(ObservedWrites { last_position: position, is_written: vec![false; hashes.len()] });
        Self { position, hashes, hashed_keys, writes }
    }

    /// Whether `state`'s checkpoint has the record that was loaded for `key`, whose index is `key_index`.
    /// No layer above that checkpoint has `key`.
    pub fn is_current(&self, state: &StateView, key: &StateKey, key_index: usize) -> bool {
        let checkpoint_position = state.get_checkpoint().get_position();
        if self.position >= checkpoint_position {
            return self.position == checkpoint_position;
        }
        let writes = lock_mutex(&self.writes);
        let is_unwritten = |key: &StateKey, index: usize| {
            let mut later_layers =
                state.retired_layers.iter().filter(|sealed| sealed.cursor.head.position > self.position);
            !writes.is_written[index]
                && later_layers.all(|sealed| sealed.layer.get(key, self.hashes[index], checkpoint_position).is_none())
        };
        let key_count = self.hashes.len() - self.hashed_keys.len();
        let hashed_index = self.hashed_keys.binary_search_by_key(&key_index, |(index, _)| *index).ok();
        writes.last_position >= state.get_history_start()
            && is_unwritten(key, key_index)
            && hashed_index.is_none_or(|index| is_unwritten(&self.hashed_keys[index].1, key_count + index))
    }
}
