//! The probe that precedes and follows a purge.

use slotdb_format::ids::Position;
use slotdb_format::log::Entry;
use slotdb_format::model::{Operation, Query};
use slotdb_txn::keyspace::KEY_HASHING;

use crate::harness::*;

#[test]
fn probe_refuses_the_positions_that_only_a_purge_of_the_older_release_has_passed() {
    let is_accepted =
        |database: &TestDatabase, position| database.execute_query(&Query::PurgeCheck { position }).is_ok();
    let mut source = TestDatabase::new();
    let position = source.commit(Operation::Purge { position: None });
    assert!(is_accepted(&source, position));

    let (_, entry) = source.committed.last().unwrap().iter_entries().last().unwrap();
    let effects = entry.effects.into_iter().filter(|effect| effect.key.keyspace != KEY_HASHING).collect();
    let mut database = TestDatabase::new();
    database.commit_entry(Entry { origin: None, effects });
    let positions = [Position(0), Position(1), position, position.next()];
    assert_eq!(positions.map(|position| is_accepted(&database, position)), [true, false, false, true]);
}
