//! The functions of `pg_catalog` that tools call. An object id is an `integer`.

use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use pgwire::api::Type;

use super::value::{SqlType, Value};
use super::{fail, refuse};
use crate::error::{ErrorKind, Result};

/// The role that owns every object.
const OWNER_OID: i32 = 10;
/// PostgreSQL's own objects have lower ids.
pub const FIRST_USER_OID: i32 = 16384;

/// Each type with its row of `pg_type`, and its name in SQL.
const TYPES: [(SqlType, Type, &str); 11] = [
    (SqlType::Boolean, Type::BOOL, "boolean"),
    (SqlType::Integer, Type::INT4, "integer"),
    (SqlType::Bigint, Type::INT8, "bigint"),
    (SqlType::Numeric, Type::NUMERIC, "numeric"),
    (SqlType::Float, Type::FLOAT8, "double precision"),
    (SqlType::Text, Type::TEXT, "text"),
    (SqlType::Bytea, Type::BYTEA, "bytea"),
    (SqlType::Date, Type::DATE, "date"),
    (SqlType::Timestamp, Type::TIMESTAMP, "timestamp without time zone"),
    (SqlType::Timestamptz, Type::TIMESTAMPTZ, "timestamp with time zone"),
    (SqlType::Interval, Type::INTERVAL, "interval"),
];
/// The types of extensions that drivers look for when they connect.
const EXTENSION_TYPES: [&str; 5] = ["citext", "geography", "geometry", "hstore", "vector"];
/// The catalogs by whose ids `pg_description` and `pg_depend` tell the kind of an object.
const CATALOG_OIDS: [(&str, i32); 5] =
    [("pg_type", 1247), ("pg_class", 1259), ("pg_database", 1262), ("pg_constraint", 2606), ("pg_namespace", 2615)];

pub fn get_type_oid(sql_type: SqlType) -> i32 {
    TYPES.iter().find(|(other, ..)| *other == sql_type).expect("every type is listed").1.oid() as i32
}

pub(super) fn format_type(oid: i32, modifier: i32) -> Result<&'static str> {
    match TYPES.iter().find(|(_, row, _)| row.oid() as i32 == oid) {
        Some((.., name)) if modifier < 0 => Ok(name),
        _ if oid == 0 => Ok("-"),
        _ => refuse(format!("format_type({oid}, {modifier}) is not supported; it takes the types of columns")),
    }
}

pub(super) fn find_type_oid(name: &str) -> Result<Value<'static>> {
    match TYPES.iter().find(|(_, row, sql_name)| name == row.name() || name == *sql_name) {
        Some((_, row, _)) => Ok(Value::Integer(row.oid() as i32)),
        None if EXTENSION_TYPES.contains(&name) => Ok(Value::Null),
        None => refuse(format!("to_regtype({name:?}) is not supported; it takes the types of columns")),
    }
}

/// The name of the table of `public` that the text of a `regclass` refers to, or NULL.
pub(super) fn parse_table_name(text: &str) -> Result<Value<'static>> {
    let mut parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(text)?;
    let Some(name) = parser.parse_object_name(false).ok().filter(|_| parser.peek_token() == Token::EOF) else {
        return Ok(Value::Null);
    };
    let parts = name.0.iter().filter_map(|part| part.as_ident());
    let parts =
        parts.map(|part| if part.quote_style.is_some() { part.value.clone() } else { part.value.to_ascii_lowercase() });
    Ok(match &Vec::from_iter(parts)[..] {
        [table] if !table.starts_with("pg_") => Value::Text(table.clone().into()),
        [schema, table] if schema == "public" => Value::Text(table.clone().into()),
        _ => Value::Null,
    })
}

/// The value of `text::regclass`. `table_oid` is that of the table which `text` names, or 0.
pub(super) fn resolve_relation(text: &str, table_oid: i32) -> Result<i32> {
    let catalog_name = text.strip_prefix("pg_catalog.").unwrap_or(text);
    let catalog_oid = CATALOG_OIDS.iter().find(|(name, _)| *name == catalog_name).map(|(_, oid)| *oid);
    let number = text.parse().ok().filter(|_| text.bytes().all(|byte| byte.is_ascii_digit()));
    let oid = Some(table_oid).filter(|oid| *oid != 0).or(catalog_oid).or(number);
    oid.ok_or_else(|| ErrorKind::Planning.with_message(format!("the relation {text:?} does not exist")))
}

/// PostgreSQL truncates a literal that is compared with a `"char"` to one byte, but not a `text`.
pub(super) fn check_char(text: &str) -> Result<&str> {
    if text.len() > 1 {
        return refuse(format!("a \"char\" can be compared only with one ASCII character, not with '{text:.60}'"));
    }
    Ok(text)
}

pub(super) fn get_role_name(oid: i32) -> Result<&'static str> {
    if oid == OWNER_OID { Ok("postgres") } else { fail(format!("there is no role with the id {oid}")) }
}

pub(super) fn get_encoding_name(encoding: i32) -> Result<&'static str> {
    if encoding == 6 { Ok("UTF8") } else { refuse(format!("pg_encoding_to_char({encoding}) is not supported")) }
}

/// For a function of arrays or of stored expressions. Those columns of the catalog are NULL, and so is the result.
pub(super) fn refuse_value(function_name: &str) -> Result<&'static str> {
    refuse(format!("{function_name} is supported only for a first argument that is NULL"))
}
