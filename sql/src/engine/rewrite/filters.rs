//! Moves each term of a filter or a join down to the first node that has its columns, and chooses the keys of joins.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, NullEquality};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Expr, Join, JoinType, LogicalPlan, Operator, Projection, TableProviderFilterPushDown,
};

use super::terms::{combine_terms, derive_terms, split_terms};
use crate::engine::operators::{
    ColumnNames, create_filter, create_join, create_projection, has_all_columns, remove_duplicates, replace_columns,
};
use crate::error::Result;

/// A term does not grow past this by the expressions of its columns. A chain of subqueries could double it each time.
const MAX_INLINED_BYTES: usize = 32 << 10;

/// Returns the rows of `plan` that pass `terms`. The result can have more columns, and in another order.
pub fn push_terms(plan: LogicalPlan, terms: Vec<Expr>, names: &ColumnNames) -> Result<LogicalPlan> {
    let uses_only = |keys: &[Expr], term: &Expr| {
        term.column_refs().into_iter().all(|column| keys.iter().any(|key| key.try_as_col() == Some(column)))
    };
    let (pushed_terms, kept_terms): (Vec<_>, Vec<_>) = match plan {
        LogicalPlan::Filter(filter) => {
            let terms = [split_terms(Some(&filter.predicate)), terms].concat();
            return push_terms(Arc::unwrap_or_clone(filter.input), terms, names);
        }
        LogicalPlan::Projection(projection) => return push_through_projection(projection, terms, names),
        LogicalPlan::Join(Join { join_type: JoinType::Inner, .. }) => return order_inner_joins(plan, terms, names),
        LogicalPlan::Join(join) => return push_through_join(join, terms, names),
        LogicalPlan::TableScan(mut scan) => {
            let support = scan.source.supports_filters_pushdown(&Vec::from_iter(&terms))?;
            let filters = terms.iter().zip(support).filter(|pair| pair.1 != TableProviderFilterPushDown::Unsupported);
            scan.filters = remove_duplicates(filters.map(|(term, _)| term.clone()));
            return create_filter(LogicalPlan::TableScan(scan), combine_terms(terms));
        }
        // Without keys, and with ROLLUP, an aggregate makes a row even of an empty input.
        LogicalPlan::Aggregate(ref aggregate) if matches!(aggregate.group_expr[..], [Expr::Column(_), ..]) => {
            terms.into_iter().partition(|term| uses_only(&aggregate.group_expr, term))
        }
        LogicalPlan::Window(ref window) => terms.into_iter().partition(|term| {
            window.window_expr.iter().all(|call| {
                matches!(call.clone().unalias(), Expr::WindowFunction(call) if uses_only(&call.params.partition_by, term))
            })
        }),
        // The branches of a union have its column names. A sort has no limit of its own yet.
        LogicalPlan::Union(_) | LogicalPlan::Sort(_) => (terms, Vec::new()),
        _ => (Vec::new(), terms),
    };
    let plan = plan.map_children(|input| Ok(Transformed::yes(push_terms(input, pushed_terms.clone(), names)?)))?;
    create_filter(plan.data.recompute_schema()?, combine_terms(kept_terms))
}

fn push_through_projection(projection: Projection, terms: Vec<Expr>, names: &ColumnNames) -> Result<LogicalPlan> {
    let values =
        projection.expr.iter().map(|output| if let Expr::Alias(alias) = output { &alias.expr } else { output });
    let values: HashMap<Column, &Expr> = projection.schema.columns().into_iter().zip(values).collect();
    let (mut pushed_terms, mut kept_terms) = (Vec::new(), Vec::new());
    for term in terms {
        let computed_bytes = term.column_refs_counts().into_iter().map(|(column, count)| match values[column] {
            Expr::Column(_) => 0,
            value => count * measure_bytes(value),
        });
        match computed_bytes.sum::<usize>() {
            byte_count if byte_count == 0 || byte_count + measure_bytes(&term) <= MAX_INLINED_BYTES => {
                pushed_terms.push(replace_columns(term, |column| Some(values[column].clone()))?);
            }
            _ => kept_terms.push(term),
        }
    }
    let input = push_terms(Arc::unwrap_or_clone(projection.input), pushed_terms, names)?;
    create_filter(create_projection(input, projection.expr)?, combine_terms(kept_terms))
}

fn measure_bytes(expression: &Expr) -> usize {
    let mut byte_count = 0;
    let _ = expression.apply(|part| {
        byte_count += size_of::<Expr>() + part.as_literal().map_or(0, |value| value.size());
        Ok(TreeNodeRecursion::Continue)
    });
    byte_count
}

/// Removes from `terms`, and returns, those that use only the columns of `schema`.
fn extract_terms(terms: &mut Vec<Expr>, schema: &DFSchema) -> Vec<Expr> {
    terms.extract_if(.., |term| has_all_columns(schema, term)).collect()
}

