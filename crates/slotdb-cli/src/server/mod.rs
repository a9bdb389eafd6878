//! The commands that run nodes or prepare their files.

mod bench_node;
mod dev;
mod http;
mod named_tokens;
mod process;
mod security;
mod serve;
mod signals;
mod tuning;
mod zonal;

pub use bench_node::{BenchNodeArgs, run_bench_node};
pub use dev::{DevArgs, run_dev};
pub use security::{SecurityCommand, run_security};
pub use serve::{ServeArgs, run_serve};
pub use tuning::SlotIntervalArgs;
pub use zonal::ZonalArgs;
