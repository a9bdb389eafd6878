//! The only functions, operators and casts that a statement can use. Each gives PostgreSQL's result or an error.

mod catalog;
mod float_extreme;
mod json;
mod kernel;
mod matcher;
mod numeric;
mod pattern;
mod signatures;
mod text;
mod time;
mod value;

pub use catalog::{FIRST_USER_OID, get_type_oid};
pub use float_extreme::FloatExtreme;
pub use kernel::{Kernel, Operation, build_array, create_scalar};
pub use numeric::{MAX_SCALE, Numeric, NumericType, PARSED_TEXT_SCALE, check_float, format_float};
pub use signatures::{
    AGGREGATES, CATALOG_FUNCTIONS, COMPARISON_KEYS, FUNCTIONS, Function, SINGLE_ROW_CHECK, WINDOW_VALUE_CHECKS,
};
pub use text::MAX_VALUE_BYTES;
pub use time::{check_range, format_interval, format_time};
pub use value::{SqlType, Value};

use crate::error::{ErrorKind, Result};

/// For a value that PostgreSQL rejects too, or that exceeds a limit.
pub fn fail<T>(message: impl Into<String>) -> Result<T> {
    Err(ErrorKind::Data.with_message(message))
}

/// For a form whose result could differ from PostgreSQL's.
pub fn refuse<T>(message: impl Into<String>) -> Result<T> {
    Err(ErrorKind::Unsupported.with_message(message))
}

pub fn format_signature<T: ToString>(name: &str, types: impl IntoIterator<Item = T>) -> String {
    format!("{name}({})", Vec::from_iter(types.into_iter().map(|sql_type| sql_type.to_string())).join(", "))
}

/// One line for each signature. `tests/test_functions.py` compares every one with PostgreSQL.
pub fn list_signatures() -> impl Iterator<Item = String> {
    let functions = FUNCTIONS.iter().map(|function| (function.name, function.parameters, function.result));
    let signatures = functions.chain(AGGREGATES.iter().copied());
    signatures.map(|(name, parameters, result)| format!("{} -> {result}", format_signature(name, parameters)))
}
