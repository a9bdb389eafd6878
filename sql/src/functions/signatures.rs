//! The allowlist. A cast is named `::type`, and every function returns NULL for a NULL argument.

use std::hash::{Hash, Hasher};

use bigdecimal::RoundingMode::{Ceiling, Down, Floor, HalfUp};
use chrono::NaiveDate;

use super::numeric::{Numeric, check_divisor, check_float, check_integer, parse_float, parse_integer};
use super::pattern::{Syntax, is_match, replace_matches};
use super::value::{SqlType, Value};
use super::{catalog, fail, json, text, time};
use crate::error::Result;

#[derive(Debug)]
pub struct Function {
    pub name: &'static str,
    pub parameters: &'static [SqlType],
    pub result: SqlType,
    pub evaluate: for<'a> fn(&'a [Value<'a>]) -> Result<Value<'a>>,
}

impl PartialEq for Function {
    fn eq(&self, other: &Self) -> bool {
        (self.name, self.parameters) == (other.name, other.parameters)
    }
}

impl Eq for Function {}

impl Hash for Function {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.name, self.parameters).hash(state);
    }
}

/// The body after `=` is the content of the result, and that after `=>` is a [`Value`], which can be NULL.
macro_rules! define_functions {
    (@wrap $result:ident = $body:expr) => { Value::$result($body.into()) };
    (@wrap $result:ident => $body:expr) => { $body };
    ($($name:literal ($($argument:ident: $parameter:ident),*) -> $result:ident $sign:tt $body:expr;)*) => {
        &[$(Function {
            name: $name,
            parameters: &[$(SqlType::$parameter),*],
            result: SqlType::$result,
            evaluate: |arguments| match arguments {
                [$(Value::$parameter($argument)),*] => Ok(define_functions!(@wrap $result $sign $body)),
                _ => Ok(Value::Null),
            },
        }),*]
    };
}

/// What comparisons and sorts use in place of a value.
pub static COMPARISON_KEYS: &[Function] = define_functions! {
    "length"(a: Interval) -> Numeric = Numeric::new(time::measure_interval(*a), 0);
    "normalize_zero"(a: Float) -> Float = a + 0.0;
};

/// A window function copies its value into each row, and does not count that memory.
pub static WINDOW_VALUE_CHECKS: &[Function] = define_functions! {
    "check"(a: Text) -> Text = text::check_window_value(a.len()).map(|()| &a[..])?;
    "check"(a: Bytea) -> Bytea = text::check_window_value(a.len()).map(|()| &a[..])?;
};

/// Takes the number of rows of a subquery for a value.
pub static SINGLE_ROW_CHECK: &Function = &(define_functions! {
    "single row"(a: Bigint) -> Boolean = if *a > 1 { fail("a subquery for a value has more than one row")? } else { *a == 1 };
})[0];

/// Only a statement on the catalog can have these names.
pub static CATALOG_FUNCTIONS: &[Function] = define_functions! {
    "pg_catalog.check_char"(text: Text) -> Text = catalog::check_char(text)?;
    "pg_catalog.format_type"(a: Integer, b: Integer) -> Text = catalog::format_type(*a, *b)?;
    "pg_catalog.to_regtype"(a: Text) -> Integer => catalog::find_type_oid(a)?;
    "pg_catalog.parse_table_name"(a: Text) -> Text => catalog::parse_table_name(a)?;
    "pg_catalog.regclass"(a: Text, b: Integer) -> Integer = catalog::resolve_relation(a, *b)?;
    "pg_catalog.pg_get_userbyid"(a: Integer) -> Text = catalog::get_role_name(*a)?;
    "pg_catalog.pg_encoding_to_char"(a: Integer) -> Text = catalog::get_encoding_name(*a)?;
    "pg_catalog.pg_get_expr"(_a: Text, _b: Integer) -> Text = catalog::refuse_value("pg_get_expr")?;
    "pg_catalog.pg_get_expr"(_a: Text, _b: Integer, _c: Boolean) -> Text = catalog::refuse_value("pg_get_expr")?;
    "pg_catalog.array_to_string"(_a: Text, _b: Text) -> Text = catalog::refuse_value("array_to_string")?;
};

