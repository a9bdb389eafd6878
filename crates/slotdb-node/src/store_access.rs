//! Shares the node's judgement of its access to the store with the tasks that wait for the store.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use slotdb_cluster::Node;

/// While the objects that it needs are lost, a read that takes this long is refused.
const SLOW_READ_DURATION: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct StoreAccess {
    is_lost: AtomicBool,
    pub is_drained: AtomicBool,
    are_tables_lost: AtomicBool,
    is_history_lost: AtomicBool,
    is_isolated: AtomicBool,
    /// Held by the refused read that is not cancelled. Only its answer can show that the store is slow and not lost.
    pub refused_read_lock: tokio::sync::Mutex<()>,
}

impl StoreAccess {
    /// Called by the node's thread in each iteration.
    pub fn synchronize_node(&self, node: &Node) {
        self.is_drained.store(node.is_drained(), Relaxed);
        self.is_lost.store(node.is_store_lost(), Relaxed);
        self.are_tables_lost.store(node.are_tables_lost(), Relaxed);
        self.is_history_lost.store(node.is_history_lost(), Relaxed);
        self.is_isolated.store(node.is_isolated(), Relaxed);
    }

    /// See [`Node::is_store_lost`].
    pub fn is_lost(&self) -> bool {
        self.is_lost.load(Relaxed)
    }

    /// See [`Node::are_tables_lost`].
    pub fn are_tables_lost(&self) -> bool {
        self.are_tables_lost.load(Relaxed)
    }

    /// See [`Node::is_isolated`].
    pub fn is_isolated(&self) -> bool {
        self.is_isolated.load(Relaxed)
    }

    /// Runs beside a read. Returns once that read is slow and the node cannot read the tables, or the history if
    /// `is_history_read`.
    pub async fn wait_for_loss(&self, is_history_read: bool) {
        loop {
            tokio::time::sleep(SLOW_READ_DURATION).await;
            if self.are_tables_lost() || (is_history_read && self.is_history_lost.load(Relaxed)) {
                return;
            }
        }
    }
}
