//! `slotdb doctor`: checks and measures a bucket, and predicts latency and cost on it. It needs no node.

mod measurement;
mod prediction;
mod statistics;

use std::fmt::Write;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Serialize;
use slotdb_log::ZonalPolicy;
use slotdb_node::NodeOptions;

use self::measurement::{Measurement, SERIES_BYTES, measure_buckets};
use self::prediction::{Prediction, Predictor, WorkloadArgs};
use crate::bill::Prices;
use crate::bucket_args::BucketArgs;
use crate::data::output::Printer;
use crate::server::{SlotIntervalArgs, ZonalArgs};
use slotdb_format::time::TIMER_RESOLUTION;

/// Above this, a further slot rarely lands before the earlier ones.
const HIGH_CORRELATION: f64 = 0.7;
/// What one node's log and sequencer were measured to carry; see `docs/reference/performance.md`.
const MAX_LOG_BYTES_PER_SECOND: u64 = 256_000_000;

#[derive(clap::Args)]
pub struct DoctorArgs {
    #[command(flatten)]
    bucket: BucketArgs,
    #[command(flatten)]
    zonal: ZonalArgs,
    #[command(flatten)]
    slot_interval: SlotIntervalArgs,
    /// Length of the series of PUTs. A longer one catches rarer slow periods, and costs half a cent a second on S3.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=3600), value_name = "SECONDS")]
    duration: u32,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    workload: WorkloadArgs,
    #[command(flatten)]
    prices: Prices,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    measurement: Measurement,
    predictions: Vec<Prediction>,
}

pub async fn run_doctor(args: DoctorArgs) -> anyhow::Result<()> {
    for rate in &args.workload.rates {
        let byte_rate = u64::from(*rate) * u64::from(args.workload.row_bytes);
        ensure!(
            byte_rate <= MAX_LOG_BYTES_PER_SECOND,
            "--rate times --row-bytes is {byte_rate}, above the limit of {MAX_LOG_BYTES_PER_SECOND} bytes a second"
        );
    }
    slotdb_net::reserve_descriptors();
    let (regional, zonal) = (args.bucket.open_bucket()?, args.zonal.create_options()?);
    let zonal_buckets = zonal.as_ref().map(|zonal| zonal.open_buckets(&regional)).transpose()?.unwrap_or_default();
    for bucket in [&regional].into_iter().chain(&zonal_buckets) {
        bucket.check_requirements().await.with_context(|| format!("slotdb cannot run on {}", bucket.get_url()))?;
        eprintln!(
            "{} enforces conditional PUTs and checksums, and permits every request that slotdb sends",
            bucket.get_url()
        );
    }

    let mut policy = NodeOptions::new(regional.clone()).tuning.slot_policy;
    args.slot_interval.apply_to(&mut policy);
    let (buckets, write_quorum, mut policy) = match &zonal {
        Some(zonal) => (zonal_buckets, zonal.write_quorum.into(), ZonalPolicy::derive_slot_policy(policy)),
        None => (vec![regional], 1, policy),
    };
    let duration = Duration::from_secs(args.duration.into());
    // A sparser series would leave too few samples.
    let interval = policy.slot_interval.clamp(TIMER_RESOLUTION, policy.max_slot_wait);
    eprintln!("measuring for about {} s", args.duration + 15);
    let measurement = measure_buckets(&buckets, write_quorum, interval, duration).await?;
    if measurement.is_rate_limited {
        policy.slot_interval = policy.slot_interval.max(Duration::from_secs_f64(measurement.series_interval_ms / 1e3));
    }

    let (workload, prices) = (&args.workload, &args.prices);
    let predictor = Predictor { measurement: &measurement, policy, is_zonal: zonal.is_some(), workload, prices };
    let predictions = workload.rates.iter().map(|rate| predictor.predict_load(*rate)).collect();
    let mut printer = Printer::new(args.json);
    printer.print_item(&Report { measurement, predictions }, format_report)?;
    Ok(printer.flush()?)
}

fn format_report(Report { measurement, predictions }: &Report) -> String {
    let Measurement { sizes, overwrites, series, series_interval_ms, correlation, .. } = measurement;
    let mut text =
        ["KIB", "PUT P50", "PUT P99", "GET P50", "GET P99"].map(|name| format!("{name:>10}")).concat() + "  (ms)\n";
    for size in sizes {
        let latencies = [size.put.p50_ms, size.put.p99_ms, size.get.p50_ms, size.get.p99_ms];
        let _ = writeln!(text, "{:>10}{}", size.byte_count >> 10, latencies.map(|ms| format!("{ms:>10.1}")).concat());
    }
    let _ = writeln!(
        text,
        "\n{} PUTs of {} KiB, {series_interval_ms} ms apart: p50 {:.1} ms, p99 {:.1} ms, {} throttled, {} failed",
        series.request_count,
        SERIES_BYTES >> 10,
        series.p50_ms,
        series.p99_ms,
        series.throttled_count,
        series.failed_count,
    );
    if measurement.is_rate_limited {
        let _ = writeln!(
            text,
            "a higher rate overloaded the store, so the predictions assume --slot-interval-ms {series_interval_ms}"
        );
    }
    let consequence = if *correlation > HIGH_CORRELATION { "gain little" } else { "shorten the latency" };
    let _ = writeln!(text, "correlation of consecutive PUTs: {correlation:.2}, so overlapping slots {consequence}");
    let _ = writeln!(
        text,
        "consecutive PUTs of one key: {} of {} throttled",
        overwrites.throttled_count, overwrites.request_count
    );
    for prediction in predictions {
        let latency = match prediction.hold_p50_ms.zip(prediction.hold_p99_ms) {
            Some((p50_ms, p99_ms)) => {
                format!("hold p50 {p50_ms:.0} ms, p99 {p99_ms:.0} ms, plus two network round trips")
            }
            None => "no write would commit".to_owned(),
        };
        let segments = match prediction.segments_per_second {
            0.0 => String::new(),
            rate => format!(", of which {rate:.0} are segments"),
        };
        let _ = writeln!(
            text,
            "\nat {} writes/s: {latency}\n{:.0} PUT and LIST/s{segments}, {:.1} MB/s uploaded\n{}DynamoDB on demand: ${:.0} a month for these writes, if each has one row",
            prediction.writes_per_second,
            prediction.put_requests_per_second,
            prediction.upload_megabytes_per_second,
            prediction.dollars_per_month.format_table(),
            prediction.dynamodb_dollars_per_month,
        );
    }
    text.trim_end().to_owned()
}
