//! What a purge removes from the catalog: the names of dropped tables, and the row keys in cursors.
//!
//! Each function names every field of its type, so a new field does not compile until it has a rule.

use bytes::Bytes;
use slotdb_format::ids::Position;
use slotdb_format::log::{StateKey, StoredOutcome};
use slotdb_format::time::Timestamp;
use slotdb_lsm::{RangeTombstone, RangeTombstones};

use super::index::{Index, IndexStatus};
use super::{Catalog, CatalogExtension, DropHistory, Retention, Table, TableDrop, hash_table_name, is_hashed_name};

impl Catalog {
    /// Applies a purge at `position`.
    pub fn raise_purge_position(&mut self, position: Position) {
        let Self {
            tables,
            unfinished_names,
            drops,
            purge_position,
            // Names of the tables that exist.
            table_names: _,
            // See `erase_tombstone_keys`.
            range_tombstones: _,
            live_keyspaces: _,
            retention: Retention { history_ms: _, idempotency_key_ms: _ },
            first_writer_day: _,
            extension:
                CatalogExtension { cluster_version: _, clock_log: _, v4_purge_position: _, mirror: _, index_options: _ },
        } = self;
        *purge_position = position.max(*purge_position);
        drops.hash_names(*purge_position);
        for name in unfinished_names.iter() {
            let mut table = Table::clone(&tables[name]);
            table.erase_cursors();
            tables.insert_mut(name.clone(), table.into());
        }
    }

    /// Ends each range tombstone before its row key. Only that of the expiries can have one, until the leader's next
    /// step. The caller's tables must have no record that a tombstone deletes.
    pub fn erase_tombstone_keys(&mut self) {
        let mut erased = RangeTombstones::default();
        for tombstone in self.range_tombstones.as_slice() {
            let RangeTombstone { start, end: StateKey { keyspace, key }, position } = RangeTombstone::clone(tombstone);
            let key = key.slice(..key.len().min(size_of::<Timestamp>()));
            erased.insert(RangeTombstone { start, end: StateKey { keyspace, key }, position });
        }
        self.range_tombstones = erased;
    }

    /// Erases the text of users from the `outcome` of the entry at `position`, if a purge has passed that.
    pub(crate) fn erase_outcome(&self, position: Position, outcome: &mut StoredOutcome) {
        if position <= self.purge_position {
            outcome.erase_user_text(|table, index| {
                let has_index = |table: &Table, name: &str| table.indexes.iter().any(|index| *index.name == *name);
                self.tables.get(table).is_some_and(|table| index.is_none_or(|name| has_index(table, name)))
            });
        }
    }
}

impl Table {
    /// Moves every build back to the first row, since the row at its cursor may be deleted. A leader that is running the
    /// build continues it, and records its progress again.
    pub fn erase_cursors(&mut self) {
        let Self { indexes, obsolete_keyspaces, name: _, keyspace: _, options: _ } = self;
        obsolete_keyspaces.iter_mut().for_each(|(_, next_key)| *next_key = Bytes::new());
        for Index { status, name: _, keyspace: _, paths: _, is_unique: _, options: _ } in indexes {
            match status {
                IndexStatus::Scanning { next_key, row_count, is_rebuild: _ } => {
                    (*next_key, *row_count) = (Bytes::new(), 0)
                }
                IndexStatus::Format1Building { next_key }
                | IndexStatus::Building { next_key }
                | IndexStatus::Rebuilding { next_key } => *next_key = Bytes::new(),
                // The error is one of two fixed messages.
                IndexStatus::Failed(_) | IndexStatus::Format1Ready | IndexStatus::Ready => {}
            }
        }
    }
}

impl DropHistory {
    /// Replaces the names that were dropped up to `position` by their hashes.
    fn hash_names(&mut self, position: Position) {
        let Self { last_drops, names, forgotten_position: _ } = self;
        for (_, name) in names.clone().range(..=position).filter(|(_, name)| !is_hashed_name(name)) {
            let drop @ TableDrop { position, was_direct: _ } = last_drops[name];
            let hashed_name = hash_table_name(name);
            last_drops.remove_mut(name);
            last_drops.insert_mut(hashed_name.clone(), drop);
            names.insert_mut(position, hashed_name);
        }
    }
}
