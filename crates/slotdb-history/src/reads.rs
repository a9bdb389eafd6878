//! Answers the reads and watches whose positions have left the node's memory.
//!
//! If too many of the rows changed that an index scan or a watch may read, only those of one page are replayed.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use slotdb_checkpoint::{ArchiveReader, BatchFilter, CheckpointRecord, RetainedTables, SegmentFetcher, StorageError};
use slotdb_format::ids::Position;
use slotdb_format::log::{Batch, LogHead, LogPoint};
use slotdb_format::lost_value::is_loss_error;
use slotdb_format::model::{
    Consistency, InvalidInput, KeyRange, Outcome, Query, QueryResult, ReadRequest, ReadResponse,
};
use slotdb_format::time::Timestamp;
use slotdb_format::wire::{Refusal, RequestError};
use slotdb_lsm::table::TableCache;
use slotdb_lsm::{ScanRequest, get_successor};
use slotdb_txn::{Catalog, ChangePage, Snapshot, check_key_erasure, find_key_results};

use crate::cache::RecentItems;
use crate::changes::ChangeReader;
use crate::key_filter::KeyFilter;
use crate::legacy_inserts::check_legacy_inserts;
use crate::ports::HistoryBucket;
use crate::recent_batches::RecentBatches;
use crate::replays::{PastSnapshot, Replays, Selection, select_keys};
use crate::retry::{MAX_ATTEMPTS, retry_if_collected};
use crate::scan_part::TableScan;
use crate::source::HistorySource;

/// A page whose rows pass the size limit is tried again with its row count divided by this.
const ROW_COUNT_DIVISOR: usize = 4;

pub struct History<B> {
    source: HistorySource<B>,
    replays: Replays,
    recent_batches: RecentItems<tokio::sync::Mutex<RecentBatches<B>>>,
    /// The times that have passed [`check_legacy_inserts`].
    checked_times: RecentItems<Timestamp>,
    changes: ChangeReader,
    retained_tables: tokio::sync::Mutex<RetainedTables>,
    /// No cached replay or index has a marker whose value this checkpoint has.
    recovery_checkpoint_number: AtomicU64,
}

/// What the history adds to the tables of the newest checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistorySize {
    pub archive_bytes: u64,
    /// The tables that only older checkpoints have.
    pub table_bytes: u64,
}

impl<B: HistoryBucket> History<B> {
    /// `step_bytes` scales how much of the log a watch waits for at a time. It must be positive.
    pub fn new(client: B, cache: Arc<TableCache>, step_bytes: usize) -> Self {
        let (source, replays) = (HistorySource::new(client, cache.clone()), Replays::new(cache));
        let (recent_batches, checked_times) = (RecentItems::new(), RecentItems::new());
        let changes = ChangeReader::new(step_bytes);
        Self {
            source,
            replays,
            recent_batches,
            checked_times,
            changes,
            retained_tables: Default::default(),
            recovery_checkpoint_number: AtomicU64::new(0),
        }
    }

    /// Limits the caches of the archive's sections and of the indexes that watches share, by default to 128 MiB each.
    #[must_use]
    pub fn with_cache_bytes(mut self, archive_bytes: u64, index_bytes: usize) -> Self {
        self.source.reader = ArchiveReader::with_cache(Arc::new(self.source.client.clone()), archive_bytes);
        self.changes.parts.max_cache_bytes = index_bytes;
        self
    }

    /// Limits the memory of one replay, by default to 1 GiB.
    #[must_use]
    pub fn with_max_replay_bytes(mut self, max_replay_bytes: usize) -> Self {
        self.replays.max_replay_bytes = max_replay_bytes;
        self
    }

    /// Reads segments through the node's `fetcher`, and empties its cache as checkpoints and purges allow.
    #[must_use]
    pub fn with_segment_fetcher(mut self, fetcher: Arc<SegmentFetcher>) -> Self {
        self.source.segments = fetcher;
        self
    }

    /// The entries that the scans for watches have examined. A scan that several watches share counts once.
    pub fn get_scanned_entry_count(&self) -> u64 {
        self.changes.parts.scanned_entry_count.load(Relaxed)
    }

