//! `slotdb bench race`: writers that race for each slot, beside embedded writers that share commits.
//!
//! Both sides start cold, and each process has one write in flight. A racing writer creates the
//! slot after the last one that it has seen; when it loses, it lists the tail and tries again.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use slotdb_checkpoint::CheckpointBucket;
use slotdb_emulator::StorageProfile;
use slotdb_format::ids::SlotNumber;
use slotdb_format::store::{LOG_DIRECTORY, ObjectName, PutCondition, StoreRequest, StoreResponse};
use slotdb_store::{Bucket, ObjectClient};

use super::onsale::{OnsaleArgs, run_onsale};
use super::parse_onsale_args;
use crate::cluster::{Cluster, create_bucket_options, sample_resources};
use crate::history::{Clock, FrameFileReader, FrameFileWriter, Schedule, Timing};
use crate::report::{Distribution, round_number};
use crate::worker::{Fleet, read_message};

/// More than a writer with one request in flight can send on the default profile.
const OFFERED_RATE_PER_WRITER: u32 = 40;
const FIGURE_NAMES: [&str; 7] = [
    "acknowledged_per_second",
    "hold_p50_ms",
    "hold_p99_ms",
    "first_acknowledgement_ms",
    "put_requests_per_second",
    "writes_per_put",
    "violation_count",
];

