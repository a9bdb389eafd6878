//! The repair of one segment that a mirror's bucket has lost, beside a purge of both buckets and a promotion.
//!
//! The log is fixed. Positions 1 and 2 write a row each by reference to that segment, 3 deletes the first row, and 4 is a
//! purge. A step is one request, and any process may stall forever between two steps. A flush and its checkpoint are one step,
//! unless it records a loss.

use crate::model_check::search::{Counterexample, Model, search_states};
use crate::oracle::{CheckResult, require};

const PURGE_POSITION: u8 = 4;
/// The indexes of the values that positions 1 and 2 write.
const DELETED: usize = 0;
const CURRENT: usize = 1;
/// The other repairers are leaders of the primary, of which one may be deposed. Each makes one attempt, since a
/// repeated one acts as another repairer.
const PROMOTER_INDEX: usize = 2;

/// Each removes one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RepairBug {
    CountMissBeforeAnswer,
    AnswerBeforeRepair,
    /// A repair reads only the primary's history, and not the rows of its oldest checkpoint.
    IgnoreOldestCheckpoint,
    /// A replacement has a marker for every value before the primary's history.
    MarkCurrentRow,
    ReplaceUnconditionally,
    SkipCheckAfterPlaceholder,
    SharePlaceholder,
    PromoteWithoutReadingValues,
    /// A promoter reports no loss although a checkpoint has recorded one during its search.
    PromoteWithoutReadingCheckpoint,
    PromoteWithoutReadingNotice,
    /// The checkpointer writes the notice after the read that gives a marker.
    MarkBeforeNotice,
}

/// What some execution has reached.
#[derive(Clone, Copy, Debug, Default)]
pub struct RepairReport {
    pub state_count: usize,
    /// The mirror has the current value from the primary's oldest checkpoint, and has finished the purge.
    pub has_repair_after_purge: bool,
    pub has_promotion_with_repair: bool,
    pub has_promotion_with_loss: bool,
}

/// Equal objects have the same version, as with an entity tag that is a hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Object {
    Original,
    Placeholder(usize),
    /// For each value whether it is intact and no marker. `None` if the checkpoint had passed it.
    Replacement([Option<bool>; 2]),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Start,
    FindUnreadable,
    ReadPrimary {
        first_index: usize,
    },
    PutPlaceholder(Object),
    ReadVersion(Object),
    CheckCheckpoint {
        replacement: Object,
        version: Object,
    },
    PutReplacement {
        replacement: Object,
        version: Object,
    },
    /// A leader deletes the request, and the promoter reads the notice.
    Finish,
    ReadFinalCheckpoint {
        has_notice: bool,
    },
    Done,
}

#[derive(Clone, Debug, Default, Hash)]
struct State {
    bug: Option<RepairBug>,
    is_primary_purged: bool,
    object: Option<Object>,
    is_lost: bool,
    checkpoint_position: u8,
    /// The checkpoint has a marker for each value.
    is_marked: [bool; 2],
    /// The mirror's own checkpointer has written one.
    has_recorded_loss: bool,
    has_notice: bool,
    /// A flush has given the next value a marker, and its checkpoint is not published.
    has_pending_loss: bool,
    has_miss: bool,
    has_request: bool,
    has_requested_repair: bool,
    awaits_primary: bool,
    is_promoted: bool,
    /// What `promote` has reported.
    is_lossless: Option<bool>,
    /// Whether the segment has existed since the purge's first listing.
    is_listed_by_purge: Option<bool>,
    is_purge_finished: bool,
    repairers: [Stage; 3],
}

#[derive(Clone, Copy, Debug)]
enum Step {
    LoseSegment,
    PurgePrimary,
    RequestRepair,
    Flush,
    Collect,
    ListForPurge,
    FinishPurge,
    Repair(usize),
}

impl State {
    fn has_bug(&self, bug: RepairBug) -> bool {
        self.bug == Some(bug)
    }

