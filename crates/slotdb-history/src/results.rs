//! The results of a transaction's mutations. Only its log entry has them, so they are retained as long as that is.

use slotdb_checkpoint::StorageError;
use slotdb_format::ids::Position;
use slotdb_format::model::{QueryResult, ReadResponse};

use crate::{HistoryBucket, LogPoint, LogScanner, find_checkpoint_before};

/// Answers `Query::Results` for the entry at `position`.
pub(super) async fn read_results<B: HistoryBucket>(
    client: &B,
    position: Position,
) -> Result<ReadResponse, StorageError> {
    loop {
        let record = find_checkpoint_before(client, LogPoint::Position(Position(position.0.saturating_sub(1)))).await?;
        match scan_for_results(LogScanner::with_client(client.clone(), record.cursor), position).await {
            // Garbage collection has overtaken the scan, but a later checkpoint may retain `position`.
            Err(StorageError::NotRetained { .. }) => {}
            result => return result,
        }
    }
}

async fn scan_for_results<B: HistoryBucket>(
    mut scanner: LogScanner<B>,
    position: Position,
) -> Result<ReadResponse, StorageError> {
    while let Some(sealed) = scanner.read_batch().await? {
        if let Some(results) = sealed.batch.find_results(position) {
            return Ok(ReadResponse { position, time: sealed.batch.time, result: QueryResult::Results(results) });
        }
    }
    Err(StorageError::Unavailable(format!("the log in the bucket does not have position {position} yet")))
}
