//! The real router between a node's commands and the simulated store and network.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::executor::LocalPool;
use futures::future::{BoxFuture, Either, select};
use futures::task::LocalSpawnExt;
use futures::{FutureExt, Stream};
use slotdb_checkpoint::{CheckpointBucket, ListedObject, StorageError};
use slotdb_cluster::wire::requests::{PeerClient, PeerRequest, PeerResponse};
use slotdb_cluster::{Input, Node, OperationId};
use slotdb_format::ids::DatabaseId;
use slotdb_format::store::{PutCondition, StoredObject};
use slotdb_format::store_proxy::{BucketId, ObjectMetadata, ProxyOperation, ProxyRequest, ProxyResponse, ProxyResult};
use slotdb_format::stored::witness::WitnessLocation;
use slotdb_format::time::{Instant, StoreClockSample, Timestamp};
use slotdb_history::HistoryBucket;
use slotdb_mirror::require_location;
use slotdb_routes::{Outcome, RequestInfo, Route, RouteClock, RouteCounts, Router};

use super::peer_requests::QueueingPeerClient;
use super::storage::BucketClient;
use crate::environment::{Command, CommandResult, REQUEST_TIMEOUTS, RetryPolicy};

/// The result comes with the `Date` of its response, if it has one.
pub struct DirectAttempt {
    pub command: Command,
    pub retry_policy: RetryPolicy,
    pub sender: oneshot::Sender<(CommandResult, Option<Timestamp>)>,
}

pub struct StoreRoutes {
    /// Apart from the tasks' pool, so that a result reaches the node without waiting for its next step.
    pool: LocalPool,
    shared: Rc<Shared>,
}

struct Shared {
    router: Arc<Router>,
    clock: BucketClient,
    peer_client: Arc<QueueingPeerClient>,
    attempts: RefCell<VecDeque<DirectAttempt>>,
    inputs: RefCell<Vec<Input>>,
    has_task_result: Cell<bool>,
    /// The latest that the log has named, and the latest that this node's bucket has been shown to hold.
    mirror_id: Cell<DatabaseId>,
    identified_mirror_id: Cell<Option<DatabaseId>>,
}

/// The bucket that the node's own settings give for the mirror. It serves only [`require_location`], which sends GETs.
struct DirectMirror<'a>(&'a Shared);

impl CheckpointBucket for DirectMirror<'_> {
    async fn get_object(&self, path: &str) -> Result<Option<StoredObject>, StorageError> {
        let command = Command::Get { path: path.to_owned(), max_bytes: usize::MAX };
        match self.0.queue_attempt(command.redirect_to_mirror(), RetryPolicy::Backoff).await.0 {
            CommandResult::Read(object) => Ok(object),
            _ => Err(StorageError::Unavailable("injected fault".to_owned())),
        }
    }

    async fn put_object(&self, path: &str, _: Bytes, _: PutCondition) -> Result<(), StorageError> {
        unreachable!("{path} is written before the mirror is identified")
    }

    fn list_objects(
        &self,
        directory: &str,
        _: Option<String>,
    ) -> impl Stream<Item = Result<ListedObject, StorageError>> {
        futures::stream::poll_fn(move |_| unreachable!("{directory} is listed before the mirror is identified"))
    }

    async fn delete_objects(&self, paths: Vec<String>) -> Result<(), StorageError> {
        unreachable!("{paths:?} are deleted before the mirror is identified")
    }
}

impl RouteClock for BucketClient {
    fn read_clock(&self) -> Instant {
        HistoryBucket::read_clock(self)
    }

    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()> {
        HistoryBucket::start_timer(self, duration)
    }
}

impl StoreRoutes {
    pub fn new(clock: BucketClient, peer_client: Arc<QueueingPeerClient>) -> Self {
        let (router, attempts, inputs) = (Router::new(clock.clone()), RefCell::default(), RefCell::default());
        Self {
            pool: LocalPool::new(),
            shared: Rc::new(Shared {
                router,
                clock,
                peer_client,
                attempts,
                inputs,
                has_task_result: Cell::default(),
                mirror_id: Cell::default(),
                identified_mirror_id: Cell::default(),
            }),
        }
    }

    pub fn set_mirror_id(&self, mirror_id: DatabaseId) {
        self.shared.mirror_id.set(mirror_id);
    }

    pub fn synchronize_node(&self, node: &mut Node) {
        node.set_store_access(self.shared.router.synchronize_node(node.iter_store_peers()));
    }

