//! The change feed: the rows that committed entries wrote in some ranges.
//!
//! The log holds no previous rows: they come from earlier entries of the page, or from the state before it.

use std::sync::Arc;

use slotdb_format::block::Record;
use slotdb_format::collections::HashMap;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::limits::{MAX_PAGE_BYTES, MAX_PAGE_ROWS};
use slotdb_format::log::{Batch, EffectRef, LogHead, StateKey, StoredValue};
use slotdb_format::lost_value::require_intact_value;
use slotdb_format::model::{
    Change, ChangeKind, ChangeSet, InvalidInput, Key, KeyRange, Name, Query, QueryResult, ReadResponse, Row,
    RowSelector, Selection, TableChange, TableChangeKind, TableChangeSet, WatchQuery,
};
use slotdb_format::time::Timestamp;
use slotdb_format::wire::RequestError;

use super::row_writes::{LoggedWrite, MatchedBatch, RowKey, RowWrite, RowWriteReader};
use super::write_index::WriteIndex;
use crate::Snapshot;

/// The answer to `Query::Changes` or `Query::Watch`, before [`Self::load_previous`] completes it.
#[derive(Clone)]
pub struct ChangePage {
    change_sets: Vec<TableChangeSet>,
    /// The changes whose previous row is in the state before the page, as indexes of a change set and of its changes.
    unread_indexes: Vec<(usize, usize)>,
    /// The key of each of `unread_indexes`.
    unread_keys: Vec<StateKey>,
    /// The log was examined up to here.
    position: Position,
    time: Timestamp,
    is_partial: bool,
    /// Whether the query is `Query::Changes`.
    is_single_table: bool,
    selection: Option<Selection>,
}

/// A part of the log, with one index for each watched table. An index may also have writes before and after the part.
pub struct IndexedPart {
    pub indexes: Vec<Arc<WriteIndex>>,
    pub end: LogHead,
}

const INLINED: &str = "the watched values of a batch are inlined before its changes are collected";

struct Collector<'a> {
    ranges: Vec<(KeyspaceId, &'a Name, &'a KeyRange)>,
    /// The last write of each row in the page. `None` unless the query includes previous rows.
    last_writes: Option<HashMap<RowKey<'a>, (Position, EffectRef<'a>)>>,
    /// The changes that are still to be left out of the first entry.
    skipped_count: u32,
    change_count: usize,
    byte_count: usize,
    page: ChangePage,
}

impl Snapshot {
    /// Answers a watch from the committed batches after its position, of which those may be missing that write no
    /// watched table. Uses only the snapshot's catalog. May stop early to bound the response.
    /// Batches with references must have passed [`Self::inline_watched_values`].
    pub fn collect_changes(&self, query: &Query, batches: &[Arc<Batch>]) -> Result<ChangePage, RequestError> {
        self.collect_changes_except(query, batches, |_| false)
    }

    /// As [`Self::collect_changes`]. A table for which `is_ignored` is true need not exist, and has no changes.
    pub fn collect_changes_except(
        &self,
        query: &Query,
        batches: &[Arc<Batch>],
        is_ignored: impl Fn(&Name) -> bool,
    ) -> Result<ChangePage, RequestError> {
        let mut collector = self.create_collector(query, is_ignored)?;
        let (after, mut writes) = (collector.page.position, Vec::new());
        for batch in batches {
            let mut reader = RowWriteReader::new(batch);
            for entry_index in after.next().0.saturating_sub(batch.first_position.0) as usize..batch.entries.len() {
                let effect_indexes = batch.entries.get_effect_indexes(entry_index);
                writes.clear();
                writes.extend(
                    effect_indexes
                        .filter(|index| collector.covers(batch, *index))
                        .map(|index| reader.read_write(index)),
                );
                collector.add_entry(batch, entry_index, &writes);
                if collector.is_full() {
                    return Ok(collector.page);
                }
            }
        }
        Ok(collector.page)
    }

