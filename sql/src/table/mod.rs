//! The tables of one snapshot, as DataFusion sees them.
//!
//! Invariants:
//! - Every read of a statement, the samples included, is at one position.
//! - A value that a statement reads either fits its column exactly, or fails the statement.
//! - Pushdown omits only rows for which the filter is certainly not true. DataFusion applies the filter again.

mod batch;
mod columns;
mod constraints;
mod nodes;
mod provider;
mod pushdown;
mod scan;
mod snapshot;

pub use columns::SUMMABLE_PRECISION;
pub use nodes::Nodes;
pub use provider::SnapshotSchema;
pub use snapshot::{Snapshot, TableOptions};
