//! What a node reports so that an operator can find the cause of slow requests. See `docs/operations/monitoring.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::credit::{FlowStatus, WRITE_OVERHEAD_COST};
use crate::model::{Key, Name};

/// A node looks up this many of a request's `writer_hashes`, and reports this many costly writers.
pub const MAX_REPORTED_WRITERS: usize = 16;

/// Counts and durations are totals since the node started, except for those in `recent`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatistics {
    pub uptime: Duration,
    pub flow: FlowStatus,
    /// From a write's arrival at this node until its acknowledgement.
    pub write_durations: DurationHistogram,
    pub stages: WriteStages,
    /// The requests of the log, the inbox and the lease, by operation.
    pub store_operations: BTreeMap<String, StoreOperationStatistics>,
    /// The age of the oldest one in flight.
    pub oldest_store_request_age: Duration,
    /// Reads of table objects that a request waited for, and their time.
    pub cache_miss_count: u64,
    pub cache_miss_duration: Duration,
    /// From the regional bucket.
    pub downloaded_bytes: u64,
    pub peer_received_bytes: u64,
    /// How late a periodic timer of the threads that serve clients has run.
    pub scheduling_delay: Duration,
    pub node_thread_busy_duration: Duration,
    pub sequencer_busy_duration: Duration,
    /// Verdicts other than a commit, by cause.
    pub rejection_counts: BTreeMap<String, u64>,
    /// Requests and connections that got an error, by cause.
    pub refusal_counts: BTreeMap<String, u64>,
    pub sizes: StoredSizes,
    pub recent: RecentActivity,
    pub watches: WatchStatistics,
    pub jobs: JobStatistics,
    pub segments: SegmentStatistics,
}

/// See `docs/design/segments.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentStatistics {
    /// The values in the segments of all nodes that wait for a checkpoint.
    pub unflushed_bytes: u64,
    pub cached_bytes: u64,
}

/// Flush and merge jobs. See `docs/design/jobs.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobStatistics {
    /// On this node, at the time of the report.
    pub running_count: u64,
    /// Those that have succeeded on this node.
    pub flush_count: u64,
    pub merge_count: u64,
    /// The attempts that this node, as the checkpointer, has started on other nodes.
    pub sent_count: u64,
    /// The attempts that it has started because an earlier one had failed or was overdue.
    pub repeated_count: u64,
}

/// The watches of this node's clients. The counts of open ones are from the end of the last window.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchStatistics {
    pub open_count: u64,
    /// Those that are catching up from the node's memory.
    pub late_count: u64,
    /// How far the latest of those is behind in log time, plus the time that the last changes waited to be pushed.
    pub lag: Duration,
    /// The applications with the most open watches. A named token gets only those of its own clients.
    pub application_counts: Vec<(String, u64)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DurationHistogram {
    pub count: u64,
    pub sum: Duration,
    /// Each bound, in ascending order, with the number of durations up to it.
    pub cumulative_counts: Vec<(Duration, u64)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreOperationStatistics {
    /// Includes the failed requests.
    pub durations: DurationHistogram,
    pub failure_count: u64,
}

/// The time of all log entries in each stage, while this node has led.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteStages {
    pub entry_count: u64,
    /// Waiting for rows that are not in a memory layer.
    pub load_duration: Duration,
    /// In the open batch, waiting for a free slot.
    pub slot_wait_duration: Duration,
    /// From the close of the batch until it and all earlier ones are durable.
    pub commit_duration: Duration,
}

/// The compressed table objects of the newest checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredSizes {
    pub total_bytes: u64,
    /// Estimates for the largest tables, each with its indexes.
    pub table_bytes: BTreeMap<Name, u64>,
}

/// The requests that this node's clients sent in the last complete window.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentActivity {
    /// Zero until the first window has ended.
    pub duration: Duration,
    pub total_usage: ClientUsage,
    /// The busiest tables, estimated from samples.
    pub tables: Vec<(Name, AccessCounts)>,
    /// The hottest keys that the caller may read, estimated from samples.
    pub keys: Vec<(Name, Key, AccessCounts)>,
    /// The costliest connections, and those of the requested writers. A named token gets only its own.
    pub clients: Vec<ClientActivity>,
    /// On a leader: the hash of each costliest writer, with the cost of its writes above the base class.
    pub writer_costs: Vec<(u64, u64)>,
}

/// Requests that named a table or a key. A transaction counts as a write of everything that it checks or changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessCounts {
    pub write_count: u64,
    pub read_count: u64,
    pub rejection_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientActivity {
    pub address: String,
    pub token_name: String,
    pub usage: ClientUsage,
    /// Hashes of its latest writer ids. An id itself would let its holder abort that writer's intents.
    pub writer_hashes: Vec<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientUsage {
    pub write_count: u64,
    pub read_count: u64,
    /// Of requests and responses.
    pub byte_count: u64,
}

impl ClientUsage {
    /// In the unit of [`super::get_write_cost`].
    pub fn get_cost(&self) -> u64 {
        self.byte_count + (self.write_count + self.read_count) * WRITE_OVERHEAD_COST as u64
    }
}

impl std::ops::AddAssign for ClientUsage {
    fn add_assign(&mut self, other: Self) {
        self.write_count += other.write_count;
        self.read_count += other.read_count;
        self.byte_count += other.byte_count;
    }
}

impl AccessCounts {
    /// A rejection counts in addition to its write, so contended keys rank first.
    pub fn get_total(&self) -> u64 {
        self.write_count + self.read_count + self.rejection_count
    }
}

impl std::ops::AddAssign for AccessCounts {
    fn add_assign(&mut self, other: Self) {
        self.write_count += other.write_count;
        self.read_count += other.read_count;
        self.rejection_count += other.rejection_count;
    }
}
