//! Moves the client to another node when its own advises that.
//!
//! A secondary connection asks the other nodes for their advice, one at a time, while requests still use the current
//! one. When a node accepts, the two connections swap roles, and the old one stays open until its requests are
//! answered. So a move delays no request and resends none, unless the old node is cut off from the leader or fails.
//!
//! Invariants:
//! - A secondary connection exists only while the current one is open.
//! - A request that is in flight on a connection that closes is marked ambiguous and queued again.

use std::time::Duration;

use slotdb_format::ids::{ConnectionId, RequestId};
use slotdb_format::time::Instant;
use slotdb_format::wire::{Advice, ClientRequest, ClientResponse, Placement};

use super::link::Node;
use super::liveness::Liveness;
use super::pending::{Body, PendingRequest, Phase};
use super::{Client, ClientError, ClientOutput, RefusalReason};

/// Bounds the handshakes that one piece of advice causes in a large cluster. The node repeats its advice.
const MAX_PROBE_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct Relocation {
    secondary: Option<(ConnectionId, Secondary)>,
    /// The nodes that may still be asked because of the latest advice.
    remaining_probe_count: usize,
    /// That advice was [`Placement::Leave`].
    is_leaving: bool,
    /// All probes so far, so that each search continues where the previous one ended.
    probe_count: usize,
}

