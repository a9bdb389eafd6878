//! One page of a table or of an index.

use std::ops::{ControlFlow, Range};

use futures::future::try_join_all;
use slotdb_format::block::{Record, RowBlock};
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::limits::{MAX_PAGE_BYTES, MAX_PAGE_ROWS};
use slotdb_format::log::StateKey;
use slotdb_format::lost_value::require_intact_value;
use slotdb_format::model::{Insert, InvalidInput, KeyRange, Query, Selection};
use slotdb_format::wire::{EncodedPage, Refusal, RequestError};
use slotdb_lsm::table::ReadPriority;
use slotdb_lsm::{BaseReader, HeaderReader, LoadError, PageCache, ScanRequest, Scanner, break_if, yield_once};

use super::page::{MAX_SCANNED_BYTES, PageBuilder};
use super::rows::{MAX_CONCURRENT_LOOKUPS, ReserveBytes, RowReader, UnfoldedRecords};
use crate::Snapshot;
use crate::base_reads::{MAX_CONCURRENT_READS, select_priority};
use crate::catalog::Table;
use crate::catalog::index::{Index, create_entry_value};

/// Index entries whose rows are read together, once the page has shown the size of its rows.
const MAX_RESOLVED_ENTRIES: usize = 16 * MAX_CONCURRENT_LOOKUPS;

impl Snapshot {
    /// Answers `Query::Scan` without decoding its rows. `reserve_bytes` is as for [`Self::execute_bounded_query`].
    pub async fn execute_scan(
        &self,
        query: &Query,
        unfolded: &[Insert],
        reserve_bytes: ReserveBytes<'_>,
    ) -> Result<EncodedPage, RequestError> {
        let Query::Scan { table, index, range, is_reverse, limit, selection } = query else {
            return Err(InvalidInput::new("the query is not a scan").into());
        };
        let table = self.catalog.get_table(table)?;
        let index = index.as_ref().map(|name| table.get_ready_index(name)).transpose()?;
        let keyspace = index.map_or(table.keyspace, |index| index.keyspace);
        let request = ScanRequest { keyspace, range: range.clone(), is_reverse: *is_reverse, limit: *limit as usize };
        let unfolded = self.collect_unfolded_records(unfolded);
        let is_plain = index.is_none() && selection.is_none() && unfolded.keys().all(|key| key.keyspace != keyspace);
        if let Some(pages) = self.stack.pages.as_deref().filter(|_| is_plain) {
            return self.scan_with_cache(pages, &request, reserve_bytes).await;
        }
        let builder = PageBuilder::new(selection.as_deref(), request.limit);
        let Some(index) = index else {
            // A tombstone whose key a purge has hashed hides nothing from a scan.
            let unfolded = match !unfolded.is_empty() && self.catalog.get_purge_position() > Position(0) {
                true => Box::pin(self.select_unstored_records(keyspace, &unfolded)).await?,
                false => unfolded,
            };
            return Box::pin(self.scan_rows(&request, &unfolded, builder, reserve_bytes)).await;
        };
        let unfolded_entries = Box::pin(self.collect_unfolded_entries(index, table, &unfolded)).await?;
        // An entry expires with its row, so a count without a filter reads no row.
        if builder.page.counted_rows.is_some() && !builder.reads_values {
            return Box::pin(self.scan_rows(&request, &unfolded_entries, builder, reserve_bytes)).await;
        }
        if let Some(selection) = selection.as_deref().filter(|selection| index.covers_selection(selection))
            && let Some(page) =
                Box::pin(self.scan_included_fields(&request, &unfolded_entries, selection, reserve_bytes)).await?
        {
            return Ok(page);
        }
        let scanner = self.create_merging_scanner(&*self.stack.checkpoint.reader, &request, &unfolded_entries);
        let priority = select_priority(if builder.returns_every_row { request.limit } else { MAX_PAGE_ROWS });
        let reader = RowReader { snapshot: self, unfolded: &unfolded, priority, reserve_bytes };
        Box::pin(scan_index(scanner, (table, request.limit), reader, builder)).await
    }

    /// `request` is a range of an index. Each row of the page is an entry; see `Row::get_indexed_key`.
    pub async fn scan_index_entries(&self, request: &ScanRequest) -> Result<EncodedPage, RequestError> {
        self.scan_rows(request, &UnfoldedRecords::new(), PageBuilder::new(None, request.limit), &mut |_| true).await
    }

    async fn scan_with_cache(
        &self,
        pages: &PageCache,
        request: &ScanRequest,
        reserve_bytes: ReserveBytes<'_>,
    ) -> Result<EncodedPage, RequestError> {
        let Some(page) = pages.read_page(request, self.get_visible_layers(), (self.position, self.time)) else {
            let builder = PageBuilder::new(None, request.limit);
            let page = Box::pin(self.scan_rows(request, &UnfoldedRecords::new(), builder, reserve_bytes)).await?;
            pages.insert_page(request, (self.position, self.time), &page);
            return Ok(page);
        };
        // The blocks stay warm for the scan that follows an eviction.
        let KeyRange { start, end } = &request.range;
        let (first_key, last_key) = match &page.remaining {
            Some(remaining) if request.is_reverse => (&remaining.end, end),
            Some(remaining) => (start, &remaining.start),
            None => (start, end),
        };
        self.stack.checkpoint.reader.record_scan(request.keyspace, first_key, last_key);
        reserve_bytes(page.get_size_bytes()).then_some(page).ok_or(Refusal::Overloaded.into())
    }

