//! Advises clients which node to use, and how often to send.
//!
//! Each follower that can serve reports its number of clients, and the leader assigns every node a target. A node
//! above its target tells some clients to look for one below it. A node that is cut off from a working leader still
//! serves writes, through the bucket and at several times the latency, so it tells all clients to leave. So does a
//! node that has lost the store, which then disconnects those that have stayed.
//!
//! No request is refused because of advice. See `journal/placement.md`.

pub(crate) mod directory;
mod queueing;
mod shares;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use slotdb_format::collections::HashMap;
use slotdb_format::ids::ConnectionId;
use slotdb_format::time::Instant;
use slotdb_format::wire::{Advice, ClientResponse, Placement};

use self::queueing::{QueueingDelay, select_send_interval};
use self::shares::{Shares, get_max_leader_count};
use crate::election::leader_view::{LeaderHealth, LeaderView};
use crate::node::effects::Effects;
use crate::node::io::PeerLink;
use crate::wire::{LINK_TIMEOUT, LoadAssignment, LoadReport, PeerMessage, STANDBY_PING_INTERVAL};

/// A node keeps this fraction more than its target. In one round it also advises this fraction of its clients at most,
/// which spreads their handshakes over time.
const SURPLUS_DIVISOR: usize = 16;
/// The delay before a client that has stayed is advised again doubles this many times.
const MAX_BACKOFF_DOUBLINGS: u32 = 6;
/// A node that still serves tells this many clients to leave in each `STANDBY_PING_INTERVAL`.
const LEAVING_GROUP_SIZE: usize = 32;

#[derive(Default)]
pub(super) struct Advisor {
    /// The clients that have subscribed, and the send interval that each was last advised in answer to its writes.
    advised_intervals: HashMap<ConnectionId, Duration>,
    /// Those of them that can move.
    movable_clients: BTreeMap<ConnectionId, MovableClient>,
    /// The clients that have written without subscribing. Only a closed connection moves them.
    unsubscribed_ids: BTreeSet<ConnectionId>,
    disconnects: Vec<ConnectionId>,
    /// `None` while the node or its leader cannot serve, or the leader has assigned nothing yet.
    target_count: Option<usize>,
    /// `Some` while this node leads. Past it, clients are told to leave, and so move to any node that serves.
    max_client_count: Option<usize>,
    has_been_current: bool,
    /// Other nodes serve, and this one is still replaying the log after its start.
    is_warming: bool,
    /// `Some` while this node leads.
    shares: Option<Shares>,
    /// Of the link to the leader.
    queueing: QueueingDelay,
    send_interval: Duration,
    next_round_at: Instant,
    /// While the node is cut off, when it next tells its clients to leave.
    next_eviction_at: Option<Instant>,
    /// The clients that it has yet to tell, and when it tells the next group.
    leaving_ids: Vec<ConnectionId>,
    next_group_at: Instant,
    /// How many that stayed it has disconnected, until the time by which they are back if they find no other node.
    returning: Option<(usize, Instant)>,
}

#[derive(Default)]
struct MovableClient {
    /// When it was last told to move, and how often.
    advised_at: Option<Instant>,
    advice_count: u32,
}

impl MovableClient {
    /// Whether it may be connected only to receive its last responses.
    fn is_moving(&self, now: Instant) -> bool {
        self.advised_at.is_some_and(|advised_at| now - advised_at < LINK_TIMEOUT)
    }

    fn may_advise(&self, now: Instant) -> bool {
        let backoff = LINK_TIMEOUT * (1 << self.advice_count.min(MAX_BACKOFF_DOUBLINGS)) / 2;
        self.advised_at.is_none_or(|advised_at| now - advised_at >= backoff)
    }
}

impl Advisor {
    pub fn add_subscriber(&mut self, connection_id: ConnectionId, is_movable: bool, effects: &mut Effects) {
        self.handle_closed(connection_id);
        if is_movable {
            self.movable_clients.insert(connection_id, MovableClient::default());
        }
        self.advised_intervals.insert(connection_id, self.send_interval);
        let placement = match self.target_count {
            _ if self.next_eviction_at.is_some() || self.is_warming => Placement::Leave,
            _ if is_movable && self.is_crowded(self.movable_clients.len()) => Placement::Leave,
            Some(target_count) if self.movable_clients.len() <= target_count => Placement::Join,
            _ => Placement::Stay,
        };
        effects.respond(connection_id, create_advice(placement, self.send_interval));
    }

    /// A client learns of a new send interval only when it writes, so an idle one costs nothing.
    pub fn record_submissions(&mut self, connection_id: ConnectionId, effects: &mut Effects) {
        match self.advised_intervals.get_mut(&connection_id) {
            Some(interval) if *interval != self.send_interval => {
                *interval = self.send_interval;
                effects.respond(connection_id, create_advice(Placement::Stay, self.send_interval));
            }
            Some(_) => {}
            None => _ = self.unsubscribed_ids.insert(connection_id),
        }
    }

    pub fn handle_closed(&mut self, connection_id: ConnectionId) {
        self.movable_clients.remove(&connection_id);
        self.advised_intervals.remove(&connection_id);
        self.unsubscribed_ids.remove(&connection_id);
    }

    pub fn handle_report(&mut self, now: Instant, link: PeerLink, report: LoadReport, effects: &mut Effects) {
        if let Some(shares) = &mut self.shares {
            shares.record_report(now, link, report);
            let assignment =
                LoadAssignment { target_count: shares.get_follower_target(), report_sent_at: report.sent_at };
            effects.send(link, PeerMessage::AssignLoad(assignment));
        }
    }

    pub fn handle_assignment(&mut self, now: Instant, assignment: LoadAssignment) {
        if self.shares.is_none() {
            self.target_count = Some(assignment.target_count);
            self.queueing.record_round_trip(now - assignment.report_sent_at);
        }
    }

