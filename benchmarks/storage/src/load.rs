//! Publishes checkpoints that add rows at an unchanged log position. The rows are in no log entry,
//! so this is only for benchmarks.

use std::pin::pin;
use std::time::Instant;

use anyhow::Context;
use futures::StreamExt;
use slotdb_checkpoint::{CheckpointRecord, Collector, Engine, RetainedHistory, publish_record, read_newest};
use slotdb_lsm::compaction::TreeConfig;
use slotdb_store::{Bucket, BucketOptions, ObjectClient, StorageConfig, create_table_cache, start_engine};
use slotdb_txn::keyspace::FIRST_USER_KEYSPACE;

use crate::rows::{Changes, RowArgs, Rows};

#[derive(clap::Args)]
pub struct LoadArgs {
    #[arg(long)]
    bucket: String,
    #[arg(long)]
    endpoint: String,
    /// The newest checkpoint must have the tables PREFIX_orders and PREFIX_seats.
    #[arg(long, value_name = "PREFIX")]
    table_prefix: String,
    #[command(flatten)]
    rows: RowArgs,
}

pub fn open_bucket(url: &str, endpoint: &str) -> anyhow::Result<Bucket> {
    Ok(Bucket::open(&BucketOptions::new(url).with_endpoint(endpoint).with_credentials("storage", "emulator"))?)
}

pub async fn load_rows(args: LoadArgs) -> anyhow::Result<()> {
    let client = ObjectClient::new(open_bucket(&args.bucket, &args.endpoint)?.get_object_store());
    let record = read_newest(&client).await?.record;
    let find_keyspace = |suffix: &str| {
        let name = format!("{}_{suffix}", args.table_prefix);
        let mut keyspaces = (0..=record.cursor.head.position.0).map(|position| FIRST_USER_KEYSPACE + position);
        keyspaces
            .find(|keyspace| record.catalog.get_table_name(*keyspace).is_some_and(|found| **found == *name))
            .with_context(|| format!("checkpoint {} has no table {name:?}", record.number))
    };
    let rows = Rows { args: args.rows, orders: find_keyspace("orders")?, seats: find_keyspace("seats")? };
    let (mut loader, started_at) = (Loader::new(client), Instant::now());
    let mut checkpoints = pin!(rows.stream_checkpoints());
    while let Some(changes) = checkpoints.next().await {
        loader.publish_changes(changes).await?;
    }
    println!("published {} checkpoints in {:.0?}", rows.get_checkpoint_count(), started_at.elapsed());
    Ok(())
}

pub struct Loader {
    client: ObjectClient,
    engine: Engine,
}

impl Loader {
    pub fn new(client: ObjectClient) -> Self {
        let cache = create_table_cache(client.clone(), &StorageConfig::default());
        Self { client, engine: start_engine(cache, TreeConfig::default()).expect("the engine's threads start") }
    }

    /// Retains no older checkpoint, and leaves the floor's slot unchanged.
    pub async fn publish_changes(&mut self, changes: Changes) -> anyhow::Result<()> {
        let newest = read_newest(&self.client).await?;
        let (parent, changes) = (&newest.record, vec![Box::new(changes) as _]);
        let engine = self.engine.write_changes(parent, changes, parent.cursor.head, &parent.catalog).await?;
        let number = newest.record.number.next();
        let history = RetainedHistory { floor_cursor: parent.history.floor_cursor, ..RetainedHistory::default() };
        let record = CheckpointRecord { number, engine, history, ..newest.record };
        let publication = publish_record(&self.client, record, newest.floor_condition).await?;
        let (client, publication) = (self.client.clone(), publication.context("a node is running")?);
        self.engine.start_compactions(&publication.record)?;
        if number.0.is_multiple_of(8) {
            Collector::default().collect_garbage(&client, &publication).await?;
        }
        Ok(())
    }
}
