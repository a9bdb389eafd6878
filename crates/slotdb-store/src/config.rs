//! Settings of a node's caches and history.

use std::path::PathBuf;
use std::time::Duration;

use slotdb_checkpoint::{JobConfig, Retention};
use slotdb_lsm::compaction::TreeConfig;

#[derive(Clone, Debug)]
pub struct StorageConfig {
    /// Memory for cached rows. Filters and indexes take up to 1 GiB in addition, and share it beyond that.
    pub cache_bytes: u64,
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
        self.cache_bytes.min(1 << 30) / 2
    }
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            cache_bytes: 1 << 30,
            cache_directory: None,
            disk_cache_bytes: 8 << 30,
            history_retention: Duration::from_millis(Retention::default().default_ms),
            job_bytes: None,
        }
    }
}
