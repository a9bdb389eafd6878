//! Ingests the rows, opens them on an empty node, and times the on-sale's reads on one thread.

use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::ensure;
use cpu_time::ProcessTime;
use futures::StreamExt;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use slotdb_emulator::{Emulator, EmulatorConfig, StorageProfile};
use slotdb_format::ids::KeyspaceId;

use crate::engines::{Fjall, PlainSlateDb, Reader, Slotdb, Writer};
use crate::load::open_bucket;
use crate::rows::{RowArgs, Rows, VENUE_COUNT};

const SCAN_ROWS: u64 = 200;
const HOT_RANGE_COUNT: usize = 2000;

#[derive(clap::Args)]
pub struct CompareArgs {
    #[arg(value_enum)]
    engine: EngineName,
    #[command(flatten)]
    rows: RowArgs,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum EngineName {
    Slotdb,
    Slatedb,
    Fjall,
}

pub async fn run_comparison(args: CompareArgs) -> anyhow::Result<()> {
    let emulator = Emulator::start(EmulatorConfig { profile: StorageProfile::Brief, ..Default::default() })?;
    let store = open_bucket("s3://storage/database", &emulator.get_endpoint())?.get_object_store();
    let rows = Rows { args: args.rows, orders: KeyspaceId(17), seats: KeyspaceId(18) };
    match args.engine {
        EngineName::Slotdb => measure_engine(Slotdb::open(store), rows, &emulator).await,
        EngineName::Slatedb => measure_engine(PlainSlateDb::open(store).await?, rows, &emulator).await,
        EngineName::Fjall => measure_engine(Fjall::open(store)?, rows, &emulator).await,
    }
}

async fn measure_engine(mut writer: impl Writer, rows: Rows, emulator: &Emulator) -> anyhow::Result<()> {
    let row_count = (rows.get_checkpoint_count() * rows.get_rows_per_checkpoint()) as f64;
    let (started_at, cpu_started_at) = (Instant::now(), ProcessTime::now());
    let mut checkpoints = pin!(rows.stream_checkpoints());
    while let Some(changes) = checkpoints.next().await {
        writer.write_checkpoint(changes).await?;
    }
    let (ingest_duration, ingest_cpu) = (started_at.elapsed(), cpu_started_at.elapsed());
    writer.finish_writing().await?;
    let put_count = emulator.get_counters().count_put_class_requests();

    let mut random = SmallRng::seed_from_u64(7);
    let started_at = Instant::now();
    let reader = writer.open_empty_node().await?;
    ensure!(reader.has_row(&rows.create_seat_key(0, 0)).await?, "the first seat is missing");
    let first_read = started_at.elapsed();

    let range_count = (rows.get_seats_per_venue() / SCAN_ROWS).max(1);
    let mut draw_range = || (random.random_range(0..VENUE_COUNT), random.random_range(0..range_count) * SCAN_ROWS);
    let cold_seats: Vec<_> =
        (0..200).map(|_| draw_range()).map(|(venue, seat)| rows.create_seat_key(venue, seat)).collect();
    let create_bounds =
        |(venue, seat)| (rows.create_seat_key(venue, seat), rows.create_seat_key(venue, seat + SCAN_ROWS));
    let ranges: Vec<_> = (0..HOT_RANGE_COUNT).map(|_| create_bounds(draw_range())).collect();
    let mut cold_durations = Vec::new();
    for key in &cold_seats {
        let started_at = Instant::now();
        ensure!(reader.has_row(key).await?, "seat {key:?} is missing");
        cold_durations.push(started_at.elapsed());
    }
    cold_durations.sort();

    // Each loop runs twice, and only the second, warm pass is reported.
    let ([mut absent, mut cached_hold, mut scan], mut absent_get_count) = ([Duration::ZERO; 3], 0.0);
    for _ in 0..2 {
        let keys: Vec<_> = (0..1_000_000).map(|_| rows.create_order_key(random.random())).collect();
        let count_gets = || emulator.get_counters().get_operation(slotdb_emulator::Operation::Get).request_count;
        let gets_before = count_gets();
        let mut durations = Vec::new();
        for keys in keys.chunks(20).take(if reader.has_slow_lookups() { 2000 } else { usize::MAX }) {
            let started_at = Instant::now();
            for key in keys {
                ensure!(!reader.has_row(key).await?, "order {key:?} exists");
            }
            durations.push(started_at.elapsed() / 20);
        }
        durations.sort();
        absent = durations[durations.len() / 2];
        absent_get_count = (count_gets() - gets_before) as f64 / (durations.len() * 20) as f64;
        let expected_count = SCAN_ROWS.min(rows.get_seats_per_venue()) as usize;
        scan = measure_mean(&ranges, async |(start, end)| Ok(reader.count_rows(start, end).await? == expected_count))
            .await?;
        cached_hold = measure_mean(&ranges, async |(start, _)| reader.has_row(start).await).await?;
    }
    let report = serde_json::json!({
        "ingest_rows_per_second": (row_count / ingest_duration.as_secs_f64()).round(),
        "ingest_cpu_ns_per_row": (ingest_cpu.as_nanos() as f64 / row_count).round(),
        "put_and_list_requests_per_checkpoint": put_count as f64 / rows.get_checkpoint_count() as f64,
        "first_read_ms": first_read.as_millis(),
        "uncached_seat_p90_us": cold_durations[180].as_micros(),
        "cached_seat_ns": cached_hold.as_nanos(),
        "absent_order_ns": absent.as_nanos(),
        "gets_per_absent_order": absent_get_count,
        "cached_scan_us": scan.as_micros(),
    });
    println!("{report}");
    Ok(())
}

async fn measure_mean<T>(
    items: &[T],
    is_correct: impl AsyncFn(&T) -> anyhow::Result<bool>,
) -> anyhow::Result<Duration> {
    let started_at = Instant::now();
    for item in items {
        ensure!(is_correct(item).await?, "a read returned the wrong rows");
    }
    Ok(started_at.elapsed() / items.len() as u32)
}
