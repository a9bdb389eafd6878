//! The transaction builder and the serializable transaction.

use std::sync::Mutex;

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict};
use slotdb::model::{FieldUpdate, MutationKind};
use slotdb::{Allocation, Check, Condition, Lookup, Position, Row, Value};

use crate::arguments::{
    parse_bounds, parse_comparison, parse_key, parse_keys, parse_optional_duration, parse_ranges, parse_scan,
    parse_signed, parse_unsigned, parse_value,
};
use crate::calls::Sequence;
use crate::encoder::encode_json;
use crate::errors::{convert_error, create_input_error};
use crate::objects::FractionType;
use crate::operation::Operation;
use crate::results::ToPython;
use crate::runtime::lock_mutex;

type Any<'py> = Bound<'py, PyAny>;
type Selection<'py> = (String, Option<Any<'py>>, Option<Any<'py>>, Any<'py>, bool);

/// The `Option` is empty only while a step is applied.
#[pyclass(frozen, module = "slotdb._native")]
pub struct TransactionBuilder(Mutex<Option<slotdb::TransactionBuilder>>, FractionType);

impl TransactionBuilder {
    pub fn new(builder: slotdb::TransactionBuilder, fraction_type: FractionType) -> Self {
        Self(Mutex::new(Some(builder)), fraction_type)
    }

    /// Converts the key, then applies `step`, which must not call Python.
    fn apply_step(
        &self,
        key: &Any<'_>,
        step: impl FnOnce(slotdb::TransactionBuilder, slotdb::Key) -> slotdb::TransactionBuilder,
    ) -> PyResult<()> {
        let key = parse_key(key)?;
        let mut builder = lock_mutex(&self.0);
        *builder = builder.take().map(|builder| step(builder, key));
        Ok(())
    }
}

#[pymethods]
impl TransactionBuilder {
    fn check_absent(&self, table: &str, key: &Any<'_>) -> PyResult<()> {
        self.apply_step(key, |builder, key| builder.check_absent(table, key))
    }

    fn check_exists(&self, table: &str, key: &Any<'_>) -> PyResult<()> {
        self.apply_step(key, |builder, key| builder.check_exists(table, key))
    }

    fn check_version(&self, table: &str, key: &Any<'_>, version: &Any<'_>) -> PyResult<()> {
        let version = parse_unsigned("version", version)?;
        self.apply_step(key, |builder, key| builder.check_version(table, key, Position(version)))
    }

    /// Checks a row that was read before its fold; `encoded_value` is the value as it was stored.
    fn check_unfolded(
        &self,
        table: &str,
        key: &Any<'_>,
        encoded_value: &Bound<'_, PyBytes>,
        is_json: bool,
    ) -> PyResult<()> {
        let bytes = encoded_value.as_bytes().to_vec().into();
        let value = if is_json { Value::Json(bytes) } else { Value::Bytes(bytes) };
        self.apply_step(key, |builder, key| {
            let row = Some(Row { key: key.clone(), value, version: Position(0), expires_at: None });
            builder.check_unchanged(&Lookup { table: table.into(), key, row, position: Position(0) })
        })
    }

    fn check_field(&self, table: &str, key: &Any<'_>, path: String, operator: &str, operand: &Any<'_>) -> PyResult<()> {
        let (comparison, operand) = (parse_comparison(operator)?, encode_json("operand", operand)?.into());
        let condition = Condition::Field { path, comparison, operand };
        self.apply_step(key, |builder, key| builder.add_check(Check::Row { table: table.into(), key, condition }))
    }

    fn check_range(&self, token: &str) -> PyResult<()> {
        let check = slotdb::json::decode_range_token(token).map_err(|error| create_input_error(error.0))?;
        let mut builder = lock_mutex(&self.0);
        *builder = builder.take().map(|builder| builder.add_check(check));
        Ok(())
    }

    fn create(&self, table: &str, key: &Any<'_>, value: &Any<'_>, ttl: Option<&Any<'_>>) -> PyResult<()> {
        let (value, ttl) = (parse_value(value)?, parse_optional_duration("ttl", ttl)?);
        self.apply_step(key, |builder, key| match ttl {
            Some(ttl) => builder.create_with_ttl(table, key, value, ttl),
            None => builder.create(table, key, value),
        })
    }

