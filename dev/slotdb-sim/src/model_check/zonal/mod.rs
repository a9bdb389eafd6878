//! Checks the real log state machines on three zonal buckets and the regional one, from a leader of a zonal epoch on.
//!
//! Steps are as in the regional model, and a process may also let its timers expire. A bucket that stops answering is
//! a step not taken. Small bounds are searched exhaustively, and larger ones by random walks.

mod history;
mod process;
mod system;

use std::collections::BTreeSet;

pub use process::{CallerBug, ZonalProcessBounds};
use system::System;

use super::goal::{GoalReport, sample_goals};
use super::search::{Counterexample, sample_states, search_states};

#[derive(Clone, Debug, Default)]
pub struct ZonalBounds {
    /// The first one leads at the start, and must have a write quorum.
    pub processes: Vec<ZonalProcessBounds>,
    /// The first process has committed this many batches at the start. No copy of them has landed.
    pub initial_batch_count: u8,
    /// This many buckets may lose any object at any time.
    pub lossy_bucket_count: u64,
    /// How many checkpoints raise the floor.
    pub floor_raise_count: u8,
    /// How many requests fail, whether or not they take effect.
    pub failure_count: u8,
    /// Each process's requests to the regional bucket take effect in order. The regional model covers the other orders.
    pub is_regional_ordered: bool,
}

#[derive(Clone, Debug, Default)]
pub struct ZonalReport {
    /// Of a walk, its steps.
    pub state_count: usize,
    /// For each explored log, its epochs from the first zonal one on: `z` with buckets and `r` without.
    pub epoch_sequences: BTreeSet<String>,
    /// Whether a strong read was ever proven, or a round of reading completed.
    pub has_completed_read: bool,
}

impl ZonalReport {
    fn record_state(&mut self, system: &System) {
        self.state_count += 1;
        let kinds = system.get_history().iter_epochs().skip(1).map(|(_, is_zonal)| if is_zonal { 'z' } else { 'r' });
        self.epoch_sequences.insert(kinds.collect());
        self.has_completed_read |= system.has_completed_read();
    }
}

pub fn check_zonal_model(bounds: &ZonalBounds) -> Result<ZonalReport, Counterexample> {
    let mut report = ZonalReport::default();
    search_states(System::new(bounds), bounds, |system| report.record_state(system))?;
    Ok(report)
}

/// Takes one random walk for each of `seeds`. In each, some processes and some paths to a bucket are far slower than
/// others, and that changes now and then.
pub fn sample_zonal_model(bounds: &ZonalBounds, seeds: std::ops::Range<u64>) -> Result<ZonalReport, Counterexample> {
    let mut report = ZonalReport::default();
    let record_state = |system: &System| report.record_state(system);
    let state_count = sample_states(System::new(bounds), bounds, seeds, System::classify_step, record_state)?;
    Ok(ZonalReport { state_count, ..report })
}

/// As [`sample_zonal_model`], beside a command that searches for the end of its scan.
pub fn sample_zonal_goal_model(
    bounds: &ZonalBounds,
    seeds: std::ops::Range<u64>,
) -> Result<GoalReport, Counterexample> {
    sample_goals(System::new(bounds), bounds, seeds, System::classify_step)
}
