//! One worker process: the real client, its connection, and the workload that uses it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use slotdb_client::{
    Acknowledgement, Client, ClientConfig, ClientError, ClientLimits, ClientOutput, CloseReason, RefusalReason, Reply,
    Request, WatchProgress,
};
use slotdb_format::ids::{ConnectionId, IntentId, Position, RequestId};
use slotdb_format::limits::DEFAULT_TIMEOUT;
use slotdb_format::model::{Consistency, Query, ReadResponse};
use slotdb_format::time::Instant;
use slotdb_format::wire::ClientRequest;
use slotdb_format::wire::ClientResponse;

use super::Context;
use super::view::View;
use crate::environment::{Host, Packet, SocketId, Timer, get_true_timestamp};
use crate::oracle::{CheckResult, Session, StartedRead, fail};
use crate::workload::{Continuation, Step, Workload};

const REFUSED_TIME_TEXT: &str = "could select a later write";
/// In such an error, it precedes the start of the invalid period.
const PERIOD_START_TEXT: &str = "of real time from ";
/// The delay before a step that must succeed is tried again.
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The position of a watch selects one. `None` is a plain read, as from release 0.4.0.
const WINDOW_BYTES: [Option<u32>; 4] = [None, Some(100), Some(2000), Some(1 << 20)];

#[derive(Clone, Debug)]
pub struct ClientSettings {
    pub node_indexes: Vec<usize>,
    pub discovers_nodes: bool,
    /// `false` for a caller over HTTP, or a client of release 0.5.0.
    pub reports_clock: bool,
    pub limits: ClientLimits,
    pub timeout: Duration,
    /// That of a request which is repeated until it succeeds.
    pub required_timeout: Duration,
    /// The longest time between two new operations.
    pub max_interval_ms: u64,
}

impl ClientSettings {
    /// A client of one node, with the default limits and timeout.
    pub fn new_pinned(node_index: usize) -> Self {
        Self {
            node_indexes: vec![node_index],
            discovers_nodes: false,
            reports_clock: true,
            limits: ClientLimits::default(),
            timeout: DEFAULT_TIMEOUT,
            required_timeout: Duration::from_secs(5),
            max_interval_ms: 30,
        }
    }
}

enum Expectation {
    Write(IntentId),
    Resolve(IntentId),
    Read(StartedRead),
}

pub struct ClientProcess {
    index: usize,
    pub settings: ClientSettings,
    client: Client,
    session: Session,
    pub workload: Workload,
    timer: Timer,
    sockets: BTreeMap<ConnectionId, SocketId>,
    pending: BTreeMap<RequestId, (Step, Expectation)>,
    /// The pending reads that have had a page.
    open_watches: BTreeSet<RequestId>,
    views: BTreeMap<RequestId, View>,
    progress: WatchProgress,
    /// Of each pending request that does not wait for a change.
    start_times: BTreeMap<RequestId, Instant>,
    slowest_request: (Duration, String),
    /// Steps with their start times.
    scheduled_steps: Vec<(Instant, Step)>,
    next_operation_time: Instant,
}

impl ClientProcess {
    pub fn new(index: usize, settings: ClientSettings, workload: Workload, context: &mut Context) -> Self {
        let environment = &mut context.environment;
        let config = ClientConfig {
            seed: environment.random.draw_id(),
            origin_time: get_true_timestamp(Instant(0)),
            node_count: settings.node_indexes.len(),
            limits: settings.limits,
        };
        let mut timer = Timer::new(Host::Client(index));
        timer.set_deadline(environment.get_time(), environment);
        Self {
            index,
            client: Client::new(config).with_discovery(settings.discovers_nodes),
            settings,
            session: Session::default(),
            workload,
            timer,
            sockets: BTreeMap::new(),
            pending: BTreeMap::new(),
            open_watches: BTreeSet::new(),
            views: BTreeMap::new(),
            progress: WatchProgress::default(),
            start_times: BTreeMap::new(),
            slowest_request: Default::default(),
            scheduled_steps: Vec::new(),
            next_operation_time: Instant(0),
        }
    }

    /// Ends the process. Returns the intents whose outcome it had not learned.
    pub fn kill_process(self, context: &mut Context) -> Vec<IntentId> {
        for socket_id in self.sockets.into_values() {
            context.environment.send_packet(socket_id, Packet::Closed { is_refused: false });
        }
        let unresolved = self.pending.into_values().filter_map(|(step, expectation)| match expectation {
            Expectation::Write(intent_id) => Some(intent_id),
            // The writer of another client's id may settle it, after which no resolver succeeds.
            Expectation::Resolve(intent_id) => step.continuation.is_required().then_some(intent_id),
            Expectation::Read(_) => None,
        });
        unresolved.collect()
    }

