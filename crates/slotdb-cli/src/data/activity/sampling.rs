//! Reads the statistics of every node twice.

use std::sync::Mutex;
use std::time::Duration;

use futures::future::join_all;
use slotdb::{ConnectOptions, Database, NodeStatistics};

pub struct StatisticsSamples {
    pub address: String,
    pub first: NodeStatistics,
    pub last: NodeStatistics,
}

/// Omits the nodes that do not answer. It has its own connections, because a node of an earlier release closes one
/// that carries this request.
pub async fn sample_statistics(
    addresses: &[String],
    options: &ConnectOptions,
    interval: Duration,
) -> Vec<StatisticsSamples> {
    // Only the leader knows what a writer costs, and only the writer's node knows its address.
    let costly_writers = Mutex::new(Vec::new());
    let lock_writers = || costly_writers.lock().expect("no holder panics");
    let samples = join_all(addresses.iter().map(async |address| {
        let database = Database::connect_with_options([address], options.clone()).await.ok()?;
        let first = database.get_statistics(Vec::new()).await.ok()?;
        lock_writers().extend(first.recent.writer_costs.iter().map(|(writer_hash, _)| *writer_hash));
        tokio::time::sleep(interval).await;
        let writer_hashes = lock_writers().clone();
        let last = database.get_statistics(writer_hashes).await.ok()?;
        // A node that restarted in between has new totals.
        (last.uptime > first.uptime).then(|| StatisticsSamples { address: address.clone(), first, last })
    }));
    samples.await.into_iter().flatten().collect()
}
