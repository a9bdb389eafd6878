//! Measures when acknowledged orders became visible to other clients, and checks the time limit.
//!
//! Observers poll with `local` reads. An order is visible from the first read whose position is at
//! least the order's. The limit restarts after each interval in which a fault stopped the fold task.

use std::ops::Range;
use std::time::Duration;

use slotdb_format::ids::Position;

use super::{CheckerArgs, ViolationKind, Violations};
use crate::history::{History, ReadResult, StorageCondition, Timing, UnixMicros, WriteRecord};

/// A pause in verdicts of this length, during a fault, means that no leader was folding.
const MIN_LEADERLESS_INTERVAL: Duration = Duration::from_millis(150);

pub struct Visibility {
    limit: Duration,
    interruptions: Vec<Range<UnixMicros>>,
    observers: Vec<Vec<(Timing, Position)>>,
}

impl Visibility {
    pub fn new(history: &History, args: &CheckerArgs) -> Self {
        let limit = Duration::from_millis(args.visibility_limit_ms.into()) + args.get_clock_tolerance();
        Self { limit, interruptions: find_fold_interruptions(history), observers: collect_observations(history) }
    }

    /// `record` is an acknowledged order, logged at `position`. Returns how much later the last observer saw it.
    pub fn check_order(
        &self,
        record: &WriteRecord,
        position: Position,
        violations: &mut Violations,
    ) -> Option<Duration> {
        let acknowledged_at = record.timing.completed_at;
        let mut longest_delay = None;
        for observations in &self.observers {
            let (misses, hits) = observations.split_at(observations.partition_point(|&(_, seen)| seen < position));
            let last_miss = misses.last().map(|(timing, _)| timing.started_at).filter(|&time| time > acknowledged_at);
            let visible_at = hits.first().map(|(timing, _)| timing.completed_at).or(last_miss);
            longest_delay = longest_delay.max(visible_at.map(|time| time - acknowledged_at));
            let Some(missed_at) = last_miss.filter(|&time| time > acknowledged_at + self.limit) else { continue };
            if missed_at > compute_deadline(acknowledged_at, self.limit, &self.interruptions) {
                let delay = missed_at - acknowledged_at;
                let description = format_args!("a read {delay:?} later missed {record:?}, logged at {position}");
                violations.add(ViolationKind::LateVisibility, description);
            }
        }
        longest_delay
    }
}

/// Each observer's reads, which it makes one at a time.
fn collect_observations(history: &History) -> Vec<Vec<(Timing, Position)>> {
    let mut observations = vec![Vec::new(); history.clients.len()];
    for record in history.reads.iter().filter(|record| history.clients[record.client_index].is_observer) {
        if let ReadResult::Page(page) = &record.result {
            observations[record.client_index].push((record.timing, page.position));
        }
    }
    observations.retain(|reads| !reads.is_empty());
    observations
}

/// Sorted by start.
fn find_fold_interruptions(history: &History) -> Vec<Range<UnixMicros>> {
    let gaps = history.verdict_times.windows(2).map(|pair| pair[0]..pair[1]);
    let overlaps_fault = |gap: &Range<UnixMicros>| {
        history.faults.iter().any(|fault| fault.started_at <= gap.end && gap.start <= fault.ended_at)
    };
    let leaderless = gaps.filter(|gap| gap.end - gap.start >= MIN_LEADERLESS_INTERVAL && overlaps_fault(gap));
    let storage_faults = history.faults.iter().filter(|fault| fault.storage != StorageCondition::Healthy);
    let mut intervals: Vec<_> =
        leaderless.chain(storage_faults.map(|fault| fault.started_at..fault.ended_at)).collect();
    intervals.sort_by_key(|interval| interval.start);
    intervals
}

fn compute_deadline(acknowledged_at: UnixMicros, limit: Duration, interruptions: &[Range<UnixMicros>]) -> UnixMicros {
    interruptions.iter().fold(acknowledged_at + limit, |deadline, interval| {
        if interval.start <= deadline { deadline.max(interval.end + limit) } else { deadline }
    })
}