    pub fn get_segment_fetcher(&self) -> &Arc<SegmentFetcher> {
        &self.source.segments
    }

    /// Takes note of a published checkpoint. Without this call, history that has been given up may stay readable.
    pub fn observe_checkpoint(&self, record: Arc<CheckpointRecord>) {
        self.source.observe_checkpoint(record);
    }

    /// Takes note of the last purge in the log. Until the history starts at its `position`, each call reads the newest
    /// checkpoint, because the purge may have finished since the last one.
    pub async fn observe_purge(&self, position: Position) -> Result<(), RequestError> {
        if self.source.get_newest().get_oldest_head().position < position {
            self.source.refresh_newest().await.map_err(to_request_error)?;
        }
        Ok(())
    }

    /// The oldest state that is retained and lasted past `expiry_time`, in a log that has reached `head`.
    pub async fn find_oldest_head(&self, expiry_time: Timestamp, head: LogHead) -> Result<LogHead, RequestError> {
        let oldest = self.source.get_newest().get_oldest_head();
        if oldest.time >= expiry_time || head.time <= expiry_time {
            return Ok(if oldest.time < expiry_time && oldest.position < head.position { head } else { oldest });
        }
        let point = LogPoint::Time(expiry_time);
        let result = match self.replays.read_point(&self.source, point).await {
            Err(StorageError::Missing { .. } | StorageError::NotRetained { .. }) => {
                match self.source.refresh_newest().await.map_err(to_request_error)?.get_oldest_head() {
                    oldest if oldest.time > expiry_time => return Ok(oldest),
                    _ => self.replays.read_point(&self.source, point).await,
                }
            }
            result => result,
        };
        Ok(result.map_err(to_request_error)?.head)
    }

    /// Refuses `request` if it needs a state before [`Self::find_oldest_head`].
    pub async fn require_unexpired(
        &self,
        request: &ReadRequest,
        expiry_time: Timestamp,
        head: LogHead,
    ) -> Result<(), RequestError> {
        let point = get_start_point(request)?;
        if self.source.get_newest().find_checkpoint(point).is_ok_and(|start| start.cursor.head.time > expiry_time) {
            return Ok(());
        }
        // The entry's own time decides. Lookups of entries share a scan, whereas each search for a time has its own.
        if let Query::Results { position, .. } = request.query
            && head.time > expiry_time
        {
            let batch = self.read_batch(position).await.map_err(|error| classify_error(request, error))?;
            return match batch.time > expiry_time {
                true => Ok(()),
                false => Err(Refusal::NotRetained { oldest_position: position }.into()),
            };
        }
        let oldest = self.find_oldest_head(expiry_time, head).await.map_err(|error| classify_error(request, error))?;
        match point.is_at_or_after(&oldest) {
            true => Ok(()),
            false => Err(Refusal::NotRetained { oldest_position: oldest.position }.into()),
        }
    }

    /// Forgets every row and entry.
    pub fn clear_caches(&self) {
        self.source.reader.clear_cache();
        self.source.segments.evict_segments(Timestamp(u64::MAX));
        self.source.records.evict_items(|_| true);
        self.replays.evict_checkpoints(|_| true);
        self.recent_batches.evict_items(|_| true);
        self.changes.parts.clear_cache();
    }

    pub fn evict_unused(&self) {
        let now = self.source.client.read_clock();
        self.source.records.evict_unused(now);
        self.replays.evict_unused(now);
        self.recent_batches.evict_unused(now);
        self.changes.parts.evict_unused(&self.source);
    }

    /// Waits for the work that `request` shares with other reads. That has its own limits, so call this before taking a
    /// permit for [`Self::execute_read`]: the more reads wait here, the more of them share. That call reports any error.
    pub async fn prepare_read(&self, request: &ReadRequest) {
        if let Some(after) = request.query.get_watch_position() {
            Box::pin(self.changes.prepare_changes(&self.source, &request.query, after)).await;
        }
    }

