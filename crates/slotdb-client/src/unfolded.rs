//! Inserts that the direct path has acknowledged and whose fold the client has not seen.
//!
//! An insert reserves its size before it may take the direct path, so the set, and with it every
//! request's attachment, stays within the limit.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use slotdb_format::codec::{encode_value, get_encoded_size};
use slotdb_format::ids::{Position, RequestId};
use slotdb_format::model::{Consistency, Insert, Intent, Key, Name, Operation, Outcome, Query, Verdict};
use xxhash_rust::xxh3::xxh3_128;

/// A write waits for folds instead of attaching more than this. Otherwise a slow fold would make every
/// write larger, and so the fold slower still.
const MAX_ATTACHED_INSERTS: usize = 32;
const MAX_ATTACHED_BYTES: usize = 128 << 10;
/// A check of an older row fails, as if the row had changed.
const MAX_FOLD_VERSIONS: usize = 65_536;

pub(super) struct UnfoldedInserts {
    /// By request id, which is the order in which the caller started them.
    intents: BTreeMap<RequestId, Intent>,
    by_key: BTreeMap<(Name, Key, RequestId), Insert>,
    /// Strong reads, each with the inserts whose fold it waits for.
    held_reads: BTreeMap<RequestId, Vec<RequestId>>,
    available_bytes: usize,
    /// The inserts that a local read may have returned without a version.
    read_ids: BTreeSet<RequestId>,
    /// The versions that their folds gave such rows, by `hash_row`, and those hashes, oldest first.
    fold_versions: BTreeMap<u128, Position>,
    folded_hashes: VecDeque<u128>,
}

impl UnfoldedInserts {
    pub fn new(limit_bytes: usize) -> Self {
        Self {
            intents: BTreeMap::new(),
            by_key: BTreeMap::new(),
            held_reads: BTreeMap::new(),
            available_bytes: limit_bytes,
            read_ids: BTreeSet::new(),
            fold_versions: BTreeMap::new(),
            folded_hashes: VecDeque::new(),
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

    /// Call it before [`Self::release_request`].
    pub fn record_fold(&mut self, request_id: RequestId, verdict: &Verdict) {
        if self.read_ids.contains(&request_id)
            && verdict.outcome == Outcome::Committed
            && let Operation::Insert(insert) = &self.intents[&request_id].operation
            && let hash = hash_row(insert)
            && self.fold_versions.insert(hash, verdict.position).is_none()
        {
            self.folded_hashes.push_back(hash);
            if self.folded_hashes.len() > MAX_FOLD_VERSIONS {
                self.folded_hashes.pop_front().and_then(|oldest| self.fold_versions.remove(&oldest));
            }
        }
    }

    pub fn get_fold_version(&self, insert: &Insert) -> Position {
        self.fold_versions.get(&hash_row(insert)).copied().unwrap_or_default()
    }

    /// Returns the request's reservation and removes its insert, if it was added.
    pub fn release_request(&mut self, request_id: RequestId, size_bytes: usize) {
        self.available_bytes += size_bytes;
        if let Some(Intent { operation: Operation::Insert(insert), .. }) = self.intents.remove(&request_id) {
            self.by_key.remove(&(insert.table, insert.key, request_id));
            self.read_ids.remove(&request_id);
        }
    }

    pub fn get_oldest_request(&self) -> Option<RequestId> {
        self.intents.keys().next().copied()
    }

    pub fn list_tables(&self) -> Vec<Name> {
        let find_next =
            |table: &Name| self.by_key.range((format!("{table}\0").into(), Key::default(), RequestId(0))..).next();
        let first = self.by_key.first_key_value();
        std::iter::successors(first, |((table, ..), _)| find_next(table))
            .map(|((table, ..), _)| table.clone())
            .collect()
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
    pub fn select_for_read(&mut self, query: &Query) -> Vec<Insert> {
        let mut found = self.find_for_read(query);
        found.sort_by_key(|(_, insert)| (&insert.table, &insert.key));
        found.dedup_by_key(|(_, insert)| (&insert.table, &insert.key));
        let (request_ids, inserts): (Vec<_>, _) = found.into_iter().map(|(id, insert)| (id, insert.clone())).unzip();
        self.read_ids.extend(request_ids);
        inserts
    }

    /// Holds the read `request_id` until the inserts that `query` could return now are folded, or all of them if its
    /// position must be current for every row. Returns whether there are any.
    pub fn hold_read(&mut self, request_id: RequestId, query: &Query, consistency: Consistency) -> bool {
        let insert_ids: Vec<RequestId> = match consistency {
            Consistency::StrongSnapshot => self.intents.keys().copied().collect(),
            _ => self.find_for_read(query).into_iter().map(|(id, _)| id).collect(),
        };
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
            | Query::IsDecided { .. }
            | Query::KeyErasure { .. }
            | Query::Retention
            | Query::PurgeCheck { .. }
            | Query::Mirror { .. }
            | Query::WrittenHeads
            | Query::IsCommitted { .. }
            | Query::WatchProgress
            | Query::SplitKeys { .. }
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

fn hash_row(insert: &Insert) -> u128 {
    xxh3_128(&encode_value(&(&insert.table, &insert.key, insert.value.as_bytes())))
}
