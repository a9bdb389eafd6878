//! The marker that replaces a value of which no copy exists. Part of stored format 6. See `docs/design/segments.md`.
//!
//! A marker is a JSON value that starts with a byte which UTF-8 lacks, so no client can write one. It has the size of
//! the lost value, so every limit and every comparison of sizes has the same result with either.

use bytes::Bytes;

use crate::model::{InvalidInput, Key, Value};
use crate::segment::ValueReference;

const MARKER_TAG: u8 = 0xFF;

/// The marker for the value of `reference`: the tag, and the path of its segment, which is truncated or padded with spaces.
pub fn create_lost_value(reference: &ValueReference) -> Value {
    let mut bytes = [&[MARKER_TAG], reference.segment.to_string().as_bytes()].concat();
    bytes.resize(reference.get_byte_count(), b' ');
    Value::Json(bytes.into())
}

/// Whether the JSON value with the bytes `text` is a marker.
#[inline]
pub(crate) fn is_lost_text(text: &[u8]) -> bool {
    text.first() == Some(&MARKER_TAG)
}

#[inline]
pub fn is_lost_value(value: &Value) -> bool {
    matches!(value, Value::Json(text) if is_lost_text(text))
}

/// Fails if `value`, that of the row with the encoded `key` in `table`, is a marker.
#[inline]
pub fn require_intact_value(table: &str, key: &Bytes, value: &Value) -> Result<(), InvalidInput> {
    if is_lost_value(value) { Err(create_loss_error(table, key, value)) } else { Ok(()) }
}

#[cold]
fn create_loss_error(table: &str, key: &Bytes, marker: &Value) -> InvalidInput {
    let (key, path) = (Key::from_encoded(key.clone()), String::from_utf8_lossy(marker.as_bytes()[1..].trim_ascii()));
    InvalidInput(format!(
        "the value of row {key} of table {table:?} was lost with object {path}; that row can only be overwritten or deleted"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::segment::{SegmentName, ValueLocation};
    use crate::time::Timestamp;

    #[test]
    fn marker_has_the_size_of_its_value_and_is_no_valid_value() {
        let segment = SegmentName { time: Timestamp(1), source: 2, number: 3 };
        for byte_count in [1, 20, 256, 1 << 20] {
            let location = ValueLocation { byte_count, ..ValueLocation::default() };
            let marker = create_lost_value(&ValueReference { segment, location });
            assert_eq!(marker.as_bytes().len(), byte_count as usize);
            assert!(marker.validate().is_err() && !is_lost_value(&Value::Bytes(marker.as_bytes().clone())));
            let error = require_intact_value("seats", Key::from(7).as_bytes(), &marker).unwrap_err();
            assert!(error.0.contains(r#"row (7) of table "seats""#), "{error}");
            assert_eq!(error.0.contains(&format!("object {segment};")), byte_count >= 256);
        }
    }
}
