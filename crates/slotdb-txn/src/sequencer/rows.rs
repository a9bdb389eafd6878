//! Turns row writes into effects: the rows themselves, their expiry entries and their index entries.

use bytes::Bytes;
use slotdb_format::block::Record;
use slotdb_format::collections::HashMap;
use slotdb_format::limits::MAX_INTENT_BYTES;
use slotdb_format::log::{Effect, LoggedValue, StateKey, StoredValue};
use slotdb_format::model::{FailureReason, InvalidInput, encode_entry_value};
use slotdb_format::time::Timestamp;

use super::json_evaluator::EntryKeys;
use super::lost_rows::find_lost_entries;
use super::view::{Stop, View};
use crate::catalog::Table;
use crate::catalog::index::Index;
use crate::keyspace::{create_effect, create_expiry_key};
use crate::load::{ValueNeed, omit_referenced_value};

/// Up to this many rows, a linear search finds an earlier write faster than a hash map.
const MAX_LINEAR_SEARCH_WRITES: usize = 16;
/// Rows with their index and expiry entries.
const MAX_EFFECT_BYTES: usize = 2 * MAX_INTENT_BYTES;

/// One entry's net change to one row.
pub(super) struct RowWrite<'a> {
    pub table: &'a Table,
    pub key: StateKey,
    /// The stored value, even if it has expired.
    pub old: Option<StoredValue>,
    pub new: Option<StoredValue<LoggedValue>>,
}

/// The net change of each row that a transaction's mutations have written so far.
#[derive(Default)]
pub(super) struct RowWrites<'a> {
    pub writes: Vec<RowWrite<'a>>,
    /// Empty up to `MAX_LINEAR_SEARCH_WRITES`.
    indexes: HashMap<StateKey, usize>,
}

impl<'a> RowWrites<'a> {
    pub fn find_index(&self, key: &StateKey) -> Option<usize> {
        match self.indexes.is_empty() {
            true => self.writes.iter().position(|write| write.key == *key),
            false => self.indexes.get(key).copied(),
        }
    }

    /// Records `write`. `index` is the result of [`Self::find_index`] for its key; an earlier write keeps its `old`.
    pub fn set_write(&mut self, index: Option<usize>, write: RowWrite<'a>) {
        match index {
            Some(index) => self.writes[index].new = write.new,
            None => self.writes.push(write),
        }
        if self.writes.len() > MAX_LINEAR_SEARCH_WRITES {
            let unindexed = self.writes.iter().enumerate().skip(self.indexes.len());
            self.indexes.extend(unindexed.map(|(index, write)| (write.key.clone(), index)));
        }
    }
}

/// A row's entry in one unique index.
struct UniqueEntry<'a> {
    write: &'a RowWrite<'a>,
    index: &'a Index,
    key: StateKey,
}

impl RowWrite<'_> {
    /// An upper bound of the JSON that maintaining the row's index entries scans.
    pub fn get_indexing_bytes(&self) -> usize {
        let old_bytes = self.old.as_ref().map_or(0, StoredValue::get_value_bytes);
        if is_indexed(self.table) { old_bytes + self.new.as_ref().map_or(0, StoredValue::get_value_bytes) } else { 0 }
    }

    /// The old one and the new one.
    fn get_expiries(&self) -> [Option<Timestamp>; 2] {
        [self.old.as_ref().and_then(StoredValue::get_expiry), self.new.as_ref().and_then(StoredValue::get_expiry)]
    }

    fn create_entry_value(&self, included_fields: Option<&[u8]>) -> StoredValue {
        let value = encode_entry_value(&self.key.key, included_fields, None);
        StoredValue::Live { value, expires_at: self.new.as_ref().and_then(StoredValue::get_expiry) }
    }
}

/// Whether a write to `table` maintains index entries, and so needs the row's previous value.
pub(super) fn is_indexed(table: &Table) -> bool {
    table.iter_maintained_indexes().next().is_some()
}

/// `written_bytes` is a lower bound of the size of a transaction's rows, index entries and expiry entries.
pub(super) fn check_effect_bytes(written_bytes: usize) -> Result<(), InvalidInput> {
    check_written_bytes("rows and index entries", written_bytes, MAX_EFFECT_BYTES)
}

pub(super) fn check_written_bytes(description: &str, written_bytes: usize, limit: usize) -> Result<(), InvalidInput> {
    if written_bytes > limit {
        let message =
            format!("the transaction writes at least {written_bytes} bytes of {description}; the limit is {limit}");
        return Err(InvalidInput(message));
    }
    Ok(())
}

/// What remains of a deleted or expired row.
pub(super) fn create_removed_value<V>(table: &Table) -> Option<StoredValue<V>> {
    table.options.direct.then_some(StoredValue::Tombstone)
}

