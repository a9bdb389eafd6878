//! Changes to the catalog: tables, settings, and indexes with their incremental builds.

use std::collections::BTreeMap;

use bytes::Bytes;
use slotdb_format::limits::{MAX_INDEXES_PER_TABLE, MAX_TABLES};
use slotdb_format::log::{Effect, StateKey};
use slotdb_format::model::{InvalidInput, Key, Name, TableOptions};
use slotdb_lsm::get_successor;

use super::background::{MAX_STEP_BYTES, MAX_STEP_KEYS};
use super::rows::get_owner;
use super::view::{Stop, View};
use crate::catalog::{Retention, Table};
use crate::index::{Index, IndexStatus, create_entry_value};
use crate::keyspace::allocate_keyspace;
use crate::load::Missing;

pub(super) fn create_table(view: &View<'_, '_>, name: &Name, options: TableOptions) -> Result<Vec<Effect>, Stop> {
    match view.catalog.get_table(name) {
        Ok(table) if table.options == options => Ok(Vec::new()),
        Ok(table) => Err(InvalidInput(format!("table {name:?} exists with direct = {}", table.options.direct)).into()),
        Err(_) if view.catalog.iter_tables().len() >= MAX_TABLES => {
            Err(InvalidInput(format!("the database has the limit of {MAX_TABLES} tables")).into())
        }
        Err(_) => {
            let keyspace = allocate_keyspace(view.position);
            let table =
                Table { name: name.clone(), keyspace, options, indexes: Vec::new(), obsolete_keyspaces: Vec::new() };
            Ok(vec![table.to_effect()])
        }
    }
}

pub(super) fn set_retention(view: &View<'_, '_>, history_ms: Option<u64>, idempotency_key_ms: Option<u64>) -> Effect {
    let current = view.catalog.retention;
    let (history_ms, idempotency_key_ms) =
        (history_ms.or(current.history_ms), idempotency_key_ms.or(current.idempotency_key_ms));
    Retention { history_ms, idempotency_key_ms }.to_effect()
}

/// Includes the first build step, so the index of a small table is ready when the intent commits.
/// Replaces an index of the same name whose build failed.
pub(super) fn create_index(
    view: &mut View<'_, '_>,
    table: &Name,
    name: &Name,
    paths: &[String],
    is_unique: bool,
) -> Result<Vec<Effect>, Stop> {
    let mut table = view.catalog.get_table(table)?.clone();
    table.indexes.retain(|index| index.name != *name || !matches!(index.status, IndexStatus::Failed(_)));
    let problem = match table.indexes.iter().find(|index| index.name == *name) {
        Some(index) if index.paths == paths && index.is_unique == is_unique => return Ok(Vec::new()),
        Some(index) => format!("it exists with paths {:?} and unique = {}", index.paths, index.is_unique),
        None if is_unique && table.options.direct => "a direct table cannot have a unique index".to_owned(),
        None if table.indexes.len() >= MAX_INDEXES_PER_TABLE => {
            format!("the table has the limit of {MAX_INDEXES_PER_TABLE} indexes")
        }
        None => {
            let (keyspace, status) =
                (allocate_keyspace(view.position), IndexStatus::Building { next_key: Bytes::new() });
            let index_number = table.indexes.len();
            table.indexes.push(Index { name: name.clone(), keyspace, paths: paths.to_vec(), is_unique, status });
            return Ok(build_index(view, table, index_number, &Bytes::new())?);
        }
    };
    Err(InvalidInput(format!("cannot create index {name:?} of table {:?}: {problem}", table.name)).into())
}

