//! A new database under construction in an empty prefix.
//!
//! Until it is finished its floor names a checkpoint that never exists, so no node can open a
//! partial copy and no second copy can start in the same prefix.

use std::collections::HashSet;
use std::future::ready;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use slotdb_checkpoint::{
    CheckpointBucket, CheckpointRecord, INCOMPLETE_COPY, RetainedHistory, StorageError, TABLE_DIRECTORY,
    publish_own_record, read_floor,
};
use slotdb_format::ids::{CheckpointNumber, Position, SlotNumber};
use slotdb_format::log::{Floor, LogCursor};
use slotdb_format::store::{INBOX_DIRECTORY, ObjectName, PutCondition};
use slotdb_format::stored::lease::encode_lease_without_holder;

use crate::ObjectClient;

/// Each is held in memory whole.
const CONCURRENT_TABLE_COPIES: usize = 8;
const CONCURRENT_SMALL_COPIES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopySummary {
    /// The copy can be read and restored at every position from this one to `last_position`.
    pub first_position: Position,
    pub last_position: Position,
    /// The position at which the source has the state that the copy has at `last_position`.
    pub source_position: Position,
    pub copied_bytes: u64,
    /// Set if no leader had copied the entries after this position from the zonal buckets. They include every
    /// acknowledged write, and may end in unacknowledged ones that the database later discards.
    pub unconfirmed_after: Option<Position>,
}

pub(super) struct DatabaseCopy<'a> {
    source: &'a ObjectClient,
    pub destination: &'a ObjectClient,
    copied_paths: Mutex<HashSet<String>>,
    copied_bytes: Mutex<u64>,
    on_progress: &'a (dyn Fn(u64) + Sync),
}

impl<'a> DatabaseCopy<'a> {
    /// `on_progress` gets the number of bytes copied so far.
    pub async fn start(
        source: &'a ObjectClient,
        destination: &'a ObjectClient,
        on_progress: &'a (dyn Fn(u64) + Sync),
    ) -> Result<Self, StorageError> {
        let refuse =
            |path: &str| StorageError::InvalidArgument(format!("the destination is not empty: it has {path:?}"));
        // A provider's console creates a "folder" as an object that is named like the prefix itself.
        let objects = destination.list_objects("", None).try_filter(|object| ready(!object.path.is_empty()));
        if let Some(object) = Box::pin(objects).try_next().await? {
            return Err(refuse(&object.path));
        }
        // A retried PUT reports a failed condition even if it landed, so a random position identifies this one.
        let checkpoint_position = Position(rand::random());
        let floor = Floor { checkpoint_number: INCOMPLETE_COPY, checkpoint_position, ..Floor::default() };
        let path = ObjectName::Floor.to_string();
        match destination.put_object(&path, floor.encode(), PutCondition::CreateOnly).await {
            Err(error @ StorageError::ConditionFailed { .. }) => match read_floor(destination).await? {
                (found, _) if found == floor => {}
                (_, PutCondition::CreateOnly) => return Err(error),
                _ => return Err(refuse(&path)),
            },
            result => result?,
        }
        Ok(Self::resume(source, destination, on_progress))
    }

    /// As [`Self::start`], for a `destination` that holds a finished copy.
    pub fn resume(
        source: &'a ObjectClient,
        destination: &'a ObjectClient,
        on_progress: &'a (dyn Fn(u64) + Sync),
    ) -> Self {
        Self { source, destination, copied_paths: Mutex::default(), copied_bytes: Mutex::new(0), on_progress }
    }

    pub fn has_object(&self, path: &str) -> bool {
        self.copied_paths.lock().contains(path)
    }

    /// Copies the tables that are not here yet. The newest go first, since they are compacted and
    /// deleted soonest.
    pub async fn copy_tables(&self, record: &CheckpointRecord) -> Result<(), StorageError> {
        let paths = record.engine.tables.iter().map(ToString::to_string);
        let paths: Vec<String> = paths.filter(|path| !self.copied_paths.lock().contains(path)).collect();
        // A missing table cancels no other copy, whose PUT could land without being recorded.
        let missing_path = Mutex::new(None);
        let copy_table = async |path: String| {
            if missing_path.lock().is_none() && !self.copy_object(&path).await? {
                *missing_path.lock() = Some(path);
            }
            Ok::<_, StorageError>(())
        };
        stream::iter(paths).map(Ok).try_for_each_concurrent(CONCURRENT_TABLE_COPIES, copy_table).await?;
        missing_path.into_inner().map_or(Ok(()), |path| Err(StorageError::Missing { path }))
    }

