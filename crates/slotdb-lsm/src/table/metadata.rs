//! The filters and indexes of open tables, within a limit on their memory.
//!
//! Up to the limit they are *resident*: they stay with their table, and are read without a lock. Other filters have
//! a cache of their own, and other indexes are evicted as blocks are. While all fit the limit, one request loads a table's filter and its index.
//! Otherwise only filters become resident, and each is loaded only where lookups need it.

use std::borrow::Cow;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use slotdb_format::block::Extent;
use slotdb_format::codec::DecodeError;
use slotdb_format::ids::KeyspaceId;

use super::filter::TableFilter;
use super::index::TableIndex;
use super::open_table::{OpenTable, PartLocation, slice_extent};
use super::parts::{Part, PartKey};
use super::{ReadPriority, TableError, TableInfo};
use crate::KeyHash;

/// A decoded index takes up to about this many times its stored size.
const INDEX_EXPANSION: u64 = 4;
/// A request for a block costs about as much as transferring this much of a filter.
const BLOCK_REQUEST_BYTES: u64 = 64 << 10;

/// Borrowed if it is resident.
pub type MetadataRef<'a, T> = Cow<'a, Arc<T>>;

/// Shared by all tables of a cache.
pub struct MetadataBudget {
    pub max_resident_bytes: u64,
    pub resident_bytes: AtomicU64,
    /// What the metadata of all open tables would take.
    total_bytes: AtomicU64,
}

/// Of one table.
#[derive(Default)]
pub struct ResidentMetadata {
    filter: OnceLock<Arc<TableFilter>>,
    index: OnceLock<Arc<TableIndex>>,
    /// The lookups that have read a block without finding their key, since the filter was last loaded.
    futile_lookup_count: AtomicU64,
}

impl MetadataBudget {
    pub fn new(max_resident_bytes: u64) -> Self {
        Self { max_resident_bytes, resident_bytes: AtomicU64::new(0), total_bytes: AtomicU64::new(0) }
    }

    pub fn has_room_for_all(&self) -> bool {
        self.total_bytes.load(Relaxed) <= self.max_resident_bytes
    }

    pub fn add_table(&self, info: &TableInfo) {
        self.total_bytes.fetch_add(estimate_metadata_bytes(info), Relaxed);
    }

    pub fn remove_table(&self, info: &TableInfo, ResidentMetadata { filter, index, .. }: &ResidentMetadata) {
        self.total_bytes.fetch_sub(estimate_metadata_bytes(info), Relaxed);
        let byte_counts =
            [filter.get().map(|filter| filter.get_memory_bytes()), index.get().map(|index| index.get_memory_bytes())];
        self.resident_bytes.fetch_sub(byte_counts.into_iter().flatten().sum::<usize>() as u64, Relaxed);
    }

    /// Returns whether `cell` has a value now.
    fn make_resident<T>(&self, cell: &OnceLock<Arc<T>>, value: &Arc<T>, byte_count: usize) -> bool {
        let reserve = |used: u64| Some(used + byte_count as u64).filter(|sum| *sum <= self.max_resident_bytes);
        if self.resident_bytes.fetch_update(Relaxed, Relaxed, reserve).is_ok() && cell.set(value.clone()).is_err() {
            self.resident_bytes.fetch_sub(byte_count as u64, Relaxed);
        }
        cell.get().is_some()
    }
}

impl OpenTable {
    #[inline]
    pub fn get_resident_filter(&self) -> Option<&TableFilter> {
        self.resident.filter.get().map(|filter| &**filter)
    }

