//! A fixed-size hash index from keys to rows, which one thread writes while any number read it without a lock.
//!
//! A bucket has eight slots, which are filled in order and never emptied. Each slot has a one-byte tag, and
//! the tags of a bucket are one word in an array of their own. That array is small enough to stay in a cache,
//! and it answers nearly every lookup of an absent key. A slot holds a row id and 16 more bits of its key's hash.

use std::hint::black_box;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use slotdb_format::log::KeyHash;

use super::rows::{ROW_ID_BITS, RowId};

const SLOTS_PER_BUCKET: usize = 8;
/// At capacity, a quarter of the buckets are full and lookups continue in the next.
const KEYS_PER_BUCKET: usize = 6;
const CHECK_MASK: u64 = u64::MAX << ROW_ID_BITS;
const LOW_BITS: u64 = u64::from_le_bytes([0x01; 8]);
const HIGH_BITS: u64 = u64::from_le_bytes([0x80; 8]);

pub(super) struct HashIndex {
    /// For each bucket, with the first slot's in the low byte. An empty slot has tag 0.
    tags: Vec<AtomicU64>,
    buckets: Vec<Bucket>,
    /// Odd, and different in each layer, so that keys which collide in one layer do not in the next.
    multiplier: u64,
}

/// The memory of an index that has no key yet.
#[derive(Default)]
pub(super) struct EmptyIndex {
    tags: Vec<AtomicU64>,
    buckets: Vec<Bucket>,
}

#[derive(Default)]
#[repr(align(64))]
struct Bucket([AtomicU64; SLOTS_PER_BUCKET]);

/// What an index takes from a hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Fingerprint {
    bucket_index: usize,
    tag: u8,
    /// Within [`CHECK_MASK`].
    check: u64,
}

/// The slot of one key.
pub(super) struct Slot<'a> {
    index: &'a HashIndex,
    /// With the slot's own bucket.
    fingerprint: Fingerprint,
    slot_index: usize,
}

impl EmptyIndex {
    pub fn get_capacity(&self) -> usize {
        self.buckets.len() * KEYS_PER_BUCKET
    }

    /// Initializes the memory for at least `capacity` keys. No later call with up to `max_capacity` keys moves it.
    pub fn extend_to(&mut self, capacity: usize, max_capacity: usize) {
        let bucket_count = capacity.div_ceil(KEYS_PER_BUCKET);
        if bucket_count > self.buckets.len() {
            let reserved_count = max_capacity.max(capacity).div_ceil(KEYS_PER_BUCKET) - self.buckets.len();
            self.tags.reserve_exact(reserved_count);
            self.tags.resize_with(bucket_count, AtomicU64::default);
            self.buckets.reserve_exact(reserved_count);
            self.buckets.resize_with(bucket_count, Bucket::default);
        }
    }
}

impl HashIndex {
    /// The caller adds at most the capacity of `memory`, which is at least 1.
    pub fn new(memory: EmptyIndex, seed: u64) -> Self {
        Self {
            tags: memory.tags,
            buckets: memory.buckets,
            multiplier: xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()) | 1,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.tags) + size_of_val(&*self.buckets)
    }

    /// Loads the tags for each of `hashes`. The loads are independent, so the processor overlaps their misses.
    #[inline]
    pub fn prefetch_tags(&self, hashes: impl Iterator<Item = KeyHash>) {
        black_box(hashes.fold(0, |sum, hash| sum ^ self.tags[self.get_fingerprint(hash).bucket_index].load(Relaxed)));
    }

    /// As [`Self::prefetch_tags`], for the slots.
    #[inline]
    pub fn prefetch_slots(&self, hashes: impl Iterator<Item = KeyHash>) {
        let load_slot = |hash| self.buckets[self.get_fingerprint(hash).bucket_index].0[0].load(Relaxed);
        black_box(hashes.fold(0, |sum, hash| sum ^ load_slot(hash)));
    }

    /// The slot of the first row with the fingerprint of `hash` that `is_match` accepts, and that row.
    /// Without one, the empty slot that the key would get.
    #[inline]
    pub fn find_slot(&self, hash: KeyHash, mut is_match: impl FnMut(RowId) -> bool) -> (Slot<'_>, Option<RowId>) {
        let mut fingerprint = self.get_fingerprint(hash);
        loop {
            let Fingerprint { bucket_index, tag, check } = fingerprint;
            let tags = self.tags[bucket_index].load(Acquire);
            let differences = tags ^ (LOW_BITS * u64::from(tag));
            // The high bit of each byte of `differences` that is 0, and perhaps of some later bytes.
            let mut candidates = differences.wrapping_sub(LOW_BITS) & !differences & HIGH_BITS;
            while candidates != 0 {
                let slot_index = candidates.trailing_zeros() as usize / 8;
                let value = self.buckets[bucket_index].0[slot_index].load(Acquire);
                let id = RowId(value & !CHECK_MASK);
                if (differences >> (8 * slot_index)) as u8 == 0 && value & CHECK_MASK == check && is_match(id) {
                    return (Slot { index: self, fingerprint, slot_index }, Some(id));
                }
                candidates &= candidates - 1;
            }
            let used_count = SLOTS_PER_BUCKET - tags.leading_zeros() as usize / 8;
            if used_count < SLOTS_PER_BUCKET {
                return (Slot { index: self, fingerprint, slot_index: used_count }, None);
            }
            fingerprint.bucket_index = if bucket_index + 1 == self.tags.len() { 0 } else { bucket_index + 1 };
        }
    }

    #[inline]
    pub fn get_fingerprint(&self, hash: KeyHash) -> Fingerprint {
        let product = u128::from(hash.0.wrapping_mul(self.multiplier)) * self.tags.len() as u128;
        let tag = ((product >> (ROW_ID_BITS - 8)) as u8).max(1);
        Fingerprint { bucket_index: (product >> 64) as usize, tag, check: product as u64 & CHECK_MASK }
    }
}

impl Slot<'_> {
    /// A reader that finds `row_id` also sees everything that the caller wrote before.
    #[inline]
    pub fn publish_row(&self, row_id: RowId) {
        let Fingerprint { bucket_index, tag, check } = self.fingerprint;
        self.index.buckets[bucket_index].0[self.slot_index].store(check | row_id.0, Release);
        let tags = &self.index.tags[bucket_index];
        tags.store(tags.load(Relaxed) | (u64::from(tag) << (8 * self.slot_index)), Release);
    }
}
