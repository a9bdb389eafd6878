//! The keys that a purge has replaced by their hashes: those of tombstones, and idempotency keys.
//!
//! Such a record must still answer for its key, so it cannot be removed. Only a checkpoint stores it under the hash,
//! and [`HashedKeyReader`] finds it there. Entries and memory layers name it by its key, except when an idempotency
//! key expires after any purge: the leader then logs a tombstone under the hash, which no checkpoint stores.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use slotdb_format::block::{BlockSlice, Record, RecordHeader};
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{LoggedValue, StateKey};
use slotdb_format::model::KeyRange;
use slotdb_format::store::ObjectName;
use slotdb_lsm::table::ReadPriority;
use slotdb_lsm::{BaseReader, LoadError, ReadDepth, ScanRequest, SharedBase};

use crate::key_hash::create_hashed_key;
use crate::keyspace::IDEMPOTENCY_KEYS;
use crate::{Catalog, Checkpoint};

/// `record` is the verdict or the time of `idempotency_key`. Returns it unless a later entry has expired it by its hash.
/// `get_logged` reads the entries that are in memory.
pub(crate) fn filter_expired_key(
    catalog: &Catalog,
    idempotency_key: &Bytes,
    record: Option<Record>,
    get_logged: impl FnOnce(&StateKey) -> Option<Record<LoggedValue>>,
) -> Option<Record> {
    record.filter(|record| {
        catalog.get_purge_position() == Position(0)
            || get_logged(&create_hashed_key(IDEMPOTENCY_KEYS, idempotency_key))
                .is_none_or(|tombstone| tombstone.version < record.version)
    })
}

impl Checkpoint {
    /// For a checkpoint whose tables may have hashed keys.
    #[must_use]
    pub fn with_hashed_keys(self) -> Self {
        let mut keyspaces = Vec::from_iter(self.catalog.iter_direct_keyspaces().chain([IDEMPOTENCY_KEYS]));
        keyspaces.sort_unstable();
        Self { reader: Arc::new(HashedKeyReader { inner: self.reader, keyspaces }), ..self }
    }
}

/// Looks a key that is absent up again by its hash. Scans are unchanged, so they find neither.
struct HashedKeyReader {
    inner: SharedBase,
    /// Those that may have hashed keys, in ascending order.
    keyspaces: Vec<KeyspaceId>,
}

impl HashedKeyReader {
    fn find_hashed_key(&self, keyspace: KeyspaceId, key: &[u8]) -> Option<StateKey> {
        self.keyspaces.binary_search(&keyspace).is_ok().then(|| create_hashed_key(keyspace, key))
    }

    fn find_cached<T>(&self, key: &StateKey, get: impl Fn(&StateKey) -> Option<Option<T>>) -> Option<Option<T>> {
        match get(key)? {
            None => self.find_hashed_key(key.keyspace, &key.key).map_or(Some(None), |hashed_key| get(&hashed_key)),
            found => Some(found),
        }
    }
}

// A default method would silently replace that of `inner`.
#[deny(clippy::missing_trait_methods)]
impl BaseReader for HashedKeyReader {
    fn get_cached(&self, key: &StateKey) -> Option<Option<Record>> {
        self.find_cached(key, |key| self.inner.get_cached(key))
    }

    fn get_cached_header(&self, key: &StateKey) -> Option<Option<RecordHeader>> {
        self.find_cached(key, |key| self.inner.get_cached_header(key))
    }

    fn probe_keys(&self, keys: &[(KeyspaceId, &[u8])]) -> Vec<bool> {
        let mut may_exist = self.inner.probe_keys(keys);
        let (indexes, hashed_keys): (Vec<usize>, Vec<StateKey>) = (0..keys.len())
            .filter(|index| !may_exist[*index])
            .filter_map(|index| Some((index, self.find_hashed_key(keys[index].0, keys[index].1)?)))
            .unzip();
        let hashed_keys = Vec::from_iter(hashed_keys.iter().map(|key| (key.keyspace, &key.key[..])));
        for (index, may_hash_exist) in indexes.into_iter().zip(self.inner.probe_keys(&hashed_keys)) {
            may_exist[index] = may_hash_exist;
        }
        may_exist
    }

    fn find_table_object(&self) -> Option<ObjectName> {
        self.inner.find_table_object()
    }

    fn has_missing_table(&self) -> bool {
        self.inner.has_missing_table()
    }

    fn get<'a>(&'a self, key: &'a StateKey) -> BoxFuture<'a, Result<Option<Record>, LoadError>> {
        self.get_with_priority(key, ReadPriority::Interactive)
    }

    fn get_with_priority<'a>(
        &'a self,
        key: &'a StateKey,
        priority: ReadPriority,
    ) -> BoxFuture<'a, Result<Option<Record>, LoadError>> {
        async move {
            match self.inner.get_with_priority(key, priority).await? {
                None if let Some(key) = self.find_hashed_key(key.keyspace, &key.key) => {
                    self.inner.get_with_priority(&key, priority).await
                }
                record => Ok(record),
            }
        }
        .boxed()
    }

    fn get_header<'a>(
        &'a self,
        key: &'a StateKey,
        priority: ReadPriority,
    ) -> BoxFuture<'a, Result<Option<RecordHeader>, LoadError>> {
        async move {
            match self.inner.get_header(key, priority).await? {
                None if let Some(key) = self.find_hashed_key(key.keyspace, &key.key) => {
                    self.inner.get_header(&key, priority).await
                }
                header => Ok(header),
            }
        }
        .boxed()
    }

    fn prefetch_blocks<'a>(
        &'a self,
        keys: &'a [&'a StateKey],
        max_block_count: usize,
    ) -> BoxFuture<'a, Result<usize, LoadError>> {
        self.inner.prefetch_blocks(keys, max_block_count)
    }

    fn get_read_depth(&self) -> ReadDepth {
        self.inner.get_read_depth()
    }

    fn list_samples(&self, keyspace: KeyspaceId, range: &KeyRange) -> Vec<(Bytes, u64)> {
        self.inner.list_samples(keyspace, range)
    }

    fn get_run_count(&self) -> usize {
        self.inner.get_run_count()
    }

    fn read_block<'a>(
        &'a self,
        run_index: usize,
        request: &'a ScanRequest,
        is_sequential: bool,
    ) -> BoxFuture<'a, Result<Option<BlockSlice>, LoadError>> {
        self.inner.read_block(run_index, request, is_sequential)
    }

    fn read_header_block<'a>(
        &'a self,
        run_index: usize,
        request: &'a ScanRequest,
        is_sequential: bool,
    ) -> BoxFuture<'a, Result<Option<BlockSlice>, LoadError>> {
        self.inner.read_header_block(run_index, request, is_sequential)
    }

    fn get_load_page_limit(&self) -> usize {
        self.inner.get_load_page_limit()
    }

    fn record_scan(&self, keyspace: KeyspaceId, first_key: &[u8], last_key: &[u8]) {
        self.inner.record_scan(keyspace, first_key, last_key);
    }

    fn record_header_scan(&self, keyspace: KeyspaceId, first_key: &[u8], last_key: &[u8]) {
        self.inner.record_header_scan(keyspace, first_key, last_key);
    }
}
