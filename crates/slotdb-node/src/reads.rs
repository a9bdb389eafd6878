//! Executes reads.
//!
//! The node's thread publishes its state as a [`slotdb_cluster::ReadView`]. A `local` read that the view can answer
//! never reaches that thread: its connection's task polls it once, which finishes a small read of
//! cached rows, unless it must wait for a turn of its connection. Every other read, and one that needs more time or I/O, continues on the read runtime.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::FutureExt;
use slotdb_cluster::{Input, ReadJob, ReadOutcome, ReadRetry};
use slotdb_format::ids::{ConnectionId, RequestId};
use slotdb_format::limits::MAX_PAGE_BYTES;
use slotdb_format::wire::{EncodedResponse, Refusal};
use slotdb_lsm::yield_once;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::coop::unconstrained;

use crate::clients::SharedOutput;
use crate::context::Context;
use crate::inputs::Event;
use crate::read_executor::{Permits, ReadQueue, ReadQueues};

/// A snapshot keeps memory layers alive, so a read that waits longer for permits takes a new one afterwards.
pub const MAX_SNAPSHOT_WAIT: Duration = Duration::from_millis(500);
/// What a read of history takes of its connection's permits for costly reads.
const HISTORY_READ_BYTES: usize = 2 * MAX_PAGE_BYTES;
/// How long one worker executes the reads that the node's thread has released, before it shares them out.
const MAX_FAN_OUT_DURATION: Duration = Duration::from_micros(500);

/// A response, and the connection's permit if the read was executed.
type Completion = Option<(EncodedResponse, Option<OwnedSemaphorePermit>)>;

/// What the first poll of a read may do.
#[derive(Clone, Copy, PartialEq)]
pub enum FirstPoll {
    Now,
    /// As `Now`, for a caller that holds a turn.
    InTurn,
    /// It only takes the read's permits.
    Deferred,
}

/// The caller flushes `output` afterwards.
pub fn start_view_read(context: &Arc<Context>, output: &SharedOutput, job: ReadJob, first_poll: FirstPoll) {
    if let Some((response, permit)) = poll_or_spawn(context, output, job, first_poll) {
        output.lock().queue_read_response(&response, permit);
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
            let first_poll =
                if started_at.elapsed() < MAX_FAN_OUT_DURATION { FirstPoll::Now } else { FirstPoll::Deferred };
            let completion = poll_or_spawn(&context, &output, job, first_poll);
            let mut output = output.lock();
            completion.into_iter().for_each(|(response, permit)| output.queue_read_response(&response, permit));
            if is_last_of_connection && output.is_dirty() {
                output.flush();
            }
        }
    });
}

/// Runs `read`, a read of history, unless it is refused, and sends its response. `preparation` precedes it and takes no
/// permit, so that any number of reads can share it.
pub async fn run_history_read(
    context: &Context,
    connection_id: ConnectionId,
    request_id: RequestId,
    timeout: Duration,
    preparation: impl Future<Output = ()>,
    read: impl Future<Output = EncodedResponse>,
) {
    let Some(output) = context.clients.find_output(connection_id) else { return };
    let queue = output.lock().get_read_queue();
    let timeout = output.lock().get_remaining_timeout(request_id, timeout);
    let read = async {
        preparation.await;
        let permit = queue.acquire_costly_bytes(HISTORY_READ_BYTES).await?;
        let _node_permit = context.reads.history_permits.acquire().await.ok()?;
        Some((read.await, Some(permit)))
    };
    finish_read(context, &output, request_id, (timeout, true), refuse_after_panic(request_id, read)).await;
}

/// The first poll takes the read's permits or its position in the queue, so the runtime's own
/// unbounded queue holds only admitted reads.
fn poll_or_spawn(context: &Arc<Context>, output: &SharedOutput, job: ReadJob, first_poll: FirstPoll) -> Completion {
    let (request_id, locked_output) = (job.get_request_id(), output.lock());
    let (timeout, queue) =
        (locked_output.get_remaining_timeout(request_id, job.get_timeout()), locked_output.get_read_queue());
    drop(locked_output);
    if timeout.is_zero() {
        return refuse_read(context, request_id);
    }
    let mut read = Box::pin(refuse_after_panic(request_id, execute_job(context.clone(), queue, job, first_poll)));
    unconstrained(&mut read).now_or_never().unwrap_or_else(|| {
        let (task_context, output) = (context.clone(), output.clone());
        context
            .runtimes
            .read
            .spawn(async move { finish_read(&task_context, &output, request_id, (timeout, false), read).await });
        None
    })
}

