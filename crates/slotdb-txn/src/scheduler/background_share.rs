//! When background steps run, and how much of each batch they fill. See `journal/background-work.md`.

use std::time::Duration;

use slotdb_format::time::{Instant, Timestamp};

use super::cost::EFFECT_COST;
use crate::{LoadRequest, Sequencer};

/// How often the node should send the log time to an idle scheduler, which then looks for background work.
pub const BACKGROUND_INTERVAL: Duration = Duration::from_millis(10);
/// Background entries get this cost in bytes and effects, which every node applies and checkpoints without delaying
/// other writes. They also get as much as the other entries cost. Reclaiming a row costs less than writing it, so it
/// keeps up with any write rate. See `journal/measured-cost.md`.
const COST_PER_MICROSECOND: u128 = 8;
/// The most that the rate gives to one batch. It adds little to a PUT.
const MAX_SHARE_COST: u128 = 256 << 10;
/// Multiplies both after a batch without other entries, unless checkpoints or the followers are behind.
const IDLE_FACTOR: usize = 6;

#[derive(Default)]
pub(super) struct BackgroundShare {
    pub is_memory_low: bool,
    due_at: Instant,
    /// What background steps have added to the open batch.
    open_cost: usize,
    opened_at: Instant,
    /// By how much the earlier batches exceeded their shares. One step can fill the share of many short batches.
    carried_cost: usize,
    was_idle: bool,
}

impl BackgroundShare {
    pub fn is_ready(&self, now: Instant, sequencer: &Sequencer) -> bool {
        self.due_at <= now && self.count_excess_cost(now, sequencer) == 0
    }

    fn count_excess_cost(&self, now: Instant, sequencer: &Sequencer) -> usize {
        let rate_cost = ((now - self.opened_at).as_micros() * COST_PER_MICROSECOND).min(MAX_SHARE_COST) as usize;
        let other_cost = count_open_cost(sequencer) - self.open_cost;
        let share_cost = other_cost + rate_cost * if self.was_idle { IDLE_FACTOR } else { 1 };
        (self.carried_cost + self.open_cost).saturating_sub(share_cost)
    }

    /// Returns the jobs to start.
    pub fn run_step(&mut self, now: Instant, time: Timestamp, sequencer: &mut Sequencer) -> Vec<LoadRequest> {
        let previous_cost = count_open_cost(sequencer);
        let step = sequencer.run_background_step(time);
        self.open_cost += count_open_cost(sequencer) - previous_cost;
        self.due_at = if step.has_more_work { now } else { now + BACKGROUND_INTERVAL };
        step.loads
    }

    pub fn record_finished_job(&mut self, now: Instant) {
        self.due_at = now;
    }

    /// Call it before `sequencer` closes the batch.
    pub fn record_closed_batch(&mut self, now: Instant, sequencer: &Sequencer, is_congested: bool) {
        // The next batch's share is subtracted from `carried_cost`, even if no other entry arrives.
        self.carried_cost = self.count_excess_cost(now, sequencer).min(MAX_SHARE_COST as usize);
        self.was_idle = !is_congested && count_open_cost(sequencer) == self.open_cost;
        (self.opened_at, self.open_cost) = (now, 0);
    }
}

fn count_open_cost(sequencer: &Sequencer) -> usize {
    sequencer.get_open_bytes() + sequencer.get_open_effect_count() * EFFECT_COST
}