    pub fn get_socket(&self) -> Option<SocketId> {
        self.sockets.iter().find(|(id, _)| self.client.is_current(**id)).map(|(_, socket_id)| *socket_id)
    }

    /// A request that is pending or scheduled, if there is one.
    pub fn find_unfinished_request(&self) -> Option<&Request> {
        let mut steps =
            self.pending.values().map(|(step, _)| step).chain(self.scheduled_steps.iter().map(|(_, step)| step));
        steps.next().map(|step| &step.request)
    }

    /// See [`crate::simulation::Simulation::take_slowest_request`].
    pub fn take_slowest_request(&mut self, now: Instant) -> (Duration, String) {
        Vec::from_iter(self.start_times.keys().copied()).into_iter().for_each(|id| self.record_duration(id, now));
        std::mem::take(&mut self.slowest_request)
    }

    fn record_duration(&mut self, request_id: RequestId, now: Instant) {
        if let Some((started_at, (step, _))) = self.start_times.get(&request_id).zip(self.pending.get(&request_id))
            && now - *started_at > self.slowest_request.0
        {
            self.slowest_request = (now - *started_at, format!("{:.300}", format!("{:?}", step.request)));
        }
    }

    /// How many times the unfinished requests fill `max_in_flight_requests`, beyond the ones that may be in flight.
    pub fn count_queued_rounds(&self) -> usize {
        (self.pending.len() + self.scheduled_steps.len()).saturating_sub(1)
            / self.settings.limits.max_in_flight_requests
    }

    pub fn schedule_step(&mut self, step: Step, delay: Duration, context: &mut Context) {
        let start_time = context.environment.get_time() + delay;
        self.scheduled_steps.push((start_time, step));
        self.timer.set_deadline(start_time, &mut context.environment);
    }

    pub fn handle_packet(&mut self, socket_id: SocketId, packet: Packet, context: &mut Context) -> CheckResult {
        let Some((&connection_id, _)) = self.sockets.iter().find(|(_, known_id)| **known_id == socket_id) else {
            return Ok(());
        };
        let now = context.environment.get_time();
        match packet {
            Packet::Accepted => self.client.handle_connected(now, connection_id),
            Packet::Response(ClientResponse::Nodes(mut addresses)) => {
                let is_given =
                    |address: &mut String| self.settings.node_indexes.iter().any(|index| index.to_string() == *address);
                self.client.record_listed_given_count(addresses.extract_if(.., is_given).count());
                self.client.handle_response(now, connection_id, ClientResponse::Nodes(addresses));
            }
            Packet::Response(response) => self.client.handle_response(now, connection_id, response),
            Packet::Closed { .. } => {
                self.sockets.remove(&connection_id);
                self.client.handle_closed(now, connection_id, CloseReason::Failed("the connection closed".to_owned()));
            }
            packet => unreachable!("a client received {packet:?}"),
        }
        self.run_client(context)
    }

    pub fn handle_wake(&mut self, context: &mut Context) -> CheckResult {
        let now = context.environment.get_time();
        if !self.timer.take_expiration(now) {
            return Ok(());
        }
        let mut steps: Vec<Step> =
            self.scheduled_steps.extract_if(.., |(time, _)| *time <= now).map(|(_, step)| step).collect();
        if self.next_operation_time <= now {
            let random = &mut context.environment.random;
            let step = self.workload.draw_step(self.session.last_position, context.oracle.get_log_time(), random);
            let interval = random.draw_duration(0..=self.settings.max_interval_ms);
            self.next_operation_time = if self.workload.is_stopped { Instant::NEVER } else { now + interval };
            steps.extend(step);
        }
        steps.into_iter().try_for_each(|step| self.start_step(step, context))?;
        self.run_client(context)
    }

    fn start_step(&mut self, step: Step, context: &mut Context) -> CheckResult {
        // A short timeout makes unknown outcomes frequent, but must not starve a step that has to succeed.
        let timeout =
            if step.continuation.is_required() { self.settings.required_timeout } else { self.settings.timeout };
        let started = match self.client.start_request(context.environment.get_time(), step.request.clone(), timeout) {
            Ok(started) => started,
            Err(error) => return self.continue_step(step, Err(error), context),
        };
        let expectation = match (&step.request, started.intent_id) {
            (Request::Write { operation, route }, Some(intent_id)) => {
                context.oracle.record_write(intent_id, operation.clone(), *route, &self.session)?;
                Expectation::Write(intent_id)
            }
            (Request::Resolve(intent_id), _) => {
                context.oracle.record_resolve(*intent_id);
                Expectation::Resolve(*intent_id)
            }
            (Request::Read { query, consistency, .. }, _) => {
                if let Some(after) = query.get_watch_position().filter(|_| step.continuation == Continuation::Watch)
                    && let Some(window_bytes) = WINDOW_BYTES[(after.0 / 6) as usize % WINDOW_BYTES.len()]
                {
                    let view = View::new(query, &context.oracle);
                    self.client.allow_push(started.request_id, window_bytes, view.is_some());
                    self.views.extend(view.map(|view| (started.request_id, view)));
                }
                Expectation::Read(context.oracle.start_read(query.clone(), *consistency, &self.session))
            }
            (request, _) => unreachable!("the workload does not start {request:?}"),
        };
        if !matches!(step.request, Request::Read { query: Query::Watch(_) | Query::Changes { .. }, .. }) {
            self.start_times.insert(started.request_id, context.environment.get_time());
        }
        self.pending.insert(started.request_id, (step, expectation));
        Ok(())
    }

