//! The asynchronous work of one node process: loads, reads, history, checkpoints and garbage collection.
//!
//! A task only waits for the store, so tasks run on the simulation's thread in a fixed order.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;

use futures::FutureExt;
use futures::executor::LocalPool;
use futures::future::{Either, LocalBoxFuture, RemoteHandle, select};
use futures::task::LocalSpawnExt;
use slotdb_checkpoint::{
    ArchiveWriter, CheckpointRecord, Checkpointer, CollectionProgress, Collector, JobCounters, JobWorker, LayerMailbox,
    Publication, Retention, SegmentFetcher, StorageError, ZonalCollector, read_newest,
};
use slotdb_cluster::wire::requests::{PeerRequest, PeerResponse, read_from_writer, search_copies};
use slotdb_cluster::{Input, ReadOutcome, VerdictJob};
use slotdb_format::ids::{ConnectionId, RequestId};
use slotdb_format::model::ReadRequest;
use slotdb_format::wire::{ClientResponse, Refusal};
use slotdb_history::{History, HistoryBucket};
use slotdb_lsm::LoadError;
use slotdb_lsm::compaction::RunWriter;
use slotdb_lsm::table::{MemoryTableStore, TableCache, TableCursor};
use slotdb_txn::SealedLayer;
use slotdb_txn::keyspace::{IDEMPOTENCY_KEYS, WRITERS};

use super::jobs::SimulatedJobNetwork;
use super::peer_requests::QueueingPeerClient;
use super::shared_cache::SimulatedCacheNetwork;
use super::storage::{BucketClient, EngineSettings, TaskQueue, ZoneClient};
use super::store_routes::StoreRoutes;
use crate::environment::{SocketId, ZONAL_BUCKET_IDS};
use crate::oracle::{CheckResult, fail};
use crate::workload::has_padding;

pub enum TaskResult {
    /// The scheduler has the result of a load.
    Wake,
    /// An operator's command has ended.
    Operator(super::OperatorCommand, Result<(), StorageError>),
    Input(Input),
    /// `None` if the request was cancelled.
    PeerResponse(SocketId, Option<PeerResponse>),
    Read(ReadOutcome),
    History(ConnectionId, ClientResponse),
    Verdict(ConnectionId, Result<ClientResponse, LoadError>),
}

enum Completion {
    Result(TaskResult),
    Opened(Result<Input, StorageError>),
    /// The last result is that of starting the background work.
    Written(Box<Checkpointer>, Result<Option<Box<Publication>>, StorageError>, Result<(), StorageError>),
    Published(Result<Input, StorageError>),
    Collected(Box<Collector>, Result<CollectionProgress, StorageError>),
    ZoneCollected(usize, Box<ZonalCollector>, Result<(), StorageError>),
}

pub struct Tasks {
    pool: LocalPool,
    completions: Rc<RefCell<VecDeque<Completion>>>,
    pub bucket: BucketClient,
    pub store_routes: StoreRoutes,
    pub peer_client: Arc<QueueingPeerClient>,
    pub cache: Arc<TableCache>,
    pub segments: Arc<SegmentFetcher>,
    history: Rc<History<BucketClient>>,
    /// `None` while a checkpoint is being written.
    checkpointer: Option<Box<Checkpointer>>,
    create_checkpointer: Box<dyn Fn() -> Box<Checkpointer>>,
    /// Dropping it cancels that checkpoint.
    checkpoint_task: Option<RemoteHandle<()>>,
    mailbox: Arc<LayerMailbox>,
    job_worker: JobWorker,
    pub job_counters: Arc<JobCounters>,
    pub engine_tasks: Arc<TaskQueue>,
    is_warming: bool,
    /// `None` while it runs. A new one then runs beside it, as that of another node would.
    collector: Option<Box<Collector>>,
    collected: CollectionProgress,
    /// For each of `ZONAL_BUCKET_IDS`; `None` while it runs. Empty in a database that never has zonal buckets.
    zonal_collectors: Vec<Option<ZonalCollector>>,
    is_opening: bool,
}

