//! Lets a restore reach every position that does not need a damaged or missing object: a checkpoint, a table or a
//! list of archive objects. It also replaces a damaged floor.
//!
//! Invariants:
//! - A node derives checkpoint `n` from `n - 1`, and the floor of `n` keeps every slot after that parent. The object `n - 1`
//!   counts only if the hash chain runs from it through those slots to the floor's position, so its state is a committed one.
//! - A backup has no slots. An earlier checkpoint of it counts only up to the end of its own archive, which must be readable.
//! - Nodes publish any object with the next number, so the highest one of a log has the real floor or the next.

use std::collections::HashSet;

use slotdb_checkpoint::{
    CHECKPOINT_DIRECTORY, CheckpointRecord, INCOMPLETE_COPY, RetainedCheckpoint, StorageError, get_checkpoint_path,
    is_last_checkpoint, list_checkpoint_numbers, read_floor, read_newest, read_record, recover_archive_group,
    recover_history,
};
use slotdb_format::codec::DecodeError;
use slotdb_format::ids::{CheckpointNumber, Position};
use slotdb_format::log::{Floor, LogHead, LogPoint};
use slotdb_history::UncopiedBatches;
use slotdb_lsm::table::TABLE_DIRECTORY;

use super::copy::create_damage_error;
use super::destination::is_backup;
use super::retry::{CheckpointChoice, retry_with_older_checkpoints};
use slotdb_store::{HistoryScanner, LogScanner, ObjectClient};

/// The newest checkpoint, or the one that replaces it.
pub(crate) struct ReadableCheckpoint {
    pub record: CheckpointRecord,
    /// The error of the newest checkpoint or of the floor, if `record` may not be the newest.
    pub damage: Option<StorageError>,
}

impl ReadableCheckpoint {
    /// Runs `attempt` as [`retry_with_older_checkpoints`] does. If that needs a damaged or lost object, it tries every
    /// retained checkpoint before `point` that does not.
    pub(super) async fn run_attempts<T, F: Future<Output = Result<T, StorageError>>>(
        &self,
        source: &ObjectClient,
        point: Option<LogPoint>,
        attempt: impl Fn(CheckpointRecord, CheckpointChoice) -> F,
    ) -> Result<T, StorageError> {
        let result = match &self.damage {
            None => retry_with_older_checkpoints(source, &attempt).await,
            // No checkpoint follows a damaged one, so no collection can overtake the attempt.
            Some(error) => {
                tracing::warn!(%error, "restoring from an earlier checkpoint");
                attempt(self.record.clone(), CheckpointChoice::LATEST).await
            }
        };
        let error = match result {
            Err(error) if get_unreadable_path(&error).is_some() => error,
            result => return result,
        };
        let newest = if self.damage.is_some() { self.record.clone() } else { read_newest(source).await?.record };
        match (avoid_unreadable_objects(source, newest, point, &error, attempt).await?, &self.damage) {
            (Some(result), _) => Ok(result),
            (None, Some(damage)) => Err(create_refusal(damage, error)),
            // A table's damage shows when its copy is read back.
            (None, None) if get_damaged_path(&error).is_some_and(|path| path.starts_with(TABLE_DIRECTORY)) => {
                Err(create_damage_error(&error))
            }
            (None, None) => Err(error),
        }
    }
}

/// Runs `attempt` with the checkpoints of `newest` before `point`, latest first, after the failure `first_error`.
/// `None` if each needs an object that cannot be read.
async fn avoid_unreadable_objects<T, F: Future<Output = Result<T, StorageError>>>(
    source: &ObjectClient,
    mut newest: CheckpointRecord,
    point: Option<LogPoint>,
    first_error: &StorageError,
    attempt: impl Fn(CheckpointRecord, CheckpointChoice) -> F,
) -> Result<Option<T>, StorageError> {
    let is_before =
        |checkpoint: &RetainedCheckpoint| point.is_none_or(|point| point.is_at_or_after(&checkpoint.cursor.head));
    let mut indexes = Vec::from_iter(0..newest.iter_retained().take_while(is_before).count());
    let (mut error, mut unreadable_paths) = (first_error.clone(), HashSet::new());
    while let Some(path) = get_unreadable_path(&error) {
        let is_in_state = path.starts_with(TABLE_DIRECTORY) || path.starts_with(CHECKPOINT_DIRECTORY);
        // An earlier checkpoint needs all of the log that a later one does.
        if !is_in_state && !recover_archive_group(source, &mut newest, path).await? {
            return Ok(None);
        }
        if !unreadable_paths.insert(path.to_owned()) {
            indexes.pop();
        }
        let choice = loop {
            let Some(&index) = indexes.last() else { return Ok(None) };
            let choice = CheckpointChoice::Exact(index);
            match choice.read_checkpoint(source, &newest, point).await {
                Ok(record) if record.engine.tables.iter().all(|name| !unreadable_paths.contains(&name.to_string())) => {
                    break choice;
                }
                Err(error) if get_unreadable_path(&error).is_none() => return Err(error),
                _ => indexes.pop(),
            };
        };
        tracing::warn!(%error, "restoring without that object");
        match attempt(newest.clone(), choice).await {
            Ok(result) => return Ok(Some(result)),
            Err(next_error) => error = next_error,
        }
    }
    Err(error)
}

