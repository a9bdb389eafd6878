//! Applies the election rule and the lease rule to what a follower has observed.

use std::time::Duration;

use slotdb_format::ids::SlotNumber;
use slotdb_format::store::StoreResponse;
use slotdb_format::time::Instant;

use super::Follower;
use super::election::{Silence, TakeoverPlan};
use super::lease_rule::get_isolation_expiry;
use super::session::LeaderSession;
use crate::clock::LogClock;
use crate::election::timeouts::Timeouts;
use crate::node::effects::Effects;
use crate::node::operation::{ProbeReason, ProbeStep};
use crate::replica::Replica;

impl Follower {
    pub(super) fn find_takeover(
        &mut self,
        now: Instant,
        timeouts: &mut Timeouts,
        replica: &Replica,
        effects: &mut Effects,
    ) -> Option<TakeoverPlan> {
        let is_lease_won = self.search.as_ref().is_some_and(|search| search.lease.is_won);
        let is_resuming = self.search.as_ref().is_some_and(|search| search.is_resuming);
        let has_holder_ended =
            is_resuming || (is_lease_won && self.search.as_ref().is_some_and(|search| search.had_holder_stopped));
        let reason = match &self.search {
            None => self.has_leader_lost_store(now, timeouts).then_some("the leader has lost the store")?,
            Some(_) if is_lease_won => "this node won the lease",
            Some(_) if is_resuming => "this node's previous process was the leader",
            Some(search) => {
                let timeout = self.get_silence_timeout(timeouts);
                let silence = Silence {
                    started_at: self.silence_started_at,
                    timeout,
                    fence_found_at: search.fence_found_at,
                    log_read_at: search.log_read_at,
                    last_claim_slot: replica.get_cursor().epoch.map(|epoch| epoch.id.claim_slot),
                };
                let (due_at, reason) =
                    self.succession.as_ref()?.get_takeover_time(now, &silence, &self.links, timeouts)?;
                effects.poll_deadline(now, due_at).then_some(reason)?
            }
        };
        let (silence, tolerance) = (now - self.silence_started_at, timeouts.get_tolerance());
        tracing::info!(reason, ?silence, ?tolerance, position = replica.state.get_position().0, "taking over the log");
        let has_stopped =
            self.succession.as_ref().is_none_or(|succession| self.links.is_not_leader(&succession.leader_address));
        let is_silent = self.search.is_some() && !has_stopped;
        // A leader that sends but cannot receive was not late.
        let is_sending = is_silent && now - self.last_message_at < tolerance / 2;
        let silent_leader = self
            .succession
            .as_ref()
            .filter(|_| is_silent && !is_sending)
            .map(|succession| succession.leader_address.clone());
        timeouts.record_takeover(
            now,
            silent_leader.map(|address| (address, self.silence_started_at + self.get_ping_interval())),
        );
        Some(TakeoverPlan {
            is_lease_won,
            stream_windows: self.relay.list_windows(),
            has_spare_capacity: self.slot_rate.is_high,
            put_latency: self.succession.as_ref().map(|succession| succession.put_latency),
            started_below: match &self.succession {
                // The round has found every slot of the lease's holder, so the claim goes beside the fences.
                _ if has_holder_ended => replica.get_cursor().resume_slot,
                Some(succession) => succession.next_slot,
                None => SlotNumber(0),
            },
            // A leader of several followers has stopped starting slots. Two standbys must not claim one slot.
            is_leader_alive: self.succession.as_ref().filter(|_| !has_holder_ended).is_some_and(|succession| {
                (is_sending && !succession.has_other_follower)
                    || succession.rank != Some(0)
                    || succession.deposed_at.is_some()
            }),
        })
    }

