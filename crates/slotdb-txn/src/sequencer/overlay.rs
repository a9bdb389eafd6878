//! The sequencer's recent entries, indexed by key: all that are uncommitted, and those that a probe may have missed.
//!
//! The key index points into the entries and has two generations. Releasing a batch removes nothing from it:
//! a lookup skips released positions, and a generation is cleared once all of it is released.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use hashbrown::HashTable;
use slotdb_format::block::Record;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{
    EffectLocation, EffectRef, Entries, EntriesBuilder, Entry, EntryBuffer, KeyHash, StoredValue,
};
use slotdb_format::model::KeyRange;
use slotdb_format::time::Timestamp;

/// A value of this size is returned as the buffer that was appended, so that reading it copies nothing.
const MIN_LARGE_VALUE_BYTES: usize = 4096;

#[derive(Clone)]
pub(super) struct Overlay {
    entries: RecentEntries,
    /// The newer generation is first.
    generations: [HashTable<WriteIndex>; 2],
    /// The last position that the older generation covers.
    older_end: Position,
    /// Each keyspace that was written. Its keys are kept in order from its first range read on, which most never have.
    sorted_keys: BTreeMap<KeyspaceId, OnceCell<SortedKeys>>,
}

#[derive(Clone)]
struct SortedKeys {
    /// Earlier writes are never sorted. A range read compares their keys until they are released.
    first_position: Position,
    keys: BTreeSet<Bytes>,
}

#[derive(Clone)]
struct RecentEntries {
    released_position: Position,
    /// Each closed batch with its first position.
    closed: VecDeque<(Position, Entries)>,
    open_start: Position,
    open: EntriesBuilder,
    /// By position and effect index.
    large_values: BTreeMap<(Position, usize), StoredValue>,
}

#[derive(Clone, Copy)]
struct WriteIndex {
    hash: KeyHash,
    position: Position,
    /// Among the effects of the entry's batch.
    effect_index: usize,
}

pub(super) struct Write<'a> {
    pub position: Position,
    effect: EffectRef<'a>,
    large_value: Option<&'a StoredValue>,
}

impl Overlay {
    pub fn new(committed_position: Position) -> Self {
        let entries = RecentEntries {
            released_position: committed_position,
            closed: VecDeque::new(),
            open_start: committed_position.next(),
            open: EntriesBuilder::default(),
            large_values: BTreeMap::new(),
        };
        Self { entries, generations: Default::default(), older_end: committed_position, sorted_keys: BTreeMap::new() }
    }

    pub fn get_next_position(&self) -> Position {
        self.entries.open_start + self.entries.open.len() as u64
    }

    /// Every write after this position is in the overlay.
    pub fn get_released_position(&self) -> Position {
        self.entries.released_position
    }

    pub fn get_open_bytes(&self) -> usize {
        self.entries.open.get_byte_count()
    }

    pub fn get_open_effect_count(&self) -> usize {
        self.entries.open.get_effect_locations().len()
    }

    pub fn append_entry(&mut self, entry: &Entry) {
        let (position, first_index) = (self.get_next_position(), self.entries.open.get_effect_locations().len());
        self.entries.open.append(entry);
        for (effect_index, effect) in (first_index..).zip(&entry.effects) {
            if let Some(value) = effect.value.as_ref().filter(|value| value.get_value_bytes() >= MIN_LARGE_VALUE_BYTES)
            {
                self.entries.large_values.insert((position, effect_index), value.clone());
            }
        }
        self.index_writes(position, first_index);
    }

    pub fn append_encoded_entry(&mut self, source: &EntriesBuilder, source_index: usize) {
        let (position, first_index) = (self.get_next_position(), self.entries.open.get_effect_locations().len());
        self.entries.open.append_from(source, source_index);
        self.index_writes(position, first_index);
    }

    /// Indexes the open batch's effects from `first_index` on. Reads a key only after a hash match, or if its keyspace is sorted.
    fn index_writes(&mut self, position: Position, first_index: usize) {
        let entries = &self.entries;
        let locations = &entries.open.get_effect_locations()[first_index..];
        for (effect_index, &EffectLocation { hash, keyspace, .. }) in (first_index..).zip(locations) {
            let get_key = || entries.open.get_effect_key(effect_index);
            let is_match = |other: &WriteIndex| {
                other.hash == hash && entries.find_write(other, (keyspace, get_key()), hash).is_some()
            };
            let index = WriteIndex { hash, position, effect_index };
            self.generations[0].entry(hash.0, is_match, |other| other.hash.0).insert(index);
            if let Some(sorted_keys) = self.sorted_keys.entry(keyspace).or_default().get_mut() {
                sorted_keys.keys.insert(Bytes::copy_from_slice(get_key()));
            }
        }
    }

