//! Finds the zonal bucket of an id, and sends it requests.
//!
//! A request whose bucket cannot be found fails. It never reports a missing object.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use object_store::path::Path;
use parking_lot::Mutex;
use slotdb_format::ids::DatabaseId;
use slotdb_format::log::ZonalBucketId;
use slotdb_format::store::{PutCondition, StoreRequest, StoreResponse, ZONAL_BUCKET_DIRECTORY};
use slotdb_format::store_proxy::{BucketId, ProxyOperation, ProxyRequest, ProxyResponse};
use slotdb_log::ZonalPolicy;
use tokio::sync::OnceCell;

use super::client::ZonalClient;
use super::options::ZonalOptions;
use crate::bucket::{Bucket, BucketError, retry_request};

/// Once two buckets have answered their probes, a starting node waits this fraction of a request timeout for the third.
const LAST_PROBE_TIMEOUT_DIVISOR: u32 = 10;

type ClientCell = Arc<OnceCell<Arc<ZonalClient>>>;

/// Clones share connections and counters.
#[derive(Clone, Debug)]
pub struct ZonalBuckets {
    regional: Bucket,
    clients: Arc<Mutex<BTreeMap<ZonalBucketId, ClientCell>>>,
}

impl ZonalBuckets {
    /// Sends no request.
    pub fn new(regional: Bucket) -> Self {
        Self { regional, clients: Arc::default() }
    }

    /// Probes the buckets of `options`, stores their URLs, and returns the policy of a node that commits in them.
    ///
    /// A bucket that does not answer, or one that refuses every request, may be in a lost zone and is no error.
    pub async fn register(&self, options: &ZonalOptions, database_id: DatabaseId) -> Result<ZonalPolicy, BucketError> {
        options.validate(&self.regional)?;
        let (policy, urls) = (options.create_policy(database_id)?, options.create_database_urls(database_id));
        let clients = try_join_all(urls.map(async |url| {
            let cell = self.get_cell(ZonalBucketId::from_name(&url));
            cell.get_or_try_init(|| self.open_client(url)).await.cloned()
        }))
        .await?;
        self.probe_buckets(&clients).await?;
        try_join_all(clients.iter().map(|client| retry_request(|| self.store_url(client.bucket.get_url())))).await?;
        Ok(policy)
    }

    /// Makes one attempt in the bucket that `request` names, which may be the regional one.
    pub async fn execute(&self, request: StoreRequest) -> StoreResponse {
        let Some(bucket_id) = request.get_zonal_bucket_id() else { return self.regional.execute(request).await };
        match self.resolve_client(bucket_id).await {
            Ok(client) => client.execute(request).await,
            Err(error) => self.regional.report_failure(&error),
        }
    }

    /// Makes one direct attempt for another node. A body may have `max_bytes`.
    pub async fn execute_for_peer(&self, request: &ProxyRequest, max_bytes: u64) -> ProxyResponse {
        let bucket_id = match request.bucket_id {
            BucketId::Regional => return self.regional.execute_for_peer(request, max_bytes).await,
            BucketId::Zonal(bucket_id) => bucket_id,
            BucketId::Mirror(mirror_id) => return ProxyResponse::new_failure(format!("mirror {mirror_id} is unknown")),
        };
        let response = async {
            let client = self.resolve_client(bucket_id).await?;
            if let ProxyOperation::Put { .. } = request.operation {
                client.check_writes().await?;
            }
            Ok::<_, BucketError>(client.bucket.execute_for_peer(request, max_bytes).await)
        };
        response.await.unwrap_or_else(ProxyResponse::new_failure)
    }

    pub(crate) async fn resolve_bucket(&self, bucket_id: ZonalBucketId) -> Result<Bucket, BucketError> {
        Ok(self.resolve_client(bucket_id).await?.bucket.clone())
    }

    /// The buckets that this process has opened.
    pub fn get_open_buckets(&self) -> Vec<(ZonalBucketId, Bucket)> {
        let clients = self.clients.lock();
        clients.iter().filter_map(|(bucket_id, cell)| Some((*bucket_id, cell.get()?.bucket.clone()))).collect()
    }

