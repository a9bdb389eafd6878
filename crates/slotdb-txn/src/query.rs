//! Gets, scans and listings on a snapshot.
//!
//! A reader's unfolded insert is visible, with version 0, if its table is direct and the snapshot
//! has neither a row nor a tombstone under its key. That is the state its fold will produce.

use std::collections::BTreeMap;

use slotdb_format::block::{Record, RowBlock};
use slotdb_format::codec::decode_value;
use slotdb_format::ids::Position;
use slotdb_format::limits::{MAX_GET_BYTES, MAX_PAGE_BYTES};
use slotdb_format::log::{StateKey, StoredValue};
use slotdb_format::model::{Insert, InvalidInput, Key, KeyRange, Name, Query, QueryResult, ReadResponse, Row};
use slotdb_format::wire::{EncodedPage, RequestError};
use slotdb_lsm::{LoadError, ScanRequest, Scanner, break_if, yield_once};

use super::Snapshot;
use super::catalog::Table;
use super::index::{Index, create_entry_value};
use super::keyspace::{CONFLICTS, create_ordered_key};
use super::load::MAX_CONCURRENT_READS;

/// The initial size of a page's buffer is this much for each row of its limit, up to `MAX_INITIAL_ROWS`.
const INITIAL_ROW_BYTES: usize = 64;
const MAX_INITIAL_ROWS: usize = 256;
/// Index entries whose rows are read together.
const MAX_RESOLVED_ENTRIES: usize = 2 * MAX_CONCURRENT_READS;
/// A page ends early once it has skipped this many deleted or expired keys.
const MAX_SKIPPED_KEYS: usize = 100_000;

type UnfoldedRecords = BTreeMap<StateKey, Record>;

/// How the entries of an index scan are resolved to rows.
#[derive(Clone, Copy)]
struct RowSource<'a> {
    table: &'a Table,
    unfolded: &'a UnfoldedRecords,
}

impl Snapshot {
    /// Answers every query but `Changes`. A `LoadError` becomes `Refusal::Unavailable`.
    pub async fn execute_query(&self, query: &Query, unfolded: &[Insert]) -> Result<ReadResponse, RequestError> {
        let result = match query {
            Query::Get { keys } => {
                QueryResult::Rows(self.execute_get(keys, &self.collect_unfolded_records(unfolded)).await?)
            }
            Query::Scan { .. } => {
                let (rows, remaining) = self.execute_scan(query, unfolded).await?.into_rows();
                QueryResult::Page { rows, remaining }
            }
            Query::Tables => QueryResult::Tables(self.catalog.list_tables()),
            Query::Conflicts { after, limit } => {
                let range = KeyRange { start: create_ordered_key((*after + 1).0, &[]), ..KeyRange::all() };
                let request = ScanRequest { keyspace: CONFLICTS, range, is_reverse: false, limit: *limit as usize };
                let (rows, _) = self.scan_rows(&request, &UnfoldedRecords::new()).await?.into_rows();
                let conflicts = rows.iter().map(|row| decode_value(row.value.as_bytes())).collect::<Result<_, _>>();
                QueryResult::Conflicts(conflicts.map_err(|error| LoadError(error.to_string()))?)
            }
            Query::Changes { .. } => return Err(InvalidInput::new("changes cannot be read from a snapshot").into()),
        };
        Ok(ReadResponse { position: self.position, time: self.time, result })
    }

    /// Answers `Query::Scan` without decoding its rows.
    pub async fn execute_scan(&self, query: &Query, unfolded: &[Insert]) -> Result<EncodedPage, RequestError> {
        let Query::Scan { table, index, range, is_reverse, limit } = query else {
            return Err(InvalidInput::new("the query is not a scan").into());
        };
        let table = self.catalog.get_table(table)?;
        let index = index.as_ref().map(|name| table.get_ready_index(name)).transpose()?;
        let keyspace = index.map_or(table.keyspace, |index| index.keyspace);
        let request = ScanRequest { keyspace, range: range.clone(), is_reverse: *is_reverse, limit: *limit as usize };
        let unfolded = self.collect_unfolded_records(unfolded);
        Ok(match index {
            None => self.scan_rows(&request, &unfolded).await?,
            Some(index) => Box::pin(self.scan_index(&request, index, RowSource { table, unfolded: &unfolded })).await?,
        })
    }

    async fn execute_get(
        &self,
        keys: &[(Name, Key)],
        unfolded: &UnfoldedRecords,
    ) -> Result<Vec<Option<Row>>, RequestError> {
        let keys = keys.iter().map(|(table, key)| Ok(self.catalog.get_table(table)?.create_row_key(key)));
        let keys: Vec<StateKey> = keys.collect::<Result<_, InvalidInput>>()?;
        let (mut rows, mut result_bytes) = (Vec::with_capacity(keys.len()), 0);
        for keys in keys.chunks(MAX_CONCURRENT_READS) {
            if !rows.is_empty() {
                yield_once().await;
            }
            let chunk = self.get_rows(keys, unfolded).await?;
            result_bytes += chunk.iter().flatten().map(get_row_bytes).sum::<usize>();
            if result_bytes > MAX_GET_BYTES {
                let message = format!("the rows of one get exceed the limit of {MAX_GET_BYTES} bytes; get fewer keys");
                return Err(InvalidInput(message).into());
            }
            rows.extend(chunk);
        }
        Ok(rows)
    }

