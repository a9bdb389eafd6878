//! Each promise's check can fail: a small correct history passes, and one change to it is reported.

use serde_json::json;
use slotdb::model::{Insert, Mutation, MutationKind, Operation, RangeDeletion, Transaction, Verdict};
use slotdb::{
    Allocation, Change, ChangeKind, ChangeSet, Consistency, FailedCheck, FailureReason, IntentId, Key, KeyRange,
    MutationResult, Outcome, Position, Row, TableChange, TableChangeKind, TableChangeSet, Timestamp, Value,
};
use slotdb_audit::history::{
    Backup, Call, CheckOutcome, Delivery, DraftEvent, Erasure, FaultWindow, Feed, Filter, History, KeyLookup, Purge,
    Read, ReportedResults, Selection, Write, WriteResult,
};
use slotdb_audit::schema::{ACCOUNTS, COUNTERS, HOLDS, ORDERS, POOL, RECEIPTS, SEATS, USERS};
use slotdb_audit::{Promise, check_history};

#[test]
fn a_lost_write_violates_durability() {
    let mut history = create_history([create_put(1, ACCOUNTS, 0)], [create_read(0, 2000, 1, ACCOUNTS, [(0, 1)])]);
    history.reads[0].is_final = true;
    assert_detected(Promise::Durability, history, |history| history.reads[0].selection.rows.clear());
}

#[test]
fn a_direct_insert_that_is_never_folded_violates_durability() {
    let history = create_history([create_direct_insert(1)], [create_read(1, 200, 1, ORDERS, [(0, 1)])]);
    assert_detected(Promise::Durability, history, |history| history.reads.clear());
}

#[test]
fn a_direct_insert_that_is_only_a_conflict_violates_durability() {
    let insert = create_direct_insert(1);
    let history = create_history([insert.clone()], [create_read(1, 200, 1, ORDERS, [(0, 1)])]);
    assert_detected(Promise::Durability, history, |history| {
        let Operation::Insert(row) = insert.operation.clone() else { unreachable!() };
        history.reads.clear();
        history.conflicts.push(slotdb::Conflict {
            position: Position(1),
            intent_id: insert.intent_id.unwrap(),
            insert: row,
        });
    });
}

#[test]
fn a_write_that_passes_an_acknowledged_direct_insert_violates_linearizability() {
    let insert = Write { call: create_call(1, 100), ..create_direct_insert(2) };
    let history = create_history([insert, create_put(1, ACCOUNTS, 0)], [create_read(1, 300, 2, ORDERS, [(0, 2)])]);
    assert_detected(Promise::Linearizability, history, |history| history.writes[1].call = create_call(0, 200));
}

#[test]
fn two_acknowledged_inserts_of_one_key_violate_durability() {
    let rival = Write { result: WriteResult::NotApplied("refused".to_owned()), ..create_direct_insert(2) };
    let history = create_history([create_direct_insert(1), rival], [create_read(1, 300, 2, ORDERS, [(0, 1)])]);
    assert_detected(Promise::Durability, history, |history| history.writes[1].result = WriteResult::Stored);
}

#[test]
fn a_stored_insert_must_commit_before_a_later_change_of_the_schema() {
    let create_events = |start_us, is_committed| {
        let insert = DraftEvent::StoredInsert { end_us: 100, position: Position(2), is_committed };
        vec![DraftEvent::SchemaChange { start_us, position: Position(1) }, insert]
    };
    let history = History { draft_events: create_events(100, true), ..History::default() };
    for events in [create_events(101, true), create_events(100, false)] {
        assert_detected(Promise::SchemaOrder, history.clone(), |history| history.draft_events = events);
    }
}

#[test]
fn a_check_of_an_overwritten_unfolded_row_must_be_rejected_once() {
    let create_events = |first, retry| vec![DraftEvent::StaleCheck { first, retry }];
    let rejected = CheckOutcome::Rejected(Position(1));
    let history = History { draft_events: create_events(rejected, Some(rejected)), ..History::default() };
    for events in [create_events(CheckOutcome::Committed, None), create_events(rejected, Some(CheckOutcome::Invalid))] {
        assert_detected(Promise::UnfoldedCheck, history.clone(), |history| history.draft_events = events);
    }
}

