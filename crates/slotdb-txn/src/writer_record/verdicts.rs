//! One writer's verdicts by sequence number, in small flat chunks.
//!
//! A writer may leave a million verdicts unconfirmed. With chunks, no insertion, removal or clone
//! handles them one by one, and a sealed layer shares the closed chunks.

use std::collections::VecDeque;
use std::sync::Arc;

use slotdb_format::codec::{append_value, decode_value};
use slotdb_format::ids::{Position, Sequence};
use slotdb_format::log::{StoredOutcome, StoredVerdict};

const MAX_CHUNK_VERDICTS: usize = 128;
/// A buffer of outcomes up to this size stays allocated while it is empty.
const MAX_REUSED_OUTCOME_BYTES: usize = 256;
/// What a verdict other than `Committed` counts beyond its encoded outcome.
const FAILURE_OVERHEAD_BYTES: usize = size_of::<(Sequence, StoredVerdict)>();

#[derive(Clone, Debug, Default)]
pub(super) struct VerdictList {
    /// In ascending order. None is empty.
    closed: VecDeque<Arc<Chunk>>,
    /// Follows `closed`, and is empty only if that is.
    open: Chunk,
    /// The sum of [`Item::get_failure_bytes`].
    failure_bytes: usize,
}

#[derive(Clone, Debug, Default)]
struct Chunk {
    items: Vec<Item>,
    /// The encoded outcomes other than `Committed`.
    outcomes: Vec<u8>,
}

#[derive(Clone, Copy, Debug)]
struct Item {
    sequence: Sequence,
    position: Position,
    outcome_offset: u32,
    /// 0 for `Committed`.
    outcome_length: u32,
    is_failure: bool,
}

impl VerdictList {
    /// The size of the verdicts other than `Committed`, which has a fixed size.
    pub fn get_failure_bytes(&self) -> usize {
        self.failure_bytes
    }

    pub fn count_verdicts(&self) -> usize {
        self.closed.iter().map(|chunk| chunk.items.len()).sum::<usize>() + self.open.items.len()
    }

    pub fn get_last_sequence(&self) -> Option<Sequence> {
        self.open.get_last_sequence()
    }

    /// Reads both ends of the open chunk, for a prefetch. The result has no meaning.
    #[inline]
    pub fn load_open_chunk(&self) -> u64 {
        let Chunk { items, outcomes } = &self.open;
        let load_item = |item: Option<&Item>| item.map_or(0, |item| item.sequence.0);
        load_item(items.first()) ^ load_item(items.last()) ^ u64::from(outcomes.last().copied().unwrap_or(0))
    }

    #[inline]
    pub fn get(&self, sequence: Sequence) -> Option<StoredVerdict> {
        if self.get_last_sequence() < Some(sequence) {
            return None;
        }
        let chunk = self.closed.get(self.find_chunk_index(sequence)).map_or(&self.open, Arc::as_ref);
        chunk.find_item(sequence).ok().map(|index| chunk.to_verdict(&chunk.items[index]))
    }

    pub fn iter(&self) -> impl Iterator<Item = (Sequence, StoredVerdict)> {
        let chunks = self.closed.iter().map(Arc::as_ref).chain([&self.open]);
        chunks.flat_map(|chunk| chunk.items.iter().map(|item| (item.sequence, chunk.to_verdict(item))))
    }

    /// Keeps the earlier verdict if `sequence` has one.
    #[inline]
    pub fn insert(&mut self, sequence: Sequence, verdict: &StoredVerdict) {
        if self.get_last_sequence() < Some(sequence) {
            if self.open.items.len() >= MAX_CHUNK_VERDICTS {
                let next = Chunk { items: Vec::with_capacity(MAX_CHUNK_VERDICTS), outcomes: Vec::new() };
                self.closed.push_back(Arc::new(std::mem::replace(&mut self.open, next)));
            }
            self.failure_bytes += self.open.insert_item(self.open.items.len(), sequence, verdict);
            return;
        }
        let chunk_index = self.find_chunk_index(sequence);
        let chunk = self.closed.get_mut(chunk_index).map_or(&mut self.open, Arc::make_mut);
        let Err(index) = chunk.find_item(sequence) else { return };
        self.failure_bytes += chunk.insert_item(index, sequence, verdict);
        if chunk.items.len() >= 2 * MAX_CHUNK_VERDICTS {
            let lower = chunk.take_first(MAX_CHUNK_VERDICTS);
            self.closed.insert(chunk_index, Arc::new(lower));
        }
    }

    /// Removes the verdicts below `sequence`, except perhaps those of one chunk. Takes amortized constant time.
    #[inline]
    pub fn remove_most_below(&mut self, sequence: Sequence) {
        while let Some(chunk) = self.closed.pop_front_if(|chunk| chunk.get_last_sequence() < Some(sequence)) {
            self.failure_bytes -= chunk.get_failure_bytes(chunk.items.len());
        }
        let items = &self.open.items;
        if self.closed.is_empty() && items.get(items.len() / 2).is_some_and(|item| item.sequence < sequence) {
            self.trim_first_chunk(sequence);
        }
    }

    pub fn remove_below(&mut self, sequence: Sequence) {
        self.remove_most_below(sequence);
        self.trim_first_chunk(sequence);
    }

    /// Keeps the verdicts for which `is_kept`, given the sequence number and the failure bytes, is true.
    pub fn retain(&mut self, mut is_kept: impl FnMut(Sequence, usize) -> bool) {
        let Self { closed, open, .. } = std::mem::take(self);
        for chunk in closed.iter().map(Arc::as_ref).chain([&open]) {
            for item in chunk.items.iter().filter(|item| is_kept(item.sequence, item.get_failure_bytes())) {
                self.insert(item.sequence, &chunk.to_verdict(item));
            }
        }
    }