    /// Whether the value at `index` is intact. `None` for a miss.
    fn read_value(&self, index: usize) -> Option<bool> {
        match self.object? {
            Object::Original => Some(true),
            Object::Placeholder(_) => None,
            Object::Replacement(values) => values[index],
        }
    }

    fn request_repair(&mut self) {
        let is_answered = !self.has_request && self.has_requested_repair;
        self.awaits_primary = !is_answered && !self.is_promoted;
        (self.has_miss, self.has_request, self.has_requested_repair) = (false, true, true);
    }

    /// No timeout decides safety, so the first miss that counts records the loss.
    fn flush_entry(&mut self) {
        let index = usize::from(self.checkpoint_position);
        if std::mem::take(&mut self.has_pending_loss) {
            (self.is_marked[index], self.has_recorded_loss, self.has_notice) = (true, true, true);
        } else if index <= CURRENT {
            let value = self.read_value(index);
            if value.is_none() && self.awaits_primary && !self.has_bug(RepairBug::CountMissBeforeAnswer) {
                self.has_miss = true;
                return;
            }
            match value {
                Some(is_intact) => self.is_marked[index] = !is_intact,
                None if self.has_notice || self.has_bug(RepairBug::MarkBeforeNotice) => self.has_pending_loss = true,
                None => self.has_notice = true,
            }
            if value.is_none() {
                return;
            }
        }
        self.checkpoint_position += 1;
    }

    fn run_repair_request(&mut self, repairer_index: usize) -> Stage {
        let (is_promoter, first_index) = (repairer_index == PROMOTER_INDEX, usize::from(self.checkpoint_position));
        match self.repairers[repairer_index] {
            Stage::Start if is_promoter => {
                self.is_promoted = true;
                if self.has_bug(RepairBug::PromoteWithoutReadingValues) { Stage::Finish } else { Stage::FindUnreadable }
            }
            Stage::Start => {
                self.has_request &= !self.has_bug(RepairBug::AnswerBeforeRepair);
                Stage::FindUnreadable
            }
            Stage::FindUnreadable if (first_index..=CURRENT).all(|index| self.read_value(index).is_some()) => {
                Stage::Finish
            }
            Stage::FindUnreadable => Stage::ReadPrimary { first_index },
            Stage::ReadPrimary { .. } if self.is_primary_purged && self.has_bug(RepairBug::IgnoreOldestCheckpoint) => {
                Stage::Finish
            }
            Stage::ReadPrimary { first_index } => {
                let is_kept = |index| index == CURRENT && !self.has_bug(RepairBug::MarkCurrentRow);
                let read_value = |index| (index >= first_index).then(|| !self.is_primary_purged || is_kept(index));
                Stage::PutPlaceholder(Object::Replacement([DELETED, CURRENT].map(read_value)))
            }
            Stage::PutPlaceholder(replacement) => {
                let id = if self.has_bug(RepairBug::SharePlaceholder) { 0 } else { repairer_index };
                self.object.get_or_insert(Object::Placeholder(id));
                Stage::ReadVersion(replacement)
            }
            Stage::ReadVersion(replacement) => {
                self.object.map_or(Stage::Done, |version| Stage::CheckCheckpoint { replacement, version })
            }
            Stage::CheckCheckpoint { replacement, version } => {
                let Object::Replacement(values) = replacement else { unreachable!("a repair writes a replacement") };
                let is_passed = values.iter().take(first_index).any(Option::is_some);
                match is_passed && !self.has_bug(RepairBug::SkipCheckAfterPlaceholder) {
                    true => Stage::Done,
                    false => Stage::PutReplacement { replacement, version },
                }
            }
            Stage::PutReplacement { version, .. }
                if self.object != Some(version) && !self.has_bug(RepairBug::ReplaceUnconditionally) =>
            {
                Stage::Done
            }
            Stage::PutReplacement { replacement, .. } => {
                self.object = Some(replacement);
                Stage::Finish
            }
            Stage::Finish if is_promoter => Stage::ReadFinalCheckpoint {
                has_notice: self.has_notice && !self.has_bug(RepairBug::PromoteWithoutReadingNotice),
            },
            Stage::ReadFinalCheckpoint { has_notice: true } if !self.has_recorded_loss && first_index <= CURRENT => {
                Stage::Done
            }
            Stage::ReadFinalCheckpoint { .. } => {
                self.is_lossless =
                    Some(!self.has_recorded_loss || self.has_bug(RepairBug::PromoteWithoutReadingCheckpoint));
                Stage::Done
            }
            Stage::Finish => {
                self.has_request = false;
                Stage::Done
            }
            Stage::Done => unreachable!("a finished repair has no step"),
        }
    }
}

