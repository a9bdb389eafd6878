//! A memory layer: every version written by a run of consecutive positions.
//!
//! One thread appends while others read at a position that is already fully applied. A lock is held
//! for a bounded number of keys and never across an await.
//!
//! A layer shares its batches' entries instead of copying them, so they are freed with the layer, on
//! another thread. Appending maintains only a hash index. A keyspace's keys are put in order by the
//! first scan that needs them, so the sequencer's thread never sorts a table that is only inserted into.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use hashbrown::HashTable;
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use slotdb_format::block::{BlockSlice, Record, RowBlock, RowBlockBuilder};
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{Batch, EffectRef, Entries, StateKey};
use slotdb_format::model::KeyRange;

use super::ScanRequest;
use super::filter::KeyHash;
use super::order::{KeyOrder, Leaf, TreeKey, TreeRange};
use super::run::Run;

/// Versions are stored in chunks so that growth never copies more than one chunk.
const VERSIONS_PER_CHUNK: usize = 4096;
const ENTRIES_PER_LOCK: usize = 64;
const KEYS_PER_LOCK: usize = 256;
/// A leaf with more key and value bytes caches no block, and a block built for one scan ends past
/// this size. Cached blocks add at most one copy of the scanned rows to the layer's size.
const MAX_BLOCK_BYTES: usize = 64 << 10;
/// A version, its share of a tree node, and the headers of its two buffers.
const VERSION_OVERHEAD_BYTES: usize = size_of::<VersionIndex>() + 128;

pub struct Layer {
    /// The layer holds the positions after this one.
    pub start_position: Position,
    data: RwLock<LayerData>,
    /// Outside the lock, because the node reads it for each submission.
    memory_bytes: AtomicUsize,
}

#[derive(Default)]
struct LayerData {
    /// Each key's hash and its index in `newest_versions`.
    keys: HashTable<(KeyHash, usize)>,
    /// The index of each key's newest version.
    newest_versions: Vec<usize>,
    orders: BTreeMap<KeyspaceId, KeyOrder>,
    /// In position order.
    chunks: Vec<Vec<VersionIndex>>,
    /// The first position and the entries of each batch that has an effect.
    batches: Vec<(Position, Entries)>,
    version_count: usize,
}

/// Locates a version's effect in `LayerData::batches`.
struct VersionIndex {
    batch_index: usize,
    entry_index: u32,
    effect_index: u32,
    previous_index: Option<usize>,
}

#[derive(Clone, Copy)]
struct Version<'a> {
    position: Position,
    effect: EffectRef<'a>,
    owner: &'a Bytes,
}

/// Some keys were sorted, and more remain. The caller tries again.
pub struct Unsorted;

impl Layer {
    pub fn new(start_position: Position, expected_key_count: usize) -> Self {
        let keys = HashTable::with_capacity(expected_key_count);
        let data = RwLock::new(LayerData { keys, ..LayerData::default() });
        Self { start_position, data, memory_bytes: AtomicUsize::new(0) }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes.load(Relaxed)
    }

    pub fn get_key_count(&self) -> usize {
        self.data.read().keys.len()
    }

    pub fn append_batch(&self, batch: &Batch) {
        let effects = batch.entries.get_effect_locations();
        self.memory_bytes.fetch_add(batch.entries.get_byte_count() + effects.len() * VERSION_OVERHEAD_BYTES, Relaxed);
        if effects.is_empty() {
            return;
        }
        self.data.write().batches.push((batch.first_position, batch.entries.clone()));
        for (first_index, effects) in (0..).step_by(ENTRIES_PER_LOCK).zip(effects.chunks(ENTRIES_PER_LOCK)) {
            let mut data = self.data.write();
            black_box(effects.iter().filter(|effect| data.contains_hash(effect.hash)).count());
            for (effect_index, effect) in (first_index..).zip(effects) {
                let key = (effect.keyspace, batch.entries.get_effect_key(effect_index as usize));
                data.append_version((effect.entry_index, effect_index), key, effect.hash);
            }
        }
    }

