//! Validates the records of the reserved keyspaces as they enter a process, in a batch or from a table.
//!
//! Invariant: the decoders of [`crate::keyspace`] cannot fail on a record that has passed these checks.

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use slotdb_format::block::{BlockSlice, Record, RecordHeader};
use slotdb_format::codec::DecodeError;
use slotdb_format::ids::KeyspaceId;
use slotdb_format::log::{
    Batch, BatchHeader, CommittedBatch, Effect, EncodedBatch, SealedBatch, StateKey, StoredValue,
};
use slotdb_format::model::KeyRange;
use slotdb_format::store::ObjectName;
use slotdb_format::stored::state::StoredConflict;
use slotdb_lsm::table::ReadPriority;
use slotdb_lsm::{BaseReader, LoadError, ReadDepth, ScanRequest, SharedBase};

use crate::Catalog;
use crate::checkpoint_changes::validate_sweep_progress;
use crate::erasure::hashing_pass::validate_hashing_record;
use crate::keyspace::{
    CONFLICTS, EXPIRIES, FIRST_USER_KEYSPACE, IDEMPOTENCY_KEY_TIMES, IDEMPOTENCY_KEYS, KEY_HASHING, KeyRecord,
    RANGE_TOMBSTONES, WRITERS, try_decode_stored_value,
};
use crate::writer_record::WriterRecord;

/// As [`CommittedBatch::decode`], and validates the reserved records.
pub fn decode_committed_batch(header: BatchHeader, entries: Bytes) -> Result<CommittedBatch, DecodeError> {
    CommittedBatch::decode(header, entries).and_then(|committed| validate_batch(&committed.batch).map(|()| committed))
}

/// As [`EncodedBatch::decode`], and validates the reserved records.
pub fn decode_batch(encoded: EncodedBatch) -> Result<SealedBatch, DecodeError> {
    encoded.decode().and_then(|sealed| validate_batch(&sealed.batch).map(|()| sealed))
}

/// Fails if an effect of `batch` in a reserved keyspace does not have the key or the value of that keyspace.
fn validate_batch(batch: &Batch) -> Result<(), DecodeError> {
    let locations = batch.entries.get_effect_locations().iter().enumerate();
    for (effect_index, location) in locations.filter(|(_, location)| location.keyspace < FIRST_USER_KEYSPACE) {
        let (keyspace, effect) = (location.keyspace, batch.entries.get_effect(effect_index));
        validate_key(keyspace, effect.key)?;
        match effect.to_value(None).map(StoredValue::into_inline) {
            Some(Ok(value)) => validate_value(keyspace, effect.key, &value)?,
            None if keyspace != RANGE_TOMBSTONES => {}
            _ => return Err(DecodeError::Malformed(format!("an effect in keyspace {keyspace} has no inline value"))),
        }
    }
    Ok(())
}

fn validate_key(keyspace: KeyspaceId, key: &[u8]) -> Result<(), DecodeError> {
    let is_valid = match keyspace {
        WRITERS => matches!(key.len(), 0 | 16),
        IDEMPOTENCY_KEY_TIMES => key.len() >= 8,
        EXPIRIES => key.len() >= 16,
        _ => true,
    };
    let create_error = || DecodeError::Malformed(format!("keyspace {keyspace} has a key of {} bytes", key.len()));
    is_valid.then_some(()).ok_or_else(create_error)
}

fn validate_value(keyspace: KeyspaceId, key: &[u8], value: &StoredValue) -> Result<(), DecodeError> {
    match keyspace {
        WRITERS if key.is_empty() => validate_sweep_progress(value),
        WRITERS => WriterRecord::try_decode(value).map(drop),
        IDEMPOTENCY_KEYS if *value != StoredValue::Tombstone => try_decode_stored_value::<KeyRecord>(value).map(drop),
        CONFLICTS => try_decode_stored_value::<StoredConflict>(value).map(drop),
        KEY_HASHING => validate_hashing_record(key, value),
        _ if Catalog::is_stored_in(keyspace) => {
            let key = StateKey { keyspace, key: Bytes::copy_from_slice(key) };
            Catalog::default().try_apply_effect(&Effect { key, value: Some(value.clone()) })
        }
        _ => Ok(()),
    }
}

/// Fails the reads of a checkpoint that would return a malformed record of a reserved keyspace.
pub struct ValidatingReader(pub SharedBase);

fn validate_record(key: &StateKey, record: Option<&Record>) -> Result<(), LoadError> {
    let record = record.filter(|_| key.keyspace < FIRST_USER_KEYSPACE);
    record.map_or(Ok(()), |record| validate_value(key.keyspace, &key.key, &record.value)).map_err(to_load_error)
}

