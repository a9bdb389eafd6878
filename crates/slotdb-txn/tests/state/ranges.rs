//! Range checks: they detect every change, and pass when there is none.

use futures::executor::block_on;
use slotdb_format::ids::Position;
use slotdb_format::model::*;

use crate::harness::*;

/// Has row `(1, 1)` in the checked ranges, with `n` = 1, and row `(2, 1)` outside them.
fn create_database(ttl_ms: Option<u64>) -> (TestDatabase, Position) {
    let mut database = TestDatabase::new();
    database.commit(create_index("seats", "n", false));
    let rows = [create_seat((1, 1), r#"{"n":1}"#, ttl_ms), create_seat((2, 1), r#"{"n":2}"#, Some(5))];
    let position = database.commit(write_rows(rows));
    database.flush_to_checkpoint();
    (database, position)
}

#[track_caller]
fn assert_range_result(database: &mut TestDatabase, position: Position, is_unchanged: bool) {
    for index in [None, Some("n".into())] {
        let check = Check::RangeUnchanged { table: "seats".into(), index, range: KeyRange::prefix(1), position };
        let verdict = database.execute(create_transaction(vec![check], []));
        if is_unchanged {
            assert_eq!(verdict.outcome, Outcome::Committed);
        } else {
            assert_eq!(expect_rejection(verdict).reason, FailureReason::RangeChanged);
        }
    }
}

#[test]
fn inserts_updates_and_deletes_are_detected_in_flight_and_after_a_checkpoint() {
    let (insert, update) = (put_seat((1, 2), r#"{"n":1}"#), put_seat((1, 1), r#"{"n":1,"other":1}"#));
    for mutation in [insert, update, mutate_seat((1, 1), MutationKind::Delete)] {
        let (mut database, position) = create_database(None);
        database.submit(write_rows([mutation]));
        assert_range_result(&mut database, position, false);
        database.flush_to_checkpoint();
        assert_range_result(&mut database, position, false);
        database.replace_leader();
        assert_range_result(&mut database, position, false);
    }
}

#[test]
fn an_expiry_is_detected_before_and_after_reclaiming() {
    let (mut database, position) = create_database(Some(10));
    database.time.0 += 9;
    assert_range_result(&mut database, position, true);
    database.time.0 += 1;
    assert_range_result(&mut database, position, false);
    let position_after_expiry = database.state.get_position();
    assert_range_result(&mut database, position_after_expiry, true);
    database.finish_background_work();
    assert_range_result(&mut database, position, false);
}

#[test]
fn other_writes_and_checkpoints_do_not_reject_a_short_transaction() {
    let (mut database, position) = create_database(None);
    for key in 0..5 {
        database.time.0 += 1000;
        database.commit(write_rows([put_seat((3, key), r#"{"n":3}"#)]));
        database.flush_to_checkpoint();
        assert_range_result(&mut database, position, true);
    }
    database.time.0 += 60_000;
    database.commit(write_rows([]));
    database.flush_to_checkpoint();
    assert_range_result(&mut database, position, false);
}

#[test]
fn a_future_position_is_invalid() {
    let (mut database, position) = create_database(None);
    let check =
        Check::RangeUnchanged { table: "seats".into(), index: None, range: KeyRange::all(), position: position + 1 };
    assert_invalid(database.execute(create_transaction(vec![check], [])), "past the end of the log");
}

#[test]
fn many_unsorted_rows_are_sorted_by_a_load_and_a_recent_position_needs_none() {
    let mut database = TestDatabase::new();
    let old_position = database.state.get_position();
    let mut recent_position = old_position;
    for event in 0..40 {
        recent_position = database.state.get_position();
        database.commit(write_rows((0..1000).map(|seat| put_seat((2 * event, seat), "{}"))));
    }
    let mut check_event = |event: i64, position| {
        let check =
            Check::RangeUnchanged { table: "seats".into(), index: None, range: KeyRange::prefix(event), position };
        let load_count = database.load_count;
        let verdict = database.execute(create_transaction(vec![check], []));
        (verdict.outcome == Outcome::Committed, database.load_count - load_count)
    };
    assert_eq!(check_event(77, recent_position), (true, 0));
    assert_eq!(check_event(78, recent_position), (false, 0));
    assert_eq!(check_event(77, old_position), (true, 1));
    assert_eq!(check_event(76, old_position), (false, 0));
}

#[test]
fn an_expiry_is_detected_in_memory_in_flight_and_in_a_range_too_large_to_scan() {
    for (is_committed, row_count) in [(false, 0), (true, 0), (true, 17_000)] {
        let (mut database, _) = create_database(None);
        for first_key in (0..row_count).step_by(1000) {
            database.commit(write_rows((first_key..first_key + 1000).map(|key| put_seat((1, 0, key), r#"{"n":1}"#))));
        }
        database.time.0 += 5;
        database.commit(write_rows([Mutation { table: "orders".into(), ..create_seat((1, 1), "1", Some(1)) }]));
        database.submit(write_rows([create_seat((1, 2), r#"{"n":1}"#, Some(10))]));
        let position = database.sequencer.get_last_position();
        database.close_batch();
        if is_committed {
            database.commit_all();
            database.time.0 += 9;
            assert_range_result(&mut database, position, true);
        }
        database.time.0 += if is_committed { 1 } else { 10 };
        assert_range_result(&mut database, position, false);
    }
}

#[test]
fn an_expiry_outside_a_large_range_does_not_fail_its_check() {
    let (mut database, mut position) = create_database(Some(10));
    for first_key in (0..17_000).step_by(1000) {
        let rows = (first_key..first_key + 1000).map(|key| put_seat((1, 0, key), r#"{"n":1}"#));
        position = database.commit(write_rows(rows));
    }
    database.time.0 += 9;
    assert_range_result(&mut database, position, true);
    database.time.0 += 1;
    assert_range_result(&mut database, position, false);
}

#[test]
fn a_row_that_expires_before_a_build_reaches_it_is_detected() {
    let mut database = TestDatabase::new();
    database.commit(write_rows((0..30).map(|key| put_seat((2, key), r#"{"n":2}"#))));
    database.commit(write_rows([create_seat((3, 0), r#"{"n":1}"#, Some(10))]));
    database.flush_to_checkpoint();
    let position = database.commit(create_index("seats", "n", false));
    database.time.0 += 10;
    // The job that would reclaim the row never ends.
    database.commit(write_rows([]));
    let mut loads = database.sequencer.run_background_step(database.time).loads;
    block_on(loads.pop().unwrap().execute()).unwrap();
    database.finish_background_work();
    let check =
        Check::RangeUnchanged { table: "seats".into(), index: Some("n".into()), range: KeyRange::prefix(1), position };
    assert_eq!(
        expect_rejection(database.execute(create_transaction(vec![check], []))).reason,
        FailureReason::RangeChanged
    );
}

#[test]
fn an_empty_range_fails_only_once_its_table_is_replaced() {
    let (mut database, position) = create_database(None);
    database.commit(write_rows([put_seat((2, 2), "{}")]));
    database.flush_to_checkpoint();
    database.reopen_checkpoint();
    assert_range_result(&mut database, position, false);
    let check = Check::RangeUnchanged { table: "seats".into(), index: None, range: KeyRange::between(0, 0), position };
    database.commit(create_transaction(vec![check.clone()], []));
    database.commit(Operation::DropTable { name: "seats".into() });
    database.commit(Operation::CreateTable { name: "seats".into(), options: TableOptions::default() });
    let verdict = database.execute(create_transaction(vec![check], []));
    assert_eq!(expect_rejection(verdict).reason, FailureReason::RangeChanged);
}

#[test]
fn costly_range_checks_commit_or_fail_but_make_no_transaction_invalid() {
    let mut database = TestDatabase::new();
    let text = format!(r#"{{"a":1,"b":"{}"}}"#, "x".repeat(1_000_000));
    (0..30).for_each(|key| _ = database.commit(write_rows([put_seat((0, key), &text)])));
    let mut execute_checks = |range_check_count: usize| {
        // Each search passes over these uncommitted rows.
        for first_seat in (0..10_000).step_by(1000) {
            database.submit(write_rows((first_seat..first_seat + 1000).map(|seat| put_seat((1, seat), "{}"))));
        }
        let (range, position) = (KeyRange::prefix(1), database.sequencer.get_last_position());
        let mut checks =
            vec![Check::RangeUnchanged { table: "seats".into(), index: None, range, position }; range_check_count];
        let condition = Condition::Field { path: "a".into(), comparison: Comparison::Equal, operand: "1".into() };
        checks.extend((0..30).map(|key| check_seat((0, key), condition.clone())));
        database.execute(create_transaction(checks, [])).outcome
    };
    assert_eq!(execute_checks(200), Outcome::Committed);
    assert!(matches!(execute_checks(1000), Outcome::Rejected(check) if check.reason == FailureReason::RangeChanged));
}
