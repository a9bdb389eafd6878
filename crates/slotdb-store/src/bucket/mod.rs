//! One database's prefix in an object store.
//!
//! A [`Bucket`] has two clients with separate connection pools. The log client makes exactly one
//! attempt for each request, because a hidden retry turns a successful create into "already
//! exists". The other client serves [`crate::ObjectClient`], which retries, and its large transfers
//! never occupy the log's connections.

mod checksum;
pub(crate) mod counters;
mod credentials;
mod direct_store;
mod environment;
mod federation;
mod http_client;
mod http_errors;
mod listing;
mod measurement;
mod mirror;
mod options;
pub(crate) mod pacing;
mod page_source;
mod probe;
mod probe_paths;
#[cfg(test)]
mod probe_tests;
mod providers;
mod proxy;
pub(crate) mod rate_limits;
mod request_kind;
#[cfg(test)]
mod response_tests;
mod responses;
pub(crate) mod retry;
#[cfg(test)]
mod route_tests;
mod routed_store;
mod separation;
mod session;
#[cfg(test)]
mod settings_tests;
mod signature;
mod slot_downloads;
mod startup;
mod store_clock;
mod store_errors;
mod success;
#[cfg(test)]
mod test_server;
#[cfg(test)]
mod tests;
mod transport;

use std::future::Future;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{
    Error, GetOptions, GetResult, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload, UpdateVersion,
};
use slotdb_format::ids::SlotNumber;
use slotdb_format::store::{
    INBOX_DIRECTORY, InboxName, ObjectName, ObjectVersion, PutCondition, StoreRequest, StoreResponse, StoredObject,
};
use slotdb_format::time::Timestamp;

pub use counters::RequestCounts;
pub use measurement::{RequestOutcome, TimedRequest};
pub use mirror::MirrorAccess;
pub use options::{BucketError, BucketOptions, Credentials};
pub use providers::{parse_bucket_url, parse_endpoint};
pub(crate) use retry::retry_request;
pub use routed_store::StoreRoutes;
pub(crate) use slot_downloads::join_chunks;
pub(crate) use startup::DATABASE_OBJECT;

use counters::RequestCounters;
use direct_store::DirectStore;
use environment::Environment;
use options::BucketClass;
use pacing::Pace;
use providers::Stores;
use rate_limits::RateLimits;
use routed_store::RoutedStore;
use slot_downloads::SlotDownloads;
use store_clock::StoreClock;
use transport::Connector;

use crate::deletion::DeletionLimiter;

/// A request's timeout grows with its size at this rate.
pub(crate) const MIN_TRANSFER_BYTES_PER_SECOND: f64 = 2e6;

/// Clones share connections, counters and rate limits.
#[derive(Clone)]
pub struct Bucket {
    options: Arc<BucketOptions>,
    class: BucketClass,
    log_store: Arc<dyn ObjectStore>,
    bulk_store: Arc<dyn ObjectStore>,
    /// The two clients without routes, in that order. `None` for the store `memory`.
    direct_stores: Option<[DirectStore; 2]>,
    /// `log_store`, if the bucket has routes.
    routed_log_store: Option<Arc<RoutedStore>>,
    /// Whether each PUT gets `Content-MD5`.
    sends_md5: Arc<AtomicBool>,
    pub(crate) counters: Arc<RequestCounters>,
    pub(crate) rate_limits: Arc<RateLimits>,
    pub(crate) deletion_limiter: Arc<DeletionLimiter>,
    pub(crate) pace: Pace,
    request_timeout: Duration,
    slot_downloads: Arc<SlotDownloads>,
    clock: StoreClock,
}

impl Bucket {
    /// Sends no request. Each call with the URL `memory` gives a new, empty store.
    pub fn open(options: &BucketOptions) -> Result<Self, BucketError> {
        Self::create(options.clone(), BucketClass::Regional, &StoreClock::default(), &Environment::read())
    }

    /// Opens `url` with the endpoint and credentials of this bucket, and with connections of its own.
    pub(crate) fn open_zonal(&self, url: &str) -> Result<Self, BucketError> {
        let options = BucketOptions { url: url.to_owned(), ..(*self.options).clone() };
        let bucket = Self::create(options, BucketClass::Zonal, &self.clock, &Environment::read())?;
        Ok(self.routed_log_store.iter().fold(bucket, |bucket, store| bucket.with_routes(&store.routes)))
    }

    fn create(
        options: BucketOptions,
        class: BucketClass,
        clock: &StoreClock,
        environment: &Environment,
    ) -> Result<Self, BucketError> {
        let clock = clock.with_class(class);
        let connector = Connector::new(options.request_timeout, clock.clone(), environment.has_proxy());
        let Stores { log_store, bulk_store, direct_stores } =
            providers::create_stores(&options, class, &connector, environment)?;
        let Connector { counters, sends_md5, pace, .. } = connector;
        let request_timeout = options.request_timeout;
        Ok(Self {
            options: Arc::new(options),
            class,
            log_store,
            bulk_store,
            direct_stores,
            routed_log_store: None,
            sends_md5,
            counters,
            rate_limits: Arc::default(),
            deletion_limiter: Arc::default(),
            pace,
            request_timeout,
            slot_downloads: Arc::default(),
            clock,
        })
    }

