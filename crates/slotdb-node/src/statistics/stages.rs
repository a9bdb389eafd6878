//! Where writes spend their time.
//!
//! The number of entries in a stage, integrated over time, is the sum of their times in it. So the sequencer's thread
//! updates two totals for each step and reads no clock for a write. The histograms have only sampled entries.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use prometheus::{HistogramOpts, HistogramVec};
use slotdb_format::ids::{Position, WriterId};
use slotdb_format::time::Instant;
use slotdb_format::wire::WriteStages;
use slotdb_format::write_stage::{StageSample, WriteStage};
use slotdb_txn::scheduler::{PipelineStatus, SampledEntry};

use super::counters::DurationCounter;

const MAX_TRACKED_WRITERS: usize = 16_384;
const BUCKETS_MS: [f64; 24] = [
    0.25, 0.5, 1.0, 2.0, 3.0, 4.0, 6.0, 8.0, 12.0, 16.0, 20.0, 25.0, 30.0, 35.0, 40.0, 45.0, 50.0, 60.0, 80.0, 100.0,
    150.0, 250.0, 500.0, 1000.0,
];

pub struct StageHistograms(pub HistogramVec);

impl Default for StageHistograms {
    fn default() -> Self {
        let options = HistogramOpts::new("write_stage_duration_seconds", "Time of sampled writes in a stage");
        let buckets = BUCKETS_MS.map(|bound_ms| bound_ms / 1000.0).to_vec();
        Self(HistogramVec::new(options.buckets(buckets), &["stage", "kind"]).expect("the name and buckets are valid"))
    }
}

#[derive(Default)]
pub struct StageCounters {
    pub histograms: StageHistograms,
    load: DurationCounter,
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

    pub fn record_sample(&self, StageSample { stage, is_insert, duration }: StageSample) {
        let kind = is_insert.map_or("any", |is_insert| if is_insert { "insert" } else { "transaction" });
        self.histograms.0.with_label_values(&[stage.get_name(), kind]).observe(duration.as_secs_f64());
    }

    pub fn record_load(&self, duration: Duration) {
        self.load.add_duration(duration);
        self.record_sample(WriteStage::Load.create_sample(duration));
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
    /// The uncommitted sampled entries in log order, each with the start of its stage. The first `closed_count` are in
    /// closed batches.
    samples: VecDeque<(SampledEntry, Instant)>,
    closed_count: usize,
}

impl StageMeter {
    /// Call it after each step of the scheduler. A step that closes a batch appends nothing after that.
    pub fn record_step(
        &mut self,
        now: Instant,
        status: PipelineStatus,
        appended: impl Iterator<Item = SampledEntry>,
        counters: &StageCounters,
    ) {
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
        let record_stage = |stage, entry: &SampledEntry, started_at: Instant| {
            counters.record_sample(StageSample { stage, is_insert: Some(entry.is_insert), duration: now - started_at })
        };
        for entry in appended {
            record_stage(WriteStage::Sequencing, &entry, entry.received_at);
            self.samples.push_back((entry, now));
        }
        while let Some((entry, started_at)) = self.samples.get_mut(self.closed_count)
            && entry.position <= closed_position
        {
            record_stage(WriteStage::SlotWait, entry, std::mem::replace(started_at, now));
            self.closed_count += 1;
        }
        let committed_position = status.committed_position.min(closed_position);
        while let Some((entry, closed_at)) =
            self.samples.pop_front_if(|(entry, _)| entry.position <= committed_position)
        {
            record_stage(WriteStage::Commit, &entry, closed_at);
            record_stage(WriteStage::LeaderTotal, &entry, entry.received_at);
            self.closed_count -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn totals_are_the_sums_of_the_entries_times() {
        let (counters, mut meter) = (StageCounters::default(), StageMeter::default());
        // Two entries arrive at 1 ms and one at 3 ms. Their batch closes at 4 ms and commits at 54 ms.
        for (time_ms, committed, last, has_open_batch) in
            [(0, 7, 7, false), (1, 7, 9, true), (3, 7, 10, true), (4, 7, 10, false), (54, 10, 10, false)]
        {
            let status = PipelineStatus {
                committed_position: Position(committed),
                last_position: Position(last),
                has_open_batch,
            };
            let sample = SampledEntry { position: Position(10), received_at: Instant(1000), is_insert: false };
            meter.record_step(Instant(time_ms * 1000), status, (time_ms == 3).then_some(sample).into_iter(), &counters);
        }
        let WriteStages { entry_count, slot_wait_duration, commit_duration, .. } = counters.get_stages();
        assert_eq!((entry_count, slot_wait_duration.as_millis(), commit_duration.as_millis()), (3, 7, 150));
        let sums_ms = ["sequencing", "slot_wait", "commit", "leader_total"].map(|stage| {
            (counters.histograms.0.with_label_values(&[stage, "transaction"]).get_sample_sum() * 1e3).round()
        });
        assert_eq!(sums_ms, [2.0, 1.0, 50.0, 53.0]);
    }
}
