//! Several nodes in one process share their caches.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::executor::block_on;
use futures::future::{BoxFuture, pending, ready};
use futures::task::{FutureObj, Spawn, SpawnError};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use slotdb_format::ids::CheckpointNumber;
use slotdb_format::time::Instant;
use slotdb_lsm::BaseReader;
use slotdb_lsm::compaction::{RunWriter, Spawner, TreeConfig, TreeHead};
use slotdb_lsm::table::{
    CacheConfig, CacheNetwork, CacheOwners, Manifest, RangeRequest, ReadPriority, TableCache, TableName, TableReader,
};

use crate::fixture::{Entries, LoggingStore, Run, create_key, draw_rows};

/// About 24 MB that do not compress.
const ROW_COUNT: u32 = 10_000;
const HEDGE_DELAY: Duration = Duration::from_millis(40);

#[derive(Clone, Copy, Default, PartialEq)]
enum Behavior {
    #[default]
    Healthy,
    Silent,
    Corrupting,
}

#[derive(Default)]
struct Network {
    /// A node's address is its index. Node 0 owns nothing.
    caches: Mutex<Vec<Weak<TableCache>>>,
    /// That of node 1.
    behavior: Mutex<Behavior>,
    request_count: AtomicU64,
    now: Mutex<Instant>,
}

struct Endpoint(Arc<Network>, usize);

impl CacheNetwork for Endpoint {
    fn list_owners(&self) -> CacheOwners {
        let addresses = (1..self.0.caches.lock().len()).map(|index| index.to_string()).collect();
        CacheOwners { addresses, own_address: self.1.to_string() }
    }

    fn send_request(&self, address: &str, request: RangeRequest) -> BoxFuture<'static, Option<Bytes>> {
        self.0.request_count.fetch_add(1, Relaxed);
        let cache = self.0.caches.lock()[address.parse::<usize>().unwrap()].upgrade().unwrap();
        match if address == "1" { *self.0.behavior.lock() } else { Behavior::Healthy } {
            Behavior::Healthy => ready(run_on_thread(cache.serve_range(request))).boxed(),
            Behavior::Silent => pending().boxed(),
            Behavior::Corrupting => ready(Some(vec![0; request.range.count()].into())).boxed(),
        }
    }

    fn get_hedge_delay(&self) -> Duration {
        HEDGE_DELAY
    }

    fn read_clock(&self) -> Instant {
        *self.0.now.lock()
    }

    /// It fires when it is polled, which happens only beside a pending response.
    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let (network, due_at) = (self.0.clone(), self.read_clock() + duration);
        async move { *network.now.lock() = due_at }.boxed()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        run_on_thread(task);
    }
}

/// Calls of `block_on` cannot be nested.
fn run_on_thread<T: Send>(future: impl Future<Output = T> + Send) -> T {
    std::thread::scope(|scope| scope.spawn(|| block_on(future)).join().unwrap())
}

struct ThreadSpawner;

impl Spawn for ThreadSpawner {
    #[expect(clippy::disallowed_methods, reason = "the test's result does not depend on the order of tasks")]
    fn spawn_obj(&self, future: FutureObj<'static, ()>) -> Result<(), SpawnError> {
        std::thread::spawn(|| block_on(future));
        Ok(())
    }
}

struct Cluster {
    store: Arc<LoggingStore>,
    network: Arc<Network>,
    rows: Entries,
    run: Run,
    nodes: Vec<(Arc<TableCache>, Arc<TableReader>)>,
    random: StdRng,
}

impl Cluster {
    fn start(node_count: usize, cache_bytes: u64) -> Self {
        let (store, mut random) = (Arc::<LoggingStore>::default(), StdRng::seed_from_u64(1));
        let rows = draw_rows(&mut random, ROW_COUNT, 2400..2401);
        let run = store.write_run(&rows, 280 << 10);
        let mut cluster = Self { store, network: Arc::default(), rows, run, nodes: Vec::new(), random };
        (0..node_count).for_each(|_| cluster.add_node(cache_bytes));
        cluster
    }

