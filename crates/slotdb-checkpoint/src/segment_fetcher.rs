//! Reads referenced values: from this node's memory, from the node that wrote their segment, or from the bucket.
//!
//! A flush that finds a segment missing or damaged also asks every other node for a copy.
//!
//! Otherwise one call makes at most one request for each segment. A segment never changes, so a cached range is never stale.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::future::{BoxFuture, Shared, ready};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use slotdb_format::codec::{DecodeError, PREFIX_BYTES};
use slotdb_format::model::Value;
use slotdb_format::segment::{
    SegmentError, SegmentName, ValueReference, decode_replacement, decode_values, find_replacement_length,
};
use slotdb_format::time::Timestamp;
use slotdb_lsm::segments::SegmentReader;
use slotdb_lsm::table::ReadPriority;

use crate::late_copies::LateCopies;
use crate::ports::{ArchiveStore, StorageError};
use crate::record::CheckpointRecord;

/// For one call. A flush of 256 MiB reads about 1,000 segments.
const MAX_CONCURRENT_READS: usize = 128;

/// Reads a range of a segment from the memory of its writer. It gives `None` soon if that node lacks it or is silent.
pub type SegmentPeers = Box<dyn Fn(SegmentName, Range<u64>) -> BoxFuture<'static, Option<Bytes>> + Send + Sync>;

/// Asks every other node for a range of a segment, and gives each copy as it arrives. An error means that the segment's
/// writer is a member and has not answered.
pub type CopySearch =
    Box<dyn Fn(SegmentName, Range<u64>) -> BoxStream<'static, Result<Bytes, SegmentError>> + Send + Sync>;

type RangeRead = Shared<BoxFuture<'static, Result<Bytes, SegmentError>>>;

pub struct SegmentFetcher {
    store: Arc<dyn ArchiveStore>,
    peers: OnceLock<SegmentPeers>,
    copy_search: OnceLock<CopySearch>,
    cache: Mutex<RangeCache>,
    late_copies: Mutex<Vec<LateCopies>>,
}

/// Whole segments of this node, and ranges of others that a request has needed. Past its limit the oldest go, since a
/// checkpoint has their values first.
#[derive(Default)]
struct RangeCache {
    segments: BTreeMap<SegmentName, Vec<(Range<u64>, RangeRead)>>,
    byte_count: u64,
    max_bytes: u64,
}

impl SegmentFetcher {
    pub fn new(store: Arc<dyn ArchiveStore>, cache_bytes: u64) -> Arc<Self> {
        let cache = Mutex::new(RangeCache { max_bytes: cache_bytes, ..RangeCache::default() });
        Arc::new(Self {
            store,
            peers: OnceLock::new(),
            copy_search: OnceLock::new(),
            cache,
            late_copies: Mutex::default(),
        })
    }

    /// Only the first call counts.
    pub fn set_peers(&self, peers: SegmentPeers) {
        self.peers.get_or_init(|| peers);
    }

    /// Only the first call counts.
    pub fn set_copy_search(&self, copy_search: CopySearch) {
        self.copy_search.get_or_init(|| copy_search);
    }

    /// Keeps a segment that this node has written.
    pub fn insert_segment(&self, name: SegmentName, object: Bytes) {
        let (range, read) = (0..object.len() as u64, ready(Ok(object)).boxed().shared());
        self.cache.lock().insert_range(name, range, read);
    }

    /// Answers another node from memory.
    pub fn find_cached_range(&self, name: SegmentName, range: Range<u64>) -> Option<Bytes> {
        let (start, read) = self.cache.lock().find_range(name, &range).filter(|_| !range.is_empty())?;
        select_range(&read.now_or_never()?.ok()?, start, range)
    }

    /// The name and the size of each kept segment that this node has written, in ascending order. No block starts at offset 0.
    pub fn list_own_segments(&self) -> Vec<(SegmentName, u64)> {
        let cache = self.cache.lock();
        let ranges = cache.segments.iter().flat_map(|(name, ranges)| ranges.iter().map(|(range, _)| (*name, range)));
        ranges.filter(|(_, range)| range.start == 0).map(|(name, range)| (name, range.end)).collect()
    }

