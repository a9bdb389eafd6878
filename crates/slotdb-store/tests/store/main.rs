//! Checkpoints, garbage collection, history and backups against an in-memory store.

mod archive;
mod cache_stress;
mod copy_checks;
mod counting_store;
mod damaged_checkpoint;
mod database;
mod erasure;
mod growing_inbox;
mod growing_log;
mod history;
mod increment;
mod interrupting_store;
mod interruptions;
mod large_replays;
mod log_end;
mod maintenance;
mod protocol;
mod proxy;
mod retries;
mod statuses;
mod thinning;
