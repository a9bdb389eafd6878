//! Reads records for an operation: every header, then the values that it needs and has room for.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use slotdb_format::block::{Record, RecordHeader};
use slotdb_format::collections::HashMap;
use slotdb_format::limits::MAX_VALUE_BYTES;
use slotdb_format::log::{StateKey, StoredValue};
use slotdb_format::model::Value;
use slotdb_lsm::{BaseReader, LoadError};

use super::value_need::{ValueNeed, create_valueless_record};
use crate::base_reads::{MAX_CONCURRENT_READS, select_load_priority};
use crate::state::view::KeyWatch;

#[derive(Clone)]
pub(super) struct LoadedRecord {
    /// `None` if the key is absent.
    header: Option<RecordHeader>,
    /// `None` unless the value was read.
    record: Option<Record>,
    pub watch: Arc<KeyWatch>,
    pub key_index: usize,
}

impl LoadedRecord {
    /// `None` if `need` applies to a value that was not read.
    pub fn get_record(&self, need: ValueNeed) -> Option<Option<Record>> {
        self.record.clone().map(Some).or_else(|| convert_header(self.header, need))
    }

    pub fn get_value_bytes(&self) -> usize {
        self.record.as_ref().map_or(0, |record| record.value.get_value_bytes())
    }
}

/// The record with `header`, or `None` if `need` applies to its value.
pub(super) fn convert_header(header: Option<RecordHeader>, need: ValueNeed) -> Option<Option<Record>> {
    header.is_none_or(|header| need.get_needed_bytes(&header).is_none()).then(|| header.map(create_valueless_record))
}

/// Adds each of `keys` to `records`. Values are read in order until one does not fit in `remaining_bytes`.
/// Returns the size of that one, or 0.
pub(super) async fn read_records(
    reader: &dyn BaseReader,
    keys: &[(StateKey, ValueNeed)],
    watch: Arc<KeyWatch>,
    mut remaining_bytes: usize,
    records: &mut HashMap<StateKey, LoadedRecord>,
) -> Result<usize, LoadError> {
    let (priority, mut unread_bytes) = (select_load_priority(keys.len()), None);
    let headers = stream::iter(0..keys.len()).map(|index| reader.get_header(&keys[index].0, priority));
    let results = headers.buffered(MAX_CONCURRENT_READS).enumerate().map(|(key_index, header)| {
        let (key, need) = &keys[key_index];
        let value_bytes = header.as_ref().ok().and_then(|header| need.get_needed_bytes(header.as_ref()?));
        // A writer's record can exceed every limit, so it is read once it is the first key.
        if let (0, Some(value_bytes)) = (key_index, value_bytes.filter(|value_bytes| *value_bytes > MAX_VALUE_BYTES)) {
            remaining_bytes = remaining_bytes.max(value_bytes);
        }
        unread_bytes = unread_bytes.or(value_bytes.filter(|value_bytes| *value_bytes > remaining_bytes));
        let value_bytes = value_bytes.filter(|_| unread_bytes.is_none());
        remaining_bytes -= value_bytes.unwrap_or(0);
        let watch = watch.clone();
        async move {
            let record = if value_bytes.is_some() { reader.get_with_priority(key, priority).await? } else { None };
            Ok::<_, LoadError>((
                key.clone(),
                LoadedRecord { header: header?, record: record.map(copy_record), watch, key_index },
            ))
        }
    });
    records.extend(results.buffered(MAX_CONCURRENT_READS).try_collect::<Vec<_>>().await?);
    Ok(unread_bytes.unwrap_or(0))
}

/// `record` with a value that does not retain the block or the response that it was read from.
fn copy_record(mut record: Record) -> Record {
    if let StoredValue::Live { value: Value::Json(bytes) | Value::Bytes(bytes), .. } = &mut record.value {
        *bytes = Bytes::copy_from_slice(bytes);
    }
    record
}
