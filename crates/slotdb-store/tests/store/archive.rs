//! Long history: merged archive objects, thinned checkpoints, their readers, and purges.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use object_store::ObjectStore;
use slotdb_backup::{LogPoint, back_up_database, restore_database, verify_database};
use slotdb_checkpoint::{
    CheckpointBucket, CheckpointRecord, Newest, PurgeProgress, PurgeStage, Retention, UnarchivedLog, decode_block,
    get_checkpoint_path, publish_record, read_newest, read_retained,
};
use slotdb_format::ids::{NodeId, Position};
use slotdb_format::model::{
    Consistency, Insert, KeyRange, Mutation, MutationKind, Operation, Query, QueryResult, TableOptions, Transaction,
    Value,
};
use slotdb_format::store::PutCondition;
use slotdb_format::time::Timestamp;
use slotdb_format::wire::{Refusal, RequestError};
use slotdb_history::{History, HistorySize, read_slot_step};
use slotdb_lsm::compaction::TreeConfig;
use slotdb_lsm::table::{TableCursor, TableStore};
use slotdb_store::{ObjectClient, StorageConfig, create_table_cache};
use slotdb_test_database::*;

use crate::counting_store::CountingStore;
use crate::history::create_request;

/// A round is 3 s of log time.
const LONG_RETENTION: Retention = Retention { default_ms: 240_000, min_ms: 0, recent_ms: 5000, replay_bytes: 20_000 };

pub async fn create_database(round_count: usize) -> TestDatabase {
    let mut database = TestDatabase::create().await;
    restart_checkpointer(&mut database);
    database.run_rounds(round_count).await;
    database
}

fn restart_checkpointer(database: &mut TestDatabase) {
    database.checkpointer = create_checkpointer(&database.client, TreeConfig::default(), LONG_RETENTION);
}

fn open_history(client: &ObjectClient) -> History<ObjectClient> {
    History::new(client.clone(), create_table_cache(client.clone(), &StorageConfig::default()), 1000)
}

async fn read_record(database: &TestDatabase) -> CheckpointRecord {
    read_newest(&database.client).await.unwrap().record
}

/// Requires the right rows at every position from `oldest_position` on, and a refusal at every earlier one.
async fn assert_history(database: &TestDatabase, oldest_position: Position) {
    let history = open_history(&database.client);
    for (position, rows) in (1..).map(Position).zip(&database.history[1..]) {
        let result = history.execute_read(&create_request(create_scan(), Consistency::AtPosition(position))).await;
        let refusal = RequestError::Refused(Refusal::NotRetained { oldest_position });
        let expected = if position < oldest_position { Err(refusal) } else { Ok(rows.clone()) };
        assert_eq!(result.map(to_rows), expected, "position {position}");
    }
    database.assert_recoverable().await;
}

async fn sum_sizes(client: &ObjectClient, directory: &str) -> u64 {
    let objects: Vec<_> = futures::TryStreamExt::try_collect(client.list_objects(directory, None)).await.unwrap();
    objects.iter().map(|object| object.byte_count).sum()
}

