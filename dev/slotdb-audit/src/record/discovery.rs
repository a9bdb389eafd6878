//! Clients that are given one address, and continue on the nodes that they learn from it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use slotdb::ConnectOptions;

use super::client::{Client, Recorder};
use super::cluster::Cluster;
use super::{HEALTHY_TIMEOUT, decide_probe};
use crate::history::FaultWindow;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub fn connect_client(recorder: &Arc<Recorder>, address: &str) -> slotdb::Result<Client> {
    let options = ConnectOptions { discover_nodes: true, timeout: HEALTHY_TIMEOUT, ..recorder.connect_options.clone() };
    Client::connect_with_options(recorder, vec![address.to_owned()], options)
}

/// Kills one node for good, once all faults have ended. A client that was given only that node must still write.
/// Each of `clients` stays with its own node.
pub async fn check_retired_address(cluster: &Cluster, clients: &[Client], seed: u64) -> anyhow::Result<()> {
    if clients.len() < 2 {
        return Ok(());
    }
    let node_index = seed as usize % clients.len();
    let client = &connect_client(&clients[0].recorder, &cluster.get_addresses()[node_index])?;
    let join = tokio::time::timeout(HEALTHY_TIMEOUT, wait_for_followers(clients));
    join.await.context("not every node follows the leader after all faults ended")?;
    // A node sends a changed list of addresses within a second.
    tokio::time::sleep(Duration::from_secs(2)).await;
    decide_probe(client, "probe-given-address").await.context("a client that learns nodes decides no write")?;

    let start_us = client.recorder.get_time_us();
    cluster.kill_node(node_index);
    let result = decide_probe(client, "probe-learned-address").await;
    client.recorder.add_fault(FaultWindow {
        description: format!("Kill node {node_index} without a restart"),
        affects_storage: false,
        limits_cpu: false,
        impaired_nodes: vec![node_index],
        start_us,
        end_us: client.recorder.get_time_us(),
    });
    result.with_context(|| format!("the client of node {node_index} decides no write on a learned node"))
}

async fn wait_for_followers(clients: &[Client]) {
    for client in clients.iter().cycle() {
        if client.database.get_status().await.is_ok_and(|status| status.follower_count + 1 >= clients.len() as u64) {
            return;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
