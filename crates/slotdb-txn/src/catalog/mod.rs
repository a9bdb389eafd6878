//! Tables, indexes, settings and range tombstones. The catalog changes only through effects on its two keyspaces.
//!
//! Every request reaches a keyspace through the catalog at its position, so none can read a dropped one.
//! Its maps are persistent: a clone shares them, and a change copies only a path of each tree.

mod erasure;
pub(crate) mod index;
pub(crate) mod index_options;
pub(crate) mod mirror;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use rpds::{RedBlackTreeMapSync, RedBlackTreeSetSync};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use slotdb_format::cluster_version::{CLUSTER_VERSION_KEY, ClusterVersion, PURGE_VERSION_MESSAGE};
use slotdb_format::codec::DecodeError;
use slotdb_format::ids::{KeyspaceId, Position, WriterId};
use slotdb_format::limits::MAX_TABLES;
use slotdb_format::log::{Effect, StateKey};
use slotdb_format::model::{IndexBuildInfo, Insert, InvalidInput, Key, Name, TableInfo};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::stored::clock_log::ClockLog;
use slotdb_format::stored::state::{StoredConflict, StoredTableOptions};
use slotdb_format::writer_day::WriterDay;
use slotdb_lsm::{RangeTombstone, RangeTombstones};

use super::keyspace::{
    CATALOG, FIRST_USER_KEYSPACE, RANGE_TOMBSTONES, create_effect, get_creation_position, try_decode_stored_value,
};
use crate::catalog::index::{Index, IndexStatus};
use crate::catalog::index_options::{INDEX_OPTIONS_KEY, IndexOptionsMap};

/// No name is one of these, because they are not UTF-8.
pub(super) const DROP_KEY: &[u8] = &[0xFF];
pub(super) const PURGE_KEY: &[u8] = &[0xFE];
pub(super) const WRITER_DAY_KEY: &[u8] = &[0xFD];
pub(super) const CLOCK_LOG_KEY: &[u8] = &[0xFB];

/// The part of the state that is always in memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredCatalog", into = "StoredCatalog")]
pub struct Catalog {
    tables: RedBlackTreeMapSync<Name, Arc<Table>>,
    table_names: RedBlackTreeMapSync<KeyspaceId, Name>,
    /// The keyspaces of the tables and of the indexes that writes maintain.
    live_keyspaces: RedBlackTreeSetSync<KeyspaceId>,
    /// The tables with an index to build or with obsolete keyspaces.
    unfinished_names: RedBlackTreeSetSync<Name>,
    pub(super) retention: Retention,
    drops: DropHistory,
    range_tombstones: RangeTombstones,
    purge_position: Position,
    first_writer_day: WriterDay,
    extension: CatalogExtension,
}

/// The part of the catalog that exists from cluster version 5 on. A checkpoint stores it after the rest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogExtension {
    cluster_version: ClusterVersion,
    clock_log: ClockLog,
    /// The position of the last purge before version 5.
    v4_purge_position: Position,
    mirror: mirror::MirrorState,
    index_options: IndexOptionsMap,
}

/// The layout of a catalog in a checkpoint. The position is the last purge's.
type StoredCatalog = (Format2Catalog, Position, WriterDay);

/// A catalog as a checkpoint of format 2 stores it.
#[derive(Default, Serialize, Deserialize)]
pub struct Format2Catalog {
    tables: BTreeMap<Name, Arc<Table>>,
    table_names: BTreeMap<KeyspaceId, Name>,
    retention: Retention,
    last_drops: BTreeMap<Name, TableDrop>,
    forgotten_position: Position,
    range_tombstones: RangeTombstones,
}

/// A catalog as a checkpoint of format 1 stores it.
#[derive(Deserialize)]
pub struct Format1Catalog {
    tables: BTreeMap<Name, Arc<Table>>,
    table_names: BTreeMap<KeyspaceId, Name>,
    retention: Retention,
}

