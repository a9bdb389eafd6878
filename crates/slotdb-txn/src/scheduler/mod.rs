//! Decides in which order a leader's submissions reach the [`Sequencer`], and when its batches close.
//!
//! It runs on a thread of its own and exchanges only messages with the node, so no submission can
//! delay a heartbeat. Cheap submissions are sequenced in arrival order. One that is costly or needs a
//! load steps aside. See `journal/sequencer-thread.md`.

mod arrivals;
mod background_lane;
mod costly_lane;
mod direct_order;
mod fair_queue;
mod io;
mod loads;
mod queues;
mod work;

use slotdb_format::ids::Position;
use slotdb_format::time::Instant;

pub use self::background_lane::BACKGROUND_INTERVAL;
pub use self::io::{Command, Completion, Job, JobResult, Load, Report, SchedulerInput, SchedulerOutput};
pub use self::loads::LoadLimits;
use self::queues::Queues;
use crate::Sequencer;

/// Below these sizes, handing work to another thread costs more latency than it saves.
#[derive(Clone, Copy, Debug)]
pub struct OffloadLimits {
    pub min_prepared_bytes: usize,
    pub min_compressed_bytes: usize,
    /// The JSON of one costly submission that this thread scans itself. The default takes about a millisecond
    /// if the members are short, which is the slowest case.
    pub max_inline_json_bytes: usize,
    pub load_limits: LoadLimits,
}

impl Default for OffloadLimits {
    fn default() -> Self {
        Self {
            min_prepared_bytes: 12 << 10,
            min_compressed_bytes: 128 << 10,
            max_inline_json_bytes: 64 << 10,
            load_limits: LoadLimits::default(),
        }
    }
}

/// How often submissions have left the cheap path.
#[derive(Clone, Copy, Debug, Default)]
pub struct SchedulerCounters {
    pub costly_count: u64,
    pub worker_evaluation_count: u64,
    /// Loads of more bytes than their permits allowed. A cheap submission's is truncated.
    pub oversized_load_count: u64,
    /// Loads that waited for room in their pool.
    pub delayed_load_count: u64,
}

pub struct Scheduler {
    /// `None` until [`Command::Start`].
    sequencer: Option<Box<Sequencer>>,
    queues: Queues,
}

impl Scheduler {
    pub fn new(limits: OffloadLimits) -> Self {
        Self { sequencer: None, queues: Queues::new(limits) }
    }

    pub fn handle_input(&mut self, now: Instant, input: SchedulerInput) {
        match input {
            SchedulerInput::Commands(commands) => {
                commands.into_iter().for_each(|command| self.queues.handle_command(command, &mut self.sequencer))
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

    /// Returns the counts since the last call.
    pub fn take_counters(&mut self) -> SchedulerCounters {
        std::mem::take(&mut self.queues.counters)
    }
}
