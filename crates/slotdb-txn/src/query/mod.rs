//! Gets, scans and listings on a snapshot.
//!
//! A reader's unfolded insert is visible, with version 0, if its table is direct and the snapshot
//! has neither a row nor a tombstone under its key. That is the state its fold will produce.

pub(crate) mod changes;
mod conflicts;
mod key_verdict;
pub(crate) mod rejected_row;
mod rows;
mod stored_rows;

use futures::future::try_join_all;
use slotdb_format::block::{Record, RowBlock};
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::limits::{MAX_GET_BYTES, MAX_PAGE_BYTES};
use slotdb_format::log::{StateKey, StoredValue};
use slotdb_format::model::{Insert, InvalidInput, Key, Name, Query, QueryResult, ReadResponse, Row};
use slotdb_format::wire::{EncodedPage, Refusal, RequestError};
use slotdb_lsm::table::ReadPriority;
use slotdb_lsm::{LoadError, ScanRequest, Scanner, break_if, yield_once};

pub use self::key_verdict::find_key_results;
use self::rows::{FoundRow, MAX_CONCURRENT_LOOKUPS, ReserveBytes, RowReader, UnfoldedRecords, detach_row};
use super::Snapshot;
use super::catalog::Table;
use super::keyspace::get_creation_position;
use crate::catalog::index::{Index, create_entry_value};
use crate::load::base_reads::{MAX_CONCURRENT_READS, select_priority};

/// The initial size of a page's buffer is this much for each row of its limit, up to `MAX_INITIAL_ROWS`.
const INITIAL_ROW_BYTES: usize = 64;
const MAX_INITIAL_ROWS: usize = 256;
/// Index entries whose rows are read together, once the page has shown the size of its rows.
const MAX_RESOLVED_ENTRIES: usize = 16 * MAX_CONCURRENT_LOOKUPS;
/// A page ends early once it has crossed this much stored data, which includes overwritten, deleted and expired rows.
const MAX_SCANNED_BYTES: usize = 8 * MAX_PAGE_BYTES;

/// How the entries of an index scan are resolved to rows.
#[derive(Clone, Copy)]
struct RowSource<'a> {
    table: &'a Table,
    unfolded: &'a UnfoldedRecords,
}

impl Snapshot {
    /// Answers every query but a watch. A `LoadError` becomes `Refusal::Unavailable`.
    pub async fn execute_query(&self, query: &Query, unfolded: &[Insert]) -> Result<ReadResponse, RequestError> {
        self.execute_bounded_query(query, unfolded, &mut |_| true).await
    }

    /// Like [`Self::execute_query`]. Calls `reserve_bytes` with the total that it is about to hold, and ends
    /// as `Overloaded` if that returns `false`.
    pub async fn execute_bounded_query(
        &self,
        query: &Query,
        unfolded: &[Insert],
        reserve_bytes: ReserveBytes<'_>,
    ) -> Result<ReadResponse, RequestError> {
        let result = match query {
            Query::Get { keys } => QueryResult::Rows(
                self.execute_get(keys, &self.collect_unfolded_records(unfolded), reserve_bytes).await?,
            ),
            Query::Scan { .. } => {
                let (rows, remaining) = self.execute_scan(query, unfolded, reserve_bytes).await?.into_rows();
                QueryResult::Page { rows, remaining }
            }
            Query::KeyVerdict { idempotency_key } => self.find_key_verdict(idempotency_key).await?,
            Query::Results { .. } => return Err(InvalidInput::new("results cannot be read from a snapshot").into()),
            Query::Retention | Query::KeyErasure { .. } => {
                return Err(InvalidInput::new("the retention cannot be read from a snapshot").into());
            }
            Query::IsDecided { intent_id } => QueryResult::IsDecided(self.is_decided_in_checkpoint(*intent_id).await?),
            Query::Tables => QueryResult::Tables(self.catalog.list_tables()),
            Query::IndexBuilds => QueryResult::IndexBuilds(self.catalog.list_index_builds()),
            Query::TableCreation { table } => {
                QueryResult::TableCreation(get_creation_position(self.catalog.get_table(table)?.keyspace))
            }
            Query::Conflicts { after, limit } => {
                if let Some(position) = query.get_probed_purge_position() {
                    self.require_hashing_request(position).await?;
                }
                QueryResult::Conflicts(self.list_conflicts(*after, *limit as usize, reserve_bytes).await?)
            }
            Query::Changes { .. } | Query::Watch(_) => {
                return Err(InvalidInput::new("changes cannot be read from a snapshot").into());
            }
        };
        Ok(ReadResponse { position: self.position, time: self.time, result })
    }

