//! Converts the syntax of an expression to a tree without types, whose names are resolved and whose subqueries are bound.
//!
//! Two such trees are equal if PostgreSQL takes them for the same key of GROUP BY, ORDER BY or DISTINCT ON.

use std::sync::Arc;

use datafusion::common::{ScalarValue, Spans};
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::expr::{
    AggregateFunction, Exists, InSubquery, Placeholder, WindowFunction, WindowFunctionParams,
};
use datafusion::logical_expr::{
    Between, Case, Expr, LogicalPlan, Operator, SortExpr, Subquery, WindowFrame, WindowFunctionDefinition, binary_expr,
    lit,
};
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, DuplicateTreatment, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
    OrderByExpr, UnaryOperator, Value, WindowType,
};

use super::Binder;
use super::calls::create_unbound_call;
use super::names::Namespace;
use crate::engine::operators::create_projection;
use crate::engine::syntax::CALL_FUNCTION;
use crate::error::{ErrorKind, Result};
use crate::functions::refuse;
use crate::limits::check_limits;

impl Binder<'_> {
    pub(super) fn resolve(&self, syntax: &ast::Expr, namespace: &Namespace<'_>) -> Result<Expr> {
        let is_subquery =
            matches!(syntax, ast::Expr::Exists { .. } | ast::Expr::InSubquery { .. } | ast::Expr::Subquery(_));
        let Some(subqueries) = namespace.subqueries.filter(|_| is_subquery) else {
            return self.convert_syntax(syntax, namespace);
        };
        if let Some((_, subquery)) = subqueries.borrow().iter().find(|(other, _)| other == syntax) {
            return self.copy_operand(subquery);
        }
        let subquery = self.convert_syntax(syntax, namespace)?;
        subqueries.borrow_mut().push((syntax.clone(), subquery.clone()));
        Ok(subquery)
    }

    fn convert_syntax(&self, syntax: &ast::Expr, namespace: &Namespace<'_>) -> Result<Expr> {
        use ast::Expr as Syntax;
        check_limits()?;
        let resolve = |operand: &Syntax| self.resolve(operand, namespace);
        let resolve_boxed = |operand: &Syntax| resolve(operand).map(Box::new);
        let combine = |left, operator, right| Ok(binary_expr(resolve(left)?, operator, resolve(right)?));
        let refuse_syntax = || refuse(format!("{:.60} is not supported", syntax.to_string()));
        Ok(match syntax {
            Syntax::Nested(operand) => resolve(operand)?,
            Syntax::Identifier(name) => {
                self.record_name(&name.value, namespace);
                namespace.resolve_column(std::slice::from_ref(name))?
            }
            Syntax::CompoundIdentifier(names) => namespace.resolve_column(names)?,
            Syntax::Value(value) => match &value.value {
                Value::Number(text, _) if let Ok(integer) = text.parse::<i64>() => lit(integer),
                Value::SingleQuotedString(text) => lit(text),
                Value::Boolean(boolean) => lit(*boolean),
                Value::Null => lit(ScalarValue::Null),
                Value::Placeholder(name) => Expr::Placeholder(Placeholder::new_with_field(name.clone(), None)),
                _ => return refuse_syntax(),
            },
            Syntax::UnaryOp { op: UnaryOperator::Not, expr } => !resolve(expr)?,
            Syntax::BinaryOp { left, op, right } if let Some(operator) = convert_operator(op) => {
                return combine(left, operator, right);
            }
            Syntax::IsDistinctFrom(left, right) => return combine(left, Operator::IsDistinctFrom, right),
            Syntax::IsNotDistinctFrom(left, right) => return combine(left, Operator::IsNotDistinctFrom, right),
            Syntax::IsNull(operand) => resolve(operand)?.is_null(),
            Syntax::IsNotNull(operand) => resolve(operand)?.is_not_null(),
            Syntax::IsTrue(operand) => resolve(operand)?.is_true(),
            Syntax::IsNotTrue(operand) => resolve(operand)?.is_not_true(),
            Syntax::IsFalse(operand) => resolve(operand)?.is_false(),
            Syntax::IsNotFalse(operand) => resolve(operand)?.is_not_false(),
            Syntax::InList { expr, list, negated } => {
                resolve(expr)?.in_list(list.iter().map(resolve).collect::<Result<_>>()?, *negated)
            }
            Syntax::Between { expr, negated, low, high } => {
                Expr::Between(Between::new(resolve_boxed(expr)?, *negated, resolve_boxed(low)?, resolve_boxed(high)?))
            }
            Syntax::Case { operand, conditions, else_result, .. } => {
                let branches = conditions
                    .iter()
                    .map(|branch| Ok((resolve_boxed(&branch.condition)?, resolve_boxed(&branch.result)?)));
                Expr::Case(Case::new(
                    operand.as_deref().map(resolve_boxed).transpose()?,
                    branches.collect::<Result<_>>()?,
                    else_result.as_deref().map(resolve_boxed).transpose()?,
                ))
            }
            Syntax::Function(call) => self.resolve_call(call, namespace)?,
            Syntax::Exists { subquery, negated } => {
                Expr::Exists(Exists::new(create_subquery(self.bind_query(subquery, namespace)?.plan), *negated))
            }
            Syntax::InSubquery { expr, subquery, negated } => Expr::InSubquery(InSubquery::new(
                resolve_boxed(expr)?,
                self.bind_value_query(subquery, namespace)?,
                *negated,
            )),
            Syntax::Subquery(query) => Expr::ScalarSubquery(self.bind_value_query(query, namespace)?),
            _ => return refuse_syntax(),
        })
    }

    /// The plan of the result is a projection of one value.
    fn bind_value_query(&self, query: &ast::Query, namespace: &Namespace<'_>) -> Result<Subquery> {
        let selection = self.bind_query(query, namespace)?;
        let Ok([value]) = <[Expr; 1]>::try_from(self.resolve_outputs(&selection)?) else {
            return Err(ErrorKind::Planning.with_message("the subquery of IN or of a value must have one column"));
        };
        let output = value.alias(self.names.create_column("subquery").name);
        Ok(create_subquery(create_projection(selection.plan, vec![output])?))
    }

    fn resolve_call(&self, call: &ast::Function, namespace: &Namespace<'_>) -> Result<Expr> {
        let (mut args, mut order_by, mut distinct) = (Vec::new(), Vec::new(), false);
        let resolve_order = |keys: &[OrderByExpr]| {
            keys.iter()
                .map(|key| Ok(create_sort_key(self.resolve(&key.expr, namespace)?, key)))
                .collect::<Result<Vec<_>>>()
        };
        if let FunctionArguments::List(list) = &call.args {
            for argument in &list.args {
                args.push(match argument {
                    FunctionArg::Unnamed(FunctionArgExpr::Expr(operand)) => self.resolve(operand, namespace)?,
                    // The `*` of `count`.
                    _ => lit(1_i64),
                });
            }
            if let [FunctionArgumentClause::OrderBy(keys)] = &list.clauses[..] {
                order_by = resolve_order(keys)?;
            }
            distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
        }
        let name = call.name.to_string();
        let filter = call.filter.as_ref().map(|filter| self.resolve(filter, namespace).map(Box::new)).transpose()?;
        let window = match &call.over {
            None if name == CALL_FUNCTION => return Ok(create_unbound_call(args)),
            None => {
                let call = AggregateFunction::new_udf(self.state.udaf(&name)?, args, distinct, filter, order_by, None);
                return Ok(Expr::AggregateFunction(call));
            }
            Some(WindowType::WindowSpec(window)) if window.window_name.is_none() => window,
            Some(_) => return refuse("a named window is not supported; write each window after OVER"),
        };
        let fun = match self.state.udwf(&name) {
            Ok(function) => WindowFunctionDefinition::WindowUDF(function),
            Err(_) => WindowFunctionDefinition::AggregateUDF(self.state.udaf(&name)?),
        };
        let partition_by = window.partition_by.iter().map(|key| self.resolve(key, namespace)).collect::<Result<_>>()?;
        let order_by = resolve_order(&window.order_by)?;
        let window_frame = match &window.window_frame {
            Some(frame) => WindowFrame::try_from(frame.clone())?,
            None => WindowFrame::new((!order_by.is_empty()).then_some(false)),
        };
        let params =
            WindowFunctionParams { args, partition_by, order_by, window_frame, filter, null_treatment: None, distinct };
        Ok(WindowFunction { fun, params }.into())
    }
}

pub fn create_subquery(plan: LogicalPlan) -> Subquery {
    Subquery { outer_ref_columns: plan.all_out_ref_exprs(), subquery: Arc::new(plan), spans: Spans::new() }
}

pub fn create_sort_key(value: Expr, syntax: &OrderByExpr) -> SortExpr {
    let is_ascending = syntax.options.asc.unwrap_or(true);
    value.sort(is_ascending, syntax.options.nulls_first.unwrap_or(!is_ascending))
}

fn convert_operator(operator: &BinaryOperator) -> Option<Operator> {
    Some(match operator {
        BinaryOperator::And => Operator::And,
        BinaryOperator::Or => Operator::Or,
        BinaryOperator::Eq => Operator::Eq,
        BinaryOperator::NotEq => Operator::NotEq,
        BinaryOperator::Lt => Operator::Lt,
        BinaryOperator::LtEq => Operator::LtEq,
        BinaryOperator::Gt => Operator::Gt,
        BinaryOperator::GtEq => Operator::GtEq,
        _ => return None,
    })
}
