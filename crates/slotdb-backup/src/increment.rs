//! Extends a backup by what its source has committed since.
//!
//! The new objects are written and read back, and the old ones are found in a listing. A new checkpoint then publishes
//! them by `If-Match`. So a run that stops before that, or loses to a concurrent one, leaves the backup as it was. The inbox
//! follows the log that precedes it, in fold order. The hash chain proves that the source continues the backup's log.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use slotdb_checkpoint::{
    ArchiveReader, CheckpointBucket, CheckpointRecord, Newest, RetainedTables, StorageError, get_checkpoint_path,
    read_floor, read_newest, require_floor,
};
use slotdb_format::ids::{DatabaseId, Position};
use slotdb_format::log::{EpochMode, LogHead};
use slotdb_format::store::{InboxName, ObjectName, PutCondition};
use slotdb_format::stored::inbox::get_fold_order;
use slotdb_format::time::{Timestamp, convert_to_ms};
use slotdb_history::{UncopiedBatches, read_recorded_slot, retry_if_collected};
use slotdb_lsm::table::{TableInfo, TableName};

use super::backup::copy_log;
use super::copy::{CopySummary, DatabaseCopy, ScanSummary};
use super::destination::{is_backup, read_copy_id, read_lost_segment, require_finished_copy};
use super::inbox::{InboxObject, list_inbox, may_omit_commits, read_inbox, read_objects, select_unfolded_inserts};
use super::inventory::{Inventory, select_garbage};
use super::retry::{CheckpointChoice, retry_with_older_checkpoints};
use super::scan::create_scanner;
use slotdb_store::ObjectClient;

/// The random gap between the numbers of a backup's checkpoints, which avoids those of interrupted runs.
const MAX_NUMBER_GAP: u64 = 1 << 24;

/// Adds every write that `source` had acknowledged before the call to the backup in `destination`, which can then
/// be restored at every position from its first on. With a `retention`, it gives up the checkpoints and the log that
/// no position within that time of the log's end needs.
pub async fn extend_backup(
    source: &ObjectClient,
    destination: &ObjectClient,
    retention: Option<Duration>,
    on_progress: &(dyn Fn(u64) + Sync),
) -> Result<CopySummary, StorageError> {
    if !is_backup(destination).await? {
        return Err(StorageError::InvalidArgument("the destination is not a backup".to_owned()));
    }
    futures::try_join!(require_floor(source), require_floor(destination), require_finished_copy(destination))?;
    let copy_id = read_copy_id(destination).await?;
    if is_backup(source).await? && read_copy_id(source).await? == copy_id {
        return Err(StorageError::InvalidArgument("the source and the destination are the same backup".to_owned()));
    }
    let lost_segments = futures::try_join!(read_lost_segment(destination), read_lost_segment(source))?;
    if let Some(name) = lost_segments.0.or(lost_segments.1) {
        return Err(StorageError::InvalidArgument(format!(
            "the backup has given up the values of object {name}, which the database may have by now; start a new backup in an empty prefix"
        )));
    }
    let (newest, mut is_publishing) = (read_newest(destination).await?, false);
    let floor_condition = newest.floor_condition.clone();
    let result =
        write_increment(source, (destination, copy_id), newest, retention, on_progress, &mut is_publishing).await;
    // A run that has published since has deleted objects that this one expects, which is no damage.
    if result.is_err()
        && !is_publishing
        && read_floor(destination).await.is_ok_and(|(_, current)| current != floor_condition)
    {
        let cause =
            "another run has extended the backup during this one, which has not changed it; run the command again";
        return Err(StorageError::InvalidArgument(cause.to_owned()));
    }
    result
}

