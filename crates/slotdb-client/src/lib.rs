//! The client's state machine: intent ids, resends, failover and read-your-writes.
//!
//! After each run of `start_request` and `handle_*` calls, and at the deadline, the driver calls
//! [`Client::handle_timeout`], drains [`Client::poll_output`], takes messages from
//! [`Client::poll_transmit`] while the socket accepts them, and then reads [`Client::get_deadline`].
//!
//! Invariants:
//! - A write is reported as refused or invalid only if no attempt can still be applied. An attempt
//!   exists from the moment `poll_transmit` returns it.
//! - An intent's `settled_below` is fixed when it is created, at or below every unsettled number
//!   of its writer. After an unknown outcome that writer id gets no new intent, so the verdict of
//!   the unknown one stays resolvable.
//! - A write moves to another intent id only if its writer is retired and no attempt of it can have been applied.
//! - An acknowledged insert is in the unfolded set or at or below the last position. A local read
//!   takes both at the same moment, when it is transmitted. A strong read waits for the fold instead.

mod coalescing;
mod discovery;
mod error;
mod intent_ids;
mod io;
mod link;
mod liveness;
mod log_only_ids;
mod pending;
mod placement;
mod rate_limiter;
mod responses;
mod send_queue;
mod sequential_map;
#[cfg(test)]
mod tests;
mod unfolded;
mod view;
mod watch_progress;
mod watches;
mod write_id;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use coalescing::Coalescer;
use discovery::Discovery;
pub use error::{ClientError, RefusalReason, UnavailabilityCode};
use intent_ids::IntentIds;
pub use io::{Acknowledgement, ClientConfig, ClientLimits, ClientOutput, CloseReason, Reply, Request, StartedRequest};
use link::Link;
use log_only_ids::LogOnlyIds;
#[doc(hidden)]
pub use pending::MAX_INTERRUPTION_COUNT;
use pending::{Body, PendingRequest, PendingRequests, PendingWrite, Phase};
use placement::Relocation;
pub use sequential_map::SequentialMap;
use slotdb_format::codec::get_encoded_size;
use slotdb_format::ids::{ConnectionId, IntentId, Position, RequestId, Sequence};
use slotdb_format::limits::{DEFAULT_TIMEOUT, MAX_UNFOLDED_BYTES, MAX_UNSETTLED_INTENTS};
use slotdb_format::model::{
    Consistency, Intent, InvalidInput, Operation, OwnInserts, Query, ReadRequest, ReadTimeouts, Route, Submission,
    Transaction,
};
use slotdb_format::time::Instant;
use slotdb_format::wire::{ClientRequest, DenialCode, WriteLimit, get_timeout_ms};
use slotdb_format::writer_day::WriterOwner;
use unfolded::UnfoldedInserts;
pub use view::ViewRows;
pub use watch_progress::{ReadLease, WatchProgress};
use watches::Watches;
pub use write_id::WriteId;

/// One stuck request keeps every later verdict of its writer in the state, so the client then takes a new writer id.
const MAX_UNSETTLED_PER_WRITER: u64 = MAX_UNSETTLED_INTENTS / 4;

pub struct Client {
    limits: ClientLimits,
    link: Link,
    discovery: Discovery,
    relocation: Relocation,
    coalescer: Coalescer,
    pending: PendingRequests,
    unfolded: UnfoldedInserts,
    watches: Watches,
    /// `WaitUntilFolded` requests, oldest first; some may have timed out.
    fold_waiters: VecDeque<RequestId>,
    /// Writes that are not queued until their attachment is small enough, oldest first.
    held_writes: VecDeque<RequestId>,
    intent_ids: IntentIds,
    log_only_ids: LogOnlyIds,
    /// The verdicts that the writer's record keeps once the newest intent is logged.
    unconfirmed_count: u64,
    next_request_id: RequestId,
    last_position: Position,
    /// When a part of a response last arrived, or a part of a request reached the node.
    download_time: Instant,
    /// The sum of the silences that have ended with an answered ping.
    responsive_duration: Duration,
    outputs: VecDeque<ClientOutput>,
}

