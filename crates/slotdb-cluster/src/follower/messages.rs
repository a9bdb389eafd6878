//! A follower's handling of messages: from its leader, from its relay, and from nodes that connect to it.

use std::time::Duration;

use slotdb_format::time::Instant;
use slotdb_format::wire::SubmissionGroup;
use slotdb_format::write_stage::WriteStage;

use super::Follower;
use super::election::Succession;
use super::search::Search;
use super::session::LeaderSession;
use super::slot_rate::SlotRate;
use crate::election::timeouts::Timeouts;
use crate::node::effects::Effects;
use crate::node::io::{Output, PeerLink};
use crate::replica::Replica;
use crate::wire::requests::Member;
use crate::wire::{Barrier, BarrierKeys, Heartbeat, PeerMessage};

pub(crate) enum FollowerEvent {
    /// Everything that is outstanding must be sent again.
    LeaderChanged,
    Barrier(Barrier, BarrierKeys),
    Members(Vec<Member>),
    /// A subscriber's submissions, for the leader.
    Forward(SubmissionGroup),
}

impl Follower {
    pub fn handle_message(
        &mut self,
        now: Instant,
        (link, message): (PeerLink, PeerMessage),
        timeouts: &mut Timeouts,
        replica: &mut Replica,
        effects: &mut Effects,
    ) -> Option<FollowerEvent> {
        if let PeerMessage::TakingOver { address, .. } = &message {
            self.links.request_ping(address);
            return None;
        }
        if let PeerLink::Inbound(_) = link {
            return self.handle_inbound_message(now, link, message, effects);
        }
        if self.relay.get_subscription_link() == Some(link) {
            self.rounds.record_answer(now);
            if let PeerMessage::Committed { batch, cursor, .. } = message {
                self.rounds.accept_batch(now, (batch, cursor), replica);
            } else {
                self.relay.record_renewal_answer();
            }
            return None;
        }
        if !self.links.record_message(now, link, &message) {
            return None;
        }
        self.rounds.record_answer(now);
        self.record_leader_message(now, link, &message, timeouts);
        match message {
            PeerMessage::Heartbeat(heartbeat) => {
                return self.handle_heartbeat(now, link, *heartbeat, timeouts, replica, effects);
            }
            PeerMessage::Barrier(barrier, keys) => return Some(FollowerEvent::Barrier(barrier, keys)),
            PeerMessage::Members(members) if self.is_following(link) => return Some(FollowerEvent::Members(members)),
            PeerMessage::Committed { batch, cursor, .. } => {
                let is_progress = self.rounds.accept_batch(now, (batch, cursor), replica);
                if let Some(search) = self.search.as_mut().filter(|_| is_progress) {
                    search.holder_streamed_at = Some(now);
                }
            }
            PeerMessage::Subscribed => {
                self.search.iter_mut().for_each(|search| _ = search.holder_streamed_at.get_or_insert(now))
            }
            PeerMessage::NotLeader { leader, is_deposed } => {
                self.handle_not_leader(now, link, leader, is_deposed, timeouts)
            }
            _ => {}
        }
        None
    }

    /// Any message of the leader is a sign of life, since a heartbeat may queue behind it, unless the leader cannot receive.
    fn record_leader_message(&mut self, now: Instant, link: PeerLink, message: &PeerMessage, timeouts: &mut Timeouts) {
        let Some(session) = self.session.as_mut().filter(|session| session.link == link) else { return };
        self.last_message_at = now;
        let is_receiving = match message {
            PeerMessage::Heartbeat(_) | PeerMessage::Receiving => true,
            PeerMessage::NotReceiving => false,
            _ => session.is_leader_receiving,
        };
        if std::mem::replace(&mut session.is_leader_receiving, is_receiving) && !is_receiving {
            // The leader has waited this long before it sent the message.
            self.silence_started_at =
                self.silence_started_at.min(now - (self.get_ping_interval() + timeouts.get_tolerance() / 2));
        } else if is_receiving && !matches!(message, PeerMessage::NotLeader { .. }) {
            timeouts.record_message_delay(now, now - (self.silence_started_at + self.get_ping_interval()));
            (self.silence_started_at, self.search) = (now, None);
        }
        if let (
            PeerMessage::Committed { next_slot, .. } | PeerMessage::Uncommitted { next_slot, .. },
            Some(succession),
        ) = (message, &mut self.succession)
        {
            succession.next_slot = *next_slot;
        }
    }

