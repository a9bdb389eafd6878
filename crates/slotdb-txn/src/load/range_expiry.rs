//! Finds when the rows of a checked range next expire, on another thread and at the cost of that range.
//!
//! A range check fails on any write after its position, so it needs the result only while the range is as it was
//! then. One search therefore serves every later attempt. See `journal/range-checks.md`.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use slotdb_format::block::RowBlock;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::model::KeyRange;
use slotdb_format::time::Timestamp;
use slotdb_lsm::{HeaderReader, LoadError, ScanRequest, Scanner, break_if};

use crate::Snapshot;
use crate::keyspace::{EXPIRIES, create_ordered_key, get_key_time, parse_expiry_key};

/// The entries that a search examines in its range, and then in the expiry queue. A page of a scan has fewer rows.
const MAX_SCANNED_ENTRIES: usize = 16_384;
/// The same for all searches of one load together.
const MAX_LOAD_ENTRIES: usize = 32 * MAX_SCANNED_ENTRIES;
const MAX_CONCURRENT_SEARCHES: usize = 32;

/// A range of a table or of one of its indexes, as of `position`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct CheckedRange {
    pub table_keyspace: KeyspaceId,
    pub keyspace: KeyspaceId,
    pub range: KeyRange,
    pub position: Position,
}

pub(crate) struct ExpirySearch {
    pub checked: CheckedRange,
    pub snapshot: Snapshot,
    /// Earlier expiries are ignored.
    pub first_time: Timestamp,
    /// The expiry queue is consumed below this key.
    pub first_queue_key: Bytes,
}

/// No row that the range has at `snapshot_position` expires from the search's first time to before `time`.
#[derive(Clone)]
pub(crate) struct NextExpiry {
    pub snapshot_position: Position,
    pub time: Timestamp,
    /// The key in the checked keyspace that expires at `time`. Empty if `time` is only a lower bound.
    pub key: Bytes,
}

pub(super) async fn execute_searches(
    searches: Vec<ExpirySearch>,
) -> Result<Vec<(CheckedRange, NextExpiry)>, LoadError> {
    let entry_count = &AtomicUsize::new(0);
    let execute_search = |search: ExpirySearch| async move {
        let (time, key) = search.find_expiry(entry_count).await?;
        Ok((search.checked, NextExpiry { snapshot_position: search.snapshot.position, time, key }))
    };
    stream::iter(searches).map(execute_search).buffer_unordered(MAX_CONCURRENT_SEARCHES).try_collect().await
}

impl Snapshot {
    /// A lower bound on the time at which any row of this snapshot expires.
    pub async fn find_next_expiry(&self) -> Result<Timestamp, LoadError> {
        let range = KeyRange { start: create_ordered_key(self.time.0.saturating_add(1), &[]), ..KeyRange::all() };
        let (mut last_time, mut is_found) = (self.time, false);
        let visit = |block: &RowBlock, index| {
            (last_time, is_found) = (get_key_time(block.get_key(index)), block.get_header(index).is_some());
            !is_found
        };
        let is_complete = self.visit_headers(EXPIRIES, range, MAX_SCANNED_ENTRIES, &AtomicUsize::new(0), visit).await?;
        Ok(if is_complete && !is_found { Timestamp(u64::MAX) } else { last_time })
    }

    /// Calls `visit` until it returns `false` or a limit is reached. Returns whether no entry of `range` remains.
    async fn visit_headers(
        &self,
        keyspace: KeyspaceId,
        range: KeyRange,
        max_entries: usize,
        load_entry_count: &AtomicUsize,
        mut visit: impl FnMut(&RowBlock, usize) -> bool,
    ) -> Result<bool, LoadError> {
        if load_entry_count.load(Relaxed) >= MAX_LOAD_ENTRIES {
            return Ok(false);
        }
        // The limit only sizes the first read of each run.
        let request = ScanRequest { keyspace, range, is_reverse: false, limit: 1 };
        let (reader, mut entry_count) = (HeaderReader(&*self.stack.checkpoint.reader), 0);
        let mut scanner = Scanner::new(self.get_visible_layers(), self.position, &reader, &request);
        let visit_entry = |block: &RowBlock, index| {
            entry_count += 1;
            let is_load_exhausted = load_entry_count.fetch_add(1, Relaxed) >= MAX_LOAD_ENTRIES;
            break_if(!visit(block, index) || entry_count >= max_entries || is_load_exhausted)
        };
        let last_key = scanner.visit_entries(visit_entry).await?;
        scanner.finish(last_key.as_ref());
        Ok(last_key.is_none())
    }
}

impl ExpirySearch {
    async fn find_expiry(&self, entry_count: &AtomicUsize) -> Result<(Timestamp, Bytes), LoadError> {
        if let Some(expiry) = self.scan_range(MAX_SCANNED_ENTRIES, entry_count).await? {
            return Ok(expiry);
        }
        let lower_bound = self.scan_queue(entry_count).await?;
        // The queue does not show which rows lie in a range of an index, so any expiry in the table would fail the check.
        if self.checked.keyspace != self.checked.table_keyspace && lower_bound.0 < Timestamp(u64::MAX) {
            return Ok(self.scan_range(MAX_LOAD_ENTRIES, entry_count).await?.unwrap_or(lower_bound));
        }
        Ok(lower_bound)
    }

    /// An index entry has its row's expiry, so no row is read. `None` if the range is too large.
    async fn scan_range(
        &self,
        max_entries: usize,
        entry_count: &AtomicUsize,
    ) -> Result<Option<(Timestamp, Bytes)>, LoadError> {
        let mut earliest = (Timestamp(u64::MAX), Bytes::new());
        let visit = |block: &RowBlock, index| {
            let expires_at = block.get_visible_until(index);
            if (self.first_time..earliest.0).contains(&expires_at) {
                earliest = (expires_at, Bytes::copy_from_slice(block.get_key(index)));
            }
            true
        };
        let is_complete = self
            .snapshot
            .visit_headers(self.checked.keyspace, self.checked.range.clone(), max_entries, entry_count, visit)
            .await?;
        Ok(is_complete.then_some(earliest))
    }

    /// The first expiry in the queue that may lie in the range. For an index, that is any of its table.
    async fn scan_queue(&self, entry_count: &AtomicUsize) -> Result<(Timestamp, Bytes), LoadError> {
        let CheckedRange { table_keyspace, keyspace, ref range, .. } = self.checked;
        let start = create_ordered_key(self.first_time.0, &[]).max(self.first_queue_key.clone());
        let (mut last_time, mut is_found) = (self.first_time, false);
        let visit = |block: &RowBlock, index| {
            let row_key;
            (last_time, row_key) = parse_expiry_key(&block.share_key(index));
            is_found = block.get_header(index).is_some()
                && row_key.keyspace == table_keyspace
                && (keyspace != table_keyspace || range.contains_encoded(&row_key.key));
            !is_found
        };
        let is_complete = self
            .snapshot
            .visit_headers(EXPIRIES, KeyRange { start, ..KeyRange::all() }, MAX_SCANNED_ENTRIES, entry_count, visit)
            .await?;
        Ok((if is_complete && !is_found { Timestamp(u64::MAX) } else { last_time }, Bytes::new()))
    }
}
