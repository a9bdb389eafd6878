//! A leader gives the leadership to its standby and stays as a follower.
//!
//! As in a shutdown, the standby takes over at once, and its claim carries the batches in flight.

use std::time::Duration;

use slotdb_format::time::Instant;

use super::Role;
use crate::Node;
use crate::follower::Follower;

/// The fault may follow the load, so a degraded leader stays this long after its takeover.
pub(super) const MIN_TENURE: Duration = Duration::from_secs(30);

impl Node {
    /// A degraded leader's requests work through a peer, so this only saves them a hop.
    pub(super) fn hand_over_if_due(&mut self, now: Instant) {
        let Role::Leader(leader) = &self.role else { return };
        if self.own_access.is_degraded()
            && now - leader.get_start_time() >= MIN_TENURE
            && let Some(successor_address) = leader.find_ready_standby(now)
        {
            tracing::info!(successor_address, "handing the leadership over");
            let follower = Follower::new_resigned(now, &self.config, successor_address);
            self.leave_role(Role::Follower(Box::new(follower)), false);
        }
    }
}
