//! Reads every retained object and checks it.

mod identity;
mod lost_values;

use std::collections::{HashSet, VecDeque};
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use slotdb_checkpoint::{
    ArchiveReader, ArchiveScan, BatchFilter, CheckpointBucket, CheckpointRecord, RetainedCheckpoint, StorageError,
    TableName, read_floor, read_newest, read_record, read_retained, require_floor,
};
use slotdb_format::codec::DecodeError;
use slotdb_format::ids::{DatabaseId, Position};
use slotdb_format::log::{LogHead, ZonalBucketId};
use slotdb_format::store::{ObjectName, ZONAL_BUCKET_DIRECTORY};
use slotdb_format::stored::abort_list::AbortList;
use slotdb_format::stored::direct_path::DirectPathRecord;
use slotdb_history::{read_recorded_slot, retry_if_collected};
use slotdb_lsm::table::{TableInfo, verify_table};
use tokio::sync::Mutex;

pub(super) use self::lost_values::find_lost_rows;
use super::inbox::{list_inbox, read_objects};
use super::legacy_clock::verify_time_lags;
use super::retry::{CheckpointChoice, retry_with_older_checkpoints};
use super::scan::create_strict_scanner;
use crate::seal::count_abort_lists;
use slotdb_store::parse_url_path;
use slotdb_store::{LogScanner, ObjectClient, UncopiedBatches};

const CONCURRENT_READS: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VerifyReport {
    /// From the oldest checkpoint to the end of the log; `None` if the log has a problem.
    pub log_positions: Option<RangeInclusive<Position>>,
    /// Set if no leader had copied the entries after this position from the zonal buckets. They include every
    /// acknowledged write, and may end in unacknowledged ones that the database later discards.
    pub unconfirmed_after: Option<Position>,
    pub checkpoint_count: u64,
    pub table_count: u64,
    pub table_entry_count: u64,
    pub inbox_object_count: u64,
    /// For a mirror that is not promoted, the URL of its witness in a third bucket, and its id. The caller opens that
    /// bucket for [`Self::verify_third_witness`].
    pub third_witness: Option<(String, DatabaseId)>,
    /// Each names an object. The log is not checked past its first problem.
    pub problems: Vec<StorageError>,
}

#[derive(Default)]
pub(super) struct VerifiedObjects {
    pub tables: HashSet<TableName>,
    /// The log and the checkpoints up to this position.
    pub log_end: Position,
}

/// Fails if the store is unavailable, or the floor or the newest checkpoint cannot be read. Other
/// damage is in the report. An object that garbage collection deletes meanwhile is skipped, but the
/// tables of at least one checkpoint are all checked.
pub async fn verify_database(client: &ObjectClient) -> Result<VerifyReport, StorageError> {
    let mut report = VerifyReport::default();
    require_floor(client).await?;
    report.verify_identity(client, &read_newest(client).await?.record).await?;
    let log = retry_if_collected(client, |newest| verify_log(client, newest)).await;
    if let Some(log) = report.record_result(log)? {
        (report.log_positions, report.unconfirmed_after) = (Some(log.positions), log.unconfirmed_after);
        report.problems.extend(log.lost_position.map(|position| {
            StorageError::InvalidArgument(format!(
                "the batch that ends at position {position} has a lost value; `slotdb log` names its row"
            ))
        }));
    }
    let lost_rows = find_lost_rows(client, &read_newest(client).await?.record).await;
    let lost_rows = report.record_result(lost_rows)?;
    report.problems.extend(lost_rows.unwrap_or_default());
    let mut verified_tables = HashSet::new();
    let progress = &Mutex::new((&mut report, &mut verified_tables));
    retry_with_older_checkpoints(client, |newest, choice| async move {
        let (report, verified_tables) = &mut *progress.lock().await;
        verify_checkpoints(client, newest, choice, report, verified_tables).await
    })
    .await?;
    report.record_result(verify_next_checkpoint(client, verified_tables).await)?;
    for name in [ObjectName::Lease, ObjectName::ResumeSlot] {
        report.record_result(read_recorded_slot(client, name).await)?;
    }
    report.record_result(verify_time_lags(client).await)?;
    verify_inbox(client, &mut report).await?;
    verify_abort_lists(client, &mut report).await?;
    verify_zonal_urls(client, &mut report).await?;
    Ok(report)
}

