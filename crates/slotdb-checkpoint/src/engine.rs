//! Derives one checkpoint's tables from another's. It creates table objects and never deletes any.

use std::sync::Arc;

use slotdb_format::ids::{CheckpointNumber, Position};
use slotdb_format::log::{CommittedBatch, LogCursor, LogHead};
use slotdb_format::time::Timestamp;
use slotdb_lsm::compaction::{RowSource, RunWriter, Spawner, TableRun, TreeHead, TreeWriter, WrittenTree};
use slotdb_lsm::table::Manifest;
use slotdb_txn::{Catalog, Checkpoint, SealedLayer, State, collect_changes, collect_sweep_changes, collect_table_rows};

use crate::ports::StorageError;
use crate::record::{CheckpointRecord, EngineState, ValueLoss};

/// A long replay calls [`Engine::apply_batches`] with about this many bytes of entries, which bounds its memory.
pub const REPLAY_STEP_BYTES: usize = 128 << 20;

/// Dropping it cancels its compactions.
pub struct Engine {
    writer: TreeWriter,
}

pub(crate) struct WrittenState {
    pub state: EngineState,
    /// If set, the sweep has finished its part of the purges up to this position.
    pub swept_position: Option<Position>,
    /// A table may hold garbage from up to the erased time.
    pub has_due_garbage: bool,
}

impl Engine {
    pub fn new(writer: TreeWriter) -> Self {
        Self { writer }
    }

    /// The state of checkpoint `parent.number + 1`: `parent` with `changes`, which lead to `head` and `catalog`.
    /// A later change overrides an earlier one. All its tables are durable on return.
    pub async fn write_changes(
        &mut self,
        parent: &CheckpointRecord,
        changes: Vec<Box<dyn RowSource>>,
        head: LogHead,
        catalog: &Catalog,
    ) -> Result<EngineState, StorageError> {
        let head = create_tree_head(parent.number.next(), head, catalog, None);
        Ok(self.write_tree(parent, changes, Vec::new(), head).await?.state)
    }

    /// The unpublished successor of `parent` that has the entries of `batches`, which follow it. Its history is unchanged.
    pub async fn apply_batches(
        &mut self,
        parent: CheckpointRecord,
        batches: Vec<CommittedBatch>,
    ) -> Result<CheckpointRecord, StorageError> {
        let Some(head) = batches.last().map(CommittedBatch::get_head) else { return Ok(parent) };
        self.start_compactions(&parent)?;
        let (mut state, cursor) = (State::new(self.open_checkpoint(&parent)?), LogCursor { head, ..parent.cursor });
        batches.iter().for_each(|batch| state.apply_batch(&batch.batch));
        state.seal_layer(cursor);
        let engine = self.write_layers(&parent, &state.get_sealed_layers(), &batches, Vec::new(), None).await?.state;
        let (number, catalog) = (parent.number.next(), state.get_catalog().clone());
        Ok(CheckpointRecord { number, cursor, catalog, engine, ..parent })
    }

    /// Starts the compactions that `record` needs. A later checkpoint of this engine
    /// includes their results. An error is that of an earlier compaction, which has been started again.
    pub fn start_compactions(&mut self, record: &CheckpointRecord) -> Result<(), StorageError> {
        let erased_time = record.history.purge.get_erased_time();
        let head = create_tree_head(record.number, record.cursor.head, &record.catalog, erased_time);
        Ok(self.writer.start_compactions(&record.decode_manifest()?, record.engine.settled_below, head)?)
    }

    pub async fn wait_for_compactions(&mut self) {
        self.writer.wait_for_compactions().await;
    }

    /// The spawners of checkpoints and of compactions.
    pub fn get_spawners(&self) -> [Spawner; 2] {
        self.get_run_writer().get_spawners()
    }

    pub fn get_run_writer(&self) -> &RunWriter {
        self.writer.get_run_writer()
    }

    /// An engine for another chain of checkpoints. All its work yields to this one's checkpoints.
    pub(crate) fn fork(&self) -> Self {
        Self { writer: self.writer.fork() }
    }

