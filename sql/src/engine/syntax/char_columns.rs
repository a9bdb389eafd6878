//! The catalog's columns of the type `"char"` are text here. PostgreSQL truncates a literal beside one to its first
//! byte, so a longer literal or parameter is refused. So are the forms through which such a column is not followed.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Query, Select, SelectItem, SetExpr, Statement, TableAlias,
    TableFactor, Value, Visit, Visitor, visit_expressions_mut,
};

use super::catalog::{fill_template, split_call};
use super::expressions::is_comparison;
use super::remove_parentheses;
use crate::error::Result;
use crate::functions::refuse;

/// Those of the tables that have rows.
const CHAR_COLUMNS: [&str; 16] = [
    "amtype",
    "attalign",
    "attcompression",
    "attgenerated",
    "attidentity",
    "attstorage",
    "collprovider",
    "datlocprovider",
    "relkind",
    "relpersistence",
    "relreplident",
    "typalign",
    "typcategory",
    "typdelim",
    "typstorage",
    "typtype",
];

pub fn check_char_operands(statement: &mut Statement) -> Result<()> {
    let mut names = CharNames(CHAR_COLUMNS.map(str::to_owned).into());
    if let ControlFlow::Break(form) = Visit::visit(statement, &mut names) {
        return refuse(format!("{form} is not supported with * or a \"char\" column of the catalog; cast it to text"));
    }
    let _ = visit_expressions_mut(statement, |expression| {
        let has_char_members =
            matches!(expression, Expr::InSubquery { subquery, .. } if names.has_char(&subquery.body));
        for operands in list_unified_operands(expression) {
            if has_char_members || operands.iter().any(|operand| names.is_char(operand)) {
                for operand in operands.into_iter().filter(|operand| is_untyped(operand)) {
                    *operand = fill_template("pg_catalog.check_char($1)", &[operand]);
                }
            }
        }
        ControlFlow::<()>::Continue(())
    });
    Ok(())
}

fn is_untyped(operand: &Expr) -> bool {
    matches!(remove_parentheses(operand), Expr::Value(value) if match &value.value {
        Value::SingleQuotedString(text) => text.len() > 1,
        value => matches!(value, Value::Placeholder(_) | Value::DollarQuotedString(_)),
    })
}

/// The lists of operands of `expression` that get one type.
fn list_unified_operands(expression: &mut Expr) -> Vec<Vec<&mut Expr>> {
    match expression {
        Expr::BinaryOp { left, op, right } if is_comparison(op) => vec![vec![left, right]],
        Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right) => vec![vec![left, right]],
        Expr::Between { expr, low, high, .. } => vec![vec![expr, low, high]],
        Expr::InSubquery { expr, .. } => vec![vec![expr]],
        Expr::InList { expr, list, .. } => vec![list.iter_mut().chain([&mut **expr]).collect()],
        Expr::Case { operand, conditions, else_result, .. } => {
            let (mut tests, mut results): (Vec<_>, Vec<_>) =
                conditions.iter_mut().map(|branch| (&mut branch.condition, &mut branch.result)).unzip();
            tests.extend(operand.as_deref_mut());
            results.extend(else_result.as_deref_mut());
            vec![tests, results]
        }
        Expr::Function(call) if returns_argument(&call.name.to_string()) => {
            let FunctionArguments::List(list) = &mut call.args else { return Vec::new() };
            let arguments = list.args.iter_mut().filter_map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(operand)) => Some(operand),
                _ => None,
            });
            vec![arguments.collect()]
        }
        _ => Vec::new(),
    }
}

fn returns_argument(function_name: &str) -> bool {
    matches!(function_name, "coalesce" | "nullif")
}

/// The names of the columns, and their aliases.
struct CharNames(HashSet<String>);

impl CharNames {
    fn is_char(&self, operand: &Expr) -> bool {
        match remove_parentheses(operand) {
            Expr::Identifier(name) => self.0.contains(&name.value),
            Expr::CompoundIdentifier(names) => names.last().is_some_and(|name| self.0.contains(&name.value)),
            Expr::Case { conditions, else_result, .. } => {
                let mut results = conditions.iter().map(|branch| &branch.result).chain(else_result.as_deref());
                results.any(|result| self.is_char(result))
            }
            Expr::Subquery(query) => self.has_char(&query.body),
            operand => split_call(operand).is_some_and(|(name, arguments)| {
                returns_argument(&name) && arguments.into_iter().any(|argument| self.is_char(argument))
            }),
        }
    }

    /// Whether an output of `body` can be a `"char"`.
    fn has_char(&self, body: &SetExpr) -> bool {
        match body {
            SetExpr::Select(select) => select.projection.iter().any(|item| match item {
                SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => self.is_char(expr),
                _ => true,
            }),
            SetExpr::Query(query) => self.has_char(&query.body),
            SetExpr::SetOperation { left, right, .. } => self.has_char(left) || self.has_char(right),
            SetExpr::Values(values) => values.rows.iter().flat_map(|row| row.iter()).any(|value| self.is_char(value)),
            _ => false,
        }
    }

    /// `query` is `None` for a table.
    fn check_alias(&self, alias: &TableAlias, query: Option<&Query>) -> ControlFlow<&'static str> {
        if !alias.columns.is_empty() && query.is_none_or(|query| self.has_char(&query.body)) {
            return ControlFlow::Break("a list of column names");
        }
        ControlFlow::Continue(())
    }
}

impl Visitor for CharNames {
    /// The form that is refused.
    type Break = &'static str;

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<&'static str> {
        if matches!(*query.body, SetExpr::SetOperation { .. } | SetExpr::Values(_)) && self.has_char(&query.body) {
            return ControlFlow::Break("VALUES, UNION, INTERSECT or EXCEPT");
        }
        let mut tables = query.with.iter().flat_map(|with| &with.cte_tables);
        tables.try_for_each(|table| self.check_alias(&table.alias, Some(&table.query)))
    }

    fn post_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<&'static str> {
        match table {
            TableFactor::Table { alias: Some(alias), args: None, .. } => self.check_alias(alias, None),
            TableFactor::Derived { alias: Some(alias), subquery, .. } => self.check_alias(alias, Some(subquery)),
            _ => ControlFlow::Continue(()),
        }
    }

    fn post_visit_select(&mut self, select: &Select) -> ControlFlow<&'static str> {
        for item in &select.projection {
            match item {
                SelectItem::ExprWithAlias { expr, alias } if self.is_char(expr) => self.0.extend([alias.value.clone()]),
                // The default names of the expressions that can be a "char".
                SelectItem::UnnamedExpr(expr) if self.is_char(expr) => {
                    self.0.extend(["case", "coalesce", "nullif"].map(str::to_owned));
                }
                _ => {}
            }
        }
        ControlFlow::Continue(())
    }
}
