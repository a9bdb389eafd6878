//! The node driver's interface to checkpoints: following them, writing them and reading history.
//!
//! One task follows the floor and hands each new checkpoint to the node once it is warm. Another
//! writes checkpoints while the node is the checkpointer, and others collect garbage behind it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use slotdb_checkpoint::{
    CheckpointRecord, Checkpointer, CollectionProgress, JobConfig, LayerMailbox, Publication, PurgeStage, Retention,
    SegmentFetcher, StorageError, read_floor, read_newest,
};
use slotdb_format::ids::Position;
use slotdb_format::log::{Batch, LogHead};
use slotdb_format::model::{QueryResult, ReadRequest, ReadResponse, RetentionStatus};
use slotdb_format::time::{KEY_WRITE_INTERVAL, Timestamp};
use slotdb_format::wire::{Refusal, RequestError};
use slotdb_history::{DEFAULT_STEP_BYTES, History, read_slot_step};
use slotdb_lsm::table::{TableCache, TableReader};
use slotdb_txn::{Catalog, Checkpoint, SealedLayer};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::background::BackgroundRuntime;
use crate::collection::{Publications, run_collector, run_zonal_collectors};
use crate::memory::MemoryAccount;
use crate::ownership::OwnedPrefix;
use crate::tables::DiskErasure;
use crate::{JobService, ObjectClient, StorageConfig, create_table_cache};

/// A node holds its memory layers until it sees their checkpoint, so it polls this often in each
/// interval between checkpoints, within `MIN_POLL_INTERVAL..=MAX_POLL_INTERVAL`.
const POLLS_PER_CHECKPOINT: u32 = 5;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A node that has applied nothing since the newest checkpoint waits for none, and makes one poll in this many.
const IDLE_POLL_DIVISOR: u64 = 10;
/// How long a checkpoint is warmed before the node gets it. What is still cold is loaded on demand.
const WARM_TIMEOUT: Duration = Duration::from_secs(5);
/// The same when the node cannot serve without the checkpoint.
const URGENT_WARM_TIMEOUT: Duration = Duration::from_secs(1);

/// Background work stops when the last clone is dropped.
#[derive(Clone)]
pub struct CheckpointService {
    shared: Arc<Shared>,
    _tasks: Arc<JoinSet<()>>,
}

/// What a node knows of the end of the log.
pub struct LogEnd {
    pub catalog: Arc<Catalog>,
    pub head: LogHead,
    /// The present log time, which is later than that of `head` while the log is idle.
    pub log_time: Timestamp,
}

struct Shared {
    client: ObjectClient,
    prefix: OwnedPrefix,
    cache: Arc<TableCache>,
    memory: MemoryAccount,
    history: History<ObjectClient>,
    jobs: Arc<JobService>,
    job_config: JobConfig,
    retention: Retention,
    newest: watch::Sender<Arc<CheckpointRecord>>,
    poll_requested: Notify,
    is_reload_requested: AtomicBool,
    applied_position: AtomicU64,
    pending_layers: Mutex<Vec<Arc<SealedLayer>>>,
    pinned_position: Mutex<Option<Position>>,
    /// Has the same layers, for a checkpoint that is being written.
    mailbox: Arc<LayerMailbox>,
    write_requested: Notify,
    stop_requested: Arc<Notify>,
    collected: watch::Sender<CollectionProgress>,
    /// See [`erase_purged_copies`].
    erasure_generation: Mutex<Option<u64>>,
    disk_erasure: DiskErasure,
    /// Why the latest attempt of that erasure has failed.
    erasure_error: Mutex<Option<String>>,
    /// When the latest read of the newest checkpoint by `read_current_history` started.
    refreshed_at: Mutex<Option<Instant>>,
}