/// Checks the checkpoint after the floor's, if it exists. Its writer may have died, and nodes can publish no other.
async fn verify_next_checkpoint(client: &ObjectClient, tables: HashSet<TableName>) -> Result<(), StorageError> {
    let (floor, _) = read_floor(client).await?;
    let result = match read_record(client, floor.checkpoint_number.next()).await {
        Err(StorageError::Missing { .. }) => return Ok(()),
        Err(error) => Err(error),
        Ok(record) => verify_copy(client, &record, &mut VerifiedObjects { tables, ..Default::default() }).await,
    };
    // Once the floor has moved, garbage collection may delete these objects.
    if result.is_err() && read_floor(client).await?.0 != floor { Ok(()) } else { result }
}

/// Checks what the unpublished `record` refers to, except for `verified`, whose tables it extends.
pub(super) async fn verify_copy(
    client: &ObjectClient,
    record: &CheckpointRecord,
    verified: &mut VerifiedObjects,
) -> Result<(), StorageError> {
    let (reader, history) = (ArchiveReader::new(Arc::new(client.clone())), &record.history);
    let start_scan =
        |after| ArchiveScan::new(reader.clone(), history.archive.iter_roots(), after, BatchFilter::default());
    let start = record.get_oldest_head().position.max(verified.log_end);
    let mut scan = start_scan(start);
    // A `HistoryScanner` would replace a missing object of `record` by those of the published checkpoint.
    let mut unarchived =
        history.unarchived.map(|log| (LogScanner::new(client.clone(), log.start, UncopiedBatches::Ignore), log.end));
    let read_head = async || loop {
        if let Some((_, batch)) = scan.read_batch().await? {
            return Ok(Some(batch.get_head()));
        }
        let Some((scanner, end)) = &mut unarchived else { return Ok(None) };
        if scanner.get_cursor().head.position < *end {
            return Ok(scanner.read_batch().await?.map(|batch| batch.get_head()));
        }
        (scan, unarchived) = (start_scan(*end), None);
    };
    verify_chain(record, start, read_head).await?;
    let mut manifests = vec![record.decode_manifest()?];
    for checkpoint in history.checkpoints.iter().filter(|checkpoint| checkpoint.cursor.head.position >= start) {
        manifests.push(read_retained(client, checkpoint).await?.decode_manifest()?);
    }
    let tables = manifests.into_iter().flat_map(|manifest| manifest.runs).flatten();
    let mut new_names = HashSet::new();
    let tables: Vec<_> =
        tables.filter(|(name, _)| !verified.tables.contains(name) && new_names.insert(*name)).collect();
    verify_tables(client, &tables).try_for_each(async |_| Ok(())).await?;
    verified.tables.extend(new_names);
    Ok(())
}

impl VerifyReport {
    fn record_result<T>(&mut self, result: Result<T, StorageError>) -> Result<Option<T>, StorageError> {
        match result {
            Ok(value) => return Ok(Some(value)),
            Err(error @ (StorageError::Unavailable(_) | StorageError::NotRetained { .. })) => return Err(error),
            Err(error) if self.problems.contains(&error) => {}
            Err(error) => self.problems.push(error),
        }
        Ok(None)
    }

