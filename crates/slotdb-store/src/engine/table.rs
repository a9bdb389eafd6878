//! One immutable table. Its filter and index stay in memory from first use until no open
//! checkpoint has the table.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use slatedb::db_cache::{CacheFetch, CacheLoader, CachedEntry, CachedKey, DbCache};
use slatedb::{SstFile, SstIndex, SstReader};
use slotdb_checkpoint::StorageError;
use slotdb_format::block::RowBlock;
use slotdb_format::codec::DecodeError;
use slotdb_format::key_prefix::encode_key_prefix;
use tokio::sync::OnceCell;

use super::adapter::{EngineStore, ROOT_PATH, TableStorage};
use super::cache::{TableCache, to_chunk_indexes};
use super::encoding::{decode_block, encode_key};
use super::filter::{KeyFilter, hash_key};
use super::layout::TableDescriptor;
use super::readahead::{Direction, read_ahead};
use super::to_engine_error;

pub struct Table {
    pub descriptor: TableDescriptor,
    cache: Arc<TableCache>,
    metadata: OnceCell<TableMetadata>,
    /// Whether the node's recent reads have been prefetched from this table.
    pub is_warm: AtomicBool,
    has_cached_blocks: AtomicBool,
}

pub struct TableMetadata {
    pub filter: KeyFilter,
    index: SstIndex,
    /// The start of each block's first key. Unlike `index`, these are searched without following offsets.
    block_prefixes: Box<[[u128; 2]]>,
    file: SstFile,
}

impl TableMetadata {
    pub fn get_block_count(&self) -> usize {
        self.index.len()
    }

    /// The only block that can hold `key`. A table has one version of a key, because each flush
    /// and compaction runs without snapshots.
    pub fn find_block(&self, key: &[u8]) -> usize {
        let prefix = to_block_prefix(key);
        let mut block_count = self.block_prefixes.partition_point(|first| *first < prefix);
        if self.block_prefixes.get(block_count) == Some(&prefix) {
            block_count = self.index.partition_point(|first_key| first_key <= key);
        }
        block_count.saturating_sub(1)
    }
}

impl Table {
    pub fn new(cache: Arc<TableCache>, descriptor: TableDescriptor) -> Self {
        Self { descriptor, cache, metadata: OnceCell::new(), is_warm: false.into(), has_cached_blocks: false.into() }
    }

    #[inline]
    pub fn get_metadata(&self) -> Option<&TableMetadata> {
        self.metadata.get()
    }

    pub async fn load_metadata(&self) -> Result<&TableMetadata, StorageError> {
        match self.metadata.get() {
            Some(metadata) => Ok(metadata),
            None => Box::pin(self.metadata.get_or_try_init(|| self.fetch_metadata())).await,
        }
    }

    pub fn get_cached_block(&self, block_index: usize) -> Option<Arc<RowBlock>> {
        self.cache.blocks.get(&(self.descriptor.name.id, block_index as u64))
    }

    /// `direction` is that of a sequential scan.
    pub async fn load_block(
        &self,
        block_index: usize,
        direction: Option<Direction>,
    ) -> Result<Arc<RowBlock>, StorageError> {
        match self.get_cached_block(block_index) {
            Some(block) => Ok(block),
            None => {
                let key = (self.descriptor.name.id, block_index as u64);
                Box::pin(self.cache.blocks.get_or_insert_async(&key, self.fetch_block(block_index, direction))).await
            }
        }
    }

    /// The bytes that `block_indexes` occupy in the object.
    pub fn get_byte_range(&self, metadata: &TableMetadata, block_indexes: Range<usize>) -> Range<u64> {
        let get_offset = |index| metadata.index.get(index).map_or(self.descriptor.filter_range.start, |block| block.0);
        get_offset(block_indexes.start)..get_offset(block_indexes.end)
    }

    /// Returns the number of entries.
    pub async fn verify_entries(&self) -> Result<u64, StorageError> {
        let metadata = self.load_metadata().await?;
        let bounds = &self.descriptor.first_key[..]..=&self.descriptor.last_key[..];
        let (mut previous_key, mut entry_count) = (Vec::new(), 0);
        for block_index in 0..metadata.get_block_count() {
            let block = self.fetch_block(block_index, Some(Direction::Forward)).await?;
            for index in 0..block.get_entry_count() {
                let key = &encode_key(block.get_keyspace(index), block.get_key(index))[..];
                let is_indexed = metadata.filter.may_contain(hash_key(key)) && metadata.find_block(key) == block_index;
                if !is_indexed || !bounds.contains(&key) || key <= &previous_key[..] {
                    let message = format!("entry {index} of block {block_index} is out of order or not indexed");
                    return Err(self.to_damage_error(DecodeError::Malformed(message)));
                }
                key.clone_into(&mut previous_key);
                entry_count += 1;
            }
        }
        Ok(entry_count)
    }

    fn to_damage_error(&self, source: DecodeError) -> StorageError {
        StorageError::Damaged { path: self.descriptor.name.to_string(), source }
    }

    /// One request reads the filter, the index and the footer.
    async fn fetch_metadata(&self) -> Result<TableMetadata, StorageError> {
        let tail_range = self.descriptor.filter_range.start..self.descriptor.byte_count;
        let tail = self.cache.read_range_once(&self.descriptor, tail_range.clone()).await?;
        let result = self.decode_metadata(tail).await;
        if result.is_err() {
            self.cache.discard_range(&self.descriptor, tail_range).await;
        }
        result
    }

