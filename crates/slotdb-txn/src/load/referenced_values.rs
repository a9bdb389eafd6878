//! Loads values by their references. A reference has one value for ever, so no result becomes stale.

use std::sync::Arc;

use bytes::Bytes;
use slotdb_format::block::Record;
use slotdb_format::collections::{HashMap, HashSet};
use slotdb_format::log::{KeyHash, LoggedValue, StateKey};
use slotdb_format::model::Value;
use slotdb_format::segment::ValueReference;
use slotdb_lsm::LoadError;
use slotdb_lsm::segments::{ValueRequest, ValueSource};

use super::value_need::create_valueless_record;
use super::{Deferred, LoadRequest, Loader, ValueNeed};
use crate::StateView;
use crate::base_reads::select_load_priority;

#[derive(Clone, Default)]
pub(super) struct LoadedValues {
    values: HashMap<ValueReference, Value>,
    /// A load has read the value of a stored row.
    has_row_value: bool,
}

/// What one attempt of an operation read by reference, or could not read.
#[derive(Default)]
pub(super) struct ValueNeeds {
    /// `Some` if `missing` is not empty.
    source: Option<Arc<ValueSource>>,
    /// In the order of first use, possibly with repeats.
    missing: Vec<ValueRequest>,
    used: Vec<ValueReference>,
}

impl Loader<'_> {
    pub fn get_value(&mut self, state: &StateView, request: ValueRequest) -> Result<Value, Deferred> {
        let needs = &mut self.needs.values;
        match self.loaded.0.as_ref().and_then(|data| data.values.values.get(&request.reference)) {
            Some(value) => {
                needs.used.push(request.reference);
                Ok(value.clone())
            }
            None => {
                needs.source.get_or_insert_with(|| state.head.stack.values.clone());
                needs.missing.push(request);
                Err(Deferred)
            }
        }
    }

    /// `record` is the newest of `key`, in `state` or after it. Unless `need` applies, the result may lack its value.
    #[inline]
    pub fn resolve_record(
        &mut self,
        state: &StateView,
        key: &StateKey,
        record: Option<Record<LoggedValue>>,
        need: ValueNeed,
    ) -> Result<Option<Record>, Deferred> {
        record.map(Record::into_inline).transpose().or_else(|record| {
            Ok(Some(match need.get_needed_bytes(&record.get_header()) {
                Some(_) => record.with_value(self.get_value(state, ValueRequest::for_row(key, &record))?),
                None => create_valueless_record(record.get_header()),
            }))
        })
    }

    /// Whether an earlier load has read every value that its attempt asked for by reference, and at least one.
    pub fn has_loaded_values(&self) -> bool {
        self.loaded.0.as_ref().is_some_and(|data| !data.values.values.is_empty() && !data.is_truncated)
    }
}

impl LoadRequest {
    /// The rows whose values are missing although an earlier load has read those of all rows that its attempt asked for.
    /// They have usually been written since.
    pub(crate) fn iter_rewritten_rows(&self) -> impl Iterator<Item = KeyHash> {
        let is_repeat = self.0.previous.0.as_ref().is_some_and(|data| data.values.has_row_value && !data.is_truncated);
        let missing = if is_repeat { &self.0.needs.values.missing[..] } else { &[] };
        missing.iter().filter_map(|request| request.row.as_ref()).map(|(key, _)| KeyHash::new(key.keyspace, &key.key))
    }
}

impl LoadedValues {
    pub fn count_bytes(&self) -> usize {
        self.values.keys().map(ValueReference::get_byte_count).sum()
    }

    pub fn retain_used(&mut self, needs: &ValueNeeds) {
        let used: HashSet<_> = needs.used.iter().collect();
        self.values.retain(|reference, _| used.contains(reference));
    }
}

impl ValueNeeds {
    pub fn get_missing_count(&self) -> usize {
        self.missing.len()
    }

    pub fn remove_repeats(&mut self) {
        let mut references: HashSet<ValueReference> = HashSet::default();
        self.missing.retain(|request| references.insert(request.reference));
    }

    /// Keeps the first values that fit in `remaining_bytes`, and subtracts them. Returns the size of the next one, or 0.
    pub fn limit_size(&mut self, remaining_bytes: &mut usize) -> usize {
        for (index, request) in self.missing.iter().enumerate() {
            let byte_count = request.reference.get_byte_count();
            if byte_count > *remaining_bytes {
                self.missing.truncate(index);
                return byte_count;
            }
            *remaining_bytes -= byte_count;
        }
        0
    }

    pub async fn read_values(self, loaded: &mut LoadedValues) -> Result<(), LoadError> {
        let Some(source) = self.source else { return Ok(()) };
        let values = source.read_values(&self.missing, select_load_priority(self.missing.len())).await?;
        for (request, mut value) in self.missing.iter().zip(values) {
            // A shared value would retain its block.
            let (Value::Json(bytes) | Value::Bytes(bytes)) = &mut value;
            *bytes = Bytes::copy_from_slice(bytes);
            loaded.values.insert(request.reference, value);
            loaded.has_row_value |= request.row.is_some();
        }
        Ok(())
    }
}