/// When tables were dropped, so that a watch or range check does not continue in a later table of the same name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct DropHistory {
    /// The last drop of each of the `MAX_TABLES` names that were dropped most recently. A purge hashes them.
    last_drops: RedBlackTreeMapSync<Name, TableDrop>,
    /// The same names, by the position of that drop.
    names: RedBlackTreeMapSync<Position, Name>,
    /// No other name was dropped after this position.
    forgotten_position: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct TableDrop {
    position: Position,
    was_direct: bool,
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
    pub options: StoredTableOptions,
    pub indexes: Vec<Index>,
    /// Keyspaces of failed index builds that a leader of format 1 had not finished deleting.
    pub obsolete_keyspaces: Vec<(KeyspaceId, Bytes)>,
}

impl Catalog {
    /// A feature that an earlier release would misread tests this, and nothing else.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.extension.cluster_version
    }

    pub fn get_clock_log(&self) -> &ClockLog {
        &self.extension.clock_log
    }

    /// Fails if an earlier release could run a purge at `position`, or has begun one that makes it a no-op. Such a
    /// release erases less. `position` is 0 for the end of the log.
    pub(crate) fn check_purge_version(&self, position: Position) -> Result<(), InvalidInput> {
        if self.get_cluster_version() < ClusterVersion::V5 {
            return Err(InvalidInput::new(PURGE_VERSION_MESSAGE));
        }
        let old_position = self.extension.v4_purge_position;
        if (Position(1)..=old_position).contains(&position) {
            return Err(InvalidInput(format!(
                "cannot purge: an earlier release has begun the purge at position {old_position}, and erases less; \
                 start a purge at a later position"
            )));
        }
        Ok(())
    }

    pub fn get_extension(&self) -> &CatalogExtension {
        &self.extension
    }

    pub fn set_extension(&mut self, extension: CatalogExtension) {
        self.extension = extension;
        if !self.extension.index_options.is_empty() {
            self.tables.clone().values().for_each(|table| self.replace_table(Table::clone(table)));
        }
    }

    /// How long history stays readable, if an operator has set it.
    pub fn get_history_retention_ms(&self) -> Option<u64> {
        self.retention.history_ms
    }

    pub fn get_idempotency_key_retention_ms(&self) -> Option<u64> {
        self.retention.idempotency_key_ms
    }

    /// The history before this position is given up, with the conflicts and the text in verdicts up to it.
    pub fn get_purge_position(&self) -> Position {
        self.purge_position
    }

    /// The writer ids dated before this day are refused, and their records may be gone.
    pub fn get_first_writer_day(&self) -> WriterDay {
        self.first_writer_day
    }

    #[inline]
    pub fn is_writer_retired(&self, writer_id: WriterId) -> bool {
        writer_id.is_dated_before(self.first_writer_day)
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

    /// The keyspaces of the indexes that are not unique. They are only scanned, so they need no filter.
    pub fn list_scanned_keyspaces(&self) -> Vec<KeyspaceId> {
        let indexes = self.iter_tables().flat_map(Table::iter_maintained_indexes);
        indexes.filter(|index| !index.is_unique).map(|index| index.keyspace).collect()
    }

    /// Whether `index` of `table` was ready in format 1 and is not ready yet.
    pub fn is_index_rebuilding(&self, table: &Name, index: &Name) -> bool {
        let is_rebuilding = |candidate: &Index| candidate.name == *index && candidate.is_rebuilding();
        self.get_table(table).is_ok_and(|table| table.indexes.iter().any(is_rebuilding))
    }

    /// Whether [`Self::is_index_rebuilding`] holds for any index.
    pub fn has_rebuilding_index(&self) -> bool {
        self.iter_unfinished_tables().flat_map(|table| &table.indexes).any(Index::is_rebuilding)
    }

    pub fn list_index_builds(&self) -> Vec<IndexBuildInfo> {
        let tables = self.iter_unfinished_tables();
        tables.flat_map(|table| table.indexes.iter().filter_map(|index| index.to_build_info(&table.name))).collect()
    }

    pub fn list_tables(&self) -> Vec<TableInfo> {
        let describe_table = |table: &Table| TableInfo {
            name: table.name.clone(),
            options: table.options.into(),
            indexes: table.indexes.iter().filter(|index| !index.is_schema()).map(Index::to_info).collect(),
            declared_fields: table.get_declared_fields().to_vec(),
            pending_schema: table.get_pending_schema(),
        };
        self.iter_tables().map(describe_table).collect()
    }

    /// Whether effects on `keyspace` change the catalog. Only those on [`CATALOG`] change the result of a request.
    pub fn is_stored_in(keyspace: KeyspaceId) -> bool {
        matches!(keyspace, CATALOG | RANGE_TOMBSTONES)
    }

    /// Ignores an effect that does not change the catalog.
    pub fn apply_effect(&mut self, effect: &Effect) {
        self.try_apply_effect(effect).expect("an effect on the catalog is validated when it is read");
    }

    /// Whether it fails depends only on `effect`.
    pub(crate) fn try_apply_effect(&mut self, effect: &Effect) -> Result<(), DecodeError> {
        match (effect.key.keyspace, &effect.key.key[..], &effect.value) {
            (RANGE_TOMBSTONES, _, Some(value)) => {
                let tombstone: RangeTombstone = try_decode_stored_value(value)?;
                if tombstone.start >= tombstone.end {
                    return Err(DecodeError::Malformed("a range tombstone has an empty range".to_owned()));
                }
                self.range_tombstones.insert(tombstone)
            }
            (CATALOG, [], Some(value)) => self.retention = try_decode_stored_value(value)?,
            (CATALOG, PURGE_KEY, Some(value)) => self.raise_purge_position(try_decode_stored_value(value)?),
            (CATALOG, WRITER_DAY_KEY, Some(value)) => self.first_writer_day = try_decode_stored_value(value)?,
            (CATALOG, CLUSTER_VERSION_KEY, Some(value)) => {
                if self.extension.cluster_version < ClusterVersion::V5 {
                    self.extension.v4_purge_position = self.purge_position;
                }
                self.extension.cluster_version = try_decode_stored_value(value)?;
            }
            (CATALOG, CLOCK_LOG_KEY, Some(value)) => self.extension.clock_log = try_decode_stored_value(value)?,
            (CATALOG, mirror::MIRROR_KEY, Some(value)) => {
                self.extension.mirror.replace_setting(try_decode_stored_value(value)?)
            }
            (CATALOG, INDEX_OPTIONS_KEY, Some(value)) => {
                let (keyspace, options) = try_decode_stored_value(value)?;
                Arc::make_mut(&mut self.extension.index_options).insert(keyspace, options);
            }
            (CATALOG, DROP_KEY, Some(value)) => {
                let (name, position): (Name, _) = try_decode_stored_value(value)?;
                if let Some(table) = self.remove_table(&name) {
                    self.remove_index_options(&table);
                    self.drops.record_drop(name, TableDrop { position, was_direct: table.options.direct });
                }
            }
            (CATALOG, _, Some(value)) => {
                let table: Table = try_decode_stored_value(value)?;
                table.validate_keyspaces()?;
                self.replace_table(table)
            }
            _ => {}
        }
        Ok(())
    }

    /// For a catalog that a checkpoint has stored.
    pub fn validate_keyspaces(&self) -> Result<(), DecodeError> {
        self.tables.values().try_for_each(|table| table.validate_keyspaces())
    }

    fn replace_table(&mut self, mut table: Table) {
        self.attach_index_options(&mut table);
        let old_table = self.tables.get(&table.name).cloned();
        self.insert_table(Arc::new(table));
        old_table.into_iter().for_each(|old_table| self.remove_index_options(&old_table));
    }

    fn insert_table(&mut self, table: Arc<Table>) {
        self.remove_table(&table.name);
        table.iter_live_keyspaces().for_each(|keyspace| self.live_keyspaces.insert_mut(keyspace));
        if !table.obsolete_keyspaces.is_empty()
            || table.indexes.iter().any(|index| index.get_next_build_key().is_some())
        {
            self.unfinished_names.insert_mut(table.name.clone());
        }
        self.table_names.insert_mut(table.keyspace, table.name.clone());
        self.tables.insert_mut(table.name.clone(), table);
    }

    fn remove_table(&mut self, name: &str) -> Option<Arc<Table>> {
        let table = self.tables.get(name)?.clone();
        table.iter_live_keyspaces().for_each(|keyspace| _ = self.live_keyspaces.remove_mut(&keyspace));
        self.unfinished_names.remove_mut(name);
        self.table_names.remove_mut(&table.keyspace);
        self.tables.remove_mut(name);
        Some(table)
    }

    /// Whether an earlier table with the name of `table` may have been dropped after `position`.
    pub(super) fn may_be_replaced_after(&self, table: &Table, position: Position) -> bool {
        position < get_creation_position(table.keyspace) && position < self.drops.get_drop_bound(&table.name)
    }

    /// Whether no purge has passed `conflict`, and its table exists. That is the table that had its name at its position.
    pub(super) fn retains_conflict(&self, conflict: &StoredConflict) -> bool {
        let table = self.tables.get(&conflict.table).filter(|_| conflict.position > self.purge_position);
        table.is_some_and(|table| get_creation_position(table.keyspace) < conflict.position)
    }

    /// 0 if no table was ever dropped.
    pub(super) fn get_last_drop_position(&self) -> Position {
        self.drops.names.last().map_or(Position(0), |(position, _)| *position)
    }

    /// Whether no table has `name`, and the last one that had it was direct. Its inserts may still be in the inbox.
    pub fn is_dropped_direct_table(&self, name: &str) -> bool {
        !self.tables.contains_key(name) && self.drops.find_last_drop(name).is_some_and(|drop| drop.was_direct)
    }

    /// The table of `insert`, unless the insert was stored for an earlier table of that name.
    pub(super) fn get_insert_table(&self, insert: &Insert) -> Result<&Table, InvalidInput> {
        let table = self.get_table(&insert.table)?;
        if insert.table_id.is_some_and(|id| id != table.keyspace) && !is_planted(PlantedBug::IgnoreTableId) {
            return Err(InvalidInput(format!("table {:?} was dropped while the insert was in flight", table.name)));
        }
        Ok(table)
    }

    /// The table whose changes after the position `after` a watch reads.
    pub(super) fn get_watched_table(&self, name: &str, after: Position) -> Result<&Table, InvalidInput> {
        let table = self.get_table(name)?;
        if self.may_be_replaced_after(table, after) {
            let position = get_creation_position(table.keyspace);
            return Err(InvalidInput(format!(
                "table {name:?} was dropped after position {after}; the current table starts at position {position}"
            )));
        }
        Ok(table)
    }

    /// The keyspace whose changes after the position `after` a watch of the table `name` reads.
    pub fn get_watched_keyspace(&self, name: &str, after: Position) -> Result<KeyspaceId, InvalidInput> {
        Ok(self.get_watched_table(name, after)?.keyspace)
    }

    /// Whether no table has had `name` at any position from `position` on.
    pub fn is_absent_since(&self, name: &str, position: Position) -> bool {
        !self.tables.contains_key(name) && self.drops.get_drop_bound(name) <= position
    }

    pub(super) fn get_live_keyspaces(&self) -> &RedBlackTreeSetSync<KeyspaceId> {
        &self.live_keyspaces
    }

    /// The tables with an index to build or with obsolete keyspaces.
    pub(super) fn iter_unfinished_tables(&self) -> impl Iterator<Item = &Table> {
        self.unfinished_names.iter().map(|name| &*self.tables[name])
    }

    pub(super) fn get_table(&self, name: &str) -> Result<&Table, InvalidInput> {
        self.tables.get(name).map(Arc::as_ref).ok_or_else(|| InvalidInput(format!("table {name:?} does not exist")))
    }

    pub(super) fn find_table_by_keyspace(&self, keyspace: KeyspaceId) -> Option<&Table> {
        self.tables.get(self.table_names.get(&keyspace)?).map(Arc::as_ref)
    }

    pub(super) fn iter_tables(&self) -> impl ExactSizeIterator<Item = &Table> {
        self.tables.values().map(Arc::as_ref)
    }
}