    fn trim_first_chunk(&mut self, sequence: Sequence) {
        let chunk = self.closed.front_mut().map_or(&mut self.open, Arc::make_mut);
        let (Ok(count) | Err(count)) = chunk.find_item(sequence);
        self.failure_bytes -= chunk.get_failure_bytes(count);
        chunk.remove_first(count);
    }

    /// The index in `closed` of the chunk for `sequence`, or its length for the open chunk.
    fn find_chunk_index(&self, sequence: Sequence) -> usize {
        if self.open.items.first().is_some_and(|first| first.sequence <= sequence) {
            return self.closed.len();
        }
        self.closed.partition_point(|chunk| chunk.get_last_sequence() < Some(sequence))
    }
}

impl Chunk {
    fn get_last_sequence(&self) -> Option<Sequence> {
        self.items.last().map(|item| item.sequence)
    }

    /// Of the first `count` items.
    fn get_failure_bytes(&self, count: usize) -> usize {
        if self.outcomes.is_empty() { 0 } else { self.items[..count].iter().map(Item::get_failure_bytes).sum() }
    }

    fn find_item(&self, sequence: Sequence) -> Result<usize, usize> {
        self.items.binary_search_by_key(&sequence, |item| item.sequence)
    }

    fn to_verdict(&self, item: &Item) -> StoredVerdict {
        let outcome = match item.get_outcome(&self.outcomes) {
            [] => StoredOutcome::Committed,
            encoded => decode_value(encoded).expect("insert_item encoded this outcome"),
        };
        StoredVerdict { position: item.position, outcome }
    }

    /// Returns the failure bytes of the new item.
    #[inline]
    fn insert_item(&mut self, index: usize, sequence: Sequence, verdict: &StoredVerdict) -> usize {
        let offset = self.outcomes.len();
        if !matches!(verdict.outcome, StoredOutcome::Committed) {
            self.outcomes = append_value(&verdict.outcome, std::mem::take(&mut self.outcomes));
        }
        let (outcome_offset, outcome_length) = (offset as u32, (self.outcomes.len() - offset) as u32);
        let is_failure = !verdict.outcome.is_committed();
        let item = Item { sequence, position: verdict.position, outcome_offset, outcome_length, is_failure };
        self.items.insert(index, item);
        item.get_failure_bytes()
    }

    fn take_first(&mut self, count: usize) -> Self {
        let mut first = Self { items: self.items[..count].to_vec(), outcomes: self.outcomes.clone() };
        first.remove_first(0);
        self.remove_first(count);
        first
    }

    /// Also frees the outcomes that no item refers to.
    fn remove_first(&mut self, count: usize) {
        self.items.drain(..count);
        if self.outcomes.capacity() <= MAX_REUSED_OUTCOME_BYTES
            && self.items.iter().all(|item| item.outcome_length == 0)
        {
            self.outcomes.clear();
            return self.items.iter_mut().for_each(|item| item.outcome_offset = 0);
        }
        let outcomes = std::mem::take(&mut self.outcomes);
        for item in self.items.iter_mut().take_while(|_| !outcomes.is_empty()) {
            let offset = self.outcomes.len() as u32;
            self.outcomes.extend_from_slice(item.get_outcome(&outcomes));
            item.outcome_offset = offset;
        }
    }
}

impl Item {
    fn get_outcome<'a>(&self, outcomes: &'a [u8]) -> &'a [u8] {
        &outcomes[self.outcome_offset as usize..][..self.outcome_length as usize]
    }

    fn get_failure_bytes(&self) -> usize {
        if self.is_failure { self.outcome_length as usize + FAILURE_OVERHEAD_BYTES } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_list_matches_a_map_and_leaves_its_clones_unchanged(
            rounds in vec((vec((0..2000u64, 0..4u64), 0..900), 0..700u64, any::<bool>()), 1..5),
        ) {
            let (mut list, mut expected, mut settled_below) = (VerdictList::default(), BTreeMap::new(), Sequence(0));
            for (mut insertions, settled_count, is_sorted) in rounds {
                let (clone, cloned_verdicts) = (list.clone(), Vec::from_iter(list.iter()));
                if is_sorted {
                    insertions.sort_unstable();
                }
                for (offset, kind) in insertions {
                    let failure = StoredOutcome::Invalid(offset.to_string());
                    let outcome = if kind == 0 { failure } else { StoredOutcome::Committed };
                    let verdict = StoredVerdict { position: Position(kind), outcome };
                    list.insert(settled_below + offset, &verdict);
                    expected.entry(settled_below + offset).or_insert(verdict);
                }
                settled_below = settled_below + settled_count;
                list.remove_most_below(settled_below);
                expected.retain(|sequence, _| *sequence >= settled_below);
                for sequence in (0..2000).map(|offset| settled_below + offset) {
                    prop_assert_eq!(list.get(sequence), expected.get(&sequence).cloned());
                }
                let mut trimmed = list.clone();
                trimmed.remove_below(settled_below);
                prop_assert_eq!(Vec::from_iter(trimmed.iter()), Vec::from_iter(expected.clone()));
                let sizes = expected.values().map(|verdict| verdict.outcome.get_failure_bytes()).filter(|size| *size > 0);
                prop_assert_eq!(trimmed.get_failure_bytes(), sizes.map(|size| size + FAILURE_OVERHEAD_BYTES).sum::<usize>());
                prop_assert_eq!(Vec::from_iter(clone.iter()), cloned_verdicts);
            }
        }
    }
}