    /// As [`Self::collect_changes_except`], from the consecutive `parts` that follow the position of `query`.
    pub fn collect_indexed_changes(
        &self,
        query: &Query,
        parts: &[IndexedPart],
        is_ignored: impl Fn(&Name) -> bool,
    ) -> Result<ChangePage, RequestError> {
        let mut collector = self.create_collector(query, is_ignored)?;
        let (ranges, mut entry_writes) = (collector.ranges.clone(), Vec::new());
        for IndexedPart { indexes, end } in parts {
            let mut tables = Vec::from_iter(indexes.iter().map(|index| {
                let ranges = ranges.iter().filter(|(keyspace, ..)| *keyspace == index.get_keyspace());
                index.iter_writes(ranges.map(|(_, _, range)| *range), collector.page.position).peekable()
            }));
            while let Some((position, time)) =
                tables.iter_mut().filter_map(|writes| writes.peek().map(|next| (next.position, next.time))).min()
                && position <= end.position
            {
                for writes in &mut tables {
                    entry_writes.extend(std::iter::from_fn(|| writes.next_if(|write| write.position == position)));
                }
                entry_writes.sort_by_key(|write| write.effect_index);
                collector.add_writes(position, time, entry_writes.drain(..).map(|indexed| indexed.write));
                if collector.is_full() {
                    return Ok(collector.page);
                }
            }
            (collector.page.position, collector.page.time) = (end.position, end.time);
            // Thousands of watches may wait for each other's pages, each within its timeout.
            if collector.change_count >= MAX_PAGE_ROWS / 10 {
                break;
            }
        }
        Ok(collector.page)
    }

    /// Answers a watch up to the snapshot's position. `batches` has all its writes, which must fit a page, and may have
    /// earlier ones.
    pub fn collect_matched_changes(&self, query: &Query, batches: &[MatchedBatch]) -> Result<ChangePage, RequestError> {
        let mut collector = self.create_collector(query, |_| false)?;
        let after = collector.page.position;
        for MatchedBatch { batch, writes } in batches {
            let get_entry_index =
                |write: &RowWrite| batch.entries.get_effect_locations()[write.effect_index as usize].entry_index;
            for writes in writes.chunk_by(|left, right| get_entry_index(left) == get_entry_index(right)) {
                let entry_index = get_entry_index(&writes[0]);
                if batch.first_position + u64::from(entry_index) > after {
                    collector.add_entry(batch, entry_index as usize, writes);
                }
            }
        }
        Ok(ChangePage { position: self.position, time: self.time, ..collector.page })
    }

    fn create_collector<'a>(
        &self,
        query: &'a Query,
        is_ignored: impl Fn(&Name) -> bool,
    ) -> Result<Collector<'a>, RequestError> {
        let after =
            query.get_watch_position().ok_or_else(|| InvalidInput::new("the query does not ask for changes"))?;
        let ranges = query.iter_watched_ranges().filter(|(table, _)| !is_ignored(table));
        let ranges = ranges.map(|(table, range)| Ok((self.catalog.get_watched_keyspace(table, after)?, table, range)));
        let watch = if let Query::Watch(watch) = query { Some(watch) } else { None };
        Ok(Collector {
            ranges: ranges.collect::<Result<_, InvalidInput>>()?,
            last_writes: watch.filter(|watch| watch.include_previous).map(|_| HashMap::default()),
            skipped_count: watch.map_or(0, |watch| watch.skipped_count),
            change_count: 0,
            byte_count: 0,
            page: ChangePage {
                change_sets: Vec::new(),
                unread_indexes: Vec::new(),
                unread_keys: Vec::new(),
                position: after,
                time: self.time,
                is_partial: false,
                is_single_table: watch.is_none(),
                selection: watch.and_then(WatchQuery::to_selection),
            },
        })
    }
}

impl<'a> Collector<'a> {
    fn covers(&self, batch: &Batch, effect_index: usize) -> bool {
        let keyspace = batch.entries.get_effect_locations()[effect_index].keyspace;
        self.ranges.iter().any(|(watched, _, range)| {
            *watched == keyspace && range.contains_encoded(batch.entries.get_effect_key(effect_index))
        })
    }

    /// `writes` are those of the entry that the watch covers.
    fn add_entry(&mut self, batch: &'a Batch, entry_index: usize, writes: &[RowWrite]) {
        let has_intent = batch.entries.get_entry(entry_index).get_intent().is_some();
        let writes = writes.iter().map(|write| LoggedWrite {
            effect: batch.entries.get_effect(write.effect_index as usize),
            owner: Some(batch.entries.get_buffer()),
            has_intent,
            replaces_expired_row: write.replaces_expired_row,
        });
        self.add_writes(batch.first_position + entry_index as u64, batch.time, writes);
    }

