//! Moves waiting watches past new batches that write nothing in their ranges.
//!
//! Without it, each watch would be executed for each batch. The batches' keys are sorted once for all watches.

use std::collections::BTreeMap;

use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::model::{KeyRange, Name, Query};
use slotdb_txn::{BatchWrites, SortBudget, WrittenKeys, iter_written_keys};

use crate::replica::Replica;

/// With the [`SortBudget`], this bounds the work on the node's thread. Past either, the watches are executed.
const MAX_EFFECTS: usize = 65_536;

pub(crate) struct WatchFilter<'a> {
    replica: &'a Replica,
    /// The filter covers the committed batches after this position.
    start: Position,
    /// Built for the first watch. Empty if the batches are too many or are not all in memory.
    batches: Option<Vec<BatchWrites>>,
    keys: BTreeMap<KeyspaceId, Option<WrittenKeys>>,
    budget: SortBudget,
}

impl<'a> WatchFilter<'a> {
    pub fn new(replica: &'a Replica, start: Position) -> Self {
        Self { replica, start, batches: None, keys: BTreeMap::new(), budget: SortBudget::default() }
    }

    /// Leaves every other query unchanged.
    pub fn advance_watch(&mut self, query: &mut Query) {
        let is_unaffected = query.get_watch_position().is_some_and(|after| after >= self.start)
            && query.iter_watched_ranges().all(|(table, range)| self.check_unwritten(table, range));
        if is_unaffected && let Some(last_batch) = self.batches.as_deref().and_then(<[_]>::last) {
            query.advance_watch(last_batch.get_batch().get_last_position());
        }
    }

    /// `false` if that is not known.
    fn check_unwritten(&mut self, table: &Name, range: &KeyRange) -> bool {
        let (replica, start) = (self.replica, self.start);
        let Some(keyspace) = replica.state.get_catalog().find_keyspace(table, None) else { return false };
        let batches = self.batches.get_or_insert_with(|| collect_batches(replica, start));
        // A watch of a whole table usually matches the first key, and then nothing needs sorting.
        if batches.is_empty()
            || iter_written_keys(batches, keyspace).next().is_some_and(|key| range.contains_encoded(key))
        {
            return false;
        }
        let keys = self
            .keys
            .entry(keyspace)
            .or_insert_with(|| WrittenKeys::new(batches, keyspace, usize::MAX, &mut self.budget));
        keys.as_ref().is_some_and(|keys| !keys.has_key_in(range, None))
    }
}

fn collect_batches(replica: &Replica, start: Position) -> Vec<BatchWrites> {
    let has_no_gap = replica.iter_backlog(start).next().is_some_and(|first| first.batch.first_position <= start.next());
    let effect_counts = replica.iter_backlog(start).map(|sealed| sealed.batch.entries.get_effect_locations().len());
    let is_usable = has_no_gap && effect_counts.sum::<usize>() <= MAX_EFFECTS;
    replica.iter_backlog(start).take_while(|_| is_usable).map(|sealed| BatchWrites::new(sealed.batch.clone())).collect()
}