    /// The state of `key` at `position`, or `None` if this layer does not write it by then.
    pub fn get(&self, key: &StateKey, hash: KeyHash, position: Position) -> Option<Option<Record>> {
        let data = self.data.read();
        let index = data.newest_versions[data.find_key((key.keyspace, &key.key), hash)?];
        data.find_version(index, position).map(Version::to_record)
    }

    /// Sets the element of `is_present` for each of `hashes` that a key of this layer has.
    pub fn mark_present(&self, hashes: &[KeyHash], is_present: &mut [bool]) {
        let data = self.data.read();
        for (hash, is_present) in hashes.iter().zip(is_present) {
            *is_present |= data.contains_hash(*hash);
        }
    }

    /// The first entries in `request.range` at `position`, in scan order, or `None` if there is none.
    pub fn read_block(&self, request: &ScanRequest, position: Position) -> Result<Option<BlockSlice>, Unsorted> {
        let data = self.try_lock_sorted(request.keyspace)?;
        let Some((order, range)) = data.orders.get(&request.keyspace).zip(TreeRange::new(&request.range)) else {
            return Ok(None);
        };
        let mut leaves = iter_in_scan_order(order.iter_leaves(&range), request.is_reverse).peekable();
        while let Some(leaf) = leaves.next() {
            let (block, is_complete) = match data.get_leaf_block(leaf) {
                Some((block, last_position)) if *last_position <= position => (block.clone(), true),
                _ => data.build_first_block(leaf.iter_keys(Some(&range)), request.is_reverse, position),
            };
            let is_last = is_complete && leaves.peek().is_none();
            if let Some(slice) = BlockSlice::new(block, request.keyspace, &request.range, is_last) {
                return Ok(Some(slice));
            }
        }
        Ok(None)
    }

    /// A forward scan that examines at most `request.limit` keys, which is at least 1.
    pub fn scan(&self, request: &ScanRequest, position: Position) -> Run {
        let data = self.lock_sorted(request.keyspace);
        let mut range = data.get_range(request.keyspace, &request.range);
        // Separate passes let the processor overlap cache misses, which cloning would serialize.
        let mut indexes = Vec::with_capacity(request.limit.min(data.version_count));
        indexes.extend(range.by_ref().take(request.limit));
        let mut versions = Vec::with_capacity(indexes.len());
        versions.extend(indexes.iter().filter_map(|index| data.find_version(*index, position)));
        let records =
            versions.into_iter().map(|version| (version.effect.to_state_key().key, version.to_record())).collect();
        let last_index = range.next().and(indexes.last());
        Run { records, last_key: last_index.map(|index| data.get_version(*index).effect.to_state_key().key) }
    }

    /// A key in `range` that was written after `position`.
    pub fn find_change(&self, keyspace: KeyspaceId, range: &KeyRange, position: Position) -> Option<Bytes> {
        let data = self.lock_sorted(keyspace);
        // Either the keys in the range or the versions after the position decide the answer alone,
        // so both are walked in step until the shorter ends.
        let in_range = data.get_range(keyspace, range).map(|index| data.get_version(index));
        let newest_first = (0..data.version_count).rev().map(|index| data.get_version(index));
        let newer = newest_first.take_while(|version| version.position > position);
        let change = in_range.zip(newer).flat_map(<[Version<'_>; 2]>::from).find(
            |Version { position: written, effect, .. }| {
                *written > position && effect.keyspace == keyspace && range.contains_encoded(effect.key)
            },
        );
        change.map(|version| version.effect.to_state_key().key)
    }

    /// The newest version of each key written after `position`.
    pub fn collect_newest(&self, position: Position) -> Vec<(StateKey, Option<Record>)> {
        let key_count = self.get_key_count();
        let mut changes = Vec::with_capacity(key_count);
        for first_index in (0..key_count).step_by(KEYS_PER_LOCK) {
            let data = self.data.read();
            let indexes = data.newest_versions[first_index..key_count].iter().take(KEYS_PER_LOCK);
            let newer = indexes.map(|index| data.get_version(*index)).filter(|version| version.position > position);
            changes.extend(newer.map(|version| (version.effect.to_state_key(), version.to_record())));
        }
        changes
    }

    /// Locks the layer once every key of `keyspace` is sorted.
    fn lock_sorted(&self, keyspace: KeyspaceId) -> RwLockReadGuard<'_, LayerData> {
        loop {
            if let Ok(data) = self.try_lock_sorted(keyspace) {
                return data;
            }
        }
    }

