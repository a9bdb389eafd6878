//! The roles of the claims. The processes of a `System` claim only in mode `Async`, so the model keeps each claim's role
//! in a table by epoch id. A claim is void unless it names the live epoch, so it suffices that its sender checks that epoch.

use slotdb_format::log::{EpochMode, EpochRole};

use super::bounds::{MirrorBounds, MirrorBug};

/// What one node, or the oracle, knows of one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LogEnd {
    /// That of the last epoch that is known to be valid.
    pub role: EpochRole,
    /// The committed batches of that epoch and the earlier ones.
    pub batch_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Candidate {
    pub mode: EpochMode,
    /// What the node knew of the log when the candidacy started. Only a planted bug uses it.
    pub first_role: EpochRole,
}

impl Candidate {
    /// The role of a claim that names an epoch with the role `predecessor`, or `None` if the rules forbid it. One
    /// candidacy may send several claims, and the slots that it reads change their predecessor.
    pub fn select_role(&self, predecessor: EpochRole, bounds: &MirrorBounds) -> Option<EpochRole> {
        let checks_first = bounds.is_planted(MirrorBug::CheckFirstPredecessor);
        if checks_first { self.first_role } else { predecessor }.get_successor(self.mode)
    }
}
