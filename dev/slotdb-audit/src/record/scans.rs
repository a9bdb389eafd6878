//! Scans that end at a limit, scans that merge many blocks with recent writes, and index builds beside both.

use std::time::Duration;

use anyhow::Context;
use rand::RngExt;
use rand::rngs::StdRng;
use serde_json::json;
use slotdb::model::{MutationKind, Operation, Transaction};
use slotdb::{Consistency, IndexDefinition, KeyRange};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::client::{Client, ScanOptions};
use super::workload::{ORDER_PERIOD_US, SEAT_COUNT, USER_COUNT, create_mutation};
use crate::history::Filter;
use crate::schema::{ACCOUNTS, COUNTERS, DOCUMENTS, INDEXED_FIELD, ORDERS, SEATS, TAG_FIELD, USERS};

/// An index build takes 512 rows in each step.
pub const DOCUMENT_COUNT: i64 = 6000;
pub const REFERENCE_COUNT: i64 = 100;
pub const INDEX_COUNT: u32 = 6;
const MUTATIONS_PER_TRANSACTION: usize = 30;

pub async fn run_document_writer(client: Client, mut rng: StdRng, stop: CancellationToken) {
    while !stop.is_cancelled() {
        let (tag, first_key) = (client.recorder.allocate_tag(), rng.random_range(0..DOCUMENT_COUNT));
        // Adjacent deletions leave whole pages of tombstones above live rows of older checkpoints.
        let (stride, deletion_probability) = if rng.random_bool(0.1) { (1, 1.0) } else { (197, 0.1) };
        let keys = (first_key..).step_by(stride).take(MUTATIONS_PER_TRANSACTION);
        let mutations = keys.map(|key| {
            let (reference, padding) = (rng.random_range(0..REFERENCE_COUNT), "x".repeat(rng.random_range(0..300)));
            let value = json!({TAG_FIELD: tag, INDEXED_FIELD: reference, "padding": padding}).into();
            let is_deletion = rng.random_bool(deletion_probability);
            let kind = if is_deletion { MutationKind::Delete } else { MutationKind::Put { value, ttl_ms: None } };
            create_mutation(DOCUMENTS, key % DOCUMENT_COUNT, kind)
        });
        let transaction = Transaction { mutations: mutations.collect(), ..Transaction::default() };
        client.submit(Operation::Transaction(transaction)).await;
        sleep(Duration::from_millis(rng.random_range(1..30))).await;
    }
}

/// Never writes, so that no last position hides a stale page.
pub async fn run_page_reader(client: Client, mut rng: StdRng, stop: CancellationToken) {
    while !stop.is_cancelled() {
        let period = (client.recorder.get_time_us() / ORDER_PERIOD_US) as i64;
        let first_document = rng.random_range(0..DOCUMENT_COUNT);
        let (table, filter, max_limit) = match rng.random_range(0..12) {
            0..3 => (COUNTERS, Filter::Range(KeyRange::all()), 3),
            3 => (SEATS, Filter::Range(KeyRange::between(rng.random_range(0..SEAT_COUNT), SEAT_COUNT)), 12),
            4 => (ACCOUNTS, Filter::Range(KeyRange::all()), 20),
            5 => (USERS, Filter::Indexed(rng.random_range(0..USER_COUNT)), 2),
            6 => (ORDERS, Filter::Range(KeyRange::between(rng.random_range(0..=period), period + 1)), 60),
            7 => (ORDERS, Filter::Indexed(period - rng.random_range(0..3)), 10),
            8..10 => (DOCUMENTS, Filter::Range(KeyRange::between(first_document, first_document + 300)), 300),
            _ => (DOCUMENTS, Filter::Indexed(rng.random_range(0..REFERENCE_COUNT)), 80),
        };
        let limit: usize = rng.random_range(1..=max_limit);
        let page_rows = if rng.random_bool(0.8) { limit } else { limit.div_ceil(3) };
        // An index that is not ready must refuse the scan.
        let is_document_index = table == DOCUMENTS && matches!(filter, Filter::Indexed(_));
        let index = is_document_index.then(|| get_index_name(rng.random_range(0..INDEX_COUNT)));
        let consistency = if rng.random_bool(0.75) { Consistency::Strong } else { Consistency::Local };
        let options = ScanOptions { page_rows, is_reverse: rng.random(), limit, index };
        if let Ok(read) = client.scan_rows(table, filter, consistency, options).await {
            client.recorder.add_read(read);
        }
        sleep(Duration::from_millis(rng.random_range(1..10))).await;
    }
}

/// Spreads the builds evenly over `duration`. Every other index includes the tag.
pub async fn build_document_indexes(client: Client, duration: Duration) {
    let start = Instant::now();
    for number in 0..INDEX_COUNT {
        sleep_until(start + duration * (number + 1) / (INDEX_COUNT + 1)).await;
        let index = IndexDefinition::new(&get_index_name(number), [INDEXED_FIELD]);
        client.build_index(DOCUMENTS, index.include((number % 2 == 0).then_some(TAG_FIELD))).await;
    }
}

/// Reads every entry of every index.
pub async fn read_document_indexes(client: &Client) -> anyhow::Result<()> {
    for index in (0..INDEX_COUNT).map(get_index_name) {
        let scans = (0..REFERENCE_COUNT).map(|reference| {
            let options = ScanOptions { index: Some(index.clone()), ..ScanOptions::default() };
            client.scan_rows(DOCUMENTS, Filter::Indexed(reference), Consistency::Strong, options)
        });
        let reads = futures::future::try_join_all(scans).await;
        for read in reads.with_context(|| format!("the final scan of the index {index} failed"))? {
            client.recorder.add_final_read(read);
        }
    }
    Ok(())
}

pub fn get_index_name(number: u32) -> String {
    format!("{INDEXED_FIELD}_{number}")
}