    fn add_node(&mut self, cache_bytes: u64) {
        let config = CacheConfig { page_bytes: 2 << 10, ..CacheConfig::new(cache_bytes) };
        let (cache, reader) = self.store.open_configured_reader(std::slice::from_ref(&self.run), config);
        cache.set_network(Arc::new(Endpoint(self.network.clone(), self.nodes.len())));
        block_on(reader.load_metadata()).unwrap();
        self.network.caches.lock().push(Arc::downgrade(&cache));
        self.nodes.push((cache, reader));
        self.store.take_read_totals();
    }

    /// Reads uniformly on the first `node_count` nodes. Returns the number and the size of the reads of the store.
    fn read_rows(&mut self, node_count: usize, read_count: usize) -> (usize, u64) {
        for index in 0..read_count {
            let key = create_key(1, 2 * self.random.random_range(1..=ROW_COUNT));
            assert_eq!(block_on(self.nodes[index % node_count].1.get(&key)).unwrap(), self.rows[&key]);
        }
        self.store.take_read_totals()
    }
}

#[test]
fn nine_nodes_cache_what_one_cannot_and_a_tenth_moves_only_its_share() {
    let mut single = Cluster::start(1, 6 << 20);
    single.read_rows(1, 3000);
    assert!(single.read_rows(1, 3000).0 > 2100);

    let mut cluster = Cluster::start(9, 6 << 20);
    let (read_count, byte_count) = cluster.read_rows(9, 3000);
    assert!(read_count < 500 && byte_count < 32_000_000, "{read_count} reads of {byte_count} bytes");
    assert!(cluster.read_rows(9, 3000).0 < 150);
    cluster.add_node(6 << 20);
    assert!(cluster.read_rows(10, 3000).1 < 8_000_000);
}

#[test]
fn only_as_many_tables_are_loaded_whole_as_the_owners_have_room_for() {
    let mut cluster = Cluster::start(3, 8 << 20);
    let (read_count, byte_count) = cluster.read_rows(3, 1000);
    assert!(byte_count < read_count as u64 * 21_000 + (14 << 20), "{read_count} reads of {byte_count} bytes");
    let (read_count, _) = cluster.read_rows(3, 1000);
    assert!(read_count < 650, "{read_count} reads of the store with room for 45% of the tables");
}

#[test]
fn chunks_that_do_not_stay_cached_are_loaded_ever_less_often() {
    let mut cluster = Cluster::start(2, 128 << 10);
    // The table is twice the cache, so only some ids select it.
    let byte_counts = (1000..1012).map(|id| {
        let ((old_name, info), cache) = (cluster.run[0].clone(), cluster.nodes[1].0.clone());
        let name = TableName { id, ..old_name };
        let object = cluster.store.tables.objects.lock()[&old_name].clone();
        cluster.store.tables.objects.lock().insert(name, object);
        cluster.nodes[1].1 = cache.open_reader(&Manifest { runs: vec![vec![(name, info)]] });
        for index in 0..500 {
            let start = index * 37 % 128 * (2 << 10);
            block_on(cache.serve_range(RangeRequest { name, range: start..start + 100, is_bulk: false })).unwrap();
        }
        cluster.store.take_read_totals().1
    });
    let max_bytes = byte_counts.max().unwrap();
    assert!((1_100_000..4_000_000).contains(&max_bytes), "{max_bytes} bytes for 500 reads of 2 KiB");
}

