//! Replaces the references in the batches of a scan of the slots by their values.
//!
//! A busy log references a new segment in almost every batch, so the scan reads ahead while a batch waits for its values.
//! It does not while no batch has a reference.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;

use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use slotdb_checkpoint::StorageError;
use slotdb_format::ids::{KeyspaceId, Position, SlotNumber};
use slotdb_format::log::CommittedBatch;
use slotdb_lsm::segments::{SegmentReader, inline_batches};
use slotdb_lsm::table::ReadPriority;

use crate::log_scan::LogScanner;
use crate::ports::HistoryBucket;

const MAX_QUEUED_BATCHES: usize = 256;
/// Of entries and their values.
const MAX_QUEUED_BYTES: usize = 32 << 20;

pub(crate) struct InliningScanner<B> {
    pub scanner: LogScanner<B>,
    reader: Arc<dyn SegmentReader>,
    /// Batches up to this position are skipped.
    after: Position,
    /// See [`slotdb_checkpoint::BatchFilter::keyspaces`]. A batch that has no reference in any of them is left as it is.
    keyspaces: Option<Vec<KeyspaceId>>,
    queue: VecDeque<QueuedBatch>,
    queued_bytes: usize,
    /// What `scanner` has returned after the batches of `queue`, other than a batch.
    end: Option<Result<(), StorageError>>,
    /// That of the batch that was returned last.
    pub last_slot_number: Option<SlotNumber>,
}

struct QueuedBatch {
    logged: CommittedBatch,
    slot_number: Option<SlotNumber>,
    inlined: MaybeDone<BoxFuture<'static, Result<CommittedBatch, StorageError>>>,
}

impl<B: HistoryBucket> InliningScanner<B> {
    pub fn new(
        scanner: LogScanner<B>,
        reader: Arc<dyn SegmentReader>,
        after: Position,
        keyspaces: Option<Vec<KeyspaceId>>,
    ) -> Self {
        let (queue, queued_bytes) = Default::default();
        Self { scanner, reader, after, keyspaces, queue, queued_bytes, end: None, last_slot_number: None }
    }

    /// As [`LogScanner::read_batch`]. A segment that has been collected is [`StorageError::Missing`].
    pub async fn read_batch(&mut self) -> Result<Option<CommittedBatch>, StorageError> {
        loop {
            if self.queue.is_empty()
                && let Some(end) = self.end.take()
            {
                return end.map(|()| None);
            }
            match self.wait_for_progress().await {
                None => return self.take_first().map(Some),
                Some(Ok(Some(batch))) if batch.get_head().position <= self.after => {}
                Some(Ok(Some(batch))) if self.queue.is_empty() && !self.needs_values(&batch) => {
                    self.last_slot_number = self.scanner.get_last_slot_number();
                    return Ok(Some(batch));
                }
                Some(Ok(Some(logged))) => {
                    self.queued_bytes += count_bytes(&logged);
                    let (inlined, slot_number) = (self.start_inlining(&logged), self.scanner.get_last_slot_number());
                    self.queue.push_back(QueuedBatch { logged, slot_number, inlined });
                }
                Some(result) => self.end = Some(result.map(drop)),
            }
        }
    }

    /// The next result of the scanner, or `None` once the first queued batch is ready.
    async fn wait_for_progress(&mut self) -> Option<Result<Option<CommittedBatch>, StorageError>> {
        let may_read =
            self.end.is_none() && self.queue.len() < MAX_QUEUED_BATCHES && self.queued_bytes < MAX_QUEUED_BYTES;
        let mut read = pin!(self.scanner.read_batch());
        poll_fn(|context| {
            // Every batch that is ready joins the queue first, so that its requests overlap the wait for earlier ones.
            if may_read && let Poll::Ready(result) = read.as_mut().poll(context) {
                return Poll::Ready(Some(result.map(|sealed| sealed.as_ref().map(Into::into))));
            }
            let mut results = self.queue.iter_mut().map(|queued| queued.inlined.poll_unpin(context));
            let first_result = results.next().unwrap_or(Poll::Pending);
            if first_result.is_pending() {
                results.for_each(drop);
            }
            first_result.map(|()| None)
        })
        .await
    }

    /// After an error the batch stays first, and the next call reads its values again.
    fn take_first(&mut self) -> Result<CommittedBatch, StorageError> {
        let mut first = self.queue.pop_front().expect("a batch is ready");
        let result = Pin::new(&mut first.inlined).take_output().expect("its future has ended");
        if result.is_ok() {
            self.queued_bytes -= count_bytes(&first.logged);
            self.last_slot_number = first.slot_number;
        } else {
            self.queue.push_front(QueuedBatch { inlined: self.start_inlining(&first.logged), ..first });
        }
        result
    }

    fn needs_values(&self, batch: &CommittedBatch) -> bool {
        let entries = &batch.batch.entries;
        entries.has_references()
            && self.keyspaces.as_ref().is_none_or(|keyspaces| {
                entries.get_effect_locations().iter().enumerate().any(|(effect_index, location)| {
                    keyspaces.contains(&location.keyspace) && entries.get_effect(effect_index).get_reference().is_some()
                })
            })
    }

    fn start_inlining(
        &self,
        batch: &CommittedBatch,
    ) -> MaybeDone<BoxFuture<'static, Result<CommittedBatch, StorageError>>> {
        if !self.needs_values(batch) {
            return MaybeDone::Done(Ok(batch.clone()));
        }
        let (reader, batches) = (self.reader.clone(), [batch.clone()]);
        maybe_done(async move { Ok(inline_batches(&*reader, &batches, ReadPriority::Bulk).await?.remove(0)) }.boxed())
    }
}

fn count_bytes(batch: &CommittedBatch) -> usize {
    batch.get_byte_count() + batch.batch.entries.get_referenced_bytes()
}
