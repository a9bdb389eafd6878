//! Keeps hot rows cached when a checkpoint or a compaction moves them to new tables.
//!
//! The node samples the keys and ranges that it reads. Before it moves to a checkpoint, it loads the
//! blocks of the new tables that those samples touch repeatedly. A node that reads nothing, or reads
//! uniformly from more data than it can cache, loads little besides filters and indexes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use slotdb_format::collections::HashMap;
use slotdb_format::ids::KeyspaceId;

use super::index::TableIndex;
use super::open_table::{OpenTable, PartLocation, group_into_spans};
use super::parts::PartCache;
use super::run::{SearchKey, SortedRun};
use super::values::{locate_values, take_entries};
use super::{ReadPriority, TableError};
use crate::base::ReadDepth;
use crate::{KeyHash, yield_once};

const MAX_SAMPLE_COUNT: u64 = 1 << 15;
/// A sample is forgotten after this many checkpoints in which it was not read.
const MAX_SAMPLE_AGE: u32 = 120;
/// A part is hot from this many reads on. One write can read its row twice.
const MIN_READ_COUNT: u32 = 3;
/// A long scan reads ahead by itself, so only its start is loaded.
const MAX_BLOCKS_PER_SAMPLE: usize = 32;
const MAX_TABLES_PER_SAMPLE: usize = 2;
const MAX_VALUE_BYTES_PER_SAMPLE: usize = 1 << 20;
/// What a block takes in the cache.
const TYPICAL_BLOCK_BYTES: u64 = 20 << 10;
const MAX_CONCURRENT_REQUESTS: usize = 32;
const SAMPLES_PER_YIELD: usize = 1024;

/// A direct-mapped sample of distinct ranges, so a hot range takes one entry.
#[derive(Default)]
pub struct RecentReads {
    /// Reads record here. Warming empties it, so that it never holds this lock for long.
    incoming: Mutex<HashMap<u64, Sample>>,
    retained: Mutex<HashMap<u64, Sample>>,
}

#[derive(Clone)]
struct Sample {
    /// Of the first key.
    hash: KeyHash,
    keyspace: KeyspaceId,
    /// The first key, followed by the last one if the sample is a scan.
    keys: Arc<[u8]>,
    first_key_length: usize,
    depth: ReadDepth,
    read_count: u32,
    age: u32,
}

/// For each part, by the index of its table and its offset, where it is and how often it was read.
type ReadCounts = BTreeMap<(usize, u64), (PartLocation, u32)>;

impl RecentReads {
    pub fn record_key(&self, keyspace: KeyspaceId, key: &[u8], hash: KeyHash, depth: ReadDepth) {
        self.record_read(keyspace, [key, &[]], hash, depth, 1);
    }

    /// A scan is hot at once, because it would miss in every run.
    pub fn record_scan(&self, keyspace: KeyspaceId, first_key: &[u8], last_key: &[u8], depth: ReadDepth) {
        let hash = KeyHash(!KeyHash::new(keyspace, first_key).0);
        self.record_read(keyspace, [first_key, last_key], hash, depth, MIN_READ_COUNT);
    }

    /// Never waits: under contention the read is not recorded.
    fn record_read(&self, keyspace: KeyspaceId, keys: [&[u8]; 2], hash: KeyHash, depth: ReadDepth, read_count: u32) {
        let Some(mut samples) = self.incoming.try_lock() else { return };
        let sample = samples.entry(hash.0 % MAX_SAMPLE_COUNT).or_insert_with(|| {
            let (keys, first_key_length) = (keys.concat().into(), keys[0].len());
            Sample { hash, keyspace, keys, first_key_length, depth, read_count: 0, age: 0 }
        });
        if sample.hash == hash {
            sample.add_reads(read_count, depth);
        }
    }

    /// Ages the samples by one checkpoint, and returns them.
    fn collect_samples(&self) -> Vec<Sample> {
        let incoming = std::mem::take(&mut *self.incoming.lock());
        let mut retained = self.retained.lock();
        retained.values_mut().for_each(|sample| sample.age += 1);
        retained.retain(|_, sample| sample.age <= MAX_SAMPLE_AGE);
        for (index, mut sample) in incoming {
            if let Some(earlier) = retained.get(&index).filter(|earlier| earlier.hash == sample.hash) {
                sample.add_reads(earlier.read_count, earlier.depth);
            }
            retained.insert(index, sample);
        }
        retained.values().cloned().collect()
    }
}

impl Sample {
    fn add_reads(&mut self, read_count: u32, depth: ReadDepth) {
        self.read_count = self.read_count.saturating_add(read_count);
        self.depth = self.depth.max(depth);
    }

