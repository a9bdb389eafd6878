//! On an idle database, deleted content leaves every object of the bucket within the documented limit.
//! A string that starts with `erased-` has been deleted, and one that starts with `retained-` has not.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::json;
use slotdb_checkpoint::{CheckpointRecord, Checkpointer, Collector, Retention, read_newest};
use slotdb_format::ids::{EpochId, IntentId, NodeId, Position, Sequence, SlotNumber, WriterId};
use slotdb_format::log::{LogCursor, SealedBatch};
use slotdb_format::model::*;
use slotdb_format::time::Timestamp;
use slotdb_lsm::compaction::TreeConfig;
use slotdb_lsm::table::{TableCursor, TableStore};
use slotdb_store::{ObjectClient, recover_state};
use slotdb_test_database::{create_checkpointer, list_paths};
use slotdb_txn::{KeyProbe, LoadedRecords, Sequencer, State};

const RETENTION: Retention = Retention { default_ms: 5000, min_ms: 0, recent_ms: 5000, replay_bytes: 0 };
/// The age limit of garbage, the retention, and the delay on an idle database.
const ERASURE_LIMIT_MS: u64 = 120_000 + RETENTION.default_ms + 240_000;
const HALVES: [&str; 2] = ["checkpointed", "logged"];

/// A leader whose batches stay in memory until a checkpoint covers them.
struct Database {
    store: Arc<dyn ObjectStore>,
    client: ObjectClient,
    state: State,
    cursor: LogCursor,
    checkpointer: Checkpointer,
}

#[tokio::test]
async fn deleted_values_and_keys_are_erased() {
    let mut database = Database::open(Arc::new(InMemory::new())).await;
    for half in HALVES {
        let (writes, deletions) = create_operations(half);
        database.commit_operations(writes).await;
        if half == "checkpointed" {
            database.publish_checkpoint().await;
            assert_eq!(database.find_strings("erased-").await.len(), 5);
        }
        database.commit_operations(deletions).await;
    }
    database.assert_erasure().await;
}

/// `write_format_2_erasure.py` makes writes like those of [`create_operations`].
#[tokio::test]
async fn copies_that_format_2_has_stored_are_erased() {
    let store: Arc<dyn ObjectStore> = Arc::new(InMemory::new());
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../slotdb-cli/tests/fixtures/format-2-erasure/live");
    for directory in ["", "checkpoints", "log", "tables"] {
        let files = std::fs::read_dir(root.join(directory)).unwrap().map(|entry| entry.unwrap().path());
        for file in files.filter(|file| file.is_file()) {
            let path = file.strip_prefix(&root).unwrap().to_str().unwrap();
            store.put(&path.into(), std::fs::read(&file).unwrap().into()).await.unwrap();
        }
    }
    let database = Database::open(store).await;
    assert!(database.find_strings("erased-").await.iter().filter(|text| text.ends_with("checkpointed")).count() == 5);
    database.assert_erasure().await;
}

/// Writes that store each kind of copy, and the operations that then delete the `erased-` strings.
fn create_operations(half: &str) -> (Vec<Operation>, Vec<Operation>) {
    let create_table =
        |name: &Name, direct| Operation::CreateTable { name: name.clone(), options: TableOptions { direct } };
    let create_index = |table: &Name, name: &str, is_unique| Operation::CreateIndex {
        table: table.clone(),
        name: name.into(),
        paths: vec!["email".into()],
        is_unique,
    };
    let mutate_row = |table: &Name, key: Key, kind| {
        let mutations = vec![Mutation { table: table.clone(), key, kind }];
        Operation::Transaction(Transaction { mutations, ..Transaction::default() })
    };
    let put_row = |table: &Name, key: Key, email: String| {
        let value = json!({ "email": format!("{email}-{half}") }).into();
        mutate_row(table, key, MutationKind::Put { value, ttl_ms: Some(100 * ERASURE_LIMIT_MS) })
    };
    let mut writes = Vec::new();
    for outcome in ["erased", "retained"] {
        let (table, key) = (Name::from(format!("{outcome}_{half}")), Key::from(format!("{outcome}-key-{half}")));
        writes.extend([
            create_table(&table, true),
            create_index(&table, "by_email", false),
            put_row(&table, key, format!("{outcome}-indexed")),
            put_row(&table, 0.into(), String::new()),
            Operation::Insert(Insert::new(table, 0, json!(format!("{outcome}-conflict-{half}")))),
        ]);
    }
    let table = Name::from(format!("users_{half}"));
    let (index, range) = (Some("failed".into()), KeyRange::all());
    let checks = vec![Check::RangeUnchanged { table: table.clone(), index, range, position: Position(1) }];
    writes.extend([create_table(&table, false), create_index(&table, "dropped", false)]);
    writes.extend(
        [(1, "overwritten"), (2, "duplicate"), (3, "duplicate")]
            .map(|(key, kind)| put_row(&table, key.into(), format!("erased-{kind}"))),
    );
    writes.push(create_index(&table, "failed", true));
    writes.push(Operation::Transaction(Transaction {
        checks,
        mutations: Vec::new(),
        idempotency_key: Some(half.into()),
    }));

    let mut deletions = vec![
        Operation::DropTable { name: format!("erased_{half}").into() },
        Operation::DropIndex { table: table.clone(), name: "dropped".into() },
    ];
    let update = MutationKind::Update(vec![FieldUpdate { path: "email".into(), value: None }]);
    deletions.extend((1..=3).map(|key| mutate_row(&table, key.into(), update.clone())));
    (writes, deletions)
}

