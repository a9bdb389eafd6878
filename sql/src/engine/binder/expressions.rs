//! Columns, literals, comparisons, CASE and subqueries.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr::{Exists, InSubquery};
use datafusion::logical_expr::{
    Between, BinaryExpr, Case, Expr, LogicalPlan, Operator, Projection, Subquery, binary_expr, cast, lit,
};

use super::{Binder, Scope};
use crate::error::{ErrorKind, Result};
use crate::functions::{MAX_VALUE_BYTES, Operation, SqlType, refuse};

/// The most that an operand which is written twice counts for each of its nodes. It bounds the time of planning.
const COPIED_NODE_BYTES: usize = 1024;

impl Binder<'_> {
    pub(super) fn bind(&self, expression: Expr, scope: &Scope<'_>) -> Result<Expr> {
        let bind_condition = |operand| Ok(Transformed::yes(self.bind_condition(operand, scope)?));
        Ok(match expression {
            Expr::Alias(alias) => self.bind(*alias.expr, scope)?,
            // Of DataFusion's ranks and of `string_agg`.
            Expr::Column(_) => match scope.get_arrow_type(&expression)? {
                DataType::UInt64 => cast(expression, DataType::Int64),
                DataType::LargeUtf8 => cast(expression, DataType::Utf8View),
                _ => expression,
            },
            Expr::OuterReferenceColumn(_, column) => {
                let Some(field) = scope
                    .outer
                    .and_then(|outer| Some(outer.schema.field(outer.schema.maybe_index_of_column(&column)?)))
                else {
                    return refuse(format!("a subquery can use only the query directly around it, but uses {column}"));
                };
                Expr::OuterReferenceColumn(Arc::new(Field::clone(field).with_nullable(true)), column)
            }
            Expr::Literal(ScalarValue::Int64(Some(integer)), _) => i32::try_from(integer).map_or(lit(integer), lit),
            Expr::Literal(ScalarValue::Utf8(_) | ScalarValue::Boolean(_) | ScalarValue::Null, _) => expression,
            Expr::Placeholder(placeholder) => self.bind_parameter(placeholder.id)?,
            Expr::BinaryExpr(BinaryExpr { op: Operator::And | Operator::Or, .. })
            | Expr::Not(_)
            | Expr::IsTrue(_)
            | Expr::IsNotTrue(_)
            | Expr::IsFalse(_)
            | Expr::IsNotFalse(_) => expression.map_children(bind_condition)?.data,
            Expr::IsNull(operand) => self.resolve_literal(self.bind(*operand, scope)?, scope)?.is_null(),
            Expr::IsNotNull(operand) => self.resolve_literal(self.bind(*operand, scope)?, scope)?.is_not_null(),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                self.compare(self.bind(*left, scope)?, op, self.bind(*right, scope)?, scope)?
            }
            Expr::Between(Between { expr, negated, low, high }) => {
                let operand = self.bind(*expr, scope)?;
                let lower =
                    self.compare(self.copy_operand(&operand)?, Operator::GtEq, self.bind(*low, scope)?, scope)?;
                let test = lower.and(self.compare(operand, Operator::LtEq, self.bind(*high, scope)?, scope)?);
                if negated { Expr::Not(Box::new(test)) } else { test }
            }
            Expr::InList(test) => {
                let operands = self.bind_all([*test.expr].into_iter().chain(test.list), scope)?;
                let mut operands = self.unify_compared(operands, "IN", scope)?;
                operands.remove(0).in_list(operands, test.negated)
            }
            Expr::Case(case) => self.bind_case(case, scope)?,
            Expr::ScalarFunction(call) => self.bind_call(call.args, scope)?,
            Expr::AggregateFunction(call) => self.bind_aggregate(call, scope)?,
            Expr::WindowFunction(call) => self.bind_window_function(*call, scope)?,
            Expr::Exists(test) => Expr::Exists(Exists { subquery: self.bind_subquery(test.subquery, scope)?, ..test }),
            Expr::ScalarSubquery(subquery) => {
                let value = Expr::ScalarSubquery(self.bind_subquery(subquery, scope)?);
                // DataFusion overlooks that a subquery without rows is NULL. A kernel's result can always be.
                self.call_kernel(Operation::Argument, vec![value.clone()], scope.get_arrow_type(&value)?)?
            }
            Expr::InSubquery(test) => self.bind_membership(test, scope)?,
            expression => return refuse(format!("{:.60} is not supported", expression.to_string())),
        })
    }

    pub(super) fn bind_all(&self, operands: impl IntoIterator<Item = Expr>, scope: &Scope<'_>) -> Result<Vec<Expr>> {
        operands.into_iter().map(|operand| self.bind(operand, scope)).collect()
    }

    pub(super) fn bind_condition(&self, condition: Expr, scope: &Scope<'_>) -> Result<Expr> {
        self.convert_implicitly(self.bind(condition, scope)?, SqlType::Boolean, scope)
    }

    fn bind_parameter(&self, name: String) -> Result<Expr> {
        let index = get_parameter_index(&name);
        let Some(parameters) = self.parameters else {
            self.inferred_types.borrow_mut().entry(index).or_default();
            return Ok(Expr::Placeholder(datafusion::logical_expr::expr::Placeholder::new_with_field(name, None)));
        };
        match parameters.get(index) {
            Some(value) => self.copy_operand(&lit(value.clone())),
            None => Err(ErrorKind::Planning.with_message(format!("there is no parameter {name}"))),
        }
    }

    /// Nested operands that are each written twice would grow exponentially.
    pub(super) fn copy_operand(&self, operand: &Expr) -> Result<Expr> {
        let mut byte_count = self.copied_bytes.get();
        operand.apply(|part| {
            byte_count += match part {
                Expr::Literal(value, _) => value.size(),
                Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_) => COPIED_NODE_BYTES * 256,
                _ => COPIED_NODE_BYTES,
            };
            Ok(TreeNodeRecursion::Continue)
        })?;
        self.copied_bytes.set(byte_count);
        if byte_count > MAX_VALUE_BYTES {
            let message =
                "the statement's parameters, or its operands of BETWEEN, CASE, coalesce or nullif, are too large";
            return Err(ErrorKind::TooComplex.with_message(message));
        }
        Ok(operand.clone())
    }

    pub(super) fn compare(&self, left: Expr, operator: Operator, right: Expr, scope: &Scope<'_>) -> Result<Expr> {
        let mut operands = self.unify_compared(vec![left, right], &operator.to_string(), scope)?;
        Ok(binary_expr(operands.remove(0), operator, operands.remove(0)))
    }

    fn bind_case(&self, case: Case, scope: &Scope<'_>) -> Result<Expr> {
        let operand = case.expr.map(|operand| self.resolve_literal(self.bind(*operand, scope)?, scope)).transpose()?;
        let (mut conditions, mut results) = (Vec::new(), Vec::new());
        for (condition, result) in case.when_then_expr {
            conditions.push(match &operand {
                Some(operand) => {
                    self.compare(self.copy_operand(operand)?, Operator::Eq, self.bind(*condition, scope)?, scope)?
                }
                None => self.bind_condition(*condition, scope)?,
            });
            results.push(self.bind(*result, scope)?);
        }
        results.push(case.else_expr.map_or(Ok(lit(ScalarValue::Null)), |result| self.bind(*result, scope))?);
        Ok(create_case(conditions, self.unify(results, "CASE", scope)?))
    }

    fn bind_subquery(&self, subquery: Subquery, scope: &Scope<'_>) -> Result<Subquery> {
        let plan = self.bind_plan(Arc::unwrap_or_clone(subquery.subquery), Some(scope))?;
        Ok(Subquery { outer_ref_columns: plan.all_out_ref_exprs(), subquery: Arc::new(plan), ..subquery })
    }

    fn bind_membership(&self, test: InSubquery, scope: &Scope<'_>) -> Result<Expr> {
        let mut subquery = self.bind_subquery(test.subquery, scope)?;
        let plan = subquery.subquery.clone();
        let ([column], inner_scope) = (&plan.schema().columns()[..], Scope { schema: plan.schema(), outer: None })
        else {
            return Err(ErrorKind::Planning.with_message("the subquery of IN must have one column"));
        };
        let operands = vec![(self.bind(*test.expr, scope)?, scope), (column.clone().into(), &inner_scope)];
        let mut operands = self.unify_in_scopes(operands, "IN", true)?;
        let (operand, member) = (self.check_key(operands.remove(0), scope)?, operands.remove(0));
        if member.try_as_col().is_none() {
            let projection = Projection::try_new(vec![member.alias("converted member")], plan.clone())?;
            subquery.subquery = Arc::new(LogicalPlan::Projection(projection));
        }
        Ok(Expr::InSubquery(InSubquery::new(Box::new(operand), subquery, test.negated)))
    }
}

pub fn get_parameter_index(name: &str) -> usize {
    name[1..].parse::<usize>().unwrap_or(0).wrapping_sub(1)
}

/// The last of `results` is that of ELSE.
pub fn create_case(conditions: Vec<Expr>, mut results: Vec<Expr>) -> Expr {
    let default = results.pop().expect("there is a result for ELSE");
    if conditions.is_empty() {
        return default;
    }
    let branches = conditions.into_iter().map(Box::new).zip(results.into_iter().map(Box::new));
    Expr::Case(Case::new(None, branches.collect(), Some(Box::new(default))))
}
