//! Writes JSON objects that hold row values. A value's text is copied, since the node validated it when
//! it was written. `serde_json` would parse it again, which is half the cost of a large result.

use serde::ser::Error as _;
use serde::{Serialize, Serializer};
use serde_json::Result;

use super::JsonText;

/// A result whose values come from a node.
pub trait JsonObject {
    fn write_fields(&self, object: &mut ObjectWriter<'_>) -> Result<()>;

    /// Appends the object to `text`, as one line.
    fn append_to(&self, text: &mut Vec<u8>) -> Result<()> {
        append_object(text, |object| self.write_fields(object))
    }
}

/// The fields of one object. A field's name is not escaped.
pub struct ObjectWriter<'a> {
    text: &'a mut Vec<u8>,
    is_empty: bool,
}

/// Appends an object with the fields that `write_fields` adds.
pub fn append_object(text: &mut Vec<u8>, write_fields: impl FnOnce(&mut ObjectWriter<'_>) -> Result<()>) -> Result<()> {
    text.push(b'{');
    write_fields(&mut ObjectWriter { text, is_empty: true })?;
    text.push(b'}');
    Ok(())
}

/// Appends an array in which an absent object is `null`.
pub fn append_array(text: &mut Vec<u8>, objects: impl IntoIterator<Item = Option<impl JsonObject>>) -> Result<()> {
    text.push(b'[');
    for (index, object) in objects.into_iter().enumerate() {
        if index > 0 {
            text.push(b',');
        }
        match object {
            Some(object) => object.append_to(text)?,
            None => text.extend_from_slice(b"null"),
        }
    }
    text.push(b']');
    Ok(())
}

/// For an object within a type that derives `Serialize`.
pub(super) fn serialize_object<S: Serializer>(
    object: &impl JsonObject,
    serializer: S,
) -> std::result::Result<S::Ok, S::Error> {
    let mut text = Vec::new();
    let raw_value = object.append_to(&mut text).and_then(|()| serde_json::from_slice::<JsonText<&str>>(&text));
    raw_value.map_err(S::Error::custom)?.serialize(serializer)
}

impl ObjectWriter<'_> {
    #[inline]
    pub fn add_field(&mut self, name: &'static str, value: impl Serialize) -> Result<()> {
        serde_json::to_writer(self.start_field(name), &value)
    }

    /// Adds nothing for `None`.
    #[inline]
    pub fn add_optional_field(&mut self, name: &'static str, value: Option<impl Serialize>) -> Result<()> {
        value.map_or(Ok(()), |value| self.add_field(name, value))
    }

    /// Returns the text, to which the caller must append one JSON value.
    #[inline]
    pub fn start_field(&mut self, name: &'static str) -> &mut Vec<u8> {
        if !std::mem::take(&mut self.is_empty) {
            self.text.push(b',');
        }
        self.text.push(b'"');
        self.text.extend_from_slice(name.as_bytes());
        self.text.extend_from_slice(b"\":");
        self.text
    }
}

impl<T: JsonObject> JsonObject for &T {
    fn write_fields(&self, object: &mut ObjectWriter<'_>) -> Result<()> {
        T::write_fields(self, object)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::json::JsonRow;
    use crate::{Position, Row, Timestamp, Value};

    #[test]
    fn rows_are_one_line_and_keep_the_text_of_their_values() {
        let create_row = |value, expires_at| {
            let key = (vec![0u8, 1], "a\0\"é", -1, true).into();
            JsonRow::from(Row { key, value, version: Position(7), expires_at })
        };
        let rows = [
            Some(create_row(Value::Json("\r\n {\"b\":\n1.50,\r\"a\": \"\\n\"}\t".into()), None)),
            None,
            Some(create_row(Value::Bytes("\n".into()), Some(Timestamp(9)))),
        ];
        let key = r#""key":[{"base64":"AAE="},"a\u0000\"é",-1,true]"#;
        let expected = format!(
            r#"[{{{key},"value":{{"b": 1.50, "a": "\n"}},"version":7}},null,{{{key},"value_base64":"Cg==","version":7,"expires_at_ms":9}}]"#
        );
        let mut text = Vec::new();
        append_array(&mut text, rows.iter().map(Option::as_ref)).unwrap();
        assert_eq!(String::from_utf8(text).unwrap(), expected);
        assert_eq!(serde_json::to_string(&rows).unwrap(), expected);
    }
}
