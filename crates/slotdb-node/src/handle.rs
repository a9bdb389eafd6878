//! Starting and stopping a node.

use std::net::SocketAddr;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use slotdb_backup::read_legacy_clock;
use slotdb_cluster::wire::requests::PeerClient;
use slotdb_cluster::{Input, Node, NodeConfig, NodeTuning, OlderFormat};
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::{DatabaseId, NodeId, Position};
use slotdb_format::wire::{FlowStatus, NodeStatus, ZonalNodeStatus};
use slotdb_format::writer_day::WriterOwner;
use slotdb_net::NetError;
use slotdb_store::{BucketError, ObjectClient, StorageError, read_complete_below};
use tokio::io::DuplexStream;
use tokio::sync::oneshot;

use crate::checkpoints::Checkpoints;
use crate::clock::{Clock, get_store_clock};
use crate::context::Context;
use crate::faults::{InjectedFaults, poll_peer_block_file};
use crate::identity::{follow_predecessor, load_predecessor_id, refuse_backup, select_database};
use crate::inputs::Event;
use crate::reactor::Reactor;
use crate::security::Grant;
use crate::store_proxy::StoreProxy;
use crate::warming::{keep_connections_warm, keep_zonal_buckets_warm};
use crate::zonal::Zonal;
use crate::{Access, ClientLabel, NodeError, NodeOptions, Runtimes, Security, connections};

const HANDOVER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the last messages and store requests may take after the state machine has stopped.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// Checks the store, creates the database if the prefix is empty, and starts serving.
///
/// It returns before the node has caught up with the log; requests wait for that.
pub async fn start_node(options: NodeOptions) -> Result<NodeHandle, NodeError> {
    start_node_with_faults(options, InjectedFaults::default()).await
}

/// As [`start_node`], for benchmarks and tests.
pub async fn start_node_with_faults(options: NodeOptions, faults: InjectedFaults) -> Result<NodeHandle, NodeError> {
    options.validate()?;
    let runtimes = options.runtimes.clone().unwrap_or_else(Runtimes::from_current);
    // A connection's task stays on the runtime that opened it, and these will carry the log.
    let commit_runtime = runtimes.commit.clone();
    let startup = tokio_util::task::AbortOnDropHandle::new(commit_runtime.spawn(open_node(options, runtimes, faults)));
    startup.await.map_err(|error| NodeError::Internal(error.to_string()))?
}

