//! Writer records and idempotency keys.

use slotdb_format::model::*;
use slotdb_txn::{IntentStatus, LoadedRecords};

use crate::harness::*;

fn create_increment() -> Operation {
    write_rows([mutate_seat(1, MutationKind::Increment { path: "n".into(), delta: 1, floor: None, ceiling: None })])
}

fn create_keyed_hold(key: &str, seat: i64) -> Operation {
    let mutations = vec![create_seat(seat, "1", None)];
    Operation::Transaction(Transaction { checks: Vec::new(), mutations, idempotency_key: Some(key.into()) })
}

#[test]
fn a_retry_applies_once_while_in_flight_after_eviction_and_after_failover() {
    let mut database = TestDatabase::new();
    let intent = create_intent(1, 5, 0, create_increment());
    database.sequence(Vec::new(), &intent);
    database.sequence(Vec::new(), &intent);
    database.commit_all();
    let status = database.get_status(intent.id);
    database.time.0 += 3_600_000;
    database.sequencer.append_tick(database.time);
    database.commit_all();
    database.flush_to_checkpoint();
    assert!(database.state.get_intent_status(intent.id, &LoadedRecords::default()).is_err(), "the record is evicted");
    database.sequence(Vec::new(), &intent);
    database.commit_all();
    database.replace_leader();
    database.sequence(Vec::new(), &intent);
    database.sequence(Vec::new(), &create_intent(1, 4, 0, create_increment()));
    database.commit_all();
    assert_eq!(database.get_status(intent.id), status);
    assert_eq!(database.get_text("seats", 1).unwrap(), r#"{"n":2}"#);
}

#[test]
fn a_settled_or_aborted_id_is_never_applied() {
    let mut database = TestDatabase::new();
    database.sequence(Vec::new(), &create_intent(1, 3, 3, write_rows([])));
    database.sequence(Vec::new(), &create_intent(1, 4, 0, Operation::Abort));
    let (settled, aborted) = (create_intent(1, 2, 0, create_increment()), create_intent(1, 4, 0, create_increment()));
    database.sequence(Vec::new(), &settled);
    database.sequence(Vec::new(), &aborted);
    database.commit_all();
    assert_eq!(database.get_row("seats", 1), None);
    assert_eq!(database.get_status(settled.id), IntentStatus::Settled);
    assert_eq!(database.get_verdict(aborted.id).outcome, Outcome::Aborted);
}

#[test]
fn a_warmed_writer_needs_no_load() {
    let mut database = TestDatabase::new();
    database.flush_to_checkpoint();
    database.sequence(Vec::new(), &create_intent(1, 1, 0, write_rows([])));
    database.commit_all();
    database.replace_leader();
    let next_id = create_intent(1, 2, 0, Operation::Abort).id;
    assert!(database.state.get_intent_status(next_id, &LoadedRecords::default()).is_err());
    database.run_with_loads(|this, loaded| this.state.warm_writer_records(loaded));
    assert_eq!(database.state.get_intent_status(next_id, &LoadedRecords::default()).unwrap(), IntentStatus::NotApplied);
}

#[test]
fn an_idempotency_key_keeps_a_rejection_and_refuses_another_payload() {
    let mut database = TestDatabase::new();
    database.commit(write_rows([create_seat(1, "1", None)]));
    let first = database.execute(create_keyed_hold("key", 1));
    assert_eq!(database.execute(create_keyed_hold("key", 1)), first);
    let failed_check = FailedCheck { row: None, ..expect_rejection(first.clone()) };
    let first = Verdict { outcome: Outcome::Rejected(Box::new(failed_check)), ..first };
    database.commit(write_rows([mutate_seat(1, MutationKind::Delete)]));
    database.flush_to_checkpoint();
    assert_eq!(database.execute(create_keyed_hold("key", 1)), first);
    assert_eq!(database.execute(Operation::ResolveKey("key".into())), first);
    assert_invalid(database.execute(create_keyed_hold("key", 2)), "with a different transaction");
    assert_eq!(database.scan_keys("seats", None, KeyRange::all()), []);
}

#[test]
fn a_keyed_insert_has_the_rules_of_an_insert_and_keeps_its_first_verdict() {
    let mut database = TestDatabase::new();
    let create_keyed = |table: &str, text: &str, key: &str| create_insert(table, 1, text).into_transaction(key.into());
    let create_keyed_insert = |table, text, key| Operation::KeyedInsert(create_keyed(table, text, key));
    let delete_row =
        |table: &str| write_rows([Mutation { table: table.into(), ..mutate_seat(1, MutationKind::Delete) }]);

    let first = database.execute(create_keyed_insert("orders", "1", "first"));
    database.commit(create_keyed_insert("orders", "1", "identical"));
    let different = database.execute(create_keyed_insert("orders", "2", "different"));
    assert_eq!(database.execute(create_keyed_insert("orders", "2", "different")), different);
    assert_eq!(
        (expect_rejection(different).reason, database.state.get_conflict_count()),
        (FailureReason::RowExists, 1)
    );
    database.commit(delete_row("orders"));
    database.flush_to_checkpoint();
    assert_eq!(database.execute(create_keyed_insert("orders", "1", "first")), first);
    expect_rejection(database.execute(create_keyed_insert("orders", "1", "late")));
    assert_invalid(database.execute(create_keyed_insert("orders", "3", "first")), "with a different transaction");
    assert_eq!((database.get_text("orders", 1), database.state.get_conflict_count()), (None, 2));

    // Before cluster version 6, the same request was a `create`. An ordinary table has no tombstone to stop its repeat.
    let first = database.execute(Operation::Transaction(create_keyed("seats", "1", "before the raise")));
    database.commit(delete_row("seats"));
    assert_eq!(database.execute(create_keyed_insert("seats", "1", "before the raise")), first);
    assert_eq!(database.get_text("seats", 1), None);

    let unkeyed = Transaction { idempotency_key: None, ..create_keyed("seats", "1", "") };
    assert!(Operation::KeyedInsert(unkeyed).validate().is_err());
}

#[test]
fn resolving_an_unused_key_aborts_it() {
    let mut database = TestDatabase::new();
    let verdict = database.execute(Operation::ResolveKey("key".into()));
    assert_eq!(verdict.outcome, Outcome::Aborted);
    assert_eq!(database.execute(create_keyed_hold("key", 1)), verdict);
}

#[test]
fn idempotency_keys_are_kept_until_their_retention_ends() {
    let mut database = TestDatabase::new();
    let first = database.execute(create_keyed_hold("old", 1));
    database.time.0 += 1_000_000;
    database.finish_background_work();
    assert_eq!(database.execute(create_keyed_hold("old", 1)), first);
    let recent = database.execute(create_keyed_hold("recent", 2));
    database.flush_to_checkpoint();
    database.commit(Operation::SetRetention { history_ms: Some(7), idempotency_key_ms: None });
    database.commit(Operation::SetRetention { history_ms: None, idempotency_key_ms: Some(100) });
    assert_eq!(database.state.get_catalog().get_history_retention_ms(), Some(7));
    database.time.0 += 99;
    database.finish_background_work();
    database.commit(create_keyed_hold("old", 3));
    assert_eq!(database.execute(create_keyed_hold("recent", 2)), recent);
}
