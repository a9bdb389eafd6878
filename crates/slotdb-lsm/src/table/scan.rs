//! Finds the block of one run at which a scan continues. The scanner merges the runs.

use std::ops::Range;
use std::sync::Arc;

use futures::future::{join, join_all};
use slotdb_format::block::{BlockSlice, RowBlock};

use super::index::TableIndex;
use super::open_table::{OpenTable, PartLocation};
use super::parts::Part;
use super::readahead::ScanDirection;
use super::run::SortedRun;
use super::values::{join_values, locate_values, take_entries};
use super::{ReadPriority, TableError};
use crate::ScanRequest;
use crate::base::ReadDepth;

/// A scan that misses a block also reads the next ones that it may need, up to this many in all.
const MAX_FETCHED_BLOCKS: usize = 8;
/// A sequential scan that opens a table also opens up to this many of the next ones.
const MAX_PREFETCHED_TABLES: usize = 16;
/// A scan does not fetch more than this in the hope of needing it, or to reach a later block.
const MAX_UNNEEDED_BYTES: u64 = 256 << 10;
/// The separated values that one step of a scan reads, besides the one that passes this size.
const MAX_JOINED_VALUE_BYTES: usize = 256 << 10;

struct TableScan<'a> {
    table: &'a OpenTable,
    index: &'a TableIndex,
    request: &'a ScanRequest,
    is_sequential: bool,
    depth: ReadDepth,
    /// The blocks that the scan has not passed. Only the first and the last can lack an entry in its range.
    block_indexes: Range<usize>,
}

/// See [`crate::BaseReader::read_block`].
pub async fn read_first_block(
    run: &SortedRun,
    request: &ScanRequest,
    is_sequential: bool,
    depth: ReadDepth,
) -> Result<Option<BlockSlice>, TableError> {
    let ScanRequest { keyspace, ref range, is_reverse, .. } = *request;
    let mut tables = run.find_tables(keyspace, &range.start, &range.end).iter();
    while let Some(table) = take_next(&mut tables, is_reverse) {
        let index = match table.get_index() {
            Some(index) => index,
            None if is_sequential => {
                let prefetch = prefetch_indexes(tables.as_slice(), is_reverse);
                Box::pin(join(table.load_index(ReadPriority::Bulk), prefetch)).await.0?
            }
            None => Box::pin(table.load_index(ReadPriority::Bulk)).await?,
        };
        let block_indexes = index.find_blocks(keyspace, &range.start, &range.end);
        let scan = TableScan { table, index: &index, request, is_sequential, depth, block_indexes };
        if let Some(slice) = scan.read_first_block().await? {
            return Ok(Some(BlockSlice { is_last: slice.is_last && tables.len() == 0, ..slice }));
        }
    }
    Ok(None)
}

/// Loads the indexes of the first of `tables` in scan order, which saves a round trip for each.
/// A failure is reported by the scan that needs the table.
async fn prefetch_indexes(tables: &[Arc<OpenTable>], is_reverse: bool) {
    let (mut tables, mut byte_count) = (tables.iter(), 0);
    let next_tables = std::iter::from_fn(|| take_next(&mut tables, is_reverse)).take(MAX_PREFETCHED_TABLES);
    let loads = next_tables.map_while(|table| {
        byte_count += table.info.index.length + table.info.filter.length;
        (byte_count <= MAX_UNNEEDED_BYTES).then(|| table.load_index(ReadPriority::Bulk))
    });
    join_all(Vec::from_iter(loads)).await;
}

