//! Decides which submissions a node accepts, and when each leaves it.
//!
//! Small and large submissions have separate lanes. Only the small one says anything about the cluster's load.
//! A submission is refused only for what its own connection has pending in its lane:
//!
//! - its oldest submission has waited too long for the send window, while the cluster was answering;
//! - it holds several times what is left of the node's limits;
//! - it holds several times the average while the state's memory is nearly full.
//!
//! See `journal/ingress.md`.

use std::time::Duration;

use slotdb_format::ids::{ConnectionId, IntentId};
use slotdb_format::time::Instant;
use slotdb_format::wire::{EncodedSubmission, MAX_SMALL_SUBMISSION_BYTES};

use super::lane::{AccountedUsage, Lane, Usage};
use crate::NodeTuning;
use crate::leader_view::LeaderHealth;

/// The latency of a verdict that travels through the bucket in both directions, without queueing.
const INBOX_PATH_LATENCY: Duration = Duration::from_millis(400);
/// For this long after a change of leader, late answers are the backlog of the failover and show no overload.
const FAILOVER_DURATION: Duration = Duration::from_millis(1500);
/// A submission may wait this long for the send window, plus the latency without queueing.
const WAIT_TOLERANCE: Duration = Duration::from_millis(150);
/// No wait is too long while a lane has fewer submissions than its node's share of this, or than `MIN_QUEUE_SHARE`.
const MIN_CLUSTER_QUEUE_COUNT: usize = 12_288;
const MIN_QUEUE_SHARE: usize = 512;
/// How many times the remaining capacity, or the average, one connection may hold.
const SHARE_FACTOR: usize = 4;

/// How much of `NodeTuning::max_memory_state_bytes` the state uses.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum MemoryPressure {
    Low,
    NearlyFull,
    Full,
}

pub(crate) struct FlowControl {
    limit: Usage,
    small: Lane,
    large: Lane,
    max_wait: Duration,
    min_queue_count: usize,
    /// The latest answer, and the first one after the latest outage.
    answered_at: Instant,
    answering_since: Instant,
    failover_until: Instant,
}

impl FlowControl {
    pub(super) fn new(tuning: &NodeTuning) -> Self {
        Self {
            limit: Usage { count: tuning.max_pending_intents, bytes: tuning.max_pending_bytes },
            small: Lane::default(),
            large: Lane::default(),
            max_wait: WAIT_TOLERANCE,
            min_queue_count: MIN_CLUSTER_QUEUE_COUNT,
            answered_at: Instant(0),
            answering_since: Instant(0),
            failover_until: Instant(0),
        }
    }

    /// The small submissions that are on their way through the cluster.
    pub fn get_in_flight_bytes(&self) -> usize {
        self.small.window.get_in_flight_bytes()
    }

    /// Whether submissions wait because the cluster has recently been too slow for them.
    pub fn is_throttled(&self, now: Instant) -> bool {
        self.small.has_waiting() && self.small.window.was_lowered_recently(now)
    }

    pub(super) fn has_pending(&self, connection_id: ConnectionId) -> bool {
        self.small.has_flow(connection_id) || self.large.has_flow(connection_id)
    }

    pub(super) fn may_admit(&self, connection_id: ConnectionId, byte_count: usize, pressure: MemoryPressure) -> bool {
        let is_large = byte_count > MAX_SMALL_SUBMISSION_BYTES;
        let lane = if is_large { &self.large } else { &self.small };
        let (usage, waiting_since) = lane.get_flow_state(connection_id);
        let get_wait = |since: Instant| self.answered_at - since.max(self.answering_since).max(self.failover_until);
        let is_queue_standing = lane.usage.count >= self.min_queue_count
            && waiting_since.is_some_and(|since| get_wait(since) > self.max_wait);
        let pending_bytes = self.small.usage.bytes + self.large.usage.bytes;
        let free_bytes = self.limit.bytes.saturating_sub(pending_bytes);
        let free_count = self.limit.count.saturating_sub(self.small.usage.count + self.large.usage.count);
        let has_capacity = usage.count < free_count.saturating_mul(SHARE_FACTOR)
            && usage.bytes < free_bytes.saturating_mul(SHARE_FACTOR)
            && (byte_count <= free_bytes / 2 || pending_bytes == 0);
        let has_memory = match pressure {
            MemoryPressure::Low => true,
            MemoryPressure::NearlyFull => {
                let average_bytes = lane.usage.bytes / lane.get_flow_count().max(1);
                !is_large && usage.bytes <= (average_bytes * SHARE_FACTOR).max(MAX_SMALL_SUBMISSION_BYTES)
            }
            MemoryPressure::Full => false,
        };
        has_capacity && has_memory && !is_queue_standing
    }