    /// Returns the entries that were appended since the last call, if there are any.
    pub fn close_batch(&mut self) -> Option<Entries> {
        let next_position = self.get_next_position();
        let RecentEntries { closed, open_start, open, .. } = &mut self.entries;
        if open.is_empty() {
            return None;
        }
        let next_batch = EntriesBuilder::with_capacity(open.len() * 5 / 4, open.get_byte_count() * 5 / 4);
        let entries = std::mem::replace(open, next_batch).finish();
        closed.push_back((std::mem::replace(open_start, next_position), entries.clone()));
        Some(entries)
    }

    /// Forgets the closed batches up to `position`, at which one ends.
    pub fn release_batches(&mut self, position: Position) {
        while self.entries.released_position < position {
            self.release_oldest_batch();
        }
        assert_eq!(self.entries.released_position, position, "whole batches commit");
        self.entries.large_values = self.entries.large_values.split_off(&(position.next(), 0));
    }

    fn release_oldest_batch(&mut self) {
        let (first_position, entries) = self.entries.closed.pop_front().expect("a committed batch was closed");
        let last_position = first_position + (entries.len() as u64 - 1);
        self.entries.released_position = last_position;
        if self.sorted_keys.values().filter_map(OnceCell::get).any(|sorted| !sorted.keys.is_empty()) {
            for (effect_index, location) in entries.get_effect_locations().iter().enumerate() {
                if self.sorted_keys[&location.keyspace].get().is_some() {
                    self.remove_sorted_key(location.keyspace, entries.get_effect_key(effect_index));
                }
            }
        }
        if last_position >= self.older_end {
            self.start_generation();
        }
    }

    fn remove_sorted_key(&mut self, keyspace: KeyspaceId, key: &[u8]) {
        if self.get(keyspace, key).is_none()
            && let Some(sorted) = self.sorted_keys.get_mut(&keyspace).and_then(OnceCell::get_mut)
        {
            sorted.keys.remove(key);
        }
    }

    fn start_generation(&mut self) {
        self.generations.swap(0, 1);
        let [newer, older] = &mut self.generations;
        newer.clear();
        newer.shrink_to(4 * older.len(), |index| index.hash.0);
        self.older_end = Position(self.get_next_position().0 - 1);
    }

    /// Calls `visit`, in log order, with each effect after `position` whose keyspace `is_selected` accepts.
    pub fn visit_effects_after(
        &self,
        position: Position,
        is_selected: impl Fn(KeyspaceId) -> bool,
        mut visit: impl FnMut(EffectRef<'_>),
    ) {
        fn visit_batch<B: AsRef<[u8]>>(
            entries: &EntryBuffer<B>,
            skipped_count: u64,
            is_selected: &impl Fn(KeyspaceId) -> bool,
            visit: &mut impl FnMut(EffectRef<'_>),
        ) {
            let locations = entries.get_effect_locations();
            let first_index = locations.partition_point(|location| u64::from(location.entry_index) < skipped_count);
            let indexes = (first_index..locations.len()).filter(|index| is_selected(locations[*index].keyspace));
            indexes.for_each(|index| visit(entries.get_effect(index)));
        }
        let RecentEntries { closed, open_start, open, .. } = &self.entries;
        let count_skipped = |first_position: &Position| position.next().0.saturating_sub(first_position.0);
        let first_index = closed.partition_point(|(first, entries)| count_skipped(first) >= entries.len() as u64);
        for (first_position, entries) in closed.range(first_index..) {
            visit_batch(entries, count_skipped(first_position), &is_selected, &mut visit);
        }
        visit_batch(open, count_skipped(open_start), &is_selected, &mut visit);
    }

    /// Whether a write in the overlay has a key with this hash.
    pub fn contains_hash(&self, hash: KeyHash) -> bool {
        let is_match = |index: &WriteIndex| index.hash == hash && index.position > self.entries.released_position;
        self.generations.iter().any(|generation| generation.find(hash.0, is_match).is_some())
    }

    /// The newest write of `key`, if the overlay has one.
    pub fn get(&self, keyspace: KeyspaceId, key: &[u8]) -> Option<Write<'_>> {
        let hash = KeyHash::new(keyspace, key);
        let find_write = |index: &WriteIndex| self.entries.find_write(index, (keyspace, key), hash);
        let mut generations = self.generations.iter();
        generations.find_map(|generation| generation.iter_hash(hash.0).find_map(find_write))
    }

    /// The newest write of each key in `range`, in no order and possibly repeated. Adds the keys that it examines
    /// to `key_count`.
    pub fn iter_range<'a: 'b, 'b>(
        &'a self,
        keyspace: KeyspaceId,
        range: &'b KeyRange,
        key_count: &'b mut usize,
    ) -> impl Iterator<Item = (&'a [u8], Write<'a>)> + 'b {
        let start_sorting = || SortedKeys { first_position: self.get_next_position(), keys: BTreeSet::new() };
        let sorted = self.sorted_keys.get(&keyspace).filter(|_| !range.is_empty());
        let keys = sorted.map(|sorted| sorted.get_or_init(start_sorting)).into_iter().flat_map(move |sorted| {
            let sorted_keys = sorted.keys.range::<Bytes, _>(&range.start..&range.end).map(|key| &key[..]);
            sorted_keys.chain(self.entries.iter_keys_before(keyspace, sorted.first_position))
        });
        let keys = keys.inspect(|_| *key_count += 1).filter(|key| range.contains_encoded(key));
        keys.map(move |key| (key, self.get(keyspace, key).expect("the key has a write in the overlay")))
    }
}

