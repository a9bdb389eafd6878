//! A follower's link to the leader that it follows, and that leader's latest heartbeat.

use slotdb_format::time::Instant;

use crate::node::io::PeerLink;
use crate::wire::Heartbeat;

pub(super) struct LeaderSession {
    pub link: PeerLink,
    /// The first heartbeat on `link`.
    pub started_at: Instant,
    pub heartbeat: Heartbeat,
    /// The first of the latest heartbeats that all have [`Heartbeat::is_blocked`] set.
    pub blocked_at: Option<Instant>,
    /// `false` from the leader's `NotReceiving` until its next `Receiving` or heartbeat.
    pub is_leader_receiving: bool,
    /// The heartbeat reports no stall of the leader's log.
    pub is_log_writable: bool,
}
