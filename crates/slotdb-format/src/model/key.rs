//! Tuple keys. The encoding sorts bytewise as the tuples sort. The tuples that extend a tuple are
//! exactly those whose encoding continues its encoding with a byte below 0xff.
//!
//! Parts of different types sort in the order bytes, string, number, boolean. The numbers of a row
//! key are 64-bit integers; index entries and range bounds can hold any number.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Decimal, InvalidInput};

const BYTES_TAG: u8 = 0x01;
const STRING_TAG: u8 = 0x02;
/// Replaces the floor of a decimal that is less than every 64-bit integer.
const BELOW_INTEGERS_TAG: u8 = 0x0b;
/// An integer's tag is this plus its length in bytes, or minus it for a negative integer.
const ZERO_TAG: u8 = 0x14;
const FALSE_TAG: u8 = 0x26;
const TRUE_TAG: u8 = 0x27;
/// Ends a byte or text string. Within one, 0x00 is written as 0x01 0x01 and 0x01 as 0x01 0x02.
const TERMINATOR: u8 = 0x00;
const ESCAPE: u8 = 0x01;
/// Greater than every tag.
const AFTER_ALL_TAGS: u8 = 0xff;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum KeyPart {
    Bytes(Vec<u8>),
    /// Sorts by code point.
    String(String),
    Integer(i64),
    /// A number that is not a 64-bit integer, which `From<Decimal>` ensures. Invalid in a row key.
    Decimal(Decimal),
    Boolean(bool),
}

impl Ord for KeyPart {
    fn cmp(&self, other: &Self) -> Ordering {
        Key::from_parts([self.clone()]).cmp(&Key::from_parts([other.clone()]))
    }
}

impl PartialOrd for KeyPart {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl From<Decimal> for KeyPart {
    fn from(decimal: Decimal) -> Self {
        decimal.to_integer().map_or(Self::Decimal(decimal), Self::Integer)
    }
}

impl From<Decimal> for Key {
    fn from(decimal: Decimal) -> Self {
        Self::from_parts([decimal.into()])
    }
}

/// A [`KeyPart`] that borrows from its key, unless the encoding escapes some of its bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyPartRef<'a> {
    Bytes(Cow<'a, [u8]>),
    String(Cow<'a, str>),
    Integer(i64),
    Decimal(Decimal),
    Boolean(bool),
}

impl From<KeyPartRef<'_>> for KeyPart {
    fn from(part: KeyPartRef<'_>) -> Self {
        match part {
            KeyPartRef::Bytes(bytes) => Self::Bytes(bytes.into_owned()),
            KeyPartRef::String(text) => Self::String(text.into_owned()),
            KeyPartRef::Integer(integer) => Self::Integer(integer),
            KeyPartRef::Decimal(decimal) => Self::Decimal(decimal),
            KeyPartRef::Boolean(boolean) => Self::Boolean(boolean),
        }
    }
}

/// An encoded tuple of [`KeyPart`]s.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(#[serde(deserialize_with = "crate::codec::deserialize_shared")] Bytes);

impl Key {
    pub fn from_parts(parts: impl IntoIterator<Item = KeyPart>) -> Self {
        let mut buffer = Vec::with_capacity(32);
        for part in parts {
            encode_part(&part, &mut buffer);
        }
        Self(buffer.into())
    }

    /// The encoded parts `prefix`, followed by `part`.
    pub fn from_prefix(prefix: &[u8], part: &KeyPart) -> Self {
        let mut buffer = Vec::with_capacity(prefix.len() + 16);
        buffer.extend_from_slice(prefix);
        encode_part(part, &mut buffer);
        Self(buffer.into())
    }

    /// Wraps bytes without checking them; [`Key::to_parts`] reports a malformed encoding.
    pub fn from_encoded(bytes: Bytes) -> Self {
        Self(bytes)
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.0
    }

    pub fn to_parts(&self) -> Result<Vec<KeyPart>, InvalidInput> {
        self.decode_parts().map(|part| part.map(KeyPart::from)).collect()
    }

    /// A malformed part is an error, and the last item.
    pub fn decode_parts(&self) -> impl Iterator<Item = Result<KeyPartRef<'_>, InvalidInput>> {
        let mut remaining = &self.0[..];
        std::iter::from_fn(move || {
            let bytes = Some(std::mem::take(&mut remaining)).filter(|bytes| !bytes.is_empty())?;
            if let Some((decimal, length)) = decode_decimal(bytes) {
                remaining = &bytes[length..];
                return Some(Ok(KeyPartRef::Decimal(decimal)));
            }
            let Some(length) = get_part_length(bytes) else { return Some(Err(create_encoding_error())) };
            remaining = &bytes[length..];
            Some(Ok(decode_part(&bytes[..length])))
        })
    }

    /// Checks without allocating that this is the encoding of a row key.
    pub fn count_parts(&self) -> Result<usize, InvalidInput> {
        let (count, length) =
            split_parts(&self.0).fold((0, 0), |(count, length), part| (count + 1, length + part.len()));
        if length == self.0.len() {
            return Ok(count);
        }
        self.to_parts()?;
        Err(InvalidInput(format!("row key {self} has a number that is not a signed 64-bit integer")))
    }
}

