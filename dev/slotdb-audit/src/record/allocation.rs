//! Allocations, range deletions and plain writes on one small pool, so that it is often exhausted.
//!
//! Each transaction also creates a receipt with a TTL. Its expiry reveals the exact log time of the commit,
//! so the model knows which holds had expired.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use serde_json::json;
use slotdb::model::{Mutation, MutationKind, Operation, RangeDeletion, Transaction};
use slotdb::{Allocation, Consistency, Key, KeyRange, Value};
use tokio_util::sync::CancellationToken;

use super::client::{Client, ScanOptions};
use super::scans::DOCUMENT_COUNT;
use super::workload::{COUNTER_COUNT, create_increment, create_mutation};
use crate::history::{Filter, WriteResult};
use crate::schema::{DOCUMENTS, HOLDS, POOL, RECEIPTS, TAG_FIELD};

const SECTION_COUNT: i64 = 6;
const ROWS_PER_SECTION: i64 = 3;
const SEATS_PER_ROW: i64 = 16;
const RECEIPT_TTL_MS: u64 = 86_400_000;

/// A third of the transactions have an idempotency key, which is then looked up and used again.
pub async fn run_allocator(client: Client, mut rng: StdRng, stop: CancellationToken) {
    while !stop.is_cancelled() {
        let tag = client.recorder.allocate_tag();
        let (mutations, key) = (create_mutations(tag, &mut rng), format!("allocation-{tag}"));
        let idempotency_key = rng.random_bool(0.3).then(|| key.clone());
        let has_key = idempotency_key.is_some();
        let operation = Operation::Transaction(Transaction { checks: Vec::new(), mutations, idempotency_key });
        let result = client.submit(operation.clone()).await;
        if has_key {
            client.lookup_key(&key).await;
            client.submit(operation).await;
        } else if matches!(result, WriteResult::Decided(_)) && rng.random_bool(0.3) {
            let filter = Filter::Range(KeyRange::prefix(rng.random_range(0..SECTION_COUNT)));
            if let Ok(read) = client.scan_rows(HOLDS, filter, Consistency::Local, ScanOptions::default()).await {
                client.recorder.add_read(read);
            }
        }
        tokio::time::sleep(Duration::from_millis(rng.random_range(1..30))).await;
    }
}

/// In each combination, more expired holds never cause an exhausted pool. So time bounds suffice for a rejection.
pub fn create_mutations(tag: i64, rng: &mut StdRng) -> Vec<Mutation> {
    let value = Value::from(json!({TAG_FIELD: tag}));
    let (section, row) = (rng.random_range(0..SECTION_COUNT), rng.random_range(0..ROWS_PER_SECTION));
    let seat = Key::from((section, row, rng.random_range(0..SEATS_PER_ROW)));
    let ttl_ms = rng.random_bool(0.95).then(|| rng.random_range(100..2500));
    let mut ranges = vec![KeyRange::prefix((section, row)), KeyRange::prefix((section + 1) % SECTION_COUNT)];
    match rng.random_range(0..4) {
        0 => ranges = vec![KeyRange::prefix(section)],
        1 => ranges.push(KeyRange::between((section, row, SEATS_PER_ROW / 2), section + 1)),
        _ => {}
    }
    let (count, is_adjacent) = (rng.random_range(1..6), rng.random());
    let allocate = |is_adjacent| {
        let (ranges, value) = (ranges.clone(), value.clone());
        let allocation = Allocation { pool: POOL.into(), ranges, count, is_adjacent, value, ttl_ms };
        create_mutation(HOLDS, Key::default(), MutationKind::Allocate(allocation.into()))
    };
    let delete_range = |table, range, limit| {
        create_mutation(table, Key::default(), MutationKind::DeleteRange(RangeDeletion { range, limit }.into()))
    };
    let limit = rng.random_bool(0.5).then(|| rng.random_range(1..10));
    let put = MutationKind::Put { value: value.clone(), ttl_ms: None };
    let mut mutations = match rng.random_range(0..100) {
        0..50 => vec![allocate(is_adjacent)],
        50..55 => vec![allocate(is_adjacent), allocate(false)],
        // A rejected increment must give the allocated keys back.
        55..65 => {
            let increment = create_increment(tag % COUNTER_COUNT, rng.random_range(-30..30), tag);
            [vec![allocate(is_adjacent)], increment].concat()
        }
        65..68 => vec![delete_range(HOLDS, KeyRange::prefix((section, row)), None), allocate(is_adjacent)],
        68..70 => vec![allocate(is_adjacent), delete_range(HOLDS, KeyRange::prefix(section), limit)],
        70..74 => vec![delete_range(HOLDS, KeyRange::prefix(section), limit)],
        74..76 => vec![delete_range(POOL, KeyRange::prefix((section, row)), Some(3)), allocate(false)],
        76..80 => {
            let first_key = rng.random_range(0..DOCUMENT_COUNT);
            vec![delete_range(DOCUMENTS, KeyRange::between(first_key, first_key + 100), limit)]
        }
        80..84 => vec![create_mutation(HOLDS, seat, MutationKind::Create { value: value.clone(), ttl_ms })],
        84..88 => vec![create_mutation(HOLDS, seat, MutationKind::Delete)],
        88..92 => {
            let kinds = [super::workload::create_tag_update(tag), MutationKind::SetExpiry { ttl_ms }];
            kinds.map(|kind| create_mutation(HOLDS, seat.clone(), kind)).into()
        }
        92..95 => vec![create_mutation(POOL, seat, MutationKind::Delete)],
        _ => (0..SEATS_PER_ROW).map(|seat| create_mutation(POOL, (section, row, seat), put.clone())).collect(),
    };
    mutations.push(create_mutation(RECEIPTS, tag, MutationKind::Create { value, ttl_ms: Some(RECEIPT_TTL_MS) }));
    mutations
}
