//! Allocation from a pool, the results of mutations, and the attempts of closures with a key.

use std::time::Duration;

use futures::FutureExt;
use slotdb_format::codec::encode_value;
use slotdb_format::log::StoredOutcome;
use slotdb_format::model::*;
use slotdb_txn::LoadedRecords;

use crate::harness::*;

fn create_database(keys: impl IntoIterator<Item = impl Into<Key>>) -> TestDatabase {
    let mut database = TestDatabase::new();
    database.commit(Operation::CreateTable { name: "venue".into(), options: TableOptions::default() });
    let mutations: Vec<_> = keys.into_iter().map(add_to_venue).collect();
    mutations.chunks(1000).for_each(|chunk| _ = database.commit(write_rows(chunk.to_vec())));
    database
}

fn add_to_venue(key: impl Into<Key>) -> Mutation {
    Mutation { table: "venue".into(), ..put_seat(key, "{}") }
}

fn request_seats(count: u32) -> Allocation {
    Allocation::new("venue", count, create_json(r#"{"cart":1}"#))
}

fn to_mutation(allocation: Allocation) -> Mutation {
    mutate_seat(Key::default(), MutationKind::Allocate(Box::new(allocation)))
}

fn increment_seat(key: i64, delta: i64) -> Mutation {
    mutate_seat(key, MutationKind::Increment { path: "count".to_owned(), delta, floor: None, ceiling: None })
}

fn list_keys(keys: impl IntoIterator<Item = impl Into<Key>>) -> Vec<MutationResult> {
    vec![MutationResult::Keys(keys.into_iter().map(Into::into).collect())]
}

/// The results in the entry of `mutations`, which must commit.
#[track_caller]
fn commit_mutations(database: &mut TestDatabase, mutations: impl IntoIterator<Item = Mutation>) -> Vec<MutationResult> {
    let position = database.commit(write_rows(mutations));
    database.committed.last().unwrap().find_results(position).unwrap()
}

#[track_caller]
fn allocate_seats(database: &mut TestDatabase, allocation: Allocation) -> Vec<MutationResult> {
    commit_mutations(database, [to_mutation(allocation)])
}

#[track_caller]
fn assert_exhausted(database: &mut TestDatabase, allocation: Allocation) {
    let failed_check = expect_rejection(database.execute(write_rows([to_mutation(allocation)])));
    assert!(failed_check.is_exhausted() && &*failed_check.table == "venue", "{failed_check:?}");
}

#[test]
fn ranges_are_searched_in_order_and_all_keys_or_none_are_taken() {
    let mut database = create_database([("A", 1), ("A", 2), ("B", 1), ("B", 2), ("C", 1)]);
    let ranges = ["B", "B", "A"].map(KeyRange::prefix);
    assert_exhausted(&mut database, request_seats(5).ranges(ranges.clone()));
    assert_eq!(database.scan_keys("seats", None, KeyRange::all()), []);
    let expected = list_keys([("B", 1), ("B", 2), ("A", 1)]);
    assert_eq!(allocate_seats(&mut database, request_seats(3).ranges(ranges)), expected);
    assert_eq!(database.get_text("seats", ("A", 1)).as_deref(), Some(r#"{"cart":1}"#));
    assert_eq!(allocate_seats(&mut database, request_seats(2)), list_keys([("A", 2), ("C", 1)]));
    assert_exhausted(&mut database, request_seats(1));
}

#[test]
fn adjacent_keys_cross_no_aisle_row_claim_or_range_bound() {
    let mut database =
        create_database([("A", 1), ("A", 2), ("A", 4), ("A", 5)].into_iter().chain((6..=12).map(|seat| ("B", seat))));
    database.commit(write_rows([put_seat(("B", 8), "1")]));
    let halves = [KeyRange::between(("B", 0), ("B", 11)), KeyRange::between(("B", 11), ("B", 13))];
    assert_exhausted(&mut database, request_seats(3).adjacent().ranges(halves));
    let from_middle = request_seats(3).adjacent().ranges([KeyRange::between(("B", 10), "C")]);
    assert_eq!(allocate_seats(&mut database, from_middle), list_keys([("B", 10), ("B", 11), ("B", 12)]));
    database.commit(write_rows([mutate_seat(("B", 8), MutationKind::Delete)]));
    assert_eq!(allocate_seats(&mut database, request_seats(4).adjacent()), list_keys((6..=9).map(|seat| ("B", seat))));
}

#[test]
fn a_key_is_available_from_the_expiry_of_its_claim_also_on_a_new_leader() {
    let mut database = create_database(1..=3);
    database.commit(create_index("seats", "cart", false));
    allocate_seats(&mut database, request_seats(3).ttl(Duration::from_millis(100)));
    let set_expiry = |key: i64, ttl_ms| mutate_seat(key, MutationKind::SetExpiry { ttl_ms });
    database.commit(write_rows([set_expiry(1, None), set_expiry(2, Some(200))]));
    database.time.0 += 99;
    assert_exhausted(&mut database, request_seats(1));
    database.time.0 += 1;
    assert_eq!(
        allocate_seats(&mut database, Allocation::new("venue", 1, create_json(r#"{"cart":2}"#))),
        list_keys([3])
    );
    assert_eq!(database.scan_keys("seats", Some("cart"), KeyRange::prefix(1)), [1.into(), 2.into()]);
    database.flush_to_checkpoint();
    database.replace_leader();
    assert_exhausted(&mut database, request_seats(1));
    database.time.0 += 100;
    assert_eq!(allocate_seats(&mut database, request_seats(1)), list_keys([2]));
    database.finish_background_work();
    assert_eq!(database.scan_keys("seats", None, KeyRange::all()).len(), 3);
}

#[test]
fn an_allocation_sees_earlier_mutations_and_a_rejection_releases_its_keys() {
    let mut database = create_database(1..=3);
    allocate_seats(&mut database, request_seats(1));
    let rejected = [to_mutation(request_seats(1)), to_mutation(request_seats(1)), create_seat(3, "1", None)];
    assert_eq!(expect_rejection(database.execute(write_rows(rejected))).key, 3.into());
    let mutations =
        [mutate_seat(1, MutationKind::Delete), put_seat(2, "1"), add_to_venue(0), to_mutation(request_seats(3))];
    assert_eq!(commit_mutations(&mut database, mutations), list_keys([0, 1, 3]));
}

#[test]
fn a_sale_loads_no_more_at_its_end_than_at_its_start() {
    let mut database = create_database((0..500).flat_map(|row| (0..21).map(move |seat| (row, seat))));
    let mut load_counts = Vec::new();
    for row in 0..500 {
        let load_count = database.load_count;
        for first_seat in [0, 10] {
            let expected = list_keys((first_seat..first_seat + 10).map(|seat| (row, seat)));
            assert_eq!(allocate_seats(&mut database, request_seats(10).adjacent()), expected);
        }
        load_counts.push(database.load_count - load_count);
        // It reads the next page of the pool, for which no allocation then waits.
        database.run_background_step();
    }
    assert!(load_counts[1..].iter().all(|count| *count == load_counts[1]), "{load_counts:?}");
    assert_exhausted(&mut database, request_seats(2).adjacent());
    assert_eq!(allocate_seats(&mut database, request_seats(2)), list_keys([(0, 20), (1, 20)]));
}

#[test]
fn a_search_continues_over_pages_and_over_attempts() {
    let list_codes = |numbers: std::ops::Range<u32>| numbers.map(|number| format!("{number:05}"));
    let mut database = create_database(list_codes(0..9000));
    for start in (0..8000).step_by(1000) {
        let allocation = request_seats(1000).ttl(Duration::from_secs(600));
        assert_eq!(allocate_seats(&mut database, allocation), list_keys(list_codes(start..start + 1000)));
    }
    // Each write to the pool proposes its key again, and one attempt rules out only some of them.
    (0..3).for_each(|step| {
        _ = database.commit(write_rows(list_codes(step * 1000..step * 1000 + 1000).map(add_to_venue)))
    });
    assert_eq!(allocate_seats(&mut database, request_seats(1)), list_keys(["08000"]));
    database.replace_leader();
    assert_eq!(allocate_seats(&mut database, request_seats(1)), list_keys(["08001"]));
}

/// Sequences `transactions` on a new leader, an attempt of each in turn. Each allocates one seat of each of its events.
/// The holds of an event take 1.8 MB, and the indexes may hold 2 MB beside the 1 MiB that an empty one counts as.
fn allocate_past_holds(transactions: &[&[i64]]) -> Vec<Verdict> {
    const HOLD_COUNT: i64 = 13_000;
    let events = transactions.concat();
    let list_seats = |seat_count| events.iter().flat_map(move |event| (0..seat_count).map(move |seat| (*event, seat)));
    let mut database = create_database(list_seats(HOLD_COUNT + 1));
    let holds = Vec::from_iter(list_seats(HOLD_COUNT).map(|key| create_seat(key, "{}", Some(3_600_000))));
    holds.chunks(1000).for_each(|chunk| _ = database.commit(write_rows(chunk.to_vec())));
    database.sequencer.set_max_pool_bytes((1 << 20) + 2_000_000);

    let allocate_seat = |event: &i64| to_mutation(request_seats(1).ranges([KeyRange::between(*event, event + 1)]));
    let create_submission = |(writer, events): (u128, &&[i64])| {
        let intent = create_intent(writer, 0, 0, write_rows(events.iter().map(allocate_seat)));
        Submission { unfolded: Vec::new(), intent }
    };
    let submissions = Vec::from_iter((1..).zip(transactions).map(create_submission));
    let start_load = |submission| (submission, std::future::ready(Ok(LoadedRecords::default())).boxed());
    let mut waiting = Vec::from_iter(submissions.iter().map(start_load));
    for _ in 0..100 {
        waiting.retain_mut(|(submission, load)| {
            // A scan yields several times.
            let Some(loaded) = (0..1000).find_map(|_| load.now_or_never()) else { return true };
            let result =
                database.sequencer.sequence_submission(submission, Default::default(), &loaded.unwrap(), database.time);
            result.map_err(|request| *load = request.execute().boxed()).is_err()
        });
        database.run_background_step();
    }
    assert_eq!(waiting.len(), 0, "transactions have no verdict");
    drop(waiting);
    database.commit_all();
    submissions.iter().map(|submission| database.get_verdict(submission.intent.id)).collect()
}

#[test]
fn transactions_that_together_need_more_than_the_indexes_hold_all_commit() {
    let outcomes = allocate_past_holds(&[&[0], &[1], &[2], &[3]]).into_iter().map(|verdict| verdict.outcome);
    assert_eq!(Vec::from_iter(outcomes), vec![Outcome::Committed; 4]);
}

#[test]
fn one_transaction_whose_allocations_need_more_than_the_indexes_hold_is_invalid() {
    assert_invalid(allocate_past_holds(&[&[0, 1, 2]]).remove(0), "allocations together pass more than the limit");
}

#[test]
fn bad_allocations_name_their_cause() {
    let mut database = create_database([1]);
    let into_orders = Mutation { table: "orders".into(), ..to_mutation(request_seats(1)) };
    assert_invalid(database.execute(write_rows([into_orders])), "is direct");
    assert_invalid(database.execute(write_rows([to_mutation(Allocation::new("absent", 1, vec![]))])), "does not exist");
    for (mutations, expected) in [
        (vec![to_mutation(request_seats(0))], "count of an allocation is 0"),
        (vec![to_mutation(request_seats(1).ranges([]))], "ranges in an allocation is 0"),
        (vec![to_mutation(Allocation::new("seats", 1, vec![]))], "pool of its own allocation"),
        (vec![to_mutation(request_seats(1)); 17], "allocations is 17"),
        (vec![to_mutation(request_seats(1000)), put_seat(1, "1")], "other mutations is 1001"),
    ] {
        let error = write_rows(mutations).validate().unwrap_err();
        assert!(error.0.contains(expected), "{error}");
    }
}

#[test]
fn results_follow_the_order_of_their_mutations() {
    let mut database = create_database([7]);
    let mutations = [increment_seat(1, 2), increment_seat(2, 5), to_mutation(request_seats(1)), increment_seat(1, 1)];
    let [first, second, third] = [2, 5, 3].map(MutationResult::Counter);
    assert_eq!(commit_mutations(&mut database, mutations), [first, second, list_keys([7]).remove(0), third]);
}

#[test]
fn only_the_first_entry_stores_results() {
    const SUM: i64 = 0x1234_5678_9abc_def0;
    let mut database = TestDatabase::new();
    let mutations = vec![increment_seat(1, SUM), mutate_seat(1, MutationKind::Delete)];
    let operation =
        Operation::Transaction(Transaction { checks: Vec::new(), mutations, idempotency_key: Some("key".into()) });
    let position = database.commit(operation.clone());
    assert_eq!(database.committed.last().unwrap().find_results(position), Some(vec![MutationResult::Counter(SUM)]));
    assert_eq!(database.commit(operation), position);
    let repeat = database.committed.last().unwrap().entries.get_entry(0).get_origin().unwrap();
    assert_eq!(repeat.outcome, StoredOutcome::CommittedWithResults(Vec::new()));
    database.flush_to_checkpoint();
    let (sum, state) =
        (encode_value(&SUM), encode_value(&Vec::from_iter(database.base.records.values().map(|record| &record.value))));
    assert!(!state.windows(sum.len()).any(|window| window == sum));
}

#[test]
fn only_an_attempt_that_commits_uses_its_key() {
    let mut database = TestDatabase::new();
    let create_attempt = |checks| {
        Operation::Attempt(Transaction {
            checks,
            mutations: vec![increment_seat(1, 1)],
            idempotency_key: Some("key".into()),
        })
    };
    let lookup = Query::KeyVerdict { idempotency_key: "key".into() };
    expect_rejection(database.execute(create_attempt(vec![check_seat(1, Condition::Exists)])));
    assert_eq!(database.execute_query(&lookup), Ok(QueryResult::KeyVerdict { verdict: None, has_results: false }));
    let verdict = Some(Verdict::new(database.commit(create_attempt(Vec::new())), Outcome::Committed));
    assert_eq!(expect_rejection(database.execute(create_attempt(Vec::new()))).reason, FailureReason::RangeChanged);
    assert_eq!(database.execute_query(&lookup), Ok(QueryResult::KeyVerdict { verdict, has_results: true }));
    assert_eq!(database.get_text("seats", 1).as_deref(), Some(r#"{"count":1}"#));
}
