//! What every job is given: the sizes and limits of the tree, an executor, and the log's state.

use std::sync::Arc;

use futures::task::Spawn;
use serde::{Deserialize, Serialize};
use slotdb_format::ids::{CheckpointNumber, Position};
use slotdb_format::time::Timestamp;

use crate::RangeTombstones;
use crate::table::DEFAULT_BLOCK_BYTES;

/// Runs a future in parallel with its caller. The future computes for up to a second between two awaits.
pub type Spawner = Arc<dyn Spawn + Send + Sync>;

/// See `journal/compaction.md` for the measurements behind the defaults.
#[derive(Clone, Copy, Debug)]
pub struct TreeConfig {
    /// A table ends with the entry that takes it to this size. One PUT writes it.
    pub table_bytes: u64,
    pub block_bytes: usize,
    /// This many runs of similar size are merged. A higher number rewrites rows less often and gives reads more runs.
    pub merge_width: usize,
    /// With this many runs, a checkpoint waits for a compaction.
    pub max_run_count: usize,
    /// A compaction of more input proceeds in steps of this size, each published by itself. A change
    /// of writer loses at most the running steps.
    pub step_bytes: u64,
    /// The least time between two searches for garbage.
    pub reclaim_interval_ms: u64,
    /// An overwritten or deleted record is compacted away after the time that rewriting all tables
    /// at this rate would take, but within `min_garbage_age_ms..=max_garbage_age_ms`.
    pub rewrite_bytes_per_second: u64,
    pub min_garbage_age_ms: u64,
    pub max_garbage_age_ms: u64,
}

impl Default for TreeConfig {
    fn default() -> Self {
        Self {
            table_bytes: 32 << 20,
            block_bytes: DEFAULT_BLOCK_BYTES,
            merge_width: 8,
            max_run_count: 64,
            step_bytes: 8 << 30,
            reclaim_interval_ms: 10_000,
            rewrite_bytes_per_second: 2 << 20,
            min_garbage_age_ms: 120_000,
            max_garbage_age_ms: 24 * 3_600_000,
        }
    }
}

impl TreeConfig {
    /// Rewriting less than this costs about as much as the request that stores it.
    pub(super) fn get_negligible_bytes(&self) -> u64 {
        self.table_bytes / 32
    }
}

/// The log's state at a checkpoint.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TreeHead {
    pub number: CheckpointNumber,
    pub position: Position,
    pub time: Timestamp,
    pub tombstones: RangeTombstones,
    /// The garbage of the checkpoints up to this time is due at once.
    pub erased_time: Option<Timestamp>,
}