    pub fn get_url(&self) -> &str {
        &self.options.url
    }

    fn is_in_memory(&self) -> bool {
        self.direct_stores.is_none()
    }

    pub fn get_request_timeout(&self) -> Duration {
        self.request_timeout
    }

    /// The prefixed store for large transfers. It makes one attempt, and [`crate::ObjectClient`] adds retries.
    pub fn get_object_store(&self) -> Arc<dyn ObjectStore> {
        self.bulk_store.clone()
    }

    /// While `is_paused`, compaction, warming and checkpoints start no request, which leaves the link to a takeover.
    /// The pause ends after the request timeout, since a takeover that takes longer may be waiting for a checkpoint.
    pub fn set_background_paused(&self, is_paused: bool) {
        self.rate_limits.set_background_pause(is_paused.then_some(self.request_timeout));
    }

    /// It is 1 unless the store throttles requests, and falls while it refuses more than one in 64.
    pub fn get_background_share(&self) -> f64 {
        self.rate_limits.get_background_share()
    }

    /// HTTP attempts of both clients.
    pub fn get_request_counts(&self) -> RequestCounts {
        self.counters.get_counts()
    }

    /// Makes one attempt, which ends within the request timeout unless it reads the floor or the time lags, or the body of a slot
    /// or the pages of a listing keep arriving.
    pub async fn execute(&self, request: StoreRequest) -> StoreResponse {
        let result = self.try_execute(request).await;
        self.rate_limits.record_result(&result);
        result.unwrap_or_else(|error| self.report_failure(&error))
    }

    /// Counts and logs `error`, and returns [`StoreResponse::Failed`].
    pub(crate) fn report_failure(&self, error: &BucketError) -> StoreResponse {
        self.counters.report_failure(self.get_url(), error);
        StoreResponse::Failed
    }

    /// Like [`Self::execute`], but returns the cause instead of [`StoreResponse::Failed`].
    pub async fn try_execute(&self, request: StoreRequest) -> Result<StoreResponse, BucketError> {
        // The other class of bucket would report the object as missing.
        let is_zonal = request.get_zonal_bucket_id().is_some();
        assert_eq!(is_zonal, self.class == BucketClass::Zonal, "a request was routed to the wrong bucket, {self:?}");
        match request {
            StoreRequest::Put { name, chunks, condition } => {
                match self.put_object(&to_path(name), chunks, condition).await {
                    Ok(()) => Ok(StoreResponse::Done),
                    Err(BucketError::ConditionFailed { .. }) => Ok(StoreResponse::ConditionFailed),
                    Err(error) => Err(error),
                }
            }
            StoreRequest::Get(ObjectName::Slot(slot_number)) => {
                Ok(self.get_slot(slot_number).await?.map_or(StoreResponse::NotFound, StoreResponse::Found))
            }
            // Takeovers and reads of the past wait for these, so they have only the transport's longer timeout.
            StoreRequest::Get(name @ (ObjectName::Floor | ObjectName::TimeLags)) => {
                match self.log_store.get(&to_path(name)).await {
                    Ok(response) => {
                        Ok(StoreResponse::Found(to_stored_object(response.meta.clone(), response.bytes().await?)))
                    }
                    Err(Error::NotFound { .. }) => Ok(StoreResponse::NotFound),
                    Err(error) => Err(error.into()),
                }
            }
            StoreRequest::Get(name) => {
                Ok(self.get_object(&to_path(name)).await?.map_or(StoreResponse::NotFound, StoreResponse::Found))
            }
            StoreRequest::GetPrefix { name, byte_count } => {
                let options = GetOptions::new().with_range(Some(0..byte_count));
                Ok(self
                    .read_object(&to_path(name), options)
                    .await?
                    .map_or(StoreResponse::NotFound, StoreResponse::Found))
            }
            StoreRequest::Delete(name) => self.delete_object(&to_path(name)).await.map(|()| StoreResponse::Done),
            StoreRequest::ListInbox => self.list_inbox().await.map(StoreResponse::Listed),
        }
    }

    /// One attempt. `Ok` means that the object is durable.
    pub async fn put_object(
        &self,
        path: &Path,
        chunks: Vec<Bytes>,
        condition: PutCondition,
    ) -> Result<(), BucketError> {
        let mode = to_put_mode(condition);
        let payload = PutPayload::from_iter(chunks);
        let byte_count = payload.content_length() as u64;
        match self.limit_duration(path, byte_count, self.log_store.put_opts(path, payload, mode.into())).await? {
            Ok(_) => Ok(()),
            Err(error) => Err(to_put_error(path, error)),
        }
    }

