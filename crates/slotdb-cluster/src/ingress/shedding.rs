//! Moves clients from a saturated leader to its followers.
//!
//! A follower forwards many writes in one message, which costs the leader far fewer packets and system
//! calls than their clients do. The leader refuses one submission of a connection as unavailable, and
//! a client with other nodes then tries the next. One without them retries. See `journal/overload.md`.

use std::collections::VecDeque;
use std::time::Duration;

use slotdb_format::ids::ConnectionId;
use slotdb_format::time::Instant;

/// Clients move one at a time, so that a brief delay moves few of them.
const SHED_INTERVAL: Duration = Duration::from_millis(5);
/// A connection that stays is refused at most this often.
const CONNECTION_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Shedding {
    pub is_leader_saturated: bool,
    /// The recent refusals, oldest first.
    refusals: VecDeque<(Instant, ConnectionId)>,
}

impl Shedding {
    /// Whether to refuse the submission that has just arrived on `connection_id`.
    pub fn take_refusal(&mut self, now: Instant, connection_id: ConnectionId) -> bool {
        if !self.is_leader_saturated || self.refusals.back().is_some_and(|(time, _)| now - *time < SHED_INTERVAL) {
            return false;
        }
        while self.refusals.pop_front_if(|(time, _)| now - *time >= CONNECTION_INTERVAL).is_some() {}
        let is_refused = self.refusals.iter().all(|(_, refused_id)| *refused_id != connection_id);
        self.refusals.extend(is_refused.then_some((now, connection_id)));
        is_refused
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saturated_leader_refuses_one_connection_at_a_time_and_each_rarely() {
        let (mut shedding, start) = (Shedding::default(), Instant(0));
        let take_refusals =
            |shedding: &mut Shedding, now| [1, 2].map(|id| shedding.take_refusal(now, ConnectionId(id)));
        assert_eq!(take_refusals(&mut shedding, start), [false, false]);
        shedding.is_leader_saturated = true;
        assert_eq!(take_refusals(&mut shedding, start), [true, false]);
        assert_eq!(take_refusals(&mut shedding, start + SHED_INTERVAL), [false, true]);
        assert_eq!(take_refusals(&mut shedding, start + SHED_INTERVAL * 2), [false, false]);
        assert_eq!(take_refusals(&mut shedding, start + CONNECTION_INTERVAL), [true, false]);
    }
}
