//! Parses statements, and bounds their size.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, Query, SetExpr, Statement, Visit, Visitor};
use datafusion::sql::sqlparser::parser::Parser;

use super::dialect::CheckedDialect;
use super::syntax::{find_catalog_tokens, rewrite_catalog_statement, rewrite_statement};
use crate::error::{ErrorKind, Result, SqlError};
use crate::limits::check_limits;

pub const MAX_STATEMENT_BYTES: usize = 256 << 10;
/// The time of planning grows faster than these.
const MAX_EXPRESSION_DEPTH: usize = 256;
pub(super) const MAX_TABLE_COUNT: usize = 256;

#[derive(Clone, Debug)]
pub struct ParsedStatement {
    pub syntax: Statement,
    /// The statement describes tables instead of reading them.
    pub(super) uses_catalog: bool,
}

pub fn parse_statements(text: &str) -> Result<Vec<ParsedStatement>> {
    if text.len() > MAX_STATEMENT_BYTES {
        let message = format!("the statement has {} bytes; the limit is {MAX_STATEMENT_BYTES}", text.len());
        return Err(ErrorKind::TooComplex.with_message(message));
    }
    let create_parser = || Parser::new(&CheckedDialect).try_with_sql(text);
    let catalog_tokens = find_catalog_tokens(create_parser()?.into_tokens().into_iter().map(|token| token.token));
    let uses_catalog = catalog_tokens.is_some();
    let statements = match catalog_tokens {
        Some(tokens) => Parser::new(&CheckedDialect).with_tokens(tokens).parse_statements(),
        None => create_parser()?.parse_statements(),
    };
    check_limits()?;
    let inspect_statement = |mut syntax: Statement| {
        let mut inspector = Inspector::default();
        if let ControlFlow::Break(error) = syntax.visit(&mut inspector) {
            return Err(error);
        }
        if uses_catalog {
            rewrite_catalog_statement(&mut syntax)?;
        }
        rewrite_statement(&mut syntax)?;
        Ok(ParsedStatement { syntax, uses_catalog })
    };
    statements?.into_iter().map(inspect_statement).collect()
}

impl ParsedStatement {
    pub(super) fn check_read_only(&self) -> Result<()> {
        let syntax = match &self.syntax {
            Statement::Explain { statement, .. } => statement,
            syntax => syntax,
        };
        match syntax {
            Statement::Query(_) | Statement::ExplainTable { .. } => Ok(()),
            _ => Err(ErrorKind::ReadOnly.with_message("slotdb-sql is read-only; it runs SELECT, EXPLAIN and DESCRIBE")),
        }
    }
}

#[derive(Default)]
struct Inspector {
    depth: usize,
    table_count: usize,
}

impl Inspector {
    fn count_tables(&mut self, table_count: usize) -> ControlFlow<SqlError> {
        self.table_count += table_count;
        if self.table_count > MAX_TABLE_COUNT {
            return ControlFlow::Break(
                ErrorKind::TooComplex
                    .with_message(format!("the statement has more than {MAX_TABLE_COUNT} tables and subqueries")),
            );
        }
        ControlFlow::Continue(())
    }
}

impl Visitor for Inspector {
    type Break = SqlError;

    /// Every operand of a set operation counts as at least one table, so the limit also bounds their depth.
    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<SqlError> {
        let mut operands = vec![&*query.body];
        while let Some(operand) = operands.pop() {
            match operand {
                SetExpr::SetOperation { left, right, .. } => operands.extend([&**left, &**right]),
                SetExpr::Query(_) => {}
                SetExpr::Select(select) => {
                    self.count_tables(select.from.iter().map(|table| 1 + table.joins.len()).sum::<usize>().max(1))?;
                }
                _ => self.count_tables(1)?,
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, _expression: &Expr) -> ControlFlow<SqlError> {
        self.depth += 1;
        if self.depth > MAX_EXPRESSION_DEPTH {
            return ControlFlow::Break(
                ErrorKind::TooComplex
                    .with_message(format!("an expression is nested more than {MAX_EXPRESSION_DEPTH} deep")),
            );
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _expression: &Expr) -> ControlFlow<SqlError> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }
}