impl DropHistory {
    fn find_last_drop(&self, name: &str) -> Option<TableDrop> {
        self.last_drops.get(name).or_else(|| self.last_drops.get(&hash_table_name(name))).copied()
    }

    /// No table with `name` was dropped after the result.
    fn get_drop_bound(&self, name: &str) -> Position {
        self.find_last_drop(name).map_or(self.forgotten_position, |drop| drop.position)
    }

    fn record_drop(&mut self, name: Name, drop: TableDrop) {
        if let Some(previous) = self.find_last_drop(&name) {
            self.last_drops.remove_mut(&self.names[&previous.position]);
            self.names.remove_mut(&previous.position);
        }
        self.names.insert_mut(drop.position, name.clone());
        self.last_drops.insert_mut(name, drop);
        if let Some((&position, name)) = self.names.first().filter(|_| self.last_drops.size() > MAX_TABLES) {
            self.forgotten_position = position;
            self.last_drops.remove_mut(name);
            self.names.remove_mut(&position);
        }
    }
}

/// No table has such a name, since it starts with a control character. Part of the stored format.
fn hash_table_name(name: &str) -> Name {
    let hash = u128::from_be_bytes(*Sha256::digest(name).first_chunk().expect("a SHA-256 has 32 bytes"));
    format!("\0{hash:032x}").into()
}