fn create_encoding_error() -> InvalidInput {
    InvalidInput::new("the key is not a valid tuple encoding")
}

/// The encoded parts at the start of `bytes`, up to the first that is malformed or truncated. A
/// decimal ends them after its floor, so bytes that start with some parts are always split into those.
pub fn split_parts(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || bytes.split_off(..get_part_length(bytes)?))
}

pub(super) fn encode_part(part: &KeyPart, buffer: &mut Vec<u8>) {
    match part {
        KeyPart::Bytes(bytes) => encode_escaped(BYTES_TAG, bytes, buffer),
        KeyPart::String(text) => encode_string(text.as_bytes(), buffer),
        KeyPart::Integer(integer) => {
            let length = get_integer_length(*integer);
            buffer.push(if *integer < 0 { ZERO_TAG - length } else { ZERO_TAG + length });
            buffer.extend_from_slice(&integer.to_be_bytes()[usize::from(8 - length)..]);
        }
        KeyPart::Decimal(decimal) => encode_decimal(decimal, buffer),
        KeyPart::Boolean(boolean) => buffer.push(if *boolean { TRUE_TAG } else { FALSE_TAG }),
    }
}

pub(super) fn encode_string(content: &[u8], buffer: &mut Vec<u8>) {
    encode_escaped(STRING_TAG, content, buffer);
}

/// Writes the greatest 64-bit integer that does not exceed `decimal`. If they differ, `AFTER_ALL_TAGS`
/// follows, which sorts `decimal` after every tuple that extends that integer, and then the exponent
/// and the terminated digits, both inverted if `decimal` is negative.
fn encode_decimal(decimal: &Decimal, buffer: &mut Vec<u8>) {
    match i64::try_from(decimal.get_floor().min(i64::MAX.into())) {
        Ok(floor) => encode_part(&KeyPart::Integer(floor), buffer),
        Err(_) => buffer.push(BELOW_INTEGERS_TAG),
    }
    if decimal.to_integer().is_none() {
        let mask = if decimal.sign < 0 { -1 } else { 0 };
        buffer.push(AFTER_ALL_TAGS);
        encode_part(&KeyPart::Integer(decimal.exponent ^ mask), buffer);
        buffer.extend(decimal.digits.bytes().chain([TERMINATOR]).map(|byte| byte ^ mask as u8));
    }
}

/// The canonically encoded decimal at the start of `bytes`, and its length.
fn decode_decimal(bytes: &[u8]) -> Option<(Decimal, usize)> {
    let &tag = bytes.first()?;
    let floor_length = if tag == BELOW_INTEGERS_TAG { 1 } else { get_integer_part_length(bytes)? };
    let magnitude = bytes[floor_length..].strip_prefix(&[AFTER_ALL_TAGS])?;
    let (exponent, digits) = magnitude.split_at(get_integer_part_length(magnitude)?);
    let (sign, mask) = if tag < ZERO_TAG { (-1, -1) } else { (1, 0) };
    let digits = digits.iter().map(|byte| char::from(byte ^ mask as u8)).take_while(char::is_ascii_digit).collect();
    let decimal = Decimal { sign, exponent: decode_integer(exponent[0], &exponent[1..]) ^ mask, digits };
    let is_normalized = !decimal.digits.is_empty() && decimal.digits.trim_matches('0') == decimal.digits;
    let mut encoded = Vec::new();
    encode_decimal(&decimal, &mut encoded);
    (is_normalized && bytes.starts_with(&encoded) && decimal.to_integer().is_none()).then_some((decimal, encoded.len()))
}

/// The number of low-order two's complement bytes that, with the sign, determine `integer`.
fn get_integer_length(integer: i64) -> u8 {
    match integer {
        0.. => 8 - (integer.leading_zeros() / 8) as u8,
        _ => (8 - (integer.leading_ones() / 8) as u8).max(1),
    }
}

fn encode_escaped(tag: u8, bytes: &[u8], buffer: &mut Vec<u8>) {
    buffer.push(tag);
    for &byte in bytes {
        match byte {
            TERMINATOR | ESCAPE => buffer.extend_from_slice(&[ESCAPE, byte + 1]),
            _ => buffer.push(byte),
        }
    }
    buffer.push(TERMINATOR);
}

/// Accepts only the canonical encoding, so that equal tuples are equal keys.
fn get_part_length(bytes: &[u8]) -> Option<usize> {
    let (&tag, remaining) = bytes.split_first()?;
    match tag {
        BYTES_TAG | STRING_TAG => {
            let mut length = 0;
            loop {
                match remaining.get(length..)? {
                    [TERMINATOR, ..] => break,
                    [ESCAPE, 1 | 2, ..] => length += 2,
                    [ESCAPE, ..] | [] => return None,
                    _ => length += 1,
                }
            }
            // Escaping replaces ASCII with ASCII, so it preserves UTF-8 validity.
            (tag == BYTES_TAG || str::from_utf8(&remaining[..length]).is_ok()).then_some(length + 2)
        }
        FALSE_TAG | TRUE_TAG => Some(1),
        _ => get_integer_part_length(bytes),
    }
}

