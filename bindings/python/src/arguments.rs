//! Conversion of Python arguments. A key, value or option that cannot be converted raises `InvalidInputError`.

use std::time::Duration;

use pyo3::exceptions::{PyOverflowError, PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedStr;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyString, PyTuple};
use slotdb::{
    Comparison, Consistency, Decimal, FieldFilter, InvalidInput, Key, KeyPart, KeyRange, Position, Route, Scan,
    Timestamp, Value,
};

use crate::calls::{Sequence, call_python, collect_items, format_representation};
use crate::encoder::{convert_to_text, encode_json};
use crate::errors::{create_input_error, get_type_name};
use crate::imports::get_imports;
use crate::objects::is_decimal;

/// A tuple of parts, or one part.
pub fn parse_key(key: &Bound<'_, PyAny>) -> PyResult<Key> {
    parse_parts(key, parse_key_part)
}

fn parse_parts(key: &Bound<'_, PyAny>, parse_part: impl Fn(&Bound<'_, PyAny>) -> PyResult<KeyPart>) -> PyResult<Key> {
    let parts = match key.cast::<PyTuple>() {
        Ok(tuple) => tuple.iter().map(|part| parse_part(&part)).collect::<PyResult<_>>()?,
        Err(_) => vec![parse_part(key)?],
    };
    Ok(Key::from_parts(parts))
}

fn parse_key_part(part: &Bound<'_, PyAny>) -> PyResult<KeyPart> {
    if part.is_instance_of::<PyString>() {
        part.extract().map(KeyPart::String).map_err(|_| create_input_error("a key part contains a lone surrogate"))
    } else if part.is_instance_of::<PyBool>() {
        part.extract().map(KeyPart::Boolean)
    } else if part.is_instance_of::<PyInt>() {
        parse_signed("an int key part", part).map(KeyPart::Integer)
    } else if let Ok(bytes) = part.cast::<PyBytes>() {
        Ok(KeyPart::Bytes(bytes.as_bytes().to_vec()))
    } else if let Some(text) = convert_to_text(part)? {
        Ok(KeyPart::String(text))
    } else {
        let type_name = get_type_name(part);
        Err(create_input_error(format!(
            "a key part must be str, int, bool, bytes, UUID, datetime or date, not {type_name}"
        )))
    }
}

/// A key part, or any number. A number has the digits that a row value would store for it.
fn parse_bound_part(part: &Bound<'_, PyAny>) -> PyResult<KeyPart> {
    let is_other_number = (part.is_instance_of::<PyInt>() && part.extract::<i64>().is_err())
        || part.is_instance_of::<PyFloat>()
        || is_decimal(part)?;
    if !is_other_number {
        return parse_key_part(part);
    }
    let decimal = String::from_utf8_lossy(&encode_json("bound", part)?).parse::<Decimal>();
    decimal.map(KeyPart::from).map_err(|error| create_input_error(error.0))
}

pub fn parse_keys(keys: &Bound<'_, PyAny>) -> PyResult<Vec<(String, Key)>> {
    let parse_entry = |entry: Bound<'_, PyAny>| {
        let (table, key): (String, Bound<'_, PyAny>) = entry.extract()?;
        Ok((table, parse_key(&key)?))
    };
    collect_items(keys)?.iter().map(parse_entry).collect()
}

pub fn parse_value(value: &Bound<'_, PyAny>) -> PyResult<Value> {
    match value.cast::<PyBytes>() {
        Ok(bytes) => Ok(bytes.as_bytes().to_vec().into()),
        Err(_) => encode_json("value", value).map(|text| Value::Json(text.into())),
    }
}

/// Refuses a `bool`, which Python would convert to 0 or 1. `expected` describes `T`.
/// `convert` is the Python function that gives a built-in number for an object of another type.
fn parse_number<'py, T: FromPyObjectOwned<'py>>(
    name: &str,
    expected: &str,
    value: &Bound<'py, PyAny>,
    convert: &Py<PyAny>,
) -> PyResult<T> {
    let py = value.py();
    let is_built_in = value.is_exact_instance_of::<PyInt>() || value.is_exact_instance_of::<PyFloat>();
    let number = if is_built_in { Ok(value.clone()) } else { call_python(convert.bind(py), (value,)) };
    match number.and_then(|number| number.extract::<T>().map_err(Into::into)) {
        Ok(number) if !value.is_instance_of::<PyBool>() => Ok(number),
        // `__index__` and `__float__` can be Python code, in which a signal handler can raise.
        Err(error)
            if !error.matches(
                py,
                (py.get_type::<PyTypeError>(), py.get_type::<PyValueError>(), py.get_type::<PyOverflowError>()),
            )? =>
        {
            Err(error)
        }
        _ => Err(create_argument_error(name, expected, value)),
    }
}

