//! Gives DISTINCT ON one aggregate. With a `first_value` for each column, each would keep a copy of the sort key.
//!
//! Arrow's row format compares as bytes. So the first row of a group is the `min` of its encoded keys and values.

use std::sync::Arc;

use datafusion::arrow::array::{AsArray, LargeBinaryArray, StructArray};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::{DataType, Field, Fields};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::functions::core::expr_fn::get_field;
use datafusion::functions_aggregate::expr_fn::min;
use datafusion::logical_expr::expr::AggregateFunctionParams;
use datafusion::logical_expr::{Aggregate, ColumnarValue, Expr, ExprSchemable, LogicalPlan, Volatility, create_udf};

use crate::engine::operators::{ColumnNames, create_aggregate, create_projection};

/// Must run after the unused columns were dropped.
pub fn pack_first_rows(plan: LogicalPlan, names: &ColumnNames) -> Result<LogicalPlan> {
    let result = plan.transform_up(|node| match &node {
        LogicalPlan::Aggregate(aggregate)
            if let Some(calls) = aggregate.aggr_expr.iter().map(get_first_value).collect::<Option<Vec<_>>>()
                && calls.len() > 1 =>
        {
            pack_calls(aggregate, &calls, names).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(node)),
    });
    Ok(result?.data)
}

fn get_first_value(output: &Expr) -> Option<(&str, &AggregateFunctionParams)> {
    let Expr::Alias(alias) = output else { return None };
    let Expr::AggregateFunction(call) = &*alias.expr else { return None };
    (call.func.name() == "first_value").then_some((&alias.name, &call.params))
}

/// `calls` have the names of their outputs, and one order.
fn pack_calls(
    aggregate: &Aggregate,
    calls: &[(&str, &AggregateFunctionParams)],
    names: &ColumnNames,
) -> Result<LogicalPlan> {
    let order = &calls[0].1.order_by;
    let keys = order.iter().map(|key| (key.expr.clone(), SortOptions::new(!key.asc, key.nulls_first)));
    let values = calls.iter().map(|(_, call)| (call.args[0].clone(), SortOptions::default()));
    let (operands, options): (Vec<_>, Vec<_>) = keys.chain(values).unzip();
    let types =
        operands.iter().map(|operand| operand.get_type(aggregate.input.schema())).collect::<Result<Vec<_>>>()?;
    let sort_fields = types.iter().cloned().zip(options);
    let sort_fields = sort_fields.map(|(data_type, options)| SortField::new_with_options(data_type, options));
    let converter = Arc::new(RowConverter::new(sort_fields.collect())?);
    let key_count = order.len();
    let fields = calls.iter().zip(&types[key_count..]);
    let fields = Fields::from_iter(fields.map(|((name, _), data_type)| Field::new(*name, data_type.clone(), true)));

    let (encoder, struct_type) = (converter.clone(), DataType::Struct(fields.clone()));
    let encode_rows = move |arguments: &[ColumnarValue]| {
        let rows = encoder.convert_columns(&ColumnarValue::values_to_arrays(arguments)?)?;
        Ok(ColumnarValue::Array(Arc::new(LargeBinaryArray::from_iter_values(&rows))))
    };
    let decode_rows = move |arguments: &[ColumnarValue]| {
        let (arrays, parser) = (ColumnarValue::values_to_arrays(arguments)?, converter.parser());
        let rows = arrays[0].as_binary::<i64>().iter().flatten().map(|bytes| parser.parse(bytes));
        let columns = converter.convert_rows(rows)?.split_off(key_count);
        Ok(ColumnarValue::Array(Arc::new(StructArray::try_new(fields.clone(), columns, None)?)))
    };
    let (row_type, volatility) = (DataType::LargeBinary, Volatility::Immutable);
    let encode = create_udf("encode_row", types, row_type.clone(), volatility, Arc::new(encode_rows));
    let decode = create_udf("decode_row", vec![row_type], struct_type, volatility, Arc::new(decode_rows));

    let (mut input, first_row) = (LogicalPlan::clone(&aggregate.input), names.create_column("first"));
    let row = names.append_columns(&mut input, [encode.call(operands)])?.remove(0);
    let mut plan = create_aggregate(input, aggregate.group_expr.clone(), vec![min(row.into()).alias(&first_row.name)])?;
    let values = Expr::from(names.append_columns(&mut plan, [decode.call(vec![first_row.into()])])?.remove(0));
    let outputs = calls.iter().map(|(name, _)| get_field(values.clone(), *name).alias(*name));
    Ok(create_projection(plan, aggregate.group_expr.iter().cloned().chain(outputs).collect())?)
}