    async fn decode_metadata(&self, tail: Bytes) -> Result<TableMetadata, StorageError> {
        let filter_range = &self.descriptor.filter_range;
        let section = tail.slice(..(filter_range.end - filter_range.start) as usize);
        let filter = tokio::task::spawn_blocking(move || KeyFilter::decode_section(&section)).await;
        let filter = filter.map_err(to_engine_error)?.map_err(|source| self.to_damage_error(source))?;

        let storage = CachedTable { cache: self.cache.clone(), descriptor: self.descriptor.clone(), tail: tail.into() };
        let storage = Arc::new(storage);
        let store = Arc::new(EngineStore::new(storage.clone()));
        let reader = SstReader::new(ROOT_PATH, store, Some(Arc::new(IndexCache::default())), None);
        let file = reader.open(self.descriptor.name.id.into()).await.map_err(|error| self.to_read_error(&error))?;
        let index = file.index().await.map_err(|error| self.to_read_error(&error))?;
        *storage.tail.lock() = Bytes::new();
        let block_prefixes = index.iter().map(|(_, first_key)| to_block_prefix(first_key)).collect();
        Ok(TableMetadata { filter, index, block_prefixes, file })
    }

    async fn fetch_block(
        &self,
        block_index: usize,
        direction: Option<Direction>,
    ) -> Result<Arc<RowBlock>, StorageError> {
        let metadata = self.load_metadata().await?;
        let range = self.get_byte_range(metadata, block_index..block_index + 1);
        if let Some(direction) = direction {
            read_ahead(&self.cache, &self.descriptor, to_chunk_indexes(&range), direction).await;
        }
        match metadata.file.read_block(block_index).await {
            Ok(rows) => {
                self.has_cached_blocks.store(true, Ordering::Relaxed);
                decode_block(&rows).map(Arc::new).map_err(|source| self.to_damage_error(source))
            }
            Err(error) => {
                self.cache.discard_range(&self.descriptor, range).await;
                Err(self.to_read_error(&error))
            }
        }
    }

    /// Recovers a failure of the bucket that SlateDB has wrapped. Any other failure is damage.
    fn to_read_error(&self, error: &slatedb::Error) -> StorageError {
        let mut causes = std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source());
        let cause = causes.find_map(|cause| cause.downcast_ref::<StorageError>());
        let cause = cause.filter(|cause| !matches!(cause, StorageError::Engine(_))).cloned();
        cause.unwrap_or_else(|| self.to_damage_error(DecodeError::Malformed(error.to_string())))
    }
}

fn to_block_prefix(key: &[u8]) -> [u128; 2] {
    let prefix = encode_key_prefix::<32>(key);
    std::array::from_fn(|index| u128::from_be_bytes(prefix.as_chunks().0[index]))
}

/// Frees the cached data of a compacted table at once, before it displaces live data.
impl Drop for Table {
    fn drop(&mut self) {
        let table_id = self.descriptor.name.id;
        for index in to_chunk_indexes(&(0..self.descriptor.byte_count)) {
            self.cache.chunks.remove(&(table_id, index));
        }
        let metadata = self.metadata.get().filter(|_| self.has_cached_blocks.load(Ordering::Relaxed));
        for index in 0..metadata.map_or(0, TableMetadata::get_block_count) {
            self.cache.blocks.remove(&(table_id, index as u64));
        }
    }
}

/// Serves SlateDB's reads of one table.
struct CachedTable {
    cache: Arc<TableCache>,
    descriptor: TableDescriptor,
    /// The end of the object, until the table is open.
    tail: Mutex<Bytes>,
}

#[async_trait]
impl TableStorage for CachedTable {
    fn get_byte_count(&self, _table_id: u128) -> Result<u64, StorageError> {
        Ok(self.descriptor.byte_count)
    }

    async fn read_range(&self, _table_id: u128, range: Range<u64>) -> Result<Bytes, StorageError> {
        let tail = self.tail.lock().clone();
        match range.start.checked_sub(self.descriptor.byte_count - tail.len() as u64) {
            Some(start) => Ok(Bytes::copy_from_slice(&tail[start as usize..][..(range.end - range.start) as usize])),
            None => self.cache.read_range(&self.descriptor, range).await,
        }
    }
}

/// Keeps one table's index, which SlateDB would otherwise read again for each block.
#[derive(Default)]
struct IndexCache(OnceLock<CachedEntry>);

#[async_trait]
impl DbCache for IndexCache {
    async fn fetch_index(&self, _key: CachedKey, loader: CacheLoader) -> Result<CacheFetch, slatedb::Error> {
        if let Some(entry) = self.0.get() {
            return Ok(CacheFetch::hit(entry.clone()));
        }
        let entry = loader().await?;
        Ok(CacheFetch::miss(self.0.get_or_init(|| entry).clone()))
    }

    async fn get_index(&self, _key: &CachedKey) -> Result<Option<CachedEntry>, slatedb::Error> {
        Ok(self.0.get().cloned())
    }

    async fn get_block(&self, _key: &CachedKey) -> Result<Option<CachedEntry>, slatedb::Error> {
        Ok(None)
    }

    async fn get_filter(&self, _key: &CachedKey) -> Result<Option<CachedEntry>, slatedb::Error> {
        Ok(None)
    }

    async fn get_stats(&self, _key: &CachedKey) -> Result<Option<CachedEntry>, slatedb::Error> {
        Ok(None)
    }

    async fn insert(&self, _key: CachedKey, _value: CachedEntry) {}

    async fn remove(&self, _key: &CachedKey) {}

    fn entry_count(&self) -> u64 {
        self.0.get().is_some().into()
    }
}