impl CheckpointService {
    /// Opens the newest checkpoint. Each later one is passed to `on_checkpoint`, which must not block.
    pub async fn open(
        client: ObjectClient,
        config: StorageConfig,
        on_checkpoint: impl Fn(Checkpoint) + Send + Sync + 'static,
    ) -> Result<(Self, Checkpoint), StorageError> {
        let client = client.with_floor_interval().with_transfer_windows();
        let cache = create_table_cache(client.clone(), &config);
        let (prefix, newest) = futures::try_join!(OwnedPrefix::open(client.clone()), read_newest(&client))?;
        let record = newest.record;
        let reader = record.open_reader(&cache)?;
        cache.release_written_tables(&[], record.engine.settled_below);
        let checkpoint = record.to_checkpoint(reader.clone());

        let default_ms = u64::try_from(config.history_retention.as_millis()).unwrap_or(u64::MAX);
        let segment_fetcher = SegmentFetcher::new(Arc::new(client.clone()), config.get_segment_cache_bytes());
        let shared = Arc::new(Shared {
            memory: MemoryAccount::start(&config, cache.clone(), segment_fetcher.clone())?,
            history: History::new(client.clone(), cache.clone(), DEFAULT_STEP_BYTES)
                .with_segment_fetcher(segment_fetcher.clone()),
            jobs: Arc::new(JobService::new(client.clone(), cache.clone(), segment_fetcher, config.get_tree_config())),
            job_config: config.get_job_config(),
            client,
            prefix,
            cache,
            retention: Retention { default_ms, ..Retention::default() },
            newest: watch::Sender::new(Arc::new(record)),
            poll_requested: Notify::new(),
            is_reload_requested: AtomicBool::new(false),
            applied_position: AtomicU64::new(u64::MAX),
            pending_layers: Mutex::default(),
            pinned_position: Mutex::default(),
            mailbox: Arc::default(),
            write_requested: Notify::new(),
            stop_requested: Arc::default(),
            collected: watch::Sender::default(),
            erasure_generation: Mutex::default(),
            disk_erasure: DiskErasure::default(),
            erasure_error: Mutex::default(),
            refreshed_at: Default::default(),
        });
        shared.history.observe_checkpoint(shared.newest.borrow().clone());
        erase_purged_copies(&shared).await;
        warm_reader(&shared, &reader, URGENT_WARM_TIMEOUT).await;
        let (publication_sender, own) = watch::channel(None);
        let publications = Publications { own, newest: shared.newest.subscribe() };
        let mut tasks = JoinSet::new();
        tasks.spawn(follow_checkpoints(shared.clone(), reader, on_checkpoint));
        tasks.spawn(run_writer(shared.clone(), publication_sender));
        tasks.spawn(run_zonal_collectors(shared.client.clone(), publications.clone()));
        tasks.spawn(run_collector(
            shared.prefix.clone(),
            publications,
            shared.collected.clone(),
            shared.stop_requested.clone(),
        ));
        Ok((Self { shared, _tasks: Arc::new(tasks) }, checkpoint))
    }

    /// Handles `Output::WriteCheckpoint` without blocking. The layers are written over the newest
    /// published checkpoint.
    pub fn write_checkpoint(&self, layers: Vec<Arc<SealedLayer>>) {
        *self.shared.pending_layers.lock() = layers.clone();
        self.shared.mailbox.offer_layers(layers);
        self.shared.write_requested.notify_one();
    }

    /// Handles `Output::StopCheckpoints` without blocking.
    pub fn stop_checkpoints(&self) {
        self.shared.pending_layers.lock().clear();
        self.shared.mailbox.offer_layers(Vec::new());
        self.shared.stop_requested.notify_waiters();
    }

    /// Sets [`Checkpointer::pinned_position`]. Call it before [`Self::write_checkpoint`].
    pub fn pin_history(&self, position: Option<Position>) {
        *self.shared.pinned_position.lock() = position;
    }

    /// Completes once the prefix holds another database than when the service was opened. The node must then stop.
    pub fn wait_for_replacement(&self) -> impl Future<Output = ()> + use<> {
        self.shared.prefix.replacement.clone().cancelled_owned()
    }

    pub fn get_jobs(&self) -> &Arc<JobService> {
        &self.shared.jobs
    }

    pub fn get_table_cache(&self) -> &Arc<TableCache> {
        &self.shared.cache
    }

    pub fn get_segment_fetcher(&self) -> Arc<SegmentFetcher> {
        self.shared.history.get_segment_fetcher().clone()
    }

