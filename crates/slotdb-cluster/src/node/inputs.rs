//! Passes each input of a node to the component that waits for it.

use std::sync::Arc;

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::ConnectionId;
use slotdb_format::model::{InvalidInput, Route};
use slotdb_format::store::StoreResponse;
use slotdb_format::time::{Instant, Now};
use slotdb_format::wire::{ClientRequest, ClientResponse};
use slotdb_log::{LogError, WriterEvent};
use slotdb_lsm::LoadError;
use slotdb_txn::LoadedRecords;

use super::Role;
use crate::Node;
use crate::follower::FollowerEvent;
use crate::ingress::write_runs::ReceivedSubmission;
use crate::leader::LeaderContext;
use crate::node::io::{CloseCause, Input, OperationId, PeerLink};
use crate::node::operation::{LeaseTag, Operation};
use crate::wire::{LINK_TIMEOUT, PeerMessage, STANDBY_PING_INTERVAL};

impl Node {
    pub(crate) fn dispatch_input(&mut self, now: Now, input: Input) -> Result<(), LogError> {
        let instant = now.instant;
        self.discount_own_stall(instant);
        self.clock.observe_clocks(now);
        if let Input::Submit { connection_id, .. }
        | Input::Client { connection_id, request: ClientRequest::Submit { .. } } = &input
        {
            self.advisor.record_submissions(*connection_id, &mut self.effects);
        }
        match input {
            Input::Client { connection_id, request } => self.handle_client_request(now, connection_id, request),
            Input::Submit { connection_id, accepts_credit, submissions } => self.ingress.handle_submissions(
                instant,
                (connection_id, accepts_credit),
                submissions,
                &mut self.replica,
                &mut self.effects,
            ),
            Input::ClientClosed(connection_id) => self.handle_client_closed(connection_id),
            Input::SuspectedPause { connection_id, duration } => {
                self.reads.add_pause(instant, connection_id, duration, &self.replica)
            }
            Input::Mirror(_) => unreachable!("`handle_mirror_input` takes it"),
            Input::PeerAccepted { link, protocol_version } => self.peer_versions.record_link(link, protocol_version),
            // Without an answer, the other node closes the link after its timeout.
            Input::Peer { link, .. } if self.is_link_refused(link) => {}
            Input::Peer { link, message: PeerMessage::RequestLogTime { requested_at } } => {
                if let Role::Leader(_) = self.role {
                    self.clock
                        .answer_request(instant, requested_at)
                        .for_each(|message| self.effects.send(link, message));
                }
                match (&self.role, link) {
                    (Role::Leader(_), PeerLink::Inbound(_)) => {
                        self.effects.send(link, PeerMessage::RequestLogTime { requested_at: instant })
                    }
                    (Role::Follower(_), PeerLink::Outbound(_)) => self
                        .effects
                        .send(link, PeerMessage::ClockVote { requested_at, instant, wall_clock: now.wall_clock }),
                    _ => {}
                }
            }
            Input::Peer { link, message: PeerMessage::ClockVote { requested_at, instant, wall_clock } } => {
                let is_other_machine =
                    self.clock.record_vote(now.instant, link, requested_at, Now { instant, wall_clock });
                if let (Role::Leader(_), PeerLink::Inbound(_), true) = (&self.role, link, is_other_machine) {
                    let (requested_at, Now { instant, wall_clock }) = (instant, now);
                    self.effects.send(link, PeerMessage::ClockVote { requested_at, instant, wall_clock });
                }
            }
            Input::Peer { message: PeerMessage::InheritedPeriod(period), .. } => self.clock.inherit_period(*period),
            Input::Peer { message: PeerMessage::LogTime { requested_at, time, store_time }, .. } => {
                if let Role::Follower(_) = self.role {
                    self.clock.record_leader_time(now, requested_at, time, store_time);
                }
            }
            Input::Peer { link, message: PeerMessage::ReportLoad(report) } => {
                if let Role::Leader(leader) = &mut self.role {
                    leader.record_queueing_delay(link, report.queueing_delay);
                }
                self.advisor.handle_report(instant, link, report, &mut self.effects)
            }
            Input::Peer { message: PeerMessage::AssignLoad(assignment), .. } => {
                self.advisor.handle_assignment(instant, assignment)
            }
            Input::Peer { message: PeerMessage::Reservation { request_number, reply }, .. } => {
                self.ingress.handle_reservation(request_number, reply, &mut self.effects)
            }
            Input::Peer { link, message } => {
                if let PeerMessage::NotLeader { is_deposed: true, .. } = message {
                    self.seal_wait.record_deposal();
                } else if let PeerMessage::Heartbeat(heartbeat) = &message {
                    self.directory.record_list(instant, &heartbeat.node_addresses, &mut self.effects);
                }
                self.handle_peer_message(instant, link, message)
            }
            // After a raise, the other node stops at its next read of the log.
            Input::PeerClosed { cause: CloseCause::OlderRelease, .. }
                if self.get_raised_version() == ClusterVersion::V4 =>
            {
                return Err(LogError::OlderRelease);
            }
            Input::PeerClosed { link, cause } => {
                self.peer_versions.outdated_links.remove(&link);
                match &mut self.role {
                    Role::Leader(leader) => leader.handle_closed(instant, link),
                    Role::Follower(follower) => follower.handle_closed(instant, link, cause),
                    Role::Stopped => {}
                }
            }
            Input::Store { operation_id, response } => self.handle_store_response(now, operation_id, response)?,
            Input::StoreClock(sample) => self.clock.record_store_sample(now, sample),
            Input::Loaded { operation_id, result } => self.handle_loaded(now, operation_id, result),
            Input::Scheduled { operation_id, report } => {
                if let Role::Leader(leader) = &mut self.role {
                    leader.handle_report(instant, (operation_id, report), &mut self.replica, &mut self.effects);
                }
            }
            Input::RetryRead(retry) => {
                self.reads.handle_retry((instant, &self.clock), *retry, &self.replica, &mut self.effects)
            }
            Input::Decoded(result) => self.replica.replay.handle_decoded(result),
            Input::SegmentBuilt(result) => self.ingress.get_segment_writer().handle_built(result),
            Input::Checkpoint(checkpoint) => self.replica.offer_checkpoint(checkpoint),
            Input::Shutdown => self.stop(Ok(())),
        }
        self.answer_committed();
        Ok(())
    }

