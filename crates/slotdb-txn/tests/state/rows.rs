//! Tables, row checks, basic mutations and inserts.

use slotdb_format::ids::Position;
use slotdb_format::limits::{MAX_INTENT_BYTES, MAX_VALUE_BYTES};
use slotdb_format::model::*;
use slotdb_txn::{DirectAdmission, KeyProbe, LoadedRecords};

use crate::harness::*;

#[test]
fn a_hold_is_rejected_by_an_uncommitted_hold_and_writes_nothing() {
    let mut database = TestDatabase::new();
    database.submit(write_rows([create_seat(2, "\"first\"", None)]));
    let verdict = database.execute(write_rows([create_seat(1, "1", None), create_seat(2, "1", None)]));
    let (table, key, row) = ("seats".into(), 2.into(), database.get_row("seats", 2));
    assert_eq!(expect_rejection(verdict), FailedCheck { table, key, reason: FailureReason::RowExists, row });
    assert_eq!(database.get_row("seats", 1), None);
}

#[test]
fn version_zero_never_matches() {
    let mut database = TestDatabase::new();
    let version = database.commit(write_rows([put_seat(1, "1")]));
    database.commit(create_transaction(vec![check_seat(1, Condition::Version(version))], []));
    for key in [1, 2] {
        let verdict = database.execute(create_transaction(vec![check_seat(key, Condition::Version(Position(0)))], []));
        assert_eq!(expect_rejection(verdict).reason, FailureReason::VersionMismatch);
    }
}

#[test]
fn intents_that_do_not_fit_the_catalog_are_invalid() {
    let mut database = TestDatabase::new();
    let create_seats = |direct| Operation::CreateTable { name: "seats".into(), options: TableOptions { direct } };
    database.commit(create_seats(false));
    assert_invalid(database.execute(create_seats(true)), "exists with direct = false");
    assert_invalid(database.execute(Operation::Insert(create_insert("missing", 1, "1"))), "\"missing\" does not exist");
}

#[test]
fn a_transaction_on_uncached_rows_needs_one_load() {
    let mut database = TestDatabase::new();
    database.commit(write_rows((0..50).map(|key| put_seat(key, "1"))));
    database.flush_to_checkpoint();
    database.replace_leader();
    let checks = (0..50).map(|key| check_seat(key, Condition::Exists)).collect();
    database.commit(create_transaction(checks, (50..100).map(|key| create_seat(key, "1", None))));
    assert_eq!(database.load_count, 1);
}

#[test]
fn records_loaded_from_an_older_checkpoint_are_ignored() {
    let mut database = TestDatabase::new();
    database.flush_to_checkpoint();
    let intent = create_intent(1, 1, 0, write_rows([create_seat(1, "\"late\"", None)]));
    let (submission, time) = (Submission { unfolded: Vec::new(), intent }, database.time);
    let request =
        database.sequencer.sequence_submission(&submission, KeyProbe::default(), &LoadedRecords::default(), time);
    let outdated = futures::executor::block_on(request.unwrap_err().execute()).unwrap();
    database.commit(write_rows([create_seat(1, "\"first\"", None)]));
    database.flush_to_checkpoint();
    assert!(database.sequencer.sequence_submission(&submission, KeyProbe::default(), &outdated, time).is_err());
}

#[test]
fn a_losing_direct_insert_is_listed_and_never_revives_a_row() {
    let mut database = TestDatabase::new();
    let (first, second) = (create_insert("orders", 1, "1"), create_insert("orders", 1, "2"));
    let version = database.commit(Operation::Insert(first.clone()));
    database.commit(Operation::Insert(first.clone()));
    assert_eq!(database.get_row("orders", 1).unwrap().version, version);
    expect_rejection(database.execute(Operation::Insert(second.clone())));
    database.commit(write_rows([Mutation { table: "orders".into(), key: 1.into(), kind: MutationKind::Delete }]));
    database.flush_to_checkpoint();
    assert_eq!(expect_rejection(database.execute(Operation::Insert(first.clone()))).row, None);
    let result = database.execute_query(&Query::Conflicts { after: Position(0), limit: 10 });
    let Ok(QueryResult::Conflicts(conflicts)) = result else { panic!("unexpected result {result:?}") };
    assert_eq!(conflicts.into_iter().map(|conflict| conflict.insert).collect::<Vec<_>>(), [second, first]);
    assert_eq!(database.state.get_conflict_count(), 2);
}

#[test]
fn the_direct_path_admits_only_new_keys_of_direct_tables() {
    let mut database = TestDatabase::new();
    database.commit(Operation::Insert(create_insert("orders", 1, "1")));
    database.flush_to_checkpoint();
    let mut admit_insert = |table, key: i64| {
        database.run_with_loads(|this, loaded| this.state.admit_direct_insert(&create_insert(table, key, "1"), loaded))
    };
    assert!(matches!(admit_insert("orders", 2), DirectAdmission::Allowed(_)));
    assert_eq!(admit_insert("orders", 1), DirectAdmission::NeedsVerdict);
    assert_eq!(admit_insert("missing", 1), DirectAdmission::NeedsVerdict);
    assert!(matches!(admit_insert("seats", 1), DirectAdmission::Invalid(_)));
}

#[test]
fn unfolded_inserts_are_logged_before_a_rejected_transaction_with_one_load() {
    let mut database = TestDatabase::new();
    database.flush_to_checkpoint();
    let create_unfolded =
        |key: u32| create_intent(1, key.into(), 0, Operation::Insert(create_insert("orders", key, "1")));
    let check = Check::Row { table: "orders".into(), key: 9.into(), condition: Condition::Absent };
    let intent = create_intent(1, 10, 0, create_transaction(vec![check], []));
    database.sequence((0..10).map(create_unfolded).collect(), &intent);
    database.commit_all();
    assert_eq!((database.load_count, database.scan_keys("orders", None, KeyRange::all()).len()), (1, 10));
    let verdict = database.get_verdict(intent.id);
    assert_eq!(expect_rejection(verdict).reason, FailureReason::RowExists);
}

#[test]
fn small_intents_cannot_produce_an_unbounded_batch() {
    let mut database = TestDatabase::new();
    let large_text = format!("{:?}", "x".repeat(MAX_VALUE_BYTES - 2));
    (0..9).for_each(|key| _ = database.commit(write_rows([put_seat(key, &large_text)])));
    let extend_seats = (0..9).map(|key| mutate_seat(key, MutationKind::SetExpiry { ttl_ms: Some(5) }));
    assert_invalid(database.execute(write_rows(extend_seats)), "bytes of rows; the limit is");

    let create_duplicate = |sequence| create_intent(1, sequence, 0, Operation::Insert(create_insert("seats", 0, "2")));
    database.sequence((0..100).map(create_duplicate).collect(), &create_duplicate(100));
    assert!(database.sequencer.get_open_bytes() < 101 * 64, "a rejection does not carry the large row");

    let create_large =
        |key: u32| create_intent(2, key.into(), 0, Operation::Insert(create_insert("orders", key, &large_text)));
    let submission = Submission { unfolded: (0..15).map(create_large).collect(), intent: create_large(15) };
    let result = database.sequencer.sequence_submission(
        &submission,
        KeyProbe::default(),
        &LoadedRecords::default(),
        database.time,
    );
    assert!(result.is_err() && database.sequencer.get_open_bytes() < 2 * MAX_INTENT_BYTES);
}
