//! Row blocks: the form in which memory layers and checkpoint tables give their entries to a scan.
//!
//! A block is immutable, sorted and contiguous. A live entry's bytes are the wire encoding of its
//! [`Row`](crate::model::Row), so a scan copies them into a response without decoding them.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{BorrowedBytes, append_value};
use crate::ids::{KeyspaceId, Position};
use crate::key_prefix::KeyPrefix;
use crate::log::StoredValue;
use crate::model::{Key, KeyRange, Row, Value};
use crate::time::Timestamp;

/// A value with the position of the entry that wrote it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub version: Position,
    pub value: StoredValue,
}

impl Record {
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

    /// `None` if the block has no entry for `key`, and `Some(None)` if the entry removes it.
    pub fn find_record(&self, keyspace: KeyspaceId, key: &[u8]) -> Option<Option<Record>> {
        let indexes = self.find_keyspace(keyspace);
        let index = self.find_index(indexes.clone(), key);
        (index < indexes.end && self.get_key(index) == key).then(|| self.get_record(index))
    }

    pub fn get_keyspace(&self, index: usize) -> KeyspaceId {
        self.keyspaces[self.keyspaces.partition_point(|(_, end)| *end <= index)].0
    }

    pub fn get_key(&self, index: usize) -> &[u8] {
        &self.bytes[self.entries[index].get_key_range()]
    }

    pub fn share_key(&self, index: usize) -> Bytes {
        self.bytes.slice(self.entries[index].get_key_range())
    }

    pub fn get_key_prefix(&self, index: usize) -> KeyPrefix {
        self.entries[index].key_prefix
    }

    /// The entry is a row at the log times before this one.
    pub fn get_visible_until(&self, index: usize) -> Timestamp {
        self.entries[index].visible_until
    }

    pub fn get_encoded_entry(&self, index: usize) -> &[u8] {
        let end = self.entries.get(index + 1).map_or(self.bytes.len(), |next| next.offset as usize);
        &self.bytes[self.entries[index].offset as usize..end]
    }

    /// The value shares the block's buffer. `None` if the entry removes its key.
    pub fn get_record(&self, index: usize) -> Option<Record> {
        let encoded = &self.bytes[self.entries[index].get_key_range().end..];
        let record: RecordRef<'_> = postcard::from_bytes(encoded).expect("the builder encoded this entry");
        record.to_record(&self.bytes)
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
        Self { bytes, entries: Vec::with_capacity(entry_count), keyspaces: Vec::with_capacity(1) }
    }

    /// Entries are appended in ascending order of keyspace and key.
    pub fn append_entry(&mut self, keyspace: KeyspaceId, key: &[u8], record: RecordRef<'_>) {
        let visible_until = match record {
            RecordRef::Json { expires_at, .. } | RecordRef::Bytes { expires_at, .. } => {
                expires_at.unwrap_or(Timestamp(u64::MAX))
            }
            RecordRef::Tombstone { .. } | RecordRef::Removed => Timestamp(0),
        };
        let offset = u32::try_from(self.bytes.len()).expect("a block is under 4 GiB");
        self.entries.push(Entry {
            key_prefix: KeyPrefix::new(key),
            visible_until,
            offset,
            key_length: key.len() as u32,
        });
        self.bytes = append_value(&(BorrowedBytes(key), record), std::mem::take(&mut self.bytes));
        self.keyspaces.pop_if(|(last, _)| *last == keyspace);
        self.keyspaces.push((keyspace, self.entries.len()));
    }

    pub fn finish(mut self) -> RowBlock {
        self.bytes.shrink_to_fit();
        RowBlock { bytes: self.bytes.into(), entries: self.entries.into(), keyspaces: self.keyspaces.into() }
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

    /// The value lies within `owner`, which the result shares.
    #[inline]
    pub(crate) fn to_record(self, owner: &Bytes) -> Option<Record> {
        let (version, value, expires_at) = match self {
            Self::Json { value, version, expires_at } => (version, Value::Json(owner.slice_ref(value.0)), expires_at),
            Self::Bytes { value, version, expires_at } => (version, Value::Bytes(owner.slice_ref(value.0)), expires_at),
            Self::Tombstone { version } => return Some(Record { version, value: StoredValue::Tombstone }),
            Self::Removed => return None,
        };
        Some(Record { version, value: StoredValue::Live { value, expires_at } })
    }
}
