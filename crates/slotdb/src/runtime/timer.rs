//! The driver's timer. It wakes no thread for a deadline that has moved on.
//!
//! Every response moves the deadline. See journal/bindings.md.

use std::task::Context;
use std::time::Duration;

use slotdb_net::PreciseTimer;
use tokio::time::Instant;

/// Setting the timer is a system call, so a busy client postpones it at most this often.
const POSTPONE_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct Timer {
    source: PreciseTimer,
    /// `None` while the timer is not set.
    expiry: Option<Instant>,
    last_change: Instant,
}

impl Timer {
    pub fn new() -> Self {
        Self { source: PreciseTimer::create(), expiry: None, last_change: Instant::now() }
    }

    /// Returns whether the timer has fired, which it may do before `deadline`. Otherwise the task is
    /// woken no later than `deadline`.
    pub fn poll_deadline(&mut self, context: &mut Context<'_>, now: Instant, deadline: Option<Instant>) -> bool {
        let is_earlier = deadline.is_some_and(|deadline| self.expiry.is_none_or(|expiry| deadline < expiry));
        if is_earlier || (deadline != self.expiry && now >= self.last_change + POSTPONE_INTERVAL) {
            self.source.set_duration(deadline.map(|deadline| deadline.saturating_duration_since(now)));
            (self.expiry, self.last_change) = (deadline, now);
        }
        self.expiry.take_if(|_| self.source.poll_expiry(context).is_ready()).is_some()
    }
}
