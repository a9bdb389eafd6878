//! Storage profiles: latency distributions, throttling and degraded episodes.
//!
//! The model reads no clock: `now` is an argument, so the distributions are tested without sleeping.

use std::f64::consts::PI;
use std::fmt;
use std::ops::Range;
use std::time::{Duration, Instant};

use clap::ValueEnum;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

use super::rate_limits::{GCS_RATES, RateLimiter, S3_BUCKET_RATES, S3_RATES, Throttle};
use super::{Operation, RequestSummary, is_zonal_bucket};

/// 80 MB/s.
const TRANSFER_BYTES_PER_MS: f64 = 80_000.0;
/// Mean PUT latency of the `s3` profile as (body bytes, milliseconds), interpolated linearly.
const S3_MEAN_LATENCIES: [(f64, f64); 3] = [(4e3, 31.0), (128e3, 53.0), (512e3, 83.0)];
/// The constant share of the mean `s3` latency. An unshifted log-normal distribution would
/// complete 1% of small PUTs in 7 ms, which overstates the gain of redundant requests.
const S3_CONSTANT_SHARE: f64 = 0.5;
/// Shape of the log-normal share, chosen so that p99 of the sum is 3.3 times its mean.
const S3_TAIL_SIGMA: f64 = 0.924;
/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326;
/// The time in which the correlation of two latencies of the `correlated` profile falls to 1/e.
const CORRELATION_SECONDS: f64 = 1.0;
const SLOW_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const DEGRADED_SECONDS: Range<f64> = 1.0..3.0;
const DEGRADED_GAP_SECONDS: Range<f64> = 5.0..15.0;
const DEGRADED_SLOWDOWN: f64 = 4.0;
const DEGRADED_FAILURE_PROBABILITY: f64 = 0.1;

/// Except with `slow` and `none`, GET takes 10-30 ms and LIST 20-60 ms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum StorageProfile {
    /// PUT takes 30-80 ms, uniformly distributed
    Brief,
    /// As brief, plus size at 80 MB/s; 1% of PUTs take 200-1,000 ms longer
    Tail,
    /// Size-dependent PUT latency with a log-normal tail; 3,500 writes/s and 5,500 reads/s per prefix
    S3,
    /// As s3, but the request limits are for the whole bucket, and a GET also takes its size at 80 MB/s
    S3Bucket,
    /// As s3, plus episodes of 1-3 s in which requests are 4 times slower and 10% fail
    Degraded,
    /// PUT takes 5-10 ms; LIST is unordered
    Express,
    /// As brief, but PUTs that start close together have similar latencies
    Correlated,
    /// PUT p50 300 and p99 1,000 ms, GET 70 and 250; one write/s per key; idle connections close after 5 s
    Slow,
    /// As brief, with the limits of a new GCS bucket: 1,000 writes/s, 5,000 reads/s, one write/s per key
    Gcs,
    /// As express for buckets named *--x-s3, and as brief for the others
    Zonal,
    /// As zonal, but PUTs to buckets named *--x-s3 have a log-normal tail: p50 6.5 and p99 20 ms
    ZonalTail,
    /// No added latency
    None,
}

impl StorageProfile {
    /// Whether the profile models a regional bucket and zonal buckets.
    pub fn has_zonal_buckets(self) -> bool {
        matches!(self, Self::Zonal | Self::ZonalTail)
    }
}

impl fmt::Display for StorageProfile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.to_possible_value().expect("no profile is skipped").get_name())
    }
}

/// What the profile decides for one request. Durations count from the request's start.
pub struct Timing {
    pub apply_after: Duration,
    pub reply_after: Duration,
    /// The request fails and is not applied.
    pub throttle: Option<Throttle>,
    pub lists_unordered: bool,
    has_download_time: bool,
}

impl Timing {
    /// How much later than `reply_after` a response with `body_bytes` is sent.
    pub fn get_download_time(&self, body_bytes: u64) -> Duration {
        let download_ms = if self.has_download_time { body_bytes as f64 / TRANSFER_BYTES_PER_MS } else { 0.0 };
        Duration::from_secs_f64(download_ms / 1e3)
    }
}

