//! Range scans. All pages of one scan come from the snapshot of its first page.
//!
//! While the caller processes a page, the next one is read ahead.

use std::sync::Arc;

use slotdb_client::{Reply, Request};
use slotdb_format::limits::MAX_PAGE_ROWS;
use slotdb_format::model::{Insert, Name, Query, QueryResult, ScanOutput, Selection};
use tokio::time::Instant;

use super::{Database, create_mismatch_error};
use crate::runtime::StartedRequest;
use crate::{Check, Consistency, FieldFilter, InvalidInput, Key, KeyRange, Position, Result, Row, Timestamp};

pub(super) const DEFAULT_PAGE_ROWS: usize = 1000;

/// The keys that extend `prefix`, from `start`, inclusive, to `end`, exclusive. `None` does not restrict them.
pub fn create_key_range(prefix: Option<Key>, start: Option<Key>, end: Option<Key>) -> KeyRange {
    let range = KeyRange::prefix(prefix.unwrap_or_default());
    let start = range.start.max(start.unwrap_or_default().as_bytes().clone());
    let end = end.map_or(range.end.clone(), |end| range.end.min(end.as_bytes().clone()));
    KeyRange { end: end.max(start.clone()), start }
}

/// As [`create_key_range`], but requires a bound, because a forgotten one would delete a whole table.
pub fn create_deleted_range(
    prefix: Option<Key>,
    start: Option<Key>,
    end: Option<Key>,
) -> Result<KeyRange, InvalidInput> {
    if prefix.is_none() && start.is_none() && end.is_none() {
        return Err(InvalidInput::new(
            "a range deletion needs a prefix, a start or an end; the empty prefix covers all rows",
        ));
    }
    Ok(create_key_range(prefix, start, end))
}

/// The member names of each dot-separated path.
pub(super) fn split_paths(paths: impl IntoIterator<Item = impl AsRef<str>>) -> Vec<Vec<String>> {
    paths.into_iter().map(|path| path.as_ref().split('.').map(str::to_owned).collect()).collect()
}

/// Which rows to read, and in which order.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub struct Scan {
    pub(super) table: Name,
    pub(super) index: Option<Name>,
    pub(super) range: KeyRange,
    pub(super) is_reverse: bool,
    pub(super) limit: usize,
    page_rows: usize,
    pub(super) selection: Option<Arc<Selection>>,
}

impl Scan {
    pub fn new(table: &str, range: KeyRange) -> Self {
        let (limit, page_rows) = (usize::MAX, DEFAULT_PAGE_ROWS);
        Self { table: table.into(), index: None, range, is_reverse: false, limit, page_rows, selection: None }
    }

    /// Reads in the order of a secondary index. The range then bounds the indexed values.
    pub fn index(self, index: &str) -> Self {
        Self { index: Some(index.into()), ..self }
    }

    pub fn reverse(self) -> Self {
        Self { is_reverse: true, ..self }
    }

    /// The most rows that all pages together hold.
    pub fn limit(self, limit: usize) -> Self {
        Self { limit, ..self }
    }

    /// The most rows in one page. The default is 1,000.
    pub fn page_rows(self, page_rows: usize) -> Self {
        Self { page_rows, ..self }
    }

    /// Returns only the rows that pass `filter` and every earlier one. The node evaluates them, before the limit.
    pub fn filter(mut self, filter: FieldFilter) -> Self {
        Arc::make_mut(self.selection.get_or_insert_default()).filters.push(filter);
        self
    }

    /// Each value is an object with only the fields at the dot-separated `paths`. It omits those that the row lacks.
    pub fn fields(self, paths: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        self.with_output(ScanOutput::Fields(split_paths(paths)))
    }

    /// As [`Self::fields`], for top-level members whose `names` may contain dots.
    pub fn members(self, names: impl IntoIterator<Item = impl Into<String>>) -> Self {
        self.with_output(ScanOutput::Fields(names.into_iter().map(|name| vec![name.into()]).collect()))
    }

    /// Selects no field, so each value is `{}`.
    pub fn keys_only(self) -> Self {
        self.with_output(ScanOutput::Fields(Vec::new()))
    }

    /// Replaces the range, as by one of [`Database::split_ranges`].
    pub fn range(self, range: KeyRange) -> Self {
        Self { range, ..self }
    }

    pub(super) fn with_output(mut self, output: ScanOutput) -> Self {
        Arc::make_mut(self.selection.get_or_insert_default()).output = output;
        self
    }
}

/// The result of [`Database::count`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Count {
    pub row_count: u64,
    /// The position of the snapshot.
    pub position: Position,
}

