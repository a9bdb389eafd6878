//! When a scan that copies the log gives up a segment. It cannot ask the nodes, so it waits for their next checkpoint,
//! whose archive has the values or their markers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use slotdb_checkpoint::{LossPolicy, SEGMENT_LOSS_TIMEOUT, StorageError};
use slotdb_format::segment::SegmentName;
use slotdb_format::store::ObjectName;

use crate::ports::HistoryBucket;

/// The number of reads of a segment, and of the newest checkpoint, during the timeout.
const ATTEMPT_COUNT: u32 = 45;
const RETRY_INTERVAL: Duration = SEGMENT_LOSS_TIMEOUT.checked_div(ATTEMPT_COUNT).expect("the count is positive");
/// Running nodes start their own timeout later, and again if the checkpointer changes. They may still find a copy.
const RUNNING_NODE_FACTOR: u32 = 3;

/// Clones share their state.
#[derive(Clone, Default)]
pub(crate) struct ScanLossPolicy(Arc<Mutex<Losses>>);

#[derive(Default)]
struct Losses {
    names: BTreeSet<SegmentName>,
    /// Since the last new checkpoint. It counts for all segments, since they precede the scan's goal.
    attempt_count: u32,
    /// As of the last attempt.
    lease: Option<Bytes>,
    has_running_node: bool,
    /// The first segment that was given up. A new checkpoint does not reset it.
    first_name: Option<SegmentName>,
}

impl Losses {
    fn record_attempt(&mut self, lease: Option<Bytes>) {
        self.has_running_node |= self.attempt_count > 0 && lease != self.lease;
        (self.attempt_count, self.lease) = (self.attempt_count + 1, lease);
    }

    /// Running nodes record a loss themselves once no copy can exist, so until then one may.
    fn record_loss(&mut self, name: SegmentName) -> Result<(), StorageError> {
        if self.has_running_node {
            return Err(StorageError::InvalidArgument(format!(
                "object {name} is missing or damaged, and a node may still have its values; resume or end the node that \
                 the nodes' logs name, or stop all nodes to continue without those values"
            )));
        }
        self.names.insert(name);
        self.first_name.get_or_insert(name);
        Ok(())
    }

    fn has_timed_out(&self) -> bool {
        self.attempt_count >= ATTEMPT_COUNT * if self.has_running_node { RUNNING_NODE_FACTOR } else { 1 }
    }
}

impl ScanLossPolicy {
    /// A read has missed `name`, and a later one has found no new checkpoint. Returns when the next attempt is due.
    pub async fn wait_for_retry(&self, client: &impl HistoryBucket, name: SegmentName) -> Result<(), StorageError> {
        if self.0.lock().has_timed_out() {
            return self.0.lock().record_loss(name);
        }
        let lease = client.get_object(&ObjectName::Lease.to_string()).await?;
        client.start_timer(RETRY_INTERVAL).await;
        let mut losses = self.0.lock();
        if losses.attempt_count == 0 {
            tracing::warn!(segment = %name, "waiting for a missing or damaged segment, or for a checkpoint with its values");
        }
        losses.record_attempt(lease.map(|object| object.bytes));
        Ok(())
    }

    /// A new checkpoint shows that nodes are running, and they may have a copy.
    pub fn restart_timeout(&self) {
        let mut losses = self.0.lock();
        *losses = Losses { first_name: losses.first_name, ..Losses::default() };
    }

    pub fn find_lost_segment(&self) -> Option<SegmentName> {
        self.0.lock().first_name
    }
}

impl LossPolicy for ScanLossPolicy {
    fn record_miss(&self, name: SegmentName) -> bool {
        self.0.lock().names.contains(&name)
    }
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::NodeId;
    use slotdb_format::time::Timestamp;

    use super::*;

    #[test]
    fn scan_records_no_loss_beside_running_nodes() {
        let name = SegmentName::new(Timestamp(1), NodeId(1), 0);
        for has_running_node in [false, true] {
            let mut losses = Losses { has_running_node, ..Losses::default() };
            let is_refused = losses.record_loss(name).is_err();
            assert_eq!((is_refused, losses.names.contains(&name)), (has_running_node, !has_running_node));
        }
    }

    #[test]
    fn scan_outwaits_the_checkpointer_only_if_a_node_renews_the_lease() {
        let count_attempts = |get_lease: fn(u32) -> Option<Bytes>| {
            let mut losses = Losses::default();
            while !losses.has_timed_out() {
                losses.record_attempt(get_lease(losses.attempt_count));
            }
            losses.attempt_count
        };
        assert_eq!([count_attempts(|_| None), count_attempts(|_| Some("lease".into()))], [ATTEMPT_COUNT; 2]);
        assert_eq!(count_attempts(|count| Some((count / 3).to_string().into())), RUNNING_NODE_FACTOR * ATTEMPT_COUNT);
    }
}