    /// Call it before reading the log: an inbox object that disappears has been committed, so the log then has it.
    pub async fn copy_inbox(&self) -> Result<(), StorageError> {
        let inbox = self.source.list_objects(INBOX_DIRECTORY, None).map_ok(|object| object.path);
        self.copy_existing(inbox.try_collect::<Vec<_>>().await?.into_iter()).await
    }

    /// Skips the objects that do not exist.
    async fn copy_existing(&self, paths: impl Iterator<Item = String>) -> Result<(), StorageError> {
        let copy_object = async |path: String| self.copy_object(&path).await.map(drop);
        stream::iter(paths).map(Ok).try_for_each_concurrent(CONCURRENT_SMALL_COPIES, copy_object).await
    }

    /// Makes an object that the caller has written count as a copied one.
    pub fn record_object(&self, path: String, byte_count: u64) {
        self.copied_paths.lock().insert(path);
        let mut copied_bytes = self.copied_bytes.lock();
        *copied_bytes += byte_count;
        (self.on_progress)(*copied_bytes);
    }

    /// Deletes the copied tables that `record` does not need.
    pub async fn retain_tables(&self, record: &CheckpointRecord) -> Result<(), StorageError> {
        let tables: HashSet<String> = record.engine.tables.iter().map(ToString::to_string).collect();
        self.retain_objects(|path| !path.starts_with(TABLE_DIRECTORY) || tables.contains(path)).await
    }

    /// Deletes the copied objects that `is_needed` rejects.
    pub async fn retain_objects(&self, is_needed: impl Fn(&str) -> bool) -> Result<(), StorageError> {
        let paths: Vec<String> = self.copied_paths.lock().extract_if(|path| !is_needed(path)).collect();
        self.destination.delete_objects(paths).await
    }

    /// Publishes `record` as the copy's only checkpoint. The copy's log is the archive of `record`.
    pub async fn finish(&self, record: CheckpointRecord) -> Result<CopySummary, StorageError> {
        self.publish_checkpoint(record, read_floor(self.destination).await?.1).await
    }

    /// Makes `record` the copy's newest checkpoint, if `floor_condition` holds.
    pub async fn publish_checkpoint(
        &self,
        record: CheckpointRecord,
        floor_condition: PutCondition,
    ) -> Result<CopySummary, StorageError> {
        // The lease keeps log time from jumping to real time.
        let lease_path = ObjectName::Lease.to_string();
        let source_lease = self.source.get_object(&lease_path).await?;
        let lease = encode_lease_without_holder(SlotNumber(0), source_lease.as_ref().map(|object| &object.bytes[..]));
        self.destination.put_object(&lease_path, lease, PutCondition::Overwrite).await?;
        let cursor = LogCursor { head: record.cursor.head, ..LogCursor::default() };
        let record = CheckpointRecord {
            // An empty database has no checkpoint object, but the floor must name one to replace the marker.
            number: record.number.max(CheckpointNumber(1)),
            cursor,
            collected_below: SlotNumber(0),
            history: RetainedHistory { floor_cursor: cursor, ..record.history },
            ..record
        };
        if publish_own_record(self.destination, record.clone(), floor_condition).await?.is_none() {
            return Err(StorageError::Unavailable("another process is writing to the destination".to_owned()));
        }
        let copied_bytes = *self.copied_bytes.lock();
        let (first_position, last_position) =
            (record.get_oldest_head().position, record.history.archive.get_end().unwrap_or(cursor.head).position);
        Ok(CopySummary {
            first_position,
            last_position,
            source_position: last_position,
            copied_bytes,
            unconfirmed_after: None,
        })
    }

    /// Returns `false` if the source has no such object.
    async fn copy_object(&self, path: &str) -> Result<bool, StorageError> {
        let Some(object) = self.source.get_object(path).await? else { return Ok(false) };
        let byte_count = object.bytes.len() as u64;
        self.destination.put_object(path, object.bytes, PutCondition::Overwrite).await?;
        self.record_object(path.to_owned(), byte_count);
        Ok(true)
    }
}
