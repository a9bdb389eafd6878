//! Executes reads.
//!
//! The node's thread publishes its state as a [`ReadView`]. A `local` read that the view can answer
//! never reaches that thread: its connection's task polls it once, which finishes a small read of
//! cached rows. Every other read, and one that needs more time or I/O, continues on the read runtime.

mod inline;
mod queue;

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::FutureExt;
use parking_lot::{RwLock, RwLockReadGuard};
use slotdb_cluster::{Input, LocalSnapshot, ReadJob, ReadOutcome, ReadView};
use slotdb_format::ids::{ConnectionId, RequestId};
use slotdb_format::model::ReadRequest;
use slotdb_format::wire::{EncodedResponse, Refusal};
use slotdb_lsm::yield_once;
use tokio::runtime::Handle;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::coop::unconstrained;

use crate::connections::SharedOutput;
use crate::context::Context;
use crate::reactor::{Clock, Event};
use inline::InlineBudget;
pub use queue::ReadQueue;
use queue::{Permits, acquire_permits};

/// Each executing read may hold a page of rows.
const MAX_EXECUTING_READS: usize = 512;
const MAX_WAITING_READS: usize = 4096;
/// A read of history may replay part of the log.
const MAX_EXECUTING_HISTORY_READS: usize = 16;
/// How long a connection's task may execute the reads of one run of frames.
const MAX_INLINE_DURATION: Duration = Duration::from_millis(2);
/// How long one worker executes the reads that the node's thread has released, before it shares them out.
const MAX_FAN_OUT_DURATION: Duration = Duration::from_micros(500);

/// A response, and the connection's permit if the read was executed.
type Completion = Option<(EncodedResponse, Option<OwnedSemaphorePermit>)>;

pub struct ReadExecutor {
    view: RwLock<Option<(Clock, ReadView)>>,
    queue: ReadQueue,
    history_queue: ReadQueue,
    inline_budget: InlineBudget,
    /// Reads that the node's thread has not seen.
    pub view_read_count: AtomicU64,
}

impl ReadExecutor {
    pub fn new(client_thread_count: usize) -> Self {
        Self {
            view: RwLock::new(None),
            queue: ReadQueue::new(MAX_EXECUTING_READS, MAX_WAITING_READS),
            history_queue: ReadQueue::new(MAX_EXECUTING_HISTORY_READS, MAX_WAITING_READS),
            inline_budget: InlineBudget::new(client_thread_count),
            view_read_count: AtomicU64::new(0),
        }
    }

    /// Without a view, every read goes to the node's thread.
    pub fn publish_view(&self, clock: Clock, view: Option<ReadView>) {
        if self.view.read().as_ref().map(|(_, view)| view) != view.as_ref() {
            let _previous = std::mem::replace(&mut *self.view.write(), view.map(|view| (clock, view)));
        }
    }

    /// `None` if only the node's thread can decide when `request` may run. Otherwise the read is counted.
    pub fn find_snapshot(&self, request: &ReadRequest) -> Option<LocalSnapshot> {
        let (clock, view) = &*RwLockReadGuard::try_map(self.view.read(), Option::as_ref).ok()?;
        let snapshot = view.find_snapshot(clock.convert_from_std(Instant::now()), request)?;
        self.view_read_count.fetch_add(1, Relaxed);
        Some(snapshot)
    }
}

/// Called by a connection's task, which flushes `output` afterwards. `first_started_at` is when it
/// started the first read since its last flush.
pub fn start_inline_read(context: &Arc<Context>, output: &SharedOutput, job: ReadJob, first_started_at: Instant) {
    let (budget, started_at) = (&context.reads.inline_budget, Instant::now());
    let is_inline = started_at - first_started_at < MAX_INLINE_DURATION && budget.is_available(started_at);
    let read = Box::pin(execute_job(context.clone(), output.clone(), job, !is_inline));
    if let Some((response, permit)) = poll_or_spawn(&context.runtimes.read, output, read) {
        output.lock().queue_read_response(&response, permit);
    }
    if is_inline {
        budget.charge_interval(started_at, Instant::now());
    }
}

/// Called by the node's thread. One task fans the reads out, so that thread wakes one worker however many there are.
pub fn start_reads(context: &Arc<Context>, jobs: Vec<ReadJob>) {
    let task_context = context.clone();
    context.runtimes.read.spawn(async move {
        let (context, started_at) = (task_context, Instant::now());
        let mut jobs = jobs.into_iter().peekable();
        while let Some(job) = jobs.next() {
            let is_last_of_connection =
                jobs.peek().is_none_or(|next| next.get_connection_id() != job.get_connection_id());
            let Some(output) = context.clients.find_output(job.get_connection_id()) else { continue };
            let is_deferred = started_at.elapsed() >= MAX_FAN_OUT_DURATION;
            let read = Box::pin(execute_job(context.clone(), output.clone(), job, is_deferred));
            let completion = poll_or_spawn(&context.runtimes.read, &output, read);
            let mut output = output.lock();
            completion.into_iter().for_each(|(response, permit)| output.queue_read_response(&response, permit));
            if is_last_of_connection && output.is_dirty() {
                output.flush();
            }
        }
    });
}

/// Runs `read`, a read of history, unless it is refused, and sends its response.
pub async fn run_history_read(
    context: &Context,
    connection_id: ConnectionId,
    request_id: RequestId,
    timeout: Duration,
    read: impl Future<Output = EncodedResponse>,
) {
    let Some(output) = context.clients.find_output(connection_id) else { return };
    let completion = match acquire_permits(&context.reads.history_queue, &output, timeout).await {
        Some(Permits { connection, node: _node }) => Some((read.await, Some(connection))),
        None => refuse_read(context, request_id),
    };
    send_response(&output, completion);
}

/// The first poll takes the read's permits or its position in the queue, so the runtime's own
/// unbounded queue holds only admitted reads.
fn poll_or_spawn(
    runtime: &Handle,
    output: &SharedOutput,
    mut read: Pin<Box<impl Future<Output = Completion> + Send + 'static>>,
) -> Completion {
    unconstrained(&mut read).now_or_never().unwrap_or_else(|| {
        let output = output.clone();
        runtime.spawn(async move { send_response(&output, read.await) });
        None
    })
}

/// With `is_deferred`, the first poll does not execute the read.
async fn execute_job(context: Arc<Context>, output: SharedOutput, job: ReadJob, is_deferred: bool) -> Completion {
    let permits = acquire_permits(&context.reads.queue, &output, job.get_timeout()).await;
    let Some(Permits { connection, node: _node }) = permits else {
        return refuse_read(&context, job.get_request_id());
    };
    if is_deferred {
        yield_once().await;
    }
    match job.execute().await {
        ReadOutcome::Respond { response, .. } => Some((response, Some(connection))),
        ReadOutcome::Retry(retry) => {
            context.inputs.push_completion(Event::Input(Input::RetryRead(retry)));
            None
        }
    }
}

fn refuse_read(context: &Context, request_id: RequestId) -> Completion {
    context.clients.refusal_count.fetch_add(1, Relaxed);
    Some((EncodedResponse::new(request_id, Err(Refusal::Overloaded.into())), None))
}

fn send_response(output: &SharedOutput, completion: Completion) {
    if let Some((response, permit)) = completion {
        let mut output = output.lock();
        output.queue_read_response(&response, permit);
        output.flush();
    }
}
