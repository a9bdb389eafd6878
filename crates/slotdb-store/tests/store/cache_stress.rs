//! Every kind of checkpoint read, on several threads, through caches that are far smaller than the tables.
//! Requests fail, and reads are cancelled or left unpolled. Each read that ends must give the stored values.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn, try_join_all};
use object_store::memory::InMemory;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use slotdb_format::block::RecordRef;
use slotdb_format::ids::{CheckpointNumber, IntentId, Position, Sequence, WriterId};
use slotdb_format::log::{Batch, StoredOutcome, StoredValue};
use slotdb_format::model::*;
use slotdb_format::time::Timestamp;
use slotdb_lsm::table::{
    Manifest, ReadPriority, TableBuilder, TableCache, TableError, TableName, TableStore, verify_table,
};
use slotdb_store::{ObjectClient, StorageConfig, create_table_cache};
use slotdb_txn::{Checkpoint, KeyProbe, LoadedRecords, Sequencer, State};

const ROW_COUNT: i64 = 12_000;
/// A run has the keys that are multiples of its stride. Newest first.
const RUN_STRIDES: [i64; 3] = [7, 3, 1];
const CACHE_BYTES: u64 = 512 << 10;
const TASK_COUNT: u64 = 12;
const READS_PER_TASK: usize = 18;
const READ_KIND_COUNT: usize = 6;
/// Only a deadlock takes this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(300);

/// Delays every response, and replaces one in 2,000 by an error.
struct UnreliableStore(Arc<dyn TableStore>);

struct Fixture {
    cache: Arc<TableCache>,
    manifest: Manifest,
    /// Has the table `rows`, but not its rows.
    schema: Checkpoint,
    oldest_object: Bytes,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn concurrent_reads_through_tiny_caches_end_with_the_stored_values() {
    let directory = tempfile::tempdir().unwrap();
    for cache_directory in [None, Some(directory.path().to_owned())] {
        let config = StorageConfig { cache_directory, disk_cache_bytes: CACHE_BYTES, ..StorageConfig::default() };
        let fixture = Arc::new(Fixture::write_tables(&config).await);
        let tasks = (0..TASK_COUNT).map(|seed| tokio::spawn(run_reads(fixture.clone(), seed)));
        tokio::time::timeout(TEST_TIMEOUT, try_join_all(tasks)).await.expect("the reads are deadlocked").unwrap();
    }
}

async fn run_reads(fixture: Arc<Fixture>, seed: u64) {
    let (mut random, mut unpolled_reads) = (StdRng::seed_from_u64(seed), Vec::new());
    for kind in (0..READ_KIND_COUNT).cycle().skip(seed as usize).take(READS_PER_TASK) {
        let read_seed = random.random();
        let start_read = || fixture.clone().check_read(kind, StdRng::seed_from_u64(read_seed)).boxed();
        let (mut interrupted, mut poll_count) = (start_read(), random.random_range(1..6));
        poll_fn(|context| {
            poll_count -= 1;
            let is_ready = interrupted.poll_unpin(context).is_ready();
            if is_ready || poll_count == 0 { ().into() } else { std::task::Poll::Pending }
        })
        .await;
        unpolled_reads.extend(random.random_bool(0.5).then_some(interrupted));
        while let Err(error) = start_read().await {
            assert!(error.to_string().contains("injected failure"), "kind {kind}, seed {read_seed}: {error}");
        }
    }
}

type ReadResult = Result<(), Box<dyn std::error::Error + Send + Sync>>;

impl Fixture {
    async fn write_tables(config: &StorageConfig) -> Self {
        let store = create_table_cache(ObjectClient::new(Arc::new(InMemory::new())), config).get_store().clone();
        let mut state = State::new(Checkpoint::empty());
        let operation = Operation::CreateTable { name: "rows".into(), options: TableOptions::default() };
        let batch = sequence_operation(&state, operation).await.unwrap();
        state.apply_batch(&Arc::new(batch));
        let mut schema = Checkpoint { catalog: state.get_catalog().clone(), ..Checkpoint::empty() };
        schema.cursor.head.position = state.get_position();

        let keyspace = schema.catalog.find_keyspace(&"rows".into(), None).unwrap();
        let (mut manifest, mut oldest_object) = (Manifest::default(), Bytes::new());
        for stride in RUN_STRIDES {
            let mut builder = TableBuilder::new();
            for key in (0..ROW_COUNT).step_by(stride as usize) {
                let value = StoredValue::Live { value: create_value(key, stride), expires_at: None };
                builder.append(keyspace, Key::from(key).as_bytes(), RecordRef::new(Position(1), Some(&value)));
            }
            let (name, (chunks, info)) =
                (TableName { generation: CheckpointNumber(1), id: stride as u128 }, builder.finish());
            oldest_object = chunks.concat().into();
            store.put(name, chunks).await.unwrap();
            manifest.runs.push(vec![(name, info)]);
        }
        Self { cache: TableCache::new(Arc::new(UnreliableStore(store)), CACHE_BYTES), manifest, schema, oldest_object }
    }

