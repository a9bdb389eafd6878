//! Flush and merge jobs on a worker that succeeds, fails, hangs or answers late.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, pending};
use parking_lot::Mutex;
use slotdb_checkpoint::{
    ARCHIVE_DIRECTORY, ArchiveStore, Checkpointer, JobConfig, JobCounters, JobNetwork, JobWorker, StorageError,
    TABLE_DIRECTORY,
};
use slotdb_format::model::Operation;
use slotdb_format::time::Instant;
use slotdb_lsm::compaction::TreeConfig;
use slotdb_store::{ObjectClient, StorageConfig, create_table_cache, start_engine};
use slotdb_test_database::{
    ARCHIVE, RETENTION, TABLE, TestDatabase, create_checkpointer, create_scan, list_paths, to_rows,
};
use slotdb_txn::State;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Behaviour {
    Execute,
    Fail,
    SendGarbage,
    Hang,
}

/// Other nodes that share a worker. Its clock advances only by the timers of a hanging request, so no test depends on real time.
struct TestNetwork {
    worker: JobWorker,
    behaviour: Behaviour,
    requests: Mutex<Vec<Bytes>>,
    addresses: Mutex<Vec<String>>,
    clock: Arc<Mutex<Instant>>,
}

struct TestCluster {
    database: TestDatabase,
    network: Arc<TestNetwork>,
    own_counters: Arc<JobCounters>,
    worker_counters: Arc<JobCounters>,
}

impl JobNetwork for TestNetwork {
    fn list_workers(&self) -> Vec<String> {
        self.addresses.lock().clone()
    }

    fn send_job(&self, _address: &str, request: Bytes) -> BoxFuture<'static, Result<Bytes, String>> {
        self.requests.lock().push(request.clone());
        let (worker, behaviour) = (self.worker.clone(), self.behaviour);
        Box::pin(async move {
            match behaviour {
                Behaviour::Execute => Ok(worker.handle_request(request).await),
                Behaviour::Fail => Err("the connection failed".to_owned()),
                Behaviour::SendGarbage => Ok(request),
                Behaviour::Hang => pending().await,
            }
        })
    }

    fn read_clock(&self) -> Instant {
        *self.clock.lock()
    }

    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()> {
        if self.behaviour != Behaviour::Hang {
            return pending().boxed();
        }
        let (due_at, clock) = (self.read_clock() + duration, self.clock.clone());
        Box::pin(async move {
            let mut now = clock.lock();
            *now = due_at.max(*now);
        })
    }
}

fn create_config() -> TreeConfig {
    TreeConfig { table_bytes: 300, block_bytes: 100, merge_width: 3, ..TreeConfig::default() }
}

fn create_worker(client: &ObjectClient, counters: &Arc<JobCounters>) -> JobWorker {
    let engine = start_engine(create_table_cache(client.clone(), &StorageConfig::default()), create_config()).unwrap();
    slotdb_store::create_worker(
        &engine,
        Arc::new(client.clone()),
        ARCHIVE,
        Arc::new(slotdb_lsm::segments::NoSegments),
        counters.clone(),
    )
}

fn get_count(counter: &AtomicU64) -> u64 {
    counter.load(Relaxed)
}

impl TestCluster {
    /// Each layer is a job, except the first of a checkpoint if that is costly to send.
    async fn create(behaviour: Behaviour, max_sent_percent: usize) -> Self {
        let mut database = TestDatabase::create().await;
        let (own_counters, worker_counters) = (Arc::default(), Arc::default());
        let worker = create_worker(&database.client, &worker_counters);
        // The first is the standby, which gets a job only beside others.
        let addresses = Mutex::new(["standby", "worker"].map(str::to_owned).into());
        let network =
            Arc::new(TestNetwork { worker, behaviour, requests: Mutex::default(), addresses, clock: Arc::default() });
        database.checkpointer =
            Checkpointer::new(create_worker(&database.client, &own_counters), Some(network.clone()), RETENTION);
        database.checkpointer.set_job_config(JobConfig { flush_bytes: 1, max_sent_percent, ..JobConfig::default() });
        Self { database, network, own_counters, worker_counters }
    }

