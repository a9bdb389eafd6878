//! The submissions of this node's clients, from arrival until their verdict is applied here.
//!
//! A pending submission is answered by the first of: its entry in an applied batch, or a lookup
//! that finds it already applied. Once the send window has room for it, it is sent to each new leader, and to the inbox when
//! its route or the leader's health calls for that. An abort is sent nowhere until the resolver releases it.

mod admission;
mod inbox_results;
mod pending;
mod queueing;
mod send_window;
mod shedding;

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use self::admission::Admission;
pub(super) use self::admission::MIN_LIMIT;
use self::pending::{InboxState, Pending};
use self::send_window::SendWindow;
use self::shedding::Shedding;
use super::abort_list::{AbortListReader, ListCheck};
use super::direct_path::DirectPath;
use super::effects::{Effects, Operation};
use super::inbox::{InboxWriter, SubmissionQueue, Submissions};
use super::pacing::Pacing;
use super::redirects::Redirects;
use super::replica::Replica;
use super::resolver::Resolver;
use super::{NodeConfig, Output};
use crate::collections::{HashMap, HashSet};
use crate::ids::{ConnectionId, IntentId};
use crate::log::Batch;
use crate::model::{self, InvalidInput, Route, SizedSubmission, Submission};
use crate::state::{DirectAdmission, IntentStatus, LoadRequest, LoadedRecords};
use crate::time::Instant;
use crate::wire::{ClientResponse, PeerMessage, Refusal, RequestError};