    fn put(&self, table: &str, key: &Any<'_>, value: &Any<'_>, ttl: Option<&Any<'_>>) -> PyResult<()> {
        let (value, ttl) = (parse_value(value)?, parse_optional_duration("ttl", ttl)?);
        self.apply_step(key, |builder, key| match ttl {
            Some(ttl) => builder.put_with_ttl(table, key, value, ttl),
            None => builder.put(table, key, value),
        })
    }

    fn delete(&self, table: &str, key: &Any<'_>) -> PyResult<()> {
        self.apply_step(key, |builder, key| builder.delete(table, key))
    }

    fn update(
        &self,
        table: &str,
        key: &Any<'_>,
        fields: Sequence<(String, Any<'_>)>,
        removed: Sequence<String>,
    ) -> PyResult<()> {
        let updates = parse_updates(fields, removed)?;
        self.apply_step(key, |builder, key| builder.add_mutation(table, key, MutationKind::Update(updates)))
    }

    fn increment(
        &self,
        table: &str,
        key: &Any<'_>,
        path: &str,
        delta: &Any<'_>,
        floor: Option<&Any<'_>>,
        ceiling: Option<&Any<'_>>,
    ) -> PyResult<()> {
        let (delta, floor, ceiling) = parse_increment(delta, floor, ceiling)?;
        self.apply_step(key, |builder, key| builder.increment_within(table, key, path, delta, floor, ceiling))
    }

    fn set_expiry(&self, table: &str, key: &Any<'_>, ttl: Option<&Any<'_>>) -> PyResult<()> {
        let ttl = parse_optional_duration("ttl", ttl)?;
        self.apply_step(key, |builder, key| builder.set_expiry(table, key, ttl))
    }

    fn delete_range(&self, table: &str, bounds: &Any<'_>, limit: Option<&Any<'_>>) -> PyResult<()> {
        let [prefix, start, end] = parse_bounds(bounds)?;
        let range = slotdb::create_deleted_range(prefix, start, end)
            .map_err(|error| convert_error(bounds.py(), error.into()))?;
        let limit = limit.map(|limit| parse_unsigned("limit", limit)).transpose()?;
        let mut builder = lock_mutex(&self.0);
        *builder = builder.take().map(|builder| builder.delete_range(table, range, limit));
        Ok(())
    }

    /// `selection` is the pool, the prefix, the ranges, the count and whether the keys must be adjacent.
    fn allocate(&self, table: &str, value: &Any<'_>, selection: Selection<'_>, ttl: Option<&Any<'_>>) -> PyResult<()> {
        let (pool, prefix, ranges, count, is_adjacent) = selection;
        let allocation = Allocation::new(&pool, parse_unsigned("count", &count)?, parse_value(value)?);
        let allocation =
            Allocation { ranges: parse_ranges(prefix.as_ref(), ranges.as_ref())?, is_adjacent, ..allocation };
        let allocation = parse_optional_duration("ttl", ttl)?.into_iter().fold(allocation, Allocation::ttl);
        let mut builder = lock_mutex(&self.0);
        *builder = builder.take().map(|builder| builder.allocate(table, allocation));
        Ok(())
    }

    fn commit(&self) -> Operation {
        Operation::new(lock_mutex(&self.0).clone().expect("no step is in progress").commit()).with_fraction_type(self.1)
    }
}

#[pyclass(frozen, module = "slotdb._native")]
pub struct ReadWriteTransaction(pub slotdb::ReadWriteTransaction, pub FractionType);

impl ToPython for slotdb::ReadWriteTransaction {
    fn to_python<'py>(&self, py: Python<'py>) -> PyResult<Any<'py>> {
        ReadWriteTransaction(self.clone(), FractionType::get_current()).into_bound_py_any(py)
    }
}

