//! The thread that runs the [`WatchHub`]. It starts with the first watch, and is not woken while there is none.
//!
//! It queues each page under its connection's lock, which keeps their order, and shares out the writes to the sockets.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use slotdb_cluster::{Input, PageKind, ReadJob, ReadRetry, WatchHub, WatchSink, WatchUpdate};
use slotdb_format::collections::HashMap;
use slotdb_format::ids::{ConnectionId, Position};
use slotdb_format::time::{Instant, Timestamp};
use slotdb_format::wire::{ClientResponse, EncodedResponse};
use slotdb_store::read_monotonic_clock;

use crate::NodeError;
use crate::clients::SharedOutput;
use crate::clock::convert_deadline;
use crate::context::Context;
use crate::inputs::Event;
use crate::reads::start_reads;

/// One task writes to this many sockets.
const CONNECTIONS_PER_FLUSH: usize = 32;

/// Dropping it ends the thread.
#[derive(Default)]
pub struct WatchThread {
    channel: Option<Arc<Channel>>,
}

#[derive(Default)]
struct Channel {
    state: Mutex<ChannelState>,
    has_input: Condvar,
}

#[derive(Default)]
struct ChannelState {
    /// With the time at which its first part was sent.
    update: Option<(WatchUpdate, Instant)>,
    /// The hub has watches, or has not finished with the last update.
    is_active: bool,
    is_closed: bool,
}

struct ConnectionSink<'a> {
    context: &'a Arc<Context>,
    /// The connections of this step. `None` for one that is closed.
    outputs: HashMap<ConnectionId, Option<SharedOutput>>,
    jobs: Vec<ReadJob>,
}

impl WatchThread {
    pub fn send_update(&mut self, context: &Arc<Context>, update: WatchUpdate) {
        if self.channel.is_none() && !update.has_reads() {
            return;
        }
        let channel = self.channel.get_or_insert_with(|| start_thread(context));
        let mut state = channel.state.lock();
        state.is_active |= update.has_reads();
        match &mut *state {
            ChannelState { update: Some((earlier, _)), .. } => earlier.merge_update(update),
            ChannelState { is_active: true, .. } => {
                state.update = Some((update, read_monotonic_clock()));
                channel.has_input.notify_one();
            }
            ChannelState { is_active: false, .. } => {}
        }
    }
}

impl Drop for WatchThread {
    fn drop(&mut self) {
        if let Some(channel) = &self.channel {
            channel.state.lock().is_closed = true;
            channel.has_input.notify_one();
        }
    }
}

fn start_thread(context: &Arc<Context>) -> Arc<Channel> {
    let channel = Arc::<Channel>::default();
    let (thread_context, thread_channel) = (context.clone(), channel.clone());
    let result = std::thread::Builder::new().name("slotdb-watch".to_owned()).spawn(move || {
        if catch_unwind(AssertUnwindSafe(|| run_hub(&thread_context, &thread_channel))).is_err() {
            thread_context.stop(Err(NodeError::Internal("the watch thread panicked".to_owned())));
        }
    });
    if let Err(error) = result {
        context.stop(Err(NodeError::Internal(format!("cannot start the watch thread: {error}"))));
    }
    channel
}

fn run_hub(context: &Arc<Context>, channel: &Channel) {
    let (mut hub, mut deadline) = (WatchHub::default(), Instant::NEVER);
    let mut sink = ConnectionSink { context, outputs: HashMap::default(), jobs: Vec::new() };
    loop {
        let mut state = channel.state.lock();
        state.is_active = state.update.is_some() || !hub.is_idle();
        if state.update.is_none() && !state.is_closed && deadline > read_monotonic_clock() {
            channel.has_input.wait_until(&mut state, convert_deadline(deadline));
        }
        if state.is_closed {
            return;
        }
        let update = state.update.take();
        drop(state);
        let now = read_monotonic_clock();
        let sent_at = update.as_ref().map_or(now, |(_, sent_at)| *sent_at);
        update.into_iter().for_each(|(update, _)| hub.handle_update(update));
        deadline = hub.run_step(now, &mut sink);
        sink.finish_step();
        let (late_count, lag) = hub.measure_lag();
        *context.statistics.watch_lag.lock() = (late_count, lag + (read_monotonic_clock() - sent_at));
    }
}

impl ConnectionSink<'_> {
    fn find_output(&mut self, connection_id: ConnectionId) -> Option<&SharedOutput> {
        self.outputs.entry(connection_id).or_insert_with(|| self.context.clients.find_output(connection_id)).as_ref()
    }

    fn finish_step(&mut self) {
        if !self.jobs.is_empty() {
            start_reads(self.context, std::mem::take(&mut self.jobs));
        }
        let mut outputs = Vec::from_iter(std::mem::take(&mut self.outputs).into_values().flatten());
        while outputs.len() > CONNECTIONS_PER_FLUSH {
            let shared = outputs.split_off(outputs.len() - CONNECTIONS_PER_FLUSH);
            self.context.runtimes.read.spawn(async move { flush_outputs(shared) });
        }
        flush_outputs(outputs);
    }
}

fn flush_outputs(outputs: Vec<SharedOutput>) {
    for output in outputs {
        let mut output = output.lock();
        if output.is_dirty() {
            output.flush();
        }
    }
}

impl WatchSink for ConnectionSink<'_> {
    fn send_page(&mut self, connection_id: ConnectionId, response: EncodedResponse, page: PageKind) -> bool {
        self.find_output(connection_id).is_some_and(|output| output.lock().queue_watch_page(&response, page))
    }

    fn send_progress(&mut self, connection_id: ConnectionId, position: Position, time: Timestamp) {
        if let Some(output) = self.find_output(connection_id) {
            output.lock().queue_unfiltered_response(&ClientResponse::WatchProgress { position, time });
        }
    }

    fn start_job(&mut self, job: ReadJob) {
        self.jobs.push(job);
    }

    fn retry_read(&mut self, read: Box<ReadRetry>) {
        self.context.inputs.push_completion(Event::Input(Input::RetryRead(read)));
    }
}
