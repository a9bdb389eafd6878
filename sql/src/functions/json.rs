//! The operators of PostgreSQL's `json` type, on text.
//!
//! They read a value as the nodes do: numbers keep their digits, and of duplicate members the last counts.

use super::fail;
use super::value::Value;
use crate::error::Result;
use crate::json::{decode_string, list_elements, visit_members};

fn check_document<T>(document: &str, result: serde_json::Result<T>) -> Result<T> {
    result.or_else(|error| fail(format!("'{document:.60}' is not JSON: {error}")))
}

pub fn find_member<'a>(document: &'a str, name: &str) -> Result<Option<&'a str>> {
    let mut member = None;
    let visit = |member_name: &str, text| member = if member_name == name { Some(text) } else { member };
    check_document(document, visit_members(document, visit))?;
    Ok(member)
}

/// A negative `index` counts from the end.
pub fn find_element(document: &str, index: i32) -> Result<Option<&str>> {
    let elements = check_document(document, list_elements(document))?;
    let index = i64::from(index) + if index < 0 { elements.len() as i64 } else { 0 };
    Ok(usize::try_from(index).ok().and_then(|index| elements.get(index).copied()))
}

pub fn count_elements(document: &str) -> Result<i32> {
    if !document.trim_ascii_start().starts_with('[') {
        return fail(format!("'{document:.60}' is not a JSON array"));
    }
    Ok(check_document(document, list_elements(document))?.len() as i32)
}

pub fn convert_to_json(child: Option<&str>) -> Value<'_> {
    child.map_or(Value::Null, |text| Value::Text(text.into()))
}

pub fn convert_to_text(child: Option<&str>) -> Result<Value<'_>> {
    Ok(match child {
        None | Some("null") => Value::Null,
        Some(text) if !text.starts_with('"') => Value::Text(text.into()),
        Some(text) => Value::Text(decode_string(text).map_or_else(|| fail(format!("{text:.60} is not Unicode")), Ok)?),
    })
}
