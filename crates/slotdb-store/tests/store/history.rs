//! The checkpoint service: following checkpoints and reading the past.

use std::sync::Arc;
use std::time::Duration;

use object_store::throttle::{ThrottleConfig, ThrottledStore};
use slotdb_backup::back_up_database;
use slotdb_checkpoint::read_newest;
use slotdb_emulator::{Emulator, EmulatorConfig, Fault, FaultKind, StorageProfile};
use slotdb_format::ids::Position;
use slotdb_format::model::{
    ChangeKind, Comparison, Consistency, FieldFilter, KeyRange, Operation, Query, QueryResult, ReadRequest, ScanOutput,
    Selection, TableOptions, WatchQuery,
};
use slotdb_format::time::Timestamp;
use slotdb_format::wire::{Refusal, RequestError};
use slotdb_history::{History, HistoryBucket};
use slotdb_lsm::compaction::TreeConfig;
use slotdb_store::{Bucket, BucketOptions, CheckpointService, ObjectClient, StorageConfig, create_table_cache};
use slotdb_test_database::{
    RETENTION, TABLE, TestDatabase, create_checkpointer, create_scan, list_paths, recover_rows, to_rows,
};
use slotdb_txn::State;

use crate::counting_store::CountingStore;

async fn open_service(database: &TestDatabase) -> CheckpointService {
    CheckpointService::open(database.client.clone(), StorageConfig::default(), drop).await.unwrap().0
}

pub fn create_request(query: Query, consistency: Consistency) -> ReadRequest {
    ReadRequest { query, consistency, min_position: Position(0), unfolded: Vec::new(), timeouts: Default::default() }
}

#[tokio::test]
async fn a_checkpoint_that_one_service_writes_reaches_another() {
    let mut database = TestDatabase::create().await;
    let (sender, mut checkpoints) = tokio::sync::mpsc::unbounded_channel();
    let on_checkpoint = move |checkpoint| drop(sender.send(checkpoint));
    let _follower =
        CheckpointService::open(database.client.clone(), StorageConfig::default(), on_checkpoint).await.unwrap();
    let writers = [open_service(&database).await, open_service(&database).await];
    for writer in [&writers[0], &writers[1], &writers[0]] {
        database.write_batches(4).await;
        database.state.seal_layer(database.cursor);
        let checkpoint = tokio::time::timeout(Duration::from_secs(60), async {
            // A node repeats its request while layers remain.
            loop {
                writer.write_checkpoint(database.state.get_sealed_layers());
                if let Ok(checkpoint) = tokio::time::timeout(Duration::from_secs(2), checkpoints.recv()).await {
                    break checkpoint.unwrap();
                }
            }
        });
        let checkpoint = checkpoint.await.unwrap();
        assert_eq!(checkpoint.cursor, database.cursor);
        let response = State::new(checkpoint.clone()).get_snapshot().execute_query(&create_scan(), &[]).await;
        assert_eq!(&to_rows(response.unwrap()), database.history.last().unwrap());
        database.state.install_checkpoint(checkpoint);
    }
}

#[tokio::test]
async fn every_retained_position_and_time_can_be_read_and_no_earlier_one() {
    let mut database = TestDatabase::create().await;
    database.run_rounds(6).await;
    database.write_batches(2).await;
    let service = open_service(&database).await;
    let oldest = read_newest(&database.client).await.unwrap().record.get_oldest_head();
    let not_retained = Err(RequestError::Refused(Refusal::NotRetained { oldest_position: oldest.position }));
    let scan = async |consistency| service.read_history(create_request(create_scan(), consistency)).await;
    assert!(oldest.position > Position(1));

    for (position, rows) in (0..).map(Position).zip(&database.history) {
        let expected = if position < oldest.position { not_retained.clone() } else { Ok(rows.clone()) };
        assert_eq!(scan(Consistency::AtPosition(position)).await.map(to_rows), expected, "position {position}");
    }
    for time in (1000..database.cursor.head.time.0).step_by(500).map(Timestamp) {
        let rows = &database.history[1 + 3 * (time.0 as usize / 1000 - 1)];
        let expected = if time < oldest.time { not_retained.clone() } else { Ok(rows.clone()) };
        assert_eq!(scan(Consistency::AtTime(time)).await.map(to_rows), expected, "{time:?}");
    }
    // Another batch can still get the time of the last one.
    assert!(matches!(scan(Consistency::AtTime(database.cursor.head.time)).await, Err(RequestError::Invalid(_))));
    let next_position = Consistency::AtPosition(database.cursor.head.position.next());
    assert!(matches!(scan(next_position).await, Err(RequestError::Invalid(_))));
    database.write_batches(1).await;
    assert_eq!(to_rows(scan(next_position).await.unwrap()), database.history[database.history.len() - 3]);
}