/// A bucket in another region.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DistantBucket {
    pub name: String,
    /// Added to each request: half before it is applied, and half afterwards.
    pub round_trip: Duration,
}

pub struct LatencyModel(Mutex<ModelState>);

struct ModelState {
    profile: StorageProfile,
    distant_buckets: Vec<DistantBucket>,
    unlimited_client: Option<String>,
    random: StdRng,
    /// Separate from `random`, so that the episode schedule does not depend on the traffic.
    period_random: StdRng,
    /// The current or next degraded episode.
    degraded_period: Range<Instant>,
    /// The position of the random walk behind the `correlated` profile, and the time of its last step.
    walk: (f64, Instant),
    rate_limiter: RateLimiter,
}

impl LatencyModel {
    pub fn new(profile: StorageProfile, seed: u64, now: Instant) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let period_random = StdRng::from_rng(&mut random);
        Self(Mutex::new(ModelState {
            profile,
            distant_buckets: Vec::new(),
            unlimited_client: None,
            random,
            period_random,
            degraded_period: now..now,
            walk: (0.5, now),
            rate_limiter: RateLimiter::new(now),
        }))
    }

    pub fn with_distant_buckets(mut self, distant_buckets: Vec<DistantBucket>) -> Self {
        self.0.get_mut().distant_buckets = distant_buckets;
        self
    }

    /// The requests of this access key id get the profile `none`, so they use none of a request limit.
    pub fn with_unlimited_client(mut self, unlimited_client: Option<String>) -> Self {
        self.0.get_mut().unlimited_client = unlimited_client;
        self
    }

    pub fn set_profile(&self, profile: StorageProfile) {
        self.0.lock().profile = profile;
    }

    /// After how long a connection that opens now is closed if it carries no request.
    pub fn get_idle_timeout(&self) -> Option<Duration> {
        (self.0.lock().profile == StorageProfile::Slow).then_some(SLOW_IDLE_TIMEOUT)
    }

    pub fn sample_timing(&self, request: &RequestSummary, now: Instant) -> Timing {
        let mut state = self.0.lock();
        let profile = match state.profile {
            _ if state.unlimited_client.as_deref() == Some(request.client) => StorageProfile::None,
            profile if profile.has_zonal_buckets() && !is_zonal_bucket(request.bucket) => StorageProfile::Brief,
            profile => profile,
        };
        let mut throttle = state.acquire_limits(profile, request, now).err();
        let mut latency_ms = match (request.operation, profile) {
            (_, StorageProfile::None) => 0.0,
            (Operation::Get | Operation::Head, StorageProfile::Slow) => state.sample_log_normal(70.0, 250.0),
            (Operation::List, StorageProfile::Slow) => state.sample_log_normal(140.0, 500.0),
            (Operation::Get | Operation::Head, _) => state.random.random_range(10.0..30.0),
            (Operation::List, _) => state.random.random_range(20.0..60.0),
            _ => state.sample_write_latency_ms(profile, request.body_bytes as f64, now),
        };
        if profile == StorageProfile::Degraded && state.poll_degraded_period(now) {
            latency_ms *= DEGRADED_SLOWDOWN;
            if state.random.random_bool(DEGRADED_FAILURE_PROBABILITY) {
                throttle = Some(Throttle::SlowDown);
            }
        }
        let latency = Duration::from_secs_f64(latency_ms / 1e3);
        let distant_bucket = state.distant_buckets.iter().find(|bucket| bucket.name == request.bucket);
        let round_trip = distant_bucket.map_or(Duration::ZERO, |bucket| bucket.round_trip);
        Timing {
            apply_after: round_trip / 2 + latency.mul_f64(state.random.random()),
            reply_after: round_trip + latency,
            has_download_time: profile == StorageProfile::S3Bucket && request.operation == Operation::Get,
            throttle,
            lists_unordered: profile == StorageProfile::Express || is_zonal_bucket(request.bucket),
        }
    }
}

