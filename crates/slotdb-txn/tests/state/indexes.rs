//! Secondary and unique indexes, and their builds.

use proptest::prelude::*;
use slotdb_format::log::{Batch, StoredValue};
use slotdb_format::model::*;
use slotdb_txn::{DirectAdmission, KeyProbe};

use crate::harness::*;

fn put_number(key: i64, number: i64) -> Mutation {
    put_seat(key, &format!(r#"{{"n":{number}}}"#))
}

fn get_index_info(database: &TestDatabase) -> IndexInfo {
    database.state.get_catalog().list_tables().into_iter().flat_map(|table| table.indexes).next().unwrap()
}

#[test]
fn a_unique_value_can_be_swapped_or_taken_from_an_expired_row() {
    let mut database = TestDatabase::new();
    database.commit(create_index("seats", "n", true));
    database.commit(write_rows([put_number(1, 10), put_number(2, 20), create_seat(3, r#"{"n":30}"#, Some(5))]));
    let failed_check = expect_rejection(database.execute(write_rows([put_number(4, 10)])));
    assert_eq!(failed_check.reason, FailureReason::UniqueViolation { index: "n".into() });
    assert_eq!((failed_check.key, failed_check.row), (1.into(), database.get_row("seats", 1)));
    database.commit(write_rows([put_number(1, 20), put_number(2, 10)]));
    database.time.0 += 5;
    database.commit(write_rows([put_number(4, 30)]));
    database.finish_background_work();
    assert_eq!(database.scan_keys("seats", Some("n"), KeyRange::all()), [2.into(), 1.into(), 4.into()]);
}

/// Creates an index of rows 1 and 2, and calls `after_load` with the number of each completed load.
/// Returns the keys in index order, and the number of loads.
fn create_index_with_slow_loads(mut after_load: impl FnMut(&mut TestDatabase, usize)) -> (Vec<Key>, usize) {
    let mut database = TestDatabase::new();
    database.commit(write_rows([put_number(1, 10), put_number(2, 20)]));
    database.flush_to_checkpoint();
    let submission =
        Submission { unfolded: vec![], intent: create_intent(0, 1000, 0, create_index("seats", "n", false)) };
    let mut load_count = 0;
    database.run_with_loads(|database, loaded| {
        if load_count > 0 {
            after_load(database, load_count);
        }
        let result = database.sequencer.sequence_submission(&submission, KeyProbe::default(), loaded, database.time);
        result.inspect_err(|_| load_count += 1)
    });
    database.commit_all();
    (database.scan_keys("seats", Some("n"), KeyRange::all()), load_count)
}

#[test]
fn an_index_is_created_although_checkpoints_are_replaced_during_every_load() {
    let result = create_index_with_slow_loads(|database, _| {
        database.commit(write_rows([mutate_seat(1, MutationKind::Delete), put_number(3, 30)]));
        database.flush_to_checkpoint();
        database.commit(write_rows([put_number(3, 5), put_number(4, 15)]));
        database.flush_to_checkpoint();
    });
    assert_eq!(result, (vec![3.into(), 4.into(), 2.into()], 1));
}

#[test]
fn a_page_is_loaded_again_once_a_later_write_has_left_memory() {
    let result = create_index_with_slow_loads(|database, load_number| {
        if load_number == 1 {
            database.commit(write_rows([put_number(1, 30)]));
            database.flush_to_checkpoint();
            database.time.0 += 60_000;
            database.commit(write_rows([]));
            database.flush_to_checkpoint();
        }
    });
    assert_eq!(result, (vec![2.into(), 1.into()], 2));
}

#[test]
fn a_live_build_includes_concurrent_writes_and_survives_failover() {
    let mut database = TestDatabase::new();
    database.commit(write_rows((0..30).map(|key| put_number(key, 100 - key))));
    database.flush_to_checkpoint();
    database.commit(create_index("seats", "n", true));
    let error = database.execute_query(&create_scan("seats", Some("n"), KeyRange::all())).unwrap_err();
    assert!(error.to_string().contains("is still being built"), "{error}");
    database.commit(write_rows([put_number(0, 1), put_number(29, 200), mutate_seat(15, MutationKind::Delete)]));
    database.run_background_step();
    database.commit_all();
    database.run_background_step();
    database.replace_leader();
    assert!(database.sequencer.has_index_work());
    database.finish_background_work();
    assert!(!database.sequencer.has_index_work());
    let expected = [0].into_iter().chain((1..29).rev().filter(|key| *key != 15)).chain([29]).map(Key::from);
    assert_eq!(database.scan_keys("seats", Some("n"), KeyRange::all()), expected.collect::<Vec<_>>());
}

#[test]
fn a_build_counts_each_row_once_across_failovers() {
    let mut database = TestDatabase::new();
    database.commit(write_rows((0..31).map(|key| put_number(key, 0))));
    database.flush_to_checkpoint();
    database.commit(create_index("seats", "n", false));
    let mut counts = Vec::new();
    while let [build] = &database.state.get_catalog().list_index_builds()[..] {
        if counts.last() != Some(&build.scanned_row_count) {
            counts.push(build.scanned_row_count);
            database.replace_leader();
        }
        database.run_background_step();
        database.commit_all();
    }
    assert_eq!(counts, Vec::from_iter((3..=30).step_by(3)));
    assert!(!database.state.get_catalog().has_rebuilding_index());
}

#[test]
fn a_failed_build_names_no_row_is_deleted_and_can_be_repeated() {
    let mut database = TestDatabase::new();
    database.commit(write_rows((0..20).map(|key| put_number(key, key % 19))));
    database.flush_to_checkpoint();
    let keyspaces = database.collect_user_keyspaces();
    database.commit(create_index("seats", "n", true));
    database.finish_background_work();
    assert_eq!(get_index_info(&database).build_error.unwrap(), "some rows have the same indexed values");
    database.flush_to_checkpoint();
    assert_eq!(database.collect_user_keyspaces(), keyspaces);
    database.commit(write_rows([put_number(19, 19)]));
    database.commit(create_index("seats", "n", true));
    database.finish_background_work();
    assert_eq!(database.scan_keys("seats", Some("n"), KeyRange::all()).len(), 20);
}

#[test]
fn a_compound_index_omits_only_rows_with_a_null_or_missing_field() {
    let mut database = TestDatabase::new();
    let paths = vec!["customer.id".into(), "day".into()];
    database.commit(Operation::CreateIndex { table: "seats".into(), name: "by_day".into(), paths, is_unique: false });
    let days = ["2", "1.0", "null", "1.5", "[1]"];
    let rows = (0..).zip(days).map(|(key, day)| put_seat(key, &format!(r#"{{"customer":{{"id":"c"}},"day":{day}}}"#)));
    database.commit(write_rows(rows));
    assert_eq!(database.scan_keys("seats", Some("by_day"), KeyRange::prefix("c")), [4, 1, 3, 0].map(Key::from));
    assert_eq!(database.scan_keys("seats", Some("by_day"), KeyRange::prefix(("c", 1))), [1.into()]);
    let row = database.get_row("seats", 0).unwrap();
    assert_eq!(get_index_info(&database).create_entry_key(&row.key, &row.value), Ok(Some(("c", 2, 0).into())));
}

#[test]
fn values_that_an_index_cannot_hold_are_invalid() {
    let mut database = TestDatabase::new();
    assert_invalid(database.execute(create_index("orders", "n", true)), "a direct table cannot have a unique index");
    database.commit(create_index("seats", "n", true));
    assert_invalid(database.execute(create_index("seats", "n", false)), "it exists with paths");
    assert_invalid(database.execute(write_rows([put_seat(1, r#"{"n":[1]}"#)])), "not a string, number or boolean");
    database.commit(create_index("orders", "n", false));
    let insert = create_insert("orders", 1, &format!(r#"{{"n":"{}"}}"#, "x".repeat(3000)));
    assert!(matches!(
        database.state.admit_direct_insert(&insert, &Default::default()),
        Ok(DirectAdmission::Invalid(_))
    ));
    assert_invalid(database.execute(Operation::Insert(insert)), "the indexed values have 3002 bytes");
    assert_eq!(database.state.get_conflict_count(), 1);
}

const ASCENDING_NUMBERS: [&str; 23] = [
    "-1e300",
    "-9223372036854775809",
    "-9223372036854775808.5",
    "-9223372036854775808",
    "-9223372036854775807.5",
    "-256.5",
    "-1",
    "-0.55",
    "-0.5",
    "-1e-999999999999999999",
    "-0.0",
    "1e-400",
    "0.1",
    "0.100000000000000000000001",
    "49",
    "49.5",
    "49.55",
    "5e1",
    "9223372036854775807",
    "9223372036854775807.5",
    "100000000000000000001",
    "100000000000000000002",
    "1e300",
];

fn parse_number(text: &str) -> Decimal {
    text.parse().unwrap()
}

#[test]
fn an_index_orders_and_bounds_every_number_exactly() {
    for is_unique in [false, true] {
        let mut database = TestDatabase::new();
        database.commit(create_index("seats", "n", is_unique));
        // Row keys descend, and `true` has the greatest tag.
        let keys: Vec<Key> = (0..ASCENDING_NUMBERS.len() as i64).map(|index| (true, -index).into()).collect();
        let rows = keys.iter().zip(ASCENDING_NUMBERS).map(|(key, text)| put_seat(key, &format!(r#"{{"n":{text}}}"#)));
        database.commit(write_rows(rows));
        for (start_index, start) in ASCENDING_NUMBERS.map(parse_number).iter().enumerate() {
            let prefix_keys = database.scan_keys("seats", Some("n"), KeyRange::prefix(start.clone()));
            assert_eq!(prefix_keys, keys[start_index..=start_index], "{start}");
            for (end_index, end) in ASCENDING_NUMBERS.map(parse_number).into_iter().enumerate().skip(start_index) {
                let range = KeyRange::between(start.clone(), end);
                assert_eq!(database.scan_keys("seats", Some("n"), range), keys[start_index..end_index]);
            }
        }
    }
}

#[test]
fn a_number_is_one_unique_value_in_every_notation() {
    let mut database = TestDatabase::new();
    database.commit(create_index("seats", "n", true));
    database.commit(write_rows([put_seat(1, r#"{"n":49.5}"#), put_seat(2, r#"{"n":50}"#)]));
    for (text, owner) in [("4.950e1", 1), ("495E-1", 1), ("50.0", 2), ("5e+1", 2)] {
        let verdict = database.execute(write_rows([put_seat(3, &format!(r#"{{"n":{text}}}"#))]));
        assert_eq!(expect_rejection(verdict).key, owner.into());
    }
    let error = write_rows([put_seat(parse_number("49.5"), "1")]).validate().unwrap_err();
    assert_eq!(error.0, "row key (49.5) has a number that is not a signed 64-bit integer");
}

#[test]
fn a_fraction_is_seen_by_range_checks_and_write_summaries() {
    let mut database = TestDatabase::new();
    let position = database.commit(create_index("seats", "n", false));
    database.submit(write_rows([put_seat(1, r#"{"n":49.5}"#)]));
    database.close_batch();
    let range = KeyRange::between(49, parse_number("49.7"));
    let scan = create_scan("seats", Some("n"), range.clone());
    assert!(database.summarize_uncommitted().affects_query(&database.state, &scan));
    let create_check = |range| {
        let check = Check::RangeUnchanged { table: "seats".into(), index: Some("n".into()), range, position };
        create_transaction(vec![check], [])
    };
    assert_eq!(expect_rejection(database.execute(create_check(range))).reason, FailureReason::RangeChanged);
    database.commit(create_check(KeyRange::prefix(49)));
}

#[test]
fn a_build_follows_rows_that_expire_or_are_renewed() {
    let mut database = TestDatabase::new();
    database.commit(write_rows((0..30).map(|key| create_seat(key, &format!(r#"{{"n":{key}.5}}"#), Some(10)))));
    database.flush_to_checkpoint();
    database.commit(create_index("seats", "n", false));
    assert!(!get_index_info(&database).is_ready);
    database.commit(write_rows([0, 29].map(|key| mutate_seat(key, MutationKind::SetExpiry { ttl_ms: None }))));
    database.time.0 += 10;
    database.finish_background_work();
    assert_eq!(database.scan_keys("seats", Some("n"), KeyRange::all()), [0.into(), 29.into()]);
}

/// Commits a new index on `n` with no entries and the format 1 status whose encoding is `status`.
fn commit_format_1_index(database: &mut TestDatabase, is_unique: bool, status: &[u8]) {
    database.submit(create_index("seats", "n", is_unique));
    database.close_batch();
    let batch = database.uncommitted.pop_back().unwrap();
    let mut entry = batch.entries.get_entry(0).to_entry().into_inline().unwrap();
    entry.effects.retain(|effect| effect.key.key == "seats");
    let Some(StoredValue::Live { value, .. }) = &mut entry.effects[0].value else { panic!("expected a table") };
    // The only path and `is_unique` precede the status. No obsolete keyspace follows it.
    let table = value.as_bytes();
    let status_offset = table.windows(4).position(|bytes| bytes == [1, 1, b'n', is_unique.into()]).unwrap() + 4;
    *value = [&table[..status_offset], status, &[0]].concat().into();
    database.uncommitted.push_back(Batch { entries: [entry].into(), ..*batch }.into());
    database.commit_batch();
    database.replace_leader();
}

#[test]
fn a_format_1_index_is_rebuilt_across_a_failover_and_never_scanned_incomplete() {
    let (ready_status, building_status) = (&[1][..], &[0, 1, 0x26][..]);
    for status in [ready_status, building_status] {
        let mut database = TestDatabase::new();
        database.commit(write_rows((0..30).map(|key| put_seat(key, &format!(r#"{{"n":{key}.5}}"#)))));
        database.flush_to_checkpoint();
        commit_format_1_index(&mut database, false, status);
        let old_snapshot = database.state.get_snapshot();
        database.commit(write_rows([put_seat(0, r#"{"n":99.5}"#), mutate_seat(29, MutationKind::Delete)]));
        let scan = create_scan("seats", Some("n"), KeyRange::all());
        for _ in 0..2 {
            assert!(database.sequencer.has_index_work() && !get_index_info(&database).is_ready);
            assert!(database.execute_query(&scan).is_err());
            let is_rebuilding = database.state.get_catalog().is_index_rebuilding(&"seats".into(), &"n".into());
            assert_eq!(is_rebuilding, status == ready_status);
            assert_eq!(database.state.get_catalog().has_rebuilding_index(), is_rebuilding);
            assert_eq!(database.state.get_catalog().list_index_builds()[0].is_migration, is_rebuilding);
            if is_rebuilding {
                let (range, position) = (KeyRange::all(), database.state.get_position());
                let check = Check::RangeUnchanged { table: "seats".into(), index: Some("n".into()), range, position };
                let verdict = database.execute(create_transaction(vec![check], []));
                assert_eq!(expect_rejection(verdict).reason, FailureReason::RangeChanged);
            }
            database.run_background_step();
            database.commit_all();
            database.replace_leader();
        }
        database.finish_background_work();
        let expected_keys: Vec<_> = (1..29).chain([0]).map(Key::from).collect();
        assert_eq!(database.scan_keys("seats", Some("n"), KeyRange::all()), expected_keys);
        assert!(scan_all_pages(&old_snapshot, scan, &[]).is_err());
    }
}

#[test]
fn a_unique_format_1_index_needs_no_rebuild() {
    let mut database = TestDatabase::new();
    commit_format_1_index(&mut database, true, &[1]);
    assert!(get_index_info(&database).is_ready && !database.sequencer.has_index_work());
    database.commit(write_rows([put_seat(1, r#"{"n":0.5}"#)]));
    assert_eq!(expect_rejection(database.execute(write_rows([put_seat(2, r#"{"n":5e-1}"#)]))).key, 1.into());
}

#[test]
fn an_unfolded_row_with_a_fraction_is_in_the_index() {
    let mut database = TestDatabase::new();
    database.commit(create_index("orders", "n", false));
    database.commit(Operation::Insert(create_insert("orders", 1, r#"{"n":49.75}"#)));
    let unfolded = [create_insert("orders", 2, r#"{"n":49.5}"#), create_insert("orders", 3, r#"{"n":49}"#)];
    let scan = create_scan("orders", Some("n"), KeyRange::between(parse_number("49.1"), 50));
    let rows = scan_all_pages(&database.state.get_snapshot(), scan, &unfolded).unwrap();
    assert_eq!(rows.into_iter().map(|row| row.key).collect::<Vec<_>>(), [2.into(), 1.into()]);
}

proptest! {
    #[test]
    fn number_keys_round_trip_and_sort_as_floats(left in generate_float(), right in generate_float()) {
        let [left_key, right_key] = [left, right].map(|float| Key::from((Decimal::try_from(float).unwrap(), true)));
        prop_assert_eq!(Some(left_key.cmp(&right_key)), left.partial_cmp(&right));
        let decimal = Decimal::try_from(left).unwrap();
        prop_assert_eq!(decimal.to_string().parse(), Ok(left));
        prop_assert_eq!(left_key.to_parts(), Ok(vec![decimal.into(), true.into()]));
    }
}

fn generate_float() -> impl Strategy<Value = f64> {
    prop_oneof![any::<f64>(), -2e19..2e19, (-20..20).prop_map(|count| f64::from(count) / 8.0)]
}

#[test]
fn the_entries_that_format_1_left_of_a_failed_build_are_deleted() {
    let mut database = TestDatabase::new();
    database.commit(write_rows([put_number(1, 1)]));
    database.flush_to_checkpoint();
    let keyspaces = database.collect_user_keyspaces();
    database.submit(create_index("seats", "n", true));
    database.close_batch();
    let mut entry = database.uncommitted.pop_back().unwrap().entries.get_entry(0).to_entry().into_inline().unwrap();
    let index_keyspace = u8::try_from(entry.effects[0].key.keyspace.0).unwrap();
    let Some(StoredValue::Live { value, .. }) = &mut entry.effects[1].value else { panic!("expected a table") };
    // The table ends with the index's status and no obsolete keyspace. Now the build has failed, and there is one.
    *value = [&value.as_bytes()[..value.as_bytes().len() - 2], &[2, 0, 1, index_keyspace, 0]].concat().into();
    database.commit_entry(entry);
    database.flush_to_checkpoint();
    assert_ne!(database.collect_user_keyspaces(), keyspaces);
    database.finish_background_work();
    database.flush_to_checkpoint();
    assert_eq!(database.collect_user_keyspaces(), keyspaces);
}