#[tokio::test]
async fn changes_from_the_start_of_the_log_rebuild_the_table() {
    let mut database = TestDatabase::create().await;
    database.run_rounds(1).await;
    database.write_fence().await;
    database.write_batches(2).await;
    let service = open_service(&database).await;
    let read_changes = async |table: &str, after| {
        let query = Query::Changes { table: table.into(), range: KeyRange::all(), after };
        service.read_history(create_request(query, Consistency::Local)).await
    };
    for start in [0, 5, 10, 12] {
        let mut rows = database.history[start].clone();
        let (mut position, mut change_sets) = (Position(start as u64), Vec::new());
        while position < database.cursor.head.position {
            let response = read_changes(TABLE, position).await.unwrap();
            let QueryResult::Changes(page) = response.result else { panic!("expected changes") };
            assert!(std::mem::replace(&mut position, response.position) < position);
            change_sets.extend(page);
        }
        for change_set in change_sets {
            for change in change_set.changes {
                match change.kind {
                    ChangeKind::Put { value, .. } => rows.insert(change.key, value),
                    ChangeKind::Delete => rows.remove(&change.key),
                };
            }
            assert_eq!(rows, database.history[change_set.position.0 as usize]);
        }
        assert_eq!(&rows, database.history.last().unwrap());
    }
    assert!(matches!(read_changes("absent", database.cursor.head.position).await, Err(RequestError::Invalid(_))));
}

#[tokio::test]
async fn a_retained_position_stays_readable_after_collection_has_overtaken_its_cached_replay() {
    let mut database = TestDatabase::create().await;
    let client = database.client.clone();
    let create_cache = || create_table_cache(client.clone(), &StorageConfig::default());
    // The checkpoint after the second round replaces the tables of both.
    database.checkpointer =
        create_checkpointer(&client, TreeConfig { merge_width: 2, ..TreeConfig::default() }, RETENTION);
    database.run_rounds(2).await;
    database.write_batches(3).await;
    let (history, position) = (History::new(client.clone(), create_cache(), 1), database.cursor.head.position);
    let replayed_table = read_newest(&client).await.unwrap().record.engine.tables[0].to_string();
    let read_changes = async |after| {
        let query = Query::Changes { table: TABLE.into(), range: KeyRange::all(), after };
        history.execute_read(&create_request(query, Consistency::Local)).await.unwrap().position
    };
    history.execute_read(&create_request(Query::Tables, Consistency::AtPosition(position))).await.unwrap();
    read_changes(Position(position.0 - 9)).await;

    database.publish_through(&client).await.unwrap();
    database.run_rounds(2).await;
    assert_eq!(read_newest(&client).await.unwrap().record.get_oldest_head().position, position);
    assert!(!list_paths(&database.store, "tables").await.contains(&replayed_table));

    let scan = create_request(create_scan(), Consistency::AtPosition(position));
    assert_eq!(to_rows(history.execute_read(&scan).await.unwrap()), database.history[position.0 as usize]);
    assert!(read_changes(position).await > position);
}

#[tokio::test]
async fn changes_from_before_a_drop_are_refused() {
    for is_created_again in [false, true] {
        let mut database = TestDatabase::create().await;
        database.write_batches(2).await;
        database.commit_batch(vec![Operation::DropTable { name: TABLE.into() }]).await;
        let drop_position = database.cursor.head.position;
        let name = if is_created_again { TABLE } else { "other" }.into();
        database.commit_batch(vec![Operation::CreateTable { name, options: TableOptions::default() }]).await;
        let service = open_service(&database).await;
        for after in (0..=drop_position.0).map(Position) {
            let query = Query::Changes { table: TABLE.into(), range: KeyRange::all(), after };
            let result = service.read_history(create_request(query, Consistency::Local)).await;
            assert_eq!(matches!(result, Err(RequestError::Invalid(_))), after < drop_position, "{after}: {result:?}");
        }
    }
}