    pub(super) fn handle_client_closed(&mut self, connection_id: ConnectionId) {
        self.advisor.handle_closed(connection_id);
        self.directory.handle_closed(connection_id);
        self.reads.handle_closed(connection_id);
        self.ingress.handle_closed(connection_id);
    }

    pub(crate) fn handle_client_request(&mut self, now: Now, connection_id: ConnectionId, request: ClientRequest) {
        let instant = now.instant;
        let (replica, effects) = (&mut self.replica, &mut self.effects);
        let min_value_bytes = self.config.tuning.get_min_separated_bytes();
        match request {
            ClientRequest::Submit { submission, route } => {
                let submissions = vec![ReceivedSubmission::from_decoded(&submission, route, u32::MAX, min_value_bytes)];
                self.ingress.handle_submissions(instant, (connection_id, false), submissions, replica, effects);
            }
            ClientRequest::SubmitWithTimeout { timeout_ms, route, submission } => {
                let submissions =
                    vec![ReceivedSubmission::from_decoded(&submission, route, timeout_ms, min_value_bytes)];
                self.ingress.handle_submissions(instant, (connection_id, true), submissions, replica, effects);
            }
            ClientRequest::AbortUnstored { timeout_ms, submission } => {
                let mut abort = ReceivedSubmission::from_decoded(&submission, Route::Log, timeout_ms, min_value_bytes);
                abort.is_never_stored = true;
                self.ingress.handle_submissions(instant, (connection_id, true), vec![abort], replica, effects);
            }
            ClientRequest::Read { request_id, request } => {
                let arrival = (instant, &self.clock);
                self.reads.handle_read(arrival, (connection_id, request_id), request, None, replica, effects);
            }
            ClientRequest::OpenWatch { request_id, request, window_bytes } => {
                let (arrival, id) = ((instant, &self.clock), (connection_id, request_id));
                self.reads.handle_read(arrival, id, request, Some(window_bytes), replica, effects);
            }
            ClientRequest::CloseWatch { request_id } => self.reads.close_watch(connection_id, request_id),
            ClientRequest::Status { request_id } => {
                let status = Box::new(self.get_status(now));
                self.effects.respond(connection_id, ClientResponse::Status { request_id, status });
            }
            ClientRequest::ZonalStatus { .. }
            | ClientRequest::Statistics { .. }
            | ClientRequest::ReportClock(_)
            | ClientRequest::SetApplicationName(_) => {
                unreachable!("the driver answers it")
            }
            ClientRequest::Subscribe { is_movable } => self.advisor.add_subscriber(connection_id, is_movable, effects),
            ClientRequest::Control { request_id, control } => {
                let result = self.handle_control(control).map_err(|reason| InvalidInput::new(reason).into());
                self.effects.respond(connection_id, ClientResponse::Control { request_id, result });
            }
            ClientRequest::WatchNodes => self.directory.add_watcher(connection_id, effects),
            ClientRequest::Ping => effects.respond(connection_id, ClientResponse::Pong),
        }
    }

    /// Time in which this node did not run says nothing about the other nodes.
    pub(crate) fn discount_own_stall(&mut self, now: Instant) {
        let delay = now - self.due_at;
        (self.ran_at, self.due_at) = (now, self.due_at.max(now));
        if delay >= self.timeouts.get_store_timeout() {
            self.effects.store_latency.discard_requests();
            self.own_access.resumed_at = now;
        }
        if delay >= LINK_TIMEOUT {
            self.peer_versions.restart_delay();
        }
        self.timeouts.record_delay(now, delay);
        // A busy node is always a little late, and must still notice a failure.
        let stall = delay.saturating_sub(STANDBY_PING_INTERVAL / 2);
        match &mut self.role {
            _ if stall.is_zero() => {}
            Role::Leader(leader) => leader.discount_own_stall(now, stall, &self.timeouts),
            Role::Follower(follower) => follower.discount_own_stall(now, stall, &self.timeouts),
            Role::Stopped => {}
        }
    }

