//! Writes the values of a missing or damaged segment again, under its name.
//!
//! Invariant: the PUT with the values replaces only an object that existed before the caller's last check. A purge that
//! starts after that check waits for the object's deletion, so the PUT cannot outlive the purge, however late it is.

use bytes::Bytes;
use slotdb_format::segment::SegmentName;
use slotdb_format::store::PutCondition;
use slotdb_format::time::Instant;

use crate::ports::{CheckpointBucket, StorageError};

/// `is_unpurged` reads whether no purge of `bucket` has passed a value of `object`. `now` makes the placeholder of a
/// missing segment differ from that of another attempt. Returns `false` if that check fails or the object has changed.
pub async fn overwrite_segment(
    bucket: &impl CheckpointBucket,
    (name, object): (SegmentName, Bytes),
    now: Instant,
    is_unpurged: impl Future<Output = Result<bool, StorageError>>,
) -> Result<bool, StorageError> {
    let path = name.to_string();
    let write_object = async |bytes, condition| match bucket.put_object(&path, bytes, condition).await {
        Err(StorageError::ConditionFailed { .. }) => Ok(false),
        result => result.map(|()| true),
    };
    write_object(format!("placeholder {}", now.0).into(), PutCondition::CreateOnly).await?;
    let Some(stored) = bucket.get_object(&path).await? else { return Ok(false) };
    Ok(is_unpurged.await? && write_object(object, PutCondition::IfMatch(stored.version)).await?)
}
