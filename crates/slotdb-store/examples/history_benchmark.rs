//! Writes days of log time to an in-memory bucket with the default retention, then times reads of that history.
//!
//! Usage: `history_benchmark DAYS WRITES_PER_SECOND`. A checkpoint follows every 5 s of log time. The writes replace
//! random rows of a busy table, and one an hour goes to a quiet table. Each GET of the reads takes 25 ms.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt};
use slotdb_checkpoint::{
    ArchiveConfig, CheckpointBucket, Collector, ListedObject, Retention, StorageError, read_newest,
};
use slotdb_format::ids::{EpochId, IntentId, NodeId, Position, Sequence, SlotNumber, WriterId};
use slotdb_format::log::{LogCursor, SealedBatch};
use slotdb_format::model::*;
use slotdb_format::store::{PutCondition, StoredObject};
use slotdb_format::time::Timestamp;
use slotdb_store::{
    CheckpointService, LogEnd, ObjectClient, StorageConfig, create_table_cache, start_checkpointer, start_engine,
};
use slotdb_txn::{Checkpoint, KeyProbe, LoadedRecords, Sequencer, State};

const CHECKPOINT_MS: u64 = 5000;
const HOUR_MS: u64 = 3_600_000;
const ROW_COUNT: i64 = 20_000;
const GET_DURATION: Duration = Duration::from_millis(25);

type Result<T, E = Box<dyn std::error::Error>> = std::result::Result<T, E>;

/// An [`ObjectClient`] spreads its deletes over real time, which this one does not.
struct UnpacedBucket(ObjectClient, Arc<dyn ObjectStore>);

/// The time and the position of each write of the row with key 0, whose value is that position.
type RowWrites = Vec<(Timestamp, Position)>;

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<u64> =
        std::env::args().skip(1).map(|text| text.parse()).collect::<std::result::Result<_, _>>()?;
    let [day_count, write_rate] = arguments[..] else { return Err("usage: DAYS WRITES_PER_SECOND".into()) };
    let store: Arc<dyn ObjectStore> = Arc::new(InMemory::new());
    let (end_ms, row_writes) = (day_count * 24 * HOUR_MS, &mut RowWrites::new());
    write_history(&store, end_ms, write_rate, row_writes).await?;
    for directory in ["archive", "tables", "checkpoints"] {
        let sizes: Vec<u64> = store.list(Some(&directory.into())).map_ok(|object| object.size).try_collect().await?;
        println!("{directory}: {} objects, {} bytes", sizes.len(), sizes.iter().sum::<u64>());
    }

    let throttle = ThrottleConfig { wait_get_per_call: GET_DURATION, ..ThrottleConfig::default() };
    let client = ObjectClient::new(Arc::new(ThrottledStore::new(store, throttle)));
    let open_service = async || CheckpointService::open(client.clone(), StorageConfig::default(), drop).await;
    let (started_at, (service, checkpoint)) = (Instant::now(), open_service().await?);
    println!("start-up: {:.0?}", started_at.elapsed());
    let head = checkpoint.cursor.head;
    let end = LogEnd { catalog: checkpoint.catalog.clone(), head, log_time: head.time };
    let status = service.read_retention(&end).await?.result;
    let QueryResult::Retention(status) = status else { return Err("expected the retention".into()) };
    println!("{status:?}");

    for age_hours in [1, 6, 24, 48, 72, 96, 120, 144, 167].into_iter().filter(|hours| hours * HOUR_MS < end_ms) {
        let (time, service) = (Timestamp(end_ms - age_hours * HOUR_MS), open_service().await?.0);
        let expected = row_writes.iter().rfind(|(written_at, _)| *written_at <= time).map(|(_, position)| *position);
        for table in ["busy", "quiet"] {
            let (query, started_at) = (Query::Get { keys: vec![(table.into(), 0.into())] }, Instant::now());
            let result = service.read_history(create_request(query, Consistency::AtTime(time))).await?.result;
            let QueryResult::Rows(rows) = result else { return Err("expected rows".into()) };
            assert!(table == "quiet" || rows[0].as_ref().map(|row| row.version) == expected, "{rows:?} at {time:?}");
            println!("get from the {table} table {age_hours} h ago: {:.0?}", started_at.elapsed());
        }
    }
    for table in ["quiet", "busy"] {
        let (service, started_at) = (open_service().await?.0, Instant::now());
        let (mut after, mut change_count) = (status.oldest_position.max(Position(2)), 0);
        while after < checkpoint.cursor.head.position {
            let query = Query::Changes { table: table.into(), range: KeyRange::all(), after };
            let response = service.read_history(create_request(query, Consistency::Local)).await?;
            let QueryResult::Changes(change_sets) = response.result else { return Err("expected changes".into()) };
            (after, change_count) = (response.position, change_count + change_sets.len());
        }
        println!("watch of the {table} table's whole history: {change_count} changes in {:.1?}", started_at.elapsed());
    }
    Ok(())
}