#[test]
fn a_row_at_a_second_position_violates_exactly_once() {
    let history = create_history([create_put(1, ACCOUNTS, 0)], [create_read(0, 200, 5, ACCOUNTS, [(0, 1)])]);
    assert_detected(Promise::ExactlyOnce, history, |history| history.reads[0].selection.rows[0].version = Position(5));
}

#[test]
fn two_writes_at_one_position_violate_the_log_order() {
    let history = create_history([create_put(1, ACCOUNTS, 0), create_put(2, ACCOUNTS, 1)], []);
    assert_detected(Promise::OneLogOrder, history, |history| history.writes[1].result = create_commit(1));
}

#[test]
fn a_committed_intent_that_resolves_as_aborted_violates_finality() {
    let write = create_put(1, ACCOUNTS, 0);
    let history = create_history([write.clone(), Write { operation: Operation::Abort, ..write }], []);
    assert_detected(Promise::FinalVerdict, history, |history| {
        history.writes[1].result = WriteResult::Decided(Verdict::new(Position(2), Outcome::Aborted));
    });
}

#[test]
fn an_abort_of_an_acknowledged_direct_insert_is_detected() {
    let insert = create_direct_insert(1);
    let resolve = Write { operation: Operation::Abort, result: create_commit(1), ..insert.clone() };
    let history = create_history([insert, resolve], [create_read(1, 200, 1, ORDERS, [(0, 1)])]);
    assert_detected(Promise::NoAbortAfterAcknowledgement, history, |history| {
        history.writes[1].result = WriteResult::Decided(Verdict::new(Position(1), Outcome::Aborted));
    });
}

#[test]
fn a_page_may_be_stale_only_outside_the_keys_that_it_covers() {
    let create_filters: [fn(KeyRange) -> Filter; 2] = [Filter::Range, |range| Filter::IndexedRange(7, range)];
    for create_filter in create_filters {
        let mut page = create_read(1, 300, 1, ACCOUNTS, [(0, 1)]);
        page.selection.filter = create_filter(KeyRange::between(0, 1));
        let history = create_history([create_put(1, ACCOUNTS, 0), create_put(2, ACCOUNTS, 1)], [page]);
        assert_detected(Promise::Linearizability, history, |history| {
            history.reads[0].selection.filter = create_filter(KeyRange::between(0, 2));
        });
    }
}

#[test]
fn a_visible_row_of_a_refused_write_is_detected() {
    let history = create_history([create_put(1, ACCOUNTS, 0)], [create_read(0, 200, 1, ACCOUNTS, [(0, 1)])]);
    assert_detected(Promise::NotApplied, history, |history| {
        history.writes[0].result = WriteResult::NotApplied("refused".to_owned());
    });
}

#[test]
fn a_second_verdict_or_payload_violates_an_idempotency_key() {
    let mut write = create_put(1, ACCOUNTS, 0);
    get_transaction(&mut write).idempotency_key = Some("key".to_owned());
    let history = create_history([write.clone(), Write { intent_id: None, ..write }], []);
    assert_detected(Promise::IdempotencyKey, history.clone(), |history| history.writes[1].result = create_commit(2));
    assert_detected(Promise::IdempotencyKey, history, |history| {
        get_transaction(&mut history.writes[1]).mutations.clear()
    });
}

#[test]
fn a_hold_one_millisecond_before_the_expiry_is_a_double_booking() {
    let holds = [1, 2].map(|position| {
        create_write(position, SEATS, 0, MutationKind::Create { value: create_value(position), ttl_ms: Some(100) })
    });
    let mut history = create_history(holds, []);
    for (position, time_ms) in [(1, 100), (2, 200)] {
        let filter = Filter::Keys(Vec::new());
        let mut read = create_read(0, 100 * position + 50, position, SEATS, []);
        (read.time, read.selection.filter) = (Some(Timestamp(time_ms)), filter);
        history.reads.push(read);
    }
    assert_detected(Promise::NoDoubleBooking, history.clone(), |history| history.reads[1].time = Some(Timestamp(199)));
    assert_detected(Promise::LogTime, history.clone(), |history| history.reads[0].time = Some(Timestamp(201)));
    assert_detected(Promise::LogTime, history, |history| history.reads[1].time = Some(Timestamp(3_600_000)));
}