    pub async fn execute_read(&self, request: &ReadRequest) -> Result<ReadResponse, RequestError> {
        let mut is_repeated = false;
        loop {
            match self.attempt_read(request).await {
                Err(RequestError::Invalid(error)) if is_loss_error(&error) && !is_repeated => self.evict_markers(),
                result => return result.map_err(|error| classify_error(request, error)),
            }
            is_repeated = true;
        }
    }

    /// A checkpoint may have recovered the values of the cached markers. It evicts at most once for each checkpoint.
    fn evict_markers(&self) {
        let number = self.source.get_newest().number.0;
        if self.recovery_checkpoint_number.fetch_max(number, Relaxed) < number {
            self.replays.evict_checkpoints(|_| true);
            self.changes.parts.clear_cache();
        }
    }

    async fn attempt_read(&self, request: &ReadRequest) -> Result<ReadResponse, RequestError> {
        let query = &request.query;
        if let Some(after) = query.get_watch_position() {
            let page = self.changes.read_changes(&self.source, query, after).await.map_err(to_request_error)??;
            return self.read_previous_rows(query, page).await;
        }
        if let Query::Results { position, ref idempotency_key } = *query {
            return self.read_results(position, idempotency_key.as_deref()).await;
        }
        let point = get_start_point(request)?;
        if let Query::IsCommitted { head } = *query {
            let logged = self.replays.read_point(&self.source, point).await.map_err(to_request_error)?.head;
            let result = QueryResult::IsCommitted(head == logged.into());
            return Ok(ReadResponse { position: logged.position, time: logged.time, result });
        }
        if let LogPoint::Time(time) = point {
            self.check_time(time).await.map_err(to_request_error)?;
        }
        let read = |snapshot, scan_range| execute_query(snapshot, scan_range, request);
        match self.read_at(point, |catalog| select_keys(query, catalog), read).await? {
            Some(response) => self.read_rejected_row(request, response).await,
            None => self.read_index_page(point, request).await?.ok_or_else(|| self.create_size_error()),
        }
    }

    /// Fails if the state at `time` could omit an insert that release 0.3.0 had acknowledged.
    async fn check_time(&self, time: Timestamp) -> Result<(), StorageError> {
        // A later checkpoint may retain `time`, although the start of its replay is given up.
        let resolved = match self.replays.read_point(&self.source, LogPoint::Time(time)).await {
            Err(StorageError::Missing { .. } | StorageError::NotRetained { .. }) => {
                self.source.refresh_newest().await?;
                self.replays.read_point(&self.source, LogPoint::Time(time)).await?
            }
            result => result?,
        };
        if resolved.catalog.may_lack_legacy_insert() && self.checked_times.find_item(|other| *other == time).is_none() {
            let (newest, base) = (self.source.get_newest(), (resolved.head.position, &resolved.catalog));
            let create_scanner = |start| self.source.create_scanner(start, BatchFilter::default());
            check_legacy_inserts(&self.source.client, &newest, base, time, create_scanner).await?;
            self.checked_times.insert_item(time);
        }
        Ok(())
    }

    /// If `response` is an idempotency key's rejection, repeats `request` on a replay that has the rejected row too.
    async fn read_rejected_row(
        &self,
        request: &ReadRequest,
        response: ReadResponse,
    ) -> Result<ReadResponse, RequestError> {
        let QueryResult::KeyVerdict { verdict: Some(verdict), .. } = &response.result else { return Ok(response) };
        let Outcome::Rejected(check) = &verdict.outcome else { return Ok(response) };
        let select = |catalog: &Catalog| {
            (KeyFilter::new(&request.query, catalog).with_row(&check.table, check.key.as_bytes(), catalog), None)
        };
        let read = |snapshot, _| execute_query(snapshot, None, request);
        self.read_at(get_start_point(request)?, select, read).await?.ok_or_else(|| self.create_size_error())
    }

