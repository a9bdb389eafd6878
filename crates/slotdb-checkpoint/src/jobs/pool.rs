//! Runs each job on the node with the fewest jobs, and repeats it if that node fails or is late.
//!
//! The attempts of one job race, and the first result cancels the others. The last attempt is on this node. Only
//! that one can fail the job, so a fault of another node costs time and causes no error.
//!
//! A slow store makes every job late, and repeats would slow it further. So one job of each kind at a time is repeated
//! for lateness. If its first attempt wins, that duration raises the threshold; otherwise its node is at fault.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Either, pending, select};
use futures::lock::{Mutex as AsyncMutex, MutexGuard};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use slotdb_format::codec::decode_value;
use slotdb_format::log::CommittedBatch;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Instant;
use slotdb_lsm::compaction::{MergeDispatcher, MergeJob, TableRun};
use slotdb_lsm::segments::inline_batches;
use slotdb_lsm::table::{ReadPriority, TableError};

use super::losses::FlushLossPolicy;
use super::message::{FlushJob, Job, JobOutput, JobResponse};
use super::slots::{JobKind, Node, SLOT_COUNTS, Slots, Ticket};
use super::{JobNetwork, JobWorker};
use crate::lost_values::LostValueReader;
use crate::ports::StorageError;

/// A job has up to this many attempts on other nodes.
const MAX_REMOTE_ATTEMPTS: usize = 2;
/// An attempt is overdue after this many times the longest of the last `MAX_DURATION_COUNT` jobs of its kind.
const OVERDUE_FACTOR: u32 = 3;
const MAX_DURATION_COUNT: usize = 16;
/// How often an attempt is checked, and so the least time after which it is repeated.
const CHECK_INTERVAL_MS: u64 = 1000;
/// Stands for the duration of a kind of job before the first has finished.
const INITIAL_DURATION_MS: u64 = 2 * CHECK_INTERVAL_MS;
/// A node gets no job for this long after a repeat on another node has succeeded in its place.
const SUSPENSION_MS: u64 = 30 * CHECK_INTERVAL_MS;

pub(crate) struct JobPool {
    pub worker: JobWorker,
    /// For the flushes on this node.
    pub segments: LostValueReader<FlushLossPolicy>,
    network: Option<Arc<dyn JobNetwork>>,
    pub(super) slots: Arc<Slots>,
    /// For each kind, held by the job that is being repeated for lateness.
    repeat_permits: [AsyncMutex<()>; 2],
    /// For each kind.
    recent_durations: Mutex<[VecDeque<Duration>; 2]>,
    /// The end of each suspension, by address.
    suspensions: Mutex<BTreeMap<String, Instant>>,
}

/// No later flush starts until it is dropped, so the next job of its range is first.
pub(super) struct FailedFlush {
    pub error: StorageError,
    _ticket: Ticket,
}

/// One job, between two of its attempts.
struct PendingJob<'a, E> {
    ticket: &'a Ticket,
    has_repeat_permit: bool,
    remote_job: &'a Job,
    /// Added to the penalty of every other node.
    remote_penalty: usize,
    /// The encoding of `remote_job`, once an attempt has needed it.
    request: Option<Bytes>,
    /// It is polled only once it has a slot.
    local_attempt: BoxFuture<'a, Result<JobOutput, E>>,
    tried_addresses: Vec<String>,
}

impl JobPool {
    pub fn new(worker: JobWorker, network: Option<Arc<dyn JobNetwork>>) -> Self {
        let policy = FlushLossPolicy::new(network.clone());
        Self {
            segments: LostValueReader { segments: worker.segment_reader.clone(), policy },
            worker,
            network,
            slots: Arc::default(),
            repeat_permits: Default::default(),
            recent_durations: Mutex::default(),
            suspensions: Mutex::default(),
        }
    }