    fn handle_inbound_message(
        &mut self,
        now: Instant,
        link: PeerLink,
        message: PeerMessage,
        effects: &mut Effects,
    ) -> Option<FollowerEvent> {
        match message {
            PeerMessage::Ping { position, .. } => {
                self.links.record_inbound_ping(link);
                if self.search.as_ref().is_some_and(Search::is_replaying_as_holder) {
                    self.relay.handle_subscribe(now, link, position);
                    effects.send(link, PeerMessage::Subscribed);
                }
                if self.search.as_ref().is_none_or(|search| !search.lease.is_acquiring()) {
                    let is_log_writable = self.session.as_ref().is_some_and(|session| session.is_log_writable);
                    let leader_address = self.get_leader_address().filter(|_| is_log_writable);
                    // The receiver takes this for a sign of life, so it includes this node's own stalls.
                    let silence = now - self.silence_started_at.min(self.last_message_at);
                    let leader = leader_address.map(|address| (address.to_owned(), silence));
                    let is_deposed = self.search.as_ref().is_some_and(|search| search.activity.was_deposed);
                    effects.send(link, PeerMessage::NotLeader { leader, is_deposed });
                }
            }
            PeerMessage::PreVote { leader_address } => {
                let succession =
                    self.succession.as_mut().filter(|succession| succession.leader_address == leader_address);
                if let Some(succession) = succession
                    && succession.pre_vote_at.replace(now) <= Some(self.silence_started_at)
                {
                    succession.first_pre_vote_at = now;
                }
            }
            PeerMessage::Subscribe { position } => {
                self.relay.handle_subscribe(now, link, position);
                effects.send(link, PeerMessage::Subscribed);
            }
            PeerMessage::Forward { submissions, inbox_name: None } if !self.relay.has_subscription() => {
                return Some(FollowerEvent::Forward(submissions));
            }
            // The sender's assignment is outdated. Passing this to another relay could form a cycle.
            PeerMessage::Forward { .. } => {
                if let Some(session) = &self.session {
                    effects.send(session.link, message);
                }
            }
            _ => {}
        }
        None
    }

    fn handle_not_leader(
        &mut self,
        now: Instant,
        link: PeerLink,
        leader: Option<(String, Duration)>,
        is_deposed: bool,
        timeouts: &Timeouts,
    ) {
        self.session.take_if(|session| session.link == link);
        let is_from_own_leader =
            self.links.get_address(link) == self.succession.as_ref().map(|succession| &*succession.leader_address);
        match self.succession.as_mut().filter(|_| is_from_own_leader && (is_deposed || leader.is_some())) {
            Some(succession) if succession.was_active && leader.is_none() => {
                _ = succession.deposed_at.get_or_insert(now)
            }
            Some(succession) => succession.rank = None,
            None => {}
        }
        // While this node hears a leader, the answer is that of the standby, which names the same one.
        if let Some((leader_address, silence)) = leader.filter(|_| self.get_responsive_session().is_none()) {
            self.links.add_address(&leader_address);
            // The sender may only have a longer timeout, and have heard no more of the leader than this node.
            let last_message_at = now - silence;
            self.search
                .iter_mut()
                .for_each(|search| search.activity.seen_at = search.activity.seen_at.max(last_message_at));
            if last_message_at - self.silence_started_at >= timeouts.get_takeover_timeout() {
                self.is_partitioned = true;
                self.discard_rank();
            }
        }
    }