#[pymethods]
impl ReadWriteTransaction {
    fn get_many(&self, keys: &Any<'_>) -> PyResult<Operation> {
        let (transaction, keys) = (self.0.clone(), parse_keys(keys)?);
        Ok(Operation::new(async move { transaction.get_many(keys).await }).with_fraction_type(self.1))
    }

    fn scan(&self, table: &str, options: &Bound<'_, PyDict>) -> PyResult<Operation> {
        let (transaction, scan) = (self.0.clone(), parse_scan(table, options)?);
        Ok(Operation::new(async move { transaction.scan(scan).await }).with_fraction_type(self.1))
    }

    fn put(&self, py: Python<'_>, table: &str, key: &Any<'_>, value: &Any<'_>, ttl: Option<&Any<'_>>) -> PyResult<()> {
        let (key, value) = (parse_key(key)?, parse_value(value)?);
        let result = match parse_optional_duration("ttl", ttl)? {
            Some(ttl) => self.0.put_with_ttl(table, key, value, ttl),
            None => self.0.put(table, key, value),
        };
        result.map_err(|error| convert_error(py, error))
    }

    fn replace(&self, py: Python<'_>, table: &str, key: &Any<'_>, value: &Any<'_>) -> PyResult<()> {
        self.0.replace(table, parse_key(key)?, parse_value(value)?).map_err(|error| convert_error(py, error))
    }

    fn update(
        &self,
        table: &str,
        key: &Any<'_>,
        fields: Sequence<(String, Any<'_>)>,
        removed: Sequence<String>,
    ) -> PyResult<()> {
        let result = self.0.update(table, parse_key(key)?, parse_updates(fields, removed)?);
        result.map_err(|error| convert_error(key.py(), error))
    }

    fn delete(&self, py: Python<'_>, table: &str, key: &Any<'_>) -> PyResult<()> {
        self.0.delete(table, parse_key(key)?).map_err(|error| convert_error(py, error))
    }

    fn increment(
        &self,
        table: &str,
        key: &Any<'_>,
        path: &str,
        delta: &Any<'_>,
        floor: Option<&Any<'_>>,
        ceiling: Option<&Any<'_>>,
    ) -> PyResult<()> {
        let (delta, floor, ceiling) = parse_increment(delta, floor, ceiling)?;
        let result = self.0.increment_within(table, parse_key(key)?, path, delta, floor, ceiling);
        result.map_err(|error| convert_error(key.py(), error))
    }

    fn use_idempotency_key(&self, idempotency_key: String) -> Operation {
        let transaction = self.0.clone();
        Operation::new(async move { transaction.use_idempotency_key(&idempotency_key).await })
            .with_fraction_type(self.1)
    }

    /// The verdict that the commit has given the idempotency key.
    fn get_key_verdict<'py>(&self, py: Python<'py>) -> PyResult<Any<'py>> {
        self.0.get_verdict().map(slotdb::KeyVerdict::from).to_python(py)
    }

    /// Gives `None` if the attempt committed, or else the next attempt.
    fn commit_or_retry(&self) -> Operation {
        let transaction = self.0.clone();
        Operation::new(async move { transaction.commit_or_retry().await }).with_fraction_type(self.1)
    }

    fn abort(&self) {
        self.0.abort();
    }
}

fn parse_increment(
    delta: &Any<'_>,
    floor: Option<&Any<'_>>,
    ceiling: Option<&Any<'_>>,
) -> PyResult<(i64, Option<i64>, Option<i64>)> {
    let parse_bound = |name, bound: Option<&Any<'_>>| bound.map(|bound| parse_signed(name, bound)).transpose();
    Ok((parse_signed("delta", delta)?, parse_bound("floor", floor)?, parse_bound("ceiling", ceiling)?))
}

fn parse_updates(fields: Sequence<(String, Any<'_>)>, removed: Sequence<String>) -> PyResult<Vec<FieldUpdate>> {
    let texts = fields.0.into_iter().map(|(path, value)| {
        let text = encode_json(format_args!("fields[{path:?}]"), &value)?;
        Ok((path, text.into()))
    });
    slotdb::create_field_updates(texts.collect::<PyResult<Vec<_>>>()?, removed.0)
        .map_err(|error| create_input_error(error.0))
}
