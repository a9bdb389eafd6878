//! Sends rejections whose rows are large or not in memory, and results from history, with a bounded number of rows in flight.
//!
//! A verdict cannot be refused, so its job waits, without a timeout, for a permit of its connection
//! and then for one of the node. A connection that makes no progress is closed by its own task.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use slotdb_cluster::VerdictJob;
use slotdb_lsm::LoadError;
use slotdb_store::{CheckpointService, LogEnd};

use crate::clients::SharedOutput;
use crate::context::Context;
use crate::reads::MAX_SNAPSHOT_WAIT;

const BUDGET_RETRY_INTERVAL: Duration = Duration::from_millis(10);

pub fn start_verdict_job(context: &Arc<Context>, service: &CheckpointService, job: VerdictJob) {
    if let Some(output) = context.clients.find_output(job.get_connection_id()) {
        context.runtimes.read.spawn(run_verdict_job(context.clone(), service.clone(), output, job));
    }
}

async fn run_verdict_job(context: Arc<Context>, service: CheckpointService, output: SharedOutput, mut job: VerdictJob) {
    let received_at = tokio::time::Instant::now();
    let connection_permits = output.lock().get_verdict_permits();
    let mut permits = pin!(async {
        Some((connection_permits.acquire_owned().await.ok()?, context.clients.verdict_permits.acquire().await.ok()?))
    });
    let permits = loop {
        match tokio::time::timeout(MAX_SNAPSHOT_WAIT, &mut permits).await {
            Ok(permits) => break permits,
            Err(_) => context.reads.advance_verdict_job(&mut job),
        }
    };
    let Some((connection_permit, _node_permit)) = permits else { return };
    let check = job.repeat.clone().zip(output.lock().get_filter());
    let end = LogEnd { catalog: job.catalog.clone(), head: job.head, log_time: job.log_time };
    // If this node can use the store, no other node could read the row either.
    let may_omit_row = |error: &LoadError| {
        let has_store = !context.store_access.is_lost() && !context.store_access.are_tables_lost();
        has_store.then(|| tracing::warn!(%error, "a rejection is sent without its row")).is_some()
    };
    let execution = async {
        let result =
            job.execute(|request| service.read_current_history(request, received_at, &end), may_omit_row).await;
        let response = result.map_err(|error| error.to_string())?;
        let Some((repeat, filter)) = check else { return Ok(response) };
        filter.check_repeat(response, repeat).await.map_err(|error| error.to_string())
    };
    // A node that finds the store lost sends the client away, unless it has no other address.
    let result = execution.await;
    let response = match result {
        Ok(response) => response,
        Err(error) => {
            tracing::warn!(%error, "closing a client connection: a verdict's row, results or entry are unreadable");
            return output.lock().mark_failed();
        }
    };
    let mut unsent_permit = connection_permit;
    loop {
        let Err(permit) = output.lock().send_verdict(&response, unsent_permit) else { return };
        unsent_permit = permit;
        tokio::time::sleep(BUDGET_RETRY_INTERVAL).await;
    }
}
