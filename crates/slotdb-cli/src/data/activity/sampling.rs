//! Reads the statistics of every node twice, or more often if that shows too little.

use std::sync::Mutex;
use std::time::Duration;

use futures::future::join_all;
use slotdb::{Database, NodeStatistics};

pub struct StatisticsSamples {
    pub address: String,
    pub first: NodeStatistics,
    pub last: NodeStatistics,
}

/// How many more times a node is read, at most. Three requests that take just under the age of a stalled one fit in them.
const MAX_EXTRA_SAMPLE_COUNT: u32 = 7;

/// Omits the nodes that do not answer. It reads a node again after each second while `is_inconclusive` holds.
pub(super) async fn read_samples(
    nodes: &[(&str, &Database)],
    interval: Duration,
    is_inconclusive: fn(&StatisticsSamples) -> bool,
) -> Vec<StatisticsSamples> {
    // Only the leader knows what a writer costs, and only the writer's node knows its address.
    let costly_writers = Mutex::new(Vec::new());
    let lock_writers = || costly_writers.lock().expect("no holder panics");
    let samples = join_all(nodes.iter().map(async |&(address, database)| {
        let first = database.get_statistics(Vec::new()).await.ok()?;
        lock_writers().extend(first.recent.writer_costs.iter().map(|(writer_hash, _)| *writer_hash));
        tokio::time::sleep(interval).await;
        let writer_hashes = lock_writers().clone();
        let last = database.get_statistics(writer_hashes.clone()).await.ok()?;
        let mut samples = StatisticsSamples { address: address.to_owned(), first, last };
        for _ in 0..MAX_EXTRA_SAMPLE_COUNT {
            if samples.last.uptime <= samples.first.uptime || !is_inconclusive(&samples) {
                break;
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
            samples.last = database.get_statistics(writer_hashes.clone()).await.ok()?;
        }
        // A node that restarted in between has new totals.
        (samples.last.uptime > samples.first.uptime).then_some(samples)
    }));
    samples.await.into_iter().flatten().collect()
}
