//! What rejections store and show, the limits on retained verdicts, and records of format 1.

use bytes::Bytes;
use futures::executor::block_on;
use slotdb_format::block::Record;
use slotdb_format::codec::encode_value;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::limits::{MAX_RETAINED_FAILURE_BYTES, MAX_VALUE_BYTES, VERDICT_RETENTION_MS};
use slotdb_format::log::{Effect, Entry, StateKey, StoredValue};
use slotdb_format::model::*;
use slotdb_txn::IntentStatus;
use slotdb_txn::keyspace::{IDEMPOTENCY_KEYS, WRITERS};

use crate::harness::*;

fn add_key(key: &str, checks: Vec<Check>, mutations: Vec<Mutation>) -> Operation {
    Operation::Transaction(Transaction { checks, mutations, idempotency_key: Some(key.into()) })
}

fn create_text(byte_count: usize) -> String {
    format!("\"{}\"", "x".repeat(byte_count - 2))
}

fn get_largest_value_bytes(database: &TestDatabase, keyspace: KeyspaceId) -> usize {
    let records = database.base.records.iter().filter(|(key, _)| key.keyspace == keyspace);
    records.map(|(_, record)| record.value.get_value_bytes()).max().unwrap()
}

/// Writes a checkpoint `delay_ms` later, and continues on a node that has opened it.
fn restart_after(database: &mut TestDatabase, delay_ms: u64) {
    database.time.0 += delay_ms;
    database.sequencer.append_tick(database.time);
    database.commit_all();
    database.flush_to_checkpoint();
    database.replace_leader();
}

#[test]
fn a_rejection_shows_its_row_and_stores_no_copy() {
    let mut database = TestDatabase::new();
    database.commit(write_rows([put_seat(1, &create_text(MAX_VALUE_BYTES))]));
    let row = database.get_row("seats", 1);
    for index in 0..10 {
        let verdict = database.execute(add_key(&index.to_string(), Vec::new(), vec![create_seat(1, "1", None)]));
        assert_eq!(expect_rejection(verdict).row, row);
        assert!(database.committed.last().unwrap().entries.as_encoded().len() < 128);
        database.flush_to_checkpoint();
    }
    assert!(get_largest_value_bytes(&database, IDEMPOTENCY_KEYS) < 64);
    assert!(get_largest_value_bytes(&database, WRITERS) < 512);
}

#[test]
fn a_live_rejection_shows_a_row_that_its_batch_replaces_and_a_resolve_does_not() {
    let mut database = TestDatabase::new();
    database.commit(write_rows([put_seat(1, "1")]));
    let row = database.get_row("seats", 1);
    let intent_id = database.submit(write_rows([create_seat(1, "2", None)]));
    database.submit(write_rows([put_seat(1, "3")]));
    database.commit_all();
    let IntentStatus::Decided(stored) = database.get_status(intent_id) else { panic!("the intent has no verdict") };
    let snapshot = database.state.get_snapshot_at(stored.position).unwrap();
    assert_eq!(expect_rejection(block_on(snapshot.complete_verdict(&stored)).unwrap()).row, row);
    assert_eq!(expect_rejection(database.get_verdict(intent_id)).row, None);
}

#[test]
fn a_purge_does_not_turn_an_absent_row_into_an_exhausted_pool() {
    let mut database = TestDatabase::new();
    let (pool, ranges, value) = ("orders".into(), vec![KeyRange::all()], Value::from(serde_json::json!(1)));
    let allocation = Allocation { pool, ranges, count: 1, is_adjacent: false, value, ttl_ms: None };
    let operations = [
        add_key("absent", Vec::new(), vec![mutate_seat(1, MutationKind::SetExpiry { ttl_ms: None })]),
        add_key("exhausted", Vec::new(), vec![mutate_seat(Key::default(), MutationKind::Allocate(allocation.into()))]),
    ];
    let execute_all = |database: &mut TestDatabase| {
        let rejections = operations.clone().map(|operation| expect_rejection(database.execute(operation)));
        assert_eq!(rejections.each_ref().map(|rejection| rejection.is_exhausted()), [false, true]);
        rejections.map(|rejection| rejection.key)
    };
    assert_eq!(execute_all(&mut database), [Key::from(1), Key::default()]);
    database.commit(Operation::Purge { position: None });
    (0..3).for_each(|_| restart_after(&mut database, 1000));
    assert_eq!(execute_all(&mut database), [Key::from(""), Key::default()]);
}

