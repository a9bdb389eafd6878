//! Exhaustive search of an abstract model of segments, which the product does not have yet: temporary objects that
//! hold the values to which the log refers. `journal/segments.md` states the rules.
//!
//! It assumes what the model of the log shows: only the live leader commits or confirms, and a takeover keeps every
//! committed entry. An entry is a batch, and each insert has a segment of its own. Any step may be delayed forever.

mod bounds;
mod properties;
mod repair;
mod state;
mod steps;

use std::collections::BTreeSet;

pub use bounds::{Insert, Operation, SegmentBounds, SegmentBug};
pub use properties::Situation;
pub use repair::{RepairBug, RepairReport, check_repair_model};
use state::State;

use super::search::{Counterexample, search_states};

#[derive(Clone, Debug, Default)]
pub struct SegmentReport {
    pub state_count: usize,
    pub situations: BTreeSet<Situation>,
}

pub fn check_segment_model(bounds: &SegmentBounds) -> Result<SegmentReport, Counterexample> {
    let mut situations = BTreeSet::new();
    let state_count = search_states(State::new(bounds), &(), |state| situations.extend(state.iter_situations()))?;
    Ok(SegmentReport { state_count, situations })
}
