//! Row blocks: the form in which memory layers and checkpoint tables give their entries to a scan.
//!
//! A block is immutable, sorted and contiguous. A live entry's bytes are the wire encoding of its
//! [`Row`](crate::model::Row), so a scan copies them into a response without decoding them.
//!
//! A table's block may hold a [`SeparatedRecord`] in place of a row. Only a read of headers is given such a block.
//! The same holds for a layer's block with a [`ReferencedRecord`].

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{BorrowedBytes, DecodeError, append_value, take_value};
use crate::ids::{KeyspaceId, Position};
use crate::key_prefix::KeyPrefix;
use crate::lost_value::is_lost_text;
use crate::model::{Key, KeyRange, Row, Value};
use crate::segment::ValueReference;
use crate::stored_value::{EffectValue, LoggedValue, StoredValue};
use crate::time::Timestamp;

/// A value with the position of the entry that wrote it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record<V = Value> {
    pub version: Position,
    pub value: StoredValue<V>,
}

/// A live record of a memory layer whose value is in a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReferencedRecord {
    pub version: Position,
    pub expires_at: Option<Timestamp>,
    pub reference: ValueReference,
}

/// What a record says apart from its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordHeader {
    pub version: Position,
    pub expires_at: Option<Timestamp>,
    /// `None` for a tombstone.
    pub value_bytes: Option<usize>,
}

/// A live record whose value is stored outside its block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SeparatedRecord {
    pub is_json: bool,
    pub version: Position,
    pub expires_at: Option<Timestamp>,
    pub value_bytes: usize,
    /// The offset counts from the end of the stored block.
    pub extent: Extent,
}

/// A part of an object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Extent {
    #[serde(deserialize_with = "crate::codec::deserialize_offset")]
    pub offset: u64,
    #[serde(deserialize_with = "crate::codec::deserialize_offset")]
    pub length: u64,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
}

/// Precedes a [`SeparatedRecord`]. The lower tags are the variants of [`RecordRef`].
const SEPARATED_TAG: u8 = 4;
/// Precedes a [`ReferencedRecord`]. No stored block has it.
const REFERENCED_TAG: u8 = 5;

impl Extent {
    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + self.length
    }
}

impl RecordHeader {
    /// Whether a read at log time `time` sees a row.
    pub fn is_live(&self, time: Timestamp) -> bool {
        self.value_bytes.is_some() && self.expires_at.is_none_or(|expires_at| time < expires_at)
    }
}

impl SeparatedRecord {
    pub fn append_entry(&self, key: &[u8], buffer: Vec<u8>) -> Vec<u8> {
        append_value(&(BorrowedBytes(key), SEPARATED_TAG, self), buffer)
    }

    pub fn with_value(self, value: &[u8]) -> RecordRef<'_> {
        let (value, Self { version, expires_at, .. }) = (BorrowedBytes(value), self);
        if self.is_json {
            RecordRef::Json { value, version, expires_at }
        } else {
            RecordRef::Bytes { value, version, expires_at }
        }
    }
}

impl ReferencedRecord {
    pub fn get_header(&self) -> RecordHeader {
        let Self { version, expires_at, reference } = *self;
        RecordHeader { version, expires_at, value_bytes: Some(reference.get_byte_count()) }
    }

    pub fn with_value(self, value: Value) -> Record {
        Record { version: self.version, value: StoredValue::Live { value, expires_at: self.expires_at } }
    }
}

impl<V: EffectValue> Record<V> {
    pub fn get_header(&self) -> RecordHeader {
        let value_bytes = matches!(self.value, StoredValue::Live { .. }).then(|| self.value.get_value_bytes());
        RecordHeader { version: self.version, expires_at: self.value.get_expiry(), value_bytes }
    }
}

impl Record<LoggedValue> {
    #[inline]
    pub fn into_inline(self) -> Result<Record, ReferencedRecord> {
        let (version, expires_at) = (self.version, self.value.get_expiry());
        let value =
            self.value.into_inline().map_err(|reference| ReferencedRecord { version, expires_at, reference })?;
        Ok(Record { version, value })
    }
}

