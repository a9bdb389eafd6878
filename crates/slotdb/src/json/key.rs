//! A key is an array of strings, integers, booleans and `{"base64": ...}` objects. On input, a
//! single part may stand without the array.

use std::str::FromStr;

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_json::{Value as Json, json};

use super::{JsonText, decode_base64, encode_base64};
use crate::model::KeyPartRef;
use crate::value::text::parse_tree;
use crate::{Decimal, InvalidInput, Key, KeyPart};

const JSON_ARGUMENT_STARTS: [char; 3] = ['[', '"', '{'];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JsonKey(pub Key);

impl Serialize for JsonKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut parts = serializer.serialize_seq(None)?;
        for part in self.0.decode_parts() {
            match part.map_err(ser::Error::custom)? {
                KeyPartRef::Bytes(bytes) => parts.serialize_element(&json!({ "base64": encode_base64(&bytes) })),
                KeyPartRef::String(text) => parts.serialize_element(&text),
                KeyPartRef::Integer(integer) => parts.serialize_element(&integer),
                KeyPartRef::Decimal(decimal) => parts.serialize_element(&JsonText(decimal.to_string())),
                KeyPartRef::Boolean(boolean) => parts.serialize_element(&boolean),
            }?;
        }
        parts.end()
    }
}

impl<'de> Deserialize<'de> for JsonKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = <JsonText>::deserialize(deserializer)?;
        Self::try_from(parse_tree(text.0.as_bytes()).map_err(de::Error::custom)?).map_err(de::Error::custom)
    }
}

impl TryFrom<Json> for JsonKey {
    type Error = InvalidInput;

    fn try_from(json: Json) -> Result<Self, InvalidInput> {
        let parts = match json {
            Json::Array(parts) => parts,
            part => vec![part],
        };
        Ok(Self(Key::from_parts(parts.into_iter().map(parse_part).collect::<Result<Vec<_>, _>>()?)))
    }
}

/// The form for arguments: text that starts with `[`, `"` or `{` is JSON, a canonical decimal
/// integer is an integer, and any other text is a string.
impl FromStr for JsonKey {
    type Err = InvalidInput;

    fn from_str(text: &str) -> Result<Self, InvalidInput> {
        if text.starts_with(JSON_ARGUMENT_STARTS) {
            let json = parse_tree(text.as_bytes());
            return json.map_err(|error| InvalidInput::new(format!("the key is not valid JSON: {error}")))?.try_into();
        }
        let integer = text.parse::<i64>().ok().filter(|integer| integer.to_string() == text);
        Ok(Self(integer.map_or_else(|| text.into(), Key::from)))
    }
}

/// A bound or prefix of a scan: a key whose numbers can have any precision.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JsonBound {
    key: Key,
    /// The value of an argument such as `49.5`, which is a string in a row key.
    unquoted_number: Option<Decimal>,
}

impl JsonBound {
    /// `is_index_scan` decides whether an argument such as `49.5` is a number or a string.
    pub fn into_key(self, is_index_scan: bool) -> Key {
        self.unquoted_number.filter(|_| is_index_scan).map_or(self.key, Key::from)
    }
}

impl<'de> Deserialize<'de> for JsonBound {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let json = <JsonText>::deserialize(deserializer)?;
        let parts =
            serde_json::from_str::<Vec<JsonText<&str>>>(json.get()).unwrap_or_else(|_| vec![JsonText(json.get())]);
        let parts = parts.into_iter().map(|part| parse_bound_part(part.get())).collect::<Result<Vec<_>, _>>();
        Ok(Self { key: Key::from_parts(parts.map_err(de::Error::custom)?), unquoted_number: None })
    }
}

/// The form for arguments, as for a [`JsonKey`]. `null` is an error, since it is how programs format an absent value.
impl FromStr for JsonBound {
    type Err = InvalidInput;

    fn from_str(text: &str) -> Result<Self, InvalidInput> {
        if text.starts_with(JSON_ARGUMENT_STARTS) {
            return serde_json::from_str(text).map_err(|error| InvalidInput::new(format!("invalid bound: {error}")));
        }
        if text == "null" {
            return Err(InvalidInput::new(r#"a bound cannot be null; omit it, or write "null" for that string"#));
        }
        Ok(Self { key: text.parse::<JsonKey>()?.0, unquoted_number: text.parse().ok() })
    }
}

fn parse_bound_part(json: &str) -> Result<KeyPart, InvalidInput> {
    if json.starts_with(|first: char| first == '-' || first.is_ascii_digit()) {
        return json.parse::<Decimal>().map(KeyPart::from);
    }
    parse_part(parse_tree(json.as_bytes()).map_err(|error| InvalidInput::new(error.to_string()))?)
}

fn parse_part(part: Json) -> Result<KeyPart, InvalidInput> {
    match part {
        Json::String(text) => Ok(KeyPart::String(text)),
        Json::Bool(boolean) => Ok(KeyPart::Boolean(boolean)),
        Json::Number(number) if let Some(integer) = number.as_i64() => Ok(KeyPart::Integer(integer)),
        Json::Object(ref fields)
            if fields.len() == 1
                && let Some(Json::String(text)) = fields.get("base64") =>
        {
            decode_base64(text).map(KeyPart::Bytes)
        }
        _ => Err(InvalidInput::new(
            r#"a key part must be a string, a signed 64-bit integer, a boolean or {"base64": "..."}"#,
        )),
    }
}
