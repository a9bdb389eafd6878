//! Checks and mutations of a transaction.

use bytes::Bytes;
use slotdb_format::block::Record;
use slotdb_format::collections::HashMap;
use slotdb_format::limits::{MAX_INTENT_BYTES, MAX_VALUE_BYTES};
use slotdb_format::log::{Effect, StateKey, StoredValue};
use slotdb_format::model::{
    Check, Condition, FailureReason, InvalidInput, Key, Mutation, MutationKind, Transaction, Value, json,
};
use slotdb_format::time::Timestamp;

use super::range::check_range;
use super::rows::{RowWrite, create_effects, create_removed_value};
use super::view::{Stop, View};
use crate::catalog::Table;

/// Up to this many mutations, a linear search finds an earlier write of a row faster than a hash map.
const MAX_LINEAR_SEARCH_MUTATIONS: usize = 16;
/// Rows with their index and expiry entries.
const MAX_EFFECT_BYTES: usize = 2 * MAX_INTENT_BYTES;
/// Keeps the first byte of an expiry key below the end of every scan.
const MAX_EXPIRY: Timestamp = Timestamp(i64::MAX as u64);

pub(super) fn evaluate_transaction(view: &mut View<'_, '_>, transaction: &Transaction) -> Result<Vec<Effect>, Stop> {
    let catalog = view.catalog;
    for check in &transaction.checks {
        match check {
            Check::Row { table, key, condition } => check_row(view, catalog.get_table(table)?, key, condition)?,
            Check::RangeUnchanged { table, index, range, position } => {
                check_range(view, catalog.get_table(table)?, index.as_deref(), range, *position)?;
            }
        }
    }
    let mut writes: Vec<RowWrite<'_>> = Vec::with_capacity(transaction.mutations.len());
    let mut write_indexes: HashMap<StateKey, usize> = HashMap::default();
    let is_hashed = transaction.mutations.len() > MAX_LINEAR_SEARCH_MUTATIONS;
    for mutation in &transaction.mutations {
        let table = catalog.get_table(&mutation.table)?;
        let key = table.create_row_key(&mutation.key);
        let write_index =
            if is_hashed { write_indexes.get(&key).copied() } else { writes.iter().position(|write| write.key == key) };
        let current = match write_index {
            Some(index) => writes[index].new.clone().map(|value| Record { version: view.position, value }),
            None => view.get_written_row(&key)?,
        };
        if mutation.kind == MutationKind::Delete && get_live_value(view, current.as_ref()).is_none() {
            continue;
        }
        let new = apply_mutation(view, table, mutation, current.as_ref())?;
        match write_index {
            Some(index) => writes[index].new = new,
            None => {
                write_indexes.extend(is_hashed.then(|| (key.clone(), writes.len())));
                writes.push(RowWrite { table, key, old: current.map(|record| record.value), new });
            }
        }
    }
    let mut row_bytes = 0;
    for write in &writes {
        view.check_evaluation_limit()?;
        view.evaluated_bytes += write.get_indexing_bytes();
        row_bytes += write.key.key.len() + write.new.as_ref().map_or(0, StoredValue::get_value_bytes);
    }
    check_written_bytes("rows", row_bytes, MAX_INTENT_BYTES)?;
    let effects = create_effects(view, writes)?;
    check_written_bytes(
        "rows and index entries",
        effects.iter().map(Effect::get_payload_bytes).sum(),
        MAX_EFFECT_BYTES,
    )?;
    Ok(effects)
}

fn check_written_bytes(description: &str, written_bytes: usize, limit: usize) -> Result<(), InvalidInput> {
    if written_bytes > limit {
        let message = format!("the transaction writes {written_bytes} bytes of {description}; the limit is {limit}");
        return Err(InvalidInput(message));
    }
    Ok(())
}

fn check_row(view: &mut View<'_, '_>, table: &Table, key: &Key, condition: &Condition) -> Result<(), Stop> {
    let record = view.get(&table.create_row_key(key))?;
    let value = get_live_value(view, record.as_ref());
    let failure = match (condition, value) {
        (Condition::Absent, _) => value.map(|_| FailureReason::RowExists),
        (Condition::Version(expected), _) => {
            let version = value.and(record.as_ref()).map(|record| record.version);
            (version != Some(*expected)).then_some(FailureReason::VersionMismatch)
        }
        (Condition::Exists | Condition::Field { .. }, None) => Some(FailureReason::RowAbsent),
        (Condition::Exists, Some(_)) => None,
        (Condition::Field { path, comparison, operand }, Some(value)) => {
            view.count_evaluation(value.as_bytes().len(), path)?;
            let field = json::get_text(value).and_then(|document| json::get_field(document, path));
            let operand = json::decode_text(operand)?;
            let is_match = field.is_some_and(|field| json::evaluate_comparison(field, *comparison, operand));
            (!is_match).then(|| FailureReason::FieldMismatch { path: path.clone() })
        }
    };
    failure.map_or(Ok(()), |reason| Err(view.create_rejection(table, key.as_bytes(), reason, record)))
}

