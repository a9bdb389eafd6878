//! What transactions and reads take from a checkpoint of large rows.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::FutureExt;
use futures::executor::block_on;
use futures::future::{BoxFuture, ready};
use slotdb_format::block::{BlockSlice, Record, RecordHeader};
use slotdb_format::limits::{MAX_GET_BYTES, MAX_PAGE_BYTES, MAX_READ_ROW_BYTES};
use slotdb_format::log::StateKey;
use slotdb_format::model::*;
use slotdb_format::wire::{Refusal, RequestError};
use slotdb_lsm::table::ReadPriority;
use slotdb_lsm::{BaseReader, LoadError, ScanRequest};
use slotdb_txn::*;

use crate::harness::*;

const ROW_BYTES: usize = 1_000_000;
const ROW_COUNT: i64 = 80;

/// Counts the bytes of the values and blocks that are read.
struct MeteredBase {
    base: UncachedBase,
    read_bytes: AtomicUsize,
}

impl BaseReader for MeteredBase {
    fn get_cached(&self, _key: &StateKey) -> Option<Option<Record>> {
        None
    }

    fn get_with_priority<'a>(
        &'a self,
        key: &'a StateKey,
        _priority: ReadPriority,
    ) -> BoxFuture<'a, Result<Option<Record>, LoadError>> {
        self.read_bytes
            .fetch_add(self.base.records.get(key).map_or(0, |record| record.value.get_value_bytes()), Relaxed);
        self.base.get(key)
    }

    fn get_header<'a>(
        &'a self,
        key: &'a StateKey,
        _: ReadPriority,
    ) -> BoxFuture<'a, Result<Option<RecordHeader>, LoadError>> {
        ready(Ok(self.base.records.get(key).map(Record::get_header))).boxed()
    }

    fn get_run_count(&self) -> usize {
        1
    }

    fn read_block<'a>(
        &'a self,
        run_index: usize,
        request: &'a ScanRequest,
        is_sequential: bool,
    ) -> BoxFuture<'a, Result<Option<BlockSlice>, LoadError>> {
        let count_bytes = |slice: &BlockSlice| _ = self.read_bytes.fetch_add(slice.block.get_memory_bytes(), Relaxed);
        let read = self.base.read_block(run_index, request, is_sequential);
        read.inspect(move |result| result.iter().flatten().for_each(count_bytes)).boxed()
    }
}

