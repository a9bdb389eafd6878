//! Gives each expression its final type, on which the exact operators depend.
//!
//! DataFusion's planner gives a CASE or a UNION the type of its first branch. So it takes
//! `CASE WHEN free THEN 0 ELSE price END` for an integer, until its own coercion runs after those operators.

use std::collections::HashSet;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::type_coercion::other::get_coerce_type_for_case_expression;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, cast};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;

use super::arithmetic::convert_text_operands;
use super::intervals::rewrite_interval_keys;

pub fn resolve_types(plan: LogicalPlan) -> Result<LogicalPlan> {
    let (mut changed_columns, mut outer_columns) = (HashSet::new(), HashSet::new());
    let plan = plan.transform_up_with_subqueries(|node| {
        let (input_schema, old_schema) = (merge_schema(&node.inputs()), node.schema().clone());
        let names = NamePreserver::new(&node);
        let node = node.map_expressions(|expression| {
            let name = names.save(&expression);
            let result = expression.transform_up(|part| {
                if let Expr::OuterReferenceColumn(_, column) = &part {
                    outer_columns.insert(column.clone());
                }
                resolve_case_type(part, &input_schema).map(Transformed::yes)
            });
            Ok(result?.update_data(|expression| name.restore(expression)))
        })?;
        let node = match node.data {
            LogicalPlan::Union(union) => TypeCoercionRewriter::coerce_union(union)?,
            node => node.recompute_schema()?,
        };
        let fields = old_schema.columns().into_iter().zip(old_schema.fields().iter().zip(node.schema().fields()));
        let changed_fields = fields.filter(|(_, (old, new))| old.data_type() != new.data_type());
        changed_columns.extend(changed_fields.map(|(column, _)| column));
        rewrite_interval_keys(node).map(Transformed::yes)
    })?;
    // A reference to the outer query keeps the planner's type.
    match outer_columns.intersection(&changed_columns).next() {
        Some(column) => {
            not_impl_err!("a subquery uses {column}, whose CASE or UNION has several types; cast them to one")
        }
        None => Ok(plan.data),
    }
}

fn resolve_case_type(mut expression: Expr, schema: &DFSchema) -> Result<Expr> {
    let Expr::Case(case) = &mut expression else { return Ok(expression) };
    let conditions = case.when_then_expr.iter_mut().map(|(condition, _)| &mut **condition);
    convert_text_operands(conditions.chain(case.expr.as_deref_mut()), schema)?;
    let results = case.when_then_expr.iter_mut().map(|(_, result)| &mut **result);
    convert_text_operands(results.chain(case.else_expr.as_deref_mut()), schema)?;
    let types = case.when_then_expr.iter().map(|(_, result)| result.get_type(schema)).collect::<Result<Vec<_>>>()?;
    let else_type = case.else_expr.as_ref().map(|result| result.get_type(schema)).transpose()?;
    Ok(match get_coerce_type_for_case_expression(&types, else_type.as_ref()) {
        Some(data_type) if data_type != expression.get_type(schema)? => cast(expression, data_type),
        _ => expression,
    })
}