#[test]
fn a_retry_does_not_show_an_expired_row() {
    let mut database = TestDatabase::new();
    database.commit(write_rows([create_seat(1, "1", Some(100))]));
    let hold = add_key("key", Vec::new(), vec![create_seat(1, "2", None)]);
    assert!(expect_rejection(database.execute(hold.clone())).row.is_some());
    database.time.0 += 100;
    let failed_check = expect_rejection(database.execute(hold));
    assert_eq!((failed_check.reason, failed_check.row), (FailureReason::RowExists, None));
}

#[test]
fn a_rejection_does_not_show_the_mutations_of_its_own_transaction() {
    let mut database = TestDatabase::new();
    let mutations = || write_rows([put_seat(1, "2"), create_seat(1, "3", None)]);
    assert_eq!(expect_rejection(database.execute(mutations())).row, None);
    database.commit(write_rows([put_seat(1, "1")]));
    assert_eq!(expect_rejection(database.execute(mutations())).row, database.get_row("seats", 1));
}

#[test]
fn rejections_count_as_memory() {
    let mut database = TestDatabase::new();
    let previous_bytes = database.state.get_memory_bytes();
    expect_rejection(database.execute(create_transaction(vec![check_seat("k".repeat(2000), Condition::Exists)], [])));
    assert!(database.state.get_memory_bytes() > previous_bytes + 2000);
}

#[test]
fn an_ended_writer_keeps_only_its_exact_applied_set() {
    let mut database = TestDatabase::new();
    let create_write = |sequence: u64| {
        let insert = create_insert("orders", sequence as i64, "1");
        create_intent(u128::MAX, sequence, 0, Operation::Insert(insert))
    };
    (0..1000).filter(|sequence| *sequence != 500).for_each(|sequence| {
        database.sequence(Vec::new(), &create_write(sequence));
    });
    restart_after(&mut database, 0);
    restart_after(&mut database, VERDICT_RETENTION_MS - 1);
    assert_eq!(database.get_verdict(create_write(7).id).outcome, Outcome::Committed);
    restart_after(&mut database, VERDICT_RETENTION_MS / 24);
    assert!(get_largest_value_bytes(&database, WRITERS) < 32);

    let position = database.state.get_position();
    (0..=1000).for_each(|sequence| database.sequence(Vec::new(), &create_write(sequence)));
    restart_after(&mut database, 0);
    assert_eq!(database.state.get_position(), position + 3, "two new inserts and a tick");
    for sequence in 0..=1000 {
        let status = database.get_status(create_write(sequence).id);
        assert_eq!(status == IntentStatus::Discarded, ![500, 1000].contains(&sequence), "{sequence}: {status:?}");
    }
    assert!(database.get_row("orders", 500).is_some());
}

#[test]
fn a_writer_record_has_a_size_limit() {
    let mut database = TestDatabase::new();
    let committed = create_intent(1, 0, 0, write_rows([]));
    database.sequence(Vec::new(), &committed);
    let operation = create_transaction(vec![check_seat("k".repeat(2000), Condition::Exists)], []);
    let create_rejected = |sequence| create_intent(1, sequence, 0, operation.clone());
    let last_sequence = (MAX_RETAINED_FAILURE_BYTES / 2000 + 1000) as u64;
    (1..=last_sequence).for_each(|sequence| database.sequence(Vec::new(), &create_rejected(sequence)));
    restart_after(&mut database, 0);
    assert!(get_largest_value_bytes(&database, WRITERS) <= MAX_RETAINED_FAILURE_BYTES);
    assert_eq!(database.get_verdict(committed.id).outcome, Outcome::Committed);
    assert_eq!(database.get_status(create_rejected(1).id), IntentStatus::Discarded);
    expect_rejection(database.get_verdict(create_rejected(last_sequence).id));
}

/// `Rejected` on row 1 of `seats` with `RowExists`, and a copy of that row with version 3.
fn encode_format_1_rejection() -> Vec<u8> {
    let (key, text) = (Key::from(1), create_text(10_000));
    encode_value(&(1u8, "seats", &key, 0u8, Some((&key, 0u8, Bytes::from(text), 3u64, None::<u64>))))
}

fn create_bytes_value(parts: &[&[u8]]) -> StoredValue {
    StoredValue::Live { value: parts.concat().into(), expires_at: None }
}

