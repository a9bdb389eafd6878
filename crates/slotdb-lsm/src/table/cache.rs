//! What all of one node's checkpoints share: the open tables, their cached parts, and the sample of recent reads.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use slotdb_format::collections::HashMap;

use super::open_table::OpenTable;
use super::owners::{CacheNetwork, OwnerClient, RangeRequest, get_priority};
use super::parts::{PartCache, resize_cache};
use super::warming::RecentReads;
use super::written_tables::WrittenTables;
use super::{Manifest, TableInfo, TableName, TableStore};
use crate::JobMemory;
use crate::base::DEFAULT_LOAD_PAGE_LIMIT;

pub struct TableCache {
    pub(super) part_cache: Arc<PartCache>,
    pub(super) recent_reads: RecentReads,
    pub(super) open_tables: Mutex<HashMap<TableName, Weak<OpenTable>>>,
    pub(super) written_tables: Mutex<WrittenTables>,
    /// For the flushes and merges that write tables through this cache.
    pub job_memory: Arc<JobMemory>,
}

#[derive(Clone, Copy, Debug)]
pub struct CacheConfig {
    /// For blocks, values, readahead, and the indexes that are not resident.
    pub capacity_bytes: u64,
    /// For filters and indexes, in addition.
    pub resident_metadata_bytes: u64,
    /// For the filters that are not resident, in addition. No block evicts them.
    pub filter_capacity_bytes: u64,
    /// The unit in which an owner caches the stored bytes of its tables.
    pub page_bytes: u64,
    /// How much the store keeps of what it has read, as on a disk.
    pub store_copy_bytes: u64,
    /// What readers return from [`crate::BaseReader::get_load_page_limit`].
    pub load_page_limit: usize,
}

/// The parts of a [`TableCache`] that can be evicted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CacheSizes {
    /// Blocks, values, and the indexes that are not resident.
    pub part_bytes: u64,
    /// The filters that are not resident.
    pub filter_bytes: u64,
}

impl CacheConfig {
    pub const fn new(capacity_bytes: u64) -> Self {
        Self {
            capacity_bytes,
            resident_metadata_bytes: 1 << 30,
            filter_capacity_bytes: capacity_bytes / 2,
            page_bytes: 8 << 10,
            store_copy_bytes: 0,
            load_page_limit: DEFAULT_LOAD_PAGE_LIMIT,
        }
    }
}

impl TableCache {
    pub fn new(store: Arc<dyn TableStore>, capacity_bytes: u64) -> Arc<Self> {
        Self::with_config(store, CacheConfig::new(capacity_bytes))
    }

    pub fn with_config(store: Arc<dyn TableStore>, config: CacheConfig) -> Arc<Self> {
        Arc::new(Self {
            part_cache: Arc::new(PartCache::new(store, config)),
            recent_reads: RecentReads::default(),
            open_tables: Mutex::default(),
            written_tables: Mutex::default(),
            job_memory: Arc::default(),
        })
    }

    /// Shares the cache with the nodes of `network`. Only the first call counts.
    pub fn set_network(&self, network: Arc<dyn CacheNetwork>) {
        self.part_cache.owner_client.get_or_init(|| Arc::new(OwnerClient::new(network)));
    }

    /// Answers another node. `None` if no open checkpoint has the range, or if it cannot be read.
    pub async fn serve_range(&self, RangeRequest { name, range, is_bulk }: RangeRequest) -> Option<Bytes> {
        let table = self.open_tables.lock().get(&name)?.upgrade();
        table.filter(|table| table.is_shared(&range))?.read_pages(range, get_priority(is_bulk)).await.ok()
    }

    /// The size of all cached parts and of the resident metadata.
    pub fn get_memory_bytes(&self) -> u64 {
        let CacheSizes { part_bytes, filter_bytes } = self.get_used_sizes();
        part_bytes + filter_bytes + self.get_resident_metadata_bytes()
    }

    pub fn get_resident_metadata_bytes(&self) -> u64 {
        self.part_cache.metadata.resident_bytes.load(Relaxed)
    }

    pub fn get_used_sizes(&self) -> CacheSizes {
        CacheSizes { part_bytes: self.part_cache.parts.weight(), filter_bytes: self.part_cache.filters.weight() }
    }

    pub fn get_capacities(&self) -> CacheSizes {
        CacheSizes { part_bytes: self.part_cache.parts.capacity(), filter_bytes: self.part_cache.filters.capacity() }
    }

    /// Evicts what exceeds `capacities` before it returns.
    pub fn set_capacities(&self, capacities: CacheSizes) {
        resize_cache(&self.part_cache.parts, capacities.part_bytes);
        resize_cache(&self.part_cache.filters, capacities.filter_bytes);
    }

    pub fn get_store(&self) -> &Arc<dyn TableStore> {
        &self.part_cache.store
    }

    /// The tables of each run of `manifest`.
    pub(super) fn open_runs(&self, manifest: &Manifest) -> Vec<Vec<Arc<OpenTable>>> {
        let mut open_tables = self.open_tables.lock();
        open_tables.retain(|_, table| table.strong_count() > 0);
        let mut open_table = |(name, info): &(TableName, TableInfo)| {
            let entry = open_tables.entry(*name).or_default();
            let table = entry.upgrade().unwrap_or_else(|| OpenTable::new(self.part_cache.clone(), *name, info.clone()));
            *entry = Arc::downgrade(&table);
            table
        };
        manifest.runs.iter().map(|run| run.iter().map(&mut open_table).collect()).collect()
    }
}