fn is_hashed_name(name: &str) -> bool {
    name.starts_with('\0')
}

impl From<StoredCatalog> for Catalog {
    fn from((stored, purge_position, first_writer_day): StoredCatalog) -> Self {
        Self { purge_position, first_writer_day, ..stored.into() }
    }
}

impl From<Format2Catalog> for Catalog {
    fn from(stored: Format2Catalog) -> Self {
        let Format2Catalog { retention, forgotten_position, range_tombstones, .. } = stored;
        let drops = DropHistory { forgotten_position, ..DropHistory::default() };
        let mut catalog = Self { retention, drops, range_tombstones, ..Self::default() };
        stored.tables.into_values().for_each(|table| catalog.insert_table(table));
        stored.last_drops.into_iter().for_each(|(name, drop)| catalog.drops.record_drop(name, drop));
        catalog
    }
}

impl From<Catalog> for StoredCatalog {
    fn from(catalog: Catalog) -> Self {
        fn copy_map<K: Ord + Clone, V: Clone>(map: &RedBlackTreeMapSync<K, V>) -> BTreeMap<K, V> {
            map.iter().map(|(key, value)| (key.clone(), value.clone())).collect()
        }
        let stored = Format2Catalog {
            tables: copy_map(&catalog.tables),
            table_names: copy_map(&catalog.table_names),
            retention: catalog.retention,
            last_drops: copy_map(&catalog.drops.last_drops),
            forgotten_position: catalog.drops.forgotten_position,
            range_tombstones: catalog.range_tombstones,
        };
        (stored, catalog.purge_position, catalog.first_writer_day)
    }
}

