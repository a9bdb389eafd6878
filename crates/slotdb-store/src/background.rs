//! Threads for work that must never delay a commit.

use std::future::Future;
use std::sync::Arc;

use futures::task::{FutureObj, Spawn, SpawnError};
use slotdb_checkpoint::{
    ArchiveConfig, ArchiveStore, ArchiveWriter, Checkpointer, Engine, JobCounters, JobWorker, Retention,
    SegmentFetcher, StorageError,
};
use slotdb_lsm::compaction::{Spawner, TreeConfig, TreeWriter};
use slotdb_lsm::segments::SegmentReader;
use slotdb_lsm::table::TableCache;
use tokio::runtime::{Builder, Runtime};
use tokio_util::task::AbortOnDropHandle;

/// For checkpoints, and as many for compactions.
const MAX_ENGINE_THREADS: usize = 8;

/// An engine with threads of its own, which end when it is dropped.
pub fn start_engine(cache: Arc<TableCache>, config: TreeConfig) -> Result<Engine, StorageError> {
    start_limited_engine(cache, config, 1)
}

/// As [`start_engine`], with one flush thread and one compaction thread for each `cores_per_thread` cores.
pub(crate) fn start_limited_engine(
    cache: Arc<TableCache>,
    config: TreeConfig,
    cores_per_thread: usize,
) -> Result<Engine, StorageError> {
    let start_pool = |thread_name| start_limited_threads(thread_name, cores_per_thread);
    let spawners = [start_pool("flush")?, start_pool("compaction")?];
    Ok(Engine::new(TreeWriter::new(config, cache, spawners, rand::random())))
}

/// A worker that archives to `store`, on the threads of `engine`.
pub fn create_worker(
    engine: &Engine,
    store: Arc<dyn ArchiveStore>,
    config: ArchiveConfig,
    segment_reader: Arc<dyn SegmentReader>,
    counters: Arc<JobCounters>,
) -> JobWorker {
    let [spawner, _] = engine.get_spawners();
    JobWorker::new(
        engine.get_run_writer().clone(),
        ArchiveWriter::new(config, store, spawner, rand::random()),
        segment_reader,
        counters,
    )
}

/// A checkpointer without other nodes that archives to `store`, on the threads of `engine`.
pub fn start_checkpointer(
    engine: Engine,
    store: Arc<dyn ArchiveStore>,
    config: ArchiveConfig,
    retention: Retention,
) -> Checkpointer {
    let segments = SegmentFetcher::new(store.clone(), 0);
    Checkpointer::new(create_worker(&engine, store, config, segments, Arc::default()), None, retention)
}

/// The threads end when the last clone of the result is dropped.
pub fn start_threads(thread_name: &str) -> Result<Spawner, StorageError> {
    start_limited_threads(thread_name, 1)
}

fn start_limited_threads(thread_name: &str, cores_per_thread: usize) -> Result<Spawner, StorageError> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let thread_count = (core_count / cores_per_thread).clamp(2, MAX_ENGINE_THREADS);
    Ok(Arc::new(BackgroundRuntime::new(thread_name, thread_count)?))
}

/// A Tokio runtime whose threads have a low scheduling priority. Dropping it cancels its tasks
/// without blocking.
pub(crate) struct BackgroundRuntime(Option<Runtime>);

impl BackgroundRuntime {
    pub fn new(thread_name: &str, thread_count: usize) -> Result<Self, StorageError> {
        let mut builder = Builder::new_multi_thread();
        builder
            .worker_threads(thread_count)
            .thread_name(thread_name)
            .on_thread_start(lower_thread_priority)
            .enable_time();
        let runtime =
            builder.build().map_err(|error| StorageError::Engine(format!("cannot start threads: {error}")))?;
        Ok(Self(Some(runtime)))
    }

    /// Dropping the returned future cancels `task`.
    pub async fn run_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = Result<T, StorageError>> + Send + 'static,
    ) -> Result<T, StorageError> {
        let runtime = self.0.as_ref().expect("the runtime has not been stopped");
        AbortOnDropHandle::new(runtime.spawn(task)).await.map_err(|error| StorageError::Engine(error.to_string()))?
    }
}

impl Spawn for BackgroundRuntime {
    fn spawn_obj(&self, future: FutureObj<'static, ()>) -> Result<(), SpawnError> {
        self.0.as_ref().ok_or(SpawnError::shutdown())?.spawn(future);
        Ok(())
    }
}

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

/// At nice level 5 a thread gets about a third of the share of a normal one, so it yields a busy
/// core but is not starved. Only Linux has a nice level for each thread.
fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::setpriority_process(Some(rustix::thread::gettid()), 5) {
        tracing::debug!(%error, "cannot lower the priority of a background thread");
    }
}
