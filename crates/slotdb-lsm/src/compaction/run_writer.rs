//! The work that needs no manifest, so that any node can do it: flushing rows, and one merge of a compaction.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use slotdb_format::ids::{CheckpointNumber, Position};
use slotdb_format::log::{CommittedBatch, Entries};
use slotdb_format::planted_bugs::{PlantedBug, is_planted};

use super::flush::flush_rows;
use super::merge::Merge;
use super::output::{JobContext, TableIds};
use super::{RowSource, Spawner, TableRun, TreeConfig, TreeHead};
use crate::table::{Manifest, TableCache, TableError};
use crate::{JobMemory, Reservation, ReservationKind};

/// A row's location and hash slot in a layer, and the reference that is sorted.
const FLUSH_BYTES_PER_ROW: usize = 64;

/// Creates tables and never deletes any. Clones share the sequence of ids.
#[derive(Clone)]
pub struct RunWriter {
    pub(super) config: TreeConfig,
    pub(super) cache: Arc<TableCache>,
    pub(super) flush_spawner: Spawner,
    pub(super) compaction_spawner: Spawner,
    table_ids: Arc<TableIds>,
}

/// One key range of a compaction. Each execution writes tables under new names, so a repeat leaves only garbage.
#[derive(Clone, Serialize, Deserialize)]
pub struct MergeJob {
    pub(super) merge: Merge,
    pub(super) generation: CheckpointNumber,
    pub(super) head: TreeHead,
}

/// Has some node run [`RunWriter::execute_merge`].
pub trait MergeDispatcher: Send + Sync {
    /// The number of nodes that take jobs, including this one.
    fn get_node_count(&self) -> usize;

    /// Dropping the future cancels the job.
    fn dispatch_merge(self: Arc<Self>, job: MergeJob) -> BoxFuture<'static, Result<TableRun, TableError>>;
}

impl RunWriter {
    /// `first_table_id` is random.
    pub fn new(
        config: TreeConfig,
        cache: Arc<TableCache>,
        [flush_spawner, compaction_spawner]: [Spawner; 2],
        first_table_id: u128,
    ) -> Self {
        let table_ids = Arc::new(TableIds { first_id: first_table_id, used_count: AtomicU64::new(0) });
        Self { config, cache, flush_spawner, compaction_spawner, table_ids }
    }

    pub fn get_config(&self) -> &TreeConfig {
        &self.config
    }

    pub fn get_job_memory(&self) -> &Arc<JobMemory> {
        &self.cache.job_memory
    }

    /// Reserves what a flush of `batches` holds until it ends: the copies of those with references, with their values inline,
    /// and the index of their rows. Its tables have their own reservations.
    pub fn reserve_flush(&self, batches: &[CommittedBatch]) -> impl Future<Output = Reservation> + use<> {
        let count_bytes = |entries: &Entries| {
            let copied_bytes = entries.get_memory_bytes() + entries.get_referenced_bytes();
            usize::from(entries.has_references()) * copied_bytes
                + entries.get_effect_locations().len() * FLUSH_BYTES_PER_ROW
        };
        let byte_count: usize = batches.iter().map(|committed| count_bytes(&committed.batch.entries)).sum();
        let position = batches.first().map_or(Position(0), |first| first.batch.first_position);
        self.cache.job_memory.clone().reserve_bytes(ReservationKind::Flush, position, byte_count as u64)
    }

    /// The spawners of flushes and of compactions.
    pub fn get_spawners(&self) -> [Spawner; 2] {
        [self.flush_spawner.clone(), self.compaction_spawner.clone()]
    }

    /// A run of generation `head.number` with `rows`, which lead to `head`. It keeps every removal, so it may lie above
    /// any runs of the positions before `rows`. All tables are durable on return.
    pub async fn write_run(&self, rows: Vec<Box<dyn RowSource>>, head: TreeHead) -> Result<TableRun, TableError> {
        let parent =
            is_planted(PlantedBug::FlushJobDropsRemovals).then(|| self.cache.open_reader(&Manifest::default()));
        flush_rows(self.create_context(&self.flush_spawner, head.number, head), rows, parent).await
    }

    /// All tables are durable on return.
    pub async fn execute_merge(&self, job: MergeJob) -> Result<TableRun, TableError> {
        let context = self.create_context(&self.compaction_spawner, job.generation, job.head);
        context.spawn_task(job.merge.execute(context.clone())).await
    }

    pub(super) fn create_context(
        &self,
        spawner: &Spawner,
        generation: CheckpointNumber,
        head: TreeHead,
    ) -> Arc<JobContext> {
        let (cache, spawner, table_ids) = (self.cache.clone(), spawner.clone(), self.table_ids.clone());
        Arc::new(JobContext { config: self.config, cache, spawner, table_ids, generation, head })
    }
}
