//! Divides the sealed layers after the parent checkpoint into ranges, and runs a flush job for each.
//!
//! A small range that starts at the parent needs no job: the checkpointer writes its rows with its own changes, so a small
//! load costs one table for each checkpoint. A job outlives checkpoints until one includes it, and holds back
//! `settled_below` meanwhile. A checkpoint includes only consecutive ranges, and each ends with a layer.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;

use futures::FutureExt;
use futures::future::{Either, MaybeDone, RemoteHandle, maybe_done, poll_fn, select};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use slotdb_format::ids::{CheckpointNumber, Position};
use slotdb_format::log::{CommittedBatch, LogHead};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_txn::SealedLayer;

use super::message::{FlushJob, JobOutput};
use super::pool::FailedFlush;
use super::{JobConfig, JobPool};
use crate::engine::create_tree_head;
use crate::ports::StorageError;
use crate::record::CheckpointRecord;

/// A range is large from this fraction of `flush_bytes`. Until the last one is, later layers may join it.
const MIN_JOB_DIVISOR: usize = 4;

/// Dropping it cancels its jobs.
pub(crate) struct FlushQueue {
    pub config: JobConfig,
    pub pool: Arc<JobPool>,
    pub mailbox: Arc<LayerMailbox>,
    /// In log order. Their ranges do not overlap.
    jobs: Vec<QueuedJob>,
    /// See [`JobConfig::max_parallel_state_bytes`].
    is_memory_low: bool,
}

/// Passes a node's sealed layers to a checkpoint that is being written, which starts their jobs.
#[derive(Default)]
pub struct LayerMailbox {
    layers: Mutex<Option<Vec<Arc<SealedLayer>>>>,
    newest_number: Mutex<CheckpointNumber>,
    waker: AtomicWaker,
}

/// The ranges of one checkpoint.
pub(crate) struct FlushPlan<'a> {
    /// At least one.
    pub layers: &'a [Arc<SealedLayer>],
    /// Those of the range that starts at the parent. Empty if a job has flushed that range.
    pub own_batches: Vec<CommittedBatch>,
    /// Those of the later ranges, oldest first.
    pub outputs: Vec<JobOutput>,
    /// The end of the last of `layers`.
    pub end: LogHead,
}

struct QueuedJob {
    start: Position,
    end: Position,
    generation: CheckpointNumber,
    task: MaybeDone<RemoteHandle<Result<JobOutput, FailedFlush>>>,
}

impl LayerMailbox {
    /// `layers` are all sealed layers of the node. They replace any that have not been taken.
    pub fn offer_layers(&self, layers: Vec<Arc<SealedLayer>>) {
        *self.layers.lock() = Some(layers);
        self.waker.wake();
    }

    /// `number` is that of a published checkpoint. A plan that starts from an earlier one ends.
    pub fn observe_checkpoint(&self, number: CheckpointNumber) {
        *self.newest_number.lock() = number;
        self.waker.wake();
    }

