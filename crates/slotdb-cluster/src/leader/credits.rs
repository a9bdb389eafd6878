//! The leader's credit limit: the cost that one connection may have unanswered in one size class.
//!
//! Every connection of every node has the same limit, so under overload those that use the most wait and the others do
//! not. Once in each round trip of a write, the limit moves toward the value at which the standing queue is
//! [`get_target_delay`]. A standing queue is the shortest delay of a round trip, so a stall or a burst is none.
//! See `journal/credits.md`.

use std::time::Duration;

use slotdb_format::time::Instant;
use slotdb_format::wire::{MAX_CREDIT_LIMIT, WRITE_OVERHEAD_COST};

use super::link_delay::MAX_LINK_DELAY;

/// What the leader has measured at one time.
#[derive(Clone, Copy)]
pub(super) struct LoadSample {
    /// How long the oldest submission has waited for the sequencer.
    pub sequencer_delay: Duration,
    pub link_delay: Duration,
    /// How long the oldest uncommitted batch has waited. It includes the queue of this node's link.
    pub store_wait: Duration,
    /// Checkpoints or costly submissions hold three quarters of the memory that they may.
    pub is_memory_low: bool,
}

pub(super) struct CreditControl {
    limit: usize,
    /// The latest round lowered `limit`.
    is_queue_standing: bool,
    round: Round,
}

struct Round {
    started_at: Instant,
    shortest_delay: Duration,
    /// The time of a commit without the queue of this node's link.
    longest_base_latency: Duration,
    /// The highest that any node has reported. `None` if no node has much load.
    largest_flow_cost: Option<usize>,
}

impl Round {
    fn new(started_at: Instant) -> Self {
        Self {
            started_at,
            shortest_delay: Duration::MAX,
            longest_base_latency: Duration::ZERO,
            largest_flow_cost: None,
        }
    }
}

/// It exceeds `MAX_LINK_DELAY`, so that a busy link loses the repeats of its slots before it loses writes.
fn get_target_delay(base_latency: Duration) -> Duration {
    MAX_LINK_DELAY + base_latency / 4
}

impl CreditControl {
    /// `limit` is the previous leader's, so a failover neither starts slowly nor ends the control of an overload.
    pub fn new(now: Instant, limit: usize) -> Self {
        Self { limit, is_queue_standing: false, round: Round::new(now) }
    }

    pub fn get_limit(&self) -> usize {
        self.limit
    }

    pub fn is_queue_standing(&self) -> bool {
        self.is_queue_standing
    }

    pub fn record_usage(&mut self, largest_flow_cost: usize) {
        self.round.largest_flow_cost = self.round.largest_flow_cost.max(Some(largest_flow_cost));
    }

    pub fn record_sample(&mut self, now: Instant, sample: LoadSample) {
        let round = &mut self.round;
        round.shortest_delay = round.shortest_delay.min(sample.sequencer_delay + sample.link_delay);
        round.longest_base_latency =
            round.longest_base_latency.max(sample.store_wait.saturating_sub(sample.link_delay));
        let (base_latency, target_delay) = (round.longest_base_latency, get_target_delay(round.longest_base_latency));
        let delay =
            if sample.is_memory_low { round.shortest_delay.max(target_delay * 2) } else { round.shortest_delay };
        if now - round.started_at < base_latency + delay.max(target_delay) {
            return;
        }
        let ratio = (base_latency + target_delay).div_duration_f64(base_latency + delay).clamp(0.5, 2.0);
        let limit = match std::mem::replace(round, Round::new(now)).largest_flow_cost {
            Some(largest_flow_cost) if ratio < 1.0 => self.limit.min(largest_flow_cost) as f64 * ratio,
            // The shortest delay of the next round does not show this increase yet, so it is halved.
            Some(_) => self.limit as f64 * (1.0 + ratio) / 2.0,
            None => self.limit as f64 * 2.0,
        };
        self.is_queue_standing = limit < self.limit as f64;
        self.limit = (limit.ceil() as usize).clamp(WRITE_OVERHEAD_COST, MAX_CREDIT_LIMIT);
        tracing::debug!(self.limit, ?base_latency, ?sample.sequencer_delay, ?sample.link_delay, ?delay, "a round of credit ended");
    }
}
