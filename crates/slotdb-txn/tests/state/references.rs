//! Values that the log holds by reference: each operation means what it does with the value inline.

use std::sync::atomic::Ordering::Relaxed;

use futures::executor::block_on;
use slotdb_format::ids::{EpochId, NodeId, Sequence};
use slotdb_format::limits::{MAX_FRAME_BYTES, MAX_UNFOLDED_BYTES};
use slotdb_format::log::SealedBatch;
use slotdb_format::model::*;
use slotdb_format::segment::{SEGMENT_LIFETIME_MS, SegmentName};
use slotdb_format::wire::{EncodedSubmission, Refusal, RequestError, SeparatedSubmission, SeparatedValues};
use slotdb_txn::{IntentStatus, LoadedRecords};

use crate::harness::*;

fn create_database() -> TestDatabase {
    let mut database = TestDatabase::new();
    database.min_separated_bytes = Some(1);
    database
}

/// The intent has the sequence number `sequence` of writer 9.
fn separate_operation(database: &mut TestDatabase, sequence: u64, operation: Operation) -> EncodedSubmission {
    let intent = create_intent(9, sequence, 0, operation);
    let forwarded = database.separate_values(&Submission { unfolded: Vec::new(), intent });
    assert!(forwarded.is_separated());
    forwarded
}

fn count_last_references(database: &TestDatabase) -> usize {
    database.committed.last().unwrap().entries.iter_references().count()
}

fn count_reads(database: &TestDatabase) -> usize {
    database.segments.read_value_count.swap(0, Relaxed)
}

fn update_seat(key: i64, path: &str, text: &'static str) -> Mutation {
    mutate_seat(key, MutationKind::Update(vec![FieldUpdate { path: path.into(), value: Some(text.into()) }]))
}

