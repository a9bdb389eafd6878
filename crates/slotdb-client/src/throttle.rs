//! Refuses new writes in the client while its node is overloaded.
//!
//! A write that the node refuses has already used the node's bandwidth and CPU. So after a refusal, the
//! client keeps no more requests waiting than it has then, plus one for each later verdict. It thereby
//! sends at most about twice what the node accepts.
//!
//! If the queue is on the way to the node, the node refuses nothing, and every write would end by its
//! timeout with an unknown outcome. So a late verdict sets a limit too. See `journal/overload.md`.

use std::time::Duration;

use slotdb_format::time::Instant;

/// The limit ends this long after the last refusal.
const LIMIT_DURATION: Duration = Duration::from_millis(500);
/// A verdict is late after this fraction of its request's timeout, and at least `MIN_LATE_LATENCY`.
const LATE_TIMEOUT_DIVISOR: u32 = 4;
const MIN_LATE_LATENCY: Duration = Duration::from_secs(1);
/// A caller with fewer requests in flight always reaches the node.
const MIN_LIMIT: usize = 8;

#[derive(Default)]
pub(super) struct Throttle {
    limit: usize,
    limited_until: Instant,
    /// A node has refused a retry. No new write is allowed until then, so that retries go first.
    closed_until: Instant,
}

impl Throttle {
    pub fn is_write_allowed(&self, now: Instant, waiting_count: usize) -> bool {
        now >= self.closed_until && (now >= self.limited_until || waiting_count < self.limit)
    }

    /// `waiting_count` is the number of requests that have no result yet.
    pub fn record_refusal(&mut self, now: Instant, waiting_count: usize) {
        (self.limit, self.limited_until) = (waiting_count.max(MIN_LIMIT), now + LIMIT_DURATION);
    }

    pub fn record_refused_retry(&mut self, retry_at: Instant) {
        self.closed_until = self.closed_until.max(retry_at);
    }

    pub fn record_verdict(&mut self, now: Instant, latency: Duration, timeout: Option<Duration>, waiting_count: usize) {
        if timeout.is_some_and(|timeout| latency > MIN_LATE_LATENCY.max(timeout / LATE_TIMEOUT_DIVISOR)) {
            self.record_refusal(now, waiting_count / 2);
        } else {
            self.limit = self.limit.saturating_add(1);
        }
    }
}
