//! Text, as in PostgreSQL with the locale `C.UTF-8`, and bytes.

use datafusion::common::HashSet;

use super::{fail, refuse};
use crate::error::{ErrorKind, Result};

pub const MAX_VALUE_BYTES: usize = 16 << 20;

/// Called before a value of `byte_count` bytes is built.
pub fn check_length(byte_count: usize) -> Result<()> {
    if byte_count > MAX_VALUE_BYTES {
        let message = format!("a value would have {byte_count} bytes; the limit is {MAX_VALUE_BYTES}");
        return Err(ErrorKind::TooComplex.with_message(message));
    }
    Ok(())
}

pub fn check_window_value(byte_count: usize) -> Result<()> {
    const MAX_BYTES: usize = 1024;
    if byte_count > MAX_BYTES {
        let message = format!("a value of a window function has {byte_count} bytes; the limit is {MAX_BYTES}");
        return Err(ErrorKind::TooComplex.with_message(message));
    }
    Ok(())
}

pub fn concatenate(left: &str, right: &str) -> Result<String> {
    check_length(left.len() + right.len())?;
    Ok([left, right].concat())
}

pub fn repeat(text: &str, count: i32) -> Result<String> {
    check_length(text.len() * count.max(0) as usize)?;
    Ok(text.repeat(count.max(0) as usize))
}

pub fn replace(text: &str, pattern: &str, replacement: &str) -> Result<String> {
    if pattern.is_empty() {
        return Ok(text.to_owned());
    }
    check_length(text.len() + text.matches(pattern).count() * replacement.len())?;
    Ok(text.replace(pattern, replacement))
}

pub fn pad(text: &str, length: i32, fill: &str, is_left: bool) -> Result<String> {
    let length = length.max(0) as usize;
    check_length(text.len() + length * if fill.is_ascii() { 1 } else { char::MAX.len_utf8() })?;
    let text = split_at(text, length as i64).0;
    let padding = String::from_iter(fill.chars().cycle().take(length - text.chars().count()));
    Ok(if is_left { padding + text } else { text.to_owned() + &padding })
}

/// Splits after `count` characters, or before the last `-count`.
pub fn split_at(text: &str, count: i64) -> (&str, &str) {
    let mut offsets = text.char_indices().map(|(offset, _)| offset);
    text.split_at(match usize::try_from(count) {
        Ok(count) => offsets.nth(count).unwrap_or(text.len()),
        Err(_) => offsets.nth_back((-1 - count) as usize).unwrap_or(0),
    })
}

pub fn take_right(text: &str, count: i32) -> Result<&str> {
    match count {
        // PostgreSQL's negation of it overflows.
        i32::MIN => refuse(format!("the count of right must be greater than {count}")),
        0 => Ok(""),
        _ => Ok(split_at(text, -i64::from(count)).1),
    }
}

pub fn take_substring(text: &str, start: i32, length: Option<i32>) -> Result<&str> {
    let start = i64::from(start) - 1;
    let text = match length {
        Some(..0) => return fail("the length of a substring must not be negative"),
        Some(length) => split_at(text, (start + i64::from(length)).max(0)).0,
        None => text,
    };
    Ok(split_at(text, start.max(0)).1)
}

/// A linear search of `set` for each character of a text would take the product of their lengths.
pub fn create_membership_test(set: &str) -> impl Fn(char) -> bool {
    let characters = HashSet::<char>::from_iter(set.chars());
    move |character| characters.contains(&character)
}

pub fn find_position(text: &str, part: &str) -> i32 {
    text.find(part).map_or(0, |offset| text[..offset].chars().count() as i32 + 1)
}

pub fn take_part<'a>(text: &'a str, delimiter: &str, number: i32) -> Result<&'a str> {
    let index = match number {
        0 => return fail("the field number of split_part must not be zero"),
        _ if delimiter.is_empty() => return Ok(if matches!(number, -1 | 1) { text } else { "" }),
        1.. => Some(number as usize - 1),
        _ => text.split(delimiter).count().checked_sub(number.unsigned_abs() as usize),
    };
    Ok(index.and_then(|index| text.split(delimiter).nth(index)).unwrap_or(""))
}

/// Maps one character to one, without the special cases of Unicode's full mapping.
pub fn convert_to_lowercase(text: &str) -> String {
    text.chars().filter_map(|character| character.to_lowercase().next()).collect()
}

pub fn convert_to_uppercase(text: &str) -> Result<String> {
    let convert = |character: char| match character.to_uppercase() {
        mut upper if upper.len() == 1 => Ok(upper.next().unwrap_or(character)),
        // Greek letters with a subscript iota have a simple mapping, which the standard library lacks.
        _ if ('\u{1F80}'..='\u{1FFF}').contains(&character) => refuse(format!("upper('{character}') is not supported")),
        _ => Ok(character),
    };
    text.chars().map(convert).collect()
}

pub fn parse_boolean(text: &str) -> Result<bool> {
    match &text.trim_ascii().to_ascii_lowercase()[..] {
        "t" | "true" | "y" | "yes" | "on" | "1" => Ok(true),
        "f" | "false" | "n" | "no" | "off" | "0" => Ok(false),
        _ => fail(format!("'{text:.60}' is not a boolean")),
    }
}

pub fn parse_bytea(text: &str) -> Result<Vec<u8>> {
    let bytes = match text.strip_prefix("\\x") {
        Some(digits) => hex::decode(digits).ok(),
        None => (!text.contains('\\')).then(|| text.into()),
    };
    let message = || format!("cannot cast '{text:.60}' to bytea; write \\x and pairs of hex digits, or no backslash");
    bytes.map_or_else(|| fail(message()), Ok)
}

pub fn encode_bytes(bytes: &[u8], format: &str) -> Result<String> {
    check_length(bytes.len() * 2)?;
    if format == "hex" { Ok(hex::encode(bytes)) } else { refuse("encode supports only the format 'hex'") }
}

pub fn decode_utf8<'a>(bytes: &'a [u8], encoding: &str) -> Result<&'a str> {
    if !encoding.eq_ignore_ascii_case("utf8") {
        return refuse("convert_from supports only the encoding 'UTF8'");
    }
    str::from_utf8(bytes).ok().filter(|text| !text.contains('\0')).map_or_else(|| fail("the bytes are not UTF-8"), Ok)
}
