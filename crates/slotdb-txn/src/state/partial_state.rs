//! A past state for the reads of some keys. It holds only the entries that write them.

use std::sync::Arc;

use slotdb_format::ids::KeyspaceId;
use slotdb_format::log::{Batch, LogHead};
use slotdb_lsm::Layer;
use slotdb_lsm::segments::NoSegments;

use crate::state::snapshot::LayerStack;
use crate::{Catalog, Checkpoint, Snapshot};

/// The least that one batch of the layer counts as. A layer holds 2^22 batches, so a size limit below 2 GiB also bounds those.
const MIN_BATCH_BYTES: usize = 512;

pub struct PartialState {
    checkpoint: Checkpoint,
    layer: Arc<Layer>,
    batch_count: usize,
}

impl PartialState {
    pub fn new(checkpoint: Checkpoint) -> Self {
        Self { layer: Arc::new(Layer::new(checkpoint.get_position(), 0)), checkpoint, batch_count: 0 }
    }

    /// Copies the entries of `batch` that write a key for which `is_needed` holds. Batches are in log order, and inlined.
    pub fn apply_entries(&mut self, batch: &Batch, is_needed: impl Fn(KeyspaceId, &[u8]) -> bool) {
        let (entries, mut indexes) = (&batch.entries, Vec::new());
        for (effect_index, location) in entries.get_effect_locations().iter().enumerate() {
            if is_needed(location.keyspace, entries.get_effect_key(effect_index)) {
                indexes.push(location.entry_index as usize);
            }
        }
        indexes.dedup();
        for run in indexes.chunk_by(|left, right| left + 1 == *right) {
            let (first_position, entries) =
                (batch.first_position + run[0] as u64, entries.copy_range(run[0]..run[0] + run.len()));
            self.layer.append_batch(&Batch { first_position, time: batch.time, entries });
            self.batch_count += 1;
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.layer.get_memory_bytes().max(self.batch_count * MIN_BATCH_BYTES)
    }

    /// The snapshot at `head`, which has `catalog`. It is right only for the needed keys.
    pub fn to_snapshot(&self, head: LogHead, catalog: Arc<Catalog>) -> Snapshot {
        let stack = LayerStack::new(self.checkpoint.clone(), vec![self.layer.clone()], Arc::new(NoSegments), None);
        Snapshot { stack, catalog, position: head.position, time: head.time }
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::Position;
    use slotdb_format::log::{Effect, Entry, StateKey};
    use slotdb_format::time::Timestamp;

    use super::*;

    #[test]
    fn small_writes_reach_2_gib_no_later_than_the_batch_limit_of_a_layer() {
        let (mut state, batch_count) = (PartialState::new(Checkpoint::empty()), 1 << 10);
        for position in (1..=batch_count).map(Position) {
            let effect = Effect { key: StateKey { keyspace: KeyspaceId(16), key: "a".into() }, value: None };
            let entries = [Entry { origin: None, effects: vec![effect] }].into();
            state.apply_entries(&Batch { first_position: position, time: Timestamp(0), entries }, |_, _| true);
        }
        assert!(state.get_memory_bytes() as u64 * ((1 << 22) / batch_count) >= 2 << 30);
    }
}
