//! Finds the rows whose values are lost. Their markers are intact objects, so no checksum shows them.

use slotdb_checkpoint::{CheckpointRecord, StorageError, ValueLoss};
use slotdb_format::model::{Comparison, FieldFilter, KeyRange, Query, QueryResult, ScanOutput, Selection};
use slotdb_format::wire::RequestError;
use slotdb_store::{ObjectClient, StorageConfig, create_table_cache};
use slotdb_txn::State;

/// For each table of `record` that has a lost row, the error that names the first.
pub(crate) async fn find_lost_rows(
    client: &ObjectClient,
    record: &CheckpointRecord,
) -> Result<Vec<StorageError>, StorageError> {
    if record.engine.value_loss == ValueLoss::None {
        return Ok(Vec::new());
    }
    let reader = record.open_reader(&create_table_cache(client.clone(), &StorageConfig::default()))?;
    let (snapshot, mut problems) = (State::new(record.to_checkpoint(reader)).get_snapshot(), Vec::new());
    // Any filter makes a count read each value.
    let selection =
        Selection { filters: vec![FieldFilter::new("_", Comparison::Equal, "0")], output: ScanOutput::Count };
    for table in record.catalog.list_tables() {
        let mut unread_range = Some(KeyRange::all());
        while let Some(range) = unread_range.take() {
            let (table, selection) = (table.name.clone(), Some(selection.clone().into()));
            let query = Query::Scan { table, index: None, range, is_reverse: false, limit: u32::MAX, selection };
            match snapshot.execute_query(&query, &[]).await.map(|response| response.result) {
                Ok(QueryResult::Count { remaining, .. }) => unread_range = remaining,
                Ok(result) => unreachable!("a count has returned {result:?}"),
                Err(RequestError::Invalid(error)) => problems.push(StorageError::InvalidArgument(error.0)),
                Err(error) => problems.push(StorageError::Engine(format!("cannot search for lost values: {error}"))),
            }
        }
    }
    Ok(problems)
}
