//! The syntax of expressions.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CastKind, CeilFloorKind, DataType, DateTimeField, ExactNumberInfo, Expr, Function, FunctionArg,
    FunctionArgExpr, FunctionArgumentClause, FunctionArgumentList, FunctionArguments, Ident, Interval, TimezoneInfo,
    UnaryOperator, Value, WindowFrameBound, WindowFrameUnits, WindowType, visit_expressions,
};

use super::names::get_trim_function;
use super::{CALL_FUNCTION, refuse_if};
use crate::error::Result;
use crate::functions::{AGGREGATES, refuse};

const WINDOW_FUNCTIONS: [&str; 7] = ["row_number", "rank", "dense_rank", "lag", "lead", "first_value", "last_value"];

/// Runs before the operands are rewritten.
pub fn prepare_expression(expression: &mut Expr) -> Result<()> {
    use BinaryOperator::{And, Or};
    match expression {
        // The sign is part of the literal, so -2147483648 is an `integer`.
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } if let Expr::Value(value) = &**expr => {
            if let Value::Number(text, _) = &value.value {
                *expression = create_number(format!("-{text}"));
            }
        }
        // The parser reads `a IS DISTINCT FROM b AND c` as `a IS DISTINCT FROM (b AND c)`.
        Expr::IsDistinctFrom(_, right) | Expr::IsNotDistinctFrom(_, right) => refuse_if(
            matches!(&**right, Expr::BinaryOp { op, .. } if matches!(op, And | Or) || is_comparison(op))
                || is_test(right),
            "put parentheses around an IS DISTINCT FROM comparison that AND, OR or another comparison follows",
        )?,
        // In PostgreSQL, || and -> bind no tighter than ~.
        Expr::BinaryOp { op, right, .. } if is_regex_match(op) && matches!(**right, Expr::BinaryOp { .. }) => {
            return refuse(format!("put parentheses around the pattern of {op}"));
        }
        Expr::BinaryOp { left, op, .. } if let Expr::BinaryOp { op: left_op, .. } = &**left => {
            refuse_if(
                is_comparison(op) && is_comparison(left_op),
                "put parentheses around a comparison that is compared",
            )?;
        }
        Expr::Function(call) => check_call(call)?,
        Expr::Value(value) if matches!(&value.value, Value::EscapedStringLiteral(_)) => {
            return refuse("E'...' is not supported; write the characters themselves in '...'");
        }
        _ => {}
    }
    if is_supported(expression) {
        return Ok(());
    }
    let hint = match expression {
        Expr::AnyOp { .. } | Expr::AllOp { .. } => "; use IN, EXISTS, min or max",
        Expr::Tuple(_) => "; compare the columns",
        Expr::SimilarTo { .. } => "; use LIKE or ~",
        Expr::Array(_) | Expr::CompoundFieldAccess { .. } => "; there are no arrays, but -> reads a JSON array",
        Expr::Interval(_) => "; write the unit inside the quotes",
        _ => "",
    };
    refuse(format!("{:.60} is not supported{hint}", expression.to_string()))
}

pub(super) fn is_comparison(operator: &BinaryOperator) -> bool {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    matches!(operator, Eq | NotEq | Lt | LtEq | Gt | GtEq)
}

fn is_regex_match(operator: &BinaryOperator) -> bool {
    use BinaryOperator::{PGRegexIMatch, PGRegexMatch, PGRegexNotIMatch, PGRegexNotMatch};
    matches!(operator, PGRegexMatch | PGRegexIMatch | PGRegexNotMatch | PGRegexNotIMatch)
}

fn is_test(expression: &Expr) -> bool {
    use Expr::{IsDistinctFrom, IsFalse, IsNotDistinctFrom, IsNotFalse, IsNotNull, IsNotTrue, IsNull, IsTrue};
    matches!(
        expression,
        IsNull(_)
            | IsNotNull(_)
            | IsTrue(_)
            | IsNotTrue(_)
            | IsFalse(_)
            | IsNotFalse(_)
            | IsDistinctFrom(..)
            | IsNotDistinctFrom(..)
    )
}

