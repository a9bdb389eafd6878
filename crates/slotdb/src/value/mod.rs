//! Conversion between Rust values and JSON row values that refuses what `serde_json` would change silently.

mod finite;
pub(crate) mod numbers;
pub(crate) mod text;

use std::io;

use bytes::Bytes;
use serde::Serialize;
use serde_json::ser::{Formatter, Serializer};

use self::text::{JsonMembers, JsonText, parse_tree};
use crate::{InvalidInput, Result, Value};

/// Encodes `value` as a JSON row value. NaN and infinity, which `serde_json` writes as `null`, are invalid input.
/// A [`serde_json::value::RawValue`] keeps its text, and so any number of digits.
pub fn encode_json(value: &impl Serialize) -> Result<Value> {
    Ok(Value::Json(encode_text("value", value)?))
}

/// Decodes a JSON row value. A number that [`serde_json::Value`] would round is invalid input: deserialize such a
/// row from [`Value::as_bytes`] into a type that has a `RawValue` for that field.
pub fn decode_json(value: &Value) -> Result<serde_json::Value> {
    let Value::Json(text) = value else { return Err(InvalidInput::new("the value is bytes, not JSON").into()) };
    let create_error = |error| InvalidInput(format!("the value cannot be decoded as JSON: {error}"));
    if has_rounded_number(text) {
        let (path, number) = locate_rounded_number(serde_json::from_slice(text).map_err(create_error)?);
        return Err(InvalidInput(format!("value{path} is {number}, which serde_json::Value would round")).into());
    }
    Ok(parse_tree(text).map_err(create_error)?)
}

/// The JSON text of `value`. An error's path starts with `parameter`.
pub(crate) fn encode_text(parameter: &str, value: &impl Serialize) -> Result<Bytes, InvalidInput> {
    let mut text = Vec::new();
    serde_path_to_error::serialize(value, finite::FiniteCheck)
        .and_then(|()| serde_path_to_error::serialize(value, &mut Serializer::with_formatter(&mut text, WidenFloats)))
        .map_err(|error| match error.path().iter().next() {
            Some(_) => InvalidInput(format!("{parameter} at {}: {}", error.path(), error.inner())),
            None => InvalidInput(format!("{parameter}: {}", error.inner())),
        })?;
    Ok(text.into())
}

/// Writes an `f32` as `serde_json::json!` does, so that an operand equals the field that the macro stored.
struct WidenFloats;

impl Formatter for WidenFloats {
    fn write_f32<W: io::Write + ?Sized>(&mut self, writer: &mut W, value: f32) -> io::Result<()> {
        self.write_f64(writer, value.into())
    }
}

fn has_rounded_number(json: &[u8]) -> bool {
    numbers::find_long_numbers(json).any(|number| {
        if number.is_integer() {
            number.text.parse::<i64>().is_err() && number.text.parse::<u64>().is_err()
        } else {
            !number.survives_f64()
        }
    })
}

/// The path and the text of a number in `json` for which [`has_rounded_number`] holds.
fn locate_rounded_number(mut json: JsonText<&str>) -> (String, &str) {
    let mut path = String::new();
    loop {
        let elements = serde_json::from_str::<Vec<JsonText<&str>>>(json.0).unwrap_or_default();
        let members = serde_json::from_str::<JsonMembers<&str>>(json.0).map_or(Vec::new(), |members| members.0);
        let elements = elements.into_iter().enumerate().map(|(index, child)| (format!("[{index}]"), child));
        let mut children = elements.chain(members.into_iter().map(|(name, child)| (format!("[{name:?}]"), child)));
        let Some((segment, child)) = children.find(|(_, child)| has_rounded_number(child.get().as_bytes())) else {
            return (path, json.0);
        };
        path.push_str(&segment);
        json = child;
    }
}