    /// Fails if a purge of release 0.3.0 has passed `position`, since another one at `position` would change nothing.
    async fn require_hashing_request(&self, position: Position) -> Result<(), RequestError> {
        let purge_position = self.catalog.get_purge_position();
        if position > purge_position || position <= self.read_hashing_target().await? {
            return Ok(());
        }
        let prefix = Query::PURGE_REFUSAL_PREFIX;
        Err(InvalidInput(format!(
            "{prefix}release 0.3.0 has logged the purge at position {purge_position}, which hashes no keys; \
             start a purge at a later position"
        ))
        .into())
    }

    /// Answers `Query::Scan` without decoding its rows. `reserve_bytes` is as for [`Self::execute_bounded_query`].
    pub async fn execute_scan(
        &self,
        query: &Query,
        unfolded: &[Insert],
        reserve_bytes: ReserveBytes<'_>,
    ) -> Result<EncodedPage, RequestError> {
        let Query::Scan { table, index, range, is_reverse, limit } = query else {
            return Err(InvalidInput::new("the query is not a scan").into());
        };
        let table = self.catalog.get_table(table)?;
        let index = index.as_ref().map(|name| table.get_ready_index(name)).transpose()?;
        let keyspace = index.map_or(table.keyspace, |index| index.keyspace);
        let request = ScanRequest { keyspace, range: range.clone(), is_reverse: *is_reverse, limit: *limit as usize };
        let unfolded = self.collect_unfolded_records(unfolded);
        Ok(match index {
            None => self.scan_rows(&request, &unfolded, reserve_bytes).await?,
            Some(index) => {
                Box::pin(self.scan_index(&request, index, RowSource { table, unfolded: &unfolded }, reserve_bytes))
                    .await?
            }
        })
    }

    /// `request` is a range of an index. Each row of the page is an entry, whose value is the key of its row.
    pub async fn scan_index_entries(&self, request: &ScanRequest) -> Result<EncodedPage, RequestError> {
        self.scan_rows(request, &UnfoldedRecords::new(), &mut |_| true).await
    }

    async fn execute_get(
        &self,
        keys: &[(Name, Key)],
        unfolded: &UnfoldedRecords,
        reserve_bytes: ReserveBytes<'_>,
    ) -> Result<Vec<Option<Row>>, RequestError> {
        let keys = keys.iter().map(|(table, key)| Ok(self.catalog.get_table(table)?.create_row_key(key)));
        let keys: Vec<StateKey> = keys.collect::<Result<_, InvalidInput>>()?;
        let mut reader = RowReader { snapshot: self, unfolded, priority: select_priority(keys.len()), reserve_bytes };
        let (mut rows, mut result_bytes) = (Vec::with_capacity(keys.len()), 0);
        for chunk_keys in keys.chunks(MAX_CONCURRENT_READS) {
            if !rows.is_empty() {
                yield_once().await;
            }
            let found_rows = reader.find_rows(chunk_keys, result_bytes).await?;
            let chunk_bytes: usize = found_rows.iter().map(FoundRow::get_byte_count).sum();
            if result_bytes + chunk_bytes > MAX_GET_BYTES {
                let message = format!("the rows of one get exceed the limit of {MAX_GET_BYTES} bytes; get fewer keys");
                return Err(InvalidInput(message).into());
            }
            let chunk = reader.read_values(chunk_keys, found_rows, result_bytes).await?;
            result_bytes += chunk_bytes;
            let is_last_chunk = rows.len() + chunk_keys.len() == keys.len();
            rows.extend(chunk.map(|row| if is_last_chunk { row } else { row.map(detach_row) }));
        }
        Ok(rows)
    }

    async fn scan_rows(
        &self,
        request: &ScanRequest,
        unfolded: &UnfoldedRecords,
        reserve_bytes: ReserveBytes<'_>,
    ) -> Result<EncodedPage, RequestError> {
        // A tombstone whose key a purge has hashed hides nothing from a scan.
        let unstored = match !unfolded.is_empty() && self.catalog.get_purge_position() > Position(0) {
            true => Some(Box::pin(self.select_unstored_records(request.keyspace, unfolded)).await?),
            false => None,
        };
        let mut scanner = self.create_merging_scanner(request, unstored.as_ref().unwrap_or(unfolded));
        let (mut page, mut is_reserved) = (create_page(request), true);
        let visit = |block: &RowBlock, index| {
            let (visible_until, encoded) = (block.get_visible_until(index), block.get_encoded_entry(index));
            is_reserved = reserve_bytes(page.get_size_bytes() + encoded.len());
            if !is_reserved || self.time >= visible_until {
                return break_if(!is_reserved);
            }
            page.append_encoded_row(encoded, visible_until);
            break_if(is_page_full(&page, request))
        };
        let last_key = scanner.visit_entries(visit).await?;
        if !is_reserved {
            return Err(Refusal::Overloaded.into());
        }
        page.remaining = scanner.finish(last_key.as_ref());
        Ok(page)
    }

