//! The state at one checkpoint. It reads a fixed set of immutable tables, so it returns that state
//! or, once a table is deleted or damaged, an error.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, TryFutureExt};
use slotdb_format::block::{BlockSlice, Extent, Record, RecordHeader, RowBlock};
use slotdb_format::ids::KeyspaceId;
use slotdb_format::log::StateKey;
use slotdb_format::model::KeyRange;
use slotdb_format::store::ObjectName;

use super::open_table::{OpenTable, PartLocation};
use super::run::{SearchKey, SortedRun};
use super::scan::read_first_block;
use super::values::locate_value;
use super::warming::{load_filters, warm_runs};
use super::{Manifest, ReadPriority, TableCache, TableError};
use crate::base::ReadDepth;
use crate::{BaseReader, KeyHash, LoadError, ScanRequest};

/// `probe_keys` takes this many keys at a time, so that its arrays stay in the processor's cache.
const PROBE_GROUP_KEYS: usize = 256;

pub struct TableReader {
    cache: Arc<TableCache>,
    /// Newest first.
    runs: Vec<SortedRun>,
    has_missing_table: AtomicBool,
}

/// The newest entry of a key.
struct FoundEntry<'a> {
    table: &'a OpenTable,
    block: Arc<RowBlock>,
    block_extent: Extent,
    index: usize,
}

impl TableCache {
    /// Performs no I/O. Tables that another open checkpoint has keep their filters and cached data.
    pub fn open_reader(self: &Arc<Self>, manifest: &Manifest) -> Arc<TableReader> {
        let runs = self.open_runs(manifest).into_iter().map(SortedRun::new).collect();
        Arc::new(TableReader { cache: self.clone(), runs, has_missing_table: AtomicBool::new(false) })
    }
}

impl TableReader {
    /// Loads the metadata that fits its limit, then the data that the node's recent reads would need.
    /// No lookup reads `scanned_keyspaces`, so their filters are the first to be omitted.
    pub async fn warm_caches(&self, scanned_keyspaces: &[KeyspaceId]) -> Result<(), TableError> {
        warm_runs(&self.cache.part_cache, &self.cache.recent_reads, &self.runs, scanned_keyspaces).await
    }

    pub fn is_warm(&self) -> bool {
        self.iter_tables().all(|table| table.is_warm.load(Ordering::Relaxed))
    }

    /// Loads every filter and index if all fit their limit. `probe_keys` then rules out almost all absent keys.
    pub async fn load_metadata(&self) -> Result<(), TableError> {
        load_filters(self.iter_tables().filter(|_| self.cache.part_cache.metadata.has_room_for_all()).collect()).await
    }

    /// For each of `keys`, whether a filter in memory has it. A table without one counts as lacking it.
    pub fn find_in_filters(&self, keys: &[(KeyspaceId, &[u8])]) -> Vec<bool> {
        self.probe_filters(keys, false)
    }

    /// `default_result` is that of a table whose filter is not in memory.
    fn probe_filters(&self, keys: &[(KeyspaceId, &[u8])], default_result: bool) -> Vec<bool> {
        let mut may_exist = vec![false; keys.len()];
        let mut lookups = Vec::with_capacity(keys.len().min(PROBE_GROUP_KEYS) * self.runs.len());
        for (keys, may_exist) in keys.chunks(PROBE_GROUP_KEYS).zip(may_exist.chunks_mut(PROBE_GROUP_KEYS)) {
            for (index, &(keyspace, key)) in keys.iter().enumerate() {
                let (search_key, hash) = (SearchKey::new(keyspace, key), KeyHash::new(keyspace, key));
                for table in self.runs.iter().filter_map(|run| run.find_table(search_key)) {
                    match table.get_resident_filter() {
                        Some(filter) => lookups.push((index, filter, filter.convert_hash(keyspace, key, hash))),
                        None => {
                            may_exist[index] |= table
                                .get_filter()
                                .map_or(default_result, |filter| filter.may_contain(keyspace, key, hash))
                        }
                    }
                }
            }
            // This loop has no unpredictable branch, so the cache misses of many keys overlap.
            for (index, filter, hash) in lookups.drain(..) {
                may_exist[index] |= filter.may_contain_hash(hash);
            }
        }
        may_exist
    }

    fn iter_tables(&self) -> impl Iterator<Item = &OpenTable> {
        self.runs.iter().flat_map(|run| &run.tables).map(|table| &**table)
    }

