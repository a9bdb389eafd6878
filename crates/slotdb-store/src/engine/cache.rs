//! One node's caches of table data, shared by all its checkpoints.
//!
//! A read tries decoded blocks, then compressed chunks in memory, then the disk, then the bucket.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use slotdb_checkpoint::{CheckpointRecord, StorageError};
use slotdb_format::block::RowBlock;

use super::TableReader;
use super::disk_cache::DiskCache;
use super::layout::{Layout, TableDescriptor};
use super::readahead::Readaheads;
use super::table::Table;
use super::warming::RecentReads;
use crate::{ObjectClient, StorageConfig};

/// The unit in which table data is fetched. Transferring it adds under 2 ms to a GET.
pub(super) const CHUNK_BYTES: u64 = 128 << 10;

/// A longer range bypasses the caches, from which it would evict its own chunks before it used them.
const MAX_CACHED_RANGE_BYTES: u64 = 4 << 20;
const CONCURRENT_UNCACHED_READS: usize = 16;

/// A table's id and the index of a block or chunk in it.
pub(super) type CacheKey = (u128, u64);

pub struct TableCache {
    pub(super) client: ObjectClient,
    pub(super) blocks: Cache<CacheKey, Arc<RowBlock>, ByteWeighter>,
    pub(super) chunks: Cache<CacheKey, Bytes, ByteWeighter>,
    pub(super) recent_reads: RecentReads,
    pub(super) readaheads: Readaheads,
    disk: Option<Arc<DiskCache>>,
    open_tables: Mutex<HashMap<u128, Weak<Table>>>,
}

impl TableCache {
    pub fn new(client: ObjectClient, config: &StorageConfig) -> Arc<Self> {
        let disk = config.cache_directory.as_ref().and_then(|directory| {
            DiskCache::open(directory, config.disk_cache_bytes)
                .inspect_err(|error| tracing::warn!(%error, ?directory, "running without the disk cache"))
                .ok()
        });
        let capacity = config.cache_bytes / 2;
        Arc::new(Self {
            client,
            blocks: Cache::with_weighter((capacity >> 14) as usize, capacity, ByteWeighter),
            chunks: Cache::with_weighter((capacity / CHUNK_BYTES) as usize, capacity, ByteWeighter),
            recent_reads: RecentReads::default(),
            readaheads: Readaheads::default(),
            disk: disk.map(Arc::new),
            open_tables: Mutex::default(),
        })
    }

    /// Performs no I/O. Tables that another open checkpoint has keep their filters and cached data.
    pub fn open_reader(self: &Arc<Self>, record: &CheckpointRecord) -> Result<Arc<TableReader>, StorageError> {
        let layout = Layout::decode(record)?;
        let mut open_tables = self.open_tables.lock();
        open_tables.retain(|_, table| table.strong_count() > 0);
        let mut open_table = |descriptor: TableDescriptor| {
            let entry = open_tables.entry(descriptor.name.id).or_default();
            let table = entry.upgrade().unwrap_or_else(|| Arc::new(Table::new(self.clone(), descriptor)));
            *entry = Arc::downgrade(&table);
            table
        };
        let runs = layout.runs.into_iter().map(|run| run.into_iter().map(&mut open_table).collect()).collect();
        Ok(Arc::new(TableReader::new(self.clone(), runs)))
    }

    /// Reads through the memory cache. Concurrent misses of one chunk share a request.
    pub(super) async fn read_range(&self, table: &TableDescriptor, range: Range<u64>) -> Result<Bytes, StorageError> {
        if range.end - range.start > MAX_CACHED_RANGE_BYTES {
            return self.read_long_range(table, range).await;
        }
        let indexes = to_chunk_indexes(&range);
        if indexes.end - indexes.start > 1 {
            self.prefetch_chunks(table, indexes.clone()).await?;
        }
        let mut chunks = Vec::new();
        for index in indexes {
            let fetch = async { Ok::<_, StorageError>(self.fetch_chunks(table, index..index + 1).await?.remove(0)) };
            chunks.push(self.chunks.get_or_insert_async(&(table.name.id, index), fetch).await?);
        }
        Ok(join_chunks(&chunks, &range))
    }

    /// Reads in parts, so that a hedged request repeats little. Only a large writer record makes such a block.
    async fn read_long_range(&self, table: &TableDescriptor, range: Range<u64>) -> Result<Bytes, StorageError> {
        let mut buffer = Vec::with_capacity((range.end - range.start) as usize);
        let starts = range.clone().step_by(MAX_CACHED_RANGE_BYTES as usize);
        let read_part =
            |start: u64| read_table(&self.client, table.name, start..range.end.min(start + MAX_CACHED_RANGE_BYTES));
        let mut parts = stream::iter(starts).map(read_part).buffered(CONCURRENT_UNCACHED_READS);
        while let Some(part) = parts.try_next().await? {
            buffer.extend_from_slice(&part);
        }
        Ok(buffer.into())
    }

