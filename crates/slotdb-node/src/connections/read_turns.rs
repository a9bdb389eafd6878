//! The connections of a thread that send many reads take turns, and the thread polls its sockets after each turn. So
//! any other connection waits for one turn, however many reads the thread is sent.

use std::sync::Arc;
use std::task::Context;
use std::time::Instant;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::PollSemaphore;

/// A connection that sends more is *frequent*, after a burst of as many.
const MAX_INFREQUENT_READS_PER_SECOND: f64 = 50.0;
/// A client that reconnects sends all its reads again, so a new connection has no burst.
const INITIAL_TOKEN_COUNT: f64 = 4.0;
/// About 0.2 ms. A client that waits long for its next turn reconnects.
const MAX_READS_PER_TURN: usize = 8;

pub struct ReadTurns {
    /// `None` for a connection that does not run on a thread of the connections.
    turns: Option<PollSemaphore>,
    turn: Option<OwnedSemaphorePermit>,
    /// A token bucket as of `updated_at`, which the connection may overdraw by its capacity.
    token_count: f64,
    updated_at: Instant,
    is_waiting: bool,
}

impl ReadTurns {
    /// `turns` has one permit.
    pub fn new(turns: Option<Arc<Semaphore>>) -> Self {
        let (turns, token_count) = (turns.map(PollSemaphore::new), INITIAL_TOKEN_COUNT);
        Self { turns, turn: None, token_count, updated_at: Instant::now(), is_waiting: false }
    }

    pub fn is_frequent(&self) -> bool {
        self.turns.is_some() && self.token_count < 0.0
    }

    pub fn record_read(&mut self, now: Instant) {
        self.refill_tokens(now);
        self.token_count = (self.token_count - 1.0).max(-MAX_INFREQUENT_READS_PER_SECOND);
    }

    /// Whether the connection may handle its input. Otherwise `task` is woken for its turn, and must call this again.
    pub fn poll_admission(&mut self, task: &mut Context<'_>) -> bool {
        if self.is_frequent() && !self.is_waiting {
            self.refill_tokens(Instant::now());
        }
        let needs_turn = self.is_frequent();
        if let Some(turns) = self.turns.as_mut().filter(|_| needs_turn) {
            let poll = turns.poll_acquire(task).map(|turn| self.turn = turn);
            self.is_waiting = poll.is_pending();
        }
        !self.is_waiting
    }

    /// Whether a run of frames that has had `read_count` reads must end.
    pub fn is_run_complete(&self, read_count: usize) -> bool {
        read_count >= MAX_READS_PER_TURN || (read_count > 0 && self.is_frequent() && !self.has_turn())
    }

    pub fn has_turn(&self) -> bool {
        self.turn.is_some()
    }

    pub fn end_turn(&mut self) {
        self.turn = None;
    }

    fn refill_tokens(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let token_count = self.token_count + elapsed.as_secs_f64() * MAX_INFREQUENT_READS_PER_SECOND;
        self.token_count = token_count.min(MAX_INFREQUENT_READS_PER_SECOND);
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;
    use std::time::Duration;

    use super::*;

    #[test]
    fn only_frequent_readers_wait_for_a_turn() {
        let (turns, task) = (Arc::new(Semaphore::new(1)), &mut Context::from_waker(Waker::noop()));
        // No token is added before this time.
        let now = Instant::now() + Duration::from_secs(3600);
        let [mut first, mut second, mut customer] = [100, 100, 10].map(|read_count| {
            let mut connection = ReadTurns::new(Some(turns.clone()));
            (0..read_count).for_each(|_| connection.record_read(now));
            connection
        });
        assert!(first.poll_admission(task) && first.has_turn());
        assert!(!second.poll_admission(task));
        assert!(customer.poll_admission(task) && !customer.has_turn());
        assert!(!first.is_run_complete(1) && first.is_run_complete(MAX_READS_PER_TURN) && second.is_run_complete(1));
        first.end_turn();
        assert!(!first.poll_admission(task) && second.poll_admission(task));
        second.record_read(now + Duration::from_secs(2));
        assert!(!second.is_frequent());
    }
}
