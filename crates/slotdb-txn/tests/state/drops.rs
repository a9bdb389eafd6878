//! Dropping tables and indexes.

use futures::executor::block_on;
use slotdb_format::ids::Position;
use slotdb_format::limits::MAX_TABLES;
use slotdb_format::model::*;
use slotdb_txn::collect_changes;

use crate::harness::*;

fn drop_table(name: &str) -> Operation {
    Operation::DropTable { name: name.into() }
}

fn create_table(name: &str) -> Operation {
    Operation::CreateTable { name: name.into(), options: TableOptions { direct: name == "orders" } }
}

fn drop_seat_index() -> Operation {
    Operation::DropIndex { table: "seats".into(), name: "n".into() }
}

fn create_seats(database: &mut TestDatabase, ttl_ms: Option<u64>) -> Position {
    database.commit(write_rows((0..40).map(|key| create_seat(key, &format!(r#"{{"n":{key}}}"#), ttl_ms))))
}

#[test]
fn a_drop_is_one_small_entry_and_earlier_snapshots_keep_the_rows() {
    let mut database = TestDatabase::new();
    database.commit(create_index("seats", "n", true));
    create_seats(&mut database, None);
    database.flush_to_checkpoint();
    let (old_position, load_count) = (database.state.get_position(), database.load_count);
    assert_eq!(database.commit(drop_table("seats")), old_position.next());
    assert!(database.committed.last().unwrap().entries.get_effect_locations().len() <= 4);
    assert_eq!(database.load_count, load_count);
    assert_invalid(database.execute(drop_table("seats")), "does not exist");
    assert_invalid(database.execute(write_rows([put_seat(1, "1")])), "does not exist");
    database.commit(create_table("seats"));
    assert_eq!(database.scan_keys("seats", None, KeyRange::all()), []);
    let old_snapshot = database.state.get_snapshot_at(old_position).unwrap();
    assert_eq!(scan_all_pages(&old_snapshot, create_scan("seats", Some("n"), KeyRange::all()), &[]).unwrap().len(), 40);
    database.flush_to_checkpoint();
    assert_eq!(database.find_stored_row(), None);
}

#[test]
fn expiries_of_a_dropped_table_leave_a_later_table_alone() {
    for step_count in 0..4 {
        let mut database = TestDatabase::new();
        database.commit(create_index("seats", "n", false));
        create_seats(&mut database, Some(10));
        database.flush_to_checkpoint();
        database.time.0 += 10;
        database.commit(write_rows([]));
        (0..step_count).for_each(|_| database.run_background_step());
        database.commit(drop_table("seats"));
        database.commit(create_table("seats"));
        create_seats(&mut database, None);
        database.finish_background_work();
        database.flush_to_checkpoint();
        assert_eq!(database.scan_keys("seats", None, KeyRange::all()).len(), 40);
        database.commit(drop_table("seats"));
        database.flush_to_checkpoint();
        assert_eq!(database.find_stored_row(), None);
    }
}

#[test]
fn dropping_an_index_cancels_its_build_and_its_constraint() {
    for step_count in [0, 1, 3, 40] {
        let mut database = TestDatabase::new();
        create_seats(&mut database, None);
        database.flush_to_checkpoint();
        let keyspaces = database.collect_user_keyspaces();
        database.commit(create_index("seats", "n", true));
        (0..step_count).for_each(|_| database.run_background_step());
        database.commit(drop_seat_index());
        assert_invalid(database.execute(drop_seat_index()), r#"index "n" of table "seats" does not exist"#);
        database.commit(write_rows([put_seat(0, r#"{"n":1}"#)]));
        database.finish_background_work();
        database.flush_to_checkpoint();
        assert_eq!(database.collect_user_keyspaces(), keyspaces);
        database.commit(create_index("seats", "n", false));
        database.finish_background_work();
        assert_eq!(database.scan_keys("seats", Some("n"), KeyRange::prefix(1)), [0.into(), 1.into()]);
    }
}

#[test]
fn neither_a_range_check_nor_a_watch_continues_in_a_later_table() {
    let mut database = TestDatabase::new();
    let old_position = create_seats(&mut database, None);
    let drop_position = database.commit(drop_table("seats"));
    let new_position = database.commit(create_table("seats"));
    for has_forgotten_drop in [false, true] {
        let watch = |table: &str, after| {
            let query = Query::Changes { table: table.into(), range: KeyRange::all(), after };
            database
                .state
                .get_snapshot()
                .collect_changes(&query, &database.committed)
                .map(slotdb_txn::ChangePage::into_response)
        };
        let error = watch("seats", old_position).unwrap_err().to_string();
        assert!(error.contains(&format!("was dropped after position {old_position}")), "{error}");
        assert!(watch("seats", if has_forgotten_drop { new_position } else { drop_position }).is_ok());
        assert!(has_forgotten_drop || watch("orders", Position(0)).is_ok());
        let create_check = |position| {
            let check = Check::RangeUnchanged { table: "seats".into(), index: None, range: KeyRange::all(), position };
            create_transaction(vec![check], [])
        };
        assert_eq!(expect_rejection(database.execute(create_check(old_position))).reason, FailureReason::RangeChanged);
        database.commit(create_check(new_position));
        for name in (0..=MAX_TABLES).map(|number| format!("table{number}")) {
            database.submit(create_table(&name));
            database.commit(drop_table(&name));
        }
    }
}

#[test]
fn the_live_keyspaces_bound_the_number_of_tombstones() {
    let mut database = TestDatabase::new();
    database.commit(write_rows([put_seat(0, "1")]));
    for number in 0..50 {
        database.commit(create_table("temporary"));
        database.commit(create_index("seats", "n", false));
        database.commit(write_rows([create_seat(1, "1", Some(1))]));
        if number == 20 {
            database.commit(create_table("kept"));
            database.commit(Operation::Insert(create_insert("kept", 1, "1")));
        }
        database.commit(drop_table("temporary"));
        database.commit(drop_seat_index());
        database.time.0 += 1;
        database.finish_background_work();
    }
    // The start of the expiries, and the gaps before and after `kept`.
    assert_eq!(database.state.get_catalog().get_range_tombstones().as_slice().len(), 3);
    database.flush_to_checkpoint();
    database.replace_leader();
    let query = Query::Get { keys: vec![("seats".into(), 0.into()), ("kept".into(), 1.into())] };
    let result = block_on(database.state.get_snapshot().execute_query(&query, &[])).unwrap().result;
    assert!(matches!(result, QueryResult::Rows(rows) if rows.iter().all(Option::is_some)));
}

#[test]
fn a_stored_insert_is_not_read_in_a_later_table_and_becomes_a_conflict() {
    let mut database = TestDatabase::new();
    let table_id = database.state.get_catalog().find_keyspace(&"orders".into(), None);
    let stored = Insert { table_id, ..create_insert("orders", 1, "1") };
    let count_rows = |database: &TestDatabase| {
        let scan = create_scan("orders", None, KeyRange::all());
        scan_all_pages(&database.state.get_snapshot(), scan, std::slice::from_ref(&stored)).unwrap().len()
    };
    assert_eq!(count_rows(&database), 1);
    database.commit(drop_table("orders"));
    assert_invalid(database.execute(Operation::Insert(create_insert("orders", 1, "1"))), "does not exist");
    database.commit(create_table("orders"));
    assert_invalid(database.execute(Operation::Insert(stored.clone())), "was dropped while the insert was in flight");
    assert_eq!((count_rows(&database), list_conflict_keys(&database, 10)), (0, vec![1.into()]));
}

fn list_conflict_keys(database: &TestDatabase, limit: u32) -> Vec<Key> {
    let result = database.execute_query(&Query::Conflicts { after: Position(0), limit });
    let Ok(QueryResult::Conflicts(conflicts)) = result else { panic!("unexpected result {result:?}") };
    conflicts.into_iter().map(|conflict| conflict.insert.key).collect()
}

#[test]
fn conflicts_and_expiry_entries_end_with_their_table() {
    for is_checkpointed in [false, true] {
        let mut database = TestDatabase::new();
        let create_conflict = |database: &mut TestDatabase, key: i64| {
            database.commit(write_rows([Mutation { table: "orders".into(), ..create_seat(key, "1", Some(9999)) }]));
            expect_rejection(database.execute(Operation::Insert(create_insert("orders", key, "2"))));
        };
        (0..5).for_each(|key| create_conflict(&mut database, key));
        if is_checkpointed {
            database.flush_to_checkpoint();
        }
        let old_position = database.state.get_position();
        database.commit(drop_table("orders"));
        assert_eq!(list_conflict_keys(&database, 10), []);
        database.commit(create_table("orders"));
        create_conflict(&mut database, 7);
        assert_eq!(list_conflict_keys(&database, 1), [7.into()]);
        let (old_snapshot, query) =
            (database.state.get_snapshot_at(old_position).unwrap(), Query::Conflicts { after: Position(0), limit: 10 });
        let old_result = block_on(old_snapshot.execute_query(&query, &[])).unwrap().result;
        assert!(matches!(old_result, QueryResult::Conflicts(conflicts) if conflicts.len() == 5));
        database.flush_to_checkpoint();
        assert_eq!(list_conflict_keys(&database, 10), [7.into()]);
        database.commit(drop_table("orders"));
        database.flush_to_checkpoint();
        assert_eq!(database.find_stored_row(), None);
    }
}

#[test]
fn a_sweep_that_needs_several_checkpoints_asks_for_each() {
    let mut database = TestDatabase::new();
    database.commit(Operation::Insert(create_insert("orders", 1, "1")));
    let large_insert = Operation::Insert(Insert::new("orders", 1, vec![0; 1 << 20]));
    (0..100).for_each(|_| _ = database.submit(large_insert.clone()));
    database.commit_all();
    database.flush_to_checkpoint();
    for (operation, is_pending) in [(drop_table("orders"), true), (write_rows([]), false)] {
        database.commit(operation);
        database.seal_layers(true);
        let changes = block_on(collect_changes(database.state.get_checkpoint(), &database.state.get_sealed_layers()));
        database.flush_to_checkpoint();
        assert_eq!((changes.unwrap().is_sweep_pending, database.find_stored_row().is_some()), (is_pending, is_pending));
    }
}

#[test]
fn a_sweep_of_several_checkpoints_finishes_although_each_has_a_later_purge() {
    let mut database = TestDatabase::new();
    let first_position = database.commit(Operation::Insert(create_insert("orders", 1, "1")));
    (0..5).for_each(|_| _ = database.commit(write_rows([])));
    let large_insert = Operation::Insert(Insert::new("orders", 1, vec![0; 1 << 20]));
    (0..100).for_each(|_| _ = database.submit(large_insert.clone()));
    database.commit_all();
    database.flush_to_checkpoint();
    let swept_positions = [0, 1, 2, 3].map(|offset| {
        database.commit(Operation::Purge { position: Some(first_position + offset) });
        database.seal_layers(true);
        let changes = block_on(collect_changes(database.state.get_checkpoint(), &database.state.get_sealed_layers()));
        database.flush_to_checkpoint();
        changes.unwrap().swept_position
    });
    assert_eq!(swept_positions, [None, Some(first_position), None, Some(first_position + 2)]);
}
