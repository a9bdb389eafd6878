//! Shares the node's judgement of its access to the store with the tasks that wait for the store.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use slotdb_cluster::Node;

/// A read that takes this long makes the node check its access.
const SLOW_READ_DURATION: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct StoreAccess {
    is_check_requested: AtomicBool,
    is_lost: AtomicBool,
    are_tables_lost: AtomicBool,
    is_isolated: AtomicBool,
}

impl StoreAccess {
    /// Called by the node's thread in each iteration.
    pub fn synchronize_node(&self, node: &mut Node) {
        if self.is_check_requested.swap(false, Relaxed) {
            node.request_access_check();
        }
        self.is_lost.store(node.is_store_lost(), Relaxed);
        self.are_tables_lost.store(node.are_tables_lost(), Relaxed);
        self.is_isolated.store(node.is_isolated(), Relaxed);
    }

    /// See [`Node::is_store_lost`].
    pub fn is_lost(&self) -> bool {
        self.is_lost.load(Relaxed)
    }

    /// See [`Node::is_isolated`].
    pub fn is_isolated(&self) -> bool {
        self.is_isolated.load(Relaxed)
    }

    /// Awaits `read`, which cannot be refused. The node checks its access while that is slow.
    pub async fn watch_read<T>(&self, read: impl Future<Output = T>) -> T {
        let mut read = std::pin::pin!(read);
        loop {
            tokio::select! {
                biased;
                result = &mut read => return result,
                // The loss may end while `read` is still stalled.
                () = self.wait_for_loss() => {}
            }
        }
    }

    /// Runs beside a read. Returns once that read is slow and the node cannot read the tables.
    pub async fn wait_for_loss(&self) {
        loop {
            tokio::time::sleep(SLOW_READ_DURATION).await;
            if self.are_tables_lost.load(Relaxed) {
                return;
            }
            self.is_check_requested.store(true, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stalled_read_requests_a_check_again_after_a_loss_has_ended() {
        let access = StoreAccess::default();
        let mut read = std::pin::pin!(access.watch_read(std::future::pending::<()>()));
        for are_tables_lost in [false, true, false] {
            access.are_tables_lost.store(are_tables_lost, Relaxed);
            tokio::time::timeout(SLOW_READ_DURATION * 2, &mut read).await.unwrap_err();
            assert_eq!(access.is_check_requested.swap(false, Relaxed), !are_tables_lost);
        }
    }
}
