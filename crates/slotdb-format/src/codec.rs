//! Binary encoding of stored objects and wire messages.
//!
//! Values are [postcard](https://postcard.jamesmunns.com/wire-format). Field and variant order is
//! therefore part of the format. A stored object starts with an envelope:
//!
//! ```text
//! "SLDB" | format version: u16 LE | kind: u8 | body length: u32 LE | body | XXH3-64 of all before: u64 LE
//! ```

use std::cell::RefCell;
use std::ops::Range;

use bytes::{Buf, Bytes};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

/// The version of every object that this release writes, except a fence and the following.
pub const FORMAT_VERSION: u16 = 3;
/// The version of a checkpoint whose tables may have hashed keys, which a release without it would misread.
pub const HASHED_KEYS_VERSION: u16 = 4;
/// The version of segments and witnesses, and of the slots and checkpoints of a database at cluster version 5.
pub const SEGMENTS_VERSION: u16 = 5;
/// The version of the slots and checkpoints of a database at cluster version 6. This release reads all earlier ones.
pub const MAX_FORMAT_VERSION: u16 = 6;

const MAGIC: &[u8; 4] = b"SLDB";
pub const PREFIX_BYTES: usize = 11;
const CHECKSUM_BYTES: usize = 8;
/// The limit of one PUT to S3.
const MAX_OBJECT_BYTES: u64 = 5 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectKind {
    Database = 1,
    Slot = 2,
    Lease = 3,
    Inbox = 4,
    Floor = 5,
    Checkpoint = 6,
    AbortList = 7,
    Archive = 8,
    DirectPath = 9,
    TimeLags = 10,
    Segment = 11,
    Witness = 14,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum DecodeError {
    #[error("the data is truncated")]
    Truncated,
    #[error("the checksum does not match")]
    ChecksumMismatch,
    #[error("format version {0} is newer than version {MAX_FORMAT_VERSION}, which this release reads; upgrade slotdb")]
    NewerFormat(u16),
    #[error("the data is malformed: {0}")]
    Malformed(String),
}

/// Encodes as [`Bytes`] does, and decodes without a copy.
#[derive(Clone, Copy, Deserialize)]
pub struct BorrowedBytes<'a>(pub &'a [u8]);

impl Serialize for BorrowedBytes<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

pub fn encode_value<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    append_value(value, Vec::new())
}

pub fn append_value<T: Serialize + ?Sized>(value: &T, mut buffer: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, &mut buffer).expect("serializing a sized value into a Vec cannot fail");
    buffer
}

pub fn get_encoded_size<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialized_size(value).expect("measuring a sized value cannot fail")
}

pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(|error| DecodeError::Malformed(format!("{error:?}")))
}

thread_local! {
    /// The input of the running [`decode_shared`]. Serde cannot pass it to a field's deserializer.
    static SHARED_INPUT: RefCell<Option<Bytes>> = const { RefCell::new(None) };
}

/// As [`decode_value`], but keys and values in the result are slices of `bytes`.
pub fn decode_shared<T: DeserializeOwned>(bytes: &Bytes) -> Result<T, DecodeError> {
    let outer_input = SHARED_INPUT.replace(Some(bytes.clone()));
    let result = decode_value(bytes);
    SHARED_INPUT.set(outer_input);
    result
}

/// Deserializes a field as a slice of the input of [`decode_shared`], or as a copy outside that function.
pub(crate) fn deserialize_shared<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Bytes, D::Error> {
    SHARED_INPUT.with_borrow(|input| match input {
        Some(input) => <&[u8]>::deserialize(deserializer).map(|field| input.slice_ref(field)),
        None => Bytes::deserialize(deserializer),
    })
}

/// Deserializes an offset or a length within an object. Its reader adds two of them, and allocates a length.
pub fn deserialize_offset<'a, D: Deserializer<'a>>(deserializer: D) -> Result<u64, D::Error> {
    let offset = Some(u64::deserialize(deserializer)?).filter(|offset| *offset <= MAX_OBJECT_BYTES);
    offset.ok_or_else(|| D::Error::custom("an offset is past the size of any object"))
}

/// As [`deserialize_offset`], for both ends of a range.
pub fn deserialize_byte_range<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Range<u64>, D::Error> {
    let range = Some(Range::<u64>::deserialize(deserializer)?);
    let range = range.filter(|range| range.start <= range.end && range.end <= MAX_OBJECT_BYTES);
    range.ok_or_else(|| D::Error::custom("a byte range is inverted, or past the size of any object"))
}

/// Decodes the value at the start of `bytes`. Returns it and the bytes after it.
#[inline]
pub fn take_value<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), DecodeError> {
    postcard::take_from_bytes(bytes).map_err(|error| DecodeError::Malformed(format!("{error:?}")))
}

/// Wraps `body` in an envelope.
pub fn encode_object<T: Serialize>(kind: ObjectKind, body: &T) -> Bytes {
    encode_object_with(kind, |buffer| append_value(body, buffer))
}

