//! Watches of several tables: what they read, and the changes that they return.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Key, KeyRange, Name, Row, ScanOutput, Selection, Value};
use crate::ids::Position;
use crate::time::Timestamp;

/// Asks for the committed entries after the position `after` that wrote a row in one of `ranges`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchQuery {
    /// They may overlap. A change is returned once.
    pub ranges: Vec<(Name, KeyRange)>,
    pub after: Position,
    /// How many changes of the entry directly after `after` the reader has from partial results.
    pub skipped_count: u32,
    /// Whether each change has [`TableChange::previous`].
    pub include_previous: bool,
    /// As [`super::ScanOutput::Fields`], for new and previous rows. `None` returns every row whole.
    pub fields: Option<Vec<Vec<String>>>,
}

/// The rows within the watched ranges that one log entry wrote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableChangeSet {
    pub position: Position,
    pub time: Timestamp,
    /// A key appears once, except that a `Put` over an expired row directly follows that row's `Expire`.
    pub changes: Vec<TableChange>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableChange {
    pub table: Name,
    pub key: Key,
    pub kind: TableChangeKind,
    /// The row that this change replaced or removed. `None` if there was none, or if the watch did not ask for it.
    pub previous: Option<Row>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableChangeKind {
    Put {
        value: Value,
        expires_at: Option<Timestamp>,
    },
    Delete,
    /// The row had expired. This is reported once, by the first entry that reclaims, deletes or replaces the row.
    Expire,
}

impl WatchQuery {
    /// A watch of whole rows, without the previous ones.
    pub fn new(ranges: Vec<(Name, KeyRange)>, after: Position) -> Self {
        Self { ranges, after, skipped_count: 0, include_previous: false, fields: None }
    }

    pub fn to_selection(&self) -> Option<Selection> {
        self.fields.clone().map(|paths| Selection { filters: Vec::new(), output: ScanOutput::Fields(paths) })
    }
}

impl TableChangeSet {
    /// One change set at the position of the last of `change_sets`, which are consecutive. It has the last change of each
    /// row, with the previous row of its first change.
    pub fn coalesce_change_sets(change_sets: impl IntoIterator<Item = Self>) -> Option<Self> {
        let (mut end, mut changes, mut indexes) = (None, Vec::<TableChange>::new(), BTreeMap::new());
        for change_set in change_sets {
            end = Some((change_set.position, change_set.time));
            for change in change_set.changes {
                let index = *indexes.entry((change.table.clone(), change.key.clone())).or_insert(changes.len());
                match changes.get_mut(index) {
                    Some(first) => first.kind = change.kind,
                    None => changes.push(change),
                }
            }
        }
        end.map(|(position, time)| Self { position, time, changes })
    }
}

impl TableChange {
    /// Size of the table's name, the key and the values.
    pub fn get_byte_count(&self) -> usize {
        let value = if let TableChangeKind::Put { value, .. } = &self.kind { Some(value) } else { None };
        let previous_bytes =
            self.previous.as_ref().map_or(0, |row| row.key.as_bytes().len() + row.value.as_bytes().len());
        self.table.len() + self.key.as_bytes().len() + value.map_or(0, |value| value.as_bytes().len()) + previous_bytes
    }
}
