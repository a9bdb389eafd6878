//! `greatest` and `least` of floats. Of the equal values -0 and 0, PostgreSQL returns the first, unlike DataFusion.

use std::cmp::Ordering;
use std::sync::Arc;

use datafusion::arrow::array::{AsArray, Float64Array};
use datafusion::arrow::datatypes::{DataType, Float64Type};
use datafusion::error::Result;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility};

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct FloatExtreme {
    /// How the result compares with the other arguments.
    ordering: Ordering,
    signature: Signature,
}

impl FloatExtreme {
    pub fn new(ordering: Ordering) -> Self {
        Self { ordering, signature: Signature::variadic_any(Volatility::Immutable) }
    }
}

impl ScalarUDFImpl for FloatExtreme {
    fn name(&self) -> &str {
        if self.ordering.is_lt() { "least" } else { "greatest" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _types: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let mut extremes: Vec<Option<f64>> = vec![None; call.number_rows];
        for argument in call.args {
            let values = argument.into_array(call.number_rows)?;
            for (extreme, value) in extremes.iter_mut().zip(values.as_primitive::<Float64Type>()) {
                if let Some(value) = value
                    && extreme.is_none_or(|extreme| (value + 0.0).total_cmp(&(extreme + 0.0)) == self.ordering)
                {
                    *extreme = Some(value);
                }
            }
        }
        Ok(ColumnarValue::Array(Arc::new(Float64Array::from(extremes))))
    }
}
