//! Submissions in arrival order, and their preparation: by jobs on other threads, or here if few are waiting.
//!
//! In a backlog, other forwarded submissions pass the forwarded orders. None of those has been acknowledged, so they may
//! have any order. Nothing passes an inbox object or the end of a search, and those pass nothing.

use std::collections::VecDeque;

use slotdb_format::ids::Position;
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::{EncodedSubmission, SubmissionGroup};

use super::cost::CostClock;
use super::direct_order::FinishedSearch;
use super::io::{Completed, Completion, Job, JobResult, SchedulerOutput};
use super::limits::SchedulerLimits;
use super::preparation::{Arrival, GroupEvaluator, JOB_BYTES, PreparedGroup};
use super::queued::QueuedSubmission;
use crate::Sequencer;

/// Groups that are being prepared or wait for the sequencer. The overlay must keep every write since the oldest.
const MAX_STAGES: usize = 16;
const MAX_SMALL_JOB_COUNT: usize = 3;
/// After a repeat, this many stages are searched for others before they are prepared.
const FILTERED_STAGE_COUNT: usize = 4 * MAX_STAGES;

pub(super) enum Stage {
    Preparing,
    Prepared(PreparedGroup),
    SearchFinished(FinishedSearch),
}

/// What the preparation of a stage assumes.
#[derive(Clone, Copy)]
struct StageBasis {
    /// That of the committed state.
    position: Position,
    /// The log time of the stage's batch, if a worker evaluates its submissions.
    time: Option<Timestamp>,
    byte_count: usize,
}

pub(super) struct Arrivals {
    unprepared: VecDeque<Arrival>,
    unprepared_bytes: usize,
    /// This many arrivals at the end of `unprepared` have only bulk submissions.
    bulk_arrival_count: usize,
    stages: VecDeque<(StageBasis, Stage)>,
    first_stage_number: u64,
    /// The stages that are still to be searched for repeats. Without repeats, the search would only slow the sequencer.
    filtered_stage_count: usize,
    limits: SchedulerLimits,
    /// Freed by the next preparation, since freeing what other threads allocated misses the cache.
    finished: (Vec<Stage>, VecDeque<Box<QueuedSubmission>>),
}

impl Arrivals {
    pub fn new(limits: SchedulerLimits) -> Self {
        Self {
            unprepared: VecDeque::new(),
            unprepared_bytes: 0,
            bulk_arrival_count: 0,
            stages: VecDeque::new(),
            first_stage_number: 0,
            filtered_stage_count: 0,
            limits,
            finished: Default::default(),
        }
    }

    pub fn push(&mut self, arrival: Arrival) {
        let has_backlog =
            self.bulk_arrival_count > 0 || self.unprepared_bytes > self.limits.min_prepared_bytes.min(JOB_BYTES);
        self.unprepared_bytes += arrival.count_bytes();
        match arrival {
            Arrival::Forwarded { submissions, inbox_name: None, received_at } if has_backlog => {
                let (bulk, urgent): (Vec<_>, Vec<_>) =
                    submissions.into_iter().partition(EncodedSubmission::has_bulk_header);
                self.insert_forwarded(self.unprepared.len() - self.bulk_arrival_count, urgent.into(), received_at);
                self.bulk_arrival_count += self.insert_forwarded(self.unprepared.len(), bulk.into(), received_at);
            }
            Arrival::Forwarded { submissions, inbox_name: None, received_at } => {
                self.insert_forwarded(self.unprepared.len(), submissions, received_at);
            }
            arrival => {
                self.unprepared.push_back(arrival);
                self.bulk_arrival_count = 0;
            }
        }
    }

    /// Divides a long message of the base class among jobs, so that the stages together are less than a batch.
    /// Returns the number of arrivals that it has inserted at `index`.
    fn insert_forwarded(&mut self, index: usize, submissions: SubmissionGroup, received_at: Instant) -> usize {
        let mut part_count = 0;
        let mut insert_part = |submissions| {
            self.unprepared
                .insert(index + part_count, Arrival::Forwarded { submissions, inbox_name: None, received_at });
            part_count += 1;
        };
        if (2 * JOB_BYTES..=submissions.len() * self.limits.base_class_cost).contains(&submissions.get_byte_count()) {
            let part_length = submissions.len().div_ceil(submissions.get_byte_count().div_ceil(JOB_BYTES));
            let mut remaining = submissions.into_iter();
            while remaining.len() > 0 {
                insert_part(remaining.by_ref().take(part_length).collect());
            }
        } else if !submissions.is_empty() {
            insert_part(submissions);
        }
        part_count
    }

    pub fn has_ready_stage(&self) -> bool {
        self.stages.front().map_or(!self.unprepared.is_empty(), |(_, stage)| !matches!(stage, Stage::Preparing))
    }

    /// The oldest position that a probe assumes.
    pub fn get_oldest_position(&self) -> Option<Position> {
        self.stages.front().map(|(basis, _)| basis.position)
    }

    /// The log times at which workers evaluate the stages, in order.
    pub fn iter_assumed_times(&self) -> impl DoubleEndedIterator<Item = Option<Timestamp>> {
        self.stages.iter().map(|(basis, _)| basis.time)
    }

