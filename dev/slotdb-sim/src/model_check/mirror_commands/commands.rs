//! The requests of each command, in their order.

use slotdb_format::model::MirrorMode;
use slotdb_format::stored::witness::WitnessStatus::{Attached, Detached, Promoted};

use super::CommandBug::*;
use super::{Setting, State, Step, Successor, Witness};
use crate::oracle::CheckResult;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Command {
    /// `promote`, or a node of an automatic mirror.
    Promote,
    PromoteWithLoss,
    /// `promote --accept-loss --primary-stopped`, whether or not that is true. It sees the lease or the log of a running node.
    PromoteStopped,
    Remove,
    /// `mirror remove --force` that reaches only the mirror's own witness.
    ForceRemoval,
    /// `mirror remove --force` that reaches no witness. The operator runs no promotion meanwhile, but may run one later
    /// that reaches the primary.
    UnmarkedRemoval,
    /// `mirror add` into the prefixes of a removed mirror, of which the operator may have emptied either.
    Add,
    /// `restore --seal-source`.
    CutOver,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Start,
    RaiseThirdWitness,
    RaiseOwnWitness,
    EndLog,
    Fence,
    Publish(Successor),
    Detach,
    LogRemoval,
    LogAddition,
    Seed,
    StartLease,
    Seal,
    DetachAfterSeal,
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Process {
    command: Command,
    stage: Stage,
    /// The mirror that the command has read or created.
    mirror_id: u8,
}

impl Process {
    pub fn new(command: Command) -> Self {
        Self { command, stage: Stage::Start, mirror_id: 0 }
    }
}

impl State {
    pub(super) fn list_requests(&self) -> Vec<Step> {
        let list_choices = |(process_index, process): (usize, &Process)| {
            let choice_count = match (process.command, process.stage) {
                (_, Stage::Done) => 0,
                (_, Stage::Fence) | (Command::Add, Stage::Start) => 2,
                _ => 1,
            };
            (0..choice_count).map(move |choice_index| Step::Run { process_index, choice_index })
        };
        self.processes.iter().enumerate().flat_map(list_choices).collect()
    }

    pub(super) fn run_request(&mut self, process_index: usize, choice_index: usize) -> CheckResult {
        let mut process = self.processes[process_index];
        // `None` if the command fails.
        let stage = match (process.command, process.stage) {
            (_, Stage::Publish(successor)) => self.start_successor(successor).map(|()| None)?,
            (Command::Promote | Command::PromoteWithLoss | Command::PromoteStopped, _) => {
                self.run_promotion(&mut process, choice_index == 0)
            }
            (Command::Remove | Command::ForceRemoval, _) => self.run_removal(&mut process),
            (Command::UnmarkedRemoval, _) => self.run_unmarked_removal(),
            (Command::Add, _) => self.run_addition(&mut process, choice_index == 0),
            (Command::CutOver, _) => self.run_cut_over(&mut process),
        };
        self.processes[process_index] = Process { stage: stage.unwrap_or(Stage::Done), ..process };
        Ok(())
    }

    pub(super) fn has_command(&self, command: Command) -> bool {
        self.processes.iter().any(|process| process.command == command)
    }

    fn find_own_setting(&self, process: &Process) -> Option<Setting> {
        self.setting.filter(|setting| setting.mirror_id == process.mirror_id)
    }

    fn expire_lease(&mut self) {
        self.has_lease = false;
        self.reading.iter_mut().for_each(|reading| reading.is_expired = true);
    }

    fn run_promotion(&mut self, process: &mut Process, reaches_primary: bool) -> Option<Stage> {
        let (copied, accepts_loss) = (self.copied_setting?, process.command != Command::Promote);
        let lossy_stage = Stage::Publish(Successor::Mirror { is_lossless: false });
        match process.stage {
            Stage::Start => {
                process.mirror_id = copied.mirror_id;
                // The nodes of an automatic mirror read no primary, and with a marked witness none is needed.
                let reads_primary =
                    self.has_command(Command::UnmarkedRemoval) && (accepts_loss || !copied.is_automatic);
                let is_removed =
                    reads_primary && self.find_own_setting(process).is_none() && !self.has_bug(PromoteRemovedMirror);
                let is_contradicted = process.command == Command::PromoteStopped
                    && !self.is_stopped
                    && !self.has_bug(TrustPrimaryStopped);
                let may_promote = (accepts_loss || copied.mode == MirrorMode::Sync) && !is_removed && !is_contradicted;
                may_promote.then_some(if self.has_third_bucket {
                    Stage::RaiseThirdWitness
                } else {
                    Stage::RaiseOwnWitness
                })
            }
            Stage::RaiseThirdWitness => {
                let is_raised =
                    (accepts_loss || self.is_lossless()) && self.raise_witness(1, process.mirror_id, Promoted);
                if is_raised && self.has_bug(FenceBeforeOwnWitness) {
                    self.expire_lease();
                }
                is_raised.then_some(Stage::RaiseOwnWitness)
            }
            Stage::RaiseOwnWitness => self.raise_witness(0, process.mirror_id, Promoted).then_some(Stage::EndLog),
            Stage::EndLog => {
                self.is_mirror_ended = true;
                match self.is_lossless() {
                    true => Some(Stage::Publish(Successor::Mirror { is_lossless: true })),
                    false => accepts_loss.then_some(Stage::Fence),
                }
            }
            _ if process.command == Command::PromoteStopped => Some(lossy_stage),
            _ if self.has_bug(PromoteWithoutFence) || (self.has_bug(FenceBeforeOwnWitness) && !reaches_primary) => {
                Some(lossy_stage)
            }
            _ if reaches_primary => {
                self.find_own_setting(process)?;
                self.is_sealed = true;
                Some(lossy_stage)
            }
            _ => {
                self.expire_lease();
                (self.has_witness_lease(copied) || self.has_bug(TrustLeaseOfNewMirror)).then_some(lossy_stage)
            }
        }
    }

    fn run_removal(&mut self, process: &mut Process) -> Option<Stage> {
        let is_forced = process.command == Command::ForceRemoval;
        match process.stage {
            Stage::Start => {
                process.mirror_id = self.setting?.mirror_id;
                Some(if is_forced && self.has_bug(ForcedRemovalSkipsWitness) {
                    Stage::LogRemoval
                } else {
                    Stage::Detach
                })
            }
            Stage::Detach => {
                let index = if is_forced { 0 } else { self.get_deciding_index() };
                self.raise_witness(index, process.mirror_id, Detached).then_some(Stage::LogRemoval)
            }
            _ => {
                self.find_own_setting(process).filter(|_| !self.is_sealed)?;
                (self.setting, self.revoked_revision) = (None, 0);
                None
            }
        }
    }

    fn run_unmarked_removal(&mut self) -> Option<Stage> {
        let is_alone = self.processes.iter().all(|process| process.stage == Stage::Start);
        let is_refused = self.setting?.is_automatic && !self.has_bug(LeaveAutomaticMirrorUnmarked);
        self.setting.take_if(|_| is_alone && !is_refused && !self.is_stopped);
        None
    }

    /// The operator has emptied the third bucket's prefix, and the mirror's if `is_mirror_emptied`.
    fn run_addition(&mut self, process: &mut Process, is_mirror_emptied: bool) -> Option<Stage> {
        match process.stage {
            Stage::Start if self.setting.is_some() || self.successor.is_some() => Some(Stage::Start),
            Stage::Start => {
                let previous = self.witnesses[0]?;
                process.mirror_id = previous.mirror_id + u8::from(is_mirror_emptied);
                if is_mirror_emptied {
                    (self.witnesses[0], self.copied_setting) = (Some(Witness::new(process.mirror_id)), None);
                } else if !(self.has_bug(AdoptRemovedMirror) && previous.has_status(Attached)) {
                    self.witnesses[1] = None;
                    return None;
                }
                self.witnesses[1] = self.has_third_bucket.then(|| Witness::new(process.mirror_id));
                Some(Stage::LogAddition)
            }
            Stage::LogAddition if self.setting.is_some() || self.is_sealed => None,
            Stage::LogAddition => {
                let mirror_id = process.mirror_id;
                self.setting = Some(Setting { mirror_id, revision: 0, mode: MirrorMode::Async, is_automatic: false });
                Some(Stage::Seed)
            }
            Stage::Seed => {
                // The command may have read the setting before a removal.
                let first =
                    Setting { mirror_id: process.mirror_id, revision: 0, mode: MirrorMode::Async, is_automatic: false };
                self.copied_setting.get_or_insert(first);
                Some(Stage::StartLease)
            }
            _ => {
                let setting = self.find_own_setting(process).filter(|_| !self.is_sealed)?;
                self.setting = Some(Setting { revision: setting.revision + 1, ..setting });
                None
            }
        }
    }

    fn run_cut_over(&mut self, process: &mut Process) -> Option<Stage> {
        let (publication, index) = (Stage::Publish(Successor::Copy), self.get_deciding_index());
        match (process.stage, self.setting.filter(|_| !self.has_bug(CutOverKeepsMirror))) {
            (Stage::Start, None) => Some(Stage::Seal),
            (Stage::Start, Some(setting)) => {
                process.mirror_id = setting.mirror_id;
                Some(Stage::Detach)
            }
            (Stage::Detach, _) => self.raise_witness(index, process.mirror_id, Detached).then_some(Stage::Seal),
            (Stage::Seal, _) => {
                self.is_sealed = true;
                Some(if self.has_bug(CutOverTrustsFirstSetting) { publication } else { Stage::DetachAfterSeal })
            }
            (_, None) => Some(publication),
            (_, Some(setting)) => self.raise_witness(index, setting.mirror_id, Detached).then_some(publication),
        }
    }
}
