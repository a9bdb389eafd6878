//! The age of a memory layer counts from its first batch, which may be older than the process.

use slotdb_format::log::SealedBatch;
use slotdb_txn::Sequencer;

use super::script::{Script, create_cursor};

#[test]
fn restarted_node_seals_a_layer_once_its_first_batch_has_the_layer_age() {
    let (mut script, cursor) = (Script::new(), create_cursor());
    let mut sequencer = Sequencer::new(&script.node.replica.state);
    sequencer.append_tick(script.get_now().wall_clock.add_offset_ms(-4000));
    let (time, entries) = sequencer.take_batch().unwrap();
    script.node.replica.accept_committed(SealedBatch::seal(cursor.epoch.unwrap().id, cursor.head, time, entries));
    script.node.replica.mark_current(script.get_now().instant);
    script.run_for(500);
    assert!(!script.node.replica.needs_checkpoint());
    script.run_for(1000);
    assert!(script.node.replica.needs_checkpoint());
}
