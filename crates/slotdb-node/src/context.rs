//! What the node's thread and all its tasks share.

use std::collections::HashSet;
use std::future::Future;
use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use futures::FutureExt;
use parking_lot::Mutex;
use slotdb_cluster::OlderFormat;
use slotdb_format::ids::{ConnectionId, DatabaseId};
use slotdb_format::wire::{FlowStatus, NodeStatistics, NodeStatus, SegmentStatistics};
use slotdb_store::CheckpointService;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::clients::ClientRegistry;
use crate::connections::RequestClient;
use crate::identity::Identity;
use crate::inputs::InputQueue;
use crate::mirror_client::MirrorClient;
use crate::read_executor::ReadExecutor;
use crate::statistics::{Statistics, convert_histogram};
use crate::store_access::StoreAccess;
use crate::store_proxy::StoreProxy;
use crate::zonal::Zonal;
use crate::{Access, NodeError, NodeOptions, Runtimes};

pub struct Context {
    pub options: NodeOptions,
    pub runtimes: Runtimes,
    pub identity: Identity,
    pub zonal: Zonal,
    pub store_access: StoreAccess,
    pub store_proxy: StoreProxy,
    pub peer_client: Arc<RequestClient>,
    /// Set once the first checkpoint is open.
    pub jobs: OnceLock<Arc<slotdb_store::JobService>>,
    /// The addresses of former peers that a task is watching.
    pub watched_addresses: Mutex<HashSet<String>>,
    pub inputs: InputQueue,
    pub clients: ClientRegistry,
    pub reads: ReadExecutor,
    pub statistics: Arc<Statistics>,
    /// The node's thread owns it, because it refers to this context.
    pub checkpoint_service: OnceLock<Weak<CheckpointService>>,
    /// See `InjectedFaults::peer_block_file`.
    pub are_peers_blocked: watch::Sender<bool>,
    /// See `Node::is_potential_standby`.
    pub is_potential_standby: AtomicBool,
    /// See `Node::get_takeover_request_count`. It is 0 on a leader, and on a node that is no standby.
    pub takeover_request_count: AtomicUsize,
    pub log_position: AtomicU64,
    /// See `Node::get_unflushed_bytes`.
    pub unflushed_bytes: AtomicUsize,
    /// See `Node::get_older_format`.
    pub older_format: Mutex<Option<OlderFormat>>,
    pub has_rebuilding_index: AtomicBool,
    pub flow_status: Mutex<FlowStatus>,
    /// See `Node::get_mirror_status`.
    pub mirror_status: Mutex<slotdb_format::model::MirrorStatus>,
    /// That of the latest mirror that the log has named.
    pub mirror_client: Mutex<Option<Arc<MirrorClient>>>,
    /// Tasks that deliver outputs. They get a short time to finish after the node's thread has ended.
    pub output_tasks: TaskTracker,
    /// Ends every task.
    pub cancellation: CancellationToken,
    /// Ends the listener and the client connections, as soon as the last responses are written.
    pub client_cancellation: CancellationToken,
    /// The first cause of stopping.
    pub stop_result: OnceLock<Result<(), NodeError>>,
    connection_count: AtomicU64,
}

impl Context {
    pub fn new(
        options: NodeOptions,
        runtimes: Runtimes,
        database_id: DatabaseId,
        zonal: Zonal,
        store_proxy: StoreProxy,
    ) -> Arc<Self> {
        let cancellation = CancellationToken::new();
        let connection_runtimes = runtimes.list_connection_runtimes();
        Arc::new_cyclic(|context| Self {
            peer_client: Arc::new(RequestClient::new(context.clone())),
            jobs: OnceLock::new(),
            inputs: InputQueue::default(),
            reads: ReadExecutor::new(
                connection_runtimes.len(),
                runtimes.read.metrics().num_workers(),
                runtimes.spare_core_count,
                options.bucket.clone(),
            ),
            clients: ClientRegistry::new(connection_runtimes),
            identity: Identity::new(database_id, &options),
            watched_addresses: Mutex::default(),
            zonal,
            store_proxy,
            store_access: StoreAccess::default(),
            statistics: Arc::default(),
            checkpoint_service: OnceLock::new(),
            options,
            runtimes,
            are_peers_blocked: watch::Sender::new(false),
            is_potential_standby: AtomicBool::new(true),
            takeover_request_count: AtomicUsize::new(0),
            log_position: AtomicU64::new(0),
            unflushed_bytes: AtomicUsize::new(0),
            has_rebuilding_index: AtomicBool::new(true),
            older_format: Mutex::default(),
            flow_status: Mutex::default(),
            mirror_status: Mutex::default(),
            mirror_client: Mutex::default(),
            output_tasks: TaskTracker::new(),
            client_cancellation: cancellation.child_token(),
            cancellation,
            stop_result: OnceLock::new(),
            connection_count: AtomicU64::new(0),
        })
    }

