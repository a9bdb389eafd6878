//! Builds the Python objects of results without running Python code, which would dominate a large read.

use std::cell::Cell;

use jiter::{FloatMode, PythonParse, StringCacheMode};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{IntoPyDict, PyFloat, PyInt, PyString, PyType};
use slotdb::json::{NumberToken, find_long_numbers};

use crate::calls::call_python;
use crate::imports::get_imports;

/// The type of a stored number that has a fraction or an exponent.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum FractionType {
    /// A `float`, unless that would round the number.
    #[default]
    Float,
    Decimal,
}

thread_local! {
    static FRACTION_TYPE: Cell<FractionType> = Cell::default();
}

impl FractionType {
    /// That of the operation whose result this thread is converting.
    pub fn get_current() -> Self {
        FRACTION_TYPE.get()
    }

    /// Runs `convert`, in which [`decode_json`] uses this type.
    pub fn apply_to<T>(self, convert: impl FnOnce() -> T) -> T {
        let outer_type = FRACTION_TYPE.replace(self);
        let result = convert();
        FRACTION_TYPE.set(outer_type);
        result
    }
}

/// Gives what `json.loads` gives, except that a fraction has the current [`FractionType`].
pub fn decode_json<'py>(py: Python<'py>, text: &[u8]) -> PyResult<Bound<'py, PyAny>> {
    let is_float = FractionType::get_current() == FractionType::Float;
    if is_float && find_long_numbers(text).any(|number| !number.is_integer() && !number.survives_f64()) {
        return decode_with_decimals(py, text);
    }
    // `jiter` refuses a lone surrogate and an integer of more than 4,300 digits.
    let float_mode = if is_float { FloatMode::Float } else { FloatMode::Decimal };
    let parser = PythonParse { cache_mode: StringCacheMode::Keys, float_mode, ..PythonParse::default() };
    parser.python_parse(py, text).or_else(|_| decode_with_decimals(py, text))
}

fn decode_with_decimals<'py>(py: Python<'py>, text: &[u8]) -> PyResult<Bound<'py, PyAny>> {
    call_python(get_exact_decoder(py)?, (String::from_utf8_lossy(text),))
}

/// A function like `json.loads` that rounds no number.
pub fn get_exact_decoder(py: Python<'_>) -> PyResult<&Bound<'_, PyAny>> {
    static DECODER: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    Ok(DECODER.get_or_try_init(py, || create_exact_decoder(py).map(Bound::unbind))?.bind(py))
}

fn create_exact_decoder(py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
    let hooks = [("parse_float", wrap_pyfunction!(parse_float, py)?), ("parse_int", wrap_pyfunction!(parse_int, py)?)];
    py.import("json")?.call_method("JSONDecoder", (), Some(&hooks.into_py_dict(py)?))?.getattr("decode")
}

#[pyfunction]
fn parse_float<'py>(py: Python<'py>, text: &str) -> PyResult<Bound<'py, PyAny>> {
    let create_float = || Ok(PyFloat::new(py, text.parse()?).into_any());
    if FractionType::get_current() == FractionType::Float && (NumberToken { offset: 0, text }).survives_f64() {
        return create_float();
    }
    // `Decimal` refuses an exponent of more than 18 digits, which a zero or a format 1 value can have.
    get_decimal_class(py)?.call1((text,)).or_else(|_| create_float())
}

/// `int` refuses more digits than `sys.get_int_max_str_digits()`.
#[pyfunction]
fn parse_int<'py>(py: Python<'py>, text: &Bound<'py, PyString>) -> PyResult<Bound<'py, PyAny>> {
    match py.get_type::<PyInt>().call1((text,)) {
        Err(error) if error.is_instance_of::<PyValueError>(py) => get_decimal_class(py)?.call1((text,)),
        result => result,
    }
}

pub fn get_decimal_class(py: Python<'_>) -> PyResult<&Bound<'_, PyType>> {
    Ok(get_imports(py)?.decimal_class.bind(py))
}

/// Unlike `isinstance`, it does not read `value.__class__`, which can be Python code.
pub fn is_decimal(value: &Bound<'_, PyAny>) -> PyResult<bool> {
    value.get_type().is_subclass(get_decimal_class(value.py())?)
}
