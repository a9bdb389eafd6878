//! The object store as checkpoints, tables and log scans use it. Transient errors are retried, and
//! requests slow down while the store throttles.
//!
//! Every request runs on the runtime that created the client. A connection's task stays on the
//! runtime that opened it, so a request from a low-priority thread would otherwise leave a slow
//! connection in the pool that reads share.

use std::collections::HashSet;
use std::future::Future;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutPayload};
use slotdb_checkpoint::{CheckpointBucket, ListedObject, StorageError};
use slotdb_format::log::{Floor, ZonalBucketId};
use slotdb_format::store::{
    INBOX_DIRECTORY, ObjectName, PutCondition, StoreRequest, StoreResponse, StoredObject, ZONAL_BUCKET_DIRECTORY,
};
use slotdb_format::time::KEY_WRITE_INTERVAL;
use slotdb_mirror::MirrorBucket;
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::{Mutex, Semaphore};
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::bucket::counters::RequestCounters;
use crate::bucket::pacing::{MIN_WINDOW_UPLOAD_BYTES, Pace};
use crate::bucket::rate_limits::{RateLimits, RequestClass};
use crate::bucket::retry::{Access, Backoff, attempt_put, retry_transient_errors};
use crate::bucket::{parse_inbox_path, to_stored_object};
use crate::deletion::{DELETION_DURATION, DeletionLimiter, delete_paths};
use crate::hedge::GetHedger;
use crate::read_budgets::ReadBudgets;
use crate::transfer_window::TransferWindows;
use crate::zonal::{ZonalBuckets, parse_url_path};
use crate::{Bucket, BucketError};

const ABORT_LIST_DIRECTORY: &str = "aborts";
/// For all scans of the log together. Each GET needs a connection, and hundreds of reads may scan at once.
const MAX_SCAN_REQUESTS: usize = 512;

#[derive(Clone, Debug)]
pub struct ObjectClient {
    store: Arc<dyn ObjectStore>,
    runtime: Handle,
    read_budgets: Arc<ReadBudgets>,
    pub(crate) scan_permits: Arc<Semaphore>,
    hedger: Arc<GetHedger>,
    rate_limits: Arc<RateLimits>,
    deletion_limiter: Arc<DeletionLimiter>,
    pub(crate) counters: Arc<RequestCounters>,
    /// Without it, every request to a zonal bucket fails.
    zonal_buckets: Option<ZonalBuckets>,
    /// See [`Self::ignore_zonal_buckets`].
    pub is_regional_only: bool,
    /// If set, when the floor may next be written.
    floor_due_at: Option<Arc<Mutex<Instant>>>,
    /// Without them, background transfers may take the whole link.
    pub(crate) transfer_windows: Option<Arc<TransferWindows>>,
    pub(crate) pace: Pace,
    /// See [`Self::with_substitute_floor`].
    substitute_floor: Option<Floor>,
}

