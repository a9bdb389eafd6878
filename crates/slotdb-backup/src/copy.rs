//! A new database under construction in an empty prefix, or the next checkpoint of a backup.
//!
//! Until a new copy is finished its floor names a checkpoint that never exists, so no node can open a
//! partial copy and no second copy can start in the same prefix.
//!
//! Invariants:
//! - A run owns its destination while the floor has the version that the run started with. It publishes by `If-Match`
//!   on that version, after it has read back what it wrote.
//! - Any write of a run may land after the prefix was deleted and written again. It then fails its condition, repeats
//!   an object of the source, or has a random name. A run deletes no table that the source has, since any copy of the
//!   source can have the same one.

use std::collections::HashSet;
use std::future::ready;
use std::pin::pin;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use slotdb_checkpoint::{
    ARCHIVE_DIRECTORY, CheckpointBucket, CheckpointRecord, INCOMPLETE_COPY, RetainedHistory, StorageError, TableName,
    publish_own_record, read_floor,
};
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::codec::{ObjectKind, encode_object};
use slotdb_format::ids::{DatabaseId, Position, SlotNumber};
use slotdb_format::log::{Floor, LogCursor};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::segment::SegmentName;
use slotdb_format::store::{ObjectName, PutCondition};
use slotdb_format::stored::lease::encode_lease_without_holder;
use slotdb_history::read_recorded_slot;
use slotdb_lsm::table::TABLE_DIRECTORY;
use slotdb_mirror::{create_seed_cursor, get_first_slot};

use super::destination::{DATABASE_PATH, PREDECESSOR_PATH, create_object, put_and_read_object};
use super::inbox::{CONCURRENT_INBOX_COPIES, InboxObject, Reservation, read_inbox, reserve_names};
use super::legacy_clock::{add_time_lags, convert_legacy_clock, read_legacy_clock};
use super::verify::{VerifiedObjects, verify_copy};
use slotdb_store::{HistoryScanner, ObjectClient, read_wall_clock};

/// Each is held in memory whole.
const CONCURRENT_TABLE_COPIES: usize = 8;
/// A database adopts any checkpoint object with its next number. A copy's number has a random gap of up to this size,
/// so that the late checkpoint of another copy is not among those.
const MAX_NUMBER_GAP: u64 = 1 << 44;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopySummary {
    /// The id of the copy, which differs from the source's.
    pub database_id: DatabaseId,
    /// The copy can be read and restored at every position from this one to `last_position`.
    pub first_position: Position,
    pub last_position: Position,
    /// The position at which the source has the state that the copy has at `last_position`.
    pub source_position: Position,
    pub copied_bytes: u64,
    /// Set if no leader had copied the entries after this position from the zonal buckets. They include every
    /// acknowledged write, and may end in unacknowledged ones that the database later discards.
    pub unconfirmed_after: Option<Position>,
    /// Set if the copy has markers for values that the source has not recorded as lost: the first of their segments.
    pub lost_segment: Option<SegmentName>,
    /// A restore to a point has a row whose value is lost, although the source may have recovered it since.
    pub has_lost_rows: bool,
}

/// The parts of a [`CopySummary`] that the scan of the source's log finds.
#[derive(Clone, Copy)]
pub(super) struct ScanSummary {
    unconfirmed_after: Option<Position>,
    pub lost_segment: Option<SegmentName>,
}

impl ScanSummary {
    pub fn from_scanner(scanner: &HistoryScanner) -> Self {
        Self { unconfirmed_after: scanner.get_unconfirmed_after(), lost_segment: scanner.find_lost_segment() }
    }

    pub fn complete_summary(self, summary: CopySummary) -> CopySummary {
        CopySummary { unconfirmed_after: self.unconfirmed_after, lost_segment: self.lost_segment, ..summary }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CopyKind {
    /// It never has a slot.
    Backup,
    Restore,
    /// Its log continues with that of its source.
    Mirror,
}

pub(super) struct DatabaseCopy<'a> {
    source: &'a ObjectClient,
    pub destination: &'a ObjectClient,
    /// Holds while this run owns the destination.
    floor_condition: PutCondition,
    /// The source's object `database` at the start of the run.
    source_id: Option<Bytes>,
    /// The id of the destination's database.
    pub copy_id: DatabaseId,
    pub kind: CopyKind,
    verified: tokio::sync::Mutex<VerifiedObjects>,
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
        require_empty_prefix(destination).await?;
        Self::claim_prefix(source, destination, PutCondition::CreateOnly, DatabaseId(rand::random()), on_progress).await
    }

