//! When a scan that copies the log gives up a segment. It cannot ask the nodes, so it waits for their next checkpoint,
//! whose archive has the values or their markers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use slotdb_checkpoint::{LossPolicy, SEGMENT_LOSS_TIMEOUT};
use slotdb_format::segment::SegmentName;

use crate::ports::HistoryBucket;

/// The number of reads of a segment, and of the newest checkpoint, during the timeout.
const ATTEMPT_COUNT: u32 = 45;
const RETRY_INTERVAL: Duration = SEGMENT_LOSS_TIMEOUT.checked_div(ATTEMPT_COUNT).expect("the count is positive");

/// Clones share their state.
#[derive(Clone, Default)]
pub(crate) struct ScanLossPolicy(Arc<Mutex<Losses>>);

#[derive(Default)]
struct Losses {
    names: BTreeSet<SegmentName>,
    /// Since the last new checkpoint. It counts for all segments, since they precede the scan's goal.
    attempt_count: u32,
}

impl ScanLossPolicy {
    /// A read has missed `name`, and a later one has found no new checkpoint. Returns when the next attempt is due.
    pub async fn wait_for_retry(&self, client: &impl HistoryBucket, name: SegmentName) {
        let attempt_count = self.0.lock().attempt_count;
        if attempt_count >= ATTEMPT_COUNT {
            self.0.lock().names.insert(name);
            return;
        }
        if attempt_count == 0 {
            tracing::warn!(segment = %name, timeout = ?SEGMENT_LOSS_TIMEOUT, "waiting for a missing or damaged segment");
        }
        client.start_timer(RETRY_INTERVAL).await;
        self.0.lock().attempt_count += 1;
    }

    /// A new checkpoint shows that nodes are running, and they may have a copy.
    pub fn restart_timeout(&self) {
        *self.0.lock() = Losses::default();
    }
}

impl LossPolicy for ScanLossPolicy {
    fn record_miss(&self, name: SegmentName) -> bool {
        self.0.lock().names.contains(&name)
    }
}
