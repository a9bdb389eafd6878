//! No purge may start beside a node of release 0.3.0, which neither hashes keys nor reads a checkpoint that has them.

use slotdb_format::model::Query;
use slotdb_format::time::Instant;

use super::Role;
use crate::Node;
use crate::wire::RESERVATIONS_FLAG;

pub(crate) fn format_purge_refusal(address: &str) -> String {
    format!("{}node {address} has release 0.3.0; upgrade it first", Query::PURGE_REFUSAL_PREFIX)
}

impl Node {
    /// The answer to a purge's probe, if this node's leader or one of its followers has that release.
    pub(crate) fn find_purge_refusal(&self, now: Instant) -> Option<String> {
        match &self.role {
            Role::Leader(leader) => leader.find_purge_refusal(),
            Role::Follower(follower) => {
                let grant = follower.get_view(now, &self.timeouts).grant?;
                let address = follower.get_leader_address().filter(|_| grant.resend_token & RESERVATIONS_FLAG == 0);
                address.map(format_purge_refusal)
            }
            Role::Stopped => None,
        }
    }
}
