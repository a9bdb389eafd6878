//! Routes responses to client connections.
//!
//! The node's thread writes to no socket: it passes each iteration's responses to one task on each
//! thread of the connections, and those keep their order. A read sends its own response.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use slotdb_cluster::CommittedRun;
use slotdb_format::ids::ConnectionId;
use slotdb_format::wire::ClientResponse;
use slotdb_format::write_stage::WriteStage;
use tokio::sync::mpsc;

use crate::context::Context;

enum Responses {
    One(ClientResponse),
    Committed(CommittedRun),
}

type ResponseBatch = Vec<(ConnectionId, Responses)>;

/// The node thread's end of the shard tasks.
///
/// The channels have no capacity of their own: a response answers an admitted request, and the
/// tasks share their runtime with the connections that would admit more.
pub struct ResponseBatcher {
    shards: Vec<(ResponseBatch, mpsc::UnboundedSender<(Instant, ResponseBatch)>)>,
    context: Arc<Context>,
}

impl ResponseBatcher {
    pub fn start(context: &Arc<Context>) -> Self {
        let close_clients_on_drop = Arc::new(context.client_cancellation.clone().drop_guard());
        let start_shard = |runtime| {
            let (sender, receiver) = mpsc::unbounded_channel();
            let guard = close_clients_on_drop.clone();
            let task = write_batches(context.clone(), receiver).map(move |()| drop(guard));
            context.spawn_essential_task(runtime, "response", context.output_tasks.track_future(task));
            (Vec::new(), sender)
        };
        Self { shards: context.clients.runtimes.iter().map(start_shard).collect(), context: context.clone() }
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
            let _ = sender.send((Instant::now(), std::mem::replace(batch, Vec::with_capacity(capacity))));
        }
    }
}

async fn write_batches(context: Arc<Context>, mut receiver: mpsc::UnboundedReceiver<(Instant, ResponseBatch)>) {
    let mut batches = Vec::new();
    let mut order = Vec::new();
    while receiver.recv_many(&mut batches, usize::MAX).await > 0 {
        // Sorting the indexes groups each connection's responses, in their order, without moving them.
        for (batch_index, (_, batch)) in batches.iter().enumerate() {
            order.extend(
                batch.iter().enumerate().map(|(index, (connection_id, _))| (*connection_id, batch_index, index)),
            );
        }
        order.sort_by_key(|(connection_id, ..)| *connection_id);
        for group in order.chunk_by(|first, second| first.0 == second.0) {
            let Some(output) = context.clients.find_output(group[0].0) else { continue };
            let mut output = output.lock();
            for &(_, batch_index, index) in group {
                match &mut batches[batch_index].1[index].1 {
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
            // Once Tokio's cooperative budget is spent, a flush wakes the connection's task instead of writing.
            output.flush();
        }
        context.statistics.stages.record_sample(WriteStage::OutputQueue.create_sample(batches[0].0.elapsed()));
        order.clear();
        batches.clear();
    }
}
