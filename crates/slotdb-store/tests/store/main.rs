//! Checkpoints, garbage collection, history and backups against an in-memory store.

mod closing;
mod database;
mod engine;
mod history;
mod maintenance;
mod protocol;
mod proxy;
mod retries;
