//! The tokens of JSON text whose syntax is valid. Unlike a `serde_json` visitor, they keep the text of numbers.

use std::borrow::Cow;
use std::fmt;

use serde::de::{Deserializer, Visitor};

/// Each bracket, brace, quoted string, number and literal of `text`. Separators are skipped.
pub(super) fn iter_tokens(mut text: &str) -> impl Iterator<Item = &str> {
    let is_separator = |character: char| character.is_ascii_whitespace() || matches!(character, ',' | ':');
    std::iter::from_fn(move || {
        text = text.trim_start_matches(is_separator);
        let length = match text.bytes().next()? {
            b'[' | b']' | b'{' | b'}' => 1,
            b'"' => get_string_length(text.as_bytes())?,
            _ => text.find(|next| is_separator(next) || matches!(next, ']' | '}')).unwrap_or(text.len()),
        };
        let token;
        (token, text) = text.split_at(length);
        Some(token)
    })
}

/// The length, with both quotes, of the string at the start of `text`.
fn get_string_length(text: &[u8]) -> Option<usize> {
    let mut index = 1;
    loop {
        match text.get(index)? {
            b'"' => return Some(index + 1),
            b'\\' => index += 2,
            _ => index += 1,
        }
    }
}

/// The content of the JSON string `token`, in an encoding that sorts by code point: UTF-8, extended
/// to the lone surrogates that format 1 accepted. `None` if `token` is not a string.
pub(super) fn decode_string(token: &str) -> Option<Cow<'_, [u8]>> {
    token.starts_with('"').then_some(())?;
    serde_json::Deserializer::from_str(token).deserialize_bytes(StringVisitor).ok()
}

struct StringVisitor;

impl<'a> Visitor<'a> for StringVisitor {
    type Value = Cow<'a, [u8]>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON string")
    }

    fn visit_borrowed_bytes<E>(self, bytes: &'a [u8]) -> Result<Self::Value, E> {
        Ok(bytes.into())
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Self::Value, E> {
        Ok(bytes.to_vec().into())
    }
}
