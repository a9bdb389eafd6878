//! Turns the state machine's outputs into work for Tokio tasks. Nothing here blocks or encodes.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use slotdb_cluster::wire::PeerMessage;
use slotdb_cluster::{CloseCause, DecodeJob, Input, Node, OperationId, Output, PeerLink};
use slotdb_format::collections::HashMap;
use slotdb_format::store::{ObjectName, StoreRequest};
use slotdb_txn::LoadRequest;
use tokio::sync::mpsc;
use tokio::sync::mpsc::error::TrySendError;

use super::scheduler_thread::SchedulerThread;
use crate::checkpoints::Checkpoints;
use crate::connections::{self, ResponseBatcher};
use crate::context::Context;
use crate::inputs::Event;
use crate::reads::start_reads;
use crate::segments::Segments;
use crate::watches::WatchThread;

/// A takeover starts hundreds of requests at once, and a task for each would take 6 to 16 ms of the node's thread.
const MAX_STORE_TASKS_PER_STEP: usize = 16;

pub struct Outputs {
    context: Arc<Context>,
    checkpoints: Checkpoints,
    responses: ResponseBatcher,
    segments: Segments,
    /// Dropping a sender closes its link after the queued messages.
    links: HashMap<PeerLink, mpsc::Sender<PeerMessage>>,
    scheduler: Option<SchedulerThread>,
    mirror: crate::mirror::MirrorTasks,
    watches: WatchThread,
}

impl Outputs {
    pub fn new(context: Arc<Context>, checkpoints: Checkpoints) -> Self {
        Self {
            responses: ResponseBatcher::start(&context),
            segments: Segments::new(context.clone(), checkpoints.service.get_segment_fetcher()),
            mirror: crate::mirror::MirrorTasks::new(checkpoints.service.get_segment_fetcher()),
            context,
            checkpoints,
            links: HashMap::default(),
            scheduler: None,
            watches: WatchThread::default(),
        }
    }

    pub fn add_link(&mut self, link: PeerLink, sender: mpsc::Sender<PeerMessage>) {
        self.links.insert(link, sender);
    }

    pub fn has_link(&self, link: PeerLink) -> bool {
        self.links.contains_key(&link)
    }

    /// Returns `false` if the link was already closed.
    pub fn remove_link(&mut self, link: PeerLink) -> bool {
        self.links.remove(&link).is_some()
    }

    pub fn dispatch_outputs(&mut self, node: &mut Node) {
        // First, so that the view has the position of every verdict and shares no released memory.
        self.context.reads.publish_view(node.get_read_view());
        self.checkpoints.service.record_position(node.get_log_head().position);
        self.checkpoints.service.record_state_bytes(node.get_memory_state_bytes());
        self.checkpoints.service.record_backlog(node.get_backlog_share());
        let (mut reads, mut store_requests) = (Vec::new(), Vec::new());
        while let Some(output) = node.poll_output() {
            match output {
                Output::Respond { connection_id, response } => self.responses.push(connection_id, response),
                Output::RespondCommitted { connection_id, run } => self.responses.push_run(connection_id, run),
                Output::RecordWriteDurations(durations) => self.responses.record_durations(&durations),
                Output::RecordStage(sample) => self.context.statistics.stages.record_sample(sample),
                Output::DisconnectClient(connection_id) => self.context.clients.remove_client(connection_id),
                Output::Connect { link, address } => {
                    self.add_link(link, connections::connect_peer(&self.context, link, address));
                }
                Output::Send { link, message } => self.send_message(link, message),
                Output::Disconnect(link) => drop(self.remove_link(link)),
                Output::Store {
                    operation_id,
                    request: StoreRequest::Put { name: ObjectName::Segment(name), mut chunks, .. },
                } => self.segments.start_put(operation_id, name, chunks.pop().expect("a segment is one chunk")),
                Output::BuildSegment(job) => self.segments.start_job(job),
                Output::Store { operation_id, request } => store_requests.push((operation_id, request)),
                Output::Load { operation_id, request } => self.start_load(operation_id, request),
                Output::StartScheduler { operation_id, scheduler } => {
                    self.scheduler = Some(SchedulerThread::start(&self.context, operation_id, scheduler));
                }
                Output::Schedule(commands) => {
                    self.scheduler.as_ref().expect("a scheduler runs").send_commands(commands)
                }
                Output::StopScheduler => self.scheduler = None,
                Output::Decode(job) => self.start_decoding(job),
                Output::ExecuteRead(job) => reads.push(*job),
                Output::UpdateWatches(update) => self.watches.send_update(&self.context, *update),
                Output::CompleteVerdict(job) => {
                    connections::start_verdict_job(&self.context, &self.checkpoints.service, *job)
                }
                Output::ReadHistory { connection_id, request_id, request, catalog, head, log_time } => {
                    self.checkpoints.start_history_read(
                        connection_id,
                        request_id,
                        request,
                        slotdb_store::LogEnd { catalog, head, log_time },
                    );
                }
                Output::WriteCheckpoint { layers, pinned_position } => {
                    self.checkpoints.service.pin_history(pinned_position);
                    self.checkpoints.service.write_checkpoint(layers)
                }
                Output::StopCheckpoints => self.checkpoints.service.stop_checkpoints(),
                Output::ReloadCheckpoint => self.checkpoints.service.reload_checkpoint(),
                Output::Mirror(output) => self.mirror.handle_output(&self.context, output),
                Output::Release(memory) => drop(self.context.runtimes.background.spawn_blocking(move || drop(memory))),
                Output::Stopped(result) => self.context.stop(result.map_err(Into::into)),
            }
        }
        self.start_store_requests(store_requests);
        self.responses.flush();
        if !reads.is_empty() {
            start_reads(&self.context, reads);
        }
    }