async fn write_history(
    store: &Arc<dyn ObjectStore>,
    end_ms: u64,
    write_rate: u64,
    row_writes: &mut RowWrites,
) -> Result<()> {
    let client = ObjectClient::new(store.clone());
    let cache = create_table_cache(client.clone(), &StorageConfig::default());
    let (engine, archive_store) = (start_engine(cache.clone(), Default::default())?, Arc::new(client.clone()));
    let mut checkpointer = start_checkpointer(engine, archive_store, ArchiveConfig::default(), Retention::default());
    let (mut state, mut cursor) = (State::new(Checkpoint::empty()), LogCursor::default());
    let (mut collector, mut payload_sizes) = (Collector::default(), Vec::new());
    let unpaced_bucket = UnpacedBucket(client.clone(), store.clone());
    for time in (CHECKPOINT_MS..=end_ms).step_by(CHECKPOINT_MS as usize).map(Timestamp) {
        let create_table = |name: &str| Operation::CreateTable { name: name.into(), options: TableOptions::default() };
        let mut operations =
            Vec::from_iter(["busy", "quiet"].map(create_table).into_iter().filter(|_| time.0 == CHECKPOINT_MS));
        for _ in 0..write_rate * CHECKPOINT_MS / 1000 {
            let key = rand::random_range(0..ROW_COUNT);
            row_writes.extend((key == 0).then_some((time, cursor.head.position + operations.len() as u64 + 1)));
            operations.push(create_put("busy", key));
        }
        operations.extend(time.0.is_multiple_of(HOUR_MS).then(|| create_put("quiet", 0)));
        let sealed = sequence_batch(&state, cursor, time, operations).await?;
        (cursor.head, cursor.resume_slot) = (sealed.get_head(), cursor.resume_slot.next());
        payload_sizes.push((cursor.head.position, sealed.encoded.payload.len()));
        state.apply_committed((&sealed).into());
        state.seal_layer(cursor);

        let publication =
            checkpointer.write_checkpoint(&client, &state.get_sealed_layers()).await?.ok_or("no checkpoint")?;
        checkpointer.start_background_work(&client, &publication.record).await?;
        checkpointer.engine.wait_for_compactions().await;
        state.install_checkpoint(publication.record.to_checkpoint(publication.record.open_reader(&cache)?));
        if time.0.is_multiple_of(HOUR_MS / 12) {
            checkpointer.collected = collector.collect_garbage(&unpaced_bucket, &publication).await?;
        }
    }
    let newest = read_newest(&client).await?.record;
    payload_sizes.retain(|(position, _)| *position > newest.get_oldest_head().position);
    println!("compressed log of the history: {} bytes", payload_sizes.iter().map(|(_, size)| size).sum::<usize>());
    let table_bytes: u64 = newest.decode_manifest()?.runs.iter().flatten().map(|(_, info)| info.byte_count).sum();
    println!("newest checkpoint: {} bytes, and {table_bytes} bytes of tables", newest.encode().len());
    Ok(())
}

/// An intent's sequence number is its position.
async fn sequence_batch(
    state: &State,
    cursor: LogCursor,
    time: Timestamp,
    operations: Vec<Operation>,
) -> Result<SealedBatch> {
    let mut sequencer = Sequencer::new(state);
    for (sequence, operation) in (cursor.head.position.0 + 1..).map(Sequence).zip(operations) {
        let intent = Intent { id: IntentId { writer_id: WriterId(1), sequence }, settled_below: sequence, operation };
        let (submission, mut loaded) = (Submission { unfolded: Vec::new(), intent }, LoadedRecords::default());
        while let Err(request) = sequencer.sequence_submission(&submission, KeyProbe::default(), &loaded, time) {
            loaded = request.execute().await?;
        }
    }
    let (time, entries) = sequencer.take_batch().ok_or("the batch is empty")?;
    Ok(SealedBatch::seal(EpochId { claim_slot: SlotNumber(0), node_id: NodeId(1) }, cursor.head, time, entries))
}

fn create_put(table: &str, key: i64) -> Operation {
    let (cart, total_cents) = (format!("{:032x}", rand::random::<u128>()), rand::random::<u16>());
    let value =
        serde_json::json!({ "cart": cart, "total_cents": total_cents, "status": "paid", "currency": "EUR" }).into();
    let mutations =
        vec![Mutation { table: table.into(), key: key.into(), kind: MutationKind::Put { value, ttl_ms: None } }];
    Operation::Transaction(Transaction { mutations, ..Transaction::default() })
}

fn create_request(query: Query, consistency: Consistency) -> ReadRequest {
    ReadRequest { query, consistency, min_position: Position(0), unfolded: Vec::new(), timeouts: Default::default() }
}

impl CheckpointBucket for UnpacedBucket {
    async fn get_object(&self, path: &str) -> Result<Option<StoredObject>, StorageError> {
        self.0.get_object(path).await
    }

    async fn put_object(&self, path: &str, bytes: Bytes, condition: PutCondition) -> Result<(), StorageError> {
        self.0.put_object(path, bytes, condition).await
    }

    fn list_objects(
        &self,
        directory: &str,
        start_after: Option<String>,
    ) -> impl Stream<Item = Result<ListedObject, StorageError>> {
        self.0.list_objects(directory, start_after)
    }

    async fn delete_objects(&self, paths: Vec<String>) -> Result<(), StorageError> {
        for path in paths {
            self.1.delete(&path.into()).await.map_err(|error| StorageError::Unavailable(error.to_string()))?;
        }
        Ok(())
    }
}