pub static FUNCTIONS: &[Function] = define_functions! {
    "+"(a: Integer, b: Integer) -> Integer = check_integer::<i32>(a.checked_add(*b))?;
    "-"(a: Integer, b: Integer) -> Integer = check_integer::<i32>(a.checked_sub(*b))?;
    "*"(a: Integer, b: Integer) -> Integer = check_integer::<i32>(a.checked_mul(*b))?;
    "/"(a: Integer, b: Integer) -> Integer = check_divisor(*b == 0).and(check_integer::<i32>(a.checked_div(*b)))?;
    "%"(a: Integer, b: Integer) -> Integer = check_divisor(*b == 0).map(|()| a.wrapping_rem(*b))?;
    "-"(a: Integer) -> Integer = check_integer::<i32>(a.checked_neg())?;
    "abs"(a: Integer) -> Integer = check_integer::<i32>(a.checked_abs())?;

    "+"(a: Bigint, b: Bigint) -> Bigint = check_integer::<i64>(a.checked_add(*b))?;
    "-"(a: Bigint, b: Bigint) -> Bigint = check_integer::<i64>(a.checked_sub(*b))?;
    "*"(a: Bigint, b: Bigint) -> Bigint = check_integer::<i64>(a.checked_mul(*b))?;
    "/"(a: Bigint, b: Bigint) -> Bigint = check_divisor(*b == 0).and(check_integer::<i64>(a.checked_div(*b)))?;
    "%"(a: Bigint, b: Bigint) -> Bigint = check_divisor(*b == 0).map(|()| a.wrapping_rem(*b))?;
    "-"(a: Bigint) -> Bigint = check_integer::<i64>(a.checked_neg())?;
    "abs"(a: Bigint) -> Bigint = check_integer::<i64>(a.checked_abs())?;

    "+"(a: Numeric, b: Numeric) -> Numeric = a.combine(b, |a, b| a + b)?;
    "-"(a: Numeric, b: Numeric) -> Numeric = a.combine(b, |a, b| a - b)?;
    "*"(a: Numeric, b: Numeric) -> Numeric = a.multiply(b)?;
    "/"(a: Numeric, b: Numeric) -> Numeric = a.divide(b)?;
    "%"(a: Numeric, b: Numeric) -> Numeric = a.compute_remainder(b)?;
    "-"(a: Numeric) -> Numeric = a.map(|a| -a);
    "abs"(a: Numeric) -> Numeric = a.map(|a| a.abs());
    "sign"(a: Numeric) -> Numeric = a.get_sign()?;
    "ceil"(a: Numeric) -> Numeric = a.round(0, Ceiling)?;
    "floor"(a: Numeric) -> Numeric = a.round(0, Floor)?;
    "round"(a: Numeric) -> Numeric = a.round(0, HalfUp)?;
    "round"(a: Numeric, scale: Integer) -> Numeric = a.round(*scale, HalfUp)?;
    "trunc"(a: Numeric) -> Numeric = a.round(0, Down)?;
    "trunc"(a: Numeric, scale: Integer) -> Numeric = a.round(*scale, Down)?;

    "+"(a: Float, b: Float) -> Float = check_float(a + b, true)?;
    "-"(a: Float, b: Float) -> Float = check_float(a - b, true)?;
    "*"(a: Float, b: Float) -> Float = check_float(a * b, *a == 0.0 || *b == 0.0)?;
    "/"(a: Float, b: Float) -> Float = check_divisor(*b == 0.0).and(check_float(a / b, *a == 0.0))?;
    "-"(a: Float) -> Float = check_float(-a, true)?;
    "abs"(a: Float) -> Float = a.abs();
    "sign"(a: Float) -> Float = if *a == 0.0 { 0.0 } else { a.signum() };
    "ceil"(a: Float) -> Float = check_float(a.ceil(), true)?;
    "floor"(a: Float) -> Float = check_float(a.floor(), true)?;
    "round"(a: Float) -> Float = check_float(a.round_ties_even(), true)?;
    "trunc"(a: Float) -> Float = check_float(a.trunc(), true)?;

    "||"(a: Text, b: Text) -> Text = text::concatenate(a, b)?;
    "length"(a: Text) -> Integer = a.chars().count() as i32;
    "octet_length"(a: Text) -> Integer = a.len() as i32;
    "lower"(a: Text) -> Text = text::convert_to_lowercase(a);
    "upper"(a: Text) -> Text = text::convert_to_uppercase(a)?;
    "left"(a: Text, count: Integer) -> Text = text::split_at(a, (*count).into()).0;
    "right"(a: Text, count: Integer) -> Text = text::take_right(a, *count)?;
    "substr"(a: Text, start: Integer) -> Text = text::take_substring(a, *start, None)?;
    "substr"(a: Text, start: Integer, length: Integer) -> Text = text::take_substring(a, *start, Some(*length))?;
    "strpos"(a: Text, part: Text) -> Integer = text::find_position(a, part);
    "starts_with"(a: Text, prefix: Text) -> Boolean = a.starts_with(&**prefix);
    "split_part"(a: Text, delimiter: Text, number: Integer) -> Text = text::take_part(a, delimiter, *number)?;
    "btrim"(a: Text) -> Text = a.trim_matches(' ');
    "ltrim"(a: Text) -> Text = a.trim_start_matches(' ');
    "rtrim"(a: Text) -> Text = a.trim_end_matches(' ');
    "btrim"(a: Text, set: Text) -> Text = a.trim_matches(text::create_membership_test(set));
    "ltrim"(a: Text, set: Text) -> Text = a.trim_start_matches(text::create_membership_test(set));
    "rtrim"(a: Text, set: Text) -> Text = a.trim_end_matches(text::create_membership_test(set));
    "lpad"(a: Text, length: Integer) -> Text = text::pad(a, *length, " ", true)?;
    "rpad"(a: Text, length: Integer) -> Text = text::pad(a, *length, " ", false)?;
    "lpad"(a: Text, length: Integer, fill: Text) -> Text = text::pad(a, *length, fill, true)?;
    "rpad"(a: Text, length: Integer, fill: Text) -> Text = text::pad(a, *length, fill, false)?;
    "repeat"(a: Text, count: Integer) -> Text = text::repeat(a, *count)?;
    "replace"(a: Text, from: Text, to: Text) -> Text = text::replace(a, from, to)?;
    "like"(a: Text, pattern: Text) -> Boolean = is_match(a, pattern, Syntax::Like)?;
    "ilike"(a: Text, pattern: Text) -> Boolean =
        is_match(&text::convert_to_lowercase(a), &text::convert_to_lowercase(pattern), Syntax::Like)?;
    "~"(a: Text, pattern: Text) -> Boolean = is_match(a, pattern, Syntax::Regex)?;
    "~*"(a: Text, pattern: Text) -> Boolean = is_match(a, pattern, Syntax::CaseInsensitiveRegex)?;
    "regexp_replace"(a: Text, pattern: Text, to: Text) -> Text = replace_matches(a, pattern, to, "")?;
    "regexp_replace"(a: Text, pattern: Text, to: Text, flags: Text) -> Text = replace_matches(a, pattern, to, flags)?;

    "length"(a: Bytea) -> Integer = a.len() as i32;
    "octet_length"(a: Bytea) -> Integer = a.len() as i32;
    "encode"(a: Bytea, format: Text) -> Text = text::encode_bytes(a, format)?;
    "convert_from"(a: Bytea, encoding: Text) -> Text = text::decode_utf8(a, encoding)?;

    "->"(a: Text, name: Text) -> Text => json::convert_to_json(json::find_member(a, name)?);
    "->"(a: Text, index: Integer) -> Text => json::convert_to_json(json::find_element(a, *index)?);
    "->>"(a: Text, name: Text) -> Text => json::convert_to_text(json::find_member(a, name)?)?;
    "->>"(a: Text, index: Integer) -> Text => json::convert_to_text(json::find_element(a, *index)?)?;
    "json_array_length"(a: Text) -> Integer = json::count_elements(a)?;

    "+"(a: Date, days: Integer) -> Date = time::add_days(*a, (*days).into())?;
    "-"(a: Date, days: Integer) -> Date = time::add_days(*a, -i64::from(*days))?;
    "-"(a: Date, b: Date) -> Integer = (*a - *b).num_days() as i32;
    "+"(a: Date, b: Interval) -> Timestamp = time::add_interval((*a).into(), *b)?;
    "-"(a: Date, b: Interval) -> Timestamp = time::add_interval((*a).into(), time::check_interval(b.checked_neg())?)?;
    "+"(a: Timestamp, b: Interval) -> Timestamp = time::add_interval(*a, *b)?;
    "-"(a: Timestamp, b: Interval) -> Timestamp = time::add_interval(*a, time::check_interval(b.checked_neg())?)?;
    "-"(a: Timestamp, b: Timestamp) -> Interval = time::subtract_times(*a, *b);
    "+"(a: Timestamptz, b: Interval) -> Timestamptz = time::add_interval(*a, *b)?;
    "-"(a: Timestamptz, b: Interval) -> Timestamptz = time::add_interval(*a, time::check_interval(b.checked_neg())?)?;
    "-"(a: Timestamptz, b: Timestamptz) -> Interval = time::subtract_times(*a, *b);
    "+"(a: Interval, b: Interval) -> Interval = time::check_interval(a.checked_add(*b))?;
    "-"(a: Interval, b: Interval) -> Interval = time::check_interval(a.checked_sub(*b))?;
    "-"(a: Interval) -> Interval = time::check_interval(a.checked_neg())?;
    "*"(a: Interval, factor: Float) -> Interval = time::multiply_interval(*a, *factor)?;
    "*"(factor: Float, a: Interval) -> Interval = time::multiply_interval(*a, *factor)?;
    "date_trunc"(unit: Text, a: Timestamp) -> Timestamp = time::truncate_time(unit, *a)?;
    "date_trunc"(unit: Text, a: Timestamptz) -> Timestamptz = time::truncate_time(unit, *a)?;
    "extract"(field: Text, a: Date) -> Numeric = time::extract_from_date(field, *a)?;
    "extract"(field: Text, a: Timestamp) -> Numeric = time::extract_from_time(field, *a)?;
    "extract"(field: Text, a: Timestamptz) -> Numeric = time::extract_from_time(field, *a)?;
    "extract"(field: Text, a: Interval) -> Numeric = time::extract_from_interval(field, *a)?;
    "timezone"(zone: Text, a: Timestamp) -> Timestamptz = time::convert_from_local(*a, zone)?;
    "timezone"(zone: Text, a: Timestamptz) -> Timestamp = time::convert_to_local(*a, zone)?;
    "to_char"(a: Timestamp, pattern: Text) -> Text => format_or_null(*a, pattern)?;
    "to_char"(a: Timestamptz, pattern: Text) -> Text => format_or_null(*a, pattern)?;
    "to_timestamp"(seconds: Float) -> Timestamptz = time::convert_epoch(*seconds)?;
    "make_date"(year: Integer, month: Integer, day: Integer) -> Date =
        time::check_range(NaiveDate::from_ymd_opt(*year, *month as u32, *day as u32))?;

    "::boolean"(a: Integer) -> Boolean = *a != 0;
    "::boolean"(a: Text) -> Boolean = text::parse_boolean(a)?;
    "::integer"(a: Boolean) -> Integer = *a;
    "::integer"(a: Bigint) -> Integer = check_integer::<i32>(Some(*a))?;
    "::integer"(a: Numeric) -> Integer = check_integer::<i32>(a.to_integer()?)?;
    "::integer"(a: Float) -> Integer = check_integer::<i32>(round_to_integer(*a))?;
    "::integer"(a: Text) -> Integer = parse_integer::<i32>(a)?;
    "::bigint"(a: Integer) -> Bigint = *a;
    "::bigint"(a: Numeric) -> Bigint = check_integer::<i64>(a.to_integer()?)?;
    "::bigint"(a: Float) -> Bigint = check_integer::<i64>(round_to_integer(*a))?;
    "::bigint"(a: Text) -> Bigint = parse_integer::<i64>(a)?;
    "::numeric"(a: Integer) -> Numeric = i64::from(*a);
    "::numeric"(a: Bigint) -> Numeric = *a;
    "::numeric"(a: Float) -> Numeric = Numeric::from_float(*a)?;
    "::numeric"(a: Text) -> Numeric = Numeric::parse(a)?;
    "::numeric"(a: Numeric, precision: Integer, scale: Integer) -> Numeric = a.constrain(*precision, *scale)?;
    "::float8"(a: Integer) -> Float = *a;
    "::float8"(a: Bigint) -> Float = *a as f64;
    "::float8"(a: Numeric) -> Float = a.to_float()?;
    "::float8"(a: Text) -> Float = parse_float(a)?;
    "::text"(a: Boolean) -> Text = a.to_string();
    "::text"(a: Integer) -> Text = a.to_string();
    "::text"(a: Bigint) -> Text = a.to_string();
    "::text"(a: Numeric) -> Text = a.to_text()?;
    "::text"(a: Bytea) -> Text = "\\x".to_owned() + &text::encode_bytes(a, "hex")?;
    "::text"(a: Date) -> Text = a.to_string();
    "::text"(a: Timestamp) -> Text = time::format_time(*a);
    "::text"(a: Timestamptz) -> Text = time::format_time(*a) + "+00";
    "::text"(a: Interval) -> Text = time::format_interval(*a);
    "::bytea"(a: Text) -> Bytea = text::parse_bytea(a)?;
    "::date"(a: Text) -> Date = time::parse_time(a)?.0;
    "::date"(a: Timestamp) -> Date = a.date();
    "::date"(a: Timestamptz) -> Date = a.date();
    "::timestamp"(a: Text) -> Timestamp = time::check_range(Some(time::parse_time(a)?.1))?;
    "::timestamp"(a: Date) -> Timestamp = *a;
    "::timestamp"(a: Timestamptz) -> Timestamp = *a;
    "::timestamptz"(a: Text) -> Timestamptz =
        time::parse_time(a).and_then(|(_, local, offset)| time::check_range(Some(local - offset)))?;
    "::timestamptz"(a: Date) -> Timestamptz = *a;
    "::timestamptz"(a: Timestamp) -> Timestamptz = *a;
    "::interval"(a: Text) -> Interval = time::parse_interval(a)?;
};

