//! Reads what releases up to 0.4.0 stored about their clocks, and transfers it to a copy.

use std::collections::BTreeSet;
use std::future::ready;

use futures::TryStreamExt;
use slotdb_checkpoint::{CheckpointBucket, ListedObject, StorageError};
use slotdb_format::ids::SlotNumber;
use slotdb_format::legacy::clock::{
    CLOCK_READING_PATH, LegacyClock, TIME_LAGS_PATH, convert_time_lags, decode_time_lags, encode_time_lags,
    find_preceding_slot, has_repeated_reading, is_slot_late, raise_store_time, select_latest_reading,
};
use slotdb_format::log::FENCE_OBJECT;
use slotdb_format::store::{LOG_DIRECTORY, ObjectName, PutCondition, StoredObject};
use slotdb_format::stored::clock_log::{ClockLog, InvalidTimes};
use slotdb_format::time::Timestamp;
use slotdb_store::{ObjectClient, read_wall_clock};

pub async fn read_legacy_clock(client: &ObjectClient) -> Result<LegacyClock, StorageError> {
    let lease_path = ObjectName::Lease.to_string();
    let (lease, copy) = futures::try_join!(client.get_object(&lease_path), read_clock_reading(client))?;
    let lease = lease.map(|lease| select_latest_reading(lease, copy));
    let is_last_slot_late = lease.as_ref().is_some_and(has_repeated_reading) && is_last_slot_late(client).await?;
    // A leader adds a lag to this object before its lease stops showing it.
    let time_lags = client.get_object(TIME_LAGS_PATH).await?.as_ref().map(convert_time_lags).unwrap_or_default();
    Ok(LegacyClock { lease, time_lags, is_last_slot_late })
}

/// The clock log of a database at cluster version 4 whose log reaches `head_time`.
pub(crate) fn convert_legacy_clock(clock: &LegacyClock, head_time: Timestamp) -> ClockLog {
    let mut log = clock.to_clock_log();
    log.invalid_times.add_ranges(clock.find_unrecorded_period(head_time, read_wall_clock()));
    log
}

async fn read_clock_reading(client: &ObjectClient) -> Result<Option<StoredObject>, StorageError> {
    let Some(mut object) = client.get_object(CLOCK_READING_PATH).await? else { return Ok(None) };
    if let Some(slot_number) = find_preceding_slot(&object)
        && let Some(slot) = client.get_object(&ObjectName::Slot(slot_number).to_string()).await?
    {
        raise_store_time(&mut object, slot_number, &slot);
    }
    Ok(Some(object))
}

/// `false` if every data slot has been collected.
async fn is_last_slot_late(source: &ObjectClient) -> Result<bool, StorageError> {
    let parse_slot_number = |object: ListedObject| {
        let number = object.path.strip_prefix(LOG_DIRECTORY)?.strip_prefix('/')?.parse().ok()?;
        (object.byte_count > FENCE_OBJECT.len() as u64).then_some(SlotNumber(number))
    };
    let objects = source.list_objects(LOG_DIRECTORY, None);
    let slot_numbers: BTreeSet<_> =
        objects.try_filter_map(|object| ready(Ok(parse_slot_number(object)))).try_collect().await?;
    for slot_number in slot_numbers.into_iter().rev() {
        let object = source.get_object(&ObjectName::Slot(slot_number).to_string()).await?;
        if let Some(is_late) = object.and_then(|object| is_slot_late(slot_number, &object)) {
            return Ok(is_late);
        }
    }
    Ok(false)
}

/// Adds `times` to the object `time-lags` of `destination`.
pub(crate) async fn add_time_lags(destination: &ObjectClient, times: &InvalidTimes) -> Result<(), StorageError> {
    while !times.get_ranges().is_empty() {
        let object = destination.get_object(TIME_LAGS_PATH).await?;
        let mut time_lags = object.as_ref().map(convert_time_lags).unwrap_or_default();
        time_lags.add_ranges(times.get_ranges().iter().cloned());
        let condition = object.map_or(PutCondition::CreateOnly, |object| PutCondition::IfMatch(object.version));
        match destination.put_object(TIME_LAGS_PATH, encode_time_lags(&time_lags), condition).await {
            Err(StorageError::ConditionFailed { .. }) => {}
            result => return result,
        }
    }
    Ok(())
}

pub(crate) async fn verify_time_lags(client: &ObjectClient) -> Result<(), StorageError> {
    let Some(object) = client.get_object(TIME_LAGS_PATH).await? else { return Ok(()) };
    let to_error = |source| StorageError::Damaged { path: TIME_LAGS_PATH.to_owned(), source };
    decode_time_lags(&object.bytes).map(drop).map_err(to_error)
}
