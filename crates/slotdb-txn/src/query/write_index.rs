//! The writes of one table in a part of the log, indexed by key, so that a watch examines only those of its ranges.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{Batch, EffectRef};
use slotdb_format::model::KeyRange;
use slotdb_format::time::Timestamp;

use super::row_writes::{LoggedWrite, RowWriteReader};

/// It copies the writes, so it retains neither their batches nor the rows of other tables.
pub struct WriteIndex {
    keyspace: KeyspaceId,
    /// The encoded effects.
    buffer: Vec<u8>,
    /// In log order.
    writes: Vec<WriteLocation>,
    /// The indexes of `writes`, in the order of their keys.
    indexes_by_key: Vec<u32>,
}

/// Builds the indexes of several tables in one pass.
pub struct WriteIndexBuilder {
    /// In the order of their keyspaces.
    indexes: Vec<WriteIndex>,
}

struct WriteLocation {
    position: Position,
    time: Timestamp,
    /// In the buffer.
    offset: u32,
    /// Among all effects of its entry.
    effect_index: u32,
    has_intent: bool,
    replaces_expired_row: bool,
}

pub(super) struct IndexedWrite<'a> {
    pub position: Position,
    pub time: Timestamp,
    /// Among all effects of its entry.
    pub effect_index: u32,
    pub write: LoggedWrite<'a>,
}

impl WriteIndexBuilder {
    /// `keyspaces` must be in ascending order.
    pub fn new(keyspaces: &[KeyspaceId]) -> Self {
        let create_index =
            |&keyspace| WriteIndex { keyspace, buffer: Vec::new(), writes: Vec::new(), indexes_by_key: Vec::new() };
        Self { indexes: keyspaces.iter().map(create_index).collect() }
    }

    /// `batch` follows the earlier ones, and has the values of the indexed tables inline.
    pub fn add_batch(&mut self, batch: &Batch) {
        let (entries, mut reader) = (&batch.entries, RowWriteReader::new(batch));
        let locations = entries.get_effect_locations();
        for (effect_index, location) in locations.iter().enumerate() {
            let Ok(found) = self.indexes.binary_search_by_key(&location.keyspace, |index| index.keyspace) else {
                continue;
            };
            let (index, entry_index) = (&mut self.indexes[found], location.entry_index as usize);
            index.writes.push(WriteLocation {
                position: batch.first_position + entry_index as u64,
                time: batch.time,
                offset: u32::try_from(index.buffer.len()).expect("an index is under 4 GiB"),
                effect_index: (effect_index - entries.get_effect_indexes(entry_index).start) as u32,
                has_intent: entries.get_entry(entry_index).get_intent().is_some(),
                replaces_expired_row: reader.read_write(effect_index).replaces_expired_row,
            });
            let next = locations.get(effect_index + 1).filter(|next| next.entry_index == location.entry_index);
            let end = next.map_or(entries.get_byte_range(entry_index).end, |next| next.offset as usize);
            index.buffer.extend_from_slice(&entries.get_buffer()[location.offset as usize..end]);
        }
    }

    pub fn into_indexes(self) -> impl Iterator<Item = WriteIndex> {
        self.indexes.into_iter().map(|mut index| {
            index.buffer.shrink_to_fit();
            index.writes.shrink_to_fit();
            let mut indexes_by_key = Vec::from_iter(0..index.writes.len() as u32);
            indexes_by_key.sort_by_cached_key(|write_index| index.get_key(*write_index));
            WriteIndex { indexes_by_key, ..index }
        })
    }
}

impl WriteIndex {
    pub fn get_keyspace(&self) -> KeyspaceId {
        self.keyspace
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.buffer.len() + size_of_val(&self.writes[..]) + size_of_val(&self.indexes_by_key[..])
    }

    /// The writes in `ranges`, which may overlap, after the position `after`. Each is returned once, in log order.
    pub(super) fn iter_writes<'a, 'r, R: Iterator<Item = &'r KeyRange>>(
        &'a self,
        ranges: R,
        after: Position,
    ) -> impl Iterator<Item = IndexedWrite<'a>> + use<'a, R> {
        let first_index = self.writes.partition_point(|write| write.position <= after) as u32;
        let count_before = |key: &[u8]| self.indexes_by_key.partition_point(|index| self.get_key(*index) < key);
        let mut bounds = Vec::from_iter(ranges.map(|range| (count_before(&range.start), count_before(&range.end))));
        bounds.sort_unstable();
        let (mut matches, mut covered_count) = (Vec::new(), 0);
        for (start, end) in bounds {
            let indexes = self.indexes_by_key.get(start.max(covered_count)..end).unwrap_or_default();
            matches.extend(indexes.iter().filter(|index| **index >= first_index).map(|index| Reverse(*index)));
            covered_count = covered_count.max(end);
        }
        // A page may take few of them, so they are not sorted.
        let mut matches = BinaryHeap::from(matches);
        std::iter::from_fn(move || matches.pop()).map(|Reverse(index)| {
            let WriteLocation { position, time, offset, effect_index, has_intent, replaces_expired_row } =
                self.writes[index as usize];
            let effect = EffectRef::decode(&self.buffer[offset as usize..]);
            let write = LoggedWrite { effect, owner: None, has_intent, replaces_expired_row };
            IndexedWrite { position, time, effect_index, write }
        })
    }

    fn get_key(&self, write_index: u32) -> &[u8] {
        EffectRef::decode_key(&self.buffer[self.writes[write_index as usize].offset as usize..]).1
    }
}
