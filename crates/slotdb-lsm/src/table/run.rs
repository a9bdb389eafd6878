//! Finds the tables of one run that a key or a range touches.

use std::sync::Arc;

use slotdb_format::ids::KeyspaceId;
use slotdb_format::key_prefix::encode_key_prefix;
use slotdb_format::log::StateKey;

use super::open_table::OpenTable;

/// Sorted tables that do not overlap.
pub struct SortedRun {
    pub tables: Vec<Arc<OpenTable>>,
    /// For each table, the prefixes of its first and last keys. Searching these needs no `memcmp`.
    bounds: Vec<(u128, u128)>,
}

/// A key with a prefix of it and its keyspace. A lower prefix means a lower key.
#[derive(Clone, Copy)]
pub struct SearchKey<'a> {
    keyspace: KeyspaceId,
    key: &'a [u8],
    prefix: u128,
}

impl<'a> SearchKey<'a> {
    #[inline]
    pub fn new(keyspace: KeyspaceId, key: &'a [u8]) -> Self {
        // Keyspaces that do not fit in 32 bits all have the highest prefix.
        let key_prefix = u128::from_be_bytes(encode_key_prefix(key)) >> 32;
        let prefix = u32::try_from(keyspace.0).map_or(u128::MAX, |keyspace| u128::from(keyspace) << 96 | key_prefix);
        Self { keyspace, key, prefix }
    }

    fn is_above(self, other: &StateKey) -> bool {
        (self.keyspace, self.key) > (other.keyspace, &other.key[..])
    }
}

impl SortedRun {
    pub fn new(tables: Vec<Arc<OpenTable>>) -> Self {
        let to_prefix = |key: &StateKey| SearchKey::new(key.keyspace, &key.key).prefix;
        let bounds =
            tables.iter().map(|table| (to_prefix(&table.info.first_key), to_prefix(&table.info.last_key))).collect();
        Self { tables, bounds }
    }

    /// The only table that can hold `key`.
    #[inline]
    pub fn find_table(&self, key: SearchKey<'_>) -> Option<&OpenTable> {
        let index = self.count_tables_below(key);
        (self.bounds.get(index)?.0 <= key.prefix).then(|| &*self.tables[index])
    }

    /// The tables that overlap the keys of `keyspace` from `start` to before `end`.
    pub fn find_tables(&self, keyspace: KeyspaceId, start: &[u8], end: &[u8]) -> &[Arc<OpenTable>] {
        let tables = &self.tables[self.count_tables_below(SearchKey::new(keyspace, start))..];
        let end = SearchKey::new(keyspace, end);
        &tables[..tables.partition_point(|table| end.is_above(&table.info.first_key))]
    }

    #[inline]
    pub fn count_tables_below(&self, key: SearchKey<'_>) -> usize {
        let index = self.bounds.partition_point(|(_, last)| *last < key.prefix);
        match self.bounds.get(index) {
            Some((_, last)) if *last == key.prefix => {
                index + self.tables[index..].partition_point(|table| key.is_above(&table.info.last_key))
            }
            _ => index,
        }
    }
}
