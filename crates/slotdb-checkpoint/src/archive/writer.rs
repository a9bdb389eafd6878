//! Writes batches to archive objects, and combines the roots so that their number grows only with the logarithm of the log.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::task::SpawnExt;
use futures::{StreamExt, TryStreamExt, stream};
use slotdb_format::ids::Position;
use slotdb_format::log::{CommittedBatch, LogHead};
use slotdb_lsm::compaction::Spawner;
use slotdb_lsm::{JobMemory, ReservationKind};

use super::reader::ArchiveReader;
use super::scan::{ArchiveScan, BatchFilter};
use super::section::{encode_block, encode_spans};
use super::span::{Archive, ArchiveName, Root, Span, SpanKind, to_keyspace_list};
use crate::ports::{ArchiveStore, StorageError};

/// Uploads share the link, and each has a timeout by its own size.
const MAX_CONCURRENT_UPLOADS: usize = 4;

/// Sizes are those of entries before compression.
#[derive(Clone, Copy, Debug)]
pub struct ArchiveConfig {
    /// A block ends with the batch that takes it to this size. It is the unit of reading and of the index.
    pub block_bytes: u64,
    /// An object ends with the batch that takes it to this size.
    pub object_bytes: u64,
    /// This many roots of one level become one. Objects of which as many fit in `object_bytes` are merged. At least 2.
    pub group_width: usize,
}

impl Default for ArchiveConfig {
    fn default() -> Self {
        Self { block_bytes: 256 << 10, object_bytes: 32 << 20, group_width: 16 }
    }
}

/// It creates objects and never deletes any. Clones share the sequence of ids.
#[derive(Clone)]
pub struct ArchiveWriter {
    config: ArchiveConfig,
    store: Arc<dyn ArchiveStore>,
    spawner: Spawner,
    job_memory: Arc<JobMemory>,
    first_id: u128,
    used_id_count: Arc<AtomicU64>,
}

impl ArchiveWriter {
    /// `first_id` is random. Objects are compressed on `spawner`.
    pub fn new(config: ArchiveConfig, store: Arc<dyn ArchiveStore>, spawner: Spawner, first_id: u128) -> Self {
        Self { config, store, spawner, job_memory: Arc::default(), first_id, used_id_count: Arc::default() }
    }

    /// Each object of [`Self::write_batches`] then waits for a reservation from `job_memory`.
    pub(crate) fn with_job_memory(self, job_memory: Arc<JobMemory>) -> Self {
        Self { job_memory, ..self }
    }

    /// Writes `batches`, which follow `start`. The objects of the returned spans are durable.
    pub async fn write_batches(&self, start: LogHead, batches: &[CommittedBatch]) -> Result<Vec<Span>, StorageError> {
        let objects = split_batches(start, batches, self.config.object_bytes);
        let objects = Vec::from_iter(objects.map(|(start, batches)| (start, batches.to_vec())));
        let tasks = objects.into_iter().map(|(start, batches)| {
            let writer = self.clone();
            let task = async move {
                let byte_count = batches.iter().map(|batch| batch.get_byte_count() as u64).sum();
                let memory = writer.job_memory.clone();
                let _reservation = memory.reserve_bytes(ReservationKind::Output, start.position, byte_count).await;
                writer.write_object(start, &batches).await
            };
            self.spawner.spawn_with_handle(task).expect("a spawner accepts tasks as long as it exists")
        });
        stream::iter(tasks).buffered(MAX_CONCURRENT_UPLOADS).try_collect().await
    }

    /// Combines the roots of `archive` that lie within `positions`. No merged object continues past one of `boundaries`,
    /// which are in ascending order. Returns the objects that a merge has replaced.
    pub async fn combine_roots(
        &self,
        archive: &mut Archive,
        positions: Range<Position>,
        boundaries: &[Position],
    ) -> Result<Vec<ArchiveName>, StorageError> {
        let is_group = |roots: &[Root]| {
            let is_continued =
                |[left, right]: &[Root; 2]| left.level == right.level && left.span.end == right.span.start;
            roots.array_windows().all(is_continued)
                && roots[0].span.start.position >= positions.start
                && roots[roots.len() - 1].span.end.position <= positions.end
        };
        let max_merged_bytes = self.config.object_bytes / self.config.group_width as u64;
        let is_small = |span: &Span| span.kind != SpanKind::Group && span.log_bytes <= max_merged_bytes;
        let mut replaced_names = Vec::new();
        while let Some(index) = archive.roots.windows(self.config.group_width).position(is_group) {
            let indexes = index..index + self.config.group_width;
            let spans: Vec<Span> = archive.roots[indexes.clone()].iter().map(|root| root.span.clone()).collect();
            let mut children = Vec::new();
            for run in spans.chunk_by(|left, right| {
                is_small(left) && is_small(right) && boundaries.binary_search(&left.end.position).is_err()
            }) {
                // An object that cannot be read must not stop checkpoints, so it stays as it is.
                if run.len() > 1
                    && let Ok(batches) = self.read_batches(run, run[0].start.position).await
                {
                    children.push(self.write_object(run[0].start, &batches).await?);
                    replaced_names.extend(run.iter().map(|span| span.name));
                } else {
                    children.extend_from_slice(run);
                }
            }
            let span = if children.len() == 1 { children.remove(0) } else { self.write_group(&children).await? };
            let level = archive.roots[index].level + 1;
            archive.roots.splice(indexes, [Root { level, span }]);
        }
        Ok(replaced_names)
    }