    /// For data that is read once, which would only displace other chunks from memory.
    pub(super) async fn read_range_once(
        &self,
        table: &TableDescriptor,
        range: Range<u64>,
    ) -> Result<Bytes, StorageError> {
        Ok(join_chunks(&self.fetch_chunks(table, to_chunk_indexes(&range)).await?, &range))
    }

    /// Loads with one request the span of `indexes` that is not in memory.
    pub(super) async fn prefetch_chunks(
        &self,
        table: &TableDescriptor,
        indexes: Range<u64>,
    ) -> Result<(), StorageError> {
        let mut missing = indexes.filter(|index| !self.chunks.contains_key(&(table.name.id, *index)));
        let Some(first) = missing.next() else { return Ok(()) };
        let indexes = first..missing.next_back().unwrap_or(first) + 1;
        for (index, chunk) in indexes.clone().zip(self.fetch_chunks(table, indexes).await?) {
            // A slice would keep the whole response in memory.
            self.chunks.insert((table.name.id, index), Bytes::copy_from_slice(&chunk));
        }
        Ok(())
    }

    /// Forgets chunks that failed to decode, so that the next read goes to the bucket.
    pub(super) async fn discard_range(&self, table: &TableDescriptor, range: Range<u64>) {
        for key in to_chunk_indexes(&range).map(|index| (table.name.id, index)) {
            self.chunks.remove(&key);
            if let Some(disk) = &self.disk {
                disk.remove_chunk(key).await;
            }
        }
    }

    async fn fetch_chunks(&self, table: &TableDescriptor, indexes: Range<u64>) -> Result<Vec<Bytes>, StorageError> {
        if let Some(disk) = &self.disk
            && let Some(chunks) = disk.read_chunks(table.name.id, indexes.clone()).await
        {
            return Ok(chunks);
        }
        let range = indexes.start * CHUNK_BYTES..(indexes.end * CHUNK_BYTES).min(table.byte_count);
        let bytes = read_table(&self.client, table.name, range).await?;
        // A response can be a slice of a larger receive buffer, which a cached chunk must not retain.
        let bytes = if bytes.len() as u64 <= CHUNK_BYTES { Bytes::copy_from_slice(&bytes) } else { bytes };
        let chunks: Vec<Bytes> = bytes.chunks(CHUNK_BYTES as usize).map(|chunk| bytes.slice_ref(chunk)).collect();
        if let Some(disk) = &self.disk {
            disk.start_write(table.name.id, indexes.start, chunks.clone());
        }
        Ok(chunks)
    }
}

pub(super) fn to_chunk_indexes(range: &Range<u64>) -> Range<u64> {
    range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES)
}

/// `chunks` are exactly those that overlap `range`.
fn join_chunks(chunks: &[Bytes], range: &Range<u64>) -> Bytes {
    let start = (range.start % CHUNK_BYTES) as usize;
    let within_chunks = start..start + (range.end - range.start) as usize;
    match chunks {
        [chunk] => chunk.slice(within_chunks),
        _ => Bytes::from(chunks.concat()).slice(within_chunks),
    }
}

#[derive(Clone)]
pub(super) struct ByteWeighter;

impl Weighter<CacheKey, Bytes> for ByteWeighter {
    fn weight(&self, _key: &CacheKey, chunk: &Bytes) -> u64 {
        chunk.len() as u64
    }
}

impl Weighter<CacheKey, Arc<RowBlock>> for ByteWeighter {
    fn weight(&self, _key: &CacheKey, block: &Arc<RowBlock>) -> u64 {
        block.get_memory_bytes() as u64
    }
}

pub(super) async fn read_table(
    client: &ObjectClient,
    name: slotdb_checkpoint::TableName,
    range: Range<u64>,
) -> Result<Bytes, StorageError> {
    use slotdb_lsm::table::{ReadPriority, TableError, TableName, TableStore};
    let result =
        client.get_range(TableName { generation: name.generation, id: name.id }, range, ReadPriority::Background).await;
    result.map_err(|error| match error {
        TableError::Unavailable(message) => StorageError::Unavailable(message),
        TableError::Missing(name) => StorageError::Missing { path: name.to_string() },
        TableError::Damaged(name, source) => StorageError::Damaged { path: name.to_string(), source },
    })
}
