//! Reads the retained log from any position: the archive as far as it reaches, and then the slots.
//!
//! A batch has its values inline, unless the filter selects no keyspace in which it has a reference.
//! It continues where garbage collection has replaced what it was about to read, so it fails only on damage, or when
//! its position leaves the history.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use slotdb_checkpoint::{
    ArchiveReader, ArchiveScan, BatchFilter, CheckpointRecord, LostValueReader, SegmentFetcher, StorageError,
    get_checkpoint_path, read_newest,
};
use slotdb_format::codec::DecodeError;
use slotdb_format::ids::{Position, SlotNumber};
use slotdb_format::log::{CommittedBatch, LogCursor, LogHead, LogPoint};
use slotdb_format::segment::SegmentName;
use slotdb_lsm::segments::SegmentReader;

use crate::inlining::InliningScanner;
use crate::log_scan::{LogScanner, UncopiedBatches};
use crate::ports::HistoryBucket;
use crate::recovered_values::RecoveredValues;
use crate::segment_losses::ScanLossPolicy;

pub struct HistoryScanner<B> {
    client: B,
    reader: ArchiveReader,
    segment_reader: Arc<dyn SegmentReader>,
    /// The caller reads no value.
    keeps_references: bool,
    /// `None` if a missing or damaged segment fails the scan.
    loss_policy: Option<ScanLossPolicy>,
    /// `None` if the scan returns the markers of the archive as they are.
    recovered_values: Option<RecoveredValues>,
    newest: Arc<CheckpointRecord>,
    filter: BatchFilter,
    uncopied_batches: UncopiedBatches,
    head: LogHead,
    has_reached_end: bool,
    goal: Option<Shared<BoxFuture<'static, Option<Position>>>>,
    source: Option<Source<B>>,
}

enum Source<B> {
    Archive(ArchiveScan),
    /// The archive continues at the position, if there is one.
    Slots(Box<InliningScanner<B>>, Option<Position>),
}

impl<B: HistoryBucket> HistoryScanner<B> {
    /// Scans every entry after `start`, of which only the position must be exact. `newest` is any published checkpoint.
    pub fn new(client: B, newest: Arc<CheckpointRecord>, start: LogHead, uncopied_batches: UncopiedBatches) -> Self {
        let (reader, filter) = (ArchiveReader::new(Arc::new(client.clone())), BatchFilter::default());
        Self {
            segment_reader: SegmentFetcher::new(Arc::new(client.clone()), 0),
            keeps_references: false,
            loss_policy: None,
            recovered_values: None,
            client,
            reader,
            newest,
            filter,
            uncopied_batches,
            head: start,
            has_reached_end: false,
            goal: None,
            source: None,
        }
    }

    /// As [`Self::new`], with the newest checkpoint in the bucket.
    pub async fn open(client: B, start: LogHead, uncopied_batches: UncopiedBatches) -> Result<Self, StorageError> {
        let newest = Arc::new(read_newest(&client).await?.record);
        Ok(Self::new(client, newest, start, uncopied_batches))
    }

    /// The scan returns no entry after the end of `filter`, and may skip the batches that it does not select.
    #[must_use]
    pub fn with_filter(self, filter: BatchFilter) -> Self {
        Self { filter, ..self }
    }

    /// Once `goal` has given a position, the log counts as ending with the batch that reaches it.
    #[must_use]
    pub fn with_goal(self, goal: BoxFuture<'static, Option<Position>>) -> Self {
        Self { goal: Some(goal.shared()), ..self }
    }

    #[must_use]
    pub fn with_reader(self, reader: ArchiveReader) -> Self {
        Self { reader, ..self }
    }

    #[must_use]
    pub fn with_segment_reader(self, segment_reader: Arc<dyn SegmentReader>) -> Self {
        Self { segment_reader, ..self }
    }

    #[must_use]
    pub(crate) fn with_recovered_values(self, values: RecoveredValues) -> Self {
        Self { recovered_values: Some(values), ..self }
    }

    /// The scan reads no segment, so a batch from the slots may have references.
    #[must_use]
    pub fn keep_references(self) -> Self {
        Self { keeps_references: true, ..self }
    }

