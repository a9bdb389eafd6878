//! The task of one client connection: decoding, permissions and validation.
//!
//! Whatever can be answered without state is answered here. A connection whose requests wait for the node's thread
//! is not read, and one that keeps sending yields to the others. Its writes and pings pass its reads that wait for a turn.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{self, Poll, ready};
use std::time::Duration;

use bytes::BytesMut;
use slotdb_cluster::{ClientClock, Input, ReceivedSubmission};
use slotdb_format::ids::{ConnectionId, RequestId};
use slotdb_format::model::{InvalidInput, Query, ReadRequest, Recency};
use slotdb_format::wire::v3::NodeAdapter;
use slotdb_format::wire::{
    ClientRequest, ClientResponse, Refusal, RequestError, RequestFrame, decode_request_frame, validate_application_name,
};
use slotdb_net::{Connection, FrameReader, NetError};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::STALL_TIMEOUT;
use super::named_filter::NamedFilter;
use super::rare_events::RareEvents;
use super::read_dispatcher::{ReadDispatcher, ReceivedRead};
use super::read_turns::ReadTurns;
use super::submissions::{CheckedSubmissions, SubmissionChecker};
use crate::Access;
use crate::budget::{Reservation, get_metered_bytes};
use crate::clients::{ReadAdmission, ReadKind, SharedOutput};
use crate::context::Context;
use crate::inputs::{Event, InputQuota, SizedEvent};
use crate::read_executor::{InlineBudget, MAX_INLINE_DURATION};
use crate::reads::FirstPoll;
use crate::security::Grant;
use crate::statistics::{ClientLabel, RequestMeter};

/// After handling this much, the task lets the other connections of its thread run.
const YIELD_BYTES: usize = 32 << 10;
/// How often a client that is uploading gets a pong. It is well below the silence after which a client pings.
const UPLOAD_PONG_INTERVAL: Duration = Duration::from_millis(20);
/// An incomplete frame must grow by this much in each [`STALL_TIMEOUT`], so that single bytes cannot keep its buffer.
const MIN_UPLOAD_BYTES: usize = 64 << 10;

thread_local! {
    /// Shared by the connections of a thread, so that an idle connection holds no buffer.
    static ARENA: RefCell<BytesMut> = RefCell::default();
}

#[derive(Debug, thiserror::Error)]
enum CloseReason {
    #[error(transparent)]
    Net(#[from] NetError),
    #[error(transparent)]
    Invalid(#[from] InvalidInput),
    #[error("the socket failed, the client does not read its responses, or the node disconnects it")]
    OutputFailed,
    #[error(
        "an incomplete frame grew by less than {MIN_UPLOAD_BYTES} bytes, or the output stayed blocked, for {STALL_TIMEOUT:?}"
    )]
    Stalled,
    #[error("the node is overloaded")]
    Overloaded,
    #[error("the token was removed, or its rights changed")]
    Revoked,
    #[error("the node has stopped")]
    Stopped,
}