    fn send_message(&mut self, link: PeerLink, message: PeerMessage) {
        let Some(sender) = self.links.get_mut(&link) else { return };
        if let Err(TrySendError::Full(_)) = sender.try_send(message) {
            tracing::warn!(?link, "closing a peer link whose send queue is full");
            // A sender without a receiver discards later messages, so the peer never sees a gap.
            *sender = mpsc::channel(1).0;
            self.context.inputs.push_peer_event(Event::Input(Input::PeerClosed { link, cause: CloseCause::Broken }));
        }
    }

    /// Consecutive requests share a task, so they start in about their order.
    fn start_store_requests(&self, requests: Vec<(OperationId, StoreRequest)>) {
        let group_size = requests.len().div_ceil(MAX_STORE_TASKS_PER_STEP);
        let mut requests = requests.into_iter();
        while requests.len() > 0 {
            let (context, group) = (self.context.clone(), Vec::from_iter(requests.by_ref().take(group_size)));
            let task = self.context.output_tasks.track_future(async move {
                let run_request = |(operation_id, request)| execute_store_request(&context, operation_id, request);
                FuturesUnordered::from_iter(group.into_iter().map(run_request)).count().await;
            });
            self.context.spawn_essential_task(&self.context.runtimes.commit, "store request", task);
        }
    }

    fn start_decoding(&self, job: DecodeJob) {
        let context = self.context.clone();
        self.context.spawn_essential_task(&self.context.runtimes.commit, "batch decoding", async move {
            match tokio::task::spawn_blocking(move || job.execute()).await {
                Ok(result) => context.inputs.push_completion(Event::Input(Input::Decoded(result))),
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                // The runtime is shutting down.
                Err(_) => {}
            }
        });
    }

    fn start_load(&self, operation_id: OperationId, request: LoadRequest) {
        let context = self.context.clone();
        self.context.spawn_essential_task(&self.context.runtimes.client, "load", async move {
            let result = request.execute().await;
            context.inputs.push_completion(Event::Input(Input::Loaded { operation_id, result }));
        });
    }
}

async fn execute_store_request(context: &Context, operation_id: OperationId, request: StoreRequest) {
    let response = context.statistics.store_requests.execute_request(&context.zonal.buckets, request).await;
    context.inputs.push_completion(Event::Input(Input::Store { operation_id, response }));
}

impl Drop for Outputs {
    fn drop(&mut self) {
        self.context.reads.publish_view(None);
    }
}