#[test]
fn a_confirmation_with_an_indexed_order_reads_no_segment() {
    let mut database = create_database();
    database.commit(create_index("seats", "u", true));
    database.commit(create_index("seats", "n", false));
    let version = database.commit(write_rows([put_seat(1, r#"{"u":1}"#)]));
    let checks = vec![check_seat(1, Condition::Version(version)), check_seat(1, Condition::Exists)];
    let mutations = vec![create_seat(2, r#"{"u":2,"n":5}"#, None)];
    count_reads(&database);
    let intent_id =
        database.submit(Operation::Transaction(Transaction { checks, mutations, idempotency_key: Some("k".into()) }));
    let duplicate_id = database.submit(write_rows([create_seat(3, r#"{"u":2}"#, None)]));
    assert_eq!(count_reads(&database), 0);
    database.commit_all();
    assert_eq!((database.get_verdict(intent_id).outcome, count_last_references(&database)), (Outcome::Committed, 1));
    let rejection = expect_rejection(database.get_verdict(duplicate_id));
    assert_eq!(rejection.reason, FailureReason::UniqueViolation { index: "u".into() });
    assert_eq!(rejection.row.unwrap().value, create_json(r#"{"u":2,"n":5}"#));
    assert_eq!(database.scan_keys("seats", Some("n"), KeyRange::all()), [Key::from(2)]);
}

#[test]
fn an_idempotency_key_matches_between_the_inline_and_the_separated_form() {
    let create_operation = |text| {
        let mutations = vec![put_seat(1, text)];
        Operation::Transaction(Transaction { checks: Vec::new(), mutations, idempotency_key: Some("k".into()) })
    };
    for thresholds in [[None, Some(1)], [Some(1), None], [Some(1), Some(1)]] {
        let mut database = TestDatabase::new();
        database.min_separated_bytes = thresholds[0];
        let position = database.commit(create_operation("[1]"));
        database.min_separated_bytes = thresholds[1];
        assert_eq!(database.commit(create_operation("[1]")), position);
        assert_invalid(database.execute(create_operation("[2]")), "with a different transaction");
    }
}

#[test]
fn inserts_are_compared_by_their_bytes_and_a_conflict_holds_its_value() {
    let mut database = create_database();
    database.commit(Operation::Insert(create_insert("orders", 1, "[1]")));
    database.commit(Operation::Insert(create_insert("orders", 1, "[1]")));
    let rejection = expect_rejection(database.execute(Operation::Insert(create_insert("orders", 1, "[2]"))));
    assert_eq!(rejection.row.unwrap().value, create_json("[1]"));
    database.flush_to_checkpoint();
    database.segments.objects.lock().clear();
    let result = database.execute_query(&Query::Conflicts { after: Default::default(), limit: 9 });
    let Ok(QueryResult::Conflicts(conflicts)) = result else { panic!("unexpected result {result:?}") };
    assert_eq!(Vec::from_iter(conflicts.into_iter().map(|conflict| conflict.insert.value)), [create_json("[2]")]);
}

#[test]
fn a_value_of_an_earlier_intent_is_logged_inline() {
    let set_expiry = mutate_seat(1, MutationKind::SetExpiry { ttl_ms: Some(99_000) });
    for (mutation, expected) in [(set_expiry, r#"{"a":1}"#), (update_seat(1, "a", "2"), r#"{"a":2}"#)] {
        let mut database = create_database();
        database.commit(write_rows([put_seat(1, r#"{"a":1}"#)]));
        database.commit(write_rows([mutation]));
        assert_eq!(count_last_references(&database), 0);
        database.segments.objects.lock().clear();
        assert_eq!(database.get_text("seats", 1).unwrap(), expected);
    }
}

#[test]
fn a_transaction_updates_its_own_separated_value() {
    let mut database = create_database();
    database.commit(write_rows([put_seat(1, r#"{"a":1}"#), put_seat(2, "[2]"), update_seat(1, "b", "2")]));
    assert_eq!(count_last_references(&database), 1);
    assert_eq!([1, 2].map(|key| database.get_text("seats", key).unwrap()), [r#"{"a":1,"b":2}"#, "[2]"]);
}

#[test]
fn an_index_that_is_created_during_the_put_gets_the_row() {
    let mut database = create_database();
    database.commit(write_rows([put_seat(1, r#"{"u":1}"#)]));
    let added = separate_operation(&mut database, 1, write_rows([put_seat(2, r#"{"u":0}"#)]));
    let duplicate = separate_operation(&mut database, 2, write_rows([put_seat(3, r#"{"u":1}"#)]));
    database.commit(create_index("seats", "u", true));
    [&added, &duplicate].into_iter().for_each(|forwarded| database.sequence_forwarded(forwarded));
    database.commit_all();
    assert_eq!(database.scan_keys("seats", Some("u"), KeyRange::all()), [2, 1].map(Key::from));
    assert_eq!(expect_rejection(database.get_verdict(duplicate.get_id())).key, Key::from(1));
    assert_invalid(database.execute(write_rows([put_seat(4, r#"{"u":[]}"#)])), "is not a string, number or boolean");
}

#[test]
fn a_segment_that_expires_during_a_load_gets_no_verdict() {
    for (delay_ms, is_applied) in [(SEGMENT_LIFETIME_MS, true), (SEGMENT_LIFETIME_MS + 1, false)] {
        let mut database = create_database();
        database.flush_to_checkpoint();
        let forwarded = separate_operation(&mut database, 1, write_rows([create_seat(1, "[1]", None)]));
        let request = database.sequencer.sequence_forwarded(&forwarded, &LoadedRecords::default(), database.time);
        let loaded = block_on(request.unwrap_err().execute()).unwrap();
        database.time.0 += delay_ms;
        database.sequencer.sequence_forwarded(&forwarded, &loaded, database.time).unwrap();
        database.commit_all();
        assert_eq!(database.get_status(forwarded.get_id()) != IntentStatus::NotApplied, is_applied);
        let resent = separate_operation(&mut database, 1, write_rows([create_seat(1, "[1]", None)]));
        database.sequence_forwarded(&resent);
        database.commit_all();
        assert_eq!(
            (resent.get_id().sequence, database.get_verdict(resent.get_id()).outcome),
            (Sequence(1), Outcome::Committed)
        );
    }
}

#[test]
fn the_size_limits_count_separated_values() {
    let mut database = create_database();
    let text = format!("\"{}\"", "x".repeat(1_000_000));
    database.commit(write_rows([put_seat(0, &text)]));
    let set_expiry = mutate_seat(0, MutationKind::SetExpiry { ttl_ms: Some(1000) });
    let mutations = (1..=8).map(|key| put_seat(key, &text)).chain([set_expiry]);
    assert_invalid(database.execute(write_rows(mutations)), "bytes of rows; the limit is");
}

#[test]
fn a_layer_that_spans_the_checkpoint_outlives_its_segments() {
    let mut database = create_database();
    database.commit(write_rows([put_seat(1, r#"{"a":1}"#), put_seat(2, r#"{"a":2}"#)]));
    let old_snapshot = database.state.get_snapshot();
    database.seal_layers(false);
    database.write_checkpoint(false);
    database.commit(write_rows([put_seat(3, r#"{"a":3}"#)]));
    database.install_checkpoint();
    database.collect_segments();
    assert_eq!(database.segments.objects.lock().len(), 1);
    assert_eq!(database.get_text("seats", 1).unwrap(), r#"{"a":1}"#);
    database.commit(create_index("seats", "a", false));
    database.commit(write_rows([update_seat(2, "a", "0")]));
    assert_eq!(database.scan_keys("seats", Some("a"), KeyRange::all()), [2, 1, 3].map(Key::from));
    assert!(!database.state.get_snapshot().has_missing_segment());

    let result = scan_all_pages(&old_snapshot, create_scan("seats", None, KeyRange::all()), &[]);
    assert!(
        matches!(&result, Err(RequestError::Refused(Refusal::Unavailable(text))) if text.contains("segments/")),
        "{result:?}"
    );
    assert!(old_snapshot.has_missing_segment());
}

#[test]
fn a_scan_reads_only_the_values_of_its_page_and_in_one_request() {
    let mut database = create_database();
    database.commit(write_rows((0..200).map(|key| put_seat(2 * key, "[0]"))));
    database.flush_to_checkpoint();
    for _ in 0..3 {
        database.commit(write_rows((0..200).map(|key| put_seat(2 * key + 1, "[1]"))));
        database.seal_layers(true);
    }
    let count = Selection { filters: Vec::new(), output: ScanOutput::Count };
    for (is_reverse, selection, expected) in
        [(false, None, (1, 10)), (true, None, (1, 10)), (false, Some(count.into()), (0, 0))]
    {
        count_reads(&database);
        database.segments.request_count.store(0, Relaxed);
        let (table, range) = ("seats".into(), KeyRange::all());
        database.execute_query(&Query::Scan { table, index: None, range, is_reverse, limit: 19, selection }).unwrap();
        let (request_count, value_count) = (database.segments.request_count.load(Relaxed), count_reads(&database));
        assert_eq!((request_count, value_count), expected, "is_reverse = {is_reverse}");
    }
}

/// Commits `operation` within `max_load_count` loads, and returns their number. During each, the result of `create_write`
/// for its number is sequenced.
fn commit_beside_writes(
    database: &mut TestDatabase,
    operation: Operation,
    max_load_count: i64,
    create_write: impl Fn(i64) -> Mutation,
) -> i64 {
    let intent = create_intent(9, 1, 0, operation);
    let submission = EncodedSubmission::from(&Submission { unfolded: Vec::new(), intent });
    let (mut loaded, mut load_count) = (LoadedRecords::default(), 0);
    while let Err(request) = database.sequencer.sequence_forwarded(&submission, &loaded, database.time) {
        load_count += 1;
        assert!(load_count <= max_load_count, "the operation needs more than {max_load_count} loads");
        loaded = block_on(request.execute()).unwrap();
        database.submit(write_rows([create_write(load_count)]));
    }
    database.commit_all();
    assert_eq!(database.get_verdict(submission.get_id()).outcome, Outcome::Committed);
    load_count
}

#[test]
fn field_checks_finish_although_each_load_is_followed_by_a_put_of_another_checked_row() {
    let mut database = create_database();
    database.commit(write_rows((0..50).map(|key| put_seat(key, r#"{"a":1}"#))));
    let condition = Condition::Field { path: "a".into(), comparison: Comparison::Equal, operand: "1".into() };
    let checks = (0..50).map(|key| check_seat(key, condition.clone())).collect();
    let operation = create_transaction(checks, [put_seat(99, "{}")]);
    commit_beside_writes(&mut database, operation, 3, |key| put_seat(key, r#"{"a":1}"#));
}

#[test]
fn a_range_deletion_finishes_although_each_load_is_followed_by_a_new_row_in_its_range() {
    let mut database = create_database();
    database.commit(create_index("seats", "a", false));
    database.commit(write_rows([put_seat((7, 0), r#"{"a":1}"#)]));
    let deletion = MutationKind::DeleteRange(RangeDeletion { range: KeyRange::prefix(7), limit: None }.into());
    let operation = write_rows([mutate_seat(Key::from_encoded(Default::default()), deletion)]);
    commit_beside_writes(&mut database, operation, 4, |number| put_seat((7, number), r#"{"a":1}"#));
    database.commit(write_rows([put_seat((8, 0), r#"{"a":1}"#)]));
    assert_eq!(count_last_references(&database), 1);
    assert_eq!(database.scan_keys("seats", Some("a"), KeyRange::all()), [Key::from((8, 0))]);
}

#[test]
fn forwarded_index_keys_fit_a_frame_and_do_not_change_the_verdict() {
    for (row_count, is_valid) in [(200, true), (1000, false)] {
        let mut database = create_database();
        for name in (0..16).map(|number| number.to_string().into()) {
            let (table, paths) = ("seats".into(), vec!["title".into()]);
            database.commit(Operation::CreateIndex { table, name, paths, is_unique: false });
        }
        let rows = (0..row_count).map(|key| put_seat(key, &format!(r#"{{"title":"{}"}}"#, "t".repeat(2000))));
        let forwarded = separate_operation(&mut database, 1, write_rows(rows));
        assert!(forwarded.as_bytes().len() < MAX_FRAME_BYTES - MAX_UNFOLDED_BYTES);
        database.sequence_forwarded(&forwarded);
        database.commit_all();
        match is_valid {
            true => assert_eq!(database.scan_keys("seats", Some("15"), KeyRange::all()).len(), 200),
            false => assert_invalid(database.get_verdict(forwarded.get_id()), "bytes of rows and index entries"),
        }
    }
}

/// Each load of the row's value finds that a later put has replaced it.
#[test]
fn an_update_of_a_row_that_is_replaced_during_each_load_finishes() {
    let mut database = create_database();
    database.commit(write_rows([put_seat(1, r#"{"a":0}"#)]));
    let create_put = |number| put_seat(1, &format!(r#"{{"a":{number}}}"#));
    let load_count = commit_beside_writes(&mut database, write_rows([update_seat(1, "b", "1")]), 3, create_put);
    assert_eq!(database.get_text("seats", 1).unwrap(), format!(r#"{{"a":{load_count},"b":1}}"#));
    database.time.0 += SEGMENT_LIFETIME_MS + 1;
    database.commit(write_rows([put_seat(1, "[]")]));
    assert_eq!(count_last_references(&database), 1);
}

#[test]
fn a_separated_submission_is_no_request_of_a_client() {
    let forwarded = separate_operation(&mut create_database(), 1, write_rows([put_seat(1, "[1]")]));
    assert!(forwarded.decode().is_err() && forwarded.borrow_insert().is_none());
}

#[test]
fn a_forwarded_value_that_has_no_mutation_or_no_bytes_does_not_decode() {
    let operation = write_rows([put_seat(1, "[1]"), mutate_seat(2, MutationKind::Delete)]);
    let (submission, separated) = separate_operation(&mut create_database(), 1, operation).decode_forwarded().unwrap();
    let SeparatedValues { mut values, segment, .. } = separated.unwrap();
    for (mutation_index, byte_count, is_valid) in [(0, 3, true), (1, 3, false), (2, 3, false), (0, 0, false)] {
        (values[0].mutation_index, values[0].location.byte_count) = (mutation_index, byte_count);
        let mut encoded = SeparatedSubmission::encode_all([(&submission, None, &values[..])].into_iter());
        assert_eq!(encoded.next().unwrap().to_encoded(segment).decode_forwarded().is_ok(), is_valid);
    }
}

#[cfg(debug_assertions)]
#[test]
fn the_tests_detect_planted_bugs() {
    use slotdb_format::planted_bugs::{PlantedBug, set_planted_bug};

    let cases: [(PlantedBug, fn()); 6] = [
        (PlantedBug::IgnoreSegmentExpiry, a_segment_that_expires_during_a_load_gets_no_verdict),
        (PlantedBug::CopyReference, a_value_of_an_earlier_intent_is_logged_inline),
        (PlantedBug::ReferenceInConflict, inserts_are_compared_by_their_bytes_and_a_conflict_holds_its_value),
        (PlantedBug::CompareReferences, inserts_are_compared_by_their_bytes_and_a_conflict_holds_its_value),
        (PlantedBug::TrustStaleIndexKeys, an_index_that_is_created_during_the_put_gets_the_row),
        (PlantedBug::IgnoreOwnCheckpoint, a_layer_that_spans_the_checkpoint_outlives_its_segments),
    ];
    for (bug, run_test) in cases {
        set_planted_bug(Some(bug));
        assert!(std::panic::catch_unwind(run_test).is_err(), "{bug:?} was not detected");
    }
}

/// The compressed size of a batch, for each of its 500 orders of 2,400 bytes under random keys of 16 bytes.
fn measure_logged_bytes(index_count: usize) -> usize {
    let mut database = TestDatabase::new();
    ["a", "b", "c"][..index_count]
        .iter()
        .for_each(|path| _ = database.commit(create_index("seats", path, *path == "b")));
    let encode_order = |number: u64| {
        let hash = xxhash_rust::xxh3::xxh3_128(&number.to_le_bytes());
        let (a, b, c) = (hash as u16, (hash >> 16) as u32, number % 10);
        let text = format!(r#"{{"a":{a},"b":{b},"c":{c},"note":"{}"}}"#, "x".repeat(2400));
        let insert = create_insert("seats", hash.to_le_bytes().to_vec(), &text);
        let intent = create_intent((number % 10).into(), 1000 + number, number, Operation::Insert(insert));
        EncodedSubmission::from(&Submission { unfolded: Vec::new(), intent })
    };
    let orders = Vec::from_iter((0..500).map(encode_order));
    let segment = slotdb_txn::build_segment(database.state.get_catalog(), &orders, 256);
    let name = SegmentName::new(database.time, NodeId(u128::MAX / 7), 1);
    segment.submissions.iter().flatten().for_each(|order| database.sequence_forwarded(&order.to_encoded(name)));
    let (time, entries) = database.sequencer.take_batch().unwrap();
    assert_eq!(entries.iter_references().count(), orders.len());
    let epoch_id = EpochId { claim_slot: Default::default(), node_id: NodeId(1) };
    SealedBatch::seal(epoch_id, Default::default(), time, entries).encoded.payload.len() / orders.len()
}

#[test]
fn a_separated_order_logs_few_bytes() {
    let sizes = [0, 3].map(measure_logged_bytes);
    assert!(sizes[0] <= 45 && sizes[1] <= 115, "{sizes:?}");
}
