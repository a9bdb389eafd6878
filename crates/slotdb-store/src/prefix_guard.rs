//! Keeps a node that was paused or cut off from writing to a later database in its prefix.
//!
//! Invariant: after such an interruption the node starts no PUT or deletion in its own bucket until a GET, sent after the
//! interruption, has found its id in the object `database`. No store has a PUT that is conditional on another object, so
//! a request that had started before the interruption can still land.

use std::time::Duration;

use parking_lot::Mutex;
use slotdb_format::ids::DatabaseId;
use slotdb_format::stored::lease::{IDLE_RENEWAL_INTERVAL, RENEWAL_INTERVAL};
use slotdb_format::time::Instant;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::read_monotonic_clock;

/// A shorter pause leaves no time to delete a prefix and to start a database in it.
const MIN_PAUSE: Duration = RENEWAL_INTERVAL;
/// A leader renews its lease within it, so one whose GETs alone fail needs no check, and keeps writing.
const MIN_OUTAGE: Duration = IDLE_RENEWAL_INTERVAL.saturating_mul(2);
/// A node that sends no request still observes its clock this often.
pub(crate) const OBSERVATION_INTERVAL: Duration = MIN_PAUSE.checked_div(4).expect("the divisor is positive");

pub(crate) struct PrefixGuard {
    database_id: DatabaseId,
    history: Mutex<Interruptions>,
    checked: Notify,
    /// Cancelled once the prefix has shown another database.
    pub replacement: CancellationToken,
}

#[derive(Default)]
struct Interruptions {
    observed_at: Instant,
    /// When the first attempt since the last successful one started. An attempt may end without any result.
    first_unanswered_at: Option<Instant>,
    /// The same among writes. A leader whose reads alone succeed may read nothing that shows the reuse of its prefix.
    first_unanswered_write_at: Option<Instant>,
    /// The end of the last interruption, unless a later GET has found the id.
    unchecked_since: Option<Instant>,
}

impl Interruptions {
    fn observe_clock(&mut self, now: Instant) {
        if now - std::mem::replace(&mut self.observed_at, now) >= MIN_PAUSE {
            self.unchecked_since = Some(now);
        }
    }

    /// `is_answered` is unset at the start of an attempt, and set at its success.
    fn record_attempt(&mut self, now: Instant, is_write: bool, is_answered: bool) {
        let write_start = is_write.then_some(&mut self.first_unanswered_write_at);
        for start in write_start.into_iter().chain([&mut self.first_unanswered_at]) {
            if now - *start.get_or_insert(now) >= MIN_OUTAGE {
                self.unchecked_since = self.unchecked_since.or(Some(now));
            }
            start.take_if(|_| is_answered);
        }
    }
}

impl PrefixGuard {
    /// The caller has just read `database_id` in the prefix.
    pub fn new(database_id: DatabaseId) -> Self {
        let history = Mutex::new(Interruptions { observed_at: read_monotonic_clock(), ..Interruptions::default() });
        Self { database_id, history, checked: Notify::new(), replacement: CancellationToken::new() }
    }

    /// For each attempt on the node's own bucket, on any route, and before [`Self::require_database`].
    pub fn record_start(&self, is_write: bool) {
        self.history.lock().record_attempt(read_monotonic_clock(), is_write, false);
    }

    pub fn record_success(&self, is_write: bool) {
        self.history.lock().record_attempt(read_monotonic_clock(), is_write, true);
    }

    /// Returns at once unless the node has been interrupted. `read_id` gives the id in the prefix. Each caller sends its
    /// own GET, so that no slot waits for a bulk request or for a thread of low priority, and the first answer serves all.
    pub async fn require_database<F: Future<Output = Result<Option<DatabaseId>, String>>>(
        &self,
        read_id: impl Fn() -> F,
    ) -> Result<(), String> {
        while self.needs_check() {
            let sent_at = read_monotonic_clock();
            let id = tokio::select! {
                id = read_id() => id?,
                () = self.checked.notified() => continue,
            };
            match id {
                Some(id) if id == self.database_id => {
                    self.history.lock().unchecked_since.take_if(|since| *since <= sent_at);
                    self.checked.notify_waiters();
                }
                Some(id) => {
                    self.replacement.cancel();
                    return Err(format!("the prefix holds database {id}, not {}", self.database_id));
                }
                None => return Err("the object database is missing, so the prefix may have been deleted".to_owned()),
            }
        }
        Ok(())
    }

    pub fn needs_check(&self) -> bool {
        let mut history = self.history.lock();
        history.observe_clock(read_monotonic_clock());
        history.unchecked_since.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_pause_or_a_run_of_failures_needs_a_check() {
        let get_instant = |interval_count: u32| Instant(0) + OBSERVATION_INTERVAL * interval_count;
        let mut history = Interruptions::default();
        for count in 1..100 {
            history.observe_clock(get_instant(count));
            history.record_attempt(get_instant(count), true, count % 12 == 0);
        }
        assert_eq!(history.unchecked_since, None);
        history.observe_clock(get_instant(103));
        assert_eq!(history.unchecked_since.take(), Some(get_instant(103)));
        history.record_attempt(get_instant(120), false, false);
        assert_eq!(history.unchecked_since, None);
        history.record_attempt(get_instant(121), false, false);
        assert_eq!(history.unchecked_since, Some(get_instant(121)));
    }
}
