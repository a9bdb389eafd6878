//! A transaction as JSON.
//!
//! An unknown field, or one that does not apply to its check or mutation, is an error: ignoring a
//! misspelled condition would commit a write that the caller meant to guard.

use bytes::Bytes;
use serde::Deserialize;

use super::allocation::{JsonRange, parse_ranges};
use super::deserialize_present;
use super::{FromObject, JsonKey, JsonMembers, JsonText, decode_base64, decode_range_token};
use crate::model::{FieldUpdate, MutationKind, Name, RangeDeletion};
use crate::{
    Allocation, Check, Comparison, Condition, Database, InvalidInput, Key, Position, TransactionBuilder, Value,
    create_deleted_range, create_field_updates,
};

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JsonTransaction {
    #[serde(default)]
    checks: Vec<FromObject<JsonCheck>>,
    /// Tokens from scans; each requires that the scanned range is unchanged.
    #[serde(default)]
    range_checks: Vec<String>,
    #[serde(default)]
    mutations: Vec<FromObject<JsonMutation>>,
    pub idempotency_key: Option<String>,
}

impl JsonTransaction {
    pub fn into_builder(self, database: &Database) -> Result<TransactionBuilder, InvalidInput> {
        let mut builder = database.transaction();
        for (index, FromObject(mut check)) in self.checks.into_iter().enumerate() {
            let condition = check.take_condition().map_err(|error| prefix_error("checks", index, &error))?;
            builder = builder.add_check(Check::Row { table: check.table, key: check.key.0, condition });
        }
        for (index, token) in self.range_checks.iter().enumerate() {
            let check = decode_range_token(token).map_err(|error| prefix_error("range_checks", index, &error))?;
            builder = builder.add_check(check);
        }
        for (index, FromObject(mut mutation)) in self.mutations.into_iter().enumerate() {
            let (key, kind) = mutation.take_fields().map_err(|error| prefix_error("mutations", index, &error))?;
            builder = builder.add_mutation(&mutation.table, key, kind);
        }
        Ok(match self.idempotency_key {
            Some(idempotency_key) => builder.idempotency_key(idempotency_key),
            None => builder,
        })
    }
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonCheck {
    table: Name,
    key: JsonKey,
    condition: ConditionName,
    version: Option<Position>,
    path: Option<String>,
    #[serde(default, deserialize_with = "deserialize_present")]
    value: Option<JsonText>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
enum ConditionName {
    Absent,
    Exists,
    Version,
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl JsonCheck {
    fn take_condition(&mut self) -> Result<Condition, InvalidInput> {
        let condition = match self.condition {
            ConditionName::Absent => Condition::Absent,
            ConditionName::Exists => Condition::Exists,
            ConditionName::Version => Condition::Version(take_field(&mut self.version, "version")?),
            ConditionName::Equal => self.take_comparison(Comparison::Equal)?,
            ConditionName::NotEqual => self.take_comparison(Comparison::NotEqual)?,
            ConditionName::Less => self.take_comparison(Comparison::Less)?,
            ConditionName::LessOrEqual => self.take_comparison(Comparison::LessOrEqual)?,
            ConditionName::Greater => self.take_comparison(Comparison::Greater)?,
            ConditionName::GreaterOrEqual => self.take_comparison(Comparison::GreaterOrEqual)?,
        };
        let remaining =
            [("version", self.version.is_some()), ("path", self.path.is_some()), ("value", self.value.is_some())];
        reject_remaining_fields(&remaining).map(|()| condition)
    }

    fn take_comparison(&mut self, comparison: Comparison) -> Result<Condition, InvalidInput> {
        let operand = convert_to_bytes(take_field(&mut self.value, "value")?);
        Ok(Condition::Field { path: take_field(&mut self.path, "path")?, comparison, operand })
    }
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonMutation {
    op: MutationName,
    table: Name,
    key: Option<JsonKey>,
    #[serde(default, deserialize_with = "deserialize_present")]
    value: Option<JsonText>,
    value_base64: Option<String>,
    ttl_ms: Option<u64>,
    set: Option<JsonMembers>,
    remove: Option<Vec<String>>,
    path: Option<String>,
    delta: Option<i64>,
    pool: Option<Name>,
    // A bound or limit that is `null` is an error, because it would widen the range.
    #[serde(default, deserialize_with = "deserialize_present")]
    floor: Option<i64>,
    #[serde(default, deserialize_with = "deserialize_present")]
    ceiling: Option<i64>,
    #[serde(default, deserialize_with = "deserialize_present")]
    prefix: Option<JsonKey>,
    #[serde(default, deserialize_with = "deserialize_present")]
    start: Option<JsonKey>,
    #[serde(default, deserialize_with = "deserialize_present")]
    end: Option<JsonKey>,
    #[serde(default, deserialize_with = "deserialize_present")]
    limit: Option<u32>,
    ranges: Option<Vec<FromObject<JsonRange>>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    count: Option<u32>,
    adjacent: Option<bool>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
enum MutationName {
    Create,
    Put,
    Delete,
    Update,
    Increment,
    SetExpiry,
    Allocate,
    DeleteRange,
}

impl JsonMutation {
    fn take_fields(&mut self) -> Result<(Key, MutationKind), InvalidInput> {
        let key = match self.op {
            MutationName::Allocate | MutationName::DeleteRange => Key::default(),
            _ => take_field(&mut self.key, "key")?.0,
        };
        let mut take_value = || parse_value_fields(self.value.take(), self.value_base64.take());
        let kind = match self.op {
            MutationName::Create => MutationKind::Create { value: take_value()?, ttl_ms: self.ttl_ms.take() },
            MutationName::Put => MutationKind::Put { value: take_value()?, ttl_ms: self.ttl_ms.take() },
            MutationName::Delete => MutationKind::Delete,
            MutationName::DeleteRange => {
                let bounds = [&mut self.prefix, &mut self.start, &mut self.end].map(|bound| Some(bound.take()?.0));
                let [prefix, start, end] = bounds;
                MutationKind::DeleteRange(Box::new(RangeDeletion {
                    range: create_deleted_range(prefix, start, end)?,
                    limit: self.limit.take(),
                }))
            }
            MutationName::Update => MutationKind::Update(parse_update_fields(self.set.take(), self.remove.take())?),
            MutationName::Increment => MutationKind::Increment {
                path: take_field(&mut self.path, "path")?,
                delta: take_field(&mut self.delta, "delta")?,
                floor: self.floor.take(),
                ceiling: self.ceiling.take(),
            },
            MutationName::SetExpiry => MutationKind::SetExpiry { ttl_ms: self.ttl_ms.take() },
            MutationName::Allocate => MutationKind::Allocate(Box::new(Allocation {
                value: take_value()?,
                pool: take_field(&mut self.pool, "pool")?,
                ranges: parse_ranges(self.prefix.take(), self.ranges.take())?,
                count: self.count.take().unwrap_or(1),
                is_adjacent: self.adjacent.take().unwrap_or(false),
                ttl_ms: self.ttl_ms.take(),
            })),
        };
        reject_remaining_fields(&[
            ("key", self.key.is_some()),
            ("value", self.value.is_some()),
            ("value_base64", self.value_base64.is_some()),
            ("ttl_ms", self.ttl_ms.is_some()),
            ("set", self.set.is_some()),
            ("remove", self.remove.is_some()),
            ("path", self.path.is_some()),
            ("delta", self.delta.is_some()),
            ("floor", self.floor.is_some()),
            ("ceiling", self.ceiling.is_some()),
            ("pool", self.pool.is_some()),
            ("prefix", self.prefix.is_some()),
            ("start", self.start.is_some()),
            ("end", self.end.is_some()),
            ("limit", self.limit.is_some()),
            ("ranges", self.ranges.is_some()),
            ("count", self.count.is_some()),
            ("adjacent", self.adjacent.is_some()),
        ])?;
        Ok((key, kind))
    }
}

/// Converts the fields `value` and `value_base64`, exactly one of which must be present.
pub fn parse_value_fields(value: Option<JsonText>, value_base64: Option<String>) -> Result<Value, InvalidInput> {
    match (value, value_base64) {
        (Some(json), None) => Ok(Value::Json(convert_to_bytes(json))),
        (None, Some(text)) => decode_base64(&text).map(Value::from),
        _ => Err(InvalidInput::new("exactly one of the fields value and value_base64 is required")),
    }
}

/// Converts the fields `set` and `remove` of an update.
pub fn parse_update_fields(
    set: Option<JsonMembers>,
    remove: Option<Vec<String>>,
) -> Result<Vec<FieldUpdate>, InvalidInput> {
    let fields = set.into_iter().flat_map(|members| members.0).map(|(path, json)| (path, convert_to_bytes(json)));
    create_field_updates(fields, remove.into_iter().flatten())
}

fn convert_to_bytes(json: JsonText) -> Bytes {
    json.0.into()
}

fn take_field<T>(field: &mut Option<T>, name: &str) -> Result<T, InvalidInput> {
    field.take().ok_or_else(|| InvalidInput::new(format!("the field {name} is required")))
}

fn reject_remaining_fields(fields: &[(&str, bool)]) -> Result<(), InvalidInput> {
    match fields.iter().find(|(_, is_present)| *is_present) {
        Some((name, _)) => Err(InvalidInput::new(format!("the field {name} does not apply here"))),
        None => Ok(()),
    }
}

fn prefix_error(list_name: &str, index: usize, error: &InvalidInput) -> InvalidInput {
    InvalidInput::new(format!("{list_name}[{index}]: {error}"))
}