    /// `batches` with their referenced values inline.
    pub async fn inline_batches(&self, batches: Vec<CommittedBatch>) -> Result<Vec<CommittedBatch>, StorageError> {
        Ok(inline_batches(&self.segments, &batches, ReadPriority::Background).await?)
    }

    /// Flushes get their slots in the order of the log. Unless a job `is_cheap_to_send`, it leaves this node only while
    /// that has no free slot.
    pub(super) fn dispatch_flush(
        self: Arc<Self>,
        job: FlushJob,
        is_cheap_to_send: bool,
    ) -> impl Future<Output = Result<JobOutput, FailedFlush>> + Send + 'static {
        let ticket = self.slots.create_ticket(JobKind::Flush, job.start.position.0);
        async move {
            let remote_job = Job::Flush(job.clone());
            let remote_penalty = if is_cheap_to_send { 0 } else { SLOT_COUNTS.iter().sum() };
            let local_attempt = self.worker.execute_flush(job, &self.segments).boxed();
            let result = self
                .run_job(PendingJob { remote_penalty, ..PendingJob::new(&ticket, &remote_job, local_attempt) })
                .await;
            result.map_err(|error| FailedFlush { error, _ticket: ticket })
        }
    }

    /// Starts the next attempt of `job`, and the later ones if it needs them.
    fn run_job<'a, E: Send + 'a>(&'a self, mut job: PendingJob<'a, E>) -> BoxFuture<'a, Result<JobOutput, E>> {
        Box::pin(async move {
            let (ticket, tried_addresses, remote_penalty) = (job.ticket, &job.tried_addresses, job.remote_penalty);
            let (kind, attempt_index) = (ticket.kind, tried_addresses.len());
            let slot = ticket.acquire_slot(|| self.list_nodes(remote_penalty, tried_addresses)).await;
            self.worker.counters.repeated_count.fetch_add(u64::from(attempt_index > 0), Relaxed);
            let Some(network) = self.network.as_deref() else { return job.local_attempt.await };
            let started_at = network.read_clock();
            let node = slot.node.clone();
            let record_duration = |output: &JobOutput| {
                let duration = network.read_clock() - started_at;
                let byte_count: u64 = output.run.iter().map(|(_, info)| info.byte_count).sum();
                tracing::debug!(?kind, node, attempt_index, ?duration, byte_count, "a job has finished");
                self.record_duration(kind, duration)
            };
            let Some(address) = slot.node.clone() else {
                return job.local_attempt.await.inspect(record_duration);
            };

            self.worker.counters.sent_count.fetch_add(1, Relaxed);
            let response =
                network.send_job(&address, job.request.get_or_insert_with(|| job.remote_job.encode()).clone());
            let attempt = pin!(async {
                let _slot = slot;
                decode_response(&address, response.await).inspect(record_duration)
            });
            let overdue = pin!(self.wait_for_repeat(network, (kind, attempt_index), &address, job.has_repeat_permit));
            let (late_attempt, permit) = match select(attempt, overdue).await {
                Either::Left((Some(output), _)) => return Ok(output),
                Either::Left((None, _)) => (None, None),
                Either::Right((permit, attempt)) => (Some(attempt), permit),
            };
            job.has_repeat_permit |= permit.is_some();
            let late_output = pin!(async {
                match futures::future::OptionFuture::from(late_attempt).await.flatten() {
                    Some(output) => output,
                    None => pending().await,
                }
            });
            job.tried_addresses.push(address.clone());
            match select(late_output, self.run_job(job)).await {
                Either::Left((output, _)) => Ok(output),
                Either::Right((result, _)) => result.inspect(|_| {
                    let resume_at = network.read_clock() + Duration::from_millis(SUSPENSION_MS);
                    self.suspensions.lock().insert(address.clone(), resume_at);
                }),
            }
        })
    }

    /// Returns once the leader no longer lists `address`, or the attempt there is overdue and may be repeated.
    /// A repeat gets twice the time, since the jobs may have become larger.
    async fn wait_for_repeat(
        &self,
        network: &dyn JobNetwork,
        (kind, attempt_index): (JobKind, usize),
        address: &str,
        has_permit: bool,
    ) -> Option<MutexGuard<'_, ()>> {
        if is_planted(PlantedBug::NeverRepeatJob) {
            return pending().await;
        }
        let started_at = network.read_clock();
        let is_overdue = || {
            let longest_duration = self.recent_durations.lock()[kind as usize].iter().max().copied();
            let duration = longest_duration.unwrap_or(Duration::from_millis(INITIAL_DURATION_MS));
            network.read_clock() - started_at >= duration * (OVERDUE_FACTOR << attempt_index)
        };
        loop {
            network.start_timer(Duration::from_millis(CHECK_INTERVAL_MS)).await;
            if !network.list_workers().iter().any(|worker| worker == address) || (has_permit && is_overdue()) {
                return None;
            }
            if !has_permit && is_overdue() {
                let permit = self.repeat_permits[kind as usize].lock().await;
                if self.suspensions.lock().contains_key(address) {
                    return None;
                } else if is_overdue() {
                    return Some(permit);
                }
            }
        }
    }

    fn record_duration(&self, kind: JobKind, duration: Duration) {
        let durations = &mut self.recent_durations.lock()[kind as usize];
        durations.push_front(duration);
        durations.truncate(MAX_DURATION_COUNT);
    }

    /// The nodes for an attempt in order of preference, each with its penalty. This node also writes the checkpoints,
    /// and the follower of the first rank must stay ready for a takeover.
    fn list_nodes(&self, remote_penalty: usize, tried_addresses: &[String]) -> Vec<(Node, usize)> {
        let is_remote_allowed = tried_addresses.len() < MAX_REMOTE_ATTEMPTS;
        let Some(network) = self.network.as_ref().filter(|_| is_remote_allowed) else { return vec![(None, 0)] };
        let (mut workers, now) = (network.list_workers().into_iter(), network.read_clock());
        let mut suspensions = self.suspensions.lock();
        suspensions.retain(|_, resume_at| *resume_at > now);
        let is_available = |address: &String| !tried_addresses.contains(address) && !suspensions.contains_key(address);
        let standby = workers.next().filter(is_available).map(|address| (Some(address), remote_penalty + 1));
        workers
            .rev()
            .filter(is_available)
            .map(|address| (Some(address), remote_penalty))
            .chain([(None, 0)])
            .chain(standby)
            .collect()
    }
}

