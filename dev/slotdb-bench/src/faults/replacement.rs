//! The cluster grows to three times its size, and then loses its first nodes.

use std::time::Duration;

use futures::future::try_join_all;
use slotdb_format::wire::NodeControl;

use crate::cluster::{Cluster, Node};

/// For each node that runs from the start.
pub const SPARE_NODE_FACTOR: usize = 2;

/// Waits for `duration` between the two steps. The leader goes last, so that it is replaced once.
pub(super) async fn replace_nodes(cluster: &Cluster, leader_index: usize, duration: Duration) -> anyhow::Result<()> {
    let (old_nodes, new_nodes) = cluster.nodes.split_at(cluster.nodes.len() / (SPARE_NODE_FACTOR + 1));
    try_join_all(new_nodes.iter().map(Node::start)).await?;
    cluster.wait_for_leader().await?;
    tokio::time::sleep(duration).await;
    for node in old_nodes.iter().cycle().skip(leader_index + 1).take(old_nodes.len()) {
        node.run_control(NodeControl::Drain).await?;
        node.terminate().await?;
        cluster.wait_for_leader().await?;
    }
    Ok(())
}
