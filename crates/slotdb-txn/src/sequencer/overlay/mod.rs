//! The sequencer's recent entries, indexed by key: all that are uncommitted, and those that a worker may have missed.

mod entry_ranges;
mod write_index;

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use slotdb_format::block::Record;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{EffectLocation, EffectRef, Entries, Entry, KeyHash, LoggedValue, StoredValue};
use slotdb_format::model::KeyRange;
use slotdb_format::time::Timestamp;

pub(crate) use self::entry_ranges::EntryRanges;
use self::entry_ranges::LocatedEffect;
use self::write_index::WriteIndex;

/// A value of this size is returned as the buffer that was appended, so that reading it copies nothing.
const MIN_LARGE_VALUE_BYTES: usize = 4096;

#[derive(Clone)]
pub(super) struct Overlay {
    entries: RecentEntries,
    index: WriteIndex,
    /// Each keyspace that was written. Its keys are kept in order from its first range read on, which most never have.
    sorted_keys: BTreeMap<KeyspaceId, OnceCell<SortedKeys>>,
    /// The keys that [`Self::get`] was asked for since [`Self::record_lookups`].
    lookups: Option<RefCell<Vec<KeyHash>>>,
}

#[derive(Clone)]
struct SortedKeys {
    /// Earlier writes are never sorted. A range read compares their keys until they are released.
    first_position: Position,
    keys: BTreeSet<Bytes>,
}

#[derive(Clone)]
struct RecentEntries {
    closed: VecDeque<(BatchStart, Arc<EntryRanges>)>,
    open_start: BatchStart,
    open: EntryRanges,
    /// By effect number.
    large_values: BTreeMap<u64, StoredValue<LoggedValue>>,
}

#[derive(Clone, Copy)]
struct BatchStart {
    position: Position,
    /// See [`WriteIndex`].
    effect_number: u64,
}

pub(super) struct Write<'a> {
    pub position: Position,
    effect: EffectRef<'a>,
    large_value: Option<&'a StoredValue<LoggedValue>>,
}

impl Overlay {
    pub fn new(committed_position: Position) -> Self {
        let open_start = BatchStart { position: committed_position.next(), effect_number: 1 };
        let (closed, open, large_values) = Default::default();
        Self {
            entries: RecentEntries { closed, open_start, open, large_values },
            index: WriteIndex::new(open_start.effect_number, 0),
            sorted_keys: BTreeMap::new(),
            lookups: None,
        }
    }

    #[inline]
    pub fn get_next_position(&self) -> Position {
        self.entries.get_end().position
    }

    /// Every write after this position is in the overlay.
    #[inline]
    pub fn get_released_position(&self) -> Position {
        Position(self.entries.get_start().position.0 - 1)
    }

    pub fn get_open_bytes(&self) -> usize {
        self.entries.open.get_byte_count()
    }

    pub fn get_open_effect_count(&self) -> usize {
        self.entries.open.get_effect_count()
    }

    pub fn get_open_referenced_bytes(&self) -> usize {
        self.entries.open.get_referenced_bytes()
    }

    pub fn append_entry(&mut self, entry: &Entry<LoggedValue>) {
        let first_index = self.get_open_effect_count();
        for (effect_number, effect) in (self.entries.get_end().effect_number..).zip(&entry.effects) {
            if let Some(value) = effect.value.as_ref().filter(|value| value.get_value_bytes() >= MIN_LARGE_VALUE_BYTES)
                && matches!(value, StoredValue::Live { value: LoggedValue::Inline(_), .. })
            {
                self.entries.large_values.insert(effect_number, value.clone());
            }
        }
        self.entries.open.append_entry(entry);
        self.index_last_entry(first_index);
    }

    /// Appends an entry of `source` by reference.
    #[inline]
    pub fn append_shared_entry(&mut self, source: &Entries, entry_index: usize) {
        let first_index = self.get_open_effect_count();
        self.entries.open.append_shared_entry(source, entry_index);
        self.index_last_entry(first_index);
    }

