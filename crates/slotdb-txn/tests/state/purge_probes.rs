//! The probe that precedes and follows a purge.

use futures::executor::block_on;
use slotdb_format::cluster_version::ClusterVersion;
use slotdb_format::ids::Position;
use slotdb_format::log::{Batch, Entry};
use slotdb_format::model::{Operation, Query};
use slotdb_txn::{Checkpoint, State};

use crate::harness::*;

#[test]
fn probe_refuses_every_purge_at_version_4_and_then_the_positions_that_one_has_passed() {
    let is_accepted = |state: &State, position| {
        block_on(state.get_snapshot().execute_query(&Query::PurgeCheck { position }, &[])).is_ok()
    };
    let mut source = TestDatabase::new();
    let position = source.commit(Operation::Purge { position: None });
    let positions = [Position(0), Position(1), position, position.next()];
    assert_eq!(positions.map(|position| is_accepted(&source.state, position)), [true; 4]);

    let mut state = State::new(Checkpoint::empty());
    source.committed.iter().for_each(|batch| state.apply_batch(batch));
    assert_eq!(positions.map(|position| is_accepted(&state, position)), [false; 4]);
    let entries = vec![Entry { origin: None, effects: vec![ClusterVersion::V5.to_effect()] }].into();
    state.apply_batch(&Batch { first_position: position.next(), time: source.time, entries }.into());
    assert_eq!(positions.map(|position| is_accepted(&state, position)), [true, false, false, true]);
}
