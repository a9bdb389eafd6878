//! The lookup of an idempotency key.

use bytes::Bytes;
use slotdb_format::ids::Position;
use slotdb_format::log::{Batch, StateKey, StoredVerdict};
use slotdb_format::model::{MutationResult, QueryResult};
use slotdb_lsm::LoadError;

use crate::Snapshot;
use crate::keyspace::{IDEMPOTENCY_KEYS, KeyRecord, decode_stored_value};

impl Snapshot {
    pub(super) async fn find_key_verdict(&self, idempotency_key: &str) -> Result<QueryResult, LoadError> {
        let key = StateKey { keyspace: IDEMPOTENCY_KEYS, key: Bytes::copy_from_slice(idempotency_key.as_bytes()) };
        let Some(record) = self.get_record(&key).await? else {
            return Ok(QueryResult::KeyVerdict { verdict: None, has_results: false });
        };
        let KeyRecord { outcome, .. } = decode_stored_value(&record.value);
        let stored = StoredVerdict { position: record.version, outcome };
        let verdict = Some(self.complete_verdict(&stored).await?);
        Ok(QueryResult::KeyVerdict { verdict, has_results: stored.outcome.has_results() })
    }
}

/// As [`Batch::find_results`]. With `idempotency_key`, they are empty unless the entry gave that key its verdict.
pub fn find_key_results(
    batch: &Batch,
    position: Position,
    idempotency_key: Option<&str>,
) -> Option<Vec<MutationResult>> {
    let results = batch.find_results(position)?;
    let entry = batch.entries.get_entry((position.0 - batch.first_position.0) as usize);
    let is_recorded = |key: &str| {
        entry.iter_effects().any(|effect| (effect.keyspace, effect.key) == (IDEMPOTENCY_KEYS, key.as_bytes()))
    };
    Some(if idempotency_key.is_none_or(is_recorded) { results } else { Vec::new() })
}
