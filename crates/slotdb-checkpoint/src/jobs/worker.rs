//! Executes jobs on this node, for its own checkpointer or for another node's.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::FutureExt;
use futures::task::SpawnExt;
use slotdb_format::codec::encode_value;
use slotdb_format::wire::JobStatistics;
use slotdb_lsm::compaction::{MergeJob, RunWriter};
use slotdb_lsm::segments::{SegmentReader, inline_batches};
use slotdb_lsm::table::{ReadPriority, TableError};
use slotdb_txn::collect_table_rows;

use super::message::{FlushJob, Job, JobOutput, JobResponse};
use super::slots::SLOT_COUNTS;
use crate::archive::ArchiveWriter;
use crate::ports::StorageError;

/// A former checkpointer's jobs may still run beside those of its successor.
const MAX_RUNNING_JOBS: u64 = 2 * (SLOT_COUNTS[0] + SLOT_COUNTS[1]) as u64;

#[derive(Clone)]
pub struct JobWorker {
    pub(crate) run_writer: RunWriter,
    pub(crate) archive_writer: ArchiveWriter,
    pub(super) segment_reader: Arc<dyn SegmentReader>,
    pub(super) counters: Arc<JobCounters>,
    /// Flushes that share the link evenly finish together, and a checkpoint waits for the first. So they download in
    /// turn, and one uploads while the next downloads.
    download_lock: Arc<futures::lock::Mutex<()>>,
}

/// The fields of [`JobStatistics`].
#[derive(Debug, Default)]
pub struct JobCounters {
    pub running_count: AtomicU64,
    pub flush_count: AtomicU64,
    pub merge_count: AtomicU64,
    pub sent_count: AtomicU64,
    pub repeated_count: AtomicU64,
}

struct RunningJob<'a>(&'a JobCounters);

impl JobWorker {
    pub fn new(
        run_writer: RunWriter,
        archive_writer: ArchiveWriter,
        segment_reader: Arc<dyn SegmentReader>,
        counters: Arc<JobCounters>,
    ) -> Self {
        let archive_writer = archive_writer.with_job_memory(run_writer.get_job_memory().clone());
        Self { run_writer, archive_writer, segment_reader, counters, download_lock: Arc::default() }
    }

    /// Executes the job that another node has sent, on this worker's spawners. Dropping the future cancels it.
    pub async fn handle_request(&self, request: Bytes) -> Bytes {
        let worker = self.clone();
        // A panic would otherwise stop each node that repeats the job.
        let job = AssertUnwindSafe(async move { worker.execute_request(request).await }).catch_unwind();
        let response: JobResponse =
            self.spawn_task(job).await.unwrap_or_else(|_| Err("the job has panicked".to_owned()));
        encode_value(&response).into()
    }

    /// The response of a node that cannot start a job.
    pub fn encode_refusal(cause: &dyn std::fmt::Display) -> Bytes {
        encode_value(&JobResponse::Err(cause.to_string())).into()
    }

    async fn execute_request(&self, request: Bytes) -> JobResponse {
        if self.counters.running_count.load(Relaxed) >= MAX_RUNNING_JOBS {
            return Err(format!("the node already runs {MAX_RUNNING_JOBS} jobs"));
        }
        let job = Job::decode(&request).map_err(|error| format!("the job cannot be decoded: {error}"))?;
        drop(request);
        match job {
            Job::Flush(job) => self.execute_flush(job, &*self.segment_reader).await.map_err(|error| error.to_string()),
            Job::Merge(job) => self.execute_merge(job).await.map_err(|error| error.to_string()),
        }
    }

    pub(super) async fn execute_flush(
        &self,
        job: FlushJob,
        segments: &dyn SegmentReader,
    ) -> Result<JobOutput, StorageError> {
        let _running = RunningJob::start(&self.counters);
        let _reservation = self.run_writer.reserve_flush(&job.batches).await;
        let download_guard = self.download_lock.lock().await;
        let batches = inline_batches(segments, &job.batches, ReadPriority::Background).await?;
        drop((download_guard, job.batches));
        let write_run = async {
            let rows = collect_table_rows(batches.iter().map(|batch| &*batch.batch));
            Ok(self.run_writer.write_run(rows, job.head).await?)
        };
        let (spans, run) = futures::try_join!(self.archive_writer.write_batches(job.start, &batches), write_run)?;
        self.counters.flush_count.fetch_add(1, Relaxed);
        Ok(JobOutput { run, spans })
    }

    pub(super) async fn execute_merge(&self, job: MergeJob) -> Result<JobOutput, TableError> {
        let _running = RunningJob::start(&self.counters);
        let run = self.run_writer.execute_merge(job).await?;
        self.counters.merge_count.fetch_add(1, Relaxed);
        Ok(JobOutput { run, spans: Vec::new() })
    }

    /// Runs `task` on the spawner of flushes. Dropping the result cancels it.
    pub(super) fn spawn_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> futures::future::RemoteHandle<T> {
        let [spawner, _] = self.run_writer.get_spawners();
        spawner.spawn_with_handle(task).expect("a spawner accepts tasks as long as it exists")
    }
}

impl JobCounters {
    pub fn get_statistics(&self) -> JobStatistics {
        JobStatistics {
            running_count: self.running_count.load(Relaxed),
            flush_count: self.flush_count.load(Relaxed),
            merge_count: self.merge_count.load(Relaxed),
            sent_count: self.sent_count.load(Relaxed),
            repeated_count: self.repeated_count.load(Relaxed),
        }
    }
}

impl<'a> RunningJob<'a> {
    fn start(counters: &'a JobCounters) -> Self {
        counters.running_count.fetch_add(1, Relaxed);
        Self(counters)
    }
}

impl Drop for RunningJob<'_> {
    fn drop(&mut self) {
        self.0.running_count.fetch_sub(1, Relaxed);
    }
}
