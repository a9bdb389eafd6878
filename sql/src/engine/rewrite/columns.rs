//! Drops the columns, aggregates and window functions that nothing uses.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, TableScanBuilder, Union};

use crate::engine::operators::create_projection;
use crate::error::Result;

/// The result has exactly `columns`, which `plan` must have.
pub fn select_columns(plan: LogicalPlan, columns: Vec<Column>) -> Result<LogicalPlan> {
    let plan = drop_columns(plan, &columns.iter().cloned().collect())?;
    if plan.schema().columns() == columns {
        return Ok(plan);
    }
    create_projection(plan, columns.into_iter().map(Expr::Column).collect())
}

fn list_used_columns(schema: &DFSchema, used_columns: &HashSet<Column>) -> Vec<Column> {
    schema.columns().into_iter().filter(|column| used_columns.contains(column)).collect()
}

/// The result has at least those of `used_columns` that `plan` has.
fn drop_columns(mut plan: LogicalPlan, used_columns: &HashSet<Column>) -> Result<LogicalPlan> {
    let is_used = |output: &Expr| {
        let (relation, name) = output.qualified_name();
        used_columns.contains(&Column::new(relation, name))
    };
    match &mut plan {
        LogicalPlan::TableScan(scan) => {
            let columns = scan.projected_schema.columns();
            let indexes = (0..columns.len()).filter(|index| used_columns.contains(&columns[*index])).collect();
            return Ok(LogicalPlan::TableScan(
                TableScanBuilder::from(scan.clone()).with_projection(Some(indexes)).build()?,
            ));
        }
        LogicalPlan::Union(union) => {
            let columns = list_used_columns(&union.schema, used_columns);
            let inputs =
                union.inputs.drain(..).map(|input| select_columns(Arc::unwrap_or_clone(input), columns.clone()));
            let inputs = inputs.map(|input| input.map(Arc::new)).collect::<Result<_>>()?;
            return Ok(LogicalPlan::Union(Union::try_new_with_loose_types(inputs)?));
        }
        LogicalPlan::Projection(projection) => projection.expr.retain(is_used),
        LogicalPlan::Aggregate(aggregate) => aggregate.aggr_expr.retain(is_used),
        LogicalPlan::Window(window) => window.window_expr.retain(is_used),
        _ => {}
    }
    // The other nodes pass the columns of their inputs on.
    let computes_outputs = matches!(plan, LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_));
    let mut input_columns = if computes_outputs { HashSet::new() } else { used_columns.clone() };
    plan.apply_expressions(|expression| {
        input_columns.extend(expression.column_refs().into_iter().cloned());
        Ok(TreeNodeRecursion::Continue)
    })?;
    match plan {
        LogicalPlan::Projection(node) if node.expr.iter().all(|output| output.try_as_col().is_some()) => {
            drop_columns(Arc::unwrap_or_clone(node.input), &input_columns)
        }
        LogicalPlan::Window(node) if node.window_expr.is_empty() => {
            drop_columns(Arc::unwrap_or_clone(node.input), &input_columns)
        }
        LogicalPlan::Aggregate(node) if node.group_expr.is_empty() && node.aggr_expr.is_empty() => {
            Ok(LogicalPlanBuilder::empty(true).build()?)
        }
        plan => {
            let plan = plan.map_children(|input| {
                let columns = list_used_columns(input.schema(), &input_columns);
                // A join, a sort or a window would copy the other columns.
                Ok(Transformed::yes(match computes_outputs {
                    true => drop_columns(input, &columns.into_iter().collect())?,
                    false => select_columns(input, columns)?,
                }))
            })?;
            Ok(plan.data.recompute_schema()?)
        }
    }
}
