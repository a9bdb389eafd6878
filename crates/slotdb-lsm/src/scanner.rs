//! Scans: a merge of one cursor for each source, in which the newest source of a key wins.
//!
//! A cursor holds one block at a time, so locks, reference counts and allocations are paid for each
//! block, not for each row. The next block of a source is read only if the scan reaches it.
//!
//! At a row whose value is in a segment, a second merge of headers finds the rows that the scan will reach next. So
//! one request reads their values, and none is read for a row that is hidden or beyond the page.

use std::cmp::{Ordering, Reverse};
use std::collections::VecDeque;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use slotdb_format::block::{BlockSlice, RowBlock};
use slotdb_format::ids::Position;
use slotdb_format::key_prefix::KeyPrefix;
use slotdb_format::limits::MAX_PAGE_BYTES;
use slotdb_format::log::StateKey;
use slotdb_format::model::KeyRange;

use super::layer::{Layer, Unsorted};
use super::run::{get_remaining_range, get_successor};
use super::segments::{ValueRequest, ValueSource};
use super::{BaseReader, HeaderReader, LoadError, ScanPage, ScanRequest, yield_once};
use crate::base::{ReadDepth, ReadPriority};

/// A source is read sequentially once the scan has crossed this many of its blocks.
const SEQUENTIAL_BLOCK_COUNT: usize = 4;
/// A scan yields to its executor each time it has crossed blocks of this total size.
const YIELD_INTERVAL_BYTES: usize = 128 << 10;
/// One lookahead reads the referenced values of the scan's limit of rows, and each later one of twice as many, up to this.
const MAX_LOOKAHEAD_ROWS: usize = 16_384;
/// A lookahead of at most this many values waits behind no large read.
const MAX_INTERACTIVE_VALUES: usize = 16;

pub struct Scanner<'a> {
    /// Newest first. These are the first sources, and the runs of `reader` follow.
    layers: &'a [Arc<Layer>],
    position: Position,
    reader: &'a dyn BaseReader,
    request: &'a ScanRequest,
    /// In scan order of their keys; for equal keys, newest first.
    cursors: Vec<Cursor>,
    /// The sources whose next block must be read before the merge continues.
    seeks: Vec<Seek>,
    bytes_since_yield: usize,
    /// How much more of its sources' blocks the scan may cross.
    remaining_bytes: usize,
    value_source: Option<&'a ValueSource>,
    /// The next referenced rows in scan order, each as a block of one entry with its value.
    inlined_rows: VecDeque<RowBlock>,
    lookahead_count: u32,
}

/// Why a merge has stopped before the end of its blocks.
enum Interruption {
    /// The visitor or the byte limit has ended it at this key.
    Finished(Bytes),
    /// The first cursor is at a referenced row whose value has not been read.
    NeedsValues,
}

struct Seek {
    source_index: usize,
    crossed_block_count: usize,
    /// What the source has not given yet.
    request: ScanRequest,
}

struct Cursor {
    source_index: usize,
    crossed_block_count: usize,
    slice: BlockSlice,
    index: usize,
    key_prefix: KeyPrefix,
}

/// The first records of a checkpoint in a range. A page has at least one unless it is complete.
pub async fn scan_records(reader: &dyn BaseReader, request: &ScanRequest) -> Result<ScanPage, LoadError> {
    let (mut records, mut page_bytes) = (Vec::new(), 0);
    let mut scanner = Scanner::new(&[], Position(0), reader, request);
    let visit = |block: &RowBlock, index| {
        let Some(record) = block.get_record(index) else { return ControlFlow::Continue(()) };
        records.push((block.share_key(index), record));
        page_bytes += block.get_encoded_entry(index).len();
        break_if(records.len() >= request.limit || page_bytes >= MAX_PAGE_BYTES)
    };
    let last_key = scanner.visit_entries(visit).await?;
    scanner.finish(last_key.as_ref());
    Ok(ScanPage { records, is_complete: last_key.is_none() })
}

impl<'a> Scanner<'a> {
    pub fn new(
        layers: &'a [Arc<Layer>],
        position: Position,
        reader: &'a dyn BaseReader,
        request: &'a ScanRequest,
    ) -> Self {
        let source_count = if request.range.is_empty() { 0 } else { layers.len() + reader.get_run_count() };
        let create_seek = |source_index| Seek { source_index, crossed_block_count: 0, request: request.clone() };
        let seeks = (0..source_count).map(create_seek).collect();
        let cursors = Vec::with_capacity(source_count);
        Self {
            layers,
            position,
            reader,
            request,
            cursors,
            seeks,
            bytes_since_yield: 0,
            remaining_bytes: usize::MAX,
            value_source: None,
            inlined_rows: VecDeque::new(),
            lookahead_count: 0,
        }
    }