impl Tasks {
    pub fn new(settings: EngineSettings, retention: Retention, has_zones: bool, first_table_id: u128) -> Self {
        let (bucket, engine_tasks) = (BucketClient::default(), Arc::new(TaskQueue::default()));
        let cache = TableCache::with_config(Arc::new(bucket.clone()), settings.get_cache_config());
        cache.job_memory.set_limit(settings.cache_bytes);
        let spawners = [engine_tasks.clone() as _, engine_tasks.clone() as _];
        let run_writer = RunWriter::new(settings.tree, cache.clone(), spawners, first_table_id);
        let archive_writer =
            ArchiveWriter::new(settings.archive, Arc::new(bucket.clone()), engine_tasks.clone(), first_table_id);
        let peer_client: Arc<QueueingPeerClient> = Arc::default();
        let (clock, spawner) = (bucket.clone(), engine_tasks.clone());
        cache.set_network(Arc::new(SimulatedCacheNetwork { peer_client: peer_client.clone(), clock, spawner }));
        let segments = SegmentFetcher::new(Arc::new(bucket.clone()), settings.cache_bytes);
        let (client, clock) = (peer_client.clone(), bucket.clone());
        segments.set_peers(Box::new(move |name, range| {
            read_from_writer(&*client, name, range, |timeout| clock.start_timer(timeout))
        }));
        let (client, clock) = (peer_client.clone(), bucket.clone());
        segments.set_copy_search(Box::new(move |name, range| {
            search_copies(&*client, name, range, |timeout| clock.start_timer(timeout))
        }));
        let history = History::new(bucket.clone(), cache.clone(), settings.history_step_bytes);
        let mailbox = Arc::<LayerMailbox>::default();
        let job_counters = Arc::<JobCounters>::default();
        let job_worker = JobWorker::new(run_writer, archive_writer, segments.clone(), job_counters.clone());
        let network = Arc::new(SimulatedJobNetwork { peer_client: peer_client.clone(), clock: bucket.clone() });
        let (own_worker, own_mailbox) = (job_worker.clone(), mailbox.clone());
        let create_checkpointer = Box::new(move || {
            let mut checkpointer = Checkpointer::new(own_worker.clone(), Some(network.clone()), retention);
            checkpointer.set_job_config(settings.jobs);
            checkpointer.set_mailbox(own_mailbox.clone());
            Box::new(checkpointer)
        });
        Self {
            pool: LocalPool::new(),
            completions: Rc::default(),
            store_routes: StoreRoutes::new(bucket.clone(), peer_client.clone()),
            peer_client,
            job_worker,
            job_counters,
            history: Rc::new(history.with_segment_fetcher(segments.clone())),
            segments,
            bucket,
            cache,
            checkpointer: Some(create_checkpointer()),
            create_checkpointer,
            checkpoint_task: None,
            mailbox,
            engine_tasks,
            is_warming: settings.is_warming,
            collector: None,
            collected: CollectionProgress::default(),
            zonal_collectors: (ZONAL_BUCKET_IDS.into_iter().filter(|_| has_zones))
                .map(|bucket_id| Some(ZonalCollector::new(bucket_id)))
                .collect(),
            is_opening: false,
        }
    }

    pub fn start_task(&self, task: impl Future<Output = TaskResult> + 'static) {
        self.spawn_future(task.map(Completion::Result));
    }

