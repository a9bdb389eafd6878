//! A set of keys, stored as maximal runs of adjacent keys and indexed by their length.
//!
//! Finding the first run of some length takes one lookup for each distinct length, however many shorter runs precede it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use slotdb_format::model::{Key, KeyPart, KeyPartRef, KeyRange, split_parts};

/// What an entry of an index counts as, besides its key.
pub const ENTRY_OVERHEAD_BYTES: usize = 128;

/// Keys that share `prefix` and end with the integers from `first` on. A key that ends with another type is a run by itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    prefix: Bytes,
    /// `None` if `prefix` is the whole key.
    first: Option<i64>,
    length: u64,
}

#[derive(Default)]
pub struct KeyRuns {
    /// By the size of the prefix, then the first key. Runs interleave only if their prefixes differ in size.
    runs: BTreeMap<(usize, Bytes), Run>,
    /// The first key of each run, by its length.
    first_keys: BTreeMap<u64, BTreeSet<Bytes>>,
    byte_count: usize,
}

impl Run {
    pub fn from_key(key: &Bytes) -> Self {
        let prefix_bytes = key.len() - split_parts(key).last().map_or(0, <[u8]>::len);
        match Key::from_encoded(key.slice(prefix_bytes..)).decode_parts().next() {
            Some(Ok(KeyPartRef::Integer(first))) => {
                Self { prefix: key.slice(..prefix_bytes), first: Some(first), length: 1 }
            }
            _ => Self { prefix: key.clone(), first: None, length: 1 },
        }
    }

    /// Extends this run to the end of `later`, which does not start before it, unless a key is missing between them.
    pub fn try_extend(&mut self, later: &Self) -> bool {
        let Some(offset) = self.get_offset(later).filter(|offset| *offset <= self.length) else { return false };
        self.length = self.length.max(offset + later.length);
        true
    }

    pub fn get_first_key(&self) -> Bytes {
        self.get_key(0)
    }

    /// The index that the first key of `later` would have in this run.
    fn get_offset(&self, later: &Self) -> Option<u64> {
        match (self.first, later.first) {
            _ if self.prefix != later.prefix => None,
            (Some(first), Some(later_first)) => Some(later_first.abs_diff(first)),
            (first, later_first) => (first == later_first).then_some(0),
        }
    }

    fn get_key(&self, index: u64) -> Bytes {
        let Some(first) = self.first else { return self.prefix.clone() };
        Key::from_prefix(&self.prefix, &KeyPart::Integer(first.wrapping_add_unsigned(index))).as_bytes().clone()
    }

    fn skip_keys(&self, count: u64) -> Self {
        let first = self.first.map(|first| first.wrapping_add_unsigned(count));
        Self { prefix: self.prefix.clone(), first, length: self.length - count }
    }

    fn count_keys_below(&self, bound: &Bytes) -> u64 {
        let (mut low, mut high) = (0, self.length);
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if self.get_key(middle) < *bound { (middle + 1, high) } else { (low, middle) };
        }
        low
    }

    fn create_id(&self) -> (usize, Bytes) {
        (self.prefix.len(), self.get_key(0))
    }
}

impl KeyRuns {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// The share of [`Self::get_byte_count`] of the runs that start in `range`, which is not empty.
    pub fn count_bytes_in(&self, range: &KeyRange) -> usize {
        let keys = self.first_keys.values().flat_map(|keys| keys.range::<Bytes, _>(&range.start..&range.end));
        keys.map(|key| key.len() + ENTRY_OVERHEAD_BYTES).sum()
    }

    /// The `length` adjacent keys in `range` that have the lowest last key.
    pub fn find_first_run(&self, range: &KeyRange, length: u32) -> Option<Vec<Bytes>> {
        let (length, mut best, mut end) = (u64::from(length), None, range.end.clone());
        let mut consider_run = |run: Run, end: &mut Bytes| {
            if let Some(last_key) = (run.length >= length).then(|| run.get_key(length - 1)).filter(|key| key < end) {
                (*end, best) = (last_key, Some(run));
            }
        };
        let mut prefix_bytes = 0;
        for part_bytes in [0].into_iter().chain(split_parts(&range.start).map(<[u8]>::len)) {
            prefix_bytes += part_bytes;
            if let Some((_, run)) = self.runs.range(..(prefix_bytes, range.start.clone())).next_back()
                && run.prefix == range.start[..prefix_bytes]
            {
                consider_run(run.skip_keys(run.count_keys_below(&range.start)), &mut end);
            }
        }
        for (&run_length, first_keys) in self.first_keys.range(length..) {
            for first_key in first_keys.range::<Bytes, _>(&range.start..) {
                if *first_key >= end {
                    break;
                }
                consider_run(Run { length: run_length, ..Run::from_key(first_key) }, &mut end);
            }
        }
        best.map(|run| (0..length).map(|index| run.get_key(index)).collect())
    }

