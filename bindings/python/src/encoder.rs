//! Encodes row values as JSON, or refuses them with the path and the type of the part that has no JSON form.
//!
//! An insert or an idempotency key that is sent again is compared by its bytes, so they must never change: they are
//! those of `json.dumps` with `ensure_ascii=False` and no spaces.

use std::collections::HashSet;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple, PyType};
use slotdb::limits::MAX_JSON_DEPTH;

use crate::calls::{call_python, collect_items, format_representation};
use crate::errors::{create_input_error, get_type_name};
use crate::imports::get_imports;
use crate::objects::{get_decimal_class, is_decimal};

/// Within this range, neither Python nor `serde_json` writes a float with an exponent.
const POSITIONAL_FLOATS: std::ops::Range<f64> = 1e-4..1e15;
const INITIAL_CAPACITY_BYTES: usize = 128;

type Any<'py> = Bound<'py, PyAny>;
type EncodeResult = Result<(), Box<Refusal>>;

enum Refusal {
    /// The part of a value at `path` has no JSON form.
    Invalid { path: String, reason: String },
    /// Python code has raised an exception, which may be that of a signal handler.
    Raised(PyErr),
}

impl From<PyErr> for Box<Refusal> {
    fn from(error: PyErr) -> Self {
        Box::new(Refusal::Raised(error))
    }
}

impl Refusal {
    /// `describe` makes a message from the path and the reason.
    fn into_error(self, describe: impl FnOnce(String, String) -> String) -> PyErr {
        match self {
            Self::Invalid { path, reason } => create_input_error(describe(path, reason)),
            Self::Raised(error) => error,
        }
    }
}

fn create_refusal(reason: impl ToString) -> Box<Refusal> {
    Box::new(Refusal::Invalid { path: String::new(), reason: reason.to_string() })
}

fn prepend_subscript(mut refusal: Box<Refusal>, format_subscript: impl FnOnce() -> PyResult<String>) -> Box<Refusal> {
    if let Refusal::Invalid { path, .. } = &mut *refusal {
        match format_subscript() {
            Ok(subscript) => path.insert_str(0, &format!("[{subscript}]")),
            // An `int` with too many digits has no representation.
            Err(error) if Python::attach(|py| error.is_instance_of::<PyValueError>(py)) => path.insert_str(0, "[...]"),
            Err(error) => return error.into(),
        }
    }
    refusal
}

/// An error's path starts with `parameter`.
pub fn encode_json(parameter: impl std::fmt::Display, value: &Any<'_>) -> PyResult<Vec<u8>> {
    let mut text = Vec::with_capacity(INITIAL_CAPACITY_BYTES);
    append_value(&mut text, value, 0)
        .map_err(|refusal| refusal.into_error(|path, reason| format!("{parameter}{path}: {reason}")))?;
    Ok(text)
}

fn append_value(text: &mut Vec<u8>, value: &Any<'_>, depth: usize) -> EncodeResult {
    if let Ok(string) = value.cast_exact::<PyString>() {
        append_string(text, string)
    } else if let Some(result) = append_literal(text, value) {
        result
    } else if let Ok(string) = value.cast::<PyString>() {
        append_string(text, string)
    } else if !(value.is_instance_of::<PyDict>()
        || value.is_instance_of::<PyList>()
        || value.is_instance_of::<PyTuple>())
    {
        append_other(text, value)
    } else if depth >= MAX_JSON_DEPTH {
        Err(create_refusal(format!("the value has a cycle or more than {MAX_JSON_DEPTH} levels")))
    } else if let Ok(dict) = value.cast::<PyDict>() {
        append_dict(text, dict, depth)
    } else if let Ok(list) = value.cast_exact::<PyList>() {
        append_array(text, list.iter(), depth)
    } else if let Ok(tuple) = value.cast_exact::<PyTuple>() {
        append_array(text, tuple.iter(), depth)
    } else {
        append_array(text, collect_items(value)?.iter(), depth)
    }
}

fn append_string(text: &mut Vec<u8>, string: &Bound<'_, PyString>) -> EncodeResult {
    let string = string.to_str().map_err(|_| create_refusal("the str contains a lone surrogate"))?;
    serde_json::to_writer(text, string).map_err(create_refusal)
}

/// Appends a `bool`, `int`, `float` or `None`. Returns `None` for any other type.
#[inline]
fn append_literal(text: &mut Vec<u8>, value: &Any<'_>) -> Option<EncodeResult> {
    let result = if let Ok(boolean) = value.cast_exact::<PyBool>() {
        serde_json::to_writer(text, &boolean.is_true())
    } else if value.is_none() {
        serde_json::to_writer(text, &())
    } else if value.is_exact_instance_of::<PyFloat>() {
        return Some(append_float(text, value.cast().ok()?));
    } else if value.is_exact_instance_of::<PyDict>() || value.is_exact_instance_of::<PyList>() {
        return None;
    } else if value.is_exact_instance_of::<PyInt>() || value.is_instance_of::<PyInt>() {
        match value.extract::<i64>() {
            Ok(integer) => serde_json::to_writer(text, &integer),
            Err(_) => return Some(append_formatted(text, &value.py().get_type::<PyInt>(), "__repr__", value)),
        }
    } else {
        return Some(append_float(text, value.cast().ok()?));
    };
    Some(result.map_err(create_refusal))
}

fn append_float(text: &mut Vec<u8>, value: &Bound<'_, PyFloat>) -> EncodeResult {
    let float = value.value();
    if float == 0.0 || POSITIONAL_FLOATS.contains(&float.abs()) {
        serde_json::to_writer(text, &float).map_err(create_refusal)
    } else if float.is_finite() {
        let representation = PyFloat::new(value.py(), float).repr()?;
        text.extend(representation.to_str()?.as_bytes());
        Ok(())
    } else {
        Err(create_refusal(format!("the float {float} is not a JSON number")))
    }
}

