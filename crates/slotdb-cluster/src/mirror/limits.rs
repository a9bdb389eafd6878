//! How the mirror limits what a replica may give up, and what it may count as current.
use slotdb_format::ids::{DatabaseId, Position};
use slotdb_format::model::MirrorSetting;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Instant;

use crate::replica::Replica;

#[derive(Default)]
pub(crate) struct MirrorLimits {
    /// The replica's own.
    pub database_id: DatabaseId,
    /// As in [`crate::Output::WriteCheckpoint`].
    pub pinned_position: Option<Position>,
    /// As in [`slotdb_format::wire::MirrorProgress`].
    pub current_at: Option<Instant>,
}

impl Replica {
    /// As of the applied log.
    pub fn find_mirror(&self) -> Option<&MirrorSetting> {
        self.state.get_catalog().find_mirror(self.mirror.database_id)
    }

    pub fn is_mirror_awaited(&self) -> bool {
        self.find_mirror().is_some_and(MirrorSetting::is_awaited)
    }

    /// Limits `current_at`, at which no other leader had this log, to a time at which no promoted mirror had replaced it.
    pub fn limit_proof(&self, current_at: Option<Instant>) -> Option<Instant> {
        match self.is_mirror_awaited() && !is_planted(PlantedBug::ReadWithoutMirrorProof) {
            true => current_at.min(self.mirror.current_at),
            false => current_at,
        }
    }
}