    pub fn count_movable_clients(&self) -> usize {
        self.movable_clients.len().max(self.returning.map_or(0, |(client_count, _)| client_count))
    }

    /// The next client connection to close.
    pub fn poll_disconnect(&mut self) -> Option<ConnectionId> {
        self.disconnects.pop()
    }

    /// Returns a follower's report for its leader. `is_current` says that the node's state can serve reads.
    /// `put_latency` is the hedge delay of the leader's PUTs.
    pub fn run_due_work(
        &mut self,
        now: Instant,
        view: &LeaderView,
        is_current: bool,
        put_latency: Duration,
        effects: &mut Effects,
    ) -> Option<PeerMessage> {
        self.max_client_count = view.is_local.then(|| get_max_leader_count(view.follower_count));
        self.has_been_current |= is_current || view.is_local;
        self.is_warming = !self.has_been_current && view.health == LeaderHealth::Responsive;
        let is_cut_off = view.is_partitioned || view.is_access_impaired || view.is_shedding;
        self.evict_if_partitioned(now, is_cut_off, view.is_access_impaired || view.is_drained);
        self.advise_leaving(now, view, effects);
        if view.health != LeaderHealth::Responsive || is_cut_off || !(is_current || view.is_local) {
            (self.target_count, self.shares) = (None, None);
            self.queueing.discard_shortest_round_trip();
            return None;
        }
        if now < self.next_round_at {
            return None;
        }
        // The leader gets as many reports a second from all followers as it gets pings from one standby.
        let round_interval = STANDBY_PING_INTERVAL * view.follower_count.max(2) as u32;
        self.next_round_at = now + round_interval.min(LINK_TIMEOUT / 3);
        let client_count = self.movable_clients.len();
        if view.is_local {
            let shares = self.shares.get_or_insert_default();
            shares.run_round(now, client_count);
            self.target_count = self.max_client_count.min(Some(shares.get_leader_target()));
        } else {
            self.shares = None;
        }
        let queueing_delay = self.shares.as_ref().map_or(self.queueing.get_delay(), Shares::get_queueing_delay);
        self.send_interval =
            select_send_interval(self.send_interval, queueing_delay, put_latency, self.advised_intervals.len());
        self.advise_surplus(now, effects);
        (!view.is_local).then_some(PeerMessage::ReportLoad(LoadReport { client_count, sent_at: now, queueing_delay }))
    }

    fn is_crowded(&self, client_count: usize) -> bool {
        self.max_client_count.is_some_and(|max_count| client_count > max_count)
    }

    fn advise_surplus(&mut self, now: Instant, effects: &mut Effects) {
        let Some(target_count) = self.target_count else { return };
        let client_count = self.movable_clients.values().filter(|client| !client.is_moving(now)).count();
        let surplus_count = client_count.saturating_sub(target_count.saturating_add(target_count / SURPLUS_DIVISOR));
        let placement = if self.is_crowded(client_count) { Placement::Leave } else { Placement::Move };
        let clients = self.movable_clients.iter_mut().filter(|(_, client)| client.may_advise(now));
        for (connection_id, client) in clients.take(surplus_count.min(client_count.div_ceil(SURPLUS_DIVISOR))) {
            (client.advised_at, client.advice_count) = (Some(now), client.advice_count + 1);
            effects.respond(*connection_id, create_advice(placement, self.send_interval));
        }
    }

    fn evict_if_partitioned(&mut self, now: Instant, is_partitioned: bool, must_be_empty: bool) {
        self.returning.take_if(|(_, returned_at)| now >= *returned_at);
        if !is_partitioned {
            self.next_eviction_at = None;
            self.leaving_ids.clear();
        } else if self.next_eviction_at.is_none_or(|eviction_at| now >= eviction_at) {
            // A client ignores a node that advises `Leave` too, although one that only lacks its peers would serve it.
            // A blocking client reads no advice between its calls.
            if must_be_empty && self.next_eviction_at.is_some() {
                self.returning = Some((self.movable_clients.len(), now + LINK_TIMEOUT));
                for connection_id in std::mem::take(&mut self.movable_clients).into_keys() {
                    self.handle_closed(connection_id);
                    self.disconnects.push(connection_id);
                }
            }
            // A client that finds no better node is served in between.
            self.next_eviction_at = Some(now + LINK_TIMEOUT * 2);
            self.leaving_ids = self.movable_clients.keys().rev().copied().collect();
            self.disconnects.extend(std::mem::take(&mut self.unsubscribed_ids));
        }
    }

    /// The clients of a node that still serves lose nothing by staying. So their handshakes, resends and watches reach
    /// the other nodes in groups, and not during the takeover that follows this node's handover.
    fn advise_leaving(&mut self, now: Instant, view: &LeaderView, effects: &mut Effects) {
        let client_count = match view.health {
            _ if self.leaving_ids.is_empty() => return,
            _ if view.is_partitioned || view.is_access_impaired => usize::MAX,
            LeaderHealth::Unresponsive => return,
            _ if effects.poll_deadline(now, self.next_group_at) => LEAVING_GROUP_SIZE,
            _ => return,
        };
        self.next_group_at = now + STANDBY_PING_INTERVAL;
        effects.wake_at(self.next_group_at);
        let connection_ids = std::iter::from_fn(|| self.leaving_ids.pop());
        for connection_id in connection_ids.filter(|id| self.movable_clients.contains_key(id)).take(client_count) {
            effects.respond(connection_id, create_advice(Placement::Leave, self.send_interval));
        }
    }
}

fn create_advice(placement: Placement, send_interval: Duration) -> ClientResponse {
    ClientResponse::Advice(Advice { placement, send_interval })
}