    /// For a result of reading `checkpoint` or one of its tables. Fails with
    /// [`StorageError::NotRetained`] if garbage collection has deleted the object.
    async fn record_unless_collected<T>(
        &mut self,
        client: &ObjectClient,
        checkpoint: &RetainedCheckpoint,
        result: Result<T, StorageError>,
    ) -> Result<Option<T>, StorageError> {
        if matches!(result, Err(StorageError::Missing { .. })) {
            let newest = read_newest(client).await?.record;
            if newest.iter_retained().all(|retained| retained != *checkpoint) {
                return Err(StorageError::NotRetained { oldest_position: newest.get_oldest_head().position });
            }
        }
        self.record_result(result)
    }
}

struct VerifiedLog {
    positions: RangeInclusive<Position>,
    /// See [`VerifyReport::unconfirmed_after`].
    unconfirmed_after: Option<Position>,
    /// The end of the first batch after the newest checkpoint that has a lost value, as that of a backup can.
    lost_position: Option<Position>,
}

/// Checks the hash chain from the oldest checkpoint on, and that every checkpoint lies on it.
async fn verify_log(client: &ObjectClient, newest: CheckpointRecord) -> Result<VerifiedLog, StorageError> {
    let start = newest.get_oldest_head();
    let mut scanner = create_strict_scanner(client, newest.clone(), start, UncopiedBatches::Include);
    let mut lost_position = None;
    let read_head = async || {
        let Some(committed) = scanner.read_batch().await? else { return Ok(None) };
        let head = committed.get_head();
        if head.position > newest.cursor.head.position && committed.batch.entries.has_lost_values() {
            lost_position.get_or_insert(head.position);
        }
        Ok(Some(head))
    };
    let end = verify_chain(&newest, start.position, read_head).await?;
    Ok(VerifiedLog {
        positions: start.position..=end,
        unconfirmed_after: scanner.get_unconfirmed_after(),
        lost_position,
    })
}

/// Checks that every checkpoint of `newest` after `start` is among the results of `read_head`, and returns the last position.
async fn verify_chain(
    newest: &CheckpointRecord,
    start: Position,
    mut read_head: impl AsyncFnMut() -> Result<Option<LogHead>, StorageError>,
) -> Result<Position, StorageError> {
    let mut head = newest.get_oldest_head();
    let is_verified = |position: Position| head.position < start && position <= start;
    let mut expected: VecDeque<_> =
        newest.iter_retained().filter(|checkpoint| !is_verified(checkpoint.cursor.head.position)).collect();
    loop {
        while expected.pop_front_if(|checkpoint| checkpoint.cursor.head == head).is_some() {}
        let Some(next_head) = read_head().await? else { break };
        head = next_head;
    }
    expected.front().map_or(Ok(head.position), |checkpoint| {
        let position = checkpoint.cursor.head.position;
        let message = format!("the log has no batch that ends at its position {position} with its hash");
        Err(StorageError::Damaged { path: checkpoint.to_path(), source: DecodeError::Malformed(message) })
    })
}

/// Checks the checkpoints from `newest` back, and those of their tables that are not in
/// `verified_tables`. Fails with [`StorageError::NotRetained`] if the checkpoint of `choice` is collected first.
async fn verify_checkpoints(
    client: &ObjectClient,
    newest: CheckpointRecord,
    choice: CheckpointChoice,
    report: &mut VerifyReport,
    verified_tables: &mut HashSet<TableName>,
) -> Result<(), StorageError> {
    let chosen = choice.find_checkpoint(&newest, None)?;
    // Checkpoint 0 has no tables, so its successor is required instead.
    let required = if chosen.number.0 == 0 { newest.iter_retained().nth(1).unwrap_or(chosen) } else { chosen };
    // Each attempt counts the checkpoints again.
    report.checkpoint_count = 0;
    let mut records = Box::pin(read_records(client, &newest));
    while let Some((checkpoint, record)) = records.next().await {
        let verify_checkpoint = async {
            let manifest = record.and_then(|record| record.decode_manifest());
            let Some(manifest) = report.record_unless_collected(client, &checkpoint, manifest).await? else {
                return Ok(());
            };
            let new_tables: Vec<_> =
                manifest.runs.into_iter().flatten().filter(|(name, _)| !verified_tables.contains(name)).collect();
            let results: Vec<_> = verify_tables(client, &new_tables).collect().await;
            // Every result is recorded before a failure is returned, so that another attempt repeats none.
            let mut outcome = Ok(());
            for ((name, _), result) in new_tables.into_iter().zip(results) {
                match report.record_unless_collected(client, &checkpoint, result).await {
                    Ok(entry_count) => {
                        verified_tables.insert(name);
                        report.table_count += u64::from(entry_count.is_some());
                        report.table_entry_count += entry_count.unwrap_or(0);
                    }
                    Err(error) => outcome = outcome.and(Err(error)),
                }
            }
            outcome.map(|()| report.checkpoint_count += u64::from(checkpoint.number.0 > 0))
        };
        match verify_checkpoint.await {
            Err(StorageError::NotRetained { .. }) if checkpoint != required => {}
            result => result?,
        }
    }
    Ok(())
}

