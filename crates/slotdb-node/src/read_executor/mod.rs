//! What the reads of a node share: its published view, and the limits on executing them.

mod fairness;
mod inline;
mod queue;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use parking_lot::{RwLock, RwLockReadGuard};
use slotdb_cluster::{LocalSnapshot, ReadView, VerdictJob};
use slotdb_format::model::ReadRequest;
use slotdb_format::time::Timestamp;
use slotdb_store::Bucket;
use slotdb_txn::Catalog;
use tokio::sync::Semaphore;

use self::fairness::FairPermits;
pub use self::inline::{InlineBudget, MAX_INLINE_DURATION, ThreadTurns};
pub use self::queue::{NodeReadQueue, Permits, ReadQueue, ReadQueues};
use crate::clock::convert_from_std;

/// Reads that hold little memory. Those that wait for a peer or the store must leave permits for cached ones.
const MAX_EXECUTING_READS: usize = 2048;
/// The rows that all other executing reads hold. Encoding a response briefly doubles its share.
const MAX_COSTLY_READ_BYTES: usize = 256 << 20;
/// A read of history may replay part of the log.
const MAX_EXECUTING_HISTORY_READS: usize = 16;

pub struct ReadExecutor {
    view: RwLock<Option<ReadView>>,
    pub queue: NodeReadQueue,
    pub history_permits: Semaphore,
    /// One for each shard of the connections.
    pub inline_budgets: Box<[InlineBudget]>,
    pub thread_turns: Box<[Arc<ThreadTurns>]>,
    /// The turns that connections take on the read threads. See [`crate::Runtimes::spare_core_count`].
    pub spare_turns: Semaphore,
    /// Reads that the node's thread has not seen.
    pub view_read_count: AtomicU64,
}

impl ReadExecutor {
    pub fn new(client_thread_count: usize, read_thread_count: usize, spare_core_count: usize, bucket: Bucket) -> Self {
        let permits = FairPermits::new(MAX_EXECUTING_READS, Box::new(move || bucket.get_background_share()));
        Self {
            view: RwLock::new(None),
            queue: NodeReadQueue::new(permits, MAX_COSTLY_READ_BYTES, read_thread_count),
            history_permits: Semaphore::new(MAX_EXECUTING_HISTORY_READS),
            inline_budgets: (0..client_thread_count).map(|_| InlineBudget::default()).collect(),
            thread_turns: (0..client_thread_count).map(|_| Arc::default()).collect(),
            spare_turns: Semaphore::new(spare_core_count.min(client_thread_count)),
            view_read_count: AtomicU64::new(0),
        }
    }

    /// Without a view, every read goes to the node's thread.
    pub fn publish_view(&self, view: Option<ReadView>) {
        if self.view.read().as_ref() != view.as_ref() {
            let _previous = std::mem::replace(&mut *self.view.write(), view);
        }
    }

    /// `None` if only the node's thread can decide when `request` may run. Otherwise the read is counted.
    pub fn find_snapshot(&self, request: &ReadRequest) -> Option<LocalSnapshot> {
        let view = RwLockReadGuard::try_map(self.view.read(), Option::as_ref).ok()?;
        let snapshot = view.find_snapshot(slotdb_store::read_monotonic_clock(), request)?;
        self.view_read_count.fetch_add(1, Relaxed);
        Some(snapshot)
    }

    /// Whether the state is recent enough for a `local` read that arrived at `granted_at`. A mirror may lag by any time, so
    /// it also needs an entry from after `issue_time`, by any clock within the permitted skew.
    pub fn is_after_grant(&self, granted_at: Instant, issue_time: Timestamp) -> bool {
        let is_recent = |view: &ReadView| {
            view.is_fresh_at(convert_from_std(granted_at))
                && view.get_mirror_time().is_none_or(|time| {
                    time.0 >= issue_time.0.saturating_add_signed(slotdb_format::time::MAX_CLOCK_SKEW_MS)
                })
        };
        self.view.read().as_ref().is_some_and(is_recent)
    }

    pub fn is_proved_after(&self, instant: slotdb_format::time::Instant) -> bool {
        self.view.read().as_ref().is_some_and(|view| view.is_proved_after(instant))
    }

    /// As of every response that the node has produced, or later. `None` without a view.
    pub fn get_catalog(&self) -> Option<Arc<Catalog>> {
        self.view.read().as_ref().map(|view| view.get_catalog().clone())
    }

    /// See [`VerdictJob::advance_snapshot`].
    pub fn advance_verdict_job(&self, job: &mut VerdictJob) {
        self.view.read().iter().for_each(|view| job.advance_snapshot(view));
    }
}
