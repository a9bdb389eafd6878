//! The rules of a synchronous mirror, on two logs that each commit in order. `mirror` checks that on the real takeover.
//!
//! A position is a number of entries. Nodes do not affect each other, so one stands for all. It applies the primary's log and
//! learns of the mirror's at any later time, and may stall forever between two steps. `docs/design/mirror.md` states the rules.

use slotdb_format::model::MirrorMode;

use super::search::{Counterexample, Model, search_states};
use crate::oracle::{CheckResult, require};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SynchronousBug {
    AnswerBeforeCopy,
    AnswerAtOnceInTransition,
    PromoteTransitionAsLossless,
    /// The mode changes between `Async` and `Sync` in one entry.
    SkipTransition,
    /// The entry that ends a transition does not wait until the mirror has the one that starts it.
    EndTransitionEarly,
    ReadWithoutMirrorProof,
    ConfirmInsertInAnyMode,
    IgnoreRevocation,
    /// A revocation covers all later settings too, as far as the leader is concerned.
    TrustEarlierRevocation,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SynchronousReport {
    pub state_count: usize,
    /// A lossless promotion has kept a stored insert, and has dropped an entry that nobody has seen.
    pub has_lossless_promotion: bool,
    /// A promotion has lost a revealed entry after the mode has returned to `Async`.
    pub has_loss_after_return: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct NodeState {
    applied_position: usize,
    mirrored_position: usize,
    /// That of an answer that waits for the mirror.
    held_position: Option<usize>,
}

/// One strong read on the old primary.
#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum ReadStage {
    #[default]
    Unsent,
    /// `is_late` says that it has arrived after the end of the mirror's log.
    Waiting {
        is_late: bool,
        has_mirror_proof: bool,
    },
    Answered {
        is_late: bool,
    },
}

#[derive(Clone, Default, Hash)]
struct State {
    bug: Option<SynchronousBug>,
    /// The mode after each entry that the leader has sequenced.
    modes: Vec<MirrorMode>,
    committed_position: usize,
    copied_position: usize,
    /// Set once the mirror's log has ended, at `copied_position`.
    is_lossless: Option<bool>,
    node: NodeState,
    revealed_position: usize,
    /// The witness says that no setting up to this position makes a promotion lossless.
    revoked_position: usize,
    /// That of an insert on route `direct`, and whether it is acknowledged.
    insert: Option<(usize, bool)>,
    read: ReadStage,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    SequenceWrite,
    SequenceInsert,
    SequenceMode(MirrorMode),
    ConfirmInsert,
    Revoke,
    Commit,
    Copy,
    Promote,
    Apply,
    LearnProgress,
    StartAnswer,
    ReleaseAnswer,
    SendRead,
    ProbeMirror,
    AnswerRead,
}

impl State {
    fn has_bug(&self, bug: SynchronousBug) -> bool {
        self.bug == Some(bug)
    }

    fn get_mode(&self, position: usize) -> MirrorMode {
        self.modes[..position].last().copied().unwrap_or_default()
    }

    fn is_mirror_awaited(&self, position: usize) -> bool {
        match self.get_mode(position) {
            MirrorMode::Async => false,
            MirrorMode::Transition => !self.has_bug(SynchronousBug::AnswerAtOnceInTransition),
            MirrorMode::Sync => true,
        }
    }

    /// That of the entry which has set the mode at `position`.
    fn find_change_position(&self, position: usize) -> usize {
        let mode = self.get_mode(position);
        self.modes[..position].iter().rposition(|other| *other != mode).map_or(1, |index| index + 2)
    }

    /// The modes that an operator or the leader may log next.
    fn list_next_modes(&self) -> Vec<MirrorMode> {
        let mode = self.get_mode(self.modes.len());
        let changed_at = self.find_change_position(self.modes.len());
        let is_revoked = self.revoked_position >= self.find_change_position(changed_at.saturating_sub(1))
            || (self.revoked_position > 0 && self.has_bug(SynchronousBug::TrustEarlierRevocation));
        let is_mirrored = changed_at <= self.copied_position || self.has_bug(SynchronousBug::EndTransitionEarly);
        match mode {
            MirrorMode::Transition if is_mirrored => vec![MirrorMode::Async, MirrorMode::Sync],
            MirrorMode::Transition => Vec::from_iter(is_revoked.then_some(MirrorMode::Async)),
            _ if self.has_bug(SynchronousBug::SkipTransition) => vec![MirrorMode::Async, MirrorMode::Sync],
            _ => vec![MirrorMode::Transition],
        }
    }

    fn check_promises(&self) -> CheckResult {
        let (fork, revealed) = (self.copied_position, self.revealed_position);
        if self.is_lossless == Some(true) {
            require!(revealed <= fork, Durability, "position {revealed} was revealed, but the fork is {fork}");
            let is_stale = self.read == ReadStage::Answered { is_late: true };
            require!(!is_stale, OldPrimary, "the old primary has answered a strong read that arrived after the fork");
        }
        Ok(())
    }
}

impl Model for State {
    /// The most entries.
    type Bounds = usize;
    type Step = Step;

    fn list_steps(&self, entry_count: &usize) -> Vec<Step> {
        let mut steps = Vec::new();
        if self.modes.len() < *entry_count {
            steps.extend(self.list_next_modes().into_iter().map(Step::SequenceMode).chain([Step::SequenceWrite]));
            steps.extend(self.insert.is_none().then_some(Step::SequenceInsert));
        }
        let (is_awaited, is_attached) = (self.is_mirror_awaited(self.committed_position), self.is_lossless.is_none());
        let may_confirm = !is_awaited || self.has_bug(SynchronousBug::ConfirmInsertInAnyMode);
        steps.extend((may_confirm && matches!(self.insert, Some((_, false)))).then_some(Step::ConfirmInsert));
        steps.extend((self.committed_position < self.modes.len()).then_some(Step::Commit));
        steps.extend((is_attached && self.copied_position < self.committed_position).then_some(Step::Copy));
        steps.extend(is_attached.then_some(Step::Promote));
        steps.extend((is_attached && is_awaited).then_some(Step::Revoke));
        let node = self.node;
        steps.extend((node.applied_position < self.committed_position).then_some(Step::Apply));
        steps.extend([Step::LearnProgress]);
        steps.extend(match node.held_position {
            None => Some(Step::StartAnswer),
            Some(position) => (position <= node.mirrored_position
                || !self.is_mirror_awaited(node.applied_position)
                || self.has_bug(SynchronousBug::AnswerBeforeCopy))
            .then_some(Step::ReleaseAnswer),
        });
        match self.read {
            ReadStage::Unsent => steps.push(Step::SendRead),
            ReadStage::Waiting { has_mirror_proof, .. } => {
                steps.extend(is_attached.then_some(Step::ProbeMirror));
                let may_answer =
                    has_mirror_proof || !is_awaited || self.has_bug(SynchronousBug::ReadWithoutMirrorProof);
                steps.extend(may_answer.then_some(Step::AnswerRead));
            }
            ReadStage::Answered { .. } => {}
        }
        steps
    }

    fn apply_step(&mut self, step: Step) -> CheckResult {
        let mode = self.get_mode(self.modes.len());
        match (step, self.read) {
            (Step::SequenceWrite, _) => self.modes.push(mode),
            (Step::SequenceInsert, _) => {
                self.modes.push(mode);
                self.insert = Some((self.modes.len(), false));
            }
            (Step::SequenceMode(mode), _) => self.modes.push(mode),
            (Step::ConfirmInsert, _) => {
                let (position, is_acknowledged) = self.insert.as_mut().expect("an insert is sequenced");
                (self.revealed_position, *is_acknowledged) = (self.revealed_position.max(*position), true);
            }
            (Step::Revoke, _) => self.revoked_position = self.find_change_position(self.committed_position),
            (Step::Commit, _) => self.committed_position += 1,
            (Step::Copy, _) => self.copied_position += 1,
            (Step::Promote, _) => {
                self.is_lossless = Some(match self.get_mode(self.copied_position) {
                    MirrorMode::Transition => self.has_bug(SynchronousBug::PromoteTransitionAsLossless),
                    MirrorMode::Sync => {
                        self.find_change_position(self.copied_position) > self.revoked_position
                            || self.has_bug(SynchronousBug::IgnoreRevocation)
                    }
                    MirrorMode::Async => false,
                })
            }
            (Step::Apply, _) => self.node.applied_position += 1,
            (Step::LearnProgress, _) => self.node.mirrored_position = self.copied_position,
            (Step::StartAnswer, _) => self.node.held_position = Some(self.node.applied_position),
            (Step::ReleaseAnswer, _) => {
                self.revealed_position = self.revealed_position.max(self.node.held_position.take().unwrap_or(0))
            }
            (Step::SendRead, _) => {
                self.read = ReadStage::Waiting { is_late: self.is_lossless.is_some(), has_mirror_proof: false }
            }
            (Step::ProbeMirror, ReadStage::Waiting { is_late, .. }) => {
                self.read = ReadStage::Waiting { is_late, has_mirror_proof: true }
            }
            (Step::AnswerRead, ReadStage::Waiting { is_late, .. }) => self.read = ReadStage::Answered { is_late },
            (Step::ProbeMirror | Step::AnswerRead, _) => unreachable!("no read waits"),
        }
        self.check_promises()
    }

    fn describe_step(&self, step: Step) -> String {
        format!("{step:?}")
    }
}

/// Searches every interleaving with up to `entry_count` entries in the primary's log.
pub fn check_synchronous_model(
    entry_count: usize,
    bug: Option<SynchronousBug>,
) -> Result<SynchronousReport, Counterexample> {
    let mut report = SynchronousReport::default();
    let state_count = search_states(State { bug, ..State::default() }, &entry_count, |state| {
        let has_dropped_entry = state.committed_position > state.copied_position;
        report.has_lossless_promotion |=
            state.is_lossless == Some(true) && has_dropped_entry && matches!(state.insert, Some((_, true)));
        report.has_loss_after_return |= state.is_lossless.is_some()
            && state.revealed_position > state.copied_position
            && state.modes[..state.copied_position].contains(&MirrorMode::Sync);
    })?;
    Ok(SynchronousReport { state_count, ..report })
}
