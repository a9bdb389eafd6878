//! Watches that are behind a node's memory: their pages, and how much of the log they scan together.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use object_store::limit::LimitStore;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use slotdb_checkpoint::{ArchiveConfig, ArchiveReader, Retention, read_newest};
use slotdb_format::ids::Position;
use slotdb_format::model::{
    Consistency, Key, KeyRange, Mutation, MutationKind, Name, Operation, Query, QueryResult, TableChangeKind,
    TableChangeSet, TableOptions, Transaction, Value, WatchQuery,
};
use slotdb_format::wire::{Refusal, RequestError};
use slotdb_history::History;
use slotdb_lsm::compaction::TreeConfig;
use slotdb_store::{ObjectClient, StorageConfig, create_table_cache, start_checkpointer, start_engine};
use slotdb_test_database::{TestDatabase, create_checkpointer, list_paths};

use crate::history::create_request;

const RETENTION: Retention = Retention { default_ms: 1 << 40, min_ms: 0, recent_ms: 5000, replay_bytes: 0 };
const KEY_COUNT: i64 = 200;
/// It holds no block, so that every scan takes time and others can join it.
const ARCHIVE_CACHE_BYTES: u64 = 1;
const GET_LATENCY: Duration = Duration::from_millis(20);

/// Its state keeps every batch, so it gives the expected changes.
struct WatchedDatabase {
    database: TestDatabase,
    tables: Vec<Name>,
    /// After the creation of the tables.
    start: Position,
    end: Position,
    random: StdRng,
}

impl WatchedDatabase {
    /// Each of `object_count` checkpoints archives 40 transactions.
    async fn create(table_count: usize, object_count: usize) -> Self {
        let mut database = TestDatabase::create().await;
        database.checkpointer = create_checkpointer(&database.client, TreeConfig::default(), RETENTION);
        let tables = Vec::from_iter((0..table_count).map(|index| Name::from(&*format!("table_{index}"))));
        let create_table =
            |name: &Name| Operation::CreateTable { name: name.clone(), options: TableOptions::default() };
        database.commit_batch(tables.iter().map(create_table).collect()).await;
        let start = database.cursor.head.position;
        let mut watched = Self { database, tables, start, end: start, random: StdRng::seed_from_u64(1) };
        for _ in 0..object_count {
            for _ in 0..4 {
                let operations = (0..10).map(|_| watched.create_transaction()).collect();
                watched.database.commit_batch(operations).await;
            }
            watched.database.commit_background_work(1).await;
            watched.database.publish_and_collect().await;
        }
        watched.end = watched.database.cursor.head.position;
        watched
    }

    fn create_transaction(&mut self) -> Operation {
        let random = &mut self.random;
        let mutations = (0..random.random_range(1..5)).map(|_| {
            let value = Value::from(serde_json::json!({ "number": random.random::<u32>() }));
            let kind = match random.random_range(0..4) {
                0 => MutationKind::Delete,
                choice => MutationKind::Put { value, ttl_ms: (choice == 1).then_some(1500) },
            };
            let table = self.tables[random.random_range(0..self.tables.len())].clone();
            Mutation { table, key: Key::from(random.random_range(0..KEY_COUNT)), kind }
        });
        Operation::Transaction(Transaction { mutations: mutations.collect(), ..Transaction::default() })
    }

    /// Its ranges may overlap, and have up to `max_key_count` keys each.
    fn create_watch(&mut self, range_count: usize, max_key_count: i64, after: Position) -> WatchQuery {
        let random = &mut self.random;
        let ranges = (0..range_count).map(|_| {
            let (table, start) = (random.random_range(0..self.tables.len()), random.random_range(0..KEY_COUNT));
            (self.tables[table].clone(), KeyRange::between(start, start + random.random_range(1..=max_key_count)))
        });
        WatchQuery::new(ranges.collect(), after)
    }

    fn choose_position(&mut self) -> Position {
        Position(self.random.random_range(self.start.0..self.end.0))
    }

