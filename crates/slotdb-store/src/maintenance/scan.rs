//! How the operator's tasks read a log that may continue in zonal buckets.

use std::sync::Arc;

use slotdb_checkpoint::CheckpointRecord;
use slotdb_format::log::LogHead;
use slotdb_history::UncopiedBatches;

use crate::{HistoryScanner, ObjectClient};

/// Uses `uncopied_batches` unless `client` ignores zonal buckets.
pub(super) fn create_scanner(
    client: &ObjectClient,
    newest: CheckpointRecord,
    start: LogHead,
    uncopied_batches: UncopiedBatches,
) -> HistoryScanner {
    let uncopied_batches = if client.is_regional_only { UncopiedBatches::Ignore } else { uncopied_batches };
    HistoryScanner::new(client.clone(), Arc::new(newest), start, uncopied_batches)
}