    /// One attempt.
    pub async fn get_object(&self, path: &Path) -> Result<Option<StoredObject>, BucketError> {
        self.read_object(path, GetOptions::new()).await
    }

    async fn get_slot(&self, slot_number: SlotNumber) -> Result<Option<StoredObject>, BucketError> {
        if let Some(download) = self.slot_downloads.join_download(slot_number) {
            return Ok(Some(download.await?));
        }
        let path = to_path(ObjectName::Slot(slot_number));
        let Some(response) = self.start_get(&path, GetOptions::new()).await? else { return Ok(None) };
        let download = self.slot_downloads.join_download(slot_number);
        let download = download
            .unwrap_or_else(move || self.slot_downloads.start_download(slot_number, response, self.request_timeout));
        Ok(Some(download.await?))
    }

    async fn start_get(&self, path: &Path, options: GetOptions) -> Result<Option<GetResult>, BucketError> {
        match self.limit_duration(path, 0, self.log_store.get_opts(path, options)).await? {
            Ok(response) => Ok(Some(response)),
            Err(Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    async fn read_object(&self, path: &Path, options: GetOptions) -> Result<Option<StoredObject>, BucketError> {
        let Some(response) = self.start_get(path, options).await? else { return Ok(None) };
        let metadata = response.meta.clone();
        let bytes = self.limit_duration(path, metadata.size, response.bytes()).await??;
        Ok(Some(to_stored_object(metadata, bytes)))
    }

    /// One attempt. Succeeds if the object is absent.
    pub async fn delete_object(&self, path: &Path) -> Result<(), BucketError> {
        match self.limit_duration(path, 0, self.log_store.delete(path)).await? {
            Ok(()) | Err(Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Sends `connection_count` concurrent HEAD requests, which leaves about as many open
    /// connections in the log client's pool. Stores close idle connections, so call it periodically.
    ///
    /// Returns the latency of each request that has not failed.
    pub async fn warm_connections(&self, connection_count: usize) -> Vec<Duration> {
        let (path, started_at) = (to_path(ObjectName::Lease), tokio::time::Instant::now());
        let requests = (0..connection_count).map(|_| async {
            let result = self.limit_duration(&path, 0, self.log_store.head(&path)).await;
            matches!(result, Ok(Ok(_) | Err(Error::NotFound { .. }))).then(|| started_at.elapsed())
        });
        futures::future::join_all(requests).await.into_iter().flatten().collect()
    }

    async fn list_inbox(&self) -> Result<Vec<InboxName>, BucketError> {
        self.list_directory(INBOX_DIRECTORY, None, |object| parse_inbox_path(&object.location)).await
    }

    async fn limit_duration<T>(
        &self,
        path: &Path,
        byte_count: u64,
        request: impl Future<Output = T>,
    ) -> Result<T, BucketError> {
        let timeout = add_transfer_time(self.request_timeout, byte_count);
        tokio::time::timeout(timeout, request).await.map_err(|_| BucketError::Timeout { path: path.clone(), timeout })
    }
}

impl std::fmt::Debug for Bucket {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Bucket").field(&self.get_url()).finish()
    }
}

fn add_transfer_time(timeout: Duration, byte_count: u64) -> Duration {
    timeout + Duration::from_secs_f64(byte_count as f64 / MIN_TRANSFER_BYTES_PER_SECOND)
}

fn to_path(name: ObjectName) -> Path {
    Path::from(name.to_string())
}

/// `None` for any path that slotdb does not write, such as a directory marker or an object under a nested prefix.
pub(crate) fn parse_inbox_path(path: &Path) -> Option<InboxName> {
    InboxName::parse(path.filename()?).filter(|name| to_path(ObjectName::Inbox(*name)) == *path)
}

fn to_put_mode(condition: PutCondition) -> PutMode {
    match condition {
        PutCondition::CreateOnly => PutMode::Create,
        PutCondition::Overwrite => PutMode::Overwrite,
        PutCondition::IfMatch(ObjectVersion { etag, version }) => {
            PutMode::Update(UpdateVersion { e_tag: etag, version })
        }
    }
}

fn to_put_error(path: &Path, error: Error) -> BucketError {
    match error {
        Error::AlreadyExists { .. } | Error::Precondition { .. } => BucketError::ConditionFailed { path: path.clone() },
        error => error.into(),
    }
}

pub(crate) fn to_stored_object(metadata: ObjectMeta, bytes: Bytes) -> StoredObject {
    StoredObject {
        bytes,
        version: ObjectVersion { etag: metadata.e_tag, version: metadata.version },
        modified_at: Timestamp(u64::try_from(metadata.last_modified.timestamp_millis()).unwrap_or(0)),
    }
}

/// Whether a GET has failed because its object ends before the requested range starts.
pub(crate) fn is_range_past_end(error: &object_store::Error) -> bool {
    store_errors::find_status(error) == Some(416)
}
