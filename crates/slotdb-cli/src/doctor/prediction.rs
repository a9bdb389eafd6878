//! Predicts latency and usage, by running the leader's slot policy against the measured PUTs in simulated time.

use serde::Serialize;
use slotdb_log::store_model::{Load, Model, Scenario};
use slotdb_log::{SlotPolicy, ZonalPolicy};
use slotdb_node::SegmentPolicy;
use slotdb_store::StorageConfig;

use super::measurement::Measurement;
use crate::bill::{Bill, Prices, RequestUsage, Usage};

const NODE_COUNT: usize = 3;
/// The policy has adapted to the store after this long.
const WARM_UP_SECONDS: u64 = 3;
/// The remaining constants are measured by `slotdb bench onsale`; see `journal/doctor.md`.
/// What clients and nodes add to a write's time in the store, without a network.
const PROCESSING_MS: f64 = 1.5;
/// The log's bytes for each byte of a row, of which half is incompressible.
const LOG_BYTES_PER_ROW_BYTE: f64 = 0.65;
/// The log's bytes for a row whose value is in a segment.
const REFERENCE_ENTRY_BYTES: f64 = 50.0;
/// A write's header and its verdict.
const MESSAGE_OVERHEAD_BYTES: f64 = 100.0;
/// Leases, checkpoints and collection of a busy cluster.
const BACKGROUND_PUT_RATE: f64 = 5.0;
const BACKGROUND_GET_RATE: f64 = 70.0;

#[derive(clap::Args)]
#[command(next_help_heading = "Prediction")]
pub struct WorkloadArgs {
    /// Writes a second; a list gives a prediction for each.
    #[arg(long = "rate", default_values_t = [500, 15_000], value_delimiter = ',', value_name = "WRITES_PER_SECOND")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub rates: Vec<u32>,
    /// Mean size of a write.
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u32).range(1..=1 << 20), value_name = "BYTES")]
    pub row_bytes: u32,
    /// Size of the tables.
    #[arg(long, default_value_t = 100, value_name = "GIGABYTES")]
    table_gigabytes: u32,
}

#[derive(Serialize)]
pub struct Prediction {
    pub writes_per_second: u32,
    /// `None` if no write committed.
    pub hold_p50_ms: Option<f64>,
    pub hold_p99_ms: Option<f64>,
    /// To all buckets, LIST requests included.
    pub put_requests_per_second: f64,
    /// Part of those. It is 0 while the values stay in the log.
    pub segments_per_second: f64,
    pub upload_megabytes_per_second: f64,
    pub dollars_per_month: Bill,
    pub dynamodb_dollars_per_month: f64,
}

pub struct Predictor<'a> {
    pub measurement: &'a Measurement,
    pub policy: SlotPolicy,
    pub is_zonal: bool,
    pub workload: &'a WorkloadArgs,
    pub prices: &'a Prices,
}

