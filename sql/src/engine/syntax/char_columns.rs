//! The catalog's columns of the type `"char"` are text here. PostgreSQL truncates a literal beside one to its first
//! byte, so a longer literal or parameter is refused.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Select, SelectItem, Statement, Value, Visit, Visitor,
    visit_expressions_mut,
};

use super::catalog::{fill_template, split_call};
use super::expressions::is_comparison;
use super::remove_parentheses;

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

pub fn check_char_operands(statement: &mut Statement) {
    let mut names = CharNames(CHAR_COLUMNS.map(str::to_owned).into());
    let _ = Visit::visit(statement, &mut names);
    let _ = visit_expressions_mut(statement, |expression| {
        for operands in list_unified_operands(expression) {
            if operands.iter().any(|operand| names.is_char(operand)) {
                for operand in operands.into_iter().filter(|operand| is_untyped(operand)) {
                    *operand = fill_template("pg_catalog.check_char($1)", &[operand]);
                }
            }
        }
        ControlFlow::<()>::Continue(())
    });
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
            Expr::Subquery(query) => match query.body.as_select().and_then(|select| select.projection.first()) {
                Some(SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) => self.is_char(expr),
                _ => false,
            },
            operand => split_call(operand).is_some_and(|(name, arguments)| {
                returns_argument(&name) && arguments.into_iter().any(|argument| self.is_char(argument))
            }),
        }
    }
}

impl Visitor for CharNames {
    type Break = ();

    fn post_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        for item in &select.projection {
            if let SelectItem::ExprWithAlias { expr, alias } = item
                && self.is_char(expr)
            {
                self.0.insert(alias.value.clone());
            }
        }
        ControlFlow::Continue(())
    }
}
