//! A memory layer: every version written by a run of consecutive positions.
//!
//! A layer adopts the buffers of its batches and adds a location and a hash slot for each row. One thread
//! appends while others read at a position that is already fully applied. Appends and lookups by key share
//! no lock, and appends take no part in the sorting that scans need. See `journal/flat-batches.md`.

mod hash_index;
mod order;
mod prefix_list;
mod ranges;
mod rows;

use std::hint::black_box;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use parking_lot::{Mutex, RwLock};
use slotdb_format::block::Record;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{Batch, EffectLocation, EffectRef, KeyHash, LoggedValue, StateKey};

use self::hash_index::{EmptyIndex, HashIndex};
use self::ranges::KeyOrders;
pub use self::ranges::Unsorted;
use self::rows::{BatchSpan, Row, RowId, Rows};
use crate::prefetch::prefetch_all_bytes;

/// Keys whose cache misses overlap. Their buckets fit in the first-level cache.
const KEYS_PER_GROUP: usize = 128;
/// A row is prefetched up to this offset.
const TYPICAL_KEY_BYTES: usize = 24;
/// The processor prefetches the rest of a longer row itself.
const MAX_PREFETCH_BYTES: usize = 1024;
/// Bounds on the capacity of one hash index.
const MIN_INDEX_KEYS: usize = 24;
const MAX_INDEX_KEYS: usize = 1 << 20;
/// An index of this capacity has 0.8 MB. A larger one is initialized in steps before it is needed, since the first
/// touch of a page takes up to 40 µs on a virtual machine, and the appending thread also sends the heartbeats.
const MAX_IMMEDIATE_INDEX_KEYS: usize = 1 << 16;
/// The capacity that each appended row adds to the next index, at most.
const INDEX_KEYS_PER_ROW: usize = 3;

pub struct Layer {
    /// The layer holds the positions after this one.
    pub start_position: Position,
    expected_key_count: usize,
    rows: Rows,
    /// A key is in exactly one index, and new keys go to the last. Adding an index replaces resizing.
    indexes: boxcar::Vec<HashIndex>,
    /// Every row below this id is indexed.
    end_row_id: AtomicU64,
    memory_bytes: AtomicUsize,
    referenced_bytes: AtomicUsize,
    /// Locked only by the appending thread.
    key_counts: Mutex<KeyCounts>,
    orders: RwLock<KeyOrders>,
}

/// The rows of one batch in a layer, by reference. It has at least one.
pub struct LayerBatch {
    layer: Arc<Layer>,
    span: BatchSpan,
}

#[derive(Default)]
struct KeyCounts {
    used: usize,
    /// The total capacity of the indexes.
    capacity: usize,
    /// The next index of this layer or of its successor.
    next_index: EmptyIndex,
}

impl Layer {
    pub fn new(start_position: Position, expected_key_count: usize) -> Self {
        Self {
            start_position,
            expected_key_count,
            rows: Rows::default(),
            indexes: boxcar::Vec::new(),
            end_row_id: AtomicU64::new(RowId::new(0, 0).0),
            memory_bytes: AtomicUsize::new(0),
            referenced_bytes: AtomicUsize::new(0),
            key_counts: Mutex::default(),
            orders: RwLock::default(),
        }
    }

    /// The layer that follows this one, to which nothing more is appended.
    pub fn create_successor(&self, start_position: Position) -> Self {
        let mut key_counts = self.key_counts.lock();
        let mut successor = Self::new(start_position, key_counts.used);
        successor.key_counts.get_mut().next_index = std::mem::take(&mut key_counts.next_index);
        successor
    }

