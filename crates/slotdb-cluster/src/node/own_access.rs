//! What a node does when its requests to the store work only through a peer, or on no route: it sends its clients
//! away, gives up its duty, its rank and the leadership, and bounds its memory.

use std::time::Duration;

use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store_proxy::StoreAccess;
use slotdb_format::time::Instant;

use super::Role;
use super::handover::MIN_TENURE;
use crate::wire::STANDBY_COUNT;
use crate::{Node, Output};

#[derive(Default)]
pub(crate) struct OwnAccess {
    routes: StoreAccess,
    /// The end of this node's latest long stall, in which it could receive no answer.
    pub resumed_at: Instant,
    /// See [`crate::follower::Follower::store_trusted_at`].
    trusted_at: Instant,
    /// See [`crate::follower::Follower::blocked_until`].
    blocked_until: Instant,
    /// The latest time at which no request of this node had been answered for a commit timeout.
    outage_at: Option<Instant>,
    /// When the node last had a peer that could send its requests.
    peer_usable_at: Instant,
    is_store_lost: bool,
    are_tables_lost: bool,
    is_history_lost: bool,
    /// Another node may serve this one's clients, and this one cannot.
    pub is_impaired: bool,
}

impl OwnAccess {
    pub fn is_degraded(&self) -> bool {
        self.routes.is_degraded
    }

    /// Whether the node should neither lead nor write checkpoints.
    pub fn is_unfit(&self) -> bool {
        self.is_impaired || self.routes.is_degraded || self.routes.is_direct_route_lost
    }
}

impl Node {
    /// The nodes that may forward this one's requests to the store, in order of preference: the standbys, then the
    /// leader while it is heard, then the other followers, since any one may be the last that reaches the store.
    /// The driver passes them to its router, and that one's result to [`Self::set_store_access`].
    pub fn iter_store_peers(&self) -> impl Iterator<Item = &str> + Clone {
        let (is_leader_heard, is_cut_off) = match &self.role {
            Role::Follower(follower) => (follower.get_leader_address().is_some(), follower.is_cut_off()),
            _ => (false, false),
        };
        let members = if is_cut_off { &[] } else { &self.members.all[..] };
        let followers = members.iter().skip(1).filter(|member| member.address != self.config.address);
        let leader = members.first().filter(|leader| is_leader_heard && leader.address != self.config.address);
        let standbys = followers.clone().take(STANDBY_COUNT as usize);
        standbys.chain(leader).chain(followers.skip(STANDBY_COUNT as usize)).map(|member| &*member.address)
    }

    pub fn set_store_access(&mut self, access: StoreAccess) {
        self.own_access.routes = access;
    }

    /// While this is set, the node is not ready.
    pub fn is_store_lost(&self) -> bool {
        self.own_access.is_store_lost
    }

    /// While this is set, the driver refuses the reads that wait for the store.
    pub fn are_tables_lost(&self) -> bool {
        self.own_access.are_tables_lost
    }

    /// While this is set, the driver refuses the reads of history that wait for the store.
    pub fn is_history_lost(&self) -> bool {
        self.own_access.is_history_lost
    }

    /// Whether the node has neither the store nor a leader or follower, and so cannot know if its database is sealed.
    pub fn is_isolated(&self) -> bool {
        self.is_store_lost() && !self.has_live_link()
    }

    fn has_live_link(&self) -> bool {
        match &self.role {
            Role::Leader(leader) => leader.get_follower_count() > 0,
            Role::Follower(follower) => follower.get_leader_address().is_some(),
            Role::Stopped => false,
        }
    }

