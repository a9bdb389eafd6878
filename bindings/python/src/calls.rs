//! Calls of Python code, during which the interpreter may end a daemon thread.
//!
//! Before 3.13.8 it does so with `pthread_exit`, whose unwinding aborts the process at the boundary of this module.
//! Such a thread is parked instead, as later versions do, and as `pyo3` does where it takes the GIL itself.
//!
//! `pyo3` calls an object's special methods without this guard: in `repr`, `getattr`, `is_instance`, `Display`, `Debug`,
//! and the extraction of a number or a `Vec`. An argument may be given to those only if it has exactly a built-in type.
//! `tests/test_exit.py` checks every parameter.

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyList, PyString, PyTuple};

use crate::imports::get_imports;

// `pyo3` declares it as a function that never unwinds, and so runs no destructor around it.
unsafe extern "C-unwind" {
    fn PyObject_CallObject(callable: *mut ffi::PyObject, arguments: *mut ffi::PyObject) -> *mut ffi::PyObject;
}

struct ParkOnUnwind;

impl Drop for ParkOnUnwind {
    fn drop(&mut self) {
        loop {
            std::thread::park();
        }
    }
}

pub fn call_python<'py>(
    callable: &Bound<'py, PyAny>,
    arguments: impl IntoPyObject<'py, Output = Bound<'py, PyTuple>>,
) -> PyResult<Bound<'py, PyAny>> {
    let arguments = arguments.into_pyobject(callable.py()).map_err(Into::into)?;
    let guard = ParkOnUnwind;
    // SAFETY: this thread is attached, and both objects are live.
    let result = unsafe { PyObject_CallObject(callable.as_ptr(), arguments.as_ptr()) };
    std::mem::forget(guard);
    // SAFETY: `result` is a new reference, or null with an exception set.
    unsafe { Bound::from_owned_ptr_or_err(callable.py(), result) }
}

/// The items of `iterable`, whose `__iter__` and `__next__` may be Python code.
pub fn collect_items<'py>(iterable: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyList>> {
    Ok(call_python(&iterable.py().get_type::<PyList>(), (iterable,))?.cast_into()?)
}

/// `repr(value)`.
pub fn format_representation(value: &Bound<'_, PyAny>) -> PyResult<String> {
    let text = call_python(get_imports(value.py())?.format_representation.bind(value.py()), (value,))?;
    Ok(text.cast::<PyString>()?.to_string_lossy().into_owned())
}

/// A parameter that accepts what a `Vec` accepts, and iterates over it within [`call_python`].
pub struct Sequence<T>(pub Vec<T>);

impl<'py, T: FromPyObjectOwned<'py>> FromPyObject<'_, 'py> for Sequence<T> {
    type Error = PyErr;

    fn extract(value: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        // SAFETY: `value` is live.
        let is_refused = value.is_instance_of::<PyString>() || unsafe { ffi::PySequence_Check(value.as_ptr()) } == 0;
        let is_built_in = value.is_exact_instance_of::<PyList>() || value.is_exact_instance_of::<PyTuple>();
        if is_refused || is_built_in { value.extract().map(Self) } else { collect_items(&value)?.extract().map(Self) }
    }
}