impl Predictor<'_> {
    pub fn predict_load(&self, writes_per_second: u32) -> Prediction {
        let (measurement, rate, row_bytes) =
            (self.measurement, f64::from(writes_per_second), f64::from(self.workload.row_bytes));
        let segment_rate = SegmentPolicy::default().predict_segment_rate(rate, self.workload.row_bytes, NODE_COUNT);
        let (has_segments, value_byte_rate) = (segment_rate > 0.0, rate * row_bytes * LOG_BYTES_PER_ROW_BYTE);
        let entry_bytes = if has_segments { REFERENCE_ENTRY_BYTES } else { value_byte_rate / rate };
        let series_seconds = (measurement.requests.len() as f64 * measurement.series_interval_ms / 1e3).ceil() as u64;
        let report = Model::run_scenario(Scenario {
            policy: self.policy,
            load: Load::Open(rate),
            entry_bytes: entry_bytes.ceil() as usize,
            sample_latency_ms: |_: &mut _, seconds, kilobytes: f64| measurement.replay_put(seconds, kilobytes * 1e3).0,
            link_bytes_per_second: f64::INFINITY,
            reports_link_queue: false,
            get_max_put_rate: |_| f64::INFINITY,
            get_failure_share: |seconds| measurement.replay_put(seconds, 0.0).1.into(),
            bulk_load: None,
            limits_keys: measurement.overwrites.throttled_count > 0,
            measured_seconds: (WARM_UP_SECONDS, WARM_UP_SECONDS + series_seconds),
        });

        let (log_byte_rate, message_byte_rate) = (rate * entry_bytes, rate * (row_bytes + MESSAGE_OVERHEAD_BYTES));
        let slots = RequestUsage {
            put_rate: report.put_rate,
            upload_byte_rate: log_byte_rate * report.copy_count,
            ..Default::default()
        };
        let (mut regional, mut zonal) = (slots, RequestUsage::default());
        if self.is_zonal {
            let copy_rate = report.put_rate.min(1.0 / ZonalPolicy::DEFAULT_COPY_INTERVAL.as_secs_f64());
            regional = RequestUsage { put_rate: copy_rate, upload_byte_rate: log_byte_rate, ..slots };
            zonal = RequestUsage {
                put_rate: 3.0 * slots.put_rate,
                upload_byte_rate: 3.0 * slots.upload_byte_rate,
                ..slots
            };
        }
        regional.put_rate += BACKGROUND_PUT_RATE;
        regional.get_rate += BACKGROUND_GET_RATE;
        // Each write is uploaded again in a checkpoint and in the archive.
        regional.upload_byte_rate += 2.0 * value_byte_rate;
        // Compactions and caches read about as much.
        regional.download_byte_rate += value_byte_rate;
        let follower_count = (NODE_COUNT - 1) as f64;
        if has_segments {
            // A checkpoint reads the segments of the other nodes.
            let remote_share = follower_count / NODE_COUNT as f64;
            regional.put_rate += segment_rate;
            regional.upload_byte_rate += value_byte_rate;
            regional.get_rate += segment_rate * remote_share;
            regional.download_byte_rate += value_byte_rate * remote_share;
        }
        let forwarded_byte_rate =
            if has_segments { rate * (entry_bytes + MESSAGE_OVERHEAD_BYTES) } else { message_byte_rate };
        let usage = Usage {
            regional,
            zonal,
            stored_bytes: f64::from(self.workload.table_gigabytes) * 1e9
                + value_byte_rate * StorageConfig::default().history_retention.as_secs_f64(),
            client_byte_rate: message_byte_rate,
            peer_byte_rate: (forwarded_byte_rate / NODE_COUNT as f64 + log_byte_rate) * follower_count,
            node_count: NODE_COUNT,
        };
        let add_processing = |store_ms: f64| (report.write_rate > 0.0).then_some(store_ms + PROCESSING_MS);
        Prediction {
            writes_per_second,
            hold_p50_ms: add_processing(report.p50_ms),
            hold_p99_ms: add_processing(report.p99_ms),
            put_requests_per_second: regional.put_rate + zonal.put_rate,
            segments_per_second: segment_rate,
            upload_megabytes_per_second: (regional.upload_byte_rate + zonal.upload_byte_rate) / 1e6,
            dollars_per_month: self.prices.compute_bill(&usage),
            dynamodb_dollars_per_month: self.prices.compute_dynamodb_bill(rate, row_bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use clap::{Args, FromArgMatches};
    use slotdb_store::{RequestOutcome, TimedRequest};

    use super::*;
    use crate::doctor::measurement::SizeReport;
    use crate::doctor::statistics::Summary;

    fn parse_defaults<T: Args + FromArgMatches>() -> T {
        T::from_arg_matches(&T::augment_args(clap::Command::new("test")).get_matches_from(["test"])).unwrap()
    }

    fn predict_peak(latencies_ms: impl Iterator<Item = u64>, outcome: RequestOutcome) -> Prediction {
        predict_rows(latencies_ms, outcome, 256)
    }

    fn predict_rows(latencies_ms: impl Iterator<Item = u64>, outcome: RequestOutcome, row_bytes: u32) -> Prediction {
        let requests =
            Vec::from_iter(latencies_ms.map(|ms| TimedRequest { latency: Duration::from_millis(ms), outcome }));
        let summary = Summary::new(&requests);
        let measurement = Measurement {
            sizes: [1, 1 << 20].map(|byte_count| SizeReport { byte_count, put: summary, get: summary }).into(),
            overwrites: summary,
            series_interval_ms: 1.0,
            is_rate_limited: false,
            series: summary,
            correlation: 0.0,
            requests,
        };
        let (workload, prices) = (&WorkloadArgs { row_bytes, ..parse_defaults() }, &parse_defaults());
        Predictor { measurement: &measurement, policy: SlotPolicy::default(), is_zonal: false, workload, prices }
            .predict_load(15_000)
    }

    #[test]
    fn large_rows_add_segments_and_leave_the_latency_of_holds() {
        let [small, large] = [256, 4000].map(|row_bytes| {
            predict_rows((0..2040).map(|index| 30 + index * 31 % 51), RequestOutcome::Succeeded, row_bytes)
        });
        assert_eq!([small.segments_per_second, large.segments_per_second.round()], [0.0, 500.0]);
        assert!(large.put_requests_per_second > small.put_requests_per_second + 450.0);
        assert!(large.hold_p99_ms.unwrap() < small.hold_p99_ms.unwrap() + 2.0);
    }

    #[test]
    fn order_of_the_same_latencies_decides_latency_and_cost() {
        let mixed = predict_peak((0..2040).map(|index| 30 + index * 31 % 51), RequestOutcome::Succeeded);
        let drifting =
            predict_peak((0..2040).map(|index: u64| 30 + (index / 20).abs_diff(51).min(50)), RequestOutcome::Succeeded);
        assert!((31.0..45.0).contains(&mixed.hold_p99_ms.unwrap()) && mixed.put_requests_per_second > 900.0);
        assert!((80.0..95.0).contains(&drifting.hold_p99_ms.unwrap()) && drifting.put_requests_per_second < 500.0);
        assert_eq!(predict_peak([50].into_iter(), RequestOutcome::Failed).hold_p99_ms, None);
    }
}
