//! Deleting the slots, checkpoints, tables, archive objects and segments that a published floor has made unreachable.

use std::future::ready;

use futures::{StreamExt, TryStreamExt};
use slotdb_format::collections::HashSet;
use slotdb_format::ids::{CheckpointNumber, Position, SlotNumber};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::segment::{SEGMENT_DIRECTORY, SEGMENT_LIFETIME_MS, SegmentName};
use slotdb_format::store::{INBOX_DIRECTORY, LOG_DIRECTORY};
use slotdb_format::time::Timestamp;
use slotdb_lsm::table::TABLE_DIRECTORY;

use crate::archive::ARCHIVE_DIRECTORY;
use crate::collect_listed::{delete_numbered_objects, delete_paths};
use crate::collect_slots::{collect_slots, fence_later_void_slots};
use crate::ports::{CheckpointBucket, ListedObject, StorageError};
use crate::publish::Publication;
use crate::record::CheckpointRecord;
use crate::retained::{CHECKPOINT_DIRECTORY, PurgeStage};
use crate::retained_tables::RetainedTables;

const PROBE_LISTING_INTERVAL_MS: u64 = 3_600_000;

/// What a collection has achieved. A checkpoint records it, so that later collections have less to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CollectionProgress {
    /// The log holds only fences below this number.
    pub slot: SlotNumber,
    /// The collected checkpoint.
    pub number: CheckpointNumber,
    /// The regional bucket holds no value that the purge at this position has erased.
    pub purge_position: Position,
}

/// Collects the regional bucket. Each collection lists every directory from its start, because the PUT of a stale
/// process can land at any time, under a name that was collected long ago.
#[derive(Debug, Default)]
pub struct Collector {
    tables: RetainedTables,
    next_probe_listing_at: Timestamp,
    /// For the purge at a position, the inbox objects and segments that have existed since its first collection.
    purged_paths: Option<(Position, HashSet<String>)>,
}

impl Collector {
    pub async fn collect_garbage(
        &mut self,
        bucket: &impl CheckpointBucket,
        publication: &Publication,
    ) -> Result<CollectionProgress, StorageError> {
        let (record, floor_slot) = (&publication.record, publication.record.to_floor().slot);
        // Every slot from the live epoch's claim to the resume slot is its own. Before format 3 no claim was void.
        let live_slots = record.history.floor_cursor.epoch.map_or(0, |epoch| epoch.id.claim_slot.0)..floor_slot.0;
        let (slots, later_slots, checkpoints, archive, tables, segments) = futures::join!(
            collect_slots(bucket, 0..floor_slot.0, live_slots),
            fence_later_void_slots(bucket, &record.cursor),
            collect_checkpoints(bucket, record),
            collect_archive(bucket, record),
            self.collect_tables(bucket, record),
            collect_segments(bucket, record),
        );
        slots.and(later_slots).and(checkpoints).and(archive).and(tables).and(segments)?;
        if record.cursor.head.time >= self.next_probe_listing_at {
            collect_probes(bucket).await?;
            self.next_probe_listing_at = Timestamp(record.cursor.head.time.0 + PROBE_LISTING_INTERVAL_MS);
        }
        let purge_position = self.check_purge(bucket, record).await?;
        Ok(CollectionProgress { slot: floor_slot, number: record.number, purge_position })
    }

    /// A table of a settled generation that no retained checkpoint has is in no later one.
    async fn collect_tables(
        &mut self,
        bucket: &impl CheckpointBucket,
        record: &CheckpointRecord,
    ) -> Result<(), StorageError> {
        let live_tables = self.tables.list_tables(bucket, record).await?;
        let live_paths: HashSet<String> = live_tables.keys().map(ToString::to_string).collect();
        let is_unlisted = |_, object: &ListedObject| !live_paths.contains(&object.path);
        delete_numbered_objects(bucket, TABLE_DIRECTORY, 1..record.engine.settled_below.0, is_unlisted).await
    }

