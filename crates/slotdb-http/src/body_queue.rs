//! Keeps large request bodies in their sockets until the earlier ones of their size class are answered.
//!
//! A body that has been read is copied several times on its way to the leader's queue, partly by the threads that commit
//! every write. Reading more than the log can take meanwhile only delays those writes. See `journal/measured-cost.md`.

use std::sync::Arc;

use slotdb_format::wire::SizeClass;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Holds the largest transaction with its values in base64. The unanswered bodies of one size class have as much
/// together, which is about what the log commits in one PUT latency at its highest rate.
pub const MAX_BODY_BYTES: usize = 16 << 20;
/// The buffer of a connection holds this much anyway.
pub const MAX_UNQUEUED_BYTES: usize = 64 << 10;

/// Clones share the queue.
#[derive(Clone)]
pub struct BodyQueue([Arc<Semaphore>; SizeClass::COUNT]);

impl Default for BodyQueue {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Arc::new(Semaphore::new(MAX_BODY_BYTES))))
    }
}

impl BodyQueue {
    /// `size_bytes` is at most `MAX_BODY_BYTES`. Bodies of one size class get their permits in order of arrival.
    pub async fn acquire_permit(&self, size_bytes: usize) -> OwnedSemaphorePermit {
        let semaphore = self.0[SizeClass::from_cost(size_bytes).get_index()].clone();
        semaphore.acquire_many_owned(size_bytes as u32).await.expect("the semaphore is never closed")
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn body_waits_only_for_its_own_size_class() {
        let queue = BodyQueue::default();
        let try_acquire = |size_bytes| queue.acquire_permit(size_bytes).now_or_never();
        let mut permits: Vec<_> = std::iter::from_fn(|| try_acquire(1 << 20)).collect();
        assert_eq!(permits.len(), 16);
        assert!(try_acquire(100_000).is_some() && try_acquire(MAX_BODY_BYTES).is_some());
        permits.pop();
        assert!(try_acquire(1 << 20).is_some());
    }
}