    /// Renews each bucket's session and leaves about `connection_count` connections to it open. Also repeats a probe
    /// that has not ended, which the first PUT would otherwise wait for.
    pub async fn warm_connections(&self, bucket_ids: [ZonalBucketId; 3], connection_count: usize) {
        join_all(bucket_ids.map(async |bucket_id| {
            if let Ok(client) = self.resolve_client(bucket_id).await
                && client.check_writes().await.is_ok()
            {
                client.bucket.warm_connections(connection_count).await;
            }
        }))
        .await;
    }

    async fn probe_buckets(&self, clients: &[Arc<ZonalClient>]) -> Result<(), BucketError> {
        let mut probes: FuturesUnordered<_> =
            clients.iter().map(async |client| (client.bucket.get_url(), client.check_requirements().await)).collect();
        let mut results: Vec<_> = probes.by_ref().take(clients.len() - 1).collect().await;
        let timeout = self.regional.get_request_timeout() / LAST_PROBE_TIMEOUT_DIVISOR;
        results.extend(tokio::time::timeout(timeout, probes.next()).await.ok().flatten());
        let mut has_permanent_error = false;
        for (url, result) in results {
            let Err(error) = result else { continue };
            let is_repeated = !error.is_transient() && std::mem::replace(&mut has_permanent_error, true);
            // A bucket that fails only the later checks of its probe is in no lost zone.
            if is_repeated || error.is_unsafe_store() || matches!(error, BucketError::ProbeFailed { .. }) {
                return Err(BucketError::InvalidZonalBuckets(format!("{url}: {error}")));
            }
            tracing::warn!(bucket = url, %error, "starting without a zonal bucket");
        }
        Ok(())
    }

    /// Reads first, because some stores accept one write a second to one object.
    async fn store_url(&self, url: &str) -> Result<(), BucketError> {
        let path = create_url_path(ZonalBucketId::from_name(url));
        if self.regional.get_object(&path).await?.is_some_and(|object| object.bytes == url) {
            return Ok(());
        }
        self.regional.put_object(&path, vec![url.to_owned().into()], PutCondition::Overwrite).await
    }

    async fn resolve_client(&self, bucket_id: ZonalBucketId) -> Result<Arc<ZonalClient>, BucketError> {
        let cell = self.get_cell(bucket_id);
        if let Some(client) = cell.get() {
            return Ok(client.clone());
        }
        let path = create_url_path(bucket_id);
        let resolve = cell.get_or_try_init(async || {
            let object = self.regional.get_object(&path).await?;
            let url = object.and_then(|object| String::from_utf8(object.bytes.into()).ok());
            let url = url.filter(|url| ZonalBucketId::from_name(url) == bucket_id);
            self.open_client(url.ok_or_else(|| BucketError::UnknownZonalBucket { path: path.clone() })?).await
        });
        let timeout = self.regional.get_request_timeout();
        let result = tokio::time::timeout(timeout, resolve).await;
        result.map_err(|_| BucketError::Timeout { path: path.clone(), timeout })?.cloned()
    }

    async fn open_client(&self, url: String) -> Result<Arc<ZonalClient>, BucketError> {
        // Loading the system's root certificates blocks for tens of milliseconds.
        let regional = self.regional.clone();
        let bucket = tokio::task::spawn_blocking(move || regional.open_zonal(&url)).await;
        Ok(Arc::new(ZonalClient::new(bucket.map_err(|source| object_store::Error::JoinError { source })??)))
    }

    fn get_cell(&self, bucket_id: ZonalBucketId) -> ClientCell {
        self.clients.lock().entry(bucket_id).or_default().clone()
    }
}

fn create_url_path(bucket_id: ZonalBucketId) -> Path {
    Path::from(format!("{ZONAL_BUCKET_DIRECTORY}/{:016x}", bucket_id.0))
}

/// The inverse of `create_url_path`.
pub fn parse_url_path(path: &str) -> Option<ZonalBucketId> {
    let name = path.strip_prefix(ZONAL_BUCKET_DIRECTORY)?.strip_prefix('/')?;
    u64::from_str_radix(name, 16).ok().map(ZonalBucketId)
}
