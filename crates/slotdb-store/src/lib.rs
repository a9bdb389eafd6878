//! Access to a database's bucket: log requests, checkpoints and garbage collection.

mod background;
mod bucket;
mod collection;
mod config;
mod deletion;
mod fencing;
mod hedge;
mod history;
mod log_goal;
pub mod maintenance;
mod object_client;
mod read_budgets;
mod seal;
mod service;
mod sizes;
mod tables;
mod zonal;

pub use background::{lower_thread_priority, start_checkpointer, start_engine};
pub use bucket::{
    Bucket, BucketError, BucketOptions, ClockSample, Credentials, RequestCounts, RequestOutcome, TimedRequest,
};
pub use config::StorageConfig;
pub use history::{HistoryScanner, LogScanner, recover_state};
pub use log_goal::find_log_goal;
pub use object_client::ObjectClient;
pub use seal::{check_sealable, seal_database, validate_seal};
pub use service::{CheckpointService, LogEnd};
pub use sizes::estimate_sizes;
pub use slotdb_checkpoint::StorageError;
pub use slotdb_history::{UncopiedBatches, read_complete_below};
pub use tables::create_table_cache;
pub use zonal::{ZonalBuckets, ZonalOptions};
