//! What all of one node's checkpoints share: the open tables, their cached parts, and the sample of recent reads.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use slotdb_format::collections::HashMap;

use super::open_table::OpenTable;
use super::parts::PartCache;
use super::warming::RecentReads;
use super::{Manifest, TableInfo, TableName, TableStore};
use crate::base::DEFAULT_LOAD_PAGE_LIMIT;

pub struct TableCache {
    pub(super) part_cache: Arc<PartCache>,
    pub(super) recent_reads: RecentReads,
    pub(super) load_page_limit: usize,
    open_tables: Mutex<HashMap<TableName, Weak<OpenTable>>>,
}

#[derive(Clone, Copy, Debug)]
pub struct CacheConfig {
    /// For blocks, values, readahead, and the filters and indexes that are not resident.
    pub capacity_bytes: u64,
    /// For filters and indexes, in addition.
    pub resident_metadata_bytes: u64,
    /// What readers return from [`crate::BaseReader::get_load_page_limit`].
    pub load_page_limit: usize,
}

impl CacheConfig {
    pub fn new(capacity_bytes: u64) -> Self {
        Self { capacity_bytes, resident_metadata_bytes: 1 << 30, load_page_limit: DEFAULT_LOAD_PAGE_LIMIT }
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
            load_page_limit: config.load_page_limit,
            open_tables: Mutex::default(),
        })
    }

    /// The size of all cached parts and of the resident metadata.
    pub fn get_memory_bytes(&self) -> u64 {
        self.part_cache.parts.weight() + self.part_cache.metadata.resident_bytes.load(Relaxed)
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
            let table = entry
                .upgrade()
                .unwrap_or_else(|| Arc::new(OpenTable::new(self.part_cache.clone(), *name, info.clone())));
            *entry = Arc::downgrade(&table);
            table
        };
        manifest.runs.iter().map(|run| run.iter().map(&mut open_table).collect()).collect()
    }
}
