//! The sorted keys of one keyspace in a memory layer.
//!
//! Keys are divided into leaves. A leaf caches the row block of its keys from the first scan that
//! crosses it until one of them is written.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::{Arc, OnceLock};

use slotdb_format::block::RowBlock;
use slotdb_format::key_prefix::encode_key_prefix;
use slotdb_format::model::KeyRange;

use super::prefix_list::PrefixList;
use super::rows::RowId;

/// A leaf has a bit for each key.
pub(super) const MAX_LEAF_KEYS: usize = u64::BITS as usize;
const PREFIX_BYTES: usize = 24;

#[derive(Default)]
pub struct KeyOrder {
    /// By lower bound. The first bound is the empty key, and no leaf is empty.
    leaves: BTreeMap<TreeKey, Leaf>,
    /// The rows that are in no leaf yet, in ascending order. Every row in a leaf is older.
    unsorted: VecDeque<RowId>,
    /// The newest row in any leaf.
    pub last_id: RowId,
    /// Of the first rows of `unsorted`. Empty once there is a leaf.
    pub(super) prefixes: PrefixList,
}

#[derive(Default)]
pub struct Leaf {
    /// Each key with its newest sorted row.
    keys: Vec<(TreeKey, RowId)>,
    /// Bit `i` is set unless the row of `keys[i]` is a removal.
    record_mask: u64,
    /// The newest of those rows.
    pub last_id: RowId,
    /// Those rows. `None` if they are too large to cache.
    pub block: OnceLock<Option<Arc<RowBlock>>>,
}

/// How sorting a key changed the memory of its order.
pub struct MemoryChange {
    pub added_bytes: usize,
    pub freed_bytes: usize,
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
    /// `id` is greater than every id added before. Returns the memory that this adds.
    pub fn add_unsorted(&mut self, id: RowId) -> usize {
        let capacity = self.unsorted.capacity();
        self.unsorted.push_back(id);
        (self.unsorted.capacity() - capacity) * size_of::<RowId>()
    }

    pub fn get_first_unsorted(&self) -> Option<RowId> {
        self.unsorted.front().copied()
    }

    /// Whether a scan should search `prefixes`, and sort nothing.
    pub fn may_search(&self) -> bool {
        self.leaves.is_empty() && self.prefixes.may_search(self.unsorted.len())
    }

    pub fn count_unsorted_below(&self, end_id: RowId) -> usize {
        self.unsorted.partition_point(|id| *id < end_id)
    }

    pub fn get_unsorted(&self, index: usize) -> RowId {
        self.unsorted[index]
    }

    /// The caller passes the result to [`Self::sort_key`].
    pub fn take_unsorted_below(&mut self, end_id: RowId) -> Option<RowId> {
        self.unsorted.pop_front_if(|id| *id < end_id)
    }

    pub fn iter_unsorted(&self, first_id: RowId) -> impl Iterator<Item = RowId> {
        self.unsorted.range(self.unsorted.partition_point(|id| *id < first_id)..).copied()
    }

