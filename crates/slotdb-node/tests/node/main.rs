//! Nodes on real sockets against the emulator.

mod cluster;
mod fairness;
mod jobs;
mod limits;
mod lost_segments;
mod reads;
mod segments;
mod startup;
mod store_routes;

use std::time::Duration;

use slotdb::{ConnectOptions, Database, NodeRole, TableOptions};
use slotdb_emulator::{Emulator, EmulatorConfig};
use slotdb_node::{Bucket, BucketOptions, NodeHandle, NodeOptions, start_node};

const TIMEOUT: Duration = Duration::from_secs(60);
const TABLE: &str = "rows";

fn start_emulator() -> Emulator {
    Emulator::start(EmulatorConfig::default()).unwrap()
}

fn create_options(emulator: &Emulator) -> NodeOptions {
    let options = BucketOptions::new("s3://test/db").with_endpoint(emulator.get_endpoint());
    NodeOptions::new(Bucket::open(&options.with_credentials("test", "test")).unwrap())
}

async fn start_nodes(emulator: &Emulator, node_count: usize) -> Vec<NodeHandle> {
    futures::future::try_join_all((0..node_count).map(|_| start_node(create_options(emulator)))).await.unwrap()
}

/// Also creates `TABLE`.
async fn connect_client(nodes: &[NodeHandle]) -> Database {
    let addresses = nodes.iter().map(|node| node.get_address().to_string());
    let options = ConnectOptions { timeout: TIMEOUT, ..ConnectOptions::default() };
    let database = Database::connect_with_options(addresses, options).await.unwrap();
    database.create_table(TABLE, TableOptions { direct: true }).await.unwrap();
    database
}

async fn wait_until(description: &str, mut is_done: impl AsyncFnMut() -> bool) {
    let deadline = tokio::time::Instant::now() + TIMEOUT;
    while !is_done().await {
        assert!(tokio::time::Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Returns the index of the leader once every other node follows it.
async fn wait_for_leader(nodes: &[NodeHandle]) -> usize {
    let mut roles = Vec::new();
    wait_until("one node leads and the others follow", async || {
        let statuses = futures::future::try_join_all(nodes.iter().map(NodeHandle::get_status)).await.unwrap();
        roles = statuses.iter().map(|status| status.role).collect();
        roles.contains(&NodeRole::Leader)
            && roles.iter().filter(|role| **role == NodeRole::Follower).count() == nodes.len() - 1
    })
    .await;
    roles.iter().position(|role| *role == NodeRole::Leader).unwrap()
}
