//! Sends a table's short reads to its owner, and caches the stored bytes of this node's tables in pages and chunks.
//!
//! The pages are parts of the open table, so they go with it: an owner holds nothing that a purge has to find.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicUsize};

use bytes::Bytes;
use futures::FutureExt;

use super::open_table::OpenTable;
use super::owners::{Owner, OwnerClient, RangeRequest};
use super::parts::Part;
use super::shared_reads::SharedReads;
use super::{ReadPriority, TableError};

/// A longer read goes to the store.
const MAX_SHARED_READ_BYTES: u64 = 256 << 10;
/// A chunk has this many pages.
const CHUNK_PAGE_COUNT: u64 = 128;
/// Distinguishes the key of a page from the offset of a decoded part.
const PAGE_KEY_BIT: u64 = 1 << 63;
/// Loading a chunk costs about as much as this many reads of a block. A chunk is first loaded after half as many misses.
/// An evicted one waits for as many, and for twice that each time the table's size has been loaded.
const CHUNK_READ_COUNT: u8 = 4;
/// The remaining misses of a chunk that is being loaded.
const FILLING: u8 = 0;
/// As many as the smallest window of background transfers.
const MAX_RUNNING_FILLS: usize = 4;

/// Of one table.
pub struct ChunkState {
    /// Until each chunk is loaded whole.
    remaining_miss_counts: Box<[AtomicU8]>,
    fill_count: AtomicUsize,
    /// Apart from the table's reads of the store, which must not wait for a node that takes this one for the owner.
    owner_reads: SharedReads,
    /// After a damaged read, only the store is trusted.
    is_unshared: AtomicBool,
}

impl ChunkState {
    pub fn new(table_bytes: u64, page_bytes: u64) -> Self {
        let chunk_count = table_bytes.div_ceil(page_bytes * CHUNK_PAGE_COUNT);
        let remaining_miss_counts = (0..chunk_count).map(|_| AtomicU8::new(CHUNK_READ_COUNT / 2)).collect();
        Self {
            remaining_miss_counts,
            fill_count: 0.into(),
            owner_reads: SharedReads::default(),
            is_unshared: false.into(),
        }
    }

    fn finish_fill(&self, chunk_index: u64) {
        let pass_count = self.fill_count.fetch_add(1, Relaxed) / self.remaining_miss_counts.len();
        let factor = 2u8.saturating_pow(pass_count.try_into().unwrap_or(u32::MAX));
        self.remaining_miss_counts[chunk_index as usize].store(CHUNK_READ_COUNT.saturating_mul(factor), Relaxed);
    }
}

impl OpenTable {
    /// The result of `decode` for the stored bytes of `range`. An owner does not check its pages, so the store is
    /// read if `decode` rejects them. A small write's read goes to the store at once, so that no node can delay a hold.
    pub(super) async fn read_checked<T>(
        &self,
        range: Range<u64>,
        priority: ReadPriority,
        decode: impl Fn(&[u8]) -> Result<T, TableError>,
    ) -> Result<T, TableError> {
        let is_shared = matches!(priority, ReadPriority::Interactive | ReadPriority::Bulk) && self.is_shared(&range);
        let (store, name) = (&self.cache.store, self.name);
        if let Some(client) = self.cache.owner_client.get().filter(|_| is_shared)
            && let Some(owner) = client.find_owner(name)
        {
            let bytes = match owner {
                Owner::Local => Box::pin(self.read_pages(range.clone(), priority)).await?,
                Owner::Remote(address) => {
                    let request = RangeRequest { name, range: range.clone(), is_bulk: priority == ReadPriority::Bulk };
                    let start_request = || client.clone().read_range(address, store.clone(), request).boxed();
                    self.chunks.owner_reads.read_range(range.clone(), priority, start_request).await?
                }
            };
            match decode(&bytes) {
                Ok(decoded) => return Ok(decoded),
                Err(_) => self.chunks.is_unshared.store(true, Relaxed),
            }
        }
        decode(&self.reads.read_range(range.clone(), priority, || store.get_range(name, range, priority)).await?)
    }

    /// Whether `range` is valid, and may come from an owner's pages.
    pub(super) fn is_shared(&self, range: &Range<u64>) -> bool {
        !range.is_empty()
            && range.end <= self.info.byte_count
            && range.end - range.start <= MAX_SHARED_READ_BYTES
            && !self.chunks.is_unshared.load(Relaxed)
    }

