//! The input queue of the node's thread: three FIFO lanes under one lock.
//!
//! Each lane is bounded at its source. Completions are bounded by the operations that the node has
//! started, peer messages by a byte quota for each link, and client requests by admission here.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use slotdb_cluster::wire::PeerMessage;
use slotdb_cluster::{Input, NodeTuning, PeerLink};
use slotdb_format::wire::{ClientRequest, NodeStatus};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

/// About 30 ms of work for the node's thread. A longer queue would add only latency.
const MAX_QUEUED_REQUESTS: usize = 16_384;
const MAX_QUEUED_REQUEST_BYTES: usize = 64 << 20;

/// While submissions keep arriving, the thread collects them at this interval instead of being
/// woken for each. That also groups them into fewer messages to the leader. See `journal/driver.md`.
const SUBMISSION_POLL_INTERVAL: Duration = Duration::from_micros(250);

pub enum Event {
    Input(Input),
    GetStatus(oneshot::Sender<NodeStatus>),
    PeerAccepted {
        link: PeerLink,
        sender: mpsc::Sender<PeerMessage>,
    },
    /// `quota` returns the message's bytes to its link when it is dropped.
    PeerMessage {
        link: PeerLink,
        message: PeerMessage,
        quota: OwnedSemaphorePermit,
    },
}

/// An event with the size of its frame, or 0 if it is not a client request.
pub type SizedEvent = (Event, usize);

#[derive(Default)]
pub struct Lanes {
    /// Results of store requests, loads and reads, and commands of the handle.
    pub completions: VecDeque<SizedEvent>,
    pub peers: VecDeque<SizedEvent>,
    pub clients: VecDeque<SizedEvent>,
}

impl Lanes {
    fn is_empty(&self) -> bool {
        self.completions.is_empty() && self.peers.is_empty() && self.clients.is_empty()
    }
}

/// What the node's thread reports about its last iteration.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub handled_request_bytes: usize,
    pub free_capacity: usize,
}

pub struct InputQueue {
    state: Mutex<QueueState>,
    has_input: Condvar,
}

#[derive(Default)]
struct QueueState {
    lanes: Lanes,
    /// Client events that the thread has taken but not handled.
    taken_request_count: usize,
    /// Bytes of client requests that are not handled, taken or not.
    request_bytes: usize,
    /// How many more submissions the node accepts.
    free_capacity: usize,
    /// When the thread will next collect submissions without being woken.
    poll_at: Option<Instant>,
    is_closed: bool,
}

impl InputQueue {
    pub fn new(tuning: &NodeTuning) -> Self {
        let state = QueueState { free_capacity: tuning.max_pending_intents, ..QueueState::default() };
        Self { state: Mutex::new(state), has_input: Condvar::new() }
    }

    pub fn push_completion(&self, event: Event) {
        self.push_event(event, |lanes| &mut lanes.completions);
    }

    pub fn push_peer_event(&self, event: Event) {
        self.push_event(event, |lanes| &mut lanes.peers);
    }

    /// Not subject to admission. It follows the connection's requests.
    pub fn push_client_event(&self, event: Event) {
        self.push_event(event, |lanes| &mut lanes.clients);
    }

    /// Queues the client requests that fit and leaves the others in `requests`.
    pub fn admit_requests(&self, requests: &mut Vec<(Input, usize)>) {
        let mut refused = Vec::new();
        let mut state = self.state.lock();
        if state.is_closed {
            // A refusal would fail the request. The connection is about to close, and the client then resends it.
            return requests.clear();
        }
        let mut needs_wake = state.poll_at.is_none();
        for (input, size_bytes) in requests.drain(..) {
            let queued_count = state.lanes.clients.len() + state.taken_request_count;
            let is_queue_full = queued_count >= MAX_QUEUED_REQUESTS || state.request_bytes >= MAX_QUEUED_REQUEST_BYTES;
            let is_full = match input {
                Input::Client { request: ClientRequest::Submit { .. }, .. } => {
                    is_queue_full || queued_count >= state.free_capacity
                }
                // An overloaded node must stay observable. The read budget bounds these.
                Input::Client { request: ClientRequest::Status { .. }, .. } => false,
                _ => is_queue_full,
            };
            if is_full {
                refused.push((input, size_bytes));
            } else {
                needs_wake |= !is_submission(&input);
                state.request_bytes += size_bytes;
                state.lanes.clients.push_back((Event::Input(input), size_bytes));
            }
        }
        drop(state);
        if needs_wake {
            self.has_input.notify_one();
        }
        requests.append(&mut refused);
    }

    /// Refills the empty lanes of `taken`, waiting until `deadline` if there is no input at all.
    /// Returns `false` once the queue is closed.
    pub fn take_events(&self, taken: &mut Lanes, progress: Progress, deadline: Instant) -> bool {
        let mut guard = self.state.lock();
        guard.request_bytes -= progress.handled_request_bytes;
        guard.free_capacity = progress.free_capacity;
        guard.taken_request_count = taken.clients.len();
        if taken.is_empty() {
            let deadline = guard.poll_at.map_or(deadline, |poll_at| poll_at.min(deadline));
            self.has_input.wait_while_until(&mut guard, |state| state.lanes.is_empty() && !state.is_closed, deadline);
        }
        let state = &mut *guard;
        let now = Instant::now();
        state.poll_at = match state.lanes.clients.back() {
            Some((Event::Input(input), _)) if is_submission(input) => Some(now + SUBMISSION_POLL_INTERVAL),
            _ => state.poll_at.filter(|poll_at| *poll_at > now),
        };
        for (source, target) in [
            (&mut state.lanes.completions, &mut taken.completions),
            (&mut state.lanes.peers, &mut taken.peers),
            (&mut state.lanes.clients, &mut taken.clients),
        ] {
            if target.is_empty() {
                std::mem::swap(source, target);
            }
        }
        state.taken_request_count = taken.clients.len();
        !state.is_closed
    }

    /// Drops all queued and future events.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        let lanes = std::mem::take(&mut state.lanes);
        drop(state);
        self.has_input.notify_one();
        drop(lanes);
    }

    fn push_event(&self, event: Event, select_lane: fn(&mut Lanes) -> &mut VecDeque<SizedEvent>) {
        let mut state = self.state.lock();
        if !state.is_closed {
            select_lane(&mut state.lanes).push_back((event, 0));
            drop(state);
            self.has_input.notify_one();
        }
    }
}

fn is_submission(input: &Input) -> bool {
    matches!(input, Input::Client { request: ClientRequest::Submit { .. }, .. })
}
