//! The pending submissions, in arrival order and indexed by id.
//!
//! Verdicts come in about arrival order, so a ring of chunks is read and written sequentially. A writer's
//! sequence numbers are consecutive, so the index has one small page for each run of them and stays in the CPU's cache.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use slotdb_format::collections::HashMap;
use slotdb_format::ids::{IntentId, WriterId};

const CHUNK_SLOTS: usize = 256;
const PAGE_SLOTS: usize = 16;

/// The index of a value in arrival order. It is never reused.
pub(super) type ArrivalNumber = u64;

struct Chunk<T> {
    slots: Vec<Option<T>>,
    value_count: usize,
}

#[derive(Default)]
struct Page {
    numbers: [ArrivalNumber; PAGE_SLOTS],
    /// One bit for each valid element of `numbers`.
    occupied_bits: u16,
}

pub(super) struct PendingTable<T> {
    pages: HashMap<(WriterId, u64), Box<Page>>,
    /// Every chunk but the last has `CHUNK_SLOTS` slots.
    chunks: VecDeque<Chunk<T>>,
    /// The number of the first slot of `chunks`.
    first_number: ArrivalNumber,
    next_number: ArrivalNumber,
    /// Values that outlived most of the later ones, and would keep the empty slots of those allocated.
    evicted: BTreeMap<ArrivalNumber, T>,
    value_count: usize,
}

impl<T> Default for PendingTable<T> {
    fn default() -> Self {
        let (pages, chunks, evicted) = Default::default();
        Self { pages, chunks, first_number: 0, next_number: 0, evicted, value_count: 0 }
    }
}

impl<T> PendingTable<T> {
    pub fn len(&self) -> usize {
        self.value_count
    }

    pub fn get_next_number(&self) -> ArrivalNumber {
        self.next_number
    }

    pub fn contains_key(&self, intent_id: &IntentId) -> bool {
        self.find_number(intent_id).is_some()
    }

    pub fn get(&self, intent_id: &IntentId) -> Option<&T> {
        let number = self.find_number(intent_id)?;
        match self.locate_slot(number) {
            Some((chunk_index, slot_index)) => self.chunks[chunk_index].slots[slot_index].as_ref(),
            None => self.evicted.get(&number),
        }
    }

    pub fn get_mut(&mut self, intent_id: &IntentId) -> Option<&mut T> {
        let number = self.find_number(intent_id)?;
        match self.locate_slot(number) {
            Some((chunk_index, slot_index)) => self.chunks[chunk_index].slots[slot_index].as_mut(),
            None => self.evicted.get_mut(&number),
        }
    }

    /// `intent_id` must not be in the table.
    pub fn insert(&mut self, intent_id: IntentId, value: T) {
        let (page_key, page_index) = split_id(&intent_id);
        let page = self.pages.entry(page_key).or_default();
        assert_eq!(page.occupied_bits >> page_index & 1, 0, "intent {intent_id} is already pending");
        page.occupied_bits |= 1 << page_index;
        page.numbers[page_index] = self.next_number;
        if self.next_number.is_multiple_of(CHUNK_SLOTS as u64) {
            self.add_chunk();
        }
        let chunk = self.chunks.back_mut().expect("the last chunk has a free slot");
        chunk.slots.push(Some(value));
        chunk.value_count += 1;
        self.next_number += 1;
        self.value_count += 1;
    }

    pub fn remove(&mut self, intent_id: &IntentId) -> Option<T> {
        let (page_key, page_index) = split_id(intent_id);
        let Entry::Occupied(mut entry) = self.pages.entry(page_key) else { return None };
        let page = entry.get_mut();
        let number = page.get_number(page_index)?;
        page.occupied_bits &= !(1 << page_index);
        if page.occupied_bits == 0 {
            entry.remove();
        }
        self.value_count -= 1;
        let Some((chunk_index, slot_index)) = self.locate_slot(number) else { return self.evicted.remove(&number) };
        self.chunks[chunk_index].value_count -= 1;
        self.chunks[chunk_index].slots[slot_index].take()
    }

