//! Connects the storage engine's tables to the bucket and to the disk cache.

mod bucket;
mod disk_cache;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use disk_cache::DiskCache;
use slotdb_lsm::table::{TableCache, TableStore};

use crate::{ObjectClient, StorageConfig};

pub fn create_table_cache(client: ObjectClient, config: &StorageConfig) -> Arc<TableCache> {
    let disk_cache = config.cache_directory.as_ref().and_then(|directory| {
        DiskCache::open(client.clone(), directory, config.disk_cache_bytes)
            .inspect_err(|error| tracing::warn!(%error, ?directory, "running without the disk cache"))
            .ok()
    });
    let store: Arc<dyn TableStore> = match disk_cache {
        Some(disk_cache) => Arc::new(disk_cache),
        None => Arc::new(client),
    };
    TableCache::new(store, config.cache_bytes)
}
