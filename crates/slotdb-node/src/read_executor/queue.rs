//! Admission of reads: each needs permits of its connection, then of the node.
//!
//! A read starts with a permit that covers `CHEAP_READ_BYTES`. One that needs more exchanges it for
//! permits by the byte, so costly reads never occupy the permits of cheap ones. If those are not free,
//! the read stops, waits for them holding nothing, and starts again.

use std::sync::Arc;

use slotdb_format::limits::{MAX_GET_BYTES, MAX_PAGE_BYTES};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

/// What every executing read may hold. Byte permits are taken in multiples of it.
const CHEAP_READ_BYTES: usize = 256 << 10;
/// The largest result, and the blocks that are in flight for it.
const MAX_READ_BYTES: usize = MAX_GET_BYTES + MAX_PAGE_BYTES;
/// A read that was stopped waits for this multiple of what it needed then, so it is rarely stopped again.
const RESTART_BYTES_FACTOR: usize = 4;

pub struct ReadQueue {
    executing: Arc<Semaphore>,
    waiting: Semaphore,
    /// The reads that wait for it are bounded by the node's budget for unanswered requests.
    costly_bytes: Arc<Semaphore>,
    closed: CancellationToken,
}

/// The queues that one read passes.
#[derive(Clone, Copy)]
pub struct ReadQueues<'a> {
    pub connection: &'a ReadQueue,
    pub node: &'a ReadQueue,
}

pub struct Permits {
    /// Held until the response has left the connection's backlog.
    pub connection: OwnedSemaphorePermit,
    node: OwnedSemaphorePermit,
    /// 0 for the permits of a cheap read.
    costly_bytes: usize,
}

impl ReadQueue {
    pub fn new(max_executing: usize, max_waiting: usize, max_costly_bytes: usize) -> Self {
        assert!(max_costly_bytes >= MAX_READ_BYTES, "max_costly_bytes admits the largest read");
        Self {
            executing: Arc::new(Semaphore::new(max_executing)),
            waiting: Semaphore::new(max_waiting),
            costly_bytes: Arc::new(Semaphore::new(max_costly_bytes)),
            closed: CancellationToken::new(),
        }
    }

    /// Ends the waiting and executing reads, and refuses all later ones.
    pub fn close(&self) {
        self.executing.close();
        self.costly_bytes.close();
        self.closed.cancel();
    }

    pub async fn wait_until_closed(&self) {
        self.closed.cancelled().await;
    }

    /// `None` if the queue is closed.
    pub async fn acquire_costly_bytes(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        self.costly_bytes.clone().acquire_many_owned(byte_count as u32).await.ok()
    }

    /// `None` if the queue is full or closed.
    async fn wait_for_permit(&self) -> Option<OwnedSemaphorePermit> {
        if let Some(permit) = try_acquire_permits(&self.executing, 1) {
            return Some(permit);
        }
        let _waiting = self.waiting.try_acquire().ok()?;
        self.executing.clone().acquire_owned().await.ok()
    }
}

impl ReadQueues<'_> {
    pub fn try_admit_read(self) -> Option<Permits> {
        let connection = try_acquire_permits(&self.connection.executing, 1)?;
        Some(Permits { connection, node: try_acquire_permits(&self.node.executing, 1)?, costly_bytes: 0 })
    }

    /// `None` if a queue is full or closed.
    pub async fn admit_read(self) -> Option<Permits> {
        let connection = self.connection.wait_for_permit().await?;
        Some(Permits { connection, node: self.node.wait_for_permit().await?, costly_bytes: 0 })
    }

    /// For a read that was stopped when it needed `needed_bytes`. `None` if a queue is closed.
    pub async fn admit_costly_read(self, needed_bytes: usize) -> Option<Permits> {
        let costly_bytes = round_bytes(needed_bytes * RESTART_BYTES_FACTOR);
        let connection = self.connection.acquire_costly_bytes(costly_bytes).await?;
        Some(Permits { connection, node: self.node.acquire_costly_bytes(costly_bytes).await?, costly_bytes })
    }

    /// Makes `permits` cover `total_bytes`. Returns `false` if that needs a wait.
    pub fn try_reserve_bytes(self, permits: &mut Permits, total_bytes: usize) -> bool {
        if total_bytes.min(MAX_READ_BYTES) <= permits.costly_bytes.max(CHEAP_READ_BYTES) {
            return true;
        }
        let costly_bytes = round_bytes(total_bytes);
        let acquire_growth =
            |queue: &ReadQueue| try_acquire_permits(&queue.costly_bytes, costly_bytes - permits.costly_bytes);
        let Some((connection, node)) = acquire_growth(self.connection).zip(acquire_growth(self.node)) else {
            return false;
        };
        let previous = std::mem::replace(permits, Permits { connection, node, costly_bytes });
        if previous.costly_bytes > 0 {
            permits.connection.merge(previous.connection);
            permits.node.merge(previous.node);
        }
        true
    }
}

fn try_acquire_permits(semaphore: &Arc<Semaphore>, count: usize) -> Option<OwnedSemaphorePermit> {
    semaphore.clone().try_acquire_many_owned(count as u32).ok()
}

fn round_bytes(byte_count: usize) -> usize {
    byte_count.next_multiple_of(CHEAP_READ_BYTES).min(MAX_READ_BYTES)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn costly_reads_are_bounded_by_bytes_and_leave_their_cheap_permits_to_others() {
        let [first, second, third] = [(); 3].map(|()| ReadQueue::new(1, 0, MAX_READ_BYTES));
        let node = ReadQueue::new(1, 0, 2 * MAX_READ_BYTES);
        let [first, second, third] = [&first, &second, &third].map(|connection| ReadQueues { connection, node: &node });
        let start_read = |queues: ReadQueues<'_>, total_bytes| {
            let mut permits = queues.try_admit_read().expect("no cheap read is executing");
            [total_bytes / 2, total_bytes]
                .iter()
                .all(|bytes| queues.try_reserve_bytes(&mut permits, *bytes))
                .then_some(permits)
        };
        let largest_read = start_read(first, usize::MAX / 2).unwrap();
        assert!(start_read(first, CHEAP_READ_BYTES + 1).is_none(), "the connection has no bytes left");
        let _other_read = start_read(second, MAX_READ_BYTES).unwrap();
        assert!(start_read(third, CHEAP_READ_BYTES + 1).is_none(), "the node has no bytes left");
        let mut waiting_read = Box::pin(third.admit_costly_read(1 << 20));
        assert!((&mut waiting_read).now_or_never().is_none());
        assert!([first, third].iter().all(|queues| start_read(*queues, CHEAP_READ_BYTES).is_some()));
        drop(largest_read);
        assert_eq!(waiting_read.now_or_never().flatten().unwrap().costly_bytes, 4 << 20);
    }
}
