//! How long messages queue between the leader and its followers.
//!
//! A ping reports the follower's position. The time since the leader committed the next batch is a lower
//! bound of the round trip, and the time since it committed the reported one is an upper bound. The
//! queueing delay is the lower bound minus the shortest upper bound, so distance does not count.

use std::collections::VecDeque;
use std::time::Duration;

use slotdb_format::ids::Position;
use slotdb_format::time::Instant;

/// About 2 s of a busy log.
const MAX_COMMIT_COUNT: usize = 512;

/// The end of each recent commit, and its time.
#[derive(Default)]
pub(super) struct CommitTimes(VecDeque<(Position, Instant)>);

impl CommitTimes {
    /// `position` is above that of the previous call.
    pub fn record_commit(&mut self, now: Instant, position: Position) {
        self.0.push_back((position, now));
        self.0.drain(..self.0.len().saturating_sub(MAX_COMMIT_COUNT));
    }
}

#[derive(Default)]
pub(super) struct LinkDelay {
    shortest_round_trip: Option<Duration>,
    /// The two latest samples. One alone can be late because a process was briefly not scheduled.
    samples: [Duration; 2],
}

impl LinkDelay {
    pub fn get_delay(&self) -> Duration {
        self.samples[0].min(self.samples[1])
    }

    pub fn record_position(&mut self, now: Instant, reported: Position, commits: &CommitTimes) {
        let next_index = commits.0.partition_point(|(position, _)| *position <= reported);
        let get_age = |index: usize| commits.0.get(index).map(|(_, committed_at)| now - *committed_at);
        let upper_bound = next_index.checked_sub(1).and_then(get_age);
        self.shortest_round_trip = self.shortest_round_trip.into_iter().chain(upper_bound).min();
        // A follower that has yet to reach this leader's first commit has no upper bound, and the longest queue.
        let sample = get_age(next_index).map(|age| age.saturating_sub(self.shortest_round_trip.unwrap_or_default()));
        self.samples = [sample.unwrap_or_default(), self.samples[0]];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queueing_counts_and_distance_does_not() {
        let (mut commits, mut link) = (CommitTimes::default(), LinkDelay::default());
        let mut now_ms = 0;
        // One position commits in each millisecond, so a follower that is `lag_ms` behind reports that much less.
        let delays_ms = [80, 80, 80, 140, 80, 140, 140, 80].map(|lag_ms| {
            for _ in 0..100 {
                now_ms += 1;
                commits.record_commit(Instant(now_ms * 1000), Position(now_ms));
            }
            link.record_position(Instant(now_ms * 1000), Position(now_ms - lag_ms), &commits);
            link.get_delay().as_millis()
        });
        assert_eq!(delays_ms, [0, 0, 0, 0, 0, 0, 59, 0]);
    }

    #[test]
    fn follower_that_lacks_the_first_commit_has_its_age_as_the_delay() {
        let (mut commits, mut link) = (CommitTimes::default(), LinkDelay::default());
        commits.record_commit(Instant(0), Position(1000));
        for time_ms in [300, 350] {
            link.record_position(Instant(time_ms * 1000), Position(10), &commits);
        }
        assert_eq!(link.get_delay().as_millis(), 300);
    }

    #[test]
    fn idle_log_has_no_delay() {
        let (mut commits, mut link) = (CommitTimes::default(), LinkDelay::default());
        commits.record_commit(Instant(0), Position(1));
        for second in 0..3 {
            link.record_position(Instant(second * 1_000_000), Position(1), &commits);
        }
        assert_eq!(link.get_delay(), Duration::ZERO);
    }
}