#[test]
fn row_copies_of_format_1_are_never_returned_and_leave_the_state() {
    let mut database = TestDatabase::new();
    database.commit(write_rows([put_seat(1, "1")]));
    database.commit(write_rows([mutate_seat(1, MutationKind::Delete)]));
    let rejection = encode_format_1_rejection();
    let create_key = |keyspace, key: &[u8]| StateKey { keyspace, key: Bytes::copy_from_slice(key) };
    let key_record = create_bytes_value(&[&[0], &rejection]);
    // `settled_below` 0 and one verdict, of sequence 2 at position 4.
    let writer_record = create_bytes_value(&[&[0, 1, 2, 4], &rejection]);
    for (key, value) in [
        (create_key(IDEMPOTENCY_KEYS, b"checkpointed"), key_record.clone()),
        (create_key(WRITERS, &9u128.to_be_bytes()), writer_record),
    ] {
        database.base.records.insert(key, Record { version: Position(4), value });
    }
    database.flush_to_checkpoint();
    // A checkpoint of format 1 has no progress record.
    database.base.records.remove(&create_key(WRITERS, b"")).unwrap();
    database.reopen_checkpoint();
    let effects = vec![Effect { key: create_key(IDEMPOTENCY_KEYS, b"logged"), value: Some(key_record) }];
    database.commit_entry(Entry { origin: None, effects });

    for is_swept in [false, true] {
        assert_eq!(get_largest_value_bytes(&database, IDEMPOTENCY_KEYS) < 64, is_swept);
        assert_eq!(get_largest_value_bytes(&database, WRITERS) < 256, is_swept);
        let verdicts = [
            (database.get_verdict(create_intent(9, 2, 0, Operation::Abort).id), 4),
            (database.execute(Operation::ResolveKey("checkpointed".into())), 4),
            (database.execute(Operation::ResolveKey("logged".into())), 5),
        ];
        for (verdict, position) in verdicts {
            assert_eq!(verdict.position, Position(position));
            let (table, reason) = ("seats".into(), FailureReason::RowExists);
            assert_eq!(expect_rejection(verdict), FailedCheck { table, key: 1.into(), reason, row: None });
        }
        restart_after(&mut database, 0);
    }
}

#[test]
fn payload_hashes_equal_those_of_format_1() {
    let comparisons = [
        Comparison::Equal,
        Comparison::NotEqual,
        Comparison::Less,
        Comparison::LessOrEqual,
        Comparison::Greater,
        Comparison::GreaterOrEqual,
    ];
    let fields = comparisons.map(|comparison| Condition::Field { path: "a.b".into(), comparison, operand: "7".into() });
    let conditions = [Condition::Absent, Condition::Exists, Condition::Version(Position(300))];
    let ranges = [None, Some("a".into())].map(|index| {
        let (range, position) = (KeyRange::between(1, 9), Position(200));
        Check::RangeUnchanged { table: "seats".into(), index, range, position }
    });
    let row_checks = conditions.into_iter().chain(fields).map(|condition| check_seat((1, "a"), condition));
    let updates = [Some("1".into()), None].map(|value| FieldUpdate { path: "a".into(), value });
    let kinds = [
        MutationKind::Create { value: create_json("{}"), ttl_ms: Some(1000) },
        MutationKind::Put { value: vec![0, 255].into(), ttl_ms: None },
        MutationKind::Delete,
        MutationKind::Update(updates.into()),
        MutationKind::Increment { path: "n".into(), delta: -200, floor: Some(-1), ceiling: None },
        MutationKind::SetExpiry { ttl_ms: Some(5) },
    ];
    let cases = [
        ("empty", Vec::new(), Vec::new(), 0x4758ddac5f9ee9383325230e1f285505),
        ("checks", row_checks.chain(ranges).collect(), Vec::new(), 0x776a5df888bbdee27c1cecfb42b0b580),
        ("mutations", Vec::new(), kinds.map(|kind| mutate_seat(2, kind)).into(), 0x67593c6de2e1a50dcc03649e1bb1f1d7),
    ];
    let mut database = TestDatabase::new();
    for (key, checks, mutations, expected) in cases {
        database.execute(add_key(key, checks, mutations));
        database.flush_to_checkpoint();
        let record = &database.base.records[&StateKey { keyspace: IDEMPOTENCY_KEYS, key: key.into() }];
        let StoredValue::Live { value, .. } = &record.value else { panic!("{record:?} is not live") };
        let hash = u128::from_le_bytes(value.as_bytes()[1..17].try_into().unwrap());
        assert_eq!(hash, expected, "{key}");
    }
}
