//! How a follower closes the gaps of its stream. Batch N has position N and is in slot N.

use slotdb_format::ids::SlotNumber;
use slotdb_format::log::{Entry, EpochHeader, SealedBatch, Slot};
use slotdb_format::store::ObjectName;

use super::script::{LEADER, OTHER, OWN_ADDRESS, Script, create_cursor};
use crate::wire::PeerMessage;

const BATCH_COUNT: usize = 40;

/// A follower of rank 2 at position 0, and the batches that its leader has committed.
fn create_follower() -> (Script, Vec<SealedBatch>) {
    let (script, cursor) = (Script::new_follower(&[OTHER, "second", OWN_ADDRESS]), create_cursor());
    let (epoch_id, time, mut head) = (cursor.epoch.unwrap().id, script.get_now().wall_clock, cursor.head);
    let batches = (0..BATCH_COUNT).map(|_| {
        let batch = SealedBatch::seal(epoch_id, head, time, vec![Entry { origin: None, effects: Vec::new() }]);
        head = batch.get_head();
        batch
    });
    (script, batches.collect())
}

fn store_batches(script: &mut Script, batches: &[SealedBatch]) {
    let cursor = create_cursor();
    for batch in batches {
        let (slot_number, epoch_id) = (SlotNumber(batch.get_head().position.0), cursor.epoch.unwrap().id);
        let header = EpochHeader { slot_number, epoch_id, window: cursor.window, complete_below: slot_number };
        let slot = Slot::Data { header, batches: vec![batch.encoded.clone()] };
        script.store_object(ObjectName::Slot(slot_number), slot.encode().concat().into());
    }
}

fn stream_batches<'a>(script: &mut Script, batches: impl IntoIterator<Item = &'a SealedBatch>) {
    for batch in batches {
        let message = PeerMessage::Committed { batch: batch.clone(), cursor: None, next_slot: SlotNumber(0) };
        script.send_from(LEADER, message);
    }
}

fn get_position(script: &Script) -> usize {
    script.node.replica.state.get_position().0 as usize
}

#[test]
fn one_round_closes_every_gap() {
    let (mut script, batches) = create_follower();
    store_batches(&mut script, &batches);
    stream_batches(&mut script, batches.iter().skip(1).step_by(2));
    script.run_for(1);
    while script.node.replica.reader.is_reading() {
        script.run_for(1);
    }
    script.run_for(1);
    assert_eq!(get_position(&script), BATCH_COUNT);
}

#[test]
fn batches_that_arrive_late_close_a_gap_without_the_bucket() {
    let (mut script, batches) = create_follower();
    let (earlier, later) = batches.split_at(BATCH_COUNT / 2);
    stream_batches(&mut script, later.iter().chain(earlier));
    script.run_for(1);
    assert_eq!((get_position(&script), script.node.replica.reader.is_reading()), (BATCH_COUNT, false));
}
