//! The rule for when inserts take the direct path.
//!
//! | Route | Takes it while |
//! |---|---|
//! | `direct` | folds are timely |
//! | `auto` | folds are timely, and the leader is unreachable, or unresponsive without being backlogged |
//!
//! A leader is backlogged if submissions have queued or a recent insert was answered late. One that fails
//! was answering on time until then. Folds are timely while no acknowledged row is overdue, the state is
//! fresh, no recent verdict of a reachable leader took half of `max_fold_delay`, and a failed leader would
//! be replaced in time.

use std::collections::VecDeque;
use std::time::Duration;

use slotdb_format::ids::IntentId;
use slotdb_format::model::Route;
use slotdb_format::time::Instant;

use super::ingress::LeaderHealth;

/// How long one late verdict shows a backlog.
const BACKLOG_DURATION: Duration = Duration::from_secs(2);

pub(super) struct DirectPath {
    max_fold_delay: Duration,
    /// Acknowledged inserts, oldest first, with the time of each acknowledgement.
    unfolded: VecDeque<(Instant, IntentId)>,
    is_fold_timely: bool,
    is_leader_bypassed: bool,
    is_leader_unreachable: bool,
    /// The earliest sending time among the small inserts answered since `update_state` last ran.
    earliest_answered: Option<Instant>,
    backlogged_until: Instant,
    /// The same for a verdict so late that a fold would be too.
    fold_late_until: Instant,
    /// By how much the cluster's slowness delays the replacement of a failed leader.
    pub timeout_margin: Duration,
}

impl DirectPath {
    pub fn new(max_fold_delay: Duration) -> Self {
        Self {
            max_fold_delay,
            unfolded: VecDeque::new(),
            is_fold_timely: false,
            is_leader_bypassed: false,
            is_leader_unreachable: false,
            earliest_answered: None,
            backlogged_until: Instant(0),
            fold_late_until: Instant(0),
            timeout_margin: Duration::ZERO,
        }
    }

    pub fn is_open(&self, route: Route) -> bool {
        match route {
            Route::Direct => self.is_fold_timely,
            Route::Auto => self.is_fold_timely && self.is_leader_bypassed,
            Route::Log => false,
        }
    }

    /// Whether an insert that has landed in the inbox, `age` after it arrived, may still be acknowledged.
    /// One that has waited long for the leader as well would wait as long again to be folded.
    pub fn may_acknowledge(&self, route: Route, age: Duration) -> bool {
        self.is_fold_timely && (route == Route::Direct || self.is_leader_unreachable || age < self.max_fold_delay / 2)
    }

    pub fn record_answer(&mut self, sent_at: Instant) {
        self.earliest_answered = Some(self.earliest_answered.map_or(sent_at, |earliest| earliest.min(sent_at)));
    }

    pub fn record_acknowledgement(&mut self, now: Instant, intent_id: IntentId) {
        self.unfolded.push_back((now, intent_id));
    }

