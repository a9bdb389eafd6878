//! One private SlateDB instance, started from a checkpoint and producing consecutive successors.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};
use parking_lot::Mutex;
use slatedb::admin::Admin;
use slatedb::config::{
    CloseOptions, CompactionWorkerOptions, CompactorOptions, CompressionCodec, FlushOptions, FlushType,
    GarbageCollectorDirectoryOptions, GarbageCollectorOptions, SizeTieredCompactionSchedulerOptions,
};
use slatedb::manifest::SsTableView;
use slatedb::{Db, Settings, SstBlockSize, VersionedManifest, WriteBatch};
use slatedb_common::clock::SystemClock;
use slotdb_checkpoint::{EngineState, StorageError, TableName};
use slotdb_format::block::Record;
use slotdb_format::codec::encode_value;
use slotdb_format::ids::CheckpointNumber;
use slotdb_format::log::StateKey;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use ulid::Ulid;

use super::adapter::{EngineStore, ROOT_PATH, TableStorage};
use super::clock::SessionClock;
use super::encoding::{append_record, encode_key};
use super::filter::KeyFilterPolicy;
use super::layout::{Layout, TableDescriptor};
use super::to_engine_error;
use crate::ObjectClient;

/// A large checkpoint becomes several tables of about this size, which are built and uploaded in parallel.
const FLUSH_TABLE_BYTES: usize = 48 << 20;
const COMPACTED_TABLE_BYTES: usize = 48 << 20;
const WRITE_BATCH_BYTES: usize = 1 << 20;
/// The keyspace and a typical record header.
const CHANGE_FRAMING_BYTES: usize = 16;
const MAX_BUILT_BATCHES: usize = 4;
/// Closing waits for no request, only for CPU time.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(20);
/// Polling reads only process memory.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

type Change = (StateKey, Option<Record>);

pub struct Session {
    database: Db,
    admin: Admin,
    store: Arc<EngineStore>,
    tables: Arc<SessionTables>,
    clock: Arc<SessionClock>,
    /// For each unfinished compaction, the lowest generation that its output can have.
    compaction_generations: Mutex<HashMap<Ulid, CheckpointNumber>>,
}

impl Session {
    /// `generation` is the number of the first checkpoint that the session will produce.
    pub async fn open(
        client: ObjectClient,
        layout: Layout,
        generation: CheckpointNumber,
    ) -> Result<Self, StorageError> {
        let known = layout.runs.iter().flatten().map(|table| (table.name.id, (table.name, table.byte_count))).collect();
        let tables = Arc::new(SessionTables {
            client,
            generation: Mutex::new(generation),
            known: Mutex::new(known),
            closing: CancellationToken::new(),
        });
        let store = Arc::new(EngineStore::new(tables.clone()));
        if layout.manifest_id != 0 {
            store.put(&get_manifest_path(layout.manifest_id), layout.manifest.into()).await.map_err(to_engine_error)?;
        }
        let clock = Arc::new(SessionClock::new(layout.clock_ms));
        let builder = Db::builder(ROOT_PATH, store.clone())
            .with_settings(create_settings())
            .with_system_clock(clock.clone())
            .with_db_cache_disabled()
            .with_sst_block_size(SstBlockSize::Block16Kib)
            .with_filter_policies(vec![Arc::new(KeyFilterPolicy)]);
        let database = builder.build().await.map_err(to_engine_error)?;
        let admin = Admin::builder(ROOT_PATH, store.clone()).build();
        Ok(Self { database, admin, store, tables, clock, compaction_generations: Mutex::default() })
    }

    pub async fn write_changes(&self, changes: Vec<Change>) -> Result<EngineState, StorageError> {
        let mut changes = changes.into_iter();
        let chunks = std::iter::from_fn(move || take_chunk(&mut changes));
        // Rows are scattered in memory, so several threads copy them while SlateDB's one writer inserts.
        let start_build = |chunk| AbortOnDropHandle::new(tokio::spawn(async move { build_batch(chunk) }));
        let mut batches = stream::iter(chunks).map(start_build).buffered(MAX_BUILT_BATCHES).boxed();
        let mut last_sequence = 0;
        while let Some(batch) = batches.next().await {
            let written = self.database.write(batch.map_err(to_engine_error)?).await;
            last_sequence = written.map_err(to_engine_error)?.seqnum();
        }
        self.flush_writes().await?;
        self.capture_state(last_sequence).await
    }

