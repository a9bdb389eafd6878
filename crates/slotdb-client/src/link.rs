//! The connection that gets the client's requests: which node it goes to, and when it moves to the next.
//!
//! The given nodes are tried in a cyclic order that is random for each client. A round is one failure on
//! every node; each round without a served request doubles the connect timeout and the backoff. Each failure doubles
//! the ping timeout, since the next node has just answered a handshake, and is busy with the failed node's clients.
//!
//! A node that misses a ping may only be slow. Its connection becomes *silent*: it keeps its requests and watches,
//! while the next connection carries only a ping. The first of the two that answers gets the client.

use std::time::Duration;

use slotdb_format::ids::ConnectionId;
use slotdb_format::retry::get_retry_delay;
use slotdb_format::time::Instant;
use slotdb_format::wire::{CLOCK_REPORT_INTERVAL, ClientRequest};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::liveness::Liveness;
use super::liveness::{MAX_PING_TIMEOUT, PING_DELAY, PING_TIMEOUT};
use super::{Client, ClientOutput, CloseReason, RefusalReason};

pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_millis(150);
/// Timeouts double up to these. A client that knows only one node starts there, as it has no alternative.
pub(super) const MAX_CONNECT_TIMEOUT: Duration = CONNECT_TIMEOUT.saturating_mul(16);
const MAX_BACKOFF_DOUBLINGS: usize = 5;
/// How long a node that is being left may answer the requests in flight, which are otherwise ambiguous.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(20);

pub(super) struct Link {
    seed: u128,
    node_order: Vec<usize>,
    /// Exceeds the length of `node_order` if a host name leads to several nodes.
    known_node_count: usize,
    /// Index into `node_order`.
    cursor: usize,
    connection_id: ConnectionId,
    /// Of this link or of a secondary connection.
    newest_connection_id: ConnectionId,
    state: State,
    silent: Option<SilentConnection>,
    /// [`Liveness::busy_until`] of the last connection that was open.
    busy_until: Instant,
    /// Of that connection too.
    pub handshake_duration: Duration,
    /// Whether the open connection has carried [`ClientRequest::Subscribe`].
    is_subscribed: bool,
    pub discovers_nodes: bool,
    /// The connection and the time of the last [`ClientRequest::ReportClock`].
    last_clock_report: Option<(ConnectionId, Instant)>,
    /// Whether the open connection has carried [`ClientRequest::WatchNodes`].
    is_watching_nodes: bool,
    /// `Some` while the open connection leads to a learned node.
    pub learned_address: Option<String>,
    pub learned_count: usize,
    /// How many of the given addresses the latest list has. `None` until a list has had one of several.
    listed_given_count: Option<usize>,
    /// Of the given addresses, since one has last succeeded.
    failed_handshake_count: usize,
    /// Failures since a request was last served.
    failure_count: usize,
    last_failure: Option<String>,
    /// A denial since the last successful handshake.
    denial: Option<RefusalReason>,
    /// The latest attempts in a row that were denied, and whether any has ever ended with [`CloseReason::Replaced`].
    denial_count: usize,
    is_replaced: bool,
}

/// The fields of [`Link`] as they were when its ping timed out.
struct SilentConnection {
    connection_id: ConnectionId,
    liveness: Box<Liveness>,
    cursor: usize,
    learned_address: Option<String>,
    is_subscribed: bool,
    is_watching_nodes: bool,
    failure_count: usize,
    /// When it is closed although no other node has answered.
    deadline: Instant,
}

#[derive(Clone)]
pub(super) enum Node {
    Given(usize),
    Learned(String),
}

enum State {
    Closed { backoff_end: Instant },
    Connecting { start: Instant, deadline: Instant },
    Open { liveness: Box<Liveness>, drain_deadline: Option<Instant> },
}

impl Client {
    /// Records that the addresses lead to `node_count` nodes. The driver takes a host name's addresses in turn.
    pub fn set_known_node_count(&mut self, node_count: usize) {
        self.link.known_node_count = node_count;
    }

    /// Records how many of the given addresses a list of nodes had before the driver removed them.
    ///
    /// A client of several advertised addresses is behind no load balancer, and was not meant for one node. So it
    /// follows advice to learned nodes too.
    pub fn record_listed_given_count(&mut self, given_count: usize) {
        let link = &mut self.link;
        if link.listed_given_count.is_some() || (given_count > 0 && link.node_order.len() > 1) {
            link.listed_given_count = Some(given_count);
        }
    }
}