/// The next step of building an index or of deleting a failed one; empty if there is none.
pub(super) fn continue_index_work(view: &mut View<'_, '_>) -> Result<Vec<Effect>, Missing> {
    for table in view.catalog.iter_tables() {
        for (index_number, index) in table.indexes.iter().enumerate() {
            if let Some(next_key) = index.get_next_build_key() {
                return build_index(view, table.clone(), index_number, &next_key);
            }
        }
        if let Some(&(keyspace, ref next_key)) = table.obsolete_keyspaces.first() {
            let (mut run, mut table) = (view.scan(keyspace, next_key, MAX_STEP_KEYS)?, table.clone());
            run.truncate(MAX_STEP_KEYS);
            match &run.last_key {
                Some(last_key) => table.obsolete_keyspaces[0].1 = get_successor(last_key),
                None => drop(table.obsolete_keyspaces.remove(0)),
            }
            let deletions =
                run.into_present_records().map(|(key, _)| Effect { key: StateKey { keyspace, key }, value: None });
            return Ok(deletions.chain([table.to_effect()]).collect());
        }
    }
    Ok(Vec::new())
}

/// Adds the entries of the rows from `next_key` on, and records the progress in the catalog.
fn build_index(
    view: &mut View<'_, '_>,
    mut table: Table,
    index_number: usize,
    next_key: &Bytes,
) -> Result<Vec<Effect>, Missing> {
    let (status, mut effects) = match create_entries(view, &table, &table.indexes[index_number], next_key) {
        Ok((effects, Some(next_key))) if table.indexes[index_number].is_rebuilding() => {
            (IndexStatus::Rebuilding { next_key }, effects)
        }
        Ok((effects, Some(next_key))) => (IndexStatus::Building { next_key }, effects),
        Ok((effects, None)) => (IndexStatus::Ready, effects),
        Err(BuildStop::Missing) => return Err(Missing),
        Err(BuildStop::Failed(error)) => {
            table.obsolete_keyspaces.push((table.indexes[index_number].keyspace, Bytes::new()));
            (IndexStatus::Failed(error), Vec::new())
        }
    };
    table.indexes[index_number].status = status;
    effects.push(table.to_effect());
    Ok(effects)
}

enum BuildStop {
    Missing,
    Failed(String),
}

impl From<Missing> for BuildStop {
    fn from(Missing: Missing) -> Self {
        Self::Missing
    }
}

/// Returns the entries and the key of the next step, if the table has more rows.
fn create_entries(
    view: &mut View<'_, '_>,
    table: &Table,
    index: &Index,
    next_key: &Bytes,
) -> Result<(Vec<Effect>, Option<Bytes>), BuildStop> {
    let mut run = view.scan(table.keyspace, next_key, MAX_STEP_KEYS)?;
    run.truncate(MAX_STEP_KEYS);
    let (mut last_key, mut entries, mut step_bytes) = (run.last_key.take(), Vec::new(), 0);
    for (row_key, record) in run.into_present_records() {
        let Some(value) = record.value.get_live_value(view.time) else { continue };
        let entry_key = index.create_entry_key(&row_key, value).map_err(|error| BuildStop::Failed(error.0))?;
        entries.extend(entry_key.map(|entry_key| (entry_key, row_key.clone(), record.value.get_expiry())));
        step_bytes += row_key.len() + value.as_bytes().len() * index.paths.len();
        if step_bytes > MAX_STEP_BYTES {
            last_key = Some(row_key);
            break;
        }
    }
    view.get_all(entries.iter().filter(|_| index.is_unique).map(|(entry_key, ..)| entry_key))?;
    let mut index_writes = BTreeMap::new();
    for (entry_key, row_key, expires_at) in entries {
        if index.is_unique
            && let Some(owner) = get_owner(view, &index_writes, &entry_key)?.filter(|owner| *owner != row_key)
        {
            let [first, second, values] = [owner, row_key, entry_key.key].map(Key::from_encoded);
            return Err(BuildStop::Failed(format!("rows {first} and {second} both have the indexed values {values}")));
        }
        index_writes.insert(entry_key, Some(create_entry_value(&row_key, expires_at)));
    }
    let effects = index_writes.into_iter().map(|(key, value)| Effect { key, value }).collect();
    Ok((effects, last_key.map(|last_key| get_successor(&last_key))))
}