    /// Writes the marker of an unfinished copy over the floor that satisfies `floor_condition`. An earlier run that wrote
    /// that floor then no longer owns `destination`.
    pub async fn claim_prefix(
        source: &'a ObjectClient,
        destination: &'a ObjectClient,
        floor_condition: PutCondition,
        copy_id: DatabaseId,
        on_progress: &'a (dyn Fn(u64) + Sync),
    ) -> Result<Self, StorageError> {
        // A retried PUT reports a failed condition even if it landed, so a random position identifies this one.
        let checkpoint_position = Position(rand::random());
        let floor = Floor { checkpoint_number: INCOMPLETE_COPY, checkpoint_position, ..Floor::default() };
        let path = ObjectName::Floor.to_string();
        let marker = put_and_read_object(destination, &path, floor.encode(), floor_condition).await?;
        if marker.bytes != floor.encode() {
            return Err(create_not_empty_error(&path));
        }
        // A node creates this object before it reads the floor, so it or this run sees the other. The marker
        // stays, since a DELETE could remove that node's floor; `read_floor` ignores it once the node has a log.
        if read_id(destination).await?.is_some_and(|id| id != encode_object(ObjectKind::Database, &copy_id)) {
            return Err(create_not_empty_error(DATABASE_PATH));
        }
        let copy =
            Self::resume(source, destination, PutCondition::IfMatch(marker.version), copy_id, on_progress).await?;
        Ok(Self { kind: CopyKind::Restore, ..copy })
    }

    /// As [`Self::start`], for a `destination` that holds a finished backup whose floor satisfies `floor_condition`.
    pub async fn resume(
        source: &'a ObjectClient,
        destination: &'a ObjectClient,
        floor_condition: PutCondition,
        copy_id: DatabaseId,
        on_progress: &'a (dyn Fn(u64) + Sync),
    ) -> Result<Self, StorageError> {
        let source_id = read_id(source).await?;
        let (verified, copied_paths, copied_bytes) = Default::default();
        Ok(Self {
            source,
            destination,
            floor_condition,
            source_id,
            copy_id,
            kind: CopyKind::Backup,
            verified,
            copied_paths,
            copied_bytes,
            on_progress,
        })
    }

    pub async fn require_ownership(&self) -> Result<(), StorageError> {
        let is_owned = read_floor(self.destination).await?.1 == self.floor_condition;
        is_owned.then_some(()).ok_or_else(create_ownership_error)
    }

    /// Makes the tables that an interrupted run has written count as copied. They are read back like the others.
    pub async fn adopt_tables(&self) -> Result<(), StorageError> {
        let objects: Vec<_> = self.destination.list_objects(TABLE_DIRECTORY, None).try_collect().await?;
        self.copied_paths.lock().extend(objects.into_iter().map(|object| object.path));
        Ok(())
    }

    /// Copies the tables that are not here yet. The newest go first, since they are compacted and
    /// deleted soonest.
    pub async fn copy_tables(&self, record: &CheckpointRecord) -> Result<(), StorageError> {
        let is_copied = |name: &TableName| self.copied_paths.lock().contains(&self.get_copied_name(*name).to_string());
        let names: Vec<TableName> = record.engine.tables.iter().copied().filter(|name| !is_copied(name)).collect();
        // A missing table cancels no other copy, whose PUT could land without being recorded.
        let missing_path = Mutex::new(None);
        let copy_table = async |name: TableName| {
            if missing_path.lock().is_none() && !self.copy_table(name).await? {
                *missing_path.lock() = Some(name.to_string());
            }
            Ok::<_, StorageError>(())
        };
        stream::iter(names).map(Ok).try_for_each_concurrent(CONCURRENT_TABLE_COPIES, copy_table).await?;
        missing_path.into_inner().map_or(Ok(()), |path| Err(StorageError::Missing { path }))
    }

    /// Makes `record`, a checkpoint of the source, name the tables that [`Self::copy_tables`] has written.
    pub fn rename_tables(&self, record: &mut CheckpointRecord) -> Result<(), StorageError> {
        if self.kind != CopyKind::Backup {
            let mut manifest = record.decode_manifest()?;
            let names = manifest.runs.iter_mut().flatten().map(|(name, _)| name).chain(&mut record.engine.tables);
            names.for_each(|name| *name = self.get_copied_name(*name));
            record.engine.metadata = manifest.encode();
        }
        Ok(())
    }

    /// A node of an earlier database in this prefix may still delete a table that it had in common with the source.
    fn get_copied_name(&self, name: TableName) -> TableName {
        if self.kind != CopyKind::Backup { TableName { id: name.id ^ self.copy_id.0, ..name } } else { name }
    }

