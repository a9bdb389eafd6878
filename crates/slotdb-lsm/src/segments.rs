//! Reads the values that log entries and memory layers hold by reference.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use bytes::Bytes;
use futures::future::{BoxFuture, ready, try_join};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use slotdb_format::block::{Record, ReferencedRecord};
use slotdb_format::codec::DecodeError;
use slotdb_format::ids::Position;
use slotdb_format::log::{CommittedBatch, StateKey, StoredValue};
use slotdb_format::model::Value;
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::segment::{SegmentError, SegmentName, ValueReference, decode_values};

use crate::base::ReadPriority;
use crate::{LoadError, SharedBase, yield_once};

/// Reads of the checkpoint that one call has in flight.
const MAX_CONCURRENT_BASE_READS: usize = 128;

pub trait SegmentReader: Send + Sync {
    /// One value for each of `references`, in order. A value may share its buffer with others.
    fn read_values<'a>(
        &'a self,
        references: &'a [ValueReference],
        priority: ReadPriority,
    ) -> BoxFuture<'a, Result<Vec<Value>, SegmentError>>;
}

/// For a state whose batches have no reference.
pub struct NoSegments;

/// Segments in memory.
#[derive(Default)]
pub struct MemorySegments {
    pub objects: Mutex<BTreeMap<SegmentName, Bytes>>,
    pub request_count: AtomicUsize,
    pub read_value_count: AtomicUsize,
}

/// A value to read by reference.
#[derive(Clone, Debug)]
pub struct ValueRequest {
    pub reference: ValueReference,
    /// The key and the version of the row that has the value, if that is the key's newest version up to some position
    /// at or after the checkpoint. `None` makes it a read of the segment in any case.
    pub row: Option<(StateKey, Position)>,
}

/// Where the memory layers over one checkpoint have their referenced values.
///
/// A layer may span the checkpoint, and so outlive the segments of its earlier rows. Those rows are read from the checkpoint.
pub struct ValueSource {
    pub segments: Arc<dyn SegmentReader>,
    base: SharedBase,
    base_position: Position,
    has_missing_segment: AtomicBool,
}

impl ValueRequest {
    pub fn for_row(key: &StateKey, record: &ReferencedRecord) -> Self {
        Self { reference: record.reference, row: Some((key.clone(), record.version)) }
    }
}

impl ValueSource {
    /// `base` is the checkpoint at `base_position`.
    pub fn new(segments: Arc<dyn SegmentReader>, base: SharedBase, base_position: Position) -> Self {
        Self { segments, base, base_position, has_missing_segment: AtomicBool::new(false) }
    }

    /// Whether a read has found that the segment of a row is missing or damaged. Only a newer checkpoint can have its value.
    pub fn has_missing_segment(&self) -> bool {
        self.has_missing_segment.load(Relaxed)
    }

    /// One value for each of `requests`, in order.
    pub async fn read_values(
        &self,
        requests: &[ValueRequest],
        priority: ReadPriority,
    ) -> Result<Vec<Value>, LoadError> {
        let (mut rows, mut references) = (Vec::new(), Vec::new());
        for request in requests {
            match self.find_covered_row(request) {
                Some(row) => rows.push(row),
                None => references.push(request.reference),
            }
        }
        let reads = stream::iter(0..rows.len()).map(|index| self.read_covered_value(rows[index], priority));
        let read_covered = reads.buffered(MAX_CONCURRENT_BASE_READS).try_collect::<Vec<_>>();
        let read_others = match references.is_empty() {
            true => ready(Ok(Vec::new())).boxed(),
            false => self.segments.read_values(&references, priority),
        };
        let (covered, others) =
            try_join(read_covered, read_others.map_err(|error| self.record_error(error, requests))).await?;
        let mut sources = [others.into_iter(), covered.into_iter()];
        let take_value = |request| sources[usize::from(self.find_covered_row(request).is_some())].next();
        Ok(requests.iter().map(take_value).collect::<Option<_>>().expect("each request has a value"))
    }

    fn find_covered_row<'a>(&self, request: &'a ValueRequest) -> Option<&'a (StateKey, Position)> {
        let row = request.row.as_ref().filter(|(_, version)| *version <= self.base_position);
        row.filter(|_| !is_planted(PlantedBug::IgnoreOwnCheckpoint))
    }

    async fn read_covered_value(
        &self,
        (key, version): &(StateKey, Position),
        priority: ReadPriority,
    ) -> Result<Value, LoadError> {
        match self.base.get_with_priority(key, priority).await? {
            Some(Record { version: found, value: StoredValue::Live { value, .. } }) if found == *version => Ok(value),
            _ => Err(LoadError(format!("it lacks the row that position {version} wrote in keyspace {}", key.keyspace))),
        }
    }

    fn record_error(&self, error: SegmentError, requests: &[ValueRequest]) -> LoadError {
        let has_row = |name| requests.iter().any(|request| request.row.is_some() && request.reference.segment == name);
        let is_missing = matches!(error, SegmentError::Missing(name) | SegmentError::Damaged(name, _) if has_row(name));
        self.has_missing_segment.fetch_or(is_missing, Relaxed);
        error.into()
    }
}

/// `batches` with every value inline. Their headers are the same, except for `uncompressed_bytes`.
pub async fn inline_batches(
    reader: &dyn SegmentReader,
    batches: &[CommittedBatch],
    priority: ReadPriority,
) -> Result<Vec<CommittedBatch>, SegmentError> {
    let references = Vec::from_iter(batches.iter().flat_map(|committed| committed.batch.entries.iter_references()));
    if references.is_empty() {
        return Ok(batches.to_vec());
    }
    let (mut values, mut inlined) = (reader.read_values(&references, priority).await?.into_iter(), Vec::new());
    for committed in batches {
        inlined.push(committed.inline_values(&mut values));
        if committed.batch.entries.has_references() {
            yield_once().await;
        }
    }
    Ok(inlined)
}

impl SegmentReader for NoSegments {
    fn read_values<'a>(
        &'a self,
        references: &'a [ValueReference],
        _priority: ReadPriority,
    ) -> BoxFuture<'a, Result<Vec<Value>, SegmentError>> {
        let create_error = |reference: &ValueReference| {
            SegmentError::Unavailable(format!("no reader is configured for object {}", reference.segment))
        };
        ready(references.first().map(create_error).map_or(Ok(Vec::new()), Err)).boxed()
    }
}

impl SegmentReader for MemorySegments {
    fn read_values<'a>(
        &'a self,
        references: &'a [ValueReference],
        _priority: ReadPriority,
    ) -> BoxFuture<'a, Result<Vec<Value>, SegmentError>> {
        self.request_count.fetch_add(1, Relaxed);
        self.read_value_count.fetch_add(references.len(), Relaxed);
        let objects = self.objects.lock();
        let get_stored_block = |&ValueReference { segment, location }: &ValueReference| {
            let (object, range) =
                (objects.get(&segment).ok_or(SegmentError::Missing(segment))?, location.block.get_range());
            let stored = object.get(range.start as usize..range.end as usize);
            stored.map(|stored| object.slice_ref(stored)).ok_or(SegmentError::Damaged(segment, DecodeError::Truncated))
        };
        ready(decode_values(references, get_stored_block)).boxed()
    }
}

impl From<SegmentError> for LoadError {
    fn from(error: SegmentError) -> Self {
        Self(error.to_string())
    }
}
