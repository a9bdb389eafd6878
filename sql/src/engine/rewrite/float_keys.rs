//! DataFusion returns the group key -0 as 0. The key of that group is taken from one of its rows instead.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::functions_aggregate::expr_fn::min;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, lit, when};

use crate::engine::operators::{ColumnNames, create_projection, list_columns};

/// Must run after the filters have moved, since it gives two columns one name.
pub fn restore_zero_signs(plan: LogicalPlan, names: &ColumnNames) -> Result<LogicalPlan> {
    let result = plan.transform_up(|node| {
        let LogicalPlan::Aggregate(Aggregate { input, group_expr, aggr_expr, .. }) = &node else {
            return Ok(Transformed::no(node));
        };
        let (mut outputs, mut calls) = (list_columns(&node), aggr_expr.clone());
        let keys = grouping_set_to_exprlist(group_expr)?;
        for key in outputs.iter_mut().filter(|output| keys.contains(&&**output)) {
            if key.get_type(input.schema())? == DataType::Float64 {
                let member = names.create_column("member");
                calls.push(min(key.clone()).alias(&member.name));
                let value = when(key.clone().eq(lit(0.0)), Expr::from(member)).otherwise(key.clone())?;
                *key = value.alias(key.qualified_name().1);
            }
        }
        if calls.len() == aggr_expr.len() {
            return Ok(Transformed::no(node));
        }
        let aggregate = Aggregate::try_new(Arc::clone(input), group_expr.clone(), calls)?;
        Ok(Transformed::yes(create_projection(LogicalPlan::Aggregate(aggregate), outputs)?))
    });
    Ok(result?.data)
}
