//! A malformed record of a reserved keyspace is an error in a batch and in a table.

use std::sync::Arc;

use futures::executor::block_on;
use slotdb_format::block::Record;
use slotdb_format::ids::{EpochId, KeyspaceId, NodeId, Position, SlotNumber};
use slotdb_format::log::{Effect, Entry, LogHead, SealedBatch, StateKey, StoredValue};
use slotdb_format::model::KeyRange;
use slotdb_format::time::Timestamp;
use slotdb_lsm::{BaseReader, ScanRequest};
use slotdb_txn::keyspace::*;
use slotdb_txn::{ValidatingReader, decode_batch};

use crate::harness::UncachedBase;

/// Whether a batch with the record decodes, and whether a scan of a table with it succeeds.
fn check_record(keyspace: KeyspaceId, key_bytes: usize) -> [bool; 2] {
    let key = StateKey { keyspace, key: vec![1; key_bytes].into() };
    let value = StoredValue::Live { value: vec![0xFF].into(), expires_at: None };
    let entry = Entry { origin: None, effects: vec![Effect { key: key.clone(), value: Some(value.clone()) }] };
    let epoch_id = EpochId { claim_slot: SlotNumber(0), node_id: NodeId(1) };
    let batch = SealedBatch::seal(epoch_id, LogHead::default(), Timestamp(1), vec![entry]);
    let base = UncachedBase { records: [(key, Record { version: Position(1), value })].into(), has_hashed_keys: false };
    let request = ScanRequest { keyspace, range: KeyRange::all(), is_reverse: false, limit: 1 };
    let is_scanned = block_on(ValidatingReader(Arc::new(base)).read_block(0, &request, false)).is_ok();
    [decode_batch(batch.encoded).is_ok(), is_scanned]
}

#[test]
fn malformed_value_is_an_error_only_in_a_reserved_keyspace() {
    for keyspace in [CATALOG, WRITERS, IDEMPOTENCY_KEYS, CONFLICTS, RANGE_TOMBSTONES, KEY_HASHING] {
        assert_eq!(check_record(keyspace, 16), [false; 2], "keyspace {keyspace}");
    }
    assert_eq!(check_record(FIRST_USER_KEYSPACE, 16), [true; 2]);
}

#[test]
fn key_without_its_time_or_keyspace_is_an_error() {
    for (keyspace, min_bytes) in [(IDEMPOTENCY_KEY_TIMES, 8), (EXPIRIES, 16)] {
        let results = [min_bytes - 1, min_bytes].map(|key_bytes| check_record(keyspace, key_bytes));
        assert_eq!(results, [[false; 2], [true; 2]], "keyspace {keyspace}");
    }
}

#[test]
fn get_of_a_malformed_writer_record_fails() {
    let key = StateKey { keyspace: WRITERS, key: vec![1; 16].into() };
    let record = Record { version: Position(1), value: StoredValue::Tombstone };
    let base = UncachedBase { records: [(key.clone(), record)].into(), has_hashed_keys: false };
    assert!(block_on(ValidatingReader(Arc::new(base)).get(&key)).is_err());
}