    /// Without it, a scan of values fails at a row whose value is in a segment.
    pub fn with_value_source(self, value_source: &'a ValueSource) -> Self {
        Self { value_source: Some(value_source), ..self }
    }

    /// Makes every visit break once the scan has crossed blocks of `byte_limit`, hidden entries included.
    pub fn with_byte_limit(self, byte_limit: usize) -> Self {
        Self { remaining_bytes: byte_limit, ..self }
    }

    /// Reads ahead from the first block on, for a caller whose later scans continue this one.
    pub fn with_readahead(mut self) -> Self {
        self.seeks.iter_mut().for_each(|seek| seek.crossed_block_count = SEQUENTIAL_BLOCK_COUNT);
        self
    }

    #[inline]
    pub fn has_reached_byte_limit(&self) -> bool {
        self.remaining_bytes == 0
    }

    /// Adds a source that is older than all others.
    pub fn add_oldest_block(&mut self, block: RowBlock) {
        if let Some(slice) = BlockSlice::new(Arc::new(block), self.request.keyspace, &self.request.range, true) {
            self.add_cursor(usize::MAX, 0, slice);
        }
    }

    /// Calls `visit` with the newest entry of each further key until it breaks. Returns the key at
    /// which it did, unless no entry can follow.
    pub async fn visit_entries(
        &mut self,
        mut visit: impl FnMut(&RowBlock, usize) -> ControlFlow<()>,
    ) -> Result<Option<Bytes>, LoadError> {
        self.visit_ranges(|block, indexes| visit_each_entry(block, indexes, &mut visit)).await
    }

    /// As [`Self::visit_entries`], with consecutive entries of one block at a time. `visit` breaks with the index of
    /// the last entry that it has covered. In a reverse scan, each range has one entry.
    pub async fn visit_ranges(
        &mut self,
        mut visit: impl FnMut(&RowBlock, Range<usize>) -> ControlFlow<usize>,
    ) -> Result<Option<Bytes>, LoadError> {
        while !self.is_finished() {
            self.read_blocks().await?;
            match self.merge_blocks(&mut visit).break_value() {
                Some(Interruption::Finished(last_key)) => return Ok((!self.is_finished()).then_some(last_key)),
                Some(Interruption::NeedsValues) => Box::pin(self.read_next_values()).await?,
                None => {}
            }
        }
        Ok(None)
    }

    /// Fills `inlined_rows`, from the row of the first cursor on.
    async fn read_next_values(&mut self) -> Result<(), LoadError> {
        let source =
            self.value_source.ok_or_else(|| LoadError("a scan cannot read a value in a segment".to_owned()))?;
        let (mut request, first_key) = (self.request.clone(), self.cursors[0].get_key());
        match request.is_reverse {
            true => request.range.end = get_successor(first_key),
            false => request.range.start = Bytes::copy_from_slice(first_key),
        }
        let max_row_count =
            request.limit.saturating_mul(2usize.saturating_pow(self.lookahead_count)).min(MAX_LOOKAHEAD_ROWS);
        self.lookahead_count += 1;
        let (mut rows, mut row_count, mut value_bytes) = (Vec::new(), 0, 0);
        let mut visit = |block: &RowBlock, index| {
            if let Some(byte_count) = block.get_header(index).and_then(|header| header.value_bytes) {
                (row_count, value_bytes) = (row_count + 1, value_bytes + byte_count);
            }
            rows.extend(block.get_referenced_record(index).map(|record| (block.share_key(index), record)));
            break_if(row_count >= max_row_count || value_bytes > MAX_PAGE_BYTES)
        };
        let reader = HeaderReader(self.reader);
        let mut lookahead = Scanner::new(self.layers, self.position, &reader, &request).with_byte_limit(MAX_PAGE_BYTES);
        while !lookahead.is_finished() {
            lookahead.read_blocks().await?;
            if lookahead.merge_blocks(&mut |block, indexes| visit_each_entry(block, indexes, &mut visit)).is_break() {
                break;
            }
        }
        let keyspace = request.keyspace;
        let requests = Vec::from_iter(
            rows.iter().map(|(key, record)| ValueRequest::for_row(&StateKey { keyspace, key: key.clone() }, record)),
        );
        let priority = if rows.len() > MAX_INTERACTIVE_VALUES { ReadPriority::Bulk } else { ReadPriority::Interactive };
        for ((key, record), value) in rows.into_iter().zip(source.read_values(&requests, priority).await?) {
            self.inlined_rows
                .push_back(RowBlock::from_records(keyspace, [(&key, &record.with_value(value))].into_iter()));
        }
        Ok(())
    }

