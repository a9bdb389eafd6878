//! Casts, and PostgreSQL's rules for the common type of several operands.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, lit};

use super::expressions::get_parameter_index;
use super::{Binder, Scope};
use crate::error::{ErrorKind, Result};
use crate::functions::{COMPARISON_KEYS, FUNCTIONS, NumericType, Operation, SqlType, refuse};

impl Binder<'_> {
    pub(super) fn cast(&self, operand: Expr, target: SqlType, scope: &Scope<'_>) -> Result<Expr> {
        let source = match (scope.get_type(&operand)?, &operand) {
            (Some(source), _) => source,
            (None, Expr::Literal(ScalarValue::Utf8(Some(text)), _)) => {
                return self.cast(lit(ScalarValue::Utf8View(Some(text.clone()))), target, scope);
            }
            (None, _) => {
                if let Expr::Placeholder(parameter) = &operand {
                    let mut implied_types = self.implied_types.borrow_mut();
                    let types = implied_types.entry(get_parameter_index(&parameter.id)).or_default();
                    if !types.contains(&target) {
                        types.push(target);
                    }
                } else if !matches!(operand, Expr::Literal(..)) {
                    return refuse(format!("the type of {:.60} is not supported; cast it", operand.to_string()));
                }
                return Ok(lit(ScalarValue::try_from(target.to_arrow())?));
            }
        };
        if source == target {
            return Ok(operand);
        }
        let mut casts = FUNCTIONS.iter().filter(|function| function.name.starts_with("::"));
        match casts.find(|function| function.parameters == [source] && function.result == target) {
            Some(function) => self.call_function(function, vec![operand], scope),
            None if source == SqlType::Float => {
                refuse(format!("cast float8 to numeric(precision, scale) before {target}"))
            }
            None => refuse(format!("a cast from {source} to {target} is not supported")),
        }
    }

    pub(super) fn convert_implicitly(&self, operand: Expr, target: SqlType, scope: &Scope<'_>) -> Result<Expr> {
        match scope.get_type(&operand)? {
            Some(source) if !source.converts_to(target) => {
                Err(ErrorKind::Planning.with_message(format!("expected {target}, but found {source}; cast it")))
            }
            _ => self.cast(operand, target, scope),
        }
    }

    /// A string literal or NULL without a context is text.
    pub(super) fn resolve_literal(&self, operand: Expr, scope: &Scope<'_>) -> Result<Expr> {
        if scope.get_type(&operand)?.is_some() { Ok(operand) } else { self.cast(operand, SqlType::Text, scope) }
    }

    /// Arrow compares the months of intervals first, then the days, so 1 day would exceed 1,000 hours. It also orders
    /// the float -0 before 0.
    pub(super) fn make_comparable(&self, operand: Expr, scope: &Scope<'_>) -> Result<Expr> {
        let sql_type = scope.get_type(&operand)?;
        match COMPARISON_KEYS.iter().find(|function| Some(function.parameters[0]) == sql_type) {
            Some(function) => self.call_function(function, vec![operand], scope),
            None => Ok(operand),
        }
    }

    pub(super) fn unify(&self, operands: Vec<Expr>, context: &str, scope: &Scope<'_>) -> Result<Vec<Expr>> {
        self.unify_in_scopes(operands.into_iter().map(|operand| (operand, scope)).collect(), context, false)
    }

    pub(super) fn unify_compared(&self, operands: Vec<Expr>, context: &str, scope: &Scope<'_>) -> Result<Vec<Expr>> {
        let operands = operands.into_iter().map(|operand| (operand, scope)).collect();
        let operands = self.unify_in_scopes(operands, context, true)?;
        operands.into_iter().map(|operand| self.make_comparable(operand, scope)).collect()
    }

    /// Gives `operands` one Arrow type. If they are only compared, their scales need not be kept.
    pub(super) fn unify_in_scopes(
        &self,
        operands: Vec<(Expr, &Scope<'_>)>,
        context: &str,
        is_compared: bool,
    ) -> Result<Vec<Expr>> {
        let mut common_type: Option<SqlType> = None;
        for (operand, scope) in &operands {
            common_type = match (common_type, scope.get_type(operand)?) {
                (Some(first), Some(second)) if second.converts_to(first) => Some(first),
                (Some(first), Some(second)) if !first.converts_to(second) => {
                    let message = format!("{context} has both {first} and {second}; cast it to one of them");
                    return Err(ErrorKind::Planning.with_message(message));
                }
                (first, second) => second.or(first),
            };
        }
        let common_type = common_type.unwrap_or(SqlType::Text);
        let operands = operands.into_iter().map(|(operand, scope)| {
            let operand = self.cast(operand, common_type, scope)?;
            Ok((scope.get_arrow_type(&operand)?, operand))
        });
        let operands = operands.collect::<Result<Vec<_>>>()?;
        let convert_all = |target: &DataType| {
            let convert = |(data_type, operand): &(DataType, Expr)| match data_type == target {
                true => Ok(operand.clone()),
                false => self.call_kernel(Operation::Argument, vec![operand.clone()], target.clone()),
            };
            operands.iter().map(convert).collect::<Result<Vec<_>>>()
        };
        if common_type != SqlType::Numeric {
            return Ok(operands.into_iter().map(|(_, operand)| operand).collect());
        }
        // A column stays bare beside the literals that it can hold, so that the scan can use the comparison.
        let mut variables = operands.iter().filter(|(_, operand)| operand.as_literal().is_none());
        if let Some((first_type, _)) = variables.next()
            && is_compared
            && variables.all(|(data_type, _)| data_type == first_type)
            && let Ok(operands) = convert_all(first_type)
        {
            return Ok(operands);
        }
        let non_null = operands.iter().filter(|(_, operand)| !operand.as_literal().is_some_and(ScalarValue::is_null));
        let types = non_null.map(|(data_type, _)| NumericType::from_arrow(data_type));
        convert_all(&types.reduce(NumericType::merge).unwrap_or(NumericType::fixed(0)).to_arrow())
    }
}
