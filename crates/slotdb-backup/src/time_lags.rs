//! The times that a restore must refuse, and their transfer to a copy.

use std::collections::BTreeSet;
use std::future::ready;
use std::ops::RangeInclusive;

use futures::TryStreamExt;
use slotdb_checkpoint::{CheckpointBucket, ListedObject, StorageError};
use slotdb_format::ids::SlotNumber;
use slotdb_format::log::FENCE_OBJECT;
use slotdb_format::store::{LOG_DIRECTORY, ObjectName, PutCondition, StoredObject};
use slotdb_format::stored::lease::{
    RecordedPeriod, decode_clock_reading, decode_holder, find_preceding_slot, is_slot_late, raise_store_time,
    select_latest_reading,
};
use slotdb_format::stored::time_lags::TimeLags;
use slotdb_format::time::{MAX_CLOCK_SKEW_MS, Timestamp};

use slotdb_store::ObjectClient;

pub async fn read_clock_reading(client: &ObjectClient) -> Result<Option<StoredObject>, StorageError> {
    let Some(mut object) = client.get_object(&ObjectName::ClockReading.to_string()).await? else { return Ok(None) };
    if let Some(slot_number) = find_preceding_slot(&object)
        && let Some(slot) = client.get_object(&ObjectName::Slot(slot_number).to_string()).await?
    {
        raise_store_time(&mut object, slot_number, &slot);
    }
    Ok(Some(object))
}

/// The lease, or `clock-reading` if that is later.
pub(super) async fn read_latest_lease(client: &ObjectClient) -> Result<Option<StoredObject>, StorageError> {
    let path = ObjectName::Lease.to_string();
    let (lease, clock_reading) = futures::try_join!(client.get_object(&path), read_clock_reading(client))?;
    Ok(lease.map(|lease| select_latest_reading(&lease, clock_reading.as_ref()).clone()))
}

/// Fails if `time` could select a write of `source` that started after it.
pub(super) async fn check_time(source: &ObjectClient, time: Timestamp) -> Result<(), StorageError> {
    let lease = read_latest_lease(source).await?;
    if lease.and_then(|lease| decode_clock_reading(&lease.bytes)).is_some_and(|reading| reading.may_lag()) {
        return Err(StorageError::InvalidArgument(format!(
            "time {} ms could select a later write, because the last leader's clock or the store's was more than \
             {MAX_CLOCK_SKEW_MS} ms ahead of log time; restore to a position instead",
            time.0
        )));
    }
    read_lags(source).await?.check_time(time).map_err(StorageError::InvalidArgument)
}

/// Fails if the last leader of `source` could have lagged at `time` without storing a reading that shows it.
pub(super) async fn check_time_is_recorded(source: &ObjectClient, time: Timestamp) -> Result<(), StorageError> {
    match find_unrecorded_period(source, read_latest_lease(source).await?.as_ref(), time).await? {
        Some(period) => Err(StorageError::InvalidArgument(format!(
            "time {} ms could select a later write, because no leader has stored a reading of its clocks after \
                 time {} ms; restore to a position instead",
            time.0,
            period.start().0
        ))),
        // A new leader may have moved the period from the lease to `time-lags`.
        None => read_lags(source).await?.check_time(time).map_err(StorageError::InvalidArgument),
    }
}

/// `None` for the lease of a copy, which has that period in its `time-lags`.
pub(super) async fn find_unrecorded_period(
    source: &ObjectClient,
    lease: Option<&StoredObject>,
    head_time: Timestamp,
) -> Result<Option<RangeInclusive<Timestamp>>, StorageError> {
    let lease = lease.filter(|lease| decode_holder(&lease.bytes).is_some());
    let recorded = lease.and_then(RecordedPeriod::from_lease);
    match recorded.filter(|recorded| recorded.find_possible_period(head_time).is_some()) {
        Some(recorded) => Ok(recorded.find_unrecorded_period(head_time, is_last_slot_late(source).await?)),
        None => Ok(None),
    }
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

/// Adds `unrecorded_period` and the lags of `source` to those of `destination`. Call it after reading the source's
/// lease, which shows a lag until it is recorded.
pub(super) async fn copy_lags(
    source: &ObjectClient,
    destination: &ObjectClient,
    unrecorded_period: Option<RangeInclusive<Timestamp>>,
) -> Result<(), StorageError> {
    let lags = read_lags(source).await?.with_ranges(unrecorded_period);
    let (ranges, path) = (lags.into_ranges(), ObjectName::TimeLags.to_string());
    if ranges.is_empty() {
        return Ok(());
    }
    loop {
        let object = destination.get_object(&path).await?;
        let lags = TimeLags::from_object(object.as_ref()).with_ranges(ranges.clone());
        let condition = object.map_or(PutCondition::CreateOnly, |object| PutCondition::IfMatch(object.version));
        match destination.put_object(&path, lags.encode(), condition).await {
            Err(StorageError::ConditionFailed { .. }) => {}
            result => return result,
        }
    }
}

pub(super) async fn verify_lags(client: &ObjectClient) -> Result<(), StorageError> {
    let path = ObjectName::TimeLags.to_string();
    let Some(object) = client.get_object(&path).await? else { return Ok(()) };
    TimeLags::decode(&object.bytes).map(drop).map_err(|source| StorageError::Damaged { path, source })
}

async fn read_lags(client: &ObjectClient) -> Result<TimeLags, StorageError> {
    Ok(TimeLags::from_object(client.get_object(&ObjectName::TimeLags.to_string()).await?.as_ref()))
}