impl Link {
    pub fn new(seed: u128, node_count: usize) -> Self {
        assert!(node_count > 0, "a client needs at least one node");
        let mut node_order: Vec<usize> = (0..node_count).collect();
        node_order.sort_by_key(|index| xxh3_64_with_seed(&seed.to_le_bytes(), *index as u64));
        Self {
            seed,
            node_order,
            known_node_count: 0,
            cursor: 0,
            connection_id: ConnectionId(0),
            newest_connection_id: ConnectionId(0),
            state: State::Closed { backoff_end: Instant::default() },
            silent: None,
            busy_until: Instant::default(),
            handshake_duration: Duration::ZERO,
            is_subscribed: false,
            discovers_nodes: false,
            last_clock_report: None,
            is_watching_nodes: false,
            learned_address: None,
            learned_count: 0,
            listed_given_count: None,
            failed_handshake_count: 0,
            failure_count: 0,
            last_failure: None,
            denial: None,
            denial_count: 0,
            is_replaced: false,
        }
    }

    pub fn get_node_count(&self) -> usize {
        self.node_order.len().max(self.known_node_count)
            + if self.uses_learned_nodes() { self.learned_count } else { 0 }
    }

    fn uses_learned_nodes(&self) -> bool {
        self.learned_address.is_some() || self.listed_given_count.is_some()
    }

    /// Whether the cluster has listed given addresses, and no longer does.
    pub fn have_given_nodes_left(&self) -> bool {
        self.listed_given_count == Some(0)
    }

