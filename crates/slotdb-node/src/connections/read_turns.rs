//! The reads of a connection that sends many, or that already waits for the node's permits, wait here. One task on the
//! read threads starts them, in turns with the other such connections. The socket is still read, so writes and pings pass.
//!
//! A turn that had to wait tells the client how often to send, so that the excess waits there. That interval is only the
//! rate at which the connection is being served: it withholds no capacity, and ends with the first turn that is free.
//! See `journal/read-turns.md`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{self, Waker};
use std::time::{Duration, Instant};

use futures::FutureExt;
use parking_lot::Mutex;
use slotdb_format::wire::{RateLimits, Refusal};
use slotdb_lsm::yield_once;
use tokio::task::coop::unconstrained;

use super::read_dispatcher::{ReadDispatcher, ReceivedRead};
use crate::budget::Reservation;
use crate::read_executor::{ReadQueue, ReadQueues};
use crate::reads::FirstPoll;

/// A connection that sends more is *frequent*, after a burst of as many.
const MAX_INFREQUENT_READS_PER_SECOND: f64 = 50.0;
/// Under a rate limit, so is one that sends more than this part of it.
const INFREQUENT_SHARE_DIVISOR: f64 = 4.0;
/// A client that reconnects sends all its reads again, so a new connection has no burst.
const INITIAL_TOKEN_COUNT: f64 = 4.0;
/// A turn starts no read after this long.
const TURN_DURATION: Duration = Duration::from_micros(200);
/// A shorter wait for a turn sets no rate limit.
const MIN_LIMITED_WAIT: Duration = Duration::from_millis(4);
/// A rate limit allows at least this many reads for each turn, so that they share their packets.
const MIN_READS_PER_TURN: usize = 8;
/// The socket is not read while more waits. It holds the small reads that a client may have in flight.
const MAX_WAITING_BYTES: usize = 8 << 20;

pub(super) struct ReadTurns {
    /// A token bucket as of `updated_at`, which the connection may overdraw by its capacity.
    token_count: f64,
    updated_at: Instant,
    /// Of the current run of frames.
    received: Vec<ReceivedRead>,
    dispatcher: Arc<ReadDispatcher>,
    read_queue: Arc<ReadQueue>,
    queue: Arc<Mutex<WaitingReads>>,
    /// Of `queue` and of the connection's output, as of the start of the current run of frames.
    has_task: bool,
    read_interval: Duration,
}

struct WaitingReads {
    reads: VecDeque<ReceivedRead>,
    reservation: Reservation,
    has_task: bool,
    /// Of the connection's task, while that does not read its socket.
    blocked_waker: Option<Waker>,
}

impl ReadTurns {
    pub fn new(dispatcher: Arc<ReadDispatcher>) -> Self {
        let reservation = Reservation::new(dispatcher.context.clients.read_budget.clone());
        let queue = WaitingReads { reads: VecDeque::new(), reservation, has_task: false, blocked_waker: None };
        let read_queue = dispatcher.output.lock().get_read_queue();
        Self {
            token_count: INITIAL_TOKEN_COUNT,
            updated_at: Instant::now(),
            received: Vec::new(),
            dispatcher,
            read_queue,
            queue: Arc::new(Mutex::new(queue)),
            has_task: false,
            read_interval: Duration::ZERO,
        }
    }

    pub fn is_frequent(&self) -> bool {
        self.token_count < 0.0
    }

    /// Returns `read` unless it must wait for a turn. `has_time` says whether the connection's thread may execute it, and
    /// is told whether the connection is frequent.
    pub fn add_read(
        &mut self,
        read: ReceivedRead,
        has_time: impl FnOnce(bool) -> bool,
    ) -> Option<(ReceivedRead, FirstPoll)> {
        if read.received_at != self.updated_at {
            (self.has_task, self.read_interval) =
                (self.queue.lock().has_task, self.dispatcher.output.lock().get_read_interval());
            self.refill_tokens(read.received_at);
        }
        self.take_tokens(1);
        let is_frequent = self.is_frequent();
        let is_next =
            || !self.has_task && self.received.is_empty() && self.dispatcher.context.reads.queue.has_free_turn();
        let first_poll = match self.read_queue.is_waiting_for_node() || (is_frequent && !is_next()) {
            true => None,
            false if has_time(is_frequent) => Some(FirstPoll::Now),
            false if is_frequent => None,
            false => {
                // Otherwise enough connections that each send few reads would saturate their thread.
                self.take_tokens(MIN_READS_PER_TURN);
                Some(FirstPoll::Deferred)
            }
        };
        let Some(first_poll) = first_poll else {
            self.received.push(read);
            return None;
        };
        if !std::mem::take(&mut self.read_interval).is_zero() {
            self.dispatcher.output.lock().set_read_interval(Duration::ZERO);
        }
        Some((read, first_poll))
    }

