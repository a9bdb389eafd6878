//! Summaries of uncommitted writes, which let a strong read skip waiting for unrelated batches.
//!
//! A summary is a Bloom filter of the written keys and their leading tuple parts. All keys of a
//! range start with the parts that its two bounds share, so one lookup covers a scan.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use slotdb_format::ids::KeyspaceId;
use slotdb_format::model::{InvalidInput, Query};
use slotdb_lsm::{KeyFilter, KeyHash};

use crate::State;
use crate::keyspace::{CATALOG, CONFLICTS};
use crate::state::written_keys::{BatchWrites, iter_prefixes};

/// Keyspaces with the most writes are summarized as wholly written until this many keys remain.
const MAX_FILTERED_KEYS: usize = 4096;

/// A compact, conservative summary of what uncommitted batches write. Sent to followers with a read barrier.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteSummary {
    /// Each written keyspace, and whether `filter` has its keys.
    keyspaces: BTreeMap<KeyspaceId, bool>,
    filter: KeyFilter,
}

impl WriteSummary {
    pub fn new(batches: &[BatchWrites]) -> Self {
        let mut key_counts: BTreeMap<KeyspaceId, usize> = BTreeMap::new();
        for (keyspace, count) in batches.iter().flat_map(BatchWrites::iter_key_counts) {
            *key_counts.entry(keyspace).or_default() += count;
        }
        let mut key_counts: Vec<_> = key_counts.into_iter().collect();
        key_counts.sort_by_key(|(_, count)| *count);
        let (mut keyspaces, mut hashes, mut key_count) = (BTreeMap::new(), Vec::new(), 0);
        for (keyspace, count) in key_counts {
            key_count += count;
            let is_filtered = key_count <= MAX_FILTERED_KEYS;
            keyspaces.insert(keyspace, is_filtered);
            if is_filtered {
                batches.iter().for_each(|batch| hashes.extend_from_slice(batch.get_summary_hashes(keyspace)));
            }
        }
        let mut filter = KeyFilter::with_capacity(hashes.len());
        hashes.into_iter().for_each(|hash| filter.insert(hash));
        Self { keyspaces, filter }
    }

    /// Whether the batches could change the result of `query`, other than through expiry.
    pub fn affects_query(&self, state: &State, query: &Query) -> bool {
        // A table or index that is unknown here may exist at the position that the batches follow.
        self.keyspaces.contains_key(&CATALOG) || self.affects_known_tables(state, query).unwrap_or(true)
    }

    fn affects_known_tables(&self, state: &State, query: &Query) -> Result<bool, InvalidInput> {
        let catalog = state.get_catalog();
        let (keyspace, range) = match query {
            Query::Tables
            | Query::IndexBuilds
            | Query::KeyErasure { .. }
            | Query::Retention
            | Query::PurgeCheck { .. }
            | Query::Mirror { .. }
            | Query::WrittenHeads
            | Query::IsCommitted { .. }
            | Query::WatchProgress
            | Query::SplitKeys { .. }
            | Query::TableCreation { .. }
            | Query::Results { .. } => return Ok(false),
            // A summary omits the keyspace of idempotency keys, and the writers.
            Query::KeyVerdict { .. } | Query::IsDecided { .. } => return Ok(true),
            Query::Conflicts { .. } => return Ok(self.keyspaces.contains_key(&CONFLICTS)),
            Query::Get { keys } => {
                return keys.iter().try_fold(false, |is_affected, (table, key)| {
                    Ok(is_affected || self.may_write(catalog.get_table(table)?.keyspace, Some(key.as_bytes())))
                });
            }
            Query::Scan { table, index: Some(index), range, .. } => {
                (catalog.get_table(table)?.get_ready_index(index)?.keyspace, range)
            }
            Query::Scan { table, range, .. } => (catalog.get_table(table)?.keyspace, range),
            Query::Changes { .. } | Query::Watch(_) => return Ok(true),
        };
        let shared_prefix = iter_prefixes(&range.start).take_while(|prefix| range.end.starts_with(prefix)).last();
        Ok(self.may_write(keyspace, shared_prefix))
    }

    /// `prefix` is a whole key or an item of [`iter_prefixes`]; `None` stands for the whole keyspace.
    fn may_write(&self, keyspace: KeyspaceId, prefix: Option<&[u8]>) -> bool {
        match (self.keyspaces.get(&keyspace), prefix) {
            (Some(true), Some(prefix)) => self.filter.may_contain(KeyHash::new(keyspace, prefix)),
            (is_filtered, _) => is_filtered.is_some(),
        }
    }
}
