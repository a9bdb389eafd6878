//! A fixed-size hash index from keys to rows, which one thread writes while any number read it without a lock.
//!
//! A slot is one word: a row id, and some bits of its key's hash as a tag. A bucket is one cache line, so a
//! lookup of an absent key is usually one memory access. Slots are filled in order and never emptied.

use std::hint::black_box;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use slotdb_format::log::KeyHash;

use super::rows::{ROW_ID_BITS, RowId};

const SLOTS_PER_BUCKET: usize = 8;
/// At capacity, a quarter of the buckets are full and lookups continue in the next.
const KEYS_PER_BUCKET: usize = 6;
const TAG_MASK: u64 = u64::MAX << ROW_ID_BITS;

pub(super) struct HashIndex {
    buckets: Box<[Bucket]>,
    /// Odd, and different in each layer, so that keys which collide in one layer do not in the next.
    multiplier: u64,
}

#[derive(Default)]
#[repr(align(64))]
struct Bucket([AtomicU64; SLOTS_PER_BUCKET]);

/// The slot of one key.
pub(super) struct Slot<'a> {
    word: &'a AtomicU64,
    tag: u64,
}

impl HashIndex {
    /// The caller adds at most `capacity` keys, which is at least 1.
    pub fn new(capacity: usize, seed: u64) -> Self {
        let buckets = std::iter::repeat_with(Bucket::default).take(capacity.div_ceil(KEYS_PER_BUCKET)).collect();
        Self { buckets, multiplier: xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()) | 1 }
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.buckets)
    }

    /// Loads the bucket of each of `hashes`. The loads are independent, so the processor overlaps their misses.
    #[inline]
    pub fn prefetch_buckets(&self, hashes: impl Iterator<Item = KeyHash>) {
        black_box(hashes.fold(0, |sum, hash| sum ^ self.buckets[self.locate_hash(hash).0].0[0].load(Relaxed)));
    }

    /// The slot of the first row with the tag of `hash` that `is_match` accepts, and that row.
    /// Without one, the empty slot that the key would get.
    #[inline]
    pub fn find_slot(&self, hash: KeyHash, mut is_match: impl FnMut(RowId) -> bool) -> (Slot<'_>, Option<RowId>) {
        let (mut bucket_index, tag) = self.locate_hash(hash);
        loop {
            let words = &self.buckets[bucket_index].0;
            // Without a branch for each slot, a lookup of an absent key has none that is hard to predict.
            let values = words.each_ref().map(|word| word.load(Acquire));
            let used_count = values.iter().filter(|value| **value != 0).count();
            if values.iter().fold(false, |has_tag, value| has_tag | (value & TAG_MASK == tag)) {
                for (word, value) in words.iter().zip(values) {
                    let id = RowId(value & !TAG_MASK);
                    if value != 0 && value & TAG_MASK == tag && is_match(id) {
                        return (Slot { word, tag }, Some(id));
                    }
                }
            }
            if let Some(word) = words.get(used_count) {
                return (Slot { word, tag }, None);
            }
            bucket_index = if bucket_index + 1 == self.buckets.len() { 0 } else { bucket_index + 1 };
        }
    }

    /// The index of the first bucket for `hash`, and its tag.
    #[inline]
    fn locate_hash(&self, hash: KeyHash) -> (usize, u64) {
        let product = u128::from(hash.0.wrapping_mul(self.multiplier)) * self.buckets.len() as u128;
        ((product >> 64) as usize, product as u64 & TAG_MASK)
    }
}

impl Slot<'_> {
    /// A reader that finds `row_id` also sees everything that the caller wrote before.
    #[inline]
    pub fn publish_row(&self, row_id: RowId) {
        self.word.store(self.tag | row_id.0, Release);
    }
}
