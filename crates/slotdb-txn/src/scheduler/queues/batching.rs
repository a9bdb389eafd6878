//! When the open batch closes, and the log time of the next.
//!
//! A worker's entry is valid only at the log time that it assumed. So the stages that start after a request for the
//! open batch assume a later time, the batch takes the earlier stages first if they are large, and the next batch gets that later time.
//! None of this affects a verdict: an entry with another time is evaluated again.

use std::time::Duration;

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::limits::MAX_INTENT_BYTES;
use slotdb_format::log::{CompressedEntries, PayloadCodec};
use slotdb_format::segment::MAX_REFERENCED_BYTES;
use slotdb_format::time::{Instant, Timestamp};

use super::Queues;
use crate::Sequencer;
use crate::scheduler::io::{Job, JobResult, Report, SchedulerOutput};

/// A batch ends with the submission that takes it past this size.
const MAX_BATCH_BYTES: usize = 4 << 20;
/// Zstandard would take over 2 ms for a larger batch.
const MAX_ZSTD_BYTES: usize = 512 << 10;

impl Queues {
    pub(super) fn start_stages(&mut self, now: Instant, sequencer: &Sequencer) {
        let next_time = self.get_next_batch_time(sequencer).max(sequencer.get_last_time());
        let is_ending = self.is_batch_awaited(sequencer) || !self.has_batch_capacity(sequencer);
        let time = if is_ending { next_time } else { sequencer.get_batch_time(next_time) };
        self.arrivals.start_stages(now, sequencer, time, &self.clock, &mut self.outputs);
    }

    /// The log time for an entry that starts a batch: the one that stages assume for it, or else the current one.
    #[inline]
    pub(super) fn get_next_batch_time(&self, sequencer: &Sequencer) -> Timestamp {
        let assumed_time = self.arrivals.iter_assumed_times().flatten().next_back();
        assumed_time
            .filter(|time| *time > sequencer.get_last_time() && self.is_recent(*time))
            .unwrap_or(self.get_time())
    }

    /// The log time of a batch without writes. It does not pass a time that stages assume for the next batch.
    pub(super) fn get_tick_time(&self, sequencer: &Sequencer) -> Timestamp {
        let is_time_assumed = self.arrivals.iter_assumed_times().any(|time| time.is_some());
        Some(sequencer.get_last_time())
            .filter(|time| is_time_assumed && self.is_recent(*time))
            .unwrap_or(self.get_time())
    }

    /// Whether a slot waits for the open batch, and that has an entry.
    pub(super) fn is_batch_awaited(&self, sequencer: &Sequencer) -> bool {
        self.is_slot_free && sequencer.get_open_bytes() > 0
    }

    pub(super) fn is_batch_due(&self, sequencer: &Sequencer) -> bool {
        let time = sequencer.get_last_time();
        // Evaluating a part of one job again costs less than a late slot. A wait that has begun takes every stage.
        let max_bytes = if self.batch_awaited_at.is_some() { 0 } else { self.limits.max_unawaited_bytes };
        let needs_stage = || time < self.get_time() && self.arrivals.count_bytes_assuming(time) > max_bytes;
        self.is_batch_awaited(sequencer) && !(needs_stage() && self.has_batch_capacity(sequencer))
    }

    /// Whether the first stage assumes a later log time than that of the open batch.
    pub(super) fn is_next_batch_first(&self, sequencer: &Sequencer) -> bool {
        self.arrivals.iter_assumed_times().next().flatten() > Some(sequencer.get_last_time())
    }

    pub(super) fn has_batch_capacity(&self, sequencer: &Sequencer) -> bool {
        sequencer.get_open_bytes() < MAX_BATCH_BYTES
            && self.may_reference_more(sequencer)
            && self.is_recent(sequencer.get_batch_time(self.get_time()))
    }

    /// Whether the open batch stays within its limit after any further intent.
    #[inline]
    pub(super) fn may_reference_more(&self, sequencer: &Sequencer) -> bool {
        sequencer.get_open_referenced_bytes() + MAX_INTENT_BYTES <= MAX_REFERENCED_BYTES
    }

    fn is_recent(&self, batch_time: Timestamp) -> bool {
        Duration::from_millis(self.get_time().0.saturating_sub(batch_time.0)) <= self.limits.max_batch_age
    }

    pub(super) fn close_batch(&mut self, now: Instant, sequencer: &mut Sequencer) {
        self.progress.is_report_requested = true;
        self.log_share.record_closed_batch(now, sequencer.get_last_position());
        self.background.record_closed_batch(now, sequencer, self.log_share.is_congested);
        let is_offloaded = sequencer.get_open_bytes() >= self.limits.min_compressed_bytes;
        let is_zstd = (self.limits.min_zstd_bytes..=MAX_ZSTD_BYTES).contains(&sequencer.get_open_bytes())
            && sequencer.get_catalog().get_cluster_version() >= ClusterVersion::V5;
        let codec = if is_zstd { PayloadCodec::Zstd } else { PayloadCodec::Lz4 };
        let (time, ranges) = sequencer.close_batch().expect("a due batch has an entry");
        // The interval to the next slot counts from `closed_at`, so the wait for the stages does not lengthen it.
        let closed_at = self.batch_awaited_at.take().unwrap_or(now);
        let number = self.batch_requests.record_closed(closed_at);
        self.is_slot_free = false;
        let compress = move || Report::Batch {
            number,
            closed_at,
            time,
            entries: CompressedEntries::new(ranges.join_entries(), codec),
        };
        self.outputs.push_back(match is_offloaded {
            true => SchedulerOutput::Compute(Job::new(move || JobResult::Report(compress()))),
            false => SchedulerOutput::Report(compress()),
        });
    }
}
