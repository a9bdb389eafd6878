//! Keeps the listing of a range usable after its snapshot has left memory.
//!
//! Before the state releases a layer, it copies the layer's keys in that range into the watch.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::limits::MAX_RANGE_DELETED_ROWS;
use slotdb_format::model::KeyRange;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};

use super::watch_list::{LayerObserver, lock_mutex};
use crate::{SealedLayer, StateView};

pub(crate) struct RangeWatch {
    keyspace: KeyspaceId,
    writes: Mutex<ObservedWrites>,
}

struct ObservedWrites {
    /// `keys` covers the positions from the snapshot's up to this one.
    last_position: Position,
    /// `keys` covers this range. Its end moves down so that there are at most `MAX_RANGE_DELETED_ROWS`.
    range: KeyRange,
    keys: BTreeSet<Bytes>,
}

impl RangeWatch {
    /// Watches the writes after `position`.
    pub fn new(keyspace: KeyspaceId, range: KeyRange, position: Position) -> Self {
        Self { keyspace, writes: Mutex::new(ObservedWrites { last_position: position, range, keys: BTreeSet::new() }) }
    }

    /// Every key below `end` that a layer wrote which `state` no longer has, and possibly others. `None` if those are
    /// unknown or too many.
    pub fn list_released_keys(&self, state: &StateView, end: &Bytes) -> Option<Vec<Bytes>> {
        let writes = lock_mutex(&self.writes);
        (writes.last_position >= state.get_history_start() && writes.range.end >= end)
            .then(|| writes.keys.range::<Bytes, _>(..end).cloned().collect())
    }
}

impl LayerObserver for RangeWatch {
    fn observe_released_layer(&self, sealed: &Arc<SealedLayer>) {
        let (writes, end_position) = (&mut *lock_mutex(&self.writes), sealed.cursor.head.position);
        if !(sealed.get_start_position()..end_position).contains(&writes.last_position)
            || is_planted(PlantedBug::DiscardOldListing)
        {
            return;
        }
        for batch in sealed.layer.list_batches(writes.last_position) {
            let indexes = (0..batch.get_row_count())
                .filter(|index| batch.get_keyspace(*index) == self.keyspace && !batch.is_overwritten(*index));
            for (_, key) in indexes.map(|index| batch.get_key(index)) {
                if writes.range.contains_encoded(key)
                    && writes.keys.insert(Bytes::copy_from_slice(key))
                    && writes.keys.len() > MAX_RANGE_DELETED_ROWS
                {
                    writes.range.end = writes.keys.pop_last().expect("the set is not empty");
                }
            }
        }
        writes.last_position = end_position;
    }
}