/// The string that stands for a `datetime`, a `date` or a `UUID`; `None` for any other type.
pub fn convert_to_text(value: &Any<'_>) -> PyResult<Option<String>> {
    try_convert_to_text(value).map_err(|refusal| refusal.into_error(|_, reason| reason))
}

fn try_convert_to_text(value: &Any<'_>) -> Result<Option<String>, Box<Refusal>> {
    let result = call_python(get_imports(value.py())?.convert_to_text.bind(value.py()), (value,))?;
    if result.is_instance_of::<PyValueError>() {
        return Err(create_refusal(result.str()?));
    }
    Ok(result.extract()?)
}

/// Refuses any type but `Decimal` and those of [`convert_to_text`].
fn append_other(text: &mut Vec<u8>, value: &Any<'_>) -> EncodeResult {
    let class = get_decimal_class(value.py())?;
    if !is_decimal(value)? {
        if let Some(string) = try_convert_to_text(value)? {
            return serde_json::to_writer(text, &string).map_err(create_refusal);
        }
        let type_name = get_type_name(value);
        let advice = match &*type_name {
            "time" => "; store its isoformat()",
            "bytes" | "bytearray" | "memoryview" => "; only a whole row value can be bytes",
            _ => "",
        };
        return Err(create_refusal(format!("the type {type_name} has no JSON form{advice}")));
    }
    if !class.call_method1("is_finite", (value,))?.is_truthy()? {
        let name = class.call_method1("__str__", (value,))?;
        return Err(create_refusal(format!("the Decimal {name} is not a JSON number")));
    }
    append_formatted(text, class, "__str__", value)
}

/// Appends the result of the `method` of `class`, which the subclass of `value` may have overridden.
fn append_formatted(text: &mut Vec<u8>, class: &Bound<'_, PyType>, method: &str, value: &Any<'_>) -> EncodeResult {
    let formatted = match class.call_method1(method, (value,)) {
        // `int` refuses more digits than `sys.get_int_max_str_digits()`.
        Err(error) if error.is_instance_of::<PyValueError>(value.py()) => return Err(create_refusal(error)),
        result => result?,
    };
    text.extend(formatted.extract::<String>()?.as_bytes());
    Ok(())
}

fn append_array<'py>(text: &mut Vec<u8>, elements: impl Iterator<Item = Any<'py>>, depth: usize) -> EncodeResult {
    text.push(b'[');
    for (index, element) in elements.enumerate() {
        if index > 0 {
            text.push(b',');
        }
        append_value(text, &element, depth + 1)
            .map_err(|refusal| prepend_subscript(refusal, || Ok(index.to_string())))?;
    }
    text.push(b']');
    Ok(())
}

fn append_dict(text: &mut Vec<u8>, dict: &Bound<'_, PyDict>, depth: usize) -> EncodeResult {
    let mut are_names_distinct = dict.is_exact_instance_of::<PyDict>();
    if are_names_distinct {
        let members = dict.iter().inspect(|(key, _)| are_names_distinct &= key.is_exact_instance_of::<PyString>());
        append_members(text, members, depth)?;
    } else {
        append_members(text, list_items(dict)?.into_iter(), depth)?;
    }
    if are_names_distinct { Ok(()) } else { reject_colliding_keys(dict) }
}

/// A subclass, such as `OrderedDict`, defines its items and their order.
fn list_items<'py>(dict: &Bound<'py, PyDict>) -> Result<Vec<(Any<'py>, Any<'py>)>, Box<Refusal>> {
    let items = call_python(get_imports(dict.py())?.call_items.bind(dict.py()), (dict,))?;
    Ok(collect_items(&items)?.extract()?)
}

fn append_members<'py>(
    text: &mut Vec<u8>,
    members: impl Iterator<Item = (Any<'py>, Any<'py>)>,
    depth: usize,
) -> EncodeResult {
    text.push(b'{');
    for (index, (key, value)) in members.enumerate() {
        if index > 0 {
            text.push(b',');
        }
        append_name(text, &key)
            .and_then(|()| {
                text.push(b':');
                append_value(text, &value, depth + 1)
            })
            .map_err(|refusal| prepend_subscript(refusal, || format_representation(&key)))?;
    }
    text.push(b'}');
    Ok(())
}

fn append_name(text: &mut Vec<u8>, key: &Any<'_>) -> EncodeResult {
    if let Ok(string) = key.cast_exact::<PyString>().or_else(|_| key.cast()) {
        return append_string(text, string);
    }
    text.push(b'"');
    append_literal(text, key).ok_or_else(|| {
        create_refusal(format!("a dict key must be str, int, float, bool or None, not {}", get_type_name(key)))
    })??;
    text.push(b'"');
    Ok(())
}

/// Of two keys with one JSON name, such as `1` and `"1"`, a reader would see only the last.
fn reject_colliding_keys(dict: &Bound<'_, PyDict>) -> EncodeResult {
    let mut names = HashSet::with_capacity(dict.len());
    for (key, _) in list_items(dict)? {
        let mut name = Vec::new();
        append_name(&mut name, &key)?;
        if let Some(name) = names.replace(name) {
            let (type_name, name) = (get_type_name(&key), String::from_utf8_lossy(&name));
            let reason = format!("this {type_name} key and an earlier key have the same JSON name, {name}");
            return Err(prepend_subscript(create_refusal(reason), || format_representation(&key)));
        }
    }
    Ok(())
}
