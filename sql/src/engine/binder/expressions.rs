//! The types of columns, literals, comparisons and CASE.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr::{InList, Placeholder};
use datafusion::logical_expr::{Between, BinaryExpr, Case, Expr, Operator, binary_expr, cast, lit};

use super::references::create_subquery;
use super::{Binder, Parameters, Scope};
use crate::engine::rewrite::{rewrite_plan, short_circuit};
use crate::error::{ErrorKind, Result};
use crate::functions::{MAX_VALUE_BYTES, Operation, SqlType, refuse};
use crate::limits::check_limits;

/// The most that an operand which is written twice counts for each of its nodes. It bounds the time of planning.
const COPIED_NODE_BYTES: usize = 1024;

impl Binder<'_> {
    pub(super) fn bind(&self, expression: Expr, scope: &Scope<'_>) -> Result<Expr> {
        check_limits()?;
        let bind_condition = |operand| Ok(Transformed::yes(self.bind_condition(operand, scope)?));
        Ok(match expression {
            // See `mark_as_bound`.
            Expr::Alias(alias) => *alias.expr,
            // Of DataFusion's ranks, of `string_agg` and of the catalog's export.
            Expr::Column(_) => match scope.get_arrow_type(&expression)? {
                DataType::UInt64 => cast(expression, DataType::Int64),
                DataType::Int16 => cast(expression, DataType::Int32),
                DataType::Utf8 | DataType::LargeUtf8 => cast(expression, DataType::Utf8View),
                _ => expression,
            },
            Expr::OuterReferenceColumn(..) => expression,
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
            Expr::InList(test) => self.bind_in_list(test, scope)?,
            Expr::Case(case) => self.bind_case(case, scope)?,
            Expr::ScalarFunction(call) => self.bind_call(call.args, scope)?,
            Expr::AggregateFunction(_) | Expr::WindowFunction(_) => {
                let message = "an aggregate or a window function is not allowed in this clause, or inside this call";
                return Err(ErrorKind::Planning.with_message(message));
            }
            Expr::ScalarSubquery(subquery) if subquery.outer_ref_columns.is_empty() => {
                let plan = rewrite_plan(std::sync::Arc::unwrap_or_clone(subquery.subquery), &self.names)?;
                let value = Expr::ScalarSubquery(create_subquery(plan));
                // DataFusion overlooks that a subquery without rows is NULL. A kernel's result can always be.
                self.call_kernel(Operation::Argument, vec![value.clone()], scope.get_arrow_type(&value)?)?
            }
            Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_) => {
                return refuse("this subquery is not supported in VALUES, LIMIT or OFFSET");
            }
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
        let value = match self.parameters {
            Parameters::Values(values) => values.get(index),
            Parameters::Types(values) if let Some(Some(value)) = values.get(index) => Some(value),
            Parameters::Types(_) => return Ok(Expr::Placeholder(Placeholder::new_with_field(name, None))),
        };
        match value {
            Some(value) => {
                // Its text may have had no offset.
                if SqlType::from_arrow(&value.data_type()) == Some(SqlType::Timestamptz) {
                    self.require_utc("a timestamptz parameter")?;
                }
                self.copy_operand(&lit(value.clone()))
            }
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

    /// As in PostgreSQL, only the items without columns get a common type. Each other item is compared in its own.
    fn bind_in_list(&self, test: InList, scope: &Scope<'_>) -> Result<Expr> {
        let operand = self.bind(*test.expr, scope)?;
        let mut groups: Vec<(Option<SqlType>, Vec<Expr>)> = Vec::new();
        for item in self.bind_all(test.list, scope)? {
            let item_type = scope.get_type(&item)?.filter(|_| item.any_column_refs());
            match groups.iter_mut().find(|(group_type, _)| *group_type == item_type) {
                Some((_, items)) => items.push(item),
                None => groups.push((item_type, vec![item])),
            }
        }
        groups.sort_by_key(|(group_type, _)| group_type.is_some());
        let tests = groups.into_iter().enumerate().map(|(index, (_, mut operands))| {
            operands.insert(0, if index == 0 { operand.clone() } else { self.copy_operand(&operand)? });
            let mut operands = self.unify_compared(operands, "IN", scope)?;
            // DataFusion takes an item for a constant if it is one for an empty batch, as CASE can be, and as a
            // column can become when its filter moves. A kernel's result never is.
            let items = operands.drain(1..).map(|item| match item {
                Expr::Literal(..) => Ok(item),
                item => self.call_kernel(Operation::Argument, vec![item.clone()], scope.get_arrow_type(&item)?),
            });
            let items = items.collect::<Result<_>>()?;
            Ok(operands.remove(0).in_list(items, test.negated))
        });
        let tests = tests.collect::<Result<Vec<_>>>()?.into_iter();
        Ok(tests.reduce(if test.negated { Expr::and } else { Expr::or }).expect("the parser admits no empty list"))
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
}

/// Lets a bound `value` be an operand of an expression that is not bound yet.
pub fn mark_as_bound(value: Expr) -> Expr {
    value.alias("bound")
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
    let branches = conditions.into_iter().map(short_circuit).map(Box::new).zip(results.into_iter().map(Box::new));
    Expr::Case(Case::new(None, branches.collect(), Some(Box::new(default))))
}
