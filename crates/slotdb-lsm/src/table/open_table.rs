//! One table of an open checkpoint, read through the cache.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use futures::future::try_join_all;
use parking_lot::Mutex;
use slotdb_format::block::Extent;
use slotdb_format::codec::DecodeError;
use slotdb_format::collections::HashSet;
use slotdb_format::ids::KeyspaceId;

use super::chunks::ChunkState;
use super::index::decode_block;
use super::metadata::ResidentMetadata;
use super::parts::{Part, PartCache};
use super::readahead::ScanDirection;
use super::section::decode_section;
use super::shared_reads::SharedReads;
use super::{ReadPriority, TableError, TableInfo, TableName};

/// One request reads parts that are at most this far apart. Transferring the gap costs under 1 ms.
const MAX_GAP_BYTES: u64 = 32 << 10;
/// Parts are combined only within an aligned span of this size.
const MAX_COMBINED_BYTES: u64 = 1 << 20;

pub struct OpenTable {
    pub name: TableName,
    pub info: TableInfo,
    /// Whether the node's recent reads have been prefetched from this table.
    pub is_warm: AtomicBool,
    pub(super) cache: Arc<PartCache>,
    pub(super) resident: ResidentMetadata,
    pub(super) chunks: ChunkState,
    pub(super) reads: SharedReads,
    pub(super) weak_self: Weak<Self>,
    /// The parts that have ever been cached.
    cached_offsets: Mutex<HashSet<u64>>,
}

/// A block or a separated value.
#[derive(Clone, Copy)]
pub struct PartLocation {
    pub extent: Extent,
    /// `None` for a value.
    pub keyspace: Option<KeyspaceId>,
}

impl OpenTable {
    pub fn new(cache: Arc<PartCache>, name: TableName, info: TableInfo) -> Arc<Self> {
        cache.metadata.add_table(&info);
        cache.table_bytes.fetch_add(info.byte_count, Relaxed);
        let (is_warm, resident, reads, cached_offsets) = Default::default();
        let chunks = ChunkState::new(info.byte_count, cache.config.page_bytes);
        Arc::new_cyclic(|weak| Self {
            name,
            info,
            is_warm,
            cache,
            resident,
            chunks,
            reads,
            weak_self: weak.clone(),
            cached_offsets,
        })
    }

    pub fn get_cached_part(&self, extent: Extent) -> Option<Part> {
        self.cache.parts.get(&(self.name, extent.offset))
    }

    /// Unlike `get_cached_part`, this does not make the part hot.
    pub fn peek_cached_part(&self, extent: Extent) -> Option<Part> {
        self.cache.parts.peek(&(self.name, extent.offset))
    }

    pub fn mark_hot(&self, extent: Extent) {
        self.get_cached_part(extent);
    }

    /// Concurrent misses of one part share a request.
    pub async fn load_part(&self, location: PartLocation, priority: ReadPriority) -> Result<Part, TableError> {
        if let Some(part) = self.get_cached_part(location.extent) {
            return Ok(part);
        }
        Ok(self.load_span(&[location], priority).await?.remove(0))
    }

    /// Loads a part for a sequential scan, from the readahead.
    pub async fn load_scanned_part(
        &self,
        location: PartLocation,
        direction: &ScanDirection,
    ) -> Result<Part, TableError> {
        if let Some(part) = self.get_cached_part(location.extent) {
            return Ok(part);
        }
        let range = location.extent.get_range();
        let stored =
            self.cache.readahead.read_range(&*self.cache.store, self.name, &self.info, range, direction).await?;
        self.cache_part(location, &stored)
    }

    /// `locations` are in ascending order. Neighbours that are not cached are read by one request.
    pub async fn load_parts(
        &self,
        locations: &[PartLocation],
        priority: ReadPriority,
    ) -> Result<Vec<Part>, TableError> {
        let cached: Vec<_> = locations.iter().map(|location| self.get_cached_part(location.extent)).collect();
        let missing: Vec<_> =
            locations.iter().zip(&cached).filter(|(_, part)| part.is_none()).map(|(location, _)| *location).collect();
        let spans = try_join_all(group_into_spans(&missing).map(|span| self.load_span(span, priority))).await?;
        let mut loaded = spans.into_iter().flatten();
        Ok(cached.into_iter().filter_map(|part| part.or_else(|| loaded.next())).collect())
    }

    /// Reads `span`, which [`group_into_spans`] made, with one request. Tasks that miss its first part share it.
    pub async fn load_span(&self, span: &[PartLocation], priority: ReadPriority) -> Result<Vec<Part>, TableError> {
        let range = span[0].extent.offset..span[span.len() - 1].extent.get_range().end;
        self.read_checked(range.clone(), priority, |bytes| {
            span.iter()
                .map(|location| self.cache_part(*location, slice_extent(bytes, range.start, location.extent)))
                .collect()
        })
        .await
    }

    pub fn has_readahead(&self, extent: Extent) -> bool {
        self.cache.readahead.contains(self.name, extent.offset)
    }

    /// Decodes and caches `stored`, unless another reader of the same response has done so.
    fn cache_part(&self, location: PartLocation, stored: &[u8]) -> Result<Part, TableError> {
        if let Some(part) = self.peek_cached_part(location.extent) {
            return Ok(part);
        }
        let part = match location.keyspace {
            Some(keyspace) => decode_block(self.info.format, keyspace, location.extent, stored)
                .map(|block| Part::Block(Arc::new(block))),
            None => decode_section(stored, location.extent.checksum).map(|value| Part::Value(value.into())),
        };
        let part = part.map_err(|error| self.discard_damaged(location.extent.get_range(), error))?;
        self.insert_part(location.extent.offset, part.clone());
        Ok(part)
    }

    pub(super) fn insert_part(&self, offset: u64, part: Part) {
        self.cached_offsets.lock().insert(offset);
        self.cache.parts.insert((self.name, offset), part);
    }

    /// Forgets the copies of `range`, so that the next read goes to the bucket.
    pub(super) fn discard_damaged(&self, range: Range<u64>, error: DecodeError) -> TableError {
        self.cache.readahead.remove_table(self.name);
        self.cache.store.discard_range(self.name, range);
        TableError::Damaged(self.name, error)
    }
}

/// Frees the cached data of a compacted table at once, before it displaces live data.
impl Drop for OpenTable {
    fn drop(&mut self) {
        self.cache.metadata.remove_table(&self.info, &self.resident);
        self.cache.table_bytes.fetch_sub(self.info.byte_count, Relaxed);
        self.cache.filters.remove(&self.get_filter_key());
        self.cache.readahead.remove_table(self.name);
        self.cache.store.release_copy(self.name);
        for offset in self.cached_offsets.get_mut().drain() {
            self.cache.parts.remove(&(self.name, offset));
        }
    }
}

impl PartLocation {
    pub fn from_value(extent: Extent) -> Self {
        Self { extent, keyspace: None }
    }
}

/// Splits `locations`, in ascending order, into groups that are each worth one request.
pub fn group_into_spans(locations: &[PartLocation]) -> impl Iterator<Item = &[PartLocation]> {
    locations.chunk_by(|left, right| {
        right.extent.offset - left.extent.get_range().end <= MAX_GAP_BYTES
            && left.extent.offset / MAX_COMBINED_BYTES == right.extent.offset / MAX_COMBINED_BYTES
    })
}

/// `bytes` start at `offset` in the object.
pub fn slice_extent(bytes: &[u8], offset: u64, extent: Extent) -> &[u8] {
    &bytes[(extent.offset - offset) as usize..][..extent.length as usize]
}
