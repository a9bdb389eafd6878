//! The interface to checkpointed state, which a storage engine implements.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use slotdb_format::block::{BlockSlice, Record, RecordHeader};
use slotdb_format::ids::KeyspaceId;
use slotdb_format::log::StateKey;
use slotdb_format::model::KeyRange;
use slotdb_format::store::ObjectName;
use slotdb_format::wire::{Refusal, RequestError};

pub const DEFAULT_LOAD_PAGE_LIMIT: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ScanRequest {
    pub keyspace: KeyspaceId,
    pub range: KeyRange,
    pub is_reverse: bool,
    pub limit: usize,
}

/// The first records of a scan, in its order. A page that is not complete has at least one record,
/// and may have fewer than the limit if they are large.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanPage {
    pub records: Vec<(Bytes, Record)>,
    /// No record follows in the range.
    pub is_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot read the checkpoint: {0}")]
pub struct LoadError(pub String);

/// How much of each record a read needs. Large values are stored apart from their headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReadDepth {
    Headers,
    Values,
}

/// A store queues the reads of each priority separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReadPriority {
    /// One block that a write with very few uncached keys waits for.
    SmallWrite,
    /// One block that a request waits for.
    Interactive,
    /// A large value, or a part of a long scan or of a request with many reads.
    Bulk,
    /// Filters and indexes, and the hot blocks of a new checkpoint.
    Warming,
    /// Compaction and verification.
    Background,
}

/// The immutable state at one checkpoint. A read returns that state or an error, never other data.
pub trait BaseReader: Send + Sync {
    /// Answers from memory without blocking, or returns `None` if the answer needs I/O. The
    /// sequencer calls this for every row, and most keys are absent.
    fn get_cached(&self, key: &StateKey) -> Option<Option<Record>>;

    /// As `get_cached`, but a large value need not be in memory.
    fn get_cached_header(&self, key: &StateKey) -> Option<Option<RecordHeader>> {
        Some(self.get_cached(key)?.as_ref().map(Record::get_header))
    }

    /// For each of `keys`, `false` only if it is absent. Never blocks.
    fn probe_keys(&self, keys: &[(KeyspaceId, &[u8])]) -> Vec<bool> {
        let to_state_key = |(keyspace, key)| StateKey { keyspace, key: Bytes::copy_from_slice(key) };
        keys.iter().map(|key| self.get_cached(&to_state_key(*key)) != Some(None)).collect()
    }

    /// Any one table of this checkpoint.
    fn find_table_object(&self) -> Option<ObjectName> {
        None
    }

    /// Whether a read has found that a table of this checkpoint does not exist, as after its garbage collection.
    fn has_missing_table(&self) -> bool {
        false
    }

    fn get<'a>(&'a self, key: &'a StateKey) -> BoxFuture<'a, Result<Option<Record>, LoadError>> {
        self.get_with_priority(key, ReadPriority::Interactive)
    }

    /// As `get`. A request with many keys passes [`ReadPriority::Bulk`], so that it does not delay small ones.
    fn get_with_priority<'a>(
        &'a self,
        key: &'a StateKey,
        priority: ReadPriority,
    ) -> BoxFuture<'a, Result<Option<Record>, LoadError>>;

    /// As `get_with_priority`, but does not read a large value.
    fn get_header<'a>(
        &'a self,
        key: &'a StateKey,
        priority: ReadPriority,
    ) -> BoxFuture<'a, Result<Option<RecordHeader>, LoadError>> {
        async move { Ok(self.get_with_priority(key, priority).await?.as_ref().map(Record::get_header)) }.boxed()
    }

    /// Caches the blocks of the first of the ascending `keys`, at most `max_block_count`, and reads neighbouring blocks
    /// with one request. Returns how many keys it covered, which is at least one.
    fn prefetch_blocks<'a>(
        &'a self,
        keys: &'a [&'a StateKey],
        max_block_count: usize,
    ) -> BoxFuture<'a, Result<usize, LoadError>> {
        std::future::ready(Ok(keys.len().min(max_block_count))).boxed()
    }

    /// What a [`Scanner`](crate::Scanner) over this reader gives its visitor.
    fn get_read_depth(&self) -> ReadDepth {
        ReadDepth::Values
    }

    /// The number of sorted runs. Run 0 is the newest, and its entries hide those of later runs.
    fn get_run_count(&self) -> usize;

    /// The first entries of one run in `request.range`, in scan order, or `None` if it has none. The
    /// range is not empty. `is_sequential` means that the scan has crossed several of the run's blocks.
    fn read_block<'a>(
        &'a self,
        run_index: usize,
        request: &'a ScanRequest,
        is_sequential: bool,
    ) -> BoxFuture<'a, Result<Option<BlockSlice>, LoadError>>;

    /// As `read_block`, but the block may hold separated records in place of large values.
    fn read_header_block<'a>(
        &'a self,
        run_index: usize,
        request: &'a ScanRequest,
        is_sequential: bool,
    ) -> BoxFuture<'a, Result<Option<BlockSlice>, LoadError>> {
        self.read_block(run_index, request, is_sequential)
    }

    /// Stored keys in `range`, in any order, each with the bytes that it represents. It performs no I/O.
    fn list_samples(&self, _keyspace: KeyspaceId, _range: &KeyRange) -> Vec<(Bytes, u64)> {
        Vec::new()
    }

    /// The most records that one load of a range holds for the sequencer.
    fn get_load_page_limit(&self) -> usize {
        DEFAULT_LOAD_PAGE_LIMIT
    }

    /// Reports the keys that a scan covered, so that the engine can keep them cached.
    fn record_scan(&self, _keyspace: KeyspaceId, _first_key: &[u8], _last_key: &[u8]) {}

    /// As `record_scan`, for a scan that read only headers.
    fn record_header_scan(&self, _keyspace: KeyspaceId, _first_key: &[u8], _last_key: &[u8]) {}
}

/// Makes a [`Scanner`](crate::Scanner) skip large values. Its visitor may then use an entry's key, header
/// and visibility, but not its record or its encoded bytes.
pub struct HeaderReader<'a>(pub &'a dyn BaseReader);

impl BaseReader for HeaderReader<'_> {
    fn get_cached(&self, key: &StateKey) -> Option<Option<Record>> {
        self.0.get_cached(key)
    }

    fn get_with_priority<'a>(
        &'a self,
        key: &'a StateKey,
        priority: ReadPriority,
    ) -> BoxFuture<'a, Result<Option<Record>, LoadError>> {
        self.0.get_with_priority(key, priority)
    }

    fn get_read_depth(&self) -> ReadDepth {
        ReadDepth::Headers
    }

    fn get_run_count(&self) -> usize {
        self.0.get_run_count()
    }

    fn read_block<'a>(
        &'a self,
        run_index: usize,
        request: &'a ScanRequest,
        is_sequential: bool,
    ) -> BoxFuture<'a, Result<Option<BlockSlice>, LoadError>> {
        self.0.read_header_block(run_index, request, is_sequential)
    }

    fn record_scan(&self, keyspace: KeyspaceId, first_key: &[u8], last_key: &[u8]) {
        self.0.record_header_scan(keyspace, first_key, last_key);
    }
}

pub type SharedBase = Arc<dyn BaseReader>;

impl From<LoadError> for RequestError {
    fn from(error: LoadError) -> Self {
        Refusal::Unavailable(error.to_string()).into()
    }
}
