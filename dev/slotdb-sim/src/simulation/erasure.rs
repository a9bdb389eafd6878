//! The check that an idle cluster removes deleted values from its bucket.
//!
//! The documented bound covers the time before a compaction starts and after its last step is published.
//! The time between its steps is excluded only while each step advances through the key space.
//!
//! A database that logs clock records may have a compaction's unpublished table at every poll. So the check notes the
//! unpublished tables once every other object has passed, and then waits until each is published or deleted.

use std::collections::BTreeSet;
use std::time::Duration;

use slotdb_format::ids::Position;
use slotdb_format::log::StateKey;

use super::Simulation;
use crate::oracle::{CheckResult, fail};

/// The documented bound for a small database with the default age limit and retention, as measured by the slowest simulated clock.
const ERASURE_TIMEOUT: Duration = Duration::from_secs((120 + 60 + 240) * 10 / 9);
const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Steps for aged and for dense garbage alternate, one in each default `reclaim_interval_ms` of 10 s.
const MAX_POLLS_PER_STEP: u32 = 4;

/// Counts the polls between the steps of a compaction.
#[derive(Default)]
struct CompactionProgress {
    /// The maximum of all observed keys, so a compaction that repeats a key range counts once.
    highest_key: Option<StateKey>,
    polls_since_step: u32,
    step_poll_count: u32,
}

impl CompactionProgress {
    fn record_poll(&mut self, first_unmerged_key: Option<StateKey>) {
        self.polls_since_step += 1;
        if first_unmerged_key > self.highest_key {
            if self.highest_key.is_some() {
                self.step_poll_count += self.polls_since_step.min(MAX_POLLS_PER_STEP);
            }
            (self.highest_key, self.polls_since_step) = (first_unmerged_key, 0);
        }
    }
}

impl Simulation {
    /// Runs until no object can hold a value that was deleted at or before `position`. The clients must be idle.
    pub fn check_erasure(&mut self, position: Position) -> CheckResult {
        let deadline = self.get_time() + ERASURE_TIMEOUT;
        let step_bytes = self.scenario.nodes.iter().map(|node| node.engine.tree.step_bytes).min().unwrap_or(u64::MAX);
        let mut progress = CompactionProgress::default();
        let mut awaited_tables = None;
        while let Some(path) = self.find_unerased_object(position, &mut awaited_tables) {
            progress.record_poll(self.context.oracle.find_first_unmerged_key(step_bytes));
            let step_duration = POLL_INTERVAL * progress.step_poll_count;
            if self.get_time() >= deadline + step_duration {
                fail!(
                    Erasure,
                    "after {ERASURE_TIMEOUT:?} without writes or faults, plus {step_duration:?} of compaction steps, \
                     {path} may hold a deleted value"
                );
            }
            self.run_for(POLL_INTERVAL)?;
        }
        self.context.oracle.statistics.erasure_count += 1;
        Ok(())
    }

    /// `awaited_tables` gets the unpublished tables at the first call for which every other object passes.
    /// Only a table that is uploaded after that call may stay unpublished.
    fn find_unerased_object(
        &self,
        position: Position,
        awaited_tables: &mut Option<BTreeSet<String>>,
    ) -> Option<String> {
        let (oracle, bucket) = (&self.context.oracle, &self.context.environment.store.bucket);
        let unpublished_tables = oracle.list_unpublished_tables(bucket);
        oracle.find_unerased_object(position, bucket, &unpublished_tables).or_else(|| {
            let awaited_tables = awaited_tables.get_or_insert_with(|| unpublished_tables.clone());
            awaited_tables.intersection(&unpublished_tables).next().cloned()
        })
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::KeyspaceId;

    use super::*;

    fn count_step_polls(keyspaces: &[Option<u64>]) -> u32 {
        let mut progress = CompactionProgress::default();
        for keyspace in keyspaces {
            progress.record_poll(keyspace.map(|id| StateKey { keyspace: KeyspaceId(id), key: bytes::Bytes::new() }));
        }
        progress.step_poll_count
    }

    #[test]
    fn only_a_step_to_a_higher_key_extends_the_deadline() {
        assert_eq!(count_step_polls(&[1, 1, 2, 3].map(Some)), 3);
        assert_eq!(count_step_polls(&[Some(1), None, None]), 0, "a compaction of one step");
        assert_eq!(count_step_polls(&[Some(1); 100]), 0, "a stalled compaction");
        assert_eq!(count_step_polls(&[1, 2, 1, 2, 1, 2].map(Some)), 1, "a repeated key range");
        assert_eq!(count_step_polls(&[1, 1, 1, 1, 1, 1, 1, 2].map(Some)), MAX_POLLS_PER_STEP, "a slow step");
    }
}