impl Record {
    pub fn into_logged(self) -> Record<LoggedValue> {
        Record { version: self.version, value: self.value.into_logged() }
    }

    /// The row that a read at log time `time` sees.
    pub fn into_row(self, key: Bytes, time: Timestamp) -> Option<Row> {
        self.value.get_live_value(time)?;
        let StoredValue::Live { value, expires_at } = self.value else { return None };
        Some(Row { key: Key::from_encoded(key), value, version: self.version, expires_at })
    }
}

/// One version of a key, borrowed. The order of the first two variants is that of [`Value`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum RecordRef<'a> {
    Json {
        #[serde(borrow)]
        value: BorrowedBytes<'a>,
        version: Position,
        expires_at: Option<Timestamp>,
    },
    Bytes {
        value: BorrowedBytes<'a>,
        version: Position,
        expires_at: Option<Timestamp>,
    },
    Tombstone {
        version: Position,
    },
    /// Hides the key in older sources.
    Removed,
}

pub struct RowBlock {
    bytes: Bytes,
    entries: Box<[Entry]>,
    /// Each keyspace and the index after its last entry, in ascending order.
    keyspaces: Box<[(KeyspaceId, usize)]>,
    has_separated_records: bool,
    has_referenced_records: bool,
    has_lost_values: bool,
    has_only_permanent_rows: bool,
}

/// Lets a scan order and filter entries without reading their bytes.
#[derive(Clone, Copy)]
struct Entry {
    key_prefix: KeyPrefix,
    /// Reads see the row before this log time. It is 0 unless the entry is a row.
    visible_until: Timestamp,
    offset: u32,
    key_length: u32,
}

/// The entries of one block that lie in the range of a scan. Never empty.
pub struct BlockSlice {
    pub block: Arc<RowBlock>,
    pub indexes: Range<usize>,
    /// The source has no further entry in the range, in scan order.
    pub is_last: bool,
}

pub struct RowBlockBuilder {
    bytes: Vec<u8>,
    entries: Vec<Entry>,
    keyspaces: Vec<(KeyspaceId, usize)>,
    has_referenced_records: bool,
    has_lost_values: bool,
}

