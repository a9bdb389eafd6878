//! Writes changes as one run. A row's bytes are copied once, into its table.
//!
//! Split keys from a sample divide the rows into partitions of about one table. Parallel tasks first
//! distribute references to the rows, and then each sorts one partition and builds its table.

use std::sync::Arc;

use slotdb_format::block::RecordRef;
use slotdb_format::ids::KeyspaceId;
use slotdb_format::key_prefix::KeyPrefix;
use slotdb_format::log::StateKey;

use super::TableRun;
use super::output::{JobContext, RunOutput};
use super::rows::{RowSource, get_value};
use crate::table::{TableError, TableReader};
use crate::{BaseReader, KeyRef, ReservationKind};

/// Tables that are being built or uploaded, if the node has the memory.
const PARALLELISM: usize = 16;
/// The sorted references, the hashes, and the construction of the filter.
const BUILDER_BYTES_PER_ROW: usize = 48;
/// A partition's size then has a standard deviation of 4%.
const SAMPLES_PER_PARTITION: u64 = 512;
/// A [`KeyPrefix`] holds this many bytes of its key.
const PREFIX_KEY_BYTES: usize = size_of::<KeyPrefix>() - 1;
/// The rows whose cache misses overlap before they are copied.
const PREFETCH_ROWS: usize = 32;

type Sources = Arc<Vec<Box<dyn RowSource>>>;

/// Sorts by key, as far as `prefix` tells, and then from the oldest write to the newest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RowReference {
    keyspace: KeyspaceId,
    prefix: KeyPrefix,
    source_index: u32,
    row_index: u32,
}

/// The writes of a later element of `sources` override those of an earlier one. If there is a `parent`, the run
/// will lie directly above its runs. Without one, every removal is kept.
pub(super) async fn flush_rows(
    context: Arc<JobContext>,
    sources: Vec<Box<dyn RowSource>>,
    parent: Option<Arc<TableReader>>,
) -> Result<TableRun, TableError> {
    // The margin lets a partition that is larger than estimated fit in one table.
    let split_keys = Arc::new(find_split_keys(&sources, context.config.table_bytes / 8 * 7));
    let (sources, partition_count) = (Arc::new(sources), split_keys.len() + 1);

    let chunk_length = sources.len().div_ceil(partition_count).max(1);
    let distribute_chunk = |first_index: usize| {
        let (sources, split_keys) = (sources.clone(), split_keys.clone());
        async move { Ok(distribute_rows(&sources, first_index, chunk_length, &split_keys)) }
    };
    let tasks = (0..sources.len()).step_by(chunk_length).map(distribute_chunk).collect();
    let mut chunks = context.run_tasks(tasks, PARALLELISM).await?;

    let source_bytes = sources.iter().map(|source| source.get_byte_count()).sum::<usize>() / partition_count;
    let start_partition = |index: usize| {
        let parts: Vec<_> = chunks.iter_mut().map(|partitions| std::mem::take(&mut partitions[index])).collect();
        let byte_count = source_bytes + parts.iter().map(Vec::len).sum::<usize>() * BUILDER_BYTES_PER_ROW;
        let memory = context.cache.job_memory.clone();
        let reserve = memory.reserve_bytes(ReservationKind::Output, context.head.position, byte_count as u64);
        let write = write_partition(context.clone(), sources.clone(), parts, parent.clone());
        async move {
            let _reservation = reserve.await;
            write.await
        }
    };
    let tasks = (0..partition_count).map(start_partition).collect();
    Ok(context.run_tasks(tasks, PARALLELISM).await?.concat())
}