    pub fn serves_mirror(&self) -> bool {
        matches!(*self.mirror_status.lock(), slotdb_format::model::MirrorStatus::Mirror { .. })
    }

    /// A mirror serves no caller of its primary before the promotion, since a watch could stop with the mirror.
    pub fn serves_database(&self, database_id: DatabaseId) -> bool {
        let is_accepted = || self.identity.accepted_ids.lock().contains(&database_id);
        database_id == self.identity.database_id || (is_accepted() && !self.serves_mirror())
    }

    /// For a peer link. Clients have their own ids.
    pub fn allocate_connection_id(&self) -> ConnectionId {
        ConnectionId(self.connection_count.fetch_add(1, Relaxed))
    }

    /// Ends the node's thread without a handover.
    pub fn stop(&self, result: Result<(), NodeError>) {
        let _ = self.stop_result.set(result);
        self.inputs.close();
    }

    /// Runs `task` until it ends or the node no longer serves clients.
    pub fn spawn_client_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtimes.client.spawn(self.client_cancellation.child_token().run_until_cancelled_owned(task));
    }

    /// Runs `task` until it ends or the node has stopped.
    pub fn spawn_task(&self, runtime: &Handle, task: impl Future<Output = ()> + Send + 'static) {
        // A token that all tasks poll would make them contend for its lock.
        runtime.spawn(self.cancellation.child_token().run_until_cancelled_owned(task));
    }

    /// Runs a task whose result the node depends on, so its panic stops the node.
    pub fn spawn_essential_task(
        self: &Arc<Self>,
        runtime: &Handle,
        name: &'static str,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        let context = self.clone();
        self.spawn_task(runtime, async move {
            if AssertUnwindSafe(task).catch_unwind().await.is_err() {
                context.stop(Err(NodeError::Internal(format!("the {name} task panicked"))));
            }
        });
    }

    /// It does not wait for the node's thread.
    pub fn get_statistics(&self, access: &Access, writer_hashes: &[u64]) -> NodeStatistics {
        let (counts, catalog) = (self.options.bucket.get_request_counts(), self.reads.get_catalog());
        let report = self.statistics.create_report(counts, access, catalog.as_deref(), writer_hashes);
        let write_durations = convert_histogram(&self.clients.write_durations);
        let jobs = self.jobs.get().map(|jobs| jobs.counters.get_statistics()).unwrap_or_default();
        let service = self.checkpoint_service.get().and_then(Weak::upgrade);
        let segments = SegmentStatistics {
            unflushed_bytes: self.unflushed_bytes.load(Relaxed) as u64,
            cached_bytes: service.map_or(0, |service| service.get_segment_fetcher().get_cached_bytes()),
        };
        NodeStatistics { flow: *self.flow_status.lock(), write_durations, jobs, segments, ..report }
    }

    /// Adds what the state machine cannot see: the database id, checkpoint requests, local reads and early refusals.
    pub fn complete_status(&self, status: &mut NodeStatus) {
        status.database_id = self.identity.database_id.to_string();
        let counts = self.options.bucket.get_request_counts();
        status.put_count = status.put_count.max(counts.put_count);
        status.put_bytes = status.put_bytes.max(counts.put_bytes);
        status.get_count = status.get_count.max(counts.get_count);
        status.list_count = status.list_count.max(counts.list_count);
        status.store_error_count = counts.error_count;
        status.read_count += self.reads.view_read_count.load(Relaxed);
        status.refusal_count += self.clients.refusal_count.load(Relaxed);
    }
}
