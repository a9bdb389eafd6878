//! Effects that borrow from the buffer of their batch. Each type decodes what its owned form encodes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Effect, LoggedValue, StateKey, StoredValue};
use crate::block::{Record, RecordHeader, RecordRef, ReferencedRecord};
use crate::codec::{BorrowedBytes, decode_value, take_value};
use crate::ids::{KeyspaceId, Position};
use crate::lost_value::is_lost_text;
use crate::model::Value;
use crate::segment::ValueReference;
use crate::stored_value::RecoveredValue;
use crate::time::Timestamp;

/// Shorter keys and values are copied out of a batch, so that holding one does not retain the whole batch.
const MIN_SHARED_BYTES: usize = 4096;
pub(super) const MAX_ENCODED_REFERENCE_BYTES: usize = 80;

/// Equal on every machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyHash(pub u64);

impl KeyHash {
    #[inline]
    pub fn new(keyspace: KeyspaceId, key: &[u8]) -> Self {
        Self(xxh3_64_with_seed(key, keyspace.0))
    }
}

/// A borrowed [`Effect`].
#[derive(Clone, Copy, Deserialize)]
pub struct EffectRef<'a> {
    pub keyspace: KeyspaceId,
    pub key: &'a [u8],
    #[serde(borrow)]
    pub(super) value: Option<StoredValueRef<'a>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum StoredValueRef<'a> {
    Live {
        #[serde(borrow)]
        value: ValueRef<'a>,
        expires_at: Option<Timestamp>,
    },
    Tombstone,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum ValueRef<'a> {
    Json(#[serde(serialize_with = "serialize_slice")] &'a [u8]),
    Bytes(#[serde(serialize_with = "serialize_slice")] &'a [u8]),
    /// An encoded [`ValueReference`]. Its length precedes it, so that reading an effect does not decode it.
    Reference(#[serde(serialize_with = "serialize_slice")] &'a [u8]),
    /// A [`RecoveredValue`].
    Recovered {
        version: Position,
        is_json: bool,
        #[serde(serialize_with = "serialize_slice")]
        bytes: &'a [u8],
    },
}

fn serialize_slice<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl<'a> EffectRef<'a> {
    /// `bytes` starts at an effect of a validated batch.
    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Self {
        take_value(bytes).expect("a batch is validated when it is decoded").0
    }

    /// The keyspace and the key that [`Self::decode`] returns, without reading the end of the value.
    #[inline]
    pub fn decode_key(bytes: &'a [u8]) -> (KeyspaceId, &'a [u8]) {
        take_value(bytes).expect("a batch is validated when it is decoded").0
    }

    /// Size of the key and of the value or its encoded reference, without framing.
    pub fn get_payload_bytes(&self) -> usize {
        match self.value {
            Some(StoredValueRef::Live {
                value:
                    ValueRef::Json(bytes)
                    | ValueRef::Bytes(bytes)
                    | ValueRef::Reference(bytes)
                    | ValueRef::Recovered { bytes, .. },
                ..
            }) => self.key.len() + bytes.len(),
            Some(StoredValueRef::Tombstone) | None => self.key.len(),
        }
    }

    #[inline]
    pub fn get_reference(&self) -> Option<ValueReference> {
        self.get_encoded_reference().map(decode_reference)
    }

    /// Whether the value is the marker of a lost one.
    pub fn is_lost(&self) -> bool {
        matches!(self.value, Some(StoredValueRef::Live { value: ValueRef::Json(text), .. }) if is_lost_text(text))
    }

    /// The version that the row keeps, if the effect has a [`RecoveredValue`].
    #[inline]
    pub fn get_recovered_version(&self) -> Option<Position> {
        match self.value {
            Some(StoredValueRef::Live { value: ValueRef::Recovered { version, .. }, .. }) => Some(version),
            _ => None,
        }
    }

    /// The version of the row after this effect of the entry at `position`.
    #[inline]
    pub fn get_version(&self, position: Position) -> Position {
        self.get_recovered_version().unwrap_or(position)
    }

    #[inline]
    pub(super) fn get_encoded_reference(&self) -> Option<&'a [u8]> {
        match self.value {
            Some(StoredValueRef::Live { value: ValueRef::Reference(bytes), .. }) => Some(bytes),
            _ => None,
        }
    }

    /// `None` for a removal. `version` is the position of the effect's entry.
    #[inline]
    pub fn get_header(&self, version: Position) -> Option<RecordHeader> {
        self.to_record_ref(version).map_or_else(|record| Some(record.get_header()), RecordRef::get_header)
    }

    /// `version` is the position of the effect's entry.
    #[inline]
    pub fn to_record_ref(&self, version: Position) -> Result<RecordRef<'a>, ReferencedRecord> {
        match self.value {
            Some(StoredValueRef::Live { value: ValueRef::Json(bytes), expires_at }) => {
                Ok(RecordRef::Json { value: BorrowedBytes(bytes), version, expires_at })
            }
            Some(StoredValueRef::Live { value: ValueRef::Bytes(bytes), expires_at }) => {
                Ok(RecordRef::Bytes { value: BorrowedBytes(bytes), version, expires_at })
            }
            Some(StoredValueRef::Live { value: ValueRef::Reference(bytes), expires_at }) => {
                Err(ReferencedRecord { version, expires_at, reference: decode_reference(bytes) })
            }
            Some(StoredValueRef::Live { value: ValueRef::Recovered { version, is_json, bytes }, expires_at }) => {
                let value = BorrowedBytes(bytes);
                Ok(match is_json {
                    true => RecordRef::Json { value, version, expires_at },
                    false => RecordRef::Bytes { value, version, expires_at },
                })
            }
            Some(StoredValueRef::Tombstone) => Ok(RecordRef::Tombstone { version }),
            None => Ok(RecordRef::Removed),
        }
    }

    /// `None` for a removal. `owner` is as in [`Self::to_value`].
    pub fn to_record(&self, version: Position, owner: Option<&Bytes>) -> Option<Record<LoggedValue>> {
        self.to_value(owner).map(|value| Record { version: self.get_version(version), value })
    }

    /// As [`Self::to_record`], but a value of any size shares `owner`.
    #[inline]
    pub fn to_shared_record(&self, version: Position, owner: &Bytes) -> Option<Record<LoggedValue>> {
        self.convert_value(|bytes| owner.slice_ref(bytes))
            .map(|value| Record { version: self.get_version(version), value })
    }

    /// `None` for a removal. A large value shares `owner`, the buffer that `self` borrows from. Any other is copied.
    pub fn to_value(&self, owner: Option<&Bytes>) -> Option<StoredValue<LoggedValue>> {
        self.convert_value(|bytes| match owner {
            Some(owner) if bytes.len() >= MIN_SHARED_BYTES => owner.slice_ref(bytes),
            _ => Bytes::copy_from_slice(bytes),
        })
    }

    #[inline]
    fn convert_value(&self, to_bytes: impl FnOnce(&[u8]) -> Bytes) -> Option<StoredValue<LoggedValue>> {
        let StoredValueRef::Live { value, expires_at } = self.value? else { return Some(StoredValue::Tombstone) };
        let value = match value {
            ValueRef::Json(bytes) | ValueRef::Recovered { is_json: true, bytes, .. } => {
                Value::Json(to_bytes(bytes)).into()
            }
            ValueRef::Bytes(bytes) | ValueRef::Recovered { is_json: false, bytes, .. } => {
                Value::Bytes(to_bytes(bytes)).into()
            }
            ValueRef::Reference(bytes) => LoggedValue::Reference(decode_reference(bytes).into()),
        };
        Some(StoredValue::Live { value, expires_at })
    }

    pub fn to_state_key(&self) -> StateKey {
        StateKey { keyspace: self.keyspace, key: Bytes::copy_from_slice(self.key) }
    }

    /// Copies the key and the value.
    pub fn to_effect(&self) -> Effect<LoggedValue> {
        let add_version = |value| match (value, self.get_recovered_version()) {
            (LoggedValue::Inline(value), Some(version)) => {
                LoggedValue::Recovered(RecoveredValue { version, value }.into())
            }
            (value, _) => value,
        };
        Effect { key: self.to_state_key(), value: self.to_value(None).map(|stored| stored.map_value(add_version)) }
    }

    /// As [`Self::to_effect`], for a reserved keyspace or an inlined batch. Panics on a reference.
    pub fn to_inline_effect(&self) -> Effect {
        self.to_effect().into_inline().expect("the effect is in a reserved keyspace or an inlined batch")
    }
}

impl<'a> From<&'a Value> for ValueRef<'a> {
    fn from(value: &'a Value) -> Self {
        match value {
            Value::Json(bytes) => Self::Json(bytes),
            Value::Bytes(bytes) => Self::Bytes(bytes),
        }
    }
}

