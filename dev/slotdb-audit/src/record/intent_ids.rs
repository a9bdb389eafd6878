//! Workloads on intent ids: a resolver that races a direct insert, and a client that outgrows its writer id.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use slotdb::model::{Operation, Transaction};
use slotdb::{ClientLimits, ConnectOptions, IntentId, Route};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::client::{Client, Recorder};
use super::workload::{ORDER_PERIOD_US, create_increment, create_order};

const BURST_TIMEOUT: Duration = Duration::from_secs(180);
/// Few enough that a node admits them all, so the rest wait in the client with their ids assigned.
const BURST_IN_FLIGHT_REQUESTS: usize = 2048;
/// The period of the orders of a burst, which no reader scans.
const BURST_PERIOD: i64 = -100;

/// `inserter` has one write in flight, so its next id is known. `resolver` resolves that id from just before
/// the insert starts until after its acknowledgement.
pub async fn run_resolve_races(inserter: Client, resolver: Client, mut rng: StdRng, stop: CancellationToken) {
    let (inserter, mut next_id) = (inserter.with_route(Route::Direct), None);
    while !stop.is_cancelled() {
        let [insert_delay, resolve_delay] = [60, 160].map(|max_ms| Duration::from_millis(rng.random_range(0..max_ms)));
        let tag = inserter.recorder.allocate_tag();
        let period = (inserter.recorder.get_time_us() / ORDER_PERIOD_US) as i64;
        let insert = async {
            sleep(insert_delay).await;
            inserter.submit_with_id(create_order((period, tag), period, tag)).await.0
        };
        let resolve = async {
            sleep(resolve_delay).await;
            if let Some(intent_id) = next_id {
                resolver.resolve_intent(intent_id).await;
            }
        };
        let (intent_id, ()) = tokio::join!(insert, resolve);
        next_id = intent_id.map(|intent_id| IntentId { sequence: intent_id.sequence.next(), ..intent_id });
    }
}

/// After `delay`, starts `write_count` inserts and increments at once and waits for all of them.
pub async fn run_burst(
    recorder: Arc<Recorder>,
    addresses: Vec<String>,
    write_count: usize,
    delay: Duration,
) -> slotdb::Result<()> {
    sleep(delay).await;
    let limits = ClientLimits {
        max_in_flight_requests: BURST_IN_FLIGHT_REQUESTS,
        max_pending_requests: write_count,
        ..ClientLimits::default()
    };
    let options = ConnectOptions { timeout: BURST_TIMEOUT, limits, ..recorder.connect_options.clone() };
    let client = Client::connect_with_options(&recorder, addresses, options)?;
    let writes = (0..write_count).map(|index| {
        let (client, tag) = (client.clone(), recorder.allocate_tag());
        let operation = if index % 4 == 0 {
            create_order((BURST_PERIOD, tag), BURST_PERIOD, tag)
        } else {
            let mutations = create_increment(0, tag % 3 - 1, tag);
            Operation::Transaction(Transaction { mutations, ..Transaction::default() })
        };
        async move { client.submit_with_id(operation).await.0 }
    });
    let intent_ids = writes.collect::<JoinSet<_>>().join_all().await;
    let writer_ids: HashSet<_> = intent_ids.into_iter().flatten().map(|intent_id| intent_id.writer_id).collect();
    recorder.set_burst_writer_id_count(writer_ids.len());
    Ok(())
}