/// Extends the backup `copy_id` from its newest checkpoint. Sets `is_publishing` before its first write that changes the backup.
async fn write_increment(
    source: &ObjectClient,
    (destination, copy_id): (&ObjectClient, DatabaseId),
    Newest { record: ref previous, floor_condition }: Newest,
    retention: Option<Duration>,
    on_progress: &(dyn Fn(u64) + Sync),
    is_publishing: &mut bool,
) -> Result<CopySummary, StorageError> {
    let previous_end = previous.history.archive.get_end().unwrap_or(previous.cursor.head);
    retry_if_collected(source, |newest| check_source(source, newest, previous, previous_end)).await?;

    let copy = &DatabaseCopy::resume(source, destination, floor_condition, copy_id, on_progress).await?;
    let mut retained_tables = RetainedTables::default();
    let old_objects = &Inventory::read(destination, previous, &mut retained_tables).await?;
    old_objects.tables.iter().for_each(|name| copy.record_object(name.to_string(), 0));
    let get_expiry_time =
        |head: LogHead| retention.map(|retention| Timestamp(head.time.0.saturating_sub(convert_to_ms(retention))));
    // An object that has left the source's inbox since this listing is in the log that this run copies, unless it omits
    // zonal commits.
    let old_names = list_inbox(destination).await?;
    let mut inbox: Vec<InboxObject> = read_inbox(source).try_collect().await?;
    inbox.sort_by_key(|object| get_fold_order(object.name));
    // Earlier releases kept the source's names, and a concurrent restore may have listed only those.
    let unfolded_names: HashSet<_> =
        list_inbox(source).await?.into_iter().flat_map(|name| [name, name.to_copied_name(copy_id)]).collect();
    let has_all_folds = !may_omit_commits(source).await?;
    let obsolete_names =
        Vec::from_iter(old_names.into_iter().filter(|name| has_all_folds && !unfolded_names.contains(name)));
    check_obsolete_inserts(source, &inbox, destination, obsolete_names.clone()).await?;
    let mut obsolete_paths: Vec<_> =
        obsolete_names.into_iter().map(|name| ObjectName::Inbox(name).to_string()).collect();

    let (mut record, replaced_names, scan) = retry_with_older_checkpoints(source, |newest, choice| async move {
        let mut history = previous.history.clone();
        let mut scanner = create_scanner(source, newest.clone(), previous_end, UncopiedBatches::Include);
        // Only whole objects expire, so no merge may join the log before a checkpoint to the log after it.
        let heads = previous.iter_retained().map(|checkpoint| checkpoint.cursor.head).chain([newest.cursor.head]);
        let expiry_positions = Vec::from_iter(heads.map(|head| head.position).filter(|_| retention.is_some()));
        let replaced_names = copy_log(&mut scanner, &mut history.archive, &expiry_positions, copy).await?;
        let new_tables = list_new_tables(&newest, |name| old_objects.tables.contains(name))?;
        // A checkpoint is worth its tables once a restore would replay as much of the log without it.
        let table_bytes: u64 = new_tables.iter().map(|(_, info)| info.byte_count).sum();
        let position = previous.cursor.head.position;
        let log_bytes =
            ArchiveReader::new(Arc::new(destination.clone())).measure_bytes(&history.archive, position).await?;
        let mut record = previous.clone();
        // History expires only up to a checkpoint.
        let is_expired = get_expiry_time(scanner.get_head()).is_some_and(|time| previous.cursor.head.time <= time);
        let is_due = log_bytes >= table_bytes || is_expired;
        // The log alone completes a run that keeps losing the newest checkpoint.
        if choice == CheckpointChoice::LATEST && newest.cursor.head.position > position && is_due {
            copy.copy_tables(&newest).await?;
            history.checkpoints.push(previous.to_retained());
            record = newest;
        }
        Ok((CheckpointRecord { history, ..record }, replaced_names, ScanSummary::from_scanner(&scanner)))
    })
    .await?;
    // Its markers would be final, although the writer may return.
    if let Some(name) = scan.lost_segment {
        return Err(StorageError::InvalidArgument(format!(
            "object {name} is missing or damaged in the source, so the backup is unchanged; resume or start a node of the \
             source and run the command again, or start a new backup without those values in an empty prefix"
        )));
    }
    let reservations = copy.reserve_inbox(inbox).await?;
    if record.cursor.head == previous.cursor.head {
        obsolete_paths.push(get_checkpoint_path(previous.number));
    }
    if let Some(time) = get_expiry_time(record.history.archive.get_end().unwrap_or(record.cursor.head)) {
        expire_history(&mut record, time);
    }
    let objects = Inventory::read(destination, &record, &mut retained_tables).await?;
    // A run that starts before this one has published loses, and a later one writes no object of this listing.
    let unused_paths = objects.compare_listing(destination).await?;
    if retention.is_some() {
        obsolete_paths.extend(select_garbage(source, unused_paths).await?);
    }
    // The batch that ends at a new checkpoint proves that it lies on the log.
    let checkpoint_start =
        (record.cursor.head != previous.cursor.head).then(|| Position(record.cursor.head.position.0 - 1));
    let new_log_start = objects.find_new_log_start(old_objects).into_iter().chain(checkpoint_start).min();
    copy.skip_verification(old_objects.tables.clone(), new_log_start.unwrap_or(previous_end.position)).await;
    copy.verify_record(&record).await?;
    let lease_path = ObjectName::Lease.to_string();
    let (old_lease, lease) = (destination.get_object(&lease_path).await?, copy.create_lease(&record).await?);

    // A checkpoint's number is at least the generations of its tables.
    record.number = record.number.max(previous.number) + rand::random_range(1..=MAX_NUMBER_GAP);
    *is_publishing = true;
    let summary = copy.publish_checkpoint(record).await?;
    for reservation in reservations {
        reservation.write_object(destination).await?;
    }
    let lease_condition = old_lease.map_or(PutCondition::CreateOnly, |object| PutCondition::IfMatch(object.version));
    match destination.put_object(&lease_path, lease, lease_condition).await {
        // The lease of any run continues the source's log time.
        Ok(()) | Err(StorageError::ConditionFailed { .. }) => {
            read_recorded_slot(destination, ObjectName::Lease).await?
        }
        Err(error) => return Err(error),
    };
    obsolete_paths.extend(replaced_names.iter().map(ToString::to_string));
    if let Err(error) = destination.delete_objects(obsolete_paths).await {
        tracing::warn!(%error, "the backup is complete, but some of its unused objects were not deleted");
    }
    Ok(scan.complete_summary(summary))
}