/// Joins the inputs in the order of the statement, but postpones one that has no key in common with those before it.
fn order_inner_joins(plan: LogicalPlan, mut terms: Vec<Expr>, names: &ColumnNames) -> Result<LogicalPlan> {
    let (mut inputs, mut nodes) = (Vec::new(), vec![plan]);
    while let Some(node) = nodes.pop() {
        let (condition, children) = match node {
            LogicalPlan::Filter(filter) => (Some(filter.predicate), vec![filter.input]),
            LogicalPlan::Join(join) if join.join_type == JoinType::Inner => (join.filter, vec![join.right, join.left]),
            input => {
                inputs.push(input);
                continue;
            }
        };
        terms.splice(..0, split_terms(condition.as_ref()));
        nodes.extend(children.into_iter().map(Arc::unwrap_or_clone));
    }
    terms.extend(derive_terms(&Vec::from_iter(&terms))?);
    for input in &mut inputs {
        let input_terms = extract_terms(&mut terms, input.schema());
        *input = push_terms(std::mem::take(input), input_terms, names)?;
    }
    let mut plan = inputs.remove(0);
    while !inputs.is_empty() {
        let has_key = |input: &LogicalPlan| terms.iter().any(|term| find_key(term, &plan, input).is_some());
        let input = inputs.remove(inputs.iter().position(has_key).unwrap_or(0));
        let join_terms = extract_terms(&mut terms, &plan.schema().join(input.schema())?);
        plan = LogicalPlan::Join(create_keyed_join(plan, input, JoinType::Inner, join_terms, names)?);
    }
    create_filter(plan, combine_terms(terms))
}

/// For every kind of join but the inner one. `terms` apply to its result.
fn push_through_join(join: Join, mut terms: Vec<Expr>, names: &ColumnNames) -> Result<LogicalPlan> {
    let mut join_terms = split_terms(join.filter.as_ref());
    let mut input_terms = [Vec::new(), Vec::new()];
    if join.join_type != JoinType::Full {
        // The values of the preserved input pass unchanged. A row of the other one matters only if it matches.
        let (preserved_index, other_index) = if join.join_type == JoinType::Right { (1, 0) } else { (0, 1) };
        let schemas = [join.left.schema(), join.right.schema()];
        input_terms[preserved_index] = extract_terms(&mut terms, schemas[preserved_index]);
        // For NOT IN, a NULL matters although it does not match.
        if !join.null_aware {
            let known_terms = list_known_terms([&join.left, &join.right][preserved_index]);
            let mut derived_terms = derive_terms(&Vec::from_iter(
                join_terms.iter().chain(&input_terms[preserved_index]).chain(known_terms),
            ))?;
            input_terms[other_index] = extract_terms(&mut join_terms, schemas[other_index]);
            input_terms[other_index].extend(extract_terms(&mut derived_terms, schemas[other_index]));
        }
    }
    let [left_terms, right_terms] = input_terms;
    let left = push_terms(Arc::unwrap_or_clone(join.left), left_terms, names)?;
    let right = push_terms(Arc::unwrap_or_clone(join.right), right_terms, names)?;
    let join =
        Join { null_aware: join.null_aware, ..create_keyed_join(left, right, join.join_type, join_terms, names)? };
    create_filter(LogicalPlan::Join(join), combine_terms(terms))
}

/// Terms that are true for every row of `plan`.
fn list_known_terms(plan: &LogicalPlan) -> Vec<&Expr> {
    use JoinType::{Left, LeftAnti, LeftMark, LeftSemi};
    match plan {
        LogicalPlan::Filter(filter) => [split_conjunction(&filter.predicate), list_known_terms(&filter.input)].concat(),
        LogicalPlan::Projection(projection) => list_known_terms(&projection.input),
        LogicalPlan::Join(Join { join_type: Left | LeftSemi | LeftAnti | LeftMark, left, .. }) => {
            list_known_terms(left)
        }
        _ => Vec::new(),
    }
}

/// The operands of `term` in the order of the inputs, if it equates a value of one input with a value of the other.
fn find_key<'a>(term: &'a Expr, left: &LogicalPlan, right: &LogicalPlan) -> Option<(Operator, [&'a Expr; 2])> {
    let Expr::BinaryExpr(BinaryExpr {
        left: first,
        op: operator @ (Operator::Eq | Operator::IsNotDistinctFrom),
        right: second,
    }) = term
    else {
        return None;
    };
    let is_from =
        |operand: &Expr, input: &LogicalPlan| operand.any_column_refs() && has_all_columns(input.schema(), operand);
    let mut orders = [[&**first, &**second], [&**second, &**first]].into_iter();
    Some((*operator, orders.find(|[first, second]| is_from(first, left) && is_from(second, right))?))
}

/// A join has one rule for NULL in all of its keys. So IS NOT DISTINCT FROM gives keys only where `=` gives none.
fn create_keyed_join(
    mut left: LogicalPlan,
    mut right: LogicalPlan,
    join_type: JoinType,
    terms: Vec<Expr>,
    names: &ColumnNames,
) -> Result<Join> {
    let terms = remove_duplicates(terms);
    let keys = Vec::from_iter(terms.iter().map(|term| find_key(term, &left, &right)));
    let is_null_safe = keys.iter().flatten().all(|(operator, _)| *operator == Operator::IsNotDistinctFrom);
    let (mut left_keys, mut right_keys, mut other_terms) = (Vec::new(), Vec::new(), Vec::new());
    for (term, key) in terms.iter().zip(keys) {
        match key {
            Some((operator, [left_key, right_key])) if is_null_safe || operator == Operator::Eq => {
                left_keys.push(left_key.clone());
                right_keys.push(right_key.clone());
            }
            _ => other_terms.push(term.clone()),
        }
    }
    let keys =
        names.append_columns(&mut left, left_keys)?.into_iter().zip(names.append_columns(&mut right, right_keys)?);
    let mut join = create_join(left, right, join_type, Vec::from_iter(combine_terms(other_terms.clone())))?;
    join.on = keys.map(|(left_key, right_key)| (left_key.into(), right_key.into())).collect();
    if !join.on.is_empty() {
        join.filter = join.filter.filter(|_| !other_terms.is_empty());
        join.null_equality = if is_null_safe { NullEquality::NullEqualsNull } else { NullEquality::NullEqualsNothing };
    }
    Ok(join)
}
