//! A leader that stops receiving from all of several followers at once suspects itself first.
//!
//! Its standby is then about to take over. The claim is valid at the first attempt only if this leader starts no slot
//! that the standby does not know, so the leader waits for that takeover, and moves its clients. If none comes, the
//! followers have failed and it continues.

use std::time::Duration;

use slotdb_format::time::Instant;

use crate::election::timeouts::Timeouts;
use crate::wire::STANDBY_PING_INTERVAL;

#[derive(Default)]
pub(super) struct Isolation {
    /// The latest message of any follower, plus this node's own stalls since. `None` until one has followed.
    received_at: Option<Instant>,
    /// The leader had several followers at that time. One alone fails as often as the leader's network does.
    has_several_followers: bool,
    /// The link of every follower has closed since.
    are_links_closed: bool,
}

impl Isolation {
    pub fn record_message(&mut self, now: Instant, has_several_followers: bool) {
        *self = Self { received_at: Some(now), has_several_followers, are_links_closed: false };
    }

    pub fn record_links_closed(&mut self) {
        self.are_links_closed = true;
    }

    pub fn discount_own_stall(&mut self, stall: Duration) {
        self.received_at = self.received_at.map(|received_at| received_at + stall);
    }

    /// Whether the standby's ping is overdue by the tolerance, and nothing else has arrived.
    pub fn is_partitioned(&self, now: Instant, timeouts: &Timeouts) -> bool {
        self.received_at
            .is_some_and(|received_at| now - received_at >= STANDBY_PING_INTERVAL + timeouts.get_tolerance())
    }

    /// Whether the leader must start no slot now.
    pub fn is_awaiting_takeover(&self, now: Instant, timeouts: &Timeouts) -> bool {
        let tolerance = timeouts.get_tolerance();
        let Some(received_at) = self.received_at.filter(|_| self.has_several_followers) else { return false };
        let start = if self.are_links_closed { Duration::ZERO } else { tolerance / 2 };
        (start..tolerance + timeouts.get_store_timeout()).contains(&(now - (received_at + STANDBY_PING_INTERVAL)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_leader_of_several_followers_waits_and_only_for_one_takeover() {
        let (mut isolation, timeouts) = (Isolation::default(), Timeouts::new(Instant(0)));
        for (has_several_followers, expected) in [(true, [false, true, true, false]), (false, [false; 4])] {
            isolation.record_message(Instant(0), has_several_followers);
            let waits =
                [30, 35, 130, 150].map(|time_ms| isolation.is_awaiting_takeover(Instant(time_ms * 1000), &timeouts));
            assert_eq!(waits, expected);
        }
    }
}