    /// The result has a flight if the submission may leave at once. Otherwise `poll_waiting` returns it later.
    pub(super) fn add_submission(
        &mut self,
        now: Instant,
        connection_id: ConnectionId,
        submission: &EncodedSubmission,
    ) -> AccountedUsage {
        let mut charge = AccountedUsage {
            connection_id,
            byte_count: submission.get_byte_count(),
            flight: None,
            is_acknowledged: false,
        };
        let lane = self.get_lane(&charge);
        if lane.add_submission(now, connection_id, submission.get_id(), charge.byte_count) || submission.is_abort() {
            // An abort can wait long for the resolver, and must not keep other submissions out meanwhile.
            let byte_count = if submission.is_abort() { 0 } else { charge.byte_count };
            charge.flight = Some(lane.start_flight(now, connection_id, byte_count));
        }
        charge
    }

    /// The next submission that may leave. The caller passes it to `start_flight` if it is still pending.
    pub(super) fn poll_waiting(&mut self) -> Option<IntentId> {
        self.small.poll_waiting().or_else(|| self.large.poll_waiting())
    }

    pub(super) fn start_flight(&mut self, now: Instant, charge: &mut AccountedUsage) {
        if charge.flight.is_none() {
            charge.flight = Some(self.get_lane(charge).start_flight(now, charge.connection_id, charge.byte_count));
        }
    }

    /// The submission is a direct insert, and its client has been told that it is stored.
    pub(super) fn record_acknowledgement(&mut self, charge: &mut AccountedUsage) {
        charge.is_acknowledged = true;
        self.get_lane(charge).record_acknowledgement(charge.connection_id);
    }

    /// The submission's entry has been applied. An answer from a lookup says nothing about the way to the leader.
    pub(super) fn record_answer(&mut self, now: Instant, charge: &AccountedUsage) {
        // An overloaded cluster may answer in bursts, and the time between them is no outage.
        if now - self.answered_at > self.max_wait && !self.small.window.was_lowered_recently(now) {
            self.answering_since = now;
        }
        self.answered_at = now;
        if let Some(flight) = &charge.flight {
            self.get_lane(charge).window.record_answer(flight);
        }
    }

    pub(super) fn remove_submission(&mut self, charge: &AccountedUsage) {
        self.get_lane(charge).remove_submission(charge);
    }

    pub(super) fn record_leader_change(&mut self, now: Instant) {
        self.failover_until = now + FAILOVER_DURATION;
    }

    pub(super) fn extend_failover(&mut self, now: Instant) {
        if now < self.failover_until {
            self.record_leader_change(now);
        }
    }

    /// `base_latency` is how long a verdict from a reachable leader takes now, without queueing.
    pub fn update_limits(&mut self, now: Instant, health: LeaderHealth, base_latency: Duration, node_count: usize) {
        let base_latency = if health == LeaderHealth::Unreachable { INBOX_PATH_LATENCY } else { base_latency };
        self.max_wait = WAIT_TOLERANCE + base_latency;
        self.min_queue_count = (MIN_CLUSTER_QUEUE_COUNT / node_count.max(3)).max(MIN_QUEUE_SHARE);
        for lane in [&mut self.small, &mut self.large] {
            lane.window.raise_limit(now);
            if now >= self.failover_until {
                lane.update_window(now, base_latency, node_count);
            }
        }
    }

    fn get_lane(&mut self, charge: &AccountedUsage) -> &mut Lane {
        if charge.byte_count > MAX_SMALL_SUBMISSION_BYTES { &mut self.large } else { &mut self.small }
    }
}

#[cfg(test)]
mod tests;
