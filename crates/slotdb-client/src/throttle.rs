//! Refuses new writes in the client while its node is overloaded.
//!
//! A write that the node refuses has already used the node's bandwidth and CPU. So after a refusal, the
//! client keeps no more requests waiting than it has then, plus one for each later verdict. It thereby
//! sends at most about twice what the node accepts.
//!
//! If the queue is on the way to the node, the node refuses nothing, and every write would end by its
//! timeout with an unknown outcome. So a late verdict sets a limit too. A small write that reached the node
//! promptly is the exception: it was late by its own cost, and the next one may be cheap.
//!
//! Small and large writes have separate limits, as they have at the node. See `journal/overload.md`.

use std::time::Duration;

use slotdb_format::time::Instant;
use slotdb_format::wire::MAX_SMALL_SUBMISSION_BYTES;

/// The limit ends this long after the last refusal or late verdict.
const LIMIT_DURATION: Duration = Duration::from_millis(500);
/// A verdict is late after this fraction of its request's timeout, and at least `MIN_LATE_LATENCY`.
const LATE_TIMEOUT_DIVISOR: u32 = 4;
const MIN_LATE_LATENCY: Duration = Duration::from_secs(1);
/// A longer delay between the caller and the node is a queue.
const MAX_TRANSIT_DELAY: Duration = Duration::from_millis(250);
/// A caller with fewer requests in flight always reaches the node.
const MIN_LIMIT: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SizeClass {
    Small,
    Large,
}

impl SizeClass {
    pub fn from_size(size_bytes: usize) -> Self {
        if size_bytes > MAX_SMALL_SUBMISSION_BYTES { Self::Large } else { Self::Small }
    }
}

#[derive(Default)]
struct Limit {
    max_waiting_count: usize,
    expires_at: Instant,
    /// A request that started before this says nothing about the current `max_waiting_count`.
    halved_at: Instant,
}

/// In each method, `waiting_count` is the number of requests of `class` that have no result yet.
#[derive(Default)]
pub(super) struct Throttle {
    /// Indexed by `SizeClass`.
    limits: [Limit; 2],
    /// A node has refused a retry. No new write is allowed until then, so that retries go first.
    closed_until: Instant,
}

pub(super) fn is_verdict_late(latency: Duration, timeout: Duration) -> bool {
    latency > MIN_LATE_LATENCY.max(timeout / LATE_TIMEOUT_DIVISOR)
}

impl Throttle {
    pub fn is_write_allowed(&self, now: Instant, class: SizeClass, waiting_count: usize) -> bool {
        let limit = &self.limits[class as usize];
        now >= self.closed_until && (now >= limit.expires_at || waiting_count < limit.max_waiting_count)
    }

    pub fn record_refusal(&mut self, now: Instant, class: SizeClass, waiting_count: usize) {
        let limit = &mut self.limits[class as usize];
        (limit.max_waiting_count, limit.expires_at) = (waiting_count.max(MIN_LIMIT), now + LIMIT_DURATION);
    }

    pub fn record_refused_retry(&mut self, retry_at: Instant) {
        self.closed_until = self.closed_until.max(retry_at);
    }

    pub fn record_timely_verdict(&mut self, class: SizeClass) {
        let limit = &mut self.limits[class as usize];
        limit.max_waiting_count = limit.max_waiting_count.saturating_add(1);
    }

    /// `transit_delay` is the time that the request waited in the client, plus the current round trip of a ping.
    pub fn record_late_verdict(
        &mut self,
        now: Instant,
        class: SizeClass,
        waiting_count: usize,
        started_at: Instant,
        transit_delay: Duration,
    ) {
        if class == SizeClass::Small && transit_delay <= MAX_TRANSIT_DELAY {
            return;
        }
        let limit = &mut self.limits[class as usize];
        if started_at >= limit.halved_at {
            (limit.max_waiting_count, limit.halved_at) = ((waiting_count / 2).max(MIN_LIMIT), now);
        }
        limit.expires_at = now + LIMIT_DURATION;
    }
}
