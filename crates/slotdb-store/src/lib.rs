//! Access to a database's bucket: log requests, checkpoints and garbage collection.

mod background;
mod bucket;
mod collection;
mod config;
mod deletion;
mod hedge;
mod history;
mod jobs;
mod machine_clock;
mod memory;
mod object_client;
mod ownership;
mod prefix_guard;
mod read_budgets;
mod segment_repair;
mod segments;
mod service;
mod sizes;
mod tables;
mod transfer_window;
mod zonal;

pub use background::{create_worker, start_checkpointer, start_engine, start_threads};
pub use bucket::retry::RETRY_TIMEOUT;
pub use bucket::{
    Bucket, BucketError, BucketOptions, Credentials, MirrorAccess, RequestCounts, RequestOutcome, StoreRoutes,
    TimedRequest, parse_bucket_url, parse_endpoint,
};
pub use config::StorageConfig;
pub use history::{HistoryScanner, LogScanner, recover_state};
pub use jobs::JobService;
pub use machine_clock::{read_monotonic_clock, read_wall_clock};
pub use memory::read_memory_bytes;
pub use object_client::ObjectClient;
pub use segment_repair::SegmentRepair;
pub use service::{CheckpointService, LogEnd};
pub use sizes::estimate_sizes;
pub use slotdb_checkpoint::{
    JobCounters, JobNetwork, JobWorker, LateCopies, SegmentFetcher, StorageError, read_newest,
};
pub use slotdb_history::{UncopiedBatches, read_complete_below};
pub use tables::{create_table_cache, run_with_disk_timeout};
pub use zonal::{ZonalBuckets, ZonalOptions, parse_url_path};
