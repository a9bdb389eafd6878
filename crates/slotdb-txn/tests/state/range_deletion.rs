//! The limits of range deletion, and writes between its listing and its verdict. The random histories cover the rest.

use futures::executor::block_on;
use slotdb_format::model::*;
use slotdb_txn::LoadedRecords;

use crate::harness::*;

fn delete_seats(range: KeyRange, limit: Option<u32>) -> Mutation {
    mutate_seat(Key::default(), MutationKind::DeleteRange(Box::new(RangeDeletion { range, limit })))
}

fn put_seats(database: &mut TestDatabase, keys: impl Iterator<Item = i64>) {
    let mutations: Vec<_> = keys.map(|key| put_seat(key, &format!(r#"{{"u":{key}}}"#))).collect();
    mutations.chunks(1000).for_each(|chunk| _ = database.commit(write_rows(chunk.to_vec())));
}

#[track_caller]
fn commit_counts(database: &mut TestDatabase, mutations: impl IntoIterator<Item = Mutation>, expected: &[i64]) {
    let position = database.commit(write_rows(mutations));
    let expected = expected.iter().map(|count| MutationResult::Counter(*count)).collect();
    assert_eq!(database.committed.last().unwrap().find_results(position), Some(expected));
}

#[test]
fn a_range_past_the_limit_is_refused_whole_and_a_limit_deletes_it_in_parts() {
    let mut database = TestDatabase::new();
    database.commit(create_index("seats", "u", true));
    database.finish_background_work();
    put_seats(&mut database, 0..10_001);
    database.flush_to_checkpoint();
    let halves = [KeyRange::between(0, 5000), KeyRange::between(5000, 20_000)].map(|range| delete_seats(range, None));
    for mutations in [&[delete_seats(KeyRange::all(), None)][..], &halves] {
        assert_invalid(
            database.execute(write_rows(mutations.to_vec())),
            "limit of 10000 rows, at table \"seats\"; set a limit",
        );
    }
    commit_counts(&mut database, [delete_seats(KeyRange::all(), Some(10_000))], &[10_000]);
    assert_eq!(database.scan_keys("seats", Some("u"), KeyRange::all()), [Key::from(10_000)]);
    commit_counts(&mut database, [delete_seats(KeyRange::all(), Some(10_000))], &[1]);
    database.flush_to_checkpoint();
    assert_eq!(database.find_stored_row(), None);
}

#[test]
fn a_listing_continues_past_rows_that_are_deleted_but_not_yet_committed() {
    let mut database = TestDatabase::new();
    put_seats(&mut database, 0..5000);
    database.submit(write_rows([delete_seats(KeyRange::all(), Some(3000))]));
    let mutations = [1500, 499].map(|limit| delete_seats(KeyRange::all(), Some(limit)));
    commit_counts(&mut database, mutations, &[1500, 499]);
    assert_eq!(database.scan_keys("seats", None, KeyRange::all()), [Key::from(4999)]);
}

#[test]
fn writes_and_checkpoints_after_the_listing_are_seen() {
    for (added_count, checkpoint_count) in [(3, 0), (3, 1), (3, 8), (10_500, 0)] {
        let mut database = TestDatabase::new();
        put_seats(&mut database, (0..100).map(|number| number * 2));
        database.flush_to_checkpoint();
        let intent = create_intent(9, 1, 0, write_rows([delete_seats(KeyRange::all(), None)]));
        let submission = Submission { unfolded: Vec::new(), intent };
        let sequence = |database: &mut TestDatabase, loaded: &LoadedRecords| {
            database.sequencer.sequence_submission(&submission, Default::default(), loaded, database.time)
        };
        // A first attempt may load only the writer's record.
        let mut loaded = LoadedRecords::default();
        while loaded.get_byte_count() == 0 {
            loaded = block_on(sequence(&mut database, &loaded).unwrap_err().execute()).unwrap();
        }
        put_seats(&mut database, (0..added_count).map(|number| number * 2 + 1));
        database.commit(write_rows([delete_seats(KeyRange::between(2000, 30_000), None)]));
        database.commit(write_rows([mutate_seat(0, MutationKind::Delete), create_seat(-1, "{}", Some(5))]));
        for _ in 0..checkpoint_count {
            database.time.0 += 60_000;
            database.commit(write_rows([]));
            database.flush_to_checkpoint();
        }
        database.time.0 += 10;
        while let Err(request) = sequence(&mut database, &loaded) {
            loaded = block_on(request.execute()).unwrap();
        }
        database.close_batch();
        database.commit_all();
        let results = database.committed.last().unwrap().find_results(database.state.get_position());
        assert_eq!(results, Some(vec![MutationResult::Counter(99 + added_count.min(1000))]));
        assert_eq!(database.scan_keys("seats", None, KeyRange::all()), []);
    }
}

/// Sequences a deletion of the keys from 0 to 100,000. After each of its loads, `write_keys` runs and its layer is released.
fn delete_beside_writes(mut write_keys: impl FnMut(&mut TestDatabase, i64)) -> (TestDatabase, Verdict) {
    let mut database = TestDatabase::new();
    put_seats(&mut database, 0..100);
    database.flush_to_checkpoint();
    // The other writes keep the record of this writer in memory.
    let intent = create_intent(0, 100_000, 0, write_rows([delete_seats(KeyRange::between(0, 100_000), None)]));
    let (submission, mut round) = (Submission { unfolded: Vec::new(), intent }, 0);
    database.run_with_loads(|database, loaded| {
        if loaded.get_byte_count() > 0 {
            write_keys(database, round);
            round += 1;
            for _ in 0..2 {
                database.time.0 += 60_000;
                database.commit(write_rows([]));
                database.flush_to_checkpoint();
            }
        }
        database.sequencer.sequence_submission(&submission, Default::default(), loaded, database.time)
    });
    database.commit_all();
    let verdict = database.get_verdict(submission.intent.id);
    (database, verdict)
}

#[test]
fn a_listing_outlasts_the_layers_in_memory() {
    let (database, verdict) = delete_beside_writes(|database, round| {
        put_seats(database, [100_000 + round].into_iter());
        if round == 0 {
            database.commit(write_rows([
                put_seat(500, "{}"),
                put_seat(501, "{}"),
                mutate_seat(7, MutationKind::Delete),
            ]));
        }
    });
    let results = database.committed.last().unwrap().find_results(verdict.position);
    assert_eq!(results, Some(vec![MutationResult::Counter(101)]));
    assert_eq!(database.scan_keys("seats", None, KeyRange::between(0, 100_000)), []);
}

#[test]
fn a_range_that_is_rewritten_during_every_listing_gets_a_verdict() {
    let (_, verdict) = delete_beside_writes(|database, _| {
        for start in (1000..12_000).step_by(1000) {
            put_seats(database, start..start + 1000);
            database.commit(write_rows((start..start + 1000).map(|key| mutate_seat(key, MutationKind::Delete))));
        }
    });
    assert_invalid(verdict, "during each of 16 attempts to list it");
}

#[test]
fn edits_of_a_row_do_not_carry_across_its_deletion() {
    let mut database = TestDatabase::new();
    let increment =
        |key: i64| mutate_seat(key, MutationKind::Increment { path: "n".into(), delta: 1, floor: None, ceiling: None });
    let mutations = [increment(1), increment(2), delete_seats(KeyRange::all(), Some(1)), increment(1), increment(2)];
    commit_counts(&mut database, mutations, &[1, 1, 1, 1, 2]);
}
