//! Accepts only JSON that the evaluator, `serde_json`, Python's `json` and `JSON.parse` all decode.
//!
//! For a text that is not a common one, one pass decodes every string and number without keeping it. The tokens are
//! examined only to name the cause of a failure, or if that pass cannot tell zero from a number with too long an exponent.

use std::fmt;

use serde::de::{self, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};

use super::recognizer::is_common_json;
use super::tokens::iter_tokens;
use crate::limits::MAX_JSON_DEPTH;
use crate::model::{Decimal, InvalidInput};

/// Checks the UTF-8 encoding, the syntax, the nesting depth, string escapes and the range of numbers.
pub fn validate_text(bytes: &[u8]) -> Result<(), InvalidInput> {
    let text = decode_text(bytes)?;
    if is_common_json(text) { Ok(()) } else { validate_with_parser(text) }
}

pub(super) fn validate_with_parser(text: &str) -> Result<(), InvalidInput> {
    let create_syntax_error = |error: serde_json::Error| InvalidInput(format!("invalid JSON: {error}"));
    let mut deserializer = serde_json::Deserializer::from_str(text);
    let result = DecodingPass { remaining_depth: MAX_JSON_DEPTH }.deserialize(&mut deserializer);
    match result.and_then(|has_zero_float| deserializer.end().map(|()| has_zero_float)) {
        Ok(true) if text.contains("e-") || text.contains("E-") => iter_tokens(text).try_for_each(validate_exponent),
        Ok(_) => Ok(()),
        Err(error) => {
            serde_json::from_str::<IgnoredAny>(text).map_err(create_syntax_error)?;
            validate_depth(text, 0)?;
            iter_tokens(text).try_for_each(validate_scalar)?;
            Err(create_syntax_error(error))
        }
    }
}

pub fn decode_text(bytes: &[u8]) -> Result<&str, InvalidInput> {
    str::from_utf8(bytes).map_err(|error| InvalidInput(format!("the JSON text is not UTF-8: {error}")))
}

/// The syntax of `text` is valid, and it is nested in `outer_depth` objects.
pub(super) fn validate_depth(text: &str, outer_depth: usize) -> Result<(), InvalidInput> {
    // Counting in 8-bit lanes vectorizes. `[` and `{` differ only in bit 5.
    let count_chunk =
        |chunk: &[u8]| chunk.iter().fold(0u8, |count, byte| count.wrapping_add(u8::from(byte | 0x20 == b'{')));
    if outer_depth + text.as_bytes().chunks(128).map(count_chunk).map(usize::from).sum::<usize>() <= MAX_JSON_DEPTH {
        return Ok(());
    }
    let mut depth = outer_depth;
    for token in iter_tokens(text) {
        match token {
            "[" | "{" => depth += 1,
            "]" | "}" => depth = depth.saturating_sub(1),
            _ => {}
        }
        if depth > MAX_JSON_DEPTH {
            return Err(InvalidInput(format!("the JSON text is nested deeper than the limit of {MAX_JSON_DEPTH}")));
        }
    }
    Ok(())
}

fn validate_scalar(token: &str) -> Result<(), InvalidInput> {
    if token.starts_with('"') && serde_json::from_str::<String>(token).is_err() {
        return Err(InvalidInput(format!(
            "the JSON string that starts with {token:.40} has a lone surrogate: an unpaired \\uD800 to \\uDFFF escape"
        )));
    }
    if is_number(token) && serde_json::from_str::<f64>(token).is_err() {
        return Err(InvalidInput(format!(
            "the JSON number that starts with {token:.40} is outside the range of a 64-bit float; store it as a string"
        )));
    }
    Ok(())
}

fn validate_exponent(token: &str) -> Result<(), InvalidInput> {
    if is_number(token) && token.contains(['e', 'E']) { token.parse::<Decimal>().map(drop) } else { Ok(()) }
}

fn is_number(token: &str) -> bool {
    token.starts_with(|first: char| first == '-' || first.is_ascii_digit())
}

/// Decodes one value, and returns whether it contains a float that decodes to zero.
#[derive(Clone, Copy)]
struct DecodingPass {
    remaining_depth: usize,
}

impl DecodingPass {
    fn enter_container<E: de::Error>(self) -> Result<Self, E> {
        let remaining_depth = self.remaining_depth.checked_sub(1).ok_or_else(|| E::custom("nested too deeply"))?;
        Ok(Self { remaining_depth })
    }
}

impl<'a> DeserializeSeed<'a> for DecodingPass {
    type Value = bool;

    fn deserialize<D: Deserializer<'a>>(self, deserializer: D) -> Result<bool, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'a> Visitor<'a> for DecodingPass {
    type Value = bool;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<bool, E> {
        Ok(false)
    }

    fn visit_bool<E>(self, _: bool) -> Result<bool, E> {
        Ok(false)
    }

    fn visit_i64<E>(self, _: i64) -> Result<bool, E> {
        Ok(false)
    }

    fn visit_u64<E>(self, _: u64) -> Result<bool, E> {
        Ok(false)
    }

    fn visit_f64<E>(self, float: f64) -> Result<bool, E> {
        Ok(float == 0.0)
    }

    fn visit_str<E>(self, _: &str) -> Result<bool, E> {
        Ok(false)
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut elements: A) -> Result<bool, A::Error> {
        let (inner_pass, mut has_zero_float) = (self.enter_container()?, false);
        while let Some(result) = elements.next_element_seed(inner_pass)? {
            has_zero_float |= result;
        }
        Ok(has_zero_float)
    }

    fn visit_map<A: MapAccess<'a>>(self, mut members: A) -> Result<bool, A::Error> {
        let (inner_pass, mut has_zero_float) = (self.enter_container()?, false);
        while let Some((_, result)) = members.next_entry_seed(inner_pass, inner_pass)? {
            has_zero_float |= result;
        }
        Ok(has_zero_float)
    }
}