    /// The values whose number is at least `start_number`, in arrival order.
    pub fn iter_from(&self, start_number: ArrivalNumber) -> impl Iterator<Item = (ArrivalNumber, &T)> {
        let evicted = self.evicted.range(start_number..).map(|(number, value)| (*number, value));
        let start_index = self.locate_slot(start_number).map_or(0, |(chunk_index, _)| chunk_index);
        let chunks = self.chunks.iter().zip((self.first_number..).step_by(CHUNK_SLOTS)).skip(start_index);
        let slots =
            chunks.filter(|(chunk, _)| chunk.value_count > 0).flat_map(|(chunk, first)| (first..).zip(&chunk.slots));
        let values = slots.filter_map(|(number, slot)| Some((number, slot.as_ref()?)));
        evicted.chain(values.filter(move |(number, _)| *number >= start_number))
    }

    /// Removes up to two chunks first, so that the ring shrinks after a backlog at a bounded cost for each call.
    fn add_chunk(&mut self) {
        let mut slots = Vec::new();
        for _ in 0..2 {
            let is_sparse = self.chunks.len() * CHUNK_SLOTS > 4 * (self.value_count - self.evicted.len() + CHUNK_SLOTS);
            let Some(mut chunk) = self.chunks.pop_front_if(|chunk| chunk.value_count == 0 || is_sparse) else { break };
            if chunk.value_count > 0 {
                let numbered = (self.first_number..).zip(chunk.slots.drain(..));
                self.evicted.extend(numbered.filter_map(|(number, slot)| Some((number, slot?))));
            }
            self.first_number += CHUNK_SLOTS as u64;
            slots = chunk.slots;
        }
        slots.clear();
        slots.reserve_exact(CHUNK_SLOTS);
        self.chunks.push_back(Chunk { slots, value_count: 0 });
    }

    fn find_number(&self, intent_id: &IntentId) -> Option<ArrivalNumber> {
        let (page_key, page_index) = split_id(intent_id);
        self.pages.get(&page_key)?.get_number(page_index)
    }

    /// The chunk index and the slot index of `number`, unless its chunk has been removed.
    fn locate_slot(&self, number: ArrivalNumber) -> Option<(usize, usize)> {
        let offset = number.checked_sub(self.first_number)? as usize;
        Some((offset / CHUNK_SLOTS, offset % CHUNK_SLOTS))
    }
}

impl Page {
    fn get_number(&self, page_index: usize) -> Option<ArrivalNumber> {
        (self.occupied_bits >> page_index & 1 == 1).then_some(self.numbers[page_index])
    }
}

/// The key of the id's page, and the id's index in it.
fn split_id(intent_id: &IntentId) -> ((WriterId, u64), usize) {
    let sequence = intent_id.sequence.0;
    ((intent_id.writer_id, sequence / PAGE_SLOTS as u64), (sequence % PAGE_SLOTS as u64) as usize)
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::Sequence;

    use super::*;

    fn create_id(number: u64) -> IntentId {
        IntentId { writer_id: WriterId(u128::from(number % 3)), sequence: Sequence(number / 3) }
    }

    #[test]
    fn values_that_stay_are_found_in_order_and_keep_no_empty_chunks() {
        const LAG: u64 = 500;
        let is_kept = |number: u64| number.is_multiple_of(1000);
        let mut table = PendingTable::default();
        for number in 0..100_000 {
            table.insert(create_id(number), number);
            if let Some(answered) = number.checked_sub(LAG).filter(|answered| !is_kept(*answered)) {
                assert_eq!(table.remove(&create_id(answered)), Some(answered));
                assert_eq!(table.remove(&create_id(answered)), None);
            }
        }
        assert!(table.chunks.len() <= 16, "{} chunks", table.chunks.len());
        let expected: Vec<u64> = (0..100_000).filter(|number| is_kept(*number) || *number >= 100_000 - LAG).collect();
        assert_eq!(table.len(), expected.len());
        for start_number in [0, 1, 50_000, 99_700, 100_000] {
            let found: Vec<_> = table.iter_from(start_number).collect();
            let later = expected.iter().filter(|number| **number >= start_number);
            assert_eq!(found, Vec::from_iter(later.map(|number| (*number, number))));
        }
        for number in expected {
            assert_eq!(table.get(&create_id(number)), Some(&number));
            assert_eq!(table.remove(&create_id(number)), Some(number));
        }
        assert!(table.pages.is_empty() && table.evicted.is_empty());
    }
}