    /// The future is dropped when the sender cancels.
    pub fn handle_peer_request(&self, request: PeerRequest) -> LocalBoxFuture<'static, PeerResponse> {
        match request {
            PeerRequest::Echo(bytes) => async { PeerResponse::Echo(bytes) }.boxed_local(),
            PeerRequest::Job(job) => {
                let worker = self.job_worker.clone();
                async move { PeerResponse::Job(worker.handle_request(job).await) }.boxed_local()
            }
            PeerRequest::Store(request) => {
                self.store_routes.execute_for_peer(request).map(PeerResponse::Store).boxed_local()
            }
            PeerRequest::ReadTable(request) => {
                let cache = self.cache.clone();
                async move { PeerResponse::Table(cache.serve_range(request).await) }.boxed_local()
            }
            PeerRequest::ReadSegment { name, range } => {
                std::future::ready(PeerResponse::Segment(self.segments.find_cached_range(name, range))).boxed_local()
            }
        }
    }

    /// For a task that has several results.
    pub fn create_result_sender(&self) -> impl Fn(TaskResult) + use<> {
        let completions = self.completions.clone();
        move |result| completions.borrow_mut().push_back(Completion::Result(result))
    }

    pub fn complete_verdict(&self, job: VerdictJob) {
        let history = self.history.clone();
        self.start_task(async move {
            let history = &history;
            let read_history = |request| async move { history.execute_read(&request).await };
            TaskResult::Verdict(job.get_connection_id(), job.execute(read_history, |_| false).await)
        });
    }

    /// A read that outlasts its timeout is cancelled, as in the real driver.
    pub fn read_history(&self, connection_id: ConnectionId, request_id: RequestId, request: ReadRequest) {
        let (history, timer) = (self.history.clone(), self.bucket.start_timer(request.timeouts.total));
        self.start_task(async move {
            let result = match select(pin!(history.execute_read(&request)), timer).await {
                Either::Left((result, _)) => result,
                Either::Right(_) => Err(Refusal::Unavailable("the read timed out".to_owned()).into()),
            };
            TaskResult::History(connection_id, ClientResponse::Read { request_id, result })
        });
    }

    /// Yields the newest checkpoint as [`Input::Checkpoint`], unless the store fails.
    pub fn open_checkpoint(&mut self) {
        if std::mem::replace(&mut self.is_opening, true) {
            return;
        }
        self.history.evict_unused();
        let (bucket, cache, is_warming) = (self.bucket.clone(), self.cache.clone(), self.is_warming);
        let history = self.history.clone();
        let task = async move {
            let record = Arc::new(read_newest(&bucket).await?.record);
            history.observe_checkpoint(record.clone());
            open_record(&record, &cache, is_warming).await
        };
        self.spawn_future(task.map(Completion::Opened));
    }

    /// Only starts flush jobs while an earlier checkpoint is being written.
    pub fn write_checkpoint(
        &mut self,
        layers: Vec<Arc<SealedLayer>>,
        pinned_position: Option<slotdb_format::ids::Position>,
    ) {
        let Some(mut checkpointer) = self.checkpointer.take() else { return self.mailbox.offer_layers(layers) };
        let bucket = self.bucket.clone();
        (checkpointer.collected, checkpointer.pinned_position) = (self.collected, pinned_position);
        let completions = self.completions.clone();
        let task = async move {
            let result = checkpointer.write_checkpoint(&bucket, &layers).await;
            let background_result = match &result {
                Ok(Some(publication)) => checkpointer.start_background_work(&bucket, &publication.record).await,
                _ => Ok(()),
            };
            let result = result.map(|publication| publication.map(Box::new));
            completions.borrow_mut().push_back(Completion::Written(checkpointer, result, background_result));
        };
        self.checkpoint_task = Some(self.pool.spawner().spawn_local_with_handle(task).expect("the pool exists"));
    }

    pub fn stop_checkpoints(&mut self) {
        (self.checkpoint_task, self.checkpointer) = (None, Some((self.create_checkpointer)()));
    }

    /// Runs the tasks until one has a result for the node or all wait for the store.
    pub fn poll_result(&mut self) -> CheckResult<Option<TaskResult>> {
        loop {
            self.pool.run_until_stalled();
            let engine_tasks = std::mem::take(&mut *self.engine_tasks.0.lock());
            if !engine_tasks.is_empty() {
                engine_tasks
                    .into_iter()
                    .for_each(|task| self.pool.spawner().spawn_local(task).expect("the pool exists"));
                continue;
            }
            let Some(completion) = self.completions.borrow_mut().pop_front() else { return Ok(None) };
            match self.handle_completion(completion) {
                Ok(Some(result)) => return Ok(Some(result)),
                // A task that garbage collection has overtaken finds its objects missing.
                Ok(None) | Err(StorageError::Missing { .. } | StorageError::Load(_)) => {}
                Err(StorageError::Unavailable(_) | StorageError::ConditionFailed { .. }) => {}
                Err(error) => fail!(NoCrash, "a checkpoint task failed in an intact bucket: {error}"),
            }
        }
    }

    fn handle_completion(&mut self, completion: Completion) -> Result<Option<TaskResult>, StorageError> {
        match completion {
            Completion::Result(result) => Ok(Some(result)),
            Completion::Opened(result) => {
                self.is_opening = false;
                Ok(Some(TaskResult::Input(result?)))
            }
            Completion::Written(checkpointer, result, background_result) => {
                self.checkpointer = Some(checkpointer);
                let Some(publication) = result? else {
                    self.open_checkpoint();
                    return Ok(None);
                };
                let (record, bucket, cache) = (publication.record.clone(), self.bucket.clone(), self.cache.clone());
                assert_no_row_in_verdicts(&record, &bucket.written_tables);
                self.collect_zones(&publication);
                let mut collector = self.collector.take().unwrap_or_default();
                self.spawn_future(async move {
                    let result = collector.collect_garbage(&bucket, &publication).await;
                    Completion::Collected(collector, result)
                });
                let is_warming = self.is_warming;
                self.spawn_future(async move { Completion::Published(open_record(&record, &cache, is_warming).await) });
                background_result.map(|()| None)
            }
            Completion::Published(result) => Ok(Some(TaskResult::Input(result?))),
            Completion::Collected(collector, result) => {
                self.collector = Some(collector);
                self.collected = std::cmp::max_by_key(self.collected, result?, |progress| progress.number);
                Ok(None)
            }
            Completion::ZoneCollected(index, collector, result) => {
                self.zonal_collectors[index] = Some(*collector);
                result.map(|()| None)
            }
        }
    }

    fn collect_zones(&mut self, publication: &Publication) {
        for (index, bucket_id) in ZONAL_BUCKET_IDS.into_iter().enumerate() {
            let Some(mut collector) = self.zonal_collectors.get_mut(index).and_then(Option::take) else { continue };
            let (zone, publication) = (ZoneClient(self.bucket.clone(), bucket_id), publication.clone());
            self.spawn_future(async move {
                let result = collector.collect_slots(&zone, &publication).await;
                Completion::ZoneCollected(index, Box::new(collector), result)
            });
        }
    }

    fn spawn_future(&self, task: impl Future<Output = Completion> + 'static) {
        let completions = self.completions.clone();
        let task = task.map(move |completion| completions.borrow_mut().push_back(completion));
        self.pool.spawner().spawn_local(task).expect("the pool outlives its spawner");
    }
}

