//! Spaces the requests of one queue by the interval that the node has set.

use std::time::Duration;

use slotdb_format::time::Instant;
use slotdb_format::wire::RateLimits;

/// A backlog is sent in groups, whose requests share a packet and a system call on each side.
pub(super) const GROUP_REQUEST_COUNT: u32 = 8;
/// A group takes at least this fraction of `MAX_INTERVAL`, so that its timer is rare.
const MIN_GROUP_DIVISOR: u32 = 1000;

#[derive(Default)]
pub(super) struct RateLimiter {
    next_send_at: Instant,
    /// While a group is being sent, the `next_send_at` that ends it.
    group_end: Option<Instant>,
}

impl RateLimiter {
    /// When the next request may be sent, if that is after `now`.
    pub fn find_delay_end(&self, now: Instant) -> Option<Instant> {
        (self.group_end.is_none() && self.next_send_at > now).then_some(self.next_send_at)
    }

    /// `has_backlog` says that another request is queued.
    pub fn record_sent(&mut self, now: Instant, interval: Duration, has_backlog: bool) {
        let max_interval = RateLimits::MAX_INTERVAL;
        if interval.is_zero() {
            return;
        }
        let interval = interval.min(max_interval);
        let group_duration = (interval * GROUP_REQUEST_COUNT).clamp(max_interval / MIN_GROUP_DIVISOR, max_interval);
        let group_end = self.group_end.unwrap_or(now + group_duration);
        self.next_send_at = self.next_send_at.max(now) + interval;
        self.group_end = (has_backlog && self.next_send_at + interval <= group_end).then_some(group_end);
        // Requests that arrive one at a time, below the rate, must form groups too.
        if !has_backlog {
            self.next_send_at = self.next_send_at.max(group_end);
        }
    }

    /// Applies a new interval to the rest of the current delay.
    pub fn change_interval(&mut self, now: Instant, previous: Duration, interval: Duration) {
        if self.next_send_at > now && interval < previous {
            self.next_send_at = now + (self.next_send_at - now).mul_f64(interval.div_duration_f64(previous));
        }
    }
}
