//! A leader's followers: heartbeats, succession ranks, checkpoint duty and the stream of batches.

use std::time::Duration;

use slotdb_format::ids::{Position, SlotNumber};
use slotdb_format::log::LogCursor;
use slotdb_format::time::Instant;

use super::announcer::Announcer;
use super::link_delay::{CommitTimes, LinkDelay};
use super::relays::{Delivery, MAX_DIRECT_FACTOR, RelayCandidate, get_direct_count, get_max_relay_delay};
use crate::election::timeouts::{PeerDelay, Timeouts};
use crate::node::effects::Effects;
use crate::reads::client_clock::{ClientClock, SuspectedPause};
use crate::replica::Replica;
use crate::replica::stream::StreamWindow;
use crate::wire::{AccessReport, CreditGrant, Heartbeat, LINK_TIMEOUT, PeerMessage, STANDBY_COUNT};
use crate::{Output, PeerLink};

/// A follower loses its rank when its ping is overdue by this many tolerances, and its subscribers after one.
const RANK_TOLERANCE_FACTOR: u32 = 4;
/// Checkpoint duty moves on if it produces nothing for this long, or its node lags by this much.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(60);
/// A move cancels the running checkpoint, so the timeout is at least twice the time that the last one took or was given.
const MAX_CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(480);
/// Bounds the size of a heartbeat.
const MAX_LISTED_NODES: usize = 16;

struct FollowerLink {
    link: PeerLink,
    address: String,
    /// When its next ping is due, and when any message would have arrived if the leader could receive. This node's own
    /// stalls are added to both. The second is `Instant::NEVER` once `NotReceiving` is sent.
    ping_due_at: Instant,
    message_due_at: Instant,
    ping_interval: Duration,
    delay: PeerDelay,
    window: StreamWindow,
    delivery: Delivery,
    link_delay: LinkDelay,
    /// From its latest load report. It does not depend on how the follower gets the stream.
    queueing_delay: Option<Duration>,
    /// In its latest heartbeat.
    sent_rank: Option<u32>,
    answered_ping_sent_at: Instant,
    clock: ClientClock,
    suspected_pause: SuspectedPause,
    is_store_lost: bool,
    /// It has failed at checkpoint duty in this round, which ends when the leader fails too or the holder leaves.
    has_failed_duty: bool,
}

/// What a heartbeat reports of the leader's writer.
#[derive(Clone, Copy)]
pub(super) struct WriterProgress {
    pub cursor: Option<LogCursor>,
    pub current_at: Option<Instant>,
    pub stall: Duration,
    pub next_slot: SlotNumber,
    pub grant: CreditGrant,
    pub has_peer_route: bool,
    pub is_blocked: bool,
}

pub(super) struct Followers {
    /// In order of arrival, which starts again for a standby that lags. Those without the store are last.
    links: Vec<FollowerLink>,
    min_direct_count: usize,
    /// See [`crate::follower::TakeoverPlan::stream_windows`]. Each stays until its follower has been sent every batch.
    inherited_windows: Vec<(PeerLink, StreamWindow)>,
    commit_times: CommitTimes,
    pub announcer: Announcer,
    /// This node's own tolerance, which is the least that a follower gets.
    tolerance: Duration,
    /// The address of the latest standby whose link has closed, and when.
    lost_standby: Option<(String, Instant)>,
    /// The follower that has asked for the leadership, and the times of its first and its latest request.
    applicant: Option<(PeerLink, Instant, Instant)>,
    /// `None` gives the duty to the leader.
    checkpointer: Option<PeerLink>,
    /// Every follower has had the duty and produced nothing, so the leader keeps it.
    is_leader_checkpointer: bool,
    checkpoint_progress: (Position, Instant),
    checkpoint_timeout: Duration,
    /// The node with the duty has reported that it fails at it, or lags.
    is_duty_declined: bool,
}