/// Ascending keys that divide the rows into equal parts of at most about `partition_bytes`.
fn find_split_keys(sources: &[Box<dyn RowSource>], partition_bytes: u64) -> Vec<(KeyPrefix, StateKey)> {
    let total_bytes: u64 = sources.iter().map(|source| source.get_byte_count() as u64).sum();
    let partition_count = total_bytes.div_ceil(partition_bytes);
    if partition_count <= 1 {
        return Vec::new();
    }
    // A source is sampled in proportion to its bytes, and a sample counts in proportion to its size in the source.
    let mut samples: Vec<(KeyRef<'_>, f64)> = Vec::new();
    for source in sources.iter().filter(|source| source.get_row_count() > 0) {
        let (row_count, byte_count) = (source.get_row_count(), source.get_byte_count() as u64);
        let sample_count = ((byte_count * SAMPLES_PER_PARTITION).div_ceil(partition_bytes) as usize).min(row_count);
        let first_index = samples.len();
        samples.extend((0..sample_count).map(|sample_index| {
            // Golden-ratio steps do not resonate with rows that repeat a pattern of keyspaces.
            let fraction = ((first_index + sample_index) as f64 * std::f64::consts::GOLDEN_RATIO).fract();
            let index = (fraction * row_count as f64) as usize;
            let key = source.get_key(index);
            (
                key,
                (1 + key.1.len() + get_value(source.get_record(index)).len()) as f64 * row_count as f64
                    / sample_count as f64,
            )
        }));
    }
    samples.sort_unstable_by_key(|(key, _)| *key);
    let partition_weight = samples.iter().map(|(_, weight)| weight).sum::<f64>() / partition_count as f64;
    let (mut split_keys, mut preceding_weight) = (Vec::new(), 0.0);
    for ((keyspace, key), weight) in samples {
        if preceding_weight >= (split_keys.len() + 1) as f64 * partition_weight {
            split_keys.push((KeyPrefix::new(key), StateKey { keyspace, key: key.to_vec().into() }));
        }
        preceding_weight += weight;
    }
    split_keys.dedup();
    split_keys
}

/// For each partition, its rows in the `source_count` sources from `first_index` on.
fn distribute_rows(
    sources: &[Box<dyn RowSource>],
    first_index: usize,
    source_count: usize,
    split_keys: &[(KeyPrefix, StateKey)],
) -> Vec<Vec<RowReference>> {
    let mut partitions = vec![Vec::new(); split_keys.len() + 1];
    for (source_index, source) in (0..).zip(sources).skip(first_index).take(source_count) {
        for row_index in 0..source.get_row_count() {
            let (keyspace, key) = source.get_key(row_index);
            let prefix = KeyPrefix::new(key);
            let partition_index = split_keys.partition_point(|(split_prefix, split_key)| {
                let compare_keys = || split_prefix.compare(prefix, || split_key.key[..].cmp(key));
                split_key.keyspace.cmp(&keyspace).then_with(compare_keys).is_le()
            });
            partitions[partition_index].push(RowReference {
                keyspace,
                prefix,
                source_index,
                row_index: row_index as u32,
            });
        }
    }
    partitions
}

async fn write_partition(
    context: Arc<JobContext>,
    sources: Sources,
    parts: Vec<Vec<RowReference>>,
    parent: Option<Arc<TableReader>>,
) -> Result<TableRun, TableError> {
    let mut rows = parts.concat();
    drop(parts);
    let mut newest_rows = Vec::with_capacity(rows.len());
    select_newest(&sources, &mut rows, 0, &mut newest_rows);
    drop(rows);

    let mut output = RunOutput::new(context.clone(), context.head.time);
    let mut entries = Vec::with_capacity(PREFETCH_ROWS);
    for rows in newest_rows.chunks(PREFETCH_ROWS) {
        // Rows are scattered in memory. A short loop that decodes nothing lets the processor overlap their cache misses.
        let rows = rows.iter().map(|&(source_index, row_index)| (&sources[source_index as usize], row_index as usize));
        rows.clone().for_each(|(source, index)| source.prefetch_row(index));
        entries.extend(rows.map(|(source, index)| (source.get_key(index), source.get_record(index))));
        if let Some(parent) = &parent {
            drop_needless_removals(&mut entries, parent);
        }
        for (key, record) in entries.drain(..) {
            if !context.is_deleted(key, record) {
                output.append_entry(key, record);
                if output.is_table_full() {
                    output.finish_table().await?;
                }
            }
        }
    }
    output.finish().await
}

/// Drops the removals of keys that `parent` does not have, such as those of a queue's rows that were inserted
/// since. A table whose filter is not in memory counts as having every key of its range.
fn drop_needless_removals(entries: &mut Vec<(KeyRef<'_>, RecordRef<'_>)>, parent: &TableReader) {
    let is_removal = |record: &RecordRef<'_>| matches!(record, RecordRef::Removed);
    let removed_keys: Vec<_> = entries.iter().filter(|(_, record)| is_removal(record)).map(|(key, _)| *key).collect();
    let mut may_exist = parent.probe_keys(&removed_keys).into_iter();
    entries.retain(|(_, record)| !is_removal(record) || may_exist.next().expect("each removal was probed"));
}

/// Appends the source and row index of each key's newest write to `newest_rows`, in key order. The
/// keys of `rows` have the same first `offset` bytes, and each `prefix` starts after those.
///
/// Rows with equal prefixes are sorted by their next bytes, so a key is read once for each level and not for each comparison.
fn select_newest(
    sources: &[Box<dyn RowSource>],
    rows: &mut [RowReference],
    offset: usize,
    newest_rows: &mut Vec<(u32, u32)>,
) {
    rows.sort_unstable();
    for group in rows.chunk_by_mut(|left, right| (left.keyspace, left.prefix) == (right.keyspace, right.prefix)) {
        let get_key = |row: &RowReference| sources[row.source_index as usize].get_key(row.row_index as usize).1;
        let (newest, next_offset) = (group[group.len() - 1], offset + PREFIX_KEY_BYTES);
        if group.len() == 1 || get_key(&newest).len() <= next_offset {
            newest_rows.push((newest.source_index, newest.row_index));
        } else {
            group.iter_mut().for_each(|row| row.prefix = KeyPrefix::new(&get_key(row)[next_offset..]));
            select_newest(sources, group, next_offset, newest_rows);
        }
    }
}