fn validate_slice(keyspace: KeyspaceId, slice: Option<&BlockSlice>, depth: ReadDepth) -> Result<(), LoadError> {
    let Some(BlockSlice { block, indexes, .. }) = slice.filter(|_| keyspace < FIRST_USER_KEYSPACE) else {
        return Ok(());
    };
    let validate_entry = |index| {
        validate_key(keyspace, block.get_key(index))?;
        let record = (depth == ReadDepth::Values).then(|| block.get_record(index)).flatten();
        record.map_or(Ok(()), |record| validate_value(keyspace, block.get_key(index), &record.value))
    };
    indexes.clone().try_for_each(validate_entry).map_err(to_load_error)
}

fn to_load_error(error: DecodeError) -> LoadError {
    LoadError(format!("a table has a damaged record of a reserved keyspace: {error}"))
}

#[deny(clippy::missing_trait_methods)]
impl BaseReader for ValidatingReader {
    /// A malformed record counts as uncached, so that its load reports the error.
    fn get_cached(&self, key: &StateKey) -> Option<Option<Record>> {
        self.0.get_cached(key).filter(|record| validate_record(key, record.as_ref()).is_ok())
    }

    fn get<'a>(&'a self, key: &'a StateKey) -> BoxFuture<'a, Result<Option<Record>, LoadError>> {
        self.get_with_priority(key, ReadPriority::Interactive)
    }

    fn get_with_priority<'a>(
        &'a self,
        key: &'a StateKey,
        priority: ReadPriority,
    ) -> BoxFuture<'a, Result<Option<Record>, LoadError>> {
        let record = self.0.get_with_priority(key, priority);
        validate_result(key.keyspace, record, |record| validate_record(key, record))
    }

    fn read_block<'a>(
        &'a self,
        run_index: usize,
        request: &'a ScanRequest,
        is_sequential: bool,
    ) -> BoxFuture<'a, Result<Option<BlockSlice>, LoadError>> {
        let slice = self.0.read_block(run_index, request, is_sequential);
        validate_result(request.keyspace, slice, |slice| validate_slice(request.keyspace, slice, ReadDepth::Values))
    }

    fn read_header_block<'a>(
        &'a self,
        run_index: usize,
        request: &'a ScanRequest,
        is_sequential: bool,
    ) -> BoxFuture<'a, Result<Option<BlockSlice>, LoadError>> {
        let slice = self.0.read_header_block(run_index, request, is_sequential);
        validate_result(request.keyspace, slice, |slice| validate_slice(request.keyspace, slice, ReadDepth::Headers))
    }

    fn get_cached_header(&self, key: &StateKey) -> Option<Option<RecordHeader>> {
        self.0.get_cached_header(key)
    }

    fn probe_keys(&self, keys: &[(KeyspaceId, &[u8])]) -> Vec<bool> {
        self.0.probe_keys(keys)
    }

    fn find_table_object(&self) -> Option<ObjectName> {
        self.0.find_table_object()
    }

    fn has_missing_table(&self) -> bool {
        self.0.has_missing_table()
    }

    fn get_header<'a>(
        &'a self,
        key: &'a StateKey,
        priority: ReadPriority,
    ) -> BoxFuture<'a, Result<Option<RecordHeader>, LoadError>> {
        self.0.get_header(key, priority)
    }

    fn prefetch_blocks<'a>(
        &'a self,
        keys: &'a [&'a StateKey],
        max_block_count: usize,
    ) -> BoxFuture<'a, Result<usize, LoadError>> {
        self.0.prefetch_blocks(keys, max_block_count)
    }

    fn get_read_depth(&self) -> ReadDepth {
        self.0.get_read_depth()
    }

    fn get_run_count(&self) -> usize {
        self.0.get_run_count()
    }

    fn list_samples(&self, keyspace: KeyspaceId, range: &KeyRange) -> Vec<(Bytes, u64)> {
        self.0.list_samples(keyspace, range)
    }

    fn get_load_page_limit(&self) -> usize {
        self.0.get_load_page_limit()
    }

    fn record_scan(&self, keyspace: KeyspaceId, first_key: &[u8], last_key: &[u8]) {
        self.0.record_scan(keyspace, first_key, last_key);
    }

    fn record_header_scan(&self, keyspace: KeyspaceId, first_key: &[u8], last_key: &[u8]) {
        self.0.record_header_scan(keyspace, first_key, last_key);
    }
}

/// Returns `read` itself for a table or an index, which saves an allocation.
fn validate_result<'a, T: 'a>(
    keyspace: KeyspaceId,
    read: BoxFuture<'a, Result<Option<T>, LoadError>>,
    validate: impl FnOnce(Option<&T>) -> Result<(), LoadError> + Send + 'a,
) -> BoxFuture<'a, Result<Option<T>, LoadError>> {
    if keyspace >= FIRST_USER_KEYSPACE {
        return read;
    }
    read.map(|result| result.and_then(|found| validate(found.as_ref()).map(|()| found))).boxed()
}