    pub fn get_newest_record(&self) -> Arc<CheckpointRecord> {
        self.shared.newest.borrow().clone()
    }

    /// Records how far the node has applied the log.
    pub fn record_position(&self, position: Position) {
        self.shared.applied_position.store(position.0, Ordering::Relaxed);
    }

    /// Records the unsaved state as a share of its limit, which sets the pace of this node's jobs.
    pub fn record_backlog(&self, backlog_share: f64) {
        self.shared.client.pace.record_backlog(backlog_share);
    }

    /// Records the size of the memory layers, to which the caches and the jobs yield.
    pub fn record_state_bytes(&self, byte_count: usize) {
        self.shared.memory.record_state(byte_count);
    }

    /// Handles `Output::ReloadCheckpoint` without blocking.
    pub fn reload_checkpoint(&self) {
        self.shared.is_reload_requested.store(true, Ordering::Relaxed);
        self.shared.poll_requested.notify_one();
    }

    /// See [`History::prepare_read`].
    pub async fn prepare_history_read(&self, request: &ReadRequest) {
        self.shared.history.prepare_read(request).await;
    }

    /// Handles `Output::ReadHistory`. The caller bounds the number of concurrent calls.
    pub async fn read_history(&self, request: ReadRequest) -> Result<ReadResponse, RequestError> {
        self.shared.history.execute_read(&request).await
    }

    /// As [`Self::read_history`], but refuses what the last purge or the retention at `end` gives up, even before a
    /// checkpoint has done so.
    pub async fn read_retained_history(
        &self,
        request: ReadRequest,
        end: &LogEnd,
    ) -> Result<ReadResponse, RequestError> {
        let history = &self.shared.history;
        history.observe_purge(end.catalog.get_purge_position()).await?;
        history.require_unexpired(&request, self.get_expiry_time(end), end.head).await?;
        self.read_history(request).await
    }

    /// As [`Self::read_retained_history`] at `request.min_position`, for a node that may have missed a purge.
    /// A finished read of the newest checkpoint serves every request that was received before it started.
    pub async fn read_current_history(
        &self,
        request: ReadRequest,
        received_at: Instant,
        end: &LogEnd,
    ) -> Result<ReadResponse, RequestError> {
        if *self.shared.refreshed_at.lock() <= Some(received_at) {
            let started_at = Instant::now();
            self.shared.history.observe_purge(Position(u64::MAX)).await?;
            let mut refreshed_at = self.shared.refreshed_at.lock();
            *refreshed_at = refreshed_at.max(Some(started_at));
        }
        self.shared.history.require_unexpired(&request, self.get_expiry_time(end), end.head).await?;
        self.read_history(request).await
    }

    fn get_expiry_time(&self, end: &LogEnd) -> Timestamp {
        self.shared.retention.get_expiry_time(&end.catalog, end.log_time)
    }

    /// The batch with the entry at `position`. The caller bounds the number of concurrent calls.
    pub async fn read_batch(&self, position: Position) -> Result<Arc<Batch>, RequestError> {
        self.shared.history.read_batch(position).await
    }

    /// The catalog at `position`. The caller bounds the number of concurrent calls.
    pub async fn read_catalog(&self, position: Position) -> Result<Arc<Catalog>, RequestError> {
        self.shared.history.read_catalog(position).await
    }

    /// Answers `Query::KeyErasure`. It is refused while only this node's disk cache keeps it from confirming that purge.
    pub async fn check_key_erasure(&self, position: Position) -> Result<ReadResponse, RequestError> {
        let finished_position = self.shared.newest.borrow().history.purge.finished_position;
        if let Some(error) = &*self.shared.erasure_error.lock()
            && self.get_cache_erased_position() < position
            && position <= finished_position
        {
            return Err(Refusal::Unavailable(format!("it cannot clear its disk cache: {error}")).into());
        }
        self.shared.history.check_key_erasure(position).await
    }

    fn get_cache_erased_position(&self) -> Position {
        Position(self.shared.erasure_generation.lock().unwrap_or(0) / 2)
    }

