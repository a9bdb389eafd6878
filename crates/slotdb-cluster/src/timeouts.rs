//! Adapts failure detection to how slow the cluster is.
//!
//! Replacing a leader that is only late makes everything later, and on like machines its successor is as
//! slow. So each node records the delays after which the leader turned out to work, and adds a margin to
//! every timeout that judges another node. A prompt cluster has no margin. See `journal/slow-leaders.md`.

use std::collections::VecDeque;
use std::time::Duration;

use slotdb_format::time::Instant;

/// Shorter delays are ordinary.
const ORDINARY_DELAY: Duration = Duration::from_millis(75);
/// Delays that end this close together have one cause, and count as one.
const EPISODE_DURATION: Duration = Duration::from_millis(300);
const MAX_EPISODE_COUNT: usize = 32;
const HALF_LIFE: Duration = Duration::from_secs(2);
/// Time without an active leader says little about the cluster's speed, so episodes age this many times slower in it.
const LEADERLESS_AGE_DIVISOR: u32 = 4;
/// An episode counts for at most this, plus twice the worst earlier one. Lasting slowness soon
/// passes that limit, while a few pauses or outages do not.
const FIRST_EXCESS: Duration = Duration::from_millis(200);
const MAX_EXCESS: Duration = Duration::from_millis(1500);
const MARGIN_FACTOR: u32 = 3;
pub(super) const MAX_MARGIN: Duration = Duration::from_secs(3);

const CHANGE_WINDOW: Duration = Duration::from_secs(20);
/// A start followed by one failover is ordinary.
const ORDINARY_CHANGE_COUNT: usize = 2;
const MAX_DOUBLINGS: usize = 2;

struct Episode {
    started_at: Instant,
    /// Its longest delay, less `ORDINARY_DELAY`.
    excess: Duration,
    max_excess: Duration,
    age: Duration,
}

impl Episode {
    fn get_decayed_excess(&self) -> Duration {
        let halving_count = self.age.as_millis() / HALF_LIFE.as_millis();
        Duration::from_millis(self.excess.min(self.max_excess).as_millis() as u64 >> halving_count.min(63))
    }
}

#[derive(Default)]
pub(super) struct Timeouts {
    /// Newest first.
    episodes: VecDeque<Episode>,
    margin: Duration,
    updated_at: Instant,
    /// When this node's leader changed, newest first.
    changes: VecDeque<Instant>,
    /// The changes since a leader was last known to be active.
    candidate_count: usize,
}

impl Timeouts {
    /// `delay` has just ended without a failure: a silence of the leader, a ping, a commit, a read
    /// of the lease, or a stall of this node.
    pub fn record_delay(&mut self, now: Instant, delay: Duration) {
        let excess = delay.saturating_sub(ORDINARY_DELAY);
        if excess.is_zero() {
            return;
        }
        match self.episodes.front_mut().filter(|episode| now - episode.started_at < EPISODE_DURATION) {
            Some(episode) => episode.excess = episode.excess.max(excess),
            None => {
                let worst = self.episodes.iter().map(Episode::get_decayed_excess).max().unwrap_or_default();
                let max_excess = (FIRST_EXCESS + worst * 2).min(MAX_EXCESS);
                self.episodes.push_front(Episode { started_at: now, excess, max_excess, age: Duration::ZERO });
            }
        }
        self.episodes.truncate(MAX_EPISODE_COUNT);
    }

    /// Uses the second worst episode, so that a single pause or outage does not delay the next failover.
    pub fn update_margin(&mut self, now: Instant, has_active_leader: bool) {
        let updated_at = std::mem::replace(&mut self.updated_at, now);
        for episode in &mut self.episodes {
            let elapsed = now - updated_at.max(episode.started_at);
            episode.age += if has_active_leader { elapsed } else { elapsed / LEADERLESS_AGE_DIVISOR };
        }
        if has_active_leader {
            self.candidate_count = 0;
        }
        while self.episodes.pop_back_if(|episode| episode.get_decayed_excess().is_zero()).is_some() {}
        let (mut worst, mut second_worst) = (Duration::ZERO, Duration::ZERO);
        for excess in self.episodes.iter().map(Episode::get_decayed_excess) {
            (worst, second_worst) = (worst.max(excess), second_worst.max(worst.min(excess)));
        }
        self.margin = (second_worst * MARGIN_FACTOR).min(MAX_MARGIN);
    }

    /// The time to add to a timeout.
    pub fn get_margin(&self) -> Duration {
        self.margin
    }

    pub fn record_leader_change(&mut self, now: Instant) {
        self.changes.push_front(now);
        self.changes.truncate(ORDINARY_CHANGE_COUNT + MAX_DOUBLINGS);
        self.candidate_count = self.candidate_count.saturating_add(1);
    }

    /// By how much to stretch the tolerated silence of a leader after frequent changes.
    pub fn get_silence_factor(&self, now: Instant) -> u32 {
        let recent_count = self.changes.iter().take_while(|changed_at| now - **changed_at < CHANGE_WINDOW).count();
        1 << recent_count.saturating_sub(ORDINARY_CHANGE_COUNT)
    }

    /// By how much to stretch a candidate's wait for the store after others have failed in a row.
    pub fn get_candidate_factor(&self) -> u32 {
        1 << self.candidate_count.saturating_sub(1).min(MAX_DOUBLINGS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_margin_ms(delays_ms: &[(u64, u64)], time_ms: u64) -> u128 {
        let mut timeouts = Timeouts::default();
        for &(end_ms, delay_ms) in delays_ms {
            timeouts.record_delay(Instant(end_ms * 1000), Duration::from_millis(delay_ms));
        }
        timeouts.update_margin(Instant(time_ms * 1000), true);
        timeouts.get_margin().as_millis()
    }

    #[test]
    fn ordinary_delays_and_one_outage_add_no_margin() {
        assert_eq!(get_margin_ms(&[(0, 75), (400, 75), (800, 75)], 800), 0);
        assert_eq!(get_margin_ms(&[(0, 10_000), (50, 9000), (100, 500)], 100), 0);
    }

    #[test]
    fn repeated_delays_add_a_bounded_margin_that_decays() {
        let delays_ms = [(0, 275), (400, 1000), (800, 100)];
        assert_eq!([800, 2000, 4000, 30_000].map(|time_ms| get_margin_ms(&delays_ms, time_ms)), [600, 300, 150, 0]);
        let long_delays_ms = [0, 400, 800, 1200].map(|end_ms| (end_ms, 60_000));
        assert_eq!([2, 3, 4].map(|count| get_margin_ms(&long_delays_ms[..count], 1200)), [600, 1800, 3000]);
    }

    #[test]
    fn factors_double_with_each_further_change_and_recover() {
        let mut timeouts = Timeouts::default();
        let factors = [1, 2, 3, 4, 5].map(|second| {
            let now = Instant(0) + Duration::from_secs(second);
            timeouts.record_leader_change(now);
            (timeouts.get_silence_factor(now), timeouts.get_candidate_factor())
        });
        assert_eq!(factors, [(1, 1), (1, 2), (2, 4), (4, 4), (4, 4)]);
        timeouts.update_margin(Instant(0) + Duration::from_secs(6), true);
        assert_eq!(timeouts.get_candidate_factor(), 1);
        assert_eq!(timeouts.get_silence_factor(Instant(0) + Duration::from_secs(30)), 1);
    }
}
