//! The entries that are sequenced but not yet committed, indexed by key.
//!
//! The key index points into the entries and has two generations. A commit removes nothing from it:
//! a lookup skips committed positions, and a generation is cleared once all of it is committed.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use hashbrown::HashTable;
use slotdb_format::block::Record;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{Effect, Entries, Entry, StateKey};
use slotdb_format::model::KeyRange;
use slotdb_lsm::KeyHash;

pub(super) struct Overlay {
    entries: UncommittedEntries,
    /// The newer generation is first.
    generations: [HashTable<WriteIndex>; 2],
    /// The last position that the older generation covers.
    older_end: Position,
    /// Each keyspace that was written. Its keys are sorted by the first range read, which most never have.
    sorted_keys: BTreeMap<KeyspaceId, OnceCell<BTreeSet<Bytes>>>,
}

struct UncommittedEntries {
    committed_position: Position,
    /// Each closed batch with its first position.
    closed: VecDeque<(Position, Vec<Entry>)>,
    open_start: Position,
    open: Vec<Entry>,
}

#[derive(Clone, Copy)]
struct WriteIndex {
    hash: KeyHash,
    position: Position,
    effect_index: usize,
}

pub(super) struct Write<'a> {
    pub position: Position,
    effect: &'a Effect,
}

impl Overlay {
    pub fn new(committed_position: Position) -> Self {
        let open_start = committed_position.next();
        Self {
            entries: UncommittedEntries { committed_position, closed: VecDeque::new(), open_start, open: Vec::new() },
            generations: Default::default(),
            older_end: committed_position,
            sorted_keys: BTreeMap::new(),
        }
    }

    pub fn get_next_position(&self) -> Position {
        self.entries.open_start + self.entries.open.len() as u64
    }

    pub fn append_entry(&mut self, entry: Entry) {
        let effect_count = entry.effects.len();
        let position = self.push_entry(entry);
        for effect_index in 0..effect_count {
            let StateKey { keyspace, key } = &self.entries.get_entry(position).effects[effect_index].key;
            self.index_write(*keyspace, WriteIndex { hash: KeyHash::new(*keyspace, key), position, effect_index });
        }
    }

    /// Appends an entry with one effect, whose key is in `keyspace` and has `hash`.
    pub fn append_hashed_entry(&mut self, entry: Entry, keyspace: KeyspaceId, hash: KeyHash) {
        let position = self.push_entry(entry);
        self.index_write(keyspace, WriteIndex { hash, position, effect_index: 0 });
    }

    fn push_entry(&mut self, entry: Entry) -> Position {
        let position = self.get_next_position();
        self.entries.open.push(entry);
        position
    }

    /// Reads the key itself only after a hash match, or if its keyspace is sorted.
    fn index_write(&mut self, keyspace: KeyspaceId, index: WriteIndex) {
        let (entries, hash) = (&self.entries, index.hash);
        let get_key = || &entries.get_entry(index.position).effects[index.effect_index].key.key;
        let is_match =
            |other: &WriteIndex| other.hash == hash && entries.find_write(other, (keyspace, get_key()), hash).is_some();
        self.generations[0].entry(hash.0, is_match, |other| other.hash.0).insert(index);
        if let Some(sorted_keys) = self.sorted_keys.entry(keyspace).or_default().get_mut() {
            sorted_keys.insert(get_key().clone());
        }
    }

    /// Returns the entries that were appended since the last call, if there are any.
    pub fn close_batch(&mut self) -> Option<Entries> {
        let next_position = self.get_next_position();
        let UncommittedEntries { closed, open_start, open, .. } = &mut self.entries;
        let entries = (!open.is_empty()).then(|| Entries::from(&open[..]))?;
        closed.push_back((std::mem::replace(open_start, next_position), std::mem::take(open)));
        Some(entries)
    }

    /// Forgets the closed batches up to `position`, at which one ends.
    pub fn remove_batches(&mut self, position: Position) {
        while self.entries.committed_position < position {
            self.remove_oldest_batch();
        }
        assert_eq!(self.entries.committed_position, position, "whole batches commit");
    }

