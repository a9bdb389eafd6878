//! Logs the value of a row if a checkpoint has recorded it as lost and this node still has it.
//!
//! Invariant: the leader checks the version of the marker, so a recovery replaces no later write and revives no row.

use std::sync::Arc;

use slotdb_format::ids::{IntentId, Sequence, WriterId};
use slotdb_format::limits::{DEFAULT_TIMEOUT, MAX_MUTATIONS, MAX_VALUE_BYTES};
use slotdb_format::model::{Intent, Operation, Outcome, RecoverableRow, Route, Submission};
use slotdb_format::stored::lease::RENEWAL_INTERVAL;
use slotdb_format::wire::{CLIENT_PROTOCOL_VERSION, ClientRequest, ClientResponse, Hello};
use slotdb_format::writer_day::WriterDay;
use slotdb_net::Connection;
use slotdb_store::{
    LateCopies, ObjectClient, SegmentFetcher, StorageConfig, create_table_cache, read_newest, read_wall_clock,
};

use crate::connections::connect_local;
use crate::context::Context;
use crate::{Access, ClientLabel};

/// The search reads each block once, so it has a small cache of its own.
const SEARCH_CACHE_BYTES: u64 = 16 << 20;

type RecoveryError = Box<dyn std::error::Error + Send + Sync>;

/// Runs until the node has stopped.
pub async fn recover_values(context: Arc<Context>, segments: Arc<SegmentFetcher>) {
    let mut pending = Vec::new();
    loop {
        tokio::time::sleep(RENEWAL_INTERVAL).await;
        pending.extend(segments.take_late_copies());
        // Neither a mirror nor a sealed database accepts a write.
        if context.serves_mirror() || context.identity.seal.get().is_some() {
            continue;
        }
        for copies in std::mem::take(&mut pending) {
            if let Err(error) = recover_rows(&context, &copies).await {
                tracing::warn!(%error, "cannot recover the lost values that this node may have; retrying");
                pending.push(copies);
                tokio::time::sleep(DEFAULT_TIMEOUT).await;
            }
        }
    }
}

async fn recover_rows(context: &Arc<Context>, copies: &LateCopies) -> Result<(), RecoveryError> {
    let config = StorageConfig { cache_bytes: SEARCH_CACHE_BYTES, ..StorageConfig::default() };
    let client = ObjectClient::from_bucket(&context.options.bucket);
    let record = read_newest(&client).await?.record;
    let mut rows = copies.find_rows(&record, &create_table_cache(client, &config)).await?;
    while !rows.is_empty() {
        let mut byte_count = 0;
        let is_within_limit = |row: &&RecoverableRow| {
            byte_count += row.key.as_bytes().len() + row.value.as_bytes().len();
            byte_count <= MAX_VALUE_BYTES
        };
        let row_count = rows.iter().take(MAX_MUTATIONS).take_while(is_within_limit).count().max(1);
        match submit_operation(context, Operation::RecoverValues(rows.drain(..row_count).collect())).await? {
            Outcome::Committed => tracing::warn!(row_count, "recovered values that a checkpoint had recorded as lost"),
            outcome => return Err(format!("the write has the outcome {outcome:?}").into()),
        }
    }
    Ok(())
}

/// Under a writer id of its own. The node resends it to each new leader until it has a verdict or a refusal.
async fn submit_operation(context: &Arc<Context>, operation: Operation) -> Result<Outcome, RecoveryError> {
    let label = ClientLabel::new("value-recovery".to_owned(), Access::ADMIN.get_name());
    let mut connection = Connection::from_stream(connect_local(context, Access::ADMIN.into(), label));
    let hello = Hello { protocol_version: CLIENT_PROTOCOL_VERSION, is_peer: false, database_id: None, token: None };
    connection.send_hello(&hello).await?;
    let writer_id = WriterId::new_dated(WriterDay::from_time(read_wall_clock()), rand::random());
    let id = IntentId { writer_id, sequence: Sequence(0) };
    let intent = Intent { id, settled_below: Sequence(0), operation };
    let submission = Arc::new(Submission { unfolded: Vec::new(), intent });
    connection.writer.send_message(&ClientRequest::Submit { submission, route: Route::Log }).await?;
    loop {
        match connection.reader.read_message().await? {
            ClientResponse::Decided { verdict, .. } => return Ok(verdict.outcome),
            ClientResponse::SubmitFailed { error, .. } => return Err(error.into()),
            _ => {}
        }
    }
}
