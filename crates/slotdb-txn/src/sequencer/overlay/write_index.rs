//! A hash index from keys to their newest effects, in which a lookup and an insertion touch one cache line.
//!
//! Effects are numbered consecutively from 1. A slot whose number is below `first_number` is free, so releasing
//! effects removes nothing. An insertion passes full buckets, and leaves its number in each so that lookups continue.

use std::hint::black_box;

use slotdb_format::log::KeyHash;

const SLOTS_PER_BUCKET: usize = 7;
/// The other bits of a slot are from its key's hash. A million effects a second exhaust these in 142 years.
const NUMBER_BITS: u32 = 52;
const NUMBER_MASK: u64 = (1 << NUMBER_BITS) - 1;
/// An index is built for this many effects in each bucket. It is rebuilt at twice as many, and at an eighth.
const EFFECTS_PER_BUCKET: usize = 2;
const MIN_BUCKET_COUNT: usize = 256;

#[derive(Clone)]
pub(super) struct WriteIndex {
    buckets: Box<[Bucket]>,
    /// The lowest number that is not released.
    pub first_number: u64,
    /// Odd, and different in each index, so that keys which collide in one index do not in the next.
    multiplier: u64,
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    slots: [u64; SLOTS_PER_BUCKET],
    /// The highest number that was inserted past this bucket.
    overflow_number: u64,
}

impl WriteIndex {
    pub fn new(first_number: u64, effect_count: usize) -> Self {
        Self {
            buckets: vec![Bucket::default(); count_buckets(effect_count)].into(),
            first_number,
            multiplier: xxhash_rust::xxh3::xxh3_64(&first_number.to_le_bytes()) | 1,
        }
    }

    /// Whether `effect_count` unreleased effects can be inserted.
    #[inline]
    pub fn has_capacity(&self, effect_count: usize) -> bool {
        effect_count <= 2 * EFFECTS_PER_BUCKET * self.buckets.len()
    }

    pub fn is_oversized(&self, effect_count: usize) -> bool {
        8 * count_buckets(effect_count) <= self.buckets.len()
    }

    /// Loads the buckets of `hashes`. The loads are independent, so the processor overlaps their misses.
    #[inline]
    pub fn prefetch_buckets(&self, hashes: impl Iterator<Item = KeyHash>) {
        black_box(hashes.fold(0, |sum, hash| sum ^ self.buckets[self.split_hash(hash).0].overflow_number));
    }

    /// The result of `match_effect` for the first effect that may have `hash` and for which it is `Some`.
    /// About one lookup in a thousand gives it the number of an effect with another hash.
    #[inline]
    pub fn find_effect<T>(&self, hash: KeyHash, match_effect: impl Fn(u64) -> Option<T>) -> Option<T> {
        self.find_slot(hash, match_effect).map(|(_, result)| result)
    }

    /// `number` is the highest so far. It replaces the effect that `has_same_key` accepts.
    #[inline]
    pub fn insert_effect(&mut self, hash: KeyHash, number: u64, has_same_key: impl Fn(u64) -> bool) {
        if let Some(((bucket_index, slot_index), ())) = self.find_slot(hash, |other| has_same_key(other).then_some(()))
        {
            self.buckets[bucket_index].slots[slot_index] = 0;
        }
        let (mut bucket_index, tag) = self.split_hash(hash);
        loop {
            let bucket = &mut self.buckets[bucket_index];
            let free_slots = bucket.select_slots(|slot| slot & NUMBER_MASK < self.first_number);
            if free_slots != 0 {
                bucket.slots[free_slots.trailing_zeros() as usize] = tag | number;
                return;
            }
            bucket.overflow_number = number;
            bucket_index = (bucket_index + 1) % self.buckets.len();
        }
    }

    /// As [`Self::find_effect`], with the indexes of the bucket and the slot.
    #[inline]
    fn find_slot<T>(&self, hash: KeyHash, match_effect: impl Fn(u64) -> Option<T>) -> Option<((usize, usize), T)> {
        let (mut bucket_index, tag) = self.split_hash(hash);
        for _ in 0..self.buckets.len() {
            let bucket = &self.buckets[bucket_index];
            // One comparison tests both the tag and the number.
            let mut candidates = bucket
                .select_slots(|slot| slot.wrapping_sub(tag | self.first_number) <= NUMBER_MASK - self.first_number);
            while candidates != 0 {
                let slot_index = candidates.trailing_zeros() as usize;
                if let Some(result) = match_effect(bucket.slots[slot_index] & NUMBER_MASK) {
                    return Some(((bucket_index, slot_index), result));
                }
                candidates &= candidates - 1;
            }
            if bucket.overflow_number < self.first_number {
                break;
            }
            bucket_index = (bucket_index + 1) % self.buckets.len();
        }
        None
    }

    /// The index of the first bucket of `hash`, and the bits that its slot has above the number.
    #[inline]
    fn split_hash(&self, hash: KeyHash) -> (usize, u64) {
        let bucket_index = (u128::from(hash.0.wrapping_mul(self.multiplier)) * self.buckets.len() as u128) >> u64::BITS;
        (bucket_index as usize, hash.0 << NUMBER_BITS)
    }
}

impl Bucket {
    /// A bit for each slot that `is_selected` accepts. It has no branch to mispredict.
    #[inline]
    fn select_slots(&self, is_selected: impl Fn(u64) -> bool) -> u32 {
        self.slots.iter().rev().fold(0, |mask, slot| 2 * mask + u32::from(is_selected(*slot)))
    }
}

fn count_buckets(effect_count: usize) -> usize {
    effect_count.div_ceil(EFFECTS_PER_BUCKET).max(MIN_BUCKET_COUNT)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Ten keys share each hash, so insertions pass full buckets.
        #[test]
        fn index_finds_the_newest_unreleased_effect_of_each_key(steps in vec((0..60u64, 0..40u64), 1..300)) {
            let (mut index, mut keys) = (WriteIndex { buckets: vec![Bucket::default(); 10].into(), ..WriteIndex::new(1, 0) }, vec![u64::MAX]);
            let hash_key = |key: u64| KeyHash(key / 10);
            for (key, kept_count) in steps {
                let number = keys.len() as u64;
                keys.push(key);
                index.first_number = index.first_number.max(number.saturating_sub(kept_count.max(key.min(39))));
                prop_assert!(index.has_capacity((number + 1 - index.first_number) as usize));
                index.insert_effect(hash_key(key), number, |other| keys[other as usize] == key);
                for key in 0..60 {
                    let match_effect = |other: u64| (keys[other as usize] == key).then_some(other);
                    let expected = (index.first_number..=number).rev().find_map(match_effect);
                    prop_assert_eq!(index.find_effect(hash_key(key), match_effect), expected);
                }
            }
        }
    }
}
