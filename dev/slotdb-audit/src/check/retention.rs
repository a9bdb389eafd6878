//! What the history must still have, and what a purge may and must remove.

use slotdb::{FailedCheck, Key, Position};

use super::log_time::MAX_CLOCK_ERROR_MS;
use super::timeline::Timeline;
use super::{Promise, Report};
use crate::history::History;

/// Whether the entry at `position` was certainly retained at `time_us`.
pub fn is_retained(history: &History, timeline: &Timeline, position: Position, time_us: u64) -> bool {
    if history.purge.is_some_and(|purge| position <= purge.position && purge.start_us < time_us) {
        return false;
    }
    let written_us = timeline.entries.range(..=position).next_back().map_or(0, |(position, _)| {
        // Any earlier call with the same idempotency key may have caused the entry.
        timeline.get_first_start_us(*position)
    });
    // Log time steps only by a clock error, and the shortest retention is 5 s.
    let retention_ms = history.retention_ms.saturating_sub(2 * MAX_CLOCK_ERROR_MS).max(1000);
    time_us.saturating_sub(written_us) / 1000 < retention_ms
}

/// Whether a purge may have removed the row key of the rejection at `position`, and has.
pub fn is_erased(purge_position: Position, position: Position, failed_check: &FailedCheck) -> bool {
    let has_no_key = failed_check.key == Key::default() || failed_check.key == Key::from("");
    position <= purge_position && has_no_key && !failed_check.is_exhausted()
}

pub fn check_retention(history: &History, timeline: &Timeline, report: &mut Report) {
    for &(position, time_us) in &history.retention_refusals {
        let describe = || format!("position {position} was refused as not retained at {time_us} us");
        report.check_promise(Promise::Retention, !is_retained(history, timeline, position, time_us), describe);
    }
    if let Some(erasure) = &history.erasure {
        let is_erased = erasure.remaining_copies.is_empty() && erasure.is_live_value_found;
        report.check_promise(Promise::Purge, is_erased, || format!("after the purge: {erasure:?}"));
    }
}
