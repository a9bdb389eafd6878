//! Reads of history whose replays compete for memory.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use object_store::memory::InMemory;
use slotdb_checkpoint::{CheckpointBucket, Retention};
use slotdb_format::ids::{EpochId, NodeId, Position, SlotNumber};
use slotdb_format::log::{Entry, EpochHeader, LogHead, SealedBatch, Slot};
use slotdb_format::model::{
    Consistency, Mutation, MutationKind, Operation, Query, QueryResult, TableOptions, Transaction,
};
use slotdb_format::store::{ObjectName, PutCondition};
use slotdb_format::time::Timestamp;
use slotdb_format::wire::Refusal;
use slotdb_history::History;
use slotdb_store::{ObjectClient, StorageConfig, create_table_cache};
use slotdb_test_database::{RETENTION, TABLE, TestDatabase, create_checkpointer};
use tokio::time::{Instant, advance, sleep, timeout};

use crate::counting_store::CountingStore;
use crate::history::create_request;

const POSITION: u64 = 12_000;

struct Fixture {
    database: TestDatabase,
    history: History<ObjectClient>,
}

impl Fixture {
    async fn create(max_replay_bytes: usize) -> &'static Self {
        let mut database = TestDatabase::create().await;
        let options = TableOptions::default();
        database.commit_operation(Operation::CreateTable { name: "other".into(), options }).await;
        let kind = MutationKind::Put { value: serde_json::json!(1).into(), ttl_ms: None };
        let mutations = vec![Mutation { table: "other".into(), key: 0.into(), kind }];
        let put = Operation::Transaction(Transaction { mutations, ..Default::default() });
        database.commit_operation(put.clone()).await;
        database.write_batches(4000).await;
        for _ in 0..500 {
            database.commit_operation(put.clone()).await;
        }
        let retention = Retention { default_ms: 1 << 40, ..RETENTION };
        database.checkpointer = create_checkpointer(&database.client, Default::default(), retention);
        database.publish_and_collect().await;
        // Replays yield after a fixed number of batches, so this makes their work take time.
        tokio::spawn(async {
            loop {
                advance(Duration::from_secs(3)).await;
            }
        });
        let client = database.client.clone();
        let cache = create_table_cache(client.clone(), &StorageConfig::default());
        let history = History::new(client, cache, 1).with_max_replay_bytes(max_replay_bytes);
        Box::leak(Box::new(Self { database, history }))
    }

    async fn execute_get(&self, keys: &[(&str, i64)], position: u64) -> QueryResult {
        let query = Query::Get { keys: keys.iter().map(|(table, key)| ((*table).into(), (*key).into())).collect() };
        let request = create_request(query, Consistency::AtPosition(Position(position)));
        self.history.execute_read(&request).await.unwrap().result
    }

    /// Returns the duration of one replay of the cached archive, and evicts that replay.
    async fn measure_replay(&'static self) -> Duration {
        let mut duration = Duration::ZERO;
        for _ in 0..2 {
            let start = Instant::now();
            tokio::spawn(self.check_row(0, POSITION)).await.unwrap();
            duration = start.elapsed();
            self.history.evict_unused();
            sleep(Duration::from_secs(30)).await;
            self.history.evict_unused();
        }
        duration
    }

    async fn check_row(&self, key: i64, position: u64) {
        let QueryResult::Rows(rows) = self.execute_get(&[(TABLE, key)], position).await else {
            panic!("expected rows")
        };
        assert_eq!(rows[0].as_ref().map(|row| &row.value), self.database.history[position as usize].get(&key.into()));
    }

    async fn check_row_with_retries(&self, key: i64, position: u64, attempt_timeout: Duration) {
        for _ in 0..60 {
            if timeout(attempt_timeout, self.check_row(key, position)).await.is_ok() {
                return;
            }
        }
        panic!("60 reads of key {key} have timed out");
    }
}

#[tokio::test(start_paused = true)]
async fn oversized_reads_build_their_states_one_at_a_time() {
    let fixture = Fixture::create(2000).await;
    let replay_duration = fixture.measure_replay().await;
    let start_read = |key| tokio::spawn(fixture.check_row(key, POSITION).map(|()| Instant::now()));
    let mut ends = try_join_all((0..4).map(start_read)).await.unwrap();
    ends.sort();
    assert!(ends.windows(2).all(|pair| pair[1] - pair[0] > replay_duration / 2), "{ends:?}, {replay_duration:?}");
}

