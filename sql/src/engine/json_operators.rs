//! The operators `->` and `->>` on JSON text.
//!
//! They read a value as the nodes do: numbers keep their digits, and of duplicate members the last counts.

use std::borrow::Cow;
use std::sync::Arc;

use datafusion::arrow::array::{Array, AsArray, StringArray};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{DFSchema, exec_datafusion_err};
use datafusion::error::Result;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::sql::sqlparser::ast::BinaryOperator;

use crate::json::{decode_string, list_elements, visit_members};

#[derive(Debug)]
pub struct JsonOperators;

impl ExprPlanner for JsonOperators {
    fn plan_binary_op(&self, operation: RawBinaryExpr, _schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let returns_text = match operation.op {
            BinaryOperator::Arrow => false,
            BinaryOperator::LongArrow => true,
            _ => return Ok(PlannerResult::Original(operation)),
        };
        let function = JsonChild { signature: Signature::user_defined(Volatility::Immutable), returns_text };
        Ok(PlannerResult::Planned(ScalarUDF::from(function).call(vec![operation.left, operation.right])))
    }
}

/// A member by its name, or an element by its index, which counts from the end if it is negative.
#[derive(Debug, PartialEq, Eq, Hash)]
struct JsonChild {
    signature: Signature,
    returns_text: bool,
}

impl ScalarUDFImpl for JsonChild {
    fn name(&self) -> &str {
        if self.returns_text { "->>" } else { "->" }
    }

    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        Ok(format!("{} {} {}", arguments[0].schema_name(), self.name(), arguments[1].schema_name()))
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        Ok(vec![DataType::Utf8, if types[1].is_integer() { DataType::Int64 } else { DataType::Utf8 }])
    }

    fn return_type(&self, _types: &[DataType]) -> Result<DataType> {
        Ok(DataType::Utf8)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arrays = ColumnarValue::values_to_arrays(&call.args)?;
        let children = arrays[0].as_string::<i32>().iter().enumerate().map(|(row_index, document)| {
            let Some(document) = document.filter(|_| arrays[1].is_valid(row_index)) else { return Ok(None) };
            let child = match arrays[1].as_primitive_opt::<Int64Type>() {
                Some(indexes) => find_element(document, indexes.value(row_index)),
                None => find_member(document, arrays[1].as_string::<i32>().value(row_index)),
            };
            Ok(match child.map_err(|error| exec_datafusion_err!("'{document:.60}' is not JSON: {error}"))? {
                Some("null") if self.returns_text => None,
                Some(text) if self.returns_text => Some(decode_string(text).unwrap_or(text.into())),
                child => child.map(Cow::Borrowed),
            })
        });
        Ok(ColumnarValue::Array(Arc::new(children.collect::<Result<StringArray>>()?)))
    }
}

fn find_member<'a>(document: &'a str, name: &str) -> serde_json::Result<Option<&'a str>> {
    let mut member = None;
    visit_members(document, |member_name, text| member = if member_name == name { Some(text) } else { member })?;
    Ok(member)
}

fn find_element(document: &str, index: i64) -> serde_json::Result<Option<&str>> {
    let elements = list_elements(document)?;
    let index = if index < 0 { index + elements.len() as i64 } else { index };
    Ok(usize::try_from(index).ok().and_then(|index| elements.get(index).copied()))
}
