//! Keeps hot rows cached when a checkpoint or a compaction moves them to new tables.
//!
//! The node samples the key ranges that it reads. Before it moves to a checkpoint, it fetches the
//! chunks of the new tables that those ranges touch. A node that reads nothing fetches only filters.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use slotdb_checkpoint::StorageError;

use super::cache::{CHUNK_BYTES, TableCache, to_chunk_indexes};
use super::filter::hash_key;
use super::reader::Run;
use super::table::Table;
use super::to_engine_error;

const MAX_SAMPLE_COUNT: u64 = 1 << 15;
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(120);
/// A long scan reads ahead by itself, so only its start is prefetched.
const MAX_CHUNKS_PER_SAMPLE: usize = 4;
const MAX_CHUNKS_PER_REQUEST: u64 = 16;
const MAX_CONCURRENT_REQUESTS: usize = 16;

/// A direct-mapped sample of distinct ranges, so a hot range takes one entry.
#[derive(Default)]
pub struct RecentReads {
    /// Reads record here. Warming empties it, so that it never holds this lock for long.
    incoming: Mutex<Samples>,
    retained: Mutex<Samples>,
}

type Samples = HashMap<u64, Sample, foldhash::fast::FixedState>;

struct Sample {
    /// The first key followed by the last.
    keys: Box<[u8]>,
    first_key_length: usize,
    recorded_at: Instant,
}

impl RecentReads {
    /// Never waits: under contention the sample is dropped.
    pub fn record_range(&self, first_key: &[u8], last_key: &[u8]) {
        let Some(mut samples) = self.incoming.try_lock() else { return };
        samples.entry(hash_key(first_key) % MAX_SAMPLE_COUNT).or_insert_with(|| Sample {
            keys: [first_key, last_key].concat().into(),
            first_key_length: first_key.len(),
            recorded_at: Instant::now(),
        });
    }

    /// For each of `runs`' tables, by index, the chunks that samples touch, hottest first.
    fn rank_chunks(&self, runs: &[Run]) -> Vec<ChunkAddress> {
        let incoming = std::mem::take(&mut *self.incoming.lock());
        let mut samples = self.retained.lock();
        let now = Instant::now();
        samples.extend(incoming);
        samples.retain(|_, sample| now - sample.recorded_at < MAX_SAMPLE_AGE);

        let mut sample_counts: HashMap<ChunkAddress, u32, foldhash::fast::FixedState> = HashMap::default();
        for (run_index, run) in runs.iter().enumerate() {
            for (first_key, last_key) in samples.values().map(|sample| sample.keys.split_at(sample.first_key_length)) {
                let table_index = run.partition_point(|table| &table.descriptor.last_key[..] < first_key);
                let table = run.get(table_index).filter(|table| &table.descriptor.first_key[..] <= last_key);
                let chunk_indexes = table.and_then(|table| find_chunks(table, first_key, last_key)).unwrap_or(0..0);
                for chunk_index in chunk_indexes.take(MAX_CHUNKS_PER_SAMPLE) {
                    *sample_counts.entry(ChunkAddress { run_index, table_index, chunk_index }).or_default() += 1;
                }
            }
        }
        let mut ranked: Vec<_> = sample_counts.into_iter().collect();
        ranked.sort_unstable_by_key(|(_, count)| std::cmp::Reverse(*count));
        ranked.into_iter().map(|(address, _)| address).collect()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct ChunkAddress {
    run_index: usize,
    table_index: usize,
    chunk_index: u64,
}

pub async fn warm_runs(cache: &Arc<TableCache>, runs: &[Run]) -> Result<(), StorageError> {
    let select_cold = |run: &Run| run.iter().filter(|table| !table.is_warm.load(Ordering::Relaxed)).cloned().collect();
    let cold_runs: Vec<Run> = runs.iter().map(select_cold).filter(|run: &Run| !run.is_empty()).collect();
    let loads: Vec<_> = cold_runs.iter().flatten().map(|table| table.load_metadata()).collect();
    stream::iter(loads).buffer_unordered(MAX_CONCURRENT_REQUESTS).try_collect::<Vec<_>>().await?;

    let (task_cache, task_runs) = (cache.clone(), cold_runs.clone());
    let ranking = tokio::task::spawn_blocking(move || task_cache.recent_reads.rank_chunks(&task_runs));
    let mut addresses = ranking.await.map_err(to_engine_error)?;
    // The other half stays for the checkpoint that is still serving.
    addresses.truncate((cache.chunks.capacity() / 2 / CHUNK_BYTES) as usize);
    addresses.sort_unstable();
    let is_adjacent = |left: &ChunkAddress, right: &ChunkAddress| {
        *right == ChunkAddress { chunk_index: left.chunk_index + 1, ..*left }
            && !right.chunk_index.is_multiple_of(MAX_CHUNKS_PER_REQUEST)
    };
    let prefetch_span = |span: &[ChunkAddress]| {
        let ChunkAddress { run_index, table_index, chunk_index } = span[0];
        cache.prefetch_chunks(
            &cold_runs[run_index][table_index].descriptor,
            chunk_index..chunk_index + span.len() as u64,
        )
    };
    let prefetches: Vec<_> = addresses.chunk_by(is_adjacent).map(prefetch_span).collect();
    stream::iter(prefetches).buffer_unordered(MAX_CONCURRENT_REQUESTS).try_collect::<()>().await?;
    cold_runs.iter().flatten().for_each(|table| table.is_warm.store(true, Ordering::Relaxed));
    Ok(())
}

fn find_chunks(table: &Table, first_key: &[u8], last_key: &[u8]) -> Option<Range<u64>> {
    let metadata = table.get_metadata()?;
    let first_block = metadata.find_block(first_key);
    let last_block = if first_key < last_key { metadata.find_block(last_key) } else { first_block };
    Some(to_chunk_indexes(&table.get_byte_range(metadata, first_block..last_block + 1)))
}
