//! A node that does not lead. It applies a leader's stream while it hears one, and otherwise looks for a leader, reads
//! the log from the bucket, or takes over.

mod access_probe;
mod access_reports;
mod election;
mod lag;
mod lease_rule;
mod lease_watch;
mod links;
mod messages;
mod relay;
mod rounds;
mod search;
mod session;
mod slot_rate;
mod takeover;

use std::time::Duration;

use slotdb_format::ids::NodeId;
use slotdb_format::log::{LogCursor, Slot};
use slotdb_format::store::StoreResponse;
use slotdb_format::time::Instant;
use slotdb_log::ReaderEvent;

use self::election::Succession;
pub(super) use self::election::TakeoverPlan;
use self::links::{Links, PingSchedule};
pub(super) use self::messages::FollowerEvent;
use self::relay::Relay;
use self::rounds::{RoundInputs, Rounds};
use self::search::Search;
use self::session::LeaderSession;
use self::slot_rate::SlotRate;
use crate::clock::LogClock;
use crate::election::leader_view::{LeaderHealth, LeaderView};
use crate::election::timeouts::Timeouts;
use crate::node::config::NodeConfig;
use crate::node::effects::Effects;
use crate::node::io::{CloseCause, PeerLink};
use crate::node::operation::LeaseTag;
use crate::replica::Replica;
use crate::wire::{LINK_TIMEOUT, PeerMessage, STANDBY_PING_INTERVAL};

/// Multiples of `STANDBY_PING_INTERVAL`, for the followers that are no standby.
const DIRECT_PING_FACTOR: u32 = 5;
const RELAYED_PING_FACTOR: u32 = 10;

pub(super) struct Follower {
    node_id: NodeId,
    links: Links,
    session: Option<LeaderSession>,
    succession: Option<Succession>,
    /// The last sign that the leader heard this node. This node's own stalls since then are added.
    silence_started_at: Instant,
    /// The last message of the leader, which may be one that cannot receive.
    last_message_at: Instant,
    /// When this node sent the latest ping that a leader has answered. Its own stalls since then are added.
    answered_ping_sent_at: Instant,
    /// The answer to an earlier ping may hold the rank of an earlier epoch.
    rank_unverified_until: Instant,
    /// `Some` while no leader is heard.
    search: Option<Search>,
    /// Until this time, this node's own requests have failed too recently to replace a leader whose requests fail.
    pub store_trusted_at: Instant,
    /// Until this time it replaces no leader whose log advances, since it was blocked itself when it led.
    pub blocked_until: Instant,
    /// Some of this node's own requests to the store fail.
    pub is_unfit: bool,
    /// Of this node's small submissions that have no verdict yet.
    pub forwarded_cost: usize,
    /// The link of the session in which this node has reported that it lacks the store.
    store_loss_link: Option<PeerLink>,
    relay: Relay,
    rounds: Rounds,
    slot_rate: SlotRate,
    /// A heartbeat's cursor, its `current_at` and its arrival, until the stream reaches that cursor.
    awaited_cursor: Option<(LogCursor, Option<Instant>, Instant)>,
    follower_count: usize,
    max_direct_senders: usize,
    /// A leader serves other nodes, and this one does not hear it.
    is_partitioned: bool,
}

impl Follower {
    /// The role of a process that has just started.
    pub fn new(now: Instant, config: &NodeConfig) -> Self {
        let mut search = Search::new(now, config.node_id, now, true);
        search.startup_duration = now - config.started_at;
        Self {
            node_id: config.node_id,
            links: Links::new(config.address.clone()),
            session: None,
            succession: None,
            silence_started_at: now,
            last_message_at: now,
            answered_ping_sent_at: now,
            rank_unverified_until: now,
            search: Some(search),
            store_trusted_at: now,
            blocked_until: now,
            is_unfit: false,
            forwarded_cost: 0,
            store_loss_link: None,
            relay: Relay::default(),
            rounds: Rounds::default(),
            slot_rate: SlotRate::default(),
            awaited_cursor: None,
            follower_count: 0,
            max_direct_senders: config.tuning.max_direct_senders,
            is_partitioned: false,
        }
    }

