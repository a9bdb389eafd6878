//! Admits only the syntax that has PostgreSQL's meaning, and replaces every function, operator and cast with a call
//! of [`CALL_FUNCTION`].

mod catalog;
mod char_columns;
mod clauses;
mod empty_queries;
mod expressions;
mod names;
mod with_queries;

use std::ops::ControlFlow;

pub use catalog::{TABLE_LIST, find_catalog_tokens, parse_view, rewrite_catalog_statement};
pub use clauses::{SERIES_FUNCTION, parse_series_bounds};
use datafusion::sql::sqlparser::ast::{
    Expr, LimitClause, Query, Select, Statement, TableFactor, Value, VisitMut, VisitorMut,
};
pub use empty_queries::EMPTY_TABLES;

use crate::error::{Result, SqlError};
use crate::functions::refuse;

/// Its first argument is the name of a function.
pub const CALL_FUNCTION: &str = "call";

pub fn rewrite_statement(statement: &mut Statement) -> Result<()> {
    match statement {
        Statement::Explain { statement, .. } => rewrite_statement(statement),
        Statement::Query(query) => rewrite_query(query),
        _ => Ok(()),
    }
}

fn rewrite_query(query: &mut Query) -> Result<()> {
    with_queries::check_repeated_uses(query)?;
    query.visit(&mut Rewriter::default()).break_value().map_or(Ok(()), Err)
}

pub fn remove_parentheses(mut expression: &Expr) -> &Expr {
    while let Expr::Nested(operand) = expression {
        expression = operand;
    }
    expression
}

fn refuse_if(condition: bool, message: &str) -> Result<()> {
    if condition { refuse(message) } else { Ok(()) }
}

fn convert_result(result: Result<()>) -> ControlFlow<SqlError> {
    result.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

#[derive(Default)]
struct Rewriter {
    query_count: usize,
}

impl VisitorMut for Rewriter {
    type Break = SqlError;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<SqlError> {
        convert_result(clauses::merge_nested_query(query))?;
        self.query_count += 1;
        // DataFusion can remove the sort of such a query.
        let has_no_limit = matches!(query.limit_clause, Some(LimitClause::LimitOffset { limit: None, .. }));
        convert_result(refuse_if(self.query_count > 1 && has_no_limit, "OFFSET in a subquery needs a LIMIT"))?;
        convert_result(clauses::check_query(query))
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<SqlError> {
        convert_result(clauses::check_select(select).map(|()| names::name_columns(select)))
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<SqlError> {
        convert_result(clauses::check_table(table))
    }

    fn pre_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<SqlError> {
        convert_result(expressions::prepare_expression(expression))
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<SqlError> {
        let result = expressions::rewrite_expression(std::mem::replace(expression, Expr::value(Value::Null)));
        convert_result(result.map(|result| *expression = result))
    }
}
