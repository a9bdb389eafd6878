//! Checkpoint reads for code that must not wait.
//!
//! An operation reads through a [`Loader`]. If a record is not in memory, the operation has no
//! effect and returns a [`LoadRequest`]; the caller executes it elsewhere and retries with the result.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use slotdb_format::block::Record;
use slotdb_format::collections::HashMap;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::StateKey;
use slotdb_format::model::KeyRange;
use slotdb_lsm::table::ReadPriority;
use slotdb_lsm::{BaseReader, Layer, LoadError, Run, ScanPage, ScanRequest, scan_records};

use super::Checkpoint;

/// Reads of the checkpoint that one operation has in flight.
pub(super) const MAX_CONCURRENT_READS: usize = 128;

/// Reads of a checkpoint that an operation needs before it can be retried.
pub struct LoadRequest(Box<PendingReads>);

struct PendingReads {
    checkpoint: Checkpoint,
    previous: LoadedRecords,
    keys: Vec<StateKey>,
    scans: Vec<ScanRequest>,
    sorts: Vec<(Arc<Layer>, KeyspaceId)>,
    byte_limit: usize,
}

/// Results of a `LoadRequest`. Ignored if the state has moved to a checkpoint that outdates them.
#[derive(Clone, Default)]
pub struct LoadedRecords(Option<Arc<LoadedData>>);

#[derive(Clone, Default)]
struct LoadedData {
    checkpoint_position: Position,
    records: HashMap<StateKey, Option<Record>>,
    /// Each page runs forward from its start key toward the end of its keyspace.
    pages: Vec<(ScanRequest, Arc<ScanPage>)>,
    byte_count: usize,
    is_truncated: bool,
}

/// A read needs I/O. The [`Loader`] has recorded it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Missing;

pub(super) struct Loader<'a> {
    loaded: &'a LoadedRecords,
    missing_keys: Vec<StateKey>,
    missing_scans: Vec<ScanRequest>,
    sorts: Vec<(Arc<Layer>, KeyspaceId)>,
}

impl<'a> Loader<'a> {
    pub fn new(loaded: &'a LoadedRecords) -> Self {
        Self { loaded, missing_keys: Vec::new(), missing_scans: Vec::new(), sorts: Vec::new() }
    }

    pub fn get(&mut self, checkpoint: &Checkpoint, key: &StateKey) -> Result<Option<Record>, Missing> {
        let loaded = self.loaded.get_data(checkpoint).and_then(|data| data.records.get(key).cloned());
        loaded.or_else(|| checkpoint.reader.get_cached(key)).ok_or_else(|| {
            self.missing_keys.push(key.clone());
            Missing
        })
    }

    /// Up to `limit` records from `start` on. `shared` is a second source of pages.
    pub fn scan(
        &mut self,
        checkpoint: &Checkpoint,
        shared: &LoadedRecords,
        keyspace: KeyspaceId,
        start: &Bytes,
        limit: usize,
    ) -> Result<Run, Missing> {
        if checkpoint.is_empty() {
            return Ok(Run::default());
        }
        let sources = [self.loaded, shared].into_iter().filter_map(|loaded| loaded.get_data(checkpoint));
        for (request, page) in sources.flat_map(|data| &data.pages) {
            if request.keyspace != keyspace || request.range.start > *start {
                continue;
            }
            let records = &page.records[page.records.partition_point(|(key, _)| key < start)..];
            if page.is_complete || !records.is_empty() {
                let is_complete = page.is_complete && records.len() <= limit;
                return Ok(ScanPage { records: records[..records.len().min(limit)].to_vec(), is_complete }.into());
            }
        }
        let range = KeyRange { start: start.clone(), ..KeyRange::all() };
        let limit = checkpoint.reader.get_load_page_limit();
        self.missing_scans.push(ScanRequest { keyspace, range, is_reverse: false, limit });
        Err(Missing)
    }

    /// Adds the sorting of `keyspace` in `layers` to the load, because it would take too long on this thread.
    pub fn request_sort<'b>(
        &mut self,
        layers: impl IntoIterator<Item = &'b Arc<Layer>>,
        keyspace: KeyspaceId,
    ) -> Missing {
        self.sorts.extend(layers.into_iter().map(|layer| (layer.clone(), keyspace)));
        Missing
    }

    pub fn into_request(mut self, checkpoint: &Checkpoint) -> LoadRequest {
        self.missing_keys.sort_unstable();
        self.missing_keys.dedup();
        LoadRequest(Box::new(PendingReads {
            checkpoint: checkpoint.clone(),
            previous: self.loaded.clone(),
            keys: self.missing_keys,
            scans: self.missing_scans,
            sorts: self.sorts,
            byte_limit: usize::MAX,
        }))
    }
}

