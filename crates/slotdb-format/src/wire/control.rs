//! An operator's requests to one node.

use serde::{Deserialize, Serialize};

use super::NodeRole;

/// Repeating one changes nothing, so a caller repeats it until [`ControlStatus::is_complete`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeControl {
    /// The node gives up the leadership, its rank, checkpoint duty and its clients, until it restarts.
    Drain,
    /// Ends that.
    Undrain,
    /// The node asks the leader to hand over to it.
    TakeLeadership,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlStatus {
    pub is_complete: bool,
    pub role: NodeRole,
    /// The node's clients that know another node.
    pub movable_client_count: u64,
}
