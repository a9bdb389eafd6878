//! Takes the conditions on the outer row out of a subquery, so that a join can apply them.
//!
//! A condition moves only through the nodes for which that is known to keep the result. Any other node is refused.

use std::sync::Arc;

use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Aggregate, BinaryExpr, Expr, Join, JoinType, LogicalPlan, Operator};

use crate::engine::operators::{
    ColumnNames, create_aggregate, create_filter, create_join, create_projection, remove_duplicates,
};
use crate::error::Result;
use crate::functions::refuse;

/// Returns a plan without outer columns, and terms on its columns and the outer ones. For each outer row, the rows that
/// pass the terms are those of `plan`.
pub fn extract_correlation(plan: LogicalPlan, names: &ColumnNames) -> Result<(LogicalPlan, Vec<Expr>)> {
    if plan.all_out_ref_exprs().is_empty() {
        return Ok((plan, Vec::new()));
    }
    let extract_from = |input| extract_correlation(Arc::unwrap_or_clone(input), names);
    let operation = match plan {
        LogicalPlan::Filter(filter) => {
            let (input, mut terms) = extract_from(filter.input)?;
            let mut own_terms = split_conjunction_owned(filter.predicate);
            terms.extend(own_terms.extract_if(.., |term| term.contains_outer()));
            return Ok((create_filter(input, conjunction(own_terms))?, terms));
        }
        // The other kinds pass the values of the left input on, and the right one does not decide between outer rows.
        LogicalPlan::Join(join) if !plan.contains_outer_reference() && admits_correlation(&join) => {
            let ((left, left_terms), (right, right_terms)) = (extract_from(join.left)?, extract_from(join.right)?);
            let join = Join {
                null_aware: join.null_aware,
                ..create_join(left, right, join.join_type, Vec::from_iter(join.filter))?
            };
            return Ok((LogicalPlan::Join(join), [left_terms, right_terms].concat()));
        }
        LogicalPlan::Join(_) => "an outer join, a set operation or a further subquery",
        _ if plan.contains_outer_reference() => {
            return refuse("a subquery can use the columns of the outer query only in WHERE; use a join");
        }
        LogicalPlan::Projection(projection) => {
            let (input, terms) = extract_from(projection.input)?;
            let columns = terms.iter().flat_map(Expr::column_refs).cloned().map(Expr::Column);
            return Ok((
                create_projection(input, remove_duplicates(projection.expr.into_iter().chain(columns)))?,
                terms,
            ));
        }
        // No limit is above it.
        LogicalPlan::Sort(sort) => return extract_from(sort.input),
        LogicalPlan::Aggregate(aggregate) => match aggregate.group_expr[..] {
            [Expr::Column(_), ..] => return extract_from_aggregate(aggregate, names),
            // The join has no row for an empty input, of which these make one.
            [] => "an aggregate without GROUP BY whose value is not the subquery's",
            _ => "ROLLUP",
        },
        LogicalPlan::Window(_) => "a window function",
        LogicalPlan::Limit(_) => "LIMIT or OFFSET",
        _ => "UNION",
    };
    refuse(format!("{operation} in a correlated subquery is not supported; use a join"))
}

fn admits_correlation(join: &Join) -> bool {
    match join.join_type {
        JoinType::Inner => true,
        JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => {
            join.right.all_out_ref_exprs().is_empty()
        }
        _ => false,
    }
}

/// Also groups by each value that must equal one of the outer row. An empty input then has no row, even without keys.
pub fn extract_from_aggregate(aggregate: Aggregate, names: &ColumnNames) -> Result<(LogicalPlan, Vec<Expr>)> {
    if aggregate.aggr_expr.iter().any(Expr::contains_outer) {
        return refuse("an aggregate in a subquery cannot use the columns of the outer query; use a join");
    }
    let (mut input, mut terms) = extract_correlation(Arc::unwrap_or_clone(aggregate.input), names)?;
    let mut inner_operands = Vec::new();
    for term in terms.iter_mut().filter(|term| term.any_column_refs()) {
        let Some(operand) = find_inner_operand(term) else {
            return refuse(
                "a correlated subquery with an aggregate or DISTINCT can compare the outer columns only with =; use a join",
            );
        };
        inner_operands.push(operand);
    }
    let columns = names.append_columns(&mut input, inner_operands.iter().map(|operand| Expr::clone(operand)))?;
    inner_operands.into_iter().zip(&columns).for_each(|(operand, column)| *operand = column.clone().into());
    let keys = aggregate.group_expr.into_iter().chain(columns.into_iter().map(Expr::Column));
    Ok((create_aggregate(input, keys, aggregate.aggr_expr)?, terms))
}

/// If `term` equates a value of the subquery with one of the outer row, returns the former.
fn find_inner_operand(term: &mut Expr) -> Option<&mut Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq | Operator::IsNotDistinctFrom, right }) = term else {
        return None;
    };
    let (inner, outer) = if left.contains_outer() { (right, left) } else { (left, right) };
    (!inner.contains_outer() && !outer.any_column_refs()).then_some(inner)
}
