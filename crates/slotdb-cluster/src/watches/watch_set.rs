//! Watches that advance through the log together. Each batch is matched once against the index of their ranges.

use std::collections::BTreeMap;
use std::sync::Arc;

use slotdb_format::codec::encode_value;
use slotdb_format::collections::HashMap;
use slotdb_format::ids::{ConnectionId, KeyspaceId, Position, RequestId};
use slotdb_format::limits::{MAX_PAGE_BYTES, MAX_PAGE_ROWS, MAX_WATCH_RANGES};
use slotdb_format::log::Batch;
use slotdb_format::model::{KeyRange, Name};
use slotdb_format::time::Timestamp;
use slotdb_txn::{Catalog, MatchedBatch, RowWriteReader};

use super::range_index::RangeIndex;
use crate::ReadRetry;

/// A read job builds a page with more rows or bytes, under the limits of reads.
const MAX_PUSHED_ROWS: usize = 1024;
pub(super) const MAX_PUSHED_BYTES: usize = 256 << 10;

pub(super) type WatchId = (ConnectionId, RequestId);

#[derive(Default)]
pub(super) struct WatchSet {
    /// The batches up to here have been matched.
    pub position: Position,
    /// The log time of `position`, once a batch has been matched.
    pub time: Timestamp,
    groups: HashMap<u64, Group>,
    /// By [`Group::encoded_query`].
    group_ids: BTreeMap<Vec<u8>, u64>,
    next_group_id: u64,
    watch_groups: BTreeMap<WatchId, u64>,
    tables: HashMap<KeyspaceId, WatchedTable>,
    /// The groups that have matches. Some may have been removed.
    matched_ids: Vec<u64>,
    /// Those among them whose matches fill a page.
    full_ids: Vec<u64>,
}

struct WatchedTable {
    name: Name,
    /// An id is a group's times `MAX_WATCH_RANGES`, plus the index of its range.
    ranges: RangeIndex,
}

/// The watches whose queries differ only in their positions.
struct Group {
    /// Without the position.
    encoded_query: Vec<u8>,
    ranges: Vec<(KeyspaceId, KeyRange)>,
    watches: BTreeMap<WatchId, Box<ReadRetry>>,
    matches: Matches,
}

/// The writes in a group's ranges that it has not delivered.
#[derive(Default)]
pub(super) struct Matches {
    /// Their `writes` are incomplete if `needs_job`.
    pub batches: Vec<MatchedBatch>,
    /// Of the last write.
    pub position: Position,
    last_effect_index: usize,
    row_count: usize,
    byte_count: usize,
    pub needs_job: bool,
}

impl WatchSet {
    pub fn count_watches(&self) -> usize {
        self.watch_groups.len()
    }

    /// `keyspaces` has one element for each range of `read`. The set must have no undelivered matches, and must not be
    /// past the position of `read` unless it has yet to start.
    pub fn insert_watch(&mut self, read: Box<ReadRetry>, keyspaces: impl Iterator<Item = KeyspaceId>) {
        let (id, query) = (read.get_watch_id(), &read.request.query);
        let encoded_query = encode_value(&query.to_watch_from_start());
        let group_id = self.group_ids.get(&encoded_query).copied().unwrap_or_else(|| {
            self.next_group_id += 1;
            let mut ranges = Vec::new();
            for (keyspace, (name, range)) in keyspaces.zip(query.iter_watched_ranges()) {
                let create_table = || WatchedTable { name: name.clone(), ranges: RangeIndex::default() };
                let range_id = get_range_id(self.next_group_id, ranges.len());
                self.tables.entry(keyspace).or_insert_with(create_table).ranges.insert(range.clone(), range_id);
                ranges.push((keyspace, range.clone()));
            }
            self.group_ids.insert(encoded_query.clone(), self.next_group_id);
            let group = Group { encoded_query, ranges, watches: BTreeMap::new(), matches: Matches::default() };
            self.groups.insert(self.next_group_id, group);
            self.next_group_id
        });
        self.watch_groups.insert(id, group_id);
        self.groups.get_mut(&group_id).expect("an id names a group").watches.insert(id, read);
    }

    pub fn remove_watch(&mut self, id: WatchId) -> Option<Box<ReadRetry>> {
        let group_id = self.watch_groups.remove(&id)?;
        let read = self.groups.get_mut(&group_id)?.watches.remove(&id);
        self.remove_empty_group(group_id);
        read
    }

