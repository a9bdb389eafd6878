//! The request rates that providers allow. The model reads no clock: `now` is an argument.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use super::RequestSummary;

/// A token bucket holds the requests of this time.
const BURST_DURATION: Duration = Duration::from_millis(100);
const MIN_KEY_WRITE_INTERVAL: Duration = Duration::from_secs(1);

/// How a store refuses a request that it does not apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Throttle {
    /// Status 503.
    SlowDown,
    /// Status 429.
    TooManyRequests,
}

/// Requests per second. Each key of a bulk delete counts as a write, and LIST as a read.
#[derive(Clone, Copy, Debug)]
pub struct RequestRates {
    writes_per_second: f64,
    reads_per_second: f64,
    /// Otherwise the rates are those of a whole bucket.
    is_per_directory: bool,
    throttle: Throttle,
}

pub const S3_RATES: RequestRates = RequestRates {
    writes_per_second: 3_500.0,
    reads_per_second: 5_500.0,
    is_per_directory: true,
    throttle: Throttle::SlowDown,
};
/// Those of a bucket that S3 has not yet partitioned.
pub const S3_BUCKET_RATES: RequestRates = RequestRates { is_per_directory: false, ..S3_RATES };
/// Those of a new bucket, before it has scaled.
pub const GCS_RATES: RequestRates = RequestRates {
    writes_per_second: 1_000.0,
    reads_per_second: 5_000.0,
    is_per_directory: false,
    throttle: Throttle::TooManyRequests,
};

#[derive(Debug, PartialEq, Eq, Hash)]
enum Resource {
    Reads(String),
    Writes(String),
    Key(String),
}

pub struct RateLimiter {
    /// When each resource has no request left to account for. An entry in the past equals no entry.
    busy_until: HashMap<Resource, Instant>,
    last_eviction: Instant,
}

impl RateLimiter {
    pub fn new(now: Instant) -> Self {
        Self { busy_until: HashMap::new(), last_eviction: now }
    }

    /// Counts the request against `rates`, unless it exceeds them. A bulk delete that is larger than
    /// the burst is admitted, and delays the requests after it.
    pub fn acquire_rate(
        &mut self,
        rates: RequestRates,
        request: &RequestSummary,
        now: Instant,
    ) -> Result<(), Throttle> {
        self.evict_idle_resources(now);
        let scope = format!("{}/{}", request.bucket, if rates.is_per_directory { request.directory } else { "" });
        let (resource, cost_seconds) = match request.operation {
            operation if operation.is_read() => (Resource::Reads(scope), 1.0 / rates.reads_per_second),
            _ => (Resource::Writes(scope), request.keys.len() as f64 / rates.writes_per_second),
        };
        let busy_until = self.busy_until.entry(resource).or_insert(now);
        if *busy_until >= now + BURST_DURATION {
            return Err(rates.throttle);
        }
        *busy_until = now.max(*busy_until) + Duration::from_secs_f64(cost_seconds);
        Ok(())
    }

    /// Admits one write or delete of each key in `MIN_KEY_WRITE_INTERVAL`, even one whose condition fails.
    pub fn acquire_keys(&mut self, request: &RequestSummary, now: Instant) -> Result<(), Throttle> {
        if !request.operation.is_object_write() && !request.operation.is_delete() {
            return Ok(());
        }
        self.evict_idle_resources(now);
        let resources = request.keys.iter().map(|key| Resource::Key(format!("{}/{key}", request.bucket)));
        if resources.clone().any(|resource| self.busy_until.get(&resource).is_some_and(|&end| end > now)) {
            return Err(Throttle::TooManyRequests);
        }
        self.busy_until.extend(resources.map(|resource| (resource, now + MIN_KEY_WRITE_INTERVAL)));
        Ok(())
    }

    fn evict_idle_resources(&mut self, now: Instant) {
        if now - self.last_eviction > MIN_KEY_WRITE_INTERVAL {
            self.busy_until.retain(|_, end| *end > now);
            self.last_eviction = now;
        }
    }
}
