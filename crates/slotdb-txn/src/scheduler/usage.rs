//! What a scheduler shows for monitoring. None of it affects a decision.

use slotdb_format::ids::{Position, WriterId};
use slotdb_format::time::Instant;
use slotdb_format::write_stage::is_sampled;

/// Further costs and samples are dropped until the driver takes them.
const MAX_RECORD_COUNT: usize = 4096;

/// How far the log has advanced in each stage.
#[derive(Clone, Copy, Debug)]
pub struct PipelineStatus {
    pub committed_position: Position,
    pub last_position: Position,
    pub has_open_batch: bool,
}

/// The measured cost of each sequenced submission above the base class.
#[derive(Default)]
pub(super) struct WriterCosts(pub Vec<(WriterId, usize)>);

impl WriterCosts {
    pub fn record_cost(&mut self, writer_id: WriterId, cost: usize) {
        if self.0.len() < MAX_RECORD_COUNT {
            self.0.push((writer_id, cost));
        }
    }
}

/// An entry whose stages are timed.
#[derive(Clone, Copy, Debug)]
pub struct SampledEntry {
    pub position: Position,
    pub received_at: Instant,
    pub is_insert: bool,
}

#[derive(Default)]
pub(super) struct SampledEntries(pub Vec<SampledEntry>);

impl SampledEntries {
    /// `describe` gives the time at which the leader received the submission, and whether it is an insert.
    #[inline]
    pub fn record_entry(&mut self, position: Position, describe: impl FnOnce() -> (Option<Instant>, bool)) {
        if is_sampled(position)
            && self.0.len() < MAX_RECORD_COUNT
            && let (Some(received_at), is_insert) = describe()
        {
            self.0.push(SampledEntry { position, received_at, is_insert });
        }
    }
}
