//! How long a series of requests has had no answer on any route.

use std::time::Duration;

use slotdb_format::time::Instant;

/// A failure is forgotten this long after the last attempt. Every caller retries sooner.
pub(crate) const FAILURE_RETENTION: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub(crate) struct Silence {
    /// The start of the first attempt since the latest answer, and the number of those attempts.
    started_at: Instant,
    attempt_count: u32,
    running_count: usize,
    ended_at: Instant,
    /// One of those attempts has failed.
    has_failure: bool,
}

impl Silence {
    fn is_active(&self, now: Instant) -> bool {
        self.running_count > 0 || now - self.ended_at < FAILURE_RETENTION
    }

    pub fn record_start(&mut self, now: Instant) {
        if self.attempt_count == 0 || !self.is_active(now) {
            (self.started_at, self.attempt_count, self.has_failure) = (now, 0, false);
        }
        (self.attempt_count, self.running_count) = (self.attempt_count.saturating_add(1), self.running_count + 1);
    }

    pub fn record_answer(&mut self) {
        self.attempt_count = 0;
    }

    pub fn record_failure(&mut self) {
        self.has_failure = true;
    }

    pub fn has_failure(&self) -> bool {
        self.has_failure
    }

    pub fn record_end(&mut self, now: Instant) {
        (self.running_count, self.ended_at) = (self.running_count - 1, now);
    }

    /// The number of unanswered attempts, once the first has waited for `min_duration`.
    pub fn count_attempts(&self, now: Instant, min_duration: Duration) -> Option<u32> {
        Some(self.attempt_count)
            .filter(|count| *count > 0 && self.is_active(now) && now - self.started_at >= min_duration)
    }

    /// One attempt alone is no silence.
    pub fn get_duration(&self, now: Instant) -> Duration {
        if self.attempt_count > 1 && self.is_active(now) { now - self.started_at } else { Duration::ZERO }
    }

    /// The part of [`Self::get_duration`] up to the end of the last attempt. Its caller may not need another.
    pub fn get_observed_duration(&self, now: Instant) -> Duration {
        let idle_duration = if self.running_count == 0 { now - self.ended_at } else { Duration::ZERO };
        self.get_duration(now).saturating_sub(idle_duration)
    }
}