    /// Answers `Query::Retention` for a node whose log has `end`. The response has the present log time.
    pub async fn read_retention(&self, end: &LogEnd) -> Result<ReadResponse, RequestError> {
        let result = self.shared.history.measure_size().await;
        let (newest, size) = result.map_err(|error| Refusal::Unavailable(error.to_string()))?;
        let (head, purge, catalog) = (newest.cursor.head, newest.history.purge, &end.catalog);
        self.shared.history.observe_checkpoint(Arc::new(newest.clone()));
        // A damaged archive must not hide the progress of the purge that gives it up.
        let oldest = self.shared.history.find_oldest_head(self.get_expiry_time(end), end.head).await;
        let oldest = oldest.unwrap_or(newest.get_oldest_head());
        let status = RetentionStatus {
            history_ms: self.shared.retention.get_history_ms(catalog),
            idempotency_key_ms: catalog.get_idempotency_key_retention_ms(),
            oldest_position: oldest.position,
            oldest_time_ms: Some(oldest.time).filter(|_| oldest.position > Position(0)),
            archive_bytes: size.archive_bytes,
            checkpoint_count: newest.history.checkpoints.iter().filter(|older| older.number.0 > 0).count() as u64,
            checkpoint_bytes: size.table_bytes,
            purge_position: catalog.get_purge_position(),
            erased_position: purge.finished_position.min(self.get_cache_erased_position()),
        };
        Ok(ReadResponse {
            position: head.position,
            time: end.log_time,
            result: QueryResult::Retention(Box::new(status)),
        })
    }
}

async fn follow_checkpoints(shared: Arc<Shared>, mut reader: Arc<TableReader>, on_checkpoint: impl Fn(Checkpoint)) {
    let (mut moved_at, mut checkpoint_interval) = (Instant::now(), Duration::MAX);
    for poll_index in 0u64.. {
        let poll_interval = checkpoint_interval.max(moved_at.elapsed()) / POLLS_PER_CHECKPOINT;
        let request =
            timeout(poll_interval.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL), shared.poll_requested.notified()).await;
        shared.history.evict_unused();
        let is_idle = shared.applied_position.load(Ordering::Relaxed) == shared.newest.borrow().cursor.head.position.0;
        if is_idle && request.is_err() && reader.is_warm() && poll_index % IDLE_POLL_DIVISOR != 0 {
            continue;
        }
        let is_reload = shared.is_reload_requested.swap(false, Ordering::Relaxed);
        let has_moved = match open_newer_checkpoint(&shared).await {
            Ok(newer) => newer.map(|newer| reader = newer).is_some(),
            Err(error) => {
                tracing::warn!(%error, "cannot open the newest checkpoint");
                continue;
            }
        };
        erase_purged_copies(&shared).await;
        if has_moved {
            (moved_at, checkpoint_interval) = (Instant::now(), moved_at.elapsed());
        }
        if has_moved || !reader.is_warm() {
            warm_reader(&shared, &reader, if is_reload { URGENT_WARM_TIMEOUT } else { WARM_TIMEOUT }).await;
        }
        if has_moved || is_reload {
            let checkpoint = shared.newest.borrow().to_checkpoint(reader.clone());
            on_checkpoint(checkpoint);
        }
    }
}

/// Clears the caches twice for each purge. The first time is one checkpoint before the purge finishes, so that every
/// running node has cleared them by then. The second is after the old tables are deleted, and removes what running
/// reads have added. The generation is twice the purge's position, less 1 for the first time.
async fn erase_purged_copies(shared: &Shared) {
    let purge = shared.newest.borrow().history.purge;
    let generation = match purge.stage {
        PurgeStage::Collecting(_) => 2 * purge.position.0 - 1,
        _ => 2 * purge.finished_position.0,
    };
    // The disk cache gets generation 0 too: it may have that of another database, which this one can repeat.
    if Some(generation) > *shared.erasure_generation.lock() {
        shared.history.clear_caches();
        let store = shared.cache.get_store().clone();
        let result = shared.disk_erasure.run_erasure(generation, move || store.erase_copies(generation)).await;
        *shared.erasure_error.lock() = result.as_ref().err().map(ToString::to_string);
        match result {
            Ok(erased_generation) => *shared.erasure_generation.lock() = Some(erased_generation),
            Err(error) => tracing::warn!(%error, "cannot clear the disk cache for a purge"),
        }
    }
}