impl Followers {
    pub fn new(now: Instant, min_direct_count: usize) -> Self {
        Self {
            links: Vec::new(),
            min_direct_count,
            inherited_windows: Vec::new(),
            commit_times: CommitTimes::default(),
            announcer: Announcer::default(),
            tolerance: PeerDelay::new(now).get_tolerance(),
            lost_standby: None,
            applicant: None,
            checkpointer: None,
            is_leader_checkpointer: false,
            checkpoint_progress: (Position(0), now),
            checkpoint_timeout: CHECKPOINT_TIMEOUT,
            is_duty_declined: false,
        }
    }

    pub fn with_stream_windows(self, inherited_windows: Vec<(PeerLink, StreamWindow)>) -> Self {
        Self { inherited_windows, ..self }
    }

    pub fn get_count(&self) -> usize {
        self.links.len()
    }

    pub fn get_longest_ping_interval(&self) -> Duration {
        self.links.iter().map(|follower| follower.ping_interval).max().unwrap_or_default()
    }

    pub fn has_link(&self, link: PeerLink) -> bool {
        self.links.iter().any(|follower| follower.link == link)
    }

    fn get_standby_link(&self, now: Instant) -> Option<PeerLink> {
        self.iter_ranked(now).next().map(|follower| follower.link)
    }

    /// The standby's link, unless its stream waits for the window, which announcements would bypass.
    pub fn find_announcement_link(&self, now: Instant, replica: &Replica) -> Option<PeerLink> {
        let standby = self.iter_ranked(now).next()?;
        (!standby.window.has_unsent_batches(replica.state.get_position())).then_some(standby.link)
    }

    /// The standby's address if it would take over at once and alone, and has the store.
    pub fn find_ready_standby(&self, now: Instant) -> Option<&str> {
        let mut ranked = self.iter_ranked(now);
        let standby = ranked.next().filter(|standby| self.is_current(now, standby) && standby.sent_rank == Some(0))?;
        ranked.all(|follower| follower.sent_rank != Some(0)).then_some(&standby.address)
    }

    /// Gives rank 0 to the follower on `link`, which has asked for the leadership, unless it lags or lacks the store.
    /// Of two that ask at once the first is served, and the other then asks that one.
    pub fn promote_follower(&mut self, now: Instant, link: PeerLink) {
        if self.applicant.is_some_and(|(applicant, ..)| applicant != link) {
            return;
        }
        let is_applicant = |follower: &FollowerLink| follower.link == link && self.is_current(now, follower);
        let Some(index) = self.links.iter().position(is_applicant) else { return };
        let earlier = self.applicant.filter(|(applicant, ..)| index == 0 && *applicant == link);
        self.applicant = Some((link, earlier.map_or(now, |(_, first_at, _)| first_at), now));
        self.links[..=index].rotate_right(1);
    }

    /// After a store timeout as the standby, it has been announced every batch in flight.
    pub fn has_standby_asked(&self, now: Instant, timeouts: &Timeouts) -> bool {
        self.applicant.is_some_and(|(link, first_at, latest_at)| {
            self.get_standby_link(now) == Some(link)
                && now - first_at >= timeouts.get_store_timeout()
                && now - latest_at < timeouts.get_takeover_timeout()
        })
    }

    fn is_current(&self, now: Instant, follower: &FollowerLink) -> bool {
        !follower.is_store_lost && !follower.delivery.is_lagging(now) && !self.is_overdue(now, follower, 1)
    }

    /// The queueing delay that all followers share.
    pub fn get_link_delay(&self, now: Instant) -> Duration {
        self.iter_ranked(now).map(|follower| follower.link_delay.get_delay()).min().unwrap_or_default()
    }

    pub fn record_commit(&mut self, now: Instant, position: Position) {
        self.commit_times.record_commit(now, position);
    }

    pub fn is_leader_checkpointing(&self) -> bool {
        self.checkpointer.is_none()
    }

