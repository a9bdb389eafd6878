//! A reference model of the benchmark's tables. It shares no code with the database's evaluator,
//! and supports exactly the checks and mutations that [`Write`](crate::history::Write) produces.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use slotdb_format::ids::Position;
use slotdb_format::model::{Check, Condition, Key, KeyRange, Mutation, MutationKind, Operation, Value};
use slotdb_format::time::Timestamp;

use crate::archive::{RowContent, ValueDigest};
use crate::history::{RowsDigest, Table, TableNames, parse_integer_field};

/// The new content of one row; `None` deletes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowChange {
    pub table: Table,
    pub key: Key,
    pub content: Option<RowContent>,
}

impl RowChange {
    /// Whether it writes a JSON order, which every index has.
    pub fn is_indexed(&self) -> bool {
        self.table == Table::Orders && self.content.as_ref().is_some_and(|(value, _)| value.json.is_some())
    }

    /// The digest of the row once the entry at `version` has written it.
    pub fn compute_digest(&self, version: Position) -> RowsDigest {
        let to_digest = |(value, expires_at): &RowContent| {
            RowsDigest::from_row(self.key.as_bytes(), value.hash, version, *expires_at)
        };
        self.content.as_ref().map(to_digest).unwrap_or_default()
    }
}

/// The first row whose check failed, and the version that it had.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejection {
    pub key: Key,
    pub version: Option<Position>,
}

struct ModelRow {
    /// Empty for a byte value, which no condition reads.
    json: Box<[u8]>,
    version: Position,
    expires_at: Option<Timestamp>,
    digest: RowsDigest,
}

impl ModelRow {
    fn is_live(&self, time: Timestamp) -> bool {
        self.expires_at.is_none_or(|expires_at| time < expires_at)
    }
}

pub struct Model {
    names: TableNames,
    indexes: &'static [Table],
    tables: [BTreeMap<Bytes, ModelRow>; Table::ALL.len() + Table::INDEXES.len()],
    /// The key and the version of the order that has each key of the unique index.
    reference_owners: BTreeMap<Key, Rejection>,
}

impl Model {
    pub fn new(names: TableNames, indexes: &'static [Table]) -> Self {
        Self { names, indexes, tables: Default::default(), reference_owners: BTreeMap::new() }
    }

    /// Decides `operation` at log time `time`. It must write each row at most once.
    pub fn evaluate_operation(&self, operation: Operation, time: Timestamp) -> Result<Vec<RowChange>, Rejection> {
        let mut changes = self.evaluate_rows(operation, time)?;
        let mut entries = Vec::new();
        for change in changes.iter().filter(|change| change.is_indexed()) {
            for &table in self.indexes {
                let key = table.create_sort_key(&change.key);
                if let Some(owner) = self.reference_owners.get(&key).filter(|_| table == Table::ReferenceIndex) {
                    return Err(owner.clone());
                }
                let content = Some((ValueDigest::new(change.key.as_bytes(), false), None));
                entries.push(RowChange { table, key, content });
            }
        }
        changes.extend(entries);
        Ok(changes)
    }

    fn evaluate_rows(&self, operation: Operation, time: Timestamp) -> Result<Vec<RowChange>, Rejection> {
        match operation {
            Operation::Insert(insert) => {
                let kind = MutationKind::Create { value: insert.value, ttl_ms: None };
                Ok(vec![self.evaluate_mutation(Mutation { table: insert.table, key: insert.key, kind }, time)?])
            }
            Operation::Transaction(transaction) => {
                transaction.checks.into_iter().try_for_each(|check| self.evaluate_check(check, time))?;
                transaction.mutations.into_iter().map(|mutation| self.evaluate_mutation(mutation, time)).collect()
            }
            other => unreachable!("no benchmark write is {other:?}"),
        }
    }