    /// After a complete collection for `record`, the position of the last purge whose values the bucket has lost.
    /// The inbox objects from before a purge are the leader's to delete, and its segments must expire first.
    async fn check_purge(
        &mut self,
        bucket: &impl CheckpointBucket,
        record: &CheckpointRecord,
    ) -> Result<Position, StorageError> {
        let purge = record.history.purge;
        if !matches!(purge.stage, PurgeStage::Collecting(number) if number < record.engine.settled_below) {
            return Ok(purge.finished_position);
        }
        let is_awaited =
            |object: &ListedObject| is_segment(object) && !is_planted(PlantedBug::FinishPurgeBeforeSegments);
        let segments = bucket.list_objects(SEGMENT_DIRECTORY, None).try_filter(|object| ready(is_awaited(object)));
        let objects = bucket.list_objects(INBOX_DIRECTORY, None).chain(segments).map_ok(|object| object.path);
        let mut paths: HashSet<String> = objects.try_collect().await?;
        if let Some((_, earlier_paths)) = self.purged_paths.take().filter(|(position, _)| *position == purge.position) {
            paths.retain(|path| earlier_paths.contains(path));
        }
        let position = if paths.is_empty() { purge.position } else { purge.finished_position };
        self.purged_paths = Some((purge.position, paths));
        Ok(position)
    }
}

/// The base of a running purge is in no checkpoint yet, and its generation is not settled.
async fn collect_checkpoints(bucket: &impl CheckpointBucket, record: &CheckpointRecord) -> Result<(), StorageError> {
    let retained_paths: HashSet<String> = record.iter_retained().map(|checkpoint| checkpoint.to_path()).collect();
    let is_dead = |number, object: &ListedObject| {
        !retained_paths.contains(&object.path) && (number < record.engine.settled_below.0 || !object.path.contains('-'))
    };
    delete_numbered_objects(bucket, CHECKPOINT_DIRECTORY, 1..record.number.0, is_dead).await
}

/// No batch after the floor's references a segment whose expiry is before that one's time.
async fn collect_segments(bucket: &impl CheckpointBucket, record: &CheckpointRecord) -> Result<(), StorageError> {
    let cursor =
        if is_planted(PlantedBug::CollectSegmentsAboveFloor) { record.cursor } else { record.history.floor_cursor };
    let lifetime_ms = if is_planted(PlantedBug::CollectUnexpiredSegments) { 0 } else { SEGMENT_LIFETIME_MS };
    let times_ms = 0..cursor.head.time.0.saturating_sub(lifetime_ms);
    delete_numbered_objects(bucket, SEGMENT_DIRECTORY, times_ms, |_, object| is_segment(object)).await
}

/// Excludes the objects that this database did not write.
fn is_segment(object: &ListedObject) -> bool {
    SegmentName::parse_path(&object.path).is_some()
}

/// A store that ignores `If-Match` on an absent object keeps the PUTs with which release 0.4.0 tests its access.
async fn collect_probes(bucket: &impl CheckpointBucket) -> Result<(), StorageError> {
    let prefix = format!("{LOG_DIRECTORY}/probe-");
    let objects = bucket.list_objects(LOG_DIRECTORY, Some(prefix.clone())).map_ok(|object| object.path);
    let mut paths: Vec<String> = objects.try_collect().await?;
    paths.retain(|path| path.strip_prefix(&prefix).is_some_and(|name| !name.contains('/')));
    delete_paths(bucket, paths).await
}

async fn collect_archive(bucket: &impl CheckpointBucket, record: &CheckpointRecord) -> Result<(), StorageError> {
    let end = record.get_oldest_head().position;
    let replaced_paths = record.history.replaced_objects.iter().map(|(_, name)| name.to_string()).collect();
    let result = delete_paths(bucket, replaced_paths).await;
    result.and(delete_numbered_objects(bucket, ARCHIVE_DIRECTORY, 0..end.0, |_, _| true).await)
}