#[test]
fn a_rejection_must_show_its_row_until_that_is_replaced_or_expires() {
    let create_hold = |position| {
        create_write(position, SEATS, 0, MutationKind::Create { value: create_value(position), ttl_ms: Some(250) })
    };
    let failed_check = FailedCheck { table: SEATS.into(), key: 0.into(), reason: FailureReason::RowExists, row: None };
    let verdict = Verdict::new(Position(2), Outcome::Rejected(failed_check.into()));
    let mut rejected = Write { result: WriteResult::Decided(verdict), ..create_hold(2) };
    rejected.call.end_us = 450_000;
    let reads = [1, 2, 3].map(|position| {
        let mut read = create_read(0, 1000 + 100 * position, position, SEATS, []);
        (read.time, read.selection.filter) = (Some(Timestamp(100 * position)), Filter::Keys(Vec::new()));
        read.consistency = Consistency::AtPosition(Position(position));
        read
    });
    // The row is replaced at 300 ms, or expires at 350 ms.
    for later_write in [create_put(3, SEATS, 0), create_put(3, SEATS, 1)] {
        let history = create_history([create_hold(1), rejected.clone(), later_write], reads.clone());
        assert_detected(Promise::NoDoubleBooking, history, |history| history.writes[1].call.end_us = 210_000);
    }
}

#[test]
fn an_increment_below_its_floor_is_detected() {
    let create_increment = |position, delta| {
        let kind = MutationKind::Increment { path: "count".to_owned(), delta, floor: Some(0), ceiling: None };
        create_write(position, COUNTERS, 0, kind)
    };
    let history = create_history([create_increment(1, 2), create_increment(2, -2)], []);
    assert_detected(Promise::CounterBounds, history, |history| history.writes[1] = create_increment(2, -3));
}

#[test]
fn two_users_with_one_indexed_value_violate_uniqueness() {
    let history = create_history([create_put(1, USERS, 0), create_put(2, USERS, 0)], []);
    assert_detected(Promise::UniqueIndex, history, |history| history.writes[1] = create_put(2, USERS, 1));
}

#[test]
fn an_insert_that_replaces_a_row_is_detected() {
    let insert = Write { result: create_commit(2), ..create_direct_insert(2) };
    let history = create_history([create_put(1, ORDERS, 1), insert], []);
    assert_detected(Promise::InsertOrder, history, |history| history.writes[0] = create_put(1, ORDERS, 0));
}

#[test]
fn a_commit_that_missed_a_phantom_violates_serializability() {
    let read_set = vec![create_read(0, 0, 1, ACCOUNTS, [(0, 1)]).selection];
    let history = create_history([create_put(1, ACCOUNTS, 0), Write { read_set, ..create_put(2, ACCOUNTS, 1) }], []);
    assert_detected(Promise::Serializability, history, |history| history.writes[1].read_set[0].rows.clear());
}

#[test]
fn a_scan_of_two_positions_is_no_snapshot() {
    let writes = [create_put(1, ACCOUNTS, 0), create_put(2, ACCOUNTS, 1)];
    let history = create_history(writes, [create_read(1, 205, 1, ACCOUNTS, [(0, 1)])]);
    assert_detected(Promise::Snapshot, history, |history| history.reads[0].selection.rows.push(create_row(1, 2)));
}

#[test]
fn a_stale_read_violates_its_consistency_level() {
    // The write completes at 110 ms.
    for (promise, consistency, last_allowed_start_ms) in
        [(Promise::Linearizability, Consistency::Strong, 110), (Promise::LocalStaleness, Consistency::Local, 410)]
    {
        let read = Read { consistency, ..create_read(1, last_allowed_start_ms, 0, ACCOUNTS, []) };
        let history = create_history([create_put(1, ACCOUNTS, 0)], [read]);
        assert_detected(promise, history, |history| history.reads[0].call.start_us += 1);
    }
}

#[test]
fn a_write_ordered_before_a_completed_one_violates_linearizability() {
    let history = create_history([create_put(2, ACCOUNTS, 0), create_put(3, ACCOUNTS, 1)], []);
    assert_detected(Promise::Linearizability, history, |history| history.writes[1].result = create_commit(1));
}