#[tokio::test]
async fn an_unanswered_get_does_not_block_a_read() {
    let mut database = TestDatabase::create().await;
    database.run_rounds(1).await;
    let emulator = Emulator::start(EmulatorConfig { profile: StorageProfile::None, ..Default::default() }).unwrap();
    let options = BucketOptions::new("s3://test/db").with_endpoint(emulator.get_endpoint()).with_credentials("a", "b");
    let store = Bucket::open(&options).unwrap().get_object_store();
    back_up_database(&database.client, &ObjectClient::new(store.clone()), None, &drop).await.unwrap();

    let hang_once = |key| {
        Fault::new(FaultKind::Hang)
            .with_operation(slotdb_emulator::Operation::Get)
            .with_key_substring(key)
            .with_count(1)
    };
    let faults = ["/floor", "/checkpoints/", "/tables/"].map(|key| emulator.add_fault(hang_once(key)).unwrap());
    // Without another attempt, each request would fail after the client's timeout.
    assert_eq!(&recover_rows(&store).await.1, database.history.last().unwrap());
    assert!(faults.into_iter().all(|fault| emulator.get_fault_status(fault).unwrap().injected_count == 1));
}

#[tokio::test]
async fn lookups_of_entries_after_the_checkpoint_share_one_scan() {
    let store = Arc::new(CountingStore::new(Arc::new(object_store::memory::InMemory::new())));
    let mut database = TestDatabase::create_in(store.clone()).await;
    database.write_batches(200).await;
    let cache = create_table_cache(database.client.clone(), &StorageConfig::default());
    let history = History::new(database.client.clone(), cache, 1);
    let check_batch = async |position: u64| {
        let batch = history.read_batch(Position(position)).await.unwrap();
        assert!(batch.find_results(Position(position)).is_some() && batch.first_position.0 + 3 > position);
    };
    let initial_bytes = store.get_read_bytes();
    check_batch(601).await;
    let scan_bytes = store.get_read_bytes() - initial_bytes;
    history.clear_caches();
    futures::future::join_all((0..600).map(|index| check_batch(2 + index * 7 % 600))).await;
    let read_bytes = store.get_read_bytes() - initial_bytes - scan_bytes;
    assert!((scan_bytes..2 * scan_bytes).contains(&read_bytes), "{read_bytes} bytes, and {scan_bytes} for one scan");

    assert!(history.read_batch(Position(602)).await.is_err());
    for _ in 0..3 {
        database.write_batches(1).await;
        check_batch(database.cursor.head.position.0).await;
    }
    database.run_rounds(10).await;
    check_batch(database.cursor.head.position.0).await;
    assert!(matches!(history.read_batch(Position(2)).await, Err(RequestError::Refused(Refusal::NotRetained { .. }))));
}