    /// `writes` are those of the entry at `position` that the watch covers.
    fn add_writes(
        &mut self,
        position: Position,
        time: Timestamp,
        writes: impl ExactSizeIterator<Item = LoggedWrite<'a>>,
    ) {
        assert!(position > self.page.position, "the batches of a change feed are in log order");
        (self.page.position, self.page.time) = (position, time);
        let mut skipped_count = std::mem::take(&mut self.skipped_count);
        let mut changes = Vec::with_capacity(writes.len());
        for LoggedWrite { effect, owner, has_intent, replaces_expired_row } in writes {
            let Some(table) = self.find_table(effect) else { continue };
            let row_key = (effect.keyspace, effect.key);
            let value = effect.to_value(owner).map(|value| value.into_inline().expect(INLINED));
            let is_reclaimed = !has_intent && !matches!(value, Some(StoredValue::Live { .. }));
            let has_expired = is_reclaimed || replaces_expired_row;
            let kind = match value {
                Some(StoredValue::Live { value, expires_at }) => Some(TableChangeKind::Put { value, expires_at }),
                Some(StoredValue::Tombstone) | None => (!has_expired).then_some(TableChangeKind::Delete),
            };
            let last_write = self.last_writes.as_mut().map(|writes| writes.insert(row_key, (position, effect)));
            if effect.get_recovered_version().is_some() {
                continue;
            }
            let kinds = has_expired.then_some(TableChangeKind::Expire).into_iter().chain(kind);
            for (kind_index, kind) in kinds.enumerate() {
                if skipped_count > 0 {
                    skipped_count -= 1;
                    continue;
                }
                let key = Key::from_encoded(effect.to_state_key().key);
                let previous = match last_write.filter(|_| kind_index == 0) {
                    Some(Some((version, write))) => {
                        write.to_record(version, None).map(|record| record.into_inline().expect(INLINED))
                    }
                    Some(None) => {
                        self.page.unread_indexes.push((self.page.change_sets.len(), changes.len()));
                        self.page.unread_keys.push(StateKey { keyspace: effect.keyspace, key: key.as_bytes().clone() });
                        None
                    }
                    None => None,
                };
                let convert_record = |record: Record| record.into_row(key.as_bytes().clone(), Timestamp(0));
                let change =
                    TableChange { table: table.clone(), previous: previous.and_then(convert_record), key, kind };
                self.byte_count += change.get_byte_count();
                changes.push(change);
            }
        }
        if !changes.is_empty() {
            self.change_count += changes.len();
            self.page.change_sets.push(TableChangeSet { position, time, changes });
        }
    }

    fn is_full(&self) -> bool {
        self.change_count >= MAX_PAGE_ROWS || self.byte_count > MAX_PAGE_BYTES
    }

    fn find_table(&self, effect: EffectRef<'_>) -> Option<&'a Name> {
        let mut ranges = self.ranges.iter();
        let range =
            ranges.find(|(keyspace, _, range)| *keyspace == effect.keyspace && range.contains_encoded(effect.key));
        range.map(|(_, table, _)| *table)
    }
}

impl ChangePage {
    /// The position whose state [`Self::load_previous`] reads; `None` if it has nothing to read.
    pub fn get_previous_position(&self) -> Option<Position> {
        self.change_sets.first().filter(|_| !self.unread_keys.is_empty()).map(|first| Position(first.position.0 - 1))
    }

    /// The keys that [`Self::load_previous`] reads, in the order of their changes.
    pub fn get_unread_keys(&self) -> &[StateKey] {
        &self.unread_keys
    }

    /// Makes [`Self::load_previous`] end the page after `key_count` keys, which must be positive.
    pub fn truncate_unread_keys(&mut self, key_count: usize) {
        self.unread_keys.truncate(key_count);
    }

    /// Reads the previous rows. [`Self::get_previous_position`] must be between the positions of `snapshot` and of its
    /// checkpoint. `reserve_bytes` is as for [`Snapshot::execute_bounded_query`].
    pub async fn load_previous(
        &mut self,
        snapshot: &Snapshot,
        reserve_bytes: &mut (dyn FnMut(usize) -> bool + Send),
    ) -> Result<(), RequestError> {
        let Some(position) = self.get_previous_position() else { return Ok(()) };
        let held_bytes = self.get_byte_count();
        let rows = snapshot.read_stored_rows(position, &self.unread_keys, held_bytes, reserve_bytes).await?;
        self.set_previous_rows(rows);
        Ok(())
    }

    /// As [`Self::load_previous`], from memory. `None` if a row needs I/O, if they have more than `max_bytes`, or if
    /// the page has a lost value.
    pub fn with_cached_previous(mut self, snapshot: &Snapshot, max_bytes: usize) -> Option<Self> {
        if let Some(position) = self.get_previous_position() {
            self.set_previous_rows(snapshot.find_cached_rows(position, &self.unread_keys, max_bytes)?);
        }
        self.find_lost_value().is_none().then_some(self)
    }

