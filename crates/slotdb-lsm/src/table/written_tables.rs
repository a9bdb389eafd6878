//! Makes the node that writes a table its owner, so that the table is cached before any checkpoint has it.
//!
//! Otherwise each flush and each merge would make its rows cold, and their owners would download them again. Ownership
//! follows from a table's id, so the writer tries ids until one is its own. No node needs to know who wrote a table.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use slotdb_format::collections::HashSet;
use slotdb_format::ids::CheckpointNumber;

use super::open_table::OpenTable;
use super::{TableCache, TableInfo, TableName};

/// Among this many of its own ids, a writer looks for one whose copy displaces no other.
const MAX_CANDIDATE_COUNT: usize = 32;

/// The cached tables that this node has written, and that a checkpoint may yet include.
#[derive(Default)]
pub struct WrittenTables {
    tables: Vec<Arc<OpenTable>>,
    /// That of the newest checkpoint. A table of a lower generation is garbage, and may hold purged values.
    settled_below: CheckpointNumber,
}

impl TableCache {
    /// The name for a new table of `byte_count` that makes this node its owner, if the table is worth caching: the owners
    /// have room for it, and this node has served enough reads. Its id has the low 64 bits of that of `name`.
    pub(crate) fn claim_table(&self, name: TableName, byte_count: u64) -> Option<TableName> {
        let cache = &self.part_cache;
        let owners = cache.owner_client.get()?.network.list_owners();
        let spend_credit = |credit_bytes: u64| credit_bytes.checked_sub(byte_count);
        let is_claimed = owners.addresses.contains(&owners.own_address)
            && cache.select_tiers(name, owners.addresses.len()).is_cached()
            && cache.write_credit_bytes.fetch_update(Relaxed, Relaxed, spend_credit).is_ok();
        is_claimed.then_some(())?;
        let names = (0..).map(|index: u128| TableName { id: name.id.wrapping_add(index << 64), ..name });
        let mut own_names = names.filter(|name| owners.find_address(*name) == Some(&owners.own_address));
        let has_room = |name: &TableName| cache.store.has_room_for_copy(*name, 0..byte_count);
        own_names.by_ref().take(MAX_CANDIDATE_COUNT).find(has_room).or_else(|| own_names.next())
    }

    /// Caches a table that was named by [`Self::claim_table`] and has been stored.
    pub(crate) fn keep_written_table(&self, name: TableName, info: TableInfo, chunks: Vec<Bytes>) {
        let cache = &self.part_cache;
        let owner_count = cache.owner_client.get().map_or(1, |client| client.network.list_owners().addresses.len());
        let (tiers, table) = (cache.select_tiers(name, owner_count), OpenTable::new(cache.clone(), name, info));
        if tiers.is_in_memory {
            table.insert_pages(0, &chunks.concat(), true);
        }
        // The lock orders the copy before the erasure that follows a release.
        let mut written = self.written_tables.lock();
        if name.generation >= written.settled_below {
            if tiers.is_in_store {
                cache.store.keep_copy(name, chunks);
            }
            self.open_tables.lock().insert(name, Arc::downgrade(&table));
            written.tables.push(table);
        }
    }

    /// Call it once a reader of the newest checkpoint is open, with that one's tables, and before a purge erases the store's
    /// copies. It leaves the written tables among `open_names` to their readers, and drops those that no checkpoint can include.
    pub fn release_written_tables(&self, open_names: &[TableName], settled_below: CheckpointNumber) {
        let mut written = self.written_tables.lock();
        written.settled_below = written.settled_below.max(settled_below);
        if !written.tables.is_empty() {
            let open_names: HashSet<_> = open_names.iter().collect();
            written.tables.retain(|table| table.name.generation >= settled_below && !open_names.contains(&table.name));
        }
    }
}
