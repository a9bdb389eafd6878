//! The two limits on a node's submissions. Admission bounds how many are pending, and refuses the rest.
//! The send window bounds how many of those have left the node, and keeps the rest waiting.

use std::collections::VecDeque;
use std::time::Duration;

use slotdb_format::ids::IntentId;
use slotdb_format::time::Instant;

use super::LeaderHealth;
use super::admission::{Admission, MIN_LIMIT};
use super::pending::{Flight, Pending};
use super::send_window::SendWindow;

/// The latency of a verdict that travels through the bucket in both directions, without queueing.
const INBOX_PATH_LATENCY: Duration = Duration::from_millis(400);
/// For this long after a change of leader, late answers are the backlog of the failover and show no overload.
const FAILOVER_DURATION: Duration = Duration::from_millis(1500);

pub(crate) struct FlowControl {
    admission: Admission,
    window: SendWindow,
    failover_until: Instant,
    /// Submissions that wait for the send window, oldest first. Some may no longer be pending.
    pub(super) waiting: VecDeque<IntentId>,
}

impl FlowControl {
    pub(super) fn new(max_pending_count: usize) -> Self {
        Self {
            admission: Admission::new(max_pending_count),
            window: SendWindow::default(),
            failover_until: Instant(0),
            waiting: VecDeque::new(),
        }
    }

    pub(super) fn get_pending_limit(&self) -> usize {
        self.admission.get_limit()
    }

    /// Whether a new submission may leave at once.
    pub(super) fn is_open(&self) -> bool {
        self.waiting.is_empty() && self.window.is_open()
    }

    /// Whether submissions wait because the cluster has recently been too slow for them.
    pub fn is_throttled(&self, now: Instant) -> bool {
        !self.waiting.is_empty() && self.window.was_lowered_recently(now)
    }

    /// Whether the leader was behind already, which an outage of the leader does not explain.
    pub(super) fn has_backlog(&self, now: Instant, pending_count: usize) -> bool {
        pending_count > MIN_LIMIT || self.window.was_lowered_recently(now)
    }

    /// Returns the next submission that may leave.
    pub(super) fn poll_waiting(&mut self) -> Option<IntentId> {
        self.waiting.pop_front_if(|_| self.window.is_open())
    }

    pub(super) fn start_flight(&mut self, now: Instant, pending: &mut Pending) {
        if pending.flight.is_none() {
            // An abort can wait long for the resolver, and must not keep other submissions out meanwhile.
            let byte_count = if pending.is_withheld { 0 } else { pending.submission.get_byte_count() };
            pending.flight = Some(Flight { started_at: now, charge_bytes: self.window.record_send(byte_count) });
            pending.sent_at = now;
        }
    }

    pub(super) fn record_answer(&mut self, pending: &Pending) {
        self.admission.record_answer(pending.received_at);
        if let Some(flight) = pending.flight {
            self.window.record_answer(flight.started_at, flight.charge_bytes);
        }
    }

    pub(super) fn record_drop(&mut self, pending: &Pending) {
        self.window.record_drop(pending.flight.map_or(0, |flight| flight.charge_bytes));
    }

    pub(super) fn record_leader_change(&mut self, now: Instant) {
        self.failover_until = now + FAILOVER_DURATION;
    }

    /// `base_latency` is how long a verdict from a reachable leader takes now, without queueing.
    pub fn update_limits(
        &mut self,
        now: Instant,
        health: LeaderHealth,
        base_latency: Duration,
        node_count: usize,
        pending_count: usize,
    ) {
        self.window.raise_limit(now);
        if now >= self.failover_until {
            let base_latency = if health == LeaderHealth::Unreachable { INBOX_PATH_LATENCY } else { base_latency };
            self.admission.run_due_work(now, base_latency, node_count, pending_count);
            self.window.run_due_work(now, base_latency, node_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit after 1 s in which every verdict takes 250 ms.
    fn get_limit_after_slow_verdicts(health: LeaderHealth, is_leader_new: bool) -> usize {
        let (mut flow, mut now) = (FlowControl::new(65_536), Instant(10_000_000));
        if is_leader_new {
            flow.record_leader_change(now);
        }
        for _ in 0..10 {
            now = now + Duration::from_millis(100);
            flow.admission.record_answer(now - Duration::from_millis(250));
            flow.update_limits(now, health, Duration::ZERO, 3, 0);
        }
        flow.get_pending_limit()
    }

    #[test]
    fn backlog_starts_above_the_lowest_admission_limit() {
        let flow = FlowControl::new(65_536);
        assert_eq!([MIN_LIMIT, MIN_LIMIT + 1].map(|count| flow.has_backlog(Instant(0), count)), [false, true]);
    }

    #[test]
    fn neither_the_inbox_path_nor_a_failover_is_taken_for_queueing() {
        assert_eq!(get_limit_after_slow_verdicts(LeaderHealth::Responsive, false), MIN_LIMIT);
        assert_eq!(get_limit_after_slow_verdicts(LeaderHealth::Unreachable, false), 65_536);
        assert_eq!(get_limit_after_slow_verdicts(LeaderHealth::Responsive, true), 65_536);
    }
}
