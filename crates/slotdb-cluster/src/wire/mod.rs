//! Messages between nodes. A node opens a link to each node that may be the leader and pings it.
//! None of them decides what commits; losing one only costs time.
//!
//! The types here are protocol versions 5 and 6. [`v4`] translates them for a link to a node of release 0.4.0. A new message is
//! a variant at the end of [`PeerMessage`], which that adapter drops, so send it only at the cluster version that adds it.

mod fields;
pub mod requests;
pub mod v4;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use slotdb_format::ids::{IntentId, KeyspaceId, NodeId, Position, SlotNumber};
use slotdb_format::log::{LogCursor, LogHead, SealedBatch};
use slotdb_format::model::WrittenHead;
use slotdb_format::store::InboxName;
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::SubmissionGroup;
use slotdb_txn::{WriteSummary, WrittenKeys};

use self::fields::{deserialize_batch, deserialize_duration};

/// The ranks below this take over without the lease.
pub(crate) const STANDBY_COUNT: u32 = 2;
/// Other followers ping less often.
pub(crate) const STANDBY_PING_INTERVAL: Duration = Duration::from_millis(10);
/// Either side closes a link that carries nothing for this long, plus the slowness that it has observed.
pub(crate) const LINK_TIMEOUT: Duration = Duration::from_millis(1500);
/// Strong reads that arrive within this time share one barrier, and the barriers one probe of the log.
pub(crate) const BARRIER_INTERVAL: Duration = Duration::from_millis(3);
/// All nodes together may always have this cost unanswered: 15,000 writes/s of 330 bytes for 240 ms.
/// A delay at a lower load has another cause, and less credit would only add to it.
pub(crate) const MIN_CLUSTER_COST: usize = 2 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerMessage {
    /// Subscribes to committed batches after `position`. Answered by `Heartbeat` or `NotLeader`.
    Ping {
        address: String,
        position: Position,
        sent_at: Instant,
        /// The time until the next ping, while the receiver leads.
        #[serde(deserialize_with = "deserialize_duration")]
        interval: Duration,
    },
    /// Not answered: the sender learns the verdicts from the log. `inbox_name` is the landed inbox
    /// object that holds exactly these submissions.
    Forward {
        submissions: SubmissionGroup,
        inbox_name: Option<InboxName>,
    },
    /// Also asks for the uncommitted keys of `keyspaces`.
    RequestBarrier {
        requested_at: Instant,
        keyspaces: Vec<KeyspaceId>,
    },
    /// Only between [`v4`] and the link.
    V4Barrier(v4::Barrier, BarrierKeys),
    /// Only between [`v4`] and the link.
    V4Heartbeat(Box<v4::Heartbeat>),
    /// From a leader that shuts down, it hands over to the standby.
    NotLeader {
        /// The working leader that the sender hears, and the time since its last sign of life there.
        leader: Option<(String, Duration)>,
        /// The sender has met another node's slot or announcement, so that node may be taking over.
        is_deposed: bool,
    },
    /// The batch's payload ends the message's encoding, so a link sends it from its own buffer.
    Committed {
        cursor: Option<Box<LogCursor>>,
        next_slot: SlotNumber,
        #[serde(deserialize_with = "deserialize_batch")]
        batch: SealedBatch,
    },
    /// Asks a follower to relay the committed batches after `position`. Repeated to keep the subscription.
    Subscribe {
        position: Position,
    },
    /// Answers each `Subscribe`, which shows the subscriber that it is not cut off.
    Subscribed,
    /// The sender's leader has been silent for its timeout, so a standby that does not hear it either may take over.
    PreVote {
        leader_address: String,
    },
    /// The node at `address` is taking over. A leader steps down, and a follower pings that node.
    TakingOver {
        address: String,
        /// The sender's leader had started the slots below this one. A later leader ignores a delayed message.
        started_below: SlotNumber,
    },
    /// A ping is overdue and nothing else has arrived. Until `Receiving`, the leader's messages are no sign of life.
    NotReceiving,
    /// Answers the first message after `NotReceiving`, since the next ping may queue behind many submissions.
    Receiving,
    /// Asks the leader for its estimate of the present log time. Answered by `LogTime`.
    /// The leader also sends one back, which a follower answers with `ClockVote`.
    RequestLogTime {
        requested_at: Instant,
    },
    LogTime {
        requested_at: Instant,
        time: Timestamp,
        /// The leader's reading of the store's clock at `time`.
        store_time: RangeInclusive<Timestamp>,
    },
    /// A read waits for a batch with a log time of at least `min_time`. Not answered.
    AdvanceLog {
        min_time: Timestamp,
    },
    /// Announces a batch to the standby before its first PUT. The slots below `next_slot` hold no later batch.
    /// The payload ends the encoding, as in `Committed`.
    Uncommitted {
        next_slot: SlotNumber,
        #[serde(deserialize_with = "deserialize_batch")]
        batch: SealedBatch,
    },
    /// Replaces `Committed` for the announced batch that ends at `head`.
    Confirmed {
        cursor: Option<Box<LogCursor>>,
        next_slot: SlotNumber,
        head: LogHead,
    },
    /// From a follower that can serve clients. Answered by `AssignLoad`.
    ReportLoad(LoadReport),
    AssignLoad(LoadAssignment),
    ReportUsage(CreditUsage),
    /// Asks for the name of an inbox object with direct inserts.
    ReserveKeys {
        request_number: u64,
        key_hashes: Vec<u64>,
    },
    Reservation {
        request_number: u64,
        reply: ReservationReply,
    },
    ReportAccess(AccessReport),
    /// Answers a `RequestLogTime` from the leader.
    /// The leader answers with its own clocks, but only to a follower on another machine.
    ClockVote {
        requested_at: Instant,
        /// The sender's monotonic clock.
        instant: Instant,
        wall_clock: Timestamp,
    },
    Heartbeat(Box<Heartbeat>),
    Barrier(Barrier, BarrierKeys),
    /// From a follower, after the first heartbeat on a link. It asks for `Members`.
    Introduce {
        node_id: NodeId,
    },
    /// See [`requests::Members::all`].
    Members(Vec<requests::Member>),
    /// From a follower of a database with a mirror. Answered by `MirrorProgress`.
    RequestMirrorProgress {
        requested_at: Instant,
    },
    MirrorProgress {
        /// When the leader was last cleared to serve, rounded down, on the clock of the requesting node.
        cleared_at: Option<Instant>,
        progress: Box<slotdb_format::wire::MirrorProgress>,
    },
    /// An operator has asked the sender to lead. It is repeated until the leader hands over.
    RequestLeadership,
    /// Precedes `LogTime` while the leader has one. A follower that was behind has not found it in the lease.
    InheritedPeriod(Box<InheritedPeriod>),
    /// For the leader. The sender's PUT of this segment to that mirror has landed.
    SegmentMirrored {
        mirror_id: slotdb_format::ids::DatabaseId,
        name: slotdb_format::segment::SegmentName,
    },
}

