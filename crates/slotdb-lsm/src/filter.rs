//! A Bloom filter that keeps all bits of a key in one word, so a lookup is one memory access.

use serde::{Deserialize, Serialize};
use slotdb_format::ids::KeyspaceId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Gives about 0.5% false positives at capacity.
const KEYS_PER_WORD: usize = 4;

/// Equal on every machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyHash(pub u64);

impl KeyHash {
    pub fn new(keyspace: KeyspaceId, key: &[u8]) -> Self {
        Self(xxh3_64_with_seed(key, keyspace.0))
    }

    fn get_mask(self) -> u64 {
        (0..4).fold(0, |mask, index| mask | 1 << ((self.0 >> (6 * index)) & 63))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyFilter {
    words: Vec<u64>,
}

impl KeyFilter {
    pub fn with_capacity(key_count: usize) -> Self {
        Self { words: vec![0; key_count.div_ceil(KEYS_PER_WORD)] }
    }

    /// Panics if the capacity is 0.
    pub fn insert(&mut self, hash: KeyHash) {
        let index = self.get_word_index(hash);
        self.words[index] |= hash.get_mask();
    }

    pub fn may_contain(&self, hash: KeyHash) -> bool {
        let mask = hash.get_mask();
        self.words.get(self.get_word_index(hash)).is_some_and(|word| word & mask == mask)
    }

    fn get_word_index(&self, hash: KeyHash) -> usize {
        (((hash.0 >> 32) * self.words.len() as u64) >> 32) as usize
    }
}
