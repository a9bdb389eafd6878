//! The [`ObjectStore`] of a node, which sends each attempt on the route that [`Router`] gives it.

use std::fmt;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetRange, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, UpdateVersion,
};
use slotdb_format::codec::{ObjectKind, decode_object};
use slotdb_format::ids::DatabaseId;
use slotdb_format::store::{ObjectVersion, PutCondition};
use slotdb_format::store_proxy::{BucketId, ProxyOperation, ProxyRequest, ProxyResponse, ProxyResult};
use slotdb_format::time::{Instant, StoreClockSample};
use slotdb_routes::{Attempt, Outcome, RequestInfo, Route, RouteClock, Router};

use super::direct_store::{DirectStore, Response, create_error, from_metadata};
use super::page_source::Page;
use super::probe_paths::PROBE_DIRECTORY;
use super::startup::DATABASE_OBJECT;
use super::store_clock::StoreClock;
use super::store_errors::{ThrottledAtPeer, is_throttled};
use crate::prefix_guard::PrefixGuard;
use crate::read_monotonic_clock;

type ForwardRequest = dyn Fn(&str, ProxyRequest) -> BoxFuture<'static, Result<ProxyResponse, String>> + Send + Sync;

/// What all buckets of one node share.
#[derive(Clone)]
pub struct StoreRoutes {
    pub router: Arc<Router>,
    forward_request: Arc<ForwardRequest>,
    /// Set by [`super::Bucket::guard_prefix`].
    pub(super) prefix_guard: Arc<OnceLock<PrefixGuard>>,
}

impl StoreRoutes {
    /// `forward_request` sends a request to the node at an address. Its error says why that node gave no response.
    pub fn new(
        forward_request: impl Fn(&str, ProxyRequest) -> BoxFuture<'static, Result<ProxyResponse, String>>
        + Send
        + Sync
        + 'static,
    ) -> Self {
        Self {
            router: Router::new(MachineClock),
            forward_request: Arc::new(forward_request),
            prefix_guard: Arc::default(),
        }
    }
}

struct MachineClock;

impl RouteClock for MachineClock {
    fn read_clock(&self) -> Instant {
        read_monotonic_clock()
    }

    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()> {
        tokio::time::sleep(duration).boxed()
    }
}

#[derive(Clone)]
pub(super) struct RoutedStore {
    pub direct: DirectStore,
    pub routes: StoreRoutes,
    pub bucket_id: BucketId,
    pub is_bulk: bool,
    pub clock: StoreClock,
    /// The longest wait for a peer, apart from the transfer.
    pub peer_timeout: Duration,
}

impl RoutedStore {
    async fn execute_operation(&self, operation: ProxyOperation) -> (Result<Response>, Option<Attempt>) {
        let request = ProxyRequest { bucket_id: self.bucket_id, is_bulk: self.is_bulk, operation };
        let info = RequestInfo::new(&request);
        // A probe tests this node's own connection, and may be damaged on purpose.
        if info.get_directory() == PROBE_DIRECTORY {
            return (self.direct.execute_operation(&request.operation).await, None);
        }
        self.routes.router.execute_request(info, |route| self.run_attempt(route, &request)).await
    }

    /// The guard checks each attempt, since the router may start one long after its request.
    async fn run_attempt(&self, route: Route, request: &ProxyRequest) -> (Outcome, Result<Response>) {
        let Some(guard) = self.routes.prefix_guard.get().filter(|_| self.bucket_id == BucketId::Regional) else {
            return self.send_attempt(route, request).await;
        };
        let is_write = matches!(request.operation, ProxyOperation::Put { .. } | ProxyOperation::Delete { .. });
        guard.record_start(is_write);
        if is_write && let Err(cause) = guard.require_database(|| self.read_database_id()).await {
            return (Outcome::Failed, Err(create_error(cause)));
        }
        let (outcome, result) = self.send_attempt(route, request).await;
        // A store may reject a PUT without a look at the object.
        if outcome == Outcome::Answered {
            guard.record_success(is_write);
        }
        (outcome, result)
    }