    fn handle_heartbeat(
        &mut self,
        now: Instant,
        link: PeerLink,
        heartbeat: Heartbeat,
        timeouts: &mut Timeouts,
        replica: &mut Replica,
        effects: &mut Effects,
    ) -> Option<FollowerEvent> {
        let leader_address = self.links.get_address(link)?.to_owned();
        let is_same_leader =
            self.succession.as_ref().is_some_and(|succession| succession.leader_address == leader_address);
        let is_same_link = self.is_following(link);
        // A leader without the store cannot read the claim of its successor, which may be unable to tell it.
        let epochs = heartbeat.cursor.and_then(|cursor| cursor.epoch).zip(replica.get_cursor().epoch);
        if epochs.is_some_and(|(own, applied)| {
            own.id.claim_slot < applied.id.claim_slot && own.id.node_id != applied.id.node_id
        }) {
            if is_same_link {
                self.session = None;
                self.discard_rank();
            }
            return None;
        }
        // Another leader that has lost the store may not know that it has been replaced.
        let is_known = is_same_link || (is_same_leader && self.get_rank().is_some());
        let is_log_writable = heartbeat.stall < timeouts.get_commit_timeout();
        if !is_known && !is_log_writable {
            return None;
        }
        if !is_same_link {
            self.slot_rate = SlotRate::default();
            // A node that has never been current has seen no failover, but a restart of all leaves the longest backlog.
            if heartbeat.cursor.is_none() {
                timeouts.record_failover(now);
            }
            tracing::info!(leader_address, silence = ?(now - self.silence_started_at), rank = heartbeat.rank, "following");
            // A leader that had stopped has no open link.
            if !is_same_leader && self.session.is_some() {
                timeouts.record_timeout(now, now - (self.silence_started_at + self.get_ping_interval()));
            }
        }
        (self.silence_started_at, self.last_message_at, self.search, self.is_partitioned) = (now, now, None, false);
        self.answered_ping_sent_at = self.answered_ping_sent_at.max(heartbeat.ping_sent_at);
        timeouts.set_reported_delay(now, heartbeat.longest_delay, heartbeat.longest_delay_age);
        replica.has_heard_leader = true;
        effects.push(Output::RecordStage(WriteStage::LeaderRoundTrip.create_sample(now - heartbeat.ping_sent_at)));
        timeouts.set_put_latency(heartbeat.put_latency);
        if let Some(cursor) = heartbeat.cursor {
            self.slot_rate.record_next_slot(now, heartbeat.next_slot, cursor.window);
            self.rounds.record_committed(cursor.head.position);
            self.adopt_awaited_cursor(replica);
            self.awaited_cursor.get_or_insert((cursor, heartbeat.current_at, now));
            self.adopt_awaited_cursor(replica);
        }
        self.relay.set_relay_address(heartbeat.relay_address.as_deref(), effects);
        // A new leader's count starts low, just when the other nodes' traffic is highest.
        self.follower_count = (heartbeat.follower_count as usize).max(self.follower_count.saturating_sub(1));
        let standby_address = heartbeat.standby_addresses.first();
        self.links.retain_addresses(
            |address| address == leader_address || standby_address.is_some_and(|standby| standby == address),
            effects,
        );
        standby_address.into_iter().for_each(|address| self.links.add_address(address));
        self.succession = Some(Succession {
            leader_address,
            rank: (heartbeat.ping_sent_at >= self.rank_unverified_until).then_some(heartbeat.rank),
            standby_addresses: heartbeat.standby_addresses.clone(),
            has_other_follower: heartbeat.standby_addresses.len() > 1,
            next_slot: heartbeat.next_slot,
            put_latency: heartbeat.put_latency,
            pre_vote_at: None,
            first_pre_vote_at: Instant(0),
            claim_slot: heartbeat.cursor.and_then(|cursor| cursor.epoch).map(|epoch| epoch.id.claim_slot),
            was_active: heartbeat.cursor.is_some(),
            deposed_at: None,
        });
        let is_log_writable = heartbeat.stall < timeouts.get_commit_timeout();
        let previous = self.session.as_ref().filter(|_| is_same_link);
        let started_at = previous.map_or(now, |session| session.started_at);
        let blocked_at = heartbeat.is_blocked.then(|| previous.and_then(|session| session.blocked_at).unwrap_or(now));
        self.session =
            Some(LeaderSession { link, started_at, heartbeat, blocked_at, is_leader_receiving: true, is_log_writable });
        (!is_same_link).then(|| {
            effects.send(link, PeerMessage::Introduce { node_id: self.node_id });
            self.relay.take_link_loss();
            self.relay.close_subscribers(effects);
            FollowerEvent::LeaderChanged
        })
    }
}
