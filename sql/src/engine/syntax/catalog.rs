//! Reduces a statement on `pg_catalog` or `information_schema` to the syntax of the others.
//!
//! Its types, such as `oid` and `name`, become `integer` and `text`, so it may select and compare, but not compute.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, DataType, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectName, Query,
    Statement, Value, Visit, VisitMut, VisitorMut, visit_expressions, visit_expressions_mut,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::char_columns::check_char_operands;
use super::empty_queries::{EMPTY_TABLES, replace_empty_query};
use super::{remove_parentheses, rewrite_query};
use crate::error::Result;
use crate::functions::{CATALOG_FUNCTIONS, refuse};

/// The catalog's table with the columns `(oid)` and `(name)`.
pub const TABLE_LIST: &str = "(tables)";
const CATALOG_SCHEMA: &str = "pg_catalog";
/// Besides [`CATALOG_FUNCTIONS`].
const FUNCTIONS: [&str; 9] =
    ["coalesce", "count", "current_database", "current_schema", "max", "min", "nullif", "row_number", "version"];

/// If `tokens` use the catalog, returns them in lower case, and without what only names PostgreSQL's defaults.
pub fn find_catalog_tokens(tokens: impl Iterator<Item = Token>) -> Option<Vec<Token>> {
    let tokens =
        Vec::from_iter(tokens.filter(|token| !matches!(token, Token::Whitespace(_))).map(|token| match token {
            Token::Word(word) if word.quote_style.is_none() => Token::make_word(&word.value.to_ascii_lowercase(), None),
            token => token,
        }));
    let uses_catalog = tokens.windows(2).any(|pair| match pair {
        [Token::Word(schema), Token::Period] => [CATALOG_SCHEMA, "information_schema"].contains(&&*schema.value),
        [Token::Word(word), Token::Word(table)] => {
            matches!(word.keyword, Keyword::FROM | Keyword::JOIN) && table.value.starts_with("pg_")
        }
        _ => false,
    });
    let mut output = Vec::new();
    for token in uses_catalog.then_some(tokens)? {
        output.push(token);
        let (removed_count, replacement) = match &output[..] {
            [.., Token::Word(schema), Token::Period] if schema.value == CATALOG_SCHEMA => (2, None),
            [.., Token::Word(word), Token::Word(name)]
                if word.keyword == Keyword::COLLATE && ["default", "C"].contains(&&*name.value) =>
            {
                (2, None)
            }
            [
                ..,
                Token::Word(word),
                Token::LParen,
                operator @ (Token::Tilde | Token::ExclamationMarkTilde),
                Token::RParen,
            ] if word.keyword == Keyword::OPERATOR => (4, Some(operator.clone())),
            [.., Token::EscapedStringLiteral(text)] if text == "\n" => {
                (1, Some(Token::SingleQuotedString(text.clone())))
            }
            _ => (0, None),
        };
        output.truncate(output.len() - removed_count);
        output.extend(replacement);
    }
    Some(output)
}

pub fn rewrite_catalog_statement(statement: &mut Statement) -> Result<()> {
    match VisitMut::visit(statement, &mut CatalogRewriter).break_value().or_else(|| find_refused_form(statement)) {
        Some(form) => refuse(format!("{form:.60} is not supported in a statement on pg_catalog or information_schema")),
        None => check_char_operands(statement),
    }
}

pub fn parse_view(text: &str) -> Result<Box<Query>> {
    let mut query = Parser::new(&PostgreSqlDialect {}).try_with_sql(text)?.parse_query()?;
    rewrite_query(&mut query)?;
    Ok(query)
}

/// Breaks with the text of a form that is refused.
struct CatalogRewriter;

impl VisitorMut for CatalogRewriter {
    type Break = String;

