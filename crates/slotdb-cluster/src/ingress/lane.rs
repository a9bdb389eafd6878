//! Shares one send window among connections.
//!
//! A connection may always fill its equal share of the window. The rest of the window goes to the others in turn.
//! A connection's own unanswered bytes never exceed the window, even if later submissions have overtaken them. So a
//! connection that sends too much, or whose verdicts are slow, waits only behind its own submissions.

use std::collections::VecDeque;
use std::time::Duration;

use slotdb_format::collections::HashMap;
use slotdb_format::ids::{ConnectionId, IntentId};
use slotdb_format::time::Instant;

use super::send_window::{InFlightRecord, SendWindow};

#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub count: usize,
    pub bytes: usize,
}

/// What a pending submission counts against.
pub(super) struct AccountedUsage {
    pub connection_id: ConnectionId,
    pub byte_count: usize,
    /// `None` while it waits for the send window.
    pub flight: Option<InFlightRecord>,
    pub is_acknowledged: bool,
}

/// The pending submissions of one connection in one lane.
#[derive(Default)]
struct Flow {
    usage: Usage,
    /// How many of them are direct inserts that the client no longer waits for.
    acknowledged_count: usize,
    /// The sum of the charges of those that have been sent.
    sent_bytes: usize,
    /// The others with their arrival times, oldest first. Some may no longer be pending.
    waiting: VecDeque<(Instant, IntentId)>,
}

#[derive(Default)]
pub(super) struct Lane {
    pub window: SendWindow,
    pub usage: Usage,
    flows: HashMap<ConnectionId, Flow>,
    /// The flows with waiting submissions, in turn. One moves to `blocked` until the next answer or limit.
    ready: VecDeque<ConnectionId>,
    blocked: VecDeque<ConnectionId>,
}

impl Lane {
    pub fn get_flow_count(&self) -> usize {
        self.flows.len()
    }

    pub fn has_flow(&self, connection_id: ConnectionId) -> bool {
        self.flows.contains_key(&connection_id)
    }

    pub fn record_acknowledgement(&mut self, connection_id: ConnectionId) {
        self.flows.get_mut(&connection_id).expect("a pending submission has a flow").acknowledged_count += 1;
    }

    pub fn has_waiting(&self) -> bool {
        !self.ready.is_empty() || !self.blocked.is_empty()
    }

    /// The connection's usage, and the arrival time of its oldest waiting submission.
    pub fn get_flow_state(&self, connection_id: ConnectionId) -> (Usage, Option<Instant>) {
        let get_state = |flow: &Flow| (flow.usage, flow.waiting.front().map(|(received_at, _)| *received_at));
        self.flows.get(&connection_id).map(get_state).unwrap_or_default()
    }

    /// Counts a new submission. Returns whether it may be sent at once; otherwise `poll_waiting` returns it later.
    pub fn add_submission(
        &mut self,
        now: Instant,
        connection_id: ConnectionId,
        intent_id: IntentId,
        byte_count: usize,
    ) -> bool {
        let is_first_in_turn = self.ready.is_empty();
        let flow_count = self.flows.len();
        let flow = self.flows.entry(connection_id).or_default();
        for usage in [&mut self.usage, &mut flow.usage] {
            (usage.count, usage.bytes) = (usage.count + 1, usage.bytes + byte_count);
        }
        if flow.waiting.is_empty() {
            if flow.may_send(&self.window, flow_count, is_first_in_turn) {
                return true;
            }
            self.ready.push_back(connection_id);
        }
        flow.waiting.push_back((now, intent_id));
        false
    }

    /// The next submission that may be sent.
    pub fn poll_waiting(&mut self) -> Option<IntentId> {
        while let Some(connection_id) = self.ready.pop_front() {
            let flow_count = self.flows.len();
            let Some(flow) = self.flows.get_mut(&connection_id).filter(|flow| !flow.waiting.is_empty()) else {
                continue;
            };
            if !flow.may_send(&self.window, flow_count, true) {
                self.blocked.push_back(connection_id);
                continue;
            }
            self.ready.extend((flow.waiting.len() > 1).then_some(connection_id));
            return flow.waiting.pop_front().map(|(_, intent_id)| intent_id);
        }
        None
    }

    /// `connection_id` has a submission of `byte_count` bytes in this lane.
    pub fn start_flight(&mut self, now: Instant, connection_id: ConnectionId, byte_count: usize) -> InFlightRecord {
        let flight = self.window.record_send(now, byte_count);
        self.flows.get_mut(&connection_id).expect("a pending submission has a flow").sent_bytes += flight.charge_bytes;
        flight
    }

    pub fn remove_submission(&mut self, charge: &AccountedUsage) {
        let &AccountedUsage { connection_id, byte_count, ref flight, is_acknowledged } = charge;
        let flow = self.flows.get_mut(&connection_id).expect("a pending submission has a flow");
        for usage in [&mut self.usage, &mut flow.usage] {
            (usage.count, usage.bytes) = (usage.count - 1, usage.bytes - byte_count);
        }
        flow.acknowledged_count -= usize::from(is_acknowledged);
        if let Some(flight) = flight {
            flow.sent_bytes -= flight.charge_bytes;
            self.window.end_flight(flight);
        }
        if flow.usage.count == 0 {
            self.flows.remove(&connection_id);
        }
        self.unblock_flows();
    }

    pub fn update_window(&mut self, now: Instant, base_latency: Duration, node_count: usize) {
        let previous_bytes = self.window.get_limit_bytes();
        let sent_sizes = self.flows.values().map(|flow| flow.sent_bytes);
        let has_majority_flow =
            || self.flows.len() > 1 && sent_sizes.clone().max() > Some(sent_sizes.sum::<usize>() / 4 * 3);
        self.window.run_due_work(now, base_latency, node_count, has_majority_flow);
        if self.window.get_limit_bytes() > previous_bytes {
            self.unblock_flows();
        }
    }

    fn unblock_flows(&mut self) {
        if !self.blocked.is_empty() {
            self.blocked.append(&mut self.ready);
            std::mem::swap(&mut self.blocked, &mut self.ready);
        }
    }
}

impl Flow {
    /// `is_first_in_queue` says that no other flow waits for the unused part of `window`.
    fn may_send(&self, window: &SendWindow, flow_count: usize, is_first_in_queue: bool) -> bool {
        let limit_bytes = window.get_limit_bytes();
        self.sent_bytes * flow_count < limit_bytes
            || (is_first_in_queue && window.is_open() && self.sent_bytes < limit_bytes)
    }
}
