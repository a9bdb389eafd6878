//! Compares what each watch delivered with the log, and times the deliveries of holds.

use foldhash::HashMap;
use slotdb_format::ids::Position;

use super::shards::{ShardEntry, decode_event_id};
use super::{ViolationKind, Violations};
use crate::history::{RowsDigest, Table, UnixMicros, WatchRecord};
use crate::report::Distribution;

#[derive(Default)]
pub struct WatchResult {
    /// From a measured hold's verdict to each of its deliveries; 0 if the delivery was first. A hold that a watch had
    /// not reached counts until the watch was closed.
    pub delays: Distribution,
    /// The part of `delays` that is over HTTP.
    pub http_delays: Distribution,
    /// The samples of `delays` that were not delivered.
    pub undelivered_count: u64,
}

impl WatchResult {
    pub fn merge(&mut self, other: Self) {
        self.delays.merge(other.delays);
        self.http_delays.merge(other.http_delays);
        self.undelivered_count += other.undelivered_count;
    }
}

/// What one log entry wrote in one section.
struct LoggedChangeSet {
    position: Position,
    digest: RowsDigest,
    hold_verdict_at: Option<UnixMicros>,
}

/// `entries` is in the order of the log, which ends at `last_position`. It has every change of the watched sections.
pub fn check_watches(
    watches: &[&WatchRecord],
    entries: &[ShardEntry],
    last_position: Position,
    violations: &mut Violations,
) -> WatchResult {
    let (sections, mut result) = (collect_change_sets(watches, entries), WatchResult::default());
    for watch in watches {
        let change_sets = &sections[&watch.event_id];
        let change_sets = &change_sets[change_sets.partition_point(|logged| logged.position <= watch.after)..];
        let (expected, later) =
            change_sets.split_at(change_sets.partition_point(|logged| logged.position <= watch.end));
        let logged = expected.iter().map(|logged| (logged.position, logged.digest));
        let delivered = watch.deliveries.iter().map(|delivery| (delivery.position, delivery.digest));
        if watch.end > last_position || !logged.clone().eq(delivered.clone()) {
            let equal_count = logged.clone().zip(delivered).take_while(|(left, right)| left == right).count();
            let description = format_args!(
                "a watch of event {} from {} to {} delivered {:?}, but the log has {:?} and ends at {last_position}",
                watch.event_id,
                watch.after,
                watch.end,
                watch.deliveries.get(equal_count),
                logged.clone().nth(equal_count)
            );
            violations.add(ViolationKind::WrongWatch, description);
            continue;
        }
        let mut add_sample = |logged: &LoggedChangeSet, end: UnixMicros| {
            let delay = end - logged.hold_verdict_at?;
            result.delays.add_sample(delay);
            if watch.is_http {
                result.http_delays.add_sample(delay);
            }
            Some(())
        };
        expected
            .iter()
            .zip(&watch.deliveries)
            .for_each(|(logged, delivery)| _ = add_sample(logged, delivery.received_at));
        if let Some(closed_at) = watch.closed_at {
            let is_due = |logged: &&LoggedChangeSet| logged.hold_verdict_at.is_some_and(|time| time < closed_at);
            let samples = later.iter().filter(is_due).filter_map(|logged| add_sample(logged, closed_at));
            result.undelivered_count += samples.count() as u64;
        }
    }
    result
}

fn collect_change_sets(watches: &[&WatchRecord], entries: &[ShardEntry]) -> HashMap<u32, Vec<LoggedChangeSet>> {
    let mut sections: HashMap<u32, Vec<LoggedChangeSet>> =
        watches.iter().map(|watch| (watch.event_id, Vec::new())).collect();
    for &ShardEntry { position, hold_verdict_at, ref changes, .. } in entries {
        for change in changes.iter().filter(|change| change.table == Table::Seats) {
            let Some(change_sets) = decode_event_id(&change.key).and_then(|event_id| sections.get_mut(&event_id))
            else {
                continue;
            };
            let content = change.content.as_ref().map(|(value, expires_at)| (value.hash, *expires_at));
            let digest = RowsDigest::from_change(change.key.as_bytes(), content);
            match change_sets.last_mut().filter(|last| last.position == position) {
                Some(last) => last.digest += digest,
                None => change_sets.push(LoggedChangeSet { position, digest, hold_verdict_at }),
            }
        }
    }
    sections
}