    /// Discards unpublished work.
    pub async fn close(&self) {
        // SlateDB logs an error if a flush ends while it closes, so flushes end first, without their uploads.
        self.tables.closing.cancel();
        let _ = tokio::time::timeout(CLOSE_TIMEOUT, self.flush_writes()).await;
        let close = self.database.close_with_options(CloseOptions { flush_type: None });
        if !matches!(tokio::time::timeout(CLOSE_TIMEOUT, close).await, Ok(Ok(()))) {
            tracing::debug!("the storage engine did not close in order");
        }
    }

    async fn flush_writes(&self) -> Result<(), StorageError> {
        self.database
            .flush_with_options(FlushOptions { flush_type: FlushType::MemTable })
            .await
            .map_err(to_engine_error)
    }

    /// The order matters. A compaction that is not yet listed as active uploads under the next
    /// generation, and one that is no longer listed has its output in the manifest or has failed.
    async fn capture_state(&self, last_sequence: u64) -> Result<EngineState, StorageError> {
        let number = self.tables.advance_generation();
        let compactions = self.admin.read_compactions(None).await.map_err(to_engine_error)?;
        let manifest = self.admin.read_manifest(None).await.map_err(to_engine_error)?;
        let manifest = manifest.filter(|manifest| manifest.last_l0_seq() >= last_sequence);
        let manifest = manifest.ok_or_else(|| to_engine_error(format!("write {last_sequence} was not flushed")))?;
        let manifest_object = self.store.get(&get_manifest_path(manifest.id())).await.map_err(to_engine_error)?;
        let layout = Layout {
            runs: self.describe_runs(&manifest)?,
            manifest_id: manifest.id(),
            manifest: manifest_object.bytes().await.map_err(to_engine_error)?,
            clock_ms: self.clock.now().timestamp_millis(),
        };

        let mut generations = self.compaction_generations.lock();
        let compactions = compactions.iter().flat_map(|compactions| compactions.recent_compactions());
        let active_ids = compactions.filter(|compaction| compaction.active()).map(|compaction| compaction.id());
        *generations = active_ids.map(|id| (id, generations.get(&id).copied().unwrap_or(number))).collect();
        let settled_below = generations.values().copied().min().unwrap_or(number.next());

        let tables: Vec<TableName> = layout.runs.iter().flatten().map(|table| table.name).collect();
        let live_tables: HashSet<_> = tables.iter().collect();
        self.tables.known.lock().retain(|_, (name, _)| name.generation >= settled_below || live_tables.contains(name));
        Ok(EngineState { tables, settled_below, metadata: encode_value(&layout).into() })
    }

    fn describe_runs(&self, manifest: &VersionedManifest) -> Result<Vec<Vec<TableDescriptor>>, StorageError> {
        let mut runs: Vec<Vec<TableDescriptor>> = Vec::new();
        for view in manifest.l0() {
            // The tables of one checkpoint do not overlap, so a reader treats them as one run.
            let table = self.describe_table(view)?;
            match runs.last_mut() {
                Some(run) if table.last_key < run[0].first_key => run.insert(0, table),
                _ => runs.push(vec![table]),
            }
        }
        for run in manifest.compacted() {
            runs.push(run.sst_views().iter().map(|view| self.describe_table(view)).collect::<Result<_, _>>()?);
        }
        Ok(runs)
    }

    fn describe_table(&self, view: &SsTableView) -> Result<TableDescriptor, StorageError> {
        let (name, byte_count) = self.tables.find_table(view.sst.id.value().into())?;
        let info = &view.sst.info;
        let (Some(first_key), Some(last_key), None) =
            (info.first_entry.clone(), info.last_entry.clone(), view.visible_range())
        else {
            return Err(to_engine_error(format!("table {name} is empty or only partly visible")));
        };
        let filter_range = info.filter_offset..info.filter_offset + info.filter_len;
        Ok(TableDescriptor { name, byte_count, filter_range, first_key, last_key })
    }
}

/// The next changes, up to the one that takes their size past `WRITE_BATCH_BYTES`.
fn take_chunk(changes: &mut impl Iterator<Item = Change>) -> Option<Vec<Change>> {
    let (mut chunk, mut byte_count) = (Vec::new(), 0);
    while byte_count < WRITE_BATCH_BYTES
        && let Some((key, record)) = changes.next()
    {
        byte_count += CHANGE_FRAMING_BYTES + key.key.len();
        byte_count += record.as_ref().map_or(0, |record| record.value.get_value_bytes());
        chunk.push((key, record));
    }
    (!chunk.is_empty()).then_some(chunk)
}

