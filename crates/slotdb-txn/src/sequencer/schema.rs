//! Changes to the catalog: tables, indexes and settings. A drop is one entry, whatever the size of what it drops.

use std::sync::Arc;

use bytes::Bytes;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::limits::{MAX_INDEX_PATHS, MAX_INDEXES_PER_TABLE, MAX_TABLES};
use slotdb_format::log::{Effect, StateKey, StoredValue};
use slotdb_format::model::{DeclaredField, InvalidInput, Name, TableOptions};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::writer_day::WriterDay;
use slotdb_lsm::{RangeTombstone, get_successor};

use super::indexed_row::{IndexedRow, create_entry_effects};
use super::subscriptions::check_subscriptions;
use super::view::{Stop, View};
use crate::catalog::index::{Index, IndexOptions, IndexStatus};
use crate::catalog::index_options::SCHEMA_NAME;
use crate::catalog::{Catalog, PURGE_KEY, Retention, Table, WRITER_DAY_KEY};
use crate::erasure::hashing_pass::create_hashing_request;
use crate::keyspace::{
    CATALOG, FIRST_USER_KEYSPACE, allocate_keyspace, create_effect, create_tombstone_effects, get_creation_position,
};
use crate::load::{Deferred, ValueNeed};

/// The most rows, and roughly the most bytes of JSON, that the entry which creates an index also indexes.
const MAX_FIRST_STEP_ROWS: usize = 512;
const MAX_FIRST_STEP_BYTES: usize = 512 << 10;