pub async fn serve_client(
    context: &Arc<Context>,
    connection_id: ConnectionId,
    connection: Connection,
    grant: Grant,
    label: Arc<ClientLabel>,
    has_socket: bool,
) {
    let Grant { access, owner, granted_at, issue_time, revocation, .. } = grant;
    let (meter, response_meter) = context.statistics.create_meters(label);
    let filter = NamedFilter::for_access(context, connection_id, &access, owner);
    let output_filter = filter.clone().map(|filter| filter as _);
    let adapter = NodeAdapter::for_version(connection.protocol_version);
    let waker = poll_fn(|task| Poll::Ready(task.waker().clone())).await;
    // A token that all connections poll would make them contend for its lock.
    let tokens = [revocation.child_token(), context.client_cancellation.child_token()];
    let mut interruption = RareEvents::new(wait_for_interruption(tokens.clone()), waker.clone());
    let task_waker = waker.clone();
    // Without TLS the node listens only on loopback, where a byte costs less than its compression.
    let is_remote = has_socket && context.options.security.is_some();
    let quota = InputQuota::new(waker.clone(), context.clients.buffer_budget.clone());
    let output = context.clients.add_client(connection_id, connection.writer, waker, response_meter, output_filter);
    let dispatcher = Arc::new(ReadDispatcher {
        context: context.clone(),
        connection_id,
        output: output.clone(),
        filter: filter.clone(),
        quota: quota.clone(),
    });
    let mut client_connection = ClientConnection {
        context,
        connection_id,
        checker: SubmissionChecker::new(
            access.clone(),
            owner,
            context.options.tuning.get_min_separated_bytes(),
            context.runtimes.client.clone(),
        ),
        unconfirmed_grant_at: matches!(access, Access::Named { .. }).then_some((granted_at, issue_time)),
        access,
        filter,
        meter,
        client_clock: ClientClock::default(),
        pause_suspected_at: None,
        accepts_credit: false,
        is_subscribed: false,
        next_pong_at: None,
        quota,
        reader: connection.reader,
        output,
        adapter: adapter.clone(),
        input_reservation: Reservation::new(context.clients.buffer_budget.clone()),
        events: Vec::new(),
        first_read_at: None,
        has_frequent_read: false,
        inline_budget: &context.reads.inline_budgets[context.clients.get_shard_index(connection_id)],
        read_turns: has_socket.then(|| ReadTurns::new(dispatcher.clone())),
        dispatcher,
        input_bytes_at_check: None,
        sent_bytes_when_blocked: None,
    };
    client_connection.output.lock().adapter = adapter;
    client_connection.output.lock().compresses_results = is_remote;
    let session = poll_fn(|task| {
        while let Poll::Ready(result) = interruption.poll_if_woken() {
            result?;
            client_connection.check_progress()?;
            interruption = RareEvents::new(wait_for_interruption(tokens.clone()), task_waker.clone());
        }
        client_connection.poll_connection(task)
    });
    let Err(reason) = session.await;
    tracing::debug!(%connection_id, %reason, "a client connection closed");
}

/// Returns `Ok` when it is time to check the connection's progress.
async fn wait_for_interruption([revocation, cancellation]: [CancellationToken; 2]) -> Result<(), CloseReason> {
    tokio::select! {
        biased;
        () = revocation.cancelled() => Err(CloseReason::Revoked),
        () = cancellation.cancelled() => Err(CloseReason::Stopped),
        () = tokio::time::sleep(STALL_TIMEOUT) => Ok(()),
    }
}

struct ClientConnection<'a> {
    context: &'a Arc<Context>,
    connection_id: ConnectionId,
    access: Access,
    /// When a named token was granted and issued, until the node's state is known to be as recent.
    unconfirmed_grant_at: Option<(std::time::Instant, slotdb_format::time::Timestamp)>,
    filter: Option<Arc<NamedFilter>>,
    meter: RequestMeter,
    checker: SubmissionChecker,
    client_clock: ClientClock,
    /// Until the node has a later proof, no read is answered from its view.
    pause_suspected_at: Option<slotdb_format::time::Instant>,
    accepts_credit: bool,
    is_subscribed: bool,
    /// Set while the input ends in an incomplete frame.
    next_pong_at: Option<Instant>,
    quota: Arc<InputQuota>,
    reader: FrameReader,
    output: SharedOutput,
    adapter: Option<Arc<NodeAdapter>>,
    input_reservation: Reservation,
    /// The current run of frames, on its way to the node's thread.
    events: Vec<SizedEvent>,
    /// When the first read of the current run of frames was decoded.
    first_read_at: Option<std::time::Instant>,
    /// The connection is frequent, and one of those has not waited for a turn.
    has_frequent_read: bool,
    inline_budget: &'a InlineBudget,
    /// `None` for an in-process connection, which serves many callers and so may use all read threads.
    read_turns: Option<ReadTurns>,
    dispatcher: Arc<ReadDispatcher>,
    /// The size of the incomplete frame at the last check of the progress, if none has completed since.
    input_bytes_at_check: Option<usize>,
    /// The output's progress at that check, if it had unsent bytes.
    sent_bytes_when_blocked: Option<u64>,
}

