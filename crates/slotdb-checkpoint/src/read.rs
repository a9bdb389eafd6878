//! Finding published checkpoints. No function here writes.

use std::pin::pin;

use futures::TryStreamExt;
use slotdb_format::codec::get_format_version;
use slotdb_format::ids::{CheckpointNumber, SlotNumber};
use slotdb_format::log::{Floor, LogPoint};
use slotdb_format::store::{ObjectName, PutCondition, StoredObject};
use slotdb_lsm::table::TABLE_DIRECTORY;

use crate::archive::ARCHIVE_DIRECTORY;
use crate::collect_listed::parse_number;
use crate::ports::{CheckpointBucket, StorageError};
use crate::record::{CheckpointRecord, INCOMPLETE_COPY};
use crate::retained::{CHECKPOINT_DIRECTORY, RetainedCheckpoint, get_checkpoint_path};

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

/// Fails if the floor is lost, which [`read_newest`] takes for checkpoint 0. A process calls this before it uses a prefix.
pub async fn require_floor(bucket: &impl CheckpointBucket) -> Result<(), StorageError> {
    let path = ObjectName::Floor.to_string();
    let is_absent = async || bucket.get_object(&path).await.map(|object| object.is_none());
    // The first floor may land between the two reads.
    if is_absent().await? && has_published_floor(bucket).await? && is_absent().await? {
        return Err(StorageError::Missing { path });
    }
    Ok(())
}

/// Whether the prefix has objects that a database without a floor cannot have. Until its first floor lands, a database
/// has its whole log, and no checkpoint but the first.
async fn has_published_floor(bucket: &impl CheckpointBucket) -> Result<bool, StorageError> {
    let has_object = async |directory: &str, min_number: u64| {
        let mut objects = pin!(bucket.list_objects(directory, None));
        while let Some(object) = objects.try_next().await? {
            if parse_number(directory, &object.path).is_some_and(|number| number >= min_number) {
                return Ok(true);
            }
        }
        Ok::<_, StorageError>(false)
    };
    let first_slot_path = ObjectName::Slot(SlotNumber(0)).to_string();
    if bucket.get_object(&first_slot_path).await?.is_some() {
        return has_object(CHECKPOINT_DIRECTORY, 2).await;
    }
    let (has_checkpoint, has_table, has_archive) = futures::try_join!(
        has_object(CHECKPOINT_DIRECTORY, 0),
        has_object(TABLE_DIRECTORY, 0),
        has_object(ARCHIVE_DIRECTORY, 0)
    )?;
    // A new database may have written its first slot and these objects since that slot was read.
    Ok((has_checkpoint || has_table || has_archive) && bucket.get_object(&first_slot_path).await?.is_none())
}

/// The floor, and the condition under which it may be replaced.
///
/// The marker of a copy can land in a new database that has no floor yet, and then counts as no floor. A copy of
/// format 3 or later writes no slot, and no node starts on its marker, so a slot beside the marker shows that case.
pub async fn read_floor(bucket: &impl CheckpointBucket) -> Result<(Floor, PutCondition), StorageError> {
    let path = ObjectName::Floor.to_string();
    let mut marker_version = None;
    loop {
        let Some(StoredObject { bytes, version, .. }) = bucket.get_object(&path).await? else {
            return Ok((Floor::default(), PutCondition::CreateOnly));
        };
        if marker_version.as_ref() == Some(&version) {
            return Ok((Floor::default(), PutCondition::IfMatch(version)));
        }
        let floor = Floor::decode(&bytes).map_err(|source| StorageError::Damaged { path: path.clone(), source })?;
        let is_in_database = floor.checkpoint_number == INCOMPLETE_COPY
            && get_format_version(&bytes).is_ok_and(|format_version| format_version >= 3)
            && bucket.get_object(&ObjectName::Slot(SlotNumber(0)).to_string()).await?.is_some();
        if !is_in_database {
            return Ok((floor, PutCondition::IfMatch(version)));
        }
        // The copy may have been published, and a node may have started on it, between the two reads.
        marker_version = Some(version);
    }
}

/// The object of `number` may be unpublished, or a stray.
pub async fn read_record(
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

pub(crate) async fn read_record_at(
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
