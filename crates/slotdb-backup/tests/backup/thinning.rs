//! Commands whose table reads take longer than a recent checkpoint is retained, under a long retention.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use object_store::ObjectStore;
use object_store::memory::InMemory;
use slotdb_backup::{back_up_database, extend_backup, restore_database, verify_database};
use slotdb_checkpoint::{Retention, TABLE_DIRECTORY};
use slotdb_emulator::{Emulator, EmulatorConfig};
use slotdb_format::ids::Position;
use slotdb_format::model::{Key, Mutation, MutationKind, Operation, TableOptions, Transaction};
use slotdb_lsm::compaction::TreeConfig;
use slotdb_store::ObjectClient;
use slotdb_test_database::{Rows, TestDatabase, create_checkpointer, recover_restored_rows, recover_rows};
use tokio::sync::Notify;

use crate::proxy::{Failure, Proxy, Request, open_bucket};

/// Enough for compaction to replace a checkpoint's newest table, and for thinning to drop the checkpoint.
const ROUNDS_PER_DELAY: usize = 10;

struct BusySource {
    emulator: Emulator,
    database: TestDatabase,
    /// A copy must have every entry up to this position.
    start_position: Position,
}

impl BusySource {
    async fn create() -> Self {
        let emulator = Emulator::start(EmulatorConfig::default()).unwrap();
        let store = open_bucket(&emulator.get_endpoint(), "source").get_object_store();
        let mut database = TestDatabase::create_in(store).await;
        // The initial short retention expires the empty checkpoint, so the oldest one has tables.
        database.run_rounds(4).await;
        let retention = Retention { min_ms: 0, recent_ms: 3000, ..Retention::default() };
        database.checkpointer = create_checkpointer(&database.client, TreeConfig::default(), retention);
        database.run_rounds(ROUNDS_PER_DELAY).await;
        Self { emulator, start_position: database.cursor.head.position, database }
    }

    /// Runs `command`. The first GET of each table fails with status 503 until `ROUNDS_PER_DELAY` rounds have run.
    async fn run_with_slow_tables<T>(&mut self, command: impl AsyncFnOnce(&ObjectClient) -> T) -> T {
        let (delay_count, delay_request) = (Arc::new(AtomicUsize::new(0)), Arc::new(Notify::new()));
        let (shared, mut first_requests) = ((delay_count.clone(), delay_request.clone()), HashMap::new());
        let select_failure = move |_, request: &Request| {
            let delay_count = shared.0.load(Ordering::SeqCst);
            let is_delayed = request.path.contains(&format!("/{TABLE_DIRECTORY}/"))
                && *first_requests.entry(request.path.clone()).or_insert(delay_count) == delay_count;
            is_delayed.then(|| shared.1.notify_waiters()).map(|()| Failure::Status(503))
        };
        let proxy = Proxy::start(&self.emulator, select_failure).await;
        let source = ObjectClient::from_bucket(&proxy.open_bucket("source"));
        let mut command = pin!(command(&source));
        loop {
            tokio::select! {
                result = &mut command => {
                    assert!(delay_count.load(Ordering::SeqCst) > 0, "the command read no table");
                    return result;
                }
                () = delay_request.notified() => self.database.run_rounds(ROUNDS_PER_DELAY).await,
            }
            delay_count.fetch_add(1, Ordering::SeqCst);
        }
    }

    async fn assert_complete_copy(&self, (position, rows): (Position, Rows), destination: &ObjectClient) {
        assert!(position >= self.start_position, "the copy ends at {position}, before {}", self.start_position);
        assert_eq!(rows, self.database.history[position.0 as usize]);
        assert_eq!(verify_database(destination).await.unwrap().problems, []);
    }
}

fn create_destination() -> (Arc<dyn ObjectStore>, ObjectClient) {
    let store: Arc<dyn ObjectStore> = Arc::new(InMemory::new());
    (store.clone(), ObjectClient::new(store))
}

#[tokio::test]
async fn a_backup_finishes_although_thinning_drops_every_recent_checkpoint() {
    let (mut source, (store, destination)) = (BusySource::create().await, create_destination());
    let backup = async |client: &ObjectClient| back_up_database(client, &destination, None, &drop).await;
    source.run_with_slow_tables(backup).await.unwrap();
    source.assert_complete_copy(recover_rows(&store).await, &destination).await;
}

#[tokio::test]
async fn an_incremental_backup_finishes_although_thinning_drops_every_recent_checkpoint() {
    let (mut source, (store, destination)) = (BusySource::create().await, create_destination());
    back_up_database(&source.database.client, &destination, None, &drop).await.unwrap();
    // Overwritten random values make the log larger than the new tables, so the run tries to add a checkpoint.
    let operation = Operation::CreateTable { name: "padding".into(), options: TableOptions::default() };
    source.database.commit_operation(operation).await;
    for number_count in [4000; 8].into_iter().chain([0]) {
        let numbers: Vec<u32> = (0..number_count).map(|_| rand::random()).collect();
        let kind = MutationKind::Put { value: serde_json::json!({ "numbers": numbers }).into(), ttl_ms: None };
        let mutations = vec![Mutation { table: "padding".into(), key: Key::from(0), kind }];
        let operation = Operation::Transaction(Transaction { mutations, ..Transaction::default() });
        source.database.commit_operation(operation).await;
    }
    source.database.run_rounds(1).await;
    source.start_position = source.database.cursor.head.position;
    let backup = async |client: &ObjectClient| extend_backup(client, &destination, None, &drop).await;
    source.run_with_slow_tables(backup).await.unwrap();
    source.assert_complete_copy(recover_rows(&store).await, &destination).await;
}

#[tokio::test]
async fn a_restore_finishes_although_thinning_drops_every_recent_checkpoint() {
    let (mut source, (store, destination)) = (BusySource::create().await, create_destination());
    let restore = async |client: &ObjectClient| restore_database(client, &destination, None, &drop).await;
    let summary = source.run_with_slow_tables(restore).await.unwrap();
    source.assert_complete_copy(recover_restored_rows(&store, summary).await, &destination).await;
}

#[tokio::test]
async fn verification_finishes_although_thinning_drops_every_recent_checkpoint() {
    let report = BusySource::create().await.run_with_slow_tables(verify_database).await.unwrap();
    assert_eq!(report.problems, []);
    assert!(report.checkpoint_count > 0 && report.table_count > 0, "{report:?}");
}