    /// One request, with the timeout of a request through a peer.
    pub fn read_database_id(&self) -> BoxFuture<'_, Result<Option<DatabaseId>, String>> {
        let read = async {
            let bytes = match self.get_opts(&Path::from(DATABASE_OBJECT), GetOptions::new()).await {
                Err(Error::NotFound { .. }) => return Ok(None),
                response => response?.bytes().await?,
            };
            decode_object(ObjectKind::Database, &bytes).map(Some).map_err(create_error)
        };
        let describe_error = |error: &dyn fmt::Display| format!("cannot read object {DATABASE_OBJECT}: {error}");
        Box::pin(async move {
            let result = tokio::time::timeout(self.peer_timeout, read).await.map_err(|error| describe_error(&error))?;
            result.map_err(|error: Error| describe_error(&error))
        })
    }

    async fn send_attempt(&self, route: Route, request: &ProxyRequest) -> (Outcome, Result<Response>) {
        let result = match route {
            Route::Direct => self.direct.execute_operation(&request.operation).await,
            Route::Peer(address) => match self.forward_request(&address, request).await {
                Ok(result) => convert_result(&address, &request.operation, result),
                Err(cause) => {
                    return (Outcome::Unreachable, Err(create_error(format!("cannot use node {address}: {cause}"))));
                }
            },
        };
        let outcome = match (&request.operation, &result) {
            (_, Err(error) | Ok(Response::Deleted(_, Some(error)))) if is_throttled(error) => Outcome::Throttled,
            (ProxyOperation::Get { .. }, Err(Error::NotFound { .. })) => Outcome::Answered,
            (ProxyOperation::Put { condition, .. }, Err(Error::AlreadyExists { .. } | Error::Precondition { .. }))
                if *condition != PutCondition::Overwrite =>
            {
                Outcome::Rejected
            }
            (_, Err(_) | Ok(Response::Deleted(_, Some(_)))) => Outcome::Failed,
            (_, Ok(_)) => Outcome::Answered,
        };
        (outcome, result)
    }

    async fn forward_request(&self, address: &str, request: &ProxyRequest) -> Result<ProxyResult, String> {
        let (sent_at, byte_count) = (read_monotonic_clock(), RequestInfo::new(request).get_byte_count());
        let timeout = super::add_transfer_time(self.peer_timeout, byte_count);
        let response = tokio::time::timeout(timeout, (self.routes.forward_request)(address, request.clone())).await;
        // The peer may be waiting for the store, so this does not count as unreachable.
        let message = format!("no response within {} ms", timeout.as_millis());
        let ProxyResponse { result, store_time } =
            response.unwrap_or_else(|_| Ok(ProxyResponse::new_failure(message)))?;
        if let Some(store_time) = store_time {
            self.clock.record_sample(StoreClockSample { sent_at, answered_at: read_monotonic_clock(), store_time });
        }
        Ok(result)
    }

    pub async fn list_page(&self, directory: &Path, start_after: Option<&Path>, token: Option<String>) -> Result<Page> {
        let (directory, start_after) = (directory.to_string(), start_after.map(Path::to_string));
        match self.execute_operation(ProxyOperation::ListPage { directory, start_after, page_token: token }).await.0? {
            Response::Listed(page) => Ok(page),
            _ => Err(create_mismatch_error()),
        }
    }

    fn list_objects(&self, directory: Path, start_after: Option<Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let listing = Arc::new((self.clone(), directory, start_after));
        let list_page = move |token: Option<Option<String>>| {
            let listing = listing.clone();
            async move {
                let (Some(token), (store, directory, start_after)) = (token, &*listing) else { return Ok(None) };
                let Page { objects, next_token } = store.list_page(directory, start_after.as_ref(), token).await?;
                Ok::<_, Error>(Some((stream::iter(objects).map(Ok), next_token.map(Some))))
            }
        };
        stream::try_unfold(Some(None), list_page).try_flatten().boxed()
    }
}

/// A body that arrives directly. If it stalls or fails, a peer reads the rest of the same version of the object.
struct Download {
    store: RoutedStore,
    metadata: ObjectMeta,
    remaining_range: Range<u64>,
    body: BoxStream<'static, Result<Bytes>>,
    attempt: Attempt,
}

impl Download {
    async fn read_chunk(mut self) -> Result<Option<(Bytes, Self)>> {
        if self.remaining_range.is_empty() {
            // Reading the end returns the connection to its pool.
            _ = self.body.next().now_or_never();
            return Ok(None);
        }
        let Self { store, metadata, remaining_range, body, attempt } = &mut self;
        let (store, metadata, range) = (&*store, &*metadata, remaining_range.clone());
        let read_rest = |route| {
            let operation = ProxyOperation::Get { path: metadata.location.to_string(), range: Some(range.clone()) };
            let request = ProxyRequest { bucket_id: store.bucket_id, is_bulk: store.is_bulk, operation };
            async move {
                match store.run_attempt(route, &request).await {
                    (_, Ok(Response::Found(rest))) if rest.meta.e_tag == metadata.e_tag => {
                        (Outcome::Answered, rest.bytes().await)
                    }
                    (Outcome::Answered, _) => (Outcome::Failed, Err(create_error("the object has changed"))),
                    (outcome, result) => (outcome, Err(result.err().unwrap_or_else(create_mismatch_error))),
                }
            }
        };
        let chunk = tokio::select! {
            biased;
            chunk = body.next() => chunk,
            rest = attempt.repeat_stalled_body(&read_rest) => Some(rest),
        };
        let chunk = match chunk {
            Some(Ok(chunk)) => chunk,
            Some(Err(error)) => attempt.repeat_failed_body(&read_rest).await.unwrap_or(Err(error))?,
            None => return Ok(None),
        };
        remaining_range.start += chunk.len() as u64;
        Ok(Some((chunk, self)))
    }
}

