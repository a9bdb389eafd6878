//! Decides in which order a leader's submissions reach the [`Sequencer`], and when its batches close.
//!
//! It runs on a thread of its own and exchanges only messages with the node, so no submission can
//! delay a heartbeat. Each submission is charged with what it has used. Cost classes share the thread, the log and
//! the loads equally, and writers share each class. See `journal/measured-cost.md`.

mod arrivals;
mod background_share;
mod backlog;
mod batch_requests;
mod class_queues;
mod cost;
mod direct_order;
mod fair_queue;
mod io;
mod limits;
mod loads;
mod log_share;
mod preparation;
mod progress;
mod queued;
mod queues;
mod usage;

use slotdb_format::ids::{Position, WriterId};
use slotdb_format::time::Instant;

pub use self::background_share::BACKGROUND_INTERVAL;
pub use self::cost::CostClock;
pub use self::io::{
    BacklogStatus, Command, Completion, Job, JobResult, Load, QueuedBytes, Report, SchedulerCounters, SchedulerInput,
    SchedulerOutput,
};
pub use self::limits::SchedulerLimits;
use self::queues::Queues;
pub use self::usage::{PipelineStatus, SampledEntry};
use crate::Sequencer;
pub use crate::sequencer::LeaderClock;

pub struct Scheduler {
    /// `None` until [`Command::Start`].
    sequencer: Option<Box<Sequencer>>,
    queues: Queues,
}

impl Scheduler {
    pub fn new(limits: SchedulerLimits) -> Self {
        Self { sequencer: None, queues: Queues::new(limits) }
    }

    /// Until this is called, time costs nothing.
    pub fn set_cost_clock(&mut self, clock: CostClock) {
        self.queues.clock = clock;
    }

    pub fn handle_input(&mut self, now: Instant, input: SchedulerInput) {
        match input {
            SchedulerInput::Commands(commands) => {
                commands.into_iter().for_each(|command| self.queues.handle_command(now, command, &mut self.sequencer))
            }
            SchedulerInput::Completion(Completion(completed)) => self.queues.handle_completed(now, completed),
        }
    }

    /// Does a bounded step of work and returns the next deadline, which is `now` if more is ready.
    /// Call it after each run of inputs, and at the deadline; then drain `poll_output`.
    pub fn run_step(&mut self, now: Instant) -> Instant {
        self.sequencer.as_mut().map_or(Instant::NEVER, |sequencer| self.queues.run_step(now, sequencer))
    }

    pub fn poll_output(&mut self) -> Option<SchedulerOutput> {
        self.queues.outputs.pop_front()
    }

    /// The sequencer keeps every entry after this position in memory.
    pub fn get_released_position(&self) -> Option<Position> {
        self.sequencer.as_ref().map(|sequencer| sequencer.get_released_position())
    }

    /// `None` until [`Command::Start`].
    pub fn get_pipeline_status(&self) -> Option<PipelineStatus> {
        self.sequencer.as_ref().map(|sequencer| PipelineStatus {
            committed_position: sequencer.get_committed_position(),
            last_position: sequencer.get_last_position(),
            has_open_batch: sequencer.get_open_bytes() > 0,
        })
    }

    /// The writer and the measured cost of each submission above the base class since the last call.
    pub fn drain_writer_costs(&mut self) -> impl ExactSizeIterator<Item = (WriterId, usize)> {
        self.queues.writer_costs.0.drain(..)
    }

    /// The sampled entries that were appended since the last call, in log order.
    pub fn drain_sampled_entries(&mut self) -> impl Iterator<Item = SampledEntry> {
        self.queues.sampled_entries.0.drain(..)
    }

    /// Returns the counts since the last call.
    pub fn take_counters(&mut self) -> SchedulerCounters {
        std::mem::take(&mut self.queues.counters)
    }
}