    pub fn apply_change(&mut self, change: RowChange, version: Position) {
        if change.is_indexed() {
            let owner = Rejection { key: change.key.clone(), version: Some(version) };
            self.reference_owners.insert(Table::ReferenceIndex.create_sort_key(&change.key), owner);
        }
        let (rows, digest) = (&mut self.tables[change.table as usize], change.compute_digest(version));
        let Some((value, expires_at)) = change.content else {
            rows.remove(change.key.as_bytes());
            return;
        };
        let json = value.json.unwrap_or_default();
        rows.insert(change.key.as_bytes().clone(), ModelRow { json, version, expires_at, digest });
    }

    pub fn has_live_row(&self, table: Table, key: &Key, time: Timestamp) -> bool {
        self.get_live_row(table, key, time).is_some()
    }

    pub fn compute_digest(&self, table: Table, range: &KeyRange, time: Timestamp) -> RowsDigest {
        if range.start >= range.end {
            return RowsDigest::default();
        }
        let rows = self.tables[table as usize].range::<Bytes, _>(&range.start..&range.end).map(|(_, row)| row);
        rows.filter(|row| row.is_live(time)).map(|row| row.digest).sum()
    }

    fn evaluate_check(&self, check: Check, time: Timestamp) -> Result<(), Rejection> {
        let Check::Row { table, key, condition } = check else { unreachable!("no benchmark write has {check:?}") };
        let row = self.get_live_row(self.find_table(&table), &key, time);
        let is_satisfied = row.is_some_and(|row| match &condition {
            Condition::Version(version) => row.version == *version,
            Condition::Field { path, operand, .. } => parse_json(&row.json)[path] == parse_json(operand),
            other => unreachable!("no benchmark write has {other:?}"),
        });
        if is_satisfied { Ok(()) } else { Err(Rejection { key, version: row.map(|row| row.version) }) }
    }

    fn evaluate_mutation(&self, mutation: Mutation, time: Timestamp) -> Result<RowChange, Rejection> {
        let (table, key) = (self.find_table(&mutation.table), mutation.key);
        let row = self.get_live_row(table, &key, time);
        let create_rejection = || Rejection { key: key.clone(), version: row.map(|row| row.version) };
        let compute_expiry = |ttl_ms: Option<u64>| ttl_ms.map(|ttl_ms| Timestamp(time.0 + ttl_ms));
        let content = match mutation.kind {
            MutationKind::Create { .. } if row.is_some() => return Err(create_rejection()),
            MutationKind::Create { value, ttl_ms } | MutationKind::Put { value, ttl_ms } => {
                Some((value, compute_expiry(ttl_ms)))
            }
            MutationKind::Delete => None,
            MutationKind::SetExpiry { ttl_ms } => {
                let json = Bytes::copy_from_slice(&row.ok_or_else(create_rejection)?.json);
                Some((Value::Json(json), compute_expiry(ttl_ms)))
            }
            MutationKind::Increment { path, delta, floor, .. } => {
                let sum = row.and_then(|row| parse_integer_field(&row.json, &path)).unwrap_or(0) + delta;
                if floor.is_some_and(|floor| sum < floor) {
                    return Err(create_rejection());
                }
                Some((serde_json::json!({ path: sum }).into(), None))
            }
            other => unreachable!("no benchmark write has {other:?}"),
        };
        let content = content.map(|(value, expires_at)| {
            (ValueDigest::new(value.as_bytes(), matches!(value, Value::Json(_))), expires_at)
        });
        Ok(RowChange { table, key, content })
    }

    fn get_live_row(&self, table: Table, key: &Key, time: Timestamp) -> Option<&ModelRow> {
        self.tables[table as usize].get(key.as_bytes()).filter(|row| row.is_live(time))
    }

    fn find_table(&self, name: &str) -> Table {
        self.names.find_table(name).expect("a benchmark write names a benchmark table")
    }
}

fn parse_json(text: &[u8]) -> serde_json::Value {
    serde_json::from_slice(text).unwrap_or_default()
}
