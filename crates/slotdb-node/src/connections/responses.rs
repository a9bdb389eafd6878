//! Routes responses to client connections.
//!
//! The node's thread writes to no socket: it passes each iteration's responses to a few shard
//! tasks, which keep their order. A read sends its own response.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::task::Waker;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use slotdb_cluster::CommittedRun;
use slotdb_format::collections::HashMap;
use slotdb_format::ids::ConnectionId;
use slotdb_format::wire::ClientResponse;
use slotdb_net::FrameWriter;
use tokio::sync::{Semaphore, mpsc};

use super::budget::Budget;
use super::latency::create_write_histogram;
use super::output::ClientOutput;
use super::verdicts::NODE_VERDICT_PERMITS;
use crate::context::Context;

const MAX_SHARDS: usize = 8;
const BUFFER_BUDGET_BYTES: usize = 512 << 20;
const READ_BUDGET_BYTES: usize = 256 << 20;

enum Responses {
    One(ClientResponse),
    Committed(CommittedRun),
}

type ResponseBatch = Vec<(ConnectionId, Responses)>;
pub type SharedOutput = Arc<Mutex<ClientOutput>>;

pub struct ClientRegistry {
    shards: Box<[Mutex<HashMap<ConnectionId, SharedOutput>>]>,
    /// Incomplete input frames and unsent output.
    pub buffer_budget: Arc<Budget>,
    /// Requests that the driver refused, unknown to the state machine.
    pub refusal_count: Arc<AtomicU64>,
    pub read_budget: Arc<Budget>,
    /// One for each rejection whose row is being read or waits for `buffer_budget`.
    pub verdict_permits: Semaphore,
    pub write_durations: prometheus::Histogram,
}

impl ClientRegistry {
    pub fn new(worker_count: usize) -> Self {
        Self {
            shards: (0..worker_count.clamp(1, MAX_SHARDS)).map(|_| Mutex::default()).collect(),
            buffer_budget: Budget::new(BUFFER_BUDGET_BYTES),
            refusal_count: Arc::default(),
            verdict_permits: Semaphore::new(NODE_VERDICT_PERMITS),
            write_durations: create_write_histogram(),
            read_budget: Budget::new(READ_BUDGET_BYTES),
        }
    }

    /// `waker` wakes the connection's task, which must then call [`ClientOutput::flush`].
    pub fn add_client(&self, connection_id: ConnectionId, writer: FrameWriter, waker: Waker) -> SharedOutput {
        let output = Arc::new(Mutex::new(ClientOutput::new(writer, waker, self)));
        self.shards[self.get_shard_index(connection_id)].lock().insert(connection_id, output.clone());
        output
    }

    /// Also ends the connection's task.
    pub fn remove_client(&self, connection_id: ConnectionId) {
        let output = self.shards[self.get_shard_index(connection_id)].lock().remove(&connection_id);
        if let Some(output) = output {
            output.lock().mark_failed();
        }
    }

    pub fn find_output(&self, connection_id: ConnectionId) -> Option<SharedOutput> {
        self.shards[self.get_shard_index(connection_id)].lock().get(&connection_id).cloned()
    }

    fn get_shard_index(&self, connection_id: ConnectionId) -> usize {
        connection_id.0 as usize % self.shards.len()
    }
}

/// The node thread's end of the shard tasks.
///
/// The channels have no capacity of their own: a response answers an admitted request, and the
/// tasks share their runtime with the connections that would admit more.
pub struct ResponseBatcher {
    shards: Vec<(ResponseBatch, mpsc::UnboundedSender<ResponseBatch>)>,
    context: Arc<Context>,
}

impl ResponseBatcher {
    pub fn start(context: &Arc<Context>) -> Self {
        let close_clients_on_drop = Arc::new(context.client_cancellation.clone().drop_guard());
        let start_shard = |_| {
            let (sender, receiver) = mpsc::unbounded_channel();
            let guard = close_clients_on_drop.clone();
            let task = write_batches(context.clone(), receiver).map(move |()| drop(guard));
            context.spawn_essential_task(&context.runtimes.client, "response", context.output_tasks.track_future(task));
            (Vec::new(), sender)
        };
        Self { shards: (0..context.clients.shards.len()).map(start_shard).collect(), context: context.clone() }
    }

    pub fn push(&mut self, connection_id: ConnectionId, response: ClientResponse) {
        self.shards[self.context.clients.get_shard_index(connection_id)]
            .0
            .push((connection_id, Responses::One(response)));
    }

    pub fn push_run(&mut self, connection_id: ConnectionId, run: CommittedRun) {
        self.shards[self.context.clients.get_shard_index(connection_id)]
            .0
            .push((connection_id, Responses::Committed(run)));
    }

    pub fn record_durations(&self, durations: &[Duration]) {
        // It updates the shared counters once, when it is dropped.
        let histogram = self.context.clients.write_durations.local();
        durations.iter().for_each(|duration| histogram.observe(duration.as_secs_f64()));
    }

    pub fn flush(&mut self) {
        for (batch, sender) in self.shards.iter_mut().filter(|(batch, _)| !batch.is_empty()) {
            let capacity = batch.len();
            let _ = sender.send(std::mem::replace(batch, Vec::with_capacity(capacity)));
        }
    }
}

async fn write_batches(context: Arc<Context>, mut receiver: mpsc::UnboundedReceiver<ResponseBatch>) {
    let mut batches = Vec::new();
    let mut order = Vec::new();
    while receiver.recv_many(&mut batches, usize::MAX).await > 0 {
        // Sorting the indexes groups each connection's responses, in their order, without moving them.
        for (batch_index, batch) in batches.iter().enumerate() {
            order.extend(
                batch.iter().enumerate().map(|(index, (connection_id, _))| (*connection_id, batch_index, index)),
            );
        }
        order.sort_by_key(|(connection_id, ..)| *connection_id);
        for group in order.chunk_by(|first, second| first.0 == second.0) {
            let Some(output) = context.clients.find_output(group[0].0) else { continue };
            let mut output = output.lock();
            for &(_, batch_index, index) in group {
                match &mut batches[batch_index][index].1 {
                    Responses::Committed(run) => {
                        run.iter_responses().for_each(|response| output.queue_response(&response))
                    }
                    Responses::One(response) => {
                        if let ClientResponse::Status { status, .. } = response {
                            context.complete_status(status);
                        }
                        output.queue_response(response);
                    }
                }
            }
            // Once Tokio's cooperative budget is spent, a flush wakes the connection's task instead of
            // writing, which spreads a large batch over all workers.
            output.flush();
        }
        order.clear();
        batches.clear();
    }
}
