//! Where the leader's writes spend their time.
//!
//! The number of entries in a stage, integrated over time, is the sum of their times in it. So the sequencer's thread
//! updates two totals for each step and reads no clock for a write.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use parking_lot::Mutex;
use slotdb_format::ids::{Position, WriterId};
use slotdb_format::wire::WriteStages;
use slotdb_txn::scheduler::PipelineStatus;

use super::counters::DurationCounter;

const MAX_TRACKED_WRITERS: usize = 16_384;

#[derive(Default)]
pub struct StageCounters {
    pub load: DurationCounter,
    pub sequencer_busy: DurationCounter,
    entry_count: AtomicU64,
    slot_wait: DurationCounter,
    commit: DurationCounter,
    writer_costs: Mutex<HashMap<WriterId, u64>>,
}

impl StageCounters {
    pub fn get_stages(&self) -> WriteStages {
        WriteStages {
            entry_count: self.entry_count.load(Relaxed),
            load_duration: self.load.get_total(),
            slot_wait_duration: self.slot_wait.get_total(),
            commit_duration: self.commit.get_total(),
        }
    }

    pub fn record_writer_costs(&self, costs: impl ExactSizeIterator<Item = (WriterId, usize)>) {
        if costs.len() == 0 {
            return;
        }
        let mut totals = self.writer_costs.lock();
        for (writer_id, cost) in costs {
            if totals.len() < MAX_TRACKED_WRITERS || totals.contains_key(&writer_id) {
                *totals.entry(writer_id).or_default() += cost as u64;
            }
        }
    }

    pub fn take_writer_costs(&self) -> HashMap<WriterId, u64> {
        std::mem::take(&mut *self.writer_costs.lock())
    }
}

/// Follows one scheduler.
#[derive(Default)]
pub struct StageMeter {
    /// The status after the previous step, and the last position of its closed batches.
    previous: Option<(Instant, PipelineStatus, Position)>,
}

impl StageMeter {
    /// Call it after each step of the scheduler. A step that closes a batch appends nothing after that.
    pub fn record_step(&mut self, now: Instant, status: PipelineStatus, counters: &StageCounters) {
        let mut closed_position = status.last_position;
        if let Some((previous_at, previous, previous_closed)) = self.previous {
            let integrate_entries = |start: Position, end: Position| {
                (now - previous_at).saturating_mul(u32::try_from(end.0.saturating_sub(start.0)).unwrap_or(u32::MAX))
            };
            counters.slot_wait.add_duration(integrate_entries(previous_closed, previous.last_position));
            counters.commit.add_duration(integrate_entries(previous.committed_position, previous_closed));
            let entry_count = status.committed_position.0.saturating_sub(previous.committed_position.0);
            counters.entry_count.fetch_add(entry_count, Relaxed);
            if status.has_open_batch {
                closed_position = previous_closed;
            }
        }
        self.previous = Some((now, status, closed_position));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn totals_are_the_sums_of_the_entries_times() {
        let (counters, mut meter, start) = (StageCounters::default(), StageMeter::default(), Instant::now());
        // Two entries arrive at 1 ms and one at 3 ms. Their batch closes at 4 ms and commits at 54 ms.
        for (time_ms, committed, last, has_open_batch) in
            [(0, 7, 7, false), (1, 7, 9, true), (3, 7, 10, true), (4, 7, 10, false), (54, 10, 10, false)]
        {
            let status = PipelineStatus {
                committed_position: Position(committed),
                last_position: Position(last),
                has_open_batch,
            };
            meter.record_step(start + Duration::from_millis(time_ms), status, &counters);
        }
        let WriteStages { entry_count, slot_wait_duration, commit_duration, .. } = counters.get_stages();
        assert_eq!((entry_count, slot_wait_duration.as_millis(), commit_duration.as_millis()), (3, 7, 150));
    }
}