    /// The batches' buffers, the row locations, the hash indexes, and what scans have sorted and cached.
    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes.load(Relaxed)
    }

    /// The size of the values that its batches hold by reference. They are not in memory.
    pub fn get_referenced_bytes(&self) -> usize {
        self.referenced_bytes.load(Relaxed)
    }

    pub fn get_key_count(&self) -> usize {
        self.key_counts.lock().used
    }

    pub fn append_batch(&self, batch: &Batch) {
        // A batch without effects counts too: the writer records keep its verdicts.
        self.memory_bytes.fetch_add(batch.entries.get_buffer().len(), Relaxed);
        self.referenced_bytes.fetch_add(batch.entries.get_referenced_bytes(), Relaxed);
        let mut effects = batch.entries.get_effect_locations();
        if effects.is_empty() {
            return;
        }
        let mut key_counts = self.key_counts.lock();
        let (batch_index, memory_bytes) = self.rows.append_batch(batch);
        self.memory_bytes.fetch_add(memory_bytes, Relaxed);
        let mut first_id = RowId::new(batch_index, 0);
        while !effects.is_empty() {
            if key_counts.used == key_counts.capacity {
                self.add_index(&mut key_counts);
            }
            let group;
            (group, effects) =
                effects.split_at(effects.len().min(KEYS_PER_GROUP).min(key_counts.capacity - key_counts.used));
            key_counts.used += self.index_rows(first_id, group);
            first_id.0 += group.len() as u64;
        }
        self.end_row_id.store(RowId::new(batch_index + 1, 0).0, Release);
        let KeyCounts { used, next_index, .. } = &mut *key_counts;
        let capacity = (*used / 2 * 3).min(MAX_INDEX_KEYS);
        if capacity > MAX_IMMEDIATE_INDEX_KEYS {
            let step = INDEX_KEYS_PER_ROW * batch.entries.get_effect_locations().len();
            next_index.extend_to(capacity.min(next_index.get_capacity() + step), MAX_INDEX_KEYS);
        }
    }

    /// The state of `key` at `position`, or `None` if this layer does not write it by then. A small value is a copy.
    pub fn get(&self, key: &StateKey, hash: KeyHash, position: Position) -> Option<Option<Record<LoggedValue>>> {
        self.find_row(key, hash, position).map(Row::to_record)
    }

    /// As [`Self::get`], but a value of any size shares its batch's buffer and retains it. Each call for one
    /// version gives the same address.
    pub fn get_shared(&self, key: &StateKey, hash: KeyHash, position: Position) -> Option<Option<Record<LoggedValue>>> {
        self.find_row(key, hash, position).map(Row::to_shared_record)
    }

    /// Sets the element of `is_present` for each of `hashes` that a key of this layer has, and for
    /// about one in a million of the others.
    pub fn mark_present(&self, hashes: &[KeyHash], is_present: &mut [bool]) {
        for (_, index) in &self.indexes {
            for (hashes, is_present) in hashes.chunks(KEYS_PER_GROUP).zip(is_present.chunks_mut(KEYS_PER_GROUP)) {
                index.prefetch_tags(hashes.iter().copied());
                for (hash, is_present) in hashes.iter().zip(is_present) {
                    *is_present |= index.find_slot(*hash, |_| true).1.is_some();
                }
            }
        }
    }

    /// The rows after `position` of a sealed layer, by batch, in log order.
    pub fn list_batches(self: &Arc<Self>, position: Position) -> Vec<LayerBatch> {
        let end_id = self.get_end_id();
        let spans = self.rows.iter_batches(self.rows.find_first_id_after(position, end_id), end_id);
        spans.map(|span| LayerBatch { layer: self.clone(), span }).collect()
    }

    fn find_row(&self, key: &StateKey, hash: KeyHash, position: Position) -> Option<Row<'_>> {
        let is_match = |id| self.rows.get(id).has_key((key.keyspace, &key.key));
        let newest_id = self.indexes.iter().find_map(|(_, index)| index.find_slot(hash, is_match).1)?;
        self.rows.find_version(self.rows.get(newest_id), position)
    }

    fn get_end_id(&self) -> RowId {
        RowId(self.end_row_id.load(Acquire))
    }

    /// A layer that is like its predecessor needs only one index.
    fn add_index(&self, key_counts: &mut KeyCounts) {
        let capacity = if key_counts.used == 0 { self.expected_key_count / 2 * 3 } else { 3 * key_counts.used };
        let (mut memory, capacity) = (std::mem::take(&mut key_counts.next_index), capacity.max(MIN_INDEX_KEYS));
        memory.extend_to(capacity.min(memory.get_capacity() + MAX_IMMEDIATE_INDEX_KEYS).min(MAX_INDEX_KEYS), 0);
        key_counts.capacity += memory.get_capacity();
        let index = HashIndex::new(memory, self.start_position.0);
        self.memory_bytes.fetch_add(index.get_memory_bytes(), Relaxed);
        self.indexes.push(index);
    }

    /// Indexes the rows of `effects`, whose ids start at `first_id`. Returns the number of new keys.
    fn index_rows(&self, first_id: RowId, effects: &[EffectLocation]) -> usize {
        let iter_hashes = || effects.iter().map(|effect| effect.hash);
        self.indexes.iter().for_each(|(_, index)| index.prefetch_tags(iter_hashes()));
        self.indexes[self.indexes.count() - 1].prefetch_slots(iter_hashes());
        // A row whose fingerprint no index has is a new key. The others are deferred, so that the misses of their
        // key comparisons overlap too. Each later row of a deferred key has a matching fingerprint as well.
        let (mut deferred, mut deferred_count) = ([(0, RowId::default()); KEYS_PER_GROUP], 0);
        let get_id = |effect_index: usize| RowId(first_id.0 + effect_index as u64);
        for (effect_index, hash) in iter_hashes().enumerate() {
            match self.find_slot(hash, |_| true) {
                (slot, None) => slot.publish_row(get_id(effect_index)),
                (_, Some(other_id)) => {
                    deferred[deferred_count] = (effect_index, other_id);
                    deferred_count += 1;
                }
            }
        }
        let deferred = &deferred[..deferred_count];
        let get_rows = |&(effect_index, other_id)| [self.rows.get(get_id(effect_index)), self.rows.get(other_id)];
        let rows: Vec<_> = deferred.iter().map(get_rows).collect();
        let encoded_rows: Vec<_> = rows.as_flattened().iter().map(|row| row.get_bytes()).collect();
        black_box(
            encoded_rows.iter().fold(0, |sum, bytes| sum ^ bytes[0] ^ bytes.get(TYPICAL_KEY_BYTES).unwrap_or(&0)),
        );
        let mut new_key_count = effects.len();
        for (&(effect_index, _), &[row, _]) in deferred.iter().zip(&rows) {
            let key = (row.get_keyspace(), row.get_key());
            let is_match = |id| self.rows.get(id).has_key(key);
            let (slot, previous_id) = self.find_slot(effects[effect_index].hash, is_match);
            if let Some(previous_id) = previous_id {
                row.link_to_previous(self.rows.get(previous_id));
                new_key_count -= 1;
            }
            slot.publish_row(row.id);
        }
        new_key_count
    }

    /// As [`HashIndex::find_slot`] over all indexes, of which there is at least one. An empty slot is in the last.
    #[inline]
    fn find_slot(&self, hash: KeyHash, is_match: impl Fn(RowId) -> bool) -> (hash_index::Slot<'_>, Option<RowId>) {
        let last_index = self.indexes.count() - 1;
        let mut older = (0..last_index).map(|index| self.indexes[index].find_slot(hash, &is_match));
        older.find(|(_, id)| id.is_some()).unwrap_or_else(|| self.indexes[last_index].find_slot(hash, &is_match))
    }
}

