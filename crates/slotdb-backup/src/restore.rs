//! Creates a database that holds another's state at one position, with an empty log.
//!
//! Invariant: the new log starts far past that position. The source may have used the positions in between for other
//! entries, and consumers may have stored them. The new database refuses them like any history that it does not retain,
//! and none of its rows gets one as a version.

use std::future::ready;

use futures::TryStreamExt;
use slotdb_checkpoint::{BatchFilter, CheckpointRecord, PurgeProgress, REPLAY_STEP_BYTES, StorageError, require_floor};
use slotdb_format::ids::Position;
use slotdb_format::log::LogPoint;
use slotdb_history::UncopiedBatches;
use slotdb_lsm::compaction::TreeConfig;
use slotdb_mirror::{draw_start_position, restart_history};
use tokio::sync::OnceCell;

use super::copy::{CopySummary, DatabaseCopy, ScanSummary};
use super::destination::read_lost_segment;
use super::fallback::{find_readable_checkpoint, open_source};
use super::inbox::read_inbox;
use super::legacy_inserts::check_legacy_inserts;
use super::restore_time::check_restore_time;
use super::retry::CheckpointChoice;
use super::scan::create_scanner;
use super::verify::find_lost_rows;
use slotdb_store::{ObjectClient, StorageConfig, create_table_cache, start_engine};

/// Writes the state of `source` at `point` into the empty `destination`. It includes the verdicts and idempotency
/// keys up to `point`, and nothing from the inbox. Without a `point` it has every write that was acknowledged before the call.
pub async fn restore_database(
    source: &ObjectClient,
    destination: &ObjectClient,
    point: Option<LogPoint>,
    on_progress: &(dyn Fn(u64) + Sync),
) -> Result<CopySummary, StorageError> {
    require_floor(source).await?;
    // A source that cannot be read is refused before anything is written.
    let (source, checkpoint) = &open_source(source, point).await?;
    let copy = OnceCell::new();
    let start_copy = || copy.get_or_try_init(|| DatabaseCopy::start(source, destination, on_progress));
    let progress = checkpoint.record.history.purge;
    if point.is_none() {
        start_copy().await?.copy_inbox().await?;
    }
    let attempt = |newest, choice| write_state(source, destination, newest, choice, point, progress, start_copy());
    // Another attempt starts from another checkpoint before `point`, if one is retained.
    let (record, mut scan) = checkpoint.run_attempts(source, point, attempt).await?;
    scan.lost_segment = scan.lost_segment.or(read_lost_segment(source).await?);
    let copy = copy.into_inner().expect("a successful attempt has started the copy");
    let has_lost_rows = point.is_some() && !find_lost_rows(destination, &record).await?.is_empty();
    Ok(CopySummary { has_lost_rows, ..finish_restore(&copy, record, scan).await? })
}

/// As [`restore_database`] without a point, for a source that `seal_source` seals. A seal cannot be undone, so it is
/// called only after a restore into `destination` has succeeded but for its publication.
pub async fn cut_over_database<E: From<StorageError>>(
    source: &ObjectClient,
    destination: &ObjectClient,
    seal_source: impl AsyncFnOnce() -> Result<(), E>,
    on_progress: &(dyn Fn(u64) + Sync),
) -> Result<CopySummary, E> {
    require_floor(source).await?;
    let checkpoint = find_readable_checkpoint(source, None).await?;
    let progress = checkpoint.record.history.purge;
    let copy = &DatabaseCopy::start(source, destination, on_progress).await?;
    let write_last_state = || {
        checkpoint.run_attempts(source, None, |newest, choice| {
            write_state(source, destination, newest, choice, None, progress, ready(Ok(copy)))
        })
    };
    // The second pass copies and verifies only the tables that have changed.
    copy.verify_record(&write_last_state().await?.0).await?;
    read_inbox(source).try_for_each(|_| ready(Ok(()))).await?;
    seal_source().await?;
    copy.record_sealed_source().await?;
    copy.copy_inbox().await?;
    let (record, scan) = write_last_state().await?;
    Ok(finish_restore(copy, record, scan).await?)
}