    /// Completes the `page` of the watch `query`.
    async fn read_previous_rows(&self, query: &Query, page: ChangePage) -> Result<ReadResponse, RequestError> {
        let Some(position) = page.get_previous_position() else { return page.into_response() };
        let keys = page.get_unread_keys();
        // The pages of a watch share a replay of its whole ranges.
        for key_count in [None].into_iter().chain(list_row_counts(keys.len()).into_iter().map(Some)) {
            let select = |catalog: &Catalog| match key_count {
                Some(count) => {
                    (KeyFilter::from_keys(keys[..count].iter().map(|key| (key.keyspace, &key.key)), None), None)
                }
                None => select_keys(query, catalog),
            };
            let load_previous = |snapshot: Snapshot, _| {
                let mut page = page.clone();
                page.truncate_unread_keys(key_count.unwrap_or(keys.len()));
                async move { page.load_previous(&snapshot, &mut |_| true).await.and_then(|()| page.into_response()) }
            };
            if let Some(response) = self.read_at(LogPoint::Position(position), select, load_previous).await? {
                return Ok(response);
            }
        }
        Err(self.create_size_error())
    }

    /// Replays the entries of an index scan's next page, and then those with their rows. `None` for another `request`.
    async fn read_index_page(
        &self,
        point: LogPoint,
        request: &ReadRequest,
    ) -> Result<Option<ReadResponse>, RequestError> {
        let Query::Scan { ref table, index: Some(ref index), ref range, is_reverse, limit, .. } = request.query else {
            return Ok(None);
        };
        let catalog = &self.replays.read_point(&self.source, point).await.map_err(to_request_error)?.catalog;
        let keyspaces = catalog.find_keyspace(table, None).zip(catalog.find_keyspace(table, Some(index)));
        let Some((table_keyspace, keyspace)) = keyspaces.filter(|_| !range.is_empty()) else {
            let select = |_: &Catalog| (KeyFilter::from_keys(std::iter::empty(), None), None);
            return self.read_at(point, select, |snapshot, _| execute_query(snapshot, None, request)).await;
        };
        let select_entries = |_: &Catalog| {
            let scan = TableScan { keyspace, range: range.clone(), is_reverse, is_index: true };
            (KeyFilter::from_keys(std::iter::empty(), Some((keyspace, range.clone()))), Some(scan))
        };
        let read_entries = |snapshot: Snapshot, part: Option<KeyRange>| async move {
            let range = intersect_ranges(range, part.expect("the entries of an index are replayed in parts"));
            let request = ScanRequest { keyspace, range, is_reverse, limit: limit as usize };
            Ok((snapshot.scan_index_entries(&request).await?.into_rows(), request.range))
        };
        let Some(((entries, remaining), scanned)) = self.read_at(point, select_entries, read_entries).await? else {
            return Ok(None);
        };
        for row_count in list_row_counts(entries.len()) {
            let (mut part, next_key) = (scanned.clone(), entries.get(row_count).map(|entry| entry.key.as_bytes()));
            match (next_key, &remaining, is_reverse) {
                (Some(key), _, false) => part.end = key.clone(),
                (Some(key), _, true) => part.start = get_successor(key),
                (None, Some(remaining), false) => part.end = remaining.start.clone(),
                (None, Some(remaining), true) => part.start = remaining.end.clone(),
                (None, None, _) => {}
            }
            let select = |_: &Catalog| {
                let row_keys = Vec::from_iter(entries[..row_count].iter().map(|entry| entry.get_indexed_key()));
                let keys = row_keys.iter().chain(request.unfolded.iter().map(|insert| insert.key.as_bytes()));
                (KeyFilter::from_keys(keys.map(|key| (table_keyspace, key)), Some((keyspace, part.clone()))), None)
            };
            let read = |snapshot, _| execute_query(snapshot, Some(part.clone()), request);
            if let Some(response) = self.read_at(point, select, read).await? {
                return Ok(Some(response));
            }
        }
        Ok(None)
    }

    fn create_size_error(&self) -> RequestError {
        let max_bytes = self.replays.max_replay_bytes / 2;
        let message = format!(
            "this read covers more than {max_bytes} bytes of rows that changed after the last retained checkpoint \
             before it; get fewer keys, or restore the table"
        );
        InvalidInput(message).into()
    }