pub(super) fn create_table(view: &View<'_, '_>, name: &Name, options: TableOptions) -> Result<Vec<Effect>, Stop> {
    let options = options.into();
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

pub(super) fn drop_table(view: &View<'_, '_>, name: &Name) -> Result<Vec<Effect>, Stop> {
    let table = view.catalog.get_table(name)?;
    let keyspaces = table.iter_live_keyspaces().chain(table.obsolete_keyspaces.iter().map(|(keyspace, _)| *keyspace));
    let tombstones = delete_keyspaces(view.catalog, keyspaces.collect(), view.position);
    Ok(table.create_drop_effects(view.position).into_iter().chain(tombstones).collect())
}

pub(super) fn drop_index(view: &View<'_, '_>, table: &Name, name: &Name) -> Result<Vec<Effect>, Stop> {
    let mut table = view.catalog.get_table(table)?.clone();
    let Some(index) = table.indexes.extract_if(.., |index| index.name == *name).next() else {
        return Err(InvalidInput(format!("index {name:?} of table {:?} does not exist", table.name)).into());
    };
    Ok(delete_keyspaces(view.catalog, vec![index.keyspace], view.position).chain([table.to_effect()]).collect())
}

pub(super) fn set_retention(view: &View<'_, '_>, history_ms: Option<u64>, idempotency_key_ms: Option<u64>) -> Effect {
    let current = view.catalog.retention;
    let (history_ms, idempotency_key_ms) =
        (history_ms.or(current.history_ms), idempotency_key_ms.or(current.idempotency_key_ms));
    Retention { history_ms, idempotency_key_ms }.to_effect()
}

/// A purge that an earlier one has passed changes nothing.
pub(super) fn start_purge(
    view: &mut View<'_, '_>,
    position: Option<Position>,
    is_forced: bool,
) -> Result<Vec<Effect>, Stop> {
    let position = position.unwrap_or(view.position);
    if position > view.position {
        let message = format!("position {position} is past the end of the log, position {}", view.position);
        return Err(InvalidInput(message).into());
    }
    let key = StateKey { keyspace: CATALOG, key: Bytes::from_static(PURGE_KEY) };
    let is_new = position > view.catalog.get_purge_position();
    if is_new {
        view.catalog.check_purge_version(position)?;
        if !is_forced {
            check_subscriptions(view, position)?;
        }
    }
    Ok(if is_new { vec![create_effect(key, &position), create_hashing_request(position)] } else { Vec::new() })
}

/// A retirement that an earlier one has passed changes nothing.
pub(super) fn retire_writers(view: &View<'_, '_>, first_day: WriterDay) -> Vec<Effect> {
    let key = StateKey { keyspace: CATALOG, key: Bytes::from_static(WRITER_DAY_KEY) };
    Vec::from_iter((first_day > view.catalog.get_first_writer_day()).then(|| create_effect(key, &first_day)))
}

/// Includes the first build step, so the index of a small table is ready when the intent commits.
/// Replaces an index of the same name whose build failed.
pub(super) fn create_index(
    view: &mut View<'_, '_>,
    table_name: &Name,
    creation_position: Option<slotdb_format::ids::Position>,
    name: &Name,
    paths: &[String],
    is_unique: bool,
    included_paths: &[String],
) -> Result<Vec<Effect>, Stop> {
    let mut table = view.catalog.get_table(table_name)?.clone();
    if creation_position.is_some_and(|position| position != get_creation_position(table.keyspace)) {
        return Err(InvalidInput(format!("table {table_name:?} was dropped and created again meanwhile")).into());
    }
    let options = IndexOptions::include(paths, included_paths);
    if options.is_some() {
        view.catalog.get_cluster_version().require_v5("an index with included fields")?;
    }
    table.indexes.retain(|index| index.name != *name || !matches!(index.status, IndexStatus::Failed(_)));
    let problem = match table.indexes.iter().find(|index| index.name == *name) {
        Some(index)
            if index.paths == paths && index.is_unique == is_unique && index.get_included_paths() == included_paths =>
        {
            return Ok(Vec::new());
        }
        Some(index) => {
            let included = Some(index.get_included_paths()).filter(|paths| !paths.is_empty());
            let included = included.map(|paths| format!(", including {paths:?},")).unwrap_or_default();
            format!("it exists with paths {:?}{included} and unique = {}", index.paths, index.is_unique)
        }
        None if is_unique && table.options.direct => "a direct table cannot have a unique index".to_owned(),
        None if table.indexes.iter().filter(|index| !index.is_schema()).count() >= MAX_INDEXES_PER_TABLE => {
            format!("the table has the limit of {MAX_INDEXES_PER_TABLE} indexes")
        }
        None => return Ok(add_index(view, table, name.clone(), paths.to_vec(), is_unique, options)?),
    };
    Err(InvalidInput(format!("cannot create index {name:?} of table {:?}: {problem}", table.name)).into())
}

/// Starts the check of the existing rows, and cancels an earlier one. Until it ends, a write must fit both schemas.
pub(super) fn set_schema(view: &mut View<'_, '_>, name: &Name, fields: &[DeclaredField]) -> Result<Vec<Effect>, Stop> {
    view.catalog.get_cluster_version().require_v5("a schema")?;
    let mut table = view.catalog.get_table(name)?.clone();
    if table.options.direct && !fields.is_empty() {
        // Its inserts are acknowledged before they are evaluated.
        return Err(InvalidInput(format!("table {name:?} is direct, so it cannot have a schema")).into());
    }
    if table.get_pending_schema().is_some_and(|pending| pending.fields == fields && !pending.has_failed) {
        return Ok(Vec::new());
    }
    table.indexes.retain(|index| !index.is_schema() || index.is_ready() && !fields.is_empty());
    if table.get_declared_fields() == fields {
        return Ok(vec![table.to_effect()]);
    }
    let paths = fields.iter().map(|field| field.path.clone()).collect();
    Ok(add_index(view, table, SCHEMA_NAME.into(), paths, false, Some(IndexOptions::Schema(fields.to_vec())))?)
}

fn add_index(
    view: &mut View<'_, '_>,
    mut table: Table,
    name: Name,
    paths: Vec<String>,
    is_unique: bool,
    options: Option<IndexOptions>,
) -> Result<Vec<Effect>, Deferred> {
    let (keyspace, options) = (allocate_keyspace(view.position), options.map(Arc::new));
    let status = IndexStatus::Scanning { next_key: Bytes::new(), row_count: 0, is_rebuild: false };
    let index = Index { name, keyspace, paths, is_unique, status, options };
    let (options_effect, index_number) = (index.create_options_effect(), table.indexes.len());
    let skips_rows = index.is_schema() && is_planted(PlantedBug::SkipSchemaCheck);
    table.indexes.push(index);
    let effects = match skips_rows {
        true => create_status_effects(view.catalog, table, index_number, IndexStatus::Ready, view.position),
        false => start_build(view, table, index_number)?,
    };
    Ok(options_effect.into_iter().chain(effects).collect())
}

/// Indexes the first rows of `table`.
fn start_build(view: &mut View<'_, '_>, table: Table, index_number: usize) -> Result<Vec<Effect>, Deferred> {
    let index = &table.indexes[index_number];
    let mut run = view.scan(table.keyspace, &Bytes::new(), MAX_FIRST_STEP_ROWS)?;
    run.truncate(MAX_FIRST_STEP_ROWS);
    let (mut is_complete, mut rows, mut step_bytes) = (run.last_key.is_none(), Vec::new(), 0);
    let (mut row_count, mut next_key, mut load_result) = (0, Bytes::new(), Ok(()));
    for (key, record) in run.into_present_records() {
        step_bytes += key.len() + record.value.get_value_bytes() * index.paths.len().min(MAX_INDEX_PATHS);
        if step_bytes > MAX_FIRST_STEP_BYTES {
            is_complete = false;
            break;
        }
        let row_key = StateKey { keyspace: table.keyspace, key: key.clone() };
        let Ok(Some(record)) = view.loader.resolve_record(view.state, &row_key, Some(record), ValueNeed::ALWAYS) else {
            // Rows that were written during the load are left to the build, since more may follow during the next.
            if view.loader.has_loaded_values() {
                is_complete = false;
                break;
            }
            load_result = Err(Deferred);
            continue;
        };
        // The log must not repeat the key of a deleted row, which a purge may have passed.
        if matches!(record.value, StoredValue::Live { .. }) {
            next_key = get_successor(&key);
        }
        row_count += 1;
        rows.extend(IndexedRow::new(index, row_key, &record));
    }
    load_result?;
    let (mut effects, status) = match create_entry_effects(index, rows, view.time, |_| None) {
        Ok(effects) => (effects, index.create_build_status((!is_complete).then_some(next_key), row_count)),
        Err(error) => (Vec::new(), IndexStatus::Failed(error.0)),
    };
    effects.extend(create_status_effects(view.catalog, table, index_number, status, view.position));
    Ok(effects)
}

/// Sets the status of an index in the entry at `position`, and deletes its entries if its build has failed.
pub(super) fn create_status_effects(
    catalog: &Catalog,
    mut table: Table,
    index_number: usize,
    status: IndexStatus,
    position: Position,
) -> Vec<Effect> {
    let index = &mut table.indexes[index_number];
    let failed_keyspaces = matches!(status, IndexStatus::Failed(_)).then(|| vec![index.keyspace]);
    index.status = status;
    if index.is_schema() && index.is_ready() {
        let keyspace = index.keyspace;
        table.indexes.retain(|index| !index.is_schema() || index.keyspace == keyspace);
    }
    let tombstones = failed_keyspaces.into_iter().flat_map(|keyspaces| delete_keyspaces(catalog, keyspaces, position));
    tombstones.chain([table.to_effect()]).collect()
}

/// The effects of an entry at `position` that deletes what format 1 left of failed builds; empty if it left nothing.
pub(super) fn delete_obsolete_keyspaces(catalog: &Catalog, position: Position) -> Vec<Effect> {
    let (mut keyspaces, mut effects) = (Vec::new(), Vec::new());
    for mut table in catalog.iter_unfinished_tables().filter(|table| !table.obsolete_keyspaces.is_empty()).cloned() {
        keyspaces.extend(table.obsolete_keyspaces.drain(..).map(|(keyspace, _)| keyspace));
        effects.push(table.to_effect());
    }
    if !keyspaces.is_empty() {
        effects.extend(delete_keyspaces(catalog, keyspaces, position));
    }
    effects
}

/// The tombstones of `keyspaces` for the entry at `position`. Each covers the whole gap between two keyspaces
/// that stay in use, and replaces the earlier ones there. So the size of the catalog bounds their number.
fn delete_keyspaces(
    catalog: &Catalog,
    mut keyspaces: Vec<KeyspaceId>,
    position: Position,
) -> impl Iterator<Item = Effect> + use<> {
    let mut remaining = catalog.get_live_keyspaces().clone();
    keyspaces.sort_unstable();
    keyspaces.iter().for_each(|keyspace| _ = remaining.remove_mut(keyspace));
    let create_tombstone = |keyspace: KeyspaceId| {
        let start = remaining.range(..keyspace).next_back().map_or(FIRST_USER_KEYSPACE, |previous| previous.next());
        let end = remaining.range(keyspace..).next().copied().unwrap_or(allocate_keyspace(position).next());
        let [start, end] = [start, end].map(|keyspace| StateKey { keyspace, key: Bytes::new() });
        RangeTombstone { start, end, position }
    };
    let mut tombstones: Vec<_> = keyspaces.into_iter().map(create_tombstone).collect();
    tombstones.dedup();
    create_tombstone_effects(tombstones)
}