    /// The rewrites find the catalog's tables by name, so no WITH query may hide one.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<String> {
        let mut names = query.with.iter().flat_map(|with| &with.cte_tables).map(|table| &table.alias.name.value);
        let name = names.find(|name| *name == TABLE_LIST || EMPTY_TABLES.contains(&&name[..]));
        name.map_or(ControlFlow::Continue(()), |name| ControlFlow::Break(format!("WITH {name}")))
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<String> {
        if find_refused_form(query).is_some() {
            replace_empty_query(query);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<String> {
        // A `regclass` or a `regtype` would be printed as a name, so it is admitted only where it is compared.
        if let Expr::BinaryOp { left, op: BinaryOperator::Eq | BinaryOperator::NotEq, right } = expression {
            for operand in [left, right] {
                if let Some(oid) = expand_object_name(operand) {
                    **operand = oid;
                }
            }
        }
        if let Some(replacement) = expand_expression(expression) {
            *expression = replacement;
        }
        ControlFlow::Continue(())
    }
}

fn expand_expression(expression: &Expr) -> Option<Expr> {
    Some(match expression {
        Expr::Identifier(name) if name.quote_style.is_none() && name.value == "current_schema" => {
            fill_template("current_schema()", &[])
        }
        Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => {
            Expr::InList { expr: left.clone(), list: list_elements(right)?, negated: false }
        }
        Expr::AllOp { left, compare_op: BinaryOperator::NotEq, right } => {
            Expr::InList { expr: left.clone(), list: list_elements(right)?, negated: true }
        }
        Expr::Cast { expr, data_type, .. } => match (&**expr, &data_type.to_string().to_ascii_lowercase()[..]) {
            (Expr::Cast { expr, data_type, .. }, "text") if is_type(data_type, "regtype") => {
                fill_template("pg_catalog.format_type($1, -1)", &[expr])
            }
            (_, "name") => fill_template("$1::text", &[expr]),
            (_, "oid") => fill_template("$1::integer", &[expr]),
            _ => return None,
        },
        Expr::Function(call) => match split_call(expression)? {
            (name, arguments) if name == "pg_table_is_visible" && arguments.len() == 1 => {
                fill_template(r#"(SELECT true AS pg_table_is_visible FROM "(tables)" WHERE "(oid)" = $1)"#, &arguments)
            }
            (name, arguments) if name == "format_type" && arguments.len() == 2 => {
                fill_template("pg_catalog.format_type($1, coalesce($2, -1))", &arguments)
            }
            (name, _) if name.starts_with("pg_") || name == "array_to_string" => {
                let mut call = call.clone();
                call.name = ObjectName::from(vec![Ident::new(CATALOG_SCHEMA), Ident::new(&name)]);
                Expr::Function(call)
            }
            _ => return None,
        },
        _ => return None,
    })
}

/// The id of the object that `operand` names by a literal or a parameter.
fn expand_object_name(operand: &Expr) -> Option<Expr> {
    let is_text = |name: &Expr| match name {
        Expr::Cast { expr, data_type: DataType::Text | DataType::Varchar(None), .. } => {
            matches!(**expr, Expr::Value(_))
        }
        name => matches!(name, Expr::Value(value) if !matches!(value.value, Value::Number(..))),
    };
    match (remove_parentheses(operand), split_call(operand)) {
        (Expr::Cast { expr, data_type, .. }, _) if is_type(data_type, "regclass") && is_text(expr) => {
            Some(fill_template(
                r#"pg_catalog.regclass($1::text, coalesce(
                 (SELECT "(oid)" FROM "(tables)" WHERE "(name)" = pg_catalog.parse_table_name($1::text)), 0))"#,
                &[expr],
            ))
        }
        (_, Some((name, arguments))) if name == "to_regtype" && arguments.len() == 1 => {
            Some(fill_template("pg_catalog.to_regtype($1)", &arguments))
        }
        _ => None,
    }
}

fn is_type(data_type: &DataType, name: &str) -> bool {
    data_type.to_string().eq_ignore_ascii_case(name)
}

fn list_elements(array: &Expr) -> Option<Vec<Expr>> {
    let create_text = |text: &str| Expr::value(Value::SingleQuotedString(text.to_owned()));
    match (remove_parentheses(array), split_call(array)) {
        (Expr::Array(array), _) if !array.elem.is_empty() => Some(array.elem.clone()),
        (_, Some((name, arguments))) if name == "current_schemas" => match &arguments[..] {
            [Expr::Value(value)] if value.value == Value::Boolean(false) => Some(vec![create_text("public")]),
            [Expr::Value(value)] if value.value == Value::Boolean(true) => {
                Some([CATALOG_SCHEMA, "public"].map(create_text).into())
            }
            _ => None,
        },
        _ => None,
    }
}

/// The name and the arguments of a call that has no other part.
pub(super) fn split_call(expression: &Expr) -> Option<(String, Vec<&Expr>)> {
    let Expr::Function(call) = expression else { return None };
    let FunctionArguments::List(list) = &call.args else { return None };
    let is_plain =
        list.duplicate_treatment.is_none() && list.clauses.is_empty() && call.over.is_none() && call.filter.is_none();
    let arguments = list.args.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(operand)) if is_plain => Some(operand),
        _ => None,
    });
    Some((call.name.to_string(), arguments.collect::<Option<_>>()?))
}

/// Replaces the parameters of the expression `template` with `arguments`.
pub(super) fn fill_template(template: &str, arguments: &[&Expr]) -> Expr {
    let parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(template);
    let mut expression = parser.and_then(|mut parser| parser.parse_expr()).expect("each template is valid");
    let _ = visit_expressions_mut(&mut expression, |part| {
        if let Expr::Value(value) = part
            && let Value::Placeholder(name) = &value.value
        {
            let argument = arguments[name[1..].parse::<usize>().expect("each template is valid") - 1];
            *part = Expr::Nested(Box::new(argument.clone()));
        }
        ControlFlow::<()>::Continue(())
    });
    expression
}

fn find_refused_form(syntax: &impl Visit) -> Option<String> {
    use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    use BinaryOperator::{PGRegexIMatch, PGRegexMatch, PGRegexNotIMatch, PGRegexNotMatch};
    let result = visit_expressions(syntax, |expression| {
        let is_supported = match expression {
            Expr::Function(call) => {
                let name = call.name.to_string();
                FUNCTIONS.contains(&&*name) || CATALOG_FUNCTIONS.iter().any(|function| function.name == name)
            }
            Expr::Cast { expr, .. } if **expr == Expr::value(Value::Null) => true,
            Expr::Cast { data_type, .. } => {
                use DataType::{BigInt, Int, Int4, Integer, Text, Varchar};
                matches!(data_type, Text | Varchar(_) | Int(_) | Integer(_) | Int4(_) | BigInt(_))
            }
            Expr::BinaryOp { op, .. } => {
                matches!(op, And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq)
                    || matches!(op, PGRegexMatch | PGRegexIMatch | PGRegexNotMatch | PGRegexNotIMatch)
            }
            Expr::Value(value) => !matches!(&value.value, Value::Number(text, _) if text.parse::<i64>().is_err()),
            Expr::Extract { .. } | Expr::Interval(_) | Expr::TypedString(_) | Expr::AtTimeZone { .. } => false,
            Expr::Ceil { .. } | Expr::Floor { .. } | Expr::AnyOp { .. } | Expr::AllOp { .. } => false,
            _ => true,
        };
        if is_supported { ControlFlow::Continue(()) } else { ControlFlow::Break(expression.to_string()) }
    });
    result.break_value()
}
