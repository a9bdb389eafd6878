//! Scripted scenarios in which the test plays the driver and the nodes.

mod credits;
mod discovery;
mod downloads;
mod failover;
mod outcomes;
mod placement;
mod rate_limits;
mod unfolded;
mod watches;

use std::collections::BTreeMap;

use slotdb_format::ids::{IntentId, WriterId};
use slotdb_format::limits::DEFAULT_TIMEOUT;
use slotdb_format::model::{Insert, Key, Mutation, MutationKind, Outcome, Query, Transaction, Verdict};
use slotdb_format::wire::{ClientResponse, Refusal};

use super::*;

struct Scenario {
    client: Client,
    now: Instant,
    /// Whether a connection attempt succeeds at once, or else stays pending.
    accepts_connections: bool,
    /// Whether the replacement of a silent connection answers its first ping at once.
    answers_first_ping: bool,
    connection_id: ConnectionId,
    /// The node of each connection attempt.
    node_indexes: Vec<usize>,
    learned_attempts: Vec<(ConnectionId, String)>,
    disconnected_ids: Vec<ConnectionId>,
    results: BTreeMap<RequestId, Result<Reply, ClientError>>,
}

impl Scenario {
    fn new() -> Self {
        Self::with_config(7, 3, ClientLimits::default())
    }

    fn with_config(seed: u128, node_count: usize, limits: ClientLimits) -> Self {
        Self {
            client: Client::new(ClientConfig { seed, origin_time: Default::default(), node_count, limits }),
            now: Instant(1_000_000),
            accepts_connections: true,
            answers_first_ping: true,
            connection_id: ConnectionId(0),
            node_indexes: Vec::new(),
            learned_attempts: Vec::new(),
            disconnected_ids: Vec::new(),
            results: BTreeMap::new(),
        }
    }

    fn start_request(&mut self, request: Request) -> StartedRequest {
        let started = self.client.start_request(self.now, request, DEFAULT_TIMEOUT).unwrap();
        self.run_step();
        started
    }

    fn run_step(&mut self) {
        self.client.handle_timeout(self.now);
        while let Some(output) = self.client.poll_output() {
            match output {
                ClientOutput::Connect { connection_id, node_index } => {
                    self.connection_id = connection_id;
                    self.node_indexes.push(node_index);
                    if self.accepts_connections {
                        self.client.handle_connected(self.now, connection_id);
                        if self.answers_first_ping && self.client.link.get_silent_id().is_some() {
                            assert_eq!(self.take_messages(), [ClientRequest::Ping]);
                            self.client.handle_response(self.now, connection_id, ClientResponse::Pong);
                        }
                    }
                }
                ClientOutput::ConnectLearned { connection_id, address } => {
                    self.learned_attempts.push((connection_id, address))
                }
                ClientOutput::Complete { request_id, result } => {
                    assert!(self.results.insert(request_id, result).is_none(), "a request completed twice");
                }
                ClientOutput::Disconnect(connection_id) => self.disconnected_ids.push(connection_id),
                ClientOutput::Folded { .. } | ClientOutput::Reissued { .. } => {}
                output @ (ClientOutput::WatchPage { .. } | ClientOutput::WatchProgress { .. }) => {
                    panic!("no test here opens a watch: {output:?}")
                }
            }
        }
        assert!(self.client.get_deadline() > self.now, "the driver would spin");
    }

    /// Moves the clock, stopping at every deadline.
    fn advance_ms(&mut self, duration_ms: u64) {
        let end = self.now + Duration::from_millis(duration_ms);
        while self.now < end {
            self.now = self.client.get_deadline().min(end);
            self.run_step();
        }
    }

    fn take_messages(&mut self) -> Vec<ClientRequest> {
        let messages = std::iter::from_fn(|| self.client.poll_transmit(self.now)).map(|(_, message)| message);
        messages
            .filter(|message| !matches!(message, ClientRequest::Subscribe { .. } | ClientRequest::ReportClock(_)))
            .collect()
    }

    fn take_submissions(&mut self) -> Vec<(Arc<Submission>, Route)> {
        let extract_submission = |message| match message {
            ClientRequest::Submit { submission, route }
            | ClientRequest::SubmitWithTimeout { submission, route, .. } => Some((submission, route)),
            ClientRequest::AbortUnstored { submission, .. } => Some((submission, Route::Log)),
            _ => None,
        };
        self.take_messages().into_iter().filter_map(extract_submission).collect()
    }

    /// Starts a transaction and returns it as it is transmitted.
    fn send_transaction(&mut self) -> (StartedRequest, Arc<Submission>) {
        let started = self.start_request(create_transaction(1));
        (started, self.take_submissions().pop().unwrap().0)
    }

    fn respond(&mut self, response: ClientResponse) {
        self.client.handle_response(self.now, self.connection_id, response);
        self.run_step();
    }

    fn commit_intent(&mut self, started: StartedRequest, position: u64) {
        let verdict = Verdict::new(Position(position), Outcome::Committed);
        self.respond(ClientResponse::Decided { intent_id: started.intent_id.unwrap(), verdict });
    }

    fn refuse_intent(&mut self, started: StartedRequest, refusal: Refusal) {
        self.respond(ClientResponse::SubmitFailed { intent_id: started.intent_id.unwrap(), error: refusal.into() });
    }

    fn close_connection(&mut self, reason: CloseReason) {
        self.client.handle_closed(self.now, self.connection_id, reason);
        self.run_step();
    }

    fn reset_connection(&mut self) {
        self.close_connection(CloseReason::Failed("connection reset".to_owned()));
    }

    fn get_result(&self, started: StartedRequest) -> Option<&Result<Reply, ClientError>> {
        self.results.get(&started.request_id)
    }
}

fn create_transaction(value_bytes: usize) -> Request {
    let kind = MutationKind::Put { value: vec![0; value_bytes].into(), ttl_ms: None };
    let mutations = vec![Mutation { table: "seats".into(), key: Key::from(1), kind }];
    Request::Write {
        operation: Operation::Transaction(Transaction { mutations, ..Default::default() }),
        route: Route::Auto,
    }
}