impl TableScan<'_> {
    async fn read_first_block(mut self) -> Result<Option<BlockSlice>, TableError> {
        let ScanRequest { keyspace, ref range, is_reverse, .. } = *self.request;
        while let Some(block_index) = take_next(&mut self.block_indexes.clone(), is_reverse) {
            let extent = self.index.get_extent(block_index);
            let (block, is_cached) = match self.table.peek_cached_part(extent) {
                Some(part) => (part.into_block(), true),
                None => (Box::pin(self.load_block(block_index)).await?, false),
            };
            // A scan that has read a block to its end comes here once more. That must not make the block hot.
            let Some(slice) = BlockSlice::new(block, keyspace, range, self.block_indexes.len() == 1) else {
                take_next(&mut self.block_indexes, is_reverse);
                continue;
            };
            if is_cached {
                self.table.mark_hot(extent);
            }
            if slice.block.has_separated_records() && self.depth == ReadDepth::Values {
                return Box::pin(self.load_values(block_index, slice)).await.map(Some);
            }
            return Ok(Some(slice));
        }
        Ok(None)
    }

    /// `block_index` is the first of `block_indexes` in scan order.
    async fn load_block(&self, block_index: usize) -> Result<Arc<RowBlock>, TableError> {
        let (table, location) = (self.table, self.index.locate_block(block_index));
        let next_blocks = self.get_next_blocks(MAX_FETCHED_BLOCKS);
        let next_bytes = self.index.get_byte_range(next_blocks.clone());
        let block_bytes: u64 = next_blocks.clone().map(|index| self.index.get_extent(index).length).sum();
        let has_few_values = next_bytes.end - next_bytes.start - block_bytes <= MAX_UNNEEDED_BYTES;
        let is_long = self.is_sequential && next_blocks != self.block_indexes;
        if has_few_values && (is_long || table.has_readahead(location.extent)) {
            return Ok(table.load_scanned_part(location, &self.get_direction()).await?.into_block());
        }
        let entries_per_block = (table.info.entry_count as usize / self.index.get_block_count()).max(1);
        let needed_block_count = match (block_bytes > MAX_UNNEEDED_BYTES, self.is_sequential) {
            // Format 1 keeps large values in their blocks.
            (true, _) => 1,
            (false, true) => MAX_FETCHED_BLOCKS,
            (false, false) => self.request.limit.div_ceil(entries_per_block).min(MAX_FETCHED_BLOCKS - 1) + 1,
        };
        let block_indexes = self.get_next_blocks(needed_block_count);
        let priority = if self.is_sequential { ReadPriority::Bulk } else { ReadPriority::Interactive };
        let locations: Vec<_> = block_indexes.clone().map(|index| self.index.locate_block(index)).collect();
        Ok(table.load_parts(&locations, priority).await?.swap_remove(block_index - block_indexes.start).into_block())
    }

    /// The first entries of `slice`, with their values. `slice` is of the block `block_index`.
    async fn load_values(&self, block_index: usize, slice: BlockSlice) -> Result<BlockSlice, TableError> {
        let ScanRequest { is_reverse, limit, .. } = *self.request;
        let max_entry_count = if self.is_sequential { usize::MAX } else { limit.max(1) };
        let indexes = take_first(slice.indexes.clone(), is_reverse, max_entry_count);
        let indexes = take_entries(&slice.block, indexes, is_reverse, MAX_JOINED_VALUE_BYTES);
        let extents = locate_values(&slice.block, self.index.get_extent(block_index), indexes.clone());
        let locations: Vec<_> = extents.into_iter().map(PartLocation::from_value).collect();
        let parts = if self.is_sequential || locations.iter().any(|location| self.table.has_readahead(location.extent))
        {
            let (direction, mut parts) = (self.get_direction(), Vec::with_capacity(locations.len()));
            for location in locations {
                parts.push(self.table.load_scanned_part(location, &direction).await?);
            }
            parts
        } else {
            self.table.load_parts(&locations, ReadPriority::Bulk).await?
        };
        let values: Vec<_> = parts.into_iter().map(Part::into_value).collect();
        let is_last = slice.is_last && indexes == slice.indexes;
        Ok(BlockSlice {
            indexes: 0..indexes.len(),
            block: Arc::new(join_values(&slice.block, indexes, &values)),
            is_last,
        })
    }

    fn get_next_blocks(&self, max_count: usize) -> Range<usize> {
        take_first(self.block_indexes.clone(), self.request.is_reverse, max_count)
    }

    fn get_direction(&self) -> ScanDirection {
        let byte_range = self.index.get_byte_range(self.block_indexes.clone());
        ScanDirection { is_reverse: self.request.is_reverse, byte_range }
    }
}

fn take_next<I: DoubleEndedIterator>(items: &mut I, is_reverse: bool) -> Option<I::Item> {
    if is_reverse { items.next_back() } else { items.next() }
}

/// At most `max_count` of `indexes`, the first in scan order.
fn take_first(indexes: Range<usize>, is_reverse: bool, max_count: usize) -> Range<usize> {
    let count = indexes.len().min(max_count);
    if is_reverse { indexes.end - count..indexes.end } else { indexes.start..indexes.start + count }
}
