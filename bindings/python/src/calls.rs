//! Calls of Python code, during which the interpreter may end a daemon thread.
//!
//! Before 3.13.8 it does so with `pthread_exit`, whose unwinding aborts the process at the boundary of this module.
//! Such a thread is parked instead, as later versions do, and as `pyo3` does where it takes the GIL itself.

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyList, PyTuple};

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