impl LoadRequest {
    /// The number of records and pages that the request reads.
    pub fn get_key_count(&self) -> usize {
        self.0.keys.len() + self.0.scans.len()
    }

    /// Ends the load with the first record that takes its result past `byte_limit`. The operation's next
    /// attempt requests the rest.
    pub fn with_byte_limit(mut self, byte_limit: usize) -> Self {
        self.0.byte_limit = byte_limit;
        self
    }

    /// Performs the reads concurrently. The result includes the records loaded for earlier attempts.
    pub async fn execute(self) -> Result<LoadedRecords, LoadError> {
        let PendingReads { checkpoint, previous, keys, scans, sorts, byte_limit } = *self.0;
        for (layer, keyspace) in sorts {
            layer.sort_keyspace(keyspace).await;
        }
        let reader = &*checkpoint.reader;
        let pages = futures::future::try_join_all(scans.iter().map(|request| scan_records(reader, request))).await?;
        let mut data = previous.get_data(&checkpoint).cloned().unwrap_or_default();
        data.checkpoint_position = checkpoint.get_position();
        data.pages.extend(scans.into_iter().zip(pages.into_iter().map(Arc::new)));
        let mut records =
            stream::iter(0..keys.len()).map(|index| reader.get(&keys[index])).buffered(MAX_CONCURRENT_READS);
        data.is_truncated = false;
        for (index, key) in keys.iter().enumerate() {
            let record = records.try_next().await?.flatten();
            data.byte_count += key.key.len() + record.as_ref().map_or(0, |record| record.value.get_value_bytes());
            data.records.insert(key.clone(), record);
            if data.byte_count > byte_limit {
                data.is_truncated = index + 1 < keys.len();
                break;
            }
        }
        Ok(LoadedRecords(Some(Arc::new(data))))
    }

    /// Bounds the result of a long chain of requests that only moves forward: a new page replaces
    /// the earlier pages of its keyspace and all earlier records.
    pub(super) fn discard_consumed_results(mut self) -> Self {
        let PendingReads { previous, scans, .. } = &mut *self.0;
        if let (Some(data), false) = (&previous.0, scans.is_empty()) {
            let is_kept = |page: &ScanRequest| scans.iter().all(|scan| scan.keyspace != page.keyspace);
            let pages = data.pages.iter().filter(|(request, _)| is_kept(request)).cloned().collect();
            previous.0 = Some(Arc::new(LoadedData { pages, records: HashMap::default(), byte_count: 0, ..**data }));
        }
        self
    }
}

impl std::fmt::Debug for LoadRequest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("LoadRequest").field("keys", &self.0.keys).field("scans", &self.0.scans).finish()
    }
}

impl LoadedRecords {
    /// The size of the keys and values retained, including those of earlier attempts.
    pub fn get_byte_count(&self) -> usize {
        self.0.as_ref().map_or(0, |data| data.byte_count)
    }

    /// Whether the last load stopped at its byte limit with keys left to read.
    pub fn is_truncated(&self) -> bool {
        self.0.as_ref().is_some_and(|data| data.is_truncated)
    }

    pub(super) fn is_current(&self, checkpoint: &Checkpoint) -> bool {
        self.get_data(checkpoint).is_some()
    }

    fn get_data(&self, checkpoint: &Checkpoint) -> Option<&LoadedData> {
        self.0.as_deref().filter(|data| data.checkpoint_position == checkpoint.get_position())
    }
}

/// An operation that reads many keys waits for the bucket behind those that read few.
pub(super) fn select_priority(key_count: usize) -> ReadPriority {
    const MAX_INTERACTIVE_KEYS: usize = 16;
    if key_count > MAX_INTERACTIVE_KEYS { ReadPriority::Bulk } else { ReadPriority::Interactive }
}

/// One result for each of `keys`, in order.
pub(super) async fn load_records(reader: &dyn BaseReader, keys: &[StateKey]) -> Result<Vec<Option<Record>>, LoadError> {
    stream::iter(0..keys.len()).map(|index| reader.get(&keys[index])).buffered(MAX_CONCURRENT_READS).try_collect().await
}
