//! Initializes every lazy cell during `import slotdb`; see [`crate::imports`].

use jiter::{FloatMode, PythonParse};
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::{PyIterator, PyMapping, PySequence, PyTuple};

use crate::event_loop::Waiter;
use crate::imports::get_imports;
use crate::objects::get_exact_decoder;

/// Also initializes the cells of `pyo3` and `jiter` that this module's calls reach.
#[pyfunction]
pub fn load_imports(py: Python<'_>) -> PyResult<()> {
    get_imports(py)?;
    get_exact_decoder(py)?;
    _ = (py.get_type::<Waiter>(), py.get_type::<PySequence>(), py.get_type::<PyMapping>(), py.get_type::<PyIterator>());
    _ = PyTuple::empty(py).try_iter()?.size_hint();
    PythonParse { float_mode: FloatMode::Decimal, ..PythonParse::default() }
        .python_parse(py, b"0.5")
        .map_err(|error| PyTypeError::new_err(error.to_string()))?;
    // The first error of an argument's conversion initializes those that add its note.
    _ = py.get_type::<crate::database::Database>().call1(((), 0, 0, 0, 0));
    Ok(())
}
