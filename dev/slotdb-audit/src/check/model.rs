//! The reference model: the documented meaning of the operations that the workload uses.
//!
//! Log time is known only within bounds, so whether a row has expired may be undecided. Either
//! answer is then accepted.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use serde_json::Value as Json;
use slotdb::model::{Insert, Mutation, MutationKind, Name, Transaction};
use slotdb::{
    Allocation, Check, Condition, FailedCheck, FailureReason, Key, KeyPart, KeyRange, MutationResult, Position, Row,
};

use super::log_time::TimeBounds;
use crate::history::Filter;
use crate::schema::{INDEXED_FIELD, USERS, parse_value};

#[derive(Clone, Debug)]
pub struct ModelRow {
    pub value: Json,
    pub version: Position,
    pub expiry: Option<TimeBounds>,
}

impl ModelRow {
    pub fn may_be_live(&self, time: TimeBounds) -> bool {
        self.expiry.is_none_or(|expiry| expiry.max_ms > time.min_ms)
    }

    pub fn must_be_live(&self, time: TimeBounds) -> bool {
        self.expiry.is_none_or(|expiry| expiry.min_ms > time.max_ms)
    }

    pub fn matches_row(&self, row: &Row) -> bool {
        let has_same_expiry = match (self.expiry, row.expires_at) {
            (Some(expiry), Some(expires_at)) => (expiry.min_ms..=expiry.max_ms).contains(&expires_at.0),
            (expiry, expires_at) => expiry.is_none() && expires_at.is_none(),
        };
        has_same_expiry && self.version == row.version && self.value == parse_value(&row.value)
    }
}

/// The rows that a transaction writes. `None` deletes.
pub type Effects = BTreeMap<(Name, Key), Option<ModelRow>>;

/// A reason for which the model rejects a transaction.
#[derive(Debug)]
pub struct Rejection {
    pub key: Key,
    pub reason: FailureReason,
    pub row: Option<ModelRow>,
}

impl Rejection {
    /// Whether `failed_check` may omit its row is checked separately, for each answer.
    pub fn matches_failed_check(&self, failed_check: &FailedCheck, is_key_erased: bool) -> bool {
        let has_same_row = match (&self.row, &failed_check.row) {
            (Some(expected), Some(row)) => expected.matches_row(row),
            (_, row) => row.is_none(),
        };
        // A version check on an absent row fits two of the documented reasons.
        let is_absent = self.row.is_none() && failed_check.reason == FailureReason::RowAbsent;
        let is_exhausted = self.key == Key::default();
        let has_same_key = if is_key_erased { !is_exhausted } else { self.key == failed_check.key };
        has_same_row && has_same_key && (is_absent || matches_reason(&failed_check.reason, &self.reason, is_key_erased))
    }
}

/// Whether `reported` is `expected`, or `is_erased` and it lacks only the field path.
pub fn matches_reason(reported: &FailureReason, expected: &FailureReason, is_erased: bool) -> bool {
    use FailureReason::{AboveCeiling, BelowFloor, FieldMismatch};
    let has_no_path =
        matches!(reported, FieldMismatch { path } | BelowFloor { path } | AboveCeiling { path } if path.is_empty());
    reported == expected || (is_erased && has_no_path && discriminant(reported) == discriminant(expected))
}

#[derive(Default)]
pub struct Model {
    tables: BTreeMap<Name, Table>,
}

#[derive(Default)]
struct Table {
    /// `None` is a deleted row.
    rows: BTreeMap<Key, Option<ModelRow>>,
    index: BTreeMap<i64, BTreeSet<Key>>,
}

impl Model {
    /// Includes an expired row.
    pub fn get_row(&self, table: &str, key: &Key) -> Option<&ModelRow> {
        self.tables.get(table)?.rows.get(key)?.as_ref()
    }

    pub fn was_written(&self, table: &str, key: &Key) -> bool {
        self.tables.get(table).is_some_and(|table| table.rows.contains_key(key))
    }

