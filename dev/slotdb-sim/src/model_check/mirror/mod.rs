//! The copy and the promotion of a mirror, on two real logs.
//!
//! Each region's log is a [`System`](super::system::System), so it runs the real reader, takeover and writer, and its
//! claims follow the real [`EpochRole`](slotdb_format::log::EpochRole). Region 0 is the primary. Node 0 leads it, and has
//! a `Copy` epoch in region 1. The mode is constant: `synchronous` checks its changes, and `mirror_commands` the witnesses.

mod bounds;
mod claim;
mod history;
mod state;
mod steps;

use std::collections::BTreeSet;
use std::ops::Range;

pub use bounds::{Action, Event, Log, MirrorBounds, MirrorBug, NodeBounds};

use state::State;

use super::search::{Counterexample, sample_states, search_states};

#[derive(Clone, Debug, Default)]
pub struct MirrorReport {
    /// Of walks, their steps.
    pub state_count: usize,
    /// Each combination of events that some state has behind it.
    event_sets: BTreeSet<BTreeSet<Event>>,
}

impl MirrorReport {
    /// Whether all of `events` occur in one execution.
    pub fn has_reached(&self, events: &[Event]) -> bool {
        self.event_sets.iter().any(|event_set| events.iter().all(|event| event_set.contains(event)))
    }

    fn record_state(&mut self, state: &State) {
        if !self.event_sets.contains(&state.history.events) {
            self.event_sets.insert(state.history.events.clone());
        }
    }
}

pub fn check_mirror_model(bounds: &MirrorBounds) -> Result<MirrorReport, Counterexample> {
    let (mut report, log_bounds) = (MirrorReport::default(), bounds.create_log_bounds());
    let state_count = search_states(State::new(bounds, &log_bounds), &log_bounds, |state| report.record_state(state))?;
    Ok(MirrorReport { state_count, ..report })
}

/// Takes one random walk for each of `seeds`, for bounds that have too many states for [`check_mirror_model`].
pub fn sample_mirror_model(bounds: &MirrorBounds, seeds: Range<u64>) -> Result<MirrorReport, Counterexample> {
    let (mut report, log_bounds) = (MirrorReport::default(), bounds.create_log_bounds());
    let (initial, record_state) = (State::new(bounds, &log_bounds), |state: &State| report.record_state(state));
    let state_count = sample_states(initial, &log_bounds, seeds, |_, step| step.get_classes(), record_state)?;
    Ok(MirrorReport { state_count, ..report })
}
