//! The encoded pages of recent scans. A repeated scan applies the later writes in its range to the page, and so merges
//! no sources. See `journal/page-cache.md`.
//!
//! Invariant: a cached page has every row of its `covered` range that is live at its `position`, and no other.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use slotdb_format::block::RecordRef;
use slotdb_format::codec::{BorrowedBytes, append_value, take_value};
use slotdb_format::ids::Position;
use slotdb_format::model::KeyRange;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Timestamp;
use slotdb_format::wire::EncodedPage;

use crate::prefetch::prefetch_all_bytes;
use crate::run::{get_remaining_range, get_successor};
use crate::{Layer, ScanRequest};

const CAPACITY_BYTES: u64 = 128 << 20;
const SHARD_COUNT: usize = 16;
const TYPICAL_PAGE_BYTES: u64 = 16 << 10;
/// A larger page is not cached.
const MAX_CACHED_BYTES: usize = 64 << 10;
/// A page with its surplus rows may grow by half, and by this much more.
const MIN_GROWTH_BYTES: usize = 1 << 10;
/// A page keeps one row for this many of its limit beyond that limit, so that a later removal needs no scan.
const SURPLUS_DIVISOR: usize = 4;
/// Room for the header and the remaining range of a response.
const RESPONSE_FRAMING_BYTES: usize = 128;
/// The lengths, tags, version and expiry of an encoded row.
const MAX_ROW_FRAMING_BYTES: usize = 28;

pub struct PageCache {
    pages: Cache<ScanRequest, CacheEntry, EntryWeighter, FixedState>,
    /// No page of an earlier position is kept.
    min_position: AtomicU64,
}

/// Dropping it discards the pages before a position. That takes too long for the thread that applies batches.
pub struct PageExpiry(pub Arc<PageCache>, pub Position);

#[derive(Clone)]
struct CacheEntry {
    page: Arc<Mutex<CachedPage>>,
    /// A page that outgrows it is discarded.
    max_bytes: usize,
}

#[derive(Clone)]
struct EntryWeighter;

struct CachedPage {
    position: Position,
    /// The rows that have expired by this log time are omitted.
    time: Timestamp,
    is_reverse: bool,
    /// The first part of the request's range, in scan order.
    covered: KeyRange,
    /// The encoded rows in scan order.
    bytes: Vec<u8>,
    rows: Vec<RowLocation>,
}

#[derive(Clone, Copy)]
struct RowLocation {
    offset: usize,
    visible_until: Timestamp,
}

impl Default for PageCache {
    fn default() -> Self {
        let mut options = OptionsBuilder::new();
        options.shards(SHARD_COUNT).weight_capacity(CAPACITY_BYTES);
        let options = options.estimated_items_capacity((CAPACITY_BYTES / TYPICAL_PAGE_BYTES) as usize).build();
        let options = options.expect("the options are constants");
        let pages = Cache::with_options(options, EntryWeighter, FixedState::default(), DefaultLifecycle::default());
        Self { pages, min_position: AtomicU64::new(0) }
    }
}

impl PageCache {
    /// The page of `request` at `position`, whose log time is `time`, or `None` if that needs a scan. `layers` are
    /// consecutive and newest first, and reach `position`.
    pub fn read_page(
        &self,
        request: &ScanRequest,
        layers: &[Arc<Layer>],
        (position, time): (Position, Timestamp),
    ) -> Option<EncodedPage> {
        let CacheEntry { page, max_bytes } = self.pages.get(request)?;
        let mut page = page.lock();
        if page.position > position || page.time > time {
            return None;
        }
        let is_current = page.apply_changes(request, layers, position).is_some();
        let result = is_current.then(|| page.read_rows(request, time)).flatten();
        if page.get_memory_bytes() > max_bytes {
            page.bytes.shrink_to_fit();
            page.rows.shrink_to_fit();
        }
        if result.is_none() || page.get_memory_bytes() > max_bytes {
            // Another thread may hold the entry, and a part of the changes may be missing.
            page.position = Position(u64::MAX);
            drop(page);
            self.pages.remove(request);
        }
        result
    }