    fn record_error(&self, error: TableError) -> LoadError {
        self.has_missing_table.fetch_or(matches!(error, TableError::Missing(_)), Ordering::Relaxed);
        error.into()
    }

    /// The table of each run whose key range may include `key`, newest first.
    fn find_tables(&self, key: &StateKey) -> Vec<&OpenTable> {
        let key = SearchKey::new(key.keyspace, &key.key);
        let mut tables = Vec::with_capacity(self.runs.len());
        tables.extend(self.runs.iter().filter_map(|run| run.find_table(key)));
        tables
    }

    /// `None` if the answer needs I/O.
    fn find_cached_entry(&self, state_key: &StateKey, depth: ReadDepth) -> Option<Option<FoundEntry<'_>>> {
        let StateKey { keyspace, ref key } = *state_key;
        let hash = KeyHash::new(keyspace, key);
        // The searches run first, so no mispredicted branch separates the filters' cache misses.
        for table in self.find_tables(state_key) {
            if !table.excludes_key(keyspace, key, hash) {
                let table_index = table.get_index()?;
                let block_extent = table_index.get_extent(table_index.find_block(keyspace, key));
                let block = table.get_cached_part(block_extent)?.into_block();
                if let Some(index) = block.find_entry(keyspace, key) {
                    self.cache.recent_reads.record_key(keyspace, key, hash, depth);
                    return Some(Some(FoundEntry { table, block, block_extent, index }));
                }
            }
        }
        Some(None)
    }

    /// The blocks that may have `key`, newest first.
    async fn locate_candidates(
        &self,
        key: &StateKey,
        hash: KeyHash,
        priority: ReadPriority,
    ) -> Result<impl Iterator<Item = (&OpenTable, PartLocation)> + use<'_>, TableError> {
        let mut tables = self.find_tables(key);
        tables.retain(|table| !table.excludes_key(key.keyspace, &key.key, hash));
        let locations =
            try_join_all(tables.iter().map(|table| table.locate_key(key.keyspace, &key.key, hash, priority))).await?;
        Ok(tables.into_iter().zip(locations).filter_map(|(table, location)| Some((table, location?))))
    }

    async fn load_entry(
        &self,
        state_key: &StateKey,
        depth: ReadDepth,
        priority: ReadPriority,
    ) -> Result<Option<FoundEntry<'_>>, TableError> {
        let StateKey { keyspace, ref key } = *state_key;
        let hash = KeyHash::new(keyspace, key);
        for (table, location) in self.locate_candidates(state_key, hash, priority).await? {
            let block = table.load_part(location, priority).await?.into_block();
            if let Some(index) = block.find_entry(keyspace, key) {
                self.cache.recent_reads.record_key(keyspace, key, hash, depth);
                return Ok(Some(FoundEntry { table, block, block_extent: location.extent, index }));
            }
            table.record_futile_lookup();
        }
        Ok(None)
    }

    /// See [`BaseReader::prefetch_blocks`].
    async fn load_key_blocks(&self, keys: &[&StateKey], max_block_count: usize) -> Result<usize, TableError> {
        let (mut blocks_by_table, mut block_count, mut key_count) = (BTreeMap::new(), 0, 0);
        while key_count < keys.len() && block_count < max_block_count {
            let key = keys[key_count];
            // The newest table that may have the key almost always does.
            if let Some((table, location)) =
                self.locate_candidates(key, KeyHash::new(key.keyspace, &key.key), ReadPriority::Bulk).await?.next()
            {
                let (_, locations) = blocks_by_table.entry(table.name).or_insert((table, Vec::<PartLocation>::new()));
                if locations.last().is_none_or(|last| last.extent != location.extent) {
                    locations.push(location);
                    block_count += 1;
                }
            }
            key_count += 1;
        }
        let loads = blocks_by_table.values().map(|(table, locations)| table.load_parts(locations, ReadPriority::Bulk));
        try_join_all(Vec::from_iter(loads)).await.map(|_| key_count)
    }

    async fn load_record(&self, key: &StateKey, priority: ReadPriority) -> Result<Option<Record>, TableError> {
        let Some(entry) = self.load_entry(key, ReadDepth::Values, priority).await? else { return Ok(None) };
        let Some(extent) = entry.locate_value() else { return Ok(entry.block.get_record(entry.index)) };
        let value = entry.table.load_part(PartLocation::from_value(extent), priority).await?.into_value();
        Ok(entry.join_value(&value))
    }
}

