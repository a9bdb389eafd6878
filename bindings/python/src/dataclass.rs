//! Creates the instances of a dataclass without running its `__init__`.

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyString, PyTuple, PyType};

/// A frozen dataclass of `slotdb._types` with slots and no `__post_init__`.
pub struct Dataclass {
    class: Py<PyType>,
    field_names: Vec<Py<PyString>>,
}

impl Dataclass {
    pub fn import(py: Python<'_>, name: &str) -> PyResult<Self> {
        let class = py.import("slotdb._types")?.getattr(name)?.cast_into::<PyType>()?;
        Ok(Self { field_names: class.getattr("__match_args__")?.extract()?, class: class.unbind() })
    }

    /// Does what `__init__` does with a value for every field.
    pub fn create_instance<'py>(&self, values: &Bound<'py, PyTuple>) -> PyResult<Bound<'py, PyAny>> {
        assert_eq!(values.len(), self.field_names.len(), "a value is needed for each field of {}", self.class);
        let py = values.py();
        // SAFETY: this thread is attached. `object.__new__` allocates in the same way, and returns a new reference.
        let instance =
            unsafe { Bound::from_owned_ptr_or_err(py, ffi::PyType_GenericAlloc(self.class.as_ptr().cast(), 0)) }?;
        for (name, value) in self.field_names.iter().zip(values.iter_borrowed()) {
            set_frozen_attribute(&instance, name.bind(py), &value)?;
        }
        Ok(instance)
    }

    /// A shallow copy of the fields.
    pub fn copy_instance<'py>(&self, instance: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        let values = self.field_names.iter().map(|name| instance.getattr(name)).collect::<PyResult<Vec<_>>>()?;
        self.create_instance(&PyTuple::new(instance.py(), values)?)
    }
}

/// `object.__setattr__`.
pub fn set_frozen_attribute(
    instance: &Bound<'_, PyAny>,
    name: &Bound<'_, PyString>,
    value: &Bound<'_, PyAny>,
) -> PyResult<()> {
    // SAFETY: the three objects are live.
    match unsafe { ffi::PyObject_GenericSetAttr(instance.as_ptr(), name.as_ptr(), value.as_ptr()) } {
        0 => Ok(()),
        _ => Err(PyErr::fetch(instance.py())),
    }
}
