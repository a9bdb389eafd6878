//! Encodes row values as JSON without running Python code, which would be half the cost of an insert.
//!
//! The bytes are those of `slotdb._json.encode_json`, because an insert or an idempotency key that is sent
//! again is compared by them. That function gets every value that could differ here, and every invalid one.

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use slotdb::limits::MAX_JSON_DEPTH;

/// Within this range, neither Python nor `serde_json` writes a float with an exponent.
const POSITIONAL_FLOATS: std::ops::Range<f64> = 1e-4..1e15;
const INITIAL_CAPACITY_BYTES: usize = 128;

pub fn encode_json(value: &Bound<'_, PyAny>) -> PyResult<Vec<u8>> {
    static ENCODE_JSON: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let mut text = Vec::with_capacity(INITIAL_CAPACITY_BYTES);
    if append_value(&mut text, value, 0).is_some() {
        return Ok(text);
    }
    let encoded = ENCODE_JSON.import(value.py(), "slotdb._json", "encode_json")?.call1((value,))?;
    Ok(encoded.cast::<PyBytes>()?.as_bytes().to_vec())
}

/// Returns `None` for a value that needs `slotdb._json`, such as one with an instance of a subclass.
fn append_value(text: &mut Vec<u8>, value: &Bound<'_, PyAny>, depth: usize) -> Option<()> {
    if let Ok(string) = value.cast_exact::<PyString>() {
        serde_json::to_writer(text, string.to_str().ok()?).ok()
    } else if value.is_exact_instance_of::<PyInt>() {
        serde_json::to_writer(text, &value.extract::<i64>().ok()?).ok()
    } else if let Ok(float) = value.cast_exact::<PyFloat>() {
        let float = Some(float.value()).filter(|float| *float == 0.0 || POSITIONAL_FLOATS.contains(&float.abs()))?;
        serde_json::to_writer(text, &float).ok()
    } else if let Ok(boolean) = value.cast_exact::<PyBool>() {
        serde_json::to_writer(text, &boolean.is_true()).ok()
    } else if value.is_none() {
        serde_json::to_writer(text, &()).ok()
    } else if depth >= MAX_JSON_DEPTH {
        None
    } else if let Ok(dict) = value.cast_exact::<PyDict>() {
        append_items(text, *b"{}", dict, |text, (name, value)| {
            append_value(text, name.cast_exact::<PyString>().ok()?, depth)?;
            text.push(b':');
            append_value(text, &value, depth + 1)
        })
    } else if let Ok(list) = value.cast_exact::<PyList>() {
        append_items(text, *b"[]", list, |text, value| append_value(text, &value, depth + 1))
    } else {
        let tuple = value.cast_exact::<PyTuple>().ok()?;
        append_items(text, *b"[]", tuple, |text, value| append_value(text, &value, depth + 1))
    }
}

fn append_items<T>(
    text: &mut Vec<u8>,
    [opening_bracket, closing_bracket]: [u8; 2],
    items: impl IntoIterator<Item = T>,
    append_item: impl Fn(&mut Vec<u8>, T) -> Option<()>,
) -> Option<()> {
    text.push(opening_bracket);
    for (index, item) in items.into_iter().enumerate() {
        if index > 0 {
            text.push(b',');
        }
        append_item(text, item)?;
    }
    text.push(closing_bracket);
    Some(())
}