    fn remove_empty_group(&mut self, group_id: u64) {
        if !self.groups[&group_id].watches.is_empty() {
            return;
        }
        let group = self.groups.remove(&group_id).expect("the group was found");
        self.group_ids.remove(&group.encoded_query);
        for (range_index, (keyspace, range)) in group.ranges.iter().enumerate() {
            let table = self.tables.get_mut(keyspace).expect("each range is indexed");
            table.ranges.remove(range, get_range_id(group_id, range_index));
            if table.ranges.is_empty() {
                self.tables.remove(keyspace);
            }
        }
    }

    pub fn list_connection_watches(&self, connection_id: ConnectionId) -> Vec<WatchId> {
        let ids = (connection_id, RequestId(0))..=(connection_id, RequestId(u64::MAX));
        self.watch_groups.range(ids).map(|(id, _)| *id).collect()
    }

    /// The watches of a table that `catalog` no longer has.
    pub fn list_dropped_watches(&self, catalog: &Catalog) -> Vec<WatchId> {
        let is_dropped =
            |keyspace: &KeyspaceId| catalog.find_keyspace(&self.tables[keyspace].name, None) != Some(*keyspace);
        if !self.tables.keys().any(is_dropped) {
            return Vec::new();
        }
        let groups = self.groups.values().filter(|group| group.ranges.iter().any(|range| is_dropped(&range.0)));
        groups.flat_map(|group| group.watches.keys().copied()).collect()
    }

    /// Removes every watch.
    pub fn take_watches(&mut self) -> impl Iterator<Item = Box<ReadRetry>> + use<> {
        let empty = Self { position: self.position, time: self.time, ..Self::default() };
        std::mem::replace(self, empty).groups.into_values().flat_map(|group| group.watches.into_values())
    }

    /// `batch` follows `position`. Returns the number of effects that were looked up.
    pub fn match_batch(&mut self, batch: &Arc<Batch>) -> usize {
        (self.position, self.time) = (batch.get_last_position(), batch.time);
        let (mut reader, mut lookup_count) = (RowWriteReader::new(batch), 0);
        for (effect_index, location) in batch.entries.get_effect_locations().iter().enumerate() {
            let Some(table) = self.tables.get(&location.keyspace) else { continue };
            let position = batch.first_position + u64::from(location.entry_index);
            let mut write = None;
            lookup_count += 1;
            table.ranges.visit_matches(batch.entries.get_effect_key(effect_index), &mut |range_id| {
                let group_id = range_id / MAX_WATCH_RANGES as u64;
                let matches = &mut self.groups.get_mut(&group_id).expect("each range has a group").matches;
                if (matches.position, matches.last_effect_index) == (position, effect_index) {
                    return;
                }
                if matches.batches.is_empty() {
                    self.matched_ids.push(group_id);
                }
                if matches.position < batch.first_position {
                    matches.batches.push(MatchedBatch { batch: batch.clone(), writes: Vec::new() });
                }
                let (write, was_full) =
                    (*write.get_or_insert_with(|| reader.read_write(effect_index)), matches.is_full());
                (matches.position, matches.last_effect_index) = (position, effect_index);
                matches.row_count += 1;
                matches.byte_count += write.get_byte_count();
                matches.needs_job |=
                    write.needs_load() || matches.row_count > MAX_PUSHED_ROWS || matches.byte_count > MAX_PUSHED_BYTES;
                if !matches.needs_job {
                    matches.batches.last_mut().expect("the batch was added").writes.push(write);
                }
                self.full_ids.extend((!was_full && matches.is_full()).then_some(group_id));
            });
        }
        lookup_count
    }

    /// Takes the matches of each group, or only those that fill a page, and calls `deliver` with them and the group's
    /// watches. That returns the ids of the watches that it has removed.
    pub fn deliver_matches(
        &mut self,
        is_full_only: bool,
        mut deliver: impl FnMut(&Matches, &mut BTreeMap<WatchId, Box<ReadRetry>>) -> Vec<WatchId>,
    ) {
        let full_ids = std::mem::take(&mut self.full_ids);
        for group_id in if is_full_only { full_ids } else { std::mem::take(&mut self.matched_ids) } {
            let Some(group) = self.groups.get_mut(&group_id).filter(|group| !group.matches.batches.is_empty()) else {
                continue;
            };
            for id in deliver(&std::mem::take(&mut group.matches), &mut group.watches) {
                self.watch_groups.remove(&id);
            }
            self.remove_empty_group(group_id);
        }
    }
}

impl Matches {
    fn is_full(&self) -> bool {
        self.row_count >= MAX_PAGE_ROWS || self.byte_count > MAX_PAGE_BYTES
    }
}

fn get_range_id(group_id: u64, range_index: usize) -> u64 {
    group_id * MAX_WATCH_RANGES as u64 + range_index as u64
}