    fn try_lock_sorted(&self, keyspace: KeyspaceId) -> Result<RwLockReadGuard<'_, LayerData>, Unsorted> {
        let data = self.data.read();
        if data.orders.get(&keyspace).is_none_or(|order| order.unsorted.is_empty()) {
            return Ok(data);
        }
        drop(data);
        let mut data = self.data.write();
        if data.sort_keys(keyspace) {
            return Ok(RwLockWriteGuard::downgrade(data));
        }
        RwLockWriteGuard::unlock_fair(data);
        Err(Unsorted)
    }
}

impl LayerData {
    /// `effect` is in the last of `batches`.
    fn append_version(&mut self, (entry_index, effect_index): (u32, u32), key: (KeyspaceId, &[u8]), hash: KeyHash) {
        let keyspace = &key.0;
        let previous_index = match self.find_key(key, hash) {
            Some(key_index) => {
                self.orders.entry(*keyspace).or_default().record_overwrite(key_index);
                Some(std::mem::replace(&mut self.newest_versions[key_index], self.version_count))
            }
            None => {
                let key_index = self.newest_versions.len();
                self.newest_versions.push(self.version_count);
                self.keys.insert_unique(hash.0, (hash, key_index), |(hash, _)| hash.0);
                self.orders.entry(*keyspace).or_default().unsorted.push(key_index);
                None
            }
        };
        if self.version_count.is_multiple_of(VERSIONS_PER_CHUNK) {
            self.chunks.push(Vec::with_capacity(self.version_count.min(VERSIONS_PER_CHUNK)));
        }
        let version = VersionIndex { batch_index: self.batches.len() - 1, entry_index, effect_index, previous_index };
        self.chunks[self.version_count / VERSIONS_PER_CHUNK].push(version);
        self.version_count += 1;
    }

    fn contains_hash(&self, hash: KeyHash) -> bool {
        self.keys.find(hash.0, |(other_hash, _)| *other_hash == hash).is_some()
    }

    fn find_key(&self, key: (KeyspaceId, &[u8]), hash: KeyHash) -> Option<usize> {
        let is_match =
            |&(other_hash, key_index): &(KeyHash, usize)| other_hash == hash && self.get_key(key_index) == key;
        self.keys.find(hash.0, is_match).map(|(_, key_index)| *key_index)
    }

    fn get_key(&self, key_index: usize) -> (KeyspaceId, &[u8]) {
        let effect = self.get_version(self.newest_versions[key_index]).effect;
        (effect.keyspace, effect.key)
    }

    /// Sorts a bounded number of keys, and returns whether that was all of them.
    fn sort_keys(&mut self, keyspace: KeyspaceId) -> bool {
        let mut order = std::mem::take(self.orders.entry(keyspace).or_default());
        for key_index in order.unsorted.split_off(order.unsorted.len().saturating_sub(KEYS_PER_LOCK)) {
            order.sort_key(TreeKey::new(self.get_key(key_index).1), key_index);
        }
        let is_sorted = order.unsorted.is_empty();
        self.orders.insert(keyspace, order);
        is_sorted
    }

