//! Bounds the requests of one connection that wait for the node's thread, and so their delay to other connections.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Waker;

use crate::budget::{BufferBudget, Reservation, get_metered_bytes};

/// About 0.4 ms of work for the node's thread, and more than one connection sends between two of its iterations.
const QUOTA_BYTES: usize = 256 << 10;

pub struct InputQuota {
    used_bytes: AtomicUsize,
    /// Wakes the connection's task when the quota is no longer exhausted.
    waker: Waker,
    node_budget: Arc<BufferBudget>,
}

/// A part of a quota, which is returned on drop.
pub struct QuotaShare {
    quota: Arc<InputQuota>,
    size_bytes: usize,
    _reservation: Option<Reservation>,
}

impl InputQuota {
    pub fn new(waker: Waker, node_budget: Arc<BufferBudget>) -> Arc<Self> {
        Arc::new(Self { used_bytes: AtomicUsize::new(0), waker, node_budget })
    }

    pub fn is_exhausted(&self) -> bool {
        self.used_bytes.load(Relaxed) >= QUOTA_BYTES
    }

    /// A share may exceed the quota. Returns `None` if it exceeds the node's budget.
    pub fn take_share(self: &Arc<Self>, size_bytes: usize) -> Option<QuotaShare> {
        let metered_bytes = get_metered_bytes(size_bytes);
        let mut reservation = (metered_bytes > 0).then(|| Reservation::new(self.node_budget.clone()));
        let is_reserved = reservation.as_mut().is_none_or(|reservation| reservation.resize(metered_bytes));
        is_reserved.then(|| {
            self.used_bytes.fetch_add(size_bytes, Relaxed);
            QuotaShare { quota: self.clone(), size_bytes, _reservation: reservation }
        })
    }
}

impl Drop for QuotaShare {
    fn drop(&mut self) {
        let previous_bytes = self.quota.used_bytes.fetch_sub(self.size_bytes, Relaxed);
        if previous_bytes >= QUOTA_BYTES && previous_bytes - self.size_bytes < QUOTA_BYTES {
            self.quota.waker.wake_by_ref();
        }
    }
}
