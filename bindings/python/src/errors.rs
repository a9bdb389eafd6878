//! Converts errors to exceptions.

use pyo3::prelude::*;
use slotdb::{Error, InvalidInput};

use crate::calls::call_python;
use crate::imports::get_imports;

pub fn convert_error(py: Python<'_>, error: Error) -> PyErr {
    create_exception(py, error).map_or_else(|error| error, PyErr::from_value)
}

fn create_exception(py: Python<'_>, error: Error) -> PyResult<Bound<'_, PyAny>> {
    let errors = get_imports(py)?.errors.bind(py);
    match &error {
        Error::InvalidInput(cause) => call_python(&errors.getattr("InvalidInputError")?, (&cause.0,)),
        Error::Refused(cause) => call_python(&errors.getattr("RefusedError")?, (cause.to_string(), cause.get_code())),
        Error::OutcomeUnknown { intent_id, .. } => {
            call_python(&errors.getattr("OutcomeUnknownError")?, (error.to_string(), intent_id.to_string()))
        }
    }
}

pub fn create_input_error(message: impl Into<String>) -> PyErr {
    Python::attach(|py| convert_error(py, InvalidInput::new(message).into()))
}

pub fn get_type_name(value: &Bound<'_, PyAny>) -> String {
    value.get_type().name().map(|name| name.to_string()).unwrap_or_default()
}