    pub fn are_given_nodes_unreachable(&self) -> bool {
        self.failed_handshake_count >= self.node_order.len() || self.have_given_nodes_left()
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open { .. })
    }

    /// The connection that is open or being opened.
    pub fn get_connection_id(&self) -> Option<ConnectionId> {
        (!matches!(self.state, State::Closed { .. })).then_some(self.connection_id)
    }

    pub fn get_last_failure(&self) -> Option<&str> {
        self.last_failure.as_deref()
    }

    pub fn get_liveness(&mut self) -> Option<&mut Liveness> {
        match &mut self.state {
            State::Open { liveness, .. } => Some(liveness),
            _ => None,
        }
    }

    pub fn is_writable(&self) -> bool {
        matches!(self.state, State::Open { drain_deadline: None, .. })
    }

    /// Starts a connection if there is none and the backoff has ended.
    pub fn start_connection(&mut self, now: Instant) -> Option<ClientOutput> {
        matches!(self.state, State::Closed { backoff_end } if backoff_end <= now).then(|| {
            self.connection_id = self.allocate_connection_id();
            self.state = State::Connecting { start: now, deadline: now + self.get_connect_timeout() };
            ClientOutput::Connect { connection_id: self.connection_id, node_index: self.node_order[self.cursor] }
        })
    }

    pub fn handle_connected(&mut self, now: Instant) {
        if let State::Connecting { start, .. } = self.state {
            self.open_connection(now, now - start);
            (self.denial, self.failed_handshake_count) = (None, 0);
        }
    }

    /// Opens the link with a connection to a learned node.
    pub fn adopt_connection(
        &mut self,
        now: Instant,
        connection_id: ConnectionId,
        address: String,
        handshake_duration: Duration,
    ) {
        (self.connection_id, self.learned_address, self.denial) = (connection_id, Some(address), None);
        self.open_connection(now, handshake_duration);
    }

    fn open_connection(&mut self, now: Instant, handshake_duration: Duration) {
        let mut liveness = Box::new(Liveness::new(handshake_duration));
        (liveness.busy_until, self.handshake_duration) = (self.busy_until, handshake_duration);
        // Other threads run a node's handshakes, so only a pong shows that it is less busy than the silent one.
        if self.silent.is_some() {
            liveness.queue_ping(now, PING_DELAY + self.get_ping_timeout());
        }
        self.state = State::Open { liveness, drain_deadline: None };
    }

    pub fn get_silent_id(&self) -> Option<ConnectionId> {
        self.silent.as_ref().map(|silent| silent.connection_id)
    }

    /// Keeps the open connection as the silent one, before [`Self::handle_closed`] selects the next node. Returns
    /// `false` if it must be closed instead.
    pub fn keep_silent_connection(&mut self, now: Instant) -> bool {
        let deadline = now + (MAX_PING_TIMEOUT - self.get_ping_timeout());
        let State::Open { liveness, drain_deadline: None } = &self.state else { return false };
        let is_kept = self.silent.is_none() && deadline > now;
        if is_kept {
            self.silent = Some(SilentConnection {
                connection_id: self.connection_id,
                liveness: liveness.clone(),
                cursor: self.cursor,
                learned_address: self.learned_address.clone(),
                is_subscribed: self.is_subscribed,
                is_watching_nodes: self.is_watching_nodes,
                failure_count: self.failure_count,
                deadline,
            });
        }
        is_kept
    }

    /// Makes the silent connection current again. Returns the connection that was to replace it.
    pub fn restore_silent_connection(&mut self) -> Option<ConnectionId> {
        let (silent, replacement_id) = (self.silent.take()?, self.get_connection_id());
        self.state = State::Open { liveness: silent.liveness, drain_deadline: None };
        (self.connection_id, self.cursor, self.learned_address) =
            (silent.connection_id, silent.cursor, silent.learned_address);
        (self.is_subscribed, self.is_watching_nodes) = (silent.is_subscribed, silent.is_watching_nodes);
        (self.failure_count, self.last_failure) = (silent.failure_count, None);
        (self.failed_handshake_count, self.denial_count, self.denial) = (0, 0, None);
        replacement_id
    }

    pub fn take_silent_id(&mut self) -> Option<ConnectionId> {
        self.silent.take().map(|silent| silent.connection_id)
    }

    pub fn get_silent_deadline(&self) -> Instant {
        self.silent.as_ref().map_or(Instant::NEVER, |silent| silent.deadline)
    }

    /// The next subscription or ping for the open connection.
    pub fn poll_control_message(&mut self) -> Option<ClientRequest> {
        let is_current = self.silent.is_none();
        if is_current && !std::mem::replace(&mut self.is_subscribed, true) {
            return Some(ClientRequest::Subscribe { is_movable: self.get_node_count() > 1 });
        }
        if is_current && self.discovers_nodes && !std::mem::replace(&mut self.is_watching_nodes, true) {
            return Some(ClientRequest::WatchNodes);
        }
        self.get_liveness()?.take_queued_ping().then_some(ClientRequest::Ping)
    }

    /// The message that must precede the next request on `connection_id`, if any. After the first, only reads need one.
    pub fn poll_clock_report(
        &mut self,
        now: Instant,
        connection_id: ConnectionId,
        is_read: bool,
    ) -> Option<ClientRequest> {
        self.last_clock_report
            .take_if(|(id, time)| *id != connection_id || is_read && now - *time > CLOCK_REPORT_INTERVAL);
        self.last_clock_report.is_none().then(|| {
            self.last_clock_report = Some((connection_id, now));
            ClientRequest::ReportClock(now)
        })
    }

    pub fn allocate_connection_id(&mut self) -> ConnectionId {
        self.newest_connection_id = self.newest_connection_id.next();
        self.newest_connection_id
    }

    /// Successive values of `attempt_index` select each address but the current one. A client's only address is
    /// selected too, since it may be a host name of several nodes. They select from `learned` first, if the client uses those.
    pub fn select_other_node(&self, attempt_index: usize, learned: &[String]) -> Node {
        if self.learned_address.is_some() || (self.uses_learned_nodes() && !learned.is_empty()) {
            let current = self.learned_address.as_ref();
            let others = learned.iter().filter(|address| Some(*address) != current).cloned().map(Node::Learned);
            let given =
                self.node_order.iter().filter(|index| current.is_some() || **index != self.node_order[self.cursor]);
            let nodes = others.chain(given.copied().map(Node::Given));
            let node_count = nodes.clone().count();
            return nodes.cycle().nth(attempt_index % node_count).expect("a learned or a given node is not current");
        }
        let offset = 1 + attempt_index % (self.node_order.len() - 1).max(1);
        Node::Given(self.node_order[(self.cursor + offset) % self.node_order.len()])
    }

    /// Replaces the open connection by one that has its advice. Returns the replaced one.
    pub fn replace_connection(
        &mut self,
        connection_id: ConnectionId,
        node: Node,
        liveness: Box<Liveness>,
    ) -> (ConnectionId, Box<Liveness>) {
        let state = std::mem::replace(&mut self.state, State::Open { liveness, drain_deadline: None });
        let State::Open { liveness, .. } = state else { unreachable!("a relocation ends with its connection") };
        self.is_watching_nodes = false;
        match node {
            Node::Given(node_index) => {
                self.cursor =
                    self.node_order.iter().position(|index| *index == node_index).expect("every node is listed");
                (self.learned_address, self.failed_handshake_count) = (None, 0);
            }
            Node::Learned(address) => self.learned_address = Some(address),
        }
        (std::mem::replace(&mut self.connection_id, connection_id), liveness)
    }

    pub fn get_connect_timeout(&self) -> Duration {
        self.scale_timeout(CONNECT_TIMEOUT, MAX_CONNECT_TIMEOUT, self.get_round_count())
    }

    pub fn get_ping_timeout(&self) -> Duration {
        self.scale_timeout(PING_TIMEOUT, MAX_PING_TIMEOUT, self.failure_count)
    }

    pub fn handle_served(&mut self) {
        self.failure_count = 0;
        self.last_failure = None;
    }

    /// Stops sending, so that the connection can move to the next node.
    pub fn start_drain(&mut self, now: Instant) {
        if self.get_node_count() > 1
            && let State::Open { drain_deadline, .. } = &mut self.state
        {
            drain_deadline.get_or_insert(now + DRAIN_TIMEOUT);
        }
    }

    /// Returns the reason if the connection must be dropped now.
    pub fn check_timeouts(&mut self, now: Instant, is_response_expected: bool) -> Option<&'static str> {
        let ping_timeout = self.get_ping_timeout();
        match &mut self.state {
            State::Closed { .. } => None,
            State::Connecting { deadline, .. } => (*deadline <= now).then_some("the handshake timed out"),
            State::Open { drain_deadline: Some(deadline), .. } if *deadline <= now || !is_response_expected => {
                Some("the node was unavailable")
            }
            State::Open { liveness, .. } => {
                (!liveness.check_responsive(now, ping_timeout)).then_some("the node stopped responding")
            }
        }
    }

    /// Selects the next node. Returns a denial if a round with one has ended without a handshake.
    pub fn handle_closed(&mut self, now: Instant, reason: CloseReason) -> Option<RefusalReason> {
        let was_drained = matches!(self.state, State::Open { drain_deadline: Some(_), .. });
        self.failed_handshake_count += usize::from(!self.is_open());
        if let State::Open { liveness, .. } = &self.state {
            self.busy_until = liveness.busy_until;
        }
        self.state = State::Closed { backoff_end: now };
        self.cursor = (self.cursor + 1) % self.node_order.len();
        (self.is_subscribed, self.is_watching_nodes) = (false, false);
        let was_learned = self.learned_address.take().is_some();
        self.is_replaced |= matches!(reason, CloseReason::Replaced(_));
        self.denial_count = match reason {
            CloseReason::Failed(_) => 0,
            _ => self.denial_count + usize::from(!was_learned),
        };
        self.last_failure = Some(match reason {
            CloseReason::Failed(message) => message,
            CloseReason::Denied(denial) | CloseReason::Replaced(denial) if was_learned => denial.to_string(),
            // A seal explains why the other addresses serve another database, and names it.
            CloseReason::Denied(denial) if matches!(self.denial, Some(RefusalReason::Sealed(_))) => denial.to_string(),
            CloseReason::Denied(denial) | CloseReason::Replaced(denial) => self.denial.insert(denial).to_string(),
        });
        // The retry delay of the refused request already limits the rate of drains.
        if was_drained {
            return None;
        }
        self.failure_count += 1;
        if !self.failure_count.is_multiple_of(self.node_order.len()) {
            return None;
        }
        let backoff = get_retry_delay(self.get_round_count().min(MAX_BACKOFF_DOUBLINGS) as u32);
        let jitter_percent = xxh3_64_with_seed(&self.seed.to_be_bytes(), self.connection_id.0) % 100;
        self.state = State::Closed { backoff_end: now + backoff + backoff * jitter_percent as u32 / 100 };
        // The round may have started before the last handshake, and so have omitted that node.
        let attempt_count =
            self.failed_handshake_count.min(if self.is_replaced { self.denial_count } else { usize::MAX });
        self.denial.take_if(|_| attempt_count >= self.node_order.len())
    }

    pub fn get_deadline(&self, needs_connection: bool) -> Instant {
        match &self.state {
            State::Closed { backoff_end } if needs_connection => *backoff_end,
            State::Closed { .. } => Instant::NEVER,
            State::Connecting { deadline, .. } => *deadline,
            State::Open { liveness, drain_deadline } => {
                liveness.get_deadline().min(drain_deadline.unwrap_or(Instant::NEVER))
            }
        }
    }

    fn scale_timeout(&self, timeout: Duration, max_timeout: Duration, doubling_count: usize) -> Duration {
        let has_alternative = self.get_node_count() > 1 || self.learned_count > 0;
        let factor = if has_alternative { 2u32.saturating_pow(doubling_count as u32) } else { u32::MAX };
        timeout.saturating_mul(factor).min(max_timeout)
    }

    fn get_round_count(&self) -> usize {
        self.failure_count / self.node_order.len()
    }
}