    async fn wait_for_checkpoint(&self, number: CheckpointNumber) {
        poll_fn(|context| {
            self.waker.register(context.waker());
            if *self.newest_number.lock() >= number { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    async fn take_layers(&self) -> Vec<Arc<SealedLayer>> {
        poll_fn(|context| {
            self.waker.register(context.waker());
            self.layers.lock().take().map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}

impl FlushQueue {
    pub fn new(config: JobConfig, pool: Arc<JobPool>) -> Self {
        Self { config, pool, mailbox: Arc::default(), jobs: Vec::new(), is_memory_low: false }
    }

    /// Starts the jobs that `layers` need, and selects the ranges of the checkpoint after `parent`, with at most
    /// `max_job_count` jobs. If the first range has a job, it waits for that. `None` if `parent` covers `layers`, or
    /// another writer publishes its successor meanwhile.
    pub async fn plan_checkpoint<'a>(
        &mut self,
        parent: &CheckpointRecord,
        layers: &'a [Arc<SealedLayer>],
        max_job_count: usize,
    ) -> Result<Option<FlushPlan<'a>>, StorageError> {
        let (parent_head, generation) = (parent.cursor.head, parent.number.next());
        // An earlier offer is superseded, and must not retain its layers.
        self.mailbox.layers.lock().take();
        let layers = skip_layers(layers, parent_head.position);
        if layers.is_empty() {
            return Ok(None);
        }
        self.discard_obsolete_jobs(parent, layers);
        let failed_jobs = Vec::from_iter(self.jobs.extract_if(.., |job| matches!(job.poll_result(), Some(Err(_)))));
        self.measure_memory(layers);
        let first_range = self.select_range(parent_head.position, layers);
        // Otherwise this node would transfer all values while it keeps up, and hold them in memory beside those of its jobs.
        // A job also needs a slot, so no other flush runs beside it while memory is low.
        let is_job = self.is_large(first_range) && (self.is_cheap_to_send(first_range) || self.is_memory_low);
        let own_layers = if is_job { &[] } else { first_range };
        let own_batches = collect_batches(own_layers, parent_head)?;
        let mut end = own_layers.last().map_or(parent_head, |layer| layer.get_cursor().head);
        self.start_jobs(end, generation, layers)?;
        // Their ranges have new jobs, which precede those of later ranges.
        drop(failed_jobs);
        if own_layers.is_empty() {
            let mut first_job = self.jobs.remove(0);
            let job_end = find_layer(layers, first_job.end).expect("a job ends with a layer").get_cursor().head;
            let mailbox = self.mailbox.clone();
            let superseded = pin!(mailbox.wait_for_checkpoint(generation));
            self.start_offered_jobs_until(job_end, generation, select(&mut first_job.task, superseded)).await;
            self.jobs.insert(0, first_job);
            match self.jobs[0].poll_result() {
                None => return Ok(None),
                Some(Err(failure)) => return Err(failure.error.clone()),
                Some(Ok(_)) => {}
            }
        }

        let mut outputs = Vec::new();
        for job in self.jobs.iter_mut().take(max_job_count.max(1)) {
            let is_next = job.start == end.position || is_planted(PlantedBug::PublishAfterFlushGap);
            let last_layer = find_layer(layers, job.end).filter(|_| is_next);
            if let Some((last_layer, Ok(output))) = last_layer.zip(job.poll_result()) {
                end = last_layer.get_cursor().head;
                outputs.push(output.clone());
            }
        }
        let layers = &layers[..layers.len() - skip_layers(layers, end.position).len()];
        Ok(Some(FlushPlan { layers, own_batches, outputs, end }))
    }

    /// Runs `work`, and meanwhile starts jobs of `generation` for the offered layers after `start`.
    pub async fn start_offered_jobs_until<T>(
        &mut self,
        start: LogHead,
        generation: CheckpointNumber,
        work: impl Future<Output = T>,
    ) -> T {
        let (mut work, mailbox) = (pin!(work), self.mailbox.clone());
        loop {
            match select(&mut work, pin!(mailbox.take_layers())).await {
                Either::Left((result, _)) => return result,
                // The layers may start at another writer's checkpoint. The next plan starts there too.
                Either::Right((layers, _)) => drop(self.start_jobs(start, generation, &layers)),
            }
        }
    }

    /// The lowest generation of the jobs that a checkpoint at `position` leaves to later ones.
    pub fn find_unsettled_generation(&self, position: Position) -> Option<CheckpointNumber> {
        let later_jobs = self.jobs.iter().filter(|job| job.start >= position);
        later_jobs.map(|job| job.generation).min().filter(|_| !is_planted(PlantedBug::CollectFlushJobOutput))
    }

    /// Another writer's checkpoint may have passed the start of a job, or allowed the deletion of its output.
    fn discard_obsolete_jobs(&mut self, parent: &CheckpointRecord, layers: &[Arc<SealedLayer>]) {
        self.jobs.retain(|job| {
            (job.start == parent.cursor.head.position || find_layer(layers, job.start).is_some())
                && find_layer(layers, job.end).is_some()
                && (job.generation >= parent.engine.settled_below || is_planted(PlantedBug::CollectFlushJobOutput))
        });
    }

    /// The layers of the range at `start`, which `layers` continue. Empty if a job starts there.
    fn select_range<'a>(&self, start: Position, layers: &'a [Arc<SealedLayer>]) -> &'a [Arc<SealedLayer>] {
        let next_job_start = self.jobs.iter().map(|job| job.start).find(|job_start| *job_start >= start);
        let (mut total_bytes, max_bytes) = (0, self.config.flush_bytes / if self.is_memory_low { 2 } else { 1 });
        let included = layers.iter().enumerate().take_while(|(index, layer)| {
            total_bytes += get_flush_bytes(layer);
            next_job_start.is_none_or(|job_start| layer.get_cursor().head.position <= job_start)
                && (*index == 0 || total_bytes <= max_bytes)
        });
        &layers[..included.count()]
    }

    fn is_large(&self, range: &[Arc<SealedLayer>]) -> bool {
        range.iter().map(get_flush_bytes).sum::<usize>() >= self.config.flush_bytes / MIN_JOB_DIVISOR
    }

    fn measure_memory(&mut self, layers: &[Arc<SealedLayer>]) {
        let state_bytes: usize = layers.iter().map(|layer| layer.get_memory_bytes()).sum();
        self.is_memory_low = state_bytes > self.config.max_parallel_state_bytes;
        self.pool.slots.set_memory_low(self.is_memory_low);
    }

    fn is_cheap_to_send(&self, range: &[Arc<SealedLayer>]) -> bool {
        let batches = range.iter().flat_map(|layer| layer.get_batches());
        let sent_bytes: usize = batches.map(CommittedBatch::get_byte_count).sum();
        let referenced_bytes: usize = range.iter().map(|layer| layer.get_referenced_bytes()).sum();
        sent_bytes * 100 <= (sent_bytes + referenced_bytes) * self.config.max_sent_percent
    }

    /// Starts a job for each range of `all_layers` after `start` that has none.
    fn start_jobs(
        &mut self,
        mut start: LogHead,
        generation: CheckpointNumber,
        all_layers: &[Arc<SealedLayer>],
    ) -> Result<(), StorageError> {
        self.measure_memory(all_layers);
        loop {
            let index = self.jobs.partition_point(|job| job.start < start.position);
            let layers = skip_layers(all_layers, start.position);
            let range = self.select_range(start.position, layers);
            let Some(last_layer) = range.last() else {
                let Some(last_layer) = self.jobs.get(index).and_then(|job| find_layer(layers, job.end)) else {
                    return Ok(());
                };
                start = last_layer.get_cursor().head;
                continue;
            };
            if range.len() == layers.len() && !self.is_large(range) {
                return Ok(());
            }
            let (batches, end) = (collect_batches(range, start)?, last_layer.get_cursor().head);
            let catalog = match layers.last() {
                Some(newest) if is_planted(PlantedBug::FlushJobUsesLaterTombstones) => newest.get_catalog(),
                _ => last_layer.get_catalog(),
            };
            let job = FlushJob { start, batches, head: create_tree_head(generation, end, &catalog, None) };
            let flush = self.pool.clone().dispatch_flush(job, self.is_cheap_to_send(range));
            let task = maybe_done(self.pool.worker.spawn_task(flush));
            self.jobs.insert(index, QueuedJob { start: start.position, end: end.position, generation, task });
            start = end;
        }
    }
}

impl QueuedJob {
    /// `None` while the job is running.
    fn poll_result(&mut self) -> Option<&Result<JobOutput, FailedFlush>> {
        (&mut self.task).now_or_never()?;
        Pin::new(&mut self.task).output_mut().map(|result| &*result)
    }
}

fn get_flush_bytes(layer: &Arc<SealedLayer>) -> usize {
    layer.get_memory_bytes() + layer.get_referenced_bytes()
}

/// The layers that have a position after `position`.
fn skip_layers(layers: &[Arc<SealedLayer>], position: Position) -> &[Arc<SealedLayer>] {
    &layers[layers.partition_point(|layer| layer.get_cursor().head.position <= position)..]
}

/// The layer that ends at `end`.
fn find_layer(layers: &[Arc<SealedLayer>], end: Position) -> Option<&Arc<SealedLayer>> {
    layers.iter().find(|layer| layer.get_cursor().head.position == end)
}

/// The batches of `layers` after `start`.
fn collect_batches(layers: &[Arc<SealedLayer>], start: LogHead) -> Result<Vec<CommittedBatch>, StorageError> {
    let end = layers.last().map_or(start, |layer| layer.get_cursor().head);
    let batches = layers.iter().flat_map(|layer| layer.get_batches());
    let batches: Vec<_> = batches.filter(|batch| batch.get_head().position > start.position).cloned().collect();
    match batches.iter().try_fold(start, |head, batch| batch.header.extends(&head).then(|| batch.get_head())) {
        Some(head) if head == end => Ok(batches),
        _ => Err(StorageError::InvalidArgument(format!(
            "the layers do not continue the log from position {} to position {}",
            start.position, end.position
        ))),
    }
}
