//! Bounds the time that connection tasks spend executing reads, which verdicts would have to wait for.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;

/// Reads may occupy one in this many parts of a thread's time.
const THREAD_SHARE_DIVISOR: u64 = 2;
/// How far ahead of that share they may run, and so how long the reads of one run of frames may take.
pub const MAX_INLINE_DURATION: Duration = Duration::from_millis(2);

/// The connections of one thread whose reads wait for a turn.
pub struct ThreadTurns {
    pub turn: Semaphore,
    pub waiting_count: AtomicUsize,
}

impl Default for ThreadTurns {
    fn default() -> Self {
        Self { turn: Semaphore::new(1), waiting_count: AtomicUsize::new(0) }
    }
}

/// A rate limiter of one thread, in the form of a virtual clock that each read advances.
#[repr(align(64))]
pub struct InlineBudget {
    origin: Instant,
    next_allowed_ns: AtomicU64,
}

impl Default for InlineBudget {
    fn default() -> Self {
        Self { origin: Instant::now(), next_allowed_ns: AtomicU64::new(0) }
    }
}

impl InlineBudget {
    /// The second half of a burst is for a connection that `is_light`.
    pub fn is_available(&self, now: Instant, is_light: impl FnOnce() -> bool) -> bool {
        let is_within = |burst| self.next_allowed_ns.load(Relaxed) < self.convert_instant(now + burst);
        is_within(MAX_INLINE_DURATION / 2) || (is_within(MAX_INLINE_DURATION) && is_light())
    }

    pub fn charge_interval(&self, start: Instant, end: Instant) {
        let cost_ns = (end - start).as_nanos() as u64 * THREAD_SHARE_DIVISOR;
        self.next_allowed_ns.fetch_max(self.convert_instant(start), Relaxed);
        self.next_allowed_ns.fetch_add(cost_ns, Relaxed);
    }

    fn convert_instant(&self, instant: Instant) -> u64 {
        (instant - self.origin).as_nanos() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn continuous_demand_gets_its_share_of_the_thread_and_idle_time_earns_no_credit() {
        let (budget, step) = (InlineBudget::default(), Duration::from_micros(100));
        let start = budget.origin + Duration::from_secs(60);
        let granted = (0..3000).map(|index| start + step * index).filter(|now| budget.is_available(*now, || true));
        let granted_count = granted.map(|now| budget.charge_interval(now, now + step)).count();
        assert!((1500..1515).contains(&granted_count), "{granted_count}");
    }
}