    async fn get_rows(&self, keys: &[StateKey], unfolded: &UnfoldedRecords) -> Result<Vec<Option<Row>>, LoadError> {
        let rows =
            self.get_records(keys).await?.into_iter().zip(keys).map(|(record, key)| {
                record.or_else(|| unfolded.get(key).cloned())?.into_row(key.key.clone(), self.time)
            });
        Ok(rows.collect())
    }

    async fn scan_rows(&self, request: &ScanRequest, unfolded: &UnfoldedRecords) -> Result<EncodedPage, LoadError> {
        let mut scanner = self.create_merging_scanner(request, unfolded);
        let (mut page, mut skipped_count) = (create_page(request), 0);
        let visit = |block: &RowBlock, index| {
            let visible_until = block.get_visible_until(index);
            if self.time >= visible_until {
                skipped_count += 1;
                return break_if(skipped_count >= MAX_SKIPPED_KEYS);
            }
            page.append_encoded_row(block.get_encoded_entry(index), visible_until);
            break_if(is_page_full(&page, request))
        };
        let last_key = scanner.visit_entries(visit).await?;
        page.remaining = scanner.finish(last_key.as_ref());
        Ok(page)
    }

    /// `request` is a range of `index`. The page has the rows that its entries point to.
    async fn scan_index(
        &self,
        request: &ScanRequest,
        index: &Index,
        source: RowSource<'_>,
    ) -> Result<EncodedPage, LoadError> {
        let mut scanner = self.create_merging_scanner(request, &self.collect_unfolded_entries(index, source).await?);
        let (mut page, mut skipped_count) = (create_page(request), 0);
        let last_key = 'page: loop {
            let entry_limit = (request.limit - page.get_row_count()).min(MAX_RESOLVED_ENTRIES);
            let (mut entry_keys, mut row_keys) = (Vec::new(), Vec::new());
            let visit = |block: &RowBlock, index| {
                match block.get_record(index).and_then(|record| record.into_row(block.share_key(index), self.time)) {
                    Some(Row { key, value, .. }) => {
                        entry_keys.push(key);
                        row_keys.push(StateKey { keyspace: source.table.keyspace, key: value.as_bytes().clone() });
                    }
                    None => skipped_count += 1,
                }
                break_if(row_keys.len() >= entry_limit || skipped_count >= MAX_SKIPPED_KEYS)
            };
            let last_key = scanner.visit_entries(visit).await?;
            for (entry_key, row) in entry_keys.iter().zip(self.get_rows(&row_keys, source.unfolded).await?) {
                page.append_row(&row.ok_or_else(|| LoadError(format!("index entry {entry_key} has no row")))?);
                if page.get_size_bytes() > MAX_PAGE_BYTES {
                    break 'page Some(entry_key.as_bytes().clone());
                }
            }
            if last_key.is_none() || is_page_full(&page, request) || skipped_count >= MAX_SKIPPED_KEYS {
                break last_key;
            }
            yield_once().await;
        };
        page.remaining = scanner.finish(last_key.as_ref());
        Ok(page)
    }

    /// `unfolded` is merged in as the oldest source.
    fn create_merging_scanner<'a>(&'a self, request: &'a ScanRequest, unfolded: &UnfoldedRecords) -> Scanner<'a> {
        let mut scanner = self.create_scanner(request);
        if !unfolded.is_empty() {
            let records = unfolded.iter().filter(|(key, _)| key.keyspace == request.keyspace);
            let records = records.map(|(key, record)| (&key.key, record));
            scanner.add_oldest_block(RowBlock::from_records(request.keyspace, records));
        }
        scanner
    }

    fn collect_unfolded_records(&self, inserts: &[Insert]) -> UnfoldedRecords {
        let mut records = UnfoldedRecords::new();
        for insert in inserts {
            if let Some(table) = self.catalog.get_table(&insert.table).ok().filter(|table| table.options.direct) {
                let value = StoredValue::Live { value: insert.value.clone(), expires_at: None };
                records.entry(table.create_row_key(&insert.key)).or_insert(Record { version: Position(0), value });
            }
        }
        records
    }

    /// The entries that the visible unfolded rows will have in `index`.
    async fn collect_unfolded_entries(
        &self,
        index: &Index,
        source: RowSource<'_>,
    ) -> Result<UnfoldedRecords, LoadError> {
        let keys: Vec<StateKey> =
            source.unfolded.keys().filter(|key| key.keyspace == source.table.keyspace).cloned().collect();
        let rows = self.get_rows(&keys, source.unfolded).await?;
        let entries = rows.into_iter().flatten().filter(|row| row.version == Position(0)).filter_map(|row| {
            let entry_key = index.create_entry_key(row.key.as_bytes(), &row.value).ok()??;
            Some((entry_key, Record { version: row.version, value: create_entry_value(row.key.as_bytes(), None) }))
        });
        Ok(entries.collect())
    }
}

fn create_page(request: &ScanRequest) -> EncodedPage {
    EncodedPage::with_capacity(request.limit.min(MAX_INITIAL_ROWS) * INITIAL_ROW_BYTES)
}

fn is_page_full(page: &EncodedPage, request: &ScanRequest) -> bool {
    page.get_row_count() >= request.limit || page.get_size_bytes() > MAX_PAGE_BYTES
}

fn get_row_bytes(row: &Row) -> usize {
    row.key.as_bytes().len() + row.value.as_bytes().len()
}
