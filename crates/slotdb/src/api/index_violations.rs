//! Finds the rows that keep an index from being built.
//!
//! The catalog does not name them, because every token may read it and no purge erases it. They come from scans of
//! the table, which need permission on it. The first scan keeps a 16-byte hash of each row's indexed values, and a
//! second scan of the same snapshot collects the rows of the repeated hashes.

use std::collections::BTreeMap;
use std::fmt;

use xxhash_rust::xxh3::xxh3_128;

use super::{Database, Scan};
use crate::{Consistency, InvalidInput, Key, KeyRange, Position, Result};

/// The rows of one snapshot that an index cannot hold. The counts are totals, and the lists are bounded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IndexViolations {
    /// The indexed values that more than one row has, and the rows that have them.
    pub duplicate_value_count: u64,
    pub duplicate_row_count: u64,
    /// In the order of the values.
    pub duplicates: Vec<DuplicateGroup>,
    pub unindexable_row_count: u64,
    /// Each names a row and the problem with its indexed values.
    pub unindexable_rows: Vec<InvalidInput>,
}

/// The rows that have the same indexed `values`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DuplicateGroup {
    pub values: Key,
    pub row_count: u64,
    pub row_keys: Vec<Key>,
}

impl Database {
    /// Scans `table` for the rows that `index` cannot hold. No list in the result is longer than `limit`.
    pub async fn find_index_violations(&self, table: &str, index: &str, limit: usize) -> Result<IndexViolations> {
        let index = self.get_index(table, index).await?;
        let (mut violations, mut hashes) = (IndexViolations::default(), Vec::new());
        let (mut pages, mut position) = (self.scan_incrementally(Scan::new(table, KeyRange::all())), Position(0));
        while let Some(page) = pages.next_page().await? {
            position = page.position;
            for row in page.rows {
                match index.create_entry_key(&row.key, &row.value) {
                    Ok(values) => hashes.extend(values.filter(|_| index.is_unique).as_ref().map(hash_values)),
                    Err(error) => {
                        violations.unindexable_row_count += 1;
                        violations
                            .unindexable_rows
                            .extend((violations.unindexable_rows.len() < limit).then_some(error));
                    }
                }
            }
        }
        hashes.sort_unstable();
        let repeated: Vec<&[u128]> = hashes.chunk_by(u128::eq).filter(|group| group.len() > 1).collect();
        violations.duplicate_value_count = repeated.len() as u64;
        violations.duplicate_row_count = repeated.iter().map(|group| group.len() as u64).sum();
        if repeated.is_empty() {
            return Ok(violations);
        }

        let snapshot = self.with_consistency(Consistency::AtPosition(position));
        let (mut pages, mut groups) = (snapshot.scan_incrementally(Scan::new(table, KeyRange::all())), BTreeMap::new());
        while let Some(page) = pages.next_page().await? {
            for row in page.rows {
                let Ok(Some(values)) = index.create_entry_key(&row.key, &row.value) else { continue };
                let hash = hash_values(&values);
                let Ok(group_index) = repeated.binary_search_by_key(&hash, |group| group[0]) else { continue };
                let row_count = repeated[group_index].len() as u64;
                let group =
                    groups.entry(values.clone()).or_insert(DuplicateGroup { values, row_count, row_keys: Vec::new() });
                if group.row_keys.len() < limit {
                    // A shared key would keep its page in memory.
                    group.row_keys.push(Key::from_encoded(row.key.as_bytes().to_vec().into()));
                }
                if groups.len() > limit {
                    groups.pop_last();
                }
            }
        }
        Ok(IndexViolations { duplicates: groups.into_values().collect(), ..violations })
    }
}

fn hash_values(values: &Key) -> u128 {
    xxh3_128(values.as_bytes())
}

/// Each line starts with a line break, so the text continues a message. It is empty without a violation.
impl fmt::Display for IndexViolations {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { duplicate_value_count, duplicate_row_count, duplicates, unindexable_row_count, .. } = self;
        if *duplicate_value_count > 0 {
            let listed_count = duplicates.len();
            write!(
                formatter,
                "\nduplicated values: {duplicate_value_count} in {duplicate_row_count} rows, {listed_count} listed"
            )?;
        }
        for DuplicateGroup { values, row_count, row_keys } in duplicates {
            let keys = Vec::from_iter(row_keys.iter().map(Key::to_string)).join(", ");
            let ellipsis = if *row_count > row_keys.len() as u64 { ", ..." } else { "" };
            write!(formatter, "\n  {values} in {row_count} rows: {keys}{ellipsis}")?;
        }
        if *unindexable_row_count > 0 {
            let listed_count = self.unindexable_rows.len();
            write!(formatter, "\nrows that cannot be indexed: {unindexable_row_count}, {listed_count} listed")?;
        }
        self.unindexable_rows.iter().try_for_each(|error| write!(formatter, "\n  {error}"))
    }
}
