//! What a follower does about a leader that it hears late. Late messages still show that the leader is alive, so nothing
//! here starts a takeover.
//!
//! Its clients leave first. The bucket and the inbox are the last resort, since they carry the same bytes again, and on a
//! saturated link that only lengthens the queue.

use std::time::Duration;

use slotdb_format::wire::MAX_CREDIT_LIMIT;

use super::Follower;
use crate::election::timeouts::Timeouts;
use crate::wire::{LINK_TIMEOUT, MIN_CLUSTER_COST};

/// A node whose own writes may be the queue waits this many times as long before it bypasses the link.
const LOADED_WAIT_FACTOR: u32 = 4;

/// As long as a silent link stays open.
fn get_max_lag(timeouts: &Timeouts) -> Duration {
    LINK_TIMEOUT + timeouts.get_commit_timeout()
}

impl Follower {
    /// How long messages queue on the leader's link, in both directions together.
    fn get_link_lag(&self) -> Duration {
        self.last_message_at - self.answered_ping_sent_at
    }

    fn get_wait_factor(&self) -> u32 {
        if self.forwarded_cost > MIN_CLUSTER_COST / (self.follower_count + 1) { LOADED_WAIT_FACTOR } else { 1 }
    }

    /// A lower limit shows that the whole cluster is overloaded. Moves and inbox objects would only copy its queues.
    fn is_lag_local(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.heartbeat.grant.limit == MAX_CREDIT_LIMIT)
    }

    fn is_link_lagging(&self, timeouts: &Timeouts) -> bool {
        self.get_link_lag() >= get_max_lag(timeouts) * self.get_wait_factor()
    }

    /// Whether other nodes would serve this one's clients seconds sooner. The stream may lag while heartbeats do not.
    pub(super) fn is_lagging_alone(&self, timeouts: &Timeouts) -> bool {
        let stream_lag = self.awaited_cursor.map_or(Duration::ZERO, |(.., heard_at)| self.last_message_at - heard_at);
        self.is_lag_local() && stream_lag.max(self.get_link_lag()) >= get_max_lag(timeouts)
    }

    /// Whether submissions go through the inbox.
    pub(super) fn is_link_bypassed(&self, timeouts: &Timeouts) -> bool {
        self.is_lag_local() && self.is_link_lagging(timeouts)
    }

    /// Whether reads and verdicts should not wait for the leader. `barrier_wait` is as in [`Self::run_due_work`].
    pub(super) fn is_leader_slow(&self, barrier_wait: Duration, has_pending_writes: bool, timeouts: &Timeouts) -> bool {
        let store_wait = self.get_responsive_session().map_or(Duration::ZERO, |session| session.heartbeat.stall);
        store_wait.max(barrier_wait / self.get_wait_factor()) >= timeouts.get_commit_timeout()
            || (has_pending_writes && self.is_link_lagging(timeouts))
    }
}