/// The keys and values of a batch share one allocation.
fn build_batch(changes: Vec<Change>) -> WriteBatch {
    let mut buffer = Vec::with_capacity(WRITE_BATCH_BYTES + 4096);
    let mut offsets = Vec::with_capacity(changes.len());
    for (key, record) in &changes {
        let key_start = buffer.len();
        buffer.extend_from_slice(&encode_key(key.keyspace, &key.key));
        let value_start = buffer.len();
        if let Some(record) = record {
            buffer = append_record(record, buffer);
        }
        offsets.push((key_start..value_start, value_start..buffer.len()));
    }
    let buffer = Bytes::from(buffer);
    let mut batch = WriteBatch::new();
    for (key, value) in offsets {
        match value.is_empty() {
            true => batch.delete(&buffer[key]),
            false => batch.put_bytes(buffer.slice(key), buffer.slice(value)),
        }
    }
    batch
}

fn create_settings() -> Settings {
    let scheduler = SizeTieredCompactionSchedulerOptions {
        min_compaction_sources: 5,
        max_compaction_sources: 16,
        ..Default::default()
    };
    let worker = CompactionWorkerOptions {
        compactions_poll_interval: POLL_INTERVAL,
        max_sst_size: COMPACTED_TABLE_BYTES,
        max_fetch_tasks: 2,
        max_subcompactions: 2,
        min_filter_keys: 0,
        compression_codec: Some(CompressionCodec::Lz4),
        ..Default::default()
    };
    let compactor = CompactorOptions {
        poll_interval: POLL_INTERVAL,
        commit_compacted_interval: POLL_INTERVAL,
        checkpoint_lifetime: Duration::from_secs(1),
        scheduler_options: scheduler.into(),
        worker: Some(worker),
        ..Default::default()
    };
    // SlateDB's collector only frees the old manifests in memory.
    let metadata_options = Some(GarbageCollectorDirectoryOptions {
        interval: Some(Duration::from_secs(5)),
        min_age: Duration::from_secs(10),
        dry_run: false,
    });
    let collector = GarbageCollectorOptions {
        manifest_options: metadata_options,
        compactions_options: metadata_options,
        wal_options: None,
        wal_fence_options: None,
        compacted_options: None,
        detach_options: None,
        ..Default::default()
    };
    Settings {
        wal_enabled: false,
        manifest_poll_interval: POLL_INTERVAL,
        min_filter_keys: 0,
        l0_sst_size_bytes: FLUSH_TABLE_BYTES,
        l0_max_ssts: 48,
        l0_max_ssts_per_key: 24,
        max_unflushed_bytes: 5 * FLUSH_TABLE_BYTES,
        compression_codec: Some(CompressionCodec::Lz4),
        compactor_options: Some(compactor),
        garbage_collector_options: Some(collector),
        ..Default::default()
    }
}

fn get_manifest_path(manifest_id: u64) -> Path {
    format!("{ROOT_PATH}/manifest/{manifest_id:020}.manifest").into()
}

/// Maps SlateDB's table ids to objects in the bucket.
struct SessionTables {
    client: ObjectClient,
    /// The first checkpoint whose manifest has not been captured.
    generation: Mutex<CheckpointNumber>,
    known: Mutex<HashMap<u128, (TableName, u64)>>,
    /// Once cancelled, nothing of the session is published. Uploads are skipped, and compactions wait to be stopped.
    closing: CancellationToken,
}

impl SessionTables {
    /// Returns the generation that has ended.
    fn advance_generation(&self) -> CheckpointNumber {
        let mut generation = self.generation.lock();
        let next = generation.next();
        std::mem::replace(&mut generation, next)
    }

    fn find_table(&self, table_id: u128) -> Result<(TableName, u64), StorageError> {
        let table = self.known.lock().get(&table_id).copied();
        table.ok_or_else(|| StorageError::Missing { path: format!("of table {table_id:032x}") })
    }
}

#[async_trait]
impl TableStorage for SessionTables {
    fn get_byte_count(&self, table_id: u128) -> Result<u64, StorageError> {
        Ok(self.find_table(table_id)?.1)
    }

    async fn read_range(&self, table_id: u128, range: Range<u64>) -> Result<Bytes, StorageError> {
        if self.closing.is_cancelled() {
            return std::future::pending().await;
        }
        super::cache::read_table(&self.client, self.find_table(table_id)?.0, range).await
    }

    async fn write_table(&self, table_id: u128, payload: PutPayload) -> Result<(), StorageError> {
        let name = TableName { generation: *self.generation.lock(), id: table_id };
        let (path, byte_count) = (name.to_string(), payload.content_length() as u64);
        self.closing.run_until_cancelled(self.client.overwrite_object(&path, payload)).await.transpose()?;
        self.known.lock().insert(table_id, (name, byte_count));
        Ok(())
    }
}
