//! A lost value fails the reads of its own row by name, and nothing else.

use std::sync::Arc;

use futures::executor::block_on;
use slotdb_format::ids::Position;
use slotdb_format::log::Batch;
use slotdb_format::model::*;
use slotdb_format::wire::RequestError;

use crate::harness::*;

const LOSS_TEXT: &str = r#"the value of row (2) of table "seats" was lost with object segments/"#;
const TTL_MS: u64 = 5000;

fn create_text(number: i64) -> String {
    format!(r#"{{"u":{number},"n":{number},"note":"{}"}}"#, "x".repeat(300))
}

/// Rows 1 and 3 are inline. The segment of row 2, which expires, is lost, and no checkpoint has recorded that.
fn create_database(is_indexed: bool) -> TestDatabase {
    let mut database = TestDatabase::new();
    database.commit(write_rows([1, 3].map(|key| put_seat(key, &create_text(key)))));
    if is_indexed {
        database.commit(create_index("seats", "u", true));
    }
    database.min_separated_bytes = Some(256);
    database.commit(write_rows([create_seat(2, &create_text(2), Some(TTL_MS))]));
    database.min_separated_bytes = None;
    // The entry of the row does not have this index.
    if is_indexed {
        database.commit(create_index("seats", "n", false));
        database.finish_background_work();
    }
    database.lose_segments();
    database
}

fn create_marked_database(is_indexed: bool) -> TestDatabase {
    let mut database = create_database(is_indexed);
    database.flush_to_checkpoint();
    database
}

#[track_caller]
fn assert_loss<T: std::fmt::Debug>(result: Result<T, RequestError>) {
    assert!(matches!(&result, Err(RequestError::Invalid(error)) if error.0.contains(LOSS_TEXT)), "{result:?}");
}

/// The rows of each index, which must be the same. It also requires that no index has a further entry.
#[track_caller]
fn assert_indexed_keys(database: &mut TestDatabase, expected: &[i64]) {
    for index in ["u", "n"] {
        let keys = database.scan_keys("seats", Some(index), KeyRange::all());
        assert_eq!(keys, Vec::from_iter(expected.iter().copied().map(Key::from)));
    }
    database.flush_to_checkpoint();
    let keyspaces = database.collect_user_keyspaces();
    let record_count = database.base.records.keys().filter(|key| keyspaces.contains(&key.keyspace)).count();
    assert_eq!(record_count, 3 * expected.len());
}

#[test]
fn every_read_of_the_value_names_the_row_and_no_other_read_fails() {
    let database = create_marked_database(true);
    assert_loss(database.execute_query(&Query::Get { keys: [1, 2].map(|key| ("seats".into(), key.into())).into() }));
    assert_eq!(database.get_text("seats", 3), Some(create_text(3)));
    let filters = vec![FieldFilter::new("note", Comparison::Equal, r#""absent""#)];
    let select = |filters: &[FieldFilter], output| Some(Selection { filters: filters.to_vec(), output });
    for (index, is_reverse) in
        [None, Some("u"), Some("n")].into_iter().flat_map(|index| [(index, false), (index, true)])
    {
        let scan = |limit, selection: Option<Selection>| {
            let (table, index, selection) = ("seats".into(), index.map(Name::from), selection.map(Arc::new));
            database.execute_query(&Query::Scan { table, index, range: KeyRange::all(), is_reverse, limit, selection })
        };
        let fields = ScanOutput::Fields(vec![vec!["note".to_owned()]]);
        for selection in
            [None, select(&[], fields), select(&filters, ScanOutput::Rows), select(&filters, ScanOutput::Count)]
        {
            assert_loss(scan(9, selection));
        }
        assert!(matches!(scan(1, None), Ok(QueryResult::Page { rows, remaining: Some(_) }) if rows.len() == 1));
        let keys_only = scan(9, select(&[], ScanOutput::Fields(Vec::new())));
        assert!(matches!(keys_only, Ok(QueryResult::Page { rows, .. }) if rows.len() == 3));
        assert!(matches!(scan(9, select(&[], ScanOutput::Count)), Ok(QueryResult::Count { row_count: 3, .. })));
    }
}

/// A mirror gets markers in its log, and a replay of history in its archive.
#[test]
fn a_marker_in_a_batch_enters_no_cached_page_and_ends_a_watch_before_its_transaction() {
    let source = create_database(false);
    let inline_batch =
        |batch: &Arc<Batch>| Arc::new(Batch { entries: source.inline_entries(&batch.entries), ..**batch });
    let (batches, mut copy) = (Vec::from_iter(source.committed.iter().map(inline_batch)), TestDatabase::new());
    let start = copy.state.get_position();
    let [.., intact, lost] = &batches[..] else { panic!("expected two transactions") };
    copy.state.apply_batch(intact);
    assert_eq!(copy.scan_keys("seats", None, KeyRange::all()).len(), 2);
    copy.state.apply_batch(lost);
    assert_loss(copy.execute_query(&create_scan("seats", None, KeyRange::all())));

    let read_changes = |after| {
        let query = Query::Changes { table: "seats".into(), range: KeyRange::all(), after };
        copy.state.get_snapshot().collect_changes(&query, &batches)?.into_response()
    };
    let response = read_changes(start).unwrap();
    assert!(matches!(&response.result, QueryResult::Changes(change_sets) if change_sets.len() == 1));
    assert_loss(read_changes(response.position));
}

#[test]
fn a_watch_fails_only_if_it_shows_the_lost_value_as_a_previous_row() {
    let mut database = create_marked_database(false);
    let after = Position(database.commit(write_rows([put_seat(2, "[]")])).0 - 1);
    let read_changes = |include_previous| {
        let ranges = vec![("seats".into(), KeyRange::all())];
        let query = Query::Watch(WatchQuery { ranges, after, skipped_count: 0, include_previous, fields: None });
        let snapshot = database.state.get_snapshot();
        let mut page = snapshot.collect_changes(&query, &database.committed)?;
        block_on(page.load_previous(&snapshot, &mut |_| true))?;
        page.into_response()
    };
    read_changes(false).unwrap();
    assert_loss(read_changes(true));
}

#[test]
fn a_write_that_needs_the_value_is_invalid_and_names_the_row() {
    let field = Condition::Field { path: "n".into(), comparison: Comparison::Equal, operand: "2".into() };
    let mutations = [
        MutationKind::Update(vec![FieldUpdate { path: "n".into(), value: Some("5".into()) }]),
        MutationKind::Increment { path: "n".into(), delta: 1, floor: None, ceiling: None },
        MutationKind::SetExpiry { ttl_ms: None },
    ];
    let others = [
        create_transaction(vec![check_seat(2, field)], [put_seat(4, "{}")]),
        Operation::Insert(create_insert("seats", 2, &create_text(2))),
    ];
    for operation in mutations.map(|kind| write_rows([mutate_seat(2, kind)])).into_iter().chain(others) {
        for is_indexed in [false, true] {
            assert_invalid(create_marked_database(is_indexed).execute(operation.clone()), LOSS_TEXT);
        }
    }
}

#[test]
fn the_row_exists_for_checks_and_a_rejection_omits_it() {
    let mut database = create_marked_database(true);
    database.commit(create_transaction(vec![check_seat(2, Condition::Exists)], [put_seat(4, "{}")]));
    let mutations = [create_seat(2, "{}", None), put_seat(5, r#"{"u":2}"#)];
    for operation in mutations.map(|mutation| write_rows([mutation])) {
        let check = expect_rejection(database.execute(operation));
        assert_eq!((check.key, check.row), (Key::from(2), None));
    }
}

#[test]
fn overwriting_or_deleting_the_row_removes_its_index_entries() {
    let deletion = RangeDeletion { range: KeyRange::prefix(2), limit: None };
    let cases: [(_, &[i64]); 5] = [
        (put_seat(2, &create_text(9)), &[1, 3, 2]),
        (put_seat(2, &create_text(2)), &[1, 2, 3]),
        (mutate_seat(2, MutationKind::Replace { value: create_json(&create_text(0)) }), &[2, 1, 3]),
        (mutate_seat(2, MutationKind::Delete), &[1, 3]),
        (mutate_seat(Key::from_encoded(Default::default()), MutationKind::DeleteRange(deletion.into())), &[1, 3]),
    ];
    for (mutation, expected) in cases {
        let mut database = create_marked_database(true);
        database.commit(write_rows([mutation]));
        assert_indexed_keys(&mut database, expected);
    }
}

#[test]
fn the_row_expires_with_its_index_entries_before_and_after_its_checkpoint() {
    for mut database in [create_database(true), create_marked_database(true)] {
        database.time.0 += TTL_MS;
        database.finish_background_work();
        assert_indexed_keys(&mut database, &[1, 3]);
    }
}

#[test]
fn an_index_build_fails_until_the_row_is_deleted() {
    let mut database = create_marked_database(false);
    database.commit(create_index("seats", "n", false));
    database.finish_background_work();
    database.flush_to_checkpoint();
    database.replace_leader();
    let error = database.execute_query(&create_scan("seats", Some("n"), KeyRange::all())).unwrap_err();
    assert!(error.to_string().contains("the values of some rows are lost"), "{error}");
    database.commit(write_rows([mutate_seat(2, MutationKind::Delete)]));
    database.commit(create_index("seats", "n", false));
    database.finish_background_work();
    assert_eq!(database.scan_keys("seats", Some("n"), KeyRange::all()), [1, 3].map(Key::from));
}

/// Row 2 with its value, at the version that it has in `database`.
fn create_recovery(database: &TestDatabase) -> (Position, Operation) {
    let batch = database.committed.iter().find(|batch| batch.entries.has_references()).unwrap();
    let (version, value) = (batch.get_last_position(), create_json(&create_text(2)));
    (version, Operation::RecoverValues(vec![RecoverableRow { table: "seats".into(), key: 2.into(), version, value }]))
}

#[test]
fn a_recovered_row_keeps_its_version_its_expiry_and_its_index_entries() {
    let mut database = create_marked_database(true);
    let (version, recovery) = create_recovery(&database);
    let create_check = || create_transaction(vec![check_seat(2, Condition::Version(version))], []);
    // The next leader inherits the recovery, and decides a check before it has committed.
    database.submit(recovery.clone());
    database.close_batch();
    database.sequencer = slotdb_txn::Sequencer::new(&database.state);
    database.sequencer.inherit_batch(&database.uncommitted[0]);
    database.commit(create_check());
    for _ in 0..2 {
        let row = database.get_row("seats", 2).unwrap();
        assert_eq!((row.version, row.value), (version, create_json(&create_text(2))));
        database.commit(create_check());
        assert_indexed_keys(&mut database, &[1, 2, 3]);
        // A second node with a copy repeats it.
        database.commit(recovery.clone());
    }
    database.time.0 += TTL_MS;
    database.finish_background_work();
    assert_indexed_keys(&mut database, &[1, 3]);
}

#[test]
fn a_recovery_changes_no_row_that_was_written_or_deleted_or_that_has_its_value() {
    for mutation in [put_seat(2, &create_text(9)), mutate_seat(2, MutationKind::Delete)] {
        let mut database = create_marked_database(true);
        let (_, stale_recovery) = create_recovery(&database);
        let version = database.commit(write_rows([mutation]));
        let row = RecoverableRow { table: "seats".into(), key: 2.into(), version, value: create_json(&create_text(2)) };
        let expected = database.get_row("seats", 2);
        for recovery in [stale_recovery, Operation::RecoverValues(vec![row])] {
            database.commit(recovery);
            assert_eq!(database.get_row("seats", 2), expected);
        }
    }
}

#[test]
fn a_watch_omits_a_recovery_and_shows_its_value_as_the_next_previous_row() {
    let mut database = create_marked_database(false);
    let (version, recovery) = create_recovery(&database);
    let first_position = database.commit(write_rows([put_seat(4, "{}")]));
    database.commit(recovery);
    let last_position = database.commit(write_rows([put_seat(2, "[]")]));
    let ranges = vec![("seats".into(), KeyRange::all())];
    let watch = WatchQuery { ranges, after: version, skipped_count: 0, include_previous: true, fields: None };
    let snapshot = database.state.get_snapshot();
    let mut page = snapshot.collect_changes(&Query::Watch(watch), &database.committed).unwrap();
    block_on(page.load_previous(&snapshot, &mut |_| true)).unwrap();
    let QueryResult::Watch { change_sets, .. } = page.into_response().unwrap().result else { panic!("not a watch") };
    assert_eq!(Vec::from_iter(change_sets.iter().map(|set| set.position)), [first_position, last_position]);
    let previous = change_sets[1].changes[0].previous.clone().unwrap();
    assert_eq!((previous.version, previous.value), (version, create_json(&create_text(2))));
}

/// A recovery has no index entries, so a build that has read the marker must not take it for a later write of the row.
#[test]
fn an_index_build_beside_a_recovery_fails_or_has_the_row() {
    for uncommitted_step_count in [0, 1000] {
        let mut database = create_marked_database(false);
        let (_, recovery) = create_recovery(&database);
        // The entry that creates the index covers only the first rows.
        database.commit(write_rows((-996..0).map(|key| put_seat(key, &create_text(key)))));
        database.commit(create_index("seats", "n", false));
        database.submit(recovery);
        // These steps precede its commit.
        (0..uncommitted_step_count).for_each(|_| database.run_background_step());
        database.finish_background_work();
        match scan_all_pages(&database.state.get_snapshot(), create_scan("seats", Some("n"), KeyRange::all()), &[]) {
            Ok(rows) => assert_eq!(rows.len(), 999),
            Err(error) => assert!(error.to_string().contains("the values of some rows are lost"), "{error}"),
        }
    }
}
