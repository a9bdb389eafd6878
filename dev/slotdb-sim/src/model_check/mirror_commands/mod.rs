//! The commands that add, remove, promote and replace a mirror, beside a primary that may be cut off from anything.
//!
//! `mirror` checks the two logs, and `synchronous` what a mode reveals. Here a log is its latest setting, and a write is
//! only acknowledged and copied. A step is one request, and any process may stall forever between two steps.

mod commands;

use slotdb_format::model::MirrorMode;
use slotdb_format::stored::witness::WitnessStatus;

pub use commands::Command;
use commands::Process;

use super::search::{Counterexample, Model, search_states};
use crate::oracle::{CheckResult, require};

/// The leader logs no later revision, except to recover from a revocation.
const MAX_REVISION: u8 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CommandBug {
    PromoteWithoutFence,
    ServeWithoutLease,
    /// A lease starts at the response of a read, and not at its request.
    LeaseFromResponse,
    /// A promoter waits out a lease although the mirror's setting has revision 0.
    TrustLeaseOfNewMirror,
    /// A promoter waits out the lease after it has raised only the third bucket's witness.
    FenceBeforeOwnWitness,
    CutOverKeepsMirror,
    /// A cut-over does not look for a mirror that was added before its seal.
    CutOverTrustsFirstSetting,
    ForcedRemovalSkipsWitness,
    /// `mirror add` continues a removed mirror whose own witness is still attached.
    AdoptRemovedMirror,
    /// A leader knows only the revocations that it has sent itself.
    IgnoreDeposedRevocation,
    /// `promote` does not read the setting of a primary that it can reach.
    PromoteRemovedMirror,
    /// `promote --primary-stopped` reads neither the primary's lease nor the mirror's log.
    TrustPrimaryStopped,
    /// `mirror remove --force` leaves an automatic mirror unmarked, whose nodes read no primary.
    LeaveAutomaticMirrorUnmarked,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct CommandBounds {
    pub has_third_bucket: bool,
    /// Of the first mirror. With a third bucket, `Sync` is automatic.
    pub initial_mode: MirrorMode,
    /// Each runs once, beside the others.
    pub commands: Vec<Command>,
    pub bug: Option<CommandBug>,
}

/// What some execution has reached.
#[derive(Clone, Copy, Debug, Default)]
pub struct CommandReport {
    pub state_count: usize,
    pub has_lossless_promotion: bool,
    /// A promotion has lost a write, and has left the old log unsealed.
    pub has_promotion_by_lease: bool,
    pub has_promotion_by_seal: bool,
    pub has_promotion_of_second_mirror: bool,
    pub has_cut_over: bool,
    pub has_promotion_of_stopped_primary: bool,
    /// The primary has removed a mirror whose witness is attached.
    pub has_unmarked_mirror: bool,
    /// The witness has a revocation that the leader does not know.
    pub has_unknown_revocation: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Setting {
    mirror_id: u8,
    revision: u8,
    mode: MirrorMode,
    is_automatic: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Witness {
    mirror_id: u8,
    /// The index of a [`WitnessStatus`], which has no hash.
    status_index: u8,
    revoked_revision: u8,
}

impl Witness {
    fn new(mirror_id: u8) -> Self {
        Self { mirror_id, status_index: WitnessStatus::Attached as u8, revoked_revision: 0 }
    }

    fn has_status(&self, status: WitnessStatus) -> bool {
        self.status_index == status as u8
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Successor {
    Mirror { is_lossless: bool },
    Copy,
}

/// A read of a witness that has found no promotion, and whose response is on its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Reading {
    /// The duration of a lease has passed since its request.
    is_expired: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    bug: Option<CommandBug>,
    has_third_bucket: bool,
    /// The end of the primary's log.
    setting: Option<Setting>,
    is_sealed: bool,
    /// All nodes of the primary have ended for good.
    is_stopped: bool,
    has_lease: bool,
    reading: Option<Reading>,
    /// As the leader knows it.
    revoked_revision: u8,
    /// The setting that a deposed leader's revocation names, while that is on its way.
    late_revocation: Option<Setting>,
    /// The mirror's, and then the third bucket's.
    witnesses: [Option<Witness>; 2],
    /// The end of the mirror's log. `None` before its first copy.
    copied_setting: Option<Setting>,
    is_mirror_ended: bool,
    lacks_acknowledged_write: bool,
    successor: Option<Successor>,
    processes: Vec<Process>,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Acknowledge,
    StopPrimary,
    Copy,
    /// Either witness shows no promotion.
    ReadWitness,
    ReceiveReading,
    /// The node's state is current, and has no mirror with a lease.
    ProveState,
    LearnRevocation,
    Revoke,
    DeposeLeader,
    LandLateRevocation,
    LogMode(MirrorMode),
    /// The next request of a process, in the way with this index.
    Run {
        process_index: usize,
        choice_index: usize,
    },
}

impl State {
    fn has_bug(&self, bug: CommandBug) -> bool {
        self.bug == Some(bug)
    }

    fn get_deciding_index(&self) -> usize {
        self.has_third_bucket.into()
    }

    fn has_witness_lease(&self, setting: Setting) -> bool {
        self.has_third_bucket && setting.revision > 0
    }

    fn find_witness(&self, index: usize, mirror_id: u8) -> Option<Witness> {
        self.witnesses[index].filter(|witness| witness.mirror_id == mirror_id)
    }

    /// Returns whether the witness has `status` afterwards.
    fn raise_witness(&mut self, index: usize, mirror_id: u8, status: WitnessStatus) -> bool {
        let witness = self.witnesses[index].as_mut().filter(|witness| witness.mirror_id == mirror_id);
        let witness =
            witness.filter(|witness| witness.has_status(WitnessStatus::Attached) || witness.has_status(status));
        witness.map(|witness| witness.status_index = status as u8).is_some()
    }

    /// Returns whether the witness has the revocation afterwards.
    fn revoke_setting(&mut self, setting: Setting) -> bool {
        let is_attached = self.raise_witness(1, setting.mirror_id, WitnessStatus::Attached);
        let witness = self.witnesses[1].as_mut().filter(|_| is_attached);
        witness.map(|witness| witness.revoked_revision = witness.revoked_revision.max(setting.revision)).is_some()
    }

    /// The setting that the leader can copy. A running copy reads no witness.
    fn find_copyable_setting(&self) -> Option<Setting> {
        let (setting, copied) = self.setting.zip(self.copied_setting)?;
        (setting.mirror_id == copied.mirror_id && !self.is_mirror_ended).then_some(setting)
    }

    /// The modes that the leader of an automatic mirror may log next.
    fn list_next_modes(&self) -> Vec<MirrorMode> {
        let Some(setting) = self.setting.filter(|setting| setting.is_automatic && !self.is_sealed) else {
            return Vec::new();
        };
        let is_mirrored = self.copied_setting == Some(setting);
        let modes = match setting.mode {
            MirrorMode::Sync => [(self.revoked_revision >= setting.revision, MirrorMode::Transition); 2],
            MirrorMode::Transition => {
                [(is_mirrored, MirrorMode::Sync), (self.revoked_revision + 1 >= setting.revision, MirrorMode::Async)]
            }
            MirrorMode::Async => [(is_mirrored, MirrorMode::Transition); 2],
        };
        let mut modes = Vec::from_iter(modes.into_iter().filter_map(|(is_allowed, mode)| is_allowed.then_some(mode)));
        modes.dedup();
        modes
    }

    fn is_lossless(&self) -> bool {
        let revoked_revision = self.witnesses[1].map_or(0, |witness| witness.revoked_revision);
        self.copied_setting.is_some_and(|copied| copied.mode == MirrorMode::Sync && copied.revision > revoked_revision)
    }

    /// Without further faults, an automatic mirror must become promotable without loss.
    fn check_recovery(&self) -> CheckResult {
        let is_attached = self.witnesses.iter().flatten().all(|witness| witness.has_status(WitnessStatus::Attached));
        if !is_attached || self.is_sealed || !self.find_copyable_setting().is_some_and(|setting| setting.is_automatic) {
            return Ok(());
        }
        let mut state = self.clone();
        loop {
            state.run_step(Step::LearnRevocation)?;
            state.run_step(Step::Copy)?;
            let Some(&mode) = state.list_next_modes().first() else { break };
            state.run_step(Step::LogMode(mode))?;
        }
        require!(state.is_lossless(), Progress, "the leader stays in {:?}, which is revoked", state.setting);
        Ok(())
    }

    fn start_successor(&mut self, successor: Successor) -> CheckResult {
        let is_alone = self.successor.is_none_or(|other| other == successor);
        require!(is_alone, Promotion, "both {:?} and {successor:?} replace the primary", self.successor);
        let loses_write = successor == Successor::Mirror { is_lossless: true } && self.lacks_acknowledged_write;
        require!(!loses_write, LosslessPromotion, "a promotion without loss lacks an acknowledged write");
        self.successor = Some(successor);
        Ok(())
    }

    fn run_step(&mut self, step: Step) -> CheckResult {
        match (step, self.setting) {
            (Step::Acknowledge, setting) => {
                require!(self.successor.is_none(), OldPrimary, "the primary acknowledges beside {:?}", self.successor);
                self.lacks_acknowledged_write = true;
                if setting.is_some_and(|setting| setting.mode != MirrorMode::Async) {
                    self.run_step(Step::Copy)?;
                }
            }
            (Step::StopPrimary, _) => self.is_stopped = true,
            (Step::Copy, setting) => (self.copied_setting, self.lacks_acknowledged_write) = (setting, false),
            (Step::ReadWitness, _) => self.reading = Some(Reading { is_expired: false }),
            (Step::ReceiveReading, _) => {
                let is_expired = self.reading.take().is_some_and(|reading| reading.is_expired);
                self.has_lease |= !is_expired || self.has_bug(CommandBug::LeaseFromResponse);
            }
            (Step::ProveState, _) => self.has_lease = true,
            (Step::LearnRevocation, Some(setting)) => {
                let witness = self
                    .find_witness(1, setting.mirror_id)
                    .filter(|_| !self.has_bug(CommandBug::IgnoreDeposedRevocation));
                self.revoked_revision =
                    self.revoked_revision.max(witness.map_or(0, |witness| witness.revoked_revision));
            }
            (Step::Revoke, Some(setting)) => {
                if self.revoke_setting(setting) {
                    self.revoked_revision = setting.revision;
                }
            }
            (Step::DeposeLeader, setting) => (self.late_revocation, self.revoked_revision) = (setting, 0),
            (Step::LandLateRevocation, _) => {
                _ = self.late_revocation.take().map(|setting| self.revoke_setting(setting))
            }
            (Step::LogMode(mode), Some(setting)) => {
                self.setting = Some(Setting { mode, revision: setting.revision + 1, ..setting })
            }
            (Step::Run { process_index, choice_index }, _) => self.run_request(process_index, choice_index)?,
            (Step::LearnRevocation | Step::Revoke | Step::LogMode(_), None) => unreachable!("the step needs a mirror"),
        }
        Ok(())
    }
}

impl Model for State {
    type Bounds = ();
    type Step = Step;

    fn list_steps(&self, (): &()) -> Vec<Step> {
        if self.is_stopped {
            return self.list_requests();
        }
        let needs_lease = self.setting.is_some_and(|setting| self.has_witness_lease(setting));
        let (is_copyable, is_awaited) = (
            self.find_copyable_setting().is_some(),
            self.setting.is_some_and(|setting| setting.mode != MirrorMode::Async),
        );
        let is_cleared = self.has_lease || !needs_lease || self.has_bug(CommandBug::ServeWithoutLease);
        let is_automatic = self.setting.is_some_and(|setting| setting.is_automatic);
        let steps = [
            (!self.is_sealed && is_cleared && (is_copyable || !is_awaited), Step::Acknowledge),
            (is_copyable, Step::Copy),
            (self.has_command(Command::PromoteStopped), Step::StopPrimary),
            (self.reading.is_some(), Step::ReceiveReading),
            (self.has_third_bucket && !needs_lease, Step::ProveState),
            (is_automatic, Step::LearnRevocation),
            (is_automatic && is_awaited, Step::Revoke),
            (is_automatic && is_awaited && self.late_revocation.is_none(), Step::DeposeLeader),
            (self.late_revocation.is_some(), Step::LandLateRevocation),
        ];
        let mut steps = Vec::from_iter(steps.into_iter().filter_map(|(is_enabled, step)| is_enabled.then_some(step)));
        let Some(setting) = self.setting else { return [steps, self.list_requests()].concat() };
        let finds_no_promotion = |index: usize| {
            self.find_witness(index, setting.mirror_id)
                .is_some_and(|witness| !witness.has_status(WitnessStatus::Promoted))
        };
        steps.extend((needs_lease && (0..2).any(finds_no_promotion)).then_some(Step::ReadWitness));
        steps.extend(self.list_next_modes().into_iter().filter(|_| setting.revision < MAX_REVISION).map(Step::LogMode));
        [steps, self.list_requests()].concat()
    }

    fn apply_step(&mut self, step: Step) -> CheckResult {
        self.run_step(step)?;
        self.check_recovery()
    }

    fn describe_step(&self, step: Step) -> String {
        match step {
            Step::Run { process_index, choice_index } => {
                format!("{:?}, in way {choice_index}", self.processes[process_index])
            }
            step => format!("{step:?}"),
        }
    }
}

/// Searches every interleaving of `bounds.commands`, which start once a first mirror has caught up.
pub fn check_command_model(bounds: &CommandBounds) -> Result<CommandReport, Counterexample> {
    let is_automatic = bounds.has_third_bucket && bounds.initial_mode == MirrorMode::Sync;
    let setting = Some(Setting { mirror_id: 0, revision: 1, mode: bounds.initial_mode, is_automatic });
    let initial = State {
        bug: bounds.bug,
        has_third_bucket: bounds.has_third_bucket,
        setting,
        is_sealed: false,
        is_stopped: false,
        has_lease: false,
        reading: None,
        revoked_revision: 0,
        late_revocation: None,
        witnesses: [Some(Witness::new(0)), bounds.has_third_bucket.then(|| Witness::new(0))],
        copied_setting: setting,
        is_mirror_ended: false,
        lacks_acknowledged_write: false,
        successor: None,
        processes: bounds.commands.iter().copied().map(Process::new).collect(),
    };
    let mut report = CommandReport::default();
    let state_count = search_states(initial, &(), |state| {
        let has_lost_write =
            state.successor == Some(Successor::Mirror { is_lossless: false }) && state.lacks_acknowledged_write;
        report.has_lossless_promotion |= state.successor == Some(Successor::Mirror { is_lossless: true });
        report.has_promotion_by_lease |= has_lost_write && !state.is_sealed;
        report.has_promotion_by_seal |= has_lost_write && state.is_sealed;
        report.has_promotion_of_second_mirror |=
            has_lost_write && state.copied_setting.is_some_and(|copied| copied.mirror_id > 0);
        report.has_promotion_of_stopped_primary |= has_lost_write && state.is_stopped && !state.is_sealed;
        report.has_unmarked_mirror |= state.setting.is_none()
            && state.witnesses.iter().flatten().all(|witness| witness.has_status(WitnessStatus::Attached));
        report.has_cut_over |= state.successor == Some(Successor::Copy);
        report.has_unknown_revocation |=
            state.witnesses[1].is_some_and(|witness| witness.revoked_revision > state.revoked_revision);
    })?;
    Ok(CommandReport { state_count, ..report })
}