impl Client {
    pub fn new(config: ClientConfig) -> Self {
        Self {
            limits: config.limits,
            link: Link::new(config.seed, config.node_count),
            discovery: Discovery::new(config.seed),
            relocation: Relocation::default(),
            coalescer: Coalescer::default(),
            pending: PendingRequests::default(),
            unfolded: UnfoldedInserts::new(config.limits.max_unfolded_bytes.min(MAX_UNFOLDED_BYTES)),
            watches: Watches::default(),
            fold_waiters: VecDeque::new(),
            held_writes: VecDeque::new(),
            intent_ids: IntentIds::new(config.seed, config.origin_time),
            log_only_ids: LogOnlyIds::default(),
            unconfirmed_count: 0,
            next_request_id: RequestId(0),
            last_position: Position(0),
            download_time: Instant::default(),
            responsive_duration: Duration::ZERO,
            outputs: VecDeque::new(),
        }
    }

    /// Tags the writer ids for the client's token, which a named token needs to use them.
    #[must_use]
    pub fn with_owner(mut self, owner: Option<WriterOwner>) -> Self {
        owner.into_iter().for_each(|owner| self.intent_ids.set_owner(owner));
        self
    }

    /// Accepts a request, which [`ClientOutput::Complete`] ends within `timeout`, but for [`Self::allow_slow_download`].
    pub fn start_request(
        &mut self,
        now: Instant,
        request: Request,
        timeout: Duration,
    ) -> Result<StartedRequest, ClientError> {
        if let Request::GetFoldVersions(inserts) = &request {
            let request_id = self.next_request_id;
            self.next_request_id = request_id.next();
            let versions = inserts.iter().map(|insert| self.unfolded.get_fold_version(insert)).collect();
            self.outputs.push_back(ClientOutput::Complete { request_id, result: Ok(Reply::FoldVersions(versions)) });
            return Ok(StartedRequest { request_id, intent_id: None });
        }
        if let Request::ResolveKeyed(intent_id) = request {
            self.log_only_ids.add_id(intent_id);
        }
        let is_new_intent = matches!(request, Request::Write { .. });
        if !is_new_intent {
            self.coalescer.end_wait();
        }
        self.intent_ids.advance_time(now);
        let (body, size_bytes) = self.create_body(request)?;
        let is_bulk = matches!(&body, Body::Write(write) if !write.is_urgent) && !self.pending.is_empty();
        let get_share = |limit| if is_bulk { send_queue::get_bulk_share(limit) } else { limit };
        if self.pending.get_waiting_count() >= get_share(self.limits.max_pending_requests)
            || self.pending.get_total_bytes() + size_bytes > get_share(self.limits.max_pending_bytes)
        {
            return Err(RefusalReason::QueueFull.into());
        }
        let unsettled_count = match &body {
            Body::Write(write) => write.submission.intent.count_unsettled(),
            _ => 0,
        };
        let is_fold_waiter = matches!(body, Body::WaitUntilFolded(_));
        let is_held =
            matches!(&body, Body::Write(write) if self.unfolded.is_too_large_to_attach(write.newest_unfolded));
        let is_held_read = match &body {
            Body::Read { request, selects_unfolded: true }
                if request.consistency.get_rules().own_inserts == OwnInserts::AwaitFold =>
            {
                self.unfolded.hold_read(self.next_request_id, &request.query, request.consistency)
            }
            _ => false,
        };
        let request = PendingRequest::new(body, size_bytes, now, now + timeout);
        let started = StartedRequest { request_id: self.next_request_id, intent_id: request.get_intent_id() };
        self.next_request_id = self.next_request_id.next();
        if is_new_intent {
            self.unconfirmed_count = unsettled_count + 1;
            self.intent_ids.advance_sequence();
            if unsettled_count >= MAX_UNSETTLED_PER_WRITER {
                self.intent_ids.replace_writer();
            }
        } else if let Some(original) = started.intent_id.and_then(|id| self.pending.find_by_intent(id, None)) {
            // Responses carry only the intent id, so a refusal of the abort cannot be told from one of the original.
            self.pending.mark_ambiguous(original);
        }
        self.pending.insert(started.request_id, request);
        if is_fold_waiter {
            self.fold_waiters.push_back(started.request_id);
            self.complete_fold_waiters();
        } else if is_held {
            self.pending.set_phase(started.request_id, Phase::Delayed(now + timeout));
            self.held_writes.push_back(started.request_id);
        } else if is_held_read {
            self.pending.set_phase(started.request_id, Phase::Delayed(now + timeout));
        }
        Ok(started)
    }