#[async_trait::async_trait]
impl ObjectStore for RoutedStore {
    async fn put_opts(&self, location: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        if !options.extensions.is_empty() {
            return self.direct.store.put_opts(location, payload, options).await;
        }
        let condition = match options.mode {
            PutMode::Create => PutCondition::CreateOnly,
            PutMode::Overwrite => PutCondition::Overwrite,
            PutMode::Update(UpdateVersion { e_tag, version }) => {
                PutCondition::IfMatch(ObjectVersion { etag: e_tag, version })
            }
        };
        let (path, chunks) = (location.to_string(), payload.into_iter().collect());
        match self.execute_operation(ProxyOperation::Put { path, chunks, condition }).await.0? {
            Response::Stored(ObjectVersion { etag, version }) => {
                Ok(PutResult { e_tag: etag, version, extensions: Default::default() })
            }
            _ => Err(create_mismatch_error()),
        }
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        let is_plain = !options.head && options.if_match.is_none() && options.if_none_match.is_none();
        let range = match &options.range {
            Some(GetRange::Bounded(range)) if is_plain => Some(range.clone()),
            None if is_plain => None,
            _ => return self.direct.store.get_opts(location, options).await,
        };
        let (result, attempt) = self.execute_operation(ProxyOperation::Get { path: location.to_string(), range }).await;
        let Response::Found(response) = result? else { return Err(create_mismatch_error()) };
        let Some(attempt) = attempt.filter(|attempt| *attempt.get_route() == Route::Direct) else {
            return Ok(response);
        };
        let GetResult { meta, range, attributes, extensions, .. } = &response;
        let (meta, range, attributes, extensions) =
            (meta.clone(), range.clone(), attributes.clone(), extensions.clone());
        let (store, metadata, body) = (self.clone(), meta.clone(), response.into_stream());
        let download = Download { store, metadata, remaining_range: range.clone(), body, attempt };
        let payload = GetResultPayload::Stream(stream::try_unfold(download, Download::read_chunk).boxed());
        Ok(GetResult { payload, meta, range, attributes, extensions })
    }

    /// All of `locations` take one route.
    fn delete_stream(&self, locations: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let store = self.clone();
        let deletion = async move {
            let paths: Vec<Path> = locations.try_collect().await?;
            let operation = ProxyOperation::Delete { paths: paths.iter().map(Path::to_string).collect() };
            let Response::Deleted(deleted_paths, error) = store.execute_operation(operation).await.0? else {
                return Err(create_mismatch_error());
            };
            let deleted = paths.into_iter().filter(move |path| deleted_paths.contains(path));
            Ok(stream::iter(deleted.map(Ok).chain(error.map(Err))))
        };
        stream::once(deletion).try_flatten().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        prefix.map_or_else(|| self.direct.store.list(None), |directory| self.list_objects(directory.clone(), None))
    }

    fn list_with_offset(&self, prefix: Option<&Path>, offset: &Path) -> BoxStream<'static, Result<ObjectMeta>> {
        match prefix {
            Some(directory) => self.list_objects(directory.clone(), Some(offset.clone())),
            None => self.direct.store.list_with_offset(None, offset),
        }
    }

    // The transport refuses the three kinds below.

    async fn put_multipart_opts(&self, path: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.direct.store.put_multipart_opts(path, options).await
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.direct.store.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.direct.store.copy_opts(from, to, options).await
    }
}

impl fmt::Debug for RoutedStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("RoutedStore").field(&self.direct.store).finish()
    }
}

impl fmt::Display for RoutedStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.direct.store, formatter)
    }
}

/// The result of `operation` as the direct route would have given it.
fn convert_result(address: &str, operation: &ProxyOperation, result: ProxyResult) -> Result<Response> {
    let source = || format!("the response through node {address}").into();
    match (operation, result) {
        (ProxyOperation::Put { .. }, ProxyResult::Stored(version)) => Ok(Response::Stored(version)),
        (ProxyOperation::Put { path, .. }, ProxyResult::ConditionFailed) => {
            Err(Error::Precondition { path: path.clone(), source: source() })
        }
        (ProxyOperation::Get { path, .. }, ProxyResult::NotFound) => {
            Err(Error::NotFound { path: path.clone(), source: source() })
        }
        (ProxyOperation::Get { range, .. }, ProxyResult::Found(metadata, bytes)) => {
            let start = range.as_ref().map_or(0, |range| range.start);
            Ok(Response::Found(GetResult {
                meta: from_metadata(metadata)?,
                range: start..start + bytes.len() as u64,
                payload: GetResultPayload::Stream(stream::iter([Ok(bytes)]).boxed()),
                attributes: Default::default(),
                extensions: Default::default(),
            }))
        }
        (ProxyOperation::Delete { paths }, ProxyResult::Deleted) => {
            Ok(Response::Deleted(paths.iter().map(Path::parse).collect::<Result<_, _>>()?, None))
        }
        (ProxyOperation::ListPage { .. }, ProxyResult::Listed(objects, next_token)) => Ok(Response::Listed(Page {
            objects: objects.into_iter().map(from_metadata).collect::<Result<_>>()?,
            next_token,
        })),
        (_, ProxyResult::Failed { message, is_throttled }) => {
            let message = format!("through node {address}: {message}");
            Err(if is_throttled { create_error(ThrottledAtPeer(message)) } else { create_error(message) })
        }
        _ => Err(create_mismatch_error()),
    }
}

fn create_mismatch_error() -> Error {
    create_error("the response is of another kind than its request")
}