/// As [`encode_object`], with another `version` than [`FORMAT_VERSION`].
pub fn encode_object_of_version<T: Serialize>(kind: ObjectKind, version: u16, body: &T) -> Bytes {
    encode_envelope(kind, version, |buffer| append_value(body, buffer))
}

/// Wraps what `append_body` appends to its argument in an envelope.
pub(crate) fn encode_object_with(kind: ObjectKind, append_body: impl FnOnce(Vec<u8>) -> Vec<u8>) -> Bytes {
    encode_envelope(kind, FORMAT_VERSION, append_body)
}

fn encode_envelope(kind: ObjectKind, version: u16, append_body: impl FnOnce(Vec<u8>) -> Vec<u8>) -> Bytes {
    let mut buffer = Vec::with_capacity(256);
    buffer.extend_from_slice(MAGIC);
    buffer.extend_from_slice(&version.to_le_bytes());
    buffer.extend_from_slice(&[kind as u8, 0, 0, 0, 0]);
    let mut buffer = append_body(buffer);
    let body_length = u32::try_from(buffer.len() - PREFIX_BYTES).expect("object bodies are under 4 GiB");
    buffer[PREFIX_BYTES - 4..PREFIX_BYTES].copy_from_slice(&body_length.to_le_bytes());
    let checksum = xxh3_64(&buffer);
    buffer.extend_from_slice(&checksum.to_le_bytes());
    buffer.into()
}

/// Decodes an object that consists of one envelope.
pub fn decode_object<T: DeserializeOwned>(kind: ObjectKind, bytes: &[u8]) -> Result<T, DecodeError> {
    match decode_envelope(kind, bytes)? {
        (body, length) if length == bytes.len() => Ok(body),
        _ => Err(DecodeError::Malformed("bytes follow the checksum".to_owned())),
    }
}

/// The format version in the envelope at the start of `bytes`. It does not verify the checksum.
pub fn get_format_version(bytes: &[u8]) -> Result<u16, DecodeError> {
    let prefix = bytes.get(..PREFIX_BYTES).ok_or(DecodeError::Truncated)?;
    match prefix.strip_prefix(MAGIC) {
        Some(mut fields) => Ok(fields.get_u16_le()),
        None => Err(DecodeError::Malformed("it is not a slotdb object".to_owned())),
    }
}

/// The length of the envelope that starts with `prefix`, which is not verified. `None` if that is too short.
pub(crate) fn get_envelope_length(prefix: &[u8]) -> Option<u64> {
    Some(u64::from(prefix.get(PREFIX_BYTES - 4..PREFIX_BYTES)?.get_u32_le()) + (PREFIX_BYTES + CHECKSUM_BYTES) as u64)
}

/// Decodes the envelope at the start of `bytes`. Returns its body and its length.
pub fn decode_envelope<T: DeserializeOwned>(kind: ObjectKind, bytes: &[u8]) -> Result<(T, usize), DecodeError> {
    let version = get_format_version(bytes)?;
    let mut prefix = &bytes[MAGIC.len() + size_of_val(&version)..PREFIX_BYTES];
    let found_kind = prefix.get_u8();
    let body_end = PREFIX_BYTES + prefix.get_u32_le() as usize;
    if version > MAX_FORMAT_VERSION && !has_checksum_of_known_version(bytes, body_end) {
        return Err(DecodeError::NewerFormat(version));
    }
    let mut checksum = bytes.get(body_end..body_end + CHECKSUM_BYTES).ok_or(DecodeError::Truncated)?;
    if checksum.get_u64_le() != xxh3_64(&bytes[..body_end]) {
        return Err(DecodeError::ChecksumMismatch);
    }
    if found_kind != kind as u8 {
        return Err(DecodeError::Malformed(format!("expected a {kind:?} object, found kind {found_kind}")));
    }
    Ok((decode_value(&bytes[PREFIX_BYTES..body_end])?, body_end + CHECKSUM_BYTES))
}

/// Whether only the version field is damaged. A mismatch alone does not show that: a newer format may have another layout.
fn has_checksum_of_known_version(bytes: &[u8], body_end: usize) -> bool {
    let Some(checksum) = bytes.get(body_end..body_end + CHECKSUM_BYTES) else { return false };
    let mut envelope = bytes[..body_end].to_vec();
    (1..=MAX_FORMAT_VERSION).any(|version| {
        envelope[MAGIC.len()..][..size_of_val(&version)].copy_from_slice(&version.to_le_bytes());
        xxh3_64(&envelope).to_le_bytes() == checksum
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn newer_version_with_a_valid_checksum_is_a_newer_format() {
        let mut object = encode_object(ObjectKind::Database, &1u8).to_vec();
        object.truncate(object.len() - CHECKSUM_BYTES);
        object[MAGIC.len()..][..2].copy_from_slice(&(MAX_FORMAT_VERSION + 1).to_le_bytes());
        object.extend(xxh3_64(&object).to_le_bytes());
        let result = decode_object::<u8>(ObjectKind::Database, &object);
        assert_eq!(result, Err(DecodeError::NewerFormat(MAX_FORMAT_VERSION + 1)));
    }
}
