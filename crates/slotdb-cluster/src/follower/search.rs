//! The state of a node that hears no leader: it reads the lease and the log for the address of one, and tries to
//! win the lease if they show none. Hearing a leader ends the search, and a lease that was won is then not used.

use std::time::Duration;

use slotdb_format::ids::{NodeId, SlotNumber};
use slotdb_format::log::LogCursor;
use slotdb_format::log::Slot;
use slotdb_format::store::{PutCondition, StoreRequest};
use slotdb_format::stored::lease::Lease;
use slotdb_format::time::Instant;
use slotdb_log::LogTail;

use super::lease_rule::{LeaderActivity, get_acquisition_time, get_upgrade_time};
use super::lease_watch::LeaseWatch;
use super::links::Links;
use crate::clock::LogClock;
use crate::election::timeouts::Timeouts;
use crate::replica::Replica;
use crate::wire::LINK_TIMEOUT;

pub(super) struct Search {
    pub lease: LeaseWatch,
    pub activity: LeaderActivity,
    pub fence_found_at: Instant,
    /// The start of the latest round that reached the end of the log.
    pub log_read_at: Option<Instant>,
    /// The highest claim that was found, and its leader's address.
    claim: Option<(SlotNumber, String)>,
    /// No leader has been heard, and no round has ended, since the process started.
    is_starting: bool,
    /// How long the process ran before its first search, until `record_predecessor` has used it.
    pub startup_duration: Duration,
    started_at: Instant,
    /// Nothing listens at the lease's address, so no node is about to take over without the lease.
    pub is_holder_refusing: bool,
    /// The lease's holder had stopped when this node last tried to win the lease.
    pub had_holder_stopped: bool,
    /// When a process that has just started first reached the end of the log.
    replayed_at: Option<Instant>,
    has_predecessor: bool,
    /// When the lease's holder, which replays the log, first offered its stream or last delivered the next batch.
    pub holder_streamed_at: Option<Instant>,
    /// The takeover from this node's predecessor is due.
    pub is_resuming: bool,
}

impl Search {
    /// The lease is first read at `read_at`.
    pub fn new(now: Instant, node_id: NodeId, read_at: Instant, is_starting: bool) -> Self {
        Self {
            lease: LeaseWatch::new(node_id, read_at),
            activity: LeaderActivity { seen_at: now, ..LeaderActivity::default() },
            fence_found_at: Instant(0),
            log_read_at: None,
            claim: None,
            is_starting,
            startup_duration: Duration::ZERO,
            started_at: now,
            is_holder_refusing: false,
            had_holder_stopped: false,
            replayed_at: None,
            has_predecessor: false,
            holder_streamed_at: None,
            is_resuming: false,
        }
    }

    /// The addresses in the lease and in the highest claim. The claim of a promoter has none.
    pub fn iter_addresses(&self) -> impl Iterator<Item = &String> {
        let holder = self.lease.get_lease().map(|lease| &lease.address);
        holder.into_iter().chain(self.claim.as_ref().map(|(_, address)| address)).filter(|address| !address.is_empty())
    }

    pub fn record_slot(&mut self, now: Instant, slot: &Slot) {
        match slot {
            Slot::Fence => self.fence_found_at = now,
            Slot::Claim { header, leader_address, .. } => {
                self.claim = self.claim.take().max(Some((header.slot_number, leader_address.clone())));
            }
            Slot::Data { .. } | Slot::Seal(_) => {}
        }
        // What a starting node finds may be of any age, and its next round shows whether a leader still writes.
        if !self.is_starting {
            self.activity.seen_at = now;
        }
    }

    pub fn discount_own_stall(&mut self, now: Instant, stall: Duration) {
        for time in [&mut self.activity.seen_at, &mut self.started_at] {
            *time = now.min(*time + stall);
        }
    }

    pub fn record_log_end(&mut self, now: Instant, round_started_at: Instant) {
        self.replayed_at = self.replayed_at.or(self.is_starting.then_some(now));
        (self.log_read_at, self.is_starting) = (Some(round_started_at), false);
    }

    /// A lease with `own_address` is that of this node's predecessor, which had stopped when this process started.
    /// Its standbys have had the whole start-up to write a slot.
    pub fn record_predecessor(&mut self, own_address: &str) {
        if self.is_starting && self.lease.get_lease().is_some_and(|lease| lease.address == own_address) {
            self.activity.seen_at = self.activity.seen_at - std::mem::take(&mut self.startup_duration);
            self.has_predecessor = true;
        }
    }

