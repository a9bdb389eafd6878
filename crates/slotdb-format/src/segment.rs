//! Segments: temporary objects with the row values that log entries hold by reference. See `docs/design/segments.md`.
//!
//! ```text
//! segment     = envelope with an empty body | section of concatenated values...
//! replacement = envelope of [(ValueLocation, Value)]
//! ```
//!
//! A segment does not contain its name, so the same bytes can be stored again under a later one.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block::Extent;
use crate::codec::{
    DecodeError, ObjectKind, SEGMENTS_VERSION, decode_object, encode_object_of_version, get_envelope_length,
    get_format_version,
};
use crate::collections::HashMap;
use crate::ids::NodeId;
use crate::model::Value;
use crate::section::{Compressor, create_extent, decode_section};
use crate::time::Timestamp;

pub const SEGMENT_DIRECTORY: &str = "segments";
/// The log time from a segment's name to its expiry. Part of the stored format: the collector relies on it.
pub const SEGMENT_LIFETIME_MS: u64 = 10_000;
/// The size of the values that one batch references.
pub const MAX_REFERENCED_BYTES: usize = 32 << 20;
/// A block ends with the value that takes it to this size, and before a value of this size.
const BLOCK_BYTES: usize = 16 << 10;
/// The format version of the result of [`encode_replacement`].
const REPLACEMENT_VERSION: u16 = 6;

/// A name has one content. `Display` gives its path below the database's prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentName {
    /// The writing node's estimate of log time.
    pub time: Timestamp,
    /// See [`Self::get_source`].
    #[serde(with = "postcard::fixint::le")]
    pub source: u64,
    pub number: u64,
}

/// Where a value is in its segment. The values of one block differ only in the last fields, so a batch compresses the rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ValueLocation {
    pub block: Extent,
    pub is_json: bool,
    /// In the decompressed block.
    pub offset: u32,
    pub byte_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ValueReference {
    pub segment: SegmentName,
    pub location: ValueLocation,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SegmentError {
    /// It has been collected, unless no checkpoint covers the reference.
    #[error("object {0} is missing")]
    Missing(SegmentName),
    #[error("object {0} cannot be read: {1}")]
    Damaged(SegmentName, DecodeError),
    /// A retry may succeed.
    #[error("the object store is unavailable: {0}")]
    Unavailable(String),
}

impl SegmentName {
    pub fn new(time: Timestamp, node_id: NodeId, number: u64) -> Self {
        Self { time, source: Self::get_source(node_id), number }
    }

    /// The `source` of the segments that `node_id` writes.
    pub fn get_source(node_id: NodeId) -> u64 {
        (node_id.0 >> u64::BITS) as u64 ^ node_id.0 as u64
    }

    /// The latest log time of a batch that may reference the segment.
    pub fn get_expiry(self) -> Timestamp {
        Timestamp(self.time.0.saturating_add(SEGMENT_LIFETIME_MS))
    }

    /// The inverse of `Display`.
    pub fn parse_path(path: &str) -> Option<Self> {
        let (time, suffix) = path.strip_prefix(SEGMENT_DIRECTORY)?.strip_prefix('/')?.split_once('-')?;
        let (source, number) = suffix.split_once('-')?;
        let source = u64::from_str_radix(source, 16).ok()?;
        let name = Self { time: Timestamp(time.parse().ok()?), source, number: number.parse().ok()? };
        (name.to_string() == path).then_some(name)
    }
}

impl fmt::Display for SegmentName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{SEGMENT_DIRECTORY}/{:020}-{:016x}-{}", self.time.0, self.source, self.number)
    }
}

impl ValueLocation {
    /// `block` is the result of [`decode_block`]. The value shares it.
    pub fn get_value(&self, block: &Bytes) -> Result<Value, DecodeError> {
        let range = self.offset as usize..self.offset as usize + self.byte_count as usize;
        let bytes = (range.end <= block.len()).then(|| block.slice(range)).ok_or(DecodeError::Truncated)?;
        Ok(if self.is_json { Value::Json(bytes) } else { Value::Bytes(bytes) })
    }
}

impl ValueReference {
    /// The size of the value.
    pub fn get_byte_count(&self) -> usize {
        self.location.byte_count as usize
    }
}

/// The object that holds `values`, and the location of each. The locations of values that are not empty ascend.
pub fn encode_segment(values: &[Value]) -> (Bytes, Vec<ValueLocation>) {
    let mut object = encode_object_of_version(ObjectKind::Segment, SEGMENTS_VERSION, &()).to_vec();
    object.reserve(values.iter().map(|value| value.as_bytes().len()).sum());
    let (mut compressor, mut block) = (Compressor::default(), Vec::with_capacity(2 * BLOCK_BYTES));
    let (mut locations, mut first_index) = (Vec::with_capacity(values.len()), 0);
    for (index, value) in values.iter().enumerate() {
        let (offset, byte_count) = (block.len() as u32, value.as_bytes().len() as u32);
        let is_json = matches!(value, Value::Json(_));
        locations.push(ValueLocation { block: Extent::default(), is_json, offset, byte_count });
        block.extend_from_slice(value.as_bytes());
        if block.len() >= BLOCK_BYTES || values.get(index + 1).is_none_or(|next| next.as_bytes().len() >= BLOCK_BYTES) {
            let stored = compressor.compress(&block);
            let extent = create_extent(object.len() as u64, stored);
            locations[first_index..].iter_mut().for_each(|location| location.block = extent);
            object.extend_from_slice(stored);
            block.clear();
            first_index = index + 1;
        }
    }
    // A cache keeps the object and accounts for its length.
    (object.into_boxed_slice().into(), locations)
}

