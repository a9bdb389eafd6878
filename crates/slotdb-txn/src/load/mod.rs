//! Checkpoint reads for code that must not wait.
//!
//! An operation reads through a [`Loader`]. If a record is not in memory, the operation has no
//! effect and returns a [`LoadRequest`]; the caller executes it elsewhere and retries with the result.

mod index_search;
mod key_listing;
mod priority;
mod range_expiry;
mod records;
mod referenced_values;
mod state_reads;
mod value_need;

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use slotdb_format::block::Record;
use slotdb_format::collections::{HashMap, HashSet};
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::limits::{MAX_READ_ROW_BYTES, MAX_VALUE_BYTES};
use slotdb_format::log::StateKey;
use slotdb_format::model::KeyRange;
use slotdb_lsm::{Layer, LoadError, Run, ScanPage, ScanRequest, scan_records};

use self::index_search::RowEntries;
use self::key_listing::ListedRange;
pub(super) use self::key_listing::{KeyListing, ListingRequest};
pub(super) use self::priority::Priority;
use self::range_expiry::execute_searches;
pub(super) use self::range_expiry::{CheckedRange, ExpirySearch, NextExpiry};
use self::records::{LoadedRecord, convert_header, read_records};
use self::referenced_values::{LoadedValues, ValueNeeds};
pub(super) use self::value_need::{ValueNeed, omit_referenced_value};
use super::{Checkpoint, Snapshot, StateView};
use crate::state::view::{KeyWatch, KeyWatches};

/// An operation that has reached its byte limit, and still needs values, gets this much more for each attempt.
const MIN_PROGRESS_BYTES: usize = 2 * MAX_VALUE_BYTES;

/// Reads of a checkpoint that an operation needs before it can be retried.
pub struct LoadRequest(Box<PendingReads>);

struct PendingReads {
    checkpoint: Checkpoint,
    previous: LoadedRecords,
    needs: LoadNeeds,
    byte_limit: usize,
    /// A job of the background work, which delivers its own result.
    task: Option<BoxFuture<'static, Result<(), LoadError>>>,
}

/// What one attempt of an operation read, or could not read.
#[derive(Default)]
struct LoadNeeds {
    /// In the order of first use, possibly with repeats.
    missing_keys: Vec<(StateKey, ValueNeed)>,
    missing_scans: Vec<ScanRequest>,
    values: ValueNeeds,
    expiry_searches: Vec<ExpirySearch>,
    listings: Vec<ListingRequest>,
    /// The rows whose index entries are searched, and in which snapshot.
    index_search: Option<(Snapshot, Vec<StateKey>)>,
    /// Pages of a checkpoint before this position are no longer usable.
    min_page_position: Position,
    sorts: Vec<(Arc<Layer>, KeyspaceId)>,
    /// Reads that deliver their own results.
    tasks: Vec<BoxFuture<'static, Result<(), LoadError>>>,
    /// The keys that an earlier load answered.
    used_keys: Vec<StateKey>,
    watches: Option<KeyWatches>,
    priority: Option<Arc<Priority>>,
}

/// Results of a `LoadRequest`. A row stays usable until it is written; a page, while every later write is in memory;
/// a listing, while its watch knows those that are not; the next expiry of a range, until the range is written; any other result, until its checkpoint is replaced.
#[derive(Clone, Default)]
pub struct LoadedRecords(Option<Arc<LoadedData>>);

#[derive(Clone, Default)]
struct LoadedData {
    records: HashMap<StateKey, LoadedRecord>,
    values: LoadedValues,
    /// Each page runs forward from its start key toward the end of its keyspace, in the checkpoint at its position.
    pages: Vec<(ScanRequest, Position, Arc<ScanPage>)>,
    next_expiries: HashMap<CheckedRange, NextExpiry>,
    listings: HashMap<ListedRange, Arc<KeyListing>>,
    row_entries: HashMap<StateKey, RowEntries>,
    priority: Option<Arc<Priority>>,
    byte_count: usize,
    is_truncated: bool,
}