    /// Restarts a request's timeout whenever a part of a message crosses the connection, since it may wait behind that
    /// message. For a caller that cannot choose the size of a page, and would otherwise fail at every attempt.
    pub fn allow_slow_download(&mut self, request_id: RequestId) {
        if let Some(request) = self.pending.get_mut(request_id) {
            request.download_timeout = Some(request.get_deadline() - request.start);
            request.initial_responsive_duration = self.responsive_duration;
        }
    }

    /// Bytes have arrived that do not complete a response.
    pub fn handle_partial_response(&mut self, now: Instant) {
        self.download_time = now;
        self.link.get_liveness().into_iter().for_each(|liveness| liveness.record_transfer(now));
    }

    pub fn handle_connected(&mut self, now: Instant, connection_id: ConnectionId) {
        if self.is_current(connection_id) {
            self.link.handle_connected(now);
            self.pending.handle_connected(now);
        } else {
            self.handle_learned_connected(now, connection_id);
            self.handle_secondary_connected(now, connection_id);
        }
    }

    /// Part of a message has arrived, or a blocked write has advanced: the node is alive.
    pub fn handle_progress(&mut self, now: Instant, connection_id: ConnectionId) {
        self.end_silence(connection_id);
        if self.is_current(connection_id)
            && let Some(liveness) = self.link.get_liveness()
        {
            liveness.handle_activity(now, self.pending.send_queue.get_expected_latency());
        }
    }

    /// The current connection takes no more bytes, so its queued writes wait as they do for credit.
    pub fn handle_write_blocked(&mut self) {
        self.pending.send_queue.block_queued_writes();
    }

    pub fn handle_closed(&mut self, now: Instant, connection_id: ConnectionId, reason: CloseReason) {
        if self.link.get_silent_id() == Some(connection_id) {
            self.close_silent_connection();
        } else if self.is_current(connection_id) {
            self.handle_current_closed(now, reason);
        } else {
            self.handle_learned_closed(now, connection_id);
            self.handle_secondary_closed(connection_id);
        }
    }

    /// Does the work that is due: timeouts, retries, pings, failover and connecting.
    pub fn handle_timeout(&mut self, now: Instant) {
        while let Some(request_id) = self.pending.find_expired(now) {
            if !self.pending.restart_timeout(now, request_id, self.download_time) {
                self.expire_request(now, request_id);
            }
        }
        while let Some((_, request_id)) = self.pending.find_credit_deadline().filter(|(time, _)| *time <= now) {
            let is_read =
                self.pending.get_mut(request_id).is_some_and(|request| matches!(request.body, Body::Read { .. }));
            let reason =
                if is_read { RefusalReason::Overloaded } else { RefusalReason::LimitReached(WriteLimit::Credit) };
            self.fail_request(request_id, reason.into());
        }
        self.pending.send_queue.handle_timeout(now);
        self.complete_fold_waiters();
        self.release_held_writes();
        for request_id in self.unfolded.take_released_reads() {
            self.pending.set_phase(request_id, Phase::Queued);
        }
        self.pending.requeue_delayed(now);
        if self.link.get_silent_deadline() <= now {
            self.close_silent_connection();
        }
        if let Some(connection_id) = self.link.get_connection_id()
            && let Some(reason) = self.link.check_timeouts(now, self.pending.is_response_expected())
        {
            if !self.link.keep_silent_connection(now) {
                self.outputs.push_back(ClientOutput::Disconnect(connection_id));
            }
            self.handle_current_closed(now, CloseReason::Failed(reason.to_owned()));
        }
        self.advance_relocation(now);
        self.advance_watches(now);
        self.coalescer.handle_timeout(now);
        self.advance_discovery(now);
        if self.needs_connection() {
            self.outputs.extend(self.link.start_connection(now));
        }
    }