fn is_supported(expression: &Expr) -> bool {
    use Expr::*;
    match expression {
        Value(value) => {
            use self::Value::{Boolean, DollarQuotedString, Null, Number, Placeholder, SingleQuotedString};
            matches!(value.value, Number(_, false) | SingleQuotedString(_) | DollarQuotedString(_) | Boolean(_) | Null)
                || matches!(&value.value, Placeholder(name) if name.strip_prefix('$').is_some_and(|number| number.parse::<std::num::NonZeroU16>().is_ok()))
        }
        UnaryOp { op, .. } => matches!(op, UnaryOperator::Minus | UnaryOperator::Not),
        Like { any, escape_char, .. } | ILike { any, escape_char, .. } => !any && escape_char.is_none(),
        Cast { kind, array, format, .. } => {
            matches!(kind, CastKind::Cast | CastKind::DoubleColon) && !array && format.is_none()
        }
        Ceil { field, .. } | Floor { field, .. } => *field == CeilFloorKind::DateTimeField(DateTimeField::NoDateTime),
        Substring { substring_from, .. } => substring_from.is_some(),
        Trim { trim_characters, .. } => trim_characters.is_none(),
        Interval(interval) => interval.leading_field.is_none() && matches!(*interval.value, Value(_)),
        Identifier(_) | CompoundIdentifier(_) | Nested(_) | BinaryOp { .. } | Function(_) | TypedString(_) => true,
        InList { .. } | Between { .. } | Case { .. } => true,
        AtTimeZone { .. } | Extract { .. } | Position { .. } => true,
        Exists { .. } | InSubquery { .. } | Subquery(_) | Rollup(_) => true,
        _ => is_test(expression),
    }
}

fn get_function_name(call: &Function) -> String {
    match &call.name.0[..] {
        [part] if let Some(name) = part.as_ident() => match name.quote_style {
            Some(_) => format!("\"{}\"", name.value),
            None => name.value.to_ascii_lowercase(),
        },
        _ => call.name.to_string(),
    }
}

fn is_aggregate(name: &str) -> bool {
    matches!(name, "count" | "avg") || AGGREGATES.iter().any(|(aggregate_name, ..)| *aggregate_name == name)
}

fn check_call(call: &Function) -> Result<()> {
    let name = get_function_name(call);
    let (is_aggregate, is_window) = (is_aggregate(&name), WINDOW_FUNCTIONS.contains(&&*name));
    let has_valid_arguments = match &call.args {
        FunctionArguments::None => true,
        FunctionArguments::Subquery(_) => false,
        FunctionArguments::List(list) => {
            let is_valid = |argument: &FunctionArg| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Wildcard) => {
                    name == "count" && list.duplicate_treatment.is_none()
                }
                argument => matches!(argument, FunctionArg::Unnamed(FunctionArgExpr::Expr(_))),
            };
            let has_order_only = list.clauses.iter().all(|clause| matches!(clause, FunctionArgumentClause::OrderBy(_)));
            let is_plain = list.duplicate_treatment.is_none() && list.clauses.is_empty();
            list.args.iter().all(is_valid)
                && (is_plain || is_aggregate && call.over.is_none() && has_order_only)
                && !(is_aggregate && list.args.is_empty())
        }
    };
    let is_valid = has_valid_arguments
        && call.parameters == FunctionArguments::None
        && call.null_treatment.is_none()
        && call.within_group.is_empty()
        && (call.filter.is_none() || is_aggregate)
        && (is_aggregate || is_window == call.over.is_some());
    if !is_valid {
        return refuse(format!("{:.60} is not supported; `slotdb-sql functions` lists what is", call.to_string()));
    }
    if let Some(WindowType::WindowSpec(window)) = &call.over
        && let Some(frame) = &window.window_frame
    {
        let has_offset = [&frame.start_bound]
            .into_iter()
            .chain(&frame.end_bound)
            .any(|bound| matches!(bound, WindowFrameBound::Preceding(Some(_)) | WindowFrameBound::Following(Some(_))));
        let is_supported =
            frame.units == WindowFrameUnits::Rows || frame.units == WindowFrameUnits::Range && !has_offset;
        refuse_if(!is_supported, "a window frame of GROUPS, or of RANGE with an offset, is not supported; use ROWS")?;
    }
    if name == "avg" {
        // Its argument is written twice.
        let result = visit_expressions(call, |part| match part {
            Expr::Function(inner) if get_function_name(inner) == "avg" && inner.args != call.args => {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        });
        refuse_if(result.is_break(), "avg inside avg is not supported; compute the inner one in a subquery in FROM")?;
    }
    Ok(())
}