    fn remove_oldest_batch(&mut self) {
        let (first_position, entries) = self.entries.closed.pop_front().expect("a committed batch was closed");
        let last_position = first_position + (entries.len() as u64 - 1);
        self.entries.committed_position = last_position;
        if self.sorted_keys.values().filter_map(OnceCell::get).any(|keys| !keys.is_empty()) {
            entries.iter().flat_map(|entry| &entry.effects).for_each(|effect| self.remove_sorted_key(&effect.key));
        }
        if last_position >= self.older_end {
            self.start_generation();
        }
    }

    fn remove_sorted_key(&mut self, key: &StateKey) {
        let is_sorted = self.sorted_keys.get(&key.keyspace).is_some_and(|keys| keys.get().is_some());
        if is_sorted
            && self.get(key.keyspace, &key.key).is_none()
            && let Some(keys) = self.sorted_keys.get_mut(&key.keyspace).and_then(OnceCell::get_mut)
        {
            keys.remove(&key.key);
        }
    }

    fn start_generation(&mut self) {
        self.generations.swap(0, 1);
        let [newer, older] = &mut self.generations;
        newer.clear();
        newer.shrink_to(4 * older.len(), |index| index.hash.0);
        self.older_end = Position(self.get_next_position().0 - 1);
    }

    /// Whether an uncommitted write has a key with this hash.
    pub fn contains_hash(&self, hash: KeyHash) -> bool {
        let is_match = |index: &WriteIndex| index.hash == hash && index.position > self.entries.committed_position;
        self.generations.iter().any(|generation| generation.find(hash.0, is_match).is_some())
    }

    /// The newest uncommitted write of `key`.
    pub fn get(&self, keyspace: KeyspaceId, key: &[u8]) -> Option<Write<'_>> {
        let hash = KeyHash::new(keyspace, key);
        let find_write = |index: &WriteIndex| self.entries.find_write(index, (keyspace, key), hash);
        let mut generations = self.generations.iter();
        generations.find_map(|generation| generation.iter_hash(hash.0).find_map(find_write))
    }

    /// The writes in `range`, sorted by key.
    pub fn iter_range(&self, keyspace: KeyspaceId, range: &KeyRange) -> impl Iterator<Item = (&Bytes, Write<'_>)> {
        self.sorted_keys.get(&keyspace).filter(|_| !range.is_empty()).into_iter().flat_map(move |sorted_keys| {
            let sorted_keys = sorted_keys.get_or_init(|| self.entries.collect_keys(keyspace));
            let keys = sorted_keys.range::<Bytes, _>(&range.start..&range.end);
            keys.map(move |key| (key, self.get(keyspace, key).expect("a sorted key has an uncommitted write")))
        })
    }
}

impl UncommittedEntries {
    /// The write at `index`, if it is uncommitted and has this key.
    fn find_write(&self, index: &WriteIndex, key: (KeyspaceId, &[u8]), hash: KeyHash) -> Option<Write<'_>> {
        let &WriteIndex { position, effect_index, .. } = index;
        if index.hash != hash || position <= self.committed_position {
            return None;
        }
        let effect = &self.get_entry(position).effects[effect_index];
        ((effect.key.keyspace, &effect.key.key[..]) == key).then_some(Write { position, effect })
    }

    fn get_entry(&self, position: Position) -> &Entry {
        if position >= self.open_start {
            return &self.open[(position.0 - self.open_start.0) as usize];
        }
        let (first_position, entries) = &self.closed[self.closed.partition_point(|(first, _)| *first <= position) - 1];
        &entries[(position.0 - first_position.0) as usize]
    }

    fn collect_keys(&self, keyspace: KeyspaceId) -> BTreeSet<Bytes> {
        let entries = self.closed.iter().flat_map(|(_, entries)| entries.iter()).chain(&self.open);
        let keys = entries.flat_map(|entry| &entry.effects).map(|effect| &effect.key);
        keys.filter(|key| key.keyspace == keyspace).map(|key| key.key.clone()).collect()
    }
}

impl Write<'_> {
    pub fn to_record(&self) -> Option<Record> {
        self.effect.value.clone().map(|value| Record { version: self.position, value })
    }
}