#[derive(Clone, Debug, clap::Args)]
pub struct RaceArgs {
    /// Number of writer processes on each side.
    #[arg(long, default_value_t = 400, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=20_000))]
    writers: u32,
    /// Length of each side's measurement.
    #[arg(long, default_value_t = 10, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    duration: u32,
    /// Time between the cold start and the measurement.
    #[arg(long, default_value_t = 3, value_name = "SECONDS")]
    warmup: u32,
    /// Latency model of the emulator.
    #[arg(long, value_enum, default_value_t = StorageProfile::Brief)]
    storage_profile: StorageProfile,
    /// Print the result as one line of JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize, Deserialize)]
struct RacerConfig {
    index: u32,
    endpoint: String,
    output: PathBuf,
}

#[derive(Serialize, Deserialize)]
struct Commit {
    slot_number: SlotNumber,
    content: Bytes,
    timing: Timing,
}

pub async fn run_race(args: RaceArgs) -> anyhow::Result<()> {
    let RaceArgs { writers, duration, warmup, storage_profile, json } = args;
    let onsale = parse_onsale_args(&format!(
        "--nodes 0 --blocking --hold-share 1 --workers {writers} --rate {} --duration {duration} --warmup {warmup} \
         --storage-profile {storage_profile}",
        writers * OFFERED_RATE_PER_WRITER
    ))?;
    let racing = measure_racing_writers(&onsale).await?;
    let report = run_onsale(onsale).await?;
    let embedded = report.to_json();
    if json {
        println!("{}", json!({ "racing": racing, "embedded": embedded }));
    } else {
        println!("{:<28}{:>12}{:>12}", "", "racing", "embedded");
        for name in FIGURE_NAMES {
            println!(
                "{:<28}{:>12}{:>12}",
                name.replace('_', " "),
                racing[name].to_string(),
                embedded[name].to_string()
            );
        }
    }
    ensure!(racing["violation_count"] == 0, "a slot does not hold the write that was acknowledged for it");
    report.ensure_no_violation()
}

async fn measure_racing_writers(args: &OnsaleArgs) -> anyhow::Result<Map<String, Value>> {
    let directory = tempfile::Builder::new().prefix("slotdb-bench-").tempdir()?;
    let cluster = Cluster::start(&args.create_cluster_options(), directory.path()).await?;
    let endpoint = cluster.emulator.get_endpoint();
    let bucket = Bucket::open(&create_bucket_options(&endpoint, "bench"))?;
    let get_output = |index: u32| directory.path().join(index.to_string());
    let configs = (0..args.load.workers).map(|index| RacerConfig {
        index,
        endpoint: endpoint.clone(),
        output: get_output(index),
    });
    let mut fleet = Fleet::start_processes("racer-process", configs.collect(), &args.load).await?;
    let schedule = fleet.send_schedule(None).await?;
    let sampling = sample_resources(&cluster, &bucket, &[], schedule.measure_start, schedule.end);
    let ((), samples) = tokio::try_join!(fleet.wait_until_done(schedule), sampling)?;
    fleet.kill_all().await?;

    let mut commits: Vec<Commit> = Vec::new();
    for index in 0..args.load.workers {
        let mut file = FrameFileReader::open(&get_output(index))?;
        while let Some(commit) = file.read_next()? {
            commits.push(commit);
        }
    }
    let checks = futures::stream::iter(&commits).map(async |commit| {
        let response = bucket.try_execute(StoreRequest::Get(ObjectName::Slot(commit.slot_number))).await?;
        anyhow::Ok(matches!(response, StoreResponse::Found(object) if object.bytes == commit.content))
    });
    let matches: Vec<bool> = checks.buffer_unordered(64).try_collect().await?;
    cluster.stop().await?;

    let mut latencies = Distribution::default();
    for Commit { timing, .. } in commits.iter().filter(|commit| schedule.is_measured(commit.timing.completed_at)) {
        latencies.add_sample(timing.completed_at - timing.started_at);
    }
    let summary = latencies.summarize();
    let put_count = (samples[samples.len() - 1].put_count - samples[0].put_count) as f64;
    let first_commit = commits.iter().map(|commit| commit.timing.completed_at - schedule.load_start).min();
    let duration_s = f64::from(args.load.duration);
    let values = [
        round_number(summary.count as f64 / duration_s),
        round_number(summary.p50_ms),
        round_number(summary.p99_ms),
        round_number(first_commit.unwrap_or_default().as_secs_f64() * 1e3),
        round_number(put_count / duration_s),
        json!((summary.count as f64 / put_count * 1e4).round() / 1e4),
        json!(matches.iter().filter(|&&is_match| !is_match).count()),
    ];
    Ok(FIGURE_NAMES.map(String::from).into_iter().zip(values).collect())
}

/// The body of a racing writer's process. It follows the line protocol of a worker.
pub fn run_racer_process() -> anyhow::Result<()> {
    let config: RacerConfig = read_message()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let _context = runtime.enter();
    let bucket = Bucket::open(&create_bucket_options(&config.endpoint, "racer"))?;
    let mut file = FrameFileWriter::create(&config.output)?;
    println!("ready");
    let schedule: Schedule = read_message()?;
    let race = race_for_slots(&bucket, config.index, schedule, &mut file);
    runtime.block_on(tokio::time::timeout(schedule.end - Clock::start().now(), race)).unwrap_or(Ok(()))?;
    file.finish()?;
    println!("done");
    Ok(())
}

/// Returns only on an error.
async fn race_for_slots(
    bucket: &Bucket,
    index: u32,
    schedule: Schedule,
    file: &mut FrameFileWriter<Commit>,
) -> anyhow::Result<()> {
    let (clock, store) = (Clock::start(), ObjectClient::new(bucket.get_object_store()));
    clock.sleep_until(schedule.load_start).await;
    let mut slot_number = SlotNumber(0);
    loop {
        let started_at = clock.now();
        let content = Bytes::from(format!("writer {index} at {started_at:?}"));
        loop {
            let name = ObjectName::Slot(slot_number);
            let request =
                StoreRequest::Put { name, chunks: vec![content.clone()], condition: PutCondition::CreateOnly };
            if bucket.execute(request).await == StoreResponse::Done {
                break;
            }
            let tail = store.list_objects(LOG_DIRECTORY, Some(name.to_string()));
            let later_slot_count =
                tail.try_fold(0, async |count, _| Ok(count + 1)).await.context("cannot list the log")?;
            slot_number = slot_number.next() + later_slot_count;
        }
        let timing = Timing { scheduled_at: started_at, started_at, completed_at: clock.now() };
        file.append(&Commit { slot_number, content, timing })?;
        slot_number = slot_number.next();
    }
}
