//! The checkpoint protocol's ports in simulation: a bucket client and an in-memory storage engine.
//!
//! The engine's table objects are empty, and each checkpoint's rows live in a map that all nodes
//! share. A read that misses the cache still fetches a table, so it is slow, and it fails once
//! garbage collection has deleted that table.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use futures::{FutureExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use slotdb_checkpoint::{
    CheckpointBucket, CheckpointRecord, Engine, EngineState, ListedObject, StorageError, TableName,
};
use slotdb_format::block::{BlockSlice, Record, RowBlock};
use slotdb_format::codec::encode_value;
use slotdb_format::log::StateKey;
use slotdb_format::store::{PutCondition, StoredObject};
use slotdb_lsm::{BaseReader, LoadError, ScanRequest, SharedBase};
use slotdb_txn::keyspace::{IDEMPOTENCY_KEYS, WRITERS};

use crate::environment::{Command, CommandResult, Random};
use crate::workload::has_padding;

type Rows = Arc<BTreeMap<StateKey, Record>>;

/// The rows of each checkpoint, by the newest table in it.
pub type RowsByTable = Arc<Mutex<BTreeMap<TableName, Rows>>>;

/// Queues the commands of one node's tasks until its driver sends them.
#[derive(Clone, Default)]
pub struct BucketClient {
    commands: Arc<Mutex<Vec<QueuedCommand>>>,
}

type QueuedCommand = (Command, oneshot::Sender<CommandResult>);

impl BucketClient {
    pub fn take_commands(&self) -> Vec<QueuedCommand> {
        std::mem::take(&mut self.commands.lock())
    }

    async fn execute_command(&self, command: Command) -> Result<CommandResult, StorageError> {
        let (sender, receiver) = oneshot::channel();
        self.commands.lock().push((command, sender));
        match receiver.await {
            Ok(CommandResult::Failed) | Err(_) => Err(StorageError::Unavailable("injected fault".to_owned())),
            Ok(result) => Ok(result),
        }
    }
}

impl CheckpointBucket for BucketClient {
    async fn get_object(&self, path: &str) -> Result<Option<StoredObject>, StorageError> {
        match self.execute_command(Command::Get { path: path.to_owned() }).await? {
            CommandResult::Read(object) => Ok(object),
            result => unreachable!("a GET returned {result:?}"),
        }
    }

    async fn put_object(&self, path: &str, bytes: Bytes, condition: PutCondition) -> Result<bool, StorageError> {
        let result = self.execute_command(Command::Put { path: path.to_owned(), bytes, condition }).await?;
        Ok(matches!(result, CommandResult::Done))
    }

    fn list_objects(
        &self,
        directory: &str,
        start_after: Option<String>,
    ) -> impl Stream<Item = Result<ListedObject, StorageError>> {
        let result = self.execute_command(Command::List { directory: directory.to_owned(), start_after });
        stream::once(result).flat_map(|result| {
            stream::iter(match result {
                Ok(CommandResult::Listed(objects)) => objects.into_iter().map(Ok).collect(),
                Ok(result) => unreachable!("a LIST returned {result:?}"),
                Err(error) => vec![Err(error)],
            })
        })
    }

    async fn delete_objects(&self, paths: Vec<String>) -> Result<(), StorageError> {
        self.execute_command(Command::Delete { paths }).await.map(drop)
    }
}

#[derive(Clone)]
pub struct MemoryEngine {
    pub bucket: BucketClient,
    pub rows_by_table: RowsByTable,
    pub random: Arc<Mutex<Random>>,
    pub cache_miss_probability: f64,
}

impl MemoryEngine {
    fn get_rows(&self, record: &CheckpointRecord) -> Rows {
        record.engine.tables.last().map(|table| self.rows_by_table.lock()[table].clone()).unwrap_or_default()
    }
}

impl Engine for MemoryEngine {
    fn open_reader(&self, record: &CheckpointRecord) -> Result<SharedBase, StorageError> {
        Ok(Arc::new(MemoryReader {
            engine: self.clone(),
            rows: self.get_rows(record),
            tables: record.engine.tables.clone(),
        }))
    }

