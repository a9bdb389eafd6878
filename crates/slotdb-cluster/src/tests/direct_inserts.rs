//! When a follower acknowledges a direct insert. The test plays the leader.

use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::codec::{ObjectKind, encode_object};
use slotdb_format::ids::{IntentId, NodeId, Sequence, SlotNumber, WriterId};
use slotdb_format::log::{Entry, SealedBatch};
use slotdb_format::model::{Insert, Intent, Operation, Submission, TableOptions};
use slotdb_format::store::{InboxName, ObjectName};
use slotdb_format::stored::abort_list::AbortList;
use slotdb_format::stored::inbox::get_fold_order;
use slotdb_format::wire::ClientResponse;
use slotdb_format::writer_day::WriterDay;
use slotdb_txn::{KeyProbe, LoadedRecords, Sequencer};

use super::script::{LEADER, OWN_ADDRESS, Peer, Script, create_cursor, encode_lease};
use crate::wire::{PeerMessage, ReservationReply};

const INTENT_ID: IntentId = IntentId { writer_id: WriterId(1), sequence: Sequence(0) };

/// A follower whose state has the direct table `orders`.
fn start_follower() -> Script {
    let mut script = Script::new_follower(&[OWN_ADDRESS]);
    let operation = Operation::CreateTable { name: "orders".into(), options: TableOptions { direct: true } };
    let intent = Intent { id: IntentId { writer_id: WriterId(2), ..INTENT_ID }, settled_below: Sequence(0), operation };
    let (mut sequencer, time) = (Sequencer::new(&script.node.replica.state), script.get_now().wall_clock);
    let submission = Submission { unfolded: Vec::new(), intent };
    assert!(sequencer.sequence_submission(&submission, KeyProbe::default(), &LoadedRecords::default(), time).is_ok());
    let (cursor, (time, entries)) = (create_cursor(), sequencer.take_batch().unwrap());
    script.node.replica.accept_committed(SealedBatch::seal(cursor.epoch.unwrap().id, cursor.head, time, entries));
    script.run_for(100);
    script
}

fn submit_insert(script: &mut Script, value_bytes: usize) {
    script.submit_operation(0, Operation::Insert(Insert::new("orders", 1, vec![0; value_bytes])));
    script.run_for(2);
}

fn send_reply(script: &mut Script, reply: ReservationReply) {
    script.send_from(LEADER, PeerMessage::Reservation { request_number: 1, reply });
    script.run_for(100);
}

fn is_acknowledged(script: &Script) -> bool {
    script.responses.iter().any(|response| matches!(response, ClientResponse::Stored { .. }))
}

/// `abort_list` is written after the insert has arrived. The leader confirms `confirmed_ids`.
fn run_insert(abort_list: AbortList, confirmed_ids: Vec<IntentId>) -> bool {
    let mut script = start_follower();
    submit_insert(&mut script, 1);
    let abort_list = AbortList { revision: 1, ..abort_list };
    script.store_object(ObjectName::AbortList(0), encode_object(ObjectKind::AbortList, &abort_list));
    let name = InboxName::new_reserved(SlotNumber(0), 1, 1);
    send_reply(&mut script, ReservationReply::Granted { name, are_reserved: vec![true] });
    assert_eq!(script.put_names, [ObjectName::Inbox(name)]);
    assert!(!is_acknowledged(&script));
    send_reply(&mut script, ReservationReply::Confirmed(confirmed_ids));
    is_acknowledged(&script)
}

#[test]
fn insert_is_acknowledged_only_if_it_is_confirmed_and_not_in_the_abort_list() {
    assert!(run_insert(AbortList::default(), vec![INTENT_ID]));
    assert!(!run_insert(AbortList::default(), Vec::new()));
    assert!(!run_insert(AbortList { intent_ids: [INTENT_ID].into(), ..AbortList::default() }, vec![INTENT_ID]));
}

#[test]
fn abort_list_covers_the_ids_of_retired_writers() {
    let intent_id = IntentId { writer_id: WriterId::new_dated(WriterDay(5), 1), ..INTENT_ID };
    let is_listed = |day| AbortList { first_writer_day: WriterDay(day), ..AbortList::default() }.contains_id(intent_id);
    assert_eq!([5, 6].map(is_listed), [false, true]);
}

/// Release 0.3.0 counted from 1, and acknowledged the inserts in such objects.
#[test]
fn queued_write_is_folded_after_the_objects_of_earlier_releases() {
    let mut script = Script::new_follower(&["first", "second", OWN_ADDRESS]);
    script.lease_encoder = Some(|now| encode_lease(now, true));
    script.set_peer(LEADER, Peer::Paused);
    script.submit_operation(0, Operation::Insert(Insert::new("orders", 1, vec![0])));
    script.run_for(3000);
    let name =
        script.put_names.iter().find_map(|name| if let ObjectName::Inbox(name) = name { Some(*name) } else { None });
    let old_name = InboxName { node_id: NodeId(u128::MAX >> 1), number: u32::MAX.into() };
    assert!(get_fold_order(old_name) < get_fold_order(name.expect("the write is queued in the inbox")));
}

#[test]
fn insert_takes_the_log_if_it_is_large() {
    let mut script = start_follower();
    submit_insert(&mut script, 100_000);
    assert!(matches!(script.write_messages[..], [PeerMessage::Forward { inbox_name: None, .. }]));
}

#[test]
fn inserts_past_the_inline_budget_take_a_segment() {
    let mut script = start_follower();
    let cursor = script.node.replica.get_cursor();
    let entries = vec![Entry { origin: None, effects: vec![ClusterVersion::V5.to_effect()] }];
    let batch = SealedBatch::seal(cursor.epoch.unwrap().id, cursor.head, script.get_now().wall_clock, entries);
    script.node.replica.accept_committed(batch);
    script.run_for(10);
    for index in 0..400 {
        script.submit_operation(index, Operation::Insert(Insert::new("orders", index as i64, vec![0; 3000])));
    }
    script.run_for(50);
    let count_keys = |message: &PeerMessage| match message {
        PeerMessage::ReserveKeys { key_hashes, .. } => key_hashes.len(),
        _ => 0,
    };
    let reserved_count: usize = script.write_messages.iter().map(count_keys).sum();
    assert!((40..400).contains(&reserved_count), "{reserved_count} keys are reserved");
    assert!(script.put_names.iter().any(|name| matches!(name, ObjectName::Segment(_))));
}

#[test]
fn insert_takes_the_log_without_a_reservation() {
    let name = InboxName::new_reserved(SlotNumber(0), 1, 1);
    for reply in
        [None, Some(ReservationReply::Refused), Some(ReservationReply::Granted { name, are_reserved: vec![false] })]
    {
        let mut script = start_follower();
        submit_insert(&mut script, 1);
        reply.into_iter().for_each(|reply| send_reply(&mut script, reply));
        script.run_for(500);
        assert!(matches!(
            script.write_messages[..],
            [PeerMessage::ReserveKeys { .. }, PeerMessage::Forward { inbox_name: None, .. }]
        ));
        assert_eq!(script.put_names, []);
    }
}
