//! One node's cache of decoded blocks and values, and of the metadata that is not resident, shared by all its checkpoints.
//!
//! Every entry is keyed by an immutable table, so none can be stale. The replacement policy is
//! Clock-PRO: an entry that is read once, as by a long scan, does not displace one that is read again.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use foldhash::fast::FixedState;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use slotdb_format::block::RowBlock;
use xxhash_rust::xxh3::xxh3_64;

use super::filter::TableFilter;
use super::index::TableIndex;
use super::metadata::MetadataBudget;
use super::owners::OwnerClient;
use super::readahead::Readahead;
use super::{CacheConfig, TableName, TableStore};

/// An entry must fit in one shard, so a small cache has fewer of them.
const MIN_SHARD_BYTES: u64 = 16 << 20;
const MAX_SHARD_COUNT: u64 = 64;
const TYPICAL_ENTRY_BYTES: u64 = 16 << 10;
/// The rest holds entries that have been read once.
const HOT_FRACTION: f64 = 29.0 / 32.0;
/// A resized cache derives its hot fraction from its rounded sizes. With multiples of this, the fraction stays exact.
const CAPACITY_STEP_BYTES: u64 = 32 * MAX_SHARD_COUNT;
/// A filter takes up to about 10 MB, and the capacity for filters changes tenfold.
const MAX_FILTER_SHARD_COUNT: u64 = 4;
const TYPICAL_FILTER_BYTES: u64 = 256 << 10;

/// A table and the offset of a part in it.
pub type PartKey = (TableName, u64);

type EvictingCache = Cache<PartKey, Part, ByteWeighter, FixedState>;

#[derive(Clone)]
pub enum Part {
    Block(Arc<RowBlock>),
    /// A decoded value, or a page of stored bytes.
    Value(Bytes),
    Filter(Arc<TableFilter>),
    Index(Arc<TableIndex>),
}

pub struct PartCache {
    pub store: Arc<dyn TableStore>,
    pub parts: EvictingCache,
    /// Apart from `parts`, since each missing filter causes reads of blocks, which would evict further filters.
    pub filters: EvictingCache,
    pub readahead: Readahead,
    pub metadata: MetadataBudget,
    pub config: CacheConfig,
    pub owner_client: OnceLock<Arc<OwnerClient>>,
    /// The size of all open tables.
    pub table_bytes: AtomicU64,
    /// Each load of a whole chunk holds a clone.
    pub fill_token: Arc<()>,
    /// How much of the tables that it writes this node may cache. The reads that it serves as an owner add to it.
    pub write_credit_bytes: AtomicU64,
}

/// Where an owner keeps a whole table.
#[derive(Clone, Copy)]
pub struct Tiers {
    pub is_in_memory: bool,
    pub is_in_store: bool,
}

impl Tiers {
    pub fn is_cached(self) -> bool {
        self.is_in_memory || self.is_in_store
    }
}

impl PartCache {
    pub fn new(store: Arc<dyn TableStore>, config: CacheConfig) -> Self {
        let CacheConfig { capacity_bytes, resident_metadata_bytes, filter_capacity_bytes, .. } = config;
        let readahead = Readahead::new(capacity_bytes / 8);
        let parts = create_cache(capacity_bytes - capacity_bytes / 8, MAX_SHARD_COUNT, TYPICAL_ENTRY_BYTES);
        let filters = create_cache(filter_capacity_bytes, MAX_FILTER_SHARD_COUNT, TYPICAL_FILTER_BYTES);
        let (metadata, (owner_client, table_bytes, fill_token, write_credit_bytes)) =
            (MetadataBudget::new(resident_metadata_bytes), Default::default());
        Self {
            store,
            parts,
            filters,
            readahead,
            metadata,
            config,
            owner_client,
            table_bytes,
            fill_token,
            write_credit_bytes,
        }
    }

    /// Whole tables take up to three quarters of a tier. If not all fit, the larger tier gets as many as do, so the hit
    /// ratio falls with the size of the database and not at once. Only the low 64 bits of the id decide which.
    pub fn select_tiers(&self, name: TableName, owner_count: usize) -> Tiers {
        let share_bytes = self.table_bytes.load(Relaxed) / owner_count.max(1) as u64;
        let fraction = xxh3_64(&(name.id as u64).to_le_bytes()) as f64 / u64::MAX as f64;
        let rank_bytes = (share_bytes as f64 * fraction) as u64;
        let [memory_bytes, store_bytes] =
            [self.parts.capacity(), self.config.store_copy_bytes].map(|bytes| bytes / 4 * 3);
        Tiers {
            is_in_memory: if store_bytes > memory_bytes { share_bytes } else { rank_bytes } < memory_bytes,
            is_in_store: rank_bytes < store_bytes,
        }
    }
}

fn create_cache(capacity_bytes: u64, max_shard_count: u64, typical_entry_bytes: u64) -> EvictingCache {
    let options = OptionsBuilder::new()
        .shards(1 << (capacity_bytes / MIN_SHARD_BYTES).clamp(1, max_shard_count).ilog2())
        .estimated_items_capacity((capacity_bytes / typical_entry_bytes).max(1) as usize)
        .weight_capacity(capacity_bytes)
        .hot_allocation(HOT_FRACTION)
        .build()
        .expect("the capacity is set");
    Cache::with_options(options, ByteWeighter, FixedState::default(), DefaultLifecycle::default())
}

pub fn resize_cache(cache: &EvictingCache, capacity_bytes: u64) {
    let capacity_bytes =
        (capacity_bytes / CAPACITY_STEP_BYTES * CAPACITY_STEP_BYTES).max(capacity_bytes.min(CAPACITY_STEP_BYTES));
    if capacity_bytes != cache.capacity() {
        cache.set_capacity(capacity_bytes);
    }
}

impl Part {
    pub fn into_block(self) -> Arc<RowBlock> {
        let Self::Block(block) = self else { unreachable!("two parts never have one offset") };
        block
    }

    pub fn into_value(self) -> Bytes {
        let Self::Value(value) = self else { unreachable!("two parts never have one offset") };
        value
    }

    pub fn into_filter(self) -> Arc<TableFilter> {
        let Self::Filter(filter) = self else { unreachable!("two parts never have one offset") };
        filter
    }

    pub fn into_index(self) -> Arc<TableIndex> {
        let Self::Index(index) = self else { unreachable!("two parts never have one offset") };
        index
    }

    pub fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Block(block) => block.get_memory_bytes(),
            Self::Value(value) => value.len(),
            Self::Filter(filter) => filter.get_memory_bytes(),
            Self::Index(index) => index.get_memory_bytes(),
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