impl From<Format1Catalog> for Catalog {
    fn from(Format1Catalog { tables, table_names, retention }: Format1Catalog) -> Self {
        Format2Catalog { tables, table_names, retention, ..Format2Catalog::default() }.into()
    }
}

impl Retention {
    pub fn to_effect(self) -> Effect {
        create_effect(StateKey { keyspace: CATALOG, key: Bytes::new() }, &self)
    }
}

impl Table {
    /// The rows of a table or index in a reserved keyspace would be decoded as that keyspace's records.
    fn validate_keyspaces(&self) -> Result<(), DecodeError> {
        let mut keyspaces = self.indexes.iter().map(|index| index.keyspace).chain([self.keyspace]);
        keyspaces.find(|keyspace| *keyspace < FIRST_USER_KEYSPACE).map_or(Ok(()), |keyspace| {
            Err(DecodeError::Malformed(format!("a table or index has the reserved keyspace {keyspace}")))
        })
    }

    pub fn to_effect(&self) -> Effect {
        create_effect(self.create_catalog_key(), self)
    }

    /// The effects that remove the table from the catalog in the entry at `position`.
    pub fn create_drop_effects(&self, position: Position) -> [Effect; 2] {
        let drop_key = StateKey { keyspace: CATALOG, key: Bytes::from_static(DROP_KEY) };
        [Effect { key: self.create_catalog_key(), value: None }, create_effect(drop_key, &(&self.name, position))]
    }

