//! Which stored records hold row content that belongs to no table, and what replaces them.
//!
//! A dropped table leaves its conflicts and its expiry entries, and a purge gives up conflicts, the text in
//! verdicts, and the names and row keys that the catalog's records repeat. Earlier formats also copied rows or indexed
//! values into idempotency records, expiry entries and the errors of failed index builds.
//! No request or evaluation depends on any of this, so it is erased without a log entry.

pub(crate) mod expired_keys;
pub(crate) mod hashed_keys;
pub(crate) mod hashing_pass;
pub(crate) mod key_erasure;

use serde::Serialize;
use serde::de::DeserializeOwned;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::StoredValue;

use crate::catalog::{Catalog, DROP_KEY, Table};
use crate::keyspace::{
    CATALOG, CONFLICTS, EXPIRIES, IDEMPOTENCY_KEYS, KeyRecord, RANGE_TOMBSTONES, decode_stored_value,
    encode_stored_value, get_expiring_keyspace,
};

/// The keyspaces for which [`erase_copies`] can have a result, in ascending order.
pub(super) const ERASED_KEYSPACES: [KeyspaceId; 5] = [CATALOG, IDEMPOTENCY_KEYS, CONFLICTS, EXPIRIES, RANGE_TOMBSTONES];
/// A drop leaves records in this one of `ERASED_KEYSPACES` and in the later ones.
pub(super) const FIRST_DROP_KEYSPACE: KeyspaceId = CONFLICTS;

/// The replacement of the record `stored` under `key`, if it needs one. `Some(None)` removes the record.
pub(super) fn erase_copies(
    catalog: &Catalog,
    (keyspace, key): (KeyspaceId, &[u8]),
    version: Position,
    stored: &StoredValue,
) -> Option<Option<StoredValue>> {
    let is_purged = version <= catalog.get_purge_position();
    match keyspace {
        // These records only carry a change to the catalog, which a checkpoint stores whole.
        RANGE_TOMBSTONES => is_purged.then_some(None),
        CATALOG if key == DROP_KEY => is_purged.then_some(None),
        // Only the key of a table is a name.
        CATALOG if !key.is_empty() && str::from_utf8(key).is_ok() => rewrite_value(stored, |table: &mut Table| {
            if is_purged {
                table.erase_cursors();
            }
        }),
        IDEMPOTENCY_KEYS if *stored == StoredValue::Tombstone => Some(None),
        IDEMPOTENCY_KEYS => {
            rewrite_value(stored, |KeyRecord { payload_hash: _, outcome }| catalog.erase_outcome(version, outcome))
        }
        CONFLICTS if !catalog.retains_conflict(&decode_stored_value(stored)) => Some(None),
        EXPIRIES if catalog.get_table_name(get_expiring_keyspace(key)).is_none() => Some(None),
        EXPIRIES if stored.get_value_bytes() > 0 => Some(Some(encode_stored_value(&()))),
        _ => None,
    }
}

/// The result of [`erase_copies`] for a `T` that `erase` changes. Decoding it drops the copies of earlier formats.
fn rewrite_value<T: Serialize + DeserializeOwned>(
    stored: &StoredValue,
    erase: impl FnOnce(&mut T),
) -> Option<Option<StoredValue>> {
    let mut value = decode_stored_value(stored);
    erase(&mut value);
    Some(encode_stored_value(&value)).filter(|encoded| encoded != stored).map(Some)
}