    /// The scan waits for a missing or damaged segment, and then returns markers for the values that it cannot read.
    #[must_use]
    pub fn mark_lost_values(self) -> Self {
        let policy = ScanLossPolicy::default();
        let segment_reader = Arc::new(LostValueReader { segments: self.segment_reader, policy: policy.clone() });
        Self { segment_reader, loss_policy: Some(policy), ..self }
    }

    /// The first segment that this scan, and no checkpoint, has given up.
    pub fn find_lost_segment(&self) -> Option<SegmentName> {
        self.loss_policy.as_ref()?.find_lost_segment()
    }

    /// The end of the entries that were returned or skipped.
    pub fn get_head(&self) -> LogHead {
        self.head
    }

    /// Whether the head is the end of the filter. Otherwise a `None` was the end of the log.
    pub fn has_reached_end(&self) -> bool {
        self.has_reached_end || self.filter.end == Some(LogPoint::Position(self.head.position))
    }

    /// After a `None`, fails if that was the end of the log and not of the filter.
    pub fn require_end(&self) -> Result<(), StorageError> {
        let LogHead { position, time, .. } = self.head;
        Err(StorageError::InvalidArgument(match self.filter.end.filter(|_| !self.has_reached_end()) {
            None => return Ok(()),
            Some(LogPoint::Position(end)) => format!("position {end} is past the end of the log, position {position}"),
            Some(LogPoint::Time(end)) => format!(
                "the log has not passed time {} ms, so its state at that time is not final; \
                 it ends at time {} ms with position {position}, which can be used instead",
                end.0, time.0
            ),
        }))
    }

    /// The end of the regional log, if the scan has continued past it with writes that may be unacknowledged.
    pub fn get_unconfirmed_after(&self) -> Option<Position> {
        let Some(Source::Slots(scanner, _)) = &self.source else { return None };
        let first = scanner.scanner.get_zonal_run().first()?;
        Some(first.header.previous_position).filter(|after| *after < self.head.position)
    }

    /// The regional slot of the batch that [`Self::read_batch`] has just returned. `None` if it is from the archive.
    pub(crate) fn get_last_slot_number(&self) -> Option<SlotNumber> {
        let Some(Source::Slots(scanner, _)) = &self.source else { return None };
        scanner.last_slot_number
    }

    /// Batches of at least `step_bytes` in total, or all that remain.
    pub async fn read_step(&mut self, step_bytes: usize) -> Result<Vec<CommittedBatch>, StorageError> {
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        while byte_count < step_bytes
            && let Some(batch) = self.read_batch().await?
        {
            byte_count += batch.get_byte_count();
            batches.push(batch);
        }
        Ok(batches)
    }

    /// Returns `None` at the end of the filter or of the log. A later call continues the log, as does a call after
    /// [`StorageError::Unavailable`] or after this future was dropped.
    pub async fn read_batch(&mut self) -> Result<Option<CommittedBatch>, StorageError> {
        let mut missing_error = None;
        while !self.has_reached_end() && !self.has_reached_goal() {
            let batch = match self.read_from_source().await {
                Ok(Some(batch)) if batch.get_head().position <= self.head.position => continue,
                Ok(Some(batch)) => batch.copy_after(self.head.position),
                Ok(None) => break,
                Err(error) if let Some(name) = find_unreadable_segment(&error) => {
                    self.handle_unreadable_segment(name, error).await?;
                    continue;
                }
                Err(error @ (StorageError::Missing { .. } | StorageError::NotRetained { .. })) => {
                    // Garbage collection deletes nothing that a checkpoint needs which is read afterwards.
                    if matches!(error, StorageError::Missing { .. })
                        && missing_error.replace(error.clone()).is_some_and(|earlier| earlier == error)
                    {
                        return Err(error);
                    }
                    let newest = read_newest(&self.client).await?.record;
                    if newest.number == self.newest.number {
                        return Err(error);
                    }
                    (self.newest, self.source) = (Arc::new(newest), None);
                    continue;
                }
                Err(error) => return Err(error),
            };
            let batch = self.recover_values(batch).await?;
            self.has_reached_end = self.filter.end.is_some_and(|end| end.is_determined_by(&batch.get_head()));
            let batch = if let Some(end) = self.filter.end { batch.copy_until(end) } else { Some(batch) };
            return Ok(batch.inspect(|batch| self.head = batch.get_head()));
        }
        Ok(None)
    }