    /// The newest checkpoint, and the size of its history.
    pub async fn measure_size(&self) -> Result<(CheckpointRecord, HistorySize), StorageError> {
        retry_if_collected(&self.source.client, |newest| async move {
            let mut tables = self.retained_tables.lock().await.list_tables(&self.source.client, &newest).await?;
            newest.engine.tables.iter().for_each(|name| _ = tables.remove(name));
            let start = newest.get_oldest_head().position;
            let archive_bytes = self.source.reader.measure_bytes(&newest.history.archive, start).await?;
            Ok((newest, HistorySize { archive_bytes, table_bytes: tables.values().sum() }))
        })
        .await
    }

    /// Answers `Query::KeyErasure`. The client repeats it if a checkpoint is collected meanwhile.
    pub async fn check_key_erasure(&self, position: Position) -> Result<ReadResponse, RequestError> {
        let open_checkpoints = async {
            let newest = self.source.refresh_newest().await?;
            let oldest = self.source.read_record(newest.iter_retained().next().expect("it retains itself")).await?;
            let open_checkpoint = |record: &CheckpointRecord| {
                record.open_reader(&self.replays.cache).map(|reader| record.to_checkpoint(reader))
            };
            Ok((open_checkpoint(&oldest)?, open_checkpoint(&newest)?, newest.history.purge.finished_position))
        };
        let (oldest, newest, erased_position) = open_checkpoints.await.map_err(to_request_error)?;
        check_key_erasure(&oldest, &newest, position, erased_position).await?;
        let LogHead { position, time, .. } = newest.cursor.head;
        Ok(ReadResponse { position, time, result: QueryResult::KeyErasure })
    }

    /// Only the log entry has the results of its mutations, so they are retained as long as that is.
    async fn read_results(
        &self,
        position: Position,
        idempotency_key: Option<&str>,
    ) -> Result<ReadResponse, RequestError> {
        let batch = self.read_batch(position).await?;
        let results = find_key_results(&batch, position, idempotency_key).unwrap_or_default();
        Ok(ReadResponse { position, time: batch.time, result: QueryResult::Results(results) })
    }

    /// The batch with the entry at `position`. It may have references.
    pub async fn read_batch(&self, position: Position) -> Result<Arc<Batch>, RequestError> {
        let end = LogPoint::Position(position);
        let head = self.source.find_newest(end).await.map_err(to_request_error)?.cursor.head;
        let result = if position > head.position {
            let create_scan = || self.recent_batches.insert_item(RecentBatches::new(&self.source, head).into());
            let recent = self.recent_batches.find_item(|_| true).unwrap_or_else(create_scan);
            RecentBatches::read_batch(recent.lock().await, &self.source, head, position).await
        } else {
            self.source.scan_entry(position).await
        };
        result.map_err(to_request_error)?.filter(|batch| batch.find_results(position).is_some()).ok_or_else(|| {
            let message = format!("the log in the bucket does not have position {position} yet");
            to_request_error(StorageError::Unavailable(message))
        })
    }

    /// The catalog at `position`.
    pub async fn read_catalog(&self, position: Position) -> Result<Arc<Catalog>, RequestError> {
        let resolved = self.replays.read_point(&self.source, LogPoint::Position(position)).await;
        Ok(resolved.map_err(to_request_error)?.catalog.clone())
    }

