//! A naive model of the tables that keeps every version of every row.
//!
//! Values are flat JSON objects with sorted field names. Their numbers are multiples of 0.5, which an
//! `f64` holds exactly, in the shortest notation, so equal documents are equal bytes.

use std::collections::BTreeMap;

use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::model::{
    Conflict, Decimal, Insert, Key, KeyRange, Name, Outcome, Query, QueryResult, Row, ScanOutput, Value, Verdict,
};
use slotdb_format::time::Timestamp;

use super::selection::select_rows;
use slotdb_txn::keyspace::FIRST_USER_KEYSPACE;

pub type Document = BTreeMap<String, f64>;

pub fn parse_document(value: &Value) -> Document {
    serde_json::from_slice(value.as_bytes()).expect("the workload writes flat objects of numbers")
}

pub fn encode_document(document: &Document) -> Value {
    let members: Vec<_> = document.iter().map(|(name, number)| format!("{name:?}:{number}")).collect();
    Value::Json(format!("{{{}}}", members.join(",")).into())
}

fn create_number_key(number: f64) -> Key {
    Decimal::try_from(number).expect("the workload's numbers are finite").into()
}

#[derive(Debug)]
pub struct Index {
    pub path: String,
    pub is_unique: bool,
    pub included_paths: Vec<String>,
}

#[derive(Debug, Default)]
pub struct Table {
    pub is_direct: bool,
    pub created_at: Position,
    pub dropped_at: Option<Position>,
    pub indexes: BTreeMap<Name, Index>,
    /// Each with the position of its drop, oldest first.
    pub dropped_indexes: Vec<(Position, Name, Index)>,
    /// `None` is a deletion.
    pub versions: BTreeMap<Key, BTreeMap<Position, Option<Row>>>,
}

#[derive(Debug, Default)]
pub struct Tables {
    pub tables: BTreeMap<Name, Table>,
    pub dropped_tables: BTreeMap<Name, Vec<Table>>,
    /// The log time of each position from 1 on.
    pub times: Vec<Timestamp>,
    pub conflicts: Vec<Conflict>,
    /// The position of each purge's entry, and the position that it names.
    pub purges: Vec<(Position, Position)>,
    /// Each verdict that an idempotency key has had. `None` is its removal.
    pub key_verdicts: BTreeMap<String, BTreeMap<Position, Option<Verdict>>>,
}

impl Table {
    /// The stored format defines it.
    pub fn get_id(&self) -> KeyspaceId {
        FIRST_USER_KEYSPACE + self.created_at.0
    }

    pub fn find_index(&self, name: &Name, position: Position) -> Option<&Index> {
        let dropped =
            self.dropped_indexes.iter().find(|(dropped_at, other, _)| other == name && position < *dropped_at);
        dropped.map(|(.., index)| index).or(self.indexes.get(name))
    }
}

impl Tables {
    /// The highest position that a purge up to `position` has named.
    pub fn get_purge_position(&self, position: Position) -> Position {
        let purges = self.purges.iter().filter(|(logged_at, _)| *logged_at <= position);
        purges.map(|(_, named)| *named).max().unwrap_or_default()
    }

