//! A column that tells equal rows apart.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use datafusion::arrow::array::UInt64Array;
use datafusion::arrow::datatypes::DataType;
use datafusion::error::DataFusionError;
use datafusion::logical_expr::{
    ColumnarValue, Expr, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use crate::engine::operators::ColumnNames;
use crate::error::Result;

/// Returns the new column of `plan`.
pub fn append_row_ids(plan: &mut LogicalPlan, names: &ColumnNames) -> Result<Expr> {
    let call = ScalarUDF::from(RowId(Signature::nullary(Volatility::Volatile))).call(Vec::new());
    Ok(names.append_columns(plan, [call])?.remove(0).into())
}

/// Returns another number for each row.
#[derive(Debug, PartialEq, Eq, Hash)]
struct RowId(Signature);

impl ScalarUDFImpl for RowId {
    fn name(&self) -> &str {
        "row_id"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _types: &[DataType]) -> Result<DataType, DataFusionError> {
        Ok(DataType::UInt64)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue, DataFusionError> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let row_count = call.number_rows as u64;
        let first_id = NEXT_ID.fetch_add(row_count, Ordering::Relaxed);
        Ok(ColumnarValue::Array(Arc::new(UInt64Array::from_iter_values(first_id..first_id + row_count))))
    }
}