#[tokio::test]
async fn a_scan_whose_replay_is_too_large_is_answered_in_parts() {
    let mut database = TestDatabase::create().await;
    database.run_rounds(2).await;
    database.write_batches(30).await;
    let create_history = || {
        let cache = create_table_cache(database.client.clone(), &StorageConfig::default());
        History::new(database.client.clone(), cache, 1)
    };
    let (whole, limited) = (create_history(), create_history().with_max_replay_bytes(2000));
    let last_position = database.cursor.head.position.0;
    for (position, limit) in [(last_position, 10_000), (last_position - 1, 2), (last_position - 40, 10_000)] {
        let scan = async |history: &History<ObjectClient>, is_reverse| {
            let (mut remaining, mut rows, mut page_count) = (Some(KeyRange::all()), Vec::new(), 0);
            while let Some(range) = remaining {
                let query = Query::Scan { table: TABLE.into(), index: None, range, is_reverse, limit, selection: None };
                let response =
                    history.execute_read(&create_request(query, Consistency::AtPosition(Position(position)))).await?;
                let QueryResult::Page { rows: page_rows, remaining: next } = response.result else {
                    panic!("expected a page")
                };
                rows.extend(page_rows);
                (remaining, page_count) = (next, page_count + 1);
            }
            Ok::<_, RequestError>((rows, page_count))
        };
        let (rows, page_count) = scan(&limited, false).await.unwrap();
        assert!(page_count > 3, "{page_count} pages at position {position}");
        assert_eq!(rows, scan(&whole, false).await.unwrap().0);
        assert_eq!(rows.len(), database.history[position as usize].len());
        // Another history, so that the parts of the forward scan are not used.
        let (reversed, page_count) = scan(&create_history().with_max_replay_bytes(2000), true).await.unwrap();
        assert!(page_count > 3, "{page_count} reverse pages at position {position}");
        assert_eq!(reversed, Vec::from_iter(rows.into_iter().rev()));
        assert_eq!(scan(&limited, true).await.unwrap().0, reversed);
    }
}

#[tokio::test]
async fn a_count_whose_replay_is_too_large_adds_up_over_its_parts() {
    let mut database = TestDatabase::create().await;
    database.run_rounds(2).await;
    database.write_batches(30).await;
    let cache = create_table_cache(database.client.clone(), &StorageConfig::default());
    let history = History::new(database.client.clone(), cache, 1).with_max_replay_bytes(2000);
    let consistency = Consistency::AtPosition(database.cursor.head.position);
    for filters in [Vec::new(), vec![FieldFilter::new("position", Comparison::Greater, "0")]] {
        let selection = Some(Arc::new(Selection { filters, output: ScanOutput::Count }));
        let (mut next_range, mut counts) = (Some(KeyRange::all()), Vec::new());
        while let Some(range) = next_range {
            let selection = selection.clone();
            let query = Query::Scan { table: TABLE.into(), index: None, range, is_reverse: false, limit: 1, selection };
            let result = history.execute_read(&create_request(query, consistency)).await.unwrap().result;
            let QueryResult::Count { row_count, remaining } = result else { panic!("expected a count") };
            counts.push(row_count);
            next_range = remaining;
        }
        assert!(counts.len() > 3, "{counts:?}");
        assert_eq!(counts.iter().sum::<u64>(), database.history.last().unwrap().len() as u64);
    }
}

#[tokio::test]
async fn a_row_is_read_although_its_writes_pass_the_limit_of_a_replay() {
    let mut database = TestDatabase::create().await;
    database.write_batches(300).await;
    let cache = create_table_cache(database.client.clone(), &StorageConfig::default());
    let history = History::new(database.client.clone(), cache, 1).with_max_replay_bytes(2000);
    let read = async |keys: Vec<i64>, position| {
        let query = Query::Get { keys: keys.into_iter().map(|key| (TABLE.into(), key.into())).collect() };
        history.execute_read(&create_request(query, Consistency::AtPosition(Position(position)))).await
    };
    for position in 870..=900 {
        let QueryResult::Rows(rows) = read(vec![3, 4], position).await.unwrap().result else { panic!("expected rows") };
        let expected = [3, 4].map(|key: i64| database.history[position as usize].get(&key.into()));
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row.as_ref().map(|row| &row.value))), expected);
    }
    // The last writes alone pass the limit.
    assert!(matches!(read(Vec::from_iter(0..23), 901).await, Err(RequestError::Invalid(_))));
}