/// The operation must be attempted again: it needs the reads that the [`Loader`] has recorded, or it has used up
/// the work that one attempt may do.
#[derive(Clone, Copy, Debug)]
pub(super) struct Deferred;

pub(super) struct Loader<'a> {
    loaded: &'a LoadedRecords,
    needs: LoadNeeds,
}

impl<'a> Loader<'a> {
    pub fn new(loaded: &'a LoadedRecords) -> Self {
        Self { loaded, needs: LoadNeeds::default() }
    }

    /// For a key that a checkpoint can change without a log entry, such as a writer's record.
    pub fn get(&mut self, checkpoint: &Checkpoint, key: &StateKey) -> Result<Option<Record>, Deferred> {
        let is_current = |loaded: &LoadedRecord| loaded.watch.position == checkpoint.get_position();
        self.find_record(checkpoint, key, ValueNeed::ALWAYS, is_current)
    }

    /// For a key that `state`'s layers do not have. Unless `need` applies, the record may lack its value.
    pub fn get_row(&mut self, state: &StateView, key: &StateKey, need: ValueNeed) -> Result<Option<Record>, Deferred> {
        let is_current = |loaded: &LoadedRecord| loaded.watch.is_current(state, key, loaded.key_index);
        self.find_record(state.get_checkpoint(), key, need, is_current).inspect_err(|Deferred| {
            self.needs.watches.get_or_insert_with(|| state.key_watches.clone());
        })
    }

    fn find_record(
        &mut self,
        checkpoint: &Checkpoint,
        key: &StateKey,
        need: ValueNeed,
        is_current: impl Fn(&LoadedRecord) -> bool,
    ) -> Result<Option<Record>, Deferred> {
        let loaded = self.loaded.0.as_ref().and_then(|data| data.records.get(key)).filter(|loaded| is_current(loaded));
        if let Some(record) = loaded.and_then(|loaded| loaded.get_record(need)) {
            self.needs.used_keys.push(key.clone());
            return Ok(record);
        }
        let cached = if need.is_never() { None } else { checkpoint.reader.get_cached(key) };
        cached.or_else(|| convert_header(checkpoint.reader.get_cached_header(key)?, need)).ok_or_else(|| {
            self.needs.missing_keys.push((key.clone(), need));
            Deferred
        })
    }

    /// Up to `limit` records from `start` on, with the position of their checkpoint. That may precede
    /// `state`'s checkpoint, but not its history start, so the caller can merge the later writes.
    pub fn scan(
        &mut self,
        state: &StateView,
        keyspace: KeyspaceId,
        start: &Bytes,
        limit: usize,
    ) -> Result<(Run, Position), Deferred> {
        let checkpoint = state.get_checkpoint();
        if checkpoint.is_empty() {
            return Ok((Run::default(), checkpoint.get_position()));
        }
        self.needs.min_page_position = state.get_history_start();
        let usable_positions = self.needs.min_page_position..=checkpoint.get_position();
        for (request, position, page) in self.loaded.0.iter().flat_map(|data| &data.pages) {
            if request.keyspace != keyspace || request.range.start > *start || !usable_positions.contains(position) {
                continue;
            }
            let records = &page.records[page.records.partition_point(|(key, _)| key < start)..];
            if page.is_complete || !records.is_empty() {
                let is_complete = page.is_complete && records.len() <= limit;
                let records = records[..records.len().min(limit)].to_vec();
                return Ok((ScanPage { records, is_complete }.into(), *position));
            }
        }
        let range = KeyRange { start: start.clone(), ..KeyRange::all() };
        let limit = checkpoint.reader.get_load_page_limit();
        self.needs.missing_scans.push(ScanRequest { keyspace, range, is_reverse: false, limit });
        Err(Deferred)
    }

