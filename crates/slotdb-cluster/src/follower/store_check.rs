//! A follower's test of its own access to the store, while its leader reports that it has none.
//!
//! It sends rounds of probes, one round after another. One failure restarts the test, so a store that fails for every
//! node deposes no leader.

use std::time::Duration;

use slotdb_format::ids::NodeId;
use slotdb_format::store::StoreResponse;
use slotdb_format::time::Instant;

use crate::effects::Effects;
use crate::operation::Operation;
use crate::store_access::create_probe;

/// A round waits for its slowest probe, while the leader needs only one answer.
const ROUND_PROBE_COUNT: usize = 8;

pub(super) struct StoreCheck {
    /// The start of the current round, and its unanswered probes.
    round: Option<(Instant, usize)>,
    /// The current round is abandoned at this time. Without one, the next round starts then.
    due_at: Instant,
    /// The end of the first round, and of the latest, since the last failure.
    working_period: Option<(Instant, Instant)>,
}

impl StoreCheck {
    pub fn new(start_at: Instant) -> Self {
        Self { round: None, due_at: start_at, working_period: None }
    }

    /// For how long every probe has been answered, up to `time`.
    pub fn get_working_duration(&self, time: Instant) -> Duration {
        self.working_period.map_or(Duration::ZERO, |(first_end, last_end)| last_end.min(time) - first_end)
    }

    /// `round_timeout` is also the delay from a round's start to the next if it fails.
    pub fn run_due_work(&mut self, now: Instant, node_id: NodeId, round_timeout: Duration, effects: &mut Effects) {
        if !effects.poll_deadline(now, self.due_at) {
            return;
        }
        if self.round.replace((now, ROUND_PROBE_COUNT)).is_some() {
            self.working_period = None;
        }
        self.due_at = now + round_timeout;
        for _ in 0..ROUND_PROBE_COUNT {
            let request = create_probe(node_id, effects.allocate_operation_id().0);
            effects.start_store_request(Operation::CheckStore { round_started_at: now }, request);
        }
    }

    pub fn handle_response(&mut self, now: Instant, round_started_at: Instant, response: &StoreResponse) {
        let Some((_, unanswered_count)) = self.round.as_mut().filter(|(started_at, _)| *started_at == round_started_at)
        else {
            return;
        };
        *unanswered_count -= 1;
        if *response == StoreResponse::Failed {
            (self.round, self.working_period) = (None, None);
        } else if *unanswered_count == 0 {
            let first_end = self.working_period.map_or(now, |(first_end, _)| first_end);
            (self.round, self.due_at, self.working_period) = (None, now, Some((first_end, now)));
        }
    }
}
