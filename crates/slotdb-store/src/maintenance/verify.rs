//! Reads every retained object and checks it.

use std::collections::{HashSet, VecDeque};
use std::ops::RangeInclusive;

use futures::{StreamExt, TryStreamExt, stream};
use slotdb_checkpoint::{
    CheckpointBucket, CheckpointRecord, RetainedCheckpoint, StorageError, TableName, read_newest, read_retained,
};
use slotdb_format::codec::{DecodeError, ObjectKind, decode_object};
use slotdb_format::ids::Position;
use slotdb_format::model::Submission;
use slotdb_format::store::INBOX_DIRECTORY;
use slotdb_history::retry_if_collected;
use slotdb_lsm::table::verify_table;
use std::sync::Arc;
use tokio::sync::Mutex;

use super::retry::{CheckpointChoice, retry_with_older_checkpoints};
use super::scan::create_scanner;
use crate::{ObjectClient, UncopiedBatches};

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
    /// Each names an object. The log is not checked past its first problem.
    pub problems: Vec<StorageError>,
}

/// Fails if the store is unavailable, or the floor or the newest checkpoint cannot be read. Other
/// damage is in the report. An object that garbage collection deletes meanwhile is skipped, but the
/// tables of at least one checkpoint are all checked.
pub async fn verify_database(client: &ObjectClient) -> Result<VerifyReport, StorageError> {
    let mut report = VerifyReport::default();
    read_newest(client).await?;
    let positions = retry_if_collected(client, |newest| verify_log(client, newest)).await;
    let (log_positions, unconfirmed_after) = report.record_result(positions)?.unzip();
    (report.log_positions, report.unconfirmed_after) = (log_positions, unconfirmed_after.flatten());
    let progress = &Mutex::new((&mut report, HashSet::new()));
    retry_with_older_checkpoints(client, |newest, choice| async move {
        let (report, verified_tables) = &mut *progress.lock().await;
        verify_checkpoints(client, newest, choice, report, verified_tables).await
    })
    .await?;
    verify_inbox(client, &mut report).await?;
    Ok(report)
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

/// Checks the hash chain from the oldest checkpoint on, and that every checkpoint lies on it. Returns the
/// positions and [`VerifyReport::unconfirmed_after`].
async fn verify_log(
    client: &ObjectClient,
    newest: CheckpointRecord,
) -> Result<(RangeInclusive<Position>, Option<Position>), StorageError> {
    let (mut expected, start): (VecDeque<_>, _) = (newest.iter_retained().collect(), newest.get_oldest_head());
    let mut scanner = create_scanner(client, newest, start, UncopiedBatches::Include);
    let mut head = start;
    loop {
        while expected.pop_front_if(|checkpoint| checkpoint.cursor.head == head).is_some() {}
        let Some(batch) = scanner.read_batch().await? else { break };
        head = batch.get_head();
    }
    expected.front().map_or(Ok((start.position..=head.position, scanner.get_unconfirmed_after())), |checkpoint| {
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
            let checks = new_tables
                .iter()
                .map(|(name, info)| tokio::spawn(verify_table(Arc::new(client.clone()), *name, info.clone())));
            let results: Vec<_> = stream::iter(checks).buffered(CONCURRENT_READS).collect().await;
            // Every result is recorded before a failure is returned, so that another attempt repeats none.
            let mut outcome = Ok(());
            for ((name, _), result) in new_tables.into_iter().zip(results) {
                let result = result.map_err(|error| StorageError::Engine(error.to_string()))?.map_err(Into::into);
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

async fn verify_inbox(client: &ObjectClient, report: &mut VerifyReport) -> Result<(), StorageError> {
    let read_object = async |path: String| Ok((client.get_object(&path).await?, path));
    let objects = client.list_objects(INBOX_DIRECTORY, None).map_ok(|object| read_object(object.path));
    let mut objects = Box::pin(objects.try_buffered(CONCURRENT_READS));
    while let Some((object, path)) = objects.try_next().await? {
        let Some(object) = object else { continue };
        let result = decode_object::<Vec<Submission>>(ObjectKind::Inbox, &object.bytes);
        report.record_result(result.map_err(|source| StorageError::Damaged { path, source }))?;
        report.inbox_object_count += 1;
    }
    Ok(())
}

/// The retained checkpoints, newest first.
fn read_records<'a>(
    client: &'a ObjectClient,
    newest: &CheckpointRecord,
) -> impl futures::Stream<Item = (RetainedCheckpoint, Result<CheckpointRecord, StorageError>)> + use<'a> {
    stream::iter(Vec::from_iter(newest.iter_retained().rev()))
        .map(move |checkpoint| async move { (checkpoint, read_retained(client, &checkpoint).await) })
        .buffered(CONCURRENT_READS)
}
