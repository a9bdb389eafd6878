//! Keeps the indexes of the tables that late watches read, each for one part of the archive.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::LogHead;
use slotdb_format::time::Instant;
use slotdb_txn::{IndexedPart, WriteIndex};

use crate::cache::MAX_UNUSED_DURATION;

/// What an index counts beside its writes. It also bounds their number, and so the work of an eviction.
const OVERHEAD_BYTES: usize = 2048;

#[derive(Default)]
pub(crate) struct IndexCache {
    /// By keyspace and end. No part of a keyspace contains another, so their starts have that order too.
    items: BTreeMap<(KeyspaceId, Position), Item>,
    /// The number of calls of [`Self::clear`].
    pub generation: u64,
}

struct Item {
    start: Position,
    end: LogHead,
    index: Arc<WriteIndex>,
    used_at: Instant,
}

impl IndexCache {
    /// The indexes of all `keyspaces`, of which there is at least one, for the log directly after `position`.
    pub fn find_part(&mut self, keyspaces: &[KeyspaceId], position: Position, now: Instant) -> Option<IndexedPart> {
        let (mut end, mut indexes) = (None, Vec::with_capacity(keyspaces.len()));
        for keyspace in keyspaces {
            let item = self.find_item(*keyspace, position)?;
            item.used_at = now;
            indexes.push(item.index.clone());
            end = end.into_iter().chain([item.end]).min_by_key(|end| end.position);
        }
        Some(IndexedPart { indexes, end: end? })
    }

    /// The size of the indexes of all `keyspaces` that have the entry at `position`. This is no use of them.
    pub fn measure_indexes(&mut self, keyspaces: &[KeyspaceId], position: Position) -> Option<usize> {
        let previous = Position(position.0.checked_sub(1)?);
        keyspaces.iter().map(|keyspace| Some(count_bytes(&self.find_item(*keyspace, previous)?.index))).sum()
    }

    /// Whether an index with the entry at `position` is of none of `keyspaces`.
    pub fn has_other_table(&self, keyspaces: &[KeyspaceId], position: Position) -> bool {
        let mut items = self.items.iter().filter(|((_, end), item)| item.start < position && position <= *end);
        items.any(|((keyspace, _), _)| !keyspaces.contains(keyspace))
    }

    fn find_item(&mut self, keyspace: KeyspaceId, position: Position) -> Option<&mut Item> {
        let (key, item) = self.items.range_mut((keyspace, position.next())..).next()?;
        (key.0 == keyspace && item.start <= position).then_some(item)
    }

    /// `part` starts after the position `start`. Older indexes are evicted until the cache has at most `max_bytes`.
    pub fn insert_part(&mut self, start: Position, part: &IndexedPart, now: Instant, max_bytes: usize) {
        let end = part.end;
        let mut byte_count: usize = part.indexes.iter().map(|index| count_bytes(index)).sum();
        // The product lets a watch of a table with many bytes evict its own indexes rather than those of all others.
        let get_score = |item: &Item| ((now - item.used_at).as_micros() + 1) * count_bytes(&item.index) as u128;
        let mut scores = Vec::from_iter(self.items.iter().map(|(key, item)| (Reverse(get_score(item)), *key)));
        scores.sort_unstable();
        byte_count += self.items.values().map(|item| count_bytes(&item.index)).sum::<usize>();
        for (_, key) in scores {
            if byte_count <= max_bytes {
                break;
            }
            byte_count -= self.items.remove(&key).map_or(0, |item| count_bytes(&item.index));
        }
        for index in &part.indexes {
            let keyspace = index.get_keyspace();
            if self.find_item(keyspace, start).is_some_and(|item| item.end.position >= end.position) {
                continue;
            }
            let keys = (keyspace, start)..=(keyspace, end.position);
            self.items.extract_if(keys, |_, item| item.start >= start).for_each(drop);
            self.items.insert((keyspace, end.position), Item { start, end, index: index.clone(), used_at: now });
        }
    }

    pub fn evict_unused(&mut self, now: Instant) {
        self.items.retain(|_, item| now - item.used_at < MAX_UNUSED_DURATION);
    }

    pub fn clear(&mut self) {
        *self = Self { items: BTreeMap::new(), generation: self.generation + 1 };
    }
}

fn count_bytes(index: &WriteIndex) -> usize {
    OVERHEAD_BYTES + index.get_memory_bytes()
}
