//! Measures checkpoints and compactions of on-sale rows, on a store in memory with the latency of S3.
//!
//! `cargo run --release -p slotdb-store --example checkpoint_benchmark -- [ROWS_PER_SECOND] [SECONDS] [MERGE_WIDTH]`
//!
//! The store holds about 130 bytes for each row. CPU times are read from `/proc`, so it needs Linux.

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rand::RngExt;
use slotdb_checkpoint::{CheckpointBucket, CheckpointRecord};
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::log::{Batch, Effect, EntriesBuilder, Entry, LogHead, StateKey, StoredValue};
use slotdb_format::model::{Key, Value};
use slotdb_format::time::Timestamp;
use slotdb_lsm::Layer;
use slotdb_lsm::compaction::{TreeConfig, select_rows};
use slotdb_store::{ObjectClient, StorageConfig, create_table_cache, start_engine};
use tokio::task::spawn_blocking;

const LAYERS_PER_SECOND: u64 = 8;
const BATCH_ROWS: u64 = 2500;
const SEAT_COUNT: i64 = 600_000;
/// The unit of the CPU times in `/proc`.
const TICK_MICROSECONDS: f64 = 10_000.0;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let parse_argument = |index, default: u64| std::env::args().nth(index).map_or(Ok(default), |text| text.parse());
    let (rows_per_second, second_count) = (parse_argument(1, 1_300_000)?, parse_argument(2, 30)?);
    let config = TreeConfig { merge_width: parse_argument(3, 8)? as usize, ..TreeConfig::default() };
    let (wait_get_per_call, wait_put_per_call) = (Duration::from_millis(30), Duration::from_millis(300));
    let throttle = ThrottleConfig { wait_get_per_call, wait_put_per_call, ..ThrottleConfig::default() };
    let client = ObjectClient::new(Arc::new(ThrottledStore::new(InMemory::new(), throttle)));
    let mut engine = start_engine(create_table_cache(client.clone(), &StorageConfig::default()), config)?;

    let layer_rows = (rows_per_second / LAYERS_PER_SECOND).next_multiple_of(BATCH_ROWS);
    let start_layers = |second: u64| -> Vec<_> {
        let indexes = second * LAYERS_PER_SECOND..(second + 1) * LAYERS_PER_SECOND;
        indexes.map(|index| spawn_blocking(move || create_layer(Position(index * layer_rows), layer_rows))).collect()
    };
    let (mut record, mut next_layers, mut durations) = (CheckpointRecord::default(), start_layers(0), Vec::new());
    let (mut max_run_count, mut table_count, mut written_bytes) = (0, 0, 0);
    let (mut interval, started_at) = (tokio::time::interval(Duration::from_secs(1)), Instant::now());
    for second in 1..=second_count {
        let layers = futures::future::try_join_all(std::mem::replace(&mut next_layers, start_layers(second))).await?;
        interval.tick().await;
        let batches = layers.iter().flat_map(|layer| layer.list_batches(layer.start_position));
        let changes = select_rows(batches.collect(), |_| true);
        let position = Position(second * LAYERS_PER_SECOND * layer_rows);
        let (head, write_started_at) =
            (LogHead { position, time: Timestamp(second * 1000), ..LogHead::default() }, Instant::now());
        let state = engine.write_changes(&record, changes, head, &record.catalog).await?;
        durations.push(write_started_at.elapsed());

        let parent_tables = std::mem::replace(&mut record.engine, state).tables;
        (record.number, record.cursor.head) = (record.number.next(), head);
        engine.start_compactions(&record)?;
        let manifest = record.decode_manifest()?;
        for (_, info) in manifest.runs.iter().flatten().filter(|(name, _)| !parent_tables.contains(name)) {
            (table_count, written_bytes) = (table_count + 1, written_bytes + info.byte_count);
        }
        max_run_count = max_run_count.max(manifest.runs.len());
        let replaced_tables = parent_tables.iter().filter(|name| !record.engine.tables.contains(name));
        client.delete_objects(replaced_tables.map(ToString::to_string).collect()).await?;
    }

    let (row_count, elapsed_s) = (record.cursor.head.position.0 as f64, started_at.elapsed().as_secs_f64());
    let stored_bytes: u64 = record.decode_manifest()?.runs.iter().flatten().map(|(_, info)| info.byte_count).sum();
    durations.sort();
    println!("{:.0} rows/s for {elapsed_s:.1} s; at most {max_run_count} runs", row_count / elapsed_s);
    println!("checkpoint p50 {:.0?}, max {:.0?}", durations[durations.len() / 2], durations[durations.len() - 1]);
    println!(
        "{:.1} tables/s; {written_bytes} bytes written, {stored_bytes} stored",
        f64::from(table_count) / elapsed_s
    );
    let cpu_ticks = read_cpu_ticks()?;
    for name in ["flush", "compaction"] {
        println!("{name}: {:.2} us of CPU a row", cpu_ticks[name] as f64 * TICK_MICROSECONDS / row_count);
    }
    Ok(())
}

/// Of each 25 rows, 18 are orders with random keys, and the rest are seats and their expiries.
fn create_layer(start_position: Position, row_count: u64) -> Arc<Layer> {
    let (layer, mut random) = (Layer::new(start_position, row_count as usize), rand::rng());
    for first_index in (0..row_count).step_by(BATCH_ROWS as usize) {
        let (first_position, mut builder) = (start_position + first_index + 1, EntriesBuilder::default());
        for index in 0..BATCH_ROWS {
            let seat_number = random.random_range(0..SEAT_COUNT);
            let seat_key = Key::from((seat_number / 20_000, seat_number / 200 % 100, seat_number % 200));
            let (keyspace, key, value) = match index % 25 {
                0..18 => {
                    let mut body = vec![b' '; 256];
                    random.fill(&mut body[..128]);
                    (17, Key::from(&random.random::<[u8; 16]>()[..]).as_bytes().clone(), body)
                }
                18..22 => (16, seat_key.as_bytes().clone(), format!(r#"{{"cart":{}}}"#, random.random::<u32>()).into()),
                _ => {
                    (5, [&first_position.0.to_be_bytes()[..], &[0; 8], seat_key.as_bytes()].concat().into(), Vec::new())
                }
            };
            let value = Some(StoredValue::Live { value: Value::Bytes(Bytes::from(value)), expires_at: None });
            builder.append(&Entry {
                origin: None,
                effects: vec![Effect { key: StateKey { keyspace: KeyspaceId(keyspace), key }, value }],
            });
        }
        layer.append_batch(&Batch { first_position, time: Timestamp(0), entries: builder.finish() });
    }
    Arc::new(layer)
}

/// User and system time of this process's threads, by thread name.
fn read_cpu_ticks() -> Result<BTreeMap<String, u64>, Box<dyn Error>> {
    let mut ticks = BTreeMap::new();
    for task in std::fs::read_dir("/proc/self/task")? {
        let text = std::fs::read_to_string(task?.path().join("stat"))?;
        let (name, fields) =
            text.split_once('(').and_then(|(_, rest)| rest.rsplit_once(") ")).ok_or("stat has no name")?;
        let times = fields.split(' ').skip(11).take(2).map(str::parse::<u64>);
        *ticks.entry(name.to_owned()).or_default() += times.sum::<Result<u64, _>>()?;
    }
    Ok(ticks)
}
