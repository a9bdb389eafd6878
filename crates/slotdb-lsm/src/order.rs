//! The sorted keys of one keyspace in a memory layer.
//!
//! Keys are divided into leaves. A leaf caches the row block of its keys from the first scan that
//! crosses it until one of them is written.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::{Arc, OnceLock};

use slotdb_format::block::RowBlock;
use slotdb_format::ids::Position;
use slotdb_format::key_prefix::encode_key_prefix;
use slotdb_format::model::KeyRange;

const MAX_LEAF_KEYS: usize = 64;
const PREFIX_BYTES: usize = 24;

#[derive(Default)]
pub struct KeyOrder {
    /// By lower bound. The first bound is the empty key, and no leaf is empty.
    leaves: BTreeMap<TreeKey, Leaf>,
    /// The indexes of the keys that are in no leaf yet, or that were written since their leaf last changed.
    pub unsorted: Vec<usize>,
}

#[derive(Default)]
pub struct Leaf {
    keys: Vec<(TreeKey, usize)>,
    /// The newest version of each key, and the highest of their positions. `None` if that is too large to cache.
    pub block: OnceLock<Option<(Arc<RowBlock>, Position)>>,
}

/// Sorts as its bytes do. Most comparisons end in `prefix`, without following a pointer.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TreeKey {
    prefix: (u64, u64, u64),
    /// The bytes that `prefix` omits.
    suffix: Option<Box<[u8]>>,
}

/// A non-empty [`KeyRange`].
pub struct TreeRange {
    start: TreeKey,
    end: TreeKey,
}

impl KeyOrder {
    /// Records a further version of a key that was added before.
    pub fn record_overwrite(&mut self, key_index: usize) {
        if !self.leaves.is_empty() && self.unsorted.last() != Some(&key_index) {
            self.unsorted.push(key_index);
        }
    }

    /// Adds the key to its leaf if it is new, and discards the leaf's block.
    pub fn sort_key(&mut self, key: TreeKey, key_index: usize) {
        let leaf = match self.leaves.range_mut(..=&key).next_back() {
            Some((_, leaf)) => leaf,
            None => self.leaves.entry(TreeKey::default()).or_default(),
        };
        leaf.block = OnceLock::new();
        if let Err(index) = leaf.keys.binary_search_by(|(other, _)| other.cmp(&key)) {
            leaf.keys.insert(index, (key, key_index));
        }
        if leaf.keys.len() == MAX_LEAF_KEYS {
            let keys = leaf.keys.split_off(MAX_LEAF_KEYS / 2);
            self.leaves.insert(keys[0].0.clone(), Leaf { keys, block: OnceLock::new() });
        }
    }

    /// The leaves whose bounds overlap `range`.
    pub fn iter_leaves(&self, range: &TreeRange) -> impl DoubleEndedIterator<Item = &Leaf> + use<'_> {
        let first = self.leaves.range(..=&range.start).next_back().map(|(_, leaf)| leaf);
        let others = self.leaves.range((Bound::Excluded(&range.start), Bound::Excluded(&range.end)));
        first.into_iter().chain(others.map(|(_, leaf)| leaf))
    }
}

impl Leaf {
    /// The indexes of the keys in `range`, or of all keys, in ascending key order.
    pub fn iter_keys(&self, range: Option<&TreeRange>) -> impl DoubleEndedIterator<Item = usize> + use<'_> {
        let find_index = |bound: &TreeKey| self.keys.partition_point(|(key, _)| key < bound);
        let indexes = range.map_or(0..self.keys.len(), |range| find_index(&range.start)..find_index(&range.end));
        self.keys[indexes].iter().map(|(_, key_index)| *key_index)
    }
}

impl TreeRange {
    pub fn new(range: &KeyRange) -> Option<Self> {
        (!range.is_empty()).then(|| Self { start: TreeKey::new(&range.start), end: TreeKey::new(&range.end) })
    }
}

impl TreeKey {
    pub fn new(key: &[u8]) -> Self {
        let prefix = encode_key_prefix::<PREFIX_BYTES>(key);
        let words: [u64; 3] = std::array::from_fn(|index| u64::from_be_bytes(prefix.as_chunks().0[index]));
        Self { prefix: words.into(), suffix: (key.len() >= PREFIX_BYTES).then(|| key[PREFIX_BYTES - 1..].into()) }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use slotdb_format::key_prefix::KeyPrefix;

    proptest! {
        #[test]
        fn prefixes_order_keys_as_their_bytes_do(shared in vec(0..2u8, 10..18), suffixes in [vec(0..2u8, 0..4), vec(0..2u8, 0..4)]) {
            let [left, right] = suffixes.map(|suffix| [&shared[..], &suffix].concat());
            prop_assert_eq!(KeyPrefix::new(&left).compare(KeyPrefix::new(&right), || left.cmp(&right)), left.cmp(&right));
        }

        #[test]
        fn tree_keys_order_keys_as_their_bytes_do(shared in vec(0..2u8, 18..26), suffixes in [vec(0..2u8, 0..4), vec(0..2u8, 0..4)]) {
            let [left, right] = suffixes.map(|suffix| [&shared[..], &suffix].concat());
            prop_assert_eq!(TreeKey::new(&left).cmp(&TreeKey::new(&right)), left.cmp(&right));
        }
    }
}