    /// Runs `read` on the result of [`Replays::create_snapshot`]. Starts over if the snapshot's checkpoint is collected.
    async fn read_at<T, F: Future<Output = Result<T, RequestError>>>(
        &self,
        point: LogPoint,
        select: impl Fn(&Catalog) -> Selection,
        read: impl Fn(Snapshot, Option<KeyRange>) -> F,
    ) -> Result<Option<T>, RequestError> {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let known_number = self.source.get_newest().number;
            let (result, checkpoint) = match self.replays.create_snapshot(&self.source, point, &select).await {
                Ok(None) => return Ok(None),
                Ok(Some(PastSnapshot { snapshot, checkpoint, scan_range })) => {
                    (read(snapshot, scan_range).await.map(Some), Some(checkpoint))
                }
                // A later checkpoint may retain `point`, although the start of its replay is given up.
                Err(error @ (StorageError::Missing { .. } | StorageError::NotRetained { .. })) => {
                    (Err(to_request_error(error)), None)
                }
                Err(error) => return Err(to_request_error(error)),
            };
            if !matches!(result, Err(RequestError::Refused(_))) || attempt_count == MAX_ATTEMPTS {
                return result;
            }
            let newest = self.source.refresh_newest().await.map_err(to_request_error)?;
            match checkpoint {
                Some(used) if newest.iter_retained().all(|retained| retained != used) => {
                    self.replays.evict_checkpoints(|checkpoint| *checkpoint == used);
                }
                None if newest.number > known_number => {}
                _ => return result,
            }
        }
    }
}

/// A scan may start before the position of `request`. If only that start has been given up, a retry succeeds.
fn classify_error(request: &ReadRequest, error: RequestError) -> RequestError {
    match (&error, get_start_point(request)) {
        (RequestError::Refused(Refusal::NotRetained { oldest_position }), Ok(LogPoint::Position(position)))
            if position >= *oldest_position =>
        {
            Refusal::Unavailable(format!("garbage collection has overtaken the replay to position {position}")).into()
        }
        _ => error,
    }
}

/// The oldest state that `request` needs.
fn get_start_point(request: &ReadRequest) -> Result<LogPoint, InvalidInput> {
    match (&request.query, request.consistency) {
        (query, _) if let Some(after) = query.get_watch_position() => Ok(LogPoint::Position(after)),
        (Query::Results { position, .. }, _) => Ok(LogPoint::Position(Position(position.0.saturating_sub(1)))),
        (Query::IsCommitted { head }, _) => Ok(LogPoint::Position(head.position)),
        (_, Consistency::AtPosition(position)) => Ok(LogPoint::Position(position)),
        (_, Consistency::AtTime(time)) => Ok(LogPoint::Time(time)),
        _ => Err(InvalidInput::new("a read of history needs a position or a time")),
    }
}

/// The page of a scan stays within `scan_range`, which has its first keys. The rest of its range is remaining.
async fn execute_query(
    snapshot: Snapshot,
    scan_range: Option<KeyRange>,
    request: &ReadRequest,
) -> Result<ReadResponse, RequestError> {
    let Some(part) = scan_range else { return snapshot.execute_query(&request.query, &request.unfolded).await };
    let mut query = request.query.clone();
    let Query::Scan { range, is_reverse, .. } = &mut query else { unreachable!("only a scan is answered in parts") };
    let (KeyRange { start, end }, is_reverse) = (range.clone(), *is_reverse);
    let part = intersect_ranges(range, part);
    *range = part.clone();
    let mut response = snapshot.execute_query(&query, &request.unfolded).await?;
    if let QueryResult::Page { remaining, .. } | QueryResult::Count { remaining, .. } = &mut response.result {
        let rest = match is_reverse {
            true => KeyRange { start, end: remaining.take().map_or(part.start, |range| range.end) },
            false => KeyRange { start: remaining.take().map_or(part.end, |range| range.start), end },
        };
        *remaining = Some(rest).filter(|rest| !rest.is_empty());
    }
    Ok(response)
}

fn intersect_ranges(range: &KeyRange, part: KeyRange) -> KeyRange {
    KeyRange { start: part.start.max(range.start.clone()), end: part.end.min(range.end.clone()) }
}

/// Descends from `row_count` to one row.
fn list_row_counts(row_count: usize) -> Vec<usize> {
    std::iter::successors(Some(row_count), |count| (*count > 1).then(|| count.div_ceil(ROW_COUNT_DIVISOR))).collect()
}

fn to_request_error(error: StorageError) -> RequestError {
    match error {
        StorageError::NotRetained { oldest_position } => Refusal::NotRetained { oldest_position }.into(),
        StorageError::InvalidArgument(message) => InvalidInput(message).into(),
        error => Refusal::Unavailable(error.to_string()).into(),
    }
}