impl RowBlock {
    /// `records` are in ascending key order.
    pub fn from_records<'a>(keyspace: KeyspaceId, records: impl Iterator<Item = (&'a Bytes, &'a Record)>) -> Self {
        let mut builder = RowBlockBuilder::with_capacity(0, 0);
        records.for_each(|(key, record)| {
            builder.append_entry(keyspace, key, RecordRef::new(record.version, Some(&record.value)));
        });
        builder.finish()
    }

    /// Indexes `bytes`, the encoded entries of `keyspace` in ascending key order, without copying them.
    pub fn decode(keyspace: KeyspaceId, bytes: Bytes) -> Result<Self, DecodeError> {
        let (mut entries, mut has_separated_records, mut rest) = (Vec::with_capacity(64), false, &bytes[..]);
        let mut has_lost_values = false;
        while !rest.is_empty() {
            let offset = bytes.len() - rest.len();
            let (BorrowedBytes(key), encoded) = take_value(rest)?;
            let visible_until;
            (visible_until, rest) = if let [SEPARATED_TAG, encoded @ ..] = encoded {
                has_separated_records = true;
                let (record, rest) = take_value::<SeparatedRecord>(encoded)?;
                (record.with_value(&[]).get_visible_until(), rest)
            } else {
                let (record, rest) = take_value::<RecordRef<'_>>(encoded)?;
                has_lost_values |= record.is_lost();
                (record.get_visible_until(), rest)
            };
            entries.push(Entry::new(key, visible_until, offset));
        }
        let keyspaces = [(keyspace, entries.len())].into();
        let has_only_permanent_rows = entries.iter().all(Entry::is_permanent_row);
        Ok(Self {
            bytes,
            entries: entries.into(),
            keyspaces,
            has_only_permanent_rows,
            has_separated_records,
            has_referenced_records: false,
            has_lost_values,
        })
    }

    pub fn has_separated_records(&self) -> bool {
        self.has_separated_records
    }

    #[inline]
    pub fn has_referenced_records(&self) -> bool {
        self.has_referenced_records
    }

    /// The first of `indexes` that is a row at log time `time` and has a lost value. The block holds its values.
    #[inline]
    pub fn find_lost_row(&self, mut indexes: Range<usize>, time: Timestamp) -> Option<usize> {
        let is_lost = |index: &usize| time < self.get_visible_until(*index) && self.get_record_ref(*index).is_lost();
        self.has_lost_values.then(|| indexes.find(is_lost))?
    }

    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&*self.entries) + size_of_val(&*self.keyspaces) + size_of::<Self>()
    }

    /// The indexes of the entries of `keyspace` in `range`. If there is none, both bounds are the
    /// index at which they would be.
    pub fn find_range(&self, keyspace: KeyspaceId, range: &KeyRange) -> Range<usize> {
        let indexes = self.find_keyspace(keyspace);
        let start = self.find_index(indexes.clone(), &range.start);
        start..self.find_index(start..indexes.end, &range.end)
    }

    /// The index of the entry for `key`.
    pub fn find_entry(&self, keyspace: KeyspaceId, key: &[u8]) -> Option<usize> {
        let index = self.find_lower_bound(keyspace, key);
        (index < self.entries.len() && self.get_keyspace(index) == keyspace && self.get_key(index) == key)
            .then_some(index)
    }

    /// `None` if the block has no entry for `key`, and `Some(None)` if the entry removes it.
    pub fn find_record(&self, keyspace: KeyspaceId, key: &[u8]) -> Option<Option<Record>> {
        self.find_entry(keyspace, key).map(|index| self.get_record(index))
    }

    /// The number of entries below `key` of `keyspace`.
    pub fn find_lower_bound(&self, keyspace: KeyspaceId, key: &[u8]) -> usize {
        self.find_index(self.find_keyspace(keyspace), key)
    }

    pub fn get_keyspace(&self, index: usize) -> KeyspaceId {
        self.keyspaces[self.keyspaces.partition_point(|(_, end)| *end <= index)].0
    }

    #[inline]
    pub fn get_key(&self, index: usize) -> &[u8] {
        &self.bytes[self.entries[index].get_key_range()]
    }

    pub fn share_key(&self, index: usize) -> Bytes {
        self.bytes.slice(self.entries[index].get_key_range())
    }

    #[inline]
    pub fn get_key_prefix(&self, index: usize) -> KeyPrefix {
        self.entries[index].key_prefix
    }

    /// The entry is a row at the log times before this one.
    #[inline]
    pub fn get_visible_until(&self, index: usize) -> Timestamp {
        self.entries[index].visible_until
    }

    #[inline]
    pub fn get_encoded_entry(&self, index: usize) -> &[u8] {
        self.get_encoded_entries(index..index + 1)
    }

    /// The concatenated entries at `indexes`, which is not empty.
    #[inline]
    pub fn get_encoded_entries(&self, indexes: Range<usize>) -> &[u8] {
        let end = self.entries.get(indexes.end).map_or(self.bytes.len(), |next| next.offset as usize);
        &self.bytes[self.entries[indexes.start].offset as usize..end]
    }

    /// The number of rows at `indexes` that a read at log time `time` sees, and the earliest expiry of those.
    #[inline]
    pub fn count_rows(&self, indexes: Range<usize>, time: Timestamp) -> (usize, Timestamp) {
        if self.has_only_permanent_rows {
            return (indexes.len(), Timestamp::MAX);
        }
        let expiries = self.entries[indexes].iter().map(|entry| entry.visible_until).filter(|expiry| time < *expiry);
        expiries.fold((0, Timestamp::MAX), |(row_count, earliest), expiry| (row_count + 1, earliest.min(expiry)))
    }

    /// The value shares the block's buffer. `None` if the entry removes its key. Panics if the record is separated or referenced.
    pub fn get_record(&self, index: usize) -> Option<Record> {
        self.get_record_ref(index).to_record(&self.bytes)
    }

    /// Panics if the record is separated or referenced.
    #[inline]
    pub fn get_record_ref(&self, index: usize) -> RecordRef<'_> {
        postcard::from_bytes(self.get_encoded_record(index)).expect("the entry is valid and holds its value")
    }

    /// `None` if the entry removes its key.
    pub fn get_header(&self, index: usize) -> Option<RecordHeader> {
        match self.get_separated_record(index) {
            Some(SeparatedRecord { version, expires_at, value_bytes, .. }) => {
                Some(RecordHeader { version, expires_at, value_bytes: Some(value_bytes) })
            }
            None if let Some(record) = self.get_referenced_record(index) => Some(record.get_header()),
            None => self.get_record_ref(index).get_header(),
        }
    }

    #[inline]
    pub fn get_referenced_record(&self, index: usize) -> Option<ReferencedRecord> {
        let encoded = self.has_referenced_records.then(|| self.get_encoded_record(index))?;
        Some(postcard::from_bytes(encoded.strip_prefix(&[REFERENCED_TAG])?).expect("the entry is valid"))
    }

    pub fn get_separated_record(&self, index: usize) -> Option<SeparatedRecord> {
        let encoded = self.get_encoded_record(index).strip_prefix(&[SEPARATED_TAG])?;
        Some(postcard::from_bytes(encoded).expect("the entry is valid"))
    }

    /// The block's bytes after the key of an entry.
    fn get_encoded_record(&self, index: usize) -> &[u8] {
        &self.bytes[self.entries[index].get_key_range().end..]
    }

    fn find_keyspace(&self, keyspace: KeyspaceId) -> Range<usize> {
        let get_boundary = |count: usize| count.checked_sub(1).map_or(0, |index| self.keyspaces[index].1);
        get_boundary(self.keyspaces.partition_point(|(other, _)| *other < keyspace))
            ..get_boundary(self.keyspaces.partition_point(|(other, _)| *other <= keyspace))
    }

    /// The first of `indexes` whose key is at least `key`, or their end.
    fn find_index(&self, indexes: Range<usize>, key: &[u8]) -> usize {
        let prefix = KeyPrefix::new(key);
        let is_below =
            |entry: &Entry| entry.key_prefix.compare(prefix, || self.bytes[entry.get_key_range()].cmp(key)).is_lt();
        // Most blocks of a scan lie wholly on one side of each bound.
        match &self.entries[indexes.clone()] {
            [first, ..] if !is_below(first) => indexes.start,
            [.., last] if is_below(last) => indexes.end,
            entries => indexes.start + entries.partition_point(is_below),
        }
    }
}

