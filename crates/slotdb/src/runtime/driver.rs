//! The task that connects the client state machine to callers, its sockets and a timer.
//!
//! Requests that are ready together share one write. An idle client has no deadline. A step that has emptied its sources
//! is not repeated, so a request costs one step and its response another.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};

use futures::future::{BoxFuture, MaybeDone, maybe_done};
use slotdb_client::{Client, ClientOutput, CloseReason, RefusalReason, SequentialMap};
use slotdb_format::codec::DecodeError;
use slotdb_format::collections::HashMap;
use slotdb_format::ids::{ConnectionId, DatabaseId, IntentId, Position, RequestId};
use slotdb_format::limits::MAX_FRAME_BYTES;
use slotdb_format::model::InvalidInput;
use slotdb_format::time::{Instant, MAX_TIMER_DURATION};
use slotdb_format::wire::v3::ClientAdapter;
use slotdb_format::wire::{
    CLOCK_REPORT_PROTOCOL_VERSION, ClientRequest, ClientResponse, UndecodedPage, decode_client_response,
    decompress_response,
};
use slotdb_net::{Connection, FrameReader, FrameWriter, NetError};
use tokio::sync::oneshot;

use super::command::{Command, CommandReceiver, Completion};
use super::connector::{Handshake, HandshakeResult, Reactor};
use super::survey::Survey;
use super::timer::Timer;
use super::watch_channel::{WatchEvent, WatchSender};
use super::watch_state::WatchStatePublisher;
use super::{Connector, generate_random};

/// No further request is encoded while this much is unwritten. It stays in the state machine,
/// where a failover does not make it ambiguous.
const MAX_UNWRITTEN_BYTES: usize = 64 << 10;
/// A burst of requests does not keep the driver from its sockets.
const MAX_COMMANDS_PER_STEP: usize = 1024;

pub(super) struct Driver {
    client: Client,
    connector: Arc<Connector>,
    reactor: Reactor,
    /// Updated before a caller gets its reply; callers may also raise it.
    last_position: Arc<AtomicU64>,
    commands: CommandReceiver,
    command_buffer: VecDeque<Command>,
    /// By request id.
    responders: SequentialMap<Responder>,
    watch_senders: HashMap<RequestId, WatchSender>,
    watch_state: WatchStatePublisher,
    /// Several exist while the client moves to another node, or tries learned ones.
    sockets: Vec<Socket>,
    /// A socket has opened since the last comparison with the database that the client is bound to.
    has_unchecked_socket: bool,
    /// By node index, the oldest connection attempt that timed out. It continues beside later attempts, so that
    /// a name lookup or a handshake may take as long as the caller's timeout.
    slow_attempts: HashMap<usize, MaybeDone<BoxFuture<'static, HandshakeResult>>>,
    /// Random at first, and different for each connection attempt.
    first_address_index: usize,
    survey: Survey,
    origin: tokio::time::Instant,
    timer: Timer,
    is_closed: bool,
}

struct Responder {
    intent_id: Option<IntentId>,
    /// See [`Command::Start`].
    defers_decoding: bool,
    sender: oneshot::Sender<Completion>,
}

enum Response {
    Decoded(ClientResponse),
    Page(RequestId, UndecodedPage),
}

struct Socket {
    connection_id: ConnectionId,
    /// `None` for a learned node.
    node_index: Option<usize>,
    address: String,
    state: SocketState,
}

enum SocketState {
    Connecting(BoxFuture<'static, HandshakeResult>),
    Open { connection: Connection, adapter: Option<ClientAdapter>, database_id: DatabaseId, is_write_blocked: bool },
}

impl Driver {
    pub fn new(
        client: Client,
        connector: Arc<Connector>,
        reactor: Reactor,
        last_position: Arc<AtomicU64>,
        commands: CommandReceiver,
        watch_state: WatchStatePublisher,
    ) -> Self {
        Self {
            client,
            survey: Survey::new(connector.clone()),
            connector,
            reactor,
            last_position,
            commands,
            command_buffer: VecDeque::new(),
            responders: SequentialMap::default(),
            watch_senders: HashMap::default(),
            sockets: Vec::new(),
            has_unchecked_socket: false,
            slow_attempts: HashMap::default(),
            first_address_index: generate_random() as usize,
            origin: watch_state.origin,
            watch_state,
            timer: Timer::new(),
            is_closed: false,
        }
    }

