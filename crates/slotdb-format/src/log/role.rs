//! Whether an epoch orders writes itself, or copies the log of another database.
use serde::{Deserialize, Serialize};

use super::ZonalQuorum;
use crate::planted_bugs::{PlantedBug, is_planted};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum EpochMode {
    /// The log of a primary. A batch is acknowledged once it has committed here, with or without a mirror.
    #[default]
    Async,
    /// The log of a mirror. Its batches have committed in the primary.
    Copy,
    /// Ends a mirror's log at the fork. It has no batch. Its promoter continues the log as `Async`: by a claim if
    /// the mirror was synchronous, and otherwise by a checkpoint.
    Promoting,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochRole {
    /// The number of promotions that the log has had. A mirror starts with the view of its primary.
    pub view: u32,
    pub mode: EpochMode,
}

impl EpochRole {
    /// The role of a claim in `mode` that names an epoch with this role. `None` if there may be no such claim.
    pub fn get_successor(self, mode: EpochMode) -> Option<Self> {
        match (self.mode, mode) {
            (EpochMode::Async, EpochMode::Async) | (EpochMode::Copy, EpochMode::Copy) => Some(self),
            (EpochMode::Copy, EpochMode::Promoting) => Some(Self { view: self.view + 1, mode }),
            (EpochMode::Promoting, EpochMode::Async) => Some(Self { mode, ..self }),
            (_, EpochMode::Copy) if is_planted(PlantedBug::MirrorCopyIgnoresView) => Some(Self { mode, ..self }),
            _ => None,
        }
    }
}

/// How a claim and a cursor store an epoch's zonal buckets and role. The first two variants have the encoding of
/// `Option<ZonalQuorum>`, which formats 3 and 4 store there.
#[derive(Serialize, Deserialize)]
pub(super) enum StoredEpochKind {
    Regional,
    Zonal(ZonalQuorum),
    WithRole(Option<ZonalQuorum>, EpochRole),
}

impl StoredEpochKind {
    pub fn new(zonal: Option<ZonalQuorum>, role: EpochRole) -> Self {
        if role == EpochRole::default() {
            zonal.map_or(Self::Regional, Self::Zonal)
        } else {
            Self::WithRole(zonal, role)
        }
    }

    pub fn into_parts(self) -> (Option<ZonalQuorum>, EpochRole) {
        match self {
            Self::Regional => (None, EpochRole::default()),
            Self::Zonal(quorum) => (Some(quorum), EpochRole::default()),
            Self::WithRole(zonal, role) => (zonal, role),
        }
    }
}