impl FoundEntry<'_> {
    /// `None` unless the record is separated.
    fn locate_value(&self) -> Option<Extent> {
        locate_value(&self.block, self.block_extent, self.index)
    }

    fn join_value(&self, value: &Bytes) -> Option<Record> {
        self.block.get_separated_record(self.index)?.with_value(value).to_record(value)
    }

    fn get_header(&self) -> Option<RecordHeader> {
        self.block.get_header(self.index)
    }
}

impl BaseReader for TableReader {
    fn get_cached(&self, key: &StateKey) -> Option<Option<Record>> {
        let Some(entry) = self.find_cached_entry(key, ReadDepth::Values)? else { return Some(None) };
        Some(match entry.locate_value() {
            Some(extent) => entry.join_value(&entry.table.get_cached_part(extent)?.into_value()),
            None => entry.block.get_record(entry.index),
        })
    }

    fn get_cached_header(&self, key: &StateKey) -> Option<Option<RecordHeader>> {
        Some(self.find_cached_entry(key, ReadDepth::Headers)?.and_then(|entry| entry.get_header()))
    }

    fn probe_keys(&self, keys: &[(KeyspaceId, &[u8])]) -> Vec<bool> {
        self.probe_filters(keys, true)
    }

    fn find_table_object(&self) -> Option<ObjectName> {
        self.iter_tables().next().map(|table| table.name.to_object_name())
    }

    fn has_missing_table(&self) -> bool {
        self.has_missing_table.load(Ordering::Relaxed)
    }

    fn get_with_priority<'a>(
        &'a self,
        key: &'a StateKey,
        priority: ReadPriority,
    ) -> BoxFuture<'a, Result<Option<Record>, LoadError>> {
        self.load_record(key, priority).map_err(|error| self.record_error(error)).boxed()
    }

    fn get_header<'a>(
        &'a self,
        key: &'a StateKey,
        priority: ReadPriority,
    ) -> BoxFuture<'a, Result<Option<RecordHeader>, LoadError>> {
        async move { Ok(self.load_entry(key, ReadDepth::Headers, priority).await?.and_then(|entry| entry.get_header())) }.map_err(|error| self.record_error(error)).boxed()
    }

    fn prefetch_blocks<'a>(
        &'a self,
        keys: &'a [&'a StateKey],
        max_block_count: usize,
    ) -> BoxFuture<'a, Result<usize, LoadError>> {
        self.load_key_blocks(keys, max_block_count).map_err(|error| self.record_error(error)).boxed()
    }

    fn get_run_count(&self) -> usize {
        self.runs.len()
    }

    fn read_block<'a>(
        &'a self,
        run_index: usize,
        request: &'a ScanRequest,
        is_sequential: bool,
    ) -> BoxFuture<'a, Result<Option<BlockSlice>, LoadError>> {
        read_first_block(&self.runs[run_index], request, is_sequential, ReadDepth::Values)
            .map_err(|error| self.record_error(error))
            .boxed()
    }

    fn read_header_block<'a>(
        &'a self,
        run_index: usize,
        request: &'a ScanRequest,
        is_sequential: bool,
    ) -> BoxFuture<'a, Result<Option<BlockSlice>, LoadError>> {
        read_first_block(&self.runs[run_index], request, is_sequential, ReadDepth::Headers)
            .map_err(|error| self.record_error(error))
            .boxed()
    }

    fn list_samples(&self, keyspace: KeyspaceId, range: &KeyRange) -> Vec<(Bytes, u64)> {
        let mut found = Vec::new();
        for table in self.runs.iter().flat_map(|run| run.find_tables(keyspace, &range.start, &range.end)) {
            let samples = &table.info.summary.samples;
            let keys = samples.iter().map(|sample| &sample.key);
            let keys = keys.filter(|key| key.keyspace == keyspace && range.contains_encoded(&key.key));
            found.extend(keys.map(|key| (key.key.clone(), table.info.byte_count / samples.len() as u64)));
        }
        found
    }

    fn get_load_page_limit(&self) -> usize {
        self.cache.part_cache.config.load_page_limit
    }

    fn record_scan(&self, keyspace: KeyspaceId, first_key: &[u8], last_key: &[u8]) {
        self.cache.recent_reads.record_scan(keyspace, first_key, last_key, ReadDepth::Values);
    }

    fn record_header_scan(&self, keyspace: KeyspaceId, first_key: &[u8], last_key: &[u8]) {
        self.cache.recent_reads.record_scan(keyspace, first_key, last_key, ReadDepth::Headers);
    }
}
