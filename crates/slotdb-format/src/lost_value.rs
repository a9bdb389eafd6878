//! The marker that replaces a value of which no copy exists. Part of stored format 6. See `docs/design/segments.md`.
//!
//! A marker is a JSON value that starts with a byte which UTF-8 lacks, so no client can write one. It has the size of
//! the lost value, so every limit and every comparison of sizes has the same result with either.

use bytes::Bytes;

use crate::codec::{append_value, take_value};
use crate::model::{InvalidInput, Key, Value};
use crate::segment::{SegmentName, ValueReference};

const MARKER_TAG: u8 = 0xFF;
const LOSS_ERROR_SUFFIX: &str = "that row can only be overwritten or deleted";

/// The marker for the value of `reference`: the tag, the path of its segment, a space and its location, which are
/// truncated or padded with spaces. Only tests put a value in a segment that is too small for all of that.
pub fn create_lost_value(reference: &ValueReference) -> Value {
    let prefix = [&[MARKER_TAG], format!("{} ", reference.segment).as_bytes()].concat();
    let mut bytes = append_value(&reference.location, prefix);
    bytes.resize(reference.get_byte_count(), b' ');
    Value::Json(bytes.into())
}

/// The inverse of [`create_lost_value`]. `None` if `value` is no marker, or a truncated one.
pub fn find_lost_reference(value: &Value) -> Option<ValueReference> {
    let (path, location) = is_lost_value(value).then(|| split_marker(value))?;
    let segment = SegmentName::parse_path(str::from_utf8(path).ok()?)?;
    Some(ValueReference { segment, location: take_value(location).ok()?.0 })
}

/// The path, and the bytes after its space.
fn split_marker(marker: &Value) -> (&[u8], &[u8]) {
    let mut parts = marker.as_bytes()[1..].splitn(2, |byte| *byte == b' ');
    (parts.next().unwrap_or_default(), parts.next().unwrap_or_default())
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

/// Whether `error` is from [`require_intact_value`].
pub fn is_loss_error(error: &InvalidInput) -> bool {
    error.0.ends_with(LOSS_ERROR_SUFFIX)
}

#[cold]
fn create_loss_error(table: &str, key: &Bytes, marker: &Value) -> InvalidInput {
    let (key, path) = (Key::from_encoded(key.clone()), String::from_utf8_lossy(split_marker(marker).0));
    InvalidInput(format!("the value of row {key} of table {table:?} was lost with object {path}; {LOSS_ERROR_SUFFIX}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::segment::ValueLocation;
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
            assert_eq!(
                find_lost_reference(&marker),
                (byte_count >= 256).then_some(ValueReference { segment, location })
            );
        }
    }
}
