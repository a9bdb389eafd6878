//! A table's index, which finds the block of a key.

use std::ops::Range;

use slotdb_format::block::{Extent, RowBlock};
use slotdb_format::codec::{DecodeError, take_value};
use slotdb_format::ids::KeyspaceId;
use slotdb_format::key_prefix::KeyPrefix;

use super::index_entry::IndexEntry;
use super::open_table::PartLocation;
use super::section::decode_section;
use super::{TableFormat, TableInfo, format1};

pub struct TableIndex {
    format: TableFormat,
    /// These order most keys without reading `lower_bounds`.
    prefixes: Box<[KeyPrefix]>,
    /// Each keyspace and the index of its first block, in ascending order.
    keyspaces: Box<[(KeyspaceId, usize)]>,
    /// Block `i` has the bytes of `lower_bounds` from offset `i` to offset `i + 1`.
    bound_offsets: Box<[u32]>,
    lower_bounds: Box<[u8]>,
    extents: Box<[Extent]>,
    /// Where the last block's values end.
    data_end: u64,
}

impl TableIndex {
    /// `stored` is the extent `info.index` of the object.
    pub fn decode(info: &TableInfo, stored: &[u8]) -> Result<Self, DecodeError> {
        if info.format == TableFormat::Format1 {
            return format1::decode_index(info, stored, |entries| Self::new(info.format, entries, info.filter.offset));
        }
        let section = decode_section(stored, info.index.checksum)?;
        let (mut entries, mut rest) = (Vec::new(), &section[..]);
        while !rest.is_empty() {
            let entry;
            (entry, rest) = take_value(rest)?;
            entries.push(entry);
        }
        Ok(Self::new(TableFormat::Format2, &entries, info.index.offset))
    }

    pub fn new(format: TableFormat, entries: &[IndexEntry<'_>], data_end: u64) -> Self {
        let (mut keyspaces, mut bound_offsets, mut lower_bounds) = (Vec::new(), vec![0], Vec::new());
        for (block_index, entry) in entries.iter().enumerate() {
            if keyspaces.last().is_none_or(|(keyspace, _)| *keyspace != entry.keyspace) {
                keyspaces.push((entry.keyspace, block_index));
            }
            lower_bounds.extend_from_slice(entry.lower_bound.0);
            bound_offsets.push(lower_bounds.len() as u32);
        }
        Self {
            format,
            prefixes: entries.iter().map(|entry| KeyPrefix::new(entry.lower_bound.0)).collect(),
            keyspaces: keyspaces.into(),
            bound_offsets: bound_offsets.into(),
            lower_bounds: lower_bounds.into(),
            extents: entries.iter().map(|entry| entry.extent).collect(),
            data_end,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        let Self { prefixes, keyspaces, bound_offsets, lower_bounds, extents, .. } = self;
        size_of_val(&**prefixes)
            + size_of_val(&**keyspaces)
            + size_of_val(&**bound_offsets)
            + lower_bounds.len()
            + size_of_val(&**extents)
    }

    pub fn get_block_count(&self) -> usize {
        self.extents.len()
    }

    /// The only block that can hold `key`.
    pub fn find_block(&self, keyspace: KeyspaceId, key: &[u8]) -> usize {
        let get_first_block = |index| self.keyspaces.get(index).map_or(self.get_block_count(), |(_, first)| *first);
        let mut start = get_first_block(self.keyspaces.partition_point(|(other, _)| *other < keyspace));
        let mut end = get_first_block(self.keyspaces.partition_point(|(other, _)| *other <= keyspace));
        let prefix = KeyPrefix::new(key);
        while start < end {
            let middle = start.midpoint(end);
            match self.prefixes[middle].compare(prefix, || self.get_lower_bound(middle).cmp(key)).is_le() {
                true => start = middle + 1,
                false => end = middle,
            }
        }
        start.saturating_sub(1)
    }

    /// The blocks that can hold the keys of `keyspace` from `first_key` to `last_key`.
    pub fn find_blocks(&self, keyspace: KeyspaceId, first_key: &[u8], last_key: &[u8]) -> Range<usize> {
        self.find_block(keyspace, first_key)..self.find_block(keyspace, last_key) + 1
    }

    /// Whether separated values follow the block.
    pub fn has_values(&self, block_index: usize) -> bool {
        self.get_byte_range(block_index..block_index + 1) != self.extents[block_index].get_range()
    }

    pub fn get_extent(&self, block_index: usize) -> Extent {
        self.extents[block_index]
    }

    /// The bytes of `block_indexes` and of their separated values.
    pub fn get_byte_range(&self, block_indexes: Range<usize>) -> Range<u64> {
        let get_offset = |index| self.extents.get(index).map_or(self.data_end, |extent: &Extent| extent.offset);
        get_offset(block_indexes.start)..get_offset(block_indexes.end)
    }

    pub fn locate_block(&self, block_index: usize) -> PartLocation {
        PartLocation { extent: self.extents[block_index], keyspace: Some(self.get_keyspace(block_index)) }
    }

    /// `stored` is the block's extent of the object.
    pub fn decode_block(&self, block_index: usize, stored: &[u8]) -> Result<RowBlock, DecodeError> {
        decode_block(self.format, self.get_keyspace(block_index), self.extents[block_index], stored)
    }

    fn get_keyspace(&self, block_index: usize) -> KeyspaceId {
        self.keyspaces[self.keyspaces.partition_point(|(_, first)| *first <= block_index) - 1].0
    }

    fn get_lower_bound(&self, block_index: usize) -> &[u8] {
        &self.lower_bounds[self.bound_offsets[block_index] as usize..self.bound_offsets[block_index + 1] as usize]
    }
}

/// `stored` is `extent` of a table of `format`.
pub fn decode_block(
    format: TableFormat,
    keyspace: KeyspaceId,
    extent: Extent,
    stored: &[u8],
) -> Result<RowBlock, DecodeError> {
    match format {
        TableFormat::Format1 => format1::decode_block(stored),
        TableFormat::Format2 => RowBlock::decode(keyspace, decode_section(stored, extent.checksum)?.into()),
    }
}