/// Consecutive rows of a scan.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    pub rows: Vec<Row>,
    /// The position of the snapshot.
    pub position: Position,
    pub(super) time: Timestamp,
    table: Name,
    index: Option<Name>,
    /// The part of the scan's range in which `rows` are all the rows.
    pub(super) covered_range: KeyRange,
    /// The length of `rows`, unless the scan is a count.
    row_count: u64,
}

impl Page {
    /// `rows` are all that `scan`, which has no index, returns at `position`.
    pub(super) fn from_rows(scan: &Scan, rows: Vec<Row>, position: Position, time: Timestamp) -> Self {
        let (table, covered_range, row_count) = (scan.table.clone(), scan.range.clone(), rows.len() as u64);
        Self { rows, position, time, table, index: None, covered_range, row_count }
    }

    /// A check that no row in the range that this page covers has changed since the snapshot.
    /// The fold of one of the reader's own inserts counts as a change.
    pub fn to_check(&self) -> Check {
        let (table, index, range) = (self.table.clone(), self.index.clone(), self.covered_range.clone());
        Check::RangeUnchanged { table, index, range, position: self.position }
    }
}

/// A scan in progress.
#[derive(Debug)]
#[must_use = "nothing is read until `next_page` is awaited"]
pub struct Pages {
    database: Database,
    /// What is left to read.
    scan: Option<Scan>,
    /// The inserts merged into the first page. They may be folded after the snapshot, so later pages need them too.
    unfolded: Option<Vec<Insert>>,
    /// The whole range, if the caller reads all of it.
    whole_range: Option<KeyRange>,
    /// The read of the next page.
    read_ahead: Option<StartedRequest>,
    /// Whether the read of a page outlives a dropped `next_page`, as `awaited_read`.
    keeps_reads: bool,
    awaited_read: Option<StartedRequest>,
}

impl Database {
    /// Many callers take only the first page, so reading ahead starts after the second.
    pub fn scan_pages(&self, scan: Scan) -> Pages {
        Pages {
            database: self.clone(),
            scan: Some(scan),
            unfolded: None,
            whole_range: None,
            read_ahead: None,
            keeps_reads: false,
            awaited_read: None,
        }
    }

    /// The pages of [`Self::scan`], for a caller that takes all of them. They have the largest size,
    /// reading ahead starts after the first, and a page's check also covers the pages before it.
    pub fn scan_incrementally(&self, scan: Scan) -> Pages {
        Pages { whole_range: Some(scan.range.clone()), ..self.scan_pages(scan.page_rows(MAX_PAGE_ROWS)) }
    }

    /// Reads all pages into memory and returns them as one.
    pub async fn scan(&self, scan: Scan) -> Result<Page> {
        self.scan_incrementally(scan).read_merged_page().await
    }

    /// The number of rows that [`Self::scan`] would return. No row leaves the node.
    pub async fn count(&self, scan: Scan) -> Result<Count> {
        let limit = scan.limit as u64;
        if limit == 0 {
            return Err(InvalidInput::new("limit must be at least 1").into());
        }
        let mut pages = self.scan_incrementally(scan.limit(usize::MAX).with_output(ScanOutput::Count));
        let mut row_count = 0;
        loop {
            let page = pages.next_page().await?.ok_or_else(create_mismatch_error)?;
            row_count += page.row_count;
            if pages.is_finished() || row_count >= limit {
                return Ok(Count { row_count: row_count.min(limit), position: page.position });
            }
        }
    }

    /// Divides the range of `scan` into at most `part_count` ascending ranges of about equal stored size, which
    /// together cover it in any snapshot. Parallel scans of them share one if they read at the same position.
    pub async fn split_ranges(&self, scan: &Scan, part_count: u32) -> Result<Vec<KeyRange>> {
        let keys = self.find_split_keys(scan, part_count).await?;
        let bounds = Vec::from_iter(keys.iter().map(Key::as_bytes));
        let starts = [&scan.range.start].into_iter().chain(bounds.iter().copied());
        let ends = bounds.iter().copied().chain([&scan.range.end]);
        Ok(starts.zip(ends).map(|(start, end)| KeyRange { start: start.clone(), end: end.clone() }).collect())
    }

    /// The starts of all but the first of [`Self::split_ranges`].
    pub async fn find_split_keys(&self, scan: &Scan, part_count: u32) -> Result<Vec<Key>> {
        let Scan { table, index, range, .. } = scan.clone();
        match self.query(Query::SplitKeys { table, index, range, part_count }).await?.result {
            QueryResult::SplitKeys(keys) => Ok(keys),
            _ => Err(create_mismatch_error()),
        }
    }
}