#[test]
fn a_read_without_an_own_direct_insert_is_detected() {
    for filter in [Filter::Keys(vec![0.into()]), Filter::Range(KeyRange::all()), Filter::Indexed(7)] {
        let mut own_read = create_read(0, 120, 0, ORDERS, [(0, 1)]);
        (own_read.selection.filter, own_read.selection.rows[0].version) = (filter, Position(0));
        let history = create_history([create_direct_insert(1)], [own_read, create_read(1, 200, 1, ORDERS, [(0, 1)])]);
        assert_detected(Promise::ReadYourWrites, history.clone(), |history| history.reads[0].selection.rows.clear());
        assert_detected(Promise::Snapshot, history.clone(), |history| {
            history.reads[0].consistency = Consistency::StrongSnapshot
        });
        assert_detected(Promise::ReadYourWrites, history, |history| {
            (history.reads[0].consistency, history.reads[0].selection.rows) = (Consistency::StrongSnapshot, Vec::new());
        });
    }
}

#[test]
fn a_decreasing_position_violates_monotonic_reads() {
    let history = create_history([], [create_read(0, 100, 2, USERS, []), create_read(0, 200, 2, USERS, [])]);
    assert_detected(Promise::MonotonicReads, history, |history| history.reads[1].position = Position(1));
}

#[test]
fn a_late_fold_is_excused_only_by_a_storage_fault_or_a_cpu_limit() {
    let mut reads: Vec<Read> = (1..15).map(|position| create_read(1, 100 * position, position, ORDERS, [])).collect();
    reads.push(create_read(1, 1500, 15, ORDERS, [(0, 15)]));
    let insert = Write { call: create_call(0, 100), ..create_direct_insert(15) };
    let mut history = create_history([insert], reads);
    history.faults.push(create_outage(500, 600));
    assert_detected(Promise::DirectVisibility, history.clone(), |history| history.faults[0].affects_storage = false);
    (history.faults[0].affects_storage, history.faults[0].limits_cpu) = (false, true);
    assert_detected(Promise::DirectVisibility, history, |history| history.faults[0].limits_cpu = false);
}

#[test]
fn a_gap_or_a_repeat_violates_a_watch() {
    let mut history = create_history([create_put(1, ACCOUNTS, 0), create_put(2, ACCOUNTS, 0)], []);
    history.deliveries = vec![create_delivery(0, 1), create_delivery(1, 2)];
    assert_detected(Promise::Watch, history.clone(), |history| history.deliveries = vec![create_delivery(0, 2)]);
    assert_detected(Promise::Watch, history, |history| history.deliveries.push(create_delivery(2, 2)));
}

#[test]
fn an_outcome_that_stays_unknown_violates_recovery() {
    let history = create_history([create_put(1, ACCOUNTS, 0)], []);
    assert_detected(Promise::Recovery, history, |history| history.writes[0].result = WriteResult::Unknown);
}

#[test]
fn a_stall_is_excused_only_while_every_node_has_a_fault() {
    let mut history = create_history([], [create_read(0, 0, 1, USERS, []), create_read(0, 9000, 2, USERS, [])]);
    (history.node_count, history.faults) = (1, vec![create_outage(100, 8000)]);
    assert_detected(Promise::Availability, history, |history| history.node_count = 2);
}

#[test]
fn a_lost_connection_is_resolved_by_an_idempotency_key() {
    let mut repeat = create_put(1, RECEIPTS, 0);
    get_transaction(&mut repeat).idempotency_key = Some("key".to_owned());
    let lost = Write { intent_id: None, result: WriteResult::Unknown, ..repeat.clone() };
    assert_detected(Promise::Recovery, create_history([lost, repeat], []), |history| history.writes.truncate(1));
}

#[test]
fn an_insert_with_a_lost_connection_may_be_applied_at_most_once() {
    let insert = Write { intent_id: None, result: WriteResult::Unknown, ..create_direct_insert(1) };
    let reads = [create_read(1, 200, 1, ORDERS, [(0, 1)]), create_read(1, 300, 2, ORDERS, [(0, 1)])];
    assert_detected(Promise::ExactlyOnce, create_history([insert], reads), |history| {
        history.reads[1].selection.rows[0].version = Position(2);
    });
}

#[test]
fn a_backup_without_an_acknowledged_write_is_detected() {
    let writes = [create_put(1, ACCOUNTS, 0), create_direct_insert(2)];
    let mut history = create_history(writes, [create_read(1, 400, 2, ORDERS, [(0, 2)])]);
    let order_keys = [0.into()].into();
    history.backups.push(Backup { start_us: 300_000, position: Position(1), order_keys, ..Backup::default() });
    assert_detected(Promise::Backup, history.clone(), |history| history.backups[0].position = Position(0));
    assert_detected(Promise::Backup, history, |history| history.backups[0].order_keys.clear());
}

