//! Turns row writes into effects: the rows themselves, their expiry entries and their index entries.

use std::collections::BTreeMap;

use bytes::Bytes;
use slotdb_format::block::Record;
use slotdb_format::log::{Effect, StateKey, StoredValue};
use slotdb_format::model::FailureReason;

use super::view::{Stop, View};
use crate::catalog::Table;
use crate::index::{Index, create_entry_value};
use crate::keyspace::{create_effect, create_expiry_key};
use crate::load::Missing;

/// One entry's net change to one row.
pub(super) struct RowWrite<'a> {
    pub table: &'a Table,
    pub key: StateKey,
    /// The stored value, even if it has expired.
    pub old: Option<StoredValue>,
    pub new: Option<StoredValue>,
}

/// A row's entry in one index.
struct IndexEntry<'a> {
    write: &'a RowWrite<'a>,
    index: &'a Index,
    key: StateKey,
}

impl RowWrite<'_> {
    /// An upper bound of the JSON that maintaining the row's index entries parses.
    pub fn get_indexing_bytes(&self) -> usize {
        let paths = self.table.iter_maintained_indexes().flat_map(|index| &index.paths);
        let value_bytes: usize = self.old.iter().chain(&self.new).map(StoredValue::get_value_bytes).sum();
        value_bytes * paths.map(|path| path.split('.').count()).sum::<usize>()
    }
}

/// What remains of a deleted or expired row.
pub(super) fn create_removed_value(table: &Table) -> Option<StoredValue> {
    table.options.direct.then_some(StoredValue::Tombstone)
}

/// `writes` has each row at most once. Uniqueness is checked on the state after all of them.
pub(super) fn create_effects<'a, Writes>(view: &mut View<'_, '_>, writes: Writes) -> Result<Vec<Effect>, Stop>
where
    Writes: AsRef<[RowWrite<'a>]> + IntoIterator<Item = RowWrite<'a>>,
{
    let rows = writes.as_ref();
    let expiry_count =
        rows.iter().flat_map(|row| row.old.iter().chain(&row.new)).filter_map(StoredValue::get_expiry).count();
    let mut effects = Vec::with_capacity(rows.len() + expiry_count);
    if rows.iter().any(|row| !row.table.indexes.is_empty()) {
        effects.extend(create_index_writes(view, rows)?.into_iter().map(|(key, value)| Effect { key, value }));
    }
    for RowWrite { key, old, new, .. } in writes {
        let [old_expiry, new_expiry] = [&old, &new].map(|value| value.as_ref().and_then(StoredValue::get_expiry));
        if old_expiry != new_expiry {
            effects.extend(old_expiry.map(|time| Effect { key: create_expiry_key(time, &key), value: None }));
            effects.extend(new_expiry.map(|time| create_effect(create_expiry_key(time, &key), &())));
        }
        if old.is_some() || new.is_some() {
            effects.push(Effect { key, value: new });
        }
    }
    Ok(effects)
}

fn create_index_writes(
    view: &mut View<'_, '_>,
    writes: &[RowWrite<'_>],
) -> Result<BTreeMap<StateKey, Option<StoredValue>>, Stop> {
    let (mut removed, mut added) = (Vec::new(), Vec::new());
    for write in writes {
        for index in write.table.iter_maintained_indexes() {
            if let Some(StoredValue::Live { value, .. }) = &write.old {
                // A row that predates a build may not fit the index; it then has no entry.
                let key = index.create_entry_key(&write.key.key, value).ok().flatten();
                removed.extend(key.map(|key| IndexEntry { write, index, key }));
            }
            if let Some(StoredValue::Live { value, .. }) = &write.new {
                added.extend(index.create_entry_key(&write.key.key, value)?.map(|key| IndexEntry {
                    write,
                    index,
                    key,
                }));
            }
        }
    }
    view.get_all(removed.iter().chain(&added).filter(|entry| entry.index.is_unique).map(|entry| &entry.key))?;
    let mut index_writes = BTreeMap::new();
    for IndexEntry { write, index, key } in removed {
        // Another row may have taken the unique entry of an expired or not yet indexed row.
        if !index.is_unique || get_owner(view, &index_writes, &key)?.is_none_or(|owner| owner == write.key.key) {
            index_writes.insert(key, None);
        }
    }
    for IndexEntry { write, index, key } in added {
        if index.is_unique
            && let Some(owner) = get_owner(view, &index_writes, &key)?
        {
            let owner_key = StateKey { keyspace: write.table.keyspace, key: owner };
            let record = match writes.iter().find(|other| other.key == owner_key) {
                Some(other) => other.new.clone().map(|value| Record { version: view.position, value }),
                None => view.get(&owner_key)?,
            };
            let reason = FailureReason::UniqueViolation { index: index.name.clone() };
            return Err(view.create_rejection(write.table, &owner_key.key, reason, record));
        }
        let expires_at = write.new.as_ref().and_then(StoredValue::get_expiry);
        index_writes.insert(key, Some(create_entry_value(&write.key.key, expires_at)));
    }
    Ok(index_writes)
}

/// The key of the unexpired row that has the unique entry `key`, once `index_writes` are applied.
pub(super) fn get_owner(
    view: &mut View<'_, '_>,
    index_writes: &BTreeMap<StateKey, Option<StoredValue>>,
    key: &StateKey,
) -> Result<Option<Bytes>, Missing> {
    let entry = match index_writes.get(key) {
        Some(entry) => entry.clone(),
        None => view.get(key)?.map(|record| record.value),
    };
    Ok(entry.and_then(|entry| entry.get_live_value(view.time).map(|owner| owner.as_bytes().clone())))
}
