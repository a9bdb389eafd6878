//! The part of `slotdb status` about zonal buckets.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::Serialize;
use slotdb::{Database, ZonalBucketStatus, ZonalNodeStatus};

use crate::bill::{Prices, RequestUsage};

pub struct ZonalSamples {
    statuses: [ZonalNodeStatus; 2],
    elapsed: Duration,
}

/// Rates are sums over the nodes that answered.
#[derive(Serialize)]
pub struct ZonalReport {
    is_committing: bool,
    /// The setting of the leader.
    write_quorum: Option<u8>,
    dollars_per_hour: f64,
    #[serde(skip)]
    pub usage: RequestUsage,
    buckets: Vec<BucketReport>,
}

#[derive(Default, Serialize)]
struct BucketReport {
    url: String,
    /// `None` unless the leader has answered and has the bucket in its setting.
    is_reachable: Option<bool>,
    put_requests_per_second: f64,
    put_megabytes_per_second: f64,
    get_requests_per_second: f64,
    errors_per_second: f64,
}

pub async fn sample_zonal_status(database: &Database, interval: Duration) -> Option<ZonalSamples> {
    let (first, started_at) = (database.get_zonal_status().await.ok()?, Instant::now());
    tokio::time::sleep(interval).await;
    Some(ZonalSamples { statuses: [first, database.get_zonal_status().await.ok()?], elapsed: started_at.elapsed() })
}

impl ZonalReport {
    /// `None` if no node has the setting.
    pub fn new(prices: &Prices, samples: &[ZonalSamples]) -> Option<Self> {
        let statuses = || samples.iter().map(|sample| &sample.statuses[1]);
        statuses().find(|status| status.write_quorum.is_some())?;
        let mut buckets = BTreeMap::<&str, BucketReport>::new();
        for ZonalSamples { statuses: [first, last], elapsed } in samples {
            for bucket in &last.buckets {
                let earlier = first.buckets.iter().find(|earlier| earlier.url == bucket.url);
                let get_rate = |get_count: fn(&ZonalBucketStatus) -> u64| {
                    get_count(bucket).saturating_sub(earlier.map_or(0, get_count)) as f64 / elapsed.as_secs_f64()
                };
                let report = buckets.entry(&bucket.url).or_default();
                report.url.clone_from(&bucket.url);
                report.is_reachable = report.is_reachable.max(bucket.is_reachable);
                report.put_requests_per_second += get_rate(|bucket| bucket.put_count);
                report.put_megabytes_per_second += get_rate(|bucket| bucket.put_bytes) / 1e6;
                report.get_requests_per_second += get_rate(|bucket| bucket.get_count);
                report.errors_per_second += get_rate(|bucket| bucket.error_count);
            }
        }
        let mut usage = RequestUsage::default();
        for bucket in buckets.values() {
            usage.put_rate += bucket.put_requests_per_second;
            usage.get_rate += bucket.get_requests_per_second;
            usage.upload_byte_rate += bucket.put_megabytes_per_second * 1e6;
        }
        let leader = statuses().find(|status| status.buckets.iter().any(|bucket| bucket.is_reachable.is_some()));
        Some(Self {
            is_committing: statuses().any(|status| status.is_committing),
            write_quorum: leader.and_then(|status| status.write_quorum),
            dollars_per_hour: prices.compute_zonal_dollars_per_hour(&usage),
            usage,
            buckets: buckets.into_values().collect(),
        })
    }

    pub fn format_table(&self) -> String {
        let width = self.buckets.iter().map(|bucket| bucket.url.len()).max().unwrap_or(0);
        let format_line = |url: &str, health: &str, columns: [String; 4]| {
            format!("{url:width$}  {health:11}{}\n", columns.map(|column| format!("{column:>10}")).concat())
        };
        let mut text = format_line("ZONAL BUCKET", "HEALTH", ["PUT/S", "MB/S", "GET/S", "ERRORS/S"].map(Into::into));
        for bucket in &self.buckets {
            let health = match bucket.is_reachable {
                Some(true) => "reachable",
                Some(false) => "unreachable",
                None => "-",
            };
            let rates = [
                bucket.put_requests_per_second,
                bucket.put_megabytes_per_second,
                bucket.get_requests_per_second,
                bucket.errors_per_second,
            ];
            text += &format_line(
                &super::output::escape_controls(&bucket.url),
                health,
                rates.map(|rate| format!("{rate:.1}")),
            );
        }
        let commits = match (self.is_committing, self.write_quorum) {
            (true, Some(write_quorum)) => format!("in the zonal buckets, with a write quorum of {write_quorum}"),
            (_, Some(_)) => "in the regional bucket, until the zonal buckets answer".to_owned(),
            (_, None) => "unknown; no leader with zonal buckets has answered".to_owned(),
        };
        format!("{text}commits: {commits}\n${:.2} per hour in zonal requests and uploads\n", self.dollars_per_hour)
    }
}