    /// A part of its index is one data object.
    async fn open_history(&self) -> History<ObjectClient> {
        let throttle = ThrottleConfig { wait_get_per_call: GET_LATENCY, ..ThrottleConfig::default() };
        self.open_history_on(ThrottledStore::new(self.database.store.clone(), throttle)).await
    }

    async fn open_history_on(&self, store: impl object_store::ObjectStore) -> History<ObjectClient> {
        let client = ObjectClient::new(Arc::new(store));
        let history = History::new(client.clone(), create_table_cache(client, &StorageConfig::default()), 100);
        history.observe_checkpoint(Arc::new(read_newest(&self.database.client).await.unwrap().record));
        history
    }

    async fn list_expected_changes(&self, watch: &WatchQuery) -> Vec<TableChangeSet> {
        let (state, query) = (&self.database.state, Query::Watch(watch.clone()));
        let batches = Vec::from_iter(state.iter_batches_after(watch.after).map(|committed| committed.batch.clone()));
        let snapshot = state.get_snapshot();
        let mut page = snapshot.collect_changes(&query, &batches).unwrap();
        page.load_previous(&snapshot, &mut |_| true).await.unwrap();
        let response = page.into_response().unwrap();
        assert_eq!(response.position, self.end, "the expected changes fit one page");
        let QueryResult::Watch { change_sets, .. } = response.result else { panic!("expected changes") };
        change_sets
    }

    /// Reads `watch` to the end of the log as a node does, with `page_delay` before each read, and checks its changes.
    async fn follow_watch(&self, history: &History<ObjectClient>, watch: &WatchQuery, page_delay: Duration) {
        let (mut next, mut change_sets) = (watch.clone(), Vec::new());
        while next.after < self.end {
            tokio::time::sleep(page_delay).await;
            let (position, page) = read_page(history, &next).await.unwrap();
            assert!(position > next.after, "{next:?} does not advance");
            (next.after, next.skipped_count) = (position, 0);
            change_sets.extend(page);
        }
        assert_eq!(change_sets, self.list_expected_changes(watch).await, "{watch:?}");
    }

    /// How many times `history` has scanned the log.
    fn count_passes(&self, history: &History<ObjectClient>) -> f64 {
        history.get_scanned_entry_count() as f64 / self.end.0 as f64
    }
}

async fn read_page(
    history: &History<ObjectClient>,
    watch: &WatchQuery,
) -> Result<(Position, Vec<TableChangeSet>), RequestError> {
    let request = create_request(Query::Watch(watch.clone()), Consistency::Local);
    history.prepare_read(&request).await;
    let response = history.execute_read(&request).await?;
    let QueryResult::Watch { change_sets, .. } = response.result else { panic!("expected changes") };
    Ok((response.position, change_sets))
}

#[tokio::test(start_paused = true)]
async fn pages_from_the_index_equal_those_from_memory() {
    let mut watched = WatchedDatabase::create(3, 20).await;
    let (history, mut expiry_count, mut skipping_count) = (watched.open_history().await, 0, 0);
    for index in 0..200 {
        let after = watched.choose_position();
        let mut watch =
            WatchQuery { include_previous: index % 2 == 0, ..watched.create_watch(1 + index % 8, 150, after) };
        let expected = watched.list_expected_changes(&watch).await;
        let changes = expected.iter().flat_map(|change_set| &change_set.changes);
        expiry_count += changes.filter(|change| change.kind == TableChangeKind::Expire).count();
        if expected.first().is_some_and(|first| first.position == after.next() && first.changes.len() > 1) {
            (watch.skipped_count, skipping_count) = (1, skipping_count + 1);
        }
        watched.follow_watch(&history, &watch, Duration::ZERO).await;
    }
    assert!(expiry_count > 100 && skipping_count > 10, "{expiry_count} expiries, {skipping_count} skipping watches");
}

