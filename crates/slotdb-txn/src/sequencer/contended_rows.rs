//! The rows whose values are logged inline because of contention.

use slotdb_format::collections::HashMap;
use slotdb_format::log::{EntryRef, KeyHash, StateKey};
use slotdb_format::segment::SEGMENT_LIFETIME_MS;
use slotdb_format::time::Timestamp;

/// The rows that were replaced while an intent loaded their values. They are logged inline for a while, since that
/// intent would otherwise wait for as long as the row is written more often than a load takes.
#[derive(Clone, Default)]
pub(super) struct ContendedRows {
    /// By [`KeyHash`], the last log time at which each counts.
    end_times: HashMap<u64, Timestamp>,
}

impl ContendedRows {
    pub fn insert_rows(&mut self, hashes: impl Iterator<Item = KeyHash>, time: Timestamp) {
        self.end_times.extend(hashes.map(|hash| (hash.0, Timestamp(time.0.saturating_add(SEGMENT_LIFETIME_MS)))));
    }

    pub fn remove_expired(&mut self, time: Timestamp) {
        self.end_times.retain(|_, end_time| *end_time >= time);
    }

    /// Whether `entry` has a reference, and writes one of the rows.
    #[inline]
    pub fn affects_entry(&self, entry: EntryRef<'_>) -> bool {
        !self.end_times.is_empty()
            && entry.get_referenced_bytes() > 0
            && entry.get_effect_locations().iter().any(|effect| self.end_times.contains_key(&effect.hash.0))
    }

    pub fn contains_row(&self, key: &StateKey, time: Timestamp) -> bool {
        let find_end_time = || self.end_times.get(&KeyHash::new(key.keyspace, &key.key).0);
        !self.end_times.is_empty() && find_end_time().is_some_and(|end_time| *end_time >= time)
    }
}