    /// `position` is the follower's, and `committed` the leader's.
    pub fn record_ping(
        &mut self,
        now: Instant,
        link: PeerLink,
        (address, ping_interval): (String, Duration),
        position: Position,
        committed: Position,
    ) {
        let index = self.links.iter().position(|follower| follower.link == link).unwrap_or_else(|| {
            let delivery = Delivery::default();
            let inherited = self.inherited_windows.iter().find(|(inherited_link, _)| *inherited_link == link);
            let follower = FollowerLink {
                link,
                address,
                ping_due_at: now,
                message_due_at: now,
                ping_interval,
                delay: PeerDelay::new(now),
                window: inherited.map(|(_, window)| *window).unwrap_or_default(),
                delivery,
                link_delay: LinkDelay::default(),
                queueing_delay: None,
                sent_rank: None,
                answered_ping_sent_at: Instant(0),
                clock: ClientClock::default(),
                suspected_pause: SuspectedPause::default(),
                is_store_lost: false,
                has_failed_duty: false,
            };
            self.links.push(follower);
            self.links.len() - 1
        });
        let follower = &mut self.links[index];
        follower.delay.record_delay(now, now - follower.ping_due_at);
        (follower.ping_interval, follower.ping_due_at) = (ping_interval, now + ping_interval);
        follower.message_due_at = follower.ping_due_at;
        // After a restart of all nodes, a relay may be further behind than its subscriber.
        let has_unsent_batches = follower.window.has_unsent_batches(committed);
        self.inherited_windows.retain(|(inherited_link, _)| *inherited_link != link || has_unsent_batches);
        let is_inherited = self.inherited_windows.iter().any(|(inherited_link, _)| *inherited_link == link);
        let candidates = if is_inherited { Vec::new() } else { self.list_relay_candidates(now, &self.links[index]) };
        let follower = &mut self.links[index];
        if follower.delivery.relay.is_some() {
            follower.window = StreamWindow::default();
        }
        follower.window.record_applied(position);
        follower.link_delay.record_position(now, position, &self.commit_times);
        follower.delivery.record_position(now, position, committed);
        follower.delivery.select_relay(now, &candidates);
    }

    /// `link` has carried a message that is not a ping.
    pub fn record_message(&mut self, now: Instant, link: PeerLink, effects: &mut Effects) {
        if let Some(follower) = self.links.iter_mut().find(|follower| follower.link == link)
            && std::mem::replace(&mut follower.message_due_at, now + follower.ping_interval) == Instant::NEVER
        {
            effects.send(link, PeerMessage::Receiving);
        }
    }

    pub fn record_queueing_delay(&mut self, link: PeerLink, delay: Duration) {
        if let Some(follower) = self.links.iter_mut().find(|follower| follower.link == link) {
            follower.queueing_delay = Some(delay);
        }
    }

    pub fn record_access(&mut self, link: Option<PeerLink>, report: AccessReport) {
        if report == AccessReport::DutyFailed {
            self.is_duty_declined |= link == self.checkpointer;
        } else if let Some(follower) = self.links.iter_mut().find(|follower| Some(follower.link) == link) {
            follower.is_store_lost = report == AccessReport::StoreLost;
        }
    }

    /// Whether the ping of `follower` is overdue by `factor` tolerances.
    fn is_overdue(&self, now: Instant, follower: &FollowerLink, factor: u32) -> bool {
        now - follower.ping_due_at >= self.tolerance.max(follower.delay.get_tolerance()) * factor
    }

    pub fn has_several_ranked(&self, now: Instant) -> bool {
        self.iter_ranked(now).nth(1).is_some()
    }

    fn iter_ranked(&self, now: Instant) -> impl Iterator<Item = &FollowerLink> + Clone {
        self.links.iter().filter(move |follower| !self.is_overdue(now, follower, RANK_TOLERANCE_FACTOR))
    }

    pub fn iter_ranked_addresses(&self, now: Instant) -> impl Iterator<Item = (PeerLink, &str)> + Clone {
        self.iter_ranked(now).map(|follower| (follower.link, &*follower.address))
    }

