//! Reads the statistics of every node twice.

use std::sync::Mutex;
use std::time::Duration;

use futures::future::join_all;
use slotdb::{Database, NodeStatistics};

pub struct StatisticsSamples {
    pub address: String,
    pub first: NodeStatistics,
    pub last: NodeStatistics,
}

/// Omits the nodes that do not answer.
pub async fn sample_statistics(nodes: &[(&str, &Database)], interval: Duration) -> Vec<StatisticsSamples> {
    // Only the leader knows what a writer costs, and only the writer's node knows its address.
    let costly_writers = Mutex::new(Vec::new());
    let lock_writers = || costly_writers.lock().expect("no holder panics");
    let samples = join_all(nodes.iter().map(async |&(address, database)| {
        let first = database.get_statistics(Vec::new()).await.ok()?;
        lock_writers().extend(first.recent.writer_costs.iter().map(|(writer_hash, _)| *writer_hash));
        tokio::time::sleep(interval).await;
        let writer_hashes = lock_writers().clone();
        let last = database.get_statistics(writer_hashes).await.ok()?;
        // A node that restarted in between has new totals.
        (last.uptime > first.uptime).then(|| StatisticsSamples { address: address.to_owned(), first, last })
    }));
    samples.await.into_iter().flatten().collect()
}