/// The object that takes the name of a lost segment in a mirror. The primary's history has no value of a rejected write,
/// so it cannot give the blocks themselves.
pub fn encode_replacement(values: &[(ValueLocation, Value)]) -> Bytes {
    encode_object_of_version(ObjectKind::Segment, REPLACEMENT_VERSION, &values)
}

/// The size of the object that starts with `prefix`, if that is a replacement and not a segment.
pub fn find_replacement_length(prefix: &[u8]) -> Option<u64> {
    get_envelope_length(prefix).filter(|_| get_format_version(prefix) == Ok(REPLACEMENT_VERSION))
}

/// The value of each of `references`. `None` if the replacement `object` is damaged, or lacks one of them.
pub fn decode_replacement(object: &[u8], references: &[ValueReference]) -> Option<Vec<Value>> {
    let values: Vec<(ValueLocation, Value)> = decode_object(ObjectKind::Segment, object).ok()?;
    let values = HashMap::from_iter(values);
    references.iter().map(|reference| values.get(&reference.location).cloned()).collect()
}

/// `stored` is the range `extent` of a segment.
pub fn decode_block(stored: &[u8], extent: Extent) -> Result<Bytes, DecodeError> {
    decode_section(stored, extent.checksum).map(Bytes::from)
}

/// The value of each of `references`. `get_stored_block` gives the range of a reference's block in its segment, and
/// is called once for each block. The values retain at most twice their total size.
pub fn decode_values(
    references: &[ValueReference],
    mut get_stored_block: impl FnMut(&ValueReference) -> Result<Bytes, SegmentError>,
) -> Result<Vec<Value>, SegmentError> {
    let get_block_id = |index: &usize| (references[*index].segment, references[*index].location.block);
    let mut indexes = Vec::from_iter(0..references.len());
    indexes.sort_unstable_by_key(get_block_id);
    let mut values = vec![Value::Bytes(Bytes::new()); references.len()];
    for block_indexes in indexes.chunk_by(|left, right| get_block_id(left) == get_block_id(right)) {
        let first = &references[block_indexes[0]];
        let convert_error = |error| SegmentError::Damaged(first.segment, error);
        let block = decode_block(&get_stored_block(first)?, first.location.block).map_err(convert_error)?;
        let used_bytes: usize = block_indexes.iter().map(|index| references[*index].get_byte_count()).sum();
        for &index in block_indexes {
            values[index] = references[index].location.get_value(&block).map_err(convert_error)?;
            if 2 * used_bytes < block.len() {
                let (Value::Json(bytes) | Value::Bytes(bytes)) = &mut values[index];
                *bytes = Bytes::copy_from_slice(bytes);
            }
        }
    }
    Ok(values)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAME: SegmentName = SegmentName { time: Timestamp(1234), source: 0xab, number: 7 };

    fn read_values(object: &Bytes, locations: &[ValueLocation]) -> Result<Vec<Value>, SegmentError> {
        let references = Vec::from_iter(locations.iter().map(|&location| ValueReference { segment: NAME, location }));
        decode_values(&references, |reference| {
            let range = reference.location.block.get_range();
            Ok(object.slice(range.start as usize..range.end as usize))
        })
    }

    #[test]
    fn name_survives_its_path() {
        assert_eq!(NAME.to_string(), "segments/00000000000000001234-00000000000000ab-7");
        assert_eq!(SegmentName::parse_path(&NAME.to_string()), Some(NAME));
        assert_eq!(SegmentName::parse_path("segments/1234-ab-7"), None);
    }

    #[test]
    fn small_value_neither_shares_a_block_with_a_large_one_nor_retains_its_own() {
        let (object, locations) = encode_segment(&[300, 10_000, 1_000_000].map(|size| vec![1; size].into()));
        assert!(locations[0].block == locations[1].block && locations[1].block != locations[2].block);
        let value = read_values(&object, &locations[..1]).unwrap().remove(0);
        let (Value::Json(bytes) | Value::Bytes(bytes)) = value;
        assert_eq!(bytes.try_into_mut().unwrap().capacity(), 300);
    }

    #[test]
    fn values_are_read_in_any_order_and_damage_names_the_segment() {
        let create_value = |number: u8| Value::Bytes(vec![number; 1000 * usize::from(number)].into());
        let mut values = Vec::from_iter((0..40).map(create_value).chain([Value::Json("{}".into())]));
        let (object, mut locations) = encode_segment(&values);
        assert!(locations.is_sorted() && locations[0].block == locations[6].block && locations[7].offset == 0);
        values.reverse();
        locations.reverse();
        assert_eq!(read_values(&object, &locations), Ok(values));
        let mut damaged = object.to_vec();
        damaged[object.len() / 2] ^= 1;
        let expected = SegmentError::Damaged(NAME, DecodeError::ChecksumMismatch);
        assert_eq!(read_values(&damaged.into(), &locations), Err(expected));
    }
}
