//! Whether a node of a primary with a mirror may answer clients.
//!
//! A region that was lost for long enough to be replaced has a gap in its proofs of being current. After a gap, and
//! after its start, a node must hear of the witness before it serves. Without a gap it needs no witness, so an outage
//! of the mirror stops nothing.
use std::time::Duration;

use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::stored::lease::RENEWAL_INTERVAL;
use slotdb_format::time::Instant;

pub(crate) const MAX_PROOF_GAP: Duration = RENEWAL_INTERVAL.saturating_mul(2);

#[derive(Default)]
pub(crate) struct Clearance {
    /// The end of a chain of proofs without a gap, which starts at a read of the witness or before the mirror.
    cleared_at: Option<Instant>,
}

impl Clearance {
    /// At `instant`, the database had no promoted mirror, or its leader was cleared.
    pub fn record_clearance(&mut self, instant: Instant) {
        self.cleared_at = self.cleared_at.max(Some(instant));
    }

    /// The node's state was current at `current_at`.
    pub fn record_proof(&mut self, current_at: Instant) {
        if self.is_cleared(current_at) {
            self.record_clearance(current_at);
        }
    }

    pub fn get_cleared_time(&self) -> Option<Instant> {
        self.cleared_at
    }

    pub fn is_cleared(&self, now: Instant) -> bool {
        self.cleared_at.is_some_and(|cleared_at| now - cleared_at < MAX_PROOF_GAP)
            || is_planted(PlantedBug::ServeBeforeWitnessRead)
    }
}