#[tokio::test]
async fn a_read_is_not_refused_for_the_size_of_a_replay_that_other_reads_have_built() {
    let mut database = TestDatabase::create().await;
    let retention = slotdb_checkpoint::Retention { default_ms: 1_000_000, recent_ms: 1_000_000, ..RETENTION };
    database.checkpointer = create_checkpointer(&database.client, TreeConfig::default(), retention);
    database.run_rounds(60).await;
    database.write_batches(300).await;
    let cache = create_table_cache(database.client.clone(), &StorageConfig::default());
    let history = History::new(database.client.clone(), cache, 1).with_max_replay_bytes(30_000);
    let read = async |query, position| {
        history.execute_read(&create_request(query, Consistency::AtPosition(Position(position)))).await
    };
    // As the previous rows of a watch do, these reads extend one replay past many checkpoints.
    let scan = Query::Scan {
        table: TABLE.into(),
        index: None,
        range: KeyRange::all(),
        is_reverse: true,
        limit: 100,
        selection: None,
    };
    for position in 2..=541 {
        assert_eq!(read(scan.clone(), position).await.map(to_rows), Ok(database.history[position as usize].clone()));
    }
    // The replay of the whole table is too large, and that of one row is not.
    let position = database.cursor.head.position.0;
    assert_eq!(read(scan, position).await.map(to_rows), Ok(database.history[position as usize].clone()));
    let (key, value) = database.history.last().unwrap().first_key_value().unwrap();
    let response = read(Query::Get { keys: vec![(TABLE.into(), key.clone())] }, position).await.unwrap();
    let QueryResult::Rows(rows) = response.result else { panic!("expected rows") };
    assert_eq!(rows[0].as_ref().map(|row| &row.value), Some(value));
}

/// A history whose replays hold all rows of the table, and one whose replays hold a few.
fn create_histories(database: &TestDatabase) -> [History<ObjectClient>; 2] {
    let cache = create_table_cache(database.client.clone(), &StorageConfig::default());
    [1 << 30, 4000]
        .map(|max_bytes| History::new(database.client.clone(), cache.clone(), 1 << 20).with_max_replay_bytes(max_bytes))
}

#[tokio::test]
async fn a_key_is_looked_up_although_the_changed_rows_pass_the_limit_of_a_replay() {
    use slotdb_format::model::{Mutation, MutationKind, Outcome, Transaction, Value};

    let value = Value::from(serde_json::json!(1));
    let create_write = |kind, idempotency_key: &str| {
        let mutations = vec![Mutation { table: "seats".into(), key: 1_i64.into(), kind }];
        Operation::Transaction(Transaction {
            mutations,
            idempotency_key: Some(idempotency_key.into()),
            checks: Vec::new(),
        })
    };
    let mut database = TestDatabase::create().await;
    database.commit_operation(Operation::CreateTable { name: "seats".into(), options: TableOptions::default() }).await;
    for key in ["created", "rejected"] {
        database.commit_operation(create_write(MutationKind::Create { value: value.clone(), ttl_ms: None }, key)).await;
    }
    database.write_batches(100).await;
    for index in 0..100 {
        let kind = MutationKind::Create { value: value.clone(), ttl_ms: None };
        database.commit_operation(create_write(kind, &format!("unrelated-{index}"))).await;
    }
    let before_deletion = database.cursor.head.position;
    database.commit_operation(create_write(MutationKind::Delete, "deleted")).await;
    for history in create_histories(&database) {
        for (position, expected_value) in [(before_deletion, Some(&value)), (database.cursor.head.position, None)] {
            let read_outcome = async |key: &str| {
                let request = create_request(
                    Query::KeyVerdict { idempotency_key: key.into() },
                    Consistency::AtPosition(position),
                );
                let result = history.execute_read(&request).await.unwrap().result;
                let QueryResult::KeyVerdict { verdict, .. } = result else { panic!("expected a verdict") };
                verdict.map(|verdict| verdict.outcome)
            };
            assert_eq!(read_outcome("created").await, Some(Outcome::Committed));
            assert_eq!(read_outcome("absent").await, None);
            let Some(Outcome::Rejected(check)) = read_outcome("rejected").await else { panic!("expected a rejection") };
            assert_eq!(check.row.as_ref().map(|row| &row.value), expected_value);
        }
    }
}