    async fn write_changes(
        &mut self,
        parent: &CheckpointRecord,
        changes: Vec<(StateKey, Option<Record>)>,
    ) -> Result<EngineState, StorageError> {
        assert!(changes.is_sorted_by(|left, right| left.0 < right.0), "changes are not sorted by unique keys");
        let mut rows = Arc::unwrap_or_clone(self.get_rows(parent));
        for (key, record) in changes {
            if let (WRITERS | IDEMPOTENCY_KEYS, Some(record)) = (key.keyspace, &record) {
                assert!(!has_padding(&encode_value(record)), "the verdicts under {key:?} hold a row");
            }
            match record {
                Some(record) => rows.insert(key, record),
                None => rows.remove(&key),
            };
        }
        let table = TableName { generation: parent.number.next(), id: self.random.lock().draw_id() };
        self.rows_by_table.lock().insert(table, Arc::new(rows));
        if !self.bucket.put_object(&table.to_string(), Bytes::new(), PutCondition::CreateOnly).await? {
            return Err(StorageError::Unavailable(format!("the PUT of {table} conflicted")));
        }
        // Dropping some of the parent's tables stands for a compaction.
        let mut tables = parent.engine.tables.clone();
        tables.retain(|_| self.random.lock().draw_bool(0.6));
        tables.push(table);
        Ok(EngineState { tables, settled_below: table.generation.next(), metadata: Bytes::new() })
    }
}

struct MemoryReader {
    engine: MemoryEngine,
    rows: Rows,
    tables: Vec<TableName>,
}

impl MemoryReader {
    fn draw_cache_miss(&self) -> bool {
        !self.tables.is_empty() && self.engine.random.lock().draw_bool(self.engine.cache_miss_probability)
    }

    async fn fetch_table_on_miss(&self) -> Result<(), LoadError> {
        if !self.draw_cache_miss() {
            return Ok(());
        }
        let path = self.engine.random.lock().choose(&self.tables).to_string();
        match self.engine.bucket.get_object(&path).await {
            Ok(Some(_)) => Ok(()),
            Ok(None) => Err(LoadError(StorageError::Missing { path }.to_string())),
            Err(error) => Err(LoadError(error.to_string())),
        }
    }
}

impl BaseReader for MemoryReader {
    fn get_cached(&self, key: &StateKey) -> Option<Option<Record>> {
        (!self.draw_cache_miss()).then(|| self.rows.get(key).cloned())
    }

    fn get<'a>(&'a self, key: &'a StateKey) -> BoxFuture<'a, Result<Option<Record>, LoadError>> {
        self.fetch_table_on_miss().map(|result| result.map(|()| self.rows.get(key).cloned())).boxed()
    }

    /// A short page stands for large records.
    fn get_load_page_limit(&self) -> usize {
        self.engine.random.lock().choose(&[2, 16, 4096, 4096, 4096])
    }

    fn get_run_count(&self) -> usize {
        1
    }

    fn read_block<'a>(
        &'a self,
        _run_index: usize,
        request: &'a ScanRequest,
        _is_sequential: bool,
    ) -> BoxFuture<'a, Result<Option<BlockSlice>, LoadError>> {
        Box::pin(async move {
            self.fetch_table_on_miss().await?;
            let start = StateKey { keyspace: request.keyspace, key: request.range.start.clone() };
            let records: Vec<(&Bytes, &Record)> = (self.rows.range(start..))
                .take_while(|(key, _)| key.keyspace == request.keyspace && key.key < request.range.end)
                .map(|(key, record)| (&key.key, record))
                .collect();
            // A short block stands for large records.
            let is_short = self.engine.random.lock().draw_bool(0.2);
            let omitted_count = if is_short { records.len() / 2 } else { 0 };
            let records =
                if request.is_reverse { &records[omitted_count..] } else { &records[..records.len() - omitted_count] };
            let block = RowBlock::from_records(request.keyspace, records.iter().copied());
            Ok(BlockSlice::new(block.into(), request.keyspace, &request.range, omitted_count == 0))
        })
    }
}