async fn open_node(
    mut options: NodeOptions,
    runtimes: Runtimes,
    faults: InjectedFaults,
) -> Result<NodeHandle, NodeError> {
    let (bucket, started_at) = (options.bucket.clone(), slotdb_store::read_monotonic_clock());
    let convert_error = |error: BucketError| NodeError::from_bucket(&bucket, &error);
    let convert_read_error = |error: StorageError| NodeError::from_bucket(&bucket, &error);
    let (probe_sender, probe_receiver) = oneshot::channel();
    let probe = async { bucket.probe_for_node().await.map(|()| _ = probe_sender.send(())).map_err(convert_error) };
    // An existing database is read beside the probe, but nothing is written before that has passed.
    let open_database = async {
        let (database_id, backup_result) = tokio::join!(bucket.read_database_id(), refuse_backup(&bucket));
        let database_id = database_id.map_err(convert_error)?;
        backup_result?;
        if database_id.is_none() || options.zonal.is_some() {
            probe_receiver.await.map_err(|_| NodeError::Internal("the probe of the bucket has failed".to_owned()))?;
        }
        let database_id = select_database(&options, database_id).await?;
        let store_proxy = StoreProxy::new();
        options.bucket = bucket.with_routes(&store_proxy.routes);
        let zonal = Zonal::open(&options, database_id).await?;

        let context = Context::new(options, runtimes, database_id, zonal, store_proxy);
        context.store_proxy.set_peer_client(&context.peer_client);
        let cancel_on_error = context.cancellation.clone().drop_guard();
        let client = ObjectClient::new(bucket.get_object_store());
        let read_lease = async { read_complete_below(&client).await.map_err(convert_read_error) };
        let (opened, complete_below, ()) =
            tokio::try_join!(Checkpoints::open(&context), read_lease, load_predecessor_id(&context.identity, &bucket))?;
        Ok::<_, NodeError>((database_id, context, cancel_on_error, client, opened, complete_below))
    };
    // The error of the probe explains a bucket that cannot be used, so it takes precedence.
    let ((), open_result) = tokio::try_join!(biased; probe, async { Ok(open_database.await) })?;
    let (database_id, context, cancel_on_error, client, (checkpoints, checkpoint), complete_below) = open_result?;
    let legacy_clock = match checkpoint.catalog.get_cluster_version() {
        ClusterVersion::V4 => read_legacy_clock(&client).await.map_err(convert_read_error)?,
        _ => Default::default(),
    };
    // Binding late makes a starting node refuse connections, so clients and peers do not wait for it.
    let (listener, address) = {
        let _runtime = context.runtimes.client.enter();
        connections::bind_listener(context.options.listen_address)?
    };
    let collector = context.statistics.clone().collect_windows(checkpoints.service.clone(), {
        let context = context.clone();
        move || Position(context.log_position.load(Relaxed))
    });
    context.spawn_essential_task(&context.runtimes.background, "statistics", collector);
    context.spawn_task(&context.clients.runtimes[0], context.statistics.clone().probe_scheduling_delay());
    let clock = Clock::new(faults.clock_offset_ms);
    let config = NodeConfig {
        database_id,
        node_id: NodeId(rand::random()),
        address: context.options.advertise_address.clone().unwrap_or_else(|| address.to_string()),
        started_at,
        store_clock: get_store_clock(&bucket)?,
        tuning: NodeTuning { zonal_policy: context.zonal.policy, ..context.options.tuning.clone() },
    };
    tracing::info!(bucket = bucket.get_url(), %database_id, node_id = %config.node_id, %address, "starting the node");

    let (thread_context, service) = (context.clone(), Arc::new(checkpoints.service.clone()));
    context.checkpoint_service.get_or_init(|| Arc::downgrade(&service));
    let run_thread = move || {
        let _service = service;
        // The storage engine's calls may spawn tasks.
        let _runtime = thread_context.runtimes.background.enter();
        let run_reactor = AssertUnwindSafe(|| {
            let mut node = Node::new(clock.get_now(), config, checkpoint, legacy_clock);
            node.set_segment_reader(checkpoints.service.get_segment_fetcher());
            node.expect_slots_below(complete_below);
            Reactor::new(thread_context.clone(), clock, node, checkpoints).run();
        });
        if std::panic::catch_unwind(run_reactor).is_err() {
            thread_context.stop(Err(NodeError::Internal("the node's thread panicked".to_owned())));
        }
        drain_tasks(thread_context.clone());
    };
    let thread = std::thread::Builder::new().name("slotdb-node".to_owned()).spawn(run_thread);
    thread.map_err(|error| NodeError::Internal(format!("cannot start the node's thread: {error}")))?;
    cancel_on_error.disarm();

    let runtimes = &context.runtimes;
    context.spawn_client_task(connections::accept_connections(context.clone(), listener));
    context.spawn_task(&runtimes.commit, keep_connections_warm(context.clone()));
    context.spawn_task(&runtimes.commit, keep_zonal_buckets_warm(context.clone()));
    if let Some(path) = faults.peer_block_file {
        context.spawn_task(&runtimes.commit, poll_peer_block_file(context.clone(), path));
    }
    if let Some(security) = &context.options.security {
        context.spawn_task(&runtimes.background, security.clone().follow_directory());
    }
    let local_label = ClientLabel::new("in-process".to_owned(), Access::ADMIN.get_name());
    let handle =
        NodeHandle { address, local_grant: Access::ADMIN.into(), local_label, owner: Arc::new(Owner(context.clone())) };
    if context.identity.accepts_notices {
        let task_context = context.clone();
        context.spawn_task(&runtimes.background, async move {
            follow_predecessor(&task_context.identity, &task_context.options.bucket).await
        });
        // Callers over HTTP cannot compare database ids, so a cluster that watches this address gets to speak first.
        tokio::time::sleep(2 * connections::WATCH_INTERVAL).await;
    }
    Ok(handle)
}

/// Cancels all tasks once the outputs are delivered, or at once if the runtime is gone.
fn drain_tasks(context: Arc<Context>) {
    let cancel_on_drop = context.cancellation.clone().drop_guard();
    context.runtimes.commit.clone().spawn(async move {
        context.output_tasks.close();
        let _ = tokio::time::timeout(DRAIN_TIMEOUT, context.output_tasks.wait()).await;
        drop(cancel_on_drop);
    });
}

/// Clones refer to the same node. Dropping the last one stops it without a handover.
#[derive(Clone)]
pub struct NodeHandle {
    address: SocketAddr,
    local_grant: Grant,
    local_label: Arc<ClientLabel>,
    owner: Arc<Owner>,
}

struct Owner(Arc<Context>);

impl Drop for Owner {
    fn drop(&mut self) {
        self.0.stop(Ok(()));
        self.0.cancellation.cancel();
    }
}

impl NodeHandle {
    /// The runtime for work that should yield busy cores to commits.
    pub fn get_read_runtime(&self) -> tokio::runtime::Handle {
        self.owner.0.runtimes.read.clone()
    }