    fn create_catalog_key(&self) -> StateKey {
        StateKey { keyspace: CATALOG, key: Bytes::copy_from_slice(self.name.as_bytes()) }
    }

    pub fn iter_live_keyspaces(&self) -> impl Iterator<Item = KeyspaceId> {
        self.iter_maintained_indexes().map(|index| index.keyspace).chain([self.keyspace])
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keyspace::allocate_keyspace;

    fn create_table(number: u64) -> Table {
        let (name, keyspace) = (format!("table{number}").into(), allocate_keyspace(Position(number)));
        let options = StoredTableOptions { direct: false };
        Table { name, keyspace, options, indexes: Vec::new(), obsolete_keyspaces: Vec::new() }
    }

    fn cycle_table(catalog: &mut Catalog, number: u64) {
        let table = create_table(number);
        catalog.apply_effect(&table.to_effect());
        table.create_drop_effects(Position(number)).iter().for_each(|effect| catalog.apply_effect(effect));
    }

    #[test]
    fn versions_share_the_entries_that_did_not_change() {
        let mut catalog = Catalog::default();
        (1..1000).for_each(|number| catalog.apply_effect(&create_table(number).to_effect()));
        let mut versions = Vec::new();
        for number in 1000..1100 {
            versions.push(catalog.clone());
            cycle_table(&mut catalog, number);
        }
        assert!(catalog.tables.values().all(|table| Arc::strong_count(table) == 1));
        assert_eq!(Vec::from_iter(versions.iter().map(|version| version.drops.names.size())), Vec::from_iter(0..100));
    }

    #[test]
    fn a_drop_keeps_its_effect_once_its_name_is_hashed() {
        let mut catalog = Catalog::default();
        (5..8).for_each(|number| cycle_table(&mut catalog, number));
        catalog.raise_purge_position(Position(6));
        let mut catalog = Catalog::from(StoredCatalog::from(catalog));
        assert_eq!(
            Vec::from_iter(catalog.drops.last_drops.keys().filter(|name| !is_hashed_name(name))),
            [&"table7".into()]
        );
        assert_eq!([4, 5].map(|position| catalog.is_absent_since("table5", Position(position))), [false, true]);
        catalog.drops.record_drop("table5".into(), TableDrop { position: Position(9), was_direct: true });
        assert_eq!((catalog.drops.last_drops.size(), catalog.drops.names.size()), (3, 3));
        assert!(catalog.is_dropped_direct_table("table5"));
    }

    #[test]
    fn oldest_drops_are_forgotten_and_the_stored_layout_restores_the_indexes() {
        let mut catalog = Catalog::default();
        catalog.apply_effect(&create_table(1).to_effect());
        (2..MAX_TABLES as u64 + 5).for_each(|number| cycle_table(&mut catalog, number));
        assert_eq!((catalog.drops.forgotten_position, catalog.drops.last_drops.size()), (Position(4), MAX_TABLES));
        assert_eq!(catalog.get_last_drop_position(), Position(MAX_TABLES as u64 + 4));
        assert_eq!(Catalog::from(StoredCatalog::from(catalog.clone())), catalog);
    }
}