/// The history of the result leads to `point`, or else to the end of the log.
pub(crate) async fn find_readable_checkpoint(
    source: &ObjectClient,
    point: Option<LogPoint>,
) -> Result<ReadableCheckpoint, StorageError> {
    let error = match read_newest(source).await {
        Ok(newest) => return Ok(ReadableCheckpoint { record: newest.record, damage: None }),
        Err(error) => error,
    };
    let Some(path) = get_unreadable_path(&error) else { return Err(error) };
    let (floor, _) = read_floor(source).await?;
    if path != get_checkpoint_path(floor.checkpoint_number) {
        return Err(error);
    }
    let record = read_parent(source, floor, point).await.map_err(|cause| create_refusal(&error, cause))?;
    Ok(ReadableCheckpoint { record, damage: Some(error) })
}

/// Returns `source` and the result of [`find_readable_checkpoint`]. If its floor is damaged, the returned client reads that
/// of another checkpoint instead.
pub(super) async fn open_source(
    source: &ObjectClient,
    point: Option<LogPoint>,
) -> Result<(ObjectClient, ReadableCheckpoint), StorageError> {
    let error = match read_floor(source).await {
        Err(error) if get_damaged_path(&error).is_some() => error,
        Err(error) => return Err(error),
        Ok(_) => return Ok((source.clone(), find_readable_checkpoint(source, point).await?)),
    };
    match derive_floor(source).await {
        Ok(source) => {
            tracing::warn!(%error, "restoring from the checkpoint with the highest number");
            Ok((source.clone(), find_readable_checkpoint(&source, point).await?))
        }
        // An interrupted run hides which checkpoint is the newest, but any that has `point` will do.
        Err(cause) if !matches!(cause, StorageError::Unavailable(_)) && is_backup(source).await? => {
            let record = find_intact_run(source, INCOMPLETE_COPY, point).await;
            let record = record.map_err(|cause| create_refusal(&error, cause))?;
            let source = source.clone().with_substitute_floor(record.to_floor());
            Ok((source, ReadableCheckpoint { record, damage: Some(error) }))
        }
        Err(cause) => Err(create_refusal(&error, cause)),
    }
}

async fn derive_floor(source: &ObjectClient) -> Result<ObjectClient, StorageError> {
    let Some(number) = list_checkpoint_numbers(source).await?.pop().filter(|number| number.0 > 0) else {
        return Err(StorageError::InvalidArgument("there is no checkpoint".to_owned()));
    };
    let record = read_record(source, number).await?;
    let source = source.clone().with_substitute_floor(record.to_floor());
    if is_last_checkpoint(&source, &record).await?
        || (!is_backup(&source).await?
            && read_verified_parent(&source, record.to_floor()).await?.1 == record.cursor.head)
    {
        return Ok(source);
    }
    Err(StorageError::InvalidArgument(format!("checkpoint {number} may not be the newest of this log")))
}

async fn read_parent(
    source: &ObjectClient,
    floor: Floor,
    point: Option<LogPoint>,
) -> Result<CheckpointRecord, StorageError> {
    if is_backup(source).await? {
        return find_intact_run(source, floor.checkpoint_number, point).await;
    }
    let (mut parent, _) = read_verified_parent(source, floor).await?;
    if let Some(point) = point.filter(|point| !point.is_at_or_after(&parent.cursor.head)) {
        recover_history(source, &mut parent, point).await?;
    }
    Ok(parent)
}