    /// The bound address.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    pub fn get_database_id(&self) -> DatabaseId {
        self.owner.0.identity.database_id
    }

    /// Whether the node serves callers that expect `database_id`: its own, or one that it continues without loss.
    pub fn serves_database(&self, database_id: DatabaseId) -> bool {
        self.owner.0.serves_database(database_id)
    }

    /// Whether the node serves a mirror that is not yet promoted.
    pub fn serves_mirror(&self) -> bool {
        self.owner.0.serves_mirror()
    }

    /// Fails if the database is sealed, or while a running cluster of another database expects this node's address.
    pub fn check_serving(&self) -> Result<(), NetError> {
        self.owner.0.identity.check_serving()
    }

    /// As of the node's latest step.
    pub fn get_flow_status(&self) -> FlowStatus {
        *self.owner.0.flow_status.lock()
    }

    /// Set while the log's last leader has an older format. The node then refuses every read and write.
    pub fn get_older_format(&self) -> Option<OlderFormat> {
        *self.owner.0.older_format.lock()
    }

    /// Whether the scans of an index wait for its rebuild from format 1.
    pub fn has_rebuilding_index(&self) -> bool {
        self.owner.0.has_rebuilding_index.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// While this is set, the node is not ready.
    pub fn is_store_lost(&self) -> bool {
        self.owner.0.store_access.is_lost()
    }

    /// While this is set, the node is not ready.
    pub fn is_drained(&self) -> bool {
        self.owner.0.store_access.is_drained.load(std::sync::atomic::Ordering::Relaxed)
    }

    pub fn get_peer_client(&self) -> Arc<dyn PeerClient> {
        self.owner.0.peer_client.clone()
    }

    pub fn get_security(&self) -> Option<&Security> {
        self.owner.0.options.security.as_ref()
    }

    /// The latency of the acknowledged writes of all clients of this node.
    pub fn get_write_durations(&self) -> &prometheus::Histogram {
        &self.owner.0.clients.write_durations
    }

    /// A handle whose in-process connections have `grant`, until its revocation, instead of all permissions.
    pub fn with_local_access(&self, grant: impl Into<Grant>) -> Self {
        Self { local_grant: grant.into(), ..self.clone() }
    }

    /// The owner of the writer ids of in-process clients.
    pub fn get_local_owner(&self) -> Option<WriterOwner> {
        self.local_grant.owner
    }

    /// A handle whose in-process connections appear in the statistics as `local_label`.
    pub fn with_local_label(&self, local_label: Arc<ClientLabel>) -> Self {
        Self { local_label, ..self.clone() }
    }

    /// An in-process client connection. It starts with the usual hello, and needs neither TLS nor a token.
    pub fn connect_local(&self) -> DuplexStream {
        connections::connect_local(&self.owner.0, self.local_grant.clone(), self.local_label.clone())
    }

    pub async fn get_status(&self) -> Result<NodeStatus, NodeError> {
        let (sender, receiver) = oneshot::channel();
        self.owner.0.inputs.push_completion(Event::GetStatus(sender));
        receiver.await.map_err(|_| NodeError::Stopped)
    }

    /// The node's statistics as Prometheus metrics. They hold no key and no address.
    pub fn gather_statistics(&self) -> prometheus::Result<Vec<prometheus::proto::MetricFamily>> {
        let context = &self.owner.0;
        context.statistics.create_metrics(&context.get_statistics(&Access::ADMIN, &[]))
    }

    /// As of the node's latest step.
    pub fn get_mirror_status(&self) -> slotdb_format::model::MirrorStatus {
        self.owner.0.mirror_status.lock().clone()
    }

    pub fn get_zonal_status(&self) -> ZonalNodeStatus {
        self.owner.0.zonal.get_status()
    }

    /// Hands leadership over and stops. If the store is unreachable, it stops without the handover after 10 s.
    pub async fn shutdown(&self) -> Result<(), NodeError> {
        let context = &self.owner.0;
        context.inputs.push_completion(Event::Input(Input::Shutdown));
        if tokio::time::timeout(HANDOVER_TIMEOUT, context.cancellation.cancelled()).await.is_err() {
            tracing::warn!("the handover timed out; stopping without it");
            context.stop(Ok(()));
        }
        self.wait_stopped().await
    }

    /// Returns `Ok` after [`Self::shutdown`], and the cause after a failure.
    pub async fn wait_stopped(&self) -> Result<(), NodeError> {
        let context = &self.owner.0;
        context.cancellation.cancelled().await;
        context.stop_result.get().cloned().unwrap_or(Err(NodeError::Stopped))
    }
}

impl std::fmt::Debug for NodeHandle {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("NodeHandle").field("address", &self.address).finish_non_exhaustive()
    }
}