    /// Drops the segments before `previous`, the checkpoint that this node knew before `record`. If one after `previous`
    /// has recorded a loss, [`Self::take_late_copies`] gives the cached ranges that may have its values.
    pub fn observe_checkpoint(&self, previous: &CheckpointRecord, record: &CheckpointRecord) {
        let (time, last_marker_time) = (previous.cursor.head.time, record.engine.last_marker_time);
        if last_marker_time >= time {
            let cache = self.cache.lock();
            let copy_range =
                |(range, read): &(Range<u64>, RangeRead)| Some((range.start, read.clone().now_or_never()?.ok()?));
            let segments = cache.segments.iter().take_while(|(name, _)| name.get_expiry() <= last_marker_time);
            let segments = BTreeMap::from_iter(
                segments.map(|(name, ranges)| (*name, ranges.iter().filter_map(copy_range).collect())),
            );
            if !segments.is_empty() {
                let older_tables = previous.engine.tables.iter().copied().collect();
                self.late_copies.lock().push(LateCopies { segments, older_tables });
            }
        }
        self.evict_segments(time);
    }

    pub fn take_late_copies(&self) -> Vec<LateCopies> {
        std::mem::take(&mut self.late_copies.lock())
    }

    /// Drops the segments whose names are before `time`.
    pub fn evict_segments(&self, time: Timestamp) {
        let mut cache = self.cache.lock();
        let mut evicted = Vec::new();
        while let Some(name) = cache.segments.keys().next().copied().filter(|name| name.time < time) {
            evicted.push(cache.remove_segment(name));
        }
        // Reads need not wait while the memory is freed.
        drop(cache);
    }

    pub fn set_capacity(&self, cache_bytes: u64) {
        let mut cache = self.cache.lock();
        cache.max_bytes = cache_bytes;
        let _evicted = cache.evict_excess();
        drop(cache);
    }

    pub fn get_cached_bytes(&self) -> u64 {
        self.cache.lock().byte_count
    }

    /// `references` are those of one segment, in order.
    async fn read_segment(
        &self,
        references: Vec<ValueReference>,
        priority: ReadPriority,
    ) -> Result<Vec<Value>, SegmentError> {
        let (name, get_range) =
            (references[0].segment, |reference: &ValueReference| reference.location.block.get_range());
        let range = references.iter().map(get_range).reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
        let range = range.expect("there is a reference");
        let decode_range = |bytes: Bytes, start| {
            let truncated = SegmentError::Damaged(name, DecodeError::Truncated);
            decode_values(&references, |reference| {
                select_range(&bytes, start, get_range(reference)).ok_or(truncated.clone())
            })
        };
        let (start, read) = self.start_read(name, range.clone(), priority);
        let mut error = match read.await.and_then(|bytes| decode_range(bytes, start)) {
            Ok(values) => return Ok(values),
            Err(error) => error,
        };
        self.cache.lock().remove_ranges(name, &range);
        if matches!(error, SegmentError::Damaged(..)) {
            match self.read_replacement(&references, priority).await {
                Ok(Some(values)) => return Ok(values),
                Ok(None) => {}
                Err(read_error) => error = read_error,
            }
        }
        // Any other read waits for the checkpoint of that flush.
        let is_searched = priority == ReadPriority::Background && !matches!(error, SegmentError::Unavailable(_));
        let Some(copy_search) = self.copy_search.get().filter(|_| is_searched) else { return Err(error) };
        let mut copies = copy_search(name, range.clone());
        while let Some(copy) = copies.next().await {
            match copy.map(|bytes| decode_range(bytes, range.start)) {
                Ok(Ok(values)) => {
                    tracing::warn!(%error, "a flush uses the copy in the memory of another node");
                    return Ok(values);
                }
                // That node has read the damaged object.
                Ok(Err(_)) => {}
                Err(no_answer) => error = no_answer,
            }
        }
        Err(error)
    }

    /// The values of `references`, if a primary has replaced their segment in this bucket of its mirror.
    async fn read_replacement(
        &self,
        references: &[ValueReference],
        priority: ReadPriority,
    ) -> Result<Option<Vec<Value>>, SegmentError> {
        let read_start = |byte_count| read_stored_range(&*self.store, references[0].segment, 0..byte_count, priority);
        let Some(byte_count) = find_replacement_length(&read_start(PREFIX_BYTES as u64).await?) else {
            return Ok(None);
        };
        Ok(decode_replacement(&read_start(byte_count).await?, references))
    }

