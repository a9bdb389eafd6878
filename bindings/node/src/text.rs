//! The JSON text of arguments, results and errors.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_path_to_error::Segment;
use slotdb::json::{NumberToken, find_long_numbers};
use slotdb::{Error, InvalidInput};

const MAX_SAFE_DIGITS: &str = "9007199254740991";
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
        let cause = message.rsplit_once(" at line ").map_or(&*message, |(cause, _)| cause);
        InvalidInput(find_invalid_field::<T>(text).map_or(cause.to_owned(), |name| format!("{name}: {cause}"))).into()
    })
}

/// The innermost field of `text` that cannot be parsed. Tracking it would slow every valid call.
fn find_invalid_field<'a, T: Deserialize<'a>>(text: &'a str) -> Option<String> {
    let error = serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_str(text)).err()?;
    error.path().iter().rev().find_map(|segment| match segment {
        Segment::Map { key } | Segment::Enum { variant: key } => Some(key.clone()),
        _ => None,
    })
}

pub fn encode_json(value: impl Serialize) -> slotdb::Result<String> {
    write_json(INITIAL_CAPACITY_BYTES, |text| serde_json::to_writer(text, &value))
}

/// The JSON value that `write_value` appends. Numbers that a JavaScript number cannot hold become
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
    for number in find_long_numbers(text.as_bytes()).filter(needs_marker) {
        if marked_text.is_empty() {
            marked_text.extend(["#", &MARKER, " "]);
        }
        marked_text.extend([&text[offset..number.offset], "\"", &MARKER, number.text, "\""]);
        offset = number.offset + number.text.len();
    }
    Ok(if marked_text.is_empty() { text } else { marked_text + &text[offset..] })
}

/// Whether `number` is an integer whose magnitude exceeds 2^53 - 1, or a fraction that `JSON.parse` would round.
fn needs_marker(number: &NumberToken<'_>) -> bool {
    if !number.is_integer() {
        return !number.survives_f64();
    }
    // JSON has no leading zeros, so length and then bytes give the numeric order.
    let digits = number.text.trim_start_matches('-');
    (digits.len(), digits) > (MAX_SAFE_DIGITS.len(), MAX_SAFE_DIGITS)
}
