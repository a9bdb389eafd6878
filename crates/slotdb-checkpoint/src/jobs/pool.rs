//! Runs each job on the node with the fewest jobs, and repeats it if that node fails or is late.
//!
//! The attempts of one job race, and the first result cancels the others. The last attempt is on this node. Only
//! that one can fail the job, so a fault of another node costs time and causes no error.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Either, pending, select};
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
use super::slots::{JobKind, Node, SLOT_COUNTS, Slots};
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
    pub(super) slots: Slots,
    job_count: AtomicU64,
    /// For each kind.
    recent_durations: Mutex<[VecDeque<Duration>; 2]>,
    /// The end of each suspension, by address.
    suspensions: Mutex<BTreeMap<String, Instant>>,
}

/// One job, between two of its attempts.
struct PendingJob<'a, E> {
    kind: JobKind,
    number: u64,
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
            slots: Slots::default(),
            job_count: AtomicU64::new(0),
            recent_durations: Mutex::default(),
            suspensions: Mutex::default(),
        }
    }

    /// `batches` with their referenced values inline.
    pub async fn inline_batches(&self, batches: Vec<CommittedBatch>) -> Result<Vec<CommittedBatch>, StorageError> {
        Ok(inline_batches(&self.segments, &batches, ReadPriority::Background).await?)
    }

    /// Jobs get their slots in the order of the calls. Unless a job `is_cheap_to_send`, it leaves this node only while
    /// that has no free slot.
    pub(super) fn dispatch_flush(
        self: Arc<Self>,
        job: FlushJob,
        is_cheap_to_send: bool,
    ) -> impl Future<Output = Result<JobOutput, StorageError>> + Send + 'static {
        let number = self.job_count.fetch_add(1, Relaxed);
        async move {
            let remote_job = Job::Flush(job.clone());
            let remote_penalty = if is_cheap_to_send { 0 } else { SLOT_COUNTS.iter().sum() };
            let local_attempt = self.worker.execute_flush(job, &self.segments).boxed();
            let job = PendingJob::new(JobKind::Flush, number, &remote_job, local_attempt);
            self.run_job(PendingJob { remote_penalty, ..job }).await
        }
    }

    /// Starts the next attempt of `job`, and the later ones if it needs them.
    fn run_job<'a, E: Send + 'a>(&'a self, mut job: PendingJob<'a, E>) -> BoxFuture<'a, Result<JobOutput, E>> {
        Box::pin(async move {
            let (kind, attempt_index, tried_addresses) = (job.kind, job.tried_addresses.len(), &job.tried_addresses);
            let remote_penalty = job.remote_penalty;
            let slot = self.slots.acquire_slot(kind, job.number, || self.list_nodes(remote_penalty, tried_addresses));
            let slot = slot.await;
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
            let overdue = pin!(self.wait_until_overdue(network, kind, attempt_index, &address));
            let late_attempt = match select(attempt, overdue).await {
                Either::Left((Some(output), _)) => return Ok(output),
                Either::Left((None, _)) => None,
                Either::Right(((), attempt)) => Some(attempt),
            };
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

    /// Returns once the attempt on `address` is overdue, or the leader no longer lists that node.
    /// A repeat gets twice the time, since the jobs may have become larger.
    async fn wait_until_overdue(&self, network: &dyn JobNetwork, kind: JobKind, attempt_index: usize, address: &str) {
        let started_at = network.read_clock();
        loop {
            network.start_timer(Duration::from_millis(CHECK_INTERVAL_MS)).await;
            let longest_duration = self.recent_durations.lock()[kind as usize].iter().max().copied();
            let duration = longest_duration.unwrap_or(Duration::from_millis(INITIAL_DURATION_MS));
            let is_overdue = network.read_clock() - started_at >= duration * (OVERDUE_FACTOR << attempt_index)
                || !network.list_workers().iter().any(|worker| worker == address);
            if is_overdue && !is_planted(PlantedBug::NeverRepeatJob) {
                return;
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
            let (number, remote_job) = (self.job_count.fetch_add(1, Relaxed), Job::Merge(job.clone()));
            let local_attempt = self.worker.execute_merge(job).boxed();
            let job = PendingJob::new(JobKind::Merge, number, &remote_job, local_attempt);
            self.run_job(job).map_ok(|output| output.run).await
        })
    }
}

impl<'a, E> PendingJob<'a, E> {
    fn new(
        kind: JobKind,
        number: u64,
        remote_job: &'a Job,
        local_attempt: BoxFuture<'a, Result<JobOutput, E>>,
    ) -> Self {
        Self { kind, number, remote_job, remote_penalty: 0, request: None, local_attempt, tried_addresses: Vec::new() }
    }
}

fn decode_response(address: &str, response: Result<Bytes, String>) -> Option<JobOutput> {
    let result = response.and_then(|bytes| decode_value::<JobResponse>(&bytes).map_err(|error| error.to_string())?);
    result.inspect_err(|error| tracing::warn!(address, error, "a job failed on another node and is repeated")).ok()
}