    /// The index of the newest version of each sorted key in `range`.
    fn get_range(&self, keyspace: KeyspaceId, range: &KeyRange) -> impl Iterator<Item = usize> {
        let key_indexes =
            self.orders.get(&keyspace).zip(TreeRange::new(range)).into_iter().flat_map(|(order, range)| {
                order.iter_leaves(&range).flat_map(move |leaf| leaf.iter_keys(Some(&range)))
            });
        key_indexes.map(|key_index| self.newest_versions[key_index])
    }

    /// The leaf's keyspace has no unsorted key.
    fn get_leaf_block<'a>(&self, leaf: &'a Leaf) -> &'a Option<(Arc<RowBlock>, Position)> {
        leaf.block.get_or_init(|| {
            let versions: Vec<_> =
                leaf.iter_keys(None).map(|key_index| self.get_version(self.newest_versions[key_index])).collect();
            let last_position = versions.iter().map(|version| version.position).max()?;
            (get_payload_bytes(&versions) <= MAX_BLOCK_BYTES).then(|| (build_block(&versions), last_position))
        })
    }

    /// The first of `key_indexes` in scan order, as of `position`, and whether that is all of them.
    fn build_first_block(
        &self,
        key_indexes: impl DoubleEndedIterator<Item = usize>,
        is_reverse: bool,
        position: Position,
    ) -> (Arc<RowBlock>, bool) {
        let mut remaining = iter_in_scan_order(key_indexes, is_reverse)
            .filter_map(|key_index| self.find_version(self.newest_versions[key_index], position));
        let (mut versions, mut payload_bytes) = (Vec::new(), 0);
        while payload_bytes <= MAX_BLOCK_BYTES
            && let Some(version) = remaining.next()
        {
            payload_bytes += version.effect.get_payload_bytes();
            versions.push(version);
        }
        if is_reverse {
            versions.reverse();
        }
        (build_block(&versions), remaining.next().is_none())
    }

    fn find_version(&self, newest_index: usize, position: Position) -> Option<Version<'_>> {
        let mut index = newest_index;
        while self.get_version_position(index) > position {
            index = self.get_version_index(index).previous_index?;
        }
        Some(self.get_version(index))
    }

    fn get_version(&self, index: usize) -> Version<'_> {
        let &VersionIndex { batch_index, effect_index, .. } = self.get_version_index(index);
        let entries = &self.batches[batch_index].1;
        let (effect, owner) = (entries.get_effect(effect_index as usize), entries.get_buffer());
        Version { position: self.get_version_position(index), effect, owner }
    }

    fn get_version_position(&self, index: usize) -> Position {
        let &VersionIndex { batch_index, entry_index, .. } = self.get_version_index(index);
        self.batches[batch_index].0 + u64::from(entry_index)
    }

    fn get_version_index(&self, index: usize) -> &VersionIndex {
        &self.chunks[index / VERSIONS_PER_CHUNK][index % VERSIONS_PER_CHUNK]
    }
}

impl Version<'_> {
    fn to_record(self) -> Option<Record> {
        self.effect.to_record(self.position, Some(self.owner))
    }
}

/// `versions` are in ascending key order.
fn build_block(versions: &[Version<'_>]) -> Arc<RowBlock> {
    let mut builder = RowBlockBuilder::with_capacity(versions.len(), get_payload_bytes(versions));
    for Version { position, effect, .. } in versions {
        builder.append_entry(effect.keyspace, effect.key, effect.to_record_ref(*position));
    }
    Arc::new(builder.finish())
}

fn get_payload_bytes(versions: &[Version<'_>]) -> usize {
    versions.iter().map(|version| version.effect.get_payload_bytes()).sum()
}

fn iter_in_scan_order<I: DoubleEndedIterator>(mut items: I, is_reverse: bool) -> impl Iterator<Item = I::Item> {
    std::iter::from_fn(move || if is_reverse { items.next_back() } else { items.next() })
}
