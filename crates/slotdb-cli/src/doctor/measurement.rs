//! Measures the buckets that commit a write.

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
/// The PUTs that are sent one at a time, and so meet no queue of their own making.
const BASELINE_COUNT: usize = 24;
/// More than this shows a limit on the rate, which a leader would stay below. Fewer are replayed as failures.
const MAX_REFUSED_PERCENT: usize = 5;
/// A median of this many times the baseline's, plus `QUEUE_SLACK_MS` for the jitter of a fast store, shows a queue.
const QUEUE_FACTOR: f64 = 2.5;
const QUEUE_SLACK_MS: f64 = 20.0;
/// With their deletes, the PUTs of the sparsest series are 16 requests a second.
const MAX_SERIES_INTERVAL_MS: u128 = 128;
const MIN_TRANSFER_COUNT: usize = 32;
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
    /// Whether a denser series overloaded the store.
    pub is_rate_limited: bool,
    /// The time until `write_quorum` buckets have answered.
    pub series: Summary,
    /// Of consecutive PUTs in the series: 0 if their latencies are independent, and 1 if they rise and fall together.
    pub correlation: f64,
    #[serde(skip)]
    pub requests: Vec<TimedRequest>,
}

/// Doubles the series' interval from `min_interval` until the store sustains it.
pub async fn measure_buckets(
    buckets: &[Bucket],
    write_quorum: usize,
    min_interval: Duration,
    duration: Duration,
) -> anyhow::Result<Measurement> {
    let baselines = buckets.iter().map(|bucket| bucket.time_transfers(SERIES_BYTES, BASELINE_COUNT, 1));
    let baselines = Vec::from_iter(try_join_all(baselines).await?.into_iter().map(|(puts, _)| puts));
    let baseline = Summary::new(&combine_answers(&baselines, write_quorum));
    let mut interval = min_interval;
    let requests = loop {
        let requests = time_series(buckets, write_quorum, interval, duration).await?;
        let Some(symptom) = describe_overload(&requests, &baseline) else { break requests };
        if (interval * 2).as_millis() > MAX_SERIES_INTERVAL_MS {
            anyhow::bail!("no prediction is possible: even with one PUT every {} ms, {symptom}", interval.as_millis());
        }
        eprintln!("{symptom}; repeating at half the rate");
        interval *= 2;
    };

    let mut sizes = Vec::new();
    // With this many in flight, PUTs start at the rate that the store has sustained.
    let max_concurrency = (baseline.p50_ms / (interval.as_secs_f64() * 1e3)).ceil().max(1.0) as usize;
    for (byte_count, full_count, full_concurrency) in TRANSFERS {
        let concurrency = full_concurrency.min(max_concurrency);
        let object_count = (full_count * concurrency / full_concurrency).max(MIN_TRANSFER_COUNT).min(full_count);
        let (puts, gets) = buckets[0].time_transfers(byte_count, object_count, concurrency).await?;
        sizes.push(SizeReport { byte_count, put: Summary::new(&puts), get: Summary::new(&gets) });
    }
    Ok(Measurement {
        sizes,
        overwrites: Summary::new(&buckets[0].time_overwrites(OVERWRITE_COUNT).await?),
        series_interval_ms: interval.as_secs_f64() * 1e3,
        is_rate_limited: interval > min_interval,
        series: Summary::new(&requests),
        correlation: compute_correlation(&requests),
        requests,
    })
}

/// A store above its rate refuses requests, drops them or queues them. A prediction from such a series would be of the
/// doctor's load, since a leader slows down.
fn describe_overload(requests: &[TimedRequest], baseline: &Summary) -> Option<String> {
    let Summary { request_count, throttled_count, failed_count, p50_ms, .. } = Summary::new(requests);
    // A store that also fails single requests has errors of its own.
    let refused_count = throttled_count + if baseline.failed_count == 0 { failed_count } else { 0 };
    if refused_count * 100 > request_count * MAX_REFUSED_PERCENT {
        return Some(format!("the store throttled or failed {refused_count} of {request_count} PUTs"));
    }
    (p50_ms > QUEUE_FACTOR * baseline.p50_ms + QUEUE_SLACK_MS)
        .then(|| format!("the median PUT took {p50_ms:.0} ms instead of {:.0} ms", baseline.p50_ms))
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
    Ok(combine_answers(&series, write_quorum).split_off(warm_up_count as usize))
}

/// For each index in the buckets' `series`, the answer that completes the quorum.
fn combine_answers(series: &[Vec<TimedRequest>], write_quorum: usize) -> Vec<TimedRequest> {
    let select_answer = |index: usize| {
        let mut answers = Vec::from_iter(series.iter().map(|requests| requests[index]));
        answers.sort_unstable_by_key(|request| (request.outcome != RequestOutcome::Succeeded, request.latency));
        answers[write_quorum - 1]
    };
    (0..series[0].len()).map(select_answer).collect()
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

#[cfg(test)]
mod tests {
    use super::*;

    fn create_series(get_latency_ms: fn(u64) -> u64, failure_period: u64) -> Vec<TimedRequest> {
        let create_request = |index: u64| TimedRequest {
            latency: Duration::from_millis(get_latency_ms(index)),
            outcome: if index.is_multiple_of(failure_period) {
                RequestOutcome::Failed
            } else {
                RequestOutcome::Succeeded
            },
        };
        (1..=1000).map(create_request).collect()
    }

    #[test]
    fn queue_or_dropped_requests_are_an_overload_and_a_slow_period_is_not() {
        let [healthy, failing] = [u64::MAX, 10].map(|period| Summary::new(&create_series(|_| 40, period)));
        for (series, baseline, is_overloaded) in [
            (create_series(|index| 40 + index, u64::MAX), healthy, true),
            (create_series(|_| 40, 10), healthy, true),
            (create_series(|_| 40, 10), failing, false),
            (create_series(|index| 30 + index % 51, 100), healthy, false),
            (create_series(|index| if index > 700 { 900 } else { 40 }, u64::MAX), healthy, false),
        ] {
            let symptom = describe_overload(&series, &baseline);
            assert_eq!(symptom.is_some(), is_overloaded, "{symptom:?}");
        }
    }
}
