//! Hides large constants from DataFusion's planner, which copies one for each column that it knows to have that value.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::{ColumnarValue, Expr, LogicalPlan, Volatility, create_udf};

const MAX_VISIBLE_BYTES: usize = 1024;

/// A scan keeps the constants of its filters.
pub fn hide_large_constants(plan: LogicalPlan) -> Result<LogicalPlan> {
    let hide_operands = |part: Expr| match part {
        Expr::Alias(_) | Expr::BinaryExpr(_) => part.map_children(|operand| Ok(hide_constant(operand))),
        _ => Ok(Transformed::no(part)),
    };
    let result = plan.transform_up_with_subqueries(|node| match node {
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => {
            node.map_expressions(|expression| expression.transform_up(hide_operands))
        }
        _ => Ok(Transformed::no(node)),
    });
    Ok(result?.data)
}

fn hide_constant(operand: Expr) -> Transformed<Expr> {
    let Some(value) = operand.as_literal().filter(|value| value.size() > MAX_VISIBLE_BYTES) else {
        return Transformed::no(operand);
    };
    let identity = Arc::new(|arguments: &[ColumnarValue]| Ok(arguments[0].clone()));
    let function = create_udf("constant", vec![value.data_type()], value.data_type(), Volatility::Immutable, identity);
    Transformed::yes(function.call(vec![operand]))
}
