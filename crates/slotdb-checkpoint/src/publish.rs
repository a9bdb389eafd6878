//! Publishing a checkpoint whose tables and archive objects are durable: its object, then the floor.

use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{ObjectName, PutCondition};

use crate::ports::{CheckpointBucket, StorageError};
use crate::read::{read_floor, read_record};
use crate::record::CheckpointRecord;
use crate::retained::get_checkpoint_path;

/// A checkpoint that this process has tried to publish, and whose floor has landed.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Publication {
    pub record: CheckpointRecord,
}

/// Creates the object of `record` and moves the floor to it. If the object exists, its writer may
/// have died, so that checkpoint is published instead. Every writer must derive number `n + 1` from number `n`.
pub async fn publish_record(
    bucket: &impl CheckpointBucket,
    record: CheckpointRecord,
    floor_condition: PutCondition,
) -> Result<Option<Publication>, StorageError> {
    move_floor(bucket, create_record(bucket, record).await?, floor_condition).await
}

/// As [`publish_record`], but reads the object back, and returns `None` if it holds another checkpoint. Where numbers may be skipped,
/// that one may be derived from an older parent than `record` is.
pub async fn publish_own_record(
    bucket: &impl CheckpointBucket,
    record: CheckpointRecord,
    floor_condition: PutCondition,
) -> Result<Option<Publication>, StorageError> {
    create_record(bucket, record.clone()).await?;
    match read_record(bucket, record.number).await?.encode() == record.encode() {
        true => move_floor(bucket, record, floor_condition).await,
        false => Ok(None),
    }
}

/// Returns the checkpoint that the object of `record` holds afterwards.
async fn create_record(
    bucket: &impl CheckpointBucket,
    record: CheckpointRecord,
) -> Result<CheckpointRecord, StorageError> {
    match bucket.put_object(&get_checkpoint_path(record.number), record.encode(), PutCondition::CreateOnly).await {
        Err(StorageError::ConditionFailed { .. }) if is_planted(PlantedBug::IgnoreRejectedCheckpointPut) => Ok(record),
        Err(StorageError::ConditionFailed { .. }) => read_record(bucket, record.number).await,
        result => result.map(|()| record),
    }
}

async fn move_floor(
    bucket: &impl CheckpointBucket,
    record: CheckpointRecord,
    floor_condition: PutCondition,
) -> Result<Option<Publication>, StorageError> {
    // A floor that names `record` shows that no later floor has landed. No object read or written
    // since `floor_condition` was read can therefore have been deleted and created again.
    let (floor, floor_path) = (record.to_floor(), ObjectName::Floor.to_string());
    if let Err(error) = bucket.put_object(&floor_path, floor.encode(), floor_condition.clone()).await {
        // The PUT may have landed. Its retry after a lost reply even fails the condition.
        match read_floor(bucket).await? {
            (current_floor, _) if current_floor == floor || is_planted(PlantedBug::IgnoreRejectedFloorPut) => {}
            (_, current_condition) if current_condition == floor_condition => return Err(error),
            _ => return Ok(None),
        }
    }
    Ok(Some(Publication { record }))
}
