//! Range scans. All pages of one scan come from the snapshot of its first page.
//!
//! While the caller processes a page, the next one is read ahead.

use slotdb_client::{Reply, Request};
use slotdb_format::limits::MAX_PAGE_ROWS;
use slotdb_format::model::{Insert, Name, Query, QueryResult};
use tokio::time::Instant;

use super::{Database, create_mismatch_error};
use crate::runtime::{StartedRequest, Timeout};
use crate::{Check, Consistency, InvalidInput, Key, KeyRange, Position, Result, Row};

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
}

impl Scan {
    pub fn new(table: &str, range: KeyRange) -> Self {
        let (limit, page_rows) = (usize::MAX, DEFAULT_PAGE_ROWS);
        Self { table: table.into(), index: None, range, is_reverse: false, limit, page_rows }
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
}

/// Consecutive rows of a scan.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    pub rows: Vec<Row>,
    /// The position of the snapshot.
    pub position: Position,
    table: Name,
    index: Option<Name>,
    /// The part of the scan's range in which `rows` are all the rows.
    pub(super) covered_range: KeyRange,
}

impl Page {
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
}

impl Database {
    /// Many callers take only the first page, so reading ahead starts after the second.
    pub fn scan_pages(&self, scan: Scan) -> Pages {
        Pages { database: self.clone(), scan: Some(scan), unfolded: None, whole_range: None, read_ahead: None }
    }

    /// The pages of [`Self::scan`], for a caller that takes all of them. They have the largest size,
    /// reading ahead starts after the first, and a page's check also covers the pages before it.
    pub fn scan_incrementally(&self, scan: Scan) -> Pages {
        Pages { whole_range: Some(scan.range.clone()), ..self.scan_pages(scan.page_rows(MAX_PAGE_ROWS)) }
    }

    /// Reads all pages into memory and returns them as one.
    pub async fn scan(&self, scan: Scan) -> Result<Page> {
        let mut pages = self.scan_incrementally(scan);
        let mut merged_page = pages.next_page().await?.ok_or_else(create_mismatch_error)?;
        while let Some(page) = pages.next_page().await? {
            merged_page.rows.extend(page.rows);
            merged_page.covered_range = page.covered_range;
        }
        Ok(merged_page)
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
        let QueryResult::Page { rows, remaining } = response.result else { return Err(create_mismatch_error()) };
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
            let timeout =
                Timeout { duration: self.database.timeout, allows_slow_download: self.database.allows_slow_pages };
            self.read_ahead = self.database.sessions.try_start_request(self.create_request(rest), timeout);
        }
        Ok(Some(Page { rows, position: response.position, table: scan.table, index: scan.index, covered_range }))
    }

    /// Whether the last page has been returned.
    pub fn is_finished(&self) -> bool {
        self.scan.is_none()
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
        self.database.with_timeout(timeout).execute_request(self.create_request(scan)).await.result
    }

    fn create_request(&self, scan: &Scan) -> Request {
        let Scan { table, index, range, is_reverse, limit, page_rows } = scan.clone();
        let query = Query::Scan { table, index, range, is_reverse, limit: limit.min(page_rows) as u32 };
        self.database.create_read_request(query, self.unfolded.clone())
    }
}
