//! The keys that a few batches write, for deciding which waiting reads and watches they affect.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use slotdb_format::ids::KeyspaceId;
use slotdb_format::log::{Batch, EffectLocation};
use slotdb_format::model::{KeyRange, split_parts};
use slotdb_lsm::KeyHash;

use crate::keyspace::{CATALOG, CONFLICTS, FIRST_USER_KEYSPACE};

const MAX_PREFIX_PARTS: usize = 3;

/// One batch's effects by keyspace, so that a reader of one keyspace does not walk the others.
/// It omits the keyspaces that no query reads.
pub struct BatchWrites {
    batch: Arc<Batch>,
    keyspaces: BTreeMap<KeyspaceId, KeyspaceWrites>,
}

#[derive(Default)]
struct KeyspaceWrites {
    /// The index of each effect in the batch.
    indexes: Vec<u32>,
    /// Computed for the first summary, since a batch stays uncommitted for many.
    summary_hashes: OnceCell<Vec<KeyHash>>,
}

/// All keys of one keyspace that some batches write, in ascending order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrittenKeys(Vec<Bytes>);

/// Bounds the keys that one step of the node's thread copies and sorts, over all keyspaces: about 1 ms.
pub struct SortBudget {
    key_count: usize,
    byte_count: usize,
}

impl Default for SortBudget {
    fn default() -> Self {
        Self { key_count: 16_384, byte_count: 512 << 10 }
    }
}

impl BatchWrites {
    pub fn new(batch: Arc<Batch>) -> Self {
        let mut keyspaces: BTreeMap<KeyspaceId, KeyspaceWrites> = BTreeMap::new();
        for (effect_index, &EffectLocation { keyspace, .. }) in (0..).zip(batch.entries.get_effect_locations()) {
            if keyspace >= FIRST_USER_KEYSPACE || keyspace == CATALOG || keyspace == CONFLICTS {
                keyspaces.entry(keyspace).or_default().indexes.push(effect_index);
            }
        }
        Self { batch, keyspaces }
    }

    pub fn get_batch(&self) -> &Arc<Batch> {
        &self.batch
    }

    pub(crate) fn iter_key_counts(&self) -> impl Iterator<Item = (KeyspaceId, usize)> {
        self.keyspaces.iter().map(|(keyspace, writes)| (*keyspace, writes.indexes.len()))
    }

    pub(crate) fn get_summary_hashes(&self, keyspace: KeyspaceId) -> &[KeyHash] {
        let hash_keys = || hash_with_prefixes(keyspace, self.iter_keys(keyspace));
        self.keyspaces.get(&keyspace).map_or(&[], |writes| writes.summary_hashes.get_or_init(hash_keys))
    }

    fn iter_keys(&self, keyspace: KeyspaceId) -> impl Iterator<Item = &[u8]> {
        let indexes = self.keyspaces.get(&keyspace).into_iter().flat_map(|writes| &writes.indexes);
        indexes.map(|effect_index| self.batch.entries.get_effect_key(*effect_index as usize))
    }
}

/// The keys of `keyspace` that `batches` write, in log order.
fn iter_written_keys(batches: &[BatchWrites], keyspace: KeyspaceId) -> impl Iterator<Item = &[u8]> {
    batches.iter().flat_map(move |batch| batch.iter_keys(keyspace))
}

impl WrittenKeys {
    /// `None` if the keys have more than `limit_bytes` or exceed `budget`, or if the batches change the catalog.
    pub fn new(
        batches: &[BatchWrites],
        keyspace: KeyspaceId,
        limit_bytes: usize,
        budget: &mut SortBudget,
    ) -> Option<Self> {
        let count_keys = |keyspace| -> usize {
            batches.iter().filter_map(|batch| batch.keyspaces.get(&keyspace)).map(|writes| writes.indexes.len()).sum()
        };
        let key_count = count_keys(keyspace);
        if key_count > limit_bytes.min(budget.key_count) || count_keys(CATALOG) > 0 {
            return None;
        }
        let mut available_bytes = limit_bytes.min(budget.byte_count);
        let mut keys = Vec::with_capacity(key_count);
        for key in iter_written_keys(batches, keyspace) {
            available_bytes = available_bytes.checked_sub(key.len() + 1)?;
            budget.key_count -= 1;
            keys.push(key);
        }
        keys.sort_unstable();
        keys.dedup();
        let mut buffer = Bytes::from(keys.concat());
        budget.byte_count -= buffer.len();
        Some(Self(keys.iter().map(|key| buffer.split_to(key.len())).collect()))
    }

    /// Whether a key lies in `range` but not in `excluded`, which is a part of `range`.
    pub fn has_key_in(&self, range: &KeyRange, excluded: Option<&KeyRange>) -> bool {
        let count_keys = |KeyRange { start, end }: &KeyRange| {
            self.0.partition_point(|key| key < end).saturating_sub(self.0.partition_point(|key| key < start))
        };
        count_keys(range) > excluded.map_or(0, count_keys)
    }
}

/// The hashes of `keys` and of their prefixes. A prefix that consecutive keys share appears once.
fn hash_with_prefixes<'a>(keyspace: KeyspaceId, keys: impl Iterator<Item = &'a [u8]>) -> Vec<KeyHash> {
    let (mut hashes, mut previous_key) = (Vec::new(), &[][..]);
    for key in keys {
        let prefixes = iter_prefixes(key).filter(|prefix| prefix.len() < key.len());
        let new_prefixes = prefixes.filter(|prefix| !previous_key.starts_with(prefix));
        hashes.extend(new_prefixes.chain([key]).map(|prefix| KeyHash::new(keyspace, prefix)));
        previous_key = key;
    }
    hashes
}

/// The encodings of the first part of `key`, of its first two parts, and so on.
pub(crate) fn iter_prefixes(key: &[u8]) -> impl Iterator<Item = &[u8]> {
    split_parts(key).take(MAX_PREFIX_PARTS).scan(0, |length, part| {
        *length += part.len();
        Some(&key[..*length])
    })
}

#[cfg(test)]
mod tests {
    use slotdb_format::ids::Position;
    use slotdb_format::log::{Effect, Entry, StateKey};
    use slotdb_format::time::Timestamp;

    use super::*;

    #[test]
    fn one_budget_covers_all_keyspaces() {
        let keyspaces = [0, 1, 2].map(|offset| FIRST_USER_KEYSPACE + offset);
        let keys = keyspaces.iter().zip([10_000u32, 10_000, 100]).flat_map(|(&keyspace, key_count)| {
            (0..key_count).rev().map(move |number| StateKey { keyspace, key: number.to_be_bytes().to_vec().into() })
        });
        let entries = [Entry { origin: None, effects: keys.map(|key| Effect { key, value: None }).collect() }].into();
        let batches = [BatchWrites::new(Arc::new(Batch { first_position: Position(1), time: Timestamp(0), entries }))];
        let mut budget = SortBudget::default();
        let lists = keyspaces.map(|keyspace| WrittenKeys::new(&batches, keyspace, usize::MAX, &mut budget));
        assert_eq!(
            lists.each_ref().map(|keys| keys.as_ref().map(|keys| keys.0.len())),
            [Some(10_000), None, Some(100)]
        );
        assert!(lists.iter().flatten().all(|keys| keys.0.is_sorted()));
    }
}
