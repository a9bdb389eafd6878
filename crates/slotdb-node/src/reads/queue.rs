//! Admission of reads: each needs a permit of its connection, then one of the node.
//!
//! A read waits for as long as its caller does. A read that finds a queue full is refused at once.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::connections::SharedOutput;

pub struct ReadQueue {
    executing: Arc<Semaphore>,
    waiting: Semaphore,
}

pub struct Permits {
    /// Held until the response has left the connection's backlog.
    pub connection: OwnedSemaphorePermit,
    pub node: OwnedSemaphorePermit,
}

/// `None` if a queue is full, `timeout` has passed or the connection has closed.
pub async fn acquire_permits(node_queue: &ReadQueue, output: &SharedOutput, timeout: Duration) -> Option<Permits> {
    let connection_queue = output.lock().get_read_queue();
    let connection = connection_queue.try_acquire_permit();
    let node = connection.as_ref().and_then(|_| node_queue.try_acquire_permit());
    let connection = match (connection, node) {
        (Some(connection), Some(node)) => return Some(Permits { connection, node }),
        (connection, _) => connection,
    };
    let wait_for_permits = async {
        let connection = match connection {
            Some(connection) => connection,
            None => connection_queue.wait_for_permit().await?,
        };
        Some(Permits { connection, node: node_queue.wait_for_permit().await? })
    };
    // The box keeps the timer out of the future of every read.
    Box::pin(tokio::time::timeout(timeout, wait_for_permits)).await.ok().flatten()
}

impl ReadQueue {
    pub fn new(max_executing: usize, max_waiting: usize) -> Self {
        Self { executing: Arc::new(Semaphore::new(max_executing)), waiting: Semaphore::new(max_waiting) }
    }

    /// Refuses the waiting reads and all later ones.
    pub fn close(&self) {
        self.executing.close();
    }

    fn try_acquire_permit(&self) -> Option<OwnedSemaphorePermit> {
        self.executing.clone().try_acquire_owned().ok()
    }

    async fn wait_for_permit(&self) -> Option<OwnedSemaphorePermit> {
        let _waiting = self.waiting.try_acquire().ok()?;
        self.executing.clone().acquire_owned().await.ok()
    }
}
