//! A costly client that runs beside the on-sale, on a table of its own, and checks its own answers.
//!
//! It speaks HTTP, which every release serves, so one build can load the nodes of another. It follows the line
//! protocol of a worker: it loads its rows, prints `ready`, reads the [`Schedule`], runs, and prints `done` and its report.

mod background;
mod client;
mod random;
mod requests;
mod uncached;

use std::collections::BTreeMap;
use std::time::Duration;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use slotdb_testkit::{ChildProcess, create_command, get_running_binary};

use self::client::Client;
use crate::history::Schedule;
use crate::worker::{lower_priority, read_message};

/// For loading the rows, and again for the run and its final check.
const PHASE_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum NeighbourKind {
    /// Set 250 fields of a 99 kB row.
    FieldUpdates,
    /// Check 250 fields of a 99 kB row.
    FieldChecks,
    /// Check that each of 2,000 uncached 1 MB rows exists.
    ExistsChecks,
    /// Replace 500 of 500,000 uncached 1 kB rows.
    BulkReplacement,
    /// Increment a field of one 1 MB row.
    Increments,
    /// Create a 1 MB row that exists.
    RejectedCreates,
    /// Insert 1 MB rows.
    LargeInserts,
    /// Scan and get 256 rows of 1 MB.
    LargeReads,
    /// Count the matches of a filter among a million rows, on 8 connections.
    Reports,
    /// Put 10 small rows, on 2,000 connections.
    Flood,
    /// Build indexes on a million rows.
    Backfill,
    /// Let a million rows expire at once.
    Expiry,
    /// Send 5,000 checked writes per second to random rows among 745,000 (640 MiB), open loop.
    UncachedWrites,
    /// Delete nine tenths of a million 1 kB rows, and follow the size of the tables in the bucket.
    Reclamation,
    /// Find the head of a queue after a million deletes.
    Queue,
    /// Send requests whose shapes, sizes, rates and connection counts are drawn from --seed.
    Random,
}

impl NeighbourKind {
    fn get_default_row_count(self) -> u64 {
        match self {
            Self::ExistsChecks => 2_000,
            Self::BulkReplacement => 500_000,
            Self::LargeReads => 256,
            Self::UncachedWrites => 745_000,
            _ => 1_000_000,
        }
    }

    /// Whether the kind is about rows that are read from the bucket, which a disk cache would prevent.
    pub fn reads_uncached_rows(self) -> bool {
        matches!(self, Self::ExistsChecks | Self::BulkReplacement | Self::UncachedWrites)
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct NeighbourArgs {
    pub kind: NeighbourKind,
    /// A node's HTTP API.
    #[arg(long)]
    pub url: String,
    /// The emulator that holds the database as s3://bench/database.
    #[arg(long, value_name = "URL")]
    pub endpoint: String,
    /// Number of rows to load [default: as the kind says].
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    pub rows: Option<u64>,
    /// For a cluster with TLS: the directory that `slotdb security init` wrote.
    #[arg(long, value_name = "PATH")]
    pub security_directory: Option<std::path::PathBuf>,
    /// Seed of the kind `random`.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct NeighbourReport {
    pub figures: BTreeMap<String, serde_json::Value>,
    pub wrong_answers: Vec<String>,
}

pub async fn run_neighbour(args: NeighbourArgs) -> anyhow::Result<()> {
    lower_priority()?;
    let client = Client::connect(&args.url, args.security_directory.as_deref()).await?;
    let row_count = args.rows.unwrap_or(args.kind.get_default_row_count());
    match args.kind {
        NeighbourKind::FieldUpdates => requests::update_fields(&client).await,
        NeighbourKind::FieldChecks => requests::check_fields(&client).await,
        NeighbourKind::ExistsChecks => requests::check_existence(&client, row_count).await,
        NeighbourKind::BulkReplacement => requests::replace_rows(&client, row_count).await,
        NeighbourKind::Increments => requests::increment_large_row(&client).await,
        NeighbourKind::RejectedCreates => requests::create_existing_row(&client).await,
        NeighbourKind::LargeInserts => requests::insert_large_rows(&client).await,
        NeighbourKind::LargeReads => requests::read_large_rows(&client, row_count).await,
        NeighbourKind::Reports => background::count_matches(&client, row_count).await,
        NeighbourKind::Flood => requests::put_small_rows(&client).await,
        NeighbourKind::Backfill => background::build_indexes(&client, row_count).await,
        NeighbourKind::Expiry => background::expire_rows(&client, row_count).await,
        NeighbourKind::UncachedWrites => uncached::write_random_rows(&client, row_count, &args.endpoint).await,
        NeighbourKind::Reclamation => background::follow_reclamation(&client, row_count, &args.endpoint).await,
        NeighbourKind::Queue => background::find_queue_head(&client, row_count).await,
        NeighbourKind::Random => random::send_random_requests(&client, args.seed).await,
    }?;
    println!("done {}", serde_json::to_string(&client.into_report())?);
    Ok(())
}

/// Announces that the rows are loaded, and returns at the start of the load.
async fn wait_for_start(client: &Client) -> anyhow::Result<Schedule> {
    println!("ready");
    let schedule: Schedule = read_message()?;
    client.clock.sleep_until(schedule.load_start).await;
    Ok(schedule)
}

pub struct NeighbourProcess(ChildProcess);

impl NeighbourProcess {
    /// Returns once the neighbour has loaded its rows.
    pub async fn start(args: NeighbourArgs) -> anyhow::Result<Self> {
        let mut command = create_command(&get_running_binary()?);
        let kind = args.kind.to_possible_value().expect("no kind is skipped");
        command.args(["bench", "neighbour", kind.get_name(), "--url", &args.url, "--endpoint", &args.endpoint]);
        command.arg(format!("--seed={}", args.seed));
        command.args(args.rows.map(|row_count| format!("--rows={row_count}")));
        let mut process = ChildProcess::spawn("the neighbour".to_owned(), command)?;
        process.wait_for_line("ready", PHASE_TIMEOUT).await?;
        Ok(Self(process))
    }

    pub async fn run_schedule(mut self, schedule: Schedule) -> anyhow::Result<NeighbourReport> {
        self.0.send_message(&schedule).await?;
        let timeout = (schedule.end - schedule.load_start) + PHASE_TIMEOUT;
        Ok(serde_json::from_str(&self.0.wait_for_line("done ", timeout).await?)?)
    }
}