    pub fn get_counts(&self) -> RouteCounts {
        self.shared.router.get_counts()
    }

    pub fn start_node_request(&self, operation_id: OperationId, command: Command) {
        let shared = self.shared.clone();
        self.spawn_future(async move {
            let response = shared.execute_command(command, false).await.into();
            shared.inputs.borrow_mut().push(Input::Store { operation_id, response });
        });
    }

    pub fn start_task_request(&self, command: Command, mut sender: oneshot::Sender<CommandResult>) {
        let shared = self.shared.clone();
        self.spawn_future(async move {
            let request = pin!(shared.execute_command(command, true));
            if let Either::Left((result, _)) = select(request, sender.cancellation()).await {
                _ = sender.send(result);
                shared.has_task_result.set(true);
            }
        });
    }

    pub fn execute_for_peer(&self, request: ProxyRequest) -> impl Future<Output = ProxyResponse> + use<> {
        let (shared, command) = (self.shared.clone(), from_operation(request.operation));
        let response = match request.bucket_id {
            BucketId::Mirror(mirror_id) => {
                let (sender, receiver) = oneshot::channel();
                self.spawn_future(async move {
                    if shared.identify_mirror(mirror_id).await {
                        _ = sender.send(shared.queue_attempt(command, RetryPolicy::SingleAttempt).await);
                    }
                    shared.has_task_result.set(true);
                });
                Either::Left(receiver.map(|result| result.unwrap_or((CommandResult::Failed, None))))
            }
            _ => Either::Right(shared.queue_attempt(command, RetryPolicy::SingleAttempt)),
        };
        response.map(|(result, store_time)| ProxyResponse { result: to_proxy_result(result), store_time })
    }

    /// Runs the requests until all wait, and returns what the node must be given, and whether a task has a result.
    pub fn poll_inputs(&mut self) -> (Vec<Input>, bool) {
        self.pool.run_until_stalled();
        (self.shared.inputs.take(), self.shared.has_task_result.take())
    }

    pub fn take_attempt(&self) -> Option<DirectAttempt> {
        self.shared.attempts.borrow_mut().pop_front()
    }

    /// `attempt` is taken first again.
    pub fn return_attempt(&self, attempt: DirectAttempt) {
        self.shared.attempts.borrow_mut().push_front(attempt);
    }

    fn spawn_future(&self, future: impl Future<Output = ()> + 'static) {
        self.pool.spawner().spawn_local(future).expect("the pool outlives its spawner");
    }
}

impl Shared {
    async fn execute_command(&self, command: Command, is_bulk: bool) -> CommandResult {
        let bucket_id = match command.get_zonal_bucket_id() {
            None if command.is_for_mirror() => BucketId::Mirror(self.mirror_id.get()),
            zonal_id => zonal_id.map_or(BucketId::Regional, BucketId::Zonal),
        };
        let request = ProxyRequest { bucket_id, is_bulk, operation: to_operation(&command) };
        let run_attempt = |route| self.run_attempt(route, &command, &request);
        if command.is_for_witness() {
            return run_attempt(Route::Direct).await.1;
        }
        if let BucketId::Mirror(mirror_id) = bucket_id
            && !self.identify_mirror(mirror_id).await
        {
            return CommandResult::Failed;
        }
        self.router.execute_request(RequestInfo::new(&request), run_attempt).await.0
    }

    /// Returns whether the node may send requests for `mirror_id` to its bucket, as a real node decides it.
    async fn identify_mirror(&self, mirror_id: DatabaseId) -> bool {
        if mirror_id == self.mirror_id.get()
            && self.identified_mirror_id.get() != Some(mirror_id)
            && require_location(&DirectMirror(self), mirror_id, WitnessLocation::Mirror).await.is_ok()
        {
            self.identified_mirror_id.set(Some(mirror_id));
        }
        self.identified_mirror_id.get() == Some(mirror_id)
    }

