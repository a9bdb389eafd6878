//! The effects that reclaim expired rows.
//!
//! A row's expiry entry lists its index entries, so the row is read only if it predates an index.
//! Any write of the row after the job's snapshot finds it expired and removes those entries itself.

use bytes::Bytes;
use slotdb_format::log::{Effect, StateKey, StoredValue};
use slotdb_format::time::Timestamp;
use slotdb_lsm::{LoadError, yield_once};

use super::pipeline::JobBudget;
use crate::Snapshot;
use crate::catalog::Table;
use crate::index::Index;
use crate::keyspace::{decode_listed_entries, parse_expiry_key};
use crate::load::MAX_CONCURRENT_READS;
use crate::sequencer::rows::create_removed_value;

/// Collects the expired rows of one chunk.
pub(super) struct ExpiredRows<'a> {
    snapshot: &'a Snapshot,
    effects: Vec<Effect>,
    /// Rows whose expiry entry does not cover every index.
    unread_rows: Vec<(&'a Table, StateKey)>,
    /// Entries of unique indexes that another row may have taken.
    unchecked_entries: Vec<StateKey>,
}

impl<'a> ExpiredRows<'a> {
    pub fn new(snapshot: &'a Snapshot) -> Self {
        Self { snapshot, effects: Vec::new(), unread_rows: Vec::new(), unchecked_entries: Vec::new() }
    }

    /// Adds the row of one expiry entry, unless its table has been dropped.
    pub fn add_row(&mut self, expiry_key: &Bytes, expiry_value: &StoredValue, budget: &mut JobBudget) {
        let (expires_at, row_key) = parse_expiry_key(expiry_key);
        let Some(table) = self.snapshot.catalog.find_table_by_keyspace(row_key.keyspace) else { return };
        let effect_count = 1 + table.iter_maintained_indexes().count();
        budget.add_effects(effect_count, effect_count * row_key.key.len() + expiry_value.get_value_bytes());
        let listed_keys = decode_listed_entries(expiry_value);
        let find_key = |index: &'a Index| Some((index, &listed_keys.iter().find(|(id, _)| *id == index.keyspace)?.1));
        match table.iter_maintained_indexes().map(find_key).collect::<Option<Vec<_>>>() {
            Some(entry_keys) => {
                for (index, key) in entry_keys.into_iter().filter_map(|(index, key)| Some((index, key.clone()?))) {
                    self.add_listed_entry(index, StateKey { keyspace: index.keyspace, key }, expires_at);
                }
            }
            None => self.unread_rows.push((table, row_key.clone())),
        }
        self.effects.push(Effect { key: row_key, value: create_removed_value(table) });
    }

    /// The row had the entry `key` until `expires_at`, so a checkpoint from before then has no later owner.
    fn add_listed_entry(&mut self, index: &Index, key: StateKey, expires_at: Timestamp) {
        let is_checkpoint_earlier = self.snapshot.stack.checkpoint.cursor.head.time < expires_at;
        if !index.is_unique || (is_checkpoint_earlier && self.snapshot.get_from_memory(&key).is_none()) {
            self.effects.push(Effect { key, value: None });
        } else {
            self.unchecked_entries.push(key);
        }
    }

    pub async fn create_effects(self, budget: &mut JobBudget) -> Result<Vec<Effect>, LoadError> {
        let Self { snapshot, mut effects, unread_rows, mut unchecked_entries } = self;
        for rows in unread_rows.chunks(MAX_CONCURRENT_READS) {
            let row_keys: Vec<StateKey> = rows.iter().map(|(_, row_key)| row_key.clone()).collect();
            for ((table, row_key), record) in rows.iter().zip(snapshot.get_records(&row_keys).await?) {
                let Some(StoredValue::Live { value, .. }) = record.map(|record| record.value) else { continue };
                budget.add_read_bytes(value.as_bytes().len());
                for index in table.iter_maintained_indexes() {
                    // A row that predates a build may not fit the index; it then has no entry.
                    match index.create_entry_key(&row_key.key, &value).ok().flatten() {
                        Some(key) if index.is_unique => unchecked_entries.push(key),
                        key => effects.extend(key.map(|key| Effect { key, value: None })),
                    }
                }
                yield_once().await;
            }
        }
        let entries = snapshot.get_records(&unchecked_entries).await?;
        for (key, entry) in unchecked_entries.into_iter().zip(entries) {
            if entry.is_some_and(|entry| entry.value.get_live_value(snapshot.time).is_none()) {
                effects.push(Effect { key, value: None });
            }
        }
        // Two expired rows may have had the same unique entry.
        effects.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        effects.dedup_by(|left, right| left.key == right.key);
        Ok(effects)
    }
}
