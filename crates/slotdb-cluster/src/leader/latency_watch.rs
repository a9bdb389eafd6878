//! Measures whether most of the leader's GETs of tables, or most of its PUTs, are slow.
//!
//! One answer ends a failure, and the store timeout follows the leader's own latency. So neither shows a leader whose
//! requests mostly stall, or slow down gradually. A round of probes with a fixed timeout does.

use std::collections::BTreeMap;
use std::time::Duration;

use slotdb_format::ids::NodeId;
use slotdb_format::log::LogCursor;
use slotdb_format::time::Instant;

use crate::election::probes::ProbeKind;
use crate::election::store_access::{SLOW_REQUEST_LATENCY, get_latency_round_duration};
use crate::election::timeouts::Timeouts;
use crate::node::effects::Effects;
use crate::node::operation::{LeaderTag, Operation};

/// If all nodes have the same share of slow requests, half of this many are slow for the leader and none of as many
/// for a follower with a probability below one in a million.
const ROUND_PROBE_COUNT: usize = 32;
/// The default request timeout. By this time after a takeover, none of its requests is still in a queue.
const TAKEOVER_DRAIN_DURATION: Duration = SLOW_REQUEST_LATENCY.saturating_mul(2);
/// The interval after a round of PUTs that was not slow. Without it the probes can sustain a queue, and with it the
/// store timeout that triggers them.
const PUT_ROUND_INTERVAL: Duration = SLOW_REQUEST_LATENCY.saturating_mul(3);

struct LatencyRound {
    started_at: Instant,
    /// Includes errors, which [`super::store_watch`] judges.
    response_count: usize,
    was_previous_round_slow: bool,
}

impl LatencyRound {
    fn is_mostly_unanswered(&self) -> bool {
        self.response_count <= ROUND_PROBE_COUNT / 2
    }
}

#[derive(Default)]
pub(super) struct LatencyWatch {
    rounds: BTreeMap<ProbeKind, LatencyRound>,
    suspended_until: Instant,
    next_put_round_at: Instant,
}

impl LatencyWatch {
    /// Call it while the takeover runs. A successor would have the same queue of fences, which its probes do not show.
    pub fn record_takeover(&mut self, now: Instant) {
        self.rounds.clear();
        self.suspended_until = now + TAKEOVER_DRAIN_DURATION;
    }

    pub fn is_slow(&self) -> bool {
        self.rounds.values().any(|round| round.was_previous_round_slow && round.is_mostly_unanswered())
    }

    pub fn record_response(&mut self, kind: ProbeKind, round_started_at: Instant) {
        if let Some(round) = self.rounds.get_mut(&kind).filter(|round| round.started_at == round_started_at) {
            round.response_count += 1;
        }
    }

    /// Sends rounds of `kind` while `is_suspected` is set or the last round was slow.
    pub fn run_due_work(
        &mut self,
        now: Instant,
        (kind, is_suspected): (ProbeKind, bool),
        (node_id, cursor): (NodeId, &LogCursor),
        timeouts: &Timeouts,
        effects: &mut Effects,
    ) {
        let end = self.rounds.get(&kind).map(|round| round.started_at + get_latency_round_duration(timeouts));
        if end.is_some_and(|end| !effects.poll_deadline(now, end)) {
            return;
        }
        let was_previous_round_slow = self.rounds.remove(&kind).is_some_and(|round| round.is_mostly_unanswered());
        let is_put = kind == ProbeKind::EmptyPut;
        if is_put && end.is_some() && !was_previous_round_slow {
            self.next_put_round_at = now + PUT_ROUND_INTERVAL;
        }
        let is_suspended = now < self.suspended_until || (is_put && now < self.next_put_round_at);
        if (is_suspected && !is_suspended) || was_previous_round_slow {
            self.rounds.insert(kind, LatencyRound { started_at: now, response_count: 0, was_previous_round_slow });
            let create_operation = || Operation::Lead(LeaderTag::ProbeLatency { kind, round_started_at: now });
            for _ in 0..ROUND_PROBE_COUNT {
                effects.start_probe(kind, node_id, cursor, create_operation);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the start times in ms of the rounds of PUTs during 10 s of suspicion. Every probe is answered at once.
    fn list_round_times_ms(watch: &mut LatencyWatch) -> Vec<u64> {
        let (kind, cursor, timeouts) = (ProbeKind::EmptyPut, LogCursor::default(), Timeouts::new(Instant(0)));
        let starts_round = |time_ms: &u64| {
            let (now, mut effects) = (Instant(0) + Duration::from_millis(*time_ms), Effects::default());
            watch.run_due_work(now, (kind, true), (NodeId(1), &cursor), &timeouts, &mut effects);
            effects.outputs.iter().for_each(|_| watch.record_response(kind, now));
            !effects.outputs.is_empty()
        };
        (0..10_000).step_by(100).filter(starts_round).collect()
    }

    #[test]
    fn no_round_starts_while_requests_of_the_takeover_may_be_queued() {
        let mut watch = LatencyWatch::default();
        watch.record_takeover(Instant(0));
        assert_eq!(list_round_times_ms(&mut watch)[0], 3000);
    }

    #[test]
    fn fast_round_of_puts_delays_the_next_round() {
        assert_eq!(list_round_times_ms(&mut LatencyWatch::default()).len(), 2);
    }
}