    /// Empty if the leader should stream to `receiver` itself.
    fn list_relay_candidates(&self, now: Instant, receiver: &FollowerLink) -> Vec<RelayCandidate> {
        let direct_count = get_direct_count(self.links.len(), self.min_direct_count);
        let direct = self.iter_ranked(now).take(direct_count);
        if direct.clone().any(|follower| follower.link == receiver.link) {
            return Vec::new();
        }
        let relays = direct.filter(|follower| follower.delivery.relay.is_none());
        let is_live = |relay: &FollowerLink| !self.is_overdue(now, relay, 1);
        let has_live_relay = relays.clone().any(is_live);
        // If every ping is late, the leader is the slow one, and streaming to all would slow it further.
        let live_relays = relays.filter(|relay| is_live(relay) || !has_live_relay);
        let create_candidate = |relay: &FollowerLink| RelayCandidate {
            link: relay.link,
            receiver_count: self.links.iter().filter(|follower| follower.delivery.relay == Some(relay.link)).count(),
            is_busy: relay.delivery.is_lagging(now) || self.checkpointer == Some(relay.link),
        };
        let shared_delay = self.iter_ranked(now).filter_map(|follower| follower.queueing_delay).min();
        let is_fast = |relay: &&FollowerLink| {
            let own_delay = relay.queueing_delay.unwrap_or_default().saturating_sub(shared_delay.unwrap_or_default());
            own_delay <= get_max_relay_delay(receiver.delivery.relay == Some(relay.link))
        };
        let other_direct =
            self.links.iter().filter(|other| other.delivery.relay.is_none() && other.link != receiver.link);
        let may_avoid_slow =
            other_direct.count() < direct_count * MAX_DIRECT_FACTOR || live_relays.clone().any(|relay| is_fast(&relay));
        live_relays.filter(|relay| is_fast(relay) || !may_avoid_slow).map(create_candidate).collect()
    }

    /// The subscribers of a failed relay get the stream from the leader until their next ping, from the position of
    /// their last one. Returns the link of each with the time of that ping, which must be answered again to tell it.
    pub fn bypass_failed_relays(&mut self, now: Instant) -> Vec<(PeerLink, Instant)> {
        let direct = self.links.iter().filter(|follower| follower.delivery.relay.is_none());
        let live = direct.filter(|relay| !self.is_overdue(now, relay, 1));
        let is_failed = |link: &PeerLink| live.clone().all(|relay| relay.link != *link);
        let relay_links = self.links.iter().filter_map(|follower| follower.delivery.relay);
        // As in `list_relay_candidates`, no relay has failed if all are late.
        let failed_links: Vec<_> =
            relay_links.filter(|link| is_failed(link) && live.clone().next().is_some()).collect();
        let bypass_relay = |follower: &mut FollowerLink| {
            follower.delivery.relay.take_if(|link| failed_links.contains(link))?;
            Some((follower.link, follower.answered_ping_sent_at))
        };
        self.links.iter_mut().filter_map(bypass_relay).collect()
    }

    /// The newest followers are the ones that outlast a replacement of nodes.
    pub fn list_node_addresses(&self, own_address: &str) -> Vec<String> {
        let addresses = self.links.iter().rev().map(|follower| &*follower.address);
        [own_address].into_iter().chain(addresses).take(MAX_LISTED_NODES).map(str::to_owned).collect()
    }

