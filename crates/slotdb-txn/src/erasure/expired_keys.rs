//! Applies the expiry of an idempotency key to both its names: the text and the [hash](crate::erasure::hashed_keys).
//!
//! An entry has the text until the first purge, and the hash after it. A checkpoint may have the other name: no purge
//! has passed the key, or it is a purge's base. So an expiry under either name removes the key's earlier
//! record and time under both, and the result does not depend on which keys a checkpoint has hashed.

use bytes::Bytes;
use slotdb_format::block::RowBlock;
use slotdb_format::collections::HashMap;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{StateKey, StoredValue};
use slotdb_format::model::KeyRange;
use slotdb_format::time::Timestamp;
use slotdb_lsm::compaction::Change;
use slotdb_lsm::{LayerBatch, LoadError, ScanRequest, Scanner, break_if};

use crate::key_hash::{create_hashed_key, is_hashed_key};
use crate::keyspace::{IDEMPOTENCY_KEY_TIMES, IDEMPOTENCY_KEYS, create_ordered_key, get_key_time, split_ordered_key};
use crate::{Catalog, Checkpoint};

/// The idempotency keys that some consecutive entries expire.
#[derive(Default)]
pub(crate) struct ExpiredKeys {
    /// The position of the last expiry of each key, by its hashed key.
    positions: HashMap<Bytes, Position>,
    /// An entry names a key by its hash.
    has_hashed_expiry: bool,
    /// The hashed names of the times that the entries remove one by one. Format 1 has no range tombstone for those.
    removed_times: Vec<Bytes>,
}

impl ExpiredKeys {
    /// `catalog` is the one after `batches`. Without a purge, no key has a second name.
    pub fn new(batches: &[LayerBatch], catalog: &Catalog) -> Self {
        let mut expired = Self::default();
        for batch in batches.iter().filter(|_| catalog.get_purge_position() > Position(0)) {
            for index in 0..batch.get_row_count() {
                let ((keyspace, key), (position, effect)) = (batch.get_key(index), batch.get_effect(index));
                let is_removal = || matches!(effect.to_value(None), None | Some(StoredValue::Tombstone));
                if keyspace == IDEMPOTENCY_KEYS && is_removal() {
                    expired.has_hashed_expiry |= is_hashed_key(key);
                    expired.positions.insert(to_hashed_name(key), position);
                } else if keyspace == IDEMPOTENCY_KEY_TIMES && is_removal() {
                    let hashed_name = to_hashed_name(&key[size_of::<Timestamp>()..]);
                    expired.removed_times.push(create_ordered_key(get_key_time(key).0, &hashed_name));
                }
            }
        }
        expired
    }

    /// Whether the entry at `version` logs a record or a time under `key` that a later entry may expire by its hash.
    pub fn contains_logged(&self, (keyspace, key): (KeyspaceId, &[u8]), version: Position) -> bool {
        let name = match keyspace {
            _ if !self.has_hashed_expiry => return false,
            IDEMPOTENCY_KEYS => key,
            IDEMPOTENCY_KEY_TIMES => &key[size_of::<Timestamp>()..],
            _ => return false,
        };
        self.positions.get(&to_hashed_name(name)).is_some_and(|position| *position > version)
    }

    /// Removes the records and times of these keys from `base`, and from a step of the hashing pass over it.
    /// The changes of the entries, which lead to `catalog`, must override the result.
    pub async fn collect_removals(&self, base: &Checkpoint, catalog: &Catalog) -> Result<Vec<Change>, LoadError> {
        let create_removal = |keyspace, key| (StateKey { keyspace, key }, None);
        let mut removals =
            Vec::from_iter(self.positions.keys().map(|key| create_removal(IDEMPOTENCY_KEYS, key.clone())));
        removals.extend(self.removed_times.iter().map(|key| create_removal(IDEMPOTENCY_KEY_TIMES, key.clone())));
        let Some(deleted_key) = find_deleted_key(catalog).filter(|_| !removals.is_empty()) else { return Ok(removals) };
        // The range tombstone covers the times before `last_time`. Those are read only to find the text of a hash.
        let last_time = get_key_time(&deleted_key).0;
        let start = match self.has_hashed_expiry {
            true => find_deleted_key(&base.catalog).unwrap_or_default(),
            false => create_ordered_key(last_time, &[]),
        };
        let range = KeyRange { start, end: create_ordered_key(last_time + 1, &[]) };
        let request = ScanRequest { keyspace: IDEMPOTENCY_KEY_TIMES, range, is_reverse: false, limit: usize::MAX };
        let visit = |block: &RowBlock, index| {
            let (time, name) = split_ordered_key(&Bytes::copy_from_slice(block.get_key(index)));
            let hashed_name = to_hashed_name(&name);
            if block.get_header(index).is_some() && self.positions.contains_key(&hashed_name) {
                let times = [&name, &hashed_name].into_iter().filter(|_| time == last_time);
                removals
                    .extend(times.map(|name| create_removal(IDEMPOTENCY_KEY_TIMES, create_ordered_key(time, name))));
                removals.extend((name != hashed_name).then(|| create_removal(IDEMPOTENCY_KEYS, name)));
            }
            break_if(false)
        };
        Scanner::new(&[], Position(0), &*base.reader, &request).with_readahead().visit_entries(visit).await?;
        Ok(removals)
    }
}

pub(crate) fn to_hashed_name(name: &[u8]) -> Bytes {
    if is_hashed_key(name) { Bytes::copy_from_slice(name) } else { create_hashed_key(IDEMPOTENCY_KEYS, name).key }
}

/// The end of the range tombstone over the consumed times.
pub(crate) fn find_deleted_key(catalog: &Catalog) -> Option<Bytes> {
    Some(catalog.get_range_tombstones().find_covering((IDEMPOTENCY_KEY_TIMES, &[]))?.end.key.clone())
}