#[test]
fn an_allocation_must_take_the_first_available_keys_and_report_them() {
    let writes = [create_put(1, POOL, 0), create_put(2, POOL, 2), create_allocation(3, 1), create_allocation(4, 1)];
    let mut history = create_history(writes, []);
    history.results =
        [(3, 0), (4, 2)].map(|(position, key)| create_results(position, MutationResult::Keys(vec![key.into()]))).into();
    assert_detected(Promise::Results, history.clone(), |history| {
        history.results[1].results = history.results[0].results.clone()
    });
    assert_detected(Promise::Allocation, history.clone(), |history| history.writes[2] = create_allocation(3, 2));
    assert_detected(Promise::Allocation, history.clone(), |history| history.writes.push(create_allocation(5, 1)));
    assert_detected(Promise::Allocation, history, |history| {
        history.writes[3].result = create_absence(4, Key::default())
    });
}

#[test]
fn results_may_be_missing_only_beyond_the_retention() {
    let increment = MutationKind::Increment { path: "count".to_owned(), delta: 2, floor: None, ceiling: None };
    let mut history = create_history([create_write(1, COUNTERS, 0, increment)], []);
    let repeat = ReportedResults { call: create_call(0, 9000), position: Position(1), results: Vec::new() };
    history.results = vec![create_results(1, MutationResult::Counter(2)), repeat];
    assert_detected(Promise::Results, history.clone(), |history| {
        history.results[0] = create_results(1, MutationResult::Counter(4))
    });
    assert_detected(Promise::Results, history, |history| history.retention_ms = 60_000);
}

#[test]
fn a_range_deletion_must_remove_and_count_its_first_rows() {
    let kind = MutationKind::DeleteRange(RangeDeletion { range: KeyRange::all(), limit: Some(1) }.into());
    let writes = [create_put(1, ACCOUNTS, 0), create_put(2, ACCOUNTS, 1), create_write(3, ACCOUNTS, 0, kind)];
    let mut history = create_history(writes, [create_read(0, 400, 3, ACCOUNTS, [(1, 2)])]);
    history.results = vec![create_results(3, MutationResult::Counter(1))];
    assert_detected(Promise::Snapshot, history.clone(), |history| {
        history.reads[0].selection.rows = vec![create_row(0, 1)]
    });
    assert_detected(Promise::Results, history, |history| {
        history.results = vec![create_results(3, MutationResult::Counter(2))]
    });
}

#[test]
fn a_lookup_must_find_a_completed_verdict() {
    let mut write = create_put(1, ACCOUNTS, 0);
    get_transaction(&mut write).idempotency_key = Some("key".to_owned());
    let mut history = create_history([write], []);
    history.key_lookups.push(KeyLookup { call: create_call(1, 110), key: "key".to_owned(), verdict: None });
    assert_detected(Promise::KeyLookup, history.clone(), |history| history.key_lookups[0].call.start_us += 1);
    for (position, outcome) in [(2, Outcome::Committed), (1, Outcome::Aborted)] {
        let verdict = Some(Verdict::new(Position(position), outcome));
        assert_detected(Promise::KeyLookup, history.clone(), |history| history.key_lookups[0].verdict = verdict);
    }
}