    /// Every table that has had `name`, oldest first.
    pub fn iter_tables(&self, name: &Name) -> impl Iterator<Item = &Table> + use<'_> {
        self.dropped_tables.get(name).into_iter().flatten().chain(self.tables.get(name))
    }

    pub fn find_table(&self, name: &Name, position: Position) -> Option<&Table> {
        self.iter_tables(name)
            .find(|table| table.created_at <= position && table.dropped_at.is_none_or(|at| position < at))
    }

    /// Whether a table called `name` was dropped after `after`, up to `last`.
    pub fn is_dropped_between(&self, name: &Name, after: Position, last: Position) -> bool {
        self.iter_tables(name).filter_map(|table| table.dropped_at).any(|at| after < at && at <= last)
    }

    pub fn get_position(&self) -> Position {
        Position(self.times.len() as u64)
    }

    pub fn get_time(&self, position: Position) -> Timestamp {
        position.0.checked_sub(1).map_or(Timestamp(0), |index| self.times[index as usize])
    }

    /// The result at `position` with the reader's `unfolded` inserts. A page has no `remaining`
    /// range. `None` for a query that the model does not answer.
    pub fn execute_query(&self, query: &Query, position: Position, unfolded: &[Insert]) -> Option<QueryResult> {
        Some(match query {
            Query::Get { keys } => QueryResult::Rows(
                keys.iter().map(|(table, key)| self.get_merged_row(table, key, position, unfolded)).collect(),
            ),
            Query::Scan { table, index, range, is_reverse, limit, selection } => {
                let rows = self.scan_rows(table, index.as_ref(), range, position, unfolded)?;
                let mut rows = select_rows(rows, selection.as_deref());
                if selection.as_ref().is_some_and(|selection| selection.output == ScanOutput::Count) {
                    return Some(QueryResult::Count { row_count: rows.len() as u64, remaining: None });
                }
                if *is_reverse {
                    rows.reverse();
                }
                rows.truncate(*limit as usize);
                QueryResult::Page { rows, remaining: None }
            }
            Query::Conflicts { after, limit } => {
                let after = self.get_purge_position(position).max(*after);
                let conflicts =
                    self.conflicts.iter().filter(|conflict| (after.next()..=position).contains(&conflict.position));
                let conflicts = conflicts
                    .filter(|conflict| !self.is_dropped_between(&conflict.insert.table, conflict.position, position));
                QueryResult::Conflicts(conflicts.take(*limit as usize).cloned().collect())
            }
            Query::KeyVerdict { idempotency_key } => {
                let versions = self.key_verdicts.get(idempotency_key);
                let mut verdict = versions.and_then(|versions| versions.range(..=position).next_back()?.1.clone());
                let has_results =
                    verdict.as_mut().is_some_and(|verdict| !std::mem::take(&mut verdict.results).is_empty());
                if let Some(Verdict { position: decided_at, outcome: Outcome::Rejected(check), .. }) = &mut verdict {
                    let live_row = check.row.as_ref().and(self.get_row(&check.table, &check.key, position));
                    check.row = live_row.filter(|row| row.version < *decided_at);
                }
                QueryResult::KeyVerdict { verdict, has_results }
            }
            Query::Results { .. }
            | Query::Tables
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
            | Query::Changes { .. }
            | Query::Watch(_) => return None,
        })
    }

    /// The rows in `range`, in the order of the table or of `index`. `None` if either does not exist.
    pub fn scan_rows(
        &self,
        table_name: &Name,
        index: Option<&Name>,
        range: &KeyRange,
        position: Position,
        unfolded: &[Insert],
    ) -> Option<Vec<Row>> {
        let table = self.find_table(table_name, position)?;
        let index = if let Some(name) = index { Some(table.find_index(name, position)?) } else { None };
        let keys = table.versions.keys().chain(unfolded.iter().map(|insert| &insert.key));
        let rows = keys.filter(|key| index.is_some() || range.contains(key));
        let rows: BTreeMap<&Key, Row> =
            rows.filter_map(|key| Some((key, self.get_merged_row(table_name, key, position, unfolded)?))).collect();
        let Some(Index { path, is_unique, .. }) = index else { return Some(rows.into_values().collect()) };
        let mut entries: Vec<(f64, Row)> =
            rows.into_values().filter_map(|row| Some((*parse_document(&row.value).get(path)?, row))).collect();
        // The sort is stable, so equal fields stay in the order of their row keys.
        entries.sort_by(|(left, _), (right, _)| left.total_cmp(right));
        let is_in_range = |(field, row): &(f64, Row)| {
            let suffix = if *is_unique { &[][..] } else { row.key.as_bytes() };
            range.contains_encoded(&[create_number_key(*field).as_bytes(), suffix].concat())
        };
        Some(entries.into_iter().filter(is_in_range).map(|(_, row)| row).collect())
    }

    fn get_merged_row(&self, table: &Name, key: &Key, position: Position, unfolded: &[Insert]) -> Option<Row> {
        if self.get_stored_row(table, key, position).is_some() {
            return self.get_row(table, key, position);
        }
        let table_id = self.find_table(table, position).filter(|table| table.is_direct)?.get_id();
        let is_in_table = |insert: &Insert| insert.table == *table && insert.table_id.is_none_or(|id| id == table_id);
        let insert = unfolded.iter().find(|insert| is_in_table(insert) && insert.key == *key)?;
        Some(Row { key: key.clone(), value: insert.value.clone(), version: Position(0), expires_at: None })
    }

    /// The row unless it is deleted or expired.
    pub fn get_row(&self, table: &Name, key: &Key, position: Position) -> Option<Row> {
        let row = self.get_stored_row(table, key, position)?.as_ref()?;
        row.expires_at.is_none_or(|expires_at| self.get_time(position) < expires_at).then(|| row.clone())
    }

    /// The last write of the key, even if that was a deletion or has expired.
    pub fn get_stored_row(&self, table: &Name, key: &Key, position: Position) -> Option<&Option<Row>> {
        Some(self.find_table(table, position)?.versions.get(key)?.range(..=position).next_back()?.1)
    }
}