/// `ROW_COUNT` seats of about `ROW_BYTES`, in memory.
fn create_large_rows(is_indexed: bool, ttl_ms: Option<u64>) -> TestDatabase {
    let mut database = TestDatabase::new();
    if is_indexed {
        database.commit(create_index("seats", "n", false));
    }
    for key in 0..ROW_COUNT {
        let text = format!(r#"{{"n":{key},"padding":"{}"}}"#, "x".repeat(ROW_BYTES - 30));
        database.commit(write_rows([create_seat(key, &text, ttl_ms)]));
    }
    database
}

/// Moves all rows to the checkpoint.
fn meter_checkpoint(database: &mut TestDatabase) -> Arc<MeteredBase> {
    database.flush_to_checkpoint();
    let reader = Arc::new(MeteredBase { base: database.base.clone(), read_bytes: AtomicUsize::new(0) });
    database.state.install_checkpoint(Checkpoint { reader: reader.clone(), ..database.state.get_checkpoint().clone() });
    database.sequencer = Sequencer::new(&database.state);
    reader
}

fn mutate_all_seats(kinds: &[MutationKind]) -> Operation {
    write_rows(kinds.iter().flat_map(|kind| (0..ROW_COUNT).map(|key| mutate_seat(key, kind.clone()))))
}

fn create_increment() -> MutationKind {
    MutationKind::Increment { path: "n".into(), delta: 1, floor: None, ceiling: None }
}

fn check_number(key: i64, number: i64) -> Check {
    check_seat(
        key,
        Condition::Field { path: "n".into(), comparison: Comparison::Equal, operand: number.to_string().into() },
    )
}

#[test]
fn an_operation_that_reads_no_field_loads_no_value() {
    let put = MutationKind::Put { value: create_json("1"), ttl_ms: None };
    let checks = (0..ROW_COUNT).flat_map(|key| {
        let version = slotdb_format::ids::Position(3 + key as u64);
        [
            check_seat(key, Condition::Exists),
            check_seat(key, Condition::Version(version)),
            check_seat(-1, Condition::Absent),
        ]
    });
    let cases = [
        (create_transaction(checks.collect(), []), None, true),
        (mutate_all_seats(&[put]), None, true),
        (mutate_all_seats(&[MutationKind::Delete, create_increment()]), None, true),
        (mutate_all_seats(&[MutationKind::SetExpiry { ttl_ms: None }, MutationKind::Delete]), None, true),
        (mutate_all_seats(&[create_increment()]), Some(1), true),
        (write_rows([create_seat(1, "1", None)]), None, false),
        (Operation::Insert(create_insert("seats", 1, "1")), None, false),
    ];
    for (case_index, (operation, ttl_ms, is_committed)) in cases.into_iter().enumerate() {
        let mut database = create_large_rows(false, ttl_ms);
        let base = meter_checkpoint(&mut database);
        database.time.0 += 1;
        let intent_id = database.submit(operation);
        assert!(base.read_bytes.load(Relaxed) < 1000, "case {case_index}");
        database.commit_all();
        assert_eq!(database.get_verdict(intent_id).outcome == Outcome::Committed, is_committed, "case {case_index}");
    }
}

#[test]
fn a_transaction_past_a_limit_loads_a_bounded_size_and_gets_the_verdict_that_it_gets_in_memory() {
    let set_expiry = MutationKind::SetExpiry { ttl_ms: None };
    let cases = [
        (
            false,
            create_transaction((0..ROW_COUNT).map(|key| check_number(key, key)).collect(), []),
            "33554432 bytes of JSON",
        ),
        (false, mutate_all_seats(&[create_increment(), MutationKind::Delete]), "33554432 bytes of JSON"),
        (false, mutate_all_seats(&[set_expiry.clone(), set_expiry]), "50331648 bytes of stored rows"),
        (true, mutate_all_seats(&[MutationKind::Delete]), "50331648 bytes of stored rows"),
    ];
    for (is_indexed, operation, expected_text) in cases {
        let mut database = create_large_rows(is_indexed, None);
        let expected = database.execute(operation.clone()).outcome;
        let base = meter_checkpoint(&mut database);
        let verdict = database.execute(operation);
        assert_eq!(verdict.outcome, expected);
        assert_invalid(verdict, expected_text);
        assert!(base.read_bytes.load(Relaxed) <= MAX_READ_ROW_BYTES + 3 * ROW_BYTES);
    }
}

#[test]
fn a_load_reads_no_value_past_its_byte_limit_and_reports_it() {
    let mut database = create_large_rows(false, None);
    let base = meter_checkpoint(&mut database);
    let intent = create_intent(0, 1000, 0, write_rows([mutate_seat(1, create_increment())]));
    let submission = Submission { unfolded: Vec::new(), intent };
    let result = database.sequencer.sequence_submission(
        &submission,
        KeyProbe::default(),
        &LoadedRecords::default(),
        database.time,
    );
    let loaded = block_on(result.unwrap_err().with_byte_limit(32 << 10).execute()).unwrap();
    assert!(loaded.get_byte_count() > 32 << 10 && base.read_bytes.load(Relaxed) < 1000);
}

#[test]
fn loaded_rows_outlive_checkpoints_unless_they_are_written() {
    // Layers that a checkpoint covers stay in memory for 10 s.
    for checkpoint_interval_ms in [1, 20_000] {
        let mut database = TestDatabase::new();
        database.commit(write_rows((0..100).map(|key| put_seat(key, r#"{"n":0}"#))));
        database.flush_to_checkpoint();
        let checks = (0..100).map(|key| check_number(key, i64::from(key == 7))).collect();
        let submission =
            Submission { unfolded: Vec::new(), intent: create_intent(0, 1000, 0, create_transaction(checks, [])) };
        let (mut loaded, mut key_counts) = (LoadedRecords::default(), Vec::new());
        while let Err(request) =
            database.sequencer.sequence_submission(&submission, KeyProbe::default(), &loaded, database.time)
        {
            key_counts.push(request.get_key_count());
            assert!(key_counts.len() <= 2, "{key_counts:?}");
            loaded = block_on(request.execute()).unwrap();
            for key in [if key_counts.len() == 1 { 7 } else { -1 }, -1, -1] {
                database.time.0 += checkpoint_interval_ms;
                database.commit(write_rows([put_seat(key, r#"{"n":1}"#)]));
                database.flush_to_checkpoint();
            }
        }
        database.commit_all();
        assert_eq!(key_counts, [100, 1]);
        assert_eq!(database.get_verdict(submission.intent.id).outcome, Outcome::Committed);
    }
}

#[test]
fn a_get_is_refused_before_its_rows_are_read() {
    let mut database = create_large_rows(false, None);
    let base = meter_checkpoint(&mut database);
    let create_get =
        |key_count| Query::Get { keys: (0..key_count).map(|key| ("seats".into(), Key::from(key))).collect() };
    let error = database.execute_query(&create_get(ROW_COUNT)).unwrap_err();
    assert!(error.to_string().contains(&format!("the limit of {MAX_GET_BYTES} bytes")), "{error}");
    let (snapshot, query) = (database.state.get_snapshot(), create_get(10));
    let result = block_on(snapshot.execute_bounded_query(&query, &[], &mut |total_bytes| total_bytes < 9 * ROW_BYTES));
    assert_eq!((result, base.read_bytes.load(Relaxed)), (Err(RequestError::Refused(Refusal::Overloaded)), 0));
}

#[test]
fn an_index_page_reads_only_the_rows_that_it_returns() {
    let mut database = create_large_rows(true, None);
    let base = meter_checkpoint(&mut database);
    let result = database.execute_query(&create_scan("seats", Some("n"), KeyRange::all()));
    assert!(matches!(result, Ok(QueryResult::Page { rows, remaining: Some(_) }) if rows.len() == 5));
    assert!(base.read_bytes.load(Relaxed) < MAX_PAGE_BYTES + ROW_BYTES);
    assert_eq!(database.scan_keys("seats", Some("n"), KeyRange::all()).len(), ROW_COUNT as usize);
}

#[test]
fn a_page_crosses_a_bounded_size_of_expired_or_deleted_rows() {
    for ttl_ms in [Some(1), None] {
        let mut database = create_large_rows(false, ttl_ms);
        let base = meter_checkpoint(&mut database);
        database.time.0 += 1;
        database.commit(mutate_all_seats(&[MutationKind::Delete]));
        database.commit(write_rows([put_seat(ROW_COUNT, "1")]));
        let result = database.execute_query(&create_scan("seats", None, KeyRange::all()));
        assert!(matches!(result, Ok(QueryResult::Page { rows, remaining: Some(_) }) if rows.is_empty()));
        assert!(base.read_bytes.load(Relaxed) < 40 * ROW_BYTES);
        assert_eq!(database.scan_keys("seats", None, KeyRange::all()), [ROW_COUNT.into()]);
    }
}

#[test]
fn range_checks_read_only_their_own_ranges_in_one_load_however_many_rows_expire() {
    let measure_checks = |expiring_count: i64| {
        let mut database = TestDatabase::new();
        database.commit(create_index("seats", "n", false));
        let create_hold = |key: i64, ttl_ms| create_seat((key, 0), &format!(r#"{{"n":{key}}}"#), Some(ttl_ms));
        database.commit(write_rows((0..10).map(|key| create_hold(key, 1000))));
        for first_key in (0..expiring_count).step_by(100) {
            database.commit(write_rows((first_key..first_key + 100).map(|key| create_hold(100 + key, 10))));
        }
        let (position, base) = (database.state.get_position(), meter_checkpoint(&mut database));
        database.commit(write_rows([]));
        base.read_bytes.store(0, Relaxed);
        database.time.0 += 10;
        let checks = [None, Some("n".into())].into_iter().flat_map(|index| {
            let create_check = move |key| Check::RangeUnchanged {
                table: "seats".into(),
                index: index.clone(),
                range: KeyRange::prefix(key),
                position,
            };
            (0..10).map(create_check)
        });
        let load_count = database.load_count;
        database.commit(create_transaction(checks.collect(), []));
        (database.load_count - load_count, base.read_bytes.load(Relaxed))
    };
    let (load_count, read_bytes) = measure_checks(100);
    assert!(load_count == 1 && read_bytes < 20 * 200, "{load_count} loads read {read_bytes} bytes");
    assert_eq!(measure_checks(20_000), (load_count, read_bytes));
}
