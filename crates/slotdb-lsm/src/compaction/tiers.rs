//! Selects runs of similar size to merge. With `n` checkpoints of equal size, a row is rewritten
//! about log(n) / log(`merge_width`) times.

use std::ops::Range;

use super::{TableRun, TreeConfig, sum_table_bytes};

/// A run belongs to the tier of the next newer ones unless it is this many times their largest.
const MAX_SIZE_RATIO: u64 = 3;

/// The indexes of consecutive `runs` to merge, among the first `run_count`. The runs for which `is_busy` holds are in a compaction.
pub(super) fn select_tier(
    runs: &[TableRun],
    is_busy: &[bool],
    run_count: usize,
    config: &TreeConfig,
) -> Option<Range<usize>> {
    let is_idle = |indexes: &Range<usize>| indexes.end <= run_count && !is_busy[indexes.clone()].contains(&true);
    let sizes: Vec<u64> = runs.iter().map(sum_table_bytes).collect();
    let sum_sizes = |indexes: &Range<usize>| sizes[indexes.clone()].iter().sum::<u64>();
    let mut is_excluded = is_busy.to_vec();
    for indexes in find_unfinished_merges(runs) {
        if is_idle(&indexes) {
            return Some(indexes);
        }
        is_excluded[indexes].fill(true);
    }

    for start in 0..run_count {
        let (mut end, mut largest_bytes) = (start, sizes[start].max(config.get_negligible_bytes()));
        while end < run_count.min(start + 2 * config.merge_width)
            && !is_excluded[end]
            && sizes[end] <= MAX_SIZE_RATIO * largest_bytes
        {
            largest_bytes = largest_bytes.max(sizes[end]);
            end += 1;
        }
        // Runs that fit in one table are cheap to merge early, which gives reads fewer runs.
        let is_small = sum_sizes(&(start..end)) <= config.table_bytes;
        if end - start >= if is_small { config.merge_width / 2 } else { config.merge_width }.max(2) {
            return Some(start..end);
        }
    }

    // Sizes that grow steadily form no tier.
    let windows = (config.merge_width..=runs.len()).map(|end| end - config.merge_width..end);
    let is_crowded = is_busy.iter().filter(|is_busy| !**is_busy).count() >= config.max_run_count / 2;
    windows.filter(|indexes| is_crowded && is_idle(indexes)).min_by_key(sum_sizes)
}

/// Each sequence of draining runs, with the run after it.
fn find_unfinished_merges(runs: &[TableRun]) -> Vec<Range<usize>> {
    let is_draining = |index: usize| runs[index][0].1.summary.is_draining;
    let (mut merges, mut start) = (Vec::new(), 0);
    for index in (0..runs.len()).filter(|index| !is_draining(*index) || index + 1 == runs.len()) {
        merges.extend((index > start).then_some(start..index + 1));
        start = index + 1;
    }
    merges
}
