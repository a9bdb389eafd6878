//! Exhaustive search of every interleaving of the real log state machines, within small bounds.
//!
//! A step is one store request taking effect, one decision of a process, or one raise of the floor.
//! Any process may stall forever between two steps, which covers pauses and crashes. The search
//! omits timers and delivers each response when its request takes effect, unless the response is lost.

pub mod direct;
mod goal;
pub mod mirror;
pub mod mirror_commands;
mod modular;
mod observation;
mod old_release;
pub mod prefix_reuse;
mod process;
mod search;
pub mod segments;
pub mod synchronous;
mod system;
pub mod zonal;

pub use goal::GoalReport;
pub use old_release::OldReleaseBounds;
pub use process::{Assumption, EarlyFloorRead, ProcessBounds};
pub use search::Counterexample;
use search::{sample_states, search_states};
use system::System;

/// Limits that make the state space finite.
#[derive(Clone, Debug, Default)]
pub struct Bounds {
    pub processes: Vec<ProcessBounds>,
    /// The search starts once the first process leads, which has used one of its takeovers.
    pub starts_with_leader: bool,
    /// The log starts with an epoch of format 2.
    pub old_release: Option<OldReleaseBounds>,
    /// A PUT of this or a higher slot number never takes effect.
    pub slot_count: u64,
    /// How many checkpoints raise the floor.
    pub floor_raise_count: u8,
    /// How many more leave it, as while an older checkpoint is retained.
    pub checkpoint_count: u8,
    /// How many PUTs take effect and are then sent again, as after a lost response.
    pub lost_response_count: u8,
    /// Violates the rule that garbage collection keeps fences.
    pub deletes_fences: bool,
    /// Violates the rule that it replaces the slots of a void epoch with fences.
    pub deletes_void_slots: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SearchReport {
    pub state_count: usize,
    /// The most epochs in any explored log.
    pub max_epoch_count: usize,
    pub max_void_claim_count: usize,
}

impl SearchReport {
    fn record_state(&mut self, system: &System) {
        let log = system.get_log();
        self.max_epoch_count = self.max_epoch_count.max(log.get_epoch_count());
        self.max_void_claim_count = self.max_void_claim_count.max(log.get_void_claim_count());
    }
}

pub fn check_model(bounds: &Bounds) -> Result<SearchReport, Counterexample> {
    let mut report = SearchReport::default();
    let state_count = search_states(System::new(bounds), bounds, |system| report.record_state(system))?;
    Ok(SearchReport { state_count, ..report })
}

/// Checks every step that [`check_model`] does, without combining the states of different processes.
/// `state_count` counts the pairs of a bucket's state and one process's. A counterexample has only its last step.
pub fn check_modular_model(bounds: &Bounds) -> Result<SearchReport, Counterexample> {
    assert!(
        bounds.processes.iter().all(|process| process.early_floor_read.is_none()),
        "early_floor_read is unsupported"
    );
    let mut report = SearchReport::default();
    let state_count = modular::search_processes(bounds, |system, _| report.record_state(system))?;
    Ok(SearchReport { state_count, ..report })
}

/// Takes one random walk for each of `seeds`, for bounds that have too many states for [`check_model`].
pub fn sample_model(bounds: &Bounds, seeds: std::ops::Range<u64>) -> Result<SearchReport, Counterexample> {
    let mut report = SearchReport::default();
    let record_state = |system: &System| report.record_state(system);
    let state_count = sample_states(System::new(bounds), bounds, seeds, |_, step| step.get_classes(), record_state)?;
    Ok(SearchReport { state_count, ..report })
}

/// As [`check_model`], beside a command that searches for the end of its scan.
pub fn check_goal_model(bounds: &Bounds) -> Result<GoalReport, Counterexample> {
    goal::search_goals(System::new(bounds), bounds)
}