    pub(super) async fn read_pages(&self, range: Range<u64>, priority: ReadPriority) -> Result<Bytes, TableError> {
        self.earn_write_credit();
        if let Some(bytes) = self.join_cached_pages(&range) {
            return Ok(bytes);
        }
        if let Some(bytes) = self.cache.store.read_copy(self.name, range.clone()).await {
            return Ok(bytes);
        }
        if let Some(client) = self.cache.owner_client.get() {
            self.fill_chunk_if_due(client, self.get_chunk_index(range.start));
        }
        let page_bytes = self.cache.config.page_bytes;
        let aligned =
            range.start / page_bytes * page_bytes..range.end.next_multiple_of(page_bytes).min(self.info.byte_count);
        let start_request = || self.cache.store.get_range(self.name, aligned.clone(), priority);
        let bytes = self.reads.read_range(aligned.clone(), priority, start_request).await?;
        self.insert_pages(aligned.start, &bytes, false);
        Ok(bytes.slice((range.start - aligned.start) as usize..(range.end - aligned.start) as usize))
    }

    /// A read pays for caching as many written bytes as its request would have cost.
    fn earn_write_credit(&self) {
        let config = &self.cache.config;
        let read_bytes = config.page_bytes * CHUNK_PAGE_COUNT / u64::from(CHUNK_READ_COUNT);
        if self.cache.write_credit_bytes.load(Relaxed) < config.capacity_bytes.max(config.store_copy_bytes) {
            self.cache.write_credit_bytes.fetch_add(read_bytes, Relaxed);
        }
    }

    fn get_chunk_index(&self, offset: u64) -> u64 {
        offset / (self.cache.config.page_bytes * CHUNK_PAGE_COUNT)
    }

    fn join_cached_pages(&self, range: &Range<u64>) -> Option<Bytes> {
        let (page_bytes, mut joined) = (self.cache.config.page_bytes, Vec::new());
        for page_index in range.start / page_bytes..range.end.div_ceil(page_bytes) {
            let page = self.cache.parts.get(&(self.name, PAGE_KEY_BIT | page_index))?.into_value();
            let to_index = |offset: u64| (offset.saturating_sub(page_index * page_bytes) as usize).min(page.len());
            joined.reserve_exact((range.end - range.start) as usize - joined.len());
            joined.extend_from_slice(&page[to_index(range.start)..to_index(range.end)]);
        }
        Some(joined.into())
    }

    /// `bytes` start with the page at `offset`. Each page is copied, so that evicting it frees its memory.
    pub(super) fn insert_pages(&self, offset: u64, bytes: &[u8], is_hot: bool) {
        let page_bytes = self.cache.config.page_bytes;
        for (page_index, page) in (offset / page_bytes..).zip(bytes.chunks(page_bytes as usize)) {
            self.insert_part(PAGE_KEY_BIT | page_index, Part::Value(Bytes::copy_from_slice(page)));
            // A full cache would first evict a page that has not been read since it was inserted.
            is_hot.then(|| self.cache.parts.get(&(self.name, PAGE_KEY_BIT | page_index)));
        }
    }

    /// Counts a miss, and loads the chunk whole in the background if the owners have room for this table. Without room,
    /// the chunk would evict as many rows as it brings.
    fn fill_chunk_if_due(&self, client: &OwnerClient, chunk_index: u64) {
        let (cache, remaining_count) = (&self.cache, &self.chunks.remaining_miss_counts[chunk_index as usize]);
        if remaining_count.fetch_update(Relaxed, Relaxed, |count| (count > 1).then(|| count - 1)).is_ok() {
            return;
        }
        let chunk_bytes = cache.config.page_bytes * CHUNK_PAGE_COUNT;
        let range = chunk_index * chunk_bytes..self.info.byte_count.min((chunk_index + 1) * chunk_bytes);
        let tiers = cache.select_tiers(self.name, client.network.list_owners().addresses.len());
        let has_room =
            tiers.is_in_memory || (tiers.is_in_store && cache.store.has_room_for_copy(self.name, range.clone()));
        // The running fills hold the other references.
        let has_slot = Arc::strong_count(&cache.fill_token) <= MAX_RUNNING_FILLS;
        if !has_room || !has_slot || remaining_count.compare_exchange(1, FILLING, Relaxed, Relaxed).is_err() {
            return;
        }
        let response = cache.store.get_range(self.name, range.clone(), ReadPriority::Warming);
        let (table, token) = (self.weak_self.clone(), cache.fill_token.clone());
        client.network.spawn_task(Box::pin(async move {
            if let (result, Some(table)) = (response.await, table.upgrade()) {
                if let (Ok(bytes), true) = (result, tiers.is_in_memory) {
                    table.insert_pages(range.start, &bytes, true);
                }
                table.chunks.finish_fill(chunk_index);
            }
            drop(token);
        }));
    }
}