    async fn recover_values(&mut self, batch: CommittedBatch) -> Result<CommittedBatch, StorageError> {
        let Some(values) =
            self.recovered_values.as_ref().filter(|values| !self.keeps_references && values.has_markers(&batch.batch))
        else {
            return Ok(batch);
        };
        // After a failure or a cancellation, the next call opens the source at the head, and reads `batch` again.
        let source = self.source.take();
        let result = Box::pin(values.recover_batch(batch)).await;
        let batch = result.map_err(|error| StorageError::Unavailable(error.to_string()))?;
        self.source = source;
        Ok(batch)
    }

    /// Prepares the next attempt, or fails with `error`. The archive of a later checkpoint may have the values of `name`.
    async fn handle_unreadable_segment(&mut self, name: SegmentName, error: StorageError) -> Result<(), StorageError> {
        let newer = match read_newest(&self.client).await {
            Ok(newest) => Some(newest.record).filter(|record| record.number != self.newest.number),
            // No checkpoint follows one that is unreadable.
            Err(StorageError::Missing { .. } | StorageError::Damaged { .. }) => None,
            Err(error) => return Err(error),
        };
        match (newer, &self.loss_policy) {
            (Some(record), policy) => {
                policy.iter().for_each(ScanLossPolicy::restart_timeout);
                (self.newest, self.source) = (Arc::new(record), None);
            }
            (None, Some(policy)) => policy.wait_for_retry(&self.client, name).await?,
            (None, None) => return Err(error),
        }
        Ok(())
    }

    fn has_reached_goal(&self) -> bool {
        let goal = self.goal.clone().and_then(FutureExt::now_or_never).flatten();
        goal.is_some_and(|position| position <= self.head.position)
    }

    /// Advances the head past what the archive skips.
    async fn read_from_source(&mut self) -> Result<Option<CommittedBatch>, StorageError> {
        loop {
            match &mut self.source {
                None => self.source = Some(self.open_source()?),
                Some(Source::Slots(_, Some(end))) if self.head.position >= *end => self.source = None,
                Some(Source::Slots(scanner, _)) => return scanner.read_batch().await,
                Some(Source::Archive(scan)) => match scan.read_batch().await? {
                    Some((previous, batch)) => {
                        self.head = if previous.position >= self.head.position { previous } else { self.head };
                        return Ok(Some(batch));
                    }
                    None => (self.head, self.source) = (scan.get_end().unwrap_or(self.head), None),
                },
            }
        }
    }

    fn open_source(&self) -> Result<Source<B>, StorageError> {
        let (after, newest, history) = (self.head.position, &self.newest, &self.newest.history);
        newest.find_checkpoint(LogPoint::Position(after))?;
        let scan = ArchiveScan::new(self.reader.clone(), history.archive.iter_roots(), after, self.filter.clone());
        let (cursor, end) = match history.unarchived {
            _ if scan.get_end().is_some() => return Ok(Source::Archive(scan)),
            _ if after >= newest.cursor.head.position => {
                let archive_end = history.archive.get_end().filter(|end| end.position > newest.cursor.head.position);
                (LogCursor { head: archive_end.unwrap_or(newest.cursor.head), ..newest.cursor }, None)
            }
            Some(slots) if (slots.start.head.position..slots.end).contains(&after) => (slots.start, Some(slots.end)),
            _ => {
                let source = DecodeError::Malformed(format!("its archive lacks the entry after position {after}"));
                return Err(StorageError::Damaged { path: get_checkpoint_path(newest.number), source });
            }
        };
        let scanner = LogScanner::new(self.client.clone(), cursor, self.uncopied_batches);
        let keyspaces = if self.keeps_references { Some(Vec::new()) } else { self.filter.keyspaces.clone() };
        Ok(Source::Slots(Box::new(InliningScanner::new(scanner, self.segment_reader.clone(), after, keyspaces)), end))
    }
}

fn find_unreadable_segment(error: &StorageError) -> Option<SegmentName> {
    let (StorageError::Missing { path } | StorageError::Damaged { path, .. }) = error else { return None };
    SegmentName::parse_path(path)
}
