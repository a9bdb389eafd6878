//! The state at one checkpoint. It reads a fixed set of immutable tables, so it returns that state
//! or, once a table is deleted or damaged, an error.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use slotdb_checkpoint::StorageError;
use slotdb_format::block::{BlockSlice, Record};
use slotdb_format::ids::KeyspaceId;
use slotdb_format::key_prefix::KeyPrefix;
use slotdb_format::log::StateKey;
use slotdb_lsm::{BaseReader, LoadError, ScanRequest};
use smallvec::SmallVec;

use super::TableCache;
use super::encoding::encode_key;
use super::filter::hash_key;
use super::scan::read_first_block;
use super::table::Table;
use super::warming::warm_runs;

/// Sorted tables that do not overlap.
pub(super) type Run = Vec<Arc<Table>>;

pub struct TableReader {
    cache: Arc<TableCache>,
    /// Newest first.
    runs: Vec<Run>,
    /// For each table of each run, the prefixes of its first and last keys. Searching these needs
    /// no pointer chasing or `memcmp`.
    key_prefixes: Vec<Vec<(KeyPrefix, KeyPrefix)>>,
}

impl TableReader {
    pub(super) fn new(cache: Arc<TableCache>, runs: Vec<Run>) -> Self {
        let to_prefixes = |table: &Arc<Table>| {
            (KeyPrefix::new(&table.descriptor.first_key), KeyPrefix::new(&table.descriptor.last_key))
        };
        let key_prefixes = runs.iter().map(|run| run.iter().map(to_prefixes).collect()).collect();
        Self { cache, runs, key_prefixes }
    }

    /// Loads every filter and index, then the data that the node's recent reads would need.
    pub async fn warm_caches(&self) -> Result<(), StorageError> {
        warm_runs(&self.cache, &self.runs).await
    }

    pub fn has_all_metadata(&self) -> bool {
        self.runs.iter().flatten().all(|table| table.get_metadata().is_some())
    }

    /// Reads one table in full, checks its checksums and key order, and checks that its filter and
    /// index find every key. Returns the number of entries.
    pub async fn verify_table(&self, table_id: u128) -> Result<u64, StorageError> {
        let mut entry_count = 0;
        for table in self.runs.iter().flatten().filter(|table| table.descriptor.name.id == table_id) {
            entry_count += table.verify_entries().await?;
        }
        Ok(entry_count)
    }

    /// The table of each run whose key range may include `key`, newest first.
    fn find_tables(&self, key: &[u8]) -> SmallVec<[&Table; 32]> {
        let prefix = KeyPrefix::new(key);
        let mut tables = SmallVec::new();
        for (run, prefixes) in self.runs.iter().zip(&self.key_prefixes) {
            let mut index = prefixes.partition_point(|(_, last)| *last < prefix);
            if prefixes.get(index).is_some_and(|(_, last)| *last == prefix) {
                index = run.partition_point(|table| &table.descriptor.last_key[..] < key);
            }
            if prefixes.get(index).is_some_and(|(first, _)| *first <= prefix) {
                tables.push(&*run[index]);
            }
        }
        tables
    }

    async fn load_record(&self, state_key: &StateKey) -> Result<Option<Record>, StorageError> {
        let key = &encode_key(state_key.keyspace, &state_key.key)[..];
        let key_hash = hash_key(key);
        let tables = self.find_tables(key);
        let all_metadata = try_join_all(tables.iter().map(|table| table.load_metadata())).await?;
        for (table, metadata) in tables.iter().zip(all_metadata) {
            if metadata.filter.may_contain(key_hash) {
                let block = table.load_block(metadata.find_block(key), None).await?;
                if let Some(record) = block.find_record(state_key.keyspace, &state_key.key) {
                    self.cache.recent_reads.record_range(key, key);
                    return Ok(record);
                }
            }
        }
        Ok(None)
    }
}

impl BaseReader for TableReader {
    fn get_cached(&self, state_key: &StateKey) -> Option<Option<Record>> {
        let key = encode_key(state_key.keyspace, &state_key.key);
        let key_hash = hash_key(&key);
        // The searches run first, so no mispredicted branch separates the filters' cache misses.
        for table in &self.find_tables(&key) {
            let metadata = table.get_metadata()?;
            if metadata.filter.may_contain(key_hash)
                && let Some(record) =
                    table.get_cached_block(metadata.find_block(&key))?.find_record(state_key.keyspace, &state_key.key)
            {
                self.cache.recent_reads.record_range(&key, &key);
                return Some(record);
            }
        }
        Some(None)
    }

    fn probe_keys(&self, keys: &[(KeyspaceId, &[u8])]) -> Vec<bool> {
        let mut may_exist = vec![false; keys.len()];
        let mut lookups = Vec::with_capacity(keys.len() * self.runs.len());
        for (index, (keyspace, key)) in keys.iter().enumerate() {
            let key = encode_key(*keyspace, key);
            let key_hash = hash_key(&key);
            for table in self.find_tables(&key) {
                match table.get_metadata() {
                    Some(metadata) => lookups.push((index, &metadata.filter, key_hash)),
                    None => may_exist[index] = true,
                }
            }
        }
        // This loop has no unpredictable branch, so the cache misses of many keys overlap.
        for (index, filter, key_hash) in lookups {
            may_exist[index] |= filter.may_contain(key_hash);
        }
        may_exist
    }

    fn get<'a>(&'a self, key: &'a StateKey) -> BoxFuture<'a, Result<Option<Record>, LoadError>> {
        async move { self.load_record(key).await.map_err(to_load_error) }.boxed()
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
        async move { read_first_block(&self.runs[run_index], request, is_sequential).await.map_err(to_load_error) }
            .boxed()
    }

    fn record_scan(&self, keyspace: KeyspaceId, first_key: &[u8], last_key: &[u8]) {
        self.cache.recent_reads.record_range(&encode_key(keyspace, first_key), &encode_key(keyspace, last_key));
    }
}

fn to_load_error(error: StorageError) -> LoadError {
    LoadError(error.to_string())
}