    /// Whether this node streams its first replay to the nodes that ping it, so that they need not read the same slots.
    pub fn is_replaying_as_holder(&self) -> bool {
        self.is_starting && self.has_predecessor
    }

    /// Until the result, a process that has just started leaves the log to the lease's holder, which either leads or
    /// replays it. A holder whose replay stalls costs `LINK_TIMEOUT`.
    pub fn get_stream_deadline(&self, links: &Links, timeouts: &Timeouts) -> Instant {
        let holder = self.lease.get_lease().map(|lease| &*lease.address).filter(|address| !address.is_empty());
        let answer_deadline = self.started_at + timeouts.get_takeover_timeout();
        match (holder, self.holder_streamed_at) {
            _ if !self.is_starting => Instant(0),
            (Some(address), Some(streamed_at)) if !links.is_refused(address) => streamed_at + LINK_TIMEOUT,
            (Some(address), None) if !links.is_not_leader(address) => answer_deadline,
            (None, _) if self.lease.get_condition().is_none() => answer_deadline,
            _ => Instant(0),
        }
    }

    /// The time from which a leader's silence can show that it is unreachable. Before the end of the first replay, the
    /// cluster may only be starting.
    pub fn get_replay_end(&self) -> Instant {
        if self.is_starting { Instant::NEVER } else { self.replayed_at.unwrap_or_default() }
    }

    /// Whether the last leader was this node's predecessor. No other node has its address, so the lease need not pick one.
    pub fn is_own_succession(&self) -> bool {
        self.has_predecessor && self.activity.is_absent && !self.lease.is_renewed()
    }

    /// Only the lease's holder counts, because a restored log names the addresses of its source's nodes.
    pub fn record_denial(&mut self, now: Instant, address: &str) {
        if self.lease.get_lease().is_some_and(|lease| lease.address == address) {
            self.activity.denied_at = now;
        }
    }

    /// The earliest start of a round after which this node may write the lease. `None` until it has read the lease.
    pub fn get_acquisition_time(
        &self,
        rank_delay: Duration,
        replica: &Replica,
        timeouts: &Timeouts,
    ) -> Option<Instant> {
        let is_absent = self.lease.get_condition()? == PutCondition::CreateOnly;
        let is_startup_counted = self.is_holder_refusing && self.activity.seen_at == self.started_at;
        let startup_duration = if is_startup_counted { self.startup_duration } else { Duration::ZERO };
        Some(match replica.find_older_format() {
            Some(_) => get_upgrade_time(&self.activity, &self.lease, timeouts),
            // The database is new.
            None if is_absent && replica.reader.tail.get_end_slot() == SlotNumber(0) && !self.activity.was_deposed => {
                self.activity.seen_at
            }
            None => {
                // A holder that has restarted too needs no lease, and ends its replay at about the same time.
                let replayed_at = self.replayed_at.filter(|_| !self.is_holder_refusing && !self.has_predecessor);
                let resumed_at = replayed_at.map_or(Instant(0), |time| time + timeouts.get_store_timeout());
                let log_state = (startup_duration, replica.reader.tail.ends_with_fence());
                resumed_at.max(get_acquisition_time(&self.activity, &self.lease, log_state, timeouts) + rank_delay)
            }
        })
    }

    /// The PUT that wins the lease. `None` while the log lacks slots that the present lease reports, or `clock` its reading.
    pub fn create_acquisition(
        &self,
        now: Instant,
        node_id: NodeId,
        address: &str,
        tail: &LogTail,
        (clock, cursor): (&LogClock, &LogCursor),
    ) -> Option<StoreRequest> {
        let (renewed_at, reading) = clock.get_lease_clock(now, cursor);
        let resume_slot = self.get_lease_resume_slot();
        let lease = Lease {
            node_id,
            address: address.to_owned(),
            renewed_at,
            has_followers: false,
            resume_slot,
            is_idle: false,
            is_blocked: false,
        };
        let condition =
            self.lease.get_condition().filter(|_| tail.get_end_slot() >= resume_slot && clock.has_resumed())?;
        Some(lease.to_request(condition, Some(reading)))
    }

    pub fn get_lease_resume_slot(&self) -> SlotNumber {
        self.lease.get_lease().map_or(SlotNumber(0), |lease| lease.resume_slot)
    }
}
