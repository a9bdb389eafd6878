//! The check of a restore's time for the inserts of release 0.3.0, on the log as the operator's tasks read it.

use slotdb_checkpoint::{CheckpointRecord, StorageError};
use slotdb_format::time::Timestamp;
use slotdb_history::UncopiedBatches;
use slotdb_store::ObjectClient;

use super::scan::create_scanner;

/// `base` is the checkpoint from which `time` is restored.
pub(super) async fn check_legacy_inserts(
    source: &ObjectClient,
    newest: &CheckpointRecord,
    base: &CheckpointRecord,
    time: Timestamp,
) -> Result<(), StorageError> {
    let scan_after = |start| create_scanner(source, newest.clone(), start, UncopiedBatches::Include);
    let base = (base.cursor.head.position, &base.catalog);
    slotdb_history::check_legacy_inserts(source, newest, base, time, scan_after).await
}
