//! Background work that was prepared on a snapshot, and the writes that are sequenced before it is appended.

use slotdb_format::model::*;
use slotdb_txn::keyspace::EXPIRIES;

use crate::harness::*;

fn create_numbered_seat(key: i64, number: i64, ttl_ms: Option<u64>) -> Mutation {
    mutate_seat(key, MutationKind::Put { value: create_json(&format!(r#"{{"n":{number}}}"#)), ttl_ms })
}

/// Leaves the writes so far uncommitted, committed, or in a checkpoint whose layers the state has released.
fn age_writes(database: &mut TestDatabase, age: usize) {
    if age > 0 {
        database.commit_all();
    }
    for _ in 1..age {
        database.time.0 += 60_000;
        database.commit(write_rows([]));
        database.flush_to_checkpoint();
    }
}

#[test]
fn reclaiming_keeps_rows_and_unique_entries_that_are_written_after_its_snapshot() {
    for (age, is_index_older) in (0..4).flat_map(|age| [(age, false), (age, true)]) {
        let mut database = TestDatabase::new();
        let rows = write_rows((0..30).map(|key| create_numbered_seat(key, key, Some(10))));
        let mut operations = [rows, create_index("seats", "n", true)];
        operations.rotate_left(usize::from(is_index_older));
        operations.into_iter().for_each(|operation| _ = database.commit(operation));
        database.flush_to_checkpoint();
        database.time.0 += 10;
        database.commit(write_rows([create_numbered_seat(100, 27, None)]));
        database.run_background_step();
        database.submit(write_rows([create_numbered_seat(29, 29, None), create_numbered_seat(101, 28, None)]));
        age_writes(&mut database, age);
        database.finish_background_work();
        assert_eq!(database.scan_keys("seats", Some("n"), KeyRange::all()), [100.into(), 101.into(), 29.into()]);
        database.commit(write_rows([29, 100, 101].map(|key| mutate_seat(key, MutationKind::Delete))));
        database.flush_to_checkpoint();
        assert_eq!(database.find_stored_row(), None, "age is {age}, is_index_older is {is_index_older}");
    }
}

#[test]
fn reclaiming_finds_index_entries_although_expiry_entries_are_empty() {
    let mut database = TestDatabase::new();
    database.commit(create_index("seats", "n", true));
    database.commit(create_index("seats", "absent", false));
    database.commit(write_rows((0..30).map(|key| create_numbered_seat(key, key, Some(10)))));
    let update = FieldUpdate { path: "n".to_owned(), value: Some("77".into()) };
    database.commit(write_rows([mutate_seat(0, MutationKind::Update(vec![update]))]));
    let effects = database.committed.iter().flat_map(|batch| batch.iter_entries()).flat_map(|(_, entry)| entry.effects);
    let expiry_values = effects.filter(|effect| effect.key.keyspace == EXPIRIES).filter_map(|effect| effect.value);
    assert_eq!(expiry_values.map(|value| value.get_value_bytes()).collect::<Vec<_>>(), [0; 30]);
    database.flush_to_checkpoint();
    database.time.0 += 10;
    database.finish_background_work();
    database.flush_to_checkpoint();
    assert_eq!(database.find_stored_row(), None);
}

#[test]
fn a_build_skips_rows_that_are_written_after_its_snapshot() {
    for (age, is_unique) in (0..4).flat_map(|age| [(age, false), (age, true)]) {
        let mut database = TestDatabase::new();
        database.commit(write_rows((0..30).map(|key| create_numbered_seat(key, key.min(28), None))));
        database.flush_to_checkpoint();
        database.commit(create_index("seats", "n", is_unique));
        database.run_background_step();
        database.submit(write_rows([create_numbered_seat(29, -1, None), mutate_seat(20, MutationKind::Delete)]));
        age_writes(&mut database, age);
        database.finish_background_work();
        let expected: Vec<_> = [29].into_iter().chain((0..29).filter(|key| *key != 20)).map(Key::from).collect();
        assert_eq!(database.scan_keys("seats", Some("n"), KeyRange::all()), expected, "age is {age}");
    }
}

#[test]
fn a_unique_build_fails_on_a_duplicate_that_is_written_after_its_snapshot() {
    let mut database = TestDatabase::new();
    database.commit(write_rows((0..30).map(|key| create_numbered_seat(key, key, None))));
    database.flush_to_checkpoint();
    database.commit(create_index("seats", "n", true));
    database.run_background_step();
    database.submit(write_rows([create_numbered_seat(-1, 29, None)]));
    database.finish_background_work();
    let error = database.execute_query(&create_scan("seats", Some("n"), KeyRange::all())).unwrap_err();
    assert!(error.to_string().contains("some rows have the same indexed values"), "{error}");
}

#[test]
fn a_longer_retention_keeps_idempotency_keys_that_a_job_has_found_due() {
    let mut database = TestDatabase::new();
    let set_retention =
        |duration_ms| Operation::SetRetention { history_ms: None, idempotency_key_ms: Some(duration_ms) };
    let position = database.execute(Operation::ResolveKey("key".to_owned())).position;
    database.time.0 += 10;
    database.commit(set_retention(10));
    database.run_background_step();
    database.submit(set_retention(20));
    database.finish_background_work();
    assert_eq!(database.execute(Operation::ResolveKey("key".to_owned())).position, position);
    database.time.0 += 10;
    database.finish_background_work();
    database.flush_to_checkpoint();
    assert_eq!(database.find_stored_row(), None);
}

#[test]
fn a_job_that_fails_is_repeated() {
    let mut database = TestDatabase::new();
    database.commit(write_rows([create_seat(1, "1", Some(10))]));
    database.time.0 += 10;
    database.commit(write_rows([]));
    assert_eq!(database.sequencer.run_background_step(database.time).loads.len(), 1);
    assert_eq!(database.sequencer.run_background_step(database.time).loads.len(), 0);
    database.time.0 += 100;
    database.finish_background_work();
    database.flush_to_checkpoint();
    assert_eq!(database.find_stored_row(), None);
}

#[test]
fn reclaiming_leaves_no_row_key_in_the_catalog() {
    // Some of these counts end the last chunk at the last row, so that its tombstone ends at that row's key.
    for row_count in 1..=8 {
        let mut database = TestDatabase::new();
        database.commit(write_rows((0..row_count).map(|key| create_seat(("secret", key), "1", Some(10)))));
        database.commit(write_rows([create_seat("later", "1", Some(9999))]));
        // The harness's checkpoint limits a chunk to a few rows.
        database.flush_to_checkpoint();
        database.time.0 += 10;
        database.finish_background_work();
        database.flush_to_checkpoint();
        assert!(!format!("{:?}", database.base.records.keys()).contains("secret"), "a row is not reclaimed");
        let catalog = format!("{:?}", database.state.get_catalog());
        assert!(!catalog.contains("secret"), "row_count is {row_count}: {catalog}");
    }
}