    /// Makes `id` the row of `key` in its leaf, and discards the leaf's block.
    pub fn sort_key(&mut self, key: TreeKey, id: RowId, is_removal: bool) -> MemoryChange {
        let prefix_bytes =
            if self.leaves.is_empty() { std::mem::take(&mut self.prefixes).get_memory_bytes() } else { 0 };
        let leaf = match self.leaves.range_mut(..=&key).next_back() {
            Some((_, leaf)) => leaf,
            None => self.leaves.entry(TreeKey::default()).or_default(),
        };
        (leaf.last_id, self.last_id) = (id, id);
        let freed_bytes = prefix_bytes + leaf.block.take().flatten().map_or(0, |block| block.get_memory_bytes());
        let (capacity, mut added_bytes) = (leaf.keys.capacity(), 0);
        let found = leaf.keys.binary_search_by(|(other, _)| other.cmp(&key));
        let (Ok(index) | Err(index)) = found;
        if found.is_ok() {
            leaf.keys[index].1 = id;
        } else {
            added_bytes += key.suffix.as_ref().map_or(0, |suffix| suffix.len());
            leaf.keys.insert(index, (key, id));
            added_bytes += (leaf.keys.capacity() - capacity) * size_of::<(TreeKey, RowId)>();
            let later_bits = leaf.record_mask & (u64::MAX << index);
            leaf.record_mask = (leaf.record_mask ^ later_bits) | (later_bits << 1);
        }
        leaf.record_mask = (leaf.record_mask & !(1 << index)) | (u64::from(!is_removal) << index);
        if leaf.keys.len() == MAX_LEAF_KEYS {
            let upper = Leaf::new(leaf.keys.split_off(MAX_LEAF_KEYS / 2), leaf.record_mask >> (MAX_LEAF_KEYS / 2));
            *leaf = Leaf::new(std::mem::take(&mut leaf.keys), leaf.record_mask & (u64::MAX >> (MAX_LEAF_KEYS / 2)));
            added_bytes += size_of_val(&upper.keys[..]) + size_of::<(TreeKey, Leaf)>();
            self.leaves.insert(upper.keys[0].0.clone(), upper);
        }
        MemoryChange { added_bytes, freed_bytes }
    }

    /// The leaves whose bounds overlap `range`.
    pub fn iter_leaves(&self, range: &TreeRange) -> impl DoubleEndedIterator<Item = &Leaf> + use<'_> {
        let first = self.leaves.range(..=&range.start).next_back().map(|(_, leaf)| leaf);
        let others = self.leaves.range((Bound::Excluded(&range.start), Bound::Excluded(&range.end)));
        first.into_iter().chain(others.map(|(_, leaf)| leaf))
    }
}

impl Leaf {
    fn new(keys: Vec<(TreeKey, RowId)>, record_mask: u64) -> Self {
        let last_id = keys.iter().map(|(_, id)| *id).max().unwrap_or_default();
        Self { last_id, keys, record_mask, block: OnceLock::new() }
    }

    /// Whether every row is a removal, and precedes `key` in scan order. `None` follows all keys.
    pub fn has_only_removals_before(&self, key: Option<&[u8]>, is_reverse: bool) -> bool {
        let precedes = |key| if is_reverse { self.keys[0].0 > key } else { self.keys[self.keys.len() - 1].0 < key };
        self.record_mask == 0 && key.map(TreeKey::new).is_none_or(precedes)
    }

    /// The rows of the keys in `range`, or of all keys, in ascending key order.
    pub fn iter_ids(&self, range: Option<&TreeRange>) -> impl DoubleEndedIterator<Item = RowId> + use<'_> {
        let find_index = |bound: &TreeKey| self.keys.partition_point(|(key, _)| key < bound);
        let indexes = range.map_or(0..self.keys.len(), |range| find_index(&range.start)..find_index(&range.end));
        self.keys[indexes].iter().map(|(_, id)| *id)
    }

    /// Those of [`Self::iter_ids`] from `first_id` on. It reads the keys in memory order, without a search.
    pub fn iter_ids_from(&self, first_id: RowId, range: &TreeRange) -> impl Iterator<Item = RowId> {
        let is_selected =
            move |(key, id): &&(TreeKey, RowId)| *id >= first_id && (&range.start..&range.end).contains(&key);
        self.keys.iter().filter(is_selected).map(|(_, id)| *id)
    }
}

impl TreeRange {
    pub fn new(range: &KeyRange) -> Option<Self> {
        (!range.is_empty()).then(|| Self { start: TreeKey::new(&range.start), end: TreeKey::new(&range.end) })
    }

    /// Removes what precedes the first key of `leaf` in scan order. That key is inside the range, and not its start.
    pub fn resume_at(&mut self, leaf: &Leaf, is_reverse: bool) {
        *(if is_reverse { &mut self.end } else { &mut self.start }) = leaf.keys[0].0.clone();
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
