//! Reads uniformly random rows, open-loop, from tables that are ten times the cache.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::ensure;
use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use slotdb_emulator::{Emulator, EmulatorConfig, Operation, StorageProfile};
use slotdb_format::block::RecordRef;
use slotdb_format::codec::BorrowedBytes;
use slotdb_format::ids::{CheckpointNumber, KeyspaceId, Position};
use slotdb_format::log::StateKey;
use slotdb_lsm::BaseReader;
use slotdb_lsm::table::{Manifest, TableBuilder, TableInfo, TableName, TableReader, TableStore};
use slotdb_store::{ObjectClient, StorageConfig, create_table_cache};
use tokio::time::{Instant, sleep_until};

use crate::load::open_bucket;

const SMALL_ROWS: KeyspaceId = KeyspaceId(17);
const LARGE_ROWS: KeyspaceId = KeyspaceId(18);
const LARGE_ROW_COUNT: u64 = 1000;
const TABLE_BYTES: u64 = 32 << 20;

#[derive(clap::Args)]
pub struct ReadArgs {
    /// Each has 300 to 1,500 bytes that do not compress.
    #[arg(long, default_value_t = 2_000_000)]
    rows: u64,
    #[arg(long, default_value_t = 5000)]
    reads_per_second: u32,
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// Keeps this many reads of uncached rows of 1 MB in progress meanwhile.
    #[arg(long, default_value_t = 0)]
    large_readers: u64,
}

pub async fn measure_reads(args: ReadArgs) -> anyhow::Result<()> {
    let emulator = Emulator::start(EmulatorConfig { profile: StorageProfile::Brief, ..Default::default() })?;
    let client = ObjectClient::new(open_bucket("s3://storage/database", &emulator.get_endpoint())?.get_object_store());
    let mut run = write_rows(&client, SMALL_ROWS, args.rows, 300..=1500).await?;
    let cache_bytes = run.iter().map(|(_, info)| info.byte_count).sum::<u64>() / 10;
    if args.large_readers > 0 {
        run.extend(write_rows(&client, LARGE_ROWS, LARGE_ROW_COUNT, 1_000_000..=1_000_000).await?);
    }
    let cache = create_table_cache(client, &StorageConfig { cache_bytes, ..StorageConfig::default() });
    let reader = cache.open_reader(&Manifest { runs: vec![run] });
    reader.warm_caches(&[]).await?;

    let large_read_count = Arc::new(AtomicU64::new(0));
    for seed in 0..args.large_readers {
        tokio::spawn(read_large_rows(reader.clone(), seed, large_read_count.clone()));
    }
    let gets_before = emulator.get_counters().get_operation(Operation::Get);
    let (mut random, started_at) = (SmallRng::seed_from_u64(1), Instant::now());
    let (mut reads, mut miss_count) = (Vec::new(), 0u32);
    for read_index in 0..args.reads_per_second * args.seconds {
        let scheduled_at = started_at + Duration::from_secs(1) * read_index / args.reads_per_second;
        sleep_until(scheduled_at).await;
        let (reader, row_index) = (reader.clone(), random.random_range(0..args.rows));
        let key = create_key(SMALL_ROWS, row_index);
        let is_cached = reader.get_cached(&key).is_some();
        miss_count += u32::from(!is_cached);
        reads.push(tokio::spawn(async move {
            let version = reader.get(&key).await?.map(|record| record.version);
            ensure!(version == Some(Position(row_index)), "row {row_index} has version {version:?}");
            Ok(scheduled_at.elapsed())
        }));
    }
    let mut latencies = try_join_all(reads).await?.into_iter().collect::<anyhow::Result<Vec<Duration>>>()?;
    latencies.sort_unstable();
    let gets = emulator.get_counters().get_operation(Operation::Get);
    let mut report = serde_json::json!({
        "p50_ms": latencies[latencies.len() / 2].as_millis(),
        "p99_ms": latencies[latencies.len() * 99 / 100].as_millis(),
        "miss_count": miss_count,
        "large_read_count": large_read_count.load(Ordering::Relaxed),
    });
    // The bucket's counters include the large reads.
    if args.large_readers == 0 {
        report["gets_per_miss"] =
            ((gets.request_count - gets_before.request_count) as f64 / f64::from(miss_count)).into();
        report["bytes_per_miss"] = ((gets.sent_bytes - gets_before.sent_bytes) / u64::from(miss_count)).into();
    }
    println!("{report}");
    Ok(())
}

fn create_key(keyspace: KeyspaceId, row_index: u64) -> StateKey {
    StateKey { keyspace, key: row_index.to_be_bytes().to_vec().into() }
}

/// A row's version is its index.
async fn write_rows(
    client: &ObjectClient,
    keyspace: KeyspaceId,
    row_count: u64,
    value_lengths: std::ops::RangeInclusive<usize>,
) -> anyhow::Result<Vec<(TableName, TableInfo)>> {
    let (mut random, mut builder, mut run) = (SmallRng::seed_from_u64(keyspace.0), TableBuilder::new(), Vec::new());
    for row_index in 0..row_count {
        let mut value = vec![0; random.random_range(value_lengths.clone())];
        random.fill(&mut value[..]);
        let record = RecordRef::Bytes { value: BorrowedBytes(&value), version: Position(row_index), expires_at: None };
        builder.append(keyspace, &create_key(keyspace, row_index).key, record);
        if builder.get_size_bytes() >= TABLE_BYTES || row_index + 1 == row_count {
            let name = TableName { generation: CheckpointNumber(1), id: random.random() };
            let (chunks, info) = std::mem::take(&mut builder).finish();
            client.put(name, chunks).await?;
            run.push((name, info));
        }
    }
    Ok(run)
}

/// Ends at the first error, as when the benchmark stops the emulator.
async fn read_large_rows(reader: Arc<TableReader>, seed: u64, read_count: Arc<AtomicU64>) {
    let mut random = SmallRng::seed_from_u64(seed);
    while reader.get(&create_key(LARGE_ROWS, random.random_range(0..LARGE_ROW_COUNT))).await.is_ok() {
        read_count.fetch_add(1, Ordering::Relaxed);
        tokio::task::yield_now().await;
    }
}