    async fn run_rounds(&mut self, round_count: usize) {
        for _ in 0..round_count {
            self.run_round(4).await;
        }
    }

    /// Publishes `layer_count` layers, which overwrite and delete each other's rows.
    async fn run_round(&mut self, layer_count: usize) {
        for _ in 0..layer_count {
            self.database.write_batches(4).await;
            self.database.state.seal_layer(self.database.cursor);
        }
        self.database.publish_and_collect().await;
        self.database.assert_recoverable().await;
    }
}

struct PanickingStore;

impl ArchiveStore for PanickingStore {
    fn read_range(&self, _: String, _: std::ops::Range<u64>) -> BoxFuture<'static, Result<Bytes, StorageError>> {
        panic!("a planted panic")
    }

    fn write_object(&self, _: String, _: Vec<Bytes>) -> BoxFuture<'static, Result<(), StorageError>> {
        panic!("a planted panic")
    }
}

/// Each write hangs, except that those at position 0 fail `failure_count` times and then succeed, if that is set.
struct StalledArchive {
    client: ObjectClient,
    failure_count: Mutex<Option<u32>>,
}

impl ArchiveStore for StalledArchive {
    fn read_range(&self, path: String, range: std::ops::Range<u64>) -> BoxFuture<'static, Result<Bytes, StorageError>> {
        self.client.read_range(path, range)
    }

    fn write_object(&self, path: String, chunks: Vec<Bytes>) -> BoxFuture<'static, Result<(), StorageError>> {
        let is_first = path.starts_with(&format!("{ARCHIVE_DIRECTORY}/{:020}", 0));
        match self.failure_count.lock().as_mut().filter(|_| is_first) {
            None => pending().boxed(),
            Some(0) => self.client.write_object(path, chunks),
            Some(failure_count) => {
                *failure_count -= 1;
                async { Err(StorageError::Unavailable("a planted failure".to_owned())) }.boxed()
            }
        }
    }
}

/// A database with `layer_count` sealed layers, each of which is a job, whose checkpointer has a [`StalledArchive`].
async fn create_stalled_cluster(layer_count: usize, failure_count: Option<u32>, has_network: bool) -> TestCluster {
    let mut cluster = TestCluster::create(Behaviour::Hang, 100).await;
    let database = &mut cluster.database;
    let cache = create_table_cache(database.client.clone(), &StorageConfig::default());
    let (engine, segments) =
        (start_engine(cache, create_config()).unwrap(), Arc::new(slotdb_lsm::segments::NoSegments));
    let store = Arc::new(StalledArchive { client: database.client.clone(), failure_count: failure_count.into() });
    let worker =
        slotdb_store::create_worker(&engine, store, Default::default(), segments, cluster.own_counters.clone());
    database.checkpointer = Checkpointer::new(worker, has_network.then(|| cluster.network.clone() as _), RETENTION);
    database.checkpointer.set_job_config(JobConfig { flush_bytes: 1, max_sent_percent: 100, ..JobConfig::default() });
    for _ in 0..layer_count {
        database.write_batches(1).await;
        database.state.seal_layer(database.cursor);
    }
    cluster
}

#[tokio::test]
async fn no_later_flush_takes_the_slot_of_the_oldest_when_that_fails() {
    let mut database = create_stalled_cluster(6, Some(3), false).await.database;
    let client = database.client.clone();
    let publish = async {
        for _ in 0..3 {
            assert!(matches!(database.publish_through(&client).await, Err(StorageError::Unavailable(_))));
        }
        database.publish_through(&client).await
    };
    let result = tokio::time::timeout(Duration::from_secs(60), publish).await;
    assert!(result.expect("the oldest flush has a slot").unwrap().is_some());
}