    /// Queues the reads that [`Self::add_read`] has kept. Call it after the earlier inputs have gone to the node's thread.
    pub fn queue_reads(&mut self) {
        if self.received.is_empty() {
            return;
        }
        let (mut queue, received) = (self.queue.lock(), std::mem::take(&mut self.received));
        let total_bytes = queue.reservation.get_size_bytes() + received.iter().map(get_waiting_bytes).sum::<usize>();
        if !queue.reservation.resize(total_bytes) {
            drop(queue);
            return received
                .iter()
                .for_each(|read| self.dispatcher.refuse_read(read.request_id, Refusal::Overloaded.into()));
        }
        queue.reads.extend(received);
        if !std::mem::replace(&mut queue.has_task, true) {
            drop(queue);
            // The first poll takes the position among the turns, so the runtime's own queue holds only granted ones.
            let mut task = Box::pin(run_turns(self.dispatcher.clone(), self.read_queue.clone(), self.queue.clone()));
            if unconstrained(&mut task).now_or_never().is_none() {
                self.dispatcher.context.runtimes.read.spawn(task);
            }
        }
    }

    /// Whether the socket must not be read until `task` is woken.
    pub fn poll_full(&self, task: &task::Context<'_>) -> bool {
        let mut queue = self.queue.lock();
        let waiting_bytes = queue.reservation.get_size_bytes();
        let is_full = waiting_bytes > MAX_WAITING_BYTES
            || (waiting_bytes > 0 && self.dispatcher.context.clients.read_budget.is_half_full());
        queue.blocked_waker = is_full.then(|| task.waker().clone());
        is_full
    }

    fn take_tokens(&mut self, count: usize) {
        self.token_count = (self.token_count - count as f64).max(-MAX_INFREQUENT_READS_PER_SECOND);
    }

    fn refill_tokens(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let rate = (self.read_interval.as_secs_f64() * INFREQUENT_SHARE_DIVISOR).recip();
        let token_count = self.token_count + elapsed.as_secs_f64() * rate.min(MAX_INFREQUENT_READS_PER_SECOND);
        self.token_count = token_count.min(MAX_INFREQUENT_READS_PER_SECOND);
    }
}

impl WaitingReads {
    fn take_read(&mut self) -> Option<ReceivedRead> {
        let read = self.reads.pop_front()?;
        self.reservation.resize(self.reservation.get_size_bytes() - get_waiting_bytes(&read));
        Some(read)
    }
}

/// Ends when `queue` is empty, or the connection has closed.
async fn run_turns(dispatcher: Arc<ReadDispatcher>, read_queue: Arc<ReadQueue>, queue: Arc<Mutex<WaitingReads>>) {
    loop {
        let (_turn, wait) =
            ReadQueues { connection: &read_queue, node: &dispatcher.context.reads.queue }.acquire_turn().await;
        // Only the read threads continue from here, and they run other tasks between two turns.
        yield_once().await;
        if dispatcher.output.lock().is_failed() {
            return;
        }
        let (started_at, mut events, mut started_count) = (Instant::now(), Vec::new(), 0);
        while started_count == 0 || (started_at.elapsed() < TURN_DURATION && !read_queue.is_waiting_for_node()) {
            let Some(read) = queue.lock().take_read() else { break };
            dispatcher.start_read(read, FirstPoll::InTurn, true, &mut events);
            started_count += 1;
        }
        if !events.is_empty() {
            dispatcher.context.inputs.push_client_events(events.into_iter());
        }
        let waiting_count = queue.lock().reads.len();
        let mut output = dispatcher.output.lock();
        output.set_read_interval(compute_read_interval(wait, started_count, waiting_count));
        output.flush();
        drop(output);
        let mut queue = queue.lock();
        queue.blocked_waker.take().into_iter().for_each(Waker::wake);
        if queue.reads.is_empty() {
            (queue.reads, queue.has_task) = (VecDeque::new(), false);
            return;
        }
    }
}

/// The interval at which one turn's reads arrive during the wait for the last of `waiting_count`.
fn compute_read_interval(turn_wait: Duration, started_count: usize, waiting_count: usize) -> Duration {
    if turn_wait < MIN_LIMITED_WAIT {
        return Duration::ZERO;
    }
    let turn_count = 1.0 + waiting_count as f64 / started_count.max(1) as f64;
    turn_wait.mul_f64(turn_count / started_count.max(MIN_READS_PER_TURN) as f64).min(RateLimits::MAX_INTERVAL)
}

fn get_waiting_bytes(read: &ReceivedRead) -> usize {
    // A decoded read is larger than its frame, and the queue has spare capacity.
    2 * (size_of::<ReceivedRead>() + read.frame_bytes)
}
