//! Inserts that the direct path has acknowledged and whose fold the client has not seen.
//!
//! An insert reserves its size before it may take the direct path, so the set, and with it every
//! request's attachment, stays within the limit.

use std::collections::BTreeMap;

use slotdb_format::codec::get_encoded_size;
use slotdb_format::ids::RequestId;
use slotdb_format::model::{Insert, Intent, Key, Name, Operation, Query};

/// A write waits for folds instead of attaching more than this. Otherwise a slow fold would make every
/// write larger, and so the fold slower still.
const MAX_ATTACHED_INSERTS: usize = 32;
const MAX_ATTACHED_BYTES: usize = 128 << 10;

pub(super) struct UnfoldedInserts {
    /// By request id, which is the order in which the caller started them.
    intents: BTreeMap<RequestId, Intent>,
    by_key: BTreeMap<(Name, Key, RequestId), Insert>,
    /// Strong reads, each with the inserts whose fold it waits for. An unfolded insert may still lose its key.
    held_reads: BTreeMap<RequestId, Vec<RequestId>>,
    available_bytes: usize,
}

impl UnfoldedInserts {
    pub fn new(limit_bytes: usize) -> Self {
        Self {
            intents: BTreeMap::new(),
            by_key: BTreeMap::new(),
            held_reads: BTreeMap::new(),
            available_bytes: limit_bytes,
        }
    }

    pub fn try_reserve(&mut self, size_bytes: usize) -> bool {
        self.available_bytes.checked_sub(size_bytes).map(|remaining| self.available_bytes = remaining).is_some()
    }

    pub fn add_intent(&mut self, request_id: RequestId, intent: &Intent) {
        if let Operation::Insert(insert) = &intent.operation {
            self.by_key.insert((insert.table.clone(), insert.key.clone(), request_id), insert.clone());
            self.intents.insert(request_id, intent.clone());
        }
    }

    /// Returns the request's reservation and removes its insert, if it was added.
    pub fn release_request(&mut self, request_id: RequestId, size_bytes: usize) {
        self.available_bytes += size_bytes;
        if let Some(Intent { operation: Operation::Insert(insert), .. }) = self.intents.remove(&request_id) {
            self.by_key.remove(&(insert.table, insert.key, request_id));
        }
    }

    pub fn get_oldest_request(&self) -> Option<RequestId> {
        self.intents.keys().next().copied()
    }

    pub fn get_newest_request(&self) -> Option<RequestId> {
        self.intents.keys().next_back().copied()
    }

    /// Whether the inserts up to the request `newest` are too many or too large to attach to a write.
    pub fn is_too_large_to_attach(&self, newest: Option<RequestId>) -> bool {
        self.iterate_through(newest).nth(MAX_ATTACHED_INSERTS).is_some()
            || self.iterate_through(newest).map(get_encoded_size).sum::<usize>() > MAX_ATTACHED_BYTES
    }

    /// The intents that must be logged before `operation`: for an insert, those with its key, and
    /// otherwise those up to the request `newest`.
    pub fn select_for_write(&self, operation: &Operation, newest: Option<RequestId>) -> Vec<Intent> {
        match operation {
            Operation::Insert(insert) => self
                .iterate_from(&insert.table, &insert.key)
                .take_while(|(_, other)| other.key == insert.key)
                .map(|(request_id, _)| self.intents[&request_id].clone())
                .collect(),
            _ => self.iterate_through(newest).cloned().collect(),
        }
    }

    /// The inserts that `query` could return, at most one for each key.
    pub fn select_for_read(&self, query: &Query) -> Vec<Insert> {
        let mut inserts: Vec<&Insert> = self.find_for_read(query).into_iter().map(|(_, insert)| insert).collect();
        inserts.sort_by_key(|insert| (&insert.table, &insert.key));
        inserts.dedup_by_key(|insert| (&insert.table, &insert.key));
        inserts.into_iter().cloned().collect()
    }

    /// Holds the read `request_id` until the inserts that `query` could return now are folded. Returns
    /// whether there are any.
    pub fn hold_read(&mut self, request_id: RequestId, query: &Query) -> bool {
        let insert_ids: Vec<RequestId> = self.find_for_read(query).into_iter().map(|(id, _)| id).collect();
        let is_held = !insert_ids.is_empty();
        self.held_reads.extend(is_held.then_some((request_id, insert_ids)));
        is_held
    }

    /// Forgets the held read `request_id`, which has ended. Returns whether it was held.
    pub fn cancel_read(&mut self, request_id: RequestId) -> bool {
        self.held_reads.remove(&request_id).is_some()
    }

    /// The held reads whose inserts are all folded.
    pub fn take_released_reads(&mut self) -> Vec<RequestId> {
        for insert_ids in self.held_reads.values_mut() {
            while insert_ids.pop_if(|insert_id| !self.intents.contains_key(insert_id)).is_some() {}
        }
        self.held_reads
            .extract_if(.., |_, insert_ids| insert_ids.is_empty())
            .map(|(request_id, _)| request_id)
            .collect()
    }

    fn find_for_read(&self, query: &Query) -> Vec<(RequestId, &Insert)> {
        match query {
            _ if self.by_key.is_empty() => Vec::new(),
            Query::Get { keys } => keys
                .iter()
                .filter_map(|(table, key)| self.iterate_from(table, key).next().filter(|(_, row)| row.key == *key))
                .collect(),
            Query::Scan { table, index: Some(_), .. } => self.iterate_from(table, &Key::default()).collect(),
            Query::Scan { table, range, .. } => self
                .iterate_from(table, &Key::from_encoded(range.start.clone()))
                .take_while(|(_, insert)| range.contains(&insert.key))
                .collect(),
            Query::Tables
            | Query::IndexBuilds
            | Query::Retention
            | Query::TableCreation { .. }
            | Query::Conflicts { .. }
            | Query::Changes { .. }
            | Query::Watch(_)
            | Query::KeyVerdict { .. }
            | Query::Results { .. } => Vec::new(),
        }
    }

    fn iterate_through(&self, newest: Option<RequestId>) -> impl Iterator<Item = &Intent> {
        newest.into_iter().flat_map(|newest| self.intents.range(..=newest)).map(|(_, intent)| intent)
    }

    /// The inserts of `table` in key order, starting at `key`.
    fn iterate_from<'a>(&'a self, table: &Name, key: &Key) -> impl Iterator<Item = (RequestId, &'a Insert)> + use<'a> {
        let table = table.clone();
        self.by_key
            .range((table.clone(), key.clone(), RequestId(0))..)
            .take_while(move |(_, insert)| insert.table == table)
            .map(|((_, _, request_id), insert)| (*request_id, insert))
    }
}
