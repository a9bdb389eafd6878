//! Sorts intervals by their length, and refuses the other operations that compare them outside a comparison operator.
//!
//! Arrow compares the months first, then the days, so 1 day would exceed 1,000 hours and differ from 24 hours.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::error::Result;
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, merge_schema};
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan, SortExpr};

use super::macros::count_seconds;

pub fn rewrite_interval_keys(mut node: LogicalPlan) -> Result<LogicalPlan> {
    let schema = merge_schema(&node.inputs());
    match &mut node {
        LogicalPlan::Sort(sort) => {
            for key in sort.expr.iter_mut().filter(|key| has_interval_type(&key.expr, &schema)) {
                key.expr = count_seconds(std::mem::take(&mut key.expr));
            }
        }
        LogicalPlan::Aggregate(aggregate) => {
            check_keys("GROUP BY", grouping_set_to_exprlist(&aggregate.group_expr)?, &schema)?;
        }
        LogicalPlan::Distinct(Distinct::All(_)) => {
            check_keys("DISTINCT or UNION", &Vec::from_iter(schema.columns().into_iter().map(Expr::Column)), &schema)?;
        }
        LogicalPlan::Distinct(Distinct::On(distinct)) => {
            let sort_keys = iter_sort_keys(distinct.sort_expr.as_deref().unwrap_or_default());
            check_keys("DISTINCT ON", distinct.on_expr.iter().chain(sort_keys), &schema)?;
        }
        LogicalPlan::Join(join) => {
            check_keys("USING, INTERSECT or EXCEPT", join.on.iter().flat_map(|(left, right)| [left, right]), &schema)?;
        }
        _ => {}
    }
    node.apply_expressions(|expression| {
        expression.apply(|part| check_expression(part, &schema).map(|()| TreeNodeRecursion::Continue))
    })?;
    Ok(node)
}

fn check_expression(expression: &Expr, schema: &DFSchema) -> Result<()> {
    let check_aggregate = |name: &str, is_distinct: bool, arguments: &[Expr]| match name {
        "min" | "max" | "median" | "array_agg" => check_keys(name, arguments, schema),
        _ if is_distinct => check_keys("DISTINCT", arguments, schema),
        _ => Ok(()),
    };
    match expression {
        Expr::AggregateFunction(call) => {
            check_keys("an aggregate's ORDER BY", iter_sort_keys(&call.params.order_by), schema)?;
            check_aggregate(call.func.name(), call.params.distinct, &call.params.args)
        }
        Expr::WindowFunction(call) => {
            let keys = call.params.partition_by.iter().chain(iter_sort_keys(&call.params.order_by));
            check_keys("a window's PARTITION BY or ORDER BY", keys, schema)?;
            check_aggregate(call.fun.name(), call.params.distinct, &call.params.args)
        }
        Expr::ScalarFunction(call) if matches!(call.name(), "greatest" | "least" | "nullif" | "make_array") => {
            check_keys(call.name(), &call.args, schema)
        }
        Expr::Case(case) if let Some(operand) = &case.expr => {
            let values = case.when_then_expr.iter().map(|(value, _)| &**value);
            check_keys("CASE value WHEN", values.chain([&**operand]), schema)
        }
        Expr::InSubquery(test) => check_membership(&test.expr, &test.subquery.subquery, schema),
        Expr::SetComparison(test) => check_membership(&test.expr, &test.subquery.subquery, schema),
        _ => Ok(()),
    }
}

fn check_membership(operand: &Expr, subquery: &LogicalPlan, schema: &DFSchema) -> Result<()> {
    let columns = Vec::from_iter(subquery.schema().columns().into_iter().map(Expr::Column));
    check_keys("IN, ANY or ALL", &columns, subquery.schema())?;
    check_keys("IN, ANY or ALL", [operand], schema)
}

fn iter_sort_keys(keys: &[SortExpr]) -> impl Iterator<Item = &Expr> {
    keys.iter().map(|key| &key.expr)
}

/// A difference of times is a `Duration`, which Arrow compares by its length.
fn has_interval_type(expression: &Expr, schema: &DFSchema) -> bool {
    matches!(expression.get_type(schema), Ok(DataType::Interval(_)))
}

fn check_keys<'a>(operation: &str, keys: impl IntoIterator<Item = &'a Expr>, schema: &DFSchema) -> Result<()> {
    if keys.into_iter().any(|key| has_interval_type(key, schema)) {
        return not_impl_err!("{operation} of intervals is not supported; use extract(epoch FROM value)");
    }
    Ok(())
}
