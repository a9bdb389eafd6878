//! The retry schedule of a store request that must eventually succeed.

use std::time::Duration;

use slotdb_format::retry::get_retry_delay;
use slotdb_format::time::Instant;

const MAX_DELAY: Duration = Duration::from_millis(500);
/// An unanswered request is sent again after a delay that doubles up to this many times.
const MAX_HEDGE_DOUBLINGS: u32 = 4;

/// The default is due at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Backoff {
    pub due_at: Instant,
    attempt_count: u32,
    /// The attempts since the last `reset_hedge_delay`.
    unanswered_count: u32,
    /// The start of the latest attempt, while the next one would be a hedge.
    unanswered_since: Option<Instant>,
}

impl Backoff {
    pub fn is_due(&self, now: Instant) -> bool {
        self.due_at <= now
    }

    /// Records an attempt. The next one is due if there is no answer within about `hedge_delay`.
    pub fn start_hedged_attempt(&mut self, now: Instant, hedge_delay: Duration) {
        self.due_at = now + hedge_delay * (1 << self.unanswered_count);
        self.attempt_count = self.attempt_count.saturating_add(1);
        self.unanswered_count = (self.unanswered_count + 1).min(MAX_HEDGE_DOUBLINGS);
        self.unanswered_since = Some(now);
    }

    /// Records that no attempt is awaited any more. The delay after a failure keeps growing.
    pub(crate) fn reset_hedge_delay(&mut self) {
        self.unanswered_count = 0;
    }

    /// Records an attempt that was answered and needs another request to follow, so that it lengthens no later delay.
    pub(crate) fn record_answer(&mut self, now: Instant) {
        (self.due_at, self.attempt_count) = (now + get_retry_delay(0), self.attempt_count.saturating_sub(1));
        self.unanswered_since = None;
    }

    pub fn record_failure(&mut self, now: Instant) {
        let delay = get_retry_delay(self.attempt_count.saturating_sub(1));
        self.due_at = now + delay.min(MAX_DELAY);
        self.unanswered_since = None;
    }
}

/// Limits the hedges of a group of requests that may be in a queue, which hedges would only lengthen.
///
/// A request follows its own backoff once a later one has been answered. All others share one backoff as well.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct HedgeLimiter {
    /// The latest start of an attempt that has been answered.
    answered_sent_at: Instant,
    shared_backoff: Backoff,
}

impl HedgeLimiter {
    pub fn get_due_time(&self, retry: &Backoff) -> Instant {
        if self.may_be_queued(retry) { retry.due_at.max(self.shared_backoff.due_at) } else { retry.due_at }
    }

    /// As [`Backoff::start_hedged_attempt`], for a request of the group.
    pub fn start_attempt(&mut self, retry: &mut Backoff, now: Instant, hedge_delay: Duration) {
        if self.may_be_queued(retry) {
            self.shared_backoff.start_hedged_attempt(now, hedge_delay);
        }
        retry.start_hedged_attempt(now, hedge_delay);
    }

    /// The attempt that started at `sent_at` has a response other than a failure.
    pub fn record_answer(&mut self, sent_at: Instant) {
        self.answered_sent_at = self.answered_sent_at.max(sent_at);
        if self.shared_backoff.unanswered_since <= Some(sent_at) {
            self.shared_backoff = Backoff::default();
        }
    }

    fn may_be_queued(&self, retry: &Backoff) -> bool {
        retry.unanswered_since >= Some(self.answered_sent_at)
    }
}

/// Makes a group of requests back off as a whole. While all of them fail, only one is sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct FailureStreak(u32);

impl FailureStreak {
    /// So many failures in a row are rare unless most requests fail.
    const MAX_LENGTH: u32 = 8;

    pub fn record_response(&mut self, has_failed: bool) {
        self.0 = if has_failed { (self.0 + 1).min(Self::MAX_LENGTH) } else { 0 };
    }

    /// How many of the group's requests may become due.
    pub fn get_request_limit(self) -> usize {
        if self.0 == Self::MAX_LENGTH { 1 } else { usize::MAX }
    }
}

/// A generous time to upload `byte_count` bytes, at 20 MB/s, so that a large object is not hedged in mid-transfer.
pub fn get_transfer_time(byte_count: usize) -> Duration {
    Duration::from_micros(byte_count as u64 / 20)
}
