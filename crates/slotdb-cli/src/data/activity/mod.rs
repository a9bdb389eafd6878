//! The part of `slotdb status` that shows where time goes, and names the cause of slow requests.
//!
//! `sampling` reads each node's statistics twice, `report` turns them into rates, `diagnosis` applies its rules to
//! those, and `text` prints them.

mod diagnosis;
mod report;
mod sampling;
mod text;

pub use diagnosis::{Finding, diagnose_activity};
pub use report::ActivityReport;
pub use text::{format_activity, format_diagnosis};

/// Samples a node for longer than `interval` if its store seems slow, but too few requests have ended to tell.
pub async fn sample_statistics(
    nodes: &[(&str, &slotdb::Database)],
    interval: std::time::Duration,
) -> Vec<sampling::StatisticsSamples> {
    sampling::read_samples(nodes, interval, |samples| diagnosis::is_store_undecided(&report::summarize_node(samples)))
        .await
}
