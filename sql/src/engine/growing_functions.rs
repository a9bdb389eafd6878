//! Counts the result of a text function against the memory limit before it is built, if it can far exceed the input.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use datafusion::arrow::array::AsArray;
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::error::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature};

use super::kernels::cast_array;

pub const GROWING_FUNCTIONS: [&str; 4] = ["lpad", "repeat", "replace", "rpad"];

/// One of [`GROWING_FUNCTIONS`].
#[derive(Debug)]
pub struct GrowingFunction {
    pub function: Arc<ScalarUDF>,
    pub memory_pool: Arc<dyn MemoryPool>,
}

impl GrowingFunction {
    /// An upper bound for the bytes that the call adds to its first argument.
    fn estimate_bytes(&self, arguments: &[ColumnarValue]) -> Result<usize> {
        let arrays = ColumnarValue::values_to_arrays(arguments)?;
        let cast_to_text = |index: usize| cast_array(&arrays[index], &DataType::Utf8View);
        let texts = cast_to_text(0)?;
        let texts = texts.as_string_view();
        if self.name() == "replace" {
            let (patterns, replacements) = (cast_to_text(1)?, cast_to_text(2)?);
            let rows = texts.iter().zip(patterns.as_string_view()).zip(replacements.as_string_view());
            let sizes = rows.filter_map(|((text, pattern), replacement)| {
                Some(text?.matches(pattern?).count().saturating_mul(replacement?.len()))
            });
            return Ok(sizes.fold(0, usize::saturating_add));
        }
        let counts = cast_array(&arrays[1], &DataType::Int64)?;
        let sizes = texts.iter().zip(counts.as_primitive::<Int64Type>()).filter_map(|(text, count)| {
            let unit_bytes = if self.name() == "repeat" { text?.len() } else { char::MAX.len_utf8() };
            Some(unit_bytes.saturating_mul(count?.try_into().ok()?))
        });
        Ok(sizes.fold(0, usize::saturating_add))
    }
}

impl PartialEq for GrowingFunction {
    fn eq(&self, other: &Self) -> bool {
        self.function == other.function
    }
}

impl Eq for GrowingFunction {}

impl Hash for GrowingFunction {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.function.hash(state);
    }
}

impl ScalarUDFImpl for GrowingFunction {
    fn name(&self) -> &str {
        self.function.name()
    }

    fn signature(&self) -> &Signature {
        self.function.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.function.return_type(types)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let reservation = MemoryConsumer::new(self.name()).register(&self.memory_pool);
        // The pool adds sizes without checking for overflow.
        reservation.try_grow(self.estimate_bytes(&call.args)?.min(isize::MAX as usize))?;
        self.function.invoke_with_args(call)
    }
}