    /// The result of an earlier [`Self::request_expiry_search`].
    pub fn get_next_expiry(&self, checked: &CheckedRange) -> Option<&'a NextExpiry> {
        self.loaded.0.as_ref()?.next_expiries.get(checked)
    }

    pub fn request_expiry_search(&mut self, search: ExpirySearch) -> Deferred {
        self.needs.expiry_searches.push(search);
        Deferred
    }

    /// The result of an earlier [`Self::request_listing`].
    pub fn get_listing(&self, listed: &ListedRange) -> Option<&'a KeyListing> {
        self.loaded.0.as_ref()?.listings.get(listed).map(Arc::as_ref)
    }

    pub fn request_listing(&mut self, request: ListingRequest) -> Deferred {
        if self.needs.listings.iter().all(|earlier| earlier.listed != request.listed) {
            self.needs.listings.push(request);
        }
        Deferred
    }

    pub fn get_priority(&self) -> Option<&Arc<Priority>> {
        self.needs.priority.as_ref().or_else(|| self.loaded.0.as_ref()?.priority.as_ref())
    }

    /// The load and its result keep `priority`.
    pub fn set_priority(&mut self, priority: Arc<Priority>) {
        self.needs.priority = Some(priority);
    }

    /// Adds the sorting of `keyspace` in `layers` to the load, because it would take too long on this thread.
    pub fn request_sort<'b>(
        &mut self,
        layers: impl IntoIterator<Item = &'b Arc<Layer>>,
        keyspace: KeyspaceId,
    ) -> Deferred {
        self.needs.sorts.extend(layers.into_iter().map(|layer| (layer.clone(), keyspace)));
        Deferred
    }

    /// Adds `task`, which delivers its own result, to the load.
    pub fn request_task(&mut self, task: impl Future<Output = Result<(), LoadError>> + Send + 'static) -> Deferred {
        self.needs.tasks.push(Box::pin(task));
        Deferred
    }

    pub fn into_request(self, checkpoint: &Checkpoint) -> LoadRequest {
        let Self { loaded, mut needs } = self;
        let mut key_indexes: HashMap<StateKey, usize> = HashMap::default();
        for (key, need) in std::mem::take(&mut needs.missing_keys) {
            let key_index = *key_indexes.entry(key.clone()).or_insert(needs.missing_keys.len());
            match needs.missing_keys.get_mut(key_index) {
                Some((_, earlier_need)) => *earlier_need = earlier_need.merge(need),
                None => needs.missing_keys.push((key, need)),
            }
        }
        needs.values.remove_repeats();
        let mut searched_ranges: HashSet<CheckedRange> = HashSet::default();
        needs.expiry_searches.retain(|search| searched_ranges.insert(search.checked.clone()));
        let (checkpoint, previous) = (checkpoint.clone(), loaded.clone());
        LoadRequest(Box::new(PendingReads { checkpoint, previous, needs, byte_limit: MAX_READ_ROW_BYTES, task: None }))
    }
}

impl LoadRequest {
    /// The number of records, pages and ranges that the request reads.
    pub fn get_key_count(&self) -> usize {
        let LoadNeeds { missing_keys, missing_scans, values, expiry_searches, listings, .. } = &self.0.needs;
        missing_keys.len() + values.get_missing_count() + missing_scans.len() + expiry_searches.len() + listings.len()
    }

    /// Limits the values that the result retains, by default to `MAX_READ_ROW_BYTES`. The operation's next
    /// attempt requests the rest. Once the values that it uses fill the limit, each further load adds at
    /// most `MIN_PROGRESS_BYTES` or `byte_limit`, whichever is less, so a limit below `MAX_VALUE_BYTES` must be
    /// raised after a truncated load.
    pub fn with_byte_limit(mut self, byte_limit: usize) -> Self {
        self.0.byte_limit = byte_limit;
        self
    }