    async fn check_read(self: Arc<Self>, kind: usize, mut random: StdRng) -> ReadResult {
        let reader = self.cache.open_reader(&self.manifest);
        let state = State::new(Checkpoint { reader: reader.clone(), ..self.schema.clone() });
        let key_count = [1, 16, 1000][random.random_range(0..3)];
        let keys: Vec<i64> = (0..key_count).map(|_| random.random_range(0..ROW_COUNT)).collect();
        match kind {
            0 => check_get(&state, &keys).await?,
            1 => check_scan(&state, keys[0]..ROW_COUNT.min(keys[0] + 2 * key_count), random.random()).await?,
            2 => check_transaction(&state, &keys).await?,
            3 => reader.warm_caches(&[]).await?,
            4 => {
                let (name, info) = self.manifest.runs[0][0].clone();
                verify_table(self.cache.get_store().clone(), name, info).await?;
            }
            _ => {
                // The lengths are near the size at which a read is divided into requests.
                let (name, end) = (self.manifest.runs[2][0].0, self.oldest_object.len());
                let start = end - (4 << 20) + random.random_range(0..8192) - 4096;
                let bytes =
                    self.cache.get_store().get_range(name, start as u64..end as u64, ReadPriority::Bulk).await?;
                assert!(bytes == self.oldest_object[start..], "start is {start}");
            }
        }
        Ok(())
    }
}

async fn check_get(state: &State, keys: &[i64]) -> ReadResult {
    let query = Query::Get { keys: keys.iter().map(|key| ("rows".into(), Key::from(*key))).collect() };
    let QueryResult::Rows(rows) = state.get_snapshot().execute_query(&query, &[]).await?.result else { unreachable!() };
    assert!(rows.into_iter().map(|row| row.unwrap().value).eq(keys.iter().map(|key| create_newest_value(*key))));
    Ok(())
}

async fn check_scan(state: &State, keys: Range<i64>, is_reverse: bool) -> ReadResult {
    let [start, end] = [keys.start, keys.end].map(|key| Key::from(key).as_bytes().clone());
    let query = Query::Scan {
        table: "rows".into(),
        index: None,
        range: KeyRange { start, end },
        is_reverse,
        limit: 9999,
        selection: None,
    };
    let result = state.get_snapshot().execute_query(&query, &[]).await?.result;
    let QueryResult::Page { mut rows, remaining: None } = result else { panic!("{keys:?} does not fit one page") };
    if is_reverse {
        rows.reverse();
    }
    assert!(
        rows.into_iter().map(|row| (row.key, row.value)).eq(keys.map(|key| (key.into(), create_newest_value(key))))
    );
    Ok(())
}

async fn check_transaction(state: &State, keys: &[i64]) -> ReadResult {
    let create_check = |key: &i64| {
        let operand = (key * find_newest_stride(*key)).to_string().into();
        let condition = Condition::Field { path: "product".into(), comparison: Comparison::Equal, operand };
        Check::Row { table: "rows".into(), key: (*key).into(), condition }
    };
    let transaction = Transaction { checks: keys.iter().map(create_check).collect(), ..Transaction::default() };
    let batch = sequence_operation(state, Operation::Transaction(transaction)).await?;
    assert_eq!(batch.iter_entries().next().unwrap().1.origin.unwrap().outcome, StoredOutcome::Committed);
    Ok(())
}

async fn sequence_operation(state: &State, operation: Operation) -> Result<Batch, slotdb_lsm::LoadError> {
    let id = IntentId { writer_id: WriterId(1), sequence: Sequence(1) };
    let submission = Submission { unfolded: Vec::new(), intent: Intent { id, settled_below: Sequence(0), operation } };
    let (mut sequencer, mut loaded) = (Sequencer::new(state), LoadedRecords::default());
    while let Err(request) = sequencer.sequence_submission(&submission, KeyProbe::default(), &loaded, Timestamp(1)) {
        loaded = request.execute().await?;
    }
    let (time, entries) = sequencer.take_batch().unwrap();
    Ok(Batch { first_position: state.get_position().next(), time, entries })
}

fn find_newest_stride(key: i64) -> i64 {
    RUN_STRIDES.into_iter().find(|stride| key % stride == 0).unwrap()
}

fn create_newest_value(key: i64) -> Value {
    create_value(key, find_newest_stride(key))
}

/// One value in 50 is large enough to be stored outside its block. None compresses.
fn create_value(key: i64, stride: i64) -> Value {
    let characters = StdRng::seed_from_u64((key * stride) as u64).sample_iter(rand::distr::Alphanumeric);
    let padding: String = characters.take(if key % 50 == 0 { 6000 } else { 300 }).map(char::from).collect();
    Value::Json(format!(r#"{{"product":{},"padding":"{padding}"}}"#, key * stride).into())
}

impl TableStore for UnreliableStore {
    fn get_range(
        &self,
        name: TableName,
        range: Range<u64>,
        priority: ReadPriority,
    ) -> BoxFuture<'static, Result<Bytes, TableError>> {
        let (response, draw) = (self.0.get_range(name, range, priority), rand::random_range(0..2000));
        let delayed_response = async move {
            tokio::time::sleep(Duration::from_micros(draw)).await;
            if draw == 0 { Err(TableError::Unavailable("injected failure".to_owned())) } else { response.await }
        };
        delayed_response.boxed()
    }

    fn put(&self, name: TableName, chunks: Vec<Bytes>) -> BoxFuture<'static, Result<(), TableError>> {
        self.0.put(name, chunks)
    }
}