    /// Call it before reading the log; see [`read_inbox`].
    pub async fn copy_inbox(&self) -> Result<(), StorageError> {
        let mut chunks = pin!(read_inbox(self.source).chunks(CONCURRENT_INBOX_COPIES));
        while let Some(objects) = chunks.next().await {
            let reservations = self.reserve_inbox(objects.into_iter().collect::<Result<_, _>>()?).await?;
            self.require_ownership().await?;
            try_join_all(reservations.into_iter().map(|reservation| reservation.write_object(self.destination)))
                .await?;
        }
        Ok(())
    }

    /// Reserves the copy's names for the source's `objects`, which then count as copied.
    pub async fn reserve_inbox(&self, mut objects: Vec<InboxObject>) -> Result<Vec<Reservation>, StorageError> {
        for object in &mut objects {
            object.name = object.name.to_copied_name(self.copy_id);
            self.record_object(ObjectName::Inbox(object.name).to_string(), object.bytes.len() as u64);
        }
        reserve_names(self.destination, objects).await
    }

    /// Tells the copy's nodes that the source is sealed, which its own nodes may be unable to read.
    pub async fn record_sealed_source(&self) -> Result<(), StorageError> {
        let Some(source_id) = self.source_id.clone() else { return Ok(()) };
        self.destination.put_object(PREDECESSOR_PATH, source_id, PutCondition::Overwrite).await
    }

    /// Makes an object that the caller has written count as a copied one.
    pub fn record_object(&self, path: String, byte_count: u64) {
        self.copied_paths.lock().insert(path);
        let mut copied_bytes = self.copied_bytes.lock();
        *copied_bytes += byte_count;
        (self.on_progress)(*copied_bytes);
    }

    /// Deletes the archive objects of this run that `is_needed` rejects. No other run uses their names.
    pub async fn retain_archive_objects(&self, is_needed: impl Fn(&str) -> bool) -> Result<(), StorageError> {
        let is_unused = |path: &String| path.starts_with(ARCHIVE_DIRECTORY) && !is_needed(path);
        let paths: Vec<String> = self.copied_paths.lock().extract_if(is_unused).collect();
        self.destination.delete_objects(paths).await
    }

    /// Excludes what an earlier run has read back from [`Self::verify_record`].
    pub async fn skip_verification(&self, tables: HashSet<TableName>, log_end: Position) {
        *self.verified.lock().await = VerifiedObjects { tables, log_end };
    }

    /// Reads back the archive of `record`, its checkpoints, and the tables that no earlier call has read.
    pub async fn verify_record(&self, record: &CheckpointRecord) -> Result<(), StorageError> {
        // A deleted source reads as an empty database.
        if read_id(self.source).await? != self.source_id {
            return Err(StorageError::InvalidArgument("the source was deleted or replaced during the copy".to_owned()));
        }
        self.find_damage(record).await?.map_or(Ok(()), |error| Err(create_damage_error(&error)))
    }

    /// Reads back what [`Self::verify_record`] does. Returns the error of an object that is damaged or missing.
    pub async fn find_damage(&self, record: &CheckpointRecord) -> Result<Option<StorageError>, StorageError> {
        let result = verify_copy(self.destination, record, &mut *self.verified.lock().await).await;
        self.require_ownership().await?;
        match result {
            Err(error @ StorageError::Unavailable(_)) => Err(error),
            Err(StorageError::Damaged { path, source }) => {
                Ok(Some(StorageError::Damaged { path: self.get_source_path(path, record), source }))
            }
            result => Ok(result.err()),
        }
    }

    /// The source's path of the object that has `path` in the copy, whose checkpoint is `record`.
    fn get_source_path(&self, path: String, record: &CheckpointRecord) -> String {
        let name = record.engine.tables.iter().find(|name| name.to_string() == path);
        // A second renaming undoes the first.
        name.filter(|_| self.copied_paths.lock().contains(&path))
            .map_or(path, |name| self.get_copied_name(*name).to_string())
    }

    /// Publishes `record` as the only checkpoint of a database with a new id. The copy's log is the archive of `record`.
    pub async fn finish(&self, record: CheckpointRecord) -> Result<CopySummary, StorageError> {
        self.verify_record(&record).await?;
        create_object(self.destination, &ObjectName::Lease.to_string(), self.create_lease(&record).await?).await?;
        read_recorded_slot(self.destination, ObjectName::Lease).await?;
        let database_id = encode_object(ObjectKind::Database, &self.copy_id);
        create_object(self.destination, DATABASE_PATH, database_id).await?;
        let number = record.number + rand::random_range(1..=MAX_NUMBER_GAP);
        self.publish_checkpoint(CheckpointRecord { number, ..record }).await
    }

