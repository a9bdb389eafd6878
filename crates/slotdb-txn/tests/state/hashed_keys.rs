//! A purge replaces the keys of tombstones and idempotency keys by hashes, which keep their effect.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::executor::block_on;
use slotdb_format::codec::encode_value;
use slotdb_format::ids::Position;
use slotdb_format::log::{Batch, Effect, Entry, LogCursor, LogHead, StateKey, StoredValue};
use slotdb_format::model::*;
use slotdb_lsm::RangeTombstone;
use slotdb_txn::keyspace::{IDEMPOTENCY_KEY_TIMES, IDEMPOTENCY_KEYS, KEY_HASHING, RANGE_TOMBSTONES};
use slotdb_txn::{
    Checkpoint, DirectAdmission, KeyProbe, State, check_key_erasure, collect_changes, collect_sweep_changes,
    collect_table_rows, create_hashed_key,
};

use crate::harness::*;

fn put_with_key(idempotency_key: &str, seat: i64) -> Operation {
    let (mutations, idempotency_key) = (vec![put_seat(seat, "1")], Some(idempotency_key.into()));
    Operation::Transaction(Transaction { checks: Vec::new(), mutations, idempotency_key })
}

fn mutate_order(key: &str, kind: MutationKind) -> Operation {
    write_rows([Mutation { table: "orders".into(), key: key.into(), kind }])
}

fn delete_new_order(database: &mut TestDatabase, key: &str) {
    database.commit(Operation::Insert(create_insert("orders", key, "1")));
    database.commit(mutate_order(key, MutationKind::Delete));
}

fn write_checkpoints(database: &mut TestDatabase, checkpoint_count: usize) {
    for _ in 0..checkpoint_count {
        database.sequencer.append_tick(database.time);
        database.commit_all();
        database.flush_to_checkpoint();
    }
}

fn run_purge(database: &mut TestDatabase) {
    database.commit(Operation::Purge { position: None });
    write_checkpoints(database, 2);
}

fn contains_text(encoded: Vec<u8>, text: &str) -> bool {
    String::from_utf8_lossy(&encoded).contains(text)
}

fn is_text_stored(database: &TestDatabase, text: &str) -> bool {
    contains_text(encode_value(&(&database.base.records, &**database.state.get_catalog())), text)
}

fn is_text_logged_after(database: &TestDatabase, position: Position, text: &str) -> bool {
    let mut batches = database.committed.iter().filter(|batch| batch.get_last_position() > position);
    batches.any(|batch| contains_text(batch.entries.as_encoded().to_vec(), text))
}

fn look_up_key(database: &TestDatabase, key: &str) -> Option<Verdict> {
    let result = database.execute_query(&Query::KeyVerdict { idempotency_key: key.into() });
    let Ok(QueryResult::KeyVerdict { verdict, .. }) = result else { panic!("unexpected result {result:?}") };
    verdict
}

#[test]
fn a_hashed_key_has_the_stored_encoding_and_is_no_row_key() {
    let hashed_key = create_hashed_key(IDEMPOTENCY_KEYS, b"payment").key;
    assert_eq!(format!("{hashed_key:x}"), "ff22030b53b339bbcc9b683f94414d01da");
    let insert = create_insert("orders", Key::from_encoded(hashed_key), "1");
    assert!(
        Submission { unfolded: Vec::new(), intent: create_intent(0, 1, 0, Operation::Insert(insert)) }
            .validate()
            .is_err()
    );
}