/// The row's stored value after `mutation`.
fn apply_mutation(
    view: &mut View<'_, '_>,
    table: &Table,
    Mutation { key, kind, .. }: &Mutation,
    current: Option<&Record>,
) -> Result<Option<StoredValue>, Stop> {
    let reject =
        |view: &View<'_, '_>, reason| Err(view.create_rejection(table, key.as_bytes(), reason, current.cloned()));
    let create_error = |problem: String| InvalidInput(format!("row {key} of table {:?}: {problem}", table.name));
    let time = view.time;
    let get_expiry =
        |ttl_ms: &Option<u64>| ttl_ms.map(|ttl_ms| Timestamp(time.0.saturating_add(ttl_ms)).min(MAX_EXPIRY));
    let live_value = get_live_value(view, current);
    let current_expiry = live_value.and(current).and_then(|record| record.value.get_expiry());
    let (value, expires_at) = match (kind, live_value) {
        (MutationKind::Create { .. }, Some(_)) => return reject(view, FailureReason::RowExists),
        (MutationKind::Create { value, ttl_ms } | MutationKind::Put { value, ttl_ms }, _) => {
            (value.clone(), get_expiry(ttl_ms))
        }
        (MutationKind::Delete, _) => return Ok(create_removed_value(table)),
        (MutationKind::Update(_) | MutationKind::SetExpiry { .. }, None) => {
            return reject(view, FailureReason::RowAbsent);
        }
        (MutationKind::SetExpiry { ttl_ms }, Some(value)) => (value.clone(), get_expiry(ttl_ms)),
        (MutationKind::Update(updates), Some(value)) => {
            let mut value = value.clone();
            for update in updates {
                view.count_evaluation(value.as_bytes().len(), &update.path)?;
                let field = update.value.as_deref().map(json::decode_text).transpose()?;
                value = replace_field(&value, &update.path, field).map_err(create_error)?;
            }
            (value, current_expiry)
        }
        (MutationKind::Increment { path, delta, floor, ceiling }, _) => {
            let empty_object = Value::Json(Bytes::from_static(b"{}"));
            let value = live_value.unwrap_or(&empty_object);
            view.count_evaluation(value.as_bytes().len(), path)?;
            let field = json::get_text(value).and_then(|document| json::get_field(document, path));
            let count = field.map_or(Some(0), json::parse_integer);
            let count = count.ok_or_else(|| create_error(format!("field {path:?} is not a 64-bit integer")))?;
            let sum = i128::from(count) + i128::from(*delta);
            if floor.is_some_and(|floor| sum < floor.into()) {
                return reject(view, FailureReason::BelowFloor { path: path.clone() });
            } else if ceiling.is_some_and(|ceiling| sum > ceiling.into()) {
                return reject(view, FailureReason::AboveCeiling { path: path.clone() });
            }
            let sum = i64::try_from(sum).map_err(|_| create_error(format!("field {path:?} overflows 64 bits")))?;
            (replace_field(value, path, Some(&sum.to_string())).map_err(create_error)?, current_expiry)
        }
    };
    Ok(Some(StoredValue::Live { value, expires_at }))
}

fn replace_field(value: &Value, path: &str, field: Option<&str>) -> Result<Value, String> {
    let document = json::get_text(value).and_then(|document| json::replace_field(document, path, field));
    let document = document.ok_or_else(|| format!("field {path:?} is not inside a JSON object"))?;
    if document.len() > MAX_VALUE_BYTES {
        return Err(format!("the updated value has {} bytes; the limit is {MAX_VALUE_BYTES}", document.len()));
    }
    json::validate_depth(document.as_bytes()).map_err(|error| error.0)?;
    Ok(Value::Json(document.into()))
}

fn get_live_value<'a>(view: &View<'_, '_>, record: Option<&'a Record>) -> Option<&'a Value> {
    record?.value.get_live_value(view.time)
}
