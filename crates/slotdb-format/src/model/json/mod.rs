//! Field access on JSON text. A path is member names separated by dots.
//!
//! Only the objects along a path are parsed. Everything else is copied as text, so an update keeps
//! member order and the exact digits of numbers. Of duplicate member names, the last counts.

mod comparison;
mod tokens;
mod validation;

use std::fmt;

use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

pub use self::comparison::evaluate_comparison;
use self::tokens::decode_string;
pub use self::validation::{decode_text, validate_text};
use super::key::{encode_part, encode_string};
use super::{Decimal, InvalidInput, KeyPart, Value};

/// `bytes` is JSON with valid syntax.
pub fn validate_depth(bytes: &[u8]) -> Result<(), InvalidInput> {
    validation::validate_depth(decode_text(bytes)?)
}

/// `None` for a byte value.
pub fn get_text(value: &Value) -> Option<&str> {
    if let Value::Json(bytes) = value { str::from_utf8(bytes).ok() } else { None }
}

/// The text of the field at `path`.
pub fn get_field<'a>(document: &'a str, path: &str) -> Option<&'a str> {
    path.split('.').try_fold(document, |object, name| {
        parse_members(object)?.into_iter().rfind(|member| member.has_name(name)).map(|member| member.value)
    })
}

/// Sets the field at `path` to the JSON text `field`, creating missing objects along the path, or
/// removes it. Returns `None` if the document or a value along the path is not an object.
pub fn replace_field(document: &str, path: &str, field: Option<&str>) -> Option<String> {
    let (name, inner_path) = path.split_once('.').map_or((path, None), |(name, inner)| (name, Some(inner)));
    let members = parse_members(document)?;
    let index = members.iter().rposition(|member| member.has_name(name));
    let inner_object;
    let field = match inner_path {
        Some(inner_path) if index.is_some() || field.is_some() => {
            inner_object = replace_field(index.map_or("{}", |index| members[index].value), inner_path, field)?;
            Some(inner_object.as_str())
        }
        _ => field,
    };
    let mut output = String::with_capacity(document.len() + name.len() + field.map_or(0, str::len) + 4);
    output.push('{');
    let mut append_member = |quoted_name: &str, value: &str| {
        output.extend([if output.len() > 1 { "," } else { "" }, quoted_name, ":", value]);
    };
    for (member_index, member) in members.iter().enumerate() {
        match field {
            Some(field) if index == Some(member_index) => append_member(member.quoted_name, field),
            _ if member.has_name(name) => {}
            _ => append_member(member.quoted_name, member.value),
        }
    }
    if let (None, Some(field)) = (index, field) {
        append_member(&serde_json::Value::from(name).to_string(), field);
    }
    output.push('}');
    Some(output)
}

/// Appends `field` to the encoded key in `buffer`. `None` if it is not a string, a number or a boolean.
pub(crate) fn append_key_part(field: &str, buffer: &mut Vec<u8>) -> Option<()> {
    match field {
        "true" | "false" => encode_part(&KeyPart::Boolean(field == "true"), buffer),
        _ if let Some(content) = decode_string(field) => encode_string(&content, buffer),
        _ if let Ok(integer) = field.parse() => encode_part(&KeyPart::Integer(integer), buffer),
        _ => encode_part(&KeyPart::Decimal(Decimal::from_json(field)?), buffer),
    }
    Some(())
}

/// Accepts every spelling of an integer, such as `2.0` and `1e3`.
pub fn parse_integer(field: &str) -> Option<i64> {
    field.parse().ok().or_else(|| Decimal::from_json(field)?.to_integer())
}

struct Member<'a> {
    quoted_name: &'a str,
    value: &'a str,
}

impl Member<'_> {
    fn has_name(&self, name: &str) -> bool {
        if self.quoted_name.contains('\\') {
            decode_string(self.quoted_name).is_some_and(|decoded| *decoded == *name.as_bytes())
        } else {
            &self.quoted_name[1..self.quoted_name.len() - 1] == name
        }
    }
}

/// `None` if `text` is not an object.
fn parse_members(text: &str) -> Option<Vec<Member<'_>>> {
    serde_json::Deserializer::from_str(text).deserialize_map(MemberVisitor).ok()
}

struct MemberVisitor;

impl<'a> Visitor<'a> for MemberVisitor {
    type Value = Vec<Member<'a>>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut members = Vec::with_capacity(8);
        while let Some((name, value)) = map.next_entry::<&RawValue, &RawValue>()? {
            members.push(Member { quoted_name: name.get(), value: value.get() });
        }
        Ok(members)
    }
}
