//! A temporary cluster on loopback: the emulator and the nodes, each in its own process.

mod link;
mod monitor;
mod node;
mod proxy;

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::{join_all, try_join_all};
use slotdb_emulator::{EmulatorClient, StorageProfile};
use slotdb_format::wire::NodeRole;
use slotdb_store::BucketOptions;
use slotdb_testkit::{ChildProcess, SECRET_ACCESS_KEY, create_command, get_running_binary};

pub use link::ProcessLinks;
pub use monitor::{ResourceSample, sample_resources};
pub use node::Node;
pub use proxy::Blocking;

pub const BUCKET_URL: &str = "s3://bench/database";
/// The path of [`BUCKET_URL`].
pub const BUCKET_PREFIX: &str = "database";
/// The nodes commit to these if the storage profile has zonal buckets.
pub const ZONAL_BUCKETS: [&str; 3] = ["bench--az1--x-s3", "bench--az2--x-s3", "bench--az3--x-s3"];
/// The buckets of `--mirror`, and the round trip to them from every process.
pub const MIRROR_BUCKET: &str = "bench-mirror";
pub const WITNESS_BUCKET: &str = "bench-witness";
const MIRROR_ROUND_TRIP_MS: u32 = 20;
/// The access key id of the benchmark's own reads, which must not use up the store's request limits.
pub const OWN_CLIENT_NAME: &str = "bench";
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// `client_name` is the access key id by which the emulator's faults select a client.
pub fn create_bucket_options(endpoint: &str, client_name: &str) -> BucketOptions {
    BucketOptions::new(BUCKET_URL).with_endpoint(endpoint).with_credentials(client_name, SECRET_ACCESS_KEY)
}

#[derive(Clone)]
pub struct ClusterOptions {
    pub node_count: usize,
    /// Further nodes, which only a fault starts.
    pub spare_node_count: usize,
    pub storage_profile: StorageProfile,
    pub seed: u64,
    /// `None` for the running binary.
    pub node_binary: Option<PathBuf>,
    pub node_arguments: Vec<String>,
    pub has_proxies: bool,
    /// The bandwidth of each node in each direction.
    pub link_mbit: Option<u32>,
    /// How many cores of its own each node has.
    pub node_core_count: Option<usize>,
    pub has_http: bool,
    pub has_disk_cache: bool,
    /// The difference between the wall clocks of two consecutive nodes.
    pub clock_skew_ms: i64,
}

pub struct Cluster {
    pub emulator: EmulatorClient,
    pub nodes: Vec<Node>,
    pub has_zonal_buckets: bool,
    emulator_process: RefCell<Option<ChildProcess>>,
}

impl Cluster {
    /// Returns once the nodes, if there are any, have elected a leader.
    pub async fn start(options: &ClusterOptions, directory: &Path) -> anyhow::Result<Self> {
        let mut command = create_command(&get_running_binary()?);
        command.args(["emulator", "--listen", "127.0.0.1:0", "--seed", &options.seed.to_string()]);
        command.args(["--storage-profile", &options.storage_profile.to_string()]);
        command.args(["--unlimited-client", OWN_CLIENT_NAME]);
        for bucket in [MIRROR_BUCKET, WITNESS_BUCKET] {
            command.args(["--round-trip-ms", &format!("{bucket}={MIRROR_ROUND_TRIP_MS}")]);
        }
        let mut emulator_process = ChildProcess::spawn("the emulator".to_owned(), command)?;
        let endpoint = emulator_process.wait_for_line("listening on ", WAIT_TIMEOUT).await?;
        let process_links = ProcessLinks::default();
        let nodes = (0..options.node_count + options.spare_node_count)
            .map(|index| Node::create(index, &endpoint, directory, options, &process_links));
        let cluster = Self {
            emulator: EmulatorClient::new(&endpoint)?,
            nodes: try_join_all(nodes).await?,
            has_zonal_buckets: options.storage_profile.has_zonal_buckets(),
            emulator_process: RefCell::new(Some(emulator_process)),
        };
        if options.node_count > 0 {
            try_join_all(cluster.nodes[..options.node_count].iter().map(Node::start)).await?;
            cluster.wait_until_healthy().await?;
        }
        Ok(cluster)
    }

    pub fn iter_started_nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.is_started())
    }

    pub fn get_addresses(&self) -> Vec<String> {
        self.iter_started_nodes().map(Node::get_client_address).collect()
    }

    /// As [`Self::wait_for_leader`], and the leader commits in the zonal buckets if the cluster has them.
    pub async fn wait_until_healthy(&self) -> anyhow::Result<usize> {
        wait_until("the leader commits in the zonal buckets", async || {
            let leader_index = self.wait_for_leader().await?;
            let is_healthy = !self.has_zonal_buckets || self.nodes[leader_index].is_committing_zonally().await;
            Ok(is_healthy.then_some(leader_index))
        })
        .await
    }

    /// Waits until one node leads and all other started ones follow it. Returns the leader's index.
    pub async fn wait_for_leader(&self) -> anyhow::Result<usize> {
        let mut roles = Vec::new();
        let result = wait_until("one node leads and the others follow", async || {
            let statuses = join_all(self.nodes.iter().map(Node::get_status)).await;
            roles = statuses.into_iter().map(|status| status.map(|status| status.role)).collect();
            let follower_count = roles.iter().filter(|&&role| role == Some(NodeRole::Follower)).count();
            let leader_index = roles.iter().position(|&role| role == Some(NodeRole::Leader));
            Ok(leader_index.filter(|_| follower_count + 1 == self.iter_started_nodes().count()))
        });
        result.await.with_context(|| format!("the nodes' roles are {roles:?}"))
    }

    pub async fn kill_nodes(&self) -> anyhow::Result<()> {
        try_join_all(self.nodes.iter().map(Node::kill)).await.map(drop)
    }

    pub async fn stop(self) -> anyhow::Result<()> {
        self.kill_nodes().await?;
        self.kill_emulator().await
    }

    /// Does nothing if the emulator is not running.
    pub async fn kill_emulator(&self) -> anyhow::Result<()> {
        let Some(process) = self.emulator_process.take() else { return Ok(()) };
        process.kill().await
    }
}

/// Polls until `poll` returns a value. `condition` completes the phrase "waiting until".
pub async fn wait_until<T>(
    condition: &str,
    mut poll: impl AsyncFnMut() -> anyhow::Result<Option<T>>,
) -> anyhow::Result<T> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        if let Some(value) = poll().await? {
            return Ok(value);
        }
        ensure!(Instant::now() < deadline, "timed out after {WAIT_TIMEOUT:?} waiting until {condition}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
