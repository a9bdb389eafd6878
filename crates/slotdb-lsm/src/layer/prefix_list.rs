//! The first bytes of each key of a keyspace that no reader has sorted.
//!
//! Sorting a key costs about 2 µs, and comparing its prefix under 1 ns. So a few narrow scans of a keyspace with many
//! writes, such as lookups in an index of orders, search this list instead.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use slotdb_format::model::KeyRange;

/// A keyspace gets this many searches, and one more for each `KEYS_PER_SEARCH` of its keys. Then it is sorted.
const MIN_SEARCH_COUNT: usize = 4;
const KEYS_PER_SEARCH: usize = 256;
/// One search of this many keys takes about 0.2 ms.
const MAX_KEY_COUNT: usize = 1 << 18;
/// More matches mean a wide range, or keys that differ only later.
const MAX_MATCH_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct PrefixList {
    prefixes: Vec<u64>,
    search_count: usize,
    has_failed: AtomicBool,
}

impl PrefixList {
    pub fn get_key_count(&self) -> usize {
        self.prefixes.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.prefixes.capacity() * size_of::<u64>()
    }

    /// Whether a keyspace with `key_count` keys should be searched, and not sorted.
    pub fn may_search(&self, key_count: usize) -> bool {
        !self.has_failed.load(Relaxed)
            && key_count <= MAX_KEY_COUNT
            && self.search_count < MIN_SEARCH_COUNT + key_count / KEYS_PER_SEARCH
    }

    pub fn append_key(&mut self, key: &[u8]) {
        self.prefixes.push(get_prefix(key));
    }

    pub fn record_search(&mut self) {
        self.search_count += 1;
    }

    /// The ascending indexes, below `key_count`, of all keys in `range` and a few others. `None` if there are too many.
    pub fn find_matches(&self, range: &KeyRange, key_count: usize) -> Option<Vec<usize>> {
        let start = get_prefix(&range.start);
        let width = get_prefix(&range.end).saturating_sub(start);
        let prefixes = self.prefixes[..key_count].iter().enumerate();
        let matches = prefixes.filter(|(_, prefix)| prefix.wrapping_sub(start) <= width).map(|(index, _)| index);
        let indexes = Vec::from_iter(matches.take(MAX_MATCH_COUNT + 1));
        if indexes.len() > MAX_MATCH_COUNT {
            self.has_failed.store(true, Relaxed);
            return None;
        }
        Some(indexes)
    }
}

/// A lower key never has a higher prefix.
fn get_prefix(key: &[u8]) -> u64 {
    let (mut bytes, length) = ([0; size_of::<u64>()], key.len().min(size_of::<u64>()));
    bytes[..length].copy_from_slice(&key[..length]);
    u64::from_be_bytes(bytes)
}
