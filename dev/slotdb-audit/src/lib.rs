//! A black-box check of slotdb's promises, which shares no code with the simulator or the benchmark.
//!
//! `record` drives real node processes through the public client while it injects faults, and
//! produces a [`history::History`]. `check` compares that history with a reference model.

mod check;
pub mod history;
mod record;
pub mod schema;

pub use check::{Promise, Report, Violation, check_history};
pub use record::{FaultClass, RecordOptions, record_history};
