//! What all requests of one server share.

use std::sync::OnceLock;
use std::time::Duration;

use slotdb::{Consistency, Database};
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_node::NodeHandle;
use tokio_util::sync::CancellationToken;

use crate::callers::Callers;
use crate::connection_permit::WatchLimit;
use crate::metrics::Metrics;
use crate::request_log::RequestLog;

pub(crate) struct Context {
    pub node: NodeHandle,
    pub callers: Callers,
    pub stall_timeout: Duration,
    pub keep_alive_interval: Duration,
    pub watches: WatchLimit,
    pub metrics: Metrics,
    pub request_log: RequestLog,
    pub shutdown: CancellationToken,
    /// Set once the cluster has the latest version, which then cannot change.
    pub final_cluster_version: OnceLock<u32>,
}

impl Context {
    /// `database` is a client of this node.
    pub async fn get_cluster_version(&self, database: &Database) -> slotdb::Result<u32> {
        if let Some(version) = self.final_cluster_version.get() {
            return Ok(*version);
        }
        // A node that has just started may not have applied the raise yet, which this read waits for.
        database.with_consistency(Consistency::StrongSnapshot).list_tables().await?;
        let version = database.get_status().await?.cluster_version;
        if version == ClusterVersion::LATEST.to_number() {
            _ = self.final_cluster_version.set(version);
        }
        Ok(version)
    }
}
