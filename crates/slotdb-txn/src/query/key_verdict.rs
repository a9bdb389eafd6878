//! The lookup of an idempotency key.

use std::collections::BTreeSet;

use bytes::Bytes;
use slotdb_format::ids::Position;
use slotdb_format::log::{Batch, StateKey, StoredVerdict};
use slotdb_format::model::{MutationResult, Name, QueryResult};
use slotdb_lsm::{LoadError, RangeTombstone};

use crate::erasure::hashed_keys::filter_expired_key;
use crate::keyspace::{
    FIRST_USER_KEYSPACE, IDEMPOTENCY_KEYS, KeyRecord, RANGE_TOMBSTONES, decode_stored_value, get_creation_position,
};
use crate::{Catalog, Snapshot};

impl Snapshot {
    /// Answers `Query::KeyVerdict`. With `may_omit_row`, a rejection lacks a row whose segment is missing or damaged.
    pub async fn find_key_verdict(&self, idempotency_key: &str, may_omit_row: bool) -> Result<QueryResult, LoadError> {
        let key = StateKey { keyspace: IDEMPOTENCY_KEYS, key: Bytes::copy_from_slice(idempotency_key.as_bytes()) };
        let get_logged = |key: &StateKey| self.get_from_memory(key).flatten();
        let Some(record) = filter_expired_key(&self.catalog, &key.key, self.get_record(&key).await?, get_logged) else {
            return Ok(QueryResult::KeyVerdict { verdict: None, has_results: false });
        };
        let KeyRecord { outcome, .. } = decode_stored_value(&record.value);
        let stored = StoredVerdict { position: record.version, outcome };
        let verdict = Some(match self.complete_verdict(&stored).await {
            Err(_) if may_omit_row && self.has_missing_segment() => stored.to_verdict(None),
            result => result?,
        });
        Ok(QueryResult::KeyVerdict { verdict, has_results: stored.outcome.has_results() })
    }
}

impl Catalog {
    /// Whether a table has `name`, and had it at `position` too.
    pub fn has_table_since(&self, name: &str, position: Position) -> bool {
        self.get_table(name).is_ok_and(|table| get_creation_position(table.keyspace) <= position)
    }

    /// The tables that the entry at `position` of `batch` wrote. `None` if one of them may have been dropped.
    pub fn list_written_tables(&self, batch: &Batch, position: Position) -> Option<Vec<Name>> {
        let entry = batch.entries.get_entry((position.0 - batch.first_position.0) as usize);
        let keyspaces = entry.iter_effects().map(|effect| match effect.keyspace {
            RANGE_TOMBSTONES => {
                let value = effect.to_inline_effect().value.expect("no entry deletes a range tombstone");
                decode_stored_value::<RangeTombstone>(&value).start.keyspace
            }
            keyspace => keyspace,
        });
        let mut tables = Vec::new();
        for keyspace in BTreeSet::from_iter(keyspaces).split_off(&FIRST_USER_KEYSPACE) {
            match self.get_table_name(keyspace) {
                Some(name) => tables.push(name.clone()),
                // An index is written only with its table.
                None if self.get_live_keyspaces().contains(&keyspace) || self.get_last_drop_position() < position => {}
                None => return None,
            }
        }
        Some(tables)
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
