//! Connects the storage engine's tables to the bucket and to the disk cache.

mod bucket;
mod disk_cache;
mod disk_threads;
mod reservations;
#[cfg(test)]
mod tests;

use std::path::PathBuf;
use std::sync::Arc;

pub(crate) use bucket::read_budgeted_range;
use disk_cache::{DiskCache, UnopenedCache};
use slotdb_lsm::table::{CacheConfig, TableCache, TableStore};

pub(crate) use disk_threads::DiskErasure;
pub use disk_threads::run_with_disk_timeout;

use crate::{ObjectClient, StorageConfig};

pub fn create_table_cache(client: ObjectClient, config: &StorageConfig) -> Arc<TableCache> {
    let mut cache_config = CacheConfig::new(config.cache_bytes);
    cache_config.resident_metadata_bytes =
        config.job_bytes.map_or(config.get_memory_budget().get_max_metadata_bytes(), u64::from);
    let store: Arc<dyn TableStore> = match &config.cache_directory {
        Some(directory) => match open_disk_cache(client.clone(), directory.clone(), config.disk_cache_bytes) {
            Ok(disk_cache) => {
                cache_config.store_copy_bytes = config.disk_cache_bytes;
                Arc::new(disk_cache)
            }
            Err(error) => {
                tracing::warn!(%error, ?directory, "running without the disk cache");
                Arc::new(UnopenedCache { client, directory: directory.clone() })
            }
        },
        None => Arc::new(client),
    };
    TableCache::with_config(store, cache_config)
}

fn open_disk_cache(client: ObjectClient, directory: PathBuf, capacity_bytes: u64) -> std::io::Result<DiskCache> {
    run_with_disk_timeout(move || DiskCache::open(client, &directory, capacity_bytes))
}