const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// The latency of a verdict that travels through the bucket in both directions, without queueing.
const INBOX_PATH_LATENCY: Duration = Duration::from_millis(400);
/// For this long after a change of leader, late answers are the backlog of the failover and show no overload.
const FAILOVER_DURATION: Duration = Duration::from_millis(1500);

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
    admission: Admission,
    window: SendWindow,
    limits_fixed_until: Instant,
    /// Submissions that wait for the send window, oldest first.
    waiting: VecDeque<IntentId>,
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
    landed: VecDeque<(ListCheck, Submissions)>,
    direct_path: DirectPath,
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
            admission: Admission::new(config.tuning.max_pending_intents),
            window: SendWindow::default(),
            limits_fixed_until: Instant(0),
            waiting: VecDeque::new(),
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

    /// Whether submissions wait here because the cluster has recently been too slow for them.
    pub fn is_throttled(&self, now: Instant) -> bool {
        !self.waiting.is_empty() && self.window.was_lowered_recently(now)
    }

    pub fn get_free_capacity(&self) -> usize {
        self.admission.get_limit().saturating_sub(self.pending.len())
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
                    pending.enter_window(now, &mut self.window);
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
                let submission = SizedSubmission::from(submission);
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
                });
                if is_abort || (self.waiting.is_empty() && self.window.is_open()) {
                    pending.enter_window(now, &mut self.window);
                    self.advance_pending(intent_id, &LoadedRecords::default(), replica, effects);
                } else {
                    self.waiting.push_back(intent_id);
                }
            }
        }
    }

    /// A failed load is tried again by the next sweep.
    pub fn handle_loaded(
        &mut self,
        intent_id: IntentId,
        loaded: Option<LoadedRecords>,
        replica: &mut Replica,
        effects: &mut Effects,
    ) {
        if let Some(pending) = self.pending.get_mut(&intent_id) {
            pending.is_loading = false;
        }
        if let Some(loaded) = loaded {
            self.advance_pending(intent_id, &loaded, replica, effects);
        }
    }

    fn advance_pending(
        &mut self,
        intent_id: IntentId,
        loaded: &LoadedRecords,
        replica: &mut Replica,
        effects: &mut Effects,
    ) {
        match self.route_pending(intent_id, loaded, replica) {
            Ok(None) => {}
            Ok(Some(response)) => self.finish_pending(intent_id, response, effects),
            Err(request) => {
                if let Some(pending) = self.pending.get_mut(&intent_id) {
                    pending.is_loading = true;
                    effects.start_load(Operation::LoadForIngress(intent_id), request);
                }
            }
        }
    }

    /// Starts each path that the submission should be on. Returns the final response, if there is one.
    fn route_pending(
        &mut self,
        intent_id: IntentId,
        loaded: &LoadedRecords,
        replica: &mut Replica,
    ) -> Result<Option<ClientResponse>, LoadRequest> {
        let Some(pending) =
            self.pending.get_mut(&intent_id).filter(|pending| pending.flight.is_some() && !pending.is_loading)
        else {
            return Ok(None);
        };
        let submission = pending.submission.clone();
        let direct_insert = match (&submission.intent.operation, pending.route) {
            (model::Operation::Insert(insert), Route::Direct) => Some(insert),
            (model::Operation::Insert(insert), Route::Auto) if self.direct_path.is_open(Route::Auto) => Some(insert),
            _ => None,
        };
        let is_direct_only = direct_insert.is_some() && pending.route == Route::Direct;
        let mut forward_once = |pending: &mut Pending| {
            if !std::mem::replace(&mut pending.is_forwarded, true) {
                self.forward_queue.push(submission.clone());
            }
        };
        // The leader ignores duplicates, so forwarding need not wait for the lookup.
        if !is_direct_only && !pending.is_withheld {
            forward_once(pending);
        }
        let fail = |error: InvalidInput| {
            Ok(Some(ClientResponse::SubmitFailed { intent_id, error: RequestError::Invalid(error) }))
        };
        if !pending.is_checked {
            match replica.state.get_intent_status(intent_id, loaded)? {
                IntentStatus::NotApplied => pending.is_checked = true,
                IntentStatus::Decided(verdict) => return Ok(Some(ClientResponse::Decided { intent_id, verdict })),
                IntentStatus::Settled => {
                    return fail(InvalidInput::new(format!(
                        "intent {intent_id} was already answered, and its verdict is no longer kept"
                    )));
                }
            }
        }
        if pending.is_withheld {
            self.resolver.add_id(intent_id);
            return Ok(None);
        }
        if pending.inbox_state != InboxState::Unused {
            return Ok(None);
        }
        match direct_insert.map(|insert| replica.state.admit_direct_insert(insert, loaded)).transpose()? {
            Some(DirectAdmission::Allowed) if self.direct_path.is_open(pending.route) => {
                pending.inbox_state = InboxState::Storing
            }
            Some(DirectAdmission::Invalid(error)) if !pending.is_forwarded => return fail(error),
            _ => {
                forward_once(pending);
                if self.health < LeaderHealth::Unreachable {
                    return Ok(None);
                }
                pending.inbox_state = InboxState::Queued;
            }
        }
        self.inbox.queue.push(submission);
        Ok(None)
    }

    fn finish_pending(&mut self, intent_id: IntentId, response: ClientResponse, effects: &mut Effects) {
        if let Some(pending) = self.pending.remove(&intent_id) {
            self.pending_bytes -= pending.submission.get_byte_count();
            self.admission.record_answer(pending.received_at);
            pending.flight.inspect(|flight| self.window.record_answer(flight.started_at, flight.charge_bytes));
            self.direct_path.record_answer(pending.received_at);
            pending.respond(response, effects);
        }
    }

    pub fn answer_batch(&mut self, batch: &Batch, effects: &mut Effects) {
        for (position, origin) in
            batch.iter_entries().filter_map(|(position, entry)| Some((position, entry.origin.as_ref()?)))
        {
            let intent_id = origin.intent_id;
            effects.counters.applied_intent_count += 1;
            if self.pending.contains_key(&intent_id) {
                self.finish_pending(
                    intent_id,
                    ClientResponse::Decided { intent_id, verdict: origin.to_verdict(position) },
                    effects,
                );
            }
        }
    }

    pub fn handle_closed(&mut self, connection_id: ConnectionId) {
        self.closed_connections.insert(connection_id);
        self.redirects.handle_closed(connection_id);
    }

    /// Sends another node's submissions to the leader once, with this node's own.
    pub fn relay_submissions(&mut self, submissions: Submissions) {
        submissions.into_iter().for_each(|submission| self.forward_queue.push(submission));
    }

    pub fn handle_leader_change(&mut self, now: Instant) {
        self.limits_fixed_until = now + FAILOVER_DURATION;
        self.forward_pending();
    }

    /// Sends everything in the send window again.
    pub fn forward_pending(&mut self) {
        let mut forwarded: Vec<&Pending> = self.pending.values().filter(|pending| pending.is_forwarded).collect();
        forwarded.sort_unstable_by_key(|pending| (pending.received_at, pending.submission.intent.id));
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

    /// `base_latency` is how long a verdict from a reachable leader takes now, without queueing.
    pub fn update_limits(&mut self, now: Instant, health: LeaderHealth, base_latency: Duration, node_count: usize) {
        if now < self.limits_fixed_until {
            return;
        }
        let base_latency = if health == LeaderHealth::Unreachable { INBOX_PATH_LATENCY } else { base_latency };
        self.admission.run_due_work(now, base_latency, node_count, self.pending.len());
        self.window.run_due_work(now, base_latency, node_count);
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
        self.direct_path.update_state(now, health, replica.get_staleness(now), self.pending.len(), is_pending);
        if (self.direct_path.is_open(Route::Auto) && !was_open)
            || (health == LeaderHealth::Unreachable && previous_health != health)
        {
            self.advance_matching(|pending| pending.inbox_state == InboxState::Unused, replica, effects);
        }
        while let Some(intent_id) = self.waiting.pop_front_if(|_| self.window.is_open()) {
            if let Some(pending) = self.pending.get_mut(&intent_id) {
                pending.enter_window(now, &mut self.window);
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
                pending.is_checked &= pending.submission.intent.operation != model::Operation::Abort;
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

    fn advance_matching(&mut self, predicate: impl Fn(&Pending) -> bool, replica: &mut Replica, effects: &mut Effects) {
        let intent_ids: Vec<IntentId> =
            self.pending.iter().filter(|(_, pending)| predicate(pending)).map(|(id, _)| *id).collect();
        for intent_id in intent_ids {
            self.advance_pending(intent_id, &LoadedRecords::default(), replica, effects);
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
                        pending.flight.inspect(|flight| self.window.record_drop(flight.charge_bytes));
                        return false;
                    };
                    pending.connection_id = other;
                }
                true
            });
        }
        self.waiting.retain(|intent_id| self.pending.contains_key(intent_id));
        self.inbox.retain_pending(|intent_id| self.pending.contains_key(intent_id));
    }
}