    /// `request` is a range of `index`. The page has the rows that its entries point to.
    async fn scan_index(
        &self,
        request: &ScanRequest,
        index: &Index,
        source: RowSource<'_>,
        reserve_bytes: ReserveBytes<'_>,
    ) -> Result<EncodedPage, RequestError> {
        let priority = select_priority(request.limit);
        let mut reader = RowReader { snapshot: self, unfolded: source.unfolded, priority, reserve_bytes };
        let mut scanner = self.create_merging_scanner(request, &self.collect_unfolded_entries(index, source).await?);
        let mut page = create_page(request);
        let last_key = 'page: loop {
            let entry_limit = (request.limit - page.get_row_count()).min(count_next_entries(&page));
            let (mut entry_keys, mut row_keys) = (Vec::new(), Vec::new());
            let visit = |block: &RowBlock, index| {
                let entry =
                    block.get_record(index).and_then(|record| record.into_row(block.share_key(index), self.time));
                if let Some(Row { key, value, .. }) = entry {
                    entry_keys.push(key);
                    row_keys.push(StateKey { keyspace: source.table.keyspace, key: value.as_bytes().clone() });
                }
                break_if(row_keys.len() >= entry_limit)
            };
            let last_key = scanner.visit_entries(visit).await?;
            let mut found_rows = reader.find_rows(&row_keys, page.get_size_bytes()).await?;
            let mut page_bytes = page.get_size_bytes();
            let fitting_rows = found_rows.iter().take_while(|row| {
                page_bytes += row.get_byte_count();
                page_bytes <= MAX_PAGE_BYTES
            });
            // An encoded row is larger than its key and value, so the page ends with one of these.
            found_rows.truncate(fitting_rows.count() + 1);
            let rows = reader.read_values(&row_keys, found_rows, page.get_size_bytes()).await?;
            for (entry_key, row) in entry_keys.iter().zip(rows) {
                let describe_damage =
                    || format!("index entry {entry_key} has no row; drop the index and create it again");
                page.append_row(&row.ok_or_else(|| LoadError(describe_damage()))?);
                if page.get_size_bytes() > MAX_PAGE_BYTES {
                    break 'page Some(entry_key.as_bytes().clone());
                }
            }
            if last_key.is_none() || is_page_full(&page, request) || scanner.has_reached_byte_limit() {
                break last_key;
            }
            yield_once().await;
        };
        page.remaining = scanner.finish(last_key.as_ref());
        Ok(page)
    }

    /// `unfolded` is merged in as the oldest source.
    fn create_merging_scanner<'a>(&'a self, request: &'a ScanRequest, unfolded: &UnfoldedRecords) -> Scanner<'a> {
        let mut scanner = self.create_scanner(request).with_byte_limit(MAX_SCANNED_BYTES);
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
            if let Some(table) = self.catalog.get_insert_table(insert).ok().filter(|table| table.options.direct) {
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
        let records = self.select_unstored_records(source.table.keyspace, source.unfolded).await?;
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

fn create_page(request: &ScanRequest) -> EncodedPage {
    EncodedPage::with_capacity(request.limit.min(MAX_INITIAL_ROWS) * INITIAL_ROW_BYTES)
}

/// How many index entries to resolve together. Each group waits for the bucket, so it should fill the page.
fn count_next_entries(page: &EncodedPage) -> usize {
    let remaining_bytes = MAX_PAGE_BYTES.saturating_sub(page.get_size_bytes());
    let fitting_count = remaining_bytes * page.get_row_count() / page.get_size_bytes().max(1);
    fitting_count.clamp(MAX_CONCURRENT_LOOKUPS, MAX_RESOLVED_ENTRIES)
}

fn is_page_full(page: &EncodedPage, request: &ScanRequest) -> bool {
    page.get_row_count() >= request.limit || page.get_size_bytes() > MAX_PAGE_BYTES
}
