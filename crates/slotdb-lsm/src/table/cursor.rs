//! Reads a key range of one run from start to end, in large requests that bypass the cache.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use slotdb_format::block::RowBlock;
use slotdb_format::log::StateKey;

use super::index::TableIndex;
use super::section::decode_section;
use super::values::{join_values, locate_values, take_entries};
use super::{ReadPriority, TableError, TableFormat, TableInfo, TableName, TableStore};

/// A cursor holds one response of this size and has `LOOKAHEAD_REQUESTS` more in flight.
const REQUEST_BYTES: u64 = 2 << 20;
const LOOKAHEAD_REQUESTS: usize = 2;
const MAX_JOINED_VALUE_BYTES: usize = 256 << 10;

type Response = BoxFuture<'static, Result<Bytes, TableError>>;

pub struct TableCursor {
    store: Arc<dyn TableStore>,
    start: Option<StateKey>,
    end: Option<StateKey>,
    unopened_tables: VecDeque<(TableName, TableInfo)>,
    /// The index of the first unopened table.
    next_index: Option<Response>,
    table: Option<TablePosition>,
}

/// The entries `indexes` of `rows`, at least one. Every record holds its value.
pub struct CursorBlock {
    pub rows: Arc<RowBlock>,
    pub indexes: Range<usize>,
    pub(super) block_index: usize,
    /// The stored form of `rows`, if a new table can take it unchanged.
    pub(super) stored: Option<Bytes>,
}

struct TablePosition {
    name: TableName,
    format: TableFormat,
    index: TableIndex,
    unread_blocks: Range<usize>,
    /// A block with separated records, its index, and its entries that have not been returned.
    split_block: Option<(RowBlock, usize, Range<usize>)>,
    bytes: SequentialBytes,
}

struct SequentialBytes {
    store: Arc<dyn TableStore>,
    name: TableName,
    buffer: Bytes,
    buffer_offset: u64,
    responses: VecDeque<Response>,
    unrequested: Range<u64>,
}

impl TableCursor {
    pub const MAX_BUFFERED_BYTES: u64 = (1 + LOOKAHEAD_REQUESTS as u64) * REQUEST_BYTES;

    /// `tables` are sorted and do not overlap. The range includes `start` and excludes `end`; `None` is no bound.
    pub fn new(
        store: Arc<dyn TableStore>,
        tables: &[(TableName, TableInfo)],
        start: Option<StateKey>,
        end: Option<StateKey>,
    ) -> Self {
        let overlaps = |(_, info): &&(TableName, TableInfo)| {
            start.as_ref().is_none_or(|start| *start <= info.last_key)
                && end.as_ref().is_none_or(|end| info.first_key < *end)
        };
        let unopened_tables = tables.iter().filter(overlaps).cloned().collect();
        let mut cursor = Self { store, start, end, unopened_tables, next_index: None, table: None };
        cursor.request_next_index();
        cursor
    }

    /// The next entries in ascending order, or `None` at the end. After an error the cursor must be dropped.
    pub async fn read_block(&mut self) -> Result<Option<CursorBlock>, TableError> {
        loop {
            if let Some(table) = &mut self.table
                && let Some(block) = table.read_block(self.start.as_ref(), self.end.as_ref()).await?
            {
                return Ok(Some(block));
            }
            self.table = self.open_next_table().await?;
            if self.table.is_none() {
                return Ok(None);
            }
        }
    }

    fn request_next_index(&mut self) {
        let request_index = |(name, info): &(TableName, TableInfo)| {
            self.store.get_range(*name, info.index.get_range(), ReadPriority::Background)
        };
        self.next_index = self.unopened_tables.front().map(request_index);
    }

    async fn open_next_table(&mut self) -> Result<Option<TablePosition>, TableError> {
        let (Some((name, info)), Some(response)) = (self.unopened_tables.pop_front(), self.next_index.take()) else {
            return Ok(None);
        };
        self.request_next_index();
        let index = TableIndex::decode(&info, &response.await?).map_err(|error| TableError::Damaged(name, error))?;
        let find_block = |key: &StateKey| index.find_block(key.keyspace, &key.key);
        let end_block = self.end.as_ref().map_or(index.get_block_count(), |end| find_block(end) + 1);
        let unread_blocks = self.start.as_ref().map_or(0, find_block)..end_block;
        let unrequested = index.get_byte_range(unread_blocks.clone());
        let (store, buffer_offset) = (self.store.clone(), unrequested.start);
        let bytes = SequentialBytes {
            store,
            name,
            buffer: Bytes::new(),
            buffer_offset,
            responses: VecDeque::new(),
            unrequested,
        };
        Ok(Some(TablePosition { name, format: info.format, index, unread_blocks, split_block: None, bytes }))
    }
}