    /// `staleness` is that of the node's state. An acknowledged insert is pending until it is folded.
    pub fn update_state(
        &mut self,
        now: Instant,
        health: LeaderHealth,
        staleness: Option<Duration>,
        has_backlog: bool,
        is_pending: impl Fn(&IntentId) -> bool,
    ) {
        while self.unfolded.pop_front_if(|(_, intent_id)| !is_pending(intent_id)).is_some() {}
        let latency = now - self.earliest_answered.take().unwrap_or(now);
        if latency >= self.max_fold_delay / 3 {
            self.backlogged_until = now + BACKLOG_DURATION;
        }
        self.is_leader_unreachable = health == LeaderHealth::Unreachable;
        if latency >= self.max_fold_delay / 2 && !self.is_leader_unreachable {
            self.fold_late_until = now + BACKLOG_DURATION;
        }
        self.is_fold_timely = self.unfolded.front().is_none_or(|(stored_at, _)| now - *stored_at < self.max_fold_delay)
            && staleness.is_some_and(|staleness| staleness < self.max_fold_delay)
            && now >= self.fold_late_until
            && self.timeout_margin <= self.max_fold_delay * 3 / 8;
        self.is_leader_bypassed = match health {
            LeaderHealth::Responsive => false,
            // A leader that is merely behind would get every insert twice, and fold them too late.
            LeaderHealth::Unresponsive => !has_backlog && now >= self.backlogged_until,
            LeaderHealth::Unreachable => true,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotdb_format::ids::{Sequence, WriterId};

    const MAX_FOLD_DELAY: Duration = Duration::from_millis(800);
    const FRESH: Option<Duration> = Some(Duration::ZERO);

    fn list_open_routes(path: &DirectPath) -> Vec<Route> {
        [Route::Direct, Route::Auto, Route::Log].into_iter().filter(|route| path.is_open(*route)).collect()
    }

    #[test]
    fn auto_bypasses_only_a_leader_that_is_not_merely_behind() {
        let mut path = DirectPath::new(MAX_FOLD_DELAY);
        for (health, has_backlog, expected) in [
            (LeaderHealth::Responsive, false, vec![Route::Direct]),
            (LeaderHealth::Unresponsive, false, vec![Route::Direct, Route::Auto]),
            (LeaderHealth::Unresponsive, true, vec![Route::Direct]),
            (LeaderHealth::Unreachable, true, vec![Route::Direct, Route::Auto]),
        ] {
            path.update_state(Instant(0), health, FRESH, has_backlog, |_| true);
            assert_eq!(list_open_routes(&path), expected, "{health:?} with has_backlog {has_backlog}");
        }
    }

    #[test]
    fn leader_whose_verdicts_are_late_is_not_bypassed() {
        let (mut path, late) = (DirectPath::new(MAX_FOLD_DELAY), Instant(0) + MAX_FOLD_DELAY / 2);
        path.record_answer(Instant(0));
        path.update_state(Instant(0) + MAX_FOLD_DELAY * 3 / 8, LeaderHealth::Unresponsive, FRESH, false, |_| true);
        assert_eq!(list_open_routes(&path), [Route::Direct]);
        path.record_answer(Instant(0));
        path.update_state(late, LeaderHealth::Responsive, FRESH, false, |_| true);
        assert_eq!(list_open_routes(&path), []);
        path.update_state(late + BACKLOG_DURATION, LeaderHealth::Unresponsive, FRESH, false, |_| true);
        assert_eq!(list_open_routes(&path), [Route::Direct, Route::Auto]);
        assert!(path.may_acknowledge(Route::Auto, MAX_FOLD_DELAY / 4));
        assert!(!path.may_acknowledge(Route::Auto, MAX_FOLD_DELAY / 2));
    }

    #[test]
    fn slow_failure_detection_closes_every_route() {
        let mut path = DirectPath::new(MAX_FOLD_DELAY);
        for (margin_ms, expected) in [(300, vec![Route::Direct, Route::Auto]), (301, vec![])] {
            path.timeout_margin = Duration::from_millis(margin_ms);
            path.update_state(Instant(0), LeaderHealth::Unreachable, FRESH, false, |_| true);
            assert_eq!(list_open_routes(&path), expected, "margin_ms is {margin_ms}");
        }
    }

    #[test]
    fn late_fold_or_stale_state_closes_every_route() {
        let (mut path, late) = (DirectPath::new(MAX_FOLD_DELAY), Instant(0) + MAX_FOLD_DELAY);
        path.record_acknowledgement(Instant(0), IntentId { writer_id: WriterId(1), sequence: Sequence(0) });
        path.update_state(late, LeaderHealth::Unreachable, FRESH, false, |_| true);
        assert_eq!(list_open_routes(&path), []);
        path.update_state(late, LeaderHealth::Unreachable, Some(MAX_FOLD_DELAY), false, |_| false);
        assert_eq!(list_open_routes(&path), []);
        path.update_state(late, LeaderHealth::Unreachable, FRESH, false, |_| false);
        assert_eq!(list_open_routes(&path), [Route::Direct, Route::Auto]);
    }
}
