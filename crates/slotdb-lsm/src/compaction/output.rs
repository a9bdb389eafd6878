//! Turns entries in ascending order into uploaded tables. One table is uploaded while the next is built.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::future::RemoteHandle;
use futures::task::SpawnExt;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use slotdb_format::block::RecordRef;
use slotdb_format::ids::CheckpointNumber;
use slotdb_format::time::Timestamp;

use super::summary::Sampler;
use super::{Spawner, Table, TableRun, TreeConfig, TreeHead};
use crate::KeyRef;
use crate::table::{CursorBlock, TableBuilder, TableCache, TableError, TableName, TableSummary};

/// What the parallel tasks of one flush or compaction share.
pub(super) struct JobContext {
    pub config: TreeConfig,
    pub cache: Arc<TableCache>,
    pub spawner: Spawner,
    pub table_ids: Arc<TableIds>,
    /// The generation of every new table.
    pub generation: CheckpointNumber,
    pub head: TreeHead,
}

/// Consecutive ids from a random start. [`TableCache::claim_table`] may change their high 64 bits.
pub(super) struct TableIds {
    pub first_id: u128,
    pub used_count: AtomicU64,
}

pub(super) struct RunOutput {
    context: Arc<JobContext>,
    written_at: Timestamp,
    builder: TableBuilder,
    sampler: Sampler,
    upload: Option<RemoteHandle<Result<(), TableError>>>,
    tables: TableRun,
}

impl JobContext {
    /// Dropping the result cancels `task`.
    pub fn spawn_task<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> RemoteHandle<T> {
        self.spawner.spawn_with_handle(task).expect("a spawner accepts tasks as long as it exists")
    }

    /// Runs up to `parallelism` of `tasks` at a time, and returns their results in the order of `tasks`.
    pub async fn run_tasks<T: Send + 'static>(
        &self,
        tasks: Vec<impl Future<Output = Result<T, TableError>> + Send + 'static>,
        parallelism: usize,
    ) -> Result<Vec<T>, TableError> {
        let start_task = |(index, task)| self.spawn_task(TryFutureExt::map_ok(task, move |result| (index, result)));
        let running = stream::iter(tasks.into_iter().enumerate()).map(start_task).buffer_unordered(parallelism);
        let mut results: Vec<(usize, T)> = running.boxed().try_collect().await?;
        results.sort_by_key(|(index, _)| *index);
        Ok(results.into_iter().map(|(_, result)| result).collect())
    }

    /// Whether a range tombstone deletes `record`, and with it every older record of `key`.
    #[inline]
    pub fn is_deleted(&self, key: KeyRef<'_>, record: RecordRef<'_>) -> bool {
        record.get_header().is_some_and(|header| self.head.tombstones.is_deleted(key, header.version))
    }
}

impl RunOutput {
    /// The caller omits the records for which [`JobContext::is_deleted`] holds.
    pub fn new(context: Arc<JobContext>, written_at: Timestamp) -> Self {
        let builder = TableBuilder::with_block_bytes(context.config.block_bytes);
        Self { context, written_at, builder, sampler: Sampler::new(), upload: None, tables: Vec::new() }
    }

    #[inline]
    pub fn append_entry(&mut self, key: KeyRef<'_>, record: RecordRef<'_>) {
        self.builder.append(key.0, key.1, record);
        self.sampler.observe_entry(key, record, self.builder.get_size_bytes());
    }

    pub fn append_block(&mut self, block: &CursorBlock) {
        let start_bytes = self.builder.get_size_bytes();
        self.builder.append_block(block);
        let (rows, block_bytes) = (&block.rows, self.builder.get_size_bytes().saturating_sub(start_bytes));
        for (entry_count, index) in (1..).zip(block.indexes.clone()) {
            let table_bytes = start_bytes + block_bytes * entry_count / block.indexes.len() as u64;
            let key = (rows.get_keyspace(index), rows.get_key(index));
            self.sampler.observe_entry(key, rows.get_record_ref(index), table_bytes);
        }
    }

    /// Makes the existing `table` the next one of the run.
    pub async fn adopt_table(&mut self, table: Table) -> Result<(), TableError> {
        self.finish_table().await?;
        self.tables.push(table);
        Ok(())
    }

    /// If so, the caller calls [`Self::finish_table`].
    #[inline]
    pub fn is_table_full(&self) -> bool {
        self.builder.get_size_bytes() >= self.context.config.table_bytes
    }

    pub async fn finish_table(&mut self) -> Result<(), TableError> {
        if self.builder.is_empty() {
            return Ok(());
        }
        let next_builder = TableBuilder::with_block_bytes(self.context.config.block_bytes);
        let (chunks, mut info) = std::mem::replace(&mut self.builder, next_builder).finish();
        info.summary = TableSummary {
            written_at: self.written_at,
            filtered_through: self.context.head.position,
            is_draining: false,
            samples: std::mem::replace(&mut self.sampler, Sampler::new()).finish(),
        };
        self.wait_for_upload().await?;
        let TableIds { first_id, used_count } = &*self.context.table_ids;
        let id = first_id.wrapping_add(used_count.fetch_add(1, Ordering::Relaxed).into());
        let name = TableName { generation: self.context.generation, id };
        let cache = self.context.cache.clone();
        let claimed_name = cache.claim_table(name, info.byte_count);
        let (name, kept) = (claimed_name.unwrap_or(name), claimed_name.map(|_| (info.clone(), chunks.clone())));
        let upload = cache.get_store().put(name, chunks).map_ok(move |()| {
            if let Some((info, chunks)) = kept {
                cache.keep_written_table(name, info, chunks);
            }
        });
        self.upload = Some(self.context.spawn_task(upload));
        self.tables.push((name, info));
        Ok(())
    }

    /// Every table is durable on return.
    pub async fn finish(mut self) -> Result<TableRun, TableError> {
        self.finish_table().await?;
        self.wait_for_upload().await?;
        Ok(self.tables)
    }

    async fn wait_for_upload(&mut self) -> Result<(), TableError> {
        match self.upload.take() {
            Some(upload) => upload.await,
            None => Ok(()),
        }
    }
}