/// Runs after the operands were rewritten. Comparisons, logic, CASE and subqueries remain.
pub fn rewrite_expression(expression: Expr) -> Result<Expr> {
    let negate_if = |is_negated: bool, operand| match is_negated {
        true => Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(operand) },
        false => operand,
    };
    Ok(match expression {
        Expr::Value(value) => match value.value {
            Value::Number(text, _) if text.parse::<i64>().is_err() => create_call("::numeric", [create_text(text)]),
            Value::DollarQuotedString(text) => create_text(text.value),
            _ => Expr::Value(value),
        },
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => create_call("-", [*expr]),
        Expr::BinaryOp { left, op, right } => {
            use BinaryOperator::{And, Or, PGRegexNotIMatch, PGRegexNotMatch};
            match op {
                _ if matches!(op, And | Or) || is_comparison(&op) => Expr::BinaryOp { left, op, right },
                PGRegexNotMatch => negate_if(true, create_call("~", [*left, *right])),
                PGRegexNotIMatch => negate_if(true, create_call("~*", [*left, *right])),
                _ => create_call(&op.to_string(), [*left, *right]),
            }
        }
        Expr::Like { negated, expr, pattern, .. } => negate_if(negated, create_call("like", [*expr, *pattern])),
        Expr::ILike { negated, expr, pattern, .. } => negate_if(negated, create_call("ilike", [*expr, *pattern])),
        Expr::Cast { expr, data_type, .. } => create_cast(*expr, &data_type)?,
        Expr::TypedString(literal) => create_cast(Expr::Value(literal.value), &literal.data_type)?,
        Expr::Interval(Interval { value, .. }) => create_call("::interval", [*value]),
        Expr::AtTimeZone { timestamp, time_zone } => create_call("timezone", [*time_zone, *timestamp]),
        Expr::Extract { field, expr, .. } => {
            create_call("extract", [create_text(field.to_string().trim_matches('\'').to_ascii_lowercase()), *expr])
        }
        Expr::Ceil { expr, .. } => create_call("ceil", [*expr]),
        Expr::Floor { expr, .. } => create_call("floor", [*expr]),
        Expr::Position { expr, r#in } => create_call("strpos", [*r#in, *expr]),
        Expr::Substring { expr, substring_from, substring_for, shorthand, .. } => {
            let arguments = [Some(expr), substring_from, substring_for].into_iter().flatten().map(|operand| *operand);
            create_call(if shorthand { "substr" } else { "substring" }, arguments)
        }
        Expr::Trim { trim_where, trim_what, expr, .. } => create_call(
            get_trim_function(trim_where),
            [*expr].into_iter().chain(trim_what.map(|characters| *characters)),
        ),
        Expr::Function(call) => rewrite_call(call),
        expression => expression,
    })
}

fn rewrite_call(call: Function) -> Expr {
    let name = get_function_name(&call);
    let rename = |name: &str| Expr::Function(Function { name: Ident::new(name).into(), ..call.clone() });
    match &name[..] {
        // As PostgreSQL computes it, so that the average has the same digits.
        "avg" => create_call("/", [create_call("::numeric", [rename("sum")]), rename("count")]),
        name if is_aggregate(name) || WINDOW_FUNCTIONS.contains(&name) => rename(name),
        name => {
            let arguments = if let FunctionArguments::List(list) = call.args { list.args } else { Vec::new() };
            let arguments = arguments.into_iter().filter_map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(operand)) => Some(operand),
                _ => None,
            });
            create_call(if name == "date" { "::date" } else { name }, arguments)
        }
    }
}

fn create_cast(operand: Expr, data_type: &DataType) -> Result<Expr> {
    use DataType::*;
    let name = match data_type {
        Boolean | Bool => "::boolean",
        Int(None) | Integer(None) | Int4(None) => "::integer",
        BigInt(None) | Int8(None) => "::bigint",
        Numeric(size) | Decimal(size) => {
            let number = create_call("::numeric", [operand]);
            let (precision, scale) = match *size {
                ExactNumberInfo::None => return Ok(number),
                ExactNumberInfo::Precision(precision) => (precision, 0),
                ExactNumberInfo::PrecisionAndScale(precision, scale) => (precision, scale),
            };
            let arguments = [number, create_number(precision.to_string()), create_number(scale.to_string())];
            return Ok(create_call("::numeric", arguments));
        }
        DoublePrecision | Float8 | Float(ExactNumberInfo::None) => "::float8",
        Text | Varchar(None) => "::text",
        Bytea => "::bytea",
        Date => "::date",
        Timestamp(None, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => "::timestamp",
        Timestamp(None, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone) => "::timestamptz",
        Interval { fields: None, precision: None } => "::interval",
        JSON | JSONB => return refuse("a cast to json or jsonb is not supported; -> and ->> read JSON from text"),
        _ => {
            return refuse(format!(
                "a cast to {data_type} is not supported; use boolean, integer, bigint, numeric, float8, text, bytea, \
                 date, timestamp, timestamptz or interval"
            ));
        }
    };
    Ok(create_call(name, [operand]))
}

fn create_text(text: String) -> Expr {
    Expr::value(Value::SingleQuotedString(text))
}

fn create_number(text: String) -> Expr {
    Expr::value(Value::Number(text, false))
}

fn create_call(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    let arguments = [create_text(name.to_owned())].into_iter().chain(arguments);
    let args = arguments.map(|argument| FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))).collect();
    Expr::Function(Function {
        name: Ident::new(CALL_FUNCTION).into(),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(FunctionArgumentList { duplicate_treatment: None, args, clauses: Vec::new() }),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}
