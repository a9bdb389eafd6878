//! Extends a backup by what its source has committed since.
//!
//! The new objects are written and read back first, and a new checkpoint then publishes them by `If-Match`. So an
//! interrupted or concurrent run leaves the backup as it was. The hash chain proves that the source continues its log.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use slotdb_checkpoint::{
    ArchiveReader, ArchiveScan, BatchFilter, CHECKPOINT_DIRECTORY, CheckpointBucket, CheckpointRecord, Newest,
    RetainedHistory, RetainedTables, StorageError, get_checkpoint_path, read_newest,
};
use slotdb_format::ids::{CheckpointNumber, Position};
use slotdb_format::log::LogHead;
use slotdb_format::store::INBOX_DIRECTORY;
use slotdb_history::{UncopiedBatches, retry_if_collected};
use slotdb_lsm::table::{TableInfo, TableName, verify_table};

use super::backup::{copy_log, is_backup};
use super::copy::{CopySummary, DatabaseCopy};
use super::retry::{CheckpointChoice, retry_with_older_checkpoints};
use super::scan::create_scanner;
use crate::ObjectClient;

const CONCURRENT_TABLE_CHECKS: usize = 8;

/// Adds every write that `source` had acknowledged before the call to the backup in `destination`, which can then
/// be restored at every position from its first on.
pub async fn extend_backup(
    source: &ObjectClient,
    destination: &ObjectClient,
    on_progress: &(dyn Fn(u64) + Sync),
) -> Result<CopySummary, StorageError> {
    if !is_backup(destination).await? {
        return Err(StorageError::InvalidArgument("the destination is not a backup".to_owned()));
    }
    let Newest { record: ref previous, floor_condition } = read_newest(destination).await?;
    let previous_end = previous.history.archive.get_end().unwrap_or(previous.cursor.head);
    retry_if_collected(source, |newest| check_source(source, newest, previous, previous_end)).await?;

    let copy = &DatabaseCopy::resume(source, destination, on_progress);
    let old_tables = &RetainedTables::default().list_tables(destination, previous).await?;
    old_tables.keys().for_each(|name| copy.record_object(name.to_string(), 0));
    let mut obsolete_paths = list_paths(destination, INBOX_DIRECTORY).await?;
    copy.copy_inbox().await?;
    obsolete_paths.retain(|path| !copy.has_object(path));

    let (mut record, replaced_names, unconfirmed_after) =
        retry_with_older_checkpoints(source, |newest, choice| async move {
            let mut history = previous.history.clone();
            let mut scanner = create_scanner(source, newest.clone(), previous_end, UncopiedBatches::Include);
            let replaced_names = copy_log(&mut scanner, &mut history.archive, copy).await?;
            let new_tables = list_new_tables(&newest, |name| old_tables.contains_key(name))?;
            // A checkpoint is worth its tables once a restore would replay as much of the log without it.
            let table_bytes: u64 = new_tables.iter().map(|(_, info)| info.byte_count).sum();
            let position = previous.cursor.head.position;
            let log_bytes =
                ArchiveReader::new(Arc::new(destination.clone())).measure_bytes(&history.archive, position).await?;
            let mut record = previous.clone();
            // The log alone completes a run that keeps losing the newest checkpoint.
            if choice == CheckpointChoice::LATEST && newest.cursor.head.position > position && log_bytes >= table_bytes
            {
                copy.copy_tables(&newest).await?;
                verify_tables(destination, new_tables).await?;
                history.checkpoints.push(previous.to_retained());
                record = newest;
            }
            Ok((CheckpointRecord { history, ..record }, replaced_names, scanner.get_unconfirmed_after()))
        })
        .await?;
    // A merge has also written the entries of the objects that it replaces.
    let written_after = replaced_names.iter().map(|name| name.position).fold(previous_end.position, Position::min);
    verify_log_after(destination, &record.history, written_after).await?;

    // A checkpoint's number is at least the generations of its tables. An interrupted run may have taken the next one.
    record.number = record.number.max(find_last_number(destination).await?.max(previous.number).next());
    if record.history.checkpoints.len() == previous.history.checkpoints.len() {
        obsolete_paths.push(get_checkpoint_path(previous.number));
    }
    let summary = copy.publish_checkpoint(record, floor_condition).await?;
    obsolete_paths.extend(replaced_names.iter().map(ToString::to_string));
    destination.delete_objects(obsolete_paths).await?;
    Ok(CopySummary { unconfirmed_after, ..summary })
}

/// Fails unless the database of `newest` continues the log of `backup` at `end`, and has erased nothing that it holds.
async fn check_source(
    source: &ObjectClient,
    newest: CheckpointRecord,
    backup: &CheckpointRecord,
    end: LogHead,
) -> Result<(), StorageError> {
    let (oldest, purge_position) = (newest.get_oldest_head(), newest.catalog.get_purge_position());
    let problem = if purge_position > backup.history.purge.finished_position {
        format!("the backup may hold values that the purge at position {purge_position} has erased from the source")
    } else if oldest.position > end.position {
        format!("the backup ends at position {}, but the source's history starts at {}", end.position, oldest.position)
    } else {
        let start = LogHead { position: Position(end.position.0.saturating_sub(1)), ..end };
        let mut scanner = create_scanner(source, newest, start, UncopiedBatches::Include);
        let found = if oldest.position == end.position {
            Some(oldest)
        } else {
            scanner.read_batch().await?.map(|batch| batch.get_head())
        };
        if found == Some(end) {
            return Ok(());
        }
        format!("the source's log differs from the backup's at position {}", end.position)
    };
    Err(StorageError::InvalidArgument(format!("{problem}; start a new backup in an empty prefix")))
}

fn list_new_tables(
    record: &CheckpointRecord,
    is_old: impl Fn(&TableName) -> bool,
) -> Result<Vec<(TableName, TableInfo)>, StorageError> {
    Ok(record.decode_manifest()?.runs.into_iter().flatten().filter(|(name, _)| !is_old(name)).collect())
}

async fn verify_tables(client: &ObjectClient, tables: Vec<(TableName, TableInfo)>) -> Result<(), StorageError> {
    let checks = stream::iter(tables).map(|(name, info)| verify_table(Arc::new(client.clone()), name, info));
    Ok(checks.buffer_unordered(CONCURRENT_TABLE_CHECKS).try_for_each(async |_| Ok(())).await?)
}

async fn verify_log_after(
    client: &ObjectClient,
    history: &RetainedHistory,
    after: Position,
) -> Result<(), StorageError> {
    let reader = ArchiveReader::new(Arc::new(client.clone()));
    let mut scan = ArchiveScan::new(reader, history.archive.iter_roots(), after, BatchFilter::default());
    while scan.read_batch().await?.is_some() {}
    Ok(())
}

async fn find_last_number(client: &ObjectClient) -> Result<CheckpointNumber, StorageError> {
    let paths = list_paths(client, CHECKPOINT_DIRECTORY).await?;
    let numbers = paths.iter().filter_map(|path| path.rsplit_once('/')?.1.parse().ok());
    Ok(CheckpointNumber(numbers.max().unwrap_or(0)))
}

async fn list_paths(client: &ObjectClient, directory: &str) -> Result<Vec<String>, StorageError> {
    client.list_objects(directory, None).map_ok(|object| object.path).try_collect().await
}