/// Starts the history of `record` at its last checkpoint up to `time`.
fn expire_history(record: &mut CheckpointRecord, time: Timestamp) {
    let expired_count = record.iter_retained().skip(1).take_while(|next| next.cursor.head.time <= time).count();
    record.history.checkpoints.drain(..expired_count);
    let oldest_position = record.get_oldest_head().position;
    record.history.archive.trim_roots(oldest_position);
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

/// Fails if an insert in the objects `names` of `backup` is neither in the log of `source` nor in its `inbox`. A database
/// deletes only folded objects, but another backup or a mirror may never have had one.
async fn check_obsolete_inserts(
    source: &ObjectClient,
    inbox: &[InboxObject],
    backup: &ObjectClient,
    names: Vec<InboxName>,
) -> Result<(), StorageError> {
    if names.is_empty()
        || !is_backup(source).await? && read_newest(source).await?.record.cursor.get_role().mode == EpochMode::Async
    {
        return Ok(());
    }
    let source_contents: HashSet<_> = inbox.iter().map(|object| &object.bytes).collect();
    let mut objects: Vec<_> = read_objects(backup, names).try_collect().await?;
    objects.retain(|object| !source_contents.contains(&object.bytes));
    match select_unfolded_inserts(source, objects).await?.first() {
        None => Ok(()),
        Some(insert) => Err(StorageError::InvalidArgument(format!(
            "the source is an older copy than the backup: it lacks the stored insert {}; use the database or a newer \
             backup as the source",
            insert.id
        ))),
    }
}

fn list_new_tables(
    record: &CheckpointRecord,
    is_old: impl Fn(&TableName) -> bool,
) -> Result<Vec<(TableName, TableInfo)>, StorageError> {
    Ok(record.decode_manifest()?.runs.into_iter().flatten().filter(|(name, _)| !is_old(name)).collect())
}