    /// `record` holds the end of the copy's log. At cluster version 4 that log has no clock record, so the lease keeps
    /// the source's reading, and the invalid times are copied.
    pub async fn create_lease(&self, record: &CheckpointRecord) -> Result<Bytes, StorageError> {
        if record.catalog.get_cluster_version() >= ClusterVersion::V5 {
            return Ok(encode_lease_without_holder(SlotNumber(0), None));
        }
        let clock = read_legacy_clock(self.source).await?;
        let head = record.history.archive.get_end().unwrap_or(record.cursor.head);
        add_time_lags(self.destination, &convert_legacy_clock(&clock, head.time).invalid_times).await?;
        Ok(encode_lease_without_holder(SlotNumber(0), clock.lease.as_ref().map(|object| &object.bytes[..])))
    }

    /// Makes `record`, which [`Self::verify_record`] has accepted, the copy's newest checkpoint.
    pub async fn publish_checkpoint(&self, record: CheckpointRecord) -> Result<CopySummary, StorageError> {
        let head = record.cursor.head;
        let first_slot = get_first_slot(head.time.max(read_wall_clock()));
        let cursor = match self.kind {
            CopyKind::Backup => LogCursor { head, ..LogCursor::default() },
            CopyKind::Restore => LogCursor { head, resume_slot: first_slot, ..LogCursor::default() },
            CopyKind::Mirror => create_seed_cursor(&record.cursor, first_slot),
        };
        let record = CheckpointRecord {
            cursor,
            collected_below: SlotNumber(0),
            history: RetainedHistory { floor_cursor: cursor, ..record.history },
            ..record
        };
        let floor_condition = match is_planted(PlantedBug::PublishCopyOverAnyFloor) {
            true => PutCondition::Overwrite,
            false => self.floor_condition.clone(),
        };
        if publish_own_record(self.destination, record.clone(), floor_condition).await?.is_none() {
            return Err(create_ownership_error());
        }
        let copied_bytes = *self.copied_bytes.lock();
        let (first_position, last_position) =
            (record.get_oldest_head().position, record.history.archive.get_end().unwrap_or(cursor.head).position);
        Ok(CopySummary {
            database_id: self.copy_id,
            first_position,
            last_position,
            source_position: last_position,
            copied_bytes,
            unconfirmed_after: None,
            lost_segment: None,
            has_lost_rows: false,
        })
    }

    /// Returns `false` if the source has no such object.
    async fn copy_table(&self, name: TableName) -> Result<bool, StorageError> {
        let Some(object) = self.source.get_object(&name.to_string()).await? else { return Ok(false) };
        let (path, byte_count) = (self.get_copied_name(name).to_string(), object.bytes.len() as u64);
        self.require_ownership().await?;
        self.destination.put_object(&path, object.bytes, PutCondition::Overwrite).await?;
        self.record_object(path, byte_count);
        Ok(true)
    }
}

pub(super) async fn require_empty_prefix(client: &ObjectClient) -> Result<(), StorageError> {
    // A provider's console creates a "folder" as an object that is named like the prefix itself. The objects of a
    // probe can outlast it, and nothing reads them.
    let is_content = |path: &str| !path.is_empty() && !is_probe_object(path);
    let objects = client.list_objects("", None).try_filter(|object| ready(is_content(&object.path)));
    Box::pin(objects).try_next().await?.map_or(Ok(()), |object| Err(create_not_empty_error(&object.path)))
}

pub(super) fn create_not_empty_error(path: &str) -> StorageError {
    StorageError::InvalidArgument(format!("the destination is not empty: it has {path:?}; use a new prefix"))
}

async fn read_id(client: &ObjectClient) -> Result<Option<Bytes>, StorageError> {
    Ok(client.get_object(DATABASE_PATH).await?.map(|object| object.bytes))
}

pub(super) fn create_damage_error(error: &StorageError) -> StorageError {
    StorageError::InvalidArgument(format!(
        "the copy is damaged: {error}; run `slotdb verify` on the source, and copy it into a new prefix"
    ))
}

fn create_ownership_error() -> StorageError {
    StorageError::InvalidArgument("another process has written to the destination, or has deleted it".to_owned())
}

/// Excludes the objects of a database under a nested prefix.
fn is_probe_object(path: &str) -> bool {
    path.strip_prefix("probe/").is_some_and(|name| u128::from_str_radix(name, 16).is_ok())
}