impl RecentEntries {
    /// The write at `index`, if it is not released and has this key.
    fn find_write(&self, index: &WriteIndex, key: (KeyspaceId, &[u8]), hash: KeyHash) -> Option<Write<'_>> {
        let &WriteIndex { position, effect_index, .. } = index;
        if index.hash != hash || position <= self.released_position {
            return None;
        }
        let effect = match position >= self.open_start {
            true => self.open.get_effect(effect_index),
            false => {
                self.closed[self.closed.partition_point(|(first, _)| *first <= position) - 1].1.get_effect(effect_index)
            }
        };
        let large_value = self.large_values.get(&(position, effect_index));
        ((effect.keyspace, effect.key) == key).then_some(Write { position, effect, large_value })
    }

    /// The keys of `keyspace` that the entries before `position` write.
    fn iter_keys_before(&self, keyspace: KeyspaceId, position: Position) -> impl Iterator<Item = &[u8]> {
        let entries = self.closed.iter().flat_map(|(_, entries)| entries.iter()).chain(self.open.iter());
        let entries = entries.take(position.0.saturating_sub(self.released_position.next().0) as usize);
        let entries = entries
            .filter(move |entry| entry.get_effect_locations().iter().any(|location| location.keyspace == keyspace));
        entries
            .flat_map(|entry| entry.iter_effects())
            .filter(move |effect| effect.keyspace == keyspace)
            .map(|effect| effect.key)
    }
}

impl Write<'_> {
    pub fn get_expiry(&self) -> Option<Timestamp> {
        self.effect.to_record_ref(self.position).get_header()?.expires_at
    }

    pub fn to_record(&self) -> Option<Record> {
        let value = self.large_value.cloned().or_else(|| self.effect.to_value(None))?;
        Some(Record { version: self.position, value })
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::log::{Effect, StateKey};

    use super::*;

    const KEYSPACE: KeyspaceId = KeyspaceId(16);

    fn create_key(number: u16) -> Bytes {
        number.to_be_bytes().to_vec().into()
    }

    fn append_batch(overlay: &mut Overlay, numbers: impl Iterator<Item = u16>) {
        let create_effect =
            |number| Effect { key: StateKey { keyspace: KEYSPACE, key: create_key(number) }, value: None };
        overlay.append_entry(&Entry { origin: None, effects: numbers.map(create_effect).collect() });
        overlay.close_batch();
    }

    /// The position of each write of the keys 10 to 13, and the number of keys examined.
    fn read_range(overlay: &Overlay) -> (Vec<u64>, usize) {
        let (range, mut key_count) = (KeyRange { start: create_key(10), end: create_key(14) }, 0);
        let writes: BTreeMap<_, _> = overlay.iter_range(KEYSPACE, &range, &mut key_count).collect();
        (writes.values().map(|write| write.position.0).collect(), key_count)
    }

    #[test]
    fn a_range_read_sorts_no_earlier_key_and_examines_only_its_own_later_keys() {
        let mut overlay = Overlay::new(Position(0));
        append_batch(&mut overlay, 0..1000);
        assert_eq!(read_range(&overlay), (vec![1, 1, 1, 1], 1000));
        assert!(overlay.sorted_keys[&KEYSPACE].get().unwrap().keys.is_empty());
        append_batch(&mut overlay, (0..5000).step_by(2));
        assert_eq!(read_range(&overlay), (vec![2, 1, 2, 1], 1002));
        overlay.release_batches(Position(1));
        assert_eq!(read_range(&overlay), (vec![2, 2], 2));
        overlay.release_batches(Position(2));
        assert_eq!(read_range(&overlay), (vec![], 0));
    }
}
