//! Settings of one node.

use std::num::NonZeroU64;
use std::time::Duration;

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::NodeId;
use slotdb_format::time::{Instant, StoreClockSample};
use slotdb_log::{SlotPolicy, ZonalPolicy};
use slotdb_txn::scheduler::SchedulerLimits;

use crate::SegmentPolicy;

#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// Random, and new in each run of the process. Also seeds the node's backoff jitter.
    pub node_id: NodeId,
    pub database_id: slotdb_format::ids::DatabaseId,
    /// Where other nodes connect to this one.
    pub address: String,
    /// When the process sent its first request to the store.
    pub started_at: Instant,
    /// The latest one. The driver gives each later one as [`crate::Input::StoreClock`].
    pub store_clock: StoreClockSample,
    pub tuning: NodeTuning,
}

#[derive(Clone, Debug)]
pub struct NodeTuning {
    pub slot_policy: SlotPolicy,
    /// The zonal buckets in which this node commits while it leads. They cut the commit latency to that of their PUT.
    /// It is off by default because it needs three more buckets; set it where they exist. See `journal/zonal-commits.md`.
    pub zonal_policy: Option<ZonalPolicy>,
    /// Which values this node stores in segments. With `None` all are inline. See `journal/segments.md`.
    pub segment_policy: Option<SegmentPolicy>,
    /// Submissions past either limit are refused. Credit gives one connection at most half of each in a size class.
    pub max_pending_intents: usize,
    pub max_pending_bytes: usize,
    /// A memory layer is sealed for a checkpoint at this size or age. It may grow to four times the size
    /// while an earlier layer waits for its checkpoint.
    pub layer_bytes: usize,
    pub layer_age: Duration,
    /// Submissions are refused while more state than this waits for a checkpoint, and those above the base
    /// size class from three quarters of it.
    pub max_memory_state_bytes: usize,
    /// Past this size, a node applies nothing more from the bucket until a checkpoint has freed memory. It exceeds what
    /// a leader admits, so a node can serve that while checkpoints fail. A mirror's log has no such bound.
    pub max_replayed_state_bytes: usize,
    /// Committed batches kept for followers that reconnect and for watches. Half of it is shared with the layers.
    pub backlog_bytes: usize,
    /// A node that is behind applies batches of about this total size between its other work.
    pub apply_step_bytes: usize,
    /// Replaces the number of slots after which a takeover checks the floor. Only the simulation's short logs need it.
    pub takeover_pass_slot_count: Option<NonZeroU64>,
    /// A local read needs a state that was current this recently.
    pub max_staleness: Duration,
    /// The direct path closes while an acknowledged row is unfolded, or the state is stale, for this long.
    /// Nothing else stops a node from acknowledging rows faster than the leader folds them.
    pub max_fold_delay: Duration,
    /// The leader streams to at least this many followers itself, and they relay to the rest. At least 2.
    pub min_direct_followers: usize,
    /// With more followers, each sends its submissions through its relay.
    pub max_direct_senders: usize,
    /// The leader raises the cluster version once no node of an earlier release has had a link to it for this long.
    pub version_raise_delay: Duration,
    /// The highest version that this node logs. The simulation lowers it for a node that stands for an earlier release.
    pub max_cluster_version: ClusterVersion,
    pub scheduler_limits: SchedulerLimits,
}

impl NodeTuning {
    /// For [`slotdb_format::model::Operation::get_separable_bytes`].
    pub fn get_min_separated_bytes(&self) -> usize {
        self.segment_policy.map_or(usize::MAX, |policy| policy.min_value_bytes)
    }

    /// A batch gets older than its slot's longest wait only while the log is stalled.
    pub(crate) fn get_scheduler_limits(&self) -> SchedulerLimits {
        let max_batch_age = self.slot_policy.max_slot_wait.max(self.slot_policy.slot_interval) * 2;
        SchedulerLimits {
            max_batch_age,
            min_admitted_value_bytes: self.get_min_separated_bytes(),
            ..self.scheduler_limits
        }
    }

    /// Whether the slot policy lets this node, as the leader, commit a confirmed insert within `max_fold_delay`.
    pub(crate) fn is_fold_timely(&self) -> bool {
        self.get_scheduler_limits().max_batch_age <= self.max_fold_delay
    }
}

impl Default for NodeTuning {
    fn default() -> Self {
        Self {
            slot_policy: SlotPolicy::default(),
            zonal_policy: None,
            segment_policy: Some(SegmentPolicy::default()),
            max_pending_intents: 262_144,
            max_pending_bytes: 256 << 20,
            layer_bytes: 64 << 20,
            layer_age: Duration::from_secs(5),
            max_memory_state_bytes: 2048 << 20,
            max_replayed_state_bytes: 2304 << 20,
            backlog_bytes: 128 << 20,
            apply_step_bytes: 2 << 20,
            takeover_pass_slot_count: None,
            max_staleness: Duration::from_millis(300),
            max_fold_delay: Duration::from_millis(800),
            min_direct_followers: 4,
            max_direct_senders: crate::ingress::pacing::MAX_DIRECT_SENDERS,
            version_raise_delay: Duration::from_secs(10),
            max_cluster_version: ClusterVersion::LATEST,
            scheduler_limits: SchedulerLimits::default(),
        }
    }
}