    /// Answers the ping that `link` sent at `ping_sent_at` on its own clock.
    pub fn send_heartbeat(
        &mut self,
        now: Instant,
        (link, ping_sent_at): (PeerLink, Instant),
        own_address: &str,
        progress: WriterProgress,
        timeouts: &Timeouts,
        effects: &mut Effects,
    ) {
        let follower = self.links.iter_mut().find(|follower| follower.link == link);
        let hidden_age = follower.map_or(Duration::MAX, |follower| {
            if let Some(duration) = follower.clock.record_report(now, ping_sent_at) {
                follower.suspected_pause.add_pause(now, duration, progress.current_at);
            }
            follower.suspected_pause.get_hidden_age(progress.current_at)
        });
        let ranked = self.iter_ranked(now);
        let rank = ranked.clone().take_while(|follower| follower.link != link).count() as u32;
        let find_follower = |link| self.links.iter().find(|follower| follower.link == link);
        let get_address = |follower: &FollowerLink| follower.address.clone();
        let heartbeat = Heartbeat {
            ping_sent_at,
            cursor: progress.cursor,
            current_at: progress.current_at.and_then(|current_at| {
                ping_sent_at.0.checked_sub((now + hidden_age).0.saturating_sub(current_at.0)).map(Instant)
            }),
            stall: progress.stall,
            next_slot: progress.next_slot,
            rank,
            standby_addresses: ranked.take(STANDBY_COUNT as usize).map(get_address).collect(),
            is_checkpointer: self.checkpointer == Some(link) && progress.cursor.is_some(),
            follower_count: self.links.len() as u32,
            relay_address: find_follower(link)
                .and_then(|follower| find_follower(follower.delivery.relay?))
                .map(get_address),
            put_latency: timeouts.get_put_latency(),
            longest_delay: timeouts.get_longest_delay(),
            longest_delay_age: Some(timeouts.get_longest_delay_age(now)),
            grant: progress.grant,
            has_peer_route: progress.has_peer_route,
            is_blocked: progress.is_blocked,
            node_addresses: self.list_node_addresses(own_address),
        };
        effects.send(link, PeerMessage::Heartbeat(Box::new(heartbeat)));
        self.links
            .iter_mut()
            .filter(|follower| follower.link == link)
            .for_each(|follower| (follower.sent_rank, follower.answered_ping_sent_at) = (Some(rank), ping_sent_at));
    }

    /// Sends each follower that has no relay the committed batches that it lacks.
    pub fn stream_batches(&mut self, replica: &Replica, progress: WriterProgress, effects: &mut Effects) {
        for follower in self.links.iter_mut().filter(|follower| follower.delivery.relay.is_none()) {
            follower.window.send_batches(replica, |batch, past_cursor| {
                let cursor = past_cursor.or(progress.cursor);
                let message = self.announcer.create_commit_message(follower.link, batch, cursor, progress.next_slot);
                effects.send(follower.link, message);
            });
        }
    }

    pub fn handle_closed(&mut self, now: Instant, link: PeerLink) {
        if let Some(index) = self.links.iter().position(|follower| follower.link == link) {
            let address = self.links.remove(index).address;
            if index == 0 {
                self.lost_standby = Some((address, now));
            }
        }
    }

    /// The address of a standby that left after `time`, if every other follower has left too.
    pub fn find_departed_standby(&self, time: Instant) -> Option<&str> {
        let (address, lost_at) = self.lost_standby.as_ref()?;
        (*lost_at > time && self.links.is_empty()).then_some(address)
    }

    /// Time in which the leader itself did not run is not its followers' silence. Without this, the
    /// first pings after a stall would each get rank 0.
    pub fn discount_own_stall(&mut self, stall: Duration) {
        // After a longer stall the followers have left.
        for follower in self.links.iter_mut().filter(|_| stall < LINK_TIMEOUT) {
            (follower.ping_due_at, follower.message_due_at) =
                (follower.ping_due_at + stall, follower.message_due_at + stall);
        }
    }

    /// A candidate first applies what it lacks, and no follower replaces one that makes progress. So a standby whose
    /// lag is longer than a whole takeover gives its rank to a follower that keeps up.
    fn demote_lagging_standby(&mut self, now: Instant, timeouts: &Timeouts) {
        let [standby, others @ ..] = &self.links[..] else { return };
        let is_current = |other| self.is_current(now, other);
        if standby.delivery.get_lag(now) >= timeouts.get_takeover_timeout() && others.iter().any(is_current) {
            tracing::info!(address = standby.address, "the standby lags, so it gets the last rank");
            self.links.rotate_left(1);
        }
    }

