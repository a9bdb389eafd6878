//! Retires every writer id in use, again and again. The unknown outcomes of those ids can no longer be
//! resolved, so they are taken from `slotdb log`.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use anyhow::Context;
use serde::Deserialize;
use slotdb::model::{Operation, Verdict};
use slotdb::{IntentId, Outcome, Position};
use slotdb_format::writer_day::WriterDay;
use tokio_util::sync::CancellationToken;

use super::client::Client;
use super::cluster::Cluster;
use crate::check::get_idempotency_key;
use crate::history::{Call, Write, WriteResult};

const RETIREMENT_INTERVAL: Duration = Duration::from_secs(4);

#[derive(Deserialize)]
struct LogEntry {
    verdict: Option<LoggedVerdict>,
}

#[derive(Deserialize)]
struct LoggedVerdict {
    intent_id: String,
    position: Position,
    outcome: String,
}

/// A client continues under an id of the first day that is kept, so each retirement names the next.
pub async fn run_retirements(client: Client, stop: CancellationToken) {
    let mut first_day = WriterDay::from_time(client.recorder.update_history(|history| history.start_time));
    while stop.run_until_cancelled(tokio::time::sleep(RETIREMENT_INTERVAL)).await.is_some() {
        first_day.0 += 1;
        if client.database.submit(Operation::RetireWriters { first_day }).await.result.is_ok() {
            client.recorder.increment_count("retirements");
        }
    }
}

/// Records a resolve for each outcome that is still unknown. Only a commit has effects, so any other counts as
/// aborted. A logged write with an idempotency key is repeated instead. Expects that nothing is in flight.
pub async fn resolve_from_log(cluster: &Cluster, client: &Client) -> anyhow::Result<()> {
    let mut logged: HashMap<IntentId, LoggedVerdict> = HashMap::new();
    for entry in serde_json::Deserializer::from_slice(&cluster.read_log().await?).into_iter::<LogEntry>() {
        let Some(verdict) = entry.context("slotdb log printed no entry")?.verdict else { continue };
        let intent_id = verdict.intent_id.parse().ok().context("slotdb log printed no intent id")?;
        anyhow::ensure!(logged.insert(intent_id, verdict).is_none(), "intent {intent_id} is in the log twice");
    }
    let (writes, mut repeats) = (client.recorder.clone_writes(), Vec::new());
    let decided_writes = writes.iter().filter(|write| matches!(write.result, WriteResult::Decided(_)));
    let decided_ids: HashSet<IntentId> = decided_writes.filter_map(|write| write.intent_id).collect();
    for write in
        writes.iter().filter(|write| write.result == WriteResult::Unknown && write.operation != Operation::Abort)
    {
        let Some(intent_id) = write.intent_id.filter(|intent_id| !decided_ids.contains(intent_id)) else { continue };
        let mut verdict = Verdict::new(Position(0), Outcome::Aborted);
        match logged.get(&intent_id) {
            Some(_) if get_idempotency_key(write).is_some() => repeats.push(client.submit(write.operation.clone())),
            Some(entry) if entry.outcome == "committed" => verdict = Verdict::new(entry.position, Outcome::Committed),
            _ => {}
        }
        let time_us = client.recorder.get_time_us();
        let call = Call { client_index: client.recorder.allocate_client_index(), start_us: time_us, end_us: time_us };
        let (operation, result) = (Operation::Abort, WriteResult::Decided(verdict));
        client.recorder.add_write(Write { call, operation, intent_id: Some(intent_id), read_set: Vec::new(), result });
        client.recorder.increment_count("outcomes_from_log");
    }
    futures::future::join_all(repeats).await;
    Ok(())
}
