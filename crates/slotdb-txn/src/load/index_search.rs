//! Finds the index entries of rows whose values are unreadable, by a scan of each index.
//!
//! Only a write of a row changes its entries in a ready index, so a result stays valid until then.

use std::ops::ControlFlow;

use bytes::Bytes;
use slotdb_format::block::RowBlock;
use slotdb_format::collections::HashMap;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::StateKey;
use slotdb_format::model::KeyRange;
use slotdb_format::time::Timestamp;
use slotdb_lsm::{LoadError, ScanRequest};

use super::{Deferred, Loader};
use crate::{Snapshot, StateView};

/// The entries of one row at `position`.
#[derive(Clone)]
pub(crate) struct RowEntries {
    pub position: Position,
    /// The indexes that were ready at `position`.
    pub ready_keyspaces: Vec<KeyspaceId>,
    /// They include expired entries.
    pub keys: Vec<StateKey>,
}

impl Snapshot {
    /// The entries of each of `row_keys`. A row whose table does not exist has none.
    pub(crate) async fn search_index_entries(
        &self,
        row_keys: Vec<StateKey>,
    ) -> Result<HashMap<StateKey, RowEntries>, LoadError> {
        let mut keyspaces = Vec::from_iter(row_keys.iter().map(|key| key.keyspace));
        keyspaces.sort_unstable();
        keyspaces.dedup();
        let mut found = HashMap::default();
        for keyspace in keyspaces {
            let table = self.catalog.find_table_by_keyspace(keyspace);
            let indexes = table.into_iter().flat_map(|table| table.iter_maintained_indexes());
            let indexes = Vec::from_iter(indexes.filter(|index| !index.is_schema()));
            let ready_keyspaces = indexes.iter().filter(|index| index.is_ready()).map(|index| index.keyspace).collect();
            let entries = RowEntries { position: self.position, ready_keyspaces, keys: Vec::new() };
            let table_keys = row_keys.iter().filter(|key| key.keyspace == keyspace);
            found.extend(table_keys.map(|key| (key.clone(), entries.clone())));
            for index in indexes {
                let (range, limit) = (KeyRange::all(), usize::MAX);
                let request = ScanRequest { keyspace: index.keyspace, range, is_reverse: false, limit };
                let visit = |block: &RowBlock, entry_index| {
                    let record = block.get_record(entry_index);
                    // No entry has expired at time 0.
                    let entry = record.and_then(|record| record.into_row(block.share_key(entry_index), Timestamp(0)));
                    if let Some(entry) = entry
                        && let Some(entries) = found.get_mut(&StateKey { keyspace, key: entry.get_indexed_key() })
                    {
                        let key = Bytes::copy_from_slice(entry.key.as_bytes());
                        entries.keys.push(StateKey { keyspace: index.keyspace, key });
                    }
                    ControlFlow::Continue(())
                };
                self.create_scanner(&request).visit_entries(visit).await?;
            }
        }
        Ok(found)
    }
}

impl<'a> Loader<'a> {
    /// The result of an earlier [`Self::request_index_search`].
    pub fn get_row_entries(&self, row_key: &StateKey) -> Option<&'a RowEntries> {
        self.loaded.0.as_ref()?.row_entries.get(row_key)
    }

    /// One load scans each index once for all requested rows.
    pub fn request_index_search(&mut self, state: &StateView, row_key: &StateKey) -> Deferred {
        self.needs.index_search.get_or_insert_with(|| (state.head.clone(), Vec::new())).1.push(row_key.clone());
        Deferred
    }
}
