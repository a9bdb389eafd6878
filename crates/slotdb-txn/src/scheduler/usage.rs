//! What a scheduler shows for monitoring. None of it affects a decision.

use slotdb_format::ids::{Position, WriterId};

/// Further costs are dropped until the driver takes them.
const MAX_WRITER_COSTS: usize = 4096;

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
        if self.0.len() < MAX_WRITER_COSTS {
            self.0.push((writer_id, cost));
        }
    }
}