    /// As [`Self::write_changes`], for the entries that `layers` have after `parent`. The rows of their tables and
    /// indexes come from `batches`, which follow `parent`, and from the runs that jobs have written for the rest, oldest first.
    pub(crate) async fn write_layers(
        &mut self,
        parent: &CheckpointRecord,
        layers: &[Arc<SealedLayer>],
        batches: &[CommittedBatch],
        flushed_runs: Vec<TableRun>,
        erased_time: Option<Timestamp>,
    ) -> Result<WrittenState, StorageError> {
        let base = self.open_checkpoint(parent)?;
        let mut changes = collect_changes(&base, layers).await?;
        changes.sources.extend(collect_table_rows(batches.iter().map(|batch| &*batch.batch)));
        let purge = parent.history.purge;
        let rewritten_position = if purge.is_collecting() { purge.position } else { purge.finished_position };
        if let Some(change) = base.mark_unhashed_purge(rewritten_position).await? {
            changes.sources.push(Box::new(vec![change]));
        }
        let (head, catalog) =
            layers.last().map_or((base.cursor.head, base.catalog), |last| (last.get_cursor().head, last.get_catalog()));
        let tree_head = create_tree_head(parent.number.next(), head, &catalog, erased_time);
        let mut written = self.write_tree(parent, changes.sources, flushed_runs, tree_head).await?;
        written.state.next_due_at = changes.is_sweep_pending.then_some(head.time).or(written.state.next_due_at);
        written.state.has_hashed_keys |= changes.has_hashed_keys;
        if written.state.value_loss == ValueLoss::None
            && batches.iter().any(|batch| batch.batch.entries.has_lost_values())
        {
            written.state.value_loss = ValueLoss::Marked;
        }
        Ok(WrittenState { swept_position: changes.swept_position, ..written })
    }

    /// The unpublished state of `record` after a whole sweep, in one run without garbage. Its number stays.
    /// The keys up to `hashed_position` are hashed, also if the request for that is in a later entry.
    pub(crate) async fn erase_garbage(
        mut self,
        mut record: CheckpointRecord,
        hashed_position: Position,
    ) -> Result<CheckpointRecord, StorageError> {
        let (head, catalog) = (record.cursor.head, record.catalog.clone());
        loop {
            let changes = collect_sweep_changes(&self.open_checkpoint(&record)?, hashed_position).await?;
            record.engine = self.write_changes(&record, changes.sources, head, &catalog).await?;
            record.engine.has_hashed_keys |= changes.has_hashed_keys;
            if !changes.is_sweep_pending {
                break;
            }
        }
        let head = create_tree_head(record.number, head, &catalog, None);
        let manifest = self.writer.merge_all_runs(record.decode_manifest()?, head).await?;
        Ok(CheckpointRecord { engine: create_state(&record, &manifest, record.engine.settled_below, None), ..record })
    }

    pub(crate) fn open_checkpoint(&self, record: &CheckpointRecord) -> Result<Checkpoint, StorageError> {
        Ok(record.to_checkpoint(record.open_reader(self.writer.get_cache())?))
    }

    async fn write_tree(
        &mut self,
        parent: &CheckpointRecord,
        changes: Vec<Box<dyn RowSource>>,
        flushed_runs: Vec<TableRun>,
        head: TreeHead,
    ) -> Result<WrittenState, StorageError> {
        let WrittenTree { manifest, settled_below, compaction_due_at, has_due_garbage } = self
            .writer
            .write_tree(parent.decode_manifest()?, parent.engine.settled_below, changes, flushed_runs, head)
            .await?;
        let state = create_state(parent, &manifest, settled_below, compaction_due_at);
        Ok(WrittenState { state, swept_position: None, has_due_garbage })
    }
}

fn create_state(
    parent: &CheckpointRecord,
    manifest: &Manifest,
    settled_below: CheckpointNumber,
    next_due_at: Option<Timestamp>,
) -> EngineState {
    let tables = manifest.runs.iter().flatten().map(|(name, _)| *name).collect();
    EngineState {
        tables,
        settled_below,
        metadata: manifest.encode(),
        next_due_at,
        has_hashed_keys: parent.engine.has_hashed_keys,
        value_loss: parent.engine.value_loss,
        last_marker_time: parent.engine.last_marker_time,
    }
}

pub(crate) fn create_tree_head(
    number: CheckpointNumber,
    head: LogHead,
    catalog: &Catalog,
    erased_time: Option<Timestamp>,
) -> TreeHead {
    let tombstones = catalog.get_range_tombstones().clone();
    TreeHead { number, position: head.position, time: head.time, tombstones, erased_time }
}
