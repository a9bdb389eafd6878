//! Checks a history against the promises.
//!
//! Every verdict and every read names a log position, so the database supplies the order that a
//! linearizability checker would search for. It remains to verify that order: `timeline` finds the
//! one write at each position, `replay` compares each result with the reference `model` at its
//! position, and `real_time` compares positions with the recorder's clock.

mod drafts;
mod feeds;
mod log_time;
mod mirror;
mod model;
mod real_time;
mod replay;
mod report;
mod retention;
mod row_omissions;
mod selections;
mod timeline;

pub use report::{Promise, Report, Violation};
pub use timeline::get_idempotency_key;

use crate::history::{History, WriteResult};

pub fn check_history(history: &History) -> Report {
    let mut report = Report { event_counts: history.counts.clone(), ..Report::default() };
    let timeline = timeline::Timeline::build(history, &mut report);
    let log_times = log_time::LogTimes::build(history, &timeline, &mut report);
    let freshness_checks = real_time::check_real_time(history, &timeline, &mut report);
    replay::replay_history(history, &timeline, &log_times, freshness_checks, &mut report);
    drafts::check_drafts(history, &mut report);
    selections::check_selections(history, &mut report);
    retention::check_retention(history, &timeline, &mut report);
    mirror::check_promotion(history, &timeline, &mut report);
    for failure in &history.failures {
        report.check_promise(Promise::Recovery, false, || failure.clone());
    }
    for write in &history.writes {
        report.increment_figure(match write.result {
            WriteResult::Decided(_) => "writes_decided",
            WriteResult::Stored => "writes_stored",
            WriteResult::NotApplied(_) if write.intent_id.is_some() => "writes_refused_with_id",
            WriteResult::NotApplied(_) => "writes_not_applied",
            WriteResult::Unknown => "writes_unknown",
        });
    }
    report.figures.extend([("reads", history.reads.len() as u64), ("faults", history.faults.len() as u64)]);
    report.figures.insert("backups", history.backups.len() as u64);
    report.figures.insert("bulk_deletes", history.bulk_delete_count);
    report.figures.insert("burst_writer_ids", history.burst_writer_id_count);
    report
}
