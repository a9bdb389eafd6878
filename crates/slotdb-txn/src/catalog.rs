//! Tables, indexes and settings. The catalog changes only through effects on its keyspace.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use slotdb_format::ids::KeyspaceId;
use slotdb_format::log::{Effect, StateKey};
use slotdb_format::model::{InvalidInput, Key, Name, TableInfo, TableOptions};
use slotdb_lsm::RangeTombstones;

use super::index::{Index, IndexStatus};
use super::keyspace::{CATALOG, create_effect, decode_stored_value};

/// The part of the state that is always in memory: tables, indexes and settings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    tables: BTreeMap<Name, Arc<Table>>,
    table_names: BTreeMap<KeyspaceId, Name>,
    pub(super) retention: Retention,
    #[serde(skip)]
    range_tombstones: RangeTombstones,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Retention {
    pub history_ms: Option<u64>,
    pub idempotency_key_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Table {
    pub name: Name,
    pub keyspace: KeyspaceId,
    pub options: TableOptions,
    pub indexes: Vec<Index>,
    /// Keyspaces of failed index builds, each with the key from which it is still to be deleted.
    pub obsolete_keyspaces: Vec<(KeyspaceId, Bytes)>,
}

impl Catalog {
    /// How long history stays readable, if an operator has set it.
    pub fn get_history_retention_ms(&self) -> Option<u64> {
        self.retention.history_ms
    }

    pub fn get_range_tombstones(&self) -> &RangeTombstones {
        &self.range_tombstones
    }

    /// The name of the table whose rows are in `keyspace`.
    pub fn get_table_name(&self, keyspace: KeyspaceId) -> Option<&Name> {
        self.table_names.get(&keyspace)
    }

    /// The keyspace that a scan of `table`, or of its `index`, reads. `None` if that scan is invalid.
    pub fn find_keyspace(&self, table: &Name, index: Option<&Name>) -> Option<KeyspaceId> {
        let table = self.get_table(table).ok()?;
        index.map_or(Some(table.keyspace), |index| Some(table.get_ready_index(index).ok()?.keyspace))
    }

    /// Whether `index` of `table` was ready in format 1 and is not ready yet.
    pub fn is_index_rebuilding(&self, table: &Name, index: &Name) -> bool {
        let is_rebuilding = |candidate: &Index| candidate.name == *index && candidate.is_rebuilding();
        self.get_table(table).is_ok_and(|table| table.indexes.iter().any(is_rebuilding))
    }

    pub fn list_tables(&self) -> Vec<TableInfo> {
        let describe_table = |table: &Table| TableInfo {
            name: table.name.clone(),
            options: table.options,
            indexes: table.indexes.iter().map(Index::to_info).collect(),
        };
        self.iter_tables().map(describe_table).collect()
    }

    /// Applies an effect on the [`CATALOG`] keyspace. Ignores every other effect.
    pub fn apply_effect(&mut self, effect: &Effect) {
        let (CATALOG, Some(value)) = (effect.key.keyspace, &effect.value) else { return };
        if effect.key.key.is_empty() {
            self.retention = decode_stored_value(value);
        } else {
            let table: Table = decode_stored_value(value);
            self.table_names.insert(table.keyspace, table.name.clone());
            self.tables.insert(table.name.clone(), Arc::new(table));
        }
    }

    pub(super) fn get_table(&self, name: &str) -> Result<&Table, InvalidInput> {
        self.tables.get(name).map(Arc::as_ref).ok_or_else(|| InvalidInput(format!("table {name:?} does not exist")))
    }

    pub(super) fn get_table_by_keyspace(&self, keyspace: KeyspaceId) -> &Table {
        &self.tables[&self.table_names[&keyspace]]
    }

    pub(super) fn iter_tables(&self) -> impl ExactSizeIterator<Item = &Table> {
        self.tables.values().map(Arc::as_ref)
    }
}

impl Retention {
    pub fn to_effect(self) -> Effect {
        create_effect(StateKey { keyspace: CATALOG, key: Bytes::new() }, &self)
    }
}

impl Table {
    pub fn to_effect(&self) -> Effect {
        create_effect(StateKey { keyspace: CATALOG, key: Bytes::copy_from_slice(self.name.as_bytes()) }, self)
    }

    pub fn create_row_key(&self, key: &Key) -> StateKey {
        StateKey { keyspace: self.keyspace, key: key.as_bytes().clone() }
    }

    /// The indexes that every write to the table updates.
    pub fn iter_maintained_indexes(&self) -> impl Iterator<Item = &Index> {
        self.indexes.iter().filter(|index| !matches!(index.status, IndexStatus::Failed(_)))
    }

    pub fn get_ready_index(&self, name: &str) -> Result<&Index, InvalidInput> {
        let problem = match self.indexes.iter().find(|index| &*index.name == name) {
            Some(index) if index.is_ready() => return Ok(index),
            Some(Index { status: IndexStatus::Failed(error), .. }) => format!("failed to build: {error}"),
            Some(index) if index.is_rebuilding() => "is not yet rebuilt from format 1 at this position".to_owned(),
            Some(_) => "is still being built".to_owned(),
            None => "does not exist".to_owned(),
        };
        Err(InvalidInput(format!("index {name:?} of table {:?} {problem}", self.name)))
    }
}
