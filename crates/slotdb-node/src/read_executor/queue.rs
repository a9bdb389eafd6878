//! Admission of reads: each needs permits of its connection, then of the node.
//!
//! A read starts with a permit that covers `CHEAP_READ_BYTES`. One that needs more exchanges it for
//! permits by the byte, so costly reads never occupy the permits of cheap ones. If those are not free,
//! the read stops, waits for them holding nothing, and starts again.
//!
//! The reads of connections with a high load take turns on the CPU, so a light read waits for at most one of them.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Poll, ready};

use slotdb_format::limits::{MAX_GET_BYTES, MAX_PAGE_BYTES};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio_util::sync::{CancellationToken, PollSemaphore};

use super::fairness::{FairPermit, FairPermits, ReadAccount, ReadCharge};

/// What every executing read may hold. Byte permits are taken in multiples of it.
const CHEAP_READ_BYTES: usize = 256 << 10;
/// The largest result, and the blocks that are in flight for it.
const MAX_READ_BYTES: usize = MAX_GET_BYTES + MAX_PAGE_BYTES;
/// A read that was stopped waits for this multiple of what it needed then, so it is rarely stopped again.
const RESTART_BYTES_FACTOR: usize = 4;

/// Of one connection. The reads that wait in it are bounded by the budget for unanswered requests.
pub struct ReadQueue {
    executing: Arc<Semaphore>,
    costly_bytes: Arc<Semaphore>,
    /// Held by the one read of history that waits for `costly_bytes`.
    history_waiter: tokio::sync::Mutex<()>,
    pub account: Arc<ReadAccount>,
    /// How many reads wait for a permit of the node.
    node_waiters: watch::Sender<usize>,
    closed: CancellationToken,
}

/// One of [`ReadQueue::node_waiters`].
struct NodeWaiter<'a>(&'a watch::Sender<usize>);

impl Drop for NodeWaiter<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

pub struct NodeReadQueue {
    executing: Arc<FairPermits>,
    costly_bytes: Arc<Semaphore>,
    cpu_turns: Arc<Semaphore>,
}

/// The queues that one read passes.
#[derive(Clone, Copy)]
pub struct ReadQueues<'a> {
    pub connection: &'a ReadQueue,
    pub node: &'a NodeReadQueue,
}

pub struct Permits {
    /// Held until the response has left the connection's backlog.
    pub connection: OwnedSemaphorePermit,
    node: NodePermit,
    charge: ReadCharge,
    /// 0 for the permits of a cheap read.
    costly_bytes: usize,
}

enum NodePermit {
    Cheap { _permit: FairPermit },
    Costly(OwnedSemaphorePermit),
}

impl Permits {
    pub fn is_light(&self) -> bool {
        self.charge.is_light()
    }
}

impl NodeReadQueue {
    pub fn new(executing: Arc<FairPermits>, max_costly_bytes: usize, turn_count: usize) -> Self {
        assert!(max_costly_bytes >= MAX_READ_BYTES, "max_costly_bytes admits the largest read");
        Self {
            executing,
            costly_bytes: Arc::new(Semaphore::new(max_costly_bytes)),
            cpu_turns: Arc::new(Semaphore::new(turn_count)),
        }
    }
}

impl ReadQueue {
    pub fn new(max_executing: usize, max_costly_bytes: usize) -> Self {
        assert!(max_costly_bytes >= MAX_READ_BYTES, "max_costly_bytes admits the largest read");
        Self {
            executing: Arc::new(Semaphore::new(max_executing)),
            account: Arc::default(),
            costly_bytes: Arc::new(Semaphore::new(max_costly_bytes)),
            history_waiter: Default::default(),
            node_waiters: watch::Sender::new(0),
            closed: CancellationToken::new(),
        }
    }

    /// Ends the waiting and executing reads, and refuses all later ones.
    pub fn close(&self) {
        self.executing.close();
        self.costly_bytes.close();
        self.closed.cancel();
    }

    pub fn is_waiting_for_node(&self) -> bool {
        *self.node_waiters.borrow() > 0
    }

    /// Returns once no read waits for a permit of the node.
    pub async fn wait_for_node_permits(&self) {
        _ = self.node_waiters.subscribe().wait_for(|count| *count == 0).await;
    }

    pub async fn wait_until_closed(&self) {
        self.closed.cancelled().await;
    }

    /// For a read of history. Thousands of watches may ask at once, so they alternate with the connection's other costly
    /// reads. `None` if the queue is closed.
    pub async fn acquire_costly_bytes(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        let _waiter = self.history_waiter.lock().await;
        self.acquire_bytes(byte_count).await
    }

    async fn acquire_bytes(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        self.costly_bytes.clone().acquire_many_owned(byte_count as u32).await.ok()
    }
}