/// The number of entries of each of `tables`.
fn verify_tables(
    client: &ObjectClient,
    tables: &[(TableName, TableInfo)],
) -> impl Stream<Item = Result<u64, StorageError>> {
    let checks =
        tables.iter().map(|(name, info)| tokio::spawn(verify_table(Arc::new(client.clone()), *name, info.clone())));
    let results = stream::iter(checks).buffered(CONCURRENT_READS);
    results.map(|result| Ok(result.map_err(|error| StorageError::Engine(error.to_string()))??))
}

async fn verify_inbox(client: &ObjectClient, report: &mut VerifyReport) -> Result<(), StorageError> {
    let mut objects = pin!(read_objects(client, list_inbox(client).await?));
    while let Some(result) = objects.next().await {
        report.record_result(result)?;
        report.inbox_object_count += 1;
    }
    let path = ObjectName::DirectPath.to_string();
    if let Some(Err(source)) = client.get_object(&path).await?.map(|object| DirectPathRecord::decode(&object.bytes)) {
        report.problems.push(StorageError::Damaged { path, source });
    }
    Ok(())
}

async fn verify_abort_lists(client: &ObjectClient, report: &mut VerifyReport) -> Result<(), StorageError> {
    let verify_object = async |number| {
        let path = ObjectName::AbortList(number).to_string();
        let Some(object) = client.get_object(&path).await? else { return Err(StorageError::Missing { path }) };
        AbortList::decode(&object.bytes).map_err(|source| StorageError::Damaged { path, source })
    };
    let mut results = stream::iter(0..count_abort_lists(client).await?).map(verify_object).buffered(CONCURRENT_READS);
    while let Some(result) = results.next().await {
        report.record_result(result)?;
    }
    Ok(())
}

async fn verify_zonal_urls(client: &ObjectClient, report: &mut VerifyReport) -> Result<(), StorageError> {
    let paths: Vec<_> =
        client.list_objects(ZONAL_BUCKET_DIRECTORY, None).map_ok(|object| object.path).try_collect().await?;
    for path in paths {
        if let Some(bucket_id) = parse_url_path(&path)
            && let Some(object) = client.get_object(&path).await?
            && std::str::from_utf8(&object.bytes).map(ZonalBucketId::from_name) != Ok(bucket_id)
        {
            let source = DecodeError::Malformed("its name is not the hash of its URL".to_owned());
            report.problems.push(StorageError::Damaged { path, source });
        }
    }
    Ok(())
}

/// The retained checkpoints, newest first.
fn read_records<'a>(
    client: &'a ObjectClient,
    newest: &CheckpointRecord,
) -> impl Stream<Item = (RetainedCheckpoint, Result<CheckpointRecord, StorageError>)> + use<'a> {
    stream::iter(Vec::from_iter(newest.iter_retained().rev()))
        .map(move |checkpoint| async move { (checkpoint, read_retained(client, &checkpoint).await) })
        .buffered(CONCURRENT_READS)
}