impl BlockSlice {
    /// The entries of `block` in `range`, unless there is none.
    pub fn new(block: Arc<RowBlock>, keyspace: KeyspaceId, range: &KeyRange, is_last: bool) -> Option<Self> {
        let indexes = block.find_range(keyspace, range);
        (!indexes.is_empty()).then_some(Self { block, indexes, is_last })
    }
}

impl Entry {
    fn new(key: &[u8], visible_until: Timestamp, offset: usize) -> Self {
        let offset = u32::try_from(offset).expect("a block is under 4 GiB");
        Self { key_prefix: KeyPrefix::new(key), visible_until, offset, key_length: key.len() as u32 }
    }

    fn is_permanent_row(&self) -> bool {
        self.visible_until == Timestamp::MAX
    }

    /// The key follows its length, a varint with 7 bits in each byte.
    fn get_key_range(&self) -> Range<usize> {
        let start = (self.offset + (self.key_length | 1).ilog2() / 7 + 1) as usize;
        start..start + self.key_length as usize
    }
}

impl RowBlockBuilder {
    /// `payload_bytes` is the total size of the keys and values.
    pub fn with_capacity(entry_count: usize, payload_bytes: usize) -> Self {
        const TYPICAL_FRAMING_BYTES: usize = 16;
        let bytes = Vec::with_capacity(payload_bytes + entry_count * TYPICAL_FRAMING_BYTES);
        Self {
            bytes,
            entries: Vec::with_capacity(entry_count),
            keyspaces: Vec::with_capacity(1),
            has_referenced_records: false,
            has_lost_values: false,
        }
    }

