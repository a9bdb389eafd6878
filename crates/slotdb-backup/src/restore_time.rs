//! Whether a restore may use a time.

use slotdb_checkpoint::{BatchFilter, CheckpointRecord, StorageError};
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::stored::clock_log::ReadTimeError;
use slotdb_format::time::Timestamp;
use slotdb_history::{UncopiedBatches, apply_catalog_effects};
use slotdb_store::ObjectClient;
use slotdb_txn::Catalog;
use slotdb_txn::keyspace::CATALOG;

use super::legacy_clock::{convert_legacy_clock, read_legacy_clock};
use super::scan::create_scanner;

/// Fails if `time` could select a later write of `source` or omit an earlier one. It reads the log after `newest` only
/// as far as that can change the answer, and damage after `time` does not prevent a restore.
pub(super) async fn check_restore_time(
    source: &ObjectClient,
    newest: &CheckpointRecord,
    time: Timestamp,
) -> Result<(), StorageError> {
    let is_legacy = |catalog: &Catalog| catalog.get_cluster_version() < ClusterVersion::V5;
    let is_final = |catalog: &Catalog| {
        !is_legacy(catalog)
            && !matches!(catalog.get_clock_log().check_read_time(time), Err(ReadTimeError::Unconfirmed { .. }))
    };
    let filter = BatchFilter { keyspaces: Some(vec![CATALOG]), ..BatchFilter::default() };
    let mut scanner =
        create_scanner(source, newest.clone(), newest.cursor.head, UncopiedBatches::Include).with_filter(filter);
    let mut catalog = newest.catalog.clone();
    while scanner.get_head().time <= time || !is_final(&catalog) {
        match scanner.read_batch().await {
            Ok(Some(committed)) => apply_catalog_effects(&mut catalog, &committed.batch),
            Err(error) if scanner.get_head().time <= time || matches!(error, StorageError::Unavailable(_)) => {
                return Err(error);
            }
            Ok(None) | Err(_) => break,
        }
    }
    let result = match is_legacy(&catalog) {
        true => convert_legacy_clock(&read_legacy_clock(source).await?, time).check_read_time(time),
        false => catalog.get_clock_log().check_read_time(time),
    };
    result.map_err(|error| StorageError::InvalidArgument(error.to_string()))
}
