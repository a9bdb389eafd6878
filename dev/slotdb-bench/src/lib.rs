//! Multi-process benchmarks, fault injection and the history checker.
//!
//! The `slotdb` binary mounts [`BenchCommand`] and [`DemoArgs`]; every child process is that same binary.
//!
//! Layers: `commands` start a `cluster` and a fleet of `worker` processes, which issue the
//! [`workload`] and record a `history` while `faults` are injected. The log is copied to an `archive`,
//! `recovery` reads the final state, the `checker` compares all three, and `report` prints the figures.

mod archive;
mod checker;
mod cluster;
mod commands;
mod faults;
mod history;
mod mirror;
mod neighbour;
mod recovery;
mod report;
mod worker;
pub mod workload;

pub use commands::{BenchCommand, BucketFlags, ClusterFlags, DemoArgs, run_bench, run_demo};