impl Pages {
    /// The next page, which may be empty, or `None` after the last. After an error or a dropped
    /// future, the next call reads the same page.
    pub async fn next_page(&mut self) -> Result<Option<Page>> {
        let Some(scan) = self.scan.clone() else { return Ok(None) };
        if scan.limit == 0 || !(1..=MAX_PAGE_ROWS).contains(&scan.page_rows) {
            let message = format!("limit must be at least 1, and page_rows between 1 and {MAX_PAGE_ROWS}");
            return Err(InvalidInput(message).into());
        }
        if matches!(self.database.consistency, Consistency::Strong | Consistency::StrongPage) {
            // Later pages reuse the first one's position, which must then be current for the whole range.
            let is_single_page = scan.limit <= scan.page_rows;
            self.database.consistency = if is_single_page { Consistency::StrongPage } else { Consistency::Strong };
        }
        let Reply::Read { response, unfolded } = self.read_page(&scan).await? else {
            return Err(create_mismatch_error());
        };
        let (row_count, rows, remaining) = match response.result {
            QueryResult::Page { rows, remaining } => (rows.len() as u64, rows, remaining),
            QueryResult::Count { row_count, remaining } => (row_count, Vec::new(), remaining),
            _ => return Err(create_mismatch_error()),
        };
        let range = self.whole_range.as_ref().unwrap_or(&scan.range).clone();
        let covered_range = match &remaining {
            None => range,
            Some(rest) if scan.is_reverse => KeyRange { start: rest.end.clone(), ..range },
            Some(rest) => KeyRange { end: rest.start.clone(), ..range },
        };
        let limit = scan.limit.saturating_sub(rows.len());
        self.scan = remaining.filter(|_| limit > 0).map(|range| Scan { range, limit, ..scan.clone() });
        let is_first_page = self.unfolded.replace(unfolded).is_none();
        self.database.consistency = Consistency::AtPosition(response.position);
        if let Some(rest) = self.scan.as_ref().filter(|_| !is_first_page || self.whole_range.is_some()) {
            let timeout = self.database.get_request_timeout();
            self.read_ahead = self.database.sessions.try_start_request(self.create_request(rest), timeout);
        }
        Ok(Some(Page {
            rows,
            position: response.position,
            time: response.time,
            table: scan.table,
            index: scan.index,
            covered_range,
            row_count,
        }))
    }

    /// All pages of [`Database::scan_incrementally`], as one.
    pub(super) async fn read_merged_page(&mut self) -> Result<Page> {
        let mut merged_page = self.next_page().await?.ok_or_else(create_mismatch_error)?;
        while let Some(page) = self.next_page().await? {
            merged_page.rows.extend(page.rows);
            merged_page.row_count += page.row_count;
            merged_page.covered_range = page.covered_range;
        }
        Ok(merged_page)
    }

    /// Whether the last page has been returned.
    pub fn is_finished(&self) -> bool {
        self.scan.is_none()
    }

    /// A caller that polls with a short timeout then neither repeats a read nor misses its error. The snapshot may
    /// precede the call that returns its first page.
    pub(super) fn with_kept_reads(self) -> Self {
        Self { keeps_reads: true, ..self }
    }

    pub(super) fn get_remaining_range(&self) -> Option<&KeyRange> {
        self.scan.as_ref().map(|scan| &scan.range)
    }

    /// Whether the pages include inserts that are not in the snapshot.
    pub(super) fn has_unfolded_rows(&self) -> bool {
        self.unfolded.as_ref().is_some_and(|inserts| !inserts.is_empty())
    }

    async fn read_page(&mut self, scan: &Scan) -> Result<Reply> {
        let mut timeout = self.database.timeout;
        if let Some(read_ahead) = &mut self.read_ahead {
            let start = Instant::now();
            let result = read_ahead.wait_for_result().await;
            self.read_ahead = None;
            timeout = timeout.saturating_sub(start.elapsed());
            match result {
                // The cause may have ended while the caller was busy, or may be that the caller blocked the runtime.
                Some(Err(_)) if timeout > self.database.timeout / 2 => {}
                Some(result) => return result,
                None => {}
            }
        }
        let database = self.database.with_timeout(timeout);
        if self.keeps_reads && self.awaited_read.is_none() {
            self.awaited_read =
                database.sessions.try_start_request(self.create_request(scan), database.get_request_timeout());
        }
        if let Some(read) = &mut self.awaited_read {
            let result = read.wait_for_result().await;
            self.awaited_read = None;
            if let Some(result) = result {
                return result;
            }
        }
        database.execute_request(self.create_request(scan)).await.result
    }

    fn create_request(&self, scan: &Scan) -> Request {
        let Scan { table, index, range, is_reverse, limit, page_rows, selection } = scan.clone();
        let query = Query::Scan { table, index, range, is_reverse, limit: limit.min(page_rows) as u32, selection };
        self.database.create_read_request(query, self.unfolded.clone())
    }
}
