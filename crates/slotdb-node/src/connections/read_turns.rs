//! The reads of a connection that sends many, or that already waits for the node's permits, wait here. Such connections
//! take turns, and their thread serves all its ready sockets between two turns. So writes, pings and the reads of other
//! connections wait for one turn, and the turns get only the time that is left. Writes alone can leave none, so
//! a node with spare cores gives further turns on its read threads.
//!
//! While many connections wait, each client is told how often to send, so that the excess waits there. That interval
//! follows from the length of the queue alone, and so ends with it. See `journal/read-turns.md`.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{self, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use slotdb_format::wire::{RateLimits, Refusal};
use slotdb_lsm::yield_once;

use super::read_dispatcher::{ReadDispatcher, ReceivedRead};
use crate::budget::Reservation;
use crate::read_executor::{ReadQueue, ThreadTurns};
use crate::reads::FirstPoll;

/// A connection that sends more is *frequent*, after a burst of as many.
const MAX_INFREQUENT_READS_PER_SECOND: f64 = 50.0;
/// Under a rate limit, so is one that sends more than this part of it.
const INFREQUENT_SHARE_DIVISOR: f64 = 4.0;
/// A client that reconnects sends all its reads again, so a new connection has only this burst. So has
/// every connection of a thread that sets rate limits.
const INITIAL_TOKEN_COUNT: f64 = 4.0;
/// A turn starts no read after this long.
const TURN_DURATION: Duration = Duration::from_micros(200);
/// A thread with fewer waiting connections sets no rate limit.
const MIN_LIMITED_CONNECTION_COUNT: usize = 16;
/// A rate limit allows this many reads for each turn, so that they share their packets.
const READS_PER_TURN: usize = 8;
/// The socket is not read while more waits. It holds the small reads that a client may have in flight.
const MAX_WAITING_BYTES: usize = 8 << 20;

