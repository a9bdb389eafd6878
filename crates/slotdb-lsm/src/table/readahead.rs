//! Holds the stored bytes that sequential scans are about to reach.
//!
//! A table is divided into windows. Each time a scan finds its window already requested, it requests
//! one more window ahead than before. A short scan therefore wastes little, and scans that evict each
//! other's windows fall back to one request each.

use std::ops::Range;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use slotdb_format::collections::HashMap;

use super::{ReadPriority, TableError, TableInfo, TableName, TableStore};

const WINDOW_BYTES: u64 = 1 << 20;
const MAX_LOOKAHEAD_WINDOWS: u64 = 8;
/// Below this, one scan would evict its own windows.
const MIN_WINDOW_COUNT: usize = 4;
const MAX_WINDOW_COUNT: usize = 128;

type Response = Shared<BoxFuture<'static, Result<Bytes, TableError>>>;

pub struct ScanDirection {
    pub is_reverse: bool,
    /// The scan reads no byte of the table outside this range.
    pub byte_range: Range<u64>,
}

pub struct Readahead {
    max_window_count: usize,
    windows: Mutex<Windows>,
}

#[derive(Default)]
struct Windows {
    by_index: HashMap<(TableName, u64), Window>,
    use_count: u64,
}

struct Window {
    response: Response,
    /// How many windows a scan in this one requests ahead.
    lookahead_count: u64,
    /// The value of `use_count` when a scan last needed the window.
    last_use: u64,
}

impl Readahead {
    pub fn new(capacity_bytes: u64) -> Self {
        let max_window_count = ((capacity_bytes / WINDOW_BYTES) as usize).clamp(MIN_WINDOW_COUNT, MAX_WINDOW_COUNT);
        Self { max_window_count, windows: Mutex::default() }
    }

    pub fn contains(&self, name: TableName, offset: u64) -> bool {
        self.windows.lock().by_index.contains_key(&(name, offset / WINDOW_BYTES))
    }

    pub fn remove_table(&self, name: TableName) {
        self.windows.lock().by_index.retain(|(other, _), _| *other != name);
    }

    pub async fn read_range(
        &self,
        store: &dyn TableStore,
        name: TableName,
        info: &TableInfo,
        range: Range<u64>,
        direction: &ScanDirection,
    ) -> Result<Bytes, TableError> {
        // A longer range would evict the windows of other scans.
        if range.end - range.start > 2 * WINDOW_BYTES {
            return store.get_range(name, range, ReadPriority::Bulk).await;
        }
        let window_indexes = to_window_indexes(&range);
        let mut pieces = Vec::with_capacity(1);
        let responses = self.request_windows(store, name, info, window_indexes.clone(), direction);
        for (window_index, response) in window_indexes.zip(responses) {
            let bytes = response.await.inspect_err(|_| self.remove_table(name))?;
            let to_index = |offset: u64| (offset.saturating_sub(window_index * WINDOW_BYTES) as usize).min(bytes.len());
            pieces.push(bytes.slice(to_index(range.start)..to_index(range.end)));
        }
        Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    /// Returns the responses of `window_indexes`, and requests the windows that follow them.
    fn request_windows(
        &self,
        store: &dyn TableStore,
        name: TableName,
        info: &TableInfo,
        window_indexes: Range<u64>,
        direction: &ScanDirection,
    ) -> Vec<Response> {
        let Windows { by_index, use_count } = &mut *self.windows.lock();
        let (leading_index, step) =
            if direction.is_reverse { (window_indexes.start, -1) } else { (window_indexes.end - 1, 1) };
        let find_window = |distance: u64| leading_index.checked_add_signed(step * distance as i64);
        let get_lookahead = |index: u64| by_index.get(&(name, index)).map(|window: &Window| window.lookahead_count);
        let follows_a_window = leading_index.checked_add_signed(-step).and_then(get_lookahead).is_some();
        let lookahead_count = get_lookahead(leading_index).unwrap_or(follows_a_window.into());
        let max_lookahead_count = MAX_LOOKAHEAD_WINDOWS.min(self.max_window_count as u64 / 2);
        let mut request_window = |index: u64, lookahead_count: u64| {
            *use_count += 1;
            let window = by_index.entry((name, index)).or_insert_with(|| {
                let range = index * WINDOW_BYTES..info.byte_count.min((index + 1) * WINDOW_BYTES);
                Window {
                    response: store.get_range(name, range, ReadPriority::Bulk).shared(),
                    lookahead_count: 0,
                    last_use: 0,
                }
            });
            window.lookahead_count = window.lookahead_count.max(lookahead_count.min(max_lookahead_count));
            window.last_use = *use_count;
            window.response.clone()
        };
        let responses = window_indexes.map(|index| request_window(index, lookahead_count)).collect();
        let scanned_windows = to_window_indexes(&direction.byte_range);
        for index in (1..=lookahead_count).filter_map(find_window).filter(|index| scanned_windows.contains(index)) {
            drop(request_window(index, lookahead_count + 1));
        }
        while by_index.len() > self.max_window_count {
            let oldest_use = by_index.values().map(|window| window.last_use).min();
            by_index.retain(|_, window| Some(window.last_use) != oldest_use);
        }
        responses
    }
}

fn to_window_indexes(range: &Range<u64>) -> Range<u64> {
    range.start / WINDOW_BYTES..range.end.div_ceil(WINDOW_BYTES)
}