    /// The read of a range that contains `range`, and its offset in the segment. Background work reads each range once
    /// and moves much data, so it fills no cache and asks no other node.
    fn start_read(&self, name: SegmentName, range: Range<u64>, priority: ReadPriority) -> (u64, RangeRead) {
        let mut cache = self.cache.lock();
        if let Some(found) = cache.find_range(name, &range) {
            return found;
        }
        let is_background = matches!(priority, ReadPriority::Background | ReadPriority::Warming);
        let peer_read = self.peers.get().filter(|_| !is_background).map(|peers| peers(name, range.clone()));
        let (store, stored_range) = (self.store.clone(), range.clone());
        let read = async move {
            if let Some(peer_read) = peer_read
                && let Some(bytes) = peer_read.await
            {
                return Ok(bytes);
            }
            read_stored_range(&*store, name, stored_range, priority).await
        };
        let read = read.boxed().shared();
        if !is_background {
            cache.insert_range(name, range.clone(), read.clone());
        }
        (range.start, read)
    }
}

async fn read_stored_range(
    store: &dyn ArchiveStore,
    name: SegmentName,
    range: Range<u64>,
    priority: ReadPriority,
) -> Result<Bytes, SegmentError> {
    store.read_prioritized_range(name.to_string(), range, priority).await.map_err(|error| match error {
        StorageError::Missing { .. } => SegmentError::Missing(name),
        StorageError::Unavailable(message) => SegmentError::Unavailable(message),
        error => SegmentError::Unavailable(error.to_string()),
    })
}

impl SegmentReader for SegmentFetcher {
    fn read_values<'a>(
        &'a self,
        references: &'a [ValueReference],
        priority: ReadPriority,
    ) -> BoxFuture<'a, Result<Vec<Value>, SegmentError>> {
        read_groups(references, |reference| reference.segment, move |group| self.read_segment(group, priority)).boxed()
    }
}

/// The values of `references`, in order. It calls `read_group` concurrently with each run of the sorted references
/// that has one result of `get_group_id`.
pub(crate) async fn read_groups<Id: PartialEq, F: Future<Output = Result<Vec<Value>, SegmentError>>>(
    references: &[ValueReference],
    get_group_id: fn(&ValueReference) -> Id,
    read_group: impl Fn(Vec<ValueReference>) -> F,
) -> Result<Vec<Value>, SegmentError> {
    let mut indexes = Vec::from_iter(0..references.len());
    indexes.sort_unstable_by_key(|index| references[*index]);
    let groups = indexes.chunk_by(|left, right| get_group_id(&references[*left]) == get_group_id(&references[*right]));
    let reads = Vec::from_iter(groups.map(|group| {
        let read = read_group(group.iter().map(|index| references[*index]).collect());
        async move { Ok::<_, SegmentError>((group, read.await?)) }
    }));
    let mut results = stream::iter(reads).buffer_unordered(MAX_CONCURRENT_READS);
    let mut values = vec![Value::Bytes(Bytes::new()); references.len()];
    while let Some((group, group_values)) = results.try_next().await? {
        group.iter().zip(group_values).for_each(|(index, value)| values[*index] = value);
    }
    Ok(values)
}

impl RangeCache {
    fn find_range(&self, name: SegmentName, range: &Range<u64>) -> Option<(u64, RangeRead)> {
        let mut ranges = self.segments.get(&name)?.iter();
        let (found, read) = ranges.find(|(cached, _)| cached.start <= range.start && range.end <= cached.end)?;
        Some((found.start, read.clone()))
    }

    fn insert_range(&mut self, name: SegmentName, range: Range<u64>, read: RangeRead) {
        self.byte_count += range.end - range.start;
        self.segments.entry(name).or_default().push((range, read));
        self.evict_excess();
    }

    fn evict_excess(&mut self) -> Vec<(Range<u64>, RangeRead)> {
        let mut evicted = Vec::new();
        while let Some(oldest) = self.segments.keys().next().copied().filter(|_| self.byte_count > self.max_bytes) {
            evicted.extend(self.remove_segment(oldest));
        }
        evicted
    }

