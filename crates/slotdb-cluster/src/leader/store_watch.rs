//! Measures how long the store has answered none of the leader's requests.
//!
//! A slow PUT does not show that the leader has lost the store, so it sends small GETs beside one.
//! Its followers compare the result with their own access. See `journal/failover.md`.

use std::time::Duration;

use slotdb_format::store::{ObjectName, StoreRequest, StoreResponse};
use slotdb_format::time::Instant;

use super::LeaderTag;
use crate::effects::{Effects, Operation};
use crate::store_silence::StoreSilence;

const FIRST_PROBE_DELAY: Duration = Duration::from_millis(40);
const PROBE_INTERVAL: Duration = Duration::from_millis(25);
/// The interval grows to this during an outage.
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct StoreWatch {
    silence: StoreSilence,
    next_probe_at: Instant,
}

impl StoreWatch {
    pub fn get_silence(&self, now: Instant) -> Duration {
        self.silence.get_duration(now)
    }

    pub fn record_request(&mut self, now: Instant) {
        if !self.silence.is_waiting() {
            self.next_probe_at = now + FIRST_PROBE_DELAY;
        }
        self.silence.record_request(now);
    }

    /// Returns the silence that the response has ended.
    pub fn record_response(&mut self, now: Instant, response: &StoreResponse) -> Duration {
        self.silence.record_response(now, response)
    }

    pub fn run_due_work(&mut self, now: Instant, effects: &mut Effects) {
        if self.silence.is_waiting() && effects.is_due(now, self.next_probe_at) {
            self.next_probe_at = now + (self.get_silence(now) / 16).clamp(PROBE_INTERVAL, MAX_PROBE_INTERVAL);
            effects.start_store_request(Operation::Lead(LeaderTag::ProbeStore), StoreRequest::Get(ObjectName::Floor));
        }
    }
}