    /// A copy of the entries after `start` in the data object that `start` lies in. `None` if it lies between two.
    pub(crate) async fn copy_object_after(
        &self,
        archive: &Archive,
        start: LogHead,
    ) -> Result<Option<Span>, StorageError> {
        let span = self.create_reader().find_object(archive, start.position).await?;
        let Some(span) = span.filter(|span| span.start.position < start.position) else { return Ok(None) };
        let mut batches = self.read_batches(&[span], start.position).await?;
        batches[0] = batches[0].copy_after(start.position);
        self.write_object(start, &batches).await.map(Some)
    }

    pub(crate) fn create_reader(&self) -> ArchiveReader {
        ArchiveReader::new(self.store.clone())
    }

    pub(crate) fn get_store(&self) -> &Arc<dyn ArchiveStore> {
        &self.store
    }

    pub(crate) fn allocate_id(&self) -> u128 {
        self.first_id.wrapping_add(self.used_id_count.fetch_add(1, Ordering::Relaxed).into())
    }

    async fn read_batches(&self, spans: &[Span], after: Position) -> Result<Vec<CommittedBatch>, StorageError> {
        let mut scan = ArchiveScan::new(self.create_reader(), spans, after, BatchFilter::default());
        let mut batches = Vec::new();
        while let Some((_, batch)) = scan.read_batch().await? {
            batches.push(batch);
        }
        Ok(batches)
    }

    /// An object of one block has no list of blocks.
    async fn write_object(&self, start: LogHead, batches: &[CommittedBatch]) -> Result<Span, StorageError> {
        let name = ArchiveName { position: start.position, id: self.allocate_id() };
        let (mut sections, mut blocks, mut offset) = (Vec::new(), Vec::new(), 0);
        for (start, batches) in split_batches(start, batches, self.config.block_bytes) {
            let bytes = encode_block(batches);
            let (stored_bytes, mut keyspaces) = (bytes.len() as u64, Vec::new());
            for location in batches.iter().flat_map(|batch| batch.batch.entries.get_effect_locations()) {
                if let Err(index) = keyspaces.binary_search(&location.keyspace) {
                    keyspaces.insert(index, location.keyspace);
                }
            }
            blocks.push(Span {
                start,
                end: batches[batches.len() - 1].get_head(),
                log_bytes: batches.iter().map(|batch| batch.get_byte_count() as u64).sum(),
                stored_bytes,
                keyspaces: to_keyspace_list(keyspaces),
                kind: SpanKind::Block,
                name,
                section: offset..offset + stored_bytes,
            });
            offset += stored_bytes;
            sections.push(bytes);
        }
        let span = if blocks.len() == 1 {
            blocks.remove(0)
        } else {
            let list = encode_spans(&blocks);
            let section = offset..offset + list.len() as u64;
            sections.push(list);
            Span::from_children(&blocks, SpanKind::Object, name, section)
        };
        self.store.write_object(name.to_string(), sections).await?;
        Ok(span)
    }

    /// A group holds no entry, and is needed until its last position is given up.
    async fn write_group(&self, children: &[Span]) -> Result<Span, StorageError> {
        let position = Position(children[children.len() - 1].end.position.0 - 1);
        let (name, list) = (ArchiveName { position, id: self.allocate_id() }, encode_spans(children));
        let span = Span::from_children(children, SpanKind::Group, name, 0..list.len() as u64);
        self.store.write_object(name.to_string(), vec![list]).await?;
        Ok(span)
    }
}

/// Runs of `batches` that each end with the batch that takes them to `run_bytes`, with the head before each.
fn split_batches(
    mut start: LogHead,
    mut batches: &[CommittedBatch],
    run_bytes: u64,
) -> impl Iterator<Item = (LogHead, &[CommittedBatch])> {
    std::iter::from_fn(move || {
        let mut byte_count = 0;
        let last_index = batches.iter().position(|batch| {
            byte_count += batch.get_byte_count() as u64;
            byte_count >= run_bytes
        });
        let run;
        (run, batches) = batches.split_at(last_index.map_or(batches.len(), |index| index + 1));
        Some((std::mem::replace(&mut start, run.last()?.get_head()), run))
    })
}
