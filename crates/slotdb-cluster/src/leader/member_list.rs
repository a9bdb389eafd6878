//! The leader's list of the nodes that answer requests. Each of them gets it whenever it changes.

use std::collections::BTreeMap;

use slotdb_format::ids::NodeId;

use crate::node::effects::Effects;
use crate::wire::PeerMessage;
use crate::wire::requests::Member;
use crate::{NodeConfig, PeerLink};

/// Bounds the size of the list. The followers with later ranks get it too, but are not in it.
const MAX_LISTED_FOLLOWERS: usize = 63;

#[derive(Default)]
pub(super) struct MemberList {
    /// The followers that have sent [`PeerMessage::Introduce`].
    node_ids: BTreeMap<PeerLink, NodeId>,
    /// The recipients of the latest list, in order of rank. `None` before the first.
    recipients: Option<Vec<PeerLink>>,
}

impl MemberList {
    pub fn record_node_id(&mut self, link: PeerLink, node_id: NodeId) {
        self.node_ids.insert(link, node_id);
    }

    pub fn has_follower(&self) -> bool {
        !self.node_ids.is_empty()
    }

    /// `has_link` says which links are still open.
    pub fn retain_links(&mut self, has_link: impl Fn(PeerLink) -> bool) {
        self.node_ids.retain(|link, _| has_link(*link));
    }

    /// Returns the list if it has changed. `ranked` has the link and address of each live follower, in order of rank.
    pub fn poll_change<'a>(
        &mut self,
        config: &NodeConfig,
        ranked: impl Iterator<Item = (PeerLink, &'a str)> + Clone,
        effects: &mut Effects,
    ) -> Option<Vec<Member>> {
        let followers = ranked.filter(|(link, _)| self.node_ids.contains_key(link));
        let links = followers.clone().map(|(link, _)| link);
        if self.recipients.as_ref().is_some_and(|recipients| links.clone().eq(recipients.iter().copied())) {
            return None;
        }
        let listed = followers.take(MAX_LISTED_FOLLOWERS).map(|(link, address)| (address, self.node_ids[&link]));
        let members: Vec<_> = std::iter::once((&*config.address, config.node_id))
            .chain(listed)
            .map(|(address, node_id)| Member { address: address.to_owned(), node_id })
            .collect();
        links.clone().for_each(|link| effects.send(link, PeerMessage::Members(members.clone())));
        self.recipients = Some(links.collect());
        Some(members)
    }
}
