//! A leader gives the leadership to its standby and stays as a follower: when it is degraded or drained, or when a
//! follower asks for it.
//!
//! As in a shutdown, the standby takes over at once, and its claim carries the batches in flight.

use std::time::Duration;

use slotdb_format::time::Instant;
use slotdb_format::wire::{ControlStatus, NodeControl, NodeRole};

use super::Role;
use crate::Node;
use crate::follower::Follower;
use crate::wire::PeerMessage;

/// The fault may follow the load, so a degraded leader stays this long after its takeover.
pub(super) const MIN_TENURE: Duration = Duration::from_secs(30);

impl Node {
    /// While this is set, the node is not ready.
    pub fn is_drained(&self) -> bool {
        self.is_drained
    }

    /// The error says why the node refuses.
    pub fn handle_control(&mut self, control: NodeControl) -> Result<ControlStatus, &'static str> {
        let role = self.get_role().0;
        let movable_client_count = self.advisor.count_movable_clients() as u64;
        let is_complete = match control {
            _ if self.mirroring.follower.is_some() => return Err("the node serves a mirror, which has no leader"),
            NodeControl::Drain if role == NodeRole::Leader && self.members.iter_others().next().is_none() => {
                return Err("the node leads, and no follower of this release could replace it");
            }
            NodeControl::Drain => {
                // The leader's answer to the report shows that the rank and the duty have moved.
                let has_duty = matches!(&self.role, Role::Follower(follower) if follower.is_checkpointer());
                std::mem::replace(&mut self.is_drained, true)
                    && role == NodeRole::Follower
                    && !has_duty
                    && movable_client_count == 0
            }
            NodeControl::Undrain => {
                self.is_drained = false;
                true
            }
            NodeControl::TakeLeadership if self.is_drained => return Err("the node is drained"),
            NodeControl::TakeLeadership if role != NodeRole::Leader && self.own_access.is_unfit() => {
                return Err("some of the node's requests to the store fail");
            }
            NodeControl::TakeLeadership => {
                if let Role::Follower(follower) = &mut self.role {
                    follower.send_to_leader(PeerMessage::RequestLeadership, &mut self.effects);
                }
                role == NodeRole::Leader
            }
        };
        Ok(ControlStatus { is_complete, role, movable_client_count })
    }

    pub(super) fn hand_over_if_due(&mut self, now: Instant) {
        let Role::Leader(leader) = &self.role else { return };
        let is_degraded = self.own_access.is_degraded() && now - leader.get_start_time() >= MIN_TENURE;
        let is_degraded = is_degraded || self.lacks_mirror_access(now, now - leader.get_start_time());
        if let Some(successor_address) = leader.find_successor(now, self.is_drained || is_degraded, &self.timeouts) {
            tracing::info!(successor_address, is_drained = self.is_drained, is_degraded, "handing the leadership over");
            let follower = Follower::new_resigned(now, &self.config, successor_address);
            self.leave_role(Role::Follower(Box::new(follower)), false);
        }
    }
}
