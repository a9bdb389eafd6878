//! Reading the log and past states from the bucket, without joining the cluster. Nothing here writes.
//!
//! The functions are asynchronous but need no runtime, so the simulation runs them too.

mod cache;
mod changes;
mod log_point;
mod log_scan;
mod ports;
mod reads;
mod results;

pub use changes::DEFAULT_STEP_BYTES;
pub use log_point::{LogPoint, find_checkpoint_before, retry_if_collected};
pub use log_scan::{LogScanner, UncopiedBatches, read_complete_below};
pub use ports::HistoryBucket;
pub use reads::History;
