//! The wall clocks of the other machines. Together they are the third clock, beside this machine's and the store's.

use std::collections::BTreeMap;
use std::time::Duration;

use slotdb_format::stored::clock_log::RECORD_TOLERANCE_MS;
use slotdb_format::time::{Instant, Now, Timestamp};

use super::REQUEST_INTERVAL;
use super::time_range::TimeRange;
use crate::PeerLink;

/// A reading counts for this many request intervals after it was requested.
const VOTE_INTERVAL_COUNT: u32 = 3;

/// Each link's latest reading, with the times of its request and its arrival.
#[derive(Default)]
pub(super) struct PeerClocks(BTreeMap<PeerLink, (Timestamp, Instant, Instant)>);

impl PeerClocks {
    /// The peer read `peer` at some moment since `requested_at`. Returns whether it runs on another machine.
    pub fn record_vote(&mut self, now: Instant, link: PeerLink, requested_at: Instant, peer: Now) -> bool {
        // A process of release 0.4.0 takes its origin from an uptime that is rounded, and may be preempted meanwhile.
        let tolerance = Duration::from_millis(RECORD_TOLERANCE_MS.cast_unsigned());
        let is_other_machine = !(requested_at - tolerance..=now + tolerance).contains(&peer.instant);
        self.0.retain(|_, (_, requested_at, _)| now - *requested_at <= REQUEST_INTERVAL * VOTE_INTERVAL_COUNT);
        if is_other_machine && requested_at <= now {
            self.0.insert(link, (peer.wall_clock, requested_at, now));
        }
        is_other_machine
    }

    /// The median at `now` of the readings that were requested at `valid_from` or later.
    pub fn get_median(&self, now: Instant, valid_from: Instant) -> Option<TimeRange> {
        let votes = self.0.values().filter(|(_, requested_at, _)| {
            *requested_at >= valid_from.max(now - REQUEST_INTERVAL * VOTE_INTERVAL_COUNT)
        });
        let mut ranges = Vec::from_iter(votes.map(|&(wall_clock, requested_at, answered_at)| {
            // Both clocks are rounded down to a millisecond.
            let range = TimeRange { start: wall_clock.add_offset_ms(-1), end: wall_clock.add_offset_ms(1) };
            TimeRange { start: range.advance(answered_at, now).start, end: range.advance(requested_at, now).end }
        }));
        let index = ranges.len().checked_sub(1)? / 2;
        Some(*ranges.select_nth_unstable_by_key(index, |range| range.start).1)
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::ConnectionId;

    use super::*;

    #[test]
    fn only_other_machines_vote_and_only_while_recent() {
        let (mut peers, now, wall_clock) = (PeerClocks::default(), Instant(1 << 40), Timestamp(1 << 40));
        let (link, requested_at) = (PeerLink::Inbound(ConnectionId(1)), now - Duration::from_millis(5));
        assert!(!peers.record_vote(now, link, requested_at, Now { instant: requested_at, wall_clock }));
        assert_eq!(peers.get_median(now, Instant(0)), None);

        assert!(peers.record_vote(now, link, requested_at, Now { instant: Instant(1 << 30), wall_clock }));
        assert!(peers.get_median(now, requested_at).is_some_and(|range| range.contains(wall_clock)));
        assert_eq!(
            [peers.get_median(now, now), peers.get_median(now + REQUEST_INTERVAL * VOTE_INTERVAL_COUNT, Instant(0))],
            [None, None]
        );
    }
}