    /// Fails every request whose caller is waiting. Stored inserts are durable and are folded without the client.
    pub fn close(&mut self) {
        self.fail_waiting_requests(&RefusalReason::Closed);
    }

    /// The last message after [`Self::close`]: an empty transaction that confirms the verdicts received.
    /// It needs no response. `None` if the writer has at most one unconfirmed verdict, which the
    /// message would only replace, or was retired with an unknown outcome, which must stay resolvable.
    pub fn create_settlement(&self) -> Option<ClientRequest> {
        (self.unconfirmed_count > 1 && self.intent_ids.get_next_id().sequence > self.intent_ids.get_first_sequence())
            .then(|| {
                let intent = self.create_intent(Operation::Transaction(Transaction::default()));
                ClientRequest::Submit {
                    submission: Arc::new(Submission { unfolded: Vec::new(), intent }),
                    route: Route::Log,
                }
            })
    }

    pub fn poll_output(&mut self) -> Option<ClientOutput> {
        loop {
            match self.outputs.pop_front()? {
                ClientOutput::Complete { request_id, .. } if !self.watches.handle_completion(request_id) => {}
                output => return Some(output),
            }
        }
    }

    /// The next message for the open connection.
    pub fn poll_transmit(&mut self, now: Instant) -> Option<(ConnectionId, ClientRequest)> {
        let connection_id = self.link.get_connection_id().filter(|_| self.link.is_writable())?;
        if let Some(message) = self.link.poll_control_message().or_else(|| self.watches.poll_close(connection_id)) {
            return Some((connection_id, message));
        }
        if self.link.get_silent_id().is_some() {
            return None;
        }
        let request_id = self.pending.send_queue.find_sendable(now, self.limits.max_in_flight_requests);
        let request = request_id.and_then(|request_id| self.pending.get_mut(request_id));
        let is_read = request.is_some_and(|request| matches!(request.body, Body::Read { .. }));
        if let Some(report) = self.link.poll_clock_report(now, connection_id, is_read) {
            return Some((connection_id, report));
        }
        let request_id =
            self.coalescer.admit_request(now, request_id, self.pending.send_queue.get_in_flight_count())?;
        self.pending.mark_sent(now, request_id);
        let (message, size_bytes) = self.create_message(now, request_id);
        let expected_latency = self.pending.send_queue.get_expected_latency().unwrap_or_default();
        self.link.get_liveness()?.handle_sent(now, size_bytes, expected_latency);
        Some((connection_id, self.watches.convert_message(message)))
    }

    /// When to call [`Self::handle_timeout`]; [`Instant::NEVER`] for an idle client.
    pub fn get_deadline(&self) -> Instant {
        let link_deadline = self.link.get_deadline(self.needs_connection()).min(self.get_discovery_deadline());
        self.pending
            .get_deadline()
            .min(link_deadline)
            .min(self.link.get_silent_deadline())
            .min(self.relocation.get_deadline())
            .min(self.coalescer.get_deadline())
            .min(self.watches.get_deadline())
    }

    /// The highest position that this client has written, read or been given.
    pub fn get_last_position(&self) -> Position {
        self.last_position
    }

    pub fn advance_last_position(&mut self, position: Position) {
        self.last_position = self.last_position.max(position);
    }

    /// Whether [`Self::poll_transmit`] serves `connection_id`. Otherwise [`Self::poll_secondary_transmit`] does.
    pub fn is_current(&self, connection_id: ConnectionId) -> bool {
        self.link.get_connection_id() == Some(connection_id)
    }

    fn handle_current_closed(&mut self, now: Instant, reason: CloseReason) {
        if self.link.learned_address.is_some() && !self.link.is_writable() {
            self.discovery.delay_next_attempt(now);
        }
        self.cancel_relocation();
        if self.link.get_silent_id().is_none() {
            self.pending.requeue_in_flight();
        }
        if let Some(denial) = self.link.handle_closed(now, reason)
            && self.discovery.confirm_denial(now, &denial, self.link.handshake_duration)
        {
            self.fail_waiting_requests(&denial);
        }
    }