    #[inline]
    pub fn get_filter(&self) -> Option<MetadataRef<'_, TableFilter>> {
        let get_cached = || Some(Cow::Owned(self.cache.filters.get(&self.get_filter_key())?.into_filter()));
        self.resident.filter.get().map(Cow::Borrowed).or_else(get_cached)
    }

    pub(super) fn get_filter_key(&self) -> PartKey {
        (self.name, self.info.filter.offset)
    }

    #[inline]
    pub fn get_index(&self) -> Option<MetadataRef<'_, TableIndex>> {
        let get_cached = || Some(Cow::Owned(self.get_cached_part(self.info.index)?.into_index()));
        self.resident.index.get().map(Cow::Borrowed).or_else(get_cached)
    }

    /// Whether a filter in memory shows that the table lacks `key`.
    #[inline]
    pub fn excludes_key(&self, keyspace: KeyspaceId, key: &[u8], hash: KeyHash) -> bool {
        self.get_filter().is_some_and(|filter| !filter.may_contain(keyspace, key, hash))
    }

    pub async fn load_filter(&self, priority: ReadPriority) -> Result<MetadataRef<'_, TableFilter>, TableError> {
        match self.get_filter() {
            Some(filter) => Ok(filter),
            None => Ok(Cow::Owned(Box::pin(self.fetch_metadata(self.info.filter, priority)).await?.into_filter())),
        }
    }

    pub async fn load_index(&self, priority: ReadPriority) -> Result<MetadataRef<'_, TableIndex>, TableError> {
        match self.get_index() {
            Some(index) => Ok(index),
            None => Ok(Cow::Owned(Box::pin(self.fetch_metadata(self.info.index, priority)).await?.into_index())),
        }
    }

    /// The only block that can hold `key`, or `None` if the filter excludes it.
    ///
    /// Past the limit, a filter is loaded once its absence has cost as much as loading it does. So lookups cost at most
    /// about twice the better choice, also while filters evict each other.
    pub async fn locate_key(
        &self,
        keyspace: KeyspaceId,
        key: &[u8],
        hash: KeyHash,
        priority: ReadPriority,
    ) -> Result<Option<PartLocation>, TableError> {
        let futile_bytes = self.resident.futile_lookup_count.load(Relaxed) * BLOCK_REQUEST_BYTES;
        let filter = match self.cache.metadata.has_room_for_all() || futile_bytes >= self.info.filter.length {
            true => Some(self.load_filter(priority).await?),
            false => self.get_filter(),
        };
        if filter.is_some_and(|filter| !filter.may_contain(keyspace, key, hash)) {
            return Ok(None);
        }
        let index = self.load_index(priority).await?;
        Ok(Some(index.locate_block(index.find_block(keyspace, key))))
    }

    /// Reports that the block from [`Self::locate_key`] lacks the key.
    pub fn record_futile_lookup(&self) {
        self.resident.futile_lookup_count.fetch_add(1, Relaxed);
    }

    /// `extent` is that of the filter or of the index.
    async fn fetch_metadata(&self, extent: Extent, priority: ReadPriority) -> Result<Part, TableError> {
        let has_room_for_all = self.cache.metadata.has_room_for_all();
        let range = if has_room_for_all { self.info.get_metadata_range() } else { extent.get_range() };
        let keep_sections = |bytes: &[u8]| {
            let keep_section =
                |extent| self.keep_metadata(extent, slice_extent(bytes, range.start, extent), has_room_for_all);
            if has_room_for_all {
                keep_section(if extent == self.info.filter { self.info.index } else { self.info.filter })?;
            }
            keep_section(extent)
        };
        let decode = |bytes: &[u8]| keep_sections(bytes).map_err(|error| self.discard_damaged(range.clone(), error));
        self.read_checked(range.clone(), priority, decode).await
    }

    /// Decodes and keeps `stored`, unless another reader of the same response has done so.
    fn keep_metadata(&self, extent: Extent, stored: &[u8], has_room_for_all: bool) -> Result<Part, DecodeError> {
        let (budget, resident) = (&self.cache.metadata, &self.resident);
        if extent == self.info.filter {
            if let Some(filter) = self.get_filter() {
                return Ok(Part::Filter(filter.into_owned()));
            }
            resident.futile_lookup_count.store(0, Relaxed);
            let filter = Arc::new(TableFilter::decode(&self.info, stored)?);
            if !budget.make_resident(&resident.filter, &filter, filter.get_memory_bytes()) {
                self.cache.filters.insert(self.get_filter_key(), Part::Filter(filter.clone()));
            }
            Ok(Part::Filter(filter))
        } else {
            if let Some(index) = self.get_index() {
                return Ok(Part::Index(index.into_owned()));
            }
            let index = Arc::new(TableIndex::decode(&self.info, stored)?);
            if !has_room_for_all || !budget.make_resident(&resident.index, &index, index.get_memory_bytes()) {
                self.insert_part(extent.offset, Part::Index(index.clone()));
            }
            Ok(Part::Index(index))
        }
    }
}

fn estimate_metadata_bytes(info: &TableInfo) -> u64 {
    info.filter.length + INDEX_EXPANSION * info.index.length
}