impl TablePosition {
    async fn read_block(
        &mut self,
        start: Option<&StateKey>,
        end: Option<&StateKey>,
    ) -> Result<Option<CursorBlock>, TableError> {
        loop {
            if let Some(block) = self.join_next_values().await? {
                return Ok(Some(block));
            }
            let Some(block_index) = self.unread_blocks.next() else { return Ok(None) };
            let stored = self.bytes.read_range(self.index.get_extent(block_index).get_range()).await?;
            let rows =
                self.index.decode_block(block_index, &stored).map_err(|error| TableError::Damaged(self.name, error))?;
            let find_bound = |key: &StateKey| rows.find_lower_bound(key.keyspace, &key.key);
            let indexes = start.map_or(0, find_bound)..end.map_or(rows.get_entry_count(), find_bound);
            if rows.has_separated_records() {
                self.split_block = Some((rows, block_index, indexes));
            } else if !indexes.is_empty() {
                let is_reusable = self.format == TableFormat::Format2 && indexes.len() == rows.get_entry_count();
                return Ok(Some(CursorBlock {
                    rows: Arc::new(rows),
                    indexes,
                    block_index,
                    stored: is_reusable.then_some(stored),
                }));
            }
        }
    }

    async fn join_next_values(&mut self) -> Result<Option<CursorBlock>, TableError> {
        let Some((block, block_index, remaining)) = self.split_block.as_mut().filter(|split| !split.2.is_empty())
        else {
            return Ok(None);
        };
        let indexes = take_entries(block, remaining.clone(), false, MAX_JOINED_VALUE_BYTES);
        remaining.start = indexes.end;
        let mut values = Vec::new();
        for extent in locate_values(block, self.index.get_extent(*block_index), indexes.clone()) {
            let stored = self.bytes.read_range(extent.get_range()).await?;
            values
                .push(decode_section(&stored, extent.checksum).map_err(|error| TableError::Damaged(self.name, error))?);
        }
        Ok(Some(CursorBlock {
            indexes: 0..indexes.len(),
            rows: Arc::new(join_values(block, indexes, &values)),
            block_index: *block_index,
            stored: None,
        }))
    }
}

impl SequentialBytes {
    /// `range` starts at or after the end of the previous one.
    async fn read_range(&mut self, range: Range<u64>) -> Result<Bytes, TableError> {
        while self.get_buffer_end() <= range.start {
            self.advance_buffer().await?;
        }
        let (start, length) = ((range.start - self.buffer_offset) as usize, (range.end - range.start) as usize);
        if range.end <= self.get_buffer_end() {
            return Ok(self.buffer.slice(start..start + length));
        }
        let mut joined = Vec::with_capacity(length);
        joined.extend_from_slice(&self.buffer[start..]);
        while joined.len() < length {
            self.advance_buffer().await?;
            joined.extend_from_slice(&self.buffer[..self.buffer.len().min(length - joined.len())]);
        }
        Ok(joined.into())
    }

    fn get_buffer_end(&self) -> u64 {
        self.buffer_offset + self.buffer.len() as u64
    }

    async fn advance_buffer(&mut self) -> Result<(), TableError> {
        (self.buffer_offset, self.buffer) = (self.get_buffer_end(), Bytes::new());
        while self.responses.len() <= LOOKAHEAD_REQUESTS && !self.unrequested.is_empty() {
            let range = self.unrequested.start..self.unrequested.end.min(self.unrequested.start + REQUEST_BYTES);
            self.unrequested.start = range.end;
            self.responses.push_back(self.store.get_range(self.name, range, ReadPriority::Background));
        }
        self.buffer = self.responses.pop_front().expect("the index places every extent before its own").await?;
        Ok(())
    }
}
