//! What a node reports about itself.

use slotdb_format::time::Now;
use slotdb_format::wire::{FlowStatus, NodeRole, NodeStatus};
use slotdb_log::ZonalStatus;

use super::Role;
use crate::Node;

impl Node {
    /// The role, and the leader's address if one is known.
    pub fn get_role(&self) -> (NodeRole, Option<&str>) {
        match &self.role {
            Role::Leader(leader) if leader.is_active() => (NodeRole::Leader, Some(&self.config.address)),
            Role::Leader(_) => (NodeRole::Candidate, None),
            Role::Follower(follower) => match follower.get_leader_address() {
                Some(address) => (NodeRole::Follower, Some(address)),
                None => (NodeRole::Detached, None),
            },
            Role::Stopped => (NodeRole::Detached, None),
        }
    }

    /// `None` unless this node leads and has a zonal policy.
    pub fn get_zonal_status(&self) -> Option<ZonalStatus> {
        if let Role::Leader(leader) = &self.role { leader.get_zonal_status() } else { None }
    }

    /// While this is set, the node is not ready: the scans of an index wait for its rebuild from format 1.
    pub fn has_rebuilding_index(&self) -> bool {
        self.replica.state.get_catalog().has_rebuilding_index()
    }

    /// The slots that this node has read or fenced, and not yet released.
    pub fn count_held_slots(&self) -> usize {
        self.replica.reader.tail.count_held_slots()
    }

    pub fn get_flow_status(&self) -> FlowStatus {
        self.ingress.get_flow_status()
    }

    /// The store counters are left at 0 for the driver to fill in.
    pub fn get_status(&self, now: Now) -> NodeStatus {
        let (role, leader_address) = self.get_role();
        let follower_count = if let Role::Leader(leader) = &self.role { leader.get_follower_count() } else { 0 };
        let state = &self.replica.state;
        NodeStatus {
            cluster_version: self.get_cluster_version().to_number(),
            address: self.config.address.clone(),
            role,
            leader_address: leader_address.map(str::to_owned),
            uptime_ms: (now.instant - self.started_at).as_millis() as u64,
            position: state.get_position(),
            checkpoint_position: state.get_checkpoint().cursor.head.position,
            staleness_ms: self.replica.get_staleness(now.instant).map(|staleness| staleness.as_millis() as u64),
            follower_count: follower_count as u64,
            pending_intent_count: self.ingress.get_pending_count() as u64,
            memory_state_bytes: state.get_memory_bytes() as u64,
            conflict_count: state.get_conflict_count(),
            ..self.effects.counters.clone()
        }
    }
}