    async fn scan_rows(
        &self,
        request: &ScanRequest,
        unfolded: &UnfoldedRecords,
        mut builder: PageBuilder<'_>,
        reserve_bytes: ReserveBytes<'_>,
    ) -> Result<EncodedPage, RequestError> {
        let header_reader = HeaderReader(&*self.stack.checkpoint.reader);
        let reader = if builder.reads_values { header_reader.0 } else { &header_reader };
        let (mut scanner, mut is_reserved) = (self.create_merging_scanner(reader, request, unfolded), true);
        let mut lost_row = None;
        let last_key = if builder.page.counted_rows.is_some() && !builder.reads_values {
            let count = |block: &RowBlock, indexes| {
                let (row_count, visible_until) = block.count_rows(indexes, self.time);
                builder.count_rows(row_count, visible_until);
                ControlFlow::Continue(())
            };
            scanner.visit_ranges(count).await?
        } else {
            let visit = |block: &RowBlock, indexes: Range<usize>| {
                let last_index = indexes.end - 1;
                let lost_index =
                    builder.reads_values.then(|| block.find_lost_row(indexes.clone(), self.time)).flatten();
                let indexes = indexes.start..lost_index.unwrap_or(indexes.end);
                builder.visit_candidates(block, indexes, |builder, index| {
                    if self.time < block.get_visible_until(index) {
                        is_reserved = builder.page.counted_rows.is_some()
                            || reserve_bytes(builder.page.get_size_bytes() + block.get_encoded_entry(index).len());
                        if is_reserved {
                            builder.add_entry(block, index);
                        }
                    }
                    break_if(!is_reserved || builder.is_full())
                })?;
                // No filter can tell whether that row passes.
                lost_row =
                    lost_index.and_then(|index| block.get_record(index)?.into_row(block.share_key(index), self.time));
                break_if(builder.is_full() || lost_row.is_some()).map_break(|()| last_index)
            };
            scanner.visit_ranges(visit).await?
        };
        if !is_reserved {
            return Err(Refusal::Overloaded.into());
        }
        if let Some(row) = lost_row {
            let table =
                self.catalog.get_table_name(request.keyspace).expect("only the row of a table has a lost value");
            require_intact_value(table, row.key.as_bytes(), &row.value)?;
        }
        builder.page.remaining = scanner.finish(last_key.as_ref());
        Ok(builder.page)
    }

    /// Reads no row. `None` if an entry of the page does not include its row's fields.
    async fn scan_included_fields(
        &self,
        request: &ScanRequest,
        unfolded_entries: &UnfoldedRecords,
        selection: &Selection,
        reserve_bytes: ReserveBytes<'_>,
    ) -> Result<Option<EncodedPage>, RequestError> {
        let mut scanner = self.create_merging_scanner(&*self.stack.checkpoint.reader, request, unfolded_entries);
        let (mut builder, mut is_reserved, mut is_covered) =
            (PageBuilder::new(Some(selection), request.limit), true, true);
        let visit = |block: &RowBlock, index| {
            is_reserved = reserve_bytes(builder.page.get_size_bytes() + block.get_encoded_entry(index).len());
            let entry = block.get_record(index).and_then(|record| record.into_row(block.share_key(index), self.time));
            match entry.map(|entry| entry.get_included_row()) {
                Some(Some(row)) => builder.add_row(row),
                Some(None) => is_covered = false,
                None => {}
            }
            break_if(!is_reserved || !is_covered || builder.is_full())
        };
        let last_key = scanner.visit_entries(visit).await?;
        if !is_reserved {
            return Err(Refusal::Overloaded.into());
        }
        builder.page.remaining = scanner.finish(last_key.as_ref());
        Ok(is_covered.then_some(builder.page))
    }