fn create_argument_error(name: &str, expected: &str, value: &Bound<'_, PyAny>) -> PyErr {
    let representation = match format_representation(value) {
        Ok(text) => text,
        // An `int` with too many digits has none.
        Err(error) if error.is_instance_of::<PyValueError>(value.py()) => String::new(),
        Err(error) => return error,
    };
    create_input_error(format!("{name} must be {expected}, not {} {representation:.80}", get_type_name(value)))
}

pub fn parse_signed(name: &str, value: &Bound<'_, PyAny>) -> PyResult<i64> {
    parse_number(name, "a signed 64-bit integer", value, &get_imports(value.py())?.convert_to_integer)
}

pub fn parse_unsigned<T: TryFrom<u64>>(name: &str, value: &Bound<'_, PyAny>) -> PyResult<T> {
    let convert = &get_imports(value.py())?.convert_to_integer;
    let integer: u64 = parse_number(name, "an unsigned 64-bit integer", value, convert)?;
    integer.try_into().map_err(|_| create_argument_error(name, &format!("below 2**{}", 8 * size_of::<T>()), value))
}

/// A positive number of seconds gives a positive duration.
pub fn parse_duration(name: &str, value: &Bound<'_, PyAny>) -> PyResult<Duration> {
    const EXPECTED: &str = "a finite, non-negative number of seconds";
    let seconds: f64 = parse_number(name, EXPECTED, value, &get_imports(value.py())?.convert_to_float)?;
    let duration = Duration::try_from_secs_f64(seconds).map_err(|_| create_argument_error(name, EXPECTED, value))?;
    Ok(duration.max(Duration::from_nanos((seconds > 0.0).into())))
}

pub fn parse_optional_duration(name: &str, seconds: Option<&Bound<'_, PyAny>>) -> PyResult<Option<Duration>> {
    seconds.map(|seconds| parse_duration(name, seconds)).transpose()
}

pub fn parse_route(route: &str) -> PyResult<Route> {
    match route {
        "auto" => Ok(Route::Auto),
        "direct" => Ok(Route::Direct),
        "log" => Ok(Route::Log),
        _ => Err(create_input_error(format!("route must be \"auto\", \"direct\" or \"log\", not {route:?}"))),
    }
}

pub fn parse_consistency(
    name: Option<&str>,
    at_position: Option<&Bound<'_, PyAny>>,
    at_time_ms: Option<&Bound<'_, PyAny>>,
) -> PyResult<Option<Consistency>> {
    match (name, at_position, at_time_ms) {
        (None, None, None) => Ok(None),
        (Some("strong"), None, None) => Ok(Some(Consistency::Strong)),
        (Some("strong_snapshot"), None, None) => Ok(Some(Consistency::StrongSnapshot)),
        (Some("stale"), None, None) => Ok(Some(Consistency::Stale)),
        (Some("local"), None, None) => Ok(Some(Consistency::Local)),
        (None, Some(position), None) => {
            Ok(Some(Consistency::AtPosition(Position(parse_unsigned("at_position", position)?))))
        }
        (None, None, Some(time_ms)) => Ok(Some(Consistency::AtTime(Timestamp(parse_unsigned("at_time_ms", time_ms)?)))),
        (Some(name), None, None) => Err(create_input_error(format!(
            "consistency must be \"strong\", \"strong_snapshot\", \"local\" or \"stale\", not {name:?}"
        ))),
        _ => Err(create_input_error("give only one of consistency, at_position and at_time_ms")),
    }
}

pub fn parse_comparison(operator: &str) -> PyResult<Comparison> {
    operator.parse().map_err(|error: InvalidInput| create_input_error(error.0))
}