#[tokio::test]
async fn a_long_history_takes_few_objects_and_stays_readable() {
    let database = create_database(130).await;
    let (newest, size) = open_history(&database.client).measure_size().await.unwrap();
    let (oldest, end) = (newest.get_oldest_head(), newest.cursor.head);
    assert!((240_000..=270_000).contains(&(end.time.0 - oldest.time.0)), "{oldest:?} to {end:?}");
    let [archive, checkpoints, log] =
        join_all(["archive", "checkpoints", "log"].map(|name| list_paths(&database.store, name)))
            .await
            .try_into()
            .unwrap();
    assert!(
        archive.len() < 50 && checkpoints.len() < 20,
        "{} and {} objects for 80 rounds",
        archive.len(),
        checkpoints.len()
    );
    assert_eq!(log.len(), 3, "only the slots of the last round remain");

    let live_bytes: u64 =
        newest.decode_manifest().unwrap().runs.iter().flatten().map(|(_, info)| info.byte_count).sum();
    let HistorySize { archive_bytes, table_bytes } = size;
    assert!(table_bytes > 0 && table_bytes + live_bytes <= sum_sizes(&database.client, "tables").await);
    let stored_bytes = sum_sizes(&database.client, "archive").await;
    assert!((stored_bytes * 9 / 10..=stored_bytes).contains(&archive_bytes), "{archive_bytes} of {stored_bytes}");
    assert_history(&database, oldest.position).await;

    let (time, store) =
        (Timestamp(oldest.time.0 + 10_500), Arc::new(object_store::memory::InMemory::new()) as Arc<dyn ObjectStore>);
    let destination = ObjectClient::new(store.clone());
    let summary = restore_database(&database.client, &destination, Some(LogPoint::Time(time)), &drop).await.unwrap();
    let position = oldest.position + 30;
    assert_eq!(recover_restored_rows(&store, summary).await, (position, database.history[position.0 as usize].clone()));
}

#[tokio::test]
async fn readers_share_each_block_and_skip_those_of_other_tables() {
    let mut database = create_database(0).await;
    database.commit_operation(Operation::CreateTable { name: "quiet".into(), options: TableOptions::default() }).await;
    database.write_batches(400).await;
    database.publish_and_collect().await;
    database.client.delete_objects(list_paths(&database.store, "log").await).await.unwrap();
    let (end, archive_bytes) = (database.cursor.head.position, sum_sizes(&database.client, "archive").await);
    let open_current = async || {
        let store = Arc::new(CountingStore::new(database.store.clone()));
        let history = open_history(&ObjectClient::new(store.clone()));
        history.observe_checkpoint(Arc::new(read_record(&database).await));
        (history, store)
    };
    let count_changes = async |history: &History<ObjectClient>, table: &str, mut after| {
        let mut change_count = 0;
        while after < end {
            let query = Query::Changes { table: table.into(), range: KeyRange::all(), after };
            let response = history.execute_read(&create_request(query, Consistency::Local)).await.unwrap();
            let QueryResult::Changes(change_sets) = response.result else { panic!("expected changes") };
            (after, change_count) = (response.position, change_count + change_sets.len());
        }
        change_count
    };

    let (history, store) = open_current().await;
    let starts = Vec::from_iter((2..1000).step_by(20));
    let counts = join_all(starts.iter().map(|start| count_changes(&history, TABLE, Position(*start)))).await;
    let count_expected =
        |start: &u64| database.history[*start as usize..].windows(2).filter(|pair| pair[0] != pair[1]).count();
    assert_eq!(counts, Vec::from_iter(starts.iter().map(count_expected)));
    let read_bytes = store.get_read_bytes();
    assert!(
        (archive_bytes / 2..=archive_bytes).contains(&read_bytes),
        "50 watches read {read_bytes} of {archive_bytes} bytes"
    );

    let (history, store) = open_current().await;
    assert_eq!(count_changes(&history, "quiet", Position(2)).await, 0);
    let query = Query::Scan {
        table: "quiet".into(),
        index: None,
        range: KeyRange::all(),
        is_reverse: false,
        limit: 1,
        selection: None,
    };
    let scan = create_request(query, Consistency::AtPosition(Position(end.0 - 1)));
    history.execute_read(&scan).await.unwrap();
    assert!(store.get_read_bytes() < archive_bytes / 3, "a quiet table's readers have read the busy one's blocks");
}