    /// Performs the reads concurrently. The result includes the records loaded for earlier attempts.
    pub async fn execute(self) -> Result<LoadedRecords, LoadError> {
        let PendingReads { checkpoint, previous, needs, byte_limit, task } = *self.0;
        if let Some(task) = task {
            return task.await.map(|()| LoadedRecords::default());
        }
        let LoadNeeds {
            missing_keys,
            missing_scans,
            mut values,
            expiry_searches,
            listings,
            index_search,
            min_page_position,
            sorts,
            tasks,
            used_keys,
            watches,
            priority,
        } = needs;
        let (reader, position) = (&*checkpoint.reader, checkpoint.get_position());
        let watch = Arc::new(KeyWatch::new(position, missing_keys.iter().map(|(key, _)| key)));
        watches.inspect(|watches| watches.add_watch(&watch));
        futures::future::try_join_all(tasks).await?;
        for (layer, keyspace) in sorts {
            layer.sort_keyspace(keyspace).await;
        }
        let mut data = previous.0.map(Arc::unwrap_or_clone).unwrap_or_default();
        if let Some((snapshot, row_keys)) = index_search {
            data.row_entries.extend(Box::pin(snapshot.search_index_entries(row_keys)).await?);
        }
        data.priority = priority.or(data.priority);
        data.pages.retain(|(_, page_position, _)| *page_position >= min_page_position);
        if data.is_truncated {
            let used_keys: HashSet<StateKey> = used_keys.into_iter().collect();
            data.records.retain(|key, loaded| loaded.get_value_bytes() == 0 || used_keys.contains(key));
            data.values.retain_used(&values);
        }
        let mut remaining_bytes =
            byte_limit.saturating_sub(data.count_value_bytes()).max(byte_limit.min(MIN_PROGRESS_BYTES));
        let unread_value_bytes = values.limit_size(&mut remaining_bytes);
        let pages = futures::future::try_join_all(missing_scans.iter().map(|request| scan_records(reader, request)));
        let records = read_records(reader, &missing_keys, watch, remaining_bytes, &mut data.records);
        let listings = futures::future::try_join_all(listings.into_iter().map(ListingRequest::execute));
        let (values, searches) = (values.read_values(&mut data.values), execute_searches(expiry_searches));
        let (unread_bytes, (), pages, next_expiries, listings) =
            futures::future::try_join5(records, values, pages, searches, listings).await?;
        let unread_bytes = unread_bytes.max(unread_value_bytes);
        data.listings.extend(listings.into_iter().map(|(listed, listing)| (listed, Arc::new(listing))));
        data.next_expiries.extend(next_expiries);
        data.pages
            .extend(missing_scans.into_iter().zip(pages).map(|(request, page)| (request, position, Arc::new(page))));
        let key_bytes: usize = data.listings.values().map(|listing| listing.count_key_bytes()).sum();
        (data.byte_count, data.is_truncated) = (data.count_value_bytes() + key_bytes + unread_bytes, unread_bytes > 0);
        Ok(LoadedRecords(Some(Arc::new(data))))
    }

    pub(super) fn from_task(task: impl Future<Output = Result<(), LoadError>> + Send + 'static) -> Self {
        let mut request = Loader::new(&LoadedRecords::default()).into_request(&Checkpoint::empty());
        request.0.task = Some(Box::pin(task));
        request
    }
}

impl std::fmt::Debug for LoadRequest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let LoadNeeds { missing_keys, missing_scans, .. } = &self.0.needs;
        formatter.debug_struct("LoadRequest").field("keys", missing_keys).field("scans", missing_scans).finish()
    }
}

impl LoadedRecords {
    /// The size of the values and listed keys retained, including those of earlier attempts, and of the value at which a
    /// truncated load stopped. That takes it past the load's limit.
    pub fn get_byte_count(&self) -> usize {
        self.0.as_ref().map_or(0, |data| data.byte_count)
    }
}

impl LoadedData {
    fn count_value_bytes(&self) -> usize {
        self.records.values().map(LoadedRecord::get_value_bytes).sum::<usize>() + self.values.count_bytes()
    }
}