#[test]
fn a_watch_of_tables_must_have_every_change_previous_row_and_expiry_once() {
    let hold = create_write(2, SEATS, 0, MutationKind::Put { value: create_value(2), ttl_ms: Some(100) });
    let mut history = create_history([create_put(1, SEATS, 0), hold, create_put(5, SEATS, 0)], []);
    let held_row = Row { expires_at: Some(Timestamp(300)), ..create_row(0, 2) };
    let put = |row: Row| TableChangeKind::Put { value: row.value, expires_at: row.expires_at };
    let changes = [
        (1, put(create_row(0, 1)), None),
        (2, put(held_row.clone()), Some(create_row(0, 1))),
        (3, TableChangeKind::Expire, Some(held_row)),
        (5, put(create_row(0, 5)), None),
    ];
    let change_sets = changes.map(|(position, kind, previous)| TableChangeSet {
        position: Position(position),
        time: Timestamp(100 * position),
        changes: vec![TableChange { table: SEATS.into(), key: 0.into(), kind, previous }],
    });
    history.feeds.push(Feed { after: Position(0), end_position: Position(5), change_sets: change_sets.into() });
    let corruptions: [fn(&mut Vec<TableChangeSet>); 8] = [
        |sets| _ = sets.remove(0),
        |sets| _ = sets.remove(2),
        |sets| _ = sets.pop(),
        |sets| sets.insert(1, sets[0].clone()),
        |sets| sets.insert(3, TableChangeSet { position: Position(4), ..sets[2].clone() }),
        |sets| sets[1].changes[0].previous = None,
        |sets| sets[2].time = Timestamp(299),
        |sets| sets[2].changes[0].kind = TableChangeKind::Delete,
    ];
    for corrupt in corruptions {
        assert_detected(Promise::TableWatch, history.clone(), |history| corrupt(&mut history.feeds[0].change_sets));
    }
}

#[test]
fn a_read_as_of_a_time_must_have_the_last_position_up_to_it() {
    let reads = [1, 2].map(|position| Read {
        time: Some(Timestamp(100 * position)),
        consistency: Consistency::AtTime(Timestamp(100 * position)),
        ..create_read(0, 500, position, USERS, [])
    });
    for time_ms in [99, 200] {
        assert_detected(Promise::AsOfTime, create_history([], reads.clone()), |history| {
            history.reads[0].consistency = Consistency::AtTime(Timestamp(time_ms));
        });
    }
}

#[test]
fn only_a_purge_excuses_a_refused_position_or_an_erased_key() {
    let update = create_write(2, USERS, 0, MutationKind::SetExpiry { ttl_ms: None });
    let resolve = Write { operation: Operation::Abort, result: create_absence(2, "".into()), ..update.clone() };
    let mut history = create_history([Write { result: create_absence(2, 0.into()), ..update }, resolve], []);
    history.purge = Some(Purge { start_us: 300_000, position: Position(2) });
    history.retention_refusals.push((Position(1), 400_000));
    assert_detected(Promise::Retention, history.clone(), |history| history.purge = None);
    assert_detected(Promise::FinalVerdict, history.clone(), |history| history.purge = None);
    assert_detected(Promise::FinalVerdict, history, |history| {
        history.writes[1].result = create_absence(2, Key::default())
    });
}

#[test]
fn an_omitted_row_is_judged_by_its_key_although_another_answer_has_lost_that() {
    let create_rejection = |key| {
        let failed_check = FailedCheck { table: USERS.into(), key, reason: FailureReason::RowExists, row: None };
        WriteResult::Decided(Verdict::new(Position(2), Outcome::Rejected(failed_check.into())))
    };
    let mut write = create_write(2, USERS, 0, MutationKind::Create { value: create_value(2), ttl_ms: None });
    get_transaction(&mut write).idempotency_key = Some("key".to_owned());
    let erased = Write { call: create_call(0, 900), result: create_rejection(Key::default()), ..write.clone() };
    let mut omitted = Write { intent_id: None, result: create_rejection(0.into()), ..write };
    omitted.call.end_us = 450_000;
    let mut history = create_history([create_put(1, USERS, 0), erased, omitted, create_put(3, USERS, 0)], []);
    history.purge = Some(Purge { start_us: 500_000, position: Position(3) });
    assert_detected(Promise::UniqueIndex, history, |history| history.writes[2].call.end_us = 210_000);
}

#[test]
fn a_remaining_copy_or_a_search_that_finds_nothing_violates_a_purge() {
    let erasure = Erasure { remaining_copies: Vec::new(), is_live_value_found: true };
    let history = History { erasure: Some(erasure.clone()), ..History::default() };
    for erasure in [Erasure::default(), Erasure { remaining_copies: vec!["archive/1".to_owned()], ..erasure }] {
        assert_detected(Promise::Purge, history.clone(), |history| history.erasure = Some(erasure));
    }
}

#[track_caller]
fn assert_detected(promise: Promise, mut history: History, corrupt_history: impl FnOnce(&mut History)) {
    let report = check_history(&history);
    assert!(report.violations.is_empty(), "the correct history fails:\n{report}");
    corrupt_history(&mut history);
    let report = check_history(&history);
    assert!(report.violations.iter().any(|violation| violation.promise == promise), "expected {promise:?}:\n{report}");
}