    pub fn run_due_work(&mut self, now: Instant, timeouts: &Timeouts, replica: &Replica, effects: &mut Effects) {
        self.tolerance = timeouts.get_tolerance();
        self.applicant.take_if(|(.., latest_at)| now - *latest_at >= timeouts.get_takeover_timeout());
        self.demote_lagging_standby(now, timeouts);
        self.links.sort_by_key(|follower| follower.is_store_lost);
        let link_timeout = LINK_TIMEOUT + timeouts.get_detection_delay();
        for follower in self.links.extract_if(.., |follower| now - follower.ping_due_at >= link_timeout) {
            effects.push(Output::Disconnect(follower.link));
        }
        for follower in &mut self.links {
            if effects.poll_deadline(now, follower.message_due_at + self.tolerance / 2) {
                follower.message_due_at = Instant::NEVER;
                effects.send(follower.link, PeerMessage::NotReceiving);
            }
        }
        let checkpoint_position = replica.state.get_checkpoint().cursor.head.position;
        let (has_advanced, duration) =
            (checkpoint_position != self.checkpoint_progress.0, now - self.checkpoint_progress.1);
        let is_late = !has_advanced && replica.needs_checkpoint() && duration >= self.checkpoint_timeout;
        if has_advanced || is_late {
            self.checkpoint_timeout = (duration * 2).clamp(CHECKPOINT_TIMEOUT, MAX_CHECKPOINT_TIMEOUT);
        }
        if !replica.needs_checkpoint() || has_advanced {
            self.checkpoint_progress = (checkpoint_position, now);
        }
        let candidates = &self.links[..self.links.partition_point(|follower| !follower.is_store_lost)];
        let index = candidates.iter().position(|follower| Some(follower.link) == self.checkpointer);
        // The checkpoints of a follower that lags advance too, but the state that they leave in memory grows.
        self.is_duty_declined |=
            index.is_some_and(|index| candidates[index].delivery.get_lag(now) >= CHECKPOINT_TIMEOUT);
        let is_overdue = std::mem::take(&mut self.is_duty_declined) || is_late;
        if (index.is_none() && !self.is_leader_checkpointer) || is_overdue {
            self.move_duty(index);
            self.checkpoint_progress.1 = now;
        }
    }

    /// `failed_index` is the index in `links` of the follower that has failed at the duty. `None` starts a new round.
    fn move_duty(&mut self, failed_index: Option<usize>) {
        match failed_index {
            Some(index) => self.links[index].has_failed_duty = true,
            None => self.links.iter_mut().for_each(|follower| follower.has_failed_duty = false),
        }
        // The standby has the duty after the other followers, so that it stays ready.
        let mut followers = self.links.iter().skip(1).chain(self.links.first());
        let next_follower = followers.find(|follower| !follower.is_store_lost && !follower.has_failed_duty);
        self.checkpointer = next_follower.map(|follower| follower.link);
        self.is_leader_checkpointer = failed_index.is_some() && self.checkpointer.is_none();
    }

