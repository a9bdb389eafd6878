//! Pure computations that a busy leader hands to other threads, so that its own thread only decides
//! the order of intents. See `journal/sequencer-throughput.md`.

use slotdb_format::log::CompressedEntries;
use slotdb_format::time::{Instant, Timestamp};

use super::queue::ProbedWork;

/// Needs only CPU time: up to a few milliseconds.
pub struct ComputeJob(Box<dyn FnOnce() -> Computed + Send>);

pub struct ComputeResult(pub(super) Computed);

pub(super) enum Computed {
    Probed {
        job_number: u64,
        group: Vec<ProbedWork>,
    },
    /// The batch with log time `time` that was closed at `closed_at`.
    Compressed {
        closed_at: Instant,
        time: Timestamp,
        entries: CompressedEntries,
    },
}

impl ComputeJob {
    pub(super) fn new(compute: impl FnOnce() -> Computed + Send + 'static) -> Self {
        Self(Box::new(compute))
    }

    pub fn execute(self) -> ComputeResult {
        ComputeResult(self.0())
    }
}
