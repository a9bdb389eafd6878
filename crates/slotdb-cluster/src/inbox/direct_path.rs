//! Decides whether a node may acknowledge inserts on route `direct` before their verdicts.
//!
//! The path is open while folds are timely: no acknowledged row is overdue, the state is fresh, no recent verdict
//! of a reachable leader took half of the fold delay limit, and a failed leader would be replaced in time. The limit is
//! `max_fold_delay`, or more on a store so slow that every fold would exceed it.

use std::collections::VecDeque;
use std::time::Duration;

use slotdb_format::ids::IntentId;
use slotdb_format::latency::LatencyEstimator;
use slotdb_format::time::Instant;

/// A verdict takes two PUTs. Half of this many typical ones covers both at their 99th percentile.
const PUT_LATENCIES_PER_FOLD: u32 = 12;

pub(crate) struct DirectPath {
    max_fold_delay: Duration,
    /// Acknowledged inserts, oldest first, with the time of each acknowledgement.
    unfolded: VecDeque<(Instant, IntentId)>,
    is_open: bool,
    /// The earliest arrival time among the small inserts answered since `update_state` last ran.
    earliest_answered: Option<Instant>,
    /// Until this time, a recent verdict was so late that a fold would be too.
    fold_late_until: Instant,
    /// By how much the cluster's slowness delays the replacement of a failed leader.
    pub detection_delay: Duration,
}

impl DirectPath {
    pub fn new(max_fold_delay: Duration) -> Self {
        Self {
            max_fold_delay,
            unfolded: VecDeque::new(),
            is_open: false,
            earliest_answered: None,
            fold_late_until: Instant(0),
            detection_delay: Duration::ZERO,
        }
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn record_answer(&mut self, received_at: Instant) {
        self.earliest_answered = Some(self.earliest_answered.map_or(received_at, |earliest| earliest.min(received_at)));
    }

    pub fn record_acknowledgement(&mut self, now: Instant, intent_id: IntentId) {
        self.unfolded.push_back((now, intent_id));
    }

    /// `staleness` is that of the node's state. An acknowledged insert is pending until it is folded.
    pub fn update_state(
        &mut self,
        now: Instant,
        is_leader_unreachable: bool,
        staleness: Option<Duration>,
        put_latency: &LatencyEstimator,
        is_pending: impl Fn(&IntentId) -> bool,
    ) {
        while self.unfolded.pop_front_if(|(_, intent_id)| !is_pending(intent_id)).is_some() {}
        let latency = now - self.earliest_answered.take().unwrap_or(now);
        let delay_limit = self.max_fold_delay.max(put_latency.get_typical() * PUT_LATENCIES_PER_FOLD);
        if latency >= delay_limit / 2 && !is_leader_unreachable {
            self.fold_late_until = now + delay_limit * 5 / 2;
        }
        self.is_open = self.unfolded.front().is_none_or(|(stored_at, _)| now - *stored_at < delay_limit)
            && staleness.is_some_and(|staleness| staleness < delay_limit)
            && now >= self.fold_late_until
            && self.detection_delay <= delay_limit * 3 / 8;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotdb_format::ids::{Sequence, WriterId};

    const MAX_FOLD_DELAY: Duration = Duration::from_millis(800);
    const FRESH: Option<Duration> = Some(Duration::ZERO);

    fn create_estimator(latency_ms: u64) -> LatencyEstimator {
        LatencyEstimator::new(Duration::from_millis(latency_ms))
    }

    #[test]
    fn usual_verdicts_of_a_slow_store_leave_the_path_open() {
        for (latency_ms, expected) in [(1799, true), (1800, false)] {
            let (mut path, now) = (DirectPath::new(MAX_FOLD_DELAY), Instant(0) + Duration::from_millis(latency_ms));
            path.record_answer(Instant(0));
            path.update_state(now, false, Some(Duration::from_secs(1)), &create_estimator(300), |_| true);
            assert_eq!(path.is_open(), expected, "latency_ms is {latency_ms}");
        }
    }

    #[test]
    fn late_verdict_of_a_reachable_leader_closes_the_path() {
        for (latency_ms, is_leader_unreachable, expected) in
            [(399, false, true), (400, false, false), (400, true, true)]
        {
            let (mut path, now) = (DirectPath::new(MAX_FOLD_DELAY), Instant(0) + Duration::from_millis(latency_ms));
            path.record_answer(Instant(0));
            path.update_state(now, is_leader_unreachable, FRESH, &create_estimator(55), |_| true);
            assert_eq!(path.is_open(), expected, "latency_ms is {latency_ms}");
            path.update_state(
                now + Duration::from_secs(2),
                is_leader_unreachable,
                FRESH,
                &create_estimator(55),
                |_| true,
            );
            assert!(path.is_open());
        }
    }

    #[test]
    fn slow_failure_detection_closes_the_path() {
        let mut path = DirectPath::new(MAX_FOLD_DELAY);
        for (delay_ms, expected) in [(300, true), (301, false)] {
            path.detection_delay = Duration::from_millis(delay_ms);
            path.update_state(Instant(0), true, FRESH, &create_estimator(55), |_| true);
            assert_eq!(path.is_open(), expected, "delay_ms is {delay_ms}");
        }
    }

    #[test]
    fn late_fold_or_stale_state_closes_the_path() {
        let (mut path, late) = (DirectPath::new(MAX_FOLD_DELAY), Instant(0) + MAX_FOLD_DELAY);
        path.record_acknowledgement(Instant(0), IntentId { writer_id: WriterId(1), sequence: Sequence(0) });
        path.update_state(late, true, FRESH, &create_estimator(55), |_| true);
        assert!(!path.is_open());
        path.update_state(late, true, Some(MAX_FOLD_DELAY), &create_estimator(55), |_| false);
        assert!(!path.is_open());
        path.update_state(late, true, FRESH, &create_estimator(55), |_| false);
        assert!(path.is_open());
    }
}
