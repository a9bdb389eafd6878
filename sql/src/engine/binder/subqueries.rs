//! Refuses the subqueries that DataFusion turns into a join with another result.

use datafusion::common::not_impl_err;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::logical_expr::expr::{Exists, InSubquery};
use datafusion::logical_expr::utils::{split_binary, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, JoinType, LogicalPlan, Operator};

pub fn check_subqueries(plan: &LogicalPlan) -> Result<()> {
    let result = plan.apply_with_subqueries(|node| {
        if node.contains_outer_reference() && !matches!(node, LogicalPlan::Filter(_)) {
            return not_impl_err!("a subquery can use the columns of the outer query only in WHERE; use a join");
        }
        if let LogicalPlan::Filter(filter) = node
            && split_conjunction(&filter.predicate).iter().any(|term| term.contains_outer() && !term.any_column_refs())
        {
            return not_impl_err!("a condition of a subquery uses only the outer query's columns; move it there");
        }
        // The join applies a condition on the outer row after these, and not before them.
        let operation = match node {
            LogicalPlan::Window(_) => Some("a window function"),
            LogicalPlan::Limit(_) => Some("LIMIT or OFFSET"),
            LogicalPlan::Union(_) | LogicalPlan::Distinct(_) => Some("UNION or DISTINCT"),
            LogicalPlan::Join(join) if join.join_type != JoinType::Inner => Some("an outer join or a set operation"),
            LogicalPlan::Filter(filter) if matches!(*filter.input, LogicalPlan::Aggregate(_)) => Some("HAVING"),
            _ => None,
        };
        if let Some(operation) = operation
            && node.inputs().into_iter().any(is_correlated)
        {
            return not_impl_err!("{operation} in a correlated subquery is not supported; use a join");
        }
        node.apply_expressions(|expression| {
            for term in split_conjunction(expression) {
                term.apply(|part| check_aggregates(part).map(|()| TreeNodeRecursion::Continue))?;
                if !(matches!(node, LogicalPlan::Filter(_)) && is_anti_join(term)) {
                    check_memberships(term)?;
                }
            }
            Ok(TreeNodeRecursion::Continue)
        })
    });
    result.map(drop)
}

fn is_correlated(plan: &LogicalPlan) -> bool {
    // A lateral subquery refers to a table inside `plan`.
    !matches!(plan, LogicalPlan::Subquery(_))
        && (plan.contains_outer_reference() || plan.inputs().into_iter().any(is_correlated))
}

/// The join has no row for an empty input, of which an aggregate without GROUP BY makes one.
fn check_aggregates(expression: &Expr) -> Result<()> {
    if let Expr::Exists(Exists { subquery, .. }) | Expr::InSubquery(InSubquery { subquery, .. }) = expression
        && subquery.subquery.exists(|node| {
            Ok(matches!(node, LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty())
                && is_correlated(node))
        })?
    {
        return not_impl_err!("a correlated aggregate in EXISTS or IN is not supported; compare its value");
    }
    Ok(())
}

/// Whether `term` is the one form of NOT IN whose join takes NULL into account.
fn is_anti_join(term: &Expr) -> bool {
    matches!(term, Expr::InSubquery(InSubquery { expr, subquery, negated: true })
        if expr.any_column_refs() && subquery.outer_ref_columns.is_empty())
}

/// The join makes IN false where it should be NULL, which only AND and OR cannot tell apart.
fn check_memberships(condition: &Expr) -> Result<()> {
    match condition {
        Expr::BinaryExpr(BinaryExpr { op: operator @ (Operator::And | Operator::Or), .. }) => {
            split_binary(condition, *operator).into_iter().try_for_each(check_memberships)
        }
        Expr::InSubquery(InSubquery { negated: false, .. }) => Ok(()),
        _ if condition.exists(|part| Ok(matches!(part, Expr::InSubquery(_))))? => {
            not_impl_err!("this use of IN or NOT IN with a subquery is not supported; use EXISTS or NOT EXISTS")
        }
        _ => Ok(()),
    }
}