    pub fn insert_key(&mut self, key: &[u8]) {
        self.insert_run(Run::from_key(&Bytes::copy_from_slice(key)));
    }

    /// `run` may overlap or touch stored runs.
    pub fn insert_run(&mut self, mut run: Run) {
        let id = run.create_id();
        if let Some((earlier_id, earlier)) = self.runs.range(..&id).next_back()
            && let mut joined = earlier.clone()
            && joined.try_extend(&run)
        {
            self.remove_entry(&earlier_id.clone());
            run = joined;
        }
        while let Some((later_id, later)) = self.runs.range(&id..).next()
            && run.try_extend(later)
        {
            self.remove_entry(&later_id.clone());
        }
        self.insert_entry(run);
    }

    pub fn remove_key(&mut self, key: &Bytes) {
        let removed = Run::from_key(key);
        if let Some((id, run)) = self.runs.range(..=(removed.prefix.len(), key.clone())).next_back()
            && let Some(index) = run.get_offset(&removed).filter(|index| *index < run.length)
        {
            let run = self.remove_entry(&id.clone());
            self.insert_entry(run.skip_keys(index + 1));
            self.insert_entry(Run { length: index, ..run });
        }
    }

    /// Ignores an empty run.
    fn insert_entry(&mut self, run: Run) {
        if run.length > 0 {
            let (prefix_bytes, first_key) = run.create_id();
            self.byte_count += first_key.len() + ENTRY_OVERHEAD_BYTES;
            self.first_keys.entry(run.length).or_default().insert(first_key.clone());
            let prefix = first_key.slice(..prefix_bytes);
            self.runs.insert((prefix_bytes, first_key), Run { prefix, ..run });
        }
    }

    fn remove_entry(&mut self, id: &(usize, Bytes)) -> Run {
        let run = self.runs.remove(id).expect("the caller found the run");
        let first_keys = self.first_keys.get_mut(&run.length).expect("each run is indexed by its length");
        first_keys.remove(&id.1);
        if first_keys.is_empty() {
            self.first_keys.remove(&run.length);
        }
        self.byte_count -= id.1.len() + ENTRY_OVERHEAD_BYTES;
        run
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Keys of several sizes, so that runs interleave. The integers cross the boundaries of their encodings.
    fn generate_parts() -> impl Strategy<Value = Vec<KeyPart>> + Clone {
        let integer = prop_oneof![4 => -2..3i64, 2 => 254..258i64, 1 => i64::MAX - 1..=i64::MAX, 1 => Just(i64::MIN)];
        let last_part = prop_oneof![8 => integer.prop_map(KeyPart::Integer), 1 => Just(KeyPart::from("a"))];
        (vec((0..2i64).prop_map(KeyPart::Integer), 0..2), last_part)
            .prop_map(|(prefix, last)| [prefix, vec![last]].concat())
    }

    fn encode_parts(parts: Vec<KeyPart>) -> Bytes {
        Key::from_parts(parts).as_bytes().clone()
    }

    fn list_adjacent_keys(mut parts: Vec<KeyPart>, length: u32) -> Option<Vec<Bytes>> {
        let mut keys = vec![encode_parts(parts.clone())];
        for _ in 1..length {
            let Some(KeyPart::Integer(last)) = parts.last_mut() else { return None };
            *last = last.checked_add(1)?;
            keys.push(encode_parts(parts.clone()));
        }
        Some(keys)
    }

    proptest! {
        #[test]
        fn the_first_run_is_that_of_a_search_of_every_key(
            steps in vec((generate_parts(), 0..4u32, generate_parts(), 0..4usize, generate_parts(), 1..4u32), 1..80),
        ) {
            let (mut runs, mut keys) = (KeyRuns::default(), BTreeSet::new());
            for (parts, inserted_count, start, removed_bytes, end, length) in steps {
                let key = encode_parts(parts.clone());
                if inserted_count == 0 {
                    runs.remove_key(&key);
                    keys.remove(&key);
                } else if let Some(inserted) = list_adjacent_keys(parts, inserted_count) {
                    runs.insert_run(Run { length: inserted_count.into(), ..Run::from_key(&key) });
                    keys.extend(inserted);
                }
                let start = encode_parts(start);
                let range = KeyRange { start: start.slice(..start.len().saturating_sub(removed_bytes)), end: encode_parts(end) };
                let expected = (keys.iter())
                    .filter_map(|key| list_adjacent_keys(Key::from_encoded(key.clone()).to_parts().unwrap(), length))
                    .filter(|run| run.iter().all(|key| keys.contains(key) && range.contains_encoded(key)))
                    .min_by_key(|run| run.last().cloned());
                prop_assert_eq!(runs.find_first_run(&range, length), expected);
            }
            keys.iter().for_each(|key| runs.remove_key(key));
            prop_assert_eq!((runs.get_byte_count(), runs.first_keys.len()), (0, 0));
        }
    }
}
