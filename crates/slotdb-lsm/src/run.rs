//! Sorted runs: what one source holds at the start of a range. The sequencer, which cannot await a
//! block, merges one run per source.

use std::cmp::Ordering;

use bytes::Bytes;
use slotdb_format::block::Record;
use slotdb_format::log::LoggedValue;
use slotdb_format::model::KeyRange;

use super::{ScanPage, ScanRequest};

#[derive(Debug, Default)]
pub struct Run {
    /// In ascending key order. `None` is a deletion, which hides the key in older sources.
    pub records: Vec<(Bytes, Option<Record<LoggedValue>>)>,
    /// The run says nothing about keys past this one. `None` if it covers the whole range.
    pub last_key: Option<Bytes>,
}

impl Run {
    /// The first `limit` of `records`. `limit` is at least 1.
    pub fn collect(mut records: impl Iterator<Item = (Bytes, Option<Record<LoggedValue>>)>, limit: usize) -> Self {
        let first_records: Vec<_> = records.by_ref().take(limit).collect();
        let last_key = records.next().and(first_records.last()).map(|(key, _)| key.clone());
        Self { records: first_records, last_key }
    }

    /// `request` without the keys past this run, which a merge would discard.
    pub fn narrow_request(&self, request: &ScanRequest) -> ScanRequest {
        let mut narrowed = request.clone();
        if let Some(last_key) = &self.last_key {
            narrowed.range.end = get_successor(last_key);
        }
        narrowed
    }

    /// Merges in an older source's run. The result covers the keys that both cover.
    pub fn merge(self, older: Self) -> Self {
        let last_key = self.last_key.into_iter().chain(older.last_key).min();
        let mut records = if older.records.is_empty() {
            self.records
        } else if self.records.is_empty() {
            older.records
        } else {
            let mut records = Vec::with_capacity(self.records.len() + older.records.len());
            let (mut newer, mut older) = (self.records.into_iter(), older.records.into_iter());
            while let ([(newer_key, _), ..], [(older_key, _), ..]) = (newer.as_slice(), older.as_slice()) {
                match newer_key.cmp(older_key) {
                    Ordering::Less => records.extend(newer.next()),
                    Ordering::Greater => records.extend(older.next()),
                    Ordering::Equal => drop(older.next()),
                }
            }
            records.extend(newer.chain(older));
            records
        };
        if let Some(last_key) = &last_key {
            records.truncate(records.partition_point(|(key, _)| key <= last_key));
        }
        Self { records, last_key }
    }

    /// Shortens the run to at most `limit` records. `limit` is at least 1.
    pub fn truncate(&mut self, limit: usize) {
        if self.records.len() > limit {
            self.records.truncate(limit);
            self.last_key = self.records.last().map(|(key, _)| key.clone());
        }
    }

    /// The records that are not deletions.
    pub fn into_present_records(self) -> impl Iterator<Item = (Bytes, Record<LoggedValue>)> {
        self.records.into_iter().filter_map(|(key, record)| Some((key, record?)))
    }
}

impl From<ScanPage> for Run {
    fn from(page: ScanPage) -> Self {
        let get_last_key = || page.records.last().expect("an incomplete page has a record").0.clone();
        Self {
            last_key: (!page.is_complete).then(get_last_key),
            records: page.records.into_iter().map(|(key, record)| (key, Some(record.into_logged()))).collect(),
        }
    }
}

/// The lowest key above `key`.
pub fn get_successor(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

/// The part of `range` that follows `last_key` in scan order, unless it is empty.
pub fn get_remaining_range(range: &KeyRange, last_key: &Bytes, is_reverse: bool) -> Option<KeyRange> {
    let remaining = if is_reverse {
        KeyRange { start: range.start.clone(), end: last_key.clone() }
    } else {
        KeyRange { start: get_successor(last_key), end: range.end.clone() }
    };
    (!remaining.is_empty()).then_some(remaining)
}
