//! What one evaluation reads: the state just before the position being decided.

use std::cell::RefCell;
use std::collections::BTreeMap;

use bytes::Bytes;
use slotdb_format::block::Record;
use slotdb_format::ids::{DatabaseId, KeyspaceId, Position};
use slotdb_format::limits::MAX_EVALUATED_BYTES;
use slotdb_format::log::StateKey;
use slotdb_format::model::{FailedCheck, FailureReason, InvalidInput, Key, KeyRange, Outcome, Value};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};
use slotdb_format::time::Timestamp;
use slotdb_format::wire::SeparatedValues;
use slotdb_lsm::{Run, ScanRequest};

use super::KeyProbe;
use super::contended_rows::ContendedRows;
use super::field_cache::FieldCache;
use super::json_evaluator::JsonEvaluator;
use super::overlay::Overlay;
use super::pools::Pools;
use crate::catalog::Table;
use crate::load::{Deferred, Loader, ValueNeed};
use crate::{Catalog, StateView};

/// Keeps the first byte of an expiry key below the end of every scan.
const MAX_EXPIRY: Timestamp = Timestamp(i64::MAX as u64);

pub(super) struct View<'a, 'b> {
    pub database_id: DatabaseId,
    pub state: &'a StateView,
    pub overlay: &'a Overlay,
    pub catalog: &'a Catalog,
    /// The expiry queue has no lower key, and no key with a lower time.
    pub first_expiry_key: &'a Bytes,
    pub earliest_expiry: Timestamp,
    pub fields: &'a RefCell<FieldCache>,
    /// `None` on a copy of the sequencer, where an allocation takes no key and the verdict is not used.
    pub pools: Option<&'a RefCell<Pools>>,
    pub loader: &'a mut Loader<'b>,
    /// The position and log time of the entry being decided.
    pub position: Position,
    pub time: Timestamp,
    /// Up to this log time, the rows read so far are as live as at `time`, and an idempotency key gets the same time.
    pub last_valid_time: Timestamp,
    pub evaluated_bytes: usize,
    pub json: JsonEvaluator,
    /// Of the keys that the intent writes.
    pub probe: KeyProbe,
    /// The values that are empty in the intent's operation. Read each through [`Self::get_written_value`].
    pub separated: Option<&'a SeparatedValues>,
    pub contended_rows: &'a ContendedRows,
}

/// Why an evaluation ended without effects.
pub(super) enum Stop {
    Deferred,
    Decided(Outcome),
}

impl From<Deferred> for Stop {
    fn from(Deferred: Deferred) -> Self {
        Self::Deferred
    }
}

impl From<InvalidInput> for Stop {
    fn from(error: InvalidInput) -> Self {
        Self::Decided(Outcome::Invalid(error))
    }
}

impl View<'_, '_> {
    /// The stored record, which may be expired or a tombstone.
    pub fn get(&mut self, key: &StateKey) -> Result<Option<Record>, Deferred> {
        self.get_row(key, ValueNeed::ALWAYS)
    }

    /// Like [`Self::get`], but the record may lack its value unless `need` applies.
    pub fn get_row(&mut self, key: &StateKey, need: ValueNeed) -> Result<Option<Record>, Deferred> {
        let record = match self.overlay.get(key.keyspace, &key.key) {
            Some(write) => self.loader.resolve_record(self.state, key, write.to_record(), need),
            None => self.state.get_record(key, need, self.loader),
        };
        record.inspect(|record| self.observe_expiry(record))
    }

    #[inline]
    fn observe_expiry(&mut self, record: &Option<Record>) {
        if let Some(expires_at) = record.as_ref().and_then(|record| record.value.get_expiry())
            && expires_at > self.time
        {
            self.last_valid_time = self.last_valid_time.min(Timestamp(expires_at.0 - 1));
        }
    }

    /// Like [`Self::get_row`], for one of the keys that a [`KeyProbe`] covers.
    pub fn get_written_row(&mut self, key: &StateKey, need: ValueNeed) -> Result<Option<Record>, Deferred> {
        let Some(absent_at) = self.probe.find_absent_position(key.keyspace, &key.key) else {
            return self.get_row(key, need);
        };
        let record = if let Some(write) = self.overlay.get(key.keyspace, &key.key) {
            self.loader.resolve_record(self.state, key, write.to_record(), need)
        } else if absent_at >= self.overlay.get_released_position() || is_planted(PlantedBug::TrustStaleProbe) {
            debug_assert!(
                !matches!(self.state.get_record(key, ValueNeed::NEVER, self.loader), Ok(Some(_))),
                "a probe missed {key:?}"
            );
            Ok(None)
        } else if absent_at >= self.state.get_checkpoint().get_position() {
            self.loader.resolve_record(self.state, key, self.state.head.get_shared_from_memory(key).flatten(), need)
        } else {
            self.state.get_record(key, need, self.loader)
        };
        record.inspect(|record| self.observe_expiry(record))
    }

    /// The keys from `start` on, examining at most `limit` in each source.
    pub fn scan(&mut self, keyspace: KeyspaceId, start: &Bytes, limit: usize) -> Result<Run, Deferred> {
        let range = KeyRange { start: start.clone(), ..KeyRange::all() };
        let request = ScanRequest { keyspace, range, is_reverse: false, limit };
        let committed = self.state.scan_records(&request, self.loader)?;
        let writes: BTreeMap<_, _> = self.overlay.iter_range(keyspace, &request.range, &mut 0).collect();
        let uncommitted =
            Run::collect(writes.iter().map(|(key, write)| (Bytes::copy_from_slice(key), write.to_record())), limit);
        Ok(uncommitted.merge(committed))
    }

    /// The expiry of a row that this entry writes.
    pub fn compute_expiry(&self, ttl_ms: Option<u64>) -> Option<Timestamp> {
        ttl_ms.map(|ttl_ms| Timestamp(self.time.0.saturating_add(ttl_ms)).min(MAX_EXPIRY))
    }

    /// Accounts for scanning `value`. The first call always succeeds.
    pub fn count_evaluation(&mut self, value: &Value) -> Result<(), InvalidInput> {
        self.check_evaluation_limit()?;
        self.evaluated_bytes += value.as_bytes().len();
        Ok(())
    }

    pub fn check_evaluation_limit(&self) -> Result<(), InvalidInput> {
        if self.evaluated_bytes > MAX_EVALUATED_BYTES {
            let message =
                format!("the transaction evaluates more than the limit of {MAX_EVALUATED_BYTES} bytes of JSON");
            return Err(InvalidInput(message));
        }
        Ok(())
    }

    pub fn create_rejection(&self, table: &Table, key: &Bytes, reason: FailureReason, record: Option<Record>) -> Stop {
        let row = record.and_then(|record| record.into_row(key.clone(), self.time));
        let failed_check = FailedCheck { table: table.name.clone(), key: Key::from_encoded(key.clone()), reason, row };
        Stop::Decided(Outcome::Rejected(Box::new(failed_check)))
    }
}
