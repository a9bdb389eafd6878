//! The real storage engine on the simulated bucket: a bucket client, a table store and a spawner.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use futures::task::{FutureObj, Spawn, SpawnError};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use slotdb_checkpoint::{ArchiveConfig, ArchiveStore, CheckpointBucket, JobConfig, ListedObject, StorageError};
use slotdb_format::codec::DecodeError;
use slotdb_format::log::ZonalBucketId;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::store::{ObjectName, PutCondition, StoreRequest, StoreResponse, StoredObject};
use slotdb_format::time::Instant;
use slotdb_history::HistoryBucket;
use slotdb_lsm::compaction::TreeConfig;
use slotdb_lsm::table::{CacheConfig, MemoryTableStore, ReadPriority, TableError, TableName, TableStore};
use slotdb_mirror::MirrorBucket;

use crate::environment::{Command, CommandResult, join_zone_path, split_zone_path};

#[derive(Clone, Copy, Debug)]
pub struct EngineSettings {
    pub tree: TreeConfig,
    pub archive: ArchiveConfig,
    pub jobs: JobConfig,
    pub cache_bytes: u64,
    /// Whether a checkpoint's filters and hot blocks are loaded before the node gets it.
    pub is_warming: bool,
    /// A short page stands for large records.
    pub load_page_limit: usize,
    pub history_step_bytes: usize,
}

impl EngineSettings {
    /// With a cache of a few blocks, the metadata of a few tables is resident. A chunk has 8 blocks.
    pub fn get_cache_config(&self) -> CacheConfig {
        let resident_metadata_bytes = if self.cache_bytes == 0 { u64::MAX } else { self.cache_bytes / 8 };
        let page_bytes = self.tree.block_bytes.div_ceil(16) as u64;
        CacheConfig {
            resident_metadata_bytes,
            page_bytes,
            load_page_limit: self.load_page_limit,
            ..CacheConfig::new(self.cache_bytes)
        }
    }
}

/// Queues the commands of one node's tasks until its driver sends them.
#[derive(Clone, Default)]
pub struct BucketClient {
    commands: Arc<Mutex<Vec<QueuedCommand>>>,
    timers: Arc<Mutex<Timers>>,
    /// Changes the path of each command that is for the mirror or the third bucket.
    redirect_command: Option<fn(Command) -> Command>,
    /// A copy of each table that this client has tried to write and that has not been checked.
    pub written_tables: Arc<MemoryTableStore>,
}

#[derive(Default)]
struct Timers {
    now: Instant,
    pending: Vec<(Instant, oneshot::Sender<()>)>,
}

/// Queues the engine's parallel tasks until the node's task pool takes them.
#[derive(Default)]
pub struct TaskQueue(pub Mutex<Vec<FutureObj<'static, ()>>>);

type QueuedCommand = (Command, oneshot::Sender<CommandResult>);

impl BucketClient {
    pub fn to_mirror_client(&self) -> Self {
        Self { redirect_command: Some(Command::redirect_to_mirror), ..self.clone() }
    }

    pub fn to_third_client(&self) -> Self {
        Self { redirect_command: Some(Command::redirect_to_third_bucket), ..self.clone() }
    }

    pub fn take_commands(&self) -> Vec<QueuedCommand> {
        std::mem::take(&mut self.commands.lock())
    }

    /// Sets the clock that tasks read, and fires the timers that are due.
    pub fn advance_clock(&self, now: Instant) {
        let mut timers = self.timers.lock();
        timers.now = now;
        timers.pending.retain(|(due_at, sender)| *due_at > now && !sender.is_canceled());
    }

    pub fn find_next_timer(&self) -> Option<Instant> {
        self.timers.lock().pending.iter().filter(|(_, sender)| !sender.is_canceled()).map(|(due_at, _)| *due_at).min()
    }

    fn list_directory(
        &self,
        directory: String,
        start_after: Option<String>,
    ) -> impl Stream<Item = Result<ListedObject, StorageError>> {
        let result = self.execute_command(Command::List { directory, start_after });
        stream::once(result).flat_map(|result| {
            stream::iter(match result {
                Ok(CommandResult::Listed(objects)) => objects.into_iter().map(Ok).collect(),
                Ok(result) => unreachable!("a LIST returned {result:?}"),
                Err(error) => vec![Err(error)],
            })
        })
    }

    async fn execute_command(&self, command: Command) -> Result<CommandResult, StorageError> {
        let (sender, receiver) = oneshot::channel();
        self.commands.lock().push((self.redirect_command.unwrap_or(std::convert::identity)(command), sender));
        match receiver.await {
            Ok(CommandResult::Failed) | Err(_) => Err(StorageError::Unavailable("injected fault".to_owned())),
            Ok(result) => Ok(result),
        }
    }
}

impl CheckpointBucket for BucketClient {
    async fn get_object(&self, path: &str) -> Result<Option<StoredObject>, StorageError> {
        match self.execute_command(Command::Get { path: path.to_owned(), max_bytes: usize::MAX }).await? {
            CommandResult::Read(object) => Ok(object),
            result => unreachable!("a GET returned {result:?}"),
        }
    }

    async fn put_object(&self, path: &str, bytes: Bytes, condition: PutCondition) -> Result<(), StorageError> {
        match self.execute_command(Command::Put { path: path.to_owned(), bytes, condition }).await? {
            CommandResult::Done => Ok(()),
            CommandResult::ConditionFailed => Err(StorageError::ConditionFailed { path: path.to_owned() }),
            result => unreachable!("a PUT returned {result:?}"),
        }
    }

    fn list_objects(
        &self,
        directory: &str,
        start_after: Option<String>,
    ) -> impl Stream<Item = Result<ListedObject, StorageError>> {
        self.list_directory(directory.to_owned(), start_after)
    }

    async fn delete_objects(&self, paths: Vec<String>) -> Result<(), StorageError> {
        self.execute_command(Command::Delete { paths }).await.map(drop)
    }
}

/// One zonal bucket, as its collector sees it.
pub struct ZoneClient(pub BucketClient, pub ZonalBucketId);

impl CheckpointBucket for ZoneClient {
    async fn get_object(&self, path: &str) -> Result<Option<StoredObject>, StorageError> {
        self.0.get_object(&join_zone_path(self.1, path)).await
    }

    async fn put_object(&self, path: &str, bytes: Bytes, condition: PutCondition) -> Result<(), StorageError> {
        self.0.put_object(&join_zone_path(self.1, path), bytes, condition).await
    }

    fn list_objects(
        &self,
        directory: &str,
        start_after: Option<String>,
    ) -> impl Stream<Item = Result<ListedObject, StorageError>> {
        assert_eq!(start_after, None, "a directory bucket refuses start-after");
        self.0.list_directory(join_zone_path(self.1, directory), None).map_ok(|object| {
            let (_, path) = split_zone_path(&object.path).expect("the listing is of a zonal bucket");
            ListedObject { path: path.to_owned(), ..object }
        })
    }

    async fn delete_objects(&self, paths: Vec<String>) -> Result<(), StorageError> {
        self.0.delete_objects(paths.iter().map(|path| join_zone_path(self.1, path)).collect()).await
    }
}

impl ArchiveStore for BucketClient {
    fn read_range(&self, path: String, range: Range<u64>) -> BoxFuture<'static, Result<Bytes, StorageError>> {
        let client = self.clone();
        async move {
            let bytes = client.get_object(&path).await?.ok_or(StorageError::Missing { path })?.bytes;
            Ok(bytes.slice(bytes.len().min(range.start as usize)..bytes.len().min(range.end as usize)))
        }
        .boxed()
    }

    fn write_object(&self, path: String, chunks: Vec<Bytes>) -> BoxFuture<'static, Result<(), StorageError>> {
        let client = self.clone();
        async move { client.put_object(&path, chunks.concat().into(), PutCondition::Overwrite).await }.boxed()
    }
}