async fn open_newer_checkpoint(shared: &Shared) -> Result<Option<Arc<TableReader>>, StorageError> {
    let (floor, _) = read_floor(&shared.client).await?;
    let known_number = shared.newest.borrow().number;
    if floor.checkpoint_number == known_number {
        return Ok(None);
    }
    let record = Arc::new(read_newest(&shared.client).await?.record);
    // The numbers of a mirror or a restore start at random, so a later database in this prefix has no such successor.
    if record.number != known_number.next() {
        shared.prefix.require_ownership().await?;
    }
    if record.number <= known_number {
        return Ok(None);
    }
    let reader = record.open_reader(&shared.cache)?;
    shared.cache.release_written_tables(&record.engine.tables, record.engine.settled_below);
    shared.history.observe_checkpoint(record.clone());
    shared.mailbox.observe_checkpoint(record.number);
    shared.newest.send_replace(record);
    Ok(Some(reader))
}

async fn warm_reader(shared: &Shared, reader: &Arc<TableReader>, duration: Duration) {
    let scanned_keyspaces = shared.newest.borrow().catalog.list_scanned_keyspaces();
    if let Ok(Err(error)) = timeout(duration, reader.warm_caches(&scanned_keyspaces)).await {
        tracing::warn!(%error, "cannot warm a checkpoint");
    }
}

/// A node that is never the checkpointer starts no thread.
async fn run_writer(shared: Arc<Shared>, publications: watch::Sender<Option<Publication>>) {
    loop {
        shared.write_requested.notified().await;
        let writer = write_checkpoints(shared.clone(), publications.clone());
        tokio::select! {
            result = async { BackgroundRuntime::new("checkpoint", 1)?.run_task(writer).await } => {
                _ = result.inspect_err(|error| tracing::error!(%error, "the checkpoint writer stopped"));
            }
            () = shared.stop_requested.notified() => {}
        }
    }
}

/// Returns once another node has published a checkpoint and this one has nothing to write.
async fn write_checkpoints(
    shared: Arc<Shared>,
    publications: watch::Sender<Option<Publication>>,
) -> Result<(), StorageError> {
    let mut newest = shared.newest.subscribe();
    let mut checkpointer = Checkpointer::new(shared.jobs.get_worker()?, shared.jobs.get_network(), shared.retention);
    checkpointer.set_job_config(shared.job_config);
    checkpointer.set_mailbox(shared.mailbox.clone());
    let (mut own_number, mut unarchived) = (newest.borrow().number, newest.borrow().history.unarchived);
    loop {
        if let Some(unarchived) = unarchived {
            let step = read_slot_step(&shared.client, unarchived).await;
            checkpointer.slot_step = step.inspect_err(|error| tracing::warn!(%error, "cannot archive old slots")).ok();
        }
        let layers = std::mem::take(&mut *shared.pending_layers.lock());
        checkpointer.collected = *shared.collected.borrow();
        checkpointer.pinned_position = *shared.pinned_position.lock();
        let result = checkpointer.write_checkpoint(&shared.client, &layers).await;
        drop(layers);
        shared.poll_requested.notify_one();
        match result {
            Ok(None) => {}
            Ok(Some(publication)) => {
                let record = &publication.record;
                tracing::debug!(
                    number = record.number.0,
                    position = record.cursor.head.position.0,
                    "published a checkpoint"
                );
                (own_number, unarchived) = (record.number, record.history.unarchived);
                if let Err(error) = checkpointer.start_background_work(&shared.client, record).await {
                    tracing::warn!(%error, "a compaction or a purge failed and is retried");
                }
                publications.send_replace(Some(publication));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot write a checkpoint");
                // The next attempt may write the same checkpoint object and the floor.
                sleep(KEY_WRITE_INTERVAL).await;
            }
        }
        tokio::select! {
            biased;
            () = shared.write_requested.notified() => {}
            _ = newest.wait_for(|record| record.number > own_number) => return Ok(()),
        }
    }
}
