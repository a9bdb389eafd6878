//! Measures the buckets that commit a write.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::Context;
use futures::future::try_join_all;
use serde::Serialize;
use slotdb_store::{Bucket, RequestOutcome, TimedRequest};
use tokio::time::Instant;

use super::statistics::{Summary, compute_correlation};

/// Near the size of a slot at the highest slot rate.
pub const SERIES_BYTES: usize = 32 << 10;
/// The start of a series opens its connections, and is left out.
const WARM_UP: Duration = Duration::from_secs(1);
/// The size, count and concurrency of the other objects. Few large ones run at once, so that they do not share the link.
const TRANSFERS: [(usize, usize, usize); 3] = [(1 << 10, 512, 64), (256 << 10, 256, 12), (4 << 20, 12, 2)];
/// More than this shows a limit on the rate, which a leader would stay below. Fewer are replayed as failures.
const MAX_THROTTLED_PERCENT: usize = 5;
const OVERWRITE_COUNT: usize = 6;

#[derive(Serialize)]
pub struct SizeReport {
    pub byte_count: usize,
    pub put: Summary,
    pub get: Summary,
}

#[derive(Serialize)]
pub struct Measurement {
    /// Of the first bucket, in ascending size.
    pub sizes: Vec<SizeReport>,
    /// Consecutive PUTs of one key.
    pub overwrites: Summary,
    pub series_interval_ms: f64,
    /// Whether the store throttled a denser series.
    pub is_rate_limited: bool,
    /// The time until `write_quorum` buckets have answered.
    pub series: Summary,
    /// Of consecutive PUTs in the series: 0 if their latencies are independent, and 1 if they rise and fall together.
    pub correlation: f64,
    #[serde(skip)]
    pub requests: Vec<TimedRequest>,
}

/// The series has the shortest of the doubled `intervals` that the store sustains.
pub async fn measure_buckets(
    buckets: &[Bucket],
    write_quorum: usize,
    intervals: RangeInclusive<Duration>,
    duration: Duration,
) -> anyhow::Result<Measurement> {
    let mut interval = *intervals.start();
    let requests = loop {
        let requests = time_series(buckets, write_quorum, interval, duration).await?;
        let throttled_count = Summary::new(&requests).throttled_count;
        if throttled_count * 100 <= requests.len() * MAX_THROTTLED_PERCENT || interval * 2 > *intervals.end() {
            break requests;
        }
        eprintln!("the store throttled {throttled_count} of {} PUTs; repeating at half the rate", requests.len());
        interval *= 2;
    };

    let mut sizes = Vec::new();
    for (byte_count, object_count, concurrency) in TRANSFERS {
        let (puts, gets) = buckets[0].time_transfers(byte_count, object_count, concurrency).await?;
        sizes.push(SizeReport { byte_count, put: Summary::new(&puts), get: Summary::new(&gets) });
    }
    Ok(Measurement {
        sizes,
        overwrites: Summary::new(&buckets[0].time_overwrites(OVERWRITE_COUNT).await?),
        series_interval_ms: interval.as_secs_f64() * 1e3,
        is_rate_limited: interval > *intervals.start(),
        series: Summary::new(&requests),
        correlation: compute_correlation(&requests),
        requests,
    })
}

async fn time_series(
    buckets: &[Bucket],
    write_quorum: usize,
    interval: Duration,
    duration: Duration,
) -> anyhow::Result<Vec<TimedRequest>> {
    let [warm_up_count, put_count] =
        [WARM_UP, WARM_UP + duration].map(|time| time.div_duration_f64(interval).ceil() as u32);
    let start = Instant::now();
    let series = buckets.iter().map(|bucket| bucket.time_put_series(start, interval, put_count, SERIES_BYTES));
    let series = try_join_all(series).await.context("a PUT or DELETE failed")?;
    let combine_answers = |index: u32| {
        let mut answers = Vec::from_iter(series.iter().map(|requests| requests[index as usize]));
        answers.sort_unstable_by_key(|request| (request.outcome != RequestOutcome::Succeeded, request.latency));
        answers[write_quorum - 1]
    };
    Ok((warm_up_count..put_count).map(combine_answers).collect())
}

impl Measurement {
    /// Replays the series, scaled to `byte_count`. Returns the latency in milliseconds and whether the PUT fails.
    pub fn replay_put(&self, seconds: f64, byte_count: f64) -> (f64, bool) {
        let request = self.requests[(seconds * 1e3 / self.series_interval_ms) as usize % self.requests.len()];
        let transfer_ms = self.estimate_median_ms(byte_count) - self.estimate_median_ms(SERIES_BYTES as f64);
        ((request.latency.as_secs_f64() * 1e3 + transfer_ms).max(0.0), request.outcome != RequestOutcome::Succeeded)
    }

    /// Linear between the measured sizes, and past the largest.
    fn estimate_median_ms(&self, byte_count: f64) -> f64 {
        let index =
            self.sizes.partition_point(|size| (size.byte_count as f64) < byte_count).clamp(1, self.sizes.len() - 1);
        let (smaller, larger) = (&self.sizes[index - 1], &self.sizes[index]);
        let ms_per_byte = (larger.put.p50_ms - smaller.put.p50_ms) / (larger.byte_count - smaller.byte_count) as f64;
        smaller.put.p50_ms + ms_per_byte * (byte_count - smaller.byte_count as f64)
    }
}