    fn handle_peer_message(&mut self, now: Instant, link: PeerLink, message: PeerMessage) {
        let (replica, effects) = (&mut self.replica, &mut self.effects);
        if let PeerMessage::Ping { address, .. } = &message {
            self.timeouts.record_ping(now, address);
        }
        match (&mut self.role, link) {
            (Role::Leader(leader), PeerLink::Inbound(_)) => match message {
                // Only a follower's takeover ends this epoch. Two candidates would otherwise both step down.
                PeerMessage::TakingOver { address, started_below } if leader.is_own_follower(link, started_below) => {
                    self.step_down(now, WriterEvent::Deposed, Some(&address))
                }
                message => leader.handle_message(now, link, message, &self.timeouts, replica, effects),
            },
            (Role::Follower(follower), _) => {
                let Some(message) = replica.announcements.resolve_message(message) else { return };
                match follower.handle_message(now, (link, message), &mut self.timeouts, replica, effects) {
                    Some(FollowerEvent::LeaderChanged) => self.handle_leader_change(now),
                    Some(FollowerEvent::Barrier(barrier, keys)) => {
                        self.reads.handle_barrier(&barrier, &keys, &replica.state)
                    }
                    Some(FollowerEvent::Members(members)) => Arc::make_mut(&mut self.members).all = members,
                    Some(FollowerEvent::Forward(submissions)) => self.ingress.relay_submissions(submissions),
                    None => {}
                }
            }
            _ => {}
        }
    }

    fn handle_store_response(
        &mut self,
        now: Now,
        operation_id: OperationId,
        response: StoreResponse,
    ) -> Result<(), LogError> {
        self.effects.store_latency.record_response(now.instant, operation_id, &response);
        let Some(operation) = self.effects.finish_operation(operation_id) else { return Ok(()) };
        let instant = now.instant;
        if let Operation::Lease(LeaseTag::Read) | Operation::MirrorLease(LeaseTag::Read) = operation {
            self.clock.record_lease_response(&response, self.config.node_id);
        }
        match (operation, &mut self.role) {
            (Operation::ReadLog(tag), _) => self.replica.reader.handle_response(instant, tag, response)?,
            (Operation::WriteInbox(tag), _) => self.ingress.handle_inbox_response(instant, tag, &response),
            (Operation::WriteSegment(tag), _) => {
                self.report_mirrored_segment(tag, &response);
                self.ingress.get_segment_writer().handle_response(instant, tag, &response)
            }
            (Operation::ReadAbortList(tag), _) => self.ingress.abort_list.handle_response(instant, tag, response)?,
            (Operation::WriteReserved { request_number }, _) => {
                self.ingress.handle_reserved_put(request_number, &response)
            }
            (Operation::TimeLags(tag), _) => self.clock.handle_time_lags_response(tag, &response),
            (Operation::CheckLease, _) => self.clock.handle_lease_check(&response, self.config.node_id),
            (Operation::Retire(tag), _) => {
                self.ingress.retirements.handle_response(instant, tag, response, &mut self.ingress.abort_list)
            }
            (Operation::Resolve(tag), _) => {
                self.ingress.resolver.handle_response(instant, tag, response, &mut self.ingress.abort_list)
            }
            (Operation::MirrorLease(tag), _) if let Some(follower) = &mut self.mirroring.follower => {
                follower.handle_lease_response(instant, self.config.node_id, tag, response)
            }
            (Operation::Lease(tag), Role::Follower(follower)) => {
                follower.handle_lease_response(instant, (tag, response), &self.clock, &self.timeouts, &mut self.replica)
            }
            (Operation::ProbeAccess(reason, step), Role::Follower(follower)) => {
                follower.handle_probe_response((reason, step, response), &self.replica, &mut self.effects)
            }
            (Operation::Lead(tag), Role::Leader(leader)) => {
                let context = LeaderContext {
                    now,
                    replica: &mut self.replica,
                    clock: &mut self.clock,
                    timeouts: &self.timeouts,
                    effects: &mut self.effects,
                };
                if let Some(event) = leader.handle_store_response(tag, response, context)? {
                    self.step_down(instant, event, None);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_loaded(&mut self, now: Now, operation_id: OperationId, result: Result<LoadedRecords, LoadError>) {
        let loaded = result.inspect_err(|error| tracing::warn!(%error, "a load failed and will be retried")).ok();
        let (replica, effects) = (&mut self.replica, &mut self.effects);
        if loaded.is_none() {
            replica.handle_failed_load(now.instant, effects);
        }
        match effects.finish_operation(operation_id) {
            Some(Operation::LoadForIngress(intent_id)) => {
                self.ingress.handle_loaded(now.instant, intent_id, loaded, replica, effects)
            }
            Some(Operation::LoadWriterRecords) => replica.warm_writer_records(now.instant, loaded, effects),
            _ => {}
        }
    }
}
