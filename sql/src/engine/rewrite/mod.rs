//! Makes a bound plan fast: filters move toward the scans, joins get keys, and unused columns are dropped.
//!
//! Each rewrite runs once, and depends only on the kinds of nodes and on [unique column names](super::operators).

mod columns;
mod constants;
mod filters;
mod first_rows;
mod float_keys;
mod terms;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, try_cast};
pub use terms::short_circuit;

use super::operators::ColumnNames;
use crate::error::Result;

/// The result has the columns of `plan`, in their order.
pub fn rewrite_plan(plan: LogicalPlan, names: &ColumnNames) -> Result<LogicalPlan> {
    let outputs = plan.schema().columns();
    let plan = columns::select_columns(filters::push_terms(plan, Vec::new(), names)?, outputs)?;
    let plan = float_keys::restore_zero_signs(first_rows::pack_first_rows(plan, names)?, names)?;
    let plan = terms::guard_operands(plan)?;
    declare_nullable(constants::hide_large_constants(plan)?)
}

/// DataFusion's logical and physical expressions disagree on whether some of them, such as IS TRUE, can be NULL, which
/// fails its check of an aggregate's input. A TRY_CAST to the same type is nullable, and is not evaluated.
fn declare_nullable(plan: LogicalPlan) -> Result<LogicalPlan> {
    let result = plan.transform_up(|mut node| {
        if let LogicalPlan::Projection(projection) = &mut node {
            let schema = projection.input.schema();
            for output in &mut projection.expr {
                if let Expr::Alias(alias) = output
                    && !matches!(*alias.expr, Expr::Column(_) | Expr::Literal(..))
                    && !alias.expr.nullable(schema)?
                {
                    let data_type = alias.expr.get_type(schema)?;
                    *alias.expr = try_cast(std::mem::take(&mut *alias.expr), data_type);
                }
            }
        }
        node.recompute_schema().map(Transformed::yes)
    });
    Ok(result?.data)
}