enum Secondary {
    Probe {
        node: Node,
        started_at: Instant,
        deadline: Instant,
        step: ProbeStep,
    },
    /// `request_ids` were in flight on it when it was replaced.
    Draining {
        liveness: Box<Liveness>,
        request_ids: Vec<RequestId>,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ProbeStep {
    Connecting,
    Connected,
    Subscribed,
}

impl Relocation {
    pub fn get_deadline(&self) -> Instant {
        match &self.secondary {
            None => Instant::NEVER,
            Some((_, Secondary::Probe { deadline, .. })) => *deadline,
            Some((_, Secondary::Draining { liveness, .. })) => liveness.get_deadline(),
        }
    }

    fn find_secondary(&mut self, connection_id: ConnectionId) -> Option<&mut Secondary> {
        self.secondary.as_mut().filter(|(id, _)| *id == connection_id).map(|(_, secondary)| secondary)
    }
}

impl Client {
    /// The next message for the connection that is not current.
    pub fn poll_secondary_transmit(&mut self) -> Option<(ConnectionId, ClientRequest)> {
        let (connection_id, secondary) = self.relocation.secondary.as_mut()?;
        match secondary {
            Secondary::Probe { step: step @ ProbeStep::Connected, .. } => {
                *step = ProbeStep::Subscribed;
                Some((*connection_id, ClientRequest::Subscribe { is_movable: true }))
            }
            Secondary::Probe { .. } => None,
            Secondary::Draining { liveness, .. } => {
                liveness.take_queued_ping().then_some((*connection_id, ClientRequest::Ping))
            }
        }
    }

    /// `advice` is from the current connection.
    pub(super) fn handle_advice(&mut self, advice: Advice) {
        self.coalescer.send_interval = advice.send_interval;
        if matches!(advice.placement, Placement::Leave | Placement::Move) {
            self.relocation.is_leaving = advice.placement == Placement::Leave;
            self.relocation.remaining_probe_count = (self.link.get_node_count() - 1).min(MAX_PROBE_COUNT);
        }
    }

    pub(super) fn handle_secondary_connected(&mut self, now: Instant, connection_id: ConnectionId) {
        if let Some(Secondary::Probe { step, deadline, .. }) = self.relocation.find_secondary(connection_id) {
            (*step, *deadline) = (ProbeStep::Connected, now + self.link.get_connect_timeout());
        }
    }

    /// Returns whether `response` must be handled like one of the current connection.
    pub(super) fn handle_secondary_response(
        &mut self,
        now: Instant,
        connection_id: ConnectionId,
        response: &ClientResponse,
    ) -> bool {
        let is_leaving = self.relocation.is_leaving;
        match (self.relocation.find_secondary(connection_id), response) {
            (Some(Secondary::Probe { node, started_at, .. }), ClientResponse::Advice(advice)) => {
                if advice.placement == Placement::Join || (is_leaving && advice.placement == Placement::Stay) {
                    let (node, liveness) = (node.clone(), Liveness::new(now - *started_at));
                    self.switch_connection(connection_id, node, liveness);
                    return true;
                }
                self.close_secondary();
                false
            }
            (Some(Secondary::Draining { liveness, .. }), response) => {
                liveness.handle_activity(now, Some(Duration::ZERO));
                match response {
                    ClientResponse::Pong => {
                        let silence = liveness.handle_pong(now);
                        self.record_pong(now, silence);
                    }
                    ClientResponse::Advice(Advice { placement: Placement::Leave, .. }) => self.leave_secondary(),
                    ClientResponse::Advice(_)
                    | ClientResponse::CreditLimit(_)
                    | ClientResponse::CreditLimits(_)
                    | ClientResponse::RateLimits(_)
                    | ClientResponse::Nodes(_) => {}
                    _ => {
                        liveness.end_transfer();
                        return true;
                    }
                }
                false
            }
            _ => false,
        }
    }

    pub(super) fn handle_secondary_closed(&mut self, connection_id: ConnectionId) {
        if let Some((_, Secondary::Draining { request_ids, .. })) =
            self.relocation.secondary.take_if(|(id, _)| *id == connection_id)
        {
            self.requeue_requests(request_ids);
        }
    }

    pub(super) fn cancel_relocation(&mut self) {
        self.close_secondary();
        self.relocation.remaining_probe_count = 0;
    }

    /// Closes a secondary connection that is done or silent, and starts the next probe.
    pub(super) fn advance_relocation(&mut self, now: Instant) {
        let must_leave = self.relocation.is_leaving && self.relocation.remaining_probe_count > 0;
        let is_done = match &mut self.relocation.secondary {
            None => false,
            Some((_, Secondary::Probe { deadline, .. })) => *deadline <= now,
            Some((_, Secondary::Draining { liveness, request_ids })) => {
                let mut is_answered = |id: &mut RequestId| !self.pending.get_mut(*id).is_some_and(|r| r.is_in_flight());
                while request_ids.pop_if(&mut is_answered).is_some() {}
                request_ids.is_empty() || must_leave || !liveness.check_responsive(now, self.link.get_ping_timeout())
            }
        };
        if is_done {
            self.close_secondary();
        }
        let relocation = &mut self.relocation;
        if relocation.secondary.is_none() && relocation.remaining_probe_count > 0 {
            let connection_id = self.link.allocate_connection_id();
            let node = self.link.select_other_node(relocation.probe_count, self.discovery.get_addresses());
            relocation.remaining_probe_count -= 1;
            relocation.probe_count += 1;
            let deadline = now + self.link.get_connect_timeout();
            let probe = Secondary::Probe { node: node.clone(), started_at: now, deadline, step: ProbeStep::Connecting };
            relocation.secondary = Some((connection_id, probe));
            self.outputs.push_back(match node {
                Node::Given(node_index) => ClientOutput::Connect { connection_id, node_index },
                Node::Learned(address) => ClientOutput::ConnectLearned { connection_id, address },
            });
        }
    }

    fn switch_connection(&mut self, connection_id: ConnectionId, node: Node, liveness: Liveness) {
        let (old_id, liveness) = self.link.replace_connection(connection_id, node, Box::new(liveness));
        let request_ids = self.pending.find_requests(PendingRequest::is_in_flight);
        self.relocation.secondary = Some((old_id, Secondary::Draining { liveness, request_ids }));
        self.relocation.remaining_probe_count = 0;
        // The draining writes still count.
        self.pending.send_queue.inherit_credit_limits();
        self.pending.send_queue.inherit_rate_limits();
        if self.relocation.is_leaving {
            self.leave_secondary();
        }
    }

    /// Resends the requests of the replaced connection, except the reads that a node has refused as unavailable. The node
    /// that is cut off may be the only one that can read their objects.
    fn leave_secondary(&mut self) {
        let Some((_, Secondary::Draining { request_ids, .. })) = &mut self.relocation.secondary else { return };
        let is_kept = |request: &PendingRequest| {
            matches!(request.body, Body::Read { .. })
                && matches!(request.last_refusal, Some(ClientError::Refused(RefusalReason::Unavailable(_))))
        };
        let is_resent = |id: &mut RequestId| !self.pending.get_mut(*id).is_some_and(|request| is_kept(request));
        let resent_ids = Vec::from_iter(request_ids.extract_if(.., is_resent));
        if request_ids.is_empty() {
            self.close_secondary();
        }
        self.requeue_requests(resent_ids);
    }

    fn requeue_requests(&mut self, request_ids: Vec<RequestId>) {
        for request_id in request_ids {
            if self.pending.get_mut(request_id).is_some_and(|request| request.is_in_flight()) {
                self.pending.mark_ambiguous(request_id);
                self.pending.set_phase(request_id, Phase::Queued);
            }
        }
    }

    fn close_secondary(&mut self) {
        if let Some((connection_id, _)) = self.relocation.secondary {
            self.outputs.push_back(ClientOutput::Disconnect(connection_id));
            self.handle_secondary_closed(connection_id);
        }
    }
}
