//! A follower's link to the leader that it follows, and that leader's latest heartbeat.

use crate::io::PeerLink;
use crate::store_access::StoreAccess;
use crate::timeouts::Timeouts;
use crate::wire::Heartbeat;

pub(super) struct LeaderSession {
    pub link: PeerLink,
    pub heartbeat: Heartbeat,
    /// `false` from the leader's `NotReceiving` until its next `Receiving` or heartbeat.
    pub is_leader_receiving: bool,
}

impl LeaderSession {
    pub fn get_store_access(&self, timeouts: &Timeouts) -> StoreAccess {
        StoreAccess::new(self.heartbeat.stall, self.heartbeat.store_silence, timeouts)
    }
}
