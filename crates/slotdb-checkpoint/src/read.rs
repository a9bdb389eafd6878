//! Finding published checkpoints. No function here lists or writes.

use slotdb_format::ids::CheckpointNumber;
use slotdb_format::log::{Floor, LogHead};
use slotdb_format::store::{ObjectName, PutCondition};

use super::{CheckpointBucket, CheckpointRecord, INCOMPLETE_COPY, StorageError, get_checkpoint_path};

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

pub async fn read_record(
    bucket: &impl CheckpointBucket,
    number: CheckpointNumber,
) -> Result<CheckpointRecord, StorageError> {
    if number == CheckpointNumber(0) {
        return Ok(CheckpointRecord::default());
    }
    let path = get_checkpoint_path(number);
    let Some(object) = bucket.get_object(&path).await? else { return Err(StorageError::Missing { path }) };
    CheckpointRecord::decode(number, &object.bytes).map_err(|source| StorageError::Damaged { path, source })
}

/// The last retained checkpoint whose head satisfies `is_early_enough`, or the oldest if none does.
/// `is_early_enough` must hold for a prefix of the log.
pub async fn find_checkpoint(
    bucket: &impl CheckpointBucket,
    newest: &CheckpointRecord,
    is_early_enough: impl Fn(&LogHead) -> bool,
) -> Result<CheckpointRecord, StorageError> {
    if is_early_enough(&newest.cursor.head) {
        return Ok(newest.clone());
    }
    // The answer is in `low..high`. It is usually near `low`, so the search starts with short steps.
    let (mut low, mut high) = (newest.oldest_number.0, newest.number.0);
    let (mut found, mut step) = (None, 1);
    while high - low > 1 && is_early_enough(&newest.oldest_cursor.head) {
        let probe = low + step.min((high - low) / 2);
        let record = read_record(bucket, CheckpointNumber(probe)).await?;
        if is_early_enough(&record.cursor.head) {
            step = if found.is_some() { step * 2 } else { step };
            (low, found) = (probe, Some(record));
        } else {
            high = probe;
        }
    }
    match found {
        Some(record) => Ok(record),
        None => read_record(bucket, CheckpointNumber(low)).await,
    }
}