/// The arguments `prefix` and `ranges` of an allocation. Each range is a `KeyRange` dictionary.
pub fn parse_ranges(prefix: Option<&Bound<'_, PyAny>>, ranges: Option<&Bound<'_, PyAny>>) -> PyResult<Vec<KeyRange>> {
    let parse_range = |range: Bound<'_, PyAny>| {
        parse_bounds(&range).map(|[prefix, start, end]| slotdb::create_key_range(prefix, start, end))
    };
    match (prefix, ranges) {
        (Some(prefix), None) => Ok(vec![KeyRange::prefix(parse_key(prefix)?)]),
        (None, Some(ranges)) => collect_items(ranges)?.iter().map(parse_range).collect(),
        _ => Err(create_input_error("exactly one of prefix and ranges is required")),
    }
}

/// The prefix, the start and the end of a `KeyRange` dictionary. `None` is an error, because it would widen the range.
pub fn parse_bounds(range: &Bound<'_, PyAny>) -> PyResult<[Option<Key>; 3]> {
    let (mut prefix, mut start, mut end) = (None, None, None);
    for (name, value) in range.cast::<PyDict>().map_err(|_| create_argument_error("a range", "a dict", range))? {
        *match &*name.extract::<PyBackedStr>()? {
            "prefix" => &mut prefix,
            "start" => &mut start,
            "end" => &mut end,
            name => return Err(create_input_error(format!("{name:?} is not prefix, start or end"))),
        } = Some(parse_key(&value)?);
    }
    Ok([prefix, start, end])
}

pub fn parse_fields(paths: &Bound<'_, PyAny>) -> PyResult<Vec<String>> {
    paths.extract().map(|Sequence(paths)| paths).map_err(|_| create_argument_error("fields", "a list of str", paths))
}

/// `options` is a `ScanOptions` dictionary. The range is the intersection of `prefix`, `start` and `end`.
pub fn parse_scan(table: &str, options: &Bound<'_, PyDict>) -> PyResult<Scan> {
    let (mut prefix, mut start, mut end) = (None, None, None);
    let (mut index, mut is_reverse, mut limit) = (None::<String>, false, usize::MAX);
    let (mut filters, mut paths, mut is_keys_only) = (Vec::new(), None, false);
    for (name, value) in options {
        match &*name.extract::<PyBackedStr>()? {
            "prefix" if value.is_none() => {
                return Err(create_input_error("prefix is None; omit it or pass () to scan all rows"));
            }
            "start" | "end" | "index" | "reverse" | "limit" | "fields" if value.is_none() => {}
            "prefix" => prefix = Some(parse_parts(&value, parse_bound_part)?),
            "start" => start = Some(parse_parts(&value, parse_bound_part)?),
            "end" => end = Some(parse_parts(&value, parse_bound_part)?),
            "index" => index = Some(value.extract()?),
            "reverse" => {
                is_reverse = value.extract().map_err(|_| create_argument_error("reverse", "a bool", &value))?
            }
            "where" => filters = parse_filters(&value)?,
            "fields" => paths = Some(parse_fields(&value)?),
            "keys_only" => {
                is_keys_only = value.extract().map_err(|_| create_argument_error("keys_only", "a bool", &value))?
            }
            "limit" => limit = parse_unsigned("limit", &value)?,
            name => return Err(create_input_error(format!("{name:?} is not a scan option"))),
        }
    }
    let mut scan = Scan::new(table, slotdb::create_key_range(prefix, start, end)).limit(limit);
    if let Some(index) = index {
        scan = scan.index(&index);
    }
    let scan = slotdb::json::select_fields(filters.into_iter().fold(scan, Scan::filter), paths, is_keys_only);
    scan.map(|scan| if is_reverse { scan.reverse() } else { scan }).map_err(|error| create_input_error(error.0))
}

/// `None` is an error, because it would return more rows.
fn parse_filters(filters: &Bound<'_, PyAny>) -> PyResult<Vec<FieldFilter>> {
    let Sequence(triples): Sequence<(String, String, Bound<'_, PyAny>)> = filters
        .extract()
        .map_err(|_| create_argument_error("where", "a list of (path, operator, operand) tuples", filters))?;
    let create_filter = |(path, operator, operand): (String, String, _)| {
        Ok(FieldFilter::new(&path, parse_comparison(&operator)?, encode_json("operand", &operand)?))
    };
    triples.into_iter().map(create_filter).collect()
}
