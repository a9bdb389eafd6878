//! Compares positions with the recorder's clock.
//!
//! A read may name a position below one that had already completed, provided that its rows are
//! the same there. Such reads are returned as [`FreshnessCheck`]s for the replay.

use std::collections::{BTreeMap, HashSet};

use slotdb::model::Operation;
use slotdb::{Consistency, Key, Outcome, Position};

use super::timeline::Timeline;
use super::{Promise, Report};
use crate::history::{Backup, Call, History, Read, Write, WriteResult};

const MAX_LOCAL_STALENESS_US: u64 = 300_000;
const MAX_VISIBILITY_DELAY_US: u64 = 1_000_000;
/// A longer time without a new position counts as a time without a fold task.
const MAX_HEALTHY_GAP_US: u64 = 250_000;

/// The documents give no bound. This is twice the slowest documented takeover, after a lease of 3 s.
const MAX_STALL_US: u64 = 6_000_000;

/// The rows of `read` must also be the state at `position`.
pub struct FreshnessCheck<'a> {
    pub read: &'a Read,
    pub position: Position,
    pub promise: Promise,
}

/// The highest position known at each time. Both members of the pairs increase.
struct Frontier(Vec<(u64, Position)>);

impl Frontier {
    fn build(mut samples: Vec<(u64, Position)>) -> Self {
        samples.sort_unstable();
        samples.dedup_by(|next, kept| next.1 <= kept.1);
        Self(samples)
    }

    /// The start and end of each time without a new position.
    fn list_stalls(&self) -> impl Iterator<Item = (u64, u64)> {
        self.0.windows(2).map(|pair| (pair[0].0, pair[1].0)).filter(|(start, end)| end - start > MAX_HEALTHY_GAP_US)
    }

    fn get_position_before(&self, time_us: u64) -> Position {
        self.0[..self.0.partition_point(|sample| sample.0 < time_us)].last().map_or(Position(0), |sample| sample.1)
    }
}

pub fn check_real_time<'a>(history: &'a History, timeline: &Timeline, report: &mut Report) -> Vec<FreshnessCheck<'a>> {
    let verdicts = history.writes.iter().filter_map(|write| match &write.result {
        WriteResult::Decided(verdict) => Some((write.call, verdict.position)),
        _ => None,
    });
    let completions: Vec<(Call, Position)> =
        verdicts.chain(history.reads.iter().map(|read| (read.call, read.position))).collect();
    let frontier = Frontier::build(completions.iter().map(|(call, position)| (call.end_us, *position)).collect());
    check_write_order(timeline, &frontier, report);
    check_key_lookups(history, timeline, &frontier, report);
    check_monotonic_reads(history, &completions, report);
    check_direct_visibility(history, timeline, &frontier, report);
    check_availability(history, &frontier, report);
    check_backups(history, timeline, &frontier, report);
    let mut freshness_checks = Vec::new();
    for read in &history.reads {
        let (promise, allowed_staleness_us) = match read.consistency {
            Consistency::Strong | Consistency::StrongSnapshot => (Promise::Linearizability, 0),
            Consistency::Local => (Promise::LocalStaleness, MAX_LOCAL_STALENESS_US),
            _ => continue,
        };
        let position = frontier.get_position_before(read.call.start_us.saturating_sub(allowed_staleness_us));
        if position > read.position {
            report.increment_figure("reads_below_completed_position");
            freshness_checks.push(FreshnessCheck { read, position, promise });
        } else {
            *report.check_counts.entry(promise).or_default() += 1;
        }
    }
    freshness_checks
}

/// A write with an idempotency key is ordered by the first call that used the key. A write also follows the stored
/// inserts that were acknowledged before it started, which a read need not.
fn check_write_order(timeline: &Timeline, frontier: &Frontier, report: &mut Report) {
    let stored = timeline.entries.iter().filter(|(_, entry)| entry.write.result == WriteResult::Stored);
    let stored = stored.map(|(position, entry)| (entry.write.call.end_us, *position));
    let frontier = Frontier::build(stored.chain(frontier.0.iter().copied()).collect());
    for (position, entry) in &timeline.entries {
        let write = entry.write;
        let start_us = timeline.get_first_start_us(*position);
        let completed = frontier.get_position_before(start_us);
        let describe = || format!("position {completed} had completed before {write:?}, which is at {position}");
        report.check_promise(Promise::Linearizability, *position > completed, describe);
    }
}

fn check_key_lookups(history: &History, timeline: &Timeline, frontier: &Frontier, report: &mut Report) {
    let resolved_keys: HashSet<&str> = (history.writes.iter())
        .filter_map(|write| if let Operation::ResolveKey(key) = &write.operation { Some(&**key) } else { None })
        .collect();
    for lookup in &history.key_lookups {
        let expected = timeline.key_verdicts.get(&*lookup.key);
        let is_expected = match (&lookup.verdict, expected) {
            (Some(verdict), Some(expected)) => timeline.is_same_decision(verdict, expected),
            // The resolver that aborted the key may not have learned that.
            (Some(verdict), None) => verdict.outcome == Outcome::Aborted && resolved_keys.contains(&*lookup.key),
            (None, Some(expected)) => expected.position > frontier.get_position_before(lookup.call.start_us),
            (None, None) => true,
        };
        report.check_promise(Promise::KeyLookup, is_expected, || format!("expected {expected:?}, got {lookup:?}"));
    }
}

