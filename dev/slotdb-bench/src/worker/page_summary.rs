//! Reduces the rows of a page to what the checker needs, in one pass.

use std::cmp::Ordering;

use bytes::Bytes;
use slotdb::{Key, Row, RowRef};
use xxhash_rust::xxh3::xxh3_64;

use crate::history::{RowsDigest, Table};

pub struct PageSummary {
    table: Table,
    /// Of each sort key, compared with the next one.
    expected_order: Ordering,
    last_sort_key: Vec<u8>,
    pub digest: RowsDigest,
    pub is_sorted: bool,
    pub max_row_bytes: Option<usize>,
    /// Only accounts are kept.
    pub rows: Vec<Row>,
}

impl PageSummary {
    pub fn new(table: Table, is_reverse: bool) -> Self {
        Self {
            table,
            expected_order: if is_reverse { Ordering::Greater } else { Ordering::Less },
            last_sort_key: Vec::new(),
            digest: RowsDigest::default(),
            is_sorted: true,
            max_row_bytes: None,
            rows: Vec::new(),
        }
    }

    #[inline]
    pub fn add_row(&mut self, row: RowRef<'_>) {
        match self.table.get_index_name() {
            None => self.check_order(row.key),
            Some(_) => {
                let row_key = Key::from_encoded(Bytes::copy_from_slice(row.key));
                self.check_order(self.table.create_sort_key(&row_key).as_bytes());
            }
        }
        self.digest += RowsDigest::from_row(row.key, xxh3_64(row.value), row.version, row.expires_at);
        self.max_row_bytes = self.max_row_bytes.max(Some(row.key.len() + row.value.len()));
        if self.table == Table::Accounts {
            self.rows.push(row.to_row());
        }
    }

    #[inline]
    fn check_order(&mut self, sort_key: &[u8]) {
        self.is_sorted &= self.digest.row_count == 0 || self.last_sort_key[..].cmp(sort_key) == self.expected_order;
        self.last_sort_key.clear();
        self.last_sort_key.extend_from_slice(sort_key);
    }
}

#[cfg(test)]
mod tests {
    use slotdb::Position;

    use super::*;

    #[test]
    fn a_page_is_sorted_only_if_its_keys_are_strictly_in_the_order_of_the_scan() {
        let is_sorted = |keys: &[&str], is_reverse| {
            let mut summary = PageSummary::new(Table::Seats, is_reverse);
            for key in keys.iter().map(|key| key.as_bytes()) {
                summary.add_row(RowRef { key, value: b"", is_json: false, version: Position(1), expires_at: None });
            }
            summary.is_sorted
        };
        assert!(is_sorted(&["a", "ab", "b"], false) && is_sorted(&["b", "ab", "a"], true));
        assert!(!is_sorted(&["b", "a", "c"], false) && !is_sorted(&["a", "b"], true) && !is_sorted(&["a", "a"], false));
    }
}