impl ModelState {
    fn acquire_limits(
        &mut self,
        profile: StorageProfile,
        request: &RequestSummary,
        now: Instant,
    ) -> Result<(), Throttle> {
        match profile {
            StorageProfile::S3 | StorageProfile::Degraded => self.rate_limiter.acquire_rate(S3_RATES, request, now),
            StorageProfile::S3Bucket => self.rate_limiter.acquire_rate(S3_BUCKET_RATES, request, now),
            StorageProfile::Slow => self.rate_limiter.acquire_keys(request, now),
            StorageProfile::Gcs => {
                self.rate_limiter.acquire_rate(GCS_RATES, request, now)?;
                self.rate_limiter.acquire_keys(request, now)
            }
            _ => Ok(()),
        }
    }

    fn sample_write_latency_ms(&mut self, profile: StorageProfile, body_bytes: f64, now: Instant) -> f64 {
        match profile {
            StorageProfile::None => 0.0,
            StorageProfile::Express | StorageProfile::Zonal => self.random.random_range(5.0..10.0),
            StorageProfile::ZonalTail => 4.0 + self.sample_log_normal(2.5, 16.0),
            StorageProfile::Brief | StorageProfile::Gcs => self.random.random_range(30.0..80.0),
            StorageProfile::Correlated => 30.0 + 50.0 * self.advance_walk(now),
            StorageProfile::Slow => self.sample_log_normal(300.0, 1_000.0),
            StorageProfile::Tail => {
                let is_outlier = self.random.random_bool(0.01);
                let outlier_ms = if is_outlier { self.random.random_range(200.0..1000.0) } else { 0.0 };
                self.sample_write_latency_ms(StorageProfile::Brief, body_bytes, now)
                    + body_bytes / TRANSFER_BYTES_PER_MS
                    + outlier_ms
            }
            StorageProfile::S3 | StorageProfile::S3Bucket | StorageProfile::Degraded => {
                let unit_mean_tail = (S3_TAIL_SIGMA * self.sample_normal() - S3_TAIL_SIGMA.powi(2) / 2.0).exp();
                compute_s3_mean_ms(body_bytes) * (S3_CONSTANT_SHARE + (1.0 - S3_CONSTANT_SHARE) * unit_mean_tail)
            }
        }
    }

    /// A Brownian motion that is reflected at 0 and 1, so that its values are uniform in between.
    fn advance_walk(&mut self, now: Instant) -> f64 {
        let (position, stepped_at) = self.walk;
        let variance = 2.0 * (now - stepped_at).as_secs_f64() / (PI * PI * CORRELATION_SECONDS);
        let position = position + variance.sqrt() * self.sample_normal();
        self.walk = (position, now.max(stepped_at));
        1.0 - (position.rem_euclid(2.0) - 1.0).abs()
    }

    fn sample_log_normal(&mut self, p50: f64, p99: f64) -> f64 {
        p50 * (p99 / p50).powf(self.sample_normal() / NORMAL_P99)
    }

    fn sample_normal(&mut self) -> f64 {
        self.random.sample(StandardNormal)
    }

    fn poll_degraded_period(&mut self, now: Instant) -> bool {
        while self.degraded_period.end <= now {
            let mut sample_duration = |seconds| Duration::from_secs_f64(self.period_random.random_range(seconds));
            let start = self.degraded_period.end + sample_duration(DEGRADED_GAP_SECONDS);
            self.degraded_period = start..start + sample_duration(DEGRADED_SECONDS);
        }
        self.degraded_period.contains(&now)
    }
}

fn compute_s3_mean_ms(body_bytes: f64) -> f64 {
    let mut lower = (0.0, S3_MEAN_LATENCIES[0].1);
    for upper in S3_MEAN_LATENCIES {
        if body_bytes <= upper.0 {
            return lower.1 + (upper.1 - lower.1) * (body_bytes - lower.0) / (upper.0 - lower.0);
        }
        lower = upper;
    }
    lower.1 + (body_bytes - lower.0) / TRANSFER_BYTES_PER_MS
}

#[cfg(test)]
#[path = "profile_tests.rs"]
mod tests;
