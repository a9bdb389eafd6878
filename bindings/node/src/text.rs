//! The JSON text of arguments, results and errors.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use serde_json::json;
use slotdb::{Error, InvalidInput};

const MAX_SAFE_DIGITS: &[u8] = b"9007199254740991";
pub const INITIAL_CAPACITY_BYTES: usize = 256;

/// The message is JSON, from which `lib/errors.ts` builds the typed error.
pub fn convert_error(error: Error) -> napi::Error {
    let fields = match &error {
        Error::InvalidInput(cause) => json!({ "kind": "invalid_input", "message": cause.0 }),
        Error::Refused(cause) => json!({ "kind": "refused", "message": cause.to_string(), "reason": cause.get_code() }),
        Error::OutcomeUnknown { intent_id, .. } => {
            json!({ "kind": "outcome_unknown", "message": error.to_string(), "intent_id": intent_id.to_string() })
        }
    };
    napi::Error::from_reason(fields.to_string())
}

pub fn parse_json<'a, T: Deserialize<'a>>(text: &'a str) -> slotdb::Result<T> {
    serde_json::from_str(text).map_err(|error| {
        // The caller never sees the text, so a position in it would mislead.
        let message = error.to_string();
        InvalidInput::new(message.rsplit_once(" at line ").map_or(&*message, |(cause, _)| cause)).into()
    })
}

pub fn encode_json(value: impl Serialize) -> slotdb::Result<String> {
    write_json(INITIAL_CAPACITY_BYTES, |text| serde_json::to_writer(text, &value))
}

/// The JSON value that `write_value` appends. Integers that a JavaScript number cannot hold become
/// strings, in the form that `lib/json.ts` decodes.
pub fn write_json(
    capacity_bytes: usize,
    write_value: impl FnOnce(&mut Vec<u8>) -> serde_json::Result<()>,
) -> slotdb::Result<String> {
    static MARKER: LazyLock<String> = LazyLock::new(|| {
        let hasher = RandomState::new();
        format!("{:016x}{:016x}", hasher.hash_one(0), hasher.hash_one(1))
    });
    let mut text = Vec::with_capacity(capacity_bytes);
    write_value(&mut text).map_err(|error| InvalidInput(error.to_string()))?;
    let text = String::from_utf8(text).map_err(|error| InvalidInput(error.to_string()))?;
    let (mut marked_text, mut offset) = (String::new(), 0);
    for range in find_unsafe_integers(text.as_bytes()) {
        if marked_text.is_empty() {
            marked_text.extend(["#", &MARKER, " "]);
        }
        marked_text.extend([&text[offset..range.start], "\"", &MARKER, &text[range.clone()], "\""]);
        offset = range.end;
    }
    Ok(if marked_text.is_empty() { text } else { marked_text + &text[offset..] })
}

/// The integer tokens of valid JSON whose magnitude exceeds 2^53 - 1.
fn find_unsafe_integers(json: &[u8]) -> Vec<Range<usize>> {
    let (mut ranges, mut index) = (Vec::new(), 0);
    while let Some(&first_byte) = json.get(index) {
        let start = index;
        index += 1;
        if first_byte == b'"' {
            while json[index] != b'"' {
                index += if json[index] == b'\\' { 2 } else { 1 };
            }
            index += 1;
        } else if matches!(first_byte, b'-' | b'0'..=b'9') {
            while matches!(json.get(index), Some(b'0'..=b'9' | b'.' | b'e' | b'E' | b'+' | b'-')) {
                index += 1;
            }
            // JSON has no leading zeros, so length and then bytes give the numeric order.
            let digits = &json[start + usize::from(first_byte == b'-')..index];
            if (digits.len(), digits) > (MAX_SAFE_DIGITS.len(), MAX_SAFE_DIGITS)
                && digits.iter().all(u8::is_ascii_digit)
            {
                ranges.push(start..index);
            }
        }
    }
    ranges
}
