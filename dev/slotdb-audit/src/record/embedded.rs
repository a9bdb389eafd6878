//! A further node inside the recorder's process, with clients of its own. It takes part in elections,
//! and is replaced every few seconds, after a shutdown or after the loss of its runtime.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use slotdb::{ConnectOptions, Consistency, Database, NodeOptions, NodeRole};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::client::{Client, Recorder};
use super::cluster::Cluster;
use super::workload;

const WRITER_COUNT: usize = 6;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Blocks until `stop`.
pub fn run_embedded_nodes(
    cluster: &Cluster,
    recorder: &Arc<Recorder>,
    mut rng: StdRng,
    stop: &CancellationToken,
) -> anyhow::Result<()> {
    while !stop.is_cancelled() {
        super::create_runtime(2)?.block_on(async {
            run_node(cluster.create_embedded_options()?, recorder, &mut rng, stop).await;
            anyhow::Ok(())
        })?;
    }
    Ok(())
}

async fn run_node(node_options: NodeOptions, recorder: &Arc<Recorder>, rng: &mut StdRng, stop: &CancellationToken) {
    let options = ConnectOptions { timeout: REQUEST_TIMEOUT, ..ConnectOptions::default() };
    // A node may refuse to start during a storage fault.
    let Some(Ok(database)) = stop.run_until_cancelled(Database::open_with_options(node_options, options.clone())).await
    else {
        return sleep(Duration::from_millis(100)).await;
    };
    recorder.increment_count("embedded_starts");
    let node = database.get_node().expect("the database was opened with a node").clone();
    let clients =
        [database, Database::from_node(node.clone(), options)].map(|database| Client::new(recorder, database));
    let (mut tasks, stop) = (JoinSet::new(), stop.child_token());
    for _ in 0..WRITER_COUNT {
        tasks.spawn(workload::run_writer(clients[0].clone(), StdRng::from_rng(rng), stop.clone()));
    }
    for consistency in [Consistency::Strong, Consistency::Local] {
        tasks.spawn(workload::run_reader(clients[1].clone(), consistency, StdRng::from_rng(rng), stop.clone()));
    }
    stop.run_until_cancelled(sleep(Duration::from_millis(rng.random_range(1000..10_000)))).await;
    if node.get_status().await.is_ok_and(|status| status.role == NodeRole::Leader) {
        recorder.increment_count("embedded_stops_as_leader");
    }
    if rng.random() {
        _ = timeout(REQUEST_TIMEOUT, node.shutdown()).await;
    }
    stop.cancel();
    futures::future::join_all(clients.iter().map(|client| client.database.close())).await;
    tasks.join_all().await;
}
