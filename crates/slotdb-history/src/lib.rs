//! Reading the log and past states from the bucket, without joining the cluster. Nothing here writes.
//!
//! The functions are asynchronous but need no runtime, so the simulation runs them too.

mod cache;
mod changes;
mod index_cache;
mod indexed_parts;
mod inlining;
mod key_filter;
mod legacy_inserts;
mod load_turns;
mod log_scan;
mod ports;
mod reads;
mod recent_batches;
mod recovered_values;
mod replays;
mod retry;
mod scan_part;
mod scanner;
mod segment_losses;
mod source;

pub use changes::DEFAULT_STEP_BYTES;
pub use legacy_inserts::check_legacy_inserts;
pub use log_scan::{LogScanner, UncopiedBatches, read_complete_below, read_recorded_slot, read_slot_step};
pub use ports::HistoryBucket;
pub use reads::{History, HistorySize};
pub use replays::apply_catalog_effects;
pub use retry::retry_if_collected;
pub use scanner::HistoryScanner;
