//! The effects of a batch that write watched rows.
//!
//! The log has no record of its own for an expiry. An entry without an origin removes only expired rows, and any
//! other entry that overwrites an expired row also removes that row's expiry entry, whose key has the time.

use std::sync::Arc;

use bytes::Bytes;
use slotdb_format::ids::KeyspaceId;
use slotdb_format::log::{Batch, EffectRef, EntryRef};
use slotdb_format::time::Timestamp;

use crate::keyspace::{EXPIRIES, get_expiring_key, get_expiring_keyspace, get_key_time};

pub(super) type RowKey<'a> = (KeyspaceId, &'a [u8]);

/// One effect of a batch.
#[derive(Clone, Copy)]
pub struct RowWrite {
    pub(super) effect_index: u32,
    byte_count: u32,
    /// The entry removes an expiry entry of the row that was due.
    pub(super) replaces_expired_row: bool,
    needs_load: bool,
}

/// All that the changes of one effect are made from.
pub(super) struct LoggedWrite<'a> {
    pub effect: EffectRef<'a>,
    /// See [`EffectRef::to_value`].
    pub owner: Option<&'a Bytes>,
    /// Whether its entry has an origin.
    pub has_intent: bool,
    pub replaces_expired_row: bool,
}

/// The writes of one batch that a watch covers, in their order.
pub struct MatchedBatch {
    pub batch: Arc<Batch>,
    pub writes: Vec<RowWrite>,
}

/// Examines an entry once, if its effects are read consecutively.
pub struct RowWriteReader<'a> {
    batch: &'a Batch,
    entry_index: Option<u32>,
    /// Of that entry.
    expired_keys: Vec<RowKey<'a>>,
}

impl RowWrite {
    /// Size of the key and the value.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count as usize
    }

    /// Whether the batch lacks the value.
    pub fn needs_load(&self) -> bool {
        self.needs_load
    }
}

impl<'a> RowWriteReader<'a> {
    pub fn new(batch: &'a Batch) -> Self {
        Self { batch, entry_index: None, expired_keys: Vec::new() }
    }

    pub fn read_write(&mut self, effect_index: usize) -> RowWrite {
        let entries = &self.batch.entries;
        let entry_index = entries.get_effect_locations()[effect_index].entry_index;
        if self.entry_index.replace(entry_index) != Some(entry_index) {
            self.expired_keys = list_expired_keys(entries.get_entry(entry_index as usize), self.batch.time);
        }
        let effect = entries.get_effect(effect_index);
        RowWrite {
            effect_index: effect_index as u32,
            byte_count: effect.get_payload_bytes() as u32,
            replaces_expired_row: self.expired_keys.binary_search(&(effect.keyspace, effect.key)).is_ok(),
            needs_load: effect.get_reference().is_some(),
        }
    }
}

/// The rows that had expired at `time` and whose expiry entries `entry` removes, sorted.
fn list_expired_keys(entry: EntryRef<'_>, time: Timestamp) -> Vec<RowKey<'_>> {
    if entry.get_effect_locations().iter().all(|location| location.keyspace != EXPIRIES) {
        return Vec::new();
    }
    // The entry that a write adds has a later time.
    let effects = entry.iter_effects().filter(|effect| effect.keyspace == EXPIRIES && get_key_time(effect.key) <= time);
    let mut keys: Vec<_> =
        effects.map(|effect| (get_expiring_keyspace(effect.key), get_expiring_key(effect.key))).collect();
    keys.sort_unstable();
    keys
}