impl LayerBatch {
    pub fn get_row_count(&self) -> usize {
        self.span.row_count
    }

    /// Does not read the row's bytes, nor does [`Self::is_overwritten`].
    #[inline]
    pub fn get_keyspace(&self, index: usize) -> KeyspaceId {
        self.get_row(index).get_keyspace()
    }

    /// Whether the layer has a newer row of the same key.
    #[inline]
    pub fn is_overwritten(&self, index: usize) -> bool {
        self.get_row(index).is_overwritten()
    }

    #[inline]
    pub fn get_key(&self, index: usize) -> (KeyspaceId, &[u8]) {
        EffectRef::decode_key(self.get_row(index).get_bytes())
    }

    /// The batch's buffer from the row up to the next one. It does not read them.
    #[inline]
    pub fn get_row_bytes(&self, index: usize) -> &[u8] {
        let bytes = self.get_row(index).get_bytes();
        let later_bytes = if index + 1 < self.span.row_count { self.get_row(index + 1).get_bytes().len() } else { 0 };
        &bytes[..bytes.len() - later_bytes]
    }

    /// Loads the row's bytes into the cache.
    #[inline]
    pub fn prefetch_row(&self, index: usize) {
        let bytes = self.get_row_bytes(index);
        prefetch_all_bytes(&bytes[..bytes.len().min(MAX_PREFETCH_BYTES)]);
    }

    /// The row's version and its effect.
    #[inline]
    pub fn get_effect(&self, index: usize) -> (Position, EffectRef<'_>) {
        let row = self.get_row(index);
        (row.get_position(), row.get_effect())
    }

    #[inline]
    fn get_row(&self, index: usize) -> Row<'_> {
        self.layer.rows.get(RowId(self.span.first_id.0 + index as u64))
    }
}

#[cfg(test)]
mod tests;
