//! When a leader raises the cluster version, and which nodes may follow the log afterwards.
//!
//! Invariant: once a raise is in this node's state or writer, it sends nothing on a link of an earlier version. Batches
//! travel only on inbound links. The other node then reads the bucket, where it stops at the first slot of the raise.

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::collections::HashSet;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Instant;

use super::Role;
use crate::{Node, PeerLink};

#[derive(Default)]
pub(super) struct PeerVersions {
    /// The open inbound links of nodes that lack the latest version.
    pub outdated_links: HashSet<PeerLink>,
    /// Since when this node has been an active leader without such a link.
    supported_since: Option<Instant>,
}

impl PeerVersions {
    pub fn record_link(&mut self, link: PeerLink, protocol_version: u32) {
        if protocol_version < ClusterVersion::LATEST.to_number() {
            self.outdated_links.insert(link);
            self.supported_since = None;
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

    pub(super) fn is_version_raised(&self) -> bool {
        self.get_cluster_version() == ClusterVersion::LATEST
            || matches!(&self.role, Role::Leader(leader) if leader.get_cluster_version() == ClusterVersion::LATEST)
    }

    /// Whether the node on `link` could misread what this node sends.
    pub(super) fn is_link_refused(&self, link: PeerLink) -> bool {
        self.peer_versions.outdated_links.contains(&link)
            && self.is_version_raised()
            && !is_planted(PlantedBug::StreamToOutdatedNode)
    }

    /// A follower links to a new leader only once it has found it, so the raise waits for `version_raise_delay`.
    pub(super) fn raise_version_if_due(&mut self, now: Instant) {
        if self.is_version_raised() || self.config.tuning.max_cluster_version < ClusterVersion::LATEST {
            return;
        }
        let versions = &mut self.peer_versions;
        match &mut self.role {
            Role::Leader(leader) if leader.is_active() && versions.outdated_links.is_empty() => {
                let due_at = *versions.supported_since.get_or_insert(now) + self.config.tuning.version_raise_delay;
                if now >= due_at && !self.clock.has_time_lags_at(due_at) {
                    self.request_time_lags(now);
                } else if now >= due_at {
                    tracing::info!(version = %ClusterVersion::LATEST, "raising the cluster version");
                    leader.raise_cluster_version();
                }
            }
            _ => versions.supported_since = None,
        }
    }
}
