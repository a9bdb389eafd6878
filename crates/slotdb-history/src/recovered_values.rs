//! Gives a read of the past the lost values that a node has recovered since.
//!
//! The archive and the older checkpoints keep their markers. A recovered row keeps its version, so the newest checkpoint
//! has the value of a marker as long as its row has the marker's version.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use slotdb_checkpoint::{CheckpointRecord, ValueLoss};
use slotdb_format::block::{BlockSlice, Record, RecordRef, RowBlockBuilder};
use slotdb_format::log::{Batch, CommittedBatch, EntriesBuilder, StateKey, StoredValue};
use slotdb_format::lost_value::is_lost_value;
use slotdb_format::store::ObjectName;
use slotdb_format::time::Timestamp;
use slotdb_lsm::table::{ReadPriority, TableCache};
use slotdb_lsm::{BaseReader, LoadError, ScanRequest, SharedBase};

const MAX_CONCURRENT_READS: usize = 32;

#[derive(Clone)]
pub(crate) struct RecoveredValues {
    pub newest: Arc<Mutex<Arc<CheckpointRecord>>>,
    pub cache: Arc<TableCache>,
}

/// The tables of an older checkpoint. Only a database with a loss has one, so it forwards no optional method.
struct RecoveringReader {
    inner: SharedBase,
    values: RecoveredValues,
}

impl RecoveredValues {
    /// `reader` is that of `record`.
    pub fn wrap_reader(&self, record: &CheckpointRecord, reader: SharedBase) -> SharedBase {
        match record.engine.value_loss {
            ValueLoss::None => reader,
            _ => Arc::new(RecoveringReader { inner: reader, values: self.clone() }),
        }
    }

    pub fn has_markers(&self, batch: &Batch) -> bool {
        self.newest.lock().engine.value_loss != ValueLoss::None && batch.entries.has_lost_values()
    }

    pub async fn recover_batch(&self, committed: CommittedBatch) -> Result<CommittedBatch, LoadError> {
        let (mut entries, mut markers) = (Vec::from_iter(committed.batch.iter_entries()), Vec::new());
        for (version, entry) in &mut entries {
            for effect in &mut entry.effects {
                let value = effect.value.as_ref().and_then(|value| value.clone().into_inline().ok());
                if let Some(record) = value.map(|value| Record { version: *version, value }).filter(is_marker) {
                    markers.push((effect.key.clone(), record, &mut effect.value));
                }
            }
        }
        let rows = Vec::from_iter(markers.iter().map(|(key, record, _)| (key.clone(), Some(record.clone()))));
        for ((.., value), record) in markers.into_iter().zip(self.recover_records(rows).await?) {
            *value = record.map(|record| record.value.into_logged());
        }
        let mut builder = EntriesBuilder::default();
        entries.iter().for_each(|(_, entry)| builder.append(entry));
        Ok(CommittedBatch { batch: Arc::new(Batch { entries: builder.finish(), ..*committed.batch }), ..committed })
    }

    /// The record of each of `rows`, or the newest checkpoint's if it is a marker and that has its version.
    async fn recover_records(&self, rows: Vec<(StateKey, Option<Record>)>) -> Result<Vec<Option<Record>>, LoadError> {
        let newest = self.newest.lock().clone();
        let reader = &*newest.open_reader(&self.cache).map_err(|error| LoadError(error.to_string()))?;
        let reads = Vec::from_iter(rows.into_iter().map(|(key, record)| async move {
            let Some(marker) = record.as_ref().filter(|record| is_marker(record)) else { return Ok(record) };
            let current = reader.get_with_priority(&key, ReadPriority::Bulk).await?;
            Ok(current.filter(|current| current.version == marker.version).or(record))
        }));
        stream::iter(reads).buffered(MAX_CONCURRENT_READS).try_collect().await
    }
}

fn is_marker(record: &Record) -> bool {
    matches!(&record.value, StoredValue::Live { value, .. } if is_lost_value(value))
}

impl BaseReader for RecoveringReader {
    fn get_cached(&self, key: &StateKey) -> Option<Option<Record>> {
        self.inner.get_cached(key).filter(|record| !record.as_ref().is_some_and(is_marker))
    }

    fn find_table_object(&self) -> Option<ObjectName> {
        self.inner.find_table_object()
    }

    fn has_missing_table(&self) -> bool {
        self.inner.has_missing_table()
    }

    fn get_with_priority<'a>(
        &'a self,
        key: &'a StateKey,
        priority: ReadPriority,
    ) -> BoxFuture<'a, Result<Option<Record>, LoadError>> {
        async move {
            match self.inner.get_with_priority(key, priority).await? {
                Some(record) if is_marker(&record) => {
                    Ok(self.values.recover_records(vec![(key.clone(), Some(record))]).await?.remove(0))
                }
                record => Ok(record),
            }
        }
        .boxed()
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
        async move {
            let BlockSlice { block, indexes, is_last } =
                match self.inner.read_block(run_index, request, is_sequential).await? {
                    Some(slice) if slice.block.find_lost_row(slice.indexes.clone(), Timestamp(0)).is_some() => slice,
                    slice => return Ok(slice),
                };
            let get_row =
                |index| (StateKey { keyspace: request.keyspace, key: block.share_key(index) }, block.get_record(index));
            let records = self.values.recover_records(indexes.clone().map(get_row).collect()).await?;
            let mut builder = RowBlockBuilder::with_capacity(records.len(), 0);
            for (index, record) in indexes.zip(&records) {
                let record = record
                    .as_ref()
                    .map_or(RecordRef::Removed, |record| RecordRef::new(record.version, Some(&record.value)));
                builder.append_entry(request.keyspace, block.get_key(index), record);
            }
            Ok(Some(BlockSlice { block: Arc::new(builder.finish()), indexes: 0..records.len(), is_last }))
        }
        .boxed()
    }

    fn read_header_block<'a>(
        &'a self,
        run_index: usize,
        request: &'a ScanRequest,
        is_sequential: bool,
    ) -> BoxFuture<'a, Result<Option<BlockSlice>, LoadError>> {
        self.inner.read_header_block(run_index, request, is_sequential)
    }
}
