//! A candidate validates the batches that it recovers from zonal buckets before its claim carries them.

use slotdb_format::codec::MAX_FORMAT_VERSION;
use slotdb_format::ids::{EpochId, KeyspaceId, NodeId, Position, SlotNumber};
use slotdb_format::log::{
    Effect, Entry, EpochHeader, LogHead, SealedBatch, Slot, StateKey, StoredValue, ZonalBucketId, ZonalQuorum,
};
use slotdb_format::store::ObjectName;
use slotdb_format::time::Timestamp;
use slotdb_log::LogError;
use slotdb_txn::keyspace::{CATALOG, WRITERS};

use super::script::Script;

/// Starts a node after a zonal epoch with two batches. The first has the log time 2. The second has `time`, and a
/// malformed value in each of `keyspaces`.
fn run_takeover(time: Timestamp, keyspaces: &[KeyspaceId]) -> Script {
    let (epoch_id, window) = (EpochId { claim_slot: SlotNumber(0), node_id: NodeId(2) }, 4);
    let create_header = |slot_number| EpochHeader { slot_number, epoch_id, window, complete_below: SlotNumber(0) };
    let bucket_ids = [1, 2, 3].map(ZonalBucketId);
    let claim = Slot::Claim {
        role: Default::default(),
        header: create_header(epoch_id.claim_slot),
        start: LogHead::default(),
        leader_address: String::new(),
        format_version: MAX_FORMAT_VERSION,
        predecessor: None,
        zonal: Some(ZonalQuorum { bucket_ids, write_quorum: 3, window }),
        batches: Vec::new(),
    };
    let mut script = Script::new();
    script.store_object(ObjectName::Slot(epoch_id.claim_slot), claim.encode().concat().into());
    let value = Some(StoredValue::Live { value: vec![0xFF].into(), expires_at: None });
    let create_effect = |keyspace: &KeyspaceId| Effect {
        key: StateKey { keyspace: *keyspace, key: vec![1; 16].into() },
        value: value.clone(),
    };
    let mut head = LogHead::default();
    for (slot_number, time, keyspaces) in [(SlotNumber(1), Timestamp(2), &[][..]), (SlotNumber(2), time, keyspaces)] {
        let entries = vec![Entry { origin: None, effects: keyspaces.iter().map(create_effect).collect() }];
        let previous = LogHead { time: Timestamp(0), ..head };
        let batch = SealedBatch::seal_with_zonal_slot(epoch_id, Some(slot_number), previous, time, entries);
        head = batch.get_head();
        let data = Slot::Data { header: create_header(slot_number), batches: vec![batch.encoded] };
        for bucket_id in bucket_ids {
            script.store_object(ObjectName::Zonal { bucket_id, epoch_id, slot_number }, data.encode().concat().into());
        }
    }
    script.run_for(5000);
    script
}

#[track_caller]
fn assert_second_slot_is_damaged(script: &Script) {
    let error = &script.stop_error;
    let is_damaged = |name: &ObjectName| matches!(name, ObjectName::Zonal { slot_number: SlotNumber(2), .. });
    assert!(matches!(error, Some(LogError::Damaged { name, .. }) if is_damaged(name)), "stop_error is {error:?}");
}

#[test]
fn valid_zonal_batches_are_recovered() {
    let script = run_takeover(Timestamp(2), &[]);
    assert_eq!((&script.stop_error, script.node.get_log_head().position), (&None, Position(2)));
}

#[test]
fn zonal_batch_with_a_malformed_reserved_record_is_damaged() {
    for keyspace in [CATALOG, WRITERS] {
        assert_second_slot_is_damaged(&run_takeover(Timestamp(2), &[keyspace]));
    }
}

#[test]
fn zonal_batch_with_a_decreasing_time_is_damaged() {
    assert_second_slot_is_damaged(&run_takeover(Timestamp(1), &[]));
}