#[tokio::test]
async fn the_wait_for_the_first_flush_ends_when_another_node_publishes() {
    let mut database = create_stalled_cluster(1, None, false).await.database;
    let (client, mailbox) = (database.client.clone(), Arc::<slotdb_checkpoint::LayerMailbox>::default());
    database.checkpointer.set_mailbox(mailbox.clone());
    let mut publish = std::pin::pin!(database.publish_through(&client));
    tokio::time::timeout(Duration::from_millis(100), &mut publish).await.unwrap_err();
    mailbox.observe_checkpoint(slotdb_format::ids::CheckpointNumber(1));
    assert!(tokio::time::timeout(Duration::from_secs(60), publish).await.expect("the wait ends").unwrap().is_none());
}

#[tokio::test]
async fn one_job_at_a_time_is_repeated_while_all_are_late() {
    let TestCluster { mut database, own_counters, network, .. } = create_stalled_cluster(8, None, true).await;
    network.addresses.lock().extend((0..8).map(|index| format!("worker-{index}")));
    let client = database.client.clone();
    let mut publish = std::pin::pin!(database.publish_through(&client));
    while get_count(&own_counters.repeated_count) == 0 {
        tokio::time::timeout(Duration::from_secs(1), &mut publish).await.unwrap_err();
    }
    let repeated_count = get_count(&own_counters.repeated_count);
    assert!(repeated_count <= 2, "repeated_count is {repeated_count}, and a job has three attempts");
}

#[tokio::test]
async fn a_job_that_panics_gets_an_error_response() {
    let mut cluster = TestCluster::create(Behaviour::Fail, 100).await;
    cluster.run_rounds(1).await;
    let cache = create_table_cache(cluster.database.client.clone(), &StorageConfig::default());
    let (engine, segments) =
        (start_engine(cache, create_config()).unwrap(), Arc::new(slotdb_lsm::segments::NoSegments));
    let worker = slotdb_store::create_worker(&engine, Arc::new(PanickingStore), ARCHIVE, segments, Arc::default());
    let request = cluster.network.requests.lock()[0].clone();
    assert_eq!(worker.handle_request(request).await, JobWorker::encode_refusal(&"the job has panicked"));
}

#[tokio::test]
async fn another_node_flushes_and_merges() {
    let mut cluster = TestCluster::create(Behaviour::Execute, 100).await;
    cluster.run_rounds(6).await;
    let TestCluster { own_counters, worker_counters, .. } = &cluster;
    assert_eq!(get_count(&own_counters.flush_count) + get_count(&worker_counters.flush_count), 6 * 4);
    assert!(get_count(&worker_counters.flush_count) >= 6 * 2 && get_count(&worker_counters.merge_count) > 0);
    assert_eq!(get_count(&own_counters.repeated_count), 0);
}

#[tokio::test]
async fn a_flush_of_inline_values_stays_on_the_checkpointer_while_it_has_a_free_slot() {
    let mut cluster = TestCluster::create(Behaviour::Execute, JobConfig::default().max_sent_percent).await;
    cluster.run_round(3).await;
    assert_eq!(get_count(&cluster.own_counters.flush_count), 2);
    assert_eq!(get_count(&cluster.worker_counters.flush_count), 0);
}

#[tokio::test]
async fn a_single_large_range_is_flushed_by_each_node_in_turn() {
    let mut cluster = TestCluster::create(Behaviour::Execute, 100).await;
    for _ in 0..2 {
        cluster.run_round(1).await;
    }
    assert_eq!(
        [&cluster.own_counters, &cluster.worker_counters].map(|counters| get_count(&counters.flush_count)),
        [1, 1]
    );
}

