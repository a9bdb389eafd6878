//! Settings of a node's caches and history.

use std::path::PathBuf;
use std::time::Duration;

use slotdb_checkpoint::Retention;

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
}

impl StorageConfig {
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
        }
    }
}