    /// The first and the last key. They are equal for a read of one key.
    fn get_keys(&self) -> (&[u8], &[u8]) {
        let (first_key, last_key) = self.keys.split_at(self.first_key_length);
        (first_key, last_key.max(first_key))
    }

    /// The tables of `run` that may have a key of the sample, each with its index in `run`.
    fn iter_tables<'a>(&'a self, run: &'a SortedRun) -> impl Iterator<Item = (usize, &'a OpenTable)> {
        let (keyspace, (first_key, last_key)) = (self.keyspace, self.get_keys());
        let first_index = run.count_tables_below(SearchKey::new(keyspace, first_key));
        (first_index..).zip(run.tables[first_index..].iter().map(|table| &**table)).take_while(move |(_, table)| {
            (table.info.first_key.keyspace, &table.info.first_key.key[..]) <= (keyspace, last_key)
                && !(first_key == last_key
                    && table.excludes_key(keyspace, first_key, KeyHash::new(keyspace, first_key)))
        })
    }

    /// Calls `visit` with the index in `run` of each table that the sample touches, that table's index, and its touched blocks.
    fn visit_blocks(&self, run: &SortedRun, mut visit: impl FnMut(usize, &TableIndex, Range<usize>)) {
        let ((first_key, last_key), mut remaining_count) = (self.get_keys(), MAX_BLOCKS_PER_SAMPLE);
        for (table_index, table) in self.iter_tables(run) {
            let Some(index) = table.get_index().filter(|_| remaining_count > 0) else { return };
            let blocks = index.find_blocks(self.keyspace, first_key, last_key);
            let block_count = blocks.len().min(remaining_count);
            remaining_count -= block_count;
            visit(table_index, &index, blocks.start..blocks.start + block_count);
        }
    }

    /// The first separated values that the sample reads from one block, if the block is cached.
    fn find_values(&self, table: &OpenTable, block_location: PartLocation) -> Vec<PartLocation> {
        let Some(part) = table.get_cached_part(block_location.extent) else { return Vec::new() };
        let (block, (first_key, last_key)) = (part.into_block(), self.get_keys());
        let end = block
            .find_entry(self.keyspace, last_key)
            .map_or_else(|| block.find_lower_bound(self.keyspace, last_key), |index| index + 1);
        let indexes = take_entries(
            &block,
            block.find_lower_bound(self.keyspace, first_key)..end,
            false,
            MAX_VALUE_BYTES_PER_SAMPLE,
        );
        locate_values(&block, block_location.extent, indexes).into_iter().map(PartLocation::from_value).collect()
    }
}

pub async fn warm_runs(
    cache: &PartCache,
    recent_reads: &RecentReads,
    runs: &[SortedRun],
    scanned_keyspaces: &[KeyspaceId],
) -> Result<(), TableError> {
    let select_cold = |run: &SortedRun| {
        SortedRun::new(run.tables.iter().filter(|table| !table.is_warm.load(Ordering::Relaxed)).cloned().collect())
    };
    let cold_runs: Vec<SortedRun> = runs.iter().map(select_cold).filter(|run| !run.tables.is_empty()).collect();
    let tables: Vec<&OpenTable> = cold_runs.iter().flat_map(|run| &run.tables).map(|table| &**table).collect();
    load_filters(select_filtered_tables(cache, runs, scanned_keyspaces)).await?;

    let samples = recent_reads.collect_samples();
    let (mut block_counts, mut value_reads, mut first_table_index) = (ReadCounts::new(), Vec::new(), 0);
    for run in &cold_runs {
        if !cache.metadata.has_room_for_all() {
            load_hot_indexes(run, &samples).await?;
        }
        for samples in samples.chunks(SAMPLES_PER_YIELD) {
            for sample in samples {
                sample.visit_blocks(run, |index_in_run, index, block_indexes| {
                    let table_index = first_table_index + index_in_run;
                    if sample.depth == ReadDepth::Values && index.has_values(block_indexes.start) {
                        value_reads.push((sample, table_index, index.locate_block(block_indexes.start)));
                    }
                    for block_index in block_indexes {
                        count_reads(&mut block_counts, table_index, index.locate_block(block_index), sample);
                    }
                });
            }
            yield_once().await;
        }
        first_table_index += run.tables.len();
    }
    // The rest of the cache stays for the checkpoint that is still serving.
    let budget_bytes = cache.parts.capacity() / 4;
    load_hottest_parts(&tables, block_counts, budget_bytes, |_| TYPICAL_BLOCK_BYTES).await?;

    let mut value_counts = ReadCounts::new();
    for (sample, table_index, block_location) in value_reads {
        let locations = sample.find_values(tables[table_index], block_location);
        locations.into_iter().for_each(|location| count_reads(&mut value_counts, table_index, location, sample));
    }
    load_hottest_parts(&tables, value_counts, budget_bytes / 2, |location| location.extent.length).await?;
    tables.iter().for_each(|table| table.is_warm.store(true, Ordering::Relaxed));
    Ok(())
}

