//! Checkpoints, garbage collection and history against an in-memory store.

mod archive;
mod cache_stress;
mod counting_store;
mod erasure;
mod history;
mod jobs;
mod large_replays;
mod large_scans;
mod late_watches;
mod memory;
mod protocol;
mod user_text;
