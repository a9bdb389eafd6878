//! Conversion of results and errors into the classes of `slotdb._types` and `slotdb._errors`.

use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::IntoPyDict;
use pyo3::types::{PyBytes, PyList, PyTuple};
use slotdb::json::{JsonFailedCheck, JsonPage, JsonVerdict, encode_range_token};
use slotdb::model::KeyPartRef;
use slotdb::{
    Conflict, CursorPage, FailedCheck, IndexInfo, InsertReceipt, Key, KeyVerdict, MutationResult, NodeStatus, Outcome,
    Page, Position, RetentionStatus, Row, SubscriptionStatus, TableChange, TableChangeKind, TableChangeSet, TableInfo,
    Value, Verdict,
};

use crate::errors::convert_error;
use crate::imports::get_imports;
use crate::objects::decode_json;

/// Creates a dataclass of `slotdb._types` from a tuple of its fields.
macro_rules! create_instance {
    ($py:expr, $name:ident, $fields:expr) => {
        get_imports($py)?.dataclasses.$name.create_instance(&$fields.into_pyobject($py)?)
    };
}

/// Implements [`ToPython`] with one expression for each type.
macro_rules! implement_to_python {
    ($($source:ty => |$value:pat_param, $py:ident| $body:expr;)+) => {$(
        impl ToPython for $source {
            fn to_python<'py>(&self, $py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
                let $value = self;
                $body
            }
        }
    )+};
}

pub trait ToPython {
    fn to_python<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>>;
}

impl<T: ToPython> ToPython for Option<T> {
    fn to_python<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        self.as_ref().map(|value| value.to_python(py)).transpose()?.into_bound_py_any(py)
    }
}

impl<T: ToPython> ToPython for Vec<T> {
    fn to_python<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        Ok(PyList::new(py, self.iter().map(|value| value.to_python(py)).collect::<PyResult<Vec<_>>>()?)?.into_any())
    }
}

implement_to_python! {
    () => |_, py| Ok(py.None().into_bound(py));
    u64 => |number, py| number.into_bound_py_any(py);
    Position => |position, py| position.0.into_bound_py_any(py);
    Key => |key, py| {
        let parts = key.decode_parts().map(|part| match part.map_err(|error| convert_error(py, error.into()))? {
            KeyPartRef::Bytes(bytes) => PyBytes::new(py, &bytes).into_bound_py_any(py),
            KeyPartRef::String(text) => text.into_bound_py_any(py),
            KeyPartRef::Integer(integer) => integer.into_bound_py_any(py),
            KeyPartRef::Decimal(decimal) => decode_json(py, decimal.to_string().as_bytes()),
            KeyPartRef::Boolean(boolean) => boolean.into_bound_py_any(py),
        });
        Ok(PyTuple::new(py, parts.collect::<PyResult<Vec<_>>>()?)?.into_any())
    };
    Value => |value, py| match value {
        Value::Json(text) => decode_json(py, text),
        Value::Bytes(bytes) => Ok(PyBytes::new(py, bytes).into_any()),
    };
    Row => |Row { key, value, version, expires_at }, py| {
        let unfolded_value = (version.0 == 0).then(|| PyBytes::new(py, value.as_bytes()));
        let arguments = (key.to_python(py)?, value.to_python(py)?, version.0, expires_at.map(|time| time.0), unfolded_value);
        create_instance!(py, Row, arguments)
    };
    Page => |page, py| create_page(page, page.rows.to_python(py)?);
    CursorPage => |CursorPage { page, cursor }, py| {
        create_instance!(py, CursorPage, (page.rows.to_python(py)?, page.position.0, encode_range_token(&page.to_check()), cursor))
    };
    JsonPage => |JsonPage { body, position, cursor }, py| {
        create_instance!(py, JsonPage, (PyBytes::new(py, body), position.0, cursor))
    };
    FailedCheck => |check, py| {
        let JsonFailedCheck { table, key, reason, path, index, .. } = check.clone().into();
        let arguments = (&*table, key.0.to_python(py)?, reason, check.row.to_python(py)?, path, index.as_deref());
        create_instance!(py, FailedCheck, arguments)
    };
    Verdict => |verdict, py| {
        let JsonVerdict { outcome, position, intent_id, message, .. } = verdict.clone().into();
        let failed_check = verdict.get_failed_check().map(|check| check.to_python(py)).transpose()?;
        create_instance!(py, Verdict, (intent_id, position.0, outcome, failed_check, verdict.results.to_python(py)?, verdict.are_results_lost, message))
    };
    KeyVerdict => |verdict, py| {
        let JsonVerdict { outcome, position, message, .. } = verdict.clone().into();
        let failed_check = if let Outcome::Rejected(check) = &verdict.outcome { Some(check.to_python(py)?) } else { None };
        create_instance!(py, KeyVerdict, (position.0, outcome, failed_check, verdict.results.to_python(py)?, verdict.are_results_lost, message))
    };
    MutationResult => |result, py| match result {
        MutationResult::Counter(value) => value.into_bound_py_any(py),
        MutationResult::Keys(keys) => keys.to_python(py),
    };
    InsertReceipt => |InsertReceipt { verdict }, py| {
        create_instance!(py, InsertReceipt, (verdict.to_python(py)?,))
    };
    TableChange => |TableChange { table, key, kind, previous }, py| {
        let (value, expires_at) = match kind {
            TableChangeKind::Put { value, expires_at } => (Some(value.to_python(py)?), expires_at.map(|time| time.0)),
            TableChangeKind::Delete | TableChangeKind::Expire => (None, None),
        };
        let (table, is_expired) = (jiter::cached_py_string(py, table), *kind == TableChangeKind::Expire);
        let fields = (key.to_python(py)?, value.is_none(), value, expires_at, table, is_expired, previous.to_python(py)?);
        create_instance!(py, Change, fields)
    };
    TableChangeSet => |TableChangeSet { position, time, changes }, py| {
        create_instance!(py, ChangeSet, (position.0, time.0, changes.to_python(py)?))
    };
    Conflict => |Conflict { position, intent_id, insert }, py| {
        let (key, value) = (insert.key.to_python(py)?, insert.value.to_python(py)?);
        create_instance!(py, Conflict, (position.0, intent_id.to_string(), &*insert.table, key, value))
    };
    IndexInfo => |IndexInfo { name, paths, is_unique, is_ready, build_error, included_paths }, py| {
        create_instance!(py, IndexInfo, (&**name, paths, is_unique, is_ready, build_error, included_paths))
    };
    TableInfo => |TableInfo { name, options, indexes, declared_fields, pending_schema: _ }, py| {
        let fields = declared_fields.iter().map(|field| (&field.path, field.format_type())).into_py_dict(py)?;
        create_instance!(py, TableInfo, (&**name, options.direct, indexes.to_python(py)?, fields))
    };
    SubscriptionStatus => |SubscriptionStatus { name, tables, position, lag_ms, error }, py| {
        create_instance!(py, SubscriptionStatus, (name, tables, position.0, lag_ms, error))
    };
    RetentionStatus => |status, py| Value::from(serde_json::json!(status)).to_python(py);
    NodeStatus => |status, py| Value::from(serde_json::json!(status)).to_python(py);
}

/// A `Page` with the position and the check of `page`.
pub fn create_page<'py>(page: &Page, rows: Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    let py = rows.py();
    create_instance!(py, Page, (rows, page.position.0, encode_range_token(&page.to_check())))
}
