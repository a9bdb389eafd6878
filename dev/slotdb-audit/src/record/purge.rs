//! A purge during the faults. Afterwards every object and cache file is searched for a value that it must have erased.

use std::time::Duration;

use anyhow::Context;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use serde_json::json;
use slotdb::model::{MutationKind, Operation, Transaction};
use slotdb::{Outcome, Position};
use tokio::time::{Instant, sleep, timeout};

use super::client::Client;
use super::cluster::Cluster;
use super::workload::create_mutation;
use crate::history::{Erasure, Purge, WriteResult};
use crate::schema::{RECEIPTS, TAG_FIELD};

/// A purge of a small database takes about a minute.
const PURGE_TIMEOUT: Duration = Duration::from_secs(240);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Random text, which compression leaves as it is.
pub struct Markers {
    overwritten: String,
    live: String,
    purge_position: Position,
}

/// Writes a value, overwrites it after `delay`, and purges after exporting the conflicts.
pub async fn start_purge(client: Client, mut rng: StdRng, delay: Duration) -> Markers {
    let [overwritten, live] = [(); 2].map(|()| Alphanumeric.sample_string(&mut rng, 40));
    put_marker(&client, &overwritten).await;
    sleep(delay).await;
    put_marker(&client, &live).await;
    let purge_position = loop {
        match client.export_conflicts().await {
            Ok(position) => break position,
            Err(_) => sleep(RETRY_INTERVAL).await,
        }
    };
    let purge = Purge { start_us: client.recorder.get_time_us(), position: purge_position };
    client.recorder.update_history(|history| history.purge = Some(purge));
    while client.database.start_purge(Some(purge_position)).await.is_err() {
        sleep(RETRY_INTERVAL).await;
    }
    Markers { overwritten, live, purge_position }
}

/// Waits until every node reports the purge as finished, and then searches.
pub async fn search_markers(cluster: &Cluster, clients: &[Client], markers: Markers) -> anyhow::Result<Erasure> {
    let wait = async {
        for client in clients {
            let get_position = async || client.database.get_retention().await.map(|status| status.erased_position);
            while !get_position().await.is_ok_and(|position| position >= markers.purge_position) {
                sleep(RETRY_INTERVAL).await;
            }
        }
    };
    let start = Instant::now();
    timeout(PURGE_TIMEOUT, wait).await.context("the purge does not finish after all faults ended")?;
    println!("  the purge finished {:.0?} after the faults", start.elapsed());
    let mut erasure = Erasure::default();
    let search = |name: String, bytes: &[u8]| {
        let text = String::from_utf8_lossy(bytes);
        // A match of the compressor may cover the first or last characters.
        erasure.is_live_value_found |= text.contains(&markers.live[8..32]);
        erasure.remaining_copies.extend(text.contains(&markers.overwritten[8..32]).then_some(name));
    };
    cluster.visit_stored_bytes(search).await?;
    Ok(erasure)
}

async fn put_marker(client: &Client, marker: &str) {
    let tag = client.recorder.allocate_tag();
    let kind = MutationKind::Put { value: json!({TAG_FIELD: tag, "marker": marker}).into(), ttl_ms: None };
    let (mutations, idempotency_key) = (vec![create_mutation(RECEIPTS, "marker", kind)], Some(format!("marker-{tag}")));
    let operation = Operation::Transaction(Transaction { checks: Vec::new(), mutations, idempotency_key });
    while !matches!(client.submit(operation.clone()).await, WriteResult::Decided(verdict) if verdict.outcome == Outcome::Committed)
    {
        sleep(RETRY_INTERVAL).await;
    }
}
