//! Rewrites or refuses the calls for which DataFusion's function of the same name has another result than PostgreSQL's.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, ExprSchemable, cast};

use super::kernels::Kernel;

pub fn rewrite_call(expression: &mut Expr, schema: &DFSchema) -> Result<()> {
    let (name, arguments) = match expression {
        Expr::ScalarFunction(call) => (call.func.name(), &mut call.args),
        Expr::AggregateFunction(call) => (call.func.name(), &mut call.params.args),
        Expr::WindowFunction(call) => (call.fun.name(), &mut call.params.args),
        _ => return Ok(()),
    };
    let types = Vec::from_iter(arguments.iter().map(|argument| argument.get_type(schema).unwrap_or(DataType::Null)));
    if returns_numeric(name, &types) {
        return not_impl_err!("{name} of an exact number would return floating point; cast it to double precision");
    }
    match (name, &types[..]) {
        ("round", [data_type]) if data_type.is_floating() => {
            *expression = Kernel::RoundFloat.call(arguments.clone(), data_type.clone());
        }
        ("round", [data_type, _]) if data_type.is_floating() => {
            return not_impl_err!("round of a float to decimal places is not supported; cast it to numeric");
        }
        ("ln" | "log" | "log2" | "log10", _) => {
            for (argument, data_type) in arguments.iter_mut().zip(types) {
                *argument = Kernel::CheckLogarithmArgument.call(vec![std::mem::take(argument)], data_type);
            }
        }
        ("array_element" | "array_slice", _) => {
            for index in arguments.iter_mut().skip(1).take(2) {
                apply_kernel(Kernel::ClampIndex, index, DataType::Int64);
            }
        }
        ("regexp_replace", [_, _, _, ..]) => {
            apply_kernel(Kernel::ConvertReplacement, &mut arguments[2], DataType::Utf8)
        }
        _ => {}
    }
    Ok(())
}

/// Whether PostgreSQL computes the call as `numeric`, and DataFusion as floating point.
fn returns_numeric(name: &str, types: &[DataType]) -> bool {
    let has_decimal = types.iter().any(DataType::is_decimal);
    let is_exact = types.iter().any(DataType::is_numeric) && !types.iter().any(DataType::is_floating);
    match name {
        "stddev" | "stddev_pop" | "var" | "var_pop" => is_exact,
        "log" if types.len() == 2 => is_exact,
        "power" | "sqrt" | "exp" | "ln" | "log" | "log10" => is_exact && has_decimal,
        _ => false,
    }
}

/// `data_type` is the type of both the input and the result of `kernel`.
fn apply_kernel(kernel: Kernel, argument: &mut Expr, data_type: DataType) {
    *argument = kernel.call(vec![cast(std::mem::take(argument), data_type.clone())], data_type);
}