/// DataFusion computes them. A sum of floats is absent, because it depends on the order of the rows.
pub static AGGREGATES: &[(&str, &[SqlType], SqlType)] = {
    use SqlType::{Bigint, Boolean, Date, Float, Integer, Numeric, Text, Timestamp, Timestamptz};
    &[
        ("sum", &[Integer], Bigint),
        ("sum", &[Bigint], Numeric),
        ("sum", &[Numeric], Numeric),
        ("min", &[Integer], Integer),
        ("max", &[Integer], Integer),
        ("min", &[Bigint], Bigint),
        ("max", &[Bigint], Bigint),
        ("min", &[Numeric], Numeric),
        ("max", &[Numeric], Numeric),
        ("min", &[Float], Float),
        ("max", &[Float], Float),
        ("min", &[Text], Text),
        ("max", &[Text], Text),
        ("min", &[Date], Date),
        ("max", &[Date], Date),
        ("min", &[Timestamp], Timestamp),
        ("max", &[Timestamp], Timestamp),
        ("min", &[Timestamptz], Timestamptz),
        ("max", &[Timestamptz], Timestamptz),
        ("bool_and", &[Boolean], Boolean),
        ("bool_or", &[Boolean], Boolean),
        ("string_agg", &[Text, Text], Text),
    ]
};

fn round_to_integer(float: f64) -> Option<i64> {
    (float.round_ties_even() as i128).try_into().ok()
}

fn format_or_null(time: chrono::NaiveDateTime, pattern: &str) -> Result<Value<'static>> {
    Ok(if pattern.is_empty() { Value::Null } else { Value::Text(time::format_with_pattern(time, pattern)?.into()) })
}