    /// `connection_id` has answered. If it is the silent connection or its replacement, the other is closed.
    fn end_silence(&mut self, connection_id: ConnectionId) {
        match self.link.get_silent_id() {
            Some(silent_id) if silent_id == connection_id => {
                self.outputs.extend(self.link.restore_silent_connection().map(ClientOutput::Disconnect));
            }
            Some(_) if self.is_current(connection_id) => self.close_silent_connection(),
            _ => {}
        }
    }

    fn close_silent_connection(&mut self) {
        self.outputs.extend(self.link.take_silent_id().map(ClientOutput::Disconnect));
        self.pending.requeue_in_flight();
    }

    fn release_held_writes(&mut self) {
        while let Some(&request_id) = self.held_writes.front() {
            if let Some(PendingRequest { body: Body::Write(write), .. }) = self.pending.get_mut(request_id)
                && self.unfolded.is_too_large_to_attach(write.newest_unfolded)
            {
                return;
            }
            self.pending.set_phase(request_id, Phase::Queued);
            self.held_writes.pop_front();
        }
    }

    fn create_intent(&self, operation: Operation) -> Intent {
        let id = self.intent_ids.get_next_id();
        let lowest_sequence = self.pending.find_lowest_sequence(id.writer_id);
        let settled_below = lowest_sequence.map_or(id.sequence, |lowest| lowest.min(id.sequence));
        Intent { id, settled_below, operation }
    }

    fn create_body(&self, request: Request) -> Result<(Body, usize), InvalidInput> {
        let create_write = |intent: Intent, route: Route| {
            let size_bytes = get_encoded_size(&intent);
            let newest_unfolded =
                self.unfolded.get_newest_request().filter(|_| !matches!(intent.operation, Operation::Insert(_)));
            let submission = Submission { unfolded: Vec::new(), intent };
            submission.validate()?;
            let submission = Arc::new(submission);
            Ok((
                Body::Write(PendingWrite {
                    is_urgent: submission.intent.operation.is_urgent(),
                    submission,
                    route,
                    is_ambiguous: false,
                    has_reservation: false,
                    has_attachment: false,
                    newest_unfolded,
                }),
                size_bytes,
            ))
        };
        match request {
            Request::Write { operation: Operation::Abort, .. } => {
                Err(InvalidInput::new("an abort needs the intent id to resolve"))
            }
            Request::Write { operation, route } => {
                let route = if matches!(operation, Operation::Insert(_)) { route } else { Route::Log };
                create_write(self.create_intent(operation), route)
            }
            Request::Resolve(id) | Request::ResolveKeyed(id) => create_write(create_abort(id), Route::Log),
            Request::Read { query, consistency, min_position, unfolded } => {
                let selects_unfolded = unfolded.is_none() && consistency.get_rules().own_inserts != OwnInserts::Omit;
                let (unfolded, timeouts) = (unfolded.unwrap_or_default(), ReadTimeouts::default());
                let request = ReadRequest { query, consistency, min_position, unfolded, timeouts };
                request.validate()?;
                let size_bytes = get_encoded_size(&request);
                Ok((Body::Read { request: Box::new(request), selects_unfolded }, size_bytes))
            }
            Request::Status => Ok((Body::Status, 0)),
            Request::Statistics { writer_hashes } => Ok((Body::Statistics { writer_hashes }, 0)),
            Request::Control(control) => Ok((Body::Control(control), 0)),
            Request::ZonalStatus => Ok((Body::ZonalStatus, 0)),
            Request::WaitUntilFolded => Ok((Body::WaitUntilFolded(self.unfolded.get_newest_request()), 0)),
            Request::GetFoldVersions(_) => unreachable!("it is completed without a body"),
        }
    }