thread_local! {
    /// See [`yield_core`].
    static NEXT_YIELD_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub(super) struct ReadTurns {
    /// A token bucket as of `updated_at`, which the connection may overdraw by its capacity.
    token_count: f64,
    updated_at: Instant,
    /// Of the current run of frames.
    received: Vec<ReceivedRead>,
    dispatcher: Arc<ReadDispatcher>,
    read_queue: Arc<ReadQueue>,
    queue: Arc<Mutex<WaitingReads>>,
    thread: Arc<ThreadTurns>,
    /// Of the connection's output, as of the start of the current run of frames.
    read_interval: Duration,
}

struct WaitingReads {
    reads: VecDeque<ReceivedRead>,
    reservation: Reservation,
    /// For each [`TurnRuntime`].
    has_task: [bool; 2],
    /// Of the connection's task, while that does not read its socket.
    blocked_waker: Option<Waker>,
}

/// Where a connection's turns run.
#[derive(Clone, Copy, PartialEq)]
enum TurnRuntime {
    Connection,
    Read,
}

impl ReadTurns {
    pub fn new(dispatcher: Arc<ReadDispatcher>) -> Self {
        let reservation = Reservation::new(dispatcher.context.clients.read_budget.clone());
        let queue = WaitingReads { reads: VecDeque::new(), reservation, has_task: [false; 2], blocked_waker: None };
        let read_queue = dispatcher.output.lock().get_read_queue();
        let context = &dispatcher.context;
        let thread = context.reads.thread_turns[context.clients.get_shard_index(dispatcher.connection_id)].clone();
        Self {
            token_count: INITIAL_TOKEN_COUNT,
            updated_at: Instant::now(),
            received: Vec::new(),
            dispatcher,
            read_queue,
            queue: Arc::new(Mutex::new(queue)),
            thread,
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
            self.read_interval = self.dispatcher.output.lock().get_read_interval();
            self.refill_tokens(read.received_at);
        }
        self.take_tokens(1);
        let is_frequent = self.is_frequent();
        let is_next = || self.received.is_empty() && self.thread.waiting_count.load(Relaxed) == 0;
        let first_poll = match self.read_queue.is_waiting_for_node() || (is_frequent && !is_next()) {
            true => None,
            false if has_time(is_frequent) => Some(FirstPoll::Now),
            false if is_frequent => None,
            false => {
                // Otherwise enough connections that each send few reads would saturate their thread.
                self.take_tokens(READS_PER_TURN);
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
        self.thread.waiting_count.fetch_add(usize::from(queue.reads.is_empty()), Relaxed);
        queue.reads.extend(received);
        let context = &self.dispatcher.context;
        let runtime_count = 1 + usize::from(context.runtimes.spare_core_count > 0);
        for runtime in [TurnRuntime::Connection, TurnRuntime::Read].into_iter().take(runtime_count) {
            if !std::mem::replace(&mut queue.has_task[runtime as usize], true) {
                let (dispatcher, read_queue) = (self.dispatcher.clone(), self.read_queue.clone());
                let turns = run_turns(runtime, dispatcher, read_queue, self.thread.clone(), self.queue.clone());
                match runtime {
                    TurnRuntime::Connection => tokio::spawn(turns),
                    TurnRuntime::Read => context.runtimes.read.spawn(turns),
                };
            }
        }
        let read_interval = compute_read_interval(self.thread.waiting_count.load(Relaxed), queue.reads.len());
        drop(queue);
        // Turns are rare while the sockets keep the thread busy. A smaller change can wait for one, and share its packet.
        if read_interval > self.read_interval * 2 {
            self.dispatcher.output.lock().set_read_interval(read_interval);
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
        let is_limited = self.thread.waiting_count.load(Relaxed) >= MIN_LIMITED_CONNECTION_COUNT;
        self.token_count =
            token_count.min(if is_limited { INITIAL_TOKEN_COUNT } else { MAX_INFREQUENT_READS_PER_SECOND });
    }
}

impl WaitingReads {
    fn take_read(&mut self, thread: &ThreadTurns) -> Option<ReceivedRead> {
        let read = self.reads.pop_front()?;
        if self.reads.is_empty() {
            self.reads = VecDeque::new();
            thread.waiting_count.fetch_sub(1, Relaxed);
        }
        self.reservation.resize(self.reservation.get_size_bytes() - get_waiting_bytes(&read));
        Some(read)
    }

    /// Returns whether the task on `runtime` must end.
    fn end_task_if_empty(&mut self, runtime: TurnRuntime) -> bool {
        self.has_task[runtime as usize] = !self.reads.is_empty();
        self.reads.is_empty()
    }
}

/// Ends when `queue` is empty. It discards the reads of a connection that has closed.
async fn run_turns(
    runtime: TurnRuntime,
    dispatcher: Arc<ReadDispatcher>,
    read_queue: Arc<ReadQueue>,
    thread: Arc<ThreadTurns>,
    queue: Arc<Mutex<WaitingReads>>,
) {
    let turns = match runtime {
        TurnRuntime::Connection => &thread.turn,
        TurnRuntime::Read => &dispatcher.context.reads.spare_turns,
    };
    while !queue.lock().end_task_if_empty(runtime) {
        if runtime == TurnRuntime::Read {
            // A task that yielded with its permit would leave the spare core idle.
            yield_once().await;
        }
        read_queue.wait_for_node_permits().await;
        let _turn = turns.acquire().await;
        // The other runtime may have started the reads.
        if queue.lock().reads.is_empty() {
            continue;
        }
        if runtime == TurnRuntime::Connection {
            // Unlike a plain wake-up, this also lets the runtime poll the sockets first.
            tokio::task::yield_now().await;
        }
        if dispatcher.output.lock().is_failed() {
            while queue.lock().take_read(&thread).is_some() {}
            continue;
        }
        let (started_at, mut events) = (Instant::now(), Vec::new());
        while !read_queue.is_waiting_for_node() {
            let Some(read) = queue.lock().take_read(&thread) else { break };
            dispatcher.start_read(read, FirstPoll::InTurn, true, &mut events);
            if started_at.elapsed() >= TURN_DURATION {
                break;
            }
        }
        if !events.is_empty() {
            dispatcher.context.inputs.push_client_events(events.into_iter());
        }
        let read_interval = compute_read_interval(thread.waiting_count.load(Relaxed), queue.lock().reads.len());
        let mut output = dispatcher.output.lock();
        output.set_read_interval(read_interval);
        output.flush();
        drop(output);
        if !read_interval.is_zero() && runtime == TurnRuntime::Connection {
            yield_core();
        }
        queue.lock().blocked_waker.take().into_iter().for_each(Waker::wake);
    }
}

/// Lets the other threads of a write's path run, which would each wait for the end of this thread's time slice. It then
/// keeps the core for as long as they had it, so that another busy program cannot starve the reads.
fn yield_core() {
    let started_at = Instant::now();
    if NEXT_YIELD_AT.get() <= Some(started_at) {
        std::thread::yield_now();
        NEXT_YIELD_AT.set(Some(started_at + started_at.elapsed() * 2));
    }
}

/// The interval at which one turn's reads arrive until the last of `read_count` has started, if the turns of
/// `connection_count` connections get half of the thread's time. With less time, the queue and so the interval grow.
fn compute_read_interval(connection_count: usize, read_count: usize) -> Duration {
    if connection_count < MIN_LIMITED_CONNECTION_COUNT {
        return Duration::ZERO;
    }
    let turn_count = connection_count * read_count.div_ceil(READS_PER_TURN).max(1);
    TURN_DURATION.mul_f64(2.0 * turn_count as f64 / READS_PER_TURN as f64).min(RateLimits::MAX_INTERVAL)
}

fn get_waiting_bytes(read: &ReceivedRead) -> usize {
    // A decoded read is larger than its frame, and the queue has spare capacity.
    2 * (size_of::<ReceivedRead>() + read.frame_bytes)
}