    /// Indexes the open batch's effects from `first_index` on. Reads a key only after a hash match, or if its keyspace is sorted.
    #[inline]
    fn index_last_entry(&mut self, first_index: usize) {
        let Self { entries, index, sorted_keys, .. } = self;
        let has_capacity = index.has_capacity(entries.count_effects());
        for effect in entries.open.iter_last_effects(first_index) {
            if has_capacity {
                entries.index_effect(entries.open_start, effect, index);
            }
            if let Some(sorted) = sorted_keys.entry(effect.location.keyspace).or_default().get_mut() {
                sorted.keys.insert(Bytes::copy_from_slice(effect.decode_key()));
            }
        }
        if !has_capacity {
            *index = entries.build_index();
        }
    }

    /// Returns the entries that were appended since the last call, if there are any.
    pub fn close_batch(&mut self) -> Option<Arc<EntryRanges>> {
        let end = self.entries.get_end();
        let RecentEntries { closed, open_start, open, .. } = &mut self.entries;
        let batch = (open.get_entry_count() > 0).then(|| Arc::new(open.take_batch()))?;
        closed.push_back((std::mem::replace(open_start, end), batch.clone()));
        Some(batch)
    }

    /// Forgets the closed batches up to `position`, at which one ends.
    pub fn release_batches(&mut self, position: Position) {
        while self.get_released_position() < position {
            self.release_oldest_batch();
        }
        assert_eq!(self.get_released_position(), position, "whole batches commit");
        self.entries.large_values = self.entries.large_values.split_off(&self.index.first_number);
        if self.index.is_oversized(self.entries.count_effects()) {
            self.index = self.entries.build_index();
        }
    }

    fn release_oldest_batch(&mut self) {
        let (_, batch) = self.entries.closed.pop_front().expect("a committed batch was closed");
        self.index.first_number = self.entries.get_start().effect_number;
        if self.sorted_keys.values().filter_map(OnceCell::get).any(|sorted| !sorted.keys.is_empty()) {
            for effect in batch.iter_effects_from(0) {
                if self.sorted_keys[&effect.location.keyspace].get().is_some() {
                    self.remove_sorted_key(effect.location.keyspace, effect.decode_key());
                }
            }
        }
    }

    fn remove_sorted_key(&mut self, keyspace: KeyspaceId, key: &[u8]) {
        if self.get(keyspace, key).is_none()
            && let Some(sorted) = self.sorted_keys.get_mut(&keyspace).and_then(OnceCell::get_mut)
        {
            sorted.keys.remove(key);
        }
    }

    /// Calls `visit`, in log order, with each effect after `position` whose keyspace `is_selected` accepts.
    pub fn visit_effects_after(
        &self,
        position: Position,
        is_selected: impl Fn(KeyspaceId) -> bool,
        mut visit: impl FnMut(EffectRef<'_>),
    ) {
        let effects = self.entries.iter_effects_from(position.next()).map(|(_, effect)| effect);
        effects.filter(|effect| is_selected(effect.location.keyspace)).for_each(|effect| visit(effect.decode_effect()));
    }

    /// Loads what a lookup or a write of each of `hashes` reads into the cache.
    pub fn prefetch_hashes(&self, hashes: impl Iterator<Item = KeyHash>) {
        self.index.prefetch_buckets(hashes);
    }

    /// `false` only if no write in the overlay has a key with this hash. Reads only the index.
    #[inline]
    pub fn may_contain_hash(&self, hash: KeyHash) -> bool {
        self.index.find_effect(hash, Some).is_some()
    }

    /// Starts a new record of the keys that are looked up. An evaluation looks here first for each key that it reads.
    pub fn record_lookups(&mut self) {
        self.lookups.get_or_insert_default().get_mut().clear();
    }

    /// Moves the record of [`Self::record_lookups`] to the end of `hashes`.
    pub fn take_lookups(&mut self, hashes: &mut Vec<KeyHash>) {
        self.lookups.iter_mut().for_each(|lookups| hashes.append(lookups.get_mut()));
    }

    /// The newest write of `key`, if the overlay has one.
    pub fn get(&self, keyspace: KeyspaceId, key: &[u8]) -> Option<Write<'_>> {
        let hash = KeyHash::new(keyspace, key);
        self.lookups.iter().for_each(|lookups| lookups.borrow_mut().push(hash));
        self.index.find_effect(hash, |number| {
            let (start, located) = self.entries.get_effect(number);
            let effect = located.decode_effect();
            ((effect.keyspace, effect.key) == (keyspace, key)).then(|| Write {
                position: start.position + located.entry_index as u64,
                effect,
                large_value: self.entries.large_values.get(&number),
            })
        })
    }

