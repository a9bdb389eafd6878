//! The lookup of an idempotency key.

use bytes::Bytes;
use slotdb_format::log::{StateKey, StoredVerdict};
use slotdb_format::model::QueryResult;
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
