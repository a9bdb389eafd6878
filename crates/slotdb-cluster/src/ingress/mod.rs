//! The submissions of this node's clients, from arrival until their verdict is applied here.
//!
//! A pending submission is answered by the first of: its entry in an applied batch, or a lookup
//! that finds it already applied. From when the send window has room for it until then, it is sent to each
//! new leader, and to the inbox when its route or the leader's health calls for that. An abort is sent
//! nowhere until the resolver releases it.

mod admission;
mod flow_control;
mod inbox_results;
mod key_checks;
mod log_probe;
mod pending;
mod queueing;
mod routing;
mod send_window;
mod shedding;

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use slotdb_format::collections::{HashMap, HashSet};
use slotdb_format::ids::{ConnectionId, IntentId, Position};
use slotdb_format::log::{Batch, StoredVerdict};
use slotdb_format::model::{self, Route, Submission};
use slotdb_format::time::Instant;
use slotdb_format::wire::{ClientResponse, EncodedSubmission, Refusal, SubmissionGroup};
use slotdb_txn::{LoadedRecords, Snapshot, State};

use self::flow_control::FlowControl;
use self::key_checks::KeyChecks;
use self::pending::{InboxState, Pending};
use self::shedding::Shedding;
use super::abort_list::{AbortListReader, ListCheck};
use super::direct_path::DirectPath;
use super::effects::Effects;
use super::inbox::{InboxWriter, SubmissionQueue};
use super::pacing::Pacing;
use super::redirects::Redirects;
use super::replica::Replica;
use super::resolver::Resolver;
use super::verdict_job::send_verdict;
use super::{NodeConfig, Output};
use crate::wire::PeerMessage;

const SWEEP_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum LeaderHealth {
    #[default]
    Responsive,
    /// A failover may be in progress: `auto` inserts also take the direct path.
    Unresponsive,
    /// Everything is queued in the inbox.
    Unreachable,
}

pub(super) struct Ingress {
    pub flow: FlowControl,
    max_pending_bytes: usize,
    pending: HashMap<IntentId, Pending>,
    pending_bytes: usize,
    closed_connections: HashSet<ConnectionId>,
    health: LeaderHealth,
    forward_queue: SubmissionQueue,
    is_forward_due: bool,
    forwarded_at: Instant,
    fold_requests: VecDeque<PeerMessage>,
    inbox: InboxWriter,
    /// Landed inbox objects, each with the check of the abort list that its acknowledgements wait for.
    landed: VecDeque<(ListCheck, SubmissionGroup)>,
    direct_path: DirectPath,
    pub key_checks: KeyChecks,
    pub abort_list: AbortListReader,
    pub resolver: Resolver,
    pub redirects: Redirects,
    pub shedding: Shedding,
    swept_at: Instant,
}

impl Ingress {
    pub fn new(config: &NodeConfig) -> Self {
        // Finding the latest version now keeps that search out of the first acknowledgement.
        let mut abort_list = AbortListReader::default();
        abort_list.request_check();
        Self {
            flow: FlowControl::new(config.tuning.max_pending_intents),
            max_pending_bytes: config.tuning.max_pending_bytes,
            pending: HashMap::default(),
            pending_bytes: 0,
            closed_connections: HashSet::default(),
            health: LeaderHealth::default(),
            forward_queue: SubmissionQueue::default(),
            is_forward_due: false,
            forwarded_at: Instant(0),
            fold_requests: VecDeque::new(),
            inbox: InboxWriter::new(config.node_id),
            landed: VecDeque::new(),
            direct_path: DirectPath::new(config.tuning.max_fold_delay),
            key_checks: KeyChecks::default(),
            abort_list,
            resolver: Resolver::default(),
            redirects: Redirects::default(),
            shedding: Shedding::default(),
            swept_at: Instant(0),
        }
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending.len()
    }

    pub fn get_free_capacity(&self) -> usize {
        self.flow.get_pending_limit().saturating_sub(self.pending.len())
    }