/// The cold tables of `runs` whose filters are loaded in advance. If some must be omitted, those are the ones that no
/// lookup needs, and then those of the oldest runs, in which lookups fail least often.
fn select_filtered_tables<'a>(
    cache: &PartCache,
    runs: &'a [SortedRun],
    scanned_keyspaces: &[KeyspaceId],
) -> Vec<&'a OpenTable> {
    let has_room_for_all = cache.metadata.has_room_for_all();
    let mut remaining_bytes = cache.metadata.max_resident_bytes.saturating_add(cache.filters.capacity());
    let tables = runs.iter().flat_map(|run| &run.tables).map(|table| &**table).filter(|OpenTable { info, .. }| {
        let keyspace = info.first_key.keyspace;
        has_room_for_all || keyspace != info.last_key.keyspace || !scanned_keyspaces.contains(&keyspace)
    });
    let fitting_tables = tables.map_while(|table| {
        remaining_bytes = remaining_bytes.checked_sub(table.info.filter.length)?;
        Some(table)
    });
    fitting_tables.filter(|table| !table.is_warm.load(Ordering::Relaxed)).collect()
}

/// While all metadata fits its limit, this loads the indexes too.
pub async fn load_filters(tables: Vec<&OpenTable>) -> Result<(), TableError> {
    run_loads(tables.into_iter().map(|table| table.load_filter(ReadPriority::Warming).map_ok(drop)).collect()).await
}

async fn load_hot_indexes(run: &SortedRun, samples: &[Sample]) -> Result<(), TableError> {
    let hot_samples = samples.iter().filter(|sample| sample.read_count >= MIN_READ_COUNT);
    let tables: BTreeMap<_, _> =
        hot_samples.flat_map(|sample| sample.iter_tables(run).take(MAX_TABLES_PER_SAMPLE)).collect();
    run_loads(tables.into_values().map(|table| table.load_index(ReadPriority::Warming).map_ok(drop)).collect()).await
}

async fn run_loads(loads: Vec<impl Future<Output = Result<(), TableError>>>) -> Result<(), TableError> {
    stream::iter(loads).buffer_unordered(MAX_CONCURRENT_REQUESTS).try_collect().await
}

fn count_reads(counts: &mut ReadCounts, table_index: usize, location: PartLocation, sample: &Sample) {
    let (_, read_count) = counts.entry((table_index, location.extent.offset)).or_insert((location, 0));
    *read_count = read_count.saturating_add(sample.read_count);
}

async fn load_hottest_parts(
    tables: &[&OpenTable],
    counts: ReadCounts,
    budget_bytes: u64,
    estimate_bytes: impl Fn(&PartLocation) -> u64,
) -> Result<(), TableError> {
    let mut ranked: Vec<_> = counts.into_iter().filter(|(_, (_, read_count))| *read_count >= MIN_READ_COUNT).collect();
    ranked.sort_by_key(|(_, (_, read_count))| std::cmp::Reverse(*read_count));
    let (mut locations_by_table, mut total_bytes) = (vec![Vec::new(); tables.len()], 0);
    for ((table_index, _), (location, _)) in ranked {
        total_bytes += estimate_bytes(&location);
        if total_bytes <= budget_bytes && tables[table_index].peek_cached_part(location.extent).is_none() {
            locations_by_table[table_index].push(location);
        }
    }
    let mut loads = Vec::new();
    for (table, locations) in tables.iter().zip(&mut locations_by_table) {
        locations.sort_unstable_by_key(|location| location.extent.offset);
        loads.extend(group_into_spans(locations).map(|span| load_hot_span(table, span)));
    }
    run_loads(loads).await
}

async fn load_hot_span(table: &OpenTable, span: &[PartLocation]) -> Result<(), TableError> {
    table.load_span(span, ReadPriority::Warming).await?;
    // A full cache would first evict a part that has not been read since it was inserted.
    span.iter().for_each(|location| table.mark_hot(location.extent));
    // Decoding a span takes about a millisecond, and the responses to many may be ready.
    yield_once().await;
    Ok(())
}