    /// `is_partitioned` says that the node had lost its followers before it was deposed.
    pub fn new_deposed(
        now: Instant,
        config: &NodeConfig,
        successor_address: Option<&str>,
        is_partitioned: bool,
    ) -> Self {
        let mut search = Search::new(now, config.node_id, now, false);
        search.activity.was_deposed = true;
        // If the successor's lease looked old, two nodes that cannot reach each other would take over in turn.
        search.lease.is_change_recent = true;
        let mut follower = Self { search: Some(search), is_partitioned, ..Self::new(now, config) };
        successor_address.into_iter().for_each(|address| follower.links.add_address(address));
        follower
    }

    /// The role of a leader that has asked its standby at `successor_address` to take over.
    pub fn new_resigned(now: Instant, config: &NodeConfig, successor_address: &str) -> Self {
        let mut follower = Self::new_deposed(now, config, Some(successor_address), false);
        follower.search.iter_mut().for_each(|search| search.activity.was_deposed = false);
        follower
    }

    /// Whether this node is known to reach none of the nodes that a leader serves.
    pub fn is_cut_off(&self) -> bool {
        self.is_partitioned
    }

    fn is_following(&self, link: PeerLink) -> bool {
        self.session.as_ref().is_some_and(|session| session.link == link)
    }

    fn get_responsive_session(&self) -> Option<&LeaderSession> {
        self.session.as_ref().filter(|_| self.search.is_none())
    }

    fn get_rank(&self) -> Option<u32> {
        self.succession.as_ref()?.rank
    }

    fn discard_rank(&mut self) {
        self.succession.iter_mut().for_each(|succession| succession.rank = None);
    }

    fn get_ping_interval(&self) -> Duration {
        match () {
            () if self.succession.as_ref().is_some_and(Succession::is_standby) => STANDBY_PING_INTERVAL,
            () if self.relay.has_subscription() => STANDBY_PING_INTERVAL * RELAYED_PING_FACTOR,
            () => STANDBY_PING_INTERVAL * DIRECT_PING_FACTOR,
        }
    }

    fn get_silence_timeout(&self, timeouts: &Timeouts) -> Duration {
        self.get_ping_interval() + timeouts.get_tolerance()
    }

    /// The address of the leader that this node hears.
    pub fn get_leader_address(&self) -> Option<&str> {
        self.get_responsive_session().and(self.succession.as_ref()).map(|succession| succession.leader_address.as_str())
    }

    pub fn get_view(&self, now: Instant, timeouts: &Timeouts) -> LeaderView {
        let grant = self.session.as_ref().map(|session| session.heartbeat.grant);
        let silence =
            now - self.search.as_ref().map_or(now, |search| search.get_replay_end().max(self.silence_started_at));
        let health = match self.get_responsive_session() {
            _ if self.is_link_bypassed(timeouts) => LeaderHealth::Unreachable,
            Some(session) if session.heartbeat.cursor.is_some() && session.is_log_writable => LeaderHealth::Responsive,
            None if silence >= timeouts.get_takeover_timeout() + timeouts.get_store_timeout() => {
                LeaderHealth::Unreachable
            }
            _ => LeaderHealth::Unresponsive,
        };
        // A node to which no other answers suspects itself first. If it is wrong, its clients come back.
        let is_isolated = self.succession.as_ref().is_some_and(|succession| succession.has_other_follower)
            && self.search.is_some()
            && now - self.rounds.answered_at.max(self.silence_started_at) >= self.get_silence_timeout(timeouts) * 2;
        LeaderView {
            health,
            grant,
            follower_count: self.follower_count,
            is_taking_over: self.get_responsive_session().is_some_and(|session| session.heartbeat.cursor.is_none()),
            is_partitioned: self.is_partitioned || is_isolated || self.is_lagging_alone(timeouts),
            ..LeaderView::default()
        }
    }

    pub fn is_checkpointer(&self) -> bool {
        self.get_responsive_session().is_some_and(|session| session.heartbeat.is_checkpointer)
    }

    /// Whether submissions that went through a relay must be sent again.
    pub fn take_relay_loss(&mut self) -> bool {
        self.relay.take_link_loss()
    }

