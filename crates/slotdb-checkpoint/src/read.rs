//! Finding published checkpoints. No function here lists or writes.

use slotdb_format::ids::CheckpointNumber;
use slotdb_format::log::{Floor, LogPoint};
use slotdb_format::store::{ObjectName, PutCondition};

use crate::ports::{CheckpointBucket, StorageError};
use crate::record::{CheckpointRecord, INCOMPLETE_COPY};
use crate::retained::{RetainedCheckpoint, get_checkpoint_path};

/// Each further attempt means that a checkpoint was collected between two consecutive requests.
const MAX_READ_ATTEMPTS: usize = 8;

/// The checkpoint that the floor named when it was read.
#[derive(Clone, Debug)]
pub struct Newest {
    pub record: CheckpointRecord,
    /// Holds only while the floor is unchanged.
    pub floor_condition: PutCondition,
}

pub async fn read_newest(bucket: &impl CheckpointBucket) -> Result<Newest, StorageError> {
    let mut previous_number = None;
    for _ in 0..MAX_READ_ATTEMPTS {
        let (floor, floor_condition) = read_floor(bucket).await?;
        let number = floor.checkpoint_number;
        if number == INCOMPLETE_COPY {
            return Err(StorageError::IncompleteCopy);
        }
        match read_record(bucket, number).await {
            Ok(record) if record.to_floor() == floor => return Ok(Newest { record, floor_condition }),
            Ok(_) | Err(StorageError::Missing { .. }) => {}
            Err(error) => return Err(error),
        }
        if previous_number.replace(number) == Some(number) {
            return Err(StorageError::Missing { path: get_checkpoint_path(number) });
        }
    }
    Err(StorageError::Unavailable(format!("the newest checkpoint was collected {MAX_READ_ATTEMPTS} times in a row")))
}

/// The floor, and the condition under which it may be replaced.
pub async fn read_floor(bucket: &impl CheckpointBucket) -> Result<(Floor, PutCondition), StorageError> {
    let path = ObjectName::Floor.to_string();
    let Some(object) = bucket.get_object(&path).await? else { return Ok((Floor::default(), PutCondition::CreateOnly)) };
    let floor = Floor::decode(&object.bytes).map_err(|source| StorageError::Damaged { path, source })?;
    Ok((floor, PutCondition::IfMatch(object.version)))
}

pub(crate) async fn read_record(
    bucket: &impl CheckpointBucket,
    number: CheckpointNumber,
) -> Result<CheckpointRecord, StorageError> {
    read_record_at(bucket, number, get_checkpoint_path(number)).await
}

/// A stray that has replaced `checkpoint` since it was collected counts as missing.
pub async fn read_retained(
    bucket: &impl CheckpointBucket,
    checkpoint: &RetainedCheckpoint,
) -> Result<CheckpointRecord, StorageError> {
    let record = read_record_at(bucket, checkpoint.number, checkpoint.to_path()).await?;
    let found = record.to_retained();
    match found.cursor == checkpoint.cursor && checkpoint.checksum.is_none_or(|_| found.checksum == checkpoint.checksum)
    {
        true => Ok(record),
        false => Err(StorageError::Missing { path: checkpoint.to_path() }),
    }
}

/// The last checkpoint of the history of `newest` from which the log reaches `point`.
pub async fn read_checkpoint_before(
    bucket: &impl CheckpointBucket,
    newest: &CheckpointRecord,
    point: LogPoint,
) -> Result<CheckpointRecord, StorageError> {
    match point.is_at_or_after(&newest.cursor.head) {
        true => Ok(newest.clone()),
        false => read_retained(bucket, &newest.find_checkpoint(point)?).await,
    }
}

async fn read_record_at(
    bucket: &impl CheckpointBucket,
    number: CheckpointNumber,
    path: String,
) -> Result<CheckpointRecord, StorageError> {
    if number == CheckpointNumber(0) {
        return Ok(CheckpointRecord::default());
    }
    let Some(object) = bucket.get_object(&path).await? else { return Err(StorageError::Missing { path }) };
    CheckpointRecord::decode(number, &object.bytes).map_err(|source| StorageError::Damaged { path, source })
}
