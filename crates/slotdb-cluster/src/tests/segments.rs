//! Where a node stores the values of a large write.

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::{KeyspaceId, NodeId};
use slotdb_format::log::{Effect, EntriesBuilder, Entry, LoggedValue, SealedBatch, StateKey, StoredValue};
use slotdb_format::model::{Insert, Operation};
use slotdb_format::segment::{SegmentName, ValueLocation, ValueReference};
use slotdb_format::store::ObjectName;

use super::script::{LEADER, OTHER, OWN_ADDRESS, Peer, Script, create_cursor};
use crate::wire::PeerMessage;

const FOLLOWERS: &[&str] = &[OTHER, OWN_ADDRESS];

/// Its value exceeds the burst of the inline budget.
fn create_large_insert() -> Operation {
    let value = vec![7; 900_000].into();
    Operation::Insert(Insert { table: "orders".into(), table_id: None, key: 1.into(), value })
}

fn start_follower() -> Script {
    let (mut script, cursor) = (Script::new_follower(FOLLOWERS), create_cursor());
    let entries = vec![Entry { origin: None, effects: vec![ClusterVersion::V5.to_effect()] }];
    let batch = SealedBatch::seal(cursor.epoch.unwrap().id, cursor.head, script.get_now().wall_clock, entries);
    script.node.replica.accept_committed(batch);
    script.run_for(10);
    script
}

/// The node hears of `LEADER` only from `OTHER`.
fn start_without_leader() -> Script {
    let mut script = start_follower();
    script.set_peer(LEADER, Peer::Paused);
    script.set_peer(OTHER, Peer::LeaderResponsive);
    script.run_for(3000);
    script.put_names.clear();
    script
}

/// The PUTs of segments, and those of inbox objects.
fn count_puts(script: &Script) -> (usize, usize) {
    let count = |is_counted: fn(&&ObjectName) -> bool| script.put_names.iter().filter(is_counted).count();
    (count(|name| matches!(name, ObjectName::Segment(_))), count(|name| matches!(name, ObjectName::Inbox(_))))
}

#[test]
fn node_that_catches_up_seals_layers_by_the_size_of_their_referenced_values() {
    let mut script = start_follower();
    let (epoch_id, time) = (create_cursor().epoch.unwrap().id, script.get_now().wall_clock);
    let mut head = script.node.get_log_head();
    let mut batches = Vec::from_iter((0..128).map(|number| {
        let location = ValueLocation { byte_count: 16 << 20, ..ValueLocation::default() };
        let reference = ValueReference { segment: SegmentName::new(time, NodeId(1), number), location };
        let value = Some(StoredValue::Live { value: LoggedValue::Reference(reference.into()), expires_at: None });
        let key = StateKey { keyspace: KeyspaceId(100), key: number.to_string().into() };
        let mut builder = EntriesBuilder::default();
        builder.append(&Entry { origin: None, effects: vec![Effect { key, value }] });
        let batch = SealedBatch::seal(epoch_id, head, time, builder.finish());
        head = batch.get_head();
        batch
    }));
    script.node.replica.is_suspended = true;
    batches.drain(..).for_each(|batch| script.node.replica.accept_committed(batch));
    script.node.replica.is_suspended = false;
    script.run_for(10);
    assert_eq!(script.node.get_log_head(), head);
    let layers = script.node.replica.state.get_sealed_layers();
    let sizes_mib = Vec::from_iter(layers.iter().map(|layer| layer.get_referenced_bytes() >> 20));
    assert!(sizes_mib.len() >= 7 && sizes_mib.iter().all(|size_mib| *size_mib <= 272), "{sizes_mib:?}");
}

#[test]
fn node_with_a_leader_writes_a_large_value_only_to_a_segment() {
    let mut script = start_follower();
    script.submit_operation(0, create_large_insert());
    script.run_for(1000);
    assert_eq!(count_puts(&script), (1, 0));
}

#[test]
fn node_without_a_leader_writes_a_large_value_only_to_the_inbox() {
    let mut script = start_without_leader();
    script.submit_operation(0, create_large_insert());
    script.run_for(1000);
    assert_eq!(count_puts(&script), (0, 1));
}

#[test]
fn value_that_has_not_reached_the_inbox_goes_to_a_segment_when_the_leader_returns() {
    let mut script = start_without_leader();
    script.is_store_failing = true;
    script.submit_operation(0, create_large_insert());
    script.run_for(10);
    script.set_peer(LEADER, Peer::Leading { followers: FOLLOWERS });
    script.run_for(1000);
    assert_ne!(count_puts(&script).0, 0);
    script.is_store_failing = false;
    script.run_for(3000);
    let is_forward = |message: &PeerMessage| matches!(message, PeerMessage::Forward { inbox_name: None, .. });
    assert!(script.write_messages.iter().any(is_forward));
}