#[test]
fn a_purged_tombstone_loses_its_key_and_still_rejects_an_insert() {
    let mut database = TestDatabase::new();
    database.commit(create_index("orders", "n", false));
    database.commit(Operation::Insert(create_insert("orders", "live", "1")));
    delete_new_order(&mut database, "erased");
    let position = database.state.get_position();
    delete_new_order(&mut database, "later");
    database.commit(Operation::Purge { position: Some(position) });
    write_checkpoints(&mut database, 2);
    assert_eq!(["erased", "later", "live"].map(|text| is_text_stored(&database, text)), [false, true, true]);

    database.replace_leader();
    let insert = create_insert("orders", "erased", r#"{"n":1}"#);
    let admission = database.run_with_loads(|database, loaded| database.state.admit_direct_insert(&insert, loaded));
    assert_eq!(admission, DirectAdmission::NeedsVerdict);
    // A client that has not seen the fold still attaches its insert to reads.
    let (snapshot, unfolded) = (database.state.get_snapshot(), [insert.clone()]);
    for (index, row_count) in [(None, 1), (Some("n"), 0)] {
        let rows = scan_all_pages(&snapshot, create_scan("orders", index, KeyRange::all()), &unfolded).unwrap();
        assert_eq!(rows.len(), row_count, "index {index:?}");
    }
    let get = Query::Get { keys: vec![("orders".into(), "erased".into())] };
    assert_eq!(block_on(snapshot.execute_query(&get, &unfolded)).unwrap().result, QueryResult::Rows(vec![None]));
    assert_eq!(expect_rejection(database.execute(Operation::Insert(insert))).reason, FailureReason::RowExists);

    database.commit(mutate_order("erased", MutationKind::Create { value: create_json("2"), ttl_ms: None }));
    run_purge(&mut database);
    assert_eq!(database.get_text("orders", "erased").as_deref(), Some("2"));
}

#[test]
fn a_purged_idempotency_key_loses_its_text_and_keeps_its_verdict() {
    let mut database = TestDatabase::new();
    let first = database.execute(put_with_key("erased", 1));
    run_purge(&mut database);
    assert!(!is_text_stored(&database, "erased"));
    database.replace_leader();
    assert_eq!(look_up_key(&database, "erased"), Some(first.clone()));
    assert_eq!(database.execute(put_with_key("erased", 1)), first);
    assert_eq!(database.execute(Operation::ResolveKey("erased".into())), first);
    assert_invalid(database.execute(put_with_key("erased", 2)), "a different transaction");
    let Operation::Transaction(attempt) = put_with_key("erased", 2) else { unreachable!() };
    expect_rejection(database.execute(Operation::Attempt(attempt)));
}

/// The keys share a log time and fill several chunks, and some of them are from after the purge.
#[test]
fn purged_idempotency_keys_expire_without_logging_their_text() {
    let mut database = TestDatabase::new();
    database.commit(Operation::SetRetention { history_ms: None, idempotency_key_ms: Some(100) });
    let keys = Vec::from_iter((0..10).map(|number| format!("erased-{number}")));
    keys.iter().for_each(|key| _ = database.commit(put_with_key(key, 1)));
    let position = database.commit(Operation::Purge { position: None });
    ["a-later", "z-later"].into_iter().for_each(|key| _ = database.commit(put_with_key(key, 1)));
    database.time.0 += 100;
    database.finish_background_work();
    let load_count = database.load_count;
    database.finish_background_work();
    assert_eq!(database.load_count, load_count, "the queue is read again without a new checkpoint");
    assert!(look_up_key(&database, &keys[0]).is_some());

    write_checkpoints(&mut database, 2);
    database.finish_background_work();
    assert!(!is_text_logged_after(&database, position, "erased"));
    assert!(keys.iter().all(|key| look_up_key(&database, key).is_none()));
    let reused = database.execute(put_with_key(&keys[0], 2));
    assert_eq!(reused.outcome, Outcome::Committed);
    run_purge(&mut database);
    database.replace_leader();
    database.finish_background_work();
    assert_eq!(look_up_key(&database, &keys[0]), Some(reused));
    let is_of_key = |key: &&StateKey| [IDEMPOTENCY_KEYS, IDEMPOTENCY_KEY_TIMES].contains(&key.keyspace);
    assert_eq!(database.base.records.keys().filter(is_of_key).count(), 2);
}

#[test]
fn an_expiry_that_a_purge_interrupts_keeps_no_key_and_repeats_no_removal() {
    let mut database = TestDatabase::new();
    let keys = Vec::from_iter((0..10).map(|number| format!("erased-{number}")));
    keys.iter().for_each(|key| _ = database.commit(put_with_key(key, 1)));
    database.flush_to_checkpoint();
    database.time.0 += 100;
    database.commit(Operation::SetRetention { history_ms: None, idempotency_key_ms: Some(100) });
    while look_up_key(&database, &keys[0]).is_some() {
        database.run_background_step();
        database.commit_all();
    }
    let reused = database.execute(put_with_key(&keys[0], 2));
    let position = database.commit(Operation::Purge { position: None });
    database.finish_background_work();
    assert!(look_up_key(&database, &keys[9]).is_some());
    write_checkpoints(&mut database, 2);
    assert!(!is_text_stored(&database, "erased") && !is_text_logged_after(&database, position, "erased"));
    database.replace_leader();
    database.finish_background_work();
    assert_eq!((look_up_key(&database, &keys[0]), look_up_key(&database, &keys[9])), (Some(reused), None));
}

/// Its nodes may still be running, and could not read a hashed key.
#[test]
fn a_purge_of_an_earlier_release_hashes_no_key_and_delays_no_expiry() {
    let mut database = TestDatabase::new();
    database.commit(put_with_key("kept", 1));
    let position = database.state.get_position();
    database.submit(Operation::Purge { position: Some(position) });
    database.close_batch();
    let (_, Entry { mut effects, .. }) = database.uncommitted[0].iter_inline_entries().next().unwrap();
    effects.retain(|effect| effect.key.keyspace != KEY_HASHING);
    database.commit_entry(Entry { origin: None, effects });
    write_checkpoints(&mut database, 3);
    assert_eq!(database.state.get_catalog().get_purge_position(), position);
    assert!(is_text_stored(&database, "kept"));
    database.time.0 += 100;
    database.commit(Operation::SetRetention { history_ms: None, idempotency_key_ms: Some(100) });
    database.finish_background_work();
    assert_eq!(look_up_key(&database, "kept"), None);
}

#[test]
fn a_loaded_idempotency_record_is_not_used_after_its_hash_has_expired() {
    let mut database = TestDatabase::new();
    database.commit(put_with_key("erased", 1));
    run_purge(&mut database);
    database.reopen_checkpoint();
    let intent = create_intent(1, 1, 0, put_with_key("erased", 2));
    let (intent_id, submission) = (intent.id, Submission { unfolded: Vec::new(), intent });
    let mut has_expired = false;
    database.run_with_loads(|database, loaded| {
        let result = database.sequencer.sequence_submission(&submission, KeyProbe::default(), loaded, database.time);
        if !has_expired && result.as_ref().is_err_and(|request| format!("{request:?}").contains("erased")) {
            database.time.0 += 100;
            database.commit(Operation::SetRetention { history_ms: None, idempotency_key_ms: Some(100) });
            database.finish_background_work();
            write_checkpoints(database, 1);
            has_expired = true;
        }
        result
    });
    database.commit_all();
    assert!(has_expired);
    assert_eq!(database.get_verdict(intent_id).outcome, Outcome::Committed);
}

/// A checkpoint that a restore or a purge derives from the log.
#[derive(Clone)]
struct Replay {
    base: UncachedBase,
    checkpoint: Checkpoint,
}

impl Replay {
    fn apply_batches(mut self, batches: &[Arc<Batch>]) -> Self {
        let Some(last) = batches.last() else { return self };
        let mut state = State::new(self.checkpoint.clone());
        batches.iter().for_each(|batch| state.apply_batch(batch));
        let head = LogHead { position: last.get_last_position(), time: last.time, ..LogHead::default() };
        let cursor = LogCursor { head, ..LogCursor::default() };
        state.seal_layer(cursor);
        let mut changes = block_on(collect_changes(&self.checkpoint, &state.get_sealed_layers())).unwrap();
        changes.sources.extend(collect_table_rows(batches.iter().map(Arc::as_ref)));
        self.checkpoint = self.base.apply_changes(changes, cursor, state.get_catalog());
        self
    }

    /// As the base of a purge at its position.
    fn hash_keys(mut self) -> Self {
        let cursor = self.checkpoint.cursor;
        Arc::make_mut(&mut self.checkpoint.catalog).raise_purge_position(cursor.head.position);
        let changes = block_on(collect_sweep_changes(&self.checkpoint, cursor.head.position)).unwrap();
        self.checkpoint = self.base.apply_changes(changes, cursor, &self.checkpoint.catalog);
        self
    }

    /// The keyspace, hashed key and version of each idempotency record and time, in that order.
    fn list_key_records(&self) -> Vec<(u64, StateKey, Position)> {
        let records = self.base.records.iter().filter_map(|(key, record)| {
            let name = match key.keyspace {
                IDEMPOTENCY_KEYS => key.key.clone(),
                IDEMPOTENCY_KEY_TIMES => key.key.slice(8..),
                _ => return None,
            };
            let hashed_key = match name[0] {
                0xFF => StateKey { keyspace: IDEMPOTENCY_KEYS, key: name },
                _ => create_hashed_key(IDEMPOTENCY_KEYS, &name),
            };
            Some((key.keyspace.0, hashed_key, record.version))
        });
        let mut records = Vec::from_iter(records);
        records.sort();
        records
    }
}

/// Keys of one log time expire in several chunks, first by their text and then by their hashes, and some are used again.
#[test]
fn every_replay_across_a_hashing_checkpoint_has_the_idempotency_keys_of_the_leader() {
    let mut database = TestDatabase::new();
    let keys = Vec::from_iter((0..12).map(|number| format!("key-{number:02}")));
    // By the number of committed batches.
    let mut expected_versions = Vec::new();
    let mut record_versions = |database: &TestDatabase| {
        let find_version = |key: &String| {
            Some((create_hashed_key(IDEMPOTENCY_KEYS, key.as_bytes()), look_up_key(database, key)?.position))
        };
        expected_versions.push((database.committed.len(), BTreeSet::from_iter(keys.iter().filter_map(find_version))));
    };
    database.commit(Operation::SetRetention { history_ms: None, idempotency_key_ms: Some(100) });
    for (index, key) in keys.iter().enumerate() {
        database.time.0 += u64::from(index == 10);
        database.commit(put_with_key(key, 1));
    }
    database.time.0 += 100;
    let mut expire_and_reuse = |database: &mut TestDatabase, key: &str| {
        while look_up_key(database, key).is_some() {
            database.run_background_step();
            database.commit_all();
            record_versions(database);
        }
        database.commit(put_with_key(key, 2));
        record_versions(database);
    };
    expire_and_reuse(&mut database, &keys[0]);
    run_purge(&mut database);
    expire_and_reuse(&mut database, &keys[9]);
    expire_and_reuse(&mut database, &keys[11]);
    run_purge(&mut database);
    database.time.0 += 100;
    expire_and_reuse(&mut database, &keys[0]);
    // No purge has passed this use, so only its expiry has the hash.
    database.time.0 += 100;
    expire_and_reuse(&mut database, &keys[0]);
    expected_versions.dedup();

    let (batches, empty) =
        (&database.committed, Replay { base: UncachedBase::default(), checkpoint: Checkpoint::empty() });
    for (end, versions) in expected_versions {
        let create_records = |keyspace| versions.iter().map(move |(key, version)| (keyspace, key.clone(), *version));
        let expected =
            Vec::from_iter([IDEMPOTENCY_KEYS.0, IDEMPOTENCY_KEY_TIMES.0].into_iter().flat_map(create_records));
        for start in 0..end {
            let unhashed = empty.clone().apply_batches(&batches[..start]);
            for (is_hashed, first) in [(true, unhashed.clone().hash_keys()), (false, unhashed)] {
                for middle in start..end {
                    let replay =
                        first.clone().apply_batches(&batches[start..middle]).apply_batches(&batches[middle..end]);
                    assert_eq!(
                        replay.list_key_records(),
                        expected,
                        "batches {start}, {middle}, {end}; hashed: {is_hashed}"
                    );
                }
            }
        }
    }
}

/// Format 1 logs the removal of each time. Formats 2 and 3 log a range tombstone, which may end before the hashed times.
#[test]
fn an_expiry_of_an_earlier_release_removes_the_hashed_time_from_the_base_of_a_purge() {
    for has_range_tombstone in [false, true] {
        let mut database = TestDatabase::new();
        database.commit(put_with_key("expired", 1));
        let empty = Replay { base: UncachedBase::default(), checkpoint: Checkpoint::empty() };
        let (base, batch_count) = (empty.apply_batches(&database.committed).hash_keys(), database.committed.len());
        assert_eq!(base.list_key_records().len(), 2);

        let create_key = |keyspace, key: &[&[u8]]| StateKey { keyspace, key: key.concat().into() };
        let time = database.time.0.to_be_bytes();
        let time_effect = if has_range_tombstone {
            let [start, end] = [&[][..], &[&time[..], b"expired\0"]].map(|key| create_key(IDEMPOTENCY_KEY_TIMES, key));
            let tombstone = RangeTombstone { start, end, position: database.state.get_position().next() };
            let value = StoredValue::Live { value: Value::Bytes(encode_value(&tombstone).into()), expires_at: None };
            Effect { key: create_key(RANGE_TOMBSTONES, &[&[0; 8]]), value: Some(value) }
        } else {
            Effect { key: create_key(IDEMPOTENCY_KEY_TIMES, &[&time, b"expired"]), value: None }
        };
        let effects = vec![Effect { key: create_key(IDEMPOTENCY_KEYS, &[b"expired"]), value: None }, time_effect];
        let (first_position, entries) =
            (database.state.get_position().next(), [Entry { origin: None, effects }].into());
        database.committed.push(Arc::new(Batch { first_position, time: database.time, entries }));
        assert_eq!(base.apply_batches(&database.committed[batch_count..]).list_key_records(), []);
    }
}

#[test]
fn keys_from_after_a_purge_expire_once_and_without_their_text() {
    for has_checkpoint in [false, true] {
        let mut database = TestDatabase::new();
        database.commit(Operation::SetRetention { history_ms: None, idempotency_key_ms: Some(100) });
        run_purge(&mut database);
        let keys = Vec::from_iter((0..10).map(|number| format!("erased-{number}")));
        database.commit(put_with_key("a-reused", 1));
        keys.iter().for_each(|key| _ = database.commit(put_with_key(key, 1)));
        let position = database.state.get_position();
        write_checkpoints(&mut database, usize::from(has_checkpoint));
        database.time.0 += 100;
        while look_up_key(&database, "a-reused").is_some() {
            database.run_background_step();
            database.commit_all();
        }
        let reused = database.execute(put_with_key("a-reused", 2));
        assert!(reused.outcome == Outcome::Committed && look_up_key(&database, &keys[9]).is_some());
        // The successor starts within the time that the keys share.
        database.replace_leader();
        database.finish_background_work();
        assert!(!is_text_logged_after(&database, position, "erased"), "the remaining history has the key's text");
        for _ in 0..2 {
            assert_eq!(look_up_key(&database, "a-reused").as_ref(), Some(&reused));
            assert!(keys.iter().all(|key| look_up_key(&database, key).is_none()));
            write_checkpoints(&mut database, 1);
        }
        assert!(!is_text_stored(&database, "erased"));
    }
}

/// That release would take a key for unexpired after an expiry by its hash.
#[test]
fn no_key_expires_after_a_purge_until_the_earlier_release_cannot_open_the_checkpoint() {
    let mut database = TestDatabase::new();
    database.commit(Operation::SetRetention { history_ms: None, idempotency_key_ms: Some(100) });
    database.commit(Operation::Purge { position: None });
    database.commit(put_with_key("later", 1));
    database.time.0 += 100;
    for is_expired in [false, true] {
        write_checkpoints(&mut database, 1);
        database.finish_background_work();
        assert_eq!(
            (database.base.has_hashed_keys, look_up_key(&database, "later").is_none()),
            (is_expired, is_expired)
        );
    }
}

#[test]
fn the_check_of_a_purge_names_the_last_expiry_that_has_the_text_of_an_earlier_key() {
    let mut database = TestDatabase::new();
    database.commit(Operation::SetRetention { history_ms: None, idempotency_key_ms: Some(100) });
    let mut batch_counts = vec![database.committed.len()];
    for key in ["first", "second"] {
        database.commit(put_with_key(key, 1));
        batch_counts.push(database.committed.len());
        database.time.0 += 100;
        database.finish_background_work();
        batch_counts.push(database.committed.len());
        run_purge(&mut database);
    }
    let check_purge = |batch_count: usize| {
        let empty = Replay { base: UncachedBase::default(), checkpoint: Checkpoint::empty() };
        let oldest = empty.apply_batches(&database.committed[..batch_count]).hash_keys().checkpoint;
        let position = oldest.cursor.head.position;
        block_on(check_key_erasure(&oldest, database.state.get_checkpoint(), position, position))
    };
    let results = Vec::from_iter(batch_counts.into_iter().map(check_purge));
    assert_eq!(Vec::from_iter(results.iter().map(Result::is_ok)), [true, false, true, true, true]);
    let expiry_position = (1..).map(Position).find(|position| !is_text_logged_after(&database, *position, "first"));
    let stored = &database.base.records[&StateKey { keyspace: KEY_HASHING, key: vec![2].into() }].value;
    let value = Value::Bytes(encode_value(&expiry_position.unwrap()).into());
    assert_eq!(*stored, StoredValue::Live { value, expires_at: None }, "the stored format has changed");
    let expected = format!("a purge before position {},", expiry_position.unwrap());
    assert!(format!("{:?}", results[1]).contains(&expected), "{:?}", results[1]);
}

#[test]
fn a_full_purge_passes_its_check_if_a_due_key_waits_for_its_hash() {
    let mut database = TestDatabase::new();
    database.commit(Operation::SetRetention { history_ms: None, idempotency_key_ms: Some(100) });
    database.commit(put_with_key("erased", 1));
    let position = database.commit(Operation::Purge { position: None });
    let empty = Replay { base: UncachedBase::default(), checkpoint: Checkpoint::empty() };
    let oldest = empty.apply_batches(&database.committed).hash_keys().checkpoint;
    database.time.0 += 100;
    for _ in 0..3 {
        database.finish_background_work();
        write_checkpoints(&mut database, 1);
    }
    assert!(look_up_key(&database, "erased").is_none() && !is_text_logged_after(&database, position, "erased"));
    block_on(check_key_erasure(&oldest, database.state.get_checkpoint(), position, position)).unwrap();
}

/// Nothing shows whether the archive object with the expiry, or a table that replayed it, has been deleted.
#[test]
fn a_purge_before_an_expiry_by_text_fails_its_check_after_that_history_has_expired() {
    let mut database = TestDatabase::new();
    database.commit(Operation::SetRetention { history_ms: None, idempotency_key_ms: Some(100) });
    let position = database.commit(put_with_key("erased", 1));
    database.time.0 += 100;
    database.finish_background_work();
    let expiry_position = database.state.get_position();
    database.commit(Operation::Purge { position: Some(position) });
    write_checkpoints(&mut database, 2);
    let checkpoint = database.state.get_checkpoint();
    let result = block_on(check_key_erasure(checkpoint, checkpoint, position, position));
    assert!(format!("{result:?}").contains(&format!("a purge before position {expiry_position},")), "{result:?}");
    block_on(check_key_erasure(checkpoint, checkpoint, position, expiry_position)).unwrap();
}

#[test]
fn a_full_purge_passes_its_check_if_keys_first_get_a_retention_meanwhile() {
    let mut database = TestDatabase::new();
    database.commit(put_with_key("erased", 1));
    let position = database.commit(Operation::Purge { position: None });
    let empty = Replay { base: UncachedBase::default(), checkpoint: Checkpoint::empty() };
    let oldest = empty.apply_batches(&database.committed).hash_keys().checkpoint;
    write_checkpoints(&mut database, 2);
    database.commit(Operation::SetRetention { history_ms: None, idempotency_key_ms: Some(100) });
    database.time.0 += 100;
    database.finish_background_work();
    write_checkpoints(&mut database, 1);
    assert!(look_up_key(&database, "erased").is_none() && !is_text_logged_after(&database, position, "erased"));
    block_on(check_key_erasure(&oldest, database.state.get_checkpoint(), position, position)).unwrap();
}

/// A restore of a purge's base has hashed keys, but neither the request nor the position of the last expiry by text.
#[test]
fn a_full_purge_passes_its_check_if_the_hashed_keys_of_a_restored_base_expire_meanwhile() {
    let mut database = TestDatabase::new();
    database.commit(Operation::SetRetention { history_ms: None, idempotency_key_ms: Some(100) });
    database.commit(put_with_key("erased", 1));
    run_purge(&mut database);
    database.base.records.retain(|key, _| key.keyspace != KEY_HASHING || key.key[..] == [1]);
    write_checkpoints(&mut database, 1);
    let position = database.commit(Operation::Purge { position: None });
    let empty = Replay { base: UncachedBase::default(), checkpoint: Checkpoint::empty() };
    let oldest = empty.apply_batches(&database.committed).hash_keys().checkpoint;
    database.time.0 += 100;
    for _ in 0..3 {
        database.finish_background_work();
        write_checkpoints(&mut database, 1);
    }
    assert!(look_up_key(&database, "erased").is_none() && !is_text_logged_after(&database, position, "erased"));
    block_on(check_key_erasure(&oldest, database.state.get_checkpoint(), position, position)).unwrap();
}
