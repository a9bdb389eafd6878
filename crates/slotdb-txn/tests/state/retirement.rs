//! A retired writer has no record, and none of its intents is applied again.

use slotdb_format::ids::{IntentId, Sequence, WriterId};
use slotdb_format::model::{Intent, Operation, Transaction};
use slotdb_format::writer_day::WriterDay;
use slotdb_txn::{IntentStatus, keyspace};

use crate::harness::*;

fn create_dated_intent(day: u16, random: u128) -> Intent {
    let id = IntentId { writer_id: WriterId::new_dated(WriterDay(day), random), sequence: Sequence(0) };
    Intent { id, settled_below: Sequence(0), operation: Operation::Transaction(Transaction::default()) }
}

#[test]
fn a_retirement_deletes_the_records_of_earlier_days_and_their_resends_are_ignored() {
    let mut database = TestDatabase::new();
    let count_records = |database: &TestDatabase| {
        database.base.records.keys().filter(|key| key.keyspace == keyspace::WRITERS && !key.key.is_empty()).count()
    };
    let intents = Vec::from_iter((0..30).map(|number| create_dated_intent(number % 3, number.into())));
    intents[..15].iter().for_each(|intent| database.sequence(Vec::new(), intent));
    database.commit_all();
    database.flush_to_checkpoint();
    // The harness's own writer is undated.
    assert_eq!(count_records(&database), 15 + 1);
    intents[15..].iter().for_each(|intent| database.sequence(Vec::new(), intent));
    database.commit(Operation::RetireWriters { first_day: WriterDay(2) });
    let position = database.commit(Operation::RetireWriters { first_day: WriterDay(1) });
    database.flush_to_checkpoint();
    assert_eq!(count_records(&database), 10 + 1);

    database.reopen_checkpoint();
    for intent in intents.iter().chain([&create_dated_intent(1, 1000)]) {
        let status = database.get_status(intent.id);
        assert_eq!(status == IntentStatus::Retired, intent.id.writer_id.is_dated_before(WriterDay(2)), "{status:?}");
        database.sequence(Vec::new(), intent);
    }
    database.commit_all();
    assert_eq!(database.state.get_position(), position);
}
