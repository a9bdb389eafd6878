//! Direct inserts into a table that is indexed, dropped and created again throughout the run.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use serde_json::json;
use slotdb::model::{Insert, Operation};
use slotdb::{Acknowledgement, Consistency, Error, Route, TableOptions, TransactionBuilder};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::client::Client;
use crate::history::{CheckOutcome, DraftEvent};
use crate::schema::{DRAFTS, INDEXED_FIELD};

pub async fn run_schema_changes(client: Client, mut rng: StdRng, stop: CancellationToken) {
    let paths = vec![INDEXED_FIELD.into()];
    let create_index =
        Operation::CreateIndex { table: DRAFTS.into(), name: INDEXED_FIELD.into(), paths, is_unique: false };
    // Each with the longest delay after it.
    let operations = [
        (Operation::CreateTable { name: DRAFTS.into(), options: TableOptions { direct: true } }, 2000),
        (create_index, 2000),
        (Operation::DropTable { name: DRAFTS.into() }, 1),
    ];
    for (operation, max_delay_ms) in operations.into_iter().cycle().take_while(|_| !stop.is_cancelled()) {
        let start_us = client.recorder.get_time_us();
        if let Ok(Acknowledgement::Decided(verdict)) = client.database.submit(operation).await.result {
            add_event(&client, DraftEvent::SchemaChange { start_us, position: verdict.position });
        }
        stop.run_until_cancelled(sleep(Duration::from_millis(rng.random_range(0..max_delay_ms)))).await;
    }
}

/// `rival` overwrites some of the rows that `inserter` has read before their folds.
pub async fn run_inserter(inserter: Client, rival: Client, mut rng: StdRng, stop: CancellationToken) {
    while !stop.is_cancelled() {
        _ = insert_draft(&inserter, rng.random_bool(0.3).then_some(&rival)).await;
        sleep(Duration::from_millis(rng.random_range(1..30))).await;
    }
}

async fn insert_draft(inserter: &Client, rival: Option<&Client>) -> slotdb::Result<()> {
    let (database, key) = (inserter.database.with_route(Route::Direct), inserter.recorder.allocate_tag());
    let report = database.submit(Operation::Insert(Insert::new(DRAFTS, key, json!({INDEXED_FIELD: key})))).await;
    let (Some(intent_id), Acknowledgement::Stored) = (report.intent_id, report.result?) else { return Ok(()) };
    let end_us = inserter.recorder.get_time_us();
    let lookup = database.with_consistency(Consistency::Local).get(DRAFTS, key).await;
    // An earlier resolve would itself forward the insert, and the client's next write discards the verdict.
    database.wait_until_folded().await?;
    let verdict = database.resolve_intent(intent_id).await?;
    let (position, is_committed) = (verdict.position, verdict.is_committed());
    add_event(inserter, DraftEvent::StoredInsert { end_us, position, is_committed });

    let lookup = lookup?;
    let Some(rival) = rival.filter(|_| lookup.row.is_some()) else { return Ok(()) };
    let transaction = database.transaction().check_unchanged(&lookup).idempotency_key(format!("draft-{key}"));
    if rival.database.transaction().put(DRAFTS, key, json!({})).commit().await?.is_committed() {
        let first = commit_check(transaction.clone()).await?;
        add_event(inserter, DraftEvent::StaleCheck { first, retry: commit_check(transaction).await.ok() });
    }
    Ok(())
}

async fn commit_check(transaction: TransactionBuilder) -> slotdb::Result<CheckOutcome> {
    match transaction.commit().await {
        Ok(verdict) if verdict.is_committed() => Ok(CheckOutcome::Committed),
        Ok(verdict) => Ok(CheckOutcome::Rejected(verdict.position)),
        Err(Error::InvalidInput(_)) => Ok(CheckOutcome::Invalid),
        Err(error) => Err(error),
    }
}

fn add_event(client: &Client, event: DraftEvent) {
    client.recorder.update_history(|history| history.draft_events.push(event));
}
