//! A single leader without a network: it sequences intents, writes one slot for each batch, and
//! checkpoints when a test says so.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use slotdb_backup::CopySummary;
use slotdb_checkpoint::{
    ArchiveConfig, CheckpointBucket, Checkpointer, Collector, Publication, Retention, StorageError,
};
use slotdb_format::codec::FORMAT_VERSION;
use slotdb_format::ids::{EpochId, IntentId, NodeId, Position, Sequence, WriterId};
use slotdb_format::log::{EpochHeader, LogCursor, SealedBatch, Slot};
use slotdb_format::model::{
    Intent, Key, KeyRange, Mutation, MutationKind, Operation, Query, QueryResult, ReadResponse, Submission,
    TableOptions, Transaction, Value,
};
use slotdb_format::store::{ObjectName, PutCondition};
use slotdb_format::time::Timestamp;
use slotdb_lsm::compaction::TreeConfig;
use slotdb_store::{ObjectClient, StorageConfig, create_table_cache, recover_state, start_checkpointer, start_engine};
use slotdb_txn::{Checkpoint, KeyProbe, LoadedRecords, Sequencer, State};

pub const TABLE: &str = "rows";
pub const WRITER_ID: WriterId = WriterId(7);
/// Each batch is one second after the one before it.
pub const RETENTION: Retention = Retention { default_ms: 5000, min_ms: 0, recent_ms: 5000, replay_bytes: 0 };
/// A block has two batches.
pub const ARCHIVE: ArchiveConfig = ArchiveConfig { block_bytes: 300, object_bytes: 1 << 15, group_width: 4 };

pub type Rows = BTreeMap<Key, Value>;

pub struct TestDatabase {
    pub store: Arc<dyn ObjectStore>,
    pub client: ObjectClient,
    pub state: State,
    pub cursor: LogCursor,
    /// The table's rows at each position, from 0.
    pub history: Vec<Rows>,
    pub fence_paths: Vec<String>,
    /// The next batch is this much later.
    pub outage_ms: u64,
    pub checkpointer: Checkpointer,
    collector: Collector,
    epoch_id: Option<EpochId>,
}

pub fn create_checkpointer(client: &ObjectClient, config: TreeConfig, retention: Retention) -> Checkpointer {
    let engine = start_engine(create_table_cache(client.clone(), &StorageConfig::default()), config).unwrap();
    start_checkpointer(engine, Arc::new(client.clone()), ARCHIVE, retention)
}

pub fn create_scan() -> Query {
    Query::Scan {
        table: TABLE.into(),
        index: None,
        range: KeyRange::all(),
        is_reverse: false,
        limit: 10_000,
        selection: None,
    }
}

pub fn to_rows(response: ReadResponse) -> Rows {
    let QueryResult::Page { rows, remaining: None } = response.result else { panic!("expected one complete page") };
    rows.into_iter().map(|row| (row.key, row.value)).collect()
}

/// The end of the log and the rows there, from the bucket alone.
pub async fn recover_rows(store: &Arc<dyn ObjectStore>) -> (Position, Rows) {
    let state = recover_state(store.clone()).await.unwrap();
    (state.get_position(), to_rows(state.get_snapshot().execute_query(&create_scan(), &[]).await.unwrap()))
}

/// The source position and the rows of the database that a restore with the result `summary` has written to `store`.
pub async fn recover_restored_rows(store: &Arc<dyn ObjectStore>, summary: CopySummary) -> (Position, Rows) {
    let (position, rows) = recover_rows(store).await;
    assert_eq!((summary.first_position, summary.last_position), (position, position));
    (summary.source_position, rows)
}

pub async fn list_paths(store: &Arc<dyn ObjectStore>, directory: &str) -> Vec<String> {
    store.list(Some(&directory.into())).map_ok(|object| object.location.into()).try_collect().await.unwrap()
}

impl TestDatabase {
    pub async fn create() -> Self {
        Self::create_in(Arc::new(InMemory::new())).await
    }

    pub async fn create_in(store: Arc<dyn ObjectStore>) -> Self {
        let client = ObjectClient::new(store.clone());
        let mut database = Self {
            checkpointer: create_checkpointer(&client, TreeConfig::default(), RETENTION),
            collector: Collector::default(),
            store,
            client,
            state: State::new(Checkpoint::empty_at_latest_version()),
            cursor: LogCursor::default(),
            history: vec![Rows::new(); 2],
            fence_paths: Vec::new(),
            outage_ms: 0,
            epoch_id: None,
        };
        database
            .commit_batch(vec![Operation::CreateTable { name: TABLE.into(), options: TableOptions::default() }])
            .await;
        database
    }

    /// Commits `batch_count` batches of three transactions, each a put or a delete.
    pub async fn write_batches(&mut self, batch_count: usize) {
        for _ in 0..batch_count {
            let operations = (0..3).map(|_| self.create_next_write()).collect();
            self.commit_batch(operations).await;
        }
    }

    /// The next batch starts a new epoch.
    pub async fn write_fence(&mut self) {
        self.fence_paths.push(ObjectName::Slot(self.cursor.resume_slot).to_string());
        self.write_slot(Slot::Fence).await;
        self.epoch_id = None;
    }

    /// Writes the sealed layers through `bucket`.
    pub async fn publish_through(
        &mut self,
        bucket: &impl CheckpointBucket,
    ) -> Result<Option<Publication>, StorageError> {
        self.state.seal_layer(self.cursor);
        self.checkpointer.write_checkpoint(bucket, &self.state.get_sealed_layers()).await
    }

