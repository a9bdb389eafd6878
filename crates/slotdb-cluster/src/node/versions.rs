//! When a leader raises the cluster version, and which nodes may follow the log afterwards.
//!
//! Invariant: once a raise is in this node's state or writer, it sends nothing on a link of an earlier version. Batches
//! travel only on inbound links. The other node then reads the bucket, where it stops at the first slot of the raise.

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::collections::HashMap;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Instant;

use super::Role;
use crate::{Node, PeerLink};

#[derive(Default)]
pub(super) struct PeerVersions {
    /// The open inbound links of nodes that lack the latest version, with the highest version of each.
    pub outdated_links: HashMap<PeerLink, ClusterVersion>,
    /// The version to which this leader could raise the database, and since when it has been active with only links
    /// that support it.
    supported_since: Option<(ClusterVersion, Instant)>,
}

impl PeerVersions {
    pub fn record_link(&mut self, link: PeerLink, protocol_version: u32) {
        let version = ClusterVersion::from_protocol_version(protocol_version);
        if version < ClusterVersion::LATEST {
            self.outdated_links.insert(link, version);
            self.supported_since.take_if(|(supported, _)| version < *supported);
        }
    }

    /// Call it after a stall of this node, in which followers may have left it.
    pub fn restart_delay(&mut self) {
        self.supported_since = None;
    }
}

impl Node {
    /// The version of the applied log.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.replica.state.get_catalog().get_cluster_version()
    }

    /// The version of the applied log, or of a raise that this leader has started.
    pub(super) fn get_raised_version(&self) -> ClusterVersion {
        match &self.role {
            Role::Leader(leader) => self.get_cluster_version().max(leader.get_cluster_version()),
            _ => self.get_cluster_version(),
        }
    }

    /// Whether the node on `link` could misread what this node sends.
    pub(super) fn is_link_refused(&self, link: PeerLink) -> bool {
        self.peer_versions.outdated_links.get(&link).is_some_and(|version| *version < self.get_raised_version())
            && !is_planted(PlantedBug::StreamToOutdatedNode)
    }

    /// A follower links to a new leader only once it has found it, so the raise waits for `version_raise_delay`.
    pub(super) fn raise_version_if_due(&mut self, now: Instant) {
        let (raised_version, max_version) = (self.get_raised_version(), self.config.tuning.max_cluster_version);
        if raised_version >= max_version {
            return;
        }
        let versions = &mut self.peer_versions;
        let version = versions.outdated_links.values().copied().fold(max_version, Ord::min);
        match &mut self.role {
            Role::Leader(leader) if leader.is_active() && version > raised_version => {
                versions.supported_since.take_if(|(supported, _)| *supported != version);
                let due_at =
                    versions.supported_since.get_or_insert((version, now)).1 + self.config.tuning.version_raise_delay;
                if now >= due_at && !self.clock.has_time_lags_at(due_at) {
                    self.request_time_lags(now);
                } else if now >= due_at {
                    tracing::info!(%version, "raising the cluster version");
                    leader.raise_cluster_version(version);
                }
            }
            _ => versions.supported_since = None,
        }
    }
}
