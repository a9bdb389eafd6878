//! Measures whether most of the leader's GETs of tables, or most of its PUTs, are slow.
//!
//! One answer ends a failure, and the store timeout follows the leader's own latency. So neither shows a leader whose
//! requests mostly stall, or slow down gradually. A round of probes with a fixed timeout does.

use std::collections::BTreeMap;

use slotdb_format::ids::NodeId;
use slotdb_format::log::LogCursor;
use slotdb_format::time::Instant;

use crate::effects::Effects;
use crate::operation::{LeaderTag, Operation};
use crate::probes::ProbeKind;
use crate::store_access::get_latency_round_duration;
use crate::timeouts::Timeouts;

/// If all nodes have the same share of slow requests, half of this many are slow for the leader and none of as many
/// for a follower with a probability below one in a million.
const ROUND_PROBE_COUNT: usize = 32;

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
pub(super) struct LatencyWatch(BTreeMap<ProbeKind, LatencyRound>);

impl LatencyWatch {
    pub fn is_slow(&self) -> bool {
        self.0.values().any(|round| round.was_previous_round_slow && round.is_mostly_unanswered())
    }

    pub fn record_response(&mut self, kind: ProbeKind, round_started_at: Instant) {
        if let Some(round) = self.0.get_mut(&kind).filter(|round| round.started_at == round_started_at) {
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
        let end = self.0.get(&kind).map(|round| round.started_at + get_latency_round_duration(timeouts));
        if end.is_some_and(|end| !effects.poll_deadline(now, end)) {
            return;
        }
        let was_previous_round_slow = self.0.remove(&kind).is_some_and(|round| round.is_mostly_unanswered());
        if is_suspected || was_previous_round_slow {
            self.0.insert(kind, LatencyRound { started_at: now, response_count: 0, was_previous_round_slow });
            let create_operation = || Operation::Lead(LeaderTag::ProbeLatency { kind, round_started_at: now });
            for _ in 0..ROUND_PROBE_COUNT {
                effects.start_probe(kind, node_id, cursor, create_operation);
            }
        }
    }
}
