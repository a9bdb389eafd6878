//! Compares the databases of all of a client's addresses, so that chance never selects one.
//!
//! The first request waits for every address, but only briefly for those that stay silent. While the client is
//! in use, it asks those again. An address that has confirmed the client's database is not asked again: if it
//! changes its database later, its handshake fails and the client uses the others.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use slotdb_format::ids::DatabaseId;
use slotdb_format::limits::HANDSHAKE_TIMEOUT;
use slotdb_format::time::Instant;
use slotdb_net::NetError;

use super::Connector;
use super::connector::Handshake;

/// After the first answer, the others get twice the time that it took, within these bounds.
const MIN_WAIT: Duration = Duration::from_millis(100);
const MAX_WAIT: Duration = Duration::from_millis(500);
const ROUND_INTERVAL: Duration = Duration::from_secs(1);

/// An index into the client's addresses, and one of the socket addresses that it resolves to.
type Endpoint = (usize, SocketAddr);

enum Event {
    Resolved(usize, std::io::Result<Vec<SocketAddr>>),
    /// `None` if the probe timed out.
    Probed(Endpoint, Option<Result<DatabaseId, NetError>>),
}

pub(super) struct Survey {
    connector: Arc<Connector>,
    answers: BTreeMap<Endpoint, DatabaseId>,
    tasks: FuturesUnordered<BoxFuture<'static, Event>>,
    /// `None` before the first round.
    round_started_at: Option<Instant>,
    /// Whether the latest round has left an address without an answer.
    has_failure: bool,
    /// When an unbound client stops waiting for silent addresses.
    wait_deadline: Option<Instant>,
    conflict: Option<String>,
}

impl Survey {
    pub fn new(connector: Arc<Connector>) -> Self {
        Self {
            has_failure: connector.may_have_several_nodes(),
            connector,
            answers: BTreeMap::new(),
            tasks: FuturesUnordered::new(),
            round_started_at: None,
            wait_deadline: None,
            conflict: None,
        }
    }

    /// Asks the addresses that have not confirmed the client's database, at most once in `ROUND_INTERVAL`.
    /// Call it only for new requests, so that an idle client does no work.
    pub fn start_round_if_due(&mut self, now: Instant) {
        let is_due = self.round_started_at.is_none_or(|started_at| now - started_at >= ROUND_INTERVAL);
        if is_due && (self.has_failure || self.conflict.is_some()) && self.tasks.is_empty() {
            self.start_round(now);
        }
    }

    fn start_round(&mut self, now: Instant) {
        (self.round_started_at, self.has_failure) = (Some(now), false);
        for node_index in 0..self.connector.get_node_count() {
            let address = self.connector.get_address(node_index).to_owned();
            self.tasks.push(Box::pin(async move {
                Event::Resolved(node_index, tokio::net::lookup_host(address).await.map(Iterator::collect))
            }));
        }
    }

    /// Counts the handshake of a new connection as an answer. An unbound client sends nothing until
    /// [`Self::poll_progress`] has bound it.
    pub fn record_connection(&mut self, now: Instant, node_index: usize, handshake: &Handshake) {
        match handshake.socket_address.filter(|_| self.connector.may_have_several_nodes()) {
            None => self.connector.bind_database(handshake.database_id),
            Some(socket_address) => {
                // The addresses that were down in an earlier round may be up by now, like this one.
                let is_outdated = self.round_started_at.is_none_or(|started_at| now - started_at >= MIN_WAIT);
                if self.connector.get_database_id().is_none() && self.has_failure && is_outdated {
                    self.start_round(now);
                }
                self.handle_event(now, Event::Probed((node_index, socket_address), Some(Ok(handshake.database_id))));
            }
        }
    }

    /// Handles the answers that have arrived, and binds the client once they agree.
    pub fn poll_progress(&mut self, context: &mut Context<'_>, now: Instant) {
        while !self.tasks.is_empty()
            && let Poll::Ready(Some(event)) = self.tasks.poll_next_unpin(context)
        {
            self.handle_event(now, event);
        }
        if self.wait_deadline.take_if(|deadline| *deadline <= now || self.tasks.is_empty()).is_some()
            && self.conflict.is_none()
            && let Some(database_id) = self.answers.values().next()
        {
            self.connector.bind_database(*database_id);
        }
    }

    /// Names two addresses that serve different databases. No request may be sent meanwhile.
    pub fn get_conflict(&self) -> Option<&str> {
        self.conflict.as_deref()
    }

    /// How many nodes have answered.
    pub fn get_answer_count(&self) -> usize {
        self.answers.len()
    }

    pub fn get_deadline(&self) -> Instant {
        self.wait_deadline.unwrap_or(Instant::NEVER)
    }

    fn handle_event(&mut self, now: Instant, event: Event) {
        let bound_id = self.connector.get_database_id();
        match event {
            Event::Resolved(node_index, Ok(socket_addresses)) => {
                self.answers.retain(|(index, address), _| *index != node_index || socket_addresses.contains(address));
                for endpoint in socket_addresses.into_iter().map(|address| (node_index, address)) {
                    if bound_id.is_none() || self.answers.get(&endpoint) != bound_id.as_ref() {
                        let connector = self.connector.clone();
                        self.tasks.push(Box::pin(async move {
                            let probe = connector.probe_database(node_index, endpoint.1);
                            Event::Probed(endpoint, tokio::time::timeout(HANDSHAKE_TIMEOUT, probe).await.ok())
                        }));
                    }
                }
            }
            Event::Probed(endpoint, Some(Ok(database_id))) => _ = self.answers.insert(endpoint, database_id),
            // The node has stopped, or is sealed. A silent one keeps its earlier answer.
            Event::Probed(endpoint, Some(Err(error))) if error.is_permanent() || error.is_connection_refused() => {
                self.answers.remove(&endpoint);
                self.has_failure = true;
            }
            Event::Resolved(_, Err(_)) | Event::Probed(..) => self.has_failure = true,
        }
        self.conflict = self.find_conflict();
        if bound_id.is_none() && !self.answers.is_empty() {
            let elapsed = now - self.round_started_at.unwrap_or(now);
            self.wait_deadline.get_or_insert(now + (2 * elapsed).clamp(MIN_WAIT, MAX_WAIT));
        }
    }

    fn find_conflict(&self) -> Option<String> {
        let expected_id = self.connector.get_database_id().or_else(|| self.answers.values().next().copied())?;
        let describe_answer = |(&(node_index, socket_address), database_id): (&Endpoint, &DatabaseId)| match self
            .connector
            .get_address(node_index)
        {
            address if address == socket_address.to_string() => format!("{address} serves database {database_id}"),
            address => format!("{address} ({socket_address}) serves database {database_id}"),
        };
        let other = self.answers.iter().find(|(_, database_id)| **database_id != expected_id).map(describe_answer)?;
        let expected = self.answers.iter().find(|(_, database_id)| **database_id == expected_id).map(describe_answer);
        let expected = expected.unwrap_or_else(|| format!("this client has used database {expected_id}"));
        Some(format!(
            "{expected}, but {other}; stop or seal one of the databases, correct the addresses, or set the database id"
        ))
    }
}