async fn open_record(
    record: &CheckpointRecord,
    cache: &Arc<TableCache>,
    is_warming: bool,
) -> Result<Input, StorageError> {
    let reader = record.open_reader(cache)?;
    cache.release_written_tables(&record.engine.tables, record.engine.settled_below);
    if is_warming {
        // What is still cold is loaded on demand.
        reader.warm_caches(&record.catalog.list_scanned_keyspaces()).await.ok();
    }
    Ok(Input::Checkpoint(record.to_checkpoint(reader)))
}

/// Checks the tables of `record` that are in `written_tables`, and removes them from there.
fn assert_no_row_in_verdicts(record: &CheckpointRecord, written_tables: &Arc<MemoryTableStore>) {
    let mut tables = record.decode_manifest().expect("the engine encoded the manifest").runs.concat();
    tables.retain(|(name, _)| written_tables.objects.lock().contains_key(name));
    for table in tables {
        let mut cursor = TableCursor::new(written_tables.clone(), std::slice::from_ref(&table), None, None);
        while let Some(block) =
            cursor.read_block().now_or_never().expect("memory is ready").expect("the table is valid")
        {
            for index in
                block.indexes.filter(|index| [WRITERS, IDEMPOTENCY_KEYS].contains(&block.rows.get_keyspace(*index)))
            {
                assert!(!has_padding(block.rows.get_encoded_entry(index)), "verdicts in table {} hold a row", table.0);
            }
        }
        written_tables.objects.lock().remove(&table.0);
    }
}