impl ClientConnection<'_> {
    fn poll_connection(&mut self, task: &mut task::Context<'_>) -> Poll<Result<std::convert::Infallible, CloseReason>> {
        let mut handled_bytes = 0;
        loop {
            handled_bytes += self.handle_frames(task)?;
            let mut output = self.output.lock();
            // Sending a small result takes longer than finding it.
            let flushed_at = std::mem::take(&mut self.has_frequent_read).then(std::time::Instant::now);
            output.flush();
            flushed_at
                .into_iter()
                .for_each(|start| self.inline_budget.charge_interval(start, std::time::Instant::now()));
            if output.is_failed() {
                return Poll::Ready(Err(CloseReason::OutputFailed));
            }
            let is_backlogged = output.is_backlogged();
            drop(output);
            let input_bytes = self.reader.get_buffered_bytes() + self.checker.get_unchecked_bytes();
            if !self.input_reservation.resize(get_metered_bytes(input_bytes)) {
                return Poll::Ready(Err(CloseReason::Overloaded));
            }
            if handled_bytes >= YIELD_BYTES {
                // Unlike a plain wake-up, this also lets the runtime poll the other sockets first.
                ready!(pin!(tokio::task::yield_now()).poll(task));
            }
            if self.read_turns.as_ref().is_some_and(|turns| turns.poll_full(task)) {
                self.input_bytes_at_check = None;
                return Poll::Pending;
            }
            if is_backlogged || self.quota.is_exhausted() || self.checker.is_full() {
                return Poll::Pending;
            }
            // An incomplete TLS record buffers no bytes, and the subscription may be inside it.
            let is_uploading =
                self.reader.has_partial_frame() && (self.is_subscribed || self.reader.get_buffered_bytes() == 0);
            self.next_pong_at =
                is_uploading.then(|| self.next_pong_at.unwrap_or_else(|| Instant::now() + UPLOAD_PONG_INTERVAL));
            ready!(self.reader.poll_fill_buffer(task))?;
            self.report_upload();
        }
    }

    /// Called when bytes have arrived. On a slow link, the client's ping waits behind its requests for longer than
    /// its timeout, and it would send them all again to another node.
    fn report_upload(&mut self) {
        if self.next_pong_at.take_if(|time| *time <= Instant::now()).is_some() {
            // The client takes the first for the answer to that ping. Only a further one restarts its requests' timeouts.
            let mut output = self.output.lock();
            output.queue_response(&ClientResponse::Pong);
            output.queue_response(&ClientResponse::Pong);
        }
    }

    fn check_progress(&mut self) -> Result<(), CloseReason> {
        let output = self.output.lock();
        let sent_bytes = (output.get_queued_bytes() > 0).then(|| output.get_sent_bytes());
        let input_bytes = self.reader.get_buffered_bytes();
        let is_input_stalled = self.input_bytes_at_check.is_some_and(|bytes| input_bytes < bytes + MIN_UPLOAD_BYTES);
        if is_input_stalled || (sent_bytes.is_some() && sent_bytes == self.sent_bytes_when_blocked) {
            return Err(CloseReason::Stalled);
        }
        self.input_bytes_at_check = (sent_bytes.is_none() && input_bytes > 0).then_some(input_bytes);
        self.sent_bytes_when_blocked = sent_bytes;
        Ok(())
    }

    /// Handles every finished check, and the complete frames. Then takes the input queue's lock once. Returns the frames' size.
    fn handle_frames(&mut self, task: &mut task::Context<'_>) -> Result<usize, CloseReason> {
        self.first_read_at = None;
        let initial_bytes = self.reader.get_buffered_bytes();
        loop {
            let buffered_bytes = self.reader.get_buffered_bytes();
            let decode_body = |body: &[u8]| {
                ARENA.with_borrow_mut(|arena| match &self.adapter {
                    Some(adapter) => adapter.decode_request(body, arena),
                    None => decode_request_frame(body, arena),
                })
            };
            let Some(frame) = self.reader.decode_buffered_with(decode_body)? else { break };
            self.input_bytes_at_check = None;
            match frame {
                RequestFrame::Submit { submission, route, accepts_credit, is_never_stored } => {
                    self.accepts_credit |= accepts_credit;
                    let sample = self.meter.record_write(submission.get_id().writer_id);
                    let mut submission = ReceivedSubmission::new(submission, route);
                    submission.is_never_stored = is_never_stored;
                    self.checker.add_submission(submission, sample)
                }
                RequestFrame::Other(request) => {
                    self.handle_request(request, buffered_bytes - self.reader.get_buffered_bytes())?
                }
            }
        }
        let CheckedSubmissions { valid, failed } = self.checker.poll_checked(task).map_err(NetError::from)?;
        for (intent_id, error) in failed {
            self.dispatcher.count_refusal(&error);
            self.output.lock().queue_unfiltered_response(&ClientResponse::SubmitFailed { intent_id, error });
        }
        if !valid.is_empty() {
            let size_bytes = valid.iter().map(|submission| submission.get_byte_count()).sum();
            let (connection_id, accepts_credit) = (self.connection_id, self.accepts_credit);
            self.queue_input(Input::Submit { connection_id, accepts_credit, submissions: valid }, size_bytes)?;
        }
        if !self.events.is_empty() {
            self.context.inputs.push_client_events(self.events.drain(..));
        }
        self.read_turns.iter_mut().for_each(ReadTurns::queue_reads);
        let handled_bytes = initial_bytes - self.reader.get_buffered_bytes();
        self.meter.finish_frames(handled_bytes);
        Ok(handled_bytes)
    }

    fn handle_request(&mut self, request: ClientRequest, frame_bytes: usize) -> Result<(), CloseReason> {
        let (request_id, kind, result) = match &request {
            ClientRequest::Ping => {
                self.output.lock().queue_response(&ClientResponse::Pong);
                return Ok(());
            }
            &ClientRequest::ZonalStatus { request_id } => {
                let status = Box::new(self.context.zonal.get_status());
                self.output.lock().queue_response(&ClientResponse::ZonalStatus { request_id, status });
                return Ok(());
            }
            // A response is far larger than its request, so a client must read them.
            ClientRequest::Statistics { .. } | ClientRequest::Control { .. } if self.output.lock().is_backlogged() => {
                return Err(CloseReason::Overloaded);
            }
            ClientRequest::Statistics { request_id, writer_hashes } => {
                let statistics = Box::new(self.context.get_statistics(&self.access, writer_hashes));
                self.output.lock().queue_response(&ClientResponse::Statistics { request_id: *request_id, statistics });
                return Ok(());
            }
            &ClientRequest::Control { request_id, .. } if let Err(denial) = self.access.check_node_control() => {
                let result = Err(Refusal::PermissionDenied(denial).into());
                self.output.lock().queue_response(&ClientResponse::Control { request_id, result });
                return Ok(());
            }
            ClientRequest::WatchNodes | ClientRequest::Control { .. } | ClientRequest::CloseWatch { .. } => {
                return self.dispatch_request(request, frame_bytes);
            }
            &ClientRequest::ReportClock(client_time) => {
                let now = slotdb_store::read_monotonic_clock();
                let Some(duration) = self.client_clock.record_report(now, client_time) else { return Ok(()) };
                self.pause_suspected_at = Some(now);
                return self
                    .queue_input(Input::SuspectedPause { connection_id: self.connection_id, duration }, frame_bytes);
            }
            ClientRequest::SetApplicationName(name) => {
                validate_application_name(name)?;
                self.meter.set_application_name(name);
                return Ok(());
            }
            ClientRequest::Subscribe { .. } => {
                self.is_subscribed = true;
                return self.dispatch_request(request, frame_bytes);
            }
            ClientRequest::Submit { .. }
            | ClientRequest::SubmitWithTimeout { .. }
            | ClientRequest::AbortUnstored { .. } => {
                unreachable!("decode_request_frame returns a submission as bytes")
            }
            ClientRequest::OpenWatch { request_id, request, .. } if request.query.get_watch_position().is_none() => (
                *request_id,
                ReadKind::Other,
                Err(InvalidInput::new("the query of a watch must ask for changes").into()),
            ),
            ClientRequest::Read { request_id, request } | ClientRequest::OpenWatch { request_id, request, .. } => {
                let result = self.check_read(request);
                self.meter.record_read(result.is_ok().then_some(&request.query));
                let kind = match &request.query {
                    Query::Changes { .. } | Query::Watch(_) => ReadKind::Watch,
                    Query::WatchProgress => ReadKind::WatchProgress,
                    _ => ReadKind::Other,
                };
                (*request_id, kind, result)
            }
            ClientRequest::Status { request_id } => (*request_id, ReadKind::Other, Ok(())),
        };
        let request = match request {
            ClientRequest::Read { request, .. } if kind == ReadKind::Other && result.is_ok() => {
                self.handle_read(request_id, request, frame_bytes);
                return Ok(());
            }
            request => request,
        };
        let admission = self.output.lock().admit_read(request_id, kind, frame_bytes, true, None);
        let error = match (admission, result) {
            (ReadAdmission::Duplicate, _) => return Ok(()),
            (ReadAdmission::Admitted, Ok(())) => return self.dispatch_request(request, frame_bytes),
            (_, Err(error)) => error,
            (ReadAdmission::Refused, _) => Refusal::Overloaded.into(),
        };
        if let ClientRequest::Status { .. } = request {
            self.dispatcher.count_refusal(&error);
            // It has no error response.
            return Err(CloseReason::Overloaded);
        }
        self.dispatcher.refuse_read(request_id, error);
        Ok(())
    }

    fn handle_read(&mut self, request_id: RequestId, request: ReadRequest, frame_bytes: usize) {
        let now = std::time::Instant::now();
        let received_at = *self.first_read_at.get_or_insert(now);
        let pause_suspected_at = self.pause_suspected_at;
        let read = ReceivedRead { request_id, request, frame_bytes, received_at, pause_suspected_at };
        let has_time = |is_frequent: bool| {
            let is_light = || !is_frequent && self.output.lock().get_read_queue().account.is_light(now);
            now - received_at < MAX_INLINE_DURATION && self.inline_budget.is_available(now, is_light)
        };
        let started_read = match &mut self.read_turns {
            Some(turns) => turns.add_read(read, has_time),
            None => Some((read, if has_time(false) { FirstPoll::Now } else { FirstPoll::Deferred })),
        };
        let Some((read, first_poll)) = started_read else { return };
        self.pause_suspected_at.take_if(|suspected_at| self.context.reads.is_proved_after(*suspected_at));
        let is_frequent = self.read_turns.as_ref().is_some_and(ReadTurns::is_frequent);
        self.dispatcher.start_read(read, first_poll, is_frequent, &mut self.events);
        if first_poll == FirstPoll::Now {
            self.inline_budget.charge_interval(now, std::time::Instant::now());
            self.has_frequent_read |= is_frequent;
        }
    }

    fn check_read(&mut self, request: &ReadRequest) -> Result<(), RequestError> {
        self.access.check_query(&request.query).map_err(Refusal::PermissionDenied)?;
        self.filter.iter().try_for_each(|filter| filter.check_id_lookup(&request.query))?;
        request.validate()?;
        // In an older state, a name in the token's rights may belong to a table that was dropped before the grant.
        self.unconfirmed_grant_at
            .take_if(|(granted_at, issue_time)| self.context.reads.is_after_grant(*granted_at, *issue_time));
        let accepts_stale_state = request.query.get_watch_position().is_some()
            || request.consistency.get_rules().recency == Recency::Unpurged;
        if accepts_stale_state && self.unconfirmed_grant_at.is_some() {
            let cause = match self.context.serves_mirror() {
                true => format!(
                    "its mirror has no entry from {} ms or more after the token was issued; \
                     a write to the primary after that time ends this once the mirror has it",
                    slotdb_format::time::MAX_CLOCK_SKEW_MS
                ),
                false => "it has not caught up with the log since it loaded the token".to_owned(),
            };
            return Err(Refusal::Unavailable(cause).into());
        }
        Ok(())
    }

    fn dispatch_request(&mut self, request: ClientRequest, frame_bytes: usize) -> Result<(), CloseReason> {
        self.queue_input(Input::Client { connection_id: self.connection_id, request }, frame_bytes)
    }

    fn queue_input(&mut self, input: Input, size_bytes: usize) -> Result<(), CloseReason> {
        let quota = self.quota.take_share(size_bytes).ok_or(CloseReason::Overloaded)?;
        self.events.push((Event::ClientInput { input, quota }, size_bytes));
        Ok(())
    }
}

impl Drop for ClientConnection<'_> {
    fn drop(&mut self) {
        self.context.clients.remove_client(self.connection_id);
        self.context
            .inputs
            .push_client_events([(Event::Input(Input::ClientClosed(self.connection_id)), 0)].into_iter());
    }
}
