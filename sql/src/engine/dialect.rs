//! PostgreSQL's dialect, with a call of [`check_limits`] before each expression, and what sqlparser reads otherwise.
//!
//! The parser backtracks, so its time for invalid nested expressions is exponential.

use std::any::TypeId;

use datafusion::sql::sqlparser::ast::{Expr, Statement, UnaryOperator};
use datafusion::sql::sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};

use crate::limits::check_limits;

#[derive(Debug)]
pub struct CheckedDialect;

macro_rules! delegate_methods {
    ($($name:ident($($parameter:ident: $parameter_type:ty)?) -> $result:ty;)*) => {
        $(fn $name(&self $(, $parameter: $parameter_type)?) -> $result {
            PostgreSqlDialect {}.$name($($parameter)?)
        })*
    };
}

impl Dialect for CheckedDialect {
    /// The parser does not try an alternative after this error. Its caller calls [`check_limits`] for the cause.
    fn parse_prefix(&self, parser: &mut Parser<'_>) -> Option<Result<Expr, ParserError>> {
        if check_limits().is_err() {
            return Some(Err(ParserError::RecursionLimitExceeded));
        }
        // sqlparser would read `NOT EXISTS (...) IS NULL` as `(NOT EXISTS (...)) IS NULL`.
        if !parser.parse_keywords(&[Keyword::NOT, Keyword::EXISTS]) {
            return None;
        }
        parser.prev_token();
        Some(parser.parse_subexpr(self.prec_value(Precedence::UnaryNot)).map(|operand| match operand {
            Expr::Exists { subquery, negated } => Expr::Exists { subquery, negated: !negated },
            operand => Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(operand) },
        }))
    }

    fn parse_statement(&self, parser: &mut Parser<'_>) -> Option<Result<Statement, ParserError>> {
        parser.parse_keyword(Keyword::ABORT).then(|| parser.parse_rollback())
    }

    // `dialect`, and every method that `PostgreSqlDialect` implements. Compare them when sqlparser is upgraded.
    delegate_methods! {
        dialect() -> TypeId;
        identifier_quote_style(identifier: &str) -> Option<char>;
        is_delimited_identifier_start(character: char) -> bool;
        is_identifier_start(character: char) -> bool;
        is_identifier_part(character: char) -> bool;
        supports_unicode_string_literal() -> bool;
        is_reserved_for_identifier(keyword: Keyword) -> bool;
        is_custom_operator_part(character: char) -> bool;
        get_next_precedence(parser: &Parser<'_>) -> Option<Result<u8, ParserError>>;
        supports_filter_during_aggregation() -> bool;
        supports_group_by_expr() -> bool;
        prec_value(precedence: Precedence) -> u8;
        allow_extract_custom() -> bool;
        allow_extract_single_quotes() -> bool;
        supports_create_index_with_clause() -> bool;
        supports_explain_with_utility_options() -> bool;
        supports_listen_notify() -> bool;
        supports_factorial_operator() -> bool;
        supports_bitwise_shift_operators() -> bool;
        supports_comment_on() -> bool;
        supports_load_extension() -> bool;
        supports_named_fn_args_with_colon_operator() -> bool;
        supports_named_fn_args_with_expr_name() -> bool;
        supports_empty_projections() -> bool;
        supports_nested_comments() -> bool;
        supports_string_escape_constant() -> bool;
        supports_numeric_literal_underscores() -> bool;
        supports_array_typedef_with_brackets() -> bool;
        supports_geometric_types() -> bool;
        supports_set_names() -> bool;
        supports_alter_column_type_using() -> bool;
        supports_notnull_operator() -> bool;
        supports_interval_options() -> bool;
        supports_insert_table_alias() -> bool;
        supports_create_table_like_parenthesized() -> bool;
        supports_select_wildcard_with_alias() -> bool;
        supports_comma_separated_trim() -> bool;
        supports_xml_expressions() -> bool;
        supports_comment_optimizer_hint() -> bool;
    }
}