fn create_history(writes: impl Into<Vec<Write>>, reads: impl Into<Vec<Read>>) -> History {
    History { writes: writes.into(), reads: reads.into(), ..History::default() }
}

fn create_call(client_index: usize, start_ms: u64) -> Call {
    Call { client_index, start_us: start_ms * 1000, end_us: (start_ms + 10) * 1000 }
}

/// Client 0 starts it at `100 * position` ms.
fn create_write(position: u64, table: &str, key: i64, kind: MutationKind) -> Write {
    let mutations = vec![Mutation { table: table.into(), key: key.into(), kind }];
    Write {
        call: create_call(0, 100 * position),
        operation: Operation::Transaction(Transaction { mutations, ..Transaction::default() }),
        intent_id: format!("{:032}-{position}", 0).parse::<IntentId>().ok(),
        read_set: Vec::new(),
        result: create_commit(position),
    }
}

fn create_put(position: u64, table: &str, key: i64) -> Write {
    create_write(position, table, key, MutationKind::Put { value: create_value(position), ttl_ms: None })
}

/// Takes `count` adjacent keys.
fn create_allocation(position: u64, count: u32) -> Write {
    let (pool, ranges, value) = (POOL.into(), vec![KeyRange::all()], create_value(position));
    let allocation = Allocation { pool, ranges, count, is_adjacent: true, value, ttl_ms: None };
    create_write(position, HOLDS, 0, MutationKind::Allocate(allocation.into()))
}

fn create_results(position: u64, result: MutationResult) -> ReportedResults {
    ReportedResults { call: create_call(0, 100 * position), position: Position(position), results: vec![result] }
}

/// With the empty key, the rejection of an exhausted pool.
fn create_absence(position: u64, key: Key) -> WriteResult {
    let failed_check = FailedCheck { table: USERS.into(), key, reason: FailureReason::RowAbsent, row: None };
    WriteResult::Decided(Verdict::new(Position(position), Outcome::Rejected(failed_check.into())))
}

fn create_direct_insert(position: u64) -> Write {
    let insert = Insert { table: ORDERS.into(), table_id: None, key: 0.into(), value: create_value(position) };
    Write { operation: Operation::Insert(insert), result: WriteResult::Stored, ..create_put(position, ORDERS, 0) }
}

fn create_commit(position: u64) -> WriteResult {
    WriteResult::Decided(Verdict::new(Position(position), Outcome::Committed))
}

/// A strong scan that returns `rows`, each a key and a version.
fn create_read(
    client_index: usize,
    start_ms: u64,
    position: u64,
    table: &str,
    rows: impl Into<Vec<(i64, u64)>>,
) -> Read {
    let rows = rows.into().into_iter().map(|(key, version)| create_row(key, version)).collect();
    Read {
        call: create_call(client_index, start_ms),
        consistency: Consistency::Strong,
        is_final: false,
        position: Position(position),
        time: None,
        selection: Selection { table: table.into(), filter: Filter::Range(KeyRange::all()), rows },
    }
}

fn create_delivery(after: u64, position: u64) -> Delivery {
    let change = Change { key: 0.into(), kind: ChangeKind::Put { value: create_value(position), expires_at: None } };
    let change_set = ChangeSet { position: Position(position), time: Timestamp(100), changes: vec![change] };
    Delivery { table: ACCOUNTS.into(), after: Position(after), change_set }
}

fn create_outage(start_ms: u64, end_ms: u64) -> FaultWindow {
    let (description, start_us, end_us) = ("outage".to_owned(), start_ms * 1000, end_ms * 1000);
    FaultWindow { description, affects_storage: true, limits_cpu: false, impaired_nodes: vec![0], start_us, end_us }
}

fn create_row(key: i64, version: u64) -> Row {
    Row { key: Key::from(key), value: create_value(version), version: Position(version), expires_at: None }
}

fn create_value(tag: u64) -> Value {
    json!({"tag": tag, "reference": 7}).into()
}

fn get_transaction(write: &mut Write) -> &mut Transaction {
    match &mut write.operation {
        Operation::Transaction(transaction) => transaction,
        operation => panic!("expected a transaction, got {operation:?}"),
    }
}