    pub(crate) fn update_store_access(&mut self, now: Instant) {
        let (routes, resumed_at) = (self.own_access.routes.clone(), self.own_access.resumed_at);
        let is_too_long = |silence: Duration| silence.min(now - resumed_at) >= self.timeouts.get_silence_limit();
        let is_log_stalled = matches!(&self.role, Role::Leader(leader) if is_too_long(leader.get_store_wait(now)));
        let (are_reads_lost, are_tables_lost) = (is_too_long(routes.read_silence), is_too_long(routes.table_silence));
        // Requests that fail through its peers too would fail on the node to which its clients move.
        let is_alone = !self.has_live_link() || !routes.has_peer_route;
        let is_lost = is_too_long(routes.silence) || is_log_stalled || (are_tables_lost && is_alone);
        if !is_alone {
            self.own_access.peer_usable_at = now;
        }
        // PUTs time out on a store that is slow for every node, and a link may break for a moment meanwhile.
        let write_silence = routes.write_silence.min(now - self.own_access.peer_usable_at);
        let is_class_lost = are_reads_lost || is_too_long(write_silence);
        let is_impaired = is_lost || (is_alone && is_class_lost);
        match (self.own_access.is_store_lost, is_lost) {
            (false, true) => tracing::warn!("not ready: this node cannot use the store, and sends its clients away"),
            (true, false) => {
                tracing::info!("this node can use the store again");
                self.effects.push(Output::ReloadCheckpoint);
            }
            _ => {}
        }
        let access = &mut self.own_access;
        (access.is_store_lost, access.are_tables_lost, access.is_impaired) = (is_lost, are_tables_lost, is_impaired);
        access.is_history_lost = is_too_long(routes.history_silence);
        // A new candidate has no members yet.
        let is_new = matches!(&self.role, Role::Leader(leader) if now - leader.get_start_time() < self.timeouts.get_store_timeout());
        // Listings that may fail everywhere are no reason for a takeover unless writes wait for one.
        let needs_listing = matches!(&self.role, Role::Leader(leader) if leader.are_writes_awaiting_listing());
        let needed_silence = if needs_listing { routes.read_silence } else { routes.get_silence };
        let blocked_duration = if is_too_long(needed_silence) && !is_new { needed_silence } else { Duration::ZERO };
        let has_untried_peer = routes.unreachable_peers.iter().any(|(_, failure_age)| *failure_age < blocked_duration);
        let is_blocked = is_class_lost && !routes.has_peer_route && !is_new;
        if routes.silence >= self.timeouts.get_commit_timeout() {
            access.outage_at = Some(now);
        }
        // An outage of all requests explains the silence of a class, and any answer shows its end.
        let is_explained =
            access.outage_at.is_some_and(|outage_at| now - outage_at < self.timeouts.get_silence_limit());
        // A node that is cut off would serve the others only through the inbox, so only waiting writes justify its takeover.
        let is_lease_blocked = !blocked_duration.is_zero() && !is_explained && (are_tables_lost || needs_listing);
        if is_lease_blocked && matches!(self.role, Role::Leader(_)) {
            access.blocked_until = now + MIN_TENURE;
        }
        if (is_blocked || has_untried_peer)
            && !is_explained
            && let Role::Leader(leader) = &self.role
        {
            // As a follower it may not send the requests that fail, and they may fail for its successor too.
            access.blocked_until = now + MIN_TENURE;
            if leader.get_store_wait(now) >= self.timeouts.get_commit_timeout() {
                access.trusted_at = access.blocked_until;
            }
        }
        if routes.silence >= self.timeouts.get_store_timeout() {
            access.trusted_at = access.trusted_at.max(now + self.timeouts.get_commit_timeout());
        }
        // A leader refuses writes instead. A follower behind a slow checkpoint must keep applying.
        self.replica.is_suspended = (is_lost || are_reads_lost)
            && self.replica.is_memory_above(self.config.tuning.max_memory_state_bytes)
            && matches!(self.role, Role::Follower(_))
            && !is_planted(PlantedBug::ApplyPastMemoryLimit);
        match &mut self.role {
            Role::Follower(follower) => {
                follower.is_unfit = access.is_unfit();
                follower.record_impairment(access.is_impaired);
                follower.forwarded_cost = self.ingress.credits.get_base_class_cost();
                // A drained successor must not hand the leadership back to the node that was blocked.
                let is_last_choice = follower.is_unfit || self.is_drained || now < access.blocked_until;
                follower.report_store_loss(is_last_choice, &mut self.effects);
                (follower.store_trusted_at, follower.blocked_until) = (access.trusted_at, access.blocked_until);
            }
            Role::Leader(leader) => {
                leader.is_lease_blocked = is_lease_blocked;
                (leader.routes, leader.is_blocked, leader.blocked_duration) = (routes, is_blocked, blocked_duration)
            }
            Role::Stopped => {}
        }
    }
}
