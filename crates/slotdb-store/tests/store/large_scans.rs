//! Scans and splits of a checkpoint whose blocks are not cached.

use std::sync::Arc;

use object_store::ObjectStore;
use object_store::memory::InMemory;
use serde_json::json;
use slotdb_format::model::{Key, KeyRange, Mutation, MutationKind, Operation, Query, QueryResult, Transaction};
use slotdb_store::{CheckpointService, StorageConfig};
use slotdb_test_database::{TABLE, TestDatabase};
use slotdb_txn::State;

use crate::counting_store::CountingStore;

const ROW_COUNT: i64 = 8000;

async fn write_rows(database: &mut TestDatabase, numbers: Vec<i64>, create_kind: impl Fn(i64) -> MutationKind) {
    for numbers in numbers.chunks(1000) {
        let create_mutation =
            |&number| Mutation { table: TABLE.into(), key: Key::from(number), kind: create_kind(number) };
        let mutations = numbers.iter().map(create_mutation).collect();
        database.commit_batch(vec![Operation::Transaction(Transaction { mutations, ..Transaction::default() })]).await;
    }
}

/// Rows of about 1 KB in about 500 blocks, and an index whose order is unrelated to that of their keys.
async fn create_database(store: Arc<dyn ObjectStore>, has_index: bool) -> TestDatabase {
    let mut database = TestDatabase::create_in(store).await;
    let (table, name, paths) = (TABLE.into(), "by_rank".into(), vec!["rank".to_owned()]);
    if has_index {
        database.commit_operation(Operation::CreateIndex { table, name, paths, is_unique: false }).await;
    }
    let create_put = |number: i64| {
        let value = json!({"rank": number * 7919 % ROW_COUNT, "note": "x".repeat(1000)}).into();
        MutationKind::Put { value, ttl_ms: None }
    };
    write_rows(&mut database, Vec::from_iter(0..ROW_COUNT), create_put).await;
    database.publish_and_collect().await;
    database
}

async fn open_state(database: &TestDatabase) -> (CheckpointService, State) {
    let (service, checkpoint) =
        CheckpointService::open(database.client.clone(), StorageConfig::default(), drop).await.unwrap();
    (service, State::new(checkpoint))
}

#[tokio::test]
async fn index_scan_reads_neighbouring_blocks_together() {
    let store = Arc::new(CountingStore::new(Arc::new(InMemory::new())));
    let database = create_database(store.clone(), true).await;
    let (_service, state) = open_state(&database).await;
    let initial_count = store.get_read_count();
    let (table, index, range) = (TABLE.into(), Some("by_rank".into()), KeyRange::between(0, 1000));
    let query = Query::Scan { table, index, range, is_reverse: false, limit: 10_000, selection: None };
    let result = state.get_snapshot().execute_query(&query, &[]).await.unwrap().result;
    let QueryResult::Page { rows, remaining: None } = result else { panic!("expected one page") };
    let mut expected = Vec::from_iter(0..ROW_COUNT);
    expected.sort_by_key(|number| number * 7919 % ROW_COUNT);
    assert!(rows.into_iter().map(|row| row.key).eq(expected[..1000].iter().copied().map(Key::from)));
    let read_count = store.get_read_count() - initial_count;
    assert!(read_count < 200, "{read_count} requests");
}

#[tokio::test]
async fn split_of_a_checkpoint_is_balanced_and_shows_no_deleted_key() {
    let mut database = create_database(Arc::new(InMemory::new()), false).await;
    let query = Query::SplitKeys { table: TABLE.into(), index: None, range: KeyRange::all(), part_count: 2 };
    let find_split_number = async |state: &State| {
        let result = state.get_snapshot().execute_query(&query, &[]).await.unwrap().result;
        (0..ROW_COUNT).find(|number| result == QueryResult::SplitKeys(vec![Key::from(*number)])).expect("one key")
    };
    let (_service, state) = open_state(&database).await;
    let number = find_split_number(&state).await;
    assert!((3000..5000).contains(&number), "{number}");
    assert_eq!(find_split_number(&State::new(state.get_checkpoint().clone().with_hashed_keys())).await, number);
    // The deletions stay in memory, so the checkpoint's samples are the same.
    let _ = database.state.install_checkpoint(state.get_checkpoint().clone());
    write_rows(&mut database, Vec::from_iter(number..number + 10), |_| MutationKind::Delete).await;
    assert_eq!(find_split_number(&database.state).await, number + 10);
}