impl Serialize for LoggedValue {
    #[inline]
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Inline(value) => value.serialize(serializer),
            Self::Reference(reference) => {
                encode_reference(reference, &mut [0; MAX_ENCODED_REFERENCE_BYTES]).serialize(serializer)
            }
            Self::Recovered(recovered) => {
                let RecoveredValue { version, ref value } = **recovered;
                let is_json = matches!(value, Value::Json(_));
                ValueRef::Recovered { version, is_json, bytes: value.as_bytes() }.serialize(serializer)
            }
        }
    }
}

#[inline]
pub(super) fn encode_reference<'a>(
    reference: &ValueReference,
    buffer: &'a mut [u8; MAX_ENCODED_REFERENCE_BYTES],
) -> ValueRef<'a> {
    ValueRef::Reference(postcard::to_slice(reference, buffer).expect("the buffer holds any reference"))
}

fn decode_reference(bytes: &[u8]) -> ValueReference {
    decode_value(bytes).expect("a batch is validated when it is decoded")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode_value;

    #[test]
    fn recovered_value_has_the_stored_encoding_of_format_6_and_its_own_version() {
        let bytes = [16, 1, b'k', 1, 0, 3, 7, 1, 2, b'{', b'}', 1, 9];
        let effect = EffectRef::decode(&bytes);
        let value = StoredValue::Live { value: Value::Json("{}".into()).into(), expires_at: Some(Timestamp(9)) };
        assert_eq!(effect.to_record(Position(20), None), Some(Record { version: Position(7), value }));
        assert_eq!(effect.get_header(Position(20)).map(|header| header.version), Some(Position(7)));
        assert_eq!(encode_value(&effect.to_effect()), bytes);
    }
}
