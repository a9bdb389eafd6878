//! Measures how long the store has answered none of the leader's PUTs.
//!
//! A slow PUT does not show that the leader has lost the store, so it sends probes beside one. Its followers compare
//! the result with their own access; see [`crate::store_access`].

use std::time::Duration;

use slotdb_format::ids::NodeId;
use slotdb_format::store::{StoreRequest, StoreResponse};
use slotdb_format::time::Instant;

use crate::effects::Effects;
use crate::operation::{LeaderTag, Operation};
use crate::store_access::{StoreSilence, create_probe, get_probe_delay};
use crate::timeouts::Timeouts;

#[derive(Default)]
pub(super) struct StoreWatch {
    silence: StoreSilence,
    next_probe_at: Instant,
}

impl StoreWatch {
    pub fn get_silence(&self, now: Instant) -> Duration {
        self.silence.get_duration(now)
    }

    pub fn record_request(&mut self, now: Instant, request: &StoreRequest) {
        if let StoreRequest::Put { .. } = request {
            self.silence.record_request(now);
        }
    }

    /// Returns the silence that the response has ended. The answer to a read ends none.
    pub fn record_response(&mut self, now: Instant, response: &StoreResponse) -> Duration {
        match response {
            StoreResponse::Done | StoreResponse::ConditionFailed => self.silence.record_response(now, response),
            _ => Duration::ZERO,
        }
    }

    pub fn run_due_work(&mut self, now: Instant, node_id: NodeId, timeouts: &Timeouts, effects: &mut Effects) {
        let Some(started_at) = self.silence.get_start() else { return };
        if effects.poll_deadline(now, self.next_probe_at.max(started_at + get_probe_delay(timeouts))) {
            let store_timeout = timeouts.get_store_timeout();
            self.next_probe_at = now + ((now - started_at) / 16).clamp(store_timeout / 5, store_timeout);
            let request = create_probe(node_id, effects.allocate_operation_id().0);
            effects.start_store_request(Operation::Lead(LeaderTag::ProbeStore), request);
        }
    }
}