#[test]
fn an_owner_that_serves_reads_caches_the_tables_that_it_writes_until_they_are_garbage() {
    let mut cluster = Cluster::start(4, 256 << 20);
    let cache = cluster.nodes[2].0.clone();
    let config = TreeConfig { table_bytes: 100 << 10, ..TreeConfig::default() };
    let spawner: Spawner = Arc::new(ThreadSpawner);
    let writer = RunWriter::new(config, cache.clone(), [spawner.clone(), spawner], 1 << 32);
    let changes = Vec::from_iter(cluster.rows.clone().into_iter().take(200));
    let write_run = |generation| {
        let head = TreeHead { number: CheckpointNumber(generation), ..TreeHead::default() };
        let start_bytes = cache.get_memory_bytes();
        let run = block_on(writer.write_run(vec![Box::new(changes.clone())], head)).unwrap();
        (run, cache.get_memory_bytes() - start_bytes)
    };
    assert_eq!(write_run(1).1, 0, "no read has paid for the cache");
    cluster.read_rows(1, 1000);
    let ((run, cached_bytes), _garbage) = (write_run(2), write_run(2));
    let (names, memory_bytes) = (Vec::from_iter(run.iter().map(|(name, _)| *name)), cache.get_memory_bytes());
    let manifest = Manifest { runs: vec![run] };
    let [reader, _own_reader] = [&cluster.nodes[0].0, &cache].map(|cache| cache.open_reader(&manifest));
    cache.release_written_tables(&names, CheckpointNumber(3));
    assert_eq!(cache.get_memory_bytes(), memory_bytes - cached_bytes);
    for (key, record) in &changes {
        assert_eq!(block_on(reader.get(key)).unwrap(), *record);
    }
    assert_eq!(cluster.store.take_read_totals(), (0, 0));
    assert_eq!(write_run(2).1, 0, "the tables of a late job may hold purged values");
}

#[test]
fn a_hot_row_and_the_read_of_a_small_write_need_no_other_node() {
    let cluster = Cluster::start(3, 4 << 20);
    let reader = &cluster.nodes[0].1;
    (0..10).for_each(|_| assert!(block_on(reader.get(&create_key(1, 2))).unwrap().is_some()));
    assert!(block_on(reader.get_with_priority(&create_key(1, 9000), ReadPriority::SmallWrite)).unwrap().is_some());
    assert_eq!(cluster.network.request_count.load(Relaxed), 1);
}

#[test]
fn a_silent_owner_costs_one_hedge_delay_and_is_asked_again_later() {
    let mut cluster = Cluster::start(2, 0);
    *cluster.network.behavior.lock() = Behavior::Silent;
    assert_eq!(cluster.read_rows(1, 100).0, 100);
    assert_eq!(
        (*cluster.network.now.lock(), cluster.network.request_count.load(Relaxed)),
        (Instant(0) + HEDGE_DELAY, 1)
    );
    (*cluster.network.behavior.lock(), *cluster.network.now.lock()) =
        (Behavior::Healthy, Instant(0) + HEDGE_DELAY * 40);
    cluster.read_rows(1, 100);
    assert_eq!(cluster.network.request_count.load(Relaxed), 101);
}

#[test]
fn damaged_bytes_of_an_owner_are_read_again_from_the_store() {
    let mut cluster = Cluster::start(2, 4 << 20);
    *cluster.network.behavior.lock() = Behavior::Corrupting;
    assert!(cluster.read_rows(1, 200).0 > 100);
    for (_, info) in &cluster.run {
        assert_eq!(block_on(cluster.nodes[0].1.get(&info.first_key)).unwrap(), cluster.rows[&info.first_key]);
    }
    assert_eq!(cluster.network.request_count.load(Relaxed), cluster.run.len() as u64);
}

#[test]
fn an_owner_serves_only_valid_ranges_of_its_open_tables_and_keeps_nothing_of_the_others() {
    let mut cluster = Cluster::start(2, 64 << 20);
    cluster.read_rows(1, 500);
    let ((name, info), cache) = (cluster.run[0].clone(), cluster.nodes[1].0.clone());
    let serve_range = |range| block_on(cache.serve_range(RangeRequest { name, range, is_bulk: false }));
    let end = info.byte_count;
    assert_eq!(
        serve_range(end - 5000..end).unwrap(),
        cluster.store.tables.objects.lock()[&name][end as usize - 5000..]
    );
    for range in [5..5, 0..end, end - 1..end + 1, u64::MAX - 1..u64::MAX] {
        assert_eq!(serve_range(range), None);
    }
    assert!(cache.get_memory_bytes() > 10_000_000);
    cluster.nodes[1].1 = cache.open_reader(&Manifest::default());
    assert_eq!((serve_range(0..100), cache.get_memory_bytes()), (None, 0));
    assert!(cluster.read_rows(1, 100).0 > 0 && cache.get_memory_bytes() == 0);
}