    fn run_client(&mut self, context: &mut Context) -> CheckResult {
        let now = context.environment.get_time();
        if self.workload.is_stopped {
            self.open_watches.iter().for_each(|request_id| self.client.close_watch(*request_id));
        }
        self.client.handle_timeout(now);
        while let Some(output) = self.client.poll_output() {
            self.handle_output(output, context)?;
        }
        for view in self.views.values() {
            view.check_read(&self.client, self.progress, &mut self.session, context)?;
        }
        while let Some((id, request)) = self.client.poll_transmit(now).or_else(|| self.client.poll_secondary_transmit())
        {
            if self.settings.reports_clock || !matches!(request, ClientRequest::ReportClock(_)) {
                context.environment.send_packet(self.sockets[&id], Packet::Request(request));
            }
        }
        let deadlines = self.scheduled_steps.iter().map(|(time, _)| *time);
        let deadline = deadlines.fold(self.client.get_deadline().min(self.next_operation_time), Instant::min);
        self.timer.set_deadline(deadline, &mut context.environment);
        Ok(())
    }

    fn handle_output(&mut self, output: ClientOutput, context: &mut Context) -> CheckResult {
        match output {
            ClientOutput::Connect { connection_id, node_index } => {
                let socket_id = context
                    .environment
                    .open_connection(Host::Client(self.index), self.settings.node_indexes[node_index]);
                self.sockets.insert(connection_id, socket_id);
            }
            ClientOutput::ConnectLearned { connection_id, address } => {
                let node_index = address.parse().expect("an address is a node index");
                self.sockets
                    .insert(connection_id, context.environment.open_connection(Host::Client(self.index), node_index));
            }
            ClientOutput::Disconnect(connection_id) => {
                if let Some(socket_id) = self.sockets.remove(&connection_id) {
                    context.environment.send_packet(socket_id, Packet::Closed { is_refused: false });
                }
            }
            ClientOutput::Reissued { request_id, intent_id } => {
                let Some((_, Expectation::Write(current_id))) = self.pending.get_mut(&request_id) else {
                    fail!(ExactlyOnce, "request {request_id} was sent again as {intent_id}, but is no pending write");
                };
                context.oracle.record_reissue(std::mem::replace(current_id, intent_id), intent_id, &self.session)?;
            }
            ClientOutput::Folded { intent_id, verdict } => {
                context.oracle.check_write_result(
                    intent_id,
                    Ok(&Acknowledgement::Decided(verdict)),
                    &mut self.session,
                )?;
            }
            ClientOutput::WatchPage { request_id, response } => {
                self.open_watches.insert(request_id);
                context.oracle.statistics.pushed_page_count += 1;
                self.check_page(request_id, &response, context)?;
                self.views.get_mut(&request_id).into_iter().try_for_each(|view| view.apply_page(&response))?;
            }
            ClientOutput::WatchProgress { progress, .. } => {
                self.progress = progress;
                for request_id in self.open_watches.clone() {
                    self.check_page(request_id, &self.create_empty_page(request_id, progress.position), context)?;
                }
            }
            ClientOutput::Complete { request_id, mut result } => {
                self.views.remove(&request_id);
                if let (true, &Ok(Reply::WatchInterrupted(position))) = (self.open_watches.remove(&request_id), &result)
                {
                    let response = self.create_empty_page(request_id, position);
                    result = Ok(Reply::Read { response, unfolded: Vec::new() });
                }
                self.record_duration(request_id, context.environment.get_time());
                self.start_times.remove(&request_id);
                let Some((step, expectation)) = self.pending.remove(&request_id) else {
                    fail!(ExactlyOnce, "request {request_id} completed twice, now with {result:?}");
                };
                self.check_result(&expectation, &result, context)?;
                self.continue_step(step, result, context)?;
            }
        }
        Ok(())
    }

