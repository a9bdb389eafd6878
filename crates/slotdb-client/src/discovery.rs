//! The nodes that the client has learned from the cluster, and its connection attempts to them.
//!
//! Invariants:
//! - Without a connection, a learned node is tried only once every given address has failed its handshake or left the list.
//! - Those attempts run beside the given ones, and their failures are ignored, so they delay and fail nothing.
//! - A denial at a given address, which may belong to another database by now, counts only once every learned node has failed.
//!   For a denied token or certificate, a node whose handshake is overdue has failed, although its attempt continues.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use slotdb_format::ids::ConnectionId;
use slotdb_format::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::link::{CONNECT_TIMEOUT, MAX_CONNECT_TIMEOUT};
use super::{Client, ClientOutput, RefusalReason};

#[derive(Default)]
pub(super) struct Discovery {
    seed: u64,
    /// The latest list of a node, in an order that is random for each client.
    addresses: Vec<String>,
    /// Each with its address and deadline.
    attempts: BTreeMap<ConnectionId, (String, Instant)>,
    /// Since the latest list.
    attempt_count: usize,
    next_attempt_at: Instant,
    /// Those whose attempt has failed since a learned node became needed, and since a denial last counted.
    failed_addresses: BTreeSet<String>,
    /// The client reconnects although it is idle, so that its list does not become outdated.
    is_tracking: bool,
}

impl Discovery {
    pub fn new(seed: u128) -> Self {
        Self { seed: seed as u64, ..Self::default() }
    }

    pub fn get_addresses(&self) -> &[String] {
        &self.addresses
    }

    /// Whether `denial` by the given addresses fails the waiting requests. A seal is that of the client's own database.
    /// `handshake_duration` is that of the last connection that was open.
    pub fn confirm_denial(&mut self, now: Instant, denial: &RefusalReason, handshake_duration: Duration) -> bool {
        let overdue_deadline = (now + MAX_CONNECT_TIMEOUT) - (CONNECT_TIMEOUT + handshake_duration * 2);
        let is_overdue = |address: &String| {
            matches!(denial, RefusalReason::PermissionDenied(_))
                && self
                    .attempts
                    .values()
                    .any(|(attempted, deadline)| attempted == address && *deadline <= overdue_deadline)
        };
        let is_confirmed = matches!(denial, RefusalReason::Sealed(_))
            || self.addresses.iter().all(|address| self.failed_addresses.contains(address) || is_overdue(address));
        if is_confirmed {
            self.failed_addresses.clear();
        }
        is_confirmed
    }

    /// Gives the next attempt of a given address a head start.
    pub fn delay_next_attempt(&mut self, now: Instant) {
        self.next_attempt_at = now + CONNECT_TIMEOUT;
    }
}

impl Client {
    /// Asks each node for the addresses of the others. The driver removes the given ones from each list.
    #[must_use]
    pub fn with_discovery(mut self, is_enabled: bool) -> Self {
        self.link.discovers_nodes = is_enabled;
        self
    }

    pub(super) fn handle_node_list(&mut self, mut addresses: Vec<String>) {
        let discovery = &mut self.discovery;
        addresses.sort_by_key(|address| xxh3_64_with_seed(address.as_bytes(), discovery.seed));
        // The current node is tried last, since a list is needed only after it has failed.
        let current_index = addresses.iter().position(|address| Some(address) == self.link.learned_address.as_ref());
        addresses.rotate_left(current_index.map_or(0, |index| index + 1));
        self.link.learned_count = addresses.len();
        (discovery.addresses, discovery.attempt_count, discovery.is_tracking) = (addresses, 0, true);
    }

    pub(super) fn needs_connection(&self) -> bool {
        !self.pending.is_empty() || self.discovery.is_tracking
    }

    fn needs_learned_node(&self) -> bool {
        self.link.are_given_nodes_unreachable() && !self.link.is_open() && self.needs_connection()
    }

    /// Ends the attempts that have timed out or are not needed, and starts the next one.
    pub(super) fn advance_discovery(&mut self, now: Instant) {
        let (is_open, is_needed) = (self.link.is_open(), self.needs_learned_node());
        let discovery = &mut self.discovery;
        let has_ended = |_: &ConnectionId, (_, deadline): &mut (String, Instant)| is_open || *deadline <= now;
        for (connection_id, (address, _)) in discovery.attempts.extract_if(.., has_ended) {
            discovery.failed_addresses.insert(address);
            self.outputs.push_back(ClientOutput::Disconnect(connection_id));
        }
        if !is_needed {
            discovery.failed_addresses.clear();
        }
        discovery.is_tracking &= !is_needed || discovery.attempt_count < discovery.addresses.len();
        if !is_needed || discovery.addresses.is_empty() || now < discovery.next_attempt_at {
            return;
        }
        let address = discovery.addresses[discovery.attempt_count % discovery.addresses.len()].clone();
        discovery.attempt_count += 1;
        discovery.delay_next_attempt(now);
        if discovery.attempts.values().all(|(attempted, _)| *attempted != address) {
            let connection_id = self.link.allocate_connection_id();
            discovery.attempts.insert(connection_id, (address.clone(), now + MAX_CONNECT_TIMEOUT));
            self.outputs.push_back(ClientOutput::ConnectLearned { connection_id, address });
        }
    }

    pub(super) fn handle_learned_connected(&mut self, now: Instant, connection_id: ConnectionId) {
        let Some((address, deadline)) = self.discovery.attempts.remove(&connection_id) else { return };
        if self.link.is_open() {
            return self.outputs.push_back(ClientOutput::Disconnect(connection_id));
        }
        self.outputs.extend(self.link.get_connection_id().map(ClientOutput::Disconnect));
        let handshake_duration = (now + MAX_CONNECT_TIMEOUT) - deadline;
        self.link.adopt_connection(now, connection_id, address, handshake_duration);
    }

    /// Within a round of the addresses, a failure starts the next attempt at once.
    pub(super) fn handle_learned_closed(&mut self, now: Instant, connection_id: ConnectionId) {
        let discovery = &mut self.discovery;
        let Some((address, _)) = discovery.attempts.remove(&connection_id) else { return };
        discovery.failed_addresses.insert(address);
        if !discovery.attempt_count.is_multiple_of(discovery.addresses.len()) {
            discovery.next_attempt_at = now;
        }
    }

    pub(super) fn get_discovery_deadline(&self) -> Instant {
        let is_due = self.needs_learned_node() && !self.discovery.addresses.is_empty();
        let deadlines = self.discovery.attempts.values().map(|(_, deadline)| *deadline);
        deadlines.fold(if is_due { self.discovery.next_attempt_at } else { Instant::NEVER }, Instant::min)
    }
}