impl ReadQueues<'_> {
    /// Each poll of `read` needs a turn, unless it `is_light`. It holds none while it waits.
    /// With `has_turn`, the first poll is part of a turn of its connection.
    pub async fn run_in_turns<T>(self, is_light: bool, mut has_turn: bool, read: impl Future<Output = T>) -> T {
        let (mut read, mut turns) = (pin!(read), (!is_light).then(|| PollSemaphore::new(self.node.cpu_turns.clone())));
        poll_fn(|context| -> Poll<T> {
            let _turn = match &mut turns {
                Some(turns) if !std::mem::take(&mut has_turn) => ready!(turns.poll_acquire(context)),
                _ => None,
            };
            read.as_mut().poll(context)
        })
        .await
    }

    pub fn try_admit_read(self) -> Option<Permits> {
        let (connection, charge) =
            (try_acquire_permits(&self.connection.executing, 1)?, self.connection.account.create_charge());
        let node = NodePermit::Cheap { _permit: self.node.executing.try_acquire(&charge)? };
        Some(Permits { connection, node, charge: charge.start_execution(), costly_bytes: 0 })
    }

    /// `None` if the connection's queue is closed.
    pub async fn admit_read(self) -> Option<Permits> {
        let connection = self.connection.executing.clone().acquire_owned().await.ok()?;
        let charge = self.connection.account.create_charge();
        self.connection.node_waiters.send_modify(|count| *count += 1);
        let _waiter = NodeWaiter(&self.connection.node_waiters);
        let node = NodePermit::Cheap { _permit: self.node.executing.acquire(&charge).await };
        Some(Permits { connection, node, charge: charge.start_execution(), costly_bytes: 0 })
    }

    /// For a read that was stopped when it needed `needed_bytes`. `None` if a queue is closed.
    pub async fn admit_costly_read(self, needed_bytes: usize) -> Option<Permits> {
        let costly_bytes = round_bytes(needed_bytes * RESTART_BYTES_FACTOR);
        let connection = self.connection.acquire_bytes(costly_bytes).await?;
        let node =
            NodePermit::Costly(self.node.costly_bytes.clone().acquire_many_owned(costly_bytes as u32).await.ok()?);
        Some(Permits {
            connection,
            node,
            charge: self.connection.account.create_charge().start_execution(),
            costly_bytes,
        })
    }

    /// Makes `permits` cover `total_bytes`. Returns `false` if that needs a wait.
    pub fn try_reserve_bytes(self, permits: &mut Permits, total_bytes: usize) -> bool {
        if total_bytes.min(MAX_READ_BYTES) <= permits.costly_bytes.max(CHEAP_READ_BYTES) {
            return true;
        }
        let costly_bytes = round_bytes(total_bytes);
        let acquire_growth = |semaphore| try_acquire_permits(semaphore, costly_bytes - permits.costly_bytes);
        let Some((connection, node)) =
            acquire_growth(&self.connection.costly_bytes).zip(acquire_growth(&self.node.costly_bytes))
        else {
            return false;
        };
        match &mut permits.node {
            NodePermit::Costly(held) => {
                held.merge(node);
                permits.connection.merge(connection);
            }
            NodePermit::Cheap { .. } => (permits.connection, permits.node) = (connection, NodePermit::Costly(node)),
        }
        permits.costly_bytes = costly_bytes;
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
    fn only_light_reads_run_without_a_turn() {
        let node = NodeReadQueue::new(FairPermits::new(1, Box::new(|| 1.0)), MAX_READ_BYTES, 1);
        let queues = ReadQueues { connection: &ReadQueue::new(1, MAX_READ_BYTES), node: &node };
        let run_read = |is_light| queues.run_in_turns(is_light, false, async {}).now_or_never().is_some();
        assert_eq!(
            queues.run_in_turns(false, false, async { [true, false].map(run_read) }).now_or_never(),
            Some([true, false])
        );
        let mut waiting_read = Box::pin(queues.run_in_turns(false, false, std::future::pending::<()>()));
        assert!((&mut waiting_read).now_or_never().is_none() && run_read(false));
    }

    #[test]
    fn costly_reads_are_bounded_by_bytes_and_leave_their_cheap_permits_to_others() {
        let [first, second, third] = [(); 3].map(|()| ReadQueue::new(1, MAX_READ_BYTES));
        let node = NodeReadQueue::new(FairPermits::new(1, Box::new(|| 1.0)), 2 * MAX_READ_BYTES, 1);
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

    #[test]
    fn large_read_waits_for_one_queued_read_of_history() {
        let connection = ReadQueue::new(1, MAX_READ_BYTES);
        let node = NodeReadQueue::new(FairPermits::new(1, Box::new(|| 1.0)), MAX_READ_BYTES, 1);
        let mut pages = Vec::from_iter((0..100).map(|_| Box::pin(connection.acquire_costly_bytes(MAX_READ_BYTES))));
        let first_permit = pages.remove(0).now_or_never().flatten().unwrap();
        assert!(pages.iter_mut().all(|page| page.now_or_never().is_none()));
        let mut read = Box::pin(ReadQueues { connection: &connection, node: &node }.admit_costly_read(1 << 20));
        assert!((&mut read).now_or_never().is_none());
        drop(first_permit);
        drop(pages.remove(0).now_or_never().flatten().unwrap());
        assert!(read.now_or_never().flatten().is_some());
    }
}
