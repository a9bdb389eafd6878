//! Connects the real flush and merge jobs to the simulated network and clock.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use slotdb_checkpoint::{JobCounters, JobNetwork};
use slotdb_cluster::wire::requests::{PeerClient, send_job};
use slotdb_format::time::Instant;
use slotdb_history::HistoryBucket;

use super::storage::BucketClient;
use crate::oracle::Statistics;

pub struct SimulatedJobNetwork {
    pub peer_client: Arc<dyn PeerClient>,
    pub clock: BucketClient,
}

impl JobNetwork for SimulatedJobNetwork {
    fn list_workers(&self) -> Vec<String> {
        self.peer_client.get_members().list_job_workers()
    }

    fn send_job(&self, address: &str, request: Bytes) -> BoxFuture<'static, Result<Bytes, String>> {
        send_job(&*self.peer_client, address, request)
    }

    fn read_clock(&self) -> Instant {
        self.clock.read_clock()
    }

    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.clock.start_timer(duration)
    }
}

/// Moves the totals of `counters` to `statistics`.
pub fn take_job_counts(counters: &JobCounters, statistics: &mut Statistics) {
    statistics.flush_job_count += counters.flush_count.swap(0, Relaxed);
    statistics.merge_job_count += counters.merge_count.swap(0, Relaxed);
    statistics.sent_job_count += counters.sent_count.swap(0, Relaxed);
    statistics.repeated_job_count += counters.repeated_count.swap(0, Relaxed);
}
