//! Settings of a node's caches and history.

use std::path::PathBuf;
use std::time::Duration;

use slotdb_checkpoint::{JobConfig, Retention};
use slotdb_lsm::compaction::TreeConfig;

use crate::memory::{Budget, read_memory_bytes};

const DEFAULT_CACHE_BYTES: u64 = 1 << 30;
/// The documented size of a node with the default cache.
const NODE_MEMORY_BYTES: u64 = 4 << 30;

#[derive(Clone, Debug)]
pub struct StorageConfig {
    /// The most memory for cached rows. What exceeds the default adds to the node's 4 GiB.
    pub cache_bytes: u64,
    /// The memory of the machine or the container, by default as the system reports it. The filters of a large database
    /// use what exceeds the node's size.
    pub machine_memory_bytes: u64,
    /// Makes the allocator return its free memory to the system. Set it only if the node has the process to itself:
    /// caches and jobs then yield to the measured size of the process, and otherwise to an estimate.
    pub release_freed_memory: Option<fn()>,
    /// Where to cache table data on disk. A hit saves a GET of 10-30 ms. It is unset by default
    /// because a node should write to no directory that it was not given; set it when the rows
    /// that are read do not fit in `cache_bytes`. See journal/storage-engine.md.
    pub cache_directory: Option<PathBuf>,
    pub disk_cache_bytes: u64,
    /// How much history stays readable, unless the database has its own setting.
    pub history_retention: Duration,
    /// For tests: the size of a flush, of a table and of the resident metadata, so that little data behaves as much does.
    pub job_bytes: Option<u32>,
}

impl StorageConfig {
    pub(crate) fn get_memory_budget(&self) -> Budget {
        let added_bytes = self.cache_bytes.saturating_sub(DEFAULT_CACHE_BYTES);
        Budget::new(NODE_MEMORY_BYTES.saturating_add(added_bytes), self.machine_memory_bytes)
    }

    pub(crate) fn get_job_config(&self) -> JobConfig {
        self.job_bytes.map_or_else(JobConfig::default, |bytes| JobConfig {
            flush_bytes: bytes as usize,
            max_sent_percent: 100,
            ..JobConfig::default()
        })
    }

    pub(crate) fn get_tree_config(&self) -> TreeConfig {
        let default = TreeConfig::default();
        self.job_bytes.map_or(default, |bytes| TreeConfig { table_bytes: bytes.into(), merge_width: 2, ..default })
    }

    /// The limit on cached segments, in addition to `cache_bytes`.
    pub(crate) fn get_segment_cache_bytes(&self) -> u64 {
        self.cache_bytes.min(DEFAULT_CACHE_BYTES) / 2
    }
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            cache_bytes: DEFAULT_CACHE_BYTES,
            machine_memory_bytes: read_memory_bytes() as u64,
            release_freed_memory: None,
            cache_directory: None,
            disk_cache_bytes: 8 << 30,
            history_retention: Duration::from_millis(Retention::default().default_ms),
            job_bytes: None,
        }
    }
}
