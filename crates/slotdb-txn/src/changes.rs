//! The change feed: the rows that committed entries wrote in a range.

use std::sync::Arc;

use slotdb_format::limits::{MAX_PAGE_BYTES, MAX_PAGE_ROWS};
use slotdb_format::log::{Batch, EffectRef, StoredValue};
use slotdb_format::model::{Change, ChangeKind, ChangeSet, InvalidInput, Key, Query, QueryResult, ReadResponse};
use slotdb_format::wire::RequestError;

use super::Snapshot;

impl Snapshot {
    /// Answers `Query::Changes` from consecutive committed batches, the first of which holds or
    /// directly follows `after`. Uses only the snapshot's catalog. May stop early to bound the response.
    pub fn collect_change_sets(&self, query: &Query, batches: &[Arc<Batch>]) -> Result<ReadResponse, RequestError> {
        let Query::Changes { table, range, after } = query else {
            return Err(InvalidInput::new("the query does not ask for changes").into());
        };
        let keyspace = self.catalog.get_watched_table(table, *after)?.keyspace;
        let (mut last_position, mut time) = (*after, self.time);
        let (mut change_sets, mut change_count, mut change_bytes) = (Vec::new(), 0, 0);
        'batches: for batch in batches {
            for (position, entry) in batch.iter_entry_refs().skip_while(|(position, _)| position <= after) {
                assert_eq!(position, last_position.next(), "the batches of a change feed have no gap");
                (last_position, time) = (position, batch.time);
                if entry.get_effect_locations().iter().all(|location| location.keyspace != keyspace) {
                    continue;
                }
                let changes: Vec<Change> = (entry.iter_effects())
                    .filter(|effect| effect.keyspace == keyspace && range.contains_encoded(effect.key))
                    .inspect(|effect| change_bytes += effect.get_payload_bytes())
                    .map(|effect| create_change(effect, batch))
                    .collect();
                if !changes.is_empty() {
                    change_count += changes.len();
                    change_sets.push(ChangeSet { position, time, changes });
                }
                if change_count >= MAX_PAGE_ROWS || change_bytes > MAX_PAGE_BYTES {
                    break 'batches;
                }
            }
        }
        Ok(ReadResponse { position: last_position, time, result: QueryResult::Changes(change_sets) })
    }
}

fn create_change(effect: EffectRef<'_>, batch: &Batch) -> Change {
    let kind = match effect.to_value(Some(batch.entries.get_buffer())) {
        Some(StoredValue::Live { value, expires_at }) => ChangeKind::Put { value, expires_at },
        Some(StoredValue::Tombstone) | None => ChangeKind::Delete,
    };
    Change { key: Key::from_encoded(effect.to_state_key().key), kind }
}
