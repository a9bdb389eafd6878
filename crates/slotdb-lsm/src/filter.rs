//! A Bloom filter that keeps all bits of a key in one word, so a lookup is one memory access.

use serde::{Deserialize, Serialize};
pub use slotdb_format::log::KeyHash;

/// Gives about 0.5% false positives at capacity.
const KEYS_PER_WORD: usize = 4;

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
        self.words[index] |= get_mask(hash);
    }

    pub fn may_contain(&self, hash: KeyHash) -> bool {
        let mask = get_mask(hash);
        self.words.get(self.get_word_index(hash)).is_some_and(|word| word & mask == mask)
    }

    fn get_word_index(&self, hash: KeyHash) -> usize {
        (((hash.0 >> 32) * self.words.len() as u64) >> 32) as usize
    }
}

fn get_mask(hash: KeyHash) -> u64 {
    (0..4).fold(0, |mask, index| mask | 1 << ((hash.0 >> (6 * index)) & 63))
}
