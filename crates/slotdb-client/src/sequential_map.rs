//! A map for keys that are inserted in ascending order and removed in nearly that order.
//!
//! Neighbouring keys are adjacent in memory, so a burst of responses misses the cache far less than in a hash map.

use std::collections::VecDeque;

pub struct SequentialMap<T> {
    /// In ascending order of key. The first slot has a value, and so have at least half of all.
    slots: VecDeque<(u64, Option<T>)>,
    value_count: usize,
}

impl<T> Default for SequentialMap<T> {
    fn default() -> Self {
        Self { slots: VecDeque::new(), value_count: 0 }
    }
}

impl<T> SequentialMap<T> {
    /// `key` must exceed every key that was inserted before.
    pub fn push(&mut self, key: u64, value: T) {
        assert!(self.slots.back().is_none_or(|(last_key, _)| *last_key < key), "key {key} is out of order");
        self.slots.push_back((key, Some(value)));
        self.value_count += 1;
    }

    pub fn remove(&mut self, key: u64) -> Option<T> {
        let index = self.find_index(key)?;
        let value = self.slots[index].1.take()?;
        self.value_count -= 1;
        while self.slots.pop_front_if(|(_, value)| value.is_none()).is_some() {}
        if self.slots.len() > 2 * self.value_count {
            self.slots.retain(|(_, value)| value.is_some());
        }
        Some(value)
    }

    pub fn get(&self, key: u64) -> Option<&T> {
        self.slots[self.find_index(key)?].1.as_ref()
    }

    pub fn get_mut(&mut self, key: u64) -> Option<&mut T> {
        let index = self.find_index(key)?;
        self.slots[index].1.as_mut()
    }

    /// In ascending order of key.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        self.slots.iter().filter_map(|(key, value)| Some((*key, value.as_ref()?)))
    }

    pub fn is_empty(&self) -> bool {
        self.value_count == 0
    }

    /// Needs no search if no key is missing between `key` and one of the ends.
    fn find_index(&self, key: u64) -> Option<usize> {
        let from_front = key.checked_sub(self.slots.front()?.0)? as usize;
        let from_back = (self.slots.len() - 1).wrapping_sub(self.slots.back()?.0.checked_sub(key)? as usize);
        let has_key = |index: &usize| self.slots.get(*index).is_some_and(|slot| slot.0 == key);
        [from_front, from_back]
            .into_iter()
            .find(has_key)
            .or_else(|| self.slots.binary_search_by_key(&key, |slot| slot.0).ok())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn it_agrees_with_an_ordered_map_and_a_stuck_key_retains_no_other_slot() {
        let (mut map, mut expected) = (SequentialMap::default(), BTreeMap::from([(0, 0)]));
        map.push(0, 0);
        for key in 1..5000_u64 {
            let random = xxh3_64(&key.to_le_bytes());
            if !random.is_multiple_of(7) {
                map.push(key, random);
                expected.insert(key, random);
            }
            for other_key in [8, 16, 24].map(|shift| (key + 2).saturating_sub((random >> shift) % 20).max(1)) {
                assert_eq!(map.get(other_key), expected.get(&other_key));
                assert_eq!(map.remove(other_key), expected.remove(&other_key));
            }
            assert!(map.iter().eq(expected.iter().map(|(key, value)| (*key, value))));
            assert!(map.slots.len() <= 2 * expected.len());
        }
    }
}