    /// `page` is the result of `request` at `position`, with whole rows.
    pub fn insert_page(&self, request: &ScanRequest, (position, time): (Position, Timestamp), page: &EncodedPage) {
        let is_short = page.remaining.is_some() && page.get_row_count() < request.limit;
        if is_short || page.get_size_bytes() > MAX_CACHED_BYTES || self.pages.contains_key(request) {
            return;
        }
        // The bounds may share a far larger buffer.
        let [start, end] = [&request.range.start, &request.range.end].map(|bound| Bytes::copy_from_slice(bound));
        let request = ScanRequest { range: KeyRange { start, end }, ..*request };
        let page = CachedPage::new(&request, (position, time), page);
        let max_bytes =
            (page.get_memory_bytes() + page.get_memory_bytes() / SURPLUS_DIVISOR) / 2 * 3 + MIN_GROWTH_BYTES;
        self.pages.insert(request.clone(), CacheEntry { page: Arc::new(Mutex::new(page)), max_bytes });
        if position.0 < self.min_position.load(SeqCst) {
            self.pages.remove(&request);
        }
    }
}

impl Drop for PageExpiry {
    fn drop(&mut self) {
        let Self(cache, min_position) = self;
        cache.min_position.fetch_max(min_position.0, SeqCst);
        cache.pages.retain(|_, entry| entry.page.lock().position >= *min_position);
    }
}

impl Weighter<ScanRequest, CacheEntry> for EntryWeighter {
    fn weight(&self, request: &ScanRequest, entry: &CacheEntry) -> u64 {
        (entry.max_bytes + 2 * (request.range.start.len() + request.range.end.len())) as u64
    }
}

impl CachedPage {
    fn new(request: &ScanRequest, (position, time): (Position, Timestamp), page: &EncodedPage) -> Self {
        let mut cached = Self {
            position,
            time,
            is_reverse: request.is_reverse,
            covered: request.range.clone(),
            bytes: Vec::with_capacity(page.get_size_bytes()),
            rows: Vec::with_capacity(page.get_row_count()),
        };
        let mut rest = page.get_encoded_rows();
        cached.bytes.extend_from_slice(rest);
        while !rest.is_empty() {
            let offset = cached.bytes.len() - rest.len();
            let ((_, record), tail) = take_value::<(BorrowedBytes<'_>, RecordRef<'_>)>(rest).expect("the row is valid");
            cached.rows.push(RowLocation { offset, visible_until: record.get_visible_until() });
            rest = tail;
        }
        if page.remaining.is_some() {
            cached.truncate_rows(page.get_row_count());
        }
        cached
    }

    /// `None` if the layers cannot give the changes cheaply, or if one has a lost value. The page is then invalid.
    fn apply_changes(&mut self, request: &ScanRequest, layers: &[Arc<Layer>], position: Position) -> Option<()> {
        let oldest_index = layers.iter().position(|layer| layer.start_position <= self.position)?;
        let skipped_count = usize::from(oldest_index > 0 && is_planted(PlantedBug::CachedPageSkipsSealedLayer));
        for layer in layers[..=oldest_index].iter().rev().skip(skipped_count) {
            let mut changes = layer.list_changes(request.keyspace, &self.covered, self.position, position)?;
            if self.is_reverse {
                changes.reverse();
            }
            self.merge_changes(&changes)?;
        }
        self.position = position;
        Some(())
    }

    /// `None` if too few rows are left.
    fn read_rows(&mut self, request: &ScanRequest, time: Timestamp) -> Option<EncodedPage> {
        self.time = time;
        self.remove_expired_rows();
        let max_row_count = request.limit.saturating_add(request.limit / SURPLUS_DIVISOR);
        if self.rows.len() > max_row_count {
            self.truncate_rows(max_row_count);
        }
        let rows = &self.rows[..self.rows.len().min(request.limit)];
        let remaining = match rows.len() == self.rows.len() && self.covered == request.range {
            true => None,
            false => {
                let last_row = rows.last().filter(|_| rows.len() == request.limit)?;
                let last_key = Bytes::copy_from_slice(self.get_key(last_row));
                get_remaining_range(&request.range, &last_key, request.is_reverse)
            }
        };
        let bytes = &self.bytes[..self.get_offset(rows.len())];
        let visible_until = rows.iter().map(|row| row.visible_until).min().unwrap_or(Timestamp::MAX);
        let mut page = EncodedPage::with_capacity(bytes.len() + RESPONSE_FRAMING_BYTES);
        page.append_encoded_rows(bytes, rows.len(), visible_until);
        page.remaining = remaining;
        Some(page)
    }

