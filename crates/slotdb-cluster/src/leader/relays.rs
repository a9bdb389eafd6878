//! Which followers the leader streams to, and which of those relays the stream to each other follower.
//!
//! The leader and each relay have about the square root of the followers as receivers. A follower
//! keeps its relay for as long as that delivers. A wrong assignment costs only time: a follower that
//! gets no batches reads them from the bucket. See `journal/many-nodes.md`.

use std::time::Duration;

use slotdb_format::ids::Position;
use slotdb_format::time::Instant;
use slotdb_log::MAX_LINK_DELAY;

use crate::PeerLink;

/// A follower that has not applied a batch this long after its commit lags.
const MAX_LAG: Duration = Duration::from_millis(120);
/// The time that a new relay has to deliver.
const MIN_ASSIGNMENT_DURATION: Duration = Duration::from_millis(300);

/// To avoid slow relays, the leader streams to at most this multiple of [`get_direct_count`].
pub(super) const MAX_DIRECT_FACTOR: usize = 3;

/// By how much a relay's queueing delay may exceed the lowest of all followers. Each verdict of its subscribers waits
/// that long. A change of relay costs a handshake, so the current one is allowed more.
pub(super) fn get_max_relay_delay(is_current: bool) -> Duration {
    MAX_LINK_DELAY / if is_current { 2 } else { 4 }
}

/// How many followers, in order of rank, get the stream from the leader itself.
pub(super) fn get_direct_count(follower_count: usize, min_direct_count: usize) -> usize {
    follower_count.isqrt().max(min_direct_count)
}

/// A follower that could relay the stream now.
pub(super) struct RelayCandidate {
    pub link: PeerLink,
    pub receiver_count: usize,
    /// It lags, or it writes checkpoints.
    pub is_busy: bool,
}

/// How one follower gets the stream, and whether it keeps up.
#[derive(Default)]
pub(super) struct Delivery {
    /// `None` if the leader streams to it.
    pub relay: Option<PeerLink>,
    assigned_at: Instant,
    /// A committed position that it has not reported yet, and since when.
    awaited: Option<(Position, Instant)>,
}

impl Delivery {
    pub fn record_position(&mut self, now: Instant, reported: Position, committed: Position) {
        if self.awaited.is_none_or(|(awaited, _)| reported >= awaited) {
            self.awaited = (reported < committed).then_some((committed, now));
        }
    }

    /// For how long it has lacked a committed batch.
    pub fn get_lag(&self, now: Instant) -> Duration {
        self.awaited.map_or(Duration::ZERO, |(_, awaited_since)| now - awaited_since)
    }

    pub fn is_lagging(&self, now: Instant) -> bool {
        self.get_lag(now) >= MAX_LAG
    }

    /// Keeps or replaces the relay. Without candidates, the leader streams to the follower.
    pub fn select_relay(&mut self, now: Instant, candidates: &[RelayCandidate]) {
        let fair_share = candidates.iter().filter(|candidate| !candidate.is_busy).map(|idle| idle.receiver_count).min();
        if let Some(current) = candidates.iter().find(|candidate| Some(candidate.link) == self.relay) {
            // Relays join one by one after a takeover, so the first would otherwise keep most receivers.
            let is_unbalanced = fair_share.is_some_and(|fair_share| current.receiver_count > fair_share + 2);
            if now - self.assigned_at < MIN_ASSIGNMENT_DURATION || !(self.is_lagging(now) || is_unbalanced) {
                return;
            }
        }
        let get_cost = |candidate: &&RelayCandidate| {
            (Some(candidate.link) == self.relay, candidate.is_busy, candidate.receiver_count)
        };
        self.relay = candidates.iter().min_by_key(get_cost).map(|candidate| candidate.link);
        self.assigned_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotdb_format::ids::ConnectionId;

    fn create_candidate(number: u64, receiver_count: usize, is_busy: bool) -> RelayCandidate {
        RelayCandidate { link: PeerLink::Inbound(ConnectionId(number)), receiver_count, is_busy }
    }

    #[test]
    fn relay_is_kept_until_it_is_gone_or_stops_delivering() {
        let candidates = [create_candidate(0, 0, true), create_candidate(1, 2, false), create_candidate(2, 1, false)];
        let (mut delivery, start) = (Delivery::default(), Instant(0));
        let later = start + MIN_ASSIGNMENT_DURATION;
        delivery.select_relay(start, &candidates);
        delivery.select_relay(later, &candidates);
        assert_eq!(delivery.relay, Some(candidates[2].link));
        delivery.record_position(start, Position(1), Position(2));
        delivery.select_relay(later, &candidates);
        assert_eq!(delivery.relay, Some(candidates[1].link));
        delivery.select_relay(later, &candidates[..1]);
        assert_eq!(delivery.relay, Some(candidates[0].link));
        delivery.select_relay(later, &[]);
        assert_eq!(delivery.relay, None);
    }
}