impl ObjectClient {
    /// Must be called within a Tokio runtime.
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self {
            store,
            runtime: Handle::current(),
            read_budgets: Arc::default(),
            scan_permits: Arc::new(Semaphore::new(MAX_SCAN_REQUESTS)),
            hedger: Arc::default(),
            rate_limits: Arc::default(),
            deletion_limiter: Arc::default(),
            counters: Arc::default(),
            zonal_buckets: None,
            is_regional_only: false,
            floor_due_at: None,
            transfer_windows: None,
            pace: Pace::default(),
            substitute_floor: None,
        }
    }

    /// Like [`Self::new`], but its background work also yields to the log requests of `bucket`, and it reaches the
    /// database's zonal buckets.
    pub fn from_bucket(bucket: &Bucket) -> Self {
        let zonal_buckets = Some(ZonalBuckets::new(bucket.clone()));
        let (rate_limits, counters) = (bucket.rate_limits.clone(), bucket.counters.clone());
        let (deletion_limiter, pace) = (bucket.deletion_limiter.clone(), bucket.pace.clone());
        Self { rate_limits, deletion_limiter, counters, zonal_buckets, pace, ..Self::new(bucket.get_object_store()) }
    }

    /// Makes the tasks of `slotdb_backup` read the regional bucket alone, which lacks the latest zonal commits.
    #[must_use]
    pub fn ignore_zonal_buckets(self) -> Self {
        Self { is_regional_only: true, ..self }
    }

    pub(crate) fn get_zonal_buckets(&self) -> Option<&ZonalBuckets> {
        self.zonal_buckets.as_ref()
    }

    /// One attempt of a request for an [`ObjectName::Zonal`], or for another object in the regional bucket.
    pub async fn execute_zonal_request(&self, request: StoreRequest) -> StoreResponse {
        let Some(buckets) = self.zonal_buckets.clone() else { return StoreResponse::Failed };
        self.spawn_request(async move { buckets.execute(request).await }).await.unwrap_or(StoreResponse::Failed)
    }

    /// The zonal buckets that any node of the database was ever configured with.
    pub(crate) async fn list_zonal_bucket_ids(&self) -> Result<Vec<ZonalBucketId>, StorageError> {
        let objects: Vec<_> = self.list_objects(ZONAL_BUCKET_DIRECTORY, None).try_collect().await?;
        Ok(objects.iter().filter_map(|object| parse_url_path(&object.path)).collect())
    }

    /// Delays a write of the floor until `KEY_WRITE_INTERVAL` after the end of the previous one.
    pub(crate) fn with_floor_interval(self) -> Self {
        Self { floor_due_at: Some(Arc::new(Mutex::new(Instant::now()))), ..self }
    }

    /// Makes the transfers of flushes and merges yield the link to a node's other traffic.
    pub(crate) fn with_transfer_windows(self) -> Self {
        Self { transfer_windows: Some(Arc::default()), ..self }
    }

    /// A GET of a floor that cannot be decoded returns `floor` instead. Only for a client that does not write.
    pub fn with_substitute_floor(self, floor: Floor) -> Self {
        Self { substitute_floor: Some(floor), ..self }
    }

    /// The time after which a GET is sent again.
    pub fn get_hedge_delay(&self) -> Duration {
        self.hedger.get_delay()
    }

    pub(crate) fn get_read_budgets(&self) -> &ReadBudgets {
        &self.read_budgets
    }

    /// The result is shorter than `range` if the object ends within it. Runs on the caller's runtime.
    pub(crate) async fn get_object_range(
        &self,
        path: &str,
        range: Range<u64>,
        class: RequestClass,
    ) -> Result<Bytes, StorageError> {
        let path = Path::from(path);
        let get = || self.hedger.get_range(&*self.store, self.rate_limits.get_limiter(class), &path, range.clone());
        retry_transient_errors(Access::Read, || self.rate_limits.run_attempt(class, get())).await.map_err(|error| {
            match error {
                BucketError::Store(Error::NotFound { .. }) => StorageError::Missing { path: path.to_string() },
                error => to_storage_error(error),
            }
        })
    }

    pub fn spawn_request<T: Send + 'static>(
        &self,
        request: impl Future<Output = T> + Send + 'static,
    ) -> AbortOnDropHandle<T> {
        AbortOnDropHandle::new(self.runtime.spawn(request))
    }

    pub(crate) fn spawn_blocking<T: Send + 'static>(&self, task: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
        self.runtime.spawn_blocking(task)
    }

    /// [`CheckpointBucket::put_object`] for an object in several chunks.
    pub(crate) async fn put_payload(
        &self,
        path: &str,
        payload: PutPayload,
        condition: PutCondition,
    ) -> Result<(), StorageError> {
        let (store, rate_limits, path) = (self.store.clone(), self.rate_limits.clone(), Path::from(path));
        self.run_request(async move {
            let is_large = payload.content_length() as u64 >= MIN_WINDOW_UPLOAD_BYTES;
            let put = || poll_off_worker(is_large, attempt_put(&*store, &path, payload.clone(), condition.clone()));
            retry_transient_errors(Access::Write, || rate_limits.run_attempt(RequestClass::Background, put()))
                .await
                .map_err(|error| match error {
                    BucketError::ConditionFailed { path } => StorageError::ConditionFailed { path: path.into() },
                    error => to_storage_error(error),
                })
        })
        .await
    }

    /// Writes a table or an archive object, whose name is never written with other contents.
    pub(crate) fn start_upload(
        &self,
        path: String,
        chunks: Vec<Bytes>,
    ) -> impl Future<Output = Result<(), StorageError>> + use<> {
        let (client, payload) = (self.clone(), PutPayload::from_iter(chunks));
        let upload = self.spawn_request(async move {
            let byte_count = payload.content_length() as u64;
            let put = client.put_payload(&path, payload, PutCondition::Overwrite);
            match client.transfer_windows.as_ref().filter(|_| byte_count >= MIN_WINDOW_UPLOAD_BYTES) {
                Some(windows) => {
                    windows.upload.queue.wait_for_turn(&client.pace, byte_count).await;
                    windows.upload.run_transfer(byte_count, client.pace.measure_upload(byte_count, put)).await
                }
                None => put.await,
            }
        });
        async move { upload.await.map_err(to_storage_error)? }
    }

    /// [`CheckpointBucket::delete_objects`], spread over at most `duration` unless the store refuses requests.
    pub(crate) async fn delete_within(&self, paths: Vec<String>, duration: Duration) -> Result<(), StorageError> {
        let paths = paths.into_iter().map(Path::from).collect();
        let deletion = delete_paths(self.store.clone(), self.deletion_limiter.clone(), paths, duration);
        self.run_request(deletion.map_err(to_storage_error)).await
    }

    pub(crate) async fn run_request<T: Send + 'static>(
        &self,
        request: impl Future<Output = Result<T, StorageError>> + Send + 'static,
    ) -> Result<T, StorageError> {
        self.spawn_request(request).await.map_err(to_storage_error)?
    }
}