    /// Copies the page once, however many `changes` there are. They are in scan order.
    fn merge_changes(&mut self, changes: &[(&[u8], RecordRef<'_>)]) -> Option<()> {
        if changes.is_empty() {
            return Some(());
        }
        let (mut added_bytes, mut added_count) = (0, 0);
        for (key, record) in changes.iter().filter(|(_, record)| record.get_visible_until() > Timestamp(0)) {
            (!record.is_lost()).then_some(())?;
            added_bytes += key.len() + record.get_header()?.value_bytes? + MAX_ROW_FRAMING_BYTES;
            added_count += 1;
        }
        (self.bytes.len() + added_bytes <= 2 * MAX_CACHED_BYTES).then_some(())?;
        prefetch_all_bytes(&self.bytes);
        let mut bytes = Vec::with_capacity(self.bytes.len() + added_bytes);
        let (mut rows, mut next_index) = (Vec::with_capacity(self.rows.len() + added_count), 0);
        for &(key, record) in changes {
            let compare_key = |row: &RowLocation| match self.is_reverse {
                true => key.cmp(self.get_key(row)),
                false => self.get_key(row).cmp(key),
            };
            // Changes often have adjacent keys.
            let found = match self.rows.get(next_index).map(compare_key) {
                Some(Ordering::Less) => self.rows[next_index..].binary_search_by(compare_key),
                Some(Ordering::Equal) => Ok(0),
                Some(Ordering::Greater) | None => Err(0),
            };
            let (Ok(unchanged_count) | Err(unchanged_count)) = found;
            self.copy_rows(next_index..next_index + unchanged_count, &mut bytes, &mut rows);
            next_index += unchanged_count + usize::from(found.is_ok());
            let visible_until = record.get_visible_until();
            if visible_until > Timestamp(0) {
                rows.push(RowLocation { offset: bytes.len(), visible_until });
                bytes = append_value(&(BorrowedBytes(key), record), bytes);
            }
        }
        self.copy_rows(next_index..self.rows.len(), &mut bytes, &mut rows);
        (self.bytes, self.rows) = (bytes, rows);
        Some(())
    }

    /// Appends the rows at `indexes` to `bytes`, and their locations there to `rows`.
    fn copy_rows(&self, indexes: Range<usize>, bytes: &mut Vec<u8>, rows: &mut Vec<RowLocation>) {
        let (start, end, new_start) = (self.get_offset(indexes.start), self.get_offset(indexes.end), bytes.len());
        bytes.extend_from_slice(&self.bytes[start..end]);
        rows.extend(
            self.rows[indexes].iter().map(|row| RowLocation { offset: row.offset - start + new_start, ..*row }),
        );
    }

    fn remove_expired_rows(&mut self) {
        let time = self.time;
        let is_expired = |row: &RowLocation| row.visible_until <= time;
        if !self.rows.iter().any(is_expired) {
            return;
        }
        let (mut bytes, mut rows) = (Vec::with_capacity(self.bytes.len()), Vec::with_capacity(self.rows.len()));
        let mut start = 0;
        for visible_rows in self.rows.split(is_expired) {
            self.copy_rows(start..start + visible_rows.len(), &mut bytes, &mut rows);
            start += visible_rows.len() + 1;
        }
        (self.bytes, self.rows) = (bytes, rows);
    }

    /// Keeps the first `row_count` rows, which is at least 1. The covered range ends with the last of them.
    fn truncate_rows(&mut self, row_count: usize) {
        let last_key = self.get_key(&self.rows[row_count - 1]);
        match self.is_reverse {
            true => self.covered.start = Bytes::copy_from_slice(last_key),
            false => self.covered.end = get_successor(last_key),
        }
        self.bytes.truncate(self.get_offset(row_count));
        self.rows.truncate(row_count);
    }

    fn get_offset(&self, index: usize) -> usize {
        self.rows.get(index).map_or(self.bytes.len(), |row| row.offset)
    }

    fn get_key(&self, row: &RowLocation) -> &[u8] {
        take_value::<BorrowedBytes<'_>>(&self.bytes[row.offset..]).expect("the row is valid").0.0
    }

    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.capacity() + self.rows.capacity() * size_of::<RowLocation>()
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::KeyspaceId;

    use super::*;

    #[test]
    fn no_page_from_before_an_expiry_is_kept_or_inserted() {
        let cache = Arc::<PageCache>::default();
        let insert_page = |position: u64| {
            let (keyspace, limit) = (KeyspaceId(16), position as usize);
            let request = ScanRequest { keyspace, range: KeyRange::all(), is_reverse: false, limit };
            cache.insert_page(&request, (Position(position), Timestamp(1)), &EncodedPage::with_capacity(0));
        };
        [1, 3].into_iter().for_each(insert_page);
        drop(PageExpiry(cache.clone(), Position(3)));
        insert_page(2);
        assert_eq!(Vec::from_iter(cache.pages.iter().map(|(request, _)| request.limit)), [3]);
    }
}
