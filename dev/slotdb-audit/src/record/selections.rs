//! Scans with filters, fields and counts, a schema that comes and goes beside writes, and a subscription.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use serde_json::json;
use slotdb::{Comparison, Consistency, DeclaredField, FieldFilter, FieldType, KeyRange, Scan, TableOptions};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::client::{Client, ScanOptions};
use super::scans::{DOCUMENT_COUNT, INDEX_COUNT, REFERENCE_COUNT, get_index_name};
use crate::history::{Filter, SelectionEvent};
use crate::schema::{DOCUMENTS, TAG_FIELD, get_integer};

/// The model does not have it. It has more rows than the entry that sets a schema checks.
const REFUNDS: &str = "refunds";
const REFUND_COUNT: i64 = 1000;
const CENTS_FIELD: &str = "cents";

pub async fn run_selections(client: Client, mut rng: StdRng, stop: CancellationToken) {
    while !stop.is_cancelled() {
        _ = record_selection(&client, &mut rng).await;
        sleep(Duration::from_millis(rng.random_range(1..40))).await;
    }
}

/// The whole rows at the same position are an ordinary read, which the model checks.
async fn record_selection(client: &Client, rng: &mut StdRng) -> slotdb::Result<()> {
    let (first, reference) = (rng.random_range(0..DOCUMENT_COUNT), rng.random_range(0..REFERENCE_COUNT));
    let index = rng.random_bool(0.7).then(|| get_index_name(rng.random_range(0..INDEX_COUNT)));
    let range = KeyRange::between(first, first + 100);
    let (scan, filter) = match &index {
        Some(index) => (Scan::new(DOCUMENTS, KeyRange::prefix(reference)).index(index), Filter::Indexed(reference)),
        None => (Scan::new(DOCUMENTS, range.clone()), Filter::Range(range)),
    };
    let min_tag = rng.random_range(0..=client.recorder.allocate_tag());
    let scan = scan.filter(FieldFilter::new(TAG_FIELD, Comparison::GreaterOrEqual, min_tag.to_string()));
    let page = client.database.scan(scan.clone().fields([TAG_FIELD]).page_rows(rng.random_range(5..100))).await?;
    let consistency = Consistency::AtPosition(page.position);
    let row_count = client.database.with_consistency(consistency).count(scan).await?.row_count;
    let read =
        client.scan_rows(DOCUMENTS, filter, consistency, ScanOptions { index, ..ScanOptions::default() }).await?;
    let tags = read.selection.rows.iter().map(|row| (row.key.clone(), row.version, get_integer(&row.value, TAG_FIELD)));
    add_event(client, SelectionEvent::Scan { min_tag, tags: tags.collect(), rows: page.rows, row_count });
    client.recorder.add_read(read);
    Ok(())
}

/// Writes rows that do not fit, whenever no schema refuses them.
pub async fn run_refund_writer(client: Client, mut rng: StdRng, stop: CancellationToken) {
    while !stop.is_cancelled() {
        let cents = if rng.random_bool(0.1) { json!("9800") } else { json!(9800) };
        let value = json!({CENTS_FIELD: cents, "padding": "x".repeat(rng.random_range(0..600))});
        _ = client.database.transaction().put(REFUNDS, rng.random_range(0..REFUND_COUNT), value).commit().await;
        sleep(Duration::from_millis(rng.random_range(1..40))).await;
    }
}

pub async fn run_schema_changes(client: Client, stop: CancellationToken) {
    let create_table = async || {
        client.database.create_table(REFUNDS, TableOptions::default()).await?;
        let put_row = |builder: slotdb::TransactionBuilder, key| builder.put(REFUNDS, key, json!({CENTS_FIELD: key}));
        (0..REFUND_COUNT).fold(client.database.transaction(), put_row).commit().await
    };
    while !stop.is_cancelled() && create_table().await.is_err() {
        sleep(Duration::from_millis(50)).await;
    }
    while !stop.is_cancelled() {
        _ = record_schema(&client).await;
        _ = record_subscription(&client).await;
        sleep(Duration::from_millis(200)).await;
    }
}

async fn record_schema(client: &Client) -> slotdb::Result<()> {
    let list_misfits = async || {
        let page = client.database.scan(Scan::new(REFUNDS, KeyRange::all()).fields([CENTS_FIELD])).await?;
        let misfits = page.rows.into_iter().filter(|row| get_integer(&row.value, CENTS_FIELD).is_none());
        Ok::<_, slotdb::Error>((page.position, Vec::from_iter(misfits.map(|row| row.key))))
    };
    client.database.set_schema(REFUNDS, []).await?;
    sleep(Duration::from_millis(200)).await;
    let delete_row = |builder: slotdb::TransactionBuilder, key| builder.delete(REFUNDS, key);
    _ = list_misfits().await?.1.into_iter().fold(client.database.transaction(), delete_row).commit().await?;
    client.database.set_schema(REFUNDS, [DeclaredField::required(CENTS_FIELD, FieldType::Integer)]).await?;
    sleep(Duration::from_millis(200)).await;
    // An earlier removal with an unknown outcome may have been applied since.
    let (position, misfit_keys) = list_misfits().await?;
    let tables = client.database.with_consistency(Consistency::AtPosition(position)).list_tables().await?;
    if tables.iter().any(|table| &*table.name == REFUNDS && !table.declared_fields.is_empty()) {
        add_event(client, SelectionEvent::Schema { position, misfit_keys });
    }
    Ok(())
}

async fn record_subscription(client: &Client) -> slotdb::Result<()> {
    let open_subscription = async || client.database.open_subscription("audit", [REFUNDS], None).await;
    let (earlier, acknowledged) = (open_subscription().await?, client.database.get_last_position());
    client.database.acknowledge_subscription("audit", acknowledged).await?;
    client.database.acknowledge_subscription("audit", earlier).await?;
    add_event(client, SelectionEvent::Subscription { acknowledged, stored: open_subscription().await? });
    Ok(())
}

fn add_event(client: &Client, event: SelectionEvent) {
    client.recorder.update_history(|history| history.selection_events.push(event));
}