    /// Builds the next attempt of a request and returns it with its approximate size.
    fn create_message(&mut self, now: Instant, request_id: RequestId) -> (ClientRequest, usize) {
        self.pending.record_attempt(now, request_id, self.download_time);
        let pending = self.pending.get_mut(request_id).expect("a queued request is in the table");
        let timeout_ms = get_timeout_ms(now, pending.get_deadline());
        let create_submit = |submission, route| ClientRequest::SubmitWithTimeout { timeout_ms, route, submission };
        let (is_stored, size_bytes) = (pending.is_stored(), pending.size_bytes);
        let read_timeouts = pending.get_read_timeouts(now, self.link.get_node_count());
        let is_denied = matches!(pending.last_refusal, Some(ClientError::Refused(RefusalReason::PermissionDenied(_))));
        let is_resolve_denial = |error: &mut ClientError| matches!(error, ClientError::Refused(RefusalReason::PermissionDenied(cause)) if cause.code == DenialCode::IdResolution);
        // Each denial causes one lookup, because the token may regain its rights.
        let needs_lookup = is_stored && pending.last_refusal.take_if(is_resolve_denial).is_some();
        match &mut pending.body {
            // The token has lost every write right.
            Body::Write(write) if needs_lookup => {
                let request = ReadRequest {
                    query: Query::IsDecided { intent_id: write.submission.intent.id },
                    consistency: Consistency::Local,
                    min_position: Position(0),
                    unfolded: Vec::new(),
                    timeouts: ReadTimeouts { total: DEFAULT_TIMEOUT, ..ReadTimeouts::default() },
                };
                (ClientRequest::Read { request_id, request }, 0)
            }
            // The token has lost its right to the table. A resolve needs none, and never aborts a stored insert.
            Body::Write(write) if is_stored && is_denied => {
                let submission = Submission { unfolded: Vec::new(), intent: create_abort(write.submission.intent.id) };
                (create_submit(Arc::new(submission), Route::Log), size_bytes)
            }
            // The insert is durable already; the resend only asks for its position.
            Body::Write(write) if is_stored => (create_submit(write.submission.clone(), Route::Log), size_bytes),
            Body::Write(write) => {
                let unfolded =
                    self.unfolded.select_for_write(&write.submission.intent.operation, write.newest_unfolded);
                if write.route != Route::Log && !write.has_reservation {
                    write.has_reservation = self.unfolded.try_reserve(size_bytes);
                }
                let route = if write.has_reservation && unfolded.is_empty() { write.route } else { Route::Log };
                let Intent { id, operation, .. } = &write.submission.intent;
                let is_unstored_abort = *operation == Operation::Abort && self.log_only_ids.contains(*id);
                let attached_bytes = get_encoded_size(&unfolded);
                write.has_attachment = !unfolded.is_empty();
                // The attachment is not kept with the request, whose size the limits have counted without it.
                let submission = match unfolded.is_empty() {
                    true => write.submission.clone(),
                    false => Arc::new(Submission { unfolded, intent: write.submission.intent.clone() }),
                };
                let message = match is_unstored_abort {
                    true => ClientRequest::AbortUnstored { timeout_ms, submission },
                    false => create_submit(submission, route),
                };
                (message, size_bytes + attached_bytes)
            }
            Body::Read { request, selects_unfolded } => {
                request.min_position = request.min_position.max(self.last_position);
                request.timeouts = read_timeouts;
                let mut attached_bytes = 0;
                if *selects_unfolded && request.consistency.get_rules().own_inserts == OwnInserts::Merge {
                    request.unfolded = self.unfolded.select_for_read(&request.query);
                    attached_bytes = get_encoded_size(&request.unfolded);
                }
                (ClientRequest::Read { request_id, request: ReadRequest::clone(request) }, size_bytes + attached_bytes)
            }
            Body::Status => (ClientRequest::Status { request_id }, 0),
            Body::Statistics { writer_hashes } => {
                (ClientRequest::Statistics { request_id, writer_hashes: writer_hashes.clone() }, 0)
            }
            Body::Control(control) => (ClientRequest::Control { request_id, control: control.to_owned() }, 0),
            Body::ZonalStatus => (ClientRequest::ZonalStatus { request_id }, 0),
            Body::WaitUntilFolded(_) => unreachable!("a fold waiter expires before it is queued"),
        }
    }
}

fn create_abort(id: IntentId) -> Intent {
    Intent { id, settled_below: Sequence(0), operation: Operation::Abort }
}