#[tokio::test(start_paused = true)]
async fn watches_that_resume_together_scan_the_log_once() {
    let mut watched = WatchedDatabase::create(1, 20).await;
    for watch_count in [1, 500] {
        let history = watched.open_history().await;
        let watches = Vec::from_iter((0..watch_count).map(|_| watched.create_watch(1, 3, watched.start)));
        // A slow consumer finds the indexes in the cache.
        let get_delay = |index| if index % 10 == 9 { 50 * GET_LATENCY } else { Duration::ZERO };
        join_all((0..).zip(&watches).map(|(index, watch)| watched.follow_watch(&history, watch, get_delay(index))))
            .await;
        let pass_count = watched.count_passes(&history);
        assert!((0.9..=1.0).contains(&pass_count), "{watch_count} watches have scanned the log {pass_count} times");
    }
}

#[tokio::test(start_paused = true)]
async fn watches_of_different_tables_share_their_scans() {
    // With 50 tables some objects lack one, whose watches then skip ahead of the others.
    for (table_count, max_pass_count) in [(8, 2.0), (50, 4.0)] {
        let mut watched = WatchedDatabase::create(table_count, 20).await;
        let history = watched.open_history().await.with_cache_bytes(ARCHIVE_CACHE_BYTES, usize::MAX);
        let watches = Vec::from_iter((0..300).map(|_| watched.create_watch(1, KEY_COUNT, watched.start)));
        join_all(watches.iter().map(|watch| watched.follow_watch(&history, watch, Duration::ZERO))).await;
        let pass_count = watched.count_passes(&history);
        assert!(
            pass_count <= max_pass_count,
            "the watches of {table_count} tables have scanned the log {pass_count} times"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn watches_at_many_positions_merge_although_the_cache_holds_few_parts() {
    const OBJECT_COUNT: usize = 120;
    let mut watched = WatchedDatabase::create(1, OBJECT_COUNT).await;
    // About four parts.
    let history = watched.open_history().await.with_cache_bytes(ARCHIVE_CACHE_BYTES, 40_000);
    let positions = Vec::from_iter((0..400).map(|_| watched.choose_position()));
    let watches = Vec::from_iter(positions.into_iter().map(|after| watched.create_watch(1, 3, after)));
    join_all(watches.iter().map(|watch| watched.follow_watch(&history, watch, Duration::from_millis(1)))).await;
    let pass_count = watched.count_passes(&history);
    assert!(pass_count < 12.0, "the watches have scanned the log {pass_count} times");
}

#[tokio::test(start_paused = true)]
async fn a_watch_reads_ahead_from_its_second_page_on() {
    let mut watched = WatchedDatabase::create(1, 21).await;
    let (history, mut watch) = (watched.open_history().await, watched.create_watch(1, 3, watched.start));
    let (client, newest) = (&watched.database.client, read_newest(&watched.database.client).await.unwrap().record);
    let reader = ArchiveReader::new(Arc::new(client.clone()));
    let spans = reader.list_objects(&newest.history.archive, Position(0)).await.unwrap();
    let mut object_ends = Vec::from_iter(spans.iter().filter(|span| !span.is_group()).map(|span| span.end.position));
    object_ends.sort_unstable();
    // The first page has one object, and each later one four.
    for expected_end in object_ends.into_iter().step_by(4) {
        watch.after = read_page(&history, &watch).await.unwrap().0;
        assert_eq!((watch.after, history.get_scanned_entry_count()), (expected_end, expected_end.0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_read_leaves_its_part_to_those_that_wait_for_it() {
    let mut watched = WatchedDatabase::create(1, 2).await;
    let (history, watch) = (watched.open_history().await, watched.create_watch(1, KEY_COUNT, watched.start));
    let cancelled_read = tokio::time::timeout(GET_LATENCY / 2, read_page(&history, &watch));
    let (result, ()) = tokio::join!(cancelled_read, watched.follow_watch(&history, &watch, GET_LATENCY / 4));
    assert!(result.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_part_that_takes_longer_than_a_timeout_gives_pages_within_it() {
    const TIMEOUT: Duration = Duration::from_secs(10);
    let mut watched = WatchedDatabase::create(1, 0).await;
    let client = watched.database.client.clone();
    let engine = start_engine(create_table_cache(client.clone(), &StorageConfig::default()), TreeConfig::default());
    watched.database.checkpointer =
        start_checkpointer(engine.unwrap(), Arc::new(client), ArchiveConfig::default(), RETENTION);
    let mut positions = Vec::new();
    for key in 0..200 {
        positions.push(watched.database.cursor.head.position);
        let create_put = |key, value: String| Mutation {
            table: watched.tables[0].clone(),
            key: Key::from(key),
            kind: MutationKind::Put { value: Value::from(serde_json::json!(value)), ttl_ms: None },
        };
        let mutations = [create_put(key, "small".to_owned()), create_put(KEY_COUNT, "x".repeat(150_000))];
        let transaction = Transaction { mutations: mutations.into_iter().collect(), ..Transaction::default() };
        watched.database.commit_batch(vec![Operation::Transaction(transaction)]).await;
    }
    watched.database.publish_and_collect().await;
    watched.end = watched.database.cursor.head.position;
    // One GET at a time, as on a full link.
    let throttle = ThrottleConfig { wait_get_per_call: Duration::from_millis(150), ..ThrottleConfig::default() };
    let store = LimitStore::new(ThrottledStore::new(watched.database.store.clone(), throttle), 1);
    let history = watched.open_history_on(store).await.with_cache_bytes(ARCHIVE_CACHE_BYTES, usize::MAX);
    let (watched, history) = (&watched, &history);
    join_all([0, 90, 180].map(|index| {
        let watch =
            WatchQuery::new(vec![(watched.tables[0].clone(), KeyRange::between(0, KEY_COUNT))], positions[index]);
        async move {
            let (mut next, mut change_sets) = (watch.clone(), Vec::new());
            while next.after < watched.end {
                let result = tokio::time::timeout(TIMEOUT, read_page(history, &next)).await;
                let (position, page) = result.expect("the page has timed out").unwrap();
                next.after = position;
                change_sets.extend(page);
            }
            assert_eq!(change_sets, watched.list_expected_changes(&watch).await);
        }
    }))
    .await;
}

/// Thousands of watches wait for each other's pages.
#[tokio::test(start_paused = true)]
async fn a_page_with_many_changes_ends_with_its_part() {
    let watched = WatchedDatabase::create(1, 20).await;
    let watch = WatchQuery::new(vec![(watched.tables[0].clone(), KeyRange::all())], watched.start);
    let history = watched.open_history().await;
    watched.follow_watch(&history, &watch, Duration::ZERO).await;
    let (position, change_sets) = read_page(&history, &watch).await.unwrap();
    let change_count: usize = change_sets.iter().map(|change_set| change_set.changes.len()).sum();
    assert!(position < watched.end && (1000..1200).contains(&change_count), "{change_count} changes");
}

#[tokio::test(start_paused = true)]
async fn damage_before_a_position_in_its_part_does_not_stop_a_watch() {
    let mut watched = WatchedDatabase::create(1, 1).await;
    let path = list_paths(&watched.database.store, "archive").await.remove(0);
    watched.database.flip_bit(&path, 40).await;
    let history = watched.open_history().await;
    let result = read_page(&history, &watched.create_watch(1, KEY_COUNT, watched.start)).await;
    assert!(matches!(result, Err(RequestError::Refused(Refusal::Unavailable(_)))), "{result:?}");
    let watch = watched.create_watch(1, KEY_COUNT, watched.start + 20);
    watched.follow_watch(&history, &watch, Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn clearing_the_caches_forgets_every_index_and_one_that_is_being_built() {
    let mut watched = WatchedDatabase::create(1, 1).await;
    let (history, watch) = (watched.open_history().await, watched.create_watch(1, KEY_COUNT, watched.start));
    let request = create_request(Query::Watch(watch), Consistency::Local);
    let clear_caches = async {
        tokio::time::sleep(GET_LATENCY / 2).await;
        history.clear_caches();
    };
    tokio::join!(history.prepare_read(&request), clear_caches);
    for (is_cleared, expected_count) in [(false, 2.0), (false, 2.0), (true, 3.0)] {
        if is_cleared {
            history.clear_caches();
        }
        history.prepare_read(&request).await;
        assert_eq!(watched.count_passes(&history), expected_count);
    }
}