    /// Commits three batches, publishes a checkpoint of them and collects garbage, `round_count` times.
    pub async fn run_rounds(&mut self, round_count: usize) {
        for _ in 0..round_count {
            self.write_batches(3).await;
            self.publish_and_collect().await;
        }
    }

    pub async fn publish_and_collect(&mut self) {
        let client = self.client.clone();
        // An attempt may publish a checkpoint that another writer left unpublished.
        while let Some(publication) = self.publish_through(&client).await.unwrap() {
            self.checkpointer.collected = self.collector.collect_garbage(&client, &publication).await.unwrap();
            self.checkpointer.start_background_work(&client, &publication.record).await.unwrap();
            self.checkpointer.engine.wait_for_compactions().await;
        }
    }

    pub async fn assert_recoverable(&self) {
        assert_eq!(recover_rows(&self.store).await, (self.cursor.head.position, self.history.last().unwrap().clone()));
        let report = slotdb_backup::verify_database(&self.client).await.unwrap();
        assert_eq!(report.problems, []);
    }

    pub async fn flip_bit(&self, path: &str, offset: usize) {
        let mut bytes = self.client.get_object(path).await.unwrap().unwrap().bytes.to_vec();
        bytes[offset] ^= 1;
        self.store.put(&path.into(), bytes.into()).await.unwrap();
    }

    fn create_next_write(&mut self) -> Operation {
        let position = self.history.len() as i64;
        let (key, value) = (Key::from(position * 7 % 23), Value::from(serde_json::json!({ "position": position })));
        let mut rows = self.history.last().unwrap().clone();
        let kind = if position % 5 == 0 {
            rows.remove(&key);
            MutationKind::Delete
        } else {
            rows.insert(key.clone(), value.clone());
            MutationKind::Put { value, ttl_ms: None }
        };
        self.history.push(rows);
        let mutations = vec![Mutation { table: TABLE.into(), key, kind }];
        Operation::Transaction(Transaction { mutations, ..Transaction::default() })
    }

    /// Commits an operation that leaves the table's rows as they are.
    pub async fn commit_operation(&mut self, operation: Operation) {
        self.history.push(self.history.last().unwrap().clone());
        self.commit_batch(vec![operation]).await;
    }

    /// An intent's sequence number is its position.
    pub async fn commit_batch(&mut self, operations: Vec<Operation>) {
        let (mut sequencer, head) = (Sequencer::new(&self.state), self.cursor.head);
        let time = Timestamp(head.time.0 + 1000 + std::mem::take(&mut self.outage_ms));
        for (sequence, operation) in (head.position.0 + 1..).zip(operations) {
            let id = IntentId { writer_id: WRITER_ID, sequence: Sequence(sequence) };
            let submission =
                Submission { unfolded: Vec::new(), intent: Intent { id, settled_below: Sequence(0), operation } };
            let mut loaded = LoadedRecords::default();
            while let Err(request) = sequencer.sequence_submission(&submission, KeyProbe::default(), &loaded, time) {
                loaded = request.execute().await.unwrap();
            }
        }
        self.commit_entries(&mut sequencer).await;
    }

    /// Commits the first `batch_count` batches of a new leader's expiries and index builds, or all if there are fewer.
    pub async fn commit_background_work(&mut self, batch_count: usize) {
        let (mut sequencer, time) = (Sequencer::new(&self.state), self.cursor.head.time);
        for _ in 0..batch_count {
            // Jobs are started by one step, and their results are appended by the next.
            for _ in 0..3 {
                if sequencer.get_open_bytes() == 0 {
                    for load in sequencer.run_background_step(time).loads {
                        load.execute().await.unwrap();
                    }
                }
            }
            if sequencer.get_open_bytes() == 0 {
                return;
            }
            self.commit_entries(&mut sequencer).await;
            sequencer.advance_state(self.state.get_view(), None);
            self.history.resize(self.cursor.head.position.0 as usize + 1, self.history.last().unwrap().clone());
        }
    }

    async fn commit_entries(&mut self, sequencer: &mut Sequencer) {
        let ((time, entries), head) = (sequencer.take_batch().unwrap(), self.cursor.head);
        let slot_number = self.cursor.resume_slot;
        let epoch_id = *self.epoch_id.get_or_insert(EpochId { claim_slot: slot_number, node_id: NodeId(1) });
        let sealed = SealedBatch::seal(epoch_id, head, time, entries);
        let header = EpochHeader { slot_number, epoch_id, window: 1, complete_below: slot_number };
        let batches = vec![sealed.encoded.clone()];
        self.write_slot(match epoch_id.claim_slot == slot_number {
            true => Slot::Claim {
                role: Default::default(),
                header,
                start: head,
                leader_address: String::new(),
                format_version: FORMAT_VERSION,
                predecessor: None,
                zonal: None,
                batches,
            },
            false => Slot::Data { header, batches },
        })
        .await;
        self.state.apply_committed((&sealed).into());
        (self.cursor.head, self.cursor.window) = (sealed.get_head(), 1);
    }

    async fn write_slot(&mut self, slot: Slot) {
        let path = ObjectName::Slot(self.cursor.resume_slot).to_string();
        self.client.put_object(&path, slot.encode().concat().into(), PutCondition::CreateOnly).await.unwrap();
        self.cursor.resume_slot = self.cursor.resume_slot.next();
    }
}
