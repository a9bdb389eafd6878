//! Connects flush and merge jobs to the requests between nodes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use slotdb_cluster::wire::requests::{PeerClient, send_job};
use slotdb_format::time::Instant;
use slotdb_store::{JobNetwork, JobWorker, read_monotonic_clock};

use crate::context::Context;

pub struct PeerJobNetwork(pub Arc<dyn PeerClient>);

impl JobNetwork for PeerJobNetwork {
    fn list_workers(&self) -> Vec<String> {
        self.0.get_members().list_job_workers()
    }

    fn send_job(&self, address: &str, request: Bytes) -> BoxFuture<'static, Result<Bytes, String>> {
        send_job(&*self.0, address, request)
    }

    fn read_clock(&self) -> Instant {
        read_monotonic_clock()
    }

    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }
}

/// The job runs on the worker's low-priority threads.
pub async fn handle_job(context: &Context, request: Bytes) -> Bytes {
    match context.jobs.get() {
        Some(jobs) => jobs.handle_request(request).await,
        None => JobWorker::encode_refusal(&"the node has not opened a checkpoint"),
    }
}
