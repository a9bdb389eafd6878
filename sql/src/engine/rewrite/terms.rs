//! The terms of a conjunction. A row passes only if each term is true, so false and NULL are the same.

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, split_binary, split_binary_owned, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Case, Expr, LogicalPlan, Operator, binary_expr, lit};

use crate::engine::operators::{remove_duplicates, replace_columns};
use crate::error::Result;
use crate::functions::{Function, Kernel, Operation};
use crate::limits::check_limits;

/// Includes each term that every branch of an OR has, which can be the key of a join.
pub fn split_terms(condition: Option<&Expr>) -> Vec<Expr> {
    let mut terms = Vec::new();
    for term in condition.into_iter().flat_map(split_conjunction).filter(|term| **term != lit(true)) {
        let branches = Vec::from_iter(split_binary(term, Operator::Or).into_iter().map(split_conjunction));
        if let [first_branch, other_branches @ ..] = &branches[..]
            && !other_branches.is_empty()
        {
            let is_common = |part: &&Expr| other_branches.iter().all(|branch| branch.contains(part));
            terms.extend(first_branch.iter().copied().filter(|part| !may_fail(part)).filter(is_common).cloned());
        }
        terms.push(term.clone());
    }
    terms
}

fn may_fail(term: &Expr) -> bool {
    let is_fallible_call = |part: &Expr| {
        let Expr::ScalarFunction(call) = part else { return false };
        let operation = call.func.inner().downcast_ref::<Kernel>().map(|kernel| &kernel.operation);
        !matches!(operation, Some(Operation::Call(Function { name: "normalize_zero", .. }, _)))
    };
    term.exists(|part| Ok(is_fallible_call(part))).expect("the closure returns no error")
}

fn count_nodes(value: &Expr) -> usize {
    let mut node_count = 0;
    let result = value.apply(|_| {
        node_count += 1;
        Ok(TreeNodeRecursion::Continue)
    });
    result.expect("the closure returns no error");
    node_count
}

/// Evaluates the terms that cannot fail first.
pub fn combine_terms(terms: Vec<Expr>) -> Option<Expr> {
    let (fallible_terms, other_terms): (Vec<_>, Vec<_>) = remove_duplicates(terms).into_iter().partition(may_fail);
    let stages =
        Vec::from_iter(conjunction(other_terms).into_iter().chain(fallible_terms.into_iter().map(short_circuit)));
    chain_operands(stages, Operator::And)
}

/// Returns a condition that is true for the same rows, and evaluates an operand of AND or OR only for the rows that
/// those before it leave undecided. DataFusion would evaluate the quotient of `n <> 0 AND 10 / n > 1` for every row.
pub fn short_circuit(condition: Expr) -> Expr {
    match condition {
        Expr::BinaryExpr(BinaryExpr { op: operator @ (Operator::And | Operator::Or), .. }) if may_fail(&condition) => {
            let operands = split_binary_owned(condition, operator).into_iter().map(short_circuit).collect();
            chain_operands(operands, operator).expect("it has two operands")
        }
        Expr::Not(operand) => match *operand {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
                short_circuit(Expr::Not(left).or(Expr::Not(right)))
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
                short_circuit(Expr::Not(left).and(Expr::Not(right)))
            }
            Expr::Not(operand) => short_circuit(*operand),
            operand => Expr::Not(Box::new(operand)),
        },
        condition => condition,
    }
}

/// Like [`short_circuit`], for each AND and OR of `plan` whose value can also be NULL.
pub fn guard_operands(plan: LogicalPlan) -> Result<LogicalPlan> {
    let guard_node = |node: LogicalPlan| node.map_expressions(|value| Ok(Transformed::yes(guard_value(value)?)));
    Ok(plan.transform_up(guard_node)?.data)
}

fn guard_value(value: Expr) -> Result<Expr> {
    check_limits()?;
    let Expr::BinaryExpr(BinaryExpr { op: operator @ (Operator::And | Operator::Or), .. }) = value else {
        return Ok(value.map_children(|operand| Ok(Transformed::yes(guard_value(operand)?)))?.data);
    };
    let combine = |operands: Vec<Expr>| {
        operands.into_iter().reduce(|left, right| binary_expr(left, operator, right)).expect("there is an operand")
    };
    let negate_for_and = |operand| if operator == Operator::Or { operand } else { Expr::Not(Box::new(operand)) };
    let create_boolean = |value: bool| Box::new(lit(value));
    let deciding_value = operator == Operator::Or;
    let mut operands = split_binary_owned(value, operator);
    let guard_count = operands.iter().rposition(may_fail).unwrap_or(0);
    let sizes = Vec::from_iter(operands.iter().map(count_nodes));
    let total_size: usize = sizes.iter().sum();
    // Only an operand of at most half of `total_size` is written twice, or nesting would grow the plan exponentially.
    if let Some(index) = sizes[..guard_count].iter().position(|size| 2 * size > total_size) {
        let right = guard_value(combine(operands.split_off(index + 1)))?;
        let left = guard_value(combine(operands))?;
        let branch = (Box::new(negate_for_and(right.clone())), create_boolean(deciding_value));
        let result_for_null = Case::new(None, vec![branch], Some(Box::new(lit(ScalarValue::Boolean(None)))));
        let branches = vec![
            (create_boolean(deciding_value), create_boolean(deciding_value)),
            (create_boolean(!deciding_value), Box::new(right)),
        ];
        return Ok(Expr::Case(Case::new(Some(Box::new(left)), branches, Some(Box::new(Expr::Case(result_for_null))))));
    }
    let guards = operands[..guard_count].to_vec();
    let value = combine(operands.into_iter().map(guard_value).collect::<Result<_>>()?);
    if guards.is_empty() {
        return Ok(value);
    }
    let is_decided = guard_value(short_circuit(negate_for_and(combine(guards))))?;
    let branch = (Box::new(is_decided), create_boolean(deciding_value));
    Ok(Expr::Case(Case::new(None, vec![branch], Some(Box::new(value)))))
}

fn chain_operands(mut operands: Vec<Expr>, operator: Operator) -> Option<Expr> {
    let last_operand = operands.pop()?;
    if operands.is_empty() {
        return Some(last_operand);
    }
    let branches = operands.into_iter().map(|operand| match operator {
        Operator::Or => (Box::new(operand), Box::new(lit(true))),
        _ => (Box::new(operand.is_not_true()), Box::new(lit(false))),
    });
    Some(Expr::Case(Case::new(None, branches.collect(), Some(Box::new(last_operand)))))
}

/// The terms for rows that match all of `terms`: `a = b` and `a > 1` imply `b > 1`, which can limit the scan of `b`.
pub fn derive_terms(terms: &[&Expr]) -> Result<Vec<Expr>> {
    let equal_columns = Vec::from_iter(terms.iter().filter_map(|term| match term {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => left.try_as_col().zip(right.try_as_col()),
        _ => None,
    }));
    let mut derived_terms = Vec::new();
    for term in terms.iter().filter(|term| !may_fail(term)) {
        let mut columns: Vec<&Column> = Vec::from_iter(term.column_refs());
        if columns.len() != 1 {
            continue;
        }
        let mut index = 0;
        while let Some(&column) = columns.get(index) {
            for (source, target) in equal_columns.iter().flat_map(|&(left, right)| [(left, right), (right, left)]) {
                if source == column && !columns.contains(&target) {
                    columns.push(target);
                    derived_terms.push(replace_columns((*term).clone(), |_| Some(target.clone().into()))?);
                }
            }
            index += 1;
        }
    }
    Ok(derived_terms)
}