    /// In key order, with expired rows.
    pub fn select_rows<'a>(&'a self, name: &str, filter: &'a Filter) -> Vec<(&'a Key, &'a ModelRow)> {
        let Some(table) = self.tables.get(name) else { return Vec::new() };
        let keys: Vec<&Key> = match filter {
            Filter::Keys(keys) => keys.iter().collect(),
            Filter::Indexed(value) => table.index.get(value).into_iter().flatten().collect(),
            Filter::IndexedRange(value, range) => {
                table.index.get(value).into_iter().flatten().filter(|key| range.contains(key)).collect()
            }
            Filter::Range(range) => {
                let keys = table.rows.range(Key::from_encoded(range.start.clone())..).map(|(key, _)| key);
                keys.take_while(|key| range.contains(key)).collect()
            }
        };
        keys.into_iter().filter_map(|key| Some((key, self.get_row(name, key)?))).collect()
    }

    /// `is_live` decides for each stored row whether it has expired. Appends to `results`.
    pub fn evaluate_transaction(
        &self,
        transaction: &Transaction,
        position: Position,
        time: TimeBounds,
        is_live: impl Fn(&Key, &ModelRow) -> bool,
        results: &mut Vec<MutationResult>,
    ) -> Result<Effects, Box<Rejection>> {
        let get_live_row = |table: &str, key: &Key| self.get_row(table, key).filter(|row| is_live(key, row)).cloned();
        for check in &transaction.checks {
            let Check::Row { table, key, condition } = check else { panic!("the model does not cover {check:?}") };
            let row = get_live_row(table, key);
            let reason = match condition {
                Condition::Exists => row.is_none().then_some(FailureReason::RowAbsent),
                Condition::Version(version) => {
                    row.as_ref().is_none_or(|row| row.version != *version).then_some(FailureReason::VersionMismatch)
                }
                _ => panic!("the model does not cover {condition:?}"),
            };
            if let Some(reason) = reason {
                return Err(Rejection { key: key.clone(), reason, row }.into());
            }
        }
        let mut effects = Effects::new();
        for Mutation { table, key, kind } in &transaction.mutations {
            let list_keys = |table: &Name, range: &KeyRange| self.list_live_keys(table, range, &effects, &is_live);
            match kind {
                MutationKind::Allocate(allocation) => {
                    let keys =
                        select_keys(allocation, |range| &list_keys(&allocation.pool, range) - &list_keys(table, range));
                    let keys =
                        keys.ok_or(Rejection { key: Key::default(), reason: FailureReason::RowAbsent, row: None })?;
                    let expiry = allocation.ttl_ms.map(|ttl_ms| time.add_ms(ttl_ms));
                    let row = ModelRow { value: parse_value(&allocation.value), version: position, expiry };
                    effects.extend(keys.iter().map(|key| ((table.clone(), key.clone()), Some(row.clone()))));
                    results.push(MutationResult::Keys(keys));
                    continue;
                }
                MutationKind::DeleteRange(deletion) => {
                    let limit = deletion.limit.map_or(usize::MAX, |limit| limit as usize);
                    let keys: Vec<Key> = list_keys(table, &deletion.range).into_iter().take(limit).collect();
                    results.push(MutationResult::Counter(keys.len() as i64));
                    effects.extend(keys.into_iter().map(|key| ((table.clone(), key), None)));
                    continue;
                }
                _ => {}
            }
            let row = effects.remove(&(table.clone(), key.clone())).unwrap_or_else(|| get_live_row(table, key));
            let new_row = apply_mutation(kind, row.clone(), position, time).map_err(|reason| Rejection {
                key: key.clone(),
                reason,
                row,
            })?;
            if **table == *USERS
                && let Some(value) = new_row.as_ref().and_then(|row| row.value[INDEXED_FIELD].as_i64())
                && let Some((owner, row)) =
                    self.select_rows(USERS, &Filter::Indexed(value)).into_iter().find(|(owner, _)| *owner != key)
            {
                let reason = FailureReason::UniqueViolation { index: INDEXED_FIELD.into() };
                return Err(Rejection { key: owner.clone(), reason, row: Some(row.clone()) }.into());
            }
            if let (MutationKind::Increment { path, .. }, Some(row)) = (kind, &new_row) {
                results.extend(row.value[path].as_i64().map(MutationResult::Counter));
            }
            effects.insert((table.clone(), key.clone()), new_row);
        }
        Ok(effects)
    }

    /// The keys in `range` that have a row after the earlier `effects` of a transaction.
    fn list_live_keys(
        &self,
        table: &Name,
        range: &KeyRange,
        effects: &Effects,
        is_live: impl Fn(&Key, &ModelRow) -> bool,
    ) -> BTreeSet<Key> {
        let filter = Filter::Range(range.clone());
        let rows = self.select_rows(table, &filter).into_iter().filter(|(key, row)| is_live(key, row));
        let mut keys: BTreeSet<Key> = rows.map(|(key, _)| key.clone()).collect();
        for ((_, key), row) in effects.iter().filter(|((name, key), _)| name == table && range.contains(key)) {
            _ = if row.is_some() { keys.insert(key.clone()) } else { keys.remove(key) };
        }
        keys
    }

    /// An identical duplicate commits without effect. A deleted row keeps its key occupied.
    pub fn evaluate_insert(&self, insert: &Insert, position: Position) -> Result<Effects, Box<Rejection>> {
        let (Insert { table, key, .. }, value) = (insert, parse_value(&insert.value));
        match self.get_row(table, key) {
            Some(row) if row.value == value => Ok(Effects::new()),
            row if self.was_written(table, key) => {
                Err(Rejection { key: key.clone(), reason: FailureReason::RowExists, row: row.cloned() }.into())
            }
            _ => Ok([((table.clone(), key.clone()), Some(ModelRow { value, version: position, expiry: None }))].into()),
        }
    }

    pub fn apply_effects(&mut self, effects: Effects) {
        for ((name, key), row) in effects {
            let table = self.tables.entry(name).or_default();
            let get_indexed_value = |row: &Option<ModelRow>| row.as_ref()?.value[INDEXED_FIELD].as_i64();
            if let Some(value) = table.rows.get(&key).and_then(get_indexed_value) {
                table.index.entry(value).or_default().remove(&key);
            }
            if let Some(value) = get_indexed_value(&row) {
                table.index.entry(value).or_default().insert(key.clone());
            }
            table.rows.insert(key, row);
        }
    }
}