    pub fn announce_step_down(&self, is_deposed: bool, effects: &mut Effects) {
        for follower in &self.links {
            effects.send(follower.link, PeerMessage::NotLeader { leader: None, is_deposed });
        }
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::ConnectionId;
    use slotdb_format::model::Operation;

    use super::*;
    use crate::tests::purges::create_follower;

    /// The leader commits one position every 10 ms for a second. Returns the index of the follower with rank 0.
    fn find_standby(positions_per_second: [u64; 2]) -> usize {
        let (mut followers, timeouts) = (Followers::new(Instant(0), 4), Timeouts::new(Instant(0)));
        let links = [0, 1].map(|number| PeerLink::Inbound(ConnectionId(number)));
        for step in 0..100 {
            let now = Instant(step * 10_000);
            for (link, rate) in links.into_iter().zip(positions_per_second) {
                let ping = (String::new(), Duration::from_millis(10));
                followers.record_ping(now, link, ping, Position(step * rate / 100), Position(step + 1));
            }
            followers.demote_lagging_standby(now, &timeouts);
        }
        links.iter().position(|link| followers.get_standby_link(Instant(1_000_000)) == Some(*link)).unwrap()
    }

    /// The first six holders of checkpoint duty if each declines it. `None` is the leader. `initial_count` of the three
    /// followers have joined when the duty is first assigned.
    fn list_duty_holders(initial_count: usize) -> [Option<usize>; 6] {
        let (now, links) = (Instant(0), [0, 1, 2].map(|number| PeerLink::Inbound(ConnectionId(number))));
        let (mut followers, script) = (Followers::new(now, 4), create_follower([Operation::Abort]));
        std::array::from_fn(|step| {
            for link in &links[..if step == 0 { initial_count } else { links.len() }] {
                followers.record_ping(now, *link, (String::new(), Duration::from_millis(10)), Position(0), Position(0));
            }
            followers.run_due_work(now, &Timeouts::new(now), &script.node.replica, &mut Effects::default());
            followers.record_access(followers.checkpointer, AccessReport::DutyFailed);
            links.iter().position(|link| followers.checkpointer == Some(*link))
        })
    }

    #[test]
    fn each_holder_of_the_duty_gets_twice_the_time_while_no_checkpoint_is_published() {
        let (mut followers, mut script) = (Followers::new(Instant(0), 4), create_follower([Operation::Abort]));
        script.run_for(6000);
        let move_times = (0..1500).filter(|seconds| {
            let (now, holder) = (Instant(seconds * 1_000_000), followers.checkpointer);
            for link in [0, 1].map(|number| PeerLink::Inbound(ConnectionId(number))) {
                followers.record_ping(now, link, (String::new(), Duration::from_millis(10)), Position(0), Position(0));
            }
            followers.run_due_work(now, &Timeouts::new(now), &script.node.replica, &mut Effects::default());
            followers.checkpointer != holder
        });
        assert_eq!(Vec::from_iter(move_times), [0, 60, 180, 420, 900, 1380]);
    }

    /// Two of `follower_count` followers can relay. They report each pair of `relay_delays_ms` in turn, and the others
    /// `other_delay_ms`. Returns how many the leader streams to in the end, and how many each relay does.
    fn count_receivers(follower_count: u64, relay_delays_ms: &[[u64; 2]], other_delay_ms: u64) -> [usize; 3] {
        let (mut followers, get_link) =
            (Followers::new(Instant(0), 2), |number| PeerLink::Inbound(ConnectionId(number)));
        for delays_ms in relay_delays_ms.iter().flat_map(|delays_ms| [delays_ms; 2]) {
            for number in 0..follower_count {
                let ping = (String::new(), Duration::from_millis(10));
                followers.record_ping(Instant(0), get_link(number), ping, Position(0), Position(0));
                let delay_ms = delays_ms.get(number as usize).copied().unwrap_or(other_delay_ms);
                followers.record_queueing_delay(get_link(number), Duration::from_millis(delay_ms));
            }
        }
        [None, Some(get_link(0)), Some(get_link(1))]
            .map(|relay| followers.links.iter().filter(|follower| follower.delivery.relay == relay).count())
    }

    #[test]
    fn slow_follower_relays_only_if_the_leader_streams_to_too_many() {
        assert_eq!(count_receivers(6, &[[1, 1], [20, 1]], 1), [2, 0, 4]);
        assert_eq!(count_receivers(6, &[[1, 1], [20, 20]], 1), [6, 0, 0]);
        assert_eq!(count_receivers(8, &[[1, 1], [20, 20]], 1)[0], 6);
        assert_eq!(count_receivers(6, &[[20, 20], [1, 1]], 1), [2, 2, 2]);
        // A delay that all followers share is the leader's, and a small one does not cost a relay its subscribers.
        assert_eq!(count_receivers(6, &[[20, 20]], 20), [2, 2, 2]);
        assert_eq!(count_receivers(6, &[[1, 1], [9, 1]], 1), [2, 2, 2]);
    }

    #[test]
    fn checkpoint_duty_passes_each_follower_before_the_leader() {
        assert_eq!(list_duty_holders(3), [Some(1), Some(2), Some(0), None, Some(1), Some(2)]);
        assert_eq!(list_duty_holders(1), [Some(0), Some(1), Some(2), None, Some(1), Some(2)]);
    }

    #[test]
    fn standby_loses_its_rank_only_if_it_lags_and_another_follower_does_not() {
        assert_eq!([[100, 100], [10, 100], [100, 10], [0, 0]].map(find_standby), [0, 1, 0, 0]);
    }
}