    pub fn handle_submit(
        &mut self,
        now: Instant,
        connection_id: ConnectionId,
        submission: Arc<Submission>,
        route: Route,
        replica: &mut Replica,
        effects: &mut Effects,
    ) {
        let intent_id = submission.intent.id;
        let is_abort = submission.intent.operation == model::Operation::Abort;
        let is_full = self.get_free_capacity() == 0 || self.pending_bytes >= self.max_pending_bytes;
        match self.pending.entry(intent_id) {
            Entry::Occupied(mut occupied) => {
                let pending = occupied.get_mut();
                if pending.connection_id != connection_id && !pending.other_connections.contains(&connection_id) {
                    pending.other_connections.push(connection_id);
                }
                if is_abort && !pending.is_withheld {
                    // The resolver needs a verdict, so nobody is told `Stored` from here on.
                    pending.route = Route::Log;
                    self.flow.start_flight(now, pending);
                    if pending.inbox_state != InboxState::Unused {
                        pending.inbox_state = InboxState::Queued;
                    }
                    self.forward_queue.push(pending.submission.clone());
                    pending.is_forwarded = true;
                } else if pending.inbox_state == InboxState::Stored {
                    effects.respond(connection_id, ClientResponse::Stored { intent_id });
                }
            }
            Entry::Vacant(_) if self.shedding.take_refusal(now, connection_id) => {
                let error = Refusal::Unavailable("it leads, and its followers have more capacity".to_owned()).into();
                effects.respond(connection_id, ClientResponse::SubmitFailed { intent_id, error });
            }
            Entry::Vacant(_) if is_full || replica.is_memory_full() => {
                effects.counters.refusal_count += 1;
                effects.respond(
                    connection_id,
                    ClientResponse::SubmitFailed { intent_id, error: Refusal::Overloaded.into() },
                );
            }
            Entry::Vacant(_) if self.redirects.take_redirect(now, connection_id) => {
                let error = Refusal::Unavailable("it cannot reach the leader".to_owned()).into();
                effects.respond(connection_id, ClientResponse::SubmitFailed { intent_id, error });
            }
            Entry::Vacant(vacant) => {
                let submission = EncodedSubmission::from(&*submission);
                self.pending_bytes += submission.get_byte_count();
                let pending = vacant.insert(Pending {
                    submission,
                    route,
                    connection_id,
                    other_connections: Vec::new(),
                    received_at: now,
                    flight: None,
                    sent_at: now,
                    is_forwarded: false,
                    is_withheld: is_abort,
                    is_checked: false,
                    is_loading: false,
                    inbox_state: InboxState::Unused,
                    admitted_position: Position(0),
                    barrier: None,
                });
                if is_abort || self.flow.is_open() {
                    self.flow.start_flight(now, pending);
                    self.advance_pending(intent_id, &LoadedRecords::default(), replica, effects);
                } else {
                    self.flow.waiting.push_back(intent_id);
                }
            }
        }
    }

    fn take_answered(&mut self, intent_id: IntentId) -> Option<Pending> {
        let pending = self.pending.remove(&intent_id)?;
        self.pending_bytes -= pending.submission.get_byte_count();
        self.flow.record_answer(&pending);
        self.direct_path.record_answer(pending.received_at);
        Some(pending)
    }

    /// `get_snapshot` gives the state that a rejection's row is read from.
    fn answer_with_verdict(
        &mut self,
        intent_id: IntentId,
        verdict: &StoredVerdict,
        get_snapshot: impl Fn() -> Snapshot,
        effects: &mut Effects,
    ) {
        let Some(pending) = self.take_answered(intent_id) else { return };
        for &connection_id in pending.other_connections.iter().chain([&pending.connection_id]) {
            send_verdict(connection_id, intent_id, verdict, &get_snapshot, effects);
        }
    }

    /// `state` has applied `batch`, and has installed no checkpoint since.
    pub fn answer_batch(&mut self, batch: &Batch, state: &State, effects: &mut Effects) {
        for (position, origin) in
            batch.iter_entry_refs().filter_map(|(position, entry)| Some((position, entry.get_origin()?)))
        {
            let intent_id = origin.intent_id;
            effects.counters.applied_intent_count += 1;
            if self.pending.contains_key(&intent_id) {
                let get_snapshot =
                    || state.get_snapshot_at(position).expect("no checkpoint passes an unanswered batch");
                self.answer_with_verdict(intent_id, &origin.to_stored_verdict(position), get_snapshot, effects);
            }
        }
    }

    pub fn handle_closed(&mut self, connection_id: ConnectionId) {
        self.closed_connections.insert(connection_id);
        self.redirects.handle_closed(connection_id);
    }

    /// Sends another node's submissions to the leader once, with this node's own.
    pub fn relay_submissions(&mut self, submissions: SubmissionGroup) {
        submissions.into_iter().for_each(|submission| self.forward_queue.push(submission));
    }

    pub fn handle_leader_change(&mut self, now: Instant) {
        // A node that has just started has no backlog, and its first load may be an overload.
        if !self.pending.is_empty() {
            self.flow.record_leader_change(now);
        }
        self.forward_pending();
    }

    /// Sends everything in the send window again.
    pub fn forward_pending(&mut self) {
        let mut forwarded: Vec<&Pending> = self.pending.values().filter(|pending| pending.is_forwarded).collect();
        forwarded.sort_unstable_by_key(|pending| (pending.received_at, pending.submission.get_id()));
        for pending in forwarded {
            self.forward_queue.push(pending.submission.clone());
        }
    }