fn check_monotonic_reads(history: &History, completions: &[(Call, Position)], report: &mut Report) {
    let mut samples: BTreeMap<usize, Vec<(u64, Position)>> = BTreeMap::new();
    for (call, position) in completions {
        samples.entry(call.client_index).or_default().push((call.end_us, *position));
    }
    let frontiers: BTreeMap<usize, Frontier> =
        samples.into_iter().map(|(client_index, samples)| (client_index, Frontier::build(samples))).collect();
    for read in list_current_reads(history) {
        let last_position = frontiers[&read.call.client_index].get_position_before(read.call.start_us);
        let describe = || format!("the client had seen position {last_position} before {read:?}");
        report.check_promise(Promise::MonotonicReads, read.position >= last_position, describe);
    }
}

/// The second of a direct row starts again after each storage fault, each CPU limit and each stall of the log.
fn check_direct_visibility(history: &History, timeline: &Timeline, frontier: &Frontier, report: &mut Report) {
    let mut interruptions: Vec<(u64, u64)> = frontier.list_stalls().collect();
    let faults = history.faults.iter().filter(|fault| fault.affects_storage || fault.limits_cpu);
    interruptions.extend(faults.map(|fault| (fault.start_us, fault.end_us)));
    interruptions.sort_unstable();
    let mut reads: Vec<&Read> = list_current_reads(history).collect();
    reads.sort_by_key(|read| read.position);
    let mut reads = reads.into_iter().peekable();
    // Of the reads below the current position, the one that started last.
    let mut last_read: Option<&Read> = None;
    for (position, entry) in &timeline.entries {
        while let Some(read) = reads.next_if(|read| read.position < *position) {
            last_read = last_read.into_iter().chain([read]).max_by_key(|read| read.call.start_us);
        }
        let write = entry.write;
        let (Operation::Insert(insert), WriteResult::Stored, Outcome::Committed, Some(read)) =
            (&write.operation, &write.result, entry.outcome, last_read)
        else {
            continue;
        };
        let delay_us = find_longest_gap_us(&interruptions, write.call.end_us, read.call.start_us);
        report.raise_figure("direct_visibility_max_ms", delay_us / 1000);
        report.check_promise(Promise::DirectVisibility, delay_us <= MAX_VISIBILITY_DELAY_US, || {
            let (key, stored, missed) = (&insert.key, write.call, (read.call, read.consistency, read.position));
            format!("{key} was stored by {stored:?} and folded at {position}; {missed:?} missed it after {delay_us} us")
        });
    }
}

/// Measures each stall of the log by the longest part of it in which one node had no fault.
fn check_availability(history: &History, frontier: &Frontier, report: &mut Report) {
    let load_end_us = history.faults.iter().map(|fault| fault.end_us).max().unwrap_or(0);
    for node_index in 0..history.node_count {
        let faults = history.faults.iter().filter(|fault| fault.impaired_nodes.contains(&node_index));
        let mut interruptions: Vec<(u64, u64)> = faults.map(|fault| (fault.start_us, fault.end_us)).collect();
        interruptions.sort_unstable();
        for (start_us, end_us) in frontier.list_stalls().filter(|(start_us, _)| *start_us < load_end_us) {
            let stall_us = find_longest_gap_us(&interruptions, start_us, end_us.min(load_end_us));
            report.raise_figure("stall_with_healthy_node_max_ms", stall_us / 1000);
            report.check_promise(Promise::Availability, stall_us <= MAX_STALL_US, || {
                format!(
                    "no new position from {start_us} to {end_us} us; node {node_index} had no fault for {stall_us} us"
                )
            });
        }
    }
}

/// The replay compares a backup's rows at its position. A direct insert may also be in its inbox.
fn check_backups(history: &History, timeline: &Timeline, frontier: &Frontier, report: &mut Report) {
    for Backup { prefix, start_us, position, order_keys } in &history.backups {
        let completed = frontier.get_position_before(*start_us);
        let describe = || format!("{prefix} ends at {position}, but {completed} had completed before it started");
        report.check_promise(Promise::Backup, *position >= completed, describe);
        let entries = timeline.entries.range(..=position);
        let logged_keys: HashSet<&Key> = entries.filter_map(|(_, entry)| get_inserted_key(entry.write)).collect();
        for write in &history.writes {
            if let Some(key) = get_inserted_key(write).filter(|key| !logged_keys.contains(key))
                && write.result == WriteResult::Stored
                && write.call.end_us < *start_us
            {
                let describe = || format!("{prefix}, which started at {start_us} us, lacks {write:?}");
                report.check_promise(Promise::Backup, order_keys.contains(key), describe);
            }
        }
    }
}

fn get_inserted_key(write: &Write) -> Option<&Key> {
    match &write.operation {
        Operation::Insert(insert) => Some(&insert.key),
        _ => None,
    }
}

/// The longest time between `start_us` and `end_us` that is in none of the sorted `intervals`.
fn find_longest_gap_us(intervals: &[(u64, u64)], mut start_us: u64, end_us: u64) -> u64 {
    let mut gap_us = 0;
    for interval in intervals.iter().filter(|interval| interval.0 < end_us).chain([&(end_us, end_us)]) {
        gap_us = gap_us.max(interval.0.saturating_sub(start_us));
        start_us = start_us.max(interval.1);
    }
    gap_us
}

fn list_current_reads(history: &History) -> impl Iterator<Item = &Read> {
    history.reads.iter().filter(|read| {
        matches!(read.consistency, Consistency::Strong | Consistency::StrongSnapshot | Consistency::Local)
    })
}