    /// `rows` are those of the first unread keys. The page ends before the change of the next one.
    fn set_previous_rows(&mut self, rows: Vec<Option<Row>>) {
        let mut indexes = std::mem::take(&mut self.unread_indexes).into_iter();
        for (row, (set_index, change_index)) in rows.into_iter().zip(&mut indexes) {
            self.change_sets[set_index].changes[change_index].previous = row;
        }
        self.unread_keys.clear();
        if let Some((set_index, change_index)) = indexes.next() {
            self.truncate_changes(set_index, change_index);
        }
    }

    /// Size of the changes.
    pub fn get_byte_count(&self) -> usize {
        self.change_sets.iter().flat_map(|change_set| &change_set.changes).map(TableChange::get_byte_count).sum()
    }

    /// The page ends before a transaction that would show a lost value, and fails if that is its first.
    pub fn into_response(mut self) -> Result<ReadResponse, RequestError> {
        assert!(self.unread_keys.is_empty(), "the previous rows of a page are loaded before it is returned");
        match self.find_lost_value() {
            Some((0, error)) => {
                let position = self.change_sets[0].position;
                return Err(InvalidInput(format!("cannot return the changes of position {position}: {error}")).into());
            }
            Some((set_index, _)) => self.truncate_changes(set_index, 0),
            None => {}
        }
        if self.is_single_table {
            let result = QueryResult::Changes(self.change_sets.into_iter().map(convert_to_single_table).collect());
            return Ok(ReadResponse { position: self.position, time: self.time, result });
        }
        self.select_fields();
        self.limit_size();
        let result = QueryResult::Watch { change_sets: self.change_sets, is_partial: self.is_partial };
        Ok(ReadResponse { position: self.position, time: self.time, result })
    }

    /// The index of the first change set with a new or previous value that is lost, and the error that names its row.
    fn find_lost_value(&self) -> Option<(usize, InvalidInput)> {
        let check_change = |TableChange { table, key, kind, previous }: &TableChange| {
            let new_value = if let TableChangeKind::Put { value, .. } = kind { Some(value) } else { None };
            let mut values = new_value.into_iter().chain(previous.as_ref().map(|row| &row.value));
            values.try_for_each(|value| require_intact_value(table, key.as_bytes(), value))
        };
        let mut change_sets = self.change_sets.iter().enumerate();
        change_sets.find_map(|(set_index, set)| Some((set_index, set.changes.iter().try_for_each(check_change).err()?)))
    }

    fn select_fields(&mut self) {
        let Some(mut selector) = self.selection.as_ref().map(RowSelector::new) else { return };
        for TableChange { kind, previous, .. } in self.change_sets.iter_mut().flat_map(|set| &mut set.changes) {
            let new_value = if let TableChangeKind::Put { value, .. } = kind { Some(value) } else { None };
            for value in new_value.into_iter().chain(previous.as_mut().map(|row| &mut row.value)) {
                *value = selector.select_value(value.clone()).expect("a watch has no filter");
            }
        }
    }

    /// Ends the page with the change that takes it past `MAX_PAGE_BYTES`.
    fn limit_size(&mut self) {
        let mut byte_count = 0;
        let first_excess = self.change_sets.iter().enumerate().find_map(|(set_index, change_set)| {
            let is_past_limit = |change: &TableChange| {
                byte_count += change.get_byte_count();
                byte_count - change.get_byte_count() > MAX_PAGE_BYTES
            };
            Some((set_index, change_set.changes.iter().position(is_past_limit)?))
        });
        if let Some((set_index, change_index)) = first_excess {
            self.truncate_changes(set_index, change_index);
        }
    }

    /// Removes one change and all later ones.
    fn truncate_changes(&mut self, set_index: usize, change_index: usize) {
        let change_set = &mut self.change_sets[set_index];
        change_set.changes.truncate(change_index);
        (self.position, self.time) = (Position(change_set.position.0 - 1), change_set.time);
        self.is_partial = change_index > 0;
        self.change_sets.truncate(set_index + usize::from(self.is_partial));
    }
}

/// An expiry is a `Delete`, or is implied by the `Put` that follows it.
fn convert_to_single_table(TableChangeSet { position, time, changes }: TableChangeSet) -> ChangeSet {
    let mut converted: Vec<Change> = Vec::with_capacity(changes.len());
    for TableChange { key, kind, .. } in changes {
        let kind = match kind {
            TableChangeKind::Put { value, expires_at } => ChangeKind::Put { value, expires_at },
            TableChangeKind::Delete | TableChangeKind::Expire => ChangeKind::Delete,
        };
        converted.pop_if(|expiry| expiry.key == key);
        converted.push(Change { key, kind });
    }
    ChangeSet { position, time, changes: converted }
}
