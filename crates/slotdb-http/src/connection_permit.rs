//! What one connection counts against: the limit on connections for requests, or the memory for watches.

use std::sync::Arc;

use parking_lot::Mutex;
use slotdb_node::DescriptorBudget;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::ApiError;

/// The buffers of a watch's connection and of its TLS session, its tasks, and a decoded window.
const WATCH_BYTES: usize = 64 << 10;

/// With whether it is the permit of a watch.
#[derive(Clone)]
pub struct ConnectionPermit(Arc<Mutex<(OwnedSemaphorePermit, bool)>>);

pub struct WatchLimit {
    permits: Arc<Semaphore>,
    refusal: String,
}

impl ConnectionPermit {
    pub fn new(permit: OwnedSemaphorePermit) -> Self {
        Self(Arc::new(Mutex::new((permit, false))))
    }

    /// Such a connection is closed after its response.
    pub fn is_for_watch(&self) -> bool {
        self.0.lock().1
    }
}

impl WatchLimit {
    pub fn new(max_watch_bytes: usize) -> Self {
        let (count, resource) = (max_watch_bytes / WATCH_BYTES, "memory").min((
            DescriptorBudget::from_process_limit().get_http_watch_count(),
            "limit of file descriptors (ulimit -n)",
        ));
        let refusal = format!("the node's {resource} allows {count} HTTP watches");
        Self { permits: Arc::new(Semaphore::new(count.min(Semaphore::MAX_PERMITS))), refusal }
    }

    /// The connection counts as a watch from now on.
    pub fn admit_watch(&self, connection: &ConnectionPermit) -> Result<(), ApiError> {
        let permit =
            self.permits.clone().try_acquire_owned().map_err(|_| ApiError::for_overload(self.refusal.clone()))?;
        *connection.0.lock() = (permit, true);
        Ok(())
    }
}