    /// Entries are appended in ascending order of keyspace and key.
    pub fn append_entry(&mut self, keyspace: KeyspaceId, key: &[u8], record: RecordRef<'_>) {
        self.has_lost_values |= record.is_lost();
        self.append_encoded(keyspace, key, record.get_visible_until(), record);
    }

    pub fn append_referenced_entry(&mut self, keyspace: KeyspaceId, key: &[u8], record: &ReferencedRecord) {
        self.has_referenced_records = true;
        self.append_encoded(keyspace, key, record.expires_at.unwrap_or(Timestamp::MAX), (REFERENCED_TAG, record));
    }

    #[inline]
    fn append_encoded(&mut self, keyspace: KeyspaceId, key: &[u8], visible_until: Timestamp, record: impl Serialize) {
        self.entries.push(Entry::new(key, visible_until, self.bytes.len()));
        self.bytes = append_value(&(BorrowedBytes(key), record), std::mem::take(&mut self.bytes));
        self.keyspaces.pop_if(|(last, _)| *last == keyspace);
        self.keyspaces.push((keyspace, self.entries.len()));
    }

    pub fn finish(mut self) -> RowBlock {
        self.bytes.shrink_to_fit();
        RowBlock {
            has_only_permanent_rows: self.entries.iter().all(Entry::is_permanent_row),
            bytes: self.bytes.into(),
            entries: self.entries.into(),
            keyspaces: self.keyspaces.into(),
            has_separated_records: false,
            has_referenced_records: self.has_referenced_records,
            has_lost_values: self.has_lost_values,
        }
    }
}

impl<'a> RecordRef<'a> {
    /// `value` is `None` for a removal.
    pub fn new(version: Position, value: Option<&'a StoredValue>) -> Self {
        match value {
            Some(&StoredValue::Live { value: Value::Json(ref bytes), expires_at }) => {
                Self::Json { value: BorrowedBytes(bytes), version, expires_at }
            }
            Some(&StoredValue::Live { value: Value::Bytes(ref bytes), expires_at }) => {
                Self::Bytes { value: BorrowedBytes(bytes), version, expires_at }
            }
            Some(StoredValue::Tombstone) => Self::Tombstone { version },
            None => Self::Removed,
        }
    }

    /// `None` for a removal.
    #[inline]
    pub fn get_header(self) -> Option<RecordHeader> {
        match self {
            Self::Json { value, version, expires_at } | Self::Bytes { value, version, expires_at } => {
                Some(RecordHeader { version, expires_at, value_bytes: Some(value.0.len()) })
            }
            Self::Tombstone { version } => Some(RecordHeader { version, expires_at: None, value_bytes: None }),
            Self::Removed => None,
        }
    }

    /// Whether the value is the marker of a lost one.
    #[inline]
    pub fn is_lost(self) -> bool {
        matches!(self, Self::Json { value, .. } if is_lost_text(value.0))
    }

    /// The record is a row at the log times before this one.
    pub fn get_visible_until(self) -> Timestamp {
        match self {
            Self::Json { expires_at, .. } | Self::Bytes { expires_at, .. } => expires_at.unwrap_or(Timestamp(u64::MAX)),
            Self::Tombstone { .. } | Self::Removed => Timestamp(0),
        }
    }

    /// The value lies within `owner`, which the result shares.
    #[inline]
    pub fn to_record(self, owner: &Bytes) -> Option<Record> {
        let (version, value, expires_at) = match self {
            Self::Json { value, version, expires_at } => (version, Value::Json(owner.slice_ref(value.0)), expires_at),
            Self::Bytes { value, version, expires_at } => (version, Value::Bytes(owner.slice_ref(value.0)), expires_at),
            Self::Tombstone { version } => return Some(Record { version, value: StoredValue::Tombstone }),
            Self::Removed => return None,
        };
        Some(Record { version, value: StoredValue::Live { value, expires_at } })
    }
}