#[tokio::test(start_paused = true)]
async fn concurrent_oversized_reads_finish_when_they_are_repeated() {
    let fixture = Fixture::create(2000).await;
    let attempt_timeout = fixture.measure_replay().await / 3;
    let start_read = |key| tokio::spawn(fixture.check_row_with_retries(key, POSITION, attempt_timeout));
    try_join_all((0..4).map(start_read)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn small_reads_keep_the_progress_of_a_large_one() {
    let fixture = Fixture::create(2_100_000).await;
    let attempt_timeout = fixture.measure_replay().await / 4;
    tokio::spawn(async {
        for position in 3.. {
            fixture.execute_get(&[("other", 0)], position).await;
            sleep(Duration::from_secs(1)).await;
        }
    });
    tokio::spawn(fixture.check_row_with_retries(0, POSITION, attempt_timeout)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_running_replay_is_not_evicted_as_unused() {
    for max_replay_bytes in [2000, 2_100_000] {
        let fixture = Fixture::create(max_replay_bytes).await;
        let attempt_timeout = fixture.measure_replay().await * 2 / 3;
        assert!(attempt_timeout > Duration::from_secs(40));
        tokio::spawn(async {
            loop {
                fixture.history.evict_unused();
                sleep(Duration::from_secs(1)).await;
            }
        });
        tokio::spawn(fixture.check_row_with_retries(0, POSITION, attempt_timeout)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_replay_blocks_no_other_while_its_start_is_read() {
    let fixture = Fixture::create(2_100_000).await;
    let replay_duration = fixture.measure_replay().await;
    assert!(tokio::spawn(timeout(replay_duration / 2, fixture.check_row(0, POSITION))).await.unwrap().is_err());
    tokio::spawn(async {
        loop {
            fixture.check_row(0, 100).await;
            fixture.history.evict_unused();
            sleep(Duration::from_secs(1)).await;
        }
    });
    let read = fixture.execute_get(&[("other", 0)], fixture.database.cursor.head.position.0 - 1);
    tokio::spawn(timeout(2 * replay_duration, read)).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_read_of_no_keys_waits_for_no_replay() {
    for max_replay_bytes in [2000, 2_100_000] {
        let fixture = Fixture::create(max_replay_bytes).await;
        let replay_duration = fixture.measure_replay().await;
        let replay = tokio::spawn(fixture.check_row(0, POSITION));
        sleep(replay_duration / 4).await;
        tokio::spawn(timeout(replay_duration / 4, fixture.execute_get(&[], POSITION))).await.unwrap().unwrap();
        assert!(!replay.is_finished());
        replay.await.unwrap();
    }
}

/// Positions 2 to 81 have 1 MB each, and no checkpoint follows them.
async fn create_large_unarchived_log() -> (Arc<CountingStore>, TestDatabase, History<ObjectClient>) {
    let store = Arc::new(CountingStore::new(Arc::new(InMemory::new())));
    let mut database = TestDatabase::create_in(store.clone()).await;
    let kind = MutationKind::Put { value: serde_json::json!("x".repeat(1_000_000)).into(), ttl_ms: None };
    let mutations = vec![Mutation { table: TABLE.into(), key: 0.into(), kind }];
    let put = Operation::Transaction(Transaction { mutations, ..Default::default() });
    for _ in 0..80 {
        database.commit_operation(put.clone()).await;
    }
    let cache = create_table_cache(database.client.clone(), &StorageConfig::default());
    let history = History::new(database.client.clone(), cache, 1);
    (store, database, history)
}

#[tokio::test]
async fn lookups_in_a_large_unarchived_log_share_one_scan() {
    let (store, _database, history) = create_large_unarchived_log().await;
    let mut byte_counts = Vec::new();
    for position in [81, 2, 81, 2, 81] {
        history.read_batch(Position(position)).await.unwrap();
        byte_counts.push(store.get_read_bytes());
    }
    assert!(byte_counts[4] < 2 * byte_counts[0], "the lookups read {byte_counts:?} bytes");

    for position in (1..=81).map(Position) {
        assert_eq!(history.read_batch(position).await.unwrap().first_position, position);
    }
    assert!(store.get_read_bytes() < 2 * byte_counts[0]);
}

#[tokio::test]
async fn expiry_checks_of_results_share_one_scan() {
    let store = Arc::new(CountingStore::new(Arc::new(InMemory::new())));
    let mut database = TestDatabase::create_in(store.clone()).await;
    let mut heads = Vec::new();
    for _ in 0..40 {
        database.write_batches(1).await;
        heads.push(database.cursor.head);
    }
    let cache = create_table_cache(database.client.clone(), &StorageConfig::default());
    let history = History::new(database.client.clone(), cache, 1);
    let create_results_request = |position| {
        create_request(Query::Results { position, idempotency_key: None }, Consistency::AtPosition(position))
    };
    let (head, initial_bytes) = (database.cursor.head, store.get_read_bytes());
    history.require_unexpired(&create_results_request(head.position), head.time, head).await.unwrap_err();
    assert_eq!(store.get_read_bytes(), initial_bytes, "a wholly expired log was read");

    history.read_batch(head.position).await.unwrap();
    let scan_bytes = store.get_read_bytes();
    for LogHead { position, time, .. } in heads {
        let request = create_results_request(position);
        history.require_unexpired(&request, Timestamp(time.0 - 1), database.cursor.head).await.unwrap();
        let result = history.require_unexpired(&request, time, database.cursor.head).await;
        assert_eq!(result, Err(Refusal::NotRetained { oldest_position: position }.into()));
    }
    let read_bytes = store.get_read_bytes();
    assert!(read_bytes < 2 * scan_bytes, "read_bytes is {read_bytes}, and scan_bytes is {scan_bytes}");
}

#[tokio::test]
async fn a_lookup_of_an_evicted_batch_reads_the_archive_if_its_slot_is_deleted_or_a_stray() {
    let (_, mut database, history) = create_large_unarchived_log().await;
    let read_batches = || try_join_all([2, 3].map(|position| history.read_batch(Position(position))));
    let expected = read_batches().await.unwrap();
    history.read_batch(Position(81)).await.unwrap();
    let retention = Retention { default_ms: 1 << 40, ..RETENTION };
    database.checkpointer = create_checkpointer(&database.client, Default::default(), retention);
    database.run_rounds(3).await;

    let slot_number = SlotNumber(1);
    let epoch_id = EpochId { claim_slot: SlotNumber(0), node_id: NodeId(2) };
    let previous = LogHead { position: Position(1), ..LogHead::default() };
    let entries = vec![Entry { origin: None, effects: Vec::new() }];
    let stray = Slot::Data {
        header: EpochHeader { slot_number, epoch_id, window: 1, complete_below: slot_number },
        batches: vec![SealedBatch::seal(epoch_id, previous, previous.time, entries).encoded],
    };
    let path = ObjectName::Slot(slot_number).to_string();
    database.client.put_object(&path, stray.encode().concat().into(), PutCondition::CreateOnly).await.unwrap();
    assert!(read_batches().await.unwrap() == expected);
}
