//! The keys that a query reads, so that a replay can leave out all others.

use bytes::Bytes;
use slotdb_format::ids::KeyspaceId;
use slotdb_format::model::{KeyRange, Name, Query};
use slotdb_lsm::get_successor;
use slotdb_txn::keyspace::{CONFLICTS, IDEMPOTENCY_KEYS};
use slotdb_txn::{Catalog, create_hashed_key};

/// Sorted ranges that do not overlap. `None` is a whole keyspace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct KeyFilter(Vec<(KeyspaceId, Option<KeyRange>)>);

impl KeyFilter {
    /// For a watch, the keys of its previous rows. It omits a table or index that `catalog` lacks.
    pub fn new(query: &Query, catalog: &Catalog) -> Self {
        let mut ranges = Vec::new();
        let mut add_range = |table: &Name, index: Option<&Name>, range: Option<KeyRange>| {
            ranges.extend(catalog.find_keyspace(table, index).map(|keyspace| (keyspace, range)));
        };
        query.iter_watched_ranges().for_each(|(table, range)| add_range(table, None, Some(range.clone())));
        match query {
            Query::Get { keys } => keys.iter().for_each(|(table, key)| {
                add_range(table, None, Some(create_single_range(key.as_bytes())));
            }),
            Query::Scan { table, index, range, .. } => {
                add_range(table, index.as_ref(), Some(range.clone()));
                index.iter().for_each(|_| add_range(table, None, None));
            }
            // Only the verdict names the row that a rejection shows; see `with_row`.
            Query::KeyVerdict { idempotency_key } => {
                let key = Bytes::copy_from_slice(idempotency_key.as_bytes());
                // An entry may expire the key by its hash.
                let hashed_key = create_hashed_key(IDEMPOTENCY_KEYS, &key).key;
                ranges.extend([key, hashed_key].map(|key| (IDEMPOTENCY_KEYS, Some(create_single_range(&key)))));
            }
            Query::Conflicts { .. } => ranges.push((CONFLICTS, None)),
            Query::Tables
            | Query::IndexBuilds
            | Query::IsDecided { .. }
            | Query::KeyErasure { .. }
            | Query::Retention
            | Query::PurgeCheck { .. }
            | Query::Mirror { .. }
            | Query::WrittenHeads
            | Query::IsCommitted { .. }
            | Query::WatchProgress
            | Query::SplitKeys { .. }
            | Query::TableCreation { .. }
            | Query::Results { .. }
            | Query::Changes { .. }
            | Query::Watch(_) => {}
        }
        Self::from_ranges(ranges)
    }

    /// `keys`, and a range of an index if there is one.
    pub fn from_keys<'a>(
        keys: impl Iterator<Item = (KeyspaceId, &'a Bytes)>,
        index_range: Option<(KeyspaceId, KeyRange)>,
    ) -> Self {
        let ranges = keys.map(|(keyspace, key)| (keyspace, create_single_range(key))).chain(index_range);
        Self::from_ranges(ranges.map(|(keyspace, range)| (keyspace, Some(range))).collect())
    }

    /// Adds the row `key` of `table`, unless `catalog` lacks that table.
    pub fn with_row(mut self, table: &Name, key: &Bytes, catalog: &Catalog) -> Self {
        self.0.extend(catalog.find_keyspace(table, None).map(|keyspace| (keyspace, Some(create_single_range(key)))));
        Self::from_ranges(self.0)
    }

    /// The same keyspaces, whole.
    pub fn widen(self) -> Self {
        Self::from_ranges(self.0.into_iter().map(|(keyspace, _)| (keyspace, None)).collect())
    }

    pub fn list_keyspaces(&self) -> Vec<KeyspaceId> {
        self.0.chunk_by(|left, right| left.0 == right.0).map(|ranges| ranges[0].0).collect()
    }

    pub fn contains_key(&self, keyspace: KeyspaceId, key: &[u8]) -> bool {
        self.find_range(keyspace, key).is_some_and(|range| range.is_none_or(|range| range.contains_encoded(key)))
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.0.iter().all(|(keyspace, needed)| {
            match (self.find_range(*keyspace, needed.as_ref().map_or(&[], |needed| &needed.start)), needed) {
                (Some(Some(range)), Some(needed)) => needed.end <= range.end,
                (found, _) => found == Some(None),
            }
        })
    }

    fn from_ranges(mut ranges: Vec<(KeyspaceId, Option<KeyRange>)>) -> Self {
        ranges.sort_by_key(|(keyspace, range)| (*keyspace, range.as_ref().map(|range| range.start.clone())));
        ranges.dedup_by(|(next_keyspace, next), (keyspace, range)| match (range, next) {
            _ if keyspace != next_keyspace => false,
            (Some(range), Some(next)) if next.start > range.end => false,
            (Some(range), Some(next)) => {
                range.end = range.end.clone().max(next.end.clone());
                true
            }
            _ => true,
        });
        Self(ranges)
    }

    /// The last range of `keyspace` that starts at or before `key`.
    fn find_range(&self, keyspace: KeyspaceId, key: &[u8]) -> Option<Option<&KeyRange>> {
        let is_before = |(other, range): &(KeyspaceId, Option<KeyRange>)| {
            (*other, range.as_ref().map_or(&[][..], |range| &range.start)) <= (keyspace, key)
        };
        let (found, range) = &self.0[self.0.partition_point(is_before).checked_sub(1)?];
        (*found == keyspace).then_some(range.as_ref())
    }
}

fn create_single_range(key: &Bytes) -> KeyRange {
    KeyRange { start: key.clone(), end: get_successor(key) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_filter(ranges: &[(u64, Option<(u8, u8)>)]) -> KeyFilter {
        let to_range = |(start, end): (u8, u8)| KeyRange { start: vec![start].into(), end: vec![end].into() };
        KeyFilter::from_ranges(ranges.iter().map(|(id, range)| (KeyspaceId(*id), range.map(to_range))).collect())
    }

    #[test]
    fn overlapping_ranges_are_merged() {
        let filter =
            create_filter(&[(1, Some((7, 9))), (1, Some((2, 5))), (2, Some((1, 2))), (1, Some((3, 4))), (2, None)]);
        let list_keys = |id| Vec::from_iter((0..10).filter(|key| filter.contains_key(KeyspaceId(id), &[*key])));
        assert_eq!([0, 1, 2, 3].map(list_keys), [vec![], vec![2, 3, 4, 7, 8], Vec::from_iter(0..10), vec![]]);
        assert!(filter.covers(&create_filter(&[(1, Some((3, 5))), (2, None)])));
        for uncovered in [(1, Some((4, 8))), (1, Some((1, 3))), (1, Some((5, 6))), (1, None), (3, Some((1, 2)))] {
            assert!(!filter.covers(&create_filter(&[uncovered])), "{uncovered:?}");
        }
    }
}