    /// `unfolded` is merged in as the oldest source.
    fn create_merging_scanner<'a>(
        &'a self,
        reader: &'a dyn BaseReader,
        request: &'a ScanRequest,
        unfolded: &UnfoldedRecords,
    ) -> Scanner<'a> {
        let mut scanner = Scanner::new(self.get_visible_layers(), self.position, reader, request)
            .with_value_source(&self.stack.values)
            .with_byte_limit(MAX_SCANNED_BYTES);
        if !unfolded.is_empty() {
            let records = unfolded.iter().filter(|(key, _)| key.keyspace == request.keyspace);
            let records = records.map(|(key, record)| (&key.key, record));
            scanner.add_oldest_block(RowBlock::from_records(request.keyspace, records));
        }
        scanner
    }

    /// The entries that the visible unfolded rows will have in `index`.
    async fn collect_unfolded_entries(
        &self,
        index: &Index,
        table: &Table,
        unfolded: &UnfoldedRecords,
    ) -> Result<UnfoldedRecords, LoadError> {
        let records = self.select_unstored_records(table.keyspace, unfolded).await?;
        let create_entry = |(key, record): (StateKey, Record)| {
            let entry_key = index.create_entry_key(&key.key, record.value.get_live_value(self.time)?).ok()??;
            Some((entry_key, Record { version: record.version, value: create_entry_value(&key.key, None) }))
        };
        Ok(records.into_iter().filter_map(create_entry).collect())
    }

    /// Those of `unfolded` in `keyspace` whose keys have neither a row nor a tombstone.
    async fn select_unstored_records(
        &self,
        keyspace: KeyspaceId,
        unfolded: &UnfoldedRecords,
    ) -> Result<UnfoldedRecords, LoadError> {
        let unfolded: Vec<_> = unfolded.iter().filter(|(key, _)| key.keyspace == keyspace).collect();
        let mut records = UnfoldedRecords::new();
        for chunk in unfolded.chunks(MAX_CONCURRENT_READS) {
            let priority = select_priority(unfolded.len());
            let lookups: Vec<_> = chunk.iter().map(|(key, _)| self.has_record(key, priority)).collect();
            for (&(key, record), is_stored) in chunk.iter().zip(try_join_all(lookups).await?) {
                records.extend((!is_stored).then(|| (key.clone(), record.clone())));
            }
            yield_once().await;
        }
        Ok(records)
    }

    async fn has_record(&self, key: &StateKey, priority: ReadPriority) -> Result<bool, LoadError> {
        match self.get_from_memory(key) {
            Some(record) => Ok(record.is_some()),
            None => Ok(self.stack.checkpoint.reader.get_header(key, priority).await?.is_some()),
        }
    }
}

/// The page has the rows of `table` that the entries of `scanner` point to, at most `limit`.
async fn scan_index(
    mut scanner: Scanner<'_>,
    (table, limit): (&Table, usize),
    mut reader: RowReader<'_>,
    mut builder: PageBuilder<'_>,
) -> Result<EncodedPage, RequestError> {
    let (time, mut read_count, mut read_bytes) = (reader.snapshot.time, 0, 0);
    let last_key = 'page: loop {
        let held_bytes = builder.page.get_size_bytes();
        let free_bytes = MAX_PAGE_BYTES.saturating_sub(held_bytes);
        // Each group waits for the bucket, so it should fill the page.
        let group_size =
            (free_bytes * read_count / usize::max(read_bytes, 1)).clamp(MAX_CONCURRENT_LOOKUPS, MAX_RESOLVED_ENTRIES);
        let max_read_count = if builder.returns_every_row { limit } else { MAX_PAGE_ROWS };
        let (mut entry_keys, mut row_keys) = (Vec::new(), Vec::new());
        let visit = |block: &RowBlock, index| {
            let entry = block.get_record(index).and_then(|record| record.into_row(block.share_key(index), time));
            if let Some(entry) = entry {
                row_keys.push(StateKey { keyspace: table.keyspace, key: entry.get_indexed_key() });
                entry_keys.push(entry.key);
            }
            break_if(row_keys.len() >= group_size.min(max_read_count - read_count))
        };
        let last_key = scanner.visit_entries(visit).await?;
        let mut found_rows = reader.find_rows(&row_keys, held_bytes).await?;
        let mut group_bytes = 0;
        // An encoded row is larger than its key and value, so a page of whole rows ends with one of these.
        found_rows.retain(|row| {
            let is_read = group_bytes <= free_bytes;
            group_bytes += if is_read { row.get_byte_count() } else { 0 };
            is_read
        });
        let row_count = found_rows.len();
        (read_count, read_bytes) = (read_count + row_count, read_bytes + group_bytes);
        let rows = reader.read_values(&row_keys, found_rows, held_bytes).await?;
        for (index, (entry_key, row)) in entry_keys.iter().zip(rows).enumerate() {
            let describe_damage = || format!("index entry {entry_key} has no row; drop the index and create it again");
            let row = row.ok_or_else(|| LoadError(describe_damage()))?;
            if builder.reads_values {
                require_intact_value(&table.name, row.key.as_bytes(), &row.value)?;
            }
            builder.add_row(row);
            if index + 1 < entry_keys.len() && (builder.is_full() || index + 1 == row_count) {
                break 'page Some(entry_key.as_bytes().clone());
            }
        }
        let is_exhausted =
            read_count >= max_read_count || read_bytes > MAX_SCANNED_BYTES || scanner.has_reached_byte_limit();
        if last_key.is_none() || builder.is_full() || is_exhausted {
            break last_key;
        }
        yield_once().await;
    };
    builder.page.remaining = scanner.finish(last_key.as_ref());
    Ok(builder.page)
}