    /// Whether this node could have to take over at short notice.
    pub fn is_potential_standby(&self) -> bool {
        let succession = self.succession.as_ref().filter(|succession| succession.rank.is_some());
        succession.map_or(!self.relay.has_subscription(), Succession::is_standby)
    }

    /// Without a leader the message is dropped; `LeaderChanged` asks for it again.
    pub fn send_to_leader(&mut self, message: PeerMessage, effects: &mut Effects) {
        if let Some(session) = &self.session {
            let is_mergeable = self.follower_count > self.max_direct_senders
                && matches!(message, PeerMessage::Forward { inbox_name: None, .. });
            let relay_link = if is_mergeable { self.relay.use_forward_link() } else { None };
            effects.send(relay_link.unwrap_or(session.link), message);
        }
    }

    fn adopt_awaited_cursor(&mut self, replica: &mut Replica) {
        let position = replica.state.get_position();
        if let Some((cursor, current_at, _)) =
            self.awaited_cursor.take_if(|(cursor, ..)| cursor.head.position <= position)
        {
            replica.reader.tail.adopt_resume_slot(&cursor);
            current_at.into_iter().for_each(|current_at| replica.mark_current(current_at));
        }
    }

    pub fn handle_closed(&mut self, now: Instant, link: PeerLink, cause: CloseCause) {
        if let (Some(search), Some(address), CloseCause::Denied) =
            (&mut self.search, self.links.get_address(link), cause)
        {
            search.record_denial(now, address);
        }
        self.links.handle_closed(now, link, cause);
        self.relay.handle_closed(now, link);
        self.session.take_if(|session| session.link == link);
    }

    pub fn handle_lease_response(
        &mut self,
        now: Instant,
        (tag, response): (LeaseTag, StoreResponse),
        clock: &LogClock,
        timeouts: &Timeouts,
        replica: &mut Replica,
    ) {
        let Some(search) = &mut self.search else { return };
        let is_failed_acquisition = matches!((tag, &response), (LeaseTag::Acquire, StoreResponse::Failed));
        let store_silence = search.lease.handle_response(now, (tag, response), clock, &replica.get_cursor());
        search.record_predecessor(self.links.get_own_address());
        let is_outage_over = store_silence >= timeouts.get_commit_timeout();
        // The leader may have had the outage too.
        if is_outage_over || is_failed_acquisition {
            search.activity.seen_at = now;
        }
        // The reads of a round that began during the outage may otherwise wait for their timeout.
        if is_outage_over {
            replica.reader.cancel_backoff();
        }
        if search.lease.is_renewed() && search.lease.get_lease().is_some_and(|lease| lease.has_followers) {
            self.is_partitioned = true;
            self.discard_rank();
        }
    }

    /// Time in which this node itself did not run is not the leader's silence.
    pub fn discount_own_stall(&mut self, now: Instant, stall: Duration, timeouts: &Timeouts) {
        self.silence_started_at = now.min(self.silence_started_at + stall);
        self.answered_ping_sent_at = now.min(self.answered_ping_sent_at + stall);
        if let Some(search) = &mut self.search {
            search.discount_own_stall(now, stall);
        }
        if stall >= timeouts.get_takeover_timeout() {
            self.rank_unverified_until = now;
            self.discard_rank();
        }
    }

    pub fn handle_reader_event(&mut self, now: Instant, event: &ReaderEvent, timeouts: &Timeouts) {
        // Slots that are read to fill a gap are old, and say nothing about a leader that is heard.
        let Some(search) = &mut self.search else { return };
        match event {
            ReaderEvent::SlotFound(slot) => {
                search.record_slot(now, slot);
                // A leader that had failed when it fell silent has no slot that lands this late.
                let is_late = search.log_read_at >= Some(self.silence_started_at + timeouts.get_store_timeout());
                self.is_partitioned |= is_late && slot.get_header().is_some();
                // This node may have read the successor's claim before a stale candidate ranked it.
                let claim_slot = self.succession.as_ref().and_then(|succession| succession.claim_slot);
                let is_of_successor =
                    slot.get_header().zip(claim_slot).is_some_and(|(header, slot)| header.epoch_id.claim_slot > slot);
                if self.is_partitioned || is_of_successor || matches!(**slot, Slot::Claim { .. }) {
                    self.discard_rank();
                }
            }
            ReaderEvent::ReachedEnd { started_at } => search.record_log_end(now, *started_at),
            ReaderEvent::BelowFloor => search.log_read_at = None,
            ReaderEvent::Current { .. } | ReaderEvent::AwaitingCopy => {}
        }
    }

