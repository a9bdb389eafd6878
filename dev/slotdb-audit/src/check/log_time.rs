//! Bounds on the log time at each position.
//!
//! A verdict carries no time. Change sets, reads and expiry times reveal it at some positions, and
//! since it never decreases, they bound it at all others.

use std::collections::BTreeMap;

use slotdb::model::{MutationKind, Operation};
use slotdb::{Key, Position};

use super::timeline::{Timeline, get_idempotency_key, list_rows};
use super::{Promise, Report};
use crate::history::{History, Write, WriteResult};

/// A leader's clock is used while it is within 5 s of the store's, whose resolution is 1 s.
pub const MAX_CLOCK_ERROR_MS: u64 = 7000;

/// Inclusive bounds on a log time.
#[derive(Clone, Copy, Debug)]
pub struct TimeBounds {
    pub min_ms: u64,
    pub max_ms: u64,
}

impl TimeBounds {
    pub fn create_exact(time_ms: u64) -> Self {
        Self { min_ms: time_ms, max_ms: time_ms }
    }

    pub fn add_ms(self, duration_ms: u64) -> Self {
        Self { min_ms: self.min_ms + duration_ms, max_ms: self.max_ms.saturating_add(duration_ms) }
    }
}

pub struct LogTimes(BTreeMap<Position, u64>);

impl LogTimes {
    pub fn build(history: &History, timeline: &Timeline, report: &mut Report) -> Self {
        let watched = history.deliveries.iter().map(|delivery| &delivery.change_set);
        let watched = watched.map(|change_set| (change_set.position, change_set.time.0));
        let feeds = history.feeds.iter().flat_map(|feed| &feed.change_sets);
        let watched = watched.chain(feeds.map(|change_set| (change_set.position, change_set.time.0)));
        let read = history.reads.iter().filter_map(|read| Some((read.position, read.time?.0)));
        let derived = list_rows(history).filter_map(|row| {
            let ttl_ms = get_ttl_ms(timeline.entries.get(&row.version)?.write, &row.key)?;
            Some((row.version, row.expires_at?.0.saturating_sub(ttl_ms)))
        });
        let mut samples: Vec<(Position, u64)> = watched.chain(read).chain(derived).collect();
        samples.sort_unstable();
        samples.dedup();
        for pair in samples.windows(2) {
            let is_ordered = pair[0].0 < pair[1].0 && pair[0].1 <= pair[1].1;
            report.check_promise(Promise::LogTime, is_ordered, || format!("(position, time) pairs {pair:?}"));
        }
        for &(position, time_ms) in &samples {
            let Some(write) = timeline.entries.get(&position).map(|entry| entry.write) else { continue };
            if matches!(write.result, WriteResult::Decided(_)) && get_idempotency_key(write).is_none() {
                let [start_ms, end_ms] =
                    [write.call.start_us, write.call.end_us].map(|us| history.start_time.0 + us / 1000);
                let error_ms = time_ms.abs_diff(time_ms.clamp(start_ms, end_ms));
                report.raise_figure("log_time_error_max_ms", error_ms);
                let describe =
                    || format!("log time {time_ms} is {error_ms} ms from the real time {start_ms} of {write:?}");
                report.check_promise(Promise::LogTime, error_ms <= MAX_CLOCK_ERROR_MS, describe);
            }
        }
        Self(samples.into_iter().collect())
    }

    pub fn get_bounds(&self, position: Position) -> TimeBounds {
        TimeBounds {
            min_ms: self.0.range(..=position).next_back().map_or(0, |(_, time_ms)| *time_ms),
            max_ms: self.0.range(position..).next().map_or(u64::MAX, |(_, time_ms)| *time_ms),
        }
    }
}

/// The TTL that `write` gave the row with `key`. The allocations of a transaction have one TTL.
fn get_ttl_ms(write: &Write, key: &Key) -> Option<u64> {
    let Operation::Transaction(transaction) = &write.operation else { return None };
    let is_named = transaction.mutations.iter().any(|mutation| mutation.key == *key);
    let mut mutations = transaction.mutations.iter().filter(|mutation| !is_named || mutation.key == *key);
    mutations.find_map(|mutation| match mutation.kind {
        MutationKind::Allocate(ref allocation) => allocation.ttl_ms,
        MutationKind::Create { ttl_ms, .. } | MutationKind::Put { ttl_ms, .. } | MutationKind::SetExpiry { ttl_ms } => {
            ttl_ms
        }
        _ => None,
    })
}