    /// Ends a scan that has covered its range up to `last_key`, or all of it. Returns the remainder.
    pub fn finish(self, last_key: Option<&Bytes>) -> Option<KeyRange> {
        let ScanRequest { keyspace, range, is_reverse, .. } = self.request;
        match last_key {
            Some(last_key) if *is_reverse => self.reader.record_scan(*keyspace, last_key, &range.end),
            _ => self.reader.record_scan(*keyspace, &range.start, last_key.unwrap_or(&range.end)),
        }
        get_remaining_range(range, last_key?, *is_reverse)
    }

    fn is_finished(&self) -> bool {
        self.cursors.is_empty() && self.seeks.is_empty()
    }

    async fn read_blocks(&mut self) -> Result<(), LoadError> {
        if self.bytes_since_yield >= YIELD_INTERVAL_BYTES {
            self.bytes_since_yield = 0;
            yield_once().await;
        }
        let (layers, reader) = (self.layers, self.reader);
        let mut seeks = std::mem::take(&mut self.seeks);
        // Oldest first, so that each layer knows the next key of the sources below it.
        seeks.sort_unstable_by_key(|seek| Reverse(seek.source_index));
        let run_seeks = &seeks[..seeks.partition_point(|seek| seek.source_index >= layers.len())];
        let mut reads = run_seeks.iter().map(|seek| {
            let is_sequential = seek.crossed_block_count >= SEQUENTIAL_BLOCK_COUNT;
            reader.read_block(seek.source_index - layers.len(), &seek.request, is_sequential)
        });
        // After the first blocks there is usually one read, which needs no join.
        let only_slice = match reads.len() {
            1 if let Some(read) = reads.next() => Some(read.await?),
            _ => None,
        };
        let mut run_slices = only_slice.into_iter().chain(try_join_all(reads).await?);
        for seek in seeks.drain(..) {
            let slice = match run_slices.next() {
                Some(slice) => slice,
                None => self.read_layer_block(&seek).await,
            };
            slice.into_iter().for_each(|slice| self.add_cursor(seek.source_index, seek.crossed_block_count, slice));
        }
        self.seeks = seeks;
        Ok(())
    }

    /// Every older source has a cursor or has ended.
    async fn read_layer_block(&self, seek: &Seek) -> Option<BlockSlice> {
        let older_key = self.cursors.iter().find(|cursor| cursor.source_index > seek.source_index).map(Cursor::get_key);
        loop {
            match self.layers[seek.source_index].read_block(&seek.request, self.position, older_key) {
                Ok(slice) => return slice,
                Err(Unsorted) => yield_once().await,
            }
        }
    }

    /// Continues when a source needs its next block, or when all have ended.
    fn merge_blocks(
        &mut self,
        visit: &mut impl FnMut(&RowBlock, Range<usize>) -> ControlFlow<usize>,
    ) -> ControlFlow<Interruption> {
        while self.seeks.is_empty() && !self.cursors.is_empty() {
            self.visit_run(visit)?;
            let [first, others @ ..] = &self.cursors[..] else { unreachable!("a run ends before its block") };
            let (block, inlined);
            let index = if first.slice.block.get_referenced_record(first.index).is_some()
                && self.reader.get_read_depth() == ReadDepth::Values
            {
                let Some(row) = self.inlined_rows.pop_front() else {
                    return ControlFlow::Break(Interruption::NeedsValues);
                };
                assert_eq!(row.get_key(0), first.get_key(), "a lookahead finds the rows that its scan visits");
                self.remaining_bytes = self.remaining_bytes.saturating_sub(row.get_memory_bytes());
                inlined = row;
                block = &inlined;
                0
            } else {
                block = &*first.slice.block;
                first.index
            };
            let is_last = visit(block, index..index + 1).is_break() || self.has_reached_byte_limit();
            let flow =
                break_if(is_last).map_break(|()| Interruption::Finished(Bytes::copy_from_slice(first.get_key())));
            let hidden_count = others.iter().take_while(|other| first.compare_key(other).is_eq()).count();
            (0..hidden_count + 1).rev().for_each(|index| self.advance_cursor(index));
            flow?;
        }
        ControlFlow::Continue(())
    }

