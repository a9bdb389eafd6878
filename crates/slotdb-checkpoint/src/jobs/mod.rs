//! Flushes and merges as jobs that any node can execute. One node plans them and publishes their results.
//!
//! - `flush_queue` divides the sealed layers into ranges, and keeps their jobs from one checkpoint to the next.
//! - `pool` selects a node for each job, and repeats a job that fails or is overdue.
//! - `losses` decides when an attempt on this node gives up a segment.
//! - `worker` executes a job, and `message` encodes it for another node.
//!
//! A job reads immutable objects, and creates objects under new names. Only a checkpoint makes those reachable, so a
//! job that is late, repeated or from a former checkpointer leaves only garbage. See `journal/jobs.md`.

mod flush_queue;
mod losses;
mod message;
mod pool;
mod slots;
mod worker;

use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use slotdb_format::time::Instant;

pub use flush_queue::LayerMailbox;
pub(crate) use flush_queue::{FlushPlan, FlushQueue};
pub(crate) use pool::JobPool;
pub use worker::{JobCounters, JobWorker};

#[derive(Clone, Copy, Debug)]
pub struct JobConfig {
    /// One flush takes the layers that fit this size with their referenced values, and at least one.
    pub flush_bytes: usize,
    /// The nodes take turns at a flush if its batches, which the request carries, are at most this share of its bytes.
    /// Any other leaves this node only while that has no free slot, since sending it costs about half as much as running it.
    pub max_sent_percent: usize,
    /// While the layers that wait for a checkpoint take more memory than this, each node runs one flush at a time,
    /// of half the size.
    pub max_parallel_state_bytes: usize,
}

impl Default for JobConfig {
    fn default() -> Self {
        // It bounds the memory of one flush, and the uploads that its failure discards. They take 40 s at 100 Mbit/s.
        Self { flush_bytes: 256 << 20, max_sent_percent: 50, max_parallel_state_bytes: 1536 << 20 }
    }
}

/// The other nodes, as the checkpointer uses them.
pub trait JobNetwork: Send + Sync {
    /// The addresses of the live nodes that take jobs in order of rank, without this node and the leader.
    fn list_workers(&self) -> Vec<String>;

    /// The result of [`JobWorker::handle_request`] on that node, or why the request failed.
    /// It has no timeout. Dropping the future cancels the job.
    fn send_job(&self, address: &str, request: Bytes) -> BoxFuture<'static, Result<Bytes, String>>;

    fn read_clock(&self) -> Instant;

    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()>;
}
