//! What a submission costs, and the class that follows from it.
//!
//! The unit of cost is one byte that is parsed, loaded or logged. CPU time is converted to it.
//! Cost decides only the order of submissions, so no measurement can change what a verdict means.

use std::sync::Arc;
use std::time::Duration;

/// One core copies, compresses or scans a byte in about this time.
const NANOSECONDS_PER_BYTE: u128 = 4;
/// Looking up one key, before any measurement.
pub(super) const KEY_COST: usize = 256;
/// Every node indexes and checkpoints each effect of an entry.
pub(super) const EFFECT_COST: usize = 64;
/// The base class is charged at most this multiple of its highest cost for an attempt. A longer one was preempted,
/// or its kind is about to leave the class.
pub(super) const MAX_BASE_CHARGE_FACTOR: usize = 4;
/// The last level has no highest cost.
const LEVEL_COUNT: usize = 8;
pub(super) const CLASS_COUNT: usize = 4 * LEVEL_COUNT;
const HISTORY_SLOT_COUNT: usize = 1 << 14;
/// A sample counts as at most this multiple of the estimate, since a thread may be preempted during a measurement.
const MAX_SAMPLE_FACTOR: usize = 8;

/// A monotonic clock for measuring work on any thread. Only differences of its readings are used.
#[derive(Clone)]
pub struct CostClock(Arc<dyn Fn() -> Duration + Send + Sync>);

impl CostClock {
    pub fn new(read_clock: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        Self(Arc::new(read_clock))
    }

    /// Returns the result of `run` and the cost of its time.
    pub(super) fn measure_cost<T>(&self, run: impl FnOnce() -> T) -> (T, usize) {
        let started_at = self.0();
        let result = run();
        (result, (self.0().saturating_sub(started_at).as_nanos() / NANOSECONDS_PER_BYTE) as usize)
    }
}

/// The submissions whose costs are within a factor of four. Classes have equal shares of each resource.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct CostClass {
    pub level: usize,
    /// It may log more than the base class does. The others never wait for the log's rate, however long they take
    /// to load or to check, so no writer of large rows shares a queue with them.
    pub is_paced: bool,
    /// It scans or writes over `max_inline_json_bytes`. No such submission runs while a worker evaluates one,
    /// so no large row changes and the worker's results stay valid. It implies `is_paced`.
    pub is_exclusive: bool,
    /// Its operations are urgent, so they share neither a queue nor a rate with bulk writes. It implies `is_paced`, and
    /// excludes `is_exclusive`.
    pub is_urgent: bool,
}

impl CostClass {
    pub const BASE: Self = Self { level: 0, is_paced: false, is_exclusive: false, is_urgent: false };

    pub fn from_index(index: usize) -> Self {
        Self { level: index / 4, is_paced: index % 4 >= 1, is_urgent: index % 4 == 1, is_exclusive: index % 4 == 3 }
    }

    pub fn get_index(self) -> usize {
        4 * self.level + 2 * usize::from(self.is_paced) + usize::from(self.is_exclusive) - usize::from(self.is_urgent)
    }
}

pub(super) fn find_level(cost: usize, base_class_cost: usize) -> usize {
    (0..LEVEL_COUNT).find(|level| cost <= get_max_cost(*level, base_class_cost)).expect("the last level has no limit")
}

pub(super) fn get_max_cost(level: usize, base_class_cost: usize) -> usize {
    if level + 1 < LEVEL_COUNT { base_class_cost << (2 * level) } else { usize::MAX }
}

/// The moving average of the measured cost of each kind of submission. It finds the costs that no budget counts.
/// Direct-mapped: a kind replaces the previous one of its slot.
pub(super) struct CostHistory(Vec<(u64, usize)>);

impl Default for CostHistory {
    fn default() -> Self {
        Self(vec![(0, 0); HISTORY_SLOT_COUNT])
    }
}

impl CostHistory {
    /// At least `known_cost`.
    pub fn estimate_cost(&self, kind_hash: u64, known_cost: usize) -> usize {
        let (stored_hash, cost) = self.0[kind_hash as usize % HISTORY_SLOT_COUNT];
        if stored_hash == kind_hash { cost.max(known_cost) } else { known_cost }
    }

    pub fn record_cost(&mut self, kind_hash: u64, known_cost: usize, measured_cost: usize) {
        let estimate = self.estimate_cost(kind_hash, known_cost);
        let sample = measured_cost.min(estimate.saturating_mul(MAX_SAMPLE_FACTOR));
        self.0[kind_hash as usize % HISTORY_SLOT_COUNT] = (kind_hash, estimate - estimate / 4 + sample / 4);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_sample_is_forgotten_and_repeated_ones_are_not() {
        let mut history = CostHistory::default();
        let mut record_costs = |costs: &[usize]| {
            costs.iter().for_each(|cost| history.record_cost(1, 1000, *cost));
            find_level(history.estimate_cost(1, 1000), 4096)
        };
        assert_eq!(record_costs(&[1000, 10_000_000]), 0);
        assert_eq!(record_costs(&[1000, 1_000_000].repeat(12)), 4);
        assert_eq!(record_costs(&[1000; 20]), 0);
        assert_eq!(history.estimate_cost(1 + HISTORY_SLOT_COUNT as u64, 7), 7);
    }
}
