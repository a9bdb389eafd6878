//! What a node's role knows of the leader, which may be the node itself. The role computes it once in each step, and
//! the ingress acts on it.

use std::time::Duration;

use crate::wire::CreditGrant;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LeaderHealth {
    #[default]
    Responsive,
    /// A failover may be in progress.
    Unresponsive,
    /// Every submission is queued in the inbox.
    Unreachable,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LeaderView {
    pub health: LeaderHealth,
    /// `None` without a leader.
    pub grant: Option<CreditGrant>,
    pub follower_count: usize,
    /// This node is the leader or a candidate.
    pub is_local: bool,
    /// The leader is a candidate whose takeover is not complete.
    pub is_taking_over: bool,
    /// A leader serves other nodes and not this one, or only seconds late, so clients should move.
    pub is_partitioned: bool,
    /// This node's requests to the store fail, and those of another may not, so clients must move.
    pub is_access_impaired: bool,
    /// It is drained, or some of its requests work only through a peer, so clients should move.
    pub is_shedding: bool,
    /// An operator waits for its clients to leave.
    pub is_drained: bool,
    /// By how much the cluster's slowness delays the replacement of a failed leader.
    pub detection_delay: Duration,
    /// The leader may have an older format, and then cannot read an inbox object or an abort list of this node.
    pub is_format_unconfirmed: bool,
}