    /// The newest write of each key in `range`, in no order and possibly repeated. Adds the keys that it examines
    /// to `key_count`.
    pub fn iter_range<'a: 'b, 'b>(
        &'a self,
        keyspace: KeyspaceId,
        range: &'b KeyRange,
        key_count: &'b mut usize,
    ) -> impl Iterator<Item = (&'a [u8], Write<'a>)> + 'b {
        assert!(self.lookups.is_none(), "a range of keyspace {keyspace:?} is read while lookups are recorded");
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
    /// The start of the oldest batch.
    #[inline]
    fn get_start(&self) -> BatchStart {
        self.closed.front().map_or(self.open_start, |(start, _)| *start)
    }

    /// The start of a batch that follows the open one.
    #[inline]
    fn get_end(&self) -> BatchStart {
        BatchStart {
            position: self.open_start.position + self.open.get_entry_count() as u64,
            effect_number: self.open_start.effect_number + self.open.get_effect_count() as u64,
        }
    }

    #[inline]
    fn count_effects(&self) -> usize {
        (self.get_end().effect_number - self.get_start().effect_number) as usize
    }

    /// The unreleased effect with this number, and the start of its batch.
    fn get_effect(&self, number: u64) -> (BatchStart, LocatedEffect<'_>) {
        let (start, batch) = if number >= self.open_start.effect_number {
            (self.open_start, &self.open)
        } else {
            let (start, batch) =
                &self.closed[self.closed.partition_point(|(start, _)| start.effect_number <= number) - 1];
            (*start, &**batch)
        };
        (start, batch.get_effect((number - start.effect_number) as usize))
    }

    /// The effects of the entries from `position` on, each with the start of its batch.
    fn iter_effects_from(&self, position: Position) -> impl Iterator<Item = (BatchStart, LocatedEffect<'_>)> {
        let first_index = self.closed.partition_point(|(start, _)| start.position <= position).saturating_sub(1);
        let closed = self.closed.range(first_index..).map(|(start, batch)| (*start, &**batch));
        closed.chain([(self.open_start, &self.open)]).flat_map(move |(start, batch)| {
            let effects = batch.iter_effects_from(position.0.saturating_sub(start.position.0) as usize);
            effects.map(move |effect| (start, effect))
        })
    }

    /// The keys of `keyspace` that the entries before `position` write.
    fn iter_keys_before(&self, keyspace: KeyspaceId, position: Position) -> impl Iterator<Item = &[u8]> {
        let effects = self.iter_effects_from(Position(0));
        let effects =
            effects.take_while(move |(start, effect)| start.position + (effect.entry_index as u64) < position);
        effects.filter(move |(_, effect)| effect.location.keyspace == keyspace).map(|(_, effect)| effect.decode_key())
    }

    #[cold]
    fn build_index(&self) -> WriteIndex {
        let mut index = WriteIndex::new(self.get_start().effect_number, self.count_effects());
        self.iter_effects_from(Position(0)).for_each(|(start, effect)| self.index_effect(start, effect, &mut index));
        index
    }

    /// `start` is that of the batch of `effect`.
    #[inline]
    fn index_effect(&self, start: BatchStart, effect: LocatedEffect<'_>, index: &mut WriteIndex) {
        let &EffectLocation { hash, keyspace, .. } = effect.location;
        index.insert_effect(hash, start.effect_number + effect.effect_index as u64, |number| {
            let other = self.get_effect(number).1;
            (other.location.hash, other.location.keyspace) == (hash, keyspace)
                && other.decode_key() == effect.decode_key()
        });
    }
}

impl Write<'_> {
    pub fn get_expiry(&self) -> Option<Timestamp> {
        self.effect.get_header(self.position)?.expires_at
    }

    pub fn to_record(&self) -> Option<Record<LoggedValue>> {
        let value = self.large_value.cloned().or_else(|| self.effect.to_value(None))?;
        Some(Record { version: self.effect.get_version(self.position), value })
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
