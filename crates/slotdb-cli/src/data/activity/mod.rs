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
pub use sampling::sample_statistics;
pub use text::{format_activity, format_diagnosis};
