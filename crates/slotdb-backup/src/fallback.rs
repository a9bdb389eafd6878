//! Lets a command start from the parent of a damaged newest checkpoint, or without a damaged floor.
//!
//! Invariants:
//! - A node derives checkpoint `n` from `n - 1`, and the floor of `n` keeps every slot after that parent. The object `n - 1`
//!   counts only if the hash chain runs from it through those slots to the floor's position, so its state is a committed one.
//! - A backup has no slots. An earlier checkpoint of it counts only up to the end of its own archive, which must be readable.
//! - Nodes publish any object with the next number, so the highest one of a log has the real floor or the next.

use slotdb_checkpoint::{
    CheckpointRecord, StorageError, get_checkpoint_path, is_last_checkpoint, list_checkpoint_numbers, read_floor,
    read_newest, read_record, recover_history,
};
use slotdb_format::codec::DecodeError;
use slotdb_format::ids::{CheckpointNumber, Position};
use slotdb_format::log::{Floor, LogHead, LogPoint};
use slotdb_history::UncopiedBatches;

use super::destination::is_backup;
use super::retry::{CheckpointChoice, retry_with_older_checkpoints};
use slotdb_store::{HistoryScanner, LogScanner, ObjectClient};

/// The newest checkpoint, or its parent if it is damaged.
pub(crate) struct ReadableCheckpoint {
    pub record: CheckpointRecord,
    /// The error of the newest checkpoint, if `record` is its parent.
    pub damage: Option<StorageError>,
}

impl ReadableCheckpoint {
    /// Runs `attempt` as [`retry_with_older_checkpoints`] does. No checkpoint follows a damaged one, so it then runs once.
    pub(super) async fn run_attempts<T, F: Future<Output = Result<T, StorageError>>>(
        &self,
        source: &ObjectClient,
        attempt: impl Fn(CheckpointRecord, CheckpointChoice) -> F,
    ) -> Result<T, StorageError> {
        let Some(error) = &self.damage else { return retry_with_older_checkpoints(source, attempt).await };
        tracing::warn!(%error, "restoring from the checkpoint before the newest");
        attempt(self.record.clone(), CheckpointChoice::LATEST).await.map_err(|cause| match cause {
            StorageError::Missing { .. } | StorageError::Damaged { .. } => create_refusal(error, cause),
            _ => cause,
        })
    }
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
    let Some(path) = get_damaged_path(&error) else { return Err(error) };
    let (floor, _) = read_floor(source).await?;
    if path != get_checkpoint_path(floor.checkpoint_number) {
        return Err(error);
    }
    let record = read_parent(source, floor, point).await.map_err(|cause| create_refusal(&error, cause))?;
    Ok(ReadableCheckpoint { record, damage: Some(error) })
}

/// Returns `source`. If its floor is damaged, the result reads that of the highest checkpoint instead.
pub(super) async fn substitute_damaged_floor(source: &ObjectClient) -> Result<ObjectClient, StorageError> {
    let error = match read_floor(source).await {
        Err(error) if get_damaged_path(&error).is_some() => error,
        result => return result.map(|_| source.clone()),
    };
    let source = derive_floor(source).await.map_err(|cause| create_refusal(&error, cause))?;
    tracing::warn!(%error, "restoring from the checkpoint with the highest number");
    Ok(source)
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
        return read_earlier_run(source, floor, point).await;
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
    while let Some(batch) = scanner.read_batch().await?.filter(|batch| batch.encoded.header.extends(&head)) {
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

/// The last checkpoint of an earlier run of an incremental `backup`, if its archive determines `point`.
async fn read_earlier_run(
    backup: &ObjectClient,
    floor: Floor,
    point: Option<LogPoint>,
) -> Result<CheckpointRecord, StorageError> {
    let numbers = list_checkpoint_numbers(backup).await?;
    let create_error = || StorageError::InvalidArgument("the backup has no earlier checkpoint with a log".to_owned());
    let number = numbers.into_iter().rfind(|number| *number < floor.checkpoint_number).ok_or_else(create_error)?;
    let mut record = read_record(backup, number).await?;
    let end = record.history.archive.get_end().ok_or_else(create_error)?;
    let Some(point) = point.filter(|point| point.is_determined_by(&end)) else {
        let message = format!("the earlier runs of the backup can be restored only up to position {}", end.position);
        return Err(StorageError::InvalidArgument(message));
    };
    recover_history(backup, &mut record, point).await?;
    // The late checkpoint of a deleted backup has lost its archive.
    let start = LogHead { position: Position(end.position.0 - 1), ..end };
    HistoryScanner::new(backup.clone(), record.clone().into(), start, UncopiedBatches::Ignore).read_batch().await?;
    Ok(record)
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
