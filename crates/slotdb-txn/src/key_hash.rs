//! The hashes by which a purge replaces keys.

use sha2::{Digest, Sha256};
use slotdb_format::ids::KeyspaceId;
use slotdb_format::log::StateKey;

/// No row key and no UTF-8 text starts with this byte, and `KeyRange::all()` ends at it.
const HASH_TAG: u8 = 0xFF;

const HASH_BYTES: usize = 16;

/// Where a checkpoint stores the record of `key` once a purge has passed it. Part of the stored format.
pub fn create_hashed_key(keyspace: KeyspaceId, key: &[u8]) -> StateKey {
    let hash = Sha256::new().chain_update(keyspace.0.to_be_bytes()).chain_update(key).finalize();
    StateKey { keyspace, key: [&[HASH_TAG], &hash[..HASH_BYTES]].concat().into() }
}

pub(crate) fn is_hashed_key(key: &[u8]) -> bool {
    key.first() == Some(&HASH_TAG)
}
