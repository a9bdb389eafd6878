//! Waves of writes that start on a schedule, whatever the cluster answers, and exceed what it admits.
//!
//! Every transaction increments a row of its own in `RECEIPTS`, which nothing overwrites. So the final scan
//! shows for each whether it was applied never, once or twice.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use serde_json::json;
use slotdb::model::{MutationKind, Operation, Transaction};
use slotdb::{Route, Value};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::client::{Client, Recorder};
use super::workload::{COUNTER_COUNT, SEAT_COUNT, create_increment, create_mutation, create_order, create_tag_update};
use crate::schema::{RECEIPTS, SEATS, TAG_FIELD};

/// One client for each. A short timeout ends requests that wait in a queue.
const TIMEOUTS_MS: [u64; 8] = [10_000, 2000, 500, 10_000, 4000, 10_000, 1000, 2000];
const STEPS_PER_WAVE: u32 = 50;
/// The bytes that a wave of large writes sends in place of one small write.
const WAVE_BYTES_PER_WRITE: usize = 2048;
/// Large values overwrite this many rows.
const LARGE_ROW_COUNT: i64 = 16;
/// The period of the orders of a wave, which no reader scans.
const WAVE_PERIOD: i64 = -200;
/// Writes that race for a new key are fewer than this many tags apart.
const RACE_TAG_COUNT: i64 = 2048;

/// Blocks until `stop`. It has its own runtime, so that it does not delay the other clients.
pub fn run_waves(
    recorder: &Arc<Recorder>,
    addresses: &[String],
    wave_write_count: usize,
    mut rng: StdRng,
    stop: &CancellationToken,
) -> anyhow::Result<()> {
    super::create_runtime(2)?.block_on(async {
        let mut clients = Vec::new();
        for (index, timeout_ms) in TIMEOUTS_MS.into_iter().enumerate() {
            let client =
                Client::connect(recorder, super::select_addresses(addresses, index), Duration::from_millis(timeout_ms));
            clients.push(client?.with_route([Route::Auto, Route::Direct, Route::Log][index % 3]));
        }
        let mut writes = JoinSet::new();
        while stop.run_until_cancelled(run_wave(&clients, wave_write_count, &mut rng, &mut writes)).await.is_some() {
            while writes.try_join_next().is_some() {}
        }
        futures::future::join_all(clients.iter().map(|client| client.database.close())).await;
        writes.join_all().await;
        Ok(())
    })
}

async fn run_wave(clients: &[Client], write_count: usize, rng: &mut StdRng, writes: &mut JoinSet<()>) {
    sleep(Duration::from_millis(rng.random_range(500..4000))).await;
    let padding_bytes = [0, 0, 0, 4 << 10, 32 << 10, 512 << 10][rng.random_range(0..6)];
    let padding = (padding_bytes > 0).then(|| json!({"padding": Alphanumeric.sample_string(rng, padding_bytes)}));
    let padding = padding.map(Value::from);
    let write_count = write_count * WAVE_BYTES_PER_WRITE / padding_bytes.max(WAVE_BYTES_PER_WRITE);
    let (start, duration) = (Instant::now(), Duration::from_millis([0, 300, 1000, 2500][rng.random_range(0..4)]));
    for step in 0..STEPS_PER_WAVE {
        sleep_until(start + duration * step / STEPS_PER_WAVE).await;
        for _ in 0..write_count.div_ceil(STEPS_PER_WAVE as usize) {
            let tag = clients[0].recorder.allocate_tag();
            let (mut operation, mut attempt_count) = (create_operation(tag, padding.as_ref(), rng), 1);
            // The leader merges the waiting attempts of a costly transaction.
            if let Operation::Transaction(transaction) = &mut operation
                && rng.random_bool(if padding.is_some() { 0.2 } else { 0.02 })
            {
                (transaction.idempotency_key, attempt_count) = (Some(format!("wave-{tag}")), 3);
            }
            for _ in 0..attempt_count {
                let (client, operation) = (clients[rng.random_range(0..clients.len())].clone(), operation.clone());
                writes.spawn(async move { _ = client.submit(operation).await });
            }
        }
    }
}

fn create_operation(tag: i64, padding: Option<&Value>, rng: &mut StdRng) -> Operation {
    // A few writes race for each such key, so a row probe that found it absent can become outdated.
    let raced_key = (WAVE_PERIOD - 1 - tag / RACE_TAG_COUNT, tag % (RACE_TAG_COUNT / 32));
    let mut mutations = match (rng.random_range(0..12), padding) {
        (0..2, None) => return create_order((WAVE_PERIOD, tag), WAVE_PERIOD, tag),
        (2..5, _) => create_increment(rng.random_range(0..COUNTER_COUNT), rng.random_range(-5..=5), tag),
        (5..7, None) => {
            let kind = MutationKind::Create { value: json!({TAG_FIELD: tag}).into(), ttl_ms: Some(200) };
            vec![create_mutation(SEATS, rng.random_range(0..SEAT_COUNT), kind)]
        }
        (9, None) if tag % 4 == 0 => {
            let mutations = super::allocation::create_mutations(tag, rng);
            return Operation::Transaction(Transaction { mutations, ..Transaction::default() });
        }
        (7, None) => return create_order(raced_key, WAVE_PERIOD, tag),
        (8, _) => {
            let kind = MutationKind::Create { value: json!({TAG_FIELD: tag}).into(), ttl_ms: None };
            vec![create_mutation(RECEIPTS, raced_key, kind)]
        }
        _ => Vec::new(),
    };
    let increment = MutationKind::Increment { path: "count".to_owned(), delta: 1, floor: None, ceiling: None };
    mutations.extend([increment, create_tag_update(tag)].map(|kind| create_mutation(RECEIPTS, tag, kind)));
    // The writes of a wave share one buffer, so the tag is a separate update.
    if let Some(value) = padding {
        let kinds = [MutationKind::Put { value: value.clone(), ttl_ms: None }, create_tag_update(tag)];
        mutations.extend(kinds.map(|kind| create_mutation(RECEIPTS, -1 - tag % LARGE_ROW_COUNT, kind)));
    }
    Operation::Transaction(Transaction { mutations, ..Transaction::default() })
}