impl Model for State {
    type Bounds = ();
    type Step = Step;

    fn list_steps(&self, (): &()) -> Vec<Step> {
        let is_flushed = self.checkpoint_position == PURGE_POSITION;
        let steps = [
            (!self.is_lost && !self.is_promoted && self.object.is_some(), Step::LoseSegment),
            (!self.is_primary_purged, Step::PurgePrimary),
            (self.has_miss, Step::RequestRepair),
            (!is_flushed, Step::Flush),
            (self.object.is_some() && usize::from(self.checkpoint_position) > CURRENT, Step::Collect),
            (is_flushed && self.is_listed_by_purge.is_none(), Step::ListForPurge),
            (self.is_listed_by_purge == Some(false), Step::FinishPurge),
        ];
        let repairs = self.repairers.iter().enumerate().map(|(index, stage)| match stage {
            Stage::Start => (self.has_request || index == PROMOTER_INDEX, Step::Repair(index)),
            stage => (*stage != Stage::Done, Step::Repair(index)),
        });
        steps.into_iter().chain(repairs).filter_map(|(is_enabled, step)| is_enabled.then_some(step)).collect()
    }

    fn apply_step(&mut self, step: Step) -> CheckResult {
        match step {
            Step::LoseSegment => (self.object, self.is_lost) = (None, true),
            Step::PurgePrimary => self.is_primary_purged = true,
            Step::RequestRepair => self.request_repair(),
            Step::Flush => self.flush_entry(),
            Step::Collect => (self.object, self.is_listed_by_purge) = (None, self.is_listed_by_purge.map(|_| false)),
            Step::ListForPurge => self.is_listed_by_purge = Some(self.object.is_some()),
            Step::FinishPurge => self.is_purge_finished = true,
            Step::Repair(index) => self.repairers[index] = self.run_repair_request(index),
        }
        let has_loss = self.has_recorded_loss || self.is_marked[CURRENT];
        require!(!has_loss || self.is_promoted, Durability, "an attached mirror has lost a value that its primary has");
        require!(!has_loss || self.is_lossless != Some(true), LosslessPromotion, "the promotion has reported no loss");
        let has_purged_value = self.is_purge_finished && self.read_value(DELETED) == Some(true);
        require!(!has_purged_value, Erasure, "{:?} has the deleted value after the purge", self.object);
        Ok(())
    }

    fn describe_step(&self, step: Step) -> String {
        match step {
            Step::Repair(index) => format!("repairer {index}: {:?}", self.repairers[index]),
            step => format!("{step:?}"),
        }
    }
}

/// Searches every interleaving of two leaders, one promoter, and the mirror's checkpointer and collector.
pub fn check_repair_model(bug: Option<RepairBug>) -> Result<RepairReport, Counterexample> {
    let initial = State { bug, object: Some(Object::Original), awaits_primary: true, ..State::default() };
    let mut report = RepairReport::default();
    let state_count = search_states(initial, &(), |state| {
        let is_repaired = matches!(state.object, Some(Object::Replacement(_)));
        report.has_repair_after_purge |=
            state.is_purge_finished && state.is_marked == [true, false] && !state.has_recorded_loss;
        report.has_promotion_with_repair |= is_repaired && state.is_lossless == Some(true);
        report.has_promotion_with_loss |= state.is_lossless == Some(false);
    })?;
    Ok(RepairReport { state_count, ..report })
}