    /// The size of the stages that workers evaluate at `time`.
    pub fn count_bytes_assuming(&self, time: Timestamp) -> usize {
        self.stages.iter().filter(|(basis, _)| basis.time == Some(time)).map(|(basis, _)| basis.byte_count).sum()
    }

    pub fn get_first_stage(&mut self) -> Option<&mut Stage> {
        self.stages.front_mut().map(|(_, stage)| stage)
    }

    pub fn remove_first_stage(&mut self) {
        self.finished.0.extend(self.stages.pop_front().map(|(_, stage)| stage));
        self.first_stage_number += 1;
    }

    /// A prepared submission has turned out to be a copy of a sequenced one.
    pub fn record_repeat(&mut self) {
        self.filtered_stage_count = FILTERED_STAGE_COUNT;
    }

    /// Makes the preparation skip the copies of sequenced submissions. A queue causes resends, and if each cost as much as
    /// its original, the queue would never drain.
    fn expire_repeats(&mut self, arrivals: &mut [Arrival], sequencer: &Sequencer) {
        let Some(remaining_count) = self.filtered_stage_count.checked_sub(1) else { return };
        self.filtered_stage_count = remaining_count;
        for arrival in arrivals {
            if let Arrival::Forwarded { submissions, inbox_name: None, .. } = arrival
                && submissions.expire_submissions(|submission| sequencer.is_repeat(submission)) > 0
            {
                self.record_repeat();
            }
        }
    }

    pub fn free_later(&mut self, queued: Box<QueuedSubmission>) {
        self.finished.1.push_back(queued);
    }

    pub fn handle_prepared(&mut self, stage_number: u64, group: PreparedGroup) {
        self.stages[(stage_number - self.first_stage_number) as usize].1 = Stage::Prepared(group);
    }

    /// While a job runs, arrivals collect until they fill another, since waking a worker costs as much as dozens of writes.
    /// A write waits for its whole job and for all earlier ones, so jobs stay small until `MAX_SMALL_JOB_COUNT` run.
    fn is_stage_due(&self) -> bool {
        let min_bytes = match self.stages.iter().filter(|(_, stage)| matches!(stage, Stage::Preparing)).count() {
            0 => return true,
            1..MAX_SMALL_JOB_COUNT => self.limits.min_prepared_bytes.min(JOB_BYTES),
            _ => JOB_BYTES,
        };
        let mut totals = self.unprepared.iter().scan(0, |sum, arrival| {
            *sum += arrival.count_bytes();
            Some(*sum)
        });
        totals.any(|byte_count| byte_count >= min_bytes)
    }

    /// `time` is the log time of the batch that the new stages are expected to enter.
    pub fn start_stages(
        &mut self,
        now: Instant,
        sequencer: &Sequencer,
        time: Timestamp,
        clock: &CostClock,
        outputs: &mut VecDeque<SchedulerOutput>,
    ) {
        while self.stages.len() < MAX_STAGES
            && self.is_stage_due()
            && let Some(first) = self.unprepared.pop_front()
        {
            let prober = sequencer.create_prober();
            let basis = StageBasis { position: prober.get_position(), time: None, byte_count: 0 };
            if let Arrival::SearchFinished(search) = first {
                self.stages.push_back((basis, Stage::SearchFinished(search)));
                continue;
            }
            let (mut byte_count, mut arrivals) = (first.count_bytes(), vec![first]);
            while let Some(next) = self.unprepared.pop_front_if(|next| {
                !matches!(next, Arrival::SearchFinished(_)) && byte_count + next.count_bytes() <= JOB_BYTES
            }) {
                byte_count += next.count_bytes();
                arrivals.push(next);
            }
            self.unprepared_bytes -= byte_count;
            self.bulk_arrival_count = self.bulk_arrival_count.min(self.unprepared.len());
            self.expire_repeats(&mut arrivals, sequencer);
            let (finished, base_class_cost) = (std::mem::take(&mut self.finished), self.limits.base_class_cost);
            if byte_count < self.limits.min_prepared_bytes {
                let group = PreparedGroup::new(now, &prober, arrivals, base_class_cost, None);
                self.stages.push_back((basis, Stage::Prepared(group)));
                continue;
            }
            let stage_number = self.first_stage_number + self.stages.len() as u64;
            // A batch waits for the stages that assume its time, so those are not to include the decoding of large ones.
            let is_evaluated =
                byte_count <= base_class_cost * arrivals.iter().map(Arrival::count_forwarded).sum::<usize>();
            let evaluator = is_evaluated.then(|| GroupEvaluator::new(time, clock.clone()));
            self.stages
                .push_back((StageBasis { time: is_evaluated.then_some(time), byte_count, ..basis }, Stage::Preparing));
            outputs.push_back(SchedulerOutput::Compute(Job::new(move || {
                drop(finished);
                let group = PreparedGroup::new(now, &prober, arrivals, base_class_cost, evaluator);
                JobResult::Completion(Completion(Completed::Prepared { stage_number, group }))
            })));
        }
    }
}
