//! A backup is a database: a checkpoint, an archive of the log after it, and the inbox. It has no slots.
//!
//! It has a marker object, on which nodes refuse to start: its log would continue with positions that the source has
//! given to other entries.

use std::sync::Arc;

use bytes::Bytes;
use slotdb_checkpoint::{
    Archive, ArchiveConfig, ArchiveName, ArchiveWriter, BatchFilter, CheckpointBucket, REPLAY_STEP_BYTES,
    RetainedHistory, StorageError, read_newest, require_floor,
};
use slotdb_format::ids::Position;
use slotdb_format::log::LogPoint;
use slotdb_format::store::PutCondition;
use slotdb_history::{UncopiedBatches, retry_if_collected};

use super::copy::{CopyKind, CopySummary, DatabaseCopy, ScanSummary};
use super::destination::{BACKUP_MARKER_PATH, read_lost_segment};
use super::retry::retry_with_older_checkpoints;
use super::scan::create_scanner;
use slotdb_store::start_threads;
use slotdb_store::{HistoryScanner, ObjectClient};

/// Copies every write that was acknowledged before the call into the empty `destination`. The
/// copy's history reaches back at least to `history_start`, or else to the newest checkpoint.
pub async fn back_up_database(
    source: &ObjectClient,
    destination: &ObjectClient,
    history_start: Option<LogPoint>,
    on_progress: &(dyn Fn(u64) + Sync),
) -> Result<CopySummary, StorageError> {
    // Bad arguments are refused before anything is written.
    require_floor(source).await?;
    let newest = read_newest(source).await?.record;
    if let Some(point) = history_start {
        check_history_start(source, source, point).await?;
    }
    let mut copy = DatabaseCopy::start(source, destination, on_progress).await?;
    copy.kind = CopyKind::Backup;
    let copy = &copy;
    destination.put_object(BACKUP_MARKER_PATH, Bytes::new(), PutCondition::Overwrite).await?;
    copy.copy_inbox().await?;

    // The tables of a failed attempt stay, so a purge that ends during the run does not count as finished.
    let purge = newest.history.purge;
    // Another attempt starts from another checkpoint and copies only the tables that have changed.
    let (record, mut scan) = retry_with_older_checkpoints(source, |newest, choice| async move {
        let mut record = choice.read_checkpoint(source, &newest, history_start).await?;
        copy.retain_archive_objects(|_| false).await?;
        let mut archive = Archive::default();
        let mut scanner = create_scanner(source, newest, record.cursor.head, UncopiedBatches::Include);
        let replaced_names = copy_log(&mut scanner, &mut archive, &[], copy).await?;
        copy.retain_archive_objects(|path| replaced_names.iter().all(|name| name.to_string() != path)).await?;
        copy.copy_tables(&record).await?;
        record.history = RetainedHistory { archive, purge, ..RetainedHistory::default() };
        Ok((record, ScanSummary::from_scanner(&scanner)))
    })
    .await?;
    scan.lost_segment = scan.lost_segment.or(read_lost_segment(source).await?);
    if let Some(name) = scan.lost_segment {
        destination.put_object(BACKUP_MARKER_PATH, name.to_string().into(), PutCondition::Overwrite).await?;
    }
    Ok(scan.complete_summary(copy.finish(record).await?))
}

/// Fails if `point` is before the retained history of `oldest_source`, or past the end of the log of `source`.
/// `oldest_source` has the start of a backup's history: it is `source` itself, or the backup that a run extends.
pub async fn check_history_start(
    source: &ObjectClient,
    oldest_source: &ObjectClient,
    point: LogPoint,
) -> Result<(), StorageError> {
    futures::try_join!(require_floor(source), require_floor(oldest_source))?;
    read_newest(oldest_source).await?.record.find_checkpoint(point)?;
    retry_if_collected(source, |newest| async move {
        let (head, filter) = (newest.cursor.head, BatchFilter { end: Some(point), ..BatchFilter::default() });
        if !point.is_at_or_after(&head) {
            return Ok(());
        }
        let mut scanner = create_scanner(source, newest, head, UncopiedBatches::Include).with_filter(filter);
        while scanner.read_batch().await?.is_some() {}
        scanner.require_end()
    })
    .await
}

/// Appends the rest of the log to `archive`, in the destination of `copy`. Returns the objects that merges have replaced.
/// The object with the entry after one of `expiry_positions` is not merged with earlier ones.
pub(super) async fn copy_log(
    scanner: &mut HistoryScanner,
    archive: &mut Archive,
    expiry_positions: &[Position],
    copy: &DatabaseCopy<'_>,
) -> Result<Vec<ArchiveName>, StorageError> {
    let (store, mut replaced_names) = (Arc::new(copy.destination.clone()), Vec::new());
    let writer = ArchiveWriter::new(ArchiveConfig::default(), store, start_threads("archive")?, rand::random());
    loop {
        let (start, batches) = (scanner.get_head(), scanner.read_step(REPLAY_STEP_BYTES).await?);
        let spans = writer.write_batches(start, &batches).await?;
        spans.iter().for_each(|span| copy.record_object(span.name.to_string(), span.stored_bytes));
        archive.insert_spans(spans);
        let boundaries = Vec::from_iter(
            (archive.iter_roots().map(|span| span.start.position..span.end.position))
                .filter(|range| expiry_positions.iter().any(|position| range.contains(position)))
                .map(|range| range.start),
        );
        let positions = Position(0)..scanner.get_head().position;
        replaced_names.extend(writer.combine_roots(archive, positions, &boundaries).await?);
        if batches.iter().map(|batch| batch.get_byte_count()).sum::<usize>() < REPLAY_STEP_BYTES {
            return Ok(replaced_names);
        }
    }
}
