//! The keys that a few batches write, for deciding which waiting reads and watches they affect.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use slotdb_format::ids::KeyspaceId;
use slotdb_format::log::{Batch, EffectLocation};
use slotdb_format::model::KeyRange;
use slotdb_lsm::KeyHash;

use super::keyspace::{CATALOG, CONFLICTS, FIRST_USER_KEYSPACE};
use super::summary::hash_with_prefixes;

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

    pub(super) fn iter_key_counts(&self) -> impl Iterator<Item = (KeyspaceId, usize)> {
        self.keyspaces.iter().map(|(keyspace, writes)| (*keyspace, writes.indexes.len()))
    }

    pub(super) fn get_summary_hashes(&self, keyspace: KeyspaceId) -> &[KeyHash] {
        let hash_keys = || hash_with_prefixes(keyspace, self.iter_keys(keyspace));
        self.keyspaces.get(&keyspace).map_or(&[], |writes| writes.summary_hashes.get_or_init(hash_keys))
    }

    fn iter_keys(&self, keyspace: KeyspaceId) -> impl Iterator<Item = &[u8]> {
        let indexes = self.keyspaces.get(&keyspace).into_iter().flat_map(|writes| &writes.indexes);
        indexes.map(|effect_index| self.batch.entries.get_effect_key(*effect_index as usize))
    }
}

/// The keys of `keyspace` that `batches` write, in log order.
pub fn iter_written_keys(batches: &[BatchWrites], keyspace: KeyspaceId) -> impl Iterator<Item = &[u8]> {
    batches.iter().flat_map(move |batch| batch.iter_keys(keyspace))
}

impl WrittenKeys {
    /// `None` if the keys have more than `limit_bytes`, or if the batches change the catalog.
    pub fn new(batches: &[BatchWrites], keyspace: KeyspaceId, limit_bytes: usize) -> Option<Self> {
        let mut available_bytes = limit_bytes;
        for key in iter_written_keys(batches, keyspace) {
            available_bytes = available_bytes.checked_sub(key.len() + 1)?;
        }
        if iter_written_keys(batches, CATALOG).next().is_some() {
            return None;
        }
        let mut keys: Vec<Bytes> = iter_written_keys(batches, keyspace).map(Bytes::copy_from_slice).collect();
        keys.sort_unstable();
        keys.dedup();
        Some(Self(keys))
    }

    /// Whether a key lies in `range` but not in `excluded`, which is a part of `range`.
    pub fn has_key_in(&self, range: &KeyRange, excluded: Option<&KeyRange>) -> bool {
        let count_keys = |KeyRange { start, end }: &KeyRange| {
            self.0.partition_point(|key| key < end).saturating_sub(self.0.partition_point(|key| key < start))
        };
        count_keys(range) > excluded.map_or(0, count_keys)
    }
}
