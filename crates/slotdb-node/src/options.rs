//! Settings of a running node.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use slotdb_cluster::NodeTuning;
use slotdb_format::ids::DatabaseId;
use slotdb_format::limits::MAX_WINDOW;
use slotdb_store::{Bucket, StorageConfig, ZonalOptions};
use tokio::runtime::Handle;

use crate::{NodeError, Security, check_listen_address};

const MAX_CONNECTIONS: usize = 1 << 20;
/// Google Cloud Storage allows about 1,000 writes a second to sequential names, and each slot is written and deleted.
const GOOGLE_SLOT_INTERVAL: Duration = Duration::from_micros(2500);

#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub bucket: Bucket,
    /// The zonal buckets in which this node commits while it leads, with the latency of their PUT. It is unset by
    /// default because it needs three more buckets; set it on every node where they exist. See `journal/zonal-commits.md`.
    pub zonal: Option<ZonalOptions>,
    /// How the node reaches the database's mirror, once `slotdb mirror add` has created one.
    pub mirror: slotdb_store::MirrorAccess,
    /// The node starts only if the bucket holds this database. By default it serves any, and creates one in an empty prefix.
    pub database_id: Option<DatabaseId>,
    /// For clients and other nodes. The default is a free loopback port.
    pub listen_address: SocketAddr,
    /// The `HOST:PORT` at which other nodes connect. The default is the bound address.
    pub advertise_address: Option<String>,
    /// Caches of checkpoint data, and the default retention.
    pub storage: StorageConfig,
    pub tuning: NodeTuning,
    /// TLS and tokens. Required unless `listen_address` is a loopback address.
    pub security: Option<Security>,
    /// By default all tasks run on the runtime that starts the node.
    pub runtimes: Option<Runtimes>,
    /// Further client connections are refused. So are those past the process's [`crate::DescriptorBudget`].
    pub max_connections: usize,
    /// The most connections to the store that are kept open, so that the parallel requests of a takeover need no
    /// handshakes. Their number follows the leader's window and its slots in flight. It is 0 by default because it costs that many sockets and periodic HEAD requests
    /// in every process that embeds a node. Set it on dedicated nodes, as `slotdb serve` does. See
    /// `journal/driver.md`.
    pub warm_connection_count: usize,
}

/// Separate runtimes keep commits from queueing behind client requests or checkpoint encoding.
#[derive(Clone, Debug)]
pub struct Runtimes {
    /// Handshakes, in-process connections and loads.
    pub client: Handle,
    /// Each has one thread, and serves a share of the clients' sockets. If there is none, `client` does.
    pub connections: Vec<Handle>,
    /// Gets and scans, which would otherwise delay the verdicts queued behind them.
    pub read: Handle,
    /// The cores that neither `connections` nor the other threads of a write need. So many threads of `read`, up to the
    /// number of `connections`, also execute the reads of connections that send many.
    pub spare_core_count: usize,
    /// Log requests and links to other nodes.
    pub commit: Handle,
    /// Checkpoints, garbage collection and freeing memory.
    pub background: Handle,
}

impl Runtimes {
    pub(crate) fn from_current() -> Self {
        Self {
            client: Handle::current(),
            connections: Vec::new(),
            read: Handle::current(),
            spare_core_count: 0,
            commit: Handle::current(),
            background: Handle::current(),
        }
    }

    /// One element for each thread that serves sockets of clients.
    pub(crate) fn list_connection_runtimes(&self) -> Vec<Handle> {
        const MAX_SHARED_THREADS: usize = 8;
        match self.connections.is_empty() {
            true => vec![self.client.clone(); self.client.metrics().num_workers().min(MAX_SHARED_THREADS)],
            false => self.connections.clone(),
        }
    }
}

impl NodeOptions {
    pub fn new(bucket: Bucket) -> Self {
        let mut tuning = NodeTuning::default();
        if bucket.get_url().starts_with("gs:") {
            tuning.slot_policy.slot_interval = GOOGLE_SLOT_INTERVAL;
        }
        Self {
            bucket,
            zonal: None,
            mirror: Default::default(),
            database_id: None,
            listen_address: (Ipv4Addr::LOCALHOST, 0).into(),
            advertise_address: None,
            storage: StorageConfig::default(),
            tuning,
            security: None,
            runtimes: None,
            max_connections: 16_384,
            warm_connection_count: 0,
        }
    }

    pub(crate) fn validate(&self) -> Result<(), NodeError> {
        check_listen_address(self.listen_address, self.security.as_ref())?;
        if let Some(zonal) = &self.zonal {
            zonal.validate(&self.bucket).map_err(|error| NodeError::InvalidOptions(error.to_string()))?;
        }
        let is_host_and_port = |address: &str| {
            address.rsplit_once(':').is_some_and(|(host, port)| {
                !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok_and(|port| port > 0)
            })
        };
        let message = match &self.advertise_address {
            Some(address) if !is_host_and_port(address) => {
                format!("the advertise address {address:?} is not HOST:PORT")
            }
            None if self.listen_address.ip().is_unspecified() => {
                format!(
                    "other nodes cannot connect to {}; set the advertise address (--advertise)",
                    self.listen_address
                )
            }
            _ if !(1..=MAX_WINDOW).contains(&self.tuning.slot_policy.window) => {
                format!("the window is {}, but must be from 1 to {MAX_WINDOW}", self.tuning.slot_policy.window)
            }
            _ if !(1..=MAX_CONNECTIONS).contains(&self.max_connections) => {
                format!("max_connections is {}, but must be from 1 to {MAX_CONNECTIONS}", self.max_connections)
            }
            _ if self.tuning.zonal_policy.is_some() => {
                "the node derives tuning.zonal_policy; set the option zonal instead".to_owned()
            }
            _ => return Ok(()),
        };
        Err(NodeError::InvalidOptions(message))
    }
}

#[cfg(test)]
mod tests {
    use slotdb_store::BucketOptions;

    use super::*;

    #[test]
    fn slots_and_their_deletes_fit_the_write_limit_of_each_provider() {
        for (url, max_writes_per_second) in [("gs://test/db", 1000.0), ("s3://test/db", 3500.0)] {
            let options = BucketOptions::new(url).with_endpoint("http://127.0.0.1:9").with_credentials("test", "test");
            let interval = NodeOptions::new(Bucket::open(&options).unwrap()).tuning.slot_policy.slot_interval;
            assert!(2.0 / interval.as_secs_f64() < max_writes_per_second, "{url}: the interval is {interval:?}");
        }
    }
}
