//! The input of the node's thread: three FIFO queues under one lock.
//!
//! Each queue is bounded at its source. Completions are bounded by the operations that the node has
//! started, and peer messages and client requests by a byte quota for each connection.

mod quota;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use slotdb_cluster::wire::PeerMessage;
use slotdb_cluster::{Input, PeerLink};
use slotdb_format::wire::NodeStatus;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

pub use self::quota::{InputQuota, QuotaShare};

/// While submissions keep arriving, the thread collects them at this interval instead of being
/// woken for each. That also groups them into fewer messages to the leader. See `journal/driver.md`.
const SUBMISSION_POLL_INTERVAL: Duration = Duration::from_micros(250);
/// With fewer waiting events than this, the interval would add latency and save few wake-ups.
const MIN_POLLED_EVENTS: usize = 4;

pub enum Event {
    Input(Input),
    GetStatus(oneshot::Sender<NodeStatus>),
    /// `quota` returns the requests' bytes to their connection when it is dropped.
    ClientInput {
        input: Input,
        quota: QuotaShare,
    },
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

/// An event with the size of its frames, or 0 if it is not a client request.
pub type SizedEvent = (Event, usize);

#[derive(Default)]
pub struct EventQueues {
    /// Results of store requests, loads and reads, and commands of the handle.
    pub completions: VecDeque<SizedEvent>,
    pub peers: VecDeque<SizedEvent>,
    pub clients: VecDeque<SizedEvent>,
    /// When the first of `clients` was queued.
    pub clients_queued_at: Option<Instant>,
}

impl EventQueues {
    fn is_empty(&self) -> bool {
        self.completions.is_empty() && self.peers.is_empty() && self.clients.is_empty()
    }
}

#[derive(Default)]
pub struct InputQueue {
    state: Mutex<QueueState>,
    has_input: Condvar,
}

#[derive(Default)]
struct QueueState {
    queues: EventQueues,
    /// When the thread will next collect submissions without being woken.
    poll_at: Option<Instant>,
    is_closed: bool,
}

impl InputQueue {
    pub fn push_completion(&self, event: Event) {
        self.push_event(event, |queues| &mut queues.completions, true);
    }

    /// For a completion that can wait for the next input or deadline.
    pub fn push_without_wake(&self, event: Event) {
        self.push_event(event, |queues| &mut queues.completions, false);
    }

    pub fn push_peer_event(&self, event: Event) {
        self.push_peer_message(event, true);
    }

    /// Without `needs_wake`, it waits for the next input or deadline.
    pub fn push_peer_message(&self, event: Event, needs_wake: bool) {
        self.push_event(event, |queues| &mut queues.peers, needs_wake);
    }

    /// A closed queue drops `events`. The connection then closes, and its client resends them.
    pub fn push_client_events(&self, events: impl Iterator<Item = SizedEvent>) {
        let mut state = self.state.lock();
        if state.is_closed {
            return;
        }
        state.queues.clients_queued_at.get_or_insert_with(Instant::now);
        let mut needs_wake = state.poll_at.is_none();
        state.queues.clients.extend(events.inspect(|(event, _)| needs_wake |= !is_submission(event)));
        drop(state);
        if needs_wake {
            self.has_input.notify_one();
        }
    }

    /// Refills the empty queues of `taken`, waiting until `deadline` if there is no input at all.
    /// `poll_interval` replaces `SUBMISSION_POLL_INTERVAL` if it is longer. Returns `false` once the queue is closed.
    pub fn take_events(&self, taken: &mut EventQueues, deadline: Instant, poll_interval: Duration) -> bool {
        let mut guard = self.state.lock();
        if taken.is_empty() {
            let deadline = guard.poll_at.map_or(deadline, |poll_at| poll_at.min(deadline));
            self.has_input.wait_while_until(&mut guard, |state| state.queues.is_empty() && !state.is_closed, deadline);
        }
        let state = &mut *guard;
        let now = Instant::now();
        state.poll_at = match state.queues.clients.back() {
            Some((event, _)) if is_submission(event) && state.queues.clients.len() >= MIN_POLLED_EVENTS => {
                Some(now + poll_interval.max(SUBMISSION_POLL_INTERVAL))
            }
            _ => state.poll_at.filter(|poll_at| *poll_at > now),
        };
        if taken.clients.is_empty() {
            taken.clients_queued_at = state.queues.clients_queued_at.take();
        }
        for (source, target) in [
            (&mut state.queues.completions, &mut taken.completions),
            (&mut state.queues.peers, &mut taken.peers),
            (&mut state.queues.clients, &mut taken.clients),
        ] {
            if target.is_empty() {
                std::mem::swap(source, target);
            }
        }
        !state.is_closed
    }

    /// Drops all queued and future events.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        let queues = std::mem::take(&mut state.queues);
        drop(state);
        self.has_input.notify_one();
        drop(queues);
    }

    fn push_event(
        &self,
        event: Event,
        select_queue: fn(&mut EventQueues) -> &mut VecDeque<SizedEvent>,
        needs_wake: bool,
    ) {
        let mut state = self.state.lock();
        if !state.is_closed {
            select_queue(&mut state.queues).push_back((event, 0));
            drop(state);
            if needs_wake {
                self.has_input.notify_one();
            }
        }
    }
}

fn is_submission(event: &Event) -> bool {
    matches!(event, Event::ClientInput { input: Input::Submit { .. }, .. })
}
