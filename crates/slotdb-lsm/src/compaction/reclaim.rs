//! Selects a key span whose garbage is worth merging into the oldest run.
//!
//! Garbage is removals, and the records that a newer run or a range tombstone hides. Its amount is
//! estimated from the tables' samples and filters, which are in memory. What the estimate misses is
//! reclaimed when it reaches an age limit.

use slotdb_format::log::StateKey;
use slotdb_format::time::Timestamp;

use super::summary::{get_weight, has_pending_tombstone};
use super::{
    ALL_KEYS, KeySpan, TableRun, TreeConfig, TreeHead, get_next_key, get_overlapping, get_span, sum_table_bytes,
    to_key_ref,
};
use crate::table::{TableFormat, TableInfo};
use crate::{KeyRef, RangeTombstones};

/// A span is compacted if it has fewer live bytes than this for each byte of garbage. Tables thus take
/// about 1.25 times their live bytes at most, and reclaiming a byte rewrites at most 4.
const MAX_LIVE_RATIO: i64 = 4;
/// Less excess garbage than this many samples may be chance.
const MIN_SAMPLE_COUNT: i64 = 3;

struct WeightedKey<'a> {
    key: &'a StateKey,
    weight: i64,
    is_garbage: bool,
}

/// The span with the most garbage beyond the allowed share. `runs` end with the oldest run.
/// `probe_newer_runs(run_index, keys)` tells which of `keys` the runs before `run_index` have.
pub(super) fn find_dense_span(
    runs: &[TableRun],
    tombstones: &RangeTombstones,
    config: &TreeConfig,
    probe_newer_runs: impl Fn(usize, &[KeyRef<'_>]) -> Vec<bool>,
) -> Option<KeySpan> {
    let mut keys = Vec::new();
    for (run_index, run) in runs.iter().enumerate() {
        let samples = run.iter().flat_map(|(_, info)| info.summary.samples.iter().map(move |sample| (info, sample)));
        let sample_keys: Vec<_> = samples.clone().map(|(_, sample)| to_key_ref(&sample.key)).collect();
        keys.extend(samples.zip(probe_newer_runs(run_index, &sample_keys)).map(|((info, sample), is_hidden)| {
            let is_deleted =
                sample.version.is_none_or(|version| tombstones.is_deleted(to_key_ref(&sample.key), version));
            let weight = (get_weight(info) / info.summary.samples.len() as u64) as i64;
            WeightedKey { key: &sample.key, weight, is_garbage: is_hidden || is_deleted }
        }));
    }
    keys.sort_by_key(|key| key.key);

    // The maximum subarray, among those whose excess is significant.
    let (mut best, mut best_excess) = (None, MAX_LIVE_RATIO * config.get_negligible_bytes() as i64);
    let (mut start, mut excess, mut largest_weight) = (0, 0, 0);
    for (index, key) in keys.iter().enumerate() {
        excess += if key.is_garbage { MAX_LIVE_RATIO * key.weight } else { -key.weight };
        largest_weight = largest_weight.max(if key.is_garbage { key.weight } else { 0 });
        if excess <= 0 {
            (start, excess, largest_weight) = (index + 1, 0, 0);
        } else if excess > best_excess && excess >= MIN_SAMPLE_COUNT * MAX_LIVE_RATIO * largest_weight {
            (best, best_excess) = (Some(start..index + 1), excess);
        }
    }
    // The garbage may reach to the next samples on both sides.
    let indexes = best?;
    let start = indexes.start.checked_sub(1).map_or(ALL_KEYS.start, |index| keys[index].key.clone());
    Some(start..keys.get(indexes.end).map_or(ALL_KEYS.end, |next| get_next_key(next.key)))
}

/// A span of the tables of `runs` that are due for a compaction at `head`. `runs` end with the oldest run.
///
/// A compaction executes only the first step of its span. So the span starts late enough for that step to reach the lowest
/// table that has been due at least half as long as any other. The steps thus follow the key order, and low keys that
/// are rewritten between them restart the pass only at doubling intervals.
pub(super) fn find_aged_span(runs: &[TableRun], head: &TreeHead, config: &TreeConfig) -> Option<KeySpan> {
    let mut due_tables: Vec<_> =
        iter_due_times(runs, head, config).filter(|(due_at, ..)| *due_at <= head.time).collect();
    due_tables.sort_by_key(|(.., info)| &info.first_key);
    let first_due_at = due_tables.iter().map(|(due_at, ..)| *due_at).min()?;
    let due_since = if first_due_at.0 == 0 { head.erased_time.unwrap_or_default() } else { first_due_at };
    let target_index = due_tables.iter().position(|(due_at, ..)| due_at.0 <= due_since.0.midpoint(head.time.0))?;
    let target_end = get_next_key(&due_tables[target_index].2.first_key);
    let start_index = due_tables[..target_index].partition_point(|(.., info)| {
        let span = info.first_key.clone()..target_end.clone();
        sum_table_bytes(runs.iter().flat_map(|run| get_overlapping(run, &span))) >= config.step_bytes
    });
    get_span(due_tables[start_index..].iter().map(|(.., info)| *info))
}

/// The index of the newest run that has a due table. Its garbage is gone only after a compaction of all runs from there on.
pub(super) fn find_newest_due_run(runs: &[TableRun], head: &TreeHead, config: &TreeConfig) -> Option<usize> {
    iter_due_times(runs, head, config).find(|(due_at, ..)| *due_at <= head.time).map(|(_, run_index, _)| run_index)
}

/// The tables that may hold or hide garbage or are of format 1, each with the time at which it is due for a compaction
/// and the index of its run.
pub(super) fn iter_due_times<'a>(
    runs: &'a [TableRun],
    head: &'a TreeHead,
    config: &TreeConfig,
) -> impl Iterator<Item = (Timestamp, usize, &'a TableInfo)> + use<'a> {
    let rewrite_ms = sum_table_bytes(runs.iter().flatten()) * 1000 / config.rewrite_bytes_per_second;
    let max_age_ms = rewrite_ms.clamp(config.min_garbage_age_ms, config.max_garbage_age_ms);
    let tables = runs.iter().enumerate().flat_map(|(index, run)| run.iter().map(move |(_, info)| (index, info)));
    tables.filter_map(move |(run_index, info)| {
        if info.format == TableFormat::Format1 {
            return Some((Timestamp(0), run_index, info));
        }
        let is_clean =
            run_index + 1 == runs.len() && info.removal_count == 0 && !has_pending_tombstone(info, &head.tombstones);
        let written_at = info.summary.written_at;
        let due_at = if Some(written_at) <= head.erased_time { 0 } else { written_at.0.saturating_add(max_age_ms) };
        (!is_clean).then_some((Timestamp(due_at), run_index, info))
    })
}
