//! A table's schema: the fields that its rows must or may have, and their types.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::json::{Document, parse_integer};
use super::{Decimal, InvalidInput, Key};
use crate::limits::{MAX_DECIMAL_DIGITS, MAX_DECIMAL_SCALE};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeclaredField {
    /// Member names, separated by dots.
    pub path: String,
    pub field_type: FieldType,
    /// Otherwise the field may be missing or `null`.
    pub is_required: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FieldType {
    String,
    /// Any spelling of a 64-bit integer.
    Integer,
    /// A number with at most this many decimal places, and `MAX_DECIMAL_DIGITS` digits including those.
    Decimal(u8),
    Number,
    Boolean,
    Object,
    Array,
}

/// A schema whose check of the existing rows has not finished, or has found a row that does not fit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingSchema {
    #[serde(with = "field_map")]
    pub fields: Vec<DeclaredField>,
    pub has_failed: bool,
}

const TYPE_NAMES: [(FieldType, &str); 6] = [
    (FieldType::String, "string"),
    (FieldType::Integer, "integer"),
    (FieldType::Number, "number"),
    (FieldType::Boolean, "boolean"),
    (FieldType::Object, "object"),
    (FieldType::Array, "array"),
];

impl DeclaredField {
    pub fn required(path: &str, field_type: FieldType) -> Self {
        Self { path: path.to_owned(), field_type, is_required: true }
    }

    pub fn optional(path: &str, field_type: FieldType) -> Self {
        Self { is_required: false, ..Self::required(path, field_type) }
    }

    /// `type_text` is a type, followed by `?` if the field is optional.
    pub fn parse(path: &str, type_text: &str) -> Result<Self, InvalidInput> {
        Ok(match type_text.strip_suffix('?') {
            Some(name) => Self::optional(path, name.parse()?),
            None => Self::required(path, type_text.parse()?),
        })
    }

    /// The inverse of [`Self::parse`].
    pub fn format_type(&self) -> String {
        format!("{}{}", self.field_type, if self.is_required { "" } else { "?" })
    }
}

/// Fields as a map from each path to the text of its type, in their order.
pub mod field_map {
    use serde::de::{Error, MapAccess, Visitor};
    use serde::{Deserializer, Serializer};

    use super::{DeclaredField, fmt};

    pub fn serialize<S: Serializer>(fields: &[DeclaredField], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(fields.iter().map(|field| (&field.path, field.format_type())))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<DeclaredField>, D::Error> {
        deserializer.deserialize_map(FieldVisitor)
    }

    struct FieldVisitor;

    impl<'de> Visitor<'de> for FieldVisitor {
        type Value = Vec<DeclaredField>;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("an object that maps paths to types")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
            let mut fields = Vec::new();
            while let Some((path, type_text)) = map.next_entry::<String, String>()? {
                fields.push(DeclaredField::parse(&path, &type_text).map_err(A::Error::custom)?);
            }
            Ok(fields)
        }
    }
}

/// The error names the row and the first field that does not fit, but not its value.
pub fn check_declared_fields(
    fields: &[DeclaredField],
    row_key: &Bytes,
    row: &mut Document,
) -> Result<(), InvalidInput> {
    for DeclaredField { path, field_type, is_required } in fields {
        let problem = match row.get_field(path).filter(|text| text != "null") {
            None if *is_required => "is required".to_owned(),
            Some(text) if !field_type.admits(&text) => format!("must have the type {field_type}"),
            _ => continue,
        };
        let key = Key::from_encoded(row_key.clone());
        return Err(InvalidInput(format!("row {key} does not fit the schema of its table: field {path:?} {problem}")));
    }
    Ok(())
}

impl FieldType {
    /// `text` is valid JSON.
    fn admits(self, text: &str) -> bool {
        match self {
            Self::String => text.starts_with('"'),
            Self::Integer => parse_integer(text).is_some(),
            Self::Decimal(scale) => Decimal::from_json(text).is_some_and(|Decimal { exponent, digits, .. }| {
                digits.len() as i64 - exponent <= scale.into()
                    && exponent + i64::from(scale) <= MAX_DECIMAL_DIGITS.into()
            }),
            Self::Number => text.starts_with(|first: char| first == '-' || first.is_ascii_digit()),
            Self::Boolean => matches!(text, "true" | "false"),
            Self::Object => text.starts_with('{'),
            Self::Array => text.starts_with('['),
        }
    }
}

impl fmt::Display for FieldType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Decimal(scale) => write!(formatter, "decimal({scale})"),
            _ => formatter.write_str(TYPE_NAMES.iter().find(|(other, _)| other == self).map_or("", |(_, name)| name)),
        }
    }
}

impl FromStr for FieldType {
    type Err = InvalidInput;

    fn from_str(text: &str) -> Result<Self, InvalidInput> {
        let scale = text.strip_prefix("decimal(").and_then(|rest| rest.strip_suffix(')')?.parse().ok());
        let named = TYPE_NAMES.iter().find(|(_, name)| *name == text).map(|(field_type, _)| *field_type);
        named.or(scale.filter(|scale| *scale <= MAX_DECIMAL_SCALE).map(Self::Decimal)).ok_or_else(|| {
            InvalidInput(format!(
                "{text:?} is not a field type; expected string, integer, decimal(0) to decimal({MAX_DECIMAL_SCALE}), \
                 number, boolean, object or array, followed by ? for an optional field"
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::Value;

    #[test]
    fn each_type_admits_only_its_values() {
        let texts = ["\"1\"", "1", "2.0", "1e26", "-1.50", "0.001", "9223372036854775808", "true", "{}", "[]", "null"];
        for (type_text, expected) in [
            ("string", "\"1\""),
            ("integer?", "1 2.0 null"),
            ("decimal(2)", "1 2.0 -1.50 9223372036854775808"),
            ("decimal(0)", "1 2.0 1e26 9223372036854775808"),
            ("number", "1 2.0 1e26 -1.50 0.001 9223372036854775808"),
            ("boolean", "true"),
            ("object", "{}"),
            ("array?", "[] null"),
        ] {
            let fields = [DeclaredField::parse("a.b", type_text).unwrap()];
            assert_eq!(fields[0].format_type(), type_text);
            let fits = |text: &&str| {
                let value = Value::Json(format!(r#"{{"a": {{"b": {text}}}}}"#).into());
                check_declared_fields(&fields, Key::from(1).as_bytes(), &mut Document::new(&value)).is_ok()
            };
            assert_eq!(Vec::from_iter(texts.into_iter().filter(fits)).join(" "), expected);
        }
        assert!(
            ["int", "decimal", "decimal(19)", "string??"].iter().all(|text| DeclaredField::parse("a", text).is_err())
        );
    }
}