impl CheckpointBucket for ObjectClient {
    async fn get_object(&self, path: &str) -> Result<Option<StoredObject>, StorageError> {
        let substitute_floor = self.substitute_floor.filter(|_| path == ObjectName::Floor.to_string());
        let (store, hedger, path) = (self.store.clone(), self.hedger.clone(), Path::from(path));
        let rate_limits = self.rate_limits.clone();
        self.run_request(async move {
            let get = || async {
                let limiter = rate_limits.get_limiter(RequestClass::Urgent);
                let response = match hedger.run_hedged(limiter, || store.get(&path)).await {
                    Err(Error::NotFound { .. }) => return Ok(None),
                    response => response?,
                };
                let metadata = response.meta.clone();
                response.bytes().await.map(|bytes| {
                    let floor = substitute_floor.filter(|_| Floor::decode(&bytes).is_err());
                    Some(to_stored_object(metadata, floor.map_or(bytes, |floor| floor.encode())))
                })
            };
            let attempt = || rate_limits.run_attempt(RequestClass::Urgent, get());
            retry_transient_errors(Access::Read, attempt).await.map_err(to_storage_error)
        })
        .await
    }

    async fn put_object(&self, path: &str, bytes: Bytes, condition: PutCondition) -> Result<(), StorageError> {
        let Some(due_at) = self.floor_due_at.as_ref().filter(|_| path == ObjectName::Floor.to_string()) else {
            return self.put_payload(path, bytes.into(), condition).await;
        };
        let mut due_at = due_at.lock().await;
        tokio::time::sleep_until(*due_at).await;
        let result = self.put_payload(path, bytes.into(), condition).await;
        *due_at = Instant::now() + KEY_WRITE_INTERVAL;
        result
    }

    /// Unlike the other requests, a listing runs on the caller's runtime. Not every store lists in
    /// order, so a retry starts over and skips the objects that were already returned. A listing of the inbox or of the
    /// abort lists omits the names that slotdb does not write.
    fn list_objects(
        &self,
        directory: &str,
        start_after: Option<String>,
    ) -> impl Stream<Item = Result<ListedObject, StorageError>> {
        let is_listed = match directory {
            INBOX_DIRECTORY => |path: &Path| parse_inbox_path(path).is_some(),
            ABORT_LIST_DIRECTORY => is_abort_list_path,
            _ => |_: &Path| true,
        };
        let (store, directory, start_after) = (self.store.clone(), Path::from(directory), start_after.map(Path::from));
        let start_listing = move || match start_after.clone() {
            // Not every store applies the offset.
            Some(path) => (store.list_with_offset(Some(&directory), &path))
                .try_filter(move |object| std::future::ready(object.location > path))
                .boxed(),
            None => store.list(Some(&directory)),
        };
        let state = (start_listing(), start_listing, HashSet::new());
        stream::try_unfold(state, move |(mut objects, start_listing, mut returned_paths)| async move {
            let mut backoff = Backoff::new(Access::Read);
            while let Some(result) = objects.next().await {
                match result {
                    Ok(object) => {
                        if is_listed(&object.location) && returned_paths.insert(object.location.clone()) {
                            let object = ListedObject { path: object.location.into(), byte_count: object.size };
                            return Ok(Some((object, (objects, start_listing, returned_paths))));
                        }
                    }
                    Err(error) => {
                        backoff.wait_for_retry(error.into()).await.map_err(to_storage_error)?;
                        objects = start_listing();
                    }
                }
            }
            Ok(None)
        })
        .boxed()
    }

    async fn delete_objects(&self, paths: Vec<String>) -> Result<(), StorageError> {
        self.delete_within(paths, DELETION_DURATION).await
    }
}

/// If `is_slow_to_poll`, the other tasks of this thread move to another while `future` is polled. The checksum of a table
/// takes 20 ms, for which the PUTs of segments must not wait.
async fn poll_off_worker<F: Future>(is_slow_to_poll: bool, future: F) -> F::Output {
    if !is_slow_to_poll || Handle::current().runtime_flavor() != RuntimeFlavor::MultiThread {
        return future.await;
    }
    let mut future = std::pin::pin!(future);
    std::future::poll_fn(|context| tokio::task::block_in_place(|| future.as_mut().poll(context))).await
}

fn is_abort_list_path(path: &Path) -> bool {
    let version = path.filename().and_then(|name| name.parse().ok());
    version.is_some_and(|version| ObjectName::AbortList(version).to_string() == path.as_ref())
}

pub(crate) fn to_storage_error(error: impl ToString) -> StorageError {
    StorageError::Unavailable(error.to_string())
}

/// The client must be from [`ObjectClient::from_bucket`].
impl MirrorBucket for ObjectClient {
    fn start_request(&self, request: StoreRequest) -> BoxFuture<'static, StoreResponse> {
        let client = self.clone();
        Box::pin(async move { client.execute_zonal_request(request).await })
    }
}