#[tokio::test]
async fn an_index_is_scanned_although_the_changed_rows_pass_the_limit_of_a_replay() {
    let mut database = TestDatabase::create().await;
    let operation = Operation::CreateIndex {
        table: TABLE.into(),
        name: "by_position".into(),
        paths: vec!["position".into()],
        is_unique: false,
    };
    database.commit_batch(vec![operation]).await;
    database.history.push(database.history.last().unwrap().clone());
    database.write_batches(100).await;
    let (histories, consistency) =
        (create_histories(&database), Consistency::AtPosition(database.cursor.head.position));
    for (is_reverse, limit) in [(false, 10_000), (true, 10_000), (false, 1), (true, 2)] {
        let mut results = [Vec::new(), Vec::new()];
        for (history, all_rows) in histories.iter().zip(&mut results) {
            let mut next_range = Some(KeyRange::all());
            while let Some(range) = next_range {
                let query = Query::Scan {
                    table: TABLE.into(),
                    index: Some("by_position".into()),
                    range,
                    is_reverse,
                    limit,
                    selection: None,
                };
                let result = history.execute_read(&create_request(query, consistency)).await.unwrap().result;
                let QueryResult::Page { rows, remaining } = result else { panic!("expected a page") };
                all_rows.extend(rows);
                next_range = remaining;
            }
        }
        assert_eq!(results[0].len(), database.history.last().unwrap().len());
        assert_eq!(results[0], results[1]);
    }
}

#[tokio::test]
async fn a_watch_has_previous_rows_although_the_changed_rows_pass_the_limit_of_a_replay() {
    let mut database = TestDatabase::create().await;
    database.write_batches(100).await;
    let mut results = [Vec::new(), Vec::new()];
    for (history, changes) in create_histories(&database).iter().zip(&mut results) {
        let mut after = Position(240);
        while after < database.cursor.head.position {
            let ranges = vec![(TABLE.into(), KeyRange::all())];
            let query =
                Query::Watch(WatchQuery { ranges, after, skipped_count: 0, include_previous: true, fields: None });
            let response = history.execute_read(&create_request(query, Consistency::Local)).await.unwrap();
            let QueryResult::Watch { change_sets, is_partial: false } = response.result else {
                panic!("expected whole entries")
            };
            changes.extend(change_sets.into_iter().flat_map(|change_set| change_set.changes));
            after = response.position;
        }
    }
    assert!(results[0].iter().filter(|change| change.previous.is_some()).count() > 20);
    assert_eq!(results[0], results[1]);
}

#[tokio::test(start_paused = true)]
async fn a_watch_is_not_refused_for_good_when_only_the_start_of_its_scan_is_given_up() {
    const ROUND_COUNT: usize = 20;
    let (mut reference, mut database) = (TestDatabase::create().await, TestDatabase::create().await);
    reference.run_rounds(1 + ROUND_COUNT).await;
    database.run_rounds(1).await;
    let throttle = ThrottleConfig { wait_get_per_call: Duration::from_secs(1), ..ThrottleConfig::default() };
    let client = ObjectClient::new(Arc::new(ThrottledStore::new(database.store.clone(), throttle)));
    let history = History::new(client.clone(), create_table_cache(client, &StorageConfig::default()), 1 << 20);
    let after = Position(reference.cursor.head.position.0 - 1);
    let query = Query::Changes { table: TABLE.into(), range: KeyRange::all(), after };
    let request = create_request(query, Consistency::Local);

    // By then the read has the floor and the checkpoint.
    let mut read = Box::pin(history.execute_read(&request));
    tokio::time::timeout(Duration::from_millis(2500), &mut read).await.unwrap_err();
    database.run_rounds(ROUND_COUNT).await;
    let result = read.await;
    assert!(matches!(result, Err(RequestError::Refused(Refusal::Unavailable(_)))), "{result:?}");
    assert_eq!(history.execute_read(&request).await.unwrap().position, after.next());
}

#[tokio::test(start_paused = true)]
async fn concurrent_scans_of_the_log_share_a_limit_of_requests() {
    let throttle = ThrottleConfig { wait_get_per_call: Duration::from_secs(1), ..ThrottleConfig::default() };
    let client = ObjectClient::new(Arc::new(ThrottledStore::new(TestDatabase::create().await.store, throttle)));
    let started_at = tokio::time::Instant::now();
    let reads = (0..2000).map(|number| client.clone().start_get(format!("log/{number:020}")));
    futures::future::try_join_all(reads).await.unwrap();
    assert_eq!(started_at.elapsed().as_secs(), 4);
}