fn get_integer_part_length(bytes: &[u8]) -> Option<usize> {
    let (&tag, remaining) = bytes.split_first()?;
    let length = Some(tag.abs_diff(ZERO_TAG)).filter(|length| *length <= 8)?;
    let integer = decode_integer(tag, remaining.get(..usize::from(length))?);
    (get_integer_length(integer) == length && (integer < 0) == (tag < ZERO_TAG)).then_some(usize::from(length) + 1)
}

/// `part` is an item of [`split_parts`].
fn decode_part(part: &[u8]) -> KeyPartRef<'_> {
    match part[0] {
        BYTES_TAG => KeyPartRef::Bytes(decode_escaped(part)),
        STRING_TAG => KeyPartRef::String(match decode_escaped(part) {
            Cow::Borrowed(bytes) => str::from_utf8(bytes).expect("a split string part is UTF-8").into(),
            Cow::Owned(bytes) => String::from_utf8(bytes).expect("a split string part is UTF-8").into(),
        }),
        FALSE_TAG => KeyPartRef::Boolean(false),
        TRUE_TAG => KeyPartRef::Boolean(true),
        tag => KeyPartRef::Integer(decode_integer(tag, &part[1..])),
    }
}

fn decode_integer(tag: u8, bytes: &[u8]) -> i64 {
    bytes.iter().fold(if tag < ZERO_TAG { -1 } else { 0 }, |integer, byte| integer << 8 | i64::from(*byte))
}

fn decode_escaped(part: &[u8]) -> Cow<'_, [u8]> {
    let content = &part[1..part.len() - 1];
    if !content.contains(&ESCAPE) {
        return content.into();
    }
    let mut escaped = content.iter().copied();
    let mut bytes = Vec::with_capacity(escaped.len());
    while let Some(byte) = escaped.next() {
        bytes.extend(if byte == ESCAPE { escaped.next().map(|next| next - 1) } else { Some(byte) });
    }
    bytes.into()
}

impl fmt::Display for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Ok(parts) = self.to_parts() else { return write!(formatter, "{:?}", self.0) };
        formatter.write_str("(")?;
        for (index, part) in parts.iter().enumerate() {
            formatter.write_str(if index == 0 { "" } else { ", " })?;
            match part {
                KeyPart::Bytes(bytes) => write!(formatter, "b\"{}\"", bytes.escape_ascii())?,
                KeyPart::String(text) => write!(formatter, "{text:?}")?,
                KeyPart::Integer(integer) => write!(formatter, "{integer}")?,
                KeyPart::Decimal(decimal) => write!(formatter, "{decimal}")?,
                KeyPart::Boolean(boolean) => write!(formatter, "{boolean}")?,
            }
        }
        formatter.write_str(")")
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

macro_rules! implement_from_scalar {
    ($variant:ident: $($source:ty),+) => {$(
        impl From<$source> for KeyPart {
            fn from(value: $source) -> Self {
                Self::$variant(value.into())
            }
        }

        impl From<$source> for Key {
            fn from(value: $source) -> Self {
                Self::from_parts([value.into()])
            }
        }
    )+};
}

implement_from_scalar!(Bytes: Vec<u8>, &[u8]);
implement_from_scalar!(String: String, &String, &str);
implement_from_scalar!(Integer: i64, i32, u32, u16, u8);
implement_from_scalar!(Boolean: bool);

macro_rules! implement_from_tuple {
    ($(($($name:ident $index:tt),+))+) => {$(
        impl<$($name: Into<KeyPart>),+> From<($($name,)+)> for Key {
            fn from(tuple: ($($name,)+)) -> Self {
                Self::from_parts([$(tuple.$index.into()),+])
            }
        }
    )+};
}

implement_from_tuple! {
    (A 0) (A 0, B 1) (A 0, B 1, C 2) (A 0, B 1, C 2, D 3) (A 0, B 1, C 2, D 3, E 4) (A 0, B 1, C 2, D 3, E 4, F 5)
}

impl From<&Key> for Key {
    fn from(key: &Key) -> Self {
        key.clone()
    }
}

/// A half-open range of encoded keys. The bounds need not be valid keys.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Bytes,
    pub end: Bytes,
}

impl KeyRange {
    pub fn all() -> Self {
        Self::prefix(Key::default())
    }

    /// `prefix` and every key that extends it with more parts.
    pub fn prefix(prefix: impl Into<Key>) -> Self {
        let start = prefix.into().0;
        Self { end: [&start[..], &[AFTER_ALL_TAGS]].concat().into(), start }
    }

    /// From `start`, inclusive, to `end`, exclusive.
    pub fn between(start: impl Into<Key>, end: impl Into<Key>) -> Self {
        Self { start: start.into().0, end: end.into().0 }
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.contains_encoded(&key.0)
    }

    pub fn contains_encoded(&self, key: &[u8]) -> bool {
        *self.start <= *key && *key < *self.end
    }

    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }
}
