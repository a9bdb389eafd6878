//! Publishes a checkpoint that adds orders and their index entries at an unchanged log position. They are in no log
//! entry, so this is only for benchmarks.
//!
//! The values are empty, so that billions of keys fit in memory. The tables and their blocks have as many keys as those of
//! the national on-sale, so the manifest, the filters and the indexes have their real size.

use std::ops::Range;
use std::time::Instant;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use slotdb_checkpoint::{CheckpointRecord, publish_record, read_newest};
use slotdb_format::block::RecordRef;
use slotdb_format::codec::BorrowedBytes;
use slotdb_format::ids::{KeyspaceId, Position};
use slotdb_format::model::Key;
use slotdb_lsm::table::{DEFAULT_BLOCK_BYTES, Sample, TableBuilder, TableInfo, TableName, TableStore, TableSummary};
use slotdb_store::{Bucket, BucketOptions, ObjectClient};

/// Those of the oldest tier, just before they are merged.
const RUN_COUNT: u64 = 7;
const ORDERS_PER_TABLE: u64 = 25_000;
/// Twelve orders without their values.
const ORDER_BLOCK_BYTES: usize = 280;
const INDEX_ENTRIES_PER_TABLE: u64 = 800_000;
const CONCURRENT_TABLE_COUNT: usize = 64;

#[derive(clap::Args)]
pub struct LoadArgs {
    #[arg(long)]
    bucket: String,
    #[arg(long)]
    endpoint: String,
    /// The newest checkpoint must have this table, with the indexes `customer_id` and `reference`.
    #[arg(long)]
    table: String,
    /// A third are orders, and a third are in each index.
    #[arg(long)]
    keys: u64,
}

#[derive(Clone, Copy)]
struct KeyspacePlan {
    keyspace: KeyspaceId,
    keys_per_table: u64,
    block_bytes: usize,
    /// It keeps the order of the numbers, and spreads them as the benchmark's keys are.
    create_key: fn(u64) -> Key,
}

pub fn open_bucket(url: &str, endpoint: &str) -> anyhow::Result<Bucket> {
    Ok(Bucket::open(&BucketOptions::new(url).with_endpoint(endpoint).with_credentials("storage", "emulator"))?)
}

pub async fn load_rows(args: LoadArgs) -> anyhow::Result<()> {
    let client = ObjectClient::new(open_bucket(&args.bucket, &args.endpoint)?.get_object_store());
    let (newest, started_at) = (read_newest(&client).await?, Instant::now());
    let parent = newest.record;
    let create_plan = |index: Option<&str>, keys_per_table, block_bytes, create_key| {
        let keyspace = parent.catalog.find_keyspace(&args.table.as_str().into(), index.map(Into::into).as_ref());
        let keyspace =
            keyspace.with_context(|| format!("checkpoint {} lacks {} {index:?}", parent.number, args.table))?;
        anyhow::Ok(KeyspacePlan { keyspace, keys_per_table, block_bytes, create_key })
    };
    let create_order_key: fn(u64) -> Key = |number| (u128::from(number) << 64 | 2).to_be_bytes().as_slice().into();
    let create_customer_key: fn(u64) -> Key =
        |number| ((number / (u64::MAX / 50_000_000)) as i64, (number >> 1) as i64).into();
    let create_reference_key: fn(u64) -> Key = |number| format!("{number:016x}00000000").as_str().into();
    let plans = [
        create_plan(None, ORDERS_PER_TABLE, ORDER_BLOCK_BYTES, create_order_key)?,
        create_plan(Some("customer_id"), INDEX_ENTRIES_PER_TABLE, DEFAULT_BLOCK_BYTES, create_customer_key)?,
        create_plan(Some("reference"), INDEX_ENTRIES_PER_TABLE, DEFAULT_BLOCK_BYTES, create_reference_key)?,
    ];

    let (mut manifest, key_count) = (parent.decode_manifest()?, args.keys / plans.len() as u64 / RUN_COUNT);
    let (number, head) = (parent.number.next(), parent.cursor.head);
    for run_index in 0..RUN_COUNT {
        let tables = plans.iter().flat_map(|plan| {
            let starts = (0..key_count).step_by(plan.keys_per_table as usize);
            starts.map(move |start| (*plan, start..key_count.min(start + plan.keys_per_table)))
        });
        let write_table = async |(plan, indexes): (KeyspacePlan, Range<u64>)| {
            let build = move || plan.build_table(indexes, u64::MAX / key_count, run_index).finish();
            let (chunks, mut info) = tokio::task::spawn_blocking(build).await?;
            let samples = vec![Sample { key: info.first_key.clone(), version: Some(Position(1)) }];
            info.summary =
                TableSummary { written_at: head.time, filtered_through: head.position, is_draining: false, samples };
            let name = TableName { generation: number, id: rand::random() };
            client.put(name, chunks).await?;
            anyhow::Ok((name, info))
        };
        let run: Vec<(TableName, TableInfo)> =
            stream::iter(tables).map(write_table).buffered(CONCURRENT_TABLE_COUNT).try_collect().await?;
        manifest.runs.push(run);
    }

    let mut record = CheckpointRecord { number, ..parent };
    record.engine.tables = manifest.runs.iter().flatten().map(|(name, _)| *name).collect();
    record.engine.metadata = manifest.encode();
    let (table_count, record_bytes) = (record.engine.tables.len(), record.encode().len());
    publish_record(&client, record, newest.floor_condition).await?.context("a node is running")?;
    println!("{table_count} tables and a checkpoint of {record_bytes} bytes in {:.0?}", started_at.elapsed());
    Ok(())
}

impl KeyspacePlan {
    /// The keys of all runs alternate.
    fn build_table(self, indexes: Range<u64>, stride: u64, run_index: u64) -> TableBuilder {
        let mut builder = TableBuilder::with_block_bytes(self.block_bytes);
        for index in indexes {
            let key = (self.create_key)(index * stride + stride / RUN_COUNT * run_index);
            let record = RecordRef::Bytes { value: BorrowedBytes(&[]), version: Position(1), expires_at: None };
            builder.append(self.keyspace, key.as_bytes(), record);
        }
        builder
    }
}