/// Also returns the head of the slots at the position of `floor`.
async fn read_verified_parent(
    source: &ObjectClient,
    floor: Floor,
) -> Result<(CheckpointRecord, LogHead), StorageError> {
    let parent = read_record(source, CheckpointNumber(floor.checkpoint_number.0 - 1)).await?;
    let uncopied_batches = if source.is_regional_only { UncopiedBatches::Ignore } else { UncopiedBatches::Include };
    let mut scanner = LogScanner::new(source.clone(), parent.cursor, uncopied_batches);
    let mut head = parent.cursor.head;
    while let Some(batch) = scanner.read_batch().await?.filter(|batch| batch.encoded.header.is_valid_successor(&head)) {
        head = batch.get_head();
        if head.position >= floor.checkpoint_position {
            return Ok((parent, head));
        }
    }
    Err(StorageError::InvalidArgument(format!(
        "no slots continue checkpoint {} to position {}",
        parent.number, floor.checkpoint_position
    )))
}

/// The checkpoint of `backup` below `end_number` that has the longest readable log, if that determines `point`.
/// It may be one that an interrupted run has not published, whose log is the source's too.
async fn find_intact_run(
    backup: &ObjectClient,
    end_number: CheckpointNumber,
    point: Option<LogPoint>,
) -> Result<CheckpointRecord, StorageError> {
    let mut runs = Vec::new();
    for number in list_checkpoint_numbers(backup).await?.into_iter().filter(|number| *number < end_number) {
        match read_record(backup, number).await {
            Err(error) if get_unreadable_path(&error).is_some() => {}
            record => runs.push(record?),
        }
    }
    if !is_one_backup(&runs) {
        return Err(StorageError::InvalidArgument("its checkpoints are those of several backups".to_owned()));
    }
    runs.sort_by_key(|record| record.history.archive.get_end().map(|end| end.position));
    for mut record in runs.into_iter().rev() {
        let Some(end) = record.history.archive.get_end() else { break };
        recover_history(backup, &mut record, point.unwrap_or(LogPoint::Position(end.position))).await?;
        // The late checkpoint of a deleted backup has lost its archive.
        let start = LogHead { position: Position(end.position.0 - 1), ..end };
        let mut scanner = HistoryScanner::new(backup.clone(), record.clone().into(), start, UncopiedBatches::Ignore);
        match scanner.read_batch().await {
            Err(error) if get_unreadable_path(&error).is_some() => continue,
            result => result?,
        };
        let message = format!("the intact runs of the backup can be restored only up to position {}", end.position);
        return point
            .filter(|point| point.is_determined_by(&end))
            .map(|_| record)
            .ok_or(StorageError::InvalidArgument(message));
    }
    Err(StorageError::InvalidArgument("the backup has no other checkpoint with a log".to_owned()))
}

/// Whether checkpoints that two of `runs` both retain link them all. Their starts differ if a run has expired history.
fn is_one_backup(runs: &[CheckpointRecord]) -> bool {
    let list_heads =
        |run: &CheckpointRecord| Vec::from_iter(run.iter_retained().map(|checkpoint| checkpoint.cursor.head));
    let mut unlinked = Vec::from_iter(runs.iter().map(list_heads));
    let mut linked_heads = unlinked.pop().unwrap_or_default();
    while let Some(head) = linked_heads.pop() {
        linked_heads.extend(unlinked.extract_if(.., |heads| heads.contains(&head)).flatten());
    }
    unlinked.is_empty()
}

fn get_unreadable_path(error: &StorageError) -> Option<&str> {
    if let StorageError::Missing { path } = error { Some(path) } else { get_damaged_path(error) }
}

/// `None` for an object of a newer format, which a later release reads.
fn get_damaged_path(error: &StorageError) -> Option<&str> {
    let StorageError::Damaged { path, source } = error else { return None };
    (!matches!(source, DecodeError::NewerFormat(_))).then_some(path)
}

/// The error for `damage` if its fallback has failed with `cause`.
fn create_refusal(damage: &StorageError, cause: StorageError) -> StorageError {
    let cause = match cause {
        StorageError::Unavailable(_) => return cause,
        // A scan reads the newest checkpoint when it misses an object.
        _ if cause == *damage => "a part of the log is missing".to_owned(),
        _ => cause.to_string(),
    };
    StorageError::InvalidArgument(format!(
        "{damage}; the other objects cannot replace it ({cause}); \
         put back an intact version of that object, or restore an intact backup"
    ))
}