/// Sends the response of `read`. Cancels it once its caller has gone: after `timeout`, or with the connection.
/// It is refused if it waits for a store that the node has lost. One refused read at a time runs on until `timeout`.
async fn finish_read(
    context: &Context,
    output: &SharedOutput,
    request_id: RequestId,
    (timeout, is_history_read): (Duration, bool),
    read: impl Future<Output = Completion>,
) {
    let queue = output.lock().get_read_queue();
    let mut read = std::pin::pin!(tokio::time::timeout(timeout, read));
    let mut refused_read_lock = None;
    let completion = tokio::select! {
        biased;
        result = &mut read => result.unwrap_or_else(|_| refuse_read(context, request_id)),
        () = queue.wait_until_closed() => None,
        () = context.store_access.wait_for_loss(is_history_read) => {
            refused_read_lock = context.store_access.refused_read_lock.try_lock().ok();
            let refusal = Refusal::Unavailable("the read needs the store, which this node cannot use".to_owned());
            Some((EncodedResponse::new(request_id, Err(refusal.into())), None))
        }
    };
    if let Some((response, permit)) = completion {
        let mut output = output.lock();
        output.queue_read_response(&response, permit);
        output.flush();
    }
    if refused_read_lock.is_some() {
        _ = read.await;
    }
}

async fn execute_job(
    context: Arc<Context>,
    queue: Arc<ReadQueue>,
    mut job: ReadJob,
    first_poll: FirstPoll,
) -> Completion {
    let (queues, request_id) = (ReadQueues { connection: &queue, node: &context.reads.queue }, job.get_request_id());
    let granted_permits = job.take_permits().and_then(|permits| permits.downcast().ok()).map(|permits| *permits);
    let free_permits = granted_permits.or_else(|| queues.try_admit_read());
    let has_turn = first_poll == FirstPoll::InTurn && free_permits.is_some();
    let mut permits = match free_permits {
        Some(permits) => permits,
        None => {
            // The boxes keep the queue entry and the timer out of the future of every read.
            let mut admission = Box::pin(queues.admit_read());
            match Box::pin(tokio::time::timeout(MAX_SNAPSHOT_WAIT, &mut admission)).await {
                Ok(Some(permits)) => permits,
                Ok(None) => return refuse_read(&context, request_id),
                Err(_) => return retry_when_admitted(&context, request_id, job.into_retry(), admission).await,
            }
        }
    };
    if first_poll == FirstPoll::Deferred {
        yield_once().await;
    }
    let (is_light, mut denied_bytes) = (permits.is_light(), None);
    let mut reserve_bytes = |total_bytes| {
        denied_bytes = (!queues.try_reserve_bytes(&mut permits, total_bytes)).then_some(total_bytes);
        denied_bytes.is_none()
    };
    match (queues.run_in_turns(is_light, has_turn, job.execute_bounded(&mut reserve_bytes)).await, denied_bytes) {
        (ReadOutcome::Respond { response, .. }, _) => Some((response, Some(permits.connection))),
        (ReadOutcome::Retry(retry), Some(needed_bytes)) => {
            drop(permits);
            retry_when_admitted(&context, request_id, retry, Box::pin(queues.admit_costly_read(needed_bytes))).await
        }
        (ReadOutcome::Retry(retry), None) => {
            context.inputs.push_completion(Event::Input(Input::RetryRead(retry)));
            None
        }
    }
}

/// Gives `retry` back to the node, which finds it a snapshot, with the permits that `admission` yields.
async fn retry_when_admitted(
    context: &Context,
    request_id: RequestId,
    mut retry: Box<ReadRetry>,
    admission: impl Future<Output = Option<Permits>>,
) -> Completion {
    let Some(permits) = admission.await else { return refuse_read(context, request_id) };
    retry.permits = Some(Box::new(permits));
    context.inputs.push_completion(Event::Input(Input::RetryRead(retry)));
    None
}

/// The panic hook has logged the cause.
fn refuse_after_panic(
    request_id: RequestId,
    read: impl Future<Output = Completion>,
) -> impl Future<Output = Completion> {
    AssertUnwindSafe(read).catch_unwind().map(move |result| {
        result.unwrap_or_else(|_| {
            let refusal = Refusal::Unavailable("the read failed with an internal error; see the node's log".to_owned());
            Some((EncodedResponse::new(request_id, Err(refusal.into())), None))
        })
    })
}

fn refuse_read(context: &Context, request_id: RequestId) -> Completion {
    context.clients.refusal_count.fetch_add(1, Relaxed);
    Some((EncodedResponse::new(request_id, Err(Refusal::Overloaded.into())), None))
}

#[cfg(test)]
mod tests {
    use slotdb_format::wire::{ClientResponse, RequestError, decode_client_response};

    use super::*;

    #[test]
    fn a_read_that_panics_is_refused() {
        let completion = refuse_after_panic(RequestId(7), async { panic!("a planted panic") }).now_or_never();
        let (response, _) = completion.flatten().expect("the read has a response");
        let response = decode_client_response(&response.bytes).unwrap();
        assert!(
            matches!(
                response,
                ClientResponse::Read {
                    request_id: RequestId(7),
                    result: Err(RequestError::Refused(Refusal::Unavailable(_)))
                }
            ),
            "{response:?}"
        );
    }
}