    /// The claim that an open watch has no change up to `position`.
    fn create_empty_page(&self, request_id: RequestId, position: Position) -> ReadResponse {
        let Expectation::Read(StartedRead { query, .. }) = &self.pending[&request_id].1 else {
            unreachable!("a write is open")
        };
        let position = position.max(query.get_watch_position().unwrap_or_default());
        ReadResponse { position, time: Default::default(), result: query.create_empty_changes() }
    }

    /// Checks the next page of an open watch, and moves the watch past it.
    fn check_page(&mut self, request_id: RequestId, page: &ReadResponse, context: &mut Context) -> CheckResult {
        let Some((Step { request: Request::Read { query, .. }, .. }, Expectation::Read(read))) =
            self.pending.get_mut(&request_id)
        else {
            fail!(ExactlyOnce, "request {request_id} got {page:?}, but is no pending read");
        };
        context.oracle.check_read(read, page, &[], &mut self.session)?;
        [query, &mut read.query].into_iter().for_each(|query| query.advance_watch(page.position));
        Ok(())
    }

    fn check_result(
        &mut self,
        expectation: &Expectation,
        result: &Result<Reply, ClientError>,
        context: &mut Context,
    ) -> CheckResult {
        let (oracle, session) = (&mut context.oracle, &mut self.session);
        match (expectation, result) {
            (Expectation::Read(read), Ok(Reply::Read { response, unfolded })) => {
                oracle.check_read(read, response, unfolded, session)
            }
            (Expectation::Write(intent_id), Ok(Reply::Written(acknowledgement)))
            | (Expectation::Resolve(intent_id), Ok(Reply::Written(acknowledgement @ Acknowledgement::Decided(_)))) => {
                oracle.check_write_result(*intent_id, Ok(acknowledgement), session)
            }
            (_, Ok(reply)) => fail!(VerdictAgreement, "a request completed with the wrong kind of reply: {reply:?}"),
            (Expectation::Read(read), Err(ClientError::Refused(RefusalReason::NotRetained { oldest_position }))) => {
                oracle.check_not_retained(read, *oldest_position)
            }
            // The index may not be built yet.
            (Expectation::Read(StartedRead { query: Query::Scan { index: Some(_), .. }, .. }), Err(_)) => Ok(()),
            (Expectation::Read(StartedRead { consistency: Consistency::AtTime(time), .. }), Err(error))
                if error.to_string().contains(REFUSED_TIME_TEXT) =>
            {
                let is_start_known = error
                    .to_string()
                    .split_once(PERIOD_START_TEXT)
                    .is_some_and(|(_, period)| !period.starts_with("0 "));
                oracle.time_model.check_refused_time(*time, is_start_known)
            }
            // The time may be too far ahead of a node whose clock is wrong.
            (Expectation::Read(StartedRead { consistency: Consistency::AtTime(_), .. }), Err(_)) => Ok(()),
            (Expectation::Read(read), Err(ClientError::InvalidInput(_))) if oracle.may_lack_table(read) => Ok(()),
            (Expectation::Write(intent_id), Err(error @ ClientError::InvalidInput(_)))
                if oracle.may_refuse_insert(*intent_id) =>
            {
                oracle.check_write_result(*intent_id, Err(error), session)
            }
            (_, Err(ClientError::InvalidInput(error))) if !matches!(expectation, Expectation::Resolve(_)) => {
                fail!(VerdictAgreement, "a valid request was reported as invalid: {error}")
            }
            (Expectation::Write(intent_id), Err(error)) => oracle.check_write_result(*intent_id, Err(error), session),
            (_, Err(_)) => Ok(()),
        }
    }

    fn continue_step(&mut self, step: Step, result: Result<Reply, ClientError>, context: &mut Context) -> CheckResult {
        // No retry can resolve an id of a retired writer.
        if let (Request::Resolve(intent_id), Err(ClientError::InvalidInput(_) | ClientError::OutcomeUnknown { .. })) =
            (&step.request, &result)
            && context.oracle.is_writer_retired(*intent_id)
        {
            return Ok(());
        }
        // No retry can read a time that the clocks make invalid, and `check_refused_time` has accepted that.
        if matches!(&result, Err(error) if error.to_string().contains(REFUSED_TIME_TEXT)) {
            return Ok(());
        }
        let delay = if result.is_err() { RETRY_DELAY } else { context.environment.random.draw_duration(0..=5) };
        if let Err(ClientError::OutcomeUnknown { intent_id, .. }) = &result
            && !matches!(step.request, Request::Resolve(_))
            && context.environment.random.draw_bool(0.5)
        {
            self.schedule_step(
                Step::new(Request::Resolve(intent_id.intent_id), Continuation::RequireSuccess),
                delay,
                context,
            );
        }
        if let Some(next) =
            self.workload.continue_step(step, result, self.session.last_position, &mut context.environment.random)?
        {
            self.schedule_step(next, delay, context);
        }
        Ok(())
    }
}
