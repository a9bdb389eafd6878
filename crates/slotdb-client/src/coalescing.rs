//! Sends a busy client's writes in groups, at the interval that its node advises.
//!
//! A client with few requests in flight is never delayed, since its groups would hold one write each. A request that is
//! not a write ends the wait.

use std::time::Duration;

use slotdb_format::time::Instant;

/// The interval is a fraction of a commit's latency, so with fewer requests in flight a group saves few packets.
const MIN_IN_FLIGHT_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct Coalescer {
    pub send_interval: Duration,
    next_group_at: Instant,
    state: State,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Idle,
    /// Requests wait for `next_group_at`.
    Waiting,
    /// Requests are sent until none is left.
    Sending,
}

impl Coalescer {
    /// Returns `request`, the next that could be sent, unless it must wait.
    pub fn admit_request<T>(&mut self, now: Instant, request: Option<T>, in_flight_count: usize) -> Option<T> {
        self.state = match self.state {
            _ if request.is_none() => State::Idle,
            State::Sending => State::Sending,
            _ if now < self.next_group_at && in_flight_count >= MIN_IN_FLIGHT_COUNT => State::Waiting,
            _ => {
                self.next_group_at = now + self.send_interval;
                State::Sending
            }
        };
        request.filter(|_| self.state == State::Sending)
    }

    pub fn end_wait(&mut self) {
        (self.state, self.next_group_at) = (State::Idle, Instant::default());
    }

    /// Keeps the deadline from staying in the past while the socket is full.
    pub fn handle_timeout(&mut self, now: Instant) {
        if self.get_deadline() <= now {
            self.end_wait();
        }
    }

    pub fn get_deadline(&self) -> Instant {
        if self.state == State::Waiting { self.next_group_at } else { Instant::NEVER }
    }
}