    /// Ends when the client is closed or its last handle is dropped.
    pub async fn run(mut self) {
        while !self.is_closed {
            std::future::poll_fn(|context| self.poll_step(context)).await;
        }
        self.client.close();
        self.send_settlement();
        self.apply_outputs();
    }

    /// Does not wait for the socket: verdicts that stay unconfirmed expire instead.
    fn send_settlement(&mut self) {
        let socket = self.sockets.iter_mut().find(|socket| self.client.is_current(socket.connection_id));
        if let Some(Socket { state: SocketState::Open { connection, .. }, .. }) = socket
            && let Some(request) = self.client.create_settlement()
            && connection.writer.queue_message(&request).is_ok()
        {
            _ = connection.writer.poll_flush(&mut Context::from_waker(std::task::Waker::noop()));
        }
    }

    /// Is `Ready` if a source may have more to give. Input precedes timeouts, so that a response
    /// that waited in the socket is not taken for silence.
    fn poll_step(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let now = self.convert_instant(tokio::time::Instant::now());
        self.slow_attempts.values_mut().for_each(|attempt| _ = Pin::new(attempt).poll(context));
        let mut has_progress = self.poll_sockets(now, |driver, socket| driver.read_socket(socket, context, now));
        has_progress |= self.receive_commands(context, now);
        self.apply_survey(context, now);
        if self.has_unchecked_socket && self.connector.get_database_id().is_some() {
            self.has_unchecked_socket = false;
            has_progress |= self.poll_sockets(now, |driver, socket| driver.check_database(socket).map(|()| false));
        }
        self.client.handle_timeout(now);
        has_progress |= self.apply_outputs();
        has_progress |= self.poll_sockets(now, |driver, socket| driver.write_socket(socket, context, now));
        self.set_timer(context, now);
        if has_progress { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Calls `poll_socket` for each socket, and drops those for which it fails. Returns whether any made progress.
    fn poll_sockets(
        &mut self,
        now: Instant,
        mut poll_socket: impl FnMut(&mut Self, &mut Socket) -> Result<bool, NetError>,
    ) -> bool {
        let (mut sockets, mut has_progress) = (std::mem::take(&mut self.sockets), false);
        sockets.retain_mut(|socket| {
            let result = poll_socket(self, socket).map_err(|error| self.report_failure(now, socket, error));
            has_progress |= result != Ok(false);
            result.is_ok()
        });
        self.sockets = sockets;
        has_progress
    }

    fn read_socket(&mut self, socket: &mut Socket, context: &mut Context<'_>, now: Instant) -> Result<bool, NetError> {
        let Socket { connection_id, node_index, state, .. } = socket;
        match state {
            SocketState::Connecting(future) => {
                let slow_attempt = node_index.and_then(|node_index| self.slow_attempts.get_mut(&node_index));
                let slow_result = slow_attempt.and_then(|slow| Pin::new(slow).take_output());
                self.slow_attempts.retain(|_, attempt| !matches!(attempt, MaybeDone::Gone));
                let result =
                    slow_result.filter(Result::is_ok).map_or_else(|| future.as_mut().poll(context), Poll::Ready);
                let Poll::Ready(handshake) = result? else { return Ok(false) };
                node_index.iter().for_each(|node_index| self.survey.record_connection(now, *node_index, &handshake));
                let Handshake { mut connection, database_id, .. } = handshake;
                let mut adapter = ClientAdapter::for_version(connection.protocol_version);
                if let Some(name) = self.connector.application_name.clone() {
                    queue_request(&mut connection.writer, adapter.as_mut(), ClientRequest::SetApplicationName(name))?;
                }
                *state = SocketState::Open { connection, adapter, database_id, is_write_blocked: false };
                self.slow_attempts.clear();
                self.has_unchecked_socket = true;
                self.client.handle_connected(now, *connection_id);
            }
            SocketState::Open { connection, adapter, .. } => {
                // After a read that has emptied the socket, the second one only registers the waker.
                for _ in 0..2 {
                    let Poll::Ready(()) = connection.reader.poll_fill_buffer(context)? else { return Ok(false) };
                    self.handle_input(now, *connection_id, &mut connection.reader, adapter.as_ref())?;
                }
            }
        }
        Ok(true)
    }

    fn handle_input(
        &mut self,
        now: Instant,
        connection_id: ConnectionId,
        reader: &mut FrameReader,
        adapter: Option<&ClientAdapter>,
    ) -> Result<(), NetError> {
        self.client.handle_progress(now, connection_id);
        while let Some(response) = reader.decode_buffered_with(|body| self.decode_response(body, adapter))? {
            match response {
                Response::Page(request_id, page) => {
                    self.client.handle_undecoded_page(now, connection_id, request_id, page);
                }
                Response::Decoded(mut response) => {
                    if let ClientResponse::Nodes(addresses) = &mut response {
                        self.client.record_listed_given_count(self.connector.retain_new_addresses(addresses));
                    }
                    self.client.handle_response(now, connection_id, response);
                }
            }
        }
        if reader.has_partial_frame() {
            self.client.handle_partial_response(now);
        }
        Ok(())
    }

    fn decode_response(&self, body: &[u8], adapter: Option<&ClientAdapter>) -> Result<Response, DecodeError> {
        let body = &*decompress_response(body)?;
        let defers_decoding = |id: RequestId| self.responders.get(id.0).is_some_and(|entry| entry.defers_decoding);
        match (UndecodedPage::from_response(body, defers_decoding), adapter) {
            (Some((request_id, page)), _) => Ok(Response::Page(request_id, page)),
            (None, Some(adapter)) => adapter.decode_response(body).map(Response::Decoded),
            (None, None) => decode_client_response(body).map(Response::Decoded),
        }
    }

    /// Refuses the waiting requests during a conflict.
    fn apply_survey(&mut self, context: &mut Context<'_>, now: Instant) {
        self.survey.poll_progress(context, now);
        self.client.set_known_node_count(self.survey.get_answer_count());
        if let Some(conflict) = self.survey.get_conflict() {
            self.client.fail_waiting_requests(&RefusalReason::WrongDatabase(conflict.to_owned()));
        }
    }

    /// Fails if the connection was opened before the client was bound, and leads to another database.
    fn check_database(&self, socket: &Socket) -> Result<(), NetError> {
        match (&socket.state, self.connector.get_database_id()) {
            (SocketState::Open { database_id, .. }, Some(bound_id)) if *database_id != bound_id => {
                Err(NetError::WrongDatabase(format!("the node serves database {database_id}, not {bound_id}")))
            }
            _ => Ok(()),
        }
    }

    fn write_socket(&mut self, socket: &mut Socket, context: &mut Context<'_>, now: Instant) -> Result<bool, NetError> {
        let Socket { connection_id, state: SocketState::Open { connection, adapter, is_write_blocked, .. }, .. } =
            socket
        else {
            return Ok(false);
        };
        let is_current = self.client.is_current(*connection_id);
        let writer = &mut connection.writer;
        let is_bound = self.connector.get_database_id().is_some();
        while is_bound
            && writer.get_queued_bytes() < MAX_UNWRITTEN_BYTES
            && let Some((_, request)) =
                if is_current { self.client.poll_transmit(now) } else { self.client.poll_secondary_transmit() }
        {
            if matches!(request, ClientRequest::ReportClock(_))
                && connection.protocol_version < CLOCK_REPORT_PROTOCOL_VERSION
            {
                continue;
            }
            if let Some(response) = queue_request(writer, adapter.as_mut(), request)? {
                self.client.handle_response(now, *connection_id, response);
                return Ok(true);
            }
        }
        let queued_bytes = writer.get_queued_bytes();
        if queued_bytes == 0 && !*is_write_blocked {
            return Ok(false);
        }
        let is_flushed = writer.poll_flush(context)?.is_ready();
        if std::mem::replace(is_write_blocked, !is_flushed) && writer.get_queued_bytes() < queued_bytes {
            self.client.handle_progress(now, *connection_id);
        }
        if is_current && !is_flushed && queued_bytes >= MAX_UNWRITTEN_BYTES {
            self.client.handle_write_blocked();
        }
        Ok(is_flushed && queued_bytes >= MAX_UNWRITTEN_BYTES)
    }

    fn report_failure(&mut self, now: Instant, socket: &Socket, error: NetError) {
        let message = format!("{}: {error}", socket.address);
        tracing::debug!("lost the connection to {message}");
        let reason = match error {
            NetError::WrongDatabase(_) => CloseReason::Denied(RefusalReason::WrongDatabase(message)),
            NetError::Sealed(seal) if seal.successor.is_some() && self.connector.pinned_id.is_some() => {
                CloseReason::Replaced(RefusalReason::Sealed(message))
            }
            NetError::Sealed(_) => CloseReason::Denied(RefusalReason::Sealed(message)),
            error if error.is_connection_limit() => CloseReason::Denied(RefusalReason::Unavailable(message.into())),
            error if error.is_permanent() => CloseReason::Denied(RefusalReason::PermissionDenied(message.into())),
            _ => CloseReason::Failed(message),
        };
        self.client.handle_closed(now, socket.connection_id, reason);
    }

    /// Returns whether another step must follow.
    fn receive_commands(&mut self, context: &Context<'_>, now: Instant) -> bool {
        // Commands that arrived while some were left over have used up the waker.
        let had_backlog = !self.command_buffer.is_empty();
        if !had_backlog {
            self.commands.take_commands(context, &mut self.command_buffer);
        }
        self.client.advance_last_position(Position(self.last_position.load(Ordering::Acquire)));
        if !self.command_buffer.is_empty() {
            self.survey.start_round_if_due(now);
        }
        for _ in 0..MAX_COMMANDS_PER_STEP {
            let Some(command) = self.command_buffer.pop_front() else { break };
            match command {
                Command::Start { request, start, timeout, defers_decoding, responder } if !self.is_closed => {
                    match self.client.start_request(self.convert_instant(start), request, timeout.duration) {
                        Ok(started) => {
                            if timeout.allows_slow_download {
                                self.client.allow_slow_download(started.request_id);
                            }
                            let responder =
                                Responder { intent_id: started.intent_id, defers_decoding, sender: responder };
                            self.responders.push(started.request_id.0, responder);
                        }
                        Err(error) => _ = responder.send(Completion { intent_id: None, result: Err(error) }),
                    }
                }
                Command::OpenWatch { request, start, timeout, options, sender } if !self.is_closed => {
                    match self.client.start_request(self.convert_instant(start), request, timeout) {
                        Ok(started) => {
                            self.client.allow_slow_download(started.request_id);
                            self.client.allow_push(started.request_id, options.window_bytes, options.is_view);
                            sender.0.lock().request_id = Some(started.request_id);
                            self.watch_senders.insert(started.request_id, sender);
                            self.compare_clocks();
                        }
                        Err(error) => sender.send_event(WatchEvent::Complete(Err(error))),
                    }
                }
                Command::CloseWatch(queue) => {
                    queue.lock().request_id.into_iter().for_each(|id| self.client.close_watch(id))
                }
                Command::Start { .. } | Command::OpenWatch { .. } | Command::Close => self.is_closed = true,
            }
        }
        had_backlog || self.is_closed || !self.command_buffer.is_empty()
    }

    /// Returns whether a connection attempt has started and must be polled.
    fn apply_outputs(&mut self) -> bool {
        self.last_position.fetch_max(self.client.get_last_position().0, Ordering::AcqRel);
        self.watch_state.publish_unfolded_tables(self.client.list_unfolded_tables());
        let mut is_connecting = false;
        while let Some(output) = self.client.poll_output() {
            match output {
                ClientOutput::Connect { connection_id, node_index } => {
                    self.open_socket(
                        connection_id,
                        Some(node_index),
                        self.connector.get_address(node_index).to_owned(),
                    );
                    is_connecting = true;
                }
                ClientOutput::ConnectLearned { connection_id, address } => {
                    self.open_socket(connection_id, None, address);
                    is_connecting = true;
                }
                ClientOutput::Disconnect(connection_id) => {
                    for Socket { node_index, address, state, .. } in
                        self.sockets.extract_if(.., |socket| socket.connection_id == connection_id)
                    {
                        if let (Some(node_index), SocketState::Connecting(future)) = (node_index, state) {
                            self.slow_attempts.entry(node_index).or_insert_with(|| maybe_done(future));
                        }
                        tracing::debug!("closed the connection to {address}");
                    }
                }
                ClientOutput::Complete { request_id, result } => {
                    if let Some(Responder { intent_id, sender, .. }) = self.responders.remove(request_id.0) {
                        _ = sender.send(Completion { intent_id, result });
                    } else if let Some(sender) = self.watch_senders.remove(&request_id) {
                        sender.send_event(WatchEvent::Complete(result));
                    }
                }
                ClientOutput::WatchPage { request_id, response } => {
                    self.watch_senders[&request_id].send_event(WatchEvent::Page(response));
                }
                ClientOutput::WatchProgress { progress, is_periodic } => {
                    self.compare_clocks();
                    self.watch_state.publish_progress(progress, is_periodic);
                }
                ClientOutput::Reissued { request_id, intent_id } => {
                    self.responders
                        .get_mut(request_id.0)
                        .into_iter()
                        .for_each(|entry| entry.intent_id = Some(intent_id));
                }
                ClientOutput::Folded { .. } => {}
            }
        }
        is_connecting
    }

    fn open_socket(&mut self, connection_id: ConnectionId, node_index: Option<usize>, address: String) {
        let (connector, reactor, first_index) =
            (self.connector.clone(), self.reactor.clone(), self.first_address_index);
        self.first_address_index = first_index.wrapping_add(1);
        let learned_address = address.clone();
        let future = Box::pin(async move {
            match node_index {
                Some(node_index) => connector.open_connection(node_index, first_index, &reactor).await,
                None => connector.open_address(&learned_address, first_index, &reactor).await,
            }
        });
        self.sockets.push(Socket { connection_id, node_index, address, state: SocketState::Connecting(future) });
    }

    fn set_timer(&mut self, context: &Context<'_>, now: Instant) {
        let convert_to_clock = |instant: Instant| self.origin + (instant - Instant::default());
        let deadline = Some(self.client.get_deadline().min(self.survey.get_deadline()))
            .filter(|deadline| *deadline != Instant::NEVER);
        let deadline = deadline.map(|deadline| convert_to_clock(deadline.min(now + MAX_TIMER_DURATION)));
        self.timer.set_deadline(context, convert_to_clock(now), deadline);
    }

    fn compare_clocks(&mut self) {
        self.watch_state.compare_clocks(self.convert_instant(tokio::time::Instant::now()));
    }

    fn convert_instant(&self, instant: tokio::time::Instant) -> Instant {
        Instant::default() + instant.saturating_duration_since(self.origin)
    }
}

/// Returns the response to a read that cannot be sent.
fn queue_request(
    writer: &mut FrameWriter,
    adapter: Option<&mut ClientAdapter>,
    request: ClientRequest,
) -> Result<Option<ClientResponse>, NetError> {
    let read_id = match request {
        ClientRequest::Read { request_id, .. } | ClientRequest::OpenWatch { request_id, .. } => Some(request_id),
        _ => None,
    };
    writer.borrow_shared_buffer();
    let result = match adapter {
        None => writer.queue_message(&request),
        Some(adapter) => match adapter.encode_request(request) {
            Ok(body) if body.len() > MAX_FRAME_BYTES => {
                Err(NetError::FrameTooLarge { size_bytes: body.len(), limit_bytes: MAX_FRAME_BYTES })
            }
            Ok(body) if body.is_empty() => Ok(()),
            Ok(body) => {
                writer.queue_frame_body(&body);
                Ok(())
            }
            Err(response) => return Ok(Some(*response)),
        },
    };
    match (result, read_id) {
        (Err(error), Some(request_id)) => {
            Ok(Some(ClientResponse::Read { request_id, result: Err(InvalidInput(error.to_string()).into()) }))
        }
        (result, _) => result.map(|()| None),
    }
}

impl Drop for Driver {
    /// Also runs when the runtime shuts down, so that a write in flight is reported as unknown, with its id.
    fn drop(&mut self) {
        self.client.close();
        self.apply_outputs();
    }
}
