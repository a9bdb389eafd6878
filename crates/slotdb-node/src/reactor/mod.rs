//! The thread that owns the state machine.
//!
//! It never waits for I/O. Each iteration gives every input queue a bounded time slice, so a flood
//! in one queue delays the others, and the node's deadlines, by at most that slice.

mod outputs;
mod scheduler_thread;
mod workers;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use slotdb_cluster::{Input, Node};
use slotdb_format::time::{Instant, Now, StoreClockSample};
use slotdb_format::wire::NodeRole;
use slotdb_format::write_stage::WriteStage;

use crate::checkpoints::Checkpoints;
use crate::clock::{Clock, convert_deadline};
use crate::context::Context;
use crate::inputs::{Event, EventQueues, SizedEvent};
use outputs::Outputs;

const QUEUE_SLICE: Duration = Duration::from_micros(400);
/// A clock reading is reused for this many bytes of client requests, or this many events.
const CLOCK_INTERVAL_BYTES: usize = 16 << 10;
const CLOCK_INTERVAL_EVENTS: usize = 16;

pub struct Reactor {
    context: Arc<Context>,
    clock: Clock,
    /// The last sample that the node was given.
    store_clock: Option<StoreClockSample>,
    /// Dropped before `node`, so that connections close without waiting for the state to be freed.
    outputs: Outputs,
    node: Node,
    role: NodeRole,
}

impl Reactor {
    pub fn new(context: Arc<Context>, clock: Clock, node: Node, checkpoints: Checkpoints) -> Self {
        Self {
            outputs: Outputs::new(context.clone(), checkpoints),
            context,
            clock,
            store_clock: None,
            node,
            role: NodeRole::default(),
        }
    }

    /// Returns after [`Context::stop`].
    pub fn run(mut self) {
        let mut queues = EventQueues::default();
        let mut deadline = self.advance_node();
        while self.context.inputs.take_events(&mut queues, convert_deadline(deadline), self.node.get_poll_interval()) {
            let woken_at = std::time::Instant::now();
            if !queues.completions.is_empty() {
                self.sample_store_clock();
            }
            self.handle_queue(&mut queues.completions);
            self.handle_queue(&mut queues.peers);
            if queues.clients.len() > CLOCK_INTERVAL_EVENTS {
                // Verdicts leave before a long run of new requests is evaluated.
                self.outputs.dispatch_outputs(&mut self.node);
            }
            if let Some(delay) = queues.clients_queued_at.take().map(|queued_at| queued_at.elapsed()) {
                self.context.statistics.stages.record_sample(WriteStage::InputQueue.create_sample(delay));
            }
            self.handle_queue(&mut queues.clients);
            deadline = self.advance_node();
            self.context.is_potential_standby.store(self.node.is_potential_standby(), Ordering::Relaxed);
            let is_standby = self.node.is_potential_standby() && self.role != NodeRole::Leader;
            let request_count = if is_standby { self.node.get_takeover_request_count() } else { 0 };
            self.context.takeover_request_count.store(request_count, Ordering::Relaxed);
            self.context.log_position.store(self.node.get_log_head().position.0, Ordering::Relaxed);
            self.context.unflushed_bytes.store(self.node.get_unflushed_bytes(), Ordering::Relaxed);
            self.handle_role_change();
            self.context.statistics.node_thread_busy.add_duration(woken_at.elapsed());
        }
    }

    fn sample_store_clock(&mut self) {
        let sample = self.context.options.bucket.get_clock_sample();
        if let Some(sample) = sample.filter(|sample| self.store_clock.replace(*sample) != Some(*sample)) {
            self.node.handle_input(self.clock.get_now(), Input::StoreClock(sample));
        }
    }

    /// Handles events for one time slice.
    fn handle_queue(&mut self, queue: &mut VecDeque<SizedEvent>) {
        if queue.is_empty() {
            return;
        }
        let mut now = self.clock.get_now();
        let slice_end = now.instant + QUEUE_SLICE;
        let mut work_since_reading = 0;
        while let Some((event, size_bytes)) = queue.pop_front() {
            self.handle_event(now, event);
            // An event without a size may hold a whole batch.
            let min_work = CLOCK_INTERVAL_BYTES / if size_bytes == 0 { 1 } else { CLOCK_INTERVAL_EVENTS };
            work_since_reading += size_bytes.max(min_work);
            if work_since_reading >= CLOCK_INTERVAL_BYTES {
                work_since_reading = 0;
                now = self.clock.get_now();
                if now.instant >= slice_end {
                    break;
                }
            }
        }
    }

    fn handle_event(&mut self, now: Now, event: Event) {
        match event {
            Event::Input(Input::PeerClosed { link, .. }) if !self.outputs.remove_link(link) => {}
            Event::Input(input) => self.node.handle_input(now, input),
            Event::ClientInput { input, quota: _quota } => self.node.handle_input(now, input),
            Event::PeerAccepted { link, sender } => self.outputs.add_link(link, sender),
            Event::PeerMessage { link, message, quota: _quota } => {
                if self.outputs.has_link(link) {
                    self.node.handle_input(now, Input::Peer { link, message });
                }
            }
            Event::GetStatus(sender) => {
                let mut status = self.node.get_status(now);
                self.context.complete_status(&mut status);
                let _ = sender.send(status);
            }
        }
    }

    fn advance_node(&mut self) -> Instant {
        let access = self.context.store_proxy.routes.router.synchronize_node(self.node.iter_store_peers());
        self.node.set_store_access(access);
        let deadline = self.node.handle_timeout(self.clock.get_now());
        if let Some(seal) = self.node.get_seal() {
            self.context.identity.seal.get_or_init(|| seal.clone());
        }
        self.context.store_access.synchronize_node(&self.node);
        self.context.peer_client.set_members(self.node.get_members());
        *self.context.older_format.lock() = self.node.get_older_format();
        self.context.has_rebuilding_index.store(self.node.has_rebuilding_index(), Ordering::Relaxed);
        *self.context.mirror_status.lock() = self.node.get_mirror_status();
        *self.context.flow_status.lock() = self.node.get_flow_status();
        *self.context.zonal.leader_status.lock() = self.node.get_zonal_status();
        self.outputs.dispatch_outputs(&mut self.node);
        deadline
    }

    fn handle_role_change(&mut self) {
        let (role, leader) = self.node.get_role();
        if role != std::mem::replace(&mut self.role, role) {
            self.context.options.bucket.set_background_paused(role == NodeRole::Candidate);
            tracing::info!(?role, leader, position = self.node.get_log_head().position.0, "role changed");
        }
    }
}
