//! What each fault of a run did to the holds that were scheduled during it.

use std::time::Duration;

use super::distribution::Distribution;
use crate::history::{History, Timing, UnixMicros};

/// A hold that takes this many times the median latency of the run counts as delayed.
pub(super) const DELAY_FACTOR: f64 = 1.5;
const INTERVAL: Duration = Duration::from_millis(20);

/// The latencies of holds, for each fault and each `INTERVAL` of scheduled start time after it.
#[derive(Default)]
pub struct FaultLatencies(foldhash::HashMap<(usize, u32), Distribution>);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct FaultImpact {
    pub slowest_hold_ms: f64,
    /// From the start of the fault to the end of the first run of intervals in which most holds were delayed.
    pub recovery_ms: f64,
}

impl FaultLatencies {
    /// A hold belongs to the last fault that started before its answer, until the next fault starts.
    pub fn add_hold(&mut self, history: &History, timing: &Timing) {
        let started_count = history.faults.partition_point(|fault| fault.started_at <= timing.completed_at);
        if let Some(fault_index) = started_count.checked_sub(1) {
            self.add_sample(fault_index, history.faults[fault_index].started_at, timing);
        }
    }

    fn add_sample(&mut self, fault_index: usize, fault_start: UnixMicros, timing: &Timing) {
        let interval_index = (timing.scheduled_at - fault_start).div_duration_f64(INTERVAL) as u32;
        self.0.entry((fault_index, interval_index)).or_default().add_sample(timing.completed_at - timing.scheduled_at);
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(key, other)| self.0.entry(key).or_default().merge(other));
    }

    /// One element for each fault. `usual_ms` is the median latency of the run's holds.
    pub fn compute_impacts(&self, fault_count: usize, usual_ms: f64) -> Vec<FaultImpact> {
        let mut summaries: Vec<_> = self.0.iter().map(|(&key, distribution)| (key, distribution.summarize())).collect();
        summaries.sort_by_key(|(key, _)| *key);
        let mut impacts = vec![FaultImpact::default(); fault_count];
        for intervals in summaries.chunk_by(|left, right| left.0.0 == right.0.0) {
            let is_delayed = |p50_ms: f64| p50_ms > usual_ms * DELAY_FACTOR;
            let delayed = (intervals.iter())
                .skip_while(|(_, summary)| !is_delayed(summary.p50_ms))
                .take_while(|(_, summary)| is_delayed(summary.p50_ms));
            impacts[intervals[0].0.0] = FaultImpact {
                slowest_hold_ms: intervals.iter().map(|(_, summary)| summary.max_ms).fold(0.0, f64::max),
                recovery_ms: delayed.last().map_or(0.0, |((_, index), _)| (INTERVAL * (index + 1)).as_secs_f64() * 1e3),
            };
        }
        impacts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_fault_has_its_slowest_hold_and_recovery_time() {
        let (mut latencies, fault_start) = (FaultLatencies::default(), UnixMicros::default());
        for start_ms in 0..1_000 {
            // No hold is answered before 200 ms.
            let [scheduled_at, completed_at] =
                [start_ms, (start_ms + 40).max(200)].map(|time_ms| fault_start + Duration::from_millis(time_ms));
            latencies.add_sample(1, fault_start, &Timing { scheduled_at, started_at: scheduled_at, completed_at });
        }
        let expected = FaultImpact { slowest_hold_ms: 200.0, recovery_ms: 140.0 };
        assert_eq!(latencies.compute_impacts(2, 40.0), [FaultImpact::default(), expected]);
    }
}