    /// Removes the ranges that contain `range`. The segment's others may be its last copies.
    fn remove_ranges(&mut self, name: SegmentName, range: &Range<u64>) {
        let Some(ranges) = self.segments.get_mut(&name) else { return };
        let removed = ranges.extract_if(.., |(cached, _)| cached.start <= range.start && range.end <= cached.end);
        self.byte_count -= removed.map(|(cached, _)| cached.end - cached.start).sum::<u64>();
    }

    fn remove_segment(&mut self, name: SegmentName) -> Vec<(Range<u64>, RangeRead)> {
        let ranges = self.segments.remove(&name).unwrap_or_default();
        self.byte_count -= ranges.iter().map(|(range, _)| range.end - range.start).sum::<u64>();
        ranges
    }
}

/// `range` of a segment, of which `bytes` are those from `start`. `None` if they end before it does.
pub(crate) fn select_range(bytes: &Bytes, start: u64, range: Range<u64>) -> Option<Bytes> {
    bytes.get((range.start - start) as usize..(range.end - start) as usize).map(|part| bytes.slice_ref(part))
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use slotdb_format::ids::NodeId;
    use slotdb_format::segment::encode_segment;

    use super::*;

    #[derive(Default)]
    struct CountingStore {
        objects: Mutex<BTreeMap<String, Bytes>>,
        read_count: Mutex<usize>,
    }

    impl ArchiveStore for CountingStore {
        fn read_range(&self, path: String, range: Range<u64>) -> BoxFuture<'static, Result<Bytes, StorageError>> {
            *self.read_count.lock() += 1;
            let object = self.objects.lock().get(&path).cloned().ok_or(StorageError::Missing { path });
            ready(object.map(|object| object.slice(range.start as usize..object.len().min(range.end as usize)))).boxed()
        }

        fn write_object(&self, path: String, chunks: Vec<Bytes>) -> BoxFuture<'static, Result<(), StorageError>> {
            self.objects.lock().insert(path, chunks.concat().into());
            ready(Ok(())).boxed()
        }
    }

    impl CountingStore {
        /// Three values, each in a block of its own.
        fn add_segment(&self, time_ms: u8) -> (SegmentName, Bytes, Vec<(ValueReference, Value)>) {
            let values = [0, 1, 2].map(|index| Value::from(vec![time_ms * 10 + index; 20_000]));
            let (segment, (object, locations)) =
                (SegmentName::new(Timestamp(time_ms.into()), NodeId(1), 0), encode_segment(&values));
            self.objects.lock().insert(segment.to_string(), object.clone());
            let references = locations.into_iter().map(|location| ValueReference { segment, location });
            (segment, object, references.zip(values).collect())
        }

        /// Reads the values of `rows`, and returns the number of GETs.
        fn count_reads(
            &self,
            fetcher: &SegmentFetcher,
            rows: &[(ValueReference, Value)],
            priority: ReadPriority,
        ) -> usize {
            let (references, expected): (Vec<_>, Vec<_>) = rows.iter().cloned().unzip();
            assert_eq!(block_on(fetcher.read_values(&references, priority)), Ok(expected));
            std::mem::take(&mut self.read_count.lock())
        }
    }

    #[test]
    fn each_segment_takes_one_request_and_only_a_foreground_read_is_cached() {
        let store = Arc::new(CountingStore::default());
        let (fetcher, [first, second]) =
            (SegmentFetcher::new(store.clone(), 1 << 20), [1, 2].map(|time| store.add_segment(time).2));
        let rows = [&second[2], &first[0], &second[0], &first[0], &first[1]].map(Clone::clone);
        let priorities = [ReadPriority::Background, ReadPriority::Interactive, ReadPriority::Interactive];
        assert_eq!(priorities.map(|priority| store.count_reads(&fetcher, &rows, priority)), [2, 2, 0]);
        assert_eq!(store.count_reads(&fetcher, &second[1..], ReadPriority::Bulk), 0);
        assert_eq!(store.count_reads(&fetcher, &first[1..], ReadPriority::Bulk), 1);
    }

    #[test]
    fn cache_keeps_the_newest_segments_within_its_limit_until_they_are_evicted() {
        let store = Arc::new(CountingStore::default());
        let segments = [3, 1, 2].map(|time_ms| store.add_segment(time_ms));
        let fetcher = SegmentFetcher::new(store.clone(), segments[0].1.len() as u64 * 5 / 2);
        segments.iter().for_each(|(name, object, _)| fetcher.insert_segment(*name, object.clone()));
        let count_reads =
            || segments.each_ref().map(|(.., rows)| store.count_reads(&fetcher, rows, ReadPriority::Background));
        assert_eq!(count_reads(), [0, 1, 0]);
        fetcher.evict_segments(Timestamp(3));
        assert_eq!((count_reads(), fetcher.get_cached_bytes()), ([0, 1, 1], segments[0].1.len() as u64));
    }

    #[test]
    fn writer_answers_before_the_bucket() {
        let store = Arc::new(CountingStore::default());
        let [writer, reader] = [(); 2].map(|()| SegmentFetcher::new(store.clone(), 1 << 20));
        let ((name, object, cached_rows), (.., evicted_rows)) = (store.add_segment(1), store.add_segment(2));
        writer.insert_segment(name, object);
        reader.set_peers(Box::new(move |name, range| ready(writer.find_cached_range(name, range)).boxed()));
        assert_eq!(store.count_reads(&reader, &cached_rows[1..], ReadPriority::Interactive), 0);
        assert_eq!(store.count_reads(&reader, &evicted_rows[1..], ReadPriority::Interactive), 1);
    }

    #[test]
    fn flush_uses_the_first_intact_copy_and_waits_for_a_silent_writer() {
        let store = Arc::new(CountingStore::default());
        let (name, object, rows) = store.add_segment(1);
        let block = rows[0].0.location.block.get_range();
        let intact = object.slice(block.start as usize..block.end as usize);
        let (damaged, silent) = (intact.slice(1..), SegmentError::Unavailable("no answer".to_owned()));
        let cases = [
            (vec![Ok(damaged.clone()), Err(silent.clone()), Ok(intact)], Some(Ok(vec![rows[0].1.clone()]))),
            (vec![Err(silent.clone()), Ok(damaged.clone())], Some(Err(silent))),
            (vec![Ok(damaged)], None),
        ];
        let store_errors = [SegmentError::Damaged(name, DecodeError::Truncated), SegmentError::Missing(name)];
        store.objects.lock().insert(name.to_string(), object.slice(..block.end as usize - 1));
        for store_error in store_errors {
            for (copies, expected) in cases.clone() {
                let fetcher = SegmentFetcher::new(store.clone(), 1 << 20);
                fetcher.set_copy_search(Box::new(move |_, _| stream::iter(copies.clone()).boxed()));
                let result = block_on(fetcher.read_values(&[rows[0].0], ReadPriority::Background));
                assert_eq!(result, expected.unwrap_or(Err(store_error.clone())));
            }
            store.objects.lock().clear();
        }
    }

    #[test]
    fn failed_read_keeps_the_other_cached_ranges_of_its_segment() {
        let store = Arc::new(CountingStore::default());
        let (fetcher, (.., rows)) = (SegmentFetcher::new(store.clone(), 1 << 20), store.add_segment(1));
        store.count_reads(&fetcher, &rows[..1], ReadPriority::Interactive);
        store.objects.lock().clear();
        block_on(fetcher.read_values(&[rows[2].0], ReadPriority::Interactive)).unwrap_err();
        assert_eq!(store.count_reads(&fetcher, &rows[..1], ReadPriority::Background), 1, "the failed GET");
    }

    #[test]
    fn error_names_the_segment_and_is_not_cached() {
        let store = Arc::new(CountingStore::default());
        let (fetcher, (name, object, rows)) = (SegmentFetcher::new(store.clone(), 1 << 20), store.add_segment(1));
        let read_last = || block_on(fetcher.read_values(&[rows[2].0], ReadPriority::Interactive));
        store.objects.lock().clear();
        assert_eq!(read_last(), Err(SegmentError::Missing(name)));
        store.objects.lock().insert(name.to_string(), object.slice(..object.len() - 1));
        assert!(matches!(read_last(), Err(SegmentError::Damaged(damaged, _)) if damaged == name));
        store.objects.lock().insert(name.to_string(), object);
        assert_eq!(read_last(), Ok(vec![rows[2].1.clone()]));
    }
}