/// `None` if the pool is exhausted.
fn select_keys(allocation: &Allocation, list_available_keys: impl Fn(&KeyRange) -> BTreeSet<Key>) -> Option<Vec<Key>> {
    let mut keys: Vec<Key> = Vec::new();
    for range in &allocation.ranges {
        if allocation.is_adjacent {
            keys.clear();
        }
        for key in list_available_keys(range) {
            if allocation.is_adjacent && keys.last().and_then(get_next_key).is_some_and(|next_key| next_key != key) {
                keys.clear();
            }
            if !keys.contains(&key) {
                keys.push(key);
            }
            if keys.len() == allocation.count as usize {
                return Some(keys);
            }
        }
    }
    None
}

fn get_next_key(key: &Key) -> Option<Key> {
    let mut parts = key.to_parts().ok()?;
    let KeyPart::Integer(number) = parts.last_mut()? else { return None };
    *number += 1;
    Some(Key::from_parts(parts))
}

fn apply_mutation(
    kind: &MutationKind,
    row: Option<ModelRow>,
    version: Position,
    time: TimeBounds,
) -> Result<Option<ModelRow>, FailureReason> {
    let compute_expiry = |ttl_ms: &Option<u64>| ttl_ms.map(|ttl_ms| time.add_ms(ttl_ms));
    let (value, expiry) = match (kind, row) {
        (MutationKind::Allocate(_) | MutationKind::DeleteRange(_) | MutationKind::CreateUntil { .. }, _) => {
            unreachable!("{kind:?} is not a mutation of one row in the workload")
        }
        (MutationKind::Delete, _) => return Ok(None),
        (MutationKind::Create { .. }, Some(_)) => return Err(FailureReason::RowExists),
        (MutationKind::Update(_) | MutationKind::SetExpiry { .. } | MutationKind::Replace { .. }, None) => {
            return Err(FailureReason::RowAbsent);
        }
        (MutationKind::Create { value, ttl_ms } | MutationKind::Put { value, ttl_ms }, _) => {
            (parse_value(value), compute_expiry(ttl_ms))
        }
        (MutationKind::Replace { value }, Some(row)) => (parse_value(value), row.expiry),
        (MutationKind::SetExpiry { ttl_ms }, Some(row)) => (row.value, compute_expiry(ttl_ms)),
        (MutationKind::Update(updates), Some(mut row)) => {
            for update in updates {
                let text = update.value.as_ref().expect("the workload removes no field");
                row.value[&update.path] = serde_json::from_slice(text).expect("the workload writes valid JSON");
            }
            (row.value, row.expiry)
        }
        (MutationKind::Increment { path, delta, floor, ceiling }, row) => {
            let (mut value, expiry) = row.map_or((Json::Null, None), |row| (row.value, row.expiry));
            let sum = value[path].as_i64().unwrap_or(0) + delta;
            if floor.is_some_and(|floor| sum < floor) {
                return Err(FailureReason::BelowFloor { path: path.clone() });
            }
            if ceiling.is_some_and(|ceiling| sum > ceiling) {
                return Err(FailureReason::AboveCeiling { path: path.clone() });
            }
            value[path] = sum.into();
            (value, expiry)
        }
    };
    Ok(Some(ModelRow { value, version, expiry }))
}
