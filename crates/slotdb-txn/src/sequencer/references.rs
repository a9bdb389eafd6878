//! The values that an intent has in a segment, and when its entry holds them by reference.
//!
//! An evaluation sees every stored row with its value or without it, but never its reference. So an entry can
//! reference only its own intent's segment, whose expiry the sequencer checks against the entry's log time.

use slotdb_format::block::Record;
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::log::{LoggedValue, StateKey, StoredValue};
use slotdb_format::model::{Transaction, Value};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::segment::ValueReference;
use slotdb_format::time::Timestamp;
use slotdb_format::wire::SeparatedValues;
use slotdb_lsm::segments::ValueRequest;

use super::json_evaluator::EntryKeys;
use super::view::View;
use super::{Sequencer, compute_payload_hash};
use crate::catalog::Table;
use crate::catalog::index::Index;
use crate::load::{Deferred, ValueNeed};

impl Sequencer {
    /// Whether the next entry may reference the segment of `separated`, if the caller's time is `time`. Otherwise its
    /// intent gets no verdict, and its node stores the values again.
    pub(crate) fn may_reference(&self, separated: &SeparatedValues, time: Timestamp) -> bool {
        (self.get_batch_time(time) <= separated.segment.get_expiry() || is_planted(PlantedBug::IgnoreSegmentExpiry))
            && self.catalog.get_cluster_version() >= ClusterVersion::V5
    }
}

impl View<'_, '_> {
    /// What the mutation at `mutation_index`, or an insert, writes. `value` is the one in its operation.
    #[inline]
    pub fn get_written_value(&self, mutation_index: usize, value: &Value) -> LoggedValue {
        let reference = self.separated.and_then(|separated| separated.find_reference(mutation_index));
        reference.map_or_else(|| value.clone().into(), |reference| LoggedValue::Reference(reference.into()))
    }

    pub fn get_payload_hash(&self, transaction: &Transaction) -> [u8; 16] {
        self.separated.and_then(|separated| separated.payload_hash).unwrap_or_else(|| compute_payload_hash(transaction))
    }

    /// `value` is a result of [`Self::get_written_value`]. The first one that is missing loads all of the intent's.
    pub fn load_written_value(&mut self, value: LoggedValue) -> Result<Value, Deferred> {
        value.into_inline().or_else(|reference| {
            let mut get_value = |reference| self.loader.get_value(self.state, ValueRequest { reference, row: None });
            get_value(reference).inspect_err(|Deferred| {
                for other in self.separated.iter().flat_map(|separated| &separated.values) {
                    _ = get_value(ValueReference { location: other.location, ..reference });
                }
            })
        })
    }

    /// `new` as the entry holds it for the row at `key`.
    #[inline]
    pub fn select_logged_form(
        &mut self,
        key: &StateKey,
        new: StoredValue<LoggedValue>,
    ) -> Result<StoredValue<LoggedValue>, Deferred> {
        match new.get_reference().is_some() && self.contended_rows.contains_row(key.keyspace, &key.key, self.time) {
            true => new.try_map_value(|value| self.load_written_value(value).map(LoggedValue::Inline)),
            false => Ok(new),
        }
    }

    /// The index entries of the row at `key` of `table`, which the intent gives `value`.
    pub fn create_written_entry_keys(
        &mut self,
        table: &Table,
        key: &StateKey,
        value: &LoggedValue,
    ) -> Result<EntryKeys, Deferred> {
        if let (LoggedValue::Reference(reference), Some(separated)) = (value, self.separated) {
            let forwarded = separated.get_index_keys(reference);
            let find_key = |index: &Index| forwarded.iter().find(|key| key.keyspace == index.keyspace);
            if table.iter_maintained_indexes().all(|index| find_key(index).is_some())
                || is_planted(PlantedBug::TrustStaleIndexKeys)
            {
                let get_key = |index| find_key(index).map(|found| found.key.clone()).filter(|key| !key.is_empty());
                return Ok(table.iter_maintained_indexes().map(|index| (index.keyspace, Ok(get_key(index)))).collect());
            }
        }
        let value = self.load_written_value(value.clone())?;
        self.json.create_entry_keys(table, key, &value)
    }

    /// The entry of a unique index at `key`.
    pub fn get_unique_entry(&mut self, key: &StateKey) -> Result<Option<Record>, Deferred> {
        // The search stays short, since no larger transaction has a probe.
        let values =
            self.separated.filter(|_| self.probe.has_position()).map_or(&[][..], |separated| &separated.values);
        let mut forwarded = values.iter().flat_map(|value| &value.index_keys);
        match forwarded.any(|forwarded| forwarded.keyspace == key.keyspace && forwarded.key == key.key) {
            true => self.get_written_row(key, ValueNeed::ALWAYS),
            false => self.get(key),
        }
    }

    /// The reference of the stored row at `key`, if [`PlantedBug::CopyReference`] is planted.
    pub fn copy_planted_reference(&self, key: impl FnOnce() -> StateKey) -> Option<LoggedValue> {
        let key = is_planted(PlantedBug::CopyReference).then(key)?;
        let write = self.overlay.get(key.keyspace, &key.key).map(|write| write.to_record());
        let record = write.or_else(|| self.state.head.get_from_memory(&key))??;
        Some(LoggedValue::Reference(Box::new(*record.value.get_reference()?)))
    }
}