impl MergeDispatcher for JobPool {
    fn get_node_count(&self) -> usize {
        self.list_nodes(0, &[]).len()
    }

    fn dispatch_merge(self: Arc<Self>, job: MergeJob) -> BoxFuture<'static, Result<TableRun, TableError>> {
        Box::pin(async move {
            let (ticket, remote_job) = (self.slots.create_ticket(JobKind::Merge, 0), Job::Merge(job.clone()));
            let local_attempt = self.worker.execute_merge(job).boxed();
            let job = PendingJob::new(&ticket, &remote_job, local_attempt);
            self.run_job(job).map_ok(|output| output.run).await
        })
    }
}

impl<'a, E> PendingJob<'a, E> {
    fn new(ticket: &'a Ticket, remote_job: &'a Job, local_attempt: BoxFuture<'a, Result<JobOutput, E>>) -> Self {
        Self {
            ticket,
            has_repeat_permit: false,
            remote_job,
            remote_penalty: 0,
            request: None,
            local_attempt,
            tried_addresses: Vec::new(),
        }
    }
}

fn decode_response(address: &str, response: Result<Bytes, String>) -> Option<JobOutput> {
    let result = response.and_then(|bytes| decode_value::<JobResponse>(&bytes).map_err(|error| error.to_string())?);
    result.inspect_err(|error| tracing::warn!(address, error, "a job failed on another node and is repeated")).ok()
}
