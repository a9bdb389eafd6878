//! One node's cache of decoded blocks and values, shared by all its checkpoints.
//!
//! Every entry is keyed by an immutable table, so none can be stale. The replacement policy is
//! Clock-PRO: an entry that is read once, as by a long scan, does not displace one that is read again.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use slotdb_format::block::RowBlock;
use slotdb_format::collections::HashMap;

use super::open_table::OpenTable;
use super::readahead::Readahead;
use super::warming::RecentReads;
use super::{Manifest, TableInfo, TableName, TableReader, TableStore};
use crate::base::DEFAULT_LOAD_PAGE_LIMIT;

/// An entry must fit in one shard, so a small cache has fewer of them.
const MIN_SHARD_BYTES: u64 = 16 << 20;
const MAX_SHARD_COUNT: u64 = 64;
const TYPICAL_ENTRY_BYTES: u64 = 16 << 10;
/// The rest holds entries that have been read once.
const HOT_FRACTION: f64 = 0.9;

/// A table and the offset of a block or value in it.
pub type PartKey = (TableName, u64);

#[derive(Clone)]
pub enum Part {
    Block(Arc<RowBlock>),
    Value(Bytes),
}

pub struct TableCache {
    pub(super) store: Arc<dyn TableStore>,
    pub(super) parts: Cache<PartKey, Part, ByteWeighter, FixedState>,
    pub(super) recent_reads: RecentReads,
    pub(super) readahead: Readahead,
    pub(super) load_page_limit: usize,
    open_tables: Mutex<HashMap<TableName, Weak<OpenTable>>>,
}

impl TableCache {
    /// `capacity_bytes` covers blocks, values and readahead. Filters and indexes are held in addition.
    pub fn new(store: Arc<dyn TableStore>, capacity_bytes: u64) -> Arc<Self> {
        Self::with_load_page_limit(store, capacity_bytes, DEFAULT_LOAD_PAGE_LIMIT)
    }

    /// Its readers return `load_page_limit` from [`crate::BaseReader::get_load_page_limit`].
    pub fn with_load_page_limit(store: Arc<dyn TableStore>, capacity_bytes: u64, load_page_limit: usize) -> Arc<Self> {
        let readahead = Readahead::new(capacity_bytes / 8);
        let part_bytes = capacity_bytes - capacity_bytes / 8;
        let options = OptionsBuilder::new()
            .shards(1 << (part_bytes / MIN_SHARD_BYTES).clamp(1, MAX_SHARD_COUNT).ilog2())
            .estimated_items_capacity((part_bytes / TYPICAL_ENTRY_BYTES).max(1) as usize)
            .weight_capacity(part_bytes)
            .hot_allocation(HOT_FRACTION)
            .build()
            .expect("the capacity is set");
        let parts = Cache::with_options(options, ByteWeighter, FixedState::default(), DefaultLifecycle::default());
        Arc::new(Self {
            store,
            parts,
            recent_reads: RecentReads::default(),
            readahead,
            load_page_limit,
            open_tables: Mutex::default(),
        })
    }

    pub fn get_store(&self) -> &Arc<dyn TableStore> {
        &self.store
    }

    /// Performs no I/O. Tables that another open checkpoint has keep their filters and cached data.
    pub fn open_reader(self: &Arc<Self>, manifest: &Manifest) -> Arc<TableReader> {
        let mut open_tables = self.open_tables.lock();
        open_tables.retain(|_, table| table.strong_count() > 0);
        let mut open_table = |(name, info): &(TableName, TableInfo)| {
            let entry = open_tables.entry(*name).or_default();
            let table = entry.upgrade().unwrap_or_else(|| Arc::new(OpenTable::new(self.clone(), *name, info.clone())));
            *entry = Arc::downgrade(&table);
            table
        };
        let runs = manifest.runs.iter().map(|run| run.iter().map(&mut open_table).collect()).collect();
        Arc::new(TableReader::new(self.clone(), runs))
    }
}

impl Part {
    pub fn into_block(self) -> Arc<RowBlock> {
        let Self::Block(block) = self else { unreachable!("a block and a value never have one offset") };
        block
    }

    pub fn into_value(self) -> Bytes {
        let Self::Value(value) = self else { unreachable!("a block and a value never have one offset") };
        value
    }

    pub fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Block(block) => block.get_memory_bytes(),
            Self::Value(value) => value.len(),
        }
    }
}

#[derive(Clone)]
pub struct ByteWeighter;

impl Weighter<PartKey, Part> for ByteWeighter {
    fn weight(&self, _key: &PartKey, part: &Part) -> u64 {
        part.get_memory_bytes() as u64
    }
}
