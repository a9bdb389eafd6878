//! Tells the leader when this node cannot do what its rank or its checkpoint duty requires.

use super::Follower;
use crate::node::effects::Effects;
use crate::wire::{AccessReport, PeerMessage};

impl Follower {
    /// Reports each change once in each session.
    pub fn report_store_loss(&mut self, is_lost: bool, effects: &mut Effects) {
        let link = self.session.as_ref().map(|session| session.link);
        let was_reported = link.is_some() && self.store_loss_link == link;
        self.store_loss_link = link.filter(|_| is_lost);
        if is_lost != was_reported {
            let report = if is_lost { AccessReport::StoreLost } else { AccessReport::StoreRestored };
            self.send_to_leader(PeerMessage::ReportAccess(report), effects);
        }
    }
}
