//! Whether a node of a primary with a mirror may answer clients.
//!
//! A region that was lost for long enough to be replaced has a gap in its proofs of being current. After a gap, and
//! after its start, a node must hear of the witness before it serves. Without a gap it needs no witness, so an outage
//! of the mirror stops nothing.
//!
//! With a witness in a third bucket, proofs extend a read of either witness only to [`WITNESS_LEASE`]. A promoter that
//! cannot seal the log waits that out.
use std::time::Duration;

use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::stored::lease::RENEWAL_INTERVAL;
use slotdb_format::stored::witness::WITNESS_LEASE;
use slotdb_format::time::Instant;

pub(crate) const MAX_PROOF_GAP: Duration = RENEWAL_INTERVAL.saturating_mul(2);

#[derive(Default)]
pub(crate) struct Clearance {
    /// The end of a chain of proofs without a gap, which starts at a read of the witness or before the mirror.
    cleared_at: Option<Instant>,
    /// The latest time at which this node has found no promotion, or a state whose mirror has no lease.
    renewed_at: Option<Instant>,
}

impl Clearance {
    /// At `instant`, the database had no promoted mirror.
    pub fn record_clearance(&mut self, instant: Instant) {
        self.renewed_at = self.renewed_at.max(Some(instant));
        self.extend_clearance(instant);
    }

    /// Renews no lease. It suits the leader's clearance, which proofs may have extended.
    pub fn extend_clearance(&mut self, instant: Instant) {
        self.cleared_at = self.cleared_at.max(Some(instant));
    }

    /// The node's state was current at `current_at`. `has_lease` is as of that state.
    pub fn record_proof(&mut self, current_at: Instant, has_lease: bool) {
        if !self.is_cleared(current_at) {
            return;
        }
        match (has_lease, self.renewed_at) {
            (false, _) => self.record_clearance(current_at),
            (true, Some(renewed_at)) => {
                self.extend_clearance(current_at.min(renewed_at + (WITNESS_LEASE - MAX_PROOF_GAP)))
            }
            (true, None) => {}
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

#[cfg(test)]
mod tests {
    use super::*;

    const START: Instant = Instant(60_000_000);

    /// Records a proof every 100 ms, and returns the time after `START` at which `clearance` ends, up to a minute.
    fn measure_duration(mut clearance: Clearance, has_lease: bool) -> Option<Duration> {
        (1..600).map(|count| Duration::from_millis(100) * count).find(|duration| {
            clearance.record_proof(START + *duration, has_lease);
            !clearance.is_cleared(START + *duration)
        })
    }

    #[test]
    fn proofs_extend_a_read_of_the_witness_only_to_the_end_of_its_lease() {
        for (has_lease, expected) in [(true, Some(WITNESS_LEASE)), (false, None)] {
            let mut clearance = Clearance::default();
            clearance.record_clearance(START);
            assert_eq!(measure_duration(clearance, has_lease), expected);
        }
    }

    #[test]
    fn clearance_of_the_leader_starts_no_lease() {
        let mut clearance = Clearance::default();
        clearance.extend_clearance(START);
        assert!(measure_duration(clearance, true).is_some_and(|duration| duration <= MAX_PROOF_GAP));
    }
}
