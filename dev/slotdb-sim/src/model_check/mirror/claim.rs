//! The view and mode of a claim, and the rules by which a candidate chooses them.
//!
//! The real claim has no such fields, so the model keeps them in a table by epoch id. The rule for a valid claim is
//! unchanged: a claim is void unless it names the live epoch, so it suffices that its sender checks that epoch.

use slotdb_format::ids::EpochId;

use super::bounds::{MirrorBounds, MirrorBug, Mode};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Claim {
    pub view: u8,
    pub mode: Mode,
    /// Whether the promotion that began the view was lossy.
    pub is_lossy: bool,
    /// The number of batches before the epoch.
    pub start_count: usize,
    /// How many of those are released, whatever the mirror has.
    pub released_count: usize,
}

impl Claim {
    pub fn is_primary(&self) -> bool {
        matches!(self.mode, Mode::Async | Mode::Sync)
    }

    pub fn is_copy_of(&self, view: u8) -> bool {
        self.mode == Mode::Copy && self.view == view
    }
}

/// What one node, or the oracle, knows of one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LogEnd {
    /// That of the last epoch that is known to be valid.
    pub claim: Claim,
    /// The committed batches of that epoch and the earlier ones.
    pub batch_count: usize,
}

impl LogEnd {
    /// `None` unless the log is the mirror of `view`.
    pub fn get_copied_count(&self, view: u8) -> Option<usize> {
        self.claim.is_copy_of(view).then_some(self.batch_count)
    }

    /// How many batches a node may apply, if it knows `other` of the other log.
    pub fn get_released_count(&self, other: &Self, bounds: &MirrorBounds) -> usize {
        match self.claim.mode {
            Mode::Async | Mode::Copy => self.batch_count,
            Mode::Sync if bounds.is_planted(MirrorBug::ReleaseBeforeCopy) => self.batch_count,
            Mode::Sync | Mode::Sealed => {
                let copied_count = other.get_copied_count(self.claim.view).unwrap_or(0);
                copied_count.max(self.claim.released_count).min(self.batch_count)
            }
        }
    }
}

/// Why a node takes over a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Purpose {
    Succeed,
    Copy {
        view: u8,
    },
    Promote {
        view: u8,
        mode: Mode,
        is_lossy: bool,
    },
    /// Decided in `epoch_id`, when the mirror had `copied_count` batches.
    ChangeMode {
        epoch_id: EpochId,
        mode: Mode,
        copied_count: Option<usize>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Candidate {
    pub purpose: Purpose,
    /// What the node knew of the log when the candidacy started. Only planted bugs use it.
    pub first_end: LogEnd,
}

impl Candidate {
    /// The fields of a claim that names `predecessor_id` and follows `start_count` batches, or `None` if the rules
    /// forbid it. One candidacy may send several claims, and the slots that it reads change both arguments.
    pub fn create_claim(
        &self,
        (predecessor_id, predecessor): (EpochId, Claim),
        start_count: usize,
        bounds: &MirrorBounds,
    ) -> Option<Claim> {
        let is_planted = |bug| bounds.is_planted(bug);
        let choose_predecessor = |bug| if is_planted(bug) { self.first_end.claim } else { predecessor };
        let choose_start_count = |bug| if is_planted(bug) { self.first_end.batch_count } else { start_count };
        let create_claim = |view, mode| {
            let keeps_batches_unreleased = predecessor.mode == Mode::Sync
                && match mode {
                    Mode::Sync => !is_planted(MirrorBug::SuccessorReleasesEarlierBatches),
                    Mode::Sealed => !is_planted(MirrorBug::SealReleasesBatches),
                    Mode::Async | Mode::Copy => false,
                };
            let released_count = match keeps_batches_unreleased {
                true => predecessor.released_count,
                false => choose_start_count(MirrorBug::ReturnIgnoresBatchesInFlight),
            };
            Claim { view, mode, is_lossy: predecessor.is_lossy, start_count, released_count }
        };
        match self.purpose {
            Purpose::Succeed => {
                let mode = choose_predecessor(MirrorBug::SuccessorKeepsModeOfFirstPredecessor).mode;
                predecessor.is_primary().then(|| create_claim(predecessor.view, mode))
            }
            Purpose::Copy { view } => {
                let ends_old_primary = is_planted(MirrorBug::CopyEndsOldPrimary) && predecessor.view + 1 == view;
                let is_mirror = choose_predecessor(MirrorBug::CopyChecksFirstPredecessor).is_copy_of(view);
                (is_mirror || ends_old_primary).then(|| create_claim(view, Mode::Copy))
            }
            Purpose::Promote { view, mode, is_lossy } => {
                let view = if is_planted(MirrorBug::PromoterClaimsLaterView) { predecessor.view + 1 } else { view };
                predecessor.is_copy_of(view - 1).then(|| Claim { is_lossy, ..create_claim(view, mode) })
            }
            Purpose::ChangeMode { epoch_id, mode, copied_count } => {
                let is_drained = copied_count >= Some(choose_start_count(MirrorBug::SwitchOverIgnoresBatchesInFlight));
                let ends_own_epoch = predecessor_id == epoch_id || is_planted(MirrorBug::ModeChangeAfterAnyPredecessor);
                let is_allowed = match mode {
                    Mode::Sealed => true,
                    Mode::Async | Mode::Sync => ends_own_epoch,
                    Mode::Copy => ends_own_epoch && is_drained,
                };
                let view = predecessor.view + u8::from(mode == Mode::Copy);
                (is_allowed && predecessor.is_primary()).then(|| create_claim(view, mode))
            }
        }
    }
}