impl Database {
    async fn open(store: Arc<dyn ObjectStore>) -> Self {
        let (client, state) = (ObjectClient::new(store.clone()), recover_state(store.clone()).await.unwrap());
        let mut cursor = LogCursor { resume_slot: SlotNumber(1000), ..state.get_checkpoint().cursor };
        cursor.head = state.iter_batches_after(Position(0)).last().map_or(cursor.head, |batch| batch.get_head());
        Self {
            checkpointer: create_checkpointer(&client, TreeConfig::default(), RETENTION),
            store,
            client,
            state,
            cursor,
        }
    }

    /// Commits only the empty entries that checkpoints ask for.
    async fn assert_erasure(mut self) {
        let deadline = Timestamp(self.state.get_snapshot().get_time().0 + ERASURE_LIMIT_MS);
        while let Some(due_at) = self.publish_checkpoint().await.engine.next_due_at.filter(|due_at| *due_at <= deadline)
        {
            let mut sequencer = Sequencer::new(&self.state);
            sequencer.append_tick(due_at);
            self.commit_batch(sequencer);
        }
        assert_eq!(self.find_strings("erased-").await, BTreeSet::new());
        let retained = ["conflict", "indexed", "key"].map(|kind| HALVES.map(|half| format!("retained-{kind}-{half}")));
        assert_eq!(self.find_strings("retained-").await, retained.into_iter().flatten().collect());
        assert!(list_paths(&self.store, "log").await.len() <= 4, "only fences remain, which need no decoding");
    }

    async fn commit_operations(&mut self, operations: Vec<Operation>) {
        let mut sequencer = Sequencer::new(&self.state);
        for (sequence, operation) in (self.state.get_position().0..).map(Sequence).zip(operations) {
            let intent =
                Intent { id: IntentId { writer_id: WriterId(1), sequence }, settled_below: Sequence(0), operation };
            let (submission, mut loaded) = (Submission { unfolded: Vec::new(), intent }, LoadedRecords::default());
            while let Err(request) =
                sequencer.sequence_submission(&submission, KeyProbe::default(), &loaded, Timestamp(1))
            {
                loaded = request.execute().await.unwrap();
            }
        }
        self.commit_batch(sequencer);
    }

    fn commit_batch(&mut self, mut sequencer: Sequencer) {
        let (time, entries) = sequencer.take_batch().unwrap();
        let epoch_id = EpochId { claim_slot: SlotNumber(0), node_id: NodeId(1) };
        let sealed = SealedBatch::seal(epoch_id, self.cursor.head, time, entries);
        self.cursor.head = sealed.get_head();
        self.state.apply_committed((&sealed).into());
    }

    /// The checkpoint resumes the log past every slot of the fixture.
    async fn publish_checkpoint(&mut self) -> CheckpointRecord {
        self.state.seal_layer(self.cursor);
        let publication = self.checkpointer.write_checkpoint(&self.client, &self.state.get_sealed_layers()).await;
        let publication = publication.unwrap().unwrap();
        self.checkpointer.collected = Collector::default().collect_garbage(&self.client, &publication).await.unwrap();
        self.checkpointer.start_background_work(&self.client, &publication.record).await.unwrap();
        self.checkpointer.engine.wait_for_compactions().await;
        publication.record
    }

    /// The distinct strings that start with `prefix`, in the bytes of every object and in the decoded entries of
    /// the newest checkpoint's tables. Any other table counts as such a string, because it is not decoded.
    async fn find_strings(&self, prefix: &str) -> BTreeSet<String> {
        let manifest = read_newest(&self.client).await.unwrap().record.decode_manifest().unwrap();
        let (mut contents, mut strings) = (Vec::new(), BTreeSet::new());
        for path in list_paths(&self.store, "").await {
            if !path.starts_with("tables/") {
                contents.push(self.store.get(&path.into()).await.unwrap().bytes().await.unwrap().to_vec());
            } else if !manifest.runs.iter().flatten().any(|(name, _)| name.to_string() == path) {
                strings.insert(path);
            }
        }
        for run in &manifest.runs {
            let mut cursor = TableCursor::new(Arc::new(self.client.clone()) as Arc<dyn TableStore>, run, None, None);
            while let Some(block) = cursor.read_block().await.unwrap() {
                contents.extend(block.indexes.map(|index| block.rows.get_encoded_entry(index).to_vec()));
            }
        }
        for content in contents {
            let text = String::from_utf8_lossy(&content);
            let words = text.split(|character: char| !character.is_ascii_lowercase() && character != '-');
            strings.extend(words.filter_map(|word| Some(word[word.find(prefix)?..].to_owned())));
        }
        strings
    }
}
