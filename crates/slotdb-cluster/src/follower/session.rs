//! What a follower knows of the leader that it follows, and how it judges that leader's heartbeats.

use std::time::Duration;

use slotdb_format::ids::Position;
use slotdb_format::time::Instant;

use crate::PeerLink;
use crate::timeouts::Timeouts;
use crate::wire::Heartbeat;

/// A leader that has waited this long for the store counts as silent.
pub(crate) const MAX_LEADER_STALL: Duration = Duration::from_secs(1);
/// A leader that has waited this long for the store no longer keeps this node's reads current.
pub(crate) const SLOW_LEADER_STALL: Duration = Duration::from_millis(500);
/// A leader to which the store has not answered at all for this long counts as silent too. Its standby
/// then takes over only if its own reads succeed first, so a slow store deposes nobody.
pub(crate) const MAX_STORE_SILENCE: Duration = Duration::from_millis(80);
/// A commit on a healthy store takes this much longer than an ordinary delay.
pub(crate) const COMMIT_ALLOWANCE: Duration = Duration::from_millis(50);
/// A leader whose answer to a ping takes this much longer than usual is short of CPU or of network capacity.
const LATE_PING_DELAY: Duration = Duration::from_millis(50);
const ORDINARY_STORE_WAIT: Duration = Duration::from_millis(125);

/// The leader's access to the store. A heartbeat that reports anything but `Working` is ignored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StoreAccess {
    Working,
    Silent,
    /// The leader's slots commit nothing even if they land.
    Stalled,
}

impl StoreAccess {
    pub fn from_heartbeat(heartbeat: &Heartbeat, timeouts: &Timeouts) -> Self {
        // Another candidate would have to repeat the whole takeover on the same slow store.
        let stall_factor = if heartbeat.cursor.is_none() { timeouts.get_candidate_factor() } else { 1 };
        match timeouts.get_margin() {
            margin if heartbeat.stall >= MAX_LEADER_STALL * stall_factor + margin => Self::Stalled,
            margin if heartbeat.store_silence >= MAX_STORE_SILENCE + margin => Self::Silent,
            _ => Self::Working,
        }
    }
}

pub(super) struct Session {
    pub link: PeerLink,
    /// The latest heartbeat that was not ignored.
    pub heartbeat: Heartbeat,
    pub received_at: Instant,
    /// According to the latest heartbeat.
    pub store_access: StoreAccess,
    /// The leader has been given time to recover from an outage that this node had too.
    pub has_shared_outage: bool,
}

impl Session {
    pub fn new(now: Instant, link: PeerLink, heartbeat: Heartbeat) -> Self {
        Self { link, heartbeat, received_at: now, store_access: StoreAccess::Working, has_shared_outage: false }
    }

    pub fn is_stalled_candidate(&self) -> bool {
        self.store_access == StoreAccess::Stalled && self.heartbeat.cursor.is_none()
    }

    /// The leader's wait for the store, less the part that is probably a queue in the leader itself.
    pub fn get_unqueued_store_wait(&self, shortest_round_trip: Duration) -> Duration {
        let round_trip = get_round_trip(self.received_at, &self.heartbeat).unwrap_or_default();
        let is_late = round_trip > shortest_round_trip + LATE_PING_DELAY;
        self.heartbeat.stall.min(if is_late { ORDINARY_STORE_WAIT } else { Duration::MAX })
    }
}

/// From the ping to `now`. `None` for a candidate's heartbeat.
pub(super) fn get_round_trip(now: Instant, heartbeat: &Heartbeat) -> Option<Duration> {
    // `current_at` is `stall` before the time at which the ping was sent.
    heartbeat.current_at.map(|current_at| now - (current_at + heartbeat.stall))
}

/// Tells a leader that is slow from one that has lost the store, which answers promptly and commits nothing.
#[derive(Default)]
pub(super) struct DelayWatch {
    reported_position: Position,
}

impl DelayWatch {
    pub fn record_heartbeat(&mut self, now: Instant, heartbeat: &Heartbeat, timeouts: &mut Timeouts) {
        timeouts.record_delay(now, get_round_trip(now, heartbeat).unwrap_or_default());
        if let Some(cursor) = heartbeat.cursor.filter(|cursor| cursor.head.position > self.reported_position) {
            self.reported_position = cursor.head.position;
            timeouts.record_delay(now, heartbeat.stall.saturating_sub(COMMIT_ALLOWANCE));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotdb_format::ids::ConnectionId;

    #[test]
    fn store_wait_of_a_leader_that_answers_pings_late_counts_as_queueing() {
        let (pinged_at, stall) = (Instant(10_000_000), Duration::from_millis(900));
        let heartbeat = Heartbeat { current_at: Some(pinged_at - stall), stall, ..Heartbeat::default() };
        let waits = [60, 61].map(|round_trip_ms| {
            let received_at = pinged_at + Duration::from_millis(round_trip_ms);
            let session = Session::new(received_at, PeerLink::Outbound(ConnectionId(1)), heartbeat.clone());
            session.get_unqueued_store_wait(Duration::from_millis(10))
        });
        assert_eq!(waits, [stall, ORDINARY_STORE_WAIT]);
    }
}
