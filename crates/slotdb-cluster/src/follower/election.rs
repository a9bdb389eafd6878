//! The election rule. A wrong decision costs time and is never unsafe.
//!
//! A standby takes over when its leader has failed, one takeover timeout later for each standby ahead of it. The
//! leader has failed if it has stopped, if it is silent and a second node agrees, or if its log is stalled and it
//! cannot send requests through a follower. No read of the log precedes that. A leader that was deposed has failed if the log shows no claim
//! of a successor. Any other node must win the lease first.

use std::time::Duration;

use slotdb_format::ids::SlotNumber;
use slotdb_format::time::Instant;

use super::links::Links;
use crate::election::timeouts::Timeouts;
use crate::node::io::PeerLink;
use crate::replica::stream::StreamWindow;
use crate::wire::STANDBY_COUNT;

pub(crate) struct TakeoverPlan {
    pub is_lease_won: bool,
    /// The old leader had started the slots below this one.
    pub started_below: SlotNumber,
    /// The old leader is known to be writing still, or a standby ahead of this node may be taking over.
    pub is_leader_alive: bool,
    /// The hedge delay of the old leader's PUTs, if this node has followed one.
    pub put_latency: Option<Duration>,
    /// The old leader's rate of slots has shown that the store can take each fence twice.
    pub has_spare_capacity: bool,
    /// The links on which this node has streamed batches as a follower. It does not send those again.
    pub stream_windows: Vec<(PeerLink, StreamWindow)>,
}

/// The leader that this node follows or last followed, and its own position in that leader's order of succession.
pub(super) struct Succession {
    pub leader_address: String,
    /// `None` once the leader, or a successor, may have ranked the followers without this node.
    pub rank: Option<u32>,
    /// In order of rank.
    pub standby_addresses: Vec<String>,
    pub has_other_follower: bool,
    pub next_slot: SlotNumber,
    /// The hedge delay of that leader's PUTs.
    pub put_latency: Duration,
    /// When another follower last reported this leader as silent.
    pub pre_vote_at: Option<Instant>,
    /// The first pre-vote of that silence. The standbys' turns start no earlier, or a late one would start them all.
    pub first_pre_vote_at: Instant,
    /// That of the leader's epoch, once its claim is valid.
    pub claim_slot: Option<SlotNumber>,
    /// The leader had completed its takeover.
    pub was_active: bool,
    /// When it first said that it was deposed. The fence that it met may be of a candidate that has given up.
    pub deposed_at: Option<Instant>,
}

/// What a follower has observed of a leader that it does not hear.
pub(super) struct Silence {
    /// The last sign that the leader heard this node. This node's own stalls since then are added.
    pub started_at: Instant,
    /// The interval of this node's pings, plus the tolerance.
    pub timeout: Duration,
    /// The latest fence that this node has found. It shows another node's takeover.
    pub fence_found_at: Instant,
    /// The start of the latest round that reached the end of the log.
    pub log_read_at: Option<Instant>,
    /// The slot of the last valid claim that this node has applied, possibly while it still heard the leader.
    pub last_claim_slot: Option<SlotNumber>,
}

impl Succession {
    pub fn is_standby(&self) -> bool {
        self.rank.is_some_and(|rank| rank < STANDBY_COUNT)
    }

    /// How long this node leaves the takeover to the standbys ahead of it: `turn` for each whose process has not ended.
    pub fn get_rank_delay(&self, links: &Links, turn: Duration) -> Duration {
        let ahead = self.standby_addresses.iter().take(self.rank.unwrap_or(0) as usize);
        turn * ahead.filter(|address| !links.is_refused(address)).count() as u32
    }

    /// When this node takes over from a leader that it does not hear, and why. `None` if it needs the lease.
    pub fn get_takeover_time(
        &self,
        now: Instant,
        silence: &Silence,
        links: &Links,
        timeouts: &Timeouts,
    ) -> Option<(Instant, &'static str)> {
        // Without agreement, this node may be the one that is cut off.
        let is_agreed = !self.has_other_follower
            || self.pre_vote_at.is_some_and(|voted_at| voted_at > silence.started_at.max(now - silence.timeout));
        let (failed_at, reason) = match self.deposed_at {
            _ if !self.is_standby() => return None,
            Some(_) if silence.last_claim_slot > self.claim_slot => return None,
            // A successor's claim would have ended this node's rank, had the round found one.
            Some(deposed_at) if silence.log_read_at >= Some(deposed_at) => (
                deposed_at.max(silence.fence_found_at) + timeouts.get_takeover_timeout(),
                "the leader was deposed, and no claim has followed",
            ),
            None if links.is_not_leader(&self.leader_address) => (silence.started_at, "the leader has stopped"),
            None if is_agreed => {
                ((silence.started_at + silence.timeout).max(self.first_pre_vote_at), "the leader is silent")
            }
            _ => return None,
        };
        Some((
            failed_at.max(silence.fence_found_at) + self.get_rank_delay(links, timeouts.get_takeover_timeout()),
            reason,
        ))
    }
}
