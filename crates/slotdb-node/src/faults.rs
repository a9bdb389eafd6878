//! Faults that benchmarks and tests inject into a node. Only the feature `fault-injection` exports them.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use crate::context::Context;

const BLOCK_FILE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The default injects nothing.
#[derive(Clone, Debug, Default)]
pub struct InjectedFaults {
    /// Added to the wall clock.
    pub clock_offset_ms: i64,
    /// While this file exists the node has no link to other nodes.
    pub peer_block_file: Option<PathBuf>,
}

pub async fn poll_peer_block_file(context: Arc<Context>, path: PathBuf) {
    loop {
        let is_blocked = path.exists();
        context.are_peers_blocked.send_if_modified(|current| std::mem::replace(current, is_blocked) != is_blocked);
        tokio::time::sleep(BLOCK_FILE_POLL_INTERVAL).await;
    }
}