impl HistoryBucket for BucketClient {
    fn start_get(&self, path: String) -> BoxFuture<'static, Result<Option<StoredObject>, StorageError>> {
        let client = self.clone();
        async move { client.get_object(&path).await }.boxed()
    }

    fn start_zonal_get(&self, name: ObjectName) -> BoxFuture<'static, StoreResponse> {
        self.start_request(StoreRequest::Get(name))
    }

    fn read_clock(&self) -> Instant {
        self.timers.lock().now
    }

    /// The timer fires when its sender is dropped.
    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let ((sender, receiver), due_at) = (oneshot::channel(), self.read_clock() + duration);
        self.timers.lock().pending.push((due_at, sender));
        receiver.map(drop).boxed()
    }
}

impl MirrorBucket for BucketClient {
    fn start_request(&self, request: StoreRequest) -> BoxFuture<'static, StoreResponse> {
        let client = self.clone();
        async move { client.execute_command(request.into()).await.map_or(StoreResponse::Failed, Into::into) }.boxed()
    }
}

impl TableStore for BucketClient {
    fn get_range(
        &self,
        name: TableName,
        range: Range<u64>,
        _priority: ReadPriority,
    ) -> BoxFuture<'static, Result<Bytes, TableError>> {
        let client = self.clone();
        async move {
            let object = client.get_object(&name.to_string()).await.map_err(to_unavailable)?;
            let bytes = object.ok_or(TableError::Missing(name))?.bytes;
            if range.end > bytes.len() as u64 {
                return Err(TableError::Damaged(name, DecodeError::Truncated));
            }
            Ok(bytes.slice(range.start as usize..range.end as usize))
        }
        .boxed()
    }

    fn put(&self, name: TableName, chunks: Vec<Bytes>) -> BoxFuture<'static, Result<(), TableError>> {
        let (client, bytes) = (self.clone(), Bytes::from(chunks.concat()));
        self.written_tables.objects.lock().insert(name, bytes.clone());
        async move {
            match client.put_object(&name.to_string(), bytes, PutCondition::Overwrite).await {
                Err(StorageError::ConditionFailed { .. }) if is_planted(PlantedBug::IgnoreRejectedTablePut) => Ok(()),
                result => result.map_err(to_unavailable),
            }
        }
        .boxed()
    }
}

fn to_unavailable(error: impl ToString) -> TableError {
    TableError::Unavailable(error.to_string())
}

impl Spawn for TaskQueue {
    fn spawn_obj(&self, future: FutureObj<'static, ()>) -> Result<(), SpawnError> {
        self.0.lock().push(future);
        Ok(())
    }
}
