//! Which stored records hold row content that belongs to no table, and what replaces them.
//!
//! A dropped table leaves its conflicts and its expiry entries, and a purge gives up conflicts and the row keys in
//! verdicts. Earlier formats also copied rows or indexed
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

use crate::catalog::{Catalog, Table};
use crate::keyspace::{
    CATALOG, CONFLICTS, EXPIRIES, IDEMPOTENCY_KEYS, KeyRecord, decode_stored_value, encode_stored_value,
    get_expiring_keyspace,
};

/// The keyspaces for which [`erase_copies`] can have a result, in ascending order.
pub(super) const ERASED_KEYSPACES: [KeyspaceId; 4] = [CATALOG, IDEMPOTENCY_KEYS, CONFLICTS, EXPIRIES];
/// A drop leaves records in this one of `ERASED_KEYSPACES` and in the later ones.
pub(super) const FIRST_DROP_KEYSPACE: KeyspaceId = CONFLICTS;

/// The replacement of the record `stored` under `key`, if it needs one. `Some(None)` removes the record.
pub(super) fn erase_copies(
    catalog: &Catalog,
    (keyspace, key): (KeyspaceId, &[u8]),
    version: Position,
    stored: &StoredValue,
) -> Option<Option<StoredValue>> {
    match keyspace {
        // Only the key of a table is a name.
        CATALOG if !key.is_empty() && str::from_utf8(key).is_ok() => encode_again::<Table>(stored).map(Some),
        IDEMPOTENCY_KEYS if *stored == StoredValue::Tombstone => Some(None),
        IDEMPOTENCY_KEYS if version <= catalog.get_purge_position() => {
            let mut record: KeyRecord = decode_stored_value(stored);
            record.outcome.erase_row_keys();
            Some(encode_stored_value(&record)).filter(|erased| erased != stored).map(Some)
        }
        IDEMPOTENCY_KEYS => encode_again::<KeyRecord>(stored).map(Some),
        CONFLICTS if !catalog.retains_conflict(&decode_stored_value(stored)) => Some(None),
        EXPIRIES if catalog.get_table_name(get_expiring_keyspace(key)).is_none() => Some(None),
        EXPIRIES if stored.get_value_bytes() > 0 => Some(Some(encode_stored_value(&()))),
        _ => None,
    }
}

/// Decoding a `T` drops the copies of earlier formats. `None` if `stored` has none.
fn encode_again<T: Serialize + DeserializeOwned>(stored: &StoredValue) -> Option<StoredValue> {
    Some(encode_stored_value(&decode_stored_value::<T>(stored))).filter(|encoded| encoded != stored)
}