/// The positions whose values are in the decoded objects of `client`.
async fn find_values(client: &ObjectClient, store: &Arc<dyn ObjectStore>) -> BTreeSet<u64> {
    let text = decode_objects(client, store).await;
    text.split(r#"{"position":"#).skip(1).map(|rest| rest.split('}').next().unwrap().parse().unwrap()).collect()
}

/// The entries of all tables, archive objects and slots.
pub async fn decode_objects(client: &ObjectClient, store: &Arc<dyn ObjectStore>) -> String {
    let (newest, mut contents, mut tables) = (read_newest(client).await.unwrap().record, Vec::new(), BTreeSet::new());
    for checkpoint in newest.iter_retained() {
        for run in read_retained(client, &checkpoint).await.unwrap().decode_manifest().unwrap().runs {
            tables.extend(run.iter().map(|(name, _)| name.to_string()));
            let mut cursor = TableCursor::new(Arc::new(client.clone()) as Arc<dyn TableStore>, &run, None, None);
            while let Some(block) = cursor.read_block().await.unwrap() {
                contents.extend(block.indexes.map(|index| block.rows.get_encoded_entry(index).to_vec()));
            }
        }
    }
    // A running compaction writes only what its checkpoint has.
    let unsettled_paths = format!("tables/{:020}", newest.engine.settled_below.0).."tables0".to_owned();
    for path in
        list_paths(store, "").await.into_iter().filter(|path| !unsettled_paths.contains(path) || tables.contains(path))
    {
        let mut bytes = client.get_object(&path).await.unwrap().unwrap().bytes;
        assert!(
            !path.starts_with("tables/") || tables.contains(&path),
            "no checkpoint has {path}, so it is not decoded"
        );
        contents.push(bytes.to_vec());
        while path.starts_with("archive/") && !bytes.is_empty() {
            let section = bytes.split_to(19 + u32::from_le_bytes(bytes[7..11].try_into().unwrap()) as usize);
            let batches = decode_block(&section).unwrap_or_default();
            contents.extend(batches.iter().map(|batch| batch.batch.entries.as_encoded().to_vec()));
        }
        if let Some(number) = path.strip_prefix("log/") {
            let slot =
                slotdb_format::log::Slot::decode(slotdb_format::ids::SlotNumber(number.parse().unwrap()), &bytes)
                    .unwrap();
            let batches = slot.get_batches().iter().map(|batch| batch.clone().decode().unwrap().batch);
            contents.extend(batches.map(|batch| batch.entries.as_encoded().to_vec()));
        }
    }
    String::from_utf8_lossy(&contents.concat()).into_owned()
}

/// The positions whose values are in the table at `position` or later.
fn list_live_values(database: &TestDatabase, position: Position) -> BTreeSet<u64> {
    let parse_value =
        |value: &Value| serde_json::from_slice::<serde_json::Value>(value.as_bytes()).unwrap()["position"].as_u64();
    database.history[position.0 as usize..].iter().flat_map(|rows| rows.values()).filter_map(parse_value).collect()
}

/// Restarts the checkpointer after `restart_round` rounds.
pub async fn run_purge(database: &mut TestDatabase, position: Position, restart_round: usize) {
    database.commit_operation(Operation::Purge { position: Some(position) }).await;
    for round in 0..200 {
        if round == restart_round {
            restart_checkpointer(database);
        }
        database.run_rounds(1).await;
        let purge = read_record(database).await.history.purge;
        if purge.stage == PurgeStage::Finished && purge.position >= position {
            assert_eq!(purge.finished_position, position);
            return;
        }
        // The base is written on other threads.
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    }
    panic!("the purge at position {position} has not finished")
}

#[tokio::test]
async fn a_purge_erases_exactly_the_values_that_were_gone_at_its_position() {
    // Positions 181 and 208 end rounds, 184 ends a batch, and the others lie inside one.
    for (restart_round, position) in [181, 182, 184, 50, 208, 216].map(Position).into_iter().enumerate() {
        let mut database = create_database(24).await;
        assert_eq!(find_values(&database.client, &database.store).await, list_live_values(&database, Position(0)));
        run_purge(&mut database, position, restart_round).await;
        let oldest_position = read_record(&database).await.get_oldest_head().position;
        assert!(oldest_position == position || database.cursor.head.time.0 > LONG_RETENTION.default_ms);
        assert_eq!(find_values(&database.client, &database.store).await, list_live_values(&database, oldest_position));
        assert_history(&database, oldest_position).await;

        let store: Arc<dyn ObjectStore> = Arc::new(object_store::memory::InMemory::new());
        let (backup, start) = (ObjectClient::new(store.clone()), Some(LogPoint::Position(oldest_position)));
        back_up_database(&database.client, &backup, start, &drop).await.unwrap();
        assert_eq!(find_values(&backup, &store).await, list_live_values(&database, oldest_position));
    }
}

#[tokio::test]
async fn a_purge_at_an_earlier_position_hashes_the_keys_of_its_base_and_only_that_marks_the_checkpoint() {
    let has_hashed_keys = async |database: &TestDatabase| read_record(database).await.engine.has_hashed_keys;
    let mut database = create_database(4).await;
    run_purge(&mut database, Position(20), usize::MAX).await;
    assert!(!has_hashed_keys(&database).await);

    let options = TableOptions { direct: true };
    database.commit_operation(Operation::CreateTable { name: "direct".into(), options }).await;
    let insert = Insert::new("direct", "erased-row", serde_json::json!(1));
    database.commit_operation(Operation::Insert(insert.clone())).await;
    let mutations = vec![Mutation { table: insert.table, key: insert.key, kind: MutationKind::Delete }];
    let idempotency_key = Some("erased-key".into());
    database.commit_operation(Operation::Transaction(Transaction { checks: vec![], mutations, idempotency_key })).await;
    let position = database.cursor.head.position;
    database.run_rounds(2).await;
    assert!(decode_objects(&database.client, &database.store).await.contains("erased-"));
    run_purge(&mut database, position, 2).await;
    assert!(!decode_objects(&database.client, &database.store).await.contains("erased-"));
    assert!(has_hashed_keys(&database).await);

    for read_position in [position, database.cursor.head.position] {
        let query = Query::KeyVerdict { idempotency_key: "erased-key".into() };
        let request = create_request(query, Consistency::AtPosition(read_position));
        let result = open_history(&database.client).execute_read(&request).await.unwrap().result;
        assert!(
            matches!(result, QueryResult::KeyVerdict { verdict: Some(verdict), .. } if verdict.position == position)
        );
    }
}

#[tokio::test]
async fn a_purge_that_an_earlier_release_has_advanced_hashes_its_keys_or_fails_its_check() {
    for is_finished in [false, true] {
        let mut database = create_database(4).await;
        let transaction = Transaction { idempotency_key: Some("erased-key".into()), ..Transaction::default() };
        database.commit_operation(Operation::Transaction(transaction)).await;
        database.commit_operation(Operation::Purge { position: None }).await;
        let position = database.cursor.head.position;
        database.run_rounds(1).await;
        // Release 0.3.0 passes the stages without hashing.
        let Newest { mut record, floor_condition } = read_newest(&database.client).await.unwrap();
        record.history.checkpoints.push(record.to_retained());
        record.number = record.number.next();
        record.history.purge = match is_finished {
            true => PurgeProgress { position, stage: PurgeStage::Finished, finished_position: position },
            false => PurgeProgress { stage: PurgeStage::Rebasing(position), ..record.history.purge },
        };
        publish_record(&database.client, record, floor_condition).await.unwrap().unwrap();

        // The checkpoints up to here have the text, and only thinning would remove them after the stage `Rebasing`.
        database.run_rounds(1).await;
        let stage = read_record(&database).await.history.purge.stage;
        assert_eq!(matches!(stage, PurgeStage::Compacting(_)), !is_finished, "{stage:?}");
        run_purge(&mut database, position, 0).await;
        let has_text = decode_objects(&database.client, &database.store).await.contains("erased-key");
        let result = open_history(&database.client).check_key_erasure(position).await;
        assert_eq!((has_text, matches!(result, Err(RequestError::Invalid(_)))), (is_finished, is_finished));
        assert_eq!(result.is_err(), is_finished);

        // The keys are hashed by now, but no compaction need have followed. Only the oldest checkpoints are unhashed.
        let backup = ObjectClient::new(Arc::new(object_store::memory::InMemory::new()));
        back_up_database(&database.client, &backup, None, &drop).await.unwrap();
        let hashed_position = database.cursor.head.position;
        while read_record(&database).await.get_oldest_head().position < hashed_position {
            run_round_with_base(&mut database).await;
        }
        for client in [&database.client, &backup] {
            let result = open_history(client).check_key_erasure(position).await;
            assert_eq!(matches!(result, Err(RequestError::Invalid(_))), is_finished, "{result:?}");
            assert_eq!(result.is_err(), is_finished);
        }
        let later_position = database.cursor.head.position;
        run_purge(&mut database, later_position, usize::MAX).await;
        for position in [position, later_position] {
            open_history(&database.client).check_key_erasure(position).await.unwrap();
        }
    }
}

/// Runs a round, and waits for the base that it may have started. Returns the age of the oldest readable position.
async fn run_round_with_base(database: &mut TestDatabase) -> u64 {
    database.run_rounds(1).await;
    database.checkpointer.wait_for_base().await;
    database.cursor.head.time.0 - read_record(database).await.get_oldest_head().time.0
}

#[tokio::test]
async fn history_keeps_its_length_after_a_purge_that_gives_up_none() {
    let mut database = create_database(90).await;
    let oldest_position = read_record(&database).await.get_oldest_head().position;
    run_purge(&mut database, oldest_position, usize::MAX).await;
    // History does not expire during the purge.
    run_round_with_base(&mut database).await;
    for round in 0..30 {
        let age_ms = run_round_with_base(&mut database).await;
        assert!((240_000..=270_000).contains(&age_ms), "the history has {age_ms} ms in round {round}");
    }
    assert_history(&database, read_record(&database).await.get_oldest_head().position).await;
}

#[tokio::test]
async fn history_is_cut_to_a_lowered_retention() {
    let mut database = TestDatabase::create().await;
    let retention = Retention { min_ms: 0, recent_ms: 5000, ..Retention::default() };
    database.checkpointer = create_checkpointer(&database.client, TreeConfig::default(), retention);
    database.run_rounds(70).await;
    database.commit_operation(Operation::SetRetention { history_ms: Some(100_000), idempotency_key_ms: None }).await;
    run_round_with_base(&mut database).await;
    for round in 0..10 {
        let age_ms = run_round_with_base(&mut database).await;
        assert!((100_000..=112_500).contains(&age_ms), "the history has {age_ms} ms in round {round}");
    }
    assert_history(&database, read_record(&database).await.get_oldest_head().position).await;
}

#[tokio::test]
async fn history_from_before_an_outage_leaves_the_bucket_with_the_retention() {
    let mut database = create_database(2).await;
    database.write_batches(3).await;
    let position = database.cursor.head.position;
    database.outage_ms = 400_000;
    for _ in 0..4 {
        run_round_with_base(&mut database).await;
    }
    assert_eq!(read_record(&database).await.get_oldest_head().position, position);
    assert_history(&database, position).await;
}

#[tokio::test]
async fn an_outage_at_the_start_of_the_history_keeps_no_checkpoint_due() {
    let (mut database, retention) = (TestDatabase::create().await, Retention::default());
    database.checkpointer = create_checkpointer(&database.client, TreeConfig::default(), retention);
    database.run_rounds(2).await;
    database.write_batches(3).await;
    database.outage_ms = 2 * retention.default_ms;
    let mut due_count = 0;
    for round in 0..35 {
        run_round_with_base(&mut database).await;
        let record = read_record(&database).await;
        let is_due = record.engine.next_due_at.unwrap().0 <= record.cursor.head.time.0 + 5000;
        due_count += usize::from(round >= 5 && is_due);
    }
    // A compaction needs the successor of each third checkpoint.
    assert!(due_count <= 10, "due_count is {due_count}");
}

#[tokio::test]
async fn probes_that_the_store_has_kept_are_collected() {
    let mut database = TestDatabase::create().await;
    let paths = [format!("log/probe-{}-2", NodeId(1)), "log/probe-1/database".to_owned()];
    for path in &paths {
        database.client.put_object(path, Default::default(), PutCondition::Overwrite).await.unwrap();
    }
    database.run_rounds(1).await;
    let stored_paths = list_paths(&database.store, "log").await;
    assert_eq!(paths.map(|path| stored_paths.contains(&path)), [false, true]);
}

#[tokio::test]
async fn the_next_collection_deletes_what_a_stale_process_uploads_after_a_purge() {
    let (mut database, mut objects) = (create_database(4).await, Vec::new());
    for directory in ["tables", "archive", "log"] {
        let path = list_paths(&database.store, directory).await.remove(0);
        objects.push((database.client.get_object(&path).await.unwrap().unwrap().bytes, path));
    }
    let position = database.cursor.head.position;
    run_purge(&mut database, position, usize::MAX).await;
    database.run_rounds(2).await;
    for (bytes, path) in &objects {
        database.client.put_object(path, bytes.clone(), PutCondition::Overwrite).await.unwrap();
    }
    database.run_rounds(1).await;
    for (bytes, path) in &objects {
        let object = database.client.get_object(path).await.unwrap();
        assert!(object.is_none_or(|object| object.bytes != bytes), "{path} remains");
    }
}

#[tokio::test]
async fn a_node_that_has_missed_the_checkpoints_of_a_purge_refuses_its_history() {
    let mut database = create_database(8).await;
    let (history, request) =
        (open_history(&database.client), create_request(create_scan(), Consistency::AtPosition(Position(30))));
    history.execute_read(&request).await.unwrap();
    let oldest_position = database.cursor.head.position;
    run_purge(&mut database, oldest_position, usize::MAX).await;
    history.observe_purge(oldest_position).await.unwrap();
    assert!(matches!(history.execute_read(&request).await, Err(RequestError::Refused(Refusal::NotRetained { .. }))));
}

#[tokio::test]
async fn a_purge_starts_from_the_base_of_an_earlier_one() {
    let mut database = create_database(24).await;
    for position in [100, 101, 150].map(Position) {
        run_purge(&mut database, position, usize::MAX).await;
    }
    database.run_rounds(8).await;
    let oldest_position = read_record(&database).await.get_oldest_head().position;
    assert!(oldest_position >= Position(150));
    assert_eq!(find_values(&database.client, &database.store).await, list_live_values(&database, oldest_position));
    assert_history(&database, oldest_position).await;
}

#[tokio::test]
async fn a_purge_finishes_although_each_checkpoint_has_a_later_one() {
    let mut database = create_database(8).await;
    let first_position = database.cursor.head.position;
    for round in 0.. {
        assert!(round < 200, "no purge has finished");
        database.commit_operation(Operation::Purge { position: Some(database.cursor.head.position) }).await;
        database.run_rounds(1).await;
        if read_record(&database).await.history.purge.finished_position >= first_position {
            break;
        }
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    }
    let position = database.cursor.head.position;
    run_purge(&mut database, position, usize::MAX).await;
    let oldest_position = read_record(&database).await.get_oldest_head().position;
    assert_eq!(find_values(&database.client, &database.store).await, list_live_values(&database, oldest_position));
    assert_history(&database, oldest_position).await;
}

#[tokio::test]
async fn a_later_purge_replaces_one_that_needs_a_damaged_object() {
    let mut database = create_database(24).await;
    let path = list_paths(&database.store, "archive").await.remove(0);
    database.flip_bit(&path, 20).await;
    database.commit_operation(Operation::Purge { position: Some(Position(3)) }).await;
    let client = database.client.clone();
    loop {
        database.write_batches(1).await;
        let record = database.publish_through(&client).await.unwrap().unwrap().record;
        if database.checkpointer.start_background_work(&client, &record).await.is_err() {
            break;
        }
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    }
    let position = database.cursor.head.position;
    run_purge(&mut database, position, usize::MAX).await;
    database.assert_recoverable().await;
}

#[tokio::test]
async fn the_archive_keeps_few_roots_during_a_long_purge() {
    let mut database = create_database(24).await;
    database.commit_operation(Operation::Purge { position: Some(Position(182)) }).await;
    // Without background work, the purge has no base.
    let client = database.client.clone();
    for _ in 0..70 {
        database.write_batches(3).await;
        database.publish_through(&client).await.unwrap();
    }
    let root_count = read_record(&database).await.history.archive.iter_roots().count();
    assert!(root_count < 20, "{root_count} roots");
    run_purge(&mut database, Position(182), usize::MAX).await;
    let oldest_position = read_record(&database).await.get_oldest_head().position;
    assert_eq!(find_values(&database.client, &database.store).await, list_live_values(&database, oldest_position));
    assert_history(&database, oldest_position).await;
}

#[tokio::test]
async fn a_purge_may_lie_in_the_log_that_an_earlier_format_has_retained() {
    let mut database = create_database(0).await;
    let (client, retention) = (database.client.clone(), Retention { default_ms: 10_000_000, ..LONG_RETENTION });
    database.checkpointer = create_checkpointer(&client, TreeConfig::default(), retention);
    database.write_batches(200).await;
    // The record as one of format 2 is decoded.
    let mut record = database.publish_through(&client).await.unwrap().unwrap().record;
    let unarchived = UnarchivedLog { start: Default::default(), end: record.cursor.head.position };
    (record.history.archive, record.history.log_bytes) = Default::default();
    record.history.unarchived = Some(unarchived);
    client.put_object(&get_checkpoint_path(record.number), record.encode(), PutCondition::Overwrite).await.unwrap();
    database.checkpointer.slot_step = Some(read_slot_step(&client, unarchived).await.unwrap());

    run_purge(&mut database, Position(590), usize::MAX).await;
    database.run_rounds(8).await;
    let log_bytes = Vec::from_iter(read_record(&database).await.iter_retained().map(|retained| retained.log_bytes));
    assert!(log_bytes.is_sorted(), "{log_bytes:?}");
    assert_history(&database, Position(590)).await;
}

#[tokio::test]
async fn an_unpublished_checkpoint_is_verified_against_its_unarchived_log() {
    // With 0, the record is as one of format 2 is decoded. With 2, the archive continues after the slots.
    for round_count in [0, 2] {
        let mut database = create_database(0).await;
        let client = database.client.clone();
        let write_record = async |record: &CheckpointRecord| {
            let path = get_checkpoint_path(record.number);
            client.put_object(&path, record.encode(), PutCondition::Overwrite).await.unwrap();
        };
        database.write_batches(3).await;
        let mut record = database.publish_through(&client).await.unwrap().unwrap().record;
        (record.history.archive, record.history.log_bytes) = Default::default();
        record.history.unarchived = Some(UnarchivedLog { start: Default::default(), end: record.cursor.head.position });
        write_record(&record).await;
        database.run_rounds(round_count).await;

        let mut record = read_record(&database).await;
        assert!(record.history.unarchived.is_some());
        record.number = record.number.next();
        write_record(&record).await;
        assert_eq!(verify_database(&client).await.unwrap().problems, []);
        record.cursor.head.time.0 += 1;
        write_record(&record).await;
        let [problem] = verify_database(&client).await.unwrap().problems.try_into().unwrap();
        assert!(problem.to_string().contains(&get_checkpoint_path(record.number)), "{problem}");
    }
}
