//! Response limits, historical snapshots, the change feed and write summaries.

use slotdb_format::ids::Position;
use slotdb_format::limits::MAX_VALUE_BYTES;
use slotdb_format::model::*;
use slotdb_format::time::Timestamp;

use crate::harness::*;

#[test]
fn responses_with_large_rows_are_bounded() {
    let mut database = TestDatabase::new();
    database.commit(create_index("seats", "n", false));
    for key in 0..18 {
        let text = format!(r#"{{"n":{},"padding":"{}"}}"#, -key, "x".repeat(MAX_VALUE_BYTES - 1000));
        database.commit(write_rows([put_seat(key, &text)]));
    }
    let mut expected: Vec<Key> = (0..18).map(Key::from).collect();
    let error = database
        .execute_query(&Query::Get { keys: expected.iter().map(|key| ("seats".into(), key.clone())).collect() });
    assert!(error.unwrap_err().to_string().contains("get fewer keys"));
    for index in [None, Some("n")] {
        let page = database.execute_query(&create_scan("seats", index, KeyRange::all()));
        assert!(matches!(page, Ok(QueryResult::Page { rows, remaining: Some(_) }) if rows.len() == 5));
        assert_eq!(database.scan_keys("seats", index, KeyRange::all()), expected);
        expected.reverse();
    }
}

#[test]
fn a_snapshot_is_stable_while_another_thread_applies_batches() {
    let mut database = TestDatabase::new();
    let write_all = |number: i32| write_rows((0..300).map(|key| put_seat(key, &number.to_string())));
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            for (snapshot, number) in receiver {
                let rows = scan_all_pages(&snapshot, create_scan("seats", None, KeyRange::all()), &[]).unwrap();
                assert_eq!(rows.iter().filter(|row| row.value == create_json(&format!("{number}"))).count(), 300);
            }
        });
        for number in 0..200 {
            database.commit(write_all(number));
            sender.send((database.state.get_snapshot(), number)).unwrap();
            if number % 50 == 0 {
                database.seal_layers(true);
            }
        }
        drop(sender);
    });
}

#[test]
fn a_time_maps_to_the_last_position_at_or_before_it() {
    let mut database = TestDatabase::new();
    let first = database.state.get_position();
    database.time = Timestamp(2000);
    let second = database.commit(write_rows([]));
    let find_positions =
        |database: &TestDatabase| [1999, 2000, 9000].map(|time| database.state.find_position_at(Timestamp(time)));
    assert_eq!(find_positions(&database), [Some(first), Some(second), Some(second)]);
    database.flush_to_checkpoint();
    assert_eq!(find_positions(&database), [None, Some(second), Some(second)]);
}

#[test]
fn the_change_feed_has_whole_transactions_and_resumes_inside_a_batch() {
    let mut database = TestDatabase::new();
    let after = database.state.get_position().next();
    database.submit(write_rows([put_seat((1, 1), "1")]));
    database.submit(write_rows([mutate_seat((1, 1), MutationKind::Delete), create_seat((1, 2), "2", Some(5))]));
    let last_position = database.commit(write_rows([put_seat((2, 1), "3")]));
    let query = Query::Changes { table: "seats".into(), range: KeyRange::prefix(1), after };
    let batches = &database.committed[database.committed.len() - 1..];
    let response = database.state.get_snapshot().collect_changes(&query, batches).unwrap().into_response().unwrap();
    let put = ChangeKind::Put { value: create_json("2"), expires_at: Some(Timestamp(1005)) };
    let changes =
        vec![Change { key: (1, 1).into(), kind: ChangeKind::Delete }, Change { key: (1, 2).into(), kind: put }];
    let result = QueryResult::Changes(vec![ChangeSet { position: after.next(), time: database.time, changes }]);
    assert_eq!(response, ReadResponse { position: last_position, time: database.time, result });
}

#[test]
fn a_write_summary_separates_unrelated_reads_even_under_a_bulk_load() {
    let mut database = TestDatabase::new();
    database.submit(write_rows([put_seat((7, "A", 1), "1")]));
    (0..5000).for_each(|key| _ = database.submit(Operation::Insert(create_insert("orders", key, "1"))));
    database.close_batch();
    let summary = database.summarize_uncommitted();
    let is_affected = |table, range| summary.affects_query(&database.state, &create_scan(table, None, range));
    assert!(
        is_affected("seats", KeyRange::prefix(7)) && is_affected("seats", KeyRange::between((7, "A", 0), (7, "A", 9)))
    );
    assert!(is_affected("orders", KeyRange::prefix(4999)) && is_affected("missing", KeyRange::all()));
    assert!(!is_affected("seats", KeyRange::prefix(8)) && !is_affected("seats", KeyRange::prefix((7, "B"))));
    assert!(!summary.affects_query(&database.state, &Query::Conflicts { after: Position(0), limit: 1 }));
    assert!(slotdb_format::codec::get_encoded_size(&summary) < 100);
}