    /// Any other leader repeats its requests through this node, so a takeover would not end a stall of its log. This one
    /// has release 0.4.0, or cannot connect to this node. Each rank waits a takeover timeout longer. A leader that had
    /// no follower first gets a store timeout to try the route through this node. A node some of whose own
    /// requests fail waits two silence limits, since it may still be the only one that can write the log.
    fn has_leader_lost_store(&self, now: Instant, timeouts: &Timeouts) -> bool {
        let Some(LeaderSession { heartbeat, started_at, blocked_at, .. }) = &self.session else { return false };
        let turn = timeouts.get_takeover_timeout() * self.get_rank().unwrap_or(1);
        let is_blocked = blocked_at.is_some_and(|blocked_at| now >= blocked_at.max(self.blocked_until) + turn);
        !heartbeat.has_peer_route
            && (is_blocked || heartbeat.stall >= timeouts.get_commit_timeout() * 2 + turn)
            && now >= (self.store_trusted_at + turn).max(*started_at + timeouts.get_store_timeout())
            && (!self.is_unfit || heartbeat.stall >= timeouts.get_silence_limit() * 2 + turn)
    }

    /// `is_impaired` says that some of this node's requests to the store fail now, on each of its routes.
    pub fn record_impairment(&mut self, is_impaired: bool) {
        self.search.iter_mut().for_each(|search| search.activity.is_impaired = is_impaired);
    }

    pub fn handle_probe_response(
        &mut self,
        response: (ProbeReason, ProbeStep, StoreResponse),
        replica: &Replica,
        effects: &mut Effects,
    ) {
        if let Some(search) = &mut self.search {
            search.activity.probe.handle_response(response, replica, effects);
        }
    }

    /// Contacts every address at which a leader or its successor could be, and reads or writes the lease.
    /// Returns the time from which the lease needs a round of reading the log.
    pub(super) fn run_search(
        &mut self,
        now: Instant,
        clock: &LogClock,
        timeouts: &Timeouts,
        replica: &mut Replica,
        effects: &mut Effects,
    ) -> Option<Instant> {
        let (search, links) = (self.search.as_mut()?, &mut self.links);
        replica.reader.tail.expect_slots_below(search.get_lease_resume_slot());
        // Relayed followers are many, so they connect to the second standby only shortly before its turn.
        let is_early = self.relay.has_subscription() && now - self.silence_started_at < timeouts.get_takeover_timeout();
        let standby_count = if is_early { 1 } else { usize::MAX };
        let known = self.succession.iter().flat_map(|succession| {
            [&succession.leader_address].into_iter().chain(succession.standby_addresses.iter().take(standby_count))
        });
        let mut is_absent = true;
        for address in known.chain(search.iter_addresses()) {
            links.add_address(address);
            is_absent &= links.is_not_leader(address);
        }
        search.activity.blocked_until = self.blocked_until;
        if let Some(due_at) = get_isolation_expiry(&search.activity, &search.lease, timeouts) {
            search.activity.probe.run_due_work(now, due_at, &search.lease, effects);
        }
        search.activity.set_absent(is_absent, &search.lease);
        search.is_holder_refusing = search.lease.get_lease().is_some_and(|lease| links.is_refused(&lease.address));
        // The lease rule has waited for the detection delay already, and its conditional PUT picks one of two nodes.
        let turn = timeouts.get_takeover_timeout() - timeouts.get_detection_delay();
        let rank_delay =
            self.succession.as_ref().map_or(Duration::ZERO, |succession| succession.get_rank_delay(links, turn));
        let acquisition_at = search.get_acquisition_time(rank_delay, replica, timeouts);
        let tail = &replica.reader.tail;
        let is_due = acquisition_at.is_some() && search.log_read_at >= acquisition_at;
        let mut acquisition = is_due
            .then(|| {
                search.create_acquisition(
                    now,
                    self.node_id,
                    links.get_own_address(),
                    tail,
                    (clock, &replica.get_cursor()),
                )
            })
            .flatten();
        if acquisition.is_some() {
            search.had_holder_stopped = search.activity.has_holder_stopped(&search.lease) && !tail.ends_with_fence();
        }
        if acquisition.take_if(|_| search.is_own_succession() && replica.find_older_format().is_none()).is_some()
            && !std::mem::replace(&mut search.is_resuming, true)
        {
            effects.wake_at(now);
        }
        search.lease.run_due_work(now, acquisition, timeouts.get_commit_timeout(), effects);
        acquisition_at
    }
}