    async fn run_attempt(&self, route: Route, command: &Command, request: &ProxyRequest) -> (Outcome, CommandResult) {
        let sent_at = RouteClock::read_clock(&self.clock);
        let (result, store_time) = match route {
            Route::Direct => {
                let is_retried = request.is_bulk && !matches!(request.bucket_id, BucketId::Zonal(_));
                let retry_policy = if is_retried { RetryPolicy::Backoff } else { RetryPolicy::SingleAttempt };
                self.queue_attempt(command.clone(), retry_policy).await
            }
            Route::Peer(address) => {
                let response = self.peer_client.send_request(&address, PeerRequest::Store(request.clone()));
                let timer = RouteClock::start_timer(&self.clock, REQUEST_TIMEOUTS[usize::from(request.is_bulk)]);
                match select(response, timer).await {
                    Either::Left((Ok(PeerResponse::Store(response)), _)) => {
                        (from_proxy_result(response.result), response.store_time)
                    }
                    Either::Left(_) => return (Outcome::Unreachable, CommandResult::Failed),
                    Either::Right(_) => return (Outcome::Failed, CommandResult::Failed),
                }
            }
        };
        if let Some(store_time) = store_time {
            let answered_at = RouteClock::read_clock(&self.clock);
            self.inputs.borrow_mut().push(Input::StoreClock(StoreClockSample { sent_at, answered_at, store_time }));
        }
        let outcome = match (command, &result) {
            (Command::Put { condition: PutCondition::Overwrite, .. }, CommandResult::ConditionFailed)
            | (_, CommandResult::Failed) => Outcome::Failed,
            (_, CommandResult::ConditionFailed) => Outcome::Rejected,
            _ => Outcome::Answered,
        };
        (outcome, result)
    }

    fn queue_attempt(
        &self,
        command: Command,
        retry_policy: RetryPolicy,
    ) -> impl Future<Output = (CommandResult, Option<Timestamp>)> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.attempts.borrow_mut().push_back(DirectAttempt { command, retry_policy, sender });
        receiver.map(|result| result.unwrap_or((CommandResult::Failed, None)))
    }
}

fn to_operation(command: &Command) -> ProxyOperation {
    match command.clone() {
        Command::Put { path, bytes, condition } => ProxyOperation::Put { path, chunks: vec![bytes], condition },
        Command::Get { path, max_bytes } => {
            ProxyOperation::Get { path, range: (max_bytes < usize::MAX).then_some(0..max_bytes as u64) }
        }
        Command::Delete { paths } => ProxyOperation::Delete { paths },
        Command::List { directory, start_after } => {
            ProxyOperation::ListPage { directory, start_after, page_token: None }
        }
    }
}

fn from_operation(operation: ProxyOperation) -> Command {
    match operation {
        ProxyOperation::Put { path, mut chunks, condition } => {
            Command::Put { path, bytes: chunks.remove(0), condition }
        }
        ProxyOperation::Get { path, range } => {
            Command::Get { path, max_bytes: range.map_or(usize::MAX, |range| range.end as usize) }
        }
        ProxyOperation::Delete { paths } => Command::Delete { paths },
        ProxyOperation::ListPage { directory, start_after, .. } => Command::List { directory, start_after },
    }
}

fn to_proxy_result(result: CommandResult) -> ProxyResult {
    match result {
        CommandResult::Done => ProxyResult::Deleted,
        CommandResult::ConditionFailed => ProxyResult::ConditionFailed,
        CommandResult::Read(None) => ProxyResult::NotFound,
        CommandResult::Read(Some(StoredObject { bytes, version, modified_at })) => {
            ProxyResult::Found(ObjectMetadata { version, modified_at, ..Default::default() }, bytes)
        }
        CommandResult::Listed(objects) => {
            let to_metadata =
                |ListedObject { path, byte_count }| ObjectMetadata { path, byte_count, ..Default::default() };
            ProxyResult::Listed(objects.into_iter().map(to_metadata).collect(), None)
        }
        CommandResult::Failed => ProxyResult::Failed { message: String::new(), is_throttled: false },
    }
}

fn from_proxy_result(result: ProxyResult) -> CommandResult {
    match result {
        ProxyResult::Stored(_) | ProxyResult::Deleted => CommandResult::Done,
        ProxyResult::ConditionFailed => CommandResult::ConditionFailed,
        ProxyResult::NotFound => CommandResult::Read(None),
        ProxyResult::Found(ObjectMetadata { version, modified_at, .. }, bytes) => {
            CommandResult::Read(Some(StoredObject { bytes, version, modified_at }))
        }
        ProxyResult::Listed(objects, _) => {
            let to_object = |ObjectMetadata { path, byte_count, .. }| ListedObject { path, byte_count };
            CommandResult::Listed(objects.into_iter().map(to_object).collect())
        }
        ProxyResult::Failed { .. } => CommandResult::Failed,
    }
}