/// `writes` has each row at most once. Uniqueness is checked on the state after all of them.
pub(super) fn create_effects<'a, Writes>(
    view: &mut View<'_, '_>,
    writes: Writes,
) -> Result<Vec<Effect<LoggedValue>>, Stop>
where
    Writes: AsRef<[RowWrite<'a>]> + IntoIterator<Item = RowWrite<'a>>,
{
    let rows = writes.as_ref();
    let expiry_count = rows.iter().flat_map(RowWrite::get_expiries).flatten().count();
    let mut effects = Vec::with_capacity(rows.len() + expiry_count);
    if rows.iter().any(|row| is_indexed(row.table)) {
        append_index_effects(view, rows, &mut effects)?;
    }
    for write in writes {
        let ([old_expiry, new_expiry], RowWrite { key, old, new, .. }) = (write.get_expiries(), write);
        if old_expiry != new_expiry {
            effects.extend(old_expiry.map(|time| Effect { key: create_expiry_key(time, &key), value: None }));
            effects.extend(new_expiry.map(|time| create_effect(create_expiry_key(time, &key), &()).into_logged()));
        }
        if old.is_some() || new.is_some() {
            let value = new.map(|new| view.select_logged_form(&key, new)).transpose()?;
            effects.push(Effect { key, value });
        }
    }
    Ok(effects)
}

fn append_index_effects(
    view: &mut View<'_, '_>,
    writes: &[RowWrite<'_>],
    effects: &mut Vec<Effect<LoggedValue>>,
) -> Result<(), Stop> {
    let (mut removed, mut added, mut added_bytes) = (Vec::new(), Vec::new(), 0);
    let lost_entries = find_lost_entries(view, writes)?;
    for write in writes.iter().filter(|write| is_indexed(write.table)) {
        let found_keys = lost_entries.get(&write.key);
        let old_keys = match &write.old {
            Some(StoredValue::Live { value, .. }) if found_keys.is_none() => {
                Some(view.json.create_entry_keys(write.table, &write.key, value)?)
            }
            _ => None,
        };
        let new_keys = match &write.new {
            Some(StoredValue::Live { value, .. }) => {
                Some(view.create_written_entry_keys(write.table, &write.key, value)?)
            }
            _ => None,
        };
        for (index_number, index) in write.table.iter_maintained_indexes().enumerate() {
            let get_key = |keys: &Option<EntryKeys>| {
                let key = keys.as_ref().map_or(Ok(None), |keys| keys[index_number].1.clone());
                key.map(|entry| entry.map(|entry| index.split_entry(entry)))
            };
            // A row that predates a build may not fit the index; it then has no entry.
            let old_key = match found_keys {
                Some(keys) => keys.iter().find(|key| key.keyspace == index.keyspace).cloned(),
                None => get_key(&old_keys).ok().flatten().map(|(key, _)| key),
            };
            let (new_key, fields) = get_key(&new_keys)?.map_or((None, None), |(key, fields)| (Some(key), fields));
            added_bytes += fields.as_ref().map_or(0, Bytes::len);
            added_bytes += new_key.as_ref().map_or(0, |key| key.key.len() + write.key.key.len());
            if index.is_unique {
                removed.extend(old_key.map(|key| UniqueEntry { write, index, key }));
                added.extend(new_key.map(|key| UniqueEntry { write, index, key }));
            } else {
                // The entry's key ends with the row's, so no other write has it.
                effects
                    .extend(old_key.filter(|key| Some(key) != new_key.as_ref()).map(|key| Effect { key, value: None }));
                effects.extend(
                    new_key.map(|key| Effect {
                        key,
                        value: Some(write.create_entry_value(fields.as_deref()).into_logged()),
                    }),
                );
            }
        }
        check_effect_bytes(added_bytes)?;
    }
    append_unique_effects(view, writes, removed, added, effects)
}

fn append_unique_effects(
    view: &mut View<'_, '_>,
    writes: &[RowWrite<'_>],
    removed: Vec<UniqueEntry<'_>>,
    added: Vec<UniqueEntry<'_>>,
    effects: &mut Vec<Effect<LoggedValue>>,
) -> Result<(), Stop> {
    // For each distinct entry key: its unexpired owner, and the effect on it so far.
    let mut entries: HashMap<&StateKey, (Option<Bytes>, Option<usize>)> = HashMap::default();
    entries.reserve(removed.len().max(added.len()));
    let mut load_result = Ok(());
    for UniqueEntry { key, .. } in removed.iter().chain(&added) {
        entries.entry(key).or_insert_with(|| {
            let record = view.get_unique_entry(key).inspect_err(|missing| load_result = Err(*missing)).ok().flatten();
            (record.and_then(|record| get_live_owner(view, &record.value)), None)
        });
    }
    load_result?;
    let changes = removed.iter().map(|entry| (entry, false)).chain(added.iter().map(|entry| (entry, true)));
    for (UniqueEntry { write, index, key }, is_added) in changes {
        let (owner, effect_index) = entries.get_mut(key).expect("every entry key was read");
        match owner {
            Some(owner) if is_added => return Err(create_violation(view, writes, write.table, index, owner)),
            // Another row may have taken the unique entry of an expired or not yet indexed row.
            Some(owner) if *owner != write.key.key => continue,
            _ => {}
        }
        let value = is_added.then(|| write.create_entry_value(None));
        *owner = value.as_ref().and_then(|value| get_live_owner(view, value));
        let value = value.map(StoredValue::into_logged);
        match *effect_index {
            Some(effect_index) => effects[effect_index].value = value,
            None => {
                *effect_index = Some(effects.len());
                effects.push(Effect { key: key.clone(), value });
            }
        }
    }
    Ok(())
}

fn create_violation(
    view: &mut View<'_, '_>,
    writes: &[RowWrite<'_>],
    table: &Table,
    index: &Index,
    owner: &Bytes,
) -> Stop {
    let owner_key = StateKey { keyspace: table.keyspace, key: owner.clone() };
    let record = match writes.iter().find(|other| other.key == owner_key) {
        Some(other) => {
            Ok(other.new.clone().map(|value| Record { version: view.position, value: omit_referenced_value(value) }))
        }
        None => view.get_row(&owner_key, ValueNeed::NEVER),
    };
    let reason = FailureReason::UniqueViolation { index: index.name.clone() };
    record.map_or(Stop::Deferred, |record| view.create_rejection(table, owner, reason, record))
}

fn get_live_owner(view: &View<'_, '_>, entry: &StoredValue) -> Option<Bytes> {
    entry.get_live_value(view.time).map(|owner| owner.as_bytes().clone())
}