    /// Returns a plan if this node should take over. `barrier_wait` is the age of the oldest strong read that the
    /// leader has not answered.
    ///
    /// A node with a provisional `clock` first reads the lease, since its log time can be wrong by as much as any clock.
    pub fn run_due_work(
        &mut self,
        now: Instant,
        clock: &LogClock,
        (barrier_wait, has_pending_writes, may_take_over): (Duration, bool, bool),
        timeouts: &mut Timeouts,
        replica: &mut Replica,
        effects: &mut Effects,
    ) -> Option<TakeoverPlan> {
        self.adopt_awaited_cursor(replica);
        self.relay.run_due_work(now, timeouts, replica, effects);
        let is_silent = self.update_search(now, timeouts, effects);
        if may_take_over && let Some(plan) = self.find_takeover(now, timeouts, replica, effects) {
            self.links.announce_takeover(plan.started_below, effects);
            self.relay.set_relay_address(None, effects);
            return Some(plan);
        }
        let acquisition_at = self.run_search(now, clock, timeouts, replica, effects);
        let vote_at = self.silence_started_at + self.get_ping_interval() + timeouts.get_vote_tolerance();
        // The pre-vote of rank 0 starts the turn of rank 1, so it must not precede its own takeover.
        let is_voting = is_silent || (self.get_rank() > Some(0) && effects.poll_deadline(now, vote_at));
        let voter = self.succession.as_ref().filter(|succession| is_voting && succession.rank.is_some());
        let schedule = PingSchedule {
            interval: self.get_ping_interval(),
            position: replica.state.get_position(),
            leader_link: self.get_responsive_session().filter(|_| !is_voting).map(|session| session.link),
            silent_leader: voter.map(|succession| succession.leader_address.as_str()),
            link_timeout: LINK_TIMEOUT + timeouts.get_detection_delay(),
        };
        self.links.run_due_work(now, &schedule, effects);
        let inputs = RoundInputs {
            silence: self.search.as_ref().map(|_| now - self.silence_started_at),
            rank: self.get_rank(),
            acquisition_at,
            stream_deadline: (self.search.as_ref())
                .map_or(Instant(0), |search| search.get_stream_deadline(&self.links, timeouts)),
            is_leader_slow: self.is_leader_slow(barrier_wait, has_pending_writes, timeouts),
            has_session: self.session.as_ref().is_some_and(|session| self.links.get_address(session.link).is_some()),
            is_relayed: self.relay.has_subscription()
                && (self.search.is_some() || !self.relay.is_unanswered(now, timeouts)),
            is_partitioned: self.is_partitioned,
        };
        self.rounds.run_due_work(now, &inputs, timeouts, replica, effects);
        None
    }

    /// Starts a search when the leader's link has closed or its silence has timed out. Returns whether it has timed out.
    fn update_search(&mut self, now: Instant, timeouts: &mut Timeouts, effects: &mut Effects) -> bool {
        let silence_timeout = self.get_silence_timeout(timeouts);
        let is_silent = effects.poll_deadline(now, self.silence_started_at + silence_timeout);
        if self.search.is_none() && (is_silent || self.session.is_none()) {
            tracing::info!(is_silent, silence = ?(now - self.silence_started_at), timeout = ?silence_timeout, "lost the leader");
            // A standby's takeover normally ends the search before the lease could name it.
            let read_at = now + timeouts.get_store_timeout();
            self.search = Some(Search::new(self.silence_started_at, self.node_id, read_at, false));
            self.links.request_pings();
        }
        // No heartbeat reports the store's latency now. A PUT takes about as long as three GETs.
        // A starting node has so few samples that one stalled GET would be their high estimate.
        let gets = &effects.store_latency.get;
        if self.search.is_some() && gets.has_samples() {
            timeouts.set_put_latency(gets.get_hedge_delay().min(gets.get_typical() * 4) * 3);
        }
        is_silent
    }
}