    /// Looks every id up again, after the state has skipped entries.
    pub fn recheck_pending(&mut self, replica: &mut Replica, effects: &mut Effects) {
        self.pending.values_mut().for_each(|pending| pending.is_checked = false);
        self.advance_matching(|_| true, replica, effects);
    }

    pub fn poll_forward(&mut self) -> Option<PeerMessage> {
        let submissions = if self.is_forward_due { self.forward_queue.take_group() } else { None };
        submissions
            .map(|submissions| PeerMessage::Forward { submissions, inbox_name: None })
            .or_else(|| self.fold_requests.pop_front())
    }

    pub fn set_timeout_margin(&mut self, margin: Duration) {
        self.direct_path.timeout_margin = margin;
    }

    pub fn run_due_work(
        &mut self,
        now: Instant,
        health: LeaderHealth,
        pacing: Pacing,
        replica: &mut Replica,
        effects: &mut Effects,
    ) {
        self.acknowledge_landed(now, replica, effects);
        self.disconnect_waiting_clients(now, effects);
        let (was_open, previous_health) = (self.direct_path.is_open(Route::Auto), self.health);
        self.health = health;
        let is_pending = |intent_id: &IntentId| self.pending.contains_key(intent_id);
        let has_backlog = self.flow.has_backlog(now, self.pending.len());
        self.direct_path.update_state(now, health, replica.get_staleness(now), has_backlog, is_pending);
        if (self.direct_path.is_open(Route::Auto) && !was_open)
            || (health == LeaderHealth::Unreachable && previous_health != health)
        {
            self.advance_matching(|pending| pending.inbox_state == InboxState::Unused, replica, effects);
        }
        while let Some(intent_id) = self.flow.poll_waiting() {
            if let Some(pending) = self.pending.get_mut(&intent_id) {
                self.flow.start_flight(now, pending);
                self.advance_pending(intent_id, &LoadedRecords::default(), replica, effects);
            }
        }
        if now - self.swept_at >= SWEEP_INTERVAL {
            self.swept_at = now;
            self.drop_abandoned();
            // A direct insert is forwarded too by now, in case this node has lost only the store.
            for pending in self.pending.values_mut().filter(|pending| pending.is_resend_due(now)) {
                pending.sent_at = now;
                // A writer can settle a refused id without any entry that would answer its resolver.
                pending.is_checked &= !pending.submission.is_abort();
                if pending.is_forwarded || pending.inbox_state == InboxState::Storing {
                    pending.is_forwarded = true;
                    self.forward_queue.push(pending.submission.clone());
                }
            }
            let is_unrouted = |pending: &Pending| {
                let needs_inbox = !pending.is_forwarded || health == LeaderHealth::Unreachable;
                !pending.is_checked || (needs_inbox && pending.inbox_state == InboxState::Unused)
            };
            self.advance_matching(is_unrouted, replica, effects);
        }
        self.key_checks.run_due_work(now, &replica.reader.tail, &mut self.pending, effects);
        self.release_aborts(now, replica, effects);
        self.abort_list.run_due_work(now, effects);
        self.inbox.run_due_work(now, pacing.inbox_interval, effects);
        self.is_forward_due =
            !self.forward_queue.is_empty() && effects.is_due(now, self.forwarded_at + pacing.forward_interval);
        if self.is_forward_due {
            self.forwarded_at = now;
        }
    }

    fn disconnect_waiting_clients(&mut self, now: Instant, effects: &mut Effects) {
        let waiting = self.pending.values().filter(|pending| pending.inbox_state != InboxState::Stored);
        for connection_id in self.redirects.take_disconnects(now, waiting.map(|pending| pending.connection_id), effects)
        {
            effects.push(Output::DisconnectClient(connection_id));
            self.handle_closed(connection_id);
        }
    }

    fn drop_abandoned(&mut self) {
        let closed = std::mem::take(&mut self.closed_connections);
        if !closed.is_empty() {
            self.pending.retain(|_, pending| {
                pending.other_connections.retain(|connection_id| !closed.contains(connection_id));
                // An acknowledged row counts against the direct path until it is folded, with or without its client.
                if closed.contains(&pending.connection_id) && pending.inbox_state != InboxState::Stored {
                    let Some(other) = pending.other_connections.pop() else {
                        self.pending_bytes -= pending.submission.get_byte_count();
                        self.flow.record_drop(pending);
                        return false;
                    };
                    pending.connection_id = other;
                }
                true
            });
        }
        self.flow.waiting.retain(|intent_id| self.pending.contains_key(intent_id));
        self.inbox.retain_pending(|intent_id| self.pending.contains_key(intent_id));
    }
}