#[tokio::test]
async fn the_jobs_of_a_faulty_node_are_repeated_and_it_gets_no_more() {
    for behaviour in [Behaviour::Fail, Behaviour::SendGarbage, Behaviour::Hang] {
        let mut cluster = TestCluster::create(behaviour, 100).await;
        cluster.run_rounds(2).await;
        let sent_count = get_count(&cluster.own_counters.sent_count);
        assert!(sent_count > 0, "{behaviour:?}");
        cluster.run_rounds(2).await;
        assert_eq!(get_count(&cluster.own_counters.sent_count), sent_count, "{behaviour:?}: the node is suspended");
        assert_eq!(get_count(&cluster.own_counters.repeated_count), sent_count, "{behaviour:?}");

        let resume_at = cluster.network.read_clock() + Duration::from_secs(60);
        *cluster.network.clock.lock() = resume_at;
        cluster.run_rounds(1).await;
        assert!(get_count(&cluster.own_counters.sent_count) > sent_count, "{behaviour:?}: the suspension ends");
    }
}

#[tokio::test]
async fn the_objects_of_late_jobs_are_collected() {
    let mut cluster = TestCluster::create(Behaviour::Execute, 100).await;
    cluster.run_rounds(3).await;
    let store = cluster.database.store.clone();
    let list_objects =
        async || [list_paths(&store, TABLE_DIRECTORY).await, list_paths(&store, ARCHIVE_DIRECTORY).await];
    let earlier_paths = list_objects().await.concat();
    let requests = cluster.network.requests.lock().clone();
    for request in requests {
        cluster.network.worker.handle_request(request).await;
    }
    let mut late_paths = list_objects().await;
    late_paths.iter_mut().for_each(|paths| paths.retain(|path| !earlier_paths.contains(path)));
    assert!(late_paths.iter().all(|paths| !paths.is_empty()), "the repeats have written tables and archive objects");

    cluster.database.assert_recoverable().await;
    cluster.run_rounds(3).await;
    let remaining_paths = list_objects().await.concat();
    assert_eq!(late_paths.concat().into_iter().find(|path| remaining_paths.contains(path)), None);
}

#[tokio::test]
async fn a_malformed_request_gets_an_error() {
    let cluster = TestCluster::create(Behaviour::Execute, 100).await;
    for request in [&b""[..], b"\xff\xff\xff\xff", b"\x01\0\0\0\x10\x07"] {
        let response = cluster.network.worker.handle_request(Bytes::from_static(request)).await;
        assert!(String::from_utf8_lossy(&response).contains("the job cannot be decoded"), "{response:?}");
    }
}

/// Whether the checkpoint of a job's range has that range's rows, although a later layer drops their table.
async fn has_rows_before_drop() -> bool {
    let mut database = TestDatabase::create().await;
    // A checkpoint then includes one job.
    let config = TreeConfig { max_run_count: 1, ..create_config() };
    database.checkpointer = create_checkpointer(&database.client, config, RETENTION);
    database.checkpointer.set_job_config(JobConfig { flush_bytes: 1, ..JobConfig::default() });
    for _ in 0..2 {
        database.write_batches(4).await;
        database.state.seal_layer(database.cursor);
    }
    let (client, position) = (database.client.clone(), database.cursor.head.position);
    database.commit_operation(Operation::DropTable { name: TABLE.into() }).await;
    let record = loop {
        let record = database.publish_through(&client).await.unwrap().expect("a checkpoint ends at position").record;
        if record.cursor.head.position == position {
            break record;
        }
    };
    let reader = record.open_reader(&create_table_cache(client, &StorageConfig::default())).unwrap();
    let response = State::new(record.to_checkpoint(reader)).get_snapshot().execute_query(&create_scan(), &[]).await;
    to_rows(response.unwrap()) == database.history[position.0 as usize]
}

#[cfg(debug_assertions)]
#[tokio::test]
async fn a_job_ignores_a_drop_after_its_range() {
    use slotdb_format::planted_bugs::{PlantedBug, set_planted_bug};

    assert!(has_rows_before_drop().await);
    set_planted_bug(Some(PlantedBug::FlushJobUsesLaterTombstones));
    assert!(!has_rows_before_drop().await, "the planted bug is not caught");
    set_planted_bug(None);
}
