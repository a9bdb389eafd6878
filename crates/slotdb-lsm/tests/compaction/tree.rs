//! A tree that publishes at once, retains only its newest manifest and runs tasks on the test's thread.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::executor::{LocalPool, block_on};
use futures::task::{FutureObj, LocalSpawnExt, Spawn, SpawnError};
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use slotdb_format::block::Record;
use slotdb_format::ids::{CheckpointNumber, KeyspaceId};
use slotdb_format::log::{StateKey, StoredValue};
use slotdb_format::model::Value;
use slotdb_lsm::RangeTombstone;
use slotdb_lsm::compaction::{Change, TreeConfig, TreeHead, TreeWriter, WrittenTree};
use slotdb_lsm::table::{
    Manifest, MemoryTableStore, TableCache, TableCursor, TableError, TableInfo, TableName, TableReader,
};

/// The time from one checkpoint to the next.
const CHECKPOINT_INTERVAL_MS: u64 = 5000;

#[derive(Default)]
struct TaskQueue(Mutex<Vec<FutureObj<'static, ()>>>);

impl Spawn for TaskQueue {
    fn spawn_obj(&self, future: FutureObj<'static, ()>) -> Result<(), SpawnError> {
        self.0.lock().push(future);
        Ok(())
    }
}

pub struct TestTree {
    pub store: Arc<MemoryTableStore>,
    pub published: WrittenTree,
    pub head: TreeHead,
    pub rows: BTreeMap<StateKey, Record>,
    pub errors: Vec<TableError>,
    /// The size of all tables that were deleted.
    pub deleted_bytes: u64,
    /// How many generations of compaction tasks run after each checkpoint.
    pub compaction_round_count: usize,
    /// Keeps this generation unsettled, as the base of a purge does.
    pub pinned_generation: Option<CheckpointNumber>,
    config: TreeConfig,
    writer: TreeWriter,
    /// Keeps the filters of the published tables in memory, as a node does.
    reader: Option<Arc<TableReader>>,
    queues: [Arc<TaskQueue>; 2],
    pool: LocalPool,
}

pub fn create_config() -> TreeConfig {
    TreeConfig { table_bytes: 64 << 10, block_bytes: 1024, step_bytes: 2 << 20, ..TreeConfig::default() }
}

pub fn create_key(keyspace: u64, number: u32) -> StateKey {
    StateKey { keyspace: KeyspaceId(keyspace), key: Bytes::copy_from_slice(&number.to_be_bytes()) }
}

/// The value cannot be compressed.
pub fn draw_value(random: &mut StdRng, length: usize) -> Option<StoredValue> {
    Some(StoredValue::Live {
        value: Value::Bytes((0..length).map(|_| random.random::<u8>()).collect()),
        expires_at: None,
    })
}

impl TestTree {
    pub fn new(config: TreeConfig) -> Self {
        let (store, queues) = (Arc::<MemoryTableStore>::default(), [Arc::default(), Arc::default()]);
        Self {
            writer: create_writer(config, &store, &queues, 0),
            published: WrittenTree {
                has_due_garbage: false,
                manifest: Manifest::default(),
                settled_below: CheckpointNumber(0),
                compaction_due_at: None,
            },
            reader: None,
            head: TreeHead::default(),
            rows: BTreeMap::new(),
            errors: Vec::new(),
            deleted_bytes: 0,
            compaction_round_count: usize::MAX,
            pinned_generation: None,
            pool: LocalPool::new(),
            store,
            config,
            queues,
        }
    }

    /// Running compactions are lost.
    pub fn replace_writer(&mut self) {
        self.writer = create_writer(self.config, &self.store, &self.queues, u128::from(self.head.number.0) << 64);
    }

    /// Takes effect with the next checkpoint.
    pub fn delete_range(&mut self, start: StateKey, end: StateKey) {
        self.head.position = self.head.position.next();
        self.rows.retain(|key, _| !(&start..&end).contains(&key));
        self.head.tombstones.insert(RangeTombstone { start, end, position: self.head.position });
    }

    pub fn publish_writes(&mut self, writes: impl IntoIterator<Item = (StateKey, Option<StoredValue>)>) {
        let mut changes = Vec::new();
        for (key, value) in writes {
            self.head.position = self.head.position.next();
            let record = value.map(|value| Record { version: self.head.position, value });
            match record.clone() {
                Some(record) => self.rows.insert(key.clone(), record),
                None => self.rows.remove(&key),
            };
            changes.push((key, record));
        }
        self.head.time.0 += CHECKPOINT_INTERVAL_MS;
        self.published = self.write_tree(&changes);
        self.published.settled_below = self.pinned_generation.into_iter().fold(self.published.settled_below, Ord::min);
        self.head.number = self.head.number.next();
        let WrittenTree { manifest, settled_below, .. } = &self.published;
        let live_names: Vec<_> = manifest.runs.iter().flatten().map(|(name, _)| *name).collect();
        let mut objects = self.store.objects.lock();
        let deleted = objects.extract_if(.., |name, _| name.generation < *settled_below && !live_names.contains(name));
        self.deleted_bytes += deleted.map(|(_, bytes)| bytes.len() as u64).sum::<u64>();
        drop(objects);
        let reader = self.writer.get_cache().open_reader(manifest);
        self.reader = block_on(reader.load_metadata()).ok().map(|()| reader);
        self.errors.extend(self.writer.start_compactions(manifest, *settled_below, self.head.clone()).err());
        let mut rounds = 0..self.compaction_round_count;
        while rounds.next().is_some() && run_queued_tasks(&mut self.pool, &self.queues[1]) {}
    }

    /// Writes the tables of the next checkpoint without publishing it.
    pub fn write_tree(&mut self, changes: &[Change]) -> WrittenTree {
        let sources = changes.chunks(100).map(|chunk| Box::new(chunk.to_vec()) as _).collect();
        let head = TreeHead { number: self.head.number.next(), ..self.head.clone() };
        let (parent, settled_below) = (self.published.manifest.clone(), self.published.settled_below);
        let mut write = Box::pin(self.writer.write_tree(parent, settled_below, sources, Vec::new(), head));
        loop {
            if let Some(result) = (&mut write).now_or_never() {
                return result.unwrap();
            }
            // Only a checkpoint with too many runs waits for a compaction.
            assert!(self.queues.iter().any(|queue| run_queued_tasks(&mut self.pool, queue)), "the write is stuck");
        }
    }

    /// Publishes the empty checkpoints that fall due within `duration_ms`, as an idle leader does.
    pub fn stay_idle(&mut self, duration_ms: u64) {
        let end_ms = self.head.time.0 + duration_ms;
        while let Some(due_at) =
            self.published.compaction_due_at.filter(|due_at| due_at.max(&self.head.time).0 < end_ms)
        {
            self.head.time = self.head.time.max(due_at);
            self.publish_writes([]);
        }
        self.head.time.0 = self.head.time.0.max(end_ms);
    }

    pub fn iter_tables(&self) -> impl Iterator<Item = &(TableName, TableInfo)> {
        self.published.manifest.runs.iter().flatten()
    }

    pub fn get_run_count(&self) -> usize {
        self.published.manifest.runs.len()
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.store.objects.lock().values().map(|bytes| bytes.len() as u64).sum()
    }

    pub fn get_live_bytes(&self) -> u64 {
        self.rows.iter().map(|(key, record)| (key.key.len() + record.value.get_value_bytes()) as u64).sum()
    }

    pub fn count_entries(&self) -> usize {
        self.iter_tables().map(|(_, info)| info.entry_count as usize).sum()
    }

    pub fn assert_contents(&self) {
        let stored = self.read_stored_rows();
        let difference = stored.iter().zip(&self.rows).find(|(left, right)| left != right);
        assert_eq!((stored.len(), difference), (self.rows.len(), None), "checkpoint {}", self.head.number);
    }

    pub fn read_stored_rows(&self) -> BTreeMap<StateKey, Record> {
        let mut stored = BTreeMap::new();
        for run in self.published.manifest.runs.iter().rev() {
            assert!(!run.is_empty() && run.windows(2).all(|pair| pair[0].1.last_key < pair[1].1.first_key));
            let mut cursor = TableCursor::new(self.store.clone(), run, None, None);
            while let Some(block) = block_on(cursor.read_block()).unwrap() {
                for index in block.indexes {
                    let key = StateKey { keyspace: block.rows.get_keyspace(index), key: block.rows.share_key(index) };
                    match block.rows.get_record(index) {
                        Some(record) => stored.insert(key, record),
                        None => stored.remove(&key),
                    };
                }
            }
        }
        stored.retain(|key, record| !self.head.tombstones.is_deleted((key.keyspace, &key.key), record.version));
        stored
    }
}

fn create_writer(
    config: TreeConfig,
    store: &Arc<MemoryTableStore>,
    queues: &[Arc<TaskQueue>; 2],
    first_id: u128,
) -> TreeWriter {
    TreeWriter::new(config, TableCache::new(store.clone(), 1 << 20), queues.clone().map(|queue| queue as _), first_id)
}

/// Returns whether `queue` had a task.
fn run_queued_tasks(pool: &mut LocalPool, queue: &TaskQueue) -> bool {
    let tasks = std::mem::take(&mut *queue.0.lock());
    let has_task = !tasks.is_empty();
    tasks.into_iter().for_each(|task| pool.spawner().spawn_local(task).unwrap());
    pool.run_until_stalled();
    has_task
}
