//! Deleting the slots of one zonal bucket that a published floor has made unreachable.
//!
//! A zonal bucket lists in no order and from the start only, so a listing costs as much as all retained slots.
//! While the floor stays in one epoch, its slots are therefore deleted by name.

use std::pin::pin;

use futures::TryStreamExt;
use slotdb_format::ids::{EpochId, SlotNumber};
use slotdb_format::log::{FENCE_OBJECT, LogCursor, ZonalBucketId};
use slotdb_format::store::{ObjectName, ZONAL_DIRECTORY, parse_zonal_path};
use slotdb_format::time::Timestamp;
use slotdb_log::ZonalGarbage;

use crate::collect_listed::MAX_PATHS_PER_DELETE;
use crate::ports::{CheckpointBucket, StorageError};
use crate::publish::Publication;

/// A bucket is listed once in each such interval of log time, to find the late PUTs of stale processes.
const FULL_LISTING_INTERVAL_MS: u64 = 240_000;

/// Whether the collection after `publication` should look for strays, if the last one that did was at `listed_at`.
pub fn is_full_listing_due(Publication { record }: &Publication, listed_at: Timestamp) -> bool {
    record.history.is_idle
        || record.history.purge.is_collecting()
        || record.cursor.head.time.0 >= listed_at.0 + FULL_LISTING_INTERVAL_MS
}

/// Each bucket has its own, so that one that is unreachable delays no other.
#[derive(Clone, Copy, Debug)]
pub struct ZonalCollector {
    bucket_id: ZonalBucketId,
    /// The cursor of the floor up to which this collector has deleted everything.
    collected: Option<LogCursor>,
    listed_at: Timestamp,
}

impl ZonalCollector {
    pub fn new(bucket_id: ZonalBucketId) -> Self {
        Self { bucket_id, collected: None, listed_at: Timestamp(0) }
    }

    /// `bucket` is the zonal bucket. After an error, the next call repeats the work.
    pub async fn collect_slots(
        &mut self,
        bucket: &impl CheckpointBucket,
        publication: &Publication,
    ) -> Result<(), StorageError> {
        let floor_cursor = publication.record.history.floor_cursor;
        match (self.collected.take().and_then(|cursor| cursor.epoch), floor_cursor.epoch) {
            (Some(collected), Some(live))
                if collected.id == live.id && !is_full_listing_due(publication, self.listed_at) =>
            {
                if live.zonal.is_some_and(|quorum| quorum.bucket_ids.contains(&self.bucket_id)) {
                    let first_slot = collected.resume_zonal_slot.unwrap_or_default().next();
                    self.delete_by_name(bucket, &floor_cursor, live.id, first_slot).await?;
                }
            }
            _ => {
                delete_listed_slots(bucket, &floor_cursor).await?;
                self.listed_at = publication.record.cursor.head.time;
            }
        }
        self.collected = Some(floor_cursor);
        Ok(())
    }

    async fn delete_by_name(
        &self,
        bucket: &impl CheckpointBucket,
        floor_cursor: &LogCursor,
        epoch_id: EpochId,
        first_slot: SlotNumber,
    ) -> Result<(), StorageError> {
        let garbage = ZonalGarbage::from_floor(floor_cursor, epoch_id);
        let mut paths = ((first_slot.0..).map(SlotNumber))
            .take_while(|slot_number| garbage.includes_slot(*slot_number, true))
            .map(|slot_number| ObjectName::Zonal { bucket_id: self.bucket_id, epoch_id, slot_number }.to_string())
            .peekable();
        while paths.peek().is_some() {
            bucket.delete_objects(paths.by_ref().take(MAX_PATHS_PER_DELETE).collect()).await?;
        }
        Ok(())
    }
}

/// It continues after a failed deletion, or one locked object would keep all later ones.
async fn delete_listed_slots(bucket: &impl CheckpointBucket, floor_cursor: &LogCursor) -> Result<(), StorageError> {
    let mut objects = pin!(bucket.list_objects(ZONAL_DIRECTORY, None));
    let (mut dead_paths, mut result) = (Vec::new(), Ok(()));
    while let Some(object) = objects.try_next().await? {
        let Some((epoch_id, slot_number)) = parse_zonal_path(&object.path) else { continue };
        let is_fence = object.byte_count <= FENCE_OBJECT.len() as u64;
        if ZonalGarbage::from_floor(floor_cursor, epoch_id).includes_slot(slot_number, is_fence) {
            dead_paths.push((epoch_id.claim_slot, slot_number, object.path));
        }
        if dead_paths.len() == MAX_PATHS_PER_DELETE {
            result = result.and(delete_in_log_order(bucket, std::mem::take(&mut dead_paths)).await);
        }
    }
    if dead_paths.is_empty() { result } else { result.and(delete_in_log_order(bucket, dead_paths).await) }
}

/// Each path follows its epoch's claim slot and its own number. A process that ends during the deletion leaves the newest.
async fn delete_in_log_order(
    bucket: &impl CheckpointBucket,
    mut paths: Vec<(SlotNumber, SlotNumber, String)>,
) -> Result<(), StorageError> {
    paths.sort_unstable();
    bucket.delete_objects(paths.into_iter().map(|(.., path)| path).collect()).await
}
