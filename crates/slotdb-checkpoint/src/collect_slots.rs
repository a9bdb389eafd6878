//! Deleting the slots of the regional log that are below the floor.
//!
//! A slot is deleted only if it is known to belong to a valid epoch. Any other may be one of the foreign slots that
//! stop an old leader, whose PUT or probe would succeed once it is gone. Such a slot is replaced by a fence.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, stream};
use slotdb_format::collections::HashSet;
use slotdb_format::ids::SlotNumber;
use slotdb_format::log::{EpochHeader, FENCE_OBJECT, LogCursor, Slot};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{LOG_DIRECTORY, ObjectName, PutCondition};

use crate::collect_listed::{delete_numbered_objects, delete_paths};
use crate::ports::{CheckpointBucket, ListedObject, StorageError};

const MAX_CONCURRENT_FENCES: usize = 16;
/// A rival's slots lie within a few windows of the claim that defeated it. This many later slots are searched for them.
const MAX_VOID_SLOT_DISTANCE: u64 = 1024;

/// Leaves only fences among `numbers`. The slots in `valid_slots` are known to belong to a valid epoch.
pub(crate) async fn collect_slots(
    bucket: &impl CheckpointBucket,
    numbers: Range<u64>,
    mut valid_slots: Range<u64>,
) -> Result<(), StorageError> {
    // A fence is smaller than any other slot, so the listing identifies it. If a valid epoch's slot is
    // replaced by a fence before its late deletion, that fence fences nothing.
    let mut earlier_slots = Vec::new();
    let is_dead = |number, object: &ListedObject| {
        if object.byte_count <= FENCE_OBJECT.len() as u64 {
            return is_planted(PlantedBug::DeleteFences);
        }
        // Any other name with that number is a probe's.
        if object.path != ObjectName::Slot(SlotNumber(number)).to_string() {
            return true;
        }
        let is_valid = valid_slots.contains(&number) || is_planted(PlantedBug::DeleteVoidSlots);
        earlier_slots.extend((!is_valid).then_some(number));
        is_valid
    };
    let result = delete_numbered_objects(bucket, LOG_DIRECTORY, numbers, is_dead).await;

    // From the highest slot down, so that one header covers most of its epoch.
    earlier_slots.sort_unstable();
    let (mut dead_paths, mut fenced_paths) = (Vec::new(), Vec::new());
    let mut proving_slot = 0;
    for number in earlier_slots.into_iter().rev() {
        let path = ObjectName::Slot(SlotNumber(number)).to_string();
        if valid_slots.contains(&number) {
            dead_paths.push(path);
            continue;
        }
        if !(valid_slots.end..proving_slot).contains(&number) {
            let Some(object) = bucket.get_object(&path).await? else { continue };
            let header =
                Slot::decode(SlotNumber(number), &object.bytes).ok().and_then(|slot| slot.get_header().copied());
            if let Some(header) = header.filter(|header| header.is_epoch_proven()) {
                (valid_slots, proving_slot) = (header.epoch_id.claim_slot.0..header.complete_below.0, number);
            }
        }
        fenced_paths.push(path);
    }
    result.and(delete_paths(bucket, dead_paths).await).and(put_fences(bucket, fenced_paths).await)
}

/// Replaces the void slots past `cursor` with fences. They hold values, and the floor of an idle log could take
/// hours to pass them. Both are foreign to every valid epoch, so no reader's result changes.
pub(crate) async fn fence_later_void_slots(
    bucket: &impl CheckpointBucket,
    cursor: &LogCursor,
) -> Result<(), StorageError> {
    let Some(live_id) = cursor.epoch.map(|epoch| epoch.id) else { return Ok(()) };
    let mut numbers = Vec::new();
    let record_slot = |number, object: &ListedObject| {
        numbers.extend((object.byte_count > FENCE_OBJECT.len() as u64).then_some(number));
        false
    };
    let searched = cursor.resume_slot.0..live_id.claim_slot.0 + MAX_VOID_SLOT_DISTANCE;
    delete_numbered_objects(bucket, LOG_DIRECTORY, searched, record_slot).await?;
    numbers.sort_unstable();
    let (mut void_ids, mut paths) = (HashSet::default(), Vec::new());
    for slot_number in numbers.into_iter().map(SlotNumber) {
        let path = ObjectName::Slot(slot_number).to_string();
        let Some(object) = bucket.get_object(&path).await? else { continue };
        // Only the cursor may show that an epoch is void: other slots may have been collected since.
        let is_void = match Slot::decode(slot_number, &object.bytes) {
            Ok(Slot::Claim { header, predecessor: Some(predecessor), .. }) => {
                predecessor.claim_slot < live_id.claim_slot && void_ids.insert(header.epoch_id)
            }
            Ok(Slot::Data { header: EpochHeader { epoch_id, .. }, .. }) => {
                (epoch_id.claim_slot < cursor.resume_slot && epoch_id != live_id) || void_ids.contains(&epoch_id)
            }
            _ => false,
        };
        paths.extend(is_void.then_some(path));
    }
    put_fences(bucket, paths).await
}

async fn put_fences(bucket: &impl CheckpointBucket, paths: Vec<String>) -> Result<(), StorageError> {
    let put_fence =
        async |path: String| bucket.put_object(&path, Bytes::from_static(FENCE_OBJECT), PutCondition::Overwrite).await;
    let results = stream::iter(paths).map(put_fence).buffer_unordered(MAX_CONCURRENT_FENCES);
    results.fold(Ok(()), async |result, fence_result| result.and(fence_result)).await
}
