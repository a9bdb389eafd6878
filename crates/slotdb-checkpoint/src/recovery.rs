//! Derives from listings what a damaged floor, newest checkpoint or archive group has recorded. No function here writes.

use std::sync::Arc;

use futures::TryStreamExt;
use slotdb_format::ids::{CheckpointNumber, Position};
use slotdb_format::log::{LogHead, LogPoint};

use crate::archive::{ArchiveListing, ArchiveReader, ArchiveScan, BatchFilter};
use crate::collect_listed::{parse_name_with_id, parse_number};
use crate::ports::{ArchiveStore, CheckpointBucket, StorageError};
use crate::read::{read_record_at, read_retained};
use crate::record::CheckpointRecord;
use crate::retained::{CHECKPOINT_DIRECTORY, PurgeStage, RetainedCheckpoint, get_checkpoint_path};

/// The numbers of the stored checkpoints, without bases, in ascending order. Any may be unpublished, or a stray.
pub async fn list_checkpoint_numbers(bucket: &impl CheckpointBucket) -> Result<Vec<CheckpointNumber>, StorageError> {
    let parse_path = |path: String| {
        let number = CheckpointNumber(parse_number(CHECKPOINT_DIRECTORY, &path)?);
        (get_checkpoint_path(number) == path).then_some(number)
    };
    Ok(list_checkpoint_paths(bucket).await?.into_iter().filter_map(parse_path).collect())
}

/// Whether `record` retains every stored checkpoint or has its log, and no archive object continues its history.
pub async fn is_last_checkpoint(
    bucket: &(impl CheckpointBucket + ArchiveStore + Clone + 'static),
    record: &CheckpointRecord,
) -> Result<bool, StorageError> {
    // A checkpoint of another log can have the same numbers.
    if let Some(previous) = record.history.checkpoints.last() {
        match read_retained(bucket, previous).await {
            Err(StorageError::Missing { .. }) => return Ok(false),
            result => result?,
        };
    }
    let retained_numbers = Vec::from_iter(record.iter_retained().map(|checkpoint| checkpoint.number));
    for number in list_checkpoint_numbers(bucket).await? {
        if retained_numbers.contains(&number) {
            continue;
        }
        match includes_log(bucket, record, number).await {
            Ok(false) | Err(StorageError::Missing { .. } | StorageError::Damaged { .. }) => return Ok(false),
            result => result?,
        };
    }
    Ok(!ArchiveListing::list_objects(bucket).await?.has_object_from(get_log_end(record).position))
}

/// Whether the history of `record` starts where that of checkpoint `number` does, and passes through its end.
async fn includes_log(
    bucket: &(impl CheckpointBucket + ArchiveStore + Clone + 'static),
    record: &CheckpointRecord,
    number: CheckpointNumber,
) -> Result<bool, StorageError> {
    let other = read_record_at(bucket, number, get_checkpoint_path(number)).await?;
    let (start, end) = (other.get_oldest_head(), get_log_end(&other));
    // All logs have the same head at position 0.
    if start != record.get_oldest_head() || end.position == Position(0) {
        return Ok(false);
    }
    let (reader, after) = (ArchiveReader::new(Arc::new(bucket.clone())), Position(end.position.0 - 1));
    let mut scan = ArchiveScan::new(reader, record.history.archive.iter_roots(), after, BatchFilter::default());
    Ok(start == end || scan.read_batch().await?.is_some_and(|(_, batch)| batch.get_head() == end))
}

fn get_log_end(record: &CheckpointRecord) -> LogHead {
    record.history.archive.get_end().unwrap_or(record.cursor.head)
}

/// Repeats in the history of `parent` what its damaged successor may have done, as far as a read at `point` needs it:
/// a merge of archive objects, the thinning or expiry of checkpoints, and the installation of a base.
pub async fn recover_history(
    bucket: &(impl CheckpointBucket + ArchiveStore + Clone + 'static),
    parent: &mut CheckpointRecord,
    point: LogPoint,
) -> Result<(), StorageError> {
    let (paths, listing) = futures::try_join!(list_checkpoint_paths(bucket), ArchiveListing::list_objects(bucket))?;
    let (start, settled_below) = (parent.get_oldest_head().position, parent.engine.settled_below);
    let (history, reader) = (&mut parent.history, ArchiveReader::new(Arc::new(bucket.clone())));
    listing.add_merged_objects(bucket, &mut history.archive).await?;
    history
        .checkpoints
        .retain(|checkpoint| checkpoint.number.0 == 0 || paths.binary_search(&checkpoint.to_path()).is_ok());
    if !matches!(history.purge.stage, PurgeStage::Rebasing(_) | PurgeStage::Finished) {
        return Ok(());
    }
    for path in paths.into_iter().rev() {
        // A base of a settled generation is in `parent`, or in no later checkpoint.
        let name = parse_name_with_id(CHECKPOINT_DIRECTORY, &path).filter(|(number, _)| *number >= settled_below.0);
        let Some((number, id)) = name else { continue };
        let base = read_record_at(bucket, CheckpointNumber(number), path).await?;
        let (head, purge) = (base.cursor.head, history.purge);
        let kept_position = match purge.stage {
            _ if base.catalog.get_purge_position() < purge.position => continue,
            PurgeStage::Rebasing(clean_position) if head.position == purge.position.max(start) => clean_position,
            PurgeStage::Finished if head.position > start && point.is_at_or_after(&head) => head.position.next(),
            _ => continue,
        };
        let is_on_chain = listing.start_archive(bucket, &reader, &mut history.archive, head).await?;
        // The base of a purge may be installed even if its archive object cannot be read.
        if is_on_chain || purge.needs_source() {
            history.checkpoints.retain(|checkpoint| checkpoint.cursor.head.position >= kept_position);
        }
        if is_on_chain {
            history.checkpoints.insert(0, RetainedCheckpoint { base_id: Some(id), ..base.to_retained() });
            break;
        }
    }
    Ok(())
}

/// If the damaged object at `path` only lists other objects of the archive of `record`, names those in `record` instead.
/// Returns whether it did.
pub async fn recover_archive_group(
    bucket: &(impl CheckpointBucket + ArchiveStore + Clone + 'static),
    record: &mut CheckpointRecord,
    path: &str,
) -> Result<bool, StorageError> {
    let (listing, reader) = (ArchiveListing::list_objects(bucket).await?, ArchiveReader::new(Arc::new(bucket.clone())));
    listing.replace_group(bucket, &reader, &mut record.history.archive, path).await
}

/// In ascending order.
async fn list_checkpoint_paths(bucket: &impl CheckpointBucket) -> Result<Vec<String>, StorageError> {
    let objects = bucket.list_objects(CHECKPOINT_DIRECTORY, None);
    let mut paths: Vec<_> = objects.map_ok(|object| object.path).try_collect().await?;
    paths.sort_unstable();
    Ok(paths)
}