async fn finish_restore(
    copy: &DatabaseCopy<'_>,
    mut record: CheckpointRecord,
    mut scan: ScanSummary,
) -> Result<CopySummary, StorageError> {
    // A restore has no history, so it lacks nothing if later entries have overwritten or deleted those rows.
    if scan.lost_segment.is_some() && find_lost_rows(copy.destination, &record).await?.is_empty() {
        scan.lost_segment = None;
    }
    let source_position = record.cursor.head.position;
    record.cursor.head.position = draw_start_position(source_position, rand::random_range);
    std::sync::Arc::make_mut(&mut record.catalog).skip_positions(source_position..record.cursor.head.position);
    // The source's erasure may be unfinished, and must continue even if the new database gets no write.
    record.engine.next_due_at = Some(record.cursor.head.time);
    Ok(scan.complete_summary(CopySummary { source_position, ..copy.finish(record).await? }))
}

/// Writes the tables of the state at `point` and returns its checkpoint.
/// `start_copy` is awaited after the first step of the replay, so that a bad `point` is refused before anything is written.
/// `progress` is the source's before the first attempt, whose tables stay in `destination` until it collects them.
pub(super) async fn write_state<'a, 'b: 'a>(
    source: &ObjectClient,
    destination: &ObjectClient,
    newest: CheckpointRecord,
    choice: CheckpointChoice,
    point: Option<LogPoint>,
    progress: PurgeProgress,
    start_copy: impl Future<Output = Result<&'a DatabaseCopy<'b>, StorageError>>,
) -> Result<(CheckpointRecord, ScanSummary), StorageError> {
    let mut record = choice.read_checkpoint(source, &newest, point).await?;
    // A purge that the checkpoint has not finished starts again in the new database. A purge's base records no
    // progress, but every checkpoint that is retained after a purge is free of its values.
    let erased_position = if progress.is_collecting() { progress.position } else { progress.finished_position };
    restart_history(&mut record, erased_position);
    let scanner = create_scanner(source, newest.clone(), record.cursor.head, UncopiedBatches::Include);
    let mut scanner = scanner.with_filter(BatchFilter { end: point, ..BatchFilter::default() });
    // Returns the batches, and whether they are the last.
    let mut read_step = async || {
        let batches = scanner.read_step(REPLAY_STEP_BYTES).await?;
        let is_last = batches.iter().map(|batch| batch.get_byte_count()).sum::<usize>() < REPLAY_STEP_BYTES;
        if is_last { scanner.require_end() } else { Ok(()) }.map(|()| (batches, is_last))
    };
    let (mut batches, mut is_last) = read_step().await?;
    if let Some(LogPoint::Time(time)) = point
        && record.cursor.head.position == Position(0)
        && batches.is_empty()
    {
        return Err(StorageError::InvalidArgument(format!("time {} ms is before the first entry of the log", time.0)));
    }
    // The error for a time after the end of the log takes precedence.
    if let Some(LogPoint::Time(time)) = point {
        check_restore_time(source, &newest, time).await?;
        check_legacy_inserts(source, &newest, &record, time).await?;
    }
    let copy = start_copy.await?;
    copy.copy_tables(&record).await?;
    copy.rename_tables(&mut record)?;
    // Another checkpoint may not need a damaged table. No later check reads these tables again.
    if let Some(error) = copy.find_damage(&record).await? {
        return Err(error);
    }

    let cache = create_table_cache(destination.clone(), &StorageConfig::default());
    let mut engine = start_engine(cache, TreeConfig::default())?;
    while !is_last {
        let (applied, step) = futures::join!(engine.apply_batches(record, batches), read_step());
        (record, (batches, is_last)) = (applied?, step?);
    }
    Ok((engine.apply_batches(record, batches).await?, ScanSummary::from_scanner(&scanner)))
}