/// A period for which an earlier leader at cluster version 4 has stored no reading. Until `time-lags` has it, its only
/// evidence is that leader's last reading, so every lease repeats that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InheritedPeriod {
    pub times: slotdb_format::stored::clock_log::ClockLog,
    pub lease_clock: (Instant, slotdb_format::stored::lease::ClockReading),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReservationReply {
    Refused,
    /// The object may hold the inserts for whose keys `are_reserved` is set.
    Granted {
        name: InboxName,
        are_reserved: Vec<bool>,
    },
    /// Follows the object's `Forward`. These of its inserts will create their rows, whoever leads.
    Confirmed(Vec<IntentId>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessReport {
    /// Until `StoreRestored`, the sender gets no checkpoint duty, and a rank only after the followers with the store.
    StoreLost,
    StoreRestored,
    /// Only from release 0.4.0. The sender cannot write checkpoints or collect their garbage, so the duty moves on.
    DutyFailed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreditUsage {
    /// Of the pending submissions of the sender that have credit.
    pub pending_cost: usize,
    /// The highest credit limit that would have held back a noticeable part of its submissions since its last report.
    pub largest_flow_cost: usize,
}

/// What a leader allows every node to forward.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreditGrant {
    /// The cost that one connection may have unanswered in one size class.
    pub limit: usize,
    /// It changes when the leader has discarded submissions and has room for them again.
    pub resend_token: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadReport {
    /// The sender's clients that follow advice.
    pub client_count: usize,
    pub sent_at: Instant,
    /// By how much the recent round trips of these reports exceed the shortest one.
    #[serde(deserialize_with = "deserialize_duration")]
    pub queueing_delay: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadAssignment {
    /// How many clients the receiver should have.
    pub target_count: usize,
    /// The `sent_at` of the report that this answers.
    pub report_sent_at: Instant,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The `sent_at` of the ping that this answers.
    pub ping_sent_at: Instant,
    /// `None` while the sender is still taking over.
    pub cursor: Option<LogCursor>,
    /// When the log up to `cursor` was current, on the clock of the node that sent the ping.
    pub current_at: Option<Instant>,
    /// How long the leader has been waiting for the store.
    #[serde(deserialize_with = "deserialize_duration")]
    pub stall: Duration,
    pub next_slot: SlotNumber,
    /// The receiver's turn to take over. Rank 0 is the standby.
    pub rank: u32,
    /// In order of rank.
    pub standby_addresses: Vec<String>,
    pub is_checkpointer: bool,
    pub follower_count: u32,
    /// The follower from which the receiver gets committed batches, unless the leader sends them.
    pub relay_address: Option<String>,
    /// The hedge delay of the leader's PUTs.
    #[serde(deserialize_with = "deserialize_duration")]
    pub put_latency: Duration,
    /// The longest recent stall of the leader or its predecessor.
    #[serde(deserialize_with = "deserialize_duration")]
    pub longest_delay: Duration,
    /// The time since that stall. `None` from a leader of release 0.4.0.
    pub longest_delay_age: Option<Duration>,
    pub grant: CreditGrant,
    /// The leader can repeat its requests to the store through a follower.
    pub has_peer_route: bool,
    /// It cannot, and some class of its reads or listings has had no answer for the silence limit.
    pub is_blocked: bool,
    /// The leader and its newest followers, for clients. Empty from a leader of release 0.4.0.
    pub node_addresses: Vec<String>,
}

/// The keys that a barrier's uncommitted batches write. A keyspace with too many is omitted.
pub type BarrierKeys = BTreeMap<KeyspaceId, Arc<WrittenKeys>>;

/// Shows what a strong read that arrived before `requested_at` must include.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Barrier {
    pub requested_at: Instant,
    pub committed_position: Position,
    /// Batches that may have landed unseen by the leader, and so may have been read from the bucket:
    /// their end and what they write.
    pub uncommitted: Option<(LogHead, Arc<WriteSummary>)>,
    /// The end of each of those batches. Empty from a leader of release 0.4.0.
    pub written_heads: Vec<WrittenHead>,
}
