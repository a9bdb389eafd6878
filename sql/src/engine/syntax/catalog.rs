//! Statements on `pg_catalog` run with DataFusion's types, so they may select and compare, but not compute.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Statement, TableFactor, Value, Visit, Visitor};

use crate::error::Result;
use crate::functions::refuse;

/// Besides those whose names start with `pg_` or `has_`.
const FUNCTIONS: [&str; 22] = [
    "array_agg",
    "array_contains",
    "array_has",
    "array_length",
    "array_to_string",
    "array_upper",
    "coalesce",
    "col_description",
    "count",
    "current_database",
    "current_schema",
    "current_schemas",
    "current_user",
    "format_type",
    "max",
    "min",
    "nullif",
    "obj_description",
    "quote_ident",
    "row_number",
    "session_user",
    "version",
];
const CAST_TYPES: [&str; 11] =
    ["text", "name", "varchar", "oid", "regclass", "regtype", "regnamespace", "int", "integer", "int4", "bigint"];

pub fn check_catalog_statement(statement: &Statement) -> Result<()> {
    match statement.visit(&mut CatalogChecker) {
        ControlFlow::Break(form) => {
            refuse(format!("{form:.60} is not supported in a statement on pg_catalog or information_schema"))
        }
        ControlFlow::Continue(()) => Ok(()),
    }
}

/// Breaks with the text of a form that is refused.
struct CatalogChecker;

impl Visitor for CatalogChecker {
    type Break = String;

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<String> {
        match table {
            TableFactor::Table { name, args: Some(_), .. } if !get_last_name(name).starts_with("pg_") => {
                ControlFlow::Break(table.to_string())
            }
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<String> {
        use BinaryOperator::{Divide, Minus, Modulo, Multiply, PGExp, Plus, StringConcat};
        let is_supported = match expression {
            Expr::Function(call) => {
                let name = get_last_name(&call.name);
                name.starts_with("pg_") || name.starts_with("has_") || FUNCTIONS.contains(&&*name)
            }
            Expr::Cast { expr, .. } if **expr == Expr::value(Value::Null) => true,
            Expr::Cast { data_type, .. } => CAST_TYPES.contains(&&*get_last_name(data_type)),
            Expr::BinaryOp { op, .. } => {
                !matches!(op, Plus | Minus | Multiply | Divide | Modulo | PGExp | StringConcat)
            }
            Expr::Value(value) => !matches!(&value.value, Value::Number(text, _) if text.parse::<i64>().is_err()),
            Expr::Extract { .. } | Expr::Interval(_) | Expr::TypedString(_) | Expr::AtTimeZone { .. } => false,
            Expr::Ceil { .. } | Expr::Floor { .. } | Expr::Overlay { .. } | Expr::SimilarTo { .. } => false,
            _ => true,
        };
        if is_supported { ControlFlow::Continue(()) } else { ControlFlow::Break(expression.to_string()) }
    }
}

fn get_last_name(name: &impl ToString) -> String {
    name.to_string().rsplit('.').next().unwrap_or_default().to_ascii_lowercase()
}
