//! Writes this node's segments again if a bucket has lost them and its checkpoints cannot take them from this node: those
//! of a mirror, and of a sealed database.
//!
//! A name has one content, and a PUT may land at any time, so a repair changes no value.
//! It stores no segment that was written before a purge whose collection has started.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures::{StreamExt, TryStreamExt, stream};
use slotdb_checkpoint::{
    CheckpointBucket, SEGMENT_LOSS_TIMEOUT, SegmentFetcher, StorageError, overwrite_segment, read_newest,
};
use slotdb_format::codec::{ObjectKind, decode_object};
use slotdb_format::collections::HashMap;
use slotdb_format::ids::DatabaseId;
use slotdb_format::log::EpochMode;
use slotdb_format::segment::{SEGMENT_DIRECTORY, SegmentName};
use slotdb_format::time::Timestamp;

use crate::bucket::DATABASE_OBJECT;
use crate::{ObjectClient, read_monotonic_clock};

const ROUNDS_PER_LOSS_TIMEOUT: usize = 9;
/// The bucket is listed once in this many rounds without a new checkpoint, so that a working database makes no listing.
const ROUNDS_PER_LISTING: usize = 3;
const MAX_CONCURRENT_REQUESTS: usize = 32;

pub struct SegmentRepair {
    client: ObjectClient,
    /// Has the segments that this node has written to the bucket of `client`.
    segments: Arc<SegmentFetcher>,
    database_id: DatabaseId,
    /// Set if that is the bucket of a mirror. The repair then owns `segments`, and evicts them.
    is_mirror: bool,
    /// The position of the last purge that a mirror is known to have started collecting.
    collected_position: AtomicU64,
}

impl SegmentRepair {
    pub fn new(client: ObjectClient, segments: Arc<SegmentFetcher>, database_id: DatabaseId, is_mirror: bool) -> Self {
        Self { client, segments, database_id, is_mirror, collected_position: AtomicU64::new(0) }
    }

    /// Runs until it is dropped. It sends no request while it has no segment. Once `is_sealed` returns `true`, no flush
    /// will find a flipped bit and ask this node, so it compares the bytes of each segment and not only its size.
    pub async fn run_rounds(self, is_sealed: impl Fn() -> bool) {
        let (mut checkpoint_time, mut stalled_count, mut newest_times) = (Timestamp(0), 0, VecDeque::new());
        loop {
            tokio::time::sleep(SEGMENT_LOSS_TIMEOUT / ROUNDS_PER_LOSS_TIMEOUT as u32).await;
            let Some((newest, _)) = self.segments.list_own_segments().pop() else { continue };
            let previous_time = checkpoint_time;
            checkpoint_time = self.read_checkpoint_time().await.unwrap_or(previous_time);
            stalled_count = if checkpoint_time == previous_time { stalled_count + 1 } else { 0 };
            if stalled_count % ROUNDS_PER_LISTING == ROUNDS_PER_LISTING - 1
                && let Err(error) = self.repair_segments(checkpoint_time, is_sealed()).await
            {
                tracing::debug!(%error, "cannot check this node's segments");
            }
            // A mirror that has no node, or that was removed, publishes no checkpoint.
            newest_times.push_back(newest.time.add_offset_ms(1));
            let expiry_time =
                (newest_times.len() > ROUNDS_PER_LOSS_TIMEOUT).then(|| newest_times.pop_front()).flatten();
            if self.is_mirror {
                self.segments.evict_segments(checkpoint_time.max(expiry_time.unwrap_or_default()));
            }
        }
    }

    /// Checks the segments that a batch after `checkpoint_time` may reference.
    async fn repair_segments(&self, checkpoint_time: Timestamp, compares_bytes: bool) -> Result<(), StorageError> {
        let mut segments = self.segments.list_own_segments();
        segments.retain(|(name, _)| name.get_expiry() >= checkpoint_time);
        let Some((oldest, _)) = segments.first() else { return Ok(()) };
        let start_after = format!("{SEGMENT_DIRECTORY}/{:020}", oldest.time.0);
        let objects = self.client.list_objects(SEGMENT_DIRECTORY, Some(start_after));
        let sizes: HashMap<_, _> = objects.map_ok(|object| (object.path, object.byte_count)).try_collect().await?;
        // A segment may have been collected before the listing.
        let checkpoint_time = self.read_checkpoint_time().await?;
        segments.retain(|(name, _)| name.get_expiry() >= checkpoint_time);
        let repair = |(name, byte_count): (SegmentName, u64)| {
            self.repair_segment(name, byte_count, sizes.get(&name.to_string()) == Some(&byte_count), compares_bytes)
        };
        stream::iter(segments).map(repair).buffer_unordered(MAX_CONCURRENT_REQUESTS).try_collect().await
    }

    /// `is_listed` says that the bucket has an object of that `name` and `byte_count`.
    async fn repair_segment(
        &self,
        name: SegmentName,
        byte_count: u64,
        is_listed: bool,
        compares_bytes: bool,
    ) -> Result<(), StorageError> {
        let (path, Some(object)) = (name.to_string(), self.segments.find_cached_range(name, 0..byte_count)) else {
            return Ok(());
        };
        let is_intact = is_listed
            && (!compares_bytes || self.client.get_object(&path).await?.is_some_and(|stored| stored.bytes == object));
        // The first check keeps even the placeholder out of a deleted prefix.
        if !is_intact
            && self.is_needed(name, byte_count).await?
            && overwrite_segment(&self.client, (name, object), read_monotonic_clock(), self.is_needed(name, byte_count))
                .await?
        {
            tracing::warn!(segment = %name, mirror = self.is_mirror, "wrote a missing or damaged segment again");
        }
        Ok(())
    }

    /// Fails if the prefix of a mirror has been emptied, reused or promoted. Evicts the segments of a mirror at each purge
    /// of it, as the node does with its own.
    async fn read_checkpoint_time(&self) -> Result<Timestamp, StorageError> {
        let record = read_newest(&self.client).await?.record;
        let is_copy = record.cursor.get_role().mode == EpochMode::Copy;
        // The first checkpoint of a mirror may precede its setting.
        let is_own_mirror =
            is_copy && record.catalog.get_mirror().is_none_or(|setting| setting.mirror_id == self.database_id);
        let purge = record.history.purge;
        let position = if purge.is_collecting() { purge.position } else { purge.finished_position };
        if self.is_mirror && self.collected_position.load(Relaxed) < position.0 {
            self.segments.evict_segments(Timestamp(u64::MAX));
            self.collected_position.fetch_max(position.0, Relaxed);
        }
        match self.is_mirror && !is_own_mirror {
            true => Err(StorageError::InvalidArgument(format!("the prefix is not mirror {}", self.database_id))),
            false => Ok(record.cursor.head.time),
        }
    }

    /// Whether the prefix still holds the database, and that may still need the segment `name`.
    async fn is_needed(&self, name: SegmentName, byte_count: u64) -> Result<bool, StorageError> {
        let (stored_id, checkpoint_time) =
            futures::try_join!(self.client.get_object(DATABASE_OBJECT), self.read_checkpoint_time())?;
        Ok(stored_id.is_some_and(|object| decode_object(ObjectKind::Database, &object.bytes) == Ok(self.database_id))
            && name.get_expiry() >= checkpoint_time
            && self.segments.find_cached_range(name, 0..byte_count).is_some())
    }
}
