//! The effects that reclaim expired rows.
//!
//! An expiry entry has no part of its row's value, so a row with index entries is read to find them.
//! If its value is lost, or its segment is missing or damaged, the indexes are searched instead.
//! Any write of the row after the job's snapshot finds it expired and removes those entries itself.

use bytes::Bytes;
use futures::{StreamExt, stream};
use slotdb_format::log::{Effect, StateKey, StoredValue};
use slotdb_format::lost_value::is_lost_value;
use slotdb_lsm::{LoadError, yield_once};

use super::pipeline::JobBudget;
use crate::Snapshot;
use crate::base_reads::MAX_CONCURRENT_READS;
use crate::catalog::Table;
use crate::keyspace::parse_expiry_key;
use crate::sequencer::rows::{create_removed_value, is_indexed};

/// Collects the expired rows of one chunk.
pub(super) struct ExpiredRows<'a> {
    snapshot: &'a Snapshot,
    effects: Vec<Effect>,
    indexed_rows: Vec<(&'a Table, StateKey)>,
}

impl<'a> ExpiredRows<'a> {
    pub fn new(snapshot: &'a Snapshot) -> Self {
        Self { snapshot, effects: Vec::new(), indexed_rows: Vec::new() }
    }

    /// Adds the row of one expiry entry, unless its table has been dropped.
    pub fn add_row(&mut self, expiry_key: &Bytes, budget: &mut JobBudget) {
        let (_, row_key) = parse_expiry_key(expiry_key);
        let Some(table) = self.snapshot.catalog.find_table_by_keyspace(row_key.keyspace) else { return };
        let effect_count = 1 + table.iter_maintained_indexes().count();
        budget.add_effects(effect_count, effect_count * row_key.key.len());
        self.indexed_rows.extend(is_indexed(table).then(|| (table, row_key.clone())));
        self.effects.push(Effect { key: row_key, value: create_removed_value(table) });
    }

    pub async fn create_effects(self, budget: &mut JobBudget) -> Result<Vec<Effect>, LoadError> {
        let Self { snapshot, mut effects, mut indexed_rows } = self;
        // Neighbouring rows then share the read of their block.
        indexed_rows.sort_unstable_by(|(_, left), (_, right)| left.cmp(right));
        let read_row = |row_index: usize| {
            let (table, row_key) = &indexed_rows[row_index];
            async move { (table, row_key, snapshot.get_record(row_key).await) }
        };
        let mut rows = stream::iter(0..indexed_rows.len()).map(read_row).buffer_unordered(MAX_CONCURRENT_READS);
        // Entries of unique indexes, which another row may have taken.
        let (mut unchecked_entries, mut unreadable_keys) = (Vec::new(), Vec::new());
        while let Some((table, row_key, result)) = rows.next().await {
            let value = match result.map(|record| record.map(|record| record.value)) {
                Ok(Some(StoredValue::Live { value, .. })) if !is_lost_value(&value) => value,
                Ok(Some(StoredValue::Tombstone) | None) => continue,
                Err(error) if !snapshot.has_missing_segment() => return Err(error),
                Ok(Some(StoredValue::Live { .. })) | Err(_) => {
                    unreadable_keys.push(row_key.clone());
                    continue;
                }
            };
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
        // Each of those entries still belongs to its expired row.
        let found_entries = Box::pin(snapshot.search_index_entries(unreadable_keys)).await?;
        effects.extend(
            found_entries.into_values().flat_map(|entries| entries.keys).map(|key| Effect { key, value: None }),
        );
        unchecked_entries.sort_unstable();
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