    /// Visits the entries of the first cursor that its next entry shows to precede all other cursors. They need no merge.
    #[inline]
    fn visit_run(
        &mut self,
        visit: &mut impl FnMut(&RowBlock, Range<usize>) -> ControlFlow<usize>,
    ) -> ControlFlow<Interruption> {
        let [first, others @ ..] = &mut self.cursors[..] else { return ControlFlow::Continue(()) };
        let block = &*first.slice.block;
        if self.request.is_reverse || self.remaining_bytes == 0 || block.has_referenced_records() {
            return ControlFlow::Continue(());
        }
        let is_first = |index: &usize| {
            let precedes =
                |other: &Cursor| block.get_key_prefix(*index).compare(other.key_prefix, || Ordering::Equal).is_lt();
            others.first().is_none_or(precedes)
        };
        let last_index = first.slice.indexes.end - 1;
        let end = match is_first(&last_index) {
            true => last_index,
            false => (first.index + 1..last_index).take_while(is_first).last().unwrap_or(first.index),
        };
        if end == first.index {
            return ControlFlow::Continue(());
        }
        let flow = visit(block, first.index..end);
        first.index = flow.break_value().map_or(end, |index| index + 1);
        first.key_prefix = block.get_key_prefix(first.index);
        flow.map_break(|index| Interruption::Finished(Bytes::copy_from_slice(block.get_key(index))))
    }

    /// The cursors after `index` are in order, and those before it do not follow it.
    #[inline(always)]
    fn advance_cursor(&mut self, index: usize) {
        let cursor = &mut self.cursors[index];
        let next_index = if self.request.is_reverse { cursor.index.wrapping_sub(1) } else { cursor.index + 1 };
        if !cursor.slice.indexes.contains(&next_index) {
            return self.remove_cursor(index);
        }
        (cursor.index, cursor.key_prefix) = (next_index, cursor.slice.block.get_key_prefix(next_index));
        self.reorder_cursor(index);
    }

    fn remove_cursor(&mut self, index: usize) {
        let cursor = self.cursors.remove(index);
        if !cursor.slice.is_last {
            let mut request = self.request.clone();
            match request.is_reverse {
                true => request.range.end = Bytes::copy_from_slice(cursor.get_key()),
                false => request.range.start = get_successor(cursor.get_key()),
            }
            self.bytes_since_yield += cursor.slice.block.get_memory_bytes();
            self.remaining_bytes = self.remaining_bytes.saturating_sub(cursor.slice.block.get_memory_bytes());
            let (source_index, crossed_block_count) = (cursor.source_index, cursor.crossed_block_count + 1);
            self.seeks.extend((!request.range.is_empty()).then_some(Seek {
                source_index,
                crossed_block_count,
                request,
            }));
        }
    }

    fn add_cursor(&mut self, source_index: usize, crossed_block_count: usize, slice: BlockSlice) {
        let index = if self.request.is_reverse { slice.indexes.end - 1 } else { slice.indexes.start };
        let key_prefix = slice.block.get_key_prefix(index);
        self.cursors.insert(0, Cursor { source_index, crossed_block_count, slice, index, key_prefix });
        self.reorder_cursor(0);
    }

    /// Moves one cursor past those that precede it. It usually stays, because neighbouring keys tend to share a source.
    #[inline(always)]
    fn reorder_cursor(&mut self, mut index: usize) {
        while let [cursor, next, ..] = &mut self.cursors[index..] {
            let ordering = if self.request.is_reverse { next.compare_key(cursor) } else { cursor.compare_key(next) };
            if ordering.then(cursor.source_index.cmp(&next.source_index)).is_lt() {
                return;
            }
            std::mem::swap(cursor, next);
            index += 1;
        }
    }
}

impl Cursor {
    fn get_key(&self) -> &[u8] {
        self.slice.block.get_key(self.index)
    }

    #[inline]
    fn compare_key(&self, other: &Self) -> Ordering {
        self.key_prefix.compare(other.key_prefix, || self.get_key().cmp(other.get_key()))
    }
}

#[inline]
pub fn break_if(condition: bool) -> ControlFlow<()> {
    if condition { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
}

#[inline]
fn visit_each_entry(
    block: &RowBlock,
    mut indexes: Range<usize>,
    visit: &mut impl FnMut(&RowBlock, usize) -> ControlFlow<()>,
) -> ControlFlow<usize> {
    indexes.try_for_each(|index| visit(block, index).map_break(|()| index))
}
